//! Messages that end at the next hop. Each is a complete statement, so a later one replaces a lost one.

use std::time::Duration;

use bytes::Bytes;
use farlink_config::{NamedRun, RunLabel};
use serde::{Deserialize, Deserializer, Serialize};

use crate::rank_times::RankAges;
use crate::time::Timestamp;
use crate::waits::{ActivityReport, SiteWaits};
use crate::wire::launch::{LabelMismatch, LaunchReport, StartFailure};
use crate::wire::routed::RunKey;
use crate::wire::{INITIAL_BYTE_COUNT, MAX_PAYLOAD_LENGTH};
use crate::{ConnectError, Frame, Lane, RankSet, RouteRow, RunLog, RunTotals, Time, WireError};

/// The interval of a rank's heartbeats. A relay answers each with a [`Status`].
pub(crate) const RANK_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);
/// The longest padding of a route test, which fills the largest IP packet.
pub(crate) const MAX_TEST_FRAME_LENGTH: u64 = 64 << 10;

static PADDING: [u8; MAX_PAYLOAD_LENGTH] = [0; MAX_PAYLOAD_LENGTH];

/// Timers are multiples of the delays that a hop reports, so these are capped far below an overflow.
fn deserialize_delay<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Ok(Duration::deserialize(deserializer)?.min(Duration::from_hours(24)))
}

pub(crate) fn encode_hop_message(message: &impl Serialize) -> Frame {
    Frame::encode_message(false, message)
}

/// Verifies the payload of a [`PeerMessage::PathTest`].
pub(crate) fn verify_test_payload(mut frame: Frame) -> Result<(), WireError> {
    frame.open_payload();
    frame.decode_message::<PeerMessage>()?;
    PADDING.starts_with(&frame.payload).then_some(()).ok_or(WireError("the payload of a route test is damaged"))
}

impl Frame {
    /// Returns whether this frame stands for a chunk in the route test between two relays.
    pub fn is_path_test(&self) -> bool {
        !self.is_routed && self.get_payload_length() > 0 && matches!(self.decode_message(), Ok(PeerMessage::PathTest))
    }
}

/// Returns `message` with a payload of `length` bytes.
pub(crate) fn encode_padding(message: &impl Serialize, length: u64) -> Frame {
    Frame { payload: Bytes::from_static(&PADDING[..length as usize]), ..encode_hop_message(message) }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RankMessage {
    /// On the control connection. `run_log` has the facts that the relay's last status lacked, and possibly others.
    Heartbeat {
        timestamp: Timestamp,
        run_id: Option<u64>,
        /// See `crate::run_clock`. It is zero without `run_id`.
        run_time: Duration,
        run_log: Box<RunLog>,
        totals: Box<RunTotals>,
        acknowledgment_ages: Box<[AcknowledgmentAge]>,
        subscription: Box<Subscription>,
        /// The ranks that the local path reaches only with small segments. It only informs operators.
        small_segment_peers: RankSet,
    },
    /// On the bulk connection, after the frames that used the finished grants.
    BulkReport {
        /// Bytes read from this connection.
        read_bytes: u64,
        /// Grants on this connection that are used or declined. A rank finishes them in order.
        finished_grant_count: u64,
        /// For each site whose value changed: the bytes that the rank could send through this relay now.
        backlogs: Vec<(usize, u64)>,
        /// The sites toward which a short payload waits, which asks for one grant outside the rotation.
        urgent_sites: Vec<usize>,
    },
    /// On the control connection, and repeated while messages to or from `peer` wait. It only informs operators.
    Stall { peer: u32, duration: Duration },
    /// On the bulk connection. It answers [`RelayMessage::PaddingRequest`].
    Padding,
    /// On the control connection: `count` pairs toward `site` wait for a turn in the rank's control window.
    LoanRequest { site: usize, count: u32 },
    /// On the control connection, after every other heartbeat.
    Activity(Box<ActivityReport>),
    /// On the control connection, for each frame from the relay that fails a checksum. It only informs operators.
    CorruptFrame,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RelayMessage {
    /// On the control connection.
    Status(Box<Status>),
    /// On the bulk connection.
    Grant(Grant),
    /// Follows some of the statuses whose `heard` is a summary. The ages are relative to `time` in the relay's clock.
    HeardAges { time: Time, ages: RankAges },
    /// On the bulk connection, for a route test. The rank confirms it like any payload.
    Padding,
    /// On the control connection. It asks for [`RankMessage::Padding`] with a payload of `length` bytes.
    PaddingRequest { length: u64 },
    /// On the control connection. It answers [`RankMessage::LoanRequest`] with `count` turns, which may be all that were requested.
    Loan { site: usize, count: u32, is_complete: bool },
}

/// The time since a frame to a rank of `site` got its acknowledgment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AcknowledgmentAge {
    pub site: usize,
    pub lane: Lane,
    pub age: Duration,
}

/// What a rank needs in each [`Status`]. The sets are empty unless the last status was a summary.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Subscription {
    /// The number of the relay's declared failures that the rank has.
    pub known_failure_count: usize,
    /// Whether the rank needs exact sets.
    pub is_exact: bool,
    /// The ranks about which a summary is exact.
    pub ranks: RankSet,
    /// A summary of a set includes each of these that the set includes entirely.
    pub groups: Vec<RankSet>,
}

