//! Context ids, which separate the traffic of different communicators.

use std::sync::atomic::{AtomicU64, Ordering};

use sha2::{Digest, Sha256};

/// The context id of the world communicator.
pub const WORLD_CONTEXT: u64 = 0;

const COLLECTIVE_BIT: u64 = 1 << 63;
const RANK_BITS: u32 = 24;
const COUNTER_BITS: u32 = 36;

/// Returns the context id of a communicator's collective traffic, which no point-to-point receive can match.
pub const fn get_collective_context(context: u64) -> u64 {
    context | COLLECTIVE_BIT
}

/// Returns the id of the communicator from which `context` is derived. After the first epoch, it is another number.
pub const fn find_communicator_context(context: u64) -> u64 {
    context % (1 << (RANK_BITS + COUNTER_BITS))
}

/// Returns the context that continues the collective context `context` once `epoch` ranges of tags are used up.
///
/// The multiplier is odd, so no two epochs have one context. An id has no spare bits for the epoch, so the result
/// equals a given context of another communicator with a probability of about 2^-60.
pub(crate) const fn derive_epoch_context(context: u64, epoch: u64) -> u64 {
    context ^ (epoch.wrapping_mul(0x9e37_79b9_7f4a_7c15) % (1 << (RANK_BITS + COUNTER_BITS)))
}

/// Returns a context id that every rank computes from the id `parent` and `words`, without communication. It equals a
/// given other id with a probability of 2^-60.
pub fn derive_context(parent: u64, words: impl IntoIterator<Item = u32>) -> u64 {
    let bytes = Vec::from_iter(parent.to_le_bytes().into_iter().chain(words.into_iter().flat_map(u32::to_le_bytes)));
    let digest = *Sha256::digest(bytes).first_chunk().expect("a digest has 32 bytes");
    u64::from_le_bytes(digest) % (1 << (RANK_BITS + COUNTER_BITS))
}

/// Issues context ids that are unique in the job, without communication: an id is a world rank and a counter.
///
/// One member of a new communicator allocates the id and sends it to the others. Ids are never reused, so a late
/// message cannot reach a later communicator. Bits 60 to 62 are zero, so a front end may use them to derive
/// further contexts.
#[derive(Debug)]
pub struct ContextAllocator {
    next_context: AtomicU64,
}

impl ContextAllocator {
    /// Creates the allocator of `world_rank`. A process must have only one.
    ///
    /// # Panics
    ///
    /// Panics if `world_rank` is 2^24 or more.
    pub fn new(world_rank: u32) -> Self {
        let first_context = u64::from(world_rank) << COUNTER_BITS | 1;
        assert!(world_rank < 1 << RANK_BITS, "world_rank {world_rank} does not fit in a context id");
        Self { next_context: AtomicU64::new(first_context) }
    }

    /// Returns a new context id. The 2^36 ids of a rank last a week at 100,000 allocations a second.
    pub fn allocate_context(&self) -> u64 {
        let context = self.next_context.fetch_add(1, Ordering::Relaxed);
        assert!(!context.is_multiple_of(1 << COUNTER_BITS), "this rank has allocated all of its context ids");
        context
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn contexts_are_distinct_across_ranks_and_traffic_classes() {
        let mut contexts = HashSet::from([WORLD_CONTEXT, get_collective_context(WORLD_CONTEXT)]);
        for world_rank in [0, 1, 2, (1 << 24) - 1] {
            let allocator = ContextAllocator::new(world_rank);
            for _ in 0..100 {
                let context = allocator.allocate_context();
                assert!(contexts.insert(context) && contexts.insert(get_collective_context(context)));
            }
        }
    }
}
