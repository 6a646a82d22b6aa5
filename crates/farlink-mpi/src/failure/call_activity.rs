//! Records the calls that can wait in the rank's [tracker](farlink_runtime::calls), and interprets them for its samples.
//!
//! `functions.txt` names the tracker function of each. That takes the exported function, some of the call's arguments,
//! which must be valid for it, and the body. In any other call, a thread counts as active.
#![allow(unsafe_code, clippy::missing_safety_doc)]

use std::cell::Cell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use farlink_proto::Time;
use farlink_runtime::calls::{
    CallArguments, CommunicatorId, Function, NativeCollective, Peer, Tag, ThreadRecord, WaitTarget,
};

use super::collective_log::{self, CollectiveId};
use super::signal_handlers::has_unwrapped_handler;
use super::{transfer_time, wait_timer};
use crate::abi::{Comm, Op, Slot, get_abi};
use crate::objects::communicator::inspect_communicator;
use crate::objects::operator::kernel::is_predefined;
use crate::state::session::{find_session, get_session};
use farlink_runtime::deferral::defer_signals;

/// A window's handle has the representation of a communicator's, and another value.
type Window = Comm;

/// The `peer` of a call that has none. Its `tag` then has the bits below.
const NO_PEER: u32 = 1 << 31;
const HAS_COMMUNICATOR_BIT: u32 = 1;
const IS_COLLECTIVE_BIT: u32 = 2;
const MAY_WORK_BIT: u32 = 4;

pub(super) const FINALIZE_NAME: &str = "MPI_Finalize";
/// A thread that waits for a lock is parked too, but not for this long.
pub const MIN_PARKED_TIME: Duration = Duration::from_secs(1);

/// Whether any call may run a function of the program, access a file, or wait for a process outside the job.
static HAS_OTHER_WORK: AtomicBool = AtomicBool::new(false);
static LEADER_WAIT_COUNT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    /// It is quicker to reach than the tracker's own table.
    static RECORD: Cell<Option<&'static ThreadRecord>> = const { Cell::new(None) };
}

#[inline(always)]
fn find_record() -> Option<&'static ThreadRecord> {
    RECORD.get().or_else(assign_record)
}

#[cold]
fn assign_record() -> Option<&'static ThreadRecord> {
    RECORD.set(Some(find_session()?.endpoint.get_call_tracker().get_thread_record()));
    RECORD.get()
}

/// See [`ThreadRecord::record_wait_start`].
pub fn record_wait_start(time: Time) {
    find_record().inspect(|record| record.record_wait_start(time));
}

/// See [`ThreadRecord::count_call`].
#[inline(always)]
pub fn count_call(function: Option<&'static Function>) {
    find_record().inspect(|record| record.count_call(function));
}

/// Runs `handler`, a function of the program that interrupts a call. This is async-signal-safe.
pub fn suspend_call<T>(handler: impl FnOnce() -> T) -> T {
    match find_session() {
        Some(session) => session.endpoint.get_call_tracker().suspend_call(handler),
        None => handler(),
    }
}

/// Returns whether another thread may still send to this rank, while the calling one is in a blocking call.
pub fn may_other_thread_send() -> bool {
    get_session().has_concurrent_calls && {
        let activity = get_session().endpoint.get_call_tracker().sample_activity();
        activity.waits.len() != 1 || activity.unchanged_time.is_none_or(|time| time < MIN_PARKED_TIME)
    }
}

pub fn record_other_work() {
    HAS_OTHER_WORK.store(true, Relaxed);
}

#[inline(always)]
fn track_call<T>(function: &'static Function, comm: Comm, peer: u32, tag: u32, body: impl FnOnce() -> T) -> T {
    wait_timer::record_progress();
    let result = match find_record() {
        Some(record) => record.track_call(function, CallArguments { communicator: comm.0 as u64, peer, tag }, body),
        None => body(),
    };
    wait_timer::record_progress();
    result
}

#[inline]
fn run_collective(function: &'static Function, comm: usize, bits: u32, body: impl FnOnce() -> i32) -> i32 {
    let comm = Comm::from_word(comm);
    collective_log::enter_collective(collective_log::find_group_id(comm), function.name, comm);
    track_call(function, comm, NO_PEER, bits | HAS_COMMUNICATOR_BIT | IS_COLLECTIVE_BIT, body)
}

