//! `farlink launch`: the arguments, and the setup of a `farlink_campaign::Launcher`.

mod checkpoints;
mod driver;
mod lock_probe;
mod nodes;
mod periodic_query;
mod process_group;
mod record;
mod relays;
#[allow(unsafe_code)]
mod session;
mod summary;

use std::ffi::OsString;
use std::io::{self, Write};
use std::path::{self, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use farlink_campaign::{Outcome, OutcomeKind, Settings};
use farlink_config::{Secret, parse_signal, print_diagnostic};
use nix::sys::signal::SigSet;

use self::driver::Driver;
use self::record::CampaignRecord;
use self::summary::Summary;
use super::allocation::{find_time_left, parse_deadline};
use super::operator::escape_controls;
use super::relay::parse_interval;
use super::run_name::RunArgument;

/// The longest default of `--restart-timeout`. A site holds its nodes for that time.
const DEFAULT_RESTART_TIMEOUT: Duration = Duration::from_hours(1);

const EXAMPLES: &str = "\
Examples:
  farlink launch --config job.toml --site ocean --max-attempts 20 --list-checkpoints ./list_restarts.sh \\
      -- srun farlink exec --config job.toml --site ocean -- ./run_ocean.sh

Run it once for each site. Before each attempt, the sites agree on the greatest checkpoint that all have from one
attempt. The command gets FARLINK_CHECKPOINT, FARLINK_ATTEMPT and FARLINK_LABEL; the label must reach every rank.
With --run it also gets FARLINK_RUN, and the label includes the name.

Exit status:
   0  finished at every site              6  no common checkpoint, a failed listing, or no label
   1  a duplicate, or another error       7  stopped after a signal for the ranks
   2  bad usage or a bad file             8  cancelled by SIGTERM, SIGINT or SIGHUP
   3  this site failed                   75  stopped for a deadline: submit again
   4  another site failed                76  a site has too few nodes: submit again
   5  the link failed";

/// Run a site's launcher, and restart all sites from a common checkpoint after a failure
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The job file
    #[arg(long, value_name = "FILE", env = "FARLINK_CONFIG")]
    config: PathBuf,
    /// The site that the command starts
    #[arg(long, env = "FARLINK_SITE")]
    site: String,
    #[command(flatten)]
    run: RunArgument,
    /// A shell command that prints one number a line for each complete checkpoint; 0 is the initial state [default: echo 0]
    #[arg(long, value_name = "COMMAND")]
    list_checkpoints: Option<OsString>,
    /// A shell command that removes all checkpoints after FARLINK_CHECKPOINT, also incomplete ones, before each attempt
    // Off by default, because only the user knows the files. Without it, the number of a checkpoint that a failed attempt
    // has left at one site is never used again, nor the next one, which it may have begun. See `journal/campaigns.md`.
    #[arg(long, value_name = "COMMAND")]
    discard_checkpoints: Option<OsString>,
    /// The file that records which attempt wrote which checkpoint [default: JOB.SITE.campaign or JOB@RUN.SITE.campaign beside the job file]
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// The most attempts of this launch
    #[arg(long, value_name = "COUNT", default_value = "20", value_parser = clap::value_parser!(u32).range(1..))]
    max_attempts: u32,
    /// The most consecutive failed attempts, or launches that end with status 75 or 76, without a newer common checkpoint
    #[arg(long, value_name = "COUNT", default_value = "3", value_parser = clap::value_parser!(u32).range(1..))]
    max_repeated_failures: u32,
    /// The nodes that the command needs; the Slurm job's other nodes are spares [default: all nodes of the job]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    min_nodes: Option<u32>,
    /// The end of this allocation: 8h, 2027-01-31T18:00:00Z or @1801418400 [default: the end of the Slurm job]
    #[arg(long, value_name = "TIME", value_parser = parse_deadline)]
    deadline: Option<SystemTime>,
    /// The time between --deadline-signal and the earliest deadline of any site; the greatest value of the sites counts
    #[arg(long, value_name = "DURATION", default_value = "5m", value_parser = parse_interval)]
    deadline_margin: Duration,
    /// The signal that asks this site's ranks to write a checkpoint and to end
    #[arg(long, value_name = "SIGNAL", default_value = "SIGUSR1", value_parser = parse_signal)]
    deadline_signal: i32,
    /// The time between a failure and SIGTERM for the command, which SIGKILL follows after 0.5 s; with abort_signal, abort_grace_period is added
    #[arg(long, value_name = "DURATION", default_value = "3s", value_parser = parse_interval)]
    grace_period: Duration,
    /// The longest wait for a silent site after an attempt [default: join_timeout, at most 1h]
    #[arg(long, value_name = "DURATION", value_parser = parse_interval)]
    restart_timeout: Option<Duration>,
    /// Print the outcome as a JSON object, in the last line of standard output
    #[arg(long)]
    json: bool,
    /// The site's launcher and its arguments
    #[arg(required = true, trailing_var_arg = true, value_hint = clap::ValueHint::CommandWithArguments)]
    command: Vec<OsString>,
}

