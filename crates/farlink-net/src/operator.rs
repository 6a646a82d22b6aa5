//! The blocking client of `farlink status`, `drain`, `check` and `exec`.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use farlink_config::{Address, Job, RunName, Secret};
use farlink_proto::{CloseReason, ConnectError, Frame, Network, OperatorRequest, RelayStatus};
use parking_lot::Mutex;
use socket2::{Domain, Socket, Type};

use crate::name_servers::{MIN_NAME_SERVER_TIMEOUT, limit_name_server_timeout};
use crate::resolver::get_relay_address;
use crate::stream::{FrameStream, Input, Scratch};
use crate::{ConnectionError, Credentials};

/// A name whose addresses are known is given this long to resolve again.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

/// What `farlink exec` sends in place of a TLS handshake once the relay has shown another secret. The run name follows.
const SECRET_NOTICE: &[u8] = b"farlink: another secret\n";

/// Sends requests to the relays of a job, each on a new connection.
#[derive(Debug)]
pub struct OperatorClient<'a> {
    job: &'a Job,
    credentials: Credentials,
    timeout: Duration,
    has_small_segments: bool,
    known_addresses: Arc<Mutex<HashMap<Address, LookupResults>>>,
}

/// The first and the last answer for a name.
#[derive(Debug)]
struct LookupResults {
    first: Vec<SocketAddr>,
    last: Vec<SocketAddr>,
}

impl<'a> OperatorClient<'a> {
    /// `timeout` applies to the lookup of a name, and to each address that a request tries.
    pub fn new(job: &'a Job, secret: &Secret, timeout: Duration) -> Self {
        let credentials = Credentials::derive_from_secret(secret.as_bytes());
        Self { job, credentials, timeout, has_small_segments: true, known_addresses: Arc::default() }
    }

    /// Makes the requests use full-size segments. By default they have small ones, which pass an MTU black hole.
    pub fn with_full_size_segments(self) -> Self {
        Self { has_small_segments: false, ..self }
    }

    /// Looks up one side of `job.relays[relay]` in the background, so that a later request outlasts a name server outage.
    pub fn remember_addresses(&self, relay: usize, network: Network) {
        let _ = self.start_lookup(get_relay_address(self.job, relay, network), None);
    }

    /// Returns the receiver of the result, which is needed within `timeout`. The resolver has no limit for a whole lookup, so
    /// it runs on a thread of its own.
    fn start_lookup(
        &self,
        name: &Address,
        timeout: Option<Duration>,
    ) -> io::Result<mpsc::Receiver<io::Result<Vec<SocketAddr>>>> {
        let (sender, receiver) = mpsc::channel();
        let (is_name, name, known_addresses) =
            (matches!(name, Address::Name { .. }), name.clone(), self.known_addresses.clone());
        let look_up_name = move || {
            let result = name.to_socket_addrs().map(Vec::from_iter);
            if let Ok(addresses) = &result {
                let initial_results = LookupResults { first: addresses.clone(), last: Vec::new() };
                known_addresses.lock().entry(name).or_insert(initial_results).last = addresses.clone();
            }
            let _ = sender.send(result);
        };
        if is_name {
            crate::spawn_thread("farlink-resolve".into(), look_up_name.clone())?;
            // The first lookup waits for a slow name server, while this one passes over a silent one.
            if let Some(timeout) = timeout.filter(|timeout| *timeout > MIN_NAME_SERVER_TIMEOUT) {
                let _ = crate::spawn_thread("farlink-resolve".into(), move || {
                    limit_name_server_timeout(timeout);
                    look_up_name()
                });
            }
        } else {
            look_up_name();
        }
        Ok(receiver)
    }

    /// Prefers a new answer to a remembered one, because the name may have moved to another gateway.
    fn resolve_name(&self, name: &Address) -> io::Result<Vec<SocketAddr>> {
        let timeout = if self.known_addresses.lock().contains_key(name) { LOOKUP_TIMEOUT } else { self.timeout };
        let create_error = |_| io::Error::other(format!("no answer from a name server within {timeout:.1?}"));
        let deadline = Instant::now() + timeout;
        let result = self.start_lookup(name, Some(timeout)).and_then(|receiver| {
            let receive_result = || receiver.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            // One lookup may have passed over a slow name server, which alone knows `name`.
            receive_result().map_err(create_error)?.or_else(|error| receive_result().unwrap_or(Err(error)))
        });
        result.or_else(|error| self.known_addresses.lock().get(name).map(|known| known.last.clone()).ok_or(error))
    }

