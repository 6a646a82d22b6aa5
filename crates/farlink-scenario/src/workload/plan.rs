//! The messages of one exchange. Only integer arithmetic is used, so every platform derives the same plan.

use std::ops::Range;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::{MAX_MESSAGE_COUNT, PayloadGenerator, Shape, VALUE_BYTES, Workload, WorkloadError};

const CONTROL_TAG: u32 = 0;
const LOCAL_TAG: u32 = 1;
pub(crate) const FIRST_BULK_TAG: u32 = 2;
const SMALL_FIELD_TAG_COUNT: u32 = 16;
const SMALL_FIELD_VALUES: Range<u64> = 128..1921;
const SMALL_FIELD_MEAN_BYTES: u64 = 8192;
const SURFACE_FIELD_TAG_COUNT: u32 = 23;
const MIN_SURFACE_FIELD_VALUES: u64 = 512;
/// The share of the messages in each octave of sizes, from the shortest. Each is 0.74 times the previous one.
const SURFACE_FIELD_OCTAVE_WEIGHTS: [u32; 10] = [1000, 740, 548, 405, 300, 222, 164, 122, 90, 67];
const SURFACE_FIELD_MEAN_BYTES: u64 = 173_000;

/// The class of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MessageKind {
    /// Boundary data between sites. An exchange ends when the last of these completes.
    Bulk,
    /// A small message between sites, sent at a scheduled time whatever the state of other messages.
    Control,
    /// A message within one site.
    Local,
}

/// One message that is sent in every exchange, on the world communicator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// The index in [`Plan::get_messages`].
    pub index: u32,
    /// The class. Messages of different classes never share a tag.
    pub kind: MessageKind,
    /// The sender's world rank.
    pub source: u32,
    /// The receiver's world rank.
    pub destination: u32,
    /// The tag.
    pub tag: u32,
    /// The payload size in bytes: a positive multiple of [`VALUE_BYTES`].
    pub length: u64,
    /// When the send is posted, from the start of the exchange.
    pub send_offset: Duration,
    /// When the receive is posted, from the start of the exchange.
    pub receive_offset: Duration,
    /// Whether bulk messages also travel from `source` to `destination`: the worst class for control latency.
    pub shares_bulk_pair: bool,
    /// The index of the sender's site.
    pub source_site: u32,
    /// The number of payload values in all earlier messages of the plan.
    pub first_value_index: u64,
}

impl Message {
    /// Returns the number of values in the payload.
    pub fn get_value_count(&self) -> usize {
        (self.length / VALUE_BYTES) as usize
    }
}

/// The messages and payloads of a [`Workload`] on one topology.
#[derive(Debug)]
pub struct Plan {
    messages: Vec<Message>,
    compute_time: Duration,
    pub(super) payloads: PayloadGenerator,
}

impl Plan {
    /// Derives the plan from `seed`. `sites` holds the world ranks of each site. Control and site-local messages are
    /// sent at uniformly random times within `link_floor`.
    pub fn new(
        workload: &Workload,
        sites: &[Range<u32>],
        seed: u64,
        link_floor: Duration,
    ) -> Result<Self, WorkloadError> {
        validate_workload(workload, sites.len() as u64)?;
        let payloads = PayloadGenerator::new(workload, seed)?;
        let mut builder =
            PlanBuilder { workload, sites, link_floor, rng: ChaCha8Rng::seed_from_u64(seed), messages: Vec::new() };
        for source_site in (0..sites.len()).filter(|&site| !sites[site].is_empty()) {
            for destination_site in (0..sites.len()).filter(|&site| !sites[site].is_empty()) {
                if source_site == destination_site {
                    builder.add_local_messages(source_site);
                } else {
                    let first_index = builder.messages.len();
                    builder.add_bulk_messages(source_site, destination_site);
                    builder.add_control_messages(source_site, destination_site, first_index);
                }
            }
        }
        let compute_time = if workload.shape == Shape::Compute { workload.delay } else { Duration::ZERO };
        Ok(Self { messages: builder.messages, compute_time, payloads })
    }

    /// Returns the messages of one exchange. Within a channel (source, destination and tag), both `send_offset` and
    /// `receive_offset` never decrease, so a rank posts its operations after a stable sort by offset.
    pub fn get_messages(&self) -> &[Message] {
        &self.messages
    }

    /// Returns the time from the start of an exchange during which ranks do not wait for their bulk operations.
    pub fn get_compute_time(&self) -> Duration {
        self.compute_time
    }

