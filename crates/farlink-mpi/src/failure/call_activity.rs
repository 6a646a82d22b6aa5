//! Tells another thread what the main thread waits for. `functions.txt` names the tracker of each call that can wait.
//!
//! A tracker takes some of the call's arguments, which must be valid for it, and the body of the exported function. In
//! any other call, the main thread counts as active.
#![allow(unsafe_code, clippy::missing_safety_doc)]

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicUsize};

use parking_lot::Mutex;

use super::collective_log::{self, CollectiveId, GroupId};
use crate::abi::{Comm, Op, Slot};
use crate::objects::operator::kernel::is_predefined;
use crate::state::handle_table::HandleTable;

/// A call that only other ranks can end.
#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    /// A send, receive or probe, or a wait for requests that only move messages.
    Message,
    /// A site-local collective. It may work for any time once all members have entered it.
    Collective(CollectiveId),
    /// `MPI_Intercomm_create`, before the local leader has announced the remote group.
    Leader,
    /// `MPI_Finalize`, after the program's callbacks.
    Finalize,
}

const ACTIVE: u8 = 0;
const IN_MESSAGE_WAIT: u8 = 1;
const IN_COLLECTIVE: u8 = 2;
const IN_FINALIZE: u8 = 3;
const IN_LEADER_WAIT: u8 = 4;
/// Marks a state that has not been stored again since the last sample.
const SAMPLED_BIT: u8 = 8;

/// A window's handle has the representation of a communicator's.
type Window = Comm;

static MAIN_THREAD_ID: AtomicUsize = AtomicUsize::new(0);
/// The return of a nested call ends the outer one too, which errs toward an active thread.
static MAIN_THREAD_STATE: AtomicU8 = AtomicU8::new(ACTIVE);
static MAIN_THREAD_COLLECTIVE: Mutex<Option<CollectiveId>> = Mutex::new(None);
/// Whether a point-to-point call or a wait may run a function of the program, access a file, or wait for a process
/// outside the job.
static HAS_OTHER_WORK: AtomicBool = AtomicBool::new(false);
static WINDOW_GROUPS: HandleTable<Window, Option<GroupId>> = HandleTable::new();

#[inline(always)]
fn get_thread_id() -> usize {
    // SAFETY: `pthread_self` has no precondition.
    unsafe { libc::pthread_self() as usize }
}

#[inline(always)]
fn is_main_thread() -> bool {
    get_thread_id() == MAIN_THREAD_ID.load(Relaxed)
}

pub fn record_main_thread() {
    MAIN_THREAD_ID.store(get_thread_id(), Relaxed);
}

pub fn record_other_work() {
    HAS_OTHER_WORK.store(true, Relaxed);
}

#[inline(always)]
fn run_in_state<T>(state: u8, body: impl FnOnce() -> T) -> T {
    let is_main_thread = is_main_thread();
    if is_main_thread {
        MAIN_THREAD_STATE.store(state, Release);
    }
    let result = body();
    if is_main_thread {
        MAIN_THREAD_STATE.store(ACTIVE, Relaxed);
    }
    result
}

#[inline]
fn run_collective(group: Option<GroupId>, body: impl FnOnce() -> i32) -> i32 {
    let Some(id) = group.map(collective_log::enter_collective) else { return body() };
    if is_main_thread() {
        *MAIN_THREAD_COLLECTIVE.lock() = Some(id);
    }
    run_in_state(IN_COLLECTIVE, body)
}

pub fn track_finalize<T>(wait: impl FnOnce() -> T) -> T {
    run_in_state(IN_FINALIZE, wait)
}

/// Runs a part of a call whose tracker is `track_message_wait`.
pub fn track_leader_wait<T>(wait: impl FnOnce() -> T) -> T {
    let result = run_in_state(IN_LEADER_WAIT, wait);
    if is_main_thread() {
        MAIN_THREAD_STATE.store(IN_MESSAGE_WAIT, Release);
    }
    result
}

#[inline(always)]
pub fn track_message_wait(body: impl FnOnce() -> i32) -> i32 {
    run_in_state(IN_MESSAGE_WAIT, body)
}

#[inline]
pub fn track_collective(comm: usize, body: impl FnOnce() -> i32) -> i32 {
    run_collective(collective_log::find_group_id(Comm::from_word(comm)), body)
}

pub unsafe fn track_communicator_free(comm_pointer: usize, body: impl FnOnce() -> i32) -> i32 {
    // SAFETY: guaranteed by the caller.
    let (comm, code) = (unsafe { Slot::<Comm>::new(comm_pointer) }.read(), body());
    // A delete callback may have used the communicator.
    comm.into_iter().for_each(collective_log::remove_communicator);
    code
}

pub unsafe fn track_window_creation(comm: usize, window_pointer: usize, body: impl FnOnce() -> i32) -> i32 {
    let group = collective_log::find_group_id(Comm::from_word(comm));
    let code = run_collective(group, body);
    // SAFETY: guaranteed by the caller.
    if let (0, Ok(window)) = (code, unsafe { Slot::<Window>::new(window_pointer) }.read()) {
        WINDOW_GROUPS.insert(window, group);
    }
    code
}

pub fn track_window_collective(window: usize, body: impl FnOnce() -> i32) -> i32 {
    run_collective(WINDOW_GROUPS.find_value(Window::from_word(window)).flatten(), body)
}

pub unsafe fn track_window_free(window_pointer: usize, body: impl FnOnce() -> i32) -> i32 {
    // SAFETY: guaranteed by the caller.
    let window = unsafe { Slot::<Window>::new(window_pointer) }.read();
    run_collective(window.ok().and_then(|window| WINDOW_GROUPS.remove(window)?), body)
}

/// Serves the calls after which a wait need not be one for the ranks of the job.
pub fn track_other_work(body: impl FnOnce() -> i32) -> i32 {
    record_other_work();
    body()
}

/// A user operation of a non-blocking or persistent reduction runs inside a later call.
pub fn track_reduction_request(op: usize, body: impl FnOnce() -> i32) -> i32 {
    if is_predefined(Op::from_word(op)) { body() } else { track_other_work(body) }
}

/// Returns the wait that the main thread has stayed in since the previous sample.
pub fn sample_wait() -> Option<Wait> {
    match MAIN_THREAD_STATE.fetch_or(SAMPLED_BIT, Acquire) ^ SAMPLED_BIT {
        IN_MESSAGE_WAIT if !HAS_OTHER_WORK.load(Relaxed) => Some(Wait::Message),
        IN_LEADER_WAIT if !HAS_OTHER_WORK.load(Relaxed) => Some(Wait::Leader),
        IN_COLLECTIVE => MAIN_THREAD_COLLECTIVE.lock().map(Wait::Collective),
        IN_FINALIZE => Some(Wait::Finalize),
        _ => None,
    }
}
