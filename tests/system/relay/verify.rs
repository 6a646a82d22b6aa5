//! `farlink rank` without a coordinator, and `farlink verify`.

use std::fs;
use std::process::{Child, Command};
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{Deployment, FARLINK, assert_contains, expect_output, wait_until};

const RANK_ARGUMENTS: [&str; 6] = [FARLINK, "rank", "--scenario", "run.toml", "--history-directory", "run"];

fn create_deployment(expected_outcome: &str, exchange_count: u32) -> Deployment {
    let mut deployment = Deployment::new([2, 2], [1, 1]);
    deployment.job.failure_timeout = Duration::from_secs(10);
    let scenario = format!(
        "expect = '{expected_outcome}'
         site = [{{ name = 'ocean', ranks = 2, relays = 1 }}, {{ name = 'atmosphere', ranks = 2, relays = 1 }}]
         link = {{ rate = '200 Mbps', round_trip = '1ms' }}
         workload = {{ exchanges = {exchange_count}, bytes = '1 MB', control_messages = 10, local_messages = 10 }}"
    );
    fs::write(deployment.directory.path().join("run.toml"), scenario).unwrap();
    fs::write(deployment.directory.path().join("job.toml"), deployment.job.to_toml()).unwrap();
    fs::create_dir(deployment.directory.path().join("run")).unwrap();
    deployment
}

fn create_command(deployment: &Deployment, arguments: &[&str]) -> Command {
    let mut command = Command::new(FARLINK);
    command
        .args(arguments)
        .current_dir(&deployment.directory)
        .env("FARLINK_CONFIG", "job.toml")
        .env("TMPDIR", deployment.directory.path());
    command
}

fn create_rank_command(deployment: &Deployment, rank: u32) -> Command {
    let mut command = create_command(deployment, &["exec", "--site", ["ocean", "atmosphere"][rank as usize / 2], "--"]);
    command.args(RANK_ARGUMENTS).env("FARLINK_RANK", (rank % 2).to_string()).env("FARLINK_SUBMISSION", "test");
    command
}

fn start_ranks(deployment: &Deployment) -> Vec<Child> {
    (0..4).map(|rank| create_rank_command(deployment, rank).spawn().unwrap()).collect()
}

fn list_exit_codes(ranks: Vec<Child>) -> Vec<Option<i32>> {
    ranks.into_iter().map(|mut rank| rank.wait().unwrap().code()).collect()
}

#[track_caller]
fn verify_run(deployment: &Deployment, faults: &str, expected_code: i32) -> String {
    fs::write(deployment.directory.path().join("faults.toml"), faults).unwrap();
    expect_output(create_command(deployment, &["verify", "run.toml", "run", "--faults", "faults.toml"]), expected_code)
}

#[test]
fn complete_run_passes_and_a_truncated_history_fails() {
    let deployment = create_deployment("survives", 3);
    let _relays = [
        deployment.start_relay_with(&deployment.job, 0, &["--statistics-file", "run/ocean-1.jsonl"]),
        deployment.start_relay(1),
    ];
    assert_eq!(list_exit_codes(start_ranks(&deployment)), [Some(0); 4]);
    let report = verify_run(&deployment, "", 0);
    // Each exchange has 4 pairs with 3 bulk messages, 10 control messages and 10 local ones, at each of two sites.
    for expected in ["separate machines", "Peak relay memory", " 192 "] {
        assert_contains(&report, expected);
    }
    assert_contains(&expect_output(create_rank_command(&deployment, 0), 1), "rank-0.history: File exists");
    // Three budgets of each of four ranks, and the one relay that has a statistics file.
    assert_contains(&report, " 13 checked");

    let file = fs::OpenOptions::new().write(true).open(deployment.directory.path().join("run/rank-3.history")).unwrap();
    file.set_len(file.metadata().unwrap().len() - 1).unwrap();
    assert_contains(&verify_run(&deployment, "", 1), "the history of rank 3 ends before its finalize");
}

#[test]
fn errors_pass_only_with_the_fault_that_caused_them() {
    let deployment = create_deployment("fails", 30);
    let _relays = deployment.start_relays();
    let get_log_path = |rank| deployment.directory.path().join(format!("rank-{rank}.log"));
    let start_rank = |rank| {
        create_rank_command(&deployment, rank).stderr(fs::File::create(get_log_path(rank)).unwrap()).spawn().unwrap()
    };
    let ranks = Vec::from_iter((0..4).map(start_rank));
    let path = deployment.directory.path().join("run/rank-3.history");
    wait_until(|| fs::metadata(&path).is_ok_and(|metadata| metadata.len() > 1000));
    let kill_time = UNIX_EPOCH.elapsed().unwrap().as_millis();
    kill_process(Pid::from_child(&ranks[3]), Signal::TERM).unwrap();
    assert_eq!(list_exit_codes(ranks), [Some(1); 4]);
    // The surviving programs exit with 0. The supervisor of each site's first rank prints that status.
    for rank in [0, 2] {
        assert_contains(&fs::read_to_string(get_log_path(rank)).unwrap(), "ended with status 0");
    }

    assert_contains(&verify_run(&deployment, "", 1), "no fault justifies this error");
    let describe_kill = |time| format!("fault = [{{ action = 'kill', rank = 3, at = '{time}ms' }}]");
    assert_contains(&verify_run(&deployment, &describe_kill(kill_time), 0), "kill rank 3");
    assert_contains(&verify_run(&deployment, &describe_kill(5), 2), "`at` of fault 1 must be a Unix time");
}

