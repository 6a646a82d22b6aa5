//! `farlink exec`: starts ranks with the MPI library preloaded, and reports their exits to the relays.

mod exit_report;
mod hydra_proxy;
mod initialization;
mod launch_report;
mod launcher;
pub mod library;
#[allow(unsafe_code)]
mod orphans;
mod outcome;
mod script_watch;
#[allow(unsafe_code)]
mod signals;
mod submission;
#[allow(unsafe_code)]
mod supervisor;

use std::collections::BTreeMap;
use std::ffi::{CString, OsStr, OsString};
use std::os::unix::process::ExitStatusExt;
use std::path::{self, PathBuf};
use std::process::{Command, ExitCode, ExitStatus, Stdio};
use std::time::Duration;
use std::{env, fs, io, thread};

use anyhow::Context;
use farlink_campaign::{Attempt, FORWARDED_LABEL_VARIABLE};
use farlink_config::limits::{FILE_SIZE, FiniteLimits, MEMORY_LIMITS, THREAD_LIMITS, add_limits};
use farlink_config::preload::{
    JOIN_MARKER_VARIABLE, JoinStage, LAUNCH_TIME_VARIABLE, find_finalized_process, get_lock_path,
    list_guarded_variables, read_join_marker,
};
use farlink_config::{
    ConfigError, Job, LABEL_VARIABLE, RUN_VARIABLE, RankEnvironment, RunLabel, Secret, print_diagnostic,
};
use farlink_proto::OperatorRequest;
use farlink_runtime::{RunRecord, RunStage};
use tempfile::TempPath;

use self::exit_report::{ExitReporter, PendingStart};
use self::hydra_proxy::HydraProxy;
use self::launch_report::LaunchIdentity;
use self::outcome::LaunchOutcome;
use self::script_watch::ScriptWatch;
use self::signals::SupervisorEnd;
use self::supervisor::Supervisor;
use super::attempt_lock::acquire_attempt_lock;
use super::run_name::RunArgument;

const EXAMPLES: &str = "\
Examples:
  mpirun -np 480 farlink exec --config job.toml --site ocean -- ./ocean_model
  srun farlink exec --config job.toml --site atmosphere --label step-40 -- ./atmosphere_model --restart
  farlink exec --config job.toml --site ocean -n 4 -- ./rust_program

Exit status: that of the program, or 128 plus the number of the signal that ended it; with -n, of the first to fail.
A program that ends without joining the job, or without a successful finalize, has failed: status 0 becomes 1. Under a
launcher, that exit waits for the checkpoints of the other ranks, for up to failure_timeout plus the grace period,
or up to checkpoint_timeout if MPI_Finalize has returned a failure.

MPI_Init fails on purpose, with an error about farlink_preload_has_no_effect or MPIR_CVAR_REDUCE_SHORT_MSG_SIZE, if the
program links its MPI statically or is set-user-ID, if a wrapper replaced LD_PRELOAD, or if the program opens an MPI
library that was linked with -nostartfiles, or whose symbol table the process may not write.";

/// How long a relay that does not answer delays the exit. The launcher learns of a failure only after it.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// The time that the other ranks of a site give its first rank to explain a failure that they share.
const STAGGER_DELAY: Duration = Duration::from_secs(1);

/// Run one rank under mpirun or srun, or start all ranks of a site on this machine
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The job file
    #[arg(long, value_name = "FILE", env = "FARLINK_CONFIG")]
    config: PathBuf,
    /// The site that the ranks belong to
    #[arg(long, env = "FARLINK_SITE")]
    site: String,
    #[command(flatten)]
    run: RunArgument,
    /// Join only submissions with the same label, such as the restart step; without one, another site's failed start fails this one
    #[arg(long, value_name = "TEXT", env = LABEL_VARIABLE)]
    label: Option<OsString>,
    /// Start the site's N ranks without a launcher; an MPI program with several ranks needs its MPI's launcher
    #[arg(short = 'n', long = "ranks", value_name = "N")]
    rank_count: Option<u32>,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true, value_hint = clap::ValueHint::CommandWithArguments)]
    program: Vec<OsString>,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (exit_code, fatal_signal) = supervise_ranks(arguments)?;
    if let Some(signal) = fatal_signal {
        signals::raise_fatal_signal(signal);
    }
    Ok(ExitCode::from(exit_code))
}

