//! The start and the end of a rank.

pub mod background_finalize;
pub mod environment;
mod process;
pub mod session;
mod site_paths;
mod submission;
