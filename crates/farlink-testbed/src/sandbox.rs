//! Guarantees that no process, shared-memory file or temporary file outlives the program, however it ends.
//!
//! [`isolate_process`] turns one process into three:
//!
//! - the **original** process only waits, and exits with the worker's status;
//! - the **supervisor** adopts orphans. When the worker or the original process ends, or on SIGINT, SIGTERM or
//!   SIGHUP, it kills every descendant and removes the temporary directory;
//! - the **worker** returns from `isolate_process` and runs the program.
//!
//! Where namespaces are permitted, the supervisor is process 1 of a PID namespace with a private `/dev/shm`, so the
//! kernel does the same cleanup even if the supervisor itself is killed.
#![allow(unsafe_code)]

use std::path::{Path, PathBuf};
use std::{fs, io, process};

use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::sys::prctl;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::statvfs::{FsFlags, statvfs};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, Pid, fork, getegid, geteuid};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";

/// Proof that [`isolate_process`] ran in this process.
#[derive(Debug)]
pub struct Sandbox {
    directory: PathBuf,
}

impl Sandbox {
    /// Returns a private temporary directory, which is removed when the program ends.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }
}

/// Continues the program in a supervised child process, and raises its descriptor limit to the hard limit.
///
/// # Errors
///
/// Fails if the process already has a second thread, or if it cannot fork.
pub fn isolate_process() -> io::Result<Sandbox> {
    let thread_count = fs::read_dir("/proc/self/task")?.count();
    if thread_count != 1 {
        return Err(io::Error::other(format!(
            "isolate_process requires a single thread, but the process has {thread_count}"
        )));
    }
    farlink_net::raise_descriptor_limit(u64::MAX);

    let has_namespaces = run_in_child(|| enter_namespaces().is_ok() && run_in_child(|| mount_private_files().is_ok()));
    if has_namespaces {
        enter_namespaces()?;
    }
    // The supervisor cannot see its parent from inside a PID namespace, so a pipe tells whether it still lives.
    let (liveness_reader, liveness_writer) = io::pipe()?;
    if let ForkResult::Parent { child } = fork_single_thread()? {
        process::exit(get_exit_code(waitpid(child, None)?));
    }
    drop(liveness_writer);

    let signals = SigSet::from_iter([Signal::SIGCHLD, Signal::SIGINT, Signal::SIGTERM, Signal::SIGHUP]);
    signals.thread_block()?;
    prctl::set_pdeathsig(Signal::SIGTERM)?;
    prctl::set_child_subreaper(true)?;
    rustix::io::ioctl_fionbio(&liveness_reader, true)?;
    if rustix::io::read(liveness_reader, &mut [0]) == Ok(0) {
        process::exit(1);
    }
    if has_namespaces {
        mount_private_files()?;
    }
    // The directory will hold the MPI library, and containers mount their shared-memory directory with `noexec`.
    let is_executable = !statvfs(SHARED_MEMORY_DIRECTORY)?.flags().contains(FsFlags::ST_NOEXEC);
    let parent_directory = if is_executable { SHARED_MEMORY_DIRECTORY.into() } else { std::env::temp_dir() };
    let parent_directory = parent_directory.canonicalize()?;
    farlink_config::check_ancestors(&parent_directory)?;
    let directory = tempfile::Builder::new().prefix("farlink-").tempdir_in(parent_directory)?.keep();

    match fork_single_thread()? {
        ForkResult::Child => {
            signals.thread_unblock()?;
            Ok(Sandbox { directory })
        }
        ForkResult::Parent { child } => {
            let exit_code = wait_for_worker(child, &signals);
            kill_descendants();
            fs::remove_dir_all(directory)?;
            process::exit(exit_code?)
        }
    }
}

fn fork_single_thread() -> nix::Result<ForkResult> {
    // SAFETY: `isolate_process` has checked that the process has one thread, so the child inherits no held lock.
    unsafe { fork() }
}

/// Evaluates `probe` in a child process, because a process cannot leave a user namespace in which it turns out to
/// have no capabilities (Ubuntu's default for unconfined programs).
fn run_in_child(probe: impl FnOnce() -> bool) -> bool {
    match fork_single_thread() {
        // SAFETY: `_exit` has no preconditions. It skips the parent's buffered output and exit handlers.
        Ok(ForkResult::Child) => unsafe { libc::_exit(i32::from(!probe())) },
        Ok(ForkResult::Parent { child }) => matches!(waitpid(child, None), Ok(WaitStatus::Exited(_, 0))),
        Err(_) => false,
    }
}

fn enter_namespaces() -> io::Result<()> {
    let (user, group) = (geteuid(), getegid());
    if !user.is_root() {
        // The identity mapping keeps programs that refuse to run as root, such as `mpirun`, working.
        unshare(CloneFlags::CLONE_NEWUSER)?;
        fs::write("/proc/self/setgroups", "deny")?;
        fs::write("/proc/self/uid_map", format!("{user} {user} 1"))?;
        fs::write("/proc/self/gid_map", format!("{group} {group} 1"))?;
    }
    Ok(unshare(CloneFlags::CLONE_NEWPID)?)
}

fn mount_private_files() -> nix::Result<()> {
    const NONE: Option<&str> = None;
    let flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV;
    unshare(CloneFlags::CLONE_NEWNS)?;
    mount(NONE, "/", NONE, MsFlags::MS_REC | MsFlags::MS_PRIVATE, NONE)?;
    mount(Some("proc"), "/proc", Some("proc"), flags | MsFlags::MS_NOEXEC, NONE)?;
    mount(Some("tmpfs"), SHARED_MEMORY_DIRECTORY, Some("tmpfs"), flags, NONE)
}

/// Reaps orphans until the worker ends or a termination signal arrives, and returns the exit code to pass on.
fn wait_for_worker(worker: Pid, signals: &SigSet) -> nix::Result<i32> {
    loop {
        let signal = signals.wait()?;
        if signal != Signal::SIGCHLD {
            return Ok(128 + signal as i32);
        }
        loop {
            match waitpid(None, Some(WaitPidFlag::WNOHANG))? {
                WaitStatus::StillAlive => break,
                status if status.pid() == Some(worker) => return Ok(get_exit_code(status)),
                _ => {}
            }
        }
    }
}

/// Kills one generation at a time: the children of a killed process become children of this subreaper.
fn kill_descendants() {
    loop {
        let children = list_children(Pid::this());
        if children.is_empty() {
            return;
        }
        for &child in &children {
            let _ = kill(child, Signal::SIGKILL);
        }
        for child in children {
            let _ = waitpid(child, None);
        }
    }
}

/// Returns the child processes of all threads of `parent`, or none if it has ended.
pub(crate) fn list_children(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let lists: String = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    lists.split_whitespace().flat_map(str::parse).map(Pid::from_raw).collect()
}

fn get_exit_code(status: WaitStatus) -> i32 {
    match status {
        WaitStatus::Exited(_, code) => code,
        WaitStatus::Signaled(_, signal, _) => 128 + signal as i32,
        _ => 1,
    }
}
