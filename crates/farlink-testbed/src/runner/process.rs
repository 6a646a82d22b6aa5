//! A child process, and the power state of a host.

use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::{fs, io};

use anyhow::Context;
use farlink_scenario::{Fault, Target};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::sandbox::list_children;
use crate::{Host, Network};

const LOG_EXCERPT_LINE_COUNT: usize = 5;

/// Dropping it kills the process and its descendants.
pub struct Process {
    child: Child,
    log_path: Option<PathBuf>,
    /// Set once the process is reaped, after which its id may belong to another process.
    status: Option<ExitStatus>,
}

impl Process {
    pub fn get_id(&self) -> u32 {
        self.child.id()
    }

    pub fn start(
        network: &Network,
        host: Host,
        command: &mut Command,
        log_path: Option<PathBuf>,
    ) -> anyhow::Result<Self> {
        let child =
            network.spawn_process(host, command).with_context(|| format!("cannot run {:?}", command.get_program()))?;
        Ok(Self { child, log_path, status: None })
    }

    /// Returns the ids of the process and of its descendants, parents first.
    pub fn list_tree(&self) -> Vec<Pid> {
        let mut tree = Vec::from_iter(self.status.is_none().then(|| Pid::from_raw(self.child.id() as i32)));
        let mut index = 0;
        while let Some(&parent) = tree.get(index) {
            tree.extend(list_children(parent));
            index += 1;
        }
        tree
    }

    /// Signals the process and its descendants.
    pub fn send_signal(&self, signal: Signal) {
        signal_processes(self.list_tree(), signal);
    }

    pub fn poll_exit(&mut self) -> io::Result<Option<ExitStatus>> {
        self.status = self.child.try_wait()?;
        Ok(self.status)
    }

    /// Describes an exit, with the end of the process's log.
    pub fn describe_exit(&self, name: &str, status: ExitStatus) -> String {
        let log = self.log_path.as_ref().and_then(|path| fs::read(path).ok()).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        // A backtrace or later log lines would otherwise displace the panic message.
        let panic_index = lines.iter().position(|line| line.contains("panicked at"));
        let first_index = panic_index.unwrap_or(lines.len().saturating_sub(LOG_EXCERPT_LINE_COUNT));
        let excerpt: String =
            lines[first_index..].iter().take(LOG_EXCERPT_LINE_COUNT).flat_map(|line| ["\n", line]).collect();
        format!("{name} ended with {status}{excerpt}")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.send_signal(Signal::SIGKILL);
        let _ = self.child.wait();
    }
}

/// A process that has ended meanwhile is skipped.
pub fn signal_processes(processes: impl IntoIterator<Item = Pid>, signal: Signal) {
    for process in processes {
        let _ = kill(process, signal);
    }
}

/// The state of a process or a host. Of two overlapping faults, the greater state applies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum RunState {
    #[default]
    Running,
    Paused,
    Dead,
}

impl RunState {
    /// Returns the states of the machine and of the process that `faults` cause, given which targets are relevant.
    pub fn derive_from_faults<'a>(
        faults: impl Iterator<Item = &'a Fault>,
        is_relevant: impl Fn(&Target) -> bool,
    ) -> (Self, Self) {
        let (mut machine, mut process) = (Self::Running, Self::Running);
        for fault in faults {
            let (target, state) = match fault {
                Fault::Kill(target) => (target, Self::Dead),
                Fault::Pause(target) => (target, Self::Paused),
                _ => continue,
            };
            if is_relevant(target) {
                process = process.max(state);
                machine = if target.is_machine() { machine.max(state) } else { machine };
            }
        }
        (machine, process)
    }

    /// Returns the signal that puts a live process into this state.
    pub fn get_signal(self) -> Signal {
        match self {
            Self::Running => Signal::SIGCONT,
            Self::Paused => Signal::SIGSTOP,
            Self::Dead => Signal::SIGKILL,
        }
    }

    /// Changes the state of `host`, which this value tracks, to `state`.
    pub fn update_host(&mut self, state: Self, network: &Network, host: Host) -> io::Result<()> {
        match std::mem::replace(self, state) {
            previous if previous == state => Ok(()),
            _ if state == Self::Dead => network.power_off(host),
            Self::Dead => network.power_on(host).and_then(|()| network.set_paused(host, state == Self::Paused)),
            _ => network.set_paused(host, state == Self::Paused),
        }
    }
}
