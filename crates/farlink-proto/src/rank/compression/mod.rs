//! Compression in the rank engine: which earlier data predicts a chunk, and when the chunk is encoded.
//!
//! A compressible message is cut into chunks on a fixed grid. Both ends keep each chunk as a *block*, together with the
//! previous steps of the same values. A chunk that a block predicts *consumes* that block: it inherits the newer steps,
//! and the oldest is freed. So in a steady state nothing is copied, allocated or released.
//!
//! The sender refers only to blocks that an acknowledgment has confirmed, and encodes each range at most once. A resend is raw
//! and depends on nothing.

mod block;
mod history;
mod job;
mod pipeline;
mod received;
pub(crate) mod receiver_load;
mod schedule;
mod search;
mod step_pool;

pub(crate) use self::block::{BlockPool, StepParts, Steps};
pub(crate) use self::history::History;
pub use self::job::EncodingJob;
pub(crate) use self::pipeline::{EncodedChunk, Pipeline};
pub(crate) use self::received::{ReceivedHistory, UNDECODABLE};
pub(crate) use self::schedule::{EncoderSchedule, FramePolicy, find_job, finish_job, take_job};
pub(crate) use self::step_pool::StepPool;
