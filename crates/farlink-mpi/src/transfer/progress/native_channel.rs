//! Carries the local path's packets and direct messages between hosts, in the site's own MPI. See `journal/native-channel.md`.
//!
//! It uses only non-blocking sends and receives of bytes on a private communicator, inside the program's calls. It never
//! cancels or uses a wildcard, and holds no lock of the endpoint during a native call.
#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use farlink_local::{
    Activity, DIRECT_TAG_COUNT, DirectTransfer, LocalEndpoint, NativeEvent, NativeOperation, PairingStep,
};
use farlink_proto::{Envelope, Pattern};
use parking_lot::Mutex;

use super::native_library::is_open_mpi_layer;
use super::packet_transport::{PACKET_TAG, PacketTransport, start_receive, start_send, test_completion};
use super::{SCHEDULE, run_without_yield};
use crate::abi::error::Result;
use crate::abi::native::{self, Variable, declare_functions};
use crate::abi::{Address, Comm, Datatype, Request, Status, get_abi};
use crate::state::session::get_session;

declare_functions! {
    fn get_count = Get_count(status: &mut Variable<Status>, datatype: Datatype) -> (count: i32);
}

const FIRST_DIRECT_TAG: i32 = PACKET_TAG + 1;
const _: () = assert!(FIRST_DIRECT_TAG + DIRECT_TAG_COUNT as i32 <= 32767, "the least `MPI_TAG_UB`");
/// The number of times that `try_receive_packet` polls, which takes a few microseconds.
const SPIN_COUNT: usize = 128;
/// The most direct transfers that one poll tests.
const TRANSFERS_PER_POLL: usize = 8;
/// The time that a peer gets to accept an invitation, also if the inviting wait could end earlier.
const INVITATION_DURATION: Duration = Duration::from_millis(1);
/// The longest time by which a paused peer, a cut or a failing library prolongs a wait that has started a pairing.
const PAIRING_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that the library gets in finalize to complete the sends and receives of packets, which no program needs then.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

static CHANNEL: OnceLock<Mutex<Option<Channel>>> = OnceLock::new();

