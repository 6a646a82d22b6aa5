//! The thread that samples what a rank does, for the reports of [`farlink_proto::waits`].

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farlink_collective::{WORLD_CONTEXT, find_communicator_context};
use farlink_local::{PathInspector, StallHandler};
use farlink_net::read_clock;
use farlink_proto::RankEngine;
use farlink_proto::waits::{
    ActivitySample, CallTotal, MAX_LISTED_MESSAGE_COUNT, MessageDescription, MessageQueues, Wait,
};
use farlink_runtime_core::calls::{self, CallTracker, CommunicatorId, Peer, Tag, WaitTarget};
use farlink_runtime_core::spawn_progress_thread;
use parking_lot::Mutex;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The longest time between two reports with the totals of the functions. Early in a run it is the run's age.
const MAX_TOTALS_INTERVAL: Duration = Duration::from_secs(10);
/// The interval at which the blocked time is sampled is the run's age divided by this, between `compute_min_tick_interval` and
/// `REPORT_INTERVAL`. A short run then has enough samples, and a long one few interruptions.
const TICK_DIVISOR: u32 = 400;
const MIN_TICK_INTERVAL: Duration = Duration::from_millis(50);

/// Ranks that share a processor also share its number of samples, each of which is a wake-up.
fn compute_min_tick_interval(ranks_per_processor: u32) -> Duration {
    (MIN_TICK_INTERVAL * ranks_per_processor).min(REPORT_INTERVAL)
}

/// Returns the name that the program has given a communicator.
pub(crate) type NameSource = fn(CommunicatorId) -> Option<String>;

struct Sampler {
    tracker: Arc<CallTracker>,
    local: PathInspector,
    run_on_engine: StallHandler,
    name_source: NameSource,
    start_time: Instant,
    min_tick_interval: Duration,
    tick_time: Instant,
    next_report_time: Instant,
    next_totals_time: Instant,
    is_finalizing: bool,
    /// The estimated time in blocking calls.
    total_blocked_time: Duration,
    /// The tracker's `blocked_time` at the last report, and the number of reports at which it had not lasted.
    blocked_time: Option<Duration>,
    change_count: u64,
}

impl Sampler {
    /// Takes a sample, and returns the time until the next one.
    fn run_tick(&mut self) -> Duration {
        let now = Instant::now();
        let interval = now - std::mem::replace(&mut self.tick_time, now);
        if self.tracker.is_in_call() {
            self.total_blocked_time += interval;
        }
        if now >= self.next_report_time {
            self.report_activity(now);
        }
        let interval = ((now - self.start_time) / TICK_DIVISOR).max(self.min_tick_interval);
        // A constant interval could stay in phase with the program's steps.
        interval.mul_f64(rand::random_range(0.5..1.5)).min(self.next_report_time.saturating_duration_since(now))
    }

    fn report_activity(&mut self, now: Instant) {
        self.next_report_time = now + REPORT_INTERVAL;
        let activity = self.tracker.sample_activity();
        self.change_count += u64::from(activity.blocked_time <= self.blocked_time);
        self.blocked_time = activity.blocked_time;
        let call = activity.waits.first().filter(|call| !call.duration.is_zero());
        let mut collectives = activity.waits.iter().filter_map(|call| call.target.collective);
        let collective = collectives.next();
        let sample = ActivitySample {
            // A report has room for one collective, and a second one may be working.
            is_passive: activity.blocked_time.is_some() && collectives.next().is_none() && self.local.poll_idle_state(),
            progress_count: self
                .change_count
                .wrapping_add(activity.waits.first().map_or(0, |_| self.local.count_messages())),
            collective,
            wait: call.map(|call| self.describe_wait(call)),
            blocked_milliseconds: self.total_blocked_time.as_millis() as u64,
            sample_interval_milliseconds: self.min_tick_interval.as_millis() as u64,
            calls: self.list_due_totals(now),
        };
        self.with_engine(|engine| engine.record_activity(read_clock(), sample));
    }

    fn with_engine(&self, operation: impl FnOnce(&mut RankEngine)) {
        let operation = RefCell::new(Some(operation));
        (self.run_on_engine)(&|engine| operation.take().into_iter().for_each(|operation| operation(engine)));
    }

    fn list_due_totals(&mut self, now: Instant) -> Vec<CallTotal> {
        if now < self.next_totals_time && !self.is_finalizing {
            return Vec::new();
        }
        self.next_totals_time = now + ((now - self.start_time) / 2).min(MAX_TOTALS_INTERVAL);
        let convert_total = |total: calls::FunctionTotal| CallTotal {
            function: total.function.to_owned(),
            call_count: total.call_count,
            microseconds: total.wait_time.as_micros() as u64,
        };
        self.tracker.list_function_totals().into_iter().map(convert_total).collect()
    }

