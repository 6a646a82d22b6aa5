//! Several runs on one set of relays.

use farlink_config::Job;
use farlink_net::OperatorClient;
use farlink_proto::{MAX_NAMED_RUN_COUNT, Network, OperatorRequest};
use rustix::process::Signal;
use serde_json::json;

use crate::alerts::assert_alerts;
use crate::fixture::{Deployment, TEST_TIMEOUT, assert_contains, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};

fn derive_job(deployment: &Deployment, name: &str, rank_counts: [u32; 2]) -> Job {
    deployment.job.derive_run_job(Some(&name.parse().unwrap()), &rank_counts).unwrap()
}

/// Calls `action` while the job of `deployment` is that of the run `name`.
fn with_run<T>(
    deployment: &mut Deployment,
    name: &str,
    rank_counts: [u32; 2],
    action: impl FnOnce(&Deployment) -> T,
) -> T {
    let job = derive_job(deployment, name, rank_counts);
    let relay_job = std::mem::replace(&mut deployment.job, job);
    let result = action(deployment);
    deployment.job = relay_job;
    result
}

#[test]
fn each_run_has_its_own_outcome_status_metrics_and_log_line() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let start_relay =
        |deployment: &Deployment, relay| deployment.start_relay_with(&deployment.job, relay, &["--metrics", "0"]);
    let mut relays = [0, 1].map(|relay| start_relay(&deployment, relay));
    assert_contains(&deployment.run_command(&["status", "--run", "warm"], 1), "the relays know no run named warm");
    let unnamed = join_ranks(&deployment);
    let warm = with_run(&mut deployment, "warm", [2, 1], join_ranks);
    let cold = with_run(&mut deployment, "cold", [1, 3], join_ranks);
    relays[0].stop_with_signal(Signal::KILL);
    relays[0] = start_relay(&deployment, 0);
    cold[0].transfer_message(&cold[1]);
    cold[3].abort_job(7);

    deployment.wait_for_command_output(&["status", "--run", "cold"], "FAILED: rank 3");
    deployment.wait_for_command_output(&["status", "--run", "warm"], "HEALTHY: running, 3 of 3 ranks");
    assert_contains(&deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks"), "cold       1 + 3  FAILED: rank 3");
    wait_until(|| relays.iter().all(|relay| relay.fetch_metric(r#"farlink_verdicts{run="cold"}"#) == 1.0));
    assert_eq!(
        ["", r#"{run="warm"}"#].map(|labels| relays[1].fetch_metric(&format!("farlink_verdicts{labels}"))),
        [0.0; 2]
    );
    assert_alerts(&relays, "FarlinkRunFailed", &[json!(r#"{alertname="FarlinkRunFailed",run="cold"}"#)]);

    warm[2].transfer_message(&warm[1]);
    unnamed[0].transfer_message(&unnamed[1]);
    finalize_ranks(unnamed);
    assert_contains(&deployment.run_command(&["check"], 0), "throughput is not measured");
    finalize_ranks(warm);
    wait_until(|| relays[1].read_log().contains(r#"the run ended run="warm" outcome="finished""#));
    finalize_ranks(with_run(&mut deployment, "warm", [1, 2], join_ranks));
    deployment.wait_for_command_output(&["status", "--run", "warm"], "HEALTHY: finished");
}

#[test]
fn drain_waits_for_a_named_run_that_has_no_other_route() {
    let mut deployment = Deployment::new([1, 1], [2, 1]);
    let _relays = [0, 2].map(|relay| deployment.start_relay(relay));
    let ranks = with_run(&mut deployment, "member", [2, 1], join_ranks);
    deployment.run_command(&["drain", "--name", "ocean-1", "--timeout", "1ms"], 1);
    wait_until(|| deployment.get_status(0).drain_state == farlink_proto::DrainState::Drained);
    wait_until(|| {
        deployment.run_command(&["drain", "--name", "ocean-1", "--timeout", "1ms"], 1).contains("in run member")
    });
    let _sibling = deployment.start_relay(1);
    assert_contains(&deployment.run_command(&["drain", "--name", "ocean-1"], 0), "is drained");
    ranks[0].transfer_message(&ranks[2]);
}

#[test]
fn sites_with_different_rank_counts_for_one_name_are_told_the_difference() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let ocean = with_run(&mut deployment, "member", [1, 1], |deployment| Rank::start(deployment, 0));
    let atmosphere = with_run(&mut deployment, "member", [1, 2], |deployment| Rank::start(deployment, 1));
    assert_contains(&ocean.wait_for_join_error(), "ranks of site atmosphere (2 at that relay, 1 here)");
    assert_contains(&atmosphere.wait_for_join_error(), "ranks of site atmosphere (1 at that relay, 2 here)");
}

#[test]
fn run_beyond_a_limit_is_refused() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let descriptor_limit = farlink_relay::count_required_descriptors(&deployment.job, 0) + 100;
    let wrapper = ["prlimit", &format!("--nofile={descriptor_limit}")];
    let _relay = deployment.start_wrapped_relay(&wrapper, &deployment.job, 0, &[]);
    let report_launch = |name: &str, rank_counts| {
        let job = derive_job(&deployment, name, rank_counts);
        let request = OperatorRequest::ReportLaunch(Default::default());
        OperatorClient::new(&job, &deployment.secret, TEST_TIMEOUT).send_request(0, Network::Lan, request).map(drop)
    };
    assert_contains(&report_launch("large", [52, 1]).unwrap_err().to_string(), "limit on open files permits 51");

    let start_rank =
        |index| with_run(&mut deployment, &format!("member-{index}"), [1, 1], |deployment| Rank::start(deployment, 0));
    let _ranks = Vec::from_iter((0..MAX_NAMED_RUN_COUNT).map(start_rank));
    wait_until(|| deployment.get_status(0).run_names.len() > MAX_NAMED_RUN_COUNT);
    let excess = with_run(&mut deployment, "excess", [1, 1], |deployment| Rank::start(deployment, 0));
    assert_contains(&excess.wait_for_join_error(), "the relays serve 32 named runs, which is their limit");
    assert_contains(&deployment.run_command(&["status", "--run", "a/b"], 2), "invalid name");
}
