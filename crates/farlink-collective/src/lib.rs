//! Groups, context ids and collective operations, without I/O.
//!
//! A collective call has two stages:
//!
//! 1. A [`Participant`] turns the call's arguments into a [`Schedule`]: this rank's part of a dataflow graph of
//!    sends, receives, reductions and copies.
//! 2. An [`Executor`] runs the schedule. Its driver posts the [`Action`]s that it emits and reports their completion.
//!
//! The algorithms are hierarchical. Data is combined inside a site, crosses each wide-area link once, and is
//! distributed inside the destination site, so no result depends on two consecutive crossings, unless the sites could
//! compute it differently. Large data is cut into pieces, which follow each other through these stages and cross
//! through different leaders. Inputs and outputs may stay in the caller's [`Memory`]. The order of a reduction
//! depends only on the group, and it runs in the default floating-point environment.
//!
//! Values inside a schedule are little-endian. The executor converts inputs, outputs and reduction operands with
//! their [`Layout`](farlink_codec::Layout), so a driver sends every message as untyped bytes.
//!
//! A failure is a value too: it flows along the same edges as the data, so every rank that depends on it is told.

mod algorithms;
mod call_sequence;
mod context;
mod data;
mod executor;
mod float_environment;
mod group;
mod portable_float;
mod schedule;
mod trailer;

pub use algorithms::{Participant, Reduction, Root};
pub use call_sequence::CallSequence;
pub use context::{ContextAllocator, WORLD_CONTEXT, derive_context, find_communicator_context, get_collective_context};
pub use data::{Data, MIN_BORROWED_LENGTH, Memory};
pub use executor::{Action, CollectiveError, Executor, Reducer, StepId};
pub use farlink_codec::request_huge_pages;
pub use group::Group;
pub use portable_float::PortableFloat;
pub use schedule::{Block, Payload, Schedule};
pub use trailer::Trailer;
