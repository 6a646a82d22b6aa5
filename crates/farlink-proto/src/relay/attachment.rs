//! A relay's conversation with the ranks of its site: connections, heartbeats and grants.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use super::RelayEngine;
use super::grants::Demand;
use super::site_link::SiteLink;
use super::unconfirmed::Unconfirmed;
use crate::load::compute_load_allowance;
use crate::time::PeerClock;
use crate::wire::handshake::RankIdentity;
use crate::wire::hop::{Grant, RankMessage, RelayMessage, Subscription, encode_hop_message};
use crate::{ConnectionId, Frame, Lane, Refusal, Time, WireError};

/// A rank is reported as heard for this long after it sent a heartbeat.
const HEARD_DURATION: Duration = Duration::from_millis(750);
/// A rank's connections are closed after this silence, which releases the memory that they hold.
const DETACHMENT_TIMEOUT: Duration = Duration::from_millis(2500);
/// A grant that is not finished in this time no longer counts toward the link's needs, and its rank gets no further one.
const GRANT_LIFETIME: Duration = Duration::from_millis(100);
/// It counts against the memory budget for this much longer. A busy rank's frame comes in that time, a paused one's not.
const EXPIRED_GRANT_LIFETIME: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, PartialEq)]
enum GrantState {
    Active,
    Expired,
    /// It counts for nothing, and waits for the rank to finish it.
    Released,
}

struct OpenGrant {
    site: usize,
    length: u64,
    state: GrantState,
    /// When `state` ends.
    deadline: Time,
}

impl OpenGrant {
    /// Moves the grant's length from the counter of its state to that of `state`.
    fn set_state(&mut self, links: &mut [SiteLink], state: GrantState) {
        let scheduler = &mut links[self.site].scheduler;
        match std::mem::replace(&mut self.state, state) {
            GrantState::Active => scheduler.granted_bytes -= self.length,
            GrantState::Expired => scheduler.expired_bytes -= self.length,
            GrantState::Released => {}
        }
        if state == GrantState::Expired {
            scheduler.expired_bytes += self.length;
        }
    }
}

/// The state of a rank's bulk connection.
pub(super) struct BulkAttachment {
    pub connection: ConnectionId,
    pub unconfirmed: Unconfirmed,
    /// Indexed by site.
    backlogs: Vec<u64>,
    /// The grants that the rank has not finished, oldest first.
    grants: VecDeque<OpenGrant>,
    finished_grant_count: u64,
}

/// The latest process of one rank. It outlives its connections, so that its supervisor can report its exit.
pub(super) struct Attachment {
    pub identity: RankIdentity,
    pub run_id: Option<u64>,
    pub control: Option<ConnectionId>,
    pub bulk: Option<BulkAttachment>,
    pub clock: PeerClock,
    /// A lower bound of the time at which the rank sent its last heartbeat.
    heartbeat_time: Option<Time>,
    pub input_time: Time,
    pub subscription: Subscription,
    /// Whether its view has changed since its last status.
    pub needs_status: bool,
    /// Whether it is an appointed auditor. Absent before its first heartbeat, which tells a restarted relay.
    pub is_appointed: Option<bool>,
}

impl Attachment {
    pub fn is_heard(&self, now: Time) -> bool {
        self.heartbeat_time.is_some_and(|time| now - time < HEARD_DURATION)
    }

    pub fn get_connection(&self, lane: Lane) -> Option<ConnectionId> {
        match lane {
            Lane::Control => self.control,
            Lane::Bulk => self.bulk.as_ref().map(|bulk| bulk.connection),
        }
    }
}