#[test]
fn job_that_differs_from_the_scenario_is_refused() {
    let mut deployment = create_deployment("survives", 1);
    deployment.job.failure_timeout = Duration::from_secs(11);
    fs::write(deployment.directory.path().join("job.toml"), deployment.job.to_toml()).unwrap();
    let output = expect_output(create_rank_command(&deployment, 0), 2);
    assert_contains(&output, "failure_timeout is 11s in the job file, but 10s in the scenario");
}

#[test]
fn late_site_is_judged_by_the_join_timeout_of_the_job_file() {
    let deployment = create_deployment("survives", 1);
    let path = deployment.directory.path().join("run.toml");
    fs::write(&path, format!("join_timeout = '1s'\n{}", fs::read_to_string(&path).unwrap())).unwrap();
    let _relays = deployment.start_relays();
    let start_rank = |rank| create_rank_command(&deployment, rank).spawn().unwrap();
    let mut ranks = Vec::from([0, 1].map(start_rank));
    std::thread::sleep(Duration::from_secs(6));
    ranks.extend([2, 3].map(start_rank));
    assert_eq!(list_exit_codes(ranks), [Some(0); 4]);
    verify_run(&deployment, "", 0);
}

#[test]
fn verify_refuses_histories_of_another_run_or_scenario() {
    let deployment = create_deployment("survives", 2);
    let get_path = |name: &str| deployment.directory.path().join(name);
    let _relays = deployment.start_relays();
    assert_eq!(list_exit_codes(start_ranks(&deployment)), [Some(0); 4]);
    fs::rename(get_path("run"), get_path("first")).unwrap();
    fs::create_dir(get_path("run")).unwrap();
    assert_eq!(list_exit_codes(start_ranks(&deployment)), [Some(0); 4]);
    verify_run(&deployment, "", 0);

    let scenario = fs::read_to_string(get_path("run.toml")).unwrap();
    assert_contains(&scenario, "exchanges = 2");
    fs::write(get_path("run.toml"), scenario.replace("exchanges = 2", "exchanges = 50")).unwrap();
    assert_contains(&verify_run(&deployment, "", 2), "rank-0.history: the rank ran the seed and workload");

    fs::write(get_path("run.toml"), scenario).unwrap();
    for name in ["rank-0.history", "rank-1.history"] {
        fs::rename(get_path("first").join(name), get_path("run").join(name)).unwrap();
    }
    assert_contains(&verify_run(&deployment, "", 2), "from another run than the history of rank 0");
}

