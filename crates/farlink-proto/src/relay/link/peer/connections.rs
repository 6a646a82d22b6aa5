//! The connections to one peer: their handshakes, their closure, and the replacement of silent ones.

use std::time::Duration;

use super::dialers::Dialers;
use super::streams::{Streams, is_udp_id};
use crate::connection::HANDSHAKE_TIMEOUT;
use crate::relay::context::{Context, PeerRole, Role};
use crate::wire::handshake::Client;
use crate::{Action, ConnectError, ConnectionId, Lane, Time};

/// The interval at which each connection gets [`Action::RestartCongestionControl`].
const RESTART_INTERVAL: Duration = Duration::from_secs(2);

struct ControlConnection {
    id: ConnectionId,
    is_inbound: bool,
    uses_udp: bool,
    start_time: Time,
    input_time: Time,
}

pub(in crate::relay::link) struct PeerConnections {
    relay: usize,
    pub(super) dialers: Dialers,
    controls: Vec<ControlConnection>,
    pub streams: Streams,
    /// Whether the last control connection has ended since [`take_disconnection`](Self::take_disconnection).
    was_disconnected: bool,
    /// The connection whose congestion control was last restarted, and when the next one is due.
    restart_cursor: (ConnectionId, Time),
}

impl PeerConnections {
    pub fn new(relay: usize) -> Self {
        Self {
            relay,
            dialers: Dialers::new(relay),
            controls: Vec::new(),
            streams: Streams::default(),
            was_disconnected: false,
            restart_cursor: (ConnectionId(0), Time(0)),
        }
    }

    pub fn is_connected(&self) -> bool {
        !self.controls.is_empty()
    }

