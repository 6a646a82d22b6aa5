//! Runs the production collective schedules on a rank engine.
//!
//! Messages between sites enter the history like any other, so the checker covers them. Messages inside a site pass
//! through a table that stands for the local path. A result that is wrong is a panic, and so a violation.

use std::hash::BuildHasher;
use std::time::Duration;

use bytes::Bytes;
use farlink_codec::{ByteOrder, Layout};
use farlink_collective::{
    Action, Block, CollectiveError, Data, Executor, Group, Participant, Payload, Reduction, Root, StepId,
};
use farlink_config::Job;
use rustc_hash::FxHashMap;

use crate::payload::scramble_bits;

/// The context of collective messages, which no generated message uses.
pub const COLLECTIVE_CONTEXT: u64 = u64::MAX;
/// Short, so that large calls cross the link through several leaders.
const PIECE_LENGTH: usize = 4 << 10;

/// The undelivered site-local messages, by run id, source, destination and tag.
pub type LocalMessages = FxHashMap<(u64, u32, u32, u32), Bytes>;

/// The arguments of a call on all ranks. `index` counts the calls, and selects the operation and its root.
#[derive(Clone, Copy)]
pub struct CollectiveCall {
    pub index: u32,
    pub value_count: u64,
    pub offset: Duration,
}

/// One rank's part of a call.
pub struct Collective {
    pub executor: Executor<String>,
    /// The source and the tag of each site-local receive that waits.
    pub local_receives: Vec<(StepId, u32, u32)>,
    byte_order: ByteOrder,
    expected: Vec<Bytes>,
}

impl Collective {
    pub fn new(job: &Job, rank: u32, byte_order: ByteOrder, call: CollectiveCall) -> Self {
        let ranks = 0..job.get_world_size();
        let group = Group::new(ranks.clone().collect(), |member| job.find_site_of_rank(member));
        let participant = Participant::new(rank, group, None).with_piece_length(PIECE_LENGTH);
        let layout = Layout::primitive(8);
        let compute_value =
            |source: u32, index: u64| scramble_bits(u64::from(call.index) << 48 | u64::from(source) << 32 | index);
        let encode_values = |compute: &dyn Fn(u64) -> u64| -> Bytes {
            (0..call.value_count).flat_map(|index| encode_value(compute(index), byte_order)).collect()
        };
        let create_data = |source| encode_values(&|index| compute_value(source, index));
        let payload = Payload { data: Data::Owned(create_data(rank)), layout: layout.clone() };
        let block: Block = payload.get_block();
        let root = call.index % ranks.end;
        let (schedule, expected) = match call.index % 3 {
            0 => {
                let reduction = Reduction {
                    layout,
                    element_size: 8,
                    is_commutative: true,
                    is_deferred: false,
                    is_portable: true,
                    is_in_place: false,
                };
                let sum = |index| ranks.clone().map(|source| compute_value(source, index)).fold(0, u64::wrapping_add);
                (participant.plan_all_reduce(payload.data, &reduction), vec![encode_values(&sum)])
            }
            1 => (participant.plan_all_gather(payload, vec![block; ranks.len()]), ranks.map(create_data).collect()),
            _ => (
                participant.plan_broadcast(Root::Peer(root as usize), (rank == root).then_some(payload), block),
                Vec::from_iter((rank != root).then(|| create_data(root))),
            ),
        };
        Self {
            executor: Executor::new(schedule, call.index, byte_order),
            local_receives: Vec::new(),
            byte_order,
            expected,
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        let byte_order = self.byte_order;
        // Encoding is its own inverse on a little-endian reading.
        let decode_value = |bytes| u64::from_le_bytes(encode_value(u64::from_le_bytes(bytes), byte_order));
        self.executor.poll_action(Some(&mut |left: &[u8], right: &mut [u8]| {
            for (left, right) in left.as_chunks().0.iter().zip(right.as_chunks_mut().0) {
                *right = encode_value(decode_value(*left).wrapping_add(decode_value(*right)), byte_order);
            }
        }))
    }

    /// Verifies the outputs of a finished call, and returns the name of the counter for its outcome.
    pub fn verify_outputs(mut self) -> &'static str {
        match self.executor.take_outputs() {
            Ok(outputs) => {
                assert!(outputs == self.expected, "a collective call has wrong outputs");
                "collective.verified_calls"
            }
            Err(CollectiveError::Transport(_)) => "collective.failed_calls",
            Err(CollectiveError::Member { .. }) => "collective.failure_notices",
            Err(error) => panic!("{error}"),
        }
    }
}

fn encode_value(value: u64, byte_order: ByteOrder) -> [u8; 8] {
    if byte_order == ByteOrder::Big { value.to_be_bytes() } else { value.to_le_bytes() }
}

pub fn compute_digest(data: &[u8]) -> u64 {
    rustc_hash::FxBuildHasher.hash_one(data)
}
