//! The turns on the control lane that a relay lends to its ranks, beyond their windows.
//!
//! A rank cannot tell whether it alone sends to hundreds of peers, or every rank of its site does. The relay can: the first
//! ranks get their whole burst after a round trip of the LAN, and the others find the pool empty.

use super::RelayEngine;
use super::run::ranks::send_rank_control;
use crate::rank::send::control_window::{LOAN_ALLOWANCE, RELAY_FRAME_COUNT, SHARE_DURATION};
use crate::wire::hop::{RelayMessage, encode_hop_message};
use crate::{Lane, Time, WireError};

/// A smaller pool is not used. On so slow a link, the frames would only wait in the relay.
const MIN_POOL_COUNT: u64 = 256;

/// A token bucket that fills within `SHARE_DURATION`. Every control frame takes a token, so only unused shares are lent.
#[derive(Default)]
pub(crate) struct LoanPool {
    /// The time at which the bucket will be full.
    full_time: Time,
}

impl LoanPool {
    /// Counts a control frame toward another site.
    pub fn record_frame(&mut self, now: Time) {
        self.full_time =
            (self.full_time.max(now) + SHARE_DURATION / RELAY_FRAME_COUNT as u32).min(now + SHARE_DURATION);
    }

    /// Returns how many of `requested_count` frames a rank may send through a link of `rate` bytes per second.
    pub fn lend_frames(&mut self, now: Time, requested_count: u32, rate: f64) -> u32 {
        let pool_count = ((rate * SHARE_DURATION.as_secs_f64()) as u64 / LOAN_ALLOWANCE).min(RELAY_FRAME_COUNT);
        if pool_count < MIN_POOL_COUNT {
            return 0;
        }
        let (interval, start_time) = (SHARE_DURATION / pool_count as u32, self.full_time.max(now));
        let count = requested_count.min((now + SHARE_DURATION - start_time).div_duration_f64(interval) as u32);
        self.full_time = start_time + count * interval;
        count
    }
}

impl RelayEngine {
    /// Lends `rank` up to `requested_count` turns toward `site`.
    pub(super) fn answer_loan_request(
        &mut self,
        now: Time,
        rank: u32,
        site: usize,
        requested_count: u32,
    ) -> Result<(), WireError> {
        if site == self.context.site || site >= self.context.job.sites.len() {
            return Err(WireError("the loan request names no other site"));
        }
        let rate = self.links[self.find_link_index(site)].get_rate();
        let count = self.loan_pool.lend_frames(now, requested_count, rate);
        let connection =
            self.slot.attachments.get_attachment(rank).and_then(|process| process.get_connection(Lane::Control));
        if let Some(connection) = connection.filter(|_| count > 0) {
            let loan = RelayMessage::Loan { site, count, is_complete: count == requested_count };
            send_rank_control(&mut self.context, connection, encode_hop_message(&loan));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_ranks_empty_the_pool_and_a_slow_link_has_none() {
        let (mut pool, now) = (LoanPool::default(), Time(1 << 40));
        assert_eq!(pool.lend_frames(now, 900, 1e6), 0);
        assert_eq!([(); 4].map(|()| pool.lend_frames(now, 900, 1e9)), [900, 900, 248, 0]);
        assert_eq!(pool.lend_frames(now + SHARE_DURATION / 4, 900, 1e9), 512);
        let later = now + 2 * SHARE_DURATION;
        (0..2000).for_each(|_| pool.record_frame(later));
        assert_eq!(pool.lend_frames(later, 900, 1e9), 48);
    }
}
