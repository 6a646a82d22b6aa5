//! One rank's process: runs its part of the program on a rank engine and records what it sees.

mod activity;
mod collectives;

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use farlink_codec::ByteOrder;
use farlink_collective::StepId;
use farlink_config::{Job, RunLabel};
use farlink_proto::{
    Claim, Envelope, Error, JoinError, MatchGate, OperationId, Pattern, RankEngine, RankEvent, RankLaunch, RankOptions,
    RankSet, ReceiveRequest, SendMode, SendRequest, Time,
};
use farlink_scenario::{Endianness, FailureCause, Operation, Outcome};
use rand::Rng;
use rustc_hash::FxHashMap;

use crate::collective::Collective;
use crate::encoder::EncoderThread;
use crate::link::Host;
use crate::payload::{DigestBuffer, Payload, scramble_bits};
use crate::process::{Environment, Process};
use crate::program::{Call, Metric, Program};
use crate::recorder::Recorder;

/// Where a rank is in its life. The operation ids are those of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Joining { operation: u64 },
    Running { round: u32 },
    Finalizing { operation: u64 },
    Exited,
}

/// The progress of one thread in the current round.
#[derive(Clone, Copy, Default)]
struct Thread {
    step_index: usize,
    /// The history's id of the probe that blocks the thread.
    probe: Option<u64>,
}

/// Stands for a local path on which wildcard receives are also posted, and never match.
struct Gate;

impl MatchGate for Gate {
    fn claim_receive(&self, _: &Envelope) -> Claim {
        Claim::Granted
    }
}

struct Pending {
    operation: u64,
    peer: Option<u32>,
    metric: Metric,
}

pub struct Application {
    pub process: Process<RankEngine>,
    pub stage: Stage,
    /// The id with which `farlink exec` reports this process's exit, if the rank runs under it.
    pub supervisor: Option<u64>,
    rank: u32,
    byte_order: Endianness,
    job: Arc<Job>,
    program: Arc<Program>,
    world: Arc<RankSet>,
    payload_seed: u64,
    threads: Vec<Thread>,
    pending: FxHashMap<OperationId, Pending>,
    pending_receive_count: usize,
    /// The gate that wildcard receives get, if this rank uses one.
    gate: Option<Arc<Gate>>,
    encoder: EncoderThread,
    /// Whether a wildcard receive has failed, which leaves messages of live peers unmatched. Two such ranks that waited
    /// for their sends would deadlock, so the rank finalizes without waiting, which rejects those messages.
    has_lost_wildcard: bool,
    /// When the current round started, once that is known.
    round_start: Option<Duration>,
    wake_time: Option<Duration>,
    /// The number of times that the program has advanced.
    progress_count: u64,
    next_sample_time: Duration,
    run_id: u64,
    /// The call in progress, and the number of finished calls.
    collective: Option<Collective>,
    collective_count: usize,
    /// The step, the history's id and the peer of each of its messages between sites.
    collective_steps: FxHashMap<OperationId, (StepId, u64, u32)>,
}

fn convert_byte_order(byte_order: Endianness) -> ByteOrder {
    if byte_order == Endianness::Big { ByteOrder::Big } else { ByteOrder::Little }
}

impl Application {
    pub fn start(
        environment: &mut Environment,
        recorder: &mut Recorder,
        job: &Arc<Job>,
        program: &Arc<Program>,
        rank: u32,
        byte_order: Endianness,
        label: Option<RunLabel>,
    ) -> Self {
        let supervisor = environment.random.random::<bool>().then(|| environment.random.random());
        let create_engine = |now, incarnation| {
            let byte_order = convert_byte_order(byte_order);
            let options = RankOptions {
                rank,
                incarnation,
                submission: 0,
                supervisor,
                byte_order,
                contact: rank.to_le_bytes().into(),
                launch: RankLaunch { label, start_time: None },
            };
            RankEngine::new(now, job.clone(), options)
        };
        Self {
            process: Process::start(environment, Host::Rank(rank), create_engine),
            stage: Stage::Joining { operation: recorder.record_post(environment.now, rank, Operation::Join) },
            supervisor,
            rank,
            byte_order,
            job: job.clone(),
            program: program.clone(),
            world: Arc::new((0..job.get_world_size()).into()),
            payload_seed: environment.random.random(),
            threads: vec![Thread::default(); program.ranks[rank as usize].len()],
            pending: FxHashMap::default(),
            pending_receive_count: 0,
            gate: environment.random.random::<bool>().then(|| Arc::new(Gate)),
            encoder: EncoderThread::default(),
            has_lost_wildcard: false,
            round_start: None,
            wake_time: None,
            progress_count: 0,
            next_sample_time: Duration::ZERO,
            run_id: 0,
            collective: None,
            collective_count: 0,
            collective_steps: FxHashMap::default(),
        }
    }

