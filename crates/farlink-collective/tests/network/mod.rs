//! An in-memory transport that runs all members' executors in a seeded random order.

mod memory;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use farlink_codec::{ByteOrder, Layout};
use farlink_collective::{
    Action, CollectiveError, Data, Executor, Group, Participant, Payload, Reduction, Root, Schedule, StepId, Trailer,
};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::memory::TestMemory;

/// A communicator over ranks that each have a site and a byte order.
pub struct Job {
    pub seed: u64,
    pub random: ChaCha8Rng,
    /// If false, the reduction's result reveals the order of its operations.
    pub is_associative: bool,
    /// If true, the reduction's result depends on the rank that computes it.
    pub is_rank_dependent: bool,
    /// By rank, the memory that gets each output. Outputs without one are returned.
    pub destinations: BTreeMap<u32, Vec<Arc<TestMemory>>>,
    sites: Vec<usize>,
    byte_orders: Vec<ByteOrder>,
    participants: BTreeMap<u32, Participant>,
}

/// The results of one collective call.
#[derive(Default)]
pub struct Run {
    pub outcomes: BTreeMap<u32, Result<Vec<Vec<u64>>, CollectiveError<String>>>,
    pub wide_area_bytes: usize,
    pub wide_area_senders: BTreeSet<u32>,
    /// The number of wide-area latencies that the call took, if local messages and acknowledgments take no time.
    pub max_crossing_depth: usize,
}

#[derive(Default)]
struct Channel {
    /// Borrowed data is read at its delivery, the latest time at which a transport may read it.
    sends: VecDeque<(StepId, Data, Trailer)>,
    receives: VecDeque<(StepId, Option<Data>)>,
}

/// Adds, or composes the affine maps whose 32-bit coefficients are the two halves of each word.
pub fn combine_words(left: u64, right: u64, is_commutative: bool) -> u64 {
    if is_commutative {
        return left.wrapping_add(right);
    }
    let [(left_scale, left_offset), (right_scale, right_offset)] =
        [left, right].map(|word| ((word >> 32) as u32 | 1, word as u32));
    u64::from(left_scale.wrapping_mul(right_scale)) << 32
        | u64::from(left_offset.wrapping_mul(right_scale).wrapping_add(right_offset))
}

fn decode_words(data: &[u8], byte_order: ByteOrder) -> Vec<u64> {
    let decode = if byte_order == ByteOrder::Little { u64::from_le_bytes } else { u64::from_be_bytes };
    data.as_chunks().0.iter().copied().map(decode).collect()
}

fn encode_words(words: impl Iterator<Item = u64>, byte_order: ByteOrder) -> Vec<u8> {
    words.flat_map(if byte_order == ByteOrder::Little { u64::to_le_bytes } else { u64::to_be_bytes }).collect()
}

