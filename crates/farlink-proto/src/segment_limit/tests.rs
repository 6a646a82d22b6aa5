//! The limiter around an engine that keeps one connection to a relay.

use super::*;
use crate::Lane;

const STEP: Duration = Duration::from_millis(10);

/// The behavior of the path in one step.
#[derive(Clone, Copy, PartialEq)]
enum PathState {
    Healthy,
    BlackHole,
    /// Small segments are dropped too.
    Stalled,
    Cut,
}

/// Dials again whenever its connection ends.
#[derive(Default)]
struct RedialingEngine {
    connection_count: u64,
    has_connection: bool,
}

impl Engine for RedialingEngine {
    fn handle_handshake_started(&mut self, _: Time, _: ConnectionId) {}

    fn handle_connected(&mut self, _: Time, _: ConnectionId, _: Option<u32>) {}

    fn handle_accepted(&mut self, _: Time, _: Network, _: Option<u32>) -> ConnectionId {
        unreachable!("the engine has no listener")
    }

    fn handle_input(&mut self, _: Time, _: ConnectionId, _: usize, _: Vec<Frame>) {
        unreachable!("only test connections have input")
    }

    fn handle_closed(&mut self, _: Time, _: ConnectionId, _: CloseReason) {
        self.has_connection = false;
    }

    fn handle_timeout(&mut self, _: Time) {}

    fn poll_frame(&mut self, _: Time, _: ConnectionId) -> Option<Frame> {
        None
    }

    fn poll_action(&mut self) -> Option<Action> {
        (!std::mem::replace(&mut self.has_connection, true)).then(|| {
            self.connection_count += 1;
            let (connection, network, lane) = (ConnectionId(self.connection_count), Network::Lan, Lane::Bulk);
            Action::Connect { connection, relay: 0, network, lane, uses_udp: true, has_small_segments: false }
        })
    }

    fn poll_timeout(&self) -> Option<Time> {
        None
    }
}

struct Fixture {
    limiter: SegmentLimiter<RedialingEngine>,
    now: Time,
    /// Whether the engine's newest connection has small segments.
    has_small_segments: bool,
    /// Whether the engine's connections finish their TLS handshake.
    authenticates: bool,
    test_count: usize,
}

impl Fixture {
    fn new(authenticates: bool) -> Self {
        let limiter = SegmentLimiter::new(RedialingEngine::default());
        let mut fixture = Self { limiter, now: Time(0), has_small_segments: false, authenticates, test_count: 0 };
        fixture.run_for(STEP, |_| PathState::Healthy);
        fixture
    }

    fn reset_connection(&mut self) {
        let connection = ConnectionId(self.limiter.connection_count);
        self.limiter.handle_closed(self.now, connection, CloseReason::Transport("reset".into()));
    }

    /// Returns whether the engine's connection has small segments after `duration`. `get_state` gets the number of tests so far.
    fn run_for(&mut self, duration: Duration, get_state: impl Fn(usize) -> PathState) -> bool {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now = self.now + STEP;
            self.limiter.handle_timeout(self.now);
            while let Some(action) = self.limiter.poll_action() {
                self.execute_action(action, get_state(self.test_count));
            }
        }
        self.has_small_segments
    }

    fn execute_action(&mut self, action: Action, state: PathState) {
        match action {
            Action::Connect { connection, uses_udp, has_small_segments, .. } => {
                assert_ne!(uses_udp, has_small_segments);
                self.has_small_segments = has_small_segments;
                self.limiter.handle_handshake_started(self.now, connection);
                if self.authenticates {
                    self.limiter.handle_connected(self.now, connection, None);
                }
            }
            Action::ConnectProbe { connection, max_segment_size, .. } => {
                let has_small_segments = max_segment_size == Some(crate::SMALL_SEGMENT_SIZE);
                self.test_count += 1;
                if state == PathState::Cut {
                    return;
                }
                let segment_size = if has_small_segments { SMALL_SEGMENT_SIZE } else { 8948 };
                self.limiter.handle_connected(self.now, connection, Some(segment_size));
                let request = self.limiter.poll_frame(self.now, connection).unwrap();
                assert_eq!(request.payload.len(), segment_size as usize);
                if state == PathState::Healthy || (state == PathState::BlackHole && has_small_segments) {
                    self.limiter.handle_input(self.now, connection, request.get_length(), vec![request]);
                }
            }
            _ => {}
        }
    }
}

#[test]
fn black_hole_gets_small_segments_within_a_second_and_until_its_repair() {
    let mut fixture = Fixture::new(true);
    assert!(!fixture.run_for(Duration::from_secs(60), |_| PathState::BlackHole));
    assert_eq!(fixture.test_count, 0);
    fixture.reset_connection();
    assert!(fixture.run_for(Duration::from_secs(1), |_| PathState::BlackHole));
    assert!(fixture.run_for(Duration::from_secs(80), |_| PathState::BlackHole));
    assert!(fixture.test_count < 35, "{} tests", fixture.test_count);
    assert!(fixture.run_for(Duration::from_secs(20), |_| PathState::Cut));
    assert!(!fixture.run_for(Duration::from_secs(9), |_| PathState::Healthy));
    let test_count = fixture.test_count;
    fixture.run_for(Duration::from_secs(60), |_| PathState::Healthy);
    assert_eq!(fixture.test_count, test_count);
}

/// The fault begins at each of the first tests, and lasts for one or two of them, or for good.
#[test]
fn cut_or_stall_at_any_point_of_a_series_leaves_full_size_segments() {
    for state in [PathState::Cut, PathState::Stalled] {
        for fault_range in (0..4).flat_map(|start| [1, 2, 1000].map(|length| start..start + length)) {
            let mut fixture = Fixture::new(true);
            for _ in 0..5 {
                fixture.reset_connection();
                for _ in 0..500 {
                    let get_state = |index| if fault_range.contains(&index) { state } else { PathState::Healthy };
                    assert!(!fixture.run_for(STEP, get_state), "{fault_range:?}");
                }
            }
            assert!(fixture.test_count >= 5);
        }
    }
}

#[test]
fn stalled_handshake_starts_a_series_and_a_refused_one_does_not() {
    for (duration, expected) in [(STEP, false), (MIN_STALLED_HANDSHAKE_DURATION, true)] {
        let mut fixture = Fixture::new(false);
        fixture.run_for(duration, |_| PathState::BlackHole);
        fixture.reset_connection();
        assert_eq!(fixture.run_for(Duration::from_secs(1), |_| PathState::BlackHole), expected);
    }
}

#[test]
fn connection_that_is_lost_during_an_outage_starts_no_series() {
    let starts_series = [true, false].map(|is_down| {
        let mut path = Path::default();
        path.is_down = is_down;
        path.record_loss(Time(0), false);
        path.is_down = false;
        path.record_dial(Time(0));
        path.poll_step().is_some()
    });
    assert_eq!(starts_series, [false, true]);
}
