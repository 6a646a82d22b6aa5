//! The three ways to drain a relay.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use farlink_config::{Alarm, BulkTransport, Sensor, SensorSource, Thresholds};
use farlink_proto::DrainState;
use farlink_relay::Sample;
use farlink_relay::health::{JobHealth, Surveyor};
use rustix::process::{Signal, kill_process};

use crate::fixture::{Deployment, RelayProcess, TEST_TIMEOUT, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, join_ranks};
use crate::security::{create_tampering_filter, start_proxy, start_proxy_with_segment_size};

fn create_sensor(name: &str, source: SensorSource) -> Sensor {
    let thresholds = Thresholds { clear: 75.0, warning: 85.0, critical: 95.0 };
    Sensor {
        relays: vec!["ocean-1".into()],
        interval: Duration::from_millis(20),
        ..Sensor::new(name.into(), source, thresholds)
    }
}

#[test]
fn drained_relay_is_still_the_last_resort_and_resumes() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    assert_contains(&deployment.run_command(&["drain", "--name", "ocean-1"], 0), "is drained");
    deployment.wait_for_report("DEGRADED: relay ocean-1 is drained: operator request");
    ranks[0].transfer_message(&ranks[1]);
    deployment.run_command(&["drain", "--name", "ocean-1", "--resume"], 0);
    assert_eq!(deployment.get_status(0).drain_state, DrainState::Serving);
    assert_contains(&deployment.run_command(&["drain", "--name", "ocean-9"], 2), "unknown relay");
}

#[test]
fn alarm_drains_until_it_clears_while_other_sensors_hang_or_fail() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let [reading_path, pipe_path] = ["temperature", "pipe"].map(|name| deployment.directory.path().join(name));
    // Opening a pipe without a writer blocks forever, like a hung driver.
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe_path, rustix::fs::Mode::RWXU).unwrap();
    deployment.job.sensors = vec![
        create_sensor("hung", SensorSource::File(pipe_path)),
        create_sensor("broken", SensorSource::Command(["sh", "-c", "echo 99; exit 1"].map(String::from).into())),
        create_sensor("cpu", SensorSource::Command(vec!["cat".into(), reading_path.display().to_string()])),
    ];
    fs::write(&reading_path, "50\n").unwrap();
    let mut relays = deployment.start_relays();
    deployment.wait_for_report("ocean-1 sensor cpu: 50 (Normal)");
    deployment.wait_for_report("ocean-1 sensor broken: unreadable: sh: exit status: 1");
    assert_eq!(deployment.get_status(0).drain_state, DrainState::Serving);

    fs::write(&reading_path, "96\n").unwrap();
    deployment.wait_for_report("relay ocean-1 is drained: sensor cpu reached 96 (Critical)");
    assert_eq!(deployment.get_status(1).drain_state, DrainState::Serving);
    assert_contains(&deployment.run_command(&["drain", "--name", "ocean-1", "--resume"], 1), "sensor cpu reached 96");

    fs::write(&reading_path, "70\n").unwrap();
    wait_until(|| deployment.get_status(0).drain_state == DrainState::Serving);
    assert!(relays[0].stop_with_signal(Signal::TERM).success());
    assert_eq!(relays[0].read_log().matches("cannot read sensor sensor=\"broken\"").count(), 1);
}

