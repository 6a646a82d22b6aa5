//! Messages that travel from rank to rank. Relays read the [`Route`], and the segments only to convert byte order.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use farlink_codec::Layout;
use farlink_config::{Job, NamedRun, RunLabel};
use serde::{Deserialize, Serialize};

use crate::wire::frame::{MAX_PAYLOAD_LENGTH, MAX_PIECE_LENGTH, OriginalSeal};
use crate::wire::launch::Rejection;
use crate::{Frame, Lane, Pattern, RankSet};

/// The most message data in one frame, before compression.
pub(crate) const MAX_DECODED_LENGTH: u64 = (MAX_COMPRESSION_RATIO - 1) * MAX_PIECE_LENGTH + MAX_PAYLOAD_LENGTH as u64;
/// A chunk that compresses better than this fills a frame as if it did not.
pub(crate) const MAX_COMPRESSION_RATIO: u64 = 8;

/// From this [`Route::failure_count`] on, a pair has one frame in flight on the lane, and searches for a working path.
pub(crate) const PROBING_FAILURE_COUNT: u32 = 2;

/// The `run_id` of join frames, which belong to no run.
pub(crate) const JOIN_RUN_ID: u64 = 0;

/// Identifies a run name and its rank counts. Rank numbers have a meaning only together with it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RunKey(u64);

impl RunKey {
    /// The key of the runs without a name.
    pub const UNNAMED: Self = Self(0);

    pub fn new(run: Option<&NamedRun>) -> Self {
        run.map_or(Self::UNNAMED, |run| Self(run.compute_digest().max(1)))
    }
}

/// The prefix of a routed frame's metadata.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedRoute", into = "EncodedRoute")]
pub(crate) struct Route {
    pub run_id: u64,
    pub run_key: RunKey,
    pub source: u32,
    pub destination: u32,
    /// Numbers the frames of one rank pair and direction that need an acknowledgment. A resend has a new number.
    pub transmission: Option<u64>,
    pub lane: Lane,
    /// Whether relays copy the frame to each of their control connections.
    pub is_redundant: bool,
    /// Whether the frame passes a relay's queue of bulk frames. On [`Lane::Control`] it marks the second copy of a long
    /// first attempt, which may join that queue.
    pub is_urgent: bool,
    /// The sender's consecutive timeouts on this lane, or those of a frame that this one acknowledges. Relays vary the
    /// path with it, because only ranks notice a relay that damages payloads.
    pub failure_count: u32,
    /// The bytes that compression removed from the payload.
    pub saved_length: u32,
}

