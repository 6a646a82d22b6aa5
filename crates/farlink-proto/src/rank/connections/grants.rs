//! A rank's side of the grant protocol, which starts anew on each bulk connection.

use std::collections::VecDeque;

use crate::wire::hop::{Grant, RankMessage};
use crate::{Frame, Time};

#[derive(Default)]
pub(crate) struct Grants {
    /// Each with the time until which it may wait for the encoder.
    queue: VecDeque<(Grant, Time)>,
    finished_count: u64,
    /// The last announced demand, by site.
    demands: Vec<u64>,
    needs_report: bool,
    /// The sites of the urgent requests that no grant has answered, and those that the next report has.
    requested_sites: Vec<usize>,
    urgent_sites: Vec<usize>,
    /// Whether a task fills the next frame of the connection.
    pub is_filling: bool,
    /// A report that must follow that frame, because it finishes its grant.
    pub(super) held_report: Option<Frame>,
}

impl Grants {
    pub fn get_oldest(&self) -> Option<(Grant, Time)> {
        self.queue.front().copied()
    }

    pub fn shorten_oldest(&mut self, length: u32) {
        self.queue.front_mut().expect("a grant is open").0.length = length;
    }

    /// Ends the oldest grant, which is used or declined.
    pub fn finish_oldest(&mut self) {
        self.queue.pop_front().expect("a grant is open");
        self.finished_count += 1;
        self.needs_report = true;
    }

    pub(super) fn count_grants(&self) -> usize {
        self.queue.len()
    }

    pub(super) fn add_grant(&mut self, now: Time, grant: Grant) {
        self.requested_sites.retain(|site| *site != grant.site);
        self.queue.push_back((grant, now + grant.slack));
    }

    /// Asks for an urgent grant toward `site` in the next report, unless a grant is open or requested.
    pub fn request_urgent_grant(&mut self, site: usize) {
        if !self.requested_sites.contains(&site) && self.queue.iter().all(|(grant, _)| grant.site != site) {
            self.requested_sites.push(site);
            self.urgent_sites.push(site);
            self.needs_report = true;
        }
    }

    /// Records that the relay waits for the confirmation of a frame.
    pub(super) fn request_report(&mut self) {
        self.needs_report = true;
    }

    /// Returns a report if the relay's view is out of date. Without `reports_decrease` a smaller demand waits: at worst, a
    /// grant is declined.
    pub(super) fn create_report(
        &mut self,
        demands: Vec<u64>,
        read_bytes: u64,
        reports_decrease: bool,
    ) -> Option<RankMessage> {
        self.demands.resize(demands.len(), 0);
        let is_current = |(new, old): (&u64, &u64)| *new <= 2 * old && (!reports_decrease || *old <= 2 * new);
        if !std::mem::take(&mut self.needs_report) && demands.iter().zip(&self.demands).all(is_current) {
            return None;
        }
        let backlogs =
            demands.iter().copied().enumerate().filter(|(site, demand)| self.demands[*site] != *demand).collect();
        // The relay drops the request of a rank without demand.
        self.requested_sites.retain(|site| demands[*site] > 0);
        self.demands = demands;
        let urgent_sites = std::mem::take(&mut self.urgent_sites);
        Some(RankMessage::BulkReport { read_bytes, finished_grant_count: self.finished_count, backlogs, urgent_sites })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_is_reported_when_it_more_than_doubles_or_a_report_is_due() {
        let mut grants = Grants::default();
        let is_reported = [100, 200, 201, 0].map(|demand| grants.create_report(vec![0, demand], 0, false).is_some());
        assert_eq!(is_reported, [true, false, true, false]);
        grants.request_report();
        let report = grants.create_report(vec![0, 0], 0, false);
        assert!(matches!(report, Some(RankMessage::BulkReport { backlogs, .. }) if backlogs == [(1, 0)]));
    }

    #[test]
    fn decrease_is_reported_on_request_when_the_demand_has_more_than_halved() {
        let mut grants = Grants::default();
        let is_reported = [200, 100, 99, 0, 0].map(|demand| grants.create_report(vec![demand], 0, true).is_some());
        assert_eq!(is_reported, [true, false, true, true, false]);
    }
}
