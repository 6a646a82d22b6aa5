//! Ends the job after `MPI_Abort`, a fatal error or a declared failure, with one line of explanation at each site.
//!
//! **A site that has lost one of its ranks ends**, under any error handler: the native library would wait for that rank
//! in calls that nothing can interrupt, and a launcher need not intervene. The local path reports the loss to every rank
//! of the site. Each then publishes a declared failure for the whole site, and exits by itself. After a rank's exit, a
//! program that handles errors first gets `failure_timeout` for its checkpoint. A failure of the wide area alone ends
//! no process, unless it leaves the site [deadlocked](super::deadlock), or a rank [gives up](super::checkpoint_deadline).
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farlink_proto::{Cause, Failure, convert_abort_code, find_abort_code};

use super::checkpoint_deadline;
use super::deadlock::DeadlockSearch;
use super::native_creation::wait_for_stranded_creation;
use crate::abi::error::{Error, Result};
use crate::abi::{ErrorClass, get_abi, native};
use crate::state::session::{Session, find_session, get_session};
use farlink_runtime::deferral::allow_signals;

/// Starts a thread that operations which are already posted depend on, or ends the job.
pub fn require_thread(name: &str, body: impl FnOnce() + Send + 'static) -> JoinHandle<()> {
    farlink_runtime::spawn_progress_thread(name, body)
        .unwrap_or_else(|error| abort_with_error("an MPI call", &Error::new(ErrorClass::Other, error.to_string())))
}

/// The time that the other ranks of a site give the one that explains a declared failure: their exit would end it.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// The time that a launcher gets to pass on a line. MPICH's discards unread output when a rank aborts.
const OUTPUT_DELAY: Duration = Duration::from_millis(200);
/// When many ranks make the same mistake, each doubling of the site rank waits this much longer to report it.
const STAGGER_DELAY: Duration = Duration::from_millis(50);
/// After a rank's exit, the time in which `farlink exec` and the launcher can report its status, which the local path lacks.
const EXIT_REPORT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The time for a site's failure to spread. With `OUTPUT_DELAY`, it is what the local path leaves of the 3 s after
/// `failure_timeout`.
const SITE_EXIT_DELAY: Duration = Duration::from_millis(300);
/// The declared failure behind a failure that a peer has passed on, or that ends this site, gets this long to arrive.
const FAILURE_TIMEOUT: Duration = EXIT_REPORT_TIMEOUT.saturating_add(OUTPUT_DELAY);
/// The time that the native library gets to abort, or to finalize a failed job. Either may wait for a lost rank.
pub const NATIVE_TIMEOUT: Duration = Duration::from_secs(5);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// An input of the watcher thread.
enum Event {
    Failure(Cause),
    /// The local path has lost a rank of the site.
    RankLoss(Cause),
    /// The site ends by this time for this cause, unless `Finalized` comes first.
    SiteFailure(Instant, Cause),
    /// This rank enters the native abort at this time, with this code.
    Abort(Instant, i32),
    Finalized,
}

/// The thread that called `MPI_Init`, which gets `abort_signal`.
static MAIN_THREAD: OnceLock<libc::pthread_t> = OnceLock::new();
static WATCHER: OnceLock<Sender<Event>> = OnceLock::new();
/// The end of the grace period, and whether this rank has explained the declared failure. It is set at the first declared failure.
static ANNOUNCEMENT: OnceLock<(Instant, bool)> = OnceLock::new();
/// Whether the program has set an error handler other than `MPI_ERRORS_ARE_FATAL` on any communicator.
static HANDLES_ERRORS: AtomicBool = AtomicBool::new(false);
/// The id of this process if the watcher gets an abort's declared failure, or `None` if it has been stopped before.
static ABORTED_PROCESS: OnceLock<Option<u32>> = OnceLock::new();
static HAS_ENTERED_NATIVE_ABORT: AtomicBool = AtomicBool::new(false);
static HAS_RETURNED_FAILURE: AtomicBool = AtomicBool::new(false);

