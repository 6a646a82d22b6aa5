//! The data plane toward one other site.
//!
//! It reads whether the liveness monitor finds the link up, and never `failure_timeout`. A mistake here therefore costs
//! throughput, and at worst a stall.

mod control_lane;
mod control_load;
mod control_spill;
mod dial_schedule;
mod estimate;
mod fair_queue;
mod feedback;
mod frame_queue;
mod limit;
mod pacer;
mod padding;
mod peer;
mod queue_monitor;
mod rate;
mod reporting;
mod route_test;
mod sender;
mod sizing;
mod source_windows;
mod state;
mod status;
mod transport;

use std::time::Duration;

use self::control_lane::ControlLane;
use self::control_load::ShareMeter;
use self::dial_schedule::DialSchedule;
use self::estimate::LinkEstimate;
use self::limit::LimitMeter;
pub use self::limit::RateLimit;
pub(crate) use self::peer::{PathCost, Peer};
use self::queue_monitor::QueueMonitor;
pub(crate) use self::reporting::LocalState;
use self::reporting::Reporter;
use self::sender::BulkSender;
use self::source_windows::SourceWindows;
pub use self::state::{LinkReason, LinkState};
use self::state::{Observation, StateMachine};
use self::transport::LinkTransport;
pub use self::transport::{
    MAX_UDP_STREAM_COUNT, StreamLimit, TransportReason, TransportStatus, compute_max_tcp_stream_count,
};
use super::api::RelayEvent;
use super::context::{Context, PeerRole};
use super::prober::{ProbeResult, Prober};
use super::run::ranks::GrantPlan;
use super::siblings::Siblings;
use super::succession::SuccessorProbes;
use super::timers::Timer;
use crate::wire::handshake::{RelayIdentity, decode_answer};
use crate::wire::hop::{PeerHeartbeat, PeerMessage, RouteMessage, SlotReports};
use crate::wire::routed::{JOIN_RUN_ID, PROBING_FAILURE_COUNT, Route};
use crate::{Action, ConnectError, ConnectionId, Frame, Lane, Refusal, Time, TransportSample, WireError};

/// The longest interval between two checks of the timeouts.
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A fast link is overloaded if no heartbeat is echoed within this time and four round trips.
const FEEDBACK_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time and two round trips without an echo, a queue may have formed. No connection has been replaced by then.
const QUEUE_SUSPICION_TIMEOUT: Duration = Duration::from_millis(200);
/// The messages of a probe take longer than this below about 400 kbps.
const MAX_FAST_PROBE_DELAY: Duration = Duration::from_millis(8);
/// A link that stays slow measures the round trip of a probe at least at this interval.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// More than a hello or an empty frame.
const MAX_IDLE_INPUT_LENGTH: u64 = 100;

/// What a frame from a peer means for the other parts of the relay.
pub(crate) enum LinkInput {
    Routed(Frame),
    /// `time` is a lower bound of when the reports were sent. They answer a heartbeat of `echo_time`.
    Reports {
        time: Option<Time>,
        echo_time: Option<Time>,
        slots: SlotReports,
    },
    /// More frames may leave now.
    Feedback,
    Routes(RouteMessage),
}

pub(crate) struct SiteLink {
    site: usize,
    peers: Vec<Peer>,
    state: StateMachine,
    estimate: LinkEstimate,
    bulk: BulkSender,
    control: ControlLane,
    control_share: ShareMeter,
    transport: LinkTransport,
    /// The send time of the newest heartbeat that a peer has echoed, and of the newest confirmation of bulk bytes.
    echo_time: Time,
    progress_time: Option<Time>,
    /// Whether the streams of the last working peer have just been found blocked.
    is_blocked: bool,
    /// When a peer last reported an overflow of its control lane.
    peer_overflow_time: Option<Time>,
    dials: DialSchedule,
    limit_meter: LimitMeter,
    source_windows: SourceWindows,
    successor_probes: SuccessorProbes,
    queue_monitor: QueueMonitor,
}

impl SiteLink {
    pub fn new(now: Time, context: &Context, site: usize) -> Self {
        Self {
            site,
            peers: context.job.sites[site].relays.clone().map(Peer::new).collect(),
            state: StateMachine::new(now),
            estimate: LinkEstimate::new(context, site),
            bulk: BulkSender::default(),
            control: ControlLane::default(),
            control_share: ShareMeter::default(),
            transport: LinkTransport::new(context, site),
            echo_time: Time(0),
            progress_time: None,
            is_blocked: false,
            peer_overflow_time: None,
            dials: DialSchedule::new(context),
            limit_meter: LimitMeter::default(),
            source_windows: SourceWindows::default(),
            successor_probes: SuccessorProbes::default(),
            queue_monitor: QueueMonitor::default(),
        }
    }

