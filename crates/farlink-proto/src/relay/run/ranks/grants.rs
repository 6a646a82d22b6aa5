//! The grants that ranks hold: their issue, their use and their expiry.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use super::scheduler::{Demand, GrantScheduler};
use super::table::RankTable;
use crate::relay::context::Context;
use crate::relay::timers::Timer;
use crate::wire::hop::{Grant, RelayMessage, encode_hop_message};
use crate::{ConnectionId, Time, WireError};

/// A grant that is not finished in this time no longer counts toward the link's needs, and its rank gets no further one.
const GRANT_LIFETIME: Duration = Duration::from_millis(100);
/// It counts against the memory budget for this much longer. A busy rank's frame comes in that time, a paused one's not.
const EXPIRED_GRANT_LIFETIME: Duration = Duration::from_millis(400);
/// Deadlines that are closer together than this share one run of the timer.
const EXPIRY_RESOLUTION: Duration = Duration::from_millis(5);

#[derive(Clone, Copy, PartialEq)]
enum GrantState {
    Active,
    Expired,
    /// It counts for nothing, and waits for the rank to finish it.
    Released,
}

struct OpenGrant {
    site: usize,
    length: u64,
    state: GrantState,
    /// When `state` ends.
    deadline: Time,
}

impl OpenGrant {
    /// Moves the grant's length from the counter of its state to that of `state`.
    fn set_state(&mut self, schedulers: &mut [GrantScheduler], state: GrantState) {
        let scheduler = &mut schedulers[self.site];
        match std::mem::replace(&mut self.state, state) {
            GrantState::Active => scheduler.granted_bytes -= self.length,
            GrantState::Expired => scheduler.expired_bytes -= self.length,
            GrantState::Released => {}
        }
        if state == GrantState::Expired {
            scheduler.expired_bytes += self.length;
        }
    }
}

/// What a link can take now.
#[derive(Clone, Copy)]
pub(crate) struct GrantPlan {
    /// The memory budget of grants and queued frames, and the bytes that they should cover.
    pub limit: u64,
    pub target: u64,
    pub queued_bytes: u64,
    pub queue_duration: Duration,
    pub chunk_length: u64,
    pub expected_delay: Duration,
    pub delivery_rate: f64,
    pub capacity: f64,
}

/// The grants of one bulk connection.
struct Account {
    connection: ConnectionId,
    /// Indexed by site.
    backlogs: Vec<u64>,
    /// The grants that the rank has not finished, oldest first.
    grants: VecDeque<OpenGrant>,
    finished_count: u64,
}

pub(crate) struct Grants {
    accounts: RankTable<Account>,
    /// Indexed by site.
    schedulers: Vec<GrantScheduler>,
    /// One entry, with its rank, for each deadline of a grant.
    deadlines: BinaryHeap<Reverse<(Time, u32)>>,
}

impl Grants {
    pub fn new(context: &Context) -> Self {
        let schedulers = context.job.sites.iter().map(|_| GrantScheduler::default()).collect();
        Self {
            accounts: RankTable::new(context.job.sites[context.site].ranks.clone()),
            schedulers,
            deadlines: BinaryHeap::new(),
        }
    }

    pub(super) fn open_account(&mut self, rank: u32, connection: ConnectionId) {
        let backlogs = vec![0; self.schedulers.len()];
        self.accounts.insert(rank, Account { connection, backlogs, grants: VecDeque::new(), finished_count: 0 });
    }

    pub(super) fn close_account(&mut self, rank: u32) {
        self.schedulers.iter_mut().for_each(|scheduler| scheduler.set_demand(rank, Demand::default()));
        for mut grant in self.accounts.remove(rank).into_iter().flat_map(|account| account.grants) {
            grant.set_state(&mut self.schedulers, GrantState::Released);
        }
    }

    pub fn has_demand(&self, site: usize) -> bool {
        self.schedulers[site].has_demand()
    }

