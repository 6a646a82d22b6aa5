//! Turns the cases of a shell script into tests.

use std::env;
use std::path::Path;
use std::process::Command;

/// Runs `script`, a path below `tests/system`, with the argument `name` and this build's `farlink` in `PATH`.
pub fn run_case(script: &str, name: &str) {
    let executable_directory = Path::new(env!("CARGO_BIN_EXE_farlink")).parent().unwrap();
    let status = Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/system").join(script))
        .arg(name)
        .env("PATH", format!("{}:{}", executable_directory.display(), env::var("PATH").unwrap()))
        .env_remove("FARLINK_LOG")
        .status()
        .unwrap();
    assert!(status.success(), "case {name}: {status}");
}

/// Defines a test for each name, which runs that case of the `cases.sh` in the directory of the test target.
macro_rules! test_cases {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            shell_cases::run_case(concat!(env!("CARGO_CRATE_NAME"), "/cases.sh"), stringify!($name));
        }
    )*};
}
