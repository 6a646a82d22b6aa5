//! The state that a driver's threads share: the engine, its timer, and one command queue for each worker.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use farlink_config::{Address, Job};
use farlink_proto::{Action, CloseReason, ConnectionId, Engine, Lane, Network, SegmentLimiter, Task, Time};
use mio::unix::SourceFd;
use mio::{Interest, Poll, Token, Waker};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use crate::acceptor::AcceptStatistics;
use crate::assignment::{Assignment, CONTROL_WORKER};
use crate::connection::Connection;
use crate::resolver::{Resolver, get_relay_address};
use crate::write_through::Caller;
use crate::{Credentials, DriverOptions};

pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);
pub(crate) const TIMER_TOKEN: Token = Token(usize::MAX - 1);

/// A worker interrupts a task after this time, because a long copy would stop its heartbeats.
const TASK_SLICE_DURATION: Duration = Duration::from_millis(4);

pub(crate) type Hook<E> = Box<dyn FnMut(&mut E, Time) + Send>;

/// The destination of a dialed connection.
pub(crate) struct Target {
    pub name: Address,
    pub network: Network,
    pub lane: Lane,
    pub protocol: Protocol,
    pub max_segment_size: Option<u32>,
}

#[derive(Clone, Copy)]
pub(crate) enum Protocol {
    Tls,
    Quic,
    Probe,
}

/// A request to the worker that owns a connection.
pub(crate) enum Command {
    Resolve(ConnectionId, Target),
    Connect(ConnectionId, Target, SocketAddr),
    /// With the index of the site.
    ConnectForwarder(ConnectionId, usize, Lane),
    Adopt(ConnectionId, Box<Connection>),
    Classify(ConnectionId, Lane),
    Wake(ConnectionId),
    RestartCongestionControl(ConnectionId),
    SampleTransport(ConnectionId),
    ReleaseOutput(ConnectionId, u64),
    Close(ConnectionId),
    /// Continue a task that this worker has interrupted.
    ResumeTask(Task),
    /// Write what the engine has queued, until this time at the latest, and exit.
    Stop(Instant),
}

#[derive(Default)]
struct Inbox {
    commands: Vec<Command>,
    /// Whether the worker may block without looking at `commands` again.
    is_waiting: bool,
}

/// Everything behind the driver's one lock.
pub(crate) struct State<E> {
    pub engine: SegmentLimiter<E>,
    pub accept_statistics: AcceptStatistics,
    hook: Hook<E>,
    pub assignment: Assignment,
    inboxes: Vec<Inbox>,
    timer_deadline: Option<Time>,
}

impl<E: Engine> State<E> {
    /// Queues `command` for the owner of `connection`, or drops it if the connection is closed.
    pub fn send_command(&mut self, connection: ConnectionId, command: Command) {
        if let Some(worker) = self.assignment.get_owner(connection) {
            self.inboxes[worker].commands.push(command);
        }
    }

