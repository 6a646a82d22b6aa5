//! Payload contents, as a function of the seed, the exchange and the 64-bit index of each value.

use super::fields::FieldFile;
use super::{Message, MessageKind, Workload, WorkloadError};

/// 2^64 divided by the golden ratio. It is odd, so its multiples are distinct modulo 2^64.
pub(super) const WEYL_INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;

/// The number of values compared at a time: small enough to stay in the first-level cache.
const VERIFY_BLOCK_VALUES: usize = 1024;

/// The output function of SplitMix64, a bijection.
fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

/// Generates and verifies payloads. Values are the bit patterns of `f64`, in native byte order.
///
/// Without `fields`, all 64 bits are pseudorandom, so payloads are incompressible, include NaNs and denormals, and
/// differ between any two messages and exchanges.
#[derive(Debug)]
pub struct PayloadGenerator {
    pub(super) key: u64,
    pub(super) field_files: Vec<FieldFile>,
}

impl PayloadGenerator {
    /// Opens the files of `workload.fields`, and checks that each has a step for every exchange.
    pub fn new(workload: &Workload, seed: u64) -> Result<Self, WorkloadError> {
        let mut field_files = Vec::new();
        for entry in &workload.fields {
            field_files.extend(FieldFile::open_entry(entry, workload.exchanges)?);
        }
        Ok(Self { key: mix_bits(seed.wrapping_add(WEYL_INCREMENT)), field_files })
    }

    /// Writes the first `values.len()` values that `message` carries in `exchange`, counted from 0.
    ///
    /// # Panics
    ///
    /// With `fields`, if the files have no step `exchange`; they have one for each exchange of the workload.
    pub fn fill_payload(&self, exchange: u32, message: &Message, values: &mut [u64]) {
        self.fill_range(exchange, message, message.first_value_index, values);
    }

    /// Returns whether `values` is the complete payload of `message` in `exchange`, bit for bit.
    pub fn verify_payload(&self, exchange: u32, message: &Message, values: &[u64]) -> bool {
        let mut block = [0; VERIFY_BLOCK_VALUES];
        let first_indexes = (message.first_value_index..).step_by(VERIFY_BLOCK_VALUES);
        values.len() == message.get_value_count()
            && values.chunks(VERIFY_BLOCK_VALUES).zip(first_indexes).all(|(actual, first_index)| {
                let expected = &mut block[..actual.len()];
                self.fill_range(exchange, message, first_index, expected);
                actual == expected
            })
    }

    fn fill_range(&self, exchange: u32, message: &Message, first_index: u64, values: &mut [u64]) {
        if message.kind == MessageKind::Bulk && !self.field_files.is_empty() {
            let file = &self.field_files[message.source_site as usize % self.field_files.len()];
            return file.fill_tiles(self.key, exchange, first_index, values);
        }
        let exchange_key = mix_bits(self.key ^ u64::from(exchange));
        for (value, index) in values.iter_mut().zip(first_index..) {
            *value = mix_bits(exchange_key.wrapping_add(index.wrapping_mul(WEYL_INCREMENT)));
        }
    }
}