/// A [`Route`] on the wire, where [`RunKey::UNNAMED`] takes no byte.
#[derive(Serialize, Deserialize)]
struct EncodedRoute(#[serde(with = "postcard::fixint::le")] u64, [u32; 2], Option<u64>, Class, Scope, [u32; 2]);

#[derive(Serialize, Deserialize)]
enum Class {
    Control,
    Bulk,
    UrgentControl,
    UrgentBulk,
}

#[derive(Serialize, Deserialize)]
enum Scope {
    Single,
    Redundant,
    Named { run_key: RunKey, is_redundant: bool },
}

impl From<Route> for EncodedRoute {
    fn from(route: Route) -> Self {
        let Route {
            run_id,
            run_key,
            source,
            destination,
            transmission,
            lane,
            is_redundant,
            is_urgent,
            failure_count,
            saved_length,
        } = route;
        let scope = match (run_key, is_redundant) {
            (RunKey::UNNAMED, false) => Scope::Single,
            (RunKey::UNNAMED, true) => Scope::Redundant,
            _ => Scope::Named { run_key, is_redundant },
        };
        let class = match (lane, is_urgent) {
            (Lane::Control, false) => Class::Control,
            (Lane::Control, true) => Class::UrgentControl,
            (Lane::Bulk, false) => Class::Bulk,
            (Lane::Bulk, true) => Class::UrgentBulk,
        };
        Self(run_id, [source, destination], transmission, class, scope, [failure_count, saved_length])
    }
}

impl From<EncodedRoute> for Route {
    fn from(route: EncodedRoute) -> Self {
        let EncodedRoute(run_id, [source, destination], transmission, class, scope, [failure_count, saved_length]) =
            route;
        let (run_key, is_redundant) = match scope {
            Scope::Single => (RunKey::UNNAMED, false),
            Scope::Redundant => (RunKey::UNNAMED, true),
            Scope::Named { run_key, is_redundant } => (run_key, is_redundant),
        };
        let (lane, is_urgent) = match class {
            Class::Control => (Lane::Control, false),
            Class::Bulk => (Lane::Bulk, false),
            Class::UrgentControl => (Lane::Control, true),
            Class::UrgentBulk => (Lane::Bulk, true),
        };
        Self {
            run_id,
            run_key,
            source,
            destination,
            transmission,
            lane,
            is_redundant,
            is_urgent,
            failure_count,
            saved_length,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Transfer(Transfer),
    /// From a relay, on behalf of the destination: the frame is lost, or may be. It only advances the resend timer.
    Dropped {
        transmission: u64,
        is_overflow: bool,
    },
    Join(JoinMessage),
    /// From a relay, on behalf of the destination: the frame waits in a long queue, because the destination reads slowly.
    Queued {
        transmission: u64,
    },
}

pub(crate) fn encode_routed_frame(route: Route, body: &Body, payload: Bytes) -> Frame {
    Frame { payload, ..Frame::encode_message(true, &(route, body)) }
}

/// Every part is idempotent, so frames may be lost, duplicated and reordered.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub acknowledgments: Vec<Acknowledgment>,
    /// Beside acknowledgments: the receiver has all data of the messages below this sequence number, whatever acknowledgments were lost.
    pub held_end: Option<u64>,
    pub notices: Vec<Notice>,
    pub original_seal: Option<OriginalSeal>,
    /// The payload is the data of these segments, in order.
    #[serde(with = "delta_encoding")]
    pub segments: Vec<Segment>,
}

/// Acknowledges everything in one transmission, except the data of the `refused` messages.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Acknowledgment {
    pub transmission: u64,
    pub refused: Vec<RefusedData>,
    /// For each resent or duplicate chunk of a longer message: that message, and the range around the chunk that the
    /// receiver holds. The acknowledgments of that range may have been lost.
    pub held: Vec<(u64, Range<u64>)>,
    /// For each segment, the number of steps in the block that its chunk has become. Trailing zeros are omitted.
    pub retained_step_counts: Vec<u8>,
}

/// The sequence number of a message whose data the receiver has not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RefusedData {
    /// The sender keeps the data until a notice requests or releases it.
    Deferred(u64),
    /// Like [`Notice::Rejected`], which may arrive later and must not find the message acknowledged.
    Rejected(u64),
}

/// A statement about messages, resent until it is acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Notice {
    /// The deferred or synchronous message with this sequence number has matched a receive, or a deferred one that
    /// is not synchronous now fits the receive budget.
    Matched(u64),
    /// The message with this sequence number will never match, because the receiver is finalizing.
    Rejected(u64),
    /// The deferred message with this sequence number needs no data: the receiver has taken it from its cache.
    Delivered(u64),
    Credit(Credit),
    /// The credit is exhausted, and a receive or a probe matches none of the envelopes below `received_end`.
    Demand {
        selector: Selector,
        received_end: u64,
    },
    /// From the sender: this block is no longer needed.
    Released(Position),
    /// A probe or a cancellation depends on the messages of `selector` that the message `end` has overtaken.
    Inquiry {
        selector: Selector,
        end: u64,
    },
    /// From the sender: those messages are all below `selected_end`, and their envelopes are on their way.
    InquiryAnswer {
        selector: Selector,
        end: u64,
        selected_end: u64,
    },
}

/// A permission to send envelopes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Credit {
    /// Envelopes below this sequence number may be sent.
    Sequential(u64),
    /// The same, and they take the control lane: a message that has overtaken them cannot match before they do.
    Urgent(u64),
    /// Messages may overtake if their [`Overtaking::index`] is below this one.
    Overtaking(u64),
}

/// The messages of one sender that a receive matches. An absent `tag` is a wildcard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Selector {
    /// Id of the communicator.
    pub context: u64,
    /// The sender's tag.
    pub tag: Option<u32>,
}

impl Selector {
    pub(crate) fn from_pattern(&Pattern { context, tag, .. }: &Pattern) -> Self {
        Self { context, tag }
    }

