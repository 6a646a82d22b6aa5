//! From the listing of a site's checkpoints to the start of an attempt.

use std::collections::BTreeSet;
use std::time::Duration;

use farlink_proto::Time;

use super::attempt::AttemptState;
use super::{Action, Launcher, Listing, Phase};
use crate::history::EarlierRanks;
use crate::offer::{Offer, Proposal, describe_listing_error, group_checkpoints};
use crate::peers::Peer;
use crate::{Attempt, Outcome, OutcomeKind};

/// An older listing is repeated before a proposal: the other sites may have been queued for hours.
const LISTING_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Agreement {
    is_listing: bool,
    /// The last listing, and when it ended.
    listing: Option<(Time, BTreeSet<u64>)>,
    proposal: Option<Proposal>,
}

/// An attempt on which the sites have agreed.
#[derive(Clone, Copy)]
pub(super) struct Preparation {
    attempt: Attempt,
    /// See [`Proposal::newest_checkpoint`].
    newest_checkpoint: u64,
    /// Absent until the result of [`Action::FindRunningAttempts`].
    earlier_ranks: Option<EarlierRanks>,
    must_discard: bool,
}

impl Launcher {
    /// Handles the result of [`Action::FindRunningAttempts`].
    pub fn handle_running_attempts(&mut self, attempts: &[Attempt]) {
        let preparation = match &mut self.phase {
            Phase::Preparing(preparation) => preparation,
            Phase::Attempting(state) => return state.silence.handle_running_attempts(attempts),
            _ => return,
        };
        let is_last_running = self.history.get_last_attempt().is_some_and(|attempt| attempts.contains(&attempt));
        // A file system drops the locks of a silent node, which may still return. That doubt ends with the allocation:
        // a model that writes one checkpoint in each would otherwise never progress.
        let site_ranks = self.settings.job.sites[self.settings.site].ranks.clone().into();
        preparation.earlier_ranks = Some(if is_last_running || self.silent_ranks.overlaps(&site_ranks) {
            EarlierRanks::MayRun
        } else if !self.silent_ranks.is_empty() {
            EarlierRanks::MayRunElsewhere
        } else if attempts.is_empty() && self.started_count == 0 {
            EarlierRanks::AllEnded
        } else {
            EarlierRanks::LastEnded
        });
        let Preparation { attempt, must_discard, .. } = *preparation;
        if must_discard {
            self.clear_progress();
        }
        self.actions.push_back(if must_discard {
            Action::DiscardCheckpoints(attempt)
        } else {
            Action::ListCheckpoints
        });
    }

    /// Handles the result of [`Action::ListCheckpoints`] or [`Action::DiscardCheckpoints`].
    pub fn handle_listing(&mut self, now: Time, listing: Listing) {
        let site_name = &self.settings.job.sites[self.settings.site].name;
        match &mut self.phase {
            Phase::Agreeing(agreement) => {
                let exhausted = self.repeated_failures.as_ref();
                let exhausted = exhausted.filter(|(_, count, _)| *count >= self.settings.max_repeated_failures);
                self.status.offer = Some(Offer {
                    launcher_id: self.settings.launcher_id,
                    started_count: self.started_count,
                    last_attempt_number: self.history.get_last_attempt().map_or(0, |attempt| attempt.number),
                    last_start_checkpoint: self.history.get_last_attempt().map_or(0, |attempt| attempt.checkpoint),
                    progress: self.history.progress.clone(),
                    checkpoints: group_checkpoints(site_name, &self.history, &listing),
                    late_writer: self.history.get_late_writer(),
                    late_attempt_count: self.history.count_late_attempts(),
                    exhausted_checkpoint: exhausted.map(|(checkpoint, count, fault)| {
                        let reason = format!(
                            "--max-repeated-failures ({count}) is reached without a common checkpoint after {checkpoint}"
                        );
                        (*checkpoint, fault.add_reason(&reason))
                    }),
                });
                (agreement.is_listing, agreement.listing) = (false, Some((now, listing.unwrap_or_default())));
            }
            &mut Phase::Preparing(preparation @ Preparation { attempt, .. }) => match listing {
                Ok(listing) if listing.contains(&attempt.checkpoint) => self.start_attempt(now, preparation, &listing),
                result => {
                    let error = result.err().unwrap_or_else(|| {
                        format!(
                            "checkpoint {} was listed before the agreement, and is not listed after it",
                            attempt.checkpoint
                        )
                    });
                    self.stop_launch(now, describe_listing_error(site_name, &error));
                }
            },
            _ => {}
        }
    }

