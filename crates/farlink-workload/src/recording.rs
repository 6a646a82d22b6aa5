//! Combines the logs of all ranks.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_scenario::workload::{MessageKind, Plan};
use farlink_scenario::{Event, ExchangeRecord, Measurements, ProcessMemory};

use crate::failure::resolve_member_failures;
use crate::protocol::Log;

/// What the ranks of a run recorded.
#[derive(Clone, Debug, Default)]
pub struct Recording {
    /// For `History::ranks`. Completions are in the order in which the rank observed them.
    pub ranks: Vec<Vec<Event>>,
    /// For `History::rank_memory`; sampled ten times a second.
    pub rank_memory: Vec<ProcessMemory>,
    /// The exchanges, control latencies, resends and the sum of the ranks' counters.
    pub measurements: Measurements,
}

#[derive(Debug)]
pub(crate) struct RecordingBuilder {
    recording: Recording,
    rank_counters: Vec<BTreeMap<String, u64>>,
    send_lateness: Vec<Duration>,
    /// The number of bulk sends and receives in one exchange.
    bulk_operation_count: u64,
    /// For each exchange, the count of successful bulk operations and the time of the last.
    bulk_progress: Vec<(u64, Duration)>,
}

impl RecordingBuilder {
    pub(crate) fn new(rank_count: usize, plan: &Plan) -> Self {
        let bulk_messages = plan.get_messages().iter().filter(|message| message.kind == MessageKind::Bulk);
        let bulk_operation_count = 2 * bulk_messages.count() as u64;
        let recording = Recording {
            ranks: vec![Vec::new(); rank_count],
            rank_memory: vec![ProcessMemory::default(); rank_count],
            measurements: Measurements::default(),
        };
        let rank_counters = vec![BTreeMap::new(); rank_count];
        Self { recording, rank_counters, send_lateness: Vec::new(), bulk_operation_count, bulk_progress: Vec::new() }
    }

    pub(crate) fn add_exchange(&mut self, start: Duration, floor: Duration) {
        self.recording.measurements.exchanges.push(ExchangeRecord { start, duration: None, floor });
        self.bulk_progress.push((0, start));
    }

    pub(crate) fn get_exchange(&self, index: u32) -> ExchangeRecord {
        self.recording.measurements.exchanges[index as usize]
    }

    pub(crate) fn add_bulk_result(&mut self, index: u32, success_count: u64, end: Duration) {
        let (total_count, latest_end) = &mut self.bulk_progress[index as usize];
        *total_count += success_count;
        *latest_end = end.max(*latest_end);
        if *total_count == self.bulk_operation_count {
            let record = &mut self.recording.measurements.exchanges[index as usize];
            record.duration = Some(*latest_end - record.start);
        }
    }

    pub(crate) fn add_log(&mut self, rank: usize, log: Log) {
        self.recording.ranks[rank].extend(log.events);
        self.recording.rank_memory[rank] = log.peak_memory;
        self.recording.measurements.control_latencies.extend(log.control_latencies);
        self.recording.measurements.resends.extend(log.resend_increments);
        self.send_lateness.extend(log.send_lateness);
        self.rank_counters[rank].extend(log.counters);
    }

    pub(crate) fn build_recording(mut self) -> Recording {
        resolve_member_failures(&mut self.recording.ranks);
        let measurements = &mut self.recording.measurements;
        measurements.control_latencies.sort_by_key(|sample| sample.time);
        self.send_lateness.sort_unstable();
        measurements.send_lateness_p99 = self.send_lateness.get(self.send_lateness.len() * 99 / 100).copied();
        measurements.resends.sort_by_key(|sample| sample.time);
        let mut resent_bytes = 0;
        for sample in &mut measurements.resends {
            resent_bytes += sample.resent_bytes;
            sample.resent_bytes = resent_bytes;
        }
        for (name, value) in self.rank_counters.into_iter().flatten() {
            *measurements.counters.entry(name).or_default() += value;
        }
        self.recording
    }
}
