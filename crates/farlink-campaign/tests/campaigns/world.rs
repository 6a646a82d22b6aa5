//! Launchers, relays, disks and the model in virtual time. Each step checks the promises on safety.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use farlink_campaign::{Action, Attempt, CommandExit, History, Launcher, Listing, Outcome, OutcomeKind, Settings};
use farlink_config::Job;
use farlink_proto::{CampaignRequest, CampaignView, Cause, Time};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{CHECKPOINT_INTERVAL, Command, Content, Disk, LAST_STEP, PausedRank, Run, STEP_DURATION};
use crate::network::{Message, Network, RELAYS_PER_SITE};

const TICK: Duration = Duration::from_millis(100);
pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Site {
    pub settings: Settings,
    pub disk: Disk,
    pub record: History,
    pub listing_error: Option<String>,
    /// The greatest checkpoint that the site's listing shows.
    pub max_listed_checkpoint: u64,
    /// The delay until the listing shows a new checkpoint, and when each checkpoint on the disk has appeared.
    pub listing_delay: Duration,
    appearance_times: BTreeMap<u64, Time>,
    pub checkpoint_interval: u64,
    /// Whether the discard command misses a checkpoint that the listing does not show yet.
    pub has_late_discard: bool,
    /// Present if each checkpoint has several files: the steps of which the disk has any, each with the time of the first.
    pub partial_files: Option<BTreeMap<u64, Time>>,
    /// Whether the site's script exits with 0 after any failure before the finalize.
    pub hides_status: bool,
    /// Since when the relays hear no rank of the site. No run progresses meanwhile.
    pub silence_time: Option<Time>,
    /// Since when the relays do not hear one rank of the site.
    pub rank_silence_time: Option<Time>,
    pub paused_ranks: Vec<PausedRank>,
    /// Whether the launcher sees the locks of the site's ranks.
    pub has_visible_locks: bool,
    /// Whether only SIGKILL ends the site's commands after a failure.
    pub ignores_termination: bool,
    /// Whether the site's launcher passes `FARLINK_LABEL` on.
    pub passes_label: bool,
}

impl Site {
    fn has_lock(&self, attempt: Attempt) -> bool {
        self.has_visible_locks && self.paused_ranks.iter().any(|rank| rank.has_lock && rank.attempt == attempt)
    }

    fn list_checkpoints(&self, now: Time) -> Listing {
        let is_visible = |checkpoint: &u64| {
            *checkpoint == 0
                || self.appearance_times.get(checkpoint).map_or(Duration::ZERO, |time| now - *time)
                    >= self.listing_delay
        };
        let listing = self
            .disk
            .range(..=self.max_listed_checkpoint)
            .map(|(checkpoint, _)| *checkpoint)
            .filter(is_visible)
            .collect();
        self.listing_error.clone().map_or(Ok(listing), Err)
    }
}

/// One `farlink launch`.
pub struct Process {
    pub site: usize,
    /// Absent after its exit or its kill.
    pub launcher: Option<Launcher>,
    pub outcome: Option<Outcome>,
    pub command: Option<Command>,
    pub resume_time: Time,
    /// Each attempt with its start time.
    pub attempts: Vec<(Time, Attempt)>,
    /// Whether the launcher has begun to prepare an attempt.
    pub has_agreed: bool,
    listing_time: Option<Time>,
    pub views: Vec<CampaignView>,
}

impl Process {
    /// Returns whether the process or its command holds the lock of the site's record.
    pub fn is_active(&self) -> bool {
        self.launcher.is_some() || self.command.is_some()
    }
}