/// Permission to send `length` bytes toward `site`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub site: usize,
    pub length: u32,
    /// The length of a grant at the link's rate, for a rank with a large backlog.
    pub full_length: u32,
    /// The expected time from transmission to acknowledgment, with the relay's current queues.
    #[serde(deserialize_with = "deserialize_delay")]
    pub expected_delay: Duration,
    /// How long the grant may wait for the encoder. If it is zero, the link is not the bottleneck, and ranks do not encode.
    #[serde(deserialize_with = "deserialize_delay")]
    pub slack: Duration,
    /// Whether blocks may keep a further step, because only a higher ratio can shorten the transfer.
    pub may_add_step: bool,
}

/// The byte counts of one end of a connection.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ByteCounts {
    pub read: u64,
    pub written: u64,
}

impl Default for ByteCounts {
    fn default() -> Self {
        Self { read: INITIAL_BYTE_COUNT, written: INITIAL_BYTE_COUNT }
    }
}

/// Returns the [`RelayMessage::Status`] in `frame` for another rank, without encoding the common fields again.
pub(crate) fn readdress_status(frame: &Frame, timestamp: Timestamp, bulk_counts: ByteCounts, is_answer: bool) -> Frame {
    let variant_index = 0u32;
    frame.replace_prefix(&(variant_index, timestamp, bulk_counts, is_answer))
}

/// Returns whether `frame`, which is from a rank, is a [`RankMessage::Heartbeat`].
pub(crate) fn is_heartbeat(frame: &Frame) -> bool {
    !frame.is_routed && matches!(frame.decode_message::<u32>(), Ok(0))
}

/// Returns whether `frame` is a [`RelayMessage::Status`] that answers no heartbeat.
pub(crate) fn is_pushed_status(frame: &Frame) -> bool {
    matches!(frame.decode_message::<(u32, Timestamp, ByteCounts, bool)>(), Ok((0, _, _, false)))
}

