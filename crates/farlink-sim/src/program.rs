//! The operations that each rank posts.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::ConfigError;
use farlink_proto::{Pattern, SendMode};
use farlink_scenario::workload::MessageKind;
use farlink_scenario::{OperationMix, Scenario};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::collective::CollectiveCall;
use crate::payload::Typing;
use crate::{Random, RandomStream, create_random};

/// The most bytes that a rank contributes to a collective call.
const MAX_COLLECTIVE_LENGTH: u64 = 32 << 10;

/// What every rank does between its join and its finalize. Without faults it has no unmatched message, and no deadlock
/// unless the scenario asks for one.
pub struct Program {
    /// The threads of each rank. A thread runs its steps in order, and only a probe blocks it.
    pub ranks: Vec<Vec<Vec<Step>>>,
    /// How many times the threads run. A round ends when all of its operations have completed.
    pub round_count: u32,
    /// The bulk bytes of one round.
    pub bulk_bytes: u64,
    pub typing: Typing,
    /// Every rank makes these calls in order, beside its threads.
    pub collectives: Vec<CollectiveCall>,
}

/// A call, with its earliest time from the start of the round.
#[derive(Clone, Copy)]
pub struct Step {
    pub offset: Duration,
    pub call: Call,
}

#[derive(Clone, Copy)]
pub enum Call {
    Send { destination: u32, context: u64, tag: u32, length: u64, mode: SendMode },
    Receive { pattern: Pattern, metric: Metric },
    Probe(Pattern),
    Revoke,
}

/// What the completion of a receive measures.
#[derive(Clone, Copy)]
pub enum Metric {
    None,
    ExchangeTime,
    ControlLatency { send_offset: Duration, shares_bulk_pair: bool },
}

impl Program {
    pub fn new(scenario: &Scenario) -> Result<Self, ConfigError> {
        match &scenario.operations {
            Some(mix) => Ok(generate_program(scenario, mix)),
            None => convert_exchange(scenario),
        }
    }
}

/// Converts the coupled exchange. Site-local messages are omitted, because they never reach the engines.
fn convert_exchange(scenario: &Scenario) -> Result<Program, ConfigError> {
    let mut threads = vec![Vec::new(); scenario.get_world_size() as usize];
    let mut bulk_bytes = 0;
    for message in scenario.create_plan().map_err(ConfigError::new)?.get_messages() {
        let (source, destination, tag, length) = (message.source, message.destination, message.tag, message.length);
        let metric = match message.kind {
            MessageKind::Local => continue,
            MessageKind::Bulk => {
                bulk_bytes += length;
                Metric::ExchangeTime
            }
            MessageKind::Control => {
                Metric::ControlLatency { send_offset: message.send_offset, shares_bulk_pair: message.shares_bulk_pair }
            }
        };
        let send = Call::Send { destination, context: 0, tag, length, mode: SendMode::Standard };
        let receive = Call::Receive { pattern: Pattern { source: Some(source), context: 0, tag: Some(tag) }, metric };
        threads[source as usize].push(Step { offset: message.send_offset, call: send });
        threads[destination as usize].push(Step { offset: message.receive_offset, call: receive });
    }
    threads.iter_mut().for_each(|steps| steps.sort_by_key(|step| step.offset));
    let ranks = threads.into_iter().map(|steps| vec![steps]).collect();
    Ok(Program {
        ranks,
        round_count: scenario.workload.exchanges,
        bulk_bytes,
        typing: Typing::Float64,
        collectives: Vec::new(),
    })
}

/// A message as its receiver needs to know it.
#[derive(Clone, Copy)]
struct Incoming {
    source: u32,
    tag: u32,
    receive_offset: Duration,
}

