//! What a relay keeps for one run name: the successive runs under that name, and their ranks.

use std::sync::Arc;
use std::time::Duration;

use farlink_config::Job;

use crate::relay::campaigns::NoticeTable;
use crate::relay::context::Context;
use crate::relay::routes::RankReports;
use crate::relay::run::membership::{MAX_REPORT_AGE, Membership};
use crate::relay::run::ranks::Attachments;
use crate::relay::run::runs::RunState;
use crate::relay::run::views::Views;
use crate::wire::hop::NamedRunUse;
use crate::wire::routed::RunKey;
use crate::{Refusal, Time};

/// A slot is in use for this long after a rank's connection, or a request of `farlink exec` or `launch`, at any relay.
const USE_TIMEOUT: Duration = Duration::from_secs(3);
/// The processes of a run use its slot for up to this long after the run's last activity.
const EXIT_DURATION: Duration = Duration::from_secs(2);

/// A conflict is reported this long after it is certain. The refused ranks leave, and all relays must have seen it by then.
const CONFLICT_MARGIN: Duration = Duration::from_secs(2);

/// The parts of a relay that belong to the runs with one [`RunKey`]. Their methods need a [`Context`] with this `job`.
pub(crate) struct RunSlot {
    pub key: RunKey,
    /// The relay's job, with the name and the rank counts of these runs.
    pub job: Arc<Job>,
    pub job_digest: u64,
    pub attachments: Attachments,
    pub membership: Membership,
    pub views: Views,
    pub rank_reports: RankReports,
    pub notices: NoticeTable,
    /// The last refusal of a process with another job file or release, unless a rank has been admitted since.
    pub last_mismatch: Option<(Time, String)>,
    /// By site, the bytes of the grants that were issued beside other slots. See `sharing`.
    pub granted_totals: Vec<u64>,
    /// The start and the last moment of the latest period of use.
    use_start_time: Time,
    use_time: Option<Time>,
    /// The age of that period at `use_start_time`. It is not zero if this relay has learned of the period late.
    initial_period_age: Duration,
    /// The last use at this relay. Only that is reported, so that two relays cannot keep each other's slots.
    own_use_time: Option<Time>,
}

impl RunSlot {
    /// Creates the slot of `context.job`.
    pub fn new(now: Time, context: &Context) -> Box<Self> {
        Box::new(Self {
            key: RunKey::new(context.job.get_named_run().as_ref()),
            job: context.job.clone(),
            job_digest: context.job.compute_digest(),
            attachments: Attachments::new(context),
            membership: Membership::new(context),
            views: Views::default(),
            rank_reports: RankReports::default(),
            notices: NoticeTable::default(),
            last_mismatch: None,
            granted_totals: vec![0; context.job.sites.len()],
            use_start_time: now,
            use_time: None,
            initial_period_age: Duration::ZERO,
            own_use_time: None,
        })
    }

    /// Records a use at another relay.
    pub fn record_use(&mut self, time: Time) {
        if !self.is_in_use(time) {
            (self.use_start_time, self.initial_period_age) = (time, Duration::ZERO);
        }
        self.use_time = self.use_time.max(Some(time));
    }

    /// Records the `period_age` of another relay, so that all relays agree on which of two submissions was first.
    pub fn record_period_age(&mut self, now: Time, period_age: Duration) {
        self.initial_period_age = self.initial_period_age.max(period_age.saturating_sub(now - self.use_start_time));
    }

    fn compute_period_age(&self, now: Time) -> Duration {
        self.initial_period_age.saturating_add(now - self.use_start_time)
    }

    pub fn record_own_use(&mut self, now: Time) {
        self.record_use(now);
        self.own_use_time = Some(now);
    }

    /// Returns what other relays need to create this slot, unless it has no name.
    pub fn describe_use(&self, now: Time) -> Option<NamedRunUse> {
        let age = self.own_use_time.map(|time| now - time).filter(|age| *age < USE_TIMEOUT);
        let period_age = age.map_or(Duration::ZERO, |_| self.compute_period_age(now));
        self.job.get_named_run().map(|run| NamedRunUse { run, age, period_age })
    }

    /// Returns the time since the last use, if there was any.
    pub fn find_idle_time(&self, now: Time) -> Option<Duration> {
        self.use_time.map(|time| now - time)
    }

    fn is_in_use(&self, now: Time) -> bool {
        self.find_idle_time(now).is_some_and(|time| time < USE_TIMEOUT)
    }