impl Job {
    pub fn generate(seed: u64, allows_intercommunicator: bool) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let site_count = random.random_range(1..=4);
        let mut sites: Vec<usize> = (0..24).map(|_| random.random_range(0..site_count)).collect();
        sites.sort_unstable();
        let byte_orders =
            sites.iter().map(|_| *[ByteOrder::Little, ByteOrder::Big].choose(&mut random).unwrap()).collect();
        let mut members: Vec<u32> = (0..24).collect();
        members.shuffle(&mut random);
        members.truncate(random.random_range(1..=24));
        if random.random() {
            members.sort_unstable();
        }
        let is_intercommunicator = allows_intercommunicator && members.len() > 1 && random.random_bool(0.4);
        let second = is_intercommunicator.then(|| members.split_off(random.random_range(1..members.len())));
        let create_group = |members| Group::new(members, |rank| sites[rank as usize]);
        let (first, second) = (create_group(members), second.map(create_group));
        let mut participants = create_participants(&first, second.as_ref(), 24);
        participants.extend(second.iter().flat_map(|second| create_participants(second, Some(&first), 24)));
        Self {
            seed,
            random,
            is_associative: true,
            is_rank_dependent: false,
            destinations: BTreeMap::new(),
            sites,
            byte_orders,
            participants,
        }
    }

    pub fn create_two_sites(site_size: usize) -> Self {
        let sites: Vec<usize> = (0..2 * site_size).map(|rank| rank / site_size).collect();
        let group = Group::new((0..sites.len() as u32).collect(), |rank| sites[rank as usize]);
        let (participants, byte_orders) =
            (create_participants(&group, None, 256), vec![ByteOrder::Little; sites.len()]);
        Self {
            seed: 0,
            random: ChaCha8Rng::seed_from_u64(0),
            is_associative: true,
            is_rank_dependent: false,
            destinations: BTreeMap::new(),
            sites,
            byte_orders,
            participants,
        }
    }

    pub fn get_participant(&self, rank: u32) -> &Participant {
        &self.participants[&rank]
    }

    pub fn list_peers(&self, rank: u32) -> impl Iterator<Item = u32> {
        self.get_participant(rank).get_peers().get_members().iter().copied()
    }

    /// Counts the sites of the peers of `rank`, apart from its own.
    pub fn count_other_sites(&self, rank: u32) -> usize {
        let sites = self.list_peers(rank).map(|peer| self.sites[peer as usize]);
        sites.filter(|&site| site != self.sites[rank as usize]).collect::<BTreeSet<_>>().len()
    }

    pub fn select_member(&mut self) -> u32 {
        *self.participants.keys().nth(self.random.random_range(0..self.participants.len())).unwrap()
    }

    /// Returns the root argument of `rank`, or `None` if it takes no part (`MPI_PROC_NULL`).
    pub fn get_root(&self, rank: u32, root: u32) -> Option<Root> {
        self.get_participant(rank)
            .get_peers()
            .find_index(root)
            .map(Root::Peer)
            .or((rank == root).then_some(Root::ThisRank))
    }

    pub fn encode_words(&self, rank: u32, words: &[u64]) -> Payload {
        let bytes = encode_words(words.iter().copied(), self.byte_orders[rank as usize]);
        let data =
            if self.destinations.is_empty() { bytes.into() } else { Data::borrow_memory(TestMemory::new(bytes, true)) };
        Payload { data, layout: Layout::primitive(8) }
    }

    /// Runs one call, in which `failed_rank` takes no part and every operation with it fails.
    ///
    /// Sends are synchronous. Wide-area messages are delivered only when nothing local can progress, and a deferred
    /// reduction runs only after all messages are delivered.
    pub fn run_collective(
        &mut self,
        reduction: Option<&Reduction>,
        failed_rank: Option<u32>,
        plan: impl Fn(&Job, u32) -> Option<Schedule>,
    ) -> Run {
        let create_executor =
            |&rank: &u32| Some((rank, Executor::new(plan(self, rank)?, u32::MAX, self.byte_orders[rank as usize])));
        let live_ranks = self.participants.keys().filter(|&&rank| Some(rank) != failed_rank);
        let mut executors: BTreeMap<u32, Executor<String>> = live_ranks.filter_map(create_executor).collect();
        for (rank, executor) in &mut executors {
            for (index, memory) in self.destinations.get(rank).into_iter().flatten().enumerate() {
                executor.set_destination(index, memory.clone());
            }
        }
        let mut channels: BTreeMap<(u32, u32, u32), Channel> = BTreeMap::new();
        let mut run = Run::default();
        let mut can_reduce = reduction.is_some_and(|reduction| !reduction.is_deferred);
        let (is_commutative, is_associative) =
            (reduction.is_some_and(|reduction| reduction.is_commutative), self.is_associative);
        let combine = |left: u64, right| {
            combine_words(if is_associative { left } else { left.rotate_left(7) }, right, is_commutative)
        };
        loop {
            for (&rank, executor) in &mut executors {
                let byte_order = self.byte_orders[rank as usize];
                let rank_term = u64::from(rank) * u64::from(self.is_rank_dependent);
                let combine = |left, right| combine(left, right) ^ rank_term;
                let mut reducer = |left: &[u8], right: &mut [u8]| {
                    let words = decode_words(left, byte_order).into_iter().zip(decode_words(right, byte_order));
                    right.copy_from_slice(&encode_words(words.map(|(left, right)| combine(left, right)), byte_order));
                };
                let get_error = |peer| format!("rank {peer} died");
                while let Some(action) = executor.poll_action(if can_reduce { Some(&mut reducer) } else { None }) {
                    assert!(
                        !(can_reduce
                            && reduction.is_some_and(|reduction| reduction.is_deferred && reduction.is_portable)),
                        "a message depends on a deferred reduction"
                    );
                    match action {
                        Action::Send { id, destination, .. } if Some(destination) == failed_rank => {
                            executor.handle_sent(id, Err(get_error(destination)));
                        }
                        Action::Receive { id, source, .. } if Some(source) == failed_rank => {
                            executor.handle_received(id, Err(get_error(source)));
                        }
                        Action::Send { id, destination, tag, data, trailer } => {
                            assert_ne!(destination, rank);
                            channels.entry((rank, destination, tag)).or_default().sends.push_back((id, data, trailer));
                        }
                        Action::Receive { id, source, tag, destination, .. } => {
                            channels.entry((source, rank, tag)).or_default().receives.push_back((id, destination));
                        }
                    }
                }
            }
            let matched =
                channels.iter().filter(|(_, channel)| !channel.sends.is_empty() && !channel.receives.is_empty());
            let (mut keys, wide_area_keys): (Vec<_>, Vec<_>) =
                matched.map(|(key, _)| *key).partition(|key| self.sites[key.0 as usize] == self.sites[key.1 as usize]);
            let is_wide_area = keys.is_empty() && !wide_area_keys.is_empty();
            if is_wide_area {
                run.max_crossing_depth += 1;
                keys = wide_area_keys;
            } else if keys.is_empty() {
                if can_reduce || reduction.is_none() {
                    break;
                }
                can_reduce = true;
            }
            keys.shuffle(&mut self.random);
            if !is_wide_area {
                keys.truncate(keys.len().div_ceil(2));
            }
            for key @ (source, destination, _) in keys {
                let channel = channels.get_mut(&key).unwrap();
                while !channel.sends.is_empty() && !channel.receives.is_empty() {
                    let ((send_id, data, trailer), (receive_id, memory)) =
                        (channel.sends.pop_front().unwrap(), channel.receives.pop_front().unwrap());
                    if is_wide_area {
                        run.wide_area_bytes += data.get_length();
                        run.wide_area_senders.insert(source);
                    }
                    executors.get_mut(&source).unwrap().handle_sent(send_id, Ok(()));
                    let (receiver, data) = (executors.get_mut(&destination).unwrap(), data.into_bytes());
                    match memory.filter(|memory| memory.get_length() == data.len()) {
                        Some(memory) => {
                            memory.write_range(0, &data);
                            receiver.handle_stored(receive_id, trailer);
                        }
                        None => receiver.handle_received(receive_id, Ok([&data[..], &trailer].concat().into())),
                    }
                }
            }
        }
        for (rank, mut executor) in executors {
            assert!(executor.is_finished(), "seed {}: rank {rank} waits forever", self.seed);
            let decode = |outputs: Vec<Bytes>| {
                let decode_output = |(index, data): (usize, &Bytes)| {
                    let memory = self.destinations.get(&rank).filter(|_| data.is_empty());
                    let stored = memory.map(|memories| memories[index].bytes.lock().unwrap().clone());
                    decode_words(stored.as_deref().unwrap_or(data), self.byte_orders[rank as usize])
                };
                outputs.iter().enumerate().map(decode_output).collect()
            };
            run.outcomes.insert(rank, executor.take_outputs().map(decode));
        }
        run
    }
}

fn create_participants(group: &Group, remote_group: Option<&Group>, piece_length: usize) -> BTreeMap<u32, Participant> {
    let create = |&rank: &u32| {
        (rank, Participant::new(rank, group.clone(), remote_group.cloned()).with_piece_length(piece_length))
    };
    group.get_members().iter().map(create).collect()
}
