//! A rank's connections to the relays of its site: handshakes, heartbeats, statuses and reconnection.

mod forwarding;
mod grants;
mod session;
mod stall_report;
mod subset;

use std::time::Duration;

use bytes::Bytes;
use farlink_config::Attachment;

use self::forwarding::Forwarding;
use self::grants::Grants;
pub(crate) use self::session::{ConnectionRole, PathCost, StatusChange};
use self::session::{MAX_BULK_SUSPENSION, RelaySession};
pub(crate) use self::subset::JoinNeeds;
use super::api::RankOptions;
use super::identity::Identity;
use super::membership::failure_detector::RECOVERY_PERIOD;
use super::membership::stall_watchdog::compute_stall_timeout;
use super::timers::{Timer, Timers};
use crate::connection::{ConnectionTable, extend_quarantine};
use crate::defect::Defect;
use crate::forwarder::{ChannelMessage, decode_channel_message};
use crate::overload::OverloadAllowance;
use crate::rank_times::RankAges;
use crate::run_clock::RunClock;
use crate::time::Timestamp;
use crate::wire::handshake::{Client, RankIdentity, decode_answer, encode_hello};
use crate::wire::hop::{
    AcknowledgmentAge, Grant, JoinReport, LinkReport, MAX_TEST_FRAME_LENGTH, RankMessage, RelayMessage, Status,
    Subscription, encode_hop_message, encode_padding,
};
use crate::wire::routed::{Body, JoinMessage, Route, encode_routed_frame};
use crate::{
    Action, CloseReason, ConnectError, ConnectionId, Frame, Lane, Launch, RankLaunch, RankSet, RunLog, RunTotals, Time,
    WireError,
};

/// Round trips that differ by less than this, beyond a factor of 2, show no congestion.
const CONGESTION_MARGIN: Duration = Duration::from_millis(100);
/// Control frames for a relay that has this many unwritten bytes are dropped. Their timers recover them.
const CONTROL_QUEUE_LIMIT: u64 = 4 << 20;
const JOIN_QUEUE_LIMIT: u64 = 1 << 20;
const MAX_QUEUED_ANSWER_COUNT: usize = 1024;
/// The shortest interval of the heartbeats with which a resumed rank tests its contact with the relays.
const STABILIZATION_INTERVAL: Duration = Duration::from_millis(20);

/// The relays that carry a join message.
#[derive(Clone, Copy)]
pub(crate) enum JoinPath {
    /// A request takes the best relay of this turn, and the next request another: the leader gets those of a whole site.
    Rotating(usize),
    /// An answer returns through the relay with this index.
    Reverse(usize),
    /// Like `Reverse`, but the destination's own first relay is preferred, if it uses a subset.
    FirstWelcome(usize),
    /// Between leaders.
    All,
}

/// A frame that concerns the rest of the engine, with the index of its relay.
pub(crate) enum Input {
    Routed(usize),
    /// Pass it on to [`RelayConnections::store_status`].
    Status(usize, Box<Status>),
    Grant(Grant),
    /// See [`RelayMessage::Loan`].
    Loan {
        site: usize,
        count: u32,
        is_complete: bool,
    },
    /// Ages in the current run, and the time in this rank's clock to which they are relative.
    HeardAges(Time, RankAges),
}

/// A relay that the rank's traffic no longer takes.
pub(crate) struct Loss {
    pub relay_index: usize,
    /// Whether an established connection has failed. Otherwise the relay is suspected or no longer needed.
    pub is_closed: bool,
    pub may_have_lost_frames: bool,
}

