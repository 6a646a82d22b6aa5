//! Times payload that does not pass although its destination is heard.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::rank::membership::failure_detector::MAX_HEALTHY_AGE;
use crate::rank::membership::site_progress::SiteProgress;
use crate::wire::hop::RANK_HEARTBEAT_INTERVAL;
use crate::{Lane, Time};

/// Added to twice `failure_timeout`. It covers every recovery of the data plane, so a stall needs no exceptions.
pub(crate) const STALL_MARGIN: Duration = Duration::from_secs(6);
/// However much a relay underestimates the link, a frame gets about this many attempts before its pair is stalled.
const MIN_ATTEMPT_COUNT: u32 = 8;
/// While other pairs get acknowledgments, a pair is stalled only after this many timeouts that neither an overflow of a relay
/// explains, nor a stall that ended within `failure_timeout`.
const CONCLUSIVE_FAILURE_COUNT: u32 = 5;
/// A stalled sender asks its receiver for one more relay this often within a stall timeout.
const RELAY_REQUEST_COUNT: u32 = 16;
const MAX_RELAY_REQUEST_INTERVAL: Duration = Duration::from_secs(8);
/// The relays learn of payload that has had no acknowledgment for this long.
const MIN_REPORTED_WAIT: Duration = Duration::from_secs(1);

/// Returns the duration of a pair's stall that is a failure.
pub fn compute_stall_timeout(failure_timeout: Duration) -> Duration {
    2 * failure_timeout + STALL_MARGIN
}

/// Returns the longest time that an estimate of the link may put between two attempts of a frame.
pub(crate) fn compute_max_attempt_interval(failure_timeout: Duration) -> Duration {
    compute_stall_timeout(failure_timeout) / MIN_ATTEMPT_COUNT
}

/// Returns the duration without a full-size packet that is a failure of the link.
pub(crate) fn compute_link_stall_timeout(failure_timeout: Duration) -> Duration {
    compute_stall_timeout(failure_timeout)
}

/// Counts the time since the last progress in which the destination was heard.
///
/// Its clock is the destination's last heard time, which stands still during an outage and during a stall of this
/// rank. Those are the business of the [`FailureDetector`](super::failure_detector::FailureDetector).
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StallWatchdog {
    counted_until: Time,
    stall_duration: Duration,
}

impl StallWatchdog {
    pub fn new(now: Time) -> Self {
        Self { counted_until: now, stall_duration: Duration::ZERO }
    }

    pub fn get_stall_duration(&self) -> Duration {
        self.stall_duration
    }

    /// Counts up to `heard_time`. A whole outage counts as one heartbeat, so that rare ones cannot hide a stall for good.
    pub fn record_heard_time(&mut self, heard_time: Time) {
        let step = heard_time - self.counted_until;
        self.stall_duration += if step <= MAX_HEALTHY_AGE { step } else { RANK_HEARTBEAT_INTERVAL };
        self.counted_until = self.counted_until.max(heard_time);
    }

    /// Forgets the time before `progress_time`.
    pub fn record_progress(&mut self, progress_time: Time) {
        self.stall_duration = self.stall_duration.min(self.counted_until - progress_time);
        self.counted_until = self.counted_until.max(progress_time);
    }
}

/// When a stall of a whole link has ended, as far as this rank knows.
#[derive(Clone, Copy)]
pub(crate) struct StallEnd {
    earliest_time: Time,
    latest_time: Time,
}

impl StallEnd {
    /// A full-size probe has passed at `progress_time`. If this rank has had no status since `outage_start`, that may be the
    /// last probe of a gap whose acknowledgments all precede it.
    pub fn new(progress_time: Time, outage_start: Option<Time>) -> Self {
        Self {
            earliest_time: outage_start.map_or(progress_time, |time| time.min(progress_time)),
            latest_time: progress_time,
        }
    }
}

/// What a pair needs next on one lane.
#[derive(Clone, Copy)]
pub(crate) enum Waiting {
    /// No relay reaches the peer, or no connection to a relay carries the frames of this lane.
    Path,
    /// A grant, or room in the control window. All its earlier frames have their acknowledgments.
    Turn,
    /// The acknowledgment of a frame that is in flight or has timed out.
    Acknowledgment,
}

