//! Checks a run on separate machines, from the files of its ranks and relays and a list of its faults.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::Context;
use farlink_config::{ConfigError, parse_toml, read_text};
use farlink_relay::Sample;
use farlink_scenario::{
    Event, EventKind, Fault, FaultEntry, FaultRecord, FaultSchedule, History, LinkKind, Operation, Outcome, Promise,
    Report, Scenario,
};
use farlink_workload::{MergedHistory, merge_history_files};

use crate::runner::report::{TIME_TOLERANCE, add_case, add_relay_samples};

/// The `[[fault]]` tables of a scenario, with `at` as a Unix time.
#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultList {
    #[serde(default, rename = "fault")]
    faults: Vec<FaultEntry>,
}

/// Checks the run of `scenario` whose files are in `directory`: each rank's history, and optionally each relay's
/// statistics as `NAME.jsonl`. The file `fault_list` replaces the scenario's own faults.
///
/// # Errors
///
/// If a file is unreadable or invalid. A violated promise is part of the report.
pub fn verify_run(scenario: &Scenario, directory: &Path, fault_list: Option<&Path>) -> anyhow::Result<Report> {
    let MergedHistory { unix_launch, recording, join_timeout } =
        merge_history_files(scenario, directory).map_err(ConfigError::new)?;
    let end = recording.ranks.iter().flatten().map(|event| event.time).max().unwrap_or_default();
    let join_timeout = join_timeout.unwrap_or(scenario.join_timeout);
    let mut scenario = Scenario { faults: Vec::new(), join_timeout, ..scenario.clone() };
    if let Some(path) = fault_list {
        add_faults(&mut scenario, path, unix_launch).map_err(|error| error.with_path(path))?;
    }
    let mut schedule = FaultSchedule::new(&scenario);
    while let Some(time) = schedule.get_next_deadline().filter(|time| *time <= end) {
        schedule.poll_step(time);
    }

    let read_samples = |name: &String| {
        let path = directory.join(format!("{name}.jsonl"));
        read_incarnations(&path).with_context(|| format!("cannot read {}", path.display()))
    };
    let mut relay_names = scenario.list_relay_names();
    let mut relay_samples = relay_names.iter().map(read_samples).collect::<Result<Vec<_>, _>>()?;
    // A job file may give its relays other names than the scenario does.
    let relay_count = relay_names.len();
    for name in list_statistics_names(directory)? {
        if !relay_names.contains(&name) && has_relay_sample(&directory.join(format!("{name}.jsonl")))? {
            relay_samples.push(read_samples(&name)?);
            relay_names.push(name);
        }
    }
    let mut measurements = recording.measurements;
    let mut relay_memory = add_relay_samples(&mut measurements, &relay_names, &relay_samples, unix_launch)?;
    let other_peaks = relay_memory.split_off(relay_count);
    let history = History {
        relay_memory,
        ranks: recording.ranks,
        faults: schedule.get_records().to_vec(),
        last_termination: None,
        rank_memory: recording.rank_memory,
        end,
        has_exact_completion_order: false,
        has_label: false,
        time_tolerance: TIME_TOLERANCE,
    };
    let mut report = Report::new(&scenario, LinkKind::Real, &history, measurements);
    report.pending_faults = schedule.list_pending_faults();
    // The checker has counted the peak of 0 of each relay without samples.
    for promise_result in report
        .check
        .promise_results
        .iter_mut()
        .filter(|promise_result| promise_result.promise == Promise::BoundedMemory)
    {
        promise_result.checked_count -= relay_samples.iter().filter(|samples| samples.is_empty()).count() as u64;
    }
    let limit = scenario.compute_relay_memory_limit();
    for (name, peak) in relay_names[relay_count..].iter().zip(other_peaks) {
        let violation = (peak > limit).then(|| format!("relay {name} reached {peak} bytes; the limit is {limit}"));
        add_case(&mut report, Promise::BoundedMemory, end, violation);
    }
    for (rank, events) in (0..).zip(&history.ranks) {
        let is_kill =
            |record: &FaultRecord| matches!(&record.fault, Fault::Kill(target) if target.get_ranks().contains(&rank));
        let violation = (!has_last_call(events) && !history.faults.iter().any(is_kill))
            .then(|| format!("the history of rank {rank} ends before its finalize, and no fault killed it"));
        add_case(&mut report, Promise::ErrorsNeverHangs, end, violation);
    }
    Ok(report)
}

