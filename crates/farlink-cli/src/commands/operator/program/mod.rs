//! Tests whether an executable will work under `farlink exec`, without running it.

mod elf;
#[allow(unsafe_code)]
pub mod identification;
mod refusals;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use rustix::fs::{Access, Mode};

use self::elf::Binary;
use super::check::{Outcome, Report};

const PROBE_SOURCE: &str = "#include <mpi.h>\nint main(void) { MPI_Init(0, 0); return MPI_Finalize(); }\n";
/// Strings in the initialization code of MPICH, and of Open MPI.
const IMPLEMENTATION_TEXTS: [&str; 2] = ["MPIR_PARAM_BCAST_SHORT_MSG_SIZE", "ompi_mpi_init: "];

/// `program` is found as a shell finds it.
pub(super) fn check_program(program: &Path, report: &mut Report) {
    // A shared library need not be executable.
    let path = which::which(program).unwrap_or_else(|_| program.to_owned());
    let result = path.canonicalize().map_err(Into::into).and_then(|path| inspect_program(&path, true));
    for (outcome, message) in result.unwrap_or_else(|error| vec![(Outcome::Failure, format!("{error:#}"))]) {
        report.add_check(outcome, format!("program {}: {message}", program.display()));
    }
}

/// Tests the MPI library with which the `mpicc` in `PATH` links a program.
pub(super) fn check_default_library(report: &mut Report) {
    let advice = "to test the MPI library of your executable, pass --program";
    let (outcome, message) = match compile_probe() {
        Err(error) => (Outcome::Warning, format!("no MPI library was tested, because {error:#}; {advice}")),
        Ok((_directory, path)) => match inspect_program(&path, false).map(|mut findings| findings.remove(0)) {
            Ok((outcome, message)) => (outcome, format!("a program from the mpicc in PATH: {message}")),
            Err(error) => (Outcome::Failure, format!("a program from the mpicc in PATH: {error:#}; {advice}")),
        },
    };
    report.add_check(outcome, message);
}

fn compile_probe() -> anyhow::Result<(tempfile::TempDir, PathBuf)> {
    let parent = std::env::temp_dir().canonicalize().context("TMPDIR is not writable")?;
    farlink_config::check_ancestors(&parent)?;
    let directory = tempfile::tempdir_in(parent).context("TMPDIR is not writable")?;
    let [source, path] = ["probe.c", "probe"].map(|name| directory.path().join(name));
    fs::write(&source, PROBE_SOURCE)?;
    let output = Command::new("mpicc").arg(source).arg("-o").arg(&path).stdin(Stdio::null()).output();
    let status = output.context("mpicc cannot be started")?.status;
    ensure!(status.success(), "mpicc failed ({status})");
    Ok((directory, path))
}

fn describe_verification(refused_calls: anyhow::Result<String>) -> (Outcome, String) {
    let subject = "the private structures of its Open MPI";
    match refused_calls {
        Ok(calls) if calls.is_empty() => (Outcome::Ok, format!("{subject} are verified")),
        Ok(calls) => (Outcome::Warning, format!("{subject} are unknown, so Farlink refuses: {calls}")),
        Err(error) => (
            Outcome::Warning,
            format!("{subject} were not verified, because it does not initialize on this host: {error:#}"),
        ),
    }
}

