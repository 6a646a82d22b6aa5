//! Suspects silent peers, and replaces connections that make no progress.

use std::time::Duration;

use super::{STALL_TIMEOUT, SUSPICION_TIMEOUT};
use crate::relay::RelayEngine;
use crate::relay::api::RelayEvent;
use crate::relay::peer::{CONTROL_DIAL_INTERVAL, ControlConnection, Stream};
use crate::{ConnectError, Time};

/// A control connection is replaced after this silence plus three round trips.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_millis(250);
/// Added while bulk bytes still arrive. The silence is then packet loss in a full queue, which TCP repairs, and a
/// disconnection would discard the streams that make progress.
const CONGESTION_ALLOWANCE: Duration = Duration::from_secs(1);
/// Added after an overflow: a new connection would have to cross that queue five times. Attempts run meanwhile.
const OVERFLOW_ALLOWANCE: Duration = Duration::from_secs(3);
/// The stall timeout doubles with each replacement, at most this many times, in case the link is merely slow.
const MAX_STALL_BACKOFF: u32 = 3;
const STALL_BACKOFF_LIFETIME: Duration = Duration::from_secs(30);
/// With more turns, the only path that works could miss the shortest gap between two outages.
const MAX_DIAL_TURN_COUNT: usize = 3;

impl RelayEngine {
    /// Returns the unit of the timeouts for a peer: the round trip, and on a slow link the wait for its heartbeat.
    pub(super) fn estimate_response_time(&self, relay: usize) -> Duration {
        let peer = &self.peers[relay];
        let period = peer.session.heartbeat.as_ref().map_or(Duration::ZERO, |heartbeat| heartbeat.heartbeat_period);
        let link = &self.links[peer.site];
        peer.get_round_trip_time() + 2 * period.max(link.get_heartbeat_period()).max(link.get_heartbeat_excess())
    }

    pub(in crate::relay) fn run_peer_timers(&mut self, now: Time, relay: usize) {
        self.peers[relay].quarantine_end.take_if(|end| *end <= now);
        let peer = &self.peers[relay];
        let (site, response_time) = (peer.site, self.estimate_response_time(relay));
        let is_suspected =
            peer.controls.iter().all(|control| now - control.input_time > SUSPICION_TIMEOUT + response_time);
        let bulk_silence = now - peer.bulk_input_time;
        let is_silent = is_suspected && !peer.controls.is_empty() && bulk_silence > SUSPICION_TIMEOUT + response_time;
        if is_suspected {
            self.suspect_peer(now, relay);
        } else {
            self.close_stale_connections(now, relay);
        }
        let timeout = DISCONNECTION_TIMEOUT + 3 * response_time;
        let controls = &self.peers[relay].controls;
        let is_stalled = !controls.is_empty() && controls.iter().all(|control| now - control.input_time > timeout);
        let allowance = match () {
            () if self.links[site].overload.has_recent_overflow(now) => OVERFLOW_ALLOWANCE,
            () if bulk_silence < timeout => CONGESTION_ALLOWANCE,
            () => Duration::ZERO,
        };
        self.close_silent_controls(now, relay, timeout + allowance);

        if let Some(time) = self.peers[relay].find_late_answer(now, &self.table) {
            self.detect_collapse(now, site, time);
        }

        if std::mem::take(&mut self.peers[relay].needs_greeting) {
            self.send_greeting(now, relay);
        }

        self.wait_for_dial_turn(now, relay);
        let peer = &mut self.peers[relay];
        peer.restart_congestion_control(now, &mut self.table);
        let dial_time = peer.run_dialers(now, &mut self.table, &self.links[site], [is_silent || is_stalled, is_silent]);
        if peer.get_error() != peer.logged_error.as_ref() {
            peer.logged_error = peer.get_error().cloned();
            if let Some(error) = peer.logged_error.clone() {
                self.push_event(RelayEvent::PeerUnreachable { relay, error });
            }
            self.invalidate_routes(now);
        }
        self.schedule_tick(dial_time);
    }

    /// Dials the silent peers in turn while the link needs evidence. One path is enough for that, and the handshakes of
    /// all paths together would fill a slow link for longer than the gap between two outages.
    fn wait_for_dial_turn(&mut self, now: Time, relay: usize) {
        let peer = &mut self.peers[relay];
        let turn_count = self.job.sites[peer.site].relays.len().min(MAX_DIAL_TURN_COUNT) as u64;
        let turn_length = CONTROL_DIAL_INTERVAL.as_nanos() as u64;
        let turn = now.0 / turn_length;
        let has_turn = (turn + (self.relay + relay) as u64).is_multiple_of(turn_count);
        if !has_turn && !peer.is_live() && self.links[peer.site].needs_evidence(now) {
            peer.postpone_attempts(Time((turn + 1) * turn_length));
        }
    }

