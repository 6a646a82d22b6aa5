//! Turns the relays' statuses into declared failures of links and ranks.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::rank::identity::Identity;
use crate::rank::membership::attribution::Attribution;
use crate::rank::membership::failure_detector::{FailureDetector, MAX_HEALTHY_AGE, RANK_SLACK};
use crate::rank::membership::stall_watchdog::{STALL_MARGIN, StallEnd, StallWatchdog, compute_link_stall_timeout};
use crate::rank_times::RankAges;
use crate::wire::hop::Status;
use crate::{Cause, Failure, RankSet, Time};

/// Only positive reports change it, so a relay's restart does not.
pub(crate) struct Liveness {
    identity: Identity,
    detector: FailureDetector,
    attribution: Attribution,
    /// For each site, the time without a full-size packet.
    link_watchdogs: Vec<StallWatchdog>,
    /// For each site, when a full-size packet last ended a stall of at least `STALL_MARGIN`.
    stall_end_times: Vec<Option<StallEnd>>,
    /// The sites for which the time without one was too long while a probe was overdue. Relays that keep restarting send none.
    stalled_sites: BTreeSet<usize>,
}

impl Liveness {
    pub fn new(now: Time, identity: Identity) -> Self {
        Self {
            detector: identity.create_detector(now),
            attribution: Attribution::new(now, identity.job.sites.len()),
            link_watchdogs: vec![StallWatchdog::new(now); identity.job.sites.len()],
            stall_end_times: vec![None; identity.job.sites.len()],
            stalled_sites: BTreeSet::new(),
            identity,
        }
    }

    /// Returns whether a declared failure may be due sooner than before. `new_relay_time` is when this rank last connected to a
    /// relay process that was new to it.
    pub fn record_status(&mut self, send_time: Time, status: &Status, new_relay_time: Time) -> bool {
        let outage_start = Some(self.attribution.get_status_time()).filter(|time| send_time - *time > MAX_HEALTHY_AGE);
        self.attribution.record_status(send_time);
        // A relay keeps the reports for a rank that has lost contact with it, unless it restarts.
        self.attribution.record_missed_reports(new_relay_time);
        for (site, (watchdog, link)) in self.link_watchdogs.iter_mut().zip(&status.links).enumerate() {
            if let Some(link_time) = link.heard_age.map(|age| send_time - age) {
                // A link that failed within this rank's outage continues it. The other site has not heard this rank since.
                if self.attribution.is_before_contact(link_time)
                    && link_time - self.detector.get_link_time(site) > MAX_HEALTHY_AGE
                {
                    self.attribution.record_missed_reports(send_time);
                } else {
                    self.detector.record_link_time(site, link_time);
                }
            }
            link.own_heard_age.into_iter().for_each(|age| self.attribution.record_route_time(site, send_time - age));
            link.queue_drain_age.inspect(|age| self.detector.record_queue_drain(site, send_time - *age));
            self.detector.record_contact(site, link.contact.convert_to_times(send_time));
            watchdog.record_heard_time(self.detector.get_link_time(site));
            if let Some(progress_time) = link.full_size_age.map(|age| send_time - age) {
                let stall_duration = watchdog.get_stall_duration();
                watchdog.record_progress(progress_time);
                if stall_duration - watchdog.get_stall_duration() >= STALL_MARGIN {
                    self.stall_end_times[site] = Some(StallEnd::new(progress_time, outage_start));
                }
            }
            let timeout = compute_link_stall_timeout(self.identity.job.failure_timeout);
            if link.is_probe_overdue && watchdog.get_stall_duration() >= timeout && site != self.identity.site {
                self.stalled_sites.insert(site);
            }
        }
        self.record_heard_ages(send_time, &status.heard);
        let may_have_restarted = new_relay_time > self.detector.get_rounding_time() && !status.heard.is_complete();
        if status.has_rounded_ages || !may_have_restarted {
            self.detector.record_precision(send_time, status.has_rounded_ages);
        }
        self.detector.has_isolated_site() || !self.stalled_sites.is_empty()
    }

    pub fn record_heard_ages(&mut self, time: Time, ages: &RankAges) {
        self.detector.record_rank_times(ages.iter_times(time));
    }

    pub fn record_own_stall(&mut self, now: Time, duration: Duration) {
        self.detector.record_own_stall(now, duration);
        self.attribution.record_own_stall(now);
    }

    pub fn find_stabilization_time(&self) -> Option<Time> {
        self.attribution.find_stabilization_time()
    }

    pub fn find_last_heard_time(&self, ranks: &RankSet) -> Option<Time> {
        self.detector.find_last_heard_time(ranks)
    }

    /// Returns the last time at which both `peer` and the link to its site were heard.
    pub fn find_path_heard_time(&self, peer: u32) -> Time {
        let link_time = self.detector.get_link_time(self.identity.job.find_site_of_rank(peer));
        self.detector.find_last_heard_time(&peer.into()).map_or(link_time, |time| time.min(link_time))
    }

    pub fn get_stall_end_time(&self, site: usize) -> Option<StallEnd> {
        self.stall_end_times[site]
    }

    /// Returns the ranks that were in an outage at the last status.
    pub fn find_missing_ranks(&self) -> RankSet {
        self.detector.find_unheard_ranks(self.attribution.get_status_time() - MAX_HEALTHY_AGE)
    }

    /// Returns whether each of `ranks` has been heard after `time`.
    pub fn are_heard_after(&self, ranks: &RankSet, time: Time) -> bool {
        !self.detector.find_unheard_ranks(time).overlaps(ranks)
    }

    pub fn get_status_time(&self) -> Time {
        self.attribution.get_status_time()
    }

    /// Returns the ranks, this one included, that have been silent for `failure_timeout` at `time`.
    pub fn find_long_silent_ranks(&self, time: Time) -> RankSet {
        self.detector.find_unheard_ranks(time - self.identity.job.failure_timeout.max(MAX_HEALTHY_AGE))
    }

    /// Returns the ranks of this site that have been silent for the length of a declared failure while this rank heard its relays.
    pub fn find_silent_neighbors(&self, now: Time) -> RankSet {
        if !self.attribution.has_stable_contact(now) {
            return RankSet::default();
        }
        let silent = self.detector.find_unheard_ranks(now - self.identity.job.failure_timeout - RANK_SLACK);
        silent.intersect_with(&self.identity.get_own_ranks())
    }

    /// Returns a declared failure that is due for the `monitored` ranks, or else when to call again without a new status.
    pub fn poll_failure(
        &mut self,
        now: Time,
        monitored: &RankSet,
        describe_relay_errors: impl FnOnce() -> String,
    ) -> Result<Failure, Option<Time>> {
        let get_ranks = |site: usize| RankSet::from(self.identity.job.sites[site].ranks.clone());
        if let Some(&site) = self.stalled_sites.iter().find(|site| monitored.overlaps(&get_ranks(**site))) {
            let duration = compute_link_stall_timeout(self.identity.job.failure_timeout);
            let cause = Cause::LinkStalled { sites: self.identity.list_link_sites(site), duration };
            return Ok(Failure { first: self.identity.get_own_ranks(), second: get_ranks(site), cause });
        }
        let silence = self.detector.poll_silence(now, monitored)?;
        Ok(self.attribution.create_failure(
            now,
            &self.identity,
            (&self.detector, monitored, silence),
            describe_relay_errors,
        ))
    }
}
