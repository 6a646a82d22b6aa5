//! Postpones the program's signal handlers while a thread runs Farlink's code.
//!
//! A handler may write a checkpoint for minutes, or call `MPI_Abort`. If it interrupted a thread that holds a lock or a
//! connection, the rank would fall silent meanwhile. A signal mask would cost two system calls for each MPI call, and
//! send the signal to another thread. So `farlink-mpi` wraps each handler, and the wrapper stores the signal here.
//! The same thread gets it again when it returns, enters the native library, or pauses in a wait.

use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicUsize, compiler_fence};

use libc::siginfo_t;

/// Beyond this many, a handler runs at once.
const MAX_STORED_COUNT: usize = 16;

/// Only its thread, and the signal handlers of that thread, access this.
struct ThreadState {
    is_deferring: AtomicBool,
    is_registered: AtomicBool,
    stored_count: AtomicUsize,
    stored_signals: [UnsafeCell<siginfo_t>; MAX_STORED_COUNT],
}

thread_local! {
    // SAFETY: zero is valid for every field.
    static STATE: ThreadState = const { unsafe { MaybeUninit::zeroed().assume_init() } };
}

/// Its value is the thread's `STATE`. An access to that may allocate after a `dlopen`, which a signal handler must not.
static STATE_KEY: OnceLock<Option<libc::pthread_key_t>> = OnceLock::new();

impl ThreadState {
    #[cold]
    fn register_state(&self) {
        let create_key = || {
            let mut key = 0;
            // SAFETY: the call only writes `key`.
            (unsafe { libc::pthread_key_create(&mut key, None) } == 0).then_some(key)
        };
        // SAFETY: the key exists. Without it, handlers run at once.
        STATE_KEY
            .get_or_init(create_key)
            .map(|key| unsafe { libc::pthread_setspecific(key, (&raw const *self).cast()) });
        self.is_registered.store(true, Relaxed);
    }

    #[inline(always)]
    fn set_deferring(&self, is_deferring: bool) {
        compiler_fence(SeqCst);
        self.is_deferring.store(is_deferring, Relaxed);
        compiler_fence(SeqCst);
        if !is_deferring && self.stored_count.load(Relaxed) > 0 {
            self.raise_stored_signals();
        }
    }

    #[inline(always)]
    fn run_in_mode<T>(&self, is_deferring: bool, body: impl FnOnce() -> T) -> T {
        let was_deferring = self.is_deferring.load(Relaxed);
        self.set_deferring(is_deferring);
        let result = body();
        self.set_deferring(was_deferring);
        result
    }

    /// All are pending before the first handler runs, which may leave by a jump.
    #[cold]
    fn raise_stored_signals(&self) {
        super::run_with_blocked_signals(|| {
            for signal in self.stored_signals.iter().take(self.stored_count.swap(0, Relaxed)) {
                // SAFETY: no handler writes the entry now. A thread may queue a signal with any origin for itself.
                unsafe {
                    let (thread_id, info) = (libc::syscall(libc::SYS_gettid), signal.get());
                    libc::syscall(libc::SYS_rt_tgsigqueueinfo, libc::getpid(), thread_id, (*info).si_signo, info);
                }
            }
        });
    }

    fn store_signal(&self, info: &siginfo_t) -> bool {
        // SAFETY: the caller has blocked the signals whose handlers write entries.
        let is_same = |stored: &UnsafeCell<siginfo_t>| unsafe { (*stored.get()).si_signo } == info.si_signo;
        // As in the kernel, only real-time signals queue.
        if info.si_signo < libc::SIGRTMIN()
            && self.stored_signals.iter().take(self.stored_count.load(Relaxed)).any(is_same)
        {
            return true;
        }
        let entry = self.stored_signals.get(self.stored_count.fetch_add(1, SeqCst));
        // SAFETY: the increment has reserved the entry.
        entry.map(|entry| unsafe { entry.get().write(*info) }).is_some()
    }
}

/// A closure for `LocalKey::with` would not be inlined into the caller.
#[inline(always)]
fn get_state() -> &'static ThreadState {
    // SAFETY: `STATE` has no destructor, so it lives as long as the thread, and `ThreadState` is not `Sync`.
    unsafe { &*STATE.with(std::ptr::from_ref) }
}

/// Runs `body`, which must not block for long except in [`allow_signals`].
#[inline(always)]
pub fn defer_signals<T>(body: impl FnOnce() -> T) -> T {
    let state = get_state();
    if !state.is_registered.load(Relaxed) {
        state.register_state();
    }
    state.run_in_mode(true, body)
}

/// Runs the deferred handlers, and then `body`, which any handler may interrupt.
#[inline(always)]
pub fn allow_signals<T>(body: impl FnOnce() -> T) -> T {
    get_state().run_in_mode(false, body)
}

/// If the calling thread defers signals, stores `deferrable_signal` and runs `prepare_redelivery`. Otherwise runs `handler`.
/// This is async-signal-safe.
pub fn store_or_handle_signal(
    deferrable_signal: Option<&siginfo_t>,
    prepare_redelivery: impl FnOnce(),
    handler: impl FnOnce(),
) {
    // SAFETY: a value of the key is null or points to this thread's `STATE`, which lives as long as the thread.
    let find_state = |key| unsafe { libc::pthread_getspecific(key).cast::<ThreadState>().as_ref() };
    let state = STATE_KEY.get().copied().flatten().and_then(find_state);
    let Some(state) = state.filter(|state| state.is_deferring.load(Relaxed)) else { return handler() };
    // A nested handler must not raise an entry that is incomplete, or whose action is not yet prepared.
    let store_signal = |info| super::run_with_blocked_signals(|| state.store_signal(info).then(prepare_redelivery));
    if deferrable_signal.and_then(store_signal).is_none() {
        // The handler may leave by a jump. The stored signals stay, because the interrupted code may hold a lock, and
        // because a backlog in the kernel would refill the table for each handler that runs.
        state.is_deferring.store(false, SeqCst);
        handler();
        state.is_deferring.store(true, SeqCst);
    }
}
