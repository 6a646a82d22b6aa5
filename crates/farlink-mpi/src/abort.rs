//! Ends the job after `MPI_Abort`, a fatal error or a verdict, with one line of explanation at each site.
#![allow(unsafe_code)]

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use farlink_proto::{Cause, Verdict};

use crate::abi::{Comm, get_abi};
use crate::call::Call;
use crate::communicator::native_creation::wait_for_stranded_creation;
use crate::error::{Error, Result};
use crate::native;
use crate::session::{Session, find_session, get_session};

/// The time that the other ranks of a site give the one that explains a verdict: their exit would end it.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// The time that a launcher gets to pass on a line. MPICH's discards unread output when a rank aborts.
const OUTPUT_DELAY: Duration = Duration::from_millis(200);
/// When many ranks make the same mistake, each doubling of the site rank waits this much longer to report it.
const STAGGER_DELAY: Duration = Duration::from_millis(50);
/// After a verdict, the time between two checks for an unreachable rank of this site.
const SITE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The thread that called `MPI_Init`, which gets `abort_signal`.
static MAIN_THREAD: OnceLock<libc::pthread_t> = OnceLock::new();
static IS_WATCHING: AtomicBool = AtomicBool::new(true);
/// The time before which a verdict does not end this process. It is set at the first verdict.
static EXIT_TIME: OnceLock<Instant> = OnceLock::new();

pub fn print_line(text: &str) {
    let prefix =
        find_session().map(|session| format!("site {:?}: ", session.endpoint.get_job().sites[session.site].name));
    farlink_config::print_diagnostic(&(prefix.unwrap_or_default() + text));
}

/// Returns the exit status for an abort with `code`, which is never zero.
fn convert_code(code: i32) -> i32 {
    if code & 0xff == 0 { 1 } else { code & 0xff }
}

fn find_abort_code(verdicts: &[Verdict]) -> Option<i32> {
    verdicts.iter().find_map(|verdict| if let Cause::Aborted { code, .. } = verdict.cause { Some(code) } else { None })
}

/// Returns whether this rank explains `cause` for its site: it is the first one that the cause has not ended.
fn is_reporter(session: &Session, cause: &Cause) -> bool {
    let is_alive = |rank: &u32| match cause {
        Cause::Silent { ranks, .. } | Cause::ManyFailed { ranks, .. } => !ranks.contains(*rank),
        Cause::Exited { rank: ended, .. } => rank != ended,
        // The rank that aborts has printed the line for its site.
        Cause::Aborted { rank: ended, .. } => !session.site_ranks.contains(ended),
        _ => true,
    };
    session.site_ranks.clone().find(is_alive) == Some(session.rank)
}

/// Explains the first verdict and sends `abort_signal`, once. Returns the time until which the process must live.
fn announce_verdict(session: &Session, cause: &Cause) -> Instant {
    let (job, mut is_first) = (session.endpoint.get_job(), false);
    let exit_time = *EXIT_TIME.get_or_init(|| {
        is_first = true;
        let grace_period = job.abort_signal.map_or(Duration::ZERO, |_| job.abort_grace_period);
        if !is_reporter(session, cause) {
            return Instant::now() + grace_period + REPORT_DELAY;
        }
        print_line(&cause.to_string());
        Instant::now() + grace_period + OUTPUT_DELAY
    });
    if let (true, Some(signal), Some(thread)) = (is_first, job.abort_signal, MAIN_THREAD.get()) {
        // SAFETY: the thread that initialized MPI lives until it has finalized, which stops the watcher.
        unsafe { libc::pthread_kill(*thread, signal) };
    }
    exit_time
}

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

fn exit_process(status: i32) -> ! {
    // SAFETY: `_exit` runs no code of the program, whose other threads are still active.
    unsafe { libc::_exit(status) }
}

/// Acts on verdicts also while the program computes or blocks in the native library.
pub fn start_watching() {
    // SAFETY: `pthread_self` has no precondition.
    MAIN_THREAD.get_or_init(|| unsafe { libc::pthread_self() });
    let (mut has_verdict, mut has_abort) = (false, false);
    get_session().endpoint.get_wide_area().set_verdict_handler(move |verdict| {
        let (cause, code) = (verdict.cause.clone(), find_abort_code(std::slice::from_ref(verdict)));
        let is_new =
            !std::mem::replace(&mut has_verdict, true) | (code.is_some() && !std::mem::replace(&mut has_abort, true));
        if is_new && IS_WATCHING.load(Ordering::Relaxed) {
            // The progress thread must not block.
            thread::spawn(move || {
                let exit_time = announce_verdict(get_session(), &cause);
                if let Some(code) = code {
                    sleep_until(exit_time);
                    exit_process(convert_code(code));
                }
                thread::spawn(move || exit_after_unreachable_site_rank(exit_time));
                let failure = wait_for_stranded_creation();
                sleep_until(exit_time);
                print_line(&format!(
                    "rank {}: cannot return from the creation of a communicator: {failure}",
                    get_session().rank
                ));
                exit_process(1)
            });
        }
    });
}

