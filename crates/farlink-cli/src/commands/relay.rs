//! `farlink relay`.

use std::io::{Read, Write};
use std::net::{AddrParseError, Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use farlink_config::{Job, Secret, parse_duration};
use farlink_net::DriverOptions;
use farlink_relay::{Relay, RelayOptions, StartError};
use nix::sys::signal::SigSet;
use rustix::process::{Pid, Signal};
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM, SIGUSR1, SIGXFSZ};
use signal_hook::iterator::Signals;

use super::allocation::{find_time_left, parse_deadline};

const SUPERVISED_VARIABLE: &str = "FARLINK_RELAY_SUPERVISED";
/// The value of that variable once the relay has crashed.
const RESTARTED_VALUE: &str = "restarted";
/// `EX_TEMPFAIL` of sysexits.h.
const TEMPORARY_FAILURE_CODE: u8 = 75;
const MIN_RESTART_INTERVAL: Duration = Duration::from_secs(1);

const EXAMPLES: &str = "\
Examples:
  farlink relay --config job.toml --name ocean-1
  farlink relay --config job.toml --name ocean-1 --supervise --metrics 9740 --log-format json

SIGTERM or SIGINT drains the relay, which then exits with status 0.";

/// Run one relay in the foreground
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The job file
    #[arg(long, value_name = "FILE", env = "FARLINK_CONFIG")]
    config: PathBuf,
    /// The relay's name in the job file
    #[arg(long, value_name = "RELAY")]
    name: String,
    /// Run the relay as a child process, and restart it whenever it crashes
    // Off by default, because systemd restarts a relay by itself. Turn it on under a batch system or `nohup`.
    // See `journal/operational-defaults.md`.
    #[arg(long)]
    supervise: bool,
    /// The longest drain after SIGTERM or SIGINT; senders resend whatever the relay still holds then
    #[arg(long, value_name = "DURATION", default_value = "10s", value_parser = parse_interval)]
    drain_timeout: Duration,
    /// When this relay's job ends, for the warning of `farlink launch` [default: the end of the Slurm job]
    #[arg(long, value_name = "TIME", value_parser = parse_deadline, overrides_with = "deadline")]
    deadline: Option<SystemTime>,
    /// Threads for bulk connections; above 4, at most one for each 16 MiB of relay_memory [default: the number of cores, at most 4]
    #[arg(long, value_name = "COUNT", value_parser = 1..=DriverOptions::MAX_BULK_WORKER_COUNT as i64)]
    threads: Option<i64>,
    /// Serve Prometheus metrics without authentication; a bare port binds 127.0.0.1
    // Off by default, because other users can read the port. Turn it on where Prometheus watches the gateways.
    // See `journal/operational-defaults.md`.
    #[arg(long, value_name = "[IP:]PORT", value_parser = parse_metrics_address)]
    metrics: Option<SocketAddr>,
    /// Append counters and measured memory to this file, as lines of JSON
    // Off by default, because the file grows without a bound. Turn it on to let `farlink verify` check the relay's
    // memory. See `journal/operational-defaults.md`.
    #[arg(long, value_name = "FILE")]
    statistics_file: Option<PathBuf>,
    /// The time between two lines of --statistics-file
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_interval)]
    #[arg(requires = "statistics_file")]
    statistics_interval: Duration,
    /// For fault tests: each SIGUSR1 flips one bit of a forwarded chunk
    #[arg(long, hide = true)]
    corrupt_on_sigusr1: bool,
}

/// Parses a duration that can be added to the current time, and that does not make a loop spin.
pub fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    let duration = parse_duration(text)?;
    anyhow::ensure!(
        (Duration::from_millis(1)..=Duration::from_hours(720)).contains(&duration),
        "out of range 1ms to 30days"
    );
    Ok(duration)
}

fn parse_metrics_address(text: &str) -> Result<SocketAddr, AddrParseError> {
    text.parse::<u16>().map(|port| (Ipv4Addr::LOCALHOST, port).into()).or_else(|_| text.parse())
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    // A write beyond `ulimit -f` then fails, as on a full disk. A sensor's command would inherit an ignored signal.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    // The parent may have blocked the signals that stop the relay, or that show its crash.
    SigSet::empty().thread_set_mask()?;
    if arguments.supervise {
        return supervise_relay(&arguments);
    }
    let is_supervised = std::env::var_os(SUPERVISED_VARIABLE).is_some();
    if is_supervised {
        // It would otherwise be "exe", after the path through which the supervisor starts it.
        nix::sys::prctl::set_name(c"farlink")?;
        // Without its supervisor, the relay drains and exits.
        rustix::process::set_parent_process_death_signal(Some(Signal::TERM))?;
    }
    let mut signals =
        Signals::new([SIGTERM, SIGINT].into_iter().chain(arguments.corrupt_on_sigusr1.then_some(SIGUSR1)))?;
    let (job, secret) = if is_supervised { receive_files()? } else { load_files(&arguments)? };
    let index = job.require_relay(&arguments.name)?;
    let options = RelayOptions {
        bulk_worker_count: arguments.threads.map(|count| count as usize),
        metrics_address: arguments.metrics,
        statistics: arguments.statistics_file.map(|path| (path, arguments.statistics_interval)),
    };
    let relay = if std::env::var_os(SUPERVISED_VARIABLE).is_some_and(|value| value == RESTARTED_VALUE) {
        let Some(relay) = restart_relay(&Arc::new(job), index, &secret, options) else {
            return Ok(ExitCode::from(TEMPORARY_FAILURE_CODE));
        };
        relay
    } else {
        Relay::start(Arc::new(job), index, &secret, options)?
    };
    // A query of Slurm may take a minute.
    let (weak_relay, deadline) = (Arc::downgrade(&relay), arguments.deadline);
    farlink_net::spawn_thread("farlink-deadline".into(), move || {
        if let Some((time_left, relay)) = find_time_left(deadline).zip(weak_relay.upgrade()) {
            relay.set_time_left(time_left);
        }
    })?;
    signals.forever().take_while(|signal| *signal == SIGUSR1).for_each(|_| relay.corrupt_next_chunk());
    tracing::info!(timeout = ?arguments.drain_timeout, "draining before exit");
    if relay.drain_and_stop("the relay is stopping", arguments.drain_timeout) {
        tracing::info!("relay stopped after a complete drain");
    } else {
        tracing::warn!("relay stopped at --drain-timeout; senders resend what it still held");
    }
    farlink_relay::stop_sensor_commands();
    Ok(ExitCode::SUCCESS)
}

