//! What a relay tells ranks and peers about runs: routes, evidence and ledgers. It decides nothing about failures.

use std::collections::BTreeMap;
use std::time::Duration;

use super::RelayEngine;
use super::api::RelayEvent;
use super::peer::Peer;
use crate::wire::hop::{
    JoinReport, LinkReport, PeerMessage, RelayMessage, Routes, RunReport, Status, encode_hop_message,
};
use crate::{Cause, ConnectError, Lane, Ledger, RankSet, RunTotals, Time, Verdict};

/// The longest interval between two reports to the peers.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// The shortest interval between two refreshes, and its increase for each rank that a change is pushed to.
const REFRESH_INTERVAL: Duration = Duration::from_millis(5);
const REFRESH_COST_PER_RANK: Duration = Duration::from_micros(100);
/// The ledgers of this many runs are retained, for ranks that return late from a pause or a cut.
const RETAINED_RUN_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct RunState {
    pub ledger: Ledger,
    pub active_time: Time,
    /// The last totals of each rank of this site.
    pub totals: BTreeMap<u32, RunTotals>,
}

/// What the ranks of one run, or those that have not joined, were last told.
#[derive(Default, PartialEq)]
struct View {
    routes: Routes,
    disruption_count: u64,
    ledger: Ledger,
    join_report: Option<JoinReport>,
}

#[derive(Default)]
pub(super) struct Membership {
    pub runs: BTreeMap<u64, RunState>,
    /// This relay's own ranks at `refresh_time`.
    reports: Vec<RunReport>,
    views: BTreeMap<Option<u64>, View>,
    refresh_time: Time,
    next_refresh_time: Time,
    next_report_time: Time,
}

impl RelayEngine {
    /// Schedules a refresh, at a bounded rate.
    pub(super) fn invalidate_routes(&mut self, now: Time) {
        let earliest =
            self.membership.refresh_time + REFRESH_INTERVAL + REFRESH_COST_PER_RANK * self.attachments.len() as u32;
        self.membership.next_refresh_time = self.membership.next_refresh_time.min(earliest.max(now));
        self.schedule_tick(self.membership.next_refresh_time);
    }

    /// Marks the run as active, and adds the facts of `ledger` to it.
    pub(super) fn merge_ledger(&mut self, now: Time, run_id: u64, ledger: &Ledger) {
        let runs = &mut self.membership.runs;
        let run = runs.entry(run_id).or_default();
        run.active_time = now;
        let verdict_count = run.ledger.verdicts.len();
        if run.ledger.merge_ledger(ledger) {
            let verdicts = run.ledger.verdicts[verdict_count..].to_vec();
            verdicts.into_iter().for_each(|verdict| self.push_event(RelayEvent::Verdict(verdict)));
            self.invalidate_routes(now);
        }
        let runs = &mut self.membership.runs;
        if runs.len() > RETAINED_RUN_COUNT {
            let oldest = runs.iter().min_by_key(|(_, run)| run.active_time).map(|(run_id, _)| *run_id);
            runs.retain(|run_id, _| Some(*run_id) != oldest);
        }
    }

    pub(super) fn report_exit(&mut self, now: Time, rank: u32, supervisor: u64, status: String) {
        let attachment =
            self.attachments.get(&rank).filter(|attachment| attachment.identity.supervisor == Some(supervisor));
        let Some(run_id) = attachment.and_then(|attachment| attachment.run_id) else { return };
        if !self.membership.runs.get(&run_id).is_some_and(|run| run.ledger.confirmed.contains(rank)) {
            let verdict = Verdict {
                first: rank.into(),
                second: (0..self.job.get_world_size()).into(),
                cause: Cause::Exited { rank, status },
            };
            self.merge_ledger(now, run_id, &Ledger { verdicts: vec![verdict], ..Ledger::default() });
        }
    }

