//! Who waits for whom: deadlocks, late ranks and the calls of each function, for MPI and Rust programs.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use farlink::{Cause, Error, JoinOptions, Session};
use farlink_config::{Attachment, Job};
use serde_json::{Value, json};

use crate::alerts::assert_alerts_of_scrapes;
use crate::fixture::{Deployment, FARLINK, RelayProcess, assert_contains, expect_output, wait_until};
use crate::site_process::{SiteProcess, create_exec_command};

const PROGRAM_SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/system/mpi/programs/waits.c");
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The communicator's name in the program has quotation marks, a line break and a terminal's command.
const WRONG_TAG_WAIT: &str =
    r#"in MPI_Recv for rank 3, tag 99 on "a \"name\"\n\u{1b}[2J", and holds an unmatched message from rank 3, tag 7"#;

/// Starts both sites of the MPI program in `mode`. Each writes its output to the file with its name.
fn start_sites(deployment: &Deployment, mode: &str, variables: &[(&str, &str)]) -> [SiteProcess; 2] {
    let directory = deployment.directory.path();
    let status =
        Command::new("mpicc.mpich").args([PROGRAM_SOURCE, "-pthread", "-o", "waits"]).current_dir(directory).status();
    assert!(status.unwrap().success());
    fs::write(directory.join("job.toml"), deployment.job.to_toml()).unwrap();
    ["ocean", "atmosphere"].map(|site| {
        let mut command = Command::new("mpiexec.mpich");
        command.args(["-np", "2", FARLINK, "exec", "--config", "job.toml", "--site", site, "--", "./waits", mode]);
        command.current_dir(directory).env("TMPDIR", directory).stderr(File::create(directory.join(site)).unwrap());
        SiteProcess(command.envs(variables.iter().copied()).process_group(0).spawn().unwrap())
    })
}

/// Returns whether each site has succeeded.
fn wait_for_sites(sites: [SiteProcess; 2]) -> [bool; 2] {
    sites.map(|mut site| {
        wait_until(|| site.0.try_wait().unwrap().is_some());
        site.0.wait().unwrap().success()
    })
}

/// Repeats `status` at `site` until `is_expected` holds for its exit status and its output, which it returns. On a busy
/// machine a relay can stall, and is then the subject of a report.
#[track_caller]
fn wait_for_status(
    deployment: &Deployment,
    site: &str,
    option: &str,
    is_expected: impl Fn(i32, &str) -> bool,
) -> String {
    let mut report = String::new();
    wait_until(|| {
        let output =
            deployment.create_command(&[], &deployment.job, &["status", "--site", site, option]).output().unwrap();
        report = String::from_utf8(output.stdout).unwrap();
        is_expected(output.status.code().unwrap(), &report) || {
            std::thread::sleep(POLL_INTERVAL);
            false
        }
    });
    report
}

/// Returns the `waits` of the JSON report, once they are as expected.
#[track_caller]
fn wait_for_waits(deployment: &Deployment, is_expected: impl Fn(&Value) -> bool) -> Value {
    let parse_waits = |report: &str| serde_json::from_str::<Value>(report).unwrap()["waits"].take();
    parse_waits(&wait_for_status(deployment, "ocean", "--json", |_, report| is_expected(&parse_waits(report))))
}

