//! The selection, creation and removal of a relay's slots. See `journal/named-runs.md`.
//!
//! The slot without a name always exists. A named one is created by the first client or report that uses it.

use std::sync::Arc;
use std::time::Duration;

use farlink_config::{Job, NamedRun, RunName};

use crate::relay::RelayEngine;
use crate::relay::api::{MAX_NAMED_RUN_COUNT, OperatorRequest, RunNameStatus};
use crate::relay::run::slot::{RunSlot, SlotList};
use crate::wire::handshake::Client;
use crate::wire::hop::NamedRunUse;
use crate::wire::routed::RunKey;
use crate::{Refusal, Time};

/// The slots beyond `MAX_NAMED_RUN_COUNT` hold ended runs, and those that other relays have admitted at the same time.
const MAX_NAMED_SLOT_COUNT: usize = 2 * MAX_NAMED_RUN_COUNT;
/// The outcome of a named run is kept for this long, unless its slot is needed.
pub(super) const RETENTION_DURATION: Duration = Duration::from_mins(10);

/// What a client needs of its slot.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum SlotAccess {
    /// It leaves no state in a slot that did not exist.
    Query,
    /// It belongs to a run that some relay has admitted.
    Member,
    /// It belongs to a submission that has not joined.
    Submission,
}

impl SlotAccess {
    pub fn classify_client(client: &Client) -> Self {
        match client {
            Client::Rank { identity, .. } if identity.run_id.is_some() => Self::Member,
            Client::Operator(OperatorRequest::AwaitSiteEnd { .. }) => Self::Member,
            Client::Rank { .. }
            | Client::Operator(
                OperatorRequest::ReportInitialization { .. }
                | OperatorRequest::ReportLaunch(_)
                | OperatorRequest::ReportEarlyExit { .. }
                | OperatorRequest::ReportInvalidLaunch { .. }
                | OperatorRequest::ExchangeNotices(_),
            ) => Self::Submission,
            _ => Self::Query,
        }
    }
}

impl RelayEngine {
    /// Limits the sum of [`Job::count_relay_clients`] over the runs, for a process with a limit on open files.
    pub fn set_max_client_count(&mut self, client_count: usize) {
        self.max_client_count = client_count;
    }