    pub(super) fn handle_peer_report(
        &mut self,
        now: Time,
        relay: usize,
        send_time: Option<Time>,
        reports: Vec<RunReport>,
    ) {
        let mut attached = RankSet::default();
        for report in &reports {
            attached.insert_all(&report.attached);
            let is_new = |run: &RunState| !run.ledger.includes_ledger(&report.ledger);
            if let Some(run_id) = report.run_id
                && (!report.heard.is_empty() || self.membership.runs.get(&run_id).is_some_and(is_new))
            {
                self.merge_ledger(now, run_id, &report.ledger);
            }
        }
        let session = &mut self.peers[relay].session;
        let list_attached = |reports: &[RunReport]| {
            reports.iter().map(|report| (report.run_id, report.attached.clone())).collect::<Vec<_>>()
        };
        let has_changed = list_attached(&session.reports) != list_attached(&reports);
        (session.reports, session.report_time, session.attached) = (reports, send_time, attached);
        if has_changed {
            self.invalidate_routes(now);
        }
    }

    /// Recomputes the reports and views, and sends those that changed.
    pub(super) fn refresh_membership(&mut self, now: Time) {
        if now < self.membership.next_refresh_time {
            return self.schedule_tick(self.membership.next_refresh_time);
        }
        self.detach_silent_ranks(now);
        let reports = self.collect_reports(now);
        let membership = &mut self.membership;
        let is_report_due = std::mem::take(&mut self.needs_report)
            || now >= membership.next_report_time
            || reports != membership.reports;
        if is_report_due {
            membership.next_report_time = now + REPORT_INTERVAL;
        }
        (membership.reports, membership.refresh_time, membership.next_refresh_time) =
            (reports, now, membership.next_report_time);
        self.schedule_tick(self.membership.next_refresh_time);
        if is_report_due {
            self.send_peer_reports(now);
        }

        let run_ids = self.membership.reports.iter().map(|report| report.run_id);
        let views: BTreeMap<_, _> = run_ids.map(|run_id| (run_id, self.create_view(run_id))).collect();
        let previous = std::mem::replace(&mut self.membership.views, views);
        let is_forced = std::mem::take(&mut self.needs_status_push);
        let views = self.membership.views.iter();
        let changed: Vec<_> = views
            .filter(|(run_id, view)| is_forced || previous.get(run_id) != Some(view))
            .map(|(run_id, _)| *run_id)
            .collect();
        let recipients = self.attachments.iter().filter(|(_, attachment)| changed.contains(&attachment.run_id));
        for rank in recipients.map(|(rank, _)| *rank).collect::<Vec<_>>() {
            self.send_status(now, rank);
        }
    }

    fn collect_reports(&self, now: Time) -> Vec<RunReport> {
        let runs = self.membership.runs.iter().map(|(run_id, run)| (Some(*run_id), run.ledger.clone()));
        let create_report = |(run_id, ledger)| {
            let members = || self.attachments.iter().filter(|(_, attachment)| attachment.run_id == run_id);
            let attached =
                members().filter(|(_, attachment)| attachment.control.is_some() && attachment.bulk.is_some());
            let heard = members().filter(|(_, attachment)| attachment.is_heard(now));
            RunReport {
                run_id,
                attached: attached.map(|(rank, _)| *rank).collect(),
                heard: heard.map(|(rank, _)| *rank).collect(),
                ledger,
            }
        };
        [(None, Ledger::default())].into_iter().chain(runs).map(create_report).collect()
    }

    fn send_peer_reports(&mut self, now: Time) {
        for site in self.list_remote_sites() {
            let link = &mut self.links[site];
            // Reports repeat, so a slow link only delays what a skipped one would have said.
            if now < link.next_report_time {
                continue;
            }
            let period = link.get_heartbeat_period();
            link.next_report_time = if period > REPORT_INTERVAL / 2 { now + period - REPORT_INTERVAL / 2 } else { now };
            link.next_heartbeat_time = link.next_heartbeat_time.max(now + period);
            self.send_peer_heartbeats(now, site, true);
            for relay in self.job.sites[site].relays.clone() {
                let timestamp = self.peers[relay].session.clock.create_timestamp(now);
                let report = PeerMessage::Report { timestamp, runs: self.membership.reports.clone() };
                self.send_peer_control(relay, encode_hop_message(&report), true);
            }
        }
    }

