//! The exit status of a launch, and when a launcher may see it. See `journal/launch-outcome.md`.

use std::fs::File;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::ExitStatus;
use std::time::{Duration, Instant};
use std::{io, thread};

use farlink_config::{Job, Secret, format_duration, print_diagnostic};
use farlink_net::OperatorClient;
use farlink_proto::{
    Network, OperatorRequest, RankSet, SiteEnd, compute_initialization_report_interval, convert_abort_code,
};
use farlink_runtime::{RunRecord, RunStage, get_record_path};
use tempfile::{NamedTempFile, TempPath};

use super::REPORT_TIMEOUT;

/// An MPI site that has lost a rank ends by itself within this time after `failure_timeout` and the grace period.
const SITE_END_SLACK: Duration = Duration::from_secs(3);

/// The exit of a rank that has not finalized successfully.
#[derive(Clone, Copy)]
struct FailedRank {
    /// World rank.
    rank: u32,
    /// The exit status of its program.
    code: u8,
    record: RunRecord,
}

/// Collects the exits of one supervisor's ranks.
pub struct LaunchOutcome {
    records: NamedTempFile,
    /// The first world rank of the site.
    first_rank: u32,
    /// The first nonzero status of a program, as a shell reports it.
    program_code: Option<u8>,
    /// The rank of `program_code` if it has exited by itself within a run. Without `program_code`, the first failed one.
    failed_rank: Option<FailedRank>,
}

impl LaunchOutcome {
    /// Creates the file in which the ranks of the `farlink exec` with the id `supervisor` record their runs.
    pub fn new(library_path: &Path, supervisor: u64, first_rank: u32) -> io::Result<Self> {
        let path = get_record_path(library_path, supervisor);
        let records = NamedTempFile::from_parts(File::create_new(&path)?, TempPath::try_from_path(path)?);
        Ok(Self { records, first_rank, program_code: None, failed_rank: None })
    }

    /// Returns whether a program has ended with a nonzero status or outside the job. Call `add_exit` only before that.
    pub fn is_decided(&self) -> bool {
        self.program_code.is_some()
    }

    /// Reads the record of the world rank `rank`.
    pub fn read_record(&self, rank: u32) -> io::Result<RunRecord> {
        RunRecord::read_record(self.records.as_file(), rank - self.first_rank)
    }

    /// Adds the exit of the world rank `rank`. If it `is_outside_job`, its last program has not begun a join.
    pub fn add_exit(&mut self, rank: u32, status: ExitStatus, is_outside_job: bool) -> io::Result<()> {
        let record = self.read_record(rank)?;
        let code = status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8;
        let failed_rank = FailedRank { rank, code, record };
        if code != 0 || is_outside_job {
            self.program_code = Some(code.max(1));
            let is_in_run = matches!(record.stage, RunStage::Joined | RunStage::CallFailed) && !is_outside_job;
            self.failed_rank = (is_in_run && status.code().is_some()).then_some(failed_rank);
        } else if !record.has_succeeded() {
            self.failed_rank.get_or_insert(failed_rank);
        }
        Ok(())
    }

