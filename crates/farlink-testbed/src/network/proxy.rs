//! The backend that needs no privileges: TCP proxies on loopback addresses.
//!
//! It applies rate, delay, jitter and cuts to byte streams. It terminates TCP, so it hides congestion windows and
//! slow start, and it stalls a stream where the emulator would drop packets. Random loss has no effect.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::Rng;
use socket2::{Domain, SockRef, Socket, Type};

use super::topology::Topology;
use crate::priority::request_link_priority;

const READ_SIZE: usize = 64 * 1024;
/// IPv4 and TCP headers with timestamps.
const HEADER_SIZE: usize = 52;
/// Bounds a stream's bytes in flight to 8 MiB, as a receive window would.
const MAX_READS_IN_FLIGHT: usize = 128;
/// Bytes pass in units of at most this much time on the link, or of one packet.
const UNIT_DURATION: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(5);

struct ProxyState {
    topology: Arc<Topology>,
    /// Counts each host's power losses. Its earlier connections carry nothing more.
    power_epochs: Vec<AtomicU64>,
}

pub struct Proxy {
    shared: Arc<ProxyState>,
    /// A random range of 127.0.0.0/8, so that simultaneous testbeds share no address.
    base_address: u32,
    listeners: Mutex<Vec<TcpListener>>,
}

impl Proxy {
    pub fn new(topology: Arc<Topology>) -> Self {
        let power_epochs = topology.hosts.iter().map(|_| AtomicU64::new(0)).collect();
        let base_address = 127 << 24 | rand::rng().random_range(0x01_0000..0xfe_0000);
        Self { shared: Arc::new(ProxyState { topology, power_epochs }), base_address, listeners: Mutex::default() }
    }

    pub fn get_address(&self, host_index: usize) -> Ipv4Addr {
        Ipv4Addr::from_bits(self.base_address + host_index as u32)
    }

    pub fn power_off(&self, host_index: usize) {
        self.shared.power_epochs[host_index].fetch_add(1, Ordering::Relaxed);
    }

    /// Starts a proxy from host `client` to `server_address` on host `server`, and returns its address.
    pub fn create_route(&self, client: usize, server: usize, server_address: SocketAddr) -> io::Result<SocketAddr> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let address = listener.local_addr()?;
        self.listeners.lock().push(listener.try_clone()?);
        let shared = self.shared.clone();
        thread::spawn(move || {
            while let Ok((client_stream, _)) = listener.accept() {
                let path = Path::new(shared.clone(), client, server);
                thread::spawn(move || forward_connection(path, &client_stream, server_address));
            }
        });
        Ok(address)
    }
}

impl Drop for Proxy {
    /// Shutting a listener down fails its pending `accept`.
    fn drop(&mut self) {
        for listener in self.listeners.get_mut() {
            let _ = SockRef::from(&*listener).shutdown(Shutdown::Both);
        }
    }
}

/// One direction of one connection.
struct Path {
    shared: Arc<ProxyState>,
    source: usize,
    destination: usize,
    initial_epoch: u64,
    /// The stream bytes of a full packet.
    segment_size: usize,
}

impl Path {
    fn new(shared: Arc<ProxyState>, source: usize, destination: usize) -> Self {
        let segment_size = shared.topology.mtu - HEADER_SIZE;
        let path = Self { shared, source, destination, initial_epoch: 0, segment_size };
        Self { initial_epoch: path.get_epoch(), ..path }
    }

    /// The result changes when either host loses power or a firewall loses its table.
    fn get_epoch(&self) -> u64 {
        let get_power_epoch = |host_index: usize| self.shared.power_epochs[host_index].load(Ordering::Relaxed);
        let firewall_epoch = self.shared.topology.get_firewall_epoch(self.source, self.destination);
        get_power_epoch(self.source) + get_power_epoch(self.destination) + firewall_epoch
    }

    /// Returns the most bytes to transmit at once. On a slow link, a whole read would block every stream for seconds.
    fn compute_unit_length(&self) -> usize {
        let topology = &self.shared.topology;
        let path = topology.get_path(self.source, self.destination).into_iter().filter(|(_, is_used)| *is_used);
        let rate = path.map(|(index, _)| topology.directions[index].bottleneck.lock().settings.rate).min();
        let length = rate.map_or(READ_SIZE, |rate| (rate as f64 / 8.0 * UNIT_DURATION.as_secs_f64()) as usize);
        length.max(topology.mtu - HEADER_SIZE)
    }

