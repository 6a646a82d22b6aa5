//! The options of the benchmark's MPI program, and its compilation.

use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;
use farlink_config::{ConfigError, parse_duration};
use farlink_scenario::workload::{MessageKind, Plan};

const SOURCES: [(&str, &str); 7] = [
    ("calls.h", include_str!("../../../benchmark/calls.h")),
    ("calls.f90", include_str!("../../../benchmark/calls.f90")),
    ("exchange.c", include_str!("../../../benchmark/exchange.c")),
    ("support.h", include_str!("../../../benchmark/support.h")),
    ("plan.h", include_str!("../../../benchmark/plan.h")),
    ("payload.h", include_str!("../../../benchmark/payload.h")),
    ("transfer.h", include_str!("../../../benchmark/transfer.h")),
];
const DEFAULT_LAUNCHER: &str = "mpirun";
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_COMPUTATION_TIME: Duration = Duration::from_secs(3600);

#[derive(clap::Args)]
#[command(next_help_heading = "MPI program (modes mpi and open-mpi)")]
pub struct ProgramArguments {
    /// How ranks wait for their transfers [default: test]
    #[arg(long, value_name = "METHOD")]
    wait: Option<WaitMethod>,
    /// How long a polling rank sleeps between its calls
    #[arg(long, value_name = "DURATION", default_value = "250us", value_parser = |text: &str| parse_bounded_duration(text, MAX_POLL_INTERVAL))]
    poll_interval: Duration,
    /// Receive a quarter of the bulk messages each with MPI_ANY_TAG, with MPI_ANY_SOURCE, and after a wildcard probe
    #[arg(long)]
    wildcards: bool,
    /// Describe each bulk message with a derived datatype: blocks of 8 values, with gaps as long
    #[arg(long)]
    derived_types: bool,
    /// Allocate new buffers for every exchange, and leave the receive buffers untouched
    #[arg(long)]
    fresh_buffers: bool,
    /// Send the bulk messages with MPI_Send, one after the other
    #[arg(long, conflicts_with = "wildcards")]
    blocking_sends: bool,
    /// Send each bulk message to all ranks with MPI_Bcast, one after the other
    #[arg(long, conflicts_with_all = ["wildcards", "blocking_sends", "fortran"])]
    broadcasts: bool,
    /// Compute for this much processor time between posting and waiting, and report the time taken from the ranks
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| parse_bounded_duration(text, MAX_COMPUTATION_TIME))]
    pub compute: Option<Duration>,
    /// Make the MPI calls of the exchange from Fortran
    #[arg(long)]
    fortran: bool,
    /// With shared attachment, give this many consecutive ranks a forwarder of their own, like the ranks of a node [default: all of a site]
    #[arg(long, value_name = "N")]
    pub ranks_per_node: Option<NonZeroU32>,
    /// The MPI launcher, such as mpirun.mpich; the compilers have mpicc and mpifort in their names instead [default: mpirun]
    #[arg(long, value_name = "COMMAND", value_parser = parse_launcher)]
    mpirun: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum WaitMethod {
    /// Poll with MPI_Test, and with MPI_Iprobe for control messages from any source
    Test,
    /// Poll with MPI_Testall, and with MPI_Iprobe for control messages from any source
    Testall,
    /// Poll with MPI_Testsome, with every receive posted
    Testsome,
    /// Block in MPI_Waitall; two more threads send and receive the control messages, if there are any
    Waitall,
}

fn parse_bounded_duration(text: &str, max: Duration) -> Result<Duration, String> {
    let duration = parse_duration(text).map_err(|error| error.to_string())?;
    (duration <= max).then_some(duration).ok_or(format!("expected at most {max:?}"))
}

fn parse_launcher(text: &str) -> Result<PathBuf, &'static str> {
    let name = text.rsplit('/').next().unwrap_or_default();
    name.contains(DEFAULT_LAUNCHER).then(|| text.into()).ok_or("expected a command with mpirun in its name")
}

fn find_command(name: &Path) -> Result<PathBuf, ConfigError> {
    which::which(name).map_err(|_| ConfigError::new(format!("the MPI program needs the command {name:?}")))
}

impl ProgramArguments {
    pub fn get_launcher(&self) -> &Path {
        self.mpirun.as_deref().unwrap_or(Path::new(DEFAULT_LAUNCHER))
    }

    fn get_compiler(&self, name: &str) -> PathBuf {
        let launcher = self.get_launcher();
        launcher
            .with_file_name(launcher.file_name().unwrap_or_default().to_string_lossy().replace(DEFAULT_LAUNCHER, name))
    }

    fn has_tools(&self) -> bool {
        which::which(self.get_launcher()).is_ok() && which::which(self.get_compiler("mpicc")).is_ok()
    }

    /// Returns whether MPI is installed, or an option asks for the MPI program.
    pub fn is_available_or_configured(&self) -> bool {
        self.wait.is_some()
            || self.fortran
            || self.compute.is_some()
            || self.mpirun.is_some()
            || self.list_flags().next().is_some()
            || self.has_tools()
    }

    /// Returns by how much the gaps of derived datatypes multiply the memory of the buffers.
    pub fn get_buffer_factor(&self) -> u64 {
        1 + u64::from(self.derived_types)
    }

    fn list_flags(&self) -> impl Iterator<Item = &'static str> {
        let flags = [
            ("--wildcards", self.wildcards),
            ("--derived-types", self.derived_types),
            ("--fresh-buffers", self.fresh_buffers),
            ("--blocking-sends", self.blocking_sends),
            ("--broadcasts", self.broadcasts),
        ];
        flags.into_iter().filter_map(|(flag, is_set)| is_set.then_some(flag))
    }

    /// Returns the options of `exchange.c`.
    pub fn list_options(&self, plan: &Plan) -> Vec<String> {
        let method = self.wait.unwrap_or(WaitMethod::Test);
        let method_name = method.to_possible_value().expect("no method is hidden");
        let mut options = vec![format!("--wait={}", method_name.get_name())];
        if method != WaitMethod::Waitall {
            options.push(format!("--poll-interval-ns={}", self.poll_interval.as_nanos()));
        } else if plan.get_messages().iter().any(|message| message.kind != MessageKind::Bulk) {
            options.push("--threads".into());
        }
        options.extend(self.compute.map(|time| format!("--computation-ns={}", time.as_nanos())));
        options.extend(self.list_flags().map(String::from));
        options
    }

    /// Builds `exchange` in `directory`.
    pub fn compile_program(&self, directory: &Path) -> anyhow::Result<()> {
        find_command(self.get_launcher())?;
        SOURCES.iter().try_for_each(|(name, text)| fs::write(directory.join(name), text))?;
        let run_compiler = |name: &str, arguments: &str| {
            let compiler = find_command(&self.get_compiler(name))?;
            let status = Command::new(&compiler).args(arguments.split(' ')).current_dir(directory).status()?;
            ensure!(status.success(), "{compiler:?} failed ({status})");
            Ok(())
        };
        if self.fortran {
            run_compiler("mpicc", "-O2 -DFORTRAN_CALLS -c exchange.c")?;
            run_compiler("mpifort", "-O2 -pthread -o exchange exchange.o calls.f90")
        } else {
            run_compiler("mpicc", "-O2 -pthread -o exchange exchange.c")
        }
    }
}
