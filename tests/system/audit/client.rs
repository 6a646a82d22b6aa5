//! The audit's rank on the public Rust API. `client.c` is its counterpart in MPI, and `record.rs` describes the output.
//!
//! Every rank sends `message_count` messages to every rank, itself included, on each lane. A lane is a communicator
//! with its own kind of traffic. After an error the rank continues, so the record shows what later operations do. The
//! lane `site_checkpoint` runs last, like the checkpoint of a model whose coupling has failed.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use farlink::{Communicator, RequestSet, Session, Source, Status, Tag};
use nix::time::ClockId;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The time between two messages of a lane to one rank.
pub const MESSAGE_INTERVAL: Duration = Duration::from_millis(100);
pub const TICK_INTERVAL: Duration = Duration::from_millis(20);
/// How long the `late` lane leaves a message without a receive.
const RECEIVE_LAG: Duration = Duration::from_millis(500);
/// The most pending operations of one stream.
const WINDOW: u32 = 4;
/// The length of the longest message, in values.
const MAX_LENGTH: usize = 1 << 19;
/// A signaling NaN, a quiet NaN with a payload, -0.0, a denormal and an infinity.
const SPECIAL_VALUES: [u64; 5] = [0x7ff0_0000_0000_0001, 0xfff8_dead_beef_0001, 1 << 63, 1, 0x7ff0 << 48];

/// Returns `CLOCK_MONOTONIC` in nanoseconds.
fn read_clock() -> u128 {
    Duration::from(ClockId::CLOCK_MONOTONIC.now().unwrap()).as_nanos()
}

struct Recorder {
    file: File,
    next_id: AtomicU64,
}

impl Recorder {
    /// One system call writes the line, so the record survives SIGKILL.
    fn write_line(&self, text: std::fmt::Arguments<'_>) {
        (&self.file).write_all(format!("{} {text}\n", read_clock()).as_bytes()).unwrap();
    }

    fn record_post(&self, kind: &str, lane: &str, peer: Option<u32>, tag: Option<u32>, values: &[f64]) -> u64 {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let [peer, tag] = [peer, tag].map(|value| value.map_or(-1, i64::from));
        let digest = compute_digest(kind == "sum", values);
        self.write_line(format_args!("post {id} {kind} {lane} {peer} {tag} {} {digest}", values.len() * 8));
        id
    }

    /// A success is the source, the tag, the length in bytes and the digest.
    fn record_result(&self, id: u64, result: farlink::Result<(u32, u32, u64, u64)>) {
        match result {
            Ok((source, tag, length, digest)) => {
                self.write_line(format_args!("done {id} {source} {tag} {length} {digest}"));
            }
            Err(error) => self.write_line(format_args!("fail {id} {error}")),
        }
    }
}

/// A linear digest of a sum is the sum of the operands' digests.
fn compute_digest(is_linear: bool, values: &[f64]) -> u64 {
    values.iter().map(|value| value.to_bits()).fold(0, |digest, bits| match is_linear {
        true => digest.wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(bits),
        false => (digest ^ bits).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29),
    })
}

struct Lane {
    name: &'static str,
    message_count: u32,
    communicator: Communicator,
}

impl Lane {
    fn get_world_rank(&self, rank: u32) -> u32 {
        self.communicator.get_world_ranks()[rank as usize]
    }

    fn describe_message(&self, status: Status, values: &[f64]) -> (u32, u32, u64, u64) {
        let digest = compute_digest(false, &values[..status.byte_count as usize / 8]);
        (self.get_world_rank(status.source), status.tag, status.byte_count, digest)
    }
}

/// The sends of a lane to one rank, or its receives with one source pattern.
struct Stream<'a> {
    lane: &'a Lane,
    is_send: bool,
    peer: Option<u32>,
    next_index: u32,
    end_index: u32,
    pending_count: u32,
    has_failed: bool,
    received_counts: Vec<u32>,
    free_buffers: Vec<Vec<f64>>,
}

struct Client {
    recorder: Recorder,
    seed: u64,
    is_bulk: bool,
    rank: u32,
    site_ranks: Vec<u32>,
    start: Instant,
}

impl Client {
    fn get_due_time(&self, index: u32) -> Instant {
        self.start + MESSAGE_INTERVAL * index
    }

