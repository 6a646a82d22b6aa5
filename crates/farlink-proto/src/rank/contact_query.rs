//! Asks ranks of this site for their contacts, when the local path finds no live rank that knows them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::RankEngine;
use super::join::JoinPath;
use crate::Time;
use crate::wire::routed::JoinMessage;

/// Queries that are at most this far apart form a series.
const SERIES_TIMEOUT: Duration = Duration::from_secs(2);
/// A rank that uses a subset of the relays may share none with the destination. It adds one in each such interval.
const RELAY_ADDITION_INTERVAL: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct ContactQueries {
    answers: BTreeMap<u32, Vec<u8>>,
    /// The times of the first and the last query of the latest series.
    series: Option<(Time, Time)>,
}

impl ContactQueries {
    pub fn count_added_relays(&self, now: Time) -> u32 {
        self.get_series(now).map_or(0, |(first, last)| (last - first).div_duration_f64(RELAY_ADDITION_INTERVAL) as u32)
    }

    fn get_series(&self, now: Time) -> Option<(Time, Time)> {
        self.series.filter(|(_, last)| now - *last <= SERIES_TIMEOUT)
    }
}

impl RankEngine {
    /// Asks each of `ranks` once for its contact, and returns the answers that have arrived since the last call.
    pub fn query_contacts(&mut self, now: Time, ranks: &[u32]) -> Vec<(u32, Vec<u8>)> {
        if let Some(run_id) = self.get_run_id().filter(|_| !ranks.is_empty()) {
            let first_time = self.contact_queries.get_series(now).map_or(now, |(first, _)| first);
            self.contact_queries.series = Some((first_time, now));
            let create_query = |rank: &u32| (*rank, JoinPath::All, JoinMessage::Contact { run_id, contact: None });
            self.apply_join_step(now, ranks.iter().map(create_query).collect(), None);
        }
        std::mem::take(&mut self.contact_queries.answers).into_iter().collect()
    }

    pub(super) fn handle_contact_message(&mut self, now: Time, source: u32, run_id: u64, contact: Option<Vec<u8>>) {
        match contact {
            _ if Some(run_id) != self.get_run_id() => {}
            Some(contact) => _ = self.contact_queries.answers.insert(source, contact),
            None => {
                let answer = JoinMessage::Contact { run_id, contact: Some(self.options.contact.clone()) };
                self.apply_join_step(now, vec![(source, JoinPath::All, answer)], None);
            }
        }
    }
}
