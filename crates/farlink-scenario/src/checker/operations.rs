//! Pairs the `Post` and `Complete` events of a history.

use std::fmt;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::Findings;
use super::intervals::NEVER;
use crate::history::{Event, EventKind, FailureCause, History, Operation, Outcome};
use crate::report::Promise;
use crate::scenario::Scenario;

/// One operation.
pub struct Record<'a> {
    pub rank: u32,
    pub operation: &'a Operation,
    pub begin: Duration,
    /// The index of the `Post` event among the rank's events.
    pub begin_index: usize,
    pub completion: Option<Completion<'a>>,
}

/// The end of an operation.
#[derive(Clone, Copy)]
pub struct Completion<'a> {
    pub time: Duration,
    /// The index of the `Complete` event among the rank's events.
    pub index: usize,
    pub outcome: &'a Outcome,
}

/// The operations of each rank, in posting order. Every rank number in them is valid.
pub struct Records<'a>(Vec<Vec<Record<'a>>>);

impl<'a> Records<'a> {
    pub fn collect_records(scenario: &Scenario, history: &'a History, findings: &mut Findings) -> Self {
        let world_size = scenario.get_world_size();
        let get_events = |rank: u32| history.ranks.get(rank as usize).map_or(&[][..], Vec::as_slice);
        Self((0..world_size).map(|rank| pair_events(rank, get_events(rank), world_size, findings)).collect())
    }

    pub fn get_rank(&self, rank: u32) -> &[Record<'a>] {
        &self.0[rank as usize]
    }

    pub fn iter_all(&self) -> impl Iterator<Item = &Record<'a>> {
        self.0.iter().flatten()
    }

    /// Returns the last operation of each rank that equals `operation`.
    pub fn list_last(&self, operation: &Operation) -> Vec<Option<&Record<'a>>> {
        self.0.iter().map(|records| records.iter().rfind(|record| record.operation == operation)).collect()
    }
}

fn pair_events<'a>(rank: u32, events: &'a [Event], world_size: u32, findings: &mut Findings) -> Vec<Record<'a>> {
    let mut records = Vec::with_capacity(events.len() / 2);
    let mut pending = FxHashMap::default();
    for (index, event) in events.iter().enumerate() {
        let named_rank = match &event.kind {
            EventKind::Post(Operation::Send { destination: peer, .. })
            | EventKind::Post(
                Operation::Receive { source: Some(peer), .. } | Operation::Probe { source: Some(peer), .. },
            )
            | EventKind::Complete(Outcome::Received { source: peer, .. })
            | EventKind::Complete(Outcome::Failed {
                cause: FailureCause::Rank(peer) | FailureCause::Finalized(peer),
                ..
            }) => *peer,
            _ => rank,
        };
        if named_rank >= world_size {
            findings.add_violation(Promise::Delivery, event.time, || {
                format!("rank {rank}: {:?} names a rank outside the job of {world_size} ranks", event.kind)
            });
            continue;
        }
        match &event.kind {
            EventKind::Post(operation) => {
                pending.insert(event.operation_id, records.len());
                records.push(Record { rank, operation, begin: event.time, begin_index: index, completion: None });
            }
            EventKind::Complete(outcome) => match pending.remove(&event.operation_id) {
                Some(record_index) => {
                    records[record_index].completion = Some(Completion { time: event.time, index, outcome })
                }
                None => findings.add_violation(Promise::Delivery, event.time, || {
                    format!("rank {rank}: operation {} completed while it was not pending", event.operation_id)
                }),
            },
        }
    }
    records
}

impl<'a> Record<'a> {
    pub fn get_outcome(&self) -> Option<&'a Outcome> {
        self.completion.map(|completion| completion.outcome)
    }

    /// Returns the completion time, or [`NEVER`].
    pub fn get_end(&self) -> Duration {
        self.completion.map_or(NEVER, |completion| completion.time)
    }

    pub fn get_cause(&self) -> Option<FailureCause> {
        match self.get_outcome()? {
            Outcome::Failed { cause, .. } => Some(*cause),
            _ => None,
        }
    }

    pub fn has_succeeded(&self) -> bool {
        self.completion.is_some() && self.get_cause().is_none()
    }

    /// Returns the peer that the call names.
    pub fn get_named_peer(&self) -> Option<u32> {
        match *self.operation {
            Operation::Send { destination, .. } => Some(destination),
            Operation::Receive { source, .. } | Operation::Probe { source, .. } => source,
            _ => None,
        }
    }

    /// Returns the peer that the call names, or else the source of the message that it returned.
    pub fn get_peer(&self) -> Option<u32> {
        self.get_named_peer().or(match self.get_outcome() {
            Some(Outcome::Received { source, .. }) => Some(*source),
            _ => None,
        })
    }

    /// Returns whether this is a receive or a probe that a message with this envelope matches.
    pub fn matches_envelope(&self, message_source: u32, message_context: u64, message_tag: u32) -> bool {
        let (Operation::Receive { source, context, tag } | Operation::Probe { source, context, tag }) = *self.operation
        else {
            return false;
        };
        context == message_context
            && source.is_none_or(|source| source == message_source)
            && tag.is_none_or(|tag| tag == message_tag)
    }
}

impl fmt::Display for Record<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_wildcard = |value: Option<u32>| value.map_or("any".to_owned(), |value| value.to_string());
        let describe_pattern = |verb: &str, source, context, tag| {
            format!("{verb} from rank {} (context {context}, tag {})", format_wildcard(source), format_wildcard(tag))
        };
        let description = match *self.operation {
            Operation::Send { destination, context, tag, length, .. } => {
                format!("send of {length} bytes to rank {destination} (context {context}, tag {tag})")
            }
            Operation::Receive { source, context, tag } => describe_pattern("receive", source, context, tag),
            Operation::Probe { source, context, tag } => describe_pattern("probe", source, context, tag),
            ref other => format!("{other:?}").to_lowercase(),
        };
        write!(formatter, "rank {}: {description}, posted at {:.3} s, ", self.rank, self.begin.as_secs_f64())?;
        let end = self.get_end().as_secs_f64();
        match self.get_outcome() {
            None => write!(formatter, "never completed"),
            Some(Outcome::Done) => write!(formatter, "succeeded at {end:.3} s"),
            Some(Outcome::Received { source, tag, length, .. }) => {
                write!(formatter, "returned {length} bytes from rank {source} with tag {tag} at {end:.3} s")
            }
            Some(Outcome::Failed { message, .. }) => write!(formatter, "failed at {end:.3} s: {message}"),
        }
    }
}
