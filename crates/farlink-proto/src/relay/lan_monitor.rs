//! Makes an outage of a site's LAN and one of the link count as one outage if they overlap.
//!
//! The link and the ranks are heard separately, so each can be heard during an outage of the other. Two rules keep such
//! a time from ending an outage:
//!
//! - After an outage of the LAN, this site's ranks get no earlier link time, and a peer gets them as heard only once
//!   it has been heard itself.
//! - A relay reports a rank for a while after its last heartbeat, also if the link returns only then. When it hears no
//!   rank any more, the other site's ranks go back to the time that those ranks last had of them. So both sites have
//!   the same deadline.

use std::time::Duration;

use super::run::ranks::HEARD_DURATION;
use crate::Time;
use crate::wire::hop::{ContactAges, RANK_HEARTBEAT_INTERVAL};

/// A longer time without any heartbeat is an outage of the LAN.
const MAX_HEARTBEAT_GAP: Duration = Duration::from_millis(600);
/// A rank answers a push that needs a heartbeat within this time.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(150);

#[derive(Clone, Default)]
struct SiteTimes {
    /// The link time that this site's ranks get until one follows `LanMonitor::recovery_time`.
    earlier_link_time: Option<Time>,
    /// The link time when the last heartbeat arrived.
    heartbeat_link_time: Option<Time>,
    /// The time of the site's last report that had a rank.
    report_time: Option<Time>,
    /// The times of [`ContactAges`] that this relay sends, and the latest that any relay of the site has sent.
    contact_time: Option<Time>,
    remote_contact_time: Option<Time>,
    remote_isolation_time: Option<Time>,
}

/// Sites are named by their index. A `link_time` is the send time of the newest answered probe.
#[derive(Default)]
pub(crate) struct LanMonitor {
    /// When the last heartbeat of any rank arrived.
    heartbeat_time: Option<Time>,
    /// The time of the first check. A relay can start during an outage of the LAN.
    start_time: Option<Time>,
    is_interrupted: bool,
    /// Since when the ranks have been asked for a heartbeat, and whether that is too long.
    request_time: Option<Time>,
    is_answer_overdue: bool,
    /// When the first heartbeat after the last outage arrived.
    recovery_time: Option<Time>,
    sites: Vec<SiteTimes>,
}

impl LanMonitor {
    pub fn new(site_count: usize) -> Self {
        Self { sites: vec![SiteTimes::default(); site_count], ..Self::default() }
    }

    /// Call it regularly. The relay has run since `resume_time`.
    pub fn check_silence(&mut self, now: Time, resume_time: Time) {
        let silence_start = self.heartbeat_time.unwrap_or(*self.start_time.get_or_insert(now));
        self.is_interrupted |= now - silence_start.max(resume_time) > MAX_HEARTBEAT_GAP;
        self.is_answer_overdue = self.request_time.is_some_and(|time| now - time >= ANSWER_TIMEOUT);
    }

    /// Records that every rank gets a status now.
    pub fn record_push(&mut self, now: Time, get_link_time: impl Fn(usize) -> Option<Time>) {
        if self.needs_heartbeat(get_link_time) {
            self.request_time.get_or_insert(now);
        }
    }

    pub fn record_heartbeat(&mut self, now: Time, resume_time: Time, get_link_time: impl Fn(usize) -> Option<Time>) {
        self.check_silence(now, resume_time);
        for site in 0..self.sites.len() {
            let link_time = get_link_time(site);
            if self.is_interrupted {
                // A link that was down when the outage began has not ended an outage by returning within it.
                let limit = self.sites[site].heartbeat_link_time.map(|time| time + RANK_HEARTBEAT_INTERVAL);
                self.sites[site].earlier_link_time = self.filter_link_time(site, link_time).min(limit);
            }
            self.sites[site].heartbeat_link_time = link_time;
        }
        if std::mem::take(&mut self.is_interrupted) {
            self.recovery_time = Some(now);
        }
        for site in 0..self.sites.len() {
            self.sites[site].contact_time = self.find_heard_time(site, get_link_time(site));
        }
        (self.heartbeat_time, self.request_time, self.is_answer_overdue) = (Some(now), None, false);
    }

    /// Records that the gateway has lost the carrier of its LAN, so that no rank can answer.
    pub fn record_carrier_loss(&mut self, now: Time) {
        (self.request_time, self.is_answer_overdue) = (Some(now - ANSWER_TIMEOUT), true);
    }

    /// Replaces a link time from before the end of the LAN's last outage.
    fn select_link_time(&self, site: usize, link_time: Option<Time>) -> Option<Time> {
        link_time.filter(|time| Some(*time) >= self.recovery_time).or(self.sites[site].earlier_link_time)
    }

    /// Returns when both the link and a rank of `site` were last heard, as this site's ranks count it. Like a rank's
    /// heard time, that may follow an outage's start by a heartbeat interval.
    fn find_heard_time(&self, site: usize, link_time: Option<Time>) -> Option<Time> {
        let link_time = self.select_link_time(site, link_time);
        self.sites[site].report_time.min(link_time.map(|time| time + RANK_HEARTBEAT_INTERVAL))
    }