/// Relays are named by their index among those of the site. After each call with `&mut Timers`, call
/// [`take_losses`](Self::take_losses).
pub(crate) struct RelayConnections {
    identity: Identity,
    process: RankIdentity,
    launch: RankLaunch,
    job_digest: u64,
    run_id: Option<u64>,
    /// Present from the first heartbeat of the run.
    run_clock: Option<RunClock>,
    table: ConnectionTable<ConnectionRole>,
    sessions: Vec<RelaySession>,
    /// The ranks that some relay reaches.
    reachable: RankSet,
    /// Until this time after a stall of this rank, silent connections are replaced sooner.
    recovery_end: Time,
    overload: OverloadAllowance<Time>,
    /// When any relay last sent a status, or this rank resumed from a stall.
    status_time: Time,
    /// When this rank last connected to a relay process that was new to it.
    new_relay_time: Time,
    losses: Vec<Loss>,
    bypass_count: u64,
    /// See [`RankEngine::set_small_segment_peers`](crate::RankEngine::set_small_segment_peers).
    small_segment_peers: RankSet,
}

impl RelayConnections {
    pub fn new(identity: Identity, options: &RankOptions) -> Self {
        let RankOptions { rank, incarnation, submission, supervisor, byte_order, .. } = *options;
        let Identity { job, site, .. } = &identity;
        // The leader exchanges join messages with every rank of its site, so it connects to each relay itself.
        let attachment = if identity.is_leader() { Attachment::Direct } else { job.get_attachment(*site) };
        let create_session = |(index, relay)| {
            let mut session = RelaySession::new(relay, index, incarnation);
            session.selection.take_if(|_| attachment != Attachment::Direct && job.has_relay_subsets(*site));
            session.forwarding = (attachment == Attachment::Shared).then(|| Forwarding::new(job, *site));
            session
        };
        Self {
            process: RankIdentity { rank, incarnation, submission, run_id: None, supervisor, byte_order },
            launch: options.launch.clone(),
            job_digest: job.compute_digest(),
            run_id: None,
            run_clock: None,
            table: ConnectionTable::default(),
            sessions: job.sites[*site].relays.clone().enumerate().map(create_session).collect(),
            reachable: RankSet::default(),
            recovery_end: Time(0),
            overload: OverloadAllowance::new(job.failure_timeout),
            status_time: Time(0),
            new_relay_time: Time(0),
            losses: Vec::new(),
            bypass_count: 0,
            small_segment_peers: RankSet::default(),
            identity,
        }
    }

    pub fn begin_run(&mut self, run_id: u64) {
        assert!(self.run_id.replace(run_id).is_none(), "a rank takes part in one run");
    }

    pub fn get_run_id(&self) -> Option<u64> {
        self.run_id
    }

    pub fn get_relay_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn get_bypass_count(&self) -> u64 {
        self.bypass_count
    }

    pub fn get_new_relay_time(&self) -> Time {
        self.new_relay_time
    }

    pub fn get_reachable_ranks(&self) -> &RankSet {
        &self.reachable
    }

    pub fn get_grants(&mut self, relay_index: usize) -> &mut Grants {
        &mut self.sessions[relay_index].grants
    }

    pub fn count_grants(&self) -> usize {
        self.sessions.iter().map(|session| session.grants.count_grants()).sum()
    }

    pub fn take_losses(&mut self) -> Vec<Loss> {
        std::mem::take(&mut self.losses)
    }

    fn iter_statuses(&self) -> impl Iterator<Item = &Status> {
        self.sessions.iter().filter_map(|session| session.status.as_deref())
    }

    pub fn iter_join_reports(&self) -> impl Iterator<Item = &JoinReport> {
        self.iter_statuses().filter_map(|status| status.join_report.as_ref())
    }

    pub fn has_summary(&self) -> bool {
        self.iter_statuses().any(|status| status.is_summary)
    }

    /// Returns the most optimistic report of any relay about the link to the peer's site.
    pub fn get_link_report(&self, peer: u32) -> LinkReport {
        let site = self.identity.job.find_site_of_rank(peer);
        let reports = self.iter_statuses().filter_map(|status| status.links.get(site).copied());
        reports.max_by_key(|report| report.capacity).unwrap_or_default()
    }

