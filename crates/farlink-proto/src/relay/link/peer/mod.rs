//! One relay of another site: whether traffic should use it, and the timeouts of its connections.
//!
//! Suspicion only moves traffic and replaces connections. It is never a failure.

mod connections;
mod copies;
mod dialers;
mod heartbeat;
mod measure;
mod session;
mod stream_policy;
mod streams;
#[cfg(test)]
mod tests;
mod udp;

use std::time::Duration;

use self::connections::PeerConnections;
use self::dialers::{DialPlan, RELAXED_INTERVAL};
pub(super) use self::heartbeat::HeartbeatSchedule;
pub(super) use self::measure::DeliveryFilter;
pub(crate) use self::session::Session;
pub(super) use self::stream_policy::StreamPolicy;
use self::streams::{Confirmation, Streams};
use self::udp::UdpSuspension;
use super::estimate::{LinkEstimate, MIN_CHUNK_LENGTH};
use crate::connection::extend_quarantine;
use crate::relay::api::RelayEvent;
use crate::relay::context::{Context, PeerRole};
use crate::relay::succession::Succession;
use crate::relay::timers::Timer;
use crate::wire::handshake::RelayIdentity;
use crate::wire::hop::{DeliveryState, PeerHeartbeat, SourceReport, StreamCounts};
use crate::wire::routed::Route;
use crate::{ConnectError, ConnectionId, Lane, Refusal, SMALL_SEGMENT_SIZE, Time, WireError};

/// Traffic avoids a peer after this silence plus its response time.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
/// A control connection is replaced after this silence plus three response times.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_millis(250);
/// Added while bulk bytes still arrive. The silence is then packet loss in a full queue, which TCP repairs, and a
/// disconnection would discard the streams that make progress.
const CONGESTION_ALLOWANCE: Duration = Duration::from_secs(1);
/// A stream is replaced after this long plus four round trips without progress.
const STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// A peer that has not dialed for this long after it was heard, plus three response times, cannot dial.
const INBOUND_TIMEOUT: Duration = Duration::from_millis(300);
const BULK_SILENCE: Duration = Duration::from_millis(60);
/// Below this many bytes per second, a queue holds a few packets, and a short silence is usually one lost heartbeat.
const MIN_FAST_PATH_CAPACITY: f64 = 2.5e6;
/// The round trip until it is measured, and the limit of its first sample.
const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(200);

/// Orders the peers as next hops. The default is the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PathCost {
    pub is_silent: bool,
    /// Whether the path corrupts frames, may drop large packets, ends at a relay without a LAN, or is far slower than the link.
    pub is_faulty: bool,
    pub is_draining: bool,
}

pub(crate) struct Peer {
    /// Index into `Job::relays`.
    relay: usize,
    connections: PeerConnections,
    session: Session,
    succession: Succession,
    /// When a probe reached a process that is preferred to the connected one.
    successor_time: Option<Time>,
    pub(super) schedule: HeartbeatSchedule,
    /// Since when the peer has been heard without a silence.
    live_since: Option<Time>,
    /// Present while traffic avoids the peer because it has forwarded a corrupt frame.
    quarantine_end: Option<Time>,
    /// Whether no chunk is known to have reached the peer since its connections were lost or stalled.
    is_unverified: bool,
    /// Whether padding of a full segment has stalled on the fast link, and the test chunk that follows has no result yet.
    has_padding_stall: bool,
    is_sole_dialer: bool,
    /// Since when either side has requested QUIC streams, and none exists.
    udp_request_time: Option<Time>,
    udp_suspension: UdpSuspension,
    /// Whether the link had `MIN_FAST_PATH_CAPACITY` at the last heartbeat.
    has_fast_path: bool,
    round_trip_time: Option<Duration>,
    /// Bulk bytes read from any process of the peer, and when the last of them arrived.
    read_bytes: u64,
    bulk_input_time: Time,
    /// The last failure to reach it.
    error: Option<ConnectError>,
}

