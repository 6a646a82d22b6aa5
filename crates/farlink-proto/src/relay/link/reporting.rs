//! The heartbeats and reports that a relay sends to the relays of one other site.

use std::time::Duration;

use super::control_lane::ControlLane;
use super::estimate::{LinkEstimate, MIN_SLOW_HEARTBEAT_INTERVAL};
use super::feedback::measure_link_queue;
use super::peer::Peer;
use super::sizing::compute_inbound_window;
use super::source_windows::{MAX_EQUAL_SOURCE_COUNT, SourceWindows};
use crate::Time;
use crate::relay::context::Context;
use crate::relay::run::slot::SlotList;
use crate::relay::timers::Timer;
use crate::wire::hop::{DeliveryState, PeerHeartbeat, PeerMessage, SourceReport, StreamCounts, encode_hop_message};

/// A relay that has just become live has a share without ranks for this long. It measures the link with padding meanwhile.
const ATTACHMENT_PERIOD: Duration = Duration::from_secs(5);

/// What the other parts of the relay contribute to those messages.
#[derive(Clone, Copy)]
pub(crate) struct LocalState<'a> {
    pub slots: SlotList<'a>,
    pub is_draining: bool,
    pub delivery_state: DeliveryState,
    /// The bytes that this relay's ranks have not read.
    pub delivery_bytes: u64,
}

impl LocalState<'_> {
    fn has_relay_subsets(&self, site: usize) -> bool {
        self.slots.iter_slots().any(|slot| slot.job.has_relay_subsets(site))
    }
}

/// Returns what this relay tells a site about its relays, the `peers`. Those that serve divide its `max_rate`.
fn describe_sources(now: Time, peers: &[Peer]) -> Vec<SourceReport> {
    let has_members = |peer: &Peer| {
        peer.is_live()
            && peer.get_session().iter_attachments().any(|(run_id, ranks)| run_id.is_some() && !ranks.is_empty())
    };
    let is_running = peers.iter().any(has_members);
    let describe_source = |peer: &Peer, is_last_resort| {
        let source = peer.describe_source(now, is_last_resort);
        let is_unused = is_running
            && peer.get_live_since().is_some_and(|since| now - since > ATTACHMENT_PERIOD)
            && peer.get_session().iter_attachments().all(|(_, ranks)| ranks.is_empty());
        SourceReport { is_serving: source.is_serving && !is_unused, ..source }
    };
    let is_last_resort = !peers.iter().any(|peer| describe_source(peer, false).is_serving);
    peers.iter().map(|peer| describe_source(peer, is_last_resort)).collect()
}

/// Borrows the parts of a link for one round of messages.
pub(super) struct Reporter<'a> {
    pub now: Time,
    pub context: &'a mut Context,
    pub site: usize,
    pub local: LocalState<'a>,
    pub estimate: &'a LinkEstimate,
    pub control: &'a mut ControlLane,
    pub source_windows: &'a mut SourceWindows,
    pub stream_counts: StreamCounts,
}

