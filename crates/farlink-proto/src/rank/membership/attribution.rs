//! Names the cause and the scope of a silence. It has no part in whether or when a declared failure is made.

use std::time::Duration;

use crate::rank::identity::Identity;
use crate::rank::membership::failure_detector::{FailureDetector, Silence};
use crate::{Cause, Failure, RankSet, Time};

/// Silent ranks are attributed to a link if that outage began at most this much later.
const LINK_MARGIN: Duration = Duration::from_millis(800);
/// A rank excludes itself only if it has heard no relay for this much longer than `failure_timeout`, which exceeds a
/// heartbeat interval and a reconnection. A shorter loss of its relays is no failure, whatever else has failed.
const ISOLATION_SLACK: Duration = Duration::from_millis(1300);
/// Statuses that are this far apart show an interruption of the contact with the relays.
const MAX_STATUS_INTERVAL: Duration = Duration::from_millis(750);
/// The other ranks of the site reconnect within this time after such an interruption.
const RECONNECTION_DURATION: Duration = Duration::from_millis(400);

/// When this rank itself ran and heard its relays.
pub(crate) struct Attribution {
    status_time: Time,
    /// When the contact with the relays last resumed.
    contact_start: Time,
    /// Like `status_time`, but without contacts that are too short for other ranks to reconnect.
    stable_status_time: Time,
    /// When this rank last resumed. It has missed the reports of the time before.
    stall_end: Time,
    /// Until this time, this rank may lack reports from an interruption of that contact.
    missed_report_time: Time,
    /// For each site, when a relay that this rank hears last got an answer from it. The link's time includes the other relays.
    route_times: Vec<Time>,
}

impl Attribution {
    pub fn new(now: Time, site_count: usize) -> Self {
        Self {
            status_time: now,
            contact_start: Time(0),
            stable_status_time: now,
            stall_end: Time(0),
            missed_report_time: Time(0),
            route_times: vec![now; site_count],
        }
    }

    pub fn record_status(&mut self, send_time: Time) {
        if send_time - self.status_time > MAX_STATUS_INTERVAL {
            self.contact_start = send_time;
        }
        self.status_time = self.status_time.max(send_time);
        if self.status_time - self.contact_start >= RECONNECTION_DURATION {
            self.stable_status_time = self.status_time;
        }
    }

    pub fn record_route_time(&mut self, site: usize, time: Time) {
        self.route_times[site] = self.route_times[site].max(time);
    }

    pub fn record_own_stall(&mut self, now: Time) {
        self.stall_end = now;
    }

    /// Records that this rank has not got the reports from an interruption of its contact before `time`, if it had one.
    pub fn record_missed_reports(&mut self, time: Time) {
        self.missed_report_time = self.missed_report_time.max(time.min(self.contact_start));
    }

    /// Returns whether a link that was last heard at `link_time` was down when the contact with the relays resumed.
    pub fn is_before_contact(&self, link_time: Time) -> bool {
        self.contact_start - link_time > MAX_STATUS_INTERVAL
    }

    pub fn get_status_time(&self) -> Time {
        self.status_time
    }

    pub fn has_stable_contact(&self, now: Time) -> bool {
        now - self.stable_status_time <= MAX_STATUS_INTERVAL
    }

    /// Returns when a further status would show that the contact with the relays is stable again.
    pub fn find_stabilization_time(&self) -> Option<Time> {
        (self.stable_status_time < self.status_time).then_some(self.contact_start + RECONNECTION_DURATION)
    }

