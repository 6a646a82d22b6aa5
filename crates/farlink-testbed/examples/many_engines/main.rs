//! Runs many rank engines of one site in one process, against real relays. See docs/scale.md.
//!
//! Each node is one thread with real sockets and TLS toward the relays. It sends the scenario's bulk messages, verifies
//! every byte, and prints its times. All processes follow one wall-clock schedule, so they can be on any machines, and
//! the job's times are the maxima of theirs.

mod node;

use std::any::Any;
use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{env, fs, thread};

use anyhow::{Context, bail, ensure};
use farlink_codec::{ByteOrder, Layout};
use farlink_config::{Job, Secret};
use farlink_net::{Driver, DriverOptions, raise_descriptor_limit, read_clock};
use farlink_proto::{
    ForwarderEngine, OperationId, Pattern, RankEngine, RankEvent, RankOptions, RankStatistics, ReceiveRequest,
    SendMode, SendRequest, Time,
};
use farlink_scenario::Scenario;
use farlink_scenario::workload::{Message, MessageKind, Plan};
use rustc_hash::FxHashMap;
use zerocopy::IntoBytes;

use crate::node::Node;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const VERIFICATION_DELAY: Duration = Duration::from_millis(500);
/// About the length of a contact with one IPv4 address.
const CONTACT_LENGTH: usize = 26;

/// `farlink run --launcher` appends a command line, so the options are found among any other arguments.
const USAGE: &str = "usage: many_engines --config JOB --site SITE --scenario FILE --start-time UNIX_SECONDS \
                     --period SECONDS --process-index INDEX --process-count COUNT";

/// This process's part of a site.
struct Site {
    ranks: Range<u32>,
    ranks_per_node: u32,
    nodes: Vec<Driver<Node>>,
}

fn parse_option<T: FromStr>(name: &str) -> anyhow::Result<T> {
    let value = env::args().skip_while(|argument| argument != name).nth(1);
    value.and_then(|value| value.parse().ok()).with_context(|| format!("{name} has no valid value; {USAGE}"))
}

fn sleep_until(time: Time) {
    thread::sleep(time - read_clock());
}

fn main() -> anyhow::Result<()> {
    let scenario = Scenario::load(&parse_option::<PathBuf>("--scenario")?)?;
    // Without a send budget no send is copied. The page faults of all nodes would wait for one address space.
    let job = Arc::new(Job { send_buffer: Some(0), ..Job::load(parse_option::<PathBuf>("--config")?)? });
    let plan = scenario.create_plan()?;
    let site_name: String = parse_option("--site")?;
    let site_index = job.require_site(&site_name)?;
    raise_descriptor_limit(u64::MAX);

    let (site_ranks, ranks_per_node) = (&job.sites[site_index].ranks, scenario.sites[site_index].ranks_per_node);
    let (process_index, process_count): (u32, u32) =
        (parse_option("--process-index")?, parse_option("--process-count")?);
    ensure!(process_index < process_count, "--process-index {process_index} is not below {process_count}");
    let node_count = (site_ranks.len() as u32).div_ceil(ranks_per_node);
    let find_first_rank =
        |index| site_ranks.end.min(site_ranks.start + index * node_count / process_count * ranks_per_node);
    let ranks = find_first_rank(process_index)..find_first_rank(process_index + 1);
    let rank_count = ranks.len();

    let period = Duration::from_secs(parse_option("--period")?);
    let unix_start = SystemTime::UNIX_EPOCH + Duration::from_secs(parse_option("--start-time")?);
    let start_time = read_clock() + unix_start.duration_since(SystemTime::now()).context("--start-time has passed")?;
    sleep_until(start_time);
    let initial_kibibytes = read_resident_kibibytes()?;
    let site = Site::start_nodes(&job, ranks, ranks_per_node)?;
    let join_time = site.collect_events(rank_count, |_, event| matches!(event, RankEvent::Joined { .. }))?;
    let join_seconds = (join_time - start_time).as_secs_f64();
    eprintln!("joined after {join_seconds:.3} s");
    let joined_kibibytes = read_resident_kibibytes()? - initial_kibibytes;
    let mut floor_ratios = Vec::new();
    for exchange in 0..scenario.workload.exchanges {
        let duration = site.run_exchange(&plan, exchange, start_time + period * (exchange + 1))?;
        eprintln!("exchange {exchange} took {:.3} s", duration.as_secs_f64());
        floor_ratios.push(duration.div_duration_f64(scenario.get_link_floor()));
    }
    sleep_until(start_time + period * (scenario.workload.exchanges + 1));
    let finalize_start = read_clock();
    for node in &site.nodes {
        node.with_engine(|node, now| {
            (0..node.get_ranks().len())
                .for_each(|index| node.call_rank(now, index, |rank, now| rank.begin_finalize(now)));
        });
    }
    let finalize_end = site.collect_events(rank_count, |_, event| matches!(event, RankEvent::Finalized(_)))?;
    let figures = serde_json::json!({
        "site": site_name,
        "ranks": rank_count,
        "join_seconds": join_seconds,
        "floor_ratios": floor_ratios,
        "finalize_seconds": (finalize_end - finalize_start).as_secs_f64(),
        "joined_kibibytes": joined_kibibytes,
        "counters": site.sum_counters(),
    });
    println!("{figures}");
    Ok(())
}

