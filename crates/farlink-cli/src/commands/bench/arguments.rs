//! The options of `farlink bench`, and the scenario that they describe.

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use clap::ValueEnum;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use farlink_config::{Attachment, BitRate, ConfigError, parse_duration, parse_size};
use farlink_scenario::workload::{Shape, Workload};
use farlink_scenario::{Action, FaultEntry, Link, Scenario};
use farlink_testbed::RunOptions;
use serde::Deserialize;
use serde::de::IntoDeserializer;

use super::cases::create_case_parser;
use super::environment::EnvironmentArguments;
use super::faults::{FaultKind, schedule_faults};
use super::program::ProgramArguments;
use super::{MAIN_JOB_RANK_COUNT, create_main_job};
use crate::report::OutputArguments;

const EXAMPLES: &str = "\
Examples:
  farlink bench                                   An MPI program: 48 + 48 ranks, 3 GB each way, 10 Gbps, 45 ms round trip
  farlink bench --case kilometer --mode mpi,tcp   30 GB out and 13 GB back at 100 Gbps
  farlink bench --ranks 480 --wait waitall
  farlink bench --shape small-fields --derived-types --wildcards --mpirun mpirun.mpich
  farlink bench --mode rust                       The Rust API, with 480 + 480 ranks
  farlink bench --ranks 8 --bytes 200MB --rate 1Gbps --shape zipf --loss 0.1%
  farlink bench --faults kill,cut --idle 17s --html timeline.html
  farlink bench --exchanges 100 --mixed-faults 10
  farlink bench --fields ./fields
  farlink bench --mode mpi,open-mpi,tcp --rounds 3   Side by side, alternately";

/// Native MPIs poll, so they get fewer ranks.
const MPI_RANK_COUNT: u32 = 48;
/// What one stream carries at 45 ms with the default limits on buffers, in bits per second, with some reserve.
const TCP_STREAM_RATE: u64 = 400_000_000;
const MIN_TCP_STREAM_COUNT: u16 = 32;
const MAX_TCP_STREAM_COUNT: u16 = 1024;

