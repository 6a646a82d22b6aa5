//! A relay's state of runs and their ranks. The `link` to each site is independent of runs.

pub(crate) mod launch_reports;
pub(crate) mod launches;
pub(crate) mod membership;
pub(crate) mod ranks;
pub(crate) mod refusals;
pub(crate) mod runs;
pub(crate) mod sharing;
pub(crate) mod site_end;
pub(crate) mod slot;
mod slot_reports;
pub(crate) mod slot_table;
#[cfg(test)]
mod slot_tests;
pub(crate) mod startup;
#[cfg(test)]
mod startup_tests;
mod status_budget;
#[cfg(test)]
mod status_tests;
pub(crate) mod views;
pub(crate) mod waits;
