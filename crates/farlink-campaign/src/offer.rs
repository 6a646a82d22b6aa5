//! What a site offers for the next attempt, and the decision that follows from the offers of all sites.

use std::collections::{BTreeMap, BTreeSet};

use farlink_config::Job;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::history::{MAX_DISCARDED_COUNT, Origin, Progress};
use crate::late_writer::LateWriter;
use crate::{Attempt, History, Listing, Outcome, OutcomeKind};

/// An offer has the initial state and this many of the newest checkpoints, which bounds its notice.
const MAX_CHECKPOINT_COUNT: usize = 1000;
/// A message shows this many of each site's newest checkpoints.
const SHOWN_CHECKPOINT_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// The id of the launcher, and the number of attempts that it has started. No later attempt has the same pair.
    pub launcher_id: u64,
    pub started_count: u32,
    /// The number of the last attempt in the site's history, or 0.
    pub last_attempt_number: u64,
    /// The checkpoint from which that attempt started, or 0.
    pub last_start_checkpoint: u64,
    pub progress: BTreeSet<Progress>,
    pub checkpoints: Result<BTreeMap<Origin, Vec<u64>>, Outcome>,
    pub late_writer: Option<LateWriter>,
    /// The number of attempts that may have left a late writer at this site.
    pub late_attempt_count: usize,
    /// The outcome if the common checkpoint is not after this one, from which too many attempts have failed.
    pub exhausted_checkpoint: Option<(u64, Outcome)>,
}

/// Groups the checkpoints of `listing` at the site named `site_name` by their origin.
pub(crate) fn group_checkpoints(
    site_name: &str,
    history: &History,
    listing: &Listing,
) -> Result<BTreeMap<Origin, Vec<u64>>, Outcome> {
    let listing = listing.as_ref().map_err(|error| describe_listing_error(site_name, error))?;
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for checkpoint in listing.range(1..).rev().take(MAX_CHECKPOINT_COUNT).chain(listing.get(&0)) {
        groups.entry(history.find_origin(*checkpoint)).or_default().push(*checkpoint);
    }
    Ok(groups)
}

pub(crate) fn describe_listing_error(site_name: &str, error: &str) -> Outcome {
    Outcome::new(OutcomeKind::NoCheckpoint, format!("site {site_name:?}: {error}"))
}

/// The consequence of one offer of each site.
#[derive(Clone)]
pub(crate) struct Proposal {
    /// The digest of the offers.
    pub id: u64,
    /// The launcher of each site.
    pub launcher_ids: Vec<u64>,
    pub decision: Result<Attempt, Outcome>,
    /// The greatest offered checkpoint that the user has not supplied, or the checkpoint of the attempt.
    pub newest_checkpoint: u64,
}

impl Proposal {
    /// `offers` is indexed like `job.sites`. The decision's attempt is independent of `own_site`.
    pub fn from_offers(job: &Job, own_site: usize, offers: &[&Offer]) -> Self {
        let digest = Sha256::digest(postcard::to_allocvec(offers).expect("serialization is infallible"));
        let id = u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        let last_number = offers.iter().map(|offer| offer.last_attempt_number).max().unwrap_or(0);
        let decision = select_checkpoint(job, offers).and_then(|checkpoint| {
            let mut limits =
                [&offers[own_site]].into_iter().chain(offers).flat_map(|offer| &offer.exhausted_checkpoint);
            match limits.find(|(exhausted, _)| checkpoint <= *exhausted) {
                Some((_, outcome)) => Err(outcome.clone()),
                None => Ok(Attempt { number: last_number.saturating_add(1), id, checkpoint }),
            }
        });
        let groups = offers.iter().flat_map(|offer| &offer.checkpoints).flatten();
        let written =
            groups.filter(|(origin, _)| **origin != Origin::Supplied).flat_map(|(_, checkpoints)| checkpoints);
        let newest_checkpoint =
            written.copied().fold(decision.as_ref().map_or(0, |attempt| attempt.checkpoint), u64::max);
        Self { id, launcher_ids: offers.iter().map(|offer| offer.launcher_id).collect(), decision, newest_checkpoint }
    }
}

