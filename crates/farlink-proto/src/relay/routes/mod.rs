//! The table of the routes that have carried payload. It only informs operators, and decides nothing.
//!
//! A request with a new id spreads to all relays. Each then tests its paths, and sends the result, a [`RouteRow`] with
//! that id, to its peers and its siblings. They pass it on to the relays that it does not reach.
//! The id shows without a clock that the evidence is newer than the request.
//! Without a request, nothing is sent.

mod lan_test;
mod rank_reports;
pub(crate) mod row;
mod wan_test;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use self::lan_test::{LanTest, Trunks};
pub(crate) use self::rank_reports::RankReports;
use self::row::{PathState, RouteReport, RouteRow};
use self::wan_test::WanTest;
use super::RelayEngine;
use super::context::Context;
use super::run::slot::{RunSlot, SlotList};
use super::run::slot_table::SlotAccess;
use super::timers::Timer;
use crate::wire::hop::{MAX_TEST_FRAME_LENGTH, RouteMessage, RowVersion, SlotRows};
use crate::wire::routed::RunKey;
use crate::{ConnectionId, Network, RelayEvent, Time, WireError};

/// The interval at which a running test checks its evidence.
const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// Longer than a jumbo packet.
const FULL_FRAME_LENGTH: u64 = 9216;
/// In bytes per second: from this `max_rate` on, a test frame between relays is sealed, and from this capacity on it is as long
/// as a sealed chunk. Chunks are that long from about ten times this rate, which leaves room for a low estimate.
pub(super) const MIN_SEALING_CAPACITY: u64 = 1_600_000;
/// Within this time a path passes a frame, even if its connections must first be redialed with small segments.
const PATH_TIMEOUT: Duration = Duration::from_secs(8);
/// The same for a path that is slow, but whose connection does not stall.
const MAX_TEST_DURATION: Duration = Duration::from_secs(30);
/// A request is repeated at this interval while its command waits.
const REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// Further concurrent requests are ignored until they are repeated.
const MAX_QUEUED_ID_COUNT: usize = 32;
/// One call of `monitor_routes` lasts for several scrapes.
const MONITORING_DURATION: Duration = Duration::from_mins(5);
/// The least time between two tests of a monitored relay.
const MONITORING_INTERVAL: Duration = Duration::from_secs(10);
/// On a slow link, that time is this multiple of the time that the padding takes.
const MONITORING_SPACING: u32 = 20;

struct RouteTest {
    start_time: Time,
    /// Each test writes the fields about ranks to its own row.
    lans: Vec<(RunKey, LanTest, RouteRow)>,
    /// Indexed like `RelayEngine::links`.
    links: Vec<WanTest>,
    row: RouteRow,
}

#[derive(Default)]
pub(crate) struct RouteTable {
    /// By relay, the last row with the time of its arrival.
    rows: BTreeMap<usize, (Time, RowVersion, SlotRows)>,
    test: Option<RouteTest>,
    test_count: u64,
    /// The ids of the last requests, the newest first, and those of them that wait for the next test.
    known_ids: VecDeque<u32>,
    queued_ids: Vec<u32>,
    /// The ids of the recent tests, each with the end of its first test. Their commands may still wait for other rows.
    tested_ids: VecDeque<(Time, u32)>,
    next_request_time: Time,
    /// By peer, the start of the first of the consecutive tests in which its path was lost.
    loss_times: BTreeMap<usize, Time>,
    monitoring_end: Time,
    monitoring_interval: Duration,
    /// The end of the last test, and the neighbors at its start.
    last_test: (Time, Vec<usize>),
    trunks: Trunks,
    /// When a rank of any run last reported a corrupt frame from this relay.
    corruption_time: Option<Time>,
    /// The greatest segment size of any connection so far.
    lan_segment_size: Option<u32>,
    wan_segment_size: Option<u32>,
}

impl RouteTable {
    pub fn record_segment_size(&mut self, network: Network, segment_size: Option<u32>) {
        let greatest = if network == Network::Lan { &mut self.lan_segment_size } else { &mut self.wan_segment_size };
        *greatest = segment_size.map(|size| size.min(MAX_TEST_FRAME_LENGTH as u32)).max(*greatest);
    }

    /// Records a frame from the bulk `connection` of a rank.
    pub fn record_rank_frame(&mut self, key: RunKey, connection: ConnectionId, payload_length: usize) {
        if let Some((_, lan, _)) = self.test.as_mut().and_then(|test| test.lans.iter_mut().find(|entry| entry.0 == key))
        {
            lan.record_inbound_frame(&self.trunks, connection, payload_length as u64);
        }
    }

