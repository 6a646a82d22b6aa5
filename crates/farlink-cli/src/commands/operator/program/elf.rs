//! The MPI symbols of an executable or a shared library, and the libraries that it loads.

use std::ffi::{CStr, OsStr};
use std::fs::canonicalize;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, bail, ensure};
use object::{Architecture, Object, ObjectSection, ObjectSymbol, ReadCache, ReadRef};

pub struct Binary {
    pub architecture: Architecture,
    /// Whether it refers to any symbol of another file.
    pub has_dependencies: bool,
    /// Whether another program loads it, so that it needs no execute permission.
    pub is_library: bool,
    /// The path of its dynamic linker.
    pub interpreter: Option<PathBuf>,
    /// Whether it imports `dlsym` or `dlvsym`.
    pub looks_up_symbols: bool,
    /// The undefined symbols whose names contain `mpi`, in either case.
    pub imports: Vec<String>,
    /// The defined symbols of that kind.
    definitions: Vec<String>,
}

impl Binary {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let read_symbols = || Self::parse(&ReadCache::new(std::fs::File::open(path)?));
        read_symbols().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn parse<'a>(contents: impl ReadRef<'a>) -> anyhow::Result<Self> {
        let file = object::File::parse(contents)?;
        let has_dependencies = file.dynamic_symbols().any(|symbol| symbol.is_undefined() && !symbol.is_weak());
        let (mut imports, mut definitions) = (Vec::new(), Vec::new());
        for symbol in file.dynamic_symbols() {
            let names = if symbol.is_undefined() { &mut imports } else { &mut definitions };
            let name = symbol.name().ok().filter(|name| name.contains("MPI") || name.contains("mpi"));
            names.extend(name.map(str::to_owned));
        }
        let interpreter = file.section_by_name(".interp").map(|section| section.data()).transpose()?;
        let is_library = has_dependencies && interpreter.is_none();
        let interpreter = interpreter.and_then(|bytes| CStr::from_bytes_until_nul(bytes).ok());
        let looks_up_symbols = file
            .dynamic_symbols()
            .any(|symbol| symbol.is_undefined() && matches!(symbol.name(), Ok("dlsym" | "dlvsym")));
        Ok(Self {
            architecture: file.architecture(),
            has_dependencies,
            is_library,
            interpreter: interpreter.map(|path| OsStr::from_bytes(path.to_bytes()).into()),
            looks_up_symbols,
            imports,
            definitions,
        })
    }

    /// Returns whether it has the C functions of MPI.
    pub fn defines_mpi(&self) -> bool {
        self.definitions.iter().any(|name| name == "PMPI_Init")
    }

    /// Returns whether it has the C functions of MPI, or its Fortran or C++ bindings.
    pub fn is_part_of_mpi(&self) -> bool {
        self.definitions
            .iter()
            .any(|name| ["PMPI_", "pmpi", "_ZN3MPI10COMM_WORLD"].iter().any(|prefix| name.starts_with(prefix)))
    }
}

/// Returns the shared libraries that `path` loads in the current environment, in the order of symbol lookup.
pub fn list_libraries(path: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let output =
        Command::new("ldd").arg(path).env("LC_ALL", "C").stdin(Stdio::null()).output().context("cannot run ldd")?;
    ensure!(output.status.success(), "ldd failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    let text = String::from_utf8_lossy(&output.stdout);
    let missing: Vec<_> = text.lines().filter_map(|line| line.trim().strip_suffix(" => not found")).collect();
    ensure!(missing.is_empty(), "the loader does not find {}; load the modules that its job loads", missing.join(", "));
    // `ldd` succeeds although the loader would refuse the program. A missing "weak version" is harmless.
    let errors = String::from_utf8_lossy(&output.stderr);
    let is_version_error = |line: &&str| line.contains(": version `") && line.contains("' not found");
    // `ldd` shows that it has replaced the program's own interpreter, which may find other libraries, as `PATH => PATH`.
    let replacement = text.lines().find_map(|line| {
        line.strip_prefix('\t')?.rsplit_once(" (0x")?.0.split_once(" => ").filter(|(path, _)| path.starts_with('/'))
    });
    let has_own_interpreter = replacement
        .is_some_and(|(own_path, system_path)| canonicalize(own_path).ok() != canonicalize(system_path).ok());
    if let Some(line) = text.lines().chain(errors.lines()).find(is_version_error).filter(|_| !has_own_interpreter) {
        bail!("the loader refuses it ({}); load the modules that its job loads", line.trim());
    }
    // A line is `NAME => PATH (ADDRESS)`, or `PATH (ADDRESS)` for a library that was linked by its path.
    let parse_line = |line: &str| {
        let (description, _) = line.trim().rsplit_once(" (0x")?;
        let path = description.split_once(" => ").map_or(description, |(_, path)| path);
        path.contains('/').then(|| PathBuf::from(path))
    };
    Ok(text.lines().filter_map(parse_line).collect())
}
