//! `farlink demo` and `farlink bench` on real processes, at sizes that fit two cores. No test asserts a speed.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Output};

use bytesize::ByteSize;
use farlink_scenario::workload::{Shape, Workload};
use farlink_scenario::{Report, Scenario, Site};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;
use serde_json::Value;

const FARLINK: &str = env!("CARGO_BIN_EXE_farlink");
const BENCHMARK_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/benchmark");

/// 16 pairs of 3 bulk messages and 50 control messages, each way.
const SMALL_JOB: &str = "bench --ranks 4 --bytes 8MB --rate 200Mbps --control-messages 50 --exchanges 2";
const SMALL_JOB_MESSAGE_COUNT: u64 = 2 * 2 * (16 * 3 + 50);

fn run_farlink(directory: &Path, command_line: &str) -> Output {
    Command::new(FARLINK).args(command_line.split_whitespace()).current_dir(directory).output().unwrap()
}

fn get_stdout(output: &Output) -> String {
    let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(output.status.success(), "{}\n{stdout:.4000}\n{}", output.status, String::from_utf8_lossy(&output.stderr));
    stdout
}

fn run_small_job(directory: &Path, options: &str) -> Value {
    serde_json::from_str(&get_stdout(&run_farlink(directory, &format!("{SMALL_JOB} --json {options}")))).unwrap()
}

/// Checks that both exchanges completed, and that no measurement beats what the link permits.
fn assert_physical_times(summary: &Value) {
    let floor = summary["link_floor_seconds"].as_f64().unwrap();
    let times = summary["exchange_seconds"].as_array().unwrap();
    assert!(times.len() == 2 && times.iter().all(|time| time.as_f64().unwrap() > 0.98 * floor), "{summary}");
    assert!(summary["control"]["p50_milliseconds"].as_f64().unwrap() >= 22.5, "{summary}");
}

/// Writes 2 steps of 3 smooth fields of 20 x 30 values, with a NaN as fill value, and returns the option for them.
fn write_field_file(directory: &Path) -> &'static str {
    let compute_value = |index: i32| if index % 97 == 0 { f64::NAN } else { (f64::from(index) / 500.0).sin() };
    fs::write(directory.join("model.f64"), (0..3600).map(compute_value).flat_map(f64::to_le_bytes).collect::<Vec<_>>())
        .unwrap();
    "--fields model.f64:3x20x30:2,0"
}

#[test]
fn the_demo_sizes_itself_to_two_cores_and_survives_its_relay_kill() {
    let allowed_cores = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let cores = (0..CpuSet::count()).filter(|&core| allowed_cores.is_set(core).unwrap()).take(2);
    let cores: Vec<String> = cores.map(|core| core.to_string()).collect();
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("taskset");
    command.args(["-c", &cores.join(","), FARLINK, "demo", "--exchanges", "2", "--html", "demo.html"]);
    let output = command.current_dir(&directory).output().unwrap();
    let report = get_stdout(&output);
    for expected in [
        "4 + 4 ranks",
        "kill relay",
        "hit traffic in flight",
        "the link floor",
        "Control p99",
        "Resent",
        "Peak relay memory",
        "Messages verified",
        "PASSED",
    ] {
        assert!(report.contains(expected), "{expected:?} is missing from\n{report}");
    }
    let progress = String::from_utf8_lossy(&output.stderr);
    assert!(progress.contains("so the link has 78") && progress.contains("Exchange 2 of 2"), "{progress}");
    assert_eq!(fs::read_to_string(directory.path().join("demo.html")).unwrap().matches("<svg").count(), 4);
}

