//! Finds the extent of a silence with a bounded number of probes. It performs no I/O.
//!
//! A rank that does not answer probes no successor either, so the ranks behind it are not monitored. They form a *silent
//! range*, which has one timeout, and which first extends around the site. Any answer or data from a rank in it ends the range
//! there. So the timeouts of any number of ranks start in time, and probes are needed only to shorten a range.
//!
//! The probes first locate the end of a range, then visit each of its hosts, and then each of its ranks, in turn. At most
//! `MAX_PROBE_COUNT` are outstanding, and a token bucket limits their rate, so late answers cannot multiply them.
//! The ranks of a host and their backup observers can all search one host together. So after its first round, a search has
//! one probe in each [`OverloadAllowance`], and that of a backup observer one in the longest allowance.
//!
//! Ranks are identified by their *distance*, which ascends from this rank's successor around the site.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use farlink_proto::OverloadAllowance;

use super::dial_pacer::{LIMIT_DURATION, MAX_IDLE_ROUND_TRIP};
use super::timeout::Timeout;

/// The number of outstanding probes from which a new one replaces another. The two at the ends of a range are never replaced.
pub(crate) const MAX_PROBE_COUNT: usize = 16;
/// The most new probes in the first round of a range, in a later one, and once half of its timeout has passed without a visit,
/// or all of it.
const FIRST_ROUND_PROBE_COUNT: usize = 3;
const ROUND_PROBE_COUNT: usize = 4;
const URGENT_ROUND_PROBE_COUNT: usize = 8;
/// The capacity of the token bucket, and the time in which it gains a token.
const MAX_TOKEN_COUNT: usize = 48;
const TOKEN_INTERVAL: Duration = Duration::from_millis(500);
/// The age at which an unanswered probe starts a search while answers are timely and the bucket is nearly full, and otherwise.
const MIN_SEARCH_DELAY: Duration = Duration::from_millis(100);
const MAX_SEARCH_DELAY: Duration = Duration::from_millis(500);
/// The same while answers are late and the network has a long queue, which further probes would sustain.
const CONGESTED_SEARCH_DELAY: Duration = Duration::from_secs(4);
/// The time by which a delayed search names its successor later.
pub(crate) const EXTRA_SEARCH_DELAY: Duration = MAX_SEARCH_DELAY.saturating_sub(MIN_SEARCH_DELAY);
const MIN_DELAY_TOKEN_COUNT: usize = 36;
/// The time by which the timeout of a range follows that of its first rank. A `QuorumCheck` relies on it.
const RANGE_DELAY: Duration = Duration::from_millis(300);
/// The passes that visit each host of a range, and then each rank.
const FULL_PASS_COUNT: u32 = 2;

/// An unanswered probe.
pub(crate) struct Probe {
    pub timeout: Timeout,
    send_time: Instant,
    /// The time of the probe, or of later data from the rank, which then monitors its successors by itself.
    start_time: Instant,
}

/// Consecutive ranks, none of which has been heard since `start_time`. The first live one always has a probe.
#[derive(Clone)]
pub(crate) struct SilentRange {
    pub distances: Range<u32>,
    pub expiry: Instant,
    start_time: Instant,
    /// The distance at which the current pass continues, and the number of complete ones.
    cursor: u32,
    pass_count: u32,
    /// Whether the passes have begun anew at `expiry`, to find the ranks that have returned since their visit.
    has_final_passes: bool,
    /// Whether it has begun at another rank than the successor, so that another rank searches it too.
    is_backup: bool,
}

impl SilentRange {
    fn restart_passes(&mut self) {
        (self.cursor, self.pass_count) = (self.distances.start, 0);
    }
}

/// Where the hosts of a site begin. Both lists are sorted distances, and empty while contacts are missing.
#[derive(Default)]
pub(crate) struct Placement {
    /// The ranks whose predecessor is on another host.
    pub host_starts: Vec<u32>,
    pub own_host_ranks: Vec<u32>,
}

/// The probes that a round has started, and those that it has abandoned for them.
#[derive(Default)]
pub(crate) struct SearchRound {
    pub started: Vec<u32>,
    pub replaced: Vec<u32>,
}

/// The unanswered probes of one monitor, and the ranges behind them.
pub(crate) struct Search {
    pub probes: BTreeMap<u32, Probe>,
    /// Disjoint, and in the order in which they get their next probes.
    pub ranges: Vec<SilentRange>,
    pub placement: Placement,
    site_size: u32,
    failure_timeout: Duration,
    /// The time at which the token bucket is full.
    refill_time: Instant,
    /// The last time that a token was taken.
    token_time: Instant,
    /// The time until which `CONGESTED_SEARCH_DELAY` applies.
    congestion_end_time: Instant,
    /// Whether the last answer took `MIN_SEARCH_DELAY` or longer.
    pub has_late_answer: bool,
    pub overload: OverloadAllowance<Instant>,
}

