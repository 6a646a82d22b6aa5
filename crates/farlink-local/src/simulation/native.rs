//! Models the front end of the native channel: an application that polls only at times, and a library that delays and
//! reorders. A buffer's address is the index of its operation.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::program::Program;
use crate::native::{Activity, DirectTransfer, NativeEvent, NativeOperation, Packet, PairingStep};
use crate::protocol::Protocol;

/// The duration of a phase in milliseconds, and the activity of an application that does not poll in it.
pub(super) type Phase = (u64, Option<Activity>);

#[derive(Debug)]
pub(super) struct NativeScenario {
    /// Those of each rank, which repeat.
    pub phases: Vec<Vec<Phase>>,
    /// The longest time of a native message.
    pub max_delay: u64,
    /// Whether no direct transfer completes.
    pub loses_payloads: bool,
    /// The additional time of a direct transfer.
    pub payload_delay: u64,
    /// Until this time, the library delivers 1 MB of other traffic each second.
    pub traffic_end_time: u64,
}

impl NativeScenario {
    pub(super) fn generate(rank_count: usize, seed: u64) -> Self {
        let random = &mut ChaCha8Rng::seed_from_u64(!seed);
        let max_delay = *[1, 1, 10, 300].choose(random).unwrap();
        let mut create_phases = |_| {
            let max_duration = *[3, 30, 2000].choose(random).unwrap();
            let activities = [None, Some(Activity::Computing), Some(Activity::Blocked), Some(Activity::Forwarding)];
            let others = Vec::from_iter((0..random.random_range(0..6)).map(|_| *activities.choose(random).unwrap()));
            others.into_iter().chain([None]).map(|activity| (random.random_range(1..=max_duration), activity)).collect()
        };
        Self {
            phases: (0..rank_count).map(&mut create_phases).collect(),
            max_delay,
            loses_payloads: false,
            payload_delay: 0,
            traffic_end_time: 0,
        }
    }

    pub(super) fn count_library_bytes(&self, now: u64) -> u64 {
        1000 * now.min(self.traffic_end_time)
    }

    /// Returns the end of the phase of `rank` at `now`, and its activity.
    pub(super) fn find_phase(&self, rank: usize, now: u64) -> Phase {
        let start = now - now % self.phases[rank].iter().map(|phase| phase.0).sum::<u64>();
        let add_phase = |end: &mut u64, &(duration, activity): &Phase| {
            *end += duration;
            Some((*end, activity))
        };
        self.phases[rank].iter().scan(start, add_phase).find(|(end, _)| *end > now).unwrap()
    }
}

enum Arrival {
    /// With its source.
    Packet(usize, Packet),
    Sent(DirectTransfer),
    Received(DirectTransfer, Vec<u8>),
}

pub(super) struct NativeLibrary {
    /// For each rank, by time and by a serial number.
    arrivals: Vec<BTreeMap<(u64, u64), Arrival>>,
    arrival_count: u64,
    /// The posted receives, by their rank, their source and their tag.
    receives: BTreeMap<(usize, usize, u16), DirectTransfer>,
    /// The ranks, each with a peer for whose packets it has receives.
    peers: BTreeSet<(usize, usize)>,
    random: ChaCha8Rng,
    max_delay: u64,
    loses_payloads: bool,
    payload_delay: u64,
}

impl NativeLibrary {
    pub(super) fn new(scenario: &NativeScenario, seed: u64) -> Self {
        Self {
            arrivals: scenario.phases.iter().map(|_| BTreeMap::new()).collect(),
            arrival_count: 0,
            receives: BTreeMap::new(),
            peers: BTreeSet::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            max_delay: scenario.max_delay,
            loses_payloads: scenario.loses_payloads,
            payload_delay: scenario.payload_delay,
        }
    }

    pub(super) fn find_arrival_time(&self, rank: usize) -> Option<u64> {
        self.arrivals[rank].first_key_value().map(|((time, _), _)| *time)
    }

    /// Passes what has arrived by `now` to the protocol of `rank`.
    pub(super) fn poll_arrivals(&mut self, rank: usize, protocol: &mut Protocol, program: &mut Program, now: u64) {
        let mut operations = Vec::new();
        protocol.begin_native_exchange(None, &mut operations).unwrap();
        self.start_operations(rank, std::mem::take(&mut operations), program, now);
        let is_matched = |arrival: &Arrival| match arrival {
            Arrival::Packet(source, _) => self.peers.contains(&(rank, *source)),
            _ => true,
        };
        let arrivals = self.arrivals[rank].extract_if(..=(now, u64::MAX), |_, arrival| is_matched(arrival));
        for (_, arrival) in Vec::from_iter(arrivals) {
            let event = match &arrival {
                Arrival::Packet(_, packet) => NativeEvent::Packet(packet.get_bytes()),
                Arrival::Sent(transfer) => NativeEvent::Sent(*transfer),
                Arrival::Received(transfer, payload) => {
                    self.receives.remove(&(rank, transfer.key.0 as usize, transfer.tag));
                    if !payload.is_empty() {
                        program.write_lent_buffer(transfer.address, payload);
                    }
                    NativeEvent::Received(*transfer, payload.len())
                }
            };
            protocol.begin_native_exchange(Some(event), &mut operations).unwrap();
        }
        protocol.begin_native_exchange(Some(NativeEvent::Pairing(PairingStep::Start)), &mut operations).unwrap();
        self.start_operations(rank, operations, program, now);
    }

    pub(super) fn start_operations(
        &mut self,
        rank: usize,
        operations: Vec<NativeOperation>,
        program: &Program,
        now: u64,
    ) {
        for operation in operations {
            match operation {
                NativeOperation::AddPeer(peer) => assert!(self.peers.insert((rank, peer as usize))),
                NativeOperation::SendPacket(destination, packet) => {
                    assert!(self.peers.contains(&(rank, destination as usize)), "the pair has not been accepted");
                    self.add_arrival(destination as usize, Arrival::Packet(rank, packet), now)
                }
                NativeOperation::Receive(transfer) => {
                    let previous = self.receives.insert((rank, transfer.key.0 as usize, transfer.tag), transfer);
                    assert!(previous.is_none(), "tag {} has two receives", transfer.tag);
                }
                NativeOperation::Send(_) if self.loses_payloads => {}
                NativeOperation::Send(transfer) => {
                    let destination = transfer.key.0 as usize;
                    let receive = self.receives[&(destination, rank, transfer.tag)];
                    assert_eq!(receive.key, (rank as u32, transfer.key.1), "the tag belongs to another message");
                    let payload =
                        if transfer.length > 0 { program.read_lent_buffer(transfer.address) } else { Vec::new() };
                    self.add_arrival(destination, Arrival::Received(receive, payload), now + self.payload_delay);
                    self.add_arrival(rank, Arrival::Sent(transfer), now + self.payload_delay);
                }
            }
        }
    }

    fn add_arrival(&mut self, rank: usize, arrival: Arrival, now: u64) {
        self.arrival_count += 1;
        self.arrivals[rank].insert((now + self.random.random_range(1..=self.max_delay), self.arrival_count), arrival);
    }
}
