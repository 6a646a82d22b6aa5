//! `farlink exec` with shell commands as ranks. No relay runs.

#[path = "../common/imitated_run.rs"]
mod imitated_run;
mod known_issues;
mod terminal;

use std::fs::{self, Permissions};
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::Duration;

use farlink_config::{Job, Secret};
use rustix::process::{Pid, Signal, geteuid, kill_process, kill_process_group};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

use crate::imitated_run::JOIN;

/// A job whose site `ocean` has 3 ranks.
struct Fixture {
    directory: TempDir,
    /// Bound but not listening: it reserves the relay's port and refuses connections.
    _relay_socket: Socket,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&std::net::SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        let mut job = Job::new("test", "job.secret");
        for site in ["atmosphere", "ocean"] {
            job.add_site(site, 3);
            let wan_address = std::net::SocketAddr::from(([127, 0, 0, 2], address.port()));
            job.add_relay(format!("{site}-1"), address.into(), wan_address.into());
        }
        fs::write(directory.path().join("job.toml"), job.to_toml()).unwrap();
        Secret::generate().save(directory.path().join("job.secret")).unwrap();
        Self { directory, _relay_socket: socket }
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        self.complete_command(Command::new(env!("CARGO_BIN_EXE_farlink")), arguments)
    }

    /// Makes `launcher` start rank 0.
    fn wrap_command(&self, mut launcher: Command, arguments: &[&str]) -> Command {
        launcher.arg(env!("CARGO_BIN_EXE_farlink"));
        let mut command = self.complete_command(launcher, arguments);
        command.env("PMIX_RANK", "0");
        command
    }

    fn complete_command(&self, mut command: Command, arguments: &[&str]) -> Command {
        command
            .current_dir(&self.directory)
            .env_clear()
            .env("PATH", "/usr/bin:/bin")
            .env("TMPDIR", self.directory.path());
        command.args(["exec", "--config", "job.toml", "--site", "ocean"]).args(arguments);
        command
    }

    fn get_library_directory(&self) -> PathBuf {
        self.directory.path().join(format!("farlink-{}", geteuid().as_raw()))
    }
}

/// Returns the sorted lines of standard output.
#[track_caller]
fn expect_exit(command: &mut Command, expected_code: i32, expected_error: &str) -> Vec<String> {
    let output = command.output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(expected_code), "{error}");
    assert!(error.contains(expected_error), "{error}");
    let mut lines: Vec<_> = output.stdout.lines().map(Result::unwrap).collect();
    lines.sort();
    lines
}

/// Starts `command` in its own process group and waits until `rank_count` ranks have printed a newline.
fn start_ranks(command: &mut Command, rank_count: usize) -> Child {
    let mut child = command.process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    child.stdout.as_mut().unwrap().read_exact(&mut vec![0; rank_count]).unwrap();
    child
}

#[test]
fn starts_each_rank_with_its_environment_and_the_library() {
    let fixture = Fixture::new();
    let script =
        "cd / && test -f $FARLINK_CONFIG && grep -q libfarlink_mpi /proc/$$/maps && echo $FARLINK_SITE $FARLINK_RANK";
    let script = &format!("{JOIN} && {script}");
    let lines = expect_exit(&mut fixture.build_command(&["-n", "3", "--", "sh", "-c", script]), 0, "");
    assert_eq!(lines, ["ocean 0", "ocean 1", "ocean 2"]);
}

#[test]
fn takes_the_rank_from_the_innermost_launcher() {
    let fixture = Fixture::new();
    let slurm_daemon = [("SLURM_PROCID", "0"), ("SLURM_STEP_NUM_TASKS", "1")];
    for launcher in [
        [("OMPI_COMM_WORLD_RANK", "2"), ("OMPI_COMM_WORLD_SIZE", "3")],
        [("PMI_RANK", "2"), ("PMI_SIZE", "3")],
        [("SLURM_PROCID", "2"), ("SLURM_STEP_NUM_TASKS", "3")],
    ] {
        let mut command = fixture.build_command(&["sh", "-c", &format!("{JOIN}; echo $FARLINK_RANK")]);
        assert_eq!(expect_exit(command.envs(slurm_daemon).envs(launcher), 0, ""), ["2"]);
    }
}

