//! The socket and TLS driver that ranks and relays share.
//!
//! A [`Driver`] keeps one [`Engine`](farlink_proto::Engine) behind a mutex and runs it from these threads:
//!
//! | Thread | Count | Serves |
//! | --- | --- | --- |
//! | control | 1 | Control connections and the engine's timer; bulk connections too, until bulk threads start |
//! | bulk | `bulk_worker_count` | A share of the bulk connections; in a rank, they start only under load |
//! | accept | 1, with listeners | Inbound connections until they are authenticated |
//!
//! A bulk thread also writes the frames that its input causes on other threads' connections, and so does a caller of
//! [`Driver::with_engine`] on control connections.
//!
//! System calls, TLS, frame decoding and byte-order conversion run outside the lock.
//! Dialing, backoff, pacing and every timeout of an
//! authenticated connection are the engine's decisions. Every connection to a relay uses mutual TLS 1.3 with
//! [`Credentials`] derived from the job secret, except liveness probes, whose frames are sealed one by one. A long
//! payload is encrypted once, under a key that TLS carries, and relays forward its ciphertext with `splice`.

mod acceptor;
mod assignment;
mod carrier;
mod connection;
mod credentials;
mod descriptors;
mod driver;
mod error;
mod fork;
mod forwarder;
mod interface_flags;
mod name_servers;
mod offload;
mod operator;
mod probe;
mod quic;
mod random;
mod record;
mod resolver;
mod route;
mod sealed;
mod shared;
mod slot;
mod socket;
mod stream;
mod tcp;
mod tcp_info;
mod thread;
mod tls;
mod unix;
mod worker;
mod write_through;

pub use acceptor::{AcceptStatistics, MAX_HANDSHAKE_COUNT};
pub use carrier::{CarrierMonitor, check_carrier, silence_socket};
pub use credentials::Credentials;
pub use descriptors::raise_descriptor_limit;
pub use driver::{Driver, DriverOptions};
use error::ConnectionError;
pub use fork::{UninheritedSocket, is_uninherited_socket};
pub use operator::OperatorClient;
pub use sealed::{get_piped_bytes, get_spliced_bytes};
pub use shared::read_clock;
pub use socket::{CONGESTION_CONTROL_VARIABLE, Listener, limit_segment_size, probe_congestion_control};
pub use thread::spawn_thread;
