//! Addresses, restarts, failed handshakes and descriptor limits.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use farlink_config::{Address, Secret};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, prlimit};

use crate::fixture::{Deployment, RelayProcess, assert_contains, expect_output, wait_until};
use crate::ranks::{Rank, finalize_ranks, join_ranks};

/// Returns a socket that never answers, like a port behind a firewall.
fn bind_silent_port() -> (TcpListener, Address) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().into();
    (listener, address)
}

/// A thread sets its name only after it has started.
fn count_threads(relay: &RelayProcess, name_prefix: &str) -> usize {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", relay.get_pid())).unwrap();
    let names = tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("comm")).ok());
    names.filter(|name| name.starts_with(name_prefix)).count()
}

#[test]
fn relay_has_a_lan_thread_for_each_bulk_thread_up_to_four() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    for (relay_index, thread_count, expected_count) in [(0, "2", 2), (1, "6", 4)] {
        let relay = deployment.start_relay_with(&deployment.job, relay_index, &["--threads", thread_count]);
        wait_until(|| count_threads(&relay, "farlink-lan-") == expected_count);
    }
}

#[test]
fn relay_has_no_more_bulk_threads_than_relay_memory_covers() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    for (relay_index, relay_memory, expected_count) in [(0, 32 << 20, 4), (1, 128 << 20, 8)] {
        deployment.job.relay_memory = Some(relay_memory);
        let relay = deployment.start_relay_with(&deployment.job, relay_index, &["--threads", "63"]);
        wait_until(|| count_threads(&relay, "farlink-bulk-") == expected_count);
    }
}

#[test]
fn relay_behind_nat_listens_on_its_own_interfaces() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    // Only the relay's own copy has the public address, which it never dials. Its peer dials the forwarded port.
    let mut own_job = deployment.job.clone();
    own_job.relays[0].wan_address = SocketAddr::from(([192, 0, 2, 1], own_job.relays[0].wan_address.get_port())).into();
    let _relays = [deployment.start_relay_with(&own_job, 0, &[]), deployment.start_relay(1)];
    wait_until(|| deployment.get_status(0).peers[0].inbound_connections > 0);
    let ranks = join_ranks(&deployment);
    ranks[1].transfer_message(&ranks[0]);

    own_job.relays[0].lan_address = "192.0.2.1:7400".parse().unwrap();
    let error = expect_output(deployment.create_command(&[], &own_job, &["relay", "--name", "ocean-1"]), 1);
    assert_contains(&error, "cannot listen on lan_address 192.0.2.1:7400: it is not an address of this machine");
}

#[test]
fn job_runs_if_one_site_can_dial_and_check_fails_if_none_can() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let mut silent_ports = Vec::new();
    let mut block_inbound = |deployment: &mut Deployment, relay: usize| {
        let (listener, address) = bind_silent_port();
        let relay = &mut deployment.job.relays[relay];
        relay.wan_listen = Some(std::mem::replace(&mut relay.wan_address, address.clone()));
        silent_ports.push(listener);
        address
    };
    let blocked_address = block_inbound(&mut deployment, 0);
    let relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);
    ranks[1].transfer_message(&ranks[0]);
    assert_contains(&deployment.run_command(&["check"], 0), "only ocean-1 can dial");

    drop((ranks, relays));
    block_inbound(&mut deployment, 1);
    let _relays = deployment.start_relays();
    wait_until(|| deployment.get_status(1).peers[0].error.is_some());
    let expected = format!("relay atmosphere-1 cannot reach relay ocean-1: wan_address {blocked_address}: no answer");
    assert_contains(&deployment.run_command(&["check"], 1), &expected);
}