pub fn run_command(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    // The parent may have blocked the signals that cancel the launch.
    SigSet::empty().thread_set_mask()?;
    arguments.config = path::absolute(&arguments.config)?;
    let job = Arc::new(arguments.run.load_job(&arguments.config)?);
    let secret = Secret::load(&job.secret_file)?;
    let site = job.require_site(&arguments.site).map_err(|error| error.with_path(&arguments.config))?;
    // No name has an `@`, so the records of two runs or sites never have one path.
    let run_suffix = job.run_name.as_ref().map_or_else(String::new, |name| format!("@{name}"));
    let default_path = arguments.config.with_file_name(format!("{}{run_suffix}.{}.campaign", job.name, arguments.site));
    let record_path = path::absolute(arguments.record.as_ref().unwrap_or(&default_path))?;
    let Some(record) = CampaignRecord::lock_record(record_path.clone(), &arguments.site)? else {
        let message = format!(
            "another `farlink launch` of site {:?}, or its command, is running: it has locked {record_path:?}",
            arguments.site
        );
        let outcome = Outcome { kind: OutcomeKind::Duplicate, message };
        return print_summary(&Summary::from_outcome(&job, site, &outcome), arguments.json);
    };
    let start_milliseconds = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
    let settings = Settings {
        job: job.clone(),
        site,
        launcher_id: start_milliseconds << 22 | rand::random_range(0..1 << 22),
        max_attempts: arguments.max_attempts,
        max_repeated_failures: arguments.max_repeated_failures,
        has_checkpoints: arguments.list_checkpoints.is_some(),
        can_discard: arguments.discard_checkpoints.is_some(),
        deadline: find_time_left(arguments.deadline).map(|time_left| farlink_net::read_clock() + time_left),
        deadline_margin: arguments.deadline_margin,
        deadline_signal: arguments.deadline_signal,
        grace_period: arguments.grace_period,
        restart_timeout: arguments.restart_timeout.unwrap_or(job.join_timeout.min(DEFAULT_RESTART_TIMEOUT)),
    };
    let mut driver = Driver::new(&arguments, settings, &secret, &record)?;
    let outcome = driver.run_campaign()?;
    let attempts = std::mem::take(&mut driver.attempts);
    let early_relays = driver.relays.list_early_relays();
    let summary = Summary { attempts, early_relays, ..Summary::from_outcome(&job, site, &outcome) };
    let has_failed =
        matches!(outcome.kind, OutcomeKind::SiteFailed { .. } | OutcomeKind::LinkFailed | OutcomeKind::NoCheckpoint);
    // Without an attempt, such ranks belong to another job, which the report would fail.
    let has_other_job = summary.attempts.is_empty() && driver.has_pending_submission;
    if has_failed && !driver.has_submission && !has_other_job {
        driver.relays.report_failed_start(summary.exit_status, summary.message);
    }
    record.release_lock();
    print_summary(&summary, arguments.json)
}

fn print_summary(summary: &Summary, is_json: bool) -> anyhow::Result<ExitCode> {
    let advice = if summary.submit_again { "; submit every site again" } else { "" };
    print_diagnostic(&format!("{}: {}{advice}", summary.outcome.replace('_', " "), escape_controls(summary.message)));
    if is_json {
        // The command's output may lack its last newline.
        let separator = if summary.attempts.is_empty() { "" } else { "\n" };
        // The other sites act on the same status, so a full disk must not change it.
        if let Err(error) = writeln!(io::stdout(), "{separator}{}", serde_json::to_string(summary)?) {
            print_diagnostic(&format!("cannot print the outcome for --json: {error}"));
        }
    }
    Ok(ExitCode::from(summary.exit_status))
}
