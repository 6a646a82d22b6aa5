//! Measures the throughput and the processor time of one relay at each of two sites, on loopback without delay.
//!
//! ```text
//! cargo run --release -p farlink-relay --example forwarding_benchmark -- --threads 8 --max-rate 40Gbps
//! ```
//!
//! Every relay and rank is a process. Each rank streams incompressible messages to one rank of the other site, and
//! verifies every byte that it receives.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, thread};

use anyhow::{Context, ensure};
use clap::Parser;
use farlink::{JoinOptions, Session};
use farlink_config::{BitRate, Job, Link, Secret};
use farlink_relay::{Relay, RelayOptions, Sample};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_setaffinity};

const MESSAGE_VALUE_COUNT: usize = (2 << 20) / size_of::<u64>();
const WINDOW_LENGTH: usize = 4;
/// It does not divide `WINDOW_LENGTH`, so a receive buffer never holds the content of its next message.
const CONTENT_COUNT: usize = 3;
/// The relays measure the link during this time.
const WARMUP_DURATION: Duration = Duration::from_secs(3);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Parser)]
struct Arguments {
    /// Bulk threads of each relay
    #[arg(long)]
    threads: Option<usize>,
    /// Bind each relay to this many processors of its own, and the ranks to the others
    #[arg(long)]
    cores: Option<usize>,
    /// Ranks at each site
    #[arg(long, default_value_t = 8)]
    ranks: u32,
    /// The job's max_rate, such as 10Gbps
    #[arg(long)]
    max_rate: Option<BitRate>,
    /// The duration of the measurement, which follows a warm-up
    #[arg(long, default_value_t = 4)]
    seconds: u64,
    /// The directory of the job file, in a child process
    #[arg(long, hide = true)]
    directory: Option<PathBuf>,
    /// The index of a child process: the relays precede the ranks
    #[arg(long, hide = true, default_value_t = 0)]
    index: usize,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if let Some(directory) = &arguments.directory {
        return run_child(&arguments, directory);
    }
    let directory = tempfile::tempdir()?;
    let job = create_job(&arguments)?;
    fs::write(directory.path().join("job.toml"), job.to_toml())?;
    Secret::generate().save(directory.path().join(&job.secret_file))?;
    let start_child = |index: usize| {
        let mut command = Command::new(env::current_exe()?);
        command.args(env::args_os().skip(1)).arg("--directory").arg(directory.path());
        command.args(["--index", &index.to_string()]).spawn()
    };
    let child_count = job.relays.len() + job.get_world_size() as usize;
    let mut children = (0..child_count).map(start_child).collect::<Result<Vec<Child>, _>>()?;
    let read_samples = || (0..job.relays.len()).map(|index| read_last_sample(directory.path(), index));
    thread::sleep(WARMUP_DURATION);
    let first_samples = read_samples().collect::<anyhow::Result<Vec<_>>>()?;
    thread::sleep(Duration::from_secs(arguments.seconds));
    let last_samples = read_samples().collect::<anyhow::Result<Vec<_>>>()?;
    for child in &mut children {
        ensure!(child.try_wait()?.is_none(), "process {} has failed", child.id());
    }
    children.iter_mut().rev().try_for_each(|child| child.kill().and_then(|()| child.wait().map(drop)))?;
    first_samples.iter().zip(&last_samples).for_each(|(first, last)| print_result(first, last));
    Ok(())
}

fn create_job(arguments: &Arguments) -> anyhow::Result<Job> {
    let mut job = Job { compression: false, send_buffer: Some(1 << 20), ..Job::new("forwarding", "job.secret") };
    let mut listeners = Vec::new();
    for site in ["a", "b"] {
        job.add_site(site, arguments.ranks);
        let mut select_address = || listeners.push_mut(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?).local_addr();
        job.add_relay(site, select_address()?.into(), select_address()?.into());
    }
    job.links.push(Link { sites: [0, 1], max_rate: arguments.max_rate });
    Ok(job)
}

