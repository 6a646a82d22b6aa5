//! Passes on the notices of `farlink launch`, and adds requested signals to run logs. See `journal/campaigns.md`.

use std::collections::BTreeSet;
use std::time::Duration;

use farlink_config::{Job, RunLabel};

use super::RelayEngine;
use crate::wire::campaign::{CampaignRequest, CampaignView, Notice};
use crate::wire::hop::RouteMessage;
use crate::wire::launch::StartFailure;
use crate::wire::routed::RunKey;
use crate::{Cause, Failure, RunLog, SignalRequest, Time};

/// The most notices of one site. Each submission has its own, which stays for a reader that was paused.
const MAX_AUTHOR_COUNT: usize = 4;
/// Twice the longest notice of `farlink launch`, whose offer has a thousand checkpoints.
const MAX_NOTICE_LENGTH: usize = 64 << 10;
/// A `farlink launch` without a running attempt sends a new notice every second, so it has ended after this time.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(5);

/// The latest notice of each recent author, with its time of arrival, oldest first.
#[derive(Default)]
pub struct NoticeTable(Vec<(Time, Notice)>);

impl NoticeTable {
    /// Returns whether `notice` is new, so that other relays need it.
    pub fn store_notice(&mut self, now: Time, notice: &Notice) -> bool {
        let is_same_author = |other: &Notice| (other.site, other.author) == (notice.site, notice.author);
        if notice.body.len() > MAX_NOTICE_LENGTH
            || self.0.iter().any(|(_, other)| is_same_author(other) && other.sequence >= notice.sequence)
        {
            return false;
        }
        self.0.retain(|(_, other)| !is_same_author(other));
        let indices = Vec::from_iter((0..self.0.len()).filter(|index| self.0[*index].1.site == notice.site));
        if indices.len() == MAX_AUTHOR_COUNT {
            self.0.remove(indices[0]);
        }
        self.0.push((now, notice.clone()));
        true
    }

    /// Returns the notices, each with its age.
    pub fn list_notices(&self, now: Time) -> Vec<(Duration, Notice)> {
        self.0.iter().map(|(time, notice)| (now - *time, notice.clone())).collect()
    }

    /// Returns the value of [`RelayStatus::launching_sites`](crate::RelayStatus::launching_sites).
    pub(crate) fn collect_launching_sites(&self, now: Time) -> BTreeSet<usize> {
        let live_notices = self.0.iter().filter(|(time, notice)| now - *time < NOTICE_TIMEOUT && !notice.has_stopped);
        live_notices.map(|(_, notice)| notice.site).collect()
    }
}

/// Returns whether `relay` passes a new `notice` from `sender` on to its neighbor `recipient`.
///
/// The author's relay passes it to all, and its siblings to their peers, because the author may reach only relays without a
/// link. Each peer passes it to its siblings. No path has a cycle, in which notices that evict each other would circulate.
fn passes_notice(job: &Job, notice: &Notice, [sender, relay, recipient]: [usize; 3]) -> bool {
    let is_own_site = |other: usize| job.relays[other].site == job.relays[relay].site;
    recipient != sender
        && match notice.site == job.relays[relay].site {
            true => sender == relay || !is_own_site(recipient),
            false => is_own_site(recipient) && !is_own_site(sender),
        }
}

impl RelayEngine {
    /// Records that the batch job of this relay ends after `time_left`.
    pub fn set_time_left(&mut self, now: Time, time_left: Duration) {
        self.end_time = Some(self.context.clock.convert_reading(now) + time_left);
    }

