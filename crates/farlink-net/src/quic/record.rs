//! The formats of a QUIC connection's stream, and of the plain datagrams beside it.
//!
//! QUIC spends more time on the encryption and the bookkeeping of each packet than the kernel on its transmission. A long
//! payload is sealed already, so its ciphertext, a *section*, travels in plain datagrams on the same socket. Its frame
//! follows on the stream, and the receiver then requests the missing ranges, which the stream carries reliably. A section
//! therefore arrives even if all of its datagrams are lost. As with TCP, only the seal authenticates its bytes.

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned};

/// Tells a section's datagram from a QUIC packet, and from a datagram of anyone who does not see the connection.
pub(super) type DatagramToken = [u8; 8];

/// Precedes a part of a section in a datagram. Each direction numbers its sections from 0, modulo 2³².
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct DatagramHeader {
    pub token: DatagramToken,
    pub section_id: U32,
    pub section_length: U32,
    pub offset: U32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(u8)]
pub(super) enum RecordKind {
    /// One frame of `length` bytes follows. A sealed frame has the next section.
    Frame,
    /// The sender lacks `length` bytes of a section, from `offset` on.
    Request,
    /// The bytes of such a range follow.
    Repair,
    /// The sender has all sections before `section_id`.
    Release,
}

/// Starts each record of the stream.
#[derive(Clone, Copy, TryFromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
pub(super) struct RecordHeader {
    pub kind: RecordKind,
    pub section_id: U32,
    pub offset: U32,
    pub length: U32,
}

impl RecordHeader {
    pub fn new(kind: RecordKind, section_id: u32, offset: usize, length: usize) -> Self {
        Self { kind, section_id: section_id.into(), offset: (offset as u32).into(), length: (length as u32).into() }
    }
}
