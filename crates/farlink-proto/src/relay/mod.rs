//! The engine of a relay.
//!
//! The submodules `listener`, `attachment`, `peering`, `forward`, `site_link`, `control_lane`, `overload`, `membership`,
//! `status`, `appointment`, `siblings` and `drain` each implement one part of [`RelayEngine`]. The others are data structures that
//! do not know the engine.

pub(crate) mod api;
mod appointment;
mod attachment;
mod control_lane;
mod drain;
mod forward;
mod grants;
mod listener;
mod measure;
mod membership;
mod overload;
mod pacer;
mod peer;
mod peering;
mod rank_table;
mod rate;
mod siblings;
mod site_link;
mod slack;
pub(crate) mod startup;
mod status;
mod throttle;
mod unconfirmed;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use farlink_config::{BulkTransport, Job};

use self::api::{RelayEvent, RelayStatistics};
use self::attachment::Attachment;
use self::drain::Drain;
use self::membership::Membership;
use self::peer::Peer;
use self::site_link::SiteLink;
use crate::connection::{ConnectionTable, HANDSHAKE_TIMEOUT, extend_quarantine};
use crate::{Action, CloseReason, ConnectError, ConnectionId, Engine, Frame, Lane, Network, Time};

/// A timer that runs this late shows that the relay itself was paused, so silence in that time means nothing.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(30);
/// After a longer pause, connection attempts start again.
const LONG_PAUSE_THRESHOLD: Duration = Duration::from_millis(400);
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(3);
/// Events beyond this count are discarded, in case the owner does not read them.
const MAX_EVENT_COUNT: usize = 1024;

#[derive(Clone, Copy)]
enum Role {
    /// Accepted, and waiting for the hello.
    Accepted(Network),
    /// An operator or a refused client, which closes the connection after the answer.
    Answered,
    Rank {
        rank: u32,
        lane: Lane,
    },
    Sibling {
        relay: usize,
    },
    /// `slot` identifies the dialer of an outbound connection.
    Peer {
        relay: usize,
        lane: Lane,
        slot: Option<usize>,
    },
}

/// The division of `Job::relay_memory`, in bytes. The remainder covers the process, partial frames and idle buffers.
struct Budget {
    /// For each other site: grants and queued frames. Frames of expired grants may add a quarter.
    grants: u64,
    /// For each other site and direction: unconfirmed bytes on the streams, which occupy socket buffers.
    wide_area_window: u64,
    /// The part of `grants` that moves to `wide_area_window` on a link with a long round trip.
    transferable: u64,
    /// Frames that this site's ranks have not read. Beyond this, frames are dropped.
    delivery: u64,
    /// Those frames and the windows that this relay advertises, together. The windows shrink as the frames grow.
    inbound: u64,
    control: u64,
}

impl Budget {
    fn compute_transfer(&self, link: &SiteLink) -> u64 {
        if link.has_long_round_trip() { self.transferable } else { 0 }
    }

    fn compute_grant_limit(&self, link: &SiteLink) -> u64 {
        self.grants - self.compute_transfer(link)
    }

    fn compute_window(&self, link: &SiteLink) -> u64 {
        self.wide_area_window + self.compute_transfer(link)
    }
}

/// One relay's state: its ranks, its peers at other sites, and the frames between them.
///
/// After any call with `&mut self`, drain [`poll_event`](Self::poll_event) as well as [`Engine::poll_action`].
pub struct RelayEngine {
    job: Arc<Job>,
    job_digest: u64,
    relay: usize,
    site: usize,
    incarnation: u64,
    start_time: Time,
    budget: Budget,
    table: ConnectionTable<Role>,
    handshake_deadlines: VecDeque<(Time, ConnectionId)>,
    /// When the periodic work is due.
    tick_time: Time,
    /// The end of this relay's last long pause.
    resume_time: Option<Time>,
    /// The smoothed lateness of that work. On a busy gateway, heartbeats and the pacer are as late without any queue.
    scheduling_delay: Duration,
    /// When a pacer permits its next frame, or a batch of control frames is due.
    pacer_time: Option<Time>,

    attachments: rank_table::RankTable<Attachment>,
    /// One entry, with its rank, for each deadline of a grant.
    grant_deadlines: BinaryHeap<Reverse<(Time, u32)>>,
    /// The unconfirmed bytes of all ranks' bulk connections.
    delivery_bytes: u64,
    /// Indexed like `Job::relays`. The entries of this site are unused.
    peers: Vec<Peer>,
    /// Indexed like `Job::sites`. The entry of this site is unused.
    links: Vec<SiteLink>,
    hop_sequence: u64,
    /// See `Status::disruption_count`.
    disruption_count: u64,

    membership: Membership,
    views: status::Views,
    /// By index into `Job::relays`.
    siblings: BTreeMap<usize, siblings::Sibling>,
    /// Whether the next refresh sends a report to the peers, even if it is unchanged.
    needs_report: bool,
    /// Whether the next refresh sends a status to the ranks, even if their view is unchanged.
    needs_status_push: bool,
    drain: Drain,
    annotations: Vec<String>,
    last_refusal: Option<(Time, String)>,
    statistics: RelayStatistics,
    events: VecDeque<RelayEvent>,
}

