//! The payload of a send that may have to outlive the program's buffer.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Wake, Waker};

use farlink_proto::SendBuffer;
use farlink_runtime::Request;
use parking_lot::{RwLock, RwLockWriteGuard};

use crate::objects::copy_budget::{Charge, CopyBudget, PROCESS_BUDGET};
use crate::objects::datatype::Buffer;

/// The charge for each buffered message. It is below every library's `MPI_BSEND_OVERHEAD`.
const MESSAGE_OVERHEAD: u64 = 64;

struct State {
    buffer: Buffer,
    /// Except for samples, the endpoint has read no byte from this offset on, so the message cannot have been received
    /// before it does.
    read_end: AtomicU64,
    /// The first bytes of the message, which are never again read from `buffer`. It covers `read_end`.
    copy: Option<Vec<u8>>,
    _charge: Option<Charge>,
    /// Whether the native channel reads `buffer` itself, once that is decided.
    is_lent: OnceLock<bool>,
}

fn extend_copy(copy: &mut Vec<u8>, buffer: &Buffer, end: u64) {
    let start = copy.len();
    if end as usize > start {
        copy.resize(end as usize, 0);
        buffer.read_range(start as u64, &mut copy[start..]);
    }
}

/// A send buffer that the operation shares with the endpoint.
#[derive(Clone)]
pub struct Source {
    state: Arc<RwLock<State>>,
    length: u64,
    is_buffered: bool,
}

/// Frees the copy when the send completes, because nothing polls a freed request then.
impl Wake for Source {
    fn wake(self: Arc<Self>) {
        self.state.write().copy = None;
    }
}

impl Source {
    /// `copy` replaces the whole of `buffer`.
    pub fn new(buffer: Buffer, copy: Option<Vec<u8>>, is_buffered: bool) -> Self {
        let length = buffer.get_size();
        let state = Arc::new(RwLock::new(State {
            buffer,
            read_end: AtomicU64::new(0),
            copy,
            _charge: None,
            is_lent: OnceLock::new(),
        }));
        Self { state, length, is_buffered }
    }

    /// Reads each byte of the buffer at most once more, and none after the message may have been received. The
    /// program of a freed request may reuse the buffer then, although a lost acknowledgment still causes a resend.
    ///
    /// With `is_reusable_at_once`, the whole message is copied. A buffered send needs that, because a flush or detach also
    /// permits the reuse.
    pub fn detach_source(&self, request: &Request, is_reusable_at_once: bool) {
        self.create_copy(if is_reusable_at_once { self.get_length() } else { 0 });
        request.set_waker(Waker::from(Arc::new(self.clone())));
    }

    /// Keeps the buffer from the native channel. Returns false if that reads it already, so that no copy can replace it.
    pub fn refuse_lending(&self) -> bool {
        !*self.state.read().is_lent.get_or_init(|| false)
    }

    /// Copies the whole message if it fits an attached buffer, and returns whether it did.
    pub fn try_copy(&self, communicator_budget: &Arc<CopyBudget>) -> bool {
        let mut state = self.state.write();
        let size = state.buffer.get_size();
        let charge =
            [communicator_budget, &PROCESS_BUDGET].iter().find_map(|budget| budget.try_charge(size + MESSAGE_OVERHEAD));
        let Some(charge) = charge else { return false };
        state._charge = Some(charge);
        drop(state);
        self.create_copy(size);
        true
    }

    /// Lets `read` access the program's buffer below `end`, unless the message has a copy. Several threads may do so at once.
    fn read_buffer<T>(&self, end: u64, read: impl FnOnce(&Buffer) -> T) -> Option<T> {
        let state = self.state.read();
        state.read_end.fetch_max(end, Relaxed);
        state.copy.is_none().then(|| read(&state.buffer))
    }

    /// Copies the message up to `min_end` and `read_end`, unless it has a copy.
    fn create_copy(&self, min_end: u64) {
        let mut state = self.state.write();
        if state.copy.is_some() {
            return;
        }
        let buffer = state.buffer.clone();
        let mut copy = Vec::with_capacity(buffer.get_size() as usize);
        while let end = state.read_end.load(Relaxed).max(min_end)
            && end > copy.len() as u64
        {
            // Packing can take seconds. A progress thread that waited for the lock in `read_range` would send no heartbeat.
            RwLockWriteGuard::unlocked(&mut state, || extend_copy(&mut copy, &buffer, end));
        }
        state.copy = Some(copy);
    }
}

impl SendBuffer for Source {
    fn get_length(&self) -> u64 {
        self.length
    }

    fn read_range(&self, offset: u64, destination: &mut [u8]) {
        let end = offset + destination.len() as u64;
        if self.read_buffer(end, |buffer| buffer.read_range(offset, destination)).is_some() {
            return;
        }
        let State { buffer, copy, .. } = &mut *self.state.write();
        let copy = copy.as_mut().expect("the copy remains until the send completes");
        extend_copy(copy, buffer, end);
        destination.copy_from_slice(&copy[offset as usize..end as usize]);
    }

    fn visit_range(&self, range: Range<u64>, visit: &mut dyn FnMut(&[u8])) -> bool {
        self.read_buffer(range.end, |buffer| buffer.visit_range(range, visit)) == Some(true)
    }

    fn can_lend_memory(&self) -> bool {
        let state = self.state.read();
        !self.is_buffered && state.copy.is_none() && state.buffer.can_lend_memory()
    }

    fn lend_memory(&self) -> Option<usize> {
        let state = self.state.read();
        state.buffer.lend_memory().filter(|_| *state.is_lent.get_or_init(|| state.copy.is_none()))
    }

    fn is_buffered(&self) -> bool {
        self.is_buffered
    }

    /// Leaves `read_end` unchanged unless the message has a copy, because the receiver gets no byte of a sample.
    fn read_sample(&self, offset: u64, destination: &mut [u8]) {
        if let State { buffer, copy: None, .. } = &*self.state.read() {
            return buffer.read_range(offset, destination);
        }
        self.read_range(offset, destination);
    }
}
