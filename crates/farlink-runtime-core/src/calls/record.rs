//! The words in which one thread publishes its calls. Only that thread writes them, so no access is a read-modify-write.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU32, AtomicU64};
use std::time::Duration;
use std::{io, ptr};

use farlink_net::read_clock;
use farlink_proto::Time;
use parking_lot::Mutex;

use super::thread_states::{get_thread_id, is_thread_alive};
use super::{CallArguments, Function, FunctionTotal};

/// The limit of [`Function::index`].
pub const MAX_FUNCTION_COUNT: usize = 448;

/// An atomic `Option<&'static Function>`.
#[derive(Default)]
struct FunctionCell(AtomicPtr<Function>);

impl FunctionCell {
    #[inline(always)]
    fn store(&self, function: Option<&'static Function>) {
        self.0.store(function.map_or(ptr::null(), ptr::from_ref).cast_mut(), Release);
    }

    fn load(&self) -> Option<&'static Function> {
        // SAFETY: `store` is the only writer, and its pointers are null or come from static references.
        unsafe { self.0.load(Acquire).as_ref() }
    }
}

#[derive(Default)]
struct Total {
    function: FunctionCell,
    call_count: AtomicU64,
    wait_nanoseconds: AtomicU64,
}

#[inline(always)]
fn add_to_counter(counter: &AtomicU64, increment: u64) {
    counter.store(counter.load(Relaxed) + increment, Relaxed);
}

/// The calls of one thread, which alone may use this.
#[repr(C, align(64))]
pub struct ThreadRecord {
    /// It rises before each call's other fields are written.
    sequence: AtomicU64,
    function: FunctionCell,
    communicator: AtomicU64,
    peer: AtomicU32,
    tag: AtomicU32,
    /// 0 until the call has begun to wait.
    wait_start: AtomicU64,
    thread_id: AtomicU32,
    totals: [Total; MAX_FUNCTION_COUNT],
}

/// A call in progress.
pub(super) struct Snapshot {
    pub thread_id: u32,
    pub sequence: u64,
    pub function: &'static Function,
    pub arguments: CallArguments,
}

impl ThreadRecord {
    fn new() -> Self {
        Self {
            sequence: AtomicU64::default(),
            function: FunctionCell::default(),
            communicator: AtomicU64::default(),
            peer: AtomicU32::default(),
            tag: AtomicU32::default(),
            wait_start: AtomicU64::default(),
            thread_id: AtomicU32::default(),
            totals: std::array::from_fn(|_| Total::default()),
        }
    }

    /// Runs `body` as a blocking call. The return of a nested call ends this one too, which errs toward an active thread.
    #[inline(always)]
    pub fn track_call<T>(&self, function: &'static Function, arguments: CallArguments, body: impl FnOnce() -> T) -> T {
        add_to_counter(&self.sequence, 1);
        self.communicator.store(arguments.communicator, Release);
        self.peer.store(arguments.peer, Release);
        self.tag.store(arguments.tag, Release);
        self.function.store(Some(function));
        let result = body();
        self.function.store(None);
        result
    }

    /// If `handler` leaves by a jump or an exception, the thread stays outside any call.
    pub(super) fn suspend_call<T>(&self, handler: impl FnOnce() -> T) -> T {
        let (function, sequence) = (self.function.load(), self.sequence.load(Relaxed));
        self.function.store(None);
        let result = handler();
        self.function.store(function.filter(|_| self.sequence.load(Relaxed) == sequence));
        result
    }

    /// Records that the current call has waited since `time`, a value of `read_clock`. Its first wait counts.
    #[inline]
    pub fn record_wait_start(&self, time: Time) {
        if self.wait_start.load(Relaxed) == 0 {
            self.wait_start.store(time.0, Relaxed);
        }
    }

