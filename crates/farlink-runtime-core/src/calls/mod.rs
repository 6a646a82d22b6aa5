//! Tracks which threads of a rank are in which blocking call, and totals the calls of each function.
//!
//! A calling thread only stores a few words in its own [`ThreadRecord`], without a lock or a clock. Farlink's threads
//! sample the records, and date each wait themselves. See `journal/checkpoint-timeout.md`.

#[allow(unsafe_code)]
mod record;
#[cfg(test)]
mod tests;
mod thread_states;

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

pub use farlink_proto::waits::NativeCollective;
use parking_lot::Mutex;

pub use self::record::{MAX_FUNCTION_COUNT, ThreadRecord};
use self::record::{RecordTable, Snapshot};
use self::thread_states::count_sleeps_of_parked_threads;
pub use self::thread_states::{are_other_threads_parked, ignore_started_threads};

/// A function of a front end.
#[derive(Debug)]
pub struct Function {
    /// Its name, such as `MPI_Recv`.
    pub name: &'static str,
    /// Unique among the counted functions of the front end, and below [`MAX_FUNCTION_COUNT`].
    pub index: usize,
    /// Interprets the arguments of a blocking call. It runs on the sampling thread, possibly after the call has returned.
    pub describe_wait: fn(CallArguments) -> WaitTarget,
}

/// The arguments of a blocking call, which only [`Function::describe_wait`] interprets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CallArguments {
    /// The handle or the context of the communicator.
    pub communicator: u64,
    /// The source or the destination.
    pub peer: u32,
    /// The tag.
    pub tag: u32,
}

/// Identifies a communicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommunicatorId {
    /// The context of its envelopes.
    Context(u64),
    /// The handle of a site-local communicator of the native MPI library.
    Native(u64),
}

/// The rank that a call waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Peer {
    /// A wildcard source.
    Any,
    /// A rank of the job.
    WorldRank(u32),
    /// A rank of a [native](CommunicatorId::Native) communicator.
    CommunicatorRank(u32),
}

/// The tag that a call waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tag {
    /// A wildcard.
    Any,
    /// This tag.
    Value(i64),
}

/// What a call waits for, as far as its arguments say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WaitTarget {
    /// Absent in a wait for requests.
    pub communicator: Option<CommunicatorId>,
    /// Absent in a collective too. An exchange has the source of its receive.
    pub peer: Option<Peer>,
    /// Present if `peer` is.
    pub tag: Option<Tag>,
    /// Absent on a communicator that spans sites.
    pub collective: Option<NativeCollective>,
    /// Whether the call may run a function of the program, access a file, or wait for a process outside the job.
    pub may_work: bool,
    /// The longest time for which it may move data within the native MPI library.
    pub max_transfer_time: Duration,
}

/// One thread's blocking call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wait {
    /// The name of the function.
    pub function: &'static str,
    /// The time since the first sample that showed the call.
    pub duration: Duration,
    /// The uninterpreted form of `target`.
    pub arguments: CallArguments,
    /// What the call waits for.
    pub target: WaitTarget,
}

/// One sample of a rank's threads.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RankActivity {
    /// The longest is the first.
    pub waits: Vec<Wait>,
    /// The time for which each thread of the program has stayed in one of `waits`, or been parked until another wakes it.
    pub unchanged_time: Option<Duration>,
    /// The part of `unchanged_time` after [any transfer](WaitTarget::max_transfer_time), unless a call
    /// [may work](WaitTarget::may_work). Only another rank can end this state.
    pub blocked_time: Option<Duration>,
}

/// The calls of one function that a front end has counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FunctionTotal {
    /// The name of the function.
    pub function: &'static str,
    /// The calls that have returned.
    pub call_count: u64,
    /// Their time from the [start of a wait](ThreadRecord::record_wait_start) to the return.
    pub wait_time: Duration,
}