impl Reporter<'_> {
    /// Sends the heartbeats that are due. With `has_reports`, the peers whose link affords it get the reports too.
    pub fn send_messages(&mut self, peers: &mut [Peer], has_reports: bool) {
        let (now, estimate) = (self.now, self.estimate);
        let (link_period, link_interval) = (estimate.get_heartbeat_period(), estimate.get_heartbeat_interval(now));
        let (mut sources, mut windows) = (Vec::new(), Vec::new());
        for index in 0..peers.len() {
            let peer = &mut peers[index];
            if !peer.get_connections().is_connected() {
                continue;
            }
            let period = if peer.is_rate_low() { link_period.max(MIN_SLOW_HEARTBEAT_INTERVAL) } else { link_period };
            let interval = link_interval.max(period);
            let needs_report = peer.schedule.take_greeting() | (has_reports && peer.schedule.poll_report(now, period));
            if needs_report || peer.schedule.get_due_time(interval) <= now {
                peer.schedule.record_heartbeat(now, interval);
                if sources.is_empty() {
                    sources = describe_sources(now, peers);
                    windows = self.compute_windows(peers, &sources);
                }
                let link_queue_delay = measure_link_queue(now, peers, index);
                self.send_heartbeat(
                    &mut peers[index],
                    (&sources, windows[index]),
                    link_queue_delay,
                    period.max(interval / 2),
                    needs_report,
                );
                if needs_report {
                    self.send_report(&peers[index]);
                }
            }
            self.context.timers.schedule_timer(Timer::Links, peers[index].schedule.get_due_time(interval));
        }
    }

    /// Returns the window of each of the `peers`, which `sources` describe.
    fn compute_windows(&mut self, peers: &[Peer], sources: &[SourceReport]) -> Vec<u64> {
        let window = compute_inbound_window(self.context, self.estimate, self.local.delivery_bytes);
        let round_duration = self.estimate.get_round_duration();
        // Without subsets every rank sends through all relays of its site, which therefore need equal windows.
        if peers.len() > MAX_EQUAL_SOURCE_COUNT && self.local.has_relay_subsets(self.site) {
            self.source_windows.record_counts(self.now, sources, round_duration);
        } else {
            *self.source_windows = SourceWindows::default();
        }
        self.source_windows.divide_window(window, sources, round_duration)
    }

    /// With `is_complete`, the heartbeat has the counts of all streams, in case an earlier one was lost.
    fn send_heartbeat(
        &mut self,
        peer: &mut Peer,
        (sources, window): (&[SourceReport], u64),
        link_queue_delay: Duration,
        period: Duration,
        is_complete: bool,
    ) {
        let Self { now, estimate, local, .. } = *self;
        let stream_counts = peer.get_streams_mut().list_read_counts(self.context, is_complete);
        let session = peer.get_session();
        let has_subsets = local.has_relay_subsets(self.context.site);
        let heartbeat = PeerHeartbeat {
            timestamp: session.create_timestamp(&self.context.clock),
            echo_time: session.get_echo(),
            is_draining: local.is_draining,
            delivery_state: local.delivery_state,
            has_lost_name: self.context.has_lost_name,
            has_found_successor: peer.has_successor(),
            has_acknowledged_drain: peer.is_draining() && !peer.get_streams().has_payload(),
            is_slow: estimate.is_slow(),
            is_rate_low: estimate.is_slow() && estimate.is_rate_low(),
            is_overflowing: self.control.get_overflow_time().is_some_and(|time| now - time < 2 * period),
            queue_delay: session.get_queue_delay().saturating_sub(self.context.get_scheduling_delay()),
            link_queue_delay: link_queue_delay.saturating_sub(self.context.get_scheduling_delay()),
            stream_counts,
            is_complete,
            held_bytes: peer.get_streams().get_held_bytes(),
            bulk_input_age_microseconds: session.get_bulk_input_time().map(|time| (now - time).as_micros() as u64),
            window,
            delivery_bytes: if has_subsets { self.context.delivery.get_source_bytes(peer.get_relay()) } else { 0 },
            requested_streams: self.stream_counts,
            heartbeat_period: period,
            capacity: if estimate.is_slow() { 0 } else { estimate.get_controller().get_capacity() as u64 },
            estimated_capacity: estimate.estimate_capacity() as u64,
            sources: sources.to_vec(),
        };
        self.control.send_frame(self.context, peer, encode_hop_message(&PeerMessage::Heartbeat(heartbeat)), true);
    }

    fn send_report(&mut self, peer: &Peer) {
        let (timestamp, echo_time) =
            (peer.get_session().create_timestamp(&self.context.clock), peer.get_session().get_echo());
        let send_time = peer.get_session().get_heartbeat().and_then(|heartbeat| heartbeat.timestamp.receiver_time);
        let slots = self.local.slots.create_peer_reports(self.now, self.context, peer.get_relay(), send_time);
        let report = PeerMessage::Report { timestamp, echo_time, slots };
        self.control.send_frame(self.context, peer, encode_hop_message(&report), true);
    }
}