    pub fn iter_control_ids(&self) -> impl Iterator<Item = ConnectionId> + '_ {
        self.controls.iter().map(|control| control.id)
    }

    pub fn iter_tcp_control_ids(&self) -> impl Iterator<Item = ConnectionId> + '_ {
        self.controls.iter().filter(|control| !control.uses_udp).map(|control| control.id)
    }

    pub fn has_inbound_control(&self) -> bool {
        self.controls.iter().any(|control| control.is_inbound)
    }

    /// Returns the numbers of outbound and of inbound connections.
    pub fn count_connections(&self) -> [usize; 2] {
        let streams = self.streams.iter_streams().map(|(_, stream)| stream.is_inbound);
        let directions = self.controls.iter().map(|control| control.is_inbound).chain(streams);
        [false, true].map(|is_inbound| directions.clone().filter(|direction| *direction == is_inbound).count())
    }

    /// Returns the time since the last input on any control connection.
    pub fn measure_silence(&self, now: Time) -> Duration {
        self.controls.iter().map(|control| now - control.input_time).min().unwrap_or(Duration::MAX)
    }

    pub fn record_control_input(&mut self, now: Time, connection: ConnectionId) {
        self.controls
            .iter_mut()
            .filter(|control| control.id == connection)
            .for_each(|control| control.input_time = now);
    }

    /// Discounts a pause of this process, in which silence means nothing.
    pub fn discount_pause(&mut self, now: Time, duration: Duration) {
        self.controls.iter_mut().for_each(|control| control.input_time = now.min(control.input_time + duration));
    }

    /// Returns a stream id that the peer cannot also choose. The id is odd for a QUIC stream.
    fn create_stream_id(&self, context: &Context, connection: ConnectionId) -> u64 {
        let id = connection.0 * 2 + u64::from(context.relay > self.relay);
        id * 2 + u64::from(context.table.is_udp_dial(connection))
    }

    /// Returns whether a QUIC stream exists, whichever side has dialed it.
    pub fn has_udp_stream(&self) -> bool {
        self.streams.count_streams(true) > 0
    }

    pub fn close_udp_streams(&mut self, now: Time, context: &mut Context) {
        let streams = self.streams.iter_streams().filter(|(_, stream)| stream.uses_udp());
        for id in streams.map(|(id, _)| id).collect::<Vec<_>>() {
            self.close_connection(now, context, id, ConnectError::Timeout);
        }
    }

    pub fn close_udp_controls(&mut self, now: Time, context: &mut Context) {
        while let Some(control) = self.controls.iter().find(|control| control.uses_udp) {
            self.close_connection(now, context, control.id, ConnectError::Timeout);
        }
    }

    /// Returns since when this relay has dialed QUIC streams, and has had none of its own.
    pub fn get_udp_dial_start(&self) -> Option<Time> {
        self.dialers.udp_dial_start
    }

    /// Returns the connection that an attempt with this `role` replaces.
    pub fn find_established(&mut self, role: PeerRole) -> Option<ConnectionId> {
        self.dialers.get_dialer(role.slot?).established
    }

    /// Greets the peer on an attempt that has authenticated. Its answer is due within `timeout`.
    pub fn send_hello(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        role: PeerRole,
        timeout: Duration,
    ) {
        let (stream_id, identity) = (self.create_stream_id(context, id), context.create_identity(now));
        let client = Client::Relay { relay: context.relay, identity, lane: role.lane, stream_id };
        let hello = context.encode_hello(self.relay, client);
        let dialer = self.dialers.get_dialer(role.slot.expect("a dialed connection has a slot"));
        dialer.handle_connected(now, &mut context.table, id, hello, timeout.min(HANDSHAKE_TIMEOUT));
    }

    /// Adds a connection whose handshake is complete. An inbound one has the dialer's `stream_id`.
    pub fn adopt_connection(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        role: PeerRole,
        stream_id: Option<u64>,
    ) {
        if let Some(slot) = role.slot {
            self.dialers.get_dialer(slot).handle_answer(&mut context.table, id);
        }
        let (is_inbound, stream_id) = (role.slot.is_none(), stream_id.unwrap_or(self.create_stream_id(context, id)));
        match role.lane {
            Lane::Control => {
                let uses_udp = is_udp_id(stream_id);
                self.controls.push(ControlConnection { id, is_inbound, uses_udp, start_time: now, input_time: now })
            }
            Lane::Bulk => self.streams.add_stream(now, id, stream_id, is_inbound),
        }
    }

    /// Closes a connection or an attempt. The loss of the last control connection also closes the streams.
    pub fn close_connection(&mut self, now: Time, context: &mut Context, id: ConnectionId, error: ConnectError) {
        let Some(Role::Peer(role)) = context.table.get_connection(id).map(|connection| connection.role) else { return };
        match role.slot {
            Some(slot) => self.dialers.get_dialer(slot).handle_failure(now, &mut context.table, id, error),
            None => context.table.close_connection(id),
        }
        if !self.streams.remove_stream(context, id)
            && self.controls.extract_if(.., |control| control.id == id).count() > 0
            && self.controls.is_empty()
        {
            self.disconnect_peer(now, context);
        }
    }

    /// Closes connections that make no progress.
    pub fn replace_connections(&mut self, now: Time, context: &mut Context, ids: Vec<ConnectionId>) {
        context.statistics.replaced_connections += ids.len() as u64;
        ids.into_iter().for_each(|id| self.close_connection(now, context, id, ConnectError::Timeout));
    }

    /// Closes every established connection.
    pub fn disconnect_peer(&mut self, now: Time, context: &mut Context) {
        self.was_disconnected = true;
        let controls = std::mem::take(&mut self.controls).into_iter().map(|control| control.id);
        let ids: Vec<_> = controls.chain(self.streams.iter_streams().map(|(id, _)| id)).collect();
        ids.into_iter().for_each(|id| self.close_connection(now, context, id, ConnectError::Timeout));
    }

    pub fn take_disconnection(&mut self) -> bool {
        std::mem::take(&mut self.was_disconnected)
    }

    pub fn close_silent_controls(&mut self, now: Time, context: &mut Context, timeout: Duration) {
        let silent = self.controls.iter().filter(|control| now - control.input_time > timeout);
        self.replace_connections(now, context, silent.map(|control| control.id).collect());
    }

    /// Handles a new control connection that works. If every older one has been silent for `timeout`, a firewall has
    /// forgotten them or they are in TCP's backoff, and so are the streams.
    pub fn close_stale_connections(&mut self, now: Time, context: &mut Context, timeout: Duration) {
        let is_silent = |control: &&ControlConnection| now - control.input_time > timeout;
        let Some(silence_start) = self.controls.iter().filter(is_silent).map(|control| control.input_time).max() else {
            return;
        };
        if self.controls.iter().filter(|control| control.start_time <= silence_start).all(|control| is_silent(&control))
        {
            self.close_silent_controls(now, context, timeout);
            let streams =
                self.streams.iter_streams().filter(|(_, stream)| stream.start_time <= silence_start + timeout / 2);
            for id in streams.map(|(id, _)| id).collect::<Vec<_>>() {
                self.close_connection(now, context, id, ConnectError::Timeout);
            }
        }
    }

    /// Restarts the congestion control of the connections in rotation.
    pub fn restart_congestion_control(&mut self, now: Time, context: &mut Context) {
        let tcp_streams = || self.streams.iter_streams().filter(|(_, stream)| !stream.uses_udp());
        let ids = || self.controls.iter().map(|control| control.id).chain(tcp_streams().map(|(id, _)| id));
        while self.restart_cursor.1 <= now
            && let Some(id) = ids().filter(|id| *id > self.restart_cursor.0).min().or(ids().min())
        {
            context.table.push_action(Action::RestartCongestionControl(id));
            let interval = RESTART_INTERVAL / ids().count() as u32;
            self.restart_cursor = (id, self.restart_cursor.1.max(now - RESTART_INTERVAL / 16) + interval);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_control_connection_outlives_the_silent_ones_and_their_streams() {
        let (mut context, mut connections) = (Context::create_example(), PeerConnections::new(2));
        let (timeout, later) = (Duration::from_millis(150), Time(0) + Duration::from_secs(1));
        for (time, lane) in
            [(Time(0), Lane::Control), (Time(0), Lane::Bulk), (later, Lane::Control), (later, Lane::Bulk)]
        {
            let role = PeerRole { relay: 2, lane, slot: None };
            let id = context.table.add_connection(Role::Peer(role));
            connections.adopt_connection(time, &mut context, id, role, Some(id.0));
        }
        connections.close_stale_connections(later, &mut context, timeout);
        assert_eq!((connections.count_connections(), connections.take_disconnection()), ([0, 2], false));
        connections.close_silent_controls(later + 2 * timeout, &mut context, timeout);
        assert_eq!((connections.count_connections(), connections.take_disconnection()), ([0, 0], true));
    }
}
