//! Frames that leave a rank: the choice of relay, the use of grants, and the resend timers.

use std::time::Duration;

use crate::load::compute_resend_allowance;
use crate::rank::connections::{JoinPath, PathCost, RelayConnections};
use crate::rank::identity::Identity;
use crate::rank::membership::failure_detector::MAX_HEALTHY_AGE;
use crate::rank::membership::liveness::Liveness;
use crate::rank::membership::stall_watchdog::{
    AcknowledgmentWaits, compute_max_attempt_interval, compute_stall_timeout,
};
use crate::rank::pair::{Pair, TransmitContext};
use crate::rank::pair_table::{PairTable, Selection};
use crate::rank::resources::PairResources;
use crate::rank::send::batching::{Batcher, Output};
use crate::rank::send::inline_budget::{InlineBudget, MAX_SHORT_LENGTH};
use crate::rank::send::short::NewSend;
use crate::rank::task::{MIN_TASK_LENGTH, Work};
use crate::rank::timers::{Timer, Timers};
use crate::wire::frame::MAX_PAYLOAD_LENGTH;
use crate::wire::hop::{RankMessage, encode_hop_message};
use crate::wire::routed::{JoinMessage, Route};
use crate::{ConnectionId, Frame, Lane, RankSet, Time};

/// The remainder of a grant below this length is not used.
const MIN_GRANT_LENGTH: u32 = 1024;
/// A link is slow below this capacity, in bytes per second. See `TransmitContext::is_link_slow`.
const MAX_SLOW_CAPACITY: u64 = 110_000;
/// The shortest interval between two checks of the pairs that only wait for the control lane.
const WAITING_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The time after a sign of failure in which further losses are plausible.
const DISRUPTION_DURATION: Duration = Duration::from_secs(1);
/// A link may be in its slow state below this capacity. Its reported round trip then includes the control lane's queue.
const MIN_FAST_CAPACITY: u64 = 200_000;

pub(crate) struct Transmitter {
    identity: Identity,
    inline_budget: InlineBudget,
    batcher: Batcher,
    /// Until this time, transmissions get their early deadline.
    disruption_end: Time,
    /// When the resend timer last checked every active pair.
    check_time: Time,
    acknowledgment_waits: AcknowledgmentWaits,
}

fn compute_path_cost(
    now: Time,
    connections: &RelayConnections,
    relay_index: usize,
    lane: Lane,
    (peer, pair): (u32, &Pair),
) -> Option<PathCost> {
    let cost = connections.compute_path_cost(now, relay_index, lane, peer)?;
    Some(PathCost { has_lost_frames: pair.in_flight.has_relay_failed(now, lane, relay_index), ..cost })
}

fn count_paths(now: Time, connections: &RelayConnections, lane: Lane, peer: u32) -> usize {
    (0..connections.get_relay_count()).filter_map(|index| connections.compute_path_cost(now, index, lane, peer)).count()
}

/// Returns whether no relay is better than `relay_index` for the pair's payload.
fn is_bulk_route(now: Time, connections: &RelayConnections, relay_index: usize, pair: (u32, &Pair)) -> bool {
    let compute_cost = |relay_index| compute_path_cost(now, connections, relay_index, Lane::Bulk, pair);
    let find_least_cost = || (0..connections.get_relay_count()).filter_map(compute_cost).min();
    compute_cost(relay_index).is_some_and(|cost| cost == PathCost::default() || Some(cost) == find_least_cost())
}

/// Returns `frame` with [`Route::is_urgent`] set.
fn mark_urgent(frame: &Frame) -> Frame {
    let route: Route = frame.decode_message().expect("the frame is routed");
    Frame { metadata: frame.replace_prefix(&Route { is_urgent: true, ..route }).metadata, ..frame.clone() }
}

impl Transmitter {
    pub fn new(identity: Identity) -> Self {
        Self {
            inline_budget: InlineBudget::new(identity.get_own_site().ranks.len() as u64),
            identity,
            batcher: Batcher::default(),
            disruption_end: Time(0),
            check_time: Time(0),
            acknowledgment_waits: AcknowledgmentWaits::default(),
        }
    }