    /// Returns whether the relay `relay_index` reports a far longer round trip toward `peer` than another relay does.
    /// One that takes the link for slow sends at a fraction of the capacity from which the rank has its window.
    pub fn is_congested(&self, relay_index: usize, peer: u32) -> bool {
        let site = self.identity.job.find_site_of_rank(peer);
        let get_round_trip_time = |status: &Status| Some(status.links.get(site)?.round_trip_time);
        let least_time = self.iter_statuses().filter_map(get_round_trip_time).min();
        let own_time = self.sessions[relay_index].status.as_deref().and_then(get_round_trip_time);
        own_time.zip(least_time).is_some_and(|(time, least_time)| time > 2 * least_time + CONGESTION_MARGIN)
    }

    /// Returns `None` if the relay `relay_index` has no path to `destination`.
    pub fn compute_path_cost(&self, now: Time, relay_index: usize, lane: Lane, destination: u32) -> Option<PathCost> {
        self.sessions[relay_index].compute_path_cost(now, self.run_id, lane, destination)
    }

    /// Returns whether the bulk connections to all relays that serve this rank keep stalling in their sending direction.
    pub fn is_bulk_output_blocked(&self, now: Time) -> bool {
        let mut sessions = self.sessions.iter().filter(|session| session.is_serving()).peekable();
        sessions.peek().is_some() && sessions.all(|session| session.is_bulk_output_blocked(now))
    }

    pub fn is_run_log_published(&self, run_log: &RunLog) -> bool {
        self.sessions.iter().any(|session| session.knows_run_log(run_log, self.identity.rank))
    }

    /// Returns whether a relay's status shows this rank as settled.
    pub fn is_settlement_echoed(&self) -> bool {
        let mut statuses = self.iter_statuses().filter(|status| status.run_id == self.run_id);
        statuses.any(|status| status.run_log.settled.contains(self.identity.rank))
    }

    /// Iterates over the last connection errors, each with its index into `Job::relays`.
    pub fn iter_errors(&self) -> impl Iterator<Item = (usize, &ConnectError)> {
        self.sessions.iter().filter_map(|session| Some((session.relay, session.get_error()?)))
    }

    /// Lists the relays in use, each with its last error.
    pub fn describe_errors(&self) -> String {
        let describe_session = |session: &RelaySession| {
            let (relay, error) =
                (&self.identity.job.relays[session.relay], session.get_error().unwrap_or(&ConnectError::Timeout));
            format!("relay {:?} at {}: {error}", relay.name, relay.lan_address)
        };
        self.sessions
            .iter()
            .filter(|session| session.selection.is_some())
            .map(describe_session)
            .collect::<Vec<_>>()
            .join("; ")
    }

    /// Recomputes the reachable ranks, and returns those that are new.
    pub fn update_reachable_ranks(&mut self) -> RankSet {
        let mut reachable = RankSet::default();
        let statuses = self.iter_statuses().filter(|status| status.run_id == self.run_id);
        statuses.for_each(|status| reachable.insert_all(&status.routes.reachable));
        let mut restored = reachable.clone();
        restored.remove_all(&std::mem::replace(&mut self.reachable, reachable));
        restored
    }

    pub fn handle_own_stall(&mut self, now: Time) {
        self.recovery_end = if self.run_id.is_some() { now + RECOVERY_PERIOD } else { now };
        self.status_time = now;
        self.sessions.iter_mut().for_each(|session| session.get_dialer(Lane::Control).silence.forget_requests());
    }

    /// Records that a timer of this rank has run `delay` late.
    pub fn record_timer_delay(&mut self, now: Time, delay: Duration) {
        self.overload.record_delay(now, delay);
    }

