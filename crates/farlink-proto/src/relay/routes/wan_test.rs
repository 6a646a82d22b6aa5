//! The test of the paths from a relay to its peers. Each peer tests the reverse direction.
//!
//! One frame goes to the peer, whatever the cost of its path. The job's own frames do not count: no relay can verify them,
//! and they become longer when another relay stops.

use std::time::Duration;

use super::row::{PathState, RouteRow};
use super::{FULL_FRAME_LENGTH, MAX_TEST_DURATION, MIN_SEALING_CAPACITY, PATH_TIMEOUT};
use crate::relay::context::Context;
use crate::relay::link::SiteLink;
use crate::{ConnectionId, MIN_SEALED_LENGTH, Time};

/// The round trips that a new stream may need for its handshake and its first frame.
const STREAM_ROUND_TRIP_COUNT: u32 = 10;
/// In bytes per second: the least rate of the guarantees. A blocked path lowers the estimate below that.
const MIN_CAPACITY: f64 = 8e3;
/// The part of the capacity that the padding of a site's relays may use.
const UTILIZATION: f64 = 0.3;
/// A longer frame would delay the liveness probes until the link counts as down. Below about 400 kbps this excludes jumbo
/// packets, which the job's chunks do not fill there either.
const MAX_FRAME_DURATION: Duration = Duration::from_millis(200);
const ETHERNET_MTU: u64 = 1500;
/// A frame may be what has closed its stream, with the job's frames in it, so the next one waits this long.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A frame of the required length on one stream.
struct Attempt {
    time: Time,
    stream: ConnectionId,
    end_offset: u64,
}

struct PendingPeer {
    relay: usize,
    /// When the first attempt is due.
    start_time: Time,
    attempt: Option<Attempt>,
}

/// The test of one link.
pub(super) struct WanTest {
    frame_length: u64,
    /// The time between two frames of padding from this relay.
    spacing: Duration,
    timeout: Duration,
    pending_peers: Vec<PendingPeer>,
}

impl WanTest {
    /// `segment_size` is the greatest of any wide-area connection. A slow link has room for only one segment.
    pub fn new(now: Time, context: &Context, link: &SiteLink, segment_size: Option<u32>) -> Self {
        let segment_size = segment_size.map_or(FULL_FRAME_LENGTH, u64::from);
        let (round_trip_time, capacity) = link.estimate_path();
        let frame_length = match link.has_slow_direction() {
            true => segment_size.min(ETHERNET_MTU.max((capacity as f64 * MAX_FRAME_DURATION.as_secs_f64()) as u64)),
            false if link.estimate_max_capacity(context) < MIN_SEALING_CAPACITY => segment_size.max(FULL_FRAME_LENGTH),
            false => segment_size.max(MIN_SEALED_LENGTH as u64),
        };
        let turn_duration =
            Duration::from_secs_f64(frame_length as f64 / (UTILIZATION * (capacity as f64).max(MIN_CAPACITY)));
        // The relays of the site take turns, so that no two frames wait in the link's queue together.
        let spacing = turn_duration * context.job.sites[context.site].relays.len() as u32;
        let first_time = now + turn_duration * context.get_own_index() as u32;
        let create_peer = |(relay, turn)| PendingPeer { relay, start_time: first_time + spacing * turn, attempt: None };
        Self {
            frame_length,
            spacing,
            timeout: PATH_TIMEOUT + (STREAM_ROUND_TRIP_COUNT * round_trip_time).min(PATH_TIMEOUT) + turn_duration,
            pending_peers: link.iter_recent_peers(now).zip(0..).map(create_peer).collect(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.pending_peers.is_empty()
    }

    /// Returns the time that the padding of one test occupies its share of the link.
    pub fn compute_padding_duration(&self) -> Duration {
        self.spacing * self.pending_peers.len() as u32
    }

    /// Sends the frames that are due, and moves each peer whose result is known to `row`.
    pub fn advance_test(&mut self, now: Time, context: &mut Context, link: &mut SiteLink, row: &mut RouteRow) {
        let Self { frame_length, spacing, timeout, .. } = *self;
        self.pending_peers.retain_mut(|PendingPeer { relay, start_time, attempt }| {
            let find_progress = |attempt: &Attempt| {
                let (confirmed_offset, progress_time) = link.get_stream_progress(*relay, attempt.stream)?;
                let is_progressing = progress_time > attempt.time && now - progress_time < timeout / 2;
                Some((confirmed_offset >= attempt.end_offset, is_progressing))
            };
            let state = match attempt.as_ref().and_then(find_progress) {
                Some((true, _)) if link.has_small_segments(context, *relay) => PathState::SmallSegments,
                Some((true, _)) => PathState::Passed,
                _ if !link.iter_recent_peers(now).any(|peer| peer == *relay) => return false,
                Some((false, true)) if now - *start_time < MAX_TEST_DURATION => return true,
                _ if now - *start_time > timeout => PathState::Lost,
                Some((false, _)) => return true,
                None => {
                    if now
                        >= attempt
                            .as_ref()
                            .map_or(*start_time, |attempt| attempt.time + spacing.max(MIN_RETRY_INTERVAL))
                        && let Some((stream, end_offset)) = link.send_test_frame(now, context, *relay, frame_length)
                    {
                        *attempt = Some(Attempt { time: now, stream, end_offset });
                    }
                    return true;
                }
            };
            row.peers.push((*relay, state));
            false
        });
    }
}