#[test]
fn refuses_a_rank_count_that_differs_from_the_job_file() {
    let fixture = Fixture::new();
    expect_exit(&mut fixture.build_command(&["-n", "2", "true"]), 2, "-n is 2, but site \"ocean\" has ranks = 3");
    expect_exit(fixture.build_command(&["true"]).envs([("PMI_RANK", "0"), ("PMI_SIZE", "4")]), 2, "(PMI_SIZE) is 4");
    expect_exit(fixture.build_command(&["true"]).env("PMIX_RANK", "3"), 2, "PMIX_RANK is 3");
    expect_exit(fixture.build_command(&["true"]).env("SLURM_PROCID", "0"), 2, "under mpirun or srun, or pass -n 3");
}

/// These are the variables of MPICH's `mpiexec -pmi-port`.
#[test]
fn names_the_launcher_option_that_hides_the_rank() {
    let variables = [("PMI_ID", "2"), ("PMI_PORT", "localhost:1")];
    expect_exit(Fixture::new().build_command(&["true"]).envs(variables), 2, "run mpiexec without -pmi-port");
}

#[test]
fn passes_on_the_status_of_a_failed_rank_and_lets_the_others_finish() {
    let fixture = Fixture::new();
    let script = &format!("{JOIN}; test $FARLINK_RANK = 1 && exit 3; sleep 0.2; echo finished");
    assert_eq!(expect_exit(&mut fixture.build_command(&["-n", "3", "sh", "-c", script]), 3, "").len(), 2);
    let mut command = fixture.build_command(&["sh", "-c", "kill -KILL $$"]);
    expect_exit(command.env("FARLINK_RANK", "1"), 137, "rank 4 of site ocean ended with signal: 9");
    expect_exit(&mut fixture.build_command(&["-n", "3", "./missing"]), 127, "cannot run \"./missing\"");
}

#[test]
fn fails_a_program_that_never_joins_and_leaves_no_marker() {
    let fixture = Fixture::new();
    expect_exit(&mut fixture.build_command(&["-n", "3", "true"]), 1, "(exit status: 0) without joining the job");
    assert_eq!(fs::read_dir(fixture.get_library_directory()).unwrap().count(), 1);
}

#[test]
fn blames_the_preload_only_if_a_program_succeeds_without_calling_the_library() {
    let fixture = Fixture::new();
    let mentions_preload = |arguments: &[&str]| {
        let output = fixture.build_command(arguments).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains("without joining the job"), "{text}");
        text.contains("statically") || text.contains("LD_PRELOAD")
    };
    let scripts = ["exit 0", "exit 3", "echo > $FARLINK_JOIN_MARKER"];
    assert_eq!(scripts.map(|script| mentions_preload(&["-n", "3", "sh", "-c", script])), [true, false, false]);
    assert!(mentions_preload(&["--help"]));
}

#[test]
fn advice_fits_a_rust_program_that_ends_before_it_connects() {
    let fixture = Fixture::new();
    let scenario = "failure_timeout = '10m'
        site = [{ name = 'atmosphere', ranks = 3, relays = 1 }, { name = 'ocean', ranks = 3, relays = 1 }]";
    fs::write(fixture.directory.path().join("run.toml"), scenario).unwrap();
    let program = [env!("CARGO_BIN_EXE_farlink"), "rank", "--scenario", "run.toml", "--history-directory", "."];
    // The join fails because this launcher gives no id of the submission.
    expect_exit(fixture.build_command(&program).env("FARLINK_RANK", "0"), 1, "join_job");
}

#[test]
fn forwards_signals_without_a_launcher() {
    let fixture = Fixture::new();
    let mut child = start_ranks(&mut fixture.build_command(&["-n", "3", "sh", "-c", "echo; exec sleep 60"]), 3);
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(128 + 15));
}

#[test]
fn outlives_its_rank_when_a_launcher_signals_the_process_group() {
    let fixture = Fixture::new();
    let script = "trap 'sleep 0.2; exit 7' TERM; echo; while :; do sleep 0.05; done";
    let mut child = start_ranks(fixture.build_command(&["sh", "-c", script]).env("PMIX_RANK", "0"), 1);
    kill_process_group(Pid::from_child(&child), Signal::TERM).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(7));
}

/// How a launcher selects the processes that it signals.
#[derive(Clone, Copy, Debug)]
enum Recipients {
    Group,
    /// The processes in the session of `farlink exec`.
    Session,
    DirectChild,
    /// Every process, one by one, parents first.
    Tree,
    ReversedTree,
    /// The processes whose command line begins like that of `farlink exec`.
    SameName,
}

