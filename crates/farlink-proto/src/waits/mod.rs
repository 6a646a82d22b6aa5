//! Who waits for whom. See `journal/waits.md`.
//!
//! A front end samples its rank about once a second, and the rank sends an [`ActivityReport`] to its relays. A relay
//! reduces its ranks' reports to one [`SiteWaits`], which other relays get on demand. Each is a complete statement, and
//! merging is idempotent, so neither a restart nor a rank with several relays needs special care.
//!
//! Times are milliseconds of the run time (`crate::run_clock`), which all processes of a run share.

mod deadlock;
mod report;
mod site;

pub use deadlock::{BlockedRanks, DEADLOCK_DURATION, Deadlock};
pub(crate) use report::{ActivityReport, PassiveInterval};
pub use report::{
    ActivitySample, CallTotal, MAX_LISTED_MESSAGE_COUNT, MAX_NAME_LENGTH, MessageDescription, MessageQueues,
    NativeCollective, Wait,
};
pub(crate) use site::select_waits;
pub use site::{FunctionTotal, LinkTimes, RankWait, SiteWaits};
