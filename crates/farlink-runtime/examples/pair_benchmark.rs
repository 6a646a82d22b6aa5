//! Measures one pair of rank processes. `pair_benchmark.c` runs the same loops on an MPI library.
//!
//! ```text
//! cargo run --release -p farlink-runtime --example pair_benchmark -- shared [CPU CPU]
//! ```
//!
//! `shared` and `tcp` measure the local path, with each rank optionally bound to a processor. `self` measures sends
//! of a rank to itself, `relay` two sites on loopback, and `idle` the processor time of ranks that do nothing.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/common/mod.rs"]
mod common;

use std::error::Error;
use std::net::Ipv4Addr;
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use common::Deployment;
use farlink_codec::Layout;
use farlink_config::RankEnvironment;
use farlink_proto::{Pattern, ReceiveRequest, SendHeader, SendMode, SendRequest};
use farlink_runtime::{Endpoint, JoinOptions, Request};
use rand::RngCore;
use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::{CpuSet, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

const LENGTHS: [usize; 7] = [8, 256, 4 << 10, 32 << 10, 256 << 10, 1 << 20, 16 << 20];
const WINDOW_LENGTH: usize = 16;

/// A completion returns the box, so reusing it keeps allocation out of the measurement.
#[allow(clippy::box_collection)]
type Buffer = Box<Vec<u8>>;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let mode = arguments.first().map_or("shared", String::as_str);
    if env::var_os("FARLINK_RANK").is_some() {
        return run_rank(mode, &arguments);
    }
    let rank_counts: &[u32] = match mode {
        "shared" | "tcp" => &[2],
        "self" => &[1],
        "relay" => &[1, 1],
        "idle" => &[2, 2],
        _ => return Err(format!("mode {mode:?} is not shared, tcp, self, relay or idle").into()),
    };
    let (deployment, directory) = (Deployment::start_relays(rank_counts, |_| {}), tempfile::tempdir()?);
    let config = directory.path().join("job.toml");
    fs::write(&config, deployment.job.to_toml())?;
    deployment.secret.save(directory.path().join(&deployment.job.secret_file))?;
    let mut children = Vec::new();
    for site in &deployment.job.sites {
        for rank in 0..site.ranks.len() as u32 {
            let environment = RankEnvironment {
                config: config.clone(),
                site: site.name.clone(),
                rank,
                submission: Some("benchmark".to_owned()),
                supervisor: None,
            };
            children.push(Command::new(env::current_exe()?).args(&arguments).envs(environment.to_variables()).spawn()?);
        }
    }
    for mut child in children {
        if !child.wait()?.success() {
            return Err("a rank failed".into());
        }
    }
    Ok(())
}

fn run_rank(mode: &str, arguments: &[String]) -> Result<(), Box<dyn Error>> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    let mut options = JoinOptions::from_environment()?;
    if let Some(processor) = arguments.get(1 + options.rank as usize) {
        let mut processors = CpuSet::new();
        processors.set(processor.parse()?);
        sched_setaffinity(None, &processors)?;
    }
    options.local_addresses = Some(vec![Ipv4Addr::LOCALHOST.into()]);
    options.host_name = (mode == "tcp").then(|| options.rank.to_string());
    let pair = Pair(Endpoint::join(options)?);
    match mode {
        "idle" => measure_idle_time(pair.0.get_rank()),
        "self" => pair.measure_self_send(),
        "relay" => {
            pair.measure_relay_latency();
            pair.measure_exchange();
        }
        _ => LENGTHS.into_iter().for_each(|length| pair.measure_length(length)),
    }
    pair.0.finalize().error.map_or(Ok(()), |error| Err(error.into()))
}

fn read_processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("processor time is positive")
}

fn measure_idle_time(rank: u32) {
    thread::sleep(Duration::from_secs(3));
    let (start, duration) = (read_processor_time(), Duration::from_secs(20));
    thread::sleep(duration);
    println!("rank {rank}: {:.4}% of a core", 100.0 * (read_processor_time() - start).div_duration_f64(duration));
}

fn create_buffers(count: usize, length: usize) -> Vec<Buffer> {
    let mut bytes = vec![0; length];
    rand::rng().fill_bytes(&mut bytes);
    vec![Box::new(bytes); count]
}

struct Pair(Endpoint);

impl Pair {
    fn get_peer(&self) -> u32 {
        self.0.get_job().get_world_size() - 1 - self.0.get_rank()
    }

    fn post_send(&self, buffer: Buffer) -> Request {
        let (destination, mode) = (self.get_peer(), SendMode::Standard);
        self.0.post_send(SendRequest { destination, context: 0, tag: 0, layout: Layout::BYTES, mode, buffer })
    }

    fn post_receive(&self, buffer: Buffer) -> Request {
        let pattern = Pattern { source: Some(self.get_peer()), context: 0, tag: Some(0) };
        self.0.post_receive(ReceiveRequest { pattern, group: None, gate: None, buffer })
    }

    fn wait_buffer(&self, mut request: Request) -> Buffer {
        let completion = self.0.wait_request(&mut request);
        completion.result.expect("the operation succeeds");
        completion.buffer.downcast().expect("the buffer has its posted type")
    }

    /// A blocking send, as the Rust API makes it.
    fn send_buffer(&self, buffer: Buffer) -> Buffer {
        let fill = |payload: &mut [u8]| payload.copy_from_slice(&buffer);
        let (layout, mode, length) = (Layout::BYTES, SendMode::Blocking, buffer.len() as u64);
        let is_sent = self
            .0
            .try_send(SendHeader { destination: self.get_peer(), context: 0, tag: 0, layout, mode, length }, fill);
        if is_sent { buffer } else { self.wait_buffer(self.post_send(buffer)) }
    }

