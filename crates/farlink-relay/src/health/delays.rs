//! Says why the ranks of a run have waited: for the link, for a relay, for a late site or for late ranks.
//!
//! The ranks that are blocked least are those for which the others wait. Parts of the run are in thousandths.

use std::collections::BTreeMap;

use farlink_config::Job;
use farlink_proto::waits::SiteWaits;
use farlink_proto::{RankSet, RateLimit, RelayStatus};
use serde::Serialize;

use super::limit::describe_limit;

/// A cause that explains less of the run is omitted.
const MIN_PART: u32 = 100;
/// Ranks take at least this many milliseconds from one sample to the next.
const SAMPLE_INTERVAL_MILLISECONDS: u64 = 50;

/// What a [`Delay`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DelayCause {
    /// The link's rate, or its outages.
    Link,
    /// The memory, the processors or the streams of relays.
    Relay,
    /// The rate at which ranks read or write.
    RankThroughput,
    /// One site computes while another waits.
    LateSite,
    /// A few ranks compute while the rest of their site waits.
    LateRanks,
    /// Every rank waits for replies.
    RoundTrips,
}

/// One reason for the waits of a run.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Delay {
    /// Its kind.
    pub cause: DelayCause,
    /// The fraction of the run for which it has applied.
    pub fraction: f64,
    /// A sentence that names the link, the relays, the site or the ranks.
    pub message: String,
}

fn format_part(part: u32) -> String {
    format!("{:.0}%", f64::from(part) / 10.0)
}

fn compute_part(milliseconds: u64, total_milliseconds: u64) -> u32 {
    (milliseconds.saturating_mul(1000) / total_milliseconds.max(1)).min(1000) as u32
}

/// Returns the reasons for the waits of `sites`, the most important first. `statuses` only add details to a remedy.
pub fn explain_delays(job: &Job, sites: &[SiteWaits], statuses: &[&RelayStatus]) -> Vec<Delay> {
    let elapsed_milliseconds = sites.iter().map(|site| site.time).max().unwrap_or(0).max(1);
    let sample_interval =
        sites.iter().map(|site| site.sample_interval_milliseconds).fold(SAMPLE_INTERVAL_MILLISECONDS, u64::max);
    // Three standard deviations of the difference of two sampled parts.
    let sampling_error = 2000.0 * (sample_interval as f64 / elapsed_milliseconds as f64).sqrt();
    let mut analysis = Analysis { job, min_part: MIN_PART.max(sampling_error as u32), delays: Vec::new() };
    let mut link_parts = BTreeMap::new();
    for source in sites {
        for destination in (0..job.sites.len()).filter(|site| *site != source.site) {
            link_parts.insert([source.site, destination], analysis.explain_link(source, destination, statuses));
        }
        analysis.find_late_ranks(source);
    }
    if sites.len() == job.sites.len() {
        sites.iter().for_each(|site| analysis.find_late_site(site, sites, &link_parts));
        analysis.find_round_trips(sites, link_parts.into_values().max().unwrap_or(0), elapsed_milliseconds);
    }
    analysis.delays.sort_by(|first, second| second.fraction.total_cmp(&first.fraction));
    analysis.delays
}

struct Analysis<'a> {
    job: &'a Job,
    min_part: u32,
    delays: Vec<Delay>,
}

