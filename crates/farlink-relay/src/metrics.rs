//! Prometheus metrics, in the OpenMetrics text format.

use std::collections::VecDeque;
use std::fmt;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use farlink_config::{AlarmLevel, Job};
use farlink_net::AcceptStatistics;
use farlink_proto::{DrainState, RankSet, RelayStatus};
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::encoding::{EncodeMetric, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::health::{JobHealth, Subject, is_run_of_job, merge_run_names};
use crate::log_limit::SUPPRESSED_LINE_COUNT;
use crate::memory;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_REQUEST_SIZE: u64 = 8 << 10;
const MAX_CLIENT_COUNT: usize = 16;

/// Everything that one scrape reports.
#[derive(Debug)]
pub(crate) struct Snapshot {
    /// For each run name. The first is that of the runs without a name, and has the relay's own job.
    pub statuses: Vec<(Arc<Job>, RelayStatus)>,
    pub accept_statistics: AcceptStatistics,
    /// The name, level and current reading of each sensor.
    pub sensors: Vec<(String, AlarmLevel, Option<f64>)>,
}

/// Serves each client on a thread of its own, so that a slow one delays no other.
pub(crate) struct Server {
    listener: TcpListener,
    /// The oldest first. It is disconnected if a further client exceeds `MAX_CLIENT_COUNT`.
    clients: VecDeque<Weak<TcpStream>>,
}

impl Server {
    pub fn new(listener: TcpListener) -> Self {
        Self { listener, clients: VecDeque::new() }
    }

    /// Waits for a client, and starts to serve it.
    pub fn accept_client(&mut self, take_snapshot: impl FnOnce() -> Option<Snapshot> + Send + 'static) {
        let log_error = |error: io::Error| tracing::debug!(%error, "a metrics request failed");
        let result = self.listener.accept().and_then(|(stream, _)| {
            self.clients.retain(|client| client.strong_count() > 0);
            if self.clients.len() == MAX_CLIENT_COUNT
                && let Some(oldest) = self.clients.pop_front().and_then(|client| client.upgrade())
            {
                let _ = oldest.shutdown(Shutdown::Both);
            }
            let stream = Arc::new(stream);
            self.clients.push_back(Arc::downgrade(&stream));
            let serve_client = move || serve_request(&stream, take_snapshot).unwrap_or_else(log_error);
            std::thread::Builder::new().name("farlink-metrics".into()).spawn(serve_client)
        });
        result.map_or_else(log_error, drop);
    }
}

/// Answers one HTTP request, whatever its path.
fn serve_request(mut stream: &TcpStream, take_snapshot: impl FnOnce() -> Option<Snapshot>) -> io::Result<()> {
    stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    stream.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    let mut lines = BufReader::new(stream.take(MAX_REQUEST_SIZE)).lines();
    while !lines.next().ok_or(io::ErrorKind::InvalidData)??.is_empty() {}
    let mut registry = Registry::with_prefix("farlink");
    registry.register_collector(Box::new(take_snapshot().ok_or(io::ErrorKind::NotConnected)?));
    let mut body = String::new();
    text::encode(&mut body, &registry).map_err(io::Error::other)?;
    let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let headers = format!("Content-Type: {content_type}\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.write_all(format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{body}").as_bytes())
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.encode_counters(&mut encoder)?;
        self.encode_gauges(&mut encoder)?;
        self.encode_run_gauges(&mut encoder)?;
        self.encode_families(&mut encoder)
    }
}

impl Snapshot {
    fn encode_counters(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (engine, accept) = (&self.statuses[0].1.statistics, &self.accept_statistics);
        for (name, help, value) in [
            ("outbound_bytes", "Bulk bytes forwarded to other sites.", engine.outbound_bytes),
            ("saved_bytes", "Bytes that compression removed from outbound frames.", engine.saved_bytes),
            ("inbound_bytes", "Bulk bytes forwarded to this site's ranks.", engine.inbound_bytes),
            ("converted_bytes", "Bytes whose byte order was converted.", engine.converted_bytes),
            ("control_frames", "Control frames forwarded.", engine.control_frames),
            ("dropped_frames", "Frames dropped for lack of a route or of memory.", engine.dropped_frames),
            ("corrupt_frames", "Frames that failed a checksum, here or at a rank.", engine.corrupt_frames),
            ("expired_grants", "Grants that a rank did not use in time.", engine.expired_grants),
            ("replaced_connections", "Stalled wide-area connections replaced.", engine.replaced_connections),
            ("peer_suspicions", "Times that a peer relay fell silent.", engine.peer_suspicions),
            ("authentication_failures", "Handshakes with another secret.", accept.authentication_failures),
            ("failed_handshakes", "Other failed inbound handshakes.", accept.failed_handshakes),
            ("accept_errors", "Failed accept calls.", accept.accept_errors),
            ("suppressed_log_lines", "Log lines over the rate limit.", SUPPRESSED_LINE_COUNT.load(Ordering::Relaxed)),
        ] {
            ConstCounter::new(value).encode(encoder.encode_descriptor(name, help, None, MetricType::Counter)?)?;
        }
        Ok(())
    }

