//! Names what holds a link below its capacity, and the setting that would lift that limit.

use farlink_config::{Job, format_size};
use farlink_proto::{RateLimit, RelayStatus};
use serde::Serialize;

/// What limited one direction of a link in its last second of transfers, other than the link itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LinkLimit {
    /// The limit.
    pub cause: RateLimit,
    /// A sentence that names the link, the limit and the remedy.
    pub message: String,
}

impl LinkLimit {
    /// Returns the most frequent limit from site `source` to site `destination`, if at least half of the source's relays
    /// among `statuses` have one. The other relays make up for fewer.
    pub fn find_limit(job: &Job, [source, destination]: [usize; 2], statuses: &[&RelayStatus]) -> Option<Self> {
        let sources = || statuses.iter().filter(|status| job.relays[status.relay].site == source);
        let links = || sources().flat_map(|status| &status.links).filter(|link| link.site == destination);
        let limits = || links().filter_map(|link| link.limit);
        let cause = limits().max_by_key(|cause| limits().filter(|other| other == cause).count());
        let cause = cause.filter(|_| 2 * limits().count() >= links().count())?;
        let [source_name, destination_name] = [source, destination].map(|site| &job.sites[site].name);
        let description = describe_limit(job, [source, destination], cause, statuses);
        let message = format!("the rate from {source_name} to {destination_name} is limited by {description}");
        Some(Self { cause, message })
    }
}

/// Names the `cause` that limits the rate from site `source` to site `destination`, with its remedy.
pub(super) fn describe_limit(
    job: &Job,
    [source, destination]: [usize; 2],
    cause: RateLimit,
    statuses: &[&RelayStatus],
) -> String {
    let iter_statuses = |site: usize| statuses.iter().filter(move |status| job.relays[status.relay].site == site);
    let describe_memory = |site: usize| {
        let budget = iter_statuses(site).map(|status| status.statistics.memory_budget_bytes).min();
        let size = budget.map(|bytes| format!(", {} for data", format_size(bytes >> 20 << 20))).unwrap_or_default();
        let remedy = match job.relay_memory {
            Some(_) => "raise or remove relay_memory",
            None => "set a larger relay_memory if their gateways and control groups have room",
        };
        format!("the memory of the relays of {}{size} ({remedy}, or add relays)", job.sites[site].name)
    };
    let [source_name, destination_name] = [source, destination].map(|site| &job.sites[site].name);
    let rank_advice = "leave a processor of each node to Farlink's threads, and check the LAN's rate";
    match cause {
        RateLimit::MaxRate => "max_rate (raise or remove it in the job file)".to_owned(),
        RateLimit::RelayMemory => describe_memory(source),
        RateLimit::PeerMemory => describe_memory(destination),
        RateLimit::Receivers => format!("the rate at which the ranks of {destination_name} read ({rank_advice})"),
        RateLimit::Senders => format!("the rate at which the ranks of {source_name} write ({rank_advice})"),
        RateLimit::Streams => "the streams between the relays (raise net.ipv4.tcp_rmem and tcp_wmem, open each \
                                   wan_address for UDP, or give the relays more --threads)"
            .to_owned(),
        RateLimit::Processors => {
            format!("the processors of the gateways of {source_name} (give the relays more cores, or add relays)")
        }
    }
}
