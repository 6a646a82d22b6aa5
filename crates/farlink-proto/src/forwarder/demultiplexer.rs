//! The relay's end of the trunks.

use std::collections::VecDeque;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::batching::{BATCH_LENGTH, WriteSchedule, is_delayable};
use super::{ChannelMessage, SHARED_MARKER, decode_channel_message, encode_channel_message};
use crate::connection::HANDSHAKE_TIMEOUT;
use crate::{Action, CloseReason, ConnectionId, Engine, Frame, Lane, Network, RelayEngine, Time};

#[derive(Default)]
struct Trunk {
    /// The engine's connection for each channel id.
    channels: FxHashMap<u64, ConnectionId>,
    /// The channels that may have a frame, in the order in which they are served.
    ready: VecDeque<ConnectionId>,
    /// The ids of the channels that the engine has closed.
    closed: Vec<u64>,
    /// The shared frame that the forwarder has.
    shared_frame: Option<Frame>,
    /// The frames that the channels have passed on, and their total length.
    output: VecDeque<Frame>,
    output_length: usize,
    is_idle: bool,
    /// Whether it is in a [`WriteSchedule`].
    is_scheduled: bool,
    lane: Option<Lane>,
    max_batch_delay: Duration,
    segment_size: Option<u32>,
}

impl Trunk {
    fn push_output(&mut self, frame: Frame) {
        self.output_length += frame.get_length();
        self.output.push_back(frame);
    }

    /// Moves the next frame of the ready channels to `output`, and returns whether there was one.
    fn fetch_frame(&mut self, engine: &mut RelayEngine, channels: &mut FxHashMap<ConnectionId, Channel>) -> bool {
        while let Some(next) = self.ready.pop_front() {
            let Some(channel) = channels.get_mut(&next) else { continue };
            if let Some(frame) = engine.poll_lan_frame(next) {
                self.ready.push_back(next);
                self.address_frame(channel.id, frame);
                return true;
            }
            channel.is_ready = false;
        }
        false
    }

    /// Queues the frames that carry `frame` to the channel `id`.
    fn address_frame(&mut self, id: u64, frame: Frame) {
        // A routed frame has the `hop_sequence` of its previous hop.
        if frame.is_routed || frame.hop_sequence != SHARED_MARKER {
            return self.push_output(Frame { hop_sequence: id, ..frame });
        }
        if self.shared_frame.as_ref().is_none_or(|known| known.metadata.as_ptr() != frame.metadata.as_ptr()) {
            self.shared_frame = Some(frame.clone());
            self.push_output(frame);
        }
        self.push_output(encode_channel_message(&ChannelMessage::Repeat(id)));
    }
}

struct Channel {
    trunk: ConnectionId,
    id: u64,
    is_ready: bool,
}

/// Wraps the engine of a relay, and gives it a connection for each channel of a forwarder. Other connections pass
/// unchanged.
pub struct Demultiplexer {
    engine: RelayEngine,
    /// Accepted LAN connections before their first frame, each with its segment size.
    unidentified: FxHashMap<ConnectionId, Option<u32>>,
    trunks: FxHashMap<ConnectionId, Trunk>,
    channels: FxHashMap<ConnectionId, Channel>,
    /// When to close each trunk if it then has no channel. The engine closes the channels of a node that has died.
    idle_deadlines: VecDeque<(Time, ConnectionId)>,
    actions: VecDeque<Action>,
    last_time: Time,
    /// Indexed by lane.
    schedules: [WriteSchedule; 2],
}

impl Demultiplexer {
    /// Wraps `engine`, which has no accepted connection yet.
    pub fn new(engine: RelayEngine) -> Self {
        let (unidentified, trunks, channels, idle_deadlines, actions, last_time, schedules) = Default::default();
        Self { engine, unidentified, trunks, channels, idle_deadlines, actions, last_time, schedules }
    }

