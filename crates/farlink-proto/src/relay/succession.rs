//! Two live processes with one relay name, as after the replacement of a gateway whose relay was not stopped.
//!
//! The other relays settle on one of them with [`Succession`]. They find one that cannot dial with [`SuccessorProbes`]. The
//! ranks follow the relay's address, so the process that has lost makes them look it up again, on the schedule of
//! [`RankRelease`].

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::wire::handshake::RelayIdentity;

const MAX_PREDECESSOR_COUNT: usize = 8;
/// A process counts as connected for this long after a handshake, which may be that of a bulk stream.
const HANDSHAKE_LIFETIME: Duration = Duration::from_secs(1);
/// A relay probes a draining peer at most this often, and once in this many bytes of its share of the link's capacity.
const MIN_SUCCESSOR_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const SUCCESSOR_PROBE_SPACING: f64 = 16e3;
/// The first dial after a release starts the lookup, and still takes the old address. So a second release follows soon.
const MIN_RELEASE_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RELEASE_INTERVAL: Duration = Duration::from_secs(16);

/// The processes that have had the name of one other relay.
#[derive(Default)]
pub(crate) struct Succession {
    /// The process in use, and the time of its last handshake.
    current: Option<(RelayIdentity, Time)>,
    /// Incarnations, the newest first.
    predecessors: VecDeque<u64>,
    /// The incarnation that has answered the last dial of the relay's address, if it had ranks then.
    dialed_incarnation: Option<u64>,
}

impl Succession {
    /// Records that the relay's address leads to the process `identity`. Without ranks that proves nothing: the
    /// `wan_address` may still lead to a process that every rank has left.
    pub fn record_answer(&mut self, identity: RelayIdentity) {
        self.dialed_incarnation = identity.has_ranks.then_some(identity.incarnation);
    }

    /// Updates [`RelayIdentity::has_lost_name`] of the process in use.
    pub fn set_name_lost(&mut self, has_lost_name: bool) {
        self.current.iter_mut().for_each(|(current, _)| current.has_lost_name = has_lost_name);
    }

    /// Returns whether to use the process `identity`. `is_connected` describes the process in use, and so does
    /// `is_serving`, if its reports are newer than its handshake.
    ///
    /// A new process always replaces the last, which has usually ended. Only the return of an earlier one shows that
    /// two are alive, and then [`prefers_process`](Self::prefers_process) decides.
    pub fn admit_process(
        &mut self,
        now: Time,
        identity: RelayIdentity,
        is_connected: bool,
        is_serving: Option<bool>,
    ) -> bool {
        if let Some((current, time)) = self.current.filter(|(current, _)| current.incarnation != identity.incarnation) {
            let is_returning = self.predecessors.contains(&identity.incarnation);
            if is_returning
                && (is_connected || now - time < HANDSHAKE_LIFETIME)
                && !self.prefers_process(now, identity, is_serving)
            {
                return false;
            }
            self.predecessors.truncate(MAX_PREDECESSOR_COUNT - 1);
            self.predecessors.push_front(current.incarnation);
        }
        self.current = Some((identity, now));
        true
    }

    /// Returns whether the process `identity` is preferred to the one in use, which `is_serving` describes. One that serves
    /// ranks is preferred, then one with ranks to which the address leads, then one with ranks if only the other has lost its host name,
    /// and then the one that has run for less time.
    pub fn prefers_process(&self, now: Time, identity: RelayIdentity, is_serving: Option<bool>) -> bool {
        self.current.is_none_or(|(current, time)| {
            let has_address = |process: RelayIdentity| self.dialed_incarnation == Some(process.incarnation);
            let uptime = current.get_uptime() + (now - time);
            let has_name = |process: RelayIdentity| {
                process.has_ranks && !process.has_lost_name && (current.has_lost_name || identity.has_lost_name)
            };
            let precedence =
                (is_serving.unwrap_or(current.is_serving), has_address(current), has_name(current), Reverse(uptime));
            precedence
                < (identity.is_serving, has_address(identity), has_name(identity), Reverse(identity.get_uptime()))
        })
    }
}

/// When a relay probes the draining relays of one other site. Their connections stay healthy when an address moves, and
/// only a new connection reaches the new process.
#[derive(Default)]
pub(crate) struct SuccessorProbes {
    /// The time and the relay of the last probe.
    last_probe: Option<(Time, usize)>,
}

impl SuccessorProbes {
    /// Returns the next of the ascending `draining_relays` if a probe is due. `capacity` is in bytes per second.
    pub fn poll_probe(
        &mut self,
        now: Time,
        draining_relays: impl Iterator<Item = usize>,
        capacity: f64,
    ) -> Option<usize> {
        let is_due = |(time, _): (Time, usize)| {
            now - time >= MIN_SUCCESSOR_PROBE_INTERVAL
                && (now - time).as_secs_f64() * capacity >= SUCCESSOR_PROBE_SPACING
        };
        let last_relay = self.last_probe.map(|(_, relay)| relay);
        let relay = draining_relays
            .min_by_key(|relay| Some(*relay) <= last_relay)
            .filter(|_| self.last_probe.is_none_or(is_due))?;
        self.last_probe = Some((now, relay));
        Some(relay)
    }
}