#[test]
fn host_names_work_and_one_set_of_relays_serves_a_chain_of_jobs() {
    let mut deployment = Deployment::new([2, 2], [1, 1]);
    for address in deployment.job.relays.iter_mut().flat_map(|relay| [&mut relay.lan_address, &mut relay.wan_address]) {
        *address = format!("localhost:{}", address.get_port()).parse().unwrap();
    }
    let _relays = deployment.start_relays();
    for _ in 0..3 {
        let ranks = join_ranks(&deployment);
        ranks[1].transfer_message(&ranks[2]);
        finalize_ranks(ranks);
        deployment.wait_for_report("HEALTHY: finished, 0 of 4 ranks connected");
    }
}

#[test]
fn restarts_on_the_same_ports_leak_no_descriptors() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let survivor = deployment.start_relay(1);
    let baseline = survivor.count_descriptors();
    let mut relay = deployment.start_relay(0);
    let ranks = join_ranks(&deployment);
    for index in 0..20 {
        drop(relay);
        relay = deployment.start_relay(0);
        ranks[index % 2].transfer_message(&ranks[1 - index % 2]);
    }
    drop((relay, ranks));
    // The baseline may include one attempt to dial the absent peer.
    wait_until(|| survivor.count_descriptors() <= baseline);
}

const RANK_COUNT: u32 = 480;
const OUTAGE_DURATION: Duration = Duration::from_secs(30);

/// Replaces one of a site's two relays while `run_replacement` runs, restores it, and requires that all ranks reconnect
/// within 2 s.
fn replace_relay(run_replacement: impl FnOnce(&Deployment)) {
    farlink_net::raise_descriptor_limit(u64::MAX);
    let deployment = Deployment::new([RANK_COUNT, 1], [2, 1]);
    let mut relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    let (first_rank, remote_rank) = (&ranks[0], &ranks[RANK_COUNT as usize]);
    drop(relays.remove(0));
    run_replacement(&deployment);
    first_rank.transfer_message(remote_rank);

    let _relay = deployment.start_relay(0);
    let start_time = Instant::now();
    wait_until(|| deployment.get_status(0).reachable.count_ranks() == ranks.len());
    let reconnection_time = start_time.elapsed();
    println!("the ranks reconnected after {reconnection_time:?}");
    assert!(reconnection_time < Duration::from_secs(2));
    remote_rank.transfer_message(first_rank);
}

#[test]
fn ranks_retry_at_a_bounded_rate_and_reconnect_after_a_listener_that_closes() {
    replace_relay(|deployment| {
        let mock = TcpListener::bind(&deployment.job.relays[0].lan_address).unwrap();
        let start_time = Instant::now();
        let attempt_count = mock.incoming().take_while(|_| start_time.elapsed() < OUTAGE_DURATION).count() as u64;
        // A rank dials every 200 to 300 ms. An accepted connection must not shorten that interval.
        let max_count = u64::from(RANK_COUNT) * (5 * OUTAGE_DURATION.as_secs() + 2);
        assert!(attempt_count <= max_count, "{attempt_count} connection attempts in {OUTAGE_DURATION:?}");
    })
}

#[test]
fn ranks_retry_at_a_bounded_rate_and_reconnect_after_a_relay_with_another_secret() {
    replace_relay(|deployment| {
        let mut other_job = deployment.job.clone();
        other_job.secret_file.set_extension("other");
        Secret::generate().save(&other_job.secret_file).unwrap();
        let start_time = Instant::now();
        let impostor = deployment.start_relay_with(&other_job, 0, &["--metrics", "0"]);
        let report = deployment.wait_for_report("relay atmosphere-1 cannot reach relay ocean-1");
        assert_contains(&report, "authentication failed");
        std::thread::sleep(OUTAGE_DURATION);
        let failure_count = impostor.fetch_metric("farlink_authentication_failures_total");
        let line_count = impostor.read_log().matches("refused a connection").count() as u64;
        let elapsed = start_time.elapsed();
        let attempt_rate = failure_count / f64::from(RANK_COUNT) / elapsed.as_secs_f64();
        assert!((0.1..4.0).contains(&attempt_rate), "{attempt_rate} attempts a second for each rank");
        assert!((1..=21 + elapsed.as_secs() / 5).contains(&line_count), "{line_count} log lines");
    })
}