pub struct World {
    pub now: Time,
    pub random: ChaCha8Rng,
    pub sites: Vec<Site>,
    pub processes: Vec<Process>,
    pub network: Network,
    pub runs: Vec<Run>,
    /// The site at which the next finalize fails, although it succeeds at the others.
    pub failing_finalize: Option<usize>,
    /// The longest time of a site's script, and of a command's exit after SIGTERM.
    pub max_script_seconds: f64,
    /// Whether no attempt may start before a checkpoint that matches at all sites. A late writer or the lack of a discard
    /// command can make such a checkpoint unusable.
    pub forbids_loss: bool,
    /// Whether a relay that has restarted during a site's silence reports nothing about its ranks.
    pub forgets_silent_ranks: bool,
    /// The relays know nothing of this many of the first runs.
    pub forgotten_run_count: usize,
    /// The end of their batch jobs that the relays announce.
    pub relay_end_time: Option<Time>,
    attempts_by_id: BTreeMap<u64, Attempt>,
}

impl World {
    pub fn new(seed: u64, site_count: usize) -> Self {
        let mut job = Job::new("campaign", "unused");
        (job.failure_timeout, job.join_timeout) = (FAILURE_TIMEOUT, Duration::from_mins(5));
        ["ocean", "atmosphere", "ice"][..site_count].iter().for_each(|name| job.add_site(*name, 1));
        for (index, site) in job.sites.iter_mut().enumerate() {
            site.relays = index * RELAYS_PER_SITE..(index + 1) * RELAYS_PER_SITE;
        }
        let job = Arc::new(job);
        let create_site = |site| Site {
            settings: Settings {
                job: job.clone(),
                site,
                launcher_id: 0,
                max_attempts: 20,
                max_repeated_failures: 3,
                has_checkpoints: true,
                can_discard: false,
                deadline: None,
                deadline_margin: Duration::from_secs(5),
                deadline_signal: 10 + site as i32,
                grace_period: Duration::from_secs(3),
                restart_timeout: Duration::from_mins(1),
            },
            disk: [(0, Content::Initial)].into(),
            record: History::default(),
            listing_error: None,
            max_listed_checkpoint: u64::MAX,
            listing_delay: Duration::ZERO,
            appearance_times: BTreeMap::new(),
            checkpoint_interval: CHECKPOINT_INTERVAL,
            has_late_discard: false,
            partial_files: None,
            hides_status: false,
            silence_time: None,
            rank_silence_time: None,
            paused_ranks: Vec::new(),
            has_visible_locks: true,
            ignores_termination: false,
            passes_label: true,
        };
        Self {
            now: Time(0) + Duration::from_hours(1),
            random: ChaCha8Rng::seed_from_u64(seed),
            sites: (0..site_count).map(create_site).collect(),
            processes: Vec::new(),
            network: Network::new(site_count),
            runs: Vec::new(),
            failing_finalize: None,
            max_script_seconds: 0.2,
            forbids_loss: false,
            forgets_silent_ranks: false,
            forgotten_run_count: 0,
            relay_end_time: None,
            attempts_by_id: BTreeMap::new(),
        }
    }

    pub fn draw_time(&mut self, max_seconds: f64) -> Time {
        self.now + Duration::from_secs_f64(self.random.random_range(0.0..max_seconds))
    }

    /// Starts a launcher of `site`. Its id is random, as after a step of the clock.
    pub fn submit_site(&mut self, site: usize) {
        let settings = Settings { launcher_id: self.random.random(), ..self.sites[site].settings.clone() };
        self.processes.push(Process {
            site,
            launcher: Some(Launcher::new(self.now, settings, self.sites[site].record.clone())),
            outcome: None,
            command: None,
            resume_time: self.now,
            attempts: Vec::new(),
            has_agreed: false,
            listing_time: None,
            views: Vec::new(),
        });
    }

    pub fn kill_launcher(&mut self, process: usize) {
        let end_time = self.draw_time(10.0);
        self.processes[process].launcher = None;
        self.processes[process].command.iter_mut().for_each(|command| command.schedule_failure(end_time));
    }

    pub fn kill_ranks(&mut self, process: usize) {
        self.processes[process].command.iter_mut().for_each(|command| command.schedule_failure(self.now));
    }