    /// Returns the least time that this rank waits for an answer before it gives up a path. Near a declared failure, that is zero.
    fn get_overload_allowance(&self, now: Time) -> Duration {
        let half_timeout = self.identity.job.failure_timeout / 2;
        let has_recent_status = self.sessions.iter().any(|session| now - session.status_time < half_timeout);
        if has_recent_status { self.overload.get_duration(now) } else { Duration::ZERO }
    }

    /// Returns whether this rank has just resumed from a stall.
    pub fn is_recovering(&self, now: Time) -> bool {
        now < self.recovery_end
    }

    fn get_role(&self, connection: ConnectionId) -> Option<ConnectionRole> {
        self.table.get_connection(connection).map(|connection| connection.role)
    }

    pub fn get_established_role(&self, connection: ConnectionId) -> Option<ConnectionRole> {
        self.get_role(connection)
            .filter(|role| self.sessions[role.relay_index].get_connection(role.lane) == Some(connection))
    }

    pub fn record_handshake_start(&mut self, now: Time, connection: ConnectionId) {
        self.table.record_handshake_start(now, connection);
    }

    pub fn get_handshake_time(&self, connection: ConnectionId) -> Option<Time> {
        self.table.get_handshake_time(connection)
    }

    /// Returns the id of an inbound connection, which is already closed.
    pub fn refuse_connection(&mut self) -> ConnectionId {
        let connection = self.table.add_connection(ConnectionRole { relay_index: 0, lane: Lane::Control });
        self.table.close_connection(connection);
        connection
    }

    /// Handles an attempt that has authenticated. It replaces the silent connection beside which it was dialed.
    pub fn send_hello(&mut self, now: Time, connection: ConnectionId, timers: &mut Timers) {
        let Some(ConnectionRole { relay_index, lane }) = self.get_role(connection) else { return };
        if let Some(silent) = self.sessions[relay_index].get_connection(lane) {
            self.close_connection(now, silent, ConnectError::Timeout, timers);
        }
        let session = &mut self.sessions[relay_index];
        let identity = RankIdentity { run_id: self.run_id, ..self.process };
        let launch = Launch {
            id: identity.supervisor.unwrap_or(identity.incarnation),
            submission: None,
            label: self.launch.label.clone(),
            age: now - *self.launch.start_time.get_or_insert(now),
        };
        let hello = encode_hello(
            self.job_digest,
            self.identity.job.get_named_run(),
            session.relay,
            Client::Rank { identity, launch, lane },
        );
        let timeout = session.get_replacement_timeout();
        session.get_dialer(lane).handle_connected(now, &mut self.table, connection, hello, timeout);
        timers.schedule_timer(Timer::Connections, now + timeout);
    }

    pub fn record_input(&mut self, connection: ConnectionId, byte_count: usize) {
        if let Some(connection) = self.table.get_connection_mut(connection) {
            connection.counts.read += byte_count as u64;
        }
    }

