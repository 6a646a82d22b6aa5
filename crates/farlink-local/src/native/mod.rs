//! The native channel: a front end carries the messages between hosts, on a network that only the application's threads
//! may use. See `journal/native-channel.md`.
//!
//! The front end transmits *packets* of records, and the payloads of *direct* messages from buffer to buffer. It may delay
//! either for any time, and may lose packets. TCP takes over what an absent application would block, and carries all probes and notices.

pub(crate) mod input;
pub(crate) mod output;
pub(crate) mod packet;
pub(crate) mod window;

use std::sync::atomic::Ordering;

use farlink_proto::{Envelope, Pattern};
use parking_lot::MutexGuard;

pub use self::packet::{MAX_PACKET_SIZE, Packet};
use super::LocalEndpoint;
use super::inbox::MessageKey;
use super::state::State;

/// The number of tags of direct messages. A receiver gives each tag to one message at a time.
pub const DIRECT_TAG_COUNT: u16 = 30_000;

/// For a shorter message, two copies cost less than the round trip of the request.
pub const MIN_DIRECT_LENGTH: u64 = 16 << 10;
/// The most peers with which a rank exchanges packets. Each costs receive buffers, and time in every poll.
pub const MAX_NATIVE_PEER_COUNT: usize = 256;

/// Why an application that does not poll the channel may still depend on its input.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Activity {
    /// It does not, until it polls again.
    #[default]
    Computing,
    /// It has made other calls since the last sample, possibly in a loop that waits for other ranks.
    Calling,
    /// It is in a call that may wait for other ranks, which may wait for this rank's receives.
    Blocked,
    /// A thread that cannot use the channel waits for messages.
    Forwarding,
}

/// The payload of a direct message, or the empty message that replaces it.
#[derive(Clone, Copy, Debug)]
pub struct DirectTransfer {
    /// The world rank of the peer, and the sequence number of the message.
    pub key: MessageKey,
    /// Below [`DIRECT_TAG_COUNT`].
    pub tag: u16,
    /// The address of the buffer.
    pub address: usize,
    /// At most `i32::MAX`.
    pub length: usize,
}

/// What the front end must start.
pub enum NativeOperation {
    /// Keeps receives posted for the packets of a world rank. It precedes the other operations with that rank.
    AddPeer(u32),
    /// Sends a packet to a world rank.
    SendPacket(u32, Packet),
    /// Sends a payload. [`NativeEvent::Sent`] reports its end.
    Send(DirectTransfer),
    /// Receives a payload, or an empty message. [`NativeEvent::Received`] reports its end.
    Receive(DirectTransfer),
}

/// What the front end has observed.
pub enum NativeEvent<'a> {
    /// A packet has arrived. Any bytes may follow it in the slice.
    Packet(&'a [u8]),
    /// A [`NativeOperation::Send`] has completed.
    Sent(DirectTransfer),
    /// A [`NativeOperation::Receive`] has completed with this number of bytes.
    Received(DirectTransfer, usize),
    /// A wait of the application has reached this step.
    Pairing(PairingStep),
}

/// How a wait connects pairs. From `Start` to `End`, the front end must poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PairingStep {
    /// Invites peers, and accepts their invitations.
    Start,
    /// The wait should end: withdraws the invitations that have no answer.
    Withdraw,
    /// Like `Withdraw`, for a wait that ends after a timeout although [`LocalEndpoint::has_pending_pairing`] is true.
    End,
}

/// The bytes that a rank has sent to the ranks of its site, headers included.
#[derive(Clone, Copy, Debug, Default)]
pub struct PathByteCounts {
    /// Within its host.
    pub shared_memory: u64,
    /// To other hosts, through the front end.
    pub native: u64,
    /// The part of `native` that went from buffer to buffer.
    pub direct: u64,
    /// To other hosts, on Farlink's connections.
    pub tcp: u64,
}

impl LocalEndpoint {
    /// Starts to use the channel, which every rank of the site must do. `get_activity` runs under the path's lock.
    pub fn open_native_channel(&self, get_activity: fn() -> Activity) {
        let mut state = self.core.lock_state();
        state.get_activity = get_activity;
        state.protocol.open_native_channel();
    }

    /// Appends the last operations to `operations`. Call it once the site has settled.
    pub fn close_native_channel(&self, operations: &mut Vec<NativeOperation>) {
        self.exchange_native_work(None, operations);
        self.update_protocol(|protocol| protocol.close_native_channel());
    }

    /// Returns whether [`exchange_native_work`](Self::exchange_native_work) has an effect without an event.
    #[inline]
    pub fn has_native_work(&self) -> bool {
        self.core.has_native_work.load(Ordering::Relaxed)
    }

    /// Returns whether [`PairingStep::Start`] has an effect.
    #[inline]
    pub fn has_pairing_work(&self) -> bool {
        self.core.has_pairing_work.load(Ordering::Relaxed)
    }

    /// Returns whether a peer depends on this rank's polls for the first native message of their pair.
    pub fn has_pending_pairing(&self) -> bool {
        self.core.lock_state().protocol.has_pending_pairing()
    }

    /// Returns whether an operation waits for a direct transfer. One that stalls fails its pair.
    pub fn awaits_direct_transfer(&self) -> bool {
        self.core.lock_state().protocol.awaits_direct_transfer()
    }

    /// Records that the front end has looked for a packet. Concurrent calls may count as one.
    #[inline]
    pub fn record_native_poll(&self) {
        let count = &self.core.native_poll_count;
        count.store(count.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
    }

    /// Handles `event`, and appends the operations that the caller must start at once.
    #[inline]
    pub fn exchange_native_work(&self, event: Option<NativeEvent>, operations: &mut Vec<NativeOperation>) {
        self.run_exchange(self.core.lock_state(), event, operations);
    }

    /// Like [`exchange_native_work`](Self::exchange_native_work) for a `packet`. If that starts with a whole message for this
    /// receive, its payload goes to `write`, as in [`try_receive`](Self::try_receive).
    #[inline]
    pub fn try_receive_packet(
        &self,
        packet: &[u8],
        (pattern, capacity): (&Pattern, u64),
        write: impl FnOnce(&[u8]),
        operations: &mut Vec<NativeOperation>,
    ) -> Option<Envelope> {
        let mut state = self.core.lock_state();
        let envelope = state.protocol.receive_from_packet(packet, pattern, capacity, write);
        self.run_exchange(state, Some(NativeEvent::Packet(packet)), operations);
        envelope
    }

    #[inline]
    fn run_exchange(
        &self,
        mut state: MutexGuard<State>,
        event: Option<NativeEvent>,
        operations: &mut Vec<NativeOperation>,
    ) {
        let has_changed =
            matches!(event, Some(NativeEvent::Packet(_) | NativeEvent::Sent(_) | NativeEvent::Received(..)));
        state.protocol.begin_native_exchange(event, operations).expect("the native channel delivers valid packets");
        let has_changed = has_changed | state.protocol.update_operations() | state.write_output();
        state.protocol.take_packets(operations);
        self.core.release_state(state, has_changed);
    }

    /// Returns whether the site has ranks on another host.
    pub fn has_other_hosts(&self) -> bool {
        self.has_other_hosts
    }

    /// Counts the connections to ranks that have neither failed nor exited.
    pub fn count_sent_bytes(&self) -> PathByteCounts {
        let state = self.core.lock_state();
        let mut counts = state.protocol.get_native_byte_counts();
        for (_, connection) in &state.connections {
            *(if connection.is_tcp() { &mut counts.tcp } else { &mut counts.shared_memory }) +=
                connection.written_byte_count;
        }
        counts
    }
}
