//! A rank's pairs, and the queues of those that have something to do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use farlink_config::Job;

use super::api::Error;
use super::pair::{Pair, Turn};
use super::receive::storage::{Area, Storage};
use super::resources::{PairResources, SMALL_MESSAGE_LENGTH};
use super::send::batching::Output;
use super::send::outbound::Outbound;
use crate::{RankSet, Time};

/// The paths stop leaving room for each other after a whole period without the receive of a stored payload. Both have
/// retried their deferred payloads by then.
const RELEASE_PERIOD: Duration = Duration::from_millis(500);
/// Bounds the time of each frame while thousands of pairs have an urgent payload.
const MAX_URGENT_SCAN_COUNT: usize = 32;

/// Which of the active pairs an update concerns.
#[derive(Clone, Copy)]
pub(crate) enum Selection<'a> {
    All,
    /// Those with a frame in flight or a backlog.
    Transmitting,
    Among(&'a RankSet),
}

/// A pair changes only through its methods, so the queues always agree with the pairs.
pub(crate) struct PairTable {
    pub resources: PairResources,
    job: Arc<Job>,
    pairs: BTreeMap<u32, Pair>,
    /// Pairs that may have something to transmit or to time out.
    active_peers: BTreeSet<u32>,
    /// Those that may have a frame in flight or a backlog. The others only wait for the control lane, and may be thousands.
    transmitting_peers: BTreeSet<u32>,
    /// Pairs with new output for the control lane.
    control_queue: BTreeSet<u32>,
    /// Pairs with demand for the bulk lane.
    bulk_queue: BTreeSet<u32>,
    /// Those of them with an urgent payload, and its [`Outbound::estimate_urgent_length`].
    urgent_peers: BTreeMap<u32, u64>,
    /// The bytes of the frames that those have had outside the rotation, less those of other frames since.
    urgent_length: u64,
    /// Pairs with a deferred payload that may be stored, each after [`Storage::compute_next_stored_bytes`].
    deferred_queue: BTreeSet<(u64, u32)>,
    release_period_end: Option<Time>,
    /// The peer that was last served on the bulk lane.
    bulk_cursor: u32,
    /// By [`Output`], whether a pair has had new output.
    has_new_output: [bool; Output::ALL.len()],
}

impl PairTable {
    pub fn new(job: Arc<Job>, resources: PairResources) -> Self {
        let (pairs, active_peers, transmitting_peers, control_queue, bulk_queue, bulk_cursor, has_new_output) =
            Default::default();
        Self {
            resources,
            job,
            pairs,
            active_peers,
            transmitting_peers,
            control_queue,
            bulk_queue,
            urgent_peers: BTreeMap::new(),
            urgent_length: 0,
            deferred_queue: BTreeSet::new(),
            release_period_end: None,
            bulk_cursor,
            has_new_output,
        }
    }

    pub fn get_pair(&self, peer: u32) -> Option<&Pair> {
        self.pairs.get(&peer)
    }

    pub fn iter_pairs(&self) -> impl ExactSizeIterator<Item = (u32, &Pair)> {
        self.pairs.iter().map(|(peer, pair)| (*peer, pair))
    }

    /// Iterates over all pairs, beginning at `first_peer` and wrapping around.
    pub fn iter_pairs_from(&self, first_peer: u32) -> impl Iterator<Item = (u32, &Pair)> {
        self.pairs.range(first_peer..).chain(self.pairs.range(..first_peer)).map(|(peer, pair)| (*peer, pair))
    }

    pub fn iter_active_pairs(&self) -> impl Iterator<Item = &Pair> {
        self.active_peers.iter().map(|peer| &self.pairs[peer])
    }

    /// Iterates over the pairs among `ranks` that have bulk demand, in the order in which grants serve them.
    pub fn iter_bulk_pairs(&self, ranks: Range<u32>) -> impl Iterator<Item = (u32, &Pair)> {
        let split = (self.bulk_cursor + 1).clamp(ranks.start, ranks.end);
        let peers = self.bulk_queue.range(split..ranks.end).chain(self.bulk_queue.range(ranks.start..split));
        peers.map(|peer| (*peer, &self.pairs[peer]))
    }

    /// Iterates over those with an urgent payload, and its length. They get half of the bulk lane before the rotation.
    pub fn iter_urgent_pairs(&self, ranks: Range<u32>) -> impl Iterator<Item = (u64, (u32, &Pair))> {
        let count = if self.urgent_length <= SMALL_MESSAGE_LENGTH { MAX_URGENT_SCAN_COUNT } else { 0 };
        self.urgent_peers.range(ranks).take(count).map(|(peer, length)| (*length, (*peer, &self.pairs[peer])))
    }

    pub fn has_urgent_pair(&self, ranks: Range<u32>) -> bool {
        self.urgent_peers.range(ranks).next().is_some()
    }

