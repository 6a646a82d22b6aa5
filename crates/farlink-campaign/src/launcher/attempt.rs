//! From the start of a site's command to the decision on what follows the attempt.

use std::time::Duration;

use farlink_config::{Job, LABEL_VARIABLE, RunLabel, describe_label};
use farlink_proto::{RunLog, Time};

use super::agreement::{Agreement, MAX_LISTING_TIMEOUT};
use super::listings::{MIN_LISTING_INTERVAL, PaceMonitor, compute_visibility_delay};
use super::silence::SilenceMonitor;
use super::survivors::SurvivorMonitor;
use super::{Action, CommandExit, DEADLINE_SIGNAL_ID, Launcher, OBSERVED_SIGNAL_ID, Phase};
use crate::peers::{Peer, SILENCE_THRESHOLD};
use crate::status::Report;
use crate::{Attempt, Outcome, OutcomeKind, REFUSED_LAUNCH_LABEL};

/// After the command's exit, the longest wait for a relay's answer, whose run log has the cause.
const CAUSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The time between SIGTERM and SIGKILL before a restart. With the default grace period, that begins within 5 s.
const RESTART_KILL_DELAY: Duration = Duration::from_millis(500);
/// The same if no attempt follows. A site's launcher may need it to end its ranks on other nodes.
pub const FINAL_KILL_DELAY: Duration = Duration::from_secs(10);
/// The delay after an attempt whose ranks have not joined, as during an outage of the file system or the batch system.
/// After a join, the delay counts from the attempt's start, and applies only from the second failure on.
const FIRST_BACKOFF: Duration = Duration::from_secs(5);
/// Each further failure from the same checkpoint multiplies that delay by this, up to the maximum.
const BACKOFF_FACTOR: u32 = 4;
const MAX_BACKOFF: Duration = Duration::from_mins(5);

pub(super) struct AttemptState {
    pub attempt: Attempt,
    /// `Selection::reached_checkpoint` before the attempt.
    reached_checkpoint: u64,
    pub start_time: Time,
    /// When the next [`Action::ListInterimCheckpoints`] is due. Absent while one is pending.
    pub next_listing_time: Option<Time>,
    /// Whether an earlier attempt held a lock at this site when this one began.
    was_locked: bool,
    /// Whether a listing has followed the end of those locks.
    pub is_unlocked: bool,
    /// The newest checkpoint of the second listing that has followed the end of those locks, and has preceded any signal.
    pub unlocked_checkpoint: Option<u64>,
    pub survivors: SurvivorMonitor,
    pub pace: PaceMonitor,
    has_joined: bool,
    /// The runs with the attempt's label, in the order in which relays have reported them. A script may start several.
    run_ids: Vec<u64>,
    /// Whether a relay has reported a settled rank of the last of those. Without a declared failure, all ranks have then called finalize.
    has_settled: bool,
    /// Whether a `farlink exec` of any site has reported the attempt's label.
    pub has_submission: bool,
    /// Whether a run with neither a name nor a label has begun during this attempt of a named run.
    has_unnamed_run: bool,
    /// The first declared failure of the run, or the timeout of `silence`.
    pub run_failure: Option<Outcome>,
    /// The end of a rank of this site before its join. The site's launcher may keep the others waiting for that rank.
    early_exit: Option<Outcome>,
    pub silence: SilenceMonitor,
    /// The outcome if the command fails without a join, once ranks have asked for a run without the attempt's label.
    label_failure: Option<Outcome>,
    /// The first signal or cancellation, after which no attempt follows.
    stop_request: Option<Outcome>,
    /// Whether the run log has the signal before a deadline.
    has_deadline_signal: bool,
    /// The outcome in place of a success, after a rank has got a signal that no relay has requested.
    observed_signal: Option<Outcome>,
    /// Why the attempt cannot succeed, and since when the running command has had that fault.
    fault: Option<(Time, Outcome)>,
    cancellation: Option<Outcome>,
    is_terminated: bool,
    /// The command's exit, and the sequence number of the last notice before it, until the report.
    exit: Option<(CommandExit, u64)>,
    /// When the command ended, if it has.
    exit_time: Time,
}