    pub fn add_message(&mut self, now: Time, pairs: &mut PairTable, connections: &RelayConnections, send: NewSend) {
        let (peer, channel, length) = send.describe_message();
        let try_inline = || self.inline_budget.try_consume(now, channel, length, || connections.get_link_report(peer));
        if pairs.resources.outstanding_send_count == 0 {
            self.batcher.end_control_flood();
        }
        pairs.open_pair(peer);
        pairs.update_pair(peer, |pair, resources| pair.outbound.add_message(now, resources, send, try_inline));
        self.inline_budget.record_payload(now, length);
    }

    /// Wakes the connections for the pairs' new output, or leaves that to `Timer::Batch`.
    pub fn batch_output(
        &mut self,
        now: Time,
        pairs: &mut PairTable,
        connections: &mut RelayConnections,
        timers: &mut Timers,
    ) {
        // A finalizing rank may stop its driver before a timer expires.
        let may_wait = !pairs.resources.is_finalizing;
        for output in Output::ALL.into_iter().filter(|output| may_wait && pairs.take_new_output(*output)) {
            match self.batcher.add_output(now, output) {
                Some(deadline) => timers.schedule_timer(Timer::Batch, deadline),
                None => connections.wake_lane(output.get_lane()),
            }
        }
    }

    pub fn run_batch_timer(&mut self, now: Time, connections: &mut RelayConnections, timers: &mut Timers) {
        for output in Output::ALL.into_iter().filter(|output| self.batcher.take_expired(now, *output)) {
            connections.wake_lane(output.get_lane());
        }
        timers.schedule_timer(Timer::Batch, self.batcher.get_next_deadline());
    }

    fn create_context(
        &self,
        now: Time,
        connections: &RelayConnections,
        (relay_index, lane): (usize, Lane),
        (peer, pair): (u32, &Pair),
        expected_delay: Duration,
    ) -> TransmitContext {
        let Identity { job, run_key, rank, site } = &self.identity;
        let route = Route {
            run_id: connections.get_run_id().expect("only a run has pairs"),
            run_key: *run_key,
            source: *rank,
            destination: peer,
            transmission: None,
            lane,
            is_redundant: false,
            is_urgent: false,
            failure_count: pair.get_failure_count(lane),
            saved_length: 0,
        };
        TransmitContext {
            now,
            route,
            relay_index,
            expected_delay: expected_delay.min(compute_max_attempt_interval(job.failure_timeout)),
            load_allowance: compute_resend_allowance(job, [*site, job.find_site_of_rank(peer)], route.failure_count),
            is_disrupted: now < self.disruption_end,
            is_flood: self.batcher.has_long_flood(now),
            path_count: count_paths(now, connections, lane, peer),
            is_link_slow: (1..MAX_SLOW_CAPACITY).contains(&connections.get_link_report(peer).capacity),
        }
    }

