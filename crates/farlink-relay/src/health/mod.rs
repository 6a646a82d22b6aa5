//! The health of a job, derived from the answers of whichever relays can be reached.

mod delays;
mod drain;
mod launches;
mod limit;
mod report;
mod route_findings;
#[cfg(test)]
mod route_tests;
mod routes;
mod run_names;
mod survey;
#[cfg(test)]
mod tests;
mod transport;
mod waits;

use std::time::Duration;

use farlink_config::{BitRate, BulkTransport, Job, Site, format_duration};
use farlink_proto::{
    ConnectError, DrainState, LinkStatus, Network, PeerStatus, RankSet, RelayStatus, RunStatus, Startup,
    compute_stall_timeout,
};

pub use delays::{Delay, DelayCause};
pub use drain::find_dependent_ranks;
pub use launches::RunIdentity;
use launches::describe_ended_run;
pub use limit::LinkLimit;
pub use report::{Condition, Finding, JobHealth, LinkHealth, RankHealth, RelayHealth, SiteTotals, Subject};
use route_findings::{LOSS_ADVICE, PAYLOAD_LOSS};
use routes::{RouteTable, find_attached_ranks};
pub(crate) use run_names::merge_run_names;
pub use run_names::{NamedRunHealth, is_run_of_job, list_run_names};
use survey::describe_dial_error;
pub use survey::{Answer, RequestError, Surveyor};
pub use transport::TransportHealth;
pub use waits::{FunctionHealth, WaitHealth};

/// Relays probe an idle link four times a second, so this long without progress is an outage.
const STALL_THRESHOLD: Duration = Duration::from_secs(2);
/// The first rank of a site welcomes the others in turn. A join of 17,280 engines took a third of this for each.
const COMMIT_DURATION_PER_RANK: Duration = Duration::from_micros(500);
/// The frames and the heartbeats of a slow link can be as far apart as this many bytes take at its capacity.
const SLOW_STALL_LENGTH: f64 = 32e3;
/// The round trips that a new stream may need for its handshake and its first chunk.
const STREAM_ROUND_TRIP_COUNT: u32 = 10;
/// The ranks of a join, or of a replaced gateway, connect within the time of this many tests.
const MAX_RETEST_COUNT: usize = 3;
/// A rank that has joined can still be reported as waiting for this long, also after the end of a short run.
const WAIT_REPORT_LAG: Duration = Duration::from_secs(1);

impl JobHealth {
    /// Evaluates the result of [`Surveyor::test_routes`].
    pub fn evaluate_answers(job: &Job, answers: &[Option<Answer>]) -> Self {
        let statuses = Vec::from_iter(answers.iter().flatten().flatten());
        let table = RouteTable::merge_statuses(job, &statuses);
        let has_route_table = !statuses.is_empty() && table.missing_relays.is_empty();
        let mut evaluator = Evaluator {
            job,
            answers,
            statuses,
            table,
            stalled_links: Vec::new(),
            findings: Vec::new(),
            unobserved: RankSet::default(),
        };
        if evaluator.statuses.is_empty() {
            let causes = answers.iter().flatten().filter_map(|answer| answer.as_ref().err());
            let is_refused = causes.into_iter().any(|error| error.is_misconfiguration);
            let message = if is_refused { "no relay accepts this secret and job file" } else { "no relay answers" };
            evaluator.add_finding(Condition::Unknown, Subject::Relay, message.to_owned());
        }
        let site_pairs = (0..job.sites.len()).flat_map(|source| (0..job.sites.len()).map(move |other| (source, other)));
        let links =
            site_pairs.filter_map(|(source, destination)| evaluator.evaluate_link(source, destination)).collect();
        let relays =
            answers.iter().enumerate().map(|(relay, answer)| evaluator.evaluate_relay(relay, answer)).collect();
        let mut ranks = evaluator.evaluate_ranks();
        ranks.unrouted = evaluator.evaluate_routes(&ranks);
        let mut covered_ranks = evaluator.table.collect_tested_ranks();
        covered_ranks.insert_all(&ranks.finalizing);
        // A rank that is between two connections still counts as heard.
        let has_untested_ranks =
            ranks.phase == "running" && !covered_ranks.contains_all(&(0..job.get_world_size()).into());
        let sites = (0..job.sites.len()).filter(|_| !matches!(ranks.phase, "joining" | "not started"));
        let totals = sites.filter_map(|site| evaluator.find_totals(site)).collect();

        let waits = evaluator.evaluate_waits(&ranks);
        let runs = evaluator.list_identities();
        let mut findings = evaluator.findings;
        sort_findings(&mut findings);
        let (condition, summary) = match findings.first() {
            Some(finding) => (finding.condition, finding.message.clone()),
            None if ranks.missing.is_empty() => {
                let counts = format!("{} of {} ranks connected", ranks.connected.count_ranks(), job.get_world_size());
                let subject = describe_ended_run(&runs, &ranks).unwrap_or_default();
                (Condition::Healthy, format!("{}, {counts}, all {} relays up{subject}", ranks.phase, job.relays.len()))
            }
            None => {
                let wait_time = format_seconds(ranks.join_wait_seconds.unwrap_or(0));
                (
                    Condition::Healthy,
                    format!("joining for {wait_time}, waiting for {}", ranks.missing.describe_by_site(job)),
                )
            }
        };
        Self {
            condition,
            summary,
            findings,
            has_route_table,
            has_untested_ranks,
            runs,
            ranks,
            relays,
            links,
            totals,
            named_runs: Vec::new(),
            waits,
        }
    }

