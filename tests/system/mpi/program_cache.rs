//! Compiles each test program once for all test processes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;

use crate::fixture::run_tool;

/// Returns the path of the output of `compiler` for `source_path`. The caller must not modify that file.
///
/// The compiler runs in an empty directory, so `flags` cannot name a file by a relative path.
pub fn compile_program(compiler: &str, source_path: &Path, flags: &[&str]) -> PathBuf {
    let cache_directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("mpi-programs");
    fs::create_dir_all(&cache_directory).unwrap();
    let path = cache_directory.join(format!("{:016x}", compute_key(compiler, source_path, flags)));
    let lock_file = File::create(path.with_extension("lock")).unwrap();
    lock_file.lock().unwrap();
    if !path.exists() {
        let directory = TempDir::new_in(&cache_directory).unwrap();
        run_tool(Command::new(compiler).current_dir(&directory).args(["-o", "program"]).arg(source_path).args(flags));
        fs::rename(directory.path().join("program"), &path).unwrap();
    }
    path
}

/// The key covers every file beside `source_path`, which the source may include, and the compiler's installation time.
fn compute_key(compiler: &str, source_path: &Path, flags: &[&str]) -> u64 {
    let compiler_path = which::which(compiler).unwrap_or_else(|error| panic!("is {compiler} installed? {error}"));
    let paths = fs::read_dir(source_path.parent().unwrap()).unwrap().map(|entry| entry.unwrap().path());
    let contents: BTreeMap<_, _> =
        paths.filter(|path| path.is_file()).map(|path| (path.clone(), fs::read(path).unwrap())).collect();
    let mut hasher = DefaultHasher::new();
    (compiler_path.metadata().unwrap().modified().unwrap(), compiler_path, source_path, flags, contents)
        .hash(&mut hasher);
    hasher.finish()
}
