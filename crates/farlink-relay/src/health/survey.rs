//! Requests to relays from a machine that may reach only some of their addresses.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use farlink_config::{Job, Relay, Secret};
use farlink_net::OperatorClient;
use farlink_proto::{CloseReason, ConnectError, Network, OperatorRequest, Refusal, RelayStatus, RouteRow, RunTotals};

use super::routes::{RouteTable, iter_heard_relays};

/// The relays end a test within this time, even on a slow link and behind an earlier test.
const ROUTE_TEST_TIMEOUT: Duration = Duration::from_secs(120);
/// The longest further wait for a relay that only a row names, and that may have stopped since.
const INDIRECT_ROW_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A relay's status, or a description of why neither of its addresses gave one.
pub type Answer = Result<RelayStatus, RequestError>;

/// The failure of a request on every address that was tried.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{description}")]
pub struct RequestError {
    /// Each address with its error.
    pub description: String,
    /// Whether a process answered, but with another secret, job file or version.
    pub is_misconfiguration: bool,
}

/// Sends operator requests to the relays of a job.
#[derive(Clone, Debug)]
pub struct Surveyor {
    /// The job.
    pub job: Arc<Job>,
    /// The job's secret.
    pub secret: Secret,
    /// The time that each address may take.
    pub timeout: Duration,
    /// If set, only this site's relays are asked, and only on their `lan_address`.
    pub site: Option<usize>,
}

impl Surveyor {
    /// Asks all relays at once. The result is indexed like `Job::relays`, with `None` for those outside `site`.
    pub fn collect_answers(&self) -> Vec<Option<Answer>> {
        self.ask_selected_relays(&OperatorRequest::GetStatus)
    }

    fn ask_selected_relays(&self, request: &OperatorRequest) -> Vec<Option<Answer>> {
        self.ask_relays(request, |relay| self.site.is_none_or(|site| self.job.relays[relay].site == site))
    }

    /// Like `collect_answers`, after a test of all routes. The answers have only rows whose test began after this call.
    pub fn test_routes(&self) -> Vec<Option<Answer>> {
        self.test_routes_until(Instant::now() + ROUTE_TEST_TIMEOUT)
    }

    /// Like `test_routes`, without the rows that arrive after `deadline`.
    pub fn test_routes_until(&self, deadline: Instant) -> Vec<Option<Answer>> {
        let test_id = rand::random();
        self.wait_for_rows(&OperatorRequest::TestRoutes { test_id }, deadline, |row| row.test_ids.contains(&test_id))
    }

    /// Like `test_routes` for a command that repeats: the relays test at their own interval.
    pub fn monitor_routes(&self) -> Vec<Option<Answer>> {
        self.wait_for_rows(&OperatorRequest::MonitorRoutes, Instant::now() + ROUTE_TEST_TIMEOUT, |_| true)
    }

    /// Repeats `request` until every relay that is heard has a row for which `is_current` holds. The others are removed.
    fn wait_for_rows(
        &self,
        request: &OperatorRequest,
        deadline: Instant,
        is_current: impl Fn(&RouteRow) -> bool,
    ) -> Vec<Option<Answer>> {
        let (start_time, mut answers) = (Instant::now(), self.ask_selected_relays(request));
        let mut deadline = deadline.min(start_time + ROUTE_TEST_TIMEOUT);
        loop {
            answers.iter_mut().flatten().flatten().for_each(|status| status.routes.rows.retain(&is_current));
            let statuses = Vec::from_iter(answers.iter().flatten().flatten());
            let missing_relays = RouteTable::merge_statuses(&self.job, &statuses).missing_relays;
            if !statuses
                .iter()
                .flat_map(|status| iter_heard_relays(status))
                .any(|relay| missing_relays.contains(&relay))
            {
                deadline = deadline.min(Instant::now() + INDIRECT_ROW_TIMEOUT);
            }
            if missing_relays.is_empty() || Instant::now() >= deadline {
                return answers;
            }
            std::thread::sleep((start_time.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL));
            // Relays that gave no status are left out, so that no round waits for a timeout.
            let new_answers = self.ask_relays(request, |relay| matches!(answers[relay], Some(Ok(_))));
            answers = new_answers.into_iter().zip(answers).map(|(new, old)| new.or(old)).collect();
        }
    }

    /// Sends `request` to every address of the selected relays at once, so a relay may receive it twice.
    pub fn ask_relays(&self, request: &OperatorRequest, is_selected: impl Fn(usize) -> bool) -> Vec<Option<Answer>> {
        let start_request = |relay| is_selected(relay).then(|| self.start_request(relay, request));
        let pending: Vec<_> = (0..self.job.relays.len()).map(start_request).collect();
        pending.into_iter().map(|wait_for_answer| wait_for_answer.map(|wait_for_answer| wait_for_answer())).collect()
    }