#[test]
fn the_json_report_counts_every_message_and_honors_the_idle_time() {
    let report = run_small_job(Path::new("."), "--mode rust --local-messages 10 --idle 1s");
    assert_physical_times(&report["summary"]);
    assert_eq!(report["summary"]["verified_message_count"], SMALL_JOB_MESSAGE_COUNT + 2 * 2 * 10);
    assert_eq!(report["summary"]["control"]["count"], 2 * 2 * 50);
    let report: Report = serde_json::from_value(report).unwrap();
    let [first, second] = report.measurements.exchanges[..] else { panic!("expected two exchanges") };
    assert!((second.start - first.start - first.duration.unwrap()).as_secs_f64() >= 1.0);
}

#[test]
fn every_shape_delivers_all_of_its_bytes() {
    for shape in Shape::ALL.map(|shape| shape.get_name()) {
        let report = run_small_job(Path::new("."), &format!("--mode rust --shape {shape} --delay 200ms"));
        let bulk_bytes = if shape == "asymmetric" { 8_800_000 } else { 16_000_000 };
        assert_eq!(report["check"]["verified_bytes"], 2 * (bulk_bytes + 2 * 50 * 64), "{shape}");
    }
}

#[test]
fn fields_verify_on_the_labelled_proxy() {
    let directory = tempfile::tempdir().unwrap();
    let report =
        run_small_job(directory.path(), &format!("--mode rust --proxy {}", write_field_file(directory.path())));
    assert_eq!(report["link_kind"], "proxy");
    assert_eq!(report["summary"]["verified_message_count"], SMALL_JOB_MESSAGE_COUNT);
}

#[test]
fn a_mixed_schedule_injects_every_kind_of_fault() {
    let command_line = "bench --mode rust --ranks 4 --bytes 8MB --rate 200Mbps --exchanges 5 --mixed-faults 5 --json";
    let report: Value = serde_json::from_str(&get_stdout(&run_farlink(Path::new("."), command_line))).unwrap();
    assert_eq!(report["faults"].as_array().unwrap().len(), 5);
    assert!(report["summary"]["exchange_seconds"].as_array().unwrap().iter().all(Value::is_f64));
}

#[test]
fn the_c_program_runs_under_farlink_beside_bare_tcp() {
    let comparison = run_small_job(Path::new("."), "--mode mpi,tcp");
    let [mpi, tcp] = &comparison["runs"].as_array().unwrap()[..] else { panic!("expected two runs: {comparison}") };
    assert_eq!(mpi["summary"]["verified_message_count"], SMALL_JOB_MESSAGE_COUNT);
    assert_physical_times(&mpi["summary"]);
    assert_physical_times(&tcp["summary"]);
    let get_cost = |name: &str| mpi["cpu_seconds_per_gigabyte"][name].as_f64().unwrap();
    assert!(["main_threads", "relays", "emulator"].into_iter().all(|name| get_cost(name) > 0.0), "{mpi}");
    assert!(get_cost("ranks") > get_cost("main_threads"), "{mpi}");
}

/// Overrides the size of a named case.
const SMALL_CASE: &str = "--return-bytes 3MB --relays 2 --idle 0s";

#[test]
fn the_kilometer_case_runs_unprivileged_on_the_delay_line_beside_open_mpi_and_tcp() {
    let options = format!("--case kilometer {SMALL_CASE} --rate 11Gbps --mode mpi,open-mpi,tcp --tcp-links 1");
    let comparison = run_small_job(Path::new("."), &options);
    let runs = comparison["runs"].as_array().unwrap();
    assert!(runs.len() == 3 && runs.iter().all(|run| run["link_kind"] == "delay_line"), "{comparison}");
    runs.iter().for_each(|run| assert_physical_times(&run["summary"]));
    let scenario: Scenario = serde_json::from_value(comparison["scenario"].clone()).unwrap();
    let message_count = 2 * scenario.create_plan().unwrap().get_messages().len();
    assert!(runs[..2].iter().all(|run| run["summary"]["verified_message_count"] == message_count), "{comparison}");
    for part in ["first", "later"] {
        let costs = &runs[0]["summary"]["costs_by_exchange"][part];
        let relay_costs = costs["relays"].as_object().unwrap();
        assert!(costs["sender"].is_f64() && costs["receiver"].is_f64() && relay_costs.len() >= 2, "{costs}");
        let measured_costs = [&costs["emulator"], &costs["site_ranks"][0], &costs["site_ranks"][1]];
        assert!(relay_costs.values().chain(measured_costs).all(|cost| cost.as_f64() > Some(0.0)), "{costs}");
    }
}

