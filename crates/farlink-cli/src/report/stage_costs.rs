//! What each stage of the data path costs in a benchmark run, in the first exchange and in the later ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use farlink_scenario::{ExchangeCost, ExchangeRecord, RelayTimeline, Report};
use serde::Serialize;

use super::compute_mean;
use super::phases::Phases;

/// The costs of the first exchange, and the means of the later ones.
#[derive(Clone, Debug, Serialize)]
pub struct CostsByExchange {
    pub first: StageCosts,
    pub later: Option<StageCosts>,
}

/// The rates that exchanges reached, and their CPU seconds for each GB of payload.
#[derive(Clone, Debug, Serialize)]
pub struct StageCosts {
    /// The payload of the first site, and the messages of all kinds and sites, over the exchange time.
    pub gigabits_per_second: f64,
    pub messages_per_second: f64,
    /// `null` unless the second site sends at most half as much as the first; see [`solve_rank_costs`].
    pub sender: Option<f64>,
    pub receiver: Option<f64>,
    /// For each GB that a site's ranks send or receive.
    pub site_ranks: [f64; 2],
    /// For each GB that the relay of that name forwards. A relay that forwarded nothing is absent.
    pub relays: BTreeMap<String, f64>,
    pub emulator: f64,
    /// Present if the ranks compute between posting and waiting.
    pub computation: Option<ComputationCost>,
    /// Of the slowest of the exchanges.
    pub phases: Option<Phases>,
}

/// The time that an exchange takes from computing ranks. The seconds are those of the mean rank.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct ComputationCost {
    /// By how much the slowest rank's step exceeds its computation, as a fraction of the computation.
    pub lost_fraction: f64,
    pub posting_seconds: f64,
    pub preempted_seconds: f64,
    pub waiting_seconds: f64,
    /// What a rank would lose in addition if the library's threads had no idle core.
    pub library_thread_seconds: f64,
}

impl CostsByExchange {
    /// Returns `None` unless the benchmark's MPI program ran to its end.
    pub fn from_report(report: &Report) -> Option<Self> {
        let count = report.measurements.exchange_costs.len();
        let first = StageCosts::from_exchanges(report, 0..count.min(1))?;
        Some(Self { first, later: StageCosts::from_exchanges(report, 1..count) })
    }
}

impl StageCosts {
    fn from_exchanges(report: &Report, indexes: Range<usize>) -> Option<Self> {
        let (measurements, workload) = (&report.measurements, &report.scenario.workload);
        let (costs, exchanges) = (measurements.exchange_costs.get(indexes.clone())?, &measurements.exchanges[indexes]);
        let gigabytes = [workload.bytes.as_u64(), workload.get_return_bytes()].map(|bytes| bytes as f64 / 1e9);
        let total_gigabytes = Some(gigabytes[0] + gigabytes[1]).filter(|&total| total > 0.0 && !costs.is_empty())?;
        let compute_mean_seconds = |get_time: &dyn Fn(&ExchangeCost) -> Duration| {
            costs.iter().map(get_time).sum::<Duration>().as_secs_f64() / costs.len() as f64
        };
        let site_seconds = [0, 1].map(|site| compute_mean_seconds(&|cost| cost.site_rank_cpu[site]));
        let [sender, receiver] = solve_rank_costs(site_seconds, gigabytes).map_or([None; 2], |costs| costs.map(Some));
        let computation_seconds = compute_mean_seconds(&|cost| cost.computation);
        let step_time: Duration = exchanges.iter().filter_map(|exchange| exchange.duration).sum();
        let mean_seconds = step_time.as_secs_f64() / costs.len() as f64;
        let message_count = report.check.verified_message_count as f64 / f64::from(workload.exchanges);
        let computation = (computation_seconds > 0.0).then(|| ComputationCost {
            lost_fraction: mean_seconds / computation_seconds - 1.0,
            posting_seconds: compute_mean_seconds(&|cost| cost.posting),
            preempted_seconds: compute_mean_seconds(&|cost| cost.preemption),
            waiting_seconds: compute_mean_seconds(&|cost| cost.waiting),
            library_thread_seconds: compute_mean_seconds(&|cost| cost.library_thread_cpu),
        });
        let describe_relay = |relay: &RelayTimeline| Some((relay.name.clone(), compute_relay_cost(relay, exchanges)?));
        Some(Self {
            gigabits_per_second: 8.0 * gigabytes[0] / mean_seconds,
            messages_per_second: message_count / mean_seconds,
            sender,
            receiver,
            site_ranks: site_seconds.map(|seconds| seconds / total_gigabytes),
            relays: measurements.relays.iter().filter_map(describe_relay).collect(),
            emulator: compute_mean_seconds(&|cost| cost.emulator_cpu) / total_gigabytes,
            computation,
            phases: Phases::from_slowest_exchange(costs),
        })
    }

