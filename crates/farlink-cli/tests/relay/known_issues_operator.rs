//! Open bugs of the operator's commands. Each test passes while its bug shows.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command};
use std::thread::sleep;
use std::time::Duration;

use farlink_config::{Attachment, Job};
use farlink_testbed::{Host, Network, NetworkOptions};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::Value;

use crate::fixture::{Deployment, FARLINK, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};

/// A rank that joins, and then runs until it is ended.
const RANK_COMMAND: &str = r#""$FARLINK" rank --scenario run.toml --history-directory "$(mktemp -d)""#;
/// Longer than the silence after which `status` reports a rank.
const DETECTION_TIME: Duration = Duration::from_secs(4);

/// Returns `farlink` with `arguments`, which runs in the directory of `deployment`.
fn create_command(deployment: &Deployment, arguments: &[&str]) -> Command {
    let mut command = Command::new(FARLINK);
    command.args(arguments).current_dir(&deployment.directory);
    command.env("FARLINK", FARLINK).env("TMPDIR", deployment.directory.path());
    command
}

/// Returns `farlink exec` for all ranks of `site`, and writes `job` and the scenario of `RANK_COMMAND`.
fn create_exec_command(deployment: &Deployment, job: &Job, site: usize, program: &[&str]) -> Command {
    let [ocean_count, atmosphere_count] = [0, 1].map(|site| job.sites[site].ranks.len());
    let scenario = format!(
        "failure_timeout = '{:?}'
         site = [{{ name = 'ocean', ranks = {ocean_count}, relays = 1 }},
                 {{ name = 'atmosphere', ranks = {atmosphere_count}, relays = 1 }}]
         workload = {{ exchanges = 10000, bytes = '10 kB', pairs = 1, control_messages = 1, local_messages = 0 }}",
        job.failure_timeout
    );
    for (name, text) in [("run.toml", scenario), ("job.toml", job.to_toml())] {
        // The ranks of another site may be reading the file.
        let path = deployment.directory.path().join(name);
        fs::write(path.with_extension("new"), text)
            .and_then(|()| fs::rename(path.with_extension("new"), path))
            .unwrap();
    }
    let (name, rank_count) = (&job.sites[site].name, job.sites[site].ranks.len().to_string());
    create_command(
        deployment,
        &[&["exec", "--config", "job.toml", "--site", name, "-n", &rank_count], program].concat(),
    )
}

/// A `farlink exec` that leads a process group. Dropping it kills the group.
struct SiteProcess(Child);

impl SiteProcess {
    fn start(deployment: &Deployment, site: usize, script: &str) -> Self {
        let mut command = create_exec_command(deployment, &deployment.job, site, &["sh", "-c", script]);
        Self(command.process_group(0).spawn().unwrap())
    }
}

impl Drop for SiteProcess {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0), Signal::KILL);
        let _ = self.0.wait();
    }
}

/// Joins a job of two ranks: `script` as the ocean's, and an engine in this process as the atmosphere's.
fn join_with_script(deployment: &Deployment, script: &str) -> (SiteProcess, Rank) {
    let sites = (SiteProcess::start(deployment, 0, script), Rank::start(deployment, 1));
    sites.1.wait_for_join();
    deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks");
    sites
}

fn read_pid(deployment: &Deployment) -> Option<Pid> {
    Pid::from_raw(fs::read_to_string(deployment.directory.path().join("pid")).ok()?.trim().parse().ok()?)
}

fn is_running(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|text| !text.contains(") Z"))
}

/// A launcher sends SIGKILL to the group of a rank that outlasts SIGTERM. The run should be `FAILED` at once.
#[test]
fn known_issue_rank_killed_with_exec_is_only_silent() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (ocean, _atmosphere) = join_with_script(&deployment, &format!("exec {RANK_COMMAND}"));
    drop(ocean);
    sleep(DETECTION_TIME);
    deployment.wait_for_report("STALLED: no relay hears rank 0 of site ocean");
}

/// The rank should end with `exec`, and leave the job.
#[test]
fn known_issue_rank_behind_a_script_outlives_exec() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (mut ocean, _atmosphere) = join_with_script(&deployment, &format!("{RANK_COMMAND} & echo $! > pid; wait"));
    ocean.0.kill().unwrap();
    ocean.0.wait().unwrap();
    sleep(DETECTION_TIME);
    assert!(is_running(read_pid(&deployment).unwrap()));
    deployment.wait_for_report("HEALTHY: running, 2 of 2 ranks");
}

