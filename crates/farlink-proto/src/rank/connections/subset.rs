//! Which relays a rank of a large site connects to.

use std::cmp::Reverse;
use std::time::Duration;

use super::session::SUSPICION_TIMEOUT;
use super::{Loss, PathCost, RelayConnections};
use crate::load::{LONG_ANSWER_TIMEOUT, compute_load_allowance, is_recovery_urgent};
use crate::rank::identity::Identity;
use crate::rank::membership::failure_detector::MAX_HEALTHY_AGE;
use crate::rank::timers::{Timer, Timers};
use crate::summary::MAX_SUBSETS_PER_RELAY;
use crate::{ConnectError, Lane, Time};

/// The time that a relay has to answer before a further one is tried, and a forwarder before it is bypassed.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// A pair adds a relay after this many timeouts in a row. With a long `failure_timeout` it waits for one more for each
/// of these periods, because timeouts are also the sign of busy relays.
const URGENT_FAILURE_COUNT: u32 = 2;
const FAILURE_COUNT_PERIOD: Duration = Duration::from_secs(8);
const MAX_FAILURE_COUNT: u32 = 16;
/// A further relay is released when it has not been needed for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(5);
/// A rank that uses more relays than this backs off its attempts at all but `EAGER_RELAY_COUNT` of them.
const MAX_EAGER_RELAY_COUNT: usize = 4;
const EAGER_RELAY_COUNT: u32 = 2;
/// The interval of those attempts is this for each relay in use, up to a part of `failure_timeout`.
const BACKOFF_PER_RELAY: Duration = Duration::from_millis(500);
const BACKOFF_DIVISOR: u32 = 16;

/// A rank without any status adds this many relays, and doubles its relays after each part in this many of `failure_timeout`.
const FIRST_OUTAGE_RELAY_COUNT: u32 = 2;
const DOUBLING_DIVISOR: u32 = 150;
/// If that part is shorter than this, the rank adds all relays at once.
const MIN_DOUBLING_INTERVAL: Duration = Duration::from_secs(1);

/// When a relay was added to the subset, and when it was last needed.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection {
    start_time: Time,
    need_time: Time,
}

/// The signs that the relays in use do not serve the join, the contact queries or a sender.
pub(crate) struct JoinNeeds {
    /// The request lifetimes in which every rank has been connected without a commit. Each adds a relay.
    pub stalled_period_count: u32,
    /// Counts like the timeouts of a pair.
    pub failure_count: u32,
    pub added_relay_count: u32,
}

/// Iterates over all relay indexes in the order of a rank's preference. Consecutive ranks have the same first relay.
/// They differ in the distance to the next, so several relays share the load of one that is slow or has failed.
fn iter_relay_order(rank_index: usize, rank_count: usize, relay_count: usize) -> impl Iterator<Item = usize> {
    let is_coprime = |stride: &usize| !(2..=*stride).any(|n| stride.is_multiple_of(n) && relay_count.is_multiple_of(n));
    let strides = || (1..relay_count).filter(is_coprime).take(MAX_SUBSETS_PER_RELAY);
    let (first_index, remainder) = (rank_index * relay_count / rank_count, rank_index * relay_count % rank_count);
    let stride = strides().nth(remainder * strides().count() / rank_count).unwrap_or(1);
    (0..relay_count).map(move |position| (first_index + position * stride) % relay_count)
}

impl RelayConnections {
    pub fn uses_subset(&self) -> bool {
        !self.identity.is_leader() && self.identity.job.has_relay_subsets(self.identity.site)
    }

    /// Returns the first working relay of the subset of `rank`. Consecutive ranks then get their welcomes in order. Through
    /// different relays, every other rank would be heard earlier, and the heard times would have a range for each.
    pub(super) fn select_welcome_relay(&self, now: Time, rank: u32) -> Option<usize> {
        let Identity { job, site, .. } = &self.identity;
        let ranks = job.has_relay_subsets(*site).then_some(&job.sites[*site].ranks)?;
        iter_relay_order((rank - ranks.start) as usize, ranks.len(), self.sessions.len())
            .find(|index| self.compute_path_cost(now, *index, Lane::Control, rank) == Some(PathCost::default()))
    }