    /// Ranks that have not joined reach the ranks of every run. The others reach only those of their own.
    pub(super) fn compute_routes(&self, run_id: Option<u64>) -> Routes {
        let mut routes = Routes::default();
        let peers = self.peers.iter().filter_map(|peer| Some((peer.rate_path()?, &peer.session.reports)));
        for (rating, reports) in peers.chain([(0, &self.membership.reports)]) {
            for report in reports.iter().filter(|report| run_id.is_none() || report.run_id == run_id) {
                routes.reachable.insert_all(&report.attached);
                if rating == 0 && !self.drain.is_requested() {
                    routes.preferred.insert_all(&report.attached);
                }
            }
        }
        routes
    }

    fn create_view(&self, run_id: Option<u64>) -> View {
        let routes = self.compute_routes(run_id);
        if let Some(run) = run_id.and_then(|run_id| self.membership.runs.get(&run_id)) {
            return View {
                routes,
                disruption_count: self.disruption_count,
                ledger: run.ledger.clone(),
                join_report: None,
            };
        }
        let is_active = |report: &RunReport| {
            report.run_id.is_some()
                && !report.ledger.confirmed.contains_all(&report.heard.intersect_with(&report.attached))
        };
        let is_silent = |peer: &&Peer| peer.site != self.site && !peer.is_live();
        let describe_error = |peer: &Peer| (peer.relay, peer.get_error().cloned().unwrap_or(ConnectError::Timeout));
        let join_report = JoinReport {
            is_run_active: self.membership.reports.iter().any(is_active),
            peer_errors: self.peers.iter().filter(is_silent).map(describe_error).collect(),
        };
        View { routes, disruption_count: 0, ledger: Ledger::default(), join_report: Some(join_report) }
    }

    /// Returns each relay's latest set of heard ranks of a run, with the time of its report.
    pub(super) fn list_heard_ranks(&self, run_id: Option<u64>) -> impl Iterator<Item = (Time, &RankSet)> {
        let peers = self.peers.iter().filter_map(|peer| Some((peer.session.report_time?, &peer.session.reports)));
        peers.chain([(self.membership.refresh_time, &self.membership.reports)]).filter_map(move |(time, reports)| {
            reports.iter().find(|report| report.run_id == run_id).map(|report| (time, &report.heard))
        })
    }

    pub(super) fn send_status(&mut self, now: Time, rank: u32) {
        let attachment = &self.attachments[&rank];
        let Some(connection) = attachment.control else { return };
        let run_id = attachment.run_id;
        // The view of a new run follows with the next refresh, which also sends the status.
        let Some(view) = self.membership.views.get(&run_id) else { return };
        let describe_link = |link: &super::SiteLink| LinkReport {
            round_trip_time: link.round_trip_time + link.queue_delay,
            capacity: link.controller.estimate_capacity() as u64,
            progress_age: link.progress_time.map(|time| now - time),
            overload_age: link.overload.time.map(|time| now - time),
        };
        let status = Status {
            timestamp: attachment.clock.create_timestamp(now),
            run_id,
            routes: view.routes.clone(),
            disruption_count: view.disruption_count,
            heard: self.list_heard_ranks(run_id).map(|(time, ranks)| (now - time, ranks.clone())).collect(),
            ledger: view.ledger.clone(),
            links: self.links.iter().map(describe_link).collect(),
            bulk_counts: self.table.get_counts(attachment.get_connection(Lane::Bulk)),
            join_report: view.join_report.clone(),
        };
        self.send_rank_control(connection, encode_hop_message(&RelayMessage::Status(Box::new(status))));
    }
}
