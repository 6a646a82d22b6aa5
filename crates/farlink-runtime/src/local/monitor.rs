//! Decides which ranks of the site to probe, and when a silent one has failed. It performs no I/O.
//!
//! Each rank probes its successor in rank order, so a site of any size needs one connection for each rank. While no
//! probe is answered, the number of probed successors quadruples, so the ranks of a lost host time out together.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

/// The time between an answered probe and the next one.
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// The time without an answer after which further successors are probed.
const EXPANSION_INTERVAL: Duration = Duration::from_millis(100);
/// Lets eight expansions cover 87,381 ranks.
const EXPANSION_FACTOR: usize = 4;
/// Added to `failure_timeout` for the recovery from a cut: up to 1 s until ARP repeats its request, up to 0.1 s until
/// the next connection attempt, and the handshake and answer.
const VERDICT_SLACK: Duration = Duration::from_millis(1500);

/// The failure detector of one rank.
pub(super) struct Monitor {
    rank: u32,
    site_ranks: Range<u32>,
    verdict_timeout: Duration,
    /// The time of each unanswered probe.
    probe_times: BTreeMap<u32, Instant>,
    /// For each rank that was dialed or whose sockets failed, the time of that, until it answers a probe.
    outage_times: BTreeMap<u32, Instant>,
    /// No time in the two maps expires before this.
    next_expiry_time: Instant,
    /// The ranks that have answered since the last time that no probe was outstanding.
    answered_ranks: BTreeSet<u32>,
    /// The nearest rank that has answered since the last call of `take_released_ranks`.
    nearest_answer: Option<u32>,
    /// The end of this rank's last pause.
    resume_time: Instant,
    next_probe_time: Instant,
    next_probe_count: usize,
}

impl Monitor {
    pub(super) fn new(rank: u32, site_ranks: Range<u32>, failure_timeout: Duration, now: Instant) -> Self {
        let (probe_times, outage_times) = Default::default();
        Self {
            rank,
            site_ranks,
            verdict_timeout: failure_timeout + VERDICT_SLACK,
            probe_times,
            outage_times,
            next_expiry_time: now,
            answered_ranks: BTreeSet::new(),
            nearest_answer: None,
            resume_time: now,
            next_probe_time: now,
            next_probe_count: 1,
        }
    }

    /// Returns the time at which `poll_probes` and `take_expired_ranks` are due.
    pub(super) fn get_deadline(&self) -> Instant {
        self.next_probe_time.min(self.next_expiry_time)
    }

    /// Iterates over the other ranks, from the successor around the site.
    pub(super) fn iter_successors(&self) -> impl Iterator<Item = u32> + use<> {
        (self.rank + 1..self.site_ranks.end).chain(self.site_ranks.start..self.rank)
    }

    pub(super) fn is_probing(&self, rank: u32) -> bool {
        self.probe_times.contains_key(&rank)
    }

    /// Starts the timeout of `rank` at `start`, unless it is running.
    pub(super) fn record_outage(&mut self, rank: u32, start: Instant) {
        let start = *self.outage_times.entry(rank).or_insert(start.max(self.resume_time));
        self.next_expiry_time = self.next_expiry_time.min(start + self.verdict_timeout);
    }

    pub(super) fn record_answer(&mut self, rank: u32, now: Instant) {
        self.outage_times.remove(&rank);
        if self.probe_times.remove(&rank).is_some() {
            self.answered_ranks.insert(rank);
            self.nearest_answer =
                self.nearest_answer.into_iter().chain([rank]).min_by_key(|rank| self.get_distance(*rank));
            self.next_probe_count = 1;
            self.schedule_probes(now);
        }
    }

    /// Returns the ranks whose probes are over: those that have answered, once no probe is outstanding, and those beyond
    /// an answering rank whose contacts are still being searched. Nothing was sent to those, and they are that rank's task.
    pub(super) fn take_released_ranks(&mut self, has_contact: impl Fn(u32) -> bool) -> Vec<u32> {
        let Some(nearest) = self.nearest_answer.take() else { return self.take_answered_ranks() };
        let is_released = |rank: &u32| self.get_distance(*rank) > self.get_distance(nearest) && !has_contact(*rank);
        let mut ranks: Vec<u32> = self.probe_times.keys().copied().filter(is_released).collect();
        ranks.iter().for_each(|rank| _ = self.probe_times.remove(rank));
        ranks.extend(self.take_answered_ranks());
        ranks
    }

    pub(super) fn forget_rank(&mut self, rank: u32) {
        self.probe_times.remove(&rank);
        self.outage_times.remove(&rank);
    }

    /// Forgets a failed rank. It may have been the successor, so the next one is probed at once, unless a probe is
    /// outstanding: otherwise a burst of failures would multiply the number of probes with each one.
    pub(super) fn record_failure(&mut self, rank: u32, now: Instant) {
        self.forget_rank(rank);
        if self.probe_times.is_empty() {
            (self.next_probe_time, self.next_probe_count) = (self.next_probe_time.min(now), 1);
        }
    }