    /// Returns for how long the tests have found the path to the peer `relay` lost.
    pub fn measure_loss_duration(&self, now: Time, relay: usize) -> Option<Duration> {
        self.loss_times.get(&relay).map(|time| now - *time)
    }

    /// Iterates over the rows, each with its present age.
    fn iter_rows(&self, now: Time) -> impl Iterator<Item = (RowVersion, SlotRows)> {
        self.rows.values().map(move |(arrival_time, version, rows)| {
            let mut rows = rows.clone();
            rows.row.age = rows.row.age.saturating_add(now - *arrival_time);
            (*version, rows)
        })
    }
}

impl RelayEngine {
    /// Repeats the route test for the next minutes, so that [`get_status`](Self::get_status) has recent rows.
    pub fn monitor_routes(&mut self, now: Time) {
        self.start_monitoring(self.context.clock.convert_reading(now));
    }

    pub(crate) fn start_monitoring(&mut self, now: Time) {
        if std::mem::replace(&mut self.routes.monitoring_end, now + MONITORING_DURATION) < now {
            self.routes.rows.retain(|_, (arrival_time, ..)| now - *arrival_time < MONITORING_INTERVAL);
        }
        self.context.timers.schedule_timer(Timer::Routes, now);
    }

    /// Records that `rank` has got a corrupt frame from this relay. The fault may be on any earlier hop.
    pub(crate) fn record_corrupt_delivery(&mut self, now: Time, rank: u32) {
        self.routes.corruption_time = Some(now);
        self.context.statistics.corrupt_frames += 1;
        self.context.push_event(RelayEvent::CorruptDelivery { rank });
    }

    /// Records that the accepted connection `channel` is a part of `trunk`.
    pub(crate) fn record_trunk(&mut self, channel: ConnectionId, trunk: ConnectionId) {
        let rank_count: usize =
            self.get_slots().iter_slots().map(|slot| slot.job.sites[self.context.site].ranks.len()).sum();
        let (trunks, context) = (&mut self.routes.trunks, &self.context);
        // A rank has two channels, so most entries are then of closed ones.
        if trunks.len() > 8 * rank_count {
            trunks.retain(|channel, _| context.table.get_connection(*channel).is_some());
        }
        trunks.insert(channel, trunk);
    }

    pub(crate) fn describe_routes(&self, now: Time) -> RouteReport {
        let select_row = |(_, SlotRows { row, named_rows })| match self.slot.key {
            RunKey::UNNAMED => row,
            key => row.replace_ranks(named_rows.into_iter().find(|entry| entry.0 == key).unwrap_or_default().1),
        };
        RouteReport { rows: self.routes.iter_rows(now).map(select_row).collect(), neighbors: self.list_neighbors(now) }
    }

    pub(super) fn list_neighbors(&self, now: Time) -> Vec<usize> {
        let peers = self.links.iter().flat_map(|link| link.iter_recent_peers(now));
        peers.chain(self.siblings.iter_connections().map(|(relay, _)| relay)).collect()
    }

    pub(super) fn send_route_message(&mut self, relay: usize, message: RouteMessage) {
        if self.context.job.relays[relay].site == self.context.site {
            self.siblings.send_route_message(&mut self.context, relay, message);
        } else {
            let (link, context) = self.borrow_link(relay);
            link.send_route_message(context, relay, message);
        }
    }

    /// Handles the request of an operator, who repeats it until all rows have arrived.
    pub(crate) fn request_route_test(&mut self, now: Time, test_id: u32) {
        if self.queue_test(now, test_id) || now >= self.routes.next_request_time {
            self.spread_request(now, test_id);
        }
    }

    /// Returns whether `test_id` is new, and now waits for the next test.
    fn queue_test(&mut self, now: Time, test_id: u32) -> bool {
        let is_new = !self.routes.known_ids.contains(&test_id) && self.routes.queued_ids.len() < MAX_QUEUED_ID_COUNT;
        if is_new {
            self.routes.queued_ids.push(test_id);
            self.routes.known_ids.push_front(test_id);
            self.routes.known_ids.truncate(2 * MAX_QUEUED_ID_COUNT);
            self.context.timers.schedule_timer(Timer::Routes, now);
        }
        is_new
    }

