//! The model of one bottleneck: a capacity, and a queue that grows while the rate exceeds the capacity.
//!
//! The rate is `capacity × gain × drain_factor`.
//!
//! - `capacity` rises to whatever is delivered. It falls only on evidence that the bottleneck is full: a standing queue
//!   or an overflow. An idle period or a host that is busy for a moment gives no such evidence.
//! - `gain` probes for more capacity. It is just below 1 after a measurement, and rises in each round without a queue:
//!   slowly at first, and by doubling steps once more is delivered.
//! - `drain_factor` removes a queue, in proportion to its length.
//!
//! A queue that does not respond to the rate is not this site's, and its measurements are undone.

use std::time::Duration;

use super::MIN_RATE;
use crate::Time;

/// The gain after a measurement of the capacity, and the gain of the startup.
const MIN_GAIN: f64 = 0.985;
const MAX_GAIN: f64 = 2.0;
/// Below this capacity the heartbeats are rare, so more than that gain would overflow a queue of one round trip.
const MIN_QUICK_CAPACITY: f64 = 1e7;
const MAX_LOW_RATE_GAIN: f64 = 1.6;
/// The highest gain beside a queue, on a plateau of the delivery rate, and in a return to the former capacity.
const MAX_CAUTIOUS_GAIN: f64 = 1.25;
/// The delivery rate has a plateau if it has grown by less than this factor in two rounds.
const PLATEAU_FACTOR: f64 = 1.1;
/// The first increase of the gain after a measurement, and the factor by which each further one is larger.
const INITIAL_STEP: f64 = 0.002;
const STEP_FACTOR: f64 = 1.15;
/// That factor on a link with a long round trip, whose steps would otherwise need three times as long to find a capacity.
const LONG_ROUND_STEP_FACTOR: f64 = STEP_FACTOR * STEP_FACTOR * STEP_FACTOR;
/// The step after a sign that capacity has become free.
const PROBE_STEP: f64 = 0.12;
/// The steps double once the capacity has grown by this factor since the measurement.
const MIN_GROWTH_FACTOR: f64 = 1.03;
/// The largest step near a rate that has overflowed a short queue. The feedback of such steps arrives before about 2 ms
/// have queued.
const MAX_SHORT_QUEUE_STEP: f64 = 0.008;
/// A queue is drained over this many rounds. Below one, the delay of the feedback would cause oscillation.
const DRAIN_ROUND_COUNT: f64 = 1.5;
const MIN_DRAIN_FACTOR: f64 = 0.3;
/// One measurement lowers the capacity at most to this fraction.
const MIN_CAPACITY_FRACTION: f64 = 0.25;
/// A delay is foreign if it has stood for this many rounds, of which the last two have left that fraction of it.
const FOREIGN_ROUND_COUNT: usize = 5;
const FOREIGN_FRACTION: f64 = 0.8;
/// Loss-based flows lengthen their queue by less than this many seconds per second, and a startup by five times as much.
const MAX_FOREIGN_GROWTH: f64 = 0.05;
/// A foreign delay up to this is jitter. A longer one is the queue of loss-based flows, if those have taken the delivery
/// rate down to that fraction.
const MAX_JITTER: Duration = Duration::from_millis(8);
const MAX_YIELDED_FRACTION: f64 = 0.7;
/// A lower rate takes at least this many rounds to shorten the queue that the feedback shows.
const MIN_RESPONSE_ROUND_COUNT: f64 = 0.8;
/// A queue that ends sooner after its measurement adds this fraction of its delay to the jitter.
const JITTER_GAIN: f64 = 0.25;
/// The jitter shrinks by this factor in each round, so a mistake corrects itself.
const JITTER_DECAY: f64 = 0.98;
/// The number of rounds whose delivery rates are kept.
pub(super) const HISTORY_LENGTH: usize = 4;

/// What one heartbeat shows of a bottleneck.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub delay: Duration,
    /// The mean over `window`.
    pub delivery_rate: f64,
    pub window: Duration,
    pub round_duration: Duration,
    pub has_long_round_trip: bool,
    /// Whether frames have waited in this round or the one before.
    pub is_backlogged: bool,
    /// Whether any has waited for a stream or a window, instead of the pacer.
    pub is_blocked: bool,
    /// Whether the streams hold far more bytes than the path.
    pub is_backed_up: bool,
    /// Whether the relay's delivery rate is about its pacing rate.
    pub is_delivered: bool,
    /// Whether only a long queue may lower the capacity.
    pub is_least_share: bool,
}

