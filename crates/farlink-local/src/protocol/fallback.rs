//! The part of the protocol that decides when TCP replaces the [native channel](crate::native).
//!
//! A sender reports records that stay unacknowledged, and why it needs their delivery. The receiver, which knows what its
//! application does, then asks for TCP or lets them wait. So a rank that only computes gets nothing twice.

use std::io;
use std::time::{Duration, Instant};

use super::{Peer, Protocol};
use crate::native::Activity;
use crate::record::{ChannelControl, Control, Need};

/// The period of the timer. The following durations count its ticks.
const TICK_INTERVAL: Duration = Duration::from_millis(2);
/// Nothing waits longer for an application that seems to compute. It may be blocked in a call that the front end cannot see.
const MAX_COMPUTING_TICK_COUNT: u64 = 500;
/// An application that polls for this long without getting a record does not get it from the native channel, which may
/// need a call of the sender.
const MAX_POLLING_TICK_COUNT: u64 = 2;
/// A direct message is not stored before this, while the application waits for something else.
const MIN_POSTPONED_TICK_COUNT: u64 = 8;
/// An application that is [`Activity::Calling`] for this long counts as blocked.
const MAX_CALLING_TICK_COUNT: u64 = 4;
/// An application that has polled this often during a tick is waiting.
const MIN_POLL_COUNT: u64 = 2;

/// Records that the peer has reported, and that have not arrived.
struct MissingRecords {
    end_index: u64,
    need: Need,
    /// The first missing record, and the tick at which it became that.
    first: (u64, u64),
    /// The number of the last ticks in which the application has waited for it.
    polling_tick_count: u64,
}

#[derive(Default)]
pub(super) struct PairTimer {
    is_watched: bool,
    missing_records: Option<MissingRecords>,
}

#[derive(Default)]
pub(super) struct Fallback {
    /// Whether TCP carries all output until the next exchange.
    pub is_front_end_absent: bool,
    /// Whether the last tick has found work for the front end, and no exchange has followed.
    has_overdue_work: bool,
    /// The peers with retained packets, missing records or direct transfers.
    watched_ranks: Vec<u32>,
    /// The peers that have been asked for TCP.
    paused_ranks: Vec<u32>,
    deadline: Option<Instant>,
    /// The front end's count of polls at the last tick.
    native_poll_count: u64,
    calling_tick_count: u64,
}

impl Fallback {
    /// Returns whether TCP replaces the channel in some direction.
    #[inline]
    pub(super) fn is_active(&self) -> bool {
        self.is_front_end_absent || !self.paused_ranks.is_empty()
    }

    #[inline]
    pub(super) fn record_exchange(&mut self) {
        (self.is_front_end_absent, self.has_overdue_work) = (false, false);
    }

    /// Replaces [`Activity::Calling`].
    fn resolve_activity(&mut self, activity: Activity) -> Activity {
        let is_repeated = activity == Activity::Calling && self.deadline.is_some();
        self.calling_tick_count = if is_repeated { self.calling_tick_count + 1 } else { 0 };
        match activity {
            Activity::Calling if self.calling_tick_count >= MAX_CALLING_TICK_COUNT => Activity::Blocked,
            Activity::Calling => Activity::Computing,
            _ => activity,
        }
    }

    #[inline]
    pub(super) fn watch_pair(&mut self, rank: u32, timer: &mut PairTimer) {
        if !std::mem::replace(&mut timer.is_watched, true) {
            self.watched_ranks.push(rank);
        }
    }
}

/// What the application has done during a tick.
#[derive(Clone, Copy)]
struct Sample {
    tick: u64,
    is_polling: bool,
    activity: Activity,
    has_sends: bool,
}

impl Protocol {
    /// Returns whether `run_fallback_timer` must start.
    #[inline]
    pub(crate) fn has_new_fallback_timer(&self) -> bool {
        self.channel.fallback.deadline.is_none() && self.needs_fallback_timer()
    }