/// The watchdog of one lane of a pair, since its last acknowledgment. Waiting for a link that serves other pairs is no stall.
pub(crate) struct LaneWatchdog {
    lane: Lane,
    watchdog: StallWatchdog,
    /// The timeouts that do not count toward `CONCLUSIVE_FAILURE_COUNT`.
    explained_failure_count: u32,
    /// The stall's duration when the pair last had a path.
    routed_duration: Duration,
    /// The last result of `poll_relay_request`.
    requested_relay_count: u32,
}

impl LaneWatchdog {
    pub fn new(now: Time, lane: Lane) -> Self {
        Self {
            lane,
            watchdog: StallWatchdog::new(now),
            explained_failure_count: 0,
            routed_duration: Duration::ZERO,
            requested_relay_count: 0,
        }
    }

    /// Returns the number of relays that the receiver should add to its subset, each time that the stall raises it.
    pub fn poll_relay_request(&mut self, stall_timeout: Duration) -> Option<u32> {
        let interval = (stall_timeout / RELAY_REQUEST_COUNT).min(MAX_RELAY_REQUEST_INTERVAL);
        let relay_count = self.watchdog.get_stall_duration().div_duration_f64(interval) as u32;
        (relay_count > std::mem::replace(&mut self.requested_relay_count, relay_count)).then_some(relay_count)
    }

    /// Forgets the time before `end_time`, at which a stall of the whole link has ended, once any pair has had an acknowledgment
    /// since. The gap before the next stall may be too short for a turn of each pair.
    pub fn record_link_stall_end(&mut self, end_time: StallEnd, progress: &SiteProgress) {
        if progress.get_acknowledgment_time(self.lane) >= Some(end_time.earliest_time) {
            self.watchdog.record_progress(end_time.latest_time);
        }
    }

    /// Counts up to `heard_time`, and returns whether the pair has been stalled for `stall_timeout`. It has had
    /// `failure_count` timeouts since its last acknowledgment.
    pub fn detect_stall(
        &mut self,
        (now, heard_time): (Time, Time),
        (waiting, failure_count): (Waiting, u32),
        progress: &SiteProgress,
        stall_timeout: Duration,
    ) -> bool {
        self.watchdog.record_heard_time(heard_time);
        let acknowledgment_time = progress.get_acknowledgment_time(self.lane);
        if let (Waiting::Turn, Some(time)) = (waiting, acknowledgment_time) {
            self.watchdog.record_progress(time);
        }
        // A pair may have waited for its turn during most of the time, so that alone shows no failure.
        let (duration, tolerated_duration) = (self.watchdog.get_stall_duration(), stall_timeout / 2);
        if duration < tolerated_duration || progress.is_overflowing(now) {
            self.explained_failure_count = failure_count;
        }
        if !matches!(waiting, Waiting::Path) {
            self.routed_duration = duration;
        }
        duration >= stall_timeout
            && (failure_count >= self.explained_failure_count + CONCLUSIVE_FAILURE_COUNT
                || duration >= self.routed_duration + tolerated_duration
                || acknowledgment_time.is_none_or(|time| now - time >= stall_timeout))
    }
}

/// The payload that awaits an acknowledgment at one check of all pairs. It only informs operators.
#[derive(Default)]
pub(crate) struct AcknowledgmentWaits {
    /// By destination site, the start of the longest wait, and its peer.
    starts: BTreeMap<usize, (Time, u32)>,
}

impl AcknowledgmentWaits {
    pub fn get_start_time(&self, site: usize) -> Option<Time> {
        self.starts.get(&site).map(|(start_time, _)| *start_time)
    }

    pub fn record_wait(&mut self, site: usize, peer: u32, start_time: Time) {
        let start = self.starts.entry(site).or_insert((start_time, peer));
        *start = (start_time, peer).min(*start);
    }