    pub fn handle_frame(
        &mut self,
        now: Time,
        connection: ConnectionId,
        frame: &Frame,
        timers: &mut Timers,
    ) -> Result<Option<Input>, WireError> {
        let Some(ConnectionRole { relay_index: index, lane }) = self.get_role(connection) else { return Ok(None) };
        let session = &mut self.sessions[index];
        if let Some(forwarding) = &mut session.forwarding {
            forwarding.record_input(now);
            if let Some(message) = decode_channel_message(frame) {
                if let Ok(ChannelMessage::DialFailed(reason)) = message {
                    forwarding.forget_dial();
                    self.close_connection(now, connection, ConnectError::Closed(reason), timers);
                }
                return Ok(None);
            }
        }
        session.record_input();
        if session.get_connection(lane) != Some(connection) {
            match decode_answer::<u64>(frame) {
                // A relay serves only ranks with both connections, and its host name may have moved between the two dials.
                Ok(incarnation) if lane == Lane::Bulk && !session.has_incarnation(incarnation) => {
                    let reason = CloseReason::Transport("another process has answered as this relay".into());
                    let control = session.get_connection(Lane::Control).unwrap_or(connection);
                    self.close_connection(now, control, ConnectError::Closed(reason), timers);
                }
                Ok(incarnation) => {
                    if session.record_incarnation(incarnation) {
                        self.new_relay_time = now;
                    }
                    session.get_dialer(lane).handle_answer(&mut self.table, connection);
                    session.next_heartbeat_time = now;
                    self.table.wake_connection(connection);
                    timers.schedule_timer(Timer::Connections, now);
                }
                Err(error) => self.close_connection(now, connection, error, timers),
            }
            return Ok(None);
        }
        if frame.is_routed {
            if lane == Lane::Bulk {
                session.grants.request_report();
                self.table.wake_connection(connection);
            }
            return Ok(Some(Input::Routed(index)));
        }
        Ok(Some(match frame.decode_message()? {
            RelayMessage::Status(status) => Input::Status(index, status),
            RelayMessage::HeardAges { time, ages } => {
                let status = session.status.as_ref().filter(|status| status.run_id == self.run_id);
                let convert_time =
                    |timestamp: Timestamp| Some(timestamp.get_send_time(now)? - (timestamp.sender_time - time));
                return Ok(status
                    .and_then(|status| convert_time(status.timestamp))
                    .map(|time| Input::HeardAges(time, ages)));
            }
            RelayMessage::Padding => {
                session.grants.request_report();
                self.table.wake_connection(connection);
                return Ok(None);
            }
            RelayMessage::PaddingRequest { length } => {
                let padding = encode_padding(&RankMessage::Padding, length.min(MAX_TEST_FRAME_LENGTH));
                session.get_connection(Lane::Bulk).map(|bulk| self.table.send_frame(bulk, padding));
                return Ok(None);
            }
            RelayMessage::Loan { site, count, is_complete } => Input::Loan { site, count, is_complete },
            RelayMessage::Grant(grant) => {
                session.grants.add_grant(now, grant);
                self.table.wake_connection(connection);
                Input::Grant(grant)
            }
        }))
    }

    pub fn handle_corrupt_frame(
        &mut self,
        now: Time,
        connection: ConnectionId,
        (frame, error): (&Frame, WireError),
        timers: &mut Timers,
    ) {
        let Some(ConnectionRole { relay_index, .. }) = self.get_role(connection) else { return };
        self.sessions[relay_index].quarantine_end = extend_quarantine(now, self.sessions[relay_index].quarantine_end);
        if let Some(control) = self.sessions[relay_index].get_connection(Lane::Control) {
            self.table.send_frame(control, encode_hop_message(&RankMessage::CorruptFrame));
        }
        // A routed frame is resent by its originator. The grant protocol has no resend, so it starts anew.
        if !frame.is_routed {
            self.close_connection(now, connection, error.into(), timers);
        }
    }

    /// `run_log` is the rank's own, with the facts of `status`.
    pub fn store_status(
        &mut self,
        now: Time,
        index: usize,
        status: Box<Status>,
        run_log: &RunLog,
        timers: &mut Timers,
    ) -> StatusChange {
        self.status_time = now;
        if self.run_id.is_none() || (self.uses_subset() && status.is_impaired) {
            timers.schedule_timer(Timer::Connections, now);
        }
        let (is_recovering, is_current) =
            (self.is_recovering(now), self.run_id.is_some() && status.run_id == self.run_id);
        if let Some((clock, run_time)) = self.run_clock.as_mut().zip(status.run_time.filter(|_| is_current)) {
            clock.observe_run_time(now, run_time);
        }
        let request_time = self.sessions[index].get_dialer(Lane::Control).silence.get_start_time();
        request_time.into_iter().for_each(|time| self.overload.record_relay_answer(now, now - time));
        let session = &mut self.sessions[index];
        let bulk = session.get_connection(Lane::Bulk);
        let is_bulk_stalled =
            session.detect_bulk_stall(now, self.table.get_counts(bulk), status.bulk_counts, is_recovering);
        session.get_dialer(Lane::Control).record_input(&mut self.table, status.is_answer);
        let mut change = session.store_status(now, status, run_log);
        // A relay that has restarted gets the run log back at once.
        change.needs_heartbeat |=
            is_current && change.has_new_routes && !session.knows_run_log(run_log, self.identity.rank);
        change.has_new_summary &= is_current;
        if let Some(connection) = bulk.filter(|_| is_bulk_stalled) {
            self.close_connection(now, connection, ConnectError::Timeout, timers);
        }
        change
    }

