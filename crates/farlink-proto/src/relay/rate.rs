//! A relay's sending rate toward one site.
//!
//! The goal is a full link with an empty bottleneck queue, because control messages cannot pass that queue. The rate
//! rises while the queue is empty. When a queue appears, the delivery rate is the available capacity: the rate drops
//! to it, and briefly below it to drain the queue. The estimate is kept through idle periods.

use std::time::Duration;

use crate::Time;

/// In bytes per second, like every rate here.
const INITIAL_RATE: f64 = 1.25e6;
const MIN_RATE: f64 = 2e4;
/// The ratio of the rate to the delivery rate, until the first queue appears.
const STARTUP_GAIN: f64 = 2.1;
/// A longer queue is congestion. On a slow link the threshold grows to the duration of `BURST_LENGTH`.
const CONGESTION_DELAY: Duration = Duration::from_millis(2);
const BURST_LENGTH: f64 = 128e3;
/// The limit of that growth. A bottleneck queue that is shorter than the threshold would overflow unnoticed.
const MAX_CONGESTION_DELAY: Duration = Duration::from_millis(10);
/// The first relative increase beyond the last known capacity, its growth in each round, and its limit.
const INITIAL_STEP: f64 = 0.002;
const STEP_GROWTH: f64 = 1.5;
const MAX_STEP: f64 = 0.25;
/// A queue that survives this many reductions belongs to other traffic.
const FOREIGN_QUEUE_ROUND_COUNT: u32 = 3;
/// The largest first reduction, apart from undoing the last two steps. Most short queues are scheduling noise.
const FIRST_REDUCTION: f64 = 0.012;
/// Startup also ends when the delivery rate has not grown by a quarter in this many rounds.
const STARTUP_PLATEAU_ROUND_COUNT: u32 = 4;
/// The capacity is known after this many congestion episodes.
const CONVERGENCE_EPISODE_COUNT: u32 = 3;

/// What the other site's relays have measured.
pub(super) struct Feedback {
    pub queue_delay: Duration,
    /// The time from a change of the rate until feedback shows it.
    pub round_duration: Duration,
    pub own_rate: f64,
    /// The delivery rate of all relays of this site.
    pub site_rate: f64,
    /// The number of relays of this site that share the link.
    pub serving_count: usize,
    /// The highest capacity estimate of the other relays of this site, or 0.
    pub sibling_capacity: f64,
}

pub(super) struct RateController {
    rate: f64,
    /// The rate at which the last congestion began.
    plateau: f64,
    /// The capacity for all relays of this site. Zero until it is measured.
    capacity: f64,
    /// This relay's recent part of the site's delivery rate.
    share: f64,
    step: f64,
    /// The last two relative increases. Feedback arrives too late to prevent them.
    last_steps: [f64; 2],
    episode_count: u32,
    /// The delivery rate at its last substantial growth in startup, and the number of rounds since.
    startup_growth: (f64, u32),
    serving_count: usize,
    round_end: Time,
    round_start: Time,
    round_sent_bytes: u64,
    /// The factor that drains the queue, until `round_end`.
    drain_factor: f64,
    congested_round_count: u32,
    /// The part of the queueing delay that is attributed to other traffic.
    tolerated_delay: Duration,
    last_queue_time: Time,
    /// When frames last waited for the pacer, and when they last waited at all.
    last_paced_time: Option<Time>,
    last_backlog_time: Option<Time>,
}

impl Default for RateController {
    fn default() -> Self {
        Self {
            rate: INITIAL_RATE,
            plateau: 0.0,
            capacity: 0.0,
            share: 1.0,
            step: INITIAL_STEP,
            last_steps: [0.0; 2],
            episode_count: 0,
            startup_growth: (0.0, 0),
            serving_count: 1,
            round_end: Time(0),
            round_start: Time(0),
            round_sent_bytes: 0,
            drain_factor: 1.0,
            congested_round_count: 0,
            tolerated_delay: Duration::ZERO,
            last_queue_time: Time(0),
            last_paced_time: None,
            last_backlog_time: None,
        }
    }
}

