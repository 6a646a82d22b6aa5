//! Which submissions may form a run: those with equal labels, or without labels, those that no failed start separates.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::{Job, RunLabel, describe_label};

use crate::Time;
use crate::rank::api::{JoinError, RankLaunch};
use crate::rank::identity::Identity;
use crate::wire::launch::{LabelMismatch, Rejection, StartFailure};

pub(super) struct Compatibility {
    rank: u32,
    site: usize,
    label: Option<RunLabel>,
    pub launch_time: Time,
    /// By site, the latest failed start, with a lower bound of its cutoff. See `relay::run::launches`.
    failures: BTreeMap<usize, (Time, StartFailure)>,
    /// From the last status: the unequal labels of two other sites whose launches have overlapped this one.
    label_mismatch: Option<LabelMismatch>,
}

impl Compatibility {
    pub fn new(now: Time, identity: &Identity, launch: &RankLaunch) -> Self {
        Self {
            rank: identity.rank,
            site: identity.site,
            label: launch.label.clone(),
            launch_time: launch.start_time.unwrap_or(now),
            failures: BTreeMap::new(),
            label_mismatch: None,
        }
    }

    /// Records the `failures` in a status that was sent at `send_time` or later.
    pub fn record_failures(&mut self, job: &Job, send_time: Time, failures: &[(Duration, StartFailure)]) {
        for (age, failure) in failures.iter().filter(|(_, failure)| failure.rank < job.get_world_size()) {
            let (site, cutoff_time) = (job.find_site_of_rank(failure.rank), send_time - *age);
            if self.failures.get(&site).is_none_or(|(known_time, _)| *known_time < cutoff_time) {
                self.failures.insert(site, (cutoff_time, failure.clone()));
            }
        }
    }

    /// Records the `mismatch` in a status that was sent at `send_time` or later, if its cutoff follows `launch_time`.
    pub fn record_label_mismatch(&mut self, send_time: Time, mismatch: Option<&LabelMismatch>) {
        self.label_mismatch = mismatch.filter(|mismatch| self.launch_time < send_time - mismatch.cutoff_age).cloned();
    }

    /// Returns the unequal labels of two other sites, if both have ended, or if a failed start fails this rank anyway.
    pub fn find_missed_mismatch(&self) -> Option<&LabelMismatch> {
        self.label_mismatch.as_ref().filter(|mismatch| mismatch.has_ended || self.find_awaited_failure().is_some())
    }

    pub fn compare_labels(&self, rank: u32, label: &Option<RunLabel>) -> Option<Rejection> {
        (*label != self.label)
            .then(|| Rejection::UnequalLabels([(self.rank, self.label.clone()), (rank, label.clone())]))
    }

    /// Returns the failed start of another site for which this rank has waited.
    pub fn find_awaited_failure(&self) -> Option<Rejection> {
        let mut other_sites = self.failures.keys().filter(|site| **site != self.site);
        other_sites.find_map(|site| self.find_failure(*site, self.launch_time))
    }

    /// Returns the failed start of this site for which another site has waited, which was launched by `launch_time`. That
    /// site's relays may not know of the failure yet, as after a cut.
    pub fn find_preceding_failure(&self, launch_time: Time) -> Option<Rejection> {
        self.find_failure(self.site, launch_time)
    }

    fn find_failure(&self, site: usize, launch_time: Time) -> Option<Rejection> {
        let (cutoff_time, failure) = self.failures.get(&site)?;
        (self.label.is_none() && launch_time < *cutoff_time).then(|| Rejection::FailedStart(failure.clone()))
    }
}

pub(super) fn convert_rejection(job: &Job, rejection: Rejection) -> JoinError {
    let describe_rank = |rank: u32| match job.sites.iter().find(|site| site.ranks.contains(&rank)) {
        Some(site) => format!("rank {rank} of site {:?}", site.name),
        None => format!("rank {rank}"),
    };
    match rejection {
        Rejection::UnequalLabels(mut labels) => {
            labels.sort_by_key(|(rank, _)| *rank);
            let [first, second] =
                labels.map(|(rank, label)| format!("{} has {}", describe_rank(rank), describe_label(label.as_ref())));
            JoinError::UnequalLabels { first, second }
        }
        Rejection::FailedStart(StartFailure { rank, status }) => {
            JoinError::FailedStart { rank, cause: format!("{} ended ({status}) before it joined", describe_rank(rank)) }
        }
    }
}