/// Measure the coupled exchange with real processes on an emulated link, and verify every byte
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, args_override_self = true)]
pub struct Arguments {
    /// A named set of options, with --unprivileged and --exchanges 4; other options override them
    #[arg(long, value_name = "NAME", value_parser = create_case_parser())]
    pub case: Option<String>,
    /// What runs the exchange; several modes run alternately [default: mpi, or rust if no MPI is installed]
    #[arg(long = "mode", value_name = "MODE", value_delimiter = ',')]
    modes: Vec<Mode>,
    /// How many times each mode runs
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub rounds: u32,
    /// The values of btl_tcp_links with which the open-mpi mode runs
    #[arg(long, value_name = "N", value_delimiter = ',', default_value = "1,4")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub tcp_links: Vec<u32>,
    /// The number of connections of the tcp mode [default: one for each 400 Mbps, and at least 32]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_TCP_STREAM_COUNT)))]
    tcp_streams: Option<u16>,
    /// Run the relays and ranks with this farlink executable, to compare versions on the same emulator and program
    #[arg(long, value_name = "FILE")]
    executable: Option<PathBuf>,
    /// Ranks at each site [default: 48 if a mode uses MPI, otherwise 480]
    #[arg(long, value_name = "N")]
    ranks: Option<u32>,
    /// Relays at each site
    #[arg(long, value_name = "N", default_value_t = 2)]
    relays: usize,
    /// Set attachment in the job: direct, shared or subset
    #[arg(long, value_name = "KIND", value_parser = parse_attachment)]
    attachment: Option<Attachment>,
    /// Set compression = false in the job
    #[arg(long)]
    no_compression: bool,
    /// Seeds the pairs, sizes, payloads, faults and packet loss
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Keep the logs of relays and ranks, and the history, in this directory
    #[arg(long, value_name = "DIRECTORY")]
    log_directory: Option<PathBuf>,
    /// Only write the plan file of the MPI program
    #[arg(long, value_name = "FILE")]
    pub save_plan: Option<PathBuf>,
    #[command(flatten)]
    workload: WorkloadArguments,
    #[command(flatten)]
    pub program: ProgramArguments,
    #[command(flatten)]
    link: LinkArguments,
    #[command(flatten)]
    environment: EnvironmentArguments,
    #[command(flatten)]
    faults: FaultArguments,
    #[command(flatten)]
    pub output: OutputArguments,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Mode {
    /// Farlink's Rust API
    Rust,
    /// The MPI program under `farlink exec`
    Mpi,
    /// The MPI program as one Open MPI job with direct TCP connections
    OpenMpi,
    /// Bare striped TCP between two processes: the practical ceiling
    Tcp,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Workload")]
struct WorkloadArguments {
    /// The number of exchanges
    #[arg(long, value_name = "N", default_value_t = 6)]
    exchanges: u32,
    /// The bulk data that each site sends in one exchange
    #[arg(long, value_name = "SIZE", default_value = "3GB", value_parser = parse_size)]
    bytes: u64,
    /// What the second site sends instead of --bytes; at most as much
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    return_bytes: Option<u64>,
    /// How the bytes are distributed over rank pairs and time
    #[arg(long, default_value = Shape::default().get_name(), value_parser = create_shape_parser())]
    shape: Shape,
    /// Rank pairs that carry bulk data, each way
    #[arg(long, value_name = "N", default_value_t = Workload::default().pairs)]
    pairs: u32,
    /// Bulk messages of each pair
    #[arg(long, value_name = "N", default_value_t = Workload::default().messages_per_pair)]
    messages_per_pair: u32,
    /// The delay of the shapes many-to-one, late-receivers and compute
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = parse_duration)]
    delay: Duration,
    /// Control messages in one exchange, each way
    #[arg(long, value_name = "N", default_value_t = Workload::default().control_messages)]
    control_messages: u32,
    /// The size of a control message, a multiple of 8 B
    #[arg(long, value_name = "SIZE", default_value = "64B", value_parser = parse_size)]
    control_bytes: u64,
    /// Draw the size of each burst's control messages from --control-bytes up to this one
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_control_bytes: Option<u64>,
    /// Send control messages in bursts of one pair, with drawn counts of up to this many
    #[arg(long, value_name = "N", default_value_t = Workload::default().max_control_burst)]
    max_control_burst: u32,
    /// Messages within each site in one exchange
    #[arg(long, value_name = "N", default_value_t = Workload::default().local_messages)]
    local_messages: u32,
    /// The shortest time between exchanges
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    idle: Duration,
    /// Send model output instead of incompressible data: a directory with ocean_1800s.f64 and atmosphere_600s.f64, or
    /// FILE:FIELDSxROWSxCOLUMNS[:INDEX,...] for a raw little-endian f64 array, once for each site
    #[arg(long, value_name = "SOURCE")]
    fields: Vec<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Link")]
struct LinkArguments {
    /// The rate each way, packet headers included
    #[arg(long, default_value_t = Link::default().rate)]
    rate: BitRate,
    /// The propagation delay of both directions together
    #[arg(long, value_name = "DURATION", default_value = "45ms", value_parser = parse_duration)]
    round_trip: Duration,
    /// The capacity of the bottleneck queue, as a time at the rate
    #[arg(long, value_name = "DURATION", default_value = "45ms", value_parser = parse_duration)]
    queue: Duration,
    /// The largest packet
    #[arg(long, value_name = "BYTES", default_value_t = Link::default().mtu)]
    mtu: u32,
    /// The probability of losing a packet, such as 0.001 or 0.1%
    #[arg(long, value_name = "PROBABILITY", default_value = "0", value_parser = parse_probability)]
    loss: f64,
    /// The largest random addition to a packet's delay
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = parse_duration)]
    jitter: Duration,
    /// Set max_rate in the job file; without it the relays estimate the rate
    #[arg(long, value_name = "RATE")]
    max_rate: Option<BitRate>,
    /// Set bulk_transport = "udp" in the job file
    #[arg(long)]
    udp: bool,
    /// Set bulk_transport = "tcp" in the job file
    #[arg(long, conflicts_with = "udp")]
    tcp: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Faults (modes rust and mpi)")]
struct FaultArguments {
    /// Faults that begin at 40% of evenly spaced exchanges
    #[arg(long, value_name = "KIND", value_delimiter = ',')]
    faults: Vec<FaultKind>,
    /// This many seeded faults of all kinds, in evenly spaced exchanges
    #[arg(long, value_name = "N", default_value_t = 0)]
    mixed_faults: u32,
    /// How long each fault lasts [default: the link floor]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    fault_duration: Option<Duration>,
    /// Other users' TCP traffic on the link, each way, for the whole run
    #[arg(long, value_name = "RATE")]
    competing_traffic: Option<BitRate>,
    /// A firewall drops UDP, for the whole run
    #[arg(long)]
    drop_udp: bool,
    /// A firewall removes TCP's window scaling, for the whole run
    #[arg(long)]
    remove_window_scaling: bool,
    /// A policer limits each flow to this rate, for the whole run
    #[arg(long, value_name = "RATE")]
    police_flows: Option<BitRate>,
}

fn create_shape_parser() -> impl TypedValueParser<Value = Shape> {
    let find_shape =
        |name: String| Shape::ALL.into_iter().find(|shape| shape.get_name() == name).ok_or("unknown shape");
    PossibleValuesParser::new(Shape::ALL.map(Shape::get_name)).try_map(find_shape)
}

fn parse_attachment(text: &str) -> Result<Attachment, serde::de::value::Error> {
    Attachment::deserialize(text.into_deserializer())
}

fn parse_probability(text: &str) -> Result<f64, std::num::ParseFloatError> {
    match text.strip_suffix('%') {
        Some(percent) => Ok(percent.trim_end().parse::<f64>()? / 100.0),
        None => text.parse(),
    }
}

impl Arguments {
    pub fn get_modes(&self) -> &[Mode] {
        match &self.modes[..] {
            [] if self.program.is_available_or_configured() => &[Mode::Mpi],
            [] => &[Mode::Rust],
            modes => modes,
        }
    }

