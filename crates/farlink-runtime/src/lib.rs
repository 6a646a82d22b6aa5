//! A rank's endpoint, on which the Rust API and the MPI interposer are built.
//!
//! An [`Endpoint`] combines two independent paths, each with its own progress thread:
//!
//! - the [`WideAreaEndpoint`] runs a [`farlink_proto::RankEngine`] on sockets to the site's relays;
//! - the local path, in `farlink-local`, reaches the ranks of the same site directly, by shared memory on one host and TCP between hosts.
//!
//! ```no_run
//! use farlink_proto::{Pattern, ReceiveRequest};
//! use farlink_runtime::{Endpoint, JoinOptions};
//!
//! let endpoint = Endpoint::join(JoinOptions::from_environment()?)?;
//! let pattern = Pattern { source: None, context: 0, tag: Some(7) };
//! let buffer = Box::new(Vec::<u8>::new());
//! let mut request = endpoint.post_receive(ReceiveRequest { pattern, group: None, gate: None, buffer });
//! let envelope = endpoint.wait_request(&mut request).result?;
//! println!("{} bytes from rank {}", envelope.length, envelope.source);
//! assert_eq!(endpoint.finalize().error, None);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod activity;
mod collective;
mod completion_queue;
mod encoder;
mod endpoint;
mod post_queue;
mod probe_cache;
mod run_record;
mod signals;
mod source_watch;
mod wide_area;

pub use collective::{CollectiveCall, CollectiveChannel};
pub use completion_queue::CompletionQueue;
pub use endpoint::{ClaimedMessage, Endpoint};
pub use farlink_runtime_core::{
    Completion, JoinOptions, Notifier, Request, StartError, calls, deferral, run_with_blocked_signals,
    spawn_progress_thread,
};
pub use probe_cache::{ProbeResult, ProbeScope};
pub use run_record::{RunRecord, RunStage, get_record_path};
pub use source_watch::SourceWatch;
pub use wide_area::WideAreaEndpoint;
