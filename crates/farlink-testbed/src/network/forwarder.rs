//! Moves packets between TUN devices through the link model.
//!
//! One thread reads each device and schedules its packets. Several writer threads for each link direction deliver
//! them, because a write to a TUN device runs the receiver's TCP stack. A flow always uses the same writer, so it stays
//! in order.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxBuildHasher, FxHashMap};
use tun_rs::SyncDevice;

use super::moderation::ReadModeration;
use super::packet::{MAX_FRAME_SIZE, Packet, TCP_OPTION_NOP};
use super::topology::Topology;
use crate::priority::request_link_priority;

const MAX_WRITER_COUNT: usize = 8;
/// A direction has one writer for each multiple of this rate, in bits per second. Each more costs its own wake-ups.
const RATE_PER_WRITER: u64 = 2_500_000_000;
/// The interval at which a busy device is read.
const READ_INTERVAL: Duration = Duration::from_micros(200);
/// Smaller frames are copied to an allocation of their size. Larger ones keep the buffer that they were read into.
const COPY_THRESHOLD: usize = 16 * 1024;

/// Where a frame is on its way between two hosts.
#[derive(Clone, Copy)]
struct Position {
    source: usize,
    destination: usize,
    /// The index into [`Topology::get_path`] of the first link direction that the frame has not entered.
    next_hop: usize,
}

struct ScheduledFrame {
    buffer: Vec<u8>,
    length: usize,
    segment_count: usize,
    position: Position,
    delivery: Instant,
}

/// Its threads end once it is dropped and every attached device is deleted.
pub struct Forwarder {
    topology: Arc<Topology>,
    devices: Vec<RwLock<Option<Arc<SyncDevice>>>>,
    /// The queues of each link direction's writers, which start on first use.
    queues: Vec<OnceLock<Vec<mpsc::Sender<ScheduledFrame>>>>,
    /// The rate of the link before any fault.
    initial_rate: u64,
    /// Buffers of `MAX_FRAME_SIZE` bytes. Reuse avoids a page fault for every 4 KiB forwarded.
    free_buffers: Mutex<Vec<Vec<u8>>>,
}

impl Forwarder {
    pub fn new(topology: Arc<Topology>) -> Arc<Self> {
        let devices = topology.hosts.iter().map(|_| RwLock::default()).collect();
        let queues = topology.directions.iter().map(|_| Default::default()).collect();
        let initial_rate = topology.directions[0].bottleneck.lock().settings.rate;
        Arc::new(Self { topology, devices, queues, initial_rate, free_buffers: Mutex::default() })
    }

    /// Forwards the packets of `device` until its interface is deleted.
    pub fn attach_device(self: &Arc<Self>, host_index: usize, device: SyncDevice) -> io::Result<()> {
        device.set_nonblocking(true)?;
        let (forwarder, device) = (self.clone(), Arc::new(device));
        *self.devices[host_index].write() = Some(device.clone());
        thread::Builder::new().name("link-reader".into()).spawn(move || forwarder.read_frames(host_index, &device))?;
        Ok(())
    }