#[test]
fn each_fault_begins_in_its_own_exchange_on_the_delay_line() {
    let options =
        "--emulator delay-line --unprivileged --without-bbr --exchanges 4 --faults kill,gateway-loss,drain,cut";
    let report: Report = serde_json::from_value(run_small_job(Path::new("."), options)).unwrap();
    let count_started = |time| report.measurements.exchanges.iter().filter(|exchange| exchange.start <= time).count();
    assert_eq!(Vec::from_iter(report.faults.iter().map(|fault| count_started(fault.begin))), [1, 2, 3, 4]);
    assert_eq!(report.check.verified_message_count, 2 * SMALL_JOB_MESSAGE_COUNT);
}

#[test]
fn the_lagged_case_reports_the_time_taken_from_computing_ranks() {
    let options = format!("--case kilometer-lagged {SMALL_CASE} --ranks 1 --control-messages 0 --compute 50ms");
    let summary = &run_small_job(Path::new("."), &options)["summary"];
    let computation = &summary["costs_by_exchange"]["later"]["computation"];
    let get_figure = |name: &str| computation[name].as_f64().unwrap();
    let step_seconds = summary["exchange_seconds"][1].as_f64().unwrap();
    // The link needs 0.34 s, so the computation hides only a part of the exchange.
    assert!(get_figure("lost_fraction") > 5.0 && get_figure("lost_fraction") <= step_seconds / 0.05 - 1.0, "{summary}");
    let lost_seconds: f64 = ["posting_seconds", "preempted_seconds", "waiting_seconds"].map(get_figure).iter().sum();
    assert!(lost_seconds > 0.1 && lost_seconds <= step_seconds - 0.05, "{summary}");
}

#[test]
fn blocking_sends_verify_in_c_and_fortran() {
    for options in ["--wait testsome", "--wait test --fortran"] {
        let report = run_small_job(Path::new("."), &format!("--blocking-sends {options}"));
        assert_eq!(report["summary"]["verified_message_count"], SMALL_JOB_MESSAGE_COUNT, "{options}");
    }
}

#[test]
fn broadcasts_verify_at_every_rank() {
    let report = run_small_job(Path::new("."), "--broadcasts --wait testsome");
    assert_eq!(report["summary"]["verified_message_count"], SMALL_JOB_MESSAGE_COUNT);
}

#[test]
fn the_default_is_a_full_report_of_the_mpi_program() {
    let directory = tempfile::tempdir().unwrap();
    let report = run_small_job(directory.path(), "--html page.html");
    assert_physical_times(&report["summary"]);
    assert_eq!(report["check"]["verified_bytes"], 2 * 2 * (8_000_000 + 50 * 64));
    assert!(report["summary"]["cpu_seconds_per_gigabyte"]["ranks"].as_f64() > Some(0.0), "{}", report["summary"]);
    assert!(fs::read_to_string(directory.path().join("page.html")).unwrap().contains("Rank CPU"));
}