impl Analysis<'_> {
    fn add_delay(&mut self, cause: DelayCause, part: u32, message: String) {
        if part >= self.min_part {
            self.delays.push(Delay { cause, fraction: f64::from(part) / 1000.0, message });
        }
    }

    /// Returns the part of the run in which data from `source` could not pass to `destination` at once.
    fn explain_link(&mut self, source: &SiteWaits, destination: usize, statuses: &[&RelayStatus]) -> u32 {
        let job = self.job;
        let all_links = || source.links.iter().filter(|([_, site], _)| *site == destination);
        // A relay that has restarted has sampled only the end of the run.
        let max_sampled = all_links().map(|(_, times)| times.sampled_milliseconds).max().unwrap_or(0);
        let links = || all_links().filter(|(_, times)| times.sampled_milliseconds >= max_sampled / 2);
        let outage = links()
            .map(|(_, times)| compute_part(times.outage_milliseconds, times.sampled_milliseconds))
            .min()
            .unwrap_or(0);
        let backlog = links()
            .map(|(_, times)| compute_part(times.backlog_milliseconds, times.sampled_milliseconds))
            .max()
            .unwrap_or(0);
        let direction = format!("from {} to {}", job.sites[source.site].name, job.sites[destination].name);
        let message = format!("the link {direction} was down for {} of the run", format_part(outage));
        self.add_delay(DelayCause::Link, outage, message);

        let mut limit_times = BTreeMap::<_, u128>::new();
        for (limit, milliseconds) in links().flat_map(|(_, times)| &times.limit_milliseconds) {
            *limit_times.entry(*limit).or_default() += u128::from(*milliseconds);
        }
        let backlog_time: u128 = links().map(|(_, times)| u128::from(times.backlog_milliseconds)).sum();
        let is_limited = 2 * limit_times.values().sum::<u128>() > backlog_time;
        let limit = limit_times.into_iter().max_by_key(|(_, time)| *time).filter(|_| is_limited).map(|entry| entry.0);
        let description = limit.map_or("the capacity of the link".to_owned(), |limit| {
            let limited = links().filter(|(_, times)| times.limit_milliseconds.contains_key(&limit));
            let names = Vec::from_iter(limited.filter_map(|([relay, _], _)| Some(&*job.relays.get(*relay)?.name)));
            format!(
                "{}, as seen by {}",
                describe_limit(job, [source.site, destination], limit, statuses),
                names.join(", ")
            )
        });
        let cause = match limit {
            None | Some(RateLimit::MaxRate) => DelayCause::Link,
            Some(RateLimit::Senders | RateLimit::Receivers) => DelayCause::RankThroughput,
            Some(_) => DelayCause::Relay,
        };
        let message =
            format!("data {direction} was queued for {} of the run, limited by {description}", format_part(backlog));
        self.add_delay(cause, backlog, message);
        outage + backlog
    }

    fn find_late_ranks(&mut self, site: &SiteWaits) {
        let Some(median) = site.find_median_blocked_part() else { return };
        let is_late = |(part, _): &&(u32, u32)| median.saturating_sub(*part) >= self.min_part;
        let late = Vec::from_iter(site.least_blocked_ranks.iter().filter(is_late));
        let Some(((least_part, _), (greatest_part, _))) = late.first().copied().zip(late.last().copied()) else {
            return;
        };
        let ranks = late.iter().map(|(_, rank)| *rank).collect::<RankSet>().describe_by_site(self.job);
        let others = if late.len() == site.least_blocked_ranks.len() { ", and possibly others" } else { "" };
        let message = format!(
            "late ranks: {ranks}{others}, blocked for at most {} of the run, against {} for a typical rank of that site",
            format_part(*greatest_part),
            format_part(median)
        );
        self.add_delay(DelayCause::LateRanks, median - least_part, message);
    }

    /// A site that only receives also waits for the transfer, so `link_parts` is no lateness of the sender.
    fn find_late_site(&mut self, site: &SiteWaits, sites: &[SiteWaits], link_parts: &BTreeMap<[usize; 2], u32>) {
        let Some(own_part) = site.find_median_blocked_part() else { return };
        let medians = || sites.iter().filter_map(|other| Some((other.find_median_blocked_part()?, other.site)));
        let Some((other_part, other)) = medians().max().filter(|_| medians().all(|(part, _)| part >= own_part)) else {
            return;
        };
        let message = format!(
            "late site: {}, whose typical rank was blocked for {} of the run, against {} at {}",
            self.job.sites[site.site].name,
            format_part(own_part),
            format_part(other_part),
            self.job.sites[other].name
        );
        let transfer_part = link_parts.get(&[site.site, other]).map_or(0, |part| part.saturating_sub(own_part));
        self.add_delay(DelayCause::LateSite, (other_part - own_part).saturating_sub(transfer_part), message);
    }

    /// Explains the time for which even the least blocked rank has waited, beyond the `link_part`. The time since the last
    /// message, as in a deadlock, is no wait for a reply.
    fn find_round_trips(&mut self, sites: &[SiteWaits], link_part: u32, elapsed_milliseconds: u64) {
        let least_part = sites.iter().map(|site| site.least_blocked_ranks.first().map_or(0, |(part, _)| *part)).min();
        let message_time = sites.iter().filter_map(|site| site.message_time).max().unwrap_or(0);
        let silent_part = compute_part(elapsed_milliseconds.saturating_sub(message_time), elapsed_milliseconds);
        let part = least_part.unwrap_or(0).saturating_sub(link_part + silent_part);
        let mut message = format!(
            "every rank was blocked for {} of the run with no data queued, for the link's latency or because ranks \
             take turns",
            format_part(part)
        );
        let longest = sites.iter().flat_map(|site| &site.functions).max_by_key(|(_, total)| total.microseconds);
        if let Some((function, total)) = longest {
            let seconds = total.microseconds as f64 / 1e6;
            message += &format!("; {function} waited longest, {seconds:.1} s in {} calls", total.call_count);
        }
        self.add_delay(DelayCause::RoundTrips, part, message);
    }
}

