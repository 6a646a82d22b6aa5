//! Keeps the status of a failed rank under MPICH's `mpiexec`.
//!
//! Once it has forwarded a signal, the proxy of MPICH 4.0 replaces by 0 the status of each process that it reaps after the
//! end of all output. Before that, it reaps one process for each event on a descriptor. See
//! `journal/bug-hydra-status-after-a-signal.md`.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::RawFd;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use nix::sys::signal::kill;
use nix::unistd::{Pid, close, getsid};

use super::script_watch::is_running;
use super::submission::find_hydra_proxy;

/// The longest time for which `wake_proxy` delays the end of a launch.
const REAP_TIMEOUT: Duration = Duration::from_secs(2);
const REAP_POLL_INTERVAL: Duration = Duration::from_millis(20);

struct PipeEnd {
    descriptor: RawFd,
    /// The target of the link in `/proc`, which is equal for both ends.
    pipe_name: PathBuf,
    is_writable: bool,
}

fn list_pipe_ends(pid: u32) -> Vec<PipeEnd> {
    let parse_entry = |entry: fs::DirEntry| {
        Some(PipeEnd {
            descriptor: entry.file_name().to_str()?.parse().ok()?,
            pipe_name: fs::read_link(entry.path()).ok().filter(|name| name.to_string_lossy().starts_with("pipe:"))?,
            is_writable: !entry.metadata().ok()?.permissions().readonly(),
        })
    };
    fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten().filter_map(parse_entry).collect()
}

pub struct HydraProxy {
    pid: u32,
    /// The proxy's child that is this process or has started it. It leads the session.
    child: Pid,
}

impl HydraProxy {
    pub fn find_proxy() -> Option<Self> {
        Some(Self { pid: find_hydra_proxy()?, child: getsid(None).ok()? })
    }

    /// Returns the ends on which this process can write to the proxy, with that for standard error last. The proxy's child
    /// inherits a second descriptor of each pipe, which outlasts a wrapper's redirection.
    fn list_output_pipes(&self) -> Vec<PipeEnd> {
        let (proxy_ends, mut ends) = (list_pipe_ends(self.pid), list_pipe_ends(std::process::id()));
        // Any pipe that the proxy has inherited and passed on is writable for both.
        ends.retain(|end| {
            let mut same_pipe = proxy_ends.iter().filter(|other| other.pipe_name == end.pipe_name).peekable();
            end.is_writable && same_pipe.peek().is_some() && same_pipe.all(|other| !other.is_writable)
        });
        ends.sort_by_key(|end| end.descriptor);
        ends
    }

    /// Makes the proxy reap its child while this process still keeps an output pipe open. It closes the standard streams.
    pub fn wake_proxy(&self) {
        let (deadline, ends) = (Instant::now() + REAP_TIMEOUT, self.list_output_pipes());
        let open_pipe = |end: &PipeEnd| File::options().write(true).open(format!("/proc/self/fd/{}", end.descriptor));
        let Some(Ok(mut pipe)) = ends.last().map(open_pipe) else { return };
        // A wrapper may wait for a reader of these, such as `tee`.
        for descriptor in [libc::STDOUT_FILENO, libc::STDERR_FILENO] {
            if ends.iter().all(|end| end.descriptor != descriptor) {
                let _ = close(descriptor);
            }
        }
        let mut descriptors = Vec::from_iter(ends.iter().map(|end| end.descriptor));
        descriptors.extend(farlink_config::parse_variable::<RawFd>("PMI_FD").ok().flatten());
        while kill(self.child, None).is_ok() && Instant::now() < deadline {
            // One event may stand for several exits, so empty lines follow the events that print nothing.
            if !is_running(self.child) {
                if let Some(descriptor) = descriptors.pop() {
                    let _ = close(descriptor);
                } else {
                    let _ = pipe.write(b"\n");
                }
            }
            std::thread::sleep(REAP_POLL_INTERVAL);
        }
    }
}
