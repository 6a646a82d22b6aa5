//! Child processes and signals. The supervisor outlives its children, so that it can report their exits.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use libc::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU, c_int};
use rustix::io::Errno;
use rustix::process::{self, Pid, Signal};
use signal_hook::iterator::SignalsInfo;
use signal_hook::iterator::exfiltrator::WithRawSiginfo;

/// The signals that terminals, launchers and batch systems send to end or warn a job.
const JOB_SIGNALS: [c_int; 7] = [SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXCPU];

pub struct Supervisor {
    /// Each running child, with its world rank.
    children: Vec<(u32, Child)>,
    signals: SignalsInfo<WithRawSiginfo>,
    forwards_signals: bool,
}

impl Supervisor {
    /// A launcher signals the whole process group, so under one `forwards_signals` would deliver each signal twice.
    pub fn new(forwards_signals: bool) -> io::Result<Self> {
        // A signal that is ignored, as under nohup, gets no handler and so stays ignored in the children.
        let handled_signals = JOB_SIGNALS.into_iter().filter(|signal| !is_signal_ignored(*signal)).chain([SIGCHLD]);
        Ok(Self { children: Vec::new(), signals: SignalsInfo::new(handled_signals)?, forwards_signals })
    }

    /// Starts a child that inherits the descriptors and process group, and is killed if the calling thread ends first.
    pub fn spawn_rank(&mut self, world_rank: u32, command: &mut Command) -> io::Result<()> {
        let supervisor_pid = process::getpid();
        let set_death_signal = move || {
            process::set_parent_process_death_signal(Some(Signal::KILL))?;
            if process::getppid() == Some(supervisor_pid) { Ok(()) } else { Err(Errno::SRCH.into()) }
        };
        // SAFETY: the closure makes two system calls and neither allocates nor locks.
        unsafe { command.pre_exec(set_death_signal) };
        self.children.push((world_rank, command.spawn()?));
        Ok(())
    }

    /// Sleeps for `duration`, and returns whether a signal for the job has arrived. That signal is not forwarded.
    pub fn wait_for_signal(&mut self, duration: Duration) -> bool {
        thread::sleep(duration);
        self.signals.pending().any(|information| information.si_signo != SIGCHLD)
    }

    /// Blocks until a child ends and returns its world rank and status, or `None` if no child is left.
    pub fn wait_for_exit(&mut self) -> io::Result<Option<(u32, ExitStatus)>> {
        while !self.children.is_empty() {
            for index in 0..self.children.len() {
                if let Some(status) = self.children[index].1.try_wait()? {
                    return Ok(Some((self.children.swap_remove(index).0, status)));
                }
            }
            for information in self.signals.wait() {
                // A terminal's signal comes from the kernel and reaches the whole process group by itself.
                let is_forwarded = information.si_signo != SIGCHLD && information.si_code != libc::SI_KERNEL;
                let signal = Signal::from_named_raw(information.si_signo);
                if let Some(signal) = signal.filter(|_| self.forwards_signals && is_forwarded) {
                    self.children
                        .iter()
                        .try_for_each(|(_, child)| process::kill_process(Pid::from_child(child), signal))?;
                }
            }
        }
        Ok(None)
    }
}

fn is_signal_ignored(signal: c_int) -> bool {
    // SAFETY: all zeros is a valid `sigaction`, and with a null new action the call only writes to `action`.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}
