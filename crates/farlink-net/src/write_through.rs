//! Writes by the thread that made the engine queue a frame. That saves the wake-up of the connection's owner, and the
//! frame is still in the cache of that thread's core.

use std::collections::VecDeque;
use std::sync::Arc;

use farlink_proto::{ConnectionId, Engine, Frame, Lane, Time};

use crate::connection::Connection;
use crate::shared::{Command, Shared};
use crate::slot::Slot;
use crate::stream::Scratch;

/// Frames are collected into one write until they reach this size.
const WRITE_BATCH_SIZE: usize = 64 << 10;
/// One event makes a thread write to this many connections, which covers a frame and the grant or the acknowledgment that
/// follows it. A larger burst goes to the owners, which work in parallel.
const MAX_CLAIM_COUNT: usize = 3;
/// It writes this many batches to each. The poll after the first tells the engine that the connection is idle again.
const MAX_BATCH_COUNT: usize = 2;

/// A thread that accesses the engine, and the woken connections that it has claimed for itself.
pub(crate) struct Caller {
    pub worker: Option<usize>,
    lanes: &'static [Lane],
    remaining_claim_count: usize,
    claims: VecDeque<(ConnectionId, Arc<Slot>)>,
    /// The payload that it has written to them.
    written_size: usize,
}

impl Caller {
    /// The thread claims connections of `lanes`. If there are any, it must call `write_claimed_connections`.
    pub fn new(worker: Option<usize>, lanes: &'static [Lane]) -> Self {
        Self { worker, lanes, remaining_claim_count: MAX_CLAIM_COUNT, claims: VecDeque::new(), written_size: 0 }
    }

    /// Returns whether this thread takes over the `Action::Wake` of the connection.
    pub fn claim_connection(&mut self, id: ConnectionId, lane: Lane, slot: &Arc<Slot>) -> bool {
        let is_claimed = self.remaining_claim_count > 0 && self.lanes.contains(&lane);
        if is_claimed {
            self.remaining_claim_count -= 1;
            self.claims.push_back((id, slot.clone()));
        }
        is_claimed
    }

    /// What is left to do on a connection goes to its owner. Returns the bytes of payload that were written.
    pub fn write_claimed_connections<E: Engine>(mut self, shared: &Shared<E>, scratch: &mut Scratch) -> usize {
        while let Some((id, slot)) = self.claims.pop_front() {
            if slot.borrow_connection(|connection| self.write_connection(shared, scratch, id, connection)) {
                shared.access_state(self.worker, |state, _| state.send_command(id, Command::Wake(id)));
            }
        }
        self.written_size
    }

    fn write_connection<E: Engine>(
        &mut self,
        shared: &Shared<E>,
        scratch: &mut Scratch,
        id: ConnectionId,
        connection: &mut Connection,
    ) {
        connection.may_have_frame = true;
        for _ in 0..MAX_BATCH_COUNT {
            if !connection.can_send_frame() {
                return;
            }
            let mut frames = Vec::new();
            connection.may_have_frame =
                shared.access_as(self, |state, now| collect_frames(&mut state.engine, now, id, &mut frames));
            self.written_size += frames.iter().map(Frame::get_payload_length).sum::<usize>();
            let result = connection.write_frames(scratch, frames);
            connection.error = result.and_then(|()| connection.transport.flush_records(scratch)).err();
        }
    }
}

/// Collects the frames of one write, and returns whether the engine may have more.
pub(crate) fn collect_frames(engine: &mut impl Engine, now: Time, id: ConnectionId, frames: &mut Vec<Frame>) -> bool {
    let mut batch_size = 0;
    while batch_size < WRITE_BATCH_SIZE {
        let Some(frame) = engine.poll_frame(now, id) else { return false };
        // A write has at most one sealed payload.
        batch_size = match frame.needs_seal() {
            false => batch_size + frame.get_length(),
            true => WRITE_BATCH_SIZE - usize::from(frame.has_trailer()),
        };
        frames.push(frame);
    }
    true
}
