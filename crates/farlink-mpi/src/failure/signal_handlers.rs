//! Replaces `sigaction` and its relatives, so that in a rank each handler of the program runs inside a wrapper.
//!
//! The wrapper [postpones](farlink_runtime::deferral) the handler, and shows its thread as active while it runs. The program only
//! ever sees its own handlers. In any other process, and before `MPI_Init`, the calls are merely forwarded.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::{mem, ptr};

use libc::{SA_RESETHAND, SA_SIGINFO, sighandler_t, siginfo_t};

use super::call_activity::suspend_call;
use crate::loader::NextFunction;
use farlink_runtime::RunRecord;
use farlink_runtime::deferral::store_or_handle_signal;

type Action = libc::sigaction;
type Handler = unsafe extern "C-unwind" fn(c_int, *mut siginfo_t, *mut c_void);

/// A fault would recur at once, and a profiler needs the interrupted context.
const IMMEDIATE_SIGNALS: [c_int; 10] = {
    use libc::*;
    [SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGABRT, SIGPROF, SIGVTALRM, SIGIO]
};
const MAX_SIGNAL: usize = 128;

static IS_RANK: AtomicBool = AtomicBool::new(false);
/// The program's handler of each signal that has a wrapper.
static HANDLERS: [AtomicUsize; MAX_SIGNAL + 1] = [const { AtomicUsize::new(0) }; MAX_SIGNAL + 1];
/// Whether only the wrapper has given the action `SA_SIGINFO`. The kernel keeps that flag when it resets a one-shot handler.
static HAS_ADDED_FLAG: [AtomicBool; MAX_SIGNAL + 1] = [const { AtomicBool::new(false) }; MAX_SIGNAL + 1];
static WRAPPER: Handler = run_handler;

unsafe fn call_next_sigaction(signal: c_int, action: *const Action, previous: *mut Action) -> c_int {
    static NEXT: NextFunction = NextFunction::new(c"sigaction");
    type Signature = unsafe extern "C" fn(c_int, *const Action, *mut Action) -> c_int;
    // SAFETY: this is the function's signature, and the caller guarantees valid pointers.
    unsafe { mem::transmute::<usize, Signature>(NEXT.get_address())(signal, action, previous) }
}

fn read_action(signal: c_int) -> Option<Action> {
    // SAFETY: zero is valid for every field, and the call only writes `action`.
    unsafe {
        let mut action: Action = mem::zeroed();
        (call_next_sigaction(signal, ptr::null(), &mut action) == 0).then_some(action)
    }
}

/// Installs the action that `edit` makes of the present one, if it returns true.
fn update_action(signal: c_int, edit: impl FnOnce(&mut Action) -> bool) {
    if let Some(mut action) = read_action(signal)
        && edit(&mut action)
    {
        // SAFETY: the action is a valid one, with the wrapper as its handler.
        unsafe { call_next_sigaction(signal, &action, ptr::null_mut()) };
    }
}

unsafe extern "C-unwind" fn run_handler(signal: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // Language runtimes suspend their threads with SIGUSR2, and `farlink launch` knows the signals of the run log.
    // SAFETY: the wrapper is installed with `SA_SIGINFO`, and a signal with such a code has its sender's id.
    let is_own_signal =
        unsafe { info.as_ref().is_some_and(|info| info.si_code <= 0 && info.si_pid() == libc::getpid()) };
    if !is_own_signal {
        RunRecord::note_signal(signal);
    }
    // SAFETY: `wrap_handler` has stored a handler. One without `SA_SIGINFO` ignores the surplus arguments.
    let call_handler = || unsafe {
        mem::transmute::<usize, Handler>(HANDLERS[signal as usize].load(Acquire))(signal, info, context);
    };
    // SAFETY: the wrapper is installed with `SA_SIGINFO`.
    let deferrable_signal = unsafe { info.as_ref() }.filter(|_| !IMMEDIATE_SIGNALS.contains(&signal));
    // The kernel has reset a one-shot handler, which has yet to run.
    let restore_wrapper = || {
        update_action(signal, |action| {
            let is_reset = mem::replace(&mut action.sa_sigaction, WRAPPER as usize) == libc::SIG_DFL;
            is_reset && action.sa_flags & SA_RESETHAND != 0
        });
    };
    store_or_handle_signal(deferrable_signal, restore_wrapper, || suspend_call(call_handler));
}

