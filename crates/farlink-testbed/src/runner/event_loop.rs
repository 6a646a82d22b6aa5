//! Runs the job from the launch to its end, and applies each fault when the schedule says so.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use farlink_proto::OperatorRequest;
use farlink_relay::Sample;
use farlink_scenario::workload::MessageKind;
use farlink_scenario::{Fault, FaultRecord, FaultSchedule, Phase};
use farlink_workload::{Coordinator, Recording, WorkloadEvent};

use super::deployment::Deployment;
use super::gateway::Gateway;
use super::links::Links;
use super::ranks::{RankFailure, Ranks};
use super::{Progress, sensors};
use crate::Host;
use crate::priority::request_link_priority;

/// The resolution of fault times and of an exchange's progress.
const TICK: Duration = Duration::from_millis(2);
/// The interval of the work that costs a system call for each rank or sensor.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// The built-in workload counts as hung when one step takes this many link floors, beyond the timeouts that apply.
const HANG_FLOOR_MULTIPLE: f64 = 20.0;
const HANG_MARGIN: Duration = Duration::from_secs(30);

/// Everything that a run recorded. Times are measured from the launch.
pub struct Observations {
    /// Present with the built-in workload.
    pub recording: Option<Recording>,
    pub schedule: FaultSchedule,
    /// The samples of each incarnation of each relay.
    pub relay_samples: Vec<Vec<Vec<Sample>>>,
    /// The launch on the clock of the samples.
    pub monotonic_launch: Duration,
    pub relay_crashes: Vec<String>,
    pub rank_failures: Vec<RankFailure>,
    /// The bytes of competing traffic in one direction during exchanges, and the time in which they were delivered.
    pub competing_traffic: (u64, Duration),
    /// For a program, this is known only if the scenario has faults.
    pub has_joined: bool,
    pub is_hung: bool,
    pub end: Duration,
}

struct EventLoop<'a, 'c> {
    deployment: &'a Deployment<'a>,
    report_progress: &'a mut (dyn FnMut(Progress) + Send),
    launch: Instant,
    schedule: FaultSchedule,
    gateways: Vec<Gateway<'a>>,
    ranks: Ranks<'c>,
    links: Links<'a>,
    has_joined: bool,
    /// The index of the relay that was last asked whether a program has joined.
    polled_relay: usize,
    /// The running exchange, and the gateways' received bytes before it.
    exchange: Option<(u32, u64)>,
    exchange_bytes: u64,
    /// The time of the latest step of the workload or of a fault.
    last_step: Duration,
    competing_traffic: (u64, Duration),
}

pub fn run_job(
    deployment: &Deployment<'_>,
    report_progress: &mut (dyn FnMut(Progress) + Send),
) -> anyhow::Result<Observations> {
    let scenario = deployment.scenario;
    let (launch, monotonic_launch) = (Instant::now(), nix::time::ClockId::CLOCK_MONOTONIC.now()?.into());
    let (event_sender, events) = mpsc::channel();
    let plan = scenario.create_plan()?;
    let messages = plan.get_messages().iter().filter(|message| message.kind != MessageKind::Local);
    let exchange_bytes = messages.map(|message| message.length).sum();
    let mut coordinator = None;
    if deployment.options.program.is_none() {
        let event_sender = event_sender.clone();
        let send_event = move |event| _ = event_sender.send(event);
        coordinator = Some(Coordinator::start(deployment.get_directory(), scenario, launch, send_event)?);
    }
    let mut event_loop = EventLoop {
        deployment,
        report_progress,
        launch,
        schedule: FaultSchedule::new(scenario),
        gateways: (0..deployment.job.relays.len()).map(|index| Gateway::new(deployment, index)).collect(),
        ranks: Ranks::new(deployment, coordinator.as_ref()),
        links: Links::new(deployment),
        has_joined: false,
        polled_relay: 0,
        exchange: None,
        exchange_bytes,
        last_step: Duration::ZERO,
        competing_traffic: Default::default(),
    };
    // Faults must fire on time while hundreds of ranks compete for the cores.
    request_link_priority();
    let is_hung = !event_loop.run_until_end(&events)?;
    let end = launch.elapsed();

    // The processes must live until the coordinator has collected their pending operations.
    let EventLoop { has_joined, schedule, mut gateways, ranks, competing_traffic, .. } = event_loop;
    let (_launches, rank_failures) = ranks.release_processes();
    gateways.iter_mut().try_for_each(Gateway::poll_process)?;
    Ok(Observations {
        recording: coordinator.map(Coordinator::finish_recording),
        schedule,
        relay_crashes: gateways.iter_mut().filter_map(|gateway| gateway.crash.take()).collect(),
        relay_samples: gateways.into_iter().map(Gateway::into_samples).collect(),
        monotonic_launch,
        rank_failures,
        competing_traffic,
        has_joined,
        is_hung,
        end,
    })
}

