//! The state machine of one site's `farlink launch`: its inputs, its notice and its end.

mod agreement;
mod attempt;
mod listings;
mod silence;
mod survivors;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use farlink_config::{Job, format_duration};
use farlink_proto::{CampaignRequest, CampaignView, Notice, RankSet, SignalRequest, Time};

use self::agreement::{Agreement, Preparation};
use self::attempt::AttemptState;
pub use self::attempt::FINAL_KILL_DELAY;
use self::listings::{LAST_LISTINGS_TIMEOUT, LastListings, compute_visibility_delay};
use crate::outcome::find_silent_ranks;
use crate::peers::{Peer, Peers, SILENCE_THRESHOLD};
use crate::status::Status;
use crate::{Attempt, History, Outcome, OutcomeKind};

/// The `SignalRequest::id` of the signal before a deadline. Every site requests that signal, and each rank gets it once.
pub const DEADLINE_SIGNAL_ID: u64 = 0;
/// The `SignalRequest::id` of a signal that has reached a rank by another route. It names no site, so no rank raises it.
pub const OBSERVED_SIGNAL_ID: u64 = u64::MAX;
/// A notice is repeated at this interval.
const NOTICE_INTERVAL: Duration = Duration::from_secs(1);
/// The same while the ranks of all sites run, so that no launcher waits for another.
const STEADY_NOTICE_INTERVAL: Duration = Duration::from_secs(10);
/// A link or a relay counts as lost after this time without an answer that shows it. It is below the shortest timeout.
const LINK_THRESHOLD: Duration = Duration::from_secs(3);
/// The longest wait until the other launchers have the outcome. For `Finished`, only time with a working link counts.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// What an outage that the ranks survive may last beyond `failure_timeout`, with the time for a notice after it.
const OUTAGE_SLACK: Duration = Duration::from_secs(5);
/// The error of a deadline, from its rounding and from the clock of the batch system.
const DEADLINE_TOLERANCE: Duration = Duration::from_secs(2);

/// A site's complete checkpoints, or why they are unknown.
pub type Listing = Result<BTreeSet<u64>, String>;

/// The options of a launch.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The job.
    pub job: Arc<Job>,
    /// Index into `Job::sites`.
    pub site: usize,
    /// Differs for each process. A later process should have a greater id, which only speeds up its takeover.
    pub launcher_id: u64,
    /// The most attempts of this launch.
    pub max_attempts: u32,
    /// The most consecutive failed attempts from one checkpoint.
    pub max_repeated_failures: u32,
    /// Whether the site's program writes checkpoints. Otherwise, each listing has only the initial state.
    pub has_checkpoints: bool,
    /// Whether the site can carry out [`Action::DiscardCheckpoints`].
    pub can_discard: bool,
    /// The end of the site's allocation.
    pub deadline: Option<Time>,
    /// The least time between `deadline_signal` and the earliest deadline of any site.
    pub deadline_margin: Duration,
    /// The number of the signal that this site's ranks get before that deadline.
    pub deadline_signal: i32,
    /// The time in which the command of a failed attempt may end by itself.
    pub grace_period: Duration,
    /// The longest silence of another site after the first attempt. Before that, it is `join_timeout`.
    pub restart_timeout: Duration,
}

/// What the owner of a [`Launcher`] must do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// List the checkpoints, and call [`Launcher::handle_listing`].
    ListCheckpoints,
    /// Call [`Launcher::handle_running_attempts`] with those of these attempts that may still have a process at the site.
    FindRunningAttempts(Vec<Attempt>),
    /// Remove what follows the attempt's checkpoint, and then continue as for `ListCheckpoints`.
    DiscardCheckpoints(Attempt),
    /// Save the history durably, then start the command, and call [`Launcher::handle_exit`] once it has ended.
    /// The set has the world ranks that were declared silent in this launcher's last attempt.
    StartAttempt(Attempt, History, RankSet),
    /// Test whether any of these attempts may still have a process at the site, then list the checkpoints, and call
    /// [`Launcher::handle_interim_listing`]. The command may be running. Any later action on checkpoints cancels this one.
    ListInterimCheckpoints(Vec<Attempt>),
    /// Test again, as after `StartAttempt`, whether every rank's lock is visible, and if so call [`Launcher::handle_visible_locks`].
    ProbeLocks(Attempt),
    /// Save the history durably.
    SaveHistory(History),
    /// End the command.
    TerminateAttempt {
        /// Why it must end.
        reason: Outcome,
        /// The time between SIGTERM and SIGKILL.
        kill_delay: Duration,
    },
    /// Tell the user that the attempt has failed, and that the sites try to agree on another.
    ReportRestart(Outcome),
    /// Tell the user which checkpoints the next attempt gives up.
    ReportWarning(String),
    /// Exit. No command of an attempt is running.
    Exit(Outcome),
}

