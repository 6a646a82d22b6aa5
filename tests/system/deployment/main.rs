//! Runs each case of `cases.sh`: an MPI job on routed hosts with firewalls, deployed with the documented commands.

use std::env;
use std::path::Path;
use std::process::Command;

fn run_case(name: &str) {
    let executable_directory = Path::new(env!("CARGO_BIN_EXE_farlink")).parent().unwrap();
    let status = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/system/deployment/cases.sh"))
        .arg(name)
        .env("PATH", format!("{}:{}", executable_directory.display(), env::var("PATH").unwrap()))
        .env_remove("FARLINK_LOG")
        .status()
        .unwrap();
    assert!(status.success(), "case {name}: {status}");
}

macro_rules! test_cases {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            run_case(stringify!($name));
        }
    )*};
}

test_cases!(
    one_way_firewall,
    ipv6,
    nat,
    nat_with_a_name_that_also_has_a_native_ipv6_address,
    exit_is_reported_during_a_name_server_outage,
    duplicate_submission,
    waiting_ranks_have_one_list_of_missing_ranks,
    failed_start_after_a_finished_run,
    duplicate_during_a_cut_of_the_ranks,
    duplicate_at_a_restarted_relay,
    resubmission_beside_the_survivors_of_an_mpi_site,
    gateway_replacement,
    gateway_replacement_beside_the_old_relay,
    gateway_replacement_beside_an_old_relay_that_cannot_dial,
    gateway_replacement_with_shared_connections,
    gateway_replacement_without_a_drain_at_a_site_that_cannot_dial,
    gateway_replacement_is_undone,
    gateway_replacement_is_undone_without_a_resume,
    failure_of_one_of_two_networks,
    dead_addresses_do_not_prolong_an_outage,
    resets_from_a_firewall_only_delay_the_job,
    resets_on_every_connection_of_a_host_only_delay_the_job,
    pair_without_a_common_route,
    only_reachable_relay_has_no_wide_area,
    wrong_secret,
    half_open_restart,
    blocked_port,
    blocked_udp_port,
    drain_refuses_a_sibling_whose_lan_loses_large_packets,
    drain_refuses_a_sibling_whose_wide_area_loses_large_packets,
    drain_tests_the_inbound_direction_without_asking_the_other_site,
    drain_refuses_a_sibling_whose_udp_has_just_been_blocked,
    drain_refuses_a_sibling_that_hidden_peers_report_as_blocked,
    drain_refuses_a_route_through_a_drained_peer,
    drain_refuses_while_a_rank_is_paused,
    drain_refuses_a_sibling_that_a_node_has_just_lost,
    drain_refuses_a_sibling_that_passes_only_short_frames,
    drain_refuses_elsewhere_if_a_node_loses_large_packets_to_the_sibling,
    drain_refuses_while_the_whole_job_is_paused,
    drain_refuses_while_a_rank_of_the_other_site_is_paused,
    status_reports_a_node_that_reaches_only_one_relay,
    status_counts_the_routes_of_a_relay_without_an_answer,
    status_elsewhere_reports_lost_large_packets_on_the_lan,
    check_tests_the_paths_to_a_drained_relay,
    metrics_count_the_ranks_of_a_node_without_a_route,
    tools_report_small_segments_of_a_node,
    tools_report_small_segments_of_an_idle_gateway,
    job_survives_an_approved_stop_beside_a_udp_sibling_that_loses_large_packets,
    routes_of_forwarders_and_relay_subsets_are_tested,
    drained_relay_carries_the_job_beside_a_sibling_without_streams,
    tools_report_lost_large_packets_on_the_lan,
    tools_report_lost_large_packets_at_one_gateway,
    tools_report_lost_large_packets_at_the_receiving_site,
    check_reports_lost_large_packets_of_a_gateway_whose_link_is_slow,
    check_reports_blocked_udp_beside_the_streams_of_a_slow_period,
    status_reports_a_payload_stall_of_every_path,
    status_reports_a_cut_between_two_nodes,
    status_counts_no_stopped_relay_as_a_route_for_large_packets,
    metrics_count_stalls_of_payload_and_between_nodes,
    status_reports_lost_large_packets_between_two_nodes,
    commands_keep_their_timeout_during_a_name_server_outage,
    commands_work_if_only_a_slow_first_name_server_knows_the_name,
    commands_work_while_the_first_of_two_name_servers_is_silent,
    drain_works_while_the_first_of_two_name_servers_is_silent,
    commands_work_with_two_slow_name_servers,
    exit_is_reported_although_the_first_address_of_a_name_is_silent,
    exit_is_reported_at_the_former_address_of_a_moved_name,
    throughput_measurement,
    check_fails_what_exec_cannot_start,
    status_without_site_shows_a_gateway_without_lan,
    dead_relay_and_missing_ranks,
    exit_before_initialization,
    mpi_sites_with_unequal_labels_fail,
    rank_missing_from_native_initialization
);

test_cases!(
    known_issue_replacement_without_a_drain_ends_a_job_if_the_old_gateway_keeps_its_name,
    known_issue_replacement_ends_a_job_if_the_wide_area_name_moves_late,
    known_issue_kill_of_exec_is_not_reported_at_the_former_address_of_a_moved_name,
    known_issue_error_calls_a_rank_without_a_common_route_unheard,
    known_issue_relay_behind_nat_binds_the_public_address_with_ip_nonlocal_bind,
    known_issue_relay_behind_nat_has_only_an_ipv6_listener_with_one_port_number
);
