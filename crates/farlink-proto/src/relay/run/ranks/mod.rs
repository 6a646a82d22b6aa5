//! The ranks of a relay's own site: their connections, their heartbeats and the frames that they have not read.

mod admission;
mod grants;
mod scheduler;
mod slack;
mod submissions;
mod table;

use std::time::Duration;

pub(crate) use self::grants::{GrantPlan, Grants};
use self::submissions::Submissions;
use self::table::RankTable;
use crate::load::{compute_batch_delay, compute_load_allowance};
use crate::overload::OverloadAllowance;
use crate::relay::RelayEngine;
use crate::relay::context::{Context, Role};
use crate::relay::delivery::FrameSources;
use crate::relay::run::launches::LaunchRecord;
use crate::relay::run::runs::Runs;
use crate::relay::unconfirmed::Unconfirmed;
use crate::time::PeerClock;
use crate::time::Timestamp;
use crate::wire::handshake::RankIdentity;
use crate::wire::hop::{
    AcknowledgmentAge, ByteCounts, MemberState, RANK_HEARTBEAT_INTERVAL, RankMessage, RunReport, Subscription,
};
use crate::wire::routed::Route;
use crate::{ConnectionId, Frame, Lane, RankSet, RunLog, RunTotals, Time, WireError};

/// A rank is reported as heard for this long after it sent a heartbeat.
pub(crate) const HEARD_DURATION: Duration = Duration::from_millis(750);
/// A rank's connections are closed after this silence, which releases the memory that they hold.
const DETACHMENT_TIMEOUT: Duration = Duration::from_millis(2500);
/// A rank's bulk queue is long from one part in this many of the sum at which frames are dropped, and from those minimums
/// of the sum and of the queue itself. The remainder holds what arrives until the sources have slowed down.
const LONG_QUEUE_DIVISOR: u64 = 8;
const MIN_LONG_QUEUE_SUM: u64 = 64 << 20;
const MIN_LONG_QUEUE_BYTES: u64 = 8 << 20;
/// Control frames for a rank that has this many bytes unwritten are dropped.
const CONTROL_QUEUE_LIMIT: u64 = 1 << 20;
/// The same limit while all queues together exceed their budget.
const REDUCED_CONTROL_QUEUE_LIMIT: u64 = 4 << 10;
/// The memory that routed control frames for a rank may use when those of all connections exceed their budget.
const MIN_ROUTED_MEMORY_LIMIT: u64 = 16 << 10;

/// The latest process of one rank. It outlives its connections, so that its supervisor can report its exit.
pub(crate) struct Attachment {
    identity: RankIdentity,
    /// When the process first connected.
    pub start_time: Time,
    pub launch: LaunchRecord,
    /// When its control connection closed, unless it has a new one.
    pub close_time: Option<Time>,
    run_id: Option<u64>,
    /// Indexed by lane.
    connections: [Option<ConnectionId>; 2],
    /// The frames on the bulk connection.
    unconfirmed: Unconfirmed,
    frame_sources: FrameSources,
    clock: PeerClock,
    /// A lower bound of the time at which the rank sent its last heartbeat.
    heartbeat_time: Option<Time>,
    input_time: Time,
    /// Follows the gaps between its heartbeats. New connections would add to the load of its host.
    overload: OverloadAllowance<Time>,
    /// Whether its connections were closed because it was silent.
    is_silent: bool,
    /// Whether it was heard when its control connection last closed.
    was_heard_at_close: bool,
    /// Whether its supervisor has reported its exit before this relay heard it in a run.
    pub has_unjoined_exit: bool,
    subscription: Subscription,
    /// From its last heartbeat.
    pub small_segment_peers: RankSet,
}

impl Attachment {
    fn new(now: Time, identity: RankIdentity, failure_timeout: Duration) -> Self {
        Self {
            identity,
            start_time: now,
            launch: LaunchRecord::default(),
            close_time: None,
            run_id: None,
            connections: [None; 2],
            unconfirmed: Unconfirmed::default(),
            frame_sources: FrameSources::default(),
            clock: PeerClock::default(),
            heartbeat_time: None,
            input_time: now,
            overload: OverloadAllowance::new(failure_timeout),
            is_silent: false,
            was_heard_at_close: false,
            has_unjoined_exit: false,
            subscription: Subscription::default(),
            small_segment_peers: RankSet::default(),
        }
    }

    fn record_input(&mut self, now: Time) {
        self.overload.record_delay(now, (now - self.input_time).saturating_sub(RANK_HEARTBEAT_INTERVAL));
        self.input_time = now;
    }

