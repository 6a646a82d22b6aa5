# shellcheck shell=bash
# Cases in which `status` and `check` must report a fault that the relays which they ask do not see themselves.

# The fault begins while the relays are idle, and only the other site's relays send the packets that are lost.
test_tools_report_lost_large_packets_at_the_receiving_site() {
  create_ipv4_job
  start_relays
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  add_input_rule ocean-gw1 'ip saddr 10.2.0.0/24 meta length > 1000 drop'
  local message='from relay atmosphere-[12] to relay ocean-1, small packets pass but large packets are lost'
  expect_status 1 run_farlink ocean-compute1 check --site ocean
  expect_output "FAILURE $message"
  start_site ocean
  start_site atmosphere
  wait_for_output "$message" run_farlink ocean-compute1 status --site ocean
  delete_input_rules ocean-gw1
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean
  finish_job
}

# Makes the relays send padding, and prints the log of the relay $1.
print_log_after_check() {
  run_farlink ocean-compute1 check --site ocean > /dev/null
  cat "$1.log"
}

test_check_reports_lost_large_packets_of_a_gateway_whose_link_is_slow() {
  create_ipv4_job
  start_relays
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  nft 'add rule inet firewall forward ip saddr 10.1.0.1 ip daddr 10.2.0.0/24 meta length > 1000 drop'
  wait_for_output 'state=Slow reason=BlockedStreams' print_log_after_check ocean-1
  local site
  for site in ocean ocean atmosphere; do
    expect_status 1 run_farlink $site-compute1 check --site $site
    expect_output 'FAILURE from relay ocean-1 to relay atmosphere-[12], small packets pass but large packets are lost'
  done
  nft flush chain inet firewall forward
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
}

# With this timeout, no full-size probe is due during the test.
test_status_reports_a_payload_stall_of_every_path() {
  start_job_with_failure_timeout 10h
  nft 'add rule inet firewall forward ip saddr 10.1.0.0/24 ip daddr 10.2.0.0/24 meta length > 1000 drop'
  wait_for_output '^STALLED: the link from ocean to atmosphere .* before a stalled transfer fails' \
    run_farlink ocean-compute1 status --site ocean
  nft flush chain inet firewall forward
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean
  finish_job
}

# Applies the nftables rule $1 to the packets from the ocean's first node to its second. Both still reach their relays.
expect_stall_between_two_nodes() {
  create_ipv4_job
  start_relays
  start_job
  add_input_rule ocean-compute2 "ip saddr 10.1.0.11 $1"
  add_input_rule ocean-compute2 "ip6 saddr fd01::11 $1"
  local site
  for site in ocean atmosphere; do
    wait_for_output '^STALLED: messages between rank [01] of site ocean and rank [01] of site ocean have waited' \
      run_farlink $site-compute1 status --site $site
  done
  delete_input_rules ocean-compute2
  wait_for_progress
  for site in ocean atmosphere; do
    wait_for_output '^HEALTHY: running' run_farlink $site-compute1 status --site $site
  done
  finish_job
}

test_status_reports_a_cut_between_two_nodes() {
  expect_stall_between_two_nodes drop
}

test_status_reports_lost_large_packets_between_two_nodes() {
  expect_stall_between_two_nodes 'meta length > 1000 drop'
}

# The resolver would wait for 30 s.
test_commands_keep_their_timeout_during_a_name_server_outage() {
  printf '%s\n' 'nameserver 10.2.0.3' 'options timeout:30 attempts:1' > resolv.conf
  mount --bind resolv.conf /etc/resolv.conf
  add_input_rule atmosphere-spare 'meta l4proto { tcp, udp } drop'
  create_job gw1.ocean.test gw1.atmosphere.test
  expect_status 1 run_on ocean-compute1 timeout 20 farlink status --config ocean/job.toml
  expect_output 'cannot resolve gw1.ocean.test:7400: no answer from a name server within 2.0s'
  expect_status 3 run_on ocean-compute1 timeout 20 farlink exec --config ocean/job.toml --site ocean -n 2 -- sh -c 'exit 3'
}