/// Runs the part of `MPI_Finalize` that follows the program's callbacks, which MPICH runs inside its native call.
pub fn track_finalize<T>(wait: impl FnOnce() -> T) -> T {
    fn describe_wait(_: CallArguments) -> WaitTarget {
        WaitTarget { max_transfer_time: transfer_time::get_max_transfer_time(), ..WaitTarget::default() }
    }
    static FINALIZE: Function = Function { name: FINALIZE_NAME, index: 0, describe_wait };
    super::checkpoint_deadline::record_finalize();
    track_call(&FINALIZE, Comm(0), NO_PEER, 0, || defer_signals(wait))
}

/// Runs the part of `MPI_Intercomm_create` before the local leader has announced the remote group.
pub fn track_leader_wait<T>(wait: impl FnOnce() -> T) -> T {
    LEADER_WAIT_COUNT.fetch_add(1, Relaxed);
    let result = wait();
    LEADER_WAIT_COUNT.fetch_sub(1, Relaxed);
    result
}

pub fn is_waiting_for_leader() -> bool {
    LEADER_WAIT_COUNT.load(Relaxed) > 0
}

#[inline(always)]
pub fn track_message(
    function: &'static Function,
    peer: usize,
    tag: usize,
    comm: usize,
    body: impl FnOnce() -> i32,
) -> i32 {
    track_call(function, Comm::from_word(comm), peer as u32, tag as u32, body)
}

#[inline(always)]
pub fn track_completion(function: &'static Function, body: impl FnOnce() -> i32) -> i32 {
    transfer_time::record_request_wait();
    track_call(function, Comm(0), NO_PEER, 0, body)
}

#[inline(always)]
pub fn track_poll(_: &Function, body: impl FnOnce() -> i32) -> i32 {
    wait_timer::record_poll();
    body()
}

/// Serves the native calls whose peers and transfer times are unknown. Only `checkpoint_timeout` limits them.
pub fn track_native_wait<T>(function: &'static Function, body: impl FnOnce() -> T) -> T {
    track_call(function, Comm(0), NO_PEER, MAY_WORK_BIT, body)
}

/// Serves the calls that start an operation, and those that count as work however long they take, such as a file's write.
#[inline(always)]
pub fn track_start(_: &Function, body: impl FnOnce() -> i32) -> i32 {
    wait_timer::record_progress();
    body()
}

#[inline]
pub fn track_collective(function: &'static Function, comm: usize, body: impl FnOnce() -> i32) -> i32 {
    run_collective(function, comm, 0, body)
}

#[inline]
pub fn track_reduction(function: &'static Function, op: usize, comm: usize, body: impl FnOnce() -> i32) -> i32 {
    run_collective(function, comm, if is_predefined(Op::from_word(op)) { 0 } else { MAY_WORK_BIT }, body)
}

pub fn track_file_opening(function: &'static Function, comm: usize, body: impl FnOnce() -> i32) -> i32 {
    run_collective(function, comm, MAY_WORK_BIT, body)
}

/// `build.rs` also passes the errors of this and the next kind to the [deadline](super::checkpoint_deadline).
pub unsafe fn track_constructor(
    function: &'static Function,
    comm: usize,
    child_pointer: usize,
    body: impl FnOnce() -> i32,
) -> i32 {
    let code = run_collective(function, comm, 0, body);
    // SAFETY: guaranteed by the caller.
    let child = (code == 0).then(|| unsafe { Slot::<Comm>::new(child_pointer) }.read().ok()).flatten();
    collective_log::record_creation(Comm::from_word(comm), child);
    code
}

/// Serves the constructors whose participants are not the members of `comm`.
pub fn track_group_constructor(function: &'static Function, comm: usize, body: impl FnOnce() -> i32) -> i32 {
    track_call(function, Comm::from_word(comm), NO_PEER, HAS_COMMUNICATOR_BIT, body)
}

pub unsafe fn track_communicator_free(_: &Function, comm_pointer: usize, body: impl FnOnce() -> i32) -> i32 {
    // SAFETY: guaranteed by the caller.
    let comm = unsafe { Slot::<Comm>::new(comm_pointer) }.read().ok();
    comm.into_iter().for_each(collective_log::remove_lineage);
    let code = body();
    // A delete callback may have used the communicator.
    comm.into_iter().for_each(collective_log::remove_handle);
    code
}

