//! The bulk connections to one peer, and the bytes on them that the peer has not confirmed.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::stream_policy::{StreamPolicy, StreamSamples};
use crate::relay::context::Context;
use crate::relay::link::transport::PacketCounts;
use crate::relay::unconfirmed::Unconfirmed;
use crate::wire::INITIAL_BYTE_COUNT;
use crate::wire::hop::PeerHeartbeat;
use crate::wire::routed::Route;
use crate::{Action, ConnectionId, Frame, SMALL_SEGMENT_SIZE, Time, TransportSample};

/// It carries frames in both directions, whichever side dialed it.
pub(in crate::relay::link) struct Stream {
    /// The same at both ends, and odd for a QUIC stream.
    pub id: u64,
    pub is_inbound: bool,
    pub start_time: Time,
    /// Whether a heartbeat of the peer has listed it.
    is_listed: bool,
    unconfirmed: Unconfirmed,
    /// The last time at which frames were written, and their total length.
    last_write: (Time, u64),
    /// The end offset of the last frame, and the peer's last count of the bytes that it read.
    written_bytes: u64,
    confirmed_bytes: u64,
    /// When that count last rose, or when the stream last went from empty to busy.
    progress_time: Time,
    /// The count of read bytes that the last heartbeat gave the peer.
    reported_bytes: u64,
    /// See [`crate::Engine::handle_held_input`].
    held_bytes: u64,
    samples: StreamSamples,
}

/// Returns whether the connection whose hello has `stream_id` uses QUIC.
pub(super) fn is_udp_id(stream_id: u64) -> bool {
    stream_id % 2 == 1
}

impl Stream {
    pub fn uses_udp(&self) -> bool {
        is_udp_id(self.id)
    }

    /// See [`StreamSamples::is_blocked`].
    pub fn is_blocked(&self) -> bool {
        self.samples.is_blocked
    }

    /// See [`StreamSamples::window`].
    pub fn get_window(&self) -> u64 {
        self.samples.window
    }

    fn is_stalled(&self, time: Time, timeout: Duration) -> bool {
        self.unconfirmed.get_bytes() > 0 && time - self.progress_time > timeout
    }

    pub fn get_unconfirmed_bytes(&self) -> u64 {
        self.unconfirmed.get_bytes()
    }

    pub fn get_unconfirmed(&self) -> &Unconfirmed {
        &self.unconfirmed
    }

    pub fn get_write_time(&self) -> Time {
        self.last_write.0
    }

    pub fn get_progress_time(&self) -> Time {
        self.progress_time
    }
}

/// What one heartbeat has confirmed.
#[derive(Default)]
pub(in crate::relay::link) struct Confirmation {
    /// The most bytes that a stream with new progress has carried.
    pub stream_length: u64,
    /// The most bytes by which a stream has advanced.
    pub progress_length: u64,
    /// The time and the length of the last write of each stream that has become empty.
    pub finished_writes: Vec<(Time, u64)>,
    /// Streams that the peer has closed, and whose reset was lost.
    pub half_open: Vec<ConnectionId>,
    /// An [`Action::ReleaseOutput`] for each QUIC stream with newly confirmed frames.
    pub releases: Vec<Action>,
}

/// The bytes that the peer had not read at the start of a period, and the bytes that were confirmed in it.
#[derive(Default)]
struct BacklogSample {
    start_time: Time,
    start_bytes: u64,
    confirmed_bytes: u64,
}

#[derive(Default)]
pub(in crate::relay::link) struct Streams {
    streams: BTreeMap<ConnectionId, Stream>,
    unconfirmed_bytes: u64,
    /// No stream with unconfirmed bytes has an earlier `progress_time`.
    min_progress_time: Time,
    /// The sum of the streams' `held_bytes`, and that of the streams that have been closed.
    held_bytes: u64,
    discarded_bytes: u64,
    backlog: BacklogSample,
    udp_count: usize,
    /// When the peer last confirmed bytes of any QUIC stream.
    udp_progress_time: Time,
    policy: StreamPolicy,
    /// What the samples since the last request have added.
    packet_counts: PacketCounts,
}

