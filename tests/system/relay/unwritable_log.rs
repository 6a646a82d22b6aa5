//! Standard error that fails every write, as on a full disk or after the reader of a pipe has exited, or that blocks.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use farlink_config::Secret;
use rustix::process::Signal;

use crate::fixture::{Deployment, assert_contains, expect_output};
use crate::ranks::join_ranks;

fn open_full_device() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

#[test]
fn relay_keeps_serving_when_its_log_is_unwritable() {
    assert_relays_serve(&open_full_device());
}

/// Returns the peer of a full socket, and that socket.
fn open_blocked_socket() -> (UnixStream, File) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 64]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (reader, OwnedFd::from(writer).into())
}

#[test]
fn relay_keeps_serving_when_its_log_blocks() {
    assert_relays_serve(&open_blocked_socket().1);
}

/// Each step makes a relay log a line: its start, a failed authentication, and SIGTERM.
fn assert_relays_serve(stderr: &File) {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let mut relays = [0, 1].map(|relay| deployment.spawn_relay_with_stderr(relay, stderr.try_clone().unwrap()));
    deployment.wait_for_report("all 2 relays up");

    let mut other_job = deployment.job.clone();
    other_job.secret_file.set_extension("other");
    Secret::generate().save(&other_job.secret_file).unwrap();
    assert_contains(
        &expect_output(deployment.create_command(&[], &other_job, &["status"]), 1),
        "authentication failed",
    );

    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);
    assert_eq!(relays[0].stop_with_signal(Signal::TERM).code(), Some(0));
}

#[test]
fn exec_reports_a_killed_rank_when_its_log_is_unwritable() {
    assert_exec_reports_kill(open_full_device());
}

#[test]
fn exec_reports_a_killed_rank_when_its_log_blocks() {
    let (_reader, writer) = open_blocked_socket();
    assert_exec_reports_kill(writer);
}

fn assert_exec_reports_kill(stderr: File) {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    std::fs::write(deployment.directory.path().join("job.toml"), deployment.job.to_toml()).unwrap();
    let mut command = std::process::Command::new(crate::fixture::FARLINK);
    command.args(["exec", "--config", "job.toml", "--site", "ocean", "--", "sh", "-c", "kill -KILL $$"]);
    command.current_dir(&deployment.directory).env("TMPDIR", deployment.directory.path()).stderr(stderr);
    expect_output(command, 128 + Signal::KILL.as_raw());
    assert_contains(&deployment.wait_for_report("FAILED"), "SIGKILL");
}
