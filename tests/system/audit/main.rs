//! An audit of the promises with clients and a checker of its own: see `tests/system/audit/README.md`.

mod cases;
mod checker;
mod client;
mod damage;
mod record;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::{env, thread};

use farlink_scenario::Report;
use tempfile::TempDir;

use crate::cases::{Case, Client, FAULT_NAMES, JOIN_FAULT_NAME, JOIN_FAULT_PERIOD, SITE_NAMES};
use crate::checker::{Run, check_run};
use crate::record::{Kind, RankRecord};

/// Holds the seed, the message count and `is_bulk` in a process that is a rank of the Rust client.
const CLIENT_VARIABLE: &str = "FARLINK_AUDIT_CLIENT";
/// A `failure_timeout`, in seconds, for which a busy machine's stalls do not count as a rank's death.
const BUSY_MACHINE_TIMEOUT: f64 = 10.0;
const MPI_LAUNCHERS: [(&str, &str); 2] =
    [("openmpi", "--allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 0"), ("mpich", "")];

/// Writes each site's program and launcher. Neighboring sites use different implementations.
fn prepare_mpi_client(case: &Case, directory: &Path) {
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/system/audit/client.c");
    for (index, site) in SITE_NAMES[..case.site_count as usize].iter().enumerate() {
        let (implementation, options) = MPI_LAUNCHERS[(index + case.seed as usize / 4) % 2];
        let mut compiler = Command::new(format!("mpicc.{implementation}"));
        let status = compiler.current_dir(directory).args(["-O2", "-pthread", "-o", site, source_path]).status();
        assert!(status.as_ref().is_ok_and(|status| status.success()), "{compiler:?}: {status:?}");
        let script = format!("exec mpirun.{implementation} {options} -np {} \"$@\"\n", case.site_size);
        fs::write(directory.join(format!("{site}.sh")), script).unwrap();
    }
}

/// Returns the words that precede the client's command. In a join case, the second site starts its client a whole
/// period of the faults after a rank of the first has entered the join, however slow the machine is.
fn create_client_prefix(case: &Case) -> Vec<String> {
    if case.fault_name != JOIN_FAULT_NAME {
        return Vec::new();
    }
    let delay = format!("until [ -e joining ]; do sleep 0.05; done; sleep {JOIN_FAULT_PERIOD}");
    let script = format!("if [ {{site}} = {} ]; then {delay}; fi; exec \"$@\"", SITE_NAMES[1]);
    ["sh", "-c", &script, "sh"].map(String::from).into()
}

fn run_case(case: &Case, directory: &Path) -> Result<Run, String> {
    fs::write(directory.join("scenario.toml"), case.format_scenario()).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_farlink"));
    command.current_dir(directory).stderr(File::create(directory.join("output.log")).unwrap());
    command.env("RUST_BACKTRACE", "0").args([
        "run",
        "scenario.toml",
        "--json",
        "--timeout",
        "2m",
        "--log-directory",
        "logs",
    ]);
    let arguments = [case.seed, case.get_message_count().into(), case.is_bulk.into(), case.site_size.into()]
        .map(|value| value.to_string());
    if case.client == Client::Mpi {
        prepare_mpi_client(case, directory);
        command.args(["--launcher", "sh {site}.sh", "--"]).args(create_client_prefix(case));
        command.arg("./{site}").args(arguments);
    } else {
        command.env(CLIENT_VARIABLE, arguments[..3].join(" ")).arg("--").args(create_client_prefix(case));
        command.arg(env::current_exe().unwrap());
        command.args(["--ignored", "--exact", "--nocapture", "every_seed_keeps_the_promises"]);
    }
    let output = command.output().unwrap();
    fs::write(directory.join("report.json"), &output.stdout).unwrap();
    let report: Report = serde_json::from_slice(&output.stdout).map_err(|_| format!("no report: {}", output.status))?;
    let launch = report.measurements.monotonic_launch.unwrap();
    let ranks = (0..case.site_count * case.site_size).map(|rank| {
        let text = fs::read_to_string(directory.join(format!("{rank}.record")));
        Ok(RankRecord::parse(rank, &text.map_err(|_| format!("rank {rank} has no record"))?, launch))
    });
    Ok(Run { case: case.clone(), ranks: ranks.collect::<Result<_, String>>()?, report })
}

/// Returns an error with the count and the first instance of each violated rule.
fn check_promises(run: Run) -> Result<Run, String> {
    let mut instances = BTreeMap::<_, Vec<_>>::new();
    check_run(&run).0.into_iter().for_each(|(rule, text)| instances.entry(rule).or_default().push(text));
    let mut lines =
        Vec::from_iter(instances.iter().map(|(rule, texts)| format!("{rule:?} × {}: {}", texts.len(), texts[0])));
    // The testbed reports the crash of a relay, and a job that did not end.
    lines.extend(run.report.check.find_first_violation().map(|(_, violation)| violation.message.clone()));
    if lines.is_empty() { Ok(run) } else { Err(lines.join("\n")) }
}

