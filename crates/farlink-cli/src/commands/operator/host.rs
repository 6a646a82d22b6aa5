//! The checks of the machine on which `farlink check` runs.

use std::path::Path;

use farlink_config::{BitRate, Job};
use farlink_net::OperatorClient;
use farlink_proto::{Network, OperatorRequest, StreamLimit, compute_max_tcp_stream_count};
use farlink_relay::health::{JobHealth, Surveyor};
use farlink_relay::{DescriptorLimit, count_required_descriptors, read_sensor_with_timeout};

use super::check::{Outcome, Report};
use super::format_rate;
use crate::commands::exec::library::{create_join_marker, extract_library};

/// Longer than a jumbo packet.
const ECHO_LENGTH: usize = 10_000;

/// Tests full-size packets between this machine and the relays of `surveyor.site`. The route table has no path of a
/// node without a rank.
pub(super) fn check_lan(surveyor: &Surveyor, health: &JobHealth, report: &mut Report) {
    let job = &surveyor.job;
    let client = OperatorClient::new(job, &surveyor.secret, surveyor.timeout).with_full_size_segments();
    let relays = surveyor.site.map_or(0..0, |site| job.sites[site].relays.clone());
    for relay in relays.filter(|relay| health.relays[*relay].status.is_some()) {
        let path =
            format!("between this machine and relay {} at {}", job.relays[relay].name, job.relays[relay].lan_address);
        match client.send_request(relay, Network::Lan, OperatorRequest::Echo(" ".repeat(ECHO_LENGTH))) {
            Ok(_) => report.add_check(Outcome::Ok, format!("{path}, full-size packets pass")),
            Err(error) => {
                let advice = "give the site's nodes, switches and gateways one MTU";
                let message = format!("{path}, small packets pass but large packets are lost: {error} ({advice})");
                report.add_check(Outcome::Failure, message);
            }
        }
    }
}

pub(super) fn check_gateway(job: &Job, relay: usize, health: &JobHealth, report: &mut Report) {
    match DescriptorLimit::raise_limit(job, relay) {
        Ok(limit) => {
            let required = count_required_descriptors(job, relay);
            report.add_check(
                Outcome::Ok,
                format!("the limit on open files is {limit}, and the relay requires {required}"),
            );
        }
        Err(error) => report.add_check(Outcome::Failure, error.to_string()),
    }
    check_socket_buffers(job, job.relays[relay].site, health, report);
    match farlink_net::probe_congestion_control() {
        Some("bbr") => report.add_check(Outcome::Ok, "wide-area streams can use BBR".to_owned()),
        other => {
            let advice = "ask an administrator to load tcp_bbr and add it to net.ipv4.tcp_allowed_congestion_control";
            let algorithm = other.unwrap_or("reno");
            report.add_check(
                Outcome::Warning,
                format!("TCP streams use {algorithm}, which is slow under loss unless UDP passes; {advice}"),
            );
        }
    }
}

/// Loads the job file at `path` as the relay `relay_name` does, and reads that relay's sensors.
pub(super) fn check_relay_settings(path: &Path, relay_name: &str, report: &mut Report) {
    let job = match Job::load_for_relay(path, relay_name) {
        Ok(job) => job,
        Err(error) => return report.add_check(Outcome::Failure, error.to_string()),
    };
    for sensor in job.sensors.iter().filter(|sensor| sensor.applies_to_relay(relay_name)) {
        match read_sensor_with_timeout(sensor) {
            Ok(reading) => report.add_check(Outcome::Ok, format!("sensor {} reads {reading}", sensor.name)),
            Err(error) => {
                let advice = "correct its [[sensor]] table in the job file, or limit its `relays`";
                report.add_check(Outcome::Failure, format!("sensor {} is unreadable: {error}; {advice}", sensor.name));
            }
        }
    }
}

/// Compares the rate that the kernel's buffer limits allow between two relays with the rate of each link.
fn check_socket_buffers(job: &Job, site: usize, health: &JobHealth, report: &mut Report) {
    for setting in ["tcp_rmem", "tcp_wmem"] {
        let text = std::fs::read_to_string(format!("/proc/sys/net/ipv4/{setting}")).unwrap_or_default();
        let Some(limit) = text.split_whitespace().nth(2).and_then(|field| field.parse::<u64>().ok()) else {
            report.add_check(Outcome::Warning, format!("cannot read net.ipv4.{setting}"));
            continue;
        };
        for link in health.links.iter().filter(|link| link.sites[0] == job.sites[site].name) {
            let Some(round_trip_seconds) = link.round_trip_seconds else { continue };
            let other_site = job.find_site(&link.sites[1]).expect("a site of the job");
            let max_rate = job.get_max_rate(site, other_site);
            let link_rate = max_rate.map_or(link.capacity_bits_per_second, BitRate::get_bits_per_second);
            // About half of a socket buffer is payload in flight.
            let stream_count = compute_max_tcp_stream_count(job, site, other_site) as f64;
            let allowed_rate = (stream_count * limit as f64 / 2.0 * 8.0 / round_trip_seconds) as u64;
            let message = format!("the maximum of net.ipv4.{setting}, {limit} bytes,");
            // The measured capacity is no bound if the buffers have lowered it, and more streams raise it only gradually.
            let transport = &link.transport.status;
            if !transport.uses_udp && transport.stream_limit == Some(StreamLimit::Window) && allowed_rate >= link_rate {
                let remedy = format!("the relays compensate with more streams, up to {}", format_rate(allowed_rate));
                let outcome = if transport.is_short_of_streams { Outcome::Warning } else { Outcome::Ok };
                report.add_check(outcome, format!("{message} may limit each stream to {}; {remedy}", link.sites[1]));
            } else if allowed_rate >= link_rate {
                let rate = format_rate(allowed_rate);
                report.add_check(Outcome::Ok, format!("{message} allows two relays {rate} to {}", link.sites[1]));
            } else {
                let rate = format_rate(allowed_rate);
                let advice = "ask an administrator to raise it, or add relays";
                report.add_check(Outcome::Warning, format!("{message} limits two relays to {rate}; {advice}"));
            }
        }
    }
}

pub(super) fn check_compute_node(report: &mut Report) {
    match extract_library().and_then(|path| create_join_marker(&path).map(|_| path)) {
        Ok(path) => report.add_check(Outcome::Ok, format!("the MPI library is extracted to {}", path.display())),
        Err(error) => report.add_check(Outcome::Failure, format!("{error:#}")),
    }
}