impl Streams {
    pub fn iter_streams(&self) -> impl ExactSizeIterator<Item = (ConnectionId, &Stream)> + Clone {
        self.streams.iter().map(|(connection, stream)| (*connection, stream))
    }

    /// Iterates over the streams that the policy admits for a frame of `length` bytes, each with its load. A
    /// frame waits for a busy TCP stream whose window has room: the processor is then the limit, and QUIC would cost more.
    pub fn iter_usable_streams(&self, length: u64) -> impl Iterator<Item = (ConnectionId, u64)> {
        let tcp_streams = self.iter_streams().filter(|(_, stream)| !stream.uses_udp()).enumerate();
        let admitted_streams = tcp_streams.filter_map(move |(index, (connection, stream))| {
            let (window, bytes) = (stream.samples.window, stream.unconfirmed.get_bytes());
            (self.udp_count == 0 || self.policy.admits_tcp_frame(index, window, bytes, length))
                .then(|| (connection, stream.samples.compute_load(bytes, length)))
        });
        let uses_udp = self.udp_count > 0 && admitted_streams.clone().next().is_none();
        let udp_streams = self.iter_streams().take_while(move |_| uses_udp).filter(|(_, stream)| stream.uses_udp());
        admitted_streams.chain(udp_streams.map(|(connection, stream)| (connection, stream.unconfirmed.get_bytes())))
    }

    pub fn set_policy(&mut self, policy: StreamPolicy) {
        self.policy = policy;
    }

    /// Returns the number of QUIC streams if `uses_udp`, and otherwise that of TCP streams.
    pub fn count_streams(&self, uses_udp: bool) -> usize {
        if uses_udp { self.udp_count } else { self.streams.len() - self.udp_count }
    }

    /// Requests a sample of each stream that has been busy. Returns the packets that the previous samples have added.
    pub fn request_samples(&mut self, context: &mut Context) -> PacketCounts {
        for (connection, stream) in &mut self.streams {
            if std::mem::replace(&mut stream.samples.is_outdated, stream.unconfirmed.get_bytes() > 0) {
                context.table.push_action(Action::SampleTransport(*connection));
            }
        }
        std::mem::take(&mut self.packet_counts)
    }

    /// Returns the packets that `sample` adds.
    pub fn record_sample(&mut self, connection: ConnectionId, sample: TransportSample) -> PacketCounts {
        let counts =
            self.streams.get_mut(&connection).map(|stream| stream.samples.add_sample(sample)).unwrap_or_default();
        self.packet_counts = self.packet_counts.add_counts(counts);
        counts
    }

    /// Applies idle periods to the windows of the TCP streams, and returns their sum.
    pub fn update_windows(&mut self, now: Time) -> u64 {
        let update_window = |stream: &mut Stream| {
            if stream.unconfirmed.get_bytes() == 0 {
                stream.samples.record_idle_period(now, stream.progress_time);
            }
            stream.samples.window
        };
        self.streams.values_mut().filter(|stream| !stream.uses_udp()).map(update_window).sum()
    }

    /// Returns whether a QUIC stream had stalled for `timeout` at `time`, and no other had made progress meanwhile.
    pub fn has_udp_stall(&self, time: Time, timeout: Duration) -> bool {
        time - self.udp_progress_time > timeout
            && self.streams.values().any(|stream| stream.uses_udp() && stream.is_stalled(time, timeout))
    }

    pub fn is_empty(&self) -> bool {
        self.streams.is_empty()
    }

    pub fn get_unconfirmed_bytes(&self) -> u64 {
        self.unconfirmed_bytes
    }

    /// Returns the unconfirmed bytes of the streams that have made progress within `timeout`. Each heartbeat of any peer
    /// needs this for all of them, so it visits the streams only if one may have stalled (journal/relay-fixed-costs.md).
    pub fn sum_moving_bytes(&self, now: Time, timeout: Duration) -> u64 {
        if self.unconfirmed_bytes == 0 || now - self.min_progress_time < timeout {
            return self.unconfirmed_bytes;
        }
        let moving_streams = self.streams.values().filter(|stream| now - stream.progress_time < timeout);
        moving_streams.map(Stream::get_unconfirmed_bytes).sum()
    }

