//! Reports the ranks that wait in the site's own `MPI_Init`, so that `farlink status` names only those that are absent.

use std::path::PathBuf;
use std::{io, thread};

use farlink_config::preload::{JoinStage, read_join_marker};
use farlink_config::{Job, Secret};
use farlink_net::OperatorClient;
use farlink_proto::{Network, OperatorRequest, compute_initialization_report_interval};

use super::REPORT_TIMEOUT;

/// Starts a thread that runs until each of `markers`, a world rank and its join marker, shows that the rank joins.
pub fn start_reporting(job: Job, secret: Secret, site: usize, mut markers: Vec<(u32, PathBuf)>) -> io::Result<()> {
    let report_until_joined = move || {
        let client = OperatorClient::new(&job, &secret, REPORT_TIMEOUT);
        let (interval, relays) = (compute_initialization_report_interval(&job, site), &job.sites[site].relays);
        // A launcher starts all supervisors at once, and their reports must not arrive together.
        thread::sleep(interval.mul_f64(rand::random()));
        let mut relay = rand::random_range(relays.clone());
        while !markers.is_empty() {
            thread::sleep(interval);
            markers.retain(|&(rank, ref path)| {
                let stage = read_join_marker(path);
                // One relay suffices, because it tells the others.
                for _ in relays.clone().filter(|_| stage == JoinStage::Initializing) {
                    match client.send_request(relay, Network::Lan, OperatorRequest::ReportInitialization { rank }) {
                        Ok(_) => break,
                        Err(_) => relay = if relay + 1 < relays.end { relay + 1 } else { relays.start },
                    }
                }
                stage != JoinStage::Joining
            });
        }
    };
    thread::Builder::new().name("farlink-report".into()).spawn(report_until_joined).map(drop)
}