    /// Returns whether the process has joined a run, and has then become silent without closing its connections.
    pub fn is_paused(&self) -> bool {
        self.is_silent && self.run_id.is_some()
    }

    pub fn get_unconfirmed(&self) -> &Unconfirmed {
        &self.unconfirmed
    }

    pub fn is_heard(&self, now: Time) -> bool {
        self.heartbeat_time.is_some_and(|time| now - time < HEARD_DURATION)
    }

    fn find_member_state(&self, run_log: &RunLog) -> Option<MemberState> {
        if self.is_silent || self.get_connection(Lane::Control).is_some() {
            return Some(MemberState::Present);
        }
        (self.was_heard_at_close && !run_log.confirmed.contains(self.identity.rank)).then_some(MemberState::Ended)
    }

    pub fn get_identity(&self) -> RankIdentity {
        self.identity
    }

    pub fn get_run_id(&self) -> Option<u64> {
        self.run_id
    }

    pub fn get_connection(&self, lane: Lane) -> Option<ConnectionId> {
        self.connections[lane as usize]
    }

    pub fn get_subscription(&self) -> &Subscription {
        &self.subscription
    }

    /// Returns the fields of a status that are the rank's own.
    pub fn create_status_prefix(&self, context: &Context) -> (Timestamp, ByteCounts) {
        (context.clock.create_timestamp(&self.clock), context.table.get_counts(self.get_connection(Lane::Bulk)))
    }
}

/// What a message from a rank means for the other parts of the relay.
pub(crate) enum RankInput {
    /// It awaits a status. A rank that has joined sends its run's id, its facts and its totals.
    Heartbeat(Option<(u64, Box<RunLog>, RunTotals)>),
    /// More grants may be due.
    Backlog,
    Stall {
        peer: u32,
        duration: Duration,
    },
    Padding,
    CorruptFrame,
    Activity(Box<crate::waits::ActivityReport>),
    LoanRequest {
        site: usize,
        count: u32,
    },
}

pub(crate) struct Attachments {
    table: RankTable<Attachment>,
    submissions: Submissions,
    pub grants: Grants,
    /// The unconfirmed bytes of these ranks' bulk connections.
    delivery_bytes: u64,
}

impl Attachments {
    pub fn new(context: &Context) -> Self {
        let table = RankTable::new(context.job.sites[context.site].ranks.clone());
        Self { table, submissions: Submissions::default(), grants: Grants::new(context), delivery_bytes: 0 }
    }

    pub fn count_ranks(&self) -> usize {
        self.table.len()
    }

    pub fn get_attachment(&self, rank: u32) -> Option<&Attachment> {
        self.table.get(&rank)
    }

    pub fn set_launch(&mut self, rank: u32, launch: LaunchRecord) {
        self.table.get_mut(&rank).expect("the rank has an attachment").launch = launch;
    }

    pub fn record_unjoined_exit(&mut self, rank: u32) {
        self.table.get_mut(&rank).into_iter().for_each(|attachment| attachment.has_unjoined_exit = true);
    }

    pub fn iter_attachments(&self) -> impl Iterator<Item = (u32, &Attachment)> {
        self.table.iter()
    }

    /// Gives the number to a process that [`admit_rank`](Self::admit_rank) has accepted.
    pub fn attach_rank(
        &mut self,
        now: Time,
        context: &mut Context,
        identity: RankIdentity,
        connection: ConnectionId,
        lane: Lane,
    ) {
        let rank = identity.rank;
        match self.table.get(&rank) {
            Some(attachment) if attachment.identity.incarnation == identity.incarnation => {
                self.detach_rank(context, rank, lane)
            }
            _ => {
                self.close_connections(context, rank);
                self.table.insert(rank, Attachment::new(now, identity, context.job.failure_timeout));
            }
        }
        let attachment = self.table.get_mut(&rank).expect("the attachment exists or was just created");
        attachment.record_input(now);
        attachment.connections[lane as usize] = Some(connection);
        (attachment.identity, attachment.is_silent) = (identity, false);
        match lane {
            Lane::Control => (attachment.subscription.known_failure_count, attachment.close_time) = (0, None),
            Lane::Bulk => self.grants.open_account(rank, connection),
        }
        context.invalidate_routes();
    }

    fn close_connections(&mut self, context: &mut Context, rank: u32) {
        [Lane::Control, Lane::Bulk].into_iter().for_each(|lane| self.detach_rank(context, rank, lane));
    }

    pub fn close_all_connections(&mut self, context: &mut Context) {
        context.job.sites[context.site].ranks.clone().for_each(|rank| self.close_connections(context, rank));
    }

