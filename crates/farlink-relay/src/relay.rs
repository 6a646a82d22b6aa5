//! A running relay and its auxiliary threads, none of which forwards traffic.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak, mpsc};
use std::time::{Duration, Instant};

use farlink_config::{Address, BulkTransport, Job, Secret};
use farlink_net::{Driver, DriverOptions};
use farlink_proto::{Demultiplexer, DrainState, Network, PooledBuffer, RelayEngine};
use parking_lot::Mutex;

use crate::corruption::CorruptibleEngine;
use crate::descriptors::count_permitted_clients;
use crate::host_name::HostNameMonitor;
use crate::listeners::bind_listeners;
use crate::log_limit::SUPPRESSED_LINE_COUNT;
use crate::logging::{SummaryLogger, log_events};
use crate::sensor::SensorState;
use crate::{DescriptorLimit, Sample, memory, metrics};

const MAX_DEFAULT_BULK_WORKER_COUNT: usize = 4;
const MAX_LAN_WORKER_COUNT: usize = 4;
/// Events wait here for the log, so that no line is formatted under the engine's lock.
const EVENT_QUEUE_LENGTH: usize = 256;
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const LAST_SAMPLE_TIMEOUT: Duration = Duration::from_secs(1);
const FLUSH_TIMEOUT: Duration = Duration::from_millis(200);

/// The settings of one relay process that are not in the job file.
#[derive(Clone, Debug, Default)]
pub struct RelayOptions {
    /// The number of threads for bulk connections. The default is one for each available core, at most 4.
    pub bulk_worker_count: Option<usize>,
    /// The address on which to serve Prometheus metrics, without authentication.
    pub metrics_address: Option<SocketAddr>,
    /// A file to which to append a [`Sample`] as one line of JSON, and the interval between samples.
    pub statistics: Option<(PathBuf, Duration)>,
}