    pub fn get_bulk_pair_count(&self) -> usize {
        self.bulk_queue.len()
    }

    pub fn record_bulk_turn(&mut self, peer: u32, frame_length: u64, is_urgent: bool) {
        if is_urgent {
            self.urgent_length += frame_length;
        } else {
            (self.bulk_cursor, self.urgent_length) = (peer, self.urgent_length.saturating_sub(frame_length));
        }
    }

    pub fn open_pair(&mut self, peer: u32) {
        self.pairs.entry(peer).or_insert_with(|| Pair::new(&self.resources, self.job.find_site_of_rank(peer)));
    }

    /// Applies `update` to the pair, if it exists, and enters it into the queues that its new state calls for.
    pub fn update_pair<R>(&mut self, peer: u32, update: impl FnOnce(&mut Pair, &mut PairResources) -> R) -> Option<R> {
        let pair = self.pairs.get_mut(&peer)?;
        let old_key = pair.inbound.storage.compute_next_stored_bytes();
        let old_demand = pair.get_bulk_demand();
        let result = update(pair, &mut self.resources);
        let new_key = pair.inbound.storage.compute_next_stored_bytes();
        if new_key != old_key {
            old_key.inspect(|key| _ = self.deferred_queue.remove(&(*key, peer)));
            self.deferred_queue.extend(new_key.map(|key| (key, peer)));
        }
        if pair.is_active() {
            self.active_peers.insert(peer);
        }
        if pair.is_transmitting() {
            self.transmitting_peers.insert(peer);
        }
        if let Some(output) = pair
            .needs_new_turn()
            .then_some(Output::Control)
            .or(pair.has_acknowledgments().then_some(Output::Acknowledgments))
        {
            self.control_queue.insert(peer);
            self.has_new_output[output as usize] = true;
        }
        if let Some(length) = pair.outbound.estimate_urgent_length().filter(|_| pair.get_bulk_demand() > 0) {
            self.has_new_output[Output::Demand as usize] |= self.urgent_peers.insert(peer, length).is_none();
        } else {
            self.urgent_peers.remove(&peer);
        }
        if let demand @ 1.. = pair.get_bulk_demand() {
            self.bulk_queue.insert(peer);
            self.resources.encoder.request_job(self.job.find_site_of_rank(peer));
            // Each finished grant reports the demand, so only its growth is worth a wake-up of every bulk connection.
            self.has_new_output[Output::Demand as usize] |= Some(demand.ilog2()) > old_demand.checked_ilog2();
        } else if self.bulk_queue.remove(&peer) && self.bulk_queue.is_empty() {
            self.resources.encoder.handle_empty_backlog();
        }
        Some(result)
    }

    /// Copies the blocking sends that fit `send_buffer` by now. The local path frees its part without any event here.
    pub fn retry_copies(&mut self) {
        for (peer, sequence) in std::mem::take(&mut self.resources.uncopied_sends) {
            self.update_pair(peer, |pair, resources| pair.outbound.retry_copy(resources, sequence));
        }
    }

    pub fn has_deferred_messages(&self) -> bool {
        !self.deferred_queue.is_empty()
    }

    /// Gives free room in `receive_buffer` to the oldest deferred payload of the peer that has the least stored, repeatedly.
    pub fn request_deferred_messages(&mut self) {
        while let Some(&(_, peer)) = self.deferred_queue.first()
            && self.try_request_message(peer, |storage| storage.find_deferred(0))
        {}
    }

    /// The same periodically, for room that the local path has freed. It also requests each payload that fits behind one
    /// that does not.
    pub fn retry_deferred_messages(&mut self, now: Time) {
        self.request_deferred_messages();
        let mut needs_recall = false;
        for (_, peer) in self.deferred_queue.clone() {
            for select_message in [|storage: &Storage| storage.find_deferred(0), Storage::find_shortest_deferred] {
                while self.try_request_message(peer, select_message) {}
                let budget = &self.resources.budgets.receive_budget;
                needs_recall |= select_message(&self.pairs[&peer].inbound.storage)
                    .is_some_and(|(_, length)| budget.has_room_without_credit(budget.create_wide_area_charge(length)));
            }
        }
        self.resources.budgets.receive_budget.set_recall_requested(needs_recall);
        if self.release_period_end.is_none_or(|end| now >= end) {
            self.release_period_end = Some(now + RELEASE_PERIOD);
            self.resources.budgets.receive_budget.start_release_period();
        }
    }

    /// Requests the deferred message of `peer` that `select_message` returns. Returns whether there is one, and it fits.
    fn try_request_message(&mut self, peer: u32, select_message: fn(&Storage) -> Option<(u64, u64)>) -> bool {
        let is_requested = self.update_pair(peer, |pair, resources| {
            select_message(&pair.inbound.storage)
                .is_some_and(|(sequence, _)| pair.inbound.try_request_message(resources, Area::Common, sequence))
        });
        is_requested == Some(true)
    }

