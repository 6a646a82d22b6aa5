//! The thread that accepts connections and authenticates them.
//!
//! Neither the engine nor a worker sees a connection before its peer has proved that it holds the secret, so
//! unauthenticated peers can occupy only this thread and a bounded number of descriptors.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_proto::{Engine, Network};
use mio::event::Source;
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token, Waker};

use crate::connection::{Connection, Transport};
use crate::operator::parse_secret_notice;
use crate::probe::{ProbeTransport, is_probe_start};
use crate::sealed::SectionSocket;
use crate::shared::{Command, Shared, WAKER_TOKEN};
use crate::socket::ListenSocket;
use crate::stream::{FrameStream, Input, Scratch};
use crate::tcp::TcpTransport;
use crate::unix::UnixTransport;
use crate::{ConnectionError, Listener};

/// The most unauthenticated connections of one listener. Further ones wait in the kernel's backlog.
pub const MAX_HANDSHAKE_COUNT: usize = 256;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The timeout while a listener has `MAX_HANDSHAKE_COUNT` handshakes.
const OVERLOAD_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// The interval at which timeouts are checked, and at which `accept` is retried after an error such as `EMFILE`.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// Counts of inbound connections that never reached the engine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AcceptStatistics {
    /// Handshakes with a peer that has another secret.
    pub authentication_failures: u64,
    /// The address of the last such peer.
    pub last_refused_address: Option<IpAddr>,
    /// Handshakes that timed out, were abandoned or were not TLS.
    pub failed_handshakes: u64,
    /// Failed calls of `accept`, usually for lack of descriptors.
    pub accept_errors: u64,
}

enum Stage {
    /// A TCP connection whose first byte, which tells a probe from TLS, has not arrived.
    Silent(TcpStream),
    Started(Box<dyn Transport>),
}

fn peek_secret_notice(stage: &Stage) -> Option<Option<farlink_config::RunName>> {
    let (Stage::Silent(socket), mut bytes) = (stage, [0; 128]) else { return None };
    let length = socket.peek(&mut bytes).ok()?;
    parse_secret_notice(&bytes[..length])
}

struct Handshake {
    stage: Stage,
    peer: SocketAddr,
    start_time: Instant,
}

struct Port {
    listener: Listener,
    /// The earliest time of the next `accept`, or `None` if the backlog is empty.
    accept_time: Option<Instant>,
    /// The oldest first.
    handshakes: BTreeMap<Token, Handshake>,
}

pub(crate) struct Acceptor<E> {
    shared: Arc<Shared<E>>,
    poll: Poll,
    /// A listener's token is its index. Handshakes have the later tokens.
    ports: Vec<Port>,
    next_token: usize,
    scratch: Scratch,
}