fn list_active_faults(schedule: &FaultSchedule) -> impl Iterator<Item = &FaultRecord> + Clone {
    schedule.get_records().iter().filter(|record| record.end.is_none())
}

impl EventLoop<'_, '_> {
    /// Returns false if the job did not end in time.
    fn run_until_end(&mut self, events: &mpsc::Receiver<WorkloadEvent>) -> anyhow::Result<bool> {
        let mut next_poll = Duration::ZERO;
        loop {
            self.apply_due_faults()?;
            let now = self.launch.elapsed();
            self.ranks.start_due_sites(now)?;
            if now >= next_poll {
                next_poll = now + POLL_INTERVAL;
                self.poll_processes(now)?;
                let may_resume_ranks = self.schedule.get_next_deadline().is_some();
                if self.ranks.have_ended(may_resume_ranks)
                    || self.gateways.iter().any(|gateway| gateway.crash.is_some())
                {
                    return Ok(true);
                }
                if self.get_deadline().is_some_and(|deadline| now > deadline) {
                    return Ok(false);
                }
            }
            if let Ok(event) = events.recv_timeout(TICK) {
                self.handle_event(event);
            }
            self.poll_exchange_counter()?;
            let competing_bytes = self.links.take_competing_bytes();
            if let Some((index, fraction)) = self.get_exchange_progress().filter(|(_, fraction)| *fraction > 0.0) {
                if let Some(bytes) = competing_bytes.filter(|_| (0.01..1.0).contains(&fraction)) {
                    self.competing_traffic.0 += bytes;
                    self.competing_traffic.1 += self.launch.elapsed() - now;
                }
                self.schedule.handle_exchange_progress(index, fraction, self.launch.elapsed());
                if fraction == 1.0 && self.infers_exchanges() {
                    self.start_exchange(index + 1, self.launch.elapsed());
                }
            }
        }
    }

    fn apply_due_faults(&mut self) -> anyhow::Result<()> {
        loop {
            let step = self.schedule.poll_step(self.launch.elapsed());
            let faults = list_active_faults(&self.schedule).map(|record| &record.fault);
            self.gateways.iter_mut().try_for_each(|gateway| gateway.apply_faults(faults.clone()))?;
            let Some(step) = step else { return Ok(()) };
            self.links.apply_step(&step, faults.clone())?;
            if let Fault::Kill(target) | Fault::Pause(target) = &step.fault {
                self.ranks.apply_faults(target.get_ranks(), faults)?;
            }
            self.last_step = self.last_step.max(self.launch.elapsed());
            let label = self.schedule.get_records()[step.index].label.clone();
            (self.report_progress)(match step.phase {
                Phase::Begin => Progress::FaultBegan(label),
                Phase::End => Progress::FaultEnded(label),
            });
        }
    }