/// `status` should say `FAILED`, and name the cause.
#[test]
fn known_issue_start_with_a_wrong_rank_count_shows_the_previous_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    deployment.wait_for_report("HEALTHY: finished");
    fs::write(deployment.directory.path().join("job.toml"), deployment.job.to_toml()).unwrap();
    let command = create_command(&deployment, &["exec", "--config=job.toml", "--site=ocean", "-n", "2", "true"]);
    assert_contains(&expect_output(command, 2), "-n is 2");
    sleep(Duration::from_secs(1));
    deployment.wait_for_report("HEALTHY: finished");
}

/// `status` should say that the relay has refused a site's ranks. Those of another release are refused in the same way.
#[test]
fn known_issue_status_is_healthy_after_refused_ranks() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let job = Job { name: "other".into(), ..deployment.job.clone() };
    let script = r#""$FARLINK" rank --scenario run.toml --history-directory ."#;
    create_exec_command(&deployment, &job, 0, &["sh", "-c", script]).status().unwrap();
    let history = fs::read(deployment.directory.path().join("rank-0.history")).unwrap();
    assert_contains(&String::from_utf8_lossy(&history), "the job files differ");
    assert!(!deployment.wait_for_report("HEALTHY: idle").contains("differ"));
}

/// The summary should have the bytes of all ranks, as with `attachment = "direct"`.
#[test]
fn known_issue_summary_omits_bytes_with_relay_subsets() {
    for (attachment, is_complete) in [(Attachment::Direct, true), (Attachment::Subset, false)] {
        let mut deployment = Deployment::new([8, 1], [4, 1]);
        deployment.job.attachment = Some(attachment);
        let _relays = deployment.start_relays();
        let ranks = join_ranks(&deployment);
        ranks[..8].iter().for_each(|rank| rank.transfer_message(&ranks[8]));
        finalize_ranks(ranks);
        deployment.wait_for_report("Ranks: finished");
        let report: Value = serde_json::from_str(&deployment.run_command(&["status", "--json"], 0)).unwrap();
        let sent_bytes = report["totals"][0]["sent_bytes"].as_u64().unwrap();
        assert!((1_000_000..=8_000_000).contains(&sent_bytes), "{report}");
        assert_eq!(sent_bytes == 8_000_000, is_complete, "{report}");
    }
}

/// `drain` should exit 1 while the job has no other route.
#[test]
fn known_issue_drain_approves_the_stop_of_the_only_working_relay() {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let mut relays = [0, 2].map(|relay| deployment.start_relay(relay));
    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);
    assert_contains(&deployment.run_command(&["drain", "--name", "ocean-1"], 0), "It can stop without a resend");
    assert!(relays[0].stop_with_signal(Signal::TERM).success());
    deployment.wait_for_report("STALLED: the link from atmosphere to ocean");
}

/// The atmosphere has only a rank of the failed run, so `check` should wait, and fail at `join_timeout`.
#[test]
fn known_issue_wait_for_counts_the_ranks_of_a_failed_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let _sites = join_with_script(&deployment, &format!("echo $$ > pid; exec {RANK_COMMAND}"));
    kill_process(read_pid(&deployment).unwrap(), Signal::KILL).unwrap();
    deployment.wait_for_report("FAILED: rank 0");
    let job = Job { join_timeout: Duration::from_secs(10), ..deployment.job.clone() };
    let output = deployment.create_command(&[], &job, &["check", "--wait-for", "atmosphere"]).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "all ranks of site atmosphere have started");
}