/// What a measurement changes.
#[derive(Clone, Copy, Default)]
struct Estimate {
    capacity: f64,
    /// `capacity` at the last measurement, or `former_capacity` if that was little more.
    measured_capacity: f64,
    /// Follows a fall of `capacity` only by half with each queue. The gain returns to this rate quickly.
    former_capacity: f64,
    /// After the overflow of a short queue, the capacity up to which the steps stay small.
    small_step_limit: Option<f64>,
    gain: f64,
    step: f64,
    /// How often the bottleneck was found full.
    episode_count: u32,
}

impl Estimate {
    fn set_capacity(&mut self, capacity: f64) {
        (self.capacity, self.gain, self.step) = (capacity, MIN_GAIN, INITIAL_STEP);
        self.former_capacity = self.former_capacity.max(capacity);
        self.measured_capacity = self.former_capacity.min(PLATEAU_FACTOR * capacity);
    }

    fn start_episode(&mut self, capacity: f64) {
        self.former_capacity = self.former_capacity.midpoint(capacity);
        self.episode_count = self.episode_count.saturating_add(1);
    }

    fn has_grown(&self) -> bool {
        self.small_step_limit.is_none() && self.capacity > MIN_GROWTH_FACTOR * self.measured_capacity
    }

    fn raise_gain(&mut self, step_factor: f64) {
        let return_gain = (MIN_GAIN * self.former_capacity / self.capacity).midpoint(MIN_GAIN);
        self.gain = (self.gain + self.step).min(MAX_GAIN).max(return_gain.min(MAX_CAUTIOUS_GAIN));
        self.small_step_limit.take_if(|rate| self.capacity > *rate);
        let max_step = if self.small_step_limit.is_some() { MAX_SHORT_QUEUE_STEP } else { MAX_GAIN };
        self.step = (self.step * if self.has_grown() { 2.0 } else { step_factor }).min(max_step);
    }
}

/// A queue that has not been empty since it appeared.
struct Queue {
    /// The time of the last measurement, or of the first sample.
    time: Time,
    /// The delays at the last two of those times, the older one first.
    delays: [Duration; 2],
    measurement_count: usize,
    /// Whether it has appeared during a startup.
    has_appeared_in_startup: bool,
    /// The highest measured delivery rate.
    peak_rate: f64,
    /// The estimate before the first measurement.
    previous_estimate: Estimate,
}

impl Queue {
    /// Returns whether a startup cannot have caused this queue, which has stood for one window and now has `delay`. A rate
    /// above the capacity lengthens a queue quickly, or fills it, which stalls the delivery or the streams.
    fn is_foreign_to_startup(&self, now: Time, sample: Sample, delay: Duration) -> bool {
        let Estimate { gain, capacity, .. } = self.previous_estimate;
        // The window of a low rate outlasts the stall that a full queue causes.
        let min_factor = if capacity < MIN_QUICK_CAPACITY { PLATEAU_FACTOR.recip() } else { PLATEAU_FACTOR };
        let max_delay = self.delays[1] + (now - self.time).mul_f64(MAX_FOREIGN_GROWTH);
        self.has_appeared_in_startup
            && self.measurement_count == 0
            && gain >= MAX_CAUTIOUS_GAIN
            && (self.delays[1]..max_delay).contains(&delay)
            && sample.delivery_rate > min_factor * capacity
            && !(sample.is_backed_up || sample.is_blocked)
    }
}

/// The highest rates of the samples of one round.
#[derive(Clone, Copy, Default)]
struct PeakRates {
    sent: f64,
    delivered: f64,
}

pub(super) struct Bottleneck {
    estimate: Estimate,
    drain_factor: f64,
    step_factor: f64,
    /// The part of the delay that is no queue.
    jitter: Duration,
    queue: Option<Queue>,
    /// The delivery rates of the last rounds with a backlog, the newest one first.
    history: [f64; HISTORY_LENGTH],
    /// Of the present round and the earlier ones. Feedback describes the rate of a round ago, and packet loss an older one.
    peak_rates: [PeakRates; HISTORY_LENGTH],
}

