//! Taking a relay out of service without a resend.
//!
//! A draining relay only says so. Ranks and peers then rate it below every other route, so it remains the last resort.

use std::time::Duration;

use super::RelayEngine;
use super::api::{DrainState, RelayEvent};
use crate::Time;

/// The time that ranks get to learn of a drain.
const NOTICE_PERIOD: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(super) struct Drain {
    reasons: Vec<String>,
    is_operator_drain: bool,
    start_time: Time,
    pub state: DrainState,
}

impl Drain {
    pub fn is_requested(&self) -> bool {
        self.is_operator_drain || !self.reasons.is_empty()
    }

    pub fn list_reasons(&self) -> Vec<String> {
        self.reasons.iter().cloned().chain(self.is_operator_drain.then(|| "operator request".into())).collect()
    }
}

impl RelayEngine {
    /// Drains for these reasons (sensor alarms, a signal). With none, and no operator drain, returns to service.
    pub fn set_drain_reasons(&mut self, now: Time, reasons: Vec<String>) {
        self.drain.reasons = reasons;
        self.update_drain(now);
    }

    /// Returns the progress of a drain. The owner applies its own deadline before it exits.
    pub fn get_drain_state(&self) -> DrainState {
        self.drain.state
    }

    pub(super) fn set_operator_drain(&mut self, now: Time, is_requested: bool) {
        self.drain.is_operator_drain = is_requested;
        self.update_drain(now);
    }

    fn holds_payload(&self) -> bool {
        let mut streams = self.peers.iter().flat_map(|peer| peer.streams.values());
        self.delivery_bytes > 0
            || self
                .links
                .iter()
                .any(|link| link.queued_bytes + link.scheduler.granted_bytes > 0 || link.scheduler.has_demand())
            || streams.any(|stream| stream.unconfirmed.iter_routes().next().is_some())
    }

    pub(super) fn update_drain(&mut self, now: Time) {
        if self.drain.is_requested() == (self.drain.state == DrainState::Serving) {
            self.drain.start_time = now;
            self.links.iter_mut().for_each(|link| link.next_heartbeat_time = now);
            self.schedule_tick(now);
            self.invalidate_routes(now);
        }
        let is_acknowledged = |peer: &super::Peer| {
            !peer.is_live() || peer.session.heartbeat.as_ref().is_some_and(|heartbeat| heartbeat.has_acknowledged_drain)
        };
        let state = if !self.drain.is_requested() {
            DrainState::Serving
        } else if now - self.drain.start_time >= NOTICE_PERIOD
            && self.peers.iter().all(is_acknowledged)
            && !self.holds_payload()
        {
            DrainState::Drained
        } else {
            DrainState::Draining
        };
        if std::mem::replace(&mut self.drain.state, state) != state {
            self.push_event(RelayEvent::DrainChanged(state));
        }
    }
}