fn needs_wrapper(handler: sighandler_t) -> bool {
    ![libc::SIG_DFL, libc::SIG_IGN, WRAPPER as usize].contains(&handler)
}

/// Returns whether a handler has bypassed the exports, as from a plugin with `RTLD_DEEPBIND`. It may be running unseen.
/// It cannot be wrapped afterwards, because it may call the wrapper that it has replaced.
pub(super) fn has_unwrapped_handler() -> bool {
    (1..=libc::SIGRTMAX()).filter_map(read_action).any(|action| needs_wrapper(action.sa_sigaction))
}

fn wrap_handler(signal: c_int) {
    update_action(signal, |action| {
        let handler = action.sa_sigaction;
        if !needs_wrapper(handler) {
            HAS_ADDED_FLAG[signal as usize].fetch_and(handler == WRAPPER as usize, Release);
            return false;
        }
        HANDLERS[signal as usize].store(handler, Release);
        HAS_ADDED_FLAG[signal as usize].store(action.sa_flags & SA_SIGINFO == 0, Release);
        action.sa_sigaction = WRAPPER as usize;
        action.sa_flags |= SA_SIGINFO;
        true
    });
}

/// Wraps the present handlers, and all later ones.
pub fn wrap_handlers() {
    IS_RANK.store(true, Release);
    (1..=libc::SIGRTMAX()).for_each(wrap_handler);
}

fn get_program_handler(signal: c_int) -> sighandler_t {
    HANDLERS.get(signal as usize).map_or(0, |handler| handler.load(Acquire))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sigaction(signal: c_int, action: *const Action, previous: *mut Action) -> c_int {
    let program_handler = get_program_handler(signal);
    // SAFETY: the arguments are the caller's.
    let code = unsafe { call_next_sigaction(signal, action, previous) };
    if code == 0 && IS_RANK.load(Acquire) {
        // SAFETY: the call has written `previous`, unless that is null.
        if let Some(previous) = unsafe { previous.as_mut() }
            && [WRAPPER as usize, libc::SIG_DFL].contains(&previous.sa_sigaction)
        {
            previous.sa_flags &= if HAS_ADDED_FLAG[signal as usize].load(Acquire) { !SA_SIGINFO } else { !0 };
            if previous.sa_sigaction == WRAPPER as usize {
                previous.sa_sigaction = program_handler;
            }
        }
        if !action.is_null() {
            wrap_handler(signal);
        }
    }
    code
}

/// # Safety
///
/// `next` must have the signature of `signal`, and `handler` must be valid for it.
unsafe fn set_handler(next: &NextFunction, signal: c_int, handler: sighandler_t) -> sighandler_t {
    type Signature = unsafe extern "C" fn(c_int, sighandler_t) -> sighandler_t;
    let program_handler = get_program_handler(signal);
    // SAFETY: guaranteed by the caller.
    let previous = unsafe { mem::transmute::<usize, Signature>(next.get_address())(signal, handler) };
    if previous != libc::SIG_ERR && IS_RANK.load(Acquire) {
        wrap_handler(signal);
    }
    if previous == WRAPPER as usize { program_handler } else { previous }
}

/// The C library's own versions of these do not call the export of `sigaction`.
macro_rules! export_setters {
    ($($name:ident = $symbol:literal),*) => {$(
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name(signal: c_int, handler: sighandler_t) -> sighandler_t {
            static NEXT: NextFunction = NextFunction::new($symbol);
            // SAFETY: the arguments are the caller's.
            unsafe { set_handler(&NEXT, signal, handler) }
        }
    )*};
}

export_setters!(
    signal = c"signal",
    bsd_signal = c"bsd_signal",
    ssignal = c"ssignal",
    sysv_signal = c"sysv_signal",
    __sysv_signal = c"__sysv_signal",
    sigset = c"sigset"
);
