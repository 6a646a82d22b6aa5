//! The receiving side of a rank: deduplication, matching, storage and receive buffers.

pub(crate) mod arrival;
pub(crate) mod byte_ranges;
pub(crate) mod deferred_cache;
pub(crate) mod early;
mod early_matcher;
pub(crate) mod inbound;
pub(crate) mod matching;
pub(crate) mod receive_budget;
pub(crate) mod receiver;
pub(crate) mod sink;
pub(crate) mod storage;