/// Records that the program gets an `Error::Failed`, which a peer may pass on before the declared failure of an abort arrives.
pub fn record_returned_failure() {
    if let Some(session) = find_session().filter(|_| !HAS_RETURNED_FAILURE.swap(true, Ordering::Relaxed)) {
        session.endpoint.record_failed_call();
    }
}

pub fn record_error_handler() {
    HANDLES_ERRORS.store(true, Ordering::Relaxed);
}

pub fn has_error_handler() -> bool {
    HANDLES_ERRORS.load(Ordering::Relaxed)
}

pub fn print_line(text: &str) {
    let prefix =
        find_session().map(|session| format!("site {:?}: ", session.endpoint.get_job().sites[session.site].name));
    farlink_config::print_diagnostic(&(prefix.unwrap_or_default() + text));
}

/// Returns whether this rank explains `cause` for its site. A rank that the cause has ended cannot.
fn is_reporter(session: &Session, cause: &Cause) -> bool {
    let is_local = |rank: &u32| session.site_ranks.contains(rank);
    let is_candidate = |rank: &u32| match cause {
        Cause::Silent { ranks, .. } | Cause::ManyFailed { ranks, .. } => !ranks.contains(*rank),
        Cause::Exited { rank: ended, .. } => rank != ended,
        // `destination` may be one of many lost ranks.
        Cause::Unreachable { source, destination, .. } if is_local(source) && is_local(destination) => rank == source,
        // The rank that aborts has printed the line for its site.
        Cause::Aborted { rank: ended, .. } => !is_local(ended),
        _ => true,
    };
    session.site_ranks.clone().find(is_candidate) == Some(session.rank)
}

fn get_grace_period(session: &Session) -> Duration {
    let job = session.endpoint.get_job();
    job.abort_signal.map_or(Duration::ZERO, |_| job.abort_grace_period)
}

/// Explains the first declared failure and sends `abort_signal`, once. Returns the value of `ANNOUNCEMENT`.
fn announce_failure(session: &Session, cause: &Cause) -> (Instant, bool) {
    let mut is_first = false;
    let announcement = *ANNOUNCEMENT.get_or_init(|| {
        is_first = true;
        let is_reporter = is_reporter(session, cause);
        if is_reporter {
            print_line(&cause.to_string());
        }
        (Instant::now() + get_grace_period(session), is_reporter)
    });
    if let (true, Some(signal), Some(thread)) = (is_first, session.endpoint.get_job().abort_signal, MAIN_THREAD.get()) {
        // SAFETY: the thread that initialized MPI lives until it has finalized, which stops the watcher.
        unsafe { libc::pthread_kill(*thread, signal) };
    }
    announcement
}

/// Announces `cause`, and waits for the grace period and for the site's line.
fn wait_after_failure(session: &Session, cause: &Cause) {
    let (grace_end, is_reporter) = announce_failure(session, cause);
    sleep_until(grace_end + if is_reporter { OUTPUT_DELAY } else { REPORT_DELAY });
}

fn sleep_until(time: Instant) {
    allow_signals(|| thread::sleep(time.saturating_duration_since(Instant::now())));
}

fn compute_stagger() -> Duration {
    let site_rank = farlink_config::RankEnvironment::read_variables().map_or(0, |environment| environment.rank);
    STAGGER_DELAY * (u32::BITS - site_rank.leading_zeros())
}

fn exit_process(status: u8) -> ! {
    // SAFETY: `_exit` runs no code of the program, whose other threads are still active.
    unsafe { libc::_exit(status.into()) }
}

fn notify_watcher(event: Event) {
    // After `Event::Finalized`, nothing receives.
    WATCHER.get().map(|watcher| watcher.send(event));
}

/// Acts on failures also while the program computes or blocks in the native library.
pub fn start_watching() -> Result<()> {
    // SAFETY: `pthread_self` has no precondition.
    MAIN_THREAD.get_or_init(|| unsafe { libc::pthread_self() });
    let (session, (sender, receiver)) = (get_session(), channel());
    farlink_runtime::spawn_progress_thread("farlink-abort", move || run_watcher(session, &receiver))
        .map_err(|error| Error::new(ErrorClass::Other, error.to_string()))?;
    WATCHER.get_or_init(|| sender);
    let endpoint = &session.endpoint;
    endpoint.get_wide_area().set_failure_handler(|failure| {
        if let Cause::Aborted { .. } = failure.cause {
            ABORTED_PROCESS.get_or_init(|| Some(std::process::id()));
        }
        notify_watcher(Event::Failure(failure.cause.clone()));
    });
    endpoint.set_site_failure_handler(|cause| notify_watcher(Event::RankLoss(cause.clone())));
    Ok(())
}

