//! The node's end of the trunks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farlink_config::Job;

use super::batching::is_delayable;
use super::{ChannelMessage, SHARED_MARKER, decode_channel_message, encode_channel_message};
use crate::connection::{ConnectionTable, Dialer, SilenceTimeouts};
use crate::load::{LONG_ANSWER_TIMEOUT, compute_batch_delay, compute_load_allowance, is_recovery_urgent};
use crate::wire::handshake::{Client, Hello};
use crate::wire::hop::{is_heartbeat, is_pushed_status};
use crate::{Action, CloseReason, ConnectError, ConnectionId, Engine, Frame, Lane, Network, Time};

const DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// The interval of [`ChannelMessage::Waiting`].
const NOTICE_INTERVAL: Duration = Duration::from_millis(100);
/// A trunk that has owed an answer for this long is replaced when a new connection authenticates, or a rank gives up.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// Heartbeats on a trunk with more channels than this wait to share a write, which saves the relay most of its reads.
const MAX_UNBATCHED_CHANNEL_COUNT: usize = 16;
const BATCH_DURATION: Duration = Duration::from_millis(20);
/// Control frames other than heartbeats are dropped beyond these unwritten bytes. Grants and confirmations bound the bulk frames.
const RANK_QUEUE_LIMIT: u64 = 1 << 20;
const TRUNK_QUEUE_LIMIT: u64 = 16 << 20;

/// Each has the index of a trunk.
#[derive(Clone, Copy)]
enum Role {
    /// A rank's connection before its hello.
    Accepted,
    Channel(usize),
    Trunk(usize),
    /// A rank's connection after a failed dial. The rank closes it.
    Answered,
}

#[derive(Default)]
struct Channel {
    /// Held until the trunk is connected.
    hello: Option<Frame>,
    /// The newest heartbeat since an unanswered one. It follows the answer, so a busy relay has no backlog to work off.
    held_heartbeat: Option<Frame>,
}

struct Trunk {
    relay: usize,
    lane: Lane,
    dialer: Dialer,
    /// By the rank's connection, whose number is the channel's id.
    channels: BTreeMap<ConnectionId, Channel>,
    /// The channels whose hello or heartbeat the relay has yet to answer.
    waiting_channels: BTreeSet<ConnectionId>,
    /// Heartbeats and acknowledgments that wait for a common write, and when that is due.
    batch: Vec<Frame>,
    flush_time: Option<Time>,
    /// Acknowledgments before this time join the batch.
    next_acknowledgment_time: Time,
    shared_frame: Option<Frame>,
    /// Whether a rank has closed its channel since the last hello.
    has_lost_channel: bool,
    /// Since when a heartbeat has had no answer. Unlike the dialer's silence, it outlasts a pushed status.
    unanswered_since: Option<Time>,
}

/// The engine of a node's forwarder. It accepts the connections of ranks, and dials the relays that they name.
pub struct ForwarderEngine {
    table: ConnectionTable<Role>,
    /// For each relay of the site, the control trunk and then the bulk trunk.
    trunks: Vec<Trunk>,
    /// [`SILENCE_TIMEOUT`], or more if there is time to wait.
    silence_timeout: Duration,
    /// How long a heartbeat waits for its answer before the path is tested.
    path_test_delay: Duration,
    batch_delay: Duration,
    next_timeout: Option<Time>,
    next_notice_time: Option<Time>,
}