/// The end of an attempt's command.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CommandExit {
    /// With status 0.
    Success,
    /// With this description.
    Failure(String),
    /// With this description, which shows that the allocation has too few nodes.
    TooFewNodes(String),
}

enum Phase {
    Agreeing(Agreement),
    /// The sites have agreed, and the owner lists the checkpoints that the attempt may overwrite.
    Preparing(Preparation),
    /// From the start of the command until the sites' reports decide what follows.
    Attempting(Box<AttemptState>),
    /// The other launchers may still need the outcome. All sites have been linked since `link_time`.
    Lingering {
        stop_time: Time,
        link_time: Time,
    },
    Exited,
}

/// One site's part of a campaign.
///
/// After each input, and at least five times a second, drain [`poll_action`](Self::poll_action). Send the latest result
/// of [`create_request`](Self::create_request) to each relay of the site whenever it changes, and a few times a second.
/// Time must be monotonic.
pub struct Launcher {
    settings: Settings,
    history: History,
    phase: Phase,
    status: Status,
    peers: Peers,
    /// The launchers of the last agreement, this one included.
    member_ids: Vec<u64>,
    started_count: u32,
    /// The last attempt that is known to be over at this site, also if an earlier launcher has started it.
    ended_attempt: Option<Attempt>,
    /// The world ranks of this launcher's last attempt that were declared silent.
    silent_ranks: RankSet,
    /// The greatest common checkpoint before a failed attempt, the number of consecutive failures without a newer one, and the cause.
    repeated_failures: Option<(u64, u32, Outcome)>,
    /// A listing or a discard that begins at this time sees every file of the last attempt.
    visibility_time: Time,
    /// Present until the listings at the end of the launch are complete.
    last_listings: Option<LastListings>,
    /// The last notice, its status and when it was made.
    publication: Option<(Notice, Status, Time)>,
    /// The greatest sequence number of this launcher's notices that a relay has returned.
    stored_sequence: u64,
    /// By site, when a relay last heard that site. For this site, when a relay last answered.
    link_times: Vec<Option<Time>>,
    /// No silence counts before this time.
    wait_start_time: Time,
    poll_time: Time,
    actions: VecDeque<Action>,
}

impl Launcher {
    /// `history` is the last one that the site has saved.
    pub fn new(now: Time, settings: Settings, history: History) -> Self {
        let Settings { deadline_margin, deadline_signal, .. } = settings;
        Self {
            visibility_time: now + compute_visibility_delay(&settings, &history),
            history,
            phase: Phase::Agreeing(Agreement::default()),
            status: Status { deadline_margin, deadline_signal, ..Status::default() },
            peers: Peers::default(),
            member_ids: Vec::new(),
            started_count: 0,
            ended_attempt: None,
            silent_ranks: RankSet::default(),
            repeated_failures: None,
            last_listings: None,
            publication: None,
            stored_sequence: 0,
            link_times: vec![None; settings.job.sites.len()],
            wait_start_time: now,
            poll_time: now,
            actions: VecDeque::new(),
            settings,
        }
    }

    /// Handles the answer of a relay. Answers may be late, repeated and in any order.
    pub fn handle_view(&mut self, now: Time, view: &CampaignView) {
        for (age, notice) in &view.notices {
            if notice.author == self.settings.launcher_id {
                self.stored_sequence = self.stored_sequence.max(notice.sequence);
            } else if notice.site < self.link_times.len() {
                self.peers.record_notice(now - *age, notice);
            }
        }
        for site in view.linked_sites.iter().chain([&self.settings.site]) {
            self.link_times.get_mut(*site).into_iter().for_each(|time| *time = Some(now));
        }
        let Phase::Attempting(state) = &mut self.phase else { return };
        let attempt_label = state.attempt.create_label(self.settings.job.run_name.as_ref());
        let run_log = view.run.as_ref().filter(|(label, _)| *label == attempt_label).map(|(_, run_log)| run_log);
        let site_ranks = self.settings.job.sites[self.settings.site].ranks.clone().into();
        state.silence.record_view(now, view, run_log, &site_ranks);
        state.survivors.record_answer(now, state.start_time);
        // After the end of the run, ranks are silent because they have exited.
        if run_log.is_some() && self.status.is_running && state.lacks_run_outcome() {
            state.survivors.record_view(now, view);
        }
        if let Some(run_log) = run_log {
            state.record_run_log(&self.settings.job, view.run_id, run_log);
            run_log.failures.iter().for_each(|failure| self.silent_ranks.insert_all(&find_silent_ranks(failure)));
        }
        state.record_early_exit(
            self.settings.site,
            view.early_exit.as_ref().filter(|(label, _)| *label == attempt_label),
        );
        state.has_submission |= view.submission_labels.iter().any(|(_, label)| label.as_ref() == Some(&attempt_label));
        // An answer that has waited during a pause of this process makes an earlier run seem recent.
        if now - self.poll_time <= NOTICE_INTERVAL {
            view.run_labels.iter().for_each(|(age, label)| state.check_run_label(now - *age, label.as_ref()));
            for (age, label) in &view.submission_labels {
                state.check_submission_label(now - *age, label.as_ref());
            }
            view.unnamed_run_ages.iter().for_each(|age| state.record_unnamed_run(now - *age));
        }
        if self.settings.has_checkpoints && !self.history.observations.evidence.has_signal && state.has_signal() {
            self.update_history(|history| history.observations.evidence.has_signal = true);
        }
    }

