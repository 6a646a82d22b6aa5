//! Frames as text, for traces.

use std::fmt::Debug;

use serde::de::DeserializeOwned;

use super::hop::{PeerMessage, RankMessage, RelayMessage};
use super::routed::{Body, Route};
use crate::Frame;
use crate::forwarder::{ChannelMessage, decode_channel_message};

/// The kinds of process at the two ends of a connection, which determine the type of its frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Hop {
    RankToRelay,
    RelayToRank,
    RelayToRelay,
}

/// Returns the decoded contents of a frame that follows the handshake, or the reason why it cannot be decoded.
pub fn describe_frame(frame: &Frame, hop: Hop) -> String {
    fn describe_message<T: DeserializeOwned + Debug>(frame: &Frame) -> String {
        frame.decode_message::<T>().map_or_else(|error| error.to_string(), |message| format!("{message:?}"))
    }
    match hop {
        _ if decode_channel_message(frame).is_some() => describe_message::<ChannelMessage>(frame),
        _ if frame.is_routed => describe_message::<(Route, Body)>(frame),
        Hop::RankToRelay => describe_message::<RankMessage>(frame),
        Hop::RelayToRank => describe_message::<RelayMessage>(frame),
        Hop::RelayToRelay => describe_message::<PeerMessage>(frame),
    }
}
