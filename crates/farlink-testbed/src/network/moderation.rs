//! How a thread of an emulator waits for packets.

use std::os::fd::AsFd;
use std::time::{Duration, Instant};
use std::{mem, thread};

use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// A source is busy while its batches of packets are fewer than this many intervals apart.
const BUSY_INTERVAL_COUNT: u32 = 4;

/// Like the interrupt moderation of a network adapter: a packet of a quiet source is read at once, and those of a busy
/// one every `interval`. A wake-up for each packet costs more than forwarding the packet.
pub struct ReadModeration {
    interval: Duration,
    pub has_read_packet: bool,
    /// The end of the latest batch of packets.
    last_batch: Option<Instant>,
}

impl ReadModeration {
    pub fn new(interval: Duration) -> Self {
        Self { interval, has_read_packet: false, last_batch: None }
    }

    /// Waits after `source` was found empty. A `timeout` below `interval` is rounded up.
    pub fn wait_for_packets(&mut self, source: &impl AsFd, timeout: Option<Duration>) {
        let is_recent = |previous: Instant| previous.elapsed() < self.interval * BUSY_INTERVAL_COUNT;
        if mem::take(&mut self.has_read_packet) && self.last_batch.replace(Instant::now()).is_some_and(is_recent) {
            thread::sleep(self.interval);
        } else {
            let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout.max(self.interval)).ok());
            // The next read reports an error of `source`.
            let _ = poll(&mut [PollFd::new(source, PollFlags::IN)], timeout.as_ref());
        }
    }
}