fn get_sample_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("relay-{index}.jsonl"))
}

fn read_last_sample(directory: &Path, index: usize) -> anyhow::Result<Sample> {
    let text = fs::read_to_string(get_sample_path(directory, index))?;
    text.lines().rev().find_map(|line| serde_json::from_str(line).ok()).context("the relay has written no sample")
}

fn print_result(first: &Sample, last: &Sample) {
    let count_bytes = |sample: &Sample| sample.statistics.outbound_bytes + sample.statistics.inbound_bytes;
    let gigabytes = (count_bytes(last) - count_bytes(first)) as f64 / 1e9;
    let seconds = (last.monotonic_nanoseconds - first.monotonic_nanoseconds) as f64 / 1e9;
    let cpu_seconds = (last.cpu_nanoseconds - first.cpu_nanoseconds) as f64 / 1e9;
    println!(
        "{:.1} Gbps each way, {:.2} cores, {:.3} CPU-seconds for each GB, {} MiB of memory, {} dropped frames",
        gigabytes * 8.0 / 2.0 / seconds,
        cpu_seconds / seconds,
        cpu_seconds / gigabytes,
        (last.resident_bytes + last.socket_bytes) >> 20,
        last.statistics.dropped_frames,
    );
}

fn run_child(arguments: &Arguments, directory: &Path) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let job = Arc::new(Job::load(directory.join("job.toml"))?);
    let (secret, index) = (Secret::load(&job.secret_file)?, arguments.index);
    if let Some(core_count) = arguments.cores {
        let group = index.min(job.relays.len());
        let end = if group < job.relays.len() { (group + 1) * core_count } else { CpuSet::MAX_CPU };
        let mut processors = CpuSet::new();
        (group * core_count..end).for_each(|processor| processors.set(processor));
        sched_setaffinity(None, &processors).with_context(|| format!("--cores {core_count} leaves no processor"))?;
    }
    if let Some(rank) = index.checked_sub(job.relays.len()) {
        let local_addresses = Some(vec![Ipv4Addr::LOCALHOST.into()]);
        return stream_messages(JoinOptions {
            submission: Some(0),
            local_addresses,
            ..JoinOptions::new(job, secret, rank as u32)
        });
    }
    let statistics = Some((get_sample_path(directory, index), SAMPLE_INTERVAL));
    let options = RelayOptions { bulk_worker_count: arguments.threads, statistics, ..RelayOptions::default() };
    let _relay = Relay::start(job, index, &secret, options)?;
    loop {
        thread::park();
    }
}

fn create_contents(rank: u32) -> [Arc<[u64]>; CONTENT_COUNT] {
    let mut generator = SmallRng::seed_from_u64(rank.into());
    std::array::from_fn(|_| (0..MESSAGE_VALUE_COUNT).map(|_| generator.random()).collect())
}

fn stream_messages(options: JoinOptions) -> anyhow::Result<()> {
    let session = Session::join_with_options(options)?;
    let world = session.get_world();
    let peer = (world.get_rank() + world.get_size() / 2) % world.get_size();
    let (outgoing, expected) = (create_contents(world.get_rank()), create_contents(peer));
    let (mut requests, mut buffers) = (VecDeque::new(), vec![vec![0u64; MESSAGE_VALUE_COUNT]; WINDOW_LENGTH]);
    for index in (0..CONTENT_COUNT).cycle() {
        let receive = world.start_receive(peer, 0, buffers.pop().expect("the window has a free buffer"))?;
        requests.push_back((index, receive, world.start_send(peer, 0, outgoing[index].clone())?));
        if buffers.is_empty()
            && let Some((index, receive, send)) = requests.pop_front()
        {
            let completion = receive.wait_completion();
            completion.result.and(send.wait_completion().result)?;
            ensure!(*completion.buffer == *expected[index], "a message from rank {peer} has wrong contents");
            buffers.push(completion.buffer);
        }
    }
    Ok(())
}
