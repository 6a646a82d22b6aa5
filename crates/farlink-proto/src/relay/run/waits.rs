//! A relay's part of `crate::waits`: the reports of one run's ranks, and the views of the other relays.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::Job;

use crate::waits::{ActivityReport, BlockedRanks, DEADLOCK_DURATION, Deadlock, LinkTimes, SiteWaits, select_waits};
use crate::{RankSet, RateLimit, Time};

/// After this time without a report, a rank's wait is unknown.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// The same for the view of another relay.
const VIEW_LIFETIME: Duration = Duration::from_secs(30);
/// The interval of the search for a deadlock, which takes a pass over the ranks.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The interval at which a view is sent while all of its ranks are passive, on fast links and on others.
const FAST_VIEW_INTERVAL: Duration = Duration::from_secs(2);
const SLOW_VIEW_INTERVAL: Duration = Duration::from_secs(20);
/// In bytes per second.
const MIN_FAST_CAPACITY: u64 = 250_000;
/// Ranks in more native collectives than this are not reported as passive.
const MAX_COLLECTIVE_COUNT: usize = 1024;

/// The state of a link at one moment.
pub(crate) struct LinkSample {
    pub site: usize,
    pub is_up: bool,
    /// In bytes per second.
    pub capacity: u64,
    pub has_backlog: bool,
    pub limit: Option<RateLimit>,
}

/// The result of [`RunWaits::run_checks`].
#[derive(Default)]
pub(crate) struct WaitCheck {
    /// Whether the other relays need this relay's view.
    pub is_view_due: bool,
    /// A deadlock that has lasted for `deadlock_timeout`.
    pub deadlock: Option<Deadlock>,
}

#[derive(Default)]
pub(crate) struct RunWaits {
    /// By rank, the last report without its calls, after its time of arrival.
    reports: BTreeMap<u32, (Time, ActivityReport)>,
    report_time: Option<Time>,
    /// The parts of this relay's view that are accumulated: the times and the functions.
    totals: SiteWaits,
    /// By the other site.
    link_times: BTreeMap<usize, LinkTimes>,
    sample_time: Option<Time>,
    /// By relay, its last published view after its time of arrival.
    views: BTreeMap<usize, (Time, SiteWaits)>,
    next_check_time: Time,
    /// When the other relays last got this relay's view, and whether that had passive ranks.
    view_time: Option<Time>,
    has_sent_blocked_ranks: bool,
}

impl RunWaits {
    pub fn record_report(&mut self, now: Time, rank: u32, mut report: ActivityReport) {
        report.limit_size();
        std::mem::take(&mut report.calls).into_iter().for_each(|total| self.totals.add_call_total(rank, total));
        self.totals.time = self.totals.time.max(report.time);
        self.totals.message_time = self.totals.message_time.max(report.message_time);
        self.totals.sample_interval_milliseconds =
            self.totals.sample_interval_milliseconds.max(report.sample_interval_milliseconds);
        self.reports.insert(rank, (now, report));
        self.report_time = Some(now);
    }

    pub fn record_view(&mut self, now: Time, relay: usize, view: SiteWaits) {
        if self.views.get(&relay).is_none_or(|(_, known)| known.time <= view.time) {
            self.views.insert(relay, (now, view));
        }
    }

    fn has_recent_report(&self, now: Time) -> bool {
        self.report_time.is_some_and(|time| now - time < REPORT_LIFETIME)
    }

    /// Returns whether a report has arrived since the other relays last got this relay's view.
    pub fn has_new_report(&self) -> bool {
        self.report_time > self.view_time
    }

    fn iter_recent_reports(&self, now: Time) -> impl Iterator<Item = (u32, &ActivityReport)> {
        let entries = self.reports.iter().filter(move |(_, (time, _))| now - *time < REPORT_LIFETIME);
        entries.map(|(rank, (_, report))| (*rank, report))
    }

    /// Returns the ranks with recent reports, if there are any and all are passive.
    fn find_blocked_ranks(&self, now: Time) -> Option<BlockedRanks> {
        let mut blocked = BlockedRanks { end_time: u64::MAX, ..BlockedRanks::default() };
        let mut collectives = BTreeMap::<_, RankSet>::new();
        for (rank, report) in self.iter_recent_reports(now) {
            let interval = report.passive_interval?;
            blocked.ranks.insert(rank);
            blocked.start_time = blocked.start_time.max(interval.start_time);
            blocked.end_time = blocked.end_time.min(report.time);
            blocked.has_unfinished_rank |= !interval.is_finalizing;
            interval.collective.into_iter().for_each(|call| collectives.entry(call).or_default().insert(rank));
        }
        blocked.collectives = collectives.into_iter().collect();
        (!blocked.ranks.is_empty() && blocked.collectives.len() <= MAX_COLLECTIVE_COUNT).then_some(blocked)
    }

