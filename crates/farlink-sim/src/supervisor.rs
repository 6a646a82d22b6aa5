//! The part of `farlink exec` that tells the relays of its site that a rank's process has ended.

use farlink_config::Job;
use farlink_proto::{
    Action, CloseReason, ConnectionId, Engine, Frame, Lane, Network, OperatorRequest, Time, encode_operator_request,
};

/// Dials each relay once, sends the report and closes the connection at the answer.
pub struct ExitReporter {
    /// The unsent request of each connection id.
    requests: Vec<Option<Frame>>,
    actions: Vec<Action>,
}

impl ExitReporter {
    pub fn new(job: &Job, rank: u32, supervisor: u64) -> Self {
        let mut reporter = Self { requests: Vec::new(), actions: Vec::new() };
        for (id, relay) in (0..).zip(job.sites[job.find_site_of_rank(rank)].relays.clone()) {
            let request = OperatorRequest::ReportExit { rank, supervisor, status: "simulated exit".to_owned() };
            reporter.requests.push(Some(encode_operator_request(job, relay, request)));
            reporter.actions.push(Action::Connect {
                uses_udp: false,
                has_small_segments: true,
                connection: ConnectionId(id),
                relay,
                network: Network::Lan,
                lane: Lane::Control,
            });
        }
        reporter
    }
}

impl Engine for ExitReporter {
    fn handle_handshake_started(&mut self, _: Time, _: ConnectionId) {}

    fn handle_connected(&mut self, _: Time, _: ConnectionId, _: Option<u32>) {}

    fn handle_accepted(&mut self, _: Time, _: Network, _: Option<u32>) -> ConnectionId {
        unreachable!("a supervisor has no listener")
    }

    fn handle_input(&mut self, _: Time, connection: ConnectionId, _: usize, frames: Vec<Frame>) {
        self.actions.extend(frames.first().map(|_| Action::Close(connection)));
    }

    fn handle_closed(&mut self, _: Time, _: ConnectionId, _: CloseReason) {}

    fn handle_timeout(&mut self, _: Time) {}

    fn poll_frame(&mut self, _: Time, connection: ConnectionId) -> Option<Frame> {
        self.requests[connection.0 as usize].take()
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop()
    }

    fn poll_timeout(&self) -> Option<Time> {
        None
    }
}
