//! Finds the forwarder of this node, or starts it in this process.
//!
//! Whichever rank binds the job's abstract socket runs the forwarder. The kernel releases the name when that process
//! ends, and the next rank that dials takes over.

use std::hash::BuildHasher;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_config::Job;
use farlink_proto::{ForwarderEngine, Network};
use mio::net::{UnixListener, UnixStream};
use rustix::process::geteuid;
use socket2::{Domain, SockAddr, Socket, Type};

use crate::socket::ListenSocket;
use crate::unix::UnixTransport;
use crate::{ConnectionError, Credentials, Driver, DriverOptions, Listener};

/// The ranks of a machine share a forwarder only if they have the same value of this environment variable. It is unset
/// by default, which gives the relays the fewest connections. Set it to divide a machine whose traffic exceeds what one
/// forwarder carries (journal/forwarding-cost.md).
const NODE_VARIABLE: &str = "FARLINK_NODE";
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Holds the forwarder if this process runs it.
#[derive(Default)]
pub(crate) struct ForwarderHost(Option<Driver<ForwarderEngine>>);

impl ForwarderHost {
    pub fn dial_forwarder(
        &mut self,
        job: &Arc<Job>,
        site: usize,
        credentials: &Credentials,
    ) -> Result<UnixTransport, ConnectionError> {
        // The digest omits the addresses, in which alone the job files of an ensemble may differ.
        let addresses =
            Vec::from_iter(job.relays[job.sites[site].relays.clone()].iter().map(|relay| &relay.lan_address));
        let node = std::env::var_os(NODE_VARIABLE);
        let identity = (credentials.fingerprint, job.compute_digest(), site, addresses, geteuid().as_raw(), node);
        let address =
            SockAddr::unix(format!("\0farlink-forwarder-{:016x}", rustc_hash::FxBuildHasher.hash_one(identity)))?;
        let create_socket = || Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None);
        let listener = create_socket()?;
        match listener.bind(&address) {
            Ok(()) => self.0 = Some(start_forwarder(listener, job, site, credentials)?),
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            Err(error) => return Err(error.into()),
        }
        let socket = create_socket()?;
        socket.connect(&address)?;
        UnixTransport::new(UnixStream::from_std(socket.into()))
    }

    /// Serves the node's other ranks until they have left, or until `deadline`. Then one of them takes over.
    pub fn stop_forwarder(&mut self, deadline: Instant) {
        let Some(driver) = self.0.take() else { return };
        while Instant::now() < deadline && driver.with_engine(|engine, _| engine.has_channels()) {
            std::thread::sleep(STOP_POLL_INTERVAL);
        }
        driver.shut_down(deadline.saturating_duration_since(Instant::now()));
    }
}

fn start_forwarder(
    socket: Socket,
    job: &Arc<Job>,
    site: usize,
    credentials: &Credentials,
) -> io::Result<Driver<ForwarderEngine>> {
    socket.listen(i32::MAX)?;
    // Each rank of the node has two connections for each relay. Those that cannot be accepted bypass the forwarder.
    crate::raise_descriptor_limit(2 * (job.sites[site].relays.len() * job.sites[site].ranks.len()) as u64);
    let listener =
        Listener { socket: ListenSocket::Unix(UnixListener::from_std(socket.into()).into()), network: Network::Lan };
    let (job, credentials) = (job.clone(), credentials.clone());
    let engine = ForwarderEngine::new(&job, site);
    let options = DriverOptions { listeners: vec![listener], ..DriverOptions::create_for_rank(job, credentials) };
    Driver::start(engine, options, |_, _| ())
}
