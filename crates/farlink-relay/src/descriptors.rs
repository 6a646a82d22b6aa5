//! The limit on open files.

use farlink_config::{BulkTransport, Job, Relay};
use farlink_proto::{MAX_UDP_STREAM_COUNT, compute_max_tcp_stream_count};

/// A control and a bulk connection.
const DESCRIPTORS_PER_RANK: u64 = 2;
/// Control connections, and the attempts that replace connections after a cut.
const DESCRIPTORS_PER_PEER: u64 = 16;
/// Listeners, event loops, sensors, operators and standard streams.
const FIXED_DESCRIPTOR_COUNT: u64 = 64;

/// Returns the number of descriptors that `job.relays[relay]` needs, also while both listeners are flooded.
pub fn count_required_descriptors(job: &Job, relay: usize) -> u64 {
    let client_count = job.count_relay_clients(job.relays[relay].site);
    // A QUIC connection has a socket and a timer, and its handshakes have a listener of their own.
    let (udp_count, handshake_factor) = match job.bulk_transport {
        BulkTransport::Tcp => (0, 2),
        BulkTransport::Auto | BulkTransport::Udp => (2 * MAX_UDP_STREAM_COUNT, 4),
    };
    let count_for_peer = |peer: &Relay| {
        let tcp_count = match job.bulk_transport {
            BulkTransport::Udp => DESCRIPTORS_PER_PEER as usize,
            BulkTransport::Auto | BulkTransport::Tcp => {
                compute_max_tcp_stream_count(job, job.relays[relay].site, peer.site)
            }
        };
        DESCRIPTORS_PER_PEER + (tcp_count + udp_count) as u64
    };
    DESCRIPTORS_PER_RANK * client_count as u64
        + job.relays.iter().filter(|peer| peer.site != job.relays[relay].site).map(count_for_peer).sum::<u64>()
        + handshake_factor * farlink_net::MAX_HANDSHAKE_COUNT as u64
        + FIXED_DESCRIPTOR_COUNT
}

/// Returns how many ranks and forwarders of all runs can connect to `job.relays[relay]` with `limit` descriptors.
pub(crate) fn count_permitted_clients(job: &Job, relay: usize, limit: u64) -> usize {
    let spare_count = limit.saturating_sub(count_required_descriptors(job, relay)) / DESCRIPTORS_PER_RANK;
    job.count_relay_clients(job.relays[relay].site).saturating_add(spare_count as usize)
}

/// The hard `RLIMIT_NOFILE` is too low for a relay.
#[derive(Debug, thiserror::Error)]
#[error(
    "the limit on open files is {limit}, and relay {relay:?} requires {required}; raise the hard limit \
     (`ulimit -Hn`, or LimitNOFILE under systemd) on its gateway"
)]
pub struct DescriptorLimit {
    relay: String,
    limit: u64,
    required: u64,
}

impl DescriptorLimit {
    /// Raises this process's soft limit to its hard limit, and returns that limit if it suffices for the relay.
    pub fn raise_limit(job: &Job, relay: usize) -> Result<u64, Self> {
        let limit = farlink_net::raise_descriptor_limit(u64::MAX);
        let required = count_required_descriptors(job, relay);
        if limit >= required { Ok(limit) } else { Err(Self { relay: job.relays[relay].name.clone(), limit, required }) }
    }
}
