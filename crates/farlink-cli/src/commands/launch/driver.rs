//! Carries out the actions of a `Launcher`, and passes it the results.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use anyhow::Context;
use farlink_campaign::{
    Action, Attempt, CommandExit, FORWARDED_LABEL_VARIABLE, History, Launcher, Listing, Outcome, OutcomeKind,
    REFUSED_LAUNCH_LABEL, Settings,
};
use farlink_config::{Job, LABEL_VARIABLE, RUN_VARIABLE, RunLabel, Secret};
use farlink_net::read_clock;
use farlink_proto::{RankSet, Time};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};

use super::Arguments;
use super::checkpoints::{CheckpointCommand, parse_listing};
use super::lock_probe::LockProbe;
use super::nodes::NodeMonitor;
use super::periodic_query::PeriodicQuery;
use super::process_group::ProcessGroup;
use super::record::{CampaignRecord, get_rank_lock_path};
use super::relays::RelayClients;
use super::session::is_signal_ignored;
use super::summary::AttemptSummary;
use crate::commands::allocation::{compute_time_left, query_job_end};
use crate::commands::attempt_lock::{LOCK_FILE_VARIABLES, is_site_locked};
use crate::commands::operator::escape_controls;

/// The longest delay until the exit of a child or a signal is noticed.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// A shorter wait for other sites is not logged.
const WAIT_LOG_DELAY: Duration = Duration::from_secs(2);
/// The ranks of a failed command may hold their locks for this long after it, and still count as ended.
const UNLOCK_TIMEOUT: Duration = Duration::from_secs(1);
/// Keeps `FARLINK_SILENT_RANKS` below Linux's limit of 128 KiB for one variable.
const MAX_SILENT_COUNT: usize = 10_000;
/// `EX_TEMPFAIL` of sysexits.h, with which a command reports that its allocation has too few nodes.
const TEMPORARY_FAILURE_CODE: i32 = 75;

#[derive(Clone, Copy, PartialEq)]
enum CheckpointStep {
    Discard,
    List,
    /// With whether an earlier attempt held a lock before it.
    InterimList(bool),
}

pub struct Driver<'a> {
    arguments: &'a Arguments,
    job: Arc<Job>,
    site: usize,
    record: &'a CampaignRecord,
    /// Why the record is unusable. The other sites get that error in place of a listing.
    record_error: Option<String>,
    /// The number of the last attempt that this launch has loaded or started, or 0.
    attempt_number: u64,
    /// The ids of this site's launchers that a relay has named, and whether one is new since the last check of the record.
    site_launchers: (BTreeSet<u64>, bool),
    launcher: Launcher,
    pub relays: RelayClients,
    pub attempts: Vec<AttemptSummary>,
    /// Whether the relays know the ranks of the last attempt, so that `farlink status` shows their outcome.
    pub has_submission: bool,
    /// Whether the last answer of a relay has listed ranks of any site that no run has followed.
    pub has_pending_submission: bool,
    checkpoint_command: Option<(CheckpointStep, CheckpointCommand)>,
    attempt_command: Option<ProcessGroup>,
    /// The files on which the ranks hold their locks.
    lock_paths: [PathBuf; 2],
    /// The attempt of that command, until the launcher has its exit.
    lock_probe: Option<(Attempt, LockProbe)>,
    /// That exit, with the end of the wait for the locks.
    pending_exit: Option<(CommandExit, Time)>,
    /// Whether the launcher has ended `attempt_command`.
    is_terminated: bool,
    nodes: NodeMonitor,
    /// The number of a signal that cancels the launch, or 0.
    cancellation_signal: Arc<AtomicUsize>,
    /// Whether a signal has warned of the end of the allocation.
    has_warning_signal: Arc<AtomicBool>,
    /// Absent with `--deadline`.
    job_end: Option<PeriodicQuery<SystemTime>>,
    /// The sites without a launch, and when to log them.
    awaited_sites: (Vec<usize>, Option<Time>),
}

