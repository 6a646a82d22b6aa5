//! Asks the kernel whether the program's threads outside Farlink's calls are *parked*: asleep until another thread of the
//! process wakes them, as idle OpenMP workers are. Nothing else tells those from a thread that writes a checkpoint.
//!
//! A thread whose state cannot be read counts as active.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::OnceLock;
use std::{fs, io};

/// The threads that belong to the native MPI library.
pub(super) static IGNORED_THREAD_IDS: OnceLock<BTreeSet<u32>> = OnceLock::new();

#[allow(unsafe_code)]
pub(super) fn get_thread_id() -> u32 {
    // SAFETY: the call has no arguments. glibc has a wrapper only from version 2.30.
    unsafe { libc::syscall(libc::SYS_gettid) as u32 }
}

#[allow(unsafe_code)]
pub(super) fn is_thread_alive(thread_id: u32) -> bool {
    // SAFETY: signal 0 only checks that the thread exists.
    let result = unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread_id, 0) };
    result == 0 || io::Error::last_os_error().raw_os_error() != Some(libc::ESRCH)
}

pub(super) fn list_thread_ids() -> io::Result<BTreeSet<u32>> {
    let parse_id = |entry: fs::DirEntry| entry.file_name().to_string_lossy().parse().map_err(io::Error::other);
    fs::read_dir("/proc/self/task")?.map(|entry| parse_id(entry?)).collect()
}

fn read_thread_file(thread_id: u32, name: &str) -> Option<String> {
    fs::read_to_string(Path::new("/proc/self/task").join(thread_id.to_string()).join(name)).ok()
}

/// Runs the native `MPI_Init`. The threads that start meanwhile do not count as the program's.
pub fn ignore_started_threads<T>(initialize: impl FnOnce() -> T) -> T {
    let earlier_ids = list_thread_ids();
    let result = initialize();
    if let (Ok(earlier_ids), Ok(thread_ids)) = (earlier_ids, list_thread_ids()) {
        IGNORED_THREAD_IDS.get_or_init(|| &thread_ids - &earlier_ids);
    }
    result
}

/// A thread of the program inherits the name of the executable, which may have the prefix of Farlink's threads.
fn is_program_thread(thread_id: u32) -> bool {
    let is_farlink_name = |name: String| {
        name.starts_with("farlink-") && read_thread_file(std::process::id(), "comm").is_some_and(|main| main != name)
    };
    !IGNORED_THREAD_IDS.get().is_some_and(|ids| ids.contains(&thread_id))
        && !read_thread_file(thread_id, "comm").is_some_and(is_farlink_name)
}

/// Returns whether the thread waits without a timeout on a private futex, or in `pthread_join`.
fn is_parked(thread_id: u32) -> Option<bool> {
    // The file has "running", or the number of a system call and its arguments.
    let text = read_thread_file(thread_id, "syscall")?;
    let [number, _address, operation, value, timeout, ..] = Vec::from_iter(text.split(' '))[..] else { return None };
    let parse_word = |word: &str| u64::from_str_radix(word.strip_prefix("0x")?, 16).ok();
    let (operation, value) = (parse_word(operation)? as i32, parse_word(value)? as u32);
    let command = operation & !(libc::FUTEX_CLOCK_REALTIME | libc::FUTEX_PRIVATE_FLAG);
    let is_wait =
        number.parse() == Ok(libc::SYS_futex) && [libc::FUTEX_WAIT, libc::FUTEX_WAIT_BITSET].contains(&command);
    // A join waits on a shared futex that holds the id of the other thread.
    let is_join = || value != 0 && value != std::process::id() && is_thread_alive(value);
    Some(is_wait && timeout == "0x0" && (operation & libc::FUTEX_PRIVATE_FLAG != 0 || is_join()))
}

/// Returns whether `alarm` or `setitimer` will raise `SIGALRM`, whose handler may wake a thread.
#[allow(unsafe_code)]
fn has_alarm_timer() -> bool {
    let time = libc::timeval { tv_sec: 0, tv_usec: 0 };
    let mut timer = libc::itimerval { it_interval: time, it_value: time };
    // SAFETY: `timer` is valid for the write.
    unsafe { libc::syscall(libc::SYS_getitimer, libc::ITIMER_REAL, &raw mut timer) };
    timer.it_value.tv_sec != 0 || timer.it_value.tv_usec != 0
}

/// Returns how often each selected thread has gone to sleep, unless one is awake.
fn read_sleep_counts(is_excluded: &impl Fn(u32) -> bool) -> Option<BTreeMap<u32, u64>> {
    let read_count = |id: u32| {
        // The file `syscall` shows a thread that has been woken as blocked, until its processor has queued it.
        let text = read_thread_file(id, "status").filter(|text| text.contains("\nState:\tS"))?;
        Some((id, text.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?.trim().parse().ok()?))
    };
    list_thread_ids()
        .ok()?
        .into_iter()
        .filter(|&id| !is_excluded(id) && is_program_thread(id))
        .map(read_count)
        .collect()
}

/// Returns how often each of the program's threads that is not excluded has gone to sleep, if all of them are parked.
pub(super) fn count_sleeps_of_parked_threads(is_excluded: impl Fn(u32) -> bool) -> Option<BTreeMap<u32, u64>> {
    let sleep_counts = read_sleep_counts(&is_excluded)?;
    // During a scan, a thread may wake one that has been read, and then sleep or exit. That changes the counts. A thread
    // shows as sleeping shortly before its count rises, and `is_parked` waits for that.
    let is_unchanged = || read_sleep_counts(&is_excluded).as_ref() == Some(&sleep_counts);
    let may_get_signal = !sleep_counts.is_empty() && has_alarm_timer();
    let are_all_parked = || !may_get_signal && sleep_counts.keys().all(|&thread_id| is_parked(thread_id) == Some(true));
    (is_unchanged() && are_all_parked() && is_unchanged()).then_some(sleep_counts)
}

/// Returns whether every thread of the program but the calling one is parked.
pub fn are_other_threads_parked() -> bool {
    let own_id = get_thread_id();
    count_sleeps_of_parked_threads(|thread_id| thread_id == own_id).is_some()
}
