//! Asks ranks of this site for their contacts, when the local path finds no live rank that knows them, or its dials are
//! refused.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::wire::routed::JoinMessage;
use crate::{RankSet, Time};

/// Queries that are at most this far apart form a series.
const SERIES_TIMEOUT: Duration = Duration::from_secs(2);
/// A rank that uses a subset of the relays may share none with the destination. It adds one in each such interval.
const RELAY_ADDITION_INTERVAL: Duration = Duration::from_millis(400);

pub(super) struct ContactQueries {
    own_contact: Vec<u8>,
    answers: BTreeMap<u32, Vec<u8>>,
    /// The ranks for which a relay has answered with [`JoinMessage::ReportedExit`].
    pub exited_ranks: RankSet,
    /// The times of the first and the last query of the latest series.
    series: Option<(Time, Time)>,
}

impl ContactQueries {
    pub fn new(own_contact: Vec<u8>) -> Self {
        Self { own_contact, answers: BTreeMap::new(), exited_ranks: RankSet::default(), series: None }
    }

    pub fn record_query(&mut self, now: Time) {
        self.series = Some((self.get_series(now).map_or(now, |(first, _)| first), now));
    }

    /// Stores an answer, or returns the answer to a query.
    pub fn handle_message(&mut self, source: u32, run_id: u64, contact: Option<Vec<u8>>) -> Option<JoinMessage> {
        let is_query = contact.is_none();
        self.answers.extend(contact.map(|contact| (source, contact)));
        is_query.then(|| JoinMessage::Contact { run_id, contact: Some(self.own_contact.clone()) })
    }

    pub fn take_answers(&mut self) -> Vec<(u32, Vec<u8>)> {
        std::mem::take(&mut self.answers).into_iter().collect()
    }

    pub fn count_added_relays(&self, now: Time) -> u32 {
        self.get_series(now).map_or(0, |(first, last)| (last - first).div_duration_f64(RELAY_ADDITION_INTERVAL) as u32)
    }

    fn get_series(&self, now: Time) -> Option<(Time, Time)> {
        self.series.filter(|(_, last)| now - *last <= SERIES_TIMEOUT)
    }
}
