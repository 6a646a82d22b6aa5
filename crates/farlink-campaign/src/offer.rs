//! What a site offers for the next attempt, and the proposal that follows from the offers of all sites.

use std::collections::{BTreeMap, BTreeSet};

use farlink_config::Job;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::history::{Evidence, Origin};
use crate::late_writer::LateWriteRange;
use crate::selection::{Selection, select_checkpoint};
use crate::{Attempt, History, Outcome, OutcomeKind};

/// An offer has the initial state and this many of the newest checkpoints, which bounds its notice.
const MAX_CHECKPOINT_COUNT: usize = 1000;
/// The same for the checkpoints that only the record has.
const MAX_MISSING_COUNT: usize = 500;

/// Checkpoints, each with its origin.
pub(crate) type CheckpointSet = BTreeSet<(u64, Origin)>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    /// The id of the launcher, and the number of attempts that it has started. No later attempt has the same pair.
    pub launcher_id: u64,
    pub started_count: u32,
    pub campaign_id: Option<u64>,
    pub last_attempt: Option<Attempt>,
    pub evidence: Evidence,
    /// See `Observations::max_lag_count`.
    pub max_lag_count: usize,
    pub inventory: Result<Inventory, Outcome>,
    /// Whether a listing has begun so long after the last attempt that it must see all its files.
    pub is_complete: bool,
    /// Whether the site has repeated its listing until the listing timeout.
    pub is_final: bool,
    pub late_write_ranges: Vec<LateWriteRange>,
    /// The number of attempts that may have left a late writer at this site.
    pub late_attempt_count: usize,
    /// The outcome if the common checkpoint is not after this one, from which too many attempts or launches have started.
    pub exhausted_checkpoint: Option<(u64, Outcome)>,
}

impl Offer {
    /// Returns the number of the last attempt in the site's history, or 0.
    pub fn get_last_number(&self) -> u64 {
        self.last_attempt.map_or(0, |attempt| attempt.number)
    }
}

/// A site's checkpoints, grouped by their origin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Inventory {
    listed: BTreeMap<Origin, Vec<u64>>,
    /// Those that the record has, and the listing lacks.
    missing: BTreeMap<Origin, Vec<u64>>,
    /// The greatest listed checkpoint that the user may have supplied, or 0.
    pub supplied_checkpoint: u64,
}

impl Inventory {
    pub fn new(history: &History, listing: &BTreeSet<u64>) -> Self {
        let group_checkpoints = |checkpoints: &mut dyn Iterator<Item = u64>| {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            checkpoints
                .for_each(|checkpoint| groups.entry(history.find_origin(checkpoint)).or_default().push(checkpoint));
            groups
        };
        let listed = listing.range(1..).rev().take(MAX_CHECKPOINT_COUNT).chain(listing.get(&0));
        let missing = history.iter_checkpoints().rev().filter(|checkpoint| !listing.contains(checkpoint));
        Self {
            listed: group_checkpoints(&mut listed.copied()),
            missing: group_checkpoints(&mut missing.take(MAX_MISSING_COUNT)),
            supplied_checkpoint: listing
                .iter()
                .copied()
                .rfind(|checkpoint| history.may_be_supplied(*checkpoint))
                .unwrap_or(0),
        }
    }

    /// Returns the checkpoints of the listing, and with `includes_missing` also those of the record.
    pub fn list_checkpoints(&self, includes_missing: bool) -> CheckpointSet {
        let groups = self.listed.iter().chain(self.missing.iter().filter(|_| includes_missing));
        groups.flat_map(|(origin, checkpoints)| checkpoints.iter().map(|checkpoint| (*checkpoint, *origin))).collect()
    }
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
    pub decision: Result<(Attempt, Selection), Outcome>,
    /// Whether a short, late or failed listing would explain the decision, and a site has not yet made its final offer.
    pub is_premature: bool,
}

impl Proposal {
    /// `offers` is indexed like `job.sites`. The decision's attempt is independent of `own_site`.
    pub fn from_offers(job: &Job, own_site: usize, offers: &[&Offer]) -> Self {
        let digest = Sha256::digest(postcard::to_allocvec(offers).expect("serialization is infallible"));
        let id = u64::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"));
        let last_number = offers.iter().map(|offer| offer.get_last_number()).max().unwrap_or(0);
        let selection = select_checkpoint(job, offers);
        let is_consistent = selection.as_ref().is_ok_and(|selection| selection.are_listings_consistent);
        let is_premature = !offers.iter().all(|offer| if is_consistent { offer.is_complete } else { offer.is_final });
        let decision = selection.and_then(|selection @ Selection { checkpoint, .. }| {
            let find_exhaustion = |offer: &&Offer| {
                let (exhausted, outcome) = offer.exhausted_checkpoint.as_ref()?;
                // `--max-attempts` bounds the attempts that reach only unusable checkpoints. Nothing would bound such launches.
                let progress = if offer.started_count > 0 { selection.reached_checkpoint } else { checkpoint };
                (progress <= *exhausted).then(|| outcome.clone())
            };
            match [&offers[own_site]].into_iter().chain(offers).find_map(find_exhaustion) {
                Some(outcome) => Err(outcome),
                None => Ok((Attempt { number: last_number.saturating_add(1), id, checkpoint }, selection)),
            }
        });
        Self { id, launcher_ids: offers.iter().map(|offer| offer.launcher_id).collect(), decision, is_premature }
    }
}
