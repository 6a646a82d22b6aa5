//! The first frame in each direction of a connection: the dialer's [`Hello`], and the relay's answer or refusal.

use std::time::Duration;

use farlink_codec::ByteOrder;
use farlink_config::{Job, NamedRun};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{ConnectError, Frame, Lane, Launch, OperatorRequest, Refusal, RelayStatus};

/// Every version keeps the frame header, the first field of `Hello` and the first variant of `Refusal`.
pub(crate) const PROTOCOL_VERSION: u32 = 8;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub version: u32,
    pub job_digest: u64,
    /// The relay that the dialer expects at this address.
    pub relay: usize,
    pub client: Client,
    /// `job_digest` is that of the relay's job with this name and these rank counts.
    #[serde(with = "super::suffix")]
    pub run: Option<NamedRun>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Client {
    Rank {
        identity: RankIdentity,
        launch: Launch,
        lane: Lane,
    },
    Relay {
        relay: usize,
        identity: RelayIdentity,
        lane: Lane,
        stream_id: u64,
    },
    Operator(OperatorRequest),
    /// Another relay of the same site.
    Sibling {
        relay: usize,
        identity: RelayIdentity,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RankIdentity {
    pub rank: u32,
    pub incarnation: u64,
    pub submission: u64,
    /// The run that the process has joined.
    pub run_id: Option<u64>,
    pub supervisor: Option<u64>,
    pub byte_order: ByteOrder,
}

/// A relay's process, and what decides between two with one name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RelayIdentity {
    /// A rank reads only this field.
    pub incarnation: u64,
    pub uptime_milliseconds: u64,
    /// Whether it has ranks, and does not drain.
    pub is_serving: bool,
    pub has_ranks: bool,
    /// Whether the host name in its `lan_address` has moved to another machine.
    pub has_lost_name: bool,
}

impl RelayIdentity {
    pub fn get_uptime(&self) -> Duration {
        Duration::from_millis(self.uptime_milliseconds)
    }
}

pub(crate) fn encode_hello(job_digest: u64, run: Option<NamedRun>, relay: usize, client: Client) -> Frame {
    Frame::encode_message(false, &Hello { version: PROTOCOL_VERSION, job_digest, relay, client, run })
}

/// The answer to a rank or a relay is a [`RelayIdentity`], and the answer to an operator is the status.
pub(crate) fn encode_answer<T: Serialize>(answer: Result<T, &Refusal>) -> Frame {
    Frame::encode_message(false, &answer)
}

pub(crate) fn decode_answer<T: DeserializeOwned>(frame: &Frame) -> Result<T, ConnectError> {
    frame.decode_message::<Result<T, Refusal>>()?.map_err(ConnectError::Refused)
}

/// Returns the only frame that an operator sends on a new connection to either address of `relay`.
pub fn encode_operator_request(job: &Job, relay: usize, request: OperatorRequest) -> Frame {
    encode_hello(job.compute_digest(), job.get_named_run(), relay, Client::Operator(request))
}

/// Decodes the relay's answer to an operator request.
pub fn decode_operator_response(frame: &Frame) -> Result<RelayStatus, ConnectError> {
    decode_answer(frame)
}
