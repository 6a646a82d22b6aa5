//! A rank's join: its timeouts, its outcome, and the contacts of other ranks afterwards.

mod agreement;
mod compatibility;
mod contact_queries;
mod diagnosis;
mod relay_requests;
mod withdrawal;

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use self::agreement::{Agreement, JoinOutcome, JoinOutput};
use self::compatibility::convert_rejection;
use self::contact_queries::ContactQueries;
use self::diagnosis::{describe_blocking_reason, find_conflict, find_misconfiguration, find_provisional_refusal};
use self::relay_requests::RelayRequests;
use self::withdrawal::Withdrawal;
use crate::rank::api::{JoinError, RankEvent, RankOptions};
use crate::rank::connections::{JoinNeeds, JoinPath, RelayConnections};
use crate::rank::identity::Identity;
use crate::rank::membership::failure_detector::RANK_SLACK;
use crate::rank_times::RankAges;
use crate::wire::hop::JoinReport;
use crate::wire::routed::JoinMessage;
use crate::{Cause, ConnectError, ConnectionId, Contacts, Failure, RankSet, Refusal, Time};

/// The time after which a waiting join is explained, and after which a conflict with a running process is final.
const GRACE_PERIOD: Duration = Duration::from_secs(5);

/// Returns the rank's contact if it has changed.
type ContactSource = Box<dyn FnOnce() -> Option<Vec<u8>> + Send>;

enum Stage {
    Waiting,
    /// The application starts once a relay knows of the commit, so that the relay can report its exit, or else at
    /// `join_timeout`.
    Committed {
        run_id: u64,
        contacts: Contacts,
    },
    Announced,
    Withdrawing(Withdrawal),
    /// Has the error until the engine takes it.
    Failed(Option<JoinError>),
}

pub(crate) struct Joiner {
    identity: Identity,
    stage: Stage,
    agreement: Agreement,
    contact_queries: ContactQueries,
    /// Present until a relay has accepted this rank.
    pub contact_source: Option<ContactSource>,
    relay_requests: RelayRequests,
    start_time: Time,
    commit_time: Time,
    next_retry_time: Time,
    /// Since when another run or another process has occupied this rank's site.
    conflict_since: Option<Time>,
    /// Since when every rank has been connected without a commit.
    complete_since: Option<Time>,
    reported_reason: Option<(Time, String)>,
}

impl Joiner {
    pub fn new(now: Time, identity: Identity, options: &RankOptions) -> Self {
        Self {
            agreement: Agreement::new(now, identity.clone(), options),
            identity,
            stage: Stage::Waiting,
            contact_queries: ContactQueries::new(options.contact.clone()),
            contact_source: None,
            relay_requests: RelayRequests::default(),
            start_time: now,
            commit_time: now,
            next_retry_time: now,
            conflict_since: None,
            complete_since: None,
            reported_reason: None,
        }
    }

    /// Reads `contact_source` if a relay has accepted `connection`. No join message is sent or received before that.
    pub fn update_contact(&mut self, connections: &RelayConnections, connection: ConnectionId) {
        if let Some(source) = self.contact_source.take_if(|_| connections.get_established_role(connection).is_some())
            && let Some(contact) = source()
        {
            self.contact_queries = ContactQueries::new(contact.clone());
            self.agreement.set_own_contact(contact);
        }
    }

    pub fn is_announced(&self) -> bool {
        matches!(self.stage, Stage::Announced)
    }

    pub fn has_failed(&self) -> bool {
        matches!(self.stage, Stage::Failed(_))
    }

    /// Returns the failure of the join, once.
    pub fn take_error(&mut self) -> Option<JoinError> {
        if let Stage::Failed(error) = &mut self.stage { error.take() } else { None }
    }