    pub fn get_site(&self) -> usize {
        self.site
    }

    pub fn get_peers(&self) -> &[Peer] {
        &self.peers
    }

    fn find_peer_index(&self, relay: usize) -> usize {
        relay - self.peers[0].get_relay()
    }

    /// Iterates over the connected peers.
    pub fn iter_paths(&self) -> impl Iterator<Item = (PathCost, &Peer)> {
        self.peers.iter().filter_map(|peer| Some((peer.compute_path_cost(&self.estimate)?, peer)))
    }

    pub fn has_good_path(&self) -> bool {
        self.iter_paths().any(|(cost, _)| cost == PathCost::default())
    }

    /// Iterates over the relay indexes of the live peers, unless the link is down.
    pub fn iter_heard_peers(&self) -> impl Iterator<Item = usize> {
        let is_up = self.state.get_state() != LinkState::Down;
        self.peers.iter().filter(move |peer| is_up && peer.is_live()).map(Peer::get_relay)
    }

    /// Leaves a share of `max_rate` to the siblings that send to other peers than this relay does.
    pub fn update_rate_limit(&mut self, context: &Context, siblings: &Siblings, is_draining: bool) {
        // The siblings have taken over the share of a draining relay, so its padding would overload the link.
        if is_draining {
            self.bulk.padding.end_warm_up();
        }
        self.bulk.padding.set_suspended(is_draining && siblings.iter_senders(self.site, false).next().is_some());
        let senders = siblings.iter_senders(self.site, is_draining || !self.has_good_path());
        self.estimate.set_unreported_count(feedback::count_unreported_siblings(context, &self.peers, senders));
    }

    fn sum_unconfirmed_bytes(&self) -> u64 {
        self.peers.iter().map(|peer| peer.get_streams().get_unconfirmed_bytes()).sum()
    }

    pub fn sum_held_bytes(&self) -> u64 {
        self.bulk.get_queued_bytes() + self.sum_unconfirmed_bytes() + self.control.get_queued_memory()
    }

    /// Returns when a control frame in either direction last had no room.
    pub fn get_overflow_time(&self) -> Option<Time> {
        self.control.get_overflow_time().max(self.peer_overflow_time)
    }

    pub fn is_control_lane_busy(&self, now: Time) -> bool {
        self.control_share.is_busy(now)
    }

    pub fn has_payload(&self) -> bool {
        self.bulk.get_queued_bytes() > 0 || self.peers.iter().any(|peer| peer.get_streams().has_payload())
    }

    /// Returns whether every live peer avoids this draining relay, and has no unconfirmed payload for it.
    pub fn has_acknowledged_drain(&self) -> bool {
        let mut heartbeats =
            self.peers.iter().filter(|peer| peer.is_live()).map(|peer| peer.get_session().get_heartbeat());
        heartbeats.all(|heartbeat| heartbeat.is_some_and(|heartbeat| heartbeat.has_acknowledged_drain))
    }

    /// Returns the round trip with its queue, and the capacity in bytes per second.
    pub fn estimate_path(&self) -> (Duration, u64) {
        let measurement = self.estimate.get_measurement();
        let round_trip_time = measurement.round_trip_time + measurement.queue_delay;
        let slow_round_trip_time = self.estimate.get_min_response_time() + self.control.compute_wait(&self.estimate);
        (
            if self.estimate.is_slow() { round_trip_time.max(slow_round_trip_time) } else { round_trip_time },
            self.estimate.estimate_capacity() as u64,
        )
    }

    pub fn get_rate(&self) -> f64 {
        self.estimate.get_rate()
    }

