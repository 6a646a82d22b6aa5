//! The ranks of the scenario's [`Neighbor`] runs. They verify each payload, and report their outcomes as counters.

use std::any::Any;
use std::sync::Arc;

use farlink_codec::ByteOrder;
use farlink_config::Job;
use farlink_proto::{
    OperationId, Pattern, RankEngine, RankEvent, RankOptions, ReceiveRequest, SendMode, SendRequest, Time,
};
use farlink_scenario::{Endianness, Neighbor, NeighborFault, Scenario};
use rustc_hash::FxHashMap;

use super::Simulation;
use crate::link::Host;
use crate::payload::{DigestBuffer, Payload, Typing, scramble_bits};
use crate::process::{Environment, Process, Trigger};
use crate::recorder::Recorder;

/// One rank. Its index among those of all neighbors is that of its [`Host::Neighbor`].
pub(super) struct NeighborRank<'a> {
    neighbor: &'a Neighbor,
    job: Arc<Job>,
    rank: u32,
    /// Absent before its start and after its end.
    process: Option<Process<RankEngine>>,
    has_started: bool,
    sent_count: u32,
    /// The source and the number of the message of each posted receive.
    receives: FxHashMap<OperationId, (u32, u32)>,
    /// The sends and the receives that have yet to succeed.
    remaining_count: u64,
    is_finalizing: bool,
}

pub(super) fn create_neighbor_ranks<'a>(scenario: &'a Scenario, job: &Job) -> Vec<NeighborRank<'a>> {
    let create_ranks = |neighbor: &'a Neighbor| {
        let job = job.derive_run_job(Some(&neighbor.name), &neighbor.ranks).expect("the scenario is valid");
        // A neighbor has no encoder thread.
        let job = Arc::new(Job { compression: false, ..job });
        (0..job.get_world_size()).map(move |rank| {
            let receive_count = list_sources(&job, rank).len() as u64 * u64::from(neighbor.messages);
            NeighborRank {
                neighbor,
                job: job.clone(),
                rank,
                process: None,
                has_started: false,
                sent_count: 0,
                receives: FxHashMap::default(),
                remaining_count: receive_count + u64::from(neighbor.messages),
                is_finalizing: false,
            }
        })
    };
    scenario.neighbors.iter().flat_map(create_ranks).collect()
}

fn find_destination(job: &Job, rank: u32) -> u32 {
    let ranks = &job.sites[(job.find_site_of_rank(rank) + 1) % job.sites.len()].ranks;
    ranks.start + rank % ranks.len() as u32
}

fn list_sources(job: &Job, rank: u32) -> Vec<u32> {
    (0..job.get_world_size()).filter(|source| find_destination(job, *source) == rank).collect()
}

impl NeighborRank<'_> {
    pub fn has_ended(&self) -> bool {
        self.has_started && self.process.is_none()
    }

    pub fn add_count(&self, recorder: &mut Recorder, name: &str, count: u64) {
        recorder.add_count(&format!("neighbor.{}.{name}", self.neighbor.name), count);
    }

    fn get_engine(&mut self) -> &mut RankEngine {
        &mut self.process.as_mut().expect("the rank runs").engine
    }

    /// The contents differ between runs, so a frame that reaches the wrong one changes a digest.
    fn create_payload(&self, source: u32, number: u32) -> Payload {
        let seed = scramble_bits(
            self.neighbor.get_named_run().compute_digest() ^ (u64::from(source) << 32 | u64::from(number)),
        );
        let element_type = Typing::Float64.get_element_type(0);
        Payload { seed, length: self.neighbor.length, element_type, byte_order: Endianness::Little }
    }

    fn post_send(&mut self, now: Time) {
        if self.sent_count < self.neighbor.messages && !self.is_finalizing {
            let (buffer, destination) =
                (Box::new(self.create_payload(self.rank, self.sent_count)), find_destination(&self.job, self.rank));
            let (layout, mode) = (buffer.element_type.create_layout(), SendMode::Synchronous);
            self.get_engine().post_send(now, SendRequest { destination, context: 0, tag: 0, layout, mode, buffer });
            self.sent_count += 1;
        }
    }

    fn post_receive(&mut self, now: Time, source: u32, number: u32) {
        if number < self.neighbor.messages && !self.is_finalizing {
            let buffer = Box::new(DigestBuffer::new(Typing::Float64, Endianness::Little, Arc::default()));
            let pattern = Pattern { source: Some(source), context: 0, tag: Some(0) };
            let operation =
                self.get_engine().post_receive(now, ReceiveRequest { pattern, group: None, gate: None, buffer });
            self.receives.insert(operation, (source, number));
        }
    }

    /// Returns whether the neighbor's fault is due.
    fn handle_event(&mut self, environment: &Environment, recorder: &mut Recorder, event: RankEvent) -> bool {
        let (now, window) =
            (self.process.as_ref().expect("the rank runs").read_clock(environment), self.neighbor.window);
        let (mut has_failed, mut is_fault_due) = (false, false);
        match event {
            RankEvent::Joined { .. } => {
                for (source, number) in list_sources(&self.job, self.rank)
                    .into_iter()
                    .flat_map(|source| (0..window).map(move |number| (source, number)))
                {
                    self.post_receive(now, source, number);
                }
                (0..window).for_each(|_| self.post_send(now));
            }
            RankEvent::SendCompleted { result: Ok(()), .. } => {
                self.remaining_count -= 1;
                self.post_send(now);
            }
            RankEvent::ReceiveCompleted { operation, result: Ok(_), buffer } => {
                let (source, number) = self.receives.remove(&operation).expect("a receive completes once");
                let buffer =
                    (buffer as Box<dyn Any>).downcast::<DigestBuffer>().expect("the engine returns the posted buffer");
                let expected_digest = self.create_payload(source, number).compute_digest();
                assert_eq!(
                    buffer.get_digest(),
                    expected_digest,
                    "message {number} of rank {source} in run {}",
                    self.neighbor.name
                );
                self.remaining_count -= 1;
                self.post_receive(now, source, number + window);
                recorder.record_maximum(
                    &format!("neighbor.{}.last_receive_milliseconds", self.neighbor.name),
                    environment.now.as_millis() as u64,
                );
                is_fault_due = number == self.neighbor.messages / 2 && self.is_at_last_site();
            }
            RankEvent::SendCompleted { .. } | RankEvent::ReceiveCompleted { .. } => has_failed = true,
            RankEvent::JoinFailed(error) => {
                tracing::debug!("{:.4?} rank {} of run {}: {error}", environment.now, self.rank, self.neighbor.name);
                self.add_count(recorder, "unjoined_ranks", 1);
                self.process = None;
                return false;
            }
            RankEvent::Finalized(report) => {
                let is_finished = report.error.is_none() && self.remaining_count == 0;
                self.add_count(recorder, if is_finished { "finished_ranks" } else { "failed_ranks" }, 1);
                self.process = None;
                return false;
            }
            _ => return false,
        }
        recorder.last_activity = environment.now;
        if (has_failed || self.remaining_count == 0) && !std::mem::replace(&mut self.is_finalizing, true) {
            self.get_engine().begin_finalize(now);
        }
        is_fault_due
    }

    fn is_at_last_site(&self) -> bool {
        self.job.find_site_of_rank(self.rank) + 1 == self.job.sites.len()
    }
}

