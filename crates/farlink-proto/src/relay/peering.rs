//! A relay's conversation with other sites' relays: connections, heartbeats, suspicion and stall detection.

use std::time::Duration;

use super::api::RelayEvent;
use super::peer::{ControlConnection, Session, Stream};
use super::unconfirmed::Unconfirmed;
use super::{RelayEngine, Role};
use crate::connection::HANDSHAKE_TIMEOUT;
use crate::wire::INITIAL_BYTE_COUNT;
use crate::wire::handshake::{Client, decode_answer, encode_hello};
use crate::wire::hop::{PeerHeartbeat, PeerMessage, SourceReport, encode_hop_message};
use crate::{ConnectError, ConnectionId, Frame, Lane, Time, WireError};

/// Traffic avoids a peer after this silence plus a round trip.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
/// A control connection is replaced after this silence plus three round trips.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_millis(250);
/// Added while bulk bytes still arrive. The silence is then packet loss in a full queue, which TCP repairs, and a
/// disconnection would discard the streams that make progress.
const CONGESTION_ALLOWANCE: Duration = Duration::from_secs(1);
/// A stream is replaced after this long plus four round trips without progress, while heartbeats continue.
const STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// The stall timeout doubles with each replacement, at most this many times, in case the link is merely slow.
const MAX_STALL_BACKOFF: u32 = 3;
const STALL_BACKOFF_LIFETIME: Duration = Duration::from_secs(30);
/// A stream shows progress only after it has carried this much: more than an Ethernet frame, less than any chunk.
const PROGRESS_LENGTH: u64 = 4 << 10;
/// More than one jumbo frame.
pub(super) const PROBE_LENGTH: u64 = 9216;
/// Heartbeats that arrive closer together than this were held up on the way.
const HEARTBEAT_BURST_GAP: Duration = Duration::from_millis(1);

impl RelayEngine {
    /// Returns the unit of the timeouts for a peer: the round trip, and on a slow link the wait for its heartbeat.
    fn estimate_response_time(&self, relay: usize) -> Duration {
        let peer = &self.peers[relay];
        let period = peer.session.heartbeat.as_ref().map_or(Duration::ZERO, |heartbeat| heartbeat.heartbeat_period);
        peer.get_round_trip_time() + 2 * period.max(self.links[peer.site].get_heartbeat_period())
    }
    /// Returns a stream id that the peer cannot also choose.
    fn create_stream_id(&self, relay: usize, connection: ConnectionId) -> u64 {
        connection.0 * 2 + u64::from(self.relay > relay)
    }

    pub(super) fn send_peer_hello(
        &mut self,
        now: Time,
        connection: ConnectionId,
        (relay, lane, slot): (usize, Lane, usize),
    ) {
        if let Some(suspected) = self.peers[relay].get_dialer(lane, slot).established {
            let timeout = SUSPICION_TIMEOUT + self.estimate_response_time(relay);
            if lane == Lane::Control && now - self.peers[relay].bulk_input_time > timeout {
                self.close_silent_controls(now, relay, timeout);
                // The streams share their fate, even if a new control connection of the peer has kept them open.
                let streams = self.peers[relay].streams.iter().filter(|(_, stream)| now - stream.start_time > timeout);
                for stream in streams.map(|(id, _)| *id).collect::<Vec<_>>() {
                    self.close_peer_connection(now, stream, ConnectError::Timeout);
                }
            }
            self.close_peer_connection(now, suspected, ConnectError::Timeout);
        }
        let stream_id = self.create_stream_id(relay, connection);
        let client = Client::Relay { relay: self.relay, incarnation: self.incarnation, lane, stream_id };
        let hello = encode_hello(&self.job, relay, client);
        let timeout = (STALL_TIMEOUT + 4 * self.estimate_response_time(relay)).min(HANDSHAKE_TIMEOUT);
        let peer = &mut self.peers[relay];
        peer.get_dialer(lane, slot).handle_connected(now, &mut self.table, connection, hello, timeout);
        self.schedule_tick(now);
    }