impl RateController {
    /// Returns this relay's rate, given the configured `limit` of the whole site.
    pub fn get_rate(&self, limit: f64) -> f64 {
        (self.rate * self.drain_factor).min(limit / self.serving_count as f64).max(MIN_RATE)
    }

    /// Returns the measured capacity of the link, or 0.
    pub fn get_capacity(&self) -> f64 {
        self.capacity
    }

    /// Returns the capacity, or during startup the rate that the site has reached.
    pub fn estimate_capacity(&self) -> f64 {
        if self.is_in_startup() { self.rate / STARTUP_GAIN * self.serving_count as f64 } else { self.capacity }
    }

    pub fn is_in_startup(&self) -> bool {
        self.capacity == 0.0
    }

    pub fn has_converged(&self) -> bool {
        self.episode_count >= CONVERGENCE_EPISODE_COUNT
    }

    /// Takes an equal share of the capacity, which the other relays of the site do at the same events.
    pub fn take_equal_share(&mut self) {
        self.share = 1.0 / self.serving_count as f64;
        if !self.is_in_startup() {
            self.rate = self.capacity * self.share;
            (self.plateau, self.step, self.drain_factor) = (self.rate, INITIAL_STEP, 1.0);
        }
    }

    pub fn record_transmission(&mut self, length: u64) {
        self.round_sent_bytes += length;
    }

    /// Records that frames wait: for the pacer if `is_paced`, or else for a stream or a window.
    pub fn record_backlog(&mut self, now: Time, is_paced: bool) {
        self.last_backlog_time = Some(now);
        if is_paced {
            self.last_paced_time = Some(now);
        }
    }

    pub fn handle_feedback(&mut self, now: Time, feedback: &Feedback) {
        let serving_count = feedback.serving_count.max(1);
        let adopts_capacity = self.is_in_startup() && feedback.sibling_capacity > 0.0;
        if adopts_capacity {
            (self.capacity, self.episode_count) = (feedback.sibling_capacity, 1);
        }
        if std::mem::replace(&mut self.serving_count, serving_count) != serving_count || adopts_capacity {
            self.take_equal_share();
            self.start_round(now, feedback.round_duration);
        }
        let burst_duration = Duration::from_secs_f64(BURST_LENGTH / feedback.site_rate.max(self.rate));
        let threshold = burst_duration.clamp(CONGESTION_DELAY, MAX_CONGESTION_DELAY);
        if feedback.queue_delay > threshold {
            self.last_queue_time = now;
        } else if now - self.last_queue_time > 16 * feedback.round_duration {
            self.tolerated_delay = Duration::ZERO;
        }

        let is_recent = |time: Option<Time>| time.is_some_and(|time| now - time < feedback.round_duration);
        let (is_backlogged, is_paced) = (is_recent(self.last_backlog_time), is_recent(self.last_paced_time));
        let excess = feedback.queue_delay.saturating_sub(self.tolerated_delay);
        let is_reducing = self.congested_round_count > 0;
        if excess > threshold && is_backlogged && (now >= self.round_end || !is_reducing) {
            return self.reduce_rate(now, feedback, excess);
        }
        if self.is_in_startup() {
            self.rate = self.rate.max(feedback.own_rate * STARTUP_GAIN);
        }
        if now < self.round_end {
            return;
        }
        let is_delivered = feedback.own_rate > 0.8 * self.rate;
        if is_backlogged && feedback.own_rate > 0.0 {
            self.share += (feedback.own_rate / feedback.site_rate.max(feedback.own_rate) - self.share) / 4.0;
        }
        if self.is_in_startup() {
            self.detect_startup_plateau(feedback, is_backlogged);
        } else if excess < threshold / 2 && is_paced && is_delivered && !is_reducing {
            self.raise_rate(feedback);
        }
        (self.congested_round_count, self.drain_factor) = (0, 1.0);
        self.start_round(now, feedback.round_duration);
    }

