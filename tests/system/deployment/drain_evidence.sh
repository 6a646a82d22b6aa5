# Cases of cases.sh in which outdated or weak evidence could make `drain` approve a stop.

test_drain_refuses_a_sibling_that_a_node_has_just_lost() {
  start_job_with_failure_timeout 10m
  add_input_rule ocean-gw2 'ip saddr 10.1.0.12 drop'
  expect_status 1 run_farlink ocean-compute1 drain --site ocean --name ocean-1 --timeout 6s
  delete_input_rules ocean-gw2
  expect_status 0 run_farlink ocean-compute1 drain --site ocean --name ocean-1
  finish_job
}

# The command waits in vain for the other site's relays, while the job's short frames add up to over 10 kB.
test_drain_refuses_a_sibling_that_passes_only_short_frames() {
  mpicc.mpich -O1 -o model "${0%/*}/short_frames.c"
  nft 'add rule inet firewall forward ip saddr 10.1.0.11 ip daddr 10.2.0.0/24 drop'
  start_job_with_failure_timeout 10m
  # Padding that is still in flight would block the path before the command.
  sleep 8
  add_input_rule ocean-gw2 'ip saddr 10.2.0.0/24 meta length > 1000 drop'
  expect_status 1 run_farlink ocean-compute1 drain --name ocean-1 --timeout 8s
  expect_output 'cannot stop after 8s'
  delete_input_rules ocean-gw2
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
}

# Rank 1 reaches only ocean-1.
test_drain_refuses_while_a_rank_is_paused() {
  create_ipv4_job
  add_input_rule ocean-gw2 'ip saddr 10.1.0.12 drop'
  start_relays
  start_job
  ip netns pids ocean-compute2 | xargs kill -STOP
  wait_for_output '^STALLED: no relay hears rank 1 ' run_farlink ocean-compute1 status --site ocean
  expect_status 1 run_farlink ocean-compute1 drain --name ocean-1 --timeout 8s
  expect_output 'it is the only known route for ranks? 1 '
  ip netns pids ocean-compute2 | xargs kill -CONT
  wait_for_progress
  expect_status 1 run_farlink ocean-compute1 drain --name ocean-1 --timeout 2s
  finish_job
}