impl RelayEngine {
    /// Creates the engine of `job.relays[relay]`. `incarnation` is a random number that differs for each process.
    ///
    /// # Panics
    ///
    /// If `relay` is not an index of `job.relays`.
    pub fn new(now: Time, job: Arc<Job>, relay: usize, incarnation: u64) -> Self {
        let site = job.relays[relay].site;
        let unit = job.relay_memory / 32;
        // QUIC keeps its packets on the heap, with bookkeeping for each, where TCP's are freed at once.
        let (window_unit_count, transferable_unit_count) =
            if job.bulk_transport == BulkTransport::Udp { (8, 0) } else { (10, 2) };
        let link_count = (job.sites.len() as u64 - 1).max(1);
        let create_link = |other| SiteLink::new(&job, site, other);
        Self {
            relay,
            site,
            incarnation,
            start_time: now,
            budget: Budget {
                grants: 4 * unit / link_count,
                wide_area_window: window_unit_count * unit / link_count,
                transferable: transferable_unit_count * unit / link_count,
                delivery: 11 * unit,
                inbound: 14 * unit,
                control: unit,
            },
            table: ConnectionTable::default(),
            handshake_deadlines: VecDeque::new(),
            tick_time: now,
            resume_time: None,
            scheduling_delay: Duration::ZERO,
            pacer_time: None,
            attachments: rank_table::RankTable::new(job.sites[site].ranks.clone()),
            grant_deadlines: BinaryHeap::new(),
            delivery_bytes: 0,
            peers: job.relays.iter().enumerate().map(|(index, relay)| Peer::new(index, relay.site)).collect(),
            links: (0..job.sites.len()).map(create_link).collect(),
            hop_sequence: 0,
            disruption_count: 0,
            membership: Membership::default(),
            views: status::Views::default(),
            siblings: siblings::create_siblings(&job, relay),
            needs_report: false,
            needs_status_push: false,
            drain: Drain::default(),
            annotations: Vec::new(),
            last_refusal: None,
            statistics: RelayStatistics::default(),
            events: VecDeque::new(),
            job_digest: job.compute_digest(),
            job,
        }
    }

    /// Sets the lines, such as sensor readings, that [`get_status`](Self::get_status) passes on.
    pub fn set_annotations(&mut self, annotations: Vec<String>) {
        self.annotations = annotations;
    }

    /// Records the cause for which a client was refused, for [`get_status`](Self::get_status).
    pub fn record_refusal(&mut self, now: Time, description: String) {
        self.last_refusal = Some((now, description));
    }

    /// Returns the counters and gauges.
    pub fn get_statistics(&self) -> RelayStatistics {
        RelayStatistics { held_bytes: self.sum_held_bytes(), ..self.statistics.clone() }
    }

    /// Returns the next change that is worth a log line.
    pub fn poll_event(&mut self) -> Option<RelayEvent> {
        self.events.pop_front()
    }

    fn push_event(&mut self, event: RelayEvent) {
        if self.events.len() < MAX_EVENT_COUNT {
            self.events.push_back(event);
        }
    }

    fn list_remote_sites(&self) -> impl Iterator<Item = usize> + use<> {
        let own_site = self.site;
        (0..self.job.sites.len()).filter(move |site| *site != own_site)
    }

    fn get_role(&self, connection: ConnectionId) -> Option<Role> {
        self.table.get_connection(connection).map(|connection| connection.role)
    }

    fn schedule_tick(&mut self, time: impl Into<Option<Time>>) {
        self.tick_time = time.into().map_or(self.tick_time, |time| time.min(self.tick_time));
    }

    fn schedule_pacer(&mut self, time: Time) {
        self.pacer_time = Some(self.pacer_time.map_or(time, |known| known.min(time)));
    }

    fn close_connection(&mut self, now: Time, connection: ConnectionId, error: ConnectError) {
        match self.get_role(connection) {
            Some(Role::Rank { rank, lane }) => self.detach_rank(now, rank, lane),
            Some(Role::Peer { .. }) => self.close_peer_connection(now, connection, error),
            Some(Role::Sibling { relay }) => self.close_sibling_connection(now, relay, connection, error),
            _ => self.table.close_connection(connection),
        }
    }

