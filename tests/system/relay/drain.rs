//! The three ways to drain a relay.

use std::fs;
use std::time::Duration;

use farlink_config::{Alarm, Sensor, SensorSource, Thresholds};
use farlink_proto::DrainState;
use farlink_relay::Sample;
use rustix::process::Signal;

use crate::fixture::{Deployment, assert_contains, wait_until};
use crate::ranks::join_ranks;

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