fn read_resident_kibibytes() -> anyhow::Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    Ok(value.context("/proc/self/status has no VmRSS")?.parse()?)
}

impl Site {
    fn start_nodes(job: &Arc<Job>, ranks: Range<u32>, ranks_per_node: u32) -> anyhow::Result<Self> {
        let secret = Secret::load(&job.secret_file)?;
        let DriverOptions { credentials, .. } = DriverOptions::new(job.clone(), &secret);
        let start_node = |first_rank: u32| {
            let clock_offset = Duration::from_nanos(rand::random::<u32>().into());
            let create_rank = |rank| {
                let mut contact = u64::from(first_rank).to_le_bytes().to_vec();
                contact.resize(CONTACT_LENGTH, 0);
                let (incarnation, byte_order) = (rand::random(), ByteOrder::NATIVE);
                let options = RankOptions {
                    rank,
                    incarnation,
                    submission: 0,
                    supervisor: None,
                    byte_order,
                    contact,
                    launch: Default::default(),
                };
                RankEngine::new(read_clock() + clock_offset, job.clone(), options)
            };
            let engines = (first_rank..ranks.end.min(first_rank + ranks_per_node)).map(create_rank).collect();
            let node = Node::new(engines, ForwarderEngine::new(job, job.find_site_of_rank(first_rank)), clock_offset);
            let (job, credentials) = (job.clone(), credentials.clone());
            let options = DriverOptions {
                job,
                credentials,
                bulk_worker_count: 0,
                bulk_start_rate: 0,
                lan_worker_count: 0,
                listeners: Vec::new(),
            };
            Driver::start(node, options, |_, _| ())
        };
        let nodes = ranks.clone().step_by(ranks_per_node as usize).map(start_node).collect::<Result<_, _>>()?;
        Ok(Self { ranks, ranks_per_node, nodes })
    }

    /// Returns the index of the node of `rank` and its index there, if it belongs to this process.
    fn locate_rank(&self, rank: u32) -> Option<(usize, usize)> {
        let offset = self.ranks.contains(&rank).then(|| rank - self.ranks.start)?;
        Some(((offset / self.ranks_per_node) as usize, (offset % self.ranks_per_node) as usize))
    }

    fn sum_counters(&self) -> serde_json::Value {
        let list_statistics =
            |node: &mut Node, _| node.get_ranks().iter().map(RankEngine::get_statistics).collect::<Vec<_>>();
        let statistics: Vec<_> = self.nodes.iter().flat_map(|node| node.with_engine(list_statistics)).collect();
        let sum_counter = |get_counter: fn(&RankStatistics) -> u64| statistics.iter().map(get_counter).sum::<u64>();
        serde_json::json!({
            "resent_bytes": sum_counter(|rank| rank.resent_bytes),
            "timed_out_frames": sum_counter(|rank| rank.timed_out_frames),
            "lost_connections": sum_counter(|rank| rank.lost_connections),
            "bypassed_forwarders": sum_counter(|rank| rank.bypassed_forwarders),
        })
    }

