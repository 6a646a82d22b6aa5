//! Collects the history and the measurements of a simulation.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farlink_proto::{Cause, RankEngine, RelayStatistics};
use farlink_scenario::{
    Event, EventKind, ExchangeRecord, History, LatencySample, Measurements, Operation, Outcome, ProcessMemory,
    RelaySample, RelayTimeline, ResendSample, Scenario,
};
use serde::Serialize;

use crate::process::Process;
use crate::program::Metric;

pub struct Recorder {
    pub history: History,
    pub measurements: Measurements,
    /// The time of the last operation, fault, first transmission or arrival of payload, or write to a receive buffer.
    pub last_activity: Duration,
    /// The bytes that receive buffers have taken since the last sample.
    pub written_bytes: Arc<AtomicU64>,
    /// The bulk bytes that have been received in each exchange.
    pub exchange_bytes: Vec<u64>,
    /// Whether rounds start at the same time on all ranks. Otherwise each rank starts when it has joined.
    has_exchanges: bool,
    bulk_bytes: u64,
    operation_count: u64,
    /// The run that a rank has last joined.
    run_id: Option<u64>,
    /// The bytes that each rank's process has sent and resent.
    rank_bytes: Vec<(u64, u64)>,
    /// The payload that has reached each rank, less its duplicates, and their total at the last sample.
    arrived_bytes: Vec<u64>,
    sampled_arrived_bytes: u64,
    /// The bytes that earlier processes of each relay forwarded.
    earlier_forwarded_bytes: Vec<u64>,
}

impl Recorder {
    pub fn new(scenario: &Scenario, bulk_bytes: u64, has_label: bool) -> Self {
        let (rank_count, relay_names) = (scenario.get_world_size() as usize, scenario.list_relay_names());
        Self {
            history: History {
                ranks: vec![Vec::new(); rank_count],
                relay_memory: vec![0; relay_names.len()],
                rank_memory: vec![ProcessMemory::default(); rank_count],
                has_exact_completion_order: true,
                has_label,
                ..History::default()
            },
            earlier_forwarded_bytes: vec![0; relay_names.len()],
            measurements: Measurements {
                relays: relay_names
                    .into_iter()
                    .map(|name| RelayTimeline { name, ..RelayTimeline::default() })
                    .collect(),
                ..Measurements::default()
            },
            last_activity: Duration::ZERO,
            written_bytes: Arc::default(),
            exchange_bytes: Vec::new(),
            has_exchanges: scenario.operations.is_none(),
            bulk_bytes,
            operation_count: 0,
            run_id: None,
            arrived_bytes: vec![0; rank_count],
            sampled_arrived_bytes: 0,
            rank_bytes: vec![(0, 0); rank_count],
        }
    }

    /// Returns the id of the new operation.
    pub fn record_post(&mut self, now: Duration, rank: u32, operation: Operation) -> u64 {
        self.operation_count += 1;
        self.record_event(now, rank, self.operation_count, EventKind::Post(operation));
        self.operation_count
    }

    pub fn record_completion(&mut self, now: Duration, rank: u32, operation_id: u64, outcome: Outcome) {
        self.record_event(now, rank, operation_id, EventKind::Complete(outcome));
    }

    fn record_event(&mut self, time: Duration, rank: u32, operation_id: u64, kind: EventKind) {
        tracing::debug!("{time:.4?} Rank({rank}) operation {operation_id}: {kind:?}");
        self.last_activity = time;
        self.history.ranks[rank as usize].push(Event { time, operation_id, kind });
    }

    /// Records that `rank` has joined a run, and forgets what its killed processes did. A history describes one run, so
    /// a second run does the same for every rank, including those that die before they learn of it.
    pub fn record_join(&mut self, rank: u32, run_id: u64) {
        let is_new_run = self.run_id.replace(run_id).is_some_and(|previous| previous != run_id);
        let indexes = if is_new_run { 0..self.history.ranks.len() } else { rank as usize..rank as usize + 1 };
        for events in &mut self.history.ranks[indexes] {
            let join_index = events.iter().rposition(|event| event.kind == EventKind::Post(Operation::Join));
            events.drain(..join_index.unwrap_or(0));
        }
    }

    pub fn start_exchange(&mut self, start: Duration, floor: Duration) {
        let duration = (self.bulk_bytes == 0).then_some(Duration::ZERO);
        self.measurements.exchanges.push(ExchangeRecord { start, duration, floor });
        self.exchange_bytes.push(0);
    }

    /// Returns the start of a round for a rank that is ready for it at `now`, unless it is not yet known.
    pub fn find_round_start(&self, now: Duration, round: u32) -> Option<Duration> {
        if self.has_exchanges {
            self.measurements.exchanges.get(round as usize).map(|exchange| exchange.start)
        } else {
            Some(now)
        }
    }