#[test]
fn readings_that_cannot_be_true_neither_drain_a_relay_nor_clear_its_alarm() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let [path, count_path] = ["temperature", "count"].map(|name| deployment.directory.path().join(name));
    let script = format!("cat {path:?}; echo >> {count_path:?}");
    deployment.job.sensors = vec![create_sensor("cpu", SensorSource::Command(vec!["sh".into(), "-c".into(), script]))];
    let relay = deployment.start_relay_with(&deployment.job, 0, &["--metrics", "0"]);
    let supply_reading = |text: &str| {
        let count_readings = || fs::metadata(&count_path).map_or(0, |metadata| metadata.len());
        fs::write(&path, text).unwrap();
        let last_count = count_readings() + u64::from(Alarm::CONFIRMATION_COUNT) + 2;
        wait_until(|| count_readings() >= last_count);
    };
    for (true_reading, expected_level) in [("50", 0.0), ("96", 2.0)] {
        supply_reading(true_reading);
        for false_reading in ["65535", "-273", "-1", "255", "1e30", "NaN", "-inf"] {
            supply_reading(false_reading);
            let metrics =
                ["alarm", "up"].map(|name| relay.fetch_metric(&format!("farlink_sensor_{name}{{sensor=\"cpu\"}}")));
            assert_eq!(metrics, [expected_level, 0.0], "{false_reading} after {true_reading}");
            assert_eq!(deployment.get_status(0).drain_reasons.is_empty(), expected_level == 0.0);
        }
    }
    supply_reading("-273");
    assert_contains(&deployment.get_status(0).annotations[0], "sensor cpu: unreadable: -273 cannot be true");
}

#[test]
fn lasting_reading_beyond_the_range_drains_a_relay_whose_sensor_has_worked() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let path = deployment.directory.path().join("temperature");
    let sensor = create_sensor("cpu", SensorSource::File(path.clone()));
    deployment.job.sensors = vec![Sensor { range: Some([0.0, 100.0]), ..sensor }];
    let _relays = deployment.start_relays();
    for (reading, expected) in [
        ("50", "ocean-1 sensor cpu: 50 (Normal)"),
        ("104", "relay ocean-1 is drained: sensor cpu reached 104 (Warning)"),
        ("50", "HEALTHY"),
    ] {
        fs::write(&path, reading).unwrap();
        deployment.wait_for_report(expected);
    }
}

#[test]
fn sensor_commands_of_a_job_file_that_others_can_write_are_never_run() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let [path, marker_path] = ["job.toml", "marker"].map(|name| deployment.directory.path().join(name));
    let words = ["sh", "-c", &format!("touch {marker_path:?}; echo 50")].map(String::from);
    deployment.job.sensors = vec![create_sensor("cpu", SensorSource::Command(words.into()))];
    fs::write(&path, deployment.job.to_toml()).unwrap();
    let run_command = |mode, arguments: &[&str], expected_code| {
        fs::set_permissions(&path, fs::Permissions::from_mode(mode)).unwrap();
        let mut command = std::process::Command::new("timeout");
        command.args(["30", crate::fixture::FARLINK]).args(arguments).arg("--config").arg(&path);
        expect_output(command, expected_code)
    };
    for (words, expected_code) in [(&["check"][..], 1), (&["relay"], 2), (&["relay", "--supervise"], 2)] {
        let output = run_command(0o666, &[words, &["--name", "ocean-1"]].concat(), expected_code);
        assert_contains(&output, "other users can write the job file");
    }
    assert!(!run_command(0o666, &["check", "--name", "atmosphere-1"], 1).contains("other users can write"));
    assert!(!marker_path.exists());
    assert_contains(&run_command(0o644, &["check", "--name", "ocean-1"], 1), "sensor cpu reads 50");
}

#[test]
fn sigterm_drains_without_waiting_for_idle_ranks_to_disconnect() {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let options = ["--drain-timeout", "1h", "--statistics-file", "statistics", "--statistics-interval", "1h"];
    let mut relay = deployment.start_relay_with(&deployment.job, 0, &options);
    let _peer = deployment.start_relay(2);
    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);
    let _sibling = deployment.start_relay(1);
    assert!(relay.stop_with_signal(Signal::TERM).success());
    ranks[0].transfer_message(&ranks[1]);

    let lines = fs::read_to_string(deployment.directory.path().join("statistics")).unwrap();
    let sample: Sample = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    assert!(sample.statistics.outbound_bytes > 0 && sample.resident_bytes > 1 << 20, "{sample:?}");
    assert_eq!(sample.drain_state, DrainState::Drained);
}