/// Returns the exit code, and the signal that has ended a launcher's rank before its join. The launcher must see that
/// signal: Hydra ignores any exit code of a process that has not initialized PMI, and leaves the other ranks waiting.
fn supervise_ranks(arguments: Arguments) -> anyhow::Result<(u8, Option<i32>)> {
    let (start_time, supervisor_id) = (farlink_net::read_clock(), rand::random());
    // The path is absolute because the program may change its directory before it joins.
    let config = path::absolute(&arguments.config)?;
    let label_text = arguments.label.or_else(|| env::var_os(FORWARDED_LABEL_VARIABLE));
    let job = apply_attempt_run(arguments.run.load_job(&config)?, label_text.as_deref())?;
    let secret = Secret::load(&job.secret_file)?;
    let site = job.require_site(&arguments.site).map_err(|error| error.with_path(&config))?;
    let reporter = &ExitReporter::new(&job, &secret, site);
    let mut identity = LaunchIdentity { supervisor_id, submission: None, label: None, start_time };
    let label = label_text.as_deref().map(RunLabel::parse_argument).transpose();
    let launch = label.and_then(|label| {
        identity.label = label;
        check_attempt_label(label_text.as_deref())?;
        launcher::plan_launch(&job.sites[site], arguments.rank_count)
    });
    let launch = launch.inspect_err(|error| {
        let (status, launch) = (format!("exit status: 2; {error}"), identity.describe_launch());
        let request = OperatorRequest::ReportInvalidLaunch { status, launch };
        thread::scope(|scope| reporter.send_report(scope, job.sites[site].ranks.start, &request));
    })?;
    identity.submission = launch.submission.as_ref().map(|text| farlink_codec::compute_crc(text.as_bytes()).into());
    let mut supervisor = Supervisor::new();
    let mut start = PendingStart {
        reporter,
        identity: &identity,
        rank: job.sites[site].ranks.start + launch.ranks.start,
        exit_code: 1,
    };
    let library_path = library::extract_library()?;
    let mut preload = library_path.clone().into_os_string();
    // Libraries that the user preloads come first, so that a profiler's PMPI_ calls reach Farlink.
    if let Some(existing) = env::var_os("LD_PRELOAD").filter(|existing| !existing.is_empty()) {
        preload = [existing, preload].join(":".as_ref());
    }
    // AddressSanitizer refuses to start after another preloaded library, which might replace `malloc`. Farlink does not.
    let sanitizer_options =
        OsString::from_iter(["verify_asan_link_order=0:".into(), env::var_os("ASAN_OPTIONS").unwrap_or_default()]);

    let mut outcome = LaunchOutcome::new(&library_path, supervisor_id, job.sites[site].ranks.start)?;
    let (mut join_markers, mut lock_files, mut script_watch) = (BTreeMap::new(), Vec::new(), ScriptWatch::new());
    let attempt = identity.label.as_ref().and_then(Attempt::parse_label).map(|(attempt, _)| attempt);
    let world_ranks = start.rank..start.rank + launch.ranks.len() as u32;
    let attempt_lock = attempt.map(|attempt| acquire_attempt_lock(&job.secret_file, world_ranks, attempt)).transpose();
    let attempt_lock = attempt_lock.with_context(|| {
        format!("cannot lock {:?} for `farlink launch`; move secret_file to a file system with locks", job.secret_file)
    })?;
    for rank in launch.ranks.clone() {
        let environment = RankEnvironment {
            config: config.clone(),
            site: arguments.site.clone(),
            rank,
            submission: launch.submission.clone(),
            supervisor: Some(supervisor_id),
        };
        let world_rank = environment.find_world_rank(&job)?;
        start.rank = world_rank;
        let mut command = Command::new(&arguments.program[0]);
        command.env_remove("FARLINK_SUBMISSION");
        command.args(&arguments.program[1..]).envs(environment.to_variables()).env("LD_PRELOAD", &preload);
        let marker = library::create_join_marker(&library_path)?;
        command.envs(list_guarded_variables()).env(JOIN_MARKER_VARIABLE, marker.path());
        command.envs(identity.label.as_ref().map(|label| (LABEL_VARIABLE, label.as_str())));
        command.envs(job.run_name.as_ref().map(|name| (RUN_VARIABLE, name.as_str())));
        // A launcher may have passed on only the label, and this rank would then start from another checkpoint.
        command.envs(attempt.iter().flat_map(Attempt::list_variables));
        command.env(LAUNCH_TIME_VARIABLE, start_time.0.to_string());
        command.env("ASAN_OPTIONS", &sanitizer_options);
        let lock_path = get_lock_path(marker.path());
        lock_files.push(TempPath::try_from_path(&lock_path)?);
        fs::File::create(&lock_path)?;
        join_markers.insert(world_rank, marker.into_temp_path());
        if rank != launch.ranks.start {
            command.stdin(Stdio::null());
        }
        script_watch.add_child(world_rank, lock_path);
        if let Err(error) = supervisor.spawn_rank(world_rank, &mut command) {
            let is_exhausted = matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::OutOfMemory);
            let limits = FiniteLimits(if is_exhausted { THREAD_LIMITS } else { &[] });
            print_diagnostic(&format!("cannot run {:?}: {error}{limits}", arguments.program[0]));
            start.exit_code = if error.kind() == io::ErrorKind::NotFound { 127 } else { 126 };
            return Ok((start.exit_code, None));
        }
    }
    // The signal observers must not inherit it: they outlive a killed rank.
    drop(attempt_lock);

    let lock_paths: Vec<_> =
        lock_files.iter().map(|path| CString::new(path.as_os_str().as_encoded_bytes())).collect::<Result<_, _>>()?;
    let handle_kill = || {
        let killed_ranks = join_markers.iter().zip(&lock_paths).filter_map(|((rank, marker), lock_path)| {
            // The lock file is empty until the rank has finalized, or this process has revoked the file after a signal. Its
            // own report may not have been sent by then.
            let is_in_run = |record: RunRecord| matches!(record.stage, RunStage::Joined | RunStage::CallFailed);
            let is_in_job = read_join_marker(marker) == JoinStage::Joining
                && (fs::metadata(get_lock_path(marker)).is_ok_and(|metadata| metadata.len() == 0)
                    || outcome.read_record(*rank).is_ok_and(is_in_run));
            (orphans::kill_orphaned_rank(lock_path) && is_in_job).then_some(*rank)
        });
        reporter.report_killed_ranks(&Vec::from_iter(killed_ranks), supervisor_id);
        launcher::delay_proxy_exit();
    };
    let proxy = HydraProxy::find_proxy().filter(|_| launch.has_launcher);
    let handle_end = |end: SupervisorEnd| {
        if end.is_kill {
            handle_kill();
        }
        proxy.iter().filter(|_| end.has_signal).for_each(HydraProxy::wake_proxy);
    };
    supervisor
        .signals
        .start_signal_observers(&handle_end)
        .map_err(|error| add_limits(error, "start a process", THREAD_LIMITS))?;
    let markers = join_markers.iter().map(|(rank, marker)| (*rank, marker.to_path_buf())).collect();
    initialization::start_reporting(job.clone(), secret.clone(), site, markers)?;
    if let Some(marker) = join_markers.get(&job.sites[site].ranks.start) {
        launch_report::start_reporting(&job, &secret, site, &identity, marker.to_path_buf())?;
    }
    start.mark_complete();

    let (exit_code, fatal_signal) = thread::scope(|scope| {
        let (mut fatal_signal, mut has_reported_preload) = (None, false);
        let report_exit =
            |rank, run_id| reporter.send_report(scope, rank, &OperatorRequest::ReportExitBehindScript { run_id, rank });
        let (first_rank, mut has_reported_signal) =
            (job.sites[site].ranks.start + launch.ranks.start, attempt.is_none());
        while let Some((rank, pid, status)) = supervisor.wait_for_exit(|stop_signal| {
            // The signal's sender may kill this process between the finalize and the report after the last exit.
            if let Some(signal) = stop_signal.filter(|_| !has_reported_signal)
                && let Ok(RunRecord { stage: RunStage::Joined, run_id: Some(run_id), .. }) =
                    outcome.read_record(first_rank)
            {
                has_reported_signal = true;
                reporter.send_report(scope, first_rank, &reporter.describe_signal(run_id, signal));
            }
            script_watch.poll_ranks(|rank| outcome.read_record(rank).ok(), report_exit)
        })? {
            script_watch.remove_child(rank);
            let stage = read_join_marker(&join_markers[&rank]);
            let is_early = stage != JoinStage::Joining;
            let is_outside_job = is_early && status.code().is_some();
            let request = match find_finalized_process(&join_markers[&rank]) {
                // A relay that has missed a finalize would take a `ReportExit` for a failure.
                Some(finalized_pid) => (finalized_pid != pid && !status.success()).then(|| {
                    let status = format!("{status}, in its script after an earlier run");
                    OperatorRequest::ReportScriptFailure { rank, status, launch: identity.describe_launch() }
                }),
                None if is_early => Some(OperatorRequest::ReportEarlyExit {
                    rank,
                    status: status.to_string(),
                    launch: identity.describe_launch(),
                }),
                None => {
                    Some(OperatorRequest::ReportExit { rank, supervisor: supervisor_id, status: status.to_string() })
                }
            };
            request.inspect(|request| reporter.send_report(scope, rank, request));
            if let Some(signal) = status.signal() {
                let limits = list_suspected_limits(signal);
                print_diagnostic(&format!("rank {rank} of site {} ended with {status}{limits}", arguments.site));
            }
            if is_outside_job && !std::mem::replace(&mut has_reported_preload, true) {
                // A launcher ends the other ranks when the first one exits, so usually only one of them prints the line.
                if !(launch.has_launcher && launch.ranks.start > 0 && supervisor.wait_for_signal(STAGGER_DELAY)) {
                    let (site, advice) = (&arguments.site, get_early_exit_advice(stage, status));
                    let effect = match identity.label {
                        Some(_) => "The other sites keep waiting for this one",
                        None => "Sites that wait for this one without a label fail too",
                    };
                    print_diagnostic(&format!(
                        "rank {rank} of site {site} ended ({status}) without joining the job. {effect}. {advice}"
                    ));
                }
            }
            if !outcome.is_decided() {
                outcome.add_exit(rank, status, is_outside_job)?;
                fatal_signal = status.signal().filter(|_| is_early && launch.has_launcher);
            }
        }
        if supervisor.has_received_signal() {
            supervisor.wait_for_orphans(&lock_paths)?;
            // An orphan that has not initialized has no lock yet. The revoked file keeps it from joining.
            for (file, marker) in lock_files.iter_mut().zip(join_markers.values()) {
                file.disable_cleanup(read_join_marker(marker) == JoinStage::Started);
            }
        }
        // A program that a signal has stopped early also finalizes, which `farlink launch` must not take for its end.
        let mut is_signal_lost = false;
        if attempt.is_some() {
            supervisor.handle_pending_signals()?;
            let mut records = join_markers.keys().flat_map(|rank| outcome.read_record(*rank));
            let signal = records.find_map(|record| {
                let handled_signal = Some(record.handled_signal.into()).filter(|signal| *signal != 0);
                record.run_id.filter(|_| record.has_succeeded()).zip(supervisor.stop_signal.or(handled_signal))
            });
            is_signal_lost = signal.is_some_and(|(run_id, signal)| !reporter.report_signal(run_id, signal));
        }
        if is_signal_lost {
            print_diagnostic("no relay answers the report that the program has got a signal, so the attempt fails");
        }
        let exit_code = outcome.wait_for_exit_code(&job, &secret, site, launch.has_launcher).max(is_signal_lost.into());
        anyhow::Ok((exit_code, fatal_signal))
    })?;
    // A detached signal observer reports no kill, so this follows the threads that send the reports.
    supervisor.handle_pending_signals()?;
    if exit_code != 0 && proxy.is_some() && supervisor.has_any_signal {
        supervisor.signals.detach_observer();
    }
    Ok((exit_code, fatal_signal))
}