impl Search {
    pub(crate) fn new(site_size: u32, failure_timeout: Duration, now: Instant) -> Self {
        let (probes, ranges, placement) = Default::default();
        // The ranks of a site start at different times, so the bucket is empty at first.
        let refill_time = now + TOKEN_INTERVAL * MAX_TOKEN_COUNT as u32;
        Self {
            probes,
            ranges,
            placement,
            site_size,
            failure_timeout,
            refill_time,
            token_time: now,
            congestion_end_time: now,
            has_late_answer: true,
            overload: OverloadAllowance::new(failure_timeout),
        }
    }

    /// Records a probe whose timeout starts at `timeout_start`, unless one is outstanding. Returns whether it is new.
    pub(crate) fn add_probe(&mut self, distance: u32, now: Instant, timeout_start: Instant) -> bool {
        let (is_new, timeout) =
            (!self.probes.contains_key(&distance), Timeout::new(timeout_start + self.failure_timeout));
        self.probes.entry(distance).or_insert(Probe { timeout, send_time: now, start_time: now });
        is_new
    }

    pub(crate) fn find_range(&self, distance: u32) -> Option<&SilentRange> {
        self.ranges.iter().find(|range| range.distances.contains(&distance))
    }

    /// Returns whether a search starts only after `MAX_SEARCH_DELAY`.
    pub(crate) fn is_delayed(&self, now: Instant) -> bool {
        self.has_late_answer || self.count_tokens(now) < MIN_DELAY_TOKEN_COUNT
    }

    /// Returns whether `probe` has been unanswered for long enough to start a search.
    pub(crate) fn is_overdue(&self, probe: &Probe, now: Instant) -> bool {
        let delay = if self.is_delayed(now) { MAX_SEARCH_DELAY } else { MIN_SEARCH_DELAY };
        now >= probe.start_time
            + if self.has_late_answer && now < self.congestion_end_time { CONGESTED_SEARCH_DELAY } else { delay }
    }

    /// Returns whether the backup observers must be told of the probe at `distance`. On an overloaded host, every rank
    /// would do so for an answer that is as late as its earlier ones.
    pub(crate) fn needs_observers(&self, distance: u32, now: Instant) -> bool {
        let allowance = self.overload.get_duration(now);
        let is_late = |probe: &Probe| allowance <= MAX_SEARCH_DELAY || now >= probe.start_time + allowance;
        self.probes.get(&distance).is_some_and(is_late)
    }

    /// Records the kernel's estimate for a socket whose last TCP acknowledgment arrived at `time`.
    pub(crate) fn record_round_trip(&mut self, round_trip: Duration, time: Instant) {
        if round_trip > MAX_IDLE_ROUND_TRIP {
            self.congestion_end_time = self.congestion_end_time.max(time + LIMIT_DURATION);
        }
    }

    pub(crate) fn take_tokens(&mut self, count: usize, now: Instant) {
        let count = count.min(self.count_tokens(now));
        self.token_time = now;
        self.refill_time = self.refill_time.max(now) + TOKEN_INTERVAL * count as u32;
    }

    /// Records an answer that has arrived after the round at `round_time`.
    pub(crate) fn record_answer(&mut self, distance: u32, round_time: Instant) {
        if let Some(probe) = self.probes.remove(&distance) {
            self.has_late_answer = round_time >= probe.send_time + MIN_SEARCH_DELAY;
            self.overload.record_delay(round_time, round_time.saturating_duration_since(probe.send_time));
        }
        self.record_activity(distance, round_time);
    }

    /// Ends the range of a rank that has run at `time`. From the next probed rank on, the rest stays silent.
    pub(crate) fn record_activity(&mut self, distance: u32, time: Instant) {
        self.probes.entry(distance).and_modify(|probe| probe.start_time = probe.start_time.max(time));
        let is_ended = |range: &SilentRange| range.distances.contains(&distance) && time >= range.start_time;
        let Some(index) = self.ranges.iter().position(is_ended) else { return };
        // Other ranks may have returned with this one.
        self.ranges[index].restart_passes();
        let range = self.ranges[index].clone();
        if let Some((&start, probe)) = self.probes.range(distance + 1..range.distances.end).next() {
            let expiry = range.expiry.max(probe.timeout.expiry);
            self.ranges.push(SilentRange { distances: start..range.distances.end, expiry, ..range });
        }
        self.ranges[index].distances.end = distance;
        self.ranges.retain(|range| !range.distances.is_empty());
    }