/// Ends the site unless `stop_watching` follows in time.
pub fn limit_native_finalize(cause: &Cause) {
    notify_watcher(Event::SiteFailure(Instant::now() + NATIVE_TIMEOUT, cause.clone()));
}

/// Ends the site, which has lost a rank too late for `MPI_Finalize` to call an error handler.
pub fn end_finalized_site(cause: &Cause) -> ! {
    notify_watcher(Event::SiteFailure(Instant::now(), cause.clone()));
    loop {
        allow_signals(thread::park);
    }
}

pub fn stop_watching() {
    if ABORTED_PROCESS.get_or_init(|| None).is_none() {
        notify_watcher(Event::Finalized);
    }
}

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = prepare_abort;

/// An exit handler that is registered this early runs after the program's handlers and after all destructors, which close
/// Fortran units. One from `atexit` would run as a destructor of this library.
extern "C" fn prepare_abort() {
    unsafe extern "C" {
        fn on_exit(handler: extern "C" fn(i32, *mut c_void), argument: *mut c_void) -> i32;
    }
    super::launcher::identify_launcher();
    // SAFETY: the handler is a function of this library, which is never unloaded.
    unsafe { on_exit(wait_for_abort, std::ptr::null_mut()) };
}

/// Leaves the end of an aborted job's process to the watcher: a launcher may kill the other ranks at an exit without
/// finalize, within their grace period.
extern "C" fn wait_for_abort(_status: i32, _argument: *mut c_void) {
    // A forked child has no watcher, and the native abort exits with the code.
    if ABORTED_PROCESS.get() == Some(&Some(std::process::id())) && !HAS_ENTERED_NATIVE_ABORT.load(Ordering::Relaxed) {
        super::stream_flush::flush_streams();
        loop {
            thread::sleep(NATIVE_TIMEOUT);
        }
    }
}

fn run_watcher(session: &'static Session, events: &Receiver<Event>) {
    let (mut site_failure, mut has_failure): (Option<(Instant, Cause)>, _) = (None, false);
    loop {
        let timeout = site_failure.as_ref().map(|(time, _)| time.saturating_duration_since(Instant::now()));
        match events.recv_timeout(timeout.unwrap_or(Duration::MAX)) {
            Ok(Event::Failure(cause @ Cause::Aborted { code, .. })) => {
                wait_after_failure(session, &cause);
                if super::launcher::request_hydra_abort(convert_abort_code(code)) {
                    thread::sleep(OUTPUT_DELAY);
                }
                exit_process(convert_abort_code(code));
            }
            Ok(Event::Failure(cause)) => {
                announce_failure(session, &cause);
                if !std::mem::replace(&mut has_failure, true) {
                    limit_waits_after_failure(session, cause);
                }
            }
            Ok(Event::RankLoss(cause)) => schedule_site_end(session, cause),
            Ok(Event::SiteFailure(time, cause)) => {
                let (end_time, _) = site_failure.get_or_insert((time, cause));
                *end_time = time.min(*end_time);
            }
            Ok(Event::Abort(time, code)) => {
                sleep_until(time + NATIVE_TIMEOUT);
                exit_process(convert_abort_code(code));
            }
            Ok(Event::Finalized) => return,
            Err(_) => end_site(session, site_failure.expect("only a site failure sets a timeout").1),
        }
    }
}

