//! A leader whose submission is rejected. It ends only after the processes that wait for it have the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use super::agreement::JoinOutput;
use crate::rank::connections::JoinPath;
use crate::wire::launch::Rejection;
use crate::wire::routed::JoinMessage;
use crate::{RankSet, Time};

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The longest wait for a process that stays connected and does not react, such as a paused one.
const MAX_DURATION: Duration = Duration::from_secs(5);

pub(super) struct Withdrawal {
    pub rejection: Rejection,
    /// By rank, the incarnation of each process that may still wait, and the path to it.
    recipients: BTreeMap<u32, (u64, JoinPath)>,
    start_time: Option<Time>,
    next_retry_time: Time,
}

impl Withdrawal {
    pub fn new(rejection: Rejection, recipients: BTreeMap<u32, (u64, JoinPath)>) -> Self {
        Self { rejection, recipients, start_time: None, next_retry_time: Time(0) }
    }

    fn create_message(&self, incarnation: u64) -> JoinMessage {
        JoinMessage::Rejected { incarnation, rejection: self.rejection.clone() }
    }

    /// Answers the request of a member. The rejection of another leader shows that it withdraws too.
    pub fn handle_message(
        &mut self,
        (source, relay_index, message): (u32, usize, JoinMessage),
        output: &mut JoinOutput,
    ) {
        let expected_incarnation = self.recipients.get(&source).map(|(incarnation, _)| *incarnation);
        match message {
            JoinMessage::Request { incarnation, .. } if Some(incarnation) == expected_incarnation => {
                output.push((source, JoinPath::Reverse(relay_index), self.create_message(incarnation)));
            }
            JoinMessage::Rejected { .. } => _ = self.recipients.remove(&source),
            _ => {}
        }
    }

    /// Returns when to call again, or `None` once no recipient is `reachable`. That set is empty without a relay.
    pub fn run_timer(&mut self, now: Time, reachable: &RankSet, output: &mut JoinOutput) -> Option<Time> {
        if now < self.next_retry_time {
            return Some(self.next_retry_time);
        }
        let is_delivered = !reachable.is_empty() && !self.recipients.keys().any(|rank| reachable.contains(*rank));
        if self.start_time.is_some_and(|start_time| is_delivered || now - start_time >= MAX_DURATION) {
            return None;
        }
        // Members repeat their requests, so only the other leaders need a repetition.
        let is_first = self.start_time.is_none();
        let recipients = self.recipients.iter().filter(|(_, (_, path))| is_first || matches!(path, JoinPath::All));
        output.extend(recipients.map(|(rank, (incarnation, path))| (*rank, *path, self.create_message(*incarnation))));
        (self.start_time, self.next_retry_time) = (self.start_time.or(Some(now)), now + RETRY_INTERVAL);
        Some(self.next_retry_time)
    }
}