    pub fn has_attached_ranks(&self) -> bool {
        self.membership.get_reports().1.iter().any(|report| !report.attached.is_empty())
    }

    /// Returns whether a run is in progress, or may resume.
    pub fn has_open_run(&self, now: Time) -> bool {
        self.membership.runs.iter_runs().any(|(_, run)| !run.has_ended(now, &self.job))
    }

    /// Returns whether no process needs this slot. It then only informs operators, and ranks that return from a pause.
    pub fn is_removable(&self, now: Time) -> bool {
        !self.is_in_use(now) && !self.has_open_run(now)
    }

    /// Returns whether a run is open, or processes wait for the next one.
    pub fn is_active(&self, now: Time) -> bool {
        let has_just_ended =
            self.membership.runs.find_active_time().is_some_and(|time| self.use_time < Some(time + EXIT_DURATION));
        self.has_open_run(now) || (self.is_in_use(now) && !has_just_ended)
    }

    /// Returns whether the ranks of a run may still be connected, although it has ended.
    pub fn has_recent_run(&self, now: Time) -> bool {
        self.membership.runs.find_active_time().is_some_and(|time| now - time < EXIT_DURATION)
    }

    /// Returns whether ranks of any site wait to join.
    pub fn has_waiting_ranks(&self, now: Time) -> bool {
        self.is_in_use(now) && self.membership.startup.get_wait_duration(now).is_some()
    }

    /// Returns whether the latest run has ended only by its silence, so that its ranks may still return.
    pub fn has_expired_run(&self, now: Time) -> bool {
        let latest = self.membership.runs.iter_runs().map(|(_, run)| run).max_by_key(|run| run.active_time);
        latest.is_some_and(|run| run.has_ended(now, &self.job) && !run.has_ended(run.active_time, &self.job))
    }

    /// Returns why the processes that wait in this slot, from `first_rank` on, must fail or keep waiting. `other` has the same
    /// name and other rank counts. A use that only outlasts its run is no conflict.
    pub fn find_conflict(&self, now: Time, other: &Self, first_rank: u32) -> Option<Refusal> {
        if self.has_open_run(now) {
            return None;
        }
        let mismatch = || Refusal::JobMismatch { settings: other.job.list_shared_settings() };
        let other_run_time = other.membership.runs.find_active_time().unwrap_or_default();
        if other.has_open_run(now) {
            let is_heard = now - other_run_time < MAX_REPORT_AGE && other.is_in_use(now);
            return Some(if is_heard { mismatch() } else { Refusal::RunPaused { rank: first_rank } });
        }
        // The ranks of a failed run may be writing checkpoints.
        let is_ending = |run: &RunState| !run.run_log.failures.is_empty() && now - run.active_time < EXIT_DURATION;
        if other.membership.runs.iter_runs().any(|(_, run)| is_ending(run)) {
            return Some(Refusal::RunEnding { rank: first_rank });
        }
        // The submission that was clearly first keeps the name.
        if self.compute_period_age(now) > other.compute_period_age(now).saturating_add(CONFLICT_MARGIN) {
            return None;
        }
        let run_time = self.membership.runs.find_active_time().unwrap_or_default().max(other_run_time);
        let start_time = self.use_start_time.max(other.use_start_time).max(run_time);
        let overlap = self.use_time.min(other.use_time).unwrap_or_default() - start_time;
        (other.is_in_use(now) && overlap > USE_TIMEOUT && now - start_time > USE_TIMEOUT + CONFLICT_MARGIN)
            .then(mismatch)
    }
}

/// All slots of a relay.
#[derive(Clone, Copy)]
pub(crate) struct SlotList<'a>(pub &'a RunSlot, pub &'a [Box<RunSlot>]);

impl<'a> SlotList<'a> {
    pub fn iter_slots(self) -> impl Iterator<Item = &'a RunSlot> + Clone {
        [self.0].into_iter().chain(self.1.iter().map(Box::as_ref))
    }

    pub fn find_slot(self, key: RunKey) -> Option<&'a RunSlot> {
        self.iter_slots().find(|slot| slot.key == key)
    }

    /// Returns the bytes that wait in the ranks of all runs for `site`.
    pub fn sum_backlogs(self, site: usize) -> u64 {
        self.iter_slots().map(|slot| slot.attachments.grants.sum_backlogs(site)).fold(0, u64::saturating_add)
    }

    pub fn has_demand(self, site: usize) -> bool {
        self.iter_slots().any(|slot| slot.attachments.grants.has_demand(site))
    }
}
