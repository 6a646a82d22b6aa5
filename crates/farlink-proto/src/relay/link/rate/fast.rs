//! The rate of a fast link.
//!
//! The goal is a full link with an empty queue, because control messages cannot pass that queue. The path has two
//! [`Bottleneck`]s: the link, whose queue delays every relay of the site, and this relay's gateway, whose queue delays
//! only this relay. All relays of a site see the same delivery rates and the same queue of the link, so their models of
//! the link agree without any coordination. Each relay takes a [share](compute_share) of the link's rate.

use std::time::Duration;

use super::bottleneck::{Bottleneck, HISTORY_LENGTH, Sample};
use super::competition::Competition;
use super::inbound::{InboundMeter, OutboundRound};
use super::share::compute_share;
use super::{Feedback, MIN_RATE, RateControl, SLOW_CAPACITY};
use crate::Time;

const INITIAL_RATE: f64 = 5e5;
/// A shorter queue counts as empty. The limit is the duration of `EMPTY_QUEUE_LENGTH` bytes, within this range.
const MIN_EMPTY_DELAY: Duration = Duration::from_micros(800);
const MAX_EMPTY_DELAY: Duration = Duration::from_millis(5);
const EMPTY_QUEUE_LENGTH: f64 = 64e3;
/// The same for the delay by which this relay's queue exceeds the link's.
const EMPTY_GATEWAY_DELAY: Duration = Duration::from_millis(2);
/// A gateway that permits this multiple of the relay's share of the link is no bottleneck.
const MIN_GATEWAY_RESERVE: f64 = 1.2;
/// The streams are backed up if they hold more than this many rounds of bytes. Random loss adds less than one.
const MAX_UNCONFIRMED_ROUND_COUNT: f64 = 1.8;
/// While the rate may overshoot, the streams hold at most this many rounds of the capacity. The path holds about 0.85,
/// so the remainder fits a queue of one round trip.
const MAX_OVERSHOOT_ROUND_COUNT: f64 = 1.4;
/// An overflow lowers the rate that has caused it at least by this factor.
const OVERFLOW_FACTOR: f64 = 0.9;
/// A measurement beside loss-based flows assumes at most this multiple of the site's delivery rate.
const MAX_SCALED_FACTOR: f64 = 1.25;
/// A rate is delivered if this fraction of it arrives.
const MIN_DELIVERED_FRACTION: f64 = 0.6;
/// The first rate after the slow state, as a multiple of the capacity that it has measured.
const RESTART_GAIN: f64 = 1.6;
/// The error of the time that a frame takes to cross the link.
const TRANSIT_RESOLUTION: Duration = Duration::from_micros(100);
/// A frame that crosses the link at this multiple of the capacity restarts the startup.
const MIN_RESTART_FACTOR: f64 = 8.0;
/// A policer passes a single frame as quickly as a fast link. So the interval between restarts doubles, from this value,
/// until the site delivers the rate of such a frame.
const MIN_RESTART_INTERVAL: Duration = Duration::from_millis(500);

/// The sums of the samples of one round.
#[derive(Clone, Copy, Default)]
struct Round {
    start_time: Time,
    sample_count: f64,
    own_rate: f64,
    site_rate: f64,
    pacing_rate: f64,
    /// The highest share that the siblings have used.
    claimed_share: f64,
    /// The samples in which the streams were backed up, and those in which the link's queue was empty.
    backed_up_count: f64,
    empty_count: f64,
    /// Whether frames waited for the pacer, for a stream or a window, and for either.
    is_paced: bool,
    is_blocked: bool,
    is_backlogged: bool,
}

/// The last restart of the startup after a quick frame.
#[derive(Default)]
struct Restart {
    rate: f64,
    interval: Duration,
    next_time: Time,
}