/// The reason why a relay cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum StartError {
    #[error(transparent)]
    DescriptorLimit(#[from] DescriptorLimit),
    #[error("relay {relay:?} cannot listen on {key} {address}")]
    Listen { relay: String, key: String, address: Address, source: io::Error },
    #[error("cannot serve metrics on {0}")]
    Metrics(SocketAddr, #[source] io::Error),
    #[error("cannot open the statistics file {0}")]
    StatisticsFile(PathBuf, #[source] io::Error),
    #[error("cannot start the relay's threads")]
    Threads(#[from] io::Error),
}

/// The inputs of the decision to drain, other than an operator's request.
struct Health {
    sensors: Vec<SensorState>,
    host_name_reason: Option<String>,
    stop_reason: Option<String>,
}

/// A running relay. Dropping it closes its connections without a drain.
pub struct Relay {
    driver: Driver<CorruptibleEngine>,
    health: Mutex<Health>,
    statistics_file: Mutex<Option<File>>,
}

impl Relay {
    /// Binds the addresses of `job.relays[index]` and starts to forward.
    pub fn start(job: Arc<Job>, index: usize, secret: &Secret, options: RelayOptions) -> Result<Arc<Self>, StartError> {
        let max_client_count = count_permitted_clients(&job, index, DescriptorLimit::raise_limit(&job, index)?);
        memory::configure_allocator();
        let settings = &job.relays[index];
        let mut listeners = bind_listeners(settings, Network::Lan, BulkTransport::Tcp)?;
        listeners.extend(bind_listeners(settings, Network::Wan, job.bulk_transport)?);
        let metrics_listener = (options.metrics_address)
            .map(|address| TcpListener::bind(address).map_err(|error| StartError::Metrics(address, error)))
            .transpose()?;
        let statistics_file = options.statistics.as_ref().map(|(path, _)| {
            let result = OpenOptions::new().create(true).append(true).open(path);
            result.map_err(|error| StartError::StatisticsFile(path.clone(), error))
        });
        let statistics_file = Mutex::new(statistics_file.transpose()?);
        let bulk_worker_count = select_bulk_worker_count(&job, options.bulk_worker_count);

        let driver = start_driver(
            index,
            DriverOptions {
                bulk_worker_count,
                bulk_start_rate: 0,
                lan_worker_count: bulk_worker_count.min(MAX_LAN_WORKER_COUNT),
                listeners,
                ..DriverOptions::new(job.clone(), secret)
            },
        )?;
        driver.with_engine(|inner, _| inner.engine.set_max_client_count(max_client_count));
        let sensors = job.sensors.iter().filter(|sensor| sensor.applies_to_relay(&settings.name));
        let states = sensors.clone().map(|sensor| SensorState::new(sensor.clone(), Instant::now())).collect();
        let health = Mutex::new(Health { sensors: states, host_name_reason: None, stop_reason: None });
        let relay = Arc::new(Self { driver, health, statistics_file });

        for (sensor_index, sensor) in sensors.cloned().enumerate() {
            relay.spawn_periodic_task("farlink-sensor", sensor.interval, move |relay| {
                let result = crate::read_sensor(&sensor);
                relay
                    .upgrade()?
                    .update_health(|health| health.sensors[sensor_index].record_result(result, Instant::now()));
                Some(())
            })?;
        }
        if let Some(mut monitor) = HostNameMonitor::new(&settings.lan_address) {
            relay.spawn_periodic_task("farlink-name", LOOKUP_INTERVAL, move |relay| {
                let reason = monitor.poll_drain_reason();
                relay.upgrade().map(|relay| relay.update_health(|health| health.host_name_reason = reason))
            })?;
        }
        relay.spawn_refresh_task(SummaryLogger::new(job.clone(), settings.site, secret.clone()))?;
        if let Some((_, interval)) = options.statistics {
            relay.spawn_periodic_task("farlink-sample", interval, |relay| {
                relay.upgrade().map(|relay| relay.write_sample())
            })?;
        }
        if let Some(listener) = metrics_listener {
            relay.spawn_metrics_task(listener)?;
        }
        tracing::info!(
            relay = settings.name,
            lan = %settings.get_lan_listen_address(),
            wan = %settings.get_wan_listen_address(),
            version = env!("CARGO_PKG_VERSION"),
            "relay is listening"
        );
        Ok(relay)
    }

    /// Drains for at most `timeout`, then closes every connection. Returns whether the drain completed.
    pub fn drain_and_stop(self: &Arc<Self>, reason: &str, timeout: Duration) -> bool {
        let deadline = Instant::now() + timeout;
        self.update_health(|health| health.stop_reason = Some(reason.to_owned()));
        let is_drained = loop {
            let is_drained = self.driver.with_engine(|inner, _| inner.engine.get_drain_state()) == DrainState::Drained;
            if is_drained || Instant::now() >= deadline {
                break is_drained;
            }
            std::thread::sleep(DRAIN_POLL_INTERVAL);
        };
        // A hung file system must not prevent the exit.
        let (sender, receiver) = mpsc::channel();
        let _ = self.spawn_periodic_task("farlink-sample", Duration::ZERO, move |relay| {
            relay.upgrade()?.write_sample();
            let _ = sender.send(());
            None
        });
        let _ = receiver.recv_timeout(LAST_SAMPLE_TIMEOUT);
        self.driver.shut_down(FLUSH_TIMEOUT);
        is_drained
    }

    /// Records that the relay's batch job ends after `time_left`, which `farlink launch` compares with its deadline.
    pub fn set_time_left(&self, time_left: Duration) {
        self.driver.with_engine(|inner, now| inner.engine.set_time_left(now, time_left));
    }

    /// Flips one payload bit of the next chunk that this relay forwards, for fault tests.
    pub fn corrupt_next_chunk(&self) {
        self.driver.with_engine(|inner, _| inner.corruption_count += 1);
    }

    /// Applies `update`, and passes the resulting drain reasons and sensor lines to the engine.
    fn update_health(&self, update: impl FnOnce(&mut Health)) {
        let mut health = self.health.lock();
        update(&mut health);
        let alarms = health.sensors.iter().filter_map(SensorState::get_drain_reason);
        let reasons = alarms.chain(health.host_name_reason.clone()).chain(health.stop_reason.clone()).collect();
        let annotations = health.sensors.iter().map(|sensor| sensor.format_annotation(Instant::now())).collect();
        self.driver.with_engine(|inner, now| {
            inner.engine.set_name_lost(health.host_name_reason.is_some());
            inner.engine.set_drain_reasons(now, reasons);
            inner.engine.set_annotations(annotations);
        });
    }

    fn write_sample(&self) {
        let mut file = self.statistics_file.lock();
        let Some(file) = file.as_mut() else { return };
        let result =
            self.take_sample().and_then(|sample| file.write_all((serde_json::to_string(&sample)? + "\n").as_bytes()));
        if let Err(error) = result {
            tracing::warn!(%error, "cannot append to the statistics file");
        }
    }

    fn take_sample(&self) -> io::Result<Sample> {
        let (resident_bytes, socket_bytes) = (memory::measure_resident_bytes()?, memory::measure_socket_bytes()?);
        let process_id = std::process::id();
        let read_nanoseconds = |clock| {
            let time = rustix::time::clock_gettime(clock);
            time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
        };
        Ok(self.driver.with_engine(|inner, _| Sample {
            // The engine's time is `CLOCK_MONOTONIC_RAW`.
            monotonic_nanoseconds: read_nanoseconds(rustix::time::ClockId::Monotonic),
            unix_nanoseconds: std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64,
            process_id,
            cpu_nanoseconds: read_nanoseconds(rustix::time::ClockId::ProcessCPUTime),
            resident_bytes,
            socket_bytes,
            spliced_bytes: farlink_net::get_spliced_bytes(),
            drain_state: inner.engine.get_drain_state(),
            statistics: inner.engine.get_statistics(),
        }))
    }

    fn take_snapshot(&self) -> metrics::Snapshot {
        let summarize_sensor = |state: &SensorState| {
            (state.sensor.name.clone(), state.level, state.get_result(Instant::now()).and_then(Result::ok))
        };
        let sensors = self.health.lock().sensors.iter().map(summarize_sensor).collect();
        let statuses = self.driver.with_engine(|inner, now| {
            inner.engine.monitor_routes(now);
            inner.engine.list_statuses(now)
        });
        metrics::Snapshot { statuses, accept_statistics: self.driver.get_accept_statistics(), sensors }
    }

    /// Publishes sensors whose thread is blocked and failed authentications, and logs suppressed lines and ended runs.
    fn spawn_refresh_task(self: &Arc<Self>, mut summary_logger: SummaryLogger) -> io::Result<()> {
        const REPORT_INTERVAL: Duration = Duration::from_secs(10);
        let (mut reported_count, mut report_time) = (0, Instant::now());
        let mut authentication_failures = 0;
        self.spawn_periodic_task("farlink-refresh", REFRESH_INTERVAL, move |relay| {
            let suppressed_count = SUPPRESSED_LINE_COUNT.load(Ordering::Relaxed);
            if suppressed_count > reported_count && report_time.elapsed() >= REPORT_INTERVAL {
                tracing::warn!(line_count = suppressed_count - reported_count, "suppressed repeated log lines");
                (reported_count, report_time) = (suppressed_count, Instant::now());
            }
            let relay = relay.upgrade()?;
            relay.update_health(|_| ());
            let accept = relay.driver.get_accept_statistics();
            if let Some(address) =
                accept.last_refused_address.filter(|_| accept.authentication_failures > authentication_failures)
            {
                authentication_failures = accept.authentication_failures;
                let description = format!("from {address}, which has another secret");
                relay.driver.with_engine(|inner, now| inner.engine.record_refusal(now, description));
            }
            summary_logger.log_ended_runs(&relay.driver.with_engine(|inner, now| inner.engine.list_statuses(now)));
            Some(())
        })
    }

    /// The pause between two connections bounds the load that scrapes put on the engine's lock.
    fn spawn_metrics_task(self: &Arc<Self>, listener: TcpListener) -> io::Result<()> {
        tracing::info!(address = %listener.local_addr()?, "serving metrics");
        let mut server = metrics::Server::new(listener);
        self.spawn_periodic_task("farlink-metrics", Duration::from_millis(20), move |relay| {
            let weak_relay = relay.clone();
            server.accept_client(move || weak_relay.upgrade().map(|relay| relay.take_snapshot()));
            (relay.strong_count() > 0).then_some(())
        })
    }

    /// Repeats `task` on a new thread until it returns `None`. A blocked task does not keep the relay alive.
    fn spawn_periodic_task(
        self: &Arc<Self>,
        name: &str,
        interval: Duration,
        mut task: impl FnMut(&Weak<Self>) -> Option<()> + Send + 'static,
    ) -> io::Result<()> {
        let relay = Arc::downgrade(self);
        let repeat_task = move || {
            while task(&relay).is_some() {
                std::thread::sleep(interval);
            }
        };
        std::thread::Builder::new().name(name.into()).spawn(repeat_task).map(drop)
    }
}

fn select_bulk_worker_count(job: &Job, requested_count: Option<usize>) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let count = requested_count.unwrap_or(core_count.min(MAX_DEFAULT_BULK_WORKER_COUNT));
    let relay_memory = job.relay_memory.unwrap_or_else(memory::find_default_cap);
    let max_count = memory::compute_max_worker_count(relay_memory).max(MAX_DEFAULT_BULK_WORKER_COUNT);
    if count > max_count {
        tracing::warn!("--threads {count} would exceed relay_memory, so the relay uses {max_count} threads");
    }
    count.min(max_count)
}

fn start_driver(index: usize, options: DriverOptions) -> io::Result<Driver<CorruptibleEngine>> {
    let job = options.job.clone();
    let mut engine =
        Demultiplexer::new(RelayEngine::new(farlink_net::read_clock(), job.clone(), index, rand::random()));
    engine.set_memory_cap(memory::compute_engine_memory(job.relay_memory.unwrap_or_else(memory::find_default_cap)));
    let mut applied_budget = 0;
    let (sender, receiver) = mpsc::sync_channel(EVENT_QUEUE_LENGTH);
    std::thread::Builder::new().name("farlink-log".into()).spawn(move || log_events(&job, receiver))?;
    Driver::start(CorruptibleEngine { engine, corruption_count: 0 }, options, move |inner, _| {
        let budget = inner.engine.get_memory_budget();
        if std::mem::replace(&mut applied_budget, budget) != budget {
            PooledBuffer::limit_idle_bytes(budget / memory::IDLE_BUFFER_DIVISOR);
        }
        while let Some(event) = inner.engine.poll_event() {
            if sender.try_send(event).is_err() {
                SUPPRESSED_LINE_COUNT.fetch_add(1, Ordering::Relaxed);
            }
        }
    })
}