/// When a relay that may have been replaced closes its LAN connections. If its host name has not moved, they return.
#[derive(Default)]
pub(crate) struct RankRelease {
    /// Since when it may have been replaced, and the time of the next release.
    schedule: Option<(Time, Time)>,
    count: u64,
}

impl RankRelease {
    /// Returns whether a release is due.
    pub fn poll_release(&mut self, now: Time, may_be_replaced: bool) -> bool {
        self.schedule = may_be_replaced.then(|| self.schedule.unwrap_or((now, now + MIN_RELEASE_INTERVAL)));
        let Some((start_time, _)) = self.schedule.filter(|(_, time)| *time <= now) else { return false };
        self.schedule = Some((start_time, now + (now - start_time).min(MAX_RELEASE_INTERVAL)));
        self.count += 1;
        true
    }

    pub fn get_count(&self) -> u64 {
        self.count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns which of the handshakes, one a second, are accepted. Process 1 is an hour older than process 2.
    fn list_admissions<const N: usize>(handshakes: [(u64, bool); N], is_connected: bool) -> [bool; N] {
        let (mut succession, mut seconds) = (Succession::default(), 0);
        handshakes.map(|(incarnation, is_serving)| {
            seconds += 1;
            let uptime_milliseconds = 1000 * (seconds + if incarnation == 1 { 3600 } else { 0 });
            let identity = RelayIdentity {
                incarnation,
                uptime_milliseconds,
                is_serving,
                has_ranks: is_serving,
                has_lost_name: false,
            };
            succession.admit_process(Time(0) + Duration::from_secs(seconds), identity, is_connected, None)
        })
    }

    #[test]
    fn newer_process_is_kept_whichever_is_seen_first() {
        assert_eq!(list_admissions([1, 2, 1, 2, 1].map(|id| (id, false)), true), [true, true, false, true, false]);
        assert_eq!(list_admissions([2, 1, 2, 1, 2].map(|id| (id, true)), true), [true, true, true, false, true]);
    }

    #[test]
    fn older_process_is_kept_while_only_it_serves_ranks() {
        let handshakes = [(1, true), (2, false), (1, true), (2, false), (2, true), (1, true)];
        assert_eq!(list_admissions(handshakes, true), [true, true, true, false, true, false]);
    }

    #[test]
    fn older_process_returns_when_the_newer_has_ended() {
        assert_eq!(list_admissions([1, 2, 1].map(|id| (id, false)), false), [true; 3]);
    }

    /// Returns whether the older of two draining processes is admitted again. The newer has ranks, and is connected.
    fn is_older_process_readmitted(has_ranks: bool, has_answered_dial: bool, has_name_returned: bool) -> bool {
        let older = RelayIdentity {
            incarnation: 1,
            uptime_milliseconds: 3_600_000,
            is_serving: false,
            has_ranks,
            has_lost_name: !has_name_returned,
        };
        let newer = RelayIdentity {
            incarnation: 2,
            uptime_milliseconds: 1000,
            is_serving: false,
            has_ranks: true,
            has_lost_name: has_name_returned,
        };
        let mut succession = Succession::default();
        assert!([older, newer].into_iter().all(|identity| succession.admit_process(Time(0), identity, true, None)));
        if has_answered_dial {
            succession.record_answer(older);
        }
        succession.admit_process(Time(0), older, true, Some(false))
    }

    #[test]
    fn address_decides_only_for_a_process_that_has_ranks() {
        assert_eq!([true, false].map(|has_ranks| is_older_process_readmitted(has_ranks, true, false)), [true, false]);
    }

    #[test]
    fn peer_that_cannot_dial_admits_a_drained_relay_to_which_its_name_and_ranks_have_returned() {
        assert_eq!([true, false].map(|has_ranks| is_older_process_readmitted(has_ranks, false, true)), [true, false]);
        assert!(!is_older_process_readmitted(true, false, false));
    }

    #[test]
    fn draining_relays_are_probed_in_rotation_and_less_often_on_a_slow_link() {
        let list_probes = |capacity| {
            let mut probes = SuccessorProbes::default();
            let poll_probe =
                |step: u64| Some((step, probes.poll_probe(Time(step * 100_000_000), [2, 4].into_iter(), capacity)?));
            Vec::from_iter((0..100).filter_map(poll_probe).take(3))
        };
        assert_eq!(list_probes(1e9), [(0, 2), (5, 4), (10, 2)]);
        assert_eq!(list_probes(4e3), [(0, 2), (40, 4), (80, 2)]);
    }

    #[test]
    fn releases_become_rare_and_end_with_their_cause() {
        let mut release = RankRelease::default();
        let is_due = |step: &u64| release.poll_release(Time(step * 500_000_000), *step < 100);
        assert_eq!((0..200).filter(is_due).collect::<Vec<_>>(), [1, 2, 4, 8, 16, 32, 64, 96]);
    }
}
