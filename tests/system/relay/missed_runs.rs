//! What `farlink status` and the metrics report after a relay has missed a whole run.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use crate::fixture::{Deployment, assert_contains, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};

/// After this time, the others have closed their connections to a paused relay, so it gets no report later.
const DISCONNECTION_TIME: Duration = Duration::from_secs(3);

fn abort_run(deployment: &Deployment, ranks: Vec<Rank>) {
    ranks[0].abort_job(7);
    wait_until(|| !deployment.get_status(2).runs[0].run_log.failures.is_empty());
}

fn finish_run(_: &Deployment, ranks: Vec<Rank>) {
    finalize_ranks(ranks);
}

/// Pauses the ocean's second relay from the middle of one run until after the next, and checks the report on the latter.
fn expect_outcome_of_missed_run(end_runs: [fn(&Deployment, Vec<Rank>); 2], failure_count: i32, expected: &str) {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let relays = [0, 1, 2].map(|relay| deployment.start_relay_with(&deployment.job, relay, &["--metrics", "0"]));
    let ranks = join_ranks(&deployment);
    wait_until(|| deployment.get_status(1).runs.first().is_some_and(|run| run.heard.count_ranks() == 2));
    kill_process(relays[1].get_pid(), Signal::STOP).unwrap();
    sleep(DISCONNECTION_TIME);
    end_runs[0](&deployment, ranks);
    sleep(DISCONNECTION_TIME);
    end_runs[1](&deployment, join_ranks(&deployment));
    wait_until(|| [0, 2].iter().all(|relay| deployment.get_status(*relay).runs[0].idle_time > DISCONNECTION_TIME));

    kill_process(relays[1].get_pid(), Signal::CONT).unwrap();
    wait_until(|| {
        let runs = deployment.get_status(1).runs;
        runs.iter().all(|run| run.heard.is_empty() && run.run_log != Default::default())
    });
    deployment.wait_for_report(expected);
    assert_contains(&deployment.run_command(&["status", "--site", "ocean"], failure_count), "Ranks: ");
    wait_until(|| relays[1].fetch_metric("farlink_verdicts") == f64::from(failure_count));
}

#[test]
fn failure_of_a_missed_run_replaces_the_success_of_the_run_before() {
    expect_outcome_of_missed_run([finish_run, abort_run], 1, "FAILED: rank 0 of site \"ocean\" aborted the job");
}

#[test]
fn success_of_a_missed_run_replaces_the_failure_of_the_run_before() {
    expect_outcome_of_missed_run([abort_run, finish_run], 0, "HEALTHY: finished");
}
