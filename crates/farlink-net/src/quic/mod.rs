//! The UDP transport of wide-area bulk connections: QUIC, with the TLS identities of the TCP transport.
//!
//! Like a TCP connection, each QUIC connection has its own connected socket. Any worker can therefore own it, it has
//! its own receive buffer, and a dead peer's ICMP error closes it. The accepting side's sockets share the listener's
//! port through `SO_REUSEPORT`, which only the same user can join.

mod congestion;
mod inbound;
mod outbound;
mod record;
#[cfg(test)]
mod tests;
mod transport;

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use mio::net::UdpSocket;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    ClientConfig, DatagramEvent, Endpoint, EndpointConfig, MtuDiscoveryConfig, RandomConnectionIdGenerator,
    ServerConfig, TransportConfig, VarInt,
};
use quinn_udp::{RecvMeta, UdpSocketState};
use rustix::net::sockopt;
use socket2::{Domain, Socket, Type};

use self::congestion::UnlimitedWindow;
pub(crate) use self::transport::QuicTransport;
use crate::stream::Scratch;
use crate::{ConnectionError, Credentials};

/// RFC 9000, section 14.1.
const MIN_DATAGRAM_SIZE: u16 = 1200;
/// The payload of the largest common jumbo frame.
const MAX_DATAGRAM_SIZE: u16 = 9188;
/// The kernel caps this at `net.core.rmem_max` and `wmem_max`. The receive buffer absorbs a worker's scheduling delays.
const SOCKET_BUFFER_SIZE: usize = 2 << 20;
/// The receive buffer until the peer is authenticated. It holds one flight of the handshake.
const HANDSHAKE_BUFFER_SIZE: usize = 16 << 10;
/// Firewalls forget an idle UDP flow after as little as 30 s.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// It never blocks: the relay engine bounds the unconfirmed bytes of all connections together.
const FLOW_CONTROL_WINDOW: u32 = 64 << 20;

/// The socket that receives the first datagram of each inbound connection.
#[derive(Debug)]
pub(crate) struct QuicListener {
    pub socket: UdpSocket,
    state: UdpSocketState,
}

/// A datagram that may start a connection.
pub(crate) struct Initial {
    pub peer: SocketAddr,
    local_address: SocketAddr,
    datagram: BytesMut,
}

impl QuicListener {
    pub fn bind_address(address: SocketAddr) -> io::Result<Self> {
        let socket = bind_shared_port(address)?;
        Ok(Self { state: UdpSocketState::new((&socket).into())?, socket: UdpSocket::from_std(socket.into()) })
    }

    /// Reads once. Returns `None` for anything but a padded long-header packet, such as one of a closed connection.
    pub fn receive_initial(&self, scratch: &mut Scratch) -> io::Result<Option<Initial>> {
        let metadata = receive_datagrams(&self.socket, &self.state, &mut scratch.input)?;
        let datagram = &scratch.input[..metadata.stride.min(metadata.len)];
        if datagram.len() < MIN_DATAGRAM_SIZE.into() || datagram[0] & 0x80 == 0 {
            return Ok(None);
        }
        // On a wildcard address, replies must come from the address that the peer dialed.
        let mut local_address = self.socket.local_addr()?;
        local_address.set_ip(metadata.dst_ip.unwrap_or(local_address.ip()));
        Ok(Some(Initial { peer: metadata.addr, local_address, datagram: datagram.into() }))
    }
}

impl Initial {
    pub fn accept_connection(self, credentials: &Credentials) -> Result<QuicTransport, ConnectionError> {
        let socket = bind_shared_port(self.local_address)?;
        let crypto = QuicServerConfig::try_from(credentials.server.clone()).expect("the provider has AES-128-GCM");
        let mut config = ServerConfig::with_crypto(Arc::new(crypto));
        config.transport_config(connect_socket(&socket, self.peer)?).migration(false);
        let mut endpoint = create_endpoint(Some(config));
        let (now, mut response) = (Instant::now(), Vec::new());
        let Some(DatagramEvent::NewConnection(incoming)) =
            endpoint.handle(now, self.peer, None, None, self.datagram, &mut response)
        else {
            return Err(ConnectionError::Protocol("the datagram is not a QUIC Initial packet".to_owned()));
        };
        let (handle, connection) = endpoint.accept(incoming, now, &mut response, None).map_err(|error| error.cause)?;
        endpoint.set_server_config(None);
        let mut transport = QuicTransport::new(socket, endpoint, handle, connection)?;
        // The listener has read the datagram, so only the timer can cause the event that sends the answer.
        transport.arm_timer(now)?;
        Ok(transport)
    }
}