    /// See [`PayloadGenerator::fill_payload`].
    pub fn fill_payload(&self, exchange: u32, message: &Message, values: &mut [u64]) {
        self.payloads.fill_payload(exchange, message, values);
    }

    /// See [`PayloadGenerator::verify_payload`].
    pub fn verify_payload(&self, exchange: u32, message: &Message, values: &[u64]) -> bool {
        self.payloads.verify_payload(exchange, message, values)
    }
}

pub(crate) fn validate_workload(workload: &Workload, site_count: u64) -> Result<(), WorkloadError> {
    let is_small_size = |bytes: u64| (VALUE_BYTES..=1 << 30).contains(&bytes) && bytes.is_multiple_of(VALUE_BYTES);
    let small_size = "a multiple of 8 B from 8 B to 1 GiB";
    let one_day = Duration::from_secs(86_400);
    let checks = [
        (workload.exchanges > 0, "exchanges", "at least 1"),
        (workload.pairs > 0, "pairs", "at least 1"),
        (workload.messages_per_pair > 0, "messages_per_pair", "at least 1"),
        (workload.bytes.as_u64() <= 1 << 40, "bytes", "at most 1 TiB"),
        (workload.get_return_bytes() <= workload.bytes.as_u64(), "return_bytes", "at most `bytes`"),
        (is_small_size(workload.control_bytes.as_u64()), "control_bytes", small_size),
        (workload.max_control_bytes.is_none_or(|size| is_small_size(size.as_u64())), "max_control_bytes", small_size),
        (
            workload.max_control_bytes.is_none_or(|size| size >= workload.control_bytes),
            "max_control_bytes",
            "at least `control_bytes`",
        ),
        (workload.max_control_burst > 0, "max_control_burst", "at least 1"),
        (is_small_size(workload.local_bytes.as_u64()), "local_bytes", small_size),
        (workload.delay <= one_day, "delay", "at most 24h"),
        (workload.idle <= one_day, "idle", "at most 24h"),
    ];
    if let Some(&(_, name, requirement)) = checks.iter().find(|(is_valid, ..)| !is_valid) {
        return Err(WorkloadError::InvalidSetting { name, requirement });
    }
    let bulk_count = match workload.shape {
        Shape::SmallFields => workload.bytes.as_u64() / SMALL_FIELD_MEAN_BYTES + u64::from(workload.pairs),
        Shape::SurfaceFields => workload.bytes.as_u64() / SURFACE_FIELD_MEAN_BYTES + u64::from(workload.pairs),
        Shape::OnePair => u64::from(workload.messages_per_pair),
        _ => u64::from(workload.pairs) * u64::from(workload.messages_per_pair),
    };
    let message_count = (bulk_count + u64::from(workload.control_messages))
        .saturating_mul(site_count.saturating_sub(1))
        .saturating_add(u64::from(workload.local_messages))
        .saturating_mul(site_count);
    if message_count > MAX_MESSAGE_COUNT {
        return Err(WorkloadError::TooManyMessages(message_count));
    }
    Ok(())
}

/// Divides `total` in proportion to `weights`. The parts add up to `total` exactly.
fn divide_by_weights(total: u64, weights: &[u64]) -> Vec<u64> {
    let weight_sum: u128 = weights.iter().map(|&weight| u128::from(weight)).sum();
    let (mut cumulative_weight, mut assigned) = (0, 0);
    let divide = |&weight: &u64| {
        cumulative_weight += u128::from(weight);
        let part = (u128::from(total) * cumulative_weight / weight_sum) as u64 - assigned;
        assigned += part;
        part
    };
    weights.iter().map(divide).collect()
}

struct PlanBuilder<'a> {
    workload: &'a Workload,
    sites: &'a [Range<u32>],
    link_floor: Duration,
    rng: ChaCha8Rng,
    messages: Vec<Message>,
}