/// What a relay tells a rank. Ages are relative to `timestamp`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub timestamp: Timestamp,
    /// The relay's end of the rank's bulk connection.
    pub bulk_counts: ByteCounts,
    /// Whether it answers a heartbeat, which shows that the connection works in both directions.
    /// [`readdress_status`] depends on the order of the fields up to here.
    pub is_answer: bool,
    /// The run of the rank's last heartbeat, to which `routes`, `heard` and `run_log` refer.
    pub run_id: Option<u64>,
    /// See `crate::run_clock`.
    pub run_time: Option<Duration>,
    pub routes: Routes,
    /// Changes whenever the relay learns that another relay went silent, which may have lost frames.
    pub disruption_count: u64,
    /// The age of the last report that heard each rank, or an upper bound. See `crate::summary`.
    pub heard: RankAges,
    /// Whether `heard` has such bounds.
    pub has_rounded_ages: bool,
    pub run_log: RunLog,
    /// The index in the relay's run log of the first declared failure of `run_log`.
    pub first_failure_index: usize,
    /// Whether `routes` may have too many ranks, and the sets of `run_log` too few. See `crate::summary`.
    pub is_summary: bool,
    /// Whether the relay drains, or lacks a good path that another relay of its site has.
    pub is_impaired: bool,
    /// Whether the rank must answer a push with a heartbeat, which shows that it has got the new heard times.
    pub needs_heartbeat: bool,
    /// Indexed by site.
    pub links: Vec<LinkReport>,
    /// Only before the rank has joined.
    pub join_report: Option<JoinReport>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Routes {
    /// The ranks, of any site, to which this relay can forward.
    pub reachable: RankSet,
    /// The subset with a path on which no relay is draining.
    pub preferred: RankSet,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LinkReport {
    #[serde(deserialize_with = "deserialize_delay")]
    pub round_trip_time: Duration,
    /// The round trip without any queue.
    #[serde(deserialize_with = "deserialize_delay")]
    pub base_round_trip_time: Duration,
    /// The estimated capacity in bytes per second.
    pub capacity: u64,
    /// The age of the newest answered liveness probe of any relay of this site.
    pub heard_age: Option<Duration>,
    /// The same for this relay alone.
    pub own_heard_age: Option<Duration>,
    /// The time since the link last delivered from a queue that delays the probes. See `relay::link::queue_monitor`.
    pub queue_drain_age: Option<Duration>,
    /// The age of the newest proof that full-size packets pass in both directions.
    pub full_size_age: Option<Duration>,
    /// Whether a full-size probe of this relay is overdue.
    pub is_probe_overdue: bool,
    /// By lane, the least [`AcknowledgmentAge`] of this relay's ranks.
    pub acknowledgment_ages: [Option<Duration>; 2],
    /// The time since this relay or one of that site had no room for a control frame between them.
    pub overflow_age: Option<Duration>,
    /// Whether this relay's control frames have lately exceeded their part of the link.
    pub is_control_lane_busy: bool,
    /// The latest that any relay of the other site has reported.
    pub contact: ContactAges,
}

/// What a relay's ranks know of another site, in milliseconds before the time of a report. See `relay::lan_monitor`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ContactAges {
    /// The heard time of that site, at their last heartbeat.
    contact: Option<u64>,
    /// Since when the relay has heard none of them.
    isolation: Option<u64>,
}

impl ContactAges {
    pub fn from_times(now: Time, contact_time: Option<Time>, isolation_time: Option<Time>) -> Self {
        let compute_age = |time: Time| (now - time).as_nanos().div_ceil(1_000_000) as u64;
        Self { contact: contact_time.map(compute_age), isolation: isolation_time.map(compute_age) }
    }

    /// Returns the contact time and the isolation time.
    pub fn convert_to_times(self, now: Time) -> (Option<Time>, Option<Time>) {
        let compute_time = |age| now - Duration::from_millis(age);
        (self.contact.map(compute_time), self.isolation.map(compute_time))
    }
}