    fn poll_processes(&mut self, now: Duration) -> anyhow::Result<()> {
        let deployment = self.deployment;
        self.ranks.poll_exits(now)?;
        sensors::update_sensors(&deployment.job, &Vec::from_iter(list_active_faults(&self.schedule)), now)?;
        if let Some((_, fraction)) = self.get_exchange_progress() {
            (self.report_progress)(Progress::Transferred(fraction));
        }
        // A program does not say when it has joined, but a relay learns of the run at that moment.
        if deployment.options.program.is_some() && !self.has_joined && !deployment.scenario.faults.is_empty() {
            // A relay without its networks never learns of it, so each is asked in turn.
            let mut indexes =
                (1..=self.gateways.len()).map(|offset| (self.polled_relay + offset) % self.gateways.len());
            let relay = indexes.find(|index| self.gateways[*index].is_responsive());
            self.polled_relay = relay.unwrap_or(self.polled_relay);
            let status = relay.and_then(|relay| deployment.send_operator_request(relay, OperatorRequest::GetStatus));
            if status.is_some_and(|status| !status.runs.is_empty()) {
                self.handle_event(WorkloadEvent::Joined { time: self.launch.elapsed() });
                if self.infers_exchanges() {
                    self.start_exchange(0, self.launch.elapsed());
                }
            }
        }
        Ok(())
    }

    fn handle_event(&mut self, event: WorkloadEvent) {
        let now = self.launch.elapsed();
        self.last_step = self.last_step.max(now);
        match event {
            WorkloadEvent::Joined { time } => {
                self.has_joined = true;
                self.schedule.handle_join(time);
            }
            WorkloadEvent::ExchangeScheduled { index, start } => {
                self.last_step = self.last_step.max(start);
                self.start_exchange(index, start);
            }
            WorkloadEvent::ExchangeFinished { index, .. } => {
                self.exchange = None;
                self.schedule.handle_exchange_progress(index, 1.0, now);
            }
            WorkloadEvent::Finished => {}
        }
        (self.report_progress)(Progress::Workload(event));
    }

    /// Returns whether each `exchange_bytes` that the link carries count as one exchange.
    fn infers_exchanges(&self) -> bool {
        self.deployment.options.program.as_ref().is_some_and(|program| program.exchange_counter.is_none())
    }

    fn poll_exchange_counter(&mut self) -> std::io::Result<()> {
        let program = self.deployment.options.program.as_ref();
        let Some(path) = program.and_then(|program| program.exchange_counter.as_ref()) else { return Ok(()) };
        let next_index = self.exchange.map_or(0, |(index, _)| index + 1);
        if path.metadata()?.len() > next_index.into() {
            let now = self.launch.elapsed();
            if let Some((index, _)) = self.exchange {
                self.schedule.handle_exchange_progress(index, 1.0, now);
            }
            self.start_exchange(next_index, now);
        }
        Ok(())
    }

    fn start_exchange(&mut self, index: u32, start: Duration) {
        self.exchange = Some((index, self.get_received_bytes()));
        self.schedule.handle_exchange_start(index, start);
    }

    fn get_received_bytes(&self) -> u64 {
        (0..self.gateways.len()).map(|index| self.deployment.network.get_received_bytes(Host::Gateway(index))).sum()
    }

    fn get_exchange_progress(&self) -> Option<(u32, f64)> {
        let (index, initial_bytes) = self.exchange?;
        Some((index, ((self.get_received_bytes() - initial_bytes) as f64 / self.exchange_bytes.max(1) as f64).min(1.0)))
    }

    /// Returns the time at which the run counts as hung.
    fn get_deadline(&self) -> Option<Duration> {
        let (scenario, options) = (self.deployment.scenario, self.deployment.options);
        let is_workload_limited = options.program.is_none() && self.schedule.get_next_deadline().is_none();
        let workload_deadline = is_workload_limited.then(|| {
            let rate = scenario.link.rate.get_bits_per_second();
            let rate_limits = scenario.faults.iter().filter_map(|entry| entry.rate).chain(scenario.link.max_rate);
            let slowdown =
                rate as f64 / rate_limits.map(|limit| limit.get_bits_per_second()).fold(rate, u64::min) as f64;
            let start_delay = scenario.sites.iter().map(|site| site.start_delay).max().unwrap_or_default();
            let join_time = if self.has_joined { Duration::ZERO } else { start_delay + scenario.join_timeout };
            let transfer_time =
                scenario.get_link_floor().mul_f64(slowdown * HANG_FLOOR_MULTIPLE) + scenario.workload.delay;
            // Finalization may linger for a second `failure_timeout`.
            self.last_step + join_time + transfer_time + 2 * scenario.failure_timeout + HANG_MARGIN
        });
        workload_deadline.into_iter().chain(options.timeout).min()
    }
}
