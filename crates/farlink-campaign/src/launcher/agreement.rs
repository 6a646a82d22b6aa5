//! From the listing of a site's checkpoints to the start of an attempt.

use std::collections::BTreeSet;
use std::time::Duration;

use farlink_proto::Time;

use super::attempt::AttemptState;
use super::listings::MIN_LISTING_INTERVAL;
use super::{Action, Launcher, Listing, Phase};
use crate::history::{EarlierRanks, EndEvidence};
use crate::offer::{Inventory, Offer, Proposal, describe_listing_error};
use crate::peers::Peer;
use crate::selection::Selection;
use crate::{Attempt, Observations, Outcome, OutcomeKind};

/// An older listing is repeated before a proposal to other launchers: they may have been queued for hours.
const LISTING_LIFETIME: Duration = Duration::from_secs(10);
/// The *listing timeout* is how long a site repeats a listing that may be short, late or failed. It is the duration of the
/// last attempt, which bounds the work that such a listing can lose, within these limits. The greater one is the
/// default `acdirmax` of NFS.
const MIN_LISTING_TIMEOUT: Duration = Duration::from_secs(5);
pub(super) const MAX_LISTING_TIMEOUT: Duration = Duration::from_mins(1);
/// A listing that may be short is repeated for this long also if the command has ended long ago.
pub(super) const MIN_REPETITION_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Agreement {
    /// When the site's last command ended. Absent before the first attempt.
    exit_time: Option<Time>,
    /// No listing begins before this time.
    resume_time: Time,
    /// When the first listing began, and when the pending one did.
    first_listing_time: Option<Time>,
    pending_listing_time: Option<Time>,
    /// When the first of the listings began that have failed since the last successful one.
    failure_time: Option<Time>,
    /// When the last listing ended, and the union of all. It is an error if all have failed, or the final one has.
    listing: Option<(Time, Listing)>,
    is_final: bool,
    /// The launchers for which the listing is recent enough.
    launcher_ids: Vec<u64>,
    proposal: Option<Proposal>,
}

impl Agreement {
    pub fn after_attempt(exit_time: Time, resume_time: Time) -> Self {
        Self { exit_time: Some(exit_time), resume_time, ..Self::default() }
    }
}

