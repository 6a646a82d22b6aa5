//! The limit on open files.

use farlink_config::{Attachment, BulkTransport, Job};

/// A control and a bulk connection.
const DESCRIPTORS_PER_RANK: u64 = 2;
/// Bulk streams, control connections, and the attempts that replace them after a cut.
const DESCRIPTORS_PER_PEER: u64 = 80;
/// Listeners, event loops, sensors, operators and standard streams.
const FIXED_DESCRIPTOR_COUNT: u64 = 64;

/// Returns the number of descriptors that `job.relays[relay]` needs, also while both listeners are flooded.
pub fn count_required_descriptors(job: &Job, relay: usize) -> u64 {
    let site = &job.sites[job.relays[relay].site];
    // The job file has no node count. This allows for 4,096 forwarders and ranks that bypass theirs.
    let client_count = match job.get_attachment(job.relays[relay].site) {
        Attachment::Shared => site.ranks.len().min(Job::MAX_DIRECT_RANK_COUNT),
        Attachment::Direct => site.ranks.len(),
        Attachment::Subset => site.ranks.len() + site.relays.len(),
    };
    let peer_count = (job.relays.len() - site.relays.len()) as u64;
    // A QUIC connection has a socket and a timer, and its handshakes have a listener of their own.
    let (peer_factor, handshake_factor) = match job.bulk_transport {
        BulkTransport::Tcp => (1, 2),
        BulkTransport::Udp => (2, 4),
    };
    DESCRIPTORS_PER_RANK * client_count as u64
        + peer_factor * DESCRIPTORS_PER_PEER * peer_count
        + handshake_factor * farlink_net::MAX_HANDSHAKE_COUNT as u64
        + FIXED_DESCRIPTOR_COUNT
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
