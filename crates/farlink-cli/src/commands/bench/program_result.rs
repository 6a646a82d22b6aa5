//! The result file of the benchmark's MPI program.

use std::ops::Range;
use std::time::Duration;

use farlink_scenario::workload::{MessageKind, Plan};
use farlink_scenario::{
    ExchangeCost, ExchangeRecord, LatencySample, Measurements, Promise, RankPhases, Report, Scenario,
};
use serde::Deserialize;

use crate::report::{Latencies, counters};

#[derive(Deserialize)]
pub struct ProgramResult {
    exchanges: Vec<Exchange>,
    pub verified_message_count: u64,
}

/// The arrays have the control messages in plan order. Processor times and page faults are sums over the ranks.
#[derive(Deserialize)]
struct Exchange {
    monotonic_start_ns: u64,
    duration_ns: u64,
    control_latency_ns: Vec<u64>,
    control_send_delay_ns: Vec<u64>,
    mpi_call_cpu_ns: i64,
    library_thread_cpu_ns: i64,
    sleep_cpu_ns: i64,
    idle_poll_cpu_ns: i64,
    page_faults: i64,
    ranks: Vec<RankCost>,
}

/// `benchmark/exchange.c` writes an object with more fields for each rank.
#[derive(Deserialize)]
struct RankCost {
    mpi_call_cpu_ns: i64,
    library_thread_cpu_ns: i64,
    computation_cpu_ns: i64,
    posting_ns: i64,
    preemption_ns: i64,
    waiting_ns: i64,
    last_post_ns: u64,
    completion_ns: u64,
    payload_bytes: u64,
}

impl Exchange {
    /// Leaves `emulator_cpu` and `processor_ticks` at zero.
    fn create_cost(&self, scenario: &Scenario) -> ExchangeCost {
        let sum_times = |ranks: &[RankCost], get_time: fn(&RankCost) -> i64| {
            Duration::from_nanos(ranks.iter().map(get_time).sum::<i64>().max(0) as u64)
        };
        let sum_site_cpu = |ranks: Range<u32>| {
            let ranks = &self.ranks[ranks.start as usize..ranks.end as usize];
            sum_times(ranks, |rank| rank.mpi_call_cpu_ns + rank.library_thread_cpu_ns)
        };
        let compute_mean = |get_time| sum_times(&self.ranks, get_time) / self.ranks.len() as u32;
        let create_phases = |rank: &RankCost| RankPhases {
            last_post: Duration::from_nanos(rank.last_post_ns),
            completion: Duration::from_nanos(rank.completion_ns),
            payload_bytes: rank.payload_bytes,
        };
        ExchangeCost {
            site_rank_cpu: scenario.list_site_ranks().into_iter().map(sum_site_cpu).collect(),
            emulator_cpu: Duration::ZERO,
            library_thread_cpu: compute_mean(|rank| rank.library_thread_cpu_ns),
            computation: compute_mean(|rank| rank.computation_cpu_ns),
            posting: compute_mean(|rank| rank.posting_ns),
            preemption: compute_mean(|rank| rank.preemption_ns),
            waiting: compute_mean(|rank| rank.waiting_ns),
            rank_phases: self.ranks.iter().map(create_phases).collect(),
            processor_ticks: Default::default(),
        }
    }
}

impl ProgramResult {
    pub fn add_measurements(&self, measurements: &mut Measurements, plan: &Plan, floor: Duration) {
        let launch = measurements.monotonic_launch.unwrap_or_default();
        let control_messages = plan.get_messages().iter().filter(|message| message.kind == MessageKind::Control);
        for (index, exchange) in self.exchanges.iter().enumerate() {
            let start = Duration::from_nanos(exchange.monotonic_start_ns).saturating_sub(launch);
            let duration = Some(Duration::from_nanos(exchange.duration_ns));
            measurements.exchanges.push(ExchangeRecord { start, duration, floor });
            let latencies = control_messages.clone().zip(&exchange.control_latency_ns);
            measurements.control_latencies.extend(latencies.map(|(message, &nanoseconds)| LatencySample {
                time: start + message.send_offset,
                latency: Duration::from_nanos(nanoseconds),
                shares_bulk_pair: message.shares_bulk_pair,
            }));
            for (name, value) in [
                (counters::MPI_CALL_CPU, exchange.mpi_call_cpu_ns),
                (counters::LIBRARY_THREAD_CPU, exchange.library_thread_cpu_ns),
                (counters::IDLE_POLL_CPU, exchange.idle_poll_cpu_ns),
                (counters::SLEEP_CPU, exchange.sleep_cpu_ns),
                (
                    if index == 0 { counters::FIRST_PAGE_FAULTS } else { counters::LATER_PAGE_FAULTS },
                    exchange.page_faults,
                ),
            ] {
                // A time is the difference of clocks that are read one after the other, so a tiny one can be negative.
                *measurements.counters.entry(name.into()).or_default() += value.max(0) as u64;
            }
        }
        let send_delays = self.exchanges.iter().flat_map(|exchange| &exchange.control_send_delay_ns);
        measurements.send_lateness_p99 = Latencies::from_samples(send_delays.copied().map(Duration::from_nanos))
            .map(|delays| Duration::from_secs_f64(delays.p99_milliseconds / 1e3));
    }

    /// Completes the report of the testbed, which has seen only the program's exit status.
    pub fn complete_report(&self, report: &mut Report, plan: &Plan) {
        self.add_measurements(&mut report.measurements, plan, report.scenario.get_link_floor());
        report.measurements.exchange_costs =
            self.exchanges.iter().map(|exchange| exchange.create_cost(&report.scenario)).collect();
        let exchange_count = self.exchanges.len() as u64;
        let message_count = plan.get_messages().len() as u64 * exchange_count;
        report.check.verified_message_count = self.verified_message_count;
        if self.verified_message_count == message_count {
            report.check.verified_bytes =
                exchange_count * plan.get_messages().iter().map(|message| message.length).sum::<u64>();
        }
        // Messages of one channel differ, so one that arrives out of order does not verify.
        let is_checked = |promise| matches!(promise, Promise::Delivery | Promise::Order);
        for promise_result in
            report.check.promise_results.iter_mut().filter(|promise_result| is_checked(promise_result.promise))
        {
            promise_result.checked_count = message_count;
            promise_result.violation_count = message_count - self.verified_message_count;
        }
    }
}