impl Bottleneck {
    /// Returns a model in its startup, which has the given `rate`.
    pub fn new(rate: f64) -> Self {
        let capacity = (rate / MAX_LOW_RATE_GAIN).min(MIN_QUICK_CAPACITY.next_down()).max(rate / MAX_GAIN);
        let estimate = Estimate { capacity, gain: MAX_GAIN, step: MAX_GAIN, ..Estimate::default() };
        Self {
            estimate,
            drain_factor: 1.0,
            step_factor: STEP_FACTOR,
            jitter: Duration::ZERO,
            queue: None,
            history: [0.0; HISTORY_LENGTH],
            peak_rates: Default::default(),
        }
    }

    pub fn get_capacity(&self) -> f64 {
        self.estimate.capacity
    }

    /// Returns the rate without the reduction that drains a queue.
    pub fn get_base_rate(&self) -> f64 {
        let Estimate { capacity, gain, .. } = self.estimate;
        capacity * if capacity < MIN_QUICK_CAPACITY { gain.min(MAX_LOW_RATE_GAIN) } else { gain }
    }

    pub fn get_drain_factor(&self) -> f64 {
        self.drain_factor
    }

    /// Returns how often the bottleneck was found full.
    pub fn get_episode_count(&self) -> u32 {
        self.estimate.episode_count
    }

    pub fn has_queue(&self) -> bool {
        self.queue.is_some()
    }

    /// Returns whether a short queue has overflowed at about the present capacity.
    pub fn is_near_overflow(&self) -> bool {
        self.estimate.small_step_limit.is_some()
    }

    pub fn is_in_startup(&self) -> bool {
        self.estimate.gain >= MAX_GAIN
    }

    /// Returns whether the first startup may exceed the capacity by so much that a queue overflows before the feedback shows it.
    pub fn can_overshoot(&self) -> bool {
        let Estimate { gain, episode_count, .. } = self.estimate;
        episode_count == 0 && (gain > MAX_CAUTIOUS_GAIN || (gain == MAX_CAUTIOUS_GAIN && self.has_queue()))
    }

    /// Returns whether the capacity has just been measured, and nothing suggests a higher one.
    pub fn is_settled(&self) -> bool {
        let Estimate { gain, capacity, former_capacity, .. } = self.estimate;
        gain < 1.0 && self.queue.is_none() && capacity * PLATEAU_FACTOR > former_capacity
    }

    /// Returns the least delivery rate of the last three rounds. The repair of a loss releases a burst, which this excludes.
    pub fn get_sustained_rate(&self) -> f64 {
        self.history[0].min(self.history[1]).min(self.history[2])
    }

    /// Starts the startup again, from a `rate` that the bottleneck is known to carry.
    pub fn restart_startup(&mut self, rate: f64) {
        if rate > self.get_base_rate() {
            let Self { estimate: Estimate { capacity, gain, step, .. }, .. } = Self::new(rate);
            let capacity = capacity.max(self.estimate.capacity);
            self.estimate = Estimate { capacity, gain, step, small_step_limit: None, ..self.estimate };
            (self.queue, self.history, self.peak_rates) = Default::default();
        }
    }

    /// Takes `capacity` as measured.
    pub fn set_capacity(&mut self, capacity: f64) {
        self.estimate.set_capacity(capacity);
        self.queue = None;
    }

    /// Returns quickly to `capacity`, because the overflows since then may not have been the link's.
    pub fn forget_overflows(&mut self, capacity: f64) {
        self.estimate.former_capacity = self.estimate.former_capacity.max(capacity);
        self.estimate.small_step_limit = None;
    }

    pub fn accelerate_probing(&mut self) {
        self.estimate.step = self.estimate.step.max(2.0 * INITIAL_STEP);
    }

    /// Raises the rate by long steps, until the next queue.
    pub fn start_probe(&mut self) {
        self.estimate.step = self.estimate.step.max(PROBE_STEP);
    }