/// What the previous samples have shown.
#[derive(Default)]
struct History {
    /// The time of the first sample of each call, by thread id and sequence number.
    start_times: BTreeMap<(u32, u64), Instant>,
    /// The sleep counts of the threads outside those calls, and the time since which neither has changed.
    parked_threads: Option<(BTreeMap<u32, u64>, Instant)>,
}

/// The calls of one rank.
pub struct CallTracker {
    records: RecordTable,
    history: Mutex<History>,
}

impl CallTracker {
    /// Fails if the process has no key for thread-specific data left.
    pub fn new() -> io::Result<Self> {
        Ok(Self { records: RecordTable::new()?, history: Mutex::default() })
    }

    /// Returns the record of the calling thread.
    #[inline(always)]
    pub fn get_thread_record(&self) -> &ThreadRecord {
        self.records.find_own_record().unwrap_or_else(|| self.records.assign_record())
    }

    /// Runs `handler`, during which the calling thread is in no call. A signal handler may use this.
    pub fn suspend_call<T>(&self, handler: impl FnOnce() -> T) -> T {
        match self.records.find_own_record() {
            Some(record) => record.suspend_call(handler),
            None => handler(),
        }
    }

    /// Returns whether any thread is in a blocking call. It makes no system call.
    pub fn has_blocking_call(&self) -> bool {
        self.records.has_call()
    }

    /// Returns whether any thread is in a blocking call. It makes no system call.
    pub fn is_in_call(&self) -> bool {
        self.records.has_call()
    }

    /// Samples the threads. If all calls are those of the previous sample, it asks the kernel about each other thread.
    pub fn sample_activity(&self) -> RankActivity {
        let (mut history, now) = (self.history.lock(), Instant::now());
        let get_key = |call: &Snapshot| (call.thread_id, call.sequence);
        let calls = self.records.list_calls();
        let are_calls_unchanged =
            !calls.is_empty() && calls.iter().map(get_key).eq(history.start_times.keys().copied());
        let find_start_time = |key| (key, history.start_times.get(&key).copied().unwrap_or(now));
        history.start_times = calls.iter().map(get_key).map(find_start_time).collect();

        let is_in_call = |thread_id| calls.iter().any(|call| call.thread_id == thread_id);
        let sleep_counts = are_calls_unchanged.then(|| count_sleeps_of_parked_threads(is_in_call)).flatten();
        let previous = history.parked_threads.take();
        history.parked_threads =
            sleep_counts.map(|counts| previous.filter(|(old, _)| *old == counts).unwrap_or((counts, now)));

        let create_wait = |call: &Snapshot| Wait {
            function: call.function.name,
            duration: now - history.start_times[&get_key(call)],
            arguments: call.arguments,
            target: (call.function.describe_wait)(call.arguments),
        };
        let mut waits = Vec::from_iter(calls.iter().map(create_wait));
        waits.sort_by_key(|wait| std::cmp::Reverse(wait.duration));
        let unchanged_time = history.parked_threads.as_ref().map(|(_, start_time)| now - *start_time);
        let transfer_time = waits.iter().map(|wait| wait.target.max_transfer_time).max().unwrap_or_default();
        let may_work = waits.iter().any(|wait| wait.target.may_work);
        let blocked_time = unchanged_time.and_then(|time| time.checked_sub(transfer_time)).filter(|_| !may_work);
        RankActivity { waits, unchanged_time, blocked_time }
    }

    /// Returns the totals of all threads, for each function with a counted call, in the order of the names.
    pub fn list_function_totals(&self) -> Vec<FunctionTotal> {
        let mut totals = BTreeMap::new();
        for total in self.records.list_totals() {
            let add_total = |sum: &mut FunctionTotal| {
                sum.call_count += total.call_count;
                sum.wait_time += total.wait_time;
            };
            totals.entry(total.function).and_modify(add_total).or_insert(total);
        }
        totals.into_values().collect()
    }
}
