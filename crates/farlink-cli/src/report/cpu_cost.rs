//! The processor time of a benchmark run for each GB.

use farlink_scenario::Report;
use serde::Serialize;

/// The keys in `Measurements::counters` that `farlink bench` adds. Each is a total over the exchanges.
pub mod counters {
    pub const MPI_CALL_CPU: &str = "rank_mpi_call_cpu_nanoseconds";
    pub const LIBRARY_THREAD_CPU: &str = "rank_library_thread_cpu_nanoseconds";
    pub const IDLE_POLL_CPU: &str = "rank_idle_poll_cpu_nanoseconds";
    pub const SLEEP_CPU: &str = "rank_sleep_cpu_nanoseconds";
    pub const FIRST_PAGE_FAULTS: &str = "rank_first_exchange_page_faults";
    pub const LATER_PAGE_FAULTS: &str = "rank_later_exchange_page_faults";
    pub const EMULATOR_CPU: &str = "emulator_cpu_nanoseconds";
}

/// CPU seconds for each GB of the MPI program's payload, by the kind of process.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct CpuCost {
    /// For each GB that a rank sends or receives, without the program's own work: filling, checking and sleeping.
    pub ranks: f64,
    /// The part of `ranks` within the program's MPI calls.
    pub main_threads: f64,
    /// The part of `main_threads` in polls that neither post nor complete an operation.
    pub idle_polls: f64,
    /// What the program's sleeps between its polls cost, in addition to `ranks`.
    pub program_sleeps: f64,
    /// For each GB that a relay forwards.
    pub relays: Option<f64>,
    /// For each GB that one site sends to another.
    pub emulator: f64,
}

impl CpuCost {
    /// Returns `None` unless the benchmark's MPI program ran to its end.
    pub fn from_report(report: &Report) -> Option<Self> {
        let bytes = Some(report.check.verified_bytes as f64).filter(|&bytes| bytes > 0.0)?;
        let get_cost = |name| Some(*report.measurements.counters.get(name)? as f64 / bytes);
        // Each byte passes two ranks.
        let main_threads = get_cost(counters::MPI_CALL_CPU)? / 2.0;
        Some(Self {
            ranks: main_threads + get_cost(counters::LIBRARY_THREAD_CPU)? / 2.0,
            main_threads,
            idle_polls: get_cost(counters::IDLE_POLL_CPU)? / 2.0,
            program_sleeps: get_cost(counters::SLEEP_CPU)? / 2.0,
            relays: report.measurements.relay_cpu_seconds_per_gigabyte,
            emulator: get_cost(counters::EMULATOR_CPU)?,
        })
    }
}

/// The page faults of all ranks within an exchange.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PageFaults {
    pub first_exchange: u64,
    pub mean_of_later_exchanges: Option<u64>,
}

impl PageFaults {
    pub fn from_report(report: &Report) -> Option<Self> {
        let measurements = &report.measurements;
        let later_count = measurements.counters.get(counters::LATER_PAGE_FAULTS);
        Some(Self {
            first_exchange: *measurements.counters.get(counters::FIRST_PAGE_FAULTS)?,
            mean_of_later_exchanges: later_count.map(|count| count / (measurements.exchanges.len() as u64 - 1)),
        })
    }
}