/// An attempt on which the sites have agreed.
pub(super) struct Preparation {
    attempt: Attempt,
    selection: Selection,
    /// The listing of the agreement.
    listing: BTreeSet<u64>,
    /// Absent until the result of [`Action::FindRunningAttempts`]. The flag is whether that has had any attempt.
    earlier_ranks: Option<(EarlierRanks, bool)>,
    /// When the next discard or listing is due. Absent while one is pending.
    next_listing_time: Option<Time>,
    /// The end of the listing timeout.
    end_time: Time,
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
        let Observations { end_evidence, evidence, .. } = self.history.observations;
        let may_have_partial_files = !self.settings.can_discard && !evidence.has_succeeded;
        let earlier_ranks = match end_evidence {
            _ if is_last_running => EarlierRanks::MayRun,
            EndEvidence::Absent => EarlierRanks::MayRun,
            EndEvidence::LocksOfThisSite => EarlierRanks::MayHaveLeftFiles,
            EndEvidence::Locks if may_have_partial_files => EarlierRanks::MayHaveLeftFiles,
            EndEvidence::Locks | EndEvidence::NoJoin => EarlierRanks::LastEnded,
        };
        preparation.earlier_ranks = Some((earlier_ranks, !attempts.is_empty()));
        preparation.next_listing_time = Some(Time(0));
    }

    /// Handles the result of [`Action::ListCheckpoints`] or [`Action::DiscardCheckpoints`].
    pub fn handle_listing(&mut self, now: Time, listing: Listing) {
        let listing_timeout = self.compute_listing_timeout(now);
        match &mut self.phase {
            Phase::Agreeing(agreement) => {
                let (first_time, begin_time) =
                    (agreement.first_listing_time.unwrap_or(now), agreement.pending_listing_time.take());
                agreement.failure_time = agreement.failure_time.or(begin_time).filter(|_| listing.is_err());
                let start_time = agreement.failure_time.or(agreement.exit_time).unwrap_or(first_time);
                let final_time = (start_time + listing_timeout).max(first_time + MIN_REPETITION_TIME);
                let is_complete = begin_time >= Some(self.visibility_time);
                agreement.is_final |= is_complete && begin_time >= Some(final_time);
                let is_final = agreement.is_final;
                let listing = match (agreement.listing.take(), listing) {
                    (Some((_, Ok(earlier))), Ok(listing)) => Ok(&earlier | &listing),
                    // A failed listing shows nothing about the files that the earlier ones lack, so the offer is unchanged.
                    (Some((_, Ok(earlier))), Err(_)) if !is_final => {
                        agreement.listing = Some((now, Ok(earlier)));
                        return;
                    }
                    (Some((_, Err(earlier))), Err(_)) => Err(earlier),
                    (_, listing) => listing,
                };
                agreement.listing = Some((now, listing.clone()));
                self.status.offer = Some(self.create_offer(&listing, is_complete, is_final));
            }
            Phase::Preparing(Preparation { attempt, next_listing_time, end_time, .. }) => match listing {
                Ok(listing) if listing.contains(&attempt.checkpoint) => self.start_attempt(now, listing),
                _ if now < *end_time => *next_listing_time = Some(now + MIN_LISTING_INTERVAL),
                result => {
                    let error = result.err().unwrap_or_else(|| {
                        format!(
                            "checkpoint {} was listed before the agreement, and is not listed after it",
                            attempt.checkpoint
                        )
                    });
                    self.stop_launch(now, describe_listing_error(self.get_site_name(self.settings.site), &error));
                }
            },
            _ => {}
        }
    }

    /// It leaves most of a short allocation to the attempt.
    fn compute_listing_timeout(&self, now: Time) -> Duration {
        let limit = self
            .settings
            .deadline
            .map_or(Duration::MAX, |deadline| (deadline - now).saturating_sub(self.settings.deadline_margin) / 4);
        self.history.observations.evidence.duration.min(limit).max(MIN_LISTING_TIMEOUT)
    }

    fn create_offer(&self, listing: &Listing, is_complete: bool, is_final: bool) -> Offer {
        let exhausted = self.repeated_failures.as_ref();
        let exhausted = exhausted.filter(|(_, count, _)| *count >= self.settings.max_repeated_failures);
        let exhausted_checkpoint = exhausted.map(|(checkpoint, count, fault)| {
            let reason =
                format!("--max-repeated-failures ({count}) is reached without a common checkpoint after {checkpoint}");
            (*checkpoint, fault.add_reason(&reason))
        });
        let stalled_checkpoint = || Some((self.history.get_start_checkpoint(), self.find_stalled_chain()?));
        Offer {
            launcher_id: self.settings.launcher_id,
            started_count: self.started_count,
            campaign_id: self.history.observations.campaign_id,
            last_attempt: self.history.get_last_attempt(),
            evidence: self.history.observations.evidence,
            max_lag_count: self.history.observations.max_lag_count,
            inventory: match listing {
                Ok(listing) => Ok(Inventory::new(&self.history, listing)),
                Err(error) => Err(describe_listing_error(self.get_site_name(self.settings.site), error)),
            },
            is_complete,
            is_final,
            late_write_ranges: self.history.iter_late_write_ranges().collect(),
            late_attempt_count: self.history.count_late_attempts(),
            exhausted_checkpoint: exhausted_checkpoint.or_else(stalled_checkpoint),
        }
    }

    pub(super) fn advance_agreement(&mut self, now: Time) {
        let Phase::Agreeing(agreement) = &self.phase else { return };
        if let Some((proposal, (_, listing))) = agreement.proposal.as_ref().zip(agreement.listing.as_ref())
            && self.is_confirmed(proposal)
        {
            return self.apply_decision(now, proposal.clone(), listing.clone().unwrap_or_default());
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
        match (agreement.listing.as_ref(), proposal) {
            _ if agreement.pending_listing_time.is_some() || now < agreement.resume_time => return,
            (None, _) => {}
            (Some(_), None) => return,
            (Some(&(time, _)), Some(proposal)) => {
                let launcher_ids = proposal.launcher_ids.clone();
                if launcher_ids != agreement.launcher_ids && now - time >= LISTING_LIFETIME {
                    *agreement = Agreement { launcher_ids, exit_time: agreement.exit_time, ..Agreement::default() };
                } else {
                    (agreement.launcher_ids, agreement.proposal) =
                        (launcher_ids, Some(proposal).filter(|proposal| !proposal.is_premature));
                    self.status.proposal_id = agreement.proposal.as_ref().map(|proposal| proposal.id);
                    if agreement.proposal.is_some() || agreement.is_final || now - time < MIN_LISTING_INTERVAL {
                        return;
                    }
                }
            }
        }
        agreement.first_listing_time.get_or_insert(now);
        (agreement.pending_listing_time, self.status.proposal_id) = (Some(now), None);
        self.actions.push_back(Action::ListCheckpoints);
    }

    /// Returns the proposal for the current offers, if every site has one.
    fn create_proposal(&self, now: Time) -> Option<Proposal> {
        // That launcher has been killed, or makes this one a duplicate once it has read its notice.
        if self.peers.iter_site(self.settings.site).any(|peer| self.has_precedence(now, peer)) {
            return None;
        }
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
            Ok((attempt, selection)) => {
                self.actions.extend(selection.warning.clone().map(Action::ReportWarning));
                let (earlier_ranks, next_listing_time, end_time) =
                    (None, None, now + self.compute_listing_timeout(now));
                let earlier_attempts = self.history.iter_attempts_for_start(attempt.checkpoint).collect();
                self.phase = Phase::Preparing(Preparation {
                    attempt,
                    selection,
                    listing,
                    earlier_ranks,
                    next_listing_time,
                    end_time,
                });
                self.ended_attempt = self.history.get_last_attempt();
                // This precedes the listing, which then has all checkpoints of the ranks that have ended.
                self.actions.push_back(Action::FindRunningAttempts(earlier_attempts));
            }
        }
    }

    pub(super) fn advance_preparation(&mut self, now: Time) {
        if let Some(outcome) = self.find_stop_reason(now) {
            return self.stop_launch(now, outcome);
        }
        let Phase::Preparing(preparation) = &mut self.phase else { return };
        if preparation.next_listing_time.take_if(|time| now >= *time).is_some() {
            self.actions.push_back(match self.settings.can_discard {
                true => Action::DiscardCheckpoints(preparation.attempt),
                false => Action::ListCheckpoints,
            });
        }
    }

    fn start_attempt(&mut self, now: Time, mut checkpoints: BTreeSet<u64>) {
        let Phase::Preparing(Preparation { attempt, selection, listing, earlier_ranks, .. }) = &self.phase else {
            return;
        };
        let (earlier_ranks, is_locked) = earlier_ranks.expect("`handle_running_attempts` has requested the listing");
        // A listing may be short. Only the discard command removes a leftover, or the user between two launches.
        let recorded = self.history.iter_checkpoints().filter(|_| self.started_count > 0);
        let may_exist = |checkpoint: &u64| !self.settings.can_discard || *checkpoint <= attempt.checkpoint;
        checkpoints.extend(listing.iter().copied().chain(recorded).filter(may_exist));
        let (attempt, reached_checkpoint) = (*attempt, selection.reached_checkpoint);
        self.status.newest_checkpoint = 0;
        self.history.begin_attempt(attempt, selection, &checkpoints, earlier_ranks);
        (self.started_count, self.status.is_running, self.wait_start_time) = (self.started_count + 1, true, now);
        self.phase = Phase::Attempting(Box::new(AttemptState::new(now, attempt, reached_checkpoint, is_locked)));
        self.actions.push_back(Action::StartAttempt(
            attempt,
            self.history.clone(),
            std::mem::take(&mut self.silent_ranks),
        ));
    }

    /// `peer` is another launcher of this site.
    fn has_precedence(&self, now: Time, peer: &Peer) -> bool {
        peer.is_live(now) && (peer.status.is_running || peer.id < self.settings.launcher_id)
    }

    /// Returns the outcome if another launcher of this site has precedence. Its notice names this launcher, so it is not
    /// the last one of a killed predecessor.
    fn find_duplicate(&self, now: Time) -> Option<Outcome> {
        let (site, own_id) = (self.settings.site, self.settings.launcher_id);
        let is_original =
            |peer: &Peer| self.has_precedence(now, peer) && peer.status.known_launchers.contains(&(own_id, false));
        self.peers.iter_site(site).any(is_original).then(|| {
            let message = format!("another `farlink launch` of site {:?} is running", self.get_site_name(site));
            Outcome::new(OutcomeKind::Duplicate, message)
        })
    }
}