    /// Returns whether a step waits for its time.
    pub fn has_future_step(&self, now: Duration) -> bool {
        self.wake_time.is_some_and(|time| time > now)
    }

    /// Handles completions and posts the steps that are due, until nothing changes.
    pub fn run_until_idle(&mut self, environment: &mut Environment, recorder: &mut Recorder) {
        loop {
            let mut has_progressed = self.advance_program(environment, recorder);
            self.progress_count += u64::from(has_progressed);
            self.process.flush_output(environment);
            has_progressed |= self.encoder.run_jobs(environment, self.rank, &mut self.process);
            recorder.observe_rank(self.rank, &self.process);
            let mut has_event = false;
            while let Some(event) = self.process.engine.poll_event() {
                self.handle_event(environment.now, event, recorder);
                has_event = true;
            }
            if !has_progressed && !has_event {
                return self.sample_activity(environment);
            }
        }
    }

    fn handle_event(&mut self, now: Duration, event: RankEvent, recorder: &mut Recorder) {
        let Some(event) = self.filter_collective_event(now, event, recorder) else { return };
        let (operation, outcome) = match (event, self.stage) {
            (RankEvent::Joined { run_id, .. }, Stage::Joining { operation }) => {
                self.run_id = run_id;
                self.stage = Stage::Running { round: 0 };
                recorder.record_join(self.rank, run_id);
                (operation, Outcome::Done)
            }
            (RankEvent::JoinFailed(error), Stage::Joining { operation }) => {
                self.stage = Stage::Exited;
                let cause = match error {
                    JoinError::Timeout { .. } => FailureCause::JoinTimeout,
                    JoinError::LeaderUnreachable { leader, .. } => FailureCause::Rank(leader),
                    JoinError::FailedStart { rank, .. } | JoinError::Unconfirmed { rank, .. } => {
                        FailureCause::Rank(rank)
                    }
                    _ => FailureCause::Other,
                };
                (operation, Outcome::Failed { cause, message: error.to_string() })
            }
            (RankEvent::SendCompleted { operation, result, .. }, Stage::Running { .. } | Stage::Finalizing { .. }) => {
                let pending = self.pending.remove(&operation).expect("a send completes once");
                (
                    pending.operation,
                    result.map_or_else(|error| self.convert_error(&error, pending.peer), |()| Outcome::Done),
                )
            }
            (RankEvent::ReceiveCompleted { operation, result, buffer }, Stage::Running { round }) => {
                let pending = self.pending.remove(&operation).expect("a receive completes once");
                let buffer =
                    (buffer as Box<dyn Any>).downcast::<DigestBuffer>().expect("the engine returns the posted buffer");
                self.pending_receive_count -= 1;
                self.has_lost_wildcard |= result.is_err() && pending.peer.is_none();
                if let Ok(envelope) = &result {
                    recorder.record_metric(now, round, pending.metric, envelope.length);
                }
                (pending.operation, self.convert_match(result, pending.peer, buffer.get_digest()))
            }
            (RankEvent::Finalized(report), Stage::Finalizing { operation }) => {
                self.stage = Stage::Exited;
                (operation, report.error.map_or(Outcome::Done, |error| self.convert_error(&error, None)))
            }
            (RankEvent::Failure(failure), _) => return recorder.count_failure(&failure.cause),
            (RankEvent::JoinWaiting { .. } | RankEvent::ProbeChanged, _) => return,
            (_, stage) => panic!("rank {} got a completion that is impossible in stage {stage:?}", self.rank),
        };
        recorder.record_completion(now, self.rank, operation, outcome);
    }

    /// Returns whether it called the engine.
    fn advance_program(&mut self, environment: &mut Environment, recorder: &mut Recorder) -> bool {
        let Stage::Running { round } = self.stage else { return false };
        let (now, clock) = (environment.now, self.process.read_clock(environment));
        if round == self.program.round_count {
            self.stage = Stage::Finalizing { operation: recorder.record_post(now, self.rank, Operation::Finalize) };
            self.process.engine.begin_finalize(clock);
            return true;
        }
        self.round_start = self.round_start.or_else(|| recorder.find_round_start(now, round));
        let Some(round_start) = self.round_start else { return false };

        let mut has_progressed = self.advance_collectives(environment, recorder, round_start);
        let mut is_finished = self.collective_count == self.program.collectives.len();
        let program = self.program.clone();
        for (thread_index, steps) in program.ranks[self.rank as usize].iter().enumerate() {
            while let Some(step) = steps.get(self.threads[thread_index].step_index) {
                if !self.poll_deadline(environment, round_start + step.offset)
                    || !self.run_step(now, clock, thread_index, step.call, recorder)
                {
                    is_finished = false;
                    break;
                }
                self.threads[thread_index].step_index += 1;
                has_progressed = true;
            }
        }
        let awaited_count = if self.has_lost_wildcard { self.pending_receive_count } else { self.pending.len() };
        if is_finished && awaited_count == 0 && now >= round_start {
            self.stage = Stage::Running { round: round + 1 };
            self.threads.fill(Thread::default());
            self.round_start = None;
            return true;
        }
        if now < round_start && !self.has_future_step(now) {
            self.wake_time = Some(round_start);
            environment.timers.push_event(round_start, Host::Rank(self.rank));
        }
        has_progressed
    }