#[test]
fn low_descriptor_limit_is_refused_at_startup() {
    let deployment = Deployment::new([480, 480], [2, 2]);
    let wrapper = ["sh", "-c", "ulimit -n 256 && exec \"$@\"", "sh"];
    let error = expect_output(deployment.create_command(&wrapper, &deployment.job, &["relay", "--name", "ocean-1"]), 1);
    assert_contains(&error, "the limit on open files is 256, and relay \"ocean-1\" requires 2848");
}

#[test]
fn relay_without_free_descriptors_keeps_forwarding_and_recovers() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let relays = [deployment.start_relay_with(&deployment.job, 0, &["--metrics", "0"]), deployment.start_relay(1)];
    let ranks: Vec<_> = (0..2).map(|index| Rank::start(&deployment, index)).collect();
    ranks.iter().for_each(Rank::wait_for_join);
    ranks[0].transfer_message(&ranks[1]);

    let start_time = Instant::now();
    let limit = Rlimit { current: Some(relays[0].count_descriptors() as u64 + 8), ..getrlimit(Resource::Nofile) };
    let original = prlimit(Some(relays[0].get_pid()), Resource::Nofile, limit).unwrap();
    let address = &deployment.job.relays[0].lan_address;
    let _idle_clients: Vec<_> = (0..64).map(|_| TcpStream::connect(address).unwrap()).collect();
    wait_until(|| relays[0].read_log().contains("Too many open files"));
    ranks[0].transfer_message(&ranks[1]);
    ranks[1].transfer_message(&ranks[0]);
    std::thread::sleep(Duration::from_secs(10));
    ranks[0].transfer_message(&ranks[1]);

    prlimit(Some(relays[0].get_pid()), Resource::Nofile, original).unwrap();
    assert_eq!(deployment.get_status(0).relay, 0);
    let error_count = relays[0].fetch_metric("farlink_accept_errors_total");
    // Each of the two listeners retries ten times a second.
    assert!(error_count <= 2.0 + 20.0 * start_time.elapsed().as_secs_f64(), "{error_count} failed calls of accept");
    let line_count = relays[0].read_log().matches("Too many open files").count() as u64;
    assert!(line_count <= 2 * (21 + start_time.elapsed().as_secs() / 5), "{line_count} log lines");
}

#[test]
fn supervisor_restarts_a_crashed_relay_and_never_leaves_one_behind() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    for (signal, expected_code) in [(Signal::TERM, Some(0)), (Signal::KILL, None)] {
        let mut supervisor = deployment.start_relay_with(&deployment.job, 0, &["--supervise"]);
        let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", supervisor.get_pid())).unwrap();
        kill_process(Pid::from_raw(children.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
        wait_until(|| supervisor.read_log().matches("relay is listening").count() == 2);
        assert_eq!(deployment.get_status(0).relay, 0);
        assert_eq!(supervisor.stop_with_signal(signal).code(), expected_code);
        wait_until(|| supervisor.read_log().contains("relay stopped after a complete drain"));
    }
    assert_contains(&deployment.run_command(&["relay", "--supervise", "--name", "ocean-9"], 2), "unknown relay");
}

/// A port in use stands for any cause that passes, such as the outage of a name server.
#[test]
fn supervisor_repeats_a_restart_that_fails() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let occupy_port = || std::net::TcpListener::bind(deployment.job.relays[0].lan_address.to_string());
    let listener = occupy_port().unwrap();
    deployment.run_command(&["relay", "--name", "ocean-1", "--supervise"], 1);
    drop(listener);

    let mut supervisor = deployment.start_relay_with(&deployment.job, 0, &["--supervise"]);
    kill_process(supervisor.get_pid(), Signal::STOP).unwrap();
    kill_supervised_relay(&supervisor);
    wait_until(|| occupy_port().is_ok());
    let listener = occupy_port().unwrap();
    kill_process(supervisor.get_pid(), Signal::CONT).unwrap();
    wait_until(|| supervisor.read_log().matches("Address already in use").count() >= 2);
    drop(listener);
    wait_until(|| supervisor.read_log().matches("relay is listening").count() == 2);
    assert_eq!(supervisor.stop_with_signal(Signal::TERM).code(), Some(0));
}

