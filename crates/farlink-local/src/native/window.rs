//! Limits the packets of a pair that the native library holds. It performs no I/O.
//!
//! A library may stop reading a connection that has too many messages without a receive, as libfabric's `tcp` does at 64.
//! That would block the program's own native messages. See `journal/bug-packets-block-native-messages.md`.

/// The most packets that the peer has not reported as taken, apart from a few acknowledgments.
const WINDOW_PACKET_COUNT: u32 = 32;

/// The counts wrap around.
#[derive(Default)]
pub(crate) struct PacketWindow {
    sent_count: u32,
    /// The part of `sent_count` that the peer has taken from the library.
    taken_count: u32,
    received_count: u32,
    /// The value of `received_count` in the last packet to the peer.
    reported_count: u32,
}

impl PacketWindow {
    #[inline]
    pub(crate) fn has_room(&self) -> bool {
        self.sent_count.wrapping_sub(self.taken_count) < WINDOW_PACKET_COUNT
    }

    #[inline]
    pub(crate) fn needs_report(&self) -> bool {
        self.received_count.wrapping_sub(self.reported_count) >= WINDOW_PACKET_COUNT / 2
    }

    /// Counts a packet to the peer, and returns the count for its header.
    #[inline]
    pub(crate) fn record_send(&mut self) -> u32 {
        (self.sent_count, self.reported_count) = (self.sent_count.wrapping_add(1), self.received_count);
        self.received_count
    }

    /// Counts a packet of the peer, whose header has `taken_count`.
    #[inline]
    pub(crate) fn record_receipt(&mut self, taken_count: u32) {
        self.received_count = self.received_count.wrapping_add(1);
        if taken_count.wrapping_sub(self.taken_count) as i32 > 0 {
            self.taken_count = taken_count;
        }
    }
}
