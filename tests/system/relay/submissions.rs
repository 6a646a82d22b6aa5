//! Processes that must not meet in one run: two submissions of a site under each kind of launch, and two similar jobs.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use farlink_config::Attachment;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::fixture::{Deployment, FARLINK, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, complete_finalize, finalize_ranks, join_ranks};

/// Each starts the command in its arguments as three ranks.
const OWN_RANKS: &str = r#"exec "$@" -n 3 -- sh -c "$RANK_SCRIPT""#;
const RANK_VARIABLE: &str =
    r#"for rank in 0 1 2; do FARLINK_RANK=$rank FARLINK_SUBMISSION=$$ "$@" -- sh -c "$RANK_SCRIPT" & done; wait"#;
const MPICH: &str = r#"exec mpiexec.mpich -disable-auto-cleanup -np 3 "$@" -- sh -c "$RANK_SCRIPT""#;

/// The script ignores a failure of the program, so that no launcher ends the other ranks.
const RANK_SCRIPT: &str = r#""$FARLINK" rank --scenario ../run.toml --history-directory . &
    echo $! > pid-$FARLINK_RANK; wait $!; touch ended-$FARLINK_RANK"#;

fn create_deployment() -> Deployment {
    let mut deployment = Deployment::new([3, 3], [2, 1]);
    deployment.job.failure_timeout = Duration::from_secs(30);
    let scenario = "failure_timeout = '30s'
        site = [{ name = 'ocean', ranks = 3, relays = 2 }, { name = 'atmosphere', ranks = 3, relays = 1 }]
        link = { rate = '200 Mbps', round_trip = '1ms' }
        workload = { exchanges = 2, bytes = '10 kB', control_messages = 10, local_messages = 10 }";
    fs::write(deployment.directory.path().join("run.toml"), scenario).unwrap();
    fs::write(deployment.directory.path().join("job.toml"), deployment.job.to_toml()).unwrap();
    deployment
}

struct Submission {
    launcher: Child,
    directory: tempfile::TempDir,
}

impl Submission {
    fn start(deployment: &Deployment, site: &str, launcher: &str) -> Self {
        let directory = tempfile::tempdir_in(&deployment.directory).unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", launcher, "sh", FARLINK, "exec", "--config", "../job.toml", "--site", site]);
        command.env("RANK_SCRIPT", RANK_SCRIPT);
        command.env("FARLINK", FARLINK).env("TMPDIR", deployment.directory.path()).current_dir(&directory);
        command.stdin(Stdio::null()).stderr(File::create(directory.path().join("log")).unwrap());
        Self { launcher: command.process_group(0).spawn().unwrap(), directory }
    }

    fn read_file(&self, name: &str) -> Option<String> {
        fs::read(self.directory.path().join(name)).ok().map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned())
    }

    fn kill_rank(&self, rank: u32) {
        let pid = self.read_file(&format!("pid-{rank}")).unwrap().parse().unwrap();
        kill_process(Pid::from_raw(pid).unwrap(), Signal::KILL).unwrap();
        self.wait_for_exit(rank);
    }

    fn wait_for_exit(&self, rank: u32) {
        wait_until(|| self.read_file(&format!("ended-{rank}")).is_some());
    }

    /// Returns the history of a rank of the ocean, which has the text of its errors.
    fn wait_for_history(&self, rank: u32) -> String {
        self.wait_for_exit(rank);
        self.read_file(&format!("rank-{rank}.history")).unwrap()
    }
}

impl Drop for Submission {
    fn drop(&mut self) {
        // MPICH's ranks have other process groups, and end when their launcher does.
        let _ = kill_process_group(Pid::from_child(&self.launcher), Signal::KILL);
        let _ = self.launcher.wait();
        if std::thread::panicking() {
            eprintln!("{}", self.read_file("log").unwrap_or_default());
        }
    }
}

fn wait_for_connected_ranks(deployment: &Deployment, count: usize) {
    wait_until(|| (0..2).all(|relay| deployment.get_status(relay).reachable.count_ranks() == count));
}

