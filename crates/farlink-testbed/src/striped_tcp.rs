//! Bare TCP through the link: the practical ceiling for an exchange, and other users' traffic.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use socket2::SockRef;

use crate::{Host, Network};

const BLOCK_SIZE: usize = 128 * 1024;
static BLOCK: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];
/// An exchange starts once its threads exist.
const START_TIME_PER_STREAM: Duration = Duration::from_micros(500);
const CONTROL_INTERVAL: Duration = Duration::from_millis(1);
/// Well below what one stream carries at 45 ms with the default limit on send buffers.
const COMPETING_FLOW_RATE: u64 = 250_000_000;
/// A stream that makes no progress for this long fails the run.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The workload of [`run_striped_tcp`].
#[derive(Clone, Debug)]
pub struct StripedTcpOptions {
    /// Bytes that site 0 sends in one exchange.
    pub bytes: u64,
    /// Bytes that site 1 sends in one exchange, if not `bytes`.
    pub return_bytes: Option<u64>,
    /// The number of bulk connections, each of which carries both directions.
    pub stream_count: usize,
    /// The number of exchanges.
    pub exchange_count: usize,
    /// Idle time between exchanges.
    pub idle_time: Duration,
    /// Limits the payload of all streams together to this many bits per second each way.
    pub pacing_rate: Option<u64>,
}

impl Default for StripedTcpOptions {
    fn default() -> Self {
        Self {
            bytes: 3_000_000_000,
            return_bytes: None,
            stream_count: 32,
            exchange_count: 3,
            idle_time: Duration::ZERO,
            pacing_rate: None,
        }
    }
}

/// What [`run_striped_tcp`] measured.
#[derive(Clone, Debug, Default)]
pub struct StripedTcpResult {
    /// The time from the start of each exchange until both sides had received everything.
    pub exchange_times: Vec<Duration>,
    /// Sorted one-way latencies, from the scheduled send time, of small messages on a separate connection.
    pub control_latencies: Vec<Duration>,
}

/// Exchanges data between sites 0 and 1 over parallel TCP connections, with no relay, framing or encryption.
pub fn run_striped_tcp(network: &Network, options: &StripedTcpOptions) -> io::Result<StripedTcpResult> {
    let mut connections = network.connect_hosts(Host::Site(0), Host::Site(1), options.stream_count + 1)?;
    for stream in connections.iter().flatten() {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(STALL_TIMEOUT))?;
        stream.set_write_timeout(Some(STALL_TIMEOUT))?;
        SockRef::from(stream).set_tcp_notsent_lowat(BLOCK_SIZE as u32)?;
    }
    let control = connections.pop().expect("the connection count is positive");
    if let Some(rate) = options.pacing_rate {
        let stream_rate = rate / options.stream_count as u64;
        connections.iter().flatten().try_for_each(|stream| set_pacing_rate(stream, stream_rate))?;
    }

    let mut result = StripedTcpResult::default();
    for exchange_index in 0..options.exchange_count {
        if exchange_index > 0 {
            thread::sleep(options.idle_time);
        }
        let is_finished = AtomicBool::new(false);
        let start = Instant::now() + START_TIME_PER_STREAM * options.stream_count as u32;
        thread::scope(|scope| {
            let probes = [0, 1].map(|side| start_probe(scope, &control[side], &control[1 - side], start, &is_finished));
            let outcome =
                exchange_bytes(&connections, [options.bytes, options.return_bytes.unwrap_or(options.bytes)], start);
            result.exchange_times.push(start.elapsed());
            is_finished.store(true, Ordering::Relaxed);
            for probe in probes {
                result.control_latencies.extend(join_thread(probe)?);
            }
            outcome
        })?;
    }
    result.control_latencies.sort();
    Ok(result)
}

fn join_thread<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

/// Sends each site's `byte_counts` from `start` on. Each block goes to whichever stream can take it, after a 4-byte length; 0 ends a stream.
fn exchange_bytes(connections: &[[TcpStream; 2]], byte_counts: [u64; 2], start: Instant) -> io::Result<()> {
    let send_blocks = |mut stream: &TcpStream, bytes: u64, claimed_bytes: &AtomicU64| loop {
        let offset = claimed_bytes.fetch_add(BLOCK_SIZE as u64, Ordering::Relaxed);
        let length = bytes.saturating_sub(offset).min(BLOCK_SIZE as u64) as usize;
        SockRef::from(stream)
            .send_with_flags(&(length as u32).to_le_bytes(), if length > 0 { libc::MSG_MORE } else { 0 })?;
        if length == 0 {
            return Ok(0);
        }
        stream.write_all(&BLOCK[..length])?;
    };
    let receive_blocks = |mut stream: &TcpStream| {
        let (mut block, mut length, mut received_bytes) = (vec![0; BLOCK_SIZE], [0; 4], 0);
        loop {
            stream.read_exact(&mut length)?;
            match u32::from_le_bytes(length) as usize {
                0 => return Ok(received_bytes),
                length => stream.read_exact(&mut block[..length]).map(|()| received_bytes += length as u64)?,
            }
        }
    };
    let claimed_bytes = [AtomicU64::new(0), AtomicU64::new(0)];
    let received_bytes = thread::scope(|scope| {
        let mut threads = Vec::new();
        for (site, stream) in connections.iter().flat_map(|ends| ends.iter().enumerate()) {
            let claimed_bytes = &claimed_bytes[site];
            threads.push(scope.spawn(move || {
                thread::sleep(start.saturating_duration_since(Instant::now()));
                send_blocks(stream, byte_counts[site], claimed_bytes)
            }));
            threads.push(scope.spawn(move || receive_blocks(stream)));
        }
        threads.into_iter().map(join_thread).sum::<io::Result<u64>>()
    })?;
    let expected_bytes = byte_counts[0] + byte_counts[1];
    if received_bytes != expected_bytes {
        return Err(io::Error::other(format!("received {received_bytes} bytes, expected {expected_bytes}")));
    }
    Ok(())
}

