//! Decides when each fault of a scenario begins and ends.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fault::{Fault, Target};
use crate::fault_entry::{Action, FaultEntry};
use crate::history::FaultRecord;
use crate::scenario::Scenario;

/// The seeded fault schedule of one run. It has no clock: every time is measured from the launch of the processes.
///
/// The runner reports reference points through the `handle_*` methods, calls [`FaultSchedule::poll_step`] until it
/// returns `None`, applies each step, and calls again at [`FaultSchedule::get_next_deadline`]. Exchange indexes start
/// at 0. Faults may overlap: a condition lasts until the last fault that causes it has ended.
#[derive(Debug)]
pub struct FaultSchedule {
    faults: Vec<ScheduledFault>,
    /// Steps whose reference point has not occurred, with their delay from it.
    waiting_steps: Vec<(Reference, Duration, usize, Phase)>,
    due_steps: BTreeSet<(Duration, usize, Phase)>,
    records: Vec<FaultRecord>,
}

/// The beginning or the end of a fault.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultStep {
    /// The fault's index in [`FaultSchedule::get_records`].
    pub index: usize,
    /// Whether the fault begins or ends.
    pub phase: Phase,
    /// The fault.
    pub fault: Fault,
}

/// Which end of a fault's interval a step is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The fault begins.
    Begin,
    /// The fault ends.
    End,
}

#[derive(Debug)]
struct ScheduledFault {
    fault: Fault,
    label: String,
    duration: Option<Duration>,
    state: State,
}

#[derive(Clone, Copy, Debug)]
enum State {
    Pending,
    Active { record_index: usize },
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Reference {
    Launch,
    Join,
    ExchangeStart(u32),
    ExchangeProgress(u32, f64),
}

impl FaultSchedule {
    /// Resolves the faults of `scenario` with its seed.
    ///
    /// # Panics
    /// If `scenario` fails [`Scenario::validate`].
    pub fn new(scenario: &Scenario) -> Self {
        let mut schedule =
            Self { faults: Vec::new(), waiting_steps: Vec::new(), due_steps: BTreeSet::new(), records: Vec::new() };
        let mut random = ChaCha8Rng::seed_from_u64(scenario.seed);
        for entry in &scenario.faults {
            for repetition in 0..entry.repeat.unwrap_or(1) {
                let delay = entry.at.unwrap_or_default()
                    + entry.period.unwrap_or_default() * repetition
                    + entry.random_delay.map_or(Duration::ZERO, |limit| limit.mul_f64(random.random()));
                for (fault, label) in entry.resolve_faults(scenario, &mut random).expect("the scenario is valid") {
                    let duration = entry.duration.or((entry.action == Action::Restart).then_some(Duration::ZERO));
                    schedule.add_fault(entry, fault.clone(), label, delay, duration);
                    if let (Fault::Sensor { relay, rise_time, .. }, Some(warning)) = (fault, entry.power_loss_after) {
                        let label = format!("power loss of gateway {}", scenario.list_relay_names()[relay]);
                        let offset = rise_time + warning;
                        let duration = duration.map(|duration| duration.saturating_sub(offset));
                        schedule.add_fault(entry, Fault::Kill(Target::Gateway(relay)), label, delay + offset, duration);
                    }
                }
            }
        }
        schedule.release_steps(Duration::ZERO, |reference| reference == Reference::Launch);
        schedule
    }

    /// Reports that every rank joined at `time`. A runner that cannot observe this reports the launch.
    pub fn handle_join(&mut self, time: Duration) {
        self.release_steps(time, |reference| reference == Reference::Join);
    }

    /// Reports that an exchange starts at `time`, which may be in the future.
    pub fn handle_exchange_start(&mut self, exchange_index: u32, time: Duration) {
        self.release_steps(time, |reference| reference == Reference::ExchangeStart(exchange_index));
    }

    /// Reports that `fraction` of an exchange's bytes have been transferred at `time`.
    pub fn handle_exchange_progress(&mut self, exchange_index: u32, fraction: f64, time: Duration) {
        self.release_steps(time, |reference| {
            matches!(reference, Reference::ExchangeProgress(index, threshold) if index == exchange_index && threshold <= fraction)
        });
    }

    /// Returns the time of the next step whose reference point has occurred.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.due_steps.first().map(|(time, ..)| *time)
    }

    /// Returns a step that is due, and records that it happened at `now`.
    pub fn poll_step(&mut self, now: Duration) -> Option<FaultStep> {
        while self.get_next_deadline()? <= now {
            let (_, fault_index, phase) = self.due_steps.pop_first()?;
            let scheduled = &mut self.faults[fault_index];
            let fault = scheduled.fault.clone();
            match (scheduled.state, phase) {
                (State::Pending, Phase::Begin) => {
                    let index = self.records.len();
                    scheduled.state = State::Active { record_index: index };
                    let label = scheduled.label.clone();
                    self.records.push(FaultRecord {
                        fault: fault.clone(),
                        label,
                        begin: now,
                        end: None,
                        hit_traffic: None,
                    });
                    self.due_steps.extend(scheduled.duration.map(|duration| (now + duration, fault_index, Phase::End)));
                    return Some(FaultStep { index, phase, fault });
                }
                (State::Active { record_index }, Phase::End) => {
                    scheduled.state = State::Ended;
                    self.records[record_index].end = Some(now);
                    return Some(FaultStep { index: record_index, phase, fault });
                }
                // `until_exchange` came before the beginning, so the fault does not occur.
                _ => scheduled.state = State::Ended,
            }
        }
        None
    }

    /// Returns the faults that have begun, for [`crate::History::faults`].
    pub fn get_records(&self) -> &[FaultRecord] {
        &self.records
    }

    /// Returns the labels of the faults that have not begun.
    pub fn list_pending_faults(&self) -> Vec<String> {
        let pending = self.faults.iter().filter(|fault| matches!(fault.state, State::Pending));
        pending.map(|fault| fault.label.clone()).collect()
    }

    fn add_fault(
        &mut self,
        entry: &FaultEntry,
        fault: Fault,
        label: String,
        delay: Duration,
        duration: Option<Duration>,
    ) {
        let reference = match (entry.exchange, entry.progress) {
            (Some(number), Some(fraction)) => Reference::ExchangeProgress(number - 1, fraction),
            (Some(number), None) => Reference::ExchangeStart(number - 1),
            (None, _) if entry.from_launch == Some(true) => Reference::Launch,
            (None, _) => Reference::Join,
        };
        let index = self.faults.len();
        self.waiting_steps.push((reference, delay, index, Phase::Begin));
        if let Some(number) = entry.until_exchange {
            self.waiting_steps.push((Reference::ExchangeStart(number - 1), Duration::ZERO, index, Phase::End));
        }
        let duration = duration.filter(|_| entry.until_exchange.is_none());
        self.faults.push(ScheduledFault { fault, label, duration, state: State::Pending });
    }

    fn release_steps(&mut self, time: Duration, has_occurred: impl Fn(Reference) -> bool) {
        let released = self.waiting_steps.extract_if(.., |(reference, ..)| has_occurred(*reference));
        self.due_steps.extend(released.map(|(_, delay, index, phase)| (time + delay, index, phase)));
    }
}
