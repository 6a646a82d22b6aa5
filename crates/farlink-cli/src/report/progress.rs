//! Shows a running scenario on standard error.

use std::time::Duration;

use farlink_scenario::{Report, Scenario};
use farlink_testbed::{Backend, Progress, RunOptions, Sandbox, run_scenario};
use farlink_workload::WorkloadEvent;
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

use super::text::{escape_controls, format_seconds};

const BAR_LENGTH: u64 = 1000;

/// Calls [`run_scenario`] and shows its progress.
pub fn run_with_progress(sandbox: &Sandbox, scenario: &Scenario, options: &RunOptions) -> anyhow::Result<Report> {
    let mut display = ProgressDisplay::new(scenario);
    if options.program.is_some() {
        // The program writes to the same terminal.
        display.bar.set_draw_target(ProgressDrawTarget::hidden());
    }
    run_scenario(sandbox, scenario, options, &mut |progress| display.handle_progress(progress))
}

/// Prints a line for each step. On a terminal, a bar below the lines shows the transfer until the value is dropped.
struct ProgressDisplay {
    bar: ProgressBar,
    rank_count: u32,
    relay_count: usize,
    exchange_count: u32,
}

impl ProgressDisplay {
    fn new(scenario: &Scenario) -> Self {
        let style =
            ProgressStyle::with_template("{msg:20} {bar:40.cyan/dim} {percent:>3}%").expect("the template is valid");
        Self {
            bar: ProgressBar::new(BAR_LENGTH).with_style(style).with_finish(ProgressFinish::AndClear),
            rank_count: scenario.get_world_size(),
            relay_count: scenario.list_relay_sites().len(),
            exchange_count: scenario.workload.exchanges,
        }
    }

    fn handle_progress(&mut self, progress: Progress) {
        match progress {
            Progress::Started(backend) => {
                if let Backend::Proxy { reason } = backend {
                    self.print_line(&format!("The link runs through a TCP proxy, which checks the same promises but hides congestion control and loss. The packet emulator needs more privileges ({reason})."));
                }
                self.print_line(&format!("Starting {} ranks and {} relays", self.rank_count, self.relay_count));
                self.bar.set_message("Joining");
            }
            Progress::Workload(WorkloadEvent::Joined { time }) => {
                self.print_line(&format!("Joined after {}", format_seconds(time)));
            }
            Progress::Workload(WorkloadEvent::ExchangeScheduled { index, .. }) => {
                self.bar.set_message(self.name_exchange(index));
            }
            Progress::Workload(WorkloadEvent::ExchangeFinished { index, record }) => {
                let describe_time = |duration: Duration| {
                    format!("{}, {:.3} × floor", format_seconds(duration), duration.div_duration_f64(record.floor))
                };
                let result = record.duration.map_or("incomplete".into(), describe_time);
                self.print_line(&format!("{}: {result}", self.name_exchange(index)));
                self.bar.set_position(BAR_LENGTH);
                self.bar.set_message("Verifying");
            }
            Progress::Workload(WorkloadEvent::Finished) => self.bar.finish_and_clear(),
            Progress::FaultBegan(label) => self.print_line(&format!("Fault begins: {label}")),
            Progress::FaultEnded(label) => self.print_line(&format!("Fault ends: {label}")),
            Progress::Transferred(fraction) => self.bar.set_position((fraction * BAR_LENGTH as f64) as u64),
        }
    }

    fn name_exchange(&self, index: u32) -> String {
        format!("Exchange {} of {}", index + 1, self.exchange_count)
    }

    fn print_line(&self, line: &str) {
        // `ProgressBar::println` prints nothing when standard error is not a terminal.
        self.bar.suspend(|| eprintln!("{}", escape_controls(line)));
    }
}
