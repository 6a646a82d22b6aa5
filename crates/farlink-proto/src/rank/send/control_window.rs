//! Limits what all pairs of a rank have in flight on the control lane toward one site, and gives them turns.
//!
//! The ranks of a site have equal shares, whose sum the link and the relays can hold. Timely acknowledgments extend a share
//! for as long as pairs wait. Resends have a rate limit instead, so a silent peer holds no part of the window.
//! A relay lends further turns from a pool that its ranks share, so one rank's burst needs no acknowledgment.
//! Until their first timeouts, many silent peers do fill it. So the newest single message may pass it, at the same rate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use farlink_config::Job;

use crate::Time;
use crate::rank::membership::stall_watchdog::compute_max_attempt_interval;
use crate::rank::send::inline_budget::ALWAYS_INLINE_LENGTH;

/// The shares of a site's ranks together occupy the link for at most this long.
pub(crate) const SHARE_DURATION: Duration = Duration::from_millis(50);
/// They have at most one part in this many of `relay_memory`, except that the bound of a relay has 32 KiB for each rank.
const RELAY_MEMORY_DIVISOR: u64 = 64;
const MIN_RELAY_SHARE: u64 = 32 << 10;
/// They have at most this many frames for each relay, whose processor time depends on frames rather than bytes.
pub(crate) const RELAY_FRAME_COUNT: u64 = 2048;
const MIN_FRAME_COUNT: u64 = 8;
/// The charge for the headers of a frame and of its acknowledgment, with their redundant copies.
const FRAME_OVERHEAD: u64 = 256;
/// The charge for a frame with one envelope.
const BYPASS_CHARGE: u64 = FRAME_OVERHEAD + ALWAYS_INLINE_LENGTH;
/// A frame may have this length however little of the window is free.
const MIN_ALLOWANCE: u64 = 1 << 10;
/// The length of a frame whose turn a relay has lent.
pub(crate) const LOAN_ALLOWANCE: u64 = MIN_ALLOWANCE;
/// At least this many pairs may have a frame in flight, so that one silent peer delays no other.
const MIN_PAIR_COUNT: u64 = 2;
const MAX_EXTENSION: u64 = 1 << 20;
/// A window stops growing once a round trip has acknowledged this multiple of the share that the relays set. The bursts of
/// all ranks would otherwise overflow the relays' queues before an acknowledgment is late, and each drop costs a timeout.
const MAX_ROUND_FACTOR: u64 = 3;
/// A window doubles in each round trip up to this length, and then grows by half. Shares on a slow link are below one frame.
const MAX_DOUBLING_WINDOW: u64 = 8 << 10;
/// An acknowledgment is timely within one and a half round trips and this margin.
const ACKNOWLEDGMENT_MARGIN: Duration = Duration::from_millis(30);
/// Resends that get no acknowledgment may use one share in this time, which is about the interval of one pair's resends.
const RESEND_PERIOD: Duration = Duration::from_millis(300);
/// However low the estimate of the link is, a rank may resend one frame at this interval.
const MAX_RESEND_INTERVAL: Duration = Duration::from_secs(4);

/// Whether a pair's last control frame has timed out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Attempt {
    First,
    Resend,
}

/// What one transmission has taken from the window, or as a resend from the rate limit.
#[derive(Clone, Copy)]
pub(crate) struct ControlCharge {
    peer: u32,
    attempt: Attempt,
    bytes: u64,
    round_index: u32,
}

/// The pairs that wait, in rotation.
#[derive(Default)]
struct Rotation {
    /// Each is a hash and a peer. The hash spreads the ranks of a paused node, and the first frames of different ranks.
    entries: BTreeSet<(u32, u32)>,
    cursor: (u32, u32),
}

fn create_entry(rank: u32, peer: u32) -> (u32, u32) {
    (peer.wrapping_add(rank).wrapping_mul(0x9e37_79b1), peer)
}

impl Rotation {
    fn take_peer(&mut self, is_eligible: impl Fn(u32) -> bool) -> Option<u32> {
        let mut entries = self.entries.range(self.cursor..).chain(self.entries.range(..self.cursor));
        let (hash, peer) = *entries.find(|(_, peer)| is_eligible(*peer))?;
        self.entries.remove(&(hash, peer));
        self.cursor = (hash, peer + 1);
        Some(peer)
    }
}