pub struct FastController {
    link: Bottleneck,
    gateway: Bottleneck,
    competition: Competition,
    inbound: InboundMeter,
    share: f64,
    /// `Round::claimed_share` of the round before.
    claimed_share: f64,
    serving_count: usize,
    /// Whether a startup has ended.
    is_measured: bool,
    restart: Restart,
    round: Round,
    /// The mean pacing rate of the round before, which is what the delivery rate reflects.
    previous_rate: f64,
    was_backlogged: bool,
    was_blocked: bool,
    backed_up_round_count: usize,
    /// When an overflow has last lowered the rate.
    overflow_time: Time,
    /// Whether an outage has just ended. A delay then still lowers the rate, but nothing lowers the measured capacity.
    is_resuming: bool,
    /// `Bottleneck::get_episode_count` of the link at the start of the warm-up.
    warm_up_count: u32,
    /// The link's capacity at the last change of the protocol.
    other_protocol_capacity: f64,
    rate_limit: f64,
    /// From the last feedback.
    site_rate: f64,
    round_duration: Duration,
}

impl Default for FastController {
    fn default() -> Self {
        Self::new(INITIAL_RATE)
    }
}

impl FastController {
    fn new(rate: f64) -> Self {
        Self {
            link: Bottleneck::new(rate),
            gateway: Bottleneck::new(rate),
            competition: Competition::default(),
            inbound: InboundMeter::default(),
            share: 1.0,
            claimed_share: 0.0,
            serving_count: 1,
            is_measured: false,
            restart: Restart::default(),
            round: Round::default(),
            previous_rate: rate,
            was_backlogged: false,
            was_blocked: false,
            backed_up_round_count: 0,
            overflow_time: Time(0),
            is_resuming: false,
            warm_up_count: 0,
            other_protocol_capacity: 0.0,
            rate_limit: f64::INFINITY,
            site_rate: 0.0,
            round_duration: Duration::ZERO,
        }
    }

    fn get_link_rate(&self) -> f64 {
        self.share * self.link.get_base_rate().max(self.competition.get_rate().unwrap_or(0.0))
    }

    /// Returns the site's delivery rate if every relay delivered `own_rate`, within a bound. A sibling may start and end
    /// its measurement at other times.
    fn scale_to_site(&self, own_rate: f64, site_rate: f64) -> f64 {
        (own_rate * self.serving_count as f64).clamp(site_rate, MAX_SCALED_FACTOR * site_rate)
    }

    fn get_gateway_rate(&self) -> f64 {
        if self.gateway.get_episode_count() == 0 { f64::INFINITY } else { self.gateway.get_base_rate() }
    }

    /// Returns the measured capacity of the link, or 0 during the first startup.
    pub fn get_capacity(&self) -> f64 {
        if self.is_measured { self.estimate_capacity() } else { 0.0 }
    }

    /// Returns the limit of this relay's unconfirmed bytes while its rate may be far above the link's capacity.
    pub fn get_overshoot_window(&self, round_duration: Duration) -> Option<u64> {
        let round_bytes = self.share * self.link.get_capacity() * round_duration.as_secs_f64();
        (self.link.can_overshoot() && self.competition.get_rate().is_none())
            .then_some((MAX_OVERSHOOT_ROUND_COUNT * round_bytes) as u64)
    }

    pub fn get_serving_count(&self) -> usize {
        self.serving_count
    }

    pub fn is_serving_alone(&self) -> bool {
        self.serving_count == 1
    }

    /// Returns whether two measurements have agreed since the start of the warm-up.
    pub fn has_converged(&self) -> bool {
        self.link.get_episode_count() >= self.warm_up_count + 2 && self.link.is_settled() && !self.is_measuring()
    }

    /// Returns whether the site is measuring the capacity beside loss-based flows.
    pub fn is_measuring(&self) -> bool {
        self.competition.is_measuring()
    }

    /// See [`Bottleneck::is_near_overflow`].
    pub fn is_near_overflow(&self) -> bool {
        self.link.is_near_overflow()
    }

