//! Decides which ranks of the site to probe, and when a silent one has failed. It performs no I/O.
//!
//! Each rank probes its successor in rank order, so a site of any size needs one connection for each rank. While no
//! probe is answered, the number of probed successors quadruples, so the ranks of a lost host time out together.
//! An [`ExpansionBackoff`] keeps late answers from multiplying the probes.
//!
//! A timeout must outlive the rank that runs it, so that rank names its silent successors to a few *backup observers*.
//! Each probes and times them by itself. No time passes between ranks, so a stale request cannot shorten a timeout.
//!
//! Only an answer ends a timeout, but any data from the rank restarts it: a probe and its answer may wait behind payload.
//!
//! A congested network may pass no data of one pair for longer than that. So a declared failure is postponed while the rank's
//! kernel answers, which excludes a cut, and either this rank sees congestion, or connections are being replaced while
//! the rank's host sends data. If the rank is paused, its own host detects that: each rank has a second monitor for the
//! ranks of its host, which uses only shared memory.
//!
//! A rank has failed once it has been silent for `failure_timeout`, and this rank has then run for `FAILURE_SLACK` in
//! total. So this rank's own stalls cause no declared failure, and they postpone one by a bounded amount of running time.
//! A [`QuorumCheck`] adds to that slack if this rank is the one that was cut off.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use farlink_proto::RankSet;

use super::backoff::ExpansionBackoff;
use super::quorum::QuorumCheck;

/// The time between two probes while every rank answers.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The time without an answer after which further successors are probed.
const EXPANSION_INTERVAL: Duration = Duration::from_millis(100);
/// Lets eight expansions cover 87,381 ranks.
const EXPANSION_FACTOR: usize = 4;
/// Added to `failure_timeout` for the recovery from a cut: up to 1 s until ARP repeats its request, up to 0.1 s until
/// the next connection attempt, and the handshake and answer.
const FAILURE_SLACK: Duration = Duration::from_millis(1500);
/// Added to `failure_timeout` for a payload stall, because each outage within it counts for up to 2 s.
const PAYLOAD_STALL_SLACK: Duration = Duration::from_secs(5);
/// A stall that exceeds `failure_timeout` by this makes the rank exchange full-size packets with quorum peers.
const PAYLOAD_CHECK_DELAY: Duration = Duration::from_secs(2);
/// Added to `PAYLOAD_STALL_SLACK` unless they answer. Both ends time a stall, and the one with the fault must be second.
const PAYLOAD_MINORITY_SLACK: Duration = Duration::from_secs(3);
/// The result of that check is used for this time, which is longer than the rest of both slacks.
const PAYLOAD_CHECK_LIFETIME: Duration = Duration::from_secs(10);
/// The longest time for which an acknowledgment, or evidence of congestion, counts. A handshake that loses packets can
/// take about 5 s to fail.
pub(crate) const CONGESTION_SLACK: Duration = Duration::from_secs(8);
/// The longest time by which congestion postpones a declared failure.
pub(crate) const MAX_POSTPONEMENT: Duration = Duration::from_secs(30);
/// A timer that is later than this shows a stall of this rank.
const STALL_THRESHOLD: Duration = Duration::from_millis(100);
/// The number of backup observers among the nearest predecessors, and again of those spread evenly over the site. Under a
/// cyclic or a block placement of ranks, one of the two kinds is on as many other hosts, if the site has them.
const BACKUP_COUNT: usize = 4;
/// Delays the declared failure of a backup observer, so that the site normally gets one notice, from the predecessor.
const BACKUP_DELAY: Duration = Duration::from_millis(200);
/// Dials back off while more ranks than this have an outage, as at the backup observers of a silent host.
const MAX_EAGER_DIAL_COUNT: usize = 16;
/// They do not in this last part of a timeout, which is at most half of it.
const EAGER_DIAL_DURATION: Duration = Duration::from_secs(3);

/// What is due at one time.
#[derive(Default)]
pub(crate) struct MonitorActions {
    pub probed_ranks: Vec<u32>,
    pub failed_ranks: Vec<u32>,
    /// The successors that have newly missed an answer.
    pub suspected_ranks: RankSet,
    /// The ranks that must be told of `suspected_ranks`.
    pub backup_observers: Vec<u32>,
    /// The ranks that are probed once, apart from the successors: other ranks' suspects, `backup_observers` and quorum peers.
    pub checked_ranks: Vec<u32>,
}

/// The timeout of one silent rank.
struct Timeout {
    /// The start of its `FAILURE_SLACK`.
    expiry: Instant,
    /// The part of `expiry` that is due to congestion.
    postponement: Duration,
    /// The last TCP acknowledgment from the rank, and the last one that opened a connection.
    acknowledgment_time: Option<Instant>,
    accept_time: Option<Instant>,
}

