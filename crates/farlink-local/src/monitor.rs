//! Decides which ranks of the site to probe, and when a silent one has failed. It performs no I/O.
//!
//! Each rank probes its successor in rank order, so a site of any size needs one connection for each rank. If that is silent,
//! a [`Search`] times the ranks behind it too, so the ranks of a lost host time out together.
//!
//! A timeout must outlive the rank that runs it, so that rank names its silent successor to a few *backup observers*.
//! Each probes it and searches by itself. A stale request shortens a timeout by at most 0.2 s, which is within its slack.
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

use super::quorum::QuorumCheck;
use super::search::{EXTRA_SEARCH_DELAY, Placement, Search};
use super::timeout::Timeout;

/// The time between two probes while every rank answers.
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// The time between two rounds of the timers while a timeout runs.
const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// The time for which the socket of an answered probe stays open, so that repeated false alarms need no handshakes.
const LINGER_DURATION: Duration = Duration::from_secs(2);
/// While answers are late, this many stay open for longer.
const MAX_LINGERING_COUNT: usize = 24;
/// Added to `failure_timeout` for the recovery from a cut: up to 1 s until ARP repeats its request, up to 0.3 s until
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
/// A timer that is later than this shows a stall of this rank.
const STALL_THRESHOLD: Duration = Duration::from_millis(100);
/// The number of backup observers among the nearest predecessors, and again of those spread evenly over the site. Under a
/// cyclic or a block placement of ranks, one of the two kinds is on as many other hosts, if the site has them.
const BACKUP_COUNT: usize = 4;
/// Delays the declared failure of a backup observer, so that the site normally gets one notice, from the predecessor.
const BACKUP_DELAY: Duration = Duration::from_millis(200);

/// What is due at one time.
#[derive(Default)]
pub(crate) struct MonitorActions {
    pub probed_ranks: Vec<u32>,
    pub failed_ranks: Vec<u32>,
    /// The successors that have newly missed an answer.
    pub suspected_ranks: Vec<u32>,
    /// The result of [`Search::is_delayed`] for those.
    pub is_search_delayed: bool,
    /// The ranks that must be told of `suspected_ranks`.
    pub backup_observers: Vec<u32>,
    /// The ranks that are probed once, apart from the successor: other ranks' suspects, those of a search, `backup_observers` and quorum peers.
    pub checked_ranks: Vec<u32>,
}

/// The failure detector of one rank.
pub(crate) struct Monitor {
    rank: u32,
    site_ranks: Range<u32>,
    failure_timeout: Duration,
    /// The unanswered probes, by the result of `get_distance`.
    search: Search,
    /// The timeout of each rank that was dialed or whose sockets failed, until it answers a probe.
    outage_timeouts: BTreeMap<u32, Timeout>,
    /// The rank of the last periodic probe, until it answers or has a silent range.
    probed_successor: Option<u32>,
    /// Those with a range, until they answer or the backup observers are told of them.
    unreported_suspects: BTreeSet<u32>,
    /// Other ranks' suspects, until their probes start, and the time by which each was named late.
    due_suspects: BTreeMap<u32, Duration>,
    /// The backup observers that have not answered. They are timed in `outage_timeouts`, until no probe is outstanding.
    silent_observers: BTreeSet<u32>,
    /// The latest one. Its quorum peers are not timed.
    quorum_check: Option<QuorumCheck>,
    /// The check for a payload stall. Only its start and its quorum peers count.
    payload_check: Option<QuorumCheck>,
    /// The ranks whose probes are over, until `take_released_ranks`.
    released_ranks: Vec<u32>,
    /// No declared failure is due before this.
    next_failure_time: Option<Instant>,
    /// The ranks that have answered, and the round that began their `LINGER_DURATION`.
    answer_times: BTreeMap<u32, Instant>,
    /// The result of `get_deadline` after the last call of `handle_timeout`.
    wake_time: Instant,
    /// The last time that a socket of this rank has lost packets, and still delivered data.
    congestion_time: Option<Instant>,
    /// The last time that a socket to any rank has failed.
    socket_failure_time: Option<Instant>,
    /// The end of this rank's last stall.
    resume_time: Instant,
    /// It advances in whole intervals, so a rank's two monitors share their wake-ups.
    next_probe_time: Instant,
    last_round_time: Instant,
    /// Whether the successor must be probed without waiting for the interval.
    is_probe_due: bool,
}