    /// Calls `survey_health` again, with `true`, while its result is healthy only because no test has covered some ranks.
    pub fn survey_all_ranks(mut survey_health: impl FnMut(bool) -> Self) -> Self {
        let is_unproven = |health: &Self| health.condition == Condition::Healthy && health.has_untested_ranks;
        let mut health = survey_health(false);
        for _ in 0..MAX_RETEST_COUNT {
            if is_unproven(&health) {
                health = survey_health(true);
            }
        }
        if is_unproven(&health) {
            let message = "some ranks were not connected at the start of any test of the routes".to_owned();
            health.add_finding(Finding { condition: Condition::Degraded, subject: Subject::Path, message });
        }
        health
    }

    /// Adds a finding that the relays' answers do not show.
    pub fn add_finding(&mut self, finding: Finding) {
        self.findings.push(finding);
        sort_findings(&mut self.findings);
        (self.condition, self.summary) = (self.findings[0].condition, self.findings[0].message.clone());
    }
}

/// Returns the most recent of the `views` on a run whose ranks are heard, or else on the run that began last. A relay that
/// was cut off may not know of that run, and learns late how an earlier one ended.
pub(crate) fn find_latest_run<'a>(views: impl Iterator<Item = &'a RunStatus> + Clone) -> Option<&'a RunStatus> {
    let find_age = |run_id| views.clone().filter(|view| view.run_id == run_id).map(|view| view.age).max();
    views.clone().min_by_key(|view| (view.heard.is_empty(), find_age(view.run_id), view.idle_time))
}

/// Orders `findings` by severity. A stalled pair is a symptom, so it follows the findings that may be its cause.
fn sort_findings(findings: &mut [Finding]) {
    findings.sort_by_key(|finding| (std::cmp::Reverse(finding.condition), finding.subject == Subject::Pair));
}

/// Returns the ranks of `run` that are not heard, although they have not finished.
pub(crate) fn find_silent_ranks(job: &Job, run: &RunStatus) -> RankSet {
    let mut ranks = RankSet::from(0..job.get_world_size());
    ranks.remove_all(&run.heard);
    ranks.remove_all(&run.run_log.settled);
    ranks
}

fn format_seconds(seconds: u64) -> String {
    format_duration(Duration::from_secs(seconds))
}

fn describe_link_stall(job: &Job, source: usize, destination: usize) -> String {
    format!("the link from {} to {} has made no progress", job.sites[source].name, job.sites[destination].name)
}

/// Heartbeats use TCP, so a peer that is heard and has no QUIC stream is unreachable by UDP.
fn is_udp_blocked(job: &Job, peer: &PeerStatus) -> bool {
    let timeout = STALL_THRESHOLD + STREAM_ROUND_TRIP_COUNT * peer.round_trip_time.unwrap_or_default();
    let has_failed_dials = !peer.has_udp_stream && peer.udp_dial_duration > Some(timeout);
    job.bulk_transport == BulkTransport::Udp && peer.is_live && (peer.stream_count == 0 || has_failed_dials)
}

