//! A rank's reports of stalls and of its activity, which inform operators.

use std::time::Duration;

use super::{CONTROL_QUEUE_LIMIT, RelayConnections};
use crate::wire::hop::{RankMessage, Status, encode_hop_message};
use crate::{Frame, Lane, RankEngine, RankSet, Time};

impl RelayConnections {
    /// Tells the relays that messages to or from `peer` have waited for `duration`.
    pub fn report_stall(&mut self, peer: u32, duration: Duration) {
        let frame = encode_hop_message(&RankMessage::Stall { peer, duration });
        (0..self.sessions.len()).for_each(|relay_index| self.send_report(relay_index, frame.clone()));
    }

    /// Sends `frame` if the relay's control connection exists and has room.
    pub fn send_report(&mut self, relay_index: usize, frame: Frame) {
        if let Some(connection) = self.sessions[relay_index].get_connection(Lane::Control) {
            self.table.try_send_frame(connection, frame, CONTROL_QUEUE_LIMIT);
        }
    }

    /// See `crate::run_clock`.
    pub fn get_run_time(&self, now: Time) -> Option<Duration> {
        self.run_clock.map(|clock| clock.get_run_time(now))
    }

    /// Returns whether a status has arrived within `max_age`, and for each other site, some relay has heard it within that.
    pub fn hears_all_sites(&self, now: Time, max_age: Duration) -> bool {
        let is_heard = |site: usize| {
            let is_recent = |status: &Status| {
                let heard_time =
                    status.timestamp.get_send_time(now).zip(status.links.get(site).and_then(|link| link.heard_age));
                heard_time.is_some_and(|(send_time, age)| (now - send_time).saturating_add(age) <= max_age)
            };
            self.sessions.iter().filter_map(|session| session.status.as_deref()).any(is_recent)
        };
        let job = &self.identity.job;
        now - self.status_time <= max_age
            && (0..job.sites.len()).all(|site| site == job.find_site_of_rank(self.identity.rank) || is_heard(site))
    }
}

impl RankEngine {
    /// Tells operators that the local path reaches `peers`, ranks of this site, only with small segments. Call it after each change.
    pub fn set_small_segment_peers(&mut self, peers: RankSet) {
        self.connections.small_segment_peers = peers;
    }

    /// Tells operators that nothing has passed to or from `peer`, a rank of this site, for `duration`. Repeat it at least
    /// once a second while that lasts.
    pub fn report_local_stall(&mut self, peer: u32, duration: Duration) {
        self.activity.record_stall();
        self.connections.report_stall(peer, duration);
    }
}
