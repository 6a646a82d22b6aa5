//! What a relay tells its ranks: the answer to each heartbeat, and a push when their view changes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::relay::context::Context;
use crate::relay::link::{PathCost, SiteLink};
use crate::relay::listener::Listener;
use crate::relay::prober::Prober;
use crate::relay::run::membership::Membership;
use crate::relay::run::ranks::{Attachments, send_rank_control};
use crate::relay::run::status_budget::{StatusBudget, compute_push_spacing};
use crate::relay::siblings::Siblings;
use crate::relay::timers::Timer;
use crate::summary::Summarizer;
use crate::wire::hop::{
    JoinReport, LinkReport, RelayMessage, Routes, RunReport, Status, Subscription, encode_hop_message, readdress_status,
};
use crate::wire::routed::RunKey;
use crate::{ConnectError, Frame, Lane, RunLog, Time};

/// A push to many ranks is spread over time, so that it does not delay the heartbeats to other relays.
const PUSH_BATCH_LENGTH: usize = 512;
const PUSH_INTERVAL: Duration = Duration::from_millis(1);

/// What the ranks of one run, or those that have not joined, were last told.
#[derive(Default)]
struct View {
    routes: Routes,
    disruption_count: u64,
    run_log: RunLog,
    is_impaired: bool,
    join_report: Option<JoinReport>,
}

impl View {
    fn differs_only_in_routes(&self, other: &Self) -> bool {
        let Self { routes: _, disruption_count, run_log, is_impaired, join_report } = self;
        (disruption_count, run_log, is_impaired, join_report)
            == (&other.disruption_count, &other.run_log, &other.is_impaired, &other.join_report)
    }

    fn summarize_view(&self, summarizer: &mut Summarizer, first_failure_index: usize) -> Self {
        let [reachable, preferred] =
            [&self.routes.reachable, &self.routes.preferred].map(|set| summarizer.compute_superset(set));
        let [closed, prepared, settled, confirmed] = self.run_log.list_sets().map(|set| summarizer.compute_subset(set));
        let failures = self.run_log.failures[first_failure_index..].to_vec();
        let run_log = RunLog { failures, closed, prepared, settled, confirmed, signals: self.run_log.signals.clone() };
        Self { routes: Routes { reachable, preferred }, run_log, join_report: self.join_report.clone(), ..*self }
    }
}

#[derive(Default)]
pub(crate) struct Views {
    by_run: BTreeMap<Option<u64>, View>,
    /// The ranks whose view has changed since their last status.
    push_queue: BTreeSet<u32>,
    push_cursor: u32,
    next_push_time: Time,
    /// The summaries of the views that were last pushed, and when the next change of their routes may be.
    pushed: BTreeMap<Option<u64>, View>,
    next_route_push_time: Time,
    /// The last status that no subscription has changed. It serves the other ranks of a push, or of a forwarder's write.
    common_status: Option<(StatusKey, Frame)>,
    budget: StatusBudget,
}

/// The time, the run and the index of the first declared failure.
type StatusKey = (Time, Option<u64>, usize);

/// The parts of the relay that a view describes.
#[derive(Clone, Copy)]
pub(crate) struct ViewSources<'a> {
    pub key: RunKey,
    pub attachments: &'a Attachments,
    pub links: &'a [SiteLink],
    pub listener: &'a Listener,
    pub membership: &'a Membership,
    pub prober: &'a Prober,
    pub siblings: &'a Siblings,
    pub is_draining: bool,
}

