//! A rank's two connections to one relay of its site, and what that relay last reported.

use std::collections::VecDeque;
use std::time::Duration;

use super::forwarding::Forwarding;
use super::grants::Grants;
use super::subset::Selection;
use crate::connection::{ConnectionTable, Dialer, SilenceTimeouts};
use crate::time::{PeerClock, Timestamp};
use crate::wire::INITIAL_BYTE_COUNT;
use crate::wire::hop::{ByteCounts, RANK_HEARTBEAT_INTERVAL, Status};
use crate::{ConnectError, ConnectionId, Frame, Lane, Network, RankSet, RunLog, Time};

/// The mean interval between connection attempts.
const DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// Traffic avoids a relay whose answer to a heartbeat is this late.
pub(super) const SUSPICION_TIMEOUT: Duration = Duration::from_millis(250);
/// A relay that was given a frame and has been silent for this long gets an extra heartbeat. With `SUSPICION_TIMEOUT`,
/// traffic leaves a gateway that has lost its LAN within 0.5 s.
const CHECK_DELAY: Duration = Duration::from_millis(200);
/// The connections are replaced when an answer is this late, or when the bulk connection is stalled for this long.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A connection through a forwarder is replaced at least this long after the overload allowance.
const BYPASS_MARGIN: Duration = Duration::from_millis(500);
/// The time in which a new bulk connection gets a grant, and two statuses show that its frame has stalled too.
const BLOCKAGE_MARGIN: Duration = Duration::from_millis(2500);
/// A bulk connection that stalls again within twice this time is replaced only after it, if other relays have its routes.
/// Its relay then announces no route to the rank. Otherwise each pair would search the relays of both sites by timeouts.
pub(super) const MAX_BULK_SUSPENSION: Duration = Duration::from_secs(8);
/// More bytes than the hello and the first reports of a bulk connection.
const MIN_PAYLOAD_LENGTH: u64 = 1 << 10;
/// A new control connection is dialed beside one whose answer is this late, because TCP's backoff starts soon after.
const STANDBY_TIMEOUT: Duration = Duration::from_millis(700);
/// Applies to the bulk connection just after a pause. If the whole node was paused, the relay's TCP has backed off.
const RESUMED_STALL_TIMEOUT: Duration = Duration::from_millis(300);
/// The same for the control connection, which leaves time to reconnect before the rank may declare a failure again.
const RESUMED_ANSWER_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Clone, Copy)]
pub(crate) struct ConnectionRole {
    /// Index among the relays of this site.
    pub relay_index: usize,
    pub lane: Lane,
}

/// Orders the paths to a rank. The default is the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PathCost {
    pub is_suspected: bool,
    /// Whether the pair's resends should try another relay first.
    pub has_lost_frames: bool,
    pub is_quarantined: bool,
    pub is_draining: bool,
}

/// How a status differs from the relay's previous one.
pub(crate) struct StatusChange {
    pub needs_heartbeat: bool,
    pub has_new_routes: bool,
    /// The ranks that the relay no longer reaches.
    pub lost_ranks: RankSet,
    /// Whether the relay has learned of a silent relay.
    pub has_new_disruption: bool,
    /// Whether it is the first summary, or one with a new declared failure.
    pub has_new_summary: bool,
}

/// Whether the bulk connection carries bytes.
#[derive(Default)]
struct BulkProgress {
    /// Both ends' counts at the previous status, as `(rank, relay)`.
    previous_counts: (ByteCounts, ByteCounts),
    stalled_since: Option<Time>,
    /// Whether the relay read none of the pending output between the last two statuses.
    is_output_stalled: bool,
}