    pub fn repeat_convergence(&mut self) {
        self.warm_up_count = self.link.get_episode_count();
    }

    /// Tests the estimate soon, because it may date from a time when the link or a gateway was busy.
    pub fn repeat_probing(&mut self) {
        self.link.accelerate_probing();
    }

    /// Handles a change between TCP and QUIC. A firewall's losses may have lowered the capacity for only one of them.
    pub fn handle_protocol_change(&mut self) {
        let capacity = std::mem::replace(&mut self.other_protocol_capacity, self.link.get_capacity());
        self.link.forget_overflows(capacity);
    }

    /// Starts again from `capacity`, after a time in which the link was too slow for this controller.
    pub fn restart_measurement(&mut self, capacity: f64) {
        let (serving_count, restart) = (self.serving_count, std::mem::take(&mut self.restart));
        let mut competition = std::mem::take(&mut self.competition);
        competition.end_competition();
        *self = Self {
            serving_count,
            share: 1.0 / serving_count as f64,
            restart,
            competition,
            is_measured: true,
            ..Self::new(RESTART_GAIN * capacity)
        };
    }

    /// Records that frames wait: for the pacer if `is_paced`, or else for a stream or a window.
    pub fn record_backlog(&mut self, is_paced: bool) {
        self.round.is_backlogged = true;
        self.round.is_paced |= is_paced;
        self.round.is_blocked |= !is_paced;
    }

    /// Handles streams that lose far more packets than they do at random: a shallow queue or a policer is full.
    pub fn handle_overflow(&mut self, now: Time) {
        let is_competing = self.is_measuring() || self.competition.is_least_share(self.link.get_capacity());
        if !self.has_recent_overflow(now) && !is_competing && !self.is_resuming {
            (self.overflow_time, self.is_measured) = (now, true);
            self.link.handle_overflow(OVERFLOW_FACTOR);
        }
    }

    /// Returns whether the present loss and delivery rate may still stem from the last overflow.
    fn has_recent_overflow(&self, now: Time) -> bool {
        now - self.overflow_time < HISTORY_LENGTH as u32 * self.round_duration
    }

    fn update_share(&mut self, now: Time, feedback: &Feedback) {
        let equal_share = 1.0 / self.serving_count as f64;
        // On a full link, a sibling that delivers less is repairing losses, and leaves nothing.
        let is_full = self.link.has_queue() || self.has_recent_overflow(now) || self.round.backed_up_count > 0.0;
        let share = compute_share(feedback, self.estimate_capacity());
        self.round.claimed_share = self.round.claimed_share.max(1.0 - share);
        let max_share = match () {
            () if is_full => self.share,
            // A short queue overflows if a sibling resumes its share, so the sibling must have left it for a whole round.
            () if self.link.is_near_overflow() => 1.0 - self.claimed_share.max(self.round.claimed_share),
            () => 1.0,
        };
        self.share = if self.link.is_in_startup() || self.is_measuring() {
            equal_share
        } else {
            share.min(max_share.max(equal_share))
        };
    }

