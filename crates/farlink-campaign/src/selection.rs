//! Selects the checkpoint of the next attempt from the offers of all sites. See `journal/checkpoint-rules.md`.
//!
//! An attempt discards or overwrites everything after its checkpoint. So it starts only from the greatest checkpoint that
//! one attempt of this campaign has written at every site, and only if nothing after that must be kept.

use std::collections::{BTreeMap, BTreeSet};

use farlink_config::Job;

use crate::history::Origin;
use crate::offer::{CheckpointSet, Inventory, Offer};
use crate::{Outcome, OutcomeKind};

/// A message shows this many of each site's newest checkpoints.
const SHOWN_CHECKPOINT_COUNT: usize = 8;
/// A site may be this many intervals between common checkpoints ahead of another: a regular one, and that of a signal.
const MAX_LEAD_INTERVALS: usize = 2;

/// The checkpoint of an attempt, and what the sites record with it.
#[derive(Clone)]
pub(crate) struct Selection {
    pub checkpoint: u64,
    /// Absent if no site has one yet.
    pub campaign_id: Option<u64>,
    /// The numbers that no attempt may read.
    pub unusable_checkpoints: BTreeSet<u64>,
    /// The greatest checkpoint that an attempt has written at any site, or `checkpoint`, apart from `later_ranges`.
    pub newest_checkpoint: u64,
    /// The greatest checkpoint that all sites list from one attempt, also if a late writer makes it unusable.
    pub reached_checkpoint: u64,
    /// Whether only the success of its attempt makes `checkpoint` usable. A late writer's may then still follow.
    pub may_precede_late_write: bool,
    /// Whether the user has removed later checkpoints at every site.
    pub is_rollback: bool,
    /// Where else the last attempt may have ended, as pairs of a checkpoint that it has then completed and the newest one:
    /// among the removed checkpoints, or at those that a late writer from before a rollback may have written in its place.
    pub later_ranges: Vec<(u64, u64)>,
    /// Whether no listing lacks a later checkpoint that a record, another listing or a signal leads to expect.
    pub are_listings_consistent: bool,
    /// Describes the later checkpoints that the attempt gives up.
    pub warning: Option<String>,
}

/// The checkpoints of all sites. Each slice and vector is indexed like `Job::sites`.
struct Survey<'a> {
    job: &'a Job,
    offers: &'a [&'a Offer],
    inventories: Vec<&'a Inventory>,
    /// What each site lists. A number that is unusable at any site is `Origin::Ambiguous` at all.
    listed: Vec<CheckpointSet>,
    /// The same, with what its record has.
    known: Vec<CheckpointSet>,
    unusable_checkpoints: BTreeSet<u64>,
    /// What all sites list from one attempt, and the part of that which has not passed every late writer.
    matching: CheckpointSet,
    unpassed: CheckpointSet,
}

/// `offers` is indexed like `job.sites`.
pub(crate) fn select_checkpoint(job: &Job, offers: &[&Offer]) -> Result<Selection, Outcome> {
    let inventories = offers.iter().map(|offer| offer.inventory.as_ref().map_err(Outcome::clone));
    let survey = Survey::new(job, offers, inventories.collect::<Result<_, _>>()?);
    survey.check_records().and_then(|()| survey.select_checkpoint()).map_err(|problem| {
        Outcome::new(OutcomeKind::NoCheckpoint, format!("{problem}. The listings: {}", survey.describe_listings(0)))
    })
}

fn intersect_sets<T: Ord + Copy>(sets: &[BTreeSet<T>]) -> BTreeSet<T> {
    sets[0].iter().filter(|entry| sets.iter().all(|set| set.contains(entry))).copied().collect()
}

/// Iterates over the usable entries of `set` after `checkpoint`.
fn iter_later(set: &CheckpointSet, checkpoint: u64) -> impl DoubleEndedIterator<Item = &(u64, Origin)> {
    set.iter().filter(move |(number, origin)| *number > checkpoint && *origin != Origin::Ambiguous)
}

