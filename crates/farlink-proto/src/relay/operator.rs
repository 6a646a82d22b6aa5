//! What the owner of a relay and its operators see and request.

use std::sync::Arc;

use bytes::Bytes;
use farlink_config::Job;

use super::RelayEngine;
use super::api::{DrainState, OperatorRequest, RelayEvent, RelayStatistics, RelayStatus, RunStatus};
use super::forward::FrameSender;
use super::link::SiteLink;
use super::run::launches::LaunchRecord;
use super::run::runs::RunState;
use super::timers::Timer;
use crate::wire::handshake::RankIdentity;
use crate::wire::routed::{Body, JoinMessage, Route, encode_routed_frame, list_join_recipients};
use crate::{Cause, Lane, RankSet, RunLog, RunTotals, Startup, Time};

impl RelayEngine {
    /// Sets the lines, such as sensor readings, that [`get_status`](Self::get_status) passes on.
    pub fn set_annotations(&mut self, annotations: Vec<String>) {
        self.annotations = annotations;
    }

    /// Records the cause for which a client was refused, for [`get_status`](Self::get_status).
    pub fn record_refusal(&mut self, now: Time, description: String) {
        self.listener.record_refusal(self.context.clock.convert_reading(now), description);
    }

    /// Returns the counters and gauges.
    pub fn get_statistics(&self) -> RelayStatistics {
        RelayStatistics {
            held_bytes: self.sum_held_bytes(),
            memory_budget_bytes: self.get_memory_budget(),
            ..self.context.statistics.clone()
        }
    }

    /// Returns the next change that is worth a log line.
    pub fn poll_event(&mut self) -> Option<RelayEvent> {
        self.context.poll_event()
    }

    /// Records whether the host name in this relay's `lan_address` has moved to another machine.
    pub fn set_name_lost(&mut self, has_lost_name: bool) {
        self.context.has_lost_name = has_lost_name;
    }

    /// Drains for these reasons (sensor alarms, a signal). With none, and no operator drain, returns to service.
    pub fn set_drain_reasons(&mut self, now: Time, reasons: Vec<String>) {
        let now = self.context.clock.set_reading(now);
        self.drain.set_reasons(reasons);
        self.update_drain(now);
        self.apply_effects(now);
    }

    /// Returns the progress of a drain. The owner applies its own deadline before it exits.
    pub fn get_drain_state(&self) -> DrainState {
        self.drain.get_state()
    }

    /// Returns everything that an operator without a run name sees.
    pub fn get_status(&self, now: Time) -> RelayStatus {
        self.describe_job(self.context.clock.convert_reading(now), false)
    }

    /// Returns the job and the status for each run name, beginning with those of [`get_status`](Self::get_status).
    pub fn list_statuses(&mut self, now: Time) -> Vec<(Arc<Job>, RelayStatus)> {
        let mut statuses = Vec::new();
        self.for_each_slot(|engine| statuses.push((engine.slot.job.clone(), engine.get_status(now))));
        statuses
    }

    /// Without `is_request`, the waits of a live run are those that the other relays have, which takes no pass over its ranks.
    fn describe_job(&self, now: Time, is_request: bool) -> RelayStatus {
        let describe_run = |(run_id, run): (u64, &RunState)| {
            let (heard, _) = self.slot.membership.collect_heard_ranks(now, |other| other == Some(run_id));
            let totals = RunTotals::combine_ranks(run.totals.values());
            let needs_new_view = is_request || (heard.is_empty() && run.waits.has_new_report());
            RunStatus {
                run_id,
                label: run.label.clone(),
                is_superseded: run.is_superseded,
                rank_totals: Vec::new(),
                waits: run.waits.describe_sites(now, &self.context.job, self.context.relay, needs_new_view),
                age: self
                    .slot
                    .membership
                    .runs
                    .find_run_time(&self.context, Some(run_id), now)
                    .unwrap_or_default()
                    .max(now - run.active_time),
                idle_time: now - run.active_time,
                heard,
                run_log: run.run_log.clone(),
                totals,
            }
        };
        let mut runs: Vec<_> = self.slot.membership.runs.iter_runs().map(describe_run).collect();
        runs.sort_by_key(|run| run.idle_time);
        let reachable = super::borrow_view_sources!(self).compute_routes(None).reachable;
        let (startup, last_wait) =
            (self.slot.membership.describe_startup(now), self.slot.membership.startup.get_last_wait(now));
        let stalls = Vec::from_iter(self.slot.rank_reports.find_local_stall(now, &self.context));
        let mut status = RelayStatus { reachable, startup, last_wait, runs, stalls, ..self.describe_relay(now) };
        (status.routes, status.run_names) = (self.describe_routes(now), self.list_run_names(now));
        for (view, peer) in status.peers.iter_mut().zip(self.links.iter().flat_map(SiteLink::get_peers)) {
            peer.get_session()
                .iter_slot_attachments(self.slot.key)
                .for_each(|(_, ranks)| view.attached.insert_all(ranks));
        }
        status
    }

