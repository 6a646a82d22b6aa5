//! Child processes and signals. The supervisor outlives its children, so that it can report their exits.

use std::ffi::CString;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use libc::{SIGCHLD, siginfo_t, sigset_t};
use nix::unistd::{Pid, getpgid};
use rustix::io::Errno;
use rustix::process::{self, Signal};

use super::orphans::revoke_rank_lock;
use super::signals::{Delivery, STOP_SIGNALS, Scope, SignalQueue, create_signal_set, take_signal};

/// The exit of a rank that is not a child causes no SIGCHLD.
const ORPHAN_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Whether the launcher ignores SIGPIPE. Rust's runtime replaces that action before `main`, and resets it in children.
static IS_SIGPIPE_IGNORED: AtomicBool = AtomicBool::new(false);

// SAFETY: the C library calls each entry of this section once, before `main`, and the function needs no runtime.
#[used]
#[unsafe(link_section = ".init_array")]
static INITIALIZER: extern "C" fn() = record_sigpipe_action;

extern "C" fn record_sigpipe_action() {
    // SAFETY: all zeros is a valid `sigaction`, and without a new action the call only writes to it.
    let handler = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(libc::SIGPIPE, ptr::null(), &mut action);
        action.sa_sigaction
    };
    IS_SIGPIPE_IGNORED.store(handler == libc::SIG_IGN, Ordering::Relaxed);
}

pub struct Supervisor {
    /// Each running child, with its world rank.
    children: Vec<(u32, Child)>,
    pub signals: SignalQueue,
    /// The last signal for the children, which may have ended a script and missed its rank, and the process groups to which
    /// it was forwarded.
    last_delivery: Option<(Delivery, Vec<Pid>)>,
    /// The last signal for the children that may ask a program to end early.
    pub stop_signal: Option<i32>,
    /// Whether a signal for the children has ever arrived.
    pub has_any_signal: bool,
    /// What the launcher gave this process, and what its children get.
    inherited_mask: sigset_t,
    inherited_child_action: libc::sighandler_t,
}

impl Supervisor {
    /// Blocks every signal. Call this before any thread starts, so that the threads inherit that mask.
    pub fn new() -> Self {
        // SAFETY: all zeros is a valid set, and neither call installs a handler. An ignored SIGCHLD would discard the
        // children's statuses.
        let (inherited_mask, inherited_child_action) = unsafe {
            let mut mask = mem::zeroed();
            libc::pthread_sigmask(libc::SIG_SETMASK, &create_signal_set(None), &mut mask);
            (mask, libc::signal(SIGCHLD, libc::SIG_DFL))
        };
        Self {
            children: Vec::new(),
            signals: SignalQueue::default(),
            last_delivery: None,
            stop_signal: None,
            has_any_signal: false,
            inherited_mask,
            inherited_child_action,
        }
    }

    /// Starts a child that inherits the descriptors and process group, and is killed if the calling thread ends first.
    pub fn spawn_rank(&mut self, world_rank: u32, command: &mut Command) -> io::Result<()> {
        let (supervisor_pid, mask, child_action) =
            (process::getpid(), self.inherited_mask, self.inherited_child_action);
        let prepare_child = move || {
            // SAFETY: a new program has no handlers, so `child_action` is the default action or to ignore the signal.
            unsafe {
                libc::signal(SIGCHLD, child_action);
                if IS_SIGPIPE_IGNORED.load(Ordering::Relaxed) {
                    libc::signal(libc::SIGPIPE, libc::SIG_IGN);
                }
                libc::pthread_sigmask(libc::SIG_SETMASK, &mask, ptr::null_mut());
            }
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            if process::getppid() == Some(supervisor_pid) { Ok(()) } else { Err(Errno::SRCH.into()) }
        };
        // SAFETY: the closure only makes system calls, and neither allocates nor locks.
        unsafe { command.pre_exec(prepare_child) };
        self.children.push((world_rank, command.spawn()?));
        Ok(())
    }

    /// Sleeps for `duration`, and returns whether a signal for the job has arrived. That signal is not forwarded.
    pub fn wait_for_signal(&mut self, duration: Duration) -> bool {
        thread::sleep(duration);
        let has_signal = std::iter::from_fn(|| take_signal(&create_signal_set(None), Some(Duration::ZERO)))
            .any(|information| self.is_for_ranks(&information));
        self.has_any_signal |= has_signal;
        has_signal
    }

