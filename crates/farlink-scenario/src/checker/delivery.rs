//! Exactly once, intact, in order and bit-exact.
//!
//! The `n`th successful receive of a channel, in posting order, must return the channel's `n`th message.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Findings;
use super::intervals::NEVER;
use super::operations::{Record, Records};
use super::outages::Outages;
use crate::history::{History, Operation, Outcome};
use crate::report::Promise;
use crate::scenario::Scenario;

/// A message within a site that takes longer than this, while both ranks run, has waited for something else.
const MAX_LOCAL_DELAY: Duration = Duration::from_secs(3);

/// The messages of each channel, and which of them were received.
#[derive(Default)]
pub struct Deliveries<'a> {
    /// The channels by source and destination, then by context and tag.
    pairs: FxHashMap<(u32, u32), BTreeMap<(u64, u32), Channel<'a>>>,
    pub verified_message_count: u64,
    pub verified_bytes: u64,
}

#[derive(Default)]
struct Channel<'a> {
    sends: Vec<&'a Record<'a>>,
    receives: Vec<&'a Record<'a>>,
}

impl<'a> Deliveries<'a> {
    /// Returns the context, the tag and the first send of each channel of a pair that has a message never received.
    pub fn iter_unreceived(
        &self,
        source: u32,
        destination: u32,
    ) -> impl Iterator<Item = (u64, u32, &'a Record<'a>)> + '_ {
        let channels = self.pairs.get(&(source, destination)).into_iter().flatten();
        channels
            .filter_map(|((context, tag), channel)| Some((*context, *tag, *channel.sends.get(channel.receives.len())?)))
    }

    /// Returns the context, the tag, the send and the time of acknowledgment, or [`NEVER`], of each message of a pair.
    pub fn iter_messages(
        &self,
        source: u32,
        destination: u32,
    ) -> impl Iterator<Item = (u64, u32, &'a Record<'a>, Duration)> + '_ {
        self.pairs.get(&(source, destination)).into_iter().flatten().flat_map(|(&(context, tag), channel)| {
            let times = channel.receives.iter().map(|receive| receive.get_end()).chain(std::iter::repeat(NEVER));
            channel.sends.iter().zip(times).map(move |(send, time)| (context, tag, *send, time))
        })
    }

    fn get_channel(&mut self, source: u32, destination: u32, context: u64, tag: u32) -> &mut Channel<'a> {
        self.pairs.entry((source, destination)).or_default().entry((context, tag)).or_default()
    }
}

pub fn check_deliveries<'a>(
    scenario: &Scenario,
    history: &History,
    records: &'a Records<'a>,
    outages: &Outages,
    findings: &mut Findings,
) -> Deliveries<'a> {
    let mut checker = Checker { scenario, history, outages, findings, deliveries: Deliveries::default() };
    for record in records.iter_all() {
        if let Operation::Send { destination, context, tag, .. } = *record.operation {
            checker.deliveries.get_channel(record.rank, destination, context, tag).sends.push(record);
        }
    }
    for rank in 0..scenario.get_world_size() {
        // A receive that failed or never completed may have matched a message, which later receives then skip.
        let mut unsuccessful_receives = Vec::new();
        for record in records.get_rank(rank) {
            match (record.operation, record.get_outcome()) {
                (
                    Operation::Receive { context, .. } | Operation::Probe { context, .. },
                    Some(&Outcome::Received { source, tag, length, digest }),
                ) => {
                    checker.check_match(
                        record,
                        Message { source, context: *context, tag, length, digest },
                        &unsuccessful_receives,
                    );
                }
                (Operation::Receive { .. } | Operation::Probe { .. }, Some(Outcome::Done)) => {
                    checker
                        .findings
                        .add_violation(Promise::Delivery, record.get_end(), || format!("{record} without a message"));
                }
                (Operation::Receive { .. }, _) => unsuccessful_receives.push(record),
                _ => {}
            }
        }
    }
    checker.deliveries
}

/// What a receive or a probe returned.
#[derive(Clone, Copy)]
struct Message {
    source: u32,
    context: u64,
    tag: u32,
    length: u64,
    digest: u64,
}

impl Message {
    fn equals_send(&self, send: &Record) -> bool {
        matches!(*send.operation, Operation::Send { length, digest, .. } if (length, digest) == (self.length, self.digest))
    }
}

struct Checker<'a, 'b> {
    scenario: &'b Scenario,
    history: &'b History,
    outages: &'b Outages,
    findings: &'b mut Findings,
    deliveries: Deliveries<'a>,
}