#[test]
fn the_default_without_mpi_is_the_rust_api() {
    let output = Command::new(FARLINK).args(SMALL_JOB.split(' ')).env("PATH", "").output().unwrap();
    assert!(get_stdout(&output).contains("PASSED"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("runs on the Rust API"));
}

fn verify_wait_method(method: &str, c_library: &str, fortran_library: &str) {
    for language_options in [format!("mpirun.{c_library}"), format!("mpirun.{fortran_library} --fortran")] {
        let options =
            format!("--wait {method} --mpirun {language_options} --wildcards --derived-types --fresh-buffers");
        let report = run_small_job(Path::new("."), &format!("{options} --local-messages 10"));
        assert_eq!(report["summary"]["verified_message_count"], SMALL_JOB_MESSAGE_COUNT + 2 * 2 * 10, "{options}");
        assert_physical_times(&report["summary"]);
    }
}

#[test]
fn polling_with_test_verifies_in_c_and_fortran() {
    verify_wait_method("test", "mpich", "openmpi");
}

#[test]
fn polling_with_testall_verifies_in_c_and_fortran() {
    verify_wait_method("testall", "openmpi", "mpich");
}

#[test]
fn polling_with_testsome_verifies_in_c_and_fortran() {
    verify_wait_method("testsome", "mpich", "openmpi");
}

#[test]
fn blocking_in_waitall_verifies_in_c_and_fortran() {
    verify_wait_method("waitall", "openmpi", "mpich");
}

#[test]
fn another_executable_runs_the_relays_and_ranks() {
    let directory = tempfile::tempdir().unwrap();
    let script = format!("#!/bin/sh\necho $1 >> '{}/commands'\nexec '{FARLINK}' \"$@\"\n", directory.path().display());
    fs::write(directory.path().join("other"), script).unwrap();
    fs::set_permissions(directory.path().join("other"), fs::Permissions::from_mode(0o700)).unwrap();
    run_small_job(directory.path(), "--executable other");
    let commands = fs::read_to_string(directory.path().join("commands")).unwrap();
    assert_eq!((commands.matches("relay").count(), commands.matches("exec").count()), (4, 8));
}

#[test]
fn an_exchange_lasts_until_the_next_poll() {
    let command_line =
        "bench --mode mpi --ranks 1 --bytes 1MB --control-messages 0 --exchanges 1 --poll-interval 1s --json";
    let report: Value = serde_json::from_str(&get_stdout(&run_farlink(Path::new("."), command_line))).unwrap();
    let summary = &report["runs"][0]["summary"];
    assert!(summary["exchange_seconds"][0].as_f64() >= Some(1.0), "{summary}");
}

#[test]
fn the_c_program_survives_a_relay_kill_with_fields() {
    let directory = tempfile::tempdir().unwrap();
    let options = format!("--mode mpi --faults kill {}", write_field_file(directory.path()));
    let run = &run_small_job(directory.path(), &options)["runs"][0];
    assert_eq!(run["summary"]["verified_message_count"], SMALL_JOB_MESSAGE_COUNT);
    assert!(run["faults"][0].as_str().unwrap().contains(" at "), "the kill did not occur: {run}");
}

#[test]
fn plain_open_mpi_crosses_the_emulated_link_and_is_refused_on_the_proxy() {
    let directory = Path::new(".");
    let has_emulator = run_small_job(directory, "--mode tcp")["runs"][0]["link_kind"] == "emulator";
    if has_emulator {
        let summary = &run_small_job(directory, "--mode open-mpi --tcp-links 2")["runs"][0]["summary"];
        assert_eq!(summary["verified_message_count"], SMALL_JOB_MESSAGE_COUNT);
        assert_physical_times(summary);
    }
    let output = run_farlink(directory, &format!("{SMALL_JOB} --mode open-mpi --proxy"));
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("need the packet emulator"));
}

