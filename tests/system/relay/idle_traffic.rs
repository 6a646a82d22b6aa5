//! What relays send while they have no ranks.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use farlink_testbed::{Host, Network, NetworkOptions};
use rustix::process::{Pid, Signal, kill_process_group};

use crate::fixture::{Deployment, wait_until};
use crate::site_process::{RANK_COMMAND, SiteProcess};

#[test]
fn traffic_of_idle_relays_returns_to_its_level_after_cancelled_runs() {
    let options = NetworkOptions { gateway_counts: vec![1, 1], force_proxy: true, ..Default::default() };
    let network = Network::start(&options).unwrap();
    let mut deployment = Deployment::new([32, 32], [1, 1]);
    for (index, relay) in deployment.job.relays.iter_mut().enumerate() {
        let address = SocketAddr::from(([127, 0, 0, 1], relay.wan_address.get_port()));
        let route = network.create_route(Host::Gateway(1 - index), Host::Gateway(index), address).unwrap();
        (relay.wan_listen, relay.wan_address) = (Some(address.into()), route.into());
    }
    let _relays = deployment.start_relays();
    let measure_idle_bytes = |second_count| {
        let count_bytes_in_one_second = |_| {
            let start_count = network.get_statistics().wire_bytes;
            sleep(Duration::from_secs(1));
            network.get_statistics().wire_bytes - start_count
        };
        (0..second_count).map(count_bytes_in_one_second).min().unwrap()
    };
    deployment.wait_for_report("HEALTHY: idle");
    // The relays first fill the link to measure it.
    wait_until(|| deployment.get_status(0).uptime.as_secs() >= 2 && measure_idle_bytes(1) < 100_000);
    let initial_bytes = measure_idle_bytes(2);
    for _ in 0..4 {
        let mut sites = [0, 1].map(|site| SiteProcess::start(&deployment, site, &format!("exec {RANK_COMMAND}")));
        deployment.wait_for_report("Ranks: running, 64 of 64");
        sites.iter().for_each(|site| kill_process_group(Pid::from_child(&site.0), Signal::TERM).unwrap());
        assert!(sites.iter_mut().all(|site| !site.0.wait().unwrap().success()));
        deployment.wait_for_report("Ranks: ended");
    }
    wait_until(|| measure_idle_bytes(1) < 2 * initial_bytes);
}