    pub fn report_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) {
        if self.assignment.remove_connection(connection) {
            self.engine.handle_closed(now, connection, reason);
        }
    }

    pub fn run_timers(&mut self, now: Time) {
        self.timer_deadline = None;
        self.engine.handle_timeout(now);
    }

    pub fn stop_workers(&mut self, deadline: Instant) {
        self.inboxes.iter_mut().for_each(|inbox| inbox.commands.push(Command::Stop(deadline)));
    }

    fn start_dial(&mut self, connection: ConnectionId, target: Target) {
        self.assignment.assign_worker(connection, target.network, Some(target.lane));
        self.send_command(connection, Command::Resolve(connection, target));
    }

    fn dispatch_action(&mut self, job: &Job, caller: &mut Caller, action: Action) {
        match action {
            Action::Connect { connection, relay, network, lane, uses_udp, has_small_segments } => {
                let protocol = if uses_udp { Protocol::Quic } else { Protocol::Tls };
                let name = get_relay_address(job, relay, network).clone();
                let max_segment_size = has_small_segments.then_some(farlink_proto::SMALL_SEGMENT_SIZE);
                self.start_dial(connection, Target { name, network, lane, protocol, max_segment_size });
            }
            Action::ConnectProbe { connection, relay, network, max_segment_size } => {
                let (name, lane, protocol) =
                    (get_relay_address(job, relay, network).clone(), Lane::Control, Protocol::Probe);
                self.start_dial(connection, Target { name, network, lane, protocol, max_segment_size });
            }
            Action::ConnectForwarder { connection, relay, lane } => {
                self.assignment.assign_worker(connection, Network::Lan, None);
                self.send_command(connection, Command::ConnectForwarder(connection, job.relays[relay].site, lane));
            }
            Action::SuspectPath { .. } | Action::ReportOutage { .. } => {}
            Action::Classify { connection, lane } => self.send_command(connection, Command::Classify(connection, lane)),
            Action::Wake(connection) => {
                let slot = self.assignment.get_slot(connection);
                if !slot.is_some_and(|(lane, slot)| caller.claim_connection(connection, *lane, slot)) {
                    self.send_command(connection, Command::Wake(connection));
                }
            }
            Action::RestartCongestionControl(connection) => {
                self.send_command(connection, Command::RestartCongestionControl(connection))
            }
            Action::SampleTransport(connection) => self.send_command(connection, Command::SampleTransport(connection)),
            Action::ReleaseOutput(connection, length) => {
                self.send_command(connection, Command::ReleaseOutput(connection, length))
            }
            Action::Close(connection) => {
                self.send_command(connection, Command::Close(connection));
                self.assignment.remove_connection(connection);
            }
        }
    }
}

pub(crate) struct Shared<E> {
    pub credentials: Credentials,
    pub resolver: Resolver,
    pub job: Arc<Job>,
    /// Runs after each access, without the lock.
    pub epilogue: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// While it holds, a worker yields its processor after each access.
    pub yield_condition: OnceLock<Box<dyn Fn(Time) -> bool + Send + Sync>>,
    /// Not `parking_lot`'s, whose waiter calls `sched_yield`, and then loses its core for a time slice of another thread.
    state: Mutex<State<E>>,
    wakers: Vec<Waker>,
    /// A `timerfd`, because pacing needs a finer resolution than the milliseconds of `epoll_wait`, and because any
    /// thread can advance it without waking the control worker.
    timer: OwnedFd,
    has_timer_request: AtomicBool,
}

impl<E: Engine> Shared<E> {
    /// `polls` has one element for each worker, and at most 64.
    pub fn new(engine: E, options: &DriverOptions, hook: Hook<E>, polls: &[Poll]) -> io::Result<Self> {
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        polls[CONTROL_WORKER].registry().register(
            &mut SourceFd(&timer.as_raw_fd()),
            TIMER_TOKEN,
            Interest::READABLE,
        )?;
        Ok(Self {
            credentials: options.credentials.clone(),
            resolver: Resolver::default(),
            job: options.job.clone(),
            epilogue: OnceLock::new(),
            yield_condition: OnceLock::new(),
            state: Mutex::new(State {
                engine: SegmentLimiter::new(engine),
                accept_statistics: AcceptStatistics::default(),
                hook,
                assignment: Assignment::default(),
                inboxes: polls.iter().map(|_| Inbox::default()).collect(),
                timer_deadline: None,
            }),
            wakers: polls.iter().map(|poll| Waker::new(poll.registry(), WAKER_TOKEN)).collect::<io::Result<_>>()?,
            timer,
            has_timer_request: AtomicBool::new(false),
        })
    }

    /// Makes the control worker run the timers early. It needs no lock, so it cannot arm `timer`.
    pub fn request_timers(&self) {
        self.has_timer_request.store(true, Ordering::Release);
        self.wakers[CONTROL_WORKER].wake().expect("an eventfd accepts a write");
    }

    /// Returns whether `worker` must run the timers because of `request_timers`.
    pub fn take_timer_request(&self, worker: usize) -> bool {
        worker == CONTROL_WORKER && self.has_timer_request.swap(false, Ordering::Acquire)
    }

    /// Runs `operation` and the hook under the lock, then carries out what the engine requests. The calling thread runs
    /// the tasks that result, without the lock. `worker` is the calling worker, which therefore needs no wake-up.
    pub fn access_state<T>(&self, worker: Option<usize>, operation: impl FnOnce(&mut State<E>, Time) -> T) -> T {
        self.access_as(&mut Caller::new(worker, &[]), operation)
    }

