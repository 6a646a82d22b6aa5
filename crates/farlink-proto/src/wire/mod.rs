//! The wire format: frames, and the messages that they carry.

mod describe;
pub(crate) mod frame;
pub(crate) mod handshake;
pub(crate) mod hop;
pub(crate) mod pool;
pub(crate) mod routed;

pub use describe::{Hop, describe_frame};
pub use frame::{Frame, FrameDecoder, HEADER_LENGTH, WireError};
pub use handshake::{decode_operator_response, encode_operator_request};