    pub fn record_metric(&mut self, now: Duration, round: u32, metric: Metric, length: u64) {
        let Some(exchange) = self.measurements.exchanges.get_mut(round as usize) else { return };
        match metric {
            Metric::None => {}
            Metric::ExchangeTime => {
                let received_bytes = &mut self.exchange_bytes[round as usize];
                *received_bytes += length;
                exchange.duration = (*received_bytes == self.bulk_bytes).then(|| now - exchange.start);
            }
            Metric::ControlLatency { send_offset, shares_bulk_pair } => {
                let time = exchange.start + send_offset;
                self.measurements.control_latencies.push(LatencySample {
                    time,
                    latency: now.saturating_sub(time),
                    shares_bulk_pair,
                });
            }
        }
    }

    /// Updates the peak memory and the byte counts of a rank.
    pub fn observe_rank(&mut self, rank: u32, process: &Process<RankEngine>) {
        let statistics = process.engine.get_statistics();
        let arrived_bytes = &mut self.arrived_bytes[rank as usize];
        *arrived_bytes = process.received_payload_bytes.saturating_sub(statistics.duplicate_bytes).max(*arrived_bytes);
        let peak = &mut self.history.rank_memory[rank as usize];
        peak.send_buffer = peak.send_buffer.max(statistics.buffered_send_bytes);
        peak.receive_buffer = peak.receive_buffer.max(statistics.buffered_receive_bytes);
        peak.compression_history = peak.compression_history.max(statistics.history_bytes);
        let bytes = &mut self.rank_bytes[rank as usize];
        *bytes = (bytes.0.max(statistics.sent_bytes), bytes.1.max(statistics.resent_bytes));
    }

    /// Returns the payload bytes that all ranks have transmitted at least once.
    pub fn count_sent_bytes(&self) -> u64 {
        self.rank_bytes.iter().map(|(sent, _)| sent).sum()
    }

    /// Adds a sample to each timeline. `relays` has the statistics of each running relay.
    pub fn record_samples(&mut self, time: Duration, relays: impl Iterator<Item = Option<RelayStatistics>>) {
        for ((timeline, earlier_bytes), statistics) in
            self.measurements.relays.iter_mut().zip(&self.earlier_forwarded_bytes).zip(relays)
        {
            let RelayStatistics { outbound_bytes, held_bytes, .. } = statistics.unwrap_or_default();
            timeline.samples.push(RelaySample {
                time,
                forwarded_bytes: earlier_bytes + outbound_bytes,
                memory_bytes: held_bytes,
                ..RelaySample::default()
            });
        }
        // Frames that a rank discards must not keep a run alive for ever, so no more count than were sent.
        let arrived_bytes = self.arrived_bytes.iter().sum::<u64>().min(self.count_sent_bytes());
        let has_arrival = std::mem::replace(&mut self.sampled_arrived_bytes, arrived_bytes) != arrived_bytes;
        if self.written_bytes.swap(0, Relaxed) > 0 || has_arrival {
            self.last_activity = time;
        }
        let resent_bytes = self.rank_bytes.iter().map(|(_, resent)| resent).sum();
        self.measurements.resends.push(ResendSample { time, resent_bytes });
    }

    /// Keeps the totals of a relay process that ends.
    pub fn retire_relay(&mut self, relay: usize, statistics: &RelayStatistics) {
        self.earlier_forwarded_bytes[relay] += statistics.outbound_bytes;
        let peak = &mut self.history.relay_memory[relay];
        *peak = statistics.peak_held_bytes.max(*peak);
        self.add_statistics("relay", statistics);
    }

    /// Adds each counter of an engine's statistics to the totals.
    pub fn add_statistics(&mut self, prefix: &str, statistics: &impl Serialize) {
        let Ok(serde_json::Value::Object(fields)) = serde_json::to_value(statistics) else { return };
        let is_gauge = |name: &str| {
            name.starts_with("buffered_")
                || name.ends_with("held_bytes")
                || matches!(name, "history_bytes" | "memory_budget_bytes")
        };
        for (name, value) in fields.iter().filter(|(name, _)| !is_gauge(name)) {
            self.add_count(&format!("{prefix}.{name}"), value.as_u64().unwrap_or(0));
        }
    }

    pub fn count_failure(&mut self, cause: &Cause) {
        let name = match cause {
            Cause::ManyFailed { .. } => "failure.many_failed",
            Cause::Silent { .. } => "failure.silent",
            Cause::Exited { .. } => "failure.exited",
            Cause::LinkDown { .. } => "failure.link_down",
            Cause::LinkStalled { .. } => "failure.link_stalled",
            Cause::Isolated { .. } => "failure.isolated",
            Cause::Unreachable { .. } => "failure.unreachable",
            Cause::Aborted { .. } => "failure.aborted",
            Cause::Revoked { .. } => "failure.revoked",
            Cause::Deadlock { .. } => "failure.deadlock",
            Cause::Unreceived { .. } => "failure.unreceived",
        };
        self.add_count(name, 1);
    }

    pub fn record_maximum(&mut self, name: &str, value: u64) {
        let maximum = self.measurements.counters.entry(name.to_owned()).or_default();
        *maximum = value.max(*maximum);
    }

    pub fn add_count(&mut self, name: &str, count: u64) {
        *self.measurements.counters.entry(name.to_owned()).or_default() += count;
    }
}
