//! The lines of `farlink relay --statistics-file`.

use farlink_proto::{DrainState, RelayStatistics};
use serde::{Deserialize, Serialize};

/// A relay's counters and measured memory at one time. Only the fields that the first release lacked have defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The reading of `CLOCK_MONOTONIC`.
    pub monotonic_nanoseconds: u64,
    /// The reading of the wall clock.
    pub unix_nanoseconds: u64,
    /// The process id. Counters restart from zero with each process.
    pub process_id: u32,
    /// The processor time of all threads.
    pub cpu_nanoseconds: u64,
    /// The resident set size.
    pub resident_bytes: u64,
    /// The kernel memory in the queues of the relay's sockets.
    pub socket_bytes: u64,
    /// The total bytes of sealed payloads that the process has sent with `splice`.
    #[serde(default)]
    pub spliced_bytes: u64,
    /// The progress of a drain.
    pub drain_state: DrainState,
    /// The engine's counters and gauges.
    pub statistics: RelayStatistics,
}
