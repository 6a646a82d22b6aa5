//! The records of refused submissions. Without one, the outcome of the previous run would pass for theirs.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use farlink_config::{NamedRun, RunName};

use crate::relay::RelayEngine;
use crate::relay::run::launches::LaunchRecord;
use crate::relay::run::slot_table::{RETENTION_DURATION, SlotAccess};
use crate::wire::handshake::{Client, Hello};
use crate::wire::routed::RunKey;
use crate::{Launch, OperatorRequest, Refusal, Time};

/// Far more than the slots of a relay. Unauthenticated clients choose the names, so their count needs a limit.
const MAX_UNKNOWN_NAME_COUNT: usize = 1024;

/// The launches with another secret or release whose run names have no slot.
#[derive(Default)]
pub(crate) struct UnknownRunRefusal {
    /// The latest launch of each name.
    launches: BTreeMap<RunName, RefusedLaunch>,
}

impl UnknownRunRefusal {
    /// Evicts the oldest launch beyond `MAX_UNKNOWN_NAME_COUNT`.
    fn insert_launch(&mut self, name: RunName, launch: RefusedLaunch) {
        self.launches.insert(name, launch);
        if self.launches.len() > MAX_UNKNOWN_NAME_COUNT {
            let oldest = self.launches.iter().min_by_key(|(_, launch)| launch.time).map(|(name, _)| name.clone());
            self.launches.retain(|name, _| Some(name) != oldest.as_ref());
        }
    }
}

struct RefusedLaunch {
    time: Time,
    /// For the report without a run name.
    description: String,
    /// For the slot of its run name, once another relay has reported it.
    status: String,
}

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

    /// Records the `refusal` of a LAN client with another protocol version. Its `hello` is absent if it has another
    /// format, and may then be that of a submission with any run name.
    pub(crate) fn record_other_release(&mut self, now: Time, refusal: &Refusal, hello: Option<Hello>) {
        let description = format!("a rank or a command of its site, because {refusal}");
        self.other_release_refusal = Some((now, description.clone()));
        let status =
            format!("relay {} refused it, because {refusal}", self.context.job.relays[self.context.relay].name);
        let Some(Hello { client, run, .. }) = hello else {
            return self.for_each_slot(|engine| engine.record_refused_start(now, status.clone(), None));
        };
        if SlotAccess::classify_client(&client) == SlotAccess::Submission {
            let launch = match SubmissionReport::describe_client(&client) {
                Some(
                    SubmissionReport::Rank { launch, .. }
                    | SubmissionReport::Launch(launch)
                    | SubmissionReport::Exit { launch, .. },
                ) => Some(LaunchRecord::new(now, launch)),
                Some(SubmissionReport::Campaign) | None => None,
            };
            let run_name = run.as_ref().map(|run| &run.name);
            self.record_refusal_for_name(now, run_name, launch.as_ref(), [description, status]);
        }
    }

    /// Records a launch of `run_name` at `address` that could not authenticate. Anyone can claim that, so it fails no
    /// submission, and creates no slot that the other relays lack.
    pub(crate) fn report_other_secret(&mut self, now: Time, address: IpAddr, run_name: Option<&RunName>) {
        let name = &self.context.job.relays[self.context.relay].name;
        let status = format!("relay {name} refused a launch from {address}, which has another secret");
        let run = run_name.map_or("", RunName::as_str);
        let description = format!("a launch of run {run} from {address}, which has another secret");
        self.record_refusal_for_name(now, run_name, None, [description, status]);
    }

    fn record_refusal_for_name(
        &mut self,
        now: Time,
        run_name: Option<&RunName>,
        launch: Option<&LaunchRecord>,
        [description, status]: [String; 2],
    ) {
        let mut has_slot = false;
        self.for_each_slot_with_name(run_name, |engine| {
            engine.record_refused_start(now, status.clone(), launch);
            has_slot = true;
        });
        if let Some(name) = run_name.filter(|_| !has_slot) {
            let launch = RefusedLaunch { time: now, description, status };
            self.unknown_run_refusal.get_or_insert_default().insert_launch(name.clone(), launch);
        }
    }

    /// Returns whether a launch with the name of `run` has been refused, and no other relay has reported that name since.
    pub(crate) fn has_pending_refusal(&self, run: &NamedRun) -> bool {
        self.unknown_run_refusal.as_ref().is_some_and(|refusal| refusal.launches.contains_key(&run.name))
    }

    /// Creates the slot of `run`, which another relay has, if a launch of that name has been refused for lack of
    /// one, as after a restart. Returns the status of that launch, unless it precedes `run_start_time`, the start of
    /// the latest run that the other relay reports.
    pub(crate) fn create_slot_for_refusal(
        &mut self,
        now: Time,
        run: &NamedRun,
        run_start_time: Option<Time>,
    ) -> Option<String> {
        let launch = self.unknown_run_refusal.as_mut()?.launches.remove(&run.name);
        // An outage can delay the report for as long as the other relay retains the previous outcome.
        let RefusedLaunch { time, status, .. } = launch.filter(|launch| now - launch.time < RETENTION_DURATION)?;
        // A client has created the slot since, so it belongs to a later submission.
        if self.get_slots().find_slot(RunKey::new(Some(run))).is_some() {
            return None;
        }
        self.enter_slot(now, (Some(run), SlotAccess::Member), |engine| engine.slot.record_use(time)).ok()?;
        (run_start_time <= Some(time)).then_some(status)
    }

    /// Returns [`RelayStatus::last_mismatch`](crate::RelayStatus::last_mismatch) of the selected slot.
    pub(crate) fn describe_last_refusal(&self, now: Time) -> Option<(String, Duration)> {
        // These belong to no slot. Where all runs have names, no rank is admitted to the one without, so they must expire.
        let unknown_run = self.unknown_run_refusal.iter().filter(|_| self.slot.key == RunKey::UNNAMED);
        let latest_launch = unknown_run.flat_map(|refusal| refusal.launches.values()).max_by_key(|launch| launch.time);
        let unknown_run = latest_launch.map(|launch| (launch.time, launch.description.clone()));
        let mut others = self.other_release_refusal.clone().into_iter().chain(unknown_run);
        let refusal = self.slot.last_mismatch.clone().or(others.find(|(time, _)| now - *time < RETENTION_DURATION));
        refusal.map(|(time, description)| (description, now - time))
    }

    /// Like `record_apparent_failure`, if the rank is unknown.
    pub(crate) fn record_refused_start(&mut self, now: Time, status: String, launch: Option<&LaunchRecord>) {
        self.record_apparent_failure(now, self.get_first_rank(), status, launch);
    }

    /// Shows operators a failed start of `rank`, which fails no submission of another site.
    fn record_apparent_failure(&mut self, now: Time, rank: u32, status: String, launch: Option<&LaunchRecord>) {
        self.slot.membership.startup.report_early_exit(now, rank, status);
        self.supersede_runs(now, launch);
        self.slot.membership.launches.mark_change();
        self.context.invalidate_routes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_unknown_name_is_evicted_at_the_limit() {
        let mut refusal = UnknownRunRefusal::default();
        let create_name = |index: usize| format!("member-{}", MAX_UNKNOWN_NAME_COUNT - index).parse().unwrap();
        for index in 0..=MAX_UNKNOWN_NAME_COUNT {
            let launch = RefusedLaunch { time: Time(index as u64), description: String::new(), status: String::new() };
            refusal.insert_launch(create_name(index), launch);
        }
        assert_eq!(refusal.launches.len(), MAX_UNKNOWN_NAME_COUNT);
        assert!(!refusal.launches.contains_key(&create_name(0)));
    }
}