fn list_process_tree(pid: u32) -> Vec<u32> {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    [pid]
        .into_iter()
        .chain(children.split_whitespace().flat_map(|child| list_process_tree(child.parse().unwrap())))
        .collect()
}

fn send_signals(supervisor: u32, recipients: Recipients, signals: &[i32]) {
    let tree = list_process_tree(supervisor).into_iter().map(i64::from);
    let has_same_name = |pid: &i64| {
        fs::read(format!("/proc/{pid}/cmdline")).unwrap().starts_with(env!("CARGO_BIN_EXE_farlink").as_bytes())
    };
    let get_session = |pid: i64| nix::unistd::getsid(Some(nix::unistd::Pid::from_raw(pid as i32))).unwrap();
    let targets: Vec<_> = match recipients {
        Recipients::Session => tree.filter(|pid| get_session(*pid) == get_session(supervisor.into())).collect(),
        Recipients::Group => vec![-i64::from(supervisor)],
        Recipients::DirectChild => vec![supervisor.into()],
        Recipients::Tree => tree.collect(),
        Recipients::ReversedTree => tree.rev().collect(),
        Recipients::SameName => tree.filter(has_same_name).collect(),
    };
    let targets: String = targets.iter().map(|target| format!(" {target}")).collect();
    let script: Vec<_> = signals.iter().map(|signal| format!("kill -n {signal} --{targets}")).collect();
    assert!(Command::new("bash").args(["-c", &script.join(" && ")]).status().unwrap().success());
}

/// Compiles `print_signals.c` to `model`.
fn compile_signal_printer(fixture: &Fixture) {
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/system/exec/print_signals.c");
    assert!(
        Command::new("cc").current_dir(&fixture.directory).args(["-o", "model", source]).status().unwrap().success()
    );
}

fn wait_for_signal_observer(supervisor: &Child) {
    // The supervisor starts its threads last.
    while fs::read_dir(format!("/proc/{}/task", supervisor.id())).unwrap().count() < 2 {
        thread::sleep(Duration::from_millis(10));
    }
}

/// Sends `signals` twice to a `farlink exec` with `arguments`, whose ranks run `print_signals.c`.
fn expect_each_signal_once(arguments: &[&str], rank_count: usize, recipients: Recipients, signals: &[i32]) {
    let fixture = Fixture::new();
    compile_signal_printer(&fixture);
    let mut child = start_ranks(fixture.build_command(arguments).env("PMIX_RANK", "0"), rank_count);
    wait_for_signal_observer(&child);
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(|line| line.unwrap().parse().unwrap());
    let mut expected = signals.repeat(rank_count);
    expected.sort();
    for _ in 0..2 {
        send_signals(child.id(), recipients, signals);
        let mut received: Vec<i32> = lines.by_ref().take(expected.len()).collect();
        received.sort();
        assert_eq!(received, expected, "{recipients:?}");
    }
    // The supervisor forwards in order, so this last signal follows every duplicate.
    send_signals(child.id(), Recipients::DirectChild, &[libc::SIGRTMAX()]);
    assert_eq!(lines.collect::<Vec<_>>(), vec![libc::SIGRTMAX(); rank_count], "{recipients:?}");
    child.wait().unwrap();
}

#[test]
fn each_signal_reaches_each_rank_once_whichever_processes_get_it() {
    use Recipients::*;
    // SIGCONT discards pending stop signals, so it has a run of its own.
    let excluded = [libc::SIGKILL, libc::SIGSTOP, libc::SIGCONT];
    let signals = (1..32).chain(libc::SIGRTMIN()..libc::SIGRTMAX()).filter(|signal| !excluded.contains(signal));
    let signals = &signals.collect::<Vec<_>>();
    thread::scope(|scope| {
        for recipients in [Group, DirectChild, Tree, ReversedTree, SameName] {
            scope.spawn(move || expect_each_signal_once(&["./model"], 1, recipients, signals));
            scope.spawn(move || expect_each_signal_once(&["./model"], 1, recipients, &[libc::SIGCONT]));
            scope.spawn(move || expect_each_signal_once(&["-n", "3", "./model"], 3, recipients, signals));
        }
    });
}

#[test]
fn signal_for_the_process_group_reaches_a_rank_that_has_left_it() {
    expect_each_signal_once(&["setsid", "./model"], 1, Recipients::Group, &[libc::SIGUSR1, libc::SIGTERM]);
}