pub(super) struct RelaySession {
    /// Index into `Job::relays`.
    pub relay: usize,
    relay_index: usize,
    /// Indexed by lane.
    dialers: [Dialer; 2],
    dial_interval: Duration,
    /// Multiplies that interval for a control connection that bypasses the forwarder, or has none.
    dial_backoff: u32,
    /// The least value of each timeout that closes a connection. Standby dials ignore it: they find the gap between two cuts.
    pub overload_allowance: Duration,
    /// The arrival of the last status. It outlives the connections.
    pub status_time: Time,
    /// The relay process whose clock `clock` estimates. Both outlive the connections.
    incarnation: Option<u64>,
    clock: PeerClock,
    pub status: Option<Box<Status>>,
    pub next_heartbeat_time: Time,
    /// The time of the first routed frame to the relay since its last input.
    output_time: Option<Time>,
    pub quarantine_end: Time,
    pub grants: Grants,
    bulk: BulkProgress,
    /// Until this time the bulk connection counts as blocked, because its predecessor timed out with unread output.
    blockage_end: Time,
    /// When a stalled bulk connection last closed, and when one did so repeatedly.
    stall_time: Option<Time>,
    repeated_stall_time: Option<Time>,
    /// The number of the rank's first declared failures that the relay is known to have.
    published_failure_count: usize,
    /// A leader's answers to join requests. Other frames pass them, so that heartbeats do not wait for a whole site's.
    pub join_answers: VecDeque<Frame>,
    /// Absent while the rank does not use this relay.
    pub selection: Option<Selection>,
    /// Present if the ranks of a node share their connections.
    pub forwarding: Option<Forwarding>,
}

impl RelaySession {
    /// `seed` spreads the attempts of different ranks over time.
    pub fn new(relay: usize, relay_index: usize, seed: u64) -> Self {
        Self {
            relay,
            relay_index,
            dialers: [Lane::Control, Lane::Bulk].map(|lane| Dialer::new(relay, Network::Lan, lane)),
            dial_interval: DIAL_INTERVAL.mul_f64(0.8 + (seed % 400) as f64 / 1000.0),
            dial_backoff: 1,
            overload_allowance: Duration::ZERO,
            status_time: Time(0),
            incarnation: None,
            clock: PeerClock::default(),
            status: None,
            next_heartbeat_time: Time(0),
            output_time: None,
            quarantine_end: Time(0),
            grants: Grants::default(),
            bulk: BulkProgress::default(),
            blockage_end: Time(0),
            stall_time: None,
            repeated_stall_time: None,
            published_failure_count: 0,
            join_answers: VecDeque::new(),
            selection: Some(Selection::default()),
            forwarding: None,
        }
    }

    pub fn get_dialer(&mut self, lane: Lane) -> &mut Dialer {
        &mut self.dialers[lane as usize]
    }

    /// Lengthens the mean interval between attempts to about `interval`, or restores it.
    pub fn set_dial_backoff(&mut self, now: Time, interval: Option<Duration>) {
        let factor = interval.map_or(1, |interval| (interval.div_duration_f64(DIAL_INTERVAL) as u32).max(1));
        if std::mem::replace(&mut self.dial_backoff, factor) > factor {
            let next_time = &mut self.dialers[Lane::Control as usize].next_attempt_time;
            *next_time = (now + self.dial_interval).min(*next_time);
        }
    }

    pub fn get_connection(&self, lane: Lane) -> Option<ConnectionId> {
        self.dialers[lane as usize].established
    }

    pub fn get_error(&self) -> Option<&ConnectError> {
        self.dialers[Lane::Control as usize].last_error.as_ref()
    }

    pub fn get_replacement_timeout(&self) -> Duration {
        let forwarding = self.forwarding.as_ref().filter(|_| self.dialers[Lane::Control as usize].uses_forwarder);
        forwarding
            .and_then(Forwarding::get_replacement_timeout)
            .unwrap_or(REPLACEMENT_TIMEOUT)
            .max(self.overload_allowance)
    }

    /// Returns whether traffic prefers this relay. A drained one gets only copies, so its exit or silence loses nothing.
    pub fn is_serving(&self) -> bool {
        self.status.as_ref().is_some_and(|status| !status.routes.preferred.is_empty())
    }

    pub fn is_suspected(&self, now: Time) -> bool {
        self.get_silence_start().is_some_and(|since| now - since > SUSPICION_TIMEOUT)
    }

    fn get_silence_start(&self) -> Option<Time> {
        self.dialers[Lane::Control as usize].silence.get_start_time()
    }

    pub fn has_incarnation(&self, incarnation: u64) -> bool {
        self.incarnation == Some(incarnation)
    }

    /// Returns whether the relay process is new to this rank.
    pub fn record_incarnation(&mut self, incarnation: u64) -> bool {
        let is_new = self.incarnation.replace(incarnation) != Some(incarnation);
        if is_new {
            self.clock = PeerClock::default();
        }
        is_new
    }