    /// Closes the rank's connection on `lane`, if it has one.
    pub fn detach_rank(&mut self, context: &mut Context, rank: u32, lane: Lane) {
        let Some(attachment) = self.table.get_mut(&rank) else { return };
        let Some(connection) = attachment.connections[lane as usize].take() else { return };
        context.table.close_connection(connection);
        if lane == Lane::Control {
            attachment.close_time = Some(context.clock.get_time());
            attachment.was_heard_at_close = attachment.is_heard(context.clock.get_time());
        } else {
            let unconfirmed = std::mem::take(&mut attachment.unconfirmed);
            self.delivery_bytes -= unconfirmed.get_bytes();
            context.delivery.release_bytes(&mut std::mem::take(&mut attachment.frame_sources), unconfirmed.get_bytes());
            self.grants.close_account(rank);
            context.report_lost_frames(unconfirmed.iter_routes());
        }
        context.invalidate_routes();
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        context: &mut Context,
        runs: &mut Runs,
        rank: u32,
        frame: &Frame,
    ) -> Result<RankInput, WireError> {
        let attachment = self.table.get_mut(&rank).expect("a rank's connection has an attachment");
        context.delivery.record_input(now);
        match frame.decode_message()? {
            RankMessage::Heartbeat {
                timestamp,
                run_id,
                run_time,
                run_log,
                totals,
                acknowledgment_ages,
                subscription,
                small_segment_peers,
            } => {
                (attachment.subscription, attachment.small_segment_peers) = (*subscription, small_segment_peers);
                attachment.subscription.ranks.insert(rank);
                context.clock.correct_time(timestamp.receiver_time);
                run_id.inspect(|run_id| runs.observe_run_time(context, *run_id, run_time, timestamp.receiver_time));
                let now = context.clock.get_time();
                let previous = (attachment.run_id, attachment.is_heard(now));
                context.clock.observe_timestamp(&mut attachment.clock, &timestamp);
                attachment.heartbeat_time = attachment.heartbeat_time.max(timestamp.get_send_time(now));
                attachment.run_id = run_id;
                attachment.record_input(now);
                for AcknowledgmentAge { site, lane, age } in acknowledgment_ages {
                    let times = context
                        .delivery
                        .acknowledgment_times
                        .get_mut(site)
                        .ok_or(WireError("a heartbeat names an unknown site"))?;
                    times[lane as usize] =
                        times[lane as usize].max(timestamp.get_send_time(now).map(|time| time - age));
                }
                if previous != (run_id, attachment.is_heard(now)) {
                    context.invalidate_routes();
                }
                Ok(RankInput::Heartbeat(run_id.map(|run_id| (run_id, run_log, *totals))))
            }
            RankMessage::BulkReport { read_bytes, finished_grant_count, backlogs, urgent_sites } => {
                let backlogs = backlogs.into_iter().filter(|(site, _)| *site != context.site);
                self.grants.handle_report(rank, finished_grant_count, backlogs)?;
                self.grants.add_urgent_requests(rank, &urgent_sites)?;
                let released_bytes = attachment.unconfirmed.confirm_frames(read_bytes);
                self.delivery_bytes -= released_bytes;
                context.delivery.release_bytes(&mut attachment.frame_sources, released_bytes);
                Ok(RankInput::Backlog)
            }
            RankMessage::Stall { peer, duration } => Ok(RankInput::Stall { peer, duration }),
            RankMessage::Activity(report) => Ok(RankInput::Activity(report)),
            RankMessage::CorruptFrame => Ok(RankInput::CorruptFrame),
            RankMessage::Padding => Ok(RankInput::Padding),
            RankMessage::LoanRequest { site, count } => Ok(RankInput::LoanRequest { site, count }),
        }
    }

    /// Writes a bulk frame to the rank's `connection`, unless the rank reads too slowly. Returns whether the frame
    /// waits behind so many others that its source should slow down.
    pub fn deliver_bulk_frame(
        &mut self,
        now: Time,
        context: &mut Context,
        connection: ConnectionId,
        (route, source_relay): (Route, usize),
        frame: Frame,
    ) -> bool {
        let Attachment { unconfirmed, frame_sources, .. } =
            self.table.get_mut(&route.destination).expect("the rank has a connection");
        let weighted_bytes = context.delivery.weigh_bytes(unconfirmed.get_bytes(), self.delivery_bytes);
        if weighted_bytes >= context.budget.delivery {
            context.delivery.record_long_queue(now);
            context.drop_frame(route, true);
            return false;
        }
        let is_queue_long = unconfirmed.get_bytes() >= MIN_LONG_QUEUE_BYTES
            && weighted_bytes >= (context.budget.delivery / LONG_QUEUE_DIVISOR).max(MIN_LONG_QUEUE_SUM);
        let length = frame.get_length() as u64;
        unconfirmed.add_frame(context.table.send_frame(connection, frame), length, Some(route));
        context.delivery.add_frame(now, frame_sources, source_relay, length);
        self.delivery_bytes += length;
        context.statistics.inbound_bytes += length;
        if is_queue_long {
            context.delivery.record_long_queue(now);
        }
        is_queue_long
    }