impl AttemptState {
    /// `is_locked` is whether an earlier attempt still holds a lock at this site.
    pub fn new(now: Time, attempt: Attempt, reached_checkpoint: u64, is_locked: bool) -> Self {
        Self {
            attempt,
            reached_checkpoint,
            start_time: now,
            next_listing_time: Some(now + MIN_LISTING_INTERVAL),
            was_locked: is_locked,
            is_unlocked: false,
            unlocked_checkpoint: (!is_locked).then_some(attempt.checkpoint),
            survivors: SurvivorMonitor::default(),
            pace: PaceMonitor::default(),
            has_joined: false,
            run_ids: Vec::new(),
            has_settled: false,
            has_submission: false,
            has_unnamed_run: false,
            run_failure: None,
            early_exit: None,
            silence: SilenceMonitor::default(),
            label_failure: None,
            stop_request: None,
            has_deadline_signal: false,
            observed_signal: None,
            fault: None,
            cancellation: None,
            is_terminated: false,
            exit: None,
            exit_time: now,
        }
    }

    pub fn is_healthy_run(&self) -> bool {
        self.has_joined && self.fault.is_none() && self.stop_request.is_none()
    }

    /// Returns whether no relay has reported how the attempt's run ended.
    pub fn lacks_run_outcome(&self) -> bool {
        !self.has_settled && self.run_failure.is_none()
    }

    /// Returns whether the run log has a signal that may ask for a checkpoint.
    pub fn has_signal(&self) -> bool {
        self.has_deadline_signal
            || self.observed_signal.is_some()
            || self.stop_request.as_ref().is_some_and(|stop| stop.kind == OutcomeKind::Signaled)
    }

    /// Returns whether the ranks have been asked to end, or have finalized.
    pub fn is_ending(&self) -> bool {
        self.has_signal() || self.stop_request.is_some() || self.has_settled
    }

    /// `early_exit` has the attempt's label, and describes a rank of `site` that has ended before its join.
    pub fn record_early_exit(&mut self, site: usize, early_exit: Option<&(RunLabel, String)>) {
        let outcome = early_exit.map(|(_, message)| Outcome::new(OutcomeKind::SiteFailed { site }, message.clone()));
        self.early_exit = self.early_exit.take().or(outcome);
    }

    pub fn record_run_log(&mut self, job: &Job, run_id: u64, run_log: &RunLog) {
        (self.has_joined, self.survivors.has_never_joined) = (true, false);
        if !self.run_ids.contains(&run_id) {
            self.run_ids.push(run_id);
            self.has_settled = false;
        }
        self.has_settled |= self.run_ids.last() == Some(&run_id) && !run_log.settled.is_empty();
        if self.run_failure.is_none() {
            let failure = run_log.failures.first().map(|failure| Outcome::from_failure(job, failure));
            // A program's handler of SIGTERM may abort.
            self.run_failure = failure.map(|failure| match failure.kind {
                OutcomeKind::Aborted { site } if self.is_terminated => {
                    Outcome { kind: OutcomeKind::SiteFailed { site }, ..failure }
                }
                _ => failure,
            });
        }
        for signal in &run_log.signals {
            if signal.id == DEADLINE_SIGNAL_ID {
                self.has_deadline_signal = true;
            } else if signal.id == OBSERVED_SIGNAL_ID {
                // A site's launcher sends SIGTERM after a failure.
                if self.run_failure.is_some() || self.is_terminated {
                    continue;
                }
                let message = format!("ranks have got signal {}, so they may have ended early", signal.number);
                self.observed_signal = Some(Outcome::new(OutcomeKind::Signaled, message));
            } else if self.stop_request.is_none() {
                let message = format!("`farlink signal` has sent signal {} to the ranks", signal.number);
                self.stop_request = Some(Outcome::new(OutcomeKind::Signaled, message));
            }
        }
    }