/// Idle relays should send as little after cancelled runs as before them.
#[test]
fn known_issue_cancelled_runs_multiply_the_traffic_of_idle_relays() {
    let options = NetworkOptions { gateway_counts: vec![1, 1], force_proxy: true, ..Default::default() };
    let network = Network::start(&options).unwrap();
    let mut deployment = Deployment::new([32, 32], [1, 1]);
    for (index, relay) in deployment.job.relays.iter_mut().enumerate() {
        let address = SocketAddr::from(([127, 0, 0, 1], relay.wan_address.get_port()));
        let route = network.create_route(Host::Gateway(1 - index), Host::Gateway(index), address).unwrap();
        (relay.wan_listen, relay.wan_address) = (Some(address.into()), route.into());
    }
    let _relays = deployment.start_relays();
    // The minimum excludes the end of a run.
    let measure_idle_bytes = |second_count| {
        let count_bytes_in_one_second = |_| {
            let start_count = network.get_statistics().wire_bytes;
            sleep(Duration::from_secs(1));
            network.get_statistics().wire_bytes - start_count
        };
        (0..second_count).map(count_bytes_in_one_second).min().unwrap()
    };
    deployment.wait_for_report("HEALTHY: idle");
    // The relays first fill the link to measure it.
    wait_until(|| deployment.get_status(0).uptime.as_secs() >= 2 && measure_idle_bytes(1) < 100_000);
    let initial_bytes = measure_idle_bytes(2);
    for _ in 0..4 {
        let mut sites = [0, 1].map(|site| SiteProcess::start(&deployment, site, &format!("exec {RANK_COMMAND}")));
        deployment.wait_for_report("Ranks: running, 64 of 64");
        sites.iter().for_each(|site| kill_process_group(Pid::from_child(&site.0), Signal::TERM).unwrap());
        assert!(sites.iter_mut().all(|site| !site.0.wait().unwrap().success()));
        deployment.wait_for_report("Ranks: ended");
    }
    let final_bytes = measure_idle_bytes(3);
    assert!(final_bytes > 3 * initial_bytes, "{initial_bytes} bytes a second before the runs, {final_bytes} after");
}

/// The relay should kill the command before it exits.
#[test]
fn known_issue_hanging_sensor_command_outlives_the_relay() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let sensor =
        "[[sensor]]\nname = 'cpu'\ncommand = ['sh', '-c', 'echo $$ > pid; exec sleep 120']\nclear = 75\nwarning = 85";
    deployment.job = Job::parse(&format!("{}\n{sensor}", deployment.job.to_toml()), "/").unwrap();
    let mut relay = deployment.start_relay_with(&deployment.job, 0, &["--drain-timeout", "1s"]);
    wait_until(|| read_pid(&deployment).is_some());
    assert!(relay.stop_with_signal(Signal::TERM).success());
    sleep(Duration::from_millis(500));
    let pid = read_pid(&deployment).unwrap();
    assert!(is_running(pid));
    kill_process(pid, Signal::KILL).unwrap();
}

/// The relay should serve without its log, as on a full disk.
#[test]
fn known_issue_log_at_the_file_size_limit_kills_the_relay_and_its_supervisor() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let arguments = ["relay", "--name", "ocean-1", "--supervise"];
    let mut command = deployment.create_command(&["prlimit", "--fsize=10", "--core=0"], &deployment.job, &arguments);
    command.stderr(File::create(deployment.directory.path().join("log")).unwrap());
    let mut supervisor = SiteProcess(command.process_group(0).spawn().unwrap());
    wait_until(|| supervisor.0.try_wait().unwrap().is_some());
    assert_eq!(supervisor.0.wait().unwrap().signal(), Some(Signal::XFSZ.as_raw()));
}

/// The hosts are in two private networks, so both should get the default port, 7400.
#[test]
fn known_issue_init_shifts_the_port_of_an_equal_private_address() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let sites = ["--site=ocean:2:10.0.0.1/gw.example.org", "--site=atmosphere:2:10.0.0.1/gw.example.net"];
    expect_output(create_command(&deployment, &[&["init", "--config=new.toml"], &sites[..]].concat()), 0);
    let job = Job::load(deployment.directory.path().join("new.toml")).unwrap();
    assert_eq!([0, 1].map(|relay| job.relays[relay].lan_address.get_port()), [7400, 7401]);
}

/// Each command should name the error, and exit 1.
#[test]
fn known_issue_commands_panic_on_a_full_standard_output() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    for arguments in [&["init", "--config=new.toml"][..], &["check", "--offline", "--config=new.toml"]] {
        let mut command = create_command(&deployment, arguments);
        command.stdout(File::options().write(true).open("/dev/full").unwrap());
        assert_contains(&expect_output(command, 101), "failed printing to stdout");
    }
}