    fn read_frames(self: &Arc<Self>, source: usize, device: &SyncDevice) {
        request_link_priority();
        let mut buffer = vec![0; MAX_FRAME_SIZE];
        // The firewall epoch in which each flow started, for flows that started after the first epoch.
        let mut flow_epochs = FxHashMap::default();
        let mut moderation = ReadModeration::new(READ_INTERVAL);
        loop {
            let length = match device.recv(&mut buffer) {
                Ok(length) => length,
                Err(error) if matches!(error.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {
                    moderation.wait_for_packets(device, None);
                    continue;
                }
                Err(_) => return,
            };
            moderation.has_read_packet = true;
            let Some(packet) = Packet::parse(&buffer[..length]) else { continue };
            let Some(destination) = self.topology.find_host_index(packet.get_destination()) else { continue };
            let epoch = self.topology.get_firewall_epoch(source, destination);
            if epoch > 0 && packet.is_flow_start() {
                flow_epochs.insert(packet.get_flow(), epoch);
            }
            if self.topology.is_running(source) && (epoch == 0 || flow_epochs.get(&packet.get_flow()) == Some(&epoch)) {
                self.advance_frame(&mut buffer, length, Position { source, destination, next_hop: 0 });
            }
        }
    }

    /// Offers the frame to the next link direction of its path, or writes it to its destination.
    fn advance_frame(self: &Arc<Self>, buffer: &mut Vec<u8>, length: usize, position: Position) {
        let Position { source, destination, next_hop } = position;
        let path = self.topology.get_path(source, destination);
        if let Some(hop) = (next_hop..path.len()).find(|&hop| path[hop].1) {
            self.schedule_frame(buffer, length, path[hop].0, Position { next_hop: hop + 1, ..position });
        } else if self.topology.is_running(destination)
            && let Some(device) = &*self.devices[destination].read()
        {
            self.topology.hosts[destination].received_bytes.fetch_add(length as u64, Ordering::Relaxed);
            // The write fails only if the host has just lost power, and then the packet is lost.
            let _ = device.send(&buffer[..length]);
        }
    }

    /// Queues each run of consecutive surviving segments as one frame, as receive offload would merge it. May replace
    /// `buffer` with another of `MAX_FRAME_SIZE` bytes.
    fn schedule_frame(
        self: &Arc<Self>,
        buffer: &mut Vec<u8>,
        length: usize,
        direction_index: usize,
        position: Position,
    ) {
        if let Some(range) = parse_packet(&buffer[..length]).find_window_scale_option()
            && self.topology.directions[direction_index].bottleneck.lock().settings.removes_window_scaling
        {
            buffer[range].fill(TCP_OPTION_NOP);
        }
        let packet = parse_packet(&buffer[..length]);
        let queues = self.queues[direction_index].get_or_init(|| self.start_writers(direction_index));
        let queue = &queues[(FxBuildHasher.hash_one(packet.get_flow()) >> 32) as usize % queues.len()];
        let send_frame = |buffer, length, segment_count, delivery| {
            let _ = queue.send(ScheduledFrame { buffer, length, segment_count, position, delivery });
        };
        let send_run = |(segments, delivery): (Range<usize>, Instant)| {
            let frame = packet.extract_segments(segments.clone());
            let length = frame.len();
            send_frame(frame, length, segments.len(), delivery);
        };

        // The lock also covers the sends, so that every queue stays sorted by delivery time.
        let mut bottleneck = self.topology.directions[direction_index].bottleneck.lock();
        let now = Instant::now();
        let segment_count = packet.get_segment_count();
        let mut run: Option<(Range<usize>, Instant)> = None;
        for index in 0..segment_count {
            match bottleneck.offer_segment(now, &packet, index) {
                Some(delivery) => run = Some((run.map_or(index, |(segments, _)| segments.start)..index + 1, delivery)),
                None => run.take().into_iter().for_each(send_run),
            }
        }
        let Some((segments, delivery)) = run else { return };
        if segments.len() < segment_count {
            send_run((segments, delivery));
        } else if length < COPY_THRESHOLD {
            send_frame(buffer[..length].to_vec(), length, segment_count, delivery);
        } else {
            let replacement = self.free_buffers.lock().pop().unwrap_or_else(|| vec![0; MAX_FRAME_SIZE]);
            send_frame(mem::replace(buffer, replacement), length, segment_count, delivery);
        }
    }

    fn start_writers(self: &Arc<Self>, direction_index: usize) -> Vec<mpsc::Sender<ScheduledFrame>> {
        let rate = self.topology.directions[direction_index].bottleneck.lock().settings.rate.max(self.initial_rate);
        let writer_count = (rate.div_ceil(RATE_PER_WRITER) as usize).min(MAX_WRITER_COUNT);
        (0..writer_count).map(|_| self.start_writer(direction_index)).collect()
    }

    fn start_writer(self: &Arc<Self>, direction_index: usize) -> mpsc::Sender<ScheduledFrame> {
        let (sender, receiver) = mpsc::channel();
        let forwarder = Arc::downgrade(self);
        let deliver = move || deliver_frames(&forwarder, direction_index, receiver);
        thread::Builder::new().name("link-writer".into()).spawn(deliver).expect("failed to start a link writer thread");
        sender
    }
}

fn parse_packet(frame: &[u8]) -> Packet<'_> {
    Packet::parse(frame).expect("the reader forwards only valid packets")
}

fn deliver_frames(forwarder: &Weak<Forwarder>, direction_index: usize, queue: mpsc::Receiver<ScheduledFrame>) {
    request_link_priority();
    for mut frame in queue {
        let Some(forwarder) = forwarder.upgrade() else { return };
        forwarder.topology.directions[direction_index].wait_for_delivery(frame.delivery, frame.segment_count);
        forwarder.advance_frame(&mut frame.buffer, frame.length, frame.position);
        if frame.buffer.len() == MAX_FRAME_SIZE {
            forwarder.free_buffers.lock().push(frame.buffer);
        }
    }
}