impl<'a> Driver<'a> {
    pub fn new(
        arguments: &'a Arguments,
        settings: Settings,
        secret: &Secret,
        record: &'a CampaignRecord,
    ) -> anyhow::Result<Self> {
        nix::sys::prctl::set_child_subreaper(true)?;
        let cancellation_signal = Arc::<AtomicUsize>::default();
        for signal in [SIGTERM, SIGINT].into_iter().chain((!is_signal_ignored(SIGHUP)).then_some(SIGHUP)) {
            signal_hook::flag::register_usize(signal, cancellation_signal.clone(), signal as usize)?;
        }
        let has_warning_signal = Arc::<AtomicBool>::default();
        for signal in [SIGUSR1, SIGUSR2] {
            signal_hook::flag::register(signal, has_warning_signal.clone())?;
        }
        let history = record.load_history();
        let last_attempt = history.as_ref().ok().and_then(History::get_last_attempt);
        Ok(Self {
            arguments,
            job: settings.job.clone(),
            site: settings.site,
            lock_paths: [settings.job.secret_file.clone(), get_rank_lock_path(record.get_path())],
            record,
            record_error: history.as_ref().err().map(|error| format!("{error:#}")),
            attempt_number: last_attempt.map_or(0, |attempt| attempt.number),
            site_launchers: Default::default(),
            relays: RelayClients::start_threads(&settings.job, secret, settings.site)?,
            launcher: Launcher::new(read_clock(), settings, history.unwrap_or_default()),
            attempts: Vec::new(),
            has_submission: false,
            has_pending_submission: false,
            checkpoint_command: None,
            attempt_command: None,
            lock_probe: None,
            pending_exit: None,
            is_terminated: false,
            nodes: NodeMonitor::new(arguments.min_nodes)?,
            cancellation_signal,
            has_warning_signal,
            job_end: arguments.deadline.is_none().then(|| PeriodicQuery::new(query_job_end)),
            awaited_sites: Default::default(),
        })
    }

    pub fn run_campaign(&mut self) -> anyhow::Result<Outcome> {
        self.log_visibility_wait();
        loop {
            while let Some(action) = self.launcher.poll_action(read_clock()) {
                let modifies_files =
                    matches!(action, Action::DiscardCheckpoints(_) | Action::StartAttempt(..) | Action::SaveHistory(_));
                if modifies_files && let Some(outcome) = self.check_supersession() {
                    return Ok(outcome);
                }
                match action {
                    Action::ListCheckpoints => self.start_checkpoint_step(CheckpointStep::List, None),
                    Action::FindRunningAttempts(mut attempts) => {
                        attempts.retain(|attempt| self.may_be_running(*attempt));
                        self.launcher.handle_running_attempts(&attempts);
                    }
                    Action::DiscardCheckpoints(attempt) => {
                        self.start_checkpoint_step(CheckpointStep::Discard, Some(attempt))
                    }
                    Action::StartAttempt(attempt, history, silent_ranks) => {
                        self.start_attempt(attempt, history, &silent_ranks)
                    }
                    Action::ListInterimCheckpoints(attempts) => {
                        let is_locked = attempts.into_iter().any(|attempt| self.may_be_running(attempt));
                        self.start_checkpoint_step(CheckpointStep::InterimList(is_locked), None)
                    }
                    Action::ProbeLocks(attempt) => match self.start_lock_probe(attempt) {
                        Ok(probe) => self.lock_probe = Some((attempt, probe)),
                        Err(error) => tracing::warn!("cannot test the locks of attempt {}: {error}", attempt.number),
                    },
                    Action::ReportWarning(message) => tracing::warn!("{message}"),
                    Action::SaveHistory(_) if self.record_error.is_some() => {}
                    Action::SaveHistory(history) => {
                        self.record.save_history(history).unwrap_or_else(|error| tracing::warn!("{error:#}"))
                    }
                    Action::TerminateAttempt { reason, kill_delay } => {
                        tracing::warn!("ending the command: {}", escape_controls(&reason.message));
                        self.attempt_command.iter_mut().for_each(|group| group.terminate_group(kill_delay));
                        self.is_terminated = true;
                    }
                    Action::ReportRestart(failure) => {
                        let summary = self.attempts.last_mut().expect("a restart follows an attempt");
                        tracing::warn!("attempt {} has failed: {}", summary.attempt, escape_controls(&failure.message));
                        summary.failure = Some(failure.message);
                        self.nodes.request_query();
                        // A preemption ends the ranks first, and the job after its grace time.
                        self.job_end.iter_mut().for_each(PeriodicQuery::request_query);
                        self.log_visibility_wait();
                    }
                    Action::Exit(outcome) => return Ok(outcome),
                }
            }
            self.exchange_notices()?;
            // The next notice would name the new launcher, which would then exit as a duplicate.
            if std::mem::take(&mut self.site_launchers.1)
                && let Some(outcome) = self.check_supersession()
            {
                return Ok(outcome);
            }
            self.poll_checkpoint_command();
            if let Some(group) = &mut self.attempt_command
                && let Some(status) = group.poll_exit(self.launcher.compute_leftover_kill_delay())?
            {
                self.pending_exit = Some((self.classify_exit(status), read_clock() + UNLOCK_TIMEOUT));
                self.attempt_command = None;
            }
            self.poll_locks();
            if !self.launcher.has_joined()
                && let Some(description) = self.nodes.poll_shortage()
            {
                self.launcher.handle_node_shortage(read_clock(), &description);
            }
            let warning_time_left =
                self.has_warning_signal.swap(false, Ordering::Relaxed).then_some(self.arguments.deadline_margin);
            let job_time_left = self.job_end.as_mut().and_then(PeriodicQuery::poll_result).map(compute_time_left);
            for time_left in warning_time_left.into_iter().chain(job_time_left) {
                self.launcher.shorten_allocation(read_clock() + time_left);
            }
            if let signal @ 1.. = self.cancellation_signal.swap(0, Ordering::Relaxed) {
                self.launcher.handle_cancellation(read_clock(), &format!("signal {signal}"));
            }
        }
    }