    /// Returns the status without its ranks and runs, which takes no pass over all ranks.
    fn describe_relay(&self, now: Time) -> RelayStatus {
        let peers = self.links.iter().flat_map(|link| link.get_peers().iter().map(move |peer| (link, peer)));
        let describe_link = |link: &SiteLink| {
            let (site, rank_wait) = (link.get_site(), self.slot.rank_reports.find_payload_wait(now, link.get_site()));
            let acknowledgment_time =
                self.context.delivery.acknowledgment_times[site][Lane::Bulk as usize].unwrap_or_default();
            link.describe_link(now, self.get_slots().sum_backlogs(site), rank_wait.min(Some(now - acknowledgment_time)))
        };
        RelayStatus {
            relay: self.context.relay,
            uptime: now - self.context.start_time,
            drain_state: self.drain.get_state(),
            drain_reasons: self.drain.list_reasons(),
            reachable: RankSet::default(),
            startup: Startup::default(),
            join_wait_time: self.slot.membership.startup.get_wait_duration(now),
            last_wait: None,
            last_mismatch: self.describe_last_refusal(now),
            runs: Vec::new(),
            run_names: Vec::new(),
            site_end: None,
            campaign: None,
            launching_sites: self.slot.notices.collect_launching_sites(now),
            peers: peers
                .map(|(link, peer)| {
                    let loss_duration =
                        self.routes.measure_loss_duration(now, peer.get_relay()).filter(|_| peer.is_live());
                    link.describe_peer(
                        now,
                        &self.context,
                        peer,
                        (self.listener.explain_peer_error(now, peer), loss_duration),
                    )
                })
                .collect(),
            links: self.links.iter().map(describe_link).collect(),
            stalls: Vec::new(),
            routes: Default::default(),
            statistics: self.get_statistics(),
            annotations: self.annotations.clone(),
        }
    }