/// Checks that the histories of exactly these processes form a complete run.
fn verify_run(deployment: &Deployment, submissions: [Submission; 2]) {
    let directory = deployment.directory.path();
    for (first_rank, submission) in [0, 3].into_iter().zip(&submissions) {
        for rank in 0..3 {
            submission.wait_for_exit(rank);
            let name = format!("rank-{}.history", first_rank + rank);
            fs::copy(submission.directory.path().join(&name), directory.join(name)).unwrap();
        }
    }
    let mut command = Command::new(FARLINK);
    command.args(["verify", "run.toml", "."]).current_dir(directory);
    expect_output(command, 0);
}

fn check_resubmission(launcher: &str, dead_rank: u32) {
    let deployment = create_deployment();
    let _relays = deployment.start_relays();
    let first = Submission::start(&deployment, "ocean", launcher);
    wait_for_connected_ranks(&deployment, 3);
    first.kill_rank(dead_rank);
    wait_for_connected_ranks(&deployment, 2);
    let atmosphere = Submission::start(&deployment, "atmosphere", OWN_RANKS);
    wait_for_connected_ranks(&deployment, 5);

    let second = Submission::start(&deployment, "ocean", launcher);
    for rank in (0..3).filter(|rank| *rank != dead_rank) {
        assert_contains(&first.wait_for_history(rank), "a later submission has replaced it");
    }
    verify_run(&deployment, [second, atmosphere]);
}

#[test]
fn resubmission_with_own_ranks_replaces_the_survivors() {
    check_resubmission(OWN_RANKS, 2);
}

#[test]
fn resubmission_by_a_script_replaces_the_survivors() {
    check_resubmission(RANK_VARIABLE, 2);
}

#[test]
fn resubmission_by_a_script_replaces_the_survivors_of_its_first_rank() {
    check_resubmission(RANK_VARIABLE, 0);
}

#[test]
fn resubmission_under_mpich_replaces_the_survivors() {
    check_resubmission(MPICH, 1);
}

/// Starts the ocean's `ranks`, a list of words, with `id` as `FARLINK_SUBMISSION`.
fn start_ranks(deployment: &Deployment, id: &str, ranks: &str) -> Submission {
    Submission::start(deployment, "ocean", &RANK_VARIABLE.replace("$$", id).replace("0 1 2", ranks))
}

#[test]
fn parts_of_two_launches_without_an_id_form_no_run() {
    let deployment = create_deployment();
    let _relays = deployment.start_relays();
    let _atmosphere = Submission::start(&deployment, "atmosphere", OWN_RANKS);
    let launches = ["0 1", "2"].map(|ranks| start_ranks(&deployment, "", ranks));
    for (launch, rank) in [(0, 0), (0, 1), (1, 2)] {
        assert_contains(&launches[launch].wait_for_history(rank), "set FARLINK_SUBMISSION");
    }
    assert!(deployment.get_status(0).runs.is_empty());
}

#[test]
fn submission_with_a_dead_rank_does_not_replace_one_with_a_late_rank() {
    let deployment = create_deployment();
    let _relays = deployment.start_relays();
    let launcher = RANK_VARIABLE.replace("do ", "do until [ $rank != 2 ] || [ -e ../go ]; do sleep 0.1; done; ");
    let healthy = Submission::start(&deployment, "ocean", &launcher);
    wait_for_connected_ranks(&deployment, 2);
    wait_until(|| deployment.get_status(0).join_wait_time > Some(Duration::from_secs(3)));
    let incomplete = start_ranks(&deployment, "other", "0 2");
    wait_until(|| incomplete.read_file("log").is_some_and(|log| log.contains("two submissions of this site wait")));
    fs::write(deployment.directory.path().join("go"), "").unwrap();
    let atmosphere = Submission::start(&deployment, "atmosphere", OWN_RANKS);
    verify_run(&deployment, [healthy, atmosphere]);
    assert_contains(&incomplete.wait_for_history(2), "lacked a rank");
}

