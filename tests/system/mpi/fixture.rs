//! Compiles a program for each site's MPI, and runs it with `farlink run`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use farlink_scenario::Report;
use tempfile::TempDir;

use crate::program_cache::compile_program;

/// Another `farlink` executable to test, such as that of an older commit.
const EXECUTABLE_VARIABLE: &str = "FARLINK_TEST_EXECUTABLE";

pub const SITES: [&str; 2] = ["ocean", "atmosphere"];

/// The first two are Debian's. `tests/mpi_libraries/install` installs the others.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(clippy::enum_variant_names, reason = "Open MPI is a product name")]
pub enum Mpi {
    OpenMpi,
    Mpich,
    OpenMpi5,
    /// Open MPI 4, linked with `-Bsymbolic-functions`, with 8-byte `INTEGER` and without `mpi_f08`.
    OpenMpiSymbolic,
    Mpich5,
    /// MPICH 5 through the standard ABI, which has no Fortran bindings.
    Mpich5Abi,
    Mvapich,
    /// It has no `mpi_f08` module for gfortran.
    Intel,
    /// Intel MPI through the standard ABI, which has no Fortran bindings for gfortran.
    IntelAbi,
}

impl Mpi {
    /// Returns the command of `mpicc`, `mpicxx`, `mpifort` or `mpirun`.
    pub fn get_tool(self, name: &str) -> String {
        let suffix = match self {
            Self::OpenMpi => return format!("{name}.openmpi"),
            Self::Mpich => return format!("{name}.mpich"),
            Self::OpenMpi5 => "openmpi5",
            Self::OpenMpiSymbolic => "openmpi-symbolic",
            Self::Mpich5 => "mpich5",
            Self::Mpich5Abi => "mpich5-abi",
            Self::Mvapich => "mvapich",
            Self::Intel => "intel",
            Self::IntelAbi => "intel-abi",
        };
        let directory = std::env::var("FARLINK_MPI_LIBRARIES")
            .unwrap_or_else(|_| concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/mpi-libraries").into());
        let path = format!("{directory}/bin/{name}.{suffix}");
        assert!(Path::new(&path).exists(), "{path} is missing; run tests/mpi_libraries/install");
        path
    }

    pub fn is_open_mpi(self) -> bool {
        matches!(self, Self::OpenMpi | Self::OpenMpi5 | Self::OpenMpiSymbolic)
    }

    pub fn get_launcher(self) -> String {
        let options = " --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1";
        self.get_tool("mpirun") + if self.is_open_mpi() { options } else { "" }
    }
}

/// Defines a module of tests, each of which calls a function with one [`Mpi`].
///
/// `test_libraries!(name, function)` covers every library, and `test_libraries!(name, fortran, function)` those with
/// Fortran bindings. `test_libraries!(name, [open_mpi, intel], function)` covers a list. The tests of the libraries that
/// Debian lacks are ignored by default, and their names contain `under_extra_`.
macro_rules! test_libraries {
    ($name:ident, fortran, $function:expr) => {
        test_libraries!($name, [open_mpi, mpich, open_mpi_5, mpich_5, mvapich, intel], $function);
    };
    ($name:ident, [$($library:ident),+], $function:expr) => {
        mod $name {
            use super::*;

            const RUN_TEST: fn($crate::fixture::Mpi) = $function;
            $(test_libraries!(@ $library);)+
        }
    };
    ($name:ident, $function:expr) => {
        test_libraries!($name, [open_mpi, mpich, open_mpi_5, mpich_5, mpich_5_abi, mvapich, intel, intel_abi], $function);
    };
    (@ open_mpi) => { test_libraries!(@ under_open_mpi, OpenMpi); };
    (@ mpich) => { test_libraries!(@ under_mpich, Mpich); };
    (@ open_mpi_5) => { test_libraries!(@ extra under_extra_open_mpi_5, OpenMpi5); };
    (@ open_mpi_symbolic) => { test_libraries!(@ extra under_extra_open_mpi_symbolic, OpenMpiSymbolic); };
    (@ mpich_5) => { test_libraries!(@ extra under_extra_mpich_5, Mpich5); };
    (@ mpich_5_abi) => { test_libraries!(@ extra under_extra_mpich_5_abi, Mpich5Abi); };
    (@ mvapich) => { test_libraries!(@ extra under_extra_mvapich, Mvapich); };
    (@ intel) => { test_libraries!(@ extra under_extra_intel, Intel); };
    (@ intel_abi) => { test_libraries!(@ extra under_extra_intel_abi, IntelAbi); };
    (@ extra $test:ident, $variant:ident) => {
        test_libraries!(@ $test, $variant, #[ignore = "needs tests/mpi_libraries/install"]);
    };
    (@ $test:ident, $variant:ident $(, #[$attribute:meta])?) => {
        #[test]
        $(#[$attribute])?
        fn $test() {
            RUN_TEST($crate::fixture::Mpi::$variant);
        }
    };
}

pub fn get_source_path(source: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/system/mpi/programs").join(source)
}

/// Runs a tool, and returns its standard output.
#[track_caller]
pub fn run_tool(command: &mut Command) -> String {
    let output = command.output().unwrap_or_else(|error| panic!("cannot run {command:?}; is it installed? {error}"));
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub struct Fixture {
    pub directory: TempDir,
    pub link_rate: &'static str,
    pub rank_counts: [usize; 2],
    pub timeout: &'static str,
    /// Further keys of each site in the scenario.
    pub site_keys: &'static str,
    pub launcher_options: &'static str,
    /// A command through which the launcher starts `farlink exec`.
    pub wrapper: &'static str,
    /// Shell commands that each rank runs before the program.
    pub prologue: &'static str,
    implementations: [Mpi; 2],
}

pub struct Outcome {
    pub report: Report,
    /// The exit status of `farlink run`.
    pub exit_code: Option<i32>,
    /// The standard output and error of both sites, which end with their exit statuses.
    pub output: String,
}

impl Fixture {
    pub fn new(implementations: [Mpi; 2], source: &str, flags: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let source_path = get_source_path(source);
        let (compiler, option) = match source_path.extension().unwrap().to_str() {
            Some("c") => ("mpicc", "-pthread"),
            Some("cpp") => ("mpicxx", "-pthread"),
            _ => ("mpifort", "-fallow-argument-mismatch"),
        };
        for (site, implementation) in SITES.iter().zip(implementations) {
            let flags = [&["-O1", option], flags].concat();
            let program_path = compile_program(&implementation.get_tool(compiler), &source_path, &flags);
            fs::copy(program_path, directory.path().join(site)).unwrap();
        }
        Self {
            directory,
            link_rate: "1 Gbps",
            rank_counts: [2, 2],
            timeout: "3m",
            site_keys: "",
            launcher_options: "",
            wrapper: "",
            prologue: "",
            implementations,
        }
    }

    /// Checks that every rank of a self-checking program passes.
    #[track_caller]
    pub fn expect_success(&self, scenario_head: &str, arguments: &[&str]) -> Outcome {
        let outcome = self.run_program(scenario_head, arguments);
        let rank_count: usize = self.rank_counts.iter().sum();
        assert!(
            outcome.report.check.has_passed() && outcome.count_lines(" passed") == rank_count,
            "{}",
            outcome.output
        );
        outcome
    }

    /// `scenario_head` has the scenario's top-level keys and faults.
    pub fn run_program(&self, scenario_head: &str, arguments: &[&str]) -> Outcome {
        let mut scenario = format!("{scenario_head}\n[link]\nrate = '{}'\nround_trip = '4ms'\n", self.link_rate);
        for ((site, implementation), rank_count) in SITES.iter().zip(self.implementations).zip(self.rank_counts) {
            scenario += &format!("[[site]]\nname = '{site}'\nranks = {rank_count}\n{}\n", self.site_keys);
            let launcher = format!(
                "{} {} -np {rank_count} {}",
                implementation.get_launcher(),
                self.launcher_options,
                self.wrapper
            );
            let script = format!(
                "{launcher} \"$@\"\nstatus=$?\ntouch {site}.exited\necho \"{site} exited with $status\"\nexit $status\n"
            );
            fs::write(self.directory.path().join(format!("{site}.sh")), script).unwrap();
        }
        fs::write(self.directory.path().join("scenario.toml"), scenario).unwrap();
        let output =
            Command::new(std::env::var_os(EXECUTABLE_VARIABLE).unwrap_or(env!("CARGO_BIN_EXE_farlink").into()))
                .current_dir(&self.directory)
                .args([
                    "run",
                    "scenario.toml",
                    "--json",
                    "--timeout",
                    self.timeout,
                    "--launcher",
                    "sh {site}.sh",
                    "--",
                    "sh",
                    "-c",
                ])
                .args([&format!("{}\nexec \"$0\" \"$@\"", self.prologue), "./{site}"])
                .args(arguments)
                .output()
                .unwrap();
        let text = String::from_utf8_lossy(&output.stderr).into_owned();
        let report = serde_json::from_slice(&output.stdout).unwrap_or_else(|error| panic!("{error}\n{text}"));
        Outcome { report, exit_code: output.status.code(), output: text }
    }
}

impl Outcome {
    pub fn count_lines(&self, text: &str) -> usize {
        self.output.lines().filter(|line| line.contains(text)).count()
    }

    #[track_caller]
    pub fn get_exit_status(&self, site: &str) -> i32 {
        // A launcher's last message need not end with a line break.
        let status = self.output.lines().find_map(|line| Some(line.split_once(&format!("{site} exited with "))?.1));
        status.unwrap_or_else(|| panic!("site {site} did not exit:\n{}", self.output)).parse().unwrap()
    }
}
