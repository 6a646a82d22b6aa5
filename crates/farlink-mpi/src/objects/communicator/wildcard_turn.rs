//! Decides whether a wildcard looks first at this site or at the others, so that every sender gets the same share.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU32};

/// 2^32 divided by the golden ratio. Its multiples are evenly spread for any period of the program's calls.
const PHASE_STEP: u32 = 0x9e37_79b9;
const NOT_PROBED: u8 = 2;

/// Concurrent threads may lose an update, which affects only the shares.
pub struct WildcardTurn {
    /// The share of the senders that are at this site, in units of 2^-32.
    local_share: u32,
    phase: AtomicU32,
    /// Whether the message of the last wildcard probe was local, or `NOT_PROBED` once a receive has followed.
    probed_side: AtomicU8,
}

impl WildcardTurn {
    pub fn new(local_count: usize, remote_count: usize) -> Self {
        let local_share = (u32::MAX as usize * local_count / (local_count + remote_count).max(1)) as u32;
        Self { local_share, phase: AtomicU32::new(0), probed_side: AtomicU8::new(NOT_PROBED) }
    }

    pub fn is_probe_local(&self) -> bool {
        self.phase.load(Relaxed) < self.local_share
    }

    /// Ends the turn of a successful probe. A matched probe has no wildcard receive that follows it.
    pub fn record_probe(&self, is_local: bool, is_matched: bool) {
        self.advance_phase();
        self.probed_side.store(if is_matched { NOT_PROBED } else { is_local.into() }, Relaxed);
    }

    /// Takes a turn. Programs expect a wildcard receive to get the message that their wildcard probe has just found.
    pub fn is_receive_local(&self) -> bool {
        match self.probed_side.swap(NOT_PROBED, Relaxed) {
            NOT_PROBED => self.advance_phase() < self.local_share,
            side => side != 0,
        }
    }

    fn advance_phase(&self) -> u32 {
        self.phase.fetch_add(PHASE_STEP, Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_subsequence_of_turns_has_the_share_of_the_senders() {
        for (local_count, remote_count) in [(3, 4), (1, 1), (1, 480), (479, 1)] {
            for period in 1..=8 {
                let turn = WildcardTurn::new(local_count, remote_count);
                let turns = std::iter::repeat_with(|| turn.is_receive_local()).step_by(period);
                let count = turns.take(100 * (local_count + remote_count)).filter(|is_local| *is_local).count();
                assert!(count.abs_diff(100 * local_count) <= 8, "{count} for {local_count} + {remote_count}, {period}");
            }
        }
    }
}