/// Returns the greatest checkpoint that has the same origin in all `offers`.
fn select_checkpoint(job: &Job, offers: &[&Offer]) -> Result<u64, Outcome> {
    let list_origins = |offer: &&Offer| {
        let groups = offer.checkpoints.as_ref().map_err(Outcome::clone)?.iter();
        Ok(groups
            .flat_map(|(origin, checkpoints)| checkpoints.iter().map(|checkpoint| (*checkpoint, *origin)))
            .collect())
    };
    let origins: Vec<BTreeSet<(u64, Origin)>> = offers.iter().map(list_origins).collect::<Result<_, _>>()?;
    let sites = Vec::from_iter(origins.iter().zip(offers.iter().map(|offer| offer.late_attempt_count)));
    // A site that has missed the start of an attempt still has the late writer that this attempt has passed.
    let find_writer = |offer: &&Offer| {
        let later_offers = offers.iter().filter(|other| other.last_attempt_number > offer.last_attempt_number);
        let start_checkpoint = later_offers.map(|other| other.last_start_checkpoint).max().unwrap_or(0);
        offer.late_writer.filter(|writer| start_checkpoint <= writer.newest_checkpoint)
    };
    let writers = Vec::from_iter(offers.iter().filter_map(find_writer));
    let apply_late_writers = |entry: (u64, Origin)| {
        if writers.iter().any(|writer| writer.may_write(entry, &sites)) { (entry.0, Origin::Ambiguous) } else { entry }
    };
    let origins =
        Vec::from_iter(origins.iter().map(|set| BTreeSet::from_iter(set.iter().copied().map(apply_late_writers))));
    // An attempt writes a checkpoint only after its ranks have joined, and so after every site has saved its history.
    for (offer, site) in offers.iter().zip(&job.sites) {
        for (checkpoint, origin) in origins.iter().flatten() {
            if let Origin::Attempt { number, .. } = origin
                && *number > offer.last_attempt_number
            {
                let message = format!(
                    "the campaign record of site {:?} is missing or outdated: it lacks attempt {number}, which wrote \
                     checkpoint {checkpoint} at another site. Restore the record; or remove the checkpoints that do not \
                     belong together and the records of all sites, which starts a new campaign",
                    site.name
                );
                return Err(Outcome::new(OutcomeKind::NoCheckpoint, message));
            }
        }
    }
    let is_common =
        |entry: &&(u64, Origin)| entry.1 != Origin::Ambiguous && origins.iter().all(|set| set.contains(entry));
    let problem = match origins[0].iter().rfind(is_common) {
        Some(&(checkpoint, _)) => match describe_lost_progress(job, checkpoint, offers, &origins) {
            Some(problem) => problem,
            None => return Ok(checkpoint),
        },
        None => "the sites have no common checkpoint".to_owned(),
    };
    let sites = job.sites.iter().zip(&origins);
    let lists = sites.map(|(site, origins)| format!("site {:?} has {}", site.name, describe_checkpoints(origins)));
    Err(Outcome::new(OutcomeKind::NoCheckpoint, format!("{problem}: {}", Vec::from_iter(lists).join("; "))))
}

/// Returns why an attempt must not start from the greatest common `checkpoint`: it would overwrite the campaign's
/// progress, which only the user may decide. `origins` has the checkpoints of each of the `offers`.
fn describe_lost_progress(
    job: &Job,
    checkpoint: u64,
    offers: &[&Offer],
    origins: &[BTreeSet<(u64, Origin)>],
) -> Option<String> {
    let start_checkpoint = offers.iter().map(|offer| offer.last_start_checkpoint).max().unwrap_or(0);
    // A number that any site lists as ambiguous was never usable.
    let is_lost = |(number, origin): &&(u64, Origin)| {
        *number > checkpoint
            && matches!(origin, Origin::Attempt { .. })
            && !origins.iter().any(|set| set.contains(&(*number, Origin::Ambiguous)))
    };
    let lost_count = origins.iter().map(|set| set.iter().filter(is_lost).count()).max().unwrap_or(0);
    // Between two launches, the user may remove a bad checkpoint.
    if checkpoint > 0 && offers.iter().all(|offer| offer.started_count == 0) {
        return None;
    }
    let has_signal = offers.iter().any(|offer| offer.progress.contains(&Progress::Signal));
    // The usual wrong listing has only the initial state.
    let check_empty_listing = |(index, offer): (usize, &&Offer)| {
        let event = if origins[index].iter().any(|(number, _)| *number > 0) {
            return None;
        } else if offer.progress.contains(&Progress::ListedCheckpoint) {
            "has listed a checkpoint during the last attempt".to_owned()
        } else if offer.progress.is_superset(&[Progress::Signal, Progress::Success].into()) {
            "has completed an attempt after the signal for a checkpoint".to_owned()
        } else if offer.progress.contains(&Progress::Success) && lost_count > 0 {
            "has completed an attempt that wrote a checkpoint".to_owned()
        } else if lost_count > 1 + usize::from(has_signal) {
            format!("would then lack all {lost_count} checkpoints of another site")
        } else {
            return None;
        };
        Some(format!("site {:?} {event}", job.sites[index].name))
    };
    let evidence = if checkpoint < start_checkpoint {
        format!("an attempt has started from checkpoint {start_checkpoint}")
    } else if lost_count > MAX_DISCARDED_COUNT {
        format!("a site has written {lost_count} checkpoints after it")
    } else {
        offers.iter().enumerate().find_map(check_empty_listing)?
    };
    let remedy = match checkpoint {
        0 => "to start over, remove the checkpoints and the campaign records of all sites",
        _ => "to continue from the earlier checkpoint, launch every site again",
    };
    Some(format!(
        "the greatest common checkpoint is {checkpoint}, although {evidence}. Correct --list-checkpoints or restore the \
         missing checkpoints; or, {remedy}. The listings"
    ))
}

fn describe_checkpoints(origins: &BTreeSet<(u64, Origin)>) -> String {
    let describe_checkpoint = |(checkpoint, origin): &(u64, Origin)| match origin {
        Origin::Supplied => checkpoint.to_string(),
        Origin::Attempt { number, .. } => format!("{checkpoint} (from attempt {number})"),
        Origin::Ambiguous => format!("{checkpoint} (unusable: another attempt may have overwritten it)"),
    };
    let shown = Vec::from_iter(origins.iter().rev().take(SHOWN_CHECKPOINT_COUNT).map(describe_checkpoint)).join(", ");
    match origins.len() {
        0 => "none".to_owned(),
        1..=SHOWN_CHECKPOINT_COUNT => shown,
        count => format!("{shown} and {} earlier ones", count - SHOWN_CHECKPOINT_COUNT),
    }
}
