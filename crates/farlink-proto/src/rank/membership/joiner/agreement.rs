//! Agreement on the set of processes that form a run.
//!
//! Each rank repeats a request to its site's first rank, the leader. Leaders exchange the digests of their tables
//! and derive the run id from all of them. A leader commits once every other leader echoes the same run id. The relays
//! ensure that the requests come from the leader's own submission. A leader neither proposes nor echoes unless
//! [`Compatibility`] accepts every member and every other leader, so no run has unequal labels.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use farlink_config::RunLabel;
use sha2::{Digest, Sha256};

use super::compatibility::Compatibility;
use super::withdrawal::Withdrawal;
use crate::rank::connections::JoinPath;
use crate::rank::identity::Identity;
use crate::wire::launch::{LabelMismatch, Rejection};
use crate::wire::routed::JoinMessage;
use crate::{ContactTable, Contacts, RankOptions, RankSet, Time};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MIN_OVERDUE_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The ranks of a large site repeat their requests less often, so that the leader has this much time for each.
const TIME_PER_REQUEST: Duration = Duration::from_micros(30);
/// A request or a proposal that has not been repeated in this many intervals is void.
const LIFETIME_INTERVAL_COUNT: u32 = 6;
/// A leader remembers this many of the runs that it has echoed.
const MAX_ECHO_COUNT: usize = 8;

#[derive(Clone)]
struct Member {
    incarnation: u64,
    label: Option<RunLabel>,
    contact: Vec<u8>,
    request_time: Time,
    /// The index of the relay that carried the request.
    relay_index: usize,
}

struct Proposal {
    incarnation: u64,
    label: Option<RunLabel>,
    /// An upper bound.
    launch_time: Time,
    site_digest: u64,
    run_id: Option<u64>,
    arrival_time: Time,
}

/// The processes of a run that a leader has echoed.
struct Echo {
    run_id: u64,
    table: BTreeMap<u32, Member>,
    /// By site, the incarnations of the other leaders.
    leaders: BTreeMap<usize, u64>,
}

pub(super) enum JoinOutcome {
    Committed { run_id: u64, contacts: Contacts },
    Excluded,
    Rejected(Rejection),
}

/// Messages to send, each with its destination.
pub(super) type JoinOutput = Vec<(u32, JoinPath, JoinMessage)>;

fn compute_digest(values: impl IntoIterator<Item = u64>) -> u64 {
    let digest = values.into_iter().fold(Sha256::new(), |hasher, value| hasher.chain_update(value.to_le_bytes()));
    u64::from_le_bytes(*digest.finalize().first_chunk().expect("SHA-256 has more than 8 bytes"))
}

pub(super) struct Agreement {
    identity: Identity,
    own: Member,
    pub compatibility: Compatibility,
    /// The time in which the leader handles one request of each rank.
    site_request_duration: Duration,
    request_count: usize,
    /// The following fields are used only by a leader.
    members: BTreeMap<u32, Member>,
    proposals: BTreeMap<usize, Proposal>,
    last_proposal: Option<(u64, Option<u64>)>,
    /// Why this site must withdraw, unless another site has already committed to one of `echoes`.
    rejection: Option<Rejection>,
    /// Whether `rejection` is about ended submissions. The other leaders may be corrected ones, and must not get it.
    is_rejection_private: bool,
    /// The run ids that this leader has echoed, each with its table. Another site may have committed to any of them,
    /// even if a rank has restarted since. After the commit, only that run remains.
    echoes: VecDeque<Echo>,
    /// By rank, the incarnation and the exit status of the last process that a relay has reported as ended.
    exits: BTreeMap<u32, (u64, String)>,
    contact_table: Option<ContactTable>,
    /// The members and other leaders that no relay has yet reported in the committed run. They may not know of it.
    pub unadmitted: RankSet,
    is_committed: bool,
}

impl Agreement {
    pub fn new(now: Time, identity: Identity, options: &RankOptions) -> Self {
        Self {
            own: Member {
                incarnation: options.incarnation,
                label: options.launch.label.clone(),
                contact: options.contact.clone(),
                request_time: Time(0),
                relay_index: 0,
            },
            site_request_duration: TIME_PER_REQUEST * identity.get_own_site().ranks.len() as u32,
            compatibility: Compatibility::new(now, &identity, &options.launch),
            request_count: 0,
            members: BTreeMap::new(),
            proposals: BTreeMap::new(),
            last_proposal: None,
            rejection: None,
            is_rejection_private: false,
            echoes: VecDeque::new(),
            exits: BTreeMap::new(),
            contact_table: None,
            unadmitted: RankSet::default(),
            is_committed: false,
            identity,
        }
    }

