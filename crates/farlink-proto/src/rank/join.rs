//! Agreement on the set of processes that form a run.
//!
//! Each rank repeats a request to its site's first rank, the leader. Leaders exchange the digests of their tables
//! and derive the run id from all of them. A leader commits once every other leader echoes the same run id.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use farlink_config::Job;
use sha2::{Digest, Sha256};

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
    contact: Vec<u8>,
    request_time: Time,
    /// The index of the relay that carried the request.
    link: usize,
}

struct Proposal {
    site_digest: u64,
    run_id: Option<u64>,
    arrival_time: Time,
}

pub(super) enum JoinOutcome {
    Committed { run_id: u64, contacts: Contacts },
    Excluded,
}

/// The relays that carry a join message.
#[derive(Clone, Copy)]
pub(super) enum JoinPath {
    /// A request takes one relay, and the next request another: the leader gets those of a whole site.
    Rotating,
    /// An answer returns through the relay with this index among those of the site.
    Reverse(usize),
    /// Between leaders.
    All,
}

/// Messages to send, each with its destination.
pub(super) type JoinOutput = Vec<(u32, JoinPath, JoinMessage)>;

fn compute_digest(values: impl IntoIterator<Item = u64>) -> u64 {
    let digest = values.into_iter().fold(Sha256::new(), |hasher, value| hasher.chain_update(value.to_le_bytes()));
    u64::from_le_bytes(*digest.finalize().first_chunk().expect("SHA-256 has more than 8 bytes"))
}

pub(super) struct Join {
    site: usize,
    rank: u32,
    leader: u32,
    own: Member,
    /// The time in which the leader handles one request of each rank.
    site_request_duration: Duration,
    pub request_count: usize,
    /// The following fields are used only by a leader.
    members: BTreeMap<u32, Member>,
    proposals: BTreeMap<usize, Proposal>,
    last_proposal: Option<(u64, Option<u64>)>,
    /// The run ids that this leader has echoed, each with its table. Another site may have committed to any of them,
    /// even if a rank has restarted since. After the commit, only that run remains.
    echoes: VecDeque<(u64, BTreeMap<u32, Member>)>,
    contact_table: Option<ContactTable>,
    /// The members and other leaders that no relay has yet reported in the committed run. They may not know of it.
    pub unadmitted: RankSet,
    is_committed: bool,
}

impl Join {
    pub fn new(job: &Job, options: &RankOptions) -> Self {
        let site = job.find_site_of_rank(options.rank);
        Self {
            site,
            rank: options.rank,
            leader: job.sites[site].ranks.start,
            own: Member {
                incarnation: options.incarnation,
                contact: options.contact.clone(),
                request_time: Time(0),
                link: 0,
            },
            site_request_duration: TIME_PER_REQUEST * job.sites[site].ranks.len() as u32,
            request_count: 0,
            members: BTreeMap::new(),
            proposals: BTreeMap::new(),
            last_proposal: None,
            echoes: VecDeque::new(),
            contact_table: None,
            unadmitted: RankSet::default(),
            is_committed: false,
        }
    }

    /// If `is_run_active` at this site, the welcome is overdue, and few attempts remain before the rank counts as dead.
    pub fn get_retry_interval(&self, is_run_active: bool) -> Duration {
        match () {
            () if self.is_leader() => MIN_RETRY_INTERVAL,
            () if is_run_active => MIN_OVERDUE_RETRY_INTERVAL.max(self.site_request_duration),
            () => MIN_RETRY_INTERVAL.max(self.site_request_duration),
        }
    }

    pub fn get_request_lifetime(&self) -> Duration {
        LIFETIME_INTERVAL_COUNT * MIN_RETRY_INTERVAL.max(self.site_request_duration)
    }

    pub fn is_leader(&self) -> bool {
        self.rank == self.leader
    }

    /// Returns the ranks to which this rank sends until it commits.
    pub fn list_recipients(&self, job: &Job) -> RankSet {
        let leaders = job.sites.iter().map(|site| site.ranks.start);
        leaders.filter(|leader| *leader != self.rank && (self.is_leader() || *leader == self.leader)).collect()
    }