/// Returns the findings, first that on the MPI library. An error is a reason why the program cannot work.
/// If `may_initialize`, an Open MPI is initialized in a child process.
fn inspect_program(path: &Path, may_initialize: bool) -> anyhow::Result<Vec<(Outcome, String)>> {
    let contents = fs::read(path).context("it is not readable")?;
    let check_permission = || rustix::fs::access(path, Access::EXEC_OK).context("it is not executable");
    if contents.starts_with(b"#!") {
        check_permission()?;
        return Ok(vec![(
            Outcome::Warning,
            "it is a script, and was not tested; pass the executable that it starts".into(),
        )]);
    }
    let program = Binary::parse(&*contents).context("it is not an ELF executable")?;
    if !program.is_library {
        check_permission()?;
    }
    let own_architecture = Binary::read_file(&std::env::current_exe()?)?.architecture;
    ensure!(
        program.architecture == own_architecture,
        "it is built for {:?}, not {own_architecture:?}",
        program.architecture
    );
    let metadata = path.metadata()?;
    let mode = Mode::from_raw_mode(metadata.mode());
    let changes_user = mode.contains(Mode::SUID) && metadata.uid() != rustix::process::getuid().as_raw();
    let changes_group = mode.contains(Mode::SGID) && metadata.gid() != rustix::process::getgid().as_raw();
    ensure!(!changes_user && !changes_group, "it is set-user-ID or set-group-ID, so it ignores LD_PRELOAD");
    if let Some(interpreter) = &program.interpreter {
        ensure!(interpreter.exists(), "its ELF interpreter {interpreter:?} does not exist; link it on this cluster");
    }

    let read_library = |path: PathBuf| Binary::read_file(&path).map(|library| (path, library));
    let paths = if program.has_dependencies { elf::list_libraries(path)? } else { Vec::new() };
    let libraries = paths.into_iter().map(read_library).collect::<Result<Vec<_>, _>>()?;
    let static_refusal = "it links MPI statically; link it with the shared MPI library";
    let directories = libraries.iter().filter_map(|(path, _)| path.parent());
    let inspect_library = |verb: &str, mpi_path: &Path| {
        let description = identification::identify_library(mpi_path, directories.clone())?;
        let verification = (may_initialize && description.contains("Open MPI"))
            .then(|| describe_verification(identification::verify_library(mpi_path, directories.clone())));
        anyhow::Ok(Vec::from_iter([(Outcome::Ok, format!("it {verb} {description}"))].into_iter().chain(verification)))
    };
    if program.defines_mpi() {
        // Only the name distinguishes an MPI library from a module that contains one.
        let has_mpi_name = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"libmpi"));
        ensure!(program.is_library && has_mpi_name, static_refusal);
        return inspect_library("is", path);
    }
    let Some((mpi_path, _)) = libraries.iter().find(|(_, library)| library.defines_mpi()) else {
        let contains_text = |text: &str| memchr::memmem::find(&contents, text.as_bytes()).is_some();
        ensure!(!IMPLEMENTATION_TEXTS.into_iter().any(contains_text), static_refusal);
        // The name is an argument of `dlsym`, or is in the error messages of an MPI library, which `strip` leaves.
        let message = if contains_text("MPI_Init\0") {
            let looks_up_symbols =
                program.looks_up_symbols || libraries.iter().any(|(_, library)| library.looks_up_symbols);
            ensure!(looks_up_symbols, static_refusal);
            "it links no shared MPI library, and was not tested. If it loads one and finds the functions with dlsym, \
             pass that library. A statically linked MPI does not work"
        } else {
            "it links no MPI library, and was not tested; that is right for the Rust API. If it loads a module that \
             uses MPI, as Python does, pass that module"
        };
        return Ok(vec![(Outcome::Warning, message.to_owned())]);
    };
    let mut findings = inspect_library("uses", mpi_path)?;
    let library_finding_count = findings.len();

    // The bindings import every function, whichever the program calls.
    let clients = libraries.iter().filter(|(_, library)| !library.is_part_of_mpi());
    let clients = clients.map(|(path, library)| (format!("its library {}", path.display()), library));
    for (subject, binary) in [("it".to_owned(), &program)].into_iter().chain(clients) {
        let refused: BTreeSet<_> =
            binary.imports.iter().filter_map(|name| refusals::find_refused_function(name)).collect();
        if !refused.is_empty() {
            let names = Vec::from_iter(refused).join(", ");
            let message =
                format!("{subject} imports functions that are refused across sites, and work only within one: {names}");
            findings.push((Outcome::Warning, message));
        }
    }
    if findings.len() == library_finding_count {
        findings.push((Outcome::Ok, "it imports no function that is refused across sites".to_owned()));
    }
    Ok(findings)
}