    pub fn plan_grants(&self, context: &Context) -> GrantPlan {
        let (estimate, measurement) = (&self.estimate, self.estimate.get_measurement());
        let limit = context.budget.compute_grant_limit(estimate.has_long_round_trip());
        let (target, queued_bytes) = (estimate.get_grant_target().min(limit), self.bulk.get_queued_bytes());
        let rate = estimate.get_rate();
        let convert_to_duration = |bytes: u64| Duration::from_secs_f64(bytes as f64 / rate);
        GrantPlan {
            limit,
            target,
            queued_bytes,
            chunk_length: estimate.get_chunk_length(),
            queue_duration: convert_to_duration(queued_bytes),
            expected_delay: convert_to_duration(target)
                + convert_to_duration(self.sum_unconfirmed_bytes()).max(self.estimate_path().0),
            delivery_rate: measurement.delivery_rate,
            capacity: estimate.estimate_capacity(),
        }
    }

    pub fn record_segment_size(&mut self, segment_size: Option<u32>) {
        self.estimate.record_segment_size(segment_size);
    }

    /// Like `record_segment_size`, for a connection that may be another link's.
    pub fn assume_segment_size(&mut self, segment_size: Option<u32>) {
        self.estimate.record_segment_size(self.estimate.get_segment_size().or(segment_size));
    }

    pub fn handle_connected(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        role: PeerRole,
        base_round_trip_time: Duration,
    ) {
        if let Some(time) = context.table.get_handshake_time(id) {
            self.estimate.handle_handshake((now - time).saturating_sub(base_round_trip_time));
        }
        let index = self.find_peer_index(role.relay);
        self.peers[index].handle_connected(now, context, &self.estimate, id, role);
    }

    pub fn accept_connection(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        role: PeerRole,
        identity: RelayIdentity,
        stream_id: u64,
    ) -> Result<(), Refusal> {
        let index = self.find_peer_index(role.relay);
        self.peers[index].adopt_connection(now, context, id, role, identity, Some(stream_id))
    }

    /// See [`Peer::admit_probed_process`].
    pub fn admit_probed_process(
        &mut self,
        now: Time,
        context: &mut Context,
        relay: usize,
        identity: RelayIdentity,
        is_dialed: bool,
    ) -> bool {
        let index = self.find_peer_index(relay);
        self.peers[index].admit_probed_process(now, context, identity, is_dialed)
    }

    pub fn close_connection(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        relay: usize,
        error: ConnectError,
    ) {
        let index = self.find_peer_index(relay);
        self.peers[index].close_connection(now, context, id, error);
    }

    pub fn record_transport_sample(&mut self, id: ConnectionId, relay: usize, sample: TransportSample) {
        let index = self.find_peer_index(relay);
        let counts = self.peers[index].get_streams_mut().record_sample(id, sample);
        self.transport.record_tcp_sample(sample.tcp);
        if sample.tcp.is_none() {
            self.transport.record_udp_packets(counts);
        }
    }

    /// Records input on a socket that has outlived its connection.
    pub fn record_late_input(&mut self, now: Time, id: ConnectionId) {
        self.queue_monitor.record_progress(now, id);
    }

    /// Records a sample of such a socket.
    pub fn record_late_sample(&mut self, now: Time, id: ConnectionId, sample: TransportSample) {
        sample.tcp.inspect(|tcp| self.queue_monitor.record_acknowledged_bytes(now, id, tcp.acknowledged_bytes));
    }

    /// See [`QueueMonitor::get_drain_time`].
    pub fn get_queue_drain_time(&self) -> Option<Time> {
        self.queue_monitor.get_drain_time()
    }

    pub fn record_held_input(&mut self, id: ConnectionId, relay: usize, held_bytes: u64) {
        let index = self.find_peer_index(relay);
        self.peers[index].get_streams_mut().set_held_bytes(id, held_bytes);
    }

    /// Selects the protocol of the next frames. `sum_backlog` returns the bytes that wait in the ranks.
    pub fn update_transport(&mut self, now: Time, context: &mut Context, sum_backlog: impl FnOnce() -> u64) {
        let is_padded = self.bulk.padding.needs_padding(now, &self.estimate);
        if self.transport.update_protocol(now, context, &mut self.estimate, &mut self.peers, is_padded, sum_backlog) {
            self.estimate.get_controller_mut().repeat_probing();
        }
    }

    pub fn start_quarantine(&mut self, now: Time, relay: usize) {
        let index = self.find_peer_index(relay);
        self.peers[index].start_quarantine(now);
    }

