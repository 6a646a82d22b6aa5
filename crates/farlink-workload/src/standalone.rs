//! The main function of a rank that has no coordinator, and so can run on any machine.
//!
//! Before each exchange the ranks agree on its start through a reduction, which is part of the history. A rank reads
//! the wall clock once, at its launch, so a later step of that clock does not affect the history.

use std::io;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use farlink::{Max, Session};
use farlink_config::{ConfigError, Job, RankEnvironment};
use farlink_scenario::{Operation, Scenario};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::Error;
use crate::clock::Clock;
use crate::failure::describe_failure;
use crate::history_file::{create_history_file, get_history_path};
use crate::history_origin::encode_workload;
use crate::protocol::{Assignment, Update, write_value};
use crate::rank::Rank;
use crate::recorder::compute_reduction_id;

/// An exchange starts at least this long, plus two round trips, after the last rank has entered the reduction.
const LEAD_TIME: Duration = Duration::from_millis(200);

/// Runs the workload of `scenario` as the rank that the environment describes, and writes its history to a new file in
/// `history_directory`.
///
/// Errors of Farlink operations go into the history and do not fail this call. On SIGTERM or SIGINT, the process
/// records its pending operations and exits with status 1.
pub fn run_standalone_rank(scenario: &Scenario, history_directory: &Path) -> Result<(), Error> {
    let environment = RankEnvironment::read_variables()?;
    let job = Job::load(&environment.config)?;
    compare_job(scenario, &job).map_err(|error| error.with_path(&environment.config))?;
    let rank = environment.find_world_rank(&job)?;
    let plan = scenario.create_plan()?;
    let messages = plan.get_messages().iter().filter(|message| [message.source, message.destination].contains(&rank));
    let (launch, unix_launch) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let assignment = Assignment {
        workload: scenario.workload.clone(),
        seed: scenario.seed,
        monotonic_launch: Clock::new(launch).get_monotonic_launch(),
        compute_time: plan.get_compute_time(),
        messages: messages.copied().collect(),
    };
    drop(plan);

    let path = get_history_path(history_directory, rank);
    let convert_error = |error| Error::HistoryFile { path: path.clone(), error };
    let mut signals = Signals::new([SIGTERM, SIGINT])?;
    let file = create_history_file(&path, unix_launch).map_err(convert_error)?;
    write_value(&file, &Update::JoinTimeout(job.join_timeout)).map_err(convert_error)?;
    write_value(&file, &Update::Workload(encode_workload(scenario.seed, &scenario.workload))).map_err(convert_error)?;
    let process = Rank::new(rank, assignment, file)?;
    let stopped_process = process.clone();
    thread::Builder::new().name("signals".into()).spawn(move || {
        signals.forever().next();
        stopped_process.stop_process()
    })?;
    process.run_session(&job, |session| run_exchanges(&process, session, scenario, unix_launch)).map_err(convert_error)
}

/// Refuses a job that differs from `scenario` in a setting from which the checker derives its limits.
fn compare_job(scenario: &Scenario, job: &Job) -> Result<(), ConfigError> {
    let list_settings = |job: &Job| {
        let sites: Vec<_> = job.sites.iter().map(|site| (site.ranks.len(), site.relays.len())).collect();
        [
            ("the list of (ranks, relays) by site", format!("{sites:?}")),
            ("failure_timeout", format!("{:?}", job.failure_timeout)),
            ("relay_memory", job.relay_memory.map_or("unset".to_owned(), |size| size.to_string())),
            ("send_buffer", job.send_buffer.map_or("unset".to_owned(), |size| size.to_string())),
            ("receive_buffer", job.receive_buffer.to_string()),
        ]
    };
    let mut settings = list_settings(job).into_iter().zip(list_settings(&scenario.create_offline_job()));
    settings.find(|(actual, expected)| actual != expected).map_or(Ok(()), |((name, actual), (_, expected))| {
        Err(ConfigError::new(format!("{name} is {actual} in the job file, but {expected} in the scenario")))
    })
}

/// After a failure the ranks run the remaining exchanges out of step, which shows that later operations fail too, and
/// that site-local traffic continues.
fn run_exchanges(process: &Rank, session: &Session, scenario: &Scenario, unix_launch: Duration) -> io::Result<()> {
    let (world, workload) = (session.get_world(), &scenario.workload);
    let mut idle_end = Duration::ZERO;
    for index in 0..workload.exchanges {
        let earliest_start = idle_end.max(process.clock.read_time() + LEAD_TIME + 2 * scenario.link.round_trip);
        let find_latest = || {
            let result = world.all_reduce_values(&[(unix_launch + earliest_start).as_nanos() as u64], Max);
            result.map_err(|error| describe_failure(&error, session.get_job(), world.get_rank(), None))
        };
        let start = match process.record_call(compute_reduction_id(index), Operation::Collective, find_latest) {
            Some(latest) => Duration::from_nanos(latest[0]) - unix_launch,
            None => process.clock.read_time(),
        };
        process.run_exchange(session, index, start)?;
        idle_end = process.clock.read_time() + workload.idle;
        process.verify_exchange(session, Some(index + 1).filter(|&next| next < workload.exchanges))?;
    }
    Ok(())
}