    /// Applies a step of the encoder, which changes no demand and so must not wake the bulk connections.
    pub fn update_encoding<R>(
        &mut self,
        peer: u32,
        update: impl FnOnce(&mut Outbound, &mut PairResources) -> R,
    ) -> Option<R> {
        let outbound = &mut self.pairs.get_mut(&peer)?.outbound;
        let result = update(outbound, &mut self.resources);
        if !outbound.history.releases.is_empty() {
            self.update_pair(peer, |_, _| {});
        }
        Some(result)
    }

    /// Applies `update` to each pair of `selection`. A pair belongs to it until the next call of `forget_inactive_pairs`.
    pub fn update_active_pairs(
        &mut self,
        selection: Selection,
        mut update: impl FnMut(u32, &mut Pair, &mut PairResources),
    ) {
        let peers: Vec<u32> = match selection {
            Selection::All => self.active_peers.iter().copied().collect(),
            Selection::Transmitting => self.transmitting_peers.iter().copied().collect(),
            Selection::Among(ranks) => {
                ranks.iter_ranges().flat_map(|range| self.active_peers.range(range)).copied().collect()
            }
        };
        for peer in peers {
            self.update_pair(peer, |pair, resources| update(peer, pair, resources));
            // The relays that may carry the pair's demand can have changed.
            self.has_new_output[Output::Demand as usize] |= self.bulk_queue.contains(&peer);
        }
    }

    pub fn forget_inactive_pairs(&mut self, selection: Selection) {
        self.transmitting_peers.retain(|peer| self.pairs[peer].is_transmitting());
        if matches!(selection, Selection::All) {
            self.active_peers.retain(|peer| self.pairs[peer].is_active());
        }
    }

    /// Makes the pairs with new notices or envelopes wait for their turns.
    pub fn queue_control_turns(&mut self) {
        for peer in &self.control_queue {
            self.pairs.get_mut(peer).expect("a queued pair exists").await_turn(&mut self.resources, *peer);
        }
    }

    /// Gives pairs to `transmit`, which returns whether it had a route: first in each turn that their window permits,
    /// and then for the remaining acknowledgments. Output without a route is queued again by
    /// [`update_active_pairs`](Self::update_active_pairs).
    pub fn serve_control_queue(
        &mut self,
        now: Time,
        mut transmit: impl FnMut(u32, &mut Pair, &mut PairResources, Option<Turn>) -> bool,
    ) {
        for site in 0..self.resources.control_windows.len() {
            while let Some((peer, attempt, allowance)) = self.resources.control_windows[site].take_turn(now) {
                let Some(pair) = self.pairs.get_mut(&peer) else { continue };
                if pair.begin_turn(attempt)
                    && transmit(peer, pair, &mut self.resources, Some(Turn { attempt, allowance }))
                {
                    self.transmitting_peers.insert(peer);
                    pair.await_turn(&mut self.resources, peer);
                }
            }
        }
        while let Some(peer) = self.control_queue.pop_first() {
            let pair = self.pairs.get_mut(&peer).expect("a queued pair exists");
            if pair.has_acknowledgments() && !transmit(peer, pair, &mut self.resources, None) {
                self.active_peers.insert(peer);
            }
        }
    }

    /// Removes the pairs for which `check_peer` fails, and fails their messages.
    pub fn remove_failed_pairs(&mut self, check_peer: impl Fn(u32) -> Result<(), Error>) {
        self.pairs.retain(|peer, pair| {
            let Err(error) = check_peer(*peer) else { return true };
            pair.outbound.fail_messages(&mut self.resources, &error);
            pair.inbound.fail_messages(&mut self.resources, &error);
            self.resources.control_windows[pair.site].remove_peer(*peer);
            for queue in
                [&mut self.active_peers, &mut self.transmitting_peers, &mut self.control_queue, &mut self.bulk_queue]
            {
                queue.remove(peer);
            }
            self.urgent_peers.remove(peer);
            false
        });
        self.deferred_queue.retain(|(_, peer)| self.pairs.contains_key(peer));
    }

    /// Lets the grants that wait for the encoder try again.
    pub fn resume_grants(&mut self) {
        self.has_new_output[Output::Demand as usize] |= self.resources.encoder.take_awaited();
    }

    /// Returns whether a pair has had new `output` since the last call.
    pub fn take_new_output(&mut self, output: Output) -> bool {
        let windows = self.resources.control_windows.iter_mut().filter(|_| output == Output::Control);
        windows.fold(std::mem::take(&mut self.has_new_output[output as usize]), |is_new, window| {
            window.take_wake() | is_new
        })
    }
}
