//! Carries out the directory's searches for contacts, by queries to other ranks and through the relays.

use rustc_hash::{FxHashMap, FxHashSet};

use super::Connector;
use crate::local::handshake::Handshake;

/// The most unanswered queries that all searches together start in one `RETRY_INTERVAL`.
const QUERY_BUDGET: usize = 128;

/// Asks the given ranks for their contacts through the relays, and returns the answers to earlier calls.
pub(crate) type RelayLookup = Box<dyn Fn(&[u32]) -> Vec<(u32, Vec<u8>)> + Send>;

/// The state that all searches share.
pub(super) struct Queries {
    budget: usize,
    /// The ranks that had an unanswered query at the last retry. They get no other.
    silent_ranks: FxHashSet<u32>,
    relay_lookup: RelayLookup,
    /// Whether a search in progress has asked through the relays.
    awaits_relays: bool,
}

impl Queries {
    pub(super) fn new(relay_lookup: RelayLookup) -> Self {
        Self { budget: QUERY_BUDGET, silent_ranks: FxHashSet::default(), relay_lookup, awaits_relays: false }
    }
}

impl Connector {
    /// Passes overdue searches to the relays, and collects their answers. It takes the wide area's lock for that.
    pub(in crate::local) fn ask_relays(&mut self) {
        let targets = std::mem::take(&mut self.directory.relay_queries);
        self.queries.awaits_relays =
            (self.queries.awaits_relays || !targets.is_empty()) && self.directory.has_searches();
        if self.queries.awaits_relays {
            for (rank, contact) in (self.queries.relay_lookup)(&targets) {
                self.directory.add_encoded_contact(rank, &contact);
            }
        }
    }

    /// Lets each due search ask one more rank, within the budget. An answer, or else the retry timer, continues it.
    pub(super) fn run_searches(&mut self) {
        while self.queries.budget > 0
            && let Some(target) = self.directory.pop_search()
        {
            if self.has_contact(target) {
                self.dial_rank(target);
                continue;
            }
            self.queries.budget -= 1;
            self.start_retry_timer();
            let Some(queried_rank) = self.directory.select_queried_rank(target, &self.queries.silent_ranks) else {
                continue;
            };
            for address in self.directory.list_addresses(queried_rank) {
                if let Err(error) = self.connect_socket(&address, queried_rank, Some(target)) {
                    self.schedule_retry(&error);
                }
            }
        }
    }

    /// Ends the searches that are not needed, and lets the others ask their next rank.
    pub(super) fn retry_searches(&mut self, is_needed: impl Fn(u32) -> bool) {
        self.directory.retry_searches(is_needed);
        // Each queried rank keeps only its oldest query, at all of its addresses.
        let mut oldest_queries = FxHashMap::default();
        self.handshakes.retain(|_, handshake| {
            handshake.get_query().filter(|_| handshake.is_dialer).is_none_or(|target| {
                self.directory.is_searching(target) && *oldest_queries.entry(handshake.peer).or_insert(target) == target
            })
        });
        (self.queries.budget, self.queries.silent_ranks) = (QUERY_BUDGET, oldest_queries.into_keys().collect());
        self.run_searches();
    }

    /// Stores the contacts of `answer`, if `handshake` is this rank's query, and continues its search.
    pub(super) fn handle_answer(&mut self, handshake: &Handshake, answer: &[u8]) {
        let Some(target) = handshake.get_query().filter(|_| handshake.is_dialer) else { return };
        self.directory.add_answer(answer);
        // The same query may be pending at other addresses.
        let is_copy = |other: &Handshake| other.peer == handshake.peer && other.get_query() == Some(target);
        self.handshakes.retain(|_, other| !(other.is_dialer && is_copy(other)));
        self.queries.silent_ranks.remove(&handshake.peer);
        self.queries.budget = QUERY_BUDGET.min(self.queries.budget + 1);
        if self.directory.is_searching(target) {
            self.directory.queue_search(target);
        }
        self.run_searches();
    }
}
