//! Anonymous network namespaces, which disappear with their last descriptor and process.

use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::{io, panic, thread};

use nix::sched::{CloneFlags, setns, unshare};

/// Runs `action` on a new thread, so that its changes of namespace and priority end with it.
pub fn run_on_thread<T: Send>(action: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(action).join()).unwrap_or_else(|payload| panic::resume_unwind(payload))
}

pub struct Namespace(File);

impl Namespace {
    pub fn new() -> io::Result<Self> {
        run_on_thread(|| {
            unshare(CloneFlags::CLONE_NEWNET)?;
            File::open("/proc/thread-self/ns/net").map(Self)
        })
    }

    /// Runs `action` inside the namespace. Sockets, threads and processes that it creates stay there.
    pub fn run_action<T: Send>(&self, action: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        run_on_thread(|| {
            setns(&self.0, CloneFlags::CLONE_NEWNET)?;
            action()
        })
    }

    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
