//! `farlink status`, `farlink check` and the metrics.

use std::fs;
use std::io::Write;
use std::net::{SocketAddr, TcpStream};
use std::process::{Command, Stdio};

use farlink_config::{Job, Secret};
use farlink_testbed::{Host, LinkSettings, Network, NetworkOptions};
use rustix::process::Signal;
use serde_json::Value;

use crate::fixture::{Deployment, FARLINK, RelayProcess, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};

#[test]
fn status_names_missing_ranks_dead_relays_silent_ranks_and_outages() {
    let deployment = Deployment::new([2, 2], [2, 1]);
    assert_contains(&deployment.run_command(&["status"], 1), "UNKNOWN: no relay answers");
    let mut relays = deployment.start_relays();
    let mut ranks: Vec<_> = (0..3).map(|index| Rank::start(&deployment, index)).collect();
    assert_contains(&deployment.wait_for_report(", waiting for rank 3 of site atmosphere"), "HEALTHY: joining for ");
    let mut waiter = deployment.create_command(&[], &deployment.job, &["check", "--wait-for", "atmosphere"]);
    let mut waiter = waiter.stdout(Stdio::piped()).spawn().unwrap();
    deployment.run_command(&["check", "--wait-for", "ocean"], 0);
    assert_eq!(waiter.try_wait().unwrap(), None);

    ranks.push(Rank::start(&deployment, 3));
    let output = waiter.wait_with_output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), "all ranks of site atmosphere have started");
    deployment.wait_for_report("HEALTHY: running, 4 of 4 ranks connected, all 3 relays up");
    let report: Value = serde_json::from_str(&deployment.run_command(&["status", "--json"], 0)).unwrap();
    assert_eq!(report["ranks"]["connected"], serde_json::json!([[0, 3]]));

    drop(relays.remove(0));
    assert_contains(&deployment.wait_for_report("DEGRADED: relay ocean-1 gives no status"), "is the relay running?");
    drop(ranks.remove(1));
    deployment.wait_for_report("STALLED: no relay hears rank 1 of site ocean");
    drop(relays.pop());
    deployment.wait_for_report("STALLED: the link from ocean to atmosphere has made no progress for");
    let report: Value = serde_json::from_str(&deployment.run_command(&["status", "--json"], 1)).unwrap();
    assert_eq!(report["condition"], "stalled");
    assert_eq!(report["ranks"]["silent"], serde_json::json!([[1, 1]]));
    assert!((400..600).contains(&report["links"][0]["seconds_left"].as_u64().unwrap()), "{report}");
}

#[test]
fn status_reports_a_start_that_exec_ends() {
    for (program, temporary_directory, exit_code) in
        [("./missing", "", 127), ("./job.toml", "", 126), ("true", "job.toml", 1)]
    {
        let deployment = Deployment::new([1, 1], [1, 1]);
        let _relays = deployment.start_relays();
        finalize_ranks(join_ranks(&deployment));
        deployment.wait_for_report("HEALTHY: finished");
        fs::write(deployment.directory.path().join("job.toml"), deployment.job.to_toml()).unwrap();
        let mut command = Command::new(FARLINK);
        command.args(["exec", "--config=job.toml", "--site=atmosphere", program]).current_dir(&deployment.directory);
        command.env("TMPDIR", deployment.directory.path().join(temporary_directory));
        expect_output(command, exit_code);
        let cause = format!("rank 1 of site atmosphere (its rank 0) ended (exit status: {exit_code}) before it joined");
        deployment.wait_for_report(&format!("FAILED: {cause}"));
    }
}

#[test]
fn commands_need_the_same_secret_and_job() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let (mut other_secret, mut other_name) = (deployment.job.clone(), deployment.job.clone());
    other_secret.secret_file.set_extension("other");
    Secret::generate().save(&other_secret.secret_file).unwrap();
    other_name.name += "-2";
    for (job, cause) in [(other_secret, "authentication failed"), (other_name, "the job files differ")] {
        for arguments in [&["status"][..], &["drain", "--name", "ocean-1"], &["check", "--wait-for", "ocean"]] {
            assert_contains(&expect_output(deployment.create_command(&[], &job, arguments), 1), cause);
        }
    }
    assert_eq!(deployment.get_status(0).drain_reasons, [""; 0]);
}

#[test]
fn refusal_names_only_the_key_that_differs() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _ocean_relay = deployment.start_relay(0);
    let (mut other_timeout, mut other_size) = (deployment.job.clone(), deployment.job.clone());
    other_timeout.failure_timeout *= 12;
    other_size.sites[1].ranks.end += 2;
    for (job, difference) in [
        (other_timeout, "the job files differ in failure_timeout (10m at that relay, 2h here)"),
        (other_size, "the job files differ in ranks of site atmosphere (1 at that relay, 3 here)"),
    ] {
        let relay = deployment.start_relay_with(&job, 1, &[]);
        wait_until(|| relay.read_log().contains(&format!("{difference}\"")));
        assert_contains(&expect_output(deployment.create_command(&[], &job, &["status"]), 1), difference);
    }
}

#[test]
fn dial_error_names_the_address_in_the_copy_of_the_relay() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let (mut job, forwarded_address) = (deployment.job.clone(), deployment.reserve_port());
    job.relays[1].wan_address = forwarded_address.into();
    let _relay = deployment.start_relay_with(&job, 0, &[]);
    let expected = format!("cannot reach relay atmosphere-1: wan_address {forwarded_address}: Connection refused");
    assert_contains(&deployment.run_command(&["check", "--site", "ocean"], 1), &expected);
}