# The link is slow at first, so the relays dial TCP streams. Those remain after it has recovered.
test_check_reports_blocked_udp_beside_the_streams_of_a_slow_period() {
  nft add rule inet firewall forward udp dport 7401 drop
  create_job 10.1.0.1 10.2.0.1
  sed -i 's/^bulk_transport = .*/bulk_transport = "udp"/' ./*/job.toml
  tc qdisc add dev port1-1 root tbf rate 32kbit burst 1600 latency 200ms
  start_relay ocean-1
  start_relay atmosphere-1
  wait_for_output '"stream_count":[1-9]' run_farlink atmosphere-compute1 status --site atmosphere --json
  tc qdisc delete dev port1-1 root
  wait_for_output 'measured [1-9][0-9]\.[0-9] Mbps from atmosphere' run_farlink atmosphere-compute1 check --site atmosphere
  wait_for_output 'FAILURE relays ocean-1 and atmosphere-1 connect by TCP but not by UDP' \
    run_farlink atmosphere-compute1 check --site atmosphere
  expect_output 'only the TCP streams of a slow period'
  nft flush chain inet firewall forward
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  wait_for_output 10.2.0.1 run_on ocean-gw1 ss --udp --numeric state established
}

fetch_ocean_metrics() {
  local host
  for host in ocean-gw1 ocean-gw2; do
    run_on $host bash -c 'exec 3<> /dev/tcp/127.0.0.1/9400; printf "GET / HTTP/1.0\r\n\r\n" >&3; cat <&3'
  done
}

count_raised_gauges() {
  fetch_ocean_metrics | awk -v name="^farlink_$1" '$1 ~ name { total++; raised += $2 > 0 } END { print raised, "of", total }'
}

test_metrics_count_stalls_of_payload_and_between_nodes() {
  # shellcheck disable=SC2034 # `start_relay` reads it.
  relay_options=(--metrics 127.0.0.1:9400)
  start_job_with_failure_timeout 10h
  add_input_rule ocean-compute2 'ip saddr 10.1.0.11 drop'
  add_input_rule ocean-compute2 'ip6 saddr fd01::11 drop'
  wait_for_output '^2 of 2$' count_raised_gauges local_stall_seconds
  delete_input_rules ocean-compute2
  wait_for_progress
  nft 'add rule inet firewall forward ip saddr 10.1.0.0/24 ip daddr 10.2.0.0/24 meta length > 1000 drop'
  wait_for_output '^[12] of 2$' count_raised_gauges link_payload_stall_seconds
  wait_for_output '^0 of 2$' count_raised_gauges local_stall_seconds
  nft flush chain inet firewall forward
  wait_for_output '^0 of 2$' count_raised_gauges link_payload_stall_seconds
  finish_job
}

test_metrics_count_stalls_of_payload_of_a_named_run() {
  # shellcheck disable=SC2034 # `start_relay` reads it.
  relay_options=(--metrics 127.0.0.1:9400)
  create_ipv4_job
  set_failure_timeout 10h
  start_relays
  FARLINK_RUN=member start_job
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean --run member
  nft 'add rule inet firewall forward ip saddr 10.1.0.0/24 ip daddr 10.2.0.0/24 meta length > 1000 drop'
  wait_for_output '^[12] of 2$' count_raised_gauges link_payload_stall_seconds
  nft flush chain inet firewall forward
  wait_for_output '^0 of 2$' count_raised_gauges link_payload_stall_seconds
  finish_job
}

# Each relay reaches only one peer, so the stop of ocean-1 and atmosphere-2 would leave no path.
test_drain_refuses_a_route_through_a_drained_peer() {
  nft 'add rule inet firewall forward ip saddr . ip daddr { 10.1.0.1 . 10.2.0.2, 10.1.0.2 . 10.2.0.1 } drop'
  start_job_with_failure_timeout 10m
  expect_status 0 run_farlink atmosphere-compute1 drain --site atmosphere --name atmosphere-2
  expect_status 1 run_farlink ocean-compute1 drain --site ocean --name ocean-1 --timeout 5s
  wait_for_output 'it is the only known route for ranks 0-1' \
    run_farlink ocean-compute1 drain --site ocean --name ocean-1 --timeout 1s
  expect_status 0 run_farlink atmosphere-compute1 drain --site atmosphere --name atmosphere-2 --resume
  expect_status 0 run_farlink ocean-compute1 drain --site ocean --name ocean-1
  finish_job
}

test_drain_refuses_a_sibling_that_hidden_peers_report_as_blocked() {
  nft 'add rule inet firewall forward ip saddr 10.1.0.11 ip daddr 10.2.0.0/24 meta l4proto tcp reject with tcp reset'
  start_job_with_failure_timeout 10m
  nft 'add rule inet firewall forward ip saddr 10.2.0.0/24 ip daddr 10.1.0.2 meta length > 1000 drop'
  local peer
  for peer in atmosphere-1 atmosphere-2; do
    wait_for_output "from relay $peer to relay ocean-2, small" run_farlink ocean-compute1 status --site ocean
  done
  expect_status 1 run_farlink ocean-compute1 drain --site ocean --name ocean-1 --timeout 5s
}

test_status_counts_no_stopped_relay_as_a_route_for_large_packets() {
  start_job_with_failure_timeout 10m
  stop_relay ocean-1 KILL
  wait_for_progress
  add_input_rule ocean-gw2 'tcp dport 7400 meta length > 1000 drop'
  wait_for_output 'no payload passes between any relay and ranks 0-1 ' run_farlink ocean-compute1 status --site ocean
  expect_output '^STALLED'
}
