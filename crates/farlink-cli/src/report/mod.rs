//! Renders the [`Report`] of `run`, `sim`, `bench` and `demo` for the terminal, as JSON and as an HTML page.

mod chart;
mod cpu_cost;
mod html;
mod phases;
mod progress;
mod stage_costs;
mod summary;
mod terminal;
#[cfg(test)]
mod tests;
mod text;

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use farlink_scenario::Report;
use serde::Serialize;

pub use cpu_cost::{CpuCost, counters};
pub use progress::run_with_progress;
pub use summary::{LATE_FRACTION_LIMIT, Latencies, Summary, compute_mean};
pub use terminal::list_faults;
pub use text::{Figure, describe_setup, list_stage_figures};

#[derive(clap::Args)]
#[command(next_help_heading = "Report")]
pub struct OutputArguments {
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
    /// Also write the report, with a timeline, as a self-contained HTML page
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
}

#[derive(Serialize)]
struct JsonReport<'a> {
    summary: &'a Summary,
    #[serde(flatten)]
    report: &'a Report,
}

impl OutputArguments {
    /// Prints the report and writes its page. The exit code is 1 if a promise was violated.
    pub fn print_report(&self, report: &Report) -> anyhow::Result<ExitCode> {
        let summary = Summary::from_report(report);
        if self.json {
            print_text(&serde_json::to_string(&JsonReport { summary: &summary, report })?)?;
        } else {
            print_text(&terminal::render_report(report, &summary))?;
        }
        if let Some(path) = &self.html {
            let page = html::render_page(report, &summary)?;
            std::fs::write(path, page).with_context(|| format!("cannot write {}", path.display()))?;
            eprintln!("Wrote the timeline to {}", path.display());
        }
        Ok(ExitCode::from(u8::from(!summary.has_passed)))
    }
}

/// Prints a line to standard output. A reader that has left, such as `head`, does not change the exit code.
pub fn print_text(text: &str) -> io::Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}