    /// Cancels the attempt if a run with `label`, which began at `start_time`, shows that the ranks lack its variables.
    pub fn check_run_label(&mut self, start_time: Time, label: Option<&RunLabel>) {
        if self.lacks_label(start_time, label) {
            let message = format!(
                "ranks have joined with {} during attempt {}, so they may not have started from checkpoint {}. Pass \
                 {LABEL_VARIABLE} on to every `farlink exec`, give that no --label, and remove what they have written",
                describe_label(label),
                self.attempt.number,
                self.attempt.checkpoint
            );
            let outcome = Outcome::new(OutcomeKind::NoCheckpoint, message);
            (self.stop_request, self.cancellation) = (Some(outcome.clone()), Some(outcome));
        }
    }

    /// Records whether a submission with `label`, which began at `start_time`, explains a failed join. It cancels
    /// nothing, because it may be unrelated to the campaign.
    pub fn check_submission_label(&mut self, start_time: Time, label: Option<&RunLabel>) {
        if self.lacks_label(start_time, label) && label.map(RunLabel::as_str) != Some(REFUSED_LAUNCH_LABEL) {
            let message = format!(
                "ranks have tried to join with {} during attempt {}. Pass {LABEL_VARIABLE} on to every `farlink exec`, \
                 and give that no --label",
                describe_label(label),
                self.attempt.number
            );
            self.label_failure = Some(Outcome::new(OutcomeKind::NoCheckpoint, message));
        }
    }

    /// Records a run with neither a name nor a label, which began at `start_time`. It cancels nothing, because it may be
    /// unrelated to the campaign.
    pub fn record_unnamed_run(&mut self, start_time: Time) {
        self.has_unnamed_run |= start_time > self.start_time;
    }

    /// Returns the outcome of an ended command whose ranks have probably lost the label, and with it the run name.
    fn find_lost_name_failure(&self) -> Option<Outcome> {
        (self.has_unnamed_run && !self.has_submission && !self.has_joined).then(|| {
            let message = format!(
                "no rank has had the label of attempt {}, and ranks have joined with neither a run name nor a label, so \
                 they may not have started from checkpoint {}. Pass {LABEL_VARIABLE} on to every `farlink exec`, and \
                 remove what they have written",
                self.attempt.number, self.attempt.checkpoint
            );
            Outcome::new(OutcomeKind::NoCheckpoint, message)
        })
    }

    /// Returns whether ranks that began at `start_time` are newer than the attempt, and `label` is that of no attempt.
    fn lacks_label(&self, start_time: Time, label: Option<&RunLabel>) -> bool {
        start_time > self.start_time && label.and_then(Attempt::parse_label).is_none()
    }

    pub fn cancel_attempt(&mut self, outcome: Outcome) {
        self.stop_request.get_or_insert(outcome.clone());
        self.cancellation = Some(outcome);
    }
}

impl Launcher {
    /// Handles the end of the command of [`Action::StartAttempt`], or the failure to start it.
    pub fn handle_exit(&mut self, now: Time, exit: CommandExit) {
        let sequence = self.get_sequence();
        if let Phase::Attempting(state) = &mut self.phase {
            (state.exit, state.exit_time, self.status.is_running) = (Some((exit, sequence)), now, false);
            if state.has_joined {
                self.wait_start_time = now;
            }
            let duration = (now - state.start_time).min(MAX_LISTING_TIMEOUT);
            self.update_history(|history| history.observations.evidence.duration = duration);
        }
    }

    /// Returns whether the ranks of the current attempt are known to have joined.
    pub fn has_joined(&self) -> bool {
        matches!(&self.phase, Phase::Attempting(state) if state.has_joined)
    }

    /// Returns whether a rank or a `farlink exec` of the current attempt is known to have reached a relay.
    pub fn has_submission(&self) -> bool {
        matches!(&self.phase, Phase::Attempting(state) if state.has_joined || state.has_submission)
    }

    /// Returns the time between SIGTERM and SIGKILL for the processes that a failed command has left.
    pub fn compute_leftover_kill_delay(&self) -> Duration {
        self.compute_grace_period() + RESTART_KILL_DELAY
    }

