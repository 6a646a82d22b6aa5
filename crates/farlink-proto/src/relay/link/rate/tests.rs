//! The fast controller's reaction to sequences of feedback that kernel TCP produces on a link of 10 Gbps.

use super::*;

const CAPACITY: f64 = 1.2e9;
const ROUND_DURATION: Duration = Duration::from_millis(60);
const SAMPLE_COUNT: u32 = 12;

/// The controller of a relay that always has a backlog.
struct Fixture {
    controller: FastController,
    now: Time,
    feedback: Feedback,
}

impl Fixture {
    /// Returns a controller that has delivered `rate` beside `sibling_rates` without a queue, and has raised its own far beyond.
    fn create_overshooting(rate: f64, sibling_rates: &[f64]) -> Self {
        let (round_duration, sibling_rates) = (ROUND_DURATION, sibling_rates.to_vec());
        let feedback =
            Feedback { round_duration, window: ROUND_DURATION * 3 / 4, sibling_rates, ..Feedback::default() };
        let mut fixture = Self { controller: FastController::default(), now: Time(0), feedback };
        fixture.run_rounds(10, rate, 0);
        assert!(fixture.get_rate() > 1.2 * rate);
        fixture
    }

    /// Returns the only relay of a site after it has measured `CAPACITY`.
    fn create_settled() -> Self {
        let mut fixture = Self::create_overshooting(CAPACITY, &[]);
        fixture.run_rounds(3, CAPACITY, 4);
        fixture.run_rounds(1, CAPACITY, 0);
        fixture.assert_rate_is_below_capacity(0.97);
        fixture
    }

    fn run_rounds(&mut self, round_count: u32, delivery_rate: f64, link_queue_milliseconds: u64) {
        self.feedback.link_queue_delay = Duration::from_millis(link_queue_milliseconds);
        self.feedback.own_rate = delivery_rate;
        self.feedback.site_rate = delivery_rate + self.feedback.sibling_rates.iter().sum::<f64>();
        let queue_delay = self.feedback.queue_delay.max(self.feedback.link_queue_delay);
        for _ in 0..round_count * SAMPLE_COUNT {
            self.now = self.now + ROUND_DURATION / SAMPLE_COUNT;
            self.controller.record_backlog(true);
            self.controller.handle_feedback(
                self.now,
                &Feedback { queue_delay, ..self.feedback.clone() },
                f64::INFINITY,
            );
        }
    }

    fn get_rate(&self) -> f64 {
        self.controller.get_rate()
    }

    #[track_caller]
    fn assert_rate_is_below_capacity(&self, min_fraction: f64) {
        assert!((min_fraction..1.0).contains(&(self.get_rate() / CAPACITY)), "{}", self.get_rate() / CAPACITY);
    }
}

#[test]
fn overflow_lowers_the_rate_to_the_earlier_delivery_rate() {
    let mut fixture = Fixture::create_overshooting(CAPACITY, &[]);
    fixture.controller.handle_overflow(fixture.now);
    fixture.run_rounds(1, 0.3 * CAPACITY, 0);
    fixture.assert_rate_is_below_capacity(0.97);
    fixture.run_rounds(1, 1.3 * CAPACITY, 0);
    fixture.run_rounds(4, 0.98 * CAPACITY, 0);
    fixture.assert_rate_is_below_capacity(0.97);
}

#[test]
fn late_loss_report_does_not_lower_a_rate_that_the_delay_has_lowered() {
    let mut fixture = Fixture::create_overshooting(CAPACITY, &[]);
    fixture.run_rounds(2, 0.5 * CAPACITY, 4);
    fixture.controller.handle_overflow(fixture.now);
    fixture.run_rounds(1, CAPACITY, 0);
    fixture.assert_rate_is_below_capacity(0.97);
}

