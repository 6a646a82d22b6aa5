//! The fast controller in a closed loop with a fluid model of a drop-tail link and of other users' Reno flows.

use std::collections::VecDeque;

use super::*;

const STEP_SECONDS: f64 = 0.001;
const HEARTBEAT_STEP_COUNT: usize = 5;
const WINDOW_STEP_COUNT: usize = 45;
const SEGMENT_LENGTH: f64 = 9e3;

#[derive(Clone, Copy, Debug)]
struct Link {
    capacity: f64,
    round_trip_seconds: f64,
    queue_seconds: f64,
    flow_count: usize,
}

/// The site's traffic in one step.
#[derive(Clone, Copy, Default)]
struct Step {
    sent_bytes: f64,
    delivered_bytes: f64,
    queue_seconds: f64,
}

struct RenoFlow {
    window: f64,
    /// The fraction of a segment that the flow has lost, and the step at which it next reacts to a whole one.
    lost_segment_count: f64,
    recovery_index: usize,
}

struct Model {
    link: Link,
    controller: FastController,
    flows: Vec<RenoFlow>,
    /// The bytes of the site and of the flows that entered the queue in each step.
    queue: VecDeque<[f64; 2]>,
    steps: Vec<Step>,
    flow_bytes: f64,
}

impl Model {
    /// Returns a link that the flows already fill, and a site that has just started.
    fn new(link: Link) -> Self {
        let window = link.capacity * link.round_trip_seconds / link.flow_count as f64;
        let create_flow = |index| {
            let lost_segment_count = index as f64 / link.flow_count as f64;
            RenoFlow { window, lost_segment_count, recovery_index: 0 }
        };
        let flows = (0..link.flow_count).map(create_flow).collect();
        Self {
            link,
            controller: FastController::default(),
            flows,
            queue: VecDeque::new(),
            steps: Vec::new(),
            flow_bytes: 0.0,
        }
    }

    fn run_step(&mut self) {
        let (Link { capacity, round_trip_seconds, .. }, index) = (self.link, self.steps.len());
        let queue_seconds = self.queue.iter().flatten().sum::<f64>() / capacity;
        let round_trip_count = STEP_SECONDS / (round_trip_seconds + queue_seconds);
        let sent_bytes = self.controller.get_rate() * STEP_SECONDS;
        let offered_bytes = [sent_bytes, self.flows.iter().map(|flow| flow.window * round_trip_count).sum()];
        let free_bytes = (self.link.queue_seconds - queue_seconds + STEP_SECONDS) * capacity;
        let admitted_fraction = (free_bytes / offered_bytes.iter().sum::<f64>()).min(1.0);
        self.queue.push_back(offered_bytes.map(|bytes| bytes * admitted_fraction));
        for flow in &mut self.flows {
            flow.lost_segment_count += (1.0 - admitted_fraction) * flow.window * round_trip_count / SEGMENT_LENGTH;
            flow.window += SEGMENT_LENGTH * round_trip_count;
            if flow.lost_segment_count >= 1.0 && index >= flow.recovery_index {
                flow.window = (flow.window / 2.0).max(SEGMENT_LENGTH);
                flow.recovery_index = index + (1.0 / round_trip_count) as usize;
            }
            flow.lost_segment_count = flow.lost_segment_count.fract();
        }
        let (mut budget, mut delivered_bytes) = (capacity * STEP_SECONDS, 0.0);
        while let Some(bytes) = self.queue.pop_front() {
            let fraction = (budget / (bytes[0] + bytes[1])).min(1.0);
            delivered_bytes += fraction * bytes[0];
            self.flow_bytes += fraction * bytes[1];
            budget -= fraction * (bytes[0] + bytes[1]);
            if fraction < 1.0 {
                self.queue.push_front(bytes.map(|bytes| bytes * (1.0 - fraction)));
                break;
            }
        }
        self.steps.push(Step { sent_bytes, delivered_bytes, queue_seconds });
        if index.is_multiple_of(HEARTBEAT_STEP_COUNT) {
            self.send_feedback();
        }
    }

    fn send_feedback(&mut self) {
        let round_trip_count = (self.link.round_trip_seconds / STEP_SECONDS) as usize;
        let (past_steps, recent_steps) = self.steps.split_at(self.steps.len().saturating_sub(round_trip_count));
        let Some(last_step) = past_steps.last() else { return };
        let window_steps = past_steps.iter().rev().take(WINDOW_STEP_COUNT);
        let window = Duration::from_secs_f64(WINDOW_STEP_COUNT as f64 * STEP_SECONDS);
        let rate = window_steps.map(|step| step.delivered_bytes).sum::<f64>() / window.as_secs_f64();
        let queue_delay = Duration::from_secs_f64(last_step.queue_seconds);
        let feedback = Feedback {
            queue_delay,
            link_queue_delay: queue_delay,
            round_duration: Duration::from_secs_f64(self.link.round_trip_seconds) + Duration::from_millis(15),
            window,
            own_rate: rate,
            site_rate: rate,
            unconfirmed_bytes: recent_steps.iter().map(|step| step.sent_bytes).sum::<f64>() as u64,
            ..Feedback::default()
        };
        let now = Time(0) + Duration::from_secs_f64(self.steps.len() as f64 * STEP_SECONDS);
        self.controller.record_backlog(true);
        self.controller.handle_feedback(now, &feedback, f64::INFINITY);
    }

    /// Returns the fractions of the capacity that the site and the flows get in the next `seconds`.
    fn measure_shares(&mut self, seconds: f64) -> [f64; 2] {
        let start_index = self.steps.len();
        self.flow_bytes = 0.0;
        (0..(seconds / STEP_SECONDS) as usize).for_each(|_| self.run_step());
        let site_bytes = self.steps[start_index..].iter().map(|step| step.delivered_bytes).sum();
        [site_bytes, self.flow_bytes].map(|bytes| bytes / (seconds * self.link.capacity))
    }
}

#[test]
fn site_that_starts_beside_loss_based_flows_shares_the_link_with_them() {
    for (capacity, flow_count) in [(1.25e7, 2), (6e7, 4), (2.5e8, 12), (2.5e8, 48), (1.2e9, 40)] {
        for (round_trip_seconds, queue_seconds) in
            [(0.02, 0.02), (0.045, 0.02), (0.045, 0.045), (0.045, 0.1), (0.09, 0.09)]
        {
            let link = Link { capacity, round_trip_seconds, queue_seconds, flow_count };
            let mut model = Model::new(link);
            model.measure_shares(4.0);
            let [first_share, _] = model.measure_shares(5.0);
            let [site_share, flow_share] = model.measure_shares(60.0);
            let shares = [first_share, site_share, flow_share];
            assert!(shares.iter().all(|share| *share > 0.35), "{link:?}: {shares:?}");
        }
    }
}