    /// Returns the bytes of the active and of the recently expired grants toward `site`.
    pub fn get_open_bytes(&self, site: usize) -> [u64; 2] {
        [self.schedulers[site].granted_bytes, self.schedulers[site].expired_bytes]
    }

    /// Returns whether no rank holds or wants a grant.
    pub fn is_idle(&self) -> bool {
        self.schedulers.iter().all(|scheduler| scheduler.granted_bytes == 0 && !scheduler.has_demand())
    }

    pub fn sum_backlogs(&self, site: usize) -> u64 {
        self.schedulers[site].sum_demands()
    }

    /// Records a frame of `raw_length` bytes before compression, for a link of `rate` bytes per second.
    pub fn record_frame(&mut self, now: Time, site: usize, raw_length: u64, rate: f64) {
        self.schedulers[site].slack.record_frame(now, raw_length, rate);
    }

    /// Applies the fields of a `RankMessage::BulkReport`.
    pub(super) fn handle_report(
        &mut self,
        rank: u32,
        finished_count: u64,
        backlogs: impl Iterator<Item = (usize, u64)>,
    ) -> Result<(), WireError> {
        let account = self.accounts.get_mut(&rank).ok_or(WireError("a bulk report has no bulk connection"))?;
        let new_count = finished_count.saturating_sub(account.finished_count);
        if new_count > account.grants.len() as u64 {
            return Err(WireError("a bulk report finishes a grant that was not issued"));
        }
        account.finished_count += new_count;
        for mut grant in account.grants.drain(..new_count as usize) {
            grant.set_state(&mut self.schedulers, GrantState::Released);
        }
        for (site, backlog) in backlogs {
            *account.backlogs.get_mut(site).ok_or(WireError("a bulk report names an unknown site"))? = backlog;
        }
        self.update_demands(rank);
        Ok(())
    }

    /// Applies the `urgent_sites` of a `RankMessage::BulkReport`.
    pub(super) fn add_urgent_requests(&mut self, rank: u32, sites: &[usize]) -> Result<(), WireError> {
        for site in sites {
            let scheduler = self.schedulers.get_mut(*site).ok_or(WireError("a bulk report names an unknown site"))?;
            scheduler.add_urgent_request(rank);
        }
        Ok(())
    }

    fn update_demands(&mut self, rank: u32) {
        let account = &self.accounts[&rank];
        let is_late = account.grants.front().is_some_and(|grant| grant.state != GrantState::Active);
        for (site, scheduler) in self.schedulers.iter_mut().enumerate() {
            let granted = account.grants.iter().filter(|grant| grant.site == site).map(|grant| grant.length).sum();
            scheduler.set_demand(rank, Demand { backlog: if is_late { 0 } else { account.backlogs[site] }, granted });
        }
    }

    pub fn issue_grants(&mut self, now: Time, context: &mut Context, site: usize, plan: GrantPlan) {
        let scheduler = &mut self.schedulers[site];
        scheduler.slack.record_link(now, plan.delivery_rate, plan.capacity);
        let slack = scheduler.slack.compute_slack(now, plan.queue_duration);
        let may_add_step = scheduler.slack.check_growth(now, plan.delivery_rate, plan.capacity);
        let limit = plan.target.min(plan.limit.saturating_sub(scheduler.expired_bytes));
        while plan.queued_bytes + scheduler.granted_bytes < limit
            && let Some((rank, length)) = scheduler.select_rank(plan.chunk_length, plan.target)
        {
            let account = self.accounts.get_mut(&rank).expect("a rank with demand has a bulk connection");
            let deadline = now + GRANT_LIFETIME;
            account.grants.push_back(OpenGrant { site, length, state: GrantState::Active, deadline });
            self.deadlines.push(Reverse((deadline, rank)));
            context.timers.schedule_timer(Timer::Grants, deadline);
            let (length, full_length, expected_delay) = (length as u32, plan.chunk_length as u32, plan.expected_delay);
            let grant = Grant { site, length, full_length, expected_delay, slack, may_add_step };
            context.table.send_frame(account.connection, encode_hop_message(&RelayMessage::Grant(grant)));
        }
    }

