//! The types with which a front end posts operations to a rank engine and gets their results.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use farlink_codec::{ByteOrder, Layout};
use farlink_config::RunLabel;
use serde::{Deserialize, Serialize};

use crate::{Cause, Ciphertext, Contacts, Envelope, Failure, Pattern, PooledBuffer, RankSet, Time};

/// The most sends that one rank may have outstanding.
pub const OUTSTANDING_SEND_LIMIT: usize = 1 << 22;

/// The source of a message. Offsets refer to the packed message, and ranges end on primitive boundaries.
pub trait SendBuffer: Any + Send + Sync {
    /// Returns the packed size in bytes. It never changes.
    fn get_length(&self) -> u64;

    /// Fills `destination` with the bytes from `offset`. Ranges are read in any order, possibly more than once.
    fn read_range(&self, offset: u64, destination: &mut [u8]);

    /// Like `read_range` without the copy: passes the bytes of `range` to `visit` if they are contiguous in memory, and
    /// returns whether they are.
    fn visit_range(&self, _range: Range<u64>, _visit: &mut dyn FnMut(&[u8])) -> bool {
        false
    }

    /// Like `read_range`, for bytes that are not transmitted. It is called only before the first other read.
    fn read_sample(&self, offset: u64, destination: &mut [u8]) {
        self.read_range(offset, destination);
    }

    /// Returns whether `lend_memory` would succeed now, and the send may wait for its receive.
    fn can_lend_memory(&self) -> bool {
        false
    }

    /// Returns the address of the whole message, if it is contiguous and may be read there until the send completes.
    fn lend_memory(&self) -> Option<usize> {
        None
    }

    /// Returns whether the program has provided a buffer for the message, so that it may stay unreceived at any length.
    fn is_buffered(&self) -> bool {
        false
    }
}

/// The destination of a message. Offsets refer to the packed message, and ranges end on primitive boundaries.
pub trait ReceiveBuffer: Any + Send {
    /// Returns the packed size of the largest message that fits.
    fn get_capacity(&self) -> u64;

    /// Announces the matched message, before any write. Its length is at most the capacity.
    fn begin_message(&mut self, _envelope: &Envelope) {}

    /// Stores verified bytes in native byte order. Ranges arrive in any order, each exactly once.
    fn write_range(&mut self, offset: u64, source: &[u8]);

    /// Returns the address at which a site-local message of `length` bytes may be stored instead of by `write_range`, until
    /// the receive completes.
    fn find_memory(&self, _length: u64) -> Option<usize> {
        None
    }

    /// Returns another handle of the same memory, if several threads may write disjoint ranges at once. It is dropped
    /// before the receive completes.
    fn share_buffer(&self) -> Option<Box<dyn ReceiveBuffer>> {
        None
    }
}

impl SendBuffer for Vec<u8> {
    fn get_length(&self) -> u64 {
        self.len() as u64
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        destination.copy_from_slice(&self[offset as usize..][..destination.len()]);
    }

    fn visit_range(&self, range: Range<u64>, visit: &mut dyn FnMut(&[u8])) -> bool {
        visit(&self[range.start as usize..range.end as usize]);
        true
    }

    fn lend_memory(&self) -> Option<usize> {
        Some(self.as_ptr() as usize)
    }
}

/// Accepts a message of any length, and is resized to it.
impl ReceiveBuffer for Vec<u8> {
    fn get_capacity(&self) -> u64 {
        isize::MAX as u64
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        let length = envelope.length as usize;
        // The caller holds a lock that heartbeats need. Zeroing gigabytes takes seconds; a zeroed allocation is lazy.
        if length > self.capacity() {
            *self = vec![0; length];
        } else {
            self.resize(length, 0);
        }
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        self[offset as usize..][..source.len()].copy_from_slice(source);
    }
}

/// The answer of a [`MatchGate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    /// The receive takes this message.
    Granted,
    /// The receive has matched on another path. It completes here with [`Error::Cancelled`].
    Lost,
}

/// Arbitrates a wildcard receive that is posted on more than one path.
pub trait MatchGate: Send + Sync {
    /// Asks whether the receive may take the message. It runs on the progress thread and must not block.
    fn claim_receive(&self, envelope: &Envelope) -> Claim;

    /// Reports, possibly more than once, that every possible source on this path has finalized. Returns whether the
    /// receive fails with [`Error::PeerFinalized`], because no other path can match it either.
    fn report_exhausted(&self) -> bool {
        false
    }
}

/// Encrypts one payload in consecutive parts, so that the sender needs no copy of its plaintext.
pub trait PayloadCipher {
    /// Fills `output` with the next part, which is encrypted once `finish_payload` returns. Without `plaintext`, that part
    /// is in `output`.
    fn encrypt_part(&mut self, plaintext: Option<&[u8]>, output: &mut [u8]);