/// Ends the site within `failure_timeout` + 3 s of a rank's loss. After an exit, most of that time is left, and a program
/// that handles errors gets it, unless it is known to wait in the native library.
fn schedule_site_end(session: &Session, cause: Cause) {
    let delay = match (&cause, HANDLES_ERRORS.load(Ordering::Relaxed)) {
        (Cause::Exited { .. }, true) => session.endpoint.get_job().failure_timeout.max(EXIT_REPORT_TIMEOUT),
        (Cause::Exited { .. }, false) => EXIT_REPORT_TIMEOUT,
        _ => Duration::ZERO,
    };
    notify_watcher(Event::SiteFailure(Instant::now() + delay, cause.clone()));
    if delay > EXIT_REPORT_TIMEOUT {
        // Without this thread, the site still ends after `delay`.
        let _ = farlink_runtime::spawn_progress_thread("farlink-abort", move || {
            let failure = wait_for_stranded_creation();
            let rank = get_session().rank;
            print_line(&format!("rank {rank}: cannot return from the creation of a communicator: {failure}"));
            notify_watcher(Event::SiteFailure(Instant::now(), cause));
        });
    }
}

/// Returns why the site must end, once it is deadlocked or this rank's deadline has passed.
fn wait_for_deadlock_or_deadline(session: &Session) -> String {
    let (failure_time, mut search) = (Instant::now(), DeadlockSearch::new(session));
    let timeout = session.endpoint.get_job().checkpoint_timeout;
    loop {
        search.wait_for_token(Instant::now() + SAMPLE_INTERVAL);
        let omission = checkpoint_deadline::find_omission(failure_time);
        if let Some((omission, _)) = omission.filter(|(_, duration)| *duration >= timeout) {
            thread::sleep(compute_stagger());
            return format!(
                "rank {} {omission}, and the site has not ended within checkpoint_timeout ({timeout:?}) after a failure",
                session.rank
            );
        }
        if let Some(description) = search.advance_search(omission.map(|(omission, _)| omission)) {
            return description;
        }
    }
}

/// Ends the site if its ranks wait for one that has given up after the declared failure with `cause`.
fn limit_waits_after_failure(session: &'static Session, cause: Cause) {
    let watch = move || {
        let reason = wait_for_deadlock_or_deadline(session);
        // Many ranks may have the same deadline.
        if !session.endpoint.get_wide_area().get_failures().contains(&create_site_failure(session, cause.clone())) {
            print_line(&reason);
        }
        notify_watcher(Event::SiteFailure(Instant::now(), cause));
    };
    if let Err(error) = farlink_runtime::spawn_progress_thread("farlink-abort", watch) {
        print_line(&format!("warning: rank {} cannot apply checkpoint_timeout: {error}", session.rank));
    }
}

fn create_site_failure(session: &Session, cause: Cause) -> Failure {
    let world = 0..session.endpoint.get_job().get_world_size();
    Failure { first: session.site_ranks.clone().into(), second: world.into(), cause }
}

/// Fails every operation of other sites with this one, and exits after the grace period.
fn end_site(session: &Session, cause: Cause) -> ! {
    let wide_area = session.endpoint.get_wide_area();
    let (grace_end, _) = announce_failure(session, &cause);
    wide_area.report_failure(create_site_failure(session, cause));
    sleep_until(grace_end.max(Instant::now()) + SITE_EXIT_DELAY);
    let code = find_abort_code(&wide_area.get_failures()).unwrap_or(1);
    // Only the launcher can end a paused rank, and the native abort asks it to. That call may block.
    if farlink_runtime::spawn_progress_thread("farlink-abort", move || abort_site(code)).is_ok() {
        thread::sleep(OUTPUT_DELAY);
    }
    exit_process(convert_abort_code(code))
}

/// Waits as `wait_after_failure` does, and ends this site.
fn abort_after_failure(session: &Session, failures: &[Failure]) -> ! {
    wait_after_failure(session, &failures[0].cause);
    let code = find_abort_code(failures).unwrap_or(1);
    notify_watcher(Event::Abort(Instant::now(), code));
    // Other sites get errors, not an abort, so a model that handles errors can still write its checkpoint.
    session.endpoint.revoke_job();
    abort_site(code)
}

fn abort_site(code: i32) -> ! {
    // Open MPI crashes if two threads are in its abort.
    if HAS_ENTERED_NATIVE_ABORT.swap(true, Ordering::Relaxed)
        || super::launcher::request_abort(convert_abort_code(code))
    {
        thread::sleep(OUTPUT_DELAY);
    } else {
        // The native call does not return, unless MPI is not initialized.
        let _ = native::abort_site(get_abi().comm_world, convert_abort_code(code).into());
    }
    exit_process(convert_abort_code(code))
}