impl Monitor {
    pub(crate) fn new(rank: u32, site_ranks: Range<u32>, failure_timeout: Duration, now: Instant) -> Self {
        Self {
            rank,
            search: Search::new(site_ranks.len() as u32, failure_timeout, now),
            site_ranks,
            failure_timeout,
            outage_timeouts: BTreeMap::new(),
            probed_successor: None,
            unreported_suspects: BTreeSet::new(),
            due_suspects: BTreeMap::new(),
            silent_observers: BTreeSet::new(),
            quorum_check: None,
            payload_check: None,
            released_ranks: Vec::new(),
            next_failure_time: None,
            answer_times: BTreeMap::new(),
            wake_time: now,
            congestion_time: None,
            socket_failure_time: None,
            resume_time: now,
            next_probe_time: now,
            is_probe_due: true,
            last_round_time: now,
        }
    }

    pub(crate) fn get_failure_timeout(&self) -> Duration {
        self.failure_timeout
    }

    /// Returns the time at which `handle_timeout` is due.
    pub(crate) fn get_deadline(&self) -> Instant {
        let is_due = self.is_probe_due || !self.due_suspects.is_empty();
        let time = if is_due { self.last_round_time } else { self.get_round_time().min(self.next_probe_time) };
        self.next_failure_time.map_or(time, |failure_time| failure_time.min(time))
    }

    pub(crate) fn has_placement(&self) -> bool {
        !self.search.placement.own_host_ranks.is_empty()
    }

    /// Tells the search where the hosts begin.
    pub(crate) fn set_placement<T: PartialEq>(&mut self, get_host: impl Fn(u32) -> T) {
        let (distances, get_host) = (0..self.site_ranks.len() as u32, |distance| get_host(self.get_rank(distance)));
        self.search.placement = Placement {
            host_starts: distances
                .clone()
                .skip(1)
                .filter(|distance| get_host(*distance) != get_host(distance - 1))
                .collect(),
            own_host_ranks: distances.filter(|distance| get_host(*distance) == get_host(0)).collect(),
        };
    }

    /// Iterates over the other ranks, from the successor around the site.
    pub(crate) fn iter_successors(&self) -> impl Iterator<Item = u32> + use<> {
        (self.rank + 1..self.site_ranks.end).chain(self.site_ranks.start..self.rank)
    }

    pub(crate) fn is_probing(&self, rank: u32) -> bool {
        self.search.probes.contains_key(&self.get_distance(rank))
            || self.silent_observers.contains(&rank)
            || self.quorum_check.iter().chain(&self.payload_check).any(|check| check.silent_ranks.contains(&rank))
    }

    pub(crate) fn is_timing(&self, rank: u32) -> bool {
        self.outage_timeouts.contains_key(&rank) || self.is_probing(rank)
    }

    /// Returns the duration and the rank of the longest silence that is being timed.
    pub(crate) fn find_longest_silence(&self, now: Instant) -> Option<(Duration, u32)> {
        let measure_silence = |timeout: &Timeout| {
            (now + self.failure_timeout + timeout.postponement).saturating_duration_since(timeout.expiry)
        };
        let probes = self.search.probes.iter().map(|(distance, probe)| (self.get_rank(*distance), &probe.timeout));
        let outages = self.outage_timeouts.iter().map(|(rank, timeout)| (*rank, timeout));
        probes.chain(outages).map(|(rank, timeout)| (measure_silence(timeout), rank)).max()
    }

    /// Makes this rank a backup observer of `rank`. If the predecessor's search `is_delayed`, the timeout makes up for that.
    pub(crate) fn add_suspect(&mut self, rank: u32, is_delayed: bool) {
        if rank != self.rank && self.site_ranks.contains(&rank) {
            self.due_suspects.insert(rank, EXTRA_SEARCH_DELAY * u32::from(is_delayed));
        }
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
        self.search.record_activity(self.get_distance(rank), input_time);
    }

    pub(crate) fn record_socket_failure(&mut self, now: Instant) {
        self.socket_failure_time = Some(now);
    }

    pub(crate) fn record_congestion(&mut self, now: Instant) {
        self.congestion_time = Some(now);
    }

    pub(crate) fn record_round_trip(&mut self, round_trip: Duration, time: Instant) {
        self.search.record_round_trip(round_trip, time);
    }