    /// Returns the cost of all stages together. Each byte passes a rank and a relay at each site.
    pub fn compute_total(&self) -> f64 {
        let relay_cost = compute_mean(self.relays.values().copied()).unwrap_or_default();
        self.site_ranks[0] + self.site_ranks[1] + 2.0 * relay_cost + self.emulator
    }

    /// Lists the cost of each stage, without the unit.
    pub fn describe_stages(&self) -> String {
        let ranks = match self.sender.zip(self.receiver) {
            Some((sender, receiver)) => format!("sender {sender:.2}, receiver {receiver:.2}"),
            None => format!("each site's ranks {:.2} {:.2}", self.site_ranks[0], self.site_ranks[1]),
        };
        let relays: String = self.relays.values().map(|cost| format!(" {cost:.2}")).collect();
        format!("{ranks}, each relay{relays}, emulator {:.2}", self.emulator)
    }
}

impl ComputationCost {
    pub fn describe_parts(&self) -> String {
        let Self { posting_seconds, preempted_seconds, waiting_seconds, library_thread_seconds, .. } = self;
        format!(
            "the mean rank posts for {posting_seconds:.3} s, is preempted for {preempted_seconds:.3} s and waits for \
             {waiting_seconds:.3} s; its other threads use {library_thread_seconds:.3} s"
        )
    }
}

/// Returns the costs of sending and of receiving a GB. Every rank does both, but each site's `site_seconds` are a
/// different mix of the two. If the directions have similar `gigabytes`, noise would dominate the solution.
fn solve_rank_costs(site_seconds: [f64; 2], gigabytes: [f64; 2]) -> Option<[f64; 2]> {
    let [outbound, inbound] = gigabytes;
    let solve = |site: usize| {
        (site_seconds[site] * outbound - site_seconds[1 - site] * inbound) / (outbound.powi(2) - inbound.powi(2))
    };
    (2.0 * inbound <= outbound).then(|| [0, 1].map(solve))
}

/// Returns nanoseconds for each forwarded byte, over the sample intervals that overlap one of `exchanges`.
fn compute_relay_cost(relay: &RelayTimeline, exchanges: &[ExchangeRecord]) -> Option<f64> {
    let (mut nanoseconds, mut bytes) = (0, 0);
    for [earlier, later] in relay.samples.array_windows() {
        if exchanges.iter().any(|exchange| exchange.overlaps_interval(earlier.time..later.time)) {
            nanoseconds += later.cpu_nanoseconds - earlier.cpu_nanoseconds;
            bytes += later.forwarded_bytes + later.inbound_bytes - earlier.forwarded_bytes - earlier.inbound_bytes;
        }
    }
    (bytes > 0).then(|| nanoseconds as f64 / bytes as f64)
}

#[cfg(test)]
mod tests {
    use farlink_scenario::RelaySample;

    use super::*;

    #[test]
    fn sender_and_receiver_follow_from_unequal_directions_only() {
        let site_seconds = [30.0 * 0.5 + 13.0 * 0.25, 13.0 * 0.5 + 30.0 * 0.25];
        assert_eq!(solve_rank_costs(site_seconds, [30.0, 13.0]), Some([0.5, 0.25]));
        assert_eq!(solve_rank_costs([4.0, 2.0], [8.0, 0.0]), Some([0.5, 0.25]));
        assert_eq!(solve_rank_costs([4.0, 2.0], [8.0, 8.0]), None);
    }

    #[test]
    fn relay_cost_omits_the_time_between_exchanges() {
        let create_sample = |(seconds, bytes, cpu_nanoseconds)| RelaySample {
            time: Duration::from_secs(seconds),
            forwarded_bytes: bytes,
            inbound_bytes: bytes,
            cpu_nanoseconds,
            ..RelaySample::default()
        };
        let samples = [(0, 0, 0), (1, 10, 900), (2, 110, 1000), (3, 110, 5000)].map(create_sample).into();
        let second = Duration::from_secs(1);
        let exchange = ExchangeRecord { start: second, duration: Some(second), floor: second };
        assert_eq!(compute_relay_cost(&RelayTimeline { name: String::new(), samples }, &[exchange]), Some(0.5));
    }
}