#[test]
fn wrong_tag_is_a_deadlock_at_each_site_also_after_a_restart_of_a_relay() {
    let mut deployment = Deployment::new([2, 2], [3, 2]);
    deployment.job.attachment = Some(Attachment::Shared);
    let start_relay = |relay| deployment.start_relay_with(&deployment.job, relay, &["--metrics", "0"]);
    let mut relays: Vec<RelayProcess> = (0..5).map(start_relay).collect();
    let _sites = start_sites(&deployment, "wrong_tag", &[]);
    deployment.wait_for_command_output(&["status", "--ranks"], "tag 99");
    assert_alerts_of_scrapes([relays[0].fetch_metrics()], "FarlinkDeadlock", &[]);
    drop(relays.remove(0));
    relays.push(start_relay(0));

    for site in ["ocean", "atmosphere"] {
        let is_deadlock = |code, report: &str| code == 1 && report.starts_with("STALLED: deadlock: every rank has");
        let report = wait_for_status(&deployment, site, "--ranks", |code, report| {
            is_deadlock(code, report) && report.contains("MPI_Barrier") && report.contains("MPI_Finalize")
        });
        assert_contains(report.lines().next().unwrap(), WRONG_TAG_WAIT);
        for (function, text) in [
            ("MPI_Barrier", "a collective on site-local"),
            ("MPI_Finalize", "atmosphere"),
            ("MPI_Wait", r#"any rank, tag 5 on "MPI_COMM_WORLD""#),
            (" ", "rank 0, tag 8"),
        ] {
            assert!(report.lines().any(|line| line.contains(function) && line.contains(text)), "{report}");
        }
        assert!(!report.contains('\x1b'), "{report}");
    }
    let waits = wait_for_waits(&deployment, |waits| waits["deadlock_seconds"].as_u64() >= Some(30));
    assert!(waits["message_age_seconds"].as_u64() >= Some(29), "{waits}");
    for relay in &relays {
        let mut scrape = String::new();
        wait_until(|| {
            scrape = relay.fetch_metrics();
            !scrape.contains("\nfarlink_deadlock_seconds 0")
        });
        assert_contains(&scrape, "\nfarlink_message_age_seconds ");
        assert_alerts_of_scrapes([scrape], "FarlinkDeadlock", &[json!(r#"{alertname="FarlinkDeadlock"}"#)]);
    }
}

#[test]
fn deadlock_timeout_ends_both_sites_of_an_mpi_job() {
    let mut deployment = Deployment::new([2, 2], [1, 1]);
    deployment.job.deadlock_timeout = Some(Job::MIN_DEADLOCK_TIMEOUT);
    let relays = deployment.start_relays();
    let sites = start_sites(&deployment, "wrong_tag", &[("FARLINK_NATIVE_CHANNEL", "all")]);
    assert_eq!(wait_for_sites(sites), [false; 2]);
    assert_contains(&deployment.run_command(&["status"], 1), "FAILED: deadlock");
    for site in ["ocean", "atmosphere"] {
        assert_contains(&fs::read_to_string(deployment.directory.path().join(site)).unwrap(), WRONG_TAG_WAIT);
    }
    let log = relays[0].read_log();
    assert!(
        log.lines().any(|line| line.contains("deadlock") && line.contains("tag 7")) && !log.contains('\x1b'),
        "{log}"
    );
}

#[test]
fn thread_that_computes_beside_blocked_calls_is_no_deadlock() {
    let mut deployment = Deployment::new([2, 2], [1, 1]);
    deployment.job.deadlock_timeout = Some(Job::MIN_DEADLOCK_TIMEOUT);
    let _relays = deployment.start_relays();
    let sites = start_sites(&deployment, "thread", &[]);
    deployment.wait_for_command_output(&["status", "--ranks"], "MPI_Barrier");
    let has_waited = |entry: &&Value| entry["wait"]["milliseconds"].as_u64() >= Some(16_000);
    wait_for_waits(&deployment, |waits| waits["ranks"].as_array().unwrap().iter().filter(has_waited).count() == 4);
    fs::write(deployment.directory.path().join("continue"), "").unwrap();
    assert_eq!(wait_for_sites(sites), [true; 2]);
}

#[test]
fn deadlock_timeout_fails_the_waits_of_a_rust_program() {
    // With several test threads, the harness waits with a timeout, and so is a thread of the program that may continue.
    if std::env::var("RUST_TEST_THREADS").as_deref() != Ok("1") {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", std::thread::current().name().unwrap()]).env("RUST_TEST_THREADS", "1");
        return assert_contains(&expect_output(command, 0), "1 passed");
    }
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.job.deadlock_timeout = Some(Job::MIN_DEADLOCK_TIMEOUT);
    let (_relays, job) = (deployment.start_relays(), Arc::new(deployment.job.clone()));
    let threads = [0, 1].map(|rank| {
        let options = JoinOptions::new(job.clone(), deployment.secret.clone(), rank);
        std::thread::spawn(move || {
            let session = Session::join_with_options(options).unwrap();
            session.get_world().send_message(1 - rank, 7, &[0u8]).unwrap();
            let error = session.get_world().receive_vector::<u8>(1 - rank, 99).unwrap_err();
            assert!(session.finalize_job().is_err());
            error
        })
    });
    for thread in threads {
        let error = thread.join().unwrap();
        assert!(matches!(&error, Error::Failed(cause) if matches!(**cause, Cause::Deadlock { .. })), "{error}");
        assert_contains(&error.to_string(), r#"tag 99 on "world", and holds an unmatched message from rank"#);
    }
}

/// The receives of ranks 0 and 1 should fail like that of rank 2. Each rank is a process that runs this test.
#[test]
fn known_issue_site_local_waits_of_a_rust_program_outlast_deadlock_timeout() {
    if std::env::var_os("FARLINK_SITE").is_some() {
        let session = Session::join_job().unwrap();
        let (world, rank) = (session.get_world(), session.get_world().get_rank());
        let error = world.receive_vector::<u8>(u32::from(rank == 0), 0).unwrap_err();
        fs::write(format!("error-{rank}"), error.to_string()).unwrap();
        loop {
            std::thread::park();
        }
    }
    let mut deployment = Deployment::new([2, 1], [1, 1]);
    deployment.job.deadlock_timeout = Some(Job::MIN_DEADLOCK_TIMEOUT);
    let (_relays, executable, thread) =
        (deployment.start_relays(), std::env::current_exe().unwrap(), std::thread::current());
    let program = ["--", executable.to_str().unwrap(), "--exact", thread.name().unwrap(), "--test-threads=1"];
    let mut sites = [0, 1].map(|site| {
        let mut command = create_exec_command(&deployment, &deployment.job, site, &program);
        SiteProcess(command.process_group(0).spawn().unwrap())
    });
    let read_error = |rank: u32| fs::read_to_string(deployment.directory.path().join(format!("error-{rank}"))).ok();
    wait_until(|| read_error(2).is_some_and(|error| error.contains("deadlock")));
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!((sites[0].0.try_wait().unwrap(), [0, 1].map(read_error)), (None, [None, None]));
}

fn check_summary(mode: &str, expected_delay: &str) {
    let mut deployment = Deployment::new([2, 2], [3, 3]);
    deployment.job.attachment = Some(Attachment::Subset);
    let relays = deployment.start_relays();
    assert_eq!(wait_for_sites(start_sites(&deployment, mode, &[])), [true; 2]);
    let report = deployment.wait_for_command_output(&["status", "--site", "ocean"], expected_delay);
    assert_contains(&report, "Why ranks have waited:");
    deployment.wait_for_report("MPI_Allreduce");
    let waits = wait_for_waits(&deployment, |waits| waits["message_age_seconds"].is_null());
    let totals = waits["functions"].as_array().unwrap().iter().filter(|total| total["function"] == "MPI_Allreduce");
    assert_eq!(Vec::from_iter(totals.clone().map(|total| &total["call_count"])), [8, 8], "{waits}");
    // The late ranks sleep for 4 s in all.
    assert!(totals.map(|total| total["microseconds"].as_u64()).max().flatten() > Some(2_000_000), "{waits}");
    let has_summary = |log: String| log.contains(expected_delay) && log.contains("MPI_Allreduce: 8 calls");
    wait_until(|| relays[..3].iter().map(RelayProcess::read_log).any(has_summary));
}

#[test]
fn summary_names_a_late_rank_and_counts_the_calls() {
    check_summary("late_rank", "late ranks: rank 3 of site atmosphere (its rank 1),");
}

#[test]
fn summary_names_a_late_site() {
    check_summary("late_site", "late site: atmosphere,");
}