/// What may keep a rank from joining.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct JoinReport {
    /// Whether ranks of this site are heard in a run that they have not finished.
    pub is_run_active: bool,
    /// The runs that ranks of any site have committed to. A leader may have missed the announcement.
    pub run_ids: Vec<u64>,
    /// Silent peer relays, each with the last failure to dial it.
    pub peer_errors: Vec<(usize, ConnectError)>,
    /// Empty except for a site's first rank, which prints what the join waits for.
    pub startup: crate::Startup,
    /// Also only for that rank: each [`LaunchReport::failure`] that the relay knows.
    pub start_failures: Vec<(Duration, StartFailure)>,
    /// Also only for that rank.
    pub label_mismatch: Option<LabelMismatch>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// On the control connections.
    Heartbeat(PeerHeartbeat),
    /// On the control connections.
    Report {
        timestamp: Timestamp,
        /// As in a heartbeat. It makes the report an answered liveness probe.
        echo_time: Option<Time>,
        slots: SlotReports,
    },
    /// On a bulk stream. It tests the stream, and its payload measures the link.
    Padding,
    /// On the control connections.
    Routes(RouteMessage),
    /// On the control connections. It passes on an operator's request for padding.
    PaddingRequest(Duration),
    /// On a bulk stream, for a route test. Its payload is zeros, which the receiver verifies.
    PathTest,
}

/// Between peers and between siblings. See `relay::routes`, `relay::campaigns` and `relay::waits`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum RouteMessage {
    Request {
        test_id: u32,
    },
    Row {
        version: RowVersion,
        rows: Box<SlotRows>,
    },
    Notice(Option<NamedRun>, Box<crate::Notice>),
    Waits {
        run_id: u64,
        view: Box<SiteWaits>,
        #[serde(with = "super::suffix")]
        key: RunKey,
    },
}

/// The result of one route test.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotRows {
    /// Its ranks are those of the runs without a name.
    pub row: RouteRow,
    /// These have only the fields about ranks.
    #[serde(with = "super::suffix")]
    pub named_rows: Vec<(RunKey, RouteRow)>,
}

/// Orders the rows of one relay, which may arrive on several paths.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RowVersion {
    pub incarnation: u64,
    pub test_count: u64,
}

/// Between two relays of one site.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SiblingMessage {
    Report(SiblingReport),
    Routes(RouteMessage),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SiblingReport {
    pub timestamp: Timestamp,
    /// The age of `runs`, which are those without a name.
    pub age: Duration,
    pub runs: Vec<RunReport>,
    /// The sites to which the sender has a good path.
    pub sites: Vec<usize>,
    /// The relays of other sites that the sender hears.
    pub live_peers: Vec<usize>,
    pub is_draining: bool,
    /// The `heard_age` and the `full_size_age` of each site's `LinkReport`.
    pub answer_ages: Vec<[Option<Duration>; 2]>,
    #[serde(with = "super::suffix")]
    pub named: Vec<(NamedRunUse, SlotReport)>,
}

/// Feedback about the receiver's traffic, several times a round trip.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PeerHeartbeat {
    pub timestamp: Timestamp,
    /// The `sender_time` of the receiver's last heartbeat that the sender has read.
    pub echo_time: Option<Time>,
    pub is_draining: bool,
    pub delivery_state: DeliveryState,
    /// See `RelayIdentity::has_lost_name`.
    pub has_lost_name: bool,
    /// Whether the sender is about to close its connections, because the receiver's address leads to another process.
    pub has_found_successor: bool,
    /// Whether the sender knows that the receiver drains, and has no unconfirmed payload for it.
    pub has_acknowledged_drain: bool,
    /// Whether the sender's link is slow, so that each of its bulk frames needs a heartbeat at once.
    pub is_slow: bool,
    /// Whether the sender's own direction keeps it so.
    pub is_rate_low: bool,
    /// Whether the sender has recently had no room for a control frame, such as an acknowledgment, toward the receiver's site.
    pub is_overflowing: bool,
    /// The least queueing delay of the receiver's recent heartbeats.
    #[serde(deserialize_with = "deserialize_delay")]
    pub queue_delay: Duration,
    /// The least `queue_delay` of any relay of the receiver's site that is sending to the sender.
    #[serde(deserialize_with = "deserialize_delay")]
    pub link_queue_delay: Duration,
    /// Bytes read from the bulk streams that changed, by stream id.
    pub stream_counts: Vec<(u64, u64)>,
    /// Whether `stream_counts` has every stream of the sender, changed or not.
    pub is_complete: bool,
    /// Further bytes that have arrived on those streams, and wait for the repair of a lost packet.
    pub held_bytes: u64,
    /// The time since the sender last read bulk bytes of the receiver's process.
    pub bulk_input_age_microseconds: Option<u64>,
    /// The most unconfirmed bytes that the receiver may have toward the sender.
    pub window: u64,
    /// The bytes from the receiver that the sender's ranks have not read, if they use subsets of their relays.
    pub delivery_bytes: u64,
    /// The bulk streams that the sender needs.
    pub requested_streams: StreamCounts,
    /// The sender's next heartbeat follows within twice this time.
    #[serde(deserialize_with = "deserialize_delay")]
    pub heartbeat_period: Duration,
    /// The sender's capacity estimate toward the receiver's site in bytes per second, or 0.
    pub capacity: u64,
    /// Like `capacity`, but during the startup the rate that the sender's site has reached. The receiver's memory follows it.
    pub estimated_capacity: u64,
    /// The sender's view of each relay of the receiver's site, through which these relays share the link.
    pub sources: Vec<SourceReport>,
}

