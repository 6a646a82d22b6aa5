//! The test of the paths between a relay and its ranks.
//!
//! The job's own frames count if they are long enough. Otherwise the relay sends padding, and asks the rank for padding.
//! The ranks of a forwarder share a trunk, so the frames of one of them test the path for all.

use std::time::Duration;

use rustc_hash::FxHashMap;

use super::row::RouteRow;
use super::{MAX_TEST_DURATION, PATH_TIMEOUT, TICK_INTERVAL};
use crate::load::compute_load_allowance;
use crate::relay::context::Context;
use crate::relay::run::ranks::{Attachment, Attachments};
use crate::relay::run::slot::RunSlot;
use crate::wire::hop::{RelayMessage, encode_hop_message, encode_padding};
use crate::{ConnectionId, Lane, Time};

/// Limits the padding to 30 MB/s in each direction.
const MAX_ATTEMPTS_PER_TICK: usize = 64;
/// The next rank of a trunk is asked after this time, in case the previous one is paused.
const TRUNK_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The same rank is asked again after this time. A request can overtake the answer to the hello of its bulk connection.
const REQUEST_RETRY_INTERVAL: Duration = Duration::from_millis(1500);

/// By channel, the trunk that carries it.
pub(super) type Trunks = FxHashMap<ConnectionId, ConnectionId>;

/// The evidence on one TCP connection.
#[derive(Default)]
struct PathEvidence {
    has_inbound_frame: bool,
    has_outbound_frame: bool,
    attempt_time: Option<Time>,
}

/// An outbound frame of the required length.
struct Attempt {
    time: Time,
    end_offset: u64,
}

pub(super) struct LanTest {
    frame_length: u64,
    start_time: Time,
    timeout: Duration,
    pending_ranks: Vec<u32>,
    /// By trunk, or by bulk connection for a rank without a forwarder.
    paths: FxHashMap<ConnectionId, PathEvidence>,
    /// By bulk connection.
    attempts: FxHashMap<ConnectionId, Attempt>,
}

impl LanTest {
    pub fn new(now: Time, slot: &RunSlot, site: usize, frame_length: u64) -> Self {
        let pending_ranks = Vec::from_iter(slot.attachments.iter_attachments().map(|(rank, _)| rank));
        let pacing_duration = TICK_INTERVAL * (pending_ranks.len() / MAX_ATTEMPTS_PER_TICK) as u32;
        let timeout = PATH_TIMEOUT + pacing_duration + 8 * compute_load_allowance(&slot.job, site);
        let (paths, attempts) = Default::default();
        Self { frame_length, start_time: now, timeout, pending_ranks, paths, attempts }
    }

    pub fn is_finished(&self) -> bool {
        self.pending_ranks.is_empty()
    }

    pub fn record_inbound_frame(&mut self, trunks: &Trunks, connection: ConnectionId, payload_length: u64) {
        if payload_length >= self.frame_length {
            self.get_evidence(trunks, connection).has_inbound_frame = true;
        }
    }

    fn get_evidence(&mut self, trunks: &Trunks, connection: ConnectionId) -> &mut PathEvidence {
        self.paths.entry(trunks.get(&connection).copied().unwrap_or(connection)).or_default()
    }

    /// Sends the frames that are due, and moves each rank whose result is known to `row`.
    pub fn advance_test(
        &mut self,
        now: Time,
        context: &mut Context,
        (attachments, trunks): (&Attachments, &Trunks),
        row: &mut RouteRow,
    ) {
        let max_attempt_count = self.attempts.len() + MAX_ATTEMPTS_PER_TICK;
        for rank in std::mem::take(&mut self.pending_ranks) {
            let Some(attachment) = attachments.get_attachment(rank) else { continue };
            let Some(control) = attachment.get_connection(Lane::Control) else { continue };
            let bulk = attachment.get_connection(Lane::Bulk);
            if let Some(bulk) = bulk {
                if self.has_passed(trunks, attachment, bulk) && attachment.is_heard(now) {
                    row.passed_ranks.insert(rank);
                    if context.table.has_small_segments(control) || context.table.has_small_segments(bulk) {
                        row.small_segment_ranks.insert(rank);
                    }
                    continue;
                }
                if self.attempts.len() < max_attempt_count {
                    self.start_attempt(now, context, trunks, attachment, [control, bulk]);
                }
            }
            if self.is_overdue(now, bulk) { row.lost_ranks.insert(rank) } else { self.pending_ranks.push(rank) }
        }
    }

    fn has_passed(&mut self, trunks: &Trunks, attachment: &Attachment, bulk: ConnectionId) -> bool {
        let confirmed_offset = attachment.get_unconfirmed().get_confirmed_offset();
        let is_confirmed = self.attempts.get(&bulk).is_some_and(|attempt| attempt.end_offset <= confirmed_offset);
        let evidence = self.get_evidence(trunks, bulk);
        evidence.has_outbound_frame |= is_confirmed;
        evidence.has_inbound_frame && evidence.has_outbound_frame
    }

    fn start_attempt(
        &mut self,
        now: Time,
        context: &mut Context,
        trunks: &Trunks,
        attachment: &Attachment,
        [control, bulk]: [ConnectionId; 2],
    ) {
        let (length, has_attempt) = (self.frame_length, self.attempts.contains_key(&bulk));
        let evidence = self.get_evidence(trunks, bulk);
        let interval = if has_attempt { REQUEST_RETRY_INTERVAL } else { TRUNK_RETRY_INTERVAL };
        if evidence.attempt_time.is_some_and(|time| now - time < interval) {
            return;
        }
        evidence.attempt_time = Some(now);
        if !evidence.has_inbound_frame {
            context.table.send_frame(control, encode_hop_message(&RelayMessage::PaddingRequest { length }));
        }
        if !has_attempt {
            let send_padding = || context.table.send_frame(bulk, encode_padding(&RelayMessage::Padding, length));
            let end_offset = attachment.get_unconfirmed().find_frame_end(length).unwrap_or_else(send_padding);
            self.attempts.insert(bulk, Attempt { time: now, end_offset });
        }
    }

    /// A rank replaces a connection that stalls. So a `bulk` connection that has outlived its attempt is only slow.
    fn is_overdue(&self, now: Time, bulk: Option<ConnectionId>) -> bool {
        let attempt = bulk.and_then(|bulk| self.attempts.get(&bulk));
        let is_slow = attempt.is_some_and(|attempt| now - attempt.time > self.timeout / 2);
        now - self.start_time > if is_slow { self.timeout.max(MAX_TEST_DURATION) } else { self.timeout }
    }
}