/// Describes why a peer is silent, if that is another secret, job file or version.
fn describe_mismatch(job: &Job, peer: &PeerStatus) -> Option<String> {
    let is_mismatch =
        |error: &&ConnectError| error.is_misconfiguration() || matches!(error, ConnectError::InboundRefused(_));
    peer.error.as_ref().filter(is_mismatch).map(|error| describe_dial_error(job, &peer.address, Network::Wan, error))
}

/// Returns the bytes that wait in the ranks of `site`, from those that they offer to each of its relays.
fn combine_backlogs(job: &Job, site: usize, links: &[&LinkStatus]) -> u64 {
    let backlogs = || links.iter().map(|link| link.backlog_bytes);
    let relays_per_rank = if job.has_relay_subsets(site) { job.count_relays_per_rank(site) } else { links.len() };
    // Ranks offer nothing to a relay that is drained.
    backlogs().fold(backlogs().sum::<u64>() / relays_per_rank as u64, u64::max)
}

struct Evaluator<'a> {
    job: &'a Job,
    answers: &'a [Option<Answer>],
    statuses: Vec<&'a RelayStatus>,
    table: RouteTable<'a>,
    /// The source and the destination site of each link that has a finding of a stall.
    stalled_links: Vec<(usize, usize)>,
    findings: Vec<Finding>,
    /// Ranks behind a stalled link, at a site none of whose relays answered.
    unobserved: RankSet,
}

impl<'a> Evaluator<'a> {
    fn add_finding(&mut self, condition: Condition, subject: Subject, message: String) {
        let finding = Finding { condition, subject, message };
        if !self.findings.contains(&finding) {
            self.findings.push(finding);
        }
    }