    /// Returns whether the result is one full report rather than the table of a comparison.
    pub fn has_full_report(&self) -> bool {
        self.rounds == 1
            && match self.modes[..] {
                [] | [Mode::Rust] => true,
                [Mode::Mpi] => self.output.html.is_some(),
                _ => false,
            }
    }

    /// Returns whether the Rust API runs only because no MPI is installed.
    pub fn lacks_mpi(&self) -> bool {
        self.modes.is_empty() && !self.has_mpi_mode()
    }

    pub fn has_mpi_mode(&self) -> bool {
        self.get_modes().iter().any(|mode| matches!(mode, Mode::Mpi | Mode::OpenMpi))
    }

    pub fn get_tcp_stream_count(&self) -> u16 {
        let count = self.link.rate.get_bits_per_second() / TCP_STREAM_RATE;
        self.tcp_streams.unwrap_or(count.clamp(MIN_TCP_STREAM_COUNT.into(), MAX_TCP_STREAM_COUNT.into()) as u16)
    }

    pub fn create_run_options(&self, scenario: &Scenario) -> Result<RunOptions, ConfigError> {
        Ok(RunOptions {
            executable: self.executable.clone(),
            log_directory: self.log_directory.clone(),
            ..self.environment.create_run_options(&scenario.link)?
        })
    }

    pub fn create_scenario(&self) -> Result<Scenario, ConfigError> {
        let name = self.case.as_deref().unwrap_or("bench");
        let (seed, compression, attachment) = (self.seed, !self.no_compression, self.attachment);
        let mut scenario = Scenario { seed, compression, attachment, ..create_main_job(name) };
        for site in &mut scenario.sites {
            site.ranks = self.ranks.unwrap_or(if self.has_mpi_mode() { MPI_RANK_COUNT } else { MAIN_JOB_RANK_COUNT });
            site.relays = self.relays;
        }
        let LinkArguments { rate, round_trip, queue, mtu, loss, jitter, max_rate, .. } = self.link;
        scenario.link = Link { rate, round_trip, queue, fixed_queue_size: false, mtu, loss, jitter, max_rate };
        if self.link.udp {
            scenario.bulk_transport = farlink_config::BulkTransport::Udp;
        } else if self.link.tcp {
            scenario.bulk_transport = farlink_config::BulkTransport::Tcp;
        }
        let workload = &self.workload;
        scenario.workload = Workload {
            exchanges: workload.exchanges,
            bytes: ByteSize::b(workload.bytes),
            return_bytes: workload.return_bytes.map(ByteSize::b),
            pairs: workload.pairs,
            messages_per_pair: workload.messages_per_pair,
            shape: workload.shape,
            delay: workload.delay,
            control_messages: workload.control_messages,
            control_bytes: ByteSize::b(workload.control_bytes),
            max_control_bytes: workload.max_control_bytes.map(ByteSize::b),
            max_control_burst: workload.max_control_burst,
            local_messages: workload.local_messages,
            idle: workload.idle,
            fields: workload.fields.clone(),
            ..Workload::default()
        };
        scenario.validate()?;
        self.faults.add_faults(&mut scenario)?;
        if !scenario.faults.is_empty() && self.modes.iter().any(|mode| matches!(mode, Mode::OpenMpi | Mode::Tcp)) {
            return Err(ConfigError::new("the fault options apply only to --mode rust and --mode mpi"));
        }
        if self.output.html.is_some() && !self.has_full_report() {
            return Err(ConfigError::new("--html requires --mode mpi or rust, and --rounds 1"));
        }
        Ok(scenario)
    }
}

impl FaultArguments {
    fn add_faults(&self, scenario: &mut Scenario) -> Result<(), ConfigError> {
        let (fault_count, exchanges) =
            (self.faults.len() as u64 + u64::from(self.mixed_faults), scenario.workload.exchanges);
        if fault_count > u64::from(exchanges) {
            let message = format!("{fault_count} faults need as many exchanges, but --exchanges is {exchanges}");
            return Err(ConfigError::new(message));
        }
        let duration = self.fault_duration.unwrap_or(scenario.get_link_floor());
        scenario.faults = schedule_faults(scenario, &self.faults, self.mixed_faults, duration);
        if fault_count > 0 {
            scenario.failure_timeout = scenario.failure_timeout.saturating_add(duration);
        }
        let permanent_faults = [
            self.competing_traffic.map(|rate| (Action::CompetingTraffic, Some(rate))),
            self.drop_udp.then_some((Action::DropUdp, None)),
            self.remove_window_scaling.then_some((Action::RemoveWindowScaling, None)),
            self.police_flows.map(|rate| (Action::PoliceFlows, Some(rate))),
        ];
        let create_entry =
            |(action, rate)| FaultEntry { action, rate, from_launch: Some(true), ..FaultEntry::default() };
        scenario.faults.extend(permanent_faults.into_iter().flatten().map(create_entry));
        Ok(())
    }
}
