//! Two sites of engines that exchange frames in memory, in virtual time, through a function that may alter them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use farlink_codec::compression::Encoder;
use farlink_codec::{ByteOrder, Layout};
use farlink_config::{Job, Link};
use farlink_proto::{
    Action, CloseReason, ConnectionId, Engine, Frame, Lane, Network, OperationId, RankEngine, RankOptions, RelayEngine,
    SendMode, SendRequest, Task, Time,
};

pub const RANK_COUNT: usize = 4;
const TIME_STEP: Duration = Duration::from_millis(2);
/// An engine that produces more actions or frames than this at one instant is in an endless loop.
const MAX_OUTPUT_COUNT: usize = 100_000;

/// The index of an engine, with the ranks before the relays, and one of its connections.
type Endpoint = (usize, ConnectionId);

/// Takes the indexes of a frame's source and destination, and the frame.
pub type FrameFilter = fn(usize, usize, &Frame) -> bool;

pub struct Cluster {
    pub job: Arc<Job>,
    pub now: Time,
    pub ranks: Vec<RankEngine>,
    pub relays: Vec<RelayEngine>,
    /// Absent while the ranks' encoder threads do not run.
    pub encoder: Option<Encoder>,
    /// If present, it collects the tasks of the ranks, each with its rank. Otherwise the engines run them.
    pub tasks: Option<Vec<(usize, Task)>>,
    /// The indexes of the engines that do not run. Their input waits.
    pub paused: BTreeSet<usize>,
    /// Selects the frames that the network drops. As with TCP, nothing behind such a frame arrives either.
    pub is_dropped: FrameFilter,
    /// Limits each connection toward a rank, in bytes per second.
    pub delivery_rate: Option<f64>,
    /// When each of those may send again.
    send_times: BTreeMap<Endpoint, Time>,
    /// Limits what each relay sends to the other site, in bytes per second. The queue has no limit.
    pub gateway_rate: Option<f64>,
    /// Those queues by engine index, with each frame's departure time. `None` is the close of the connection.
    gateway_queues: BTreeMap<usize, VecDeque<(Time, Endpoint, Option<Frame>)>>,
    /// The destinations of the dropped frames.
    stalled: BTreeSet<Endpoint>,
    /// The dialing end of each bulk stream between relays, with the indexes of both engines.
    streams: Vec<(Endpoint, [usize; 2])>,
    /// The index of the engine whose streams do not connect.
    blocked_engine: Option<usize>,
    peers: BTreeMap<Endpoint, Endpoint>,
    writable: BTreeSet<Endpoint>,
    /// Frames by destination. `None` is the close of the connection.
    in_flight: VecDeque<(Endpoint, Option<Frame>)>,
}

impl Cluster {
    /// The second site is big-endian, so its frames are converted.
    pub fn new() -> Self {
        Self::from_job(Job::new("fuzz", "unused"), "50 Mbps")
    }

    /// Adds the sites, and a link of `max_rate`, to `job`.
    pub fn from_job(job: Job, max_rate: &str) -> Self {
        Self::from_sites(job, max_rate, [(2, 2), (2, 1)])
    }

    /// The same with the rank count and the relay count of each site.
    pub fn from_sites(mut job: Job, max_rate: &str, sites: [(u32, usize); 2]) -> Self {
        for (site, (rank_count, relay_count)) in ["ocean", "atmosphere"].into_iter().zip(sites) {
            job.add_site(site, rank_count);
            for index in 0..relay_count {
                let [lan_address, wan_address] = ["192.0.2.1:1", "192.0.2.1:2"].map(|text| text.parse().unwrap());
                job.add_relay(format!("{site}-{index}"), lan_address, wan_address);
            }
        }
        job.links.push(Link { sites: [0, 1], max_rate: max_rate.parse().ok() });
        let (job, now) = (Arc::new(job), Time(1 << 40));
        let create_rank = |rank: u32| {
            let byte_order = if job.find_site_of_rank(rank) == 0 { ByteOrder::Little } else { ByteOrder::Big };
            let options = RankOptions {
                rank,
                incarnation: rank.into(),
                submission: 0,
                supervisor: Some(rank.into()),
                byte_order,
                contact: vec![],
                launch: Default::default(),
            };
            RankEngine::new(now, job.clone(), options)
        };
        Self {
            now,
            ranks: (0..job.get_world_size()).map(create_rank).collect(),
            relays: (0..job.relays.len())
                .map(|relay| RelayEngine::new(now, job.clone(), relay, relay as u64))
                .collect(),
            job,
            encoder: Some(Encoder::default()),
            tasks: None,
            paused: BTreeSet::new(),
            is_dropped: |_, _, _| false,
            delivery_rate: None,
            send_times: BTreeMap::new(),
            gateway_rate: None,
            gateway_queues: BTreeMap::new(),
            stalled: BTreeSet::new(),
            streams: Vec::new(),
            blocked_engine: None,
            peers: BTreeMap::new(),
            writable: BTreeSet::new(),
            in_flight: VecDeque::new(),
        }
    }