impl ForwarderEngine {
    /// Creates the forwarder of a node of `site`.
    pub fn new(job: &Job, site: usize) -> Self {
        let create_trunk = |relay, lane| {
            let dialer = Dialer::new(relay, Network::Lan, lane);
            let (channels, waiting_channels, batch, flush_time, next_acknowledgment_time, shared_frame) =
                Default::default();
            Trunk {
                relay,
                lane,
                dialer,
                channels,
                waiting_channels,
                batch,
                flush_time,
                next_acknowledgment_time,
                shared_frame,
                has_lost_channel: false,
                unanswered_since: None,
            }
        };
        let trunks = job.sites[site]
            .relays
            .clone()
            .flat_map(|relay| [Lane::Control, Lane::Bulk].map(|lane| create_trunk(relay, lane)));
        let silence_timeout = if is_recovery_urgent(job) {
            SILENCE_TIMEOUT
        } else {
            LONG_ANSWER_TIMEOUT + 4 * compute_load_allowance(job, site)
        };
        Self {
            table: ConnectionTable::default(),
            trunks: trunks.collect(),
            silence_timeout,
            path_test_delay: SILENCE_TIMEOUT + compute_load_allowance(job, site),
            batch_delay: compute_batch_delay(job, site),
            next_timeout: None,
            next_notice_time: None,
        }
    }

    /// Returns whether any rank is connected through this forwarder.
    pub fn has_channels(&self) -> bool {
        self.trunks.iter().any(|trunk| !trunk.channels.is_empty())
    }

    fn get_role(&self, connection: ConnectionId) -> Option<Role> {
        self.table.get_connection(connection).map(|connection| connection.role)
    }

    fn set_role(&mut self, connection: ConnectionId, role: Role) {
        self.table.get_connection_mut(connection).into_iter().for_each(|connection| connection.role = role);
    }

    fn schedule_timeout(&mut self, time: impl Into<Option<Time>>) {
        self.next_timeout = self.next_timeout.into_iter().chain(time.into()).min();
    }

    fn schedule_notices(&mut self, now: Time) {
        let time = *self.next_notice_time.get_or_insert(now + NOTICE_INTERVAL);
        self.schedule_timeout(time);
    }

    fn handle_hello(&mut self, now: Time, connection: ConnectionId, frame: Frame) {
        let Ok(Hello { relay, client: Client::Rank { lane, .. }, .. }) = frame.decode_message() else {
            return self.table.close_connection(connection);
        };
        let Some(index) = self.trunks.iter().position(|trunk| (trunk.relay, trunk.lane) == (relay, lane)) else {
            return self.table.close_connection(connection);
        };
        // A rank replaces a stalled channel long before this forwarder replaces the trunk.
        if std::mem::take(&mut self.trunks[index].has_lost_channel) && self.trunks[index].dialer.established.is_some() {
            self.table.push_action(Action::SuspectPath { relay });
        }
        self.set_role(connection, Role::Channel(index));
        self.table.push_action(Action::Classify { connection, lane });
        self.trunks[index].channels.insert(connection, Channel { hello: Some(frame), held_heartbeat: None });
        self.trunks[index].waiting_channels.insert(connection);
        self.schedule_notices(now);
        self.open_channels(now, index);
    }

    /// Dials the trunk if a channel needs it, or else sends the hellos that have waited for it.
    fn open_channels(&mut self, now: Time, index: usize) {
        let trunk = &mut self.trunks[index];
        let Some(connection) = trunk.dialer.established else {
            if trunk.channels.is_empty() {
                return trunk.dialer.reset_dialer(&mut self.table);
            }
            let dial_time = trunk.dialer.run_timers(now, &mut self.table, Role::Trunk(index), DIAL_INTERVAL);
            return self.schedule_timeout(dial_time);
        };
        let take_hello = |id: &ConnectionId| Some((id.0, trunk.channels.get_mut(id)?.hello.take()?));
        for (id, hello) in trunk.waiting_channels.iter().filter_map(take_hello) {
            self.table.send_frame(connection, encode_channel_message(&ChannelMessage::Open(id)));
            self.table.send_frame(connection, Frame { hop_sequence: id, ..hello });
            trunk.dialer.silence.record_request(now);
        }
        let standby = (trunk.lane == Lane::Control).then_some(self.silence_timeout);
        trunk.dialer.check_silence(now, &mut self.table, SilenceTimeouts { standby, replacement: None });
        let dial_time = trunk.dialer.run_timers(now, &mut self.table, Role::Trunk(index), DIAL_INTERVAL);
        self.schedule_timeout(dial_time);
    }

