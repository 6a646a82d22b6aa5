//! Farlink's wire format and its two sans-IO engines.
//!
//! [`RankEngine`] owns reliability: sequence numbers, checksums, acknowledgments, resends, matching and failure
//! declared failures. [`RelayEngine`] forwards, paces and reports, and holds nothing that the ranks cannot restore. Both
//! implement [`Engine`], through which the socket driver and the simulator run them.

mod connection;
mod contacts;
mod defect;
mod engine;
mod forwarder;
mod liveness;
mod load;
mod matcher;
mod overload;
mod rank;
mod rank_set;
mod rank_times;
mod relay;
mod run_clock;
mod run_log;
mod segment_limit;
mod sequence_map;
mod sorted_ranges;
mod summary;
mod time;
mod totals;
mod transport_sample;
mod unreceived;
pub mod waits;
mod wire;

pub use contacts::{ContactTable, Contacts};
#[cfg(feature = "seeded-defects")]
pub use defect::{Defect, set_defect};
pub use engine::{Action, CloseReason, ConnectionId, Engine, Lane, Network};
pub use forwarder::{Demultiplexer, ForwarderEngine};
pub use matcher::{Envelope, Matcher, Pattern};
pub use overload::OverloadAllowance;
pub use rank::api::*;
pub use rank::membership::stall_watchdog::compute_stall_timeout;
pub use rank::{
    CopyCharge, CopyReservation, EncodingJob, MessageBudgets, OutstandingSend, PayloadCharge, RankEngine,
    ReceiveBudget, ReceiveCredit, SendCredit, SendHeader, ShortSend, Task,
};
pub use rank_set::RankSet;
pub use relay::RelayEngine;
pub use relay::api::*;
pub use relay::campaigns::NoticeTable;
pub use relay::run::launches::{LAUNCH_LIFETIME, LAUNCH_REPORT_INTERVAL};
pub use relay::run::startup::{Startup, compute_initialization_report_interval, find_long_report_delay};
pub use run_log::{Cause, Failure, RunLog, SignalRequest, convert_abort_code, find_abort_code};
pub use segment_limit::{SMALL_SEGMENT_SIZE, SegmentLimiter, is_small_segment_size};
pub use sequence_map::SequenceMap;
pub use time::Time;
pub use totals::RunTotals;
pub use transport_sample::{CongestionControl, TcpSample, TransportSample};
pub use unreceived::{MAX_UNRECEIVED_LENGTH, UnreceivedMessages, create_cancellation, find_cancelled_sequence};
pub use wire::campaign::{CampaignRequest, CampaignView, Notice};
pub use wire::launch::{Launch, LaunchStatus};
pub use wire::routed::Selector;
pub use wire::{
    BIG_PACKET_LENGTH, Ciphertext, Frame, FrameDecoder, HEADER_LENGTH, Hop, INITIAL_SEQUENCE, MAX_PAYLOAD_LENGTH,
    MIN_SEALED_LENGTH, PooledBuffer, WireError, decode_operator_response, describe_frame, encode_operator_request,
};