/// A launcher ends a site when one of its ranks exits, but not when one is paused or its host is lost. The native library
/// would wait for that rank for ever, in calls that nothing can interrupt, so this ends the site instead.
fn exit_after_unreachable_site_rank(exit_time: Instant) {
    let session = get_session();
    sleep_until(exit_time);
    while IS_WATCHING.load(Ordering::Relaxed) {
        if let Err(farlink_proto::Error::Failed(cause)) =
            session.endpoint.check_group(&session.site_ranks.clone().into())
            && matches!(*cause, Cause::Unreachable { .. })
        {
            exit_process(1);
        }
        thread::sleep(SITE_CHECK_INTERVAL);
    }
}

pub fn stop_watching() {
    IS_WATCHING.store(false, Ordering::Relaxed);
}

/// Waits as `announce_verdict` requires, and ends this site.
fn abort_after_verdict(session: &Session, verdicts: &[Verdict]) -> ! {
    sleep_until(announce_verdict(session, &verdicts[0].cause));
    // Other sites get errors, not an abort, so a model that handles errors can still write its checkpoint.
    session.endpoint.revoke_job();
    abort_site(find_abort_code(verdicts).unwrap_or(1))
}

fn abort_site(code: i32) -> ! {
    // The native call does not return, unless MPI is not initialized.
    let _ = native::abort_site(get_abi().comm_world, convert_code(code));
    exit_process(convert_code(code))
}

/// Prints `reason` and aborts every site, unless a lower rank with the same reason has done so.
fn abort_everywhere(reason: &str, code: i32) -> ! {
    let site_rank = farlink_config::RankEnvironment::read_variables().map_or(0, |environment| environment.rank);
    let stagger = STAGGER_DELAY * (u32::BITS - site_rank.leading_zeros());
    let Some(session) = find_session() else {
        thread::sleep(stagger.max(REPORT_DELAY * u32::from(site_rank > 0)));
        print_line(reason);
        thread::sleep(OUTPUT_DELAY);
        exit_process(convert_code(code))
    };
    thread::sleep(stagger);
    let verdicts = session.endpoint.get_wide_area().get_verdicts();
    if find_abort_code(&verdicts).is_some() {
        abort_after_verdict(session, &verdicts);
    }
    stop_watching();
    print_line(&format!("rank {}: {reason}", session.rank));
    session.endpoint.abort_job(code);
    // The other ranks of this site have been sent `abort_signal` too.
    let job = session.endpoint.get_job();
    thread::sleep(job.abort_signal.map_or(Duration::ZERO, |_| job.abort_grace_period) + OUTPUT_DELAY);
    abort_site(code)
}

/// Acts as `MPI_ERRORS_ARE_FATAL` for an error of `function`.
pub fn abort_with_error(function: &str, error: &Error) -> ! {
    let (cause, code) = match error {
        Error::Reported(code) => (native::get_error_string(*code).unwrap_or_else(|_| format!("error code {code}")), 1),
        Error::Invalid { class, cause } => (cause.to_string(), class.get_code()),
        Error::Failed(cause) => {
            if let Some(session) = find_session() {
                // The verdict behind a failure that a peer has passed on may still be on its way.
                session.endpoint.wait_until(Some(Instant::now() + REPORT_DELAY), || session.has_verdict());
                if session.has_verdict() {
                    abort_after_verdict(session, &session.endpoint.get_wide_area().get_verdicts());
                }
            }
            (cause.to_string(), 1)
        }
    };
    abort_everywhere(&format!("{function} failed: {}", cause.replace('\n', " ")), code)
}

/// `MPI_Abort` ends the whole job, whichever communicator it names.
pub fn abort_job(call: &Call, _comm: Comm, code: i32) -> Result<()> {
    match find_session() {
        Some(_) => abort_everywhere(&format!("MPI_Abort was called with code {code}"), code),
        None => call.forward_natively(),
    }
}
