//! A relay's connections to one relay of another site, and what it has measured on them.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::BulkTransport;

use super::Role;
use super::measure::{DelayFilter, DeliveryFilter, StableDelayFilter, Weight};
use super::site_link::{MAX_HEARTBEAT_INTERVAL, SiteLink};
use super::unconfirmed::Unconfirmed;
use crate::connection::{ConnectionTable, Dialer};
use crate::time::PeerClock;
use crate::wire::hop::{PeerHeartbeat, RunReport};
use crate::{Action, ConnectError, ConnectionId, Lane, Network, RankSet, Time};

/// The bit of [`Peer::rate_path`] for a path that does not carry bulk frames reliably.
pub(super) const FAULTY_PATH_RATING: u8 = 2;
pub(super) const MIN_STREAM_COUNT: usize = 2;
pub(super) const MAX_STREAM_COUNT: usize = 64;
pub(super) const CONTROL_DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// The interval between attempts that are not urgent, such as those that a firewall blocks while the peer can dial.
const SLOW_DIAL_INTERVAL: Duration = Duration::from_secs(1);

/// A peer that has not dialed for this long after it was heard cannot dial.
const INBOUND_TIMEOUT: Duration = Duration::from_millis(300);

/// The interval at which each connection gets [`Action::RestartCongestionControl`].
const RESTART_INTERVAL: Duration = Duration::from_secs(2);

const BULK_SILENCE: Duration = Duration::from_millis(60);

/// A bulk connection. It carries frames in both directions, whichever side dialed it.
pub(super) struct Stream {
    /// The same at both ends.
    pub id: u64,
    pub is_inbound: bool,
    pub start_time: Time,
    /// Whether a heartbeat of the peer has listed it.
    pub is_listed: bool,
    pub unconfirmed: Unconfirmed,
    /// The last time at which frames were written, and their total length.
    pub last_write: (Time, u64),
    /// The peer's last count of the bytes that it read.
    pub confirmed_bytes: u64,
    /// When that count last rose, or when the stream last went from empty to busy.
    pub progress_time: Time,
    /// The count of read bytes that the last heartbeat gave the peer.
    pub reported_bytes: u64,
}

pub(super) struct ControlConnection {
    pub id: ConnectionId,
    pub is_inbound: bool,
    pub start_time: Time,
    pub input_time: Time,
}

/// What is valid only for one process of the peer.
#[derive(Default)]
pub(super) struct Session {
    pub incarnation: u64,
    pub clock: PeerClock,
    pub delay: DelayFilter,
    pub delivery: DeliveryFilter,
    pub weight: Weight,
    pub highest_hop_sequence: u64,
    /// The least sample since `stable_round_trip` last gave a result.
    pub min_round_trip_time: Option<Duration>,
    pub stable_round_trip: StableDelayFilter,
    pub heartbeat: Option<PeerHeartbeat>,
    /// When it arrived.
    pub heartbeat_time: Time,
    /// A lower bound of the time at which the peer sent the last heartbeat before its last silence.
    pub silence_time: Option<Time>,
    /// When bulk bytes of this process last arrived. Unlike `Peer::bulk_input_time`, it ignores those that may have waited
    /// in the socket while this relay was paused.
    pub bulk_arrival_time: Option<Time>,
    /// The last time at which both directions are known to have worked together.
    pub two_way_time: Option<Time>,
    pub reports: Vec<RunReport>,
    /// A lower bound of the time at which `reports` were made.
    pub report_time: Option<Time>,
    /// When they were sent, in the peer's clock.
    pub report_sender_time: Time,
    /// The union of the reports' attached ranks.
    pub attached: RankSet,
}

pub(super) struct Peer {
    /// Index into `Job::relays`.
    pub relay: usize,
    pub site: usize,
    /// Indexed by lane.
    dialers: [Vec<Dialer>; 2],
    is_sole_dialer: bool,
    pub controls: Vec<ControlConnection>,
    /// The index in `controls` that was last preferred for a frame without copies.
    pub control_cursor: usize,
    pub streams: BTreeMap<ConnectionId, Stream>,
    pub session: Session,
    /// Since when the peer has been heard without a silence.
    pub live_since: Option<Time>,
    /// Present while traffic avoids the peer because it has forwarded a corrupt frame.
    pub quarantine_end: Option<Time>,
    /// Whether no full-size packet is known to have reached the peer since its connections were lost or stalled.
    pub needs_probe: bool,
    /// Whether the next tick sends this peer a heartbeat and a report, because it has reconnected or ended a silence.
    pub needs_greeting: bool,
    pub round_trip_time: Option<Duration>,
    /// Bulk bytes read from any process of the peer.
    pub read_bytes: u64,
    /// When the last of them arrived.
    pub bulk_input_time: Time,
    /// When the peer last confirmed bulk bytes beyond a stream's handshake.
    pub confirmation_time: Time,
    pub unconfirmed_bytes: u64,
    /// How often the stall timeout has doubled, and when it last did.
    pub stall_backoff: (u32, Time),
    /// When a stream was last replaced so that a probe need not wait for TCP's backoff.
    pub probe_replacement_time: Time,
    /// When the last probe was sent.
    pub probe_time: Time,
    pub logged_error: Option<ConnectError>,
    /// The connection whose congestion control was last restarted, and when the next one is due.
    restart_cursor: (ConnectionId, Time),
}