    fn compute_grace_period(&self) -> Duration {
        let job = &self.settings.job;
        let abort_grace_period = job.abort_signal.filter(|_| self.has_joined()).map(|_| job.abort_grace_period);
        self.settings.grace_period + abort_grace_period.unwrap_or_default()
    }

    pub(super) fn advance_attempt(&mut self, now: Time) {
        self.record_end_evidence();
        if !self.status.is_running && self.await_silent_ranks(now) {
            return;
        }
        let Phase::Attempting(state) = &self.phase else { return };
        match &state.exit {
            _ if self.status.is_running => {
                self.check_site_silence(now);
                self.supervise_command(now);
                self.request_lock_probe();
                self.request_interim_listing(now);
            }
            Some((exit, sequence)) => {
                // The first relay to answer may not have heard the ranks finalize.
                let needs_evidence = *exit == CommandExit::Success && state.lacks_run_outcome();
                if (self.stored_sequence > *sequence && !needs_evidence) || now - state.exit_time > CAUSE_TIMEOUT {
                    let report = self.create_report(now, state, exit);
                    let (has_succeeded, has_answer) = (report.has_succeeded, self.stored_sequence > *sequence);
                    self.status.report = Some(report);
                    self.ended_attempt = Some(state.attempt).filter(|_| !has_succeeded);
                    let Phase::Attempting(state) = &mut self.phase else { return };
                    state.exit = None;
                    state.survivors.has_never_joined =
                        has_answer && !state.has_joined && !state.survivors.has_answer_gap;
                    if has_succeeded {
                        // The last checkpoint may have been in progress when the lock ended, unless a later signal has asked for it.
                        let unlocked_checkpoint =
                            state.unlocked_checkpoint.filter(|_| !state.was_locked || state.has_signal());
                        self.update_history(|history| {
                            let evidence = &mut history.observations.evidence;
                            (evidence.has_succeeded, evidence.unlocked_checkpoint) = (true, unlocked_checkpoint);
                        });
                    }
                }
            }
            None => self.conclude_attempt(now),
        }
    }

    /// Ends the command after the grace period of a failed attempt, at the deadline, or after a cancellation.
    fn supervise_command(&mut self, now: Time) {
        let Phase::Attempting(state) = &self.phase else { return };
        let find_fault = |peer| self.find_member_fault(now, peer, state.attempt, state.has_joined, true);
        let fault = state.run_failure.clone().or(state.early_exit.clone());
        let fault = fault.or_else(|| self.iter_members().find_map(find_fault));
        // Before the join, no rank notices that another site is lost.
        let timeout = self.find_timeout(now).filter(|_| !state.has_joined);
        let deadline_stop = self.is_deadline_near(now).then(|| self.describe_deadline());
        let is_overdue = self.find_deadline().is_some_and(|deadline| now >= deadline);
        let grace_period = self.compute_grace_period();
        let is_cut = !self.is_linked_to_all_sites(now)
            || self.iter_members().any(|peer| peer.is_live(now) && peer.status.is_cut);
        let Phase::Attempting(state) = &mut self.phase else { return };
        state.fault = state.fault.take().or(fault.or(timeout).map(|fault| (now, fault)));
        state.stop_request = state.stop_request.take().or(deadline_stop.clone());
        // After a failed link, every site can write a checkpoint, and no attempt could start before the cut ends.
        let expired_fault = state.fault.clone().filter(|(time, fault)| {
            let may_write = is_cut && state.has_joined && fault.kind == OutcomeKind::LinkFailed;
            now - *time >= grace_period && (!may_write || now - *time >= self.settings.job.checkpoint_timeout)
        });
        let reason = state.cancellation.clone().or(expired_fault.map(|(_, fault)| fault));
        if let Some(reason) = reason.or(deadline_stop.filter(|_| is_overdue)).filter(|_| !state.is_terminated) {
            state.is_terminated = true;
            let is_final = state.stop_request.is_some() || !reason.permits_restart();
            let kill_delay = if is_final { FINAL_KILL_DELAY } else { RESTART_KILL_DELAY };
            self.actions.push_back(Action::TerminateAttempt { reason, kill_delay });
        }
    }