    /// Pauses a rank of `process` until `resume_time`, if it is in a healthy run. With `has_lock`, the batch system ends the
    /// command at once. Without, the node is silent for so long that its lock is lost and its rank is declared failed.
    pub fn pause_rank(&mut self, process: usize, resume_time: Time, has_lock: bool) {
        let Some(index) = self.runs.iter().position(|run| !run.has_ended && run.processes.contains(&process)) else {
            return;
        };
        let (run, site) = (&self.runs[index], self.processes[process].site);
        let Some(command) = self.processes[process].command.as_mut().filter(|command| command.attempt == run.attempt)
        else {
            return;
        };
        let step = command.find_next_checkpoint(run.step, self.sites[site].checkpoint_interval);
        command.pending_checkpoint = None;
        self.sites[site].paused_ranks.push(PausedRank { attempt: run.attempt, step, resume_time, has_lock });
        if has_lock {
            return self.kill_ranks(process);
        }
        let (ranks, site) = ((site as u32).into(), String::new());
        self.fail_run(index, Cause::Silent { ranks, site, timeout: FAILURE_TIMEOUT });
    }

    /// Runs until `is_done` holds, which it must within 20 minutes.
    pub fn run_until(&mut self, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + Duration::from_mins(20);
        while !is_done(self) {
            assert!(self.now < deadline, "the campaign hangs");
            self.now = self.now + TICK;
            for Site { paused_ranks, disk, appearance_times, .. } in &mut self.sites {
                let resumed = paused_ranks.extract_if(.., |rank| rank.resume_time <= self.now);
                disk.extend(resumed.map(|rank| (rank.step, Content::WrittenBy(rank.attempt.id))));
                appearance_times.retain(|step, _| disk.contains_key(step));
                disk.keys().for_each(|step| _ = appearance_times.entry(*step).or_insert(self.now));
            }
            self.deliver_messages();
            self.join_commands();
            (0..self.runs.len()).for_each(|run| self.advance_run(run));
            (0..self.processes.len()).for_each(|process| self.advance_process(process));
        }
    }

    fn deliver_messages(&mut self) {
        while let Some(message) = self.network.receive_message(self.now) {
            match message {
                Message::Request { relay, .. } if self.network.restart_times[relay] > self.now => {}
                Message::Request { relay, process, request } => {
                    let view = Box::new(self.answer_request(relay, request));
                    self.network.send_message(self.now, &mut self.random, Message::Answer { process, view });
                }
                Message::Answer { process, view } => self.processes[process].views.push(*view),
                Message::Forward { sender, relay, notice } => {
                    self.network.handle_notice(self.now, &mut self.random, sender, relay, &notice);
                }
            }
        }
    }

    fn answer_request(&mut self, relay: usize, request: CampaignRequest) -> CampaignView {
        self.network.handle_notice(self.now, &mut self.random, relay, relay, &request.notice);
        let has_labels = self.sites.iter().any(|site| site.passes_label);
        let find_label = |run: &Run| has_labels.then(|| run.attempt.create_label(None));
        let run_labels = self.runs.iter().map(|run| (self.now - run.start_time, find_label(run))).collect();
        let mut known_runs = self.runs.iter_mut().skip(self.forgotten_run_count);
        let run = known_runs.find(|run| has_labels && find_label(run) == request.label).map(|run| {
            let new_signals = request.signals.iter().filter(|signal| !run.run_log.signals.contains(signal));
            run.run_log.signals.extend(Vec::from_iter(new_signals));
            (run.attempt.create_label(None), run.run_log.clone())
        });
        let is_linked = |site: &usize| self.network.is_linked(self.now, *site, relay / RELAYS_PER_SITE);
        let silence_time = self.sites[relay / RELAYS_PER_SITE].silence_time;
        let rank_silence_time = self.sites[relay / RELAYS_PER_SITE].rank_silence_time.or(silence_time);
        CampaignView {
            relay,
            max_rank_silence: Some(self.now - rank_silence_time.unwrap_or(self.now)),
            site_silence: run
                .as_ref()
                .filter(|_| {
                    silence_time
                        .is_none_or(|time| time > self.network.restart_times[relay] || !self.forgets_silent_ranks)
                })
                .map(|_| silence_time.map_or(Duration::ZERO, |time| self.now - time)),
            notices: self.network.tables[relay].list_notices(self.now),
            linked_sites: (0..self.sites.len()).filter(is_linked).collect(),
            run,
            run_id: 1,
            run_labels,
            unnamed_run_ages: Vec::new(),
            submission_labels: Vec::new(),
            early_exit: None,
            relay_time_left: self.relay_end_time.map(|time| time - self.now),
        }
    }