    pub(crate) fn handle_campaign_request(&mut self, now: Time, request: CampaignRequest) -> CampaignView {
        let CampaignRequest { notice, label, signals, ended_label } = request;
        self.handle_notice(now, self.context.relay, &notice);
        if let Some(run_id) = ended_label.and_then(|label| self.find_labelled_run(&label)) {
            self.declare_site_ended(now, run_id);
        }
        let run_id = label.as_ref().and_then(|label| self.find_labelled_run(label));
        run_id.into_iter().for_each(|run_id| self.request_signals(run_id, &signals));
        let unnamed_run_ages = self.list_unnamed_run_ages(now);
        let run = run_id.and_then(|run_id| self.slot.membership.runs.get_run(run_id));
        let site_ranks = self.context.job.sites[self.context.site].ranks.clone();
        let heard_time = run.and_then(|run| run.heard_times.as_ref()?.find_latest_time(site_ranks.clone()));
        let all_heard_time = run.and_then(|run| run.heard_times.as_ref()?.find_earliest_time(site_ranks));
        let linked = self.links.iter().filter(|link| link.iter_heard_peers().next().is_some());
        let submissions =
            self.slot.membership.launches.list_reports(now).into_iter().filter_map(|report| report.latest);
        CampaignView {
            relay: self.context.relay,
            notices: self.slot.notices.list_notices(now),
            linked_sites: linked.map(|link| link.get_site()).collect(),
            run: label.zip(run).map(|(label, run)| {
                let run_log = self.add_earlier_runs(&label, &run.run_log);
                (label, run_log)
            }),
            run_id: run_id.unwrap_or_default(),
            site_silence: heard_time.map(|time| now - time),
            max_rank_silence: all_heard_time.map(|time| now - time),
            run_labels: self.list_run_labels(now),
            unnamed_run_ages,
            submission_labels: submissions.map(|submission| (submission.age, submission.label)).collect(),
            early_exit: self.slot.membership.launches.get_labelled_exit().map(
                |(label, StartFailure { rank, status })| {
                    let site = &self.context.job.sites[self.context.site].name;
                    (label.clone(), format!("rank {rank} of site {site:?} ended before it joined ({status})"))
                },
            ),
            relay_time_left: self.end_time.map(|time| time - now),
        }
    }

    /// Returns `latest` with the failures and signals of all runs with `label`. A script may start its next run before its
    /// launcher has asked about a failed one.
    fn add_earlier_runs(&self, label: &RunLabel, latest: &RunLog) -> RunLog {
        let runs = self.slot.membership.runs.iter_runs().map(|(_, run)| run);
        let mut runs = Vec::from_iter(runs.filter(|run| run.label.as_ref() == Some(label)));
        runs.sort_by_key(|run| run.active_time);
        let failed_log = runs.iter().map(|run| &run.run_log).find(|run_log| !run_log.failures.is_empty());
        let mut run_log = RunLog { failures: failed_log.unwrap_or(latest).failures.clone(), ..latest.clone() };
        runs.iter().for_each(|run| _ = run_log.merge_signals(&run.run_log.signals));
        run_log
    }

    fn list_run_labels(&self, now: Time) -> Vec<(Duration, Option<RunLabel>)> {
        let runs = &self.slot.membership.runs;
        // A heartbeat sets both the totals and the label. Before one, a labelled run may seem to have none.
        let heard = runs.iter_runs().filter(|(_, run)| !run.totals.is_empty());
        let find_age = |run_id| runs.find_run_time(&self.context, Some(run_id), now);
        heard.filter_map(|(run_id, run)| Some((find_age(run_id)?, run.label.clone()))).collect()
    }

    fn list_unnamed_run_ages(&mut self, now: Time) -> Vec<Duration> {
        if self.slot.key == RunKey::UNNAMED {
            return Vec::new();
        }
        let run_labels = self.with_slot(RunKey::UNNAMED, |engine| engine.list_run_labels(now)).unwrap_or_default();
        run_labels.into_iter().filter(|(_, label)| label.is_none()).map(|(age, _)| age).collect()
    }

    /// Returns the latest run with `label`. A script may start several in one attempt.
    fn find_labelled_run(&self, label: &RunLabel) -> Option<u64> {
        let runs = self.slot.membership.runs.iter_runs().filter(|(_, run)| run.label.as_ref() == Some(label));
        runs.max_by_key(|(_, run)| run.active_time).map(|(run_id, _)| run_id)
    }

    /// Fails this site's ranks in the run `run_id`, unless they have finalized. A batch system kills ranks together with
    /// their `farlink exec`, and the ranks of a lost node would keep their numbers for `failure_timeout`.
    fn declare_site_ended(&mut self, now: Time, run_id: u64) {
        let (job, runs) = (self.context.job.clone(), &mut self.slot.membership.runs);
        let site = &job.sites[self.context.site];
        let status = "the command of its `farlink launch` has ended".to_owned();
        let cause = Cause::Exited { rank: site.ranks.start, site: site.name.clone(), status };
        let failure = Failure { first: site.ranks.clone().into(), second: (0..job.get_world_size()).into(), cause };
        let is_new =
            |run_log: &RunLog| !run_log.settled.contains_all(&failure.first) && !run_log.implies_failure(&failure);
        if runs.get_run(run_id).is_some_and(|run| is_new(&run.run_log)) {
            runs.add_failure(now, &mut self.context, run_id, failure.first, failure.cause);
        }
    }