    fn spread_request(&mut self, now: Time, test_id: u32) {
        self.routes.next_request_time = now + REQUEST_INTERVAL;
        for relay in self.list_neighbors(now) {
            self.send_route_message(relay, RouteMessage::Request { test_id });
        }
    }

    pub(crate) fn handle_route_message(
        &mut self,
        now: Time,
        sender: usize,
        message: RouteMessage,
    ) -> Result<(), WireError> {
        match message {
            RouteMessage::Request { test_id } if self.queue_test(now, test_id) => self.spread_request(now, test_id),
            // The rows may have been lost with a connection.
            RouteMessage::Request { test_id } => {
                let rows = self.routes.iter_rows(now).filter(|(_, rows)| rows.row.test_ids.contains(&test_id));
                Vec::from_iter(rows).iter().for_each(|(version, rows)| self.send_row(sender, *version, rows));
            }
            // Without room for the slot, the notice is lost, and its author's next one replaces it.
            RouteMessage::Notice(run, notice) => {
                let _ = self.enter_slot(now, (run.as_ref(), SlotAccess::Member), |engine| {
                    engine.slot.record_use(now);
                    engine.handle_notice(now, sender, &notice);
                });
            }
            RouteMessage::Waits { key, run_id, view } => {
                self.with_slot(key, |engine| engine.record_wait_view(now, sender, run_id, *view)).transpose()?;
            }
            RouteMessage::Row { version, rows } => {
                let row = &rows.row;
                self.check_row(row)?;
                let is_known = self.routes.rows.get(&row.relay).is_some_and(|(_, known, _)| {
                    known.incarnation == version.incarnation && known.test_count >= version.test_count
                });
                if !is_known && row.relay != self.context.relay {
                    self.publish_row(now, version, *rows);
                }
            }
        }
        Ok(())
    }

    fn check_row(&self, row: &RouteRow) -> Result<(), WireError> {
        let peers = row.peers.iter().map(|(relay, _)| relay);
        let mut relays = peers.chain(&row.neighbors).chain(&row.small_segment_siblings).chain([&row.relay]);
        let is_valid = relays.all(|relay| *relay < self.context.job.relays.len());
        is_valid.then_some(()).ok_or(WireError("a row of the route table names an unknown relay"))
    }

    fn publish_row(&mut self, now: Time, version: RowVersion, rows: SlotRows) {
        self.list_neighbors(now).into_iter().for_each(|relay| self.send_row(relay, version, &rows));
        self.routes.rows.insert(rows.row.relay, (now, version, rows));
    }

    /// Sends `rows` unless they belong to another relay that reaches `recipient` itself.
    fn send_row(&mut self, recipient: usize, version: RowVersion, rows: &SlotRows) {
        let row = &rows.row;
        if row.relay == self.context.relay || (row.relay != recipient && !row.neighbors.contains(&recipient)) {
            self.send_route_message(recipient, RouteMessage::Row { version, rows: Box::new(rows.clone()) });
        }
    }

    pub(crate) fn run_route_timer(&mut self, now: Time) {
        if now < self.routes.monitoring_end {
            self.request_monitoring_test(now);
            self.context.timers.schedule_timer(Timer::Routes, now + REQUEST_INTERVAL);
        }
        if self.routes.test.is_none() && !self.routes.queued_ids.is_empty() {
            self.routes.test = Some(self.start_test(now));
            self.for_each_slot(|engine| engine.send_new_wait_views(now));
        }
        let Some(RouteTest { lans, links, row, .. }) = &mut self.routes.test else { return };
        lans.retain_mut(|(key, lan, row)| {
            let slot = SlotList(&self.slot, &self.other_slots).find_slot(*key);
            slot.inspect(|slot| lan.advance_test(now, &mut self.context, (&slot.attachments, &self.routes.trunks), row))
                .is_some()
        });
        for (test, link) in links.iter_mut().zip(&mut self.links) {
            test.advance_test(now, &mut self.context, link, row);
        }
        let is_finished = lans.iter().all(|(_, lan, _)| lan.is_finished()) && links.iter().all(WanTest::is_finished);
        if let Some(test) = self.routes.test.take_if(|_| is_finished) {
            self.finish_test(now, test);
        }
        self.context.timers.schedule_timer(Timer::Routes, now + TICK_INTERVAL);
    }

