//! Reports the ranks that wait in the site's own `MPI_Init`, so that every site can name those that are absent, and ends
//! them at `join_timeout`.

use std::collections::HashMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{io, thread};

use farlink_config::preload::{JoinStage, get_lock_path, read_join_marker};
use farlink_config::{Job, Secret, format_duration, print_diagnostic};
use farlink_net::OperatorClient;
use farlink_proto::{Network, OperatorRequest, RankSet, Startup, compute_initialization_report_interval};
use nix::sys::signal::{Signal, kill};

use super::REPORT_TIMEOUT;
use super::orphans::find_rank_process;

/// The least time before the first notice, and between two of them.
const NOTICE_INTERVAL: Duration = Duration::from_secs(10);

/// Most programs have left `MPI_Init` by then, and need no report.
const FIRST_REPORT_DELAY: Duration = Duration::from_secs(1);

/// Starts a thread that runs until each of `markers`, a world rank and its join marker, shows that the rank joins.
pub fn start_reporting(job: Job, secret: Secret, site: usize, mut markers: Vec<(u32, PathBuf)>) -> io::Result<()> {
    let report_until_joined = move || {
        let (client, mut notice) =
            (OperatorClient::new(&job, &secret, REPORT_TIMEOUT), (Instant::now(), String::new()));
        let interval = compute_initialization_report_interval(&job, site);
        let mut relays: Vec<_> = job.sites[site].relays.clone().collect();
        // A launcher starts all supervisors at once, and their reports must not arrive together, or at one relay.
        rand::seq::SliceRandom::shuffle(&mut relays[..], &mut rand::rng());
        let mut delay = FIRST_REPORT_DELAY + interval.mul_f64(rand::random());
        // Each program of a script has its own timeout.
        let mut start_times = HashMap::new();
        while !markers.is_empty() {
            thread::sleep(std::mem::replace(&mut delay, interval));
            markers.retain(|(_, path)| read_join_marker(path) != JoinStage::Joining);
            for &(rank, ref marker) in
                markers.iter().filter(|(_, path)| read_join_marker(path) == JoinStage::Initializing)
            {
                if let Some(pid) = find_rank_process(&get_lock_path(marker))
                    && start_times.entry(pid).or_insert_with(Instant::now).elapsed() >= job.join_timeout
                {
                    let (timeout, site) = (format_duration(job.join_timeout), &job.sites[site].name);
                    print_diagnostic(&format!(
                        "join_timeout ({timeout}) expired: rank {rank} of site {site} is still in the site's own MPI_Init"
                    ));
                    let _ = kill(pid, Signal::SIGKILL);
                    continue;
                }
                let request = OperatorRequest::ReportInitialization { rank };
                // The relays of a site tell each other only if its ranks use subsets of them.
                let report_count = if job.has_relay_subsets(site) { 1 } else { relays.len() };
                let answers =
                    relays.iter().filter_map(|relay| client.send_request(*relay, Network::Lan, request.clone()).ok());
                let views: Vec<_> = answers.take(report_count).map(|status| status.startup).collect();
                if let Some(text) = describe_wait(&job, rank, &views)
                    && notice.0.elapsed() >= NOTICE_INTERVAL
                    && notice.1 != text
                {
                    print_diagnostic(&format!("site {:?} is waiting to join: {text}", job.sites[site].name));
                    notice = (Instant::now(), text);
                }
            }
        }
    };
    farlink_net::spawn_thread("farlink-report".into(), report_until_joined).map(drop)
}

/// Describes what the site of `rank` waits for, if that is its lowest waiting rank in each relay's view.
fn describe_wait(job: &Job, rank: u32, views: &[Startup]) -> Option<String> {
    let site_ranks = RankSet::from(job.sites[job.find_site_of_rank(rank)].ranks.clone());
    let is_lowest = |view: &Startup| view.started.intersect_with(&site_ranks).iter_ranks().next() == Some(rank);
    let mut startup = Startup::default();
    views.iter().for_each(|view| startup.merge_view(view));
    (!views.is_empty() && views.iter().all(is_lowest)).then(|| startup.describe_delay(job, &site_ranks))
}