    pub fn set_own_contact(&mut self, contact: Vec<u8>) {
        self.own.contact = contact;
    }

    /// If `is_run_active` at this site, the welcome is overdue, and few attempts remain before the rank counts as dead.
    pub fn get_retry_interval(&self, is_run_active: bool) -> Duration {
        match () {
            () if self.identity.is_leader() => MIN_RETRY_INTERVAL,
            () if is_run_active => MIN_OVERDUE_RETRY_INTERVAL.max(self.site_request_duration),
            () => MIN_RETRY_INTERVAL.max(self.site_request_duration),
        }
    }

    pub fn get_request_lifetime(&self) -> Duration {
        LIFETIME_INTERVAL_COUNT * MIN_RETRY_INTERVAL.max(self.site_request_duration)
    }

    /// Repeats the request or the proposal. `reachable` has the ranks that any relay can reach.
    pub fn repeat_messages(&mut self, now: Time, reachable: &RankSet, output: &mut JoinOutput) -> Option<JoinOutcome> {
        if !self.identity.is_leader() {
            let Member { incarnation, label, contact, .. } = self.own.clone();
            let request = JoinMessage::Request { incarnation, label, contact };
            self.request_count += 1;
            output.push((
                self.identity.get_own_site().ranks.start,
                JoinPath::Rotating(self.request_count + self.identity.rank as usize),
                request,
            ));
            return None;
        }
        self.last_proposal = None;
        self.advance_agreement(now, reachable, output)
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        reachable: &RankSet,
        (source, relay_index, message): (u32, usize, JoinMessage),
        output: &mut JoinOutput,
    ) -> Option<JoinOutcome> {
        let source_site = self.identity.job.find_site_of_rank(source);
        match message {
            JoinMessage::Request { incarnation, label, contact }
                if self.identity.is_leader() && source_site == self.identity.site =>
            {
                if self.is_committed {
                    output.extend(self.answer_request(source, JoinPath::Reverse(relay_index), incarnation));
                    return None;
                }
                let previous =
                    self.members.insert(source, Member { incarnation, label, contact, request_time: now, relay_index });
                // A mere repetition changes nothing, and must not cost a pass over the table.
                let is_repetition = |old: Member| {
                    old.incarnation == incarnation && now - old.request_time <= self.get_request_lifetime()
                };
                if previous.is_some_and(is_repetition) { None } else { self.advance_agreement(now, reachable, output) }
            }
            JoinMessage::Proposal { incarnation, label, launch_age, site_digest, run_id }
                if self.identity.is_leader() =>
            {
                if self.is_committed {
                    let announce = |Echo { run_id, .. }: &Echo| {
                        (source, JoinPath::All, JoinMessage::Committed { run_id: *run_id })
                    };
                    output.extend(self.echoes.front().map(announce));
                    return None;
                }
                let launch_time = now - launch_age;
                self.proposals.insert(
                    source_site,
                    Proposal { incarnation, label, launch_time, site_digest, run_id, arrival_time: now },
                );
                self.advance_agreement(now, reachable, output)
            }
            JoinMessage::Exited { incarnation, status } => {
                self.exits.insert(source, (incarnation, status));
                None
            }
            _ if self.is_committed => None,
            JoinMessage::Committed { run_id } => self.commit_run(run_id, output),
            JoinMessage::Welcome { incarnation, run_id, contacts } if incarnation == self.own.incarnation => {
                self.is_committed = true;
                Some(JoinOutcome::Committed { run_id, contacts })
            }
            JoinMessage::Excluded { incarnation } if incarnation == self.own.incarnation => Some(JoinOutcome::Excluded),
            JoinMessage::Rejected { incarnation, rejection } if incarnation == self.own.incarnation => {
                if !self.identity.is_leader() {
                    return Some(JoinOutcome::Rejected(rejection));
                }
                self.rejection.get_or_insert(rejection);
                None
            }
            _ => None,
        }
    }

