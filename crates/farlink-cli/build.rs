//! Builds `libfarlink_mpi.so` for `farlink exec` to embed, because `cargo install` installs only executables.
//!
//! If `FARLINK_MPI_LIBRARY` names a prebuilt library, that file is embedded instead.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

use anyhow::{Context, ensure};
use sha2::{Digest, Sha256};

fn main() -> anyhow::Result<()> {
    println!("cargo::rerun-if-env-changed=FARLINK_MPI_LIBRARY");
    let output_directory = PathBuf::from(env::var("OUT_DIR")?);
    let library_path = match env::var("FARLINK_MPI_LIBRARY") {
        Ok(path) => {
            println!("cargo::rerun-if-changed={path}");
            PathBuf::from(path)
        }
        Err(_) => build_library(&output_directory)?,
    };
    let library = fs::read(&library_path).with_context(|| format!("cannot read {}", library_path.display()))?;
    println!("cargo::rustc-env=MPI_LIBRARY_DIGEST={:.16x}", Sha256::digest(&library));
    Ok(fs::write(output_directory.join("libfarlink_mpi.so"), library)?)
}

fn build_library(output_directory: &Path) -> anyhow::Result<PathBuf> {
    ensure!(
        Path::new("../farlink-mpi/Cargo.toml").exists(),
        "farlink-cli is outside its workspace: install it with `cargo install --git`, or build farlink-mpi and set \
         FARLINK_MPI_LIBRARY to the absolute path of libfarlink_mpi.so"
    );
    // The outer Cargo holds the lock on its own target directory. This one is beside the package's build directories,
    // so that `cargo check`, `clippy` and `build` share it.
    let target_directory = output_directory.ancestors().nth(2).context("OUT_DIR is too short")?.join("mpi-library");
    let target = env::var("TARGET")?;
    let profile_directory = env::var("PROFILE")?;
    let profile = if profile_directory == "release" { "release" } else { "dev" };
    let status = Command::new(env::var("CARGO")?)
        .args(["build", "--locked", "--package", "farlink-mpi", "--profile", profile, "--target", &target])
        .args(["--config", &format!("profile.{profile}.debug=false"), "--target-dir"])
        .arg(&target_directory)
        // Under `cargo clippy` this variable replaces the compiler, which would invalidate the shared directory.
        .env_remove("RUSTC_WORKSPACE_WRAPPER")
        .stdout(io::stderr())
        .status()?;
    ensure!(status.success(), "the build of farlink-mpi failed: {status}");
    println!("cargo::rerun-if-changed=../../Cargo.lock");
    let library_path = target_directory.join(target).join(profile_directory).join("libfarlink_mpi.so");
    // The dependency file is one Makefile rule, in which a backslash escapes a space.
    let rule = fs::read_to_string(library_path.with_extension("d"))?.replace("\\ ", "\0");
    for source in rule.split_whitespace().skip(1).map(|source| source.replace('\0', " ")) {
        // Generated sources are newer than this script's start, so they would rerun it every time.
        if !Path::new(&source).starts_with(&target_directory) {
            println!("cargo::rerun-if-changed={source}");
        }
    }
    Ok(library_path)
}
