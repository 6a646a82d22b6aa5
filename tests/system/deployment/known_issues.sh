# shellcheck shell=bash
# Cases of open bugs. Each passes while its bug shows, and its comment states the right outcome.

# Checks that the job completes no step within $1 seconds.
expect_no_progress() {
  cp ocean.log earlier-steps
  sleep "$1"
  expect_status 0 diff <(grep verified earlier-steps) <(grep verified ocean.log)
}

# The rank should return to the old relay, which alone has a link until the WAN name moves too.
test_known_issue_replacement_ends_a_job_if_the_wide_area_name_moves_late() {
  block_dialing ocean
  echo '10.1.0.1 gw1.ocean.test' >> hosts
  create_job gw1.ocean.test/10.1.0.1 10.2.0.1
  set_failure_timeout 8s
  start_relay ocean-1
  start_relay atmosphere-1
  start_job
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  move_host_name 10.1.0.1 10.1.0.3
  mv ocean-1.log old-ocean-1.log
  start_relay ocean-1 ocean-spare
  wait_for_progress
  wait_for_output '10\.1\.0\.12' reconnect_second_rank ocean-gw1 ocean-spare
  wait_for_output '(no relay heard|was unreachable from) ranks? [01-]+ of site "ocean"' cat atmosphere.log
}

# The other site should learn at once that the rank was killed with its `exec`, as it does if the name has not moved.
test_known_issue_kill_of_exec_is_not_reported_at_the_former_address_of_a_moved_name() {
  disable_name_server
  start_job_of_one_named_rank 5s
  move_host_name 10.1.0.1 10.1.0.3
  kill -KILL "${site_pids[ocean]}"
  wait_for_output 'no relay heard rank 0 of site "ocean"' cat atmosphere.log
  reject_output 'killed with its'
}

# The other site should reach the relay through IPv4 NAT, as it does with two port numbers.
test_known_issue_relay_behind_nat_has_only_an_ipv6_listener_with_one_port_number() {
  echo 'fd01::1 gw1.ocean.test' >> hosts
  start_relays_behind_nat 10.1.0.1:7401/gw1.ocean.test:7401
  wait_for_output 'wan_address has only an IPv6 listener' cat ocean-1.log
  wait_for_output 'fd01::1\]:7401' run_on ocean-gw1 ss --tcp --listening --numeric
  reject_output '0.0.0.0:7401'
}

# Ranks 0 and 3 each reach one relay, and only those two relays do not reach each other. The error should name the
# missing route, as `status` does, because a relay hears each rank.
test_known_issue_error_calls_a_rank_without_a_common_route_unheard() {
  start_job_with_failure_timeout 20s
  add_input_rule ocean-compute1 'ip saddr 10.1.0.2 drop'
  add_input_rule atmosphere-compute2 'ip saddr 10.2.0.1 drop'
  cut_wide_area 10.1.0.1 10.2.0.2
  wait_for_output 'have no link to those of' run_farlink ocean-spare status --site ocean
  reject_output 'no relay hears'
  wait_for_output 'no relay heard rank [03] ' cat ocean.log
}
