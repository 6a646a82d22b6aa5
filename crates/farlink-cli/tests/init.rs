//! `farlink init` and `farlink completions`.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::{Command, Output};

use farlink_config::{Job, Secret};
use tempfile::TempDir;

fn run_farlink(directory: &Path, command_line: &str) -> Output {
    Command::new(env!("CARGO_BIN_EXE_farlink")).current_dir(directory).args(command_line.split(' ')).output().unwrap()
}

#[test]
fn writes_a_valid_job_and_never_overwrites_it() {
    let directory = TempDir::new().unwrap();
    let command_line = "init --site a:480:gw1.example.org,[2001:db8::1] --site b:16 --site c:1 --max-rate 1.25GB/s";
    assert!(run_farlink(directory.path(), command_line).status.success());
    let job = Job::load(directory.path().join("job.toml")).unwrap();
    let secret = Secret::load(&job.secret_file).unwrap();
    assert_eq!(job.get_world_size(), 497);
    assert_eq!(job.relays[1].wan_address.to_string(), "[2001:db8::1]:7401");
    assert_eq!(job.relays[5].lan_address.to_string(), "127.0.0.1:7406");
    assert_eq!(job.get_max_rate(2, 0).unwrap().get_bits_per_second(), 10_000_000_000);

    assert_eq!(run_farlink(directory.path(), "init").status.code(), Some(2));
    assert_eq!(Job::load(directory.path().join("job.toml")).unwrap(), job);
    assert_eq!(Secret::load(&job.secret_file).unwrap().as_bytes(), secret.as_bytes());
}

#[test]
fn gateways_take_ports_and_separate_lan_addresses() {
    let directory = TempDir::new().unwrap();
    let command_line = "init --site a:1:gw1:21400,10.0.0.2/gw2,10.0.0.3:9000/gw2:443 --site b:1:[fd00::1]:500/fd00::2";
    assert!(run_farlink(directory.path(), command_line).status.success());
    let job = Job::load(directory.path().join("job.toml")).unwrap();
    let addresses: Vec<_> =
        job.relays.iter().map(|relay| format!("{} {}", relay.lan_address, relay.wan_address)).collect();
    let expected =
        ["gw1:21400 gw1:21401", "10.0.0.2:7400 gw2:7401", "10.0.0.3:9000 gw2:443", "[fd00::1]:500 [fd00::2]:501"];
    assert_eq!(addresses, expected);
}

#[test]
fn writes_nothing_for_invalid_arguments() {
    let directory = TempDir::new().unwrap();
    for (command_line, expected_cause) in [
        ("init --site a:0", "ranks = 0 is out of range"),
        ("init --site a:1 --site a:1", "duplicate site name"),
        ("init --site a", "expected NAME:RANKS"),
        ("init --site a:1:gw:70000", "not a number up to 65535"),
        ("init --site a:1:gw:65535", "gw:65536"),
        ("init --max-rate 10", "no unit"),
        ("init --config job.secret", "must name a file"),
    ] {
        let output = run_farlink(directory.path(), command_line);
        assert_eq!(output.status.code(), Some(2), "{command_line}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected_cause), "{output:?}");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

/// Generating the script also runs clap's consistency checks on every subcommand.
#[test]
fn completions_cover_subcommand_options() {
    let output = run_farlink(Path::new("."), "completions bash");
    assert!(String::from_utf8_lossy(&output.stdout).contains("--max-rate"), "{output:?}");
}

#[test]
fn equal_lan_hosts_of_two_sites_share_ports_unless_they_are_one_machine() {
    for ([first, second], expected_ports) in [
        (["gw1/gw.example.org", "gw1/gw.example.net"], [7400, 7401]),
        (["[fd00::1]/gw.example.org", "[fd00::1]/gw.example.net"], [7400, 7401]),
        (["gw1/gw.example.org", "gw1/gw.example.org"], [7401, 7402]),
        (["localhost/gw.example.org", "localhost/gw.example.net"], [7401, 7402]),
        (["gw1/gw.example.org", "gw1"], [7401, 7402]),
        (["gw1", "gw1"], [7402, 7403]),
    ] {
        let directory = TempDir::new().unwrap();
        assert!(
            run_farlink(directory.path(), &format!("init --site a:1:{first} --site b:1:{second}")).status.success()
        );
        let relay = &Job::load(directory.path().join("job.toml")).unwrap().relays[1];
        assert_eq!([relay.lan_address.get_port(), relay.wan_address.get_port()], expected_ports, "{first} {second}");
    }
}

#[test]
fn job_file_with_an_unusual_name_loads_or_is_not_written() {
    for (name, is_valid) in [(&b"a\\b.toml"[..], true), (b"a'\"\\n.toml", true), (b"a\xff.toml", false)] {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join(OsStr::from_bytes(name));
        let output =
            Command::new(env!("CARGO_BIN_EXE_farlink")).args(["init", "--config"]).arg(&path).output().unwrap();
        assert_eq!([output.status.success(), path.exists()], [is_valid; 2], "{output:?}");
        assert_eq!(Job::load(&path).and_then(|job| Secret::load(job.secret_file)).is_ok(), is_valid);
    }
}
