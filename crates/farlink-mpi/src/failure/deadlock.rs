//! Finds a site whose ranks all wait after a declared failure, which needs no [deadline](super::checkpoint_deadline).
//!
//! The site is deadlocked if every rank has [only waited](super::wait_timer) for `checkpoint_timeout`, and some have not
//! finalized.
//!
//! `failure_timeout` and the [time of a native transfer](super::transfer_time) suffice if a rank shows an [`Omission`], every
//! rank is passive, no rank of another site can still send, no cross-site message is in transit, and each site-local
//! collective has a member that has not entered it. A rank is *passive* while its [sampled](farlink_runtime::calls) threads
//! stay in their calls. A call that may work counts only if it is such a collective.
//!
//! One token circulates in the site, as in Dijkstra's termination detection. An active rank keeps it, and restarts the
//! search once it is passive. Each round counts the ranks that have entered one collective, and selects the next one.

use std::time::{Duration, Instant};

use farlink_runtime::calls::Wait;
use serde::{Deserialize, Serialize};

use super::call_activity::{FINALIZE_NAME, find_collective, is_waiting_for_leader};
use super::checkpoint_deadline::Omission;
use super::collective_log::{self, CollectiveId};
use super::signal_handlers::has_unwrapped_handler;
use super::transfer_time::get_max_transfer_time;
use super::wait_timer::WaitTimer;
use crate::state::session::Session;

/// Shorter values of the two timeouts do not apply here.
const MIN_PASSIVE_TIME: Duration = Duration::from_secs(5);
/// Stands for the call of a rank that is in none.
const POLLING_NAME: &str = "a polling loop";

#[derive(Default, Serialize, Deserialize)]
struct Token {
    /// The rank at which each round of this search begins and ends.
    origin: u32,
    /// The least of the omissions, with its world rank.
    omission: Option<(Omission, u32)>,
    /// The least world rank that has not finalized, with the name of its call.
    blocked_rank: Option<(u32, String)>,
    /// Whether a rank has waited for less than `checkpoint_timeout`.
    has_recent_activity: bool,
    /// Whether a rank has passed the token only because it has waited for `checkpoint_timeout`, and may still work.
    has_active_rank: bool,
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
    Deadlock {
        omission: Option<(Omission, u32)>,
        blocked_rank: (u32, String),
    },
}

impl Token {
    fn new(origin: u32) -> Self {
        Self { origin, ..Self::default() }
    }

    fn add_rank(&mut self, rank: u32, waits: &[Wait], omission: Option<Omission>, has_recent_activity: bool) {
        self.omission = self.omission.into_iter().chain(omission.map(|omission| (omission, rank))).min();
        let names = waits.iter().map(|wait| wait.function).chain(waits.is_empty().then_some(POLLING_NAME));
        let names = names.filter(|name| *name != FINALIZE_NAME);
        self.blocked_rank = names.map(|name| (rank, name.to_owned())).chain(self.blocked_rank.take()).min();
        self.has_recent_activity |= has_recent_activity;
        self.entered_count += u32::from(self.collective.is_some_and(collective_log::has_entered));
        let collectives = waits.iter().filter_map(|wait| Some(find_collective(wait.arguments)?.0));
        self.next_collective = collectives.filter(|id| Some(*id) > self.collective).chain(self.next_collective).min();
    }

    fn end_round(self) -> RoundResult {
        let can_complete = self.collective.is_some_and(|id| self.entered_count >= id.group.member_count);
        let may_continue =
            self.has_recent_activity && (can_complete || self.has_active_rank || self.omission.is_none());
        let Some(blocked_rank) = self.blocked_rank.filter(|_| !may_continue) else { return RoundResult::Restart };
        match self.next_collective.filter(|_| self.has_recent_activity) {
            None => RoundResult::Deadlock { omission: self.omission, blocked_rank },
            collective => RoundResult::NextRound(Self { collective, ..Self::new(self.origin) }),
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
        session.endpoint.poll_probe(&pattern, None, farlink_runtime::ProbeScope::Envelope).is_ok()
    })
}

fn get_long_timeout(session: &Session) -> Duration {
    session.endpoint.get_job().checkpoint_timeout.max(MIN_PASSIVE_TIME)
}

