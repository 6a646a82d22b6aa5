//! Numbers the records to one peer, and writes each to a packet or to TCP. It performs no I/O.
//!
//! A packet is kept until the peer acknowledges its records, or until they have been repeated on TCP. A record goes to TCP only
//! after all unacknowledged ones, so a receiver that reads nothing else finds no gap.

use std::collections::VecDeque;

use super::packet::{Packet, PacketPool};
use crate::outbox::compute_charge;
use crate::record::{ChannelControl, Control, Need, RecordWriter};

/// The charge of the retained packets above which no record is accepted. It holds the largest window of push credit, so that
/// short sends to a rank that computes need no TCP.
pub(crate) const WINDOW_SIZE: u64 = 4 << 20;

struct RetainedPacket {
    packet: Packet,
    first_index: u64,
    end_index: u64,
    charge: u64,
}

#[derive(Default)]
pub(crate) struct NativeOutput {
    /// Whether the peer has asked for TCP.
    pub is_paused: bool,
    packets: VecDeque<RetainedPacket>,
    /// The number of the last `packets` that the front end has not taken.
    queued_count: usize,
    charge: u64,
    end_index: u64,
    /// The records below it have been acknowledged, or written to TCP.
    delivered_end: u64,
    /// The records below it must be repeated on TCP, unless they are delivered.
    repeat_end: u64,
    /// The index that the peer gives the next record on TCP. It is absent while the peer does not count them.
    tcp_index: Option<u64>,
    /// The first undelivered record at the last `poll_notice`, and the content of the last notice.
    sampled_index: Option<u64>,
    last_notice: Option<(u64, Need)>,
}

impl NativeOutput {
    #[inline]
    pub(crate) fn has_retained_packets(&self) -> bool {
        !self.packets.is_empty()
    }

    #[inline]
    pub(crate) fn has_queued_packets(&self) -> bool {
        self.queued_count > 0
    }

    #[inline]
    pub(crate) fn get_end_index(&self) -> u64 {
        self.end_index
    }

    /// Returns whether `repeat_records` has work.
    #[inline]
    pub(crate) fn has_tcp_output(&self) -> bool {
        self.delivered_end < self.repeat_end
    }

    /// Makes `repeat_records` write every record that is undelivered now.
    pub(crate) fn request_repetition(&mut self) {
        self.repeat_end = self.end_index;
    }

    /// Releases the packets below `end_index`.
    #[inline]
    pub(crate) fn handle_delivery(&mut self, end_index: u64, pool: &mut PacketPool) {
        self.delivered_end = self.delivered_end.max(end_index.min(self.end_index));
        while let Some(retained) = self.packets.pop_front_if(|retained| retained.end_index <= self.delivered_end) {
            self.charge -= retained.charge;
            pool.release_packet(retained.packet);
        }
        self.queued_count = self.queued_count.min(self.packets.len());
    }

    fn repeat_records(&mut self, tcp: &mut impl RecordWriter, pool: &mut PacketPool) -> bool {
        let start = self.delivered_end;
        while self.has_tcp_output() && self.seek_tcp(self.delivered_end, tcp) {
            let RetainedPacket { packet, first_index, end_index, .. } = &self.packets[0];
            let records = packet.iter_records().skip((self.delivered_end - first_index) as usize);
            let written =
                records.take_while(|record| tcp.write_record(record.len(), |bytes| bytes.copy_from_slice(record)));
            let written_end = self.delivered_end + written.count() as u64;
            let is_full = written_end < *end_index;
            self.tcp_index = Some(written_end);
            self.handle_delivery(written_end, pool);
            if is_full {
                break;
            }
        }
        self.delivered_end > start
    }

    /// Returns the first queued packet with its first index. The caller writes its header, and passes a clone to the front end.
    #[inline]
    pub(crate) fn take_packet(&mut self) -> Option<(&mut Packet, u64)> {
        let index = self.packets.len() - self.queued_count;
        let RetainedPacket { packet, first_index, .. } = self.packets.get_mut(index)?;
        self.queued_count -= 1;
        Some((packet, *first_index))
    }

    /// Returns a notice for the peer, if no record has been delivered since the last call and the peer does not know that.
    pub(crate) fn poll_notice(&mut self, get_need: impl FnOnce() -> Need) -> Option<ChannelControl> {
        let first_index = self.has_retained_packets().then_some(self.delivered_end);
        let is_stalled =
            std::mem::replace(&mut self.sampled_index, first_index) == first_index && first_index.is_some();
        let (end_index, need) = (is_stalled && !self.has_tcp_output()).then(|| (self.end_index, get_need()))?;
        (self.last_notice.replace((end_index, need)) != Some((end_index, need)))
            .then_some(ChannelControl::Unacknowledged { end_index, need })
    }

    /// Returns whether the next record on TCP has `index`.
    #[inline]
    fn seek_tcp(&mut self, index: u64, tcp: &mut impl RecordWriter) -> bool {
        if self.tcp_index != Some(index) && tcp.write_control(&Control::Channel(ChannelControl::Seek { index })) {
            self.tcp_index = Some(index);
        }
        self.tcp_index == Some(index)
    }
}

/// Writes numbered records.
pub(crate) struct NumberingWriter<'a, W> {
    pub output: &'a mut NativeOutput,
    pub pool: &'a mut PacketPool,
    pub tcp: &'a mut W,
    /// Whether the pair is connected, and this rank's front end is expected to take packets soon.
    pub has_front_end: bool,
}

impl<W: RecordWriter> NumberingWriter<'_, W> {
    /// Writes the requested repetitions that fit the connection. Returns whether it wrote anything.
    #[inline]
    pub(crate) fn repeat_records(&mut self) -> bool {
        self.output.has_tcp_output() && self.output.repeat_records(self.tcp, self.pool)
    }
}

impl<W: RecordWriter> RecordWriter for NumberingWriter<'_, W> {
    #[inline]
    fn get_fragment_length(&self) -> usize {
        self.tcp.get_fragment_length()
    }

    #[inline]
    fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        let Self { output, pool, tcp, has_front_end } = self;
        let index = output.end_index;
        if output.is_paused || !*has_front_end {
            output.request_repetition();
            output.repeat_records(*tcp, pool);
            if output.has_tcp_output() || !output.seek_tcp(index, *tcp) || !tcp.write_record(length, fill) {
                return false;
            }
            (output.end_index, output.delivered_end, output.tcp_index) = (index + 1, index + 1, Some(index + 1));
            return true;
        }
        // The first `Seek` tells the peer that it has all records without an index.
        if output.charge >= WINDOW_SIZE || (output.tcp_index.is_none() && !output.seek_tcp(index, *tcp)) {
            return false;
        }
        if !output.has_queued_packets() || output.packets.back().is_none_or(|last| !last.packet.has_room(length)) {
            let packet = pool.allocate_packet(length);
            output.packets.push_back(RetainedPacket { packet, first_index: index, end_index: index, charge: 0 });
            output.queued_count += 1;
        }
        let (last, charge) = (output.packets.back_mut().expect("a packet has room"), compute_charge(length as u64));
        fill(last.packet.append_record(length));
        (last.end_index, last.charge) = (index + 1, last.charge + charge);
        (output.end_index, output.charge) = (index + 1, output.charge + charge);
        true
    }
}
