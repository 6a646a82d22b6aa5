//! Decides which of the supervisor's signals the ranks have not received themselves.
//!
//! A signal does not say which [`Scope`] its sender has chosen. So the supervisor has three more children, the signal observers,
//! which leave every signal pending: one in its process group, one elsewhere in its session, and one outside that.
//! A signal that they lack after [`FORWARD_DELAY`] was sent to the supervisor alone. See `journal/signal-delivery.md`.

use std::collections::{HashMap, VecDeque};
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::panic::{self, AssertUnwindSafe};
use std::time::{Duration, Instant};
use std::{env, mem, ptr};

use libc::{SIGCONT, SIGTSTP, SIGTTIN, SIGTTOU, c_char, c_int, siginfo_t, sigset_t};
use nix::unistd::{getpgid, getsid};
use rustix::process::{self, Pid, Signal, WaitOptions};

/// The time that a sender gets to signal the other processes, one by one. It is below the 1 s between Open MPI's
/// SIGTERM and SIGKILL.
const FORWARD_DELAY: Duration = Duration::from_millis(500);
/// A signal observer that does not answer within this time has been stopped alone, and is not asked again.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// The query that names no signal, and makes a signal observer outlive the supervisor's exit.
const DETACH_QUERY: u8 = 0;
/// The signals that stop a process by default, and that it can handle.
pub const STOP_SIGNALS: [c_int; 3] = [SIGTSTP, SIGTTIN, SIGTTOU];

/// Returns the set of `signal`, or of all signals.
pub fn create_signal_set(signal: Option<c_int>) -> sigset_t {
    // SAFETY: all zeros is the empty set, and both functions only write to it.
    unsafe {
        let mut set = mem::zeroed();
        match signal {
            Some(signal) => libc::sigaddset(&mut set, signal),
            None => libc::sigfillset(&mut set),
        };
        set
    }
}

/// Takes one of the blocked signals in `set`, and waits for it at most `timeout`.
pub fn take_signal(set: &sigset_t, timeout: Option<Duration>) -> Option<siginfo_t> {
    let timeout = timeout.map(|timeout| *nix::sys::time::TimeSpec::from_duration(timeout).as_ref());
    // SAFETY: all zeros is a valid `siginfo_t`, and the timeout may be null.
    unsafe {
        let mut information = mem::zeroed();
        let timeout = timeout.as_ref().map_or(ptr::null(), ptr::from_ref);
        (libc::sigtimedwait(set, &mut information, timeout) > 0).then_some(information)
    }
}

/// Ends this process with `signal`, without a core file that would replace the rank's. Returns if `signal` has no effect,
/// as in the first process of a PID namespace.
pub fn raise_fatal_signal(signal: c_int) {
    let _ = process::set_dumpable_behavior(process::DumpableBehavior::NotDumpable);
    // SAFETY: no call installs a handler, and `pthread_sigmask` only reads the set.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::pthread_sigmask(libc::SIG_UNBLOCK, &create_signal_set(Some(signal)), ptr::null_mut());
        libc::raise(signal);
    }
}

fn is_signal_pending(signal: c_int) -> bool {
    // SAFETY: all zeros is a valid set, which `sigpending` writes and `sigismember` reads.
    unsafe {
        let mut set = mem::zeroed();
        libc::sigpending(&mut set) == 0 && libc::sigismember(&set, signal) == 1
    }
}

/// The recipients of a signal among the supervisor and its descendants. Each scope includes the preceding ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Supervisor,
    Group,
    Session,
    All,
}

impl Scope {
    /// Returns whether the scope includes the supervisor's descendant `pid`.
    pub fn contains_process(self, pid: nix::unistd::Pid) -> bool {
        // A group or session of an outer PID namespace has the id 0, which the functions of rustix do not permit.
        match self {
            Self::Supervisor => false,
            Self::Group => getpgid(Some(pid)) == getpgid(None),
            Self::Session => getsid(Some(pid)) == getsid(None),
            Self::All => true,
        }
    }
}

