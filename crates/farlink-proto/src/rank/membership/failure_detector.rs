//! Decides when a link or a rank has been silent for too long.

use std::ops::Range;
use std::time::Duration;

use crate::defect::Defect;
use crate::rank_times::RankTimes;
use crate::summary::MIN_EXACT_FRAME_COUNT;
use crate::{RankSet, Time};

/// Added to `failure_timeout`. A rank's heard time can precede an outage by 0.75 s and a round trip, and follow its
/// death by a heartbeat interval, so a declared failure comes between about 1.5 s and 2.75 s after `failure_timeout`.
pub(crate) const RANK_SLACK: Duration = Duration::from_millis(2250);
/// A link's heard time never follows its failure. But that may continue an outage of a LAN that no relay has noticed,
/// because it lasted for less than 0.6 s.
const LINK_SLACK: Duration = Duration::from_millis(2390);
/// A heard time is older than this only during an outage.
pub(crate) const MAX_HEALTHY_AGE: Duration = Duration::from_millis(1200);
/// Ranks count as heard this much after the commit, because other sites commit later.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(500);
/// The most running time that a rank has to read its reports after a stall of its own.
pub(crate) const RECOVERY_PERIOD: Duration = Duration::from_millis(2500);
const NEVER: Time = Time(u64::MAX);

/// Something that has been silent for too long: the link to `site`, or some ranks of `site`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Silence {
    pub site: usize,
    /// When it was due, less `failure_timeout` and [`RANK_SLACK`]. For ranks, that is their last heard time.
    pub start_time: Time,
}

/// The latest times of a site's `ContactAges`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Contact {
    contact_time: Time,
    isolation_time: Time,
    /// Whether none of the site's ranks has been heard after `isolation_time`.
    is_isolated: bool,
}

/// A declared failure is due when `now >= last_heard_time[x] + failure_timeout + slack`, for a link or a rank `x`.
///
/// The times only grow, but the ranks of an isolated site count as heard only until its contact time: see
/// `relay::lan_monitor`. A rank that did not run has not read its reports, so after such a stall it waits for as long
/// again, and at most until it has run for the [`RECOVERY_PERIOD`] that ends at the deadline if it does not stall.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct FailureDetector {
    failure_timeout: Duration,
    own_site: usize,
    site_ranks: Vec<Range<u32>>,
    rank_times: RankTimes,
    /// Indexed by site.
    link_times: Vec<Time>,
    /// Indexed by site: when its link last delivered from a queue that delays the probes. No silence of the site starts earlier.
    drain_times: Vec<Time>,
    contacts: Vec<Contact>,
    /// The last status that had only lower bounds of the ranks' times, and the last that had those or all exact times.
    rounding_time: Time,
    report_time: Time,
    recovery_end: Time,
    /// The stalls of this rank within its last [`RECOVERY_PERIOD`] of running time, in ascending order.
    stalls: Vec<Range<Time>>,
}

impl FailureDetector {
    /// Creates the detector of a rank of `own_site` that has just committed. `site_ranks` has the ranks of each site.
    pub fn new(now: Time, failure_timeout: Duration, site_ranks: Vec<Range<u32>>, own_site: usize) -> Self {
        let world_size = site_ranks.last().expect("a job has a site").end;
        Self {
            failure_timeout,
            own_site,
            rank_times: RankTimes::new(world_size, now + COMMIT_ALLOWANCE),
            link_times: vec![now; site_ranks.len()],
            drain_times: vec![Time(0); site_ranks.len()],
            rounding_time: Time(0),
            report_time: Time(0),
            contacts: vec![
                Contact { contact_time: now + COMMIT_ALLOWANCE, isolation_time: Time(0), is_isolated: false };
                site_ranks.len()
            ],
            site_ranks,
            recovery_end: now,
            stalls: Vec::new(),
        }
    }

    pub fn record_link_time(&mut self, site: usize, heard_time: Time) {
        self.link_times[site] = self.link_times[site].max(heard_time);
    }

    pub fn record_queue_drain(&mut self, site: usize, time: Time) {
        self.drain_times[site] = self.drain_times[site].max(time);
    }

    /// Records a status of `send_time` with the times of all ranks, or if `is_rounded` with lower bounds.
    pub fn record_precision(&mut self, send_time: Time, is_rounded: bool) {
        self.report_time = self.report_time.max(send_time);
        self.rounding_time = self.rounding_time.max(if is_rounded { send_time } else { Time(0) });
    }

    pub fn get_rounding_time(&self) -> Time {
        self.rounding_time
    }

    /// Returns the latest time at which a rank with `heard_time` may have been heard.
    ///
    /// Beside rounded statuses, a rank's time can be too old by the interval of the exact times. It is right once statuses
    /// have gone on for twice that. A status does not reschedule the deadline, so the bound applies only when that is near.
    fn compute_upper_bound(&self, now: Time, heard_time: Time) -> Time {
        let interval = self.failure_timeout / MIN_EXACT_FRAME_COUNT;
        let is_confirmed = heard_time + 2 * interval < self.report_time;
        if is_confirmed || now < heard_time + self.failure_timeout {
            heard_time
        } else {
            self.rounding_time.clamp(heard_time, heard_time + interval)
        }
    }