    /// Returns why `attempt` cannot finish the campaign at the site of the member `peer`. While this site's command
    /// `is_running`, a fault after a success of `peer` does not count: the ranks may be writing their last checkpoint.
    fn find_member_fault(
        &self,
        now: Time,
        peer: &Peer,
        attempt: Attempt,
        has_joined: bool,
        is_running: bool,
    ) -> Option<Outcome> {
        let blame_site = |event: &str| {
            let message = format!("the `farlink launch` of site {:?} {event}", self.get_site_name(peer.site));
            Outcome::new(OutcomeKind::SiteFailed { site: peer.site }, message)
        };
        if let Some(report) = peer.status.find_report(attempt.id) {
            report.fault.clone().filter(|_| !(is_running && report.has_succeeded))
        } else if !peer.status.takes_part(attempt.id) {
            let stop = peer.status.stop.as_ref().filter(|(_, ids)| *ids == self.member_ids);
            Some(stop.map_or_else(|| blame_site("has not started the attempt"), |(outcome, _)| outcome.clone()))
        } else {
            // A launcher that still runs answers the first notice of a duplicate at once. Joined ranks are worth that wait.
            let successor = self.peers.find_current(now, peer.site).filter(|_| !peer.is_live(now))?;
            let silence = now - successor.first_heard_time.max(self.wait_start_time);
            (!(is_running && has_joined) || silence > SILENCE_THRESHOLD)
                .then(|| blame_site("has ended, and another has started"))
        }
    }

    fn create_report(&self, now: Time, state: &AttemptState, exit: &CommandExit) -> Report {
        let (site, site_name) = (self.settings.site, self.get_site_name(self.settings.site));
        let describe_exit =
            |kind, description: &str| Outcome::new(kind, format!("the command of site {site_name:?} {description}"));
        let earlier_fault = state.fault.as_ref().map(|(_, fault)| fault.clone());
        let failure = match exit {
            // A script can lose its launcher's status, as in `mpirun ... | tee log`.
            CommandExit::Success if state.lacks_run_outcome() && !state.has_joined => {
                let description = "has exited with 0, but no relay has reported that its ranks joined. It must start them with \
                                   `farlink exec`, and pass on their status";
                let failure = state.label_failure.clone().or(state.early_exit.clone());
                failure.or(Some(describe_exit(OutcomeKind::SiteFailed { site }, description)))
            }
            CommandExit::Success if state.lacks_run_outcome() => Some(describe_exit(
                OutcomeKind::LinkFailed,
                "has exited with 0, but no relay has reported that its ranks finalized",
            )),
            CommandExit::Success => state.run_failure.clone().or(state.early_exit.clone()),
            CommandExit::TooFewNodes(description) => {
                Some(describe_exit(OutcomeKind::TooFewNodes { site }, description))
            }
            CommandExit::Failure(description) => {
                // Ranks that have not joined are unaffected by other sites, unless this launcher has ended them.
                let earlier_fault = earlier_fault.filter(|_| state.has_joined || state.is_terminated);
                let label_failure = state.label_failure.clone().filter(|_| !state.has_joined);
                state.run_failure.clone().or(label_failure).or(earlier_fault).or_else(|| {
                    match self.is_linked(now, site) {
                        true => Some(describe_exit(OutcomeKind::SiteFailed { site }, description)),
                        false => Some(describe_exit(
                            OutcomeKind::LinkFailed,
                            &format!("{description}, and no relay answers"),
                        )),
                    }
                })
            }
        };
        let has_succeeded = failure.is_none();
        let faults = [
            state.cancellation.clone(),
            state.find_lost_name_failure(),
            failure,
            state.stop_request.clone(),
            state.has_deadline_signal.then(|| self.describe_deadline()),
        ];
        let fault = faults.into_iter().flatten().min_by_key(Outcome::compute_precedence);
        Report { attempt_id: state.attempt.id, has_succeeded, fault, observed_signal: state.observed_signal.clone() }
    }