    /// Returns the bytes that have arrived from the peer, and wait for the repair of a lost packet.
    pub fn get_held_bytes(&self) -> u64 {
        self.held_bytes
    }

    /// Returns the bytes that have arrived from the peer, and have never been read.
    pub fn sum_unread_bytes(&self) -> u64 {
        self.held_bytes + self.discarded_bytes
    }

    pub fn set_held_bytes(&mut self, connection: ConnectionId, held_bytes: u64) {
        if let Some(stream) = self.streams.get_mut(&connection) {
            self.held_bytes = self.held_bytes + held_bytes - std::mem::replace(&mut stream.held_bytes, held_bytes);
        }
    }

    pub fn is_udp_stream(&self, connection: ConnectionId) -> bool {
        self.udp_count > 0 && self.streams.get(&connection).is_some_and(Stream::uses_udp)
    }

    pub fn has_payload(&self) -> bool {
        self.streams.values().any(|stream| stream.unconfirmed.iter_routes().next().is_some())
    }

    /// Returns whether the stream on `connection` has an unconfirmed frame that fills a small segment, unlike a keepalive.
    pub fn has_full_segment(&self, connection: ConnectionId) -> bool {
        self.streams[&connection].unconfirmed.find_frame_end(SMALL_SEGMENT_SIZE.into()).is_some()
    }

    /// Returns the end offset of the last frame on `connection`.
    pub fn get_written_bytes(&self, connection: ConnectionId) -> u64 {
        self.streams[&connection].written_bytes
    }

    pub fn add_stream(&mut self, now: Time, connection: ConnectionId, id: u64, is_inbound: bool) {
        let stream = Stream {
            id,
            is_inbound,
            start_time: now,
            is_listed: false,
            unconfirmed: Unconfirmed::default(),
            last_write: (now, 0),
            written_bytes: INITIAL_BYTE_COUNT,
            confirmed_bytes: INITIAL_BYTE_COUNT,
            progress_time: now,
            reported_bytes: INITIAL_BYTE_COUNT,
            held_bytes: 0,
            samples: StreamSamples::default(),
        };
        self.udp_count += usize::from(stream.uses_udp());
        assert!(self.streams.insert(connection, stream).is_none(), "{connection:?} is adopted twice");
    }

    /// Reports the stream's frames as lost, and returns whether it existed.
    pub fn remove_stream(&mut self, context: &mut Context, connection: ConnectionId) -> bool {
        let Some(stream) = self.streams.remove(&connection) else { return false };
        self.udp_count -= usize::from(stream.uses_udp());
        self.unconfirmed_bytes -= stream.unconfirmed.get_bytes();
        self.held_bytes -= stream.held_bytes;
        self.discarded_bytes += stream.held_bytes;
        assert!(!self.streams.is_empty() || self.unconfirmed_bytes == 0, "bytes are unconfirmed without a stream");
        self.backlog.start_bytes = self.backlog.start_bytes.saturating_sub(stream.unconfirmed.get_bytes());
        context.report_lost_frames(stream.unconfirmed.iter_routes());
        true
    }

    /// Writes a frame, which is padding unless it has a `route`.
    pub fn send_frame(
        &mut self,
        now: Time,
        context: &mut Context,
        connection: ConnectionId,
        frame: Frame,
        route: Option<Route>,
    ) {
        let length = frame.get_length() as u64;
        let stream = self.streams.get_mut(&connection).expect("a selected stream exists");
        if stream.unconfirmed.get_bytes() == 0 {
            stream.progress_time = now;
        }
        stream.written_bytes = context.table.send_frame(connection, frame);
        stream.unconfirmed.add_frame(stream.written_bytes, length, route);
        stream.last_write = (now, length + if stream.last_write.0 == now { stream.last_write.1 } else { 0 });
        stream.samples.is_outdated = true;
        self.unconfirmed_bytes += length;
    }

