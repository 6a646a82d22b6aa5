//! The relay's log lines, and the bound on their rate.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use farlink_config::Job;
use farlink_proto::{RankSet, RelayEvent, RunStatus};
use parking_lot::Mutex;
use tracing::callsite::Identifier;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

/// Each log statement may write this many lines at once, and then one every `LINE_INTERVAL`.
const BURST_LINE_COUNT: u32 = 20;
const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// The number of log lines that this process has dropped.
pub(crate) static SUPPRESSED_LINE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Bounds the rate of each log statement of the relay and the driver, except at the debug and trace levels.
#[derive(Debug, Default)]
pub struct LogRateLimiter {
    /// For each statement, the time at which its whole burst is available again.
    refill_times: Mutex<HashMap<Identifier, Instant>>,
}

impl<S: Subscriber> Layer<S> for LogRateLimiter {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let metadata = event.metadata();
        let is_limited = ["farlink_relay", "farlink_net"].iter().any(|name| metadata.target().starts_with(name));
        if !is_limited || *metadata.level() > Level::INFO {
            return true;
        }
        let now = Instant::now();
        let mut refill_times = self.refill_times.lock();
        let is_allowed = take_token(refill_times.entry(metadata.callsite()).or_insert(now), now);
        SUPPRESSED_LINE_COUNT.fetch_add((!is_allowed).into(), Ordering::Relaxed);
        is_allowed
    }
}

fn take_token(refill_time: &mut Instant, now: Instant) -> bool {
    let next_refill_time = now.max(*refill_time) + LINE_INTERVAL;
    let is_allowed = next_refill_time <= now + LINE_INTERVAL * BURST_LINE_COUNT;
    if is_allowed {
        *refill_time = next_refill_time;
    }
    is_allowed
}

/// Logs each of `events`, in order.
pub(crate) fn log_events(job: &Job, events: impl IntoIterator<Item = RelayEvent>) {
    let mut live_peers = HashSet::new();
    events.into_iter().for_each(|event| log_event(job, &event, &mut live_peers));
}

fn log_event(job: &Job, event: &RelayEvent, live_peers: &mut HashSet<usize>) {
    match event {
        RelayEvent::PeerUp { relay } => {
            live_peers.insert(*relay);
            tracing::info!(peer = job.relays[*relay].name, "peer relay is up");
        }
        RelayEvent::PeerDown { relay } => {
            live_peers.remove(relay);
            tracing::warn!(peer = job.relays[*relay].name, "peer relay is silent");
        }
        // This is the normal state behind a one-way firewall.
        RelayEvent::PeerUnreachable { relay, error } if live_peers.contains(relay) && !error.is_misconfiguration() => {
            let peer = &job.relays[*relay];
            tracing::info!(peer = peer.name, address = %peer.wan_address, error = error.to_string(), "cannot dial peer relay, which is up; using the connections that it dials");
        }
        RelayEvent::PeerUnreachable { relay, error } => {
            let peer = &job.relays[*relay];
            tracing::warn!(peer = peer.name, address = %peer.wan_address, error = error.to_string(), "cannot dial peer relay");
        }
        RelayEvent::Refused(refusal) => tracing::warn!(error = refusal.to_string(), "refused a connection"),
        RelayEvent::DrainChanged(state) => tracing::info!(?state, "drain state changed"),
        RelayEvent::Verdict(verdict) => {
            tracing::error!(cause = verdict.cause.to_string(), "the job reported a failure")
        }
    }
}

/// Logs the totals of this site once for each run, when the run has ended.
#[derive(Debug, Default)]
pub(crate) struct SummaryLogger {
    logged_run_ids: Vec<u64>,
}

impl SummaryLogger {
    pub(crate) fn log_ended_runs(&mut self, job: &Job, runs: &[RunStatus]) {
        self.logged_run_ids.retain(|run_id| runs.iter().any(|run| run.run_id == *run_id));
        for run in runs.iter().filter(|run| run.heard.is_empty()) {
            let has_failed = !run.ledger.verdicts.is_empty();
            let has_ended = has_failed || run.ledger.settled.contains_all(&RankSet::from(0..job.get_world_size()));
            let Some(totals) = run.totals.filter(|_| has_ended && !self.logged_run_ids.contains(&run.run_id)) else {
                continue;
            };
            self.logged_run_ids.push(run.run_id);
            tracing::info!(
                outcome = if has_failed { "failed" } else { "finished" },
                elapsed_seconds = totals.elapsed_milliseconds as f64 / 1e3,
                waiting_seconds = totals.waiting_milliseconds as f64 / 1e3,
                sent_messages = totals.sent_messages,
                sent_bytes = totals.sent_bytes,
                saved_bytes = totals.saved_bytes,
                resent_bytes = totals.resent_bytes,
                disruptions = totals.disruption_count,
                "the run ended"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_is_limited_to_the_burst_and_the_steady_rate() {
        let start_time = Instant::now();
        let mut refill_time = start_time;
        let mut count_lines = |seconds: std::ops::Range<u64>| {
            let times =
                (seconds.start * 100..seconds.end * 100).map(|step| start_time + Duration::from_millis(10 * step));
            times.filter(|now| take_token(&mut refill_time, *now)).count()
        };
        assert_eq!(count_lines(0..1), 20);
        assert_eq!(count_lines(1..101), 20);
        assert_eq!(count_lines(1000..1001), 20);
    }
}