/// Refuses a `label` that replaces the one of `farlink launch`, which alone keeps the ranks of two attempts apart.
fn check_attempt_label(label: Option<&OsStr>) -> Result<(), ConfigError> {
    match env::var_os(FORWARDED_LABEL_VARIABLE).or(env::var_os("FARLINK_ATTEMPT").and(env::var_os(LABEL_VARIABLE))) {
        Some(expected) if label != Some(&expected) => {
            Err(ConfigError::new(format!("`farlink launch` has chosen the label {expected:?}; omit --label")))
        }
        _ => Ok(()),
    }
}

/// Gives `job` the run name in the label of `farlink launch`, if there is such a label. It refuses another name, because
/// that launch would neither see nor signal these ranks.
fn apply_attempt_run(job: Job, label: Option<&OsStr>) -> Result<Job, ConfigError> {
    let forwarded_label = env::var_os(FORWARDED_LABEL_VARIABLE);
    let label = forwarded_label.as_deref().or(label).and_then(|text| RunLabel::parse_argument(text).ok());
    let Some((_, run_name)) = label.as_ref().and_then(Attempt::parse_label) else { return Ok(job) };
    match job.run_name.as_ref().filter(|name| Some(*name) != run_name.as_ref()) {
        Some(name) => {
            Err(ConfigError::new(format!("--run differs from that of `farlink launch`; omit `--run {name}`")))
        }
        None => Ok(Job { run_name, ..job }),
    }
}

/// Returns the limits that can end a program with `signal`.
fn list_suspected_limits(signal: i32) -> FiniteLimits<'static> {
    FiniteLimits(match signal {
        libc::SIGXFSZ => &[FILE_SIZE],
        libc::SIGSEGV | libc::SIGABRT => MEMORY_LIMITS,
        _ => &[],
    })
}

fn get_early_exit_advice(stage: JoinStage, status: ExitStatus) -> &'static str {
    match (stage, status.success()) {
        (JoinStage::Started, true) => {
            "If it called MPI_Init, the preloaded library had no effect: the program links its MPI statically \
             or is set-user-ID, or a wrapper replaced LD_PRELOAD. A Rust program must call Session::join_job"
        }
        // Only the native MPI's message distinguishes a failure at the guard variables from the program's own.
        (JoinStage::Started, false) => {
            "See the program's output; if that names farlink_preload_has_no_effect or MPIR_CVAR_REDUCE_SHORT_MSG_SIZE, \
             `farlink exec --help` lists the causes"
        }
        _ => "It had called MPI_Init or Session::join_job; see the program's output",
    }
}