    pub(crate) fn request_signals(&mut self, run_id: u64, signals: &[SignalRequest]) {
        if self.slot.membership.runs.add_signals(run_id, signals) {
            self.context.invalidate_routes();
        }
    }

    /// Stores the `notice` from the relay `sender`, which is this relay for a notice from its author, and passes a new one on.
    pub(crate) fn handle_notice(&mut self, now: Time, sender: usize, notice: &Notice) {
        let job = self.context.job.clone();
        if notice.site >= job.sites.len() || !self.slot.notices.store_notice(now, notice) {
            return;
        }
        let is_recipient = |relay: &usize| passes_notice(&job, notice, [sender, self.context.relay, *relay]);
        for relay in Vec::from_iter(self.list_neighbors(now).into_iter().filter(is_recipient)) {
            self.send_route_message(relay, RouteMessage::Notice(job.get_named_run(), Box::new(notice.clone())));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_notice(site: usize, author: u64, sequence: u64) -> Notice {
        Notice { site, author, sequence, has_stopped: false, body: Vec::new() }
    }

    #[test]
    fn table_keeps_the_latest_notice_of_the_recent_authors_of_each_site() {
        let mut table = NoticeTable::default();
        let are_new = [2, 2, 1, 3].map(|sequence| table.store_notice(Time(0), &create_notice(1, 9, sequence)));
        assert_eq!(are_new, [true, false, false, true]);
        assert_eq!(table.list_notices(Time(5)), [(Duration::from_nanos(5), create_notice(1, 9, 3))]);
        (1..6).for_each(|author| assert!(table.store_notice(Time(0), &create_notice(0, author, 1))));
        let long_notice = Notice { body: vec![0; MAX_NOTICE_LENGTH + 1], ..create_notice(0, 6, 1) };
        assert!(!table.store_notice(Time(0), &long_notice));
        assert!(table.list_notices(Time(0)).iter().map(|(_, notice)| notice.author).eq([9, 2, 3, 4, 5]));
    }

    #[test]
    fn site_is_launching_until_its_launch_stops_or_falls_silent() {
        let mut table = NoticeTable::default();
        (0..2).for_each(|site| assert!(table.store_notice(Time(0), &create_notice(site, 1, 1))));
        assert_eq!(table.collect_launching_sites(Time(0)), [0, 1].into());
        table.store_notice(Time(0), &Notice { has_stopped: true, ..create_notice(0, 1, 2) });
        assert_eq!(table.collect_launching_sites(Time(0)), [1].into());
        assert_eq!(table.collect_launching_sites(Time(0) + NOTICE_TIMEOUT), [].into());
    }

    /// Every copy counts as new, as it does after its author's eviction.
    #[test]
    fn notices_of_many_duplicates_stop_circulating() {
        let mut job = Job::new("job", "unused");
        let address: farlink_config::Address = "127.0.0.1:1".parse().unwrap();
        for name in ["ocean", "atmosphere"] {
            job.add_site(name, 1);
            (0..4).for_each(|index| _ = job.add_relay(format!("{name}-{index}"), address.clone(), address.clone()));
        }
        let (notice, mut hops, mut reached) = (create_notice(0, 1, 1), vec![(0, 0)], [false; 8]);
        for _ in 0..4 {
            hops.iter().for_each(|(_, relay)| reached[*relay] = true);
            let next_hops =
                hops.iter().flat_map(|&(sender, relay)| (0..8).map(move |recipient| [sender, relay, recipient]));
            let next_hops = next_hops.filter(|hop| hop[1] != hop[2] && passes_notice(&job, &notice, *hop));
            hops = next_hops.map(|[_, relay, recipient]| (relay, recipient)).collect();
        }
        assert_eq!((hops, reached), (Vec::new(), [true; 8]));
    }
}
