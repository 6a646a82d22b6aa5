//! The receiver's side of the credit for pushed messages. It is charged to `receive_buffer`, and recalled if a deferred
//! payload needs its room.

use farlink_proto::ReceiveBudget;

use super::Protocol;
use crate::record::Control;

/// A grant leaves one part in this many of `receive_buffer` free, which is more than any stored payload leaves.
const GRANT_RESERVE_DIVISOR: u64 = 4;

/// The push credit of one peer.
#[derive(Default)]
pub(super) struct PushCredit {
    /// The credit that is unused, in transit, used by stored messages, or in `released_bytes`.
    charged_bytes: u64,
    /// Credit that has been released but not yet sent again.
    released_bytes: u64,
    /// Whether released credit goes to the peer, instead of the budget.
    is_renewed: bool,
}

impl PushCredit {
    /// Returns at most `byte_count` bytes to `budget`.
    pub(super) fn reduce_charge(&mut self, budget: &ReceiveBudget, byte_count: u64) {
        let byte_count = byte_count.min(self.charged_bytes);
        self.charged_bytes -= byte_count;
        budget.release_credit(byte_count);
    }
}

impl Protocol {
    /// Raises the credit of `rank` to a whole window, if no deferred payload needs the room. Returns whether it did.
    pub(super) fn grant_push_credit(&mut self, rank: u32) -> bool {
        let byte_count = self.credit_window - self.get_peer(rank).push_credit.charged_bytes;
        let budget = &self.budgets.receive_budget;
        let is_granted = byte_count > 0
            && !self.is_recalling
            && budget.try_add_credit(budget.create_charge(byte_count, budget.get_capacity() / GRANT_RESERVE_DIVISOR));
        if is_granted {
            let peer = self.schedule_peer(rank);
            peer.push_credit.charged_bytes += byte_count;
            peer.push_credit.is_renewed = true;
            peer.outbox.push_control(Control::Credit { byte_count });
        }
        is_granted
    }

    /// Returns credit to `rank` in batches of a quarter of its window, or after a recall to the budget.
    #[inline]
    pub(super) fn release_credit(&mut self, rank: u32, byte_count: u64) {
        let threshold = self.credit_window / 4;
        let credit = &mut self.get_peer(rank).push_credit;
        if !credit.is_renewed {
            return self.reduce_push_credit(rank, byte_count);
        }
        credit.released_bytes += byte_count;
        if credit.released_bytes >= threshold {
            let byte_count = std::mem::take(&mut credit.released_bytes);
            self.schedule_peer(rank).outbox.push_control(Control::Credit { byte_count });
        }
    }

    pub(super) fn reduce_push_credit(&mut self, rank: u32, byte_count: u64) {
        if let Some(peer) = self.peers.get_mut(&rank) {
            peer.push_credit.reduce_charge(&self.budgets.receive_budget, byte_count);
        }
    }

    /// Returns whether only push credit keeps a deferred payload of either path from being stored.
    pub(super) fn needs_recall(&self) -> bool {
        self.budgets.receive_budget.is_recall_requested()
            || (self.inbox.can_store_without_credit() && !self.inbox.can_store_deferred_message())
    }

    /// Starts or ends a recall. It lasts until the payload is stored, so that no new grant takes the room first.
    pub(super) fn update_recall(&mut self) {
        if self.is_recalling {
            self.is_recalling = self.needs_recall() || self.inbox.can_store_deferred_message();
        } else if self.needs_recall() {
            self.is_recalling = true;
            for (rank, peer) in self.peers.iter_mut().filter(|entry| !self.membership.has_failed(*entry.0)) {
                if std::mem::take(&mut peer.push_credit.is_renewed) {
                    let released_bytes = std::mem::take(&mut peer.push_credit.released_bytes);
                    peer.push_credit.reduce_charge(&self.budgets.receive_budget, released_bytes);
                    peer.outbox.push_control(Control::RecallCredit);
                    peer.enter_backlog(*rank, &mut self.backlog);
                }
            }
        }
    }
}
