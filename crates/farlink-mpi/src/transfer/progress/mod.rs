//! The loop in which a thread of the program waits, and the progress that only such threads can make.

pub mod native_channel;
mod native_library;
mod packet_transport;
mod schedule;
mod spin;
mod timer_role;

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use farlink_local::DirectMiss;
use farlink_net::read_clock;
use farlink_proto::{Envelope, Pattern, Time};
use farlink_runtime::Notifier;

use self::native_channel::{Pairing, flush_channel, poll_channel};
use self::native_library::advance_library;
pub use self::native_library::run_without_yield;
use self::schedule::Schedule;
use self::spin::{Pause, SpinPolicy};
use self::timer_role::TimerRole;
use super::request::{Completion, Operation, background};
use crate::failure::call_activity::record_wait_start;
use crate::state::session::get_session;
use farlink_runtime::deferral::allow_signals;

/// A sleep postpones the signal handlers of its thread.
const MAX_RELIEVED_SLEEP: Duration = Duration::from_secs(1);

/// Bounds `read_local_input` while a peer keeps sending.
const MAX_INPUT_PASS_COUNT: usize = 256;

/// Whether the program may have seen a native message since the last `read_local_input`.
static HAS_NATIVE_RESULT: AtomicBool = AtomicBool::new(false);
static HAS_NATIVE_CALL: AtomicBool = AtomicBool::new(false);
static SCHEDULE: Schedule = Schedule::new();
static WATCHERS: LazyLock<Notifier> = LazyLock::new(Notifier::default);

/// Records that the native library has got work from the program, which makes waits and polls serve it often.
#[inline(always)]
pub fn record_native_use() {
    SCHEDULE.record_use();
    if !HAS_NATIVE_CALL.load(Ordering::Relaxed) {
        HAS_NATIVE_CALL.store(true, Ordering::Relaxed);
    }
    record_native_result();
}

/// Records a call that may show the program a native message.
#[inline(always)]
pub fn record_native_result() {
    if !HAS_NATIVE_RESULT.load(Ordering::Relaxed) {
        HAS_NATIVE_RESULT.store(true, Ordering::Relaxed);
    }
}

/// Passes the site-local messages that have reached this host to matching, if a native message may have overtaken them.
/// Call it before a non-blocking probe or the cancellation of a receive.
#[inline]
pub fn read_local_input() {
    // A call with an array of requests can complete a native one without a record. Another thread can clear the record
    // of a native call before that returns.
    if HAS_NATIVE_RESULT.load(Ordering::Relaxed)
        || super::request::has_registered_requests()
        || get_session().has_concurrent_calls
    {
        HAS_NATIVE_RESULT.store(false, Ordering::Relaxed);
        let local = get_session().endpoint.get_local();
        (0..MAX_INPUT_PASS_COUNT).all(|_| (run_without_yield(poll_channel) == Some(true)) | local.run_pass());
    }
}

/// Returns whether the program has given the native library work since the last call of this function.
pub fn take_native_use() -> bool {
    HAS_NATIVE_CALL.swap(false, Ordering::Relaxed)
}

/// Advances the native library, and the native channel if there is one. Returns whether that has completed anything.
#[inline]
fn advance_native_work() -> bool {
    poll_channel().unwrap_or_else(|| {
        advance_library();
        false
    })
}

/// Receives a short message of a site-local rank without a request, if it is stored or arrives within microseconds. `write`
/// then gets its payload, of at most `capacity` bytes. After `None`, nothing has matched.
#[inline]
pub fn try_receive(pattern: &Pattern, capacity: u64, mut write: impl FnMut(&[u8])) -> Option<Envelope> {
    let envelope = run_without_yield(|| {
        match get_session().endpoint.get_local().try_receive(pattern, None, capacity, &mut write) {
            Err(DirectMiss::AwaitsPacket) => native_channel::try_receive_packet(pattern, capacity, &mut write),
            // A program that never waits must still advance its native operations.
            result => result.ok().inspect(|_| _ = advance_native_work()),
        }
    })?;
    background::poll_preceding_requests();
    flush_channel();
    Some(envelope)
}

/// Makes progress until `poll` returns a value. `has_native_part` says whether the native library may cause that.
pub fn wait_until<T>(has_native_part: bool, poll: impl FnMut() -> Option<T>) -> T {
    run_wait(has_native_part, poll, Wakeup::AnyEvent)
}

/// Makes progress while `is_pending` holds. The thread wakes for the requests that `is_pending` has watched, and
/// otherwise only to serve the native library.
pub fn wait_for_last_request(mut is_pending: impl FnMut() -> bool) {
    run_wait(false, || (!is_pending()).then_some(()), Wakeup::LastRequest);
}

/// Makes progress while `is_pending` holds. `watch` must watch every request whose completion can end that.
pub fn wait_for_any_request(mut is_pending: impl FnMut() -> bool, watch: impl Fn()) {
    run_wait(false, || (!is_pending()).then_some(()), Wakeup::AnyRequest(&watch));
}

pub fn notify_watchers() {
    WATCHERS.notify_all();
}

