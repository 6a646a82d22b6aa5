# shellcheck shell=bash
# Cases in which the commands and the metrics must find a fault of a path that their own machine does not use.

test_drain_refuses_elsewhere_if_a_node_loses_large_packets_to_the_sibling() {
  create_ipv4_job
  start_relays
  start_site ocean
  wait_for_output 'waiting for ranks 2-3' run_farlink ocean-compute1 status
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  add_input_rule ocean-gw2 'ip saddr 10.1.0.12 meta length > 1000 drop'
  expect_status 1 run_farlink ocean-compute1 drain --name ocean-1 --timeout 5s
  expect_output 'it is the only known route for rank 1 '
  delete_input_rules ocean-gw2
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
}

signal_nodes() {
  local node
  for node in "${@:2}"; do
    ip netns pids "$node" | xargs kill "-$1"
  done
}

# Rank 1 reaches only ocean-1.
test_drain_refuses_while_the_whole_job_is_paused() {
  create_ipv4_job
  add_input_rule ocean-gw2 'ip saddr 10.1.0.12 drop'
  start_relays
  start_job
  expect_status 1 run_farlink ocean-compute1 drain --name ocean-1 --timeout 2s
  signal_nodes STOP {ocean,atmosphere}-compute{1,2}
  expect_status 1 run_farlink ocean-spare drain --name ocean-1 --timeout 12s
  expect_output 'it is the only known route for ranks 0-1 '
  signal_nodes CONT {ocean,atmosphere}-compute{1,2}
  finish_job
}

# Rank 3 reaches only atmosphere-1, which reaches only ocean-1.
test_drain_refuses_while_a_rank_of_the_other_site_is_paused() {
  create_ipv4_job
  add_input_rule atmosphere-gw2 'ip saddr 10.2.0.12 drop'
  nft 'add rule inet firewall forward ip saddr . ip daddr { 10.1.0.2 . 10.2.0.1, 10.2.0.1 . 10.1.0.2 } drop'
  start_relays
  start_job
  signal_nodes STOP atmosphere-compute2
  wait_for_output '^STALLED: no relay hears rank 3 ' run_farlink ocean-compute1 status --site ocean
  expect_status 1 run_farlink ocean-compute1 drain --site ocean --name ocean-1 --timeout 8s
  expect_output 'it is the only known route for rank 3 '
  signal_nodes CONT atmosphere-compute2
  finish_job
}

test_status_reports_a_node_that_reaches_only_one_relay() {
  create_ipv4_job
  add_input_rule ocean-gw2 'ip saddr 10.1.0.12 drop'
  start_relays
  start_job
  local site
  for site in ocean atmosphere; do
    wait_for_output '^DEGRADED: relay ocean-2 at 10.1.0.2:7400 is unreachable from rank 1 of site ocean' \
      run_farlink $site-compute1 status --site $site
  done
  delete_input_rules ocean-gw2
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean
  finish_job
}

# The job continues through ocean-1, which ignores only the command.
test_status_counts_the_routes_of_a_relay_without_an_answer() {
  start_job_with_failure_timeout 10m
  add_input_rule ocean-gw2 'ip saddr { 10.1.0.11, 10.1.0.12 } drop'
  add_input_rule ocean-gw1 'ip saddr 10.1.0.3 drop'
  wait_for_output 'no rank reaches relay ocean-2' run_farlink ocean-spare status --site ocean
  wait_for_progress
  expect_status 0 run_farlink ocean-spare status --site ocean
  expect_output '^DEGRADED: relay ocean-1 gives no status'
  finish_job
}

test_status_elsewhere_reports_lost_large_packets_on_the_lan() {
  create_job 10.1.0.1 10.2.0.1
  add_input_rule ocean-gw1 'tcp dport 7400 meta length > 1000 drop'
  start_relay ocean-1
  start_relay atmosphere-1
  start_site ocean
  start_site atmosphere
  wait_for_output 'no payload passes between any relay and ranks 0-1 ' \
    run_farlink atmosphere-compute1 status --site atmosphere
  expect_status 1 run_farlink atmosphere-compute1 status --site atmosphere
  expect_output '^STALLED'
  delete_input_rules ocean-gw1
  finish_job
}

test_check_tests_the_paths_to_a_drained_relay() {
  create_ipv4_job
  start_relays
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  add_input_rule ocean-gw1 'ip saddr 10.2.0.0/24 meta length > 1000 drop'
  expect_status 1 run_farlink ocean-compute1 check --site ocean
  expect_output 'FAILURE from relay atmosphere-[12] to relay ocean-1, small packets pass but large packets are lost'
}

