//! Timers and TLS do not depend on the wall clock. The test needs libfaketime.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use tempfile::TempDir;

use crate::{FARLINK, create_run_command};

/// The byte order only selects the processes that run through the command that preloads libfaketime. They reconnect
/// after the step, and the cut must then give errors neither early nor late.
const SCENARIO: &str = "
    failure_timeout = '3s'
    expect = 'fails'
    site = [{ name = 'ocean', ranks = 2 }, { name = 'land', ranks = 2, byte_order = 'big', relay_byte_order = 'big' }]
    link = { rate = '400 Mbps' }
    workload = { exchanges = 3, bytes = '30 MB', control_messages = 200 }
    fault = [
        { action = 'restart', relay = 'ocean', exchange = 2, progress = 0.4 },
        { action = 'cut', exchange = 3, progress = 0.4 },
    ]";

#[test]
fn step_of_the_wall_clock_changes_no_timer() {
    for [initial_offset, later_offset] in [["+1d", "-1d"], ["-1d", "+1d"]] {
        let directory = TempDir::new().unwrap();
        let get_path = |name: &str| directory.path().join(name);
        let set_offset = |offset: &str| {
            fs::write(get_path("offset.new"), offset).unwrap();
            fs::rename(get_path("offset.new"), get_path("offset")).unwrap();
        };
        fs::write(get_path("scenario.toml"), SCENARIO).unwrap();
        set_offset(initial_offset);
        let wrapper = format!(
            "env LD_PRELOAD=/usr/$LIB/faketime/libfaketime.so.1 FAKETIME_TIMESTAMP_FILE=offset FAKETIME_NO_CACHE=1 \
             FAKETIME_DONT_FAKE_MONOTONIC=1 '{FARLINK}'"
        );
        let mut command = create_run_command(&[], &get_path("scenario.toml"));
        command.current_dir(&directory).args(["--log-directory", ".", "--big-endian-command", &wrapper]);
        command.stdout(fs::File::create(get_path("report.json")).unwrap()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        for line in BufReader::new(child.stderr.take().unwrap()).lines() {
            if line.unwrap().starts_with("Joined") {
                set_offset(later_offset);
            }
        }
        let status = child.wait().unwrap();

        let report: farlink_scenario::Report =
            serde_json::from_slice(&fs::read(get_path("report.json")).unwrap()).unwrap();
        assert!(status.success(), "{:#?}", report.check);
        assert!(report.measurements.exchanges[1].duration.is_some(), "the job did not survive the reconnection");
        let log = fs::read_to_string(get_path("relay-land-1.log")).unwrap();
        let get_date = |line: Option<&str>| line.unwrap()[.."2000-01-01".len()].to_owned();
        assert_ne!(get_date(log.lines().next()), get_date(log.lines().last()), "the clock did not step:\n{log}");
    }
}
