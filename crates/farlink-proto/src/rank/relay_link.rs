//! A rank's two connections to one relay of its site, and what that relay last reported.

use std::collections::VecDeque;
use std::time::Duration;

use super::attachment::{Forwarding, Selection};
use super::correction::Reporter;
use crate::connection::{ConnectionTable, Dialer};
use crate::time::PeerClock;
use crate::wire::hop::{ByteCounts, Grant, RANK_HEARTBEAT_INTERVAL, Status};
use crate::{ConnectError, ConnectionId, Frame, Lane, Ledger, Network, Time};

/// The mean interval between connection attempts.
const DIAL_INTERVAL: Duration = Duration::from_millis(250);
/// Traffic avoids a relay whose answer to a heartbeat is this late.
pub(super) const SUSPICION_TIMEOUT: Duration = Duration::from_millis(250);
/// The connections are replaced when an answer is this late, or when the bulk connection is stalled for this long.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_millis(1500);
/// A new control connection is dialed beside one whose answer is this late, because TCP's backoff starts soon after.
const STANDBY_TIMEOUT: Duration = Duration::from_millis(700);
/// Applies to the bulk connection just after a pause. If the whole node was paused, the relay's TCP has backed off.
const RESUMED_STALL_TIMEOUT: Duration = Duration::from_millis(300);
/// The same for the control connection, which leaves time to reconnect before the rank may make a verdict again.
pub(super) const RESUMED_ANSWER_TIMEOUT: Duration = Duration::from_millis(900);

#[derive(Clone, Copy)]
pub(super) struct LinkRole {
    /// Index among the relays of this site.
    pub link: usize,
    pub lane: Lane,
}

/// The state of the grant protocol, which starts anew on each bulk connection.
#[derive(Default)]
pub(super) struct BulkState {
    /// Each with the time until which it may wait for the encoder.
    pub grants: VecDeque<(Grant, Time)>,
    pub finished_grant_count: u64,
    /// The last announced backlog, by site.
    pub backlogs: Vec<u64>,
    pub needs_report: bool,
    /// Both ends' counts at the previous status, as `(rank, relay)`.
    previous_counts: (ByteCounts, ByteCounts),
    stalled_since: Option<Time>,
}

pub(super) struct RelayLink {
    /// Index into `Job::relays`.
    pub relay: usize,
    link: usize,
    /// Indexed by lane.
    dialers: [Dialer; 2],
    dial_interval: Duration,
    pub clock: PeerClock,
    pub status: Option<Box<Status>>,
    pub next_heartbeat_time: Time,
    /// The send time of the oldest heartbeat without an answer.
    pub unanswered_since: Option<Time>,
    /// The same, but an unsolicited status does not reset it: the other direction may still be in TCP's backoff.
    pub unread_since: Option<Time>,
    pub quarantine_end: Time,
    pub bulk: BulkState,
    /// The number of the rank's first verdicts that the relay is known to have.
    published_verdict_count: usize,
    /// A leader's answers to join requests. Other frames pass them, so that heartbeats do not wait for a whole site's.
    pub join_answers: VecDeque<Frame>,
    /// Absent while the rank does not use this relay.
    pub selection: Option<Selection>,
    /// Present if the ranks of a node share their connections.
    pub forwarding: Option<Forwarding>,
    pub reporter: Reporter,
}

impl RelayLink {
    /// `seed` spreads the attempts of different ranks over time.
    pub fn new(relay: usize, link: usize, seed: u64) -> Self {
        Self {
            relay,
            link,
            dialers: [Lane::Control, Lane::Bulk].map(|lane| Dialer::new(relay, Network::Lan, lane)),
            dial_interval: DIAL_INTERVAL.mul_f64(0.8 + (seed % 400) as f64 / 1000.0),
            clock: PeerClock::default(),
            status: None,
            next_heartbeat_time: Time(0),
            unanswered_since: None,
            unread_since: None,
            quarantine_end: Time(0),
            bulk: BulkState::default(),
            published_verdict_count: 0,
            join_answers: VecDeque::new(),
            selection: Some(Selection::default()),
            forwarding: None,
            reporter: Reporter::default(),
        }
    }