    /// Returns the exit status once all ranks have ended. If `has_launcher`, and that status is not the program's own, it
    /// first waits for the other ranks of `site`.
    pub fn wait_for_exit_code(self, job: &Job, secret: &Secret, site: usize, has_launcher: bool) -> u8 {
        let Some(FailedRank { rank, code, record }) = self.failed_rank else { return self.program_code.unwrap_or(0) };
        // After a failed join, no rank has a checkpoint to write.
        let Some(run_id) = record.run_id.filter(|_| record.stage != RunStage::Unjoined) else {
            print_diagnostic(&format!(
                "rank {rank} of site {} ended with status 0, but has not joined",
                job.sites[site].name
            ));
            return 1;
        };
        let client = OperatorClient::new(job, secret, REPORT_TIMEOUT);
        let mut watch = SiteWatch { job, site, client, run_id, rank, code, end: SiteEnd::default() };
        watch.ask_all_relays();
        // Hydra combines the statuses of a launch by a bitwise or, so a 1 would change that of another rank's program.
        let select_exit_code = |end: &SiteEnd| match (code, end.abort_code) {
            (0, None) => end.program_code.unwrap_or(1),
            (_, Some(abort_code)) if code == 0 || record.stage == RunStage::CallFailed => {
                convert_abort_code(abort_code)
            }
            _ => code,
        };
        if select_exit_code(&watch.end) == code {
            return code;
        }
        let site_end_timeout =
            job.failure_timeout + job.abort_signal.map_or(Duration::ZERO, |_| job.abort_grace_period) + SITE_END_SLACK;
        // After a failed finalize the site has not lost this rank, so the others have `checkpoint_timeout`.
        let checkpoint_timeout = record.has_native_finalize.then_some(job.checkpoint_timeout);
        let timeout = (has_launcher && job.sites[site].ranks.len() > 1)
            .then(|| site_end_timeout.max(checkpoint_timeout.unwrap_or_default()));
        // Few of a large site's supervisors are the lowest at the time of their request.
        if watch.end.waiting_ranks.iter_ranks().all(|other| other >= rank) {
            let run = if record.stage == RunStage::Finalized { "an earlier run" } else { "its run" };
            let wait = timeout.map_or_else(String::new, |timeout| {
                format!(" once the site's other ranks have ended, or after {}", format_duration(timeout))
            });
            print_diagnostic(&format!(
                "rank {rank} of site {} ended with status {code}, but did not finalize {run} successfully; \
                 the launch fails{wait}",
                job.sites[site].name
            ));
        }
        timeout.into_iter().for_each(|timeout| watch.wait_for_site(timeout, site_end_timeout));
        select_exit_code(&watch.end)
    }
}

/// Tells the relays of `site` that the world rank `rank` of `run_id` has ended with `code`. Their answers merge into `end`.
struct SiteWatch<'a> {
    job: &'a Job,
    site: usize,
    client: OperatorClient<'a>,
    run_id: u64,
    rank: u32,
    code: u8,
    end: SiteEnd,
}

impl SiteWatch<'_> {
    fn ask_relay(&self, relay: usize) -> Option<SiteEnd> {
        let request = OperatorRequest::AwaitSiteEnd { run_id: self.run_id, rank: self.rank, code: self.code };
        self.client.send_request(relay, Network::Lan, request).ok()?.site_end
    }

    /// Returns whether a relay has answered that knows the run, and so would learn of a crash.
    fn ask_all_relays(&mut self) -> bool {
        let watch = &*self;
        let answers: Vec<_> = thread::scope(|scope| {
            let start_request = |relay| thread::Builder::new().spawn_scoped(scope, move || watch.ask_relay(relay));
            let requests: Vec<_> = watch.job.sites[watch.site].relays.clone().flat_map(start_request).collect();
            requests.into_iter().filter_map(|request| request.join().expect("a request does not panic")).collect()
        });
        answers.iter().for_each(|answer| self.end.merge_answer(answer));
        answers.iter().any(|answer| answer.has_run)
    }

    /// Returns once every rank of the site has ended, after `timeout`, or once no relay of the run has answered for `answer_timeout`.
    /// Signals stay blocked: one that asks the other ranks for a checkpoint must not make the launcher kill them.
    fn wait_for_site(&mut self, timeout: Duration, answer_timeout: Duration) {
        let site_ranks = RankSet::from(self.job.sites[self.site].ranks.clone());
        let interval = compute_initialization_report_interval(self.job, self.site);
        let (mut deadline, mut answer_time) = (Instant::now() + timeout, Instant::now());
        // The requests of a site's supervisors must not arrive together.
        let mut delay = interval.mul_f64(rand::random());
        while !self.end.waiting_ranks.contains_all(&site_ranks) && Instant::now() < deadline {
            let mut ended_ranks = self.end.waiting_ranks.clone();
            ended_ranks.insert_all(&self.end.exited_ranks);
            if ended_ranks.contains_all(&site_ranks) {
                // The other supervisors have the statuses of crashes, which the launcher must see first.
                deadline = deadline.min(Instant::now() + 2 * REPORT_TIMEOUT);
            }
            thread::sleep(std::mem::replace(&mut delay, interval).min(deadline - Instant::now()));
            if self.ask_all_relays() {
                answer_time = Instant::now();
            } else if answer_time.elapsed() >= answer_timeout {
                return;
            }
        }
    }
}
