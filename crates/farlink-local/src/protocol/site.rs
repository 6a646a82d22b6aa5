//! The part of the protocol that concerns the whole site: probes, failure notices and the progress of finalize.
//!
//! Contacts, notices and summaries flood along subscriptions. A rank subscribes to its successor, which keeps the live ranks
//! connected; to its parent in a binomial tree, which makes paths logarithmic; and to the ranks that its receives wait
//! for, because a summary may omit them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_proto::{Cause, Error, Failure, RankSet};

use super::{Peer, Phase, Protocol, Subscription, check_unmatched_receive};
use crate::contact_log::ContactLog;
use crate::membership::FinalizeStage;
use crate::monitor::{Monitor, MonitorActions};
use crate::record::{Control, Notice};

/// The least time between two summaries that only forward other ranks' progress.
const SUMMARY_INTERVAL: Duration = Duration::from_millis(5);
/// The time for which a peer counts as awaited after a probe, or after the last round that found a receive for it.
const WAIT_DURATION: Duration = Duration::from_secs(2);
/// From this timeout on, the dials of probes to one host share their retries.
const MIN_SHARED_RETRY_TIMEOUT: Duration = Duration::from_secs(32);
/// The padding of a payload probe exceeds a jumbo packet. Each of its records fits the buffer of `write_control`.
const PADDING_RECORD_COUNT: usize = 24;
const PADDING_RECORD_LENGTH: usize = 400;

impl Protocol {
    pub(crate) fn get_contacts(&self) -> &ContactLog {
        &self.contacts
    }

    /// Adds a contact that has come through the relays.
    pub(crate) fn add_contact(&mut self, rank: u32, contact: &[u8]) -> io::Result<()> {
        if self.contacts.add_contact(rank, contact)? {
            self.schedule_subscribers();
        }
        Ok(())
    }

    /// Returns whether this rank has the contact of every rank that has not failed.
    pub(crate) fn has_all_contacts(&self) -> bool {
        self.contacts.is_complete(|rank| self.membership.has_failed(rank))
    }