    /// Returns the link time for this site's ranks.
    pub fn filter_link_time(&self, site: usize, link_time: Option<Time>) -> Option<Time> {
        let time = self.select_link_time(site, link_time)?;
        Some(self.heartbeat_time.map_or(time, |heartbeat_time| heartbeat_time.min(time)))
    }

    /// Returns whether a report to a peer may have heard ranks, if its last message was sent at `send_time`.
    pub fn may_report_ranks(&self, send_time: Option<Time>) -> bool {
        send_time >= self.recovery_time
    }

    /// Returns whether a status would tell the ranks much more than the answer to their last heartbeat.
    pub fn needs_heartbeat(&self, get_link_time: impl Fn(usize) -> Option<Time>) -> bool {
        self.sites.iter().enumerate().any(|(site, times)| {
            self.find_heard_time(site, get_link_time(site))
                > times.contact_time.map(|time| time + RANK_HEARTBEAT_INTERVAL)
        })
    }

    /// Records a report of a relay of `site`, to whose `time` the `ages` are relative.
    pub fn record_report(&mut self, site: usize, time: Time, has_rank: bool, ages: ContactAges) {
        let (times, (contact_time, isolation_time)) = (&mut self.sites[site], ages.convert_to_times(time));
        times.report_time = times.report_time.max(has_rank.then_some(time));
        times.remote_contact_time = times.remote_contact_time.max(contact_time);
        times.remote_isolation_time = times.remote_isolation_time.max(isolation_time);
    }

    /// Returns the ages for a report of `time` to `site`.
    pub fn describe_contact(&self, time: Time, site: usize) -> ContactAges {
        let heard_end = self.heartbeat_time.map(|last| last + HEARD_DURATION);
        let isolation_time = heard_end.filter(|end| *end <= time || self.is_answer_overdue).map(|end| end.min(time));
        ContactAges::from_times(time, self.sites[site].contact_time, isolation_time)
    }

    /// Returns what the relays of `site` have reported, for a status of `time`.
    pub fn describe_remote_contact(&self, time: Time, site: usize) -> ContactAges {
        ContactAges::from_times(time, self.sites[site].remote_contact_time, self.sites[site].remote_isolation_time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(milliseconds: u64) -> Time {
        Time(0) + Duration::from_millis(milliseconds)
    }

    fn record_heartbeat(monitor: &mut LanMonitor, [now, resume_time, link_time]: [u64; 3]) {
        monitor.record_heartbeat(create_time(now), create_time(resume_time), |_| Some(create_time(link_time)));
    }

    #[test]
    fn link_time_within_an_outage_of_the_lan_counts_as_its_start() {
        for (resume_time, expected) in [(0, 1000), (4500, 4900)] {
            let mut monitor = LanMonitor::new(2);
            record_heartbeat(&mut monitor, [1000, 0, 900]);
            assert_eq!(monitor.filter_link_time(1, Some(create_time(3000))), Some(create_time(1000)));
            record_heartbeat(&mut monitor, [5000, resume_time, 4900]);
            record_heartbeat(&mut monitor, [5500, resume_time, 4900]);
            assert_eq!(monitor.filter_link_time(1, Some(create_time(4900))), Some(create_time(expected)));
            assert_eq!(monitor.filter_link_time(1, Some(create_time(5200))), Some(create_time(5200)));
        }
    }

    #[test]
    fn contact_time_follows_the_return_of_the_link_only_with_a_later_heartbeat() {
        let mut monitor = LanMonitor::new(2);
        let describe_contact = |monitor: &LanMonitor, now| {
            monitor.describe_contact(create_time(now), 1).convert_to_times(create_time(now))
        };
        monitor.record_report(1, create_time(1000), true, ContactAges::default());
        record_heartbeat(&mut monitor, [4900, 0, 1000]);
        monitor.record_report(1, create_time(5000), true, ContactAges::default());
        assert!(monitor.needs_heartbeat(|_| Some(create_time(5000))));
        assert_eq!(describe_contact(&monitor, 5649), (Some(create_time(1000)), None));
        assert_eq!(describe_contact(&monitor, 6000), (Some(create_time(1000)), Some(create_time(5650))));
        monitor.record_push(create_time(5000), |_| Some(create_time(5000)));
        for (now, expected) in [(5000, None), (5200, Some(create_time(5200)))] {
            monitor.check_silence(create_time(now), Time(0));
            assert_eq!(describe_contact(&monitor, now).1, expected);
        }
        record_heartbeat(&mut monitor, [5200, 0, 5000]);
        assert!(!monitor.needs_heartbeat(|_| Some(create_time(5000))));
        assert_eq!(describe_contact(&monitor, 5200), (Some(create_time(5000)), None));
    }
}
