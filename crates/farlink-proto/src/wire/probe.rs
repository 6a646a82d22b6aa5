//! The three messages of a liveness probe. The dialer sends the first and the last.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::liveness::Direction;
use crate::wire::handshake::RelayIdentity;
use crate::wire::hop::{ContactAges, encode_hop_message};
use crate::wire::routed::RunKey;
use crate::{Frame, RankSet, RunLog, Time};

/// Fills a jumbo packet.
static PADDING: [u8; 9216] = [0; 9216];

/// The incarnation of a message's receiver, and a lower bound of its time.
pub(crate) type ReceiverTime = Option<(u64, Time)>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ProbeMessage {
    /// It may be a replay, so its receiver only answers it.
    Request {
        version: u32,
        job_digest: u64,
        source: usize,
        destination: usize,
        time: Time,
        receiver_time: ReceiverTime,
        /// Makes this message, or the answer, fill a packet. The direction is the dialer's.
        full_size: Option<Direction>,
    },
    Answer {
        echo_time: Time,
        time: Time,
        receiver_time: ReceiverTime,
        identity: RelayIdentity,
        report: ProbeReport,
    },
    Confirmation {
        echo_time: Time,
        identity: RelayIdentity,
        report: ProbeReport,
    },
    /// The only message of a test of a segment size, on either network. The relay returns it with as much padding.
    Echo,
}

/// Returns the frame of `message` with `padding_length` bytes of payload, or at most those of a jumbo packet.
pub(crate) fn encode_padded_message(message: &ProbeMessage, padding_length: usize) -> Frame {
    Frame { payload: Bytes::from_static(&PADDING[..padding_length.min(PADDING.len())]), ..encode_hop_message(message) }
}

impl ProbeMessage {
    pub fn get_receiver_time(&self) -> ReceiverTime {
        match self {
            Self::Request { receiver_time, .. } | Self::Answer { receiver_time, .. } => *receiver_time,
            Self::Confirmation { .. } | Self::Echo => None,
        }
    }
}

/// The part of a site's reports that a declared failure needs. It fits a short packet, and omits what does not.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct ProbeReport {
    /// The time since the newest answered full-size probe of any relay, indexed by the sender's `Direction`.
    pub full_size_ages: [Option<Duration>; 2],
    pub unnamed: SlotProbe,
    #[serde(with = "super::suffix")]
    pub named: Vec<(RunKey, SlotProbe)>,
}

/// The part of a [`ProbeReport`] on the runs with one key.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SlotProbe {
    /// The time since the oldest of the site's reports was made.
    pub age: Duration,
    pub contact: ContactAges,
    /// Each run id, with the run time of that report, heard ranks of the sender's site and facts of the run.
    pub runs: Vec<(Option<u64>, Option<Duration>, RankSet, RunLog)>,
}
