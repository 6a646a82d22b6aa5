//! One gateway: its relay process across restarts, the faults on both, and the relay's samples.

use std::fs::File;
use std::io::{BufRead, BufReader};

use farlink_proto::OperatorRequest;
use farlink_relay::Sample;
use farlink_scenario::Fault;
use nix::sys::signal::Signal;

use super::deployment::Deployment;
use super::process::{Process, RunState};
use crate::Host;
use crate::priority::request_control_priority;

const SAMPLE_INTERVAL: &str = "50ms";
/// Converts bytes to frames for a `corrupt` fault's probability.
const TYPICAL_FRAME_SIZE: f64 = 65_536.0;

/// One relay process.
struct Incarnation {
    process: Process,
    state: RunState,
    samples: BufReader<File>,
    partial_line: String,
    /// A relay writes its first sample after it has installed its signal handlers and listeners.
    is_ready: bool,
    is_terminated: bool,
    is_drained: bool,
}

impl Incarnation {
    fn is_responsive(&self) -> bool {
        self.is_ready && self.state == RunState::Running
    }
}

pub struct Gateway<'a> {
    deployment: &'a Deployment<'a>,
    index: usize,
    machine_state: RunState,
    incarnation: Option<Incarnation>,
    /// The samples of each incarnation.
    samples: Vec<Vec<Sample>>,
    /// Frames still to corrupt, and the gateway's byte count when that was computed.
    corruption: Option<(f64, u64)>,
    /// Describes an exit that no fault explains. The relay is not restarted after it.
    pub crash: Option<String>,
}

impl<'a> Gateway<'a> {
    pub fn new(deployment: &'a Deployment<'a>, index: usize) -> Self {
        let machine_state = RunState::Running;
        Self { deployment, index, machine_state, incarnation: None, samples: Vec::new(), corruption: None, crash: None }
    }

    /// Brings the machine and the relay into the state that the active `faults` require.
    pub fn apply_faults<'f>(&mut self, faults: impl Iterator<Item = &'f Fault> + Clone) -> anyhow::Result<()> {
        let (deployment, index) = (self.deployment, self.index);
        let (machine_state, state) =
            RunState::derive_from_faults(faults.clone(), |target| target.get_relay() == Some(index));
        let has_fault = |expected: Fault| faults.clone().any(|fault| *fault == expected);
        let (is_terminated, is_drained) =
            (has_fault(Fault::Terminate { relay: index }), has_fault(Fault::Drain { relay: index }));

        self.machine_state.update_host(machine_state, &deployment.network, Host::Gateway(index))?;
        self.poll_process()?;
        if self.incarnation.is_none() && state == RunState::Running && !is_terminated && self.crash.is_none() {
            self.incarnation = Some(self.start_relay()?);
        }
        let Some(relay) = &mut self.incarnation else { return Ok(()) };
        // A killed relay is replaced only after it has exited, and has so released its ports.
        if relay.state != state && relay.state != RunState::Dead {
            relay.state = state;
            relay.process.send_signal(state.get_signal());
        }
        if !relay.is_responsive() {
            return Ok(());
        }
        if is_terminated && !relay.is_terminated {
            relay.is_terminated = true;
            relay.process.send_signal(Signal::SIGTERM);
        }
        if relay.is_drained != is_drained
            && deployment.send_operator_request(index, OperatorRequest::SetDrain(is_drained)).is_some()
        {
            relay.is_drained = is_drained;
        }

        // Each SIGUSR1 corrupts one frame. The first is sent at once, so that even a short fault has an effect.
        let probabilities = faults.filter_map(|fault| match fault {
            Fault::Corrupt { relay, probability } if *relay == index => Some(*probability),
            _ => None,
        });
        self.corruption = probabilities.reduce(f64::max).map(|probability| {
            let byte_count = deployment.network.get_received_bytes(Host::Gateway(index));
            let (mut frame_count, previous_byte_count) = self.corruption.unwrap_or((1.0, byte_count));
            frame_count += probability * (byte_count - previous_byte_count) as f64 / TYPICAL_FRAME_SIZE;
            if frame_count >= 1.0 {
                frame_count -= 1.0;
                relay.process.send_signal(Signal::SIGUSR1);
            }
            (frame_count, byte_count)
        });
        Ok(())
    }

    fn start_relay(&mut self) -> anyhow::Result<Incarnation> {
        let (deployment, relay) = (self.deployment, &self.deployment.job.relays[self.index]);
        let samples_path = deployment.get_relay_path(self.index, "jsonl");
        File::create(&samples_path)?;
        let mut command = deployment.create_command(&[], deployment.scenario.sites[relay.site].relay_byte_order);
        command.envs(
            deployment.options.congestion_control.iter().map(|name| (farlink_net::CONGESTION_CONTROL_VARIABLE, name)),
        );
        command.args([
            "relay",
            "--name",
            &relay.name,
            // The default of a real gateway, however few cores this machine has.
            "--threads",
            "4",
            "--corrupt-on-sigusr1",
            "--statistics-interval",
            SAMPLE_INTERVAL,
        ]);
        command
            .arg("--config")
            .arg(deployment.get_relay_path(self.index, "toml"))
            .arg("--statistics-file")
            .arg(&samples_path);
        let log_path = deployment.redirect_output(&mut command, &format!("relay-{}", relay.name))?;
        self.samples.push(Vec::new());
        Ok(Incarnation {
            process: Process::start(&deployment.network, Host::Gateway(self.index), &mut command, Some(log_path))?,
            state: RunState::Running,
            samples: BufReader::new(File::open(samples_path)?),
            partial_line: String::new(),
            is_ready: false,
            is_terminated: false,
            is_drained: false,
        })
    }

    /// Reads new samples, and notices the relay's exit.
    pub fn poll_process(&mut self) -> anyhow::Result<()> {
        let (Some(relay), Some(samples)) = (&mut self.incarnation, self.samples.last_mut()) else { return Ok(()) };
        let exit_status = relay.process.poll_exit()?;
        while relay.samples.read_line(&mut relay.partial_line)? > 0 && relay.partial_line.ends_with('\n') {
            samples.push(serde_json::from_str(&std::mem::take(&mut relay.partial_line))?);
            let is_privileged = !self.deployment.options.restrictions.is_unprivileged;
            if !std::mem::replace(&mut relay.is_ready, true) && exit_status.is_none() && is_privileged {
                request_control_priority(relay.process.get_id());
            }
        }
        if let Some(status) = exit_status {
            // A machine loses its interfaces before its relay is killed, so a starting relay can fail to listen.
            let is_killed = relay.state == RunState::Dead || self.machine_state == RunState::Dead;
            if !(is_killed || (relay.is_terminated && status.success())) {
                let name = format!("relay {}", self.deployment.job.relays[self.index].name);
                self.crash = Some(relay.process.describe_exit(&name, status));
            }
            self.incarnation = None;
        }
        Ok(())
    }

    /// Returns whether the relay answers operator requests.
    pub fn is_responsive(&self) -> bool {
        self.incarnation.as_ref().is_some_and(Incarnation::is_responsive)
    }

    /// Kills the relay, and returns the samples of each of its incarnations.
    pub fn into_samples(self) -> Vec<Vec<Sample>> {
        self.samples
    }
}
