//! CRC32C of frames and payloads.

use crc_fast::{CrcAlgorithm, Digest};

use crate::{ByteOrder, Layout};

/// Bytes that are converted at a time; the block stays in the L1 cache.
const BLOCK_SIZE: usize = 8192;

/// Returns the CRC32C of `data`.
pub fn compute_crc(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

/// Returns the CRC32C of the little-endian form of `data`, the bytes of a message from `offset` in `byte_order`.
///
/// The result is the same before and after a correct conversion, so it also checks the conversion.
pub fn compute_canonical_crc(layout: &Layout, offset: u64, data: &[u8], byte_order: ByteOrder) -> u32 {
    if byte_order == ByteOrder::Little {
        return compute_crc(data);
    }
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    let mut buffer = [0; BLOCK_SIZE];
    let mut offset = offset.checked_rem(layout.get_size()).unwrap_or(0);
    let mut remaining = data;
    while !remaining.is_empty() {
        let aligned_size = (layout.align_down(offset + BLOCK_SIZE as u64) - offset) as usize;
        let (source, rest) = remaining.split_at(aligned_size.min(remaining.len()));
        let block = &mut buffer[..source.len()];
        block.copy_from_slice(source);
        layout.swap_bytes(offset, block);
        digest.update(block);
        offset += source.len() as u64;
        remaining = rest;
    }
    digest.finalize() as u32
}