/// Starts the relay after a crash, if need be without its statistics or metrics: a job may depend on it.
///
/// The same settings have worked before, so the cause of a failure may pass, as a name server's outage does.
fn restart_relay(job: &Arc<Job>, index: usize, secret: &Secret, mut options: RelayOptions) -> Option<Arc<Relay>> {
    loop {
        let error = match Relay::start(job.clone(), index, secret, options.clone()) {
            Ok(relay) => return Some(relay),
            Err(error) => error,
        };
        match error {
            StartError::StatisticsFile(..) => options.statistics = None,
            StartError::Metrics(..) => options.metrics_address = None,
            _ => {
                tracing::warn!("the restart failed: {:#}", anyhow::Error::from(error));
                return None;
            }
        }
        tracing::warn!("restarting without that option: {:#}", anyhow::Error::from(error));
    }
}

fn load_files(arguments: &Arguments) -> anyhow::Result<(Job, Secret)> {
    // A supervised relay parses the paths again, and would refuse a relative one that begins with `~`.
    let job = Job::load_for_relay(&std::path::absolute(&arguments.config)?, &arguments.name)?;
    let secret = Secret::load(&job.secret_file)?;
    Ok((job, secret))
}

/// Reads the secret and the job file, which the supervisor writes to standard input.
fn receive_files() -> anyhow::Result<(Job, Secret)> {
    let mut secret = [0; 32];
    std::io::stdin().read_exact(&mut secret)?;
    Ok((Job::parse(&std::io::read_to_string(std::io::stdin())?, "")?, Secret::from_bytes(secret)))
}

/// Repeats this command without `--supervise` until it exits by itself or a signal asks for a stop.
///
/// Every restart has the files and the executable of the first start: those on disk may already be the next run's.
fn supervise_relay(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let (job, secret) = load_files(arguments)?;
    let files = [&secret.as_bytes()[..], job.to_toml().as_bytes()].concat();
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGCHLD])?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0(std::env::current_exe()?).stdin(Stdio::piped());
    command.args(std::env::args_os().skip(1).filter(|word| word != "--supervise")).env(SUPERVISED_VARIABLE, "1");
    if let Some(deadline) = arguments.deadline {
        // A duration would begin anew with each restart.
        command.arg(format!("--deadline=@{}", deadline.duration_since(SystemTime::UNIX_EPOCH)?.as_secs()));
    }
    let mut is_restart = false;
    loop {
        let (mut child, start_time, mut is_stopping) = match command.spawn() {
            Ok(child) => (child, Instant::now(), false),
            // The cause of the crash, such as a lack of memory, may last for a while.
            Err(error) if is_restart => {
                tracing::warn!(%error, "cannot restart the relay; trying again");
                std::thread::sleep(MIN_RESTART_INTERVAL);
                match signals.pending().any(|signal| signal != SIGCHLD) {
                    true => return Ok(ExitCode::SUCCESS),
                    false => continue,
                }
            }
            Err(error) => return Err(error.into()),
        };
        // If this fails, the child has ended, and its status tells why.
        let _ = child.stdin.take().expect("standard input is a pipe").write_all(&files);
        let status = loop {
            if signals.wait().any(|signal| signal != SIGCHLD) {
                is_stopping = true;
                rustix::process::kill_process(Pid::from_child(&child), Signal::TERM)?;
            }
            if let Some(status) = child.try_wait()? {
                break status;
            }
        };
        match status.code() {
            Some(code @ 0..=2) => return Ok(ExitCode::from(code as u8)),
            _ if is_stopping => return Ok(ExitCode::SUCCESS),
            _ => tracing::warn!(%status, "the relay crashed; restarting it"),
        }
        command.env(SUPERVISED_VARIABLE, RESTARTED_VALUE);
        is_restart = true;
        std::thread::sleep(MIN_RESTART_INTERVAL.saturating_sub(start_time.elapsed()));
    }
}
