//! A receive from `MPI_ANY_SOURCE`, which is posted both natively and on the wide area.
//!
//! The native library matches by itself. A wide-area match is tentative until the [`arbiter`] has cancelled the
//! native receive, so exactly one path writes to the buffer.

use std::sync::{Arc, Weak};

use farlink_proto::{Claim, Envelope, MatchGate};
use parking_lot::Mutex;

use super::transfer::Receive;
use super::{arbiter, create_pattern};
use crate::abi::Request;
use crate::call::Spanning;
use crate::datatype::Buffer;
use crate::error::Result;
use crate::native::{self, Variable};
use crate::request::{Completion, NativeOperation, Operation};
use crate::session::get_session;

/// The native half of a persistent wildcard receive.
pub struct PersistentReceive(pub Request);

impl PersistentReceive {
    pub fn start_request(&self) -> Result<Request> {
        native::start_request(&mut Variable::new(self.0)).map(|()| self.0)
    }
}

impl Drop for PersistentReceive {
    fn drop(&mut self) {
        // The native library has reported a failure to the error handler.
        let _ = native::free_request(&mut Variable::new(self.0));
    }
}

enum NativeState {
    Posted { operation: NativeOperation, is_withdrawn: bool },
    Finished(Completion),
}

pub(super) struct Gate {
    this: Weak<Gate>,
    context: u64,
    native: Mutex<NativeState>,
    /// The answer for the wide area, and whether it has asked. The progress thread never waits for a native call.
    decision: Mutex<(Claim, bool)>,
}

impl Gate {
    /// Returns the outcome of the native receive, which `withdraw` cancels if it has not matched.
    pub(super) fn poll_native(&self, withdraw: bool) -> Option<Completion> {
        // The holder is another thread that polls, or this thread, inside a callback of the native library.
        let mut state = self.native.try_lock()?;
        let completion = match &mut *state {
            NativeState::Finished(completion) => return Some(completion.clone()),
            NativeState::Posted { operation, is_withdrawn } => {
                if withdraw && !std::mem::replace(is_withdrawn, true) {
                    operation.request_cancellation();
                }
                operation.poll_completion()?
            }
        };
        *state = NativeState::Finished(completion.clone());
        let claim = if completion.status.is_cancelled() { Claim::Granted } else { Claim::Lost };
        let (_, has_asked) = std::mem::replace(&mut *self.decision.lock(), (claim, false));
        if has_asked {
            get_session().endpoint.get_wide_area().resume_matching(self.context);
        }
        Some(completion)
    }
}

impl MatchGate for Gate {
    fn claim_receive(&self, _envelope: &Envelope) -> Claim {
        let (claim, has_asked) = &mut *self.decision.lock();
        if *claim == Claim::Pending && !std::mem::replace(has_asked, true) {
            arbiter::request_decision(self.this.upgrade().expect("the caller holds the gate"));
        }
        *claim
    }
}

pub struct Wildcard {
    gate: Arc<Gate>,
    wide_area: Receive,
    /// The outcome of `wide_area`. An error or a cancellation applies only if the native receive has not matched.
    wide_area_completion: Option<Completion>,
    communicator: Spanning,
    _persistent: Option<Arc<PersistentReceive>>,
}

impl Wildcard {
    pub fn post_receive(
        buffer: Buffer,
        tag: i32,
        communicator: &Spanning,
        persistent: Option<Arc<PersistentReceive>>,
        start_native: impl FnOnce() -> Result<Request>,
    ) -> Result<Box<dyn Operation>> {
        // Programs expect a wildcard receive to get the message that their wildcard probe has just found.
        if communicator.replace_probed_remote(false)
            && let Ok(Some(message)) =
                get_session().endpoint.claim_message(&create_pattern(communicator, None, tag), None)
        {
            return Ok(Box::new(Receive::post_claimed(buffer, &message, communicator)));
        }
        arbiter::start_arbiter();
        let operation = NativeOperation::new(start_native()?, None);
        let gate = Arc::new_cyclic(|this| Gate {
            this: this.clone(),
            context: communicator.context,
            native: Mutex::new(NativeState::Posted { operation, is_withdrawn: false }),
            decision: Mutex::new((Claim::Pending, false)),
        });
        let wide_area = Receive::post_receive(buffer, None, tag, communicator, Some(gate.clone()));
        Ok(Box::new(Self {
            gate,
            wide_area,
            communicator: communicator.clone(),
            wide_area_completion: None,
            _persistent: persistent,
        }))
    }
}

impl Operation for Wildcard {
    fn poll_completion(&mut self) -> Option<Completion> {
        if self.wide_area_completion.is_none() {
            self.wide_area_completion = self.wide_area.poll_completion();
        }
        let Completion { status, result } = self.gate.poll_native(self.wide_area_completion.is_some())?;
        if status.is_cancelled() {
            return self.wide_area_completion.take();
        }
        self.wide_area.request_cancellation();
        Some(Completion { status: status.map_source(|rank| self.communicator.translate_native_rank(rank)), result })
    }

    fn request_cancellation(&mut self) {
        self.wide_area.request_cancellation();
        self.gate.poll_native(true);
    }

    fn has_native_part(&self) -> bool {
        true
    }
}