/// A signal that the supervisor has received.
#[derive(Clone, Copy)]
pub struct Delivery {
    pub signal: c_int,
    pub scope: Scope,
}

/// How the supervisor has ended before a signal observer.
pub struct SupervisorEnd {
    /// Whether it has ended without `detach_observer`.
    pub is_kill: bool,
    /// Whether it has had a signal for the ranks before that.
    pub has_signal: bool,
}

/// The signals whose recipients are not known yet.
#[derive(Default)]
pub struct SignalQueue {
    /// Each signal with its time of arrival, oldest first.
    signals: VecDeque<(Instant, c_int)>,
    /// Each signal observer with the narrowest scope that includes it, the widest first.
    signal_observers: Vec<(Scope, SignalObserver)>,
}

impl SignalQueue {
    /// Call this with every signal blocked, before any thread starts, and after the ranks have started: a signal observer must not
    /// get a signal that they miss. The first signal observer outlives a SIGKILL for the session, or an exit after
    /// `detach_observer`, and then calls `handle_end`.
    pub fn start_signal_observers(&mut self, handle_end: &dyn Fn(SupervisorEnd)) -> io::Result<()> {
        for (scope, handle_end) in [(Scope::All, handle_end), (Scope::Session, &|_| ()), (Scope::Group, &|_| ())] {
            self.signal_observers.push((scope, SignalObserver::start_process(scope, handle_end)?));
        }
        Ok(())
    }

    /// Lets the first signal observer outlive this process, and ends the others.
    pub fn detach_observer(&mut self) {
        if let Some((_, mut signal_observer)) = self.signal_observers.drain(..).next()
            && signal_observer.socket.write_all(&[DETACH_QUERY]).is_ok()
        {
            mem::forget(signal_observer);
        }
    }

    pub fn add_signal(&mut self, signal: c_int) {
        // The kernel does the same, also in the signal observer. A late stop signal would never be undone.
        if signal == SIGCONT {
            self.signals.retain(|(_, queued)| !STOP_SIGNALS.contains(queued));
        }
        self.signals.push_back((Instant::now(), signal));
    }

    /// Returns the time until `take_delivery` has a result.
    pub fn compute_timeout(&self) -> Option<Duration> {
        self.signals.front().map(|(arrival_time, _)| FORWARD_DELAY.saturating_sub(arrival_time.elapsed()))
    }

    pub fn take_delivery(&mut self) -> Option<Delivery> {
        let (arrival_time, signal) = self.signals.pop_front_if(|(time, _)| time.elapsed() >= FORWARD_DELAY)?;
        // Without a signal observer every signal is forwarded: twice is better than never.
        let mut widest_scope = None;
        for (scope, signal_observer) in &mut self.signal_observers {
            widest_scope = signal_observer.confirm_signal(signal, arrival_time).then(|| widest_scope.unwrap_or(*scope));
        }
        // This process may have been stopped and continued since `add_signal`. The signal observer has then lost `signal`.
        if STOP_SIGNALS.contains(&signal) && is_signal_pending(SIGCONT) {
            return None;
        }
        Some(Delivery { signal, scope: widest_scope.unwrap_or(Scope::Supervisor) })
    }
}

struct SignalObserver {
    pid: Pid,
    socket: UnixStream,
    /// When it last had each signal. Several instances of a signal are pending as one.
    confirmation_times: HashMap<c_int, Instant>,
}