    fn run_periodic_work(&mut self, now: Time) {
        let lateness = now - std::mem::replace(&mut self.tick_time, Time(u64::MAX));
        self.scheduling_delay = (7 * self.scheduling_delay + lateness.min(MAX_SCHEDULING_DELAY)) / 8;
        if lateness > PAUSE_THRESHOLD {
            let controls =
                self.peers.iter_mut().flat_map(|peer| &mut peer.controls).map(|control| &mut control.input_time);
            for time in controls.chain(self.attachments.values_mut().map(|attachment| &mut attachment.input_time)) {
                *time = now.min(*time + lateness);
            }
        }
        if lateness > LONG_PAUSE_THRESHOLD {
            self.resume_time = Some(now);
            self.peers.iter_mut().for_each(|peer| peer.abandon_attempts(&mut self.table));
        }
        while let Some((_, connection)) = self.handshake_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if let Some(Role::Accepted(_) | Role::Answered) = self.get_role(connection) {
                self.table.close_connection(connection);
            }
        }
        self.expire_grants(now);
        for site in self.list_remote_sites() {
            for relay in self.job.sites[site].relays.clone() {
                self.run_peer_timers(now, relay);
            }
            let peers = self.get_site_peers(site);
            if lateness > LONG_PAUSE_THRESHOLD || !peers.iter().any(Peer::is_live) {
                let round_trip_time = peers.iter().map(Peer::get_round_trip_time).min().unwrap_or_default();
                self.links[site].hold_control_frames(now, round_trip_time);
            }
            self.relieve_congested_link(now, site);
            self.detect_overflow(now, site);
            self.detect_blocked_queue(now, site);
            self.discard_queue_backlog(now, site);
            let link = &mut self.links[site];
            if link.next_heartbeat_time <= now {
                link.next_heartbeat_time = now + link.get_heartbeat_interval(now);
                self.send_peer_heartbeats(now, site, false);
            }
            self.schedule_tick(self.links[site].next_heartbeat_time);
        }
        self.update_drain(now);
        self.run_sibling_timers(now);
        self.refresh_membership(now);
        self.push_statuses(now);
        // One probe can fill the queue of a slow gateway, which would then drop the heartbeats and reports of every link.
        self.list_remote_sites().for_each(|site| self.send_probe(now, site));
    }
}

impl Engine for RelayEngine {
    fn handle_handshake_started(&mut self, now: Time, connection: ConnectionId) {
        self.table.record_handshake_start(now, connection);
    }

    fn handle_connected(&mut self, now: Time, connection: ConnectionId, segment_size: Option<u32>) {
        if let Some(Role::Peer { relay, lane, slot: Some(slot) }) = self.get_role(connection) {
            self.links[self.peers[relay].site].segment_size = segment_size;
            self.send_peer_hello(now, connection, (relay, lane, slot));
        } else if let Some(Role::Sibling { relay }) = self.get_role(connection) {
            self.send_sibling_hello(now, relay, connection);
        }
    }

    fn handle_accepted(&mut self, now: Time, network: Network, segment_size: Option<u32>) -> ConnectionId {
        if network == Network::Wan {
            self.links.iter_mut().for_each(|link| link.segment_size = link.segment_size.or(segment_size));
        }
        let connection = self.table.add_connection(Role::Accepted(network));
        self.table.record_handshake_start(now, connection);
        self.handshake_deadlines.push_back((now + HANDSHAKE_TIMEOUT, connection));
        connection
    }

    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        let Some(state) = self.table.get_connection_mut(connection) else { return };
        state.counts.read += byte_count as u64;
        if let Role::Peer { relay, lane, .. } = state.role {
            self.record_peer_input(now, connection, (relay, lane), byte_count as u64);
        }
        for frame in frames {
            let is_routed = frame.is_routed;
            let result = match self.get_role(connection) {
                Some(Role::Accepted(network)) => self.handle_hello(now, connection, network, &frame),
                Some(Role::Rank { rank, .. }) => self.handle_rank_frame(now, rank, frame),
                Some(Role::Peer { relay, lane, slot }) => {
                    self.handle_peer_frame(now, connection, (relay, lane, slot), frame)
                }
                Some(Role::Sibling { relay }) => self.handle_sibling_frame(now, relay, connection, &frame),
                Some(Role::Answered) | None => Ok(()),
            };
            if let Err(error) = result {
                self.statistics.corrupt_frames += 1;
                if let Some(Role::Peer { relay, .. }) = self.get_role(connection) {
                    let end = &mut self.peers[relay].quarantine_end;
                    *end = Some(extend_quarantine(now, end.unwrap_or(now)));
                }
                // A routed frame is resent by its originator. The state of a hop has no resend, so it starts anew.
                if !is_routed {
                    self.close_connection(now, connection, error.into());
                }
            }
        }
    }

    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) {
        self.close_connection(now, connection, ConnectError::Closed(reason));
    }

    fn handle_timeout(&mut self, now: Time) {
        if self.tick_time <= now {
            self.run_periodic_work(now);
        }
        self.pacer_time = None;
        for site in self.list_remote_sites() {
            self.flush_control_queue(now, site);
            self.dispatch_frames(now, site);
        }
    }

    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame> {
        self.table.poll_frame(connection).or_else(|| {
            let Role::Peer { relay, lane: Lane::Bulk, .. } = self.get_role(connection)? else { return None };
            self.dispatch_frames(now, self.peers[relay].site);
            self.table.poll_frame(connection)
        })
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.table.poll_action()
    }

    fn poll_timeout(&self) -> Option<Time> {
        Some(self.pacer_time.map_or(self.tick_time, |time| time.min(self.tick_time)))
    }
}