    pub(crate) fn get_channels(self) -> RangeInclusive<Channel> {
        (self.context, self.tag.unwrap_or(0))..=(self.context, self.tag.unwrap_or(u32::MAX))
    }
}

/// The envelope fields that consecutive messages usually have in common.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct MessageClass {
    pub context: u64,
    pub layout: Layout,
    pub is_synchronous: bool,
    /// See [`SendBuffer::is_buffered`](crate::SendBuffer::is_buffered).
    pub is_buffered: bool,
    pub overtaking: Option<Box<Overtaking>>,
}

/// A context and a tag.
pub(crate) type Channel = (u64, u32);

/// Lets a short message match before its predecessors on other channels have arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Overtaking {
    /// Numbers the pair's messages that overtake, from 0. They keep their order among themselves.
    pub index: u64,
    /// The message follows the envelopes below this sequence number.
    pub start: u64,
    /// They include the channel of each message that is overtaken, and never the message's own.
    pub channels: Vec<ChannelRange>,
}

/// The channels from `first` to `last` whose tags are a multiple of `stride` apart. Across contexts, `stride` is 1.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChannelRange {
    pub first: Channel,
    pub last: Channel,
    pub stride: u32,
}

impl Overtaking {
    /// Returns whether the context and the tag of `pattern` may select a message that is overtaken.
    pub fn overlaps_pattern(&self, pattern: &Pattern) -> bool {
        let (first, last) = Selector::from_pattern(pattern).get_channels().into_inner();
        self.channels.iter().any(|range| {
            let is_on_stride = |tag: u32| tag.abs_diff(range.first.1).is_multiple_of(range.stride);
            range.first <= last && first <= range.last && pattern.tag.is_none_or(is_on_stride)
        })
    }
}

/// An envelope, with or without a range of the message's data. Any segment can be the first to arrive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub sequence: u64,
    pub class: MessageClass,
    pub tag: u32,
    pub message_length: u64,
    pub chunk: Option<Chunk>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub offset: u64,
    pub length: u32,
    /// Covers the little-endian form of the values.
    #[serde(with = "postcard::fixint::le")]
    pub crc: u32,
    /// Present if the data is compressed. That form has no byte order, and the CRC covers the decoded values.
    pub encoded_length: Option<u32>,
    pub reference: Option<Reference>,
    /// Asks the receiver to keep a block of this many steps: the chunk, and the newest steps of `reference`.
    pub retained_step_count: u8,
}

/// A byte of a message. A block, which is a retained chunk with its earlier steps, is named after its first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Position {
    pub sequence: u64,
    pub offset: u64,
}

/// The retained data that predicts a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Reference {
    /// All steps of a block of the chunk's length. The chunk's own block replaces it.
    Block(Position),
    /// The newest steps of a range of consecutive blocks, padded with zeros to the chunk's length.
    Range { start: Position, length: u32, step_count: u8 },
}

impl Chunk {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.length.into())
    }
}

/// Returns the range of the payload that each segment has, or `None` if the segments and the payload disagree.
pub(crate) fn locate_chunks(segments: &[Segment], payload_length: usize) -> Option<Vec<Range<usize>>> {
    let (mut end, mut decoded_length) = (0, 0);
    let mut ranges = Vec::with_capacity(segments.len());
    for segment in segments {
        let start = end;
        if let Some(chunk) = &segment.chunk {
            if chunk.length == 0 || chunk.get_range().end > segment.message_length {
                return None;
            }
            decoded_length += u64::from(chunk.length);
            end += chunk.encoded_length.unwrap_or(chunk.length) as usize;
        }
        ranges.push(start..end);
    }
    (end == payload_length && decoded_length <= MAX_DECODED_LENGTH).then_some(ranges)
}

/// Returns the ranks to which `rank` sends its join messages: its site's leader, or for a leader, the other leaders.
pub(crate) fn list_join_recipients(job: &Job, rank: u32) -> RankSet {
    let own_leader = job.sites[job.find_site_of_rank(rank)].ranks.start;
    let leaders = job.sites.iter().map(|site| site.ranks.start);
    leaders.filter(|leader| (*leader != own_leader) == (rank == own_leader)).collect()
}