    /// Extends the timeouts of the ranges by a stall of this rank: wholly while their hosts have not been visited.
    pub(crate) fn exclude_stall(&mut self, stall: &Range<Instant>) {
        for range in &mut self.ranges {
            let start = if range.pass_count == 0 { stall.start } else { stall.start.max(range.expiry) };
            range.expiry += stall.end.saturating_duration_since(start);
        }
    }

    /// Makes each range wait for those of its probes that congestion has postponed.
    pub(crate) fn postpone_ranges(&mut self) {
        for range in &mut self.ranges {
            let timeouts = self.probes.range(range.distances.clone()).map(|(_, probe)| &probe.timeout);
            let expiries = timeouts.filter(|timeout| !timeout.postponement.is_zero()).map(|timeout| timeout.expiry);
            range.expiry = expiries.fold(range.expiry, Instant::max);
        }
    }

    /// Gives overdue probes a range, unless they are in one: that of the `successor`, and one other if it has tokens.
    pub(crate) fn start_ranges(&mut self, now: Instant, successor: Option<u32>) {
        let mut has_tokens = self.count_tokens(now) >= FIRST_ROUND_PROBE_COUNT;
        for (&start, probe) in &self.probes {
            let needs_range = self.is_overdue(probe, now) && self.find_range(start).is_none();
            if !needs_range || !(successor == Some(start) || std::mem::take(&mut has_tokens)) {
                continue;
            }
            let later_starts = self.ranges.iter().map(|range| range.distances.start).filter(|other| *other > start);
            let distances = start..later_starts.min().unwrap_or(self.site_size);
            // A stall, congestion or a lack of tokens can delay the search beyond `MAX_SEARCH_DELAY`.
            let min_expiry = now + self.failure_timeout + RANGE_DELAY - MAX_SEARCH_DELAY;
            let expiry = min_expiry.max(probe.timeout.expiry + RANGE_DELAY);
            self.ranges.push(SilentRange {
                distances,
                expiry,
                start_time: now,
                cursor: start,
                pass_count: 0,
                has_final_passes: false,
                is_backup: successor != Some(start),
            });
        }
    }

    /// Starts the probes that the limits allow. Only distances for which `is_live` holds are probed.
    pub(crate) fn run_round(&mut self, now: Instant, is_live: impl Fn(u32) -> bool) -> SearchRound {
        let mut round = SearchRound::default();
        for index in 0..self.ranges.len() {
            let range = &mut self.ranges[index];
            if now >= range.expiry && !std::mem::replace(&mut range.has_final_passes, true) {
                range.restart_passes();
            }
            let distances = &mut range.distances;
            let start = distances.clone().find(|distance| is_live(*distance)).unwrap_or(distances.end);
            // A failure is no false alarm, and the next ranks may have exited too, so their probes need no tokens.
            let has_failure = std::mem::replace(&mut distances.start, start) != start;
            let free_count = if has_failure { MAX_PROBE_COUNT.saturating_sub(self.probes.len()) } else { 0 };
            for distance in distances.clone().filter(|distance| is_live(*distance)).take(free_count.max(1)) {
                round.started.extend(self.add_probe(distance, now, now).then_some(distance));
            }
        }
        self.ranges.retain(|range| !range.distances.is_empty());
        let mut served_count = 0;
        for index in 0..self.ranges.len() {
            let probe_count = self.count_permitted_probes(&self.ranges[index], now, round.started.len());
            if probe_count == 0 {
                continue;
            }
            served_count = index + 1;
            for distance in self.select_probes(index, probe_count, now, &is_live) {
                round.replaced.extend(self.remove_replaceable_probe(now));
                self.add_probe(distance, now, now);
                self.take_tokens(1, now);
                round.started.push(distance);
            }
        }
        self.ranges.rotate_left(served_count);
        round
    }

    fn count_tokens(&self, now: Instant) -> usize {
        let deficit = self.refill_time.saturating_duration_since(now).as_nanos().div_ceil(TOKEN_INTERVAL.as_nanos());
        MAX_TOKEN_COUNT.saturating_sub(deficit as usize)
    }