    /// Repeats the request or the proposal. `reachable` has the ranks that any relay can reach.
    pub fn repeat_messages(
        &mut self,
        now: Time,
        job: &Job,
        reachable: &RankSet,
        output: &mut JoinOutput,
    ) -> Option<JoinOutcome> {
        if !self.is_leader() {
            let request = JoinMessage::Request { incarnation: self.own.incarnation, contact: self.own.contact.clone() };
            self.request_count += 1;
            output.push((self.leader, JoinPath::Rotating, request));
            return None;
        }
        self.last_proposal = None;
        self.advance_agreement(now, job, reachable, output)
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        job: &Job,
        reachable: &RankSet,
        (source, link, message): (u32, usize, JoinMessage),
        output: &mut JoinOutput,
    ) -> Option<JoinOutcome> {
        let source_site = job.find_site_of_rank(source);
        match message {
            JoinMessage::Request { incarnation, contact } if self.is_leader() && source_site == self.site => {
                if self.is_committed {
                    output.extend(self.answer_request(source, link, incarnation));
                    return None;
                }
                let previous = self.members.insert(source, Member { incarnation, contact, request_time: now, link });
                // A mere repetition changes nothing, and must not cost a pass over the table.
                let is_repetition = |old: Member| {
                    old.incarnation == incarnation && now - old.request_time <= self.get_request_lifetime()
                };
                if previous.is_some_and(is_repetition) {
                    None
                } else {
                    self.advance_agreement(now, job, reachable, output)
                }
            }
            JoinMessage::Proposal { site_digest, run_id } if self.is_leader() => {
                if self.is_committed {
                    let announce =
                        |(run_id, _): &(u64, _)| (source, JoinPath::All, JoinMessage::Committed { run_id: *run_id });
                    output.extend(self.echoes.front().map(announce));
                    return None;
                }
                self.proposals.insert(source_site, Proposal { site_digest, run_id, arrival_time: now });
                self.advance_agreement(now, job, reachable, output)
            }
            _ if self.is_committed => None,
            JoinMessage::Committed { run_id } => self.commit_run(job, run_id, output),
            JoinMessage::Welcome { incarnation, run_id, contacts } if incarnation == self.own.incarnation => {
                self.is_committed = true;
                Some(JoinOutcome::Committed { run_id, contacts })
            }
            JoinMessage::Excluded { incarnation } if incarnation == self.own.incarnation => Some(JoinOutcome::Excluded),
            _ => None,
        }
    }

    fn advance_agreement(
        &mut self,
        now: Time,
        job: &Job,
        reachable: &RankSet,
        output: &mut JoinOutput,
    ) -> Option<JoinOutcome> {
        self.members.insert(self.rank, Member { request_time: now, ..self.own.clone() });
        let ranks = &job.sites[self.site].ranks;
        if self.members.len() < ranks.len()
            || !reachable.contains_all(&ranks.clone().into())
            || self.members.values().any(|member| now - member.request_time > self.get_request_lifetime())
        {
            return None;
        }
        let site_digest = compute_digest(self.members.values().map(|member| member.incarnation));
        self.proposals
            .retain(|_, proposal| now - proposal.arrival_time <= LIFETIME_INTERVAL_COUNT * MIN_RETRY_INTERVAL);
        let digests = (0..job.sites.len()).map(|site| match site == self.site {
            true => Some(site_digest),
            false => self.proposals.get(&site).map(|proposal| proposal.site_digest),
        });
        let run_id = digests.collect::<Option<Vec<_>>>().map(compute_digest);
        if self.last_proposal.replace((site_digest, run_id)) != Some((site_digest, run_id)) {
            let leaders = self.list_recipients(job);
            output.extend(
                leaders
                    .iter_ranks()
                    .map(|leader| (leader, JoinPath::All, JoinMessage::Proposal { site_digest, run_id })),
            );
        }
        let run_id = run_id?;
        if !self.echoes.iter().any(|(echoed, _)| *echoed == run_id) {
            self.echoes.truncate(MAX_ECHO_COUNT - 1);
            self.echoes.push_front((run_id, self.members.clone()));
        }
        if self.proposals.values().all(|proposal| proposal.run_id == Some(run_id)) {
            self.commit_run(job, run_id, output)
        } else {
            None
        }
    }

    /// Commits to a run that every site has echoed, if this rank is a leader that has echoed it too.
    pub fn commit_run(&mut self, job: &Job, run_id: u64, output: &mut JoinOutput) -> Option<JoinOutcome> {
        if self.is_committed || !self.echoes.iter().any(|(echoed, _)| *echoed == run_id) {
            return None;
        }
        self.is_committed = true;
        self.echoes.retain(|(echoed, _)| *echoed == run_id);
        let members = std::mem::take(&mut self.members);
        let (run_id, table) = self.echoes.front()?;
        let leaders = self.list_recipients(job);
        let announce = |leader| (leader, JoinPath::All, JoinMessage::Committed { run_id: *run_id });
        output.extend(leaders.iter_ranks().map(announce));
        let contact_table =
            ContactTable::new(self.leader, table.values().map(|member| member.contact.clone()).collect());
        let contacts = contact_table.select_contacts(self.rank, ContactTable::MAX_COMPLETE_LENGTH);
        self.contact_table = Some(contact_table);
        let followers = table.iter().filter(|(rank, _)| **rank != self.rank);
        self.unadmitted = followers.clone().map(|(rank, _)| *rank).collect();
        self.unadmitted.insert_all(&leaders);
        output.extend(
            followers
                .filter_map(|(rank, member)| self.answer_request(*rank, members.get(rank)?.link, member.incarnation)),
        );
        Some(JoinOutcome::Committed { run_id: *run_id, contacts })
    }

    fn answer_request(&self, rank: u32, link: usize, incarnation: u64) -> Option<(u32, JoinPath, JoinMessage)> {
        let ((run_id, table), contact_table) = self.echoes.front().zip(self.contact_table.as_ref())?;
        let answer = if table.get(&rank)?.incarnation == incarnation {
            let contacts = contact_table.select_contacts(rank, ContactTable::MAX_COMPLETE_LENGTH);
            JoinMessage::Welcome { incarnation, run_id: *run_id, contacts }
        } else {
            JoinMessage::Excluded { incarnation }
        };
        Some((rank, JoinPath::Reverse(link), answer))
    }
}