    /// Returns the peer and the duration of each site's longest wait, unless it is short.
    pub fn iter_reports(&self, now: Time) -> impl Iterator<Item = (u32, Duration)> {
        let waits = self.starts.values().map(move |(start_time, peer)| (*peer, now - *start_time));
        waits.filter(|(_, duration)| *duration >= MIN_REPORTED_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::hop::LinkReport;

    fn create_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    /// Returns the first second in which a pair that has `failure_count` timeouts by then is stalled, for a timeout of 8 s.
    fn find_stall_second(failure_count: fn(u32) -> u32, report: LinkReport) -> Option<u32> {
        let (mut watchdog, mut progress) = (LaneWatchdog::new(Time(0), Lane::Control), SiteProgress::default());
        (1..100).find(|second| {
            let now = create_time(1000 * u64::from(*second));
            progress.record_report(now, &report);
            let waiting = (Waiting::Acknowledgment, failure_count(*second));
            watchdog.detect_stall((now, now), waiting, &progress, Duration::from_secs(8))
        })
    }

    #[test]
    fn pair_is_stalled_beside_progress_only_after_timeouts_that_no_overflow_explains() {
        let progress = LinkReport { acknowledgment_ages: [Some(Duration::ZERO); 2], ..LinkReport::default() };
        let overflow_age = Some(Duration::ZERO);
        assert_eq!(find_stall_second(|second| second, progress), Some(8));
        assert_eq!(find_stall_second(|second| second / 10, progress), Some(50));
        assert_eq!(find_stall_second(|second| 10 * second.min(3), progress), None);
        assert_eq!(find_stall_second(|second| second, LinkReport { overflow_age, ..progress }), None);
        assert_eq!(find_stall_second(|_| 1, LinkReport { overflow_age, ..LinkReport::default() }), Some(8));
    }

    /// Correct: second 8. Here timeouts come at the longest interval, 3/16 of the stall's timeout.
    #[test]
    fn known_issue_stall_of_one_pair_with_long_resend_timeouts_is_reported_late() {
        let progress = LinkReport { acknowledgment_ages: [Some(Duration::ZERO); 2], ..LinkReport::default() };
        assert_eq!(find_stall_second(|second| second * 2 / 3, progress), Some(11));
    }

    #[test]
    fn end_of_a_link_stall_restarts_a_pair_only_after_a_later_acknowledgment_on_its_lane() {
        let measure_stall = |acknowledgment_milliseconds, lane| {
            let (mut pair, mut progress) = (LaneWatchdog::new(Time(0), Lane::Bulk), SiteProgress::default());
            (1..=10).for_each(|second| pair.watchdog.record_heard_time(create_time(1000 * second)));
            progress.record_acknowledgment(create_time(acknowledgment_milliseconds), lane);
            pair.record_link_stall_end(StallEnd::new(create_time(8000), None), &progress);
            pair.watchdog.get_stall_duration().as_secs()
        };
        assert_eq!(measure_stall(8100, Lane::Bulk), 2);
        assert_eq!(measure_stall(7900, Lane::Bulk), 10);
        assert_eq!(measure_stall(8100, Lane::Control), 10);
    }

    #[test]
    fn rank_that_has_missed_a_gap_restarts_its_pairs_after_any_acknowledgment_since_its_outage() {
        let stall_seconds = [7900, 900].map(|acknowledgment_milliseconds| {
            let (mut pair, mut progress) = (LaneWatchdog::new(Time(0), Lane::Bulk), SiteProgress::default());
            (1..=10).for_each(|second| pair.watchdog.record_heard_time(create_time(1000 * second)));
            progress.record_acknowledgment(create_time(acknowledgment_milliseconds), Lane::Bulk);
            pair.record_link_stall_end(StallEnd::new(create_time(8000), Some(create_time(1000))), &progress);
            pair.watchdog.get_stall_duration().as_secs()
        });
        assert_eq!(stall_seconds, [2, 10]);
    }

    #[test]
    fn outage_of_any_length_counts_as_one_heartbeat() {
        let mut watchdog = StallWatchdog::new(create_time(1000));
        [900, 1500, 1400, 2000, 600_000, 600_700]
            .into_iter()
            .for_each(|time| watchdog.record_heard_time(create_time(time)));
        assert_eq!(watchdog.get_stall_duration(), Duration::from_millis(1000 + 500 + 700));
    }

    #[test]
    fn repeated_report_of_old_progress_does_not_restart_the_count() {
        let mut watchdog = StallWatchdog::new(Time(0));
        for index in 1..=100 {
            watchdog.record_heard_time(create_time(500 * index));
            // The clocks drift, so each report dates the same progress a little later.
            watchdog.record_progress(create_time(index));
        }
        assert_eq!(watchdog.get_stall_duration(), Duration::from_millis(49_900));
        watchdog.record_progress(create_time(50_400));
        watchdog.record_heard_time(create_time(50_500));
        assert_eq!(watchdog.get_stall_duration(), Duration::from_millis(100));
    }
}