pub(crate) struct ControlWindow {
    rank: u32,
    /// The number of ranks of this site.
    rank_count: u64,
    /// The limits of `share` in bytes and in frames that the relays set.
    max_share: u64,
    max_frame_count: u64,
    max_resend_interval: Duration,
    share: u64,
    extension: u64,
    /// A round ends with the first acknowledgment of a frame that has left in it.
    round_index: u32,
    /// The acknowledged charges of the current round, and of the previous one.
    round_bytes: [u64; 2],
    /// The turns that a relay has lent, and from when the next request may follow.
    loan_count: u32,
    loan_request_time: Time,
    /// The least reported round trip since the window was last idle.
    round_trip_time: Option<Duration>,
    mean_delay: Duration,
    /// The charges of the first attempts in flight: by peer, and their sum.
    peer_charges: BTreeMap<u32, u64>,
    used_bytes: u64,
    /// The time of the last resend, and the charges of the resends without an acknowledgment that the rate had not covered then.
    resend_time: Time,
    resend_bytes: u64,
    /// Indexed by `Attempt`.
    rotations: [Rotation; 2],
    /// The last pair that began to wait with a single message, and from when it may pass a full window.
    bypass_peer: Option<u32>,
    bypass_time: Time,
    /// The peer of the last acknowledgment. Others may be silent, so it keeps the bypass, and has one resend before theirs.
    responsive_peer: Option<u32>,
    /// Whether a pair that waits may have a turn now.
    needs_wake: bool,
}

impl ControlWindow {
    /// Creates the window of `rank` toward `site`.
    pub fn new(job: &Job, rank: u32, site: usize) -> Self {
        let own_site = &job.sites[job.find_site_of_rank(rank)];
        let rank_count = own_site.ranks.len() as u64;
        let relay_count = own_site.relays.len().min(job.sites[site].relays.len()) as u64;
        let divisor = rank_count * (job.sites.len() as u64 - 1).max(1);
        Self {
            rank,
            rank_count,
            max_share: (job.get_base_relay_memory() / RELAY_MEMORY_DIVISOR / divisor).max(MIN_RELAY_SHARE),
            max_frame_count: (RELAY_FRAME_COUNT * relay_count / divisor).max(MIN_FRAME_COUNT),
            max_resend_interval: compute_max_attempt_interval(job.failure_timeout).min(MAX_RESEND_INTERVAL),
            share: 1,
            extension: 0,
            round_index: 0,
            round_bytes: [0; 2],
            loan_count: 0,
            loan_request_time: Time(0),
            round_trip_time: None,
            mean_delay: Duration::ZERO,
            peer_charges: BTreeMap::new(),
            used_bytes: 0,
            resend_time: Time(0),
            resend_bytes: 0,
            rotations: Default::default(),
            bypass_peer: None,
            bypass_time: Time(0),
            responsive_peer: None,
            needs_wake: false,
        }
    }

    pub fn has_waiting_pairs(&self) -> bool {
        self.rotations.iter().any(|rotation| !rotation.entries.is_empty())
    }

    /// Makes `peer` wait for a turn, unless it already does. `is_single` is whether it has at most one envelope.
    pub fn add_peer(&mut self, peer: u32, attempt: Attempt, is_single: bool) {
        if self.used_bytes == 0 && !self.has_waiting_pairs() {
            // All ranks may start together, so what this one could use earlier means nothing.
            (self.extension, self.round_trip_time, self.round_bytes) = (0, None, [0; 2]);
        }
        let is_new = self.rotations[attempt as usize].entries.insert(create_entry(self.rank, peer));
        let is_bypass_reserved = self.bypass_peer.is_some() && self.bypass_peer == self.responsive_peer;
        let may_bypass =
            self.responsive_peer == Some(peer) || !(is_bypass_reserved || self.peer_charges.contains_key(&peer));
        if is_new && is_single && attempt == Attempt::First && may_bypass {
            self.bypass_peer = Some(peer);
        }
    }