    /// Adds the call that returns to the totals of `function`, if any. It reads the clock only if the call has waited.
    #[inline(always)]
    pub fn count_call(&self, function: Option<&'static Function>) {
        let total = function.map(|function| &self.totals[function.index]);
        if let Some(total) = total {
            total.function.store(function);
            add_to_counter(&total.call_count, 1);
        }
        if self.wait_start.load(Relaxed) != 0 {
            self.end_wait(total);
        }
    }

    #[cold]
    fn end_wait(&self, total: Option<&Total>) {
        let duration = read_clock().0.saturating_sub(self.wait_start.swap(0, Relaxed));
        total.inspect(|total| add_to_counter(&total.wait_nanoseconds, duration));
    }

    fn take_snapshot(&self) -> Option<Snapshot> {
        let (sequence, function) = (self.sequence.load(Acquire), self.function.load()?);
        let (communicator, peer, tag) =
            (self.communicator.load(Acquire), self.peer.load(Acquire), self.tag.load(Acquire));
        let (thread_id, arguments) = (self.thread_id.load(Relaxed), CallArguments { communicator, peer, tag });
        let is_valid = self.sequence.load(Relaxed) == sequence && is_thread_alive(thread_id);
        is_valid.then_some(Snapshot { thread_id, sequence, function, arguments })
    }
}

/// The records of all threads. A thread finds its own by a pthread key: the `thread_local!` of a shared library may
/// allocate after a `dlopen`, which a signal handler must not.
pub(super) struct RecordTable {
    key: libc::pthread_key_t,
    records: Mutex<Vec<Arc<ThreadRecord>>>,
}

impl RecordTable {
    pub fn new() -> io::Result<Self> {
        let mut key = 0;
        // SAFETY: the call only writes `key`.
        match unsafe { libc::pthread_key_create(&mut key, None) } {
            0 => Ok(Self { key, records: Mutex::default() }),
            code => Err(io::Error::from_raw_os_error(code)),
        }
    }

    #[inline(always)]
    pub fn find_own_record(&self) -> Option<&ThreadRecord> {
        // SAFETY: a value of the key is null or points to an element of `records`, from which nothing is removed.
        unsafe { libc::pthread_getspecific(self.key).cast::<ThreadRecord>().as_ref() }
    }

    /// Gives the calling thread the record of one that has exited, with its totals, or a new one.
    #[cold]
    pub fn assign_record(&self) -> &ThreadRecord {
        let (mut records, thread_id) = (self.records.lock(), get_thread_id());
        let is_vacant = |owner_id| owner_id == thread_id || !is_thread_alive(owner_id);
        let record = match records.iter().position(|record| is_vacant(record.thread_id.load(Relaxed))) {
            Some(index) => &records[index],
            None => records.push_mut(Arc::new(ThreadRecord::new())),
        };
        record.function.store(None);
        record.thread_id.store(thread_id, Relaxed);
        // SAFETY: the key exists.
        unsafe { libc::pthread_setspecific(self.key, Arc::as_ptr(record).cast()) };
        self.find_own_record().expect("pthread_setspecific has the memory for the value")
    }

    pub fn has_call(&self) -> bool {
        self.records.lock().iter().any(|record| record.function.load().is_some())
    }

    /// Returns the calls in the order of their thread ids.
    pub fn list_calls(&self) -> Vec<Snapshot> {
        let mut calls = Vec::from_iter(self.records.lock().iter().filter_map(|record| record.take_snapshot()));
        calls.sort_by_key(|call| call.thread_id);
        calls
    }

    pub fn list_totals(&self) -> Vec<FunctionTotal> {
        let read_total = |total: &Total| {
            Some(FunctionTotal {
                function: total.function.load()?.name,
                call_count: total.call_count.load(Relaxed),
                wait_time: Duration::from_nanos(total.wait_nanoseconds.load(Relaxed)),
            })
        };
        self.records.lock().iter().flat_map(|record| &record.totals).filter_map(read_total).collect()
    }
}

impl Drop for RecordTable {
    fn drop(&mut self) {
        // SAFETY: the key exists, and no thread uses it any more.
        unsafe { libc::pthread_key_delete(self.key) };
    }
}