    /// Builds the control frames that the windows permit. It runs when the driver polls, so a batch of posts shares a frame.
    pub fn flush_control_queue(
        &self,
        now: Time,
        pairs: &mut PairTable,
        connections: &mut RelayConnections,
        timers: &mut Timers,
    ) {
        let relay_count = connections.get_relay_count();
        pairs.queue_control_turns();
        for (site, window) in self.identity.job.sites.iter().zip(&mut pairs.resources.control_windows) {
            if window.has_waiting_pairs() {
                let report = connections.get_link_report(site.ranks.start);
                let is_fast = report.capacity >= MIN_FAST_CAPACITY;
                let round_trip_time = if is_fast { report.round_trip_time } else { report.base_round_trip_time };
                window.update_link(report.capacity, round_trip_time);
            }
        }
        pairs.serve_control_queue(now, |peer, pair, resources, turn| {
            // Pairs start at different relays, and move on after a timeout.
            let rotation = (self.identity.rank ^ peer).wrapping_add(pair.get_failure_count(Lane::Control)) as usize;
            let create_candidate = |relay_index| {
                let cost = compute_path_cost(now, connections, relay_index, Lane::Control, (peer, pair))?;
                Some((
                    (cost, connections.is_congested(relay_index, peer)),
                    (relay_index + rotation) % relay_count,
                    relay_index,
                ))
            };
            let mut candidates: Vec<_> = (0..relay_count).filter_map(create_candidate).collect();
            candidates.sort_unstable();
            // The first frame after a peer's reconnection overtakes the report of its route.
            let Some(&(_, _, relay_index)) = candidates.first() else {
                pair.limit_acknowledgments();
                return false;
            };
            let expected_delay =
                resources.control_windows[pair.site].estimate_delay(connections.get_link_report(peer).round_trip_time);
            let context =
                self.create_context(now, connections, (relay_index, Lane::Control), (peer, pair), expected_delay);
            let is_first_attempt = turn.is_some() && context.route.failure_count == 0;
            let (frame, copy_count, deadline) = pair.build_control_frame(resources, context, turn);
            connections.send_control_frame(now, relay_index, frame.clone(), timers);
            for (_, _, relay_index) in candidates.iter().take(copy_count).skip(1) {
                let is_urgent = is_first_attempt && frame.get_length() as u64 > MAX_SHORT_LENGTH;
                let copy = if is_urgent { mark_urgent(&frame) } else { frame.clone() };
                connections.send_control_frame(now, *relay_index, copy, timers);
            }
            timers.schedule_timer(Timer::Resend, deadline);
            true
        });
        for (site, window) in pairs.resources.control_windows.iter_mut().enumerate() {
            if let Some(count) = window.poll_loan_request(now) {
                // Ranks start at different relays.
                let mut indexes = (0..relay_count).map(|offset| (self.identity.rank as usize + offset) % relay_count);
                let peer = self.identity.job.sites[site].ranks.start;
                if let Some(index) =
                    indexes.find(|index| connections.compute_path_cost(now, *index, Lane::Control, peer).is_some())
                {
                    let request = encode_hop_message(&RankMessage::LoanRequest { site, count });
                    connections.send_control_frame(now, index, request, timers);
                }
            }
            timers.schedule_timer(Timer::ControlWindow, window.find_turn_time());
        }
    }

    /// Queues the next frame of the oldest grant of the relay `relay_index`, and a report if its view is out of date.
    pub fn fill_bulk_connection(
        &self,
        now: Time,
        (connection, relay_index): (ConnectionId, usize),
        pairs: &mut PairTable,
        connections: &mut RelayConnections,
        timers: &mut Timers,
    ) {
        while let Some((grant, encoding_deadline)) = connections.get_grants(relay_index).get_oldest() {
            let select_peer =
                |may_wait| self.select_bulk_peer(now, pairs, connections, (relay_index, grant.site), may_wait);
            let urgent_peer = self.select_urgent_peer(now, pairs, connections, (relay_index, grant.site));
            let (ready_peer, is_urgent) =
                (urgent_peer.or_else(|| select_peer(now < encoding_deadline)), urgent_peer.is_some());
            let Some(peer) = ready_peer else {
                if select_peer(false).is_some() {
                    pairs.resources.encoder.await_job(grant.site);
                    timers.schedule_timer(Timer::Encoder, encoding_deadline);
                    break;
                }
                connections.get_grants(relay_index).finish_oldest();
                continue;
            };
            let plan_frame = |pair: &mut Pair, resources: &mut PairResources| {
                let context = self.create_context(
                    now,
                    connections,
                    (relay_index, Lane::Bulk),
                    (peer, pair),
                    grant.expected_delay,
                );
                let capacity = grant.length.clamp(MIN_GRANT_LENGTH, MAX_PAYLOAD_LENGTH as u32);
                let policy = resources.encoder.policies[grant.site];
                pair.plan_bulk_frame(resources, context, capacity.into(), (policy, is_urgent))
            };
            let (frame, deadline) = pairs.update_pair(peer, plan_frame).expect("a queued pair exists");
            pairs.record_bulk_turn(peer, frame.estimate_length(), is_urgent);
            let remainder = grant.length.saturating_sub(frame.estimate_length() as u32);
            connections.begin_filling(now, relay_index, timers);
            if frame.estimate_length() < MIN_TASK_LENGTH {
                connections.send_filled_frame(connection, frame.into_frame(&mut pairs.resources));
            } else {
                pairs.resources.tasks.push_back(Work::Fill(connection, frame).into());
            }
            timers.schedule_timer(Timer::Resend, deadline);
            if remainder >= MIN_GRANT_LENGTH.max(grant.length / 4) {
                return connections.get_grants(relay_index).shorten_oldest(remainder);
            }
            connections.get_grants(relay_index).finish_oldest();
            break;
        }
        let job = &self.identity.job;
        let mut demands = vec![0; job.sites.len()];
        for (peer, pair) in
            pairs.iter_bulk_pairs(0..u32::MAX).filter(|pair| is_bulk_route(now, connections, relay_index, *pair))
        {
            demands[job.find_site_of_rank(peer)] += pair.get_bulk_demand();
        }
        for site in (0..job.sites.len())
            .filter(|site| demands[*site] > 0 && pairs.has_urgent_pair(job.sites[*site].ranks.clone()))
        {
            connections.get_grants(relay_index).request_urgent_grant(site);
        }
        connections.report_demands(relay_index, demands);
    }