impl Simulation<'_> {
    /// Starts the ranks whose time has come.
    pub(super) fn start_neighbors(&mut self) {
        for index in 0..self.neighbors.len() {
            if self.neighbors[index].has_started || !self.poll_deadline(self.neighbors[index].neighbor.start) {
                continue;
            }
            let NeighborRank { job, rank, process, has_started, .. } = &mut self.neighbors[index];
            let create_engine = |now, incarnation| {
                let options = RankOptions {
                    rank: *rank,
                    incarnation,
                    submission: 0,
                    supervisor: None,
                    byte_order: ByteOrder::Little,
                    contact: Vec::new(),
                    launch: Default::default(),
                };
                RankEngine::new(now, job.clone(), options)
            };
            *process = Some(Process::start(&mut self.environment, Host::Neighbor(index), create_engine));
            (*has_started, self.recorder.last_activity) = (true, self.environment.now);
            self.run_neighbor(index, Trigger::Poll);
        }
    }

    pub(super) fn run_neighbor(&mut self, index: usize, trigger: Trigger) {
        let (environment, rank, mut is_fault_due) = (&mut self.environment, &mut self.neighbors[index], false);
        let Some(process) = &mut rank.process else { return };
        process.handle_trigger(environment, trigger);
        while let Some(process) = &mut rank.process {
            process.flush_output(environment);
            let events = Vec::from_iter(std::iter::from_fn(|| process.engine.poll_event()));
            if events.is_empty() {
                break;
            }
            events
                .into_iter()
                .for_each(|event| is_fault_due |= rank.handle_event(environment, &mut self.recorder, event));
        }
        if rank.has_ended() {
            environment.transport.close_host(environment.now, Host::Neighbor(index));
        } else if let Some(fault) = rank.neighbor.fault.filter(|_| is_fault_due) {
            let first_index = index - rank.rank as usize;
            let ranks = rank.job.sites.last().expect("a job has a site").ranks.clone();
            ranks.for_each(|rank| self.apply_neighbor_fault(first_index + rank as usize, fault));
        }
    }

    fn apply_neighbor_fault(&mut self, index: usize, fault: NeighborFault) {
        let (environment, rank) = (&mut self.environment, &mut self.neighbors[index]);
        match (fault, &mut rank.process) {
            (_, None) => {}
            (NeighborFault::Kill, _) => {
                rank.process = None;
                environment.transport.close_host(environment.now, Host::Neighbor(index));
            }
            (NeighborFault::Pause, _) => rank.process = None,
            (NeighborFault::Revoke, Some(process)) => {
                let now = process.read_clock(environment);
                process.engine.revoke_job(now);
                environment.timers.push_event(environment.now, Host::Neighbor(index));
            }
        }
    }
}