    pub fn record_input(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        role: PeerRole,
        byte_count: u64,
    ) {
        let index = self.find_peer_index(role.relay);
        self.peers[index].record_input(now, id, role.lane, byte_count);
        if role.lane == Lane::Bulk && byte_count > MAX_IDLE_INPUT_LENGTH {
            if self.peers[index].get_streams().is_udp_stream(id) {
                self.transport.record_udp_input(now);
            }
            self.estimate.record_activity(now);
            self.schedule_heartbeat(now, context, index);
        }
    }

    /// Advances the timer after the interval of the heartbeats has shrunk.
    fn schedule_heartbeat(&self, now: Time, context: &mut Context, index: usize) {
        let peer = &self.peers[index];
        if peer.is_live() && !peer.is_rate_low() {
            context.timers.schedule_timer(
                Timer::Links,
                peer.schedule.get_due_time(self.estimate.get_heartbeat_interval(now)).max(now),
            );
        }
    }

    pub fn handle_frame(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        role: PeerRole,
        mut frame: Frame,
    ) -> Result<Option<LinkInput>, WireError> {
        let index = self.find_peer_index(role.relay);
        let peer = &mut self.peers[index];
        if peer.awaits_answer(id, role) {
            let adopt =
                |identity| peer.adopt_connection(now, context, id, role, identity, None).map_err(ConnectError::Refused);
            if let Err(error) = decode_answer(&frame).and_then(adopt) {
                peer.close_connection(now, context, id, error);
            }
            return Ok(Some(LinkInput::Feedback));
        }
        // The sender of a slow link waits for the confirmation of each frame.
        if role.lane == Lane::Bulk && peer.get_session().get_heartbeat().is_some_and(|heartbeat| heartbeat.is_slow) {
            peer.schedule.request_heartbeat(now);
            context.timers.schedule_timer(Timer::Links, now);
        }
        if !peer.accept_copy(id, std::mem::take(&mut frame.hop_sequence), frame.is_routed) {
            return Ok(None);
        }
        if frame.is_routed {
            return Ok(Some(LinkInput::Routed(frame)));
        }
        Ok(match frame.decode_message()? {
            PeerMessage::Heartbeat(heartbeat) => {
                let now = context.clock.correct_time(heartbeat.timestamp.receiver_time);
                self.handle_heartbeat(now, context, index, heartbeat)?;
                Some(LinkInput::Feedback)
            }
            PeerMessage::Report { timestamp, echo_time, slots } => {
                let now = context.clock.correct_time(timestamp.receiver_time);
                let time = timestamp.get_send_time(now).or(context.table.get_handshake_time(id));
                if peer.get_session_mut().record_attachments(&slots) {
                    context.invalidate_routes();
                }
                Some(LinkInput::Reports { time, echo_time, slots })
            }
            PeerMessage::Padding => None,
            PeerMessage::PathTest => crate::wire::hop::verify_test_payload(frame).map(|()| None)?,
            PeerMessage::Routes(message) => Some(LinkInput::Routes(message)),
            PeerMessage::PaddingRequest(duration) => {
                self.request_padding(now, duration);
                Some(LinkInput::Feedback)
            }
        })
    }

    fn handle_heartbeat(
        &mut self,
        now: Time,
        context: &mut Context,
        index: usize,
        heartbeat: PeerHeartbeat,
    ) -> Result<(), WireError> {
        let (send_time, input_age) = (heartbeat.timestamp.get_send_time(now), heartbeat.get_bulk_input_age());
        self.echo_time = self.echo_time.max(heartbeat.echo_time.unwrap_or_default().min(now));
        self.peer_overflow_time = self.peer_overflow_time.max(heartbeat.is_overflowing.then_some(now));
        let peer = &mut self.peers[index];
        let confirmation = peer.handle_heartbeat(now, context, &self.estimate, heartbeat)?;
        // A one-way time would rest on the peer's estimate of this clock, which a queue biases toward a faster link.
        if let Some((input_age, min_round_trip_time)) = input_age.zip(peer.get_session().get_min_round_trip_time()) {
            let arrival_time = now - input_age - self.estimate.limit_round_trip(min_round_trip_time);
            for (write_time, length) in confirmation.finished_writes {
                self.estimate.handle_frame_round_trip(length, now - input_age - write_time);
                if self.estimate.handle_transit(now, length, arrival_time - write_time) {
                    self.bulk.padding.request_slow_frame(now);
                }
            }
        }
        if confirmation.stream_length > 0 {
            self.progress_time = self.progress_time.max(send_time);
            self.bulk.padding.record_progress(now);
        }
        if let Some(send_time) = send_time.filter(|_| !self.estimate.is_slow())
            && peer.replace_stalled_streams(now, context, &self.estimate, send_time)
        {
            self.is_blocked = self.peers.iter().all(|peer| !peer.is_live() || peer.is_unverified());
        }
        feedback::update_estimate(now, context, &mut self.estimate, &mut self.peers);
        if !self.estimate.is_slow() {
            self.bulk.padding.update_warm_up(now, &mut self.estimate);
            if self.transport.update_stream_counts(now, context, &self.estimate, &self.peers) {
                self.estimate.get_controller_mut().repeat_probing();
            }
        }
        Ok(())
    }

