//! `farlink signal`.

use std::io::{self, Write};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use farlink_campaign::{Attempt, DEADLINE_SIGNAL_ID};
use farlink_config::{describe_label, parse_signal};
use farlink_proto::{OperatorRequest, RunStatus, SignalRequest};
use farlink_relay::health::list_run_names;

use super::ConnectionArguments;

/// Every heartbeat and status of a run repeats its signals, so their number is limited.
const MAX_REQUEST_COUNT: usize = 16;

const EXAMPLES: &str = "\
Examples:
  farlink signal --config job.toml SIGUSR1

Each rank of every site gets the signal once, also with --site. Under `farlink launch`, no further attempt follows.";

/// Send a signal to every rank of the running job
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    /// SIGUSR1, SIGUSR2, SIGTERM, SIGINT, SIGHUP or SIGXCPU
    #[arg(value_parser = parse_signal, default_value = "SIGUSR1")]
    signal: i32,
}

pub fn run_command(Arguments { connection, signal: number }: Arguments) -> anyhow::Result<ExitCode> {
    let surveyor = connection.create_surveyor()?.adopt_rank_counts();
    let (job, answers) = (&surveyor.job, surveyor.collect_answers());
    if answers.iter().flatten().all(Result::is_err) {
        let errors = answers.iter().flatten().filter_map(|answer| Some(answer.as_ref().err()?.to_string()));
        bail!("no relay answers: {}", Vec::from_iter(errors).join("; "));
    }
    let runs = answers.iter().flatten().flatten().flat_map(|status| &status.runs);
    let is_running = |run: &&RunStatus| !run.run_log.confirmed.contains_all(&run.heard);
    let run = runs.filter(is_running).min_by_key(|run| run.age);
    let run = run.with_context(|| {
        let names = list_run_names(&answers).into_iter().filter(|run| run.is_running).filter_map(|run| run.name);
        let names = Vec::from_iter(names.map(|name| name.to_string())).join(", ");
        let advice = if names.is_empty() { names } else { format!("; --run selects one of {names}") };
        format!("no run is in progress: its ranks have ended, or have not all joined{advice}")
    })?;
    ensure!(
        run.run_log.failures.is_empty() || run.label.as_ref().and_then(Attempt::parse_label).is_none(),
        "the last attempt of `farlink launch` has failed; repeat this command once the next one runs"
    );
    ensure!(
        run.run_log.signals.len() < MAX_REQUEST_COUNT * job.sites.len(),
        "the run has had {MAX_REQUEST_COUNT} signals, which is the limit"
    );
    let id = rand::random_range(DEADLINE_SIGNAL_ID + 1..=u32::MAX.into());
    let signals = Vec::from_iter((0..job.sites.len()).map(|site| SignalRequest { id, site, number }));
    let request = OperatorRequest::SendSignals { run_id: run.run_id, signals };
    let new_answers = surveyor.ask_relays(&request, |relay| matches!(answers[relay], Some(Ok(_))));
    let mut runs = new_answers.iter().flatten().flatten().flat_map(|status| &status.runs);
    ensure!(
        runs.any(|run| run.run_log.signals.iter().any(|signal| signal.id == id)),
        "no relay has confirmed the request, so the ranks may or may not get the signal"
    );
    let label = describe_label(run.label.as_ref());
    writeln!(
        io::stdout(),
        "The relays pass signal {number} to the {} ranks of the run with {label}.",
        job.get_world_size()
    )?;
    Ok(ExitCode::SUCCESS)
}