    /// Handles a message from `source` that came through the relay with index `relay_index`.
    pub fn handle_message(
        &mut self,
        now: Time,
        connections: &mut RelayConnections,
        (source, relay_index, message): (u32, usize, JoinMessage),
    ) {
        let (mut output, mut outcome) = (JoinOutput::new(), None);
        if let Stage::Withdrawing(withdrawal) = &mut self.stage {
            withdrawal.handle_message((source, relay_index, message), &mut output);
            return connections.send_join_messages(now, output);
        }
        match message {
            JoinMessage::Contact { run_id, .. }
            | JoinMessage::ReportedExit { run_id }
            | JoinMessage::RelayRequest { run_id, .. }
                if Some(run_id) != connections.get_run_id() => {}
            JoinMessage::RelayRequest { relay_count, .. } => self.relay_requests.record_request(now, relay_count),
            JoinMessage::ReportedExit { .. } => self.contact_queries.exited_ranks.insert_all(&source.into()),
            JoinMessage::Contact { run_id, contact } => {
                let answer = self.contact_queries.handle_message(source, run_id, contact);
                output.extend(answer.map(|answer| (source, JoinPath::All, answer)));
            }
            _ => {
                outcome = self.agreement.handle_message(
                    now,
                    self.get_eligible_ranks(connections),
                    (source, relay_index, message),
                    &mut output,
                )
            }
        }
        self.apply_step(now, connections, output, outcome);
    }

    /// Records the failed starts in a status that was sent at `send_time` or later.
    pub fn record_start_failures(&mut self, send_time: Time, report: &JoinReport) {
        self.agreement.compatibility.record_failures(&self.identity.job, send_time, &report.start_failures);
        self.agreement.compatibility.record_label_mismatch(send_time, report.label_mismatch.as_ref());
    }

