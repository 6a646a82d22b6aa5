//! Open bugs of the operator's commands. Each test passes while its bug shows.

use std::thread::sleep;
use std::time::Duration;

use crate::fixture::{Deployment, assert_contains, expect_output};
use crate::ranks::{finalize_ranks, join_ranks};
use crate::site_process::{RANK_COMMAND, create_command, join_with_script};

/// Longer than the silence after which `status` reports a rank.
const DETECTION_TIME: Duration = Duration::from_secs(4);

/// A batch system kills a control group: the rank, its `exec` and every signal observer. The run should be `FAILED` at once.
#[test]
fn known_issue_rank_killed_with_exec_is_only_silent() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (ocean, _atmosphere) = join_with_script(&deployment, &format!("exec {RANK_COMMAND}"));
    drop(ocean);
    sleep(DETECTION_TIME);
    deployment.wait_for_report("STALLED: no relay hears rank 0 of site ocean");
}

/// Correct: `status` exits with 1, because the latest submission has failed.
#[test]
fn known_issue_status_is_healthy_after_a_submission_that_reached_no_relay() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    deployment.wait_for_report("HEALTHY: finished");
    expect_output(create_command(&deployment, &["exec", "--config", "missing.toml", "--site", "ocean", "true"]), 2);
    assert_contains(&deployment.run_command(&["status"], 0), "not any later submission that reached no relay");
}
