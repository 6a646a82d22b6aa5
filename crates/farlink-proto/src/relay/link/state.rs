//! The one state of a link's data plane, and its transitions.

use std::time::Duration;

use crate::Time;

/// A slow link keeps its connections through an outage of this length. They hold little, and new ones cost much.
const SLOW_RESET_DELAY: Duration = Duration::from_secs(2);
/// After an outage the link resumes at its former rate. That was right if its feedback is timely this much later.
const TRIAL_DURATION: Duration = Duration::from_secs(1);
/// A link that overloads within this time after it was slow stays slow for longer each time, within these limits. A
/// policer passes single frames as quickly as a fast link.
const REPEATED_OVERLOAD_PERIOD: Duration = Duration::from_secs(10);
const MIN_SLOW_DURATION: Duration = Duration::from_millis(500);
const MAX_SLOW_DURATION: Duration = Duration::from_secs(16);
/// For this long, the overload of one link suggests that the gateway of all has slowed.
const NEW_OVERLOAD_AGE: Duration = Duration::from_secs(2);

/// The state of the data plane toward another site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkState {
    /// The liveness monitor has no recent answer. Nothing is dialed or written, so its probes have the link to themselves.
    Down,
    /// Two connections to each peer, and one short frame in flight, whose transit time sets the rate.
    Slow,
    /// The rate controller fills the link.
    Fast,
}

/// Why a link has changed its state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LinkReason {
    /// The probes have no answer.
    #[default]
    UnansweredProbes,
    /// A probe has been answered after a silence.
    AnsweredProbe,
    /// That probe took so long that the link may be slow.
    DelayedProbe,
    /// The link went down again soon after it had resumed at its former rate.
    RepeatedOutage,
    /// No peer has confirmed half of the bytes that its streams held.
    BlockedStreams,
    /// No peer has echoed a recent heartbeat.
    OverdueFeedback,
    /// The link loses packets while another link of this relay has just gone down, or was overloaded.
    SharedGateway,
    /// This relay has measured too low a rate toward the other site.
    LowOutboundRate,
    /// Every live relay of the other site has measured too low a rate toward this one.
    LowInboundRate,
    /// Both directions are fast enough again.
    RecoveredRate,
}

/// What the link has observed since the last update.
#[derive(Clone, Copy, Default)]
pub(super) struct Observation {
    pub is_up: bool,
    /// The send time of the newest heartbeat that a peer has echoed.
    pub echo_time: Time,
    /// Whether the last probe took so long that the link may be slow.
    pub is_probe_delayed: bool,
    /// Present if the connections hold far more than the link carries, or deliver no timely feedback.
    pub overload: Option<LinkReason>,
    /// Present if either direction's estimate is too low for the fast state's heartbeats and frames.
    pub low_rate: Option<LinkReason>,
}

#[derive(Default)]
pub(super) struct StateMachine {
    is_up: bool,
    is_slow: bool,
    /// When the state last changed.
    change_time: Time,
    reason: LinkReason,
    /// When the connections are reset, unless the link is up again by then.
    reset_time: Option<Time>,
    /// Whether the link has resumed at its former rate, and has not yet carried that.
    is_rate_unconfirmed: bool,
    /// Whether the link is slow because its former rate has failed, and not only as a precaution.
    has_failed: bool,
    slow_duration: Duration,
    /// The earliest end of the slow state, and when it last ended.
    slow_end: Time,
    exit_time: Option<Time>,
}

impl StateMachine {
    pub fn new(now: Time) -> Self {
        Self { change_time: now, ..Self::default() }
    }

    pub fn get_state(&self) -> LinkState {
        match (self.is_up, self.is_slow) {
            (false, _) => LinkState::Down,
            (true, true) => LinkState::Slow,
            (true, false) => LinkState::Fast,
        }
    }

    /// Returns whether the link is slow, or will be when it is up again.
    pub fn is_slow(&self) -> bool {
        self.is_slow
    }

