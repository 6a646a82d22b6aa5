//! What `farlink status` reports after a start that did not become a run.

use std::time::Duration;

use crate::fixture::{Deployment, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};
use crate::site_process::{RANK_COMMAND, SiteProcess};

#[track_caller]
fn assert_failed_start(deployment: &Deployment, cause: &str) {
    deployment.wait_for_report(&format!("FAILED: {cause}"));
    let report = deployment.run_command(&["status"], 1);
    assert_contains(&report, "Ranks: not started");
    assert!(!report.contains("Run time"), "the totals of an earlier run are shown:\n{report}");
}

/// Waits until no report on the run is recent.
#[track_caller]
fn assert_finished_run(deployment: &Deployment) {
    wait_until(|| deployment.get_status(0).runs[0].idle_time > Duration::from_secs(2));
    let report = deployment.run_command(&["status"], 0);
    assert_contains(&report, "HEALTHY: finished");
    assert_contains(&report, "s ago, 0 of");
}

#[test]
fn ranks_that_vanish_before_they_join_replace_the_previous_run() {
    let deployment = Deployment::new([2, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    assert_contains(&deployment.wait_for_report("HEALTHY: finished"), "Run time");

    let ranks = [0, 1].map(|index| Rank::start(&deployment, index));
    wait_until(|| deployment.get_status(1).join_wait_time > Some(Duration::from_secs(3)));
    drop(ranks);
    assert_failed_start(&deployment, "ranks 0-1 of site ocean stopped waiting to join");
    assert_contains(&deployment.run_command(&["status", "--site", "atmosphere"], 1), "no run began");

    finalize_ranks(join_ranks(&deployment));
    assert_finished_run(&deployment);
}

#[test]
fn exit_directly_after_the_previous_run_replaces_it() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    deployment.wait_for_report("HEALTHY: finished");
    deployment.report_early_exit(0, "exit status: 3");
    assert_failed_start(&deployment, "rank 0 of site ocean ended (exit status: 3) before it joined");
}

#[test]
fn exit_of_a_duplicate_submission_leaves_the_run_healthy() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    deployment.report_early_exit(0, "exit status: 3");
    finalize_ranks(ranks);
    assert_finished_run(&deployment);
}

/// Each rank of the ocean has its own script, and only one of them starts the second program.
#[test]
fn failure_of_one_script_is_reported_while_another_rank_of_its_site_waits() {
    let deployment = Deployment::new([2, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let first_program = format!("sed s/10000/1/ run.toml > $$.toml; {}", RANK_COMMAND.replace("run.toml", "$$.toml"));
    let script = format!("{first_program} && test \"$FARLINK_RANK\" = 0 || exit 3; exec {RANK_COMMAND}");
    let script = format!("export FARLINK_LABEL=1; {script}");
    let _sites = [0, 1].map(|site| SiteProcess::start(&deployment, site, &script));
    let cause = "rank 1 of site ocean ended (exit status: 3, in its script after an earlier run)";
    deployment.wait_for_report(&format!("FAILED: {cause}"));

    let _ocean = SiteProcess::start(&deployment, 0, &format!("FARLINK_LABEL=1 {RANK_COMMAND}"));
    deployment.wait_for_report("HEALTHY: running, 3 of 3 ranks");
}

#[test]
fn rank_that_rejects_its_settings_replaces_the_previous_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    deployment.wait_for_report("HEALTHY: finished");
    let mut ocean = SiteProcess::start(&deployment, 0, &format!("FARLINK_LOCAL_INTERFACE=absent0 exec {RANK_COMMAND}"));
    let status = ocean.0.wait().unwrap();
    assert_failed_start(&deployment, "rank 0 of site ocean ended (exit status: ");
    assert!(!status.success());
}

#[test]
fn relay_refuses_a_relay_memory_that_its_process_would_exceed() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.job.relay_memory = Some(16 << 20);
    let offline_output = deployment.run_command(&["check", "--offline"], 2);
    let command = deployment.create_command(&["timeout", "30"], &deployment.job, &["relay", "--name", "ocean-1"]);
    for output in
        [offline_output, expect_output(command, 2), deployment.run_command(&["check", "--name", "ocean-1"], 1)]
    {
        assert_contains(&output, "relay_memory = 16 MiB is below the 32 MiB that a relay needs");
    }
}
