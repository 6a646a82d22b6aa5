//! Operations in progress: sends, receives, collectives, their requests, and the loop that waits for them.

pub mod collective;
pub mod point_to_point;
pub mod progress;
pub mod request;
