//! Compression finds its own references, between a little-endian and a big-endian rank, and delivery never needs it.

use std::any::Any;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{Frame, Pattern, RankEvent, RankStatistics, ReceiveRequest, SendMode, SendRequest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::Cluster;

const PERIOD: Duration = Duration::from_millis(400);
const STEP_COUNT: u32 = 8;

/// Rank `source` sends to a rank of the other site.
struct Coupling {
    cluster: Cluster,
    source: usize,
    destination: usize,
    layout: Layout,
}

impl Coupling {
    fn new(source: usize, layout: Layout, history_bytes: Option<u64>) -> Self {
        let mut job = Job::new("compression", "unused");
        job.compression_history = history_bytes;
        let mut coupling =
            Self { cluster: Cluster::from_job(job, "200 Mbps"), source, destination: 2 - source, layout };
        coupling.run_for(Duration::from_secs(3));
        coupling
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.cluster.now + duration;
        while self.cluster.now < end {
            self.cluster.run_step(|_| {});
        }
    }

    fn get_statistics(&self, rank: usize) -> RankStatistics {
        self.cluster.ranks[rank].get_statistics()
    }

    /// Converts between the little-endian form and that of `rank`.
    fn convert_message(&self, rank: usize, mut message: Vec<u8>) -> Vec<u8> {
        if rank == 2 {
            self.layout.swap_bytes(0, &mut message);
        }
        message
    }

    /// Sends the little-endian `messages` at once, all with one tag, and checks every byte.
    fn deliver_messages(&mut self, messages: &[Vec<u8>], mut alter_frame: impl FnMut(&mut Frame)) {
        let (source, destination, start) = (self.source, self.destination, self.cluster.now);
        for message in messages {
            let (layout, buffer) = (self.layout.clone(), Box::new(self.convert_message(source, message.clone())));
            let send = SendRequest {
                destination: destination as u32,
                context: 0,
                tag: 0,
                layout,
                mode: SendMode::Standard,
                buffer,
            };
            self.cluster.ranks[source].post_send(start, send);
            let pattern = Pattern { source: Some(source as u32), context: 0, tag: Some(0) };
            let receive = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
            self.cluster.ranks[destination].post_receive(start, receive);
        }
        let mut received = Vec::new();
        while received.len() < messages.len() {
            assert!(self.cluster.now - start < Duration::from_secs(60), "the delivery has stalled");
            self.cluster.run_step(&mut alter_frame);
            while let Some(event) = self.cluster.ranks[destination].poll_event() {
                if let RankEvent::ReceiveCompleted { result, buffer, .. } = event {
                    result.unwrap();
                    received.push(self.convert_message(destination, *(buffer as Box<dyn Any>).downcast().unwrap()));
                }
            }
        }
        assert!(received == messages);
    }

    /// Runs one step and the idle time after it, and returns its compression ratio.
    fn run_step(&mut self, messages: &[Vec<u8>]) -> f64 {
        let before = self.get_statistics(self.source);
        self.deliver_messages(messages, |_| {});
        self.run_for(PERIOD);
        let after = self.get_statistics(self.source);
        let length = (after.sent_bytes - before.sent_bytes) as f64;
        length / (length - (after.saved_bytes - before.saved_bytes) as f64)
    }

    /// Returns the least ratio of the last three steps.
    fn measure_ratio(&mut self, create_messages: impl Fn(u32) -> Vec<Vec<u8>>) -> f64 {
        let ratios: Vec<_> = (0..STEP_COUNT).map(|step| self.run_step(&create_messages(step))).collect();
        assert_eq!(self.get_statistics(self.destination).corrupt_frames, 0);
        assert_eq!(self.get_statistics(self.source).history_bytes, self.get_statistics(self.destination).history_bytes);
        ratios.into_iter().rev().take(3).fold(f64::INFINITY, f64::min)
    }
}

/// A field that is rough in space and smooth in time. Without history, its f64 form has a ratio below 1.25.
fn create_values(field: u64, value_count: usize, step: u32) -> impl Iterator<Item = f64> {
    let mut random = ChaCha8Rng::seed_from_u64(field);
    (0..value_count).map(move |_| 280.0 + 20.0 * (6.0 * random.random::<f64>() + 1e-4 * f64::from(step)).sin())
}

fn create_field(field: u64, value_count: usize, step: u32) -> Vec<u8> {
    create_values(field, value_count, step).flat_map(f64::to_le_bytes).collect()
}

#[track_caller]
fn assert_ratio(minimum: f64, layout: Layout, create_messages: impl Fn(u32) -> Vec<Vec<u8>>) {
    for source in [0, 2] {
        let ratio = Coupling::new(source, layout.clone(), None).measure_ratio(&create_messages);
        assert!(ratio > minimum, "rank {source}: {ratio}");
    }
}

#[test]
fn each_type_is_predicted_across_byte_orders() {
    assert_ratio(2.5, Layout::primitive(8), |step| vec![create_field(0, 400_000, step)]);
    let create_singles = |step| create_values(0, 800_000, step).flat_map(|value| (value as f32).to_le_bytes());
    assert_ratio(2.5, Layout::primitive(4), |step| vec![create_singles(step).collect()]);
    let create_integers = |step| create_values(0, 800_000, step).flat_map(|value| ((value * 1e5) as i32).to_le_bytes());
    assert_ratio(2.5, Layout::primitive(4), |step| vec![create_integers(step).collect()]);
}

#[test]
fn many_messages_with_one_tag_find_their_own_fields() {
    assert_ratio(2.5, Layout::primitive(8), |step| (0..60).map(|field| create_field(field, 6000, step)).collect());
}

#[test]
fn fields_in_a_changing_order_are_found() {
    let create_messages =
        |step: u32| (0..3).map(|index| create_field(((index + step) % 3).into(), 130_000, step)).collect();
    assert_ratio(2.0, Layout::primitive(8), create_messages);
}

#[test]
fn packed_fields_are_found_when_each_changes_its_size() {
    let create_message = |step: u32| {
        let fields = (0..4)
            .map(|field| create_field(field, 100_000 + 37 * (step * step % 7) as usize * (field as usize + 1), step));
        vec![fields.collect::<Vec<_>>().concat()]
    };
    assert_ratio(2.3, Layout::primitive(8), create_message);
    assert_ratio(2.3, Layout::BYTES, create_message);
}

#[test]
fn packed_fields_are_found_when_one_is_sent_only_every_second_step() {
    assert_ratio(2.0, Layout::primitive(8), |step| {
        let fields = (0..3).filter(|field| *field != 1 || step % 2 == 0);
        vec![fields.flat_map(|field| create_field(field, 150_000, step)).collect()]
    });
}

#[test]
fn similar_fields_of_one_step_do_not_consume_the_history_of_each_other() {
    let mut coupling = Coupling::new(0, Layout::primitive(8), None);
    for step in 0..STEP_COUNT {
        let before = coupling.get_statistics(0);
        // Each level resembles the previous one, but far less than its own previous step.
        for level in 0..4 {
            coupling.deliver_messages(&[create_field(0, 100_000, step + 37 * level * level)], |_| {});
            coupling.run_for(Duration::from_millis(30));
        }
        coupling.run_for(Duration::from_secs(2));
        let saved_bytes = coupling.get_statistics(0).saved_bytes - before.saved_bytes;
        assert!(step < 5 || saved_bytes > 1_600_000, "step {step}: {saved_bytes}");
    }
}

#[test]
fn history_holds_three_steps_or_as_many_as_fit() {
    const MESSAGE_LENGTH: u64 = 3_200_000;
    for (step_count, min_ratio) in [(8, 2.5), (1, 1.4)] {
        let budget = step_count * MESSAGE_LENGTH;
        let mut coupling = Coupling::new(0, Layout::primitive(8), Some(2 * budget));
        let ratio = coupling.measure_ratio(|step| vec![create_field(0, MESSAGE_LENGTH as usize / 8, step)]);
        assert!(ratio > min_ratio, "{step_count} steps: {ratio}");
        assert!(coupling.get_statistics(0).history_bytes <= budget.min(3 * MESSAGE_LENGTH));
    }
}

#[test]
fn full_history_makes_room_for_a_new_field_at_both_ends() {
    let mut coupling = Coupling::new(0, Layout::primitive(8), Some(2 * 9_600_000));
    coupling.measure_ratio(|step| vec![create_field(0, 400_000, step)]);
    assert!(coupling.measure_ratio(|step| vec![create_field(1, 400_000, step)]) > 2.0);
    assert!(coupling.get_statistics(0).evicted_blocks > 0);
}

#[test]
fn fields_that_no_earlier_step_predicts_do_not_accumulate() {
    let mut coupling = Coupling::new(0, Layout::primitive(8), None);
    coupling.measure_ratio(|step| vec![create_field(step.into(), 200_000, 0)]);
    assert!(coupling.get_statistics(0).history_bytes <= 3 * 1_600_000, "{:?}", coupling.get_statistics(0));
}

#[test]
fn three_alternating_fields_of_one_shape_are_found() {
    assert_ratio(1.5, Layout::primitive(8), |step| vec![create_field((step % 3).into(), 200_000, step)]);
}

#[test]
fn noise_is_neither_encoded_nor_retained() {
    let (mut coupling, mut random) = (Coupling::new(0, Layout::primitive(8), None), ChaCha8Rng::seed_from_u64(1));
    let mut noise = vec![0; 2_000_000];
    random.fill(&mut noise[..]);
    assert_eq!(coupling.run_step(&[noise]), 1.0);
    assert_eq!([0, 2].map(|rank| coupling.get_statistics(rank).history_bytes), [0, 0]);
}

#[test]
fn encoder_that_never_runs_delays_nothing_for_long() {
    let durations = [true, false].map(|is_noise| {
        let mut coupling = Coupling::new(0, Layout::primitive(8), None);
        coupling.cluster.encoder = None;
        let (mut message, start) = (create_field(0, 4_000_000, 0), coupling.cluster.now);
        if is_noise {
            ChaCha8Rng::seed_from_u64(1).fill(&mut message[..]);
        }
        coupling.deliver_messages(&[message], |_| {});
        (coupling.cluster.now - start).as_secs_f64()
    });
    assert!(durations[1] <= 1.01 * durations[0], "{durations:?}");
}

#[test]
fn lost_chunks_and_acknowledgments_leave_both_histories_equal() {
    for seed in 0..8 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut coupling = Coupling::new(0, Layout::primitive(8), None);
        for step in 0..STEP_COUNT {
            let message = create_field(0, 100_000 + 100 * random.random_range(0..2), step);
            coupling.deliver_messages(&[message], |frame| {
                if frame.is_routed() && random.random_bool(0.01) {
                    frame.metadata = frame.metadata.slice(1..);
                }
            });
            coupling.run_for(PERIOD);
        }
        coupling.run_for(Duration::from_secs(5));
        let [sender, receiver] = [0, 2].map(|rank| coupling.get_statistics(rank));
        assert!(sender.resent_bytes > 0 && sender.predicted_bytes > 0, "seed {seed}: {sender:?}");
        assert_eq!(sender.history_bytes, receiver.history_bytes, "seed {seed}");
    }
}

/// At this `max_rate` a full grant has one block and 4 bytes, so some end inside the value on a block boundary.
#[test]
fn packed_structs_are_delivered_raw_in_grants_of_one_block() {
    let layout = Layout::sequence([8, 1].map(Layout::primitive)).unwrap();
    let mut cluster = Cluster::from_sites(Job::new("compression", "unused"), "65.605 Mbps", [(2, 1); 2]);
    cluster.encoder = None;
    let mut coupling = Coupling { cluster, source: 0, destination: 2, layout };
    coupling.run_for(Duration::from_secs(3));
    coupling.deliver_messages(&[vec![0; 9 * 2_000_000]], |_| {});
}