    /// Blocks until a child ends and returns its world rank, process id and status, or `None` if no child is left.
    /// Meanwhile it calls `run_timer` with `stop_signal`, which returns the time until it is due again.
    pub fn wait_for_exit(
        &mut self,
        mut run_timer: impl FnMut(Option<i32>) -> Option<Duration>,
    ) -> io::Result<Option<(u32, u32, ExitStatus)>> {
        while !self.children.is_empty() {
            for index in 0..self.children.len() {
                if let Some(status) = self.children[index].1.try_wait()? {
                    let (world_rank, child) = self.children.swap_remove(index);
                    return Ok(Some((world_rank, child.id(), status)));
                }
            }
            let timeout = run_timer(self.stop_signal).into_iter().chain(self.signals.compute_timeout()).min();
            if let Some(information) = take_signal(&create_signal_set(None), timeout) {
                self.handle_signal(&information)?;
            }
            while let Some(delivery) = self.signals.take_delivery() {
                let groups = self.forward_signal(delivery);
                // A SIGCONT often follows a SIGTERM, and ends no script.
                if delivery.signal != libc::SIGCONT {
                    self.last_delivery = Some((delivery, groups));
                }
            }
        }
        Ok(None)
    }

    /// Handles the signals that have arrived together with the last exit.
    pub fn handle_pending_signals(&mut self) -> io::Result<()> {
        std::iter::from_fn(|| take_signal(&create_signal_set(None), Some(Duration::ZERO)))
            .try_for_each(|information| self.handle_signal(&information))
    }

    pub fn has_received_signal(&self) -> bool {
        self.last_delivery.is_some() || self.signals.compute_timeout().is_some()
    }

    /// After a signal and the exit of all children, supervises the ranks that have outlived their scripts: the holders of
    /// `lock_paths`. Each gets the signals that it has missed.
    pub fn wait_for_orphans(&mut self, lock_paths: &[CString]) -> io::Result<()> {
        loop {
            let delivery = self.last_delivery.take().or_else(|| Some((self.signals.take_delivery()?, Vec::new())));
            let orphans = Vec::from_iter(lock_paths.iter().filter_map(|path| revoke_rank_lock(path)));
            if orphans.is_empty() {
                return Ok(());
            }
            if let Some((Delivery { signal, scope }, groups)) = delivery {
                let has_signal =
                    |pid| scope.contains_process(pid) || getpgid(Some(pid)).is_ok_and(|group| groups.contains(&group));
                for pid in orphans.into_iter().filter(|pid| !has_signal(*pid)) {
                    // SAFETY: `kill` has no memory arguments.
                    unsafe { libc::kill(pid.as_raw(), signal) };
                }
            } else if let Some(information) = take_signal(&create_signal_set(None), Some(ORPHAN_POLL_INTERVAL)) {
                self.handle_signal(&information)?;
            }
        }
    }

    fn handle_signal(&mut self, information: &siginfo_t) -> io::Result<()> {
        if !self.is_for_ranks(information) {
            return Ok(());
        }
        self.has_any_signal = true;
        self.signals.add_signal(information.si_signo);
        self.stop_signal =
            Some(information.si_signo).filter(|signal| farlink_config::is_stop_signal(*signal)).or(self.stop_signal);
        // The terminal has stopped the ranks, and its shell waits for this process to stop too.
        if information.si_code == libc::SI_KERNEL && STOP_SIGNALS.contains(&information.si_signo) {
            process::kill_process(process::getpid(), Signal::STOP)?;
        }
        Ok(())
    }

    /// Excludes the notices about children, this process's own SIGPIPE and SIGXFSZ, and a rank's signal to its parent.
    fn is_for_ranks(&self, information: &siginfo_t) -> bool {
        if information.si_code > 0 {
            return information.si_signo != SIGCHLD;
        }
        // SAFETY: a signal with such a code comes from a process, and has its id.
        let sender = unsafe { information.si_pid() } as u32;
        sender != std::process::id() && self.children.iter().all(|(_, child)| child.id() != sender)
    }

    /// Returns the process groups that got the signal as a whole.
    fn forward_signal(&self, Delivery { signal, scope }: Delivery) -> Vec<Pid> {
        let mut groups = Vec::new();
        let children = self.children.iter().map(|(_, child)| Pid::from_raw(child.id() as i32));
        for pid in children.filter(|pid| !scope.contains_process(*pid)) {
            // A program such as `timeout` starts its own group. As the launcher's child, it would lead the signaled one.
            let is_for_group = scope > Scope::Supervisor && getpgid(Some(pid)) == Ok(pid);
            groups.extend(is_for_group.then_some(pid));
            // SAFETY: `kill` has no memory arguments, and the id of a child that has not been reaped is still its own.
            unsafe { libc::kill(if is_for_group { -pid.as_raw() } else { pid.as_raw() }, signal) };
        }
        groups
    }
}