    pub fn close_connection(&mut self, now: Time, connection: ConnectionId, error: ConnectError, timers: &mut Timers) {
        let Some(ConnectionRole { relay_index: index, lane }) = self.get_role(connection) else { return };
        let session = &mut self.sessions[index];
        if session.get_connection(lane) == Some(connection) {
            let may_have_lost_frames = session.is_serving();
            self.losses.push(Loss { relay_index: index, is_closed: true, may_have_lost_frames });
        }
        session.close_connection(now, &mut self.table, (lane, connection), error.clone());
        if let (ConnectError::Closed(CloseReason::NoCarrier), Some(control)) =
            (&error, session.get_connection(Lane::Control))
        {
            self.close_connection(now, control, error, timers);
        }
        timers.schedule_timer(Timer::Connections, now);
    }

    pub fn close_all_connections(&mut self) {
        self.sessions.iter_mut().for_each(|session| session.reset_session(&mut self.table));
    }

    /// Returns the relays that are due a heartbeat. The regular ones leave together, so an idle rank wakes only once.
    pub fn list_due_heartbeats(&self, now: Time) -> Vec<usize> {
        let connected =
            || self.sessions.iter().enumerate().filter(|(_, session)| session.get_connection(Lane::Control).is_some());
        let is_regular = connected().any(|(_, session)| session.next_heartbeat_time <= now);
        connected().filter(|(_, session)| is_regular || session.needs_check(now)).map(|(index, _)| index).collect()
    }

    /// Sends the next heartbeat to the relay `relay_index` by `time`, if this rank has just resumed.
    pub fn advance_heartbeat(&mut self, now: Time, relay_index: usize, time: Option<Time>, timers: &mut Timers) {
        if let Some(time) = time.filter(|_| self.is_recovering(now)) {
            let next_time = &mut self.sessions[relay_index].next_heartbeat_time;
            *next_time = time.max(now + STABILIZATION_INTERVAL).min(*next_time);
            timers.schedule_timer(Timer::Connections, *next_time);
        }
    }

    pub fn send_heartbeat(
        &mut self,
        now: Time,
        index: usize,
        (run_log, subscription, totals): (&RunLog, &Subscription, &RunTotals),
        acknowledgment_ages: &[AcknowledgmentAge],
    ) {
        let session = &mut self.sessions[index];
        let Some(connection) = session.get_connection(Lane::Control) else { return };
        let mut run_log = session.select_unknown_facts(run_log);
        if Defect::WithholdFailures.is_active() {
            run_log.failures.clear();
        }
        let status = session.status.as_ref().filter(|status| status.run_id == self.run_id);
        let known_failure_count = status.map_or(0, |status| status.run_log.failures.len());
        self.run_clock = self.run_clock.or(self.run_id.map(|_| RunClock::new(now, Duration::ZERO)));
        let heartbeat = RankMessage::Heartbeat {
            timestamp: session.record_heartbeat(now, self.process.incarnation),
            run_id: self.run_id,
            run_time: self.run_clock.map_or(Duration::ZERO, |clock| clock.get_run_time(now)),
            run_log: Box::new(run_log),
            totals: Box::new(RunTotals::clone(totals)),
            acknowledgment_ages: acknowledgment_ages.into(),
            subscription: Box::new(Subscription {
                known_failure_count,
                ranks: subscription.ranks.clone(),
                groups: subscription.groups.clone(),
                ..*subscription
            }),
            small_segment_peers: self.small_segment_peers.clone(),
        };
        self.table.send_frame(connection, encode_hop_message(&heartbeat));
    }