    pub fn record_input(&mut self) {
        self.output_time = None;
    }

    /// Records a routed frame to the relay, and returns when to check that it answers.
    pub fn record_output(&mut self, now: Time) -> Option<Time> {
        let is_first =
            self.output_time.is_none() && !self.forwarding.as_ref().is_some_and(Forwarding::may_relay_be_late);
        is_first.then(|| *self.output_time.insert(now) + CHECK_DELAY)
    }

    pub fn needs_check(&self, now: Time) -> bool {
        self.get_silence_start().is_none() && self.output_time.is_some_and(|time| now >= time + CHECK_DELAY)
    }

    /// Returns whether the relay has become suspected with frames that it may not have read.
    pub fn take_unconfirmed_output(&mut self, now: Time) -> bool {
        let suspicion_time =
            self.get_silence_start().filter(|_| self.is_suspected(now)).map(|since| since + SUSPICION_TIMEOUT);
        self.output_time.take_if(|_| suspicion_time.is_some()).is_some_and(|time| Some(time) <= suspicion_time)
    }

    /// Returns the control connection if it has been silent for too long.
    pub fn check_silence(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<ConnectionRole>,
        is_recovering: bool,
    ) -> Option<ConnectionId> {
        let timeouts = self.get_silence_timeouts(is_recovering);
        self.get_dialer(Lane::Control).check_silence(now, table, timeouts)
    }

    fn get_silence_timeouts(&self, is_recovering: bool) -> SilenceTimeouts {
        let (standby, replacement) = if is_recovering {
            (SUSPICION_TIMEOUT, RESUMED_ANSWER_TIMEOUT.max(self.overload_allowance))
        } else {
            (STANDBY_TIMEOUT, self.get_replacement_timeout())
        };
        let is_direct = !self.dialers[Lane::Control as usize].uses_forwarder;
        // The bypass of a paused forwarder must come first, or the new connection would wait for that forwarder again.
        let replacement =
            if is_direct { replacement } else { replacement.max(self.overload_allowance + BYPASS_MARGIN) };
        SilenceTimeouts { standby: is_direct.then_some(standby), replacement: Some(replacement) }
    }

    /// Completes the status with the declared failures of the earlier ones.
    pub fn store_status(&mut self, now: Time, mut status: Box<Status>, own_run_log: &RunLog) -> StatusChange {
        self.clock.observe_timestamp(now, &status.timestamp);
        self.status_time = now;
        let mut previous = self.status.take();
        if let Some(previous) = previous.as_mut().filter(|previous| previous.run_id == status.run_id) {
            previous.run_log.failures.truncate(status.first_failure_index);
            previous.run_log.failures.append(&mut status.run_log.failures);
            std::mem::swap(&mut previous.run_log.failures, &mut status.run_log.failures);
        }
        let unpublished = own_run_log.failures[self.published_failure_count..].iter();
        self.published_failure_count +=
            unpublished.take_while(|failure| status.run_log.implies_failure(failure)).count();
        let same_run = previous.as_ref().filter(|previous| previous.run_id == status.run_id);
        let has_new_routes = same_run.is_none_or(|previous| previous.routes != status.routes);
        let mut lost_ranks =
            same_run.filter(|_| has_new_routes).map(|old| old.routes.reachable.clone()).unwrap_or_default();
        lost_ranks.remove_all(&status.routes.reachable);
        let has_new_failure = status.first_failure_index < status.run_log.failures.len();
        let change = StatusChange {
            needs_heartbeat: previous.is_none() || (status.needs_heartbeat && !status.is_answer),
            has_new_routes,
            lost_ranks,
            has_new_disruption: same_run.is_some_and(|previous| previous.disruption_count != status.disruption_count),
            has_new_summary: status.is_summary
                && previous.is_some_and(|previous| !previous.is_summary || has_new_failure),
        };
        self.status = Some(status);
        change
    }