# The node is at the site that is not scraped, and its rank only waits to join, so no message waits.
test_metrics_count_the_ranks_of_a_node_without_a_route() {
  # shellcheck disable=SC2034 # `start_relay` reads it.
  relay_options=(--metrics 127.0.0.1:9400)
  create_ipv4_job
  start_relays
  start_site atmosphere
  wait_for_output 'waiting for ranks 0-1' run_farlink ocean-compute1 status --site ocean
  wait_for_output '^2 of 2$' count_raised_gauges route_table_complete
  wait_for_output '^0 of 2$' count_raised_gauges faulty_paths
  add_input_rule atmosphere-compute2 'tcp sport 7400 meta length > 1000 drop'
  wait_for_output '^2 of 2$' count_raised_gauges unrouted_ranks
  wait_for_output '^2 of 2$' count_raised_gauges faulty_paths
  delete_input_rules atmosphere-compute2
  wait_for_output '^0 of 2$' count_raised_gauges unrouted_ranks
  wait_for_output '^0 of 2$' count_raised_gauges faulty_paths
}

# Rank 1 uses a forwarder, because only a site's first rank connects to the relays itself.
test_routes_of_forwarders_and_relay_subsets_are_tested() {
  create_job 10.1.0.1,10.1.0.2,10.1.0.3 10.2.0.1,10.2.0.2
  sed -i 's/^#* *attachment.*//; 1i attachment = "shared"' ./*/job.toml
  start_relays
  start_relay ocean-3 ocean-spare
  start_job
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean
  expect_status 0 run_farlink ocean-compute1 drain --site ocean --name ocean-2
  expect_status 0 run_farlink ocean-compute1 drain --site ocean --name ocean-2 --resume
  add_input_rule ocean-compute2 'tcp sport 7400 meta length > 1000 drop'
  wait_for_output 'no payload passes between any relay and rank 1 ' run_farlink atmosphere-compute1 status --site atmosphere
  delete_input_rules ocean-compute2
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean
  finish_job
}

# A virtual interface passes several segments as one packet, which a rule on the packet length would drop.
disable_segmentation_offload() {
  local host
  for host in {ocean,atmosphere}-{gw,compute}{1,2}; do
    ip -netns "$host" link set eth0 gso_max_segs 1
  done
}

test_tools_report_small_segments_of_a_node() {
  disable_segmentation_offload
  start_job_with_failure_timeout 10m
  add_input_rule ocean-compute2 'meta length > 1400 drop'
  local subject fault='large packets are lost, so the connections use small segments'
  for subject in 'rank 1 of site ocean and relay ocean-'{1,2} 'rank [01] of site ocean and rank [01] of site ocean'; do
    wait_for_output "between $subject, $fault" run_farlink atmosphere-compute1 status --site atmosphere
  done
  wait_for_progress
  expect_status 0 run_farlink atmosphere-compute1 status --site atmosphere
  expect_output '^DEGRADED: between'
  expect_status 1 run_farlink ocean-compute2 check --site ocean
  expect_output 'FAILURE between this machine and relay ocean-1 '
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1 --resume
  delete_input_rules ocean-compute2
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean
  finish_job
}

# Only the test's own padding can show the fault, and the first command must wait for the small segments.
test_tools_report_small_segments_of_an_idle_gateway() {
  disable_segmentation_offload
  create_job 10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  add_input_rule ocean-gw1 'ip saddr 10.2.0.0/24 meta length > 1400 drop'
  local message='between relay ocean-1 and relay atmosphere-1, large packets are lost, so the connections use small segments'
  expect_status 0 run_farlink ocean-compute1 status --site ocean
  expect_output "^DEGRADED: $message"
  expect_status 1 run_farlink ocean-compute1 check --site ocean
  expect_output "FAILURE $message"
}

# QUIC adapts its packets to the path, so only the liveness probes of ocean-2 could fail after the stop.
test_job_survives_an_approved_stop_beside_a_udp_sibling_that_loses_large_packets() {
  disable_segmentation_offload
  create_ipv4_job
  set_failure_timeout 3s
  sed -i 's/^bulk_transport = .*/bulk_transport = "udp"/' ./*/job.toml
  start_relays
  start_job
  add_input_rule ocean-gw2 'ip saddr 10.2.0.0/24 meta length > 1400 drop'
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  stop_relay ocean-1 KILL
  # A stall would end the job within twice failure_timeout and 10 s.
  sleep 17
  finish_job
}