impl<'a> Survey<'a> {
    fn new(job: &'a Job, offers: &'a [&'a Offer], inventories: Vec<&'a Inventory>) -> Self {
        let list_sets = |includes_missing| {
            Vec::from_iter(inventories.iter().map(|inventory| inventory.list_checkpoints(includes_missing)))
        };
        let (listed, known) = (list_sets(false), list_sets(true));
        // A site that has missed the start of an attempt still has the late writer that this attempt has passed.
        let iter_writers = |&offer: &&'a Offer| {
            let attempts = offers.iter().flat_map(|other| other.last_attempt);
            let later_attempts = attempts.filter(|attempt| attempt.number > offer.get_last_number());
            let start_checkpoint = later_attempts.map(|attempt| attempt.checkpoint).max().unwrap_or(0);
            let unlocked = offer.last_attempt.map(Origin::from).zip(offer.evidence.unlocked_checkpoint);
            let ranges = offer.late_write_ranges.iter();
            ranges
                .filter(move |range| start_checkpoint <= range.writer.newest_checkpoint)
                .map(move |range| (range, unlocked))
        };
        let writers = Vec::from_iter(offers.iter().flat_map(iter_writers));
        let common = intersect_sets(&known);
        let has_signal = offers.iter().any(|offer| offer.evidence.has_signal);
        let late_attempt_count =
            offers.iter().map(|offer| offer.late_attempt_count).min().filter(|_| has_signal).unwrap_or(0);
        let is_unusable = |entry @ (number, origin): (u64, Origin)| {
            origin == Origin::Ambiguous
                || writers.iter().any(|(writer, unlocked)| {
                    !unlocked.is_some_and(|(last_origin, checkpoint)| origin == last_origin && number > checkpoint)
                        && writer.may_write(entry, &common, late_attempt_count)
                })
        };
        let unusable = known.iter().flatten().filter(|entry| is_unusable(**entry));
        let unusable_checkpoints = BTreeSet::from_iter(unusable.map(|(number, _)| *number));
        let mark_entry = |(number, origin): (u64, Origin)| {
            (number, if unusable_checkpoints.contains(&number) { Origin::Ambiguous } else { origin })
        };
        let mark_sets = |sets: Vec<CheckpointSet>| {
            Vec::from_iter(sets.into_iter().map(|set| set.into_iter().map(mark_entry).collect()))
        };
        let matching = CheckpointSet::from_iter(iter_later(&intersect_sets(&listed), 0).copied());
        let is_unpassed = |entry: &(u64, Origin)| {
            let mut writers = offers.iter().flat_map(|offer| &offer.late_write_ranges);
            writers.any(|writer| writer.may_write(*entry, &common, late_attempt_count))
        };
        let unpassed = matching.iter().copied().filter(is_unpassed).collect();
        let (listed, known) = (mark_sets(listed), mark_sets(known));
        Self { job, offers, inventories, listed, known, unusable_checkpoints, matching, unpassed }
    }

    fn find_campaign_id(&self) -> Option<u64> {
        self.offers.iter().find_map(|offer| offer.campaign_id)
    }

    /// Requires that all records are current, and of one campaign.
    fn check_records(&self) -> Result<(), String> {
        // An attempt writes a checkpoint only after its ranks have joined, and so after every site has saved its history.
        let check_record = |offer: &Offer| {
            if offer.campaign_id.is_some_and(|id| Some(id) != self.find_campaign_id()) {
                return Some("belongs to another campaign than that of another site".to_owned());
            }
            self.listed.iter().flatten().find_map(|(checkpoint, origin)| {
                let Origin::Attempt { number, .. } = *origin else { return None };
                let state = if number > offer.get_last_number() {
                    "is missing or outdated"
                } else if number == offer.get_last_number() && offer.last_attempt.map(Origin::from) != Some(*origin) {
                    "belongs to another campaign"
                } else {
                    return None;
                };
                Some(format!("{state}: it lacks attempt {number}, which wrote checkpoint {checkpoint} at another site"))
            })
        };
        let problem = self.offers.iter().zip(&self.job.sites).find_map(|(offer, site)| {
            Some(format!(
                "the campaign record of site {:?} {}. Launch the sites of one campaign together, or restore the record; or \
                 remove the checkpoints that do not belong together and the records of all sites, which starts a new campaign",
                site.name,
                check_record(offer)?
            ))
        });
        problem.map_or(Ok(()), Err)
    }