    /// Returns the site's pair with the shortest urgent payload, if that precedes the rotation.
    fn select_urgent_peer(
        &self,
        now: Time,
        pairs: &PairTable,
        connections: &RelayConnections,
        (relay_index, site): (usize, usize),
    ) -> Option<u32> {
        let candidates = pairs.iter_urgent_pairs(self.identity.job.sites.get(site)?.ranks.clone());
        let candidates = candidates.filter(|(_, pair)| is_bulk_route(now, connections, relay_index, *pair));
        candidates.min_by_key(|(length, _)| *length).map(|(_, (peer, _))| peer)
    }

    /// Returns the site's next pair in rotation that has demand. If `may_wait`, it skips those that need the encoder.
    fn select_bulk_peer(
        &self,
        now: Time,
        pairs: &PairTable,
        connections: &RelayConnections,
        (relay_index, site): (usize, usize),
        may_wait: bool,
    ) -> Option<u32> {
        let (ranks, policy) =
            (self.identity.job.sites.get(site)?.ranks.clone(), pairs.resources.encoder.policies[site]);
        let is_ready =
            |pair: &Pair| !(may_wait && policy.is_encoding) || pair.outbound.can_fill_frame(policy.frame_length);
        let mut candidates = pairs.iter_bulk_pairs(ranks);
        candidates
            .find(|pair| is_bulk_route(now, connections, relay_index, *pair) && is_ready(pair.1))
            .map(|(peer, _)| peer)
    }

    /// Shortens the timers of the pair's frames on `lane` to that of a frame with `expected_delay` that leaves now.
    fn limit_deadlines(&self, now: Time, pair: &mut Pair, lane: Lane, expected_delay: Duration) {
        let (sites, failure_count) = ([self.identity.site, pair.site], pair.in_flight.get_failure_count(lane));
        let start_time = now + compute_resend_allowance(&self.identity.job, sites, failure_count);
        pair.in_flight.limit_deadlines(start_time, lane, expected_delay);
    }

    /// Ends the backoff toward the `restored` ranks, and shortens every timer of their pairs.
    pub fn handle_restored_routes(
        &self,
        now: Time,
        pairs: &mut PairTable,
        connections: &RelayConnections,
        restored: &RankSet,
    ) {
        for (site, window) in self.identity.job.sites.iter().zip(&mut pairs.resources.control_windows) {
            let reachable = connections.get_reachable_ranks().intersect_with(&site.ranks.clone().into());
            if !reachable.is_empty() && restored.contains_all(&reachable) {
                window.reset_backoff();
            }
        }
        pairs.update_active_pairs(Selection::Among(restored), |peer, pair, _| {
            pair.in_flight.reset_backoff(now);
            self.limit_deadlines(now, pair, Lane::Bulk, connections.get_link_report(peer).round_trip_time);
        });
    }