/// With `attachment = "shared"`, a rank also has no relay for a moment when the other submission's forwarder exits.
#[test]
fn rank_of_the_lower_id_outlasts_the_other_submission_without_any_relay() {
    let deployment = create_deployment();
    let _relays = deployment.start_relays();
    // Without a label, the atmosphere fails if it starts before the loser's connections have closed.
    let start_site =
        |site, launcher: &str| Submission::start(&deployment, site, &format!("export FARLINK_LABEL=1; {launcher}"));
    let loser = start_site("ocean", &RANK_VARIABLE.replace("$$", "1"));
    wait_for_connected_ranks(&deployment, 3);
    let winner = start_site("ocean", &RANK_VARIABLE.replace("$$", "2"));
    // The ranks of the higher id end after 5 s, and those of the lower id after 15 s.
    std::thread::sleep(Duration::from_secs(7));
    drop(loser);
    let atmosphere = start_site("atmosphere", OWN_RANKS);
    verify_run(&deployment, [winner, atmosphere]);
}

#[test]
fn submission_with_the_lower_id_wins_if_each_holds_one_relay() {
    let deployment = create_deployment();
    let start_submission = |id: u32| start_ranks(&deployment, &id.to_string(), "0 1 2");
    let wait_for_ranks = |relay| wait_until(|| deployment.get_status(relay).reachable.count_ranks() == 3);
    let _first_relay = deployment.start_relay(0);
    // The id is the CRC of the variable, which is lower for "2" than for "1".
    let loser = start_submission(1);
    wait_for_ranks(0);
    kill_process_group(Pid::from_child(&loser.launcher), Signal::STOP).unwrap();
    let _second_relay = deployment.start_relay(1);
    let winner = start_submission(2);
    wait_for_ranks(1);
    // The winner is refused first, so with equal grace periods it would end first.
    std::thread::sleep(Duration::from_millis(500));
    kill_process_group(Pid::from_child(&loser.launcher), Signal::CONT).unwrap();
    (0..3).for_each(|rank| assert_contains(&loser.wait_for_history(rank), "submission"));
    let _third_relay = deployment.start_relay(2);
    let atmosphere = Submission::start(&deployment, "atmosphere", OWN_RANKS);
    verify_run(&deployment, [winner, atmosphere]);
}

/// Returns the `FARLINK_SUBMISSION` of each of the three ranks.
fn list_submission_ids(deployment: &Deployment, launcher: &str) -> Vec<String> {
    let mut command = Command::new("sh");
    command.args(["-c", launcher, "sh", FARLINK, "exec", "--config", "job.toml", "--site", "ocean"]);
    command.env("RANK_SCRIPT", format!("{}; echo $FARLINK_SUBMISSION", crate::imitated_run::JOIN));
    let output =
        command.env("TMPDIR", deployment.directory.path()).current_dir(&deployment.directory).output().unwrap();
    assert!(output.status.success(), "{launcher}: {output:?}");
    String::from_utf8(output.stdout).unwrap().lines().map(str::to_owned).collect()
}