    fn translate_actions(&mut self) {
        while let Some(action) = self.engine.poll_action() {
            match action {
                Action::Wake(connection) if self.channels.contains_key(&connection) => self.mark_ready(connection),
                Action::Classify { connection, lane } if self.channels.contains_key(&connection) => {
                    let max_batch_delay = self.engine.compute_batch_delay(connection);
                    let connection = self.channels[&connection].trunk;
                    self.get_trunk(connection).max_batch_delay = max_batch_delay;
                    if self.get_trunk(connection).lane.replace(lane).is_none() {
                        self.actions.push_back(Action::Classify { connection, lane });
                    }
                }
                Action::Close(connection) => match self.remove_channel(connection) {
                    Some(channel) => {
                        self.get_trunk(channel.trunk).closed.push(channel.id);
                        self.wake_trunk(channel.trunk);
                    }
                    // The engine closes a trunk when it is told to forget it.
                    None if self.trunks.contains_key(&connection) => {}
                    None => {
                        self.unidentified.remove(&connection);
                        self.actions.push_back(action);
                    }
                },
                _ => self.actions.push_back(action),
            }
        }
    }

    fn get_trunk(&mut self, trunk: ConnectionId) -> &mut Trunk {
        self.trunks.get_mut(&trunk).expect("a trunk outlives its channels")
    }

    fn wake_trunk(&mut self, trunk: ConnectionId) {
        if std::mem::take(&mut self.get_trunk(trunk).is_idle) {
            self.actions.push_back(Action::Wake(trunk));
        }
    }

    fn mark_ready(&mut self, connection: ConnectionId) {
        let channel = self.channels.get_mut(&connection).expect("the connection is a channel");
        if !std::mem::replace(&mut channel.is_ready, true) {
            let trunk = channel.trunk;
            self.get_trunk(trunk).ready.push_back(connection);
            if !self.delay_output(trunk) {
                self.wake_trunk(trunk);
            }
        }
    }

    /// Collects the frames of an idle trunk, and returns whether all of them wait for a later write.
    fn delay_output(&mut self, id: ConnectionId) -> bool {
        let trunk = self.trunks.get_mut(&id).expect("a trunk outlives its channels");
        let Some(lane) = trunk.lane.filter(|_| trunk.is_idle && !trunk.max_batch_delay.is_zero()) else { return false };
        while trunk.fetch_frame(&mut self.engine, &mut self.channels) {
            if trunk.output_length >= BATCH_LENGTH || !trunk.output.back().is_some_and(is_delayable) {
                return false;
            }
        }
        if !trunk.is_scheduled {
            trunk.is_scheduled = self.schedules[lane as usize].delay_write(self.last_time, id, trunk.max_batch_delay);
        }
        trunk.is_scheduled
    }

    fn remove_channel(&mut self, connection: ConnectionId) -> Option<Channel> {
        let channel = self.channels.remove(&connection)?;
        let trunk = self.get_trunk(channel.trunk);
        trunk.channels.remove(&channel.id);
        if trunk.channels.is_empty() {
            self.idle_deadlines.push_back((self.last_time + HANDSHAKE_TIMEOUT, channel.trunk));
        }
        Some(channel)
    }

    fn close_trunk(&mut self, now: Time, trunk: ConnectionId, reason: &CloseReason) {
        for connection in self.trunks.remove(&trunk).into_iter().flat_map(|trunk| trunk.channels.into_values()) {
            self.channels.remove(&connection);
            self.engine.handle_closed(now, connection, reason.clone());
        }
        self.actions.push_back(Action::Close(trunk));
    }

    fn handle_trunk_frame(&mut self, now: Time, trunk: ConnectionId, mut frame: Frame) {
        let Some(Trunk { channels, segment_size, .. }) = self.trunks.get_mut(&trunk) else { return };
        match decode_channel_message(&frame) {
            None => {
                if let Some(connection) = channels.get(&std::mem::take(&mut frame.hop_sequence)) {
                    self.engine.handle_input(now, *connection, frame.get_length(), vec![frame]);
                }
            }
            Some(Ok(ChannelMessage::Begin)) => {}
            Some(Ok(ChannelMessage::Open(id))) if !channels.contains_key(&id) => {
                let connection = self.engine.handle_accepted(now, Network::Lan, *segment_size);
                channels.insert(id, connection);
                self.engine.record_trunk(connection, trunk);
                self.channels.insert(connection, Channel { trunk, id, is_ready: false });
                self.mark_ready(connection);
            }
            Some(Ok(ChannelMessage::Close(id))) => {
                if let Some(connection) = channels.get(&id).copied() {
                    self.remove_channel(connection);
                    self.engine.handle_closed(
                        now,
                        connection,
                        CloseReason::Transport("the rank closed the channel".into()),
                    );
                }
            }
            Some(_) => self.close_trunk(now, trunk, &CloseReason::Transport("invalid message on a trunk".into())),
        }
    }
}

