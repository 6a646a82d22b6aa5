//! A job directory, reserved ports and relay processes.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use farlink_config::{Job, Secret};
use farlink_net::OperatorClient;
use farlink_proto::{Network, OperatorRequest, RelayStatus};
use rustix::process::{Pid, Signal, kill_process};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

pub const FARLINK: &str = env!("CARGO_BIN_EXE_farlink");
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < TEST_TIMEOUT, "the condition is still false after {TEST_TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

/// Sites `ocean` and `atmosphere`. The ocean's relays come first.
pub struct Deployment {
    pub job: Job,
    pub secret: Secret,
    pub directory: TempDir,
    /// Bound but not listening: each keeps its port from other tests, and lets a relay bind it.
    reservations: Vec<Socket>,
}

impl Deployment {
    pub fn new(rank_counts: [u32; 2], relay_counts: [usize; 2]) -> Self {
        let directory = TempDir::new().unwrap();
        let (job, secret) = (Job::new("test", directory.path().join("job.secret")), Secret::generate());
        secret.save(&job.secret_file).unwrap();
        let mut deployment = Self { job, secret, directory, reservations: Vec::new() };
        for (index, site) in ["ocean", "atmosphere"].into_iter().enumerate() {
            deployment.job.add_site(site, rank_counts[index]);
            for number in 1..=relay_counts[index] {
                let [lan_address, wan_address] = [(); 2].map(|()| deployment.reserve_port().into());
                deployment.job.add_relay(format!("{site}-{number}"), lan_address, wan_address);
            }
        }
        // The cap keeps the relays' warm-up from occupying the machine.
        deployment.job.links.push(farlink_config::Link { sites: [0, 1], max_rate: "200 Mbps".parse().ok() });
        deployment
    }

    /// Appends a site with one rank and one relay.
    pub fn add_site(&mut self, name: &str) {
        let [lan_address, wan_address] = [(); 2].map(|()| self.reserve_port().into());
        let site = self.job.sites.len();
        self.job.add_site(name, 1);
        self.job.add_relay(format!("{name}-1"), lan_address, wan_address);
        let max_rate = self.job.get_max_rate(0, 1);
        self.job.links.extend((0..site).map(|other| farlink_config::Link { sites: [other, site], max_rate }));
    }

