//! The file of a standalone rank: the Unix time of its launch, then its [`Update`]s with times since that launch.

use std::fs::{self, File};
use std::io::{self, BufReader};
use std::path::{Path, PathBuf};
use std::time::Duration;

use farlink_scenario::Scenario;

use crate::Error;
use crate::history_origin::OriginChecker;
use crate::protocol::{Update, read_value, write_value};
use crate::recording::{Recording, RecordingBuilder};

/// The contents of all ranks' history files, on one time axis.
#[derive(Debug)]
pub struct MergedHistory {
    /// The Unix time at which the first rank started. The times of `recording` are measured from it.
    pub unix_launch: Duration,
    /// A rank whose file is missing has no events.
    pub recording: Recording,
    /// The longest `join_timeout` of the ranks' job files. Earlier releases did not record it.
    pub join_timeout: Option<Duration>,
}

pub(crate) fn get_history_path(directory: &Path, rank: u32) -> PathBuf {
    directory.join(format!("rank-{rank}.history"))
}

/// Fails if the file exists, so that the files of two runs cannot be mixed.
pub(crate) fn create_history_file(path: &Path, unix_launch: Duration) -> io::Result<File> {
    fs::create_dir_all(path.with_file_name(""))?;
    let file = File::create_new(path)?;
    write_value(&file, &unix_launch)?;
    Ok(file)
}

/// Returns `None` for a file that is missing or has no complete value: the rank's machine may have been lost.
fn read_history_file(path: &Path) -> io::Result<Option<(Duration, Vec<Update>)>> {
    let is_end = |error: &io::Error| matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof);
    let mut contents = None;
    let mut read_values = || -> io::Result<()> {
        let mut reader = BufReader::new(File::open(path)?);
        let (_, updates) = contents.insert((read_value(&mut reader)?, Vec::new()));
        loop {
            updates.push(read_value(&mut reader)?);
        }
    };
    read_values().or_else(|error| if is_end(&error) { Ok(()) } else { Err(error) })?;
    Ok(contents)
}

/// Reads the files that the ranks of `scenario` wrote through [`run_standalone_rank`](crate::run_standalone_rank).
pub fn merge_history_files(scenario: &Scenario, directory: &Path) -> Result<MergedHistory, Error> {
    let create_error = |rank, error| Error::HistoryFile { path: get_history_path(directory, rank), error };
    let mut files = Vec::new();
    for rank in 0..scenario.get_world_size() {
        let contents =
            read_history_file(&get_history_path(directory, rank)).map_err(|error| create_error(rank, error))?;
        files.extend(contents.map(|(unix_launch, updates)| (rank, unix_launch, updates)));
    }
    let unix_launch = files.iter().map(|(_, unix_launch, _)| *unix_launch).min();
    let unix_launch = unix_launch.ok_or_else(|| create_error(0, io::ErrorKind::NotFound.into()))?;

    let mut builder = RecordingBuilder::new(scenario.get_world_size() as usize, &scenario.create_plan()?);
    let (mut exchange_count, mut join_timeout) = (0, None);
    let mut origin = OriginChecker::new(scenario);
    for (rank, rank_launch, updates) in files {
        origin.check_history(rank, rank_launch, &updates).map_err(|error| create_error(rank, error))?;
        let offset = rank_launch - unix_launch;
        for update in updates {
            match update {
                Update::BulkFinished { index, .. } if index > exchange_count => {
                    let cause = format!("exchange {index} follows exchange count {exchange_count}");
                    return Err(create_error(rank, io::Error::other(cause)));
                }
                Update::BulkFinished { index, success_count, start, end } => {
                    if index == exchange_count {
                        builder.add_exchange(offset + start, scenario.get_link_floor());
                        exchange_count += 1;
                    }
                    builder.add_bulk_result(index, success_count, offset + end);
                }
                Update::Log(mut log) => {
                    log.events.iter_mut().for_each(|event| event.time += offset);
                    log.control_latencies.iter_mut().for_each(|sample| sample.time += offset);
                    log.resend_increments.iter_mut().for_each(|sample| sample.time += offset);
                    builder.add_log(rank as usize, log);
                }
                Update::JoinTimeout(timeout) => join_timeout = join_timeout.max(Some(timeout)),
                Update::Waiting | Update::Workload(_) => {}
            }
        }
    }
    Ok(MergedHistory { unix_launch, recording: builder.build_recording(), join_timeout })
}

#[cfg(test)]
mod tests {
    use farlink_scenario::{Event, EventKind, Operation, Outcome};

    use super::*;
    use crate::protocol::Log;

    #[test]
    fn files_share_one_time_axis_and_may_be_truncated_or_missing() {
        let directory = tempfile::tempdir().unwrap();
        for (rank, launch_seconds) in [(0, 1007), (1, 1000)] {
            let path = get_history_path(directory.path(), rank);
            let file = create_history_file(&path, Duration::from_secs(launch_seconds)).unwrap();
            for seconds in [1, 2] {
                let kind =
                    if seconds == 1 { EventKind::Post(Operation::Join) } else { EventKind::Complete(Outcome::Done) };
                let event = Event { time: Duration::from_secs(seconds), operation_id: 0, kind };
                write_value(&file, &Update::Log(Log { events: vec![event], ..Log::default() })).unwrap();
            }
            file.set_len(file.metadata().unwrap().len() - u64::from(rank)).unwrap();
            assert_eq!(create_history_file(&path, Duration::ZERO).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
        }
        let merged = merge_history_files(&Scenario::default(), directory.path()).unwrap();
        let list_seconds = |events: &Vec<Event>| events.iter().map(|event| event.time.as_secs()).collect::<Vec<_>>();
        assert_eq!(merged.unix_launch, Duration::from_secs(1000));
        assert_eq!(Vec::from_iter(merged.recording.ranks[..3].iter().map(list_seconds)), [vec![8, 9], vec![1], vec![]]);
    }
}