    /// Forms a run of commands with equal labels, and checks that their checkpoints belong together.
    fn join_commands(&mut self) {
        let find_waiting = |process: &Process| {
            let attempt = process.command.as_ref().filter(|command| command.exit.is_none())?.attempt;
            let is_new = self.runs.iter().all(|run| run.attempt.id != attempt.id);
            Some(attempt).filter(|_| is_new && self.network.cut_ends[process.site] <= self.now)
        };
        let waiting = Vec::from_iter(self.processes.iter().map(find_waiting));
        for attempt in waiting.iter().flatten().copied() {
            let find_process = |site| {
                (0..waiting.len()).find(|index| waiting[*index] == Some(attempt) && self.processes[*index].site == site)
            };
            let Some(processes) = (0..self.sites.len()).map(find_process).collect() else { continue };
            let contents = Vec::from_iter(self.sites.iter().map(|site| site.disk.get(&attempt.checkpoint)));
            let is_match = |content: &Option<&Content>| *content == contents[0] && *content != Some(&Content::Mixed);
            assert!(contents[0].is_some() && contents.iter().all(is_match), "{attempt:?} combines {contents:?}");
            return self.runs.push(Run {
                attempt,
                processes,
                step: attempt.checkpoint,
                start_time: self.now,
                step_time: self.now,
                run_log: Default::default(),
                has_ended: false,
                success_count: 0,
                signal_time: None,
            });
        }
    }

    /// Declares a failure of the run `index`. Its commands end by themselves, or only when their launchers end them.
    pub fn fail_run(&mut self, index: usize, cause: Cause) {
        self.runs[index].add_failure(cause);
        for process in self.runs[index].processes.clone() {
            let (end_time, attempt) = (self.draw_time(8.0), self.runs[index].attempt);
            let Process { site, command, .. } = &mut self.processes[process];
            let command =
                command.as_mut().filter(|command| command.attempt == attempt && !self.sites[*site].ignores_termination);
            command.into_iter().for_each(|command| command.schedule_failure(end_time));
        }
    }

