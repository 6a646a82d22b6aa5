//! The part of the protocol that connects a pair in the [native channel](crate::native). Until then, the pair uses TCP.
//!
//! A library's first send to a rank may block until that rank calls the library too. So only a rank that waits sends an
//! invitation, and its wait lasts until it has the answer. The peer accepts in a wait of its own, and sends the first
//! packet. Both waits last until each rank has a packet of the other.

use super::channel::NativePair;
use super::{Phase, Protocol};
use crate::native::{MAX_NATIVE_PEER_COUNT, NativeOperation, PairingStep};
use crate::record::{ChannelControl, PairingControl};

/// After a refused invitation, the next one needs twice the pair's records, or this many more.
const MAX_RETRY_RECORD_COUNT: u64 = 1024;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum PairingStage {
    #[default]
    Idle,
    /// The pair is in `Pairing::candidate_ranks`.
    Candidate,
    /// This rank's invitation has no answer.
    Invited,
    Withdrawn,
    /// The peer has accepted, and sends the first packet.
    AcceptedByPeer,
    /// This rank has accepted, and sends the first packet.
    Accepted,
    /// A packet of the peer has arrived.
    Connected,
}

impl PairingStage {
    fn is_accepted(self) -> bool {
        matches!(self, Self::AcceptedByPeer | Self::Accepted | Self::Connected)
    }
}

#[derive(Default)]
pub(super) struct Pairing {
    /// The peers that the next wait invites.
    candidate_ranks: Vec<u32>,
    /// The peers whose invitations the next wait accepts.
    inviting_ranks: Vec<u32>,
    /// The peers for which the present wait must last.
    pending_ranks: Vec<u32>,
    /// The peers for which the front end has yet to post receives.
    pub accepted_ranks: Vec<u32>,
    /// The number of pairs that have been accepted, or have an invitation of this rank.
    peer_count: usize,
}

impl Pairing {
    /// Makes an idle pair a candidate if it has enough records. The first pairs need one. Later ones need more, so that
    /// pairs which are rarely used do not exhaust `MAX_NATIVE_PEER_COUNT`.
    #[inline]
    pub(super) fn update_candidate(&mut self, rank: u32, pair: &mut NativePair) {
        let peer_count = self.peer_count + self.candidate_ranks.len();
        if pair.stage == PairingStage::Idle
            && peer_count < MAX_NATIVE_PEER_COUNT
            && pair.count_records() > pair.retry_record_count.max((peer_count * peer_count / 16) as u64)
        {
            pair.stage = PairingStage::Candidate;
            self.candidate_ranks.push(rank);
        }
    }

    #[inline]
    pub(super) fn is_pending(&self) -> bool {
        !self.pending_ranks.is_empty()
    }
}

impl Protocol {
    /// Returns whether [`PairingStep::Start`] has an effect.
    #[inline]
    pub(crate) fn has_pairing_work(&self) -> bool {
        let pairing = &self.channel.pairing;
        self.channel.is_open && !(pairing.candidate_ranks.is_empty() && pairing.inviting_ranks.is_empty())
    }

    /// Returns whether a peer may make its first native send to this rank, or waits for this rank's.
    pub(crate) fn has_pending_pairing(&self) -> bool {
        self.channel.pairing.pending_ranks.iter().any(|rank| !self.membership.has_failed(*rank))
    }

    pub(super) fn run_pairing_step(&mut self, step: PairingStep) {
        match step {
            PairingStep::Start => {
                let pairing = &mut self.channel.pairing;
                let [inviting_ranks, candidate_ranks] =
                    [&mut pairing.inviting_ranks, &mut pairing.candidate_ranks].map(std::mem::take);
                if matches!(self.phase, Phase::Running) {
                    inviting_ranks.into_iter().for_each(|rank| self.accept_invitation(rank));
                    candidate_ranks.into_iter().for_each(|rank| self.send_invitation(rank));
                }
            }
            PairingStep::Withdraw | PairingStep::End => {
                for rank in self.channel.pairing.pending_ranks.clone() {
                    if self.find_pairing_stage(rank) == Some(PairingStage::Invited) {
                        self.get_native_pair(rank).stage = PairingStage::Withdrawn;
                        self.push_pairing_control(rank, PairingControl::Withdrawal);
                    }
                }
                self.channel.pairing.pending_ranks.retain(|_| step != PairingStep::End);
            }
        }
    }

