//! Error handlers, and the end of a site after an abort or a declared failure.

pub mod abort;
pub mod call_activity;
mod collective_log;
mod deadlock;
pub mod error_handler;
pub mod launcher;
pub mod native_creation;
mod stream_flush;
