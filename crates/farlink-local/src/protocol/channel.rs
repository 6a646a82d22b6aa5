//! The part of the protocol that exchanges packets and direct messages with the front end of the [native channel](crate::native).
//!
//! The receiver of a direct message starts its native receive, and then requests the payload. The sender alone decides the
//! outcome: it sends the payload natively, or else in fragments, and then completes the native receive with an empty message.
//! So no native operation is cancelled, and none accesses a buffer after its request has completed.

use std::io;

use farlink_proto::{Envelope, Pattern, SendRequest};

use super::direct_transfer::PairTransfers;
use super::fallback::{Fallback, PairTimer};
use super::library_traffic::TrafficSample;
use super::pairing::{Pairing, PairingStage};
use super::{Peer, Protocol};
use crate::inbox::MessageKey;
use crate::native::input::NativeInput;
use crate::native::output::{NativeOutput, NumberingWriter};
use crate::native::packet::{PacketPool, decode_packet, iter_records};
use crate::native::window::PacketWindow;
use crate::native::{
    DIRECT_TAG_COUNT, DirectTransfer, MIN_DIRECT_LENGTH, NativeEvent, NativeOperation, PathByteCounts,
};
use crate::outbox::Outbox;
use crate::record::{Control, Record, RecordWriter, decode_record};

/// The first index of the empty packet that asks for a `Resume`.
const RESUME_REQUEST_INDEX: u64 = u64::MAX;

/// The numbered records of one peer.
#[derive(Default)]
pub(super) struct NativePair {
    pub output: NativeOutput,
    pub input: NativeInput,
    pub timer: PairTimer,
    pub transfers: PairTransfers,
    window: PacketWindow,
    /// Whether the peer has asked for TCP, and waits for the packet that asks for a `Resume`.
    pub needs_resume_request: bool,
    pub stage: PairingStage,
    /// The value of `count_records` up to which the peer is not invited again.
    pub retry_record_count: u64,
    is_ready: bool,
    /// Whether the peer waits for this rank's first packet.
    needs_packet: bool,
}

impl NativePair {
    #[inline]
    fn has_packet_output(&self) -> bool {
        let has_queued_output = self.output.has_queued_packets() || self.needs_resume_request;
        self.input.needs_acknowledgment() || self.window.needs_report() || (has_queued_output && self.window.has_room())
    }

    pub(super) fn count_records(&self) -> u64 {
        self.output.get_end_index() + self.input.get_next_index()
    }
}

#[derive(Default)]
pub(super) struct NativeChannel {
    pub is_open: bool,
    pub pairing: Pairing,
    pub fallback: Fallback,
    pub traffic_sample: TrafficSample,
    pub pool: PacketPool,
    /// The peers that may have queued packets, or need an acknowledgment.
    pub ready_ranks: Vec<u32>,
    /// Like `ready_ranks`, for the peers that have asked for TCP, and so depend on no exchange.
    pub pausing_ranks: Vec<u32>,
    /// The direct messages that have matched, and those whose payload has been requested, each with its tag.
    pub matched_messages: Vec<MessageKey>,
    pub requested_messages: Vec<(MessageKey, u16)>,
    /// The empty messages for requests that have got fragments.
    pub empty_sends: Vec<DirectTransfer>,
    free_tags: Vec<u16>,
    allocated_tag_count: u16,
    packet_byte_count: u64,
    direct_byte_count: u64,
}

impl NativeChannel {
    #[inline]
    pub(super) fn has_front_end(&self) -> bool {
        self.is_open && !self.fallback.is_front_end_absent
    }

    /// Returns whether another rank may depend on the next exchange.
    #[inline]
    pub(super) fn has_urgent_work(&self) -> bool {
        !(self.ready_ranks.is_empty() && self.matched_messages.is_empty() && self.requested_messages.is_empty())
    }

    /// Calls `write` with the outbox of `peer`, and the writer for its messages.
    #[inline]
    pub(super) fn write_numbered_records<W: RecordWriter>(
        &mut self,
        (rank, peer): (u32, &mut Peer),
        tcp: &mut W,
        write: impl FnOnce(&mut Outbox, &mut NumberingWriter<W>) -> bool,
    ) -> bool {
        let pair = peer.native_pair.get_or_insert_default();
        let has_front_end = self.has_front_end() && pair.stage == PairingStage::Connected;
        let writer = &mut NumberingWriter { output: &mut pair.output, pool: &mut self.pool, tcp, has_front_end };
        let has_written = write(&mut peer.outbox, writer);
        if pair.output.has_queued_packets() {
            if pair.window.has_room() {
                self.mark_ready(rank, pair);
            }
            self.fallback.watch_pair(rank, &mut pair.timer);
        } else if has_written {
            self.pairing.update_candidate(rank, pair);
        }
        has_written
    }