impl ViewSources<'_> {
    /// Ranks that have not joined reach the ranks of every run. The others reach only those of their own.
    pub fn compute_routes(&self, run_id: Option<u64>) -> Routes {
        let paths = self.links.iter().flat_map(SiteLink::iter_paths);
        let remote = paths.flat_map(|(cost, peer)| {
            peer.get_session().iter_slot_attachments(self.key).map(move |entry| (cost, entry))
        });
        let own = self
            .membership
            .get_reports()
            .1
            .iter()
            .map(|report| (PathCost::default(), (report.run_id, &report.attached)));
        let mut routes = Routes::default();
        for (cost, (_, ranks)) in remote.chain(own).filter(|(_, entry)| run_id.is_none() || entry.0 == run_id) {
            routes.reachable.insert_all(ranks);
            if cost == PathCost::default() && !self.is_draining {
                routes.preferred.insert_all(ranks);
            }
        }
        routes
    }

    /// Returns whether this relay's ranks gain by another one. During a cut of the whole link they do not. One good path
    /// does not suffice, because the subset of a remote rank may consist of the peers that this relay does not hear.
    fn is_impaired(&self, now: Time, context: &Context) -> bool {
        (self.is_draining && !self.siblings.is_empty())
            || (context.job.has_relay_subsets(context.site) && self.siblings.has_missing_peer(now))
            || self.links.iter().any(|link| !link.has_good_path() && self.siblings.has_good_path(now, link.get_site()))
    }

    fn create_view(&self, now: Time, context: &Context, run_id: Option<u64>) -> View {
        let routes = self.compute_routes(run_id);
        if let Some(run) = run_id.and_then(|run_id| self.membership.runs.get_run(run_id)) {
            return View {
                routes,
                disruption_count: context.get_disruption_count(),
                run_log: run.run_log.clone(),
                is_impaired: self.is_impaired(now, context),
                join_report: None,
            };
        }
        let is_active = |report: &RunReport| {
            report.run_id.is_some()
                && !report.run_log.confirmed.contains_all(&report.heard.intersect_with(&report.attached))
        };
        let silent_peers = self.links.iter().flat_map(SiteLink::get_peers).filter(|peer| !peer.is_live());
        let explain_error = |peer| self.listener.explain_peer_error(now, peer).unwrap_or(ConnectError::Timeout);
        let join_report = JoinReport {
            is_run_active: self.membership.get_reports().1.iter().any(is_active),
            run_ids: self.membership.runs.iter_runs().map(|(run_id, _)| run_id).collect(),
            peer_errors: silent_peers.map(|peer| (peer.get_relay(), explain_error(peer))).collect(),
            ..JoinReport::default()
        };
        View { routes, join_report: Some(join_report), ..View::default() }
    }

    fn list_link_reports(&self, now: Time, context: &Context) -> Vec<LinkReport> {
        let mut reports = vec![LinkReport::default(); context.job.sites.len()];
        for link in self.links {
            let (round_trip_time, capacity) = link.estimate_path();
            let (site, lan) = (link.get_site(), &self.membership.lan);
            let [link_time, full_size_time] = self.prober.get_answered_times(site);
            let [heard_age, full_size_age] =
                [lan.filter_link_time(site, link_time), full_size_time].map(|time| time.map(|time| now - time));
            let contact = lan.describe_remote_contact(now, site);
            let acknowledgment_ages =
                context.delivery.acknowledgment_times[site].map(|time| time.map(|time| now - time));
            let overflow_age = link.get_overflow_time().map(|time| now - time);
            reports[site] = LinkReport {
                round_trip_time,
                base_round_trip_time: self.prober.get_base_round_trip_time(site),
                capacity,
                heard_age,
                own_heard_age: self.prober.get_own_answered_time(site).map(|time| now - time),
                queue_drain_age: link.get_queue_drain_time().map(|time| now - time),
                full_size_age,
                is_probe_overdue: self.prober.is_probe_overdue(now, site),
                acknowledgment_ages,
                overflow_age,
                is_control_lane_busy: link.is_control_lane_busy(now),
                contact,
            };
        }
        reports
    }
}

impl Views {
    /// Recomputes the views, and queues a status for each rank whose view has another summary than before, or with
    /// `is_forced` for every rank.
    pub fn update_views(&mut self, now: Time, context: &mut Context, sources: ViewSources, is_forced: bool) {
        self.common_status = None;
        let run_ids = sources.membership.get_reports().1.iter().map(|report| report.run_id);
        self.by_run = run_ids.map(|run_id| (run_id, sources.create_view(now, context, run_id))).collect();
        self.pushed.retain(|run_id, _| self.by_run.contains_key(run_id));
        let (subscription, may_push_routes) = (&Subscription::default(), now >= self.next_route_push_time);
        for (run_id, view) in &self.by_run {
            let summarizer = &mut Summarizer { job: &context.job, subscription, is_exact: false, is_summary: false };
            let summary = view.summarize_view(summarizer, 0);
            if let Some(previous) =
                self.pushed.get(run_id).filter(|previous| !is_forced && previous.differs_only_in_routes(&summary))
            {
                if previous.routes == summary.routes {
                    continue;
                } else if !may_push_routes {
                    context.invalidate_routes();
                    continue;
                }
                self.next_route_push_time = now + compute_push_spacing(context, sources.attachments.count_ranks());
            }
            self.pushed.insert(*run_id, summary);
            let members =
                sources.attachments.iter_attachments().filter(|(_, attachment)| attachment.get_run_id() == *run_id);
            self.push_queue.extend(members.map(|(rank, _)| rank));
        }
        self.push_statuses(now, context, sources);
    }