#[test]
fn each_launcher_gives_one_id_to_the_ranks_of_a_launch() {
    let deployment = create_deployment();
    let imitate_launcher =
        |variables: &str| RANK_VARIABLE.replace("FARLINK_RANK=$rank FARLINK_SUBMISSION=$$", variables);
    for launcher in [
        OWN_RANKS.to_owned(),
        // Each host has a proxy of its own, and `timeout` stays between it and `farlink exec`.
        MPICH.replace("-np 3", "-launcher fork -hosts 127.0.0.1,127.0.0.2 -np 3 timeout 60"),
        MPICH.replace("mpich -disable-auto-cleanup", "openmpi --allow-run-as-root --oversubscribe"),
        imitate_launcher("FARLINK_RANK=$rank FARLINK_SUBMISSION=$$"),
        // A PID namespace hides the proxy from one rank.
        r#"FARLINK_SUBMISSION=$$ mpirun.mpich -np 2 "$@" sh -c "$RANK_SCRIPT" : \
           -np 1 unshare --map-current-user --pid --fork --mount-proc "$@" sh -c "$RANK_SCRIPT""#
            .to_owned(),
        imitate_launcher("PMI_RANK=$rank PMI_SIZE=3 I_MPI_HYDRA_UUID=$$ PMI_JOBID=$rank"),
        imitate_launcher("PMI_RANK=$rank PMI_SIZE=3 PMI_JOBID=7.$$"),
        imitate_launcher("PMI_RANK=$rank PMI_SIZE=3 FARLINK_SUBMISSION=$$"),
        imitate_launcher("PALS_RANKID=$rank PALS_APID=$$ FARLINK_SUBMISSION=inherited"),
        imitate_launcher("SLURM_PROCID=$rank SLURM_STEP_NUM_TASKS=3 SLURM_JOB_ID=7 SLURM_STEP_ID=$$"),
        imitate_launcher("PMIX_RANK=$rank PMIX_NAMESPACE=$$"),
        // A requeued job has the same job id and step id.
        imitate_launcher(
            "SLURM_PROCID=$rank SLURM_STEP_NUM_TASKS=3 SLURM_JOB_ID=7 SLURM_STEP_ID=0 SLURM_RESTART_COUNT=$$",
        ),
        imitate_launcher("PMI_RANK=$rank PMI_SIZE=3 PMI_JOBID=7.0 SLURM_RESTART_COUNT=$$"),
        imitate_launcher("PALS_RANKID=$rank PALS_APID=7.0 SLURM_RESTART_COUNT=$$"),
        format!("export FARLINK_SUBMISSION=$$ MPIEXEC_PORT_RANGE=21000:21999; {MPICH}"),
    ] {
        let [first, second] = [(); 2].map(|()| list_submission_ids(&deployment, &launcher));
        assert_eq!([&first, &second], [&vec![first[0].clone(); 3], &vec![second[0].clone(); 3]], "{launcher}");
        assert_ne!(first, second, "{launcher}");
    }
}

/// The first free port of the range is that of the previous launch, whose ranks may have outlived their `mpiexec`.
#[test]
fn mpich_gives_no_id_under_a_port_range() {
    let launcher = format!("export MPIR_CVAR_CH3_PORT_RANGE=21000:21999; {MPICH}");
    assert_eq!(list_submission_ids(&create_deployment(), &launcher), [""; 3]);
}

#[test]
fn next_process_of_a_rank_waits_for_the_exit_of_the_previous_first_rank() {
    let deployment = Deployment::new([2, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let mut previous = join_ranks(&deployment);
    complete_finalize(&previous);
    previous.truncate(1);
    let early = Rank::start(&deployment, 1);
    wait_until(|| deployment.get_status(0).startup.started.contains(1));
    // It sends its request twice a second.
    std::thread::sleep(Duration::from_secs(1));
    drop(previous);
    let ranks = vec![early, Rank::start(&deployment, 0), Rank::start(&deployment, 2)];
    ranks.iter().for_each(Rank::wait_for_join);
    finalize_ranks(ranks);
}

#[test]
fn jobs_that_differ_only_in_their_addresses_have_separate_forwarders() {
    let mut deployments = [(); 2].map(|()| Deployment::new([2, 1], [1, 1]));
    (deployments[1].secret, deployments[1].job.secret_file) =
        (deployments[0].secret.clone(), deployments[0].job.secret_file.clone());
    deployments.iter_mut().for_each(|deployment| deployment.job.attachment = Some(Attachment::Shared));
    let _relays = deployments.each_ref().map(Deployment::start_relays);
    for ranks in deployments.each_ref().map(join_ranks).into_iter().rev() {
        ranks[1].transfer_message(&ranks[2]);
        finalize_ranks(ranks);
    }
}
