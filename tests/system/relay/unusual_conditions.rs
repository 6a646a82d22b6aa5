//! The operator's commands after refused starts, with missing routes, and at the limits of the machine.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use farlink_config::Job;
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{Deployment, RelayProcess, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};
use crate::site_process::{
    RANK_COMMAND, SiteProcess, create_command, create_exec_command, is_running, join_with_script, read_pid,
};

#[test]
fn status_reports_a_start_with_a_wrong_rank_count() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    deployment.wait_for_report("HEALTHY: finished");
    fs::write(deployment.directory.path().join("job.toml"), deployment.job.to_toml()).unwrap();
    let command = create_command(&deployment, &["exec", "--config=job.toml", "--site=ocean", "-n", "2", "true"]);
    assert_contains(&expect_output(command, 2), "-n is 2");
    deployment.wait_for_report("FAILED: rank 0 of site ocean ended (exit status: 2; -n is 2, but site");
    let _ranks = join_ranks(&deployment);
    deployment.wait_for_report("HEALTHY: running");
}

#[test]
fn status_reports_refused_ranks_until_others_are_admitted() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    deployment.wait_for_report("HEALTHY: idle");
    let job = Job { name: "other".into(), ..deployment.job.clone() };
    let script = r#""$FARLINK" rank --scenario run.toml --history-directory ."#;
    create_exec_command(&deployment, &job, 0, &["sh", "-c", script]).status().unwrap();
    let history = fs::read(deployment.directory.path().join("rank-0.history")).unwrap();
    assert_contains(&String::from_utf8_lossy(&history), "the job files differ");
    deployment.wait_for_report("relay ocean-1 refused a rank of its site, because the job files differ");
    let expected = "FAILED: rank 0 of site ocean ended (relay ocean-1 refused it, because the job files differ)";
    deployment.wait_for_report(expected);
    wait_until(|| !deployment.get_status(1).startup.early_exits.is_empty());
    assert_contains(&deployment.run_command(&["status", "--site", "atmosphere"], 1), expected);
    finalize_ranks(join_ranks(&deployment));
    deployment.wait_for_report("HEALTHY: finished, 0 of 2");
}

#[test]
fn drain_approves_a_stop_only_if_the_ranks_have_another_route() {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let _relays = [0, 2].map(|relay| deployment.start_relay(relay));
    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);
    let output = deployment.run_command(&["drain", "--name", "ocean-1", "--timeout", "5s"], 1);
    assert_contains(&output, "it is the only known route for rank 0 of site ocean");
    let _sibling = deployment.start_relay(1);
    assert_contains(&deployment.run_command(&["drain", "--name", "ocean-1"], 0), "It can stop without a resend");
}

#[test]
fn wait_for_does_not_count_the_ranks_of_a_failed_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let _sites = join_with_script(&deployment, &format!("echo $$ > pid; exec {RANK_COMMAND}"));
    kill_process(read_pid(&deployment).unwrap(), Signal::KILL).unwrap();
    deployment.wait_for_report("FAILED: rank 0");
    let job = Job { join_timeout: Duration::from_secs(2), ..deployment.job.clone() };
    let output = deployment.create_command(&[], &job, &["check", "--wait-for", "atmosphere"]).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "did not see rank 1 of site atmosphere");
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn hanging_sensor_command_ends_with_the_relay() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let sensor =
        "[[sensor]]\nname = 'cpu'\ncommand = ['sh', '-c', 'echo $$ > pid; exec sleep 120']\nclear = 75\nwarning = 85";
    deployment.job = Job::parse(&format!("{}\n{sensor}", deployment.job.to_toml()), "/").unwrap();
    let mut relay = deployment.start_relay_with(&deployment.job, 0, &["--drain-timeout", "1s"]);
    wait_until(|| read_pid(&deployment).is_some());
    assert!(relay.stop_with_signal(Signal::TERM).success());
    wait_until(|| !is_running(read_pid(&deployment).unwrap()));
}

#[test]
fn hanging_sensor_command_ends_with_a_killed_relay() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    add_sensor(&mut deployment, "command = ['sh', '-c', 'sleep 120 & echo $! > pid; wait']");
    let mut relay = deployment.start_relay(0);
    // The relay has started all processes of a reading when it waits for the first.
    wait_until(|| read_pid(&deployment).is_some() && is_sensor_thread_sleeping(&relay));
    relay.stop_with_signal(Signal::KILL);
    wait_until(|| !is_running(read_pid(&deployment).unwrap()));
}

