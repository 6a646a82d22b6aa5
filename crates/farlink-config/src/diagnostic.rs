//! The lines that ranks and commands print beside the program's own output.

use std::io::{self, Write};

/// Prints `message` on standard error. Unlike `eprintln!`, it uses one write, which keeps the line whole among other
/// ranks' output, and does not panic if that write fails.
pub fn print_diagnostic(message: &str) {
    io::stderr().write_all(format!("farlink: {message}\n").as_bytes()).ok();
}