    pub fn reserve_port(&mut self) -> SocketAddr {
        let socket = self.reservations.push_mut(Socket::new(Domain::IPV4, Type::STREAM, None).unwrap());
        socket.bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into()).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket.local_addr().unwrap().as_socket().unwrap()
    }

    /// Returns `farlink` with `arguments` and a copy of `job`, started through the words of `wrapper`.
    pub fn create_command(&self, wrapper: &[&str], job: &Job, arguments: &[&str]) -> Command {
        let (_, path) = tempfile::NamedTempFile::new_in(&self.directory).unwrap().keep().unwrap();
        fs::write(&path, job.to_toml()).unwrap();
        let words = [wrapper, &[FARLINK], arguments].concat();
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).arg("--config").arg(path).env_remove("FARLINK_LOG").current_dir(&self.directory);
        command
    }

    /// Returns standard output followed by standard error, after checking the exit code.
    #[track_caller]
    pub fn run_command(&self, arguments: &[&str], expected_code: i32) -> String {
        expect_output(self.create_command(&[], &self.job, arguments), expected_code)
    }

    /// Repeats `farlink status` until its output contains `expected`, and returns that output.
    #[track_caller]
    pub fn wait_for_report(&self, expected: &str) -> String {
        self.wait_for_command_output(&["status"], expected)
    }

    #[track_caller]
    pub fn wait_for_command_output(&self, arguments: &[&str], expected: &str) -> String {
        let start_time = Instant::now();
        loop {
            let output = self.create_command(&[], &self.job, arguments).output().unwrap();
            let report = String::from_utf8(output.stdout).unwrap();
            if report.contains(expected) || start_time.elapsed() > TEST_TIMEOUT {
                assert_contains(&report, expected);
                return report;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Starts a relay with its own copy of the job, and waits until it listens.
    pub fn start_relay_with(&self, job: &Job, relay: usize, options: &[&str]) -> RelayProcess {
        self.start_wrapped_relay(&[], job, relay, options)
    }

    /// `wrapper` must replace itself with the relay.
    pub fn start_wrapped_relay(&self, wrapper: &[&str], job: &Job, relay: usize, options: &[&str]) -> RelayProcess {
        let log = tempfile::NamedTempFile::new_in(&self.directory).unwrap();
        let arguments = [&["relay", "--name", &job.relays[relay].name], options].concat();
        let child = self.create_command(wrapper, job, &arguments).stderr(File::create(&log).unwrap()).spawn().unwrap();
        let mut process = RelayProcess { child, log };
        wait_until(|| process.read_log().contains("relay is listening") || process.child.try_wait().unwrap().is_some());
        assert_contains(&process.read_log(), "relay is listening");
        process
    }

    /// Starts a relay that logs to `stderr`, and does not wait for it.
    pub fn spawn_relay_with_stderr(&self, relay: usize, stderr: File) -> RelayProcess {
        let mut command = self.create_command(&[], &self.job, &["relay", "--name", &self.job.relays[relay].name]);
        let log = tempfile::NamedTempFile::new_in(&self.directory).unwrap();
        RelayProcess { child: command.stderr(stderr).spawn().unwrap(), log }
    }

    pub fn start_relay(&self, relay: usize) -> RelayProcess {
        self.start_relay_with(&self.job, relay, &[])
    }

    pub fn start_relays(&self) -> Vec<RelayProcess> {
        (0..self.job.relays.len()).map(|relay| self.start_relay(relay)).collect()
    }

    /// Does what the supervisor of an ocean rank does.
    pub fn report_early_exit(&self, rank: u32, status: &str) {
        let request = OperatorRequest::ReportEarlyExit { rank, status: status.to_owned(), launch: Default::default() };
        OperatorClient::new(&self.job, &self.secret, TEST_TIMEOUT).send_request(0, Network::Lan, request).unwrap();
    }

    pub fn get_status(&self, relay: usize) -> RelayStatus {
        let client = OperatorClient::new(&self.job, &self.secret, TEST_TIMEOUT);
        client.send_request(relay, Network::Lan, OperatorRequest::GetStatus).unwrap()
    }
}

#[track_caller]
pub fn expect_output(mut command: Command, expected_code: i32) -> String {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_code), "{text}");
    text
}

/// Dropping it kills the process.
pub struct RelayProcess {
    child: Child,
    log: tempfile::NamedTempFile,
}

impl RelayProcess {
    pub fn get_pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    pub fn read_log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub fn count_descriptors(&self) -> usize {
        fs::read_dir(format!("/proc/{}/fd", self.child.id())).unwrap().count()
    }

    pub fn stop_with_signal(&mut self, signal: Signal) -> ExitStatus {
        kill_process(self.get_pid(), signal).unwrap();
        wait_until(|| self.child.try_wait().unwrap().is_some());
        self.child.wait().unwrap()
    }

    /// Returns the address of a relay that was started with `--metrics 0`.
    pub fn find_metrics_address(&self) -> SocketAddr {
        let log = self.read_log();
        let address = log.split_once("serving metrics address=").unwrap().1.lines().next().unwrap();
        assert!(address.starts_with("127.0.0.1:"), "{address}");
        address.parse().unwrap()
    }

    pub fn fetch_metrics(&self) -> String {
        use std::io::{Read, Write};
        let mut stream = std::net::TcpStream::connect(self.find_metrics_address()).unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    pub fn fetch_metric(&self, name: &str) -> f64 {
        let metrics = self.fetch_metrics();
        metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok()).expect(name)
    }
}

impl Drop for RelayProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
        if std::thread::panicking() {
            eprintln!("{}", self.read_log());
        }
    }
}