    /// Requests a test of the path once an answer is late. The heartbeats of all channels wait behind a large packet that the
    /// LAN drops, and that silence would add to a following cut of the link. So the test does not wait for `silence_timeout`.
    ///
    /// This needs no timer, because that of the notices runs while a channel waits.
    fn check_path(&mut self, now: Time, index: usize) {
        let trunk = &self.trunks[index];
        let is_late = trunk.unanswered_since.is_some_and(|time| time + self.path_test_delay <= now);
        // The replacement of a suspected trunk starts a test too. Until it connects, a test would only add half-open connections.
        if is_late && !trunk.waiting_channels.is_empty() && !trunk.dialer.is_suspected() {
            self.table.push_action(Action::SuspectPath { relay: trunk.relay });
        }
    }

    fn forward_to_relay(&mut self, now: Time, index: usize, channel: ConnectionId, mut frame: Frame) {
        let trunk = &mut self.trunks[index];
        let Some(connection) = trunk.dialer.established else { return };
        frame.hop_sequence = channel.0;
        let channel_count = trunk.channels.len();
        if trunk.lane == Lane::Bulk {
            self.table.send_frame(connection, frame);
        } else if frame.is_routed {
            let may_wait = now < trunk.next_acknowledgment_time && is_delayable(&frame);
            let time = if may_wait { trunk.next_acknowledgment_time } else { now };
            self.add_to_batch(now, index, frame, time);
        } else if let Some(state) = trunk.channels.get_mut(&channel) {
            let time = if channel_count > MAX_UNBATCHED_CHANNEL_COUNT { now + BATCH_DURATION } else { now };
            // The relay answers no report, so one that counted as a request would hold the channel's next heartbeat.
            if !is_heartbeat(&frame) {
                return self.add_to_batch(now, index, frame, time);
            }
            trunk.unanswered_since.get_or_insert(now);
            if !trunk.waiting_channels.insert(channel) {
                return state.held_heartbeat = Some(frame);
            }
            trunk.dialer.silence.record_request(now);
            self.add_to_batch(now, index, frame, time);
            self.schedule_notices(now);
        }
    }

    /// Adds a control frame that must leave by `time`.
    fn add_to_batch(&mut self, now: Time, index: usize, frame: Frame, time: Time) {
        let trunk = &mut self.trunks[index];
        trunk.batch.push(frame);
        if time <= now {
            return self.flush_batch(now, index);
        }
        trunk.flush_time = trunk.flush_time.into_iter().chain([time]).min();
        self.schedule_timeout(time);
    }

    fn flush_batch(&mut self, now: Time, index: usize) {
        let trunk = &mut self.trunks[index];
        let Some(connection) = trunk.dialer.established.filter(|_| !trunk.batch.is_empty()) else { return };
        (trunk.flush_time, trunk.next_acknowledgment_time) = (None, now + self.batch_delay);
        for frame in trunk.batch.drain(..) {
            let limit = if is_heartbeat(&frame) { u64::MAX } else { TRUNK_QUEUE_LIMIT };
            self.table.try_send_frame(connection, frame, limit);
        }
    }

