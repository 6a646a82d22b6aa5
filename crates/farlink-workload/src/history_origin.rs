//! Checks that history files come from one run of the scenario against which they are verified.

use std::io;
use std::time::Duration;

use farlink_scenario::workload::Workload;
use farlink_scenario::{Event, EventKind, Operation, Outcome, Scenario};

use crate::protocol::Update;
use crate::recorder::compute_reduction_id;

/// Returns the text of [`Update::Workload`]. It omits `fields`, whose paths may differ between machines.
pub(crate) fn encode_workload(seed: u64, workload: &Workload) -> String {
    serde_json::json!([seed, Workload { fields: Vec::new(), ..workload.clone() }]).to_string()
}

pub(crate) struct OriginChecker {
    workload: String,
    /// The first rank that has an agreed start, and that Unix time.
    first_start: Option<(u32, Duration)>,
    /// The first rank that has a log, and whether its history has the records of the settings.
    first_format: Option<(u32, bool)>,
}

impl OriginChecker {
    pub fn new(scenario: &Scenario) -> Self {
        Self { workload: encode_workload(scenario.seed, &scenario.workload), first_start: None, first_format: None }
    }

    /// Compares the history of `rank` with the scenario, and with the histories of earlier calls.
    pub fn check_history(&mut self, rank: u32, unix_launch: Duration, updates: &[Update]) -> io::Result<()> {
        self.check_first_records(rank, updates)?;
        for update in updates {
            let Update::Workload(text) = update else { continue };
            // Decoding gives a key that the recording release lacked its default.
            let (seed, workload) = serde_json::from_str(text)?;
            let (actual, expected) = (encode_workload(seed, &workload), &self.workload);
            if actual != *expected {
                let cause = format!("the rank ran the seed and workload {actual}, but the scenario has {expected}");
                return Err(io::Error::other(cause));
            }
        }
        let Some(start) = find_agreed_start(updates).map(|start| unix_launch + start) else { return Ok(()) };
        let (first_rank, first_start) = *self.first_start.get_or_insert((rank, start));
        if start != first_start {
            return Err(io::Error::other(format!(
                "it is from another run than the history of rank {first_rank}: the ranks agreed to start at Unix time \
                 {start:?} here, and at {first_start:?} there"
            )));
        }
        Ok(())
    }

    /// Refuses a history that lacks one of its first records. The first release recorded no settings, at any rank.
    fn check_first_records(&mut self, rank: u32, updates: &[Update]) -> io::Result<()> {
        let logs = updates.iter().filter_map(|update| if let Update::Log(log) = update { Some(log) } else { None });
        let mut events = logs.flat_map(|log| &log.events);
        let Some(first) = events.next() else { return Ok(()) };
        let is_completion =
            |event: &Event| event.operation_id == first.operation_id && matches!(event.kind, EventKind::Complete(_));
        if first.kind != EventKind::Post(Operation::Join) || !events.next().is_none_or(is_completion) {
            return Err(io::Error::other("it lacks the record of the rank's join"));
        }
        let has_settings = match updates {
            [Update::JoinTimeout(_), Update::Workload(_), ..] => true,
            [Update::JoinTimeout(_), ..] => return Err(io::Error::other("it lacks the record of the workload")),
            [Update::Workload(_), ..] => return Err(io::Error::other("it lacks the record of join_timeout")),
            _ => false,
        };
        let (first_rank, expected) = *self.first_format.get_or_insert((rank, has_settings));
        (has_settings == expected).then_some(()).ok_or_else(|| {
            io::Error::other(format!(
                "only one of the histories of rank {first_rank} and rank {rank} has the records of join_timeout and the workload"
            ))
        })
    }
}

/// Returns the start of the first exchange, if its reduction succeeded. All ranks of a run then have the same instant.
fn find_agreed_start(updates: &[Update]) -> Option<Duration> {
    let is_agreement = |event: &Event| {
        event.operation_id == compute_reduction_id(0) && event.kind == EventKind::Complete(Outcome::Done)
    };
    let has_agreed =
        updates.iter().any(|update| matches!(update, Update::Log(log) if log.events.iter().any(is_agreement)));
    let start = updates.iter().find_map(|update| match update {
        Update::BulkFinished { index: 0, start, .. } => Some(*start),
        _ => None,
    });
    start.filter(|_| has_agreed)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The default workload in the format of the third release, which has no `return_bytes`.
    const EARLIER_WORKLOAD: &str = r#"[1,{"bytes":3000000000,"control_bytes":64,"control_messages":2000,"delay":"1s",
        "exchanges":3,"fields":[],"idle":"0s","local_bytes":4096,"local_messages":0,"messages_per_pair":3,"pairs":400,
        "shape":"uneven"}]"#;

    #[test]
    fn workload_of_an_earlier_release_matches_only_its_scenario() {
        let updates = [Update::Workload(EARLIER_WORKLOAD.to_owned())];
        let mut scenario = Scenario::default();
        OriginChecker::new(&scenario).check_history(0, Duration::ZERO, &updates).unwrap();
        scenario.workload.pairs += 1;
        let error = OriginChecker::new(&scenario).check_history(0, Duration::ZERO, &updates).unwrap_err();
        assert!(error.to_string().starts_with("the rank ran the seed and workload"), "{error}");
    }
}
