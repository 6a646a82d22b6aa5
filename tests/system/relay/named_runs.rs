//! Several runs on one set of relays.

use std::os::unix::process::CommandExt;
use std::time::Duration;

use farlink_config::{Job, Secret};
use farlink_net::OperatorClient;
use farlink_proto::{MAX_NAMED_RUN_COUNT, Network, OperatorRequest};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;

use crate::alerts::assert_alerts;
use crate::fixture::{Deployment, RelayProcess, TEST_TIMEOUT, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};
use crate::site_process::{RANK_COMMAND, SiteProcess, create_exec_command};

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

/// Completes a run with the name `member` and 1 + 1 ranks.
fn finish_member(deployment: &mut Deployment) {
    finalize_ranks(with_run(deployment, "member", [1, 1], join_ranks));
    let report = deployment.wait_for_command_output(&["status", "--run", "member"], "HEALTHY: finished");
    assert_contains(report.lines().next().unwrap(), "not any later submission that reached no relay");
}

#[test]
fn submission_beyond_a_limit_replaces_the_previous_success() {
    for rank_counts in [[1, 1], [2, 1]] {
        let mut deployment = Deployment::new([1, 1], [1, 1]);
        let descriptor_limit = farlink_relay::count_required_descriptors(&deployment.job, 0);
        let wrapper = ["prlimit", &format!("--nofile={descriptor_limit}")];
        let _relays = [deployment.start_wrapped_relay(&wrapper, &deployment.job, 0, &[]), deployment.start_relay(1)];
        finish_member(&mut deployment);
        wait_until(|| deployment.get_status(0).run_names.iter().all(|run| run.idle_time > Duration::from_secs(3)));
        let other = with_run(&mut deployment, "other", [1, 1], join_ranks);
        let refused = with_run(&mut deployment, "member", rank_counts, |deployment| Rank::start(deployment, 0));
        assert_contains(&refused.wait_for_join_error(), "limit on open files");
        assert_contains(&deployment.run_command(&["status", "--run", "member"], 1), "limit on open files");
        finalize_ranks(other);
    }
}

#[test]
fn launch_with_another_secret_or_job_file_replaces_the_previous_success_of_its_name() {
    for (has_other_secret, expected) in [(true, "which has another secret"), (false, "FAILED: rank 0")] {
        let mut deployment = Deployment::new([1, 1], [1, 1]);
        let _relays = deployment.start_relays();
        finish_member(&mut deployment);
        let mut job = deployment.job.clone();
        if has_other_secret {
            job.secret_file = deployment.directory.path().join("other.secret");
            Secret::generate().save(&job.secret_file).unwrap();
        } else {
            job.failure_timeout *= 2;
        }
        let mut command = deployment.create_command(&[], &job, &["exec", "--site", "ocean", "--run", "member"]);
        command.args(["-n", "1", "--", "false"]).env("TMPDIR", deployment.directory.path());
        expect_output(command, 1);
        assert_contains(&deployment.run_command(&["status", "--run", "member"], 1), expected);
        deployment.wait_for_report("HEALTHY: idle");
    }
}

/// Starts both sites of the run `member`, whose processes can be paused.
fn start_member_processes(deployment: &mut Deployment) -> [SiteProcess; 2] {
    let start_site = |site| {
        let arguments = ["--run", "member", "--", "sh", "-c", RANK_COMMAND];
        SiteProcess(
            create_exec_command(deployment, &deployment.job, site, &arguments).process_group(0).spawn().unwrap(),
        )
    };
    let sites = [0, 1].map(start_site);
    deployment.wait_for_command_output(&["status", "--run", "member"], "HEALTHY: running, 2 of 2 ranks");
    sites
}

fn signal_sites(sites: &[SiteProcess], signal: Signal) {
    sites.iter().for_each(|site| kill_process_group(Pid::from_child(&site.0), signal).unwrap());
}

#[test]
fn submission_with_other_rank_counts_waits_beside_a_paused_run_and_is_refused_when_that_resumes() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let sites = start_member_processes(&mut deployment);
    signal_sites(&sites, Signal::STOP);
    let list_names = |deployment: &Deployment| [0, 1].map(|relay| deployment.get_status(relay).run_names).concat();
    wait_until(|| list_names(&deployment).iter().all(|run| run.idle_time > Duration::from_secs(4)));

    let start_ranks = |deployment: &Deployment| Vec::from_iter((0..3).map(|rank| Rank::start(deployment, rank)));
    let duplicates = with_run(&mut deployment, "member", [2, 1], start_ranks);
    wait_until(|| list_names(&deployment).iter().filter(|run| run.rank_counts == [2, 1]).count() == 2);
    std::thread::sleep(Duration::from_secs(2));
    signal_sites(&sites, Signal::CONT);
    for rank in &duplicates {
        assert_contains(&rank.wait_for_join_error(), "ranks of site ocean (1 at that relay, 2 here)");
    }
    deployment.wait_for_command_output(&["status", "--run", "member"], "HEALTHY: running, 2 of 2 ranks");
}

