//! The event loop of one simulation.

mod faults;
mod forwarders;
mod neighbors;

use std::hash::{Hash, Hasher};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::Duration;

use farlink_config::{ConfigError, Job};
use farlink_proto::{Demultiplexer, DrainState, RelayEvent};
use farlink_scenario::{FaultSchedule, LinkKind, Promise, Report, Scenario, Violation, compute_stall_deadline};

use self::neighbors::NeighborRank;
use crate::application::{Application, Stage};
use crate::link::Host;
use crate::machines::Machines;
use crate::process::{Environment, Process, Serialization, Trigger};
use crate::program::Program;
use crate::recorder::Recorder;
use crate::supervisor::ExitReporter;

/// The interval of timeline samples. In a long run it grows to the elapsed time divided by [`SAMPLE_DIVISOR`].
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
const SAMPLE_DIVISOR: u32 = 1000;
/// A run ends once nothing has happened for the deadline of a stall plus this time. Pending operations are then hangs.
const HANG_MARGIN: Duration = Duration::from_secs(10);

/// Runs `scenario` in virtual time and checks its history. A panic in an engine is reported as a violation.
pub fn simulate_scenario(scenario: &Scenario) -> Result<Report, ConfigError> {
    simulate_with_serialization(scenario, Serialization::EveryFrame)
}

/// Like [`simulate_scenario`], with the same report.
pub fn simulate_with_serialization(scenario: &Scenario, serialization: Serialization) -> Result<Report, ConfigError> {
    simulate_on_machines(scenario, &Machines::default(), serialization)
}

/// Like [`simulate_with_serialization`], on `machines` of limited speed.
pub fn simulate_on_machines(
    scenario: &Scenario,
    machines: &Machines,
    serialization: Serialization,
) -> Result<Report, ConfigError> {
    scenario.validate()?;
    let mut simulation = Simulation::new(scenario, serialization)?;
    simulation.environment.transport.links.set_machines(machines);
    let panic = catch_unwind(AssertUnwindSafe(|| simulation.run_to_end())).err();
    let mut report = simulation.create_report();
    if let Some(panic) = panic {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        let violation = Violation { time: report.duration, message: format!("panic: {}", text.unwrap_or_default()) };
        // The history is cut short, so its other violations mean nothing.
        for promise_result in &mut report.check.promise_results {
            promise_result.violations =
                Vec::from_iter((promise_result.promise == Promise::NoSpuriousErrors).then(|| violation.clone()));
            promise_result.violation_count = promise_result.violations.len() as u64;
        }
    }
    Ok(report)
}

/// Holds one process, which faults may stop, pause and restart.
struct Slot<P> {
    process: Option<P>,
    is_paused: bool,
    /// Whether a process starts as soon as no fault prevents it.
    needs_start: bool,
}

impl<P> Slot<P> {
    fn get_running(&mut self) -> Option<&mut P> {
        self.process.as_mut().filter(|_| !self.is_paused)
    }
}

fn create_slots<P>(count: usize) -> Vec<Slot<P>> {
    (0..count).map(|_| Slot { process: None, is_paused: false, needs_start: true }).collect()
}

/// The relays of a named run have one rank for each site, so that any use of their own rank counts is noticed.
fn create_relay_job(job: &Job) -> Job {
    let rank_counts = if job.run_name.is_some() { vec![1; job.sites.len()] } else { job.list_rank_counts() };
    job.derive_run_job(None, &rank_counts).expect("the scenario is valid")
}

struct Simulation<'a> {
    scenario: &'a Scenario,
    job: Arc<Job>,
    relay_job: Arc<Job>,
    program: Arc<Program>,
    environment: Environment,
    recorder: Recorder,
    schedule: FaultSchedule,
    ranks: Vec<Slot<Application>>,
    relays: Vec<Slot<Process<Demultiplexer>>>,
    supervisors: Vec<Slot<Process<ExitReporter>>>,
    /// Indexed by node.
    forwarders: Vec<Option<forwarders::Forwarder>>,
    neighbors: Vec<NeighborRank<'a>>,
    /// The next time at which a process starts, an alarm trips or a drain's deadline expires.
    reconcile_time: Option<Duration>,
    sample_time: Duration,
    /// Whether every rank has joined, failed to join or been stopped.
    has_joined: bool,
    search_index: usize,
    /// The payload that had been transmitted at the last sample, and at the start of the last exchange.
    sampled_bytes: u64,
    exchange_start_bytes: u64,
}