    /// Adds a connection whose handshake is complete. `stream_id` is the dialer's choice.
    pub(super) fn adopt_peer_connection(
        &mut self,
        now: Time,
        (relay, incarnation): (usize, u64),
        (connection, lane): (ConnectionId, Lane),
        inbound_stream_id: Option<u64>,
    ) {
        if self.peers[relay].session.incarnation != incarnation {
            self.disconnect_peer(now, relay);
            self.peers[relay].session = Session { incarnation, ..Session::default() };
        }
        let is_inbound = inbound_stream_id.is_some();
        let id = inbound_stream_id.unwrap_or(self.create_stream_id(relay, connection));
        let peer = &mut self.peers[relay];
        match lane {
            Lane::Control => {
                peer.controls.push(ControlConnection { id: connection, is_inbound, start_time: now, input_time: now });
                self.links[peer.site].next_heartbeat_time = now;
                self.links[peer.site].next_report_time = now;
                self.needs_report = true;
            }
            Lane::Bulk => {
                let unconfirmed = Unconfirmed::default();
                let stream = Stream {
                    id,
                    is_inbound,
                    start_time: now,
                    is_listed: false,
                    unconfirmed,
                    confirmed_bytes: INITIAL_BYTE_COUNT,
                    progress_time: now,
                    reported_bytes: INITIAL_BYTE_COUNT,
                };
                peer.streams.insert(connection, stream);
            }
        }
        self.invalidate_routes(now);
        self.schedule_tick(now);
    }

    pub(super) fn record_peer_input(
        &mut self,
        now: Time,
        connection: ConnectionId,
        (relay, lane): (usize, Lane),
        byte_count: u64,
    ) {
        let peer = &mut self.peers[relay];
        match lane {
            Lane::Control => peer
                .controls
                .iter_mut()
                .filter(|control| control.id == connection)
                .for_each(|control| control.input_time = now),
            Lane::Bulk => {
                peer.read_bytes += byte_count;
                // A new stream's handshake does not show that bulk bytes pass.
                if self.table.get_counts(Some(connection)).read >= INITIAL_BYTE_COUNT + PROGRESS_LENGTH {
                    peer.bulk_input_time = now;
                }
                let site = peer.site;
                self.record_bulk_activity(now, site, byte_count);
            }
        }
    }

    pub(super) fn handle_peer_frame(
        &mut self,
        now: Time,
        connection: ConnectionId,
        (relay, lane, slot): (usize, Lane, Option<usize>),
        mut frame: Frame,
    ) -> Result<(), WireError> {
        let peer = &mut self.peers[relay];
        if let Some(slot) = slot.filter(|slot| peer.get_dialer(lane, *slot).established != Some(connection)) {
            match decode_answer(&frame) {
                Ok(incarnation) => {
                    self.adopt_peer_connection(now, (relay, incarnation), (connection, lane), None);
                    self.peers[relay].get_dialer(lane, slot).handle_answer(connection);
                    let site = self.peers[relay].site;
                    self.dispatch_frames(now, site);
                }
                Err(error) => self.close_peer_connection(now, connection, error),
            }
            return Ok(());
        }
        // Each control connection carries the copies in ascending order, so the first copy of each is the only one above.
        let hop_sequence = std::mem::take(&mut frame.hop_sequence);
        if hop_sequence > 0 {
            if hop_sequence <= peer.session.highest_hop_sequence {
                return Ok(());
            }
            peer.session.highest_hop_sequence = hop_sequence;
        }
        if frame.is_routed {
            return self.forward_frame(now, frame, None);
        }
        match frame.decode_message()? {
            PeerMessage::Heartbeat(heartbeat) => self.handle_peer_heartbeat(now, relay, heartbeat)?,
            PeerMessage::Report { timestamp, runs } => {
                self.handle_peer_report(now, relay, timestamp.get_send_time(now), runs)
            }
            PeerMessage::Padding => {}
        }
        Ok(())
    }

