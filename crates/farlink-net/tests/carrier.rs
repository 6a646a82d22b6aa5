//! A host with one address on two uplinks, in a network namespace of its own.

use std::net::{IpAddr, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant};

use farlink_net::{CarrierMonitor, check_carrier, silence_socket};
use mio::{Events, Poll, Token};

const NAMESPACE_VARIABLE: &str = "FARLINK_TEST_HAS_NAMESPACE";
const CREATE_UPLINKS: &str = "
    for index in 1 2; do
        ip link add uplink$index up type veth peer name port$index
        ip link set port$index up
        ip address add 192.0.2.2/32 dev uplink$index
        ip route add 192.0.2.1/32 dev uplink$index metric $index
    done";

fn run_script(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// The kernel reports a change of the carrier up to a second late.
fn set_carrier(index: u32, state: &str) {
    run_script(&format!("ip link set port{index} {state}"));
    let deadline = Instant::now() + Duration::from_secs(30);
    let read_link = || Command::new("ip").args(["link", "show", &format!("uplink{index}")]).output().unwrap().stdout;
    while String::from_utf8(read_link()).unwrap().contains("state UP") != (state == "up") {
        assert!(Instant::now() < deadline, "uplink{index} is not {state}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Runs the test `name` again in a new namespace, unless this process has one. Returns whether it has done so.
fn rerun_in_namespace(name: &str) -> bool {
    let is_outside = std::env::var_os(NAMESPACE_VARIABLE).is_none();
    if is_outside {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net"]).arg(std::env::current_exe().unwrap()).arg(name);
        command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap()));
        let output = command.env(NAMESPACE_VARIABLE, "1").output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"), "{output:?}");
    }
    is_outside
}

#[test]
fn only_an_interface_without_a_carrier_wakes_the_monitor() {
    if rerun_in_namespace("only_an_interface_without_a_carrier_wakes_the_monitor") {
        return;
    }
    run_script("ip link set lo up");
    let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
    let _monitor = CarrierMonitor::register_monitor(poll.registry(), Token(0)).unwrap();
    for (change, is_event_expected) in [("mtu 9000", false), ("down", true)] {
        run_script(&format!("ip link set lo {change}"));
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        assert_eq!(!events.is_empty(), is_event_expected, "{change}");
    }
}

#[test]
fn carrier_is_that_of_the_route_and_not_of_the_address() {
    if rerun_in_namespace("carrier_is_that_of_the_route_and_not_of_the_address") {
        return;
    }
    let (own, peer): (IpAddr, _) = ("192.0.2.2".parse().unwrap(), "192.0.2.1:7400".parse().unwrap());
    run_script(CREATE_UPLINKS);
    run_script("echo 1 > /proc/sys/net/ipv4/conf/uplink1/ignore_routes_with_linkdown");
    let socket = UdpSocket::bind((own, 0)).unwrap();
    socket.connect(peer).unwrap();

    set_carrier(2, "up");
    set_carrier(1, "down");
    check_carrier(peer).unwrap();
    assert!(!silence_socket(&socket, |address| address == own));

    set_carrier(2, "down");
    assert!(check_carrier(peer).unwrap_err().to_string().contains("has no carrier"));
    assert!(silence_socket(&socket, |address| address == own));
}