    /// Replaces silent connections and dials missing ones. Call it after the heartbeats that are due.
    pub fn run_timer(&mut self, now: Time, timers: &mut Timers) {
        let (is_recovering, overload_allowance) = (self.is_recovering(now), self.get_overload_allowance(now));
        for index in 0..self.sessions.len() {
            self.sessions[index].overload_allowance = overload_allowance;
            if let Some(silent) = self.sessions[index].check_silence(now, &mut self.table, is_recovering) {
                self.close_connection(now, silent, ConnectError::Timeout, timers);
            }
            self.run_forwarder_timer(now, index, timers);
            let bulk_suspension = self.compute_bulk_suspension(now, index);
            let session = &mut self.sessions[index];
            if session.take_unconfirmed_output(now) {
                let may_have_lost_frames = session.is_serving();
                self.losses.push(Loss { relay_index: index, is_closed: false, may_have_lost_frames });
            }
            timers.schedule_timer(
                Timer::Connections,
                session.run_dialers(now, &mut self.table, is_recovering, bulk_suspension),
            );
        }
    }

    /// Returns how long the bulk connection to relay `index` is not replaced if it keeps stalling.
    fn compute_bulk_suspension(&self, now: Time, index: usize) -> Duration {
        match self.sessions[index].has_repeated_stall(now) && self.has_alternative_routes(now, index) {
            true => MAX_BULK_SUSPENSION.min(compute_stall_timeout(self.identity.job.failure_timeout) / 2),
            false => Duration::ZERO,
        }
    }

    /// Returns whether other relays can carry payload, and reach every rank of another site that relay `index` reaches.
    fn has_alternative_routes(&self, now: Time, index: usize) -> bool {
        let others = self.sessions.iter().enumerate().filter(|(other_index, _)| *other_index != index);
        let mut usable = others.map(|(_, session)| session).filter(|session| session.can_carry_payload(now)).peekable();
        let has_usable_relay = usable.peek().is_some();
        let mut covered = self.identity.get_own_ranks();
        usable
            .filter_map(|session| session.get_reachable_ranks(self.run_id))
            .for_each(|ranks| covered.insert_all(ranks));
        let reachable = self.sessions[index].get_reachable_ranks(self.run_id);
        has_usable_relay && reachable.is_none_or(|ranks| covered.contains_all(ranks))
    }

    /// Queues a frame on an established control connection.
    pub fn send_control_frame(&mut self, now: Time, relay_index: usize, frame: Frame, timers: &mut Timers) {
        let session = &mut self.sessions[relay_index];
        let connection = session.get_connection(Lane::Control).expect("a path has a connection");
        self.table.try_send_frame(connection, frame, CONTROL_QUEUE_LIMIT);
        timers.schedule_timer(Timer::Connections, session.record_output(now));
    }

    /// Holds the bulk connection of the relay `relay_index` until `send_filled_frame`.
    pub fn begin_filling(&mut self, now: Time, relay_index: usize, timers: &mut Timers) {
        self.sessions[relay_index].grants.is_filling = true;
        timers.schedule_timer(Timer::Connections, self.sessions[relay_index].record_output(now));
    }

    /// Queues the frame. If its connection has closed meanwhile, it is lost like those that were queued then.
    pub fn send_filled_frame(&mut self, connection: ConnectionId, mut frame: Frame) {
        let Some(ConnectionRole { relay_index, .. }) = self.get_established_role(connection) else { return };
        let grants = &mut self.sessions[relay_index].grants;
        (grants.is_filling, frame.local.has_trailer) = (false, grants.held_report.is_some());
        for frame in [frame].into_iter().chain(grants.held_report.take()) {
            self.table.send_frame(connection, frame);
        }
    }