    /// Returns whether a connection attempt to `rank` is in progress and still of use.
    pub(crate) fn is_connecting(&self, rank: u32) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.is_connecting) && !self.membership.has_failed(rank)
    }

    /// Returns whether `rank`, which has output but no socket, must be dialed.
    pub(crate) fn needs_dial(&self, rank: u32) -> bool {
        !self.is_connecting(rank) && self.needs_socket(rank)
    }

    /// Reports a new socket to `rank`.
    pub(crate) fn handle_connected(&mut self, rank: u32, is_swapped: bool) {
        let is_on_other_host = self.is_on_other_host(rank);
        let peer = self.schedule_peer(rank);
        peer.is_on_other_host = is_on_other_host;
        (peer.outbox.swaps_bytes, peer.is_connecting, peer.has_connected) = (is_swapped, false, true);
        if self.membership.has_failed(rank) || self.membership.is_site_finished() {
            // The peer learns that it has been excluded, or that this rank may exit.
            self.subscribe_peer(rank);
        }
    }

    /// Reports the start of a connection attempt.
    pub(crate) fn handle_connecting(&mut self, rank: u32, now: Instant) {
        self.get_peer(rank).is_connecting = true;
        self.handle_outage(rank, now);
    }

    /// Reports that nothing has passed to or from `rank` since `start`.
    pub(crate) fn handle_outage(&mut self, rank: u32, start: Instant) {
        if self.needs_socket(rank) {
            self.monitor.record_outage(rank, start);
            self.schedule_peer(rank).outbox.push_control(Control::Probe);
        }
    }

    /// Reports that congestion has kept this rank from dialing `rank`.
    pub(crate) fn handle_deferred_dial(&mut self, rank: u32, now: Instant) {
        self.iter_monitors().for_each(|monitor| monitor.postpone_failure(rank, now));
    }

    /// Reports that this rank has lacked the resources to dial `rank` for `duration`, which is no evidence about `rank`.
    pub(crate) fn handle_local_dial_failure(&mut self, rank: u32, duration: Duration, now: Instant) {
        self.iter_monitors().for_each(|monitor| monitor.record_input(rank, now));
        if duration <= self.get_failure_timeout() {
            return;
        }
        // The probes of a search and of an observer are dispensable, unlike messages and the successor.
        self.iter_monitors().for_each(|monitor| monitor.forget_rank(rank));
        if self.needs_socket(rank) {
            self.add_notice(Notice { ranks: self.rank..self.rank + 1, observer: Some(rank) });
        } else {
            self.get_peer(rank).is_connecting = false;
        }
    }

    /// Reports the arrival time of the last data from `rank`. A handshake counts, and so does part of a record.
    pub(crate) fn handle_input_time(&mut self, rank: u32, input_time: Instant) {
        self.monitor.record_input(rank, input_time);
        if let Some(host_id) = self.contacts.find_host_id(rank) {
            let time = self.host_input_times.entry(*host_id).or_insert(input_time);
            *time = input_time.max(*time);
        }
    }

    /// Reports that input of `rank` was read from shared memory or a Unix socket at `input_time` or later.
    pub(crate) fn handle_shared_input_time(&mut self, rank: u32, input_time: Instant) {
        self.iter_monitors().for_each(|monitor| monitor.record_input(rank, input_time));
    }

    /// Reports the arrival time of the last TCP acknowledgment from `rank`. Its kernel sends those during a pause too.
    /// If it `is_accept`, it has opened a connection.
    pub(crate) fn handle_acknowledgment_time(&mut self, rank: u32, time: Instant, is_accept: bool) {
        self.monitor.record_acknowledgment(rank, time, is_accept);
    }

    /// Reports the kernel's estimate for a socket whose last TCP acknowledgment arrived at `time`.
    pub(crate) fn handle_round_trip(&mut self, round_trip: Duration, time: Instant) {
        self.monitor.record_round_trip(round_trip, time);
    }

    /// Reports that for `duration`, sockets to `rank` have connected, and have delivered nothing in one direction.
    pub(crate) fn handle_stall(&mut self, rank: u32, duration: Duration, now: Instant) {
        if self.membership.has_failed(rank) || self.membership.is_site_finished() {
            return;
        }
        for quorum_peer in self.monitor.start_payload_check(now, duration, |rank| !self.membership.has_failed(rank)) {
            self.push_padded_control(quorum_peer, Control::PayloadProbe);
        }
        if self.monitor.is_stall_expired(duration) {
            self.add_notice(Notice { ranks: rank..rank + 1, observer: Some(self.rank) });
        }
    }

    pub(crate) fn get_failure_timeout(&self) -> Duration {
        self.monitor.get_failure_timeout()
    }

    /// Queues `control` behind enough bytes for a full-size packet.
    pub(super) fn push_padded_control(&mut self, rank: u32, control: Control) {
        let outbox = &mut self.schedule_peer(rank).outbox;
        let padding = (0..PADDING_RECORD_COUNT).map(|_| Control::Padding([0; PADDING_RECORD_LENGTH].into()));
        padding.chain([control]).for_each(|control| outbox.push_control(control));
    }

    /// Reports that an established TCP socket has failed, for whatever reason.
    pub(crate) fn handle_socket_failure(&mut self, now: Instant) {
        self.monitor.record_socket_failure(now);
    }

    /// Reports that a socket has lost packets, and still delivered data.
    pub(crate) fn handle_congestion(&mut self, now: Instant) {
        self.monitor.record_congestion(now);
    }

    /// Returns the duration and the rank of the longest silence that is being timed.
    pub(crate) fn find_longest_silence(&self, now: Instant) -> Option<(Duration, u32)> {
        self.monitor.find_longest_silence(now)
    }

    /// Returns whether `handle_timeout` would probe or declare a failure.
    pub(crate) fn is_monitor_due(&self, now: Instant) -> bool {
        now >= self.monitor.get_deadline()
    }

    /// Returns whether the other ranks may exit regularly, and this rank needs nothing from them but their last summary.
    pub(crate) fn expects_exits(&self) -> bool {
        !self.delays_finish() && self.membership.is_site_settled()
    }

    /// Returns whether a staged finalize keeps this rank from finishing, and so every other rank from a regular exit.
    fn delays_finish(&self) -> bool {
        self.is_staged || self.waits_for_releases
    }

    /// Asks the next rank on the host of `rank` to probe it. Unlike TCP, a Unix socket shows whether it has exited.
    pub(crate) fn request_host_check(&mut self, rank: u32) {
        let host_id = self.contacts.find_host_id(rank);
        let mut candidates = (rank + 1..self.site_ranks.end).chain(self.site_ranks.start..rank);
        let is_neighbor =
            |other: &u32| self.contacts.find_host_id(*other) == host_id && !self.membership.has_failed(*other);
        if let Some(neighbor) =
            candidates.find(is_neighbor).filter(|neighbor| host_id.is_some() && !self.monitor.is_probing(*neighbor))
        {
            // The probe of `neighbor` makes this rank dial it.
            self.monitor.add_suspect(neighbor, false);
            self.schedule_peer(neighbor).outbox.push_control(Control::Suspect { rank, is_delayed: false });
        }
    }

    /// Reports that the Unix socket of `rank` has closed, or that a dial has shown its exit.
    pub(crate) fn handle_exit(&mut self, rank: u32) {
        self.add_notice(Notice { ranks: rank..rank + 1, observer: None });
    }

    /// Ends the probes that have served their purpose, and returns the ranks whose sockets may be closed.
    pub(crate) fn release_probed_ranks(&mut self) -> Vec<u32> {
        let mut ranks = Vec::from_iter(self.iter_monitors().flat_map(Monitor::take_released_ranks));
        ranks.retain(|rank| !self.needs_socket(*rank) && !self.membership.has_failed(*rank));
        for rank in &ranks {
            self.iter_monitors().for_each(|monitor| monitor.forget_rank(*rank));
            let peer = self.get_peer(*rank);
            peer.is_connecting = false;
            if !peer.has_connected && !peer.is_in_backlog {
                self.peers.remove(rank);
            }
        }
        ranks
    }

    /// Returns the first failure of a rank of the site. Once this rank has finished, an exit may be a regular one.
    pub(crate) fn get_site_failure(&self) -> Option<&Cause> {
        let failure = match &self.phase {
            Phase::Settled { failure } => failure.as_ref(),
            Phase::Running | Phase::Finalizing => self.membership.get_first_failure(),
        };
        if let Error::Failed(cause) = failure? { Some(cause) } else { None }
    }

    /// Returns the site's first failure as a declared failure for the relays, if this rank has detected it by a timeout. They may
    /// hear both ranks, and so know nothing of it. It separates no rank from one at another site.
    pub(crate) fn find_own_failure(&self) -> Option<Failure> {
        match self.get_site_failure()? {
            cause @ &Cause::Unreachable { source, destination, .. } if source == self.rank => {
                Some(Failure { first: source.into(), second: destination.into(), cause: cause.clone() })
            }
            _ => None,
        }
    }

    /// Subscribes to `rank` for good, unless it is this rank, and awaits it until its next message, for `WAIT_DURATION`.
    pub(crate) fn watch_rank(&mut self, rank: u32) {
        if rank == self.rank {
            return;
        }
        let (time, peer) = (self.timer_time, self.get_peer(rank));
        peer.last_wait = Some((peer.next_incoming_sequence, time));
        if !std::mem::replace(&mut peer.is_watched, true) {
            self.subscribe_peer(rank).outbox.push_control(Control::Subscribe);
        }
    }

    pub(super) fn watch_parent(&mut self) {
        self.find_parent().into_iter().for_each(|parent| self.watch_rank(parent));
    }

    /// Returns the parent in the tree. That of an odd index is the predecessor, which subscribes by itself.
    fn find_parent(&self) -> Option<u32> {
        let index = self.rank - self.site_ranks.start;
        (index > 0 && index.is_multiple_of(2)).then(|| self.rank - (1 << index.trailing_zeros()))
    }

    /// Runs the timers of the probes and the summary, and returns the time at which the next one is due.
    pub(super) fn run_site_timers(&mut self, now: Instant) -> Instant {
        // Once the site has finished, its ranks exit, and nothing depends on them.
        let is_finished = self.membership.is_site_finished();
        let is_live = |rank| !is_finished && !self.membership.has_failed(rank);
        if self.is_monitor_due(now) {
            if !self.monitor.has_placement() && self.has_all_contacts() {
                self.monitor.set_placement(|rank| self.contacts.find_host_id(rank));
            }
            self.monitor
                .postpone_failures(|rank| self.host_input_times.get(self.contacts.find_host_id(rank)?).copied());
        }
        let site_actions = self.monitor.handle_timeout(now, is_live);
        let is_on_host = |rank| self.contacts.find_host_id(rank) == self.contacts.find_host_id(self.rank);
        let is_watched = |rank| is_on_host(rank) && is_live(rank);
        let host_actions = self.host_monitor.as_mut().and_then(|monitor| monitor.handle_timeout(now, is_watched));
        host_actions.into_iter().for_each(|actions| self.apply_monitor_actions(actions));
        if let Some(actions) = site_actions {
            self.apply_monitor_actions(actions);
            self.watch_awaited_ranks();
        }
        if self.membership.is_summary_stale() && now >= self.next_summary_time {
            self.next_summary_time = now + SUMMARY_INTERVAL;
            self.publish_summary();
        }
        self.get_site_deadline()
    }

    fn apply_monitor_actions(&mut self, actions: MonitorActions) {
        for rank in actions.probed_ranks {
            let outbox = &mut self.subscribe_peer(rank).outbox;
            [Control::Subscribe, Control::Probe].into_iter().for_each(|control| outbox.push_control(control));
        }
        for rank in actions.backup_observers {
            let outbox = &mut self.schedule_peer(rank).outbox;
            for &rank in &actions.suspected_ranks {
                outbox.push_control(Control::Suspect { rank, is_delayed: actions.is_search_delayed });
            }
        }
        for rank in actions.checked_ranks {
            self.schedule_peer(rank).outbox.push_control(Control::Probe);
        }
        for ranks in RankSet::from_iter(actions.failed_ranks).iter_ranges() {
            self.add_notice(Notice { ranks, observer: Some(self.rank) });
        }
    }

    pub(super) fn iter_monitors(&mut self) -> impl Iterator<Item = &mut Monitor> {
        std::iter::once(&mut self.monitor).chain(&mut self.host_monitor)
    }

    pub(super) fn get_site_deadline(&self) -> Instant {
        let deadline =
            self.host_monitor.iter().map(Monitor::get_deadline).fold(self.monitor.get_deadline(), Instant::min);
        if self.membership.is_summary_stale() { deadline.min(self.next_summary_time) } else { deadline }
    }

    pub(super) fn add_notice(&mut self, notice: Notice) {
        // Another rank exits regularly only after this one has finished.
        let may_be_regular_exit =
            notice.observer.is_none() && !self.delays_finish() && !notice.ranks.contains(&self.rank);
        let ranks = self.membership.add_notice(notice);
        if !may_be_regular_exit && let Phase::Settled { failure: failure @ None } = &mut self.phase {
            *failure = ranks.iter_ranks().next().and_then(|rank| self.membership.find_failure(rank));
        }
        self.has_new_failures |= !ranks.is_empty();
        self.iter_monitors().for_each(|monitor| ranks.iter_ranks().for_each(|rank| monitor.record_failure(rank)));
    }

    /// Applies new notices and summaries to the pending operations, and passes them on.
    pub(super) fn apply_notices(&mut self) {
        self.finish_if_released();
        let membership = &self.membership;
        if self.has_new_failures {
            self.inbox.discard_messages(|rank| membership.find_failure(rank));
            self.peers.retain(|rank, peer| {
                let Some(error) = membership.find_failure(*rank) else { return true };
                peer.outbox.fail_sends(&error);
                (peer.native_pair, peer.is_on_other_host) = (None, false);
                peer.envelope_credit.release_credit(&self.budgets);
                peer.push_credit.reduce_charge(&self.budgets.receive_budget, u64::MAX);
                self.blocked_peers.remove(rank);
                peer.has_connected || peer.is_in_backlog
            });
        }
        self.inbox.fail_receives(|pattern, receive| check_unmatched_receive(membership, pattern, receive));
        if membership.is_site_finished() {
            self.publish_summary();
        } else if std::mem::take(&mut self.has_new_failures) {
            self.schedule_subscribers();
        } else {
            self.watch_awaited_ranks();
        }
        (self.has_new_failures, self.has_new_summary) = (false, false);
    }

    /// Returns whether every live peer has processed this rank's messages, and otherwise asks it to confirm that.
    pub(super) fn poll_flushes(&mut self) -> bool {
        let mut is_flushed = true;
        for (rank, peer) in self.peers.iter_mut().filter(|entry| !self.membership.has_failed(*entry.0)) {
            is_flushed &= peer.outbox.poll_flush();
            if peer.outbox.has_output() {
                peer.enter_backlog(*rank, &mut self.backlog);
            }
        }
        is_flushed
    }

    /// Announces that this rank is closed, and then that it is settled. Returns whether it has settled.
    pub(super) fn advance_finalize(&mut self) -> bool {
        let is_flushed = self.poll_flushes();
        let has_sends =
            self.peers.iter().any(|(rank, peer)| !self.membership.has_failed(*rank) && peer.outbox.count_sends() > 0);
        let is_settled = is_flushed && !has_sends && !self.waits_for_other_sites && !self.is_unpacking();
        if is_settled {
            self.phase = Phase::Settled { failure: self.membership.get_first_failure().cloned() };
        }
        let stage = match (is_settled, self.is_staged) {
            (false, _) => FinalizeStage::Closed,
            (true, true) => FinalizeStage::Settled,
            (true, false) => FinalizeStage::Finished,
        };
        if is_flushed && self.membership.add_own_progress(stage) {
            self.publish_summary();
        }
        is_settled
    }

    /// Lets the other ranks exit once all have made this call.
    pub(crate) fn end_staged_finalize(&mut self) {
        if std::mem::take(&mut self.is_staged) && matches!(self.phase, Phase::Settled { .. }) {
            self.waits_for_releases = true;
            self.membership.add_own_progress(FinalizeStage::Released);
            self.finish_if_released();
            self.publish_summary();
        }
    }

    fn finish_if_released(&mut self) {
        if self.waits_for_releases && self.membership.is_site_released() {
            self.waits_for_releases = false;
            self.membership.add_own_progress(FinalizeStage::Finished);
            self.publish_summary();
        }
    }

    pub(super) fn subscribe_peer(&mut self, rank: u32) -> &mut Peer {
        let needs_contacts = self.get_peer(rank).subscription.is_none() && !self.has_all_contacts();
        let peer = self.schedule_peer(rank);
        peer.subscription.get_or_insert_with(Subscription::default);
        if needs_contacts {
            peer.outbox.push_control(Control::RequestContacts);
        }
        peer
    }

    /// Returns whether this rank must keep a socket to `rank`, and must notice an outage. Otherwise that is up to `rank`.
    pub(crate) fn needs_socket(&self, rank: u32) -> bool {
        !self.membership.has_failed(rank)
            && !self.membership.is_site_finished()
            && (self.is_in_use(rank)
                || self.monitor.is_probing(rank)
                || self.host_monitor.as_ref().is_some_and(|monitor| monitor.is_probing(rank)))
    }

    /// Returns whether `rank` has messages or a subscription, or is the successor.
    fn is_in_use(&self, rank: u32) -> bool {
        self.peers.get(&rank).is_some_and(|peer| peer.is_watched || peer.has_messages())
            || self.monitor.iter_successors().find(|rank| !self.membership.has_failed(*rank)) == Some(rank)
    }

    /// Returns whether only a probe needs the dial of `rank`, and the timeout is long.
    pub(crate) fn may_share_retries(&self, rank: u32) -> bool {
        self.get_failure_timeout() >= MIN_SHARED_RETRY_TIMEOUT && !self.is_in_use(rank)
    }

    /// Returns whether an operation or a timeout waits for `rank`, so that this rank must notice a cut without sending.
    pub(crate) fn is_awaiting(&self, rank: u32) -> bool {
        let is_recent = |time| self.timer_time < time + WAIT_DURATION || self.find_parent() == Some(rank);
        let is_awaited = |peer: &Peer| {
            peer.last_wait.is_some_and(|(sequence, time)| sequence == peer.next_incoming_sequence && is_recent(time))
                || peer.outbox.count_sends() > 0
        };
        self.peers.get(&rank).is_some_and(|peer| is_awaited(peer)) || self.monitor.is_timing(rank)
    }

    /// Subscribes to the source of each posted receive, and for a wildcard to one member that is not closed.
    fn watch_awaited_ranks(&mut self) {
        let (mut ranks, mut last_group) = (Vec::new(), None);
        for (pattern, receive) in self.inbox.iter_receives() {
            let group = Some(receive.group.as_ref().map(Arc::as_ptr));
            if let Some(source) = pattern.source {
                ranks.push(source);
            } else if std::mem::replace(&mut last_group, group) != group {
                ranks.extend(self.membership.find_open_member(receive.group.as_deref()));
            }
        }
        ranks.dedup();
        ranks.into_iter().for_each(|rank| self.watch_rank(rank));
    }

    fn publish_summary(&mut self) {
        if self.membership.update_summary() {
            self.schedule_subscribers();
        }
    }

    /// The last summary goes to every peer, which would otherwise take this rank's exit for a failure and announce it.
    pub(super) fn schedule_subscribers(&mut self) {
        let is_finished = self.membership.is_site_finished();
        for (rank, peer) in self.peers.iter_mut().filter(|entry| entry.1.has_connected) {
            if is_finished {
                peer.subscription.get_or_insert_with(Subscription::default);
            }
            if peer.subscription.is_some() {
                peer.enter_backlog(*rank, &mut self.backlog);
            }
        }
    }
}