    /// Releases the charges of a pair that has ended. It may still get one turn.
    pub fn remove_peer(&mut self, peer: u32) {
        self.used_bytes -= self.peer_charges.remove(&peer).unwrap_or(0);
        self.needs_wake |= self.has_waiting_pairs();
    }

    /// Applies the link's `capacity` in bytes per second, and its `round_trip_time` without the queue of this lane.
    pub fn update_link(&mut self, capacity: u64, round_trip_time: Duration) {
        let link_share = (capacity as f64 * SHARE_DURATION.as_secs_f64()) as u64 / self.rank_count;
        self.share = link_share.clamp(1, self.max_share);
        self.round_trip_time = Some(round_trip_time.min(self.round_trip_time.unwrap_or(round_trip_time)));
    }

    fn get_min_charge(&self) -> u64 {
        self.share / self.max_frame_count
    }

    fn get_resend_rate(&self) -> f64 {
        self.share as f64 / RESEND_PERIOD.as_secs_f64()
    }

    fn compute_resend_bytes(&self, now: Time) -> u64 {
        self.resend_bytes.saturating_sub(((now - self.resend_time).as_secs_f64() * self.get_resend_rate()) as u64)
    }

    fn compute_interval(&self, bytes: u64) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.get_resend_rate()).min(self.max_resend_interval)
    }

    /// Returns when a rate limit next permits a turn, if a pair waits for that.
    pub fn find_turn_time(&self) -> Option<Time> {
        self.find_resend_time().into_iter().chain(self.bypass_peer.map(|_| self.bypass_time)).min()
    }

    fn find_resend_time(&self) -> Option<Time> {
        let wait = self.compute_interval(self.resend_bytes.saturating_sub(self.share));
        (!self.rotations[Attempt::Resend as usize].entries.is_empty()).then(|| self.resend_time + wait)
    }

    /// Ends the wait of the next pair that may transmit. Returns its peer, the attempt and the bytes of its frame.
    pub fn take_turn(&mut self, now: Time) -> Option<(u32, Attempt, u64)> {
        if self.find_resend_time().is_some_and(|time| time <= now) {
            let allowance = self.share.saturating_sub(self.compute_resend_bytes(now)).max(MIN_ALLOWANCE);
            let rotation = &mut self.rotations[Attempt::Resend as usize];
            let peer = self.responsive_peer.take_if(|peer| rotation.entries.remove(&create_entry(self.rank, *peer)));
            return Some((peer.or_else(|| rotation.take_peer(|_| true))?, Attempt::Resend, allowance));
        }
        let limit = self.share + self.extension;
        let free_bytes = limit.saturating_sub(self.used_bytes);
        // The frames to a few silent peers can fill the window. Other pairs then have one short frame each.
        let pair_limit = (limit / self.get_min_charge().max(MIN_ALLOWANCE)).max(MIN_PAIR_COUNT);
        let rotation = &mut self.rotations[Attempt::First as usize];
        if (free_bytes > 0 || (self.peer_charges.len() as u64) < pair_limit)
            && let Some(peer) = rotation.take_peer(|peer| free_bytes > 0 || !self.peer_charges.contains_key(&peer))
        {
            self.bypass_peer.take_if(|bypass_peer| *bypass_peer == peer);
            return Some((peer, Attempt::First, free_bytes.max(MIN_ALLOWANCE)));
        }
        if self.loan_count > 0
            && let Some(peer) = rotation.take_peer(|peer| !self.peer_charges.contains_key(&peer))
        {
            self.loan_count -= 1;
            self.bypass_peer.take_if(|bypass_peer| *bypass_peer == peer);
            return Some((peer, Attempt::First, LOAN_ALLOWANCE));
        }
        // The relay has counted a loan for the present, so the remainder is not saved up.
        self.loan_count = 0;
        let peer = self.bypass_peer.take_if(|_| self.bypass_time <= now)?;
        rotation.entries.remove(&create_entry(self.rank, peer));
        self.bypass_time = now + self.compute_interval(self.get_min_charge().max(BYPASS_CHARGE));
        Some((peer, Attempt::First, 1))
    }

    /// Returns the number of turns for which to ask a relay, after [`take_turn`](Self::take_turn) has returned `None`. A pair
    /// with a frame in flight needs no loan, and late acknowledgments show a queue to which none should be added.
    pub fn poll_loan_request(&mut self, now: Time) -> Option<u32> {
        let entries = &self.rotations[Attempt::First as usize].entries;
        if entries.is_empty() || now < self.loan_request_time || !self.is_timely(self.mean_delay) {
            return None;
        }
        let peers = entries.iter().filter(|(_, peer)| !self.peer_charges.contains_key(peer));
        let count = peers.take(RELAY_FRAME_COUNT as usize).count() as u32;
        (count > 0).then(|| {
            self.loan_request_time = now + SHARE_DURATION;
            count
        })
    }

    /// Accepts a relay's answer. If that `is_complete`, the pool has room, and the next request may follow at once.
    pub fn add_loan(&mut self, count: u32, is_complete: bool) {
        self.loan_count = count;
        self.needs_wake |= self.has_waiting_pairs();
        if is_complete {
            self.loan_request_time = Time(0);
        }
    }

    fn is_timely(&self, delay: Duration) -> bool {
        self.round_trip_time.is_some_and(|time| delay <= time * 3 / 2 + ACKNOWLEDGMENT_MARGIN)
    }

    /// Charges a frame of `length` bytes that leaves through `copy_count` relays.
    pub fn add_frame(&mut self, now: Time, peer: u32, attempt: Attempt, length: u64, copy_count: u64) -> ControlCharge {
        let mut bytes = (length + FRAME_OVERHEAD).max(self.get_min_charge());
        if attempt == Attempt::First {
            *self.peer_charges.entry(peer).or_default() += bytes;
            self.used_bytes += bytes;
        } else {
            bytes *= copy_count;
            (self.resend_bytes, self.resend_time) = (self.compute_resend_bytes(now).min(self.share) + bytes, now);
        }
        ControlCharge { peer, attempt, bytes, round_index: self.round_index }
    }

    /// Returns the time that an acknowledgment will take, given the link's `round_trip_time`. While pairs wait, the queues of
    /// relays and ranks add to that, and a pair with only one frame has no measurement of its own. Those queues
    /// vary between empty and full, so twice their mean covers them.
    pub fn estimate_delay(&self, round_trip_time: Duration) -> Duration {
        if self.has_waiting_pairs() { round_trip_time.max(2 * self.mean_delay) } else { round_trip_time }
    }

    /// Handles the acknowledgment of a frame, which took `delay`. After its timeout a frame has no `charge`.
    pub fn record_acknowledgment(&mut self, charge: Option<ControlCharge>, delay: Duration) {
        self.mean_delay = (self.mean_delay * 7 + delay.min(self.max_resend_interval)) / 8;
        let Some(charge) = charge else { return };
        self.responsive_peer = Some(charge.peer);
        if charge.round_index == self.round_index {
            (self.round_index, self.round_bytes) = (self.round_index.wrapping_add(1), [0, self.round_bytes[0]]);
        }
        self.round_bytes[0] += charge.bytes;
        if charge.attempt == Attempt::Resend {
            self.resend_bytes = self.resend_bytes.saturating_sub(charge.bytes);
        } else if !self.is_timely(delay) {
            self.extension = self.extension.saturating_sub(charge.bytes);
        } else if !self.rotations[Attempt::First as usize].entries.is_empty()
            && self.round_bytes[1] < MAX_ROUND_FACTOR * self.max_share
        {
            let growth =
                if self.share + self.extension < MAX_DOUBLING_WINDOW { charge.bytes } else { charge.bytes / 2 };
            self.extension = (self.extension + growth).min(MAX_EXTENSION);
        }
        self.release_charge(charge);
    }

    /// Handles the timeout of a frame.
    pub fn record_timeout(&mut self, charge: ControlCharge) {
        if charge.attempt == Attempt::First {
            self.extension = self.extension.saturating_sub(charge.bytes);
        }
        self.release_charge(charge);
    }

    fn release_charge(&mut self, ControlCharge { peer, attempt, bytes, .. }: ControlCharge) {
        if attempt == Attempt::First {
            let peer_bytes = self.peer_charges.remove(&peer).expect("a frame in flight is charged") - bytes;
            self.peer_charges.extend((peer_bytes > 0).then_some((peer, peer_bytes)));
            self.used_bytes -= bytes;
        }
        self.needs_wake |= self.has_waiting_pairs();
    }

    /// Forgets the resends and the delays of an outage of the whole site that has ended.
    pub fn reset_backoff(&mut self) {
        (self.resend_bytes, self.mean_delay) = (0, Duration::ZERO);
    }

    /// Returns whether a pair may have got a turn since the last call.
    pub fn take_wake(&mut self) -> bool {
        std::mem::take(&mut self.needs_wake)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP_TIME: Duration = Duration::from_millis(45);

    /// Returns the window of one of 480 ranks on 10 Gbps, for which each rank of the other site waits.
    fn create_window(attempt: Attempt) -> ControlWindow {
        let mut job = Job::new("test", "unused");
        ["ocean", "atmosphere"].into_iter().for_each(|name| job.add_site(name, 480));
        let mut window = ControlWindow::new(&job, 0, 1);
        (480..960).for_each(|peer| window.add_peer(peer, attempt, false));
        window.update_link(1_250_000_000, ROUND_TRIP_TIME);
        window
    }

    fn send_frames(window: &mut ControlWindow, now: Time) -> Vec<ControlCharge> {
        let send_frame = || window.take_turn(now).map(|(peer, attempt, _)| window.add_frame(now, peer, attempt, 80, 2));
        std::iter::from_fn(send_frame).collect()
    }

    #[test]
    fn window_grows_only_with_timely_acknowledgments() {
        for (delay, expected_counts) in [(ROUND_TRIP_TIME, [8, 12, 18]), (4 * ROUND_TRIP_TIME, [8, 8, 8])] {
            let mut window = create_window(Attempt::First);
            let counts = [(); 3].map(|()| {
                let charges = send_frames(&mut window, Time(0));
                charges.iter().for_each(|charge| window.record_acknowledgment(Some(*charge), delay));
                charges.len()
            });
            assert_eq!(counts, expected_counts);
        }
    }

    #[test]
    fn paused_node_of_128_ranks_does_not_block_the_other_pairs() {
        let (mut window, mut answered_count) = (create_window(Attempt::First), 0);
        for _ in 0..40 {
            for charge in send_frames(&mut window, Time(0)).into_iter().filter(|charge| charge.peer >= 608) {
                window.record_acknowledgment(Some(charge), ROUND_TRIP_TIME);
                answered_count += 1;
            }
        }
        assert_eq!(answered_count, 352);
    }

    /// The engine would take an overdue timer for a stall of its rank.
    #[test]
    fn bypass_has_a_rate_limit_and_leaves_no_overdue_timer() {
        let (mut window, now) = (create_window(Attempt::First), Time(1_000_000_000));
        window.rotations = Default::default();
        let charge = window.add_frame(now, 480, Attempt::First, 80, 1);
        window.record_acknowledgment(Some(charge), ROUND_TRIP_TIME);
        window.add_frame(now, 480, Attempt::First, window.share, 1);
        for expected_count in [1, 0] {
            window.add_peer(480, Attempt::First, true);
            assert_eq!(send_frames(&mut window, now).len(), expected_count);
            assert!(window.find_turn_time().is_none_or(|time| time > now));
        }
    }

    #[test]
    fn resends_of_all_pairs_share_one_rate_and_leave_the_window_free() {
        let mut window = create_window(Attempt::Resend);
        let count: usize =
            (1..=300).map(|step| send_frames(&mut window, Time(0) + step * RESEND_PERIOD / 30).len()).sum();
        assert!((40..=45).contains(&count), "{count} resends in ten periods");
        window.add_peer(480, Attempt::First, false);
        assert_eq!(send_frames(&mut window, Time(0) + 10 * RESEND_PERIOD).len(), 1);
    }
}