/// Runs and checks `case`. After a violation, its directory is kept.
fn audit_case(case: &Case) -> Result<Run, String> {
    let directory = TempDir::with_prefix(format!("farlink-audit-{}-", case.seed)).unwrap();
    let Case { seed, fault_name, client, attachment, bulk_transport, .. } = case;
    let title = format!("seed {seed} ({fault_name}, {client:?}, {attachment}, {bulk_transport})");
    let result = run_case(case, directory.path()).and_then(check_promises);
    let run = result.map_err(|text| format!("{title} FAILED; see {}\n{text}", directory.keep().display()))?;
    let messages = run.list_operations().filter(|operation| operation.kind == Kind::Receive && operation.is_done());
    let error_count = run.list_operations().filter(|operation| operation.has_failed()).count();
    println!("{title}: {} messages, {error_count} errors, {:.1?}", messages.count(), run.report.duration);
    Ok(run)
}

#[track_caller]
fn expect_no_violation(case: Case) -> Run {
    audit_case(&case).unwrap_or_else(|text| panic!("{text}"))
}

#[test]
fn rust_client_survives_a_mixture_of_faults_and_damaged_records_fail() {
    let mut case = Case::new(1, "mixture", Client::Rust, "subset", "udp");
    case.timeout = BUSY_MACHINE_TIMEOUT;
    damage::assert_damages_are_detected(&expect_no_violation(case));
}

#[test]
fn mpi_client_survives_a_mixture_of_faults() {
    let mut case = Case::new(2, "mixture", Client::Mpi, "shared", "tcp");
    case.timeout = BUSY_MACHINE_TIMEOUT;
    expect_no_violation(case);
}

#[test]
fn rust_client_gets_errors_after_a_node_dies() {
    expect_no_violation(Case::new(3, "node-kill", Client::Rust, "direct", "tcp"));
}

#[test]
fn mpi_client_gets_errors_after_a_long_cut_and_damaged_records_fail() {
    let case = Case::new(4, "long-one-way-cut", Client::Mpi, "direct", "udp");
    damage::assert_damages_are_detected(&expect_no_violation(case));
}

#[test]
fn rust_client_survives_a_mixture_of_faults_on_sealed_payloads() {
    let mut case = Case::new(5, "mixture", Client::Rust, "direct", "tcp").enable_bulk_traffic();
    case.timeout = BUSY_MACHINE_TIMEOUT;
    damage::assert_missing_coverage_is_detected(expect_no_violation(case), |run| {
        run.report.measurements.relays[0].samples.iter_mut().for_each(|sample| sample.spliced_bytes = 0);
    });
}

#[test]
fn mpi_client_survives_a_mixture_of_faults_on_sealed_payloads() {
    let mut case = Case::new(6, "mixture", Client::Mpi, "shared", "tcp").enable_bulk_traffic();
    case.timeout = BUSY_MACHINE_TIMEOUT;
    expect_no_violation(case);
}

fn create_join_case(seed: u64, client: Client, attachment: &'static str, bulk_transport: &'static str) -> Case {
    let mut case = Case::new(seed, JOIN_FAULT_NAME, client, attachment, bulk_transport);
    case.timeout = BUSY_MACHINE_TIMEOUT;
    case
}

#[test]
fn rust_client_joins_during_a_mixture_of_faults() {
    let run = expect_no_violation(create_join_case(7, Client::Rust, "shared", "udp"));
    damage::assert_missing_coverage_is_detected(run, |run| {
        run.ranks.iter_mut().for_each(|rank| rank.join_interval = 0.0..0.0);
    });
}

#[test]
fn mpi_client_joins_during_a_mixture_of_faults() {
    expect_no_violation(create_join_case(8, Client::Mpi, "subset", "tcp"));
}

/// The whole audit. Its executable is also the Rust client, which therefore needs no build step of its own.
#[test]
#[ignore = "takes about 20 minutes; see tests/system/audit/README.md"]
fn every_seed_keeps_the_promises() {
    if let Ok(arguments) = env::var(CLIENT_VARIABLE) {
        let values: Vec<u64> = arguments.split(' ').map(|word| word.parse().unwrap()).collect();
        return client::run_rank(values[0], values[1] as u32, values[2] != 0);
    }
    let variant = env::var("FARLINK_AUDIT_VARIANT").ok();
    let create_case = |seed| match (variant.as_deref(), Case::from_seed(seed)) {
        (None, case) => case,
        (Some("bulk"), case) => {
            Case::new(seed, case.fault_name, case.client, case.attachment, "tcp").enable_bulk_traffic()
        }
        (Some("join"), case) => create_join_case(seed, case.client, case.attachment, case.bulk_transport),
        (Some(name), _) => panic!("FARLINK_AUDIT_VARIANT is {name:?}; expected bulk or join"),
    };
    let ranges = env::var("FARLINK_AUDIT_SEEDS").unwrap_or(format!("0..{}", 12 * FAULT_NAMES.len()));
    let seeds = Mutex::new(ranges.split(',').flat_map(|range| {
        let (first, end) = range.split_once("..").expect("FARLINK_AUDIT_SEEDS has ranges such as 0..10,15..16");
        first.parse::<u64>().unwrap()..end.parse().unwrap()
    }));
    let failed_seeds = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get().div_ceil(2) {
            scope.spawn(|| {
                for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
                    if let Err(text) = audit_case(&create_case(seed)) {
                        println!("{text}");
                        failed_seeds.lock().unwrap().push(seed);
                    }
                }
            });
        }
    });
    assert_eq!(failed_seeds.into_inner().unwrap(), [0; 0]);
}