impl<'a> Checker<'a, '_> {
    fn check_match(&mut self, record: &'a Record<'a>, message: Message, unsuccessful_receives: &[&Record]) {
        let Message { source, context, tag, .. } = message;
        let time = record.get_end();
        if !record.matches_envelope(source, context, tag) {
            return self.findings.add_violation(Promise::Delivery, time, || format!("{record}, which does not match"));
        }
        let channel = self.deliveries.get_channel(source, record.rank, context, tag);
        if let Operation::Probe { .. } = record.operation {
            let has_length =
                |send: &&Record| matches!(*send.operation, Operation::Send { length, .. } if length == message.length);
            let exists = channel.sends.iter().skip(channel.receives.len()).any(has_length);
            let holds = exists || self.outages.get_rank_faults(source).first_kill.is_some();
            return self.findings.check_promise(Promise::Delivery, holds, time, || {
                format!("{record}, but no such message was waiting")
            });
        }

        let (send, previous) = (channel.sends.get(channel.receives.len()).copied(), channel.receives.last().copied());
        channel.receives.push(record);
        if let Some(previous) = previous.filter(|_| self.history.has_exact_completion_order) {
            let get_index = |record: &Record| record.completion.map(|completion| completion.index);
            self.findings.check_promise(Promise::Order, get_index(previous) < get_index(record), time, || {
                format!("{record}, before the receive of the channel's previous message")
            });
        }
        let Some(send) = send else {
            // The history of a killed sender may lack its last sends.
            if self.outages.get_rank_faults(source).first_kill.is_none() {
                self.findings
                    .add_violation(Promise::Delivery, time, || format!("{record}: more messages than were sent"));
            }
            return;
        };
        self.check_contents(record, message, send);
        if self.outages.get_site(source) == self.outages.get_site(record.rank) {
            let pauses = &self.outages.get_pair(source, record.rank).possible;
            let ready_time = send.begin.max(record.begin);
            let deadline = pauses.find_gap_end(ready_time, MAX_LOCAL_DELAY + self.history.time_tolerance);
            self.findings.check_promise(Promise::LocalTraffic, time <= deadline, time, || {
                format!("{record}, although both ranks were ready at {:.3} s", ready_time.as_secs_f64())
            });
        }
        if let Operation::Send { is_synchronous: true, .. } = send.operation {
            let holds = !send.has_succeeded() || record.begin <= send.get_end() + self.history.time_tolerance;
            self.findings.check_promise(Promise::Delivery, holds, time, || {
                format!("synchronous {send}, before its match: {record}")
            });
        }
        if let Operation::Receive { tag: None, .. } = record.operation {
            let overtaken = self.deliveries.iter_unreceived(source, record.rank).find(|(other_context, tag, other)| {
                *other_context == context
                    && other.begin_index < send.begin_index
                    && !unsuccessful_receives.iter().any(|receive| receive.matches_envelope(source, context, *tag))
            });
            self.findings.check_promise(Promise::Order, overtaken.is_none(), time, || {
                format!("{record}, which overtook a message with tag {}", overtaken.map_or(0, |(_, tag, _)| tag))
            });
        }
    }

    fn check_contents(&mut self, record: &Record, message: Message, send: &Record) {
        let time = record.get_end();
        let get_byte_order = |rank| self.scenario.sites[self.outages.get_site(rank)].byte_order;
        let is_converted = get_byte_order(message.source) != get_byte_order(record.rank);
        if message.equals_send(send) {
            self.deliveries.verified_message_count += 1;
            self.deliveries.verified_bytes += message.length;
            let promises = [Promise::Delivery, Promise::Order, Promise::BitExactValues];
            for promise in &promises[..if is_converted { 3 } else { 2 }] {
                self.findings.check_promise(*promise, true, time, String::new);
            }
            return;
        }
        // The search is bounded, so that a history with many violations takes linear time.
        const SEARCH_DISTANCE: usize = 64;
        let channel = self.deliveries.get_channel(message.source, record.rank, message.context, message.tag);
        let index = channel.receives.len() - 1;
        let mut nearby = index.saturating_sub(SEARCH_DISTANCE)..channel.sends.len().min(index + SEARCH_DISTANCE);
        let (promise, problem) = match nearby.find(|other| message.equals_send(channel.sends[*other])) {
            Some(other) if other < index => (Promise::Delivery, format!("it is message {other} again, or late")),
            Some(other) => (Promise::Order, format!("it is message {other}")),
            None if is_converted => (Promise::BitExactValues, "its values differ".to_owned()),
            None => (Promise::Delivery, "its contents differ".to_owned()),
        };
        self.findings.add_violation(promise, time, || {
            format!("{record}; expected message {index} of the channel, but {problem}")
        });
    }
}
