//! Error and signal handlers, and the end of a site after an abort or a declared failure.

pub mod abort;
pub mod call_activity;
pub mod checkpoint_deadline;
mod collective_log;
mod deadlock;
pub mod error_handler;
pub mod launcher;
pub mod native_creation;
pub mod signal_handlers;
mod stream_flush;
pub mod transfer_time;
mod wait_timer;
