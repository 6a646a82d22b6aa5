//! Which relays a rank connects to, and whether through its node's forwarder. See [`Attachment`].

use std::time::Duration;

use farlink_config::{Attachment, Job};

use super::RankEngine;
use super::relay_link::{LinkRole, RelayLink, SUSPICION_TIMEOUT};
use crate::forwarder::{ChannelMessage, decode_channel_message};
use crate::load::{LONG_ANSWER_TIMEOUT, compute_load_allowance, is_recovery_urgent};
use crate::summary::MAX_SUBSETS_PER_RELAY;
use crate::{ConnectError, ConnectionId, Frame, Lane, RankOptions, RankSet, Time};

/// The number of working relays in a subset.
const SUBSET_LENGTH: u32 = 2;
/// The time that a relay has to answer before a further one is tried, and a forwarder before it is bypassed.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(400);
/// A pair adds a relay after this many timeouts in a row. With a long `failure_timeout` it waits for one more for each
/// of these periods, because timeouts are also the sign of busy relays.
const URGENT_FAILURE_COUNT: u32 = 2;
const FAILURE_COUNT_PERIOD: Duration = Duration::from_secs(8);
const MAX_FAILURE_COUNT: u32 = 16;
/// If there is time to wait, a connection through a forwarder is replaced when an answer is this late.
const FORWARDED_REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(4);
/// A further relay is released when it has not been needed for this long.
const RELEASE_DELAY: Duration = Duration::from_secs(5);
/// New connections bypass a forwarder for this long after it did not answer.
const BYPASS_DURATION: Duration = Duration::from_secs(10);

/// When a relay was added to the subset, and when it was last needed.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection {
    start_time: Time,
    need_time: Time,
}

/// The evidence that the forwarder runs.
#[derive(Default)]
pub(super) struct Forwarding {
    /// Replaces the usual timeout of a connection. A forwarder replaces a silent trunk itself.
    pub replacement_timeout: Option<Duration>,
    bypass_end: Time,
    /// Since when the control connection has been dialed through the forwarder.
    dial_time: Option<Time>,
    input_time: Time,
}

pub(super) fn create_links(job: &Job, site: usize, options: &RankOptions) -> Vec<RelayLink> {
    let attachment = get_rank_attachment(job, site, options.rank);
    let replacement_timeout =
        (!is_recovery_urgent(job)).then(|| FORWARDED_REPLACEMENT_TIMEOUT + 4 * compute_load_allowance(job, site));
    let create_link = |(index, relay)| {
        let mut link = RelayLink::new(relay, index, options.incarnation);
        link.selection.take_if(|_| attachment != Attachment::Direct && job.has_relay_subsets(site));
        link.forwarding =
            (attachment == Attachment::Shared).then(|| Forwarding { replacement_timeout, ..Forwarding::default() });
        link
    };
    job.sites[site].relays.clone().enumerate().map(create_link).collect()
}

/// The leader exchanges join messages with every rank of its site, so it connects to each relay itself.
fn get_rank_attachment(job: &Job, site: usize, rank: u32) -> Attachment {
    if rank == job.sites[site].ranks.start { Attachment::Direct } else { job.get_attachment(site) }
}

/// Iterates over all relay indexes in the order of a rank's preference. Consecutive ranks have the same first relay.
/// They differ in the distance to the next, so several relays share the load of one that is slow or has failed.
fn iter_relay_order(rank_index: usize, rank_count: usize, relay_count: usize) -> impl Iterator<Item = usize> {
    let is_coprime = |stride: &usize| !(2..=*stride).any(|n| stride.is_multiple_of(n) && relay_count.is_multiple_of(n));
    let strides = || (1..relay_count).filter(is_coprime).take(MAX_SUBSETS_PER_RELAY);
    let (first_index, remainder) = (rank_index * relay_count / rank_count, rank_index * relay_count % rank_count);
    let stride = strides().nth(remainder * strides().count() / rank_count).unwrap_or(1);
    (0..relay_count).map(move |position| (first_index + position * stride) % relay_count)
}