    pub(crate) fn handle_request(&mut self, now: Time, request: OperatorRequest) -> RelayStatus {
        match request {
            OperatorRequest::GetStatus => {}
            OperatorRequest::SetDrain(is_requested) => {
                self.drain.set_operator_drain(is_requested);
                self.update_drain(now);
            }
            OperatorRequest::TestRoutes { test_id } => self.request_route_test(now, test_id),
            OperatorRequest::MonitorRoutes => self.start_monitoring(now),
            OperatorRequest::SendPadding(duration) => {
                for link in &mut self.links {
                    link.request_padding(now, duration);
                    link.request_reverse_padding(&mut self.context, duration);
                }
                self.context.timers.schedule_timer(Timer::Pacer, now);
            }
            OperatorRequest::ReportInitialization { rank } => {
                // Only the lowest rank prints what its site waits for.
                let is_lowest = self.slot.membership.startup.report_initialization(now, &self.context, rank);
                let startup = if is_lowest { self.slot.membership.describe_startup(now) } else { Startup::default() };
                return RelayStatus { startup, ..self.describe_relay(now) };
            }
            OperatorRequest::ReportLaunch(launch) => {
                self.report_launch(now, launch);
                return self.describe_relay(now);
            }
            OperatorRequest::ReportEarlyExit { rank, status, launch } => {
                self.report_early_exit(now, rank, status, &LaunchRecord::new(now, launch));
                return self.describe_relay(now);
            }
            OperatorRequest::ReportInvalidLaunch { status, launch } => {
                self.report_early_exit(now, self.get_first_rank(), status, &LaunchRecord::new(now, launch));
                return self.describe_relay(now);
            }
            OperatorRequest::ReportScriptFailure { rank, status, launch } => {
                self.report_script_failure(now, rank, status, launch);
                return self.describe_relay(now);
            }
            OperatorRequest::SendSignals { run_id, signals } => self.request_signals(run_id, &signals),
            OperatorRequest::ExchangeNotices(request) => {
                let campaign = Some(self.handle_campaign_request(now, *request));
                return RelayStatus { campaign, ..self.describe_relay(now) };
            }
            OperatorRequest::Echo(text) => {
                return RelayStatus { annotations: vec![text], peers: Vec::new(), ..self.describe_relay(now) };
            }
            OperatorRequest::GetRankTotals { run_id } => {
                let mut status = self.describe_job(now, true);
                status.runs.retain(|run| run.run_id == run_id);
                for (run, state) in status.runs.iter_mut().zip(self.slot.membership.runs.get_run(run_id)) {
                    run.rank_totals = state.totals.iter().map(|(rank, totals)| (*rank, *totals)).collect();
                }
                return status;
            }
            OperatorRequest::AwaitSiteEnd { run_id, rank, code } => {
                let is_own_rank = self.context.job.sites[self.context.site].ranks.contains(&rank);
                let site_end = is_own_rank.then(|| self.slot.membership.runs.add_waiting_rank(run_id, rank, code));
                return RelayStatus { site_end, ..self.describe_relay(now) };
            }
            OperatorRequest::ReportExit { rank, supervisor, status } => {
                self.report_exit(now, rank, supervisor, status);
                return self.describe_relay(now);
            }
            OperatorRequest::ReportExitBehindScript { run_id, rank } => {
                // The rank does not join `SiteEnd::exited_ranks`: the other supervisors still wait for its script.
                if self.context.job.sites[self.context.site].ranks.contains(&rank)
                    && self.slot.membership.runs.get_run(run_id).is_some()
                {
                    self.declare_exit(now, run_id, rank, "status unknown; its script keeps running".to_owned());
                }
                return self.describe_relay(now);
            }
        }
        self.publish_launch_change(now);
        self.describe_job(now, true)
    }

    fn report_exit(&mut self, now: Time, rank: u32, supervisor: u64, status: String) {
        let attachment = self.slot.attachments.get_attachment(rank);
        let Some(attachment) = attachment.filter(|attachment| attachment.get_identity().supervisor == Some(supervisor))
        else {
            return self.report_unattached_exit(now, rank, supervisor, status);
        };
        let Some(run_id) = attachment.get_run_id() else {
            let failed_run_id =
                self.slot.membership.runs.find_run_failed_since(now, &self.context, attachment.start_time);
            self.send_exit_to_leaders(now, attachment.get_identity(), &status);
            self.slot.attachments.record_unjoined_exit(rank);
            return match failed_run_id {
                // The process was waiting for its welcome, so its end is the last activity of that run.
                Some(run_id) => {
                    self.slot.membership.runs.merge_run_log(now, &mut self.context, run_id, &RunLog::default())
                }
                None => self.report_unjoined_exit(now, rank, status),
            };
        };
        self.declare_exit(now, run_id, rank, status);
        self.slot.membership.runs.record_exit(run_id, rank);
    }

    /// Declares the exit of `rank` a failure of `run_id`, unless that rank has finalized.
    fn declare_exit(&mut self, now: Time, run_id: u64, rank: u32, status: String) {
        if !self.slot.membership.runs.get_run(run_id).is_some_and(|run| run.run_log.confirmed.contains(rank)) {
            let cause = Cause::Exited { rank, site: self.context.job.sites[self.context.site].name.clone(), status };
            self.slot.membership.runs.add_failure(now, &mut self.context, run_id, rank.into(), cause);
        }
    }

    /// Tells the leaders that may have committed to a run with the process `identity` that it has ended.
    fn send_exit_to_leaders(&mut self, now: Time, identity: RankIdentity, status: &str) {
        let RankIdentity { rank, incarnation, .. } = identity;
        let body = Body::Join(JoinMessage::Exited { incarnation, status: status.to_owned() });
        for leader in list_join_recipients(&self.context.job, rank).iter_ranks() {
            let frame = encode_routed_frame(Route::for_join(self.slot.key, rank, leader), &body, Bytes::new());
            self.forward_frame(now, frame, FrameSender::Rank(self.slot.key, rank))
                .expect("the route is valid, and the frame has no payload");
        }
    }
}