impl Peer {
    pub(super) fn new(relay: usize) -> Self {
        Self {
            relay,
            connections: PeerConnections::new(relay),
            session: Session::default(),
            succession: Succession::default(),
            successor_time: None,
            schedule: HeartbeatSchedule::default(),
            live_since: None,
            quarantine_end: None,
            is_unverified: false,
            has_padding_stall: false,
            is_sole_dialer: false,
            udp_request_time: None,
            udp_suspension: UdpSuspension::default(),
            has_fast_path: false,
            round_trip_time: None,
            read_bytes: 0,
            bulk_input_time: Time(0),
            error: None,
        }
    }

    pub fn get_relay(&self) -> usize {
        self.relay
    }

    pub fn get_session(&self) -> &Session {
        &self.session
    }

    pub(super) fn get_session_mut(&mut self) -> &mut Session {
        &mut self.session
    }

    pub(super) fn get_connections(&self) -> &PeerConnections {
        &self.connections
    }

    pub(super) fn get_streams(&self) -> &Streams {
        &self.connections.streams
    }

    pub(super) fn get_streams_mut(&mut self) -> &mut Streams {
        &mut self.connections.streams
    }

    pub fn get_error(&self) -> Option<&ConnectError> {
        self.error.as_ref()
    }

    pub fn is_live(&self) -> bool {
        self.live_since.is_some()
    }

    pub(super) fn get_live_since(&self) -> Option<Time> {
        self.live_since
    }

    pub(super) fn is_unverified(&self) -> bool {
        self.is_unverified
    }

    /// Returns whether a chunk should test the path.
    pub(super) fn needs_test_chunk(&self) -> bool {
        self.is_unverified || self.has_padding_stall
    }

    pub fn is_draining(&self) -> bool {
        self.session.get_heartbeat().is_some_and(|heartbeat| heartbeat.is_draining)
    }

    pub(super) fn has_successor(&self) -> bool {
        self.successor_time.is_some()
    }

    /// Returns whether the peer has left this relay for another process with its name.
    pub fn has_left_for_successor(&self) -> bool {
        !self.is_live() && self.session.get_heartbeat().is_some_and(|heartbeat| heartbeat.has_found_successor)
    }

    fn is_isolated(&self) -> bool {
        self.session.get_heartbeat().is_some_and(|heartbeat| heartbeat.delivery_state == DeliveryState::Isolated)
    }

    /// Returns whether the peer has measured its direction as too slow for the fast state.
    pub(super) fn is_rate_low(&self) -> bool {
        self.session.get_heartbeat().is_some_and(|heartbeat| heartbeat.is_rate_low)
    }

    pub(super) fn get_measured_round_trip(&self) -> Option<Duration> {
        self.round_trip_time
    }

    /// Returns the measured round-trip time, or a cautious one.
    pub(super) fn get_round_trip_time(&self) -> Duration {
        self.round_trip_time.unwrap_or(INITIAL_ROUND_TRIP_TIME)
    }

    /// Returns `None` unless the peer is connected.
    pub(super) fn compute_path_cost(&self, estimate: &LinkEstimate) -> Option<PathCost> {
        self.connections.is_connected().then(|| PathCost {
            is_silent: !self.is_live(),
            is_faulty: self.quarantine_end.is_some()
                || self.is_unverified()
                || self.is_isolated()
                || (self.is_rate_low() && !estimate.is_slow()),
            is_draining: self.is_draining(),
        })
    }

    pub(super) fn compute_route_cost(&self, estimate: &LinkEstimate, route: &Route) -> Option<PathCost> {
        self.compute_path_cost(estimate).filter(|_| self.session.can_deliver(route))
    }

    /// Returns whether the peer seems to have failed. A draining relay holds little or nothing, and one whose bulk bytes
    /// still arrive has only lost heartbeats in a full queue.
    fn may_have_lost_frames(&self, now: Time) -> bool {
        let is_sending =
            self.connections.is_connected() && (now - self.bulk_input_time < BULK_SILENCE || !self.has_fast_path);
        self.round_trip_time.is_some() && !self.is_live() && !self.is_draining() && !is_sending
    }

    /// Returns whether the connected peer's heartbeats, or its confirmation of a stream's bytes, are overdue.
    pub(super) fn is_losing_packets(&self, now: Time) -> bool {
        let timeout = SUSPICION_TIMEOUT + 2 * self.get_round_trip_time();
        self.connections.is_connected()
            && self.round_trip_time.is_some()
            && (!self.is_live() || !self.connections.streams.list_stalled_streams(now, timeout).is_empty())
    }

