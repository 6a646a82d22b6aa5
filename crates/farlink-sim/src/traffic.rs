//! Counts the bytes that the engines write, by network and purpose.

use farlink_proto::{Frame, Lane};
use farlink_scenario::PACKET_OVERHEAD_BYTES;

use crate::recorder::Recorder;
use crate::socket::SocketKind;

/// Indexed by whether the connection is on the wide area.
#[derive(Default)]
pub struct Traffic([Counts; 2]);

#[derive(Default)]
struct Counts {
    /// Heartbeats, statuses and reports, with the declared failures in them. Each counts as a packet of its own.
    heartbeat_bytes: u64,
    /// Frames between ranks on the control lane: join, envelopes, acknowledgments and small messages.
    control_bytes: u64,
    bulk_bytes: u64,
    /// The part of `bulk_bytes` on QUIC connections.
    udp_bytes: u64,
}

impl Traffic {
    pub fn add_frame(&mut self, is_wide_area: bool, kind: SocketKind, frame: &Frame) {
        let (counts, length) = (&mut self.0[usize::from(is_wide_area)], frame.get_length() as u64);
        counts.udp_bytes += u64::from(kind.uses_udp) * length;
        match (kind.lane, frame.is_routed()) {
            (Lane::Control, false) => counts.heartbeat_bytes += length + u64::from(PACKET_OVERHEAD_BYTES),
            (Lane::Control, true) => counts.control_bytes += length,
            (Lane::Bulk, _) => counts.bulk_bytes += length,
        }
    }

    pub fn add_counters(&self, recorder: &mut Recorder) {
        recorder.add_count("traffic.wan_udp_bytes", self.0[1].udp_bytes);
        for (network, counts) in ["lan", "wan"].into_iter().zip(&self.0) {
            recorder.add_count(&format!("traffic.{network}_heartbeat_bytes"), counts.heartbeat_bytes);
            recorder.add_count(&format!("traffic.{network}_control_bytes"), counts.control_bytes);
            recorder.add_count(&format!("traffic.{network}_bulk_bytes"), counts.bulk_bytes);
        }
    }
}