#[test]
fn steps_stay_small_after_an_overflow_until_the_link_carries_far_more() {
    let mut fixture = Fixture::create_settled();
    fixture.controller.handle_overflow(fixture.now);
    let mut run_round = || {
        let rate = fixture.get_rate();
        fixture.run_rounds(1, rate, 0);
        (rate / CAPACITY, fixture.get_rate() / rate)
    };
    let steps = Vec::from_iter((0..60).map(|_| run_round()));
    assert!(steps.iter().all(|(rate, step)| !(0.95..1.1).contains(rate) || *step < 1.01), "{steps:?}");
    assert!(steps[59].0 > 2.0, "{steps:?}");
}

#[test]
fn stall_without_a_queue_or_behind_a_deep_one_is_no_overflow() {
    // Draining the queue takes a third of the rate.
    for (queue_milliseconds, min_fraction) in [(0, 1.2), (30, 0.6)] {
        let mut fixture = Fixture::create_overshooting(CAPACITY, &[]);
        fixture.feedback.unconfirmed_bytes = 200_000_000;
        fixture.run_rounds(1, 0.3 * CAPACITY, queue_milliseconds);
        let capacity = fixture.controller.estimate_capacity();
        assert!(capacity > 0.97 * CAPACITY, "a queue of {queue_milliseconds} ms leaves {capacity}");
        assert!(!fixture.controller.is_near_overflow(), "a queue of {queue_milliseconds} ms counts as an overflow");
        assert!(fixture.get_rate() > min_fraction * CAPACITY, "{}", fixture.get_rate() / CAPACITY);
    }
}

#[test]
fn host_that_stalls_for_two_rounds_is_no_slower_link() {
    let mut fixture = Fixture::create_settled();
    fixture.feedback.unconfirmed_bytes = 200_000_000;
    fixture.run_rounds(2, 0.3 * CAPACITY, 0);
    fixture.assert_rate_is_below_capacity(0.97);
    fixture.run_rounds(8, 0.3 * CAPACITY, 0);
    assert!(fixture.get_rate() < 0.4 * CAPACITY, "a lasting limit leaves {}", fixture.get_rate() / CAPACITY);
}

#[test]
fn low_delivery_rate_beside_a_short_queue_lowers_the_rate_by_what_the_queue_explains() {
    let mut fixture = Fixture::create_settled();
    fixture.run_rounds(2, 0.5 * CAPACITY, 2);
    fixture.assert_rate_is_below_capacity(0.9);
}

#[test]
fn delays_that_end_before_a_lower_rate_could_show_lower_nothing() {
    let mut fixture = Fixture::create_settled();
    for _ in 0..20 {
        fixture.run_rounds(1, 0.95 * CAPACITY, 8);
        fixture.run_rounds(1, 0.95 * CAPACITY, 0);
    }
    assert!(fixture.get_rate() > 0.97 * CAPACITY, "{}", fixture.get_rate() / CAPACITY);
}

#[test]
fn short_queue_is_no_jitter_while_the_link_delivers_its_capacity() {
    let mut fixture = Fixture::create_overshooting(CAPACITY, &[]);
    fixture.run_rounds(8, CAPACITY, 4);
    fixture.assert_rate_is_below_capacity(0.9);
}

#[test]
fn loss_based_flows_in_a_shallow_queue_leave_a_quarter_of_the_link() {
    let mut fixture = Fixture::create_settled();
    for _ in 0..200 {
        fixture.run_rounds(3, fixture.get_rate(), 4);
        fixture.run_rounds(1, fixture.get_rate(), 0);
    }
    assert!((0.25..0.5).contains(&(fixture.get_rate() / CAPACITY)), "{}", fixture.get_rate() / CAPACITY);
}

#[test]
fn quick_frame_restarts_a_collapsed_rate_at_growing_intervals() {
    let mut fixture = Fixture::create_settled();
    let mut restart_count = 0;
    for _ in 0..6 {
        fixture.feedback.unconfirmed_bytes = 200_000_000;
        fixture.run_rounds(12, 1e6, 0);
        assert!(fixture.get_rate() < 5e6);
        fixture.controller.handle_transit(fixture.now, 8192, Duration::from_micros(10));
        restart_count += u32::from(fixture.get_rate() > 5e7);
    }
    assert_eq!(restart_count, 3);
}