fn is_sensor_thread_sleeping(relay: &RelayProcess) -> bool {
    let mut tasks = fs::read_dir(format!("/proc/{}/task", relay.get_pid())).unwrap();
    tasks.any(|task| {
        fs::read_to_string(task.unwrap().path().join("stat")).is_ok_and(|text| text.contains("(farlink-sensor) S"))
    })
}

/// `module` is such a function. Some shells discard the variables that export one.
#[test]
fn sensor_command_inherits_exported_bash_functions() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    add_sensor(&mut deployment, "command = ['bash', '-c', 'print_reading']");
    let _relay =
        deployment.start_wrapped_relay(&["env", "BASH_FUNC_print_reading%%=() { echo 99; }"], &deployment.job, 0, &[]);
    deployment.wait_for_report("relay ocean-1 is drained");
}

#[test]
fn sensor_command_with_an_equals_sign_inherits_exported_bash_functions() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let program = deployment.directory.path().join("unit=celsius");
    std::os::unix::fs::symlink("/bin/bash", &program).unwrap();
    add_sensor(&mut deployment, &format!("command = [{program:?}, '-c', 'print_reading']"));
    let _relay =
        deployment.start_wrapped_relay(&["env", "BASH_FUNC_print_reading%%=() { echo 99; }"], &deployment.job, 0, &[]);
    deployment.wait_for_report("relay ocean-1 is drained");
}

#[test]
fn check_reports_a_sensor_file_whose_read_blocks() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let path = deployment.directory.path().join("fifo");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    add_sensor(&mut deployment, &format!("file = {path:?}"));
    let command = deployment.create_command(&["timeout", "60"], &deployment.job, &["check", "--name", "ocean-1"]);
    assert_contains(&expect_output(command, 1), "sensor fan is unreadable: no reading within 10s");
}

#[test]
fn sensor_program_that_cannot_be_opened_delays_neither_another_sensor_nor_the_exit() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _lease = block_sensor_program(&mut deployment);
    let sensor = "[[sensor]]\nname = 'cpu'\ncommand = ['echo', '90']\nclear = 75\nwarning = 85";
    deployment.job = Job::parse(&format!("{}\n{sensor}", deployment.job.to_toml()), "/").unwrap();
    let start_time = Instant::now();
    let mut relay = deployment.start_relay_with(&deployment.job, 0, &["--drain-timeout", "1s"]);
    wait_until(|| !deployment.get_status(0).drain_reasons.is_empty());
    assert!(relay.stop_with_signal(Signal::TERM).success());
    assert!(start_time.elapsed() < Duration::from_secs(40), "the relay waited for the end of the lease");
}

#[test]
fn blocked_start_of_a_sensor_program_does_not_keep_the_ports_of_a_killed_relay() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _lease = block_sensor_program(&mut deployment);
    let mut relay = deployment.start_relay(0);
    let list_children = |task: fs::DirEntry| fs::read_to_string(task.path().join("children")).unwrap_or_default();
    let tasks = format!("/proc/{}/task", relay.get_pid());
    wait_until(|| fs::read_dir(&tasks).unwrap().any(|task| !list_children(task.unwrap()).is_empty()));
    relay.stop_with_signal(Signal::KILL);
    let _restarted_relay = deployment.start_relay(0);
    assert_eq!(deployment.get_status(0).relay, 0);
}

/// Adds a sensor whose program has a write lease, so that its `execve` blocks for 45 s, as on a hung file system.
fn block_sensor_program(deployment: &mut Deployment) -> SiteProcess {
    let path = deployment.directory.path().join("program");
    let script = "import fcntl, os, signal, sys, time
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(os.open(sys.argv[1], os.O_RDONLY | os.O_CREAT, 0o755), fcntl.F_SETLEASE, fcntl.F_WRLCK)
print(flush=True)
time.sleep(600)";
    let mut command = Command::new("python3");
    command.args(["-c", script]).arg(&path).stdout(Stdio::piped()).process_group(0);
    let mut lease = SiteProcess(command.spawn().unwrap());
    lease.0.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    add_sensor(deployment, &format!("command = [{path:?}]"));
    lease
}

fn add_sensor(deployment: &mut Deployment, source: &str) {
    let sensor = format!("[[sensor]]\nname = 'fan'\n{source}\nclear = 75\nwarning = 85");
    deployment.job = Job::parse(&format!("{}\n{sensor}", deployment.job.to_toml()), "/").unwrap();
}