impl Peer {
    pub fn new(relay: usize, site: usize) -> Self {
        Self {
            relay,
            site,
            dialers: [Lane::Control, Lane::Bulk].map(|lane| vec![Dialer::new(relay, Network::Wan, lane)]),
            is_sole_dialer: false,
            controls: Vec::new(),
            control_cursor: 0,
            streams: BTreeMap::new(),
            session: Session::default(),
            live_since: None,
            quarantine_end: None,
            needs_probe: false,
            needs_greeting: false,
            round_trip_time: None,
            read_bytes: 0,
            bulk_input_time: Time(0),
            confirmation_time: Time(0),
            unconfirmed_bytes: 0,

            stall_backoff: (0, Time(0)),
            probe_replacement_time: Time(0),
            probe_time: Time(0),
            logged_error: None,

            restart_cursor: (ConnectionId(0), Time(0)),
        }
    }

    pub fn is_live(&self) -> bool {
        self.live_since.is_some()
    }

    pub fn is_draining(&self) -> bool {
        self.session.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.is_draining)
    }

    /// Returns a lower bound of the time at which the peer last read bulk bytes. Their stream may have ended since.
    pub fn find_delivery_time(&self) -> Option<Time> {
        let heartbeat = self.session.heartbeat.as_ref()?;
        Some(heartbeat.timestamp.get_send_time(self.session.heartbeat_time)? - heartbeat.get_bulk_input_age()?)
    }

    /// Returns the `Session::two_way_time` that the last heartbeat of a live peer shows.
    ///
    /// Bytes can wait in a socket while the peer is paused or its answers are cut, and be confirmed after their own
    /// direction has failed. An echo from before the end of a silence therefore counts only up to its beginning.
    pub fn find_two_way_time(&self) -> Option<Time> {
        let echo_time = self.session.heartbeat.as_ref()?.echo_time;
        if echo_time >= self.live_since { echo_time } else { echo_time.min(self.session.silence_time) }
    }

    /// Returns by how much the echo of this relay's heartbeats is overdue, which shows a backlog on the control connections.
    pub fn compute_echo_delay(&self, now: Time) -> Option<Duration> {
        let heartbeat = self.session.heartbeat.as_ref()?;
        let age = now - heartbeat.echo_time?.max(self.controls.last()?.start_time);
        Some(age.saturating_sub(self.session.min_round_trip_time? + heartbeat.heartbeat_period))
    }

    /// Returns whether the peer seems to have failed. A draining relay holds little or nothing, and one whose bulk bytes
    /// still arrive, or whose slow `link` has just had a queue, has only lost heartbeats in a full queue.
    pub fn may_have_lost_frames(&self, now: Time, link: &SiteLink) -> bool {
        let is_sending = !self.controls.is_empty()
            && (now - self.bulk_input_time < BULK_SILENCE || link.overload.has_recent_queue(now));
        self.round_trip_time.is_some() && !self.is_live() && !self.is_draining() && !is_sending
    }

    /// Rates the peer as a next hop: 0 is best, and `None` means that it is not connected.
    pub fn rate_peer(&self) -> Option<u8> {
        (!self.controls.is_empty()).then_some(2 * u8::from(!self.is_live()) + u8::from(self.is_draining()))
    }

    /// Like `rate_peer`, but a path that corrupts frames or may drop large packets rates below a draining peer.
    pub fn rate_path(&self) -> Option<u8> {
        let is_faulty = self.quarantine_end.is_some() || self.needs_probe;
        self.rate_peer().map(|_| {
            4 * u8::from(!self.is_live()) + FAULTY_PATH_RATING * u8::from(is_faulty) + u8::from(self.is_draining())
        })
    }

    pub fn rate_route(&self, destination: u32) -> Option<u8> {
        self.rate_path().filter(|_| self.session.attached.contains(destination))
    }

    /// Returns the measured round-trip time, or a cautious one.
    pub fn get_round_trip_time(&self) -> Duration {
        self.round_trip_time.unwrap_or(Duration::from_millis(200))
    }

    pub fn get_dialer(&mut self, lane: Lane, slot: usize) -> &mut Dialer {
        &mut self.dialers[lane as usize][slot]
    }

    pub fn abandon_attempts(&mut self, table: &mut ConnectionTable<Role>) {
        self.dialers.iter_mut().flatten().for_each(|dialer| dialer.abandon_attempts(table));
    }

    pub fn postpone_attempts(&mut self, time: Time) {
        self.dialers
            .iter_mut()
            .flatten()
            .for_each(|dialer| dialer.next_attempt_time = time.max(dialer.next_attempt_time));
    }

    /// See [`Dialer::find_late_answer`].
    pub fn find_late_answer(&self, now: Time, table: &ConnectionTable<Role>) -> Option<Time> {
        let dialers = self.dialers.iter().flatten().filter(|_| self.controls.is_empty());
        dialers.filter_map(|dialer| dialer.find_late_answer(now, table)).max()
    }

    pub fn get_error(&self) -> Option<&ConnectError> {
        self.dialers[Lane::Control as usize].first()?.last_error.as_ref()
    }

    /// Restarts the congestion control of the connections in rotation.
    pub fn restart_congestion_control(&mut self, now: Time, table: &mut ConnectionTable<Role>) {
        let connections = || self.controls.iter().map(|control| control.id).chain(self.streams.keys().copied());
        while self.restart_cursor.1 <= now
            && let Some(connection) =
                connections().filter(|id| *id > self.restart_cursor.0).min().or(connections().min())
        {
            table.push_action(Action::RestartCongestionControl(connection));
            let interval = RESTART_INTERVAL / (self.controls.len() + self.streams.len()) as u32;
            self.restart_cursor = (connection, self.restart_cursor.1.max(now - RESTART_INTERVAL / 16) + interval);
        }
    }

    /// Dials this relay's half of the connections, or all of them if the peer cannot dial. For each lane that
    /// `is_silent`, it also dials a replacement for the first connection.
    pub fn run_dialers(
        &mut self,
        now: Time,
        table: &mut ConnectionTable<Role>,
        link: &SiteLink,
        is_silent: [bool; 2],
    ) -> Option<Time> {
        if self.controls.iter().any(|control| control.is_inbound) {
            self.is_sole_dialer = false;
        } else if self.live_since.is_some_and(|since| {
            now - since > INBOUND_TIMEOUT + 3 * (self.get_round_trip_time() + link.get_heartbeat_period())
        }) {
            self.is_sole_dialer = true;
        }
        let divisor = if self.is_sole_dialer { 1 } else { 2 };
        let can_dial = self.dialers[Lane::Control as usize].iter().any(Dialer::is_authenticated);
        // On a slow link, the handshakes of the streams that the peer needs would overflow the queue.
        let requested =
            self.session.heartbeat.as_ref().filter(|_| !link.is_slow()).map_or(0, |heartbeat| heartbeat.stream_count);
        let max_count = if link.needs_evidence(now) { MIN_STREAM_COUNT } else { MAX_STREAM_COUNT };
        let stream_count = if can_dial { link.get_stream_count().max(requested).min(max_count) } else { 0 };
        let is_urgent = can_dial || self.live_since.is_none_or(|since| now - since < SLOW_DIAL_INTERVAL);
        let period = link.get_heartbeat_period();
        let control_interval =
            if is_urgent { period.clamp(CONTROL_DIAL_INTERVAL, SLOW_DIAL_INTERVAL) } else { SLOW_DIAL_INTERVAL };
        // QUIC has no congestion window here, and on a slow link its retransmissions would displace the heartbeats.
        let peer_period = self.session.heartbeat.as_ref().map_or(period, |heartbeat| heartbeat.heartbeat_period);
        let uses_udp = link.bulk_transport == BulkTransport::Udp && period.max(peer_period) <= MAX_HEARTBEAT_INTERVAL;
        // Only a stream can show progress. After an outage one is dialed together with the control connection, which
        // saves two round trips. QUIC starts with full-size packets, so it waits until the peer is reached.
        let can_reach = !uses_udp || self.dialers[Lane::Control as usize].iter().any(|dialer| dialer.is_reached(table));
        let is_stream_urgent = (is_silent[Lane::Control as usize] || self.needs_probe || self.streams.is_empty())
            && period <= CONTROL_DIAL_INTERVAL * 2
            && (can_dial
                || (can_reach
                    && self.controls.is_empty()
                    && !self.get_error().is_some_and(ConnectError::is_misconfiguration)));

        let mut next_time = None;
        for (lane, count, interval) in [
            (Lane::Control, 2 / divisor, control_interval),
            (Lane::Bulk, (stream_count / divisor).max(is_stream_urgent.into()), SLOW_DIAL_INTERVAL.max(2 * period)),
        ] {
            let dialers = &mut self.dialers[lane as usize];
            dialers.resize_with(count.max(dialers.len()), || Dialer::new(self.relay, Network::Wan, lane));
            for (slot, dialer) in dialers.iter_mut().enumerate() {
                let is_first = slot == 0 && is_stream_urgent;
                dialer.uses_udp = uses_udp && lane == Lane::Bulk;
                // Forgotten connections can make a link seem slow, and its long timeouts would then outlast the evidence.
                let needs_standby =
                    slot == 0 && lane == Lane::Control && link.needs_evidence(now) && is_silent[Lane::Bulk as usize];
                dialer.set_suspected(table, (is_first && is_silent[lane as usize]) || needs_standby);
                if slot < count {
                    let role = Role::Peer { relay: self.relay, lane, slot: Some(slot) };
                    let interval = if is_first { control_interval } else { interval };
                    next_time = next_time.into_iter().chain(dialer.run_timers(now, table, role, interval)).min();
                } else if dialer.established.is_none() {
                    dialer.reset_dialer(table);
                }
            }
        }
        next_time
    }
}
