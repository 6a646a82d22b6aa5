//! Runs a test in a network namespace, in which it may filter packets.

use std::process::Command;
use std::thread;

const NAMESPACE_VARIABLE: &str = "FARLINK_TEST_HAS_NAMESPACE";
/// The addresses of the namespace, besides those of loopback.
pub const NETWORK_ADDRESSES: [&str; 3] = ["192.0.2.1", "192.0.2.2", "192.0.2.3"];

/// Runs the calling test again in a new process, and there runs `body` in a network namespace of its own.
pub fn run_in_namespace(body: impl FnOnce()) {
    if std::env::var_os(NAMESPACE_VARIABLE).is_some() {
        run_script("ip link set lo up mtu 1500 gso_max_segs 1");
        NETWORK_ADDRESSES.iter().for_each(|address| run_script(&format!("ip address add {address}/32 dev lo")));
        return body();
    }
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap()]).env(NAMESPACE_VARIABLE, "1");
    let output = command.env("PATH", format!("{}:/usr/sbin:/sbin", std::env::var("PATH").unwrap())).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(output.status.success() && text.contains(" 1 passed"), "{text}");
}

pub fn run_script(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// Replaces the `nft` rule for arriving packets.
pub fn set_input_rule(rule: &str) {
    run_script(&format!(
        "echo 'flush ruleset\ntable ip faults {{\nchain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}' | nft -f -"
    ));
}