    /// Tells the relay `relay_index` how many bytes it could carry to each site, unless it knows.
    pub fn report_demands(&mut self, relay_index: usize, demands: Vec<u64>) {
        // A slow relay of thousands of ranks would spend its grants on the demands that their other relays have served.
        let reports_decrease = self.uses_subset();
        let session = &mut self.sessions[relay_index];
        let Some(connection) = session.get_connection(Lane::Bulk) else { return };
        let read_bytes = self.table.get_counts(Some(connection)).read;
        if let Some(report) = session.grants.create_report(demands, read_bytes, reports_decrease) {
            match session.grants.is_filling {
                true => session.grants.held_report = Some(encode_hop_message(&report)),
                false => _ = self.table.send_frame(connection, encode_hop_message(&report)),
            }
            if reports_decrease && matches!(report, RankMessage::BulkReport { backlogs, .. } if !backlogs.is_empty()) {
                self.wake_lane(Lane::Bulk);
            }
        }
    }

    /// Sends each message to its destination.
    pub fn send_join_messages(&mut self, now: Time, messages: Vec<(u32, JoinPath, JoinMessage)>) {
        // Each rank repeats its request, so answers must not accumulate behind those that the commit has queued.
        let is_backlogged = self.sessions.iter().any(|session| session.join_answers.len() > MAX_QUEUED_ANSWER_COUNT);
        for (destination, path, message) in messages {
            let route = Route::for_join(self.identity.run_key, self.identity.rank, destination);
            let frame = encode_routed_frame(route, &Body::Join(message), Bytes::new());
            for index in self.select_join_relays(now, destination, path) {
                let Some(connection) = self.sessions[index].get_connection(Lane::Control) else { continue };
                if !matches!(path, JoinPath::Reverse(_) | JoinPath::FirstWelcome(_)) {
                    self.table.try_send_frame(connection, frame.clone(), JOIN_QUEUE_LIMIT);
                } else if !is_backlogged {
                    self.sessions[index].join_answers.push_back(frame.clone());
                    self.table.wake_connection(connection);
                }
            }
        }
    }

    fn select_join_relays(&self, now: Time, destination: u32, path: JoinPath) -> Vec<usize> {
        let compute_cost = |index: usize| self.compute_path_cost(now, index, Lane::Control, destination);
        let indexes = 0..self.sessions.len();
        match path {
            JoinPath::All => indexes.collect(),
            JoinPath::Reverse(index) => vec![index],
            JoinPath::FirstWelcome(index) => vec![self.select_welcome_relay(now, destination).unwrap_or(index)],
            JoinPath::Rotating(turn) => {
                let least_cost = indexes.clone().filter_map(compute_cost).min();
                let best: Vec<_> =
                    indexes.filter(|index| least_cost.is_some() && compute_cost(*index) == least_cost).collect();
                Vec::from_iter(turn.checked_rem(best.len()).map(|index| best[index]))
            }
        }
    }

    pub fn wake_lane(&mut self, lane: Lane) {
        self.sessions
            .iter()
            .filter_map(|session| session.get_connection(lane))
            .for_each(|connection| self.table.wake_connection(connection));
    }

    pub fn has_queued_frames(&self, connection: ConnectionId) -> bool {
        self.table.get_queued_bytes(connection) > 0
    }

    pub fn poll_frame(&mut self, connection: ConnectionId) -> Option<Frame> {
        if let Some(ConnectionRole { relay_index, lane: Lane::Control }) = self.get_established_role(connection)
            && !self.has_queued_frames(connection)
            && let Some(answer) = self.sessions[relay_index].join_answers.pop_front()
        {
            self.table.send_frame(connection, answer);
        }
        self.table.poll_frame(connection)
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.table.poll_action()
    }
}
