//! Runs a Farlink job as real processes on one machine, over an emulated wide-area link.
//!
//! - [`isolate_process`] confines the calling program so that nothing that it starts outlives it.
//! - [`Network`] is the emulated topology: hosts, their LANs and the links between sites.
//! - [`run_scenario`] starts every relay and rank of a scenario on such a network, injects its faults and checks the
//!   history.
//! - [`verify_run`] checks a run on separate machines in the same way, from the files that it left.
//! - [`run_striped_tcp`] measures what bare TCP reaches on that link.

mod network;
mod priority;
mod privileges;
mod runner;
mod sandbox;
mod striped_tcp;
mod verification;

pub use network::{Backend, Host, LinkSettings, LinkStatistics, Network, NetworkOptions, WAN_SUBNET};
pub use privileges::Restrictions;
pub use runner::{Program, Progress, RunOptions, create_network_options, run_scenario};
pub use sandbox::{Sandbox, isolate_process};
pub use striped_tcp::{CompetingTraffic, StripedTcpOptions, StripedTcpResult, run_striped_tcp};
pub use verification::verify_run;