#[test]
fn command_sensor_is_read_although_the_parent_ignores_sigchld() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.job.sensors = vec![create_sensor("cpu", SensorSource::Command(vec!["echo".into(), "99".into()]))];
    let _relay = deployment.start_wrapped_relay(&["env", "--ignore-signal=CHLD"], &deployment.job, 0, &[]);
    deployment.wait_for_report("ocean-1 sensor cpu: 99 (Critical)");
}

/// Returns whether `drain` refuses the stop of ocean-1, because its sibling is no route.
fn is_drain_refused(deployment: &Deployment) -> bool {
    let arguments = ["drain", "--name", "ocean-1", "--timeout", "1s"];
    let output = deployment.create_command(&[], &deployment.job, &arguments).output().unwrap();
    output.status.code() == Some(1) && String::from_utf8_lossy(&output.stderr).contains("the only known route")
}

/// The job is idle, so only the route test can show that the short frames of heartbeats prove nothing.
#[test]
fn path_that_damages_only_sealed_payloads_is_no_route() {
    let mut deployment = Deployment::new([1, 1], [2, 1]);
    deployment.job.bulk_transport = BulkTransport::Tcp;
    let (closed_address, remaining_count) = (deployment.reserve_port(), Arc::new(AtomicU64::new(0)));
    let relay = &mut deployment.job.relays[1];
    relay.wan_listen = Some(relay.wan_address.clone());
    relay.wan_address = start_proxy(relay.wan_address.clone(), create_tampering_filter(remaining_count.clone()));
    // Only the atmosphere dials, so every connection of ocean-2 passes the proxy.
    let mut ocean_job = deployment.job.clone();
    ocean_job.relays[2].wan_address = closed_address.into();
    let _relays = [0, 1].map(|relay| deployment.start_relay_with(&ocean_job, relay, &[]));
    let _peer = deployment.start_relay(2);
    let _ranks = join_ranks(&deployment);
    deployment.run_command(&["drain", "--name", "ocean-1"], 0);

    remaining_count.store(u64::MAX, Relaxed);
    deployment.wait_for_report("from relay ocean-2 to relay atmosphere-1, small packets pass");
    wait_until(|| is_drain_refused(&deployment));
    remaining_count.store(0, Relaxed);
    deployment.run_command(&["drain", "--name", "ocean-1"], 0);
}

/// No chunk is sealed at 2 Mbps, but the link may recover after the stop.
#[test]
fn path_that_damages_only_sealed_payloads_is_no_route_while_the_link_is_slow() {
    const BYTE_DURATION: Duration = Duration::from_micros(4);
    let mut deployment = Deployment::new([1, 1], [2, 1]);
    deployment.job.bulk_transport = BulkTransport::Tcp;
    let (closed_address, link) = (deployment.reserve_port(), Arc::new(Mutex::new(())));
    let remaining_counts = [(); 2].map(|()| Arc::new(AtomicU64::new(0)));
    for (relay, remaining_count) in deployment.job.relays.iter_mut().zip(&remaining_counts) {
        let (link, mut change_ciphertext) = (link.clone(), create_tampering_filter(remaining_count.clone()));
        relay.wan_listen = Some(relay.wan_address.clone());
        // One segment of the loopback interface would be long enough to be sealed.
        relay.wan_address = start_proxy_with_segment_size(relay.wan_address.clone(), 1460, move |bytes| {
            let _guard = link.lock();
            std::thread::sleep(BYTE_DURATION * bytes.len() as u32);
            change_ciphertext(bytes);
        });
    }
    let mut ocean_job = deployment.job.clone();
    ocean_job.relays[2].wan_address = closed_address.into();
    let _relays = [0, 1].map(|relay| deployment.start_relay_with(&ocean_job, relay, &[]));
    let _peer = deployment.start_relay(2);
    let ranks = join_ranks(&deployment);
    // The relays measure the link.
    (0..2).for_each(|source| ranks[source].transfer_message(&ranks[1 - source]));
    deployment.run_command(&["drain", "--name", "ocean-1", "--timeout", "2m"], 0);

    remaining_counts[1].store(u64::MAX, Relaxed);
    deployment.run_command(&["drain", "--name", "ocean-1", "--timeout", "1s"], 1);
}

