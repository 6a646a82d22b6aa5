//! Which frames wait for a batch, at both ends of a trunk, and how a route test uses a trunk.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use farlink_codec::ByteOrder;
use farlink_config::Job;

use super::{ChannelMessage, Demultiplexer, ForwarderEngine, encode_channel_message};
use crate::load::compute_batch_delay;
use crate::wire::handshake::{Client, RankIdentity, encode_hello};
use crate::wire::hop::{RankMessage, encode_hop_message};
use crate::wire::routed::{Body, Route, Transfer, encode_routed_frame};
use crate::{
    Action, ConnectionId, Engine, Frame, Lane, Network, OperatorRequest, RelayEngine, Time, encode_operator_request,
};

const START_TIME: Time = Time(1_000_000_000);

/// A forwarder and its relay, with the control channel of rank 1.
struct Fixture {
    job: Arc<Job>,
    forwarder: ForwarderEngine,
    relay: Demultiplexer,
    channel: ConnectionId,
    /// The forwarder's and the relay's end of the trunk.
    trunk: [ConnectionId; 2],
}

fn drain_frames(engine: &mut impl Engine, connection: ConnectionId) -> Vec<Frame> {
    std::iter::from_fn(|| engine.poll_frame(START_TIME, connection)).collect()
}

/// Returns the frames that a driver would write: none unless the engine wakes `connection`.
fn take_write(engine: &mut impl Engine, connection: ConnectionId) -> Vec<Frame> {
    let actions: Vec<_> = std::iter::from_fn(|| engine.poll_action()).collect();
    if actions.contains(&Action::Wake(connection)) { drain_frames(engine, connection) } else { Vec::new() }
}

/// Returns a frame from rank 1 to itself, which is an acknowledgment unless it has a `transmission`.
fn create_frame(transmission: Option<u64>) -> Frame {
    let route = Route {
        run_id: 1,
        run_key: Default::default(),
        source: 1,
        destination: 1,
        transmission,
        lane: Lane::Control,
        is_redundant: false,
        is_urgent: false,
        failure_count: 0,
        saved_length: 0,
    };
    encode_routed_frame(route, &Body::Transfer(Transfer::default()), Bytes::new())
}

fn create_hello(job: &Job, rank: u32, lane: Lane) -> Frame {
    let identity = RankIdentity {
        rank,
        incarnation: 1,
        submission: 0,
        run_id: None,
        supervisor: None,
        byte_order: ByteOrder::Little,
    };
    encode_hello(job.compute_digest(), None, 0, Client::Rank { identity, launch: Default::default(), lane })
}

impl Fixture {
    fn new(rank_count: u32) -> Self {
        let mut job = Job::new("test", "unused");
        for site in ["ocean", "atmosphere"] {
            job.add_site(site, rank_count);
            job.add_relay(site.to_owned(), "127.0.0.1:7400".parse().unwrap(), "127.0.0.1:7401".parse().unwrap());
        }
        let job = Arc::new(job);
        let mut forwarder = ForwarderEngine::new(&job, 0);
        let mut relay = Demultiplexer::new(RelayEngine::new(START_TIME, job.clone(), 0, 1));
        let channel = forwarder.handle_accepted(START_TIME, Network::Lan, None);
        forwarder.handle_input(START_TIME, channel, 0, vec![create_hello(&job, 1, Lane::Control)]);
        let dialed = std::iter::from_fn(|| forwarder.poll_action()).find_map(|action| match action {
            Action::Connect { connection, .. } => Some(connection),
            _ => None,
        });
        let trunk = [dialed.unwrap(), relay.handle_accepted(START_TIME, Network::Lan, None)];
        forwarder.handle_connected(START_TIME, trunk[0], None);
        relay.handle_input(START_TIME, trunk[1], 0, drain_frames(&mut forwarder, trunk[0]));
        assert_eq!(take_write(&mut relay, trunk[1]).len(), 1, "the relay answers the hello");
        Self { job, forwarder, relay, channel, trunk }
    }

    /// Passes a frame through the forwarder, and returns the number of frames that it then writes.
    fn pass_forwarder(&mut self, transmission: Option<u64>) -> usize {
        self.forwarder.handle_input(START_TIME, self.channel, 0, vec![create_frame(transmission)]);
        take_write(&mut self.forwarder, self.trunk[0]).len()
    }