    /// Takes the output of all parts, and returns the `payload` and the `ciphertext` of a sealed [`Frame`](crate::Frame).
    fn finish_payload(self: Box<Self>, ciphertext: PooledBuffer) -> (Bytes, Arc<dyn Ciphertext>);
}

/// Determines when a send completes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SendMode {
    /// Completes once the unacknowledged bytes are copied within the send budget, or are acknowledged. A large
    /// message is read in place.
    Standard,
    /// Like `Standard`, but the caller waits for it, so a message of any size is copied at once if the budget allows.
    Blocking,
    /// Completes once the message is acknowledged and has matched a receive.
    Synchronous,
}

/// The parameters of a send.
pub struct SendRequest {
    /// World rank at another site.
    pub destination: u32,
    /// Id of the communicator.
    pub context: u64,
    /// The tag.
    pub tag: u32,
    /// The primitive widths of the packed message.
    pub layout: Layout,
    /// Determines when the send completes.
    pub mode: SendMode,
    /// The payload.
    pub buffer: Box<dyn SendBuffer>,
}

/// The parameters of a receive.
pub struct ReceiveRequest {
    /// The messages that match.
    pub pattern: Pattern,
    /// For a wildcard source or a step of a collective: the communicator's members. While the receive is unmatched, a
    /// declared failure between any two of them fails it.
    pub group: Option<Arc<RankSet>>,
    /// Present if the receive is also posted on another path.
    pub gate: Option<Arc<dyn MatchGate>>,
    /// The destination.
    pub buffer: Box<dyn ReceiveBuffer>,
}

/// Identifies a posted send or receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OperationId(pub u64);

/// A message that a matched probe removed from matching.
#[derive(Debug, PartialEq, Eq)]
pub struct ClaimedMessage {
    pub(crate) envelope: Envelope,
    pub(crate) sequence: u64,
}

impl ClaimedMessage {
    /// Returns the message's envelope.
    pub fn get_envelope(&self) -> Envelope {
        self.envelope
    }
}

/// The failure of an operation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum Error {
    /// A declared failure applies to the peer or the communicator.
    #[error("{0}")]
    Failed(Arc<Cause>),
    /// The receive buffer is too small. The message stays available to the next receive.
    #[error(
        "{}; the message remains available",
        describe_truncation(envelope.source, envelope.tag, envelope.length, *capacity)
    )]
    Truncated { envelope: Envelope, capacity: u64 },
    /// The peer is finalizing: it sends no further message, or it rejected this one.
    #[error("rank {rank} finalized without a matching operation")]
    PeerFinalized { rank: u32 },
    /// The receive was cancelled before it matched.
    #[error("the receive was cancelled")]
    Cancelled,
    /// Too many sends are outstanding.
    #[error("{limit} sends are outstanding, which is the limit for one rank")]
    TooManySends { limit: usize },
    /// The rank is outside the job, or not served by this path.
    #[error("rank {rank} is not a valid peer for this operation")]
    InvalidRank { rank: u32 },
    /// The operation was posted before join completed or after finalize began.
    #[error("the rank has not joined or has begun to finalize")]
    NotRunning,
}

/// Describes a message that exceeds its receive buffer. A front end passes `source` as a rank of its communicator.
pub fn describe_truncation(source: u32, tag: u32, length: u64, capacity: u64) -> String {
    format!("the message from rank {source} with tag {tag} has {length} bytes, but the receive buffer holds {capacity}")
}

/// The failure of a join.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes its fields")]
pub enum JoinError {
    /// A relay refused this rank, or two relays refuse each other.
    #[error("relay {relay:?}: {reason}")]
    Refused { relay: String, reason: String },
    /// The site's ranks have joined a run that does not include this process.
    #[error("a run of this job is already in progress at site {site:?}")]
    RunInProgress { site: String },
    /// The site's ranks have joined a run, and the site's first rank does not answer whether it includes this process.
    #[error(
        "a run of this job is already in progress at site {site:?}, and its first rank, {leader}, was unreachable for longer than failure_timeout ({timeout:?})"
    )]
    LeaderUnreachable { site: String, leader: u32, timeout: std::time::Duration },
    /// Two ranks have unequal labels. `first` and `second` each name a rank and its label.
    #[error("the labels differ: {first}, and {second}; give every site the same --label or FARLINK_LABEL")]
    UnequalLabels { first: String, second: String },
    /// This rank has no label, and has waited for a submission of another site whose `rank` has ended.
    #[error(
        "this submission waited for one that has failed: {cause}; submit both sites again, or give them a --label, with which a site outlives such a failure"
    )]
    FailedStart { rank: u32, cause: String },
    /// The join had committed, but no relay confirmed this rank's membership within `failure_timeout`.
    #[error("no relay confirmed the join of rank {rank}: {cause}")]
    Unconfirmed { rank: u32, cause: String },
    /// `join_timeout` expired.
    #[error("join_timeout ({timeout:?}) expired: {obstacle}")]
    Timeout { timeout: std::time::Duration, obstacle: String },
}