    /// Starts a test after the interval, and sooner if a neighbor has appeared, has disappeared or owes a row.
    fn request_monitoring_test(&mut self, now: Time) {
        let (routes, neighbors) = (&self.routes, self.list_neighbors(now));
        let is_outdated = neighbors != routes.last_test.1
            || neighbors.iter().chain([&self.context.relay]).any(|relay| !routes.rows.contains_key(relay));
        let interval = if is_outdated { routes.monitoring_interval / 5 } else { routes.monitoring_interval };
        if routes.test.is_none() && routes.queued_ids.is_empty() && now - routes.last_test.0 >= interval {
            self.request_route_test(now, (self.context.incarnation ^ now.0) as u32);
        }
    }

    fn start_test(&mut self, now: Time) -> RouteTest {
        self.routes.last_test.1 = self.list_neighbors(now);
        let (routes, context) = (&mut self.routes, &self.context);
        let links =
            Vec::from_iter(self.links.iter().map(|link| WanTest::new(now, context, link, routes.wan_segment_size)));
        let intervals = links.iter().map(|test| MONITORING_SPACING * test.compute_padding_duration());
        routes.monitoring_interval = intervals.fold(MONITORING_INTERVAL, Duration::max);
        let test_ids = std::mem::take(&mut routes.queued_ids);
        let frame_length = routes.lan_segment_size.map_or(0, u64::from).max(FULL_FRAME_LENGTH);
        let create_lan_test =
            |slot: &RunSlot| (slot.key, LanTest::new(now, slot, context.site, frame_length), RouteRow::default());
        RouteTest {
            start_time: now,
            lans: SlotList(&self.slot, &self.other_slots).iter_slots().map(create_lan_test).collect(),
            links,
            row: RouteRow { relay: context.relay, test_ids, ..RouteRow::default() },
        }
    }

    fn finish_test(&mut self, now: Time, RouteTest { start_time, lans, mut row, .. }: RouteTest) {
        row.peers.sort_unstable_by_key(|(relay, _)| *relay);
        let neighbors = self.list_neighbors(now);
        let mut named_rows = Vec::new();
        for (key, _, rank_row) in lans {
            let slot = self.get_slots().find_slot(key).expect("a removed slot has left the test");
            match describe_local_paths(now, &self.context, slot, rank_row) {
                rank_row if key == RunKey::UNNAMED => row = row.replace_ranks(rank_row),
                rank_row => named_rows.extend((rank_row != RouteRow::default()).then_some((key, rank_row))),
            }
        }
        let (routes, context) = (&mut self.routes, &self.context);
        let lost_peers = row.peers.iter().filter(|(_, state)| *state == PathState::Lost).map(|(relay, _)| *relay);
        routes.loss_times =
            lost_peers.map(|relay| (relay, routes.loss_times.get(&relay).copied().unwrap_or(start_time))).collect();
        let siblings = self.siblings.iter_connections().filter(|(_, id)| context.table.has_small_segments(*id));
        routes.tested_ids.retain(|(time, _)| now - *time < MAX_TEST_DURATION);
        row.test_ids.iter().for_each(|test_id| routes.tested_ids.push_front((now, *test_id)));
        routes.tested_ids.truncate(2 * MAX_QUEUED_ID_COUNT);
        let row = RouteRow {
            test_ids: routes.tested_ids.iter().map(|(_, test_id)| *test_id).collect(),
            neighbors,
            age: now - start_time,
            is_draining: self.drain.is_requested(),
            corruption_age: routes.corruption_time.map(|time| now - time),
            small_segment_siblings: siblings.map(|(relay, _)| relay).collect(),
            ..row
        };
        (routes.test_count, routes.last_test.0) = (routes.test_count + 1, now);
        let version = RowVersion { incarnation: context.incarnation, test_count: routes.test_count };
        self.publish_row(now, version, SlotRows { row, named_rows });
    }
}

/// Adds what the ranks of `slot` have reported to the `row` of their test.
fn describe_local_paths(now: Time, context: &Context, slot: &RunSlot, row: RouteRow) -> RouteRow {
    let local_paths = (slot.attachments.iter_attachments())
        .filter(|(rank, attachment)| row.passed_ranks.contains(*rank) && !attachment.small_segment_peers.is_empty())
        .map(|(rank, attachment)| (rank, &attachment.small_segment_peers));
    let worst_path = local_paths.max_by_key(|(_, peers)| peers.count_ranks());
    RouteRow {
        has_paused_ranks: slot.attachments.iter_attachments().any(|(_, attachment)| attachment.is_paused()),
        small_segment_pairs: worst_path.map(|(rank, peers)| (rank, peers.clone())),
        local_stall: slot.rank_reports.find_local_stall(now, context),
        ..row
    }
}