    /// Returns why this complete site must withdraw. Otherwise it rejects and removes the proposals of the sites that
    /// have waited for an earlier submission of this one.
    fn check_compatibility(&mut self, output: &mut JoinOutput) -> Option<Rejection> {
        let (compatibility, sites) = (&self.compatibility, &self.identity.job.sites);
        let members = self.members.iter().map(|(rank, member)| (*rank, &member.label));
        let leaders = self.proposals.iter().map(|(site, proposal)| (sites[*site].ranks.start, &proposal.label));
        let mismatch = members.chain(leaders).find_map(|(rank, label)| compatibility.compare_labels(rank, label));
        if mismatch.is_some() {
            return mismatch;
        }
        // A site that still proposes has a live submission, whatever has become of its latest launch.
        if let Some(LabelMismatch { labels, .. }) = compatibility.find_missed_mismatch()
            && !self.proposals.keys().any(|site| labels.iter().any(|(rank, _)| sites[*site].ranks.contains(rank)))
        {
            self.is_rejection_private = true;
            return Some(Rejection::UnequalLabels(labels.clone()));
        }
        if let Some(rejection) = compatibility.find_awaited_failure() {
            return Some(rejection);
        }
        self.proposals.retain(|site, Proposal { incarnation, launch_time, .. }| {
            let Some(rejection) = compatibility.find_preceding_failure(*launch_time) else { return true };
            output.push((
                sites[*site].ranks.start,
                JoinPath::All,
                JoinMessage::Rejected { incarnation: *incarnation, rejection },
            ));
            false
        });
        None
    }

    /// Begins to withdraw, if this leader is rejected. Unequal labels of two sites end every site that waits.
    pub fn start_withdrawal(&mut self) -> Option<Withdrawal> {
        let rejection = self.rejection.take()?;
        let members = self.members.iter().filter(|(rank, _)| **rank != self.identity.rank);
        let members =
            members.map(|(rank, member)| (*rank, (member.incarnation, JoinPath::Reverse(member.relay_index))));
        let (sites, own_ranks) = (&self.identity.job.sites, &self.identity.get_own_site().ranks);
        let is_shared = matches!(&rejection, Rejection::UnequalLabels(labels) if labels.iter().any(|(rank, _)| !own_ranks.contains(rank)));
        let leaders = self.proposals.iter().filter(|_| is_shared && !self.is_rejection_private);
        let leaders = leaders.map(|(site, proposal)| (sites[*site].ranks.start, (proposal.incarnation, JoinPath::All)));
        let recipients = members.chain(leaders).collect();
        Some(Withdrawal::new(rejection, recipients))
    }

    /// Returns whether a relay has reported the exit of a member, which an outdated status of another may call reachable.
    fn has_exited_member(&self) -> bool {
        let find_incarnation = |rank| self.members.get(rank).map(|member| member.incarnation);
        self.exits.iter().any(|(rank, (incarnation, _))| find_incarnation(rank) == Some(*incarnation))
    }

    fn advance_agreement(&mut self, now: Time, reachable: &RankSet, output: &mut JoinOutput) -> Option<JoinOutcome> {
        self.members.insert(self.identity.rank, Member { request_time: now, ..self.own.clone() });
        let ranks = &self.identity.get_own_site().ranks;
        if self.members.len() < ranks.len()
            || !reachable.contains_all(&ranks.clone().into())
            || self.members.values().any(|member| now - member.request_time > self.get_request_lifetime())
            || self.has_exited_member()
        {
            return None;
        }
        let site_digest = compute_digest(self.members.values().map(|member| member.incarnation));
        self.proposals
            .retain(|_, proposal| now - proposal.arrival_time <= LIFETIME_INTERVAL_COUNT * MIN_RETRY_INTERVAL);
        self.rejection = self.rejection.take().or_else(|| self.check_compatibility(output));
        if self.rejection.is_some() {
            return None;
        }
        let digests = (0..self.identity.job.sites.len()).map(|site| match site == self.identity.site {
            true => Some(site_digest),
            false => self.proposals.get(&site).map(|proposal| proposal.site_digest),
        });
        let run_id = digests.collect::<Option<Vec<_>>>().map(compute_digest);
        if self.last_proposal.replace((site_digest, run_id)) != Some((site_digest, run_id)) {
            let leaders = self.identity.list_join_recipients();
            let create_proposal = || JoinMessage::Proposal {
                incarnation: self.own.incarnation,
                label: self.own.label.clone(),
                launch_age: now - self.compatibility.launch_time,
                site_digest,
                run_id,
            };
            output.extend(leaders.iter_ranks().map(|leader| (leader, JoinPath::All, create_proposal())));
        }
        let run_id = run_id?;
        if !self.echoes.iter().any(|echo| echo.run_id == run_id) {
            self.echoes.truncate(MAX_ECHO_COUNT - 1);
            let leaders = self.proposals.iter().map(|(site, proposal)| (*site, proposal.incarnation)).collect();
            self.echoes.push_front(Echo { run_id, table: self.members.clone(), leaders });
        }
        if self.proposals.values().all(|proposal| proposal.run_id == Some(run_id)) {
            self.commit_run(run_id, output)
        } else {
            None
        }
    }