#[test]
fn queue_of_a_slow_gateway_lowers_only_its_own_rate_also_when_a_sibling_delivers_less() {
    let gateway_rate = 5e6;
    let mut fixture = Fixture::create_overshooting(gateway_rate, &[9.0 * gateway_rate]);
    fixture.feedback.queue_delay = Duration::from_millis(20);
    fixture.run_rounds(4, gateway_rate, 0);
    fixture.feedback.sibling_rates[0] /= 2.0;
    fixture.run_rounds(10, gateway_rate, 0);
    assert!(fixture.get_rate() < gateway_rate, "{}", fixture.get_rate());
    assert!(fixture.controller.estimate_capacity() >= 10.0 * gateway_rate);
}

#[test]
fn relays_that_use_their_share_divide_what_a_sibling_leaves() {
    let compute_share = |own_rate: f64, sibling_rates: [f64; 2]| {
        let sibling_rates = sibling_rates.map(|rate| rate * CAPACITY).to_vec();
        let (own_rate, sibling_rate) = (own_rate * CAPACITY, sibling_rates.iter().sum::<f64>());
        let feedback = Feedback { own_rate, site_rate: own_rate + sibling_rate, sibling_rates, ..Feedback::default() };
        (100.0 * share::compute_share(&feedback, CAPACITY)).round()
    };
    assert_eq!([compute_share(0.0, [0.0; 2]), compute_share(0.1, [0.0; 2]), compute_share(0.34, [0.32; 2])], [33.0; 3]);
    assert_eq!([compute_share(0.33, [0.33, 0.0]), compute_share(0.45, [0.45, 0.1])], [50.0, 45.0]);
    assert_eq!([compute_share(0.0, [0.5; 2]), compute_share(0.1, [0.45; 2])], [3.0, 13.0]);
}

#[test]
fn heartbeats_that_an_outage_has_delayed_do_not_lower_the_capacity() {
    let mut fixture = Fixture::create_settled();
    fixture.feedback.is_after_outage = true;
    fixture.run_rounds(2, 0.2 * CAPACITY, 90);
    fixture.controller.handle_overflow(fixture.now);
    assert!(fixture.get_rate() < 0.5 * CAPACITY, "the delay may be a queue");
    fixture.feedback.is_after_outage = false;
    fixture.run_rounds(1, 0.5 * CAPACITY, 0);
    fixture.assert_rate_is_below_capacity(0.97);
}

#[test]
fn probing_needs_fewer_rounds_on_a_long_round_trip() {
    let [short_rate, long_rate] = [false, true].map(|has_long_round_trip| {
        let mut fixture = Fixture::create_settled();
        fixture.feedback.has_long_round_trip = has_long_round_trip;
        fixture.run_rounds(8, CAPACITY, 0);
        fixture.get_rate()
    });
    assert!(short_rate < 1.03 * CAPACITY && long_rate > 1.05 * CAPACITY, "{short_rate}, {long_rate}");
}

#[test]
fn rate_that_inbound_traffic_has_halved_rises_soon_after_its_end() {
    let [continued_rate, ended_rate] = [true, false].map(|has_continued| {
        let mut fixture = Fixture::create_settled();
        let inbound_round_bytes = (0.5 * CAPACITY * ROUND_DURATION.as_secs_f64()) as u64;
        for milliseconds in [20, 30, 0].repeat(12) {
            fixture.feedback.inbound_bytes += inbound_round_bytes;
            fixture.run_rounds(1, 0.5 * CAPACITY, milliseconds);
        }
        for _ in 0..5 {
            fixture.feedback.inbound_bytes += u64::from(has_continued) * inbound_round_bytes;
            fixture.run_rounds(1, fixture.get_rate(), 0);
        }
        fixture.get_rate() / CAPACITY
    });
    assert!(ended_rate > 1.2 * continued_rate, "{ended_rate} against {continued_rate}");
}