    /// A blocking receive, as the Rust API makes it.
    fn receive_buffer(&self, mut buffer: Buffer) -> Buffer {
        let pattern = Pattern { source: Some(self.get_peer()), context: 0, tag: Some(0) };
        let envelope =
            self.0.try_receive(&pattern, None, buffer.len() as u64, |payload| buffer.copy_from_slice(payload));
        if envelope.is_some() { buffer } else { self.wait_buffer(self.post_receive(buffer)) }
    }

    fn run_ping_pong(&self, mut buffer: Buffer, round_count: usize) -> Buffer {
        for step in 0..2 * round_count {
            let is_sender = step % 2 == self.0.get_rank() as usize;
            buffer = if is_sender { self.send_buffer(buffer) } else { self.receive_buffer(buffer) };
        }
        buffer
    }

    /// Prints the one-way time of a ping-pong, and the bandwidth of windows of non-blocking sends.
    fn measure_length(&self, length: usize) {
        let (round_count, is_first) = (((1 << 30) / length).min(200_000), self.0.get_rank() == 0);
        let mut buffers = create_buffers(WINDOW_LENGTH, length);
        let original = buffers[0].clone();
        let buffer = self.run_ping_pong(original.clone(), round_count / 10);
        let start = Instant::now();
        let buffer = self.run_ping_pong(buffer, round_count);
        let latency = start.elapsed().as_secs_f64() / (2 * round_count) as f64;

        let (start, window_count) = (Instant::now(), 2 * round_count / WINDOW_LENGTH);
        for _ in 0..window_count {
            let post = |buffer| if is_first { self.post_send(buffer) } else { self.post_receive(buffer) };
            let requests: Vec<_> = buffers.drain(..).map(post).collect();
            buffers.extend(requests.into_iter().map(|request| self.wait_buffer(request)));
            self.wait_buffer(if is_first { self.post_receive(Box::default()) } else { self.post_send(Box::default()) });
        }
        let bandwidth = (window_count * WINDOW_LENGTH * length) as f64 / start.elapsed().as_secs_f64();
        assert!(buffers.iter().all(|other| *other == buffer) && (!is_first || buffer == original), "wrong payload");
        if is_first {
            println!("{length:>9} bytes {:>10.3} us {:>8.3} GB/s", latency * 1e6, bandwidth / 1e9);
        }
    }

    /// Prints the processor time of one small send and its receive, without any transfer between caches.
    fn measure_self_send(&self) {
        let mut buffers = [Box::new(vec![1; 8]), Box::new(vec![0; 8])];
        let mut best_time = Duration::MAX;
        for _ in 0..300 {
            let start = Instant::now();
            for _ in 0..10_000 {
                let [outgoing, incoming] = buffers;
                buffers =
                    [self.post_send(outgoing), self.post_receive(incoming)].map(|request| self.wait_buffer(request));
            }
            best_time = best_time.min(start.elapsed() / 10_000);
        }
        assert_eq!(*buffers[1], [1; 8]);
        println!("{best_time:?} for each message, in the best of 300 batches");
    }

    /// Prints the one-way time of 8 bytes through two relays, after they have measured the link.
    fn measure_relay_latency(&self) {
        thread::sleep(Duration::from_secs(4));
        let is_first = self.0.get_rank() == 0;
        for pause in [Duration::from_millis(5), Duration::ZERO] {
            let measure_round = |_| {
                thread::sleep(if is_first { pause } else { Duration::ZERO });
                let start = Instant::now();
                self.run_ping_pong(Box::new(vec![0; 8]), 1);
                start.elapsed() / 2
            };
            let mut times: Vec<_> = (0..400).map(measure_round).collect();
            times.sort();
            if is_first {
                println!("one way, after a pause of {pause:?}: p50 {:.0?}, p99 {:.0?}", times[200], times[396]);
            }
        }
    }

    /// Prints the rate and the processor time of exchanges of 1 GiB each way.
    fn measure_exchange(&self) {
        let (mut outgoing, mut incoming) = (create_buffers(64, 16 << 20), create_buffers(64, 16 << 20));
        // Both ranks then send the first rank's bytes, so each can verify what it receives.
        let expected = self.run_ping_pong(outgoing[0].clone(), 1);
        outgoing.iter_mut().for_each(|buffer| buffer.copy_from_slice(&expected));
        for _ in 0..5 {
            incoming.iter_mut().for_each(|buffer| buffer.fill(0));
            self.run_ping_pong(Box::default(), 1);
            let (start, start_processor_time) = (Instant::now(), read_processor_time());
            let receives: Vec<_> = incoming.drain(..).map(|buffer| self.post_receive(buffer)).collect();
            let sends: Vec<_> = outgoing.drain(..).map(|buffer| self.post_send(buffer)).collect();
            incoming.extend(receives.into_iter().map(|request| self.wait_buffer(request)));
            outgoing.extend(sends.into_iter().map(|request| self.wait_buffer(request)));
            let (elapsed, processor_time) = (start.elapsed(), read_processor_time() - start_processor_time);
            assert!(incoming.iter().all(|buffer| *buffer == expected), "wrong payload");
            let (rate, cores) =
                (8.0 * f64::from(1 << 30) / elapsed.as_secs_f64(), processor_time.div_duration_f64(elapsed));
            println!("rank {}: {:.2} Gbps each way, {cores:.2} cores", self.0.get_rank(), rate / 1e9);
        }
    }
}