    /// Queues a bulk frame, and returns whether the budget had room. Only frames of expired grants can exceed it.
    pub fn queue_bulk_frame(&mut self, context: &mut Context, route: Route, frame: Frame) -> bool {
        let limit = context.budget.compute_grant_limit(self.estimate.has_long_round_trip()) * 5 / 4;
        let has_room = self.bulk.get_queued_bytes() <= limit;
        if has_room {
            self.bulk.queue_frame(route, frame)
        } else {
            context.drop_frame(route, false)
        }
        has_room
    }

    /// Each relay of a site prefers another peer, so the two copies of a frame share no relay. A relay that
    /// serves its site alone makes the second copy itself, as does every relay for a pair that keeps timing out.
    pub fn forward_control_frame(&mut self, now: Time, context: &mut Context, route: Route, frame: Frame) {
        let count = self.peers.len();
        let indexes = (0..count).map(|offset| (context.get_own_index() + offset) % count);
        let costs =
            indexes.filter_map(|index| Some((self.peers[index].compute_route_cost(&self.estimate, &route)?, index)));
        let Some((_, best)) = costs.clone().min_by_key(|(cost, _)| *cost) else {
            return context.statistics.dropped_frames += u64::from(route.run_id != JOIN_RUN_ID);
        };
        let length = frame.get_length() as u64;
        self.control_share.add_frame(now, length, self.estimate.get_rate());
        // A control connection's window follows a new load only after several round trips, and a stream is late when
        // processors are short. So the two copies take one each, but only until then.
        if route.is_urgent
            && self.bulk.get_queued_bytes() > 0
            && !self.estimate.is_slow()
            && self.control.exceeds_window(now, &self.estimate, length)
        {
            context.statistics.control_frames += 1;
            self.queue_bulk_frame(context, route, frame);
            return self.dispatch_frames(now, context);
        }
        let mut others = costs.filter(|(_, index)| *index != best);
        let second = if route.failure_count >= PROBING_FAILURE_COUNT {
            (route.failure_count as usize).checked_rem(others.clone().count()).and_then(|index| others.nth(index))
        } else if route.is_redundant && !self.estimate.is_slow() && self.estimate.get_controller().is_serving_alone() {
            others.min_by_key(|(cost, _)| *cost)
        } else {
            None
        };
        context.statistics.control_frames += 1;
        // A slow link has no room for a copy, so resends take the peers in turn.
        let (best, second) = match second {
            Some((_, index)) if self.estimate.is_slow() => {
                (if route.failure_count.is_multiple_of(2) { index } else { best }, None)
            }
            second => (best, second),
        };
        let copy = second.map(|(_, index)| (index, frame.clone(), Route { is_redundant: true, ..route }));
        for (index, frame, route) in copy.into_iter().chain([(best, frame, route)]) {
            let is_queued = self.control.queue_frame(now, (context, &self.estimate), index, frame, route);
            if !is_queued || self.control.take_saturation(now) {
                // Only bulk bytes can show that the rate is too low.
                self.bulk.padding.repeat_warm_up(&mut self.estimate);
            }
        }
        self.flush_control_frames(now, context);
    }

    pub fn flush_control_frames(&mut self, now: Time, context: &mut Context) {
        if self.state.get_state() != LinkState::Down {
            let is_lossy = self.transport.get_stream_counts().needs_udp_control;
            let sent_bytes = self.control.flush_frames(now, context, &self.estimate, &mut self.peers, is_lossy);
            self.bulk.charge_rate_cap(now, &self.estimate, sent_bytes);
        }
    }