    pub fn push_statuses(&mut self, now: Time, context: &mut Context, sources: ViewSources) {
        if now >= self.next_push_time && !self.push_queue.is_empty() {
            self.next_push_time = now + PUSH_INTERVAL;
            // The rotation keeps a series of changes from starving the last ranks.
            let rotation = self.push_queue.range(self.push_cursor..).chain(self.push_queue.range(..self.push_cursor));
            for rank in rotation.take(PUSH_BATCH_LENGTH).copied().collect::<Vec<_>>() {
                self.push_cursor = rank + 1;
                self.send_status(now, context, sources, rank, false);
            }
        }
        context.timers.schedule_timer(Timer::StatusPush, (!self.push_queue.is_empty()).then_some(self.next_push_time));
    }

    pub fn send_status(&mut self, now: Time, context: &mut Context, sources: ViewSources, rank: u32, is_answer: bool) {
        self.push_queue.remove(&rank);
        let attachment = sources.attachments.get_attachment(rank).expect("an attachment is never removed");
        let Some(connection) = attachment.get_connection(Lane::Control) else { return };
        let (run_id, subscription) = (attachment.get_run_id(), attachment.get_subscription());
        // The view of a new run follows with the next refresh, which also sends the status.
        let Some(exact) = self.by_run.get(&run_id) else { return };
        let first_failure_index = subscription.known_failure_count.min(exact.run_log.failures.len());
        let is_exact = subscription.is_exact;
        let mut summarizer = Summarizer { job: &context.job, subscription, is_exact, is_summary: false };
        let heard_times = run_id.and_then(|run_id| sources.membership.runs.get_run(run_id)?.heard_times.as_ref());
        let heard_frame = heard_times.and_then(|times| {
            let ranks = (rank, sources.attachments.count_ranks());
            self.budget
                .poll_heard_times(now, context, ranks, times.estimate_frame_length())
                .then(|| times.encode_frame(now))
        });
        let (timestamp, bulk_counts) = attachment.create_status_prefix(context);
        let is_leader = rank == context.job.sites[context.site].ranks.start;
        let sets = ([&exact.routes.reachable, &exact.routes.preferred], exact.run_log.list_sets());
        let is_common = !is_exact && !is_leader && !summarizer.needs_correction(sets);
        let (key, no_subscription) = ((now, run_id, first_failure_index), &Subscription::default());
        if is_common {
            if let Some((_, frame)) = self.common_status.as_ref().filter(|(known, _)| *known == key) {
                let frames =
                    [readdress_status(frame, timestamp, bulk_counts, is_answer)].into_iter().chain(heard_frame);
                return frames.for_each(|frame| send_rank_control(context, connection, frame));
            }
            summarizer.subscription = no_subscription;
        }
        let view = exact.summarize_view(&mut summarizer, first_failure_index);
        let status = Status {
            timestamp,
            run_id,
            run_time: sources.membership.runs.find_run_time(context, run_id, now),
            routes: view.routes,
            disruption_count: view.disruption_count,
            heard: heard_times.map(|times| times.encode_ages(now, &context.job)).unwrap_or_default(),
            has_rounded_ages: heard_times.is_some_and(|times| times.estimate_frame_length().is_some()),
            run_log: view.run_log,
            first_failure_index,
            is_summary: summarizer.is_summary,
            is_impaired: view.is_impaired,
            needs_heartbeat: sources.membership.lan.needs_heartbeat(|site| sources.prober.get_answered_times(site)[0]),
            links: sources.list_link_reports(now, context),
            bulk_counts,
            is_answer,
            join_report: view.join_report.map(|report| match is_leader {
                true => JoinReport {
                    startup: sources.membership.describe_startup(now),
                    start_failures: sources.membership.launches.list_failures(now),
                    label_mismatch: sources.membership.launches.find_label_mismatch(now, &context.job),
                    ..report
                },
                false => report,
            }),
        };
        let frame = encode_hop_message(&RelayMessage::Status(Box::new(status)));
        if is_common {
            self.common_status = Some((key, frame.clone()));
        }
        let is_required =
            is_answer || is_common || heard_frame.is_some() || first_failure_index < exact.run_log.failures.len();
        if is_required || self.budget.admit_push(now, context, frame.get_length()) {
            [frame].into_iter().chain(heard_frame).for_each(|frame| send_rank_control(context, connection, frame));
        }
    }
}