    fn select_checkpoint(&self) -> Result<Selection, String> {
        let common = intersect_sets(&self.listed);
        let start @ &(checkpoint, _) = common
            .iter()
            .rfind(|(_, origin)| *origin != Origin::Ambiguous)
            .ok_or("the sites have no common checkpoint")?;
        let confirmed = CheckpointSet::from_iter(iter_later(&intersect_sets(&self.known), checkpoint).copied());
        // Between two launches, the user may remove a bad checkpoint and the later ones at every site.
        let is_rollback = !confirmed.is_empty()
            && checkpoint > 0
            && self.offers.iter().all(|offer| offer.started_count == 0)
            && self.listed.iter().all(|set| set.is_disjoint(&confirmed));
        let find_loss = |site: usize| {
            let supplied_checkpoint = self.inventories[site].supplied_checkpoint;
            let reason = if supplied_checkpoint > checkpoint {
                format!(
                    "has checkpoint {supplied_checkpoint}, which no attempt has written as far as its record shows, and \
                     which one could overwrite"
                )
            } else if is_rollback {
                return None;
            } else if let Some((lost, _)) = confirmed.difference(&self.listed[site]).last() {
                format!("no longer lists checkpoint {lost}, which every site has had")
            } else {
                self.describe_unexplained_gap(site, checkpoint)?
            };
            Some(format!("site {:?} {reason}", self.job.sites[site].name))
        };
        if let Some(loss) = (0..self.offers.len()).find_map(find_loss) {
            let remedy = match checkpoint {
                0 if !confirmed.is_empty() || self.offers.iter().any(|offer| offer.evidence.has_succeeded) => {
                    "to start over, remove the checkpoints and the campaign records of all sites".to_owned()
                }
                _ => format!("to continue from {checkpoint}, move the later ones away at every site, and launch again"),
            };
            return Err(format!(
                "the greatest common checkpoint is {checkpoint}, but {loss}. Correct --list-checkpoints or restore the \
                 missing checkpoints; or, {remedy}"
            ));
        }
        let mut newest_checkpoints = self.find_newest_checkpoints(checkpoint);
        let newest_checkpoint = newest_checkpoints.values().copied().fold(checkpoint, u64::max);
        let (newest_checkpoint, later_ranges) = match confirmed.last().filter(|_| is_rollback) {
            Some(&(removed, _)) => (checkpoint, vec![(removed, newest_checkpoint.max(removed))]),
            None => (newest_checkpoints.remove(&checkpoint).unwrap_or(checkpoint), Vec::from_iter(newest_checkpoints)),
        };
        let has_leftover = self.listed.iter().flatten().any(|(number, _)| *number > checkpoint);
        let warning = match confirmed.last() {
            Some((newest, _)) => {
                Some(format!("no site lists checkpoint {newest} any more, so the campaign goes back to {checkpoint}"))
            }
            None => has_leftover.then(|| {
                let listings = self.describe_listings(checkpoint + 1);
                format!("no checkpoint after {checkpoint} is usable at every site, so these are given up: {listings}")
            }),
        };
        Ok(Selection {
            checkpoint,
            campaign_id: self.find_campaign_id(),
            unusable_checkpoints: self.unusable_checkpoints.clone(),
            newest_checkpoint,
            reached_checkpoint: self.matching.last().map_or(checkpoint, |(number, _)| *number),
            may_precede_late_write: self.unpassed.contains(start),
            is_rollback,
            later_ranges,
            are_listings_consistent: !is_rollback
                && self.listed.iter().all(|set| iter_later(set, checkpoint).next().is_none())
                && !(0..self.offers.len()).any(|site| self.lacks_signal_checkpoint(site)),
            warning,
        })
    }

    /// Divides the written checkpoints after `checkpoint` at the lower limit of each late writer. Returns the newest one
    /// of each part, by the limit before it.
    fn find_newest_checkpoints(&self, checkpoint: u64) -> BTreeMap<u64, u64> {
        let ranges = self.offers.iter().flat_map(|offer| &offer.late_write_ranges);
        let limits = BTreeSet::from_iter(ranges.map(|range| range.completed_checkpoint));
        let written =
            self.known.iter().flatten().filter(|(number, origin)| *number > checkpoint && *origin != Origin::Supplied);
        let find_limit = |number| limits.range(checkpoint..number).next_back().copied().unwrap_or(checkpoint);
        let numbers = BTreeSet::from_iter(written.map(|(number, _)| *number));
        numbers.into_iter().map(|number| (find_limit(number), number)).collect()
    }