    /// Sends `request` to one side of `job.relays[relay]`, and returns the relay's status after the request.
    pub fn send_request(
        &self,
        relay: usize,
        network: Network,
        request: OperatorRequest,
    ) -> Result<RelayStatus, ConnectError> {
        let name = get_relay_address(self.job, relay, network);
        let create_error =
            |cause| ConnectError::Closed(CloseReason::Transport(format!("cannot resolve {name}: {cause}")));
        let request = farlink_proto::encode_operator_request(self.job, relay, request);
        let mut result = Err(create_error("it has no address".to_owned()));
        for address in self.resolve_name(name).map_err(|error| create_error(error.to_string()))? {
            let attempt =
                match exchange_frames(address, &request, &self.credentials, self.timeout, self.has_small_segments) {
                    Ok(response) => farlink_proto::decode_operator_response(&response),
                    Err(ConnectionError::Io(error)) if error.kind() == ErrorKind::TimedOut => {
                        Err(ConnectError::Timeout)
                    }
                    Err(error) => Err(ConnectError::Closed(error.into())),
                };
            // A wrong secret at one address says more than a refused connection at another.
            if attempt.is_ok() || !result.as_ref().is_err_and(ConnectError::is_misconfiguration) {
                result = attempt;
            }
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// Sends `request`, which a relay may get twice, to all original and all current addresses of one side of
    /// `job.relays[relay]` at once. A rank may use any of them, and its supervisor may be killed within a timeout.
    ///
    /// Returns whether any address has answered. A relay with another secret gets a notice of that instead.
    pub fn send_report(&self, relay: usize, network: Network, request: OperatorRequest) -> bool {
        let name = get_relay_address(self.job, relay, network);
        let request = farlink_proto::encode_operator_request(self.job, relay, request);
        let known_addresses =
            self.known_addresses.lock().get(name).map(|known| known.first.clone()).unwrap_or_default();
        let known_results = self.start_exchanges(&known_addresses, &request);
        let mut new_addresses = self.resolve_name(name).unwrap_or_default();
        new_addresses.retain(|address| !known_addresses.contains(address));
        let new_results = self.start_exchanges(&new_addresses, &request);
        // After a name has moved, the two lists lead to different processes.
        let wait_for_answer = |results: mpsc::Receiver<bool>| results.iter().any(|has_answered| has_answered);
        wait_for_answer(known_results) | wait_for_answer(new_results)
    }

    /// Returns the receiver of whether each of `addresses` has answered `request`.
    fn start_exchanges(&self, addresses: &[SocketAddr], request: &Frame) -> mpsc::Receiver<bool> {
        let (sender, receiver) = mpsc::channel();
        for &address in addresses {
            let (sender, request, credentials, timeout) =
                (sender.clone(), request.clone(), self.credentials.clone(), self.timeout);
            let (has_small_segments, run_name) = (self.has_small_segments, self.job.run_name.clone());
            let send_request = move || {
                let result = exchange_frames(address, &request, &credentials, timeout, has_small_segments);
                if matches!(result, Err(ConnectionError::Authentication)) {
                    let _ = send_secret_notice(address, run_name.as_ref(), timeout);
                }
                let _ = sender.send(result.is_ok());
            };
            if crate::spawn_thread("farlink-request".into(), send_request.clone()).is_err() {
                send_request();
            }
        }
        receiver
    }
}

/// Returns once the relay has handled the notice, which it shows by closing the connection.
fn send_secret_notice(address: SocketAddr, run_name: Option<&RunName>, timeout: Duration) -> io::Result<()> {
    let mut socket = TcpStream::connect_timeout(&address, timeout)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.write_all(&[SECRET_NOTICE, run_name.map_or("", RunName::as_str).as_bytes()].concat())?;
    socket.read(&mut [0]).map(drop)
}

/// Returns the run name, or its absence, if `bytes` are a notice of another secret. A notice fits one packet.
pub(crate) fn parse_secret_notice(bytes: &[u8]) -> Option<Option<RunName>> {
    match str::from_utf8(bytes.strip_prefix(SECRET_NOTICE)?).ok()? {
        "" => Some(None),
        name => name.parse().ok().map(Some),
    }
}

fn exchange_frames(
    address: SocketAddr,
    request: &Frame,
    credentials: &Credentials,
    timeout: Duration,
    has_small_segments: bool,
) -> Result<Frame, ConnectionError> {
    let deadline = Instant::now() + timeout;
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if has_small_segments {
        crate::limit_segment_size(&socket);
    }
    socket.connect_timeout(&address.into(), timeout)?;
    let socket = TcpStream::from(socket);
    let _ = socket.set_nodelay(true);
    let mut stream = FrameStream::start_client(socket, credentials)?;
    let (mut scratch, mut input, mut request) = (Scratch::default(), Input::default(), Some(request));
    while input.frames.is_empty() {
        let time_left = deadline.saturating_duration_since(Instant::now());
        if time_left.is_zero() {
            return Err(io::Error::from(ErrorKind::TimedOut).into());
        }
        stream.socket.set_read_timeout(Some(time_left))?;
        stream.socket.set_write_timeout(Some(time_left))?;
        if let Some(request) = request.take_if(|_| stream.is_authenticated()) {
            stream.write_frames(&mut scratch, std::slice::from_ref(request))?;
        }
        stream.flush_records(&mut scratch)?;
        stream.read_frames(&mut scratch, &mut input)?;
    }
    Ok(input.frames.swap_remove(0))
}
