//! `farlink exec` whose program is a script that starts the rank as its child.

use std::fs;
use std::thread::sleep;
use std::time::Duration;
use std::time::Instant;

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::fixture::{Deployment, wait_until};
use crate::site_process::{RANK_COMMAND, SiteProcess, is_running, join_with_script, list_children, read_pid};

fn expect_end_of_rank(wrapper: &str, kill_supervisor: fn(Pid, Signal) -> rustix::io::Result<()>) {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let script = format!("{wrapper} {RANK_COMMAND} & echo $! > pid; wait");
    let (ocean, _atmosphere) = join_with_script(&deployment, &script);
    let rank_pid = read_pid(&deployment).unwrap();
    assert!(is_running(rank_pid));
    kill_supervisor(Pid::from_child(&ocean.0), Signal::KILL).unwrap();
    wait_until(|| !is_running(rank_pid));
    deployment
        .wait_for_report("FAILED: rank 0 of site \"ocean\" ended without finalizing (killed with its `farlink exec`)");
}

#[test]
fn rank_behind_a_script_ends_with_exec() {
    expect_end_of_rank("", kill_process);
}

#[test]
fn rank_in_another_process_group_ends_with_the_group_of_exec() {
    expect_end_of_rank("setsid", kill_process_group);
}

/// The rank should end with its `exec`.
#[test]
fn known_issue_rank_behind_a_script_outlives_exec_and_its_signal_observers() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (ocean, _atmosphere) = join_with_script(&deployment, &format!("setsid {RANK_COMMAND} & echo $! > pid; wait"));
    let rank_pid = read_pid(&deployment).unwrap();
    drop(ocean);
    sleep(Duration::from_secs(1));
    assert!(is_running(rank_pid));
    kill_process(rank_pid, Signal::KILL).unwrap();
}

#[test]
fn signal_that_ends_a_script_reaches_its_rank() {
    type Sender = fn(Pid, Signal) -> rustix::io::Result<()>;
    for (wrapper, send_signal) in [("", kill_process as Sender), ("setsid", kill_process_group)] {
        let deployment = Deployment::new([1, 1], [1, 1]);
        let _relays = deployment.start_relays();
        // The other site is absent, so no declared failure ends the rank.
        let script = format!("{wrapper} {RANK_COMMAND} & echo $! > pid; wait");
        let mut ocean = SiteProcess::start(&deployment, 0, &script);
        wait_until(|| deployment.get_status(0).reachable.contains(0) && read_pid(&deployment).is_some());
        send_signal(Pid::from_child(&ocean.0), Signal::TERM).unwrap();
        assert_eq!(ocean.0.wait().unwrap().code(), Some(143));
        let exit_time = Instant::now();
        wait_until(|| !is_running(read_pid(&deployment).unwrap()));
        assert!(exit_time.elapsed() < deployment.job.join_timeout / 2, "the rank ran until join_timeout");
    }
}

fn expect_no_join_after_signal(signal: Signal) {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let script = format!("(until test -e start; do sleep 0.05; done; {RANK_COMMAND}; cat tmp.*/* > history) & wait");
    let mut ocean = SiteProcess::start(&deployment, 0, &script);
    // The supervisor starts its threads after its children.
    wait_until(|| fs::read_dir(format!("/proc/{}/task", ocean.0.id())).unwrap().count() > 1);
    let children = list_children(&ocean.0);
    wait_until(|| !fs::read(format!("/proc/{0}/task/{0}/children", children[0])).unwrap().is_empty());
    kill_process(Pid::from_child(&ocean.0), signal).unwrap();
    ocean.0.wait().unwrap();
    wait_until(|| !children.iter().copied().any(is_running));

    let directory = deployment.directory.path();
    fs::write(directory.join("start"), "").unwrap();
    let expected = "the `farlink exec` of this rank has been killed";
    wait_until(|| {
        fs::read(directory.join("history")).is_ok_and(|bytes| String::from_utf8_lossy(&bytes).contains(expected))
    });
}

#[test]
fn rank_behind_a_script_does_not_join_after_the_end_of_exec() {
    expect_no_join_after_signal(Signal::KILL);
}

#[test]
fn rank_behind_a_script_does_not_join_after_sigterm_for_exec() {
    expect_no_join_after_signal(Signal::TERM);
}

