//! Passes frames, timers and their consequences between the parts of the engine.

use std::time::Duration;

use super::RankEngine;
use super::api::{FinalizeReport, RankEvent};
use super::connections::{Input, Loss};
use super::membership::finalizer::{Finalizer, SendProgress};
use super::membership::liveness::Liveness;
use super::membership::site_progress::list_acknowledgment_ages;
use super::membership::subscription::{MAX_RANGE_COUNT, create_subscription};
use super::pair_table::Selection;
use super::receive::receiver::CREDIT_CHECK_INTERVAL;
use super::timers::Timer;
use crate::defect::Defect;
use crate::wire::hop::{Status, Subscription};
use crate::wire::routed::{Body, JoinMessage, Route};
use crate::{Cause, ConnectionId, Failure, Frame, Lane, RankSet, RunLog, Time, WireError};

const HISTORY_CHECK_INTERVAL: Duration = Duration::from_mins(1);

impl RankEngine {
    pub(crate) fn handle_frame(&mut self, now: Time, connection: ConnectionId, frame: Frame) {
        let result = self.connections.handle_frame(now, connection, &frame, &mut self.timers).and_then(|input| {
            match input {
                Some(Input::Routed(relay_index)) => self.handle_routed_frame(now, (connection, relay_index), &frame)?,
                Some(Input::Status(relay_index, status)) => self.handle_status(now, (connection, relay_index), status),
                Some(Input::Grant(grant)) => {
                    self.pairs.resources.encoder.handle_grant(&grant);
                    if grant.slack.is_zero() {
                        self.pairs.resume_grants();
                    }
                }
                Some(Input::Loan { site, count, is_complete }) => {
                    let window = self.pairs.resources.control_windows.get_mut(site);
                    window.ok_or(WireError("the loan names no site"))?.add_loan(count, is_complete);
                }
                Some(Input::HeardAges(time, ages)) => {
                    self.liveness.iter_mut().for_each(|liveness| liveness.record_heard_ages(time, &ages));
                    self.joiner.record_heard_ranks(&ages);
                }
                None => self.joiner.update_contact(&self.connections, connection),
            }
            Ok(())
        });
        if let Err(error) = result {
            self.handle_corrupt_frame(now, connection, (&frame, error));
        }
    }

    pub(crate) fn handle_corrupt_frame(&mut self, now: Time, connection: ConnectionId, defect: (&Frame, WireError)) {
        self.pairs.resources.statistics.corrupt_frames += 1;
        self.connections.handle_corrupt_frame(now, connection, defect, &mut self.timers);
    }

    fn handle_routed_frame(
        &mut self,
        now: Time,
        (connection, relay_index): (ConnectionId, usize),
        frame: &Frame,
    ) -> Result<(), WireError> {
        let (route, body): (Route, Body) = frame.decode_message()?;
        let peer = route.source;
        if route.destination != self.identity.rank || peer >= self.identity.job.get_world_size() {
            return Err(WireError("the frame is misrouted"));
        }
        match body {
            // It is from that rank's process for the next run, which this leader must not exclude.
            Body::Join(JoinMessage::Request { .. }) if self.run_state.get_run_log().settled.contains(peer) => {}
            Body::Join(message) => {
                self.joiner.handle_message(now, &mut self.connections, (peer, relay_index, message));
                self.apply_join_progress(now);
            }
            _ if Some(route.run_id) != self.connections.get_run_id() || self.run_state.check_peer(peer).is_err() => {}
            Body::Transfer(transfer) => {
                let arrival = self.receiver.handle_transfer(now, &mut self.pairs, (route, transfer, frame))?;
                self.timers.schedule_timer(
                    Timer::Credit,
                    self.receiver.has_blocked_peers().then(|| now + CREDIT_CHECK_INTERVAL),
                );
                arrival.into_iter().for_each(|arrival| self.start_verification(now, connection, arrival));
            }
            Body::Queued { transmission } => {
                self.pairs.update_pair(peer, |pair, _| pair.handle_long_queue(now, transmission));
            }
            Body::Dropped { transmission, is_overflow } => {
                self.pairs.resources.statistics.dropped_frames += 1;
                let deadline = self.pairs.update_pair(peer, |pair, _| pair.handle_drop(now, transmission, is_overflow));
                self.timers.schedule_timer(Timer::Resend, deadline.flatten());
            }
        }
        Ok(())
    }

