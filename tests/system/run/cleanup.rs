//! Nothing outlives `farlink run`. Anonymous namespaces and listening ports end with the last process that holds them.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::privileges::{AS_ORDINARY_USER, WITHOUT_NAMESPACES};
use crate::{create_run_command, get_scenario_path};

const RANK_COUNT: usize = 8;
const RELAY_COUNT: usize = 4;
/// Each rank ignores SIGINT, leaves a daemon in a session of its own, and prints the path of its job file.
const RANK_SCRIPT: &str = r#"trap '' INT; (setsid sleep 600 &); echo "config $FARLINK_CONFIG" >&2; exec sleep 600"#;

fn list_descendants(process: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten();
    let lists: String = threads.flat_map(|thread| fs::read_to_string(thread.path().join("children"))).collect();
    let children = lists.split_whitespace().map(|child| child.parse().unwrap());
    children.flat_map(|child| [vec![child], list_descendants(child)].concat()).collect()
}

fn is_running(process: u32) -> bool {
    fs::read_to_string(format!("/proc/{process}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

fn assert_cleanup(wrapper: &[&str], send_signal: fn(Pid) -> rustix::io::Result<()>) {
    let mut command = create_run_command(wrapper, &get_scenario_path("no-faults"));
    command.args(["--", "sh", "-c", RANK_SCRIPT]).process_group(0).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map(Result::unwrap);
    let job_paths: Vec<_> =
        lines.by_ref().filter_map(|line| line.strip_prefix("config ").map(str::to_owned)).take(RANK_COUNT).collect();
    let sandbox_directory = Path::new(&job_paths[RANK_COUNT - 1]).ancestors().nth(2).unwrap();
    // Each rank has its supervisor, the program, the daemon, and three signal signal observers, which start after the program.
    let (expected_count, deadline) = (2 + RELAY_COUNT + 6 * RANK_COUNT, Instant::now() + Duration::from_secs(30));
    while list_descendants(child.id()).len() < expected_count && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    let processes = list_descendants(child.id());
    assert_eq!(processes.len(), expected_count);

    send_signal(Pid::from_child(&child)).unwrap();
    assert!(!child.wait().unwrap().success());
    let deadline = Instant::now() + Duration::from_secs(30);
    while let Some(process) = processes.iter().find(|process| is_running(**process)) {
        assert!(Instant::now() < deadline, "process {process} is still running");
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(!sandbox_directory.exists(), "{} remains", sandbox_directory.display());
}

#[test]
fn interrupt_leaves_nothing() {
    for wrapper in [&[], AS_ORDINARY_USER, WITHOUT_NAMESPACES] {
        assert_cleanup(wrapper, |group| kill_process_group(group, Signal::INT));
    }
}

#[test]
fn kill_leaves_nothing() {
    for wrapper in [&[], AS_ORDINARY_USER, WITHOUT_NAMESPACES] {
        assert_cleanup(wrapper, |process| kill_process(process, Signal::KILL));
    }
}

#[test]
fn kill_of_the_process_group_leaves_nothing() {
    assert_cleanup(&[], |group| kill_process_group(group, Signal::KILL));
}

#[test]
fn shared_memory_files_of_a_program_are_private() {
    let path = format!("/dev/shm/farlink-test-{}", std::process::id());
    let mut command = create_run_command(&[], &get_scenario_path("no-faults"));
    crate::expect_report(
        command.args(["--", "sh", "-c", &format!("{}; touch $0", crate::imitated_run::JOIN), &path]),
        0,
    );
    assert!(!Path::new(&path).exists());
}