    /// Returns what `feedback` shows of the link and of this relay's gateway.
    fn create_samples(&self, feedback: &Feedback, pacing_rate: f64) -> [Sample; 2] {
        let empty_delay =
            Duration::from_secs_f64(EMPTY_QUEUE_LENGTH / feedback.site_rate.max(self.link.get_base_rate()))
                .clamp(MIN_EMPTY_DELAY, MAX_EMPTY_DELAY);
        // In a startup, the bytes in flight left at a far higher rate than those of the last round.
        let sent_rate = self.previous_rate.max(if self.link.is_in_startup() { pacing_rate / 2.0 } else { 0.0 });
        let foreign_delay =
            self.competition.get_rate().map(|_| feedback.link_queue_delay + feedback.return_queue_delay);
        let path_duration = feedback.round_duration + foreign_delay.unwrap_or_default();
        let path_bytes = path_duration.as_secs_f64() * feedback.own_rate.max(sent_rate);
        let expected_rates = 0.9 * pacing_rate.min(self.previous_rate)..1.2 * pacing_rate.max(self.previous_rate);
        let sample = Sample {
            delay: feedback.link_queue_delay.saturating_sub(empty_delay),
            delivery_rate: feedback.site_rate,
            window: feedback.window,
            round_duration: feedback.round_duration,
            has_long_round_trip: feedback.has_long_round_trip,
            is_backlogged: (self.round.is_backlogged || self.was_backlogged) && !self.is_resuming,
            is_blocked: self.round.is_blocked || self.was_blocked,
            is_backed_up: feedback.unconfirmed_bytes as f64 > MAX_UNCONFIRMED_ROUND_COUNT * path_bytes,
            is_delivered: expected_rates.contains(&feedback.own_rate),
            is_least_share: self.competition.is_least_share(self.link.get_capacity()),
        };
        let delay = feedback.queue_delay.saturating_sub(feedback.link_queue_delay + empty_delay + EMPTY_GATEWAY_DELAY);
        [sample, Sample { delay, delivery_rate: feedback.own_rate, is_least_share: false, ..sample }]
    }

    /// Probes for the capacity that the inbound traffic has left in the round of `duration` that has just ended.
    fn follow_inbound_traffic(&mut self, duration: Duration, feedback: &Feedback) {
        let (capacity, sustained_rate) = (self.link.get_capacity(), self.link.get_sustained_rate());
        let outbound = OutboundRound { own_rate: feedback.own_rate, capacity, sustained_rate };
        if self.inbound.finish_round(duration, feedback.inbound_bytes, self.was_backlogged.then_some(outbound)) {
            self.link.start_probe();
            self.gateway.start_probe();
        }
    }

    fn finish_round(&mut self, now: Time, round: Round) {
        let [own_rate, site_rate, pacing_rate] =
            [round.own_rate, round.site_rate, round.pacing_rate].map(|sum| sum / round.sample_count);
        let previous_rate = std::mem::replace(&mut self.previous_rate, pacing_rate);
        let is_delivered = own_rate > MIN_DELIVERED_FRACTION * pacing_rate.min(previous_rate);
        let is_backed_up = round.backed_up_count == round.sample_count;
        (self.was_backlogged, self.claimed_share) = (round.is_backlogged, round.claimed_share);
        self.was_blocked = round.is_blocked;
        self.backed_up_round_count = if is_backed_up { self.backed_up_round_count + 1 } else { 0 };
        let is_competing = self.competition.get_rate().is_some();
        if round.is_backlogged {
            let is_steady = round.backed_up_count == 0.0 && !self.has_recent_overflow(now);
            let is_paced = round.is_paced && is_delivered && is_steady;
            let is_link_limiting = self.get_link_rate() < self.get_gateway_rate().min(self.rate_limit);
            self.link.finish_round(site_rate, is_steady, is_paced && is_link_limiting && !self.is_measuring());
            self.gateway.finish_round(own_rate, is_steady, is_paced);
            if (MIN_GATEWAY_RESERVE * self.get_link_rate()..f64::INFINITY).contains(&self.get_gateway_rate()) {
                self.gateway = Bottleneck::new(own_rate);
            }
            if is_steady && !self.is_measuring() {
                self.competition.record_sustained_rate(self.link.get_sustained_rate());
            }
            if self.link.get_sustained_rate() > self.restart.rate / 2.0 {
                self.restart = Restart::default();
            }
        }
        if self.backed_up_round_count >= HISTORY_LENGTH - 1 && round.is_backlogged && !self.is_measuring() {
            self.link.handle_overflow(1.0);
            self.competition.limit_share(now, self.link.get_capacity());
        }
        if is_competing {
            let rates = [self.scale_to_site(own_rate, site_rate), site_rate];
            if let Some(capacity) =
                self.competition.finish_round(now, rates, round.empty_count == 0.0, round.is_backlogged)
            {
                self.link.set_capacity(capacity.max(self.competition.get_share()));
                (self.overflow_time, self.backed_up_round_count) = (now, 0);
            } else if self.link.get_capacity() < self.competition.get_share() {
                self.link.set_capacity(self.competition.get_share());
            }
        }
    }
}

