//! The errors of communication calls.

use std::sync::Arc;

use farlink_collective::CollectiveError;
use farlink_proto::describe_truncation;

use crate::{Cause, LayoutError, Status};

/// The result of a communication call.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The failure of a communication call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// A rank died, a link stayed down, or the job was revoked. This is permanent. The cause names world ranks.
    #[error("{0}")]
    Failed(Arc<Cause>),
    /// The matching message is longer than the receive buffer. The buffer is unchanged, and the message remains
    /// available to the next receive.
    #[error(
        "{}; the message remains available",
        describe_truncation(status.source, status.tag, status.byte_count, *capacity)
    )]
    BufferTooSmall {
        /// The message that did not fit.
        status: Status,
        /// The packed size of the buffer in bytes.
        capacity: u64,
    },
    /// The message ends inside a primitive of the receiver's element type, so the sender has used other primitives. The
    /// message is consumed, and the contents of the buffer are unspecified.
    #[error(
        "the message from rank {} with tag {} has {} bytes, and ends inside a primitive of the element type",
        status.source, status.tag, status.byte_count
    )]
    PartialPrimitive {
        /// The message.
        status: Status,
    },
    /// The peer finalized without the matching send or receive.
    #[error("world rank {world_rank} finalized without a matching operation")]
    PeerFinalized {
        /// The peer.
        world_rank: u32,
    },
    /// The receive was cancelled before it matched.
    #[error("the receive was cancelled")]
    Cancelled,
    /// The send was refused, because too many are outstanding.
    #[error("{limit} sends are outstanding, which is the limit for one rank")]
    TooManySends {
        /// The most outstanding sends of one rank.
        limit: usize,
    },
    /// A destination, source or root is outside the communicator. The call had no effect.
    #[error("{parameter} {rank} is out of range: the communicator has {size} ranks")]
    InvalidRank {
        /// The name of the argument.
        parameter: &'static str,
        /// Its value.
        rank: u32,
        /// The size of the communicator.
        size: u32,
    },
    /// A slice that must have one block for each rank has another length. The call had no effect.
    #[error("values has {length} elements; expected {size} blocks of {block_length}")]
    InvalidLength {
        /// The number of elements in the slice.
        length: usize,
        /// The size of the communicator.
        size: u32,
        /// The number of elements in one block.
        block_length: usize,
    },
    /// The element type is too complex to describe.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// The ranks passed different lengths to a collective.
    #[error("world rank {world_rank} passed {actual_length} bytes to a collective; expected {expected_length} bytes")]
    LengthMismatch {
        /// The rank whose data has the other length.
        world_rank: u32,
        /// The length that follows from this rank's arguments.
        expected_length: usize,
        /// The length that arrived.
        actual_length: usize,
    },
    /// A collective failed at another rank, for a reason that this rank has not observed itself.
    #[error("the collective failed at another rank: {cause}")]
    MemberFailed {
        /// The text of that rank's error.
        cause: String,
    },
    /// This rank finalized without receiving every message that was sent to it.
    #[error("{count} messages were sent to this rank and never received")]
    UnreceivedMessages {
        /// The number of messages.
        count: u64,
    },
    /// The session has been finalized.
    #[error("the session has been finalized")]
    Finalized,
}

impl Error {
    /// Converts an endpoint's error. `create_status` translates an envelope to the ranks of the communicator.
    pub(crate) fn from_endpoint(
        error: farlink_proto::Error,
        create_status: impl Fn(farlink_proto::Envelope) -> Status,
    ) -> Self {
        use farlink_proto::Error::*;
        match error {
            Failed(cause) => Self::Failed(cause),
            Truncated { envelope, capacity } => Self::BufferTooSmall { status: create_status(envelope), capacity },
            PeerFinalized { rank } => Self::PeerFinalized { world_rank: rank },
            Cancelled => Self::Cancelled,
            TooManySends { limit } => Self::TooManySends { limit },
            NotRunning => Self::Finalized,
            InvalidRank { rank } => unreachable!("world rank {rank} is a member of a communicator"),
        }
    }

    pub(crate) fn from_collective(error: CollectiveError<farlink_proto::Error>) -> Self {
        match error {
            CollectiveError::Transport(error) => Self::from_endpoint(error, Status::from_world_envelope),
            CollectiveError::Member { cause } => Self::MemberFailed { cause },
            CollectiveError::LengthMismatch { peer, expected_length, actual_length } => {
                Self::LengthMismatch { world_rank: peer, expected_length, actual_length }
            }
        }
    }
}