    pub(super) fn advance_agreement(&mut self, now: Time) {
        let Phase::Agreeing(agreement) = &self.phase else { return };
        if let Some((proposal, (_, listing))) = agreement.proposal.as_ref().zip(agreement.listing.as_ref())
            && self.is_confirmed(proposal)
        {
            return self.apply_decision(now, proposal.clone(), listing.clone());
        }
        // A launcher may stop for the decision on a proposal before this one has seen the proposals of all sites.
        let shared_ids = agreement.proposal.as_ref().map(|proposal| &proposal.launcher_ids).filter(|ids| {
            let mut stops = self.peers.iter_selected(ids).flat_map(|peer| &peer.status.stop);
            stops.any(|(_, stopped_ids)| stopped_ids == *ids)
        });
        self.member_ids = shared_ids.unwrap_or(&self.member_ids).clone();
        if let Some(outcome) = self.find_duplicate(now).or_else(|| self.find_stop_reason(now)) {
            return self.stop_launch(now, outcome);
        }
        let proposal = self.create_proposal(now);
        let Phase::Agreeing(agreement) = &mut self.phase else { return };
        let proposal = proposal.filter(|new| agreement.proposal.as_ref().is_none_or(|old| old.id != new.id));
        match &agreement.listing {
            _ if agreement.is_listing => {}
            Some(_) if proposal.is_none() => {}
            Some((time, _)) if now - *time < LISTING_LIFETIME => {
                self.status.proposal_id = proposal.as_ref().map(|proposal| proposal.id);
                agreement.proposal = proposal;
            }
            _ => {
                (agreement.is_listing, agreement.proposal, self.status.proposal_id) = (true, None, None);
                self.actions.push_back(Action::ListCheckpoints);
            }
        }
    }

    /// Returns the proposal for the current offers, if every site has one.
    fn create_proposal(&self, now: Time) -> Option<Proposal> {
        let find_offer = |site| match site == self.settings.site {
            true => self.status.offer.as_ref(),
            false => self.peers.find_current(now, site)?.status.offer.as_ref(),
        };
        let offers: Vec<_> = (0..self.settings.job.sites.len()).map(find_offer).collect::<Option<_>>()?;
        Some(Proposal::from_offers(&self.settings.job, self.settings.site, &offers))
    }

    /// Returns whether every other launcher has made `proposal` too, which proves that its offer was current.
    fn is_confirmed(&self, proposal: &Proposal) -> bool {
        self.peers.iter_selected(&proposal.launcher_ids).all(|peer| match proposal.decision {
            Ok(_) => peer.status.takes_part(proposal.id),
            Err(_) => peer.status.proposal_id == Some(proposal.id),
        })
    }

    fn apply_decision(&mut self, now: Time, proposal: Proposal, listing: BTreeSet<u64>) {
        (self.member_ids, self.status.offer) = (proposal.launcher_ids, None);
        match proposal.decision {
            Err(outcome) => self.stop_launch(now, outcome),
            Ok(_) if self.is_deadline_near(now) => self.stop_launch(now, self.describe_deadline()),
            Ok(attempt) => {
                let is_protected = attempt.checkpoint < self.history.find_protected_checkpoint(&listing);
                self.phase = Phase::Preparing(Preparation {
                    attempt,
                    newest_checkpoint: proposal.newest_checkpoint,
                    earlier_ranks: None,
                    must_discard: self.settings.can_discard && !is_protected,
                });
                self.ended_attempt = self.history.get_last_attempt();
                // This precedes the listing, which then has all checkpoints of the ranks that have ended.
                self.actions.push_back(Action::FindRunningAttempts(self.history.iter_recent_attempts().collect()));
            }
        }
    }

    fn start_attempt(&mut self, now: Time, preparation: Preparation, listing: &BTreeSet<u64>) {
        let Preparation { attempt, newest_checkpoint, earlier_ranks, .. } = preparation;
        let earlier_ranks = earlier_ranks.expect("`handle_running_attempts` has requested the listing");
        self.history.begin_attempt(attempt, listing, newest_checkpoint, earlier_ranks);
        (self.started_count, self.status.is_running) = (self.started_count + 1, true);
        self.phase = Phase::Attempting(Box::new(AttemptState::new(now, attempt)));
        self.actions.push_back(Action::StartAttempt(
            attempt,
            self.history.clone(),
            std::mem::take(&mut self.silent_ranks),
        ));
    }

    /// Returns the outcome if another launcher of this site has precedence. Its notice names this launcher, so it is not
    /// the last one of a killed predecessor.
    fn find_duplicate(&self, now: Time) -> Option<Outcome> {
        let (site, own_id) = (self.settings.site, self.settings.launcher_id);
        let has_precedence = |peer: &Peer| {
            peer.is_live(now)
                && peer.status.known_launchers.contains(&(own_id, false))
                && (peer.status.is_running || peer.id < own_id)
        };
        self.peers.iter_site(site).any(has_precedence).then(|| {
            let message = format!("another `farlink launch` of site {:?} is running", self.get_site_name(site));
            Outcome::new(OutcomeKind::Duplicate, message)
        })
    }
}