impl RelayEngine {
    pub(super) fn attach_rank(
        &mut self,
        now: Time,
        identity: RankIdentity,
        connection: ConnectionId,
        lane: Lane,
    ) -> Result<(), Refusal> {
        let rank = identity.rank;
        match self.attachments.get(&rank) {
            Some(attachment) if attachment.identity == identity => self.detach_rank(now, rank, lane),
            Some(attachment) if attachment.control.is_some() => return Err(Refusal::RankInUse { rank }),
            _ => {
                self.detach_rank(now, rank, Lane::Bulk);
                let clock = PeerClock::default();
                let attachment = Attachment {
                    identity,
                    run_id: None,
                    control: None,
                    bulk: None,
                    clock,
                    heartbeat_time: None,
                    input_time: now,
                    subscription: Subscription::default(),
                    needs_status: false,
                    is_appointed: None,
                };
                self.attachments.insert(rank, attachment);
            }
        }
        let attachment = self.attachments.get_mut(&rank).expect("the attachment exists or was just created");
        attachment.input_time = now;
        match lane {
            Lane::Control => (attachment.control, attachment.subscription.known_verdict_count) = (Some(connection), 0),
            Lane::Bulk => {
                attachment.bulk = Some(BulkAttachment {
                    connection,
                    unconfirmed: Unconfirmed::default(),
                    backlogs: vec![0; self.job.sites.len()],
                    grants: VecDeque::new(),
                    finished_grant_count: 0,
                });
            }
        }
        self.invalidate_routes(now);
        Ok(())
    }

    /// Closes the rank's connection on `lane`, if it has one.
    pub(super) fn detach_rank(&mut self, now: Time, rank: u32, lane: Lane) {
        let Some(attachment) = self.attachments.get_mut(&rank) else { return };
        let Some(connection) = attachment.get_connection(lane) else { return };
        self.table.close_connection(connection);
        if lane == Lane::Control {
            attachment.control = None;
        } else if let Some(bulk) = attachment.bulk.take() {
            self.delivery_bytes -= bulk.unconfirmed.get_bytes();
            self.links.iter_mut().for_each(|link| link.scheduler.set_demand(rank, Demand::default()));
            bulk.grants.into_iter().for_each(|mut grant| grant.set_state(&mut self.links, GrantState::Released));
            bulk.unconfirmed.iter_routes().for_each(|route| self.report_drop(now, route, false));
        }
        self.invalidate_routes(now);
    }

    pub(super) fn handle_rank_frame(&mut self, now: Time, rank: u32, frame: Frame) -> Result<(), WireError> {
        if frame.is_routed {
            return self.forward_frame(now, frame, Some(rank));
        }
        let attachment = self.attachments.get_mut(&rank).expect("a rank's connection has an attachment");
        match frame.decode_message()? {
            RankMessage::Heartbeat { timestamp, run_id, ledger, totals, subscription } => {
                attachment.is_appointed.get_or_insert(subscription.is_appointed);
                attachment.subscription = *subscription;
                attachment.subscription.ranks.insert(rank);
                let previous = (attachment.run_id, attachment.is_heard(now));
                attachment.clock.observe_timestamp(now, &timestamp);
                attachment.heartbeat_time = attachment.heartbeat_time.max(timestamp.get_send_time(now));
                (attachment.run_id, attachment.input_time) = (run_id, now);
                if previous != (run_id, attachment.is_heard(now)) {
                    self.invalidate_routes(now);
                }
                if let Some(run_id) = run_id {
                    self.merge_ledger(now, run_id, &ledger);
                    self.membership.runs.entry(run_id).and_modify(|run| run.totals.extend([(rank, totals)]));
                }
                self.send_status(now, rank, true);
            }
            RankMessage::BulkReport { read_bytes, finished_grant_count, backlogs } => {
                let bulk = attachment.bulk.as_mut().ok_or(WireError("a bulk report has no bulk connection"))?;
                let finished = finished_grant_count.saturating_sub(bulk.finished_grant_count);
                if finished > bulk.grants.len() as u64 {
                    return Err(WireError("a bulk report finishes a grant that was not issued"));
                }
                self.delivery_bytes -= bulk.unconfirmed.confirm_frames(read_bytes);
                bulk.finished_grant_count += finished;
                for mut grant in bulk.grants.drain(..finished as usize) {
                    grant.set_state(&mut self.links, GrantState::Released);
                }
                for (site, backlog) in backlogs.into_iter().filter(|(site, _)| *site != self.site) {
                    *bulk.backlogs.get_mut(site).ok_or(WireError("a bulk report names an unknown site"))? = backlog;
                }
                self.update_demands(now, rank);
            }
        }
        Ok(())
    }