    pub fn dispatch_frames(&mut self, now: Time, context: &mut Context) {
        if self.state.get_state() != LinkState::Down {
            let was_transferring = self.estimate.is_transferring(now);
            self.bulk.dispatch_frames(now, context, &mut self.estimate, &mut self.peers);
            if !was_transferring && self.estimate.is_transferring(now) {
                (0..self.peers.len()).for_each(|index| self.schedule_heartbeat(now, context, index));
            }
        }
    }

    pub fn request_padding(&mut self, now: Time, duration: Duration) {
        self.bulk.padding.request_padding(now, &mut self.estimate, duration);
    }

    /// Makes a heartbeat to each peer due.
    pub fn request_heartbeats(&mut self, now: Time, context: &mut Context) {
        self.peers.iter_mut().for_each(|peer| peer.schedule.request_heartbeat(now));
        context.timers.schedule_timer(Timer::Links, now);
    }

    /// Sends the heartbeats that are due, and with `has_reports` the reports of `local`.
    pub fn send_messages(&mut self, now: Time, context: &mut Context, local: LocalState, has_reports: bool) {
        let (estimate, control, stream_counts) =
            (&self.estimate, &mut self.control, self.transport.get_stream_counts());
        let (site, source_windows) = (self.site, &mut self.source_windows);
        Reporter { now, context, site, local, estimate, control, source_windows, stream_counts }
            .send_messages(&mut self.peers, has_reports);
    }

    pub fn discount_pause(&mut self, now: Time, context: &mut Context, duration: Duration, is_long: bool) {
        self.echo_time = now.min(self.echo_time + duration);
        self.peers.iter_mut().for_each(|peer| peer.discount_pause(now, context, duration, is_long));
    }

    pub fn has_new_overload(&self, now: Time) -> bool {
        self.state.has_new_overload(now)
    }

    /// Updates the state, and maintains the connections that it calls for.
    pub fn run_timers(&mut self, now: Time, context: &mut Context, prober: &mut Prober, is_any_overloaded: bool) {
        self.monitor_queue(now, context, prober);
        self.estimate.record_probe_round_trip(prober.get_round_trip_time(self.site));
        self.update_state(now, context, prober, is_any_overloaded);
        let change_time = self.state.get_change_time();
        self.estimate.record_recent_round_trip(prober.find_recent_round_trip(self.site, change_time));
        if self.state.get_state() == LinkState::Slow && now - change_time > 2 * SLOW_PROBE_INTERVAL {
            prober.request_probe(now, context, self.site, now - SLOW_PROBE_INTERVAL);
        }
        prober.take_dialed_delay(self.site).inspect(|delay| self.estimate.handle_probe(*delay));
        let (state, live_count) = (self.state.get_state(), self.peers.iter().filter(|peer| peer.is_live()).count());
        let dial = match state {
            LinkState::Fast => None,
            _ => self.dials.select_dial(
                now,
                context,
                prober,
                &self.state,
                self.estimate.estimate_capacity(),
                &self.peers,
            ),
        };
        for (index, peer) in self.peers.iter_mut().enumerate() {
            let is_silent = peer.check_silence(now, context, &self.estimate);
            if let (LinkState::Slow, [Some(heard_time), _]) = (state, prober.get_answered_times(self.site)) {
                peer.replace_overtaken_connections(now, context, heard_time);
            }
            if state == LinkState::Slow && peer.replace_stalled_streams(now, context, &self.estimate, now) {
                self.estimate.handle_timeout();
            }
            match state {
                LinkState::Fast => {
                    peer.dial_all(now, context, &self.estimate, self.transport.get_stream_counts(), is_silent)
                }
                _ => peer.dial_single(now, context, dial.filter(|dial| dial.0 == index).map(|dial| dial.1)),
            }
            let probe_error = match prober.get_result(peer.get_relay()) {
                Some((_, ProbeResult::Unreachable(error))) if state != LinkState::Fast => Some(error),
                _ => None,
            };
            peer.update_error(context, probe_error);
        }
        let draining_relays =
            self.peers.iter().filter(|peer| peer.is_live() && peer.is_draining()).map(Peer::get_relay);
        let own_capacity = self.estimate.estimate_capacity() / context.job.sites[context.site].relays.len() as f64;
        if state != LinkState::Down
            && let Some(relay) = self.successor_probes.poll_probe(now, draining_relays, own_capacity)
        {
            prober.dial_peer(now, context, relay);
        }
        if state == LinkState::Fast {
            self.bulk.test_streams(now, context, &mut self.peers);
            // The other relays of both sites must learn of a silent peer at once.
            if self.peers.iter().filter(|peer| peer.is_live()).count() < live_count {
                self.request_heartbeats(now, context);
            }
        }
        if !self.peers.iter().any(Peer::is_live) {
            self.bulk.padding.suspend_warm_up();
        }
        self.bulk.discard_backlog(now, context, &self.estimate);
        context.timers.schedule_timer(Timer::Links, now + CHECK_INTERVAL);
    }

