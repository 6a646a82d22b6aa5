//! The relay's log lines.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use farlink_config::{Job, RunLabel, RunName, Secret};
use farlink_proto::{RankSet, RelayEvent, RelayStatus, RunStatus, RunTotals};

use crate::health::{FunctionHealth, Surveyor, WaitHealth};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Logs each of `events`, in order.
pub(crate) fn log_events(job: &Job, events: impl IntoIterator<Item = RelayEvent>) {
    let mut live_peers = HashSet::new();
    events.into_iter().for_each(|event| log_event(job, &event, &mut live_peers));
}

fn log_event(job: &Job, event: &RelayEvent, live_peers: &mut HashSet<usize>) {
    match event {
        RelayEvent::PeerUp { relay } => {
            live_peers.insert(*relay);
            tracing::info!(peer = job.relays[*relay].name, "peer relay is up");
        }
        RelayEvent::PeerDown { relay } => {
            live_peers.remove(relay);
            tracing::warn!(peer = job.relays[*relay].name, "peer relay is silent");
        }
        // This is the normal state behind a one-way firewall.
        RelayEvent::PeerUnreachable { relay, error } if live_peers.contains(relay) && !error.is_misconfiguration() => {
            let peer = &job.relays[*relay];
            tracing::info!(peer = peer.name, address = %peer.wan_address, error = error.to_string(), "cannot dial peer relay, which is up; using the connections that it dials");
        }
        RelayEvent::PeerUnreachable { relay, error } => {
            let peer = &job.relays[*relay];
            tracing::warn!(peer = peer.name, address = %peer.wan_address, error = error.describe_error(job), "cannot dial peer relay");
        }
        RelayEvent::LinkChanged { site, state, reason } => {
            tracing::info!(site = job.sites[*site].name, ?state, ?reason, "link state changed");
        }
        RelayEvent::TransportChanged { site, status } => {
            let (protocol, limit) = (if status.uses_udp { "UDP" } else { "TCP" }, status.stream_limit);
            let (site, reason, loss_per_million) = (&job.sites[*site].name, status.reason, status.loss_per_million);
            tracing::info!(site, protocol, ?reason, ?limit, loss_per_million, "bulk transport changed");
        }
        RelayEvent::RateLimitChanged { site, limit } => {
            tracing::debug!(site = job.sites[*site].name, ?limit, "the limit of the rate changed");
        }
        RelayEvent::Refused(refusal) => tracing::warn!(error = refusal.to_string(), "refused a connection"),
        RelayEvent::CorruptDelivery { rank } => {
            tracing::warn!(rank, "a rank got a corrupt frame from this relay; test the memory of the gateways");
        }
        RelayEvent::DrainChanged(state) => tracing::info!(?state, "drain state changed"),
        RelayEvent::Failure { run_name, failure } => {
            let run = run_name.as_ref().map(RunName::as_str);
            tracing::error!(run, cause = failure.cause.to_string(), "the job reported a failure")
        }
    }
}

/// Logs the totals of this site once for each run, when the run has ended.
#[derive(Debug)]
pub(crate) struct SummaryLogger {
    /// Asks the relays of this site, with the job of the run that is being logged.
    surveyor: Surveyor,
    logged_run_ids: Vec<u64>,
}

impl SummaryLogger {
    pub(crate) fn new(job: Arc<Job>, site: usize, secret: Secret) -> Self {
        let surveyor = Surveyor { job, secret, timeout: REQUEST_TIMEOUT, site: Some(site) };
        Self { surveyor, logged_run_ids: Vec::new() }
    }

    /// With relay subsets, no relay has the totals of all ranks, so this asks the others, for at most `REQUEST_TIMEOUT`.
    fn complete_totals(&self, run_id: u64, own_totals: RunTotals) -> RunTotals {
        let job = &self.surveyor.job;
        let site = self.surveyor.site.filter(|site| job.has_relay_subsets(*site));
        let totals = site.and_then(|site| self.surveyor.collect_totals(run_id, |relay| job.relays[relay].site == site));
        totals.filter(|totals| totals.sent_bytes >= own_totals.sent_bytes).unwrap_or(own_totals)
    }

    /// Logs why the ranks of `run` have waited, and this site's calls. Each takes one line, which the rate limit passes.
    fn log_waits(&self, run: &RunStatus) {
        let (job, label) = (&self.surveyor.job, run.label.as_ref().map(RunLabel::as_str));
        let waits = WaitHealth::summarize_run(job, &run.waits, &[]);
        if !waits.delays.is_empty() {
            let causes = Vec::from_iter(waits.delays.iter().map(|delay| &*delay.message)).join(". ");
            tracing::info!(run = self.get_run_name(), label, causes, "why the run's ranks waited");
        }
        let own_functions = waits.functions.iter().filter(|entry| job.find_site(&entry.site) == self.surveyor.site);
        let describe_function = |FunctionHealth { function, total, .. }: &FunctionHealth| {
            format!("{function}: {} calls, {:.3} s", total.call_count, total.microseconds as f64 / 1e6)
        };
        let calls = Vec::from_iter(own_functions.map(describe_function)).join("; ");
        if !calls.is_empty() {
            tracing::info!(
                run = self.get_run_name(),
                label,
                calls,
                "the most calls and waiting time of a rank on communicators that span sites"
            );
        }
    }

    /// `statuses` has the job and the status of each run name.
    pub(crate) fn log_ended_runs(&mut self, statuses: &[(Arc<Job>, RelayStatus)]) {
        let runs = || statuses.iter().flat_map(|(_, status)| &status.runs);
        self.logged_run_ids.retain(|run_id| runs().any(|run| run.run_id == *run_id));
        for (job, status) in statuses {
            self.surveyor.job = job.clone();
            self.log_runs_of_job(&status.runs);
        }
    }

    fn get_run_name(&self) -> Option<&str> {
        self.surveyor.job.run_name.as_ref().map(RunName::as_str)
    }

    fn log_runs_of_job(&mut self, runs: &[RunStatus]) {
        let world = RankSet::from(0..self.surveyor.job.get_world_size());
        for run in runs.iter().filter(|run| run.heard.is_empty()) {
            let has_failed = !run.run_log.failures.is_empty();
            let has_ended = has_failed || run.run_log.settled.contains_all(&world);
            let Some(totals) = run.totals.filter(|_| has_ended && !self.logged_run_ids.contains(&run.run_id)) else {
                continue;
            };
            self.logged_run_ids.push(run.run_id);
            let totals = self.complete_totals(run.run_id, totals);
            tracing::info!(
                run = self.get_run_name(),
                label = run.label.as_ref().map(RunLabel::as_str),
                outcome = if has_failed { "failed" } else { "finished" },
                elapsed_seconds = totals.elapsed_milliseconds as f64 / 1e3,
                waiting_seconds = totals.waiting_milliseconds as f64 / 1e3,
                sent_messages = totals.sent_messages,
                sent_bytes = totals.sent_bytes,
                saved_bytes = totals.saved_bytes,
                resent_bytes = totals.resent_bytes,
                disruptions = totals.disruption_count,
                unreceived_messages = totals.unreceived_messages,
                "the run ended"
            );
            self.log_waits(run);
        }
    }
}