    fn list_site_statuses(&self, site: usize) -> Vec<&'a RelayStatus> {
        self.statuses.iter().copied().filter(|status| self.job.sites[site].relays.contains(&status.relay)).collect()
    }

    fn has_attached_ranks(&self, site: usize) -> bool {
        self.list_site_statuses(site).iter().any(|status| !find_attached_ranks(self.job, status).is_empty())
    }

    fn find_run(&self) -> Option<&'a RunStatus> {
        find_latest_run(self.statuses.iter().flat_map(|status| &status.runs))
    }

    /// Describes the ranks that have stopped waiting to join since the latest run, unless a cut hides them.
    fn describe_abandoned_wait(&self) -> Option<String> {
        let waits = self.statuses.iter().filter_map(|status| status.last_wait.as_ref());
        let (mut ranks, age) = waits.min_by_key(|(_, age)| *age)?.clone();
        ranks.remove_all(&self.unobserved);
        let is_latest = self.find_run().is_none_or(|run| age + WAIT_REPORT_LAG < run.idle_time)
            && self.find_launch_wait().is_none_or(|launch_age| age < launch_age);
        (is_latest && !ranks.is_empty()).then(|| {
            let (ranks, age) = (ranks.describe_by_site(self.job), format_seconds(age.as_secs()));
            format!("{ranks} stopped waiting to join {age} ago, and no run began")
        })
    }

    /// A relay that lost its ranks during the run has older totals, so the latest are chosen.
    fn find_totals(&self, site: usize) -> Option<SiteTotals> {
        let run_id = self.find_run()?.run_id;
        let runs = self.list_site_statuses(site).into_iter().flat_map(|status| &status.runs);
        let candidates = runs.filter(|run| run.run_id == run_id).filter_map(|run| run.totals);
        let totals = candidates.max_by_key(|totals| (totals.sent_bytes, totals.elapsed_milliseconds))?;
        Some(SiteTotals { site: self.job.sites[site].name.clone(), run_id, totals })
    }

    fn evaluate_link(&mut self, source: usize, destination: usize) -> Option<LinkHealth> {
        let (job, mut statuses) = (self.job, self.list_site_statuses(source));
        // The ranks gain nothing by the link of a relay that has lost its LAN.
        if self.has_attached_ranks(source) {
            statuses.retain(|status| !find_attached_ranks(job, status).is_empty());
        }
        let links: Vec<_> =
            statuses.iter().flat_map(|status| &status.links).filter(|link| link.site == destination).collect();
        let capacity = links.iter().map(|link| link.capacity).max()?;
        let is_at_destination = |peer: &&PeerStatus| job.sites[destination].relays.contains(&peer.relay);
        let peers =
            || statuses.iter().flat_map(|status| &status.peers).filter(is_at_destination).filter(|peer| peer.is_live);
        // A relay without payload sees only the progress of short frames.
        let payload_wait = links.iter().filter_map(|link| link.payload_wait).max();
        let is_blocked = self.table.is_link_blocked(source, destination);
        let blocked_duration = peers().filter_map(|peer| peer.blocked_duration).min().filter(|_| is_blocked);
        let progress_age =
            links.iter().filter_map(|link| link.progress_age).min().max(payload_wait).max(blocked_duration);
        let sites = [source, destination].map(|site| job.sites[site].name.clone());
        let max_rate = job.get_max_rate(source, destination).map_or(u64::MAX, BitRate::get_bits_per_second);
        let mut seconds_left = None;
        let allowance = peers().next().map(|_| Duration::from_secs_f64(SLOW_STALL_LENGTH / capacity.max(1000) as f64));
        // The reports of heard ranks expire before `STALL_THRESHOLD`, and the silence of a whole site is then the link's.
        let destination_ranks = job.sites[destination].ranks.clone().into();
        let is_site_silent =
            |run: &RunStatus| !run.heard.is_empty() && find_silent_ranks(job, run).contains_all(&destination_ranks);
        let hides_site = peers().next().is_none()
            && self.list_site_statuses(destination).is_empty()
            && self.find_run().is_some_and(is_site_silent);
        let is_stalled = is_blocked
            || hides_site
            || progress_age.is_none_or(|age| age > STALL_THRESHOLD + allowance.unwrap_or_default());
        if is_stalled {
            self.stalled_links.push((source, destination));
            let mut message = describe_link_stall(job, source, destination);
            if let Some(age) = progress_age {
                message += &format!(" for {}", format_seconds(age.as_secs()));
                let is_running = self.find_run().is_some_and(|run| !run.heard.is_empty());
                let (timeout, event) = match peers().next() {
                    Some(_) => (compute_stall_timeout(job.failure_timeout), "a stalled transfer fails"),
                    None => (job.failure_timeout, "failure_timeout"),
                };
                seconds_left = is_running.then(|| timeout.saturating_sub(age).as_secs());
                message.extend(seconds_left.map(|seconds| format!(", {} before {event}", format_seconds(seconds))));
            }
            let all_peers = statuses.iter().flat_map(|status| &status.peers).filter(is_at_destination);
            if peers().map(|peer| is_udp_blocked(job, peer)).min() == Some(true) {
                message += "; TCP passes but UDP does not";
            } else if self.has_lost_path(source, destination) {
                message += &format!("; {PAYLOAD_LOSS} ({LOSS_ADVICE})");
            } else if let Some(cause) = all_peers.filter_map(|peer| describe_mismatch(job, peer)).next() {
                message += &format!(": {cause}");
            }
            self.add_finding(Condition::Stalled, Subject::Link, message);
            if self.list_site_statuses(destination).is_empty() {
                self.unobserved.insert_range(job.sites[destination].ranks.clone());
            }
        }
        let has_only_tcp = peers().any(|peer| peer.stream_count > 0) && !peers().any(|peer| peer.has_udp_stream);
        if !is_stalled && has_only_tcp && peers().any(|peer| is_udp_blocked(job, peer)) {
            let [source, destination] = &sites;
            let message = format!(
                "the link from {source} to {destination} has only the TCP streams of a slow period; TCP passes but UDP \
                 does not"
            );
            self.add_finding(Condition::Degraded, Subject::Link, message);
        }
        Some(LinkHealth {
            sites,
            round_trip_seconds: peers().filter_map(|peer| peer.round_trip_time).min().map(|time| time.as_secs_f64()),
            bits_per_second: links.iter().map(|link| link.delivery_rate).max()?.saturating_mul(8),
            capacity_bits_per_second: capacity.saturating_mul(8).min(max_rate),
            backlog_bytes: combine_backlogs(job, source, &links),
            progress_age_seconds: progress_age.map(|age| age.as_secs_f64()),
            limit: LinkLimit::find_limit(job, [source, destination], &self.statuses).filter(|_| !is_stalled),
            is_stalled,
            seconds_left,
            transport: TransportHealth::evaluate_links(links.iter().copied()),
        })
    }

    fn evaluate_relay(&mut self, relay: usize, answer: &Option<Answer>) -> RelayHealth {
        let (job, name) = (self.job, &self.job.relays[relay].name);
        let find_view =
            |status: &&'a RelayStatus| Some((status.relay, status.peers.iter().find(|peer| peer.relay == relay)?));
        let views: Vec<_> = self.statuses.iter().filter_map(find_view).collect();
        let live_view = views.iter().map(|(_, view)| view).find(|view| view.is_live);
        let mut status = answer.clone().and_then(Result::ok);
        // `JobHealth::waits` has them once for all relays.
        status.iter_mut().flat_map(|status| &mut status.runs).for_each(|run| run.waits.clear());
        let state = match (status.as_ref().map(|status| status.drain_state), live_view) {
            (Some(DrainState::Drained), _) => "drained",
            (Some(DrainState::Draining), _) | (None, Some(PeerStatus { is_draining: true, .. })) => "draining",
            (Some(DrainState::Serving), _) | (None, Some(_)) => "serving",
            (None, None) if views.is_empty() => "unknown",
            (None, None) => "silent",
        };
        if let Some(Err(error)) = answer {
            // An operator's machine often reaches no address of another site's relay, which is no fault.
            let has_reachable_sibling = !self.list_site_statuses(job.relays[relay].site).is_empty();
            if views.is_empty() || has_reachable_sibling || (live_view.is_none() && error.is_misconfiguration) {
                self.add_finding(Condition::Degraded, Subject::Relay, format!("relay {name} gives no status: {error}"));
            }
        }
        for (observer, view) in views.iter().filter(|(_, view)| !view.is_live) {
            let observer = &job.relays[*observer];
            let mut message = format!("relay {} cannot reach relay {name}", observer.name);
            message.extend(
                view.error
                    .iter()
                    .map(|error| format!(": {}", describe_dial_error(job, &view.address, Network::Wan, error))),
            );
            if let Some(age) = view.heartbeat_age.filter(|_| describe_mismatch(job, view).is_none()) {
                message += &format!(
                    "; it was connected until {} ago, so unless the network has changed, that relay or its gateway is down",
                    format_seconds(age.as_secs())
                );
            } else if view.error == Some(ConnectError::Timeout) {
                let (own_address, other_address) = (&observer.wan_address, &view.address);
                message += &format!(
                    "; no connection arrives from it either. One direction suffices: open {own_address} or {other_address}"
                );
            }
            self.add_finding(Condition::Degraded, Subject::Relay, message);
        }
        for (observer, _) in views.iter().filter(|(_, view)| is_udp_blocked(job, view)) {
            let [first, second] = [relay.min(*observer), relay.max(*observer)].map(|index| &job.relays[index]);
            let message = format!(
                "relays {} and {} connect by TCP but not by UDP (open wan_address {} or {} for UDP in the firewalls, \
                 or set bulk_transport = \"tcp\" in the job file)",
                first.name, second.name, first.wan_address, second.wan_address
            );
            self.add_finding(Condition::Degraded, Subject::Relay, message);
        }
        status.iter().for_each(|status| self.evaluate_lan(status));
        if matches!(state, "draining" | "drained") {
            let reasons =
                status.iter().map(|status| format!(": {}", status.drain_reasons.join(", "))).collect::<String>();
            self.add_finding(Condition::Degraded, Subject::Drain, format!("relay {name} is {state}{reasons}"));
        }
        RelayHealth { name: name.clone(), state, status }
    }

    /// Reports a relay that refuses the ranks of its site.
    fn evaluate_lan(&mut self, status: &RelayStatus) {
        let (job, relay) = (self.job, &self.job.relays[status.relay]);
        if !find_attached_ranks(job, status).is_empty() {
            return;
        }
        if let Some((description, age)) = &status.last_mismatch {
            let message = format!("{} ago, relay {} refused {description}", format_seconds(age.as_secs()), relay.name);
            self.add_finding(Condition::Degraded, Subject::Run, message);
        }
    }

    fn evaluate_ranks(&mut self) -> RankHealth {
        let mut ranks = RankHealth { phase: "idle", ..RankHealth::default() };
        let mut startup = Startup::default();
        for status in &self.statuses {
            ranks.connected.insert_all(&status.reachable);
            startup.merge_view(&status.startup);
        }
        let world = RankSet::from(0..self.job.get_world_size());
        let describe_exit = |site: &Site| startup.describe_early_exit(self.job, &site.ranks.clone().into());
        // A relay discards the exit of another submission only with the next heartbeat of the run.
        let is_running = self.find_run().is_some_and(|RunStatus { heard, run_log, .. }| {
            !heard.is_empty() && run_log.failures.is_empty() && !run_log.closed.contains_all(&world)
        });
        let mut start_failures: Vec<_> =
            self.job.sites.iter().filter(|_| !is_running).filter_map(describe_exit).collect();
        let launch_wait = self.find_launch_wait().filter(|_| !is_running && startup.run_idle_time.is_none());
        if start_failures.is_empty() && startup.started.is_empty() {
            let has_live_run = is_running || startup.run_idle_time.is_some();
            start_failures
                .extend(self.describe_abandoned_wait().or(self.describe_lost_launch().filter(|_| !has_live_run)));
        }
        self.evaluate_silent_run(&startup);
        for cause in &start_failures {
            let advice = "see that site's output, and submit it again; sites with a label wait up to join_timeout";
            self.add_finding(Condition::Failed, Subject::Run, format!("{cause} ({advice})"));
            (ranks.phase, ranks.has_start_failed) = ("not started", true);
        }
        let mut joining = startup.started;
        let is_superseded = |run: &RunStatus| match start_failures.is_empty() {
            false => run.heard.is_empty() || run.run_log.closed.contains_all(&world),
            true => {
                (run.heard.is_empty() && !joining.is_empty())
                    || (launch_wait.is_some() && (run.heard.is_empty() || run.run_log.settled.contains_all(&world)))
            }
        };
        let Some(run) = self.find_run().filter(|run| !is_superseded(run)) else {
            if !joining.is_empty() || (launch_wait.is_some() && start_failures.is_empty()) {
                (ranks.phase, ranks.missing) = ("joining", world);
                joining.remove_all(&ranks.connected);
                ranks.missing.remove_all(&ranks.connected);
                ranks.missing.remove_all(&joining);
                ranks.initializing = joining;
                let wait_times = self.statuses.iter().filter_map(|status| status.join_wait_time);
                ranks.join_wait_seconds = wait_times.max().or(launch_wait).map(|time| time.as_secs());
            }
            return ranks;
        };
        let mut settled = RankSet::default();
        ranks.silent = world.clone();
        let views: Vec<_> =
            self.statuses.iter().flat_map(|status| &status.runs).filter(|view| view.run_id == run.run_id).collect();
        for view in views {
            ranks.silent = ranks.silent.intersect_with(&find_silent_ranks(self.job, view));
            ranks.finalizing.insert_all(&view.run_log.closed);
            settled.insert_all(&view.run_log.settled);
            for failure in &view.run_log.failures {
                self.add_finding(Condition::Failed, Subject::Run, failure.cause.to_string());
            }
        }
        ranks.silent.remove_all(&self.unobserved);
        // The ranks learn of the commit one after another.
        if run.age < STALL_THRESHOLD + COMMIT_DURATION_PER_RANK * self.job.get_world_size() {
            ranks.silent.remove_all(&ranks.connected);
        }
        ranks.phase = match (run.heard.is_empty(), ranks.finalizing.contains_all(&world)) {
            (true, true) => "finished",
            // Finalize returns once all ranks are settled, but they count as heard for some time after their exit.
            (false, true) if settled.contains_all(&world) => "finished",
            (true, false) => "ended",
            (false, true) => "finalizing",
            (false, false) => "running",
        };
        ranks.idle_seconds = matches!(ranks.phase, "finished" | "ended").then_some(run.idle_time.as_secs());
        if !ranks.silent.is_empty() {
            let message = format!("no relay hears {}", ranks.silent.describe_by_site(self.job));
            self.add_finding(Condition::Stalled, Subject::Run, message);
        }
        ranks
    }
}