    /// Returns the totals in the run `run_id` of all ranks that any of the selected relays has heard.
    pub fn collect_totals(&self, run_id: u64, is_selected: impl Fn(usize) -> bool) -> Option<RunTotals> {
        let answers = self.ask_relays(&OperatorRequest::GetRankTotals { run_id }, is_selected);
        let runs = answers.iter().flatten().flatten().flat_map(|status| &status.runs);
        let mut rank_totals = Vec::from_iter(runs.flat_map(|run| &run.rank_totals).copied());
        // A relay that a rank has left has older totals, and the last entry of each rank remains.
        rank_totals.sort_by_key(|(_, totals)| (totals.elapsed_milliseconds, totals.sent_bytes));
        let latest_totals: BTreeMap<_, _> = rank_totals.into_iter().collect();
        RunTotals::combine_ranks(latest_totals.values())
    }

    /// Sends one request. A request that changes the relay goes to one address at a time: a late copy could
    /// otherwise undo the next request.
    pub fn send_request(&self, relay: usize, request: &OperatorRequest) -> Answer {
        if *request == OperatorRequest::GetStatus {
            return self.start_request(relay, request)();
        }
        select_answer(
            &self.job,
            relay,
            self.list_networks().map(|network| (network, self.ask_relay(relay, network, request))),
        )
    }

    fn list_networks(&self) -> impl Iterator<Item = Network> + use<> {
        [Network::Lan].into_iter().chain(self.site.is_none().then_some(Network::Wan))
    }

    fn ask_relay(
        &self,
        relay: usize,
        network: Network,
        request: &OperatorRequest,
    ) -> Result<RelayStatus, ConnectError> {
        OperatorClient::new(&self.job, &self.secret, self.timeout).send_request(relay, network, request.clone())
    }

    /// Asks on each address in parallel, and returns the function that waits for the first success.
    fn start_request(&self, relay: usize, request: &OperatorRequest) -> impl FnOnce() -> Answer + use<> {
        let (sender, receiver) = mpsc::channel();
        for network in self.list_networks() {
            let (surveyor, sender, request) = (self.clone(), sender.clone(), request.clone());
            std::thread::spawn(move || sender.send((network, surveyor.ask_relay(relay, network, &request))).is_ok());
        }
        let job = self.job.clone();
        move || select_answer(&job, relay, receiver.into_iter())
    }
}

fn select_answer(
    job: &Job,
    relay: usize,
    results: impl Iterator<Item = (Network, Result<RelayStatus, ConnectError>)>,
) -> Answer {
    let (mut descriptions, mut is_misconfiguration) = (Vec::new(), false);
    for (network, result) in results {
        let error = match result {
            Ok(status) => return Ok(status),
            Err(error) => error,
        };
        is_misconfiguration |= error.is_misconfiguration();
        descriptions.push(describe_request_error(job, relay, network, &error));
    }
    descriptions.sort();
    Err(RequestError { description: descriptions.join("; "), is_misconfiguration })
}

fn is_connection_refused(error: &ConnectError) -> bool {
    matches!(error, ConnectError::Closed(CloseReason::Transport(cause)) if cause.contains("refused"))
}

/// Like `describe_dial_error`, for a machine that may be no gateway, and so need not reach any `wan_address`.
pub(super) fn describe_request_error(job: &Job, relay: usize, network: Network, error: &ConnectError) -> String {
    let is_unreachable = match error {
        ConnectError::Closed(CloseReason::Transport(_)) => !is_connection_refused(error),
        error => *error == ConnectError::Timeout,
    };
    let Relay { lan_address, wan_address, .. } = &job.relays[relay];
    match network {
        Network::Wan if is_unreachable => {
            format!("wan_address {wan_address}: {error} (only gateways need this address)")
        }
        Network::Wan => describe_dial_error(job, wan_address, network, error),
        Network::Lan => describe_dial_error(job, lan_address, network, error),
    }
}

/// Names the address and the cause, and what to change.
pub(super) fn describe_dial_error(job: &Job, address: impl Display, network: Network, error: &ConnectError) -> String {
    let key = if network == Network::Lan { "lan_address" } else { "wan_address" };
    let advice = match error {
        ConnectError::Closed(CloseReason::Authentication) => {
            "copy one secret file to every site; where it was replaced, restart the relays and the ranks, which read it \
             only at their start"
        }
        _ if is_connection_refused(error) => {
            "is the relay running? Start `farlink relay` on its gateway, or correct this address in the job file"
        }
        // The address that this relay cannot dial is not the cause.
        ConnectError::InboundRefused(_) => {
            return format!(
                "{error} (give every site the same secret file, job file and release; after a change, restart that site's \
                 relays and ranks)"
            );
        }
        ConnectError::Timeout if network == Network::Lan => {
            "only the relay's own site needs this port; there, does a firewall drop it, or is the relay or its gateway down?"
        }
        ConnectError::Timeout => "does a firewall drop this port, or is the relay or its gateway down?",
        ConnectError::Refused(Refusal::VersionMismatch { .. }) => "install the same release at every site",
        ConnectError::Refused(Refusal::JobMismatch { .. }) => {
            "make the copies agree, and restart the relays and the ranks after a change"
        }
        ConnectError::Refused(_) => "correct this address in the job file",
        ConnectError::Closed(_) if network == Network::Lan => {
            "expected on a host of another site; only at the relay's own site, check this address and its gateway"
        }
        ConnectError::Closed(_) => "check this address in the job file, the route to it, and that its gateway is up",
    };
    format!("{key} {address}: {} ({advice})", error.describe_error(job))
}
