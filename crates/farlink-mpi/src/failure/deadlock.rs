//! Finds a site that waits forever for ranks that have omitted a call after a declared failure.
//!
//! A rank that gets an error may finalize without its part in a site-local call, and the native library cannot fail that
//! call at the other ranks. Nor can Farlink fail an `MPI_Intercomm_create` that its local leader omits: only that rank knows
//! whether the call involves another site. But the ranks may also be writing a checkpoint, which takes any time. So the site
//! ends only if no rank can return from its call. A rank is *passive* if it has been in one [`Wait`] for `failure_timeout`,
//! no rank of another site can still send to it, and ending it would cut off no cross-site message, thread or signal handler.
//! The site is deadlocked if every rank is passive, some have not finalized, one shows an [`Omission`], and each collective
//! that a rank is in has a member that has not entered it.
//!
//! One token circulates in the site, as in Dijkstra's termination detection. An active rank keeps it, and restarts the
//! search once it is passive. Each round counts the ranks that have entered one collective, and selects the next one.

use std::fmt;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::call_activity::{Wait, sample_wait};
use super::collective_log::{self, CollectiveId};
use crate::state::session::Session;
use crate::state::thread_activity::is_program_idle;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The evidence that a call has been omitted. Each variant has a world rank.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Omission {
    Finalized(u32),
    WaitsForLeader(u32),
}

impl fmt::Display for Omission {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Finalized(rank) => write!(formatter, "rank {rank} has called MPI_Finalize"),
            Self::WaitsForLeader(rank) => {
                write!(formatter, "rank {rank} waits for the local_leader of MPI_Intercomm_create")
            }
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Token {
    /// The rank at which each round of this search begins and ends.
    origin: u32,
    /// The least of the ranks' omissions.
    omission: Option<Omission>,
    has_blocked_rank: bool,
    /// The collective of this round. The first round has none.
    collective: Option<CollectiveId>,
    entered_count: u32,
    /// The least collective after `collective` that a rank is in.
    next_collective: Option<CollectiveId>,
}

enum RoundResult {
    /// The site may still make progress.
    Restart,
    NextRound(Token),
    Deadlock(Omission),
}

impl Token {
    fn new(origin: u32) -> Self {
        Self { origin, ..Self::default() }
    }

    fn add_omission(&mut self, omission: Omission) {
        self.omission = self.omission.into_iter().chain([omission]).min();
    }

    fn add_rank(&mut self, rank: u32, wait: Wait) {
        self.entered_count += u32::from(self.collective.is_some_and(collective_log::has_entered));
        self.has_blocked_rank |= wait != Wait::Finalize;
        match wait {
            Wait::Finalize => self.add_omission(Omission::Finalized(rank)),
            Wait::Leader => self.add_omission(Omission::WaitsForLeader(rank)),
            Wait::Collective(id) if Some(id) > self.collective => {
                self.next_collective = self.next_collective.into_iter().chain([id]).min();
            }
            Wait::Collective(_) | Wait::Message => {}
        }
    }

    fn end_round(self) -> RoundResult {
        let can_complete = self.collective.is_some_and(|id| self.entered_count >= id.group.member_count);
        match (self.omission.filter(|_| self.has_blocked_rank && !can_complete), self.next_collective) {
            (None, _) => RoundResult::Restart,
            (Some(omission), None) => RoundResult::Deadlock(omission),
            (Some(_), collective) => RoundResult::NextRound(Self { collective, ..Self::new(self.origin) }),
        }
    }
}

/// A declared failure need not concern every rank, and one that still computes may exchange messages with this one.
fn has_open_remote_rank(session: &Session) -> bool {
    let mut remote_ranks =
        (0..session.site_ranks.start).chain(session.site_ranks.end..session.endpoint.get_job().get_world_size());
    remote_ranks.any(|rank| {
        // No communicator has this context.
        let pattern = farlink_proto::Pattern { source: Some(rank), context: u64::MAX - 1, tag: None };
        session.endpoint.probe_message(&pattern, None).is_ok()
    })
}

/// Returns once the site is deadlocked. Only one rank of the site returns.
pub fn wait_for_deadlock(session: &Session, timeout: Duration) -> Omission {
    let (endpoint, rank) = (&session.endpoint, session.rank);
    let mut held_token = (rank == session.site_ranks.start).then(|| Token::new(rank));
    let (mut active_time, mut needs_restart) = (Instant::now(), true);
    loop {
        endpoint.sleep_until(Some(Instant::now() + SAMPLE_INTERVAL), || {
            let Some(bytes) = endpoint.take_site_token() else { return false };
            held_token = Some(postcard::from_bytes(&bytes).expect("all ranks run one release"));
            true
        });
        let is_idle = || is_program_idle() && !endpoint.get_wide_area().has_message_in_transit();
        let Some(wait) = sample_wait().filter(|_| is_idle()) else {
            (active_time, needs_restart) = (Instant::now(), true);
            continue;
        };
        let is_passive = || active_time.elapsed() >= timeout && !has_open_remote_rank(session);
        let Some(mut token) = held_token.take_if(|_| is_passive()) else { continue };
        if std::mem::take(&mut needs_restart) {
            token = Token::new(rank);
        } else if token.origin == rank {
            token = match token.end_round() {
                RoundResult::Deadlock(omission) => return omission,
                RoundResult::NextRound(token) => token,
                RoundResult::Restart => {
                    (held_token, needs_restart) = (Some(Token::new(rank)), true);
                    continue;
                }
            };
        }
        token.add_rank(rank, wait);
        endpoint.pass_site_token(postcard::to_stdvec(&token).expect("a token is serializable"));
    }
}
