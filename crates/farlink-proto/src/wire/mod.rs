//! The wire format: frames, and the messages that they carry.

pub(crate) mod campaign;
mod conversion;
mod describe;
pub(crate) mod frame;
pub(crate) mod handshake;
pub(crate) mod hop;
pub(crate) mod launch;
pub(crate) mod pool;
pub(crate) mod probe;
pub(crate) mod routed;
mod suffix;

pub use describe::{Hop, describe_frame};
pub use frame::{
    BIG_PACKET_LENGTH, Ciphertext, Frame, FrameDecoder, HEADER_LENGTH, MAX_PAYLOAD_LENGTH, MIN_SEALED_LENGTH, WireError,
};
pub use handshake::{decode_operator_response, encode_operator_request};
pub use pool::PooledBuffer;

/// A rank pair's first sequence number, and the number before its first transmission. Counters start just below 2^32,
/// so that every test crosses that value and a truncation to 32 bits fails at once, not after weeks.
pub const INITIAL_SEQUENCE: u64 = (1 << 32) - 4;
/// The byte counts of a new connection, for the same reason.
pub(crate) const INITIAL_BYTE_COUNT: u64 = (1 << 32) - (64 << 10);