    /// Decides from the reports on the attempt whether to stop, to restart or to wait.
    fn conclude_attempt(&mut self, now: Time) {
        let Phase::Attempting(state) = &self.phase else { return };
        let AttemptState { attempt, reached_checkpoint, has_joined, start_time, exit_time, .. } = **state;
        let own_fault =
            self.status.report.as_ref().and_then(|report| Some((self.settings.site, report.fault.clone()?)));
        let find_fault =
            |peer: &Peer| Some((peer.site, self.find_member_fault(now, peer, attempt, has_joined, false)?));
        // Only a site's own launcher can confirm an abort. If that was killed, the abort may be the reaction to SIGTERM.
        let mut has_unconfirmed_abort = false;
        let faults =
            own_fault.into_iter().chain(self.iter_members().flat_map(find_fault)).map(|(reporter, fault)| match fault
                .kind
            {
                OutcomeKind::Aborted { site } if site != reporter => {
                    has_unconfirmed_abort = true;
                    Outcome { kind: OutcomeKind::SiteFailed { site }, ..fault }
                }
                _ => fault,
            });
        let fault = faults.min_by_key(Outcome::compute_precedence);
        let is_overdue = self.settings.deadline.is_some_and(|deadline| now >= deadline);
        // The rest of the margin is for the submission of the successor.
        let has_time_left =
            self.settings.deadline.is_none_or(|deadline| now + self.settings.deadline_margin / 2 < deadline);
        let is_awaited = |peer: &Peer| {
            let silence = now - peer.heard_time.max(self.wait_start_time);
            peer.status.takes_part(attempt.id)
                && peer.status.find_report(attempt.id).is_none()
                && silence < SILENCE_THRESHOLD
        };
        let outcome = match fault {
            // An abort or a cancellation at another site must keep every site from submitting a successor.
            Some(fault)
                if (fault.kind == OutcomeKind::Deadline || (fault.permits_restart() && has_unconfirmed_abort))
                    && has_time_left
                    && self.iter_members().any(is_awaited) =>
            {
                None
            }
            Some(fault) if !fault.permits_restart() => Some(fault),
            Some(fault) if self.started_count >= self.settings.max_attempts => {
                Some(fault.add_reason(&format!("--max-attempts ({}) is reached", self.settings.max_attempts)))
            }
            Some(fault) => self.find_shared_stop().or_else(|| {
                let earlier =
                    self.repeated_failures.take().filter(|(checkpoint, ..)| reached_checkpoint <= *checkpoint);
                let (checkpoint, count) =
                    earlier.map_or((reached_checkpoint, 1), |(checkpoint, count, _)| (checkpoint, count + 1));
                self.repeated_failures = Some((checkpoint, count, fault.clone()));
                let backoff = FIRST_BACKOFF.saturating_mul(BACKOFF_FACTOR.saturating_pow(count - 1)).min(MAX_BACKOFF);
                let has_progress = self.history.iter_new_checkpoints().any(|number| number > reached_checkpoint);
                let resume_time = match has_joined {
                    _ if count >= self.settings.max_repeated_failures => now,
                    false => now + backoff,
                    true if count > 1 && !has_progress => start_time + backoff,
                    true => now,
                };
                self.visibility_time = now + compute_visibility_delay(&self.settings, &self.history);
                self.phase = Phase::Agreeing(Agreement::after_attempt(exit_time, resume_time));
                self.actions.push_back(Action::ReportRestart(fault));
                None
            }),
            None if self.iter_members().all(|peer| peer.status.find_report(attempt.id).is_some()) => {
                let message = format!("the command of every site has succeeded in attempt {}", attempt.number);
                let statuses = self.iter_members().map(|peer| &peer.status).chain([&self.status]);
                let signal =
                    statuses.flat_map(|status| &status.report).find_map(|report| report.observed_signal.clone());
                signal.or(Some(Outcome::new(OutcomeKind::Finished, message)))
            }
            // Another site may yet report success, so only the deadline itself ends this wait.
            None => {
                let deadline_stop = is_overdue.then(|| self.describe_deadline());
                self.find_shared_stop().or(deadline_stop).or_else(|| self.find_timeout(now))
            }
        };
        outcome.into_iter().for_each(|outcome| self.stop_launch(now, outcome));
    }
}