/// Verifies a run with a further file of samples that exceed the memory limit, followed by `suffix`.
fn verify_inflated_samples(suffix: &[u8], expected_code: i32, expected_text: &str) {
    let mut deployment = create_deployment("survives", 3);
    deployment.job.relays[0].name = "gateway".to_owned();
    let get_path = |name: &str| deployment.directory.path().join(name);
    fs::write(get_path("job.toml"), deployment.job.to_toml()).unwrap();
    let _relays = [
        deployment.start_relay_with(&deployment.job, 0, &["--statistics-file", "run/gateway.jsonl"]),
        deployment.start_relay(1),
    ];
    assert_eq!(list_exit_codes(start_ranks(&deployment)), [Some(0); 4]);
    fs::write(get_path("run/._gateway.jsonl"), [0xff]).unwrap();
    fs::write(get_path("run/monitor.jsonl"), r#"{"resident_bytes":999000000000}"#).unwrap();
    assert_contains(&verify_run(&deployment, "", 0), "Peak relay memory");
    let samples = fs::read_to_string(get_path("run/gateway.jsonl")).unwrap();
    let inflated_samples = samples.replace("\"resident_bytes\":", "\"resident_bytes\":999");
    fs::write(get_path("run/other.jsonl"), [inflated_samples.as_bytes(), suffix].concat()).unwrap();
    assert_contains(&verify_run(&deployment, "", expected_code), expected_text);
}

#[test]
fn verify_checks_the_statistics_of_a_relay_with_its_own_name() {
    verify_inflated_samples(b"", 1, "relay other reached");
}

#[test]
fn verify_refuses_a_damaged_statistics_file_of_a_relay_with_its_own_name() {
    verify_inflated_samples(&[0xff], 1, "cannot read run/other.jsonl");
}

#[test]
fn verify_skips_a_truncated_sample_only_in_the_last_line() {
    let deployment = create_deployment("survives", 1);
    let _relays = deployment.start_relays();
    assert_eq!(list_exit_codes(start_ranks(&deployment)), [Some(0); 4]);
    let sample = create_sample().to_string();
    let truncated_sample = r#"{"monotonic_nanoseconds":2,"resident_bytes":900000000,"sock"#;
    for name in ["ocean-1", "gateway"] {
        let path = deployment.directory.path().join(format!("run/{name}.jsonl"));
        // A restarted relay appends its first sample to the truncated line.
        for suffix in ["\n".to_owned(), format!("\n{sample}\n"), format!("{sample}\n")] {
            fs::write(&path, format!("{sample}\n{truncated_sample}{suffix}")).unwrap();
            assert_contains(&verify_run(&deployment, "", 1), &format!("{name}.jsonl: line 2 is no complete sample"));
        }
        fs::write(&path, format!("{sample}\n{truncated_sample}")).unwrap();
        verify_run(&deployment, "", 0);
    }
}

#[test]
fn verify_refuses_inputs_that_are_zeroed_or_lack_their_newlines() {
    let deployment = create_deployment("survives", 1);
    let get_path = |name: &str| deployment.directory.path().join("run").join(name);
    let _relays = deployment.start_relays();
    assert_eq!(list_exit_codes(start_ranks(&deployment)), [Some(0); 4]);
    let (sample, zeros) = (create_sample().to_string(), "\0".repeat(4096));
    for name in ["ocean-1.jsonl", "gateway.jsonl"] {
        for (contents, line_number) in [
            (zeros.clone(), 1),
            (sample.repeat(3), 1),
            (format!("{sample}\r{sample}\r"), 1),
            (format!("{sample}\n{zeros}"), 2),
            (format!("{sample}\n{}{zeros}", &sample[..40]), 2),
            (format!("{sample}\n    \n{sample}\n"), 2),
            (format!("{sample}\n    "), 2),
        ] {
            fs::write(get_path(name), contents).unwrap();
            let expected = format!("{name}: line {line_number} is no complete sample");
            assert_contains(&verify_run(&deployment, "", 1), &expected);
        }
        fs::remove_file(get_path(name)).unwrap();
    }
    verify_run(&deployment, "", 0);
    assert_contains(&verify_run(&deployment, &zeros, 2), "faults.toml");

    let history = fs::read(get_path("rank-1.history")).unwrap();
    for kept_length in [0, history.len()] {
        fs::write(get_path("rank-1.history"), [&history[..kept_length], zeros.as_bytes()].concat()).unwrap();
        assert_contains(&verify_run(&deployment, "", 2), "rank-1.history");
    }
}

fn create_sample() -> serde_json::Value {
    serde_json::json!(farlink_relay::Sample { monotonic_nanoseconds: 1, resident_bytes: 1000, ..Default::default() })
}

#[test]
fn verify_refuses_a_sample_or_a_history_that_lacks_a_part() {
    let deployment = create_deployment("survives", 1);
    let get_path = |name: &str| deployment.directory.path().join("run").join(name);
    let _relays = deployment.start_relays();
    assert_eq!(list_exit_codes(start_ranks(&deployment)), [Some(0); 4]);
    let sample = create_sample().to_string();
    let keys = ["monotonic_nanoseconds", "resident_bytes", "socket_bytes", "peak_held_bytes"];
    let damaged_samples = keys.map(|key| sample.replace(key, "other"));
    for line in damaged_samples.iter().map(String::as_str).chain(["{}", "[]"]) {
        fs::write(get_path("ocean-1.jsonl"), format!("{sample}\n{line}\n")).unwrap();
        assert_contains(&verify_run(&deployment, "", 1), "ocean-1.jsonl: line 2 is no complete sample");
    }
    fs::write(get_path("ocean-1.jsonl"), format!("{sample}\n")).unwrap();
    verify_run(&deployment, "", 0);

    let history = fs::read(get_path("rank-1.history")).unwrap();
    let (mut records, mut remainder) = (Vec::new(), &history[..]);
    while let Some(length) = remainder.first_chunk().map(|bytes| u32::from_le_bytes(*bytes) as usize) {
        records.push(remainder.split_off(..4 + length).unwrap());
    }
    for (indexes, expected) in [
        (1..2, "lacks the record of join_timeout"),
        (2..3, "lacks the record of the workload"),
        (1..3, "only one of the histories of rank 0 and rank 1"),
        (3..4, "lacks the record of the rank's join"),
    ] {
        fs::write(get_path("rank-1.history"), [&records[..indexes.start], &records[indexes.end..]].concat().concat())
            .unwrap();
        assert_contains(&verify_run(&deployment, "", 2), expected);
    }
}