fn generate_program(scenario: &Scenario, mix: &OperationMix) -> Program {
    let random = &mut create_random(scenario.seed, RandomStream::Program);
    let typing = if mix.fields { Typing::Fields } else { Typing::ByTag(random.random()) };
    let sites = scenario.list_site_ranks();
    let pairs: Vec<_> = (0..mix.pairs)
        .map(|_| {
            let source_site = random.random_range(0..sites.len());
            let destination_site = (source_site + random.random_range(1..sites.len())) % sites.len();
            [source_site, destination_site].map(|site| random.random_range(sites[site].clone()))
        })
        .collect();

    let mut sends = Vec::new();
    for _ in 0..mix.messages {
        // Cubing makes a few pairs far busier than the rest.
        let pair = pairs[(random.random::<f64>().powi(3) * pairs.len() as f64) as usize];
        let independent = (mix.duration.mul_f64(random.random()), pair);
        let previous = sends.last().map(|(step, pair): &(Step, _)| (step.offset, *pair));
        let (offset, pair) = previous.filter(|_| random.random_bool(mix.burst)).unwrap_or(independent);
        sends.push((Step { offset, call: generate_send(mix, typing, pair[1], random) }, pair));
    }
    sends.sort_by_key(|(step, _)| step.offset);

    let mut ranks = vec![vec![Vec::new()]; scenario.get_world_size() as usize];
    let mut inboxes = BTreeMap::<_, Vec<Incoming>>::new();
    for (step, [source, destination]) in sends {
        ranks[source as usize][0].push(step);
        let Call::Send { context, tag, .. } = step.call else { continue };
        let is_late = random.random_bool(mix.late_receive);
        let fraction = random.random();
        let receive_offset =
            if is_late { step.offset + mix.duration.mul_f64(fraction) } else { step.offset.mul_f64(fraction) };
        inboxes.entry((destination, context)).or_default().push(Incoming { source, tag, receive_offset });
    }
    for ((destination, context), messages) in inboxes {
        ranks[destination as usize].push(generate_receives(mix, context, &messages, random));
    }
    if let Some(offset) = mix.revoke_at {
        let rank = random.random_range(0..ranks.len());
        ranks[rank].push(vec![Step { offset, call: Call::Revoke }]);
    }
    if mix.deadlock {
        let last_rank = scenario.get_world_size() - 1;
        for (rank, source) in [(0, last_rank), (last_rank, 0)] {
            let pattern = Pattern { source: Some(source), context: mix.communicators.into(), tag: Some(0) };
            let call = Call::Receive { pattern, metric: Metric::None };
            ranks[rank as usize].push(vec![Step { offset: mix.duration, call }]);
        }
    }
    let first_index = random.random_range(0..1000);
    let create_call = |count| CollectiveCall {
        index: first_index + count,
        value_count: 1
            + (random.random_range(0..=mix.max_length.min(MAX_COLLECTIVE_LENGTH) / 8) >> random.random_range(0..8)),
        offset: mix.duration * count / mix.collectives,
    };
    let collectives = (0..mix.collectives).map(create_call).collect();
    Program { ranks, collectives, round_count: 1, bulk_bytes: 0, typing }
}

fn generate_send(mix: &OperationMix, typing: Typing, destination: u32, random: &mut Random) -> Call {
    let (context, tag) = (random.random_range(0..mix.communicators).into(), random.random_range(0..mix.tags));
    let max_length = mix.max_length >> random.random_range(0..=mix.max_length.max(1).ilog2());
    let element_size = typing.get_element_type(tag).get_size();
    // Powers of two and their neighbors are where chunk sizes and thresholds lie.
    let length = match random.random_range(0..8) {
        2.. if mix.fields => mix.max_length / u64::from(tag + 1),
        0 => (max_length.next_power_of_two() + element_size * random.random_range(0..3)).saturating_sub(element_size),
        _ => random.random_range(max_length / 2..=max_length),
    };
    let mode = match (random.random_bool(mix.synchronous), random.random_bool(mix.unbuffered)) {
        (true, _) => SendMode::Synchronous,
        (false, true) => SendMode::Standard,
        (false, false) => SendMode::Blocking,
    };
    Call::Send { destination, context, tag, length: length.min(mix.max_length) / element_size * element_size, mode }
}

/// Returns receives that consume exactly `messages`, which are in send order, in whatever order the sources' messages
/// arrive.
fn generate_receives(mix: &OperationMix, context: u64, messages: &[Incoming], random: &mut Random) -> Vec<Step> {
    let mut slots = messages.to_vec();
    slots.sort_by_key(|message| message.receive_offset);
    // A wildcard source must not take a message that a later receive names, so it applies to all receives from some
    // index on, or to all receives of some tags. A wildcard tag takes its source's oldest message, which is known.
    let has_any_source = random.random_bool(mix.wildcard);
    let first_any_index = if has_any_source { random.random_range(0..=slots.len()) } else { slots.len() };
    let any_source_tag =
        (has_any_source && random.random()).then(|| messages.choose(random)).flatten().map(|message| message.tag);
    let mut unmatched = BTreeMap::<u32, Vec<u32>>::new();
    messages.iter().rev().for_each(|message| unmatched.entry(message.source).or_default().push(message.tag));

    let mut steps = Vec::new();
    for (index, slot) in slots.into_iter().enumerate() {
        let tags = unmatched.get_mut(&slot.source).expect("each slot has a message");
        let has_any_tag = any_source_tag.is_none() && random.random_bool(mix.wildcard);
        // Receives may run a few messages ahead of the oldest one. Unlimited, a probe could wait for a message that
        // has no envelope credit.
        let distance = if has_any_tag { 0 } else { random.random_range(0..tags.len().min(4)) };
        let tag = tags[tags.len() - 1 - distance];
        tags.remove(tags.iter().rposition(|other| *other == tag).expect("the tag is in the list"));
        let pattern = match any_source_tag {
            Some(any_source_tag) => {
                Pattern { source: (tag != any_source_tag).then_some(slot.source), context, tag: Some(tag) }
            }
            None if index >= first_any_index => Pattern { source: None, context, tag: None },
            None => Pattern { source: Some(slot.source), context, tag: (!has_any_tag).then_some(tag) },
        };
        let probe = random.random_bool(mix.probe).then_some(Call::Probe(pattern));
        let calls = probe.into_iter().chain([Call::Receive { pattern, metric: Metric::None }]);
        steps.extend(calls.map(|call| Step { offset: slot.receive_offset, call }));
    }
    steps
}
