//! A command in a session of its own, which does not outlive this process. A program such as `timeout` starts another
//! process group, and only one that is detached on purpose leaves the session.

use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};
use std::{fs, io};

use farlink_campaign::FINAL_KILL_DELAY;
use nix::unistd::getsid;
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions, getpgid, getpid, kill_process, kill_process_group, waitpgid, waitpid};

use super::session::start_new_session;

/// Ends the session `$1` when standard input closes, and kills it after `$2` seconds. A parent-death signal would reach
/// only a script, and not the launcher that the script has started.
const GUARD_SCRIPT: &str = r#"read -r line; session=$1 seconds=$2
signal_session() {
  signal=$1 status=1
  for path in /proc/[0-9]*/stat; do
    read -r line < "$path" && set -- ${line##*) } && [ "$4" = "$session" ] && [ "$1" != Z ] && kill "-$signal" "${line%% *}" && status=0
  done
  return $status
}
signal_session TERM && signal_session CONT
while signal_session 0; do [ $((seconds -= 1)) -ge 0 ] || { signal_session KILL; exit; }; sleep 1; done"#;

/// This process must be a subreaper, so that it becomes the parent of the group's orphans.
pub struct ProcessGroup {
    leader: Pid,
    leader_status: Option<ExitStatus>,
    /// Runs `GUARD_SCRIPT` until the group has ended.
    guard: Option<Child>,
    /// When SIGKILL is due. Present after SIGTERM.
    kill_time: Option<Instant>,
    /// The session's other process groups that have got SIGTERM.
    terminated_groups: Vec<Pid>,
}

impl ProcessGroup {
    /// Starts `command` without standard input, which could serve only one attempt.
    pub fn spawn_command(command: &mut Command) -> io::Result<Self> {
        #[allow(clippy::zombie_processes, reason = "`poll_exit` reaps the whole group")]
        let leader = Pid::from_child(&start_new_session(command).stdin(Stdio::null()).spawn()?);
        let mut group =
            Self { leader, leader_status: None, guard: None, kill_time: None, terminated_groups: Vec::new() };
        let mut guard = Command::new("/bin/sh");
        guard.args(["-c", GUARD_SCRIPT, "farlink-guard", &leader.to_string(), &FINAL_KILL_DELAY.as_secs().to_string()]);
        guard.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
        group.guard = Some(guard.spawn().inspect_err(|_| group.send_signal(Signal::KILL))?);
        Ok(group)
    }

    /// Asks the group to end. `poll_exit` kills it after `kill_delay`, or when an earlier call has chosen.
    pub fn terminate_group(&mut self, kill_delay: Duration) {
        if self.kill_time.is_none() {
            [Signal::TERM, Signal::CONT].into_iter().for_each(|signal| self.send_signal(signal));
        }
        self.kill_time = self.kill_time.into_iter().chain([Instant::now() + kill_delay]).min();
    }

    /// Returns the command's status once it has succeeded, or has failed and its whole session has ended. The processes
    /// that a failed command has left are terminated with `leftover_kill_delay`.
    pub fn poll_exit(&mut self, leftover_kill_delay: Duration) -> io::Result<Option<ExitStatus>> {
        let is_empty = loop {
            match waitpgid(self.leader, WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if pid == self.leader => {
                    self.leader_status = Some(ExitStatus::from_raw(status.as_raw()));
                }
                Ok(Some(_)) => {}
                Ok(None) => break false,
                Err(Errno::CHILD) => break true,
                Err(error) => return Err(error.into()),
            }
        };
        let members =
            if self.leader_status.is_some() || self.kill_time.is_some() { self.reap_members() } else { Vec::new() };
        match self.leader_status {
            Some(status) if (is_empty && members.is_empty()) || (status.success() && self.kill_time.is_none()) => {
                if let Some(mut guard) = self.guard.take() {
                    guard.kill()?;
                    guard.wait()?;
                }
                return Ok(Some(status));
            }
            Some(_) if self.kill_time.is_none() => self.terminate_group(leftover_kill_delay),
            _ => {}
        }
        // Nothing passes SIGTERM on to a group whose parent has ended.
        for group in members.iter().flat_map(|pid| getpgid(Some(*pid))).filter(|group| *group != self.leader) {
            if !self.terminated_groups.contains(&group) {
                self.terminated_groups.push(group);
                [Signal::TERM, Signal::CONT].into_iter().for_each(|signal| _ = kill_process_group(group, signal));
            }
        }
        if self.kill_time.is_some_and(|time| Instant::now() >= time) {
            // Open MPI gives each rank a process group, and may not have signaled those yet.
            let descendants = Vec::from_iter(members.iter().copied().flat_map(list_descendants));
            self.send_signal(Signal::KILL);
            members.into_iter().chain(descendants).for_each(|pid| _ = kill_process(pid, Signal::KILL));
        }
        Ok(None)
    }

    /// Reaps this process's ended children in the session's other groups, and returns its remaining children in the session.
    fn reap_members(&self) -> Vec<Pid> {
        let is_reaped = |pid: Pid| {
            getpgid(Some(pid)) != Ok(self.leader) && matches!(waitpid(Some(pid), WaitOptions::NOHANG), Ok(Some(_)))
        };
        // A session of an outer PID namespace has the id 0, which the functions of rustix do not permit.
        let is_member = |pid: &Pid| {
            getsid(Some(nix::unistd::Pid::from_raw(pid.as_raw_pid())))
                .is_ok_and(|session| session.as_raw() == self.leader.as_raw_pid())
        };
        let members = Vec::from_iter(list_children(getpid()).into_iter().filter(is_member));
        let remaining = Vec::from_iter(members.iter().copied().filter(|pid| !is_reaped(*pid)));
        // The children of a process that has just ended are missing from the list.
        if remaining.len() < members.len() { self.reap_members() } else { remaining }
    }

    fn send_signal(&self, signal: Signal) {
        // The group may have ended.
        let _ = kill_process_group(self.leader, signal);
    }
}

fn list_children(parent: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter().flatten().flatten();
    let text = String::from_iter(threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))));
    text.split_whitespace().filter_map(|word| Pid::from_raw(word.parse().ok()?)).collect()
}

fn list_descendants(parent: Pid) -> Vec<Pid> {
    list_children(parent).into_iter().flat_map(|child| [vec![child], list_descendants(child)].concat()).collect()
}