#[cfg(test)]
mod tests {
    use farlink_proto::waits::LinkTimes;

    use super::*;

    /// Returns the delays of a run of 100 s, in which the ranks of each site were blocked for `parts`.
    fn explain_run(parts: [[u32; 3]; 2], outward: LinkTimes) -> Vec<(DelayCause, String)> {
        explain_sampled_run(parts, outward, SAMPLE_INTERVAL_MILLISECONDS, 100_000)
    }

    fn explain_sampled_run(
        parts: [[u32; 3]; 2],
        outward: LinkTimes,
        interval: u64,
        time: u64,
    ) -> Vec<(DelayCause, String)> {
        let mut job = Job::new("test", "unused");
        let address = || std::net::SocketAddr::from(([192, 0, 2, 1], 1)).into();
        for name in ["ocean", "atmosphere"] {
            job.add_site(name, 3);
            job.add_relay(format!("{name}-1"), address(), address());
        }
        let mut sites = [0, 1].map(|site| {
            let mut least_blocked_ranks = Vec::from_iter(parts[site].into_iter().zip(3 * site as u32..));
            least_blocked_ranks.sort_unstable();
            let median_blocked_parts = vec![(site, least_blocked_ranks[1].0)];
            let message_time = Some(time);
            SiteWaits { site, time, message_time, median_blocked_parts, least_blocked_ranks, ..SiteWaits::default() }
        });
        sites[1].sample_interval_milliseconds = interval;
        sites[0].links = vec![([0, 1], LinkTimes { sampled_milliseconds: time, ..outward })];
        explain_delays(&job, &sites, &[]).into_iter().map(|delay| (delay.cause, delay.message)).collect()
    }

    #[track_caller]
    fn assert_only_delay(delays: &[(DelayCause, String)], expected_cause: DelayCause, expected_text: &str) {
        let is_expected = matches!(delays, [(cause, text)] if *cause == expected_cause && text.contains(expected_text));
        assert!(is_expected, "{delays:?}");
    }

    #[test]
    fn difference_within_the_error_of_rare_samples_is_no_cause() {
        let explain_run =
            |interval| explain_sampled_run([[150; 3], [150, 0, 150]], LinkTimes::default(), interval, 100_000);
        assert_only_delay(&explain_run(SAMPLE_INTERVAL_MILLISECONDS), DelayCause::LateRanks, "rank 4");
        assert_eq!(explain_run(1000), []);
    }

    /// The run has 40 steps, each with 5 ms in an allreduce.
    #[test]
    fn rank_that_computes_for_100_ms_in_each_step_is_late() {
        let parts = [[1000; 3], [1000, 1000, 48]];
        let delays = explain_sampled_run(parts, LinkTimes::default(), SAMPLE_INTERVAL_MILLISECONDS, 4200);
        assert_only_delay(&delays, DelayCause::LateRanks, "rank 5");
    }

    #[test]
    fn each_cause_is_told_from_the_others() {
        let idle = LinkTimes::default;
        assert_eq!(explain_run([[20, 50, 90], [30, 30, 60]], idle()), []);
        let delays = explain_run([[800, 810, 790], [790, 10, 800]], idle());
        assert_only_delay(&delays, DelayCause::LateRanks, "rank 4");
        let delays = explain_run([[950; 3], [950, 750, 950]], idle());
        assert!(
            delays.iter().map(|(cause, _)| *cause).eq([DelayCause::RoundTrips, DelayCause::LateRanks]),
            "{delays:?}"
        );
        let delays = explain_run([[600, 610, 590], [20, 10, 30]], idle());
        assert_only_delay(&delays, DelayCause::LateSite, "late site: atmosphere");
        assert_only_delay(&explain_run([[950; 3]; 2], idle()), DelayCause::RoundTrips, "95%");

        let outage = LinkTimes { outage_milliseconds: 40_000, ..idle() };
        assert_only_delay(&explain_run([[420; 3]; 2], outage), DelayCause::Link, "was down for 40%");
        let backlog = || LinkTimes { backlog_milliseconds: 70_000, ..idle() };
        for sender_part in [0, 720] {
            let delays = explain_run([[sender_part; 3], [720; 3]], backlog());
            assert_only_delay(&delays, DelayCause::Link, "the capacity of the link");
        }
        let limited = LinkTimes { limit_milliseconds: [(RateLimit::Processors, 60_000)].into(), ..backlog() };
        assert_only_delay(&explain_run([[720; 3]; 2], limited), DelayCause::Relay, "as seen by ocean-1");
    }
}
