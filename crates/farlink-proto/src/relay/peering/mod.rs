//! The connections to other sites' relays: their handshake, their input and their closure.

mod heartbeat;
mod timeouts;

use std::time::Duration;

use super::peer::{ControlConnection, Session, Stream};
use super::unconfirmed::Unconfirmed;
use super::{LONG_PAUSE_THRESHOLD, PAUSE_THRESHOLD, RelayEngine, Role};
use crate::connection::HANDSHAKE_TIMEOUT;
use crate::wire::INITIAL_BYTE_COUNT;
use crate::wire::handshake::{Client, decode_answer, encode_hello};
use crate::wire::hop::PeerMessage;
use crate::{ConnectError, ConnectionId, Frame, Lane, Time, WireError};

/// Traffic avoids a peer after this silence plus a round trip.
const SUSPICION_TIMEOUT: Duration = Duration::from_millis(100);
/// A stream is replaced after this long plus four round trips without progress, while heartbeats continue.
const STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// A stream shows progress only after it has carried this much: more than an Ethernet frame, at most a chunk.
pub(super) const PROGRESS_LENGTH: u64 = 4 << 10;
/// More than one jumbo frame.
pub(super) const PROBE_LENGTH: u64 = 9216;

impl RelayEngine {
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
            if lane == Lane::Control {
                self.close_stale_connections(now, relay);
            }
            self.close_peer_connection(now, suspected, ConnectError::Timeout);
        }
        let stream_id = self.create_stream_id(relay, connection);
        let client = Client::Relay { relay: self.relay, incarnation: self.incarnation, lane, stream_id };
        let hello = encode_hello(self.job_digest, relay, client);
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
                peer.needs_greeting = true;
            }
            Lane::Bulk => {
                let unconfirmed = Unconfirmed::default();
                let stream = Stream {
                    id,
                    is_inbound,
                    start_time: now,
                    is_listed: false,
                    unconfirmed,
                    last_write: (now, 0),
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
                let site = peer.site;
                // A new stream's handshake does not show that bulk bytes pass.
                if self.table.get_counts(Some(connection)).read >= INITIAL_BYTE_COUNT + PROGRESS_LENGTH {
                    let previous_time = std::mem::replace(&mut peer.bulk_input_time, now);
                    let two_way_time = peer.session.two_way_time.max(self.table.get_handshake_time(connection));
                    // What the sockets held at the end of a pause has been read after a round trip, or a gap in the input.
                    let resume_time =
                        if now - self.tick_time > LONG_PAUSE_THRESHOLD { Some(now) } else { self.resume_time };
                    let is_fresh = resume_time.is_none_or(|time| {
                        two_way_time.max(peer.session.bulk_arrival_time) >= Some(time)
                            || now - previous_time.max(time) > PAUSE_THRESHOLD
                    });
                    if is_fresh {
                        peer.session.bulk_arrival_time = Some(now);
                        self.record_evidence(now, site, two_way_time);
                    }
                }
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
                    self.peers[relay].get_dialer(lane, slot).handle_answer(&mut self.table, connection);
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
            // Reports on a stream and on the control connections can overtake each other.
            PeerMessage::Report { timestamp, .. } if timestamp.sender_time < peer.session.report_sender_time => {}
            PeerMessage::Report { timestamp, age, runs } => {
                peer.session.report_sender_time = timestamp.sender_time;
                let send_time = timestamp.get_send_time(now).or(self.table.get_handshake_time(connection));
                self.handle_peer_report(now, relay, send_time.map(|time| time - age), runs)
            }
            PeerMessage::Padding => {}
        }
        Ok(())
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
        self.disruption_count +=
            u64::from(self.peers[relay].may_have_lost_frames(now, &self.links[self.peers[relay].site]));
        self.invalidate_routes(now);
    }
}
