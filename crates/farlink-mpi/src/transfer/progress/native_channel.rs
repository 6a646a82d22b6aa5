//! Carries the local path's packets and direct messages between hosts, in the site's own MPI. See `journal/native-channel.md`.
//!
//! It uses only non-blocking sends and receives of bytes on the private communicator, inside the program's calls. It never
//! probes or cancels, and holds no lock of the endpoint during a native call.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use farlink_local::{
    Activity, DIRECT_TAG_COUNT, DirectTransfer, LocalEndpoint, MAX_PACKET_SIZE, NativeEvent, NativeOperation, Packet,
};
use farlink_proto::{Envelope, Pattern};
use parking_lot::Mutex;

use super::{SCHEDULE, run_without_yield};
use crate::abi::native::{Variable, declare_functions, test_request};
use crate::abi::{Address, Comm, Datatype, Request, Status, get_abi};
use crate::state::session::get_session;

declare_functions! {
    fn start_send = Isend(address: Address, count: i32, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
    fn start_synchronous_send = Issend(address: Address, count: i32, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
    fn start_receive = Irecv(address: Address, count: i32, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
    fn start_barrier = Ibarrier(comm: Comm) -> (request: Request);
    fn get_count = Get_count(status: &mut Variable<Status>, datatype: Datatype) -> (count: i32);
}

/// No other message of the private communicator has this tag or a larger one.
const PACKET_TAG: i32 = 16;
const FIRST_DIRECT_TAG: i32 = PACKET_TAG + 1;
const _: () = assert!(FIRST_DIRECT_TAG + DIRECT_TAG_COUNT as i32 <= 32767, "the least `MPI_TAG_UB`");
/// The number of posted receives for packets, which all peers share.
const RECEIVE_COUNT: usize = 8;
/// A poll tests the oldest receive. One in this many tests all, because the oldest may wait for a sender that computes.
const POLLS_PER_FULL_TEST: u32 = 16;
/// The number of times that `try_receive_packet` polls, which takes a few microseconds.
const SPIN_COUNT: usize = 128;
/// The most direct transfers that one poll tests.
const TRANSFERS_PER_POLL: usize = 8;
/// The time in which the native library handles what a failed rank has left in its queues.
const FAILURE_DRAIN_DURATION: Duration = Duration::from_millis(100);
const FATAL_ERRORS: &str = "errors of the private communicator are fatal";

static CHANNEL: OnceLock<Mutex<Option<Channel>>> = OnceLock::new();

struct Channel {
    local: &'static LocalEndpoint,
    comm: Comm,
    /// The world rank of the native rank 0.
    first_rank: u32,
    /// In the order of posting.
    receives: VecDeque<(Request, Box<[u8]>)>,
    /// The buffers to post at the next poll, when that delays no answer.
    free_buffers: Vec<Box<[u8]>>,
    sends: VecDeque<(Request, Packet)>,
    /// Each with whether it is a receive.
    transfers: VecDeque<(Request, DirectTransfer, bool)>,
    operations: Vec<NativeOperation>,
    /// Whether each native rank has been sent a packet.
    is_destination: Vec<bool>,
    poll_count: u32,
    /// The ranks whose failure `drain_after_failure` has handled.
    drained_ranks: Vec<u32>,
}

/// Returns the status of `request` if it has completed, which frees it.
#[inline]
fn test_completion(request: Request) -> Option<Variable<Status>> {
    let (mut flag, mut status) = (Variable::create_zeroed(), Variable::create_zeroed());
    test_request(&mut Variable::new(request), &mut flag, &mut status).expect(FATAL_ERRORS);
    (flag.get() != 0).then_some(status)
}

impl Channel {
    /// Reports `event`, and starts the resulting operations.
    #[inline]
    fn exchange_work(&mut self, event: Option<NativeEvent>) {
        self.local.exchange_native_work(event, &mut self.operations);
        self.start_operations();
    }

    #[inline]
    fn start_operations(&mut self) {
        let (byte, comm, first_rank) = (get_abi().byte, self.comm, self.first_rank);
        for operation in self.operations.drain(..) {
            SCHEDULE.record_use();
            let (transfer, is_receive) = match operation {
                NativeOperation::SendPacket(destination, packet) => {
                    let (bytes, rank) = (packet.get_bytes(), destination - first_rank);
                    let request = start_send(
                        Address::from_reference(bytes),
                        bytes.len() as i32,
                        byte,
                        rank as i32,
                        PACKET_TAG,
                        comm,
                    );
                    self.sends.push_back((request.expect(FATAL_ERRORS), packet));
                    self.is_destination[rank as usize] = true;
                    continue;
                }
                NativeOperation::Send(transfer) => (transfer, false),
                NativeOperation::Receive(transfer) => (transfer, true),
            };
            // SAFETY: the buffer is valid until its request completes. That follows the transfer, unless an empty message
            // replaces the payload, or the peer fails: see `drain_after_failure`.
            let address = unsafe { Address::from_word(transfer.address) };
            let (rank, tag) = ((transfer.key.0 - first_rank) as i32, FIRST_DIRECT_TAG + i32::from(transfer.tag));
            let start = if is_receive { start_receive } else { start_send };
            let request = start(address, transfer.length as i32, byte, rank, tag, comm).expect(FATAL_ERRORS);
            self.transfers.push_back((request, transfer, is_receive));
        }
    }

    /// Frees the completed sends of packets, up to an incomplete one, which the next call tests last.
    #[inline]
    fn free_sends(&mut self) {
        while let Some(send) = self.sends.pop_front() {
            if test_completion(send.0).is_none() {
                return self.sends.push_back(send);
            }
        }
    }

    #[inline]
    fn post_receives(&mut self) {
        for mut buffer in self.free_buffers.drain(..) {
            let (address, abi) = (Address::from_mutable(&mut *buffer), get_abi());
            let request = start_receive(address, buffer.len() as i32, abi.byte, abi.any_source, PACKET_TAG, self.comm);
            self.receives.push_back((request.expect(FATAL_ERRORS), buffer));
        }
    }

    /// Returns the buffer of a completed receive among the `count` oldest.
    #[inline]
    fn take_packet(&mut self, count: usize) -> Option<(Box<[u8]>, Variable<Status>)> {
        let receives = self.receives.iter().take(count);
        let (index, status) =
            receives.enumerate().find_map(|(index, entry)| Some((index, test_completion(entry.0)?)))?;
        self.receives.remove(index).map(|(_, buffer)| (buffer, status))
    }

    /// Returns whether a transfer has completed.
    #[inline]
    fn test_transfers(&mut self) -> bool {
        let mut has_progress = false;
        for _ in 0..self.transfers.len().min(TRANSFERS_PER_POLL) {
            let Some(entry @ (request, transfer, is_receive)) = self.transfers.pop_front() else { break };
            let Some(mut status) = test_completion(request) else {
                self.transfers.push_back(entry);
                continue;
            };
            has_progress = true;
            self.exchange_work(Some(match is_receive {
                true => NativeEvent::Received(
                    transfer,
                    get_count(&mut status, get_abi().byte).expect(FATAL_ERRORS) as usize,
                ),
                false => NativeEvent::Sent(transfer),
            }));
        }
        has_progress
    }

    /// Handles at most one packet. Returns whether anything has completed.
    #[inline]
    fn poll_operations(&mut self) -> bool {
        let has_packet = self
            .poll_packet(|local, packet, operations| {
                local.exchange_native_work(Some(NativeEvent::Packet(packet)), operations)
            })
            .is_some();
        if !has_packet && self.local.has_native_work() {
            self.exchange_work(Some(NativeEvent::Idle));
        }
        if has_packet || !self.transfers.is_empty() {
            SCHEDULE.record_use();
        }
        self.test_transfers() | has_packet
    }

    /// Passes a packet to `exchange`, if one has arrived, and starts the resulting operations.
    #[inline]
    fn poll_packet<T>(
        &mut self,
        exchange: impl FnOnce(&LocalEndpoint, &[u8], &mut Vec<NativeOperation>) -> T,
    ) -> Option<T> {
        self.post_receives();
        self.free_sends();
        self.local.record_native_poll();
        self.poll_count = self.poll_count.wrapping_add(1);
        let (buffer, _) =
            self.take_packet(if self.poll_count.is_multiple_of(POLLS_PER_FULL_TEST) { RECEIVE_COUNT } else { 1 })?;
        let result = exchange(self.local, &buffer, &mut self.operations);
        self.start_operations();
        self.free_buffers.push(buffer);
        Some(result)
    }

    /// Advances the operations once the site has settled. The packets are duplicates, or concern no operation.
    fn discard_packets(&mut self) {
        self.post_receives();
        self.free_sends();
        self.transfers.retain(|transfer| test_completion(transfer.0).is_none());
        let packet = self.take_packet(RECEIVE_COUNT);
        self.free_buffers.extend(packet.map(|(buffer, _)| buffer));
    }
}

/// Runs `action`, unless the channel is closed, or another thread or an outer call uses it.
#[inline]
fn try_with_channel<T>(action: impl FnOnce(&mut Channel) -> T) -> Option<T> {
    CHANNEL.get()?.try_lock()?.as_mut().map(action)
}

/// Every rank of the site must call this, or none.
pub fn open_channel(get_activity: fn() -> Activity) {
    let session = get_session();
    let mut channel = Channel {
        local: session.endpoint.get_local(),
        comm: session.private_world,
        first_rank: session.site_ranks.start,
        receives: VecDeque::new(),
        free_buffers: (0..RECEIVE_COUNT).map(|_| vec![0; MAX_PACKET_SIZE].into()).collect(),
        sends: VecDeque::new(),
        transfers: VecDeque::new(),
        operations: Vec::new(),
        is_destination: vec![false; session.site_ranks.len()],
        poll_count: 0,
        drained_ranks: Vec::new(),
    };
    channel.post_receives();
    channel.local.open_native_channel(get_activity);
    CHANNEL.get_or_init(|| Mutex::new(Some(channel)));
}

#[inline]
pub fn has_channel() -> bool {
    CHANNEL.get().is_some()
}

/// Starts the operations that the endpoint has queued. Call it after posting, and before returning to the program.
#[inline]
pub fn flush_channel() {
    if has_channel() && get_session().endpoint.get_local().has_native_work() {
        try_with_channel(|channel| {
            channel.exchange_work(None);
            run_without_yield(|| channel.free_sends());
        });
    }
}

/// Advances the channel, and with it the native library. Returns whether anything has completed, or `None` if it was not available.
#[inline]
pub fn poll_channel() -> Option<bool> {
    try_with_channel(Channel::poll_operations)
}

/// Waits briefly for the next packet, and passes its first message to `write` if a receive with `pattern` would complete by it.
#[inline]
pub fn try_receive_packet(pattern: &Pattern, capacity: u64, mut write: impl FnMut(&[u8])) -> Option<Envelope> {
    try_with_channel(|channel| {
        // Other ranks may wait for the direct transfers.
        let spin_count = if channel.transfers.is_empty() { SPIN_COUNT } else { 0 };
        (0..spin_count).find_map(|_| {
            channel.poll_packet(|local, packet, operations| {
                local.try_receive_packet(packet, (pattern, capacity), &mut write, operations)
            })
        })?
    })?
}

/// Call this before the program learns that an operation has failed, and may free its buffer. A direct transfer with a
/// failed rank never completes, but the library may still hold some of its data.
#[cold]
pub fn drain_after_failure() {
    let is_failed = |channel: &Channel, rank: &u32| {
        !channel.drained_ranks.contains(rank) && channel.local.check_group(&(*rank).into()).is_err()
    };
    let Some(mut guard) = CHANNEL.get().and_then(|channel| channel.try_lock_for(2 * FAILURE_DRAIN_DURATION)) else {
        return;
    };
    let Some(channel) = &mut *guard else { return };
    let ranks =
        Vec::from_iter(channel.transfers.iter().map(|entry| entry.1.key.0).filter(|rank| is_failed(channel, rank)));
    let deadline = Instant::now() + FAILURE_DRAIN_DURATION;
    while !ranks.is_empty() && Instant::now() < deadline {
        channel.poll_operations();
    }
    channel.drained_ranks.extend(ranks);
}

/// Completes every native operation of the channel, once the site has settled. If the site has lost a rank, they stay pending.
pub fn close_channel() {
    // It stays allocated for the sake of pending operations.
    let Some(channel) =
        CHANNEL.get().and_then(|channel| channel.lock().take()).map(|channel| Box::leak(Box::new(channel)))
    else {
        return;
    };
    let (session, local, byte, comm) = (get_session(), channel.local, get_abi().byte, channel.comm);
    let site = session.site_ranks.clone().into();
    if local.check_group(&site).is_err() {
        return;
    }
    let wait_unless_failed = |is_complete: &mut dyn FnMut() -> bool| {
        super::wait_until(true, || {
            SCHEDULE.record_use();
            local.check_group(&site).map_or(Some(false), |()| run_without_yield(&mut *is_complete).then_some(true))
        })
    };
    // The payloads that have been sent complete their receives, whose requests the program may have freed.
    let has_payloads = |channel: &Channel| channel.transfers.iter().any(|entry| entry.2);
    if !wait_unless_failed(&mut || !(channel.poll_operations() | has_payloads(channel))) {
        return;
    }
    local.close_native_channel(&mut channel.operations);
    channel.start_operations();
    // An empty synchronous message completes only after the earlier packets to its destination have matched.
    let send_marker = |rank: usize| {
        start_synchronous_send(Address::NULL, 0, byte, rank as i32, PACKET_TAG, comm).expect(FATAL_ERRORS)
    };
    let destinations = (0..channel.is_destination.len()).filter(|rank| channel.is_destination[*rank]);
    let (mut markers, mut barrier) = (Vec::from_iter(destinations.map(send_marker)), None);
    let is_site_drained = wait_unless_failed(&mut || {
        channel.discard_packets();
        while markers.pop_if(|marker| test_completion(*marker).is_some()).is_some() {}
        markers.is_empty()
            && channel.sends.is_empty()
            && channel.transfers.is_empty()
            && test_completion(*barrier.get_or_insert_with(|| start_barrier(comm).expect(FATAL_ERRORS))).is_some()
    });
    if is_site_drained {
        // Some receives may have matched already. Those that are posted again get the remaining empty messages.
        let own_rank = (session.rank - channel.first_rank) as i32;
        let send_empty = |_| start_send(Address::NULL, 0, byte, own_rank, PACKET_TAG, comm).expect(FATAL_ERRORS);
        channel.post_receives();
        markers.extend((0..RECEIVE_COUNT).map(send_empty));
        wait_unless_failed(&mut || {
            if let Some((buffer, status)) = channel.take_packet(RECEIVE_COUNT)
                && status.get().get_source() != own_rank
            {
                channel.free_buffers.push(buffer);
                channel.post_receives();
            }
            markers.retain(|marker| test_completion(*marker).is_none());
            markers.is_empty() && channel.receives.is_empty()
        });
    }
}
