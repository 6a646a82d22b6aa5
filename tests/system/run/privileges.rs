//! The testbed with fewer privileges than root's.

use farlink_scenario::LinkKind;

use crate::{create_run_command, expect_report, get_scenario_path};

/// Runs a command as an ordinary user without capabilities, who may create user namespaces.
pub const AS_ORDINARY_USER: &[&str] = &["unshare", "--map-user=1000", "--map-group=1000"];

/// Runs a command in a user namespace of its own, in which it may create no further namespace.
pub const WITHOUT_NAMESPACES: &[&str] = &[
    "unshare",
    "--map-root-user",
    "sh",
    "-ec",
    r#"for kind in user pid net mnt; do echo 0 > /proc/sys/user/max_${kind}_namespaces; done; exec "$@""#,
    "sh",
];

#[test]
fn ordinary_user_gets_the_emulator() {
    let report = expect_report(&mut create_run_command(AS_ORDINARY_USER, &get_scenario_path("gateway-power-loss")), 0);
    assert_eq!(report.link_kind, LinkKind::Emulator);
}

#[test]
fn proxy_stands_in_without_namespaces_and_is_labelled() {
    for name in ["relay-restart", "cut-permanent"] {
        let report = expect_report(&mut create_run_command(WITHOUT_NAMESPACES, &get_scenario_path(name)), 0);
        assert_eq!(report.link_kind, LinkKind::Proxy);
        assert_eq!(report.faults[0].hit_traffic, Some(true));
    }
}
