//! Runs the shell commands that list and discard checkpoints.

use std::fs::File;
use std::io::{Read, Seek};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use farlink_campaign::{FINAL_KILL_DELAY, Listing};
use farlink_config::format_duration;

use super::process_group::ProcessGroup;

/// A command may wait for a file system's failover, but not for the rest of the allocation.
const COMMAND_TIMEOUT: Duration = Duration::from_mins(10);
const MAX_OUTPUT_LENGTH: u64 = 16 << 20;
/// A message quotes this many characters of a command's output.
const MAX_QUOTE_LENGTH: usize = 500;

/// A running command of `--list-checkpoints` or `--discard-checkpoints`.
pub struct CheckpointCommand {
    group: ProcessGroup,
    start_time: Instant,
    stdout: File,
    stderr: File,
}

impl CheckpointCommand {
    pub fn spawn_command(mut command: Command) -> anyhow::Result<Self> {
        let create_file = || tempfile::tempfile().context("cannot create a file in TMPDIR for its output");
        let (stdout, stderr) = (create_file()?, create_file()?);
        let group = ProcessGroup::spawn_command(command.stdout(stdout.try_clone()?).stderr(stderr.try_clone()?))?;
        Ok(Self { group, start_time: Instant::now(), stdout, stderr })
    }

    /// Returns the standard output once the command has succeeded. After an error, dropping `self` ends the command.
    pub fn poll_output(&mut self) -> anyhow::Result<Option<String>> {
        let status = self.group.poll_exit(FINAL_KILL_DELAY)?;
        let output_length = self.stdout.metadata()?.len() + self.stderr.metadata()?.len();
        ensure!(output_length <= MAX_OUTPUT_LENGTH, "it has printed more than {MAX_OUTPUT_LENGTH} bytes");
        let Some(status) = status else {
            ensure!(self.start_time.elapsed() < COMMAND_TIMEOUT, "it has run for {}", format_duration(COMMAND_TIMEOUT));
            return Ok(None);
        };
        let stderr = read_file(&mut self.stderr)?;
        ensure!(status.success(), "it ended with {status}, and its standard error was {}", quote_text(&stderr));
        if !stderr.is_empty() {
            tracing::warn!("a checkpoint command has written {} to its standard error", quote_text(&stderr));
        }
        read_file(&mut self.stdout).map(Some)
    }
}

fn read_file(file: &mut File) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    file.rewind()?;
    file.take(MAX_OUTPUT_LENGTH).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

fn quote_text(text: &str) -> String {
    format!("{:?}", String::from_iter(text.trim_end().chars().take(MAX_QUOTE_LENGTH)))
}

/// Parses one decimal number a line. It ignores blank lines, and spaces around a number.
pub fn parse_listing(output: &str) -> Listing {
    let parse_line = |(index, line): (usize, &str)| {
        let number = Some(line).filter(|line| line.bytes().all(|byte| byte.is_ascii_digit()));
        number.and_then(|number| number.parse().ok()).ok_or_else(|| {
            let (line_number, text) = (index + 1, quote_text(line));
            format!("--list-checkpoints must print one number a line, but line {line_number} of its output is {text}")
        })
    };
    output.lines().map(str::trim).enumerate().filter(|(_, line)| !line.is_empty()).map(parse_line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listing_has_one_decimal_number_a_line() {
        assert_eq!(parse_listing("0000000040\r\n\n 0\n20\n20"), Ok([0, 20, 40].into()));
        assert_eq!(parse_listing(""), Ok([].into()));
        for line in ["-1", "+1", "1.5", "20 40", "restart-20", "18446744073709551616", "\u{1b}[0m"] {
            let message = parse_listing(&format!("0\n{line}\n")).unwrap_err();
            assert!(message.ends_with(&format!("line 2 of its output is {line:?}")), "{message}");
        }
    }
}