    /// Waits for `count` events for which `accept_event` holds, and returns the time of the last. Any error ends it.
    fn collect_events(
        &self,
        mut count: usize,
        mut accept_event: impl FnMut((usize, usize), RankEvent) -> bool,
    ) -> anyhow::Result<Time> {
        let (mut last_time, mut progress_time) = (Time(0), read_clock() + PROGRESS_INTERVAL);
        while count > 0 {
            thread::sleep(POLL_INTERVAL);
            if read_clock() > progress_time {
                progress_time = progress_time + PROGRESS_INTERVAL;
                eprintln!("waiting for {count} events; {}", self.sum_counters());
            }
            for (node_index, node) in self.nodes.iter().enumerate() {
                for (time, index, event) in node.with_engine(|node, _| std::mem::take(&mut node.events)) {
                    match &event {
                        RankEvent::JoinFailed(error) => bail!("{error}"),
                        RankEvent::Failure(failure) => bail!("{}", failure.cause),
                        RankEvent::SendCompleted { result: Err(error), .. }
                        | RankEvent::ReceiveCompleted { result: Err(error), .. } => bail!("{error}"),
                        RankEvent::Finalized(report) => ensure!(report.error.is_none(), "{report:?}"),
                        _ => {}
                    }
                    if accept_event((node_index, index), event) {
                        (count, last_time) = (count - 1, last_time.max(time));
                    }
                }
            }
        }
        Ok(last_time)
    }

    fn run_exchange(&self, plan: &Plan, exchange: u32, start_time: Time) -> anyhow::Result<Duration> {
        let mut sends: Vec<Vec<_>> = self.nodes.iter().map(|_| Vec::new()).collect();
        let mut receives = FxHashMap::<((usize, usize), OperationId), &Message>::default();
        for message in plan.get_messages().iter().filter(|message| message.kind == MessageKind::Bulk) {
            let Message { source, destination, tag, .. } = *message;
            if let Some((node, index)) = self.locate_rank(source) {
                let mut values = vec![0; message.get_value_count()];
                plan.fill_payload(exchange, message, &mut values);
                let buffer = Box::new(values.as_bytes().to_vec());
                let (layout, mode) = (Layout::primitive(8), SendMode::Standard);
                sends[node].push((index, SendRequest { destination, context: 0, tag, layout, mode, buffer }));
            }
            if let Some((node, index)) = self.locate_rank(destination) {
                let pattern = Pattern { source: Some(source), context: 0, tag: Some(tag) };
                // The buffer is not zero, so that its pages exist before the exchange.
                let buffer = Box::new(vec![1u8; message.length as usize]);
                let request = ReceiveRequest { pattern, group: None, gate: None, buffer };
                let post_receive =
                    |node: &mut Node, now| node.call_rank(now, index, |rank, now| rank.post_receive(now, request));
                receives.insert(((node, index), self.nodes[node].with_engine(post_receive)), message);
            }
        }
        ensure!(read_clock() < start_time, "--period is too short to prepare exchange {exchange}");
        for (node, sends) in self.nodes.iter().zip(sends) {
            node.with_engine(|node, _| node.scheduled_sends = Some((start_time, sends)));
        }
        let mut received = Vec::new();
        let end_time = self.collect_events(receives.len(), |rank, event| {
            let RankEvent::ReceiveCompleted { operation, buffer, .. } = event else { return false };
            received.push((receives[&(rank, operation)], buffer as Box<dyn Any>));
            true
        })?;
        // Verification must not take processors from the other processes' transfers.
        sleep_until(end_time + VERIFICATION_DELAY);
        for (message, buffer) in received {
            let bytes = buffer.downcast_ref::<Vec<u8>>().context("the engine returned another buffer")?;
            let values: Vec<_> = bytes.as_chunks().0.iter().copied().map(u64::from_ne_bytes).collect();
            let is_intact = bytes.len() as u64 == message.length && plan.verify_payload(exchange, message, &values);
            ensure!(is_intact, "message {} of exchange {exchange} has wrong contents", message.index);
        }
        Ok(end_time - start_time)
    }
}