    /// Returns whether `sample` shows the queue of loss-based flows.
    pub fn handle_sample(&mut self, now: Time, sample: Sample) -> bool {
        self.step_factor = if sample.has_long_round_trip { LONG_ROUND_STEP_FACTOR } else { STEP_FACTOR };
        let delay = sample.delay.saturating_sub(self.jitter);
        self.drain_factor =
            (1.0 - delay.div_duration_f64(sample.round_duration) / DRAIN_ROUND_COUNT).max(MIN_DRAIN_FACTOR);
        if self.is_in_startup() && !sample.is_backed_up {
            self.raise_capacity(sample.delivery_rate);
        }
        self.record_peak_rates(sample);
        if delay.is_zero() || !sample.is_backlogged {
            if let Some(queue) = self
                .queue
                .take()
                .filter(|queue| queue.measurement_count == 1 && sample.is_backlogged && sample.is_delivered)
                && queue.delays[1] <= MAX_JITTER
                && !self.is_near_overflow()
                && now - queue.time < sample.round_duration.mul_f64(MIN_RESPONSE_ROUND_COUNT)
            {
                self.estimate = queue.previous_estimate;
                self.jitter = (self.jitter + queue.delays[1].mul_f64(JITTER_GAIN)).min(MAX_JITTER);
            }
            return false;
        }
        let has_appeared_in_startup = self.is_in_startup() || self.estimate.episode_count == 0;
        if self.drain_factor < MIN_GAIN {
            self.estimate.gain = self.estimate.gain.min(MAX_CAUTIOUS_GAIN);
        }
        let previous_estimate = self.estimate;
        let mut queue = self.queue.take().unwrap_or(Queue {
            time: now,
            delays: [delay; 2],
            measurement_count: 0,
            has_appeared_in_startup,
            peak_rate: 0.0,
            previous_estimate,
        });
        if now - queue.time >= if queue.measurement_count == 0 { sample.window } else { sample.round_duration } {
            let is_foreign = queue.measurement_count + 1 >= FOREIGN_ROUND_COUNT
                && delay > queue.delays[0].mul_f64(FOREIGN_FRACTION)
                && sample.is_delivered;
            if queue.is_foreign_to_startup(now, sample, delay) {
                self.estimate.set_capacity(sample.delivery_rate.max(MIN_RATE));
                return true;
            }
            // A bottleneck that only this site fills would deliver as much as before.
            if is_foreign && sample.delay > MAX_JITTER && sample.delivery_rate < MAX_YIELDED_FRACTION * queue.peak_rate
            {
                return true;
            } else if is_foreign && sample.delay <= MAX_JITTER && sample.delivery_rate < MIN_GAIN * queue.peak_rate {
                (self.estimate, self.jitter) = (queue.previous_estimate, sample.delay.mul_f64(MAX_CAUTIOUS_GAIN));
                return false;
            }
            self.measure_capacity(now, sample, delay, &mut queue);
        }
        self.queue = Some(queue);
        false
    }

    fn record_peak_rates(&mut self, sample: Sample) {
        // The window of a lower rate has so few chunks that one sample says little.
        if self.estimate.capacity < MIN_QUICK_CAPACITY {
            return;
        }
        let PeakRates { sent, delivered } = self.peak_rates[0];
        self.peak_rates[0] = PeakRates {
            sent: sent.max(self.get_base_rate() * self.drain_factor),
            delivered: if sample.is_backed_up { delivered } else { delivered.max(sample.delivery_rate) },
        };
    }

