//! The wire format.

mod frame;
mod pool;

pub use frame::{Frame, FrameDecoder, HEADER_LENGTH, WireError};

/// Returns the frames that a new connection to either address of `relay` sends to make one request.
pub fn encode_operator_request(job: &farlink_config::Job, relay: usize, request: crate::OperatorRequest) -> Frame {
    unimplemented!("{} {relay} {request:?}", job.name)
}

/// Decodes the relay's answer to an operator request.
pub fn decode_operator_response(frame: &Frame) -> Result<crate::RelayStatus, crate::ConnectError> {
    unimplemented!("{frame:?}")
}