    /// Applies the early resend deadlines, because frames or their acknowledgments may have been lost.
    pub fn handle_disruption(&mut self, now: Time, pairs: &mut PairTable) {
        self.disruption_end = now + DISRUPTION_DURATION;
        pairs.update_active_pairs(Selection::Transmitting, |_, pair, _| pair.in_flight.handle_disruption());
    }

    /// Requeues what has timed out, and returns the peers whose pairs are stalled.
    pub fn run_resend_timer(
        &mut self,
        now: Time,
        pairs: &mut PairTable,
        (connections, liveness): (&mut RelayConnections, &Liveness),
        timers: &mut Timers,
    ) -> Vec<u32> {
        let (stall_timeout, mut stalled_peers) = (compute_stall_timeout(self.identity.job.failure_timeout), Vec::new());
        let (mut selection, is_bulk_blocked) = (Selection::Transmitting, connections.is_bulk_output_blocked(now));
        if now - self.check_time >= WAITING_CHECK_INTERVAL {
            (selection, self.check_time) = (Selection::All, now);
        }
        let (run_id, mut relay_requests) = (connections.get_run_id().expect("only a run has pairs"), Vec::new());
        let previous_waits =
            matches!(selection, Selection::All).then(|| std::mem::take(&mut self.acknowledgment_waits));
        pairs.update_active_pairs(selection, |peer, pair, resources| {
            if pair.in_flight.has_pending_frames(Lane::Control) {
                let round_trip_time = connections.get_link_report(peer).round_trip_time;
                self.limit_deadlines(
                    now,
                    pair,
                    Lane::Control,
                    resources.control_windows[pair.site].estimate_delay(round_trip_time),
                );
            }
            timers.schedule_timer(Timer::Resend, pair.expire_transmissions(now, resources));
            let (times, progress) = ((now, liveness.find_path_heard_time(peer)), &resources.site_progress[pair.site]);
            liveness.get_stall_end_time(pair.site).inspect(|time| pair.record_link_stall_end(*time, progress));
            let are_stalled = [Lane::Control, Lane::Bulk].map(|lane| {
                let has_path =
                    || !(lane == Lane::Bulk && is_bulk_blocked) && count_paths(now, connections, lane, peer) > 0;
                pair.detect_stall(times, (lane, has_path), progress, stall_timeout)
            });
            stalled_peers.extend(are_stalled.contains(&true).then_some(peer));
            // An outage has its own report. Before a timeout, a frame may only be queued behind those of other pairs.
            if let Some(previous_waits) = &previous_waits
                && pair.in_flight.has_unacknowledged_frames(Lane::Bulk)
                && now - times.1 <= 2 * MAX_HEALTHY_AGE
            {
                let has_timed_out = pair.in_flight.get_failure_count(Lane::Bulk) > 0;
                let acknowledgment_time =
                    progress.get_acknowledgment_time(Lane::Bulk).filter(|_| !has_timed_out).unwrap_or_default();
                let start_time = previous_waits.get_start_time(pair.site).unwrap_or(now).max(acknowledgment_time);
                self.acknowledgment_waits.record_wait(pair.site, peer, start_time);
            }
            if self.identity.job.has_relay_subsets(pair.site)
                && let Some(relay_count) = pair.poll_relay_request(stall_timeout)
            {
                relay_requests.push((peer, JoinPath::All, JoinMessage::RelayRequest { run_id, relay_count }));
            }
        });
        connections.send_join_messages(now, relay_requests);
        if previous_waits.is_some() {
            self.acknowledgment_waits
                .iter_reports(now)
                .for_each(|(peer, duration)| connections.report_stall(peer, duration));
        }
        pairs.forget_inactive_pairs(selection);
        stalled_peers
    }
}