    /// Returns a cluster at 1 Gbps, without compression, whose ranks have joined and have these budgets.
    pub fn join_with_budgets(budget: u64) -> Self {
        let mut job = Job::new("budgets", "unused");
        (job.send_buffer, job.receive_buffer, job.compression) = (Some(budget), budget, false);
        let mut cluster = Self::from_job(job, "1 Gbps");
        cluster.run_for(Duration::from_secs(1));
        cluster.ranks.iter_mut().for_each(|rank| while rank.poll_event().is_some() {});
        cluster
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.div_duration_f64(TIME_STEP) as u32).for_each(|_| self.run_step(|_| {}));
    }

    /// Posts a send of `payload` from rank 0 to rank 2.
    pub fn post_send(&mut self, (context, tag): (u64, u32), mode: SendMode, payload: Vec<u8>) -> OperationId {
        let (layout, buffer) = (Layout::BYTES, Box::new(payload));
        self.ranks[0].post_send(self.now, SendRequest { destination: 2, context, tag, layout, mode, buffer })
    }

    /// Delivers the frames of the previous step through `alter_frame`, runs the timers, and collects new frames.
    pub fn run_step(&mut self, mut alter_frame: impl FnMut(&mut Frame)) {
        self.now = self.now + TIME_STEP;
        let now = self.now;
        for queue in self.gateway_queues.values_mut() {
            let due_count = queue.partition_point(|(time, ..)| *time <= now);
            self.in_flight.extend(queue.drain(..due_count).map(|(_, destination, frame)| (destination, frame)));
        }
        let frames = std::mem::take(&mut self.in_flight).into_iter();
        let (waiting, due): (VecDeque<_>, _) = frames.partition(|((index, _), _)| self.paused.contains(index));
        self.in_flight = waiting;
        for ((index, connection), frame) in due {
            let engine = self.get_engine(index);
            match frame {
                Some(mut frame) => {
                    let byte_count = frame.get_length();
                    alter_frame(&mut frame);
                    engine.handle_input(now, connection, byte_count, vec![frame]);
                }
                None => engine.handle_closed(now, connection, CloseReason::Transport("closed".to_owned())),
            }
        }
        for index in 0..self.ranks.len() + self.relays.len() {
            if self.paused.contains(&index) {
                continue;
            }
            let engine = self.get_engine(index);
            if engine.poll_timeout().is_some_and(|deadline| deadline <= now) {
                engine.handle_timeout(now);
            }
            self.execute_actions(index);
        }
        self.writable.extend(self.send_times.extract_if(.., |_, time| *time <= now).map(|(endpoint, _)| endpoint));
        while let Some(endpoint @ (index, connection)) = self.writable.pop_first() {
            let Some(&peer) = self.peers.get(&endpoint) else { continue };
            while !self.send_times.contains_key(&endpoint)
                && let Some(mut frame) = self.get_engine(index).poll_frame(now, connection)
            {
                if let Some(rate) = self.delivery_rate.filter(|_| peer.0 < self.ranks.len()) {
                    self.send_times.insert(endpoint, now + Duration::from_secs_f64(frame.get_length() as f64 / rate));
                }
                frame.convert_payload();
                if (self.is_dropped)(index, peer.0, &frame) {
                    self.stalled.insert(peer);
                }
                self.transmit_frame(index, peer, Some(frame));
                assert!(self.in_flight.len() < MAX_OUTPUT_COUNT, "engine {index} produces frames without end");
            }
            while let (Some(encoder), Some(rank)) = (&mut self.encoder, self.ranks.get_mut(index))
                && let Some(mut job) = rank.take_encoding_job()
            {
                job.read_chunk();
                rank.select_reference(&mut job);
                job.encode_chunk(encoder);
                rank.finish_encoding_job(now, job);
            }
            self.execute_actions(index);
        }
    }

    /// Stops the engine with `index` for good, and closes its connections.
    pub fn kill_engine(&mut self, index: usize) {
        self.paused.insert(index);
        let endpoints = Vec::from_iter(self.peers.keys().copied().filter(|endpoint| endpoint.0 == index));
        endpoints.into_iter().for_each(|endpoint| self.close_connection(endpoint));
    }

    /// Replaces `relay` with a new process, whose connection ids start again.
    pub fn restart_relay(&mut self, relay: usize) {
        let index = self.ranks.len() + relay;
        self.kill_engine(index);
        self.stalled.retain(|endpoint| endpoint.0 != index);
        self.in_flight.retain(|(endpoint, _)| endpoint.0 != index);
        self.relays[relay] = RelayEngine::new(self.now, self.job.clone(), relay, self.now.0 + relay as u64);
        self.paused.remove(&index);
    }

    /// Resets the bulk streams between `relay` and its peers, and ignores new ones. Control connections and probes pass.
    pub fn block_streams(&mut self, relay: usize) {
        let index = *self.blocked_engine.insert(self.ranks.len() + relay);
        for (endpoint, _) in Vec::from_iter(self.streams.extract_if(.., |(_, engines)| engines.contains(&index))) {
            if self.peers.contains_key(&endpoint) {
                self.close_connection(endpoint);
                self.transmit_frame(endpoint.0, endpoint, None);
            }
        }
    }

    fn transmit_frame(&mut self, source: usize, destination: Endpoint, frame: Option<Frame>) {
        if self.stalled.contains(&destination) {
            return;
        }
        let first_site_relays = self.ranks.len()..self.ranks.len() + self.job.sites[0].relays.len();
        let is_wide_area = first_site_relays.contains(&source.min(destination.0))
            && source.max(destination.0) >= first_site_relays.end;
        if let Some(rate) = self.gateway_rate.filter(|_| is_wide_area) {
            let queue = self.gateway_queues.entry(source).or_default();
            let start_time = queue.back().map_or(self.now, |(time, ..)| *time);
            let duration = Duration::from_secs_f64(frame.as_ref().map_or(0, Frame::get_length) as f64 / rate);
            queue.push_back((start_time + duration, destination, frame));
        } else {
            self.in_flight.push_back((destination, frame));
        }
    }

    fn close_connection(&mut self, endpoint: Endpoint) {
        if let Some(peer) = self.peers.remove(&endpoint) {
            self.peers.remove(&peer);
            self.transmit_frame(endpoint.0, peer, None);
        }
    }

    fn get_engine(&mut self, index: usize) -> &mut dyn Engine {
        match index.checked_sub(self.ranks.len()) {
            Some(relay) => &mut self.relays[relay],
            None => &mut self.ranks[index],
        }
    }

    fn connect_endpoints(&mut self, dialer: Endpoint, accepted: Endpoint) {
        let now = self.now;
        self.get_engine(dialer.0).handle_connected(now, dialer.1, None);
        self.peers.extend([(dialer, accepted), (accepted, dialer)]);
        self.writable.extend([dialer, accepted]);
    }

    fn execute_actions(&mut self, index: usize) {
        let now = self.now;
        if let (Some(tasks), Some(rank)) = (&mut self.tasks, self.ranks.get_mut(index)) {
            tasks.extend(std::iter::from_fn(|| Some((index, rank.poll_task()?))));
        }
        for _ in 0..MAX_OUTPUT_COUNT {
            match self.get_engine(index).poll_action() {
                Some(Action::Connect { connection, relay, network, lane, .. }) => {
                    if (network, lane) == (Network::Wan, Lane::Bulk) {
                        let engines = [index, self.ranks.len() + relay];
                        if self.blocked_engine.is_some_and(|blocked| engines.contains(&blocked)) {
                            continue;
                        }
                        self.streams.push(((index, connection), engines));
                    }
                    let accepted = self.relays[relay].handle_accepted(now, network, None);
                    self.connect_endpoints((index, connection), (self.ranks.len() + relay, accepted));
                }
                Some(Action::ConnectProbe { connection, relay, .. }) => {
                    let accepted = self.relays[relay].handle_probe_accepted(now, None).unwrap();
                    self.connect_endpoints((index, connection), (self.ranks.len() + relay, accepted));
                }
                Some(Action::Wake(connection)) => self.writable.extend([(index, connection)]),
                Some(Action::Close(connection)) => self.close_connection((index, connection)),
                Some(_) => {}
                None => return,
            }
        }
        panic!("engine {index} produces actions without end");
    }
}