    /// Returns the declared failure of a silence among the `monitored` ranks.
    pub fn create_failure(
        &self,
        now: Time,
        identity: &Identity,
        (detector, monitored, silence): (&FailureDetector, &RankSet, Silence),
        describe_relay_errors: impl FnOnce() -> String,
    ) -> Failure {
        let (rank, timeout, is_own_site) = (identity.rank, identity.job.failure_timeout, silence.site == identity.site);
        let (own_site, site) = (identity.get_own_site(), &identity.job.sites[silence.site]);
        let was_stalled = silence.start_time < self.stall_end;
        let find_silent_ranks = || {
            let ranks = detector.find_unheard_ranks(silence.start_time).intersect_with(monitored);
            ranks.intersect_with(&site.ranks.clone().into())
        };
        // After a short contact with the relays, a rank must not blame its own site's ranks, which were reconnecting.
        let status_time = if is_own_site { self.stable_status_time } else { self.status_time };
        if now - status_time > timeout + ISOLATION_SLACK {
            let cause = Cause::Isolated { rank, site: own_site.name.clone(), timeout, detail: describe_relay_errors() };
            // Only a rank that has just resumed measures a contact. For any other it may have ended an outage.
            let has_had_contact = !was_stalled && now - self.status_time <= timeout + ISOLATION_SLACK;
            let second = if has_had_contact { find_silent_ranks() } else { identity.get_world() };
            return Failure { first: rank.into(), second, cause };
        }
        let has_missed_reports = was_stalled || silence.start_time < self.missed_report_time;
        // The silence may be partly this rank's own stall or loss of its relays, which is no outage for any other rank.
        // Only their own site can tell silent ranks from a failure on the way.
        let scope = match () {
            () if has_missed_reports || now - self.status_time > MAX_STATUS_INTERVAL => rank.into(),
            () if is_own_site => identity.get_world(),
            () => own_site.ranks.clone().into(),
        };
        let site_ranks = site.ranks.clone().into();
        if !is_own_site && detector.get_link_time(silence.site) <= silence.start_time + LINK_MARGIN {
            let cause = Cause::LinkDown { sites: identity.list_link_sites(silence.site), timeout };
            return Failure { first: scope, second: site_ranks, cause };
        }
        if !is_own_site && self.route_times[silence.site] <= silence.start_time + LINK_MARGIN {
            let detail = format!("the link works only at relays of site {:?} that it does not reach", own_site.name);
            let cause = Cause::Isolated { rank, site: site.name.clone(), timeout, detail };
            return Failure { first: rank.into(), second: site_ranks, cause };
        }
        let ranks = find_silent_ranks();
        assert!(!ranks.is_empty(), "a silence that is not the link's has a silent rank");
        Failure {
            first: ranks.clone(),
            second: scope,
            cause: Cause::Silent { ranks, site: site.name.clone(), timeout },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_is_attributed_to_this_rank_the_link_or_the_silent_ranks() {
        let (identity, now) = (Identity::for_test(0), Time(0) + Duration::from_secs(700));
        let create_failure = |has_status: bool, is_link_heard: bool, was_stalled: bool| {
            let (mut detector, mut attribution) = (identity.create_detector(Time(0)), Attribution::new(Time(0), 2));
            detector.record_rank_times(std::iter::once((0..3, now)));
            detector.record_link_time(1, if is_link_heard { now } else { Time(0) });
            attribution.record_route_time(1, detector.get_link_time(1));
            attribution.record_status(if has_status { now } else { Time(0) });
            attribution.record_own_stall(if was_stalled { now } else { Time(0) });
            let monitored = (1..4).into();
            let silence = detector.poll_silence(now, &monitored).unwrap();
            let failure = attribution.create_failure(now, &identity, (&detector, &monitored, silence), String::new);
            (failure.first, failure.second, failure.cause)
        };
        let (first, second, cause) = create_failure(false, false, false);
        assert!((first, second) == (0.into(), (0..4).into()) && matches!(cause, Cause::Isolated { .. }));
        let (first, second, cause) = create_failure(true, false, false);
        assert!((first, second) == ((0..2).into(), (2..4).into()) && matches!(cause, Cause::LinkDown { .. }));
        let (first, second, cause) = create_failure(true, true, false);
        assert!((first, second) == (3.into(), (0..2).into()) && matches!(cause, Cause::Silent { .. }));
        assert_eq!(create_failure(true, true, true).1, 0.into());
    }

    #[test]
    fn failure_without_a_current_status_applies_only_to_this_rank() {
        let (identity, now) = (Identity::for_test(0), Time(0) + Duration::from_secs(700));
        let (mut detector, mut attribution) = (identity.create_detector(Time(0)), Attribution::new(Time(0), 2));
        let monitored = 1.into();
        let silence = detector.poll_silence(now, &monitored).unwrap();
        // After the first status, the contact is too short to blame rank 1.
        for (status_age, expected) in [(1500, (0.into(), 1.into())), (1000, (1.into(), 0.into()))] {
            attribution.record_status(now - Duration::from_millis(status_age));
            let failure = attribution.create_failure(now, &identity, (&detector, &monitored, silence), String::new);
            assert_eq!((failure.first, failure.second), expected);
        }
    }
}