    /// Records a TCP acknowledgment from `rank` at `time`. If it `is_accept`, it has opened a connection.
    pub(crate) fn record_acknowledgment(&mut self, rank: u32, time: Instant, is_accept: bool) {
        for timeout in self.iter_rank_timeouts(rank) {
            timeout.acknowledgment_time = timeout.acknowledgment_time.max(Some(time));
            timeout.accept_time = timeout.accept_time.max(is_accept.then_some(time));
        }
    }

    /// Leaves `rank` the whole `FAILURE_SLACK` for a dial that has been deferred until `now`.
    pub(crate) fn postpone_failure(&mut self, rank: u32, now: Instant) {
        self.iter_rank_timeouts(rank).for_each(|timeout| timeout.postpone_expiry(now));
    }

    /// Postpones the declared failures of the ranks whose silence may be due to congestion. `find_host_input_time` returns the
    /// arrival time of the last data from a rank's host.
    pub(crate) fn postpone_failures(&mut self, find_host_input_time: impl Fn(u32) -> Option<Instant>) {
        // So evidence from before a fault never outlasts that fault's timeout.
        let evidence_slack = CONGESTION_SLACK.min(self.failure_timeout);
        let ranks = Vec::from_iter(self.search.probes.keys().map(|distance| self.get_rank(*distance)));
        let probe_timeouts = ranks.iter().zip(self.search.probes.values_mut().map(|probe| &mut probe.timeout));
        for (rank, timeout) in probe_timeouts.chain(&mut self.outage_timeouts) {
            let Some(acknowledgment_time) = timeout.acknowledgment_time else { continue };
            let host_expiry = timeout.accept_time.max(self.socket_failure_time).and_then(|loss_time| {
                let input_time = find_host_input_time(*rank).filter(|time| *time > loss_time)?;
                Some((loss_time + CONGESTION_SLACK).min(input_time + evidence_slack))
            });
            if let Some(expiry) = host_expiry.max(self.congestion_time.map(|time| time + evidence_slack)) {
                timeout.postpone_expiry(expiry.min(acknowledgment_time + CONGESTION_SLACK));
            }
        }
        self.search.postpone_ranges();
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
            self.released_ranks.push(rank);
        }
    }

    pub(crate) fn record_answer(&mut self, rank: u32) {
        if self.is_probing(rank) {
            self.answer_times.insert(rank, self.last_round_time);
        }
        self.quorum_check.iter_mut().for_each(|check| _ = check.silent_ranks.remove(&rank));
        self.search.record_answer(self.get_distance(rank), self.last_round_time);
        self.forget_rank(rank);
    }

    /// Returns the ranks whose probes are over.
    pub(crate) fn take_released_ranks(&mut self) -> Vec<u32> {
        std::mem::take(&mut self.released_ranks)
    }

    /// Ends the timeouts of `rank`. As a quorum peer it stays silent: a late quorum would delay the other declared failures.
    pub(crate) fn forget_rank(&mut self, rank: u32) {
        self.search.probes.remove(&self.get_distance(rank));
        self.outage_timeouts.remove(&rank);
        self.silent_observers.remove(&rank);
        self.unreported_suspects.remove(&rank);
        self.probed_successor.take_if(|successor| *successor == rank);
    }

    /// Forgets a failed rank. It may have been the successor, so the next one is probed at once.
    pub(crate) fn record_failure(&mut self, rank: u32) {
        self.forget_rank(rank);
        self.is_probe_due |= self.probed_successor.is_none();
    }

    /// Returns what is due, or `None` before the deadline. Only ranks for which `is_live` holds are probed.
    pub(crate) fn handle_timeout(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Option<MonitorActions> {
        self.search.overload.record_delay(now, now.saturating_duration_since(self.wake_time));
        if now > self.wake_time + STALL_THRESHOLD {
            self.exclude_stall(self.wake_time..now);
        }
        let actions = (now >= self.get_deadline()).then(|| self.run_timers(now, is_live));
        self.wake_time = self.get_deadline();
        actions
    }

    fn run_timers(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> MonitorActions {
        let mut actions = MonitorActions::default();
        if now >= self.get_round_time() {
            self.last_round_time = now;
            self.run_search(now, &is_live, &mut actions);
        }
        if std::mem::take(&mut self.is_probe_due) || now >= self.next_probe_time {
            while now >= self.next_probe_time {
                self.next_probe_time += PROBE_INTERVAL;
            }
            actions.probed_ranks.extend(self.start_periodic_probe(now, &is_live));
        }
        for (rank, delay) in std::mem::take(&mut self.due_suspects) {
            if is_live(rank) && self.search.add_probe(self.get_distance(rank), now, now + BACKUP_DELAY - delay) {
                actions.checked_ranks.push(rank);
            }
        }
        if let Some(check) = self.payload_check.take_if(|check| now >= check.start_time + PAYLOAD_CHECK_LIFETIME) {
            self.released_ranks.extend(check.silent_ranks);
        }
        actions.checked_ranks.extend(self.run_quorum_check(now, &is_live));
        actions.failed_ranks = self.take_failed_ranks(now, &is_live);
        actions
    }

    /// Starts and continues the searches, and names a silent successor to the backup observers.
    fn run_search(&mut self, now: Instant, is_live: impl Fn(u32) -> bool, actions: &mut MonitorActions) {
        actions.is_search_delayed = self.search.is_delayed(now);
        self.search.start_ranges(now, self.probed_successor.map(|rank| self.get_distance(rank)));
        let successor = self.probed_successor.filter(|rank| self.search.find_range(self.get_distance(*rank)).is_some());
        let (rank, site_ranks) = (self.rank, self.site_ranks.clone());
        let round = self.search.run_round(now, |distance| is_live(add_distance(rank, distance, &site_ranks)));
        actions.checked_ranks.extend(round.started.iter().map(|distance| self.get_rank(*distance)));
        self.released_ranks.extend(round.replaced.iter().map(|distance| add_distance(rank, *distance, &site_ranks)));
        self.unreported_suspects.extend(self.probed_successor.take_if(|_| successor.is_some()));
        let needs_observers = |rank: &u32| self.search.needs_observers(self.get_distance(*rank), now);
        if let Some(successor) = self.unreported_suspects.iter().copied().find(needs_observers) {
            self.unreported_suspects.remove(&successor);
            actions.suspected_ranks.push(successor);
            actions.backup_observers = self.select_backup_observers(|rank| rank != successor && is_live(rank));
            self.search.take_tokens(actions.backup_observers.len(), now);
            for &observer in &actions.backup_observers {
                if self.silent_observers.insert(observer) {
                    self.record_outage(observer, now + BACKUP_DELAY);
                    actions.checked_ranks.push(observer);
                }
            }
        }
        self.release_sockets(now);
    }

    /// While answers are late, the next search would need the same sockets again.
    fn release_sockets(&mut self, now: Instant) {
        if self.search.has_late_answer && self.answer_times.len() <= MAX_LINGERING_COUNT {
            return;
        }
        if self.search.probes.is_empty() {
            self.released_ranks.extend(std::mem::take(&mut self.silent_observers));
        }
        let lingering_ranks = self.answer_times.extract_if(.., |_, time| now >= *time + LINGER_DURATION);
        self.released_ranks.extend(lingering_ranks.map(|(rank, _)| rank));
    }

    /// Returns the first live rank that is in no silent range, unless the last such probe is outstanding.
    fn start_periodic_probe(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Option<u32> {
        let mut distance = 1;
        let rank = loop {
            match self.search.find_range(distance) {
                Some(range) => distance = range.distances.end,
                None if distance >= self.site_ranks.len() as u32 => return None,
                None if is_live(self.get_rank(distance)) => break self.get_rank(distance),
                None => distance += 1,
            }
        };
        let is_new = self.search.add_probe(distance, now, now);
        (self.probed_successor.replace(rank) != Some(rank) || is_new).then_some(rank)
    }

    /// Starts a check for the first expiry that the last one does not cover, and then returns its quorum peers.
    fn run_quorum_check(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        if let Some(check) = &mut self.quorum_check {
            check.update_end_time(now);
            if now < check.end_time {
                return Vec::new();
            }
            self.released_ranks.extend(std::mem::take(&mut check.silent_ranks));
        }
        let is_uncovered = |expiry: &Instant| self.quorum_check.as_ref().is_none_or(|check| *expiry > check.end_time);
        let first_expiry = self.iter_expiries().filter(is_uncovered).min();
        let Some(start_time) = first_expiry.filter(|expiry| *expiry <= now) else { return Vec::new() };
        let live_ranks = Vec::from_iter(self.iter_successors().filter(|rank| is_live(*rank)));
        let check = self.quorum_check.insert(QuorumCheck::new(start_time, &live_ranks));
        check.silent_ranks.iter().copied().collect()
    }

    fn select_backup_observers(&self, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        let is_candidate = |rank: &u32| is_live(*rank);
        let mut candidates: Vec<u32> = self.iter_successors().filter(is_candidate).collect();
        let mut observers = candidates.split_off(candidates.len().saturating_sub(BACKUP_COUNT));
        let (length, count) = (candidates.len(), candidates.len().min(BACKUP_COUNT));
        observers.extend((0..count).map(|index| candidates[(2 * index + 1) * length / (2 * count)]));
        observers
    }

    /// While a timeout runs, the short interval also measures this rank's stalls.
    fn get_round_time(&self) -> Instant {
        if self.search.probes.is_empty() && self.search.ranges.is_empty() && self.outage_timeouts.is_empty() {
            self.next_probe_time
        } else {
            self.last_round_time + ROUND_INTERVAL
        }
    }

    /// Extends each `FAILURE_SLACK` by the part of `stall` that follows its start.
    fn exclude_stall(&mut self, stall: Range<Instant>) {
        self.search.exclude_stall(&stall);
        let probe_timeouts = self.search.probes.values_mut().map(|probe| &mut probe.timeout);
        for Timeout { expiry, .. } in probe_timeouts.chain(self.outage_timeouts.values_mut()) {
            *expiry += stall.end.saturating_duration_since(stall.start.max(*expiry));
        }
        self.quorum_check.iter_mut().for_each(|check| check.exclude_stall(&stall));
        self.resume_time = stall.end;
    }

    fn take_failed_ranks(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        let get_failure_time = |expiry: Instant| match &self.quorum_check {
            Some(check) if expiry >= check.start_time => check.end_time.max(expiry + FAILURE_SLACK),
            _ => expiry + FAILURE_SLACK,
        };
        let is_due = |expiry: Instant| now >= get_failure_time(expiry);
        let probes = self.search.probes.extract_if(.., |_, probe| is_due(probe.timeout.expiry));
        let ranges = self.search.ranges.extract_if(.., |range| is_due(range.expiry));
        let distances =
            Vec::from_iter(probes.map(|(distance, _)| distance).chain(ranges.flat_map(|range| range.distances)));
        let mut ranks =
            Vec::from_iter(distances.into_iter().map(|distance| self.get_rank(distance)).filter(|rank| is_live(*rank)));
        ranks.extend(self.outage_timeouts.extract_if(.., |_, timeout| is_due(timeout.expiry)).map(|(rank, _)| rank));
        ranks.sort_unstable();
        ranks.dedup();
        self.next_failure_time = self.iter_expiries().min().map(get_failure_time);
        ranks
    }

    fn iter_expiries(&self) -> impl Iterator<Item = Instant> {
        let timeouts = self.search.probes.values().map(|probe| &probe.timeout).chain(self.outage_timeouts.values());
        timeouts.map(|timeout| timeout.expiry).chain(self.search.ranges.iter().map(|range| range.expiry))
    }

    fn iter_rank_timeouts(&mut self, rank: u32) -> impl Iterator<Item = &mut Timeout> {
        let probe = self.search.probes.get_mut(&self.get_distance(rank));
        probe.map(|probe| &mut probe.timeout).into_iter().chain(self.outage_timeouts.get_mut(&rank))
    }

    /// Returns the position of `rank` in `iter_successors`, which starts at 1.
    fn get_distance(&self, rank: u32) -> u32 {
        if rank >= self.rank { rank - self.rank } else { rank + self.site_ranks.len() as u32 - self.rank }
    }

    fn get_rank(&self, distance: u32) -> u32 {
        add_distance(self.rank, distance, &self.site_ranks)
    }
}

/// Returns the rank that is `distance` after `rank`, around the site.
fn add_distance(rank: u32, distance: u32, site_ranks: &Range<u32>) -> u32 {
    if distance < site_ranks.end - rank { rank + distance } else { rank + distance - site_ranks.len() as u32 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::search::MAX_PROBE_COUNT;
    use crate::timeout::MAX_POSTPONEMENT;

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
    fn silent_successor_goes_once_to_at_most_eight_observers_on_other_hosts() {
        let start = Instant::now();
        let (mut monitor, mut suspected_ranks) = (Monitor::new(47, 0..480, FAILURE_TIMEOUT, start), Vec::new());
        for now in (0..50).map(|step| start + step * ROUND_INTERVAL) {
            let actions = monitor.handle_timeout(now, |_| true).unwrap();
            let answers = actions.probed_ranks.iter().chain(&actions.checked_ranks);
            answers.filter(|rank| !(48..96).contains(*rank)).for_each(|rank| monitor.record_answer(*rank));
            suspected_ranks.extend(actions.suspected_ranks.iter().copied());
            let observers = &actions.backup_observers;
            assert_eq!(observers.len(), if actions.suspected_ranks.is_empty() { 0 } else { 8 });
            for get_host in [|rank: u32| rank / 48, |rank: u32| rank % 10] {
                let hosts = BTreeSet::from_iter(observers.iter().copied().chain([47]).map(get_host));
                assert!(observers.is_empty() || hosts.len() >= 5, "{observers:?}");
            }
        }
        assert_eq!(suspected_ranks, [48]);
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
        (0..1000).map(|step| step * ROUND_INTERVAL).find(has_failure).expect("a failure is made within 100 s")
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

    /// Above 0.5 s, the limit is 80 searches with their observers and first rounds, and the 120 tokens of a minute. Later
    /// answers allow fewer searches.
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
            let limits = [150, 300, 500].map(|latency| (latency, normal_count + 30));
            for (latency, max_count) in limits.into_iter().chain([(600, 920), (1000, 920), (3000, 540), (7000, 540)]) {
                let late_count = count_probes(latency);
                assert!(late_count <= max_count, "{late_count} probes at {latency} ms, {normal_count} at 10 ms");
            }
        }
    }

    const DEFAULT_TIMEOUT: Duration = Duration::from_mins(10);

    #[test]
    fn lasting_late_answers_add_at_most_a_tenth_to_the_probes_under_a_long_timeout() {
        for latency in [300, 600, 1000, 3000, 7000].map(Duration::from_millis) {
            let (times, _) = run_monitor(DEFAULT_TIMEOUT, Duration::from_mins(2), |time, _| time + latency);
            let count = times.iter().filter(|time| **time >= Duration::from_mins(1)).count();
            assert!(count <= 264, "{count} probes in a minute at {latency:?}, and 240 without a delay");
        }
    }

    #[test]
    fn backup_observer_adds_few_probes_to_those_of_the_predecessor() {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..1280, DEFAULT_TIMEOUT, start);
        monitor.set_placement(|rank| rank / 128);
        let mut probe_count = 0;
        for step in 0..600 {
            if step == 400 {
                monitor.add_suspect(300, false);
            }
            let actions = monitor.handle_timeout(start + step * ROUND_INTERVAL, |_| true).unwrap_or_default();
            for rank in actions.probed_ranks.into_iter().chain(actions.checked_ranks) {
                if (300..384).contains(&rank) { probe_count += 1 } else { monitor.record_answer(rank) }
            }
        }
        assert_eq!(probe_count, 4, "the suspect, the next rank, and one in each 9.4 s");
    }

    /// Returns when the backup observers learn of the loss of ranks 1 to 127, and when the last of those fails, both from
    /// that loss on. Until then, answers take `latency`.
    fn measure_loss_after_overload(latency: Duration) -> [Duration; 2] {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..1280, DEFAULT_TIMEOUT, start);
        monitor.set_placement(|rank| rank / 128);
        let (mut answers, mut report_time, mut failed_ranks) = (Vec::new(), None, Vec::new());
        for elapsed in (0..7000).map(|step| step * ROUND_INTERVAL) {
            let actions = monitor.handle_timeout(start + elapsed, |_| true).unwrap_or_default();
            for rank in actions.probed_ranks.into_iter().chain(actions.checked_ranks) {
                match elapsed < FAULT_TIME {
                    true => answers.push((FAULT_TIME.min(elapsed + latency), rank)),
                    false => answers.extend((rank >= 128).then_some((elapsed, rank))),
                }
            }
            answers.extract_if(.., |(time, _)| elapsed >= *time).for_each(|(_, rank)| monitor.record_answer(rank));
            if elapsed >= FAULT_TIME && actions.suspected_ranks == [1] {
                report_time.get_or_insert(elapsed);
            }
            assert!(actions.failed_ranks.is_empty() || elapsed >= FAULT_TIME + DEFAULT_TIMEOUT);
            failed_ranks.extend(actions.failed_ranks);
            failed_ranks.sort_unstable();
            failed_ranks.dedup();
            if failed_ranks.iter().copied().eq(1..128) {
                return [report_time.expect("the observers are told"), elapsed].map(|time| time - FAULT_TIME);
            }
        }
        panic!("the failed ranks are {failed_ranks:?}");
    }

    #[test]
    fn host_that_is_lost_after_an_overload_fails_within_three_seconds_of_a_long_timeout() {
        for (latency, max_report_delay) in [(0, 500), (300, 3000), (5000, 10_000)] {
            let [report_delay, failure_delay] = measure_loss_after_overload(Duration::from_millis(latency));
            assert!(report_delay <= Duration::from_millis(max_report_delay), "{report_delay:?} at {latency} ms");
            assert!(failure_delay < DEFAULT_TIMEOUT + Duration::from_secs(3), "{failure_delay:?} at {latency} ms");
        }
    }

    /// Correct: they learn of it within 1 s, so that their timeouts end in time if the predecessor is lost too.
    #[test]
    fn known_issue_backup_observers_start_their_timeouts_late_after_an_overload() {
        let [report_delay, _] = measure_loss_after_overload(Duration::from_secs(5));
        assert!(report_delay > Duration::from_secs(9), "{report_delay:?}");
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

    #[test]
    fn pause_of_exactly_the_timeout_behind_a_lost_rank_is_no_failure_after_an_overload() {
        let pause_start = FAULT_TIME + Duration::from_secs(4);
        let failures = collect_failures_after_overload(|rank| match rank {
            1 => FAULT_TIME..Duration::MAX,
            2 => pause_start..pause_start + OVERLOAD_TIMEOUT,
            _ => Range::default(),
        });
        assert_eq!(Vec::from_iter(failures.into_keys()), [1]);
    }

    /// Runs the monitor of rank 0 of 480 hosts of 32 ranks, whose ranks are silent in the times of `get_silence`. Returns the
    /// time of each declared failure, and the largest number of outstanding probes before the first timeout.
    fn run_large_site(
        failure_timeout: Duration,
        get_host: fn(u32) -> u32,
        get_silence: impl Fn(u32) -> Range<Duration>,
    ) -> (BTreeMap<u32, Duration>, usize) {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..15_360, failure_timeout, start);
        monitor.set_placement(get_host);
        let (mut failures, mut unanswered, mut max_count) = (BTreeMap::new(), BTreeSet::new(), 0);
        let times = (0..).map(|step| Duration::from_millis(10 * step));
        for elapsed in times.take_while(|elapsed| *elapsed < FAULT_TIME + 3 * failure_timeout) {
            let actions = monitor.handle_timeout(start + elapsed, |rank| !failures.contains_key(&rank));
            let MonitorActions { probed_ranks, checked_ranks, failed_ranks, .. } = actions.unwrap_or_default();
            unanswered.extend(probed_ranks.into_iter().chain(checked_ranks));
            for rank in failed_ranks {
                failures.insert(rank, elapsed);
                monitor.record_failure(rank);
            }
            unanswered.retain(|rank| monitor.is_probing(*rank));
            if elapsed < FAULT_TIME + failure_timeout {
                max_count = max_count.max(unanswered.len());
            }
            unanswered
                .extract_if(.., |rank| !get_silence(*rank).contains(&elapsed))
                .for_each(|rank| monitor.record_answer(rank));
        }
        (failures, max_count)
    }

    /// Checks that exactly the ranks for which `is_lost` holds fail, up to the first other one, which must not.
    #[track_caller]
    fn check_loss(get_host: fn(u32) -> u32, is_lost: impl Fn(u32) -> bool) {
        for failure_timeout in [3, 600].map(Duration::from_secs) {
            let get_silence = |rank| if is_lost(rank) { FAULT_TIME..Duration::MAX } else { Range::default() };
            let (failures, max_count) = run_large_site(failure_timeout, get_host, get_silence);
            assert!(max_count <= MAX_PROBE_COUNT + 2 * BACKUP_COUNT + 1, "max_count is {max_count}");
            assert_eq!(failures.keys().find(|rank| !is_lost(**rank)), None);
            let expected = FAULT_TIME + failure_timeout..FAULT_TIME + failure_timeout + Duration::from_secs(3);
            for rank in (1..15_360).take_while(|rank| is_lost(*rank)) {
                assert!(expected.contains(&failures[&rank]), "rank {rank} fails at {:?}", failures[&rank]);
            }
        }
    }

    #[test]
    fn bounded_probes_find_the_end_of_any_loss() {
        for end in [2, 3, 17, 32, 33, 1000, 5120, 15_359, 15_360] {
            check_loss(|rank| rank / 32, |rank| rank < end);
        }
        check_loss(|rank| rank % 480, |rank| rank % 480 != 0);
        check_loss(|rank| rank % 480, |rank| (1..160).contains(&(rank % 480)));
    }

    #[test]
    fn live_host_or_rank_among_lost_ones_is_not_excluded() {
        for live_host in [1, 2, 77, 158] {
            check_loss(|rank| rank / 32, |rank| rank < 5120 && rank / 32 != live_host);
        }
        for live_rank in [2, 45, 126] {
            check_loss(|rank| rank / 32, |rank| rank < 128 && rank != live_rank);
        }
    }

    #[test]
    fn hosts_that_stop_at_different_times_have_their_own_timeouts() {
        let (lost, end_time) = (FAULT_TIME..Duration::MAX, FAULT_TIME + FAILURE_TIMEOUT);
        for offset in (0..20).map(|step| step * Duration::from_millis(250)) {
            // A host pauses for the whole timeout behind a lost one, or is lost behind one that resumes.
            let cases =
                [[lost.clone(), FAULT_TIME + offset..end_time + offset], [FAULT_TIME..end_time - offset, lost.clone()]];
            for (lost_ranks, silences) in [1..32, 32..64].into_iter().zip(cases) {
                let get_silence = |rank: u32| silences.get(rank as usize / 32).cloned().unwrap_or_default();
                let (failures, _) = run_large_site(FAILURE_TIMEOUT, |rank| rank / 32, get_silence);
                assert!(failures.keys().copied().eq(lost_ranks), "with an offset of {offset:?}: {failures:?}");
                let expected = end_time..end_time + Duration::from_secs(3);
                assert!(failures.values().all(|time| expected.contains(time)), "{failures:?}");
            }
        }
    }

    #[test]
    fn ranks_that_return_before_the_timeout_are_not_excluded_with_lost_ones() {
        // The silent ranks, those of them that return, and the host of each rank.
        let cases = [
            (40, 11..40, (|rank| rank) as fn(u32) -> u32),
            (64, 42..64, |rank| rank / 32),
            (96, 50..51, |rank| rank / 32),
            (2560, 1280..1312, |rank| rank / 32),
            (5120, 352..5120, |rank| rank / 32),
        ];
        for (end, returning_ranks, get_host) in cases {
            for duration in [2000, 8000, 9900, 10_000].map(Duration::from_millis) {
                let get_silence = |rank| match rank {
                    _ if returning_ranks.contains(&rank) => FAULT_TIME..FAULT_TIME + duration,
                    _ if rank < end => FAULT_TIME..Duration::MAX,
                    _ => Range::default(),
                };
                let (failures, _) = run_large_site(FAILURE_TIMEOUT, get_host, get_silence);
                assert!((1..returning_ranks.start).all(|rank| failures.contains_key(&rank)));
                let excluded_rank = failures.keys().find(|rank| returning_ranks.contains(rank));
                assert_eq!(excluded_rank, None, "{returning_ranks:?} return after {duration:?}");
            }
        }
    }

    /// Correct: rank 100 does not fail, because its pause is no longer than the timeout.
    #[test]
    fn known_issue_rank_that_pauses_among_many_lost_ones_is_excluded_with_them() {
        let (failure_timeout, pause_start) = (Duration::from_mins(1), FAULT_TIME + Duration::from_secs(3));
        let get_silence = |rank| match rank {
            100 => pause_start..pause_start + failure_timeout,
            ..128 => FAULT_TIME..Duration::MAX,
            _ => Range::default(),
        };
        let (failures, _) = run_large_site(failure_timeout, |rank| rank / 128, get_silence);
        assert!(failures.keys().copied().eq(1..128));
        assert!(failures[&100] < pause_start + failure_timeout, "{:?}", failures[&100]);
    }

    #[test]
    fn own_pause_causes_no_failure() {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..2, FAILURE_TIMEOUT, start);
        assert_eq!(monitor.handle_timeout(start, |_| true).unwrap().probed_ranks, [1]);
        assert_eq!(monitor.handle_timeout(start + 2 * FAILURE_TIMEOUT, |_| true).unwrap().failed_ranks, []);
    }
}