    /// Returns the outcome if another launch has started a later attempt, as after a pause of this host in which the record's
    /// lock was lost. This launch must then exit without a notice or a write. The guard of its command ends that command.
    fn check_supersession(&self) -> Option<Outcome> {
        (self.record_error.is_none() && self.record.has_attempt_after(self.attempt_number)).then(|| {
            let (site_name, path) = (&self.arguments.site, self.record.get_path());
            let message = format!(
                "another `farlink launch` of site {site_name:?} has started a later attempt, as {path:?} shows"
            );
            Outcome { kind: OutcomeKind::Duplicate, message }
        })
    }

    fn log_visibility_wait(&self) {
        let wait = self.launcher.compute_visibility_wait(read_clock());
        if wait >= WAIT_LOG_DELAY {
            tracing::info!(
                "waiting {} s, in which a file cache may hide checkpoints of the last attempt",
                wait.as_secs()
            );
        }
    }

    fn exchange_notices(&mut self) -> anyhow::Result<()> {
        self.relays.set_request(self.launcher.create_request(read_clock()), self.launcher.is_steady());
        let (views, now) = (self.relays.receive_views(TICK_INTERVAL), read_clock());
        for (relay, view) in views {
            self.launcher.handle_view(now, &view);
            let mut labels = view.submission_labels.iter().map(|(_, label)| label.as_ref().map(RunLabel::as_str));
            self.has_pending_submission = labels.any(|label| label != Some(REFUSED_LAUNCH_LABEL));
            for (_, notice) in view.notices.iter().filter(|(_, notice)| notice.site == self.site) {
                self.site_launchers.1 |= self.site_launchers.0.insert(notice.author);
            }
            let run_time_left = self.launcher.find_deadline().map(|deadline| deadline - now);
            view.relay_time_left.inspect(|time_left| self.relays.check_relay_end(relay, *time_left, run_time_left));
        }
        self.has_submission |= self.launcher.has_submission();
        let awaited_sites = self.launcher.list_awaited_sites(now);
        if awaited_sites != self.awaited_sites.0 {
            self.awaited_sites = (awaited_sites, Some(now + WAIT_LOG_DELAY));
        } else if self.awaited_sites.1.take_if(|time| now >= *time).is_some() {
            for site in awaited_sites {
                tracing::info!("waiting for the `farlink launch` of site {}", self.job.sites[site].name);
            }
        }
        // Later, a relay with other settings may be replaced while the ranks keep running.
        if self.attempts.is_empty() { self.relays.check_configuration() } else { Ok(()) }
    }