impl RankEngine {
    fn uses_subset(&self) -> bool {
        !self.join.is_leader() && self.job.has_relay_subsets(self.site)
    }

    /// During join all ranks start at once, and no verdict is near. After a pause one may be.
    fn get_answer_timeout(&self, now: Time) -> Duration {
        let is_urgent = self.run.is_some() && (is_recovery_urgent(&self.job) || self.is_recovering(now));
        if is_urgent { ANSWER_TIMEOUT } else { LONG_ANSWER_TIMEOUT }
    }

    pub(super) fn needs_other_relay(&self, link: usize) -> bool {
        self.uses_subset() && self.links[link].status.as_ref().is_some_and(|status| status.is_impaired)
    }

    /// Uses relays in the order that starts at this rank's own, until enough of them work.
    pub(super) fn select_relays(&mut self, now: Time) {
        if !self.uses_subset() {
            return;
        }
        let is_complete =
            self.run.is_none() && !self.has_summary() && self.reachable == RankSet::from(0..self.job.get_world_size());
        self.join_complete_time = is_complete.then(|| self.join_complete_time.unwrap_or(now));
        // A relay that damages frames looks healthy, so repeated timeouts and a stalled join also add relays.
        let pairs = self.active_pairs.iter().filter_map(|peer| self.pairs.get(peer));
        let failure_counts =
            pairs.flat_map(|pair| [Lane::Control, Lane::Bulk].map(|lane| pair.flight.get_failure_count(lane)));
        let stall_count = self
            .join_complete_time
            .map_or(0, |time| (now - time).div_duration_f64(self.join.get_request_lifetime()) as u32);
        let is_urgent = is_recovery_urgent(&self.job);
        let period_count = self.job.failure_timeout.div_duration_f64(FAILURE_COUNT_PERIOD) as u32;
        let failure_count_per_relay = (URGENT_FAILURE_COUNT + period_count).min(MAX_FAILURE_COUNT);
        let added_count = failure_counts.max().unwrap_or(0) / failure_count_per_relay;
        // Once the site has committed, a rank without its welcome is as close to a verdict as a failing pair.
        let request_count = self.measure_join_conflict(now).div_duration_f64(self.join.get_retry_interval(true)) as u32;
        let added_count = added_count.max(request_count / (2 * failure_count_per_relay));
        let added_count = added_count.max(self.contact_queries.count_added_relays(now));
        let mut missing_count = SUBSET_LENGTH.saturating_add(stall_count).saturating_add(added_count);

        let timeout = if is_urgent { self.get_answer_timeout(now) } else { LONG_ANSWER_TIMEOUT };
        let ranks = &self.job.sites[self.site].ranks;
        for index in iter_relay_order((self.options.rank - ranks.start) as usize, ranks.len(), self.links.len()) {
            let link = &mut self.links[index];
            if missing_count > 0 {
                let start_time = link.selection.map_or(now, |selection| selection.start_time);
                link.selection = Some(Selection { start_time, need_time: now });
                let is_working = match &link.status {
                    Some(status) => {
                        !(status.is_impaired || (is_urgent && link.is_suspected(now)) || now < link.quarantine_end)
                    }
                    None => link.get_error().is_none() && now < start_time + timeout,
                };
                missing_count -= u32::from(is_working);
                let suspicion_time = link
                    .unanswered_since
                    .filter(|_| is_urgent)
                    .map(|since| since + SUSPICION_TIMEOUT + Duration::from_millis(1));
                self.schedule_timeout(
                    suspicion_time.into_iter().chain([start_time + timeout]).filter(|time| *time > now).min(),
                );
            } else if link
                .selection
                .take_if(|selection| self.active_pairs.is_empty() && now - selection.need_time > RELEASE_DELAY)
                .is_some()
            {
                link.reset_link(&mut self.table);
                link.get_dialer(Lane::Control).last_error = None;
                link.forwarding.iter_mut().for_each(|forwarding| forwarding.dial_time = None);
                self.update_routes(now);
            }
        }
    }