#[test]
fn relay_that_damages_its_output_is_no_route_while_the_job_is_idle() {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let relays = [0, 1, 2].map(|relay| deployment.start_relay_with(&deployment.job, relay, &["--corrupt-on-sigusr1"]));
    let _ranks = join_ranks(&deployment);
    kill_process(relays[1].get_pid(), Signal::USR1).unwrap();
    deployment.wait_for_report("from relay ocean-2 to relay atmosphere-1");
    deployment.run_command(&["check"], 1);
    deployment.run_command(&["drain", "--name", "ocean-1", "--timeout", "1s"], 1);
    wait_until(|| is_drain_refused(&deployment));
    deployment.run_command(&["drain", "--name", "ocean-1", "--resume"], 0);
    assert_contains(&deployment.run_command(&["drain", "--name", "ocean-2"], 0), "is drained");
}

#[test]
fn corrupt_frame_at_a_rank_reaches_status_metrics_and_the_log() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let options = ["--corrupt-on-sigusr1", "--metrics", "0"];
    let relays = [0, 1].map(|relay| deployment.start_relay_with(&deployment.job, relay, &options));
    let ranks = join_ranks(&deployment);
    kill_process(relays[1].get_pid(), Signal::USR1).unwrap();
    wait_until(|| {
        ranks[0].transfer_message(&ranks[1]);
        ranks[1].count_corrupt_frames() > 0
    });
    wait_until(|| relays[1].fetch_metric("farlink_corrupt_frames_total") == ranks[1].count_corrupt_frames() as f64);
    wait_until(|| relays[1].read_log().contains("a rank got a corrupt frame from this relay"));
    deployment.wait_for_report("DEGRADED: ranks got corrupt frames from relay atmosphere-1");
}

/// Returns a job whose relay ocean-1 is drained, and whose tests of the routes take 8 s, because ocean-2 fails them.
fn start_job_with_a_long_route_test() -> (Deployment, [RelayProcess; 3], Vec<Rank>) {
    let deployment = Deployment::new([1, 1], [2, 1]);
    let relays = [0, 1, 2].map(|relay| deployment.start_relay_with(&deployment.job, relay, &["--corrupt-on-sigusr1"]));
    let ranks = join_ranks(&deployment);
    deployment.run_command(&["drain", "--name", "ocean-1"], 0);
    kill_process(relays[1].get_pid(), Signal::USR1).unwrap();
    deployment.wait_for_report("from relay ocean-2 to relay atmosphere-1");
    (deployment, relays, ranks)
}

#[test]
fn wait_for_a_route_test_ends_at_its_deadline() {
    let (deployment, _relays, _ranks) = start_job_with_a_long_route_test();
    let (job, secret) = (Arc::new(deployment.job.clone()), deployment.secret.clone());
    let answers = Surveyor { job, secret, timeout: TEST_TIMEOUT, site: None }.test_routes_until(Instant::now());
    assert!(!JobHealth::evaluate_answers(&deployment.job, &answers).has_route_table);
}

/// Correct: the command ends after 1 s.
#[test]
fn known_issue_test_of_the_routes_outlasts_a_short_drain_timeout() {
    let (deployment, _relays, _ranks) = start_job_with_a_long_route_test();
    wait_until(|| {
        let start_time = Instant::now();
        is_drain_refused(&deployment) && start_time.elapsed() > Duration::from_secs(5)
    });
}