    /// Returns what this relay tells the peer's site about the peer. With `is_last_resort`, it serves although it drains.
    pub(super) fn describe_source(&self, now: Time, is_last_resort: bool) -> SourceReport {
        let heartbeat = self.session.get_heartbeat().filter(|_| self.is_live());
        SourceReport {
            may_have_lost_frames: self.may_have_lost_frames(now),
            is_serving: self.is_live()
                && (is_last_resort || !self.is_draining())
                && !self.is_isolated()
                && !self.is_rate_low(),
            // The bytes that are read in order come late and in bursts, so they would misstate the rate of a lossy link.
            read_bytes: self.read_bytes + self.connections.streams.sum_unread_bytes(),
            capacity: heartbeat.map_or(0, |heartbeat| heartbeat.capacity),
        }
    }

    /// Returns the unit of the timeouts: the round trip, and on a slow link the wait for a heartbeat.
    fn estimate_response_time(&self, estimate: &LinkEstimate) -> Duration {
        let period = self.session.get_heartbeat().map_or(Duration::ZERO, |heartbeat| heartbeat.heartbeat_period);
        self.get_round_trip_time().max(estimate.get_min_response_time())
            + 2 * period.max(estimate.get_heartbeat_excess())
    }

    fn compute_stall_timeout(&self, estimate: &LinkEstimate) -> Duration {
        // A slow link's peer confirms each frame at once.
        STALL_TIMEOUT
            + 4 * if estimate.is_slow() {
                self.get_round_trip_time().max(estimate.get_min_response_time())
            } else {
                self.estimate_response_time(estimate)
            }
    }

    pub(super) fn handle_connected(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &LinkEstimate,
        id: ConnectionId,
        role: PeerRole,
    ) {
        if let Some(suspected) = self.connections.find_established(role) {
            if role.lane == Lane::Control {
                self.close_stale_connections(now, context, estimate);
            }
            self.close_connection(now, context, suspected, ConnectError::Timeout);
        }
        let timeout = STALL_TIMEOUT + 4 * self.estimate_response_time(estimate);
        self.connections.send_hello(now, context, id, role, timeout);
        context.timers.schedule_timer(Timer::Links, now);
    }

    /// Returns whether the next frame on the connection is the answer to this relay's hello.
    pub(super) fn awaits_answer(&mut self, id: ConnectionId, role: PeerRole) -> bool {
        role.slot.is_some() && self.connections.find_established(role) != Some(id)
    }

    /// Returns whether the process in use has ranks and does not drain, if it has sent a report.
    fn is_serving_ranks(&self) -> Option<bool> {
        let has_ranks = self.session.iter_attachments().map(|(_, ranks)| !ranks.is_empty()).max();
        has_ranks.map(|has_ranks| has_ranks && !self.is_draining())
    }

    /// Returns whether to use the report of the process `identity`, which has answered a probe.
    ///
    /// If the peer's address leads to a preferred second process, the connections close, so that new ones reach it.
    /// Neither process may be able to dial, so a heartbeat first tells the connected one to release its ranks.
    pub(super) fn admit_probed_process(
        &mut self,
        now: Time,
        context: &mut Context,
        identity: RelayIdentity,
        is_dialed: bool,
    ) -> bool {
        if is_dialed {
            self.succession.record_answer(identity);
        }
        // After a restart, the last heartbeat is older than the new process.
        let is_second_process = self.is_live()
            && self.session.get_incarnation() != identity.incarnation
            && self.session.get_heartbeat_time().is_some_and(|time| now - time < identity.get_uptime());
        let is_successor =
            is_second_process && is_dialed && self.succession.prefers_process(now, identity, self.is_serving_ranks());
        if is_successor {
            self.successor_time.get_or_insert(now);
            self.schedule.request_heartbeat(now);
            context.timers.schedule_timer(Timer::Links, now);
        }
        !is_second_process || is_successor
    }