    /// Ends the launch, at every site, because its process was told to end. `cause` describes how.
    pub fn handle_cancellation(&mut self, now: Time, cause: &str) {
        let message =
            format!("the launch of site {:?} was cancelled by {cause}", self.get_site_name(self.settings.site));
        if let Phase::Lingering { stop_time, .. } = &mut self.phase {
            *stop_time = Time(0);
        }
        // The batch system sends the same signal at the end of the allocation.
        let outcome = match self.settings.deadline.is_some_and(|deadline| now + DEADLINE_TOLERANCE >= deadline) {
            true => self.describe_deadline(),
            false => Outcome::new(OutcomeKind::Cancelled { site: self.settings.site }, message),
        };
        self.cancel_launch(now, outcome);
    }

    /// Ends the launch, at every site, because this site's allocation has lost too many nodes, as `description` says.
    pub fn handle_node_shortage(&mut self, now: Time, description: &str) {
        let message = format!("the allocation of site {:?} {description}", self.get_site_name(self.settings.site));
        self.cancel_launch(now, Outcome::new(OutcomeKind::TooFewNodes { site: self.settings.site }, message));
    }

    /// Ends the allocation at `deadline`, unless it ends earlier. The other sites keep the earliest one that they have read.
    pub fn shorten_allocation(&mut self, deadline: Time) {
        if self.settings.deadline.is_none_or(|earlier| deadline + DEADLINE_TOLERANCE < earlier) {
            self.settings.deadline = Some(deadline);
            self.publication.iter_mut().for_each(|(.., time)| *time = Time(0));
        }
    }

    fn cancel_launch(&mut self, now: Time, outcome: Outcome) {
        match &mut self.phase {
            Phase::Attempting(state) if self.status.is_running => state.cancel_attempt(outcome),
            Phase::Lingering { .. } | Phase::Exited => {}
            _ => self.stop_launch(now, outcome),
        }
    }

    /// Advances the state to `now`, and returns the next action.
    pub fn poll_action(&mut self, now: Time) -> Option<Action> {
        // After a pause of this process, the notices that it has missed must arrive before any timeout.
        if now - std::mem::replace(&mut self.poll_time, now) > NOTICE_INTERVAL {
            self.wait_start_time = now;
        }
        if self.actions.is_empty() {
            match self.phase {
                Phase::Agreeing(_) => self.advance_agreement(now),
                Phase::Preparing(_) => self.advance_preparation(now),
                Phase::Attempting(_) => self.advance_attempt(now),
                Phase::Lingering { stop_time, link_time } => self.advance_linger(now, stop_time, link_time),
                Phase::Exited => {}
            }
        }
        self.actions.pop_front()
    }