    /// Returns the view of the ranks of `relay`, which is this relay, unless none has ever reported.
    fn create_view(&self, now: Time, job: &Job, relay: usize) -> Option<SiteWaits> {
        self.report_time?;
        let waits = self.iter_recent_reports(now).filter_map(|(rank, report)| Some((rank, report.wait.as_deref()?)));
        let mut view = SiteWaits {
            site: job.relays[relay].site,
            blocked_ranks: Vec::from_iter(self.find_blocked_ranks(now)),
            waits: select_waits(waits.collect()),
            links: self.link_times.iter().map(|(site, times)| ([relay, *site], times.clone())).collect(),
            ..self.totals.clone()
        };
        // A rank that has left this relay has an outdated part.
        let min_time = (view.time - view.time / 10).saturating_sub(REPORT_LIFETIME.as_millis() as u64);
        let parts = self.reports.iter().filter_map(|(rank, (_, report))| {
            let part = (report.blocked_milliseconds.saturating_mul(1000) / report.time.max(1)).min(1000) as u32;
            (report.time >= min_time).then_some((part, *rank))
        });
        view.set_blocked_parts(relay, parts.collect());
        Some(view)
    }

    /// Like `create_view`, for a view that the other relays get now.
    pub fn publish_view(&mut self, now: Time, job: &Job, relay: usize) -> Option<SiteWaits> {
        let view = self.create_view(now, job, relay)?;
        (self.view_time, self.has_sent_blocked_ranks) = (Some(now), !view.blocked_ranks.is_empty());
        self.record_view(now, relay, view.clone());
        Some(view)
    }

    /// Returns what `relay`, which is this relay, knows about each site. Without `needs_new_view`, only the totals of its own
    /// ranks are newer than its last published view.
    pub fn describe_sites(&self, now: Time, job: &Job, relay: usize, needs_new_view: bool) -> Vec<SiteWaits> {
        let own_view = match needs_new_view {
            true => self.create_view(now, job, relay),
            false => self.report_time.map(|_| SiteWaits { site: job.relays[relay].site, ..self.totals.clone() }),
        };
        let stored_views = self.views.iter().filter(|(author, _)| !(needs_new_view && **author == relay));
        let stored_views = stored_views.map(|(_, (time, view))| match now - *time < VIEW_LIFETIME {
            true => view.clone(),
            false => SiteWaits { blocked_ranks: Vec::new(), waits: Vec::new(), ..view.clone() },
        });
        SiteWaits::merge_views(own_view.into_iter().chain(stored_views))
    }

    /// Samples the links, and looks for a deadlock. Call it several times a second.
    pub fn run_checks(
        &mut self,
        now: Time,
        (job, relay): (&Job, usize),
        links: &[LinkSample],
        has_ended: bool,
    ) -> WaitCheck {
        let is_active = self.has_recent_report(now) && !has_ended;
        let previous_time = std::mem::replace(&mut self.sample_time, is_active.then_some(now));
        if let Some(previous_time) = previous_time.filter(|_| is_active) {
            // Both times are truncated, so that the errors of frequent samples do not add up.
            let milliseconds = (now.0 / 1_000_000).saturating_sub(previous_time.0 / 1_000_000);
            links
                .iter()
                .for_each(|link| add_link_sample(self.link_times.entry(link.site).or_default(), link, milliseconds));
        }
        let is_fast = links.iter().all(|link| link.capacity >= MIN_FAST_CAPACITY);
        let interval = if is_fast { FAST_VIEW_INTERVAL } else { SLOW_VIEW_INTERVAL };
        let may_send = self.view_time.is_none_or(|time| now - time >= interval);
        if !is_active {
            // The last view completes the summaries of the other relays.
            let is_first = previous_time.is_some();
            return WaitCheck { is_view_due: self.has_new_report() && (is_first || may_send), deadlock: None };
        }
        if now < self.next_check_time {
            return WaitCheck::default();
        }
        self.next_check_time = now + CHECK_INTERVAL;
        let min_duration = job.deadlock_timeout.map_or(DEADLOCK_DURATION, |timeout| timeout.min(DEADLOCK_DURATION));
        let blocked_milliseconds = self.find_blocked_ranks(now).map(|set| set.end_time.saturating_sub(set.start_time));
        let is_suspected = blocked_milliseconds.is_some_and(|time| Duration::from_millis(time) >= min_duration);
        let find_deadlock =
            |timeout| Deadlock::find_deadlock(job, &self.describe_sites(now, job, relay, true), timeout);
        WaitCheck {
            is_view_due: if is_suspected {
                may_send
            } else {
                self.has_sent_blocked_ranks && blocked_milliseconds.is_none()
            },
            deadlock: job.deadlock_timeout.filter(|_| is_suspected).and_then(find_deadlock),
        }
    }
}