    /// Ends startup where something other than a queue limits the rate: a policer, packet loss or a processor.
    fn detect_startup_plateau(&mut self, feedback: &Feedback, is_backlogged: bool) {
        let (rate, round_count) = self.startup_growth;
        self.startup_growth = match feedback.own_rate > 1.25 * rate {
            true => (feedback.own_rate, 0),
            false => (rate, round_count + u32::from(is_backlogged && rate > 0.0)),
        };
        if self.startup_growth.1 >= STARTUP_PLATEAU_ROUND_COUNT {
            self.end_startup(feedback);
        }
    }

    /// The first queue can be a burst, so probing continues with large steps until the next one.
    fn end_startup(&mut self, feedback: &Feedback) {
        self.rate = feedback.own_rate.max(self.rate / STARTUP_GAIN).max(MIN_RATE);
        (self.plateau, self.step) = (self.rate, MAX_STEP);
        self.capacity = self.rate.max(feedback.site_rate);
    }

    /// Reacts to a queue so full that it drops the heartbeats that would report it. The plateau lags by one
    /// halving, so the rate returns quickly if a single loss had another cause.
    pub fn handle_overflow(&mut self) {
        self.plateau = self.plateau.min(self.rate);
        self.rate = (self.rate / 2.0).max(MIN_RATE);
        self.capacity = self.rate * self.serving_count as f64;
    }

    fn start_round(&mut self, now: Time, duration: Duration) {
        (self.round_start, self.round_end, self.round_sent_bytes) = (now, now + duration, 0);
    }

    /// Returns quickly to the plateau, in case the congestion was transient, and then probes ever faster beyond it.
    fn raise_rate(&mut self, feedback: &Feedback) {
        let recovery = ((self.plateau / self.rate - 1.0) / 2.0).min(MAX_STEP);
        let step = recovery.max(self.step);
        if recovery <= self.step {
            self.step = (self.step * STEP_GROWTH).min(MAX_STEP);
        }
        self.rate *= 1.0 + step;
        self.last_steps = [step, self.last_steps[0]];
        self.capacity = self.capacity.max(feedback.site_rate.min(self.rate * self.serving_count as f64));
    }

    fn reduce_rate(&mut self, now: Time, feedback: &Feedback, excess: Duration) {
        let sent_rate = self.round_sent_bytes as f64 / (now - self.round_start).as_secs_f64().max(1e-3);
        // While a queue of this relay's own drains, more is delivered than sent.
        if self.congested_round_count >= FOREIGN_QUEUE_ROUND_COUNT
            && feedback.own_rate < (1.2 * sent_rate).min(0.7 * self.plateau)
        {
            self.tolerated_delay = 2 * feedback.queue_delay;
            (self.rate, self.drain_factor, self.congested_round_count) = (self.plateau.max(self.rate), 1.0, 0);
            return self.start_round(now, feedback.round_duration);
        }
        let queued_fraction = excess.as_secs_f64() / feedback.round_duration.as_secs_f64();
        if self.is_in_startup() {
            self.end_startup(feedback);
        } else if self.congested_round_count == 0 {
            // The delivery rate is measured over a period that began before the queue did, so it is too low.
            let old_rate = self.rate;
            let floor = old_rate / (1.0 + FIRST_REDUCTION + self.last_steps.iter().sum::<f64>());
            self.rate = feedback.own_rate.clamp(floor, old_rate * (1.0 - INITIAL_STEP)).max(MIN_RATE);
            self.plateau = (self.rate + old_rate) / 2.0;
            self.capacity = self.rate / self.share.max(0.01);
            self.step = if self.has_converged() { INITIAL_STEP } else { (self.step / 8.0).max(INITIAL_STEP) };
        } else {
            let floor = self.rate * (1.0 - queued_fraction).clamp(0.1, 0.9) / f64::from(self.congested_round_count);
            self.rate = feedback.own_rate.clamp(floor, self.rate).max(MIN_RATE);
            self.capacity = self.rate / self.share.max(0.01);
        }
        self.drain_factor = (1.0 - queued_fraction).max(0.5);
        self.last_steps = [0.0; 2];
        self.episode_count = self.episode_count.saturating_add(u32::from(self.congested_round_count == 0));
        self.congested_round_count += 1;
        self.start_round(now, feedback.round_duration + excess.min(feedback.round_duration));
    }
}