    pub fn get_dialer(&mut self, lane: Lane) -> &mut Dialer {
        &mut self.dialers[lane as usize]
    }

    pub fn get_connection(&self, lane: Lane) -> Option<ConnectionId> {
        self.dialers[lane as usize].established
    }

    pub fn get_error(&self) -> Option<&ConnectError> {
        self.dialers[Lane::Control as usize].last_error.as_ref()
    }

    pub fn get_replacement_timeout(&self) -> Duration {
        let forwarding = self.forwarding.as_ref().filter(|_| self.dialers[Lane::Control as usize].uses_forwarder);
        forwarding.and_then(|forwarding| forwarding.replacement_timeout).unwrap_or(REPLACEMENT_TIMEOUT)
    }

    pub fn is_suspected(&self, now: Time) -> bool {
        self.unanswered_since.is_some_and(|since| now - since > SUSPICION_TIMEOUT)
    }

    /// Completes the status with the verdicts of the earlier ones. Returns the previous status without its verdicts.
    pub fn store_status(&mut self, mut status: Box<Status>, own_ledger: &Ledger) -> Option<Box<Status>> {
        let mut previous = self.status.take();
        if let Some(previous) = previous.as_mut().filter(|previous| previous.run_id == status.run_id) {
            previous.ledger.verdicts.truncate(status.first_verdict_index);
            previous.ledger.verdicts.append(&mut status.ledger.verdicts);
            std::mem::swap(&mut previous.ledger.verdicts, &mut status.ledger.verdicts);
        }
        let unpublished = own_ledger.verdicts[self.published_verdict_count..].iter();
        self.published_verdict_count +=
            unpublished.take_while(|verdict| status.ledger.implies_verdict(verdict)).count();
        self.status = Some(status);
        previous
    }

    /// Returns whether the relay has every fact of `ledger`. A summary shows only the progress of `rank` itself.
    pub fn knows_ledger(&self, ledger: &Ledger, rank: u32) -> bool {
        self.status.as_ref().is_some_and(|status| {
            let mut sets = ledger.list_sets().into_iter().zip(status.ledger.list_sets());
            self.published_verdict_count == ledger.verdicts.len()
                && match status.is_summary {
                    true => sets.all(|(own, known)| known.contains(rank) || !own.contains(rank)),
                    false => status.ledger.includes_sets(ledger),
                }
        })
    }

    /// Returns at least the facts of `ledger` that the relay may lack.
    pub fn select_unknown_facts(&self, ledger: &Ledger) -> Ledger {
        let are_sets_known = self.status.as_ref().is_some_and(|status| status.ledger.includes_sets(ledger));
        let [closed, settled, confirmed] =
            ledger.list_sets().map(|set| if are_sets_known { Default::default() } else { set.clone() });
        Ledger { verdicts: ledger.verdicts[self.published_verdict_count..].to_vec(), closed, settled, confirmed }
    }

    /// Rates the path to `destination`: 0 is best, and `None` means that there is no path. The caller may add 4.
    pub fn rate_route(&self, now: Time, run_id: Option<u64>, lane: Lane, destination: u32) -> Option<u8> {
        self.get_connection(lane)?;
        let routes = &self.status.as_ref().filter(|status| status.run_id == run_id)?.routes;
        let is_suspected = self.is_suspected(now);
        let is_preferred = routes.preferred.contains(destination);
        (is_preferred || routes.reachable.contains(destination))
            .then_some(8 * u8::from(is_suspected) + 2 * u8::from(now < self.quarantine_end) + u8::from(!is_preferred))
    }

