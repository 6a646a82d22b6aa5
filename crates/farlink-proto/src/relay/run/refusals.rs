//! The records of refused submissions. Without one, the outcome of the previous run would pass for theirs.

use std::net::IpAddr;
use std::time::Duration;

use farlink_config::RunName;

use crate::relay::RelayEngine;
use crate::relay::run::launches::LaunchRecord;
use crate::relay::run::slot_table::RETENTION_DURATION;
use crate::wire::handshake::Client;
use crate::wire::routed::RunKey;
use crate::{Launch, OperatorRequest, Refusal, Time};

/// What a client's hello says about its submission.
pub(crate) enum SubmissionReport {
    Rank { rank: u32, launch: Launch },
    Launch(Launch),
    Exit { rank: Option<u32>, status: String, launch: Launch },
    Campaign,
}

impl SubmissionReport {
    pub fn describe_client(client: &Client) -> Option<Self> {
        match client {
            Client::Rank { identity, launch, .. } => Some(Self::Rank { rank: identity.rank, launch: launch.clone() }),
            Client::Operator(OperatorRequest::ReportLaunch(launch)) => Some(Self::Launch(launch.clone())),
            Client::Operator(OperatorRequest::ReportEarlyExit { rank, status, launch }) => {
                Some(Self::Exit { rank: Some(*rank), status: status.clone(), launch: launch.clone() })
            }
            Client::Operator(OperatorRequest::ReportInvalidLaunch { status, launch }) => {
                Some(Self::Exit { rank: None, status: status.clone(), launch: launch.clone() })
            }
            Client::Operator(OperatorRequest::ExchangeNotices(_)) => Some(Self::Campaign),
            _ => None,
        }
    }
}

impl RelayEngine {
    /// Records in the selected slot that a process of this site's `submission` got `refusal`. That is no use of the slot,
    /// which would exempt the submission from the limits.
    pub(crate) fn record_refused_submission(&mut self, now: Time, submission: &SubmissionReport, refusal: &Refusal) {
        if matches!(refusal, Refusal::WrongListener { .. }) {
            return;
        }
        let (job, is_mismatch) = (self.context.job.clone(), matches!(refusal, Refusal::JobMismatch { .. }));
        let is_limit = matches!(refusal, Refusal::TooManyRuns { .. } | Refusal::TooManyClients { .. });
        // The submission may have other rank counts.
        let ranks = &job.sites[self.context.site].ranks;
        let select_rank = |rank: Option<u32>| rank.filter(|rank| ranks.contains(rank)).unwrap_or(ranks.start);
        let cause = format!("relay {} refused it, because {refusal}", job.relays[self.context.relay].name);
        let subject = match submission {
            SubmissionReport::Launch(launch) => return self.report_launch(now, launch.clone()),
            SubmissionReport::Exit { rank, status, launch } => {
                self.report_early_exit(
                    now,
                    select_rank(*rank),
                    status.clone(),
                    &LaunchRecord::new(now, launch.clone()),
                );
                "a launch"
            }
            // The rank ends, and the report of its supervisor is refused too, so this counts as its exit.
            SubmissionReport::Rank { rank, launch } if is_mismatch => {
                self.report_early_exit(now, select_rank(Some(*rank)), cause, &LaunchRecord::new(now, launch.clone()));
                "a rank"
            }
            // The rank retries for some seconds, in which another run may end.
            SubmissionReport::Rank { rank, launch } if is_limit => {
                let launch = LaunchRecord::new(now, launch.clone());
                self.record_apparent_failure(now, select_rank(Some(*rank)), cause, Some(&launch));
                "a rank"
            }
            SubmissionReport::Rank { .. } => return,
            SubmissionReport::Campaign => "a `farlink launch`",
        };
        if is_mismatch || is_limit {
            self.slot.last_mismatch = Some((now, format!("{subject} of its site, because {refusal}")));
        }
    }

    /// Records the `refusal` of a LAN client with another protocol version, whose run name cannot be decoded.
    pub(crate) fn record_other_release(&mut self, now: Time, refusal: &Refusal) {
        let description = format!("a rank or a command of its site, because {refusal}");
        self.other_release_refusal = Some((now, description));
    }

    /// Records a launch of `run_name` at `address` that could not authenticate. Anyone can claim that, so it fails no
    /// submission, and creates no slot.
    pub(crate) fn report_other_secret(&mut self, now: Time, address: IpAddr, run_name: Option<&RunName>) {
        let name = &self.context.job.relays[self.context.relay].name;
        let status = format!("relay {name} refused a launch from {address}, which has another secret");
        let mut has_slot = false;
        self.for_each_slot_with_name(run_name, |engine| {
            engine.record_apparent_failure(now, engine.get_first_rank(), status.clone(), None);
            has_slot = true;
        });
        if let Some(name) = run_name.filter(|_| !has_slot) {
            let description = format!("a launch of run {name} from {address}, which has another secret");
            self.unknown_run_refusal = Some((now, description));
        }
    }

    /// Returns [`RelayStatus::last_mismatch`](crate::RelayStatus::last_mismatch) of the selected slot.
    pub(crate) fn describe_last_refusal(&self, now: Time) -> Option<(String, Duration)> {
        // These belong to no slot. Where all runs have names, no rank is admitted to the one without, so they must expire.
        let unknown_run = self.unknown_run_refusal.iter().filter(|_| self.slot.key == RunKey::UNNAMED);
        let mut others = self.other_release_refusal.iter().chain(unknown_run);
        let refusal = self.slot.last_mismatch.as_ref().or(others.find(|(time, _)| now - *time < RETENTION_DURATION));
        refusal.map(|(time, description)| (description.clone(), now - *time))
    }

    /// Shows operators a failed start of `rank`, which fails no submission of another site.
    fn record_apparent_failure(&mut self, now: Time, rank: u32, status: String, launch: Option<&LaunchRecord>) {
        self.slot.membership.startup.report_early_exit(now, rank, status);
        self.supersede_runs(now, launch);
        self.slot.membership.launches.mark_change();
        self.context.invalidate_routes();
    }
}
