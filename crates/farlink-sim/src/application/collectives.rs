//! Posts the messages of a rank's current collective call.

use std::any::Any;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_collective::Action;
use farlink_proto::{Pattern, RankEvent, ReceiveRequest, SendMode, SendRequest};
use farlink_scenario::{Operation, Outcome};

use super::{Application, convert_byte_order};
use crate::collective::{COLLECTIVE_CONTEXT, Collective, compute_digest};
use crate::link::Host;
use crate::process::Environment;
use crate::recorder::Recorder;

impl Application {
    /// Starts the next call if it is due, and posts what it can. Returns whether anything changed.
    pub(super) fn advance_collectives(
        &mut self,
        environment: &mut Environment,
        recorder: &mut Recorder,
        round_start: Duration,
    ) -> bool {
        let mut has_progressed = false;
        if self.collective.is_none() {
            let Some(&call) = self.program.collectives.get(self.collective_count) else { return false };
            if !self.poll_deadline(environment, round_start + call.offset) {
                return false;
            }
            self.collective = Some(Collective::new(&self.job, self.rank, convert_byte_order(self.byte_order), call));
            has_progressed = true;
        }
        let mut collective = self.collective.take().expect("a call has started");
        while let Some(action) = collective.poll_action() {
            self.post_action(environment, recorder, &mut collective, action);
            has_progressed = true;
        }
        // The local path would notice a dead rank by itself. Here a declared failure stands for that.
        let failure = self.process.engine.check_group(&self.world).err();
        collective.local_receives.retain(|&(id, source, tag)| {
            let message = environment.local_messages.remove(&(self.run_id, source, self.rank, tag));
            let Some(result) = message.map(Ok).or(failure.as_ref().map(|error| Err(error.to_string()))) else {
                return true;
            };
            collective.executor.handle_received(id, result);
            has_progressed = true;
            false
        });
        if collective.executor.is_finished() {
            recorder.add_count(collective.verify_outputs(), 1);
            self.collective_count += 1;
            return true;
        }
        self.collective = Some(collective);
        has_progressed
    }

    fn post_action(
        &mut self,
        environment: &mut Environment,
        recorder: &mut Recorder,
        collective: &mut Collective,
        action: Action,
    ) {
        let (now, clock, context) = (environment.now, self.process.read_clock(environment), COLLECTIVE_CONTEXT);
        let is_local = |peer| self.job.find_site_of_rank(peer) == self.job.find_site_of_rank(self.rank);
        match action {
            Action::Send { id, destination, tag, data, trailer } if is_local(destination) => {
                let data = [&data.into_bytes()[..], &trailer].concat().into();
                environment.local_messages.insert((self.run_id, self.rank, destination, tag), data);
                environment.timers.push_event(now, Host::Rank(destination));
                collective.executor.handle_sent(id, Ok(()));
            }
            Action::Receive { id, source, tag, .. } if is_local(source) => {
                collective.local_receives.push((id, source, tag))
            }
            Action::Send { id, destination, tag, data, trailer } => {
                let data = [&data.into_bytes()[..], &trailer].concat();
                let (length, digest) = (data.len() as u64, compute_digest(&data));
                let send = Operation::Send { destination, context, tag, length, digest, is_synchronous: false };
                let operation = recorder.record_post(now, self.rank, send);
                let (layout, mode, buffer) = (Layout::BYTES, SendMode::Blocking, Box::new(data));
                let request = SendRequest { destination, context, tag, layout, mode, buffer };
                self.collective_steps
                    .insert(self.process.engine.post_send(clock, request), (id, operation, destination));
            }
            Action::Receive { id, source, tag, .. } => {
                let receive = Operation::Receive { source: Some(source), context, tag: Some(tag) };
                let operation = recorder.record_post(now, self.rank, receive);
                let pattern = Pattern { source: Some(source), context, tag: Some(tag) };
                let request = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::<u8>::new()) };
                self.collective_steps.insert(self.process.engine.post_receive(clock, request), (id, operation, source));
            }
        }
    }

    /// Handles the completion of a collective call's message, and returns any other event.
    pub(super) fn filter_collective_event(
        &mut self,
        now: Duration,
        event: RankEvent,
        recorder: &mut Recorder,
    ) -> Option<RankEvent> {
        let (RankEvent::SendCompleted { operation, .. } | RankEvent::ReceiveCompleted { operation, .. }) = &event
        else {
            return Some(event);
        };
        let Some((id, operation, peer)) = self.collective_steps.remove(operation) else { return Some(event) };
        let mut collective = self.collective.take().expect("a call ends after its messages");
        let outcome = match event {
            RankEvent::ReceiveCompleted { result, buffer, .. } => {
                let data =
                    (buffer as Box<dyn Any>).downcast::<Vec<u8>>().expect("the engine returns the posted buffer");
                let digest = compute_digest(&data);
                collective
                    .executor
                    .handle_received(id, result.as_ref().map(|_| (*data).into()).map_err(ToString::to_string));
                self.convert_match(result, Some(peer), digest)
            }
            RankEvent::SendCompleted { result, .. } => {
                collective.executor.handle_sent(id, result.clone().map_err(|error| error.to_string()));
                result.map_or_else(|error| self.convert_error(&error, Some(peer)), |()| Outcome::Done)
            }
            _ => unreachable!("the event is a completion"),
        };
        self.collective = Some(collective);
        recorder.record_completion(now, self.rank, operation, outcome);
        None
    }
}