    /// Adds a connection to the process `identity`, unless another is preferred. An inbound one has the dialer's
    /// `stream_id`.
    pub(super) fn adopt_connection(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        role: PeerRole,
        identity: RelayIdentity,
        stream_id: Option<u64>,
    ) -> Result<(), Refusal> {
        if stream_id.is_none() {
            self.succession.record_answer(identity);
        }
        if !self.succession.admit_process(now, identity, self.connections.is_connected(), self.is_serving_ranks()) {
            return Err(context.create_relay_refusal(self.relay));
        }
        if self.session.get_incarnation() != identity.incarnation {
            self.connections.disconnect_peer(now, context);
            self.handle_disconnection(now, context);
            self.session = Session::new(identity.incarnation);
        }
        self.connections.adopt_connection(now, context, id, role, stream_id);
        if role.lane == Lane::Control {
            self.schedule.request_greeting();
        }
        context.invalidate_routes();
        context.timers.schedule_timer(Timer::Links, now);
        Ok(())
    }

    pub(super) fn close_connection(&mut self, now: Time, context: &mut Context, id: ConnectionId, error: ConnectError) {
        self.connections.close_connection(now, context, id, error);
        self.handle_disconnection(now, context);
        context.timers.schedule_timer(Timer::Links, now);
    }

    /// Closes every connection and attempt.
    pub(super) fn reset_connections(&mut self, now: Time, context: &mut Context) {
        self.connections.dialers.abandon_attempts(context);
        self.connections.disconnect_peer(now, context);
        self.handle_disconnection(now, context);
    }

    /// Acts on the loss of the last stream or of the last control connection, if that has happened.
    fn handle_disconnection(&mut self, now: Time, context: &mut Context) {
        if self.connections.streams.is_empty() && self.connections.is_connected() && !self.is_unverified() {
            self.is_unverified = true;
            context.invalidate_routes();
        }
        if self.connections.take_disconnection() {
            (self.is_unverified, self.has_padding_stall, self.successor_time) = (true, false, None);
            self.suspect_peer(now, context);
            if self.may_have_lost_frames(now) {
                context.record_disruption();
            }
            context.invalidate_routes();
        }
    }

    fn suspect_peer(&mut self, now: Time, context: &mut Context) {
        if self.live_since.take().is_some() {
            context.statistics.peer_suspicions += 1;
            if self.may_have_lost_frames(now) {
                context.record_disruption();
            }
            context.push_event(RelayEvent::PeerDown { relay: self.relay });
            context.invalidate_routes();
        }
    }

    pub(super) fn record_input(&mut self, now: Time, id: ConnectionId, lane: Lane, byte_count: u64) {
        match lane {
            Lane::Control => self.connections.record_control_input(now, id),
            Lane::Bulk => {
                (self.read_bytes, self.bulk_input_time) = (self.read_bytes + byte_count, now);
                self.session.record_bulk_input(now);
            }
        }
    }

    /// Returns whether to handle a frame that has arrived on the connection `id` with this `hop_sequence`.
    pub(super) fn accept_copy(&mut self, id: ConnectionId, hop_sequence: u64, is_routed: bool) -> bool {
        self.session.copies.retain_connections(|id| self.connections.iter_control_ids().any(|open| open == id));
        self.session.copies.accept_frame(id, hop_sequence, is_routed)
    }

    pub(super) fn start_quarantine(&mut self, now: Time) {
        self.quarantine_end = Some(extend_quarantine(now, self.quarantine_end.unwrap_or(now)));
    }

    /// Discounts a pause of this process. After a long one, connection attempts start again.
    pub(super) fn discount_pause(&mut self, now: Time, context: &mut Context, duration: Duration, is_long: bool) {
        self.connections.discount_pause(now, duration);
        if is_long {
            self.connections.dialers.abandon_attempts(context);
            self.connections.streams.restart_timeouts(now);
        }
    }

