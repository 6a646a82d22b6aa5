//! Further runs on the relays of a scenario.

use std::time::Duration;

use farlink_config::{NamedRun, RunName};
use serde::{Deserialize, Serialize};

/// A named run beside the scenario's own. Each of its ranks sends to one rank of the next site, and then finalizes.
///
/// The faults of relays and links apply to it, and those of ranks and nodes do not.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Neighbor {
    /// The run's name.
    pub name: RunName,
    /// The rank count of each site.
    pub ranks: Vec<u32>,
    /// When its ranks start, from the launch.
    #[serde(default, with = "humantime_serde")]
    pub start: Duration,
    /// The messages that each rank sends.
    pub messages: u32,
    /// The bytes of each message.
    #[serde(with = "farlink_config::size")]
    pub length: u64,
    /// The most incomplete sends of a rank.
    pub window: u32,
    /// What happens to its ranks at the last site, once one of them has received half of its messages.
    pub fault: Option<NeighborFault>,
}

/// A fault of a [`Neighbor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NeighborFault {
    /// They end without a report.
    Kill,
    /// They stop for good, and their connections stay open.
    Pause,
    /// They revoke the run.
    Revoke,
}

impl Neighbor {
    /// Returns the name and the rank counts.
    pub fn get_named_run(&self) -> NamedRun {
        NamedRun { name: self.name.clone(), rank_counts: self.ranks.clone() }
    }
}