    /// It takes effect with the next [`record_rank_times`](Self::record_rank_times).
    pub fn record_contact(&mut self, site: usize, (contact_time, isolation_time): (Option<Time>, Option<Time>)) {
        let contact = &mut self.contacts[site];
        // Otherwise optimized code may compare the undefined value of a `None`, which Valgrind reports.
        let times = std::hint::black_box([contact_time, isolation_time].map(Option::unwrap_or_default));
        contact.contact_time = contact.contact_time.max(times[0]);
        contact.isolation_time = contact.isolation_time.max(times[1]);
    }

    /// The ranges of `heard_times` are ascending and not empty.
    pub fn record_rank_times(&mut self, heard_times: impl Iterator<Item = (Range<u32>, Time)>) {
        self.rank_times.merge_times(heard_times);
        for (contact, ranks) in self.contacts.iter_mut().zip(&self.site_ranks) {
            let mut entries = self.rank_times.iter_overlapping(ranks.clone());
            contact.is_isolated = entries.all(|(_, time)| time <= contact.isolation_time);
        }
    }

    pub fn has_isolated_site(&self) -> bool {
        self.contacts.iter().any(|contact| contact.is_isolated)
    }

    /// Records that this rank did not run for `duration` until `now`. TCP's backoff can last as long again.
    pub fn record_own_stall(&mut self, now: Time, duration: Duration) {
        let remainder = self.recovery_end - (now - duration);
        self.recovery_end = now + (remainder + duration).min(RECOVERY_PERIOD);
        self.stalls.push(now - duration..now);
    }

    pub fn get_link_time(&self, site: usize) -> Time {
        self.link_times[site]
    }

    /// Returns the last time at which any of `ranks` was heard.
    pub fn find_last_heard_time(&self, ranks: &RankSet) -> Option<Time> {
        // `max` would compare the undefined value of a `None` in optimized code, which Valgrind reports.
        self.iter_rank_times(ranks).next().map(|first| self.iter_rank_times(ranks).fold(first, Time::max))
    }

    /// Returns the ranks that have not been heard after `time`.
    pub fn find_unheard_ranks(&self, time: Time) -> RankSet {
        let mut unheard = RankSet::default();
        let entries = self.iter_entries(0..u32::MAX).filter(|(_, heard_time)| *heard_time <= time);
        entries.for_each(|(ranks, _)| unheard.insert_range(ranks));
        unheard
    }

    /// Returns the longest silence among the `monitored` ranks and the links to them, if its declared failure is due. Otherwise
    /// returns when to call again.
    pub fn poll_silence(&mut self, now: Time, monitored: &RankSet) -> Result<Silence, Option<Time>> {
        let silence = self.find_longest_silence(now, monitored).ok_or(None)?;
        let slack = match () {
            () if Defect::JudgeEarly.is_active() => Duration::ZERO,
            () if Defect::JudgeLate.is_active() => RANK_SLACK + Duration::from_secs(1),
            () => RANK_SLACK,
        };
        let deadline = silence.start_time + self.failure_timeout + slack;
        while self.stalls.first().is_some_and(|stall| self.find_running_end(stall.end) <= now) {
            self.stalls.remove(0);
        }
        let time = deadline.max(self.recovery_end.min(self.find_running_end(deadline - RECOVERY_PERIOD)));
        if now >= time { Ok(silence) } else { Err(Some(time)) }
    }

    /// Returns when this rank has run for [`RECOVERY_PERIOD`] since `start_time`.
    fn find_running_end(&self, start_time: Time) -> Time {
        self.stalls.iter().fold(start_time + RECOVERY_PERIOD, |end, stall| {
            if stall.start < end { end + (stall.end - stall.start.max(start_time)) } else { end }
        })
    }

    /// It folds no `Option`: optimized code would compare the undefined value of a `None`, which Valgrind reports.
    fn find_longest_silence(&self, now: Time, monitored: &RankSet) -> Option<Silence> {
        let mut longest = Silence { site: 0, start_time: NEVER };
        for (site, ranks) in self.site_ranks.iter().enumerate() {
            let ranks = monitored.intersect_with(&ranks.clone().into());
            let has_link = site != self.own_site && !ranks.is_empty();
            let link_time = if has_link { self.link_times[site] + (LINK_SLACK - RANK_SLACK) } else { NEVER };
            let start_time = self
                .iter_rank_times(&ranks)
                .map(|time| self.compute_upper_bound(now, time))
                .fold(link_time, Time::min)
                .max(self.drain_times[site]);
            if start_time < longest.start_time {
                longest = Silence { site, start_time };
            }
        }
        (longest.start_time < NEVER).then_some(longest)
    }

    fn iter_rank_times(&self, ranks: &RankSet) -> impl Iterator<Item = Time> {
        ranks.iter_ranges().flat_map(|range| self.iter_entries(range)).map(|(_, time)| time)
    }