#[test]
fn status_without_a_name_is_not_healthy_while_a_named_run_is_stalled() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let sites = start_member_processes(&mut deployment);
    deployment.wait_for_report("HEALTHY: idle");
    signal_sites(&sites[..1], Signal::STOP);
    deployment.wait_for_command_output(&["status", "--run", "member"], "STALLED");
    let report = deployment.run_command(&["status"], 0);
    assert!(report.starts_with("DEGRADED: ") && report.lines().next().unwrap().contains("run member"), "{report}");
    signal_sites(&sites[..1], Signal::CONT);
    deployment.wait_for_report("HEALTHY: idle");
}

#[test]
fn check_fails_for_a_relay_that_the_ranks_of_a_named_run_do_not_reach() {
    let mut deployment = Deployment::new([1, 1], [2, 1]);
    let _relays = deployment.start_relays();
    let closed_address = deployment.reserve_port().into();
    let address = std::mem::replace(&mut deployment.job.relays[1].lan_address, closed_address);
    let _ranks = with_run(&mut deployment, "member", [1, 1], join_ranks);
    deployment.job.relays[1].lan_address = address;
    let expected = "in run member, no rank reaches relay ocean-2";
    deployment.wait_for_report(&format!("DEGRADED: {expected}"));
    assert_contains(&deployment.run_command(&["check"], 1), expected);
}

#[test]
fn failure_of_a_run_fires_its_alert_after_a_success_with_other_rank_counts() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let relays = [0, 1].map(|relay| deployment.start_relay_with(&deployment.job, relay, &["--metrics", "0"]));
    finish_member(&mut deployment);
    let ranks = with_run(&mut deployment, "member", [2, 2], join_ranks);
    ranks[0].abort_job(7);
    deployment.wait_for_command_output(&["status", "--run", "member"], "FAILED: rank 0");
    let list_series = |relay: &RelayProcess| {
        Vec::from_iter(
            relay.fetch_metrics().lines().filter(|line| line.starts_with("farlink_verdicts{")).map(str::to_owned),
        )
    };
    wait_until(|| relays.iter().all(|relay| list_series(relay) == [r#"farlink_verdicts{run="member"} 1.0"#]));
    assert_alerts(&relays, "FarlinkRunFailed", &[json!(r#"{alertname="FarlinkRunFailed",run="member"}"#)]);
}

#[test]
fn run_that_resumes_after_the_failure_timeout_does_not_continue_beside_its_successor() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.job.failure_timeout = Duration::from_secs(10);
    let relays = deployment.start_relays();
    let sites = start_member_processes(&mut deployment);
    signal_sites(&sites, Signal::STOP);
    wait_until(|| (0..2).all(|relay| deployment.get_status(relay).run_names.iter().all(|run| !run.is_running)));
    let successor = with_run(&mut deployment, "member", [2, 1], join_ranks);
    signal_sites(&sites, Signal::CONT);
    wait_until(|| relays.iter().all(|relay| relay.read_log().contains("another running process is attached as rank")));
    for relay in 0..2 {
        let running = deployment.get_status(relay).run_names.into_iter().filter(|run| run.is_running);
        assert_eq!(Vec::from_iter(running.map(|run| run.rank_counts)), [[2, 1]]);
    }
    successor[0].transfer_message(&successor[2]);
    finalize_ranks(successor);
}

#[test]
fn alerts_on_a_silent_rank_and_a_failed_start_have_the_run_name() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let relays = [0, 1].map(|relay| deployment.start_relay_with(&deployment.job, relay, &["--metrics", "0"]));
    let mut ranks = with_run(&mut deployment, "warm", [1, 1], join_ranks);
    deployment.wait_for_command_output(&["status", "--run", "warm"], "HEALTHY: running");
    drop(ranks.pop());
    with_run(&mut deployment, "cold", [1, 1], |deployment| deployment.report_early_exit(0, "exit status: 3"));
    for (metric, alert, run) in
        [("silent_ranks", "FarlinkRanksSilent", "warm"), ("start_failed", "FarlinkStartFailed", "cold")]
    {
        let line = format!("farlink_{metric}{{run=\"{run}\"}} 1.0");
        wait_until(|| relays.iter().all(|relay| relay.fetch_metrics().contains(&line)));
        assert_alerts(&relays, alert, &[json!(format!("{{alertname=\"{alert}\",run=\"{run}\"}}"))]);
    }
}

/// The slot of the chain has been in use since its last run.
#[test]
fn submission_with_other_rank_counts_does_not_join_beside_the_next_submission_of_a_chain() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(with_run(&mut deployment, "member", [1, 1], join_ranks));
    let ocean = with_run(&mut deployment, "member", [1, 1], |deployment| Rank::start(deployment, 0));
    with_run(&mut deployment, "member", [1, 1], |deployment| {
        wait_until(|| deployment.get_status(0).join_wait_time > Some(Duration::from_secs(2)))
    });
    let duplicate =
        with_run(&mut deployment, "member", [2, 1], |deployment| [0, 1, 2].map(|rank| Rank::start(deployment, rank)));
    assert_contains(&duplicate[0].wait_for_join_error(), "ranks of site ocean (1 at that relay, 2 here)");
    drop(ocean);
}

/// Starts rank 0 of the run `member` with 1 + 1 ranks, and lets it wait for longer than a conflict takes to be certain.
fn start_waiting_member(deployment: &mut Deployment) -> Rank {
    with_run(deployment, "member", [1, 1], |deployment| {
        let rank = Rank::start(deployment, 0);
        wait_until(|| deployment.get_status(0).join_wait_time > Some(Duration::from_secs(6)));
        rank
    })
}

#[test]
fn duplicate_with_other_rank_counts_fails_alone() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let ocean = start_waiting_member(&mut deployment);
    let duplicate = with_run(&mut deployment, "member", [2, 1], |deployment| Rank::start(deployment, 0));
    assert_contains(&duplicate.wait_for_join_error(), "ranks of site ocean (1 at that relay, 2 here)");
    drop(duplicate);
    let ranks = vec![ocean, with_run(&mut deployment, "member", [1, 1], |deployment| Rank::start(deployment, 1))];
    ranks.iter().for_each(Rank::wait_for_join);
    finalize_ranks(ranks);
}

#[test]
fn late_site_with_other_rank_counts_is_a_failed_start_for_the_waiting_site() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let ocean = start_waiting_member(&mut deployment);
    let atmosphere = with_run(&mut deployment, "member", [1, 2], |deployment| Rank::start(deployment, 1));
    assert_contains(&atmosphere.wait_for_join_error(), "ranks of site atmosphere (1 at that relay, 2 here)");
    assert_contains(&ocean.wait_for_join_error(), "the job files differ");
}

