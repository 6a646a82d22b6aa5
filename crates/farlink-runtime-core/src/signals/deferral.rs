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
use std::sync::atomic::{AtomicBool, compiler_fence};

use libc::siginfo_t;

use super::stored::{StoredSignals, is_real_time};

/// Only its thread, and the signal handlers of that thread, access this.
struct ThreadState {
    is_deferring: AtomicBool,
    is_registered: AtomicBool,
    /// Whether a stored signal has yet to be queued again.
    needs_raise: AtomicBool,
    stored_signals: UnsafeCell<StoredSignals>,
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
        if !is_deferring && self.needs_raise.load(Relaxed) {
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

    /// `body` must not call this function.
    fn access_stored_signals<T>(&self, body: impl FnOnce(&mut StoredSignals) -> T) -> T {
        // SAFETY: only this thread accesses them, and the signals whose handlers do so are blocked.
        super::run_with_blocked_signals(|| body(unsafe { &mut *self.stored_signals.get() }))
    }

    /// All are pending before the first handler runs, which may leave by a jump.
    #[cold]
    fn raise_stored_signals(&self) {
        self.access_stored_signals(|signals| {
            self.needs_raise.store(false, Relaxed);
            // SAFETY: the call only reads `info`. A thread may queue a signal with any origin for itself.
            signals.queue_signals(|info| unsafe {
                let thread_id = libc::syscall(libc::SYS_gettid);
                libc::syscall(libc::SYS_rt_tgsigqueueinfo, libc::getpid(), thread_id, info.si_signo, &raw const *info)
                    == 0
            });
        });
    }

    fn exchange_for_oldest(&self, info: &mut siginfo_t) {
        if is_real_time(info) {
            self.access_stored_signals(|signals| signals.exchange_for_oldest(info));
        }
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

/// If the calling thread defers signals, stores `deferrable_signal` and runs `prepare_redelivery`. Otherwise runs `handler`,
/// and passes it the oldest signal of that number, if that is deferrable. This is async-signal-safe.
pub fn store_or_handle_signal(
    deferrable_signal: Option<&mut siginfo_t>,
    prepare_redelivery: impl FnOnce(),
    handler: impl FnOnce(Option<&mut siginfo_t>),
) {
    // SAFETY: a value of the key is null or points to this thread's `STATE`, which lives as long as the thread.
    let find_state = |key| unsafe { libc::pthread_getspecific(key).cast::<ThreadState>().as_ref() };
    let Some(state) = STATE_KEY.get().copied().flatten().and_then(find_state) else {
        return handler(deferrable_signal);
    };
    let is_deferring = state.is_deferring.load(Relaxed);
    let Some(info) = deferrable_signal else {
        // The handler may leave by a jump. The stored signals stay, because the interrupted code may hold a lock.
        state.is_deferring.store(false, SeqCst);
        handler(None);
        return state.is_deferring.store(is_deferring, SeqCst);
    };
    if !is_deferring {
        state.exchange_for_oldest(info);
        return handler(Some(info));
    }
    // A nested handler must not raise an entry that is incomplete, or whose action is not yet prepared.
    let is_stored = state.access_stored_signals(|signals| {
        state.needs_raise.store(true, Relaxed);
        signals.store_signal(info).then(prepare_redelivery).is_some()
    });
    if !is_stored {
        state.run_in_mode(false, || {
            state.exchange_for_oldest(info);
            handler(Some(info));
        });
    }
}
