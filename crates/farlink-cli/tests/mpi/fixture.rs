//! Compiles a program for each site's MPI, and runs it with `farlink run`.

use std::fs;
use std::path::Path;
use std::process::Command;

use farlink_scenario::Report;
use tempfile::TempDir;

pub const SITES: [&str; 2] = ["ocean", "atmosphere"];

#[derive(Clone, Copy, Debug)]
pub enum Mpi {
    OpenMpi,
    Mpich,
}

impl Mpi {
    /// Returns the command of one of the implementation's tools, such as `mpicc`.
    pub fn get_tool(self, name: &str) -> String {
        format!("{name}.{}", if matches!(self, Self::OpenMpi) { "openmpi" } else { "mpich" })
    }

    fn get_launcher(self) -> &'static str {
        match self {
            Self::OpenMpi => {
                "mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1"
            }
            Self::Mpich => "mpirun.mpich",
        }
    }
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
    pub timeout: &'static str,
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
        let source_path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/mpi/programs").join(source);
        let (compiler, option) = match source_path.extension().unwrap().to_str() {
            Some("c") => ("mpicc", "-pthread"),
            Some("cpp") => ("mpicxx", "-pthread"),
            _ => ("mpifort", "-fallow-argument-mismatch"),
        };
        for (site, implementation) in SITES.iter().zip(implementations) {
            let mut command = Command::new(implementation.get_tool(compiler));
            run_tool(command.current_dir(&directory).args(["-O1", option, "-o", site]).arg(&source_path).args(flags));
        }
        Self {
            directory,
            link_rate: "1 Gbps",
            timeout: "3m",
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
        assert!(outcome.report.check.has_passed() && outcome.count_lines(" passed") == 4, "{}", outcome.output);
        outcome
    }

    /// `scenario_head` has the scenario's top-level keys and faults.
    pub fn run_program(&self, scenario_head: &str, arguments: &[&str]) -> Outcome {
        let mut scenario = format!("{scenario_head}\n[link]\nrate = '{}'\nround_trip = '4ms'\n", self.link_rate);
        for (site, implementation) in SITES.iter().zip(self.implementations) {
            scenario += &format!("[[site]]\nname = '{site}'\nranks = 2\n");
            let launcher =
                format!("{} {} -np 2 {}", implementation.get_launcher(), self.launcher_options, self.wrapper);
            let script = format!(
                "{launcher} \"$@\"\nstatus=$?\ntouch {site}.exited\necho \"{site} exited with $status\"\nexit $status\n"
            );
            fs::write(self.directory.path().join(format!("{site}.sh")), script).unwrap();
        }
        fs::write(self.directory.path().join("scenario.toml"), scenario).unwrap();
        let output = Command::new(env!("CARGO_BIN_EXE_farlink"))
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
        let status = self.output.lines().find_map(|line| line.strip_prefix(&format!("{site} exited with ")));
        status.unwrap_or_else(|| panic!("site {site} did not exit:\n{}", self.output)).parse().unwrap()
    }
}