/// A real-time signal is queued, so its instances cannot merge.
#[test]
fn signal_for_every_process_reaches_a_rank_in_its_own_group_once() {
    for recipients in [Recipients::Tree, Recipients::ReversedTree, Recipients::DirectChild] {
        expect_each_signal_once(&["setsid", "./model"], 1, recipients, &[libc::SIGRTMIN()]);
    }
}

#[test]
fn signal_for_the_session_reaches_a_rank_once_inside_or_outside_it() {
    let in_own_group = ["python3", "-c", "import os; os.setpgrp(); os.execl('model', 'model')"];
    for arguments in [&["./model"][..], &in_own_group, &["setsid", "./model"]] {
        expect_each_signal_once(arguments, 1, Recipients::Session, &[libc::SIGRTMIN()]);
    }
}

/// The first signal ends the script, and the rank gets it as a member of the script's process group.
#[test]
fn signal_that_is_forwarded_to_the_group_of_a_script_reaches_its_rank_once() {
    let script = "./model $FARLINK_JOIN_MARKER.lock & wait";
    expect_each_signal_once(&["setsid", "sh", "-c", script], 1, Recipients::Group, &[libc::SIGRTMIN()]);
}

#[test]
fn forwards_a_signal_although_the_process_group_belongs_to_an_outer_pid_namespace() {
    let fixture = Fixture::new();
    let mut launcher = Command::new("unshare");
    launcher.args(["--map-current-user", "--pid", "--fork"]);
    let script = "trap 'exit 3' USR1; (kill -USR1 $PPID); for _ in $(seq 300); do sleep 0.1; done";
    expect_exit(&mut fixture.wrap_command(launcher, &["sh", "-c", script]), 3, "");
}

#[test]
fn rank_inherits_the_blocked_and_ignored_signals() {
    let fixture = Fixture::new();
    let program = ["env", "--list-signal-handling", "true"];
    let mut launcher = Command::new("env");
    launcher.args(["--default-signal", "--block-signal=USR2", "--ignore-signal=HUP,CHLD"]);
    let expected = "HUP        ( 1): IGNORE\nUSR2       (12): BLOCK\nCHLD       (17): IGNORE\nfarlink: ";
    expect_exit(&mut fixture.wrap_command(launcher, &program), 1, expected);
}

#[test]
fn file_size_limit_is_named_only_if_it_prevents_the_extraction() {
    let fixture = Fixture::new();
    let run_under_limit = |option: &str, expected_code, expected_error| {
        let mut launcher = Command::new("prlimit");
        launcher.arg(option);
        let program = ["sh", "-c", &format!("{JOIN}; ulimit -f")];
        expect_exit(&mut fixture.wrap_command(launcher, &program), expected_code, expected_error)
    };
    run_under_limit("--fsize=51200", 1, "the limit on file size (ulimit -f) is 51200 bytes");
    assert_eq!(run_under_limit("--fsize=51200:", 0, ""), ["100"]);
    assert_eq!(run_under_limit("--fsize=51200", 0, ""), ["100"]);
}

#[test]
fn ranks_end_when_the_supervisor_is_killed() {
    let fixture = Fixture::new();
    let script = "echo; sleep 30 > /dev/null; echo survived";
    let mut child = start_ranks(&mut fixture.build_command(&["-n", "3", "sh", "-c", script]), 3);
    child.kill().unwrap();
    assert_eq!(BufReader::new(child.stdout.take().unwrap()).lines().count(), 0);
    // Ends the `sleep` commands that have started.
    kill_process_group(Pid::from_child(&child), Signal::KILL).unwrap();
    child.wait().unwrap();
}

#[test]
fn replaces_a_damaged_library() {
    let fixture = Fixture::new();
    let mut command = fixture.build_command(&["-n", "3", "sh", "-c", &format!("{JOIN}; echo $LD_PRELOAD")]);
    let library_path = expect_exit(&mut command, 0, "").remove(0);
    fs::write(&library_path, "damaged").unwrap();
    expect_exit(&mut command, 0, "");
    assert!(fs::read(library_path).unwrap().starts_with(b"\x7fELF"));
}