    fn advance_run(&mut self, index: usize) {
        let (run, now) = (&mut self.runs[index], self.now);
        if run.has_ended {
            return;
        }
        let is_lost = |process: &usize| {
            let command = self.processes[*process].command.as_ref().filter(|command| command.attempt == run.attempt);
            command.is_none_or(|command| command.exit.as_ref().is_some_and(|(time, _)| *time <= now))
        };
        if let Some(rank) = run.processes.iter().position(is_lost) {
            let cause = Cause::Exited { rank: rank as u32, site: String::new(), status: "signal: 9".to_owned() };
            return self.fail_run(index, cause);
        }
        if self.network.cut_ends.iter().any(|time| *time > now) {
            if now - run.step_time > FAILURE_TIMEOUT {
                self.fail_run(index, Cause::LinkDown { sites: Default::default(), timeout: FAILURE_TIMEOUT });
            }
            return;
        }
        if self.sites.iter().any(|site| site.silence_time.is_some()) {
            return;
        }
        if run.run_log.signals.len() >= self.sites.len() {
            run.signal_time.get_or_insert(now);
        }
        if now - run.step_time < STEP_DURATION {
            return;
        }
        let is_new_step = run.step < LAST_STEP;
        (run.step, run.step_time) = (run.step + u64::from(is_new_step), now);
        run.has_ended = run.step == LAST_STEP || run.signal_time.is_some();
        if run.has_ended {
            run.run_log.settled = (0..self.sites.len() as u32).into();
        }
        let (step, has_ended) = (run.step, run.has_ended);
        let failing_site = self.failing_finalize.take_if(|_| has_ended);
        for (site, process) in run.processes.clone().into_iter().enumerate() {
            let end_time = self.draw_time(2.0);
            let command = self.processes[process].command.as_mut().expect("no command is lost");
            if is_new_step && (has_ended || step % self.sites[site].checkpoint_interval == 0) {
                let Site { disk, partial_files, .. } = &mut self.sites[site];
                // The files of two attempts look like one complete checkpoint.
                if partial_files.as_mut().and_then(|files| files.insert(step, now)).is_some() {
                    disk.insert(step, Content::Mixed);
                }
                command.begin_checkpoint(disk, step, end_time);
            }
            if has_ended && failing_site == Some(site) {
                command.schedule_failure(end_time);
            } else if has_ended {
                command.exit.get_or_insert((end_time, CommandExit::Success));
            }
        }
    }

    fn advance_process(&mut self, index: usize) {
        let (process, now) = (&mut self.processes[index], self.now);
        let site = &mut self.sites[process.site];
        if let Some(command) = &mut process.command {
            let exit_time = command.exit.as_ref().map(|(time, _)| *time);
            command.advance_checkpoint(exit_time.unwrap_or(now).min(now), &mut site.disk);
        }
        if process.launcher.is_some() && process.resume_time > now {
            return;
        }
        let ended = process.command.take_if(|command| command.exit.as_ref().is_some_and(|(time, _)| *time <= now));
        let views = std::mem::take(&mut process.views);
        let Some(launcher) = &mut process.launcher else { return };
        views.iter().for_each(|view| launcher.handle_view(now, view));
        if let Some(Command { attempt, exit: Some((_, exit)), .. }) = ended {
            let run = self.runs.iter_mut().find(|run| run.attempt == attempt);
            let is_hidden = site.hides_status && run.as_ref().is_none_or(|run| run.run_log.settled.is_empty());
            run.into_iter().for_each(|run| run.success_count += usize::from(exit == CommandExit::Success));
            if exit != CommandExit::Success && site.has_lock(attempt) {
                launcher.handle_remaining_lock();
            }
            launcher.handle_exit(now, if is_hidden { CommandExit::Success } else { exit });
        }
        if process.listing_time.take_if(|time| *time <= now).is_some() {
            launcher.handle_listing(now, site.list_checkpoints(now));
        }
        while let Some(action) = self.processes[index].launcher.as_mut().and_then(|launcher| launcher.poll_action(now))
        {
            self.apply_action(index, action);
        }
        let process = &mut self.processes[index];
        if let Some(request) = process.launcher.as_mut().map(|launcher| launcher.create_request(now)) {
            for relay in process.site * RELAYS_PER_SITE..(process.site + 1) * RELAYS_PER_SITE {
                let message = Message::Request { relay, process: index, request: request.clone() };
                self.network.send_message(now, &mut self.random, message);
            }
        }
    }

    fn check_loss(&self, attempt: Attempt) {
        let is_matching = |(step, content): &(&u64, &Content)| {
            **content != Content::Mixed && self.sites.iter().all(|site| site.disk.get(step) == Some(content))
        };
        let lost = self.sites[0].disk.range(attempt.checkpoint + 1..).find(is_matching);
        assert!(!self.forbids_loss || lost.is_none(), "{attempt:?} destroys {lost:?}");
    }