    fn encode_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let (job, status) = &self.statuses[0];
        for (name, help, value) in [
            ("uptime_seconds", "Time since the relay started.", Some(status.uptime.as_secs())),
            ("draining", "1 while draining or drained.", Some((status.drain_state != DrainState::Serving).into())),
            (
                "memory_budget_bytes",
                "Memory that the relay may use for data.",
                Some(status.statistics.memory_budget_bytes),
            ),
            ("held_bytes", "Payload that the relay holds.", Some(status.statistics.held_bytes)),
            ("resident_bytes", "Resident set size.", memory::measure_resident_bytes().ok()),
            ("socket_bytes", "Kernel memory in socket queues.", memory::measure_socket_bytes().ok()),
            ("failure_timeout_seconds", "The job's failure_timeout.", Some(job.failure_timeout.as_secs())),
        ] {
            if let Some(value) = value {
                ConstGauge::new(value as f64).encode(encoder.encode_descriptor(
                    name,
                    help,
                    None,
                    MetricType::Gauge,
                )?)?;
            }
        }
        Ok(())
    }

    /// The series of a named run have the label `run`. Of the rank counts of one name, they describe those that `status` selects.
    fn encode_run_gauges(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let names = merge_run_names(std::iter::once(&self.statuses[0].1));
        let is_selected =
            |job: &Job| names.iter().find(|run| run.name == job.run_name).is_some_and(|run| is_run_of_job(run, job));
        let statuses = self.statuses.iter().filter(|(job, _)| is_selected(job));
        let runs = Vec::from_iter(statuses.map(|(job, status)| (job, list_run_gauges(job, status))));
        for (index, (name, help, _)) in runs[0].1.iter().enumerate() {
            let mut values = runs.iter().filter_map(|(job, gauges)| Some((job, gauges[index].2?))).peekable();
            if values.peek().is_none() {
                continue;
            }
            let mut encoder = encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            let (unnamed, named): (Vec<_>, Vec<_>) = values.partition(|(job, _)| job.run_name.is_none());
            for (job, value) in named {
                let labels = Vec::from_iter(job.run_name.iter().map(|name| ("run", name.as_str())));
                ConstGauge::new(value as f64).encode(encoder.encode_family(&labels)?)?;
            }
            // An empty set of labels would be written as `{}`.
            if let Some((_, value)) = unnamed.first() {
                ConstGauge::new(*value as f64).encode(encoder)?;
            }
        }
        Ok(())
    }

    fn encode_families(&self, encoder: &mut DescriptorEncoder) -> fmt::Result {
        let ((job, status), sensors) = (&self.statuses[0], &self.sensors);
        let local_site = Some(&*job.sites[job.relays[status.relay].site].name);
        let peers: Vec<_> = status.peers.iter().map(|peer| (&*job.relays[peer.relay].name, peer)).collect();
        let mut family = Family { encoder, local_site: None, label: "peer", members: &peers };
        family.encode_gauge("peer_up", "1 while the peer relay is heard.", |peer| Some(f64::from(peer.is_live)))?;
        family.encode_gauge("peer_round_trip_seconds", "Smoothed round-trip time.", |peer| {
            peer.round_trip_time.map(|time| time.as_secs_f64())
        })?;

        let links: Vec<_> = status.links.iter().map(|link| (&*job.sites[link.site].name, link)).collect();
        let mut family = Family { encoder, local_site, label: "site", members: &links };
        family.encode_gauge(
            "link_backlog_bytes",
            "Bytes that ranks offer to this relay, and also to others.",
            |link| Some(link.backlog_bytes as f64),
        )?;
        family
            .encode_gauge("link_queue_delay_seconds", "Queueing delay.", |link| Some(link.queue_delay.as_secs_f64()))?;
        family.encode_gauge("link_stall_seconds", "Time without two-way progress.", |link| {
            Some(link.progress_age.unwrap_or(status.uptime).as_secs_f64())
        })?;
        family.encode_gauge(
            "link_payload_stall_seconds",
            "Time in which this relay's ranks of any run have waited for an acknowledgment of payload.",
            |link| {
                let views =
                    self.statuses.iter().flat_map(|(_, status)| &status.links).filter(|view| view.site == link.site);
                Some(views.filter_map(|view| view.payload_wait).max().unwrap_or_default().as_secs_f64())
            },
        )?;

        let sensors: Vec<_> = sensors.iter().map(|(name, level, reading)| (&**name, (*level, *reading))).collect();
        let mut family = Family { encoder, local_site: None, label: "sensor", members: &sensors };
        family.encode_gauge("sensor_reading", "The current reading.", |(_, reading)| *reading)?;
        family.encode_gauge("sensor_up", "1 while it has a valid reading.", |(_, reading)| {
            Some(f64::from(reading.is_some()))
        })?;
        family.encode_gauge("sensor_alarm", "0 normal, 1 warning, 2 critical.", |(level, _)| {
            Some(f64::from(*level as u8))
        })
    }
}