#[test]
fn failure_of_a_script_after_a_run_is_a_failed_start_once_another_site_waits() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let first_program = format!("sed s/10000/1/ run.toml > $$.toml; {}", RANK_COMMAND.replace("run.toml", "$$.toml"));
    let scripts = [format!("{first_program} && /nonexistent"), first_program];
    let mut sites = [0, 1].map(|site| SiteProcess::start(&deployment, site, &scripts[site]));
    assert_eq!(sites.each_mut().map(|site| site.0.wait().unwrap().code()), [Some(127), Some(0)]);
    // Longer than the delay after which a relay reports the failure.
    sleep(Duration::from_secs(3));
    deployment.wait_for_report("HEALTHY: finished");

    let _atmosphere = SiteProcess::start(&deployment, 1, RANK_COMMAND);
    deployment
        .wait_for_report("FAILED: rank 0 of site ocean ended (exit status: 127, in its script after an earlier run)");
    let _ocean = SiteProcess::start(&deployment, 0, RANK_COMMAND);
    deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks");
}

#[test]
fn exit_with_status_0_and_without_finalize_fails_the_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (mut ocean, _atmosphere) = join_with_script(&deployment, &format!("{RANK_COMMAND} & echo $! > pid; wait"));
    kill_process(read_pid(&deployment).unwrap(), Signal::KILL).unwrap();
    assert_eq!(ocean.0.wait().unwrap().code(), Some(1));
    deployment.wait_for_report("FAILED: rank 0 of site \"ocean\" ended without finalizing (exit status: 0)");
}

#[test]
fn successful_second_run_of_a_script_does_not_hide_the_crash_of_the_first() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.job.failure_timeout = Duration::from_secs(3);
    let _relays = deployment.start_relays();
    let script = format!(
        "{RANK_COMMAND} & until test -e crash; do sleep 0.05; done; kill -KILL $!; wait
         sed 's/exchanges = 10000/exchanges = 1/' run.toml > $FARLINK_SITE.toml
         {} && touch $FARLINK_SITE.finished",
        RANK_COMMAND.replace("run.toml", "$FARLINK_SITE.toml")
    );
    let sites = [0, 1].map(|site| SiteProcess::start(&deployment, site, &script));
    deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks");
    fs::write(deployment.directory.path().join("crash"), "").unwrap();
    assert_eq!(sites.map(|mut site| site.0.wait().unwrap().code()), [Some(1); 2]);
    for name in ["ocean.finished", "atmosphere.finished"] {
        assert!(deployment.directory.path().join(name).exists(), "{name} is missing");
    }
}

/// Kills the rank just after its join, and in a second run once `exec` has certainly polled its lock file.
fn expect_failure_while_script_runs(script_end: &str) {
    for kill_delay in [Duration::ZERO, Duration::from_secs(1)] {
        let deployment = Deployment::new([1, 1], [1, 1]);
        let _relays = deployment.start_relays();
        let (mut ocean, _atmosphere) =
            join_with_script(&deployment, &format!("{RANK_COMMAND} & echo $! > pid; {script_end}"));
        sleep(kill_delay);
        kill_process(read_pid(&deployment).unwrap(), Signal::KILL).unwrap();
        deployment.wait_for_report(
            "FAILED: rank 0 of site \"ocean\" ended without finalizing (status unknown; its script keeps running)",
        );
        assert_eq!(ocean.0.try_wait().unwrap(), None);
    }
}

#[test]
fn exit_of_a_rank_whose_script_keeps_running_fails_the_run() {
    expect_failure_while_script_runs("wait; sleep 600");
}

#[test]
fn exit_of_a_rank_whose_script_does_not_reap_it_fails_the_run() {
    expect_failure_while_script_runs("exec sleep 600");
}

/// `script_end` starts a second program, which holds the lock of the rank at once.
fn expect_failure_of_only_the_first_run(script_end: &str) {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (_ocean, atmosphere) =
        join_with_script(&deployment, &format!("{RANK_COMMAND} & echo $! > pid; wait; {script_end}"));
    kill_process(read_pid(&deployment).unwrap(), Signal::KILL).unwrap();
    deployment.wait_for_report("ended without finalizing (status unknown; its script keeps running)");
    drop(atmosphere);
    let _atmosphere = SiteProcess::start(&deployment, 1, RANK_COMMAND);
    deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks");
    sleep(Duration::from_secs(2));
    deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks");
}

#[test]
fn exit_of_a_rank_whose_script_starts_it_again_fails_only_the_first_run() {
    expect_failure_of_only_the_first_run(&format!("{RANK_COMMAND}; exit"));
}

/// Bash also executes the last command of `model || model` in its own process.
#[test]
fn exit_of_a_rank_whose_script_executes_it_again_fails_only_the_first_run() {
    expect_failure_of_only_the_first_run(&format!("exec {RANK_COMMAND}"));
}