impl<'a> Simulation<'a> {
    fn new(scenario: &'a Scenario, serialization: Serialization) -> Result<Self, ConfigError> {
        let job = scenario.create_offline_job();
        let program = Program::new(scenario)?;
        Ok(Self {
            scenario,
            environment: Environment::new(scenario, serialization),
            recorder: Recorder::new(scenario, program.bulk_bytes, faults::choose_label(scenario).is_some()),
            schedule: FaultSchedule::new(scenario),
            ranks: create_slots(job.get_world_size() as usize),
            relays: create_slots(job.relays.len()),
            supervisors: create_slots(job.get_world_size() as usize),
            forwarders: scenario.list_node_ranks().iter().map(|_| None).collect(),
            neighbors: neighbors::create_neighbor_ranks(scenario, &job),
            relay_job: Arc::new(create_relay_job(&job)),
            job: Arc::new(job),
            program: Arc::new(program),
            reconcile_time: Some(Duration::ZERO),
            sample_time: Duration::ZERO,
            has_joined: false,
            search_index: 0,
            sampled_bytes: 0,
            exchange_start_bytes: 0,
        })
    }

    fn run_to_end(&mut self) {
        loop {
            let times = [
                self.schedule.get_next_deadline(),
                self.reconcile_time,
                self.environment.transport.get_next_time(),
                self.environment.timers.get_next_time(),
            ];
            let now = times.into_iter().flatten().fold(self.sample_time, Duration::min).max(self.environment.now);
            self.environment.now = now;
            if let Some(step) = self.schedule.poll_step(now) {
                self.apply_fault_step(&step);
            } else if self.reconcile_time.is_some_and(|time| time <= now) {
                self.reconcile_processes();
            } else if let Some((host, socket)) = self.environment.transport.handle_event(now) {
                self.run_host(host, Trigger::Socket(socket));
            } else if let Some(host) = self.environment.timers.pop_event(now) {
                self.run_host(host, Trigger::Timer);
            } else if self.sample_time <= now {
                self.record_samples();
                if self.is_finished() {
                    return;
                }
            }
        }
    }

    fn run_host(&mut self, host: Host, trigger: Trigger) {
        let environment = &mut self.environment;
        match host {
            Host::Rank(rank) => {
                let Some(application) = self.ranks[rank as usize].get_running() else { return };
                let earlier_stage = application.stage;
                application.process.handle_trigger(environment, trigger);
                application.run_until_idle(environment, &mut self.recorder);
                let stage = application.stage;
                self.start_forwarders();
                if stage == Stage::Exited {
                    self.stop_rank(rank, true);
                }
                if stage != earlier_stage {
                    self.coordinate_ranks();
                }
            }
            Host::Relay(relay) => {
                let Some(process) = self.relays[relay].get_running() else { return };
                process.handle_trigger(environment, trigger);
                process.flush_output(environment);
                while let Some(event) = process.engine.poll_event() {
                    tracing::debug!("{:.4?} {host:?} {event:?}", environment.now);
                    if let RelayEvent::RateLimitChanged { limit: Some(limit), .. } = event {
                        self.recorder.add_count(&format!("limit.{limit:?}"), 1);
                    }
                    if event == RelayEvent::DrainChanged(DrainState::Drained) {
                        self.recorder.add_count("relay.completed_drains", 1);
                        self.reconcile_time = Some(environment.now);
                    }
                }
            }
            Host::Neighbor(index) => self.run_neighbor(index, trigger),
            Host::Forwarder(node) => self.run_forwarder(node, trigger),
            Host::Supervisor(rank) => {
                let Some(process) = self.supervisors[rank as usize].get_running() else { return };
                process.handle_trigger(environment, trigger);
                process.flush_output(environment);
            }
        }
    }

    /// The search starts at the previous match, so a barrier of all ranks takes linear time in total.
    fn has_matching_rank(&mut self, predicate: impl Fn(&Slot<Application>) -> bool) -> bool {
        let mut indexes = (self.search_index..self.ranks.len()).chain(0..self.search_index);
        indexes.find(|index| predicate(&self.ranks[*index])).inspect(|index| self.search_index = *index).is_some()
    }