    fn forward_to_rank(&mut self, now: Time, index: usize, mut frame: Frame) {
        let trunk = &mut self.trunks[index];
        match decode_channel_message(&frame) {
            None if frame.hop_sequence == SHARED_MARKER => trunk.shared_frame = Some(frame),
            Some(Ok(ChannelMessage::Repeat(id))) => {
                if let Some(frame) =
                    trunk.shared_frame.clone().filter(|_| trunk.channels.contains_key(&ConnectionId(id)))
                {
                    self.table.try_send_frame(ConnectionId(id), frame, RANK_QUEUE_LIMIT);
                }
            }
            None => {
                let connection = ConnectionId(std::mem::take(&mut frame.hop_sequence));
                let Some(channel) = trunk.channels.get_mut(&connection) else { return };
                let is_answer = !frame.is_routed && trunk.waiting_channels.remove(&connection);
                if trunk.unanswered_since.is_some() && !frame.is_routed && !is_pushed_status(&frame) {
                    trunk.unanswered_since = (!trunk.waiting_channels.is_empty()).then_some(now);
                }
                let heartbeat = channel.held_heartbeat.take_if(|_| is_answer);
                // A later status replaces a dropped one.
                let limit = if trunk.lane == Lane::Control { RANK_QUEUE_LIMIT } else { u64::MAX };
                self.table.try_send_frame(connection, frame, limit);
                heartbeat.into_iter().for_each(|frame| self.forward_to_relay(now, index, connection, frame));
            }
            Some(Ok(ChannelMessage::Close(id))) => {
                trunk.waiting_channels.remove(&ConnectionId(id));
                if trunk.channels.remove(&ConnectionId(id)).is_some() {
                    self.table.close_connection(ConnectionId(id));
                }
            }
            Some(_) => self.reset_trunk(now, index),
        }
    }

    fn close_channel(&mut self, now: Time, index: usize, channel: ConnectionId) {
        self.flush_batch(now, index);
        let trunk = &mut self.trunks[index];
        trunk.channels.remove(&channel);
        trunk.has_lost_channel = true;
        trunk.waiting_channels.remove(&channel);
        match trunk.dialer.established {
            Some(_) if trunk.dialer.silence.has_lasted(now, self.silence_timeout) => self.reset_trunk(now, index),
            Some(connection) => {
                _ = self.table.send_frame(connection, encode_channel_message(&ChannelMessage::Close(channel.0)))
            }
            None => {}
        }
    }

    /// Closes a trunk and its open channels. The loss of a control trunk also closes the relay's bulk trunk.
    fn close_trunk(&mut self, now: Time, index: usize) {
        for index in index..=index | 1 {
            let trunk = &mut self.trunks[index];
            if let Some(connection) = trunk.dialer.established {
                trunk.dialer.handle_failure(now, &mut self.table, connection, ConnectError::Timeout);
            }
            (trunk.batch, trunk.flush_time, trunk.shared_frame) = (Vec::new(), None, None);
            trunk.unanswered_since = None;
            let open = trunk.channels.extract_if(.., |_, channel| channel.hello.is_none());
            open.for_each(|(connection, _)| self.table.close_connection(connection));
            trunk.waiting_channels = trunk.channels.keys().copied().collect();
        }
    }

    fn reset_trunk(&mut self, now: Time, index: usize) {
        self.close_trunk(now, index);
        (index..=index | 1).for_each(|index| self.open_channels(now, index));
    }
}

impl Engine for ForwarderEngine {
    fn accepts_ciphertext() -> bool {
        true
    }

    fn handle_handshake_started(&mut self, now: Time, connection: ConnectionId) {
        self.table.record_handshake_start(now, connection);
    }

    fn handle_connected(&mut self, now: Time, connection: ConnectionId, _segment_size: Option<u32>) {
        let Some(Role::Trunk(index)) = self.get_role(connection) else { return };
        if self.trunks[index].dialer.established.is_some() {
            self.close_trunk(now, index);
        }
        let (dialer, hello) = (&mut self.trunks[index].dialer, encode_channel_message(&ChannelMessage::Begin));
        dialer.handle_connected(now, &mut self.table, connection, hello, Duration::ZERO);
        dialer.handle_answer(&mut self.table, connection);
        self.open_channels(now, index);
    }

    fn handle_accepted(&mut self, _now: Time, _network: Network, _segment_size: Option<u32>) -> ConnectionId {
        self.table.add_connection(Role::Accepted)
    }