    /// Returns whether `time` has come. If not, the rank runs again then.
    fn poll_deadline(&mut self, environment: &mut Environment, time: Duration) -> bool {
        let now = environment.now;
        if time > now && self.wake_time.is_none_or(|wake_time| wake_time <= now || time < wake_time) {
            self.wake_time = Some(time);
            environment.timers.push_event(time, Host::Rank(self.rank));
        }
        time <= now
    }

    /// Returns whether the thread may continue.
    fn run_step(
        &mut self,
        now: Duration,
        clock: Time,
        thread_index: usize,
        call: Call,
        recorder: &mut Recorder,
    ) -> bool {
        let (rank, byte_order, typing) = (self.rank, self.byte_order, self.program.typing);
        let engine = &mut self.process.engine;
        let get_group = |pattern: Pattern| pattern.source.is_none().then(|| self.world.clone());
        match call {
            Call::Send { destination, context, tag, length, mode } => {
                self.payload_seed = scramble_bits(self.payload_seed);
                let element_type = typing.get_element_type(tag);
                let payload = Payload { seed: self.payload_seed, length, element_type, byte_order };
                let (digest, is_synchronous) = (payload.compute_digest(), mode == SendMode::Synchronous);
                let operation = recorder.record_post(
                    now,
                    rank,
                    Operation::Send { destination, context, tag, length, digest, is_synchronous },
                );
                let request = SendRequest {
                    destination,
                    context,
                    tag,
                    layout: element_type.create_layout(),
                    mode,
                    buffer: Box::new(payload),
                };
                self.pending.insert(
                    engine.post_send(clock, request),
                    Pending { operation, peer: Some(destination), metric: Metric::None },
                );
            }
            Call::Receive { pattern: pattern @ Pattern { source, context, tag }, metric } => {
                let operation = recorder.record_post(now, rank, Operation::Receive { source, context, tag });
                self.pending_receive_count += 1;
                let buffer = Box::new(DigestBuffer::new(typing, byte_order, recorder.written_bytes.clone()));
                let gate = self.gate.clone().filter(|_| source.is_none()).map(|gate| gate as Arc<dyn MatchGate>);
                let request = ReceiveRequest { pattern, group: get_group(pattern), gate, buffer };
                self.pending.insert(engine.post_receive(clock, request), Pending { operation, peer: source, metric });
            }
            Call::Probe(pattern @ Pattern { source, context, tag }) => {
                let probe = &mut self.threads[thread_index].probe;
                let operation = *probe
                    .get_or_insert_with(|| recorder.record_post(now, rank, Operation::Probe { source, context, tag }));
                let Some(result) = engine.probe_message(&pattern, get_group(pattern).as_deref()).transpose() else {
                    return false;
                };
                *probe = None;
                recorder.record_completion(now, rank, operation, self.convert_match(result, source, 0));
            }
            Call::Revoke => {
                let operation = recorder.record_post(now, rank, Operation::Revoke);
                engine.revoke_job(clock);
                recorder.record_completion(now, rank, operation, Outcome::Done);
            }
        }
        true
    }

    fn convert_match(&self, result: Result<Envelope, Error>, peer: Option<u32>, digest: u64) -> Outcome {
        match result {
            Ok(Envelope { source, tag, length, .. }) => Outcome::Received { source, tag, length, digest },
            Err(error) => self.convert_error(&error, peer),
        }
    }

    fn convert_error(&self, error: &Error, peer: Option<u32>) -> Outcome {
        let cause = match error {
            Error::PeerFinalized { rank } => Some(FailureCause::Finalized(*rank)),
            Error::Failed(cause) => Some(farlink_scenario::classify_cause(cause, &self.job, self.rank, peer)),
            _ => None,
        };
        Outcome::Failed { cause: cause.unwrap_or(FailureCause::Other), message: error.to_string() }
    }
}