/// The outcome of a finalize.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FinalizeReport {
    /// The first declared failure that applies to this rank, or else the first of any other ranks, or else the first rejection of a
    /// send that had already completed.
    pub error: Option<Error>,
    /// The number of messages from other sites that no receive matched.
    pub unreceived_message_count: u64,
}

/// An output of a rank engine for its front end.
#[allow(missing_docs, reason = "each variant's documentation describes its fields")]
pub enum RankEvent {
    /// Join still waits, for the reason in `obstacle`. Emitted after 5 s, and then whenever the reason changes.
    JoinWaiting { obstacle: String },
    /// Join completed. `contacts` describes ranks of this site.
    Joined { run_id: u64, contacts: Contacts },
    /// Join failed. The engine does nothing further.
    JoinFailed(JoinError),
    /// A send completed. The engine no longer accesses `buffer`.
    SendCompleted { operation: OperationId, result: Result<(), Error>, buffer: Box<dyn SendBuffer> },
    /// A receive completed. The engine no longer accesses `buffer`.
    ReceiveCompleted { operation: OperationId, result: Result<Envelope, Error>, buffer: Box<dyn ReceiveBuffer> },
    /// The result of a probe may have changed.
    ProbeChanged,
    /// The rank learned a declared failure, which need not concern it. The operations that it fails complete after this event.
    Failure(Failure),
    /// Finalize completed. The process may exit.
    Finalized(FinalizeReport),
}

/// What decides with which submissions of the other sites a rank may form a run.
#[derive(Clone, Debug, Default)]
pub struct RankLaunch {
    /// All ranks of a run have equal labels, or none.
    pub label: Option<RunLabel>,
    /// When the rank's `farlink exec` started. The default is the creation of the engine.
    pub start_time: Option<Time>,
}

/// The identity of a rank process.
#[derive(Clone, Debug)]
pub struct RankOptions {
    /// World rank.
    pub rank: u32,
    /// A random number that differs for each process. It also seeds the engine's jitter.
    pub incarnation: u64,
    /// An id that the site's ranks of one launch share. A run has one for each site.
    pub submission: u64,
    /// The random number of the `farlink exec` process that will report this process's exit.
    pub supervisor: Option<u64>,
    /// The byte order of the buffers: `ByteOrder::NATIVE`, except in simulation.
    pub byte_order: ByteOrder,
    /// The addresses of the local path, which join passes to other ranks of the site. See [`crate::ContactTable`].
    pub contact: Vec<u8>,
    /// The label and the start time.
    pub launch: RankLaunch,
}

#[cfg(test)]
impl RankOptions {
    pub(crate) fn for_test(rank: u32) -> Self {
        Self {
            rank,
            incarnation: rank.into(),
            submission: 0,
            supervisor: None,
            byte_order: ByteOrder::NATIVE,
            contact: Vec::new(),
            launch: RankLaunch::default(),
        }
    }
}

/// Counters and gauges of a rank engine.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RankStatistics {
    /// Messages that were posted.
    pub sent_messages: u64,
    /// Payload bytes transmitted for the first time.
    pub sent_bytes: u64,
    /// Payload bytes transmitted again after a timeout or a drop.
    pub resent_bytes: u64,
    /// Payload bytes that compression removed from transmitted chunks.
    pub saved_bytes: u64,
    /// Payload bytes that were transmitted with a reference to earlier messages, before compression.
    pub predicted_bytes: u64,
    /// Copies of earlier chunks that were released because no later message used them.
    pub evicted_blocks: u64,
    /// Receives that completed successfully.
    pub received_messages: u64,
    /// Payload bytes that arrived more than once, including redundant copies of small messages.
    pub duplicate_bytes: u64,
    /// Frames whose acknowledgment timer expired.
    pub timed_out_frames: u64,
    /// Frames that a relay reported as dropped.
    pub dropped_frames: u64,
    /// Frames that failed a checksum or were malformed.
    pub corrupt_frames: u64,
    /// Incoming messages whose payload was deferred until a receive matched.
    pub deferred_messages: u64,
    /// Sends that were posted without envelope credit.
    pub credit_waits: u64,
    /// Established relay connections that were lost or replaced before finalize had its outcome.
    pub lost_connections: u64,
    /// Times that the node's forwarder did not answer, so that the rank connected to a relay itself.
    pub bypassed_forwarders: u64,
    /// Gauge: bytes of the send budget in use.
    pub buffered_send_bytes: u64,
    /// Gauge: bytes of the receive budget in use.
    pub buffered_receive_bytes: u64,
    /// Gauge: bytes of `compression_history` in use.
    pub history_bytes: u64,
}
