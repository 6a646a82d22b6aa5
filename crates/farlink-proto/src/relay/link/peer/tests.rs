//! When stalls of padding count as a blocked path.

use super::*;
use crate::relay::context::Role;
use crate::relay::link::sender::create_padding;

struct Fixture {
    now: Time,
    context: Context,
    estimate: LinkEstimate,
    peer: Peer,
}

impl Fixture {
    fn new() -> Self {
        let context = Context::create_example();
        Self { now: Time(0), estimate: LinkEstimate::new(&context, 1), context, peer: Peer::new(2) }
    }

    /// Sends padding of `length` bytes on a new stream.
    fn send_padding(&mut self, length: u64) -> ConnectionId {
        let role = PeerRole { relay: 2, lane: Lane::Bulk, slot: None };
        let id = self.context.table.add_connection(Role::Peer(role));
        self.peer.connections.adopt_connection(self.now, &mut self.context, id, role, Some(2 * id.0));
        self.peer.connections.streams.send_frame(self.now, &mut self.context, id, create_padding(length), None);
        id
    }

    /// Lets padding of `length` bytes stall, and returns whether the path then counts as blocked.
    fn stall_padding(&mut self, length: u64) -> bool {
        self.send_padding(length);
        self.now = self.now + Duration::from_secs(10);
        self.peer.replace_stalled_streams(self.now, &mut self.context, &self.estimate, self.now)
    }

    fn confirm_bytes(&mut self, id: ConnectionId, count: u64) {
        let stream_counts = vec![(2 * id.0, crate::wire::INITIAL_BYTE_COUNT + count)];
        let sources = vec![self.peer.describe_source(self.now, false)];
        let heartbeat = PeerHeartbeat { stream_counts, sources, ..Default::default() };
        self.peer.handle_heartbeat(self.now, &mut self.context, &self.estimate, heartbeat).unwrap();
    }
}

#[test]
fn second_stall_of_a_full_segment_is_a_blocked_path() {
    let mut fixture = Fixture::new();
    assert!(!fixture.stall_padding(2000) && fixture.peer.needs_test_chunk());
    assert!(fixture.stall_padding(2000));
}

#[test]
fn stalls_of_keepalives_are_no_blocked_path() {
    let mut fixture = Fixture::new();
    assert!(!fixture.stall_padding(0) && !fixture.stall_padding(0) && !fixture.stall_padding(2000));
}

#[test]
fn stall_before_a_reconnection_does_not_count() {
    let mut fixture = Fixture::new();
    assert!(!fixture.stall_padding(2000));
    fixture.peer.reset_connections(fixture.now, &mut fixture.context);
    assert!(!fixture.stall_padding(2000));
}

#[test]
fn only_progress_of_a_full_segment_ends_a_stall() {
    for (progress_length, expected_stall) in [(20, true), (2000, false)] {
        let mut fixture = Fixture::new();
        let id = fixture.send_padding(100_000);
        fixture.confirm_bytes(id, 200_000);
        assert!(!fixture.stall_padding(2000));
        fixture.confirm_bytes(id, 200_000 + progress_length);
        assert_eq!(fixture.peer.has_padding_stall, expected_stall);
    }
}
