//! The sending side of a rank: queues, frames, windows and resends.

pub(crate) mod batching;
pub(crate) mod control_window;
pub(crate) mod in_flight;
pub(crate) mod inline_budget;
pub(crate) mod outbound;
pub(crate) mod resend_timeout;
pub(crate) mod send_window;
pub(crate) mod short;
pub(crate) mod transmitter;