    fn handle_status(&mut self, now: Time, (connection, relay_index): (ConnectionId, usize), status: Box<Status>) {
        let liveness = self.liveness.as_mut().filter(|_| status.run_id == self.connections.get_run_id());
        let is_current = liveness.is_some();
        let has_new_facts = is_current && self.run_state.merge_run_log(&status.run_log);
        let send_time = status.timestamp.get_send_time(now);
        // A status before the first heartbeat has no `send_time`. `now` is no lower bound of it, because it may have waited.
        if let Some(report) = &status.join_report
            && let Some(send_time) = send_time.or_else(|| self.connections.get_handshake_time(connection))
        {
            self.joiner.record_start_failures(send_time, report);
        }
        if let Some((liveness, send_time)) = liveness.zip(send_time) {
            let may_be_due = liveness.record_status(send_time, &status, self.connections.get_new_relay_time());
            self.timers.schedule_timer(Timer::Failure, may_be_due.then_some(now));
            let sites = self.pairs.resources.site_progress.iter_mut().zip(&status.links);
            sites.for_each(|(progress, report)| progress.record_report(send_time, report));
            // The next outage may begin before the usual heartbeat, and this rank would take its stall for a part of it.
            self.connections.advance_heartbeat(now, relay_index, liveness.find_stabilization_time(), &mut self.timers);
        }
        if is_current {
            self.joiner.record_heard_ranks(&status.heard);
        }
        let change =
            self.connections.store_status(now, relay_index, status, self.run_state.get_run_log(), &mut self.timers);
        if has_new_facts {
            self.apply_run_state(now);
        }
        if is_current {
            self.joiner.announce_join(&mut self.pairs.resources.events);
        }
        // A summary shows that a finalize may proceed only if the relay knows the ranks that it waits for.
        if change.needs_heartbeat || (change.has_new_summary && self.finalizer.is_some()) {
            self.send_heartbeats(now, relay_index..relay_index + 1);
        }
        // At a large site some rank is always reconnecting, which must not make all others resend early.
        let is_lost = |(peer, _)| change.lost_ranks.contains(peer);
        if change.has_new_disruption || (!change.lost_ranks.is_empty() && self.pairs.iter_pairs().any(is_lost)) {
            self.handle_disruption(now);
        }
        if change.has_new_routes {
            self.update_routes(now);
        }
    }

    pub(crate) fn handle_connection_losses(&mut self, now: Time) {
        self.pairs.resources.statistics.bypassed_forwarders = self.connections.get_bypass_count();
        for Loss { relay_index, is_closed, may_have_lost_frames } in self.connections.take_losses() {
            // A node's forwarder ends with the first of its ranks that completes finalize, which is no fault.
            self.pairs.resources.statistics.lost_connections += u64::from(is_closed && self.can_declare_failure());
            if may_have_lost_frames {
                self.handle_disruption(now);
                self.pairs.update_active_pairs(Selection::Transmitting, |peer, pair, _| {
                    // What had already left the relay is acknowledged within a round trip.
                    let deadline = now + self.connections.get_link_report(peer).round_trip_time * 3 / 2;
                    pair.in_flight.handle_relay_loss(relay_index, deadline);
                });
            }
            self.update_routes(now);
        }
    }

    fn handle_disruption(&mut self, now: Time) {
        // Routes also disappear when finalized ranks exit.
        if self.check_running().is_ok() {
            self.meter.record_disruption(now);
        }
        self.transmitter.handle_disruption(now, &mut self.pairs);
        self.timers.schedule_timer(Timer::Resend, now);
    }

    /// Reconsiders every waiting pair after a relay's routes changed.
    fn update_routes(&mut self, now: Time) {
        let restored = self.connections.update_reachable_ranks();
        self.transmitter.handle_restored_routes(now, &mut self.pairs, &self.connections, &restored);
        self.timers.schedule_timer(Timer::Resend, self.pairs.iter_active_pairs().next().map(|_| now));
        self.timers.schedule_timer(Timer::Join, self.joiner.handle_restored_routes(now, &restored));
    }

    fn send_heartbeats(&mut self, now: Time, relay_indexes: impl IntoIterator<Item = usize>) {
        let is_exact = match self.liveness {
            Some(_) => self.is_monitor || self.pairs.iter_pairs().len() > MAX_RANGE_COUNT,
            None => self.identity.is_leader(),
        };
        let subscription = if is_exact || !self.connections.has_summary() {
            Subscription { is_exact, ..Subscription::default() }
        } else {
            let missing = self.liveness.as_ref().map_or_else(RankSet::default, Liveness::find_missing_ranks);
            create_subscription(&self.identity, (&self.pairs, &self.receiver, &self.run_state), &missing)
        };
        let totals = self.meter.compute_totals(now, &self.pairs.resources.statistics);
        let acknowledgment_ages = list_acknowledgment_ages(now, &self.pairs.resources.site_progress);
        for relay_index in relay_indexes {
            self.connections.send_heartbeat(
                now,
                relay_index,
                (self.run_state.get_run_log(), &subscription, &totals),
                &acknowledgment_ages,
            );
            self.send_activity_report(relay_index);
        }
    }