    fn apply_action(&mut self, index: usize, action: Action) {
        if let Action::DiscardCheckpoints(attempt) | Action::StartAttempt(attempt, ..) = action {
            self.check_loss(attempt);
        }
        let Process { site, launcher: Some(launcher), .. } = &mut self.processes[index] else { unreachable!() };
        // These draw no random time.
        match action {
            Action::ListInterimCheckpoints(attempts) => {
                let site = &self.sites[*site];
                let is_locked = attempts.iter().any(|attempt| site.has_lock(*attempt));
                return launcher.handle_interim_listing(self.now, site.list_checkpoints(self.now), is_locked);
            }
            Action::SaveHistory(history) => return self.sites[*site].record = history,
            Action::ProbeLocks(_) if self.sites[*site].has_visible_locks => return launcher.handle_visible_locks(),
            Action::ProbeLocks(_) | Action::ReportWarning(_) => return,
            _ => {}
        }
        let (end_time, site_count) = (self.draw_time(self.max_script_seconds), self.sites.len());
        let process = &mut self.processes[index];
        let site = &mut self.sites[process.site];
        assert!(
            process.command.is_none() || matches!(action, Action::TerminateAttempt { .. }),
            "{action:?} beside a command"
        );
        match action {
            Action::ListCheckpoints => process.listing_time = Some(end_time),
            Action::FindRunningAttempts(mut attempts) => {
                process.has_agreed = true;
                attempts.retain(|attempt| site.has_lock(*attempt));
                process.launcher.as_mut().expect("it has requested the action").handle_running_attempts(&attempts);
            }
            Action::DiscardCheckpoints(attempt) => {
                let listing = site.list_checkpoints(self.now).unwrap_or_default();
                site.disk.retain(|step, _| {
                    *step <= attempt.checkpoint || (site.has_late_discard && !listing.contains(step))
                });
                let is_hidden = |time: Time| site.has_late_discard && self.now - time < site.listing_delay;
                if let Some(files) = &mut site.partial_files {
                    files.retain(|step, time| *step <= attempt.checkpoint || is_hidden(*time));
                }
                process.listing_time = Some(end_time);
            }
            Action::StartAttempt(attempt, history, _) => {
                assert_eq!(*self.attempts_by_id.entry(attempt.id).or_insert(attempt), attempt);
                assert!(process.attempts.iter().all(|(_, earlier)| earlier.number < attempt.number));
                (site.record, process.command) = (history, Some(Command::new(attempt)));
                process.attempts.push((self.now, attempt));
                process.launcher.iter_mut().filter(|_| site.has_visible_locks).for_each(Launcher::handle_visible_locks);
                // Two commands of a site overlap only without locks between nodes, and then nothing shows a late writer.
                let site = process.site;
                let commands =
                    self.processes.iter_mut().filter(|other| other.site == site).flat_map(|other| &mut other.command);
                commands.for_each(|command| command.pending_checkpoint = None);
            }
            Action::TerminateAttempt { kill_delay, .. } => {
                let end_time = if site.ignores_termination { self.now + kill_delay } else { end_time };
                process.command.as_mut().expect("a command runs").schedule_failure(end_time);
            }
            Action::ReportRestart(_)
            | Action::ListInterimCheckpoints(_)
            | Action::ProbeLocks(_)
            | Action::SaveHistory(_)
            | Action::ReportWarning(_) => {}
            Action::Exit(outcome) => {
                let has_finished = |run: &Run| {
                    run.step == LAST_STEP && run.run_log.failures.is_empty() && run.success_count == site_count
                };
                assert!(outcome.kind != OutcomeKind::Finished || self.runs.iter().any(has_finished), "an early finish");
                if outcome.kind == OutcomeKind::NoCheckpoint {
                    println!("{}", outcome.message);
                }
                (process.launcher, process.outcome) = (None, Some(outcome));
            }
        }
    }
}