impl SignalObserver {
    fn start_process(scope: Scope, handle_end: &dyn Fn(SupervisorEnd)) -> io::Result<Self> {
        let supervisor_pid = process::getpid();
        let (socket, child_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(ANSWER_TIMEOUT))?;
        let name_length = env::args_os().next().map_or(0, |name| name.len());
        // SAFETY: the process has one thread, so the child inherits no held lock. It does not return.
        match unsafe { libc::fork() } {
            -1 => Err(io::Error::last_os_error()),
            0 => {
                drop(socket);
                // This signal also wakes a signal observer that has been stopped.
                let _ = process::set_parent_process_death_signal(Some(Signal::CONT));
                let _ = match scope {
                    Scope::Supervisor | Scope::Group => Ok(()),
                    Scope::Session => process::setpgid(None, None),
                    Scope::All => process::setsid().map(drop),
                };
                rename_process(name_length);
                // Until now, a sender could select this process by the supervisor's name.
                while take_signal(&create_signal_set(None), Some(Duration::ZERO)).is_some() {}
                let end = answer_queries(child_socket);
                while process::getppid() == Some(supervisor_pid) {
                    take_signal(&create_signal_set(Some(SIGCONT)), None);
                }
                let _ = panic::catch_unwind(AssertUnwindSafe(|| handle_end(end)));
                // SAFETY: `_exit` runs none of the parent's destructors.
                unsafe { libc::_exit(0) }
            }
            pid => {
                let pid = Pid::from_raw(pid).expect("a process id is positive");
                let mut signal_observer = Self { pid, socket, confirmation_times: HashMap::new() };
                // Any answer shows that it has its own name, group and session.
                signal_observer.take_pending(libc::SIGKILL);
                Ok(signal_observer)
            }
        }
    }

    /// Returns whether the signal observer has received the `signal` that reached the supervisor at `arrival_time`.
    fn confirm_signal(&mut self, signal: c_int, arrival_time: Instant) -> bool {
        if self.take_pending(signal) {
            self.confirmation_times.insert(signal, Instant::now());
        }
        self.confirmation_times.get(&signal).is_some_and(|time| arrival_time < *time + FORWARD_DELAY)
    }

    /// Returns whether the signal observer has received `signal` since the last such call. After a missing answer, it returns `false`.
    fn take_pending(&mut self, signal: c_int) -> bool {
        let mut message = [signal as u8];
        let result = self.socket.write_all(&message).and_then(|()| self.socket.read_exact(&mut message));
        if result.is_err() {
            let _ = self.socket.shutdown(Shutdown::Both);
        }
        result.is_ok() && message != [0]
    }
}

impl Drop for SignalObserver {
    fn drop(&mut self) {
        let _ = process::kill_process(self.pid, Signal::KILL);
        let _ = process::waitpid(Some(self.pid), WaitOptions::empty());
    }
}

fn answer_queries(mut socket: UnixStream) -> SupervisorEnd {
    let (mut query, mut has_signal) = ([0], false);
    while socket.read_exact(&mut query).is_ok() {
        if query == [DETACH_QUERY] {
            return SupervisorEnd { is_kill: false, has_signal: true };
        }
        has_signal |= c_int::from(query[0]) != libc::SIGKILL;
        let set = create_signal_set(Some(query[0].into()));
        let pending_count = std::iter::from_fn(|| take_signal(&set, Some(Duration::ZERO))).count();
        if socket.write_all(&[u8::from(pending_count > 0)]).is_err() {
            break;
        }
    }
    SupervisorEnd { is_kill: true, has_signal }
}

/// A sender that selects the supervisor by its name must miss the signal observer, as it misses the ranks. `name_length` is
/// the length of the first argument.
fn rename_process(name_length: usize) {
    const NAME: &std::ffi::CStr = c"signal_observer";
    unsafe extern "C" {
        static program_invocation_name: *mut c_char;
    }
    // SAFETY: `program_invocation_name` is the first argument, which is writable, and which this process no longer reads.
    unsafe {
        libc::prctl(libc::PR_SET_NAME, NAME.as_ptr());
        program_invocation_name.write_bytes(b' ', name_length);
        program_invocation_name.copy_from(NAME.as_ptr(), NAME.count_bytes().min(name_length));
    }
}
