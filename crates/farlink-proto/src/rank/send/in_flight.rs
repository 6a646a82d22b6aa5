//! The unacknowledged transmissions to one peer, and their resend timers.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::rank::send::control_window::ControlCharge;
use crate::rank::send::outbound::SegmentRange;
use crate::rank::send::resend_timeout::{ResendTimeout, UNDISTURBED_MARGIN};
use crate::rank::send::send_window::{LaneLoad, SendWindow};
use crate::wire::INITIAL_SEQUENCE;
use crate::wire::routed::{Notice, PROBING_FAILURE_COUNT};
use crate::{Lane, OverloadAllowance, Time};

/// The most expired transmissions whose late acknowledgment is still understood.
const MAX_EXPIRED_COUNT: usize = 1024;
/// After this many, a restored route no longer opens the window: each burst would overload the link.
const FLAPPING_FAILURE_COUNT: u32 = 6;
/// A resend that waits longer than this for a grant of another relay takes any.
const MAX_RESEND_WAIT: Duration = Duration::from_secs(1);

pub(crate) struct Transmission {
    pub lane: Lane,
    /// The index of the only relay of this site that carried it, unless it was redundant.
    pub relay_index: Option<usize>,
    pub length: u64,
    /// Present on the control lane, until the timer expires.
    pub charge: Option<ControlCharge>,
    pub segment_ranges: Vec<SegmentRange>,
    pub notices: Vec<Notice>,
    pub send_time: Time,
    pub deadline: Time,
    /// The deadline that applies once a loss is plausible.
    pub early_deadline: Time,
}

#[derive(Default)]
struct LaneState {
    load: LaneLoad,
    /// Consecutive timeouts without an acknowledgment. Transmissions that were in flight together count once.
    timeout_count: u32,
    last_timeout_time: Time,
    /// Like `timeout_count`, but only an acknowledgment resets it.
    failure_count: u32,
    /// The relays that have carried one of them in this rotation, as bits by index modulo 64.
    failed_relays: u64,
}

impl LaneState {
    fn has_waited(&self, now: Time) -> bool {
        self.load.frame_count == 0 && now - self.last_timeout_time > MAX_RESEND_WAIT
    }
}

pub(crate) struct InFlightFrames {
    next_transmission: u64,
    pending: BTreeMap<u64, Transmission>,
    /// Their content is queued again, but a late acknowledgment still saves the resend.
    expired: BTreeMap<u64, Transmission>,
    lanes: [LaneState; 2],
    window: SendWindow,
    timeout: ResendTimeout,
    /// Grows with the acknowledgments of expired transmissions, whose resends have only added to the receiver's load.
    overload: OverloadAllowance<Time>,
}

