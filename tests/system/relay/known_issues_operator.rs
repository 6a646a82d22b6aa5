//! Open bugs of the operator's commands. Each test passes while its bug shows.

use std::io::Write;
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, Instant};

use farlink_net::MAX_HANDSHAKE_COUNT;
use rustix::process::Signal;

use crate::fixture::{Deployment, assert_contains, expect_output, wait_until};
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

/// Correct: `status` still reports the success, because no launch has happened.
#[test]
fn known_issue_any_host_of_the_lan_can_report_a_launch_with_another_secret() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    deployment.wait_for_report("HEALTHY: finished");
    let mut stream = TcpStream::connect(&deployment.job.relays[0].lan_address).unwrap();
    stream.write_all(b"farlink: another secret\n").unwrap();
    assert_contains(&deployment.wait_for_report("FAILED: rank 0"), "a launch from 127.0.0.1, which has another secret");
}

/// Correct: the request does not wait for the timeouts of the silent clients.
#[test]
fn known_issue_silent_clients_delay_a_new_connection() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relay = deployment.start_relay(0);
    let (start_time, address) = (Instant::now(), &deployment.job.relays[0].lan_address);
    let _clients = Vec::from_iter((0..2 * MAX_HANDSHAKE_COUNT).map(|_| TcpStream::connect(address).unwrap()));
    deployment.get_status(0);
    assert!(start_time.elapsed() > Duration::from_secs(2));
}

/// Correct: both sites report the failure.
#[test]
fn known_issue_restarted_relays_of_a_site_forget_a_failed_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let mut relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    ranks[0].abort_job(7);
    deployment.wait_for_command_output(&["status", "--site", "atmosphere"], "FAILED: rank 0");
    drop(ranks);
    wait_until(|| deployment.get_status(1).runs.iter().all(|run| run.idle_time > DETECTION_TIME));
    relays[0].stop_with_signal(Signal::KILL);
    relays[0] = deployment.start_relay(0);
    deployment.wait_for_command_output(&["status", "--site", "ocean"], "HEALTHY: idle");
    assert_contains(&deployment.run_command(&["status", "--site", "atmosphere"], 1), "FAILED: rank 0");
}
