//! The measurement of each link's throughput, with padding that the relays send like payload.

use std::time::Duration;

use farlink_config::Job;
use farlink_proto::{OperatorRequest, RateLimit, RelayStatus};
use farlink_relay::health::{Answer, JobHealth, LinkLimit, Surveyor, TransportHealth, is_run_of_job};

use super::check::{Outcome, Report};
use super::format_rate;

/// The time in which congestion windows and the pacing rate adapt. Its bytes are not counted.
const RAMP_TIME: Duration = Duration::from_secs(1);
const MEASUREMENT_TIME: Duration = Duration::from_secs(2);
/// Covers the time that the last requests take.
const PADDING_MARGIN: Duration = Duration::from_millis(500);

/// Measures every direction that has made progress and whose source has a relay that answered. Then updates and
/// reports its transport, which shows its limits only under load.
pub(super) fn check_throughput(surveyor: &Surveyor, health: &mut JobHealth, report: &mut Report) {
    measure_links(surveyor, health, report);
    for link in health.links.iter().filter(|link| !link.is_stalled) {
        let [source, destination] = &link.sites;
        let message = format!("the link from {source} to {destination} uses {}", link.transport.description);
        match link.transport.find_advice() {
            Some(advice) => report.add_check(Outcome::Warning, format!("{message} ({advice})")),
            None => report.add_check(Outcome::Ok, message),
        }
    }
}

fn measure_links(surveyor: &Surveyor, health: &mut JobHealth, report: &mut Report) {
    let job = &surveyor.job;
    let links: Vec<_> = health.links.iter_mut().filter(|link| !link.is_stalled).collect();
    if links.is_empty() {
        return;
    }
    let mut run_names = health.relays.iter().flat_map(|relay| &relay.status).flat_map(|status| &status.run_names);
    if matches!(health.ranks.phase, "running" | "finalizing")
        || run_names.any(|run| run.is_running && !is_run_of_job(run, job))
    {
        let message = "throughput is not measured, because that would slow the current run; see `farlink status`";
        return report.add_check(Outcome::Warning, message.to_owned());
    }
    // Relays that gave no status are left out, so that no round waits for a timeout.
    let ask_relays = |request| surveyor.ask_relays(&request, |relay| health.relays[relay].status.is_some());
    ask_relays(OperatorRequest::SendPadding(RAMP_TIME + MEASUREMENT_TIME + PADDING_MARGIN));
    std::thread::sleep(RAMP_TIME);
    let first = ask_relays(OperatorRequest::GetStatus);
    std::thread::sleep(MEASUREMENT_TIME);
    let last = ask_relays(OperatorRequest::GetStatus);

    for link in links {
        let [source, destination] = link.sites.each_ref().map(|name| job.find_site(name).expect("a site of the job"));
        let statuses = last[job.sites[source].relays.clone()].iter().flatten().flatten();
        let relay_links = statuses.flat_map(|status| &status.links).filter(|link| link.site == destination);
        link.transport = TransportHealth::evaluate_links(relay_links);
        let rate = sum_delivery_rates(job, [source, destination], [&first, &last]);
        let message = format!("measured {} from {} to {}", format_rate(rate), link.sites[0], link.sites[1]);
        let max_rate = job.get_max_rate(source, destination).map_or(0, |rate| rate.get_bits_per_second());
        let advice =
            "check the link's other traffic, the gateways' interfaces and CPU load, and `check --name` on each";
        match rate {
            0 => report.add_check(Outcome::Failure, format!("{message}; {advice}")),
            _ if rate < max_rate / 2 => {
                let limit = format_rate(max_rate);
                report.add_check(Outcome::Warning, format!("{message}, below half of max_rate, {limit}; {advice}"));
            }
            _ => report.add_check(Outcome::Ok, message),
        }
        let limit = LinkLimit::find_limit(job, [source, destination], &Vec::from_iter(last.iter().flatten().flatten()));
        if let Some(LinkLimit { cause, message }) = limit {
            report.add_check(if cause == RateLimit::MaxRate { Outcome::Ok } else { Outcome::Warning }, message);
        }
    }
}

/// Returns the bits per second that the relays of `destination` read from those of `source` between two surveys.
fn sum_delivery_rates(job: &Job, [source, destination]: [usize; 2], surveys: [&[Option<Answer>]; 2]) -> u64 {
    let compute_rate = |relay: usize| {
        let [Some(Ok(first)), Some(Ok(last))] = surveys.map(|answers| &answers[relay]) else { return None };
        let get_counts = |status: &RelayStatus| -> Vec<u64> {
            let peers = status.peers.iter().filter(|peer| job.relays[peer.relay].site == destination);
            peers.map(|peer| peer.delivered_bytes).collect()
        };
        let counts = get_counts(last).into_iter().zip(get_counts(first));
        let byte_count: u64 = counts.map(|(last, first)| last.saturating_sub(first)).sum();
        Some(8.0 * byte_count as f64 / last.uptime.checked_sub(first.uptime)?.as_secs_f64())
    };
    job.sites[source].relays.clone().filter_map(compute_rate).sum::<f64>() as u64
}