    pub(super) fn handle_pairing_control(&mut self, source: u32, control: PairingControl) {
        let stage = self.get_native_pair(source).stage;
        match control {
            // The invitations have crossed, and the peer has accepted or gets this rank's acceptance.
            _ if stage.is_accepted() => {}
            PairingControl::Invitation => self.channel.pairing.inviting_ranks.push(source),
            PairingControl::Withdrawal => {
                self.channel.pairing.inviting_ranks.retain(|rank| *rank != source);
                self.push_pairing_control(source, PairingControl::Refusal);
            }
            PairingControl::Acceptance => {
                self.get_native_pair(source).stage = PairingStage::AcceptedByPeer;
                self.channel.pairing.accepted_ranks.push(source);
            }
            PairingControl::Refusal => {
                let pair = self.get_native_pair(source);
                pair.stage = PairingStage::Idle;
                pair.retry_record_count = pair.count_records() + pair.count_records().min(MAX_RETRY_RECORD_COUNT);
                self.channel.pairing.peer_count -= 1;
                self.channel.pairing.pending_ranks.retain(|rank| *rank != source);
            }
        }
    }

    /// Handles the first packet of `source`, which shows that the library has connected the pair.
    #[cold]
    pub(super) fn connect_pair(&mut self, source: u32) {
        if std::mem::replace(&mut self.get_native_pair(source).stage, PairingStage::Connected) != PairingStage::Accepted
        {
            self.request_empty_packet(source);
        }
        self.channel.pairing.pending_ranks.retain(|rank| *rank != source);
    }

    #[inline]
    pub(super) fn take_accepted_ranks(&mut self, operations: &mut Vec<NativeOperation>) {
        while let Some(rank) = self.channel.pairing.accepted_ranks.pop() {
            operations.push(NativeOperation::AddPeer(rank));
        }
    }

    fn accept_invitation(&mut self, rank: u32) {
        let Some(stage) = self.find_pairing_stage(rank).filter(|stage| !stage.is_accepted()) else { return };
        let pairing = &mut self.channel.pairing;
        let is_counted = matches!(stage, PairingStage::Invited | PairingStage::Withdrawn);
        if !is_counted && pairing.peer_count >= MAX_NATIVE_PEER_COUNT {
            return;
        }
        pairing.peer_count += usize::from(!is_counted);
        pairing.pending_ranks.push(rank);
        pairing.accepted_ranks.push(rank);
        self.get_native_pair(rank).stage = PairingStage::Accepted;
        self.push_pairing_control(rank, PairingControl::Acceptance);
        self.request_empty_packet(rank);
    }

    fn send_invitation(&mut self, rank: u32) {
        if self.find_pairing_stage(rank) != Some(PairingStage::Candidate) {
            return;
        }
        if self.channel.pairing.peer_count >= MAX_NATIVE_PEER_COUNT {
            return self.get_native_pair(rank).stage = PairingStage::Idle;
        }
        self.get_native_pair(rank).stage = PairingStage::Invited;
        self.channel.pairing.peer_count += 1;
        self.channel.pairing.pending_ranks.push(rank);
        self.push_pairing_control(rank, PairingControl::Invitation);
    }

    /// Returns `None` if `rank` has failed, or has no numbered records.
    fn find_pairing_stage(&self, rank: u32) -> Option<PairingStage> {
        Some(self.peers.get(&rank)?.native_pair.as_ref()?.stage)
    }

    fn push_pairing_control(&mut self, rank: u32, control: PairingControl) {
        self.push_channel_control(rank, ChannelControl::Pairing(control));
    }
}