impl Timeout {
    fn new(expiry: Instant) -> Self {
        Self { expiry, postponement: Duration::ZERO, acknowledgment_time: None, accept_time: None }
    }

    /// Raises the expiry without `postponement` to `expiry`.
    fn restart_timeout(&mut self, expiry: Instant) {
        self.expiry = self.expiry.max(expiry);
        self.postponement = self.postponement.min(self.expiry - expiry);
    }

    /// Moves the expiry toward `expiry`, until `postponement` is `MAX_POSTPONEMENT`.
    fn postpone_expiry(&mut self, expiry: Instant) {
        let delay = expiry.saturating_duration_since(self.expiry).min(MAX_POSTPONEMENT - self.postponement);
        (self.expiry, self.postponement) = (self.expiry + delay, self.postponement + delay);
    }
}

/// The failure detector of one rank.
pub(crate) struct Monitor {
    rank: u32,
    site_ranks: Range<u32>,
    failure_timeout: Duration,
    /// The timeout of each unanswered probe.
    probe_timeouts: BTreeMap<u32, Timeout>,
    /// The same for each rank that was dialed or whose sockets failed, until it answers a probe.
    outage_timeouts: BTreeMap<u32, Timeout>,
    /// The ranks of the last round of probes.
    last_probed_ranks: Vec<u32>,
    /// The backup observers of the current expansion's last round.
    last_backup_observers: Vec<u32>,
    backoff: ExpansionBackoff,
    /// The time of the last round of probes before an expansion has waited.
    delayed_expansion_time: Instant,
    /// The time of each probe whose timeout is backdated, by the result of `get_distance`.
    backdated_probe_times: BTreeMap<u32, Instant>,
    /// Other ranks' suspects, and backup observers, until their probes start.
    due_checks: Vec<u32>,
    /// The same from then on, until they answer. They are timed in `outage_timeouts`.
    open_checks: BTreeSet<u32>,
    /// Those of both that are only backup observers. Their checks end once every successor has answered.
    observer_checks: BTreeSet<u32>,
    /// The latest one. Its quorum peers are not timed.
    quorum_check: Option<QuorumCheck>,
    /// The check for a payload stall. Only its start and its quorum peers count.
    payload_check: Option<QuorumCheck>,
    /// The quorum peers whose probes are over, until `take_released_ranks`.
    released_quorum_peers: Vec<u32>,
    /// No declared failure is due before this.
    next_failure_time: Option<Instant>,
    /// The ranks that have answered since the last time that no probe was outstanding.
    answered_ranks: BTreeSet<u32>,
    /// The nearest rank that has answered since the last call of `take_released_ranks`.
    nearest_answer: Option<u32>,
    /// The result of `get_deadline` after the last call of `handle_timeout`.
    wake_time: Instant,
    /// The last time that a socket of this rank has lost packets, and still delivered data.
    congestion_time: Option<Instant>,
    /// The last time that a socket to any rank has failed.
    socket_failure_time: Option<Instant>,
    /// The end of this rank's last stall.
    resume_time: Instant,
    last_probe_time: Instant,
    /// Whether the successor must be probed without waiting for the interval.
    is_probe_due: bool,
    next_probe_count: usize,
}

impl Monitor {
    pub(crate) fn new(rank: u32, site_ranks: Range<u32>, failure_timeout: Duration, now: Instant) -> Self {
        Self {
            rank,
            site_ranks,
            failure_timeout,
            probe_timeouts: BTreeMap::new(),
            outage_timeouts: BTreeMap::new(),
            last_probed_ranks: Vec::new(),
            last_backup_observers: Vec::new(),
            backoff: ExpansionBackoff::new(failure_timeout),
            delayed_expansion_time: now,
            backdated_probe_times: BTreeMap::new(),
            due_checks: Vec::new(),
            open_checks: BTreeSet::new(),
            observer_checks: BTreeSet::new(),
            quorum_check: None,
            payload_check: None,
            released_quorum_peers: Vec::new(),
            next_failure_time: None,
            answered_ranks: BTreeSet::new(),
            nearest_answer: None,
            wake_time: now,
            congestion_time: None,
            socket_failure_time: None,
            resume_time: now,
            last_probe_time: now,
            is_probe_due: true,
            next_probe_count: 1,
        }
    }

    pub(crate) fn get_failure_timeout(&self) -> Duration {
        self.failure_timeout
    }

    /// Returns the time at which `handle_timeout` is due.
    pub(crate) fn get_deadline(&self) -> Instant {
        let probe_time = if self.due_checks.is_empty() { self.get_probe_time() } else { self.last_probe_time };
        self.next_failure_time.map_or(probe_time, |time| time.min(probe_time))
    }