impl PlanBuilder<'_> {
    fn add_message(&mut self, kind: MessageKind, source_site: usize, pair: (u32, u32), length: u64) -> &mut Message {
        let index = self.messages.len();
        self.messages.push(Message {
            index: index as u32,
            kind,
            source: pair.0,
            destination: pair.1,
            tag: match kind {
                MessageKind::Bulk => FIRST_BULK_TAG,
                MessageKind::Control => CONTROL_TAG,
                MessageKind::Local => LOCAL_TAG,
            },
            length,
            send_offset: Duration::ZERO,
            receive_offset: Duration::ZERO,
            shares_bulk_pair: kind == MessageKind::Bulk,
            source_site: source_site as u32,
            first_value_index: self
                .messages
                .last()
                .map_or(0, |last| last.first_value_index + last.length / VALUE_BYTES),
        });
        &mut self.messages[index]
    }

    fn draw_rank(&mut self, site: usize) -> u32 {
        self.rng.random_range(self.sites[site].clone())
    }

    /// Draws distinct pairs.
    fn draw_pairs(&mut self, source_site: usize, destination_site: usize) -> Vec<(u32, u32)> {
        let mut sources = self.sites[source_site].clone();
        let mut destinations = self.sites[destination_site].clone();
        if self.workload.shape == Shape::ManyToOne {
            let rank = self.draw_rank(destination_site);
            destinations = rank..rank + 1;
        } else if self.workload.shape == Shape::OneToMany {
            let rank = self.draw_rank(source_site);
            sources = rank..rank + 1;
        }
        let requested_count = if self.workload.shape == Shape::OnePair { 1 } else { self.workload.pairs };
        let pair_count = u64::from(requested_count).min(sources.len() as u64 * destinations.len() as u64) as usize;
        let mut drawn_pairs = FxHashSet::default();
        std::iter::repeat_with(|| (self.rng.random_range(sources.clone()), self.rng.random_range(destinations.clone())))
            .filter(|&pair| drawn_pairs.insert(pair))
            .take(pair_count)
            .collect()
    }

    fn draw_pair_weight(&mut self, pair_index: u64) -> u64 {
        match self.workload.shape {
            Shape::Equal | Shape::OneToMany => 1,
            Shape::Zipf => (1 << 40) / (pair_index + 1),
            _ if pair_index.is_multiple_of(50) => 20 * self.rng.random_range(750..=1250),
            _ => self.rng.random_range(250..=1750),
        }
    }

    /// Leaves no remainder of the pair's `remaining_count` values that is shorter than a field.
    fn draw_surface_field_value_count(&mut self, remaining_count: u64) -> u64 {
        let octaves = WeightedIndex::new(SURFACE_FIELD_OCTAVE_WEIGHTS).expect("the weights are positive");
        let min_count = MIN_SURFACE_FIELD_VALUES << self.rng.sample(octaves);
        let value_count = self.rng.random_range(min_count..2 * min_count);
        match remaining_count.saturating_sub(MIN_SURFACE_FIELD_VALUES) {
            max_count @ MIN_SURFACE_FIELD_VALUES.. if value_count < remaining_count => value_count.min(max_count),
            _ => remaining_count,
        }
    }

    fn draw_message_value_counts(&mut self, pair_value_count: u64) -> Vec<u64> {
        if !matches!(self.workload.shape, Shape::SmallFields | Shape::SurfaceFields) {
            let weights: Vec<u64> =
                (0..self.workload.messages_per_pair).map(|_| self.rng.random_range(500..=1500)).collect();
            return divide_by_weights(pair_value_count, &weights);
        }
        let mut value_counts = Vec::new();
        let mut remaining_count = pair_value_count;
        while remaining_count > 0 {
            let value_count = match self.workload.shape {
                Shape::SurfaceFields => self.draw_surface_field_value_count(remaining_count),
                _ => self.rng.random_range(SMALL_FIELD_VALUES).min(remaining_count),
            };
            value_counts.push(value_count);
            remaining_count -= value_count;
        }
        value_counts
    }

    fn add_bulk_messages(&mut self, source_site: usize, destination_site: usize) {
        let Workload { shape, delay, .. } = *self.workload;
        let is_return = source_site > destination_site;
        let value_count =
            if is_return { self.workload.get_return_bytes() } else { self.workload.bytes.as_u64() } / VALUE_BYTES;
        let pairs = self.draw_pairs(source_site, destination_site);
        let weights: Vec<u64> = (0..pairs.len() as u64).map(|index| self.draw_pair_weight(index)).collect();
        let slow_receive_interval = (self.link_floor + delay) / pairs.len() as u32;
        for (pair_index, pair_value_count) in divide_by_weights(value_count, &weights).into_iter().enumerate() {
            let pair = pairs[pair_index];
            let receive_offset = match shape {
                Shape::ManyToOne => slow_receive_interval * pair_index as u32,
                Shape::LateReceivers if pair.1 % 4 == pairs[0].1 % 4 => delay,
                _ => Duration::ZERO,
            };
            let value_counts = self.draw_message_value_counts(pair_value_count);
            for (field_index, count) in value_counts.into_iter().filter(|&count| count > 0).enumerate() {
                let message = self.add_message(MessageKind::Bulk, source_site, pair, count * VALUE_BYTES);
                message.receive_offset = receive_offset;
                message.tag += match shape {
                    Shape::SmallFields => field_index as u32 % SMALL_FIELD_TAG_COUNT,
                    Shape::SurfaceFields => field_index as u32 % SURFACE_FIELD_TAG_COUNT,
                    _ => 0,
                };
            }
        }
    }

    fn draw_send_offsets(&mut self, count: u32) -> Vec<Duration> {
        let window_nanoseconds = u64::try_from(self.link_floor.as_nanos()).unwrap_or(u64::MAX);
        let mut offsets: Vec<Duration> =
            (0..count).map(|_| Duration::from_nanos(self.rng.random_range(0..=window_nanoseconds))).collect();
        offsets.sort_unstable();
        offsets
    }

    /// Draws a number from `min` to `max` with a uniform logarithm. A single candidate consumes no random number.
    fn draw_log_uniform(&mut self, min: u64, max: u64) -> u64 {
        if min == max {
            return min;
        }
        // Integer arithmetic gives every machine the same plan.
        let octave = self.rng.random_range(min.ilog2()..=max.ilog2());
        self.rng.random_range(min.max(1 << octave)..=max.min((2 << octave) - 1))
    }

    /// Returns the message count and the message length of each burst of control messages.
    fn draw_control_bursts(&mut self) -> Vec<(u64, u64)> {
        let Workload { control_messages, control_bytes, max_control_bytes, max_control_burst, .. } = *self.workload;
        let [min_values, max_values] =
            [control_bytes, max_control_bytes.unwrap_or(control_bytes)].map(|size| size.as_u64() / VALUE_BYTES);
        let (mut bursts, mut remaining_count) = (Vec::new(), u64::from(control_messages));
        while remaining_count > 0 {
            let count = self.draw_log_uniform(1, max_control_burst.into()).min(remaining_count);
            bursts.push((count, self.draw_log_uniform(min_values, max_values) * VALUE_BYTES));
            remaining_count -= count;
        }
        bursts
    }

    /// Every second burst follows a bulk pair, chosen in proportion to its bytes; the others use any pair.
    fn add_control_messages(&mut self, source_site: usize, destination_site: usize, first_bulk_index: usize) {
        let bulk_indexes = first_bulk_index..self.messages.len();
        let bulk_pairs: FxHashSet<_> =
            self.messages[bulk_indexes.clone()].iter().map(|bulk| (bulk.source, bulk.destination)).collect();
        let bursts = self.draw_control_bursts();
        let send_offsets = self.draw_send_offsets(bursts.len() as u32);
        for (index, ((count, length), send_offset)) in bursts.into_iter().zip(send_offsets).enumerate() {
            let pair = match &self.messages[bulk_indexes.clone()] {
                bulk @ [.., last] if index.is_multiple_of(2) => {
                    let end = last.first_value_index + last.length / VALUE_BYTES;
                    let value_index = self.rng.random_range(bulk[0].first_value_index..end);
                    let chosen = bulk[bulk.partition_point(|message| message.first_value_index <= value_index) - 1];
                    (chosen.source, chosen.destination)
                }
                _ => (self.draw_rank(source_site), self.draw_rank(destination_site)),
            };
            for _ in 0..count {
                let message = self.add_message(MessageKind::Control, source_site, pair, length);
                message.send_offset = send_offset;
                message.shares_bulk_pair = bulk_pairs.contains(&pair);
            }
        }
    }

    fn add_local_messages(&mut self, site: usize) {
        let ranks = self.sites[site].clone();
        let rank_count = ranks.end - ranks.start;
        if rank_count < 2 {
            return;
        }
        for send_offset in self.draw_send_offsets(self.workload.local_messages) {
            let source = self.draw_rank(site);
            let destination = ranks.start + (source - ranks.start + self.rng.random_range(1..rank_count)) % rank_count;
            let length = self.workload.local_bytes.as_u64();
            self.add_message(MessageKind::Local, site, (source, destination), length).send_offset = send_offset;
        }
    }
}