    /// Returns whether the rate from before the last slow state has failed.
    pub fn take_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_failed)
    }

    pub fn get_change_time(&self) -> Time {
        self.change_time
    }

    pub fn get_reason(&self) -> LinkReason {
        self.reason
    }

    /// Returns whether the link has just become slow because it sent more than its path carried.
    pub fn has_new_overload(&self, now: Time) -> bool {
        matches!(self.reason, LinkReason::BlockedStreams | LinkReason::OverdueFeedback)
            && now - self.change_time < NEW_OVERLOAD_AGE
    }

    /// Returns whether to close every connection, so that TCP does not go on sending what it holds.
    pub fn update_state(&mut self, now: Time, observation: Observation) -> bool {
        let (previous_state, mut needs_reset) = (self.get_state(), false);
        self.is_rate_unconfirmed &= !self.is_up || observation.echo_time < self.change_time + TRIAL_DURATION;
        let reason = match (previous_state, observation.is_up) {
            (LinkState::Down, false) => None,
            (LinkState::Down, true) => {
                self.reset_time = None;
                self.is_slow |= observation.is_probe_delayed;
                Some(match (observation.is_probe_delayed, self.is_slow && self.is_rate_unconfirmed) {
                    (true, _) => LinkReason::DelayedProbe,
                    (false, true) => LinkReason::RepeatedOutage,
                    (false, false) => LinkReason::AnsweredProbe,
                })
            }
            (LinkState::Slow, false) => {
                self.reset_time = Some(now + SLOW_RESET_DELAY);
                Some(LinkReason::UnansweredProbes)
            }
            (LinkState::Fast, false) => {
                self.reset_time = Some(now);
                if std::mem::replace(&mut self.is_rate_unconfirmed, true) {
                    self.enter_slow_state(now);
                }
                Some(LinkReason::UnansweredProbes)
            }
            (LinkState::Fast, true) => {
                needs_reset = observation.overload.is_some();
                observation.overload.or(observation.low_rate).inspect(|_| self.enter_slow_state(now))
            }
            (LinkState::Slow, true) if observation.low_rate.is_none() && now >= self.slow_end => {
                (self.is_slow, self.is_rate_unconfirmed, self.exit_time) = (false, true, Some(now));
                Some(LinkReason::RecoveredRate)
            }
            (LinkState::Slow, true) => None,
        };
        self.is_up = observation.is_up;
        if let Some(reason) = reason {
            (self.change_time, self.reason) = (now, reason);
        }
        needs_reset || self.reset_time.take_if(|time| *time <= now).is_some()
    }

    fn enter_slow_state(&mut self, now: Time) {
        self.slow_duration = match self.exit_time.is_some_and(|time| now - time < REPEATED_OVERLOAD_PERIOD) {
            true => (2 * self.slow_duration).clamp(MIN_SLOW_DURATION, MAX_SLOW_DURATION),
            false => Duration::ZERO,
        };
        (self.is_slow, self.has_failed, self.slow_end) = (true, true, now + self.slow_duration);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UP: Observation =
        Observation { is_up: true, echo_time: Time(0), is_probe_delayed: false, overload: None, low_rate: None };
    const DOWN: Observation = Observation { is_up: false, ..UP };

    fn convert_time(seconds: f64) -> Time {
        Time(0) + Duration::from_secs_f64(seconds)
    }

    fn update_state(machine: &mut StateMachine, seconds: f64, observation: Observation) -> (bool, LinkState) {
        (machine.update_state(convert_time(seconds), observation), machine.get_state())
    }

    #[test]
    fn link_resumes_fast_after_an_outage_unless_its_last_resumption_failed() {
        for (echo_seconds, expected_state) in [(6.5, LinkState::Fast), (5.2, LinkState::Slow)] {
            let mut machine = StateMachine::default();
            assert_eq!(update_state(&mut machine, 1.0, UP), (false, LinkState::Fast));
            assert_eq!(update_state(&mut machine, 2.0, DOWN), (true, LinkState::Down));
            assert_eq!(update_state(&mut machine, 5.0, UP), (false, LinkState::Fast));
            let observation = Observation { echo_time: convert_time(echo_seconds), ..DOWN };
            assert_eq!(update_state(&mut machine, 8.0, observation), (true, LinkState::Down));
            assert_eq!(update_state(&mut machine, 9.0, UP), (false, expected_state));
        }
    }

    #[test]
    fn slow_link_keeps_its_connections_through_a_short_outage() {
        let (mut machine, slow) =
            (StateMachine::default(), Observation { low_rate: Some(LinkReason::LowOutboundRate), ..UP });
        update_state(&mut machine, 1.0, UP);
        assert_eq!(update_state(&mut machine, 2.0, slow), (false, LinkState::Slow));
        assert_eq!(update_state(&mut machine, 3.0, DOWN), (false, LinkState::Down));
        assert_eq!(update_state(&mut machine, 4.0, slow), (false, LinkState::Slow));
        let resets = [6.0, 7.9, 8.0, 9.0].map(|seconds| update_state(&mut machine, seconds, DOWN).0);
        assert_eq!(resets, [false, false, true, false]);
    }

    #[test]
    fn each_repeated_overload_doubles_the_time_in_the_slow_state() {
        let (mut machine, mut seconds) = (StateMachine::default(), 1.0);
        update_state(&mut machine, seconds, UP);
        for expected_duration in [0.0, 0.5, 1.0, 2.0] {
            let start = seconds;
            assert!(
                update_state(&mut machine, start, Observation { overload: Some(LinkReason::BlockedStreams), ..UP }).0
            );
            while update_state(&mut machine, seconds, UP).1 == LinkState::Slow {
                seconds += 0.25;
            }
            assert_eq!(seconds - start, expected_duration);
        }
    }
}