    fn start_lock_probe(&self, attempt: Attempt) -> std::io::Result<LockProbe> {
        LockProbe::start_thread(self.lock_paths.clone(), self.job.sites[self.site].ranks.clone(), attempt)
    }

    /// Reports whether the ranks' locks are visible, and then the command's exit.
    fn poll_locks(&mut self) {
        let Some((attempt, probe)) = &mut self.lock_probe else { return };
        match probe.poll_result(self.launcher.has_joined()) {
            Some(Ok(())) => self.launcher.handle_visible_locks(),
            Some(Err(rank)) if self.arguments.list_checkpoints.is_some() => tracing::warn!(
                "this node sees no lock of rank {rank} on {:?}, so ranks count as alive after a failure. Put --record on \
                 a file system with locks between nodes",
                self.lock_paths
            ),
            _ => {}
        }
        let attempt = *attempt;
        let Some((exit, end_time)) = self.pending_exit.take() else { return };
        if exit != CommandExit::Success && self.may_be_running(attempt) {
            if read_clock() < end_time {
                self.pending_exit = Some((exit, end_time));
                return;
            }
            self.launcher.handle_remaining_lock();
        }
        self.lock_probe = None;
        self.launcher.handle_exit(read_clock(), exit);
    }

    fn may_be_running(&self, attempt: Attempt) -> bool {
        is_site_locked(&self.lock_paths, &self.job, self.site, attempt).unwrap_or_else(|error| {
            tracing::warn!("cannot test the locks of attempt {} on {:?}: {error}", attempt.number, self.lock_paths);
            true
        })
    }

    fn create_command(&self, program: impl AsRef<OsStr>, attempt: Option<Attempt>) -> Command {
        let mut command = Command::new(program);
        command.env("FARLINK_CONFIG", &self.arguments.config).env("FARLINK_SITE", &self.arguments.site);
        command.envs(self.job.run_name.as_ref().map(|name| (RUN_VARIABLE, name.as_str())));
        if let Some(attempt) = attempt {
            command.envs(attempt.list_variables());
            let label = attempt.create_label(self.job.run_name.as_ref());
            command.envs([LABEL_VARIABLE, FORWARDED_LABEL_VARIABLE].map(|name| (name, label.as_str())));
            command.envs(LOCK_FILE_VARIABLES.map(|name| (name, get_rank_lock_path(self.record.get_path()))));
        }
        command
    }

    fn start_checkpoint_step(&mut self, step: CheckpointStep, attempt: Option<Attempt>) {
        if let Some(error) = self.record_error.clone() {
            return self.report_listing(step, Err(error));
        }
        let script = self.arguments.discard_checkpoints.as_ref().filter(|_| step == CheckpointStep::Discard);
        let mut command = self.create_command("/bin/sh", attempt);
        command.arg("-c").arg(script.or(self.arguments.list_checkpoints.as_ref()).unwrap_or(&"echo 0".into()));
        match CheckpointCommand::spawn_command(command) {
            Ok(command) => self.checkpoint_command = Some((step, command)),
            Err(error) => self.report_step_error(step, &error),
        }
    }

    fn poll_checkpoint_command(&mut self) {
        let Some((step, mut command)) = self.checkpoint_command.take() else { return };
        match command.poll_output() {
            Ok(None) => self.checkpoint_command = Some((step, command)),
            Ok(Some(_)) if step == CheckpointStep::Discard => self.start_checkpoint_step(CheckpointStep::List, None),
            Ok(Some(output)) => self.report_listing(step, parse_listing(&output)),
            Err(error) => self.report_step_error(step, &error),
        }
    }