    /// Waits until the path accepts `length` bytes, and returns their delivery time and packet count. Returns `None`
    /// if the connection can never carry anything again, or if they have to wait and `sender` has reset it. TCP would
    /// not retransmit them then.
    fn transmit_bytes(&self, length: usize, sender: Option<&TcpStream>) -> Option<(Instant, usize)> {
        let (topology, segment_size) = (&self.shared.topology, self.segment_size);
        let packet_count = length.div_ceil(segment_size).max(1);
        let get_packet_size = |index: usize| segment_size.min(length - index * segment_size) + HEADER_SIZE;
        while self.get_epoch() == self.initial_epoch {
            let path = topology.get_path(self.source, self.destination).into_iter().filter(|(_, is_used)| *is_used);
            let mut bottlenecks: Vec<_> = path.map(|(index, _)| topology.directions[index].bottleneck.lock()).collect();
            let now = Instant::now();
            let is_open = bottlenecks.iter().all(|bottleneck| {
                !bottleneck.is_blocked(get_packet_size(0)) && bottleneck.get_backlog(now) <= bottleneck.settings.queue
            });
            if is_open && topology.is_running(self.source) && topology.is_running(self.destination) {
                let transit_times = bottlenecks.iter_mut().map(|bottleneck| {
                    (0..packet_count).fold(now, |_, index| bottleneck.transmit_packet(now, get_packet_size(index)))
                        - now
                });
                return Some((now + transit_times.sum(), packet_count));
            }
            drop(bottlenecks);
            if sender.is_some_and(is_reset) {
                break;
            }
            thread::sleep(RETRY_INTERVAL);
        }
        None
    }

    /// Copies `input` to `output` until either closes. A connection that the link has forgotten discards its input.
    fn forward_stream(&self, mut input: &TcpStream, mut output: &TcpStream) {
        let topology = &self.shared.topology;
        let destination = &topology.hosts[self.destination];
        let direction = topology.get_site_direction(topology.hosts[self.source].site, destination.site);
        let (sender, receiver) = mpsc::sync_channel::<(Vec<u8>, Instant, usize)>(MAX_READS_IN_FLIGHT);
        thread::scope(|scope| {
            scope.spawn(move || {
                request_link_priority();
                for (bytes, delivery, packet_count) in receiver {
                    direction.wait_for_delivery(delivery, packet_count);
                    destination.received_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                    if bytes.is_empty() || output.write_all(&bytes).is_err() {
                        let _ = output.shutdown(Shutdown::Write);
                        return;
                    }
                }
            });
            let (mut buffer, mut has_lost_bytes) = (vec![0; READ_SIZE], false);
            'input: while let Ok(length @ 1..) = input.read(&mut buffer) {
                for unit in buffer[..length].chunks(self.compute_unit_length()) {
                    let transmission = if has_lost_bytes { None } else { self.transmit_bytes(unit.len(), Some(input)) };
                    match transmission.map(|(delivery, count)| sender.send((unit.to_vec(), delivery, count))) {
                        Some(Ok(())) => {}
                        Some(Err(_)) => break 'input,
                        None => has_lost_bytes = true,
                    }
                }
            }
            // The end of the input passes as one empty unit.
            if let Some((delivery, packet_count)) = self.transmit_bytes(0, None) {
                let _ = sender.send((Vec::new(), delivery, packet_count));
            }
            drop(sender);
        });
    }
}

/// Returns whether the peer has reset `stream`. Unlike a read, it does not wait for the bytes before the reset.
fn is_reset(stream: &TcpStream) -> bool {
    stream.peer_addr().is_err()
}

fn forward_connection(mut path: Path, client_stream: &TcpStream, server_address: SocketAddr) -> io::Result<()> {
    // A dialer's `TCP_MAXSEG` limits both directions, and the server must see it too.
    let client_segment_size = SockRef::from(client_stream).tcp_mss()?;
    let server_socket = Socket::new(Domain::for_address(server_address), Type::STREAM, None)?;
    if (client_segment_size as usize) < path.segment_size {
        path.segment_size = client_segment_size as usize;
        server_socket.set_tcp_mss(client_segment_size)?;
    }
    // Stands in for the SYN: no connection reaches the server during a cut.
    path.transmit_bytes(0, Some(client_stream)).ok_or(io::ErrorKind::ConnectionReset)?;
    server_socket.connect(&server_address.into())?;
    let server_stream = TcpStream::from(server_socket);
    client_stream.set_nodelay(true)?;
    server_stream.set_nodelay(true)?;
    let reverse_path =
        Path { segment_size: path.segment_size, ..Path::new(path.shared.clone(), path.destination, path.source) };
    thread::scope(|scope| {
        scope.spawn(|| reverse_path.forward_stream(&server_stream, client_stream));
        path.forward_stream(client_stream, &server_stream);
    });
    Ok(())
}
