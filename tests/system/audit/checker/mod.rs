//! Compares the ranks' records with the promises of `docs/guarantees.md`. It uses `farlink-scenario` only for the data
//! types of the testbed's report, from which it takes the times of the faults and the relays' samples.

mod delivery;
mod errors;
mod fault_effects;
mod join_faults;
mod sealed_payloads;

use std::ops::Range;

use farlink_scenario::Report;

use crate::cases::{Case, Client, Expectation, JOIN_FAULT_NAME};
use crate::record::{Operation, RankRecord};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    Intact,
    NoDuplicate,
    NoLoss,
    Order,
    SynchronousSend,
    CollectiveResult,
    NoHang,
    NoSpuriousError,
    ErrorInTime,
    ErrorIsPermanent,
    ErrorNamesCause,
    LocalTraffic,
    BoundedMemory,
    /// The run did not test what its case intends.
    Coverage,
}

#[derive(Debug, Default)]
pub struct Violations(pub Vec<(Rule, String)>);

impl Violations {
    fn check_rule(&mut self, rule: Rule, holds: bool, describe: impl FnOnce() -> String) {
        if !holds {
            self.0.push((rule, describe()));
        }
    }
}

/// Everything that is known about one run.
#[derive(Clone)]
pub struct Run {
    pub case: Case,
    pub report: Report,
    pub ranks: Vec<RankRecord>,
}

/// A send, and the receive that got its message.
struct Transfer<'a> {
    send: &'a Operation,
    receive: Option<&'a Operation>,
}

impl Run {
    pub fn list_operations(&self) -> impl Iterator<Item = &Operation> + Clone {
        self.ranks.iter().flat_map(|rank| &rank.operations)
    }

    fn get_site(&self, rank: u32) -> u32 {
        rank / self.case.site_size
    }

    /// Returns whether the operation names a peer at another site.
    pub fn is_cross_site(&self, operation: &Operation) -> bool {
        operation.peer.is_some_and(|peer| self.get_site(peer) != self.get_site(operation.rank))
    }

    /// Returns the members of the operation's communicator.
    fn get_members(&self, operation: &Operation) -> Range<u32> {
        let first = self.get_site(operation.rank) * self.case.site_size;
        if operation.lane.starts_with("site") { first..first + self.case.site_size } else { 0..self.ranks.len() as u32 }
    }

    /// Returns when the failure of the case began. It is always the last fault.
    fn get_failure_time(&self) -> f64 {
        self.report.faults.iter().map(|fault| fault.begin.as_secs_f64()).fold(0.0, f64::max)
    }

    /// A whole MPI site ends when one of its ranks dies or is excluded.
    fn is_killed(&self, rank: u32) -> bool {
        let is_in_mpi_site_of =
            |lost_rank| self.case.client == Client::Mpi && self.get_site(rank) == self.get_site(lost_rank);
        match &self.case.expectation {
            Expectation::RanksKilled(ranks) => ranks.contains(&rank) || is_in_mpi_site_of(ranks.start),
            Expectation::RankExcluded(lost_rank) => is_in_mpi_site_of(*lost_rank),
            _ => false,
        }
    }

    /// Returns whether the failure of the case ends the communication between two ranks.
    fn is_separated(&self, first: u32, second: u32) -> bool {
        let sites = [self.get_site(first), self.get_site(second)];
        match self.case.expectation {
            Expectation::Survival => false,
            Expectation::RanksKilled(_) => self.is_killed(first) || self.is_killed(second),
            Expectation::RankExcluded(rank) => {
                [first, second].iter().any(|other| *other == rank || self.is_killed(*other))
            }
            Expectation::SitesSeparated | Expectation::SurvivalOrSitesSeparated => sites == [0, 1] || sites == [1, 0],
        }
    }
}

pub fn check_run(run: &Run) -> Violations {
    if run.case.expectation == Expectation::SurvivalOrSitesSeparated {
        let mut run = run.clone();
        let has_error = run.list_operations().any(Operation::has_failed);
        run.case.expectation = if has_error { Expectation::SitesSeparated } else { Expectation::Survival };
        return check_run(&run);
    }
    let mut violations = Violations::default();
    let transfers = delivery::match_messages(run, &mut violations);
    delivery::check_transfers(run, &transfers, &mut violations);
    delivery::check_sums(run, &mut violations);
    errors::check_errors(run, &mut violations);
    if run.case.fault_name == JOIN_FAULT_NAME {
        join_faults::check_join_faults(run, &mut violations);
    } else {
        fault_effects::check_faults(run, &transfers, &mut violations);
    }
    if run.case.is_bulk {
        sealed_payloads::check_spliced_bytes(run, &mut violations);
    }
    check_memory(run, &mut violations);
    violations
}

fn check_memory(run: &Run, violations: &mut Violations) {
    let relay_limit = run.case.relay_memory + 32 * 1024 * u64::from(run.case.site_size);
    for relay in &run.report.measurements.relays {
        let peak = relay.samples.iter().map(|sample| sample.memory_bytes).max().unwrap();
        violations.check_rule(Rule::BoundedMemory, peak <= relay_limit, || format!("{} used {peak} bytes", relay.name));
    }
    for (rank, RankRecord { peak_buffered_bytes: peaks, .. }) in run.ranks.iter().enumerate() {
        let is_bounded = peaks.iter().all(|peak| *peak <= run.case.rank_buffer);
        violations.check_rule(Rule::BoundedMemory, is_bounded, || format!("rank {rank} buffered {peaks:?} bytes"));
    }
}
