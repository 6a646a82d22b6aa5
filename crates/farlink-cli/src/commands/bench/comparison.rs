//! Runs several modes alternately on the same link settings, and prints them side by side.

use std::process::ExitCode;

use anyhow::Context;
use farlink_scenario::workload::Plan;
use farlink_scenario::{LinkKind, Promise, Report, Scenario, Violation};
use farlink_testbed::{Network, NetworkOptions, RunOptions, Sandbox, StripedTcpOptions, run_striped_tcp};
use serde::Serialize;

use super::arguments::{Arguments, Mode};
use super::mpi::MpiProgram;
use crate::report::{
    CpuCost, Figure, LATE_FRACTION_LIMIT, Latencies, Summary, compute_mean, describe_setup, list_faults,
    list_stage_figures, print_text, run_with_progress,
};

fn format_cpu_cost(cost: &CpuCost) -> String {
    let CpuCost { ranks, main_threads, program_sleeps, relays, emulator, .. } = cost;
    format!(
        "    CPU s/GB: ranks {ranks:.2} ({main_threads:.2} in MPI calls; the program's sleeps add {program_sleeps:.2}), \
         relays {}, emulator {emulator:.2}",
        format_figure(*relays, 2)
    )
}

/// The result of one mode in one round.
#[derive(Serialize)]
pub struct Measurement {
    pub link_kind: LinkKind,
    pub summary: Summary,
    /// Only the mode `mpi` measures it.
    pub cpu_seconds_per_gigabyte: Option<CpuCost>,
    /// Of the whole run, for the modes without relays.
    pub emulator_cpu_seconds_per_gigabyte: Option<f64>,
    /// Each fault that began, and whether it hit traffic.
    pub faults: Vec<String>,
    /// Why the run failed.
    pub error: Option<String>,
}

#[derive(Serialize)]
struct Run {
    name: String,
    round: u32,
    #[serde(flatten)]
    measurement: Measurement,
}

#[derive(Serialize)]
struct Comparison<'a> {
    scenario: &'a Scenario,
    runs: Vec<Run>,
}

impl Measurement {
    pub fn from_report(report: &Report) -> Self {
        let describe_violation =
            |(promise, violation): (Promise, &Violation)| format!("{}: {}", promise.get_title(), violation.message);
        let summary = Summary::from_report(report);
        Self {
            link_kind: report.link_kind,
            cpu_seconds_per_gigabyte: summary.cpu_seconds_per_gigabyte,
            emulator_cpu_seconds_per_gigabyte: None,
            summary,
            faults: list_faults(report),
            error: report.check.find_first_violation().map(describe_violation),
        }
    }

    /// Creates the result of a run without relays that completed on `network`.
    pub fn from_network(network: &Network, scenario: &Scenario, summary: Summary) -> std::io::Result<Self> {
        let (workload, statistics) = (&scenario.workload, network.get_statistics());
        let bytes = (workload.bytes.as_u64() + workload.get_return_bytes()) as f64 * f64::from(workload.exchanges);
        let emulator_cpu = Network::read_cpu_time()?;
        Ok(Self {
            link_kind: network.get_backend().get_link_kind(),
            summary: Summary {
                has_passed: true,
                emulator_late_fraction: Some(statistics.get_late_fraction()),
                ..summary
            },
            cpu_seconds_per_gigabyte: None,
            emulator_cpu_seconds_per_gigabyte: (!emulator_cpu.is_zero())
                .then(|| emulator_cpu.as_nanos() as f64 / bytes),
            faults: Vec::new(),
            error: None,
        })
    }
}

/// Starts the scenario's link without gateways.
pub fn start_direct_network(scenario: &Scenario, options: &RunOptions) -> std::io::Result<Network> {
    let gateway_counts = vec![0; scenario.sites.len()];
    Network::start(&NetworkOptions { gateway_counts, ..options.create_network_options(scenario) })
}

fn measure_tcp(scenario: &Scenario, options: &RunOptions, stream_count: u16) -> anyhow::Result<Measurement> {
    let (network, link) = (start_direct_network(scenario, options)?, &scenario.link);
    let transfer_time = scenario.get_link_floor() - link.round_trip / 2;
    let payload_rate = 8.0 * scenario.workload.bytes.as_u64() as f64 / transfer_time.as_secs_f64();
    let tcp_options = StripedTcpOptions {
        bytes: scenario.workload.bytes.as_u64(),
        return_bytes: Some(scenario.workload.get_return_bytes()),
        stream_count: stream_count.into(),
        exchange_count: scenario.workload.exchanges as usize,
        idle_time: scenario.workload.idle,
        // Pacing at the link's rate keeps the bottleneck queue nearly empty.
        pacing_rate: Some(payload_rate as u64).filter(|&rate| rate > 0),
    };
    let result = run_striped_tcp(&network, &tcp_options)?;
    let times = Summary::from_exchanges(scenario.get_link_floor(), result.exchange_times.into_iter().map(Some));
    let summary = Summary { control: Latencies::from_samples(result.control_latencies), ..times };
    Ok(Measurement::from_network(&network, scenario, summary)?)
}