impl<E: Engine> Acceptor<E> {
    /// Returns the acceptor, and the waker that stops it.
    pub fn new(shared: Arc<Shared<E>>, listeners: Vec<Listener>) -> io::Result<(Self, Waker)> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        let mut ports = Vec::new();
        for mut listener in listeners {
            let source: &mut dyn Source = match &mut listener.socket {
                ListenSocket::Tcp(listener) => listener,
                ListenSocket::Udp(listener) => &mut listener.socket,
                ListenSocket::Unix(listener) => &mut **listener,
            };
            poll.registry().register(source, Token(ports.len()), Interest::READABLE)?;
            ports.push(Port { listener, accept_time: None, handshakes: BTreeMap::new() });
        }
        Ok((Self { shared, poll, next_token: ports.len(), ports, scratch: Scratch::default() }, waker))
    }

    pub fn run_event_loop(mut self) {
        let mut events = Events::with_capacity(2 * MAX_HANDSHAKE_COUNT);
        loop {
            let is_idle = self.ports.iter().all(|port| port.accept_time.is_none() && port.handshakes.is_empty());
            match self.poll.poll(&mut events, (!is_idle).then_some(RETRY_INTERVAL)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result.expect("the epoll descriptor is valid"),
            }
            let now = Instant::now();
            for event in &events {
                if event.token() == WAKER_TOKEN {
                    return;
                } else if let Some(port) = self.ports.get_mut(event.token().0) {
                    port.accept_time.get_or_insert(now);
                } else {
                    (0..self.ports.len()).for_each(|port_index| self.continue_handshake(port_index, event));
                }
            }
            for port_index in 0..self.ports.len() {
                self.expire_handshakes(port_index, now);
                self.accept_connections(port_index, now);
            }
        }
    }

    fn accept_connections(&mut self, port_index: usize, now: Instant) {
        // The bound on iterations keeps a flood of aborted connections from starving the other listener.
        for _ in 0..2 * MAX_HANDSHAKE_COUNT {
            let port = &mut self.ports[port_index];
            if port.accept_time.is_none_or(|time| time > now) || port.handshakes.len() >= MAX_HANDSHAKE_COUNT {
                return;
            }
            let credentials = &self.shared.credentials;
            let result = match &port.listener.socket {
                ListenSocket::Tcp(listener) => {
                    listener.accept().map(|(socket, peer)| Some((peer, Ok(Stage::Silent(socket)))))
                }
                ListenSocket::Unix(listener) => listener.accept().map(|(socket, _)| {
                    let transport = UnixTransport::new(socket).map(|transport| Stage::Started(Box::new(transport)));
                    Some(((std::net::Ipv4Addr::LOCALHOST, 0).into(), transport))
                }),
                ListenSocket::Udp(listener) => listener.receive_initial(&mut self.scratch).map(|initial| {
                    let is_new = |peer| port.handshakes.values().all(|handshake| handshake.peer != peer);
                    let initial = initial.filter(|initial| is_new(initial.peer))?;
                    Some((
                        initial.peer,
                        initial.accept_connection(credentials).map(|transport| Stage::Started(Box::new(transport))),
                    ))
                }),
            };
            match result {
                Ok(None) => {}
                Ok(Some((peer, stage))) => {
                    if let Err(error) = stage.and_then(|stage| self.start_handshake(port_index, stage, peer)) {
                        self.report_failure(peer, &error);
                    }
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => port.accept_time = None,
                Err(error) if matches!(error.kind(), ErrorKind::ConnectionAborted | ErrorKind::Interrupted) => {}
                Err(error) => {
                    port.accept_time = Some(now + RETRY_INTERVAL);
                    tracing::warn!(%error, "cannot accept a connection");
                    self.shared.access_state(None, |state, _| state.accept_statistics.accept_errors += 1);
                }
            }
        }
    }

    fn start_handshake(
        &mut self,
        port_index: usize,
        mut stage: Stage,
        peer: SocketAddr,
    ) -> Result<(), ConnectionError> {
        let token = Token(self.next_token);
        self.next_token += 1;
        match &mut stage {
            Stage::Silent(socket) => {
                self.poll.registry().register(socket, token, Interest::READABLE | Interest::WRITABLE)?
            }
            Stage::Started(transport) => transport.register_sources(self.poll.registry(), token)?,
        }
        self.ports[port_index].handshakes.insert(token, Handshake { stage, peer, start_time: Instant::now() });
        Ok(())
    }

    /// Selects the protocol of a TCP connection once its first byte has arrived.
    fn select_protocol(&self, stage: Stage) -> Result<Stage, ConnectionError> {
        let Stage::Silent(socket) = stage else { return Ok(stage) };
        let (mut first_byte, credentials) = ([0], &self.shared.credentials);
        Ok(match socket.peek(&mut first_byte) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Stage::Silent(socket),
            Ok(1) if is_probe_start(first_byte[0]) => {
                Stage::Started(Box::new(ProbeTransport::start_server(socket, credentials)))
            }
            result => {
                result?;
                Stage::Started(Box::new(TcpTransport::new(FrameStream::start_server(
                    SectionSocket::new(socket),
                    credentials,
                )?)))
            }
        })
    }

    fn continue_handshake(&mut self, port_index: usize, event: &mio::event::Event) {
        let Some(handshake) = self.ports[port_index].handshakes.remove(&event.token()) else { return };
        let (Handshake { stage, peer, start_time }, network) = (handshake, self.ports[port_index].listener.network);
        if network == Network::Lan
            && let Some(run_name) = peek_secret_notice(&stage)
        {
            return self.shared.access_state(None, |state, now| {
                state.engine.handle_secret_notice(now, peer.ip().to_canonical(), run_name.as_ref())
            });
        }
        let mut stage = match self.select_protocol(stage) {
            Ok(stage) => stage,
            Err(error) => return self.report_failure(peer, &error),
        };
        let mut input = Input::default();
        if let Stage::Started(transport) = &mut stage {
            transport.record_event(event);
            while transport.can_transfer() && !transport.is_authenticated() {
                if let Err(error) = transport.transfer_records(&mut self.scratch, &mut input) {
                    return self.report_failure(peer, &error);
                }
            }
        }
        match stage {
            Stage::Started(transport) if transport.is_authenticated() => self.pass_to_engine(transport, network, input),
            stage => _ = self.ports[port_index].handshakes.insert(event.token(), Handshake { stage, peer, start_time }),
        }
    }

    fn pass_to_engine(&self, mut transport: Box<dyn Transport>, network: Network, input: Input) {
        transport.deregister_sources(self.poll.registry());
        let segment_size = transport.get_segment_size();
        self.shared.access_state(None, |state, now| {
            let id = match transport.is_probe() {
                true => state.engine.handle_probe_accepted(now, segment_size),
                false => Some(state.engine.handle_accepted(now, network, segment_size)),
            };
            let Some(id) = id else { return };
            state.assignment.assign_worker(id, network, None);
            state.send_command(id, Command::Adopt(id, Box::new(Connection::new(transport, network))));
            if input.byte_count > 0 {
                state.engine.handle_input(now, id, input.byte_count, input.frames);
            }
        });
    }

    fn expire_handshakes(&mut self, port_index: usize, now: Instant) {
        let is_full = self.ports[port_index].handshakes.len() >= MAX_HANDSHAKE_COUNT;
        let timeout = if is_full { OVERLOAD_HANDSHAKE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        while let Some(oldest) = self.ports[port_index].handshakes.first_entry()
            && oldest.get().start_time + timeout <= now
        {
            let peer = oldest.remove().peer;
            self.report_failure(peer, &io::Error::from(ErrorKind::TimedOut).into());
        }
    }

    fn report_failure(&self, peer: SocketAddr, error: &ConnectionError) {
        if matches!(error, ConnectionError::Authentication) {
            tracing::warn!(%peer, %error, "refused a connection");
            self.shared.access_state(None, |state, _| {
                state.accept_statistics.authentication_failures += 1;
                state.accept_statistics.last_refused_address = Some(peer.ip().to_canonical());
            });
        } else {
            tracing::debug!(%peer, %error, "a handshake failed");
            self.shared.access_state(None, |state, _| state.accept_statistics.failed_handshakes += 1);
        }
    }
}