    /// Only a fast link has enough in flight for a long queue.
    fn monitor_queue(&mut self, now: Time, context: &mut Context, prober: &Prober) {
        let heard_time = self.echo_time.max(prober.get_own_answered_time(self.site).unwrap_or_default());
        self.queue_monitor.run_timers(now, context, heard_time);
        let timeout = QUEUE_SUSPICION_TIMEOUT + 2 * prober.get_base_round_trip_time(self.site);
        if self.state.get_state() == LinkState::Fast && now - heard_time > timeout {
            let ids = self.peers.iter().flat_map(|peer| peer.get_connections().iter_tcp_control_ids());
            self.queue_monitor.retain_sockets(now, context, ids);
        }
    }

    fn update_state(&mut self, now: Time, context: &mut Context, prober: &mut Prober, is_any_overloaded: bool) {
        let mut live_peers = self.peers.iter().filter(|peer| peer.is_live()).peekable();
        let are_peers_slow = live_peers.peek().is_some() && live_peers.all(Peer::is_rate_low);
        let round_trip_time = prober.get_base_round_trip_time(self.site);
        let feedback_timeout = FEEDBACK_TIMEOUT + 4 * round_trip_time + 2 * self.estimate.get_heartbeat_period();
        let is_feedback_overdue =
            !are_peers_slow && now - self.echo_time.max(self.state.get_change_time()) > feedback_timeout;
        // The links of a relay share its gateway, so one that loses packets may be displacing the probes of another.
        let is_displacing = (is_any_overloaded || prober.has_new_outage_elsewhere(now, self.site))
            && self.peers.iter().any(|peer| peer.is_losing_packets(now));
        let observation = Observation {
            is_up: prober.is_up(now, self.site),
            echo_time: self.echo_time,
            is_probe_delayed: prober.get_probe_delay(self.site) > MAX_FAST_PROBE_DELAY,
            overload: (std::mem::take(&mut self.is_blocked).then_some(LinkReason::BlockedStreams))
                .or(is_feedback_overdue.then_some(LinkReason::OverdueFeedback))
                .or(is_displacing.then_some(LinkReason::SharedGateway)),
            low_rate: (self.estimate.is_rate_low().then_some(LinkReason::LowOutboundRate))
                .or(are_peers_slow.then_some(LinkReason::LowInboundRate)),
        };
        let previous_state = self.state.get_state();
        let needs_reset = self.state.update_state(now, observation);
        let is_down = self.state.get_state() == LinkState::Down;
        if is_down != (previous_state == LinkState::Down) {
            self.peers
                .iter()
                .for_each(|peer| context.table.push_action(Action::ReportOutage { relay: peer.get_relay(), is_down }));
        }
        if needs_reset {
            self.peers.iter_mut().for_each(|peer| peer.reset_connections(now, context));
            prober.reset_full_size_probes(context, self.site);
        }
        if self.state.is_slow() && (needs_reset || !self.estimate.is_slow()) {
            self.estimate.start_slow_state(previous_state == LinkState::Fast && !needs_reset);
            self.transport.start_slow_state(context);
            self.bulk.start_slow_state(now);
            self.control.start_slow_state();
        } else if !self.state.is_slow() && self.estimate.is_slow() {
            let has_failed = self.state.take_failure();
            self.estimate.end_slow_state(has_failed);
            if has_failed {
                self.bulk.padding.end_warm_up();
            }
        }
        if self.state.get_state() != previous_state {
            if (previous_state, self.state.get_state()) == (LinkState::Slow, LinkState::Down) {
                self.estimate.handle_timeout();
            } else if previous_state != LinkState::Down && self.state.get_state() != LinkState::Down {
                self.request_heartbeats(now, context);
            }
            let (state, reason) = (self.state.get_state(), self.state.get_reason());
            context.push_event(RelayEvent::LinkChanged { site: self.site, state, reason });
            context.invalidate_routes();
            context.timers.schedule_timer(Timer::Pacer, now);
        }
    }
}
