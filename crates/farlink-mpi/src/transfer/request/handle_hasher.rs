//! Hashes request handles so that those which were created together share the cache lines of a table.
//!
//! A program with 100,000 requests posts and completes them in order, and an ordinary hash costs each several cache misses.

use std::hash::{BuildHasher, Hasher};

use rustc_hash::FxBuildHasher;

use super::pending::PendingSet;
use crate::abi::Request;

/// This many neighboring keys have consecutive buckets.
const RUN_LENGTH: u64 = 32;
/// The table compares the bits from this one on before it compares keys, so they must differ within a run.
const TAG_SHIFT: u32 = 57;

#[derive(Default)]
pub struct HandleHasher(u64);

impl Hasher for HandleHasher {
    fn write(&mut self, _bytes: &[u8]) {
        unreachable!("a request handle is one usize");
    }

    #[inline]
    fn write_usize(&mut self, handle: usize) {
        let key = PendingSet::get_set().compute_key(Request(handle)) as u64;
        self.0 = FxBuildHasher.hash_one(key / RUN_LENGTH).wrapping_add(key % RUN_LENGTH) ^ key << TAG_SHIFT;
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}