    fn publish_run_state(&mut self, now: Time) {
        self.send_heartbeats(now, 0..self.connections.get_relay_count());
    }

    pub(crate) fn run_timer(&mut self, now: Time, timer: Timer) {
        match timer {
            Timer::Connections => {
                self.select_relays(now);
                let due_relays = self.connections.list_due_heartbeats(now);
                if !due_relays.is_empty() {
                    self.send_heartbeats(now, due_relays);
                }
                self.connections.run_timer(now, &mut self.timers);
                self.handle_connection_losses(now);
                self.pairs.retry_copies();
                self.pairs.retry_deferred_messages(now);
                self.receiver.retry_held_messages(&mut self.pairs);
                // The join depends on the connections' errors, and the stall watchdogs on the heard times.
                [Timer::Join, Timer::Resend].into_iter().for_each(|timer| self.timers.schedule_timer(timer, now));
            }
            Timer::Join => {
                let deadline = self.joiner.run_timer(now, &mut self.connections, &mut self.pairs.resources.events);
                self.timers.schedule_timer(Timer::Join, deadline);
                self.apply_join_progress(now);
            }
            Timer::Resend => {
                let Some(liveness) = &self.liveness else { return };
                let Self { identity, transmitter, pairs, connections, timers, .. } = self;
                let (source, timeout) = (identity.rank, identity.job.failure_timeout);
                for destination in transmitter.run_resend_timer(now, pairs, (connections, liveness), timers) {
                    if self.can_declare_failure() && !self.run_state.get_run_log().confirmed.contains(destination) {
                        let sites = self.identity.list_link_sites(self.identity.job.find_site_of_rank(destination));
                        let cause = Cause::Unreachable { source, destination, sites, timeout };
                        self.declare_failure(now, Failure { first: source.into(), second: destination.into(), cause });
                    }
                }
                self.select_relays(now);
            }
            Timer::ControlWindow => self.connections.wake_lane(Lane::Control),
            Timer::Batch => self.transmitter.run_batch_timer(now, &mut self.connections, &mut self.timers),
            Timer::Credit => {
                self.receiver.run_credit_timer(&mut self.pairs);
                self.timers.schedule_timer(
                    Timer::Credit,
                    self.receiver.has_blocked_peers().then(|| now + CREDIT_CHECK_INTERVAL),
                );
            }
            Timer::History => {
                for peer in self.pairs.iter_pairs().map(|(peer, _)| peer).collect::<Vec<_>>() {
                    self.pairs
                        .update_pair(peer, |pair, resources| pair.outbound.history.evict_stale_blocks(now, resources));
                }
                self.pairs.resources.step_pool.release_slabs();
                crate::PooledBuffer::renew_idle_reservation();
                self.timers.schedule_timer(Timer::History, now + HISTORY_CHECK_INTERVAL);
            }
            Timer::Encoder => self.pairs.resume_grants(),
            Timer::Failure => {
                while self.can_declare_failure()
                    && let Some(liveness) = &mut self.liveness
                {
                    let monitored = self.run_state.list_monitored_ranks();
                    match liveness.poll_failure(now, &monitored, || self.connections.describe_errors()) {
                        Ok(failure) if self.joiner.fail_unconfirmed_join(&failure.cause) => {
                            return self.apply_join_progress(now);
                        }
                        Ok(failure) => self.declare_failure(now, failure),
                        Err(deadline) => return self.timers.schedule_timer(Timer::Failure, deadline),
                    }
                }
            }
            Timer::Finalize => self.advance_finalize(now),
        }
    }

    /// A relay that damages frames looks healthy, so repeated timeouts and a stalled join also add relays to a subset.
    fn select_relays(&mut self, now: Time) {
        if self.connections.uses_subset() {
            let pairs = self.pairs.iter_active_pairs();
            let counts =
                pairs.flat_map(|pair| [Lane::Control, Lane::Bulk].map(|lane| pair.in_flight.get_failure_count(lane)));
            let (failure_count, join_needs) = (counts.max(), self.joiner.find_relay_needs(now, &self.connections));
            self.connections.select_relays(now, failure_count, join_needs, &mut self.timers);
            self.handle_connection_losses(now);
        }
    }