    pub fn expire_grants(&mut self, now: Time, context: &mut Context) {
        while let Some(&Reverse((_, rank))) = self.deadlines.peek().filter(|entry| entry.0.0 <= now) {
            self.deadlines.pop();
            let is_due = |grant: &&mut OpenGrant| grant.state != GrantState::Released && grant.deadline <= now;
            let Some(grant) = self.accounts.get_mut(&rank).and_then(|account| account.grants.iter_mut().find(is_due))
            else {
                continue;
            };
            if grant.state == GrantState::Expired {
                grant.set_state(&mut self.schedulers, GrantState::Released);
                continue;
            }
            grant.set_state(&mut self.schedulers, GrantState::Expired);
            grant.deadline = now + EXPIRED_GRANT_LIFETIME;
            self.deadlines.push(Reverse((grant.deadline, rank)));
            context.statistics.expired_grants += 1;
            self.update_demands(rank);
        }
        let next_time = self.deadlines.peek().map(|entry| entry.0.0.max(now + EXPIRY_RESOLUTION));
        context.timers.schedule_timer(Timer::Grants, next_time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_plan(limit: u64) -> GrantPlan {
        GrantPlan {
            limit,
            target: 2000,
            queued_bytes: 0,
            queue_duration: Duration::ZERO,
            chunk_length: 1000,
            expected_delay: Duration::ZERO,
            delivery_rate: 0.0,
            capacity: 0.0,
        }
    }

    #[test]
    fn grants_of_a_silent_rank_expire_and_go_to_another() {
        let mut context = Context::create_example();
        let mut grants = Grants::new(&context);
        for rank in 0..2 {
            grants.open_account(rank, ConnectionId(rank.into()));
            grants.handle_report(rank, 0, [(1, 1 << 20)].into_iter()).unwrap();
            grants.issue_grants(Time(0), &mut context, 1, create_plan(4000));
        }
        let count_grants = |grants: &Grants| [0, 1].map(|rank| grants.accounts[&rank].grants.len());
        assert_eq!(count_grants(&grants), [2, 0]);
        grants.expire_grants(Time(0) + GRANT_LIFETIME, &mut context);
        grants.issue_grants(Time(0) + GRANT_LIFETIME, &mut context, 1, create_plan(4000));
        assert_eq!((count_grants(&grants), context.statistics.expired_grants), ([2, 2], 2));
        assert!(grants.handle_report(0, 3, [].into_iter()).is_err());
        (0..2).for_each(|rank| grants.close_account(rank));
        assert!(grants.is_idle());
    }

    /// A rank that stops within a frame leaves a buffer of the grant's length at the relay, until its connection closes.
    /// So all unfinished grants should stay within `limit`.
    #[test]
    fn known_issue_grants_of_ranks_that_stall_in_turn_exceed_their_budget() {
        const LIMIT: u64 = 2000;
        let mut context = Context::create_example();
        let (mut grants, mut now) = (Grants::new(&context), Time(0));
        for rank in 0..4 {
            grants.open_account(rank, ConnectionId(rank.into()));
            grants.handle_report(rank, 0, [(1, 1 << 20)].into_iter()).unwrap();
            grants.issue_grants(now, &mut context, 1, create_plan(LIMIT));
            for duration in [GRANT_LIFETIME, EXPIRED_GRANT_LIFETIME] {
                now = now + duration;
                grants.expire_grants(now, &mut context);
            }
        }
        let open_grants = grants.accounts.iter().flat_map(|(_, account)| &account.grants);
        assert_eq!(open_grants.map(|grant| grant.length).sum::<u64>(), 4 * LIMIT);
    }
}