#[test]
fn supervisor_repeats_a_restart_that_cannot_spawn_the_relay() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let mut supervisor = deployment.start_relay_with(&deployment.job, 0, &["--supervise"]);
    let limit = getrlimit(Resource::Nofile);
    prlimit(Some(supervisor.get_pid()), Resource::Nofile, Rlimit { current: Some(3), ..limit }).unwrap();
    kill_supervised_relay(&supervisor);
    wait_until(|| supervisor.read_log().matches("cannot restart the relay").count() >= 2);
    prlimit(Some(supervisor.get_pid()), Resource::Nofile, limit).unwrap();
    wait_until(|| supervisor.read_log().matches("relay is listening").count() == 2);
    assert_eq!(supervisor.stop_with_signal(Signal::TERM).code(), Some(0));
}

#[test]
fn supervisor_restarts_a_relay_whose_statistics_file_is_gone() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let directory = deployment.directory.path().join("statistics");
    let options = ["--supervise", "--statistics-file", "statistics/relay.jsonl"];
    deployment.run_command(&[&["relay", "--name", "ocean-1"][..], &options].concat(), 1);

    std::fs::create_dir(&directory).unwrap();
    let mut supervisor = deployment.start_relay_with(&deployment.job, 0, &options);
    std::fs::remove_dir_all(&directory).unwrap();
    kill_supervised_relay(&supervisor);
    wait_until(|| supervisor.read_log().matches("relay is listening").count() == 2);
    assert_contains(&supervisor.read_log(), "restarting without that option: cannot open the statistics file");
    assert_eq!(supervisor.stop_with_signal(Signal::TERM).code(), Some(0));
}

#[test]
fn supervisor_works_with_blocked_signals() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let wrapper = ["env", "--block-signal=CHLD,TERM"];
    let mut supervisor = deployment.start_wrapped_relay(&wrapper, &deployment.job, 0, &["--supervise"]);
    kill_supervised_relay(&supervisor);
    wait_until(|| supervisor.read_log().matches("relay is listening").count() == 2);
    assert_eq!(supervisor.stop_with_signal(Signal::TERM).code(), Some(0));
}

#[test]
fn supervisor_restarts_with_the_files_of_its_first_start() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let supervisor = deployment.start_relay_with(&deployment.job, 0, &["--supervise"]);
    for entry in std::fs::read_dir(&deployment.directory).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "toml" || extension == "secret") {
            std::fs::write(path, "the next run's file").unwrap();
        }
    }
    kill_supervised_relay(&supervisor);
    wait_until(|| supervisor.read_log().matches("relay is listening").count() == 2);
    assert_eq!(deployment.get_status(0).relay, 0);
}

fn kill_supervised_relay(supervisor: &RelayProcess) {
    let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", supervisor.get_pid())).unwrap();
    kill_process(Pid::from_raw(children.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
}

#[test]
fn relay_whose_udp_port_is_taken_starts_unless_the_job_requires_udp() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    let _socket = std::net::UdpSocket::bind(deployment.job.relays[0].wan_address.to_string()).unwrap();
    {
        let _relays = deployment.start_relays();
        let ranks = join_ranks(&deployment);
        ranks[1].transfer_message(&ranks[0]);
    }
    deployment.job.bulk_transport = farlink_config::BulkTransport::Udp;
    let error = expect_output(deployment.create_command(&[], &deployment.job, &["relay", "--name", "ocean-1"]), 1);
    assert_contains(&error, "cannot listen on wan_address");
}
