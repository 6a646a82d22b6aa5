//! The logic of `farlink launch`, without a process, a file or a clock. See `journal/campaigns.md`.
//!
//! Each site has one [`Launcher`], which publishes its whole state as a notice through the relays:
//!
//! 1. It publishes an *offer*: its checkpoints, each with the attempt that wrote it.
//! 2. With an offer of every site, it publishes their digest as its *proposal*.
//! 3. When all proposals are equal, it saves its [`History`] and starts the [`Attempt`], which is a function of the offers.
//! 4. It publishes a *report* of its command's exit. The campaign has finished only if every site reports success.
//!
//! The attempt's label contains the digest, and ranks join only with equal labels. So no loss, delay or crash can put
//! two attempts into one run: at worst a site starts alone, and ends that attempt when it sees the others' notices.

mod history;
mod late_writer;
mod launcher;
mod offer;
mod outcome;
mod peers;
mod selection;
mod status;

pub use history::{Attempt, FORWARDED_LABEL_VARIABLE, History, Observations, REFUSED_LAUNCH_LABEL};
pub use launcher::{
    Action, CommandExit, DEADLINE_SIGNAL_ID, FINAL_KILL_DELAY, Launcher, Listing, OBSERVED_SIGNAL_ID, Settings,
};
pub use outcome::{Outcome, OutcomeKind};