/// What ends a sleep before its timeout.
enum Wakeup<'a> {
    AnyEvent,
    LastRequest,
    AnyRequest(&'a dyn Fn()),
}

/// Sleeps until the native library is due or `poll` returns a value.
fn sleep_once<T>(now: Time, wakeup: &Wakeup, role: &mut TimerRole, mut poll: impl FnMut() -> Option<T>) -> Option<T> {
    let endpoint = &get_session().endpoint;
    let mut duration = SCHEDULE.compute_sleep(now, endpoint.get_ranks_per_processor());
    // Any other wait may end for a reason that does not wake it, such as a declared failure.
    let is_relieved = !role.try_take() && matches!(wakeup, Wakeup::AnyRequest(_));
    if is_relieved {
        duration = duration.max(SCHEDULE.compute_unlimited_interval(now).min(MAX_RELIEVED_SLEEP));
    }
    let (deadline, mut value, mut has_slept) = (Some(Instant::now() + duration), None, false);
    let condition = || {
        if let Wakeup::AnyRequest(watch) = wakeup {
            watch();
        }
        value = poll();
        // Another thread may have started a native operation, which this one must advance.
        let has_native_work = std::mem::replace(&mut has_slept, true) && SCHEDULE.has_new_use();
        value.is_some() || has_native_work || (is_relieved && TimerRole::is_vacant())
    };
    match wakeup {
        Wakeup::AnyEvent => endpoint.sleep_until(deadline, condition),
        Wakeup::LastRequest | Wakeup::AnyRequest(_) => endpoint.sleep_on_notifier(&WATCHERS, deadline, condition),
    };
    value
}

fn run_wait<T>(has_native_part: bool, mut poll: impl FnMut() -> Option<T>, wakeup: Wakeup) -> T {
    let mut pairing = Pairing::default();
    let poll = || {
        pairing.start_pairing();
        poll()
    };
    let value = run_wait_loop(has_native_part, poll, wakeup);
    if let Some(mut is_complete) = pairing.create_end_condition() {
        wait_for_pairing(&mut is_complete);
    }
    value
}

#[cold]
fn wait_for_pairing(is_complete: &mut dyn FnMut() -> bool) {
    run_wait_loop(true, || is_complete().then_some(()), Wakeup::AnyEvent);
}

fn run_wait_loop<T>(has_native_part: bool, mut poll: impl FnMut() -> Option<T>, wakeup: Wakeup) -> T {
    let mut poll = || {
        background::poll_requests();
        let value = poll().inspect(|_| background::poll_preceding_requests());
        flush_channel();
        value
    };
    if let Some(value) = poll() {
        return value;
    }
    let (endpoint, mut now) = (&get_session().endpoint, read_clock());
    // A packet wakes no sleeping thread either.
    let has_native_part = has_native_part || native_channel::has_channel();
    let mut policy = SpinPolicy::new(now, has_native_part, endpoint.get_ranks_per_processor());
    let (mut role, start_time) = (TimerRole::default(), now);
    loop {
        let pause = policy.select_pause(now, SCHEDULE.measure_idle_time(now));
        // A shorter wait is not worth the clock reading at its end.
        if pause != Pause::Spin {
            record_wait_start(start_time);
            allow_signals(|| ());
        }
        if pause == Pause::Yield {
            std::thread::yield_now();
            policy.record_yield(now, read_clock());
        }
        let is_due = pause != Pause::Sleep || SCHEDULE.take_turn(now, endpoint.get_ranks_per_processor());
        let has_progress = (is_due && run_without_yield(advance_native_work)) || endpoint.poll_progress();
        let may_sleep = !has_progress && pause == Pause::Sleep;
        let value = if may_sleep { sleep_once(now, &wakeup, &mut role, &mut poll) } else { poll() };
        if let Some(value) = value {
            return value;
        }
        now = read_clock();
    }
}

/// Call this before a request is found to be pending. The receive of a message that has arrived is then complete.
#[inline]
pub fn flush_posts() {
    if super::request::has_registered_requests() {
        get_session().endpoint.get_wide_area().flush_posts();
    }
}

/// Returns the result of `poll`, and makes the progress that is due.
#[inline]
pub fn test_once<T>(poll: impl FnOnce() -> Option<T>) -> Option<T> {
    flush_posts();
    let (endpoint, now) = (&get_session().endpoint, read_clock());
    let (is_spinning, ranks_per_processor) = (spin::record_poll(now), endpoint.get_ranks_per_processor());
    if !is_spinning && (ranks_per_processor == 1 || SCHEDULE.take_turn(now, ranks_per_processor)) {
        run_without_yield(advance_native_work);
        endpoint.poll_progress();
    }
    background::poll_requests();
    let value = poll().inspect(|_| background::poll_preceding_requests());
    // As natively, a loop of polls yields if the library is configured to. That must not delay a call that succeeds.
    if is_spinning && value.is_none() {
        advance_native_work();
        endpoint.poll_progress();
    }
    flush_channel();
    value
}

pub fn wait_operation(operation: &mut dyn Operation) -> Completion {
    wait_until(operation.has_native_part(), || {
        operation.poll_completion().or_else(|| Some(Err(operation.find_stall()?).into()))
    })
}
