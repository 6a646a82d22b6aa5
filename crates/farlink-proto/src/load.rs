//! How long to wait for a relay or a forwarder that may merely be busy.
//!
//! Resends and new connections make it busier. At a large site they can exceed what it serves, and the overload then
//! outlasts its cause.

use std::time::Duration;

use farlink_config::Job;

/// From this `failure_timeout` on there is time to wait.
const LONG_FAILURE_TIMEOUT: Duration = Duration::from_secs(8);
/// The time that a relay or a forwarder then has to answer.
pub(crate) const LONG_ANSWER_TIMEOUT: Duration = Duration::from_millis(1400);
/// A relay may be late by this much for each rank of its share of the site, if it has at least that many.
const DELAY_PER_RANK: Duration = Duration::from_micros(100);
const MIN_BUSY_RANK_COUNT: usize = 2048;
/// No allowance exceeds one part in this many of `failure_timeout`.
const TIMEOUT_DIVISOR: u32 = 32;
/// A resend's allowance doubles with each failure up to this many times, and ends after that many failures: a pair
/// must then notice at once that its path works again, before its declared failure is due.
const MAX_DOUBLING_COUNT: u32 = 3;
const MAX_ALLOWED_FAILURE_COUNT: u32 = 8;
/// A frame and its acknowledgment wait for a batch at three hops, each for at most one part in this many of the allowance.
const BATCH_DELAY_DIVISOR: u32 = 16;
const MAX_BATCH_DELAY: Duration = Duration::from_millis(50);

pub(crate) fn is_recovery_urgent(job: &Job) -> bool {
    job.failure_timeout < LONG_FAILURE_TIMEOUT
}

/// Returns what the timeouts for a relay of `site` add for its load.
pub(crate) fn compute_load_allowance(job: &Job, site: usize) -> Duration {
    let rank_count = job.sites[site].ranks.len() / job.sites[site].relays.len().max(1);
    if rank_count < MIN_BUSY_RANK_COUNT || is_recovery_urgent(job) {
        return Duration::ZERO;
    }
    (DELAY_PER_RANK * rank_count as u32).min(job.failure_timeout / TIMEOUT_DIVISOR)
}

/// Returns how long a frame may wait to share a write between a relay of `site` and a forwarder.
pub(crate) fn compute_batch_delay(job: &Job, site: usize) -> Duration {
    (compute_load_allowance(job, site) / BATCH_DELAY_DIVISOR).min(MAX_BATCH_DELAY)
}

/// Returns what the resend timeout between two `sites` adds after `failure_count` consecutive failures.
pub(crate) fn compute_resend_allowance(job: &Job, sites: [usize; 2], failure_count: u32) -> Duration {
    if failure_count >= MAX_ALLOWED_FAILURE_COUNT {
        return Duration::ZERO;
    }
    let allowance = compute_load_allowance(job, sites[0]).max(compute_load_allowance(job, sites[1]));
    (allowance * (1 << failure_count.min(MAX_DOUBLING_COUNT))).min(job.failure_timeout / TIMEOUT_DIVISOR)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resends_wait_only_for_large_sites_and_for_at_most_a_quarter_of_the_timeout() {
        let mut job = Job::new("test", "unused");
        [("ocean", 480), ("land", 480), ("atmosphere", 61_440)]
            .into_iter()
            .for_each(|(name, count)| job.add_site(name, count));
        for seconds in [8, 60, 600] {
            job.failure_timeout = Duration::from_secs(seconds);
            let sum_allowances =
                |sites| (0..100).map(|count| compute_resend_allowance(&job, sites, count)).sum::<Duration>();
            assert_eq!(sum_allowances([0, 1]), Duration::ZERO);
            assert!((job.failure_timeout / 8..=job.failure_timeout / 4).contains(&sum_allowances([0, 2])));
        }
    }
}
