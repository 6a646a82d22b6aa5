//! The wire format: frames, and the messages that they carry.

pub(crate) mod frame;
pub(crate) mod handshake;
pub(crate) mod hop;
pub(crate) mod pool;
pub(crate) mod routed;

pub use frame::{Frame, FrameDecoder, HEADER_LENGTH, WireError};
pub use handshake::{decode_operator_response, encode_operator_request};
