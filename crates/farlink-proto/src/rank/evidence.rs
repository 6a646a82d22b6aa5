//! The last times at which ranks, links and relays were known to work, and the verdicts that follow from them.

use std::ops::Range;
use std::time::Duration;

use farlink_config::Job;

use crate::defect::Defect;
use crate::rank_times::RankTimes;
use crate::wire::hop::Status;
use crate::{Cause, Ledger, RankSet, Time, Verdict};

/// Added to `failure_timeout`. Evidence can precede an outage by 0.75 s and a round trip, and follow a death by
/// 0.75 s, so a verdict comes between about 1.2 s and 2.75 s after `failure_timeout`.
pub(super) const VERDICT_SLACK: Duration = Duration::from_secs(2);
/// Added for a link's progress, which resumes several round trips after the reports about ranks, once the streams are
/// dialed again. Unlike those reports it never follows the failure, so the verdict is still in time.
const LINK_ALLOWANCE: Duration = Duration::from_millis(600);
/// Silent ranks are attributed to a link if that outage began at most this much later.
const ATTRIBUTION_MARGIN: Duration = Duration::from_millis(800);
/// A rank excludes itself only if it has heard no relay for this much longer than `failure_timeout`, which exceeds a
/// heartbeat interval and a reconnection. A shorter loss of its relays is no failure, whatever else has failed.
const ISOLATION_SLACK: Duration = Duration::from_millis(1300);
/// Statuses that are this far apart show an interruption of the contact with the relays.
const MAX_STATUS_INTERVAL: Duration = Duration::from_millis(750);
/// The other ranks of the site reconnect within this time after such an interruption.
const RECONNECTION_DURATION: Duration = Duration::from_millis(400);
/// Evidence is older than this only during an outage.
const MAX_HEALTHY_AGE: Duration = Duration::from_millis(1200);
/// The first evidence of ranks is dated this much after the commit, because other sites commit later.
const COMMIT_ALLOWANCE: Duration = Duration::from_millis(500);

/// Only positive reports advance these times, so a relay's restart changes nothing.
pub(super) struct Evidence {
    rank_times: RankTimes,
    /// The first evidence of every rank.
    pub start_time: Time,
    /// Indexed by site.
    link_times: Vec<Time>,
    relay_time: Time,
    /// When the contact with the relays last resumed.
    contact_start: Time,
    /// Like `relay_time`, but without contacts that are too short for other ranks to reconnect.
    stable_relay_time: Time,
    /// When this rank last resumed. It has missed the reports of the time before.
    pub pause_end: Time,
}

impl Evidence {
    pub fn new(now: Time, job: &Job) -> Self {
        let start = now + COMMIT_ALLOWANCE;
        let rank_times = RankTimes::new(job.get_world_size(), start);
        Self {
            rank_times,
            start_time: start,
            link_times: vec![now; job.sites.len()],
            relay_time: start,
            contact_start: Time(0),
            stable_relay_time: start,
            pause_end: Time(0),
        }
    }

    pub fn record_status(&mut self, send_time: Time, status: &Status) {
        if send_time - self.relay_time > MAX_STATUS_INTERVAL {
            self.contact_start = send_time;
        }
        self.relay_time = self.relay_time.max(send_time);
        if self.relay_time - self.contact_start >= RECONNECTION_DURATION {
            self.stable_relay_time = self.relay_time;
        }
        for (time, link) in self.link_times.iter_mut().zip(&status.links) {
            *time = link.progress_age.map_or(*time, |age| (send_time - age).max(*time));
        }
        self.rank_times.combine_times(status.heard.iter_times(send_time), Time::max);
    }

    /// Withdraws evidence that only a summary gave.
    pub fn limit_rank_times(&mut self, bounds: &RankTimes) {
        self.rank_times.combine_times(bounds.iter_entries(), Time::min);
    }

    /// Returns when a further status would show that the contact with the relays is stable again.
    pub fn find_stabilization_time(&self) -> Option<Time> {
        (self.stable_relay_time < self.relay_time).then_some(self.contact_start + RECONNECTION_DURATION)
    }

    /// Returns the last time at which any of `ranks` was heard.
    pub fn find_last_heard_time(&self, ranks: &RankSet) -> Option<Time> {
        let find_latest = |range| self.rank_times.iter_overlapping(range).map(|(_, time)| time).max();
        ranks.iter_ranges().filter_map(find_latest).max()
    }