    /// Iterates over the other ranks, from the successor around the site.
    pub(crate) fn iter_successors(&self) -> impl Iterator<Item = u32> + use<> {
        (self.rank + 1..self.site_ranks.end).chain(self.site_ranks.start..self.rank)
    }

    pub(crate) fn is_probing(&self, rank: u32) -> bool {
        self.probe_timeouts.contains_key(&rank)
            || self.open_checks.contains(&rank)
            || self.quorum_check.iter().chain(&self.payload_check).any(|check| check.silent_ranks.contains(&rank))
    }

    /// Returns the duration and the rank of the longest silence that is being timed.
    pub(crate) fn find_longest_silence(&self, now: Instant) -> Option<(Duration, u32)> {
        let measure_silence = |timeout: &Timeout| {
            (now + self.failure_timeout + timeout.postponement).saturating_duration_since(timeout.expiry)
        };
        self.probe_timeouts
            .iter()
            .chain(&self.outage_timeouts)
            .map(|(rank, timeout)| (measure_silence(timeout), *rank))
            .max()
    }

    /// Returns whether a host may be overloaded, and no timeout is about to expire.
    pub(crate) fn is_backing_off(&self, now: Instant) -> bool {
        let max_silence = self.failure_timeout.saturating_sub(EAGER_DIAL_DURATION).max(self.failure_timeout / 2);
        (self.backoff.is_active() || self.outage_timeouts.len() > MAX_EAGER_DIAL_COUNT)
            && self.find_longest_silence(now).is_none_or(|(duration, _)| duration < max_silence)
    }

    /// Makes this rank a backup observer of `ranks`.
    pub(crate) fn add_suspects(&mut self, ranks: Range<u32>) {
        let site_ranks = ranks.start.max(self.site_ranks.start)..ranks.end.min(self.site_ranks.end);
        self.observer_checks.retain(|rank| !site_ranks.contains(rank));
        self.due_checks.extend(site_ranks.filter(|rank| *rank != self.rank));
    }

    /// Starts the timeout of `rank` at `start`, unless it is running.
    pub(crate) fn record_outage(&mut self, rank: u32, start: Instant) {
        let timeout = Timeout::new((start + self.failure_timeout).max(self.resume_time));
        let expiry = self.outage_timeouts.entry(rank).or_insert(timeout).expiry;
        self.next_failure_time = self.next_failure_time.into_iter().chain([expiry + FAILURE_SLACK]).min();
    }

    /// Restarts the running timeouts of `rank`, as if it had answered at `input_time` and then missed the next probe.
    pub(crate) fn record_input(&mut self, rank: u32, input_time: Instant) {
        let expiry = input_time + PROBE_INTERVAL + self.failure_timeout;
        self.iter_rank_timeouts(rank).for_each(|timeout| timeout.restart_timeout(expiry));
        if input_time > self.delayed_expansion_time + EXPANSION_INTERVAL && self.probe_timeouts.contains_key(&rank) {
            self.revert_backdating(rank);
        }
    }

    pub(crate) fn record_socket_failure(&mut self, now: Instant) {
        self.socket_failure_time = Some(now);
    }

    pub(crate) fn record_congestion(&mut self, now: Instant) {
        self.congestion_time = Some(now);
    }

    /// Records a TCP acknowledgment from `rank` at `time`. If it `is_accept`, it has opened a connection.
    pub(crate) fn record_acknowledgment(&mut self, rank: u32, time: Instant, is_accept: bool) {
        for timeout in self.iter_rank_timeouts(rank) {
            timeout.acknowledgment_time = timeout.acknowledgment_time.max(Some(time));
            timeout.accept_time = timeout.accept_time.max(is_accept.then_some(time));
        }
    }

    /// Postpones the declared failures of the ranks whose silence may be due to congestion. `find_host_input_time` returns the
    /// arrival time of the last data from a rank's host.
    pub(crate) fn postpone_failures(&mut self, find_host_input_time: impl Fn(u32) -> Option<Instant>) {
        // So evidence from before a fault never outlasts that fault's timeout.
        let evidence_slack = CONGESTION_SLACK.min(self.failure_timeout);
        for (rank, timeout) in self.probe_timeouts.iter_mut().chain(&mut self.outage_timeouts) {
            let Some(acknowledgment_time) = timeout.acknowledgment_time else { continue };
            let host_expiry = timeout.accept_time.max(self.socket_failure_time).and_then(|loss_time| {
                let input_time = find_host_input_time(*rank).filter(|time| *time > loss_time)?;
                Some((loss_time + CONGESTION_SLACK).min(input_time + evidence_slack))
            });
            if let Some(expiry) = host_expiry.max(self.congestion_time.map(|time| time + evidence_slack)) {
                timeout.postpone_expiry(expiry.min(acknowledgment_time + CONGESTION_SLACK));
            }
        }
    }

