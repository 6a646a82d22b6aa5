//! `farlink drain`.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use farlink_config::Job;
use farlink_proto::{DrainState, OperatorRequest};
use farlink_relay::health::{Answer, Surveyor, find_dependent_ranks, is_run_of_job, list_run_names};

use super::{ConnectionArguments, escape_controls, parse_interval};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The time between two tests of the routes.
const RETEST_INTERVAL: Duration = Duration::from_secs(1);
/// A shorter `--timeout` still lets a test of the routes end within this time, because it takes 8 s on a faulty path.
const MIN_TEST_TIMEOUT: Duration = Duration::from_secs(30);

const EXAMPLES: &str = "\
Examples:
  farlink drain --config job.toml --name ocean-1            Returns once the relay can stop without a resend
  farlink drain --config job.toml --name ocean-1 --resume";

/// Move traffic off a relay, or return it to service
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// The relay's name in the job file
    #[arg(long, value_name = "RELAY")]
    name: String,
    /// End a drain that this command started
    #[arg(long)]
    resume: bool,
    /// The longest wait; the relay keeps draining after it
    #[arg(long, value_name = "DURATION", default_value = "30s", value_parser = parse_interval)]
    timeout: Duration,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { connection, name, resume, timeout } = arguments;
    let surveyor = connection.create_surveyor()?;
    let relay = surveyor.job.require_relay(&name)?;
    let send_request =
        |request| surveyor.send_request(relay, &request).with_context(|| format!("cannot reach relay {name}"));
    let [deadline, test_deadline] = [timeout, timeout.max(MIN_TEST_TIMEOUT)].map(|timeout| Instant::now() + timeout);
    let mut status = send_request(OperatorRequest::SetDrain(!resume))?;
    if resume {
        let reasons = escape_controls(&status.drain_reasons.join(", "));
        ensure!(status.drain_state == DrainState::Serving, "relay {name} stays out of service: {reasons}");
        writeln!(io::stdout(), "Relay {name} is in service.")?;
        return Ok(ExitCode::SUCCESS);
    }
    let mut last_finding = None;
    loop {
        ensure!(status.drain_state != DrainState::Serving, "relay {name} was resumed or restarted during the drain");
        let obstacle = if status.drain_state == DrainState::Drained {
            let site = &surveyor.job.sites[surveyor.job.relays[relay].site];
            if site.relays.len() == 1 {
                let site = &site.name;
                writeln!(
                    io::stdout(),
                    "Relay {name} is drained. It is the only relay of site {site}, so a stop cuts that site off until a restart."
                )?;
                return Ok(ExitCode::SUCCESS);
            }
            // Between two exchanges, even the only route holds nothing.
            let answers = surveyor.test_routes_until(test_deadline);
            if Instant::now() >= test_deadline {
                last_finding.take().unwrap_or("the test of the other routes has not ended; raise --timeout".to_owned())
            } else if let Some(ranks) = describe_dependent_ranks(&surveyor, relay, &answers) {
                std::thread::sleep(RETEST_INTERVAL.min(deadline.saturating_duration_since(Instant::now())));
                let finding = format!(
                    "it is the only known route for {ranks}, which its stop cuts off; `farlink status` names the faulty paths"
                );
                last_finding.insert(finding).clone()
            } else if send_request(OperatorRequest::GetStatus)?.drain_state == DrainState::Drained {
                break;
            } else {
                "it was used or resumed during the test of the other routes".to_owned()
            }
        } else {
            format!("it still holds {} bytes, and may be the only route for some ranks", status.statistics.held_bytes)
        };
        ensure!(
            Instant::now() < deadline,
            "relay {name} cannot stop after {timeout:?}, and keeps draining: {obstacle}"
        );
        std::thread::sleep(POLL_INTERVAL);
        status = send_request(OperatorRequest::GetStatus)?;
    }
    writeln!(io::stdout(), "Relay {name} is drained. It can stop without a resend; --resume returns it to service.")?;
    Ok(ExitCode::SUCCESS)
}

/// Describes the ranks of the first run for which the test in `answers` shows no route without `relay`.
fn describe_dependent_ranks(surveyor: &Surveyor, relay: usize, answers: &[Option<Answer>]) -> Option<String> {
    let describe_ranks = |job: &Job, answers: &[_]| {
        let ranks = find_dependent_ranks(job, relay, answers);
        let run = job.run_name.as_ref().map_or_else(String::new, |name| format!(" in run {name}"));
        (!ranks.is_empty()).then(|| ranks.describe_by_site(job) + &run)
    };
    describe_ranks(&surveyor.job, answers).or_else(|| {
        let other_runs = list_run_names(answers).into_iter().filter(|run| !is_run_of_job(run, &surveyor.job));
        let mut surveyors = other_runs.filter_map(|run| surveyor.select_run(&run));
        surveyors.find_map(|other| describe_ranks(&other.job, &other.repeat_survey(answers)))
    })
}