    /// Returns whether the relay has every fact of `run_log`. A summary shows only the progress of `rank` itself.
    pub fn knows_run_log(&self, run_log: &RunLog, rank: u32) -> bool {
        self.status.as_ref().is_some_and(|status| {
            let mut sets = run_log.list_sets().into_iter().zip(status.run_log.list_sets());
            self.published_failure_count == run_log.failures.len()
                && match status.is_summary {
                    true => sets.all(|(own, known)| known.contains(rank) || !own.contains(rank)),
                    false => status.run_log.includes_sets(run_log),
                }
        })
    }

    /// Returns at least the facts of `run_log` that the relay may lack.
    pub fn select_unknown_facts(&self, run_log: &RunLog) -> RunLog {
        let are_sets_known = self.status.as_ref().is_some_and(|status| status.run_log.includes_sets(run_log));
        let [closed, prepared, settled, confirmed] =
            run_log.list_sets().map(|set| if are_sets_known { Default::default() } else { set.clone() });
        RunLog {
            failures: run_log.failures[self.published_failure_count..].to_vec(),
            signals: run_log.signals.clone(),
            closed,
            prepared,
            settled,
            confirmed,
        }
    }

    pub fn compute_path_cost(&self, now: Time, run_id: Option<u64>, lane: Lane, destination: u32) -> Option<PathCost> {
        self.get_connection(lane)?;
        let routes = &self.status.as_ref().filter(|status| status.run_id == run_id)?.routes;
        let is_suspected = self.is_suspected(now);
        let is_preferred = routes.preferred.contains(destination);
        (is_preferred || routes.reachable.contains(destination)).then_some(PathCost {
            is_suspected,
            has_lost_frames: false,
            is_quarantined: now < self.quarantine_end,
            is_draining: !is_preferred,
        })
    }

    /// Dials what is missing, and returns when to call again. The bulk connection follows the control connection,
    /// but no sooner than `bulk_suspension` after a repeated stall.
    pub fn run_dialers(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<ConnectionRole>,
        is_recovering: bool,
        bulk_suspension: Duration,
    ) -> Option<Time> {
        self.selection.as_ref()?;
        let is_suspended = self.repeated_stall_time.is_some_and(|time| now - time < bulk_suspension);
        let (relay_index, interval) = (self.relay_index, self.dial_interval);
        let timeouts = self.get_silence_timeouts(is_recovering);
        let [control, bulk] = &mut self.dialers;
        let control_interval = if control.uses_forwarder { interval } else { interval * self.dial_backoff };
        let control_time =
            control.run_timers(now, table, ConnectionRole { relay_index, lane: Lane::Control }, control_interval);
        if is_suspended {
            bulk.abandon_attempts(table);
        }
        let bulk_time = control
            .established
            .filter(|_| !is_suspended)
            .and_then(|_| bulk.run_timers(now, table, ConnectionRole { relay_index, lane: Lane::Bulk }, interval));
        let heartbeat_time = control.established.map(|_| self.next_heartbeat_time);
        let check_time = self.output_time.map(|time| match control.silence.get_start_time() {
            Some(since) => since + SUSPICION_TIMEOUT + Duration::from_nanos(1),
            None => time + CHECK_DELAY,
        });
        let silence_times =
            [control.silence.find_standby_time(timeouts), check_time].map(|time| time.filter(|time| *time > now));
        [control_time, bulk_time, heartbeat_time].into_iter().chain(silence_times).flatten().min()
    }

    /// Schedules the next heartbeat at the phase that `seed` selects. Join makes all ranks send at one time, and control
    /// frames would wait behind that burst in each later interval. The ranks of a forwarder share the phase of their
    /// node's clock, so that one write carries their heartbeats.
    pub fn record_heartbeat(&mut self, now: Time, seed: u64) -> Timestamp {
        self.get_dialer(Lane::Control).silence.record_request(now);
        let interval = RANK_HEARTBEAT_INTERVAL.as_nanos() as u64;
        let phase = if self.forwarding.is_some() { 0 } else { seed % interval };
        self.next_heartbeat_time = now + Duration::from_nanos(interval - (now.0 + phase) % interval);
        self.clock.create_timestamp(now)
    }

    /// Closes every connection and attempt.
    pub fn reset_session(&mut self, table: &mut ConnectionTable<ConnectionRole>) {
        self.get_dialer(Lane::Control).reset_dialer(table);
        (self.grants, self.bulk) = Default::default();
        self.forget_relay(table);
    }

