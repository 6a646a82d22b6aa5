//! CRC32C of frames and payloads.

use crc_fast::{CrcAlgorithm, Digest};

use crate::{ByteOrder, Layout};

/// Bytes that are converted at a time; the block stays in the L1 cache.
const BLOCK_SIZE: usize = 8192;
/// Bytes that are copied at a time; source and destination stay in the L2 cache.
const FILL_SIZE: usize = 64 << 10;

/// Returns the CRC32C of `data`.
pub fn compute_crc(data: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(data)
}

/// Fills `data`, the bytes of a message from `offset` in `byte_order`, and returns [`compute_canonical_crc`] of it.
///
/// `read_range` gets consecutive parts that end on primitive boundaries, each with its offset. A part is checksummed
/// while it is in the cache.
pub fn fill_with_crc(
    layout: &Layout,
    mut offset: u64,
    mut data: &mut [u8],
    byte_order: ByteOrder,
    mut read_range: impl FnMut(u64, &mut [u8]),
) -> u32 {
    if byte_order == ByteOrder::Big || data.len() <= FILL_SIZE {
        read_range(offset, data);
        return compute_canonical_crc(layout, offset, data, byte_order);
    }
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    while !data.is_empty() {
        let size = data.len().min((layout.align_down(offset + FILL_SIZE as u64) - offset) as usize);
        let part = data.split_off_mut(..size).expect("size fits data");
        read_range(offset, part);
        digest.update(part);
        offset += size as u64;
    }
    digest.finalize() as u32
}

/// Returns [`compute_canonical_crc`] of `data`, and passes consecutive parts of `data` to `visit_part` while the CRC has
/// left them in the cache.
pub fn visit_with_crc(
    layout: &Layout,
    offset: u64,
    data: &[u8],
    byte_order: ByteOrder,
    mut visit_part: impl FnMut(&[u8]),
) -> u32 {
    if byte_order == ByteOrder::Big || data.len() <= FILL_SIZE {
        let crc = compute_canonical_crc(layout, offset, data, byte_order);
        visit_part(data);
        return crc;
    }
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    for part in data.chunks(FILL_SIZE) {
        digest.update(part);
        visit_part(part);
    }
    digest.finalize() as u32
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
