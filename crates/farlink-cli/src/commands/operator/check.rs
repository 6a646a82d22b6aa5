//! `farlink check`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use farlink_config::Job;
use farlink_proto::{PeerStatus, RankSet, RelayStatus};
use farlink_relay::health::{JobHealth, Subject, Surveyor};
use serde::Serialize;

use super::{ConnectionArguments, escape_controls, host, program, throughput};

/// A relay that has just started needs this long to connect to its peers and to measure the link.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_secs(1);

const EXAMPLES: &str = "\
Examples:
  farlink check --config job.toml --offline          Validate the files, and print the job with its defaults
  farlink check --program ./ocean_model              Test an executable and its MPI library, without running it
  farlink check --config job.toml --name ocean-1     On that relay's gateway, once all relays run
  farlink check --config job.toml --site ocean       On a compute node of the site
  farlink check --config job.toml --site ocean --wait-for atmosphere

Unless a job is running, the relays fill the link for 3.5 s to measure its throughput.

Exit status: 0 if nothing failed, 1 if a check failed, 2 on a bad file.";

/// Test a deployment before ranks are allocated
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
#[command(mut_arg("config", |argument| argument.required(false).required_unless_present("program")))]
pub struct Arguments {
    #[command(flatten)]
    connection: Option<ConnectionArguments>,
    /// Also test whether this executable will work, and list the functions that it must not call across sites
    #[arg(long, value_name = "FILE", value_hint = clap::ValueHint::ExecutablePath)]
    program: Vec<PathBuf>,
    /// Also test this machine as the gateway of this relay: limits, TCP settings and sensors
    #[arg(long, value_name = "RELAY", requires = "config")]
    name: Option<String>,
    /// First wait, for at most join_timeout, until all ranks of this site, or its `farlink launch`, have started
    #[arg(long, value_name = "SITE", requires = "config")]
    wait_for: Option<String>,
    /// Only validate the job file and the secret file, and print the normalized job or test --program
    #[arg(long, conflicts_with_all = ["name", "wait_for"])]
    offline: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Outcome {
    Ok,
    Warning,
    Failure,
}

#[derive(Default, Serialize)]
pub(super) struct Report {
    failure_count: usize,
    checks: Vec<Check>,
}

#[derive(Serialize)]
struct Check {
    outcome: Outcome,
    message: String,
}

impl Report {
    pub(super) fn add_check(&mut self, outcome: Outcome, message: String) {
        self.failure_count += usize::from(outcome == Outcome::Failure);
        self.checks.push(Check { outcome, message });
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut report = Report::default();
    let surveyor = arguments.connection.as_ref().map(ConnectionArguments::create_surveyor).transpose()?;
    if let Some(surveyor) = surveyor.as_ref().filter(|_| arguments.offline) {
        surveyor.job.check_relay_memory()?;
    }
    match surveyor {
        Some(surveyor) if !arguments.offline => check_deployment(&surveyor, &arguments, &mut report)?,
        Some(surveyor) if arguments.program.is_empty() => {
            let text = surveyor.job.to_toml();
            let text = if arguments.json { serde_json::to_string_pretty(&text.parse::<toml::Table>()?)? } else { text };
            writeln!(io::stdout(), "{}", text.trim_end())?;
            return Ok(ExitCode::SUCCESS);
        }
        _ => {}
    }
    arguments.program.iter().for_each(|path| program::check_program(path, &mut report));

    if arguments.json {
        writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&report)?)?;
    } else {
        for Check { outcome, message } in &report.checks {
            writeln!(io::stdout(), "{:8}{}", format!("{outcome:?}").to_uppercase(), escape_controls(message))?;
        }
        writeln!(io::stdout(), "\n{} of {} checks failed.", report.failure_count, report.checks.len())?;
    }
    Ok(ExitCode::from(u8::from(report.failure_count > 0)))
}

fn check_deployment(surveyor: &Surveyor, arguments: &Arguments, report: &mut Report) -> anyhow::Result<()> {
    let job = &*surveyor.job;
    let relay = arguments.name.as_ref().map(|name| job.require_relay(name)).transpose()?;
    if let Some(name) = &arguments.wait_for {
        wait_for_site(surveyor, job.require_site(name)?, report);
    }
    let mut health = survey_settled_relays(surveyor);
    check_network(job, &health, report);
    host::check_lan(surveyor, &health, report);
    throughput::check_throughput(surveyor, &mut health, report);
    if let Some((relay, connection)) = relay.zip(arguments.connection.as_ref()) {
        host::check_gateway(job, relay, &health, report);
        host::check_relay_settings(&connection.config, &job.relays[relay].name, report);
        return Ok(());
    }
    host::check_compute_node(report);
    if arguments.program.is_empty() {
        program::check_default_library(report);
    }
    if surveyor.site.is_none() {
        let message = "a relay that answers only on its wan_address passes; to test the lan_address that ranks dial, \
                       run this with --site on a compute node";
        report.add_check(Outcome::Warning, message.to_owned());
    }
    Ok(())
}

