//! A wildcard receive that is posted on both paths. The first path to claim it completes it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::mpsc::Sender;

use farlink_proto::{Claim, Envelope, Error, MatchGate, ReceiveBuffer, ReceiveRequest};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::request::{Path, Request};

const NO_OWNER: u8 = u8::MAX;
const BOTH_PATHS: u8 = 0b11;

struct Wildcard {
    request: Request,
    /// The [`Path`] that completes the request, or `NO_OWNER`.
    owner: AtomicU8,
    /// A bit for each [`Path`] whose possible senders have all finalized.
    exhausted_paths: AtomicU8,
    capacity: u64,
    /// Only the owner locks it, so the paths never wait for each other.
    buffer: Mutex<Option<Box<dyn ReceiveBuffer>>>,
    /// Receives the request once it has an owner, so that the endpoint removes it from the other path.
    decided_requests: Sender<Request>,
}

/// One path's view of a wildcard receive: its gate, its buffer and its completion target.
#[derive(Clone)]
pub struct Branch {
    wildcard: Arc<Wildcard>,
    path: Path,
}

/// Returns the receives to post on the two `paths` for `request`.
pub fn split_receive(
    receive: ReceiveRequest,
    request: &Request,
    paths: [Path; 2],
    decided_requests: Sender<Request>,
) -> [(ReceiveRequest, Branch); 2] {
    let wildcard = Arc::new(Wildcard {
        request: request.clone(),
        owner: AtomicU8::new(NO_OWNER),
        exhausted_paths: AtomicU8::new(0),
        capacity: receive.buffer.get_capacity(),
        buffer: Mutex::new(Some(receive.buffer)),
        decided_requests,
    });
    paths.map(|path| {
        let branch = Branch { wildcard: wildcard.clone(), path };
        let branch_receive = ReceiveRequest {
            pattern: receive.pattern,
            group: receive.group.clone(),
            gate: Some(Arc::new(branch.clone())),
            buffer: Box::new(branch.clone()),
        };
        (branch_receive, branch)
    })
}

impl Branch {
    /// Returns whether either path has claimed the receive.
    pub fn is_decided(&self) -> bool {
        self.wildcard.owner.load(Ordering::Acquire) != NO_OWNER
    }

    fn acquire_ownership(&self) -> bool {
        match self.wildcard.owner.compare_exchange(NO_OWNER, self.path as u8, Ordering::AcqRel, Ordering::Acquire) {
            Ok(_) => {
                // An error means that the endpoint is being dropped, which removes every receive.
                self.wildcard.decided_requests.send(self.wildcard.request.clone()).ok();
                true
            }
            Err(owner) => owner == self.path as u8,
        }
    }

    fn lock_buffer(&self) -> MappedMutexGuard<'_, Box<dyn ReceiveBuffer>> {
        MutexGuard::map(self.wildcard.buffer.lock(), |buffer| buffer.as_mut().expect("the receive is incomplete"))
    }
}

impl MatchGate for Branch {
    fn claim_receive(&self, _envelope: &Envelope) -> Claim {
        if self.acquire_ownership() { Claim::Granted } else { Claim::Lost }
    }

    fn report_exhausted(&self) -> bool {
        let bit = 1 << self.path as u8;
        if self.wildcard.exhausted_paths.fetch_or(bit, Ordering::AcqRel) | bit == BOTH_PATHS {
            self.wildcard.request.set_exhausted();
        }
        // The rank may still send to itself.
        false
    }
}

impl ReceiveBuffer for Branch {
    fn get_capacity(&self) -> u64 {
        self.wildcard.capacity
    }

    fn begin_message(&mut self, envelope: &Envelope) {
        self.lock_buffer().begin_message(envelope);
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        self.lock_buffer().write_range(offset, source);
    }

    fn find_memory(&self, length: u64) -> Option<usize> {
        self.lock_buffer().find_memory(length)
    }
}

/// Where a path reports the outcome of a receive.
pub enum Target {
    /// A receive that only this path holds.
    Request(Request),
    /// This path's part of a receive that both paths hold.
    Wildcard(Branch),
}

impl Target {
    /// Returns the request that the application waits for.
    #[inline]
    pub fn get_request(&self) -> &Request {
        match self {
            Target::Request(request) => request,
            Target::Wildcard(branch) => &branch.wildcard.request,
        }
    }

    /// Completes the request, unless the other path owns it.
    #[inline]
    pub fn complete_receive(self, result: Result<Envelope, Error>, buffer: Box<dyn ReceiveBuffer>) {
        match self {
            Target::Request(request) => request.set_completion(result, buffer),
            Target::Wildcard(branch) => {
                if branch.acquire_ownership() {
                    let buffer = branch.wildcard.buffer.lock().take().expect("a path completes a receive once");
                    branch.wildcard.request.set_completion(result, buffer);
                }
            }
        }
    }
}