    /// Commits to a run that every site has echoed, if this rank is a leader that has echoed it too.
    pub fn commit_run(&mut self, run_id: u64, output: &mut JoinOutput) -> Option<JoinOutcome> {
        if self.is_committed || !self.echoes.iter().any(|echo| echo.run_id == run_id) {
            return None;
        }
        self.is_committed = true;
        self.echoes.retain(|echo| echo.run_id == run_id);
        let members = std::mem::take(&mut self.members);
        let Echo { run_id, table, .. } = self.echoes.front()?;
        let leaders = self.identity.list_join_recipients();
        let announce = |leader| (leader, JoinPath::All, JoinMessage::Committed { run_id: *run_id });
        output.extend(leaders.iter_ranks().map(announce));
        let contact_table = ContactTable::new(
            self.identity.get_own_site().ranks.start,
            table.values().map(|member| member.contact.clone()).collect(),
        );
        let contacts = contact_table.select_contacts(self.identity.rank, ContactTable::MAX_COMPLETE_LENGTH);
        self.contact_table = Some(contact_table);
        let followers = table.iter().filter(|(rank, _)| **rank != self.identity.rank);
        self.unadmitted = followers.clone().map(|(rank, _)| *rank).collect();
        self.unadmitted.insert_all(&leaders);
        output.extend(followers.filter_map(|(rank, member)| {
            self.answer_request(*rank, JoinPath::FirstWelcome(members.get(rank)?.relay_index), member.incarnation)
        }));
        Some(JoinOutcome::Committed { run_id: *run_id, contacts })
    }

    /// Returns, once, each process of the committed run that a relay has reported as ended, with its exit status.
    pub fn take_exits(&mut self) -> Vec<(u32, String)> {
        let Some(Echo { table, leaders, .. }) = self.echoes.front().filter(|_| self.is_committed) else {
            return Vec::new();
        };
        let find_incarnation = |rank: u32| match table.get(&rank) {
            Some(member) => Some(member.incarnation),
            None => leaders.get(&self.identity.job.find_site_of_rank(rank)).copied(),
        };
        let mut exits = std::mem::take(&mut self.exits);
        exits.retain(|rank, (incarnation, _)| find_incarnation(*rank) == Some(*incarnation));
        self.unadmitted.remove_all(&exits.keys().copied().collect());
        exits.into_iter().map(|(rank, (_, status))| (rank, status)).collect()
    }

    fn answer_request(&self, rank: u32, path: JoinPath, incarnation: u64) -> Option<(u32, JoinPath, JoinMessage)> {
        let (Echo { run_id, table, .. }, contact_table) = self.echoes.front().zip(self.contact_table.as_ref())?;
        let answer = if table.get(&rank)?.incarnation == incarnation {
            let contacts = contact_table.select_contacts(rank, ContactTable::MAX_COMPLETE_LENGTH);
            JoinMessage::Welcome { incarnation, run_id: *run_id, contacts }
        } else {
            JoinMessage::Excluded { incarnation }
        };
        Some((rank, path, answer))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_ranks_commit_to_one_run_and_a_restarted_rank_is_excluded() {
        let mut ranks =
            [0, 1, 2, 3].map(|rank| Agreement::new(Time(0), Identity::for_test(rank), &RankOptions::for_test(rank)));
        let (reachable, mut outcomes, mut queue) = ((0..4).into(), BTreeMap::new(), VecDeque::new());
        let mut run_ranks = |ranks: &mut [Agreement; 4], sources: &[u32]| {
            for source in sources {
                let mut output = JoinOutput::new();
                ranks[*source as usize].repeat_messages(Time(0), &reachable, &mut output);
                queue.extend(output.into_iter().map(|message| (*source, message)));
            }
            while let Some((source, (rank, _, message))) = queue.pop_front() {
                let mut output = JoinOutput::new();
                match ranks[rank as usize].handle_message(Time(0), &reachable, (source, 0, message), &mut output) {
                    Some(JoinOutcome::Committed { run_id, .. }) => outcomes.insert(rank, Some(run_id)),
                    Some(JoinOutcome::Excluded) => outcomes.insert(rank, None),
                    Some(JoinOutcome::Rejected(rejection)) => panic!("{rejection:?}"),
                    None => None,
                };
                queue.extend(output.into_iter().map(|message| (rank, message)));
            }
            outcomes.values().copied().collect::<Vec<_>>()
        };
        assert_eq!(run_ranks(&mut ranks, &[0, 1, 2]), []);
        let run_ids = run_ranks(&mut ranks, &[3]);
        assert!(run_ids[0].is_some() && run_ids == [run_ids[0]; 4]);
        ranks[3] =
            Agreement::new(Time(0), Identity::for_test(3), &RankOptions { incarnation: 9, ..RankOptions::for_test(3) });
        assert_eq!(run_ranks(&mut ranks, &[3])[3], None);
    }
}