    /// During join all ranks start at once, and no declared failure is near. After a stall one may be.
    pub(super) fn get_answer_timeout(&self, now: Time) -> Duration {
        let is_urgent = self.run_id.is_some() && (is_recovery_urgent(&self.identity.job) || self.is_recovering(now));
        self.get_overload_allowance(now).max(if is_urgent { ANSWER_TIMEOUT } else { LONG_ANSWER_TIMEOUT })
    }

    /// Uses relays in the order that starts at this rank's own, until enough of them work. `failure_count` is the
    /// highest of any active pair.
    pub fn select_relays(&mut self, now: Time, failure_count: Option<u32>, needs: JoinNeeds, timers: &mut Timers) {
        let is_urgent = is_recovery_urgent(&self.identity.job);
        let period_count = self.identity.job.failure_timeout.div_duration_f64(FAILURE_COUNT_PERIOD) as u32;
        let failure_count_per_relay = (URGENT_FAILURE_COUNT + period_count).min(MAX_FAILURE_COUNT);
        let added_count = (failure_count.unwrap_or(0).max(needs.failure_count) / failure_count_per_relay)
            .max(needs.added_relay_count);
        let subset_length = self.identity.job.count_relays_per_rank(self.identity.site) as u32;
        let mut missing_count = subset_length.saturating_add(needs.stalled_period_count).saturating_add(added_count);
        // Each relay that is tried in turn would lengthen this rank's outage, which may go on with the loss of the last one.
        let outage_relay_count = self.count_outage_relays(now, timers);
        missing_count = outage_relay_count.unwrap_or(missing_count);

        let overload_allowance = self.get_overload_allowance(now);
        let timeout = if is_urgent { self.get_answer_timeout(now) } else { LONG_ANSWER_TIMEOUT };
        let ranks = &self.identity.get_own_site().ranks;
        for index in iter_relay_order((self.identity.rank - ranks.start) as usize, ranks.len(), self.sessions.len()) {
            let session = &mut self.sessions[index];
            let precedes_outage = outage_relay_count.is_some()
                && session.selection.is_some_and(|selection| selection.start_time <= self.status_time);
            if missing_count > 0 || precedes_outage {
                timers.schedule_timer(Timer::Connections, session.selection.is_none().then_some(now));
                let start_time = session.selection.map_or(now, |selection| selection.start_time);
                session.selection = Some(Selection { start_time, need_time: now });
                // A relay that refuses costs little, and shows that this host is not the cause.
                let is_unanswered = session.get_error().is_none_or(|error| *error == ConnectError::Timeout);
                let is_counted = match &session.status {
                    _ if outage_relay_count.is_some() => !precedes_outage && is_unanswered,
                    Some(status) => {
                        !(status.is_impaired
                            || (is_urgent && session.is_suspected(now))
                            || now < session.quarantine_end)
                    }
                    None if now < start_time.max(session.status_time) + overload_allowance && is_unanswered => true,
                    None => session.get_error().is_none() && now < start_time + timeout,
                };
                missing_count -= u32::from(is_counted);
                let suspicion_time = session
                    .get_dialer(Lane::Control)
                    .silence
                    .get_start_time()
                    .filter(|_| is_urgent)
                    .map(|since| since + SUSPICION_TIMEOUT + Duration::from_millis(1));
                timers.schedule_timer(
                    Timer::Connections,
                    suspicion_time.into_iter().chain([start_time + timeout]).filter(|time| *time > now).min(),
                );
            } else if session
                .selection
                .take_if(|selection| failure_count.is_none() && now - selection.need_time > RELEASE_DELAY)
                .is_some()
            {
                session.reset_session(&mut self.table);
                session.get_dialer(Lane::Control).last_error = None;
                session.forwarding.iter_mut().for_each(|forwarding| forwarding.forget_dial());
                self.losses.push(Loss { relay_index: index, is_closed: false, may_have_lost_frames: false });
            }
        }
        self.update_dial_backoffs(now);
    }

