//! Labels and failed starts of real processes under `farlink exec`, and which run `farlink status` reports.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use farlink::{JoinOptions, Session};
use farlink_config::{Job, Secret};
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;

use crate::fixture::{Deployment, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};
use crate::site_process::{RANK_COMMAND, SiteProcess, create_exec_command};

/// One exchange, after which the ranks finalize. Their histories, which have their errors, are added to the log.
/// Only the history of a rank that has joined has statistics.
const SHORT_RUN: &str = r#"directory=$(mktemp -d); sed s/10000/1/ run.toml > "$directory/run.toml"
    "$FARLINK" rank --scenario "$directory/run.toml" --history-directory "$directory"
    cat "$directory"/*.history >&2; grep -q sent_messages "$directory"/*.history"#;

fn create_command(deployment: &Deployment, site: usize, label: Option<&str>, script: &str) -> Command {
    let label_arguments = label.into_iter().flat_map(|label| ["--label", label]);
    create_exec_command(deployment, &deployment.job, site, &Vec::from_iter(label_arguments.chain(["sh", "-c", script])))
}

struct Submission {
    process: SiteProcess,
    log: tempfile::NamedTempFile,
}

impl Submission {
    fn start(deployment: &Deployment, site: usize, label: Option<&str>, script: &str) -> Self {
        Self::spawn(deployment, create_command(deployment, site, label, script))
    }

    fn spawn(deployment: &Deployment, mut command: Command) -> Self {
        let log = tempfile::NamedTempFile::new_in(&deployment.directory).unwrap();
        let output = File::options().append(true).open(&log).unwrap();
        Self { process: SiteProcess(command.stderr(output).process_group(0).spawn().unwrap()), log }
    }

    /// Returns the log.
    #[track_caller]
    fn wait_for_exit(mut self, is_success_expected: bool) -> String {
        wait_until(|| self.process.0.try_wait().unwrap().is_some());
        let log = String::from_utf8_lossy(&fs::read(&self.log).unwrap()).into_owned();
        assert_eq!(self.process.0.wait().unwrap().success(), is_success_expected, "{log}");
        log
    }
}

fn complete_run(deployment: &Deployment, label: Option<&str>) {
    let submissions = [0, 1].map(|site| Submission::start(deployment, site, label, SHORT_RUN));
    submissions.into_iter().for_each(|submission| _ = submission.wait_for_exit(true));
}

fn wait_for_atmosphere(deployment: &Deployment) {
    wait_until(|| deployment.get_status(0).startup.started.contains(deployment.job.sites[1].ranks.start));
}

#[test]
fn unequal_labels_fail_both_sites_and_are_printed() {
    let deployment = Deployment::new([2, 2], [1, 1]);
    let _relays = deployment.start_relays();
    let mut command = create_command(&deployment, 1, None, SHORT_RUN);
    command.env("FARLINK_LABEL", "step-40");
    let submissions =
        [Submission::start(&deployment, 0, Some("step-20"), SHORT_RUN), Submission::spawn(&deployment, command)];
    for submission in submissions {
        let expected =
            r#"rank 0 of site "ocean" has label "step-20", and rank 2 of site "atmosphere" has label "step-40""#;
        assert_eq!(submission.wait_for_exit(false).matches(expected).count(), 2);
    }
    let report = deployment.run_command(&["status"], 1);
    ["FAILED", "step-20", "step-40"].into_iter().for_each(|expected| assert_contains(&report, expected));
    complete_run(&deployment, Some("step-20"));
}

#[test]
fn label_in_the_options_of_a_rust_program_is_compared() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let ocean = Submission::start(&deployment, 0, Some("1"), SHORT_RUN);
    let defaults = JoinOptions::new(Arc::new(deployment.job.clone()), deployment.secret.clone(), 1);
    let error = Session::join_with_options(JoinOptions { label: "2".parse().ok(), ..defaults }).err().unwrap();
    assert_contains(&error.to_string(), r#"has label "1", and rank 1 of site "atmosphere" has label "2""#);
    ocean.wait_for_exit(false);
}

#[test]
fn third_site_with_another_label_fails_all_three() {
    let mut deployment = Deployment::new([2, 1], [1, 1]);
    deployment.add_site("ice");
    let _relays = deployment.start_relays();
    let start_rank = |index, label| Rank::start_with_label(&deployment, index, label);
    let ranks = Vec::from_iter((0..3).map(|index| start_rank(index, "1")));
    wait_until(|| deployment.get_status(2).join_wait_time > Some(Duration::from_secs(1)));
    for rank in ranks.into_iter().chain([start_rank(3, "2")]) {
        assert_contains(&rank.wait_for_join_error(), r#"has label "1", and rank 3 of site "ice" has label "2""#);
    }
    let ranks = Vec::from_iter((0..4).map(|index| start_rank(index, "2")));
    ranks.iter().for_each(Rank::wait_for_join);
    finalize_ranks(ranks);
}

#[test]
fn third_site_that_connects_after_the_others_have_ended_prints_their_labels() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.add_site("ice");
    let _relays = deployment.start_relays();
    let add_site = r#"-e s/10000/1/ -e 's/}]/}, { name = "ice", ranks = 1, relays = 1 }]/'"#;
    let script = SHORT_RUN.replace("s/10000/1/", add_site);
    let ice = Submission::start(&deployment, 2, Some("1"), &format!("until [ -e go ]; do sleep 0.05; done; {script}"));
    wait_until(|| !deployment.get_status(0).startup.launches.is_empty());
    let expected = r#"rank 0 of site "ocean" has label "1", and rank 1 of site "atmosphere" has label "2""#;
    let submissions =
        [(0, "1"), (1, "2")].map(|(site, label)| Submission::start(&deployment, site, Some(label), &script));
    submissions.into_iter().for_each(|submission| assert_contains(&submission.wait_for_exit(false), expected));
    fs::write(deployment.directory.path().join("go"), "").unwrap();
    assert_contains(&ice.wait_for_exit(false), expected);
    let submissions = [2, 0, 1].map(|site| Submission::start(&deployment, site, Some("1"), &script));
    submissions.into_iter().for_each(|submission| _ = submission.wait_for_exit(true));
}

#[test]
fn site_with_a_label_outlives_a_failed_start() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let atmosphere = Submission::start(&deployment, 1, Some("1"), SHORT_RUN);
    wait_for_atmosphere(&deployment);
    assert_contains(&Submission::start(&deployment, 0, Some("1"), "exit 3").wait_for_exit(false), "keep waiting");
    Submission::start(&deployment, 0, Some("1"), SHORT_RUN).wait_for_exit(true);
    atmosphere.wait_for_exit(true);
}

/// The atmosphere's program calls Farlink only after the ocean's next submission has connected.
#[test]
fn failed_start_fails_the_site_that_was_launched_before_it() {
    let deployment = Deployment::new([2, 2], [1, 1]);
    let _relays = deployment.start_relays();
    let atmosphere =
        Submission::start(&deployment, 1, None, &format!("until [ -e go ]; do sleep 0.05; done; {SHORT_RUN}"));
    wait_until(|| !deployment.get_status(0).startup.launches.is_empty());
    Submission::start(&deployment, 0, None, "exit 3").wait_for_exit(false);
    let ocean = Submission::start(&deployment, 0, None, SHORT_RUN);
    wait_until(|| deployment.get_status(1).reachable.count_ranks() == 2);
    fs::write(deployment.directory.path().join("go"), "").unwrap();
    assert_contains(&atmosphere.wait_for_exit(false), r#"of site "ocean" ended (exit status: 3) before it joined"#);
    Submission::start(&deployment, 1, None, SHORT_RUN).wait_for_exit(true);
    ocean.wait_for_exit(true);
}

/// Correct: no run forms. Each submission takes the next segment of its site's chain, and the ocean's first fails while
/// the atmosphere is queued. Farlink observes the same if the ocean's second submission repeats segment 1.
#[test]
fn known_issue_unlabelled_submissions_of_different_segments_form_a_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let script = format!(
        r#"echo >> "$FARLINK_SITE.chain"; echo "segment $(wc -l < "$FARLINK_SITE.chain")" >&2; [ -e input ] || exit 3; {SHORT_RUN}"#
    );
    assert_contains(&Submission::start(&deployment, 0, None, &script).wait_for_exit(false), "segment 1");
    fs::write(deployment.directory.path().join("input"), "").unwrap();
    let ocean = Submission::start(&deployment, 0, None, &script);
    wait_until(|| deployment.get_status(1).startup.started.contains(0));
    assert_contains(&Submission::start(&deployment, 1, None, &script).wait_for_exit(true), "segment 1");
    assert_contains(&ocean.wait_for_exit(true), "segment 2");
}

#[test]
fn script_that_repeats_its_program_after_a_failed_start_joins() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let atmosphere = Submission::start(&deployment, 1, None, &format!("({SHORT_RUN}) || touch failed; {SHORT_RUN}"));
    wait_for_atmosphere(&deployment);
    Submission::start(&deployment, 0, None, "exit 3").wait_for_exit(false);
    wait_until(|| deployment.directory.path().join("failed").exists());
    Submission::start(&deployment, 0, None, SHORT_RUN).wait_for_exit(true);
    atmosphere.wait_for_exit(true);
}

/// The ocean's script fails between two programs. Its next submission begins with the first program again.
#[test]
fn failure_of_a_script_fails_the_next_program_of_the_other_script() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let atmosphere = Submission::start(&deployment, 1, None, &format!("({SHORT_RUN}) && ({SHORT_RUN})"));
    Submission::start(&deployment, 0, None, &format!("({SHORT_RUN}); exit 3")).wait_for_exit(false);
    assert_contains(&atmosphere.wait_for_exit(false), "exit status: 3, in its script after an earlier run");
    complete_run(&deployment, None);
}

#[test]
fn invalid_label_is_refused_and_reported() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    for (label, expected) in
        [("", "the label is empty"), (&"x".repeat(129), "the label has 129 bytes, and the limit is 128")]
    {
        assert_contains(&expect_output(create_command(&deployment, 0, Some(label), "true"), 2), expected);
        assert_contains(&deployment.run_command(&["status", "--site", "ocean"], 1), expected);
        let mut command = create_command(&deployment, 0, None, "true");
        command.env("FARLINK_LABEL", label);
        assert_contains(&expect_output(command, 2), expected);
    }
}

#[test]
fn status_lists_each_run_and_answers_only_for_the_given_label() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let relays = deployment.start_relays();
    let (label, start_time) = ("step \"1\" outcome=$(x)", SystemTime::now() - Duration::from_secs(1));
    complete_run(&deployment, Some(label));
    wait_until(|| relays[0].read_log().contains(r#"label="step \"1\" outcome=$(x)""#));
    assert_contains(
        &deployment.run_command(&["status", "--label", "2"], 1),
        r#"UNKNOWN: the relays know no run and no submission with label "2""#,
    );

    let submissions =
        [0, 1].map(|site| Submission::start(&deployment, site, Some("2"), &format!("exec {RANK_COMMAND}")));
    deployment.wait_for_command_output(&["status", "--label", "2"], "HEALTHY: running");
    assert_contains(&deployment.run_command(&["status", "--label", label], 0), "HEALTHY: finished");
    let health: Value = serde_json::from_str(&deployment.run_command(&["status", "--json"], 0)).unwrap();
    let runs = health["runs"].as_array().unwrap();
    let states = Vec::from_iter(runs.iter().map(|run| ["label", "state"].map(|key| run[key].as_str().unwrap())));
    assert_eq!(states, [["2", "running"], [label, "finished"]]);
    let reported_time = runs[1]["start_time"].as_str().unwrap();
    assert!(
        (start_time..=SystemTime::now()).contains(&humantime::parse_rfc3339(reported_time).unwrap()),
        "{reported_time}"
    );

    drop(submissions);
    deployment.wait_for_command_output(&["status", "--label", "2"], "no relay hears");
    assert_contains(&deployment.run_command(&["status", "--label", label], 0), "HEALTHY: finished");
}

#[test]
fn status_with_a_label_ignores_the_failed_start_of_another_label() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let submissions =
        [(0, "1"), (1, "2")].map(|(site, label)| Submission::start(&deployment, site, Some(label), SHORT_RUN));
    submissions.into_iter().for_each(|submission| _ = submission.wait_for_exit(false));
    let script = format!("until [ -e go ]; do sleep 0.05; done; {SHORT_RUN}");
    let _atmosphere = Submission::start(&deployment, 1, Some("3"), &script);
    let arguments = ["status", "--label", "3"];
    deployment.wait_for_command_output(&arguments, "HEALTHY: joining");
    fs::write(deployment.directory.path().join("go"), "").unwrap();
    deployment.wait_for_command_output(&arguments, "1 of 2 connected");
    assert_contains(&deployment.run_command(&arguments, 0), "HEALTHY: joining");
    assert_contains(&deployment.run_command(&["status", "--label", "1"], 1), "FAILED: rank 0 of site ocean ended");
}

#[test]
fn first_status_after_a_failed_start_reports_it() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    for _ in 0..5 {
        complete_run(&deployment, None);
        expect_output(create_command(&deployment, 0, None, "exit 3"), 3);
        assert_contains(
            &deployment.run_command(&["status", "--site", "ocean"], 1),
            "FAILED: rank 0 of site ocean ended",
        );
    }
}

#[test]
fn launch_replaces_the_previous_outcome_before_its_program_calls_farlink() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    complete_run(&deployment, None);
    let ocean = Submission::start(&deployment, 0, Some("2"), "sleep 600");
    assert_contains(
        &deployment.wait_for_command_output(&["status", "--site", "atmosphere"], "HEALTHY: joining"),
        "waiting",
    );
    drop(ocean);
    deployment.wait_for_report(r#"FAILED: the submission of site ocean with label "2" was last heard"#);

    expect_output(create_command(&deployment, 0, None, "exit 3"), 3);
    let _ocean = Submission::start(&deployment, 0, None, "sleep 600");
    deployment.wait_for_report("HEALTHY: joining");
}

#[test]
fn failed_start_beside_a_paused_run_is_named_and_does_not_fail_it() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let mut relays = deployment.start_relays();
    let submissions = [0, 1].map(|site| Submission::start(&deployment, site, None, &format!("exec {RANK_COMMAND}")));
    let signal_ranks = |signal| {
        submissions.iter().for_each(|site| kill_process_group(Pid::from_child(&site.process.0), signal).unwrap());
    };
    deployment.wait_for_report("HEALTHY: running, 2 of 2");
    signal_ranks(Signal::STOP);
    wait_until(|| deployment.get_status(1).runs[0].idle_time > Duration::from_secs(3));
    relays[0].stop_with_signal(Signal::KILL);
    relays[0] = deployment.start_relay(0);
    let arguments = ["status", "--site", "ocean"];
    deployment.wait_for_command_output(&arguments, "STALLED: other relays know a run that has been silent");
    expect_output(create_command(&deployment, 0, Some("2"), "exit 3"), 3);
    let report = deployment.run_command(&arguments, 1);
    assert!(report.starts_with("STALLED"), "{report}");
    assert_contains(&report, "in a later submission, rank 0 of site ocean ended (exit status: 3)");
    assert_contains(&deployment.run_command(&["status", "--label", "2"], 1), "FAILED: rank 0 of site ocean ended");
    signal_ranks(Signal::CONT);
    deployment.wait_for_report("HEALTHY: running, 2 of 2");
}

/// The ocean's secret file has been replaced without a restart of its relay.
#[test]
fn start_with_another_secret_replaces_the_previous_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    finalize_ranks(join_ranks(&deployment));
    let job = Job { secret_file: deployment.directory.path().join("other.secret"), ..deployment.job.clone() };
    Secret::generate().save(&job.secret_file).unwrap();
    expect_output(deployment.create_command(&[], &job, &["status"]), 1);
    let atmosphere = Submission::start(&deployment, 1, None, SHORT_RUN);
    wait_for_atmosphere(&deployment);
    deployment.wait_for_report("HEALTHY: joining");

    let ocean = Submission::spawn(&deployment, create_exec_command(&deployment, &job, 0, &["sh", "-c", SHORT_RUN]));
    assert_contains(&ocean.wait_for_exit(false), "authentication failed");
    assert_contains(&deployment.run_command(&["status", "--site", "ocean"], 1), "which has another secret");
    deployment.wait_for_command_output(&["status", "--site", "atmosphere"], "FAILED: rank 0 of site ocean ended");
    // Anyone can send that notice, so it fails no submission.
    Submission::start(&deployment, 0, None, SHORT_RUN).wait_for_exit(true);
    atmosphere.wait_for_exit(true);
}

const SUPERSEDED_RUN: &str = r#"UNKNOWN: the last run with label "1" was followed by a submission"#;

#[test]
fn status_of_a_reused_label_omits_the_run_before_a_start_with_another_secret() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    complete_run(&deployment, Some("1"));
    let job = Job { secret_file: deployment.directory.path().join("other.secret"), ..deployment.job.clone() };
    Secret::generate().save(&job.secret_file).unwrap();
    let command = create_exec_command(&deployment, &job, 0, &["--label", "1", "sh", "-c", SHORT_RUN]);
    assert_contains(&Submission::spawn(&deployment, command).wait_for_exit(false), "authentication failed");
    assert_contains(&deployment.run_command(&["status", "--label", "1", "--site", "ocean"], 1), SUPERSEDED_RUN);
    deployment.wait_for_command_output(&["status", "--label", "1", "--site", "atmosphere"], SUPERSEDED_RUN);
    complete_run(&deployment, Some("2"));
    assert_contains(&deployment.run_command(&["status", "--label", "1"], 1), SUPERSEDED_RUN);
    assert_contains(&deployment.run_command(&["status", "--label", "2"], 0), "HEALTHY: finished");
}

#[test]
fn status_of_a_reused_label_omits_the_run_before_its_failed_start_after_another_run() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    complete_run(&deployment, Some("1"));
    Submission::start(&deployment, 0, Some("2"), "exit 3").wait_for_exit(false);
    assert_contains(&deployment.run_command(&["status", "--label", "1"], 0), "HEALTHY: finished");
    Submission::start(&deployment, 0, Some("1"), "exit 3").wait_for_exit(false);
    assert_contains(&deployment.run_command(&["status", "--label", "1"], 1), "FAILED: rank 0 of site ocean ended");
    complete_run(&deployment, Some("2"));
    for site in ["ocean", "atmosphere"] {
        assert_contains(&deployment.run_command(&["status", "--label", "1", "--site", site], 1), SUPERSEDED_RUN);
    }
    complete_run(&deployment, Some("1"));
    assert_contains(&deployment.run_command(&["status", "--label", "1"], 0), "HEALTHY: finished");
}