    #[inline]
    fn mark_ready(&mut self, rank: u32, pair: &mut NativePair) {
        if !std::mem::replace(&mut pair.is_ready, true) {
            self.ready_ranks.push(rank);
        }
    }

    fn allocate_tag(&mut self) -> Option<u16> {
        self.free_tags.pop().or_else(|| {
            let tag = Some(self.allocated_tag_count).filter(|tag| *tag < DIRECT_TAG_COUNT)?;
            self.allocated_tag_count += 1;
            Some(tag)
        })
    }
}

impl Protocol {
    pub(crate) fn open_native_channel(&mut self) {
        if std::mem::replace(&mut self.channel.is_open, true) {
            return;
        }
        // A connection may have preceded the contact of its peer.
        for (rank, peer) in &mut self.peers {
            peer.is_on_other_host &= self.contacts.find_host_id(*rank) != self.contacts.find_host_id(self.rank);
        }
    }

    /// All further records use TCP.
    pub(crate) fn close_native_channel(&mut self) {
        self.channel.is_open = false;
        self.replace_front_end();
    }

    pub(crate) fn get_native_byte_counts(&self) -> PathByteCounts {
        let NativeChannel { packet_byte_count, direct_byte_count, .. } = self.channel;
        PathByteCounts {
            native: packet_byte_count + direct_byte_count,
            direct: direct_byte_count,
            ..Default::default()
        }
    }

    #[inline]
    pub(crate) fn expects_tcp_messages(&self) -> bool {
        !self.channel.is_open || self.channel.fallback.is_active() || self.channel.pairing.is_pending()
    }

    /// Returns whether an exchange without an event has an effect.
    #[inline]
    pub(crate) fn has_native_work(&self) -> bool {
        let channel = &self.channel;
        channel.is_open
            && (channel.has_urgent_work()
                || !(channel.empty_sends.is_empty() && channel.pairing.accepted_ranks.is_empty())
                || !channel.pausing_ranks.is_empty()
                || channel.fallback.is_front_end_absent)
    }

    #[inline]
    pub(super) fn is_direct(&self, send: &SendRequest, length: u64) -> bool {
        self.channel.is_open
            && (MIN_DIRECT_LENGTH..=i32::MAX as u64).contains(&length)
            && self.uses_packets(send.destination)
            && send.buffer.can_lend_memory()
    }

    /// Returns whether the pair of `rank` is connected, and the peer has not asked for TCP.
    #[inline]
    fn uses_packets(&self, rank: u32) -> bool {
        let pair = self.peers.get(&rank).and_then(|peer| peer.native_pair.as_ref());
        pair.is_some_and(|pair| pair.stage == PairingStage::Connected && !pair.output.is_paused)
    }

    pub(super) fn is_on_other_host(&self, rank: u32) -> bool {
        self.contacts.find_host_id(rank) != self.contacts.find_host_id(self.rank)
    }

