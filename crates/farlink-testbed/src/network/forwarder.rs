//! Moves packets between TUN devices through the link model.
//!
//! One thread reads each device and schedules its packets. Several threads for each link direction deliver them,
//! because a write to a TUN device runs the receiver's TCP stack. A flow always uses the same one, so it stays in
//! order.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use std::{io, mem, thread};

use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tun_rs::SyncDevice;

use super::packet::{Flow, MAX_FRAME_SIZE, Packet};
use super::topology::Topology;
use crate::priority::request_link_priority;

const WRITERS_PER_DIRECTION: usize = 4;
/// Smaller frames are copied to an allocation of their size. Larger ones keep the buffer that they were read into.
const COPY_THRESHOLD: usize = 16 * 1024;

struct ScheduledFrame {
    buffer: Vec<u8>,
    length: usize,
    segment_count: usize,
    destination: usize,
    delivery: Instant,
}

struct Shared {
    topology: Arc<Topology>,
    devices: Vec<RwLock<Option<Arc<SyncDevice>>>>,
    /// Buffers of `MAX_FRAME_SIZE` bytes. Reuse avoids a page fault for every 4 KiB forwarded.
    free_buffers: Mutex<Vec<Vec<u8>>>,
}

/// Its threads end once it is dropped and every attached device is deleted.
#[derive(Clone)]
pub struct Forwarder {
    shared: Arc<Shared>,
    /// The writers' queues for each direction index.
    queues: Vec<Vec<mpsc::Sender<ScheduledFrame>>>,
}

impl Forwarder {
    pub fn start(topology: Arc<Topology>) -> io::Result<Self> {
        let devices = topology.hosts.iter().map(|_| RwLock::new(None)).collect();
        let shared = Arc::new(Shared { topology, devices, free_buffers: Mutex::default() });
        let mut queues = Vec::new();
        for direction_index in 0..shared.topology.get_directions().len() {
            let start_writer = |_| {
                let (sender, receiver) = mpsc::channel();
                let shared = shared.clone();
                let deliver = move || deliver_frames(&shared, direction_index, &receiver);
                thread::Builder::new().name("link-writer".into()).spawn(deliver).map(|_| sender)
            };
            queues.push((0..WRITERS_PER_DIRECTION).map(start_writer).collect::<io::Result<_>>()?);
        }
        Ok(Self { shared, queues })
    }

    /// Forwards the packets of `device` until its interface is deleted.
    pub fn attach_device(&self, host_index: usize, device: SyncDevice) -> io::Result<()> {
        let device = Arc::new(device);
        *self.shared.devices[host_index].write() = Some(device.clone());
        let reader = Reader { forwarder: self.clone(), source: host_index, flow_epochs: FxHashMap::default() };
        thread::Builder::new().name("link-reader".into()).spawn(move || reader.read_frames(&device)).map(drop)
    }
}

struct Reader {
    forwarder: Forwarder,
    source: usize,
    /// The firewall epoch in which each flow started, for flows that started after the first epoch.
    flow_epochs: FxHashMap<Flow, u64>,
}

impl Reader {
    fn read_frames(mut self, device: &SyncDevice) {
        request_link_priority();
        let mut buffer = vec![0; MAX_FRAME_SIZE];
        loop {
            match device.recv(&mut buffer) {
                Ok(length) => _ = self.schedule_frame(&mut buffer, length),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(_) => return,
            }
        }
    }

    /// Returns `None` if the frame is dropped before it reaches the link.
    fn schedule_frame(&mut self, buffer: &mut Vec<u8>, length: usize) -> Option<()> {
        let Forwarder { shared, queues } = &self.forwarder;
        let topology = &shared.topology;
        let packet = Packet::parse(&buffer[..length]).filter(|_| topology.is_connected(self.source))?;
        let destination = topology.find_host_index(packet.get_destination())?;
        let direction_index =
            topology.get_direction_index(topology.hosts[self.source].site, topology.hosts[destination].site);
        let direction = &topology.get_directions()[direction_index];

        let flow = packet.get_flow();
        let firewall_epoch = direction.firewall_epoch.load(Ordering::Relaxed);
        if firewall_epoch > 0 && packet.is_flow_start() {
            self.flow_epochs.insert(flow, firewall_epoch);
        } else if firewall_epoch > 0 && self.flow_epochs.get(&flow) != Some(&firewall_epoch) {
            return None;
        }

        // Each run of consecutive surviving segments is delivered as one frame, as receive offload would merge it.
        // The lock also covers the sends, so that every queue stays sorted by delivery time.
        let queue = &queues[direction_index][(FxBuildHasher.hash_one(flow) >> 32) as usize % WRITERS_PER_DIRECTION];
        let mut bottleneck = direction.bottleneck.lock();
        let now = Instant::now();
        let segment_count = packet.get_segment_count();
        let mut run: Option<(Range<usize>, Instant)> = None;
        let send_frame = |buffer, length, segment_count, delivery| {
            let _ = queue.send(ScheduledFrame { buffer, length, segment_count, destination, delivery });
        };
        let send_run = |(segments, delivery): (Range<usize>, Instant)| {
            let frame = packet.extract_segments(segments.clone());
            let length = frame.len();
            send_frame(frame, length, segments.len(), delivery);
        };
        for index in 0..segment_count {
            match bottleneck.offer_packet(now, packet.get_segment_size(index)) {
                Some(delivery) => run = Some((run.map_or(index, |(segments, _)| segments.start)..index + 1, delivery)),
                None => run.take().into_iter().for_each(send_run),
            }
        }
        let (segments, delivery) = run?;
        if segments.len() < segment_count {
            send_run((segments, delivery));
        } else if length < COPY_THRESHOLD {
            send_frame(buffer[..length].to_vec(), length, segment_count, delivery);
        } else {
            let replacement = shared.free_buffers.lock().pop().unwrap_or_else(|| vec![0; MAX_FRAME_SIZE]);
            send_frame(mem::replace(buffer, replacement), length, segment_count, delivery);
        }
        Some(())
    }
}

fn deliver_frames(shared: &Shared, direction_index: usize, queue: &mpsc::Receiver<ScheduledFrame>) {
    request_link_priority();
    let direction = &shared.topology.get_directions()[direction_index];
    for frame in queue {
        direction.wait_for_delivery(frame.delivery, frame.segment_count);
        if shared.topology.is_connected(frame.destination)
            && let Some(device) = &*shared.devices[frame.destination].read()
        {
            // The write fails only if the host has just lost power, and then the packet is lost.
            let _ = device.send(&frame.buffer[..frame.length]);
        }
        if frame.buffer.len() == MAX_FRAME_SIZE {
            shared.free_buffers.lock().push(frame.buffer);
        }
    }
}