    /// Takes the measurements and the confirmed byte counts from a heartbeat.
    pub(super) fn handle_heartbeat(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &LinkEstimate,
        heartbeat: PeerHeartbeat,
    ) -> Result<Confirmation, WireError> {
        heartbeat.sources.get(context.get_own_index()).ok_or(WireError("a heartbeat lacks a source"))?;
        let (old_cost, stall_duration) = (self.compute_path_cost(estimate), context.measure_stall(now));
        if !self.is_live() {
            self.live_since = Some(now);
            self.connections.streams.restart_timeouts(now);
            self.schedule.request_greeting();
            context.timers.schedule_timer(Timer::Links, now);
            context.push_event(RelayEvent::PeerUp { relay: self.relay });
        }
        let old_sources = self.session.get_heartbeat().into_iter().flat_map(|old| &old.sources);
        if old_sources.zip(&heartbeat.sources).any(|(old, new)| new.may_have_lost_frames && !old.may_have_lost_frames) {
            context.record_disruption();
        }
        if !context.clock.is_reading_backlog() {
            self.session.set_echo(heartbeat.timestamp.sender_time);
        }
        self.succession.set_name_lost(heartbeat.has_lost_name);
        self.has_fast_path = estimate.estimate_capacity() > MIN_FAST_PATH_CAPACITY;
        let mut confirmation = self.connections.streams.confirm_bytes(now, &heartbeat);
        confirmation.releases.drain(..).for_each(|action| context.table.push_action(action));
        self.has_padding_stall &= confirmation.progress_length < SMALL_SEGMENT_SIZE.into();
        self.is_unverified &= confirmation.stream_length < estimate.get_chunk_length().min(MIN_CHUNK_LENGTH);
        self.session.observe_timestamp(&context.clock, &heartbeat.timestamp);
        if let Some(sample) =
            self.session.record_heartbeat(now, heartbeat, stall_duration, estimate.get_measurement_window())
        {
            let smooth = |old: Duration| (7 * old + sample.min(2 * old + SUSPICION_TIMEOUT / 10)) / 8;
            self.round_trip_time =
                Some(self.round_trip_time.map_or(sample.min(INITIAL_ROUND_TRIP_TIME * 3 / 2), smooth));
        }
        if self.compute_path_cost(estimate) != old_cost {
            context.invalidate_routes();
        }
        self.connections.replace_connections(now, context, std::mem::take(&mut confirmation.half_open));
        Ok(confirmation)
    }

    /// Replaces the streams that had stalled at `time`. Returns whether the whole path is blocked or overloaded.
    pub(super) fn replace_stalled_streams(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &LinkEstimate,
        time: Time,
    ) -> bool {
        self.suspend_stalled_udp(now, context, estimate, time);
        let timeout = self.compute_stall_timeout(estimate);
        let mut stalled = self.connections.streams.list_stalled_streams(time, timeout);
        let streams = &mut self.connections.streams;
        let is_blocked = if estimate.is_slow() {
            !stalled.is_empty()
        } else {
            // The backlog omits a replaced stream, so it misses a path that loses the single frames of route tests.
            let is_repeated = stalled.iter().any(|id| streams.has_full_segment(*id))
                && !streams.has_payload()
                && std::mem::replace(&mut self.has_padding_stall, true);
            streams.check_backlog(time, timeout) || is_repeated
        };
        if is_blocked && estimate.is_slow() {
            // The one control connection may be what has failed.
            stalled.extend(self.connections.iter_control_ids());
        } else if is_blocked {
            // A firewall may have forgotten the idle streams too.
            stalled = streams.iter_streams().map(|(id, _)| id).collect();
            self.is_unverified = true;
            context.invalidate_routes();
        }
        self.connections.replace_connections(now, context, stalled);
        self.handle_disconnection(now, context);
        is_blocked
    }

    /// Replaces the connections of a slow link if a probe that was sent at `heard_time` has overtaken a frame. The link
    /// keeps the order of packets, so a firewall has forgotten them, and the rate is not the cause.
    pub(super) fn replace_overtaken_connections(&mut self, now: Time, context: &mut Context, heard_time: Time) {
        let timeout = STALL_TIMEOUT + 4 * self.get_round_trip_time();
        let mut ids = self.connections.streams.list_stalled_streams(heard_time, timeout);
        if !ids.is_empty() {
            ids.extend(self.connections.iter_control_ids());
            self.connections.replace_connections(now, context, ids);
            self.handle_disconnection(now, context);
        }
    }

    fn close_stale_connections(&mut self, now: Time, context: &mut Context, estimate: &LinkEstimate) {
        let timeout = SUSPICION_TIMEOUT + self.estimate_response_time(estimate);
        if now - self.bulk_input_time > timeout {
            self.connections.close_stale_connections(now, context, timeout);
            self.handle_disconnection(now, context);
        }
    }