    /// Iterates over the parts of `ranks`, each with the time until which it counts as heard.
    fn iter_entries(&self, ranks: Range<u32>) -> impl Iterator<Item = (Range<u32>, Time)> {
        let intersect =
            |first: &Range<u32>, second: &Range<u32>| first.start.max(second.start)..first.end.min(second.end);
        let parts = self.site_ranks.iter().map(move |site_ranks| intersect(site_ranks, &ranks)).zip(&self.contacts);
        parts.filter(|(part, _)| !part.is_empty()).flat_map(move |(part, contact)| {
            let limit = if contact.is_isolated { contact.contact_time } else { NEVER };
            self.rank_times
                .iter_overlapping(part.clone())
                .map(move |(range, time)| (intersect(&range, &part), time.min(limit)))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(3);

    fn create_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    /// Everything was heard at 10 s.
    fn create_detector() -> (FailureDetector, RankSet) {
        let mut detector = FailureDetector::new(Time(0), TIMEOUT, vec![0..2, 2..4], 0);
        detector.record_link_time(1, create_time(10_000));
        detector.record_rank_times(once((0..4, create_time(10_000))));
        (detector, (1..4).into())
    }

    #[test]
    fn failure_is_due_at_the_timeout_and_slack_of_the_oldest_monitored_time() {
        let (mut detector, monitored) = create_detector();
        detector.record_rank_times([(0..3, create_time(20_000)), (3..4, create_time(5_000))].into_iter());
        assert_eq!(detector.poll_silence(create_time(15_249), &monitored), Err(Some(create_time(15_250))));
        let expected = Silence { site: 1, start_time: create_time(10_000) };
        assert_eq!(detector.poll_silence(create_time(15_250), &monitored), Ok(expected));
        assert_eq!(detector.poll_silence(create_time(15_000), &(1..3).into()), Err(Some(create_time(15_390))));
        assert_eq!(detector.poll_silence(create_time(15_000), &(1..2).into()), Err(Some(create_time(25_250))));
    }

    #[test]
    fn ranks_of_an_isolated_site_count_as_heard_until_its_contact_time() {
        let (mut detector, monitored) = create_detector();
        detector.record_contact(1, (Some(create_time(8_000)), Some(create_time(10_250))));
        detector.record_rank_times(std::iter::empty());
        assert_eq!(detector.poll_silence(create_time(11_000), &monitored), Err(Some(create_time(13_250))));
        assert_eq!(detector.find_unheard_ranks(create_time(8_000)), (2..4).into());
        detector.record_rank_times(once((2..3, create_time(10_251))));
        assert_eq!(detector.poll_silence(create_time(11_000), &monitored), Err(Some(create_time(15_250))));
    }

    /// The ranks were last known to be heard at 10 s. Until 10.7 s, statuses had only an older bound.
    #[test]
    fn rounded_times_make_no_failure_early_or_late() {
        let (mut detector, monitored) = create_detector();
        detector.record_link_time(1, create_time(10_700));
        detector.record_precision(create_time(10_700), true);
        assert_eq!(detector.poll_silence(create_time(15_250), &monitored), Err(Some(create_time(15_950))));
        detector.record_precision(create_time(11_600), true);
        assert_eq!(detector.poll_silence(create_time(15_000), &monitored), Err(Some(create_time(15_250))));
    }

    #[test]
    fn draining_queue_postpones_only_the_silence_of_its_site() {
        let (mut detector, monitored) = create_detector();
        detector.record_queue_drain(1, create_time(14_000));
        assert_eq!(detector.poll_silence(create_time(15_000), &(2..4).into()), Err(Some(create_time(19_250))));
        assert_eq!(detector.poll_silence(create_time(15_000), &monitored), Err(Some(create_time(15_250))));
    }

    #[test]
    fn repeated_stalls_postpone_a_failure_by_a_bounded_running_time() {
        for (stall_length, running_length) in [(800, 1700), (1200, 1800), (600, 100), (20_000, 10), (1450, 970)] {
            let (mut detector, monitored) = create_detector();
            let (mut now, mut late_running_length) = (10_000, 0);
            'run: loop {
                now += stall_length;
                detector.record_own_stall(create_time(now), Duration::from_millis(stall_length));
                for _ in 0..running_length {
                    if detector.poll_silence(create_time(now), &monitored).is_ok() {
                        break 'run;
                    }
                    late_running_length += u64::from(now >= 12_750);
                    now += 1;
                    assert!(Duration::from_millis(late_running_length) <= RECOVERY_PERIOD);
                }
            }
            assert!(now >= 15_250);
        }
    }

    #[test]
    fn stall_beyond_the_deadline_leaves_time_to_read_the_reports() {
        let (mut detector, monitored) = create_detector();
        for end in [40_000, 72_400] {
            detector.record_own_stall(create_time(end), Duration::from_secs(29));
            assert_eq!(detector.poll_silence(create_time(end), &monitored), Err(Some(create_time(end + 2_500))));
            detector.record_link_time(1, create_time(end + 2_400));
            detector.record_rank_times(once((0..4, create_time(end + 2_400))));
            assert!(detector.poll_silence(create_time(end + 2_500), &monitored).is_err());
        }
    }
}