    fn count_permitted_probes(&self, range: &SilentRange, now: Instant, started_count: usize) -> usize {
        let (is_visited, token_count) = (range.pass_count >= FULL_PASS_COUNT, self.count_tokens(now));
        let pause = if range.is_backup { self.overload.get_max_duration() } else { self.overload.get_duration(now) };
        if now == range.start_time {
            FIRST_ROUND_PROBE_COUNT
        } else if now >= range.expiry || (!is_visited && now + self.failure_timeout / 2 >= range.expiry) {
            URGENT_ROUND_PROBE_COUNT.saturating_sub(started_count)
        } else if pause > TOKEN_INTERVAL {
            usize::from(now >= self.token_time.max(range.start_time) + pause).min(token_count)
        } else if is_visited {
            usize::from(token_count == MAX_TOKEN_COUNT)
        } else if self.probes.range(range.distances.clone()).any(|(_, probe)| self.is_overdue(probe, now)) {
            // While answers are late, a burst would make them later.
            let max_count = if self.has_late_answer {
                usize::from(now >= self.token_time + TOKEN_INTERVAL)
            } else {
                ROUND_PROBE_COUNT
            };
            max_count.saturating_sub(started_count).min(token_count)
        } else {
            0
        }
    }

    /// Returns up to `count` distances without a probe in the range at `index`.
    fn select_probes(&mut self, index: usize, count: usize, now: Instant, is_live: impl Fn(u32) -> bool) -> Vec<u32> {
        let (range, probes, placement) = (&mut self.ranges[index], &self.probes, &self.placement);
        let Range { start, end } = range.distances;
        let last_probe = *probes.range(start..end).next_back().expect("the first rank has a probe").0;
        let mut selection = Vec::new();
        if now == range.start_time {
            // The usual silences are those of one rank, of one host, and of all other hosts.
            selection.extend((start + 1..end).find(|distance| is_live(*distance)));
            for distances in [&placement.host_starts, &placement.own_host_ranks] {
                selection.extend(select_slice(distances, start + 1..end).iter().find(|distance| is_live(**distance)));
            }
            selection.sort_unstable();
            selection.dedup();
            selection.retain(|distance| !probes.contains_key(distance));
            return selection;
        }
        if let Some(next) = (last_probe + 1..end).find(|distance| is_live(*distance)) {
            let mut candidates = select_slice(&placement.host_starts, next..end).to_vec();
            candidates.retain(|distance| is_live(*distance));
            let mut silent_count = select_slice(&placement.host_starts, start..next).len();
            if candidates.is_empty() {
                candidates.extend((next..end).filter(|distance| is_live(*distance)));
                silent_count = (next - start) as usize;
            }
            let stride = candidates.len().div_ceil(count + 1).min(silent_count).max(1);
            return candidates.into_iter().skip(stride - 1).step_by(stride).take(count).collect();
        }
        for _ in 0..FULL_PASS_COUNT {
            let remainder = range.cursor.clamp(start, end)..end;
            let is_candidate = |distance: &u32| is_live(*distance) && !probes.contains_key(distance);
            match range.pass_count.is_multiple_of(FULL_PASS_COUNT) {
                true => selection.extend(
                    select_slice(&placement.host_starts, remainder).iter().copied().filter(is_candidate).take(count),
                ),
                false => selection.extend(remainder.filter(is_candidate).take(count)),
            }
            if let Some(last) = selection.last() {
                range.cursor = last + 1;
                break;
            }
            (range.cursor, range.pass_count) = (start, range.pass_count.saturating_add(1));
        }
        selection
    }

    /// Makes room for a probe. The first rank of a host keeps its own timeout as long as half of the probes can rotate.
    fn remove_replaceable_probe(&mut self, now: Instant) -> Option<u32> {
        if self.probes.len() < MAX_PROBE_COUNT {
            return None;
        }
        let mut candidates = Vec::new();
        for range in &self.ranges {
            let mut probes = self.probes.range(range.distances.start + 1..range.distances.end);
            probes.next_back();
            candidates.extend(probes.map(|(distance, probe)| (probe.start_time, *distance)));
        }
        let is_host_start = |distance: &u32| self.placement.host_starts.binary_search(distance).is_ok();
        let keeps_hosts =
            candidates.iter().filter(|(_, distance)| is_host_start(distance)).count() <= MAX_PROBE_COUNT / 2;
        let get_order =
            |&(time, distance): &(Instant, u32)| (time == now, keeps_hosts && is_host_start(&distance), time);
        let (_, distance) = candidates.into_iter().min_by_key(get_order)?;
        self.probes.remove(&distance).map(|_| distance)
    }
}

/// Returns the part of the sorted `distances` within `bounds`.
fn select_slice(distances: &[u32], bounds: Range<u32>) -> &[u32] {
    let [start, end] = [bounds.start, bounds.end].map(|bound| distances.partition_point(|distance| *distance < bound));
    &distances[start..end]
}