    /// Returns whether a payload stall of `duration` is a failure.
    pub(crate) fn is_stall_expired(&self, duration: Duration) -> bool {
        let has_quorum = self.payload_check.as_ref().is_some_and(QuorumCheck::has_quorum);
        let minority_slack = if has_quorum { Duration::ZERO } else { PAYLOAD_MINORITY_SLACK };
        duration > self.failure_timeout + PAYLOAD_STALL_SLACK + minority_slack
    }

    /// Starts a check if a payload stall of `duration` needs one, and then returns its quorum peers.
    pub(crate) fn start_payload_check(
        &mut self,
        now: Instant,
        duration: Duration,
        is_live: impl Fn(u32) -> bool,
    ) -> Vec<u32> {
        if self.payload_check.is_some() || duration <= self.failure_timeout + PAYLOAD_CHECK_DELAY {
            return Vec::new();
        }
        let live_ranks = Vec::from_iter(self.iter_successors().filter(|rank| is_live(*rank)));
        self.payload_check.insert(QuorumCheck::new(now, &live_ranks)).silent_ranks.iter().copied().collect()
    }

    pub(crate) fn record_payload_answer(&mut self, rank: u32) {
        if self.payload_check.as_mut().is_some_and(|check| check.silent_ranks.remove(&rank)) {
            self.released_quorum_peers.push(rank);
        }
    }

    pub(crate) fn record_answer(&mut self, rank: u32) {
        self.outage_timeouts.remove(&rank);
        if self.quorum_check.as_mut().is_some_and(|check| check.silent_ranks.remove(&rank)) {
            self.released_quorum_peers.push(rank);
        }
        self.observer_checks.remove(&rank);
        if self.open_checks.remove(&rank) {
            self.answered_ranks.insert(rank);
        }
        if self.probe_timeouts.remove(&rank).is_some() {
            self.answered_ranks.insert(rank);
            self.nearest_answer =
                self.nearest_answer.into_iter().chain([rank]).min_by_key(|rank| self.get_distance(*rank));
            self.revert_backdating(rank);
            if self.next_probe_count > 1 {
                self.backoff.record_answer(self.next_probe_count > EXPANSION_FACTOR);
            }
            self.end_expansion();
        }
    }

    /// Returns the ranks whose probes are over: quorum peers, those that have answered, once no probe is outstanding, and those
    /// beyond an answering rank whose dials are postponed. Nothing has reached those, and they are that rank's task.
    pub(crate) fn take_released_ranks(&mut self, is_postponed: impl Fn(u32) -> bool) -> Vec<u32> {
        let Some(nearest) = self.nearest_answer.take() else { return self.take_answered_ranks() };
        let is_released = |rank: &u32| self.get_distance(*rank) > self.get_distance(nearest) && is_postponed(*rank);
        let mut ranks: Vec<u32> = self.probe_timeouts.keys().copied().filter(is_released).collect();
        ranks.iter().for_each(|rank| _ = self.probe_timeouts.remove(rank));
        ranks.extend(self.take_answered_ranks());
        ranks
    }

    /// Ends the timeouts of `rank`. As a quorum peer it stays silent: a late quorum would delay the other declared failures.
    pub(crate) fn forget_rank(&mut self, rank: u32) {
        self.probe_timeouts.remove(&rank);
        self.outage_timeouts.remove(&rank);
        self.open_checks.remove(&rank);
        self.backdated_probe_times.remove(&self.get_distance(rank));
    }

    /// Forgets a failed rank. It may have been the successor, so the next one is probed at once, unless a probe is
    /// outstanding: otherwise a burst of failures would multiply the number of probes with each one.
    pub(crate) fn record_failure(&mut self, rank: u32) {
        self.forget_rank(rank);
        if self.probe_timeouts.is_empty() {
            self.is_probe_due = true;
            self.end_expansion();
        }
    }

