//! Taking a relay out of service without a resend.
//!
//! A draining relay only says so. Ranks and peers then rate it below every other route, so it remains the last resort.

use std::time::Duration;

use super::api::{DrainState, RelayEvent};
use super::context::Context;
use crate::Time;

/// The time that ranks get to learn of a drain.
const NOTICE_PERIOD: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct Drain {
    reasons: Vec<String>,
    is_operator_drain: bool,
    start_time: Time,
    state: DrainState,
}

impl Drain {
    pub fn is_requested(&self) -> bool {
        self.is_operator_drain || !self.reasons.is_empty()
    }

    pub fn list_reasons(&self) -> Vec<String> {
        self.reasons.iter().cloned().chain(self.is_operator_drain.then(|| "operator request".into())).collect()
    }

    pub fn get_state(&self) -> DrainState {
        self.state
    }

    pub fn set_reasons(&mut self, reasons: Vec<String>) {
        self.reasons = reasons;
    }

    pub fn set_operator_drain(&mut self, is_requested: bool) {
        self.is_operator_drain = is_requested;
    }

    /// Returns whether a drain has just begun or ended. `is_unused` says whether ranks and peers have left the relay.
    pub fn update_state(&mut self, now: Time, context: &mut Context, is_unused: impl FnOnce() -> bool) -> bool {
        let has_switched = self.is_requested() == (self.state == DrainState::Serving);
        if has_switched {
            self.start_time = now;
            context.invalidate_routes();
        }
        let state = match self.is_requested() {
            false => DrainState::Serving,
            true if now - self.start_time >= NOTICE_PERIOD && is_unused() => DrainState::Drained,
            true => DrainState::Draining,
        };
        if std::mem::replace(&mut self.state, state) != state {
            context.push_event(RelayEvent::DrainChanged(state));
        }
        has_switched
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relay_is_drained_only_after_the_notice_period_and_while_it_is_unused() {
        let (mut context, mut drain) = (Context::create_example(), Drain::default());
        drain.set_operator_drain(true);
        let steps = [(Duration::ZERO, true), (NOTICE_PERIOD, false), (NOTICE_PERIOD, true), (NOTICE_PERIOD, false)];
        let states = steps.map(|(time, is_unused)| {
            drain.update_state(Time(0) + time, &mut context, || is_unused);
            drain.get_state()
        });
        assert_eq!(states, [DrainState::Draining, DrainState::Draining, DrainState::Drained, DrainState::Draining]);
    }
}