    /// Reports the join to the fault schedule, and starts an exchange once the running ranks finished the last one.
    fn coordinate_ranks(&mut self) {
        let now = self.environment.now;
        let next_round = self.recorder.measurements.exchanges.len() as u32;
        let has_running_rank =
            |ranks: &[Slot<Application>]| ranks.iter().any(|slot| !slot.is_paused && slot.process.is_some());
        if !self.has_joined {
            let is_waiting = |slot: &Slot<Application>| match &slot.process {
                Some(application) => matches!(application.stage, Stage::Joining { .. }) && !slot.is_paused,
                None => slot.needs_start,
            };
            if self.has_matching_rank(is_waiting) || !has_running_rank(&self.ranks) {
                return;
            }
            self.has_joined = true;
            self.schedule.handle_join(now);
        }
        let is_behind = |slot: &Slot<Application>| {
            let stage = slot.process.as_ref().filter(|_| !slot.is_paused).map(|application| application.stage);
            matches!(stage, Some(Stage::Running { round }) if round < next_round)
        };
        if self.scenario.operations.is_none()
            && next_round < self.program.round_count
            && !self.has_matching_rank(is_behind)
            && has_running_rank(&self.ranks)
        {
            let start = if next_round == 0 { now } else { now + self.scenario.workload.idle };
            self.recorder.start_exchange(start, self.scenario.get_link_floor());
            self.schedule.handle_exchange_start(next_round, start);
            self.exchange_start_bytes = self.recorder.count_sent_bytes();
            (0..self.job.get_world_size()).for_each(|rank| self.environment.timers.push_event(now, Host::Rank(rank)));
        }
    }

    fn record_samples(&mut self) {
        let now = self.environment.now;
        self.sample_time = now + SAMPLE_INTERVAL.max(now / SAMPLE_DIVISOR);
        let statistics =
            self.relays.iter().map(|slot| slot.process.as_ref().map(|process| process.engine.get_statistics()));
        self.recorder.record_samples(now, statistics);
        let sent_bytes = self.recorder.count_sent_bytes();
        if std::mem::replace(&mut self.sampled_bytes, sent_bytes) != sent_bytes {
            self.recorder.last_activity = now;
            if let Some(index) = self.recorder.exchange_bytes.len().checked_sub(1) {
                let fraction = (sent_bytes - self.exchange_start_bytes) as f64 / self.program.bulk_bytes as f64;
                self.schedule.handle_exchange_progress(index as u32, fraction, now);
            }
        }
    }

    fn is_finished(&self) -> bool {
        let now = self.environment.now;
        let has_future_change = self.schedule.get_next_deadline().or(self.reconcile_time).is_some();
        let is_stopped = |slot: &Slot<Application>| match slot.process {
            Some(_) => slot.is_paused && !has_future_change,
            None => !slot.needs_start || !has_future_change,
        };
        let applications = || self.ranks.iter().filter_map(|slot| slot.process.as_ref());
        let is_joining = applications().any(|application| matches!(application.stage, Stage::Joining { .. }));
        let timeout =
            if is_joining || !self.neighbors.is_empty() { self.scenario.join_timeout } else { Duration::ZERO }
                + compute_stall_deadline(self.scenario.failure_timeout);
        let is_waiting = has_future_change || applications().any(|application| application.has_future_step(now));
        (self.ranks.iter().all(is_stopped) && self.neighbors.iter().all(NeighborRank::has_ended))
            || (!is_waiting && now > self.recorder.last_activity + timeout + HANG_MARGIN)
    }

    fn create_report(mut self) -> Report {
        (0..self.job.get_world_size()).for_each(|rank| self.stop_rank(rank, false));
        for rank in self.neighbors.iter().filter(|rank| !rank.has_ended()) {
            rank.add_count(&mut self.recorder, "hung_ranks", 1);
        }
        (0..self.relays.len()).for_each(|relay| self.stop_relay(relay));
        let Self { mut recorder, mut environment, schedule, scenario, .. } = self;
        recorder.add_count("network.retransmission_timeouts", environment.transport.timeout_count);
        recorder.add_count("network.half_open_segments", environment.transport.half_open_count);
        recorder.add_count("network.small_segment_connections", environment.transport.small_segment_count);
        let milliseconds = environment.transport.last_small_segment_time.as_millis() as u64;
        recorder.add_count("network.last_small_segment_milliseconds", milliseconds);
        recorder.add_count("network.corrupted_frames", environment.corrupted_frame_count);
        environment.traffic.add_counters(&mut recorder);
        recorder.history.end = environment.now;
        recorder.history.faults = schedule.get_records().to_vec();
        recorder.history.ranks.hash(&mut environment.trace);
        let mut report = Report::new(scenario, LinkKind::Simulated, &recorder.history, recorder.measurements);
        report.pending_faults = schedule.list_pending_faults();
        report.trace_hash = Some(format!("{:016x}", environment.trace.finish()));
        report
    }
}
