//! What one rank says about itself.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Envelope, Matcher, Pattern};

/// A [`Wait`] lists at most this many operations, and as many unmatched messages.
pub const MAX_LISTED_MESSAGE_COUNT: usize = 4;
/// The unmatched messages of each path among which those are selected.
const MAX_INSPECTED_MESSAGE_COUNT: usize = 256;
/// The most bytes of the name of a function or a communicator.
pub const MAX_NAME_LENGTH: usize = 80;
/// More than MPI has functions that communicate.
pub(super) const MAX_FUNCTION_COUNT: usize = 256;

fn truncate_name(name: &mut String) {
    name.truncate(name.floor_char_boundary(MAX_NAME_LENGTH));
}

/// A message, or the messages that an operation waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageDescription {
    /// The world rank at the other end. Absent for a wildcard, and in a collective call.
    pub peer: Option<u32>,
    /// Absent for a wildcard, and in a collective call.
    pub tag: Option<u32>,
    /// The communicator's name, which the program may have chosen.
    pub communicator: String,
    /// Whether it belongs to a collective call.
    pub is_collective: bool,
    /// Whether the site's own MPI library serves the communicator. `peer` is then a rank of that communicator.
    pub is_site_local: bool,
}

impl fmt::Display for MessageDescription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.peer, self.is_collective) {
            (Some(peer), _) if self.is_site_local => write!(formatter, "rank {peer} of the communicator, ")?,
            (Some(peer), _) => write!(formatter, "rank {peer}, ")?,
            (None, false) => write!(formatter, "any rank, ")?,
            (None, true) => {}
        }
        match (self.tag, self.is_collective) {
            (_, true) => write!(formatter, "a collective")?,
            (Some(tag), false) => write!(formatter, "tag {tag}")?,
            (None, false) => write!(formatter, "any tag")?,
        }
        write!(formatter, " on {}{:?}", if self.is_site_local { "site-local " } else { "" }, self.communicator)
    }
}

/// A rank's longest current blocking call.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wait {
    /// The name of the function.
    pub function: String,
    /// The time since the call began.
    pub milliseconds: u64,
    /// The call's own peer, or else the rank's first unmatched receives.
    pub operations: Vec<MessageDescription>,
    /// Some of the messages that have arrived and match no receive.
    pub unmatched_messages: Vec<MessageDescription>,
    /// The number of all such messages.
    pub unmatched_count: u64,
}

impl Wait {
    pub(crate) fn limit_size(&mut self) {
        truncate_name(&mut self.function);
        for list in [&mut self.operations, &mut self.unmatched_messages] {
            list.truncate(MAX_LISTED_MESSAGE_COUNT);
            list.iter_mut().for_each(|message| truncate_name(&mut message.communicator));
        }
    }
}

/// The first unmatched receives and messages of a rank's paths.
#[derive(Debug, Default)]
pub struct MessageQueues {
    /// The receives, in posting order.
    pub receives: Vec<Pattern>,
    /// The messages, in arrival order.
    pub messages: Vec<Envelope>,
    /// The number of all unmatched messages.
    pub message_count: u64,
}

impl MessageQueues {
    /// Adds the first entries of `matcher`.
    pub fn add_matcher<R, M>(&mut self, matcher: &Matcher<R, M>) {
        self.receives.extend(matcher.iter_receives().map(|(_, pattern, _)| *pattern).take(MAX_LISTED_MESSAGE_COUNT));
        let envelopes = || matcher.iter_messages().map(|(_, envelope, _)| *envelope);
        self.messages.extend(envelopes().take(MAX_INSPECTED_MESSAGE_COUNT));
        self.message_count += envelopes().count() as u64;
    }
}

/// A rank's calls of one function on communicators that span sites.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallTotal {
    /// The name of the function.
    pub function: String,
    /// The number of calls.
    pub call_count: u64,
    /// Their total duration.
    pub microseconds: u64,
}

/// A collective call of a site's own MPI library. It may work for any time while all members are in it, or in
/// other collectives of the group that do not contradict it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NativeCollective {
    /// Equal at all members. Two groups with one id can only hide a deadlock.
    pub group_id: u64,
    /// The number of members.
    pub member_count: u32,
    /// 1 for the group's first collective.
    pub sequence_number: u64,
    /// A hash of the function and the communicator. It is equal at all members whose calls match. It is `None` once
    /// several threads of the rank have entered collectives of the group, whose order may then differ between members.
    pub call_id: Option<u32>,
}

/// What a front end knows about its rank at one moment.
#[derive(Clone, Debug, Default)]
pub struct ActivitySample {
    /// Changes whenever a blocking call begins or ends, and whenever a site-local message is sent or arrives.
    pub progress_count: u64,
    /// Whether no thread can do anything until another rank acts, and no site-local message is in flight.
    pub is_passive: bool,
    /// The native collective that the rank is in.
    pub collective: Option<NativeCollective>,
    /// The longest current call, unless it is brief.
    pub wait: Option<Wait>,
    /// The time that the rank has spent in blocking calls since the join.
    pub blocked_milliseconds: u64,
    /// The mean time between the samples of that time, early in the run.
    pub sample_interval_milliseconds: u64,
    /// The totals since the join. Most samples omit them.
    pub calls: Vec<CallTotal>,
}

/// The time up to a report in which a rank has been passive, with no message in flight and every link heard.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PassiveInterval {
    pub start_time: u64,
    pub is_finalizing: bool,
    pub collective: Option<NativeCollective>,
}

/// An [`ActivitySample`] with what the rank's engine knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ActivityReport {
    pub run_id: u64,
    pub time: u64,
    /// The first sample after the rank last sent or got a cross-site message.
    pub message_time: Option<u64>,
    pub passive_interval: Option<PassiveInterval>,
    pub wait: Option<Box<Wait>>,
    pub blocked_milliseconds: u64,
    pub sample_interval_milliseconds: u64,
    pub calls: Vec<CallTotal>,
}

impl ActivityReport {
    pub fn limit_size(&mut self) {
        self.wait.iter_mut().for_each(|wait| wait.limit_size());
        self.calls.truncate(MAX_FUNCTION_COUNT);
        self.calls.iter_mut().for_each(|total| truncate_name(&mut total.function));
    }
}