    /// Returns the request for the relays. Its notice has a new sequence number whenever the relays must pass it on.
    pub fn create_request(&mut self, now: Time) -> CampaignRequest {
        self.status.known_launchers = self.peers.list_known_launchers(now);
        self.status.is_cut = self.started_count > 0 && !self.is_linked_to_all_sites(now);
        let interval = if self.is_steady() { STEADY_NOTICE_INTERVAL } else { NOTICE_INTERVAL };
        let notice = match &self.publication {
            Some((notice, status, time)) if *status == self.status && now - *time < interval => notice.clone(),
            _ => {
                let Settings { site, launcher_id: author, deadline, .. } = self.settings;
                let body = postcard::to_allocvec(&(&self.status, deadline.map(|time| time - now)));
                let (body, sequence) = (body.expect("serialization is infallible"), self.get_sequence() + 1);
                let notice = Notice { site, author, sequence, has_stopped: self.status.stop.is_some(), body };
                self.publication.insert((notice, self.status.clone(), now)).0.clone()
            }
        };
        let run_name = self.settings.job.run_name.as_ref();
        let ended_label = self.ended_attempt.map(|attempt| attempt.create_label(run_name));
        let Phase::Attempting(state) = &self.phase else {
            return CampaignRequest { notice, label: None, signals: Vec::new(), ended_label };
        };
        // A launcher requests the signal for every site, because another launcher may be paused.
        let numbers = self.iter_members().map(|peer| (peer.site, peer.status.deadline_signal));
        let numbers = numbers.chain([(self.settings.site, self.settings.deadline_signal)]);
        let signals = numbers.map(|(site, number)| SignalRequest { id: DEADLINE_SIGNAL_ID, site, number });
        let is_due = self.status.is_running && self.is_deadline_near(now);
        let signals = if is_due { signals.collect() } else { Vec::new() };
        CampaignRequest { notice, label: Some(state.attempt.create_label(run_name)), signals, ended_label }
    }

    /// Returns whether the ranks of all sites are running, so that requests may be less frequent.
    pub fn is_steady(&self) -> bool {
        matches!(&self.phase, Phase::Attempting(state) if state.is_healthy_run())
            && self.status.is_running
            && self.iter_members().all(|peer| peer.status.is_running)
    }

    /// Returns the earliest deadline of this site and the other sites of the last agreement.
    pub fn find_deadline(&self) -> Option<Time> {
        self.iter_members().flat_map(|peer| peer.deadline).chain(self.settings.deadline).min()
    }

    /// Returns the sites for whose offers the agreement waits.
    pub fn list_awaited_sites(&self, now: Time) -> Vec<usize> {
        let is_awaited = |site: &usize| self.peers.find_current(now, *site).is_none();
        self.iter_other_sites().filter(|site| matches!(self.phase, Phase::Agreeing(_)) && is_awaited(site)).collect()
    }

    fn get_sequence(&self) -> u64 {
        self.publication.as_ref().map_or(0, |(notice, ..)| notice.sequence)
    }

    fn get_site_name(&self, site: usize) -> &str {
        &self.settings.job.sites[site].name
    }

    fn iter_other_sites(&self) -> impl Iterator<Item = usize> {
        (0..self.settings.job.sites.len()).filter(|site| *site != self.settings.site)
    }

    /// Iterates over the other launchers of the last agreement.
    fn iter_members(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.peers.iter_selected(&self.member_ids)
    }

    /// Returns whether a rank of this site was declared silent in this launcher's last attempt.
    fn has_silent_rank(&self) -> bool {
        self.silent_ranks.overlaps(&self.settings.job.sites[self.settings.site].ranks.clone().into())
    }

    /// Returns the outcome if this launch has started no attempt, and too many before it have asked for a successor.
    fn find_stalled_chain(&self) -> Option<Outcome> {
        let (site, count) = (self.settings.site, self.history.observations.resubmission_count);
        (self.started_count == 0 && count >= self.settings.max_repeated_failures).then(|| {
            let message = format!(
                "--max-repeated-failures is reached: {count} launches of site {:?} have ended for a deadline or too few nodes, \
                 and no attempt has started after checkpoint {}. An allocation must last for --deadline-margin and a checkpoint",
                self.get_site_name(site),
                self.history.get_start_checkpoint()
            );
            Outcome::new(OutcomeKind::SiteFailed { site }, message)
        })
    }

    fn is_linked(&self, now: Time, site: usize) -> bool {
        self.link_times[site].is_some_and(|time| now - time < LINK_THRESHOLD)
    }

    fn is_linked_to_all_sites(&self, now: Time) -> bool {
        (0..self.link_times.len()).all(|site| self.is_linked(now, site))
    }

    fn is_deadline_near(&self, now: Time) -> bool {
        let margins = self.iter_members().map(|peer| peer.status.deadline_margin);
        let margin = margins.fold(self.settings.deadline_margin, Duration::max);
        self.find_deadline().is_some_and(|deadline| now + margin >= deadline)
    }

    fn describe_deadline(&self) -> Outcome {
        let earliest =
            self.iter_members().find(|peer| peer.deadline.is_some() && peer.deadline == self.find_deadline());
        let site_name = self.get_site_name(earliest.map_or(self.settings.site, |peer| peer.site));
        Outcome::new(OutcomeKind::Deadline, format!("the deadline of site {site_name:?} is within --deadline-margin"))
    }

