//! The work on message bytes that runs outside the engine: copies, checksums and decompression.

use super::RankEngine;
use super::receive::arrival::Arrival;
use super::receive::sink::StoreTask;
use super::resources::SMALL_MESSAGE_LENGTH;
use super::send::outbound::{CopyTask, PlannedFrame};
use crate::{ConnectionId, Frame, Time};

/// The engine itself does the work on a small message, which takes at most about 10 µs.
pub(crate) const MIN_TASK_LENGTH: u64 = SMALL_MESSAGE_LENGTH + 1;

/// Work that owns all that it reads and writes, so that it runs on any thread, without the engine.
///
/// Get it from [`Engine::poll_task`](crate::Engine::poll_task), call [`process_bytes`](Self::process_bytes), and pass it
/// to [`Engine::finish_task`](crate::Engine::finish_task). Tasks may run concurrently, and finish in any order.
pub struct Task(pub(crate) Box<Work>);

pub(crate) enum Work {
    /// Reads and checksums the payload of a frame for a bulk connection.
    Fill(ConnectionId, PlannedFrame),
    /// Copies a message, which completes its send.
    Copy(CopyTask),
    /// Decodes, verifies and stores the chunks of a frame that arrived on a connection at this time.
    Verify(ConnectionId, Time, Arrival),
    /// Moves chunks that arrived before their receive to its buffer.
    Store(StoreTask),
}

impl Task {
    /// Does the work. A further call has no effect.
    pub fn process_bytes(&mut self) {
        while !self.process_step() {}
    }

    /// Does the next part of the work, and returns whether none remains. The part of a copy is one frame's payload.
    pub fn process_step(&mut self) -> bool {
        match &mut *self.0 {
            Work::Fill(_, frame) => frame.fill_payload(),
            Work::Copy(copy) => return copy.copy_next_piece(),
            Work::Verify(_, _, arrival) => arrival.verify_chunks(),
            Work::Store(store) => return store.write_next_piece(),
        }
        true
    }
}

impl From<Work> for Task {
    fn from(work: Work) -> Self {
        Self(Box::new(work))
    }
}

impl RankEngine {
    /// Applies the result of `task`, after running it if the driver has not.
    pub(crate) fn apply_task(&mut self, mut task: Task) {
        task.process_bytes();
        match *task.0 {
            Work::Fill(connection, frame) => {
                self.connections.send_filled_frame(connection, frame.into_frame(&mut self.pairs.resources));
            }
            Work::Copy(copy) => {
                self.pairs.update_pair(copy.get_peer(), |pair, resources| pair.outbound.finish_copy(resources, copy));
            }
            Work::Verify(connection, time, arrival) => {
                self.accept_arrival(time, connection, arrival);
                self.batch_output(time);
            }
            Work::Store(StoreTask { peer, sequence, .. }) => {
                self.pairs.update_pair(peer, |pair, resources| pair.inbound.finish_store(resources, sequence));
            }
        }
    }

    /// Verifies the chunks of a frame at once, or in a task if they are long.
    pub(crate) fn start_verification(&mut self, now: Time, connection: ConnectionId, mut arrival: Arrival) {
        if arrival.get_decoded_length() >= MIN_TASK_LENGTH {
            return self.pairs.resources.tasks.push_back(Work::Verify(connection, now, arrival).into());
        }
        arrival.verify_chunks();
        self.accept_arrival(now, connection, arrival);
    }

    fn accept_arrival(&mut self, arrival_time: Time, connection: ConnectionId, arrival: Arrival) {
        let frame: Frame = arrival.frame.clone();
        let result = self.receiver.accept_chunks(&mut self.pairs, arrival);
        if let Some(Err(error)) = result {
            self.handle_corrupt_frame(arrival_time, connection, (&frame, error));
        }
    }
}