    fn handle_input(&mut self, now: Time, connection: ConnectionId, _byte_count: usize, frames: Vec<Frame>) {
        let is_only_routed = !frames.is_empty() && frames.iter().all(|frame| frame.is_routed);
        // A relay that resumes pushes statuses, while the other direction of the trunk is still in TCP's backoff.
        let is_only_pushed = matches!(self.get_role(connection), Some(Role::Trunk(index)) if self.trunks[index].dialer.is_suspected())
            && frames.iter().all(|frame| frame.is_routed || is_pushed_status(frame));
        for frame in frames {
            match self.get_role(connection) {
                Some(Role::Accepted) => self.handle_hello(now, connection, frame),
                Some(Role::Channel(index)) => self.forward_to_relay(now, index, connection, frame),
                Some(Role::Trunk(index)) => self.forward_to_rank(now, index, frame),
                Some(Role::Answered) | None => {}
            }
        }
        // Routed frames answer no heartbeat, and a peer that gets no acknowledgment keeps sending them.
        if let Some(Role::Trunk(index)) = self.get_role(connection)
            && !((is_only_routed || is_only_pushed) && self.trunks[index].lane == Lane::Control)
        {
            // The other direction may still be in TCP's backoff, and a channel that waits sends no further heartbeat.
            let trunk = &mut self.trunks[index];
            trunk.dialer.record_input(&mut self.table, true);
            if !trunk.waiting_channels.is_empty() {
                trunk.dialer.silence.record_request(now);
            }
        }
    }

    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) {
        match self.get_role(connection) {
            Some(Role::Channel(index)) => self.close_channel(now, index, connection),
            Some(Role::Trunk(index)) if self.trunks[index].dialer.established == Some(connection) => {
                self.reset_trunk(now, index)
            }
            Some(Role::Trunk(index)) if self.trunks[index].dialer.established.is_some() => {
                let has_no_carrier = reason == CloseReason::NoCarrier;
                self.trunks[index].dialer.handle_failure(
                    now,
                    &mut self.table,
                    connection,
                    ConnectError::Closed(reason),
                );
                if has_no_carrier {
                    self.reset_trunk(now, index);
                }
            }
            Some(Role::Trunk(index)) => {
                let notice = encode_channel_message(&ChannelMessage::DialFailed(reason.clone()));
                self.trunks[index].dialer.handle_failure(
                    now,
                    &mut self.table,
                    connection,
                    ConnectError::Closed(reason),
                );
                self.trunks[index].waiting_channels.clear();
                for channel in std::mem::take(&mut self.trunks[index].channels).into_keys() {
                    self.set_role(channel, Role::Answered);
                    self.table.send_frame(channel, notice.clone());
                }
            }
            _ => {}
        }
        self.table.close_connection(connection);
    }

    fn handle_timeout(&mut self, now: Time) {
        self.next_timeout = None;
        let is_notice_due = self.next_notice_time.take_if(|time| *time <= now).is_some();
        self.schedule_timeout(self.next_notice_time);
        for index in 0..self.trunks.len() {
            let trunk = &self.trunks[index];
            // A heartbeat in the batch has not waited for the relay yet.
            let is_batched =
                |id: ConnectionId| trunk.batch.iter().any(|frame| frame.hop_sequence == id.0 && is_heartbeat(frame));
            let channels = trunk.waiting_channels.iter().filter(|_| is_notice_due && trunk.lane == Lane::Control);
            let waiting: Vec<_> = channels.map(|id| (*id, is_batched(*id))).collect();
            for (connection, is_batched) in waiting {
                self.schedule_notices(now);
                if !is_batched {
                    self.table.try_send_frame(
                        connection,
                        encode_channel_message(&ChannelMessage::Waiting),
                        RANK_QUEUE_LIMIT,
                    );
                }
            }
            match self.trunks[index].flush_time {
                Some(time) if time > now => self.schedule_timeout(time),
                _ => self.flush_batch(now, index),
            }
            self.open_channels(now, index);
            self.check_path(now, index);
        }
    }

    fn poll_frame(&mut self, _now: Time, connection: ConnectionId) -> Option<Frame> {
        self.table.poll_frame(connection)
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.table.poll_action()
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.next_timeout
    }
}