#[test]
fn refuses_a_library_path_that_is_shared_or_cannot_be_preloaded() {
    let fixture = Fixture::new();
    let mut command = fixture.build_command(&["-n", "3", "true"]);
    std::os::unix::fs::symlink(&fixture.directory, fixture.get_library_directory()).unwrap();
    expect_exit(&mut command, 1, "is not a directory of user");
    fs::remove_file(fixture.get_library_directory()).unwrap();
    fs::create_dir(fixture.get_library_directory()).unwrap();
    fs::set_permissions(fixture.get_library_directory(), Permissions::from_mode(0o777)).unwrap();
    expect_exit(&mut command, 1, "with mode 0700");
    expect_exit(command.env("TMPDIR", fixture.get_library_directory()), 1, "other users can rename");
    let spaced_directory = fixture.directory.path().join("two words");
    fs::create_dir(&spaced_directory).unwrap();
    expect_exit(command.env("TMPDIR", spaced_directory), 1, "LD_PRELOAD cannot hold");
}

#[test]
fn refuses_a_library_path_below_a_directory_with_an_access_list() {
    let fixture = Fixture::new();
    let (parent, child) = (fixture.directory.path().join("parent"), fixture.directory.path().join("parent/child"));
    fs::create_dir_all(&child).unwrap();
    let mut command = fixture.build_command(&["-n", "3", "sh", "-c", JOIN]);
    command.env("TMPDIR", &child);
    expect_exit(&mut command, 0, "");

    // The version, and entries of tag, permissions and id: the owner, user 12345, the group, the mask, and others.
    let entries = [(1u16, 7u16, u32::MAX), (2, 7, 12345), (4, 5, u32::MAX), (16, 7, u32::MAX), (32, 5, u32::MAX)];
    let entries =
        entries.map(|entry| [&entry.0.to_le_bytes()[..], &entry.1.to_le_bytes(), &entry.2.to_le_bytes()].concat());
    let access_list = [2u32.to_le_bytes().to_vec(), entries.concat()].concat();
    rustix::fs::setxattr(&parent, "system.posix_acl_access", &access_list, rustix::fs::XattrFlags::empty()).unwrap();
    expect_exit(&mut command, 1, "other users can rename");
}

/// The file system has room for the library once, and not twice.
#[test]
fn concurrent_ranks_write_the_library_once() {
    let fixture = Fixture::new();
    let print_path = format!("{JOIN}; echo $LD_PRELOAD");
    let library_path = expect_exit(&mut fixture.build_command(&["-n", "3", "sh", "-c", &print_path]), 0, "").remove(0);
    let size = fs::metadata(library_path).unwrap().len() * 3 / 2;
    let script = format!(
        r#"mkdir small; mount -t tmpfs -o size={size} tmpfs small; export TMPDIR=$PWD/small
        for index in $(seq 16); do "$@" && echo started & done; wait"#
    );
    let mut launcher = Command::new("unshare");
    launcher.args(["--map-root-user", "--mount", "sh", "-ec", &script, "sh"]);
    assert_eq!(expect_exit(&mut fixture.wrap_command(launcher, &["sh", "-c", JOIN]), 0, ""), ["started"; 16]);
}

#[test]
fn refuses_a_readable_secret_before_it_starts_the_program() {
    let fixture = Fixture::new();
    fs::set_permissions(fixture.directory.path().join("job.secret"), Permissions::from_mode(0o640)).unwrap();
    assert!(expect_exit(&mut fixture.build_command(&["-n", "3", "echo", "started"]), 2, "chmod 600").is_empty());
}

#[test]
fn rank_ignores_sigpipe_only_if_the_launcher_does() {
    let fixture = Fixture::new();
    for (signals, expected) in [("HUP", "HUP        ( 1): IGNORE\n"), ("HUP,PIPE", "PIPE       (13): IGNORE\n")] {
        let mut launcher = Command::new("env");
        launcher.args(["--default-signal", &format!("--ignore-signal={signals}")]);
        let mut command = fixture.wrap_command(launcher, &["env", "--list-signal-handling", "true"]);
        expect_exit(&mut command, 1, &format!("{expected}farlink: "));
    }
}

#[test]
fn label_of_an_attempt_gives_each_rank_its_checkpoint() {
    let fixture = Fixture::new();
    let mut command = fixture.build_command(&["--", "sh", "-c", "echo $FARLINK_ATTEMPT $FARLINK_CHECKPOINT"]);
    command.env("FARLINK_LABEL", "attempt-7-checkpoint-120-6eb4556df4f0510e").env("PMIX_RANK", "0");
    assert_eq!(expect_exit(&mut command, 1, "without joining the job"), ["7 120"]);
}
