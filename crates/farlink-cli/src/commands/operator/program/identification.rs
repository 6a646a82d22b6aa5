//! Asks the preloaded library whether it supports an MPI library. That loads the MPI library, whose constructors may do
//! anything, so it happens in a child process.

use std::ffi::{CStr, CString};
use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, bail, ensure};

use crate::commands::exec::library::extract_library;

const DESCRIPTION_CAPACITY: usize = 4096;
/// The time after which a child that initializes its library is ended.
const VERIFICATION_TIMEOUT_SECONDS: u32 = 60;
/// The prefixes of the variables with which a launcher would make the child one of its ranks.
const LAUNCHER_PREFIXES: [&str; 7] = ["OMPI_", "PMI", "PRTE_", "SLURM", "PALS_", "ALPS_", "FLUX_"];
/// Makes Open MPI initialize as a single process, without a daemon or a network device.
const SINGLETON_VARIABLES: [(&str, &str); 3] =
    [("OMPI_MCA_ess_singleton_isolated", "1"), ("OMPI_MCA_pml", "ob1"), ("OMPI_MCA_btl", "self")];
/// Starts the child's answer, among whatever the constructors print.
const ANSWER_PREFIX: &str = "farlink-answer ";

/// Describe an MPI library, for `farlink check`
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Arguments {
    library: PathBuf,
    /// Initialize the library, and list the calls that Farlink refuses with it
    #[arg(long)]
    verify: bool,
}

/// Returns the description of `library`, or its refusal. `directories` hold the libraries that it depends on.
pub fn identify_library<'a>(library: &Path, directories: impl Iterator<Item = &'a Path>) -> anyhow::Result<String> {
    run_child(&mut create_child_command(library, directories)?, library)
}

/// Verifies the private structures of the Open MPI `library` as `MPI_Init` does, and returns the calls that are refused with it.
pub fn verify_library<'a>(library: &Path, directories: impl Iterator<Item = &'a Path>) -> anyhow::Result<String> {
    let mut command = create_child_command(library, directories)?;
    for (name, _) in std::env::vars_os() {
        if LAUNCHER_PREFIXES.iter().any(|prefix| name.as_bytes().starts_with(prefix.as_bytes())) {
            command.env_remove(name);
        }
    }
    run_child(command.arg("--verify").envs(SINGLETON_VARIABLES), library)
}

fn create_child_command<'a>(library: &Path, directories: impl Iterator<Item = &'a Path>) -> anyhow::Result<Command> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("describe-library").arg(library).stdin(Stdio::null());
    command.env("LD_PRELOAD", extract_library()?).env("LD_LIBRARY_PATH", std::env::join_paths(directories)?);
    Ok(command)
}

/// Returns the answer of the child that loads `library`.
fn run_child(command: &mut Command, library: &Path) -> anyhow::Result<String> {
    let output = command.output()?;
    let text = String::from_utf8_lossy(&output.stdout);
    match text.lines().find_map(|line| line.strip_prefix(ANSWER_PREFIX)) {
        Some(description) if output.status.success() => Ok(description.to_owned()),
        Some(refusal) => bail!("{refusal}"),
        None => {
            let errors = String::from_utf8_lossy(&output.stderr);
            bail!("{} cannot be loaded ({}): {}", library.display(), output.status, errors.trim())
        }
    }
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let path = CString::new(arguments.library.as_os_str().as_bytes())?;
    // SAFETY: `path` is a C string, and this process has no other purpose than to run the library's code.
    if unsafe { libc::dlopen(path.as_ptr(), libc::RTLD_LAZY | libc::RTLD_GLOBAL) }.is_null() {
        // SAFETY: after a failure of `dlopen`, `dlerror` returns a C string.
        bail!("{}", unsafe { CStr::from_ptr(libc::dlerror()) }.to_string_lossy());
    }
    if arguments.verify {
        // SAFETY: the call has no precondition.
        unsafe { libc::alarm(VERIFICATION_TIMEOUT_SECONDS) };
    }
    let name = if arguments.verify { c"farlink_verify_library" } else { c"farlink_describe_library" };
    // SAFETY: `name` is a C string.
    let address = unsafe { libc::dlsym(libc::RTLD_DEFAULT, name.as_ptr()) };
    ensure!(!address.is_null(), "Farlink's library is not preloaded");
    let mut buffer = vec![0u8; DESCRIPTION_CAPACITY];
    // SAFETY: this is the signature of both functions in farlink-mpi, which writes at most the given capacity.
    let code = unsafe {
        let describe_library: unsafe extern "C" fn(*mut u8, usize) -> i32 = std::mem::transmute(address);
        describe_library(buffer.as_mut_ptr(), buffer.len())
    };
    let description = CStr::from_bytes_until_nul(&buffer).context("the description has no end")?;
    writeln!(io::stdout(), "\n{ANSWER_PREFIX}{}", description.to_string_lossy())?;
    Ok(ExitCode::from(u8::from(code != 0)))
}