#[test]
fn launch_with_another_secret_replaces_the_previous_success_after_a_relay_restart() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let mut relays = deployment.start_relays();
    finish_member(&mut deployment);
    relays[0].stop_with_signal(Signal::KILL);
    wait_until(|| deployment.get_status(1).run_names.iter().all(|run| run.idle_time > Duration::from_secs(4)));
    relays[0] = deployment.start_relay(0);
    let job = Job { secret_file: deployment.directory.path().join("other.secret"), ..deployment.job.clone() };
    Secret::generate().save(&job.secret_file).unwrap();
    let mut command = deployment.create_command(&[], &job, &["exec", "--site", "ocean", "--run", "member"]);
    command.args(["-n", "1", "--", "false"]).env("TMPDIR", deployment.directory.path());
    expect_output(command, 1);
    for site in ["ocean", "atmosphere"] {
        let arguments = ["status", "--run", "member", "--site", site];
        deployment.wait_for_command_output(&arguments, "FAILED: rank 0 of site ocean ended");
        assert_contains(&deployment.run_command(&arguments, 1), "which has another secret");
    }
    finish_member(&mut deployment);
}

/// Correct: `status` is `DEGRADED`, because the waiting rank cannot reach the new `lan_address`.
#[test]
fn known_issue_status_omits_a_waiting_run_that_cannot_reach_a_replaced_relay() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let mut relays = deployment.start_relays();
    let _waiting_rank = with_run(&mut deployment, "member", [1, 1], |deployment| Rank::start(deployment, 0));
    deployment.wait_for_command_output(&["status", "--run", "member", "--site", "atmosphere"], "HEALTHY: joining");
    relays[0].stop_with_signal(Signal::KILL);
    wait_until(|| deployment.get_status(1).run_names.iter().all(|run| run.idle_time > Duration::from_secs(4)));
    deployment.job.relays[0].lan_address = deployment.reserve_port().into();
    relays[0] = deployment.start_relay(0);
    let report = deployment.wait_for_command_output(&["status", "--site", "ocean"], "HEALTHY: idle");
    assert!(!report.contains("member"), "{report}");
}