    fn forget_relay(&mut self, table: &mut ConnectionTable<ConnectionRole>) {
        self.get_dialer(Lane::Bulk).reset_dialer(table);
        (self.status, self.output_time) = (None, None);
        (self.published_failure_count, self.join_answers) = (0, VecDeque::new());
    }

    /// Closes a connection or an attempt. The loss of the control connection also closes the bulk connection.
    pub fn close_connection(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<ConnectionRole>,
        (lane, id): (Lane, ConnectionId),
        error: ConnectError,
    ) {
        if self.get_connection(lane) == Some(id) {
            // A LAN that drops large packets can stall the control connection too, before statuses show the other stall.
            if error == ConnectError::Timeout && (self.bulk.is_output_stalled || self.is_all_payload_unread(table)) {
                self.blockage_end = now + self.get_replacement_timeout() + BLOCKAGE_MARGIN;
            }
            if error == ConnectError::Timeout
                && (self.bulk.stalled_since.is_some() || self.is_all_payload_unread(table))
            {
                let is_repeated = self.stall_time.replace(now).is_some_and(|time| now - time < 2 * MAX_BULK_SUSPENSION);
                self.repeated_stall_time = is_repeated.then_some(now);
            }
            (self.grants, self.bulk) = Default::default();
            if lane == Lane::Control {
                self.forget_relay(table);
            }
        }
        self.get_dialer(lane).handle_failure(now, table, id, error);
    }

    /// Returns whether the bulk connection has had payload, and no status has shown that the relay read any.
    fn is_all_payload_unread(&self, table: &ConnectionTable<ConnectionRole>) -> bool {
        let (own, (_, relay)) = (table.get_counts(self.get_connection(Lane::Bulk)), self.bulk.previous_counts);
        relay.read < INITIAL_BYTE_COUNT + MIN_PAYLOAD_LENGTH && own.written >= relay.read + MIN_PAYLOAD_LENGTH
    }

    /// Returns whether the bulk connection has stalled repeatedly, within the last [`MAX_BULK_SUSPENSION`].
    pub fn has_repeated_stall(&self, now: Time) -> bool {
        self.repeated_stall_time.is_some_and(|time| now - time < MAX_BULK_SUSPENSION)
    }

    /// Returns the ranks that the relay reaches in the run `run_id`, if it has reported on that.
    pub fn get_reachable_ranks(&self, run_id: Option<u64>) -> Option<&RankSet> {
        self.status.as_ref().filter(|status| status.run_id == run_id).map(|status| &status.routes.reachable)
    }

    /// Returns whether the relay serves, answers, and has a bulk connection.
    pub fn can_carry_payload(&self, now: Time) -> bool {
        self.is_serving() && !self.is_suspected(now) && self.get_connection(Lane::Bulk).is_some()
    }

    /// Returns whether the output of the bulk connection is stalled, or that of its predecessor has just timed out.
    pub fn is_bulk_output_blocked(&self, now: Time) -> bool {
        self.bulk.is_output_stalled || now < self.blockage_end
    }

