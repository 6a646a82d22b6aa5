//! One thread for each relay of the site, which repeats the launcher's latest request.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use farlink_campaign::REFUSED_LAUNCH_LABEL;
use farlink_config::{Job, Secret, format_duration};
use farlink_net::OperatorClient;
use farlink_proto::{CampaignRequest, CampaignView, ConnectError, Launch, Network, OperatorRequest};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// An agreement takes three exchanges between the sites, and each waits for up to one interval.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The same while the ranks of all sites run.
const STEADY_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// What the last answer of a relay has shown.
#[derive(Default)]
struct RelayState {
    error: Option<ConnectError>,
    has_early_end: bool,
}

pub struct RelayClients {
    job: Arc<Job>,
    secret: Secret,
    first_relay: usize,
    senders: Vec<Sender<(CampaignRequest, Duration)>>,
    last_request: Option<(CampaignRequest, Duration)>,
    answers: Receiver<(usize, Result<CampaignView, ConnectError>)>,
    /// Indexed from `first_relay`.
    states: Vec<RelayState>,
}

impl RelayClients {
    pub fn start_threads(job: &Arc<Job>, secret: &Secret, site: usize) -> io::Result<Self> {
        let ((answer_sender, answers), relays) = (mpsc::channel(), job.sites[site].relays.clone());
        let start_thread = |relay| {
            let (job, secret, answer_sender) = (job.clone(), secret.clone(), answer_sender.clone());
            let (sender, requests) = mpsc::channel::<(CampaignRequest, Duration)>();
            let repeat_requests = move || {
                let client = OperatorClient::new(&job, &secret, REQUEST_TIMEOUT);
                let mut latest = requests.recv().ok();
                while let Some((request, interval)) = requests.try_iter().last().or(latest) {
                    let exchange = OperatorRequest::ExchangeNotices(Box::new(request.clone()));
                    let result = client.send_request(relay, Network::Lan, exchange);
                    let _ = answer_sender.send((relay, result.map(|status| status.campaign.unwrap_or_default())));
                    latest = match requests.recv_timeout(interval) {
                        Err(RecvTimeoutError::Timeout) => Some((request, interval)),
                        result => result.ok(),
                    };
                }
            };
            farlink_net::spawn_thread("farlink-notice".into(), repeat_requests).map(|_| sender)
        };
        Ok(Self {
            job: job.clone(),
            secret: secret.clone(),
            first_relay: relays.start,
            senders: relays.clone().map(start_thread).collect::<io::Result<_>>()?,
            last_request: None,
            answers,
            states: relays.map(|_| RelayState::default()).collect(),
        })
    }

    /// Sends `request` at once if it is new.
    pub fn set_request(&mut self, request: CampaignRequest, is_steady: bool) {
        let request = (request, if is_steady { STEADY_POLL_INTERVAL } else { POLL_INTERVAL });
        if self.last_request.as_ref() != Some(&request) {
            self.senders.iter().for_each(|sender| sender.send(request.clone()).expect("the thread runs"));
            self.last_request = Some(request);
        }
    }

    /// Waits up to `timeout` for an answer. Returns the views that have arrived, each with its relay.
    pub fn receive_views(&mut self, timeout: Duration) -> Vec<(usize, CampaignView)> {
        let mut views = Vec::new();
        for (relay, result) in self.answers.recv_timeout(timeout).into_iter().chain(self.answers.try_iter()) {
            let (state, name) = (&mut self.states[relay - self.first_relay], &self.job.relays[relay].name);
            match (&state.error, &result) {
                (None, Err(error)) => tracing::warn!("cannot reach relay {name}: {}", error.describe_error(&self.job)),
                (Some(_), Ok(_)) => tracing::info!("relay {name} answers again"),
                _ => {}
            }
            state.error = result.as_ref().err().cloned();
            views.extend(result.ok().map(|view| (relay, view)));
        }
        views
    }

    /// Returns an error if every relay has refused this process for its secret, job file or version. It then reports a
    /// failed start as `farlink exec` does, so that `farlink status` no longer shows the previous run.
    pub fn check_configuration(&self) -> anyhow::Result<()> {
        let errors = self.states.iter().map(|state| state.error.as_ref().filter(|error| error.is_misconfiguration()));
        match errors.collect::<Option<Vec<_>>>().as_deref() {
            Some([error, ..]) => {
                let message =
                    format!("every relay of the site refuses this launch: {}", error.describe_error(&self.job));
                self.report_failed_start(1, &message);
                anyhow::bail!(message)
            }
            _ => Ok(()),
        }
    }

    /// Makes `farlink status` show that this launch exits with `exit_status`, before the start of its ranks.
    pub fn report_failed_start(&self, exit_status: u8, message: &str) {
        let label = Some(REFUSED_LAUNCH_LABEL.parse().expect("the label is short and printable"));
        let launch = Launch { id: rand::random(), submission: None, label, age: Duration::ZERO };
        let request =
            OperatorRequest::ReportInvalidLaunch { status: format!("exit status: {exit_status}; {message}"), launch };
        let client = OperatorClient::new(&self.job, &self.secret, REQUEST_TIMEOUT);
        for relay in self.first_relay..self.first_relay + self.states.len() {
            client.send_report(relay, Network::Lan, request.clone());
        }
    }

    /// Warns once if the job of `relay`, which ends after `relay_time_left`, does not last for `run_time_left`.
    pub fn check_relay_end(&mut self, relay: usize, relay_time_left: Duration, run_time_left: Option<Duration>) {
        // A relay in the ranks' own allocation has the same end, apart from rounding.
        let is_early = run_time_left.is_none_or(|time_left| relay_time_left + REQUEST_TIMEOUT < time_left);
        if is_early && !std::mem::replace(&mut self.states[relay - self.first_relay].has_early_end, true) {
            let format_seconds = |duration: Duration| format_duration(Duration::from_secs(duration.as_secs()));
            let run_end = run_time_left.map_or_else(
                || "has no deadline".to_owned(),
                |time_left| format!("may run for {}", format_seconds(time_left)),
            );
            let (name, relay_end) = (&self.job.relays[relay].name, format_seconds(relay_time_left));
            tracing::warn!(
                "the job of relay {name} ends in {relay_end}, and this launch {run_end}; submit the relay again"
            );
        }
    }

    /// Returns the names of the relays of which `check_relay_end` has warned.
    pub fn list_early_relays(&self) -> Vec<&str> {
        let relays = self.states.iter().zip(&self.job.relays[self.first_relay..]);
        relays.filter(|(state, _)| state.has_early_end).map(|(_, relay)| relay.name.as_str()).collect()
    }
}