pub fn compare_modes(
    sandbox: &Sandbox,
    arguments: &Arguments,
    scenario: &Scenario,
    plan: &Plan,
    options: &RunOptions,
) -> anyhow::Result<ExitCode> {
    let program = arguments
        .has_mpi_mode()
        .then(|| MpiProgram::compile_program(sandbox, scenario, plan, options, &arguments.program))
        .transpose()?;
    let get_program = || program.as_ref().expect("a mode uses MPI");
    let mut runs = Vec::new();
    for round in 1..=arguments.rounds {
        let mut add_run = |name: String, measure: &dyn Fn() -> anyhow::Result<Measurement>| {
            eprintln!("Round {round} of {}: {name}", arguments.rounds);
            let measurement = measure().with_context(|| name.clone())?;
            runs.push(Run { name, round, measurement });
            anyhow::Ok(())
        };
        for mode in arguments.get_modes() {
            match mode {
                Mode::Rust => add_run("Farlink, Rust API".into(), &|| {
                    Ok(Measurement::from_report(&run_with_progress(sandbox, scenario, options)?))
                })?,
                Mode::Mpi => add_run("Farlink, MPI".into(), &|| {
                    Ok(Measurement::from_report(&get_program().run_under_farlink()?))
                })?,
                Mode::OpenMpi => {
                    for &link_count in &arguments.tcp_links {
                        let name = format!("Open MPI, btl_tcp_links {link_count}");
                        add_run(name, &|| get_program().measure_open_mpi(link_count))?;
                    }
                }
                Mode::Tcp => {
                    let stream_count = arguments.get_tcp_stream_count();
                    add_run(format!("Bare TCP, {stream_count} streams"), &|| {
                        measure_tcp(scenario, options, stream_count)
                    })?;
                }
            }
        }
    }
    let has_passed = runs.iter().all(|run| run.measurement.summary.has_passed);
    let comparison = Comparison { scenario, runs };
    print_text(&if arguments.output.json { serde_json::to_string(&comparison)? } else { comparison.render_table() })?;
    Ok(ExitCode::from(u8::from(!has_passed)))
}

fn format_figure(value: Option<f64>, precision: usize) -> String {
    value.map_or("–".into(), |value| format!("{value:.precision$}"))
}

impl Comparison<'_> {
    fn compute_mean_seconds(&self, name: &str) -> Option<f64> {
        let runs = self.runs.iter().filter(|run| run.name == name);
        compute_mean(runs.flat_map(|run| run.measurement.summary.exchange_seconds.iter().flatten().copied()))
    }

    fn render_table(&self) -> String {
        let format_row = |name: &str, cells: [String; 9], exchanges: &str| {
            format!("  {name:<27}{}  {exchanges}", cells.map(|cell| format!("{cell:>10}")).concat())
        };
        let first_run = &self.runs[0];
        let mut lines = vec![format!("{} (seed {})", self.scenario.name, self.scenario.seed)];
        lines.extend(
            describe_setup(self.scenario, first_run.measurement.link_kind, true).map(|line| format!("  {line}")),
        );
        lines.push(format!("  Link floor {:.3} s\n", self.scenario.get_link_floor().as_secs_f64()));
        let titles =
            ["Mean (s)", "× floor", "First", "Later", "p50 (ms)", "p99 (ms)", "Relay MiB", "Verified", "Late (%)"];
        lines.push(format_row("", titles.map(String::from), "Exchanges (s)"));
        for Run { name, measurement, .. } in &self.runs {
            let Measurement { summary, cpu_seconds_per_gigabyte, faults, error, .. } = measurement;
            let cells = [
                format_figure(summary.mean_exchange_seconds, 3),
                format_figure(summary.mean_floor_ratio, 3),
                format_figure(summary.first_floor_ratio, 3),
                format_figure(summary.later_floor_ratio, 3),
                format_figure(summary.control.map(|control| control.p50_milliseconds), 1),
                format_figure(summary.control.map(|control| control.p99_milliseconds), 1),
                format_figure(summary.peak_relay_memory_bytes.map(|bytes| bytes as f64 / 1_048_576.0), 0),
                format_figure(summary.verified_message_count.map(|count| count as f64), 0),
                format_figure(summary.emulator_late_fraction.map(|fraction| 100.0 * fraction), 2),
            ];
            let exchanges: Vec<_> = summary.exchange_seconds.iter().map(|&seconds| format_figure(seconds, 3)).collect();
            lines.push(format_row(name, cells, &exchanges.join(" ")));
            lines.extend(cpu_seconds_per_gigabyte.iter().map(format_cpu_cost));
            let emulator_cost = measurement.emulator_cpu_seconds_per_gigabyte;
            lines.extend(emulator_cost.map(|cost| format!("    CPU s/GB: emulator {cost:.2}")));
            let format_line = |Figure { label, value, detail }| format!("    {label}: {value} ({detail})");
            lines.extend(list_stage_figures(summary).into_iter().map(format_line));
            lines.extend(faults.iter().map(|fault| format!("    Fault: {fault}")));
            lines.extend(error.iter().map(|error| format!("    FAILED: {error}")));
        }
        lines.push(format!(
            "\n  p50 and p99 are one-way control latencies. Above {}% late packets, this machine limited the run.",
            100.0 * LATE_FRACTION_LIMIT
        ));
        for run in self.runs.iter().filter(|run| run.round == 1 && run.name != first_run.name) {
            let means = self.compute_mean_seconds(&first_run.name).zip(self.compute_mean_seconds(&run.name));
            lines.extend(means.map(|(first, other)| {
                format!("  {} takes {:.3} × the time of {}", first_run.name, first / other, run.name)
            }));
        }
        lines.join("\n")
    }
}