    /// The same for the relay.
    fn pass_relay(&mut self, transmission: Option<u64>) -> usize {
        let frame = Frame { hop_sequence: self.channel.0, ..create_frame(transmission) };
        self.relay.handle_input(START_TIME, self.trunk[1], 0, vec![frame]);
        take_write(&mut self.relay, self.trunk[1]).len()
    }
}

#[test]
fn forwarder_of_a_large_site_holds_further_acknowledgments_until_a_message_or_the_batch_delay() {
    let mut fixture = Fixture::new(8192);
    assert_eq!([None, None, None, Some(1), None].map(|number| fixture.pass_forwarder(number)), [1, 0, 0, 3, 0]);
    let deadline = fixture.forwarder.poll_timeout().unwrap();
    assert_eq!(deadline, START_TIME + compute_batch_delay(&fixture.job, 0));
    fixture.forwarder.handle_timeout(deadline);
    assert_eq!(take_write(&mut fixture.forwarder, fixture.trunk[0]).len(), 1);
}

#[test]
fn relay_of_a_large_site_holds_acknowledgments_beyond_a_burst_until_a_message_or_the_batch_delay() {
    let mut fixture = Fixture::new(8192);
    let written_count: usize = (0..100).map(|_| fixture.pass_relay(None)).sum();
    assert!((1..50).contains(&written_count), "{written_count}");
    assert_eq!([fixture.pass_relay(Some(1)), fixture.pass_relay(None)], [101 - written_count, 0]);
    fixture.relay.handle_timeout(START_TIME + compute_batch_delay(&fixture.job, 0));
    assert_eq!(take_write(&mut fixture.relay, fixture.trunk[1]).iter().filter(|frame| frame.is_routed).count(), 1);
}

#[test]
fn only_an_unanswered_heartbeat_holds_the_next_one() {
    let Fixture { mut forwarder, channel, trunk, .. } = Fixture::new(4);
    let answer = Frame { hop_sequence: channel.0, ..Frame::encode_message(false, &"the answer to the hello") };
    forwarder.handle_input(START_TIME, trunk[0], 0, vec![answer]);
    let report = encode_hop_message(&RankMessage::Stall { peer: 0, duration: Duration::ZERO });
    let heartbeat = encode_hop_message(&RankMessage::Heartbeat {
        timestamp: crate::time::PeerClock::default().create_timestamp(START_TIME),
        run_id: None,
        run_time: Duration::ZERO,
        run_log: Default::default(),
        totals: Default::default(),
        acknowledgment_ages: Default::default(),
        subscription: Default::default(),
        small_segment_peers: Default::default(),
    });
    let written_counts = [&report, &heartbeat, &heartbeat, &report].map(|frame| {
        forwarder.handle_input(START_TIME, channel, 0, vec![frame.clone()]);
        take_write(&mut forwarder, trunk[0]).len()
    });
    assert_eq!(written_counts, [1, 1, 0, 1]);
}

#[test]
fn no_frame_of_a_small_site_waits() {
    let mut fixture = Fixture::new(480);
    assert!((0..100).all(|_| [fixture.pass_forwarder(None), fixture.pass_relay(None)] == [1, 1]));
}

#[test]
fn route_test_pads_one_channel_of_a_trunk_and_the_next_after_a_second() {
    let Fixture { job, mut relay, .. } = Fixture::new(32);
    let [_, bulk_trunk] = [Lane::Control, Lane::Bulk].map(|lane| {
        let trunk = relay.handle_accepted(START_TIME, Network::Lan, None);
        for rank in 2..32 {
            let hello = Frame { hop_sequence: rank.into(), ..create_hello(&job, rank, lane) };
            relay.handle_input(
                START_TIME,
                trunk,
                0,
                vec![encode_channel_message(&ChannelMessage::Open(rank.into())), hello],
            );
        }
        trunk
    });
    let operator = relay.handle_accepted(START_TIME, Network::Lan, None);
    let request = encode_operator_request(&job, 0, OperatorRequest::TestRoutes { test_id: 1 });
    relay.handle_input(START_TIME, operator, 0, vec![request]);
    let padded_channels = [0, 900, 1100].map(|milliseconds| {
        let now = START_TIME + Duration::from_millis(milliseconds);
        relay.handle_timeout(now);
        let frames = std::iter::from_fn(|| relay.poll_frame(now, bulk_trunk));
        Vec::from_iter(frames.filter(|frame| !frame.payload.is_empty()).map(|frame| frame.hop_sequence))
    });
    assert_eq!(padded_channels, [vec![2], vec![], vec![3]]);
}