    /// Runs a tick if one is due, and returns the time of the next. `sample_front_end` returns the number of polls
    /// so far, and the present activity.
    pub(crate) fn run_fallback_timer(
        &mut self,
        now: Instant,
        sample_front_end: impl FnOnce() -> (u64, Activity),
        count_library_bytes: impl FnOnce() -> Option<u64>,
    ) -> Option<Instant> {
        if self.channel.fallback.deadline.is_some_and(|deadline| now < deadline) {
            return self.channel.fallback.deadline;
        }
        let is_needed = self.needs_fallback_timer();
        if is_needed {
            let (poll_count, activity) = sample_front_end();
            let last_poll_count = std::mem::replace(&mut self.channel.fallback.native_poll_count, poll_count);
            let is_polling = self.channel.fallback.deadline.is_some() && poll_count >= last_poll_count + MIN_POLL_COUNT;
            let activity = self.channel.fallback.resolve_activity(activity);
            let has_sends = self.channel.fallback.watched_ranks.iter().any(|rank| self.has_sends(*rank));
            if is_polling && self.channel.fallback.watched_ranks.iter().any(|rank| self.is_query_or_answer_due(*rank)) {
                self.channel.traffic_sample.update_sample(now, count_library_bytes);
            }
            self.inbox.tick += 1;
            self.run_tick(Sample { tick: self.inbox.tick, is_polling, activity, has_sends });
        }
        self.channel.fallback.deadline = is_needed.then(|| now + TICK_INTERVAL);
        self.channel.fallback.deadline
    }

    pub(super) fn handle_channel_control(&mut self, source: u32, control: ChannelControl) -> io::Result<()> {
        match control {
            ChannelControl::Seek { index } => {
                self.get_native_pair(source).input.handle_seek(index)?;
                return self.handle_due_packets(source);
            }
            ChannelControl::Unacknowledged { end_index, need } => self.handle_notice(source, end_index, need),
            ChannelControl::Acknowledgment { end_index } => self.handle_delivery(source, end_index),
            ChannelControl::Pause { end_index } => {
                self.handle_delivery(source, end_index);
                let pair = self.schedule_peer(source).native_pair.get_or_insert_default();
                (pair.output.is_paused, pair.needs_resume_request) = (true, true);
                pair.output.request_repetition();
                if !self.channel.pausing_ranks.contains(&source) {
                    self.channel.pausing_ranks.push(source);
                }
            }
            ChannelControl::RequestConfirmation { sequence } => {
                self.push_channel_control(source, ChannelControl::Confirmation { sequence })
            }
            ChannelControl::Confirmation { sequence } => self.handle_confirmation((source, sequence)),
            ChannelControl::TransferQuery => self.handle_transfer_query(source),
            ChannelControl::TransferAnswer { is_polling, byte_count, library_byte_count } => {
                self.handle_transfer_answer(source, is_polling, byte_count, library_byte_count)
            }
            ChannelControl::Pairing(control) => self.handle_pairing_control(source, control),
            ChannelControl::Resume => {
                let pair = self.schedule_peer(source).native_pair.get_or_insert_default();
                (pair.output.is_paused, pair.needs_resume_request) = (false, false);
            }
        }
        Ok(())
    }

    /// Lets `rank` use the channel again, if it is paused. The front end has taken all its old packets, so those stay bounded.
    pub(super) fn resume_peer(&mut self, rank: u32) {
        if let Some(index) = self.channel.fallback.paused_ranks.iter().position(|paused| *paused == rank) {
            self.channel.fallback.paused_ranks.swap_remove(index);
            self.push_channel_control(rank, ChannelControl::Resume);
        }
    }

    /// Makes the ticks visit the pair of `rank`, which exists.
    pub(super) fn watch_native_pair(&mut self, rank: u32) {
        let pair = self.peers.get_mut(&rank).and_then(|peer| peer.native_pair.as_mut()).expect("the pair exists");
        self.channel.fallback.watch_pair(rank, &mut pair.timer);
    }

    #[inline]
    fn needs_fallback_timer(&self) -> bool {
        !self.channel.fallback.watched_ranks.is_empty()
            || self.channel.has_urgent_work()
            || self.inbox.has_postponed_messages()
    }