    fn describe_wait(&self, call: &calls::Wait) -> Wait {
        let mut queues = MessageQueues::default();
        self.with_engine(|engine| engine.inspect_queues(&mut queues));
        self.local.inspect_queues(&mut queues);
        let receives =
            queues.receives.iter().map(|pattern| self.describe_message(pattern.context, pattern.source, pattern.tag));
        let mut operations = match self.describe_target(&call.target) {
            None => Vec::from_iter(receives),
            // The receives of a collective name the ranks that have not taken part.
            Some(own) if own.is_collective && !own.is_site_local => {
                let steps = Vec::from_iter(receives.filter(|receive| receive.is_collective));
                if steps.is_empty() { vec![own] } else { steps }
            }
            Some(own) => vec![own],
        };
        // A wildcard receive is posted on both paths.
        operations.dedup();
        let is_from_awaited_peer = |source| operations.iter().any(|operation| operation.peer == Some(source));
        queues.messages.sort_by_key(|envelope| {
            (find_communicator_context(envelope.context) != envelope.context, !is_from_awaited_peer(envelope.source))
        });
        let messages = queues.messages.iter().take(MAX_LISTED_MESSAGE_COUNT);
        Wait {
            function: call.function.to_owned(),
            milliseconds: call.duration.as_millis() as u64,
            operations,
            unmatched_messages: messages
                .map(|envelope| self.describe_message(envelope.context, Some(envelope.source), Some(envelope.tag)))
                .collect(),
            unmatched_count: queues.message_count,
        }
    }

    fn describe_target(&self, target: &WaitTarget) -> Option<MessageDescription> {
        let communicator = target.communicator?;
        Some(MessageDescription {
            peer: match target.peer {
                Some(Peer::WorldRank(rank) | Peer::CommunicatorRank(rank)) => Some(rank),
                Some(Peer::Any) | None => None,
            },
            tag: match target.tag {
                Some(Tag::Value(tag)) => u32::try_from(tag).ok(),
                Some(Tag::Any) | None => None,
            },
            communicator: self.find_name(communicator),
            is_collective: target.peer.is_none(),
            is_site_local: matches!(communicator, CommunicatorId::Native(_)),
        })
    }

    fn describe_message(&self, context: u64, peer: Option<u32>, tag: Option<u32>) -> MessageDescription {
        let communicator_context = find_communicator_context(context);
        let is_collective = communicator_context != context;
        let communicator = self.find_name(CommunicatorId::Context(communicator_context));
        MessageDescription {
            peer,
            tag: tag.filter(|_| !is_collective),
            communicator,
            is_collective,
            is_site_local: false,
        }
    }

    fn find_name(&self, communicator: CommunicatorId) -> String {
        (self.name_source)(communicator).unwrap_or_else(|| match communicator {
            CommunicatorId::Context(WORLD_CONTEXT) => "world".to_owned(),
            CommunicatorId::Context(id) | CommunicatorId::Native(id) => format!("communicator {id:#x}"),
        })
    }
}

/// Samples a rank until it is stopped or dropped.
pub(crate) struct ActivityThread {
    sampler: Arc<Mutex<Sampler>>,
    /// The thread ends when the sender is dropped.
    thread: Mutex<Option<(Sender<()>, JoinHandle<()>)>>,
}

impl ActivityThread {
    pub fn start_thread(
        tracker: Arc<CallTracker>,
        local: PathInspector,
        run_on_engine: StallHandler,
        ranks_per_processor: u32,
    ) -> io::Result<Self> {
        let now = Instant::now();
        let sampler = Arc::new(Mutex::new(Sampler {
            tracker,
            local,
            run_on_engine,
            name_source: |_| None,
            start_time: now,
            min_tick_interval: compute_min_tick_interval(ranks_per_processor),
            tick_time: now,
            next_report_time: now,
            next_totals_time: now,
            is_finalizing: false,
            total_blocked_time: Duration::ZERO,
            blocked_time: None,
            change_count: 0,
        }));
        let ((sender, receiver), thread_sampler) = (channel(), sampler.clone());
        let thread = spawn_progress_thread("farlink-waits", move || {
            let mut interval = MIN_TICK_INTERVAL;
            while receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                interval = thread_sampler.lock().run_tick();
            }
        })?;
        Ok(Self { sampler, thread: Mutex::new(Some((sender, thread))) })
    }

    pub fn set_name_source(&self, name_source: NameSource) {
        self.sampler.lock().name_source = name_source;
    }

    /// Reports the final totals, which then travel with the first heartbeats of finalize.
    pub fn begin_finalize(&self) {
        let mut sampler = self.sampler.lock();
        if !std::mem::replace(&mut sampler.is_finalizing, true) {
            sampler.report_activity(Instant::now());
        }
    }

    pub fn stop_thread(&self) {
        if let Some((sender, thread)) = self.thread.lock().take() {
            drop(sender);
            thread.join().expect("a panic aborts the process");
        }
    }
}

impl Drop for ActivityThread {
    fn drop(&mut self) {
        self.stop_thread();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_of_one_processor_share_its_samples_down_to_one_for_each_report() {
        assert_eq!([1, 4, 32].map(|count| compute_min_tick_interval(count).as_millis()), [50, 200, 1000]);
    }
}