/// Returns the name, the help and the value of each gauge about the runs of `job`.
fn list_run_gauges(job: &Job, status: &RelayStatus) -> Vec<(&'static str, &'static str, Option<u64>)> {
    let run = crate::health::find_latest_run(status.runs.iter());
    let silent_rank_count = run.map_or(0, |run| crate::health::find_silent_ranks(job, run).count_ranks());
    let answers: Vec<_> =
        (0..job.relays.len()).map(|relay| (relay == status.relay).then(|| Ok(status.clone()))).collect();
    let health = JobHealth::evaluate_answers(job, &answers);
    let has_start_failed = health.ranks.has_start_failed;
    let path_findings = health.findings.iter().filter(|finding| finding.subject == Subject::Path);
    let has_route_table = health.has_route_table;
    let local_stall_seconds = status.stalls.iter().map(|stall| stall.duration.as_secs()).max().unwrap_or(0);
    let count_ranks = |ranks: &RankSet| Some(ranks.count_ranks() as u64);
    vec![
        ("reachable_ranks", "Ranks of all sites that the relay reaches.", count_ranks(&status.reachable)),
        ("silent_ranks", "Unfinished ranks of the latest run that are not heard.", Some(silent_rank_count as u64)),
        ("run_known", "1 if the relay knows of a run.", Some(run.is_some().into())),
        ("route_table_complete", "1 if every relay that is heard has tested its routes.", Some(has_route_table.into())),
        ("unrouted_ranks", "Ranks whose payload has no route to some rank.", count_ranks(&health.ranks.unrouted)),
        ("faulty_paths", "Paths that are lost, missing or need small segments.", Some(path_findings.count() as u64)),
        ("local_stall_seconds", "Longest wait of messages between ranks of this site.", Some(local_stall_seconds)),
        (
            "message_age_seconds",
            "Time since a message of the running program passed between sites.",
            health.waits.message_age_seconds,
        ),
        ("deadlock_seconds", "Duration of the run's deadlock, or 0.", health.waits.deadlock_seconds.or(Some(0))),
        ("verdicts", "Failures of the latest run.", Some(run.map_or(0, |run| run.run_log.failures.len() as u64))),
        ("start_failed", "1 if ranks ended before they joined.", Some(has_start_failed.into())),
    ]
}

/// Gauges with a label for each member. The job file restricts names to characters that need no escaping.
struct Family<'a, 'b, T> {
    encoder: &'a mut DescriptorEncoder<'b>,
    /// The second label of a link: its `site` alone is shared with the links from third sites.
    local_site: Option<&'a str>,
    label: &'a str,
    members: &'a [(&'a str, T)],
}

impl<T> Family<'_, '_, T> {
    fn encode_gauge(&mut self, name: &str, help: &str, get_value: impl Fn(&T) -> Option<f64>) -> fmt::Result {
        let mut encoder = self.encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
        for (member_name, member) in self.members {
            if let Some(value) = get_value(member) {
                let mut labels = vec![(self.label, *member_name)];
                labels.extend(self.local_site.map(|name| ("local_site", name)));
                ConstGauge::new(value).encode(encoder.encode_family(&labels)?)?;
            }
        }
        Ok(())
    }
}