    /// Starts the stall timeouts again, because a silence of the peer has hidden its progress.
    pub fn restart_timeouts(&mut self, now: Time) {
        self.streams.values_mut().for_each(|stream| stream.progress_time = now);
        self.backlog = self.start_backlog_sample(now);
    }

    pub fn confirm_bytes(&mut self, now: Time, heartbeat: &PeerHeartbeat) -> Confirmation {
        let mut confirmation = Confirmation::default();
        let counts = FxHashMap::from_iter(heartbeat.stream_counts.iter().copied());
        for (connection, stream) in &mut self.streams {
            let Some(&count) = counts.get(&stream.id) else {
                confirmation.half_open.extend((heartbeat.is_complete && stream.is_listed).then_some(*connection));
                continue;
            };
            stream.is_listed = true;
            if count > stream.confirmed_bytes {
                let progress_length = count - stream.confirmed_bytes;
                self.backlog.confirmed_bytes = self.backlog.confirmed_bytes.saturating_add(progress_length);
                confirmation.progress_length = confirmation.progress_length.max(progress_length);
                (stream.confirmed_bytes, stream.progress_time) = (count, now);
                if stream.uses_udp() {
                    self.udp_progress_time = now;
                }
                let released_bytes = stream.unconfirmed.confirm_frames(count);
                self.unconfirmed_bytes -= released_bytes;
                if released_bytes > 0 && stream.uses_udp() {
                    confirmation.releases.push(Action::ReleaseOutput(*connection, count - INITIAL_BYTE_COUNT));
                }
                if released_bytes > 0 && stream.unconfirmed.get_bytes() == 0 {
                    confirmation.finished_writes.push(stream.last_write);
                }
                confirmation.stream_length = confirmation.stream_length.max(count - INITIAL_BYTE_COUNT);
            }
        }
        let busy_streams = self.streams.values().filter(|stream| stream.unconfirmed.get_bytes() > 0);
        self.min_progress_time = busy_streams.map(|stream| stream.progress_time).fold(now, Time::min);
        confirmation
    }

    /// Returns each stream's id and read bytes for a heartbeat: those that have changed, or with `is_complete` all.
    pub fn list_read_counts(&mut self, context: &Context, is_complete: bool) -> Vec<(u64, u64)> {
        let list_count = |(connection, stream): (&ConnectionId, &mut Stream)| {
            let count = context.table.get_counts(Some(*connection)).read;
            (std::mem::replace(&mut stream.reported_bytes, count) != count || is_complete).then_some((stream.id, count))
        };
        self.streams.iter_mut().filter_map(list_count).collect()
    }

    /// Returns the streams whose bytes had made no progress for `timeout` at `time`.
    pub fn list_stalled_streams(&self, time: Time, timeout: Duration) -> Vec<ConnectionId> {
        self.iter_streams()
            .filter(|(_, stream)| stream.is_stalled(time, timeout))
            .map(|(connection, _)| connection)
            .collect()
    }

    /// A frame stays unconfirmed as a whole, but the part that the peer has read is not confirmed a second time.
    fn start_backlog_sample(&self, start_time: Time) -> BacklogSample {
        let lengths = self.streams.values().map(|stream| stream.written_bytes.saturating_sub(stream.confirmed_bytes));
        BacklogSample { start_time, start_bytes: lengths.sum(), confirmed_bytes: 0 }
    }