    /// Starts the run if the join has just committed, or reports its failure.
    fn apply_join_progress(&mut self, now: Time) {
        if let Some(error) = self.joiner.take_error() {
            self.connections.close_all_connections();
            self.push_event(RankEvent::JoinFailed(error));
        } else if self.liveness.is_none() && self.connections.get_run_id().is_some() {
            self.meter.record_join(now);
            self.liveness = Some(Liveness::new(now, self.identity.clone()));
            self.timers.schedule_timer(Timer::Failure, now);
            self.publish_run_state(now);
            self.update_routes(now);
        }
        for failure in self.joiner.take_failures(&self.connections, &self.run_state.get_run_log().confirmed) {
            self.declare_failure(now, failure);
        }
    }

    fn can_declare_failure(&self) -> bool {
        !self.finalizer.as_ref().is_some_and(Finalizer::has_outcome)
    }

    pub(crate) fn declare_failure(&mut self, now: Time, failure: Failure) {
        if self.liveness.is_some()
            && self.run_state.merge_run_log(&RunLog { failures: vec![failure], ..RunLog::default() })
        {
            self.apply_run_state(now);
            if !self.is_monitor {
                self.publish_run_state(now);
            }
        }
    }

    /// Acts on new facts.
    fn apply_run_state(&mut self, now: Time) {
        let failures = self.run_state.apply_failures();
        if !failures.is_empty() {
            self.joiner.announce_join(&mut self.pairs.resources.events);
            self.pairs.resources.events.extend(failures.into_iter().map(RankEvent::Failure));
            let (run_state, peers) = (&self.run_state, self.run_state.get_peers());
            self.receiver.retain_sources(peers);
            self.pairs
                .remove_failed_pairs(|peer| if peers.contains(peer) { Ok(()) } else { run_state.check_peer(peer) });
            // If every rank passed on each declared failure at once, the relays would compare it with all others that often.
            if self.is_monitor {
                self.publish_run_state(now);
            }
        }
        self.receiver.fail_unmatchable_receives(&mut self.pairs, &self.run_state);
    }

    pub(crate) fn advance_finalize(&mut self, now: Time) {
        match self.finalizer.as_ref().and_then(|finalizer| finalizer.find_site_failure(self.run_state.get_run_log())) {
            Some((failure, time)) if now >= time => self.declare_failure(now, failure),
            pending => self.timers.schedule_timer(Timer::Finalize, pending.map(|(_, time)| time)),
        }
        if let Some(finalizer) = self.finalizer.as_mut().filter(|finalizer| !finalizer.has_outcome()) {
            let is_closed = self.run_state.get_run_log().closed.contains(self.identity.rank);
            // The sender of a stored message learns of its rejection only from a notice, and must before it confirms.
            let are_rejections_acknowledged = self.receiver.get_unreceived_messages().get_count() == 0
                || self.run_state.get_run_log().settled.contains(self.identity.rank)
                || !self.pairs.iter_active_pairs().any(|pair| pair.is_active());
            let progress = SendProgress {
                are_envelopes_acknowledged: is_closed
                    || self.pairs.iter_pairs().all(|(_, pair)| !pair.outbound.has_unacknowledged_envelopes()),
                are_messages_acknowledged: self.pairs.resources.outstanding_send_count == 0
                    && are_rejections_acknowledged,
                late_error: self.pairs.resources.late_error.clone(),
            };
            let may_lack_failure = self
                .liveness
                .as_ref()
                .is_some_and(|liveness| finalizer.poll_missing_failure(now, &self.run_state, liveness));
            let is_echoed = !may_lack_failure && self.connections.is_settlement_echoed();
            if finalizer.record_progress(now, &mut self.run_state, progress, is_echoed) {
                self.publish_run_state(now);
            }
        }
        let (Some(finalizer), Some(liveness)) = (&mut self.finalizer, &self.liveness) else { return };
        let run_log = self.run_state.get_run_log();
        let is_published = finalizer.has_outcome() && self.connections.is_run_log_published(run_log);
        let Some(exit_time) = finalizer.find_exit_time(&self.run_state, liveness, is_published) else { return };
        let exit_time = self.joiner.find_admission_end(&run_log.confirmed).map_or(exit_time, |end| end.max(exit_time));
        if now < exit_time {
            return self.timers.schedule_timer(Timer::Finalize, exit_time);
        }
        let error = finalizer.finish_lingering().filter(|_| !Defect::HideFinalizeError.is_active());
        // Ranks that get summaries cannot see that a settled rank has died, and no declared failure follows any more.
        let confirmed = liveness.find_silent_neighbors(now).intersect_with(self.run_state.get_peers());
        if !self.connections.is_recovering(now)
            && self.run_state.merge_run_log(&RunLog { confirmed, ..RunLog::default() })
        {
            self.publish_run_state(now);
        }
        let unreceived_message_count = self.receiver.get_unreceived_messages().get_count();
        self.push_event(RankEvent::Finalized(FinalizeReport { error, unreceived_message_count }));
    }
}