/// One rank's part in the search.
pub struct DeadlockSearch<'a> {
    session: &'a Session,
    held_token: Option<Token>,
    /// The last sample at which a call or a signal handler may have worked.
    work_time: Instant,
    /// The last sample at which a cross-site message was in transit.
    transit_time: Instant,
    needs_restart: bool,
    /// Whether this rank has not been passive at a sample since it last passed the token or began a search.
    has_been_active: bool,
    wait_timer: WaitTimer,
}

impl<'a> DeadlockSearch<'a> {
    pub fn new(session: &'a Session) -> Self {
        let held_token = (session.rank == session.site_ranks.start).then(|| Token::new(session.rank));
        let (now, wait_timer) = (Instant::now(), WaitTimer::new(get_long_timeout(session)));
        Self {
            session,
            held_token,
            work_time: now,
            transit_time: now,
            needs_restart: true,
            has_been_active: false,
            wait_timer,
        }
    }

    pub fn wait_for_token(&mut self, deadline: Instant) {
        self.session.endpoint.sleep_until(Some(deadline), || {
            let Some(bytes) = self.session.endpoint.take_site_token() else { return false };
            self.held_token = Some(postcard::from_bytes(&bytes).expect("all ranks run one release"));
            true
        });
    }

    /// Samples this rank, which has given up by `omission`, and passes the token on. Returns the description of a
    /// deadlock, at only one rank of the site.
    pub fn advance_search(&mut self, omission: Option<Omission>) -> Option<String> {
        let (endpoint, rank) = (&self.session.endpoint, self.session.rank);
        let long_timeout = get_long_timeout(self.session);
        let short_timeout = endpoint.get_job().failure_timeout.clamp(MIN_PASSIVE_TIME, long_timeout);
        let activity = endpoint.get_call_tracker().sample_activity();
        let may_work = |wait: &Wait| wait.target.may_work && wait.target.collective.is_none();
        if activity.waits.iter().any(may_work) || has_unwrapped_handler() {
            self.work_time = Instant::now();
        }
        if endpoint.get_wide_area().has_message_in_transit() {
            self.transit_time = Instant::now();
        }
        let passive_time = activity.unchanged_time.unwrap_or_default().min(self.work_time.elapsed());
        // A remote rank whose exit has no report stays open for `failure_timeout`, which may be the longer one.
        let has_expired = self.wait_timer.sample_expiry(!activity.waits.is_empty());
        let idle_time = passive_time.saturating_sub(get_max_transfer_time()).min(self.transit_time.elapsed());
        let is_active = idle_time < short_timeout;
        self.has_been_active |= is_active;
        if !has_expired && is_active {
            self.needs_restart = true;
            return None;
        }
        let may_receive = self.held_token.is_some() && has_open_remote_rank(self.session);
        let mut token = self.held_token.take_if(|_| has_expired || !may_receive)?;
        if std::mem::take(&mut self.needs_restart) {
            (token, self.has_been_active) = (Token::new(rank), is_active);
        } else if token.origin == rank {
            token.has_active_rank |= self.has_been_active;
            token = match token.end_round() {
                RoundResult::Deadlock { omission, blocked_rank: (blocked_rank, function) } => {
                    let (evidence, timeout) = omission.map_or((String::new(), long_timeout), |(omission, rank)| {
                        (format!("rank {rank} {omission}, and "), short_timeout)
                    });
                    return Some(format!(
                        "deadlock after a failure: {evidence}each rank of the site that has not finalized has waited \
                         for other ranks for {timeout:?}, such as rank {blocked_rank} in {function}"
                    ));
                }
                RoundResult::NextRound(token) => token,
                RoundResult::Restart => {
                    (self.held_token, self.needs_restart) = (Some(Token::new(rank)), true);
                    return None;
                }
            };
        }
        let omission = omission.or(is_waiting_for_leader().then_some(Omission::LeaderWait));
        token.add_rank(rank, &activity.waits, omission, !has_expired);
        token.has_active_rank |= std::mem::take(&mut self.has_been_active) || may_receive;
        endpoint.pass_site_token(postcard::to_stdvec(&token).expect("a token is serializable"));
        None
    }
}