    /// Discounts a pause of this process, in which silence means nothing.
    pub fn discount_pause(&mut self, now: Time, duration: Duration) {
        self.table
            .values_mut()
            .for_each(|attachment| attachment.input_time = now.min(attachment.input_time + duration));
    }

    pub fn detach_silent_ranks(&mut self, now: Time, context: &mut Context) {
        // Before the join, a rank's next process may be waiting for its number.
        let allowance = 8 * compute_load_allowance(&context.job, context.site);
        let is_silent = |attachment: &Attachment| {
            let silence = now - attachment.input_time;
            let is_long =
                || silence > DETACHMENT_TIMEOUT + allowance && silence > attachment.overload.get_duration(now);
            attachment.connections != [None; 2]
                && silence > DETACHMENT_TIMEOUT
                && (attachment.run_id.is_none() || is_long())
        };
        let silent: Vec<_> =
            self.table.iter().filter(|(_, attachment)| is_silent(attachment)).map(|(rank, _)| rank).collect();
        for rank in silent {
            self.close_connections(context, rank);
            self.table.get_mut(&rank).expect("the rank has an attachment").is_silent = true;
        }
    }

    /// Enters each rank into the report of its run, if there is one. Returns the date of the reports: `now`, or if that
    /// is earlier, when the first missing heartbeat of a heard rank was due.
    pub fn fill_reports(&self, now: Time, reports: &mut [RunReport]) -> Time {
        let mut report_time = now;
        for (rank, attachment) in self.table.iter() {
            let Some(report) = reports.iter_mut().find(|report| report.run_id == attachment.run_id) else { continue };
            if attachment.connections.iter().all(Option::is_some) {
                report.attached.insert(rank);
            }
            if report.run_id.is_some() {
                report.member_state = report.member_state.max(attachment.find_member_state(&report.run_log));
            }
            if let Some(time) =
                attachment.heartbeat_time.filter(|_| attachment.is_heard(now) && !attachment.has_unjoined_exit)
            {
                report.heard.insert(rank);
                report_time = report_time.min(time + RANK_HEARTBEAT_INTERVAL);
            }
        }
        report_time
    }
}

impl RelayEngine {
    /// Like `poll_frame`, for an accepted LAN connection. Its frames do not depend on the time.
    pub(crate) fn poll_lan_frame(&mut self, connection: ConnectionId) -> Option<Frame> {
        self.context.table.poll_frame(connection)
    }

    /// Returns how long the frames for the rank on `connection` may wait to share a write.
    pub(crate) fn compute_batch_delay(&self, connection: ConnectionId) -> Duration {
        let Some(Role::Rank { key, .. }) = self.get_role(connection) else { return Duration::ZERO };
        let slot = self.get_slots().find_slot(key);
        slot.map_or(Duration::ZERO, |slot| compute_batch_delay(&slot.job, self.context.site))
    }
}

/// Writes a routed frame to a rank's control connection, or drops it.
pub(crate) fn deliver_control_frame(context: &mut Context, connection: ConnectionId, frame: Frame) {
    let free_memory = context.budget.compute_control_limit(context.table.get_total_charged_memory());
    let limit = free_memory.clamp(MIN_ROUTED_MEMORY_LIMIT, CONTROL_QUEUE_LIMIT);
    context.statistics.dropped_frames += u64::from(!context.table.try_send_charged_frame(connection, frame, limit));
}

/// Writes a status to a rank's control connection, or drops it if the rank has not read the earlier frames.
pub(crate) fn send_rank_control(context: &mut Context, connection: ConnectionId, frame: Frame) {
    let is_within_budget = context.table.get_total_queued_bytes() < context.budget.delivery + context.budget.control;
    let limit = if is_within_budget { CONTROL_QUEUE_LIMIT } else { REDUCED_CONTROL_QUEUE_LIMIT };
    context.statistics.dropped_frames += u64::from(!context.table.try_send_frame(connection, frame, limit));
}