    /// Returns, once in each `period`, whether the peer has confirmed less than half of what it then had outstanding.
    /// The path is then blocked, or so much slower than before that TCP would keep its queue full for long.
    pub fn check_backlog(&mut self, time: Time, period: Duration) -> bool {
        if time - self.backlog.start_time < period {
            return false;
        }
        let next = self.start_backlog_sample(time);
        let sample = std::mem::replace(&mut self.backlog, next);
        sample.confirmed_bytes < sample.start_bytes / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::context::Role;
    use crate::relay::link::sender::create_padding;

    #[test]
    fn backlog_that_drains_too_slowly_is_found_although_its_stream_progresses() {
        let second = Duration::from_secs(1);
        for (read_bytes, is_blocked) in [(60_000, false), (40_000, true)] {
            let (mut context, mut streams) = (Context::create_example(), Streams::default());
            let connection = context.table.add_connection(Role::Answered);
            streams.add_stream(Time(0), connection, 7, false);
            streams.send_frame(Time(0), &mut context, connection, create_padding(100_000), None);
            assert!(!streams.check_backlog(Time(0) + second, second));
            let stream_counts = vec![(7, INITIAL_BYTE_COUNT + read_bytes)];
            streams.confirm_bytes(Time(0) + 2 * second, &PeerHeartbeat { stream_counts, ..Default::default() });
            assert_eq!(streams.list_stalled_streams(Time(0) + 2 * second, second), []);
            assert_eq!(streams.check_backlog(Time(0) + 2 * second, second), is_blocked);
        }
    }

    #[test]
    fn moving_bytes_omit_a_stalled_stream_and_need_no_visit_without_one() {
        let (mut context, mut streams, second) =
            (Context::create_example(), Streams::default(), Duration::from_secs(1));
        let (convert_seconds, frame) = (|count: u32| Time(0) + count * second, create_padding(100_000));
        let length = frame.get_length() as u64;
        for (stream_id, time) in [(2, convert_seconds(10)), (4, convert_seconds(11))] {
            let connection = context.table.add_connection(Role::Answered);
            streams.add_stream(Time(0), connection, stream_id, false);
            streams.send_frame(time, &mut context, connection, frame.clone(), None);
        }
        let sum_bytes =
            |streams: &Streams| [12, 13, 14].map(|time| streams.sum_moving_bytes(convert_seconds(time), 3 * second));
        for (read_bytes, min_progress_time, expected_counts) in [(0, 10, [2, 1, 0]), (1, 11, [2, 2, 1])] {
            let stream_counts = vec![(2, INITIAL_BYTE_COUNT + read_bytes)];
            streams.confirm_bytes(convert_seconds(12), &PeerHeartbeat { stream_counts, ..Default::default() });
            assert_eq!(streams.min_progress_time, convert_seconds(min_progress_time));
            assert_eq!(sum_bytes(&streams), expected_counts.map(|count| count * length));
        }
        // Only a visit of the streams finds these times, which `min_progress_time` does not reflect.
        streams.streams.values_mut().for_each(|stream| stream.progress_time = Time(0));
        assert_eq!(sum_bytes(&streams), [2 * length, 2 * length, 0]);
    }

    #[test]
    fn confirmation_releases_the_output_of_a_quic_stream() {
        let (mut context, mut streams) = (Context::create_example(), Streams::default());
        let frame = create_padding(100_000);
        let length = frame.get_length() as u64;
        let [_, quic_connection] = [6, 7].map(|stream_id| {
            let connection = context.table.add_connection(Role::Answered);
            streams.add_stream(Time(0), connection, stream_id, false);
            streams.send_frame(Time(0), &mut context, connection, frame.clone(), None);
            connection
        });
        let stream_counts = vec![(6, INITIAL_BYTE_COUNT + length), (7, INITIAL_BYTE_COUNT + length)];
        let confirmation = streams.confirm_bytes(Time(0), &PeerHeartbeat { stream_counts, ..Default::default() });
        assert_eq!(confirmation.releases, [Action::ReleaseOutput(quic_connection, length)]);
    }

    #[test]
    fn last_bytes_of_a_transfer_are_no_backlog() {
        let (mut context, mut streams, second) =
            (Context::create_example(), Streams::default(), Duration::from_secs(1));
        let (connection, frame) = (context.table.add_connection(Role::Answered), create_padding(100_000));
        let length = frame.get_length() as u64;
        streams.add_stream(Time(0), connection, 6, false);
        streams.send_frame(Time(0), &mut context, connection, frame, None);
        for (time, read_bytes) in [(Time(0) + second, 90_000), (Time(0) + 2 * second, length)] {
            let stream_counts = vec![(6, INITIAL_BYTE_COUNT + read_bytes)];
            streams.confirm_bytes(time, &PeerHeartbeat { stream_counts, ..Default::default() });
            assert!(!streams.check_backlog(time, second), "{read_bytes} bytes are read");
        }
    }
}