    /// Like `access_state`, for a thread that writes the connections that it claims.
    pub fn access_as<T>(&self, caller: &mut Caller, operation: impl FnOnce(&mut State<E>, Time) -> T) -> T {
        let mut tasks = VecDeque::new();
        let result = self.run_locked(caller, &mut tasks, operation);
        self.run_tasks(caller, tasks);
        result
    }

    /// Runs `tasks` and those that result from them. A worker continues a long one in its next round.
    pub fn run_tasks(&self, caller: &mut Caller, mut tasks: VecDeque<Task>) {
        while let Some(mut task) = tasks.pop_front() {
            let start_time = Instant::now();
            task.seal_payload(crate::sealed::create_payload_cipher);
            let interrupted_worker = loop {
                if task.process_step() {
                    break None;
                }
                if caller.worker.is_some() && start_time.elapsed() >= TASK_SLICE_DURATION {
                    break caller.worker;
                }
            };
            self.run_locked(caller, &mut tasks, |state, _| match interrupted_worker {
                Some(worker) => state.inboxes[worker].commands.push(Command::ResumeTask(task)),
                None => state.engine.finish_task(task),
            });
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State<E>> {
        self.state.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
    }

    fn run_locked<T>(
        &self,
        caller: &mut Caller,
        tasks: &mut VecDeque<Task>,
        operation: impl FnOnce(&mut State<E>, Time) -> T,
    ) -> T {
        let mut guard = self.lock_state();
        let state = &mut *guard;
        // The clock is read under the lock, so that the engine never sees it decrease.
        let now = read_clock();
        let result = operation(state, now);
        (state.hook)(&mut state.engine, now);
        tasks.extend(std::iter::from_fn(|| state.engine.poll_task()));
        while let Some(action) = state.engine.poll_action() {
            state.dispatch_action(&self.job, caller, action);
        }
        if let Some(deadline) = state.engine.poll_timeout()
            && state.timer_deadline.is_none_or(|armed_deadline| deadline < armed_deadline)
        {
            state.timer_deadline = Some(deadline);
            self.arm_timer(deadline);
        }
        let mut wake_mask = 0u64;
        for (index, inbox) in state.inboxes.iter_mut().enumerate() {
            if caller.worker == Some(index) {
                inbox.is_waiting = false;
            } else if !inbox.commands.is_empty() && std::mem::take(&mut inbox.is_waiting) {
                wake_mask |= 1 << index;
            }
        }
        drop(guard);
        self.epilogue.get().inspect(|epilogue| epilogue());
        for (_, waker) in self.wakers.iter().enumerate().filter(|(index, _)| wake_mask & (1 << index) != 0) {
            waker.wake().expect("an eventfd accepts a write");
        }
        if caller.worker.is_some() && self.yield_condition.get().is_some_and(|condition| condition(now)) {
            std::thread::yield_now();
        }
        result
    }

    /// Moves the worker's commands to the empty `commands`. If there are none and the worker `is_idle`, it may block.
    pub fn take_commands(&self, worker: usize, is_idle: bool, commands: &mut Vec<Command>) {
        let inbox = &mut self.lock_state().inboxes[worker];
        std::mem::swap(&mut inbox.commands, commands);
        inbox.is_waiting = is_idle && commands.is_empty();
    }

    /// Arming also resets the expiration count, so the descriptor is never read.
    fn arm_timer(&self, deadline: Time) {
        // A `timerfd` cannot follow the clock of `deadline`, so it gets a delay. A zero value would disarm it.
        let delay = (deadline - read_clock()).max(Duration::from_nanos(1));
        let it_value = delay.try_into().expect("64-bit nanoseconds fit a timespec");
        let setting = Itimerspec { it_value, it_interval: Timespec::default() };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting).expect("the setting is valid");
    }
}

/// Returns the time that a driver passes to its engine: `CLOCK_MONOTONIC_RAW`, which all processes of a host share.
///
/// NTP slews `CLOCK_MONOTONIC`, chrony by up to 8.3%. The other site would take that for a growing queue.
pub fn read_clock() -> Time {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::MonotonicRaw);
    Time(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}