/// Sends one byte every `CONTROL_INTERVAL` until `is_finished`. The returned thread collects their latencies.
fn start_probe<'scope>(
    scope: &'scope Scope<'scope, '_>,
    mut sender: &'scope TcpStream,
    mut receiver: &'scope TcpStream,
    start: Instant,
    is_finished: &'scope AtomicBool,
) -> ScopedJoinHandle<'scope, io::Result<Vec<Duration>>> {
    scope.spawn(move || {
        for index in 0.. {
            thread::sleep((start + CONTROL_INTERVAL * index).saturating_duration_since(Instant::now()));
            let is_last = is_finished.load(Ordering::Relaxed);
            if sender.write_all(&[u8::from(is_last)]).is_err() || is_last {
                return;
            }
        }
    });
    scope.spawn(move || {
        let (mut latencies, mut is_last) = (Vec::new(), [0]);
        while is_last == [0] {
            receiver.read_exact(&mut is_last)?;
            latencies.push((start + CONTROL_INTERVAL * latencies.len() as u32).elapsed());
        }
        Ok(latencies)
    })
}

#[allow(unsafe_code)]
fn set_pacing_rate(stream: &TcpStream, bits_per_second: u64) -> io::Result<()> {
    use std::os::fd::AsRawFd;
    let bytes_per_second = u32::try_from(bits_per_second / 8).unwrap_or(u32::MAX);
    let value = (&raw const bytes_per_second).cast();
    // SAFETY: the descriptor is open, and `value` points to 4 readable bytes.
    let status = unsafe { libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, value, 4) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Other users' TCP flows in one direction of a link, until dropped.
pub struct CompetingTraffic {
    _stop_sender: mpsc::Sender<()>,
    received_bytes: Arc<AtomicU64>,
}

impl CompetingTraffic {
    /// Starts Reno flows that send `rate` bits per second in total. They connect in the background, as soon as the
    /// link lets them.
    pub fn start(network: Arc<Network>, source: Host, destination: Host, rate: u64) -> Self {
        let (stop_sender, stop_receiver) = mpsc::channel();
        let received_bytes = Arc::new(AtomicU64::new(0));
        let counter = received_bytes.clone();
        thread::spawn(move || {
            if let Err(error) = run_flows(&network, source, destination, rate, &counter, &stop_receiver) {
                tracing::warn!("the competing traffic from {source:?} to {destination:?} did not start: {error}");
            }
        });
        Self { _stop_sender: stop_sender, received_bytes }
    }

    /// Returns the bytes that the flows have delivered since the last call.
    pub fn take_received_bytes(&self) -> u64 {
        self.received_bytes.swap(0, Ordering::Relaxed)
    }
}

fn run_flows(
    network: &Network,
    source: Host,
    destination: Host,
    rate: u64,
    received_bytes: &AtomicU64,
    stop: &mpsc::Receiver<()>,
) -> io::Result<()> {
    let flow_count = rate.div_ceil(COMPETING_FLOW_RATE).clamp(2, 64);
    let connections = network.connect_hosts(source, destination, flow_count as usize)?;
    for [sender, _] in &connections {
        SockRef::from(sender).set_tcp_congestion(b"reno")?;
        // Closing then discards unsent data, so that the flow ends at once.
        SockRef::from(sender).set_linger(Some(Duration::ZERO))?;
        set_pacing_rate(sender, rate / flow_count)?;
    }
    thread::scope(|scope| {
        for [sender, receiver] in &connections {
            scope.spawn(move || while { sender }.write_all(&BLOCK).is_ok() {});
            scope.spawn(move || {
                let mut block = vec![0; BLOCK_SIZE];
                while let Ok(length @ 1..) = { receiver }.read(&mut block) {
                    received_bytes.fetch_add(length as u64, Ordering::Relaxed);
                }
            });
        }
        let _ = stop.recv();
        for stream in connections.iter().flatten() {
            let _ = stream.shutdown(Shutdown::Both);
        }
    });
    Ok(())
}