    /// Returns what is due, or `None` before the deadline. Only ranks for which `is_live` holds are probed.
    pub(crate) fn handle_timeout(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Option<MonitorActions> {
        if now > self.wake_time + STALL_THRESHOLD {
            self.exclude_stall(self.wake_time..now);
        }
        let actions = (now >= self.get_deadline()).then(|| self.run_timers(now, is_live));
        self.wake_time = self.get_deadline();
        actions
    }

    fn run_timers(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> MonitorActions {
        let mut actions = MonitorActions::default();
        if now >= self.get_probe_time() && !self.delay_expansion(now) {
            let unanswered = self.last_probed_ranks.iter().filter(|rank| self.probe_timeouts.contains_key(rank));
            actions.suspected_ranks = unanswered.copied().collect();
            if !actions.suspected_ranks.is_empty() {
                actions.backup_observers = self.select_backup_observers(&is_live);
                let is_new = |rank: &&u32| !self.open_checks.contains(rank) && !self.due_checks.contains(rank);
                self.observer_checks.extend(actions.backup_observers.iter().filter(is_new));
                self.due_checks.extend(&actions.backup_observers);
                self.last_backup_observers.clone_from(&actions.backup_observers);
            }
            actions.probed_ranks = self.start_probes(now, &is_live);
            self.last_probed_ranks.clone_from(&actions.probed_ranks);
        }
        for rank in std::mem::take(&mut self.due_checks) {
            if is_live(rank) && self.open_checks.insert(rank) {
                self.record_outage(rank, now + BACKUP_DELAY);
                actions.checked_ranks.push(rank);
            }
        }
        if let Some(check) = self.payload_check.take_if(|check| now >= check.start_time + PAYLOAD_CHECK_LIFETIME) {
            self.released_quorum_peers.extend(check.silent_ranks);
        }
        actions.checked_ranks.extend(self.run_quorum_check(now, &is_live));
        actions.failed_ranks = self.take_failed_ranks(now);
        actions
    }

    /// Returns whether the round of probes that is due must wait, and then counts the time since the last one.
    fn delay_expansion(&mut self, now: Instant) -> bool {
        let observers = &self.last_backup_observers;
        let is_silent = !observers.is_empty() && observers.iter().all(|rank| self.open_checks.contains(rank));
        if self.probe_timeouts.is_empty() || !self.backoff.must_wait(is_silent) {
            return false;
        }
        if self.backoff.get_delay().is_zero() {
            self.delayed_expansion_time = self.last_probe_time;
        }
        // A stall of this rank backdates no timeout.
        self.backoff.add_delay((now - self.last_probe_time).min(EXPANSION_INTERVAL + STALL_THRESHOLD), is_silent);
        self.last_probe_time = now;
        true
    }

    fn end_expansion(&mut self) {
        self.next_probe_count = 1;
        self.last_backup_observers.clear();
        self.backoff.reset_delay();
    }

    /// Times the ranks beyond `rank`, which has run, from their own probes. So a backdated timeout expires only together
    /// with those of all nearer ranks.
    fn revert_backdating(&mut self, rank: u32) {
        for (distance, probe_time) in self.backdated_probe_times.split_off(&self.get_distance(rank)) {
            if let Some(timeout) = self.probe_timeouts.get_mut(&self.rank.wrapping_add(distance)) {
                timeout.restart_timeout(probe_time + self.failure_timeout);
            }
        }
    }

    /// Starts a check for the first expiry that the last one does not cover, and then returns its quorum peers.
    fn run_quorum_check(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        if let Some(check) = &mut self.quorum_check {
            check.update_end_time(now);
            if now < check.end_time {
                return Vec::new();
            }
            self.released_quorum_peers.extend(std::mem::take(&mut check.silent_ranks));
        }
        let is_uncovered = |expiry: &Instant| self.quorum_check.as_ref().is_none_or(|check| *expiry > check.end_time);
        let first_expiry = self.iter_expiries().filter(is_uncovered).min();
        let Some(start_time) = first_expiry.filter(|expiry| *expiry <= now) else { return Vec::new() };
        let live_ranks = Vec::from_iter(self.iter_successors().filter(|rank| is_live(*rank)));
        let check = self.quorum_check.insert(QuorumCheck::new(start_time, &live_ranks));
        check.silent_ranks.iter().copied().collect()
    }

    fn select_backup_observers(&self, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        let is_candidate = |rank: &u32| is_live(*rank) && !self.probe_timeouts.contains_key(rank);
        let mut candidates: Vec<u32> = self.iter_successors().filter(is_candidate).collect();
        let mut observers = candidates.split_off(candidates.len().saturating_sub(BACKUP_COUNT));
        observers.extend(candidates.iter().step_by(candidates.len().div_ceil(BACKUP_COUNT).max(1)));
        observers
    }

    /// While a timeout runs, the short interval also measures this rank's stalls.
    fn get_probe_time(&self) -> Instant {
        let is_idle = self.probe_timeouts.is_empty() && self.outage_timeouts.is_empty();
        match (self.is_probe_due, is_idle) {
            (true, _) => self.last_probe_time,
            (false, true) => self.last_probe_time + PROBE_INTERVAL,
            (false, false) => self.last_probe_time + EXPANSION_INTERVAL,
        }
    }

    /// Extends each `FAILURE_SLACK` by the part of `stall` that follows its start.
    fn exclude_stall(&mut self, stall: Range<Instant>) {
        for Timeout { expiry, .. } in self.probe_timeouts.values_mut().chain(self.outage_timeouts.values_mut()) {
            *expiry += stall.end.saturating_duration_since(stall.start.max(*expiry));
        }
        self.quorum_check.iter_mut().for_each(|check| check.exclude_stall(&stall));
        self.resume_time = stall.end;
    }

    fn start_probes(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        let candidates =
            self.iter_successors().filter(|rank| is_live(*rank) && !self.probe_timeouts.contains_key(rank));
        let ranks: Vec<u32> = candidates.take(self.next_probe_count).collect();
        let delay = self.backoff.get_delay();
        for rank in &ranks {
            self.probe_timeouts.insert(*rank, Timeout::new(now + self.failure_timeout - delay));
            if !delay.is_zero() {
                self.backdated_probe_times.insert(self.get_distance(*rank), now);
            }
        }
        self.next_probe_count = self.next_probe_count.saturating_mul(EXPANSION_FACTOR);
        (self.last_probe_time, self.is_probe_due) = (now, false);
        ranks
    }

    fn take_failed_ranks(&mut self, now: Instant) -> Vec<u32> {
        let get_failure_time = |expiry: Instant| match &self.quorum_check {
            Some(check) if expiry >= check.start_time => check.end_time.max(expiry + FAILURE_SLACK),
            _ => expiry + FAILURE_SLACK,
        };
        let is_due = |_: &u32, timeout: &mut Timeout| now >= get_failure_time(timeout.expiry);
        let failed = self.probe_timeouts.extract_if(.., is_due).chain(self.outage_timeouts.extract_if(.., is_due));
        let ranks = failed.map(|(rank, _)| rank).collect();
        self.next_failure_time = self.iter_expiries().min().map(get_failure_time);
        ranks
    }

    fn iter_expiries(&self) -> impl Iterator<Item = Instant> {
        self.probe_timeouts.values().chain(self.outage_timeouts.values()).map(|timeout| timeout.expiry)
    }

    fn iter_rank_timeouts(&mut self, rank: u32) -> impl Iterator<Item = &mut Timeout> {
        self.probe_timeouts.get_mut(&rank).into_iter().chain(self.outage_timeouts.get_mut(&rank))
    }

    fn take_answered_ranks(&mut self) -> Vec<u32> {
        let mut ranks = std::mem::take(&mut self.released_quorum_peers);
        if self.probe_timeouts.is_empty() {
            ranks.extend(std::mem::take(&mut self.answered_ranks));
            let observers = std::mem::take(&mut self.observer_checks);
            ranks.extend(observers.into_iter().filter(|rank| self.open_checks.remove(rank)));
        }
        ranks
    }

    /// Returns a number that ascends along `iter_successors`.
    fn get_distance(&self, rank: u32) -> u32 {
        rank.wrapping_sub(self.rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

    /// Runs the monitor of rank 0 in steps of 10 ms, and returns the time of each declared failure after the start of `pause`.
    fn collect_failures(paused_ranks: Range<u32>, pause: Range<Duration>) -> BTreeMap<u32, Duration> {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..paused_ranks.end.max(480), FAILURE_TIMEOUT, start);
        let (mut failures, mut unanswered) = (BTreeMap::new(), Vec::new());
        for elapsed in (0..4000).map(|step| Duration::from_millis(10 * step)) {
            let (now, is_paused) = (start + elapsed, |rank| paused_ranks.contains(&rank) && pause.contains(&elapsed));
            if is_paused(0) {
                continue;
            }
            if now < monitor.get_deadline() && elapsed != pause.end {
                continue;
            }
            let actions = monitor.handle_timeout(now, |rank| !failures.contains_key(&rank)).unwrap_or_default();
            unanswered.extend(actions.probed_ranks.into_iter().chain(actions.checked_ranks));
            for rank in actions.failed_ranks {
                failures.insert(rank, elapsed - pause.start);
                monitor.record_failure(rank);
            }
            for rank in unanswered.extract_if(.., |rank| !is_paused(*rank)) {
                monitor.record_answer(rank);
            }
        }
        failures
    }

    #[test]
    fn consecutive_paused_ranks_fail_within_three_seconds_of_the_timeout() {
        for (end, start_milliseconds) in [(2, 1000), (129, 760), (480, 10), (480, 1500), (61_440, 10)] {
            let failures = collect_failures(1..end, Duration::from_millis(start_milliseconds)..Duration::MAX);
            assert!(failures.keys().copied().eq(1..end));
            let expected = FAILURE_TIMEOUT..FAILURE_TIMEOUT + Duration::from_secs(3);
            assert!(failures.values().all(|time| expected.contains(time)), "{failures:?}");
        }
    }

    #[test]
    fn pause_of_exactly_the_timeout_is_no_failure() {
        for start in (0..100).map(|step| Duration::from_millis(10 * step)) {
            assert_eq!(collect_failures(1..5, start..start + FAILURE_TIMEOUT), BTreeMap::new());
        }
    }

    #[test]
    fn burst_of_failures_starts_one_probe() {
        let now = Instant::now();
        let (mut monitor, mut probed_ranks) = (Monitor::new(0, 0..480, FAILURE_TIMEOUT, now), Vec::new());
        for failed_rank in 100..200 {
            monitor.record_failure(failed_rank);
            let actions = monitor.handle_timeout(now, |rank| !(100..=failed_rank).contains(&rank));
            probed_ranks.extend(actions.unwrap_or_default().probed_ranks);
        }
        assert_eq!(probed_ranks, [1]);
    }

    #[test]
    fn silent_successors_go_once_to_at_most_eight_observers_on_other_hosts() {
        let start = Instant::now();
        let (mut monitor, mut suspected_ranks) = (Monitor::new(47, 0..480, FAILURE_TIMEOUT, start), Vec::new());
        for now in (0..50).map(|step| start + step * EXPANSION_INTERVAL) {
            let actions = monitor.handle_timeout(now, |_| true).unwrap();
            let answers = actions.probed_ranks.iter().chain(&actions.checked_ranks);
            answers.filter(|rank| !(48..96).contains(*rank)).for_each(|rank| monitor.record_answer(*rank));
            suspected_ranks.extend(actions.suspected_ranks.iter_ranks());
            let observers = &actions.backup_observers;
            assert_eq!(observers.len(), if actions.suspected_ranks.is_empty() { 0 } else { 8 });
            for get_host in [|rank: u32| rank / 48, |rank: u32| rank % 10] {
                let hosts = BTreeSet::from_iter(observers.iter().copied().chain([47]).map(get_host));
                assert!(observers.is_empty() || hosts.len() >= 5, "{observers:?}");
            }
        }
        assert_eq!(suspected_ranks, Vec::from_iter(48..96));
    }

    /// Returns when a silent successor fails, if this rank sees congestion throughout, and has its acknowledgments for
    /// `acknowledgment_duration`.
    fn find_failure_time_in_congestion(acknowledgment_duration: Duration) -> Duration {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..2, FAILURE_TIMEOUT, start);
        let has_failure = |elapsed: &Duration| {
            monitor.record_congestion(start + *elapsed);
            monitor.record_acknowledgment(1, start + acknowledgment_duration.min(*elapsed), false);
            monitor.postpone_failures(|_| None);
            monitor.handle_timeout(start + *elapsed, |_| true).is_some_and(|actions| actions.failed_ranks == [1])
        };
        (0..1000).map(|step| step * EXPANSION_INTERVAL).find(has_failure).expect("a failure is made within 100 s")
    }

    #[test]
    fn congestion_does_not_postpone_the_failure_on_a_rank_that_is_cut_off() {
        assert_eq!(find_failure_time_in_congestion(Duration::ZERO), FAILURE_TIMEOUT + FAILURE_SLACK);
    }

    /// Correct: the declared failure of a paused rank, whose kernel keeps answering, is within 3 s of the timeout too.
    #[test]
    fn known_issue_congestion_postpones_the_failure_on_a_paused_host() {
        assert_eq!(find_failure_time_in_congestion(Duration::MAX), FAILURE_TIMEOUT + MAX_POSTPONEMENT + FAILURE_SLACK);
    }

    /// Runs the monitor of rank 0 of 2,880 in steps of 10 ms. `get_answer_time` has the time of a probe and its rank.
    /// Returns the time of each probe, those of backup observers included, and of each declared failure.
    fn run_monitor(
        failure_timeout: Duration,
        duration: Duration,
        get_answer_time: impl Fn(Duration, u32) -> Duration,
    ) -> (Vec<Duration>, BTreeMap<u32, Duration>) {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..2880, failure_timeout, start);
        let (mut answers, mut probe_times, mut failures) = (Vec::<(Duration, u32)>::new(), Vec::new(), BTreeMap::new());
        for elapsed in (0..).map(|step| Duration::from_millis(10 * step)).take_while(|elapsed| *elapsed < duration) {
            answers.extract_if(.., |(time, _)| elapsed >= *time).for_each(|(_, rank)| monitor.record_answer(rank));
            let actions = monitor.handle_timeout(start + elapsed, |rank| !failures.contains_key(&rank));
            let MonitorActions { probed_ranks, checked_ranks, failed_ranks, .. } = actions.unwrap_or_default();
            for rank in probed_ranks.into_iter().chain(checked_ranks) {
                answers.push((get_answer_time(elapsed, rank), rank));
                probe_times.push(elapsed);
            }
            for rank in failed_ranks {
                failures.insert(rank, elapsed);
                monitor.record_failure(rank);
            }
        }
        (probe_times, failures)
    }

    #[test]
    fn late_answers_do_not_multiply_the_probes() {
        for failure_timeout in [30, 600].map(Duration::from_secs) {
            let count_probes = |latency| {
                let latency = Duration::from_millis(latency);
                let (times, failures) = run_monitor(failure_timeout, Duration::from_mins(1), |time, _| time + latency);
                assert_eq!(failures, BTreeMap::new());
                times.len()
            };
            let normal_count = count_probes(10);
            for latency in [150, 300, 500, 1000, 3000, 7000] {
                let late_count = count_probes(latency);
                // The excess is that of the first false alarms.
                assert!(
                    late_count <= normal_count + 30,
                    "{late_count} probes at {latency} ms, {normal_count} at 10 ms"
                );
            }
        }
    }

    const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(30);
    const FAULT_TIME: Duration = Duration::from_secs(40);

    /// Returns the declared failures if answers take 5 s until `FAULT_TIME`, and each rank then has the given pause.
    fn collect_failures_after_overload(get_pause: impl Fn(u32) -> Range<Duration>) -> BTreeMap<u32, Duration> {
        let get_answer_time = |time: Duration, rank| match get_pause(rank) {
            _ if time < FAULT_TIME => FAULT_TIME.min(time + Duration::from_secs(5)),
            pause if pause.contains(&time) => pause.end,
            _ => time,
        };
        run_monitor(OVERLOAD_TIMEOUT, FAULT_TIME + 2 * OVERLOAD_TIMEOUT, get_answer_time).1
    }

    #[test]
    fn lost_hosts_fail_within_three_seconds_of_the_timeout_during_a_backoff() {
        for end in [2, 129, 2880] {
            let get_pause = |rank| if rank < end { FAULT_TIME..Duration::MAX } else { Range::default() };
            let failures = collect_failures_after_overload(get_pause);
            assert!(failures.keys().copied().eq(1..end));
            let expected = FAULT_TIME + OVERLOAD_TIMEOUT..FAULT_TIME + OVERLOAD_TIMEOUT + Duration::from_secs(3);
            assert!(failures.values().all(|time| expected.contains(time)), "{failures:?}");
        }
    }

    #[test]
    fn overlapping_pauses_of_exactly_the_timeout_are_no_failure_during_a_backoff() {
        for offset in (0..20).map(|step| step * Duration::from_millis(500)) {
            let get_start = |rank| if rank == 1 { FAULT_TIME } else { FAULT_TIME + offset };
            let failures = collect_failures_after_overload(|rank| get_start(rank)..get_start(rank) + OVERLOAD_TIMEOUT);
            assert_eq!(failures, BTreeMap::new(), "with an offset of {offset:?}");
        }
    }

    /// Correct: only rank 1 fails, because the pause of rank 2 is no longer than the timeout.
    #[test]
    fn known_issue_backdated_timeout_excludes_a_paused_rank_together_with_a_lost_one() {
        let pause_start = FAULT_TIME + Duration::from_secs(4);
        let failures = collect_failures_after_overload(|rank| match rank {
            1 => FAULT_TIME..Duration::MAX,
            2 => pause_start..pause_start + OVERLOAD_TIMEOUT,
            _ => Range::default(),
        });
        assert_eq!(Vec::from_iter(failures.into_keys()), [1, 2]);
    }

    #[test]
    fn backup_observer_of_a_silent_host_dials_sparingly_until_shortly_before_the_timeout() {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..480, FAILURE_TIMEOUT, start);
        monitor.add_suspects(128..256);
        monitor.handle_timeout(start, |_| true);
        monitor.record_answer(1);
        assert_eq!(
            [1, 7, 8].map(|seconds| monitor.is_backing_off(start + Duration::from_secs(seconds))),
            [true, true, false]
        );
    }

    #[test]
    fn own_pause_causes_no_failure() {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..2, FAILURE_TIMEOUT, start);
        assert_eq!(monitor.handle_timeout(start, |_| true).unwrap().probed_ranks, [1]);
        assert_eq!(monitor.handle_timeout(start + 2 * FAILURE_TIMEOUT, |_| true).unwrap().failed_ranks, []);
    }
}
