//! What a rank and the coordinator send each other: length-prefixed `postcard` values.
//!
//! A rank sends its world rank and receives an [`Assignment`]. It then sends [`Update`]s, and receives one [`Command`]
//! for each [`Update::Waiting`]. [`Command::Stop`] may arrive at any time.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use std::time::Duration;

use farlink_scenario::workload::{Message, Workload};
use farlink_scenario::{Event, LatencySample, ProcessMemory, ResendSample};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The environment variable that holds the path of the coordinator's socket.
pub(crate) const SOCKET_VARIABLE: &str = "FARLINK_COORDINATOR";

/// A rank's part of the plan.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub workload: Workload,
    pub seed: u64,
    pub monotonic_launch: Duration,
    pub compute_time: Duration,
    /// The messages that the rank sends or receives, in plan order.
    pub messages: Vec<Message>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Run the exchange `index` from the time `start`.
    RunExchange { index: u32, start: Duration },
    /// Verify the last exchange's payloads, and generate those of `next_index`.
    Verify { next_index: Option<u32> },
    /// Finalize and exit.
    Finalize,
    /// Send the log, whatever is still pending, and exit.
    Stop,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    /// The rank has finished all commands so far.
    Waiting,
    /// `success_count` bulk sends and receives of the exchange `index`, which began at `start`, succeeded, the last one
    /// at `end`.
    BulkFinished {
        index: u32,
        success_count: u64,
        start: Duration,
        end: Duration,
    },
    Log(Log),
    /// The value in the job file of a standalone rank. It need not be the scenario's.
    JoinTimeout(Duration),
    /// The `seed` and the `[workload]` of a standalone rank's scenario, as JSON.
    Workload(String),
}

/// What a rank recorded since its previous `Log`.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Log {
    pub events: Vec<Event>,
    pub control_latencies: Vec<LatencySample>,
    /// How long after its scheduled time each control message was posted.
    pub send_lateness: Vec<Duration>,
    /// Each sample holds the bytes that this rank resent since its previous sample.
    pub resend_increments: Vec<ResendSample>,
    pub peak_memory: ProcessMemory,
    /// The rank's counters since its start, or nothing if they were not read.
    pub counters: BTreeMap<String, u64>,
}

pub(crate) fn write_value(mut stream: impl Write, value: &impl Serialize) -> io::Result<()> {
    let mut bytes = postcard::to_extend(value, vec![0; 4]).map_err(io::Error::other)?;
    let length = u32::try_from(bytes.len() - 4).map_err(io::Error::other)?;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    stream.write_all(&bytes)
}

pub(crate) fn read_value<T: DeserializeOwned>(mut stream: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    stream.read_exact(&mut length)?;
    let mut bytes = Vec::new();
    let length = u32::from_le_bytes(length);
    if stream.take(length.into()).read_to_end(&mut bytes)? < length as usize {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use farlink_scenario::FailureCause;

    use super::*;

    /// History files store the index of a variant. The indexes up to 5 are those of the first three releases.
    #[test]
    fn stored_failure_causes_keep_their_meaning() {
        let cases: [(&[u8], _); 7] = [
            (&[0, 7], FailureCause::Rank(7)),
            (&[1, 0, 1], FailureCause::Link(0, 1)),
            (&[2], FailureCause::Revoked),
            (&[3, 7], FailureCause::Finalized(7)),
            (&[4], FailureCause::JoinTimeout),
            (&[5], FailureCause::Other),
            (&[6], FailureCause::Deadlock),
        ];
        for (payload, expected) in cases {
            let record = [&(payload.len() as u32).to_le_bytes(), payload].concat();
            assert_eq!(read_value::<FailureCause>(&record[..]).unwrap(), expected);
        }
    }
}