    /// Dials what is missing, and returns when to call again. The bulk connection follows the control connection.
    pub fn run_dialers(&mut self, now: Time, table: &mut ConnectionTable<LinkRole>, was_paused: bool) -> Option<Time> {
        self.selection.as_ref()?;
        let (link, interval) = (self.link, self.dial_interval);
        let [control, bulk] = &mut self.dialers;
        let timeout = if was_paused { SUSPICION_TIMEOUT } else { STANDBY_TIMEOUT };
        let standby_time = self.unread_since.filter(|_| !control.uses_forwarder).map(|since| since + timeout);
        control.set_suspected(table, standby_time.is_some_and(|time| time <= now));
        let control_time = control.run_timers(now, table, LinkRole { link, lane: Lane::Control }, interval);
        let bulk_time = control
            .established
            .and_then(|_| bulk.run_timers(now, table, LinkRole { link, lane: Lane::Bulk }, interval));
        // The next heartbeat runs the timers anyway, and an idle rank should wake only for that.
        let standby_time =
            standby_time.filter(|time| (now + Duration::from_nanos(1)..self.next_heartbeat_time).contains(time));
        [control_time, bulk_time, standby_time].into_iter().flatten().min()
    }

    /// Schedules the next heartbeat at the phase that `seed` selects. Join makes all ranks send at one time, and control
    /// frames would wait behind that burst in each later interval. The ranks of a forwarder share the phase of their
    /// node's clock, so that one write carries their heartbeats.
    pub fn record_heartbeat(&mut self, now: Time, seed: u64) {
        self.unanswered_since.get_or_insert(now);
        self.unread_since.get_or_insert(now);
        let interval = RANK_HEARTBEAT_INTERVAL.as_nanos() as u64;
        let phase = if self.forwarding.is_some() { 0 } else { seed % interval };
        self.next_heartbeat_time = now + Duration::from_nanos(interval - (now.0 + phase) % interval);
    }

    /// Closes every connection and attempt.
    pub fn reset_link(&mut self, table: &mut ConnectionTable<LinkRole>) {
        self.get_dialer(Lane::Control).reset_dialer(table);
        self.bulk = BulkState::default();
        self.forget_relay(table);
    }

    fn forget_relay(&mut self, table: &mut ConnectionTable<LinkRole>) {
        self.get_dialer(Lane::Bulk).reset_dialer(table);
        (self.status, self.unanswered_since, self.unread_since, self.clock) = (None, None, None, PeerClock::default());
        (self.published_verdict_count, self.join_answers) = (0, VecDeque::new());
    }

    /// Closes a connection or an attempt. The loss of the control connection also closes the bulk connection.
    pub fn close_connection(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<LinkRole>,
        (lane, id): (Lane, ConnectionId),
        error: ConnectError,
    ) {
        if self.get_connection(lane) == Some(id) {
            self.bulk = BulkState::default();
            if lane == Lane::Control {
                self.forget_relay(table);
            }
        }
        self.get_dialer(lane).handle_failure(now, table, id, error);
    }

    /// Compares both ends' counts of the bulk connection, and returns whether it has stopped carrying bytes.
    pub fn detect_bulk_stall(&mut self, now: Time, own: ByteCounts, relay: ByteCounts, was_paused: bool) -> bool {
        let (previous_own, previous_relay) = std::mem::replace(&mut self.bulk.previous_counts, (own, relay));
        let is_stalled = (relay.read == previous_relay.read && relay.read < previous_own.written)
            || (own.read == previous_own.read && own.read < previous_relay.written);
        self.bulk.stalled_since = is_stalled.then(|| self.bulk.stalled_since.unwrap_or(now));
        let timeout = if was_paused { RESUMED_STALL_TIMEOUT } else { self.get_replacement_timeout() };
        self.bulk.stalled_since.is_some_and(|since| now - since > timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_that_send_a_heartbeat_together_send_the_next_ones_apart() {
        let mut link = RelayLink::new(0, 0, 0);
        let milliseconds = [0, 100_000_000, 499_000_000].map(|seed| {
            link.record_heartbeat(Time(0), seed);
            link.next_heartbeat_time.0 / 1_000_000
        });
        assert_eq!(milliseconds, [500, 400, 1]);
    }
}