impl InFlightFrames {
    pub fn new(failure_timeout: Duration) -> Self {
        Self {
            next_transmission: INITIAL_SEQUENCE,
            pending: BTreeMap::new(),
            expired: BTreeMap::new(),
            lanes: Default::default(),
            window: SendWindow::default(),
            timeout: ResendTimeout::default(),
            overload: OverloadAllowance::new(failure_timeout),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    /// Returns the bytes that may be transmitted on `lane` now. A silent receiver gets one frame at a time.
    pub fn get_allowance(&self, lane: Lane) -> u64 {
        let state = &self.lanes[lane as usize];
        let is_searching =
            state.timeout_count >= PROBING_FAILURE_COUNT || state.failure_count >= FLAPPING_FAILURE_COUNT;
        self.window.get_allowance(lane, state.load, is_searching)
    }

    pub fn get_failure_count(&self, lane: Lane) -> u32 {
        self.lanes[lane as usize].failure_count
    }

    /// Returns whether the next frame should avoid the relay with index `relay_index`, so that resends try each in turn.
    /// If the others grant nothing, any relay may carry it.
    pub fn has_relay_failed(&self, now: Time, lane: Lane, relay_index: usize) -> bool {
        let state = &self.lanes[lane as usize];
        state.failure_count >= PROBING_FAILURE_COUNT
            && state.failed_relays & (1 << (relay_index % 64)) != 0
            && !state.has_waited(now)
    }

    pub fn has_pending_frames(&self, lane: Lane) -> bool {
        self.lanes[lane as usize].load.frame_count > 0
    }

    /// Returns whether `lane` has a transmission without an acknowledgment, in flight or expired.
    pub fn has_unacknowledged_frames(&self, lane: Lane) -> bool {
        let state = &self.lanes[lane as usize];
        state.load.frame_count > 0 || state.failure_count > 0
    }

    /// Returns the early deadline and the deadline of a new transmission.
    pub fn compute_deadlines(
        &self,
        now: Time,
        lane: Lane,
        expected_delay: Duration,
        is_disrupted: bool,
    ) -> (Time, Time) {
        let LaneState { failure_count, timeout_count, .. } = self.lanes[lane as usize];
        let early_deadline = now + self.timeout.compute_timeout(expected_delay, failure_count, timeout_count > 0);
        let margin = match (is_disrupted, failure_count) {
            (true, _) => Duration::ZERO,
            (false, 0) => self.overload.get_duration(now).max(UNDISTURBED_MARGIN),
            (false, _) => self.overload.get_duration(now),
        };
        (early_deadline, early_deadline + margin)
    }

    /// Applies the early deadlines, because frames or their acknowledgments may have been lost.
    pub fn handle_disruption(&mut self) {
        for transmission in self.pending.values_mut() {
            transmission.deadline = transmission.deadline.min(transmission.early_deadline);
        }
    }

    /// Makes no transmission on `lane` wait longer than one that leaves now. Its deadline may rest on a far longer
    /// `expected_delay`, of a link that has recovered since.
    pub fn limit_deadlines(&mut self, now: Time, lane: Lane, expected_delay: Duration) {
        let (early_deadline, deadline) = self.compute_deadlines(now, lane, expected_delay, false);
        for transmission in self.pending.values_mut().filter(|transmission| transmission.lane == lane) {
            transmission.early_deadline = transmission.early_deadline.min(early_deadline);
            transmission.deadline = transmission.deadline.min(deadline);
        }
    }

    /// Records a transmission and returns its number.
    pub fn add_transmission(&mut self, transmission: Transmission) -> u64 {
        let state = &mut self.lanes[transmission.lane as usize];
        state.load.bytes += transmission.length;
        state.load.frame_count += 1;
        self.next_transmission += 1;
        self.pending.insert(self.next_transmission, transmission);
        self.next_transmission
    }

    pub fn acknowledge_transmission(&mut self, now: Time, number: u64) -> Option<Transmission> {
        let transmission = match self.pending.remove(&number) {
            Some(transmission) => {
                self.lanes[transmission.lane as usize].load.bytes -= transmission.length;
                self.lanes[transmission.lane as usize].load.frame_count -= 1;
                // The limit excludes the duration of this rank's own pause.
                self.timeout.record_delay(now.min(transmission.early_deadline) - transmission.send_time);
                transmission
            }
            None => {
                let transmission = self.expired.remove(&number)?;
                self.overload.record_delay(now, now - transmission.deadline);
                transmission
            }
        };
        let state = &mut self.lanes[transmission.lane as usize];
        (state.timeout_count, state.failure_count, state.failed_relays) = (0, 0, 0);
        self.window.record_acknowledgment(now, transmission.lane, transmission.length, now - transmission.send_time);
        Some(transmission)
    }

    pub fn handle_long_queue(&mut self, now: Time, number: u64) {
        if let Some(transmission) = self.pending.get(&number) {
            self.window.record_long_queue(now, transmission.length, self.lanes[Lane::Bulk as usize].load.bytes);
        }
    }

    /// Handles a relay's notice of a drop, and returns the new deadline.
    pub fn handle_drop(&mut self, now: Time, number: u64, is_overflow: bool) -> Option<Time> {
        let transmission = self.pending.get_mut(&number)?;
        if is_overflow {
            self.window.record_overflow(now, transmission.send_time, self.lanes[Lane::Bulk as usize].load.bytes);
        }
        // At the least window, only the timer and its backoff can slow the sender further.
        let is_immediate = !is_overflow || !self.window.is_minimal();
        transmission.deadline = if is_immediate { now } else { transmission.early_deadline.max(now) };
        Some(transmission.deadline)
    }

    /// Advances the timers of the transmissions that only `relay_index` carried.
    pub fn handle_relay_loss(&mut self, relay_index: usize, deadline: Time) {
        for transmission in
            self.pending.values_mut().filter(|transmission| transmission.relay_index == Some(relay_index))
        {
            transmission.deadline = transmission.deadline.min(deadline);
        }
    }

    /// Forgets the backoff of an outage that has ended, and advances the timers that have backed off.
    pub fn reset_backoff(&mut self, now: Time) {
        for transmission in self.pending.values_mut() {
            if self.lanes[transmission.lane as usize].timeout_count > 0 {
                transmission.deadline = transmission.deadline.min(now);
            }
        }
        // A route that returns several times within one timeout must not keep that timeout from counting.
        for state in self.lanes.iter_mut().filter(|state| state.timeout_count > 0) {
            (state.timeout_count, state.last_timeout_time) = (0, now);
        }
    }

    /// Passes each transmission whose timer has expired to `requeue`, and returns the next deadline.
    pub fn expire_transmissions(&mut self, now: Time, mut requeue: impl FnMut(&mut Transmission)) -> Option<Time> {
        for (number, mut transmission) in self.pending.extract_if(.., |_, transmission| transmission.deadline <= now) {
            let state = &mut self.lanes[transmission.lane as usize];
            state.load.bytes -= transmission.length;
            state.load.frame_count -= 1;
            if transmission.send_time >= state.last_timeout_time {
                state.timeout_count += 1;
                state.failure_count += 1;
                let bit = transmission.relay_index.map_or(0, |relay_index| 1 << (relay_index % 64));
                state.failed_relays = if state.failed_relays & bit == 0 { state.failed_relays | bit } else { bit };
                state.last_timeout_time = now;
            }
            requeue(&mut transmission);
            self.expired.insert(number, transmission);
        }
        while self.expired.len() > MAX_EXPIRED_COUNT {
            self.expired.pop_first();
        }
        self.pending.values().map(|transmission| transmission.deadline).min()
    }

    /// Releases the state of past losses on each lane that has nothing in flight and, by `has_output`, nothing to transmit.
    ///
    /// Its content may have been acknowledged on the other lane.
    pub fn clear_history(&mut self, has_output: [bool; 2]) {
        for (state, _) in self
            .lanes
            .iter_mut()
            .zip(has_output)
            .filter(|(state, has_output)| state.load.frame_count == 0 && !has_output)
        {
            *state = LaneState::default();
        }
        if self.is_empty() && has_output == [false; 2] {
            self.expired.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Correct: a frame that is lost on the way to a receiver that answers promptly again is resent within about 1 s.
    #[test]
    fn known_issue_unreported_loss_waits_for_the_overload_allowance() {
        let mut frames = InFlightFrames::new(Duration::from_mins(10));
        // Returns the timeout of a frame whose acknowledgment takes `delay`.
        let mut transmit_frame = |seconds, delay: Duration| {
            let send_time = Time(0) + Duration::from_secs(seconds);
            let (early_deadline, deadline) =
                frames.compute_deadlines(send_time, Lane::Bulk, Duration::from_millis(45), false);
            let number = frames.add_transmission(Transmission {
                lane: Lane::Bulk,
                relay_index: Some(0),
                length: 1000,
                charge: None,
                segment_ranges: Vec::new(),
                notices: Vec::new(),
                send_time,
                deadline,
                early_deadline,
            });
            frames.expire_transmissions(send_time + delay, |_| {});
            frames.acknowledge_transmission(send_time + delay, number).unwrap();
            deadline - send_time
        };
        let timeouts = [(0, 5000), (6, 5000), (12, 5000), (18, 45), (19, 45)]
            .map(|(seconds, milliseconds)| transmit_frame(seconds, Duration::from_millis(milliseconds)));
        assert!(timeouts[0] < Duration::from_millis(1100) && timeouts[4] > Duration::from_secs(9), "{timeouts:?}");
    }
}