    /// Returns whether the command of `site` has succeeded after a signal, and the site knows no checkpoint of that attempt.
    fn lacks_signal_checkpoint(&self, site: usize) -> bool {
        let Offer { evidence, last_attempt, .. } = self.offers[site];
        let newest_checkpoint = self.known[site].last().map_or(0, |(number, _)| *number);
        evidence.has_signal
            && evidence.has_succeeded
            && last_attempt.is_some_and(|attempt| newest_checkpoint <= attempt.checkpoint)
    }

    /// Returns why neither a failure nor its own interval explains that `site` lists too little after `checkpoint`.
    fn describe_unexplained_gap(&self, site: usize, checkpoint: u64) -> Option<String> {
        let (offer, listed) = (self.offers[site], &self.listed[site]);
        let newest_checkpoint = listed.last().map_or(0, |(number, _)| *number);
        if newest_checkpoint == 0 && self.lacks_signal_checkpoint(site) {
            return Some("has completed an attempt after the signal for a checkpoint".to_owned());
        }
        // A restart after another site's failure must not depend on a last checkpoint that no signal has requested.
        let is_completed = offer.evidence.has_succeeded && offer.started_count == 0;
        let completed_origin = offer.last_attempt.map(Origin::from).filter(|_| is_completed);
        (0..self.offers.len()).find_map(|other| {
            let later = Vec::from_iter(iter_later(&self.listed[other], newest_checkpoint.max(checkpoint)));
            // A listing that has never had a checkpoint may be unable to show one.
            let max_count = match newest_checkpoint {
                0 => 1 + usize::from(self.offers.iter().any(|offer| offer.evidence.has_signal)),
                _ => (MAX_LEAD_INTERVALS + offer.max_lag_count) * self.count_interval_checkpoints(other),
            };
            let &&(number, origin) = later.last()?;
            // A launch may have discarded it, because a third site lacks it, and have ended before its attempt.
            if self.known[site].contains(&(number, origin)) {
                None
            } else if Some(origin) == completed_origin {
                Some(format!("has completed its last attempt without checkpoint {number}, which another site lists"))
            } else {
                (later.len() > max_count)
                    .then(|| format!("would then lack all {} checkpoints of another site", later.len()))
            }
        })
    }

    /// Returns the most checkpoints that `site` has had after one number of all sites and up to the next, at least 1.
    fn count_interval_checkpoints(&self, site: usize) -> usize {
        let sets =
            Vec::from_iter(self.known.iter().map(|set| BTreeSet::from_iter(set.iter().map(|(number, _)| *number))));
        let (numbers, limits) = (Vec::from_iter(sets[site].iter().copied()), Vec::from_iter(intersect_sets(&sets)));
        let count_up_to = |limit: u64| numbers.partition_point(|number| *number <= limit);
        limits.windows(2).map(|pair| count_up_to(pair[1]) - count_up_to(pair[0])).fold(1, usize::max)
    }

    /// Describes what each site lists from `first_checkpoint` on.
    fn describe_listings(&self, first_checkpoint: u64) -> String {
        let describe_checkpoint = |(checkpoint, origin): &(u64, Origin)| match origin {
            Origin::Supplied => checkpoint.to_string(),
            Origin::Attempt { number, .. } => format!("{checkpoint} (from attempt {number})"),
            Origin::Ambiguous => format!("{checkpoint} (unusable: another attempt may have overwritten it)"),
        };
        let describe_set = |set: &CheckpointSet| {
            let entries = Vec::from_iter(set.iter().rev().take_while(|(number, _)| *number >= first_checkpoint));
            let shown = Vec::from_iter(entries.iter().copied().take(SHOWN_CHECKPOINT_COUNT).map(describe_checkpoint))
                .join(", ");
            match entries.len() {
                0 => "none".to_owned(),
                1..=SHOWN_CHECKPOINT_COUNT => shown,
                count => format!("{shown} and {} earlier ones", count - SHOWN_CHECKPOINT_COUNT),
            }
        };
        let sites = self.job.sites.iter().zip(&self.listed);
        Vec::from_iter(sites.map(|(site, set)| format!("site {:?} has {}", site.name, describe_set(set)))).join("; ")
    }
}
