//! Starts, stops, pauses and drains processes so that they agree with the faults that are active.

use std::time::Duration;

use farlink_config::RunLabel;
use farlink_proto::{Demultiplexer, DrainState, RelayEngine};
use farlink_scenario::{
    Action, ExpectedOutcome, Fault, FaultEntry, FaultRecord, FaultStep, LanEffect, LinkEffect, Phase, Scenario, Target,
};

use super::Simulation;
use crate::application::Application;
use crate::link::Host;
use crate::process::{Process, Trigger};
use crate::supervisor::ExitReporter;

/// A relay exits this long after SIGTERM, even if it is not drained.
const TERMINATION_DEADLINE: Duration = Duration::from_secs(5);

impl Simulation<'_> {
    pub(super) fn apply_fault_step(&mut self, step: &FaultStep) {
        tracing::debug!("{:.4?} {step:?}", self.environment.now);
        self.recorder.last_activity = self.environment.now;
        let active = self.list_active_faults();
        // The links change first, so that the resets of a machine that loses power are dropped.
        self.environment
            .transport
            .links
            .apply_faults(self.environment.now, &active.iter().map(|record| &record.fault).collect::<Vec<_>>());
        match (&step.fault, step.phase) {
            (Fault::Link { scope, effect: LinkEffect::ForgetConnections }, Phase::Begin) => {
                self.environment.transport.forget_connections(*scope);
            }
            (Fault::Kill(target), Phase::Begin) => {
                target.get_relay().into_iter().for_each(|relay| self.stop_relay(relay));
                for rank in target.get_ranks() {
                    // A rank that has exited by itself is not restarted.
                    self.ranks[rank as usize].needs_start |= self.ranks[rank as usize].process.is_some();
                    self.stop_rank(rank, !target.is_machine());
                }
            }
            (Fault::Lan { target, effect: LanEffect::CarrierLoss }, Phase::Begin) => {
                self.environment.transport.links.lans.evict_neighbors(target);
            }
            (Fault::StopClock(target), _) => {
                let is_stopped = active.iter().any(|record| record.fault == step.fault);
                self.set_clock_stopped(target, is_stopped);
            }
            (Fault::Terminate { relay }, Phase::End) => self.stop_relay(*relay),
            _ => {}
        }
        // Further steps of this instant come first, so that a process does not run between two adjacent pauses.
        self.reconcile_time = Some(self.environment.now);
    }

    fn set_clock_stopped(&mut self, machine: &Target, is_stopped: bool) {
        let now = self.environment.now;
        if let Some(process) = machine.get_relay().and_then(|relay| self.relays[relay].process.as_mut()) {
            process.clock.set_stopped(now, is_stopped);
        }
        for rank in machine.get_ranks() {
            if let Some(application) = &mut self.ranks[rank as usize].process {
                application.process.clock.set_stopped(now, is_stopped);
            }
            if let Some(forwarder) = &mut self.forwarders[self.environment.transport.links.rank_nodes[rank as usize]] {
                forwarder.process.clock.set_stopped(now, is_stopped);
            }
        }
    }

    fn list_active_faults(&self) -> Vec<FaultRecord> {
        self.schedule.get_records().iter().filter(|record| record.end.is_none()).cloned().collect()
    }

    pub(super) fn reconcile_processes(&mut self) {
        self.reconcile_time = None;
        let faults = self.list_active_faults();
        (0..self.relays.len()).for_each(|relay| self.reconcile_relay(relay, &faults));
        (0..self.job.get_world_size()).for_each(|rank| self.reconcile_rank(rank, &faults));
        (0..self.forwarders.len()).for_each(|node| self.run_forwarder(node, Trigger::Poll));
        self.start_neighbors();
        self.coordinate_ranks();
    }

    /// Returns whether `time` has come. If not, the processes are reconciled again then.
    pub(super) fn poll_deadline(&mut self, time: Duration) -> bool {
        if time > self.environment.now {
            self.reconcile_time = Some(self.reconcile_time.map_or(time, |other| other.min(time)));
        }
        time <= self.environment.now
    }

    fn reconcile_rank(&mut self, rank: u32, faults: &[FaultRecord]) {
        let (is_killed, is_paused) = find_process_state(faults, |target| target.get_ranks().contains(&rank));
        let site = &self.scenario.sites[self.job.find_site_of_rank(rank)];
        if self.ranks[rank as usize].needs_start && !is_killed && !is_paused && self.poll_deadline(site.start_delay) {
            let application = Application::start(
                &mut self.environment,
                &mut self.recorder,
                &self.job,
                &self.program,
                rank,
                site.byte_order,
                choose_label(self.scenario),
            );
            (self.ranks[rank as usize].process, self.ranks[rank as usize].needs_start) = (Some(application), false);
        }
        let slot = &mut self.ranks[rank as usize];
        let was_paused = std::mem::replace(&mut slot.is_paused, is_paused);
        if let Some(application) = slot.get_running().filter(|_| was_paused) {
            application.process.resume_execution(&mut self.environment);
            self.resume_forwarder(rank);
        }
        self.run_host(Host::Rank(rank), Trigger::Poll);
    }

    fn reconcile_relay(&mut self, relay: usize, faults: &[FaultRecord]) {
        let (is_killed, is_paused) = find_process_state(faults, |target| target.get_relay() == Some(relay));
        let (mut drain_reasons, mut corruption_probability, mut must_exit) = (Vec::new(), 0.0, false);
        for record in faults {
            match record.fault {
                Fault::Corrupt { relay: target, probability } if target == relay => {
                    corruption_probability = probability.max(corruption_probability);
                }
                Fault::Sensor { relay: target, rise_time, .. }
                    if target == relay && self.poll_deadline(record.begin + rise_time) =>
                {
                    drain_reasons.push(record.label.clone());
                }
                Fault::Drain { relay: target } if target == relay => drain_reasons.push(record.label.clone()),
                Fault::Terminate { relay: target } if target == relay => {
                    drain_reasons.push(record.label.clone());
                    let process = self.relays[relay].process.as_ref();
                    must_exit |= process.is_none_or(|process| process.engine.get_drain_state() == DrainState::Drained)
                        || self.poll_deadline(record.begin + TERMINATION_DEADLINE);
                }
                _ => {}
            }
        }

        let (environment, slot) = (&mut self.environment, &mut self.relays[relay]);
        let was_paused = std::mem::replace(&mut slot.is_paused, is_paused);
        if is_killed || is_paused {
            return;
        } else if must_exit {
            if slot.process.is_some() {
                self.recorder.history.last_termination = Some(environment.now);
            }
            return self.stop_relay(relay);
        }
        let process = slot.process.get_or_insert_with(|| {
            environment.transport.start_listening(Host::Relay(relay));
            let create_engine = |now, incarnation| {
                Demultiplexer::new(RelayEngine::new(now, self.relay_job.clone(), relay, incarnation))
            };
            Process::start(environment, Host::Relay(relay), create_engine)
        });
        if was_paused {
            process.resume_execution(environment);
        }
        process.corruption_probability = corruption_probability;
        let now = process.read_clock(environment);
        process.engine.set_drain_reasons(now, drain_reasons);
        self.run_host(Host::Relay(relay), Trigger::Poll);
    }

    pub(super) fn stop_relay(&mut self, relay: usize) {
        if let Some(process) = self.relays[relay].process.take() {
            self.recorder.retire_relay(relay, &process.engine.get_statistics());
            self.environment.transport.close_host(self.environment.now, Host::Relay(relay));
        }
    }

    pub(super) fn stop_rank(&mut self, rank: u32, can_report_exit: bool) {
        let Some(application) = self.ranks[rank as usize].process.take() else { return };
        self.recorder.add_statistics("rank", &application.process.engine.get_statistics());
        self.environment.transport.close_host(self.environment.now, Host::Rank(rank));
        self.stop_forwarder(rank);
        if let Some(supervisor) = application.supervisor.filter(|_| can_report_exit) {
            let host = Host::Supervisor(rank);
            self.environment.transport.close_host(self.environment.now, host);
            let reporter =
                Process::start(&mut self.environment, host, |_, _| ExitReporter::new(&self.job, rank, supervisor));
            self.supervisors[rank as usize].process = Some(reporter);
            self.run_host(host, Trigger::Poll);
        }
    }
}