fn add_link_sample(times: &mut LinkTimes, link: &LinkSample, milliseconds: u64) {
    times.sampled_milliseconds += milliseconds;
    if !link.is_up {
        times.outage_milliseconds += milliseconds;
    } else if link.has_backlog {
        times.backlog_milliseconds += milliseconds;
        link.limit.into_iter().for_each(|limit| *times.limit_milliseconds.entry(limit).or_default() += milliseconds);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::waits::{CallTotal, MessageDescription, NativeCollective, PassiveInterval, Wait};

    const SITE_SIZE: u32 = 61_440;
    const CULPRIT: u32 = 100_001;

    /// Two sites with two relays each.
    fn create_job() -> Job {
        let (mut job, address) =
            (Job::new("test", "unused"), || std::net::SocketAddr::from(([192, 0, 2, 1], 1)).into());
        for name in ["ocean", "atmosphere"] {
            job.add_site(name, SITE_SIZE);
            (1..=2).for_each(|number| _ = job.add_relay(format!("{name}-{number}"), address(), address()));
        }
        job
    }

    /// Every rank but `CULPRIT`, which has waited least, is in a native barrier of 128 ranks of its site or in a receive.
    fn create_report(rank: u32) -> ActivityReport {
        let is_in_barrier = !rank.is_multiple_of(128) && rank != CULPRIT;
        let message = MessageDescription { peer: Some(rank), communicator: "x".repeat(500), ..Default::default() };
        let wait = Wait {
            function: if is_in_barrier { "MPI_Barrier" } else { "MPI_Recv" }.to_owned(),
            milliseconds: if rank == CULPRIT { 31_000 } else { 40_000 + u64::from(rank % 1000) },
            operations: vec![message.clone()],
            unmatched_messages: vec![message; if rank == CULPRIT { 100 } else { 0 }],
            unmatched_count: u64::from(rank == CULPRIT),
        };
        let collective = is_in_barrier.then_some(NativeCollective {
            group_id: (rank / 128).into(),
            member_count: 128,
            sequence_number: 1,
            call_id: None,
        });
        ActivityReport {
            time: 100_000,
            passive_interval: Some(PassiveInterval { start_time: 70_000, is_finalizing: false, collective }),
            wait: Some(Box::new(wait)),
            blocked_milliseconds: 50_000,
            calls: vec![CallTotal { function: "MPI_Recv".to_owned(), call_count: 5, microseconds: rank.into() }],
            ..ActivityReport::default()
        }
    }

    /// Returns what the first relay knows, if each relay has every other block of 64 ranks, after `change` of each report.
    fn exchange_views(job: &Job, change: impl Fn(u32, ActivityReport) -> Option<ActivityReport>) -> Vec<SiteWaits> {
        let mut relays: [RunWaits; 4] = Default::default();
        for (rank, report) in (0..2 * SITE_SIZE).filter_map(|rank| Some((rank, change(rank, create_report(rank))?))) {
            relays[(2 * (rank / SITE_SIZE) + rank / 64 % 2) as usize].record_report(Time(0), rank, report);
        }
        for relay in 1..4 {
            let view = relays[relay].publish_view(Time(0), job, relay).unwrap();
            assert!(postcard::experimental::serialized_size(&view).unwrap() < 16 << 10);
            relays[0].record_view(Time(0), relay, view);
        }
        relays[0].describe_sites(Time(0), job, 0, true)
    }

    #[test]
    fn short_views_of_122880_ranks_name_the_rank_with_the_unmatched_message() {
        let job = create_job();
        let sites = exchange_views(&job, |_, report| Some(report));
        let deadlock = Deadlock::find_deadlock(&job, &sites, DEADLOCK_DURATION).unwrap();
        assert_eq!((deadlock.duration, deadlock.example.unwrap().rank), (DEADLOCK_DURATION, CULPRIT));
        assert_eq!(sites[1].functions["MPI_Recv"].rank, 2 * SITE_SIZE - 1);
        assert_eq!(SiteWaits::merge_views(sites.iter().chain(&sites).cloned()), sites);
    }

    #[test]
    fn site_has_the_longest_sample_interval_of_its_ranks() {
        let sites = exchange_views(&create_job(), |rank, report| {
            Some(ActivityReport { sample_interval_milliseconds: if rank == 64 { 1000 } else { 50 }, ..report })
        });
        assert_eq!([0, 1].map(|site| sites[site].sample_interval_milliseconds), [1000, 50]);
    }

    #[test]
    fn one_rank_that_may_continue_prevents_a_deadlock() {
        let job = create_job();
        let changes: [fn(ActivityReport) -> Option<ActivityReport>; 5] = [
            |_| None,
            |report| Some(ActivityReport { passive_interval: None, ..report }),
            |report| Some(ActivityReport { time: 99_999, ..report }),
            |mut report| report.passive_interval.as_mut().map(|interval| interval.start_time += 1).map(|()| report),
            // The last member enters its barrier.
            |report| Some(ActivityReport { passive_interval: create_report(129).passive_interval, ..report }),
        ];
        for (index, change) in changes.into_iter().enumerate() {
            let sites = exchange_views(&job, |rank, report| if rank == 128 { change(report) } else { Some(report) });
            assert_eq!(Deadlock::find_deadlock(&job, &sites, DEADLOCK_DURATION), None, "change {index}");
        }
        let finalize = Some(PassiveInterval { start_time: 0, is_finalizing: true, collective: None });
        let sites = exchange_views(&job, |_, report| Some(ActivityReport { passive_interval: finalize, ..report }));
        assert_eq!(Deadlock::find_deadlock(&job, &sites, DEADLOCK_DURATION), None);
    }
}
