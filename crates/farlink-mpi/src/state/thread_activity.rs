//! Reads from `/proc` whether the end of the process would cut off work beside an MPI call of its main thread. That only
//! postpones the end of a deadlocked site or the error of a wait, and never causes one.
//!
//! A thread whose state cannot be read counts as active.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::{fs, io};

struct KnownThreads {
    main_id: u32,
    /// The signals that the main thread blocked after `MPI_Init`.
    blocked_signals: u64,
    /// The threads that the native `MPI_Init` has started.
    native_ids: BTreeSet<u32>,
}

static KNOWN_THREADS: OnceLock<KnownThreads> = OnceLock::new();

fn list_thread_ids() -> io::Result<BTreeSet<u32>> {
    let parse_id = |entry: fs::DirEntry| entry.file_name().to_string_lossy().parse().map_err(io::Error::other);
    fs::read_dir("/proc/self/task")?.map(|entry| parse_id(entry?)).collect()
}

fn read_thread_file(thread_id: u32, name: &str) -> Option<String> {
    fs::read_to_string(format!("/proc/self/task/{thread_id}/{name}")).ok()
}

/// Runs the native `MPI_Init`, and records the calling thread and the threads that start meanwhile.
pub fn record_native_threads<T>(initialize: impl FnOnce() -> T) -> T {
    let earlier_ids = list_thread_ids();
    let result = initialize();
    let main_id = fs::read_link("/proc/thread-self").ok().and_then(|path| path.file_name()?.to_str()?.parse().ok());
    if let (Ok(earlier_ids), Ok(thread_ids), Some(main_id)) = (earlier_ids, list_thread_ids(), main_id)
        && let Some((blocked_signals, _)) = read_signal_masks(main_id)
    {
        KNOWN_THREADS.get_or_init(|| KnownThreads { main_id, blocked_signals, native_ids: &thread_ids - &earlier_ids });
    }
    result
}

/// Returns whether only another thread of the process can wake this one, as with the idle workers of OpenMP.
fn is_parked(thread_id: u32) -> Option<bool> {
    // The file has "running", or the number of a system call and its arguments.
    let text = read_thread_file(thread_id, "syscall")?;
    let [number, _address, operation, _value, timeout, ..] = Vec::from_iter(text.split(' '))[..] else { return None };
    let operation = u64::from_str_radix(operation.strip_prefix("0x")?, 16).ok()? as i32 & !libc::FUTEX_CLOCK_REALTIME;
    let private_waits = [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET].map(|wait| wait | libc::FUTEX_PRIVATE_FLAG);
    Some(number.parse() == Ok(libc::SYS_futex) && private_waits.contains(&operation) && timeout == "0x0")
}

/// Returns the blocked and the caught signals.
fn read_signal_masks(thread_id: u32) -> Option<(u64, u64)> {
    let text = read_thread_file(thread_id, "status")?;
    let parse_mask = |key| u64::from_str_radix(text.lines().find_map(|line| line.strip_prefix(key))?.trim(), 16).ok();
    parse_mask("SigBlk:").zip(parse_mask("SigCgt:"))
}

/// Returns whether a handler may run without its signal blocked. Linux keeps the flag when it resets a one-shot handler.
/// Those of crashes do not count: runtime libraries install them to print a backtrace.
#[allow(unsafe_code)]
fn has_undeferred_handler() -> bool {
    let crash_signals = [libc::SIGSEGV, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGABRT];
    (1..=libc::SIGRTMAX()).filter(|signal| !crash_signals.contains(signal)).any(|signal| {
        // SAFETY: zero is valid for every field, and the call only writes `action`.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_flags & libc::SA_NODEFER != 0
        }
    })
}

/// A signal is blocked while its handler runs, unless that has `SA_NODEFER`. It need not still be caught.
fn is_outside_signal_handlers(known: &KnownThreads) -> bool {
    read_signal_masks(known.main_id).is_some_and(|(blocked, caught)| blocked & (caught | !known.blocked_signals) == 0)
        && !has_undeferred_handler()
}

/// Returns how often each thread of the program but the main one has gone to sleep, unless one is awake.
fn read_sleep_counts(known: &KnownThreads) -> Option<BTreeMap<u32, u64>> {
    let is_farlink_thread = |id: u32| read_thread_file(id, "comm").is_some_and(|name| name.starts_with("farlink-"));
    let read_count = |&id: &u32| {
        // The file `syscall` shows a thread that has been woken as blocked, until its processor has queued it.
        let text = read_thread_file(id, "status").filter(|text| text.contains("\nState:\tS"))?;
        Some((id, text.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?.trim().parse().ok()?))
    };
    let thread_ids = list_thread_ids().ok()?;
    let other_ids = thread_ids.difference(&known.native_ids);
    other_ids.filter(|&&id| id != known.main_id && !is_farlink_thread(id)).map(read_count).collect()
}

fn are_threads_parked(known: &KnownThreads) -> bool {
    let Some(sleep_counts) = read_sleep_counts(known) else { return false };
    // During a scan, a thread may wake one that has been read, and then sleep or exit. That changes the counts. A thread
    // shows as sleeping shortly before its count rises, and `is_parked` waits for that.
    let is_unchanged = || read_sleep_counts(known).as_ref() == Some(&sleep_counts);
    is_unchanged() && sleep_counts.keys().all(|&thread_id| is_parked(thread_id) == Some(true)) && is_unchanged()
}

/// Returns whether every thread of the program but the main one is parked.
pub fn are_other_threads_parked() -> bool {
    KNOWN_THREADS.get().is_some_and(are_threads_parked)
}

/// Returns whether the main thread runs no signal handler, and every other thread of the program is parked.
pub fn is_program_idle() -> bool {
    KNOWN_THREADS.get().is_some_and(is_outside_signal_handlers) && are_other_threads_parked()
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn threads_that_wake_each_other_are_never_all_parked() {
        let known = KnownThreads { main_id: 0, blocked_signals: 0, native_ids: list_thread_ids().unwrap() };
        let ((request_sender, requests), (reply_sender, replies)) = (mpsc::channel(), mpsc::channel());
        let stop_sender = request_sender.clone();
        thread::spawn(move || while requests.recv() == Ok(true) && reply_sender.send(()).is_ok() {});
        thread::spawn(move || while request_sender.send(true).is_ok() && replies.recv().is_ok() {});
        let parked_count = (0..100_000).filter(|_| are_threads_parked(&known)).count();
        stop_sender.send(false).unwrap();
        assert_eq!(parked_count, 0);
    }
}
