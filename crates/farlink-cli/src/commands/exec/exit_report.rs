//! Tells the relays of a site that one of its ranks has ended.

use std::thread::{self, Scope};

use farlink_campaign::OBSERVED_SIGNAL_ID;
use farlink_config::{Job, Secret};
use farlink_net::OperatorClient;
use farlink_proto::{Network, OperatorRequest, SignalRequest};

use super::REPORT_TIMEOUT;
use super::launch_report::LaunchIdentity;

pub struct ExitReporter<'a> {
    job: &'a Job,
    site: usize,
    client: OperatorClient<'a>,
}

impl<'a> ExitReporter<'a> {
    pub fn new(job: &'a Job, secret: &Secret, site: usize) -> Self {
        Self { job, site, client: OperatorClient::new(job, secret, REPORT_TIMEOUT) }
    }

    /// Sends `request`, which is a report on `rank`, to every relay of the site on threads of `scope`.
    pub fn send_report<'scope>(&'scope self, scope: &'scope Scope<'scope, '_>, rank: u32, request: &OperatorRequest) {
        for relay in self.job.sites[self.site].relays.clone() {
            let request = request.clone();
            let send_request = move || {
                // Without the report the other ranks still fail, after `failure_timeout`.
                if !self.client.send_report(relay, Network::Lan, request) {
                    tracing::debug!(rank, relay = self.job.relays[relay].name, "the exit report failed");
                }
            };
            if thread::Builder::new().spawn_scoped(scope, send_request.clone()).is_err() {
                send_request();
            }
        }
    }

    /// Returns the request that adds to the log of the run `run_id` that a rank has got the signal `number`.
    pub fn describe_signal(&self, run_id: u64, number: i32) -> OperatorRequest {
        let signals = vec![SignalRequest { id: OBSERVED_SIGNAL_ID, site: self.job.sites.len(), number }];
        OperatorRequest::SendSignals { run_id, signals }
    }

    /// Sends the request of `describe_signal`, and returns whether a relay has answered.
    pub fn report_signal(&self, run_id: u64, number: i32) -> bool {
        let request = &self.describe_signal(run_id, number);
        thread::scope(|scope| {
            let send_request = |relay| move || self.client.send_report(relay, Network::Lan, request.clone());
            let relays = self.job.sites[self.site].relays.clone();
            let threads = Vec::from_iter(
                relays.flat_map(|relay| thread::Builder::new().spawn_scoped(scope, send_request(relay))),
            );
            threads.into_iter().any(|thread| thread.join().expect("a request does not panic"))
        })
    }

    /// Reports the world ranks that were killed with the process `supervisor`. It ends the calling process after
    /// `REPORT_TIMEOUT`, because the launcher may wait for that, and a name lookup has no timeout.
    pub fn report_killed_ranks(&self, ranks: &[u32], supervisor: u64) {
        let _ = thread::Builder::new().spawn(|| {
            thread::sleep(REPORT_TIMEOUT);
            std::process::exit(0)
        });
        thread::scope(|scope| {
            for &rank in ranks {
                let status = "killed with its `farlink exec`".to_owned();
                self.send_report(scope, rank, &OperatorRequest::ReportExit { rank, supervisor, status });
            }
        });
    }
}

/// A start that is in progress. Dropping it reports that the world rank `rank` has ended with `exit_code`.
pub struct PendingStart<'a> {
    pub reporter: &'a ExitReporter<'a>,
    pub identity: &'a LaunchIdentity,
    pub rank: u32,
    pub exit_code: u8,
}

impl PendingStart<'_> {
    /// Ends the start without a report, and looks up the relays for later ones. That starts threads, so it follows the forks.
    pub fn mark_complete(self) {
        let ExitReporter { job, site, client } = self.reporter;
        job.sites[*site].relays.clone().for_each(|relay| client.remember_addresses(relay, Network::Lan));
        std::mem::forget(self);
    }
}

impl Drop for PendingStart<'_> {
    fn drop(&mut self) {
        let (rank, status) = (self.rank, format!("exit status: {}", self.exit_code));
        let request = OperatorRequest::ReportEarlyExit { rank, status, launch: self.identity.describe_launch() };
        thread::scope(|scope| self.reporter.send_report(scope, rank, &request));
    }
}
