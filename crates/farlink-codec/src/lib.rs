//! Type layouts, checksums, byte-order conversion and compression. Nothing here performs I/O or reads a clock.

mod checksum;
pub mod compression;
mod layout;
mod memory;

pub use checksum::{compute_canonical_crc, compute_crc, fill_with_crc, visit_with_crc};
pub use layout::{Layout, LayoutError};
pub use memory::{copy_to_cold_memory, prefetch_value, request_huge_pages, trim_heap};

/// The order in which a machine stores the bytes of a primitive value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub enum ByteOrder {
    /// Least significant byte first.
    Little,
    /// Most significant byte first.
    Big,
}

impl ByteOrder {
    /// The byte order of this machine.
    pub const NATIVE: Self = if cfg!(target_endian = "big") { Self::Big } else { Self::Little };
}