    /// Suspects the peer or closes its connections after a silence. Returns, for each lane, whether to dial a
    /// replacement beside them.
    pub(super) fn check_silence(&mut self, now: Time, context: &mut Context, estimate: &LinkEstimate) -> [bool; 2] {
        if self.quarantine_end.take_if(|end| *end <= now).is_some() {
            context.invalidate_routes();
        }
        let echo_time = self.session.get_heartbeat().and_then(|heartbeat| heartbeat.echo_time);
        if self.has_successor() && echo_time > self.successor_time {
            self.reset_connections(now, context);
        }
        let response_time = self.estimate_response_time(estimate);
        let (silence, bulk_silence) = (self.connections.measure_silence(now), now - self.bulk_input_time);
        let (suspicion_timeout, timeout) =
            (SUSPICION_TIMEOUT + response_time, DISCONNECTION_TIMEOUT + 3 * response_time);
        let is_connected = self.connections.is_connected();
        if silence > suspicion_timeout {
            self.suspect_peer(now, context);
        } else {
            self.close_stale_connections(now, context, estimate);
        }
        let allowance = if bulk_silence < timeout { CONGESTION_ALLOWANCE } else { Duration::ZERO };
        self.connections.close_silent_controls(now, context, timeout + allowance);
        self.handle_disconnection(now, context);
        self.close_unusable_udp_streams(now, context, estimate);
        self.connections.restart_congestion_control(now, context);
        let is_silent = is_connected && silence.min(bulk_silence) > suspicion_timeout;
        [is_silent || (is_connected && silence > timeout), is_silent]
    }

    /// Maintains the connections of a fast link, with at least the streams of `own_counts`.
    pub(super) fn dial_all(
        &mut self,
        now: Time,
        context: &mut Context,
        estimate: &LinkEstimate,
        own_counts: StreamCounts,
        is_silent: [bool; 2],
    ) {
        let live_duration = self.live_since.map(|since| now - since);
        self.is_sole_dialer = !self.connections.has_inbound_control()
            && (self.is_sole_dialer
                || live_duration > Some(INBOUND_TIMEOUT + 3 * self.estimate_response_time(estimate)));
        let stream_counts = self.plan_streams(now, context, estimate, own_counts);
        let requires_udp = stream_counts.tcp == 0;
        let plan = DialPlan {
            stream_counts,
            requires_udp,
            is_sole_dialer: self.is_sole_dialer,
            is_urgent: live_duration < Some(RELAXED_INTERVAL),
            has_control_connection: self.connections.is_connected(),
            needs_stream: is_silent[Lane::Control as usize]
                || self.is_unverified()
                || self.connections.streams.is_empty()
                || (!requires_udp && self.connections.streams.count_streams(false) == 0 && stream_counts.udp > 0),
            is_silent,
        };
        let next_time = self.connections.dialers.dial_all(now, context, plan);
        context.timers.schedule_timer(Timer::Links, next_time);
    }

    /// Returns the lane on which a slow link lacks its one connection to this peer.
    pub(super) fn find_missing_lane(&self, context: &Context) -> Option<Lane> {
        let lane = if self.connections.is_connected() {
            self.connections.streams.is_empty().then_some(Lane::Bulk)
        } else {
            Some(Lane::Control)
        };
        lane.filter(|_| !self.connections.dialers.is_in_handshake(context))
    }

    /// Expires attempts, and starts one on `lane` if that is given.
    pub(super) fn dial_single(&mut self, now: Time, context: &mut Context, lane: Option<Lane>) {
        self.connections.dialers.dial_single(now, context, lane);
    }

    /// Logs a change of the reason why the peer cannot be dialed. `probe_error` stands in while nothing is dialed.
    pub(super) fn update_error(&mut self, context: &mut Context, probe_error: Option<&ConnectError>) {
        let error = probe_error.filter(|_| !self.connections.is_connected()).or(self.connections.dialers.get_error());
        if error != self.error.as_ref() {
            self.error = error.cloned();
            self.error
                .clone()
                .into_iter()
                .for_each(|error| context.push_event(RelayEvent::PeerUnreachable { relay: self.relay, error }));
            context.invalidate_routes();
        }
    }
}