fn wait_for_site(surveyor: &Surveyor, site: usize, report: &mut Report) {
    let job = &surveyor.job;
    let deadline = Instant::now() + job.join_timeout;
    tracing::info!(site = job.sites[site].name, "waiting for the site's ranks to start");
    loop {
        let answers = surveyor.collect_answers();
        let mut missing = RankSet::from(job.sites[site].ranks.clone());
        answers.iter().flatten().flatten().for_each(|status| missing.remove_all(&find_started_ranks(status)));
        if missing.is_empty() {
            return report.add_check(Outcome::Ok, format!("all ranks of site {} have started", job.sites[site].name));
        }
        // That launch starts its ranks only once every site has one. A relay that resumes takes old notices for new ones.
        let mut statuses = answers.iter().flatten().flatten().peekable();
        if statuses.peek().is_some() && statuses.all(|status| status.launching_sites.contains(&site)) {
            let message = format!("the `farlink launch` of site {} has started", job.sites[site].name);
            return report.add_check(Outcome::Ok, message);
        }
        let is_misconfigured =
            answers.iter().flatten().all(|answer| answer.as_ref().is_err_and(|error| error.is_misconfiguration));
        if is_misconfigured || Instant::now() >= deadline {
            let advice = "check that site's batch queue and its relays, or raise join_timeout in the job file";
            let message = format!("did not see {} start; {advice}", missing.describe_by_site(job));
            return report.add_check(Outcome::Failure, message);
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the connected ranks that wait to join, or whose run has neither failed nor begun to finalize.
fn find_started_ranks(status: &RelayStatus) -> RankSet {
    let mut started = status.startup.started.clone();
    let runs = status.runs.iter().filter(|run| run.run_log.failures.is_empty() && run.run_log.closed.is_empty());
    runs.for_each(|run| started.insert_all(&run.heard));
    started.intersect_with(&status.reachable)
}

/// Asks again after `SETTLING_TIME` if a relay may have just started.
fn survey_settled_relays(surveyor: &Surveyor) -> JobHealth {
    let survey_health = || {
        let answers = surveyor.test_routes();
        let mut health = JobHealth::evaluate_answers(&surveyor.job, &answers);
        health.add_named_runs(surveyor.evaluate_named_runs(&answers));
        health
    };
    let health = survey_health();
    let has_just_started =
        health.relays.iter().flat_map(|relay| &relay.status).any(|status| status.uptime < SETTLING_TIME);
    if !has_just_started
        && health.findings.iter().all(|finding| !matches!(finding.subject, Subject::Link | Subject::Relay))
    {
        return health;
    }
    std::thread::sleep(SETTLING_TIME);
    survey_health()
}

fn check_network(job: &Job, health: &JobHealth, report: &mut Report) {
    for finding in &health.findings {
        match finding.subject {
            Subject::Link | Subject::Relay | Subject::Path => {
                report.add_check(Outcome::Failure, finding.message.clone())
            }
            Subject::Drain => report.add_check(Outcome::Warning, finding.message.clone()),
            Subject::Run | Subject::Pair => {}
        }
    }
    for (name, status) in health.relays.iter().filter_map(|relay| Some((&relay.name, relay.status.as_ref()?))) {
        report.add_check(Outcome::Ok, format!("relay {name} has this secret, job file and protocol version"));
        for peer in status.peers.iter().filter(|peer| peer.is_live) {
            report.add_check(Outcome::Ok, describe_connection(name, &job.relays[peer.relay].name, peer));
        }
    }
    for site in job.sites.iter().filter(|site| site.relays.len() == 1) {
        let message = format!("site {} has one relay, so its loss cuts the site off; add a [[site.relay]]", site.name);
        report.add_check(Outcome::Warning, message);
    }
}

fn describe_connection(name: &str, peer_name: &str, peer: &PeerStatus) -> String {
    let direction = match (peer.outbound_connections, peer.inbound_connections) {
        (0, _) => format!("only {peer_name} can dial"),
        (_, 0) => format!("only {name} can dial"),
        _ => "both can dial".to_owned(),
    };
    let round_trip = peer.round_trip_time.map(|time| format!(", round trip {:.1} ms", time.as_secs_f64() * 1e3));
    format!("relay {name} reaches relay {peer_name}: {direction}{}", round_trip.unwrap_or_default())
}