impl Engine for Demultiplexer {
    fn handle_handshake_started(&mut self, now: Time, connection: ConnectionId) {
        self.engine.handle_handshake_started(now, connection);
    }

    fn handle_connected(&mut self, now: Time, connection: ConnectionId, segment_size: Option<u32>) {
        self.engine.handle_connected(now, connection, segment_size);
    }

    fn handle_accepted(&mut self, now: Time, network: Network, segment_size: Option<u32>) -> ConnectionId {
        let connection = self.engine.handle_accepted(now, network, segment_size);
        self.unidentified.extend((network == Network::Lan).then_some((connection, segment_size)));
        connection
    }

    crate::forward_listener_events!(engine);

    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        self.last_time = now;
        if let Some(frame) = frames.first()
            && let Some(segment_size) = self.unidentified.remove(&connection)
            && decode_channel_message(frame).is_some()
        {
            self.translate_actions();
            self.trunks.insert(connection, Trunk { is_idle: true, segment_size, ..Trunk::default() });
            self.idle_deadlines.push_back((now + HANDSHAKE_TIMEOUT, connection));
            self.engine.handle_closed(now, connection, CloseReason::Transport("the connection is a trunk".into()));
        }
        if self.trunks.contains_key(&connection) {
            frames.into_iter().for_each(|frame| self.handle_trunk_frame(now, connection, frame));
        } else {
            self.engine.handle_input(now, connection, byte_count, frames);
        }
    }

    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) {
        if self.trunks.contains_key(&connection) {
            self.close_trunk(now, connection, &reason);
        } else {
            self.engine.handle_closed(now, connection, reason);
        }
    }

    fn handle_timeout(&mut self, now: Time) {
        self.last_time = now;
        while let Some((_, connection)) = self.idle_deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if self.trunks.get(&connection).is_some_and(|trunk| trunk.channels.is_empty()) {
                self.close_trunk(now, connection, &CloseReason::Transport("the trunk has no channel".into()));
            }
        }
        while let Some(id) = self.schedules.iter_mut().find_map(|schedule| schedule.poll_trunk(now)) {
            let Some(trunk) = self.trunks.get_mut(&id) else { continue };
            trunk.is_scheduled = false;
            if !trunk.output.is_empty() {
                self.wake_trunk(id);
            }
        }
        let release_count = self.engine.get_release_count();
        self.engine.handle_timeout(now);
        // A forwarder looks up the relay's host name only for a new trunk.
        if self.engine.get_release_count() != release_count {
            for trunk in self.trunks.keys().copied().collect::<Vec<_>>() {
                self.translate_actions();
                self.close_trunk(now, trunk, &CloseReason::Transport("the relay may have been replaced".into()));
            }
        }
    }

    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame> {
        if !self.trunks.contains_key(&connection) {
            return self.engine.poll_frame(now, connection);
        }
        self.translate_actions();
        let trunk = self.trunks.get_mut(&connection)?;
        if trunk.output.is_empty() {
            if let Some(id) = trunk.closed.pop() {
                return Some(encode_channel_message(&ChannelMessage::Close(id)));
            }
            trunk.is_idle = !trunk.fetch_frame(&mut self.engine, &mut self.channels);
        }
        trunk.output.pop_front().inspect(|frame| trunk.output_length -= frame.get_length())
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.translate_actions();
        self.actions.pop_front()
    }

    /// A relay's timer is due several times a second, which is often enough for `idle_deadlines`.
    fn poll_timeout(&self) -> Option<Time> {
        self.schedules.iter().filter_map(WriteSchedule::get_timeout).chain(self.engine.poll_timeout()).min()
    }
}

impl Deref for Demultiplexer {
    type Target = RelayEngine;

    fn deref(&self) -> &RelayEngine {
        &self.engine
    }
}

impl DerefMut for Demultiplexer {
    fn deref_mut(&mut self) -> &mut RelayEngine {
        &mut self.engine
    }
}