#[test]
fn offline_check_prints_the_normalized_job_without_the_secret() {
    let deployment = Deployment::new([1, 2], [1, 1]);
    assert_eq!(Job::parse(&deployment.run_command(&["check", "--offline"], 0), "/").unwrap(), deployment.job);
    let text = deployment.run_command(&["check", "--offline", "--json"], 0);
    let job: Value = serde_json::from_str(&text).unwrap();
    assert_eq!((&job["failure_timeout"], &job["site"][1]["ranks"]), (&"10m".into(), &2.into()));
    assert!(!text.contains(fs::read_to_string(&deployment.job.secret_file).unwrap().trim()));
    fs::write(&deployment.job.secret_file, "short").unwrap();
    assert_contains(&deployment.run_command(&["check", "--offline"], 2), "64 hexadecimal digits");
}

#[test]
fn metrics_count_traffic_and_cover_the_example_alerts() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let sensor = "[[sensor]]\nname = 'cpu'\ncommand = ['echo', '42']\nclear = 75\nwarning = 85";
    deployment.job = Job::parse(&format!("{}\n{sensor}", deployment.job.to_toml()), "/").unwrap();
    let relays = [deployment.start_relay_with(&deployment.job, 0, &["--metrics", "0"]), deployment.start_relay(1)];
    let ranks = join_ranks(&deployment);
    assert_eq!(relays[0].fetch_metric("farlink_inbound_bytes_total"), 0.0);
    ranks[1].transfer_message(&ranks[0]);
    assert!(relays[0].fetch_metric("farlink_inbound_bytes_total") > 0.0);
    assert_contains(&deployment.run_command(&["check", "--name", "ocean-1"], 0), "sensor cpu reads 42");
    assert_eq!(relays[0].fetch_metric("farlink_sensor_reading{sensor=\"cpu\"}"), 42.0);

    let metrics = relays[0].fetch_metrics();
    let rules = fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("farlink_")).collect();
    assert!(names.len() > 5, "{names:?}");
    for name in names {
        assert!([' ', '{'].iter().any(|end| metrics.contains(&format!("\n{name}{end}"))), "{name} is not exported");
    }
}

#[test]
fn slow_clients_neither_block_a_scrape_nor_accumulate() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let relay = deployment.start_relay_with(&deployment.job, 0, &["--metrics", "0"]);
    let clients: Vec<_> = (0..40).map(|_| TcpStream::connect(relay.find_metrics_address()).unwrap()).collect();
    std::thread::scope(|scope| {
        let scrape = scope.spawn(|| relay.fetch_metric("farlink_uptime_seconds"));
        // Each client prolongs its request, which stays far below the size limit, until the scrape has its answer.
        let count_open_clients = || clients.iter().filter(|client| (&mut &**client).write(b"x").is_ok()).count();
        wait_until(|| count_open_clients() <= 16 && scrape.is_finished());
    });
}

#[test]
fn check_reports_a_path_that_loses_large_packets() {
    let link = LinkSettings { max_packet_size: Some(1000), ..LinkSettings::default() };
    let options =
        NetworkOptions { gateway_counts: vec![1, 1], mtu: 9000, link, force_proxy: true, ..Default::default() };
    let network = Network::start(&options).unwrap();
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    for (index, relay) in deployment.job.relays.iter_mut().enumerate() {
        let address = SocketAddr::from(([127, 0, 0, 1], relay.wan_address.get_port()));
        let route = network.create_route(Host::Gateway(1 - index), Host::Gateway(index), address).unwrap();
        (relay.wan_listen, relay.wan_address) = (Some(address.into()), route.into());
    }
    let _relays = deployment.start_relays();
    wait_until(|| deployment.get_status(0).peers[0].is_live);
    assert_contains(&deployment.run_command(&["check", "--site", "ocean"], 1), "large packets are lost");
}

/// Returns a running job in which rank 0 reaches only relay 0, rank 2 only relay 3, and those relays have no path.
pub fn start_job_without_common_route(run_name: Option<&str>) -> (Deployment, [RelayProcess; 4], Vec<Rank>) {
    let mut deployment = Deployment::new([2, 2], [2, 2]);
    deployment.job.run_name = run_name.map(|name| name.parse().unwrap());
    let (closed_address, job) = (deployment.reserve_port(), deployment.job.clone());
    let mut relays = [0, 1, 2, 3].map(|relay| deployment.start_relay_with(&job, relay, &["--metrics", "0"]));
    let ranks = [(0, Some(1_usize)), (1, None), (2, Some(2)), (3, None)].map(|(rank, unreachable_relay)| {
        if let Some(relay) = unreachable_relay {
            deployment.job.relays[relay].lan_address = closed_address.into();
        }
        let rank = Rank::start(&deployment, rank);
        deployment.job = job.clone();
        rank
    });
    ranks.iter().for_each(Rank::wait_for_join);
    deployment.wait_for_report("is unreachable from rank 0 of site ocean");
    for (relay, peer) in [(0, 3), (3, 0)] {
        let mut job = job.clone();
        job.relays[peer].wan_address = closed_address.into();
        relays[relay].stop_with_signal(Signal::KILL);
        relays[relay] = deployment.start_relay_with(&job, relay, &["--metrics", "0"]);
    }
    (deployment, relays, ranks.into())
}

#[test]
fn status_names_ranks_without_a_common_route() {
    let (deployment, _relays, _ranks) = start_job_without_common_route(None);
    let expected = "STALLED: the relays of rank 0 of site ocean have no link to those of rank 2 of site atmosphere";
    deployment.wait_for_command_output(&["status", "--site", "ocean"], expected);
    let expected = "(its rank 0) have no link to those of rank 0 of site ocean";
    deployment.wait_for_command_output(&["status", "--site", "atmosphere"], expected);
}