    /// Returns the tag and the values of a message. A field is smooth in space and time, so it is compressible.
    fn create_message(&self, lane: &Lane, destination: u32, index: u32) -> (u32, Vec<f64>) {
        let pair = u64::from(self.rank * 31 + lane.get_world_rank(destination));
        let key = (self.seed, pair, index, lane.name);
        let mut random = ChaCha8Rng::seed_from_u64(std::hash::BuildHasher::hash_one(&FIXED_HASHER, key));
        let is_busy_pair = (pair + self.seed).is_multiple_of(3);
        let is_bulk_message =
            self.is_bulk && index % 8 != 7 && !self.site_ranks.contains(&lane.get_world_rank(destination));
        let (tag, length, is_field) = match lane.name {
            "fields" => (index % 2, if is_busy_pair { 20_000 } else { 3_001 }, true),
            "mixed" if is_busy_pair && index % 50 == 12 => (0, MAX_LENGTH - random.random_range(0..9), index > 50),
            "mixed" | "wildcard" | "late" if is_bulk_message => {
                (random.random_range(0..3), random.random_range(3 << 14..1 << 16), false)
            }
            _ => (
                random.random_range(0..3),
                2f64.powf(random.random_range(0.0..16.0)) as usize - 1,
                index.is_multiple_of(4),
            ),
        };
        let create_value = |position: usize| match position % 997 {
            0 => f64::from_bits(random.random()),
            offset @ 1..=5 => f64::from_bits(SPECIAL_VALUES[offset - 1]),
            _ if is_field => (pair + 300) as f64 + (position % 512) as f64 / 64.0 + f64::from(index) / 1024.0,
            _ => f64::from_bits(random.random()),
        };
        (tag, (0..length).map(create_value).collect())
    }

    fn create_stream<'a>(&self, lane: &'a Lane, is_send: bool, peer: Option<u32>, next_index: u32) -> Stream<'a> {
        let size = lane.communicator.get_size();
        let end_index = lane.message_count * if peer.is_some() { 1 } else { size };
        let received_counts = vec![0; size as usize];
        Stream {
            lane,
            is_send,
            peer,
            next_index,
            end_index,
            pending_count: 0,
            has_failed: false,
            received_counts,
            free_buffers: Vec::new(),
        }
    }

    fn post_operation(&self, stream: &mut Stream<'_>) -> (u64, farlink::Result<farlink::Request<Vec<f64>>>) {
        let Stream { lane, peer, next_index, .. } = *stream;
        let world_peer = peer.map(|peer| lane.get_world_rank(peer));
        if stream.is_send {
            let (tag, values) = self.create_message(lane, peer.unwrap(), next_index);
            let id = self.recorder.record_post("send", lane.name, world_peer, Some(tag), &values);
            return (id, lane.communicator.start_send(peer.unwrap(), tag, values));
        }
        let tag = (lane.name == "fields").then_some(next_index % 2);
        let is_long = lane.name == "mixed" && next_index % 50 == 12;
        let buffer = stream.free_buffers.pop().filter(|_| !is_long);
        let buffer = buffer.unwrap_or_else(|| vec![0.0; if is_long { MAX_LENGTH } else { 1 << 16 }]);
        let id = self.recorder.record_post("receive", lane.name, world_peer, tag, &[]);
        let (source, tag) = (peer.map_or(Source::Any, Source::Rank), tag.map_or(Tag::Any, Tag::Value));
        (id, lane.communicator.start_receive(source, tag, buffer))
    }

    fn run_non_blocking_lanes(&self, lanes: &[Lane]) {
        let mut streams = Vec::new();
        for lane in lanes {
            let peers = (0..lane.communicator.get_size()).map(Some);
            streams.extend(peers.clone().map(|peer| self.create_stream(lane, true, peer, 0)));
            let sources = if matches!(lane.name, "wildcard" | "site") { vec![None] } else { peers.collect() };
            streams.extend(sources.into_iter().map(|peer| self.create_stream(lane, false, peer, 0)));
        }
        let mut requests = RequestSet::new();
        while !requests.is_empty() || streams.iter().any(|stream| stream.next_index < stream.end_index) {
            let mut replacements = Vec::new();
            for (stream_index, stream) in streams.iter_mut().enumerate() {
                // A failed wildcard is replaced by one stream for each source, so that the other pairs continue.
                if stream.peer.is_none() && stream.has_failed {
                    stream.end_index = 0;
                    if stream.pending_count == 0 {
                        let counts = (0..).zip(std::mem::take(&mut stream.received_counts));
                        replacements.extend(
                            counts.map(|(source, count)| self.create_stream(stream.lane, false, Some(source), count)),
                        );
                    }
                }
                let is_paced = stream.is_send || stream.has_failed;
                while stream.next_index < stream.end_index
                    && stream.pending_count < WINDOW
                    && (!is_paced || self.get_due_time(stream.next_index) <= Instant::now())
                {
                    let (id, request) = self.post_operation(stream);
                    requests.insert((stream_index, id), request.unwrap());
                    stream.next_index += 1;
                    stream.pending_count += 1;
                }
            }
            streams.extend(replacements);
            if requests.is_empty() {
                thread::sleep(Duration::from_millis(10));
            }
            let first = requests.wait_any_until(Instant::now() + Duration::from_millis(10));
            for ((stream_index, id), completion) in first.into_iter().chain(std::iter::from_fn(|| requests.test_any()))
            {
                let (stream, mut buffer) = (&mut streams[stream_index], completion.buffer);
                stream.pending_count -= 1;
                stream.has_failed |= completion.result.is_err();
                let result = completion.result.map(|status| {
                    if stream.is_send {
                        std::hint::black_box(&mut buffer).fill(1.0);
                        return Default::default();
                    }
                    stream.received_counts[status.source as usize] += 1;
                    let description = stream.lane.describe_message(status, &buffer);
                    stream.free_buffers.push(buffer);
                    description
                });
                self.recorder.record_result(id, result);
            }
        }
    }

    fn send_blocking_messages(&self, lane: &Lane, destination: u32) {
        for index in 0..lane.message_count {
            sleep_until(self.get_due_time(index));
            let (tag, mut values) = self.create_message(lane, destination, index);
            let id = self.recorder.record_post("send", lane.name, Some(destination), Some(tag), &values);
            let result = lane.communicator.send_message(destination, tag, &values);
            std::hint::black_box(&mut values).fill(1.0);
            self.recorder.record_result(id, result.map(|()| Default::default()));
        }
    }

    fn receive_probed_messages(&self, lane: &Lane, source: u32) {
        for index in 0..lane.message_count {
            sleep_until(self.get_due_time(index) + RECEIVE_LAG);
            let id = self.recorder.record_post("receive", lane.name, Some(source), None, &[]);
            let result = lane.communicator.probe_message(source, Tag::Any).and_then(|probed| {
                let mut buffer = vec![0.0; probed.byte_count as usize / 8];
                assert_eq!(lane.communicator.receive_message(source, probed.tag, &mut buffer)?, probed);
                Ok(lane.describe_message(probed, &buffer))
            });
            self.recorder.record_result(id, result);
        }
    }

    fn run_reductions(&self, lane: &Lane) {
        let mut random = ChaCha8Rng::seed_from_u64(self.seed << 8 | u64::from(self.rank));
        for index in (0..lane.message_count).step_by(5) {
            sleep_until(self.get_due_time(index));
            let values = Vec::from_iter((0..if index % 20 == 10 { 70_000 } else { 3 }).map(|_| random.random::<u64>()));
            let convert = |values: &[u64]| Vec::from_iter(values.iter().copied().map(f64::from_bits));
            let id = self.recorder.record_post("sum", lane.name, None, None, &convert(&values));
            let sum = lane.communicator.all_reduce_values(&values, |left: u64, right: u64| left.wrapping_add(right));
            let result = sum.map(|sum| (0, 0, sum.len() as u64 * 8, compute_digest(true, &convert(&sum))));
            self.recorder.record_result(id, result);
        }
    }
}