pub(crate) fn dial_address(address: SocketAddr, credentials: &Credentials) -> Result<QuicTransport, ConnectionError> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    let crypto = QuicClientConfig::try_from(credentials.client.clone()).expect("the provider has AES-128-GCM");
    let mut config = ClientConfig::new(Arc::new(crypto));
    config.transport_config(connect_socket(&socket, address)?);
    let mut endpoint = create_endpoint(None);
    let (handle, connection) =
        endpoint.connect(Instant::now(), config, address, "farlink").map_err(io::Error::other)?;
    Ok(QuicTransport::new(socket, endpoint, handle, connection)?)
}

fn bind_shared_port(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_port(true)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// Connects `socket`, and returns the settings for its route.
fn connect_socket(socket: &Socket, peer: SocketAddr) -> io::Result<Arc<TransportConfig>> {
    socket.connect(&peer.into())?;
    socket.set_recv_buffer_size(HANDSHAKE_BUFFER_SIZE)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_SIZE)?;
    let route_payload_size = match peer.ip() {
        IpAddr::V4(_) => sockopt::ip_mtu(socket).map(|mtu| mtu.saturating_sub(28)),
        IpAddr::V6(_) => sockopt::ipv6_mtu(socket).map(|mtu| mtu.saturating_sub(48)),
    };
    let datagram_size =
        route_payload_size.unwrap_or(0).clamp(MIN_DATAGRAM_SIZE.into(), MAX_DATAGRAM_SIZE.into()) as u16;
    // If the path drops datagrams of the route's size, QUIC falls back to the minimum and searches upward.
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(datagram_size).black_hole_cooldown(Duration::from_secs(1));
    let mut config = TransportConfig::default();
    config
        .initial_mtu(datagram_size)
        .mtu_discovery_config(Some(discovery))
        .initial_rtt(Duration::from_millis(50))
        .max_idle_timeout(None)
        .keep_alive_interval(Some(KEEPALIVE_INTERVAL))
        .max_concurrent_bidi_streams(VarInt::from_u32(0))
        .max_concurrent_uni_streams(VarInt::from_u32(1))
        .datagram_receive_buffer_size(None)
        .stream_receive_window(FLOW_CONTROL_WINDOW.into())
        .send_window(FLOW_CONTROL_WINDOW.into())
        .congestion_controller_factory(Arc::new(UnlimitedWindow));
    Ok(Arc::new(config))
}

/// The socket identifies the connection, so packets carry no connection id.
fn create_endpoint(server_config: Option<ServerConfig>) -> Endpoint {
    let mut config = EndpointConfig::default();
    config.cid_generator(|| Box::new(RandomConnectionIdGenerator::new(0)));
    config.max_udp_payload_size(MAX_DATAGRAM_SIZE).expect("the size is within QUIC's bounds");
    Endpoint::new(Arc::new(config), server_config.map(Arc::new), true, None)
}

/// Reads one datagram, or several of one size that receive offload has merged.
fn receive_datagrams(socket: &UdpSocket, state: &UdpSocketState, buffer: &mut [u8]) -> io::Result<RecvMeta> {
    let mut metadata = [RecvMeta::default()];
    state.recv(socket.into(), &mut [IoSliceMut::new(buffer)], &mut metadata)?;
    Ok(metadata[0])
}

impl From<quinn_proto::ConnectionError> for ConnectionError {
    fn from(error: quinn_proto::ConnectionError) -> Self {
        use quinn_proto::ConnectionError::{ApplicationClosed, ConnectionClosed, TransportError};
        let access_denied = quinn_proto::TransportErrorCode::crypto(rustls::AlertDescription::AccessDenied.into());
        match error {
            TransportError(error) if error.code == access_denied => Self::Authentication,
            ConnectionClosed(close) if close.error_code == access_denied => Self::Authentication,
            ApplicationClosed(_) => Self::Closed,
            error => Self::Protocol(format!("QUIC: {error}")),
        }
    }
}