/// Returns whether a declared failure arrives in time. The loss of a rank can reach its peers' calls long before that.
fn wait_for_failure(session: &Session) -> bool {
    session.endpoint.wait_until(Some(Instant::now() + FAILURE_TIMEOUT), || session.has_failure());
    session.has_failure()
}

/// Returns whether the native library may report a lost rank with the error `code`, and not a mistake of the program.
fn is_transport_error(code: i32) -> bool {
    // `MPI_ERR_UNKNOWN` and `MPI_ERR_INTERN`.
    let internal_classes = get_abi().family.select_value([14, 17], [13, 16], [14, 17]);
    let mut classes =
        [ErrorClass::Other, ErrorClass::InStatus].map(ErrorClass::get_code).into_iter().chain(internal_classes);
    native::get_error_class(code).is_ok_and(|class| classes.any(|other| other == class))
}

fn is_in_campaign() -> bool {
    std::env::var_os("FARLINK_ATTEMPT").is_some()
}

/// Serves `MPI_Abort`. `farlink launch` ends its campaign if an abort is the first declared failure of a run, so one that
/// may be the program's reaction to a lost rank must follow another in this rank's run log.
pub fn abort_on_request(session: &Session, code: i32) -> ! {
    // The native library returns the errors of site-local calls directly.
    if is_in_campaign()
        && has_error_handler()
        && !wait_for_failure(session)
        && HAS_RETURNED_FAILURE.load(Ordering::Relaxed)
    {
        session.endpoint.revoke_job();
    }
    abort_everywhere(&format!("MPI_Abort was called with code {code}"), code)
}

/// Prints `reason` and aborts every site, unless a lower rank with the same reason has done so.
fn abort_everywhere(reason: &str, code: i32) -> ! {
    let stagger = compute_stagger();
    let Some(session) = find_session() else {
        thread::sleep(stagger.max(REPORT_DELAY * u32::from(!stagger.is_zero())));
        print_line(reason);
        thread::sleep(OUTPUT_DELAY);
        exit_process(convert_abort_code(code))
    };
    thread::sleep(stagger);
    let failures = session.endpoint.get_wide_area().get_failures();
    if find_abort_code(&failures).is_some() {
        abort_after_failure(session, &failures);
    }
    // The other ranks of this site get `abort_signal` too.
    let delay = get_grace_period(session) + OUTPUT_DELAY;
    notify_watcher(Event::Abort(Instant::now() + delay, code));
    print_line(&format!("rank {}: {reason}", session.rank));
    session.endpoint.abort_job(code);
    sleep_until(Instant::now() + delay);
    abort_site(code)
}

/// Acts as `MPI_ERRORS_ARE_FATAL` for an error of `function`.
pub fn abort_with_error(function: &str, error: &Error) -> ! {
    let (cause, code) = match error {
        Error::Reported(code) => (native::get_error_string(*code).unwrap_or_else(|_| format!("error code {code}")), 1),
        Error::Invalid { class, cause } => (cause.to_string(), class.get_code()),
        Error::Failed(cause) => (cause.to_string(), 1),
    };
    let reason = format!("{function} failed: {}", cause.replace('\n', " "));
    let may_follow_loss = match error {
        Error::Reported(code) => is_transport_error(*code),
        Error::Invalid { .. } => false,
        Error::Failed(_) => true,
    };
    if let Some(session) = find_session().filter(|_| may_follow_loss) {
        if wait_for_failure(session) {
            let failures = session.endpoint.get_wide_area().get_failures();
            if matches!(error, Error::Reported(_)) && find_abort_code(&failures).is_none() {
                print_line(&format!("rank {}: {reason}", session.rank));
            }
            abort_after_failure(session, &failures);
        } else if is_in_campaign() {
            // A dead node is declared only after a timeout. See `abort_on_request`.
            session.endpoint.revoke_job();
        }
    }
    abort_everywhere(&reason, code)
}