static DISCONNECT: Function = Function { name: "MPI_Comm_disconnect", index: 0, describe_wait };

/// Runs the part of `MPI_Comm_disconnect` that waits for operations and members, before any delete callback.
pub fn track_disconnect<T>(comm: Comm, wait: impl FnOnce() -> T) -> T {
    track_call(&DISCONNECT, comm, NO_PEER, HAS_COMMUNICATOR_BIT, wait)
}

/// Runs the native `MPI_Comm_disconnect`.
pub fn track_native_disconnect<T>(body: impl FnOnce() -> T) -> T {
    track_native_wait(&DISCONNECT, body)
}

pub unsafe fn track_window_creation(
    function: &'static Function,
    comm: usize,
    window_pointer: usize,
    body: impl FnOnce() -> i32,
) -> i32 {
    let code = run_collective(function, comm, 0, body);
    // SAFETY: guaranteed by the caller.
    if let (0, Ok(window)) = (code, unsafe { Slot::<Window>::new(window_pointer) }.read()) {
        collective_log::insert_window(window, Comm::from_word(comm));
    }
    code
}

pub fn track_window_collective(function: &'static Function, window: usize, body: impl FnOnce() -> i32) -> i32 {
    let window = Window::from_word(window);
    let group = collective_log::find_known_group_id(window);
    collective_log::enter_collective(group, function.name, window);
    if group.is_some() { track_call(function, window, NO_PEER, IS_COLLECTIVE_BIT, body) } else { body() }
}

pub unsafe fn track_window_free(function: &'static Function, window_pointer: usize, body: impl FnOnce() -> i32) -> i32 {
    // SAFETY: guaranteed by the caller.
    let Ok(window) = unsafe { Slot::<Window>::new(window_pointer) }.read() else { return body() };
    let code = track_window_collective(function, window.0, body);
    collective_log::remove_handle(window);
    code
}

/// Serves the calls after which a wait need not be one for the ranks of the job.
pub fn track_other_work(function: &Function, body: impl FnOnce() -> i32) -> i32 {
    record_other_work();
    track_start(function, body)
}

/// A user operation of a non-blocking or persistent reduction runs inside a later call.
pub fn track_reduction_request(function: &Function, op: usize, body: impl FnOnce() -> i32) -> i32 {
    if is_predefined(Op::from_word(op)) { track_start(function, body) } else { track_other_work(function, body) }
}

/// Returns the site-local collective that a call with `arguments` is, if any.
pub(super) fn find_collective(arguments: CallArguments) -> Option<(CollectiveId, NativeCollective)> {
    let is_collective = arguments.peer == NO_PEER && arguments.tag & IS_COLLECTIVE_BIT != 0;
    is_collective.then(|| collective_log::find_last_collective(Comm(arguments.communicator as usize)))?
}

/// It calls nothing in the native library.
pub fn describe_wait(arguments: CallArguments) -> WaitTarget {
    let (abi, CallArguments { communicator: handle, peer, tag }) = (get_abi(), arguments);
    let (has_peer, bits) = if peer == NO_PEER { (false, tag) } else { (true, HAS_COMMUNICATOR_BIT) };
    let (communicator, specific_peer) = inspect_communicator(Comm(handle as usize), |communicator| {
        let world_rank = communicator.get_peers().get_member(peer as usize);
        (CommunicatorId::Context(communicator.context), world_rank.map(Peer::WorldRank))
    })
    .unwrap_or((CommunicatorId::Native(handle), (peer < NO_PEER).then_some(Peer::CommunicatorRank(peer))));
    let peer = if peer as i32 == abi.any_source { Some(Peer::Any) } else { specific_peer };
    WaitTarget {
        communicator: (bits & HAS_COMMUNICATOR_BIT != 0).then_some(communicator),
        peer,
        tag: has_peer.then(|| if tag as i32 == abi.any_tag { Tag::Any } else { Tag::Value(tag.into()) }),
        collective: find_collective(arguments).map(|(_, collective)| collective),
        may_work: bits & MAY_WORK_BIT != 0 || HAS_OTHER_WORK.load(Relaxed) || has_unwrapped_handler(),
        max_transfer_time: transfer_time::get_max_transfer_time(),
    }
}
