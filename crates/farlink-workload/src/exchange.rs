//! One rank's operations in one exchange.

use std::time::Duration;

use farlink::{Communicator, Completion, RequestSet, Session};
use farlink_scenario::Outcome;
use farlink_scenario::workload::{Message, MessageKind};
use parking_lot::Mutex;

use crate::clock::Clock;
use crate::failure::describe_failure;
use crate::recorder::Recorder;

/// How often a rank with pending bulk operations reads its resent bytes and buffer use, for the timeline.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Exchange<'a> {
    pub session: &'a Session,
    pub world: Communicator,
    pub recorder: &'a Mutex<Recorder>,
    pub messages: &'a [Message],
    pub compute_time: Duration,
    pub clock: Clock,
    pub index: u32,
    pub start: Duration,
}

impl Exchange<'_> {
    /// Runs every operation, and returns the count of successful bulk operations and when the last was observed.
    ///
    /// Small messages have their own thread, so they keep their schedule whatever the bulk operations do. A failed
    /// operation stops nothing, so site-local messages continue after a wide-area error.
    pub(crate) fn run_operations(&self) -> (u64, Duration) {
        std::thread::scope(|scope| {
            scope.spawn(|| self.run_class(false));
            self.run_class(true)
        })
    }

    fn is_send(&self, slot: usize) -> bool {
        self.messages[slot].source == self.world.get_rank()
    }

    fn get_post_time(&self, slot: usize) -> Duration {
        let message = &self.messages[slot];
        self.start + if self.is_send(slot) { message.send_offset } else { message.receive_offset }
    }

    fn describe_failure(&self, error: &farlink::Error, slot: usize) -> Outcome {
        let peer = if self.is_send(slot) { self.messages[slot].destination } else { self.messages[slot].source };
        describe_failure(error, self.session.get_job(), self.world.get_rank(), Some(peer))
    }

    fn run_class(&self, is_bulk: bool) -> (u64, Duration) {
        let is_in_class = |&slot: &usize| (self.messages[slot].kind == MessageKind::Bulk) == is_bulk;
        let mut slots: Vec<usize> = (0..self.messages.len()).filter(is_in_class).collect();
        slots.sort_by_key(|&slot| (self.get_post_time(slot), self.is_send(slot)));
        let mut slots = slots.into_iter().peekable();
        let mut requests = RequestSet::new();
        let (mut success_count, mut end) = (0, self.start);
        let mut sample_time = self.start + SAMPLE_INTERVAL;
        loop {
            while let Some(slot) = slots.next_if(|&slot| self.get_post_time(slot) <= self.clock.read_time()) {
                self.post_operation(slot, &mut requests);
            }
            let post_time = slots.peek().map(|&slot| self.get_post_time(slot));
            if requests.is_empty() {
                let Some(post_time) = post_time else { return (success_count, end) };
                self.clock.sleep_until(post_time);
                continue;
            }
            if is_bulk {
                self.clock.sleep_until(self.start + self.compute_time);
            }
            let completed = match post_time.into_iter().chain(is_bulk.then_some(sample_time)).min() {
                Some(deadline) => requests.wait_any_until(self.clock.to_instant(deadline)),
                None => requests.wait_any(),
            };
            let now = self.clock.read_time();
            if let Some((slot, completion)) = completed {
                success_count += u64::from(completion.result.is_ok());
                end = now;
                self.record_completion(now, slot, completion);
            }
            if is_bulk && now >= sample_time {
                let statistics = self.session.get_statistics();
                self.recorder.lock().record_gauges(now, &statistics);
                sample_time = now + SAMPLE_INTERVAL;
            }
        }
    }

    fn post_operation(&self, slot: usize, requests: &mut RequestSet<usize, Vec<u64>>) {
        let message = &self.messages[slot];
        let (now, mut recorder) = (self.clock.read_time(), self.recorder.lock());
        recorder.record_lateness(slot, now - self.get_post_time(slot));
        let buffer = recorder.record_post(now, self.index, slot);
        drop(recorder);
        let request = if self.is_send(slot) {
            self.world.start_send(message.destination, message.tag, buffer)
        } else {
            self.world.start_receive(message.source, message.tag, buffer)
        };
        match request {
            Ok(request) => requests.insert(slot, request),
            Err(error) => {
                let outcome = self.describe_failure(&error, slot);
                self.recorder.lock().record_outcome(self.clock.read_time(), self.index, slot, outcome, Vec::new());
            }
        }
    }

    fn record_completion(&self, now: Duration, slot: usize, completion: Completion<Vec<u64>>) {
        let mut recorder = self.recorder.lock();
        let outcome = match completion.result {
            Ok(_) if self.is_send(slot) => Outcome::Done,
            Ok(status) => {
                recorder.record_latency(now, self.start, slot);
                Outcome::Received { source: status.source, tag: status.tag, length: status.byte_count, digest: 0 }
            }
            Err(error) => self.describe_failure(&error, slot),
        };
        recorder.record_outcome(
            self.clock.to_time(completion.completed_at),
            self.index,
            slot,
            outcome,
            completion.buffer,
        );
    }
}