    fn update_demands(&mut self, now: Time, rank: u32) {
        for site in 0..self.links.len() {
            let Some(bulk) = self.attachments.get(&rank).and_then(|attachment| attachment.bulk.as_ref()) else {
                return;
            };
            let grants = bulk.grants.iter().filter(|grant| grant.site == site);
            let granted: u64 = grants.map(|grant| grant.length).sum();
            let is_late = bulk.grants.front().is_some_and(|grant| grant.state != GrantState::Active);
            let backlog = if is_late { 0 } else { bulk.backlogs[site] };
            self.links[site].scheduler.set_demand(rank, Demand { backlog, granted });
            self.issue_grants(now, site);
        }
    }

    pub(super) fn issue_grants(&mut self, now: Time, site: usize) {
        if !self.links[site].scheduler.has_demand() {
            return;
        }
        let unconfirmed_bytes = self.sum_unconfirmed_bytes(site);
        let link = &mut self.links[site];
        let grant_limit = self.budget.compute_grant_limit(link);
        let (full_length, target) = (link.get_chunk_length(), link.get_grant_target().min(grant_limit));
        let rate = link.get_rate();
        let convert_to_duration = |bytes: u64| Duration::from_secs_f64(bytes as f64 / rate);
        let expected_delay = convert_to_duration(target)
            + convert_to_duration(unconfirmed_bytes).max(link.round_trip_time + link.queue_delay);
        let slack = link.scheduler.slack.compute_slack(now, convert_to_duration(link.queued_bytes));
        let is_link_full =
            link.scheduler.slack.check_link_full(now, link.delivery_rate, link.controller.estimate_capacity());
        let limit = target.min(grant_limit.saturating_sub(link.scheduler.expired_bytes));
        while link.queued_bytes + link.scheduler.granted_bytes < limit
            && let Some((rank, length)) = link.scheduler.select_rank(full_length, target)
        {
            let bulk = self.attachments.get_mut(&rank).and_then(|attachment| attachment.bulk.as_mut());
            let bulk = bulk.expect("a rank with demand has a bulk connection");
            let deadline = now + GRANT_LIFETIME;
            bulk.grants.push_back(OpenGrant { site, length, state: GrantState::Active, deadline });
            self.grant_deadlines.push(Reverse((deadline, rank)));
            let grant = Grant {
                site,
                length: length as u32,
                full_length: full_length as u32,
                expected_delay,
                slack,
                is_link_full,
            };
            self.table.send_frame(bulk.connection, encode_hop_message(&RelayMessage::Grant(grant)));
        }
    }

    pub(super) fn expire_grants(&mut self, now: Time) {
        while let Some(&Reverse((_, rank))) = self.grant_deadlines.peek().filter(|entry| entry.0.0 <= now) {
            self.grant_deadlines.pop();
            let bulk = self.attachments.get_mut(&rank).and_then(|attachment| attachment.bulk.as_mut());
            let is_due = |grant: &&mut OpenGrant| grant.state != GrantState::Released && grant.deadline <= now;
            let Some(grant) = bulk.and_then(|bulk| bulk.grants.iter_mut().find(is_due)) else { continue };
            if grant.state == GrantState::Expired {
                grant.set_state(&mut self.links, GrantState::Released);
                continue;
            }
            grant.set_state(&mut self.links, GrantState::Expired);
            grant.deadline = now + EXPIRED_GRANT_LIFETIME;
            self.grant_deadlines.push(Reverse((grant.deadline, rank)));
            self.statistics.expired_grants += 1;
            self.update_demands(now, rank);
        }
    }

    pub(super) fn detach_silent_ranks(&mut self, now: Time) {
        // Before the join, a rank's next process may be waiting for its number.
        let allowance = 8 * compute_load_allowance(&self.job, self.site);
        let is_silent = |attachment: &Attachment| {
            (attachment.control.is_some() || attachment.bulk.is_some())
                && now - attachment.input_time
                    > DETACHMENT_TIMEOUT + attachment.run_id.map_or(Duration::ZERO, |_| allowance)
        };
        let silent: Vec<_> =
            self.attachments.iter().filter(|(_, attachment)| is_silent(attachment)).map(|(rank, _)| rank).collect();
        for rank in silent {
            self.detach_rank(now, rank, Lane::Control);
            self.detach_rank(now, rank, Lane::Bulk);
        }
    }
}
