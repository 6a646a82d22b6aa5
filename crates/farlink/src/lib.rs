//! Message passing for one parallel job across clusters joined by a wide-area link.
//!
//! Each process of a job is a *rank*. Start the ranks with `farlink exec`, or a whole job on one machine with
//! `farlink run`. Messages inside a site use shared memory or direct TCP; messages between sites pass through relays.
//!
//! ```no_run
#![doc = include_str!("../examples/ring.rs")]
//! ```
//!
//! # Guarantees
//!
//! - A message that was sent arrives exactly once and bit-exact while both ranks live, despite relay failures and
//!   link cuts that heal within the job's `failure_timeout`.
//! - Messages between two ranks with the same communicator and tag arrive in send order.
//! - After a rank's death or a longer cut, every operation that depends on it returns [`Error::Failed`].
//! - Messages inside a site are unaffected by wide-area failures.
//!
//! # Where to look
//!
//! | Task | Items |
//! | --- | --- |
//! | Join and leave a job | [`Session`] |
//! | Send, receive and probe; collectives; duplicate and split | [`Communicator`] |
//! | Non-blocking operations on owned buffers | [`Request`], [`RequestSet`] |
//! | Non-blocking operations on borrowed buffers | [`open_scope`] |
//! | Structs in messages | [`Element`] |
//! | Reductions | [`Operation`] |

extern crate self as farlink;

mod assembler;
mod collective;
mod communicator;
mod element;
mod error;
mod operation;
mod point_to_point;
mod request;
#[allow(unsafe_code)]
mod scope;
mod session;
#[allow(unsafe_code)]
mod slice_memory;
mod tracking;
mod unwind;

pub use communicator::Communicator;
pub use element::Element;
pub use error::{Error, Result};
pub use farlink_codec::{Layout, LayoutError};
pub use farlink_config::{Job, RunLabel, RunName, Secret};
pub use farlink_derive::Element;
pub use farlink_proto::{Cause, RankStatistics};
pub use farlink_runtime::{JoinOptions, StartError};
pub use operation::{Max, Min, Operation, Product, Sum};
pub use point_to_point::{Source, Status, Tag};
pub use request::{Completion, Request, RequestSet};
pub use scope::{Scope, open_scope};
pub use session::Session;