/// Returns the `NAME` of each `NAME.jsonl` in `directory`, in order.
fn list_statistics_names(directory: &Path) -> io::Result<BTreeSet<String>> {
    let mut names = BTreeSet::new();
    for entry in fs::read_dir(directory)? {
        names.extend(entry?.file_name().to_str().and_then(|name| name.strip_suffix(".jsonl")).map(str::to_owned));
    }
    Ok(names)
}

/// Returns whether any line of the file at `path` is a relay's sample. The file may be another tool's, in any encoding.
fn has_relay_sample(path: &Path) -> anyhow::Result<bool> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    // A damaged sample counts too, so that its file is refused. So do the zeros that a power loss can leave of a file.
    let is_zeroed = !bytes.is_empty() && bytes.iter().all(|byte| *byte == 0);
    let has_key = |key: &[u8]| bytes.windows(key.len()).any(|window| window == key);
    Ok(is_zeroed || has_key(b"\"monotonic_nanoseconds\":") || has_key(b"\"peak_held_bytes\":"))
}

/// Returns whether a rank called finalize, or failed to join.
fn has_last_call(events: &[Event]) -> bool {
    matches!(events, [_, Event { kind: EventKind::Complete(Outcome::Failed { .. }), .. }])
        || events.iter().rev().any(|event| event.kind == EventKind::Post(Operation::Finalize))
}

fn add_faults(scenario: &mut Scenario, path: &Path, unix_launch: Duration) -> Result<(), ConfigError> {
    let FaultList { faults } = parse_toml(&read_text(path)?)?;
    for (number, entry) in (1..).zip(faults) {
        let is_drawn = [&entry.relay, &entry.gateway].iter().any(|name| name.as_deref() == Some("any"));
        if is_drawn || entry.random_delay.is_some() || entry.exchange.or(entry.until_exchange).is_some() {
            return Err(ConfigError::new(format!(
                "fault {number} must say what happened: \"any\", `random_delay` and exchange numbers do not apply"
            )));
        }
        let at = entry.at.and_then(|time| time.checked_sub(unix_launch)).ok_or_else(|| {
            ConfigError::new(format!(
                "`at` of fault {number} must be a Unix time after the launch at {unix_launch:.0?}"
            ))
        })?;
        scenario.faults.push(FaultEntry { at: Some(at), from_launch: Some(true), ..entry });
    }
    scenario.validate()
}

/// Returns the samples of each process in a relay's statistics file, with `monotonic_nanoseconds` moved to the Unix
/// epoch by the process's first sample. A power loss may remove the file.
fn read_incarnations(path: &Path) -> io::Result<Vec<Vec<Sample>>> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let samples = parse_samples(&text)?;
    let move_to_epoch = |samples: &[Sample]| {
        let offset = samples[0].unix_nanoseconds.saturating_sub(samples[0].monotonic_nanoseconds);
        let move_sample = |sample: &Sample| Sample {
            monotonic_nanoseconds: sample.monotonic_nanoseconds.saturating_add(offset),
            ..sample.clone()
        };
        samples.iter().map(move_sample).collect()
    };
    Ok(samples.chunk_by(|first, second| first.process_id == second.process_id).map(move_to_epoch).collect())
}

/// Parses one sample a line. Only a last line without its newline may be a prefix of one, as after a kill.
/// Any other invalid line is an error, because it may have held the peak.
fn parse_samples(text: &str) -> io::Result<Vec<Sample>> {
    let parse_line = |(line_number, line): (u64, &str)| match serde_json::from_str(line) {
        Ok(sample) => Some(Ok(sample)),
        Err(error) if error.is_eof() && line.starts_with('{') && !line.ends_with('\n') => None,
        Err(_) => {
            let message =
                format!("line {line_number} is no complete sample; remove it to check only the other samples");
            Some(Err(io::Error::new(io::ErrorKind::InvalidData, message)))
        }
    };
    (1..).zip(text.split_inclusive('\n')).filter_map(parse_line).collect()
}