    /// Handles `event`, and appends the direct transfers to `operations`. Then write the output, and call `take_packets`.
    #[inline]
    pub(crate) fn begin_native_exchange(
        &mut self,
        event: Option<NativeEvent>,
        operations: &mut Vec<NativeOperation>,
    ) -> io::Result<()> {
        self.channel.fallback.record_exchange();
        match event {
            Some(NativeEvent::Packet(bytes)) => self.handle_packet(bytes)?,
            Some(NativeEvent::Sent(transfer)) => self.handle_native_send(&transfer),
            Some(NativeEvent::Received(transfer, length)) => {
                self.channel.free_tags.push(transfer.tag);
                self.handle_native_receive(&transfer, length);
            }
            Some(NativeEvent::Pairing(step)) => self.run_pairing_step(step),
            None => {}
        }
        self.take_accepted_ranks(operations);
        self.start_direct_transfers(operations);
        if self.inbox.has_postponed_messages() && self.has_blocking_send() {
            // The sender may be in a blocking send too.
            self.inbox.release_postponed_messages(|_| true);
            self.queue_replies();
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn take_packets(&mut self, operations: &mut Vec<NativeOperation>) {
        let NativeChannel { ready_ranks, pausing_ranks, pool, packet_byte_count, .. } = &mut self.channel;
        for rank in ready_ranks.drain(..).chain(pausing_ranks.drain(..)) {
            let Some(pair) = self.peers.get_mut(&rank).and_then(|peer| peer.native_pair.as_mut()) else { continue };
            let NativePair { output, input, window, is_ready, needs_packet, needs_resume_request, .. } = &mut **pair;
            *is_ready = false;
            *needs_packet |= input.needs_acknowledgment() || window.needs_report();
            loop {
                let mut empty_packet = None;
                let (packet, first_index) = match window.has_room().then(|| output.take_packet()) {
                    Some(Some(queued)) => queued,
                    Some(None) if std::mem::take(needs_resume_request) => {
                        (empty_packet.insert(pool.allocate_packet(0)), RESUME_REQUEST_INDEX)
                    }
                    _ if *needs_packet => (empty_packet.insert(pool.allocate_packet(0)), 0),
                    _ => break,
                };
                packet.write_header(self.rank, first_index, input.acknowledge_records(), window.record_send());
                *needs_packet = false;
                *packet_byte_count += packet.get_bytes().len() as u64;
                operations.push(NativeOperation::SendPacket(rank, packet.clone()));
            }
        }
    }

    /// Like `receive_directly`, for the first record of a packet. An exchange must then handle the packet as usual.
    #[inline]
    pub(crate) fn receive_from_packet(
        &mut self,
        bytes: &[u8],
        pattern: &Pattern,
        capacity: u64,
        write: impl FnOnce(&[u8]),
    ) -> Option<Envelope> {
        let packet = decode_packet(bytes).ok()?;
        let record = iter_records(packet.records).next()?;
        let is_next = self.peers.get(&packet.source)?.native_pair.as_ref()?.input.is_next_record(packet.first_index);
        if !is_next || self.inbox.probe_message(pattern, false).is_some() {
            return None;
        }
        let envelope = self.receive_record(packet.source, record, pattern, capacity, write)?;
        self.get_native_pair(packet.source).input.accept_packet_record(packet.first_index, record.len());
        Some(envelope)
    }

    /// Requests the payload of a direct message that has matched.
    pub(super) fn request_direct_payload(&mut self, key: MessageKey) {
        match self.channel.has_front_end() && self.uses_packets(key.0) {
            true => self.channel.matched_messages.push(key),
            false => self.schedule_peer(key.0).outbox.push_control(Control::Request { sequence: key.1 }),
        }
    }

    fn handle_direct_request(&mut self, key: MessageKey, tag: u16) {
        match self.channel.has_front_end() {
            true => self.channel.requested_messages.push((key, tag)),
            false => self.send_in_fragments(key, tag),
        }
    }

    pub(super) fn send_in_fragments(&mut self, key: MessageKey, tag: u16) {
        if !self.membership.has_failed(key.0) {
            self.schedule_peer(key.0).outbox.handle_request(key.1);
            self.channel.empty_sends.push(DirectTransfer { key, tag, address: 0, length: 0 });
        }
    }

    /// Returns the pair of `rank`, which has not failed.
    #[inline]
    pub(super) fn get_native_pair(&mut self, rank: u32) -> &mut NativePair {
        self.get_peer(rank).native_pair.get_or_insert_default()
    }

    /// Makes `take_packets` return a packet for `rank`, which has not failed, also if there is no record.
    pub(super) fn request_empty_packet(&mut self, rank: u32) {
        let pair = self.peers.get_mut(&rank).and_then(|peer| peer.native_pair.as_mut()).expect("the pair exists");
        pair.needs_packet = true;
        self.channel.mark_ready(rank, pair);
    }

    /// Processes the early packets of `source` that no record precedes any longer.
    #[inline]
    pub(super) fn handle_due_packets(&mut self, source: u32) -> io::Result<()> {
        while let Some((first_index, records)) = self.get_native_pair(source).input.take_due_packet() {
            self.handle_packet_records(source, first_index, &records)?;
        }
        Ok(())
    }

    #[inline]
    fn handle_packet(&mut self, bytes: &[u8]) -> io::Result<()> {
        let packet = decode_packet(bytes)?;
        let source = packet.source;
        if self.membership.has_failed(source) {
            return Ok(());
        }
        if self.get_native_pair(source).stage != PairingStage::Connected {
            self.connect_pair(source);
        }
        self.get_native_pair(source).window.record_receipt(packet.received_count);
        self.handle_delivery(source, packet.acknowledged_end);
        if packet.first_index == RESUME_REQUEST_INDEX {
            self.resume_peer(source);
        }
        if !packet.records.is_empty()
            && self.get_native_pair(source).input.accept_packet(packet.first_index, packet.records)
        {
            self.handle_packet_records(source, packet.first_index, packet.records)?;
            self.handle_due_packets(source)?;
        }
        let pair = self.peers.get_mut(&source).and_then(|peer| peer.native_pair.as_mut());
        if let Some(pair) = pair.filter(|pair| pair.has_packet_output()) {
            self.channel.mark_ready(source, pair);
        }
        Ok(())
    }

    #[inline]
    pub(super) fn handle_delivery(&mut self, rank: u32, end_index: u64) {
        if let Some(pair) = self.peers.get_mut(&rank).and_then(|peer| peer.native_pair.as_mut()) {
            pair.output.handle_delivery(end_index, &mut self.channel.pool);
        }
    }

    #[inline]
    fn handle_packet_records(&mut self, source: u32, first_index: u64, records: &[u8]) -> io::Result<()> {
        for (index, record) in (first_index..).zip(iter_records(records)) {
            if self.get_native_pair(source).input.accept_packet_record(index, record.len()) {
                match decode_record(source, record)? {
                    Record::Control(Control::DirectRequest { sequence, tag }) => {
                        self.handle_direct_request((source, sequence), tag)
                    }
                    record => self.process_record(source, record)?,
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn start_direct_transfers(&mut self, operations: &mut Vec<NativeOperation>) {
        for index in 0..self.channel.requested_messages.len() {
            let (key, tag) = self.channel.requested_messages[index];
            match self.peers.get_mut(&key.0).and_then(|peer| peer.outbox.lend_payload(key.1)) {
                Some((address, length)) => {
                    self.channel.direct_byte_count += length as u64;
                    let transfer = DirectTransfer { key, tag, address, length };
                    self.record_transfer_start(&transfer, false);
                    operations.push(NativeOperation::Send(transfer));
                }
                None => self.send_in_fragments(key, tag),
            }
        }
        self.channel.requested_messages.clear();
        for index in 0..self.channel.matched_messages.len() {
            let key @ (rank, sequence) = self.channel.matched_messages[index];
            if self.membership.has_failed(rank) {
                continue;
            }
            let memory = self.inbox.find_receive_memory(key);
            let control = match memory.and_then(|memory| Some((memory, self.channel.allocate_tag()?))) {
                Some(((address, length), tag)) => {
                    let transfer = DirectTransfer { key, tag, address, length };
                    self.record_transfer_start(&transfer, true);
                    operations.push(NativeOperation::Receive(transfer));
                    Control::DirectRequest { sequence, tag }
                }
                None => Control::Request { sequence },
            };
            self.schedule_peer(rank).outbox.push_control(control);
        }
        self.channel.matched_messages.clear();
        if !self.channel.empty_sends.is_empty() {
            operations.extend(self.channel.empty_sends.drain(..).map(NativeOperation::Send));
        }
    }

    /// Moves the work of the front end to TCP, and all further work until its next exchange.
    pub(super) fn replace_front_end(&mut self) {
        self.channel.fallback.is_front_end_absent = true;
        for rank in std::mem::take(&mut self.channel.ready_ranks) {
            let Some(peer) = self.peers.get_mut(&rank) else { continue };
            let Some(pair) = &mut peer.native_pair else { continue };
            pair.is_ready = false;
            if pair.output.has_queued_packets() {
                pair.output.request_repetition();
                peer.enter_backlog(rank, &mut self.backlog);
            }
        }
        for key in std::mem::take(&mut self.channel.matched_messages) {
            if !self.membership.has_failed(key.0) {
                self.request_direct_payload(key);
            }
        }
        for (key, tag) in std::mem::take(&mut self.channel.requested_messages) {
            self.send_in_fragments(key, tag);
        }
    }
}
