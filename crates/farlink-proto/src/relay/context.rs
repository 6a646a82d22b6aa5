//! What every part of a relay uses: its identity, its connections, its timers, and the effects that reach other parts.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use farlink_config::Job;

use super::api::{RelayEvent, RelayStatistics};
use super::budget::Budget;
use super::clock::Clock;
use super::delivery::Delivery;
use super::timers::Timers;
use crate::connection::ConnectionTable;
use crate::wire::handshake::{Client, RelayIdentity, encode_hello};
use crate::wire::routed::{JOIN_RUN_ID, Route, RunKey};
use crate::{Frame, Lane, Network, Refusal, Time};

/// Events beyond this count are discarded, in case the owner does not read them.
const MAX_EVENT_COUNT: usize = 1024;
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(3);

/// A connection to a relay of another site.
#[derive(Clone, Copy)]
pub(crate) struct PeerRole {
    pub relay: usize,
    pub lane: Lane,
    /// Identifies the dialer of an outbound connection.
    pub slot: Option<usize>,
}

#[derive(Clone, Copy)]
pub(crate) enum Role {
    /// Accepted, and waiting for the hello.
    Accepted(Network),
    /// An operator or a refused client, which closes the connection after the answer.
    Answered,
    Rank {
        key: RunKey,
        rank: u32,
        lane: Lane,
    },
    Sibling {
        relay: usize,
    },
    Peer(PeerRole),
    Probe,
}

pub(crate) struct Context {
    /// The job of the selected `RunSlot`. Those of two slots differ only in their run names and rank counts.
    pub job: Arc<Job>,
    /// The digest of the relay's own job.
    pub job_digest: u64,
    /// Index into `Job::relays`.
    pub relay: usize,
    pub site: usize,
    pub incarnation: u64,
    pub start_time: Time,
    /// See [`RelayIdentity::is_serving`].
    pub is_serving: bool,
    /// See [`RelayIdentity::has_lost_name`].
    pub has_lost_name: bool,
    pub budget: Budget,
    pub delivery: Delivery,
    pub table: ConnectionTable<Role>,
    pub clock: Clock,
    pub timers: Timers,
    pub statistics: RelayStatistics,
    events: VecDeque<RelayEvent>,
    /// Frames whose sources must be told of their loss, each with whether its receiver was too slow.
    lost_frames: VecDeque<(Route, bool)>,
    are_routes_stale: bool,
    /// See `Status::disruption_count`.
    disruption_count: u64,
    scheduling_delay: Duration,
    /// When a timer last ran later than `MAX_SCHEDULING_DELAY`, and by how much.
    last_stall: (Time, Duration),
}

impl Context {
    pub fn new(now: Time, job: Arc<Job>, relay: usize, incarnation: u64) -> Self {
        Self {
            job_digest: job.compute_digest(),
            relay,
            site: job.relays[relay].site,
            incarnation,
            start_time: now,
            is_serving: false,
            has_lost_name: false,
            budget: Budget::new(&job),
            delivery: Delivery::new(job.sites.len(), job.relays.len()),
            table: ConnectionTable::default(),
            clock: Clock::new(now),
            timers: Timers::new(now),
            statistics: RelayStatistics::default(),
            events: VecDeque::new(),
            lost_frames: VecDeque::new(),
            are_routes_stale: false,
            disruption_count: 0,
            scheduling_delay: Duration::ZERO,
            last_stall: (now, Duration::ZERO),
            job,
        }
    }

    /// Returns the index of this relay among those of its site.
    pub fn get_own_index(&self) -> usize {
        self.relay - self.job.sites[self.site].relays.start
    }

    pub fn create_identity(&self, now: Time) -> RelayIdentity {
        let uptime_milliseconds = (now - self.start_time).as_millis() as u64;
        // A rank dials its bulk connection last.
        let has_ranks = self.table.has_role(|role| matches!(role, Role::Rank { lane: Lane::Bulk, .. }));
        RelayIdentity {
            incarnation: self.incarnation,
            uptime_milliseconds,
            is_serving: self.is_serving,
            has_ranks,
            has_lost_name: self.has_lost_name,
        }
    }

    /// Returns the refusal of a second process of `relay`.
    pub fn create_relay_refusal(&self, relay: usize) -> Refusal {
        Refusal::RelayInUse { relay: self.job.relays[relay].name.clone() }
    }

    pub fn encode_hello(&self, relay: usize, client: Client) -> Frame {
        encode_hello(self.job_digest, None, relay, client)
    }

    pub fn push_event(&mut self, event: RelayEvent) {
        if self.events.len() < MAX_EVENT_COUNT {
            self.events.push_back(event);
        }
    }

    pub fn poll_event(&mut self) -> Option<RelayEvent> {
        self.events.pop_front()
    }

    /// Counts a frame that this relay discards, and reports its loss. Join frames are repeated until their destination
    /// connects, so their lack of a route is no fault.
    pub fn drop_frame(&mut self, route: Route, is_overflow: bool) {
        self.statistics.dropped_frames += u64::from(route.run_id != JOIN_RUN_ID);
        self.lost_frames.push_back((route, is_overflow));
    }

    /// Reports the frames that were on a connection when it ended.
    pub fn report_lost_frames(&mut self, routes: impl Iterator<Item = Route>) {
        self.lost_frames.extend(routes.map(|route| (route, false)));
    }

    pub fn poll_lost_frame(&mut self) -> Option<(Route, bool)> {
        self.lost_frames.pop_front()
    }

    /// Requests a refresh of the reports and of the ranks' views.
    pub fn invalidate_routes(&mut self) {
        self.are_routes_stale = true;
    }

    pub fn take_stale_routes(&mut self) -> bool {
        std::mem::take(&mut self.are_routes_stale)
    }

    /// Tells the ranks that some relay may have lost frames.
    pub fn record_disruption(&mut self) {
        self.disruption_count += 1;
        self.invalidate_routes();
    }

    pub fn get_disruption_count(&self) -> u64 {
        self.disruption_count
    }

    pub fn record_timer_lateness(&mut self, lateness: Duration) {
        self.scheduling_delay = (7 * self.scheduling_delay + lateness.min(MAX_SCHEDULING_DELAY)) / 8;
        if lateness > MAX_SCHEDULING_DELAY {
            self.last_stall = (self.clock.get_time(), lateness);
        }
    }

    /// Returns the length of a stall of this process that has just ended, or 0. Its input has waited for up to as long.
    pub fn measure_stall(&self, now: Time) -> Duration {
        let (end_time, duration) = self.last_stall;
        let recent_duration = if now - end_time < MAX_SCHEDULING_DELAY { duration } else { Duration::ZERO };
        // A resumed process may read its sockets before it runs its timers.
        Some(now - self.timers.get_next_time())
            .filter(|lateness| *lateness > MAX_SCHEDULING_DELAY)
            .unwrap_or(recent_duration)
    }

    /// Returns the smoothed lateness of timers. On a busy gateway, heartbeats and the pacer are as late without any queue.
    pub fn get_scheduling_delay(&self) -> Duration {
        self.scheduling_delay
    }
}

#[cfg(test)]
impl Context {
    /// Returns the context of relay 0 in a job of two sites, each with four ranks and two relays.
    pub fn create_example() -> Self {
        let mut job = Job::new("test", "unused");
        for site in ["ocean", "atmosphere"] {
            job.add_site(site, 4);
            for index in 1..=2 {
                let address = || "127.0.0.1:7400".parse().expect("the address is valid");
                job.add_relay(format!("{site}-{index}"), address(), address());
            }
        }
        Self::new(Time(0), Arc::new(job), 0, 1)
    }
}