    /// Records that the forwarder runs, and returns whether `frame` is its own message.
    pub(super) fn handle_forwarder_input(
        &mut self,
        now: Time,
        role: LinkRole,
        connection: ConnectionId,
        frame: &Frame,
    ) -> bool {
        let Some(forwarding) = &mut self.links[role.link].forwarding else { return false };
        forwarding.input_time = now;
        let Some(message) = decode_channel_message(frame) else { return false };
        if let Ok(ChannelMessage::DialFailed(reason)) = message {
            forwarding.dial_time = None;
            self.close_connection(now, role, connection, ConnectError::Closed(reason));
        }
        true
    }

    /// Bypasses a forwarder that neither delivers an answer nor says that it waits for one: its process is paused.
    pub(super) fn run_forwarder_timer(&mut self, now: Time, index: usize) {
        let (timeout, link) = (self.get_answer_timeout(now), &mut self.links[index]);
        let Some(mut forwarding) = link.forwarding.take_if(|_| link.selection.is_some()) else { return };
        let connection = link.get_connection(Lane::Control);
        let is_forwarded = link.get_dialer(Lane::Control).uses_forwarder;
        let wait_start = if connection.is_some() { link.unanswered_since } else { forwarding.dial_time };
        let compute_deadline = |start: Time| start.max(forwarding.input_time) + timeout;
        if is_forwarded && wait_start.is_some_and(|start| now >= compute_deadline(start)) {
            forwarding.bypass_end = now + BYPASS_DURATION;
            self.shared.statistics.bypassed_forwarders += 1;
            if let Some(connection) = connection {
                self.close_connection(
                    now,
                    LinkRole { link: index, lane: Lane::Control },
                    connection,
                    ConnectError::Timeout,
                );
            }
            self.links[index].reset_link(&mut self.table);
        }
        let link = &mut self.links[index];
        let uses_forwarder = now >= forwarding.bypass_end;
        let dialer = link.get_dialer(Lane::Control);
        if !dialer.is_authenticated() && dialer.uses_forwarder != uses_forwarder {
            link.reset_link(&mut self.table);
            [Lane::Control, Lane::Bulk]
                .into_iter()
                .for_each(|lane| link.get_dialer(lane).uses_forwarder = uses_forwarder);
        }
        let dialer = link.get_dialer(Lane::Control);
        let (is_forwarded, is_dialing) = (dialer.uses_forwarder, dialer.established.is_none());
        let dial_time = forwarding.dial_time.unwrap_or(now.max(dialer.next_attempt_time));
        let deadline = if is_dialing { Some(dial_time) } else { link.unanswered_since }.map(compute_deadline);
        link.forwarding =
            Some(Forwarding { dial_time: (is_forwarded && is_dialing).then_some(dial_time), ..forwarding });
        self.schedule_timeout(deadline.filter(|_| is_forwarded));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rank_can_use_every_relay() {
        for (relay_count, rank_index) in (1..13).flat_map(|count| (0..50).map(move |index| (count, index))) {
            let mut order: Vec<_> = iter_relay_order(rank_index, 50, relay_count).collect();
            order.sort_unstable();
            assert!(order.into_iter().eq(0..relay_count));
        }
    }

    #[test]
    fn several_relays_share_the_ranks_of_a_failed_one() {
        let mut rank_counts = [0; 8];
        for rank_index in 0..3200 {
            let working = iter_relay_order(rank_index, 3200, 8).filter(|index| *index != 0);
            working.take(2).for_each(|index| rank_counts[index] += 1);
        }
        assert!(rank_counts[1..].iter().all(|count| (800..=1000).contains(count)), "{rank_counts:?}");
    }
}