    /// Returns the ranks that a table may have. While another process has this leader's place at one relay there are
    /// none, because both could commit to a run with the same other site.
    fn get_eligible_ranks<'a>(&self, connections: &'a RelayConnections) -> &'a RankSet {
        static NO_RANKS: LazyLock<RankSet> = LazyLock::new(RankSet::default);
        let is_refused =
            find_conflict(&self.identity, connections).is_some() || find_provisional_refusal(connections).is_some();
        if is_refused { &NO_RANKS } else { connections.get_reachable_ranks() }
    }

    /// Returns the declared failures that no status brings: those in the refusal of a relay, and one on the processes of the run
    /// that have ended before a relay heard them in it. The `confirmed` ranks have finalized through other relays.
    pub fn take_failures(&mut self, connections: &RelayConnections, confirmed: &RankSet) -> Vec<Failure> {
        let refusals = connections.iter_errors().filter_map(|(_, error)| match error {
            ConnectError::Refused(Refusal::RankFailed { failures }) => Some(failures),
            _ => None,
        });
        let mut failures: Vec<_> = refusals.flatten().cloned().collect();
        let mut exits = self.agreement.take_exits();
        exits.retain(|(rank, _)| !confirmed.contains(*rank));
        let (job, ranks) = (&self.identity.job, RankSet::from_iter(exits.iter().map(|(rank, _)| *rank)));
        if let Some((rank, status)) = exits.into_iter().next() {
            let example = Cause::Exited { rank, site: job.sites[job.find_site_of_rank(rank)].name.clone(), status };
            let cause = match ranks.count_ranks() {
                1 => example,
                _ => Cause::ManyFailed { ranks: ranks.clone(), example: example.to_string() },
            };
            failures.push(Failure { first: ranks, second: self.identity.get_world(), cause });
        }
        failures
    }

    pub fn query_contacts(
        &mut self,
        now: Time,
        connections: &mut RelayConnections,
        ranks: &[u32],
    ) -> Vec<(u32, Vec<u8>)> {
        if let Some(run_id) = connections.get_run_id().filter(|_| !ranks.is_empty()) {
            self.contact_queries.record_query(now);
            let create_query = |rank: &u32| (*rank, JoinPath::All, JoinMessage::Contact { run_id, contact: None });
            connections.send_join_messages(now, ranks.iter().map(create_query).collect());
        }
        self.contact_queries.take_answers()
    }

    /// Returns whether a relay has answered a query for the contact of `rank` with the report of its exit.
    pub fn has_exit_report(&self, rank: u32) -> bool {
        self.contact_queries.exited_ranks.contains(rank)
    }

    /// Repeats the join messages at once if a rank that they wait for has become reachable. Returns that time.
    pub fn handle_restored_routes(&mut self, now: Time, restored: &RankSet) -> Option<Time> {
        let is_awaited = || {
            if self.identity.is_leader() {
                !restored.is_empty()
            } else {
                restored.overlaps(&self.identity.list_join_recipients())
            }
        };
        (matches!(self.stage, Stage::Waiting) && is_awaited()).then(|| {
            self.next_retry_time = now;
            now
        })
    }

    pub fn handle_own_stall(&mut self) {
        self.conflict_since = None;
    }

    /// Lets the application start, if the join has committed.
    pub fn announce_join(&mut self, events: &mut VecDeque<RankEvent>) {
        if let Stage::Committed { run_id, contacts } = &mut self.stage {
            events.push_back(RankEvent::Joined { run_id: *run_id, contacts: std::mem::take(contacts) });
            self.stage = Stage::Announced;
        }
    }

    /// Fails the join with the `cause` of this rank's own timeout, unless the application has started. Returns whether it did.
    /// A success would come a whole `failure_timeout` late, and the local path would then start a second one.
    pub fn fail_unconfirmed_join(&mut self, cause: &Cause) -> bool {
        if matches!(self.stage, Stage::Committed { .. }) {
            let error = JoinError::Unconfirmed { rank: self.identity.rank, cause: cause.to_string() };
            self.stage = Stage::Failed(Some(error));
        }
        self.has_failed()
    }

    /// Records the ranks that a relay has heard in this run.
    pub fn record_heard_ranks(&mut self, ages: &RankAges) {
        if !self.agreement.unadmitted.is_empty() {
            let mut heard = RankSet::default();
            ages.iter_times(Time(0)).for_each(|(ranks, _)| heard.insert_range(ranks));
            self.agreement.unadmitted.remove_all(&heard);
        }
    }

    /// Returns until when a leader must not exit, because its members or the other leaders could miss the commit.
    pub fn find_admission_end(&self, confirmed: &RankSet) -> Option<Time> {
        (!confirmed.contains_all(&self.agreement.unadmitted))
            .then(|| self.commit_time + self.identity.job.failure_timeout + RANK_SLACK)
    }

    pub fn find_relay_needs(&mut self, now: Time, connections: &RelayConnections) -> JoinNeeds {
        let is_waiting = matches!(self.stage, Stage::Waiting);
        let is_complete =
            is_waiting && !connections.has_summary() && *connections.get_reachable_ranks() == self.identity.get_world();
        self.complete_since = is_complete.then(|| self.complete_since.unwrap_or(now));
        let count_periods =
            |since: Option<Time>, period| since.map_or(0, |since| (now - since).div_duration_f64(period) as u32);
        JoinNeeds {
            stalled_period_count: count_periods(self.complete_since, self.agreement.get_request_lifetime()),
            // Once the site has committed, a rank without its welcome is as close to a declared failure as a failing pair.
            failure_count: count_periods(
                self.conflict_since.filter(|_| is_waiting),
                2 * self.agreement.get_retry_interval(true),
            ),
            added_relay_count: self
                .contact_queries
                .count_added_relays(now)
                .max(self.relay_requests.count_added_relays(now)),
        }
    }

    /// Returns when to call again.
    pub fn run_timer(
        &mut self,
        now: Time,
        connections: &mut RelayConnections,
        events: &mut VecDeque<RankEvent>,
    ) -> Option<Time> {
        let deadline = self.start_time + self.identity.job.join_timeout;
        match self.stage {
            Stage::Waiting => {}
            Stage::Withdrawing(_) => return self.continue_withdrawal(now, connections),
            Stage::Committed { .. } if now < deadline => return Some(deadline),
            _ => {
                self.announce_join(events);
                return None;
            }
        }
        let mut output = JoinOutput::new();
        let mut run_ids = connections.iter_join_reports().flat_map(|report| &report.run_ids);
        let mut outcome = run_ids.find_map(|run_id| self.agreement.commit_run(*run_id, &mut output));
        drop(run_ids);
        if outcome.is_none() {
            if let Some(withdrawal) = self.agreement.start_withdrawal() {
                self.stage = Stage::Withdrawing(withdrawal);
                return self.continue_withdrawal(now, connections);
            }
            let is_run_active = connections.iter_join_reports().any(|report| report.is_run_active);
            if let Some(error) = self.find_error(now, connections, is_run_active) {
                self.stage = Stage::Failed(Some(error));
                return None;
            }
            self.report_blocking_reason(now, connections, events);
            if self.next_retry_time <= now {
                self.next_retry_time = now + self.agreement.get_retry_interval(is_run_active);
                outcome = self.agreement.repeat_messages(now, self.get_eligible_ranks(connections), &mut output);
            }
        }
        self.apply_step(now, connections, output, outcome);
        Some(self.next_retry_time.min(deadline).max(now))
    }

    fn continue_withdrawal(&mut self, now: Time, connections: &mut RelayConnections) -> Option<Time> {
        let (Stage::Withdrawing(withdrawal), mut output) = (&mut self.stage, JoinOutput::new()) else { return None };
        let next_time = withdrawal.run_timer(now, connections.get_reachable_ranks(), &mut output);
        connections.send_join_messages(now, output);
        if next_time.is_none() {
            self.stage = Stage::Failed(Some(convert_rejection(&self.identity.job, withdrawal.rejection.clone())));
        }
        next_time
    }

    fn find_error(&mut self, now: Time, connections: &RelayConnections, is_run_active: bool) -> Option<JoinError> {
        let (job, site) = (&self.identity.job, self.identity.get_own_site());
        if let Some(error) = find_misconfiguration(&self.identity, connections, now - self.start_time >= GRACE_PERIOD) {
            return Some(error);
        }
        if now - self.start_time >= job.join_timeout {
            let obstacle = describe_blocking_reason(&self.identity, connections);
            return Some(JoinError::Timeout { timeout: job.join_timeout, obstacle });
        }
        let conflict = find_conflict(&self.identity, connections);
        self.conflict_since = (conflict.is_some() || is_run_active).then(|| self.conflict_since.unwrap_or(now));
        let (duration, timeout) = (now - self.conflict_since?, job.failure_timeout);
        if let Some((error, grace_period)) = conflict {
            (duration >= grace_period).then_some(error)
        } else if self.identity.is_leader() {
            (duration >= GRACE_PERIOD).then(|| JoinError::RunInProgress { site: site.name.clone() })
        } else {
            // A member of the active run may only be waiting for the welcome of a paused leader.
            let create_error =
                || JoinError::LeaderUnreachable { site: site.name.clone(), leader: site.ranks.start, timeout };
            (duration >= timeout + RANK_SLACK).then(create_error)
        }
    }

    fn report_blocking_reason(&mut self, now: Time, connections: &RelayConnections, events: &mut VecDeque<RankEvent>) {
        let last_time = self.reported_reason.as_ref().map_or(self.start_time, |(time, _)| *time);
        if now - last_time >= GRACE_PERIOD && self.conflict_since.is_none() {
            let reason = describe_blocking_reason(&self.identity, connections);
            if self.reported_reason.as_ref().is_none_or(|(_, text)| *text != reason) {
                self.reported_reason = Some((now, reason.clone()));
                events.push_back(RankEvent::JoinWaiting { obstacle: reason });
            }
        }
    }

    fn apply_step(
        &mut self,
        now: Time,
        connections: &mut RelayConnections,
        output: JoinOutput,
        outcome: Option<JoinOutcome>,
    ) {
        connections.send_join_messages(now, output);
        match outcome.filter(|_| matches!(self.stage, Stage::Waiting)) {
            Some(JoinOutcome::Committed { run_id, contacts }) => {
                connections.begin_run(run_id);
                (self.stage, self.commit_time) = (Stage::Committed { run_id, contacts }, now);
            }
            Some(JoinOutcome::Excluded) => {
                let site = self.identity.get_own_site().name.clone();
                self.stage = Stage::Failed(Some(JoinError::RunInProgress { site }));
            }
            Some(JoinOutcome::Rejected(rejection)) => {
                self.stage = Stage::Failed(Some(convert_rejection(&self.identity.job, rejection)));
            }
            None => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn join_without_a_relay_is_explained_once_and_fails_at_its_timeout() {
        let (identity, options) = (Identity::for_test(1), RankOptions::for_test(1));
        let (mut joiner, mut events) = (Joiner::new(Time(0), identity.clone(), &options), VecDeque::new());
        let (mut connections, mut now) = (RelayConnections::new(identity.clone(), &options), Time(0));
        while let Some(deadline) = joiner.run_timer(now, &mut connections, &mut events) {
            assert_eq!(events.len(), usize::from(now >= Time(0) + GRACE_PERIOD));
            now = deadline;
        }
        assert_eq!(now, Time(0) + identity.job.join_timeout);
        assert!(
            matches!(joiner.take_error(), Some(JoinError::Timeout { obstacle, .. }) if obstacle.starts_with("no relay of"))
        );
        assert!(joiner.has_failed() && joiner.take_error().is_none());
    }
}
