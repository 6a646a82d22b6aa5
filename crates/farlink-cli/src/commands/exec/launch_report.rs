//! Tells the relays of a site that its ranks have been launched, long before a program may call Farlink.

use std::path::PathBuf;
use std::thread;

use farlink_config::preload::{JoinStage, read_join_marker};
use farlink_config::{Job, RunLabel, Secret};
use farlink_net::{OperatorClient, read_clock};
use farlink_proto::{LAUNCH_REPORT_INTERVAL, Launch, Network, OperatorRequest, Time};

use super::REPORT_TIMEOUT;

/// The start of this process.
#[derive(Clone)]
pub struct LaunchIdentity {
    pub supervisor_id: u64,
    pub submission: Option<u64>,
    pub label: Option<RunLabel>,
    pub start_time: Time,
}

impl LaunchIdentity {
    pub fn describe_launch(&self) -> Launch {
        let (id, submission, label) = (self.supervisor_id, self.submission, self.label.clone());
        Launch { id, submission, label, age: read_clock() - self.start_time }
    }
}

/// Starts a thread for each relay of `site`, which reports the launch until the rank of `marker` connects.
pub fn start_reporting(
    job: &Job,
    secret: &Secret,
    site: usize,
    identity: &LaunchIdentity,
    marker: PathBuf,
) -> std::io::Result<()> {
    job.sites[site].relays.clone().try_for_each(|relay| {
        let (job, secret, identity, marker) = (job.clone(), secret.clone(), identity.clone(), marker.clone());
        let report_until_joined = move || {
            let client = OperatorClient::new(&job, &secret, REPORT_TIMEOUT);
            while read_join_marker(&marker) != JoinStage::Joining {
                client.send_report(relay, Network::Lan, OperatorRequest::ReportLaunch(identity.describe_launch()));
                thread::sleep(LAUNCH_REPORT_INTERVAL);
            }
        };
        farlink_net::spawn_thread("farlink-launch".into(), report_until_joined).map(drop)
    })
}