#[test]
fn relay_keeps_serving_when_its_log_reaches_the_file_size_limit() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let arguments = ["relay", "--name", "ocean-1", "--supervise"];
    let mut command = deployment.create_command(&["prlimit", "--fsize=10", "--core=0"], &deployment.job, &arguments);
    command.stderr(File::create(deployment.directory.path().join("log")).unwrap());
    let mut supervisor = SiteProcess(command.process_group(0).spawn().unwrap());
    wait_until(|| fs::metadata(deployment.directory.path().join("log")).unwrap().len() == 10);
    let _peer = deployment.start_relay(1);
    deployment.wait_for_report("all 2 relays up");
    kill_process(Pid::from_child(&supervisor.0), Signal::TERM).unwrap();
    assert!(supervisor.0.wait().unwrap().success());
}

#[test]
fn init_gives_equal_private_addresses_of_two_sites_the_default_port() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let sites = ["--site=ocean:2:10.0.0.1/gw.example.org", "--site=atmosphere:2:10.0.0.1/gw.example.net"];
    expect_output(create_command(&deployment, &[&["init", "--config=new.toml"], &sites[..]].concat()), 0);
    let job = Job::load(deployment.directory.path().join("new.toml")).unwrap();
    assert_eq!([0, 1].map(|relay| job.relays[relay].lan_address.get_port()), [7400, 7400]);
}

#[test]
fn commands_name_the_error_of_a_full_standard_output() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    for arguments in
        [&["init", "--config=new.toml"][..], &["check", "--offline", "--config=new.toml"], &["sim", "--list-families"]]
    {
        let mut command = create_command(&deployment, arguments);
        command.stdout(File::options().write(true).open("/dev/full").unwrap());
        assert_contains(&expect_output(command, 1), "No space left on device");
    }
}

/// A pipe that nobody reads stands for a hung file system.
#[test]
fn relay_exits_although_its_statistics_file_blocks() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let path = deployment.directory.path().join("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    let mut pipe = File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open(path).unwrap();
    while pipe.write(&[0; 64]).is_ok() {}
    let mut relay = deployment.start_relay_with(&deployment.job, 0, &["--statistics-file", "pipe"]);
    assert!(relay.stop_with_signal(Signal::TERM).success());
}

#[test]
fn supervised_relay_starts_from_a_directory_whose_name_begins_with_a_tilde() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let directory = deployment.directory.path().join("~run");
    fs::create_dir(&directory).unwrap();
    deployment.secret.save(directory.join("job.secret")).unwrap();
    let job = Job { secret_file: "job.secret".into(), ..deployment.job.clone() };
    fs::write(directory.join("job.toml"), job.to_toml()).unwrap();
    let arguments = ["relay", "--config=~run/job.toml", "--name=ocean-1", "--supervise"];
    let _supervisor = SiteProcess(create_command(&deployment, &arguments).process_group(0).spawn().unwrap());
    let _peer = deployment.start_relay(1);
    deployment.wait_for_report("all 2 relays up");
}

/// Under `farlink exec`, this test is the program. The ocean's rank exits, and no other rank of its site can report that.
#[test]
fn exit_in_a_second_session_with_the_same_options_is_reported() {
    if std::env::var_os("FARLINK_SITE").is_some() {
        let options = farlink::JoinOptions::from_environment().unwrap();
        farlink::Session::join_with_options(options.clone()).unwrap().finalize_job().unwrap();
        let session = farlink::Session::join_with_options(options).unwrap();
        // The pause lets the relay hear the rank in the new run.
        std::thread::sleep(Duration::from_secs([1, 60][session.get_site_index()]));
        std::process::exit(3);
    }
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (program, thread) = (std::env::current_exe().unwrap(), std::thread::current());
    let script = format!("exec {program:?} --exact {}", thread.name().unwrap());
    let _sites = [0, 1].map(|site| SiteProcess::start(&deployment, site, &script));
    deployment.wait_for_report("FAILED: rank 0 of site \"ocean\" ended without finalizing (exit status: 3)");
}

#[test]
fn failed_start_is_reported_beside_the_survivors_of_a_failed_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let sites = join_with_script(&deployment, &format!("echo $$ > pid; exec {RANK_COMMAND}"));
    kill_process(read_pid(&deployment).unwrap(), Signal::KILL).unwrap();
    deployment.wait_for_report("FAILED: rank 0");
    // Each relay has made a report with the declared failure by then.
    std::thread::sleep(Duration::from_secs(1));
    expect_output(create_exec_command(&deployment, &deployment.job, 0, &["/nonexistent"]), 127);
    std::thread::sleep(Duration::from_secs(1));
    drop(sites);
    let _atmosphere = Rank::start(&deployment, 1);
    deployment.wait_for_report("FAILED: rank 0 of site ocean ended (exit status: 127) before it joined");
}