    /// Compares both ends' counts of the bulk connection, and returns whether it has stopped carrying bytes.
    pub fn detect_bulk_stall(&mut self, now: Time, own: ByteCounts, relay: ByteCounts, is_recovering: bool) -> bool {
        let (previous_own, previous_relay) = std::mem::replace(&mut self.bulk.previous_counts, (own, relay));
        let is_output_stalled = relay.read == previous_relay.read && relay.read < previous_own.written;
        let is_stalled = is_output_stalled || (own.read == previous_own.read && own.read < previous_relay.written);
        self.bulk.is_output_stalled = is_output_stalled;
        self.bulk.stalled_since = is_stalled.then(|| self.bulk.stalled_since.unwrap_or(now));
        let timeout = if is_recovering { RESUMED_STALL_TIMEOUT } else { self.get_replacement_timeout() };
        self.bulk.stalled_since.is_some_and(|since| now - since > timeout.max(self.overload_allowance))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rank::api::RankOptions;
    use crate::rank::connections::RelayConnections;
    use crate::rank::identity::Identity;
    use crate::rank::membership::stall_watchdog::STALL_MARGIN;
    use crate::rank::timers::Timers;
    use crate::wire::hop::Routes;

    fn create_status(reachable: RankSet) -> Box<Status> {
        Box::new(Status {
            timestamp: PeerClock::default().create_timestamp(Time(0)),
            bulk_counts: ByteCounts::default(),
            is_answer: true,
            run_id: Some(1),
            run_time: None,
            routes: Routes { preferred: reachable.clone(), reachable },
            disruption_count: 0,
            heard: Default::default(),
            has_rounded_ages: false,
            run_log: RunLog::default(),
            first_failure_index: 0,
            is_summary: false,
            is_impaired: false,
            needs_heartbeat: false,
            links: Vec::new(),
            join_report: None,
        })
    }

    /// Returns whether rank 0 dials relay 0, which reaches all four ranks, just after a repeated stall of its bulk
    /// connection. Relay 1 reaches `other_ranks`. Ranks 2 and 3 are at the other site.
    fn redials_after_repeated_stall(other_ranks: RankSet) -> bool {
        redials_after_delay(other_ranks, DIAL_INTERVAL)
    }

    /// Returns the same at `delay` after that stall.
    fn redials_after_delay(other_ranks: RankSet, delay: Duration) -> bool {
        let mut connections = RelayConnections::new(Identity::for_test(0), &RankOptions::for_test(0));
        connections.begin_run(1);
        for (relay_index, reachable) in [(0..4).into(), other_ranks].into_iter().enumerate() {
            let session = &mut connections.sessions[relay_index];
            session.status = Some(create_status(reachable));
            for lane in [Lane::Control, Lane::Bulk].into_iter().take(1 + relay_index) {
                let id = connections.table.add_connection(ConnectionRole { relay_index, lane });
                session.get_dialer(lane).established = Some(id);
            }
        }
        connections.sessions[0].repeated_stall_time = Some(Time(0));
        connections.run_timer(Time(0) + delay, &mut Timers::default());
        connections.table.has_role(|role| role.relay_index == 0 && role.lane == Lane::Bulk)
    }

    #[test]
    fn bulk_connection_is_suspended_only_if_other_relays_reach_its_remote_ranks() {
        assert!(redials_after_repeated_stall((0..2).into()), "relay 1 has lost its wide-area interface");
        assert!(redials_after_repeated_stall((0..3).into()), "relay 1 does not reach rank 3");
        assert!(!redials_after_repeated_stall((0..4).into()));
        assert!(!redials_after_repeated_stall([0, 2, 3].into_iter().collect()), "rank 1 needs no relay");
    }

    /// Relay 1 reports these routes also if its wide-area path passes no payload.
    ///
    /// Correct: relay 0 is dialed again within `STALL_MARGIN`, so a stall that has ended in time causes no error.
    #[test]
    fn known_issue_suspension_of_a_bulk_connection_outlasts_the_stall_margin() {
        assert!(!redials_after_delay((0..4).into(), STALL_MARGIN));
        assert!(redials_after_delay((0..4).into(), MAX_BULK_SUSPENSION));
    }

    #[test]
    fn relay_that_stays_silent_after_a_frame_is_given_up_within_half_a_second() {
        let mut session = RelaySession::new(0, 0, 0);
        let check_time = session.record_output(Time(0)).unwrap();
        assert!(!session.needs_check(check_time - Duration::from_millis(1)) && session.needs_check(check_time));
        session.record_heartbeat(check_time, 0);
        assert!(!session.needs_check(check_time) && !session.take_unconfirmed_output(check_time + SUSPICION_TIMEOUT));
        let deadline = Time(0) + Duration::from_millis(500);
        assert!(session.is_suspected(deadline) && session.take_unconfirmed_output(deadline));
        // A frame that takes it as the last resort is not resent at once.
        session.record_output(deadline);
        assert!(!session.take_unconfirmed_output(deadline + CHECK_DELAY));
    }

    #[test]
    fn ranks_that_send_a_heartbeat_together_send_the_next_ones_apart() {
        let mut session = RelaySession::new(0, 0, 0);
        let milliseconds = [0, 100_000_000, 499_000_000].map(|seed| {
            session.record_heartbeat(Time(0), seed);
            session.next_heartbeat_time.0 / 1_000_000
        });
        assert_eq!(milliseconds, [500, 400, 1]);
    }
}