    pub(crate) fn get_slots(&self) -> SlotList<'_> {
        SlotList(&self.slot, &self.other_slots)
    }

    /// Calls `action` while the slot `key` is `self.slot`, and its job is that of the context. Returns `None` without that slot.
    #[inline]
    pub(crate) fn with_slot<T>(&mut self, key: RunKey, action: impl FnOnce(&mut Self) -> T) -> Option<T> {
        let index = match self.slot.key == key {
            true => None,
            false => Some(self.other_slots.iter().position(|slot| slot.key == key)?),
        };
        index.inspect(|index| self.swap_slot(*index));
        let result = action(self);
        index.inspect(|index| self.swap_slot(*index));
        Some(result)
    }

    /// Like [`with_slot`](Self::with_slot), for each slot.
    pub(crate) fn for_each_slot(&mut self, mut action: impl FnMut(&mut Self)) {
        action(self);
        for index in 0..self.other_slots.len() {
            self.swap_slot(index);
            action(self);
            self.swap_slot(index);
        }
    }

    /// Like [`with_slot`](Self::with_slot), for each slot of `name`. Those differ in their rank counts.
    pub(crate) fn for_each_slot_with_name(&mut self, name: Option<&RunName>, mut action: impl FnMut(&mut Self)) {
        self.for_each_slot(|engine| {
            if engine.slot.job.run_name.as_ref() == name {
                action(engine);
            }
        });
    }

    fn swap_slot(&mut self, index: usize) {
        std::mem::swap(&mut self.slot, &mut self.other_slots[index]);
        self.context.job = self.slot.job.clone();
    }

    /// Like [`with_slot`](Self::with_slot) for the slot of `run`, which is created if the limits for `access` permit that.
    pub(crate) fn enter_slot<T>(
        &mut self,
        now: Time,
        (run, access): (Option<&NamedRun>, SlotAccess),
        action: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, Refusal> {
        let key = RunKey::new(run);
        let slot = self.get_slots().find_slot(key);
        let is_temporary = slot.is_none() && access == SlotAccess::Query;
        match (run, slot) {
            (Some(run), None) => {
                let create_refusal = || Refusal::JobMismatch { settings: self.slot.job.list_shared_settings() };
                let job = self.slot.job.derive_run_job(Some(&run.name), &run.rank_counts).ok_or_else(create_refusal)?;
                if access == SlotAccess::Submission {
                    self.check_run_limits(now, &job)?;
                }
                if !is_temporary {
                    self.reserve_slot(now)?;
                    self.context.invalidate_routes();
                }
                self.add_slot(now, job);
            }
            (_, Some(slot)) if access == SlotAccess::Submission && slot.is_removable(now) => {
                self.check_run_limits(now, &slot.job)?
            }
            _ => {}
        }
        let result = self.with_slot(key, action).expect("the slot exists or was just created");
        self.other_slots.pop_if(|_| is_temporary);
        Ok(result)
    }

    /// Calls `action` in the slot of another relay's report. A slot that is not in use there is not created.
    pub(crate) fn enter_reported_slot(&mut self, now: Time, name: Option<NamedRunUse>, action: impl FnOnce(&mut Self)) {
        match name {
            Some(NamedRunUse { run, age: Some(age), period_age }) => {
                // Without room, the ranks of that run get no route through this relay.
                let _ = self.enter_slot(now, (Some(&run), SlotAccess::Member), |engine| {
                    engine.slot.record_use(now - age);
                    engine.slot.record_period_age(now, period_age);
                    action(engine)
                });
            }
            _ => _ = self.with_slot(RunKey::new(name.as_ref().map(|name| &name.run)), action),
        }
    }

    fn add_slot(&mut self, now: Time, job: Job) {
        let own_job = std::mem::replace(&mut self.context.job, Arc::new(job));
        self.other_slots.push(RunSlot::new(now, &self.context));
        self.context.job = own_job;
    }

    /// Refuses a further run of `job` beside the active ones.
    fn check_run_limits(&self, now: Time, job: &Job) -> Result<(), Refusal> {
        let active_slots = self.get_slots().iter_slots().filter(|slot| slot.is_active(now));
        let named_count = active_slots.clone().filter(|slot| slot.key != RunKey::UNNAMED).count();
        if job.run_name.is_some() && named_count >= MAX_NAMED_RUN_COUNT {
            return Err(Refusal::TooManyRuns { limit: MAX_NAMED_RUN_COUNT });
        }
        let jobs = active_slots.map(|slot| &*slot.job).chain([job]);
        let client_count = jobs.map(|job| job.count_relay_clients(self.context.site)).sum();
        match client_count <= self.max_client_count {
            true => Ok(()),
            false => Err(Refusal::TooManyClients { client_count, limit: self.max_client_count }),
        }
    }

    /// Makes room for one more slot, at the expense of the one that has been idle for longest.
    fn reserve_slot(&mut self, now: Time) -> Result<(), Refusal> {
        if self.other_slots.len() >= MAX_NAMED_SLOT_COUNT {
            let removable = self.other_slots.iter().filter(|slot| slot.is_removable(now));
            let oldest = removable.max_by_key(|slot| slot.find_idle_time(now));
            self.remove_slot(oldest.ok_or(Refusal::TooManyRuns { limit: MAX_NAMED_RUN_COUNT })?.key);
        }
        Ok(())
    }

    pub(crate) fn remove_expired_slots(&mut self, now: Time) {
        let is_expired = |slot: &RunSlot| slot.find_idle_time(now) > Some(RETENTION_DURATION) && slot.is_removable(now);
        while let Some(slot) = self.other_slots.iter().find(|slot| is_expired(slot)) {
            self.remove_slot(slot.key);
        }
    }

    fn remove_slot(&mut self, key: RunKey) {
        assert_eq!(self.slot.key, RunKey::UNNAMED, "a removal would invalidate the index of `with_slot`");
        self.with_slot(key, |engine| engine.slot.attachments.close_all_connections(&mut engine.context));
        self.other_slots.retain(|slot| slot.key != key);
    }

    /// Refuses a `client` of the selected slot while a run with the same name and other rank counts has the name.
    pub(crate) fn check_run_name(&self, now: Time, client: &Client) -> Result<(), Refusal> {
        let refusal = match (client, SlotAccess::classify_client(client)) {
            // A conflict of two waiting submissions takes seconds to be certain, in which both could join.
            (Client::Rank { .. }, SlotAccess::Submission) => self.find_name_conflict(now).or_else(|| {
                let is_held = !self.slot.has_open_run(now)
                    && self.iter_slots_with_same_name().any(|other| other.has_waiting_ranks(now));
                is_held.then_some(Refusal::SubmissionsIncomplete)
            }),
            (_, SlotAccess::Submission) => self.find_name_conflict(now),
            // Its run was silent for `failure_timeout`, and another has begun since.
            (Client::Rank { identity, .. }, _) if self.slot.has_expired_run(now) => {
                let is_successor = |other: &&RunSlot| other.has_open_run(now);
                self.iter_slots_with_same_name().find(is_successor).map(|_| Refusal::RankInUse { rank: identity.rank })
            }
            _ => None,
        };
        refusal.map_or(Ok(()), Err)
    }

    fn iter_slots_with_same_name(&self) -> impl Iterator<Item = &RunSlot> {
        self.other_slots.iter().map(Box::as_ref).filter(|other| other.job.run_name == self.slot.job.run_name)
    }

    /// Returns the refusal of the submissions in the selected slot, if its name is in use with other rank counts.
    pub(crate) fn find_name_conflict(&self, now: Time) -> Option<Refusal> {
        self.iter_slots_with_same_name().find_map(|other| self.slot.find_conflict(now, other, self.get_first_rank()))
    }

    /// Omits the slot of a query, which has never been used.
    pub(crate) fn list_run_names(&self, now: Time) -> Vec<RunNameStatus> {
        let describe_slot = |slot: &RunSlot| {
            let uptime = (slot.key == RunKey::UNNAMED).then(|| now - self.context.start_time);
            Some(RunNameStatus {
                name: slot.job.run_name.clone(),
                rank_counts: slot.job.list_rank_counts(),
                idle_time: slot.find_idle_time(now).or(uptime)?,
                is_running: slot.has_open_run(now),
            })
        };
        self.get_slots().iter_slots().filter_map(describe_slot).collect()
    }
}