    pub(super) fn suspect_peer(&mut self, now: Time, relay: usize) {
        if let Some(live_since) = self.peers[relay].live_since.take() {
            self.detect_outage(now, relay, live_since);
            self.statistics.peer_suspicions += 1;
            self.disruption_count +=
                u64::from(self.peers[relay].may_have_lost_frames(now, &self.links[self.peers[relay].site]));
            self.push_event(RelayEvent::PeerDown { relay });
            let link = &mut self.links[self.peers[relay].site];
            // On a saturated link suspicions are frequent, and extra heartbeats would cause more of them.
            if !link.overload.is_saturated {
                link.next_heartbeat_time = now;
            }
            self.invalidate_routes(now);
        }
    }

    /// Handles a new control connection that works. If every older one is silent, a firewall has forgotten them or they
    /// are in TCP's backoff, and so are the streams.
    pub(super) fn close_stale_connections(&mut self, now: Time, relay: usize) {
        let timeout = SUSPICION_TIMEOUT + self.estimate_response_time(relay);
        let peer = &self.peers[relay];
        let is_silent = |control: &&ControlConnection| now - control.input_time > timeout;
        let Some(silence_start) = peer.controls.iter().filter(is_silent).map(|control| control.input_time).max() else {
            return;
        };
        let mut older = peer.controls.iter().filter(|control| control.start_time <= silence_start);
        if now - peer.bulk_input_time <= timeout || !older.all(|control| is_silent(&control)) {
            return;
        }
        self.close_silent_controls(now, relay, timeout);
        let streams =
            self.peers[relay].streams.iter().filter(|(_, stream)| stream.start_time <= silence_start + timeout / 2);
        for stream in streams.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.close_peer_connection(now, stream, ConnectError::Timeout);
        }
    }

    fn close_silent_controls(&mut self, now: Time, relay: usize, timeout: Duration) {
        let silent = self.peers[relay].controls.iter().filter(|control| now - control.input_time > timeout);
        for (connection, start_time) in silent.map(|control| (control.id, control.start_time)).collect::<Vec<_>>() {
            self.detect_collapse(now, self.peers[relay].site, start_time);
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, connection, ConnectError::Timeout);
        }
    }

    pub(super) fn replace_stalled_streams(&mut self, now: Time, relay: usize, heartbeat_time: Time) {
        let response_time = self.estimate_response_time(relay);
        let peer = &mut self.peers[relay];
        let (backoff, backoff_time) = peer.stall_backoff;
        let backoff = if now - backoff_time < STALL_BACKOFF_LIFETIME { backoff } else { 0 };
        let timeout = (STALL_TIMEOUT + 4 * response_time) * (1 << backoff);
        let is_stalled =
            |stream: &Stream| stream.unconfirmed.get_bytes() > 0 && heartbeat_time - stream.progress_time > timeout;
        // If no stream works, a firewall may have forgotten them all, and probes would find the idle ones too slowly.
        let are_all_suspect =
            heartbeat_time - peer.confirmation_time > timeout && peer.streams.values().any(is_stalled);
        let stalled = peer.streams.iter().filter(|(_, stream)| are_all_suspect || is_stalled(stream));
        let stalled: Vec<_> = stalled.map(|(id, _)| *id).collect();
        if !stalled.is_empty() && now - backoff_time > timeout {
            peer.stall_backoff = ((backoff + 1).min(MAX_STALL_BACKOFF), now);
        }
        if are_all_suspect && !std::mem::replace(&mut peer.needs_probe, true) {
            self.invalidate_routes(now);
        }
        for connection in stalled {
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, connection, ConnectError::Timeout);
        }
    }

    /// Replaces one stream at a time while none makes progress. If large packets are dropped, every stream is soon in
    /// TCP's backoff, and only a new one shows in time that they pass again.
    pub(super) fn free_stream_for_probe(&mut self, now: Time, relay: usize, heartbeat_time: Time) {
        let link = &self.links[self.peers[relay].site];
        let (interval, response_time) = match link.find_recovery_interval(now) {
            Some(interval) => (interval, self.peers[relay].get_round_trip_time()),
            None => (link.get_probe_interval(), self.estimate_response_time(relay)),
        };
        let timeout = interval + 2 * response_time;
        let peer = &mut self.peers[relay];
        if heartbeat_time - peer.confirmation_time < 2 * timeout
            || now - peer.probe_replacement_time < interval
            || peer.streams.values().any(|stream| stream.unconfirmed.get_bytes() == 0)
        {
            return;
        }
        let oldest = peer.streams.iter().map(|(connection, stream)| (stream.progress_time, *connection)).min();
        if let Some((_, connection)) = oldest.filter(|(time, _)| heartbeat_time - *time > timeout) {
            peer.probe_replacement_time = now;
            // These replacements can keep every stream from timing out. Ranks must not go on preferring this path then.
            if !link.overload.has_recent_queue(now) && !std::mem::replace(&mut peer.needs_probe, true) {
                self.invalidate_routes(now);
            }
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, connection, ConnectError::Timeout);
        }
    }
}