    /// Returns the number of silent relays that this rank may have added since its last status, if that is overdue.
    /// Each costs its host as much as one of the subset, and the host's own overload may be the cause.
    fn count_outage_relays(&self, now: Time, timers: &mut Timers) -> Option<u32> {
        let (Identity { job, site, .. }, overload_allowance) = (&self.identity, self.get_overload_allowance(now));
        let max_age = (MAX_HEALTHY_AGE + 4 * compute_load_allowance(job, *site)).max(overload_allowance);
        let outage_time = self.run_id.map(|_| self.status_time + max_age)?;
        if now < outage_time {
            timers.schedule_timer(Timer::Connections, outage_time);
            return None;
        }
        let interval = job.failure_timeout / DOUBLING_DIVISOR;
        if interval < MIN_DOUBLING_INTERVAL {
            return Some(u32::MAX);
        }
        let interval = interval.max(overload_allowance);
        let doubling_count = (now - outage_time).div_duration_f64(interval) as u32;
        timers.schedule_timer(Timer::Connections, outage_time + interval * (doubling_count + 1));
        Some((2u32.saturating_pow(doubling_count.saturating_add(1)) - 1).saturating_mul(FIRST_OUTAGE_RELAY_COUNT))
    }

    /// Bounds the rate of connection attempts, which would otherwise keep an overloaded node's ranks without an answer.
    /// Each relay's first attempt is not delayed. The relays that answered last keep their rate, and so use a gap between
    /// two outages. All of them do in the second half of `failure_timeout`.
    fn update_dial_backoffs(&mut self, now: Time) {
        let Identity { job, rank, .. } = &self.identity;
        let selected_count = self.sessions.iter().filter(|session| session.selection.is_some()).count();
        let is_failure_near = self.run_id.is_some() && now - self.status_time >= job.failure_timeout / 2;
        if selected_count <= MAX_EAGER_RELAY_COUNT || is_recovery_urgent(job) || is_failure_near {
            return self.sessions.iter_mut().for_each(|session| session.set_dial_backoff(now, None));
        }
        let interval = (BACKOFF_PER_RELAY * selected_count as u32).min(job.failure_timeout / BACKOFF_DIVISOR);
        let ranks = &self.identity.get_own_site().ranks;
        let mut indexes =
            Vec::from_iter(iter_relay_order((rank - ranks.start) as usize, ranks.len(), self.sessions.len()));
        indexes.retain(|index| self.sessions[*index].selection.is_some());
        indexes.sort_by_key(|index| Reverse(self.sessions[*index].status_time));
        for (position, index) in (0..).zip(indexes) {
            self.sessions[index].set_dial_backoff(now, (position >= EAGER_RELAY_COUNT).then_some(interval));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use farlink_config::Job;

    use super::*;
    use crate::Action;
    use crate::rank::api::RankOptions;

    /// Returns the connections of a rank of a running job, whose site has 16 relays.
    fn create_connections(failure_timeout: Duration) -> RelayConnections {
        let mut job = Job { failure_timeout, ..Job::new("test", "unused") };
        job.add_site("ocean", 15_360);
        for index in 0..16 {
            job.add_relay(format!("ocean-{index}"), "192.0.2.1:1".parse().unwrap(), "192.0.2.1:2".parse().unwrap());
        }
        let mut connections = RelayConnections::new(Identity::new(Arc::new(job), 200), &RankOptions::for_test(200));
        connections.begin_run(1);
        connections
    }

    /// Returns the second and the relay of each attempt of a rank that gets no answer for a `failure_timeout` of 120 s.
    fn collect_unanswered_attempts() -> Vec<(u64, usize)> {
        let mut connections = create_connections(Duration::from_mins(2));
        let (mut timers, mut attempts) = (Timers::default(), Vec::new());
        for elapsed in (0..12_000).map(|step| step * Duration::from_millis(10)) {
            let needs = JoinNeeds { stalled_period_count: 0, failure_count: 0, added_relay_count: 0 };
            connections.select_relays(Time(0) + elapsed, None, needs, &mut timers);
            connections.run_timer(Time(0) + elapsed, &mut timers);
            while let Some(action) = connections.poll_action() {
                if let Action::Connect { relay, .. } = action {
                    attempts.push((elapsed.as_secs(), relay));
                }
            }
        }
        attempts
    }

    #[test]
    fn rank_without_any_answer_dials_all_relays_sparingly_until_half_of_the_timeout() {
        let attempts = collect_unanswered_attempts();
        let count_attempts = |seconds: std::ops::Range<u64>, relay| {
            attempts.iter().filter(|attempt| seconds.contains(&attempt.0) && attempt.1 == relay).count()
        };
        assert!((0..16).all(|relay| count_attempts(0..3, relay) > 0 && count_attempts(100..120, relay) > 60));
        let mut early_counts = Vec::from_iter((0..16).map(|relay| count_attempts(0..60, relay)));
        early_counts.sort_unstable();
        assert!(early_counts[13] <= 16 && early_counts[14] > 180, "{early_counts:?}");
    }

    /// Every relay should get an attempt in each 0.5 s, because it may be the only reachable one between two cuts.
    #[test]
    fn known_issue_backoff_makes_no_attempt_in_a_gap_between_two_cuts() {
        let attempts = collect_unanswered_attempts();
        let find_longest_interval = |relay| {
            let seconds = Vec::from_iter(attempts.iter().filter(|attempt| attempt.1 == relay).map(|attempt| attempt.0));
            seconds.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
        };
        let intervals = Vec::from_iter((0..16).map(find_longest_interval));
        assert_eq!(intervals.iter().filter(|seconds| **seconds > 5).count(), 14, "intervals in seconds: {intervals:?}");
    }

    /// Returns the numbers of relays in use and of bypasses in each of 24 s without an answer, under the default
    /// `failure_timeout`. Each timer is `timer_delay` late, and has been so before.
    fn count_reactions(timer_delay: Duration) -> Vec<(usize, u64)> {
        let (mut connections, mut timers) = (create_connections(Duration::from_mins(10)), Timers::default());
        let (step, start) = (Duration::from_millis(100), Time(0) + Duration::from_mins(1));
        connections.status_time = start;
        let run_step = |now: Time| {
            connections.record_timer_delay(now, timer_delay);
            if now >= start {
                let needs = JoinNeeds { stalled_period_count: 0, failure_count: 0, added_relay_count: 0 };
                connections.select_relays(now, None, needs, &mut timers);
                connections.run_timer(now, &mut timers);
            }
            let selected_count = connections.sessions.iter().filter(|session| session.selection.is_some()).count();
            (selected_count, connections.get_bypass_count())
        };
        let counts = Vec::from_iter((0..840).map(|index| Time(0) + index * step).map(run_step));
        counts.into_iter().skip(600).step_by(10).collect()
    }

    #[test]
    fn rank_without_any_status_doubles_its_relays_under_a_long_timeout() {
        let counts = count_reactions(Duration::ZERO);
        assert_eq!([1, 2, 5, 6, 9, 10].map(|second| counts[second].0), [3, 5, 5, 9, 9, 16]);
        assert_eq!(counts[2].1, 3, "a rank that is not late bypasses its forwarder after 1.4 s");
    }

    #[test]
    fn rank_with_late_timers_waits_before_it_adds_relays_or_bypasses_its_forwarder() {
        let counts = count_reactions(Duration::from_secs(1));
        assert_eq!([7, 9, 15, 23].map(|second| counts[second].0), [3, 5, 5, 9]);
        assert_eq!([7, 9].map(|second| counts[second].1), [0, 3]);
    }

    #[test]
    fn every_rank_can_use_every_relay() {
        for (relay_count, rank_index) in (1..13).flat_map(|count| (0..50).map(move |index| (count, index))) {
            let mut order: Vec<_> = iter_relay_order(rank_index, 50, relay_count).collect();
            order.sort_unstable();
            assert!(order.into_iter().eq(0..relay_count));
        }
    }

    #[test]
    fn several_relays_share_the_ranks_of_a_failed_one() {
        let mut rank_counts = [0; 8];
        for rank_index in 0..3200 {
            let working = iter_relay_order(rank_index, 3200, 8).filter(|index| *index != 0);
            working.take(2).for_each(|index| rank_counts[index] += 1);
        }
        assert!(rank_counts[1..].iter().all(|count| (800..=1000).contains(count)), "{rank_counts:?}");
    }
}