impl Route {
    /// Returns the route of a [`JoinMessage`].
    pub fn for_join(run_key: RunKey, source: u32, destination: u32) -> Self {
        Self {
            run_id: JOIN_RUN_ID,
            run_key,
            source,
            destination,
            transmission: None,
            lane: Lane::Control,
            is_redundant: true,
            is_urgent: false,
            failure_count: 0,
            saved_length: 0,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum JoinMessage {
    /// From a rank to its site's first rank, the leader.
    Request { incarnation: u64, label: Option<RunLabel>, contact: Vec<u8> },
    /// From a leader to the other leaders. `run_id` is present once the sender has the digests of all sites.
    Proposal { incarnation: u64, label: Option<RunLabel>, launch_age: Duration, site_digest: u64, run_id: Option<u64> },
    /// From a leader that has committed, in answer to a proposal.
    Committed { run_id: u64 },
    /// From a leader to a rank of its table.
    Welcome { incarnation: u64, run_id: u64, contacts: crate::Contacts },
    /// From a leader that has committed, to a process that is not in its table.
    Excluded { incarnation: u64 },
    /// From a leader to the process `incarnation`, a member or another leader, whose join must fail.
    Rejected { incarnation: u64, rejection: Rejection },
    /// From a relay to the recipients of a process's requests or proposals, if it has ended before that relay heard it in
    /// a run. Only they know whether a run has it.
    Exited { incarnation: u64, status: String },
    /// After the join, between two ranks of a site: a query, or the source's `contact` in answer to one.
    Contact { run_id: u64, contact: Option<Vec<u8>> },
    /// From a relay, in answer to such a query: `farlink exec` has reported the exit of the source. The run log has no
    /// declared failure of that exit if an earlier one implies it, as a revoke does.
    ReportedExit { run_id: u64 },
    /// After the join, from a sender whose payload is stalled to a receiver that uses a subset of its relays: add
    /// `relay_count` more. A receiver has no timeouts of its own.
    RelayRequest { run_id: u64, relay_count: u32 },
}

/// Encodes each segment relative to its predecessor, so that a run of envelopes costs about seven bytes for each.
mod delta_encoding {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use super::{Chunk, MessageClass, Segment};

    pub fn serialize<S: Serializer>(segments: &[Segment], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(segments.iter().enumerate().map(|(index, segment)| {
            let previous = index.checked_sub(1).map(|index| &segments[index]);
            let sequence_delta = segment.sequence.wrapping_sub(previous.map_or(0, |previous| previous.sequence)) as i64;
            let class = Some(&segment.class).filter(|class| previous.is_none_or(|previous| previous.class != **class));
            (sequence_delta, class, segment.tag, segment.message_length, &segment.chunk)
        }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Segment>, D::Error> {
        let entries = Vec::<(i64, Option<MessageClass>, u32, u64, Option<Chunk>)>::deserialize(deserializer)?;
        let mut segments: Vec<Segment> = Vec::with_capacity(entries.len());
        for (sequence_delta, class, tag, message_length, chunk) in entries {
            let previous = segments.last();
            let sequence = previous.map_or(0, |previous| previous.sequence).wrapping_add(sequence_delta as u64);
            let class = class.or_else(|| Some(previous?.class.clone())).ok_or(D::Error::missing_field("class"))?;
            segments.push(Segment { sequence, class, tag, message_length, chunk });
        }
        Ok(segments)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_of_envelopes_is_compact_and_decodes_to_the_original() {
        let create_segment = |index: u64| Segment {
            sequence: (1 << 32) + (index ^ 1),
            class: MessageClass {
                context: u64::MAX - index / 500,
                layout: Layout::primitive(8),
                is_synchronous: false,
                is_buffered: false,
                overtaking: None,
            },
            tag: 300,
            message_length: 8000,
            chunk: None,
        };
        let transfer = Transfer { segments: (0..1000).map(create_segment).collect(), ..Transfer::default() };
        let frame = Frame::encode_message(true, &transfer);
        assert!(frame.metadata.len() < 7100, "{}", frame.metadata.len());
        assert_eq!(frame.decode_message::<Transfer>().unwrap().segments, transfer.segments);
    }
}