#[test]
fn the_c_program_sends_the_same_values_as_the_rust_ranks() {
    const PRINT_PAYLOADS: &str = r#"
        #define main run_benchmark
        #include "exchange.c"
        #undef main
        int main(void) {
            rank_count = 2;
            read_plan("plan.txt");
            prepare_buffers(0);
            prepare_buffers(1);
            FOR_EACH_OPERATION(send)
                if (send->is_send) fwrite(send->values, 8, send->value_count, stdout);
        }"#;
    let directory = tempfile::tempdir().unwrap();
    write_field_file(directory.path());
    let sites = vec![Site::new("first", 1, 1), Site::new("second", 1, 1)];
    let fields = vec![format!("{}/model.f64:3x20x30:2,0", directory.path().display())];
    let workload =
        Workload { exchanges: 2, bytes: ByteSize::kb(50), control_messages: 5, fields, ..Workload::default() };
    let scenario = Scenario { sites, workload, ..Scenario::default() };
    let plan = scenario.create_plan().unwrap();
    plan.write_text(&scenario, &mut fs::File::create(directory.path().join("plan.txt")).unwrap()).unwrap();
    fs::write(directory.path().join("print.c"), PRINT_PAYLOADS).unwrap();
    let mut compiler = Command::new("mpicc");
    compiler.args(["-O2", "-I", BENCHMARK_DIRECTORY, "-o", "print", "print.c"]).current_dir(&directory);
    get_stdout(&compiler.output().unwrap());

    let mut expected = Vec::new();
    for message in plan.get_messages().iter().filter(|message| message.source == 0) {
        let mut values = vec![0; message.get_value_count()];
        plan.fill_payload(1, message, &mut values);
        expected.extend(values.into_iter().flat_map(u64::to_ne_bytes));
    }
    let actual = Command::new(directory.path().join("print")).current_dir(&directory).output().unwrap().stdout;
    assert!(expected.len() == 50_320 && actual == expected);
}

#[test]
fn the_c_program_detects_a_wrong_payload() {
    let directory = tempfile::tempdir().unwrap();
    get_stdout(&run_farlink(directory.path(), "bench --ranks 1 --bytes 1MB --exchanges 1 --save-plan plan.txt"));
    let plan = fs::read_to_string(directory.path().join("plan.txt")).unwrap();
    let key_line = plan.lines().find(|line| line.starts_with("key ")).unwrap();
    fs::write(directory.path().join("other.txt"), plan.replace(key_line, "key 1")).unwrap();
    let source = &format!("{BENCHMARK_DIRECTORY}/exchange.c");
    let run_command = |program, arguments: &[&str]| {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&directory).env("TMPDIR", directory.path()).output().unwrap()
    };
    get_stdout(&run_command("mpicc", &["-std=c11", "-Wall", "-Wextra", "-Werror", "-o", "exchange", source]));
    for (second_plan, is_expected_to_pass) in [("plan.txt", true), ("other.txt", false)] {
        let arguments =
            format!("--allow-run-as-root --oversubscribe -np 1 ./exchange plan.txt : -np 1 ./exchange {second_plan}");
        let output = run_command("mpirun", &Vec::from_iter(arguments.split(' ')));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert_eq!(
            (output.status.success(), !stderr.contains("is corrupt")),
            (is_expected_to_pass, is_expected_to_pass),
            "{stderr}"
        );
    }
}

#[test]
fn bad_options_exit_2_and_name_the_cause() {
    for (options, expected) in [
        ("--ranks 0", "ranks"),
        ("--bytes 1TB --ranks 100000", "of memory"),
        ("--loss 200%", "loss"),
        ("--poll-interval 2s", "at most 1s"),
        ("--mpirun srun", "mpirun in its name"),
        ("--ranks 1 --bytes 1MB --mpirun mpirun.missing", "needs the command"),
        ("--case mile", "kilometer"),
        ("--bytes 1MB --return-bytes 2MB", "return_bytes"),
        ("--bytes 1MB --emulator delay-line --loss 1%", "needs --emulator packet"),
        ("--shape round", "uneven"),
        ("--fields missing", "neither a directory"),
        ("--exchanges 2 --faults kill,kill,cut", "--exchanges is 2"),
        ("--mode tcp --faults kill", "only to --mode rust"),
        ("--mode tcp --html page.html", "--html requires"),
    ] {
        let output = run_farlink(Path::new("."), &format!("bench {options}"));
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(2) && stderr.contains(expected), "{options}: {stderr}");
    }
}
