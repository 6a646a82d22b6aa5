//! Collective operations on communicators that span sites.

mod agreement;

use std::sync::Arc;

pub use agreement::{PendingBytes, broadcast_bytes, start_allgather_bytes, wait_for_members};
use farlink_collective::CollectiveError;
use farlink_proto::RankSet;
use farlink_runtime::CollectiveChannel;

use crate::abi::ErrorClass;
use crate::error::Error;

/// The collective state of one communicator.
pub struct State {
    channel: CollectiveChannel,
}

impl State {
    pub fn new(context: u64, members: Arc<RankSet>) -> Self {
        Self { channel: CollectiveChannel::new(context, members) }
    }
}

impl From<CollectiveError<farlink_proto::Error>> for Error {
    fn from(error: CollectiveError<farlink_proto::Error>) -> Self {
        match error {
            CollectiveError::Transport(error) => error.into(),
            CollectiveError::Member { cause } => Self::Failed(cause.into()),
            error => Self::new(ErrorClass::Truncate, error.to_string()),
        }
    }
}