struct Channel {
    local: &'static LocalEndpoint,
    comm: Comm,
    /// The world rank of the native rank 0.
    first_rank: u32,
    packets: PacketTransport,
    /// Each with whether it is a receive.
    transfers: VecDeque<(Request, DirectTransfer, bool)>,
    operations: Vec<NativeOperation>,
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
                NativeOperation::AddPeer(rank) => {
                    self.packets.add_peer(rank - first_rank);
                    continue;
                }
                NativeOperation::SendPacket(rank, packet) => {
                    self.packets.send_packet(rank - first_rank, packet);
                    continue;
                }
                NativeOperation::Send(transfer) => (transfer, false),
                NativeOperation::Receive(transfer) => (transfer, true),
            };
            // SAFETY: the buffer is valid until its request completes. That follows the transfer, unless an empty message
            // replaces the payload, or the peer fails: see `is_buffer_lent`.
            let address = unsafe { Address::from_word(transfer.address) };
            let (rank, tag) = ((transfer.key.0 - first_rank) as i32, FIRST_DIRECT_TAG + i32::from(transfer.tag));
            let start = if is_receive { start_receive } else { start_send };
            match start(address, transfer.length as i32, byte, rank, tag, comm) {
                Ok(request) => self.transfers.push_back((request, transfer, is_receive)),
                Err(error) => self.packets.handle_error(rank as u32, &error),
            }
        }
    }

    /// Returns whether a transfer has completed.
    #[inline]
    fn test_transfers(&mut self) -> bool {
        let mut has_progress = false;
        for _ in 0..self.transfers.len().min(TRANSFERS_PER_POLL) {
            let Some(entry @ (request, transfer, is_receive)) = self.transfers.pop_front() else { break };
            let mut status = match test_completion(request) {
                Ok(Some(status)) => status,
                Ok(None) => {
                    self.transfers.push_back(entry);
                    continue;
                }
                Err(error) => {
                    // The operation fails with the peer, or at the timeout of direct transfers.
                    self.packets.handle_error(transfer.key.0 - self.first_rank, &error);
                    continue;
                }
            };
            has_progress = true;
            self.exchange_work(Some(match is_receive {
                true => NativeEvent::Received(
                    transfer,
                    get_count(&mut status, get_abi().byte).expect("the status is valid") as usize,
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
            self.exchange_work(None);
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
        self.local.record_native_poll();
        let (index, buffer) = self.packets.poll_packet()?;
        let result = exchange(self.local, &buffer, &mut self.operations);
        self.start_operations();
        self.packets.release_buffer(index, buffer);
        Some(result)
    }

    /// Advances the operations once the site has settled. The packets are duplicates, or concern no operation.
    fn discard_packets(&mut self) {
        self.transfers.retain(|transfer| matches!(test_completion(transfer.0), Ok(None)));
        if let Some((index, buffer)) = self.packets.poll_packet() {
            self.packets.release_buffer(index, buffer);
        }
    }
}

/// Runs `action`, unless the channel is closed, or another thread or an outer call uses it.
#[inline]
fn try_with_channel<T>(action: impl FnOnce(&mut Channel) -> T) -> Option<T> {
    CHANNEL.get()?.try_lock()?.as_mut().map(action)
}

/// Every rank of the site must call this, or none.
pub fn open_channel(get_activity: fn() -> Activity) -> Result<()> {
    let session = get_session();
    let comm = native::duplicate_comm(session.private_world)?;
    native::set_error_handler(comm, get_abi().get_errors_return())?;
    let channel = Channel {
        local: session.endpoint.get_local(),
        comm,
        first_rank: session.site_ranks.start,
        packets: PacketTransport::new(comm, session.site_ranks.len()),
        transfers: VecDeque::new(),
        operations: Vec::new(),
    };
    channel.local.open_native_channel(get_activity);
    CHANNEL.get_or_init(|| Mutex::new(Some(channel)));
    Ok(())
}

#[inline]
pub fn has_channel() -> bool {
    CHANNEL.get().is_some()
}

/// Returns whether the channel's sends could crash a program whose own native sends all block. See
/// `journal/bug-native-threaded-send.md`.
pub fn has_unsafe_sends() -> bool {
    get_session().has_concurrent_calls && is_open_mpi_layer(c"cm")
}

/// Starts the operations that the endpoint has queued. Call it after posting, and before returning to the program.
#[inline]
pub fn flush_channel() {
    if has_channel() && get_session().endpoint.get_local().has_native_work() {
        try_with_channel(|channel| {
            channel.exchange_work(None);
            run_without_yield(|| channel.packets.free_sends());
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
        let is_expected = pattern.source.is_some_and(|source| channel.packets.has_peer(source - channel.first_rank));
        let spin_count = if is_expected && channel.transfers.is_empty() { SPIN_COUNT } else { 0 };
        (0..spin_count).find_map(|_| {
            channel.poll_packet(|local, packet, operations| {
                local.try_receive_packet(packet, (pattern, capacity), &mut write, operations)
            })
        })?
    })?
}

/// The part of one wait in connecting pairs. A peer's first native send may block unless that wait lasts until it has arrived.
#[derive(Default)]
pub struct Pairing {
    /// The time of the last `PairingStep::Start`, and the number of peers before the first.
    start: Option<(Instant, usize)>,
}

impl Pairing {
    /// Invites peers and accepts their invitations, if there are any.
    #[inline]
    pub fn start_pairing(&mut self) {
        if has_channel() && get_session().endpoint.get_local().has_pairing_work() {
            try_with_channel(|channel| {
                let peer_count = self.start.map_or(channel.packets.count_peers(), |start| start.1);
                channel.exchange_work(Some(NativeEvent::Pairing(PairingStep::Start)));
                self.start = Some((Instant::now(), peer_count));
            });
        }
    }

    /// Returns `None` if the wait may end. Otherwise it must continue until the returned function returns true.
    #[inline]
    pub fn create_end_condition(self) -> Option<impl FnMut() -> bool> {
        let ((start_time, peer_count), end_time) = (self.start?, Instant::now());
        let is_complete = move |channel: &mut Channel| {
            if end_time.elapsed() >= PAIRING_TIMEOUT {
                channel.exchange_work(Some(NativeEvent::Pairing(PairingStep::End)));
                return true;
            }
            if start_time.elapsed() >= INVITATION_DURATION {
                channel.exchange_work(Some(NativeEvent::Pairing(PairingStep::Withdraw)));
            }
            !channel.local.has_pending_pairing() && !channel.packets.has_sends_from_index(peer_count)
        };
        // Another thread may keep the channel, which then serves the peers.
        Some(move || try_with_channel(is_complete).unwrap_or_else(|| end_time.elapsed() >= 2 * PAIRING_TIMEOUT))
    }
}

/// Returns whether a direct transfer may still access the buffer at `address`. One with a failed rank never completes.
#[cold]
pub fn is_buffer_lent(address: usize) -> bool {
    let is_lent = |channel: &Channel| channel.transfers.iter().any(|entry| entry.1.address == address);
    // A thread that keeps the channel is blocked in the library.
    CHANNEL.get().is_some_and(|channel| {
        channel.try_lock_for(CLOSE_TIMEOUT).is_none_or(|channel| channel.as_ref().is_some_and(is_lent))
    })
}

/// Completes every native operation of the channel, once the site has settled. They stay pending if the site has lost a rank,
/// or after `CLOSE_TIMEOUT`.
pub fn close_channel() {
    // It stays allocated for the sake of pending operations.
    let Some(channel) =
        CHANNEL.get().and_then(|channel| channel.lock().take()).map(|channel| Box::leak(Box::new(channel)))
    else {
        return;
    };
    let (local, site) = (channel.local, get_session().site_ranks.clone().into());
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
    if !wait_unless_failed(&mut || !(channel.poll_operations() | local.awaits_direct_transfer())) {
        return;
    }
    local.close_native_channel(&mut channel.operations);
    channel.start_operations();
    channel.packets.send_end_markers();
    let deadline = Instant::now() + CLOSE_TIMEOUT;
    wait_unless_failed(&mut || {
        channel.discard_packets();
        (channel.packets.is_drained() && channel.transfers.is_empty()) || Instant::now() >= deadline
    });
}