    /// Returns the ranks to probe now, among those for which `is_live` holds.
    pub(super) fn poll_probes(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        let Some(lateness) = now.checked_duration_since(self.next_probe_time) else { return Vec::new() };
        if lateness > PROBE_INTERVAL {
            // This rank was paused, so that interval is no evidence against the others.
            for time in self.probe_times.values_mut().chain(self.outage_times.values_mut()) {
                *time = (*time + lateness).min(now);
            }
            (self.resume_time, self.next_probe_count) = (now, 1);
        }
        let ranks: Vec<u32> = self
            .iter_successors()
            .filter(|rank| is_live(*rank) && !self.probe_times.contains_key(rank))
            .take(self.next_probe_count)
            .collect();
        self.probe_times.extend(ranks.iter().map(|rank| (*rank, now)));
        self.next_probe_count = self.next_probe_count.saturating_mul(EXPANSION_FACTOR);
        self.schedule_probes(now);
        ranks
    }

    /// Returns the ranks whose timeout has expired. Call it after `poll_probes`, with the same `now`.
    pub(super) fn take_expired_ranks(&mut self, now: Instant) -> Vec<u32> {
        let has_expired = |_: &u32, time: &mut Instant| now - *time >= self.verdict_timeout;
        let expired = self.probe_times.extract_if(.., has_expired).chain(self.outage_times.extract_if(.., has_expired));
        let ranks = expired.map(|(rank, _)| rank).collect();
        let oldest_time = self.probe_times.values().chain(self.outage_times.values()).min();
        self.next_expiry_time = *oldest_time.unwrap_or(&now) + self.verdict_timeout;
        ranks
    }

    fn take_answered_ranks(&mut self) -> Vec<u32> {
        if self.probe_times.is_empty() {
            std::mem::take(&mut self.answered_ranks).into_iter().collect()
        } else {
            Vec::new()
        }
    }

    /// Returns a number that ascends along `iter_successors`.
    fn get_distance(&self, rank: u32) -> u32 {
        rank.wrapping_sub(self.rank)
    }

    fn schedule_probes(&mut self, now: Instant) {
        self.next_probe_time = now + if self.probe_times.is_empty() { PROBE_INTERVAL } else { EXPANSION_INTERVAL };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

    /// Runs the monitor of rank 0 in steps of 10 ms, and returns the time of each verdict after the start of `pause`.
    fn collect_verdicts(paused_ranks: Range<u32>, pause: Range<Duration>) -> BTreeMap<u32, Duration> {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..paused_ranks.end.max(480), FAILURE_TIMEOUT, start);
        let (mut verdicts, mut unanswered) = (BTreeMap::new(), Vec::new());
        for elapsed in (0..4000).map(|step| Duration::from_millis(10 * step)) {
            let (now, is_paused) = (start + elapsed, |rank| paused_ranks.contains(&rank) && pause.contains(&elapsed));
            if is_paused(0) {
                continue;
            }
            if now < monitor.get_deadline() && elapsed != pause.end {
                continue;
            }
            unanswered.extend(monitor.poll_probes(now, |rank| !verdicts.contains_key(&rank)));
            for rank in monitor.take_expired_ranks(now) {
                verdicts.insert(rank, elapsed - pause.start);
                monitor.record_failure(rank, now);
            }
            for rank in unanswered.extract_if(.., |rank| !is_paused(*rank)) {
                monitor.record_answer(rank, now);
            }
        }
        verdicts
    }

    #[test]
    fn consecutive_paused_ranks_fail_within_three_seconds_of_the_timeout() {
        for (end, start_milliseconds) in [(2, 1000), (129, 760), (480, 10), (480, 1500), (61_440, 10)] {
            let verdicts = collect_verdicts(1..end, Duration::from_millis(start_milliseconds)..Duration::MAX);
            assert!(verdicts.keys().copied().eq(1..end));
            let expected = FAILURE_TIMEOUT..FAILURE_TIMEOUT + Duration::from_secs(3);
            assert!(verdicts.values().all(|time| expected.contains(time)), "{verdicts:?}");
        }
    }

    #[test]
    fn pause_of_exactly_the_timeout_is_no_failure() {
        for start in (0..100).map(|step| Duration::from_millis(10 * step)) {
            assert_eq!(collect_verdicts(1..5, start..start + FAILURE_TIMEOUT), BTreeMap::new());
        }
    }

    #[test]
    fn burst_of_failures_starts_one_probe() {
        let now = Instant::now();
        let (mut monitor, mut probed_ranks) = (Monitor::new(0, 0..480, FAILURE_TIMEOUT, now), Vec::new());
        for failed_rank in 100..200 {
            monitor.record_failure(failed_rank, now);
            probed_ranks.extend(monitor.poll_probes(now, |rank| !(100..=failed_rank).contains(&rank)));
        }
        assert_eq!(probed_ranks, [1]);
    }

    #[test]
    fn own_pause_is_no_evidence_against_other_ranks() {
        let start = Instant::now();
        let mut monitor = Monitor::new(0, 0..2, FAILURE_TIMEOUT, start);
        assert_eq!(monitor.poll_probes(start, |_| true), [1]);
        let resume_time = start + 2 * FAILURE_TIMEOUT;
        monitor.poll_probes(resume_time, |_| true);
        assert!(monitor.take_expired_ranks(resume_time).is_empty());
    }
}
