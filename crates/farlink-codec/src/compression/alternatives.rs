//! Other coders of the same residuals, for comparison. `FARLINK_CODER` selects one, and must be the same in every rank.

use std::sync::LazyLock;

use bitpacking::{BitPacker, BitPacker8x};

use super::DecodeError;

#[derive(Clone, Copy)]
pub enum Coder {
    /// Each 32-bit half of 256 residuals has one width.
    BitPacker,
    Pco,
}

pub static CODER: LazyLock<Option<Coder>> = LazyLock::new(|| match std::env::var("FARLINK_CODER").as_deref() {
    Ok("bitpacker") => Some(Coder::BitPacker),
    Ok("pco") => Some(Coder::Pco),
    _ => None,
});

const GROUP_LENGTH: usize = BitPacker8x::BLOCK_LEN;

impl Coder {
    pub fn encode_residuals(self, residuals: &[u64], output: &mut Vec<u8>) {
        match self {
            Self::BitPacker => {
                let (packer, mut packed) = (BitPacker8x::new(), [0; 4 * GROUP_LENGTH]);
                for group in residuals.chunks(GROUP_LENGTH) {
                    for shift in [0, 32] {
                        let mut half = [0; GROUP_LENGTH];
                        half.iter_mut().zip(group).for_each(|(half, residual)| *half = (residual >> shift) as u32);
                        let width = packer.num_bits(&half);
                        let size = packer.compress(&half, &mut packed, width);
                        output.push(width);
                        output.extend_from_slice(&packed[..size]);
                    }
                }
            }
            Self::Pco => {
                let config =
                    pco::ChunkConfig::default().with_compression_level(4).with_mode_spec(pco::ModeSpec::Classic);
                let config = config.with_delta_spec(pco::DeltaSpec::NoOp);
                output
                    .extend(pco::standalone::simple_compress(residuals, &config).expect("the configuration is valid"));
            }
        }
    }

    pub fn decode_residuals(self, mut input: &[u8], residuals: &mut Vec<u64>) -> Result<(), DecodeError> {
        match self {
            Self::BitPacker => {
                let (packer, mut halves) = (BitPacker8x::new(), [[0; GROUP_LENGTH]; 2]);
                residuals.clear();
                while !input.is_empty() {
                    for half in &mut halves {
                        let Some(&width @ ..=32) = input.split_off_first() else { return Err(DecodeError) };
                        let packed = input.split_off(..BitPacker8x::compressed_block_size(width)).ok_or(DecodeError)?;
                        packer.decompress(packed, half, width);
                    }
                    residuals.extend(
                        halves[0].iter().zip(&halves[1]).map(|(low, high)| u64::from(*high) << 32 | u64::from(*low)),
                    );
                }
            }
            Self::Pco => *residuals = pco::standalone::simple_decompress(input).map_err(|_| DecodeError)?,
        }
        Ok(())
    }
}