    fn report_step_error(&mut self, step: CheckpointStep, error: &anyhow::Error) {
        let option = if step == CheckpointStep::Discard { "--discard-checkpoints" } else { "--list-checkpoints" };
        self.report_listing(step, Err(format!("{option} has failed: {error:#}")));
    }

    /// The log has an error at once, although the launch stops only when the other sites know it too.
    fn report_listing(&mut self, step: CheckpointStep, listing: Listing) {
        if let Err(error) = &listing {
            tracing::error!("{}", escape_controls(error));
        }
        match step {
            CheckpointStep::InterimList(is_locked) => {
                self.launcher.handle_interim_listing(read_clock(), listing, is_locked)
            }
            CheckpointStep::Discard | CheckpointStep::List => self.launcher.handle_listing(read_clock(), listing),
        }
    }

    fn start_attempt(&mut self, attempt: Attempt, history: History, silent_ranks: &RankSet) {
        if attempt.number == 1 && attempt.checkpoint > 0 {
            tracing::warn!(
                "no site has a campaign record such as {:?}, so a new campaign adopts the listed checkpoints as matching",
                self.record.get_path()
            );
        }
        if attempt.number > 1 && attempt.checkpoint == 0 && self.arguments.list_checkpoints.is_some() {
            tracing::warn!("the sites list no usable common checkpoint, so the campaign returns to the initial state");
        }
        tracing::info!("attempt {} starts from checkpoint {}", attempt.number, attempt.checkpoint);
        let skipped_ranges = history.list_skipped_ranges().into_iter();
        for (start_checkpoint, newest_checkpoint) in
            skipped_ranges.filter(|_| self.arguments.list_checkpoints.is_some())
        {
            let other_cause = match self.arguments.discard_checkpoints {
                Some(_) => "",
                None => ", or have left a part of one, which only --discard-checkpoints removes",
            };
            tracing::warn!(
                "a rank of an earlier attempt may still write a checkpoint{other_cause}, so no restart will use one after \
                 {start_checkpoint} and before the second common one after {newest_checkpoint}. Each failure within that range can \
                 extend it. With --discard-checkpoints and locks between nodes, only a lost node has this effect"
            );
        }
        self.attempts.push(AttemptSummary::new(&self.job, attempt));
        self.attempt_number = attempt.number;
        self.has_submission = false;
        self.nodes.request_query();
        let (program, program_arguments) = self.arguments.command.split_first().expect("the command is required");
        let site_ranks = &self.job.sites[self.site].ranks;
        let silent_ranks = silent_ranks.iter_ranks().filter(|rank| site_ranks.contains(rank)).take(MAX_SILENT_COUNT);
        let indices = Vec::from_iter(silent_ranks.map(|rank| (rank - site_ranks.start).to_string()));
        let mut command = self.create_command(program, Some(attempt));
        command.args(program_arguments).env("FARLINK_SILENT_RANKS", indices.join(" "));
        let result = self.record.save_history(history).and_then(|()| {
            let probe = self.start_lock_probe(attempt)?;
            let group = ProcessGroup::spawn_command(&mut command).with_context(|| format!("cannot run {program:?}"))?;
            Ok((probe, group))
        });
        match result {
            Ok((probe, group)) => {
                (self.lock_probe, self.attempt_command, self.is_terminated) =
                    (Some((attempt, probe)), Some(group), false)
            }
            Err(error) => {
                self.launcher.handle_exit(read_clock(), CommandExit::Failure(format!("has not started: {error:#}")))
            }
        }
    }

    fn classify_exit(&self, status: ExitStatus) -> CommandExit {
        let description = format!("ended with {status}");
        match status.code() {
            // A command that handles SIGTERM may exit with 0, although its work is incomplete.
            _ if self.is_terminated => CommandExit::Failure(description),
            Some(0) => CommandExit::Success,
            Some(TEMPORARY_FAILURE_CODE) if !self.launcher.has_joined() => CommandExit::TooFewNodes(description),
            _ => CommandExit::Failure(description),
        }
    }
}