const FIXED_HASHER: std::hash::BuildHasherDefault<std::hash::DefaultHasher> = std::hash::BuildHasherDefault::new();

fn sleep_until(time: Instant) {
    thread::sleep(time.saturating_duration_since(Instant::now()));
}

pub fn run_rank(seed: u64, message_count: u32, is_bulk: bool) {
    let join_start = read_clock();
    File::create("joining").unwrap();
    let session = Session::join_job().unwrap();
    let join_end = read_clock();
    let world = session.get_world();
    let site = world.split_communicator(Some(session.get_site_index() as u32), 0).unwrap().unwrap();
    let lanes =
        ["fields", "mixed", "wildcard", "site", "late", "world_sum", "site_sum", "site_checkpoint"].map(|name| {
            let parent = if name.starts_with("site") { &site } else { &world };
            let message_count = if name == "site_checkpoint" { 3 } else { message_count };
            Lane { name, message_count, communicator: parent.duplicate_communicator().unwrap() }
        });
    world.enter_barrier().unwrap();
    let file = File::options().create_new(true).append(true).open(format!("{}.record", world.get_rank())).unwrap();
    let recorder = Recorder { file, next_id: AtomicU64::new(0) };
    recorder.write_line(format_args!("join {join_start} {join_end}"));
    let site_ranks = site.get_world_ranks().to_vec();
    let client = &Client { recorder, seed, is_bulk, rank: world.get_rank(), site_ranks, start: Instant::now() };
    let [non_blocking_lanes @ .., late, world_sum, site_sum, site_checkpoint] = &lanes;

    let scheduler_statistics = File::open("/proc/thread-self/schedstat").unwrap();
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                let statistics = session.get_statistics();
                let (send_bytes, receive_bytes) = (statistics.buffered_send_bytes, statistics.buffered_receive_bytes);
                let mut text = [0; 64];
                scheduler_statistics.read_at(&mut text, 0).unwrap();
                let run_delay = str::from_utf8(&text).unwrap().split(' ').nth(1).unwrap();
                client.recorder.write_line(format_args!("tick {run_delay} {send_bytes} {receive_bytes}"));
                thread::sleep(TICK_INTERVAL);
            }
        });
        thread::scope(|scope| {
            for peer in 0..world.get_size() {
                scope.spawn(move || client.send_blocking_messages(late, peer));
                scope.spawn(move || client.receive_probed_messages(late, peer));
            }
            scope.spawn(|| client.run_reductions(world_sum));
            scope.spawn(|| client.run_reductions(site_sum));
            client.run_non_blocking_lanes(non_blocking_lanes);
        });
        client.run_non_blocking_lanes(std::slice::from_ref(site_checkpoint));
        is_finished.store(true, Ordering::Relaxed);
    });
    let id = client.recorder.record_post("finalize", "world", None, None, &[]);
    client.recorder.record_result(id, session.finalize_job().map(|()| Default::default()));
}
