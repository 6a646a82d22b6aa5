//! What `farlink bench` runs its processes on: the emulator, and the limits of the emulated hosts.

use std::fs;

use clap::ValueEnum;
use farlink_config::ConfigError;
use farlink_scenario::Link;
use farlink_testbed::{Network, NetworkOptions, Restrictions, RunOptions};

/// Above this rate, in bits per second, the packet emulator takes too many cores from the job.
const MAX_PACKET_EMULATOR_RATE: u64 = 10_000_000_000;
/// The default `net.core.rmem_max` and `wmem_max` of the kernels that enterprise distributions have.
const DEFAULT_SOCKET_BUFFER_LIMIT: u64 = 212_992;

#[derive(clap::Args)]
#[command(next_help_heading = "Emulation")]
pub struct EnvironmentArguments {
    /// What emulates the link [default: delay-line above 10 Gbps without loss, otherwise packet]
    #[arg(long, value_name = "KIND", conflicts_with = "proxy")]
    emulator: Option<EmulatorKind>,
    /// Use the TCP proxy even where an emulator is permitted
    #[arg(long)]
    proxy: bool,
    /// The TCP congestion control of the emulated hosts and the relays, such as reno
    #[arg(long, value_name = "NAME", conflicts_with_all = ["proxy", "without_bbr"])]
    congestion_control: Option<String>,
    /// Run the relays and ranks as an ordinary user, with default priority, TCP buffers and pipe quota
    #[arg(long, overrides_with = "privileged", conflicts_with = "proxy")]
    unprivileged: bool,
    /// Undo the --unprivileged of a case
    #[arg(long)]
    privileged: bool,
    /// Make the hosts use CUBIC, and refuse every request for another congestion control
    #[arg(long, overrides_with = "with_bbr", conflicts_with = "proxy")]
    without_bbr: bool,
    /// Undo the --without-bbr of a case
    #[arg(long)]
    with_bbr: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum EmulatorKind {
    /// Models every packet; up to about 10 Gbps
    Packet,
    /// Carries 100 Gbps, but has no loss, and needs root
    DelayLine,
}

impl EnvironmentArguments {
    /// Chooses the emulator for `link`, and prints what limits the result.
    pub fn create_run_options(&self, link: &Link) -> Result<RunOptions, ConfigError> {
        let restrictions = Restrictions { is_unprivileged: self.unprivileged, forbids_bbr: self.without_bbr };
        if self.unprivileged {
            eprintln!("Relays and ranks run without privileges{}", describe_global_limits());
        }
        Ok(RunOptions {
            force_proxy: self.proxy,
            uses_delay_line: self.choose_emulator(link)? == EmulatorKind::DelayLine,
            congestion_control: self.congestion_control.clone(),
            restrictions,
            ..RunOptions::default()
        })
    }

    fn choose_emulator(&self, link: &Link) -> Result<EmulatorKind, ConfigError> {
        match self.emulator {
            Some(EmulatorKind::DelayLine) if link.loss > 0.0 => {
                Err(ConfigError::new("the delay line cannot lose single packets, so --loss needs --emulator packet"))
            }
            Some(kind) => Ok(kind),
            None if self.proxy || link.rate.get_bits_per_second() <= MAX_PACKET_EMULATOR_RATE => {
                Ok(EmulatorKind::Packet)
            }
            None => {
                let options = NetworkOptions { uses_delay_line: true, ..NetworkOptions::default() };
                let obstacle = match link.loss > 0.0 {
                    true => Some("the delay line cannot lose single packets".to_owned()),
                    false => Network::start(&options).err().map(|error| error.to_string()),
                };
                let Some(obstacle) = obstacle else { return Ok(EmulatorKind::DelayLine) };
                eprintln!(
                    "The emulator may limit a run at {}, because {obstacle}. Compare with --mode tcp.",
                    link.rate
                );
                Ok(EmulatorKind::Packet)
            }
        }
    }
}

/// Names the limits on socket buffers that exceed their default. They are global, so the testbed leaves them.
fn describe_global_limits() -> String {
    let describe_limit = |name| {
        let limit: u64 = fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?.trim().parse().ok()?;
        (limit > DEFAULT_SOCKET_BUFFER_LIMIT).then(|| format!("; net.core.{name} stays at {limit}"))
    };
    ["rmem_max", "wmem_max"].into_iter().filter_map(describe_limit).collect()
}