    /// Returns why a launcher without a running command must stop.
    fn find_stop_reason(&self, now: Time) -> Option<Outcome> {
        let find_deadline_stop = || self.is_deadline_near(now).then(|| self.describe_deadline());
        self.find_shared_stop().or_else(find_deadline_stop).or_else(|| self.find_timeout(now))
    }

    /// Returns the outcome of a member that has stopped for both launchers.
    fn find_shared_stop(&self) -> Option<Outcome> {
        let mut stops = self.iter_members().flat_map(|peer| &peer.status.stop);
        stops.find(|(_, ids)| ids.contains(&self.settings.launcher_id)).map(|(outcome, _)| outcome.clone())
    }

    /// Returns the outcome if no launcher of some site has been heard for the timeout.
    fn find_timeout(&self, now: Time) -> Option<Outcome> {
        let (timeout, option) = match self.started_count {
            0 => (self.settings.job.join_timeout, "join_timeout"),
            _ => (self.settings.restart_timeout, "--restart-timeout"),
        };
        let site = self.iter_other_sites().find(|site| {
            let heard_time =
                self.peers.iter_site(*site).map(|peer| peer.heard_time).fold(self.wait_start_time, Time::max);
            now - heard_time > timeout.max(SILENCE_THRESHOLD)
        })?;
        let (site_name, limit) = (self.get_site_name(site), format!("{option} ({})", format_duration(timeout)));
        let (kind, cause) = match (self.is_linked(now, self.settings.site), self.is_linked(now, site)) {
            (false, _) => (OutcomeKind::LinkFailed, "no relay of this site answers"),
            (true, false) => (OutcomeKind::LinkFailed, "the relays of this site hear none of that site"),
            (true, true) => (OutcomeKind::SiteFailed { site }, "the link works"),
        };
        Some(Outcome::new(kind, format!("no `farlink launch` of site {site_name:?} was heard for {limit}; {cause}")))
    }

    fn stop_launch(&mut self, now: Time, outcome: Outcome) {
        let outcome = self.find_stalled_chain().filter(|_| outcome.requests_successor()).unwrap_or(outcome);
        if outcome.kind == OutcomeKind::Duplicate {
            self.member_ids.clear();
        } else {
            // The progress of a program whose checkpoints are not listed is unknown.
            let is_counted = outcome.requests_successor() && (self.settings.has_checkpoints || !self.has_joined());
            let count = if is_counted { self.history.observations.resubmission_count + 1 } else { 0 };
            self.update_history(|history| history.observations.resubmission_count = count);
            self.schedule_last_listings(now, &outcome);
        }
        (self.status.offer, self.status.stop) = (None, Some((outcome, self.member_ids.clone())));
        self.phase = Phase::Lingering { stop_time: now, link_time: now };
    }

    fn advance_linger(&mut self, now: Time, stop_time: Time, link_time: Time) {
        self.request_last_listing(now);
        let link_time = if self.is_linked_to_all_sites(now) { link_time.max(self.wait_start_time) } else { now };
        self.phase = Phase::Lingering { stop_time, link_time };
        let (outcome, _) = self.status.stop.as_ref().expect("a lingering launcher has stopped");
        // A site that misses the end of a finished campaign would be submitted again, and wait for the others in vain.
        let timeout = match outcome.kind {
            OutcomeKind::Finished => self.settings.job.failure_timeout + OUTAGE_SLACK,
            _ => LINGER_TIMEOUT,
        };
        let is_stored = self.stored_sequence == self.get_sequence()
            && self.publication.as_ref().is_some_and(|(_, status, _)| status.stop.is_some());
        let knows_stop = |peer: &Peer| {
            peer.status.stop.is_some() || peer.status.known_launchers.contains(&(self.settings.launcher_id, true))
        };
        let is_listed = self.last_listings.is_none() || now - stop_time > LAST_LISTINGS_TIMEOUT;
        let is_reported = (is_stored && self.iter_members().all(knows_stop))
            || now - stop_time > timeout
            // The notice has reached the other sites' relays, and the last notice of a launcher that has exited was lost.
            || now - link_time > LINGER_TIMEOUT + LINK_THRESHOLD;
        if (is_listed && is_reported)
            || self.settings.deadline.is_some_and(|deadline| now >= deadline && now - stop_time > NOTICE_INTERVAL)
        {
            self.actions.push_back(Action::Exit(outcome.clone()));
            self.phase = Phase::Exited;
        }
    }
}