/// Returns a label only if `scenario` may restart a rank during the join, because the other sites outlive that failed
/// start only with a label. All other scenarios join without one, which is the default, and so do the odd seeds of a
/// scenario that may fail.
pub(super) fn choose_label(scenario: &Scenario) -> Option<RunLabel> {
    let is_restart_during_join = |entry: &FaultEntry| {
        let has_end = entry.duration.is_some() || entry.until_exchange.is_some();
        (entry.action == Action::Restart || (entry.action == Action::Kill && has_end))
            && entry.from_launch == Some(true)
            && (entry.rank.is_some() || entry.node.is_some())
    };
    let may_omit_label = scenario.expect == ExpectedOutcome::Either && scenario.seed % 2 == 1;
    (scenario.faults.iter().any(is_restart_during_join) && !may_omit_label)
        .then(|| "1".parse().expect("the label is valid"))
}

/// Returns whether `faults` kill, and whether they pause, a target that `is_process` accepts.
fn find_process_state(faults: &[FaultRecord], is_process: impl Fn(&Target) -> bool) -> (bool, bool) {
    let is_killed = faults.iter().any(|record| matches!(&record.fault, Fault::Kill(target) if is_process(target)));
    let is_paused = faults.iter().any(|record| matches!(&record.fault, Fault::Pause(target) if is_process(target)));
    (is_killed, is_paused)
}
