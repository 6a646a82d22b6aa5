//! The faults of a join case met the join.

use farlink_scenario::FaultRecord;

use super::{Rule, Run, Violations};

/// Requires that one repetition of each fault began while a rank was in the call that joins the job.
pub(super) fn check_join_faults(run: &Run, violations: &mut Violations) {
    let records = &run.report.faults;
    violations.check_rule(Rule::Coverage, !records.is_empty(), || "no fault began".to_owned());
    let is_in_join =
        |record: &FaultRecord| run.ranks.iter().any(|rank| rank.join_interval.contains(&record.begin.as_secs_f64()));
    for record in records {
        let has_met_join = records.iter().any(|repetition| repetition.fault == record.fault && is_in_join(repetition));
        violations
            .check_rule(Rule::Coverage, has_met_join, || format!("no repetition of {record:?} began in the join"));
    }
}