impl RateControl for FastController {
    /// A frame is a packet train, so its transit gives a lower bound of the capacity within one round trip.
    fn handle_transit(&mut self, now: Time, length: u64, duration: Duration) -> bool {
        let rate = (length as f64 / (duration + TRANSIT_RESOLUTION).as_secs_f64())
            .min(self.rate_limit * self.serving_count as f64);
        if self.link.is_in_startup() && now >= self.restart.next_time {
            self.link.restart_startup(rate);
        } else if rate > INITIAL_RATE.max(MIN_RESTART_FACTOR * self.estimate_capacity())
            && now >= self.restart.next_time
        {
            let interval = (2 * self.restart.interval).max(MIN_RESTART_INTERVAL);
            self.restart = Restart { rate, interval, next_time: now + interval };
            self.competition.end_competition();
            self.link.restart_startup(rate);
            self.gateway = Bottleneck::new(rate);
        }
        false
    }

    fn handle_feedback(&mut self, now: Time, feedback: &Feedback, rate_limit: f64) {
        (self.serving_count, self.rate_limit) = (feedback.count_serving_relays(), rate_limit);
        (self.site_rate, self.round_duration) = (feedback.site_rate, feedback.round_duration);
        self.is_resuming = feedback.is_after_outage && self.is_measured;
        // A relay that has just started joins siblings that fill the link.
        if !self.is_measured && feedback.sibling_capacity > 2.0 * self.link.get_base_rate() {
            self.link.set_capacity(feedback.sibling_capacity);
            self.link.accelerate_probing();
        }
        self.update_share(now, feedback);
        let pacing_rate = self.get_rate();
        let [link_sample, gateway_sample] = self.create_samples(feedback, pacing_rate);
        self.competition
            .handle_delivery_rate(self.scale_to_site(feedback.own_rate, feedback.site_rate), link_sample.is_backed_up);
        if !self.is_measuring() && self.link.handle_sample(now, link_sample) {
            self.competition.start_competition(now, feedback.site_rate);
        }
        // The overflows of a measurement delay the heartbeats of single relays.
        if !self.is_measuring() {
            self.gateway.handle_sample(now, gateway_sample);
        }
        self.is_measured |= !self.link.is_in_startup();

        if self.is_resuming {
            self.round = Round { start_time: now, ..Round::default() };
            return;
        }
        let round = &mut self.round;
        round.sample_count += 1.0;
        round.own_rate += feedback.own_rate;
        round.site_rate += feedback.site_rate;
        round.pacing_rate += pacing_rate;
        round.backed_up_count += f64::from(link_sample.is_backed_up);
        round.empty_count += f64::from(link_sample.delay.is_zero());
        if now - round.start_time >= feedback.round_duration {
            let round = std::mem::replace(round, Round { start_time: now, ..Round::default() });
            self.finish_round(now, round);
            self.follow_inbound_traffic(now - round.start_time, feedback);
        }
    }

    fn get_rate(&self) -> f64 {
        let least_factor = self.share * self.competition.get_rate().unwrap_or(0.0) / self.get_link_rate();
        let link_factor = self.link.get_drain_factor().max(least_factor);
        let base_rate = self.get_link_rate().min(self.get_gateway_rate()).min(self.rate_limit);
        (base_rate * link_factor.min(self.gateway.get_drain_factor())).max(MIN_RATE)
    }

    fn estimate_capacity(&self) -> f64 {
        self.link.get_capacity()
    }

    fn is_rate_low(&self) -> bool {
        self.is_measured && self.estimate_capacity().max(self.site_rate) < SLOW_CAPACITY
    }
}