    /// Returns those of `ranks` that have been silent for the length of a verdict while this rank heard its relays.
    pub fn find_silent_ranks(&self, now: Time, job: &Job, ranks: &RankSet) -> RankSet {
        match now - self.stable_relay_time <= MAX_STATUS_INTERVAL {
            true => self.find_unheard_ranks(now - job.failure_timeout - VERDICT_SLACK, job).intersect_with(ranks),
            false => RankSet::default(),
        }
    }

    /// Returns the ranks that were in an outage at the last status.
    pub fn find_missing_ranks(&self, job: &Job) -> RankSet {
        self.find_unheard_ranks(self.relay_time - MAX_HEALTHY_AGE, job)
    }

    fn find_unheard_ranks(&self, since: Time, job: &Job) -> RankSet {
        let mut unheard = RankSet::default();
        let entries = self.rank_times.iter_overlapping(0..job.get_world_size());
        entries.filter(|(_, time)| *time <= since).for_each(|(range, _)| unheard.insert_range(range));
        unheard
    }

    /// Returns the time since the last evidence of `peer` or of its link, if that is long enough to show an outage.
    pub fn find_outage(&self, now: Time, job: &Job, peer: u32) -> Option<Range<Time>> {
        let time = self.link_times[job.find_site_of_rank(peer)].min(self.find_last_heard_time(&peer.into())?);
        (now - time > MAX_HEALTHY_AGE).then_some(time..now)
    }

    /// Returns the verdict that is due, or else the time at which one may be due.
    pub fn find_verdict(
        &self,
        now: Time,
        job: &Job,
        rank: u32,
        ledger: &Ledger,
        describe_relay_errors: impl Fn() -> String,
    ) -> Result<Verdict, Option<Time>> {
        let timeout = job.failure_timeout;
        let world = RankSet::from(0..job.get_world_size());
        let mut monitored = world.clone();
        monitored.remove_all(&ledger.find_separated_ranks(rank));
        monitored.remove_all(&ledger.confirmed);
        monitored.remove_all(&rank.into());
        let own_index = job.find_site_of_rank(rank);
        let own_site = &job.sites[own_index];

        // The oldest evidence, as `(time, site)`.
        let mut oldest = None;
        for (index, site) in job.sites.iter().enumerate() {
            for range in monitored.intersect_with(&site.ranks.clone().into()).iter_ranges() {
                let rank_times = self.rank_times.iter_overlapping(range).map(|(_, time)| time);
                let times = rank_times.chain((index != own_index).then(|| self.link_times[index] + LINK_ALLOWANCE));
                oldest = times.map(|time| (time, index)).chain(oldest).min();
            }
        }
        let (time, index) = oldest.ok_or(None)?;
        let slack = match () {
            () if Defect::JudgeEarly.is_active() => Duration::ZERO,
            () if Defect::JudgeLate.is_active() => VERDICT_SLACK + Duration::from_secs(1),
            () => VERDICT_SLACK,
        };
        if now < time + timeout + slack {
            return Err(Some(time + timeout + slack));
        }

        let site = &job.sites[index];
        // A rank that was paused and then without relays must not blame its own site's ranks, which are reconnecting.
        let was_paused = time < self.pause_end;
        let relay_time = if was_paused && index == own_index { self.stable_relay_time } else { self.relay_time };
        if now - relay_time > timeout + ISOLATION_SLACK {
            let cause = Cause::Isolated { rank, site: own_site.name.clone(), timeout, detail: describe_relay_errors() };
            return Ok(Verdict { first: rank.into(), second: world, cause });
        }
        // The silence may be partly this rank's own pause, which is no outage for any other rank.
        let narrow_scope = |ranks: RankSet| if was_paused { rank.into() } else { ranks };
        if index != own_index && self.link_times[index] <= time + ATTRIBUTION_MARGIN {
            let cause = Cause::LinkDown { sites: [own_site.name.clone(), site.name.clone()], timeout };
            return Ok(Verdict {
                first: narrow_scope(own_site.ranks.clone().into()),
                second: site.ranks.clone().into(),
                cause,
            });
        }
        let mut silent = RankSet::default();
        for (range, _) in
            self.rank_times.iter_overlapping(site.ranks.clone()).filter(|(_, heard_time)| *heard_time <= time)
        {
            silent.insert_range(range);
        }
        let silent = silent.intersect_with(&monitored).intersect_with(&site.ranks.clone().into());
        // Only their own site can tell silent ranks from a failure on the way.
        let second = narrow_scope(if index == own_index { world } else { own_site.ranks.clone().into() });
        Ok(Verdict {
            first: silent.clone(),
            second,
            cause: Cause::Silent { ranks: silent, site: site.name.clone(), timeout },
        })
    }
}