    fn has_sends(&self, rank: u32) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.outbox.count_sends() > 0)
    }

    pub(super) fn push_channel_control(&mut self, rank: u32, control: ChannelControl) {
        self.schedule_peer(rank).outbox.push_control(Control::Channel(control));
    }

    fn handle_notice(&mut self, source: u32, end_index: u64, need: Need) {
        let tick = self.inbox.tick;
        let pair = self.get_native_pair(source);
        let next_index = pair.input.acknowledge_records();
        if next_index < end_index {
            let first = MissingRecords { end_index, need, first: (next_index, tick), polling_tick_count: 0 };
            let missing = pair.timer.missing_records.get_or_insert(first);
            (missing.end_index, missing.need) = (end_index, need);
            self.watch_native_pair(source);
        } else {
            self.push_channel_control(source, ChannelControl::Acknowledgment { end_index: next_index });
        }
    }

    fn run_tick(&mut self, sample: Sample) {
        let has_work = self.channel.has_urgent_work();
        if std::mem::replace(&mut self.channel.fallback.has_overdue_work, has_work) && has_work {
            self.replace_front_end();
        }
        let mut ranks = std::mem::take(&mut self.channel.fallback.watched_ranks);
        ranks.retain(|rank| self.run_pair_tick(*rank, sample));
        self.channel.fallback.watched_ranks = ranks;

        let is_blocked =
            !self.channel.has_front_end() || (!sample.is_polling && sample.activity != Activity::Computing);
        let min_tick_count = match is_blocked {
            true => 1,
            false if sample.is_polling => MIN_POSTPONED_TICK_COUNT,
            false => MAX_COMPUTING_TICK_COUNT,
        };
        self.inbox.release_postponed_messages(|arrival_tick| sample.tick > arrival_tick + min_tick_count);
        self.queue_replies();
    }

    /// Returns whether the pair needs further ticks.
    fn run_pair_tick(&mut self, rank: u32, sample: Sample) -> bool {
        let Some(peer) = self.peers.get(&rank).filter(|peer| peer.native_pair.is_some()) else { return false };
        let (need, has_queued_sends) = (self.compute_need(rank, peer, sample), peer.outbox.has_queued_sends());
        self.run_transfer_tick(rank, sample.is_polling);
        let pair = self.get_native_pair(rank);
        let notice = pair.output.poll_notice(|| need);
        let end_index = pair.input.get_next_index();
        let answer = pair.timer.missing_records.as_mut().and_then(|missing| {
            if end_index >= missing.end_index {
                return Some(ChannelControl::Acknowledgment { end_index });
            }
            missing.update_timers(end_index, sample);
            missing.needs_tcp(sample, has_queued_sends).then_some(ChannelControl::Pause { end_index })
        });
        let missing = pair.timer.missing_records.take_if(|_| answer.is_some());
        pair.timer.is_watched =
            pair.output.has_retained_packets() || pair.timer.missing_records.is_some() || pair.transfers.needs_ticks();
        let is_watched = pair.timer.is_watched;
        let is_paused = matches!(answer, Some(ChannelControl::Pause { .. }));
        notice.into_iter().chain(answer).for_each(|control| self.push_channel_control(rank, control));
        if is_paused && missing.is_some_and(|missing| missing.need == Need::None && missing.is_overdue(sample)) {
            // The repetition only frees the packets. The next messages of a program with long steps take the channel again.
            self.push_channel_control(rank, ChannelControl::Resume);
        } else if is_paused {
            if !self.channel.fallback.paused_ranks.contains(&rank) {
                self.channel.fallback.paused_ranks.push(rank);
            }
            if !sample.is_polling {
                self.replace_front_end();
            }
        }
        is_watched
    }

    /// A native library would let a long or synchronous send wait for a receiver that computes. It would complete short ones,
    /// and might fetch a payload from a sender that computes. That gains nothing while this rank's own sends wait too.
    fn compute_need(&self, rank: u32, peer: &Peer, sample: Sample) -> Need {
        let awaits_payload = self.inbox.awaits_payload(rank);
        let is_delayed = peer.outbox.has_queued_sends()
            || (awaits_payload && !sample.has_sends)
            || self.blocked_peers.contains(&rank)
            || self.is_recalling;
        if is_delayed && (sample.is_polling || sample.activity != Activity::Computing) {
            Need::Prompt
        } else if is_delayed || awaits_payload || peer.outbox.count_sends() > 0 || peer.outbox.has_pending_flush() {
            Need::Eventual
        } else {
            Need::None
        }
    }
}

impl MissingRecords {
    fn update_timers(&mut self, next_index: u64, sample: Sample) {
        let has_advanced = next_index != self.first.0;
        if has_advanced {
            self.first = (next_index, sample.tick);
        }
        self.polling_tick_count = if sample.is_polling && !has_advanced { self.polling_tick_count + 1 } else { 0 };
    }

    /// If this rank `has_queued_sends`, they may wait for credit among the missing records.
    fn needs_tcp(&self, sample: Sample, has_queued_sends: bool) -> bool {
        if sample.is_polling {
            return self.polling_tick_count >= MAX_POLLING_TICK_COUNT;
        }
        let min_need = match sample.activity {
            Activity::Computing | Activity::Calling => Need::Prompt,
            Activity::Blocked => Need::Eventual,
            Activity::Forwarding => Need::None,
        };
        has_queued_sends || self.need >= min_need || self.is_overdue(sample)
    }

    fn is_overdue(&self, sample: Sample) -> bool {
        sample.tick >= self.first.1 + MAX_COMPUTING_TICK_COUNT
    }
}