    /// Handles a `queue` that has stood throughout the window of `sample`, whose delivery rate is therefore the capacity.
    ///
    /// A busy receiver or the repair of a loss makes the delivery rate of one window wrong in either direction. So the
    /// capacity falls by no more than the growth of the queue explains, unless the streams have been backed up
    /// behind a long one for two measurements.
    fn measure_capacity(&mut self, now: Time, sample: Sample, delay: Duration, queue: &mut Queue) {
        let Estimate { capacity, gain, .. } = self.estimate;
        let growth = (delay.as_secs_f64() - queue.delays[1].as_secs_f64()) / (now - queue.time).as_secs_f64();
        let is_first = queue.measurement_count == 0;
        // The capacity of a startup can stem from a packet train, which a policer passes at any rate.
        let carried_rate =
            if gain >= MAX_CAUTIOUS_GAIN { capacity.min(self.find_peak_rate(sample.delivery_rate)) } else { capacity };
        // Until a lower rate can have arrived, the queue stems from the rate before the first measurement.
        let earlier_rate =
            if queue.measurement_count < 2 { self.peak_rates[1].sent.max(self.peak_rates[2].sent) } else { 0.0 };
        let sent_fraction = (earlier_rate / carried_rate).max(if is_first { 1.0 } else { self.drain_factor });
        let min_fraction = match sample.is_backed_up && delay > MAX_JITTER && !is_first {
            true => MIN_CAPACITY_FRACTION,
            false if sample.is_least_share && delay <= MAX_JITTER => 1.0,
            false if growth < MIN_GAIN - 1.0 => 1.0,
            false => (MIN_GAIN * sent_fraction / (1.0 + growth.max(0.0))).min(1.0),
        };
        let max_capacity = (capacity * gain.max(1.0)).max(self.history[0].min(self.history[1]));
        let capacity = sample.delivery_rate.clamp(min_fraction * carried_rate, max_capacity).max(MIN_RATE);
        if is_first {
            queue.previous_estimate = self.estimate;
            self.estimate.start_episode(capacity);
        }
        self.estimate.set_capacity(capacity);
        (queue.time, queue.delays) = (now, [queue.delays[1], delay]);
        queue.measurement_count += 1;
        queue.peak_rate = queue.peak_rate.max(sample.delivery_rate);
    }

    /// Returns the highest delivery rate of the last rounds, and at least `min_rate`.
    fn find_peak_rate(&self, min_rate: f64) -> f64 {
        self.history.into_iter().chain(self.peak_rates.map(|rates| rates.delivered)).fold(min_rate, f64::max)
    }

    fn raise_capacity(&mut self, delivery_rate: f64) {
        let base_rate = self.get_base_rate();
        self.estimate.capacity = self.estimate.capacity.max(delivery_rate.min(base_rate));
        // Near the known capacity, only the steps raise the rate.
        if !self.estimate.has_grown() && self.estimate.gain < MAX_CAUTIOUS_GAIN {
            self.estimate.gain = base_rate / self.estimate.capacity;
        }
    }

    /// Lowers the capacity to the recent delivery rate, because the path has not carried more, and at least to `factor` times
    /// the rate that has failed. A `factor` below 1 means that a short queue has dropped packets.
    pub fn handle_overflow(&mut self, factor: f64) {
        let peak_rate = self.find_peak_rate(MIN_CAPACITY_FRACTION * self.estimate.capacity);
        let failed_rate = self.peak_rates.iter().map(|rates| rates.sent).fold(self.get_base_rate(), f64::max);
        let capacity = peak_rate.min(self.estimate.capacity).min(factor * failed_rate).max(MIN_RATE);
        if factor < 1.0 {
            self.estimate.small_step_limit = Some(MAX_CAUTIOUS_GAIN * capacity);
        }
        self.estimate.start_episode(capacity);
        self.set_capacity(capacity);
    }

    /// Handles a round with a backlog. Unless it `is_steady`, the repair of losses distorts its `delivery_rate`. With
    /// `is_limiting`, this model was the only limit, so a higher rate may be delivered.
    pub fn finish_round(&mut self, delivery_rate: f64, is_steady: bool, is_limiting: bool) {
        self.history.rotate_right(1);
        self.history[0] = delivery_rate;
        self.peak_rates.rotate_right(1);
        self.peak_rates[0] = PeakRates::default();
        self.jitter = self.jitter.mul_f64(JITTER_DECAY);
        if self.queue.as_ref().is_some_and(|queue| queue.measurement_count > 0) {
            return;
        }
        if is_steady {
            self.raise_capacity(self.history[0].min(self.history[1]));
            // The siblings may have a higher rate than this model.
            self.estimate.capacity = self.estimate.capacity.max(self.get_sustained_rate() / PLATEAU_FACTOR);
        }
        self.estimate.former_capacity = self.estimate.former_capacity.max(self.estimate.capacity);
        if is_limiting && self.queue.is_none() {
            self.estimate.raise_gain(self.step_factor);
        }
        if self.history[0] < PLATEAU_FACTOR * self.history[2] {
            self.estimate.gain = self.estimate.gain.min(MAX_CAUTIOUS_GAIN);
        }
    }
}
