//! The rank engines of one node and its forwarder, as one engine. Their connections to each other are in memory.

use std::collections::VecDeque;
use std::time::Duration;

use farlink_proto::{
    Action, CloseReason, ConnectionId, Engine, ForwarderEngine, Frame, Network, RankEngine, RankEvent, SendRequest,
    Time,
};
use rustc_hash::FxHashMap;

/// A member's index and its id of a connection. The forwarder follows the ranks.
type Endpoint = (usize, ConnectionId);

pub struct Node {
    ranks: Vec<RankEngine>,
    forwarder: ForwarderEngine,
    /// The members' clock is this far ahead. Real nodes have clocks of their own, which set the phase of their heartbeats.
    clock_offset: Duration,
    peers: FxHashMap<Endpoint, Endpoint>,
    actions: VecDeque<Action>,
    /// By member, and their minimum, in the members' clock.
    timeouts: Vec<Time>,
    next_timeout: Time,
    /// The sends to post at the given time, each with the index of its rank.
    pub scheduled_sends: Option<(Time, Vec<(usize, SendRequest)>)>,
    /// Each with its time and the index of its rank.
    pub events: Vec<(Time, usize, RankEvent)>,
}

impl Node {
    pub fn new(ranks: Vec<RankEngine>, forwarder: ForwarderEngine, clock_offset: Duration) -> Self {
        let (peers, actions, next_timeout, scheduled_sends, events) = Default::default();
        Self {
            timeouts: vec![Time(0); ranks.len() + 1],
            clock_offset,
            ranks,
            forwarder,
            peers,
            actions,
            next_timeout,
            scheduled_sends,
            events,
        }
    }

    pub fn get_ranks(&self) -> &[RankEngine] {
        &self.ranks
    }

    pub fn call_rank<T>(&mut self, now: Time, index: usize, call: impl FnOnce(&mut RankEngine, Time) -> T) -> T {
        let now = now + self.clock_offset;
        let result = call(&mut self.ranks[index], now);
        self.run_until_idle(now, index);
        result
    }

    fn get_member(&mut self, index: usize) -> &mut dyn Engine {
        self.ranks.get_mut(index).map_or(&mut self.forwarder, |rank| rank as &mut dyn Engine)
    }

    fn encode_id(&self, (member, connection): Endpoint) -> ConnectionId {
        ConnectionId(connection.0 * (self.ranks.len() as u64 + 1) + member as u64)
    }

    fn call_member<T>(
        &mut self,
        now: Time,
        id: ConnectionId,
        call: impl FnOnce(&mut dyn Engine, Time, ConnectionId) -> T,
    ) -> T {
        let member_count = self.ranks.len() as u64 + 1;
        let member = (id.0 % member_count) as usize;
        let now = now + self.clock_offset;
        let result = call(self.get_member(member), now, ConnectionId(id.0 / member_count));
        self.run_until_idle(now, member);
        result
    }

    fn run_until_idle(&mut self, now: Time, member: usize) {
        let mut pending = VecDeque::from([member]);
        while let Some(member) = pending.pop_front() {
            while let Some(action) = self.get_member(member).poll_action() {
                pending.extend(self.execute_action(now, member, action));
            }
            while let Some(event) = self.ranks.get_mut(member).and_then(RankEngine::poll_event) {
                self.events.extend((!matches!(event, RankEvent::ProbeChanged)).then_some((
                    now - self.clock_offset,
                    member,
                    event,
                )));
            }
            self.timeouts[member] = self.get_member(member).poll_timeout().unwrap_or(Time(u64::MAX));
            self.next_timeout = self.next_timeout.min(self.timeouts[member]);
        }
    }

    /// Returns the other member that the action has affected.
    fn execute_action(&mut self, now: Time, member: usize, mut action: Action) -> Option<usize> {
        if let Action::ConnectForwarder { connection, .. } = action {
            let accepted = (self.ranks.len(), self.forwarder.handle_accepted(now, Network::Lan, None));
            self.peers.extend([((member, connection), accepted), (accepted, (member, connection))]);
            self.forwarder.poll_frame(now, accepted.1);
            self.get_member(member).handle_connected(now, connection, None);
            return self.execute_action(now, member, Action::Wake(connection));
        }
        let (Action::Connect { connection, .. }
        | Action::ConnectForwarder { connection, .. }
        | Action::ConnectProbe { connection, .. }
        | Action::Classify { connection, .. }
        | Action::Wake(connection)
        | Action::RestartCongestionControl(connection)
        | Action::Close(connection)) = &mut action
        else {
            self.actions.push_back(action);
            return None;
        };
        let own = (member, *connection);
        let Some(&peer) = self.peers.get(&own) else {
            *connection = self.encode_id(own);
            self.actions.push_back(action);
            return None;
        };
        if let Action::Close(_) = action {
            [own, peer].iter().for_each(|endpoint| _ = self.peers.remove(endpoint));
            self.get_member(peer.0).handle_closed(now, peer.1, CloseReason::Transport("closed".into()));
        } else if let Action::Wake(_) = action {
            let frames: Vec<_> = std::iter::from_fn(|| self.get_member(member).poll_frame(now, own.1)).collect();
            self.get_member(peer.0).handle_input(now, peer.1, frames.iter().map(Frame::get_length).sum(), frames);
        }
        Some(peer.0)
    }
}

impl Engine for Node {
    fn handle_handshake_started(&mut self, now: Time, id: ConnectionId) {
        self.call_member(now, id, |member, now, id| member.handle_handshake_started(now, id));
    }

    fn handle_connected(&mut self, now: Time, id: ConnectionId, segment_size: Option<u32>) {
        self.call_member(now, id, |member, now, id| member.handle_connected(now, id, segment_size));
    }

    fn handle_accepted(&mut self, _: Time, _: Network, _: Option<u32>) -> ConnectionId {
        unreachable!("a node has no listener")
    }

    fn handle_input(&mut self, now: Time, id: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        self.call_member(now, id, |member, now, id| member.handle_input(now, id, byte_count, frames));
    }

    fn handle_closed(&mut self, now: Time, id: ConnectionId, reason: CloseReason) {
        self.call_member(now, id, |member, now, id| member.handle_closed(now, id, reason));
    }

    fn handle_timeout(&mut self, now: Time) {
        let due_sends = self.scheduled_sends.take_if(|(time, _)| *time <= now);
        let now = now + self.clock_offset;
        for (index, send) in due_sends.into_iter().flat_map(|(_, sends)| sends) {
            self.ranks[index].post_send(now, send);
            self.timeouts[index] = now;
        }
        self.next_timeout = Time(u64::MAX);
        for member in 0..=self.ranks.len() {
            if self.timeouts[member] <= now {
                self.get_member(member).handle_timeout(now);
                self.run_until_idle(now, member);
            }
            self.next_timeout = self.next_timeout.min(self.timeouts[member]);
        }
    }

    fn poll_frame(&mut self, now: Time, id: ConnectionId) -> Option<Frame> {
        self.call_member(now, id, |member, now, id| member.poll_frame(now, id))
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn poll_timeout(&self) -> Option<Time> {
        let timeout = self.next_timeout - self.clock_offset;
        Some(self.scheduled_sends.as_ref().map_or(timeout, |(time, _)| timeout.min(*time)))
    }
}