/// Numbers of bulk streams between two relays.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StreamCounts {
    pub tcp: usize,
    pub udp: usize,
    /// Whether QUIC control connections should join those of TCP, whose congestion window packet loss keeps small.
    pub needs_udp_control: bool,
}

/// How a relay's ranks take the payload that it holds for them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DeliveryState {
    #[default]
    Prompt,
    /// Some read more slowly than frames arrive.
    Slow,
    /// The relay hears none of them, as after the loss of its LAN.
    Isolated,
}

impl PeerHeartbeat {
    pub fn get_bulk_input_age(&self) -> Option<Duration> {
        self.bulk_input_age_microseconds.map(Duration::from_micros)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SourceReport {
    pub may_have_lost_frames: bool,
    /// Live, neither draining nor isolated, and not behind a slow gateway.
    pub is_serving: bool,
    /// Bulk bytes read from that relay since the sender started.
    pub read_bytes: u64,
    /// That relay's last `PeerHeartbeat::capacity`.
    pub capacity: u64,
}

/// A relay's reports on the runs with one [`RunKey`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SlotReport {
    /// The time since `runs` were made.
    pub age: Duration,
    /// Only for other sites.
    pub contact: ContactAges,
    pub runs: Vec<RunReport>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SlotReports {
    pub unnamed: SlotReport,
    #[serde(with = "super::suffix")]
    pub named: Vec<(NamedRunUse, SlotReport)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct NamedRunUse {
    pub run: NamedRun,
    /// The time since a process of the run last used the sender, if that is recent.
    pub age: Option<Duration>,
    /// The time since the period of that use began, at any relay.
    pub period_age: Duration,
}

/// A relay's own ranks in one run, or with `run_id` absent, those that have not joined.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RunReport {
    pub run_id: Option<u64>,
    /// The run time at which the report was made. See `crate::run_clock`.
    pub run_time: Option<Duration>,
    /// Ranks to which the relay can deliver.
    pub attached: RankSet,
    /// Ranks whose last heartbeat is recent.
    pub heard: RankSet,
    pub run_log: RunLog,
    /// Without `run_id`, and only for the relays of the same site: by submission, the ranks that are attached or dial.
    pub submissions: Vec<(u64, RankSet)>,
    /// Absent if the relay has no evidence, as after its own restart or pause.
    pub member_state: Option<MemberState>,
    /// With `run_id`, for a relay that has missed the run. Other sites get it only once the run has no heard rank.
    pub label: Option<RunLabel>,
    /// See [`RunStatus::is_superseded`](crate::RunStatus::is_superseded).
    pub is_superseded: bool,
    /// Without `run_id`. A probe omits it.
    pub launches: Option<Box<LaunchReport>>,
}

/// What a relay has seen of the processes of a run that have attached to it. The greater value takes precedence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MemberState {
    /// One has closed its connections just after a heartbeat, and has neither finalized nor returned.
    Ended,
    /// One is connected, or was until it became silent.
    Present,
}