    fn handle_peer_heartbeat(&mut self, now: Time, relay: usize, heartbeat: PeerHeartbeat) -> Result<(), WireError> {
        let own_index = self.relay - self.job.sites[self.site].relays.start;
        let own_count = heartbeat.sources.get(own_index).ok_or(WireError("a heartbeat lacks a source"))?.read_bytes;
        let site_count = heartbeat.sources.iter().fold(0u64, |sum, source| sum.wrapping_add(source.read_bytes));
        let peer = &mut self.peers[relay];
        let (site, old_rating) = (peer.site, peer.rate_path());
        let timestamp = heartbeat.timestamp;
        let send_time = timestamp.get_send_time(now);
        peer.session.clock.observe_timestamp(now, &timestamp);
        peer.session.delay.add_sample(now, timestamp.sender_time);
        let window = self.links[site].get_measurement_window();
        peer.session.delivery.add_sample(timestamp.sender_time, [own_count, site_count], window);
        // The heartbeats that an outage or a pause delayed arrive together. They count once, and within a limit.
        let is_separate = now - std::mem::replace(&mut peer.session.heartbeat_time, now) > HEARTBEAT_BURST_GAP;
        if let Some(sample) = send_time.map(|send_time| now - send_time).filter(|_| is_separate) {
            peer.session.min_round_trip_time =
                Some(peer.session.min_round_trip_time.map_or(sample, |min| min.min(sample)));
            let smooth = |old: Duration| (7 * old + sample.min(2 * old + SUSPICION_TIMEOUT / 10)) / 8;
            peer.round_trip_time = Some(peer.round_trip_time.map_or(sample.min(SUSPICION_TIMEOUT * 3), smooth));
        }
        if peer.live_since.is_none() {
            peer.live_since = Some(now);
            peer.streams.values_mut().for_each(|stream| stream.progress_time = now);
            self.needs_report = true;
            self.push_event(RelayEvent::PeerUp { relay });
        }

        let peer = &mut self.peers[relay];
        let mut has_progress = false;
        let mut half_open = Vec::new();
        for (connection, stream) in &mut peer.streams {
            let Some(&(_, count)) = heartbeat.stream_counts.iter().find(|(id, _)| *id == stream.id) else {
                // The peer has closed it, and the reset was lost.
                half_open.extend((heartbeat.is_complete && stream.is_listed).then_some(*connection));
                continue;
            };
            stream.is_listed = true;
            if count > stream.confirmed_bytes {
                (stream.confirmed_bytes, stream.progress_time) = (count, now);
                peer.unconfirmed_bytes -= stream.unconfirmed.confirm_frames(count);
                has_progress |= count >= INITIAL_BYTE_COUNT + PROGRESS_LENGTH;
            }
        }
        let old_sources = peer.session.heartbeat.iter().flat_map(|old| &old.sources);
        let has_lost_source =
            old_sources.zip(&heartbeat.sources).any(|(old, new)| new.may_have_lost_frames && !old.may_have_lost_frames);
        self.disruption_count += u64::from(has_lost_source);
        peer.session.heartbeat = Some(heartbeat);
        if has_progress {
            // The streams were stalled by an outage, not by a slow link, so those that still are can be replaced.
            if peer.needs_probe && !self.links[site].is_slow() {
                peer.stall_backoff.0 = 0;
            }
            (peer.confirmation_time, peer.needs_probe) = (now, false);
        }
        if has_lost_source || peer.rate_path() != old_rating {
            self.invalidate_routes(now);
        }
        for connection in half_open {
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, connection, ConnectError::Timeout);
        }
        if let Some(send_time) = send_time {
            if has_progress {
                self.record_progress(now, site, send_time);
            }
            self.replace_stalled_streams(now, relay, send_time);
            self.free_stream_for_probe(now, relay, send_time);
        }
        self.update_rate(now, site);
        self.dispatch_frames(now, site);
        Ok(())
    }

    fn replace_stalled_streams(&mut self, now: Time, relay: usize, heartbeat_time: Time) {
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
    fn free_stream_for_probe(&mut self, now: Time, relay: usize, heartbeat_time: Time) {
        let interval = self.links[self.peers[relay].site].get_probe_interval();
        let timeout = interval + 2 * self.estimate_response_time(relay);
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
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, connection, ConnectError::Timeout);
        }
    }

    /// With `is_complete`, the heartbeat has the counts of all streams, in case an earlier one was lost.
    pub(super) fn send_peer_heartbeats(&mut self, now: Time, site: usize, is_complete: bool) {
        let relays = self.job.sites[site].relays.clone();
        let describe_source = |relay: usize| {
            let peer = &self.peers[relay];
            let capacity =
                peer.session.heartbeat.as_ref().filter(|_| peer.is_live()).map_or(0, |heartbeat| heartbeat.capacity);
            SourceReport {
                may_have_lost_frames: peer.may_have_lost_frames(now),
                is_serving: peer.rate_peer() == Some(0),
                read_bytes: peer.read_bytes,
                capacity,
            }
        };
        let sources: Vec<_> = relays.clone().map(describe_source).collect();
        let free_bytes =
            self.budget.inbound.saturating_sub(self.delivery_bytes) / self.list_remote_sites().count() as u64;
        let window = self.budget.wide_area_window.min(free_bytes)
            / sources.iter().filter(|source| source.is_serving).count().max(1) as u64;
        for relay in relays {
            let peer = &mut self.peers[relay];
            let mut stream_counts = Vec::new();
            for (connection, stream) in &mut peer.streams {
                let count = self.table.get_counts(Some(*connection)).read;
                if std::mem::replace(&mut stream.reported_bytes, count) != count || is_complete {
                    stream_counts.push((stream.id, count));
                }
            }
            let has_payload = || peer.streams.values().any(|stream| stream.unconfirmed.iter_routes().next().is_some());
            let heartbeat = PeerHeartbeat {
                timestamp: peer.session.clock.create_timestamp(now),
                is_draining: self.drain.is_requested(),
                has_acknowledged_drain: peer.is_draining() && !has_payload(),
                queue_delay: peer.session.delay.get_queue_delay().saturating_sub(self.scheduling_delay),
                stream_counts,
                is_complete,
                window,
                stream_count: self.links[site].get_stream_count(),
                heartbeat_period: self.links[site].get_heartbeat_period(),
                capacity: self.links[site].controller.get_capacity() as u64,
                sources: sources.clone(),
            };
            if !peer.controls.is_empty() {
                self.send_peer_control(relay, encode_hop_message(&PeerMessage::Heartbeat(heartbeat)), true);
            }
        }
    }

    /// Closes a connection or an attempt. The loss of the last control connection also closes the streams.
    pub(super) fn close_peer_connection(&mut self, now: Time, connection: ConnectionId, error: ConnectError) {
        let Some(Role::Peer { relay, lane, slot }) = self.get_role(connection) else { return };
        let is_consequence = self.peers[relay].controls.is_empty();
        let peer = &mut self.peers[relay];
        let link = &mut self.links[peer.site];
        let has_payload = |stream: &Stream| stream.unconfirmed.iter_routes().next().is_some();
        // A connection that a corrupt frame closes is no sign of a slow link. That excuse would hide the failure for good.
        if link.is_slow()
            && error == ConnectError::Timeout
            && !is_consequence
            && (peer.streams.get(&connection).is_some_and(has_payload)
                || peer.controls.iter().any(|control| control.id == connection))
        {
            link.overload.time = Some(now);
        }
        match slot {
            Some(slot) => peer.get_dialer(lane, slot).handle_failure(now, &mut self.table, connection, error),
            None => self.table.close_connection(connection),
        }
        if let Some(stream) = peer.streams.remove(&connection) {
            peer.unconfirmed_bytes -= stream.unconfirmed.get_bytes();
            stream.unconfirmed.iter_routes().for_each(|route| self.report_drop(now, route, false));
        } else if peer.controls.extract_if(.., |control| control.id == connection).count() > 0
            && peer.controls.is_empty()
        {
            self.disconnect_peer(now, relay);
        }
        self.schedule_tick(now);
    }

    fn disconnect_peer(&mut self, now: Time, relay: usize) {
        let peer = &mut self.peers[relay];
        peer.needs_probe = true;
        let controls = std::mem::take(&mut peer.controls).into_iter().map(|control| control.id);
        let connections: Vec<_> = controls.chain(peer.streams.keys().copied()).collect();
        connections
            .into_iter()
            .for_each(|connection| self.close_peer_connection(now, connection, ConnectError::Timeout));
        self.suspect_peer(now, relay);
        self.links[self.peers[relay].site].suspend_warm_up();
        self.disruption_count += u64::from(self.peers[relay].may_have_lost_frames(now));
        self.invalidate_routes(now);
    }

    fn suspect_peer(&mut self, now: Time, relay: usize) {
        if let Some(live_since) = self.peers[relay].live_since.take() {
            self.detect_outage(now, relay, live_since);
            self.statistics.peer_suspicions += 1;
            self.disruption_count += u64::from(self.peers[relay].may_have_lost_frames(now));
            self.push_event(RelayEvent::PeerDown { relay });
            self.links[self.peers[relay].site].next_heartbeat_time = now;
            self.invalidate_routes(now);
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

    pub(super) fn run_peer_timers(&mut self, now: Time, relay: usize) {
        self.peers[relay].quarantine_end.take_if(|end| *end <= now);
        let peer = &self.peers[relay];
        let (site, response_time) = (peer.site, self.estimate_response_time(relay));
        let is_suspected =
            peer.controls.iter().all(|control| now - control.input_time > SUSPICION_TIMEOUT + response_time);
        let bulk_silence = now - peer.bulk_input_time;
        let is_silent = is_suspected && !peer.controls.is_empty() && bulk_silence > SUSPICION_TIMEOUT + response_time;
        if is_suspected {
            self.suspect_peer(now, relay);
        }
        let timeout = DISCONNECTION_TIMEOUT + 3 * response_time;
        let controls = &self.peers[relay].controls;
        let is_stalled = !controls.is_empty() && controls.iter().all(|control| now - control.input_time > timeout);
        self.close_silent_controls(
            now,
            relay,
            if bulk_silence < timeout { timeout + CONGESTION_ALLOWANCE } else { timeout },
        );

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
}
