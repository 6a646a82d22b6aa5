#!/usr/bin/env bash
# Deploys the `farlink` in PATH as docs/operations.md describes, without privileges. Usage: cases.sh CASE
set -euo pipefail

if [[ $$ != 1 ]]; then
  directory=$(mktemp -d)
  trap 'rm -rf "$directory"' EXIT
  script=$(realpath "$0")
  cd "$directory"
  # Every process of the case ends with the first process of the PID namespace.
  TMPDIR=$directory PATH=$PATH:/usr/sbin:/sbin \
    unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc bash "$script" "$@" && exit
  tail -n 15 ./*.log >&2
  exit 1
fi

# shellcheck source=output.sh
source "${0%/*}/output.sh"
# shellcheck source=network.sh
source "${0%/*}/network.sh"
# shellcheck source=known_issues.sh
source "${0%/*}/known_issues.sh"
# shellcheck source=host_names.sh
source "${0%/*}/host_names.sh"
# shellcheck source=status.sh
source "${0%/*}/status.sh"
# shellcheck source=drain_evidence.sh
source "${0%/*}/drain_evidence.sh"
# shellcheck source=routes.sh
source "${0%/*}/routes.sh"

create_ipv4_job() {
  create_job 10.1.0.1,10.1.0.2 10.2.0.1,10.2.0.2
}

test_one_way_firewall() {
  block_dialing atmosphere
  create_ipv4_job
  start_relays
  wait_for_output '^0 of .* checks failed' run_farlink atmosphere-compute1 check --site atmosphere
  expect_output 'atmosphere-1 reaches relay ocean-2: only ocean-2 can dial'
  expect_output 'measured [1-9][0-9.]* Mbps from atmosphere to ocean'
  local run
  for run in 1 2 3; do
    start_job
    wait_for_output '^HEALTHY: running, 4 of 4 ranks' run_farlink atmosphere-compute1 status
    finish_job
    wait_for_output "^$run\$" grep -Ec 'the run ended outcome="finished".* sent_bytes=[1-9]' ocean-1.log
  done
  wait_for_output '^HEALTHY: finished' run_farlink ocean-compute1 status --site ocean
  expect_output '^ocean +[0-9].*%\) +[1-9][0-9]* +[1-9][0-9.]* [kM]B'
  wait_for_output 'INFO cannot dial peer relay, which is up' cat atmosphere-1.log
}

test_ipv6() {
  nft add rule inet firewall forward meta nfproto ipv4 drop
  block_dialing ocean
  create_job '[fd01::1],[fd01::2]' fd02::1,fd02::2
  start_relays
  start_job
  finish_job
}

# Ocean may not dial. It is reached through two forwarded ports of one public address, and one of them is remapped.
test_nat() {
  block_dialing ocean
  nft 'add rule inet firewall inbound ip daddr 198.51.100.1 tcp dport 7401 dnat ip to 10.1.0.1
    add rule inet firewall inbound ip daddr 198.51.100.1 tcp dport 443 dnat ip to 10.1.0.2:7401
    add rule inet firewall outbound iifname atmosphere oifname ocean masquerade
    add rule inet firewall forward iifname atmosphere oifname ocean ct status & dnat == 0 drop'
  create_ipv4_job
  sed -i -e 's/10.1.0.1:7401/198.51.100.1:7401/' \
    -e 's/"10.1.0.2:7401"/"198.51.100.1:443"\nwan_listen = "0.0.0.0:7401"/' ./*/job.toml
  start_relays
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  expect_output 'ocean-2 reaches relay atmosphere-1: only atmosphere-1 can dial'
  start_job
  finish_job

  block_dialing atmosphere
  stop_relay ocean-1 KILL
  start_relay ocean-1
  wait_for_output 'atmosphere-1 cannot reach relay ocean-1: wan_address 198.51.100.1:7401: no answer .*firewall' \
    run_farlink atmosphere-compute1 check --site atmosphere
  expect_status 1 run_farlink atmosphere-compute1 check --site atmosphere
}

count_descriptors() {
  find "/proc/${relay_pids[$1]}/fd" -mindepth 1 | wc --lines
}

is_at_most_baseline() {
  (($(count_descriptors "$1") <= $2)) && echo yes
}

# The ocean's only relay restarts. Its old sockets are destroyed while it is cut off, so no FIN or RST leaves.
test_half_open_restart() {
  local max_milliseconds=2000
  create_job 10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  start_job
  wait_for_output measured run_farlink ocean-compute1 check --site ocean
  local baseline restart step_count start_time milliseconds
  baseline=$(count_descriptors atmosphere-1)
  for restart in {1..20}; do
    run_on ocean-gw1 nft 'add table inet cut; add chain inet cut output { type filter hook output priority 0; policy drop; }'
    stop_relay ocean-1 KILL
    run_on ocean-gw1 ss --kill --tcp > /dev/null
    start_relay ocean-1
    step_count=$(grep -c 'rank 0 of 4 verified' ocean.log)
    start_time=${EPOCHREALTIME/./}
    run_on ocean-gw1 nft delete table inet cut
    wait_for_output "rank 0 of 4 verified step $((step_count + 1))\$" cat ocean.log
    milliseconds=$(((${EPOCHREALTIME/./} - start_time) / 1000))
    ((milliseconds < max_milliseconds)) ||
      report_mismatch "a step within $max_milliseconds ms of restart $restart, not $milliseconds ms"
    wait_for_progress
  done
  wait_for_output yes is_at_most_baseline atmosphere-1 "$baseline"
  finish_job
}

# Gives the host name of the address $1 the address $2. The file keeps its inode, which is mounted.
move_host_name() {
  sed "s/$1 /$2 /" hosts > new-hosts
  cat new-hosts > hosts
}

# Both of a site's gateways change during one run, so the job finishes only if the new one carries it.
test_gateway_replacement() {
  local name
  for name in gw1 gw2; do
    printf '%s\n' "10.1.0.${name#gw} $name.ocean.test" "fd02::${name#gw} $name.atmosphere.test" >> hosts
  done
  block_dialing ocean
  create_job gw1.ocean.test,gw2.ocean.test gw1.atmosphere.test,gw2.atmosphere.test
  start_relays
  start_job
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  stop_relay ocean-1 TERM
  ip -netns ocean-gw1 link set eth0 down
  move_host_name 10.1.0.1 10.1.0.3
  start_relay ocean-1 ocean-spare
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status
  stop_relay ocean-2 KILL
  finish_job
  wait_for_output 'the run ended outcome="finished".* disruptions=[1-9]' cat ocean-1.log
}

# The old relay is drained and keeps running. Each site has one relay, so the job needs the new one. $1 is `attachment`.
replace_only_gateway() {
  printf '%s\n' '10.1.0.1 gw1.ocean.test' '10.2.0.1 gw1.atmosphere.test' >> hosts
  create_job gw1.ocean.test gw1.atmosphere.test
  sed -i "s/^#* *attachment.*//; 1i attachment = \"$1\"" ./*/job.toml
  start_relay ocean-1
  start_relay atmosphere-1
  start_job
  # The only relay remains the last resort, so its drain may not complete.
  run_farlink ocean-compute1 drain --name ocean-1 --timeout 1s || true
  move_host_name 10.1.0.1 10.1.0.3
  mv ocean-1.log old-ocean-1.log
  start_relay ocean-1 ocean-spare
}

finish_replaced_job() {
  wait_for_output '^HEALTHY: running, 4 of 4 ranks' run_farlink ocean-compute1 status
  wait_for_output '^$' echo_rank_connections ocean-gw1
  finish_job
  wait_for_output 'the run ended outcome="finished"' cat ocean-1.log
}

echo_rank_connections() {
  echo "$(run_on "$1" ss --no-header --tcp state established sport 7400)"
}

test_gateway_replacement_beside_the_old_relay() {
  replace_only_gateway direct
  finish_replaced_job
  expect_status 0 cat old-ocean-1.log
  expect_output 'two processes run as relay .*ocean-1.*stop the one that was replaced'
}

test_gateway_replacement_beside_an_old_relay_that_cannot_dial() {
  block_dialing ocean
  replace_only_gateway direct
  finish_replaced_job
}

test_gateway_replacement_with_shared_connections() {
  replace_only_gateway shared
  finish_replaced_job
}

create_job_that_cannot_dial() {
  block_dialing ocean
  printf '%s\n' '10.1.0.1 gw1.ocean.test' >> hosts
  create_job gw1.ocean.test 10.2.0.1
  set_failure_timeout 8s
}

# Starts a job beside the running relay ocean-1, replaces that relay's gateway, and moves one rank to the new one.
replace_gateway_without_a_drain() {
  start_relay atmosphere-1
  start_job
  move_host_name 10.1.0.1 10.1.0.3
  mv ocean-1.log old-ocean-1.log
  start_relay ocean-1 ocean-spare
  wait_for_output '10\.1\.0\.12' reconnect_second_rank ocean-gw1 ocean-spare
}

# Closes the connections of one rank to the gateway $1, and prints the ranks' connections to the gateway $2.
reconnect_second_rank() {
  run_on "$1" ss --kill --tcp dst 10.1.0.12 > /dev/null
  echo_rank_connections "$2"
}

test_gateway_replacement_without_a_drain_at_a_site_that_cannot_dial() {
  create_job_that_cannot_dial
  start_relay ocean-1
  replace_gateway_without_a_drain
  finish_replaced_job
}

# The old relay never sees its name move, so it does not drain.
test_gateway_replacement_without_a_drain_if_the_old_gateway_keeps_its_name() {
  create_job_that_cannot_dial
  cp hosts private-hosts
  unshare --mount sh -c 'mount --bind private-hosts /etc/hosts && exec "$@"' sh nsenter --net=/run/netns/ocean-gw1 \
    farlink relay --config ocean/job.toml --name ocean-1 > ocean-1.log 2>&1 &
  replace_gateway_without_a_drain
  finish_replaced_job
}

# Replaces a gateway, and moves its name back to the old relay, which has kept running.
undo_gateway_replacement() {
  replace_only_gateway direct
  wait_for_output '^$' echo_rank_connections ocean-gw1
  wait_for_progress
  move_host_name 10.1.0.3 10.1.0.1
}

# One rank reconnects before the new relay is stopped.
test_gateway_replacement_is_undone() {
  block_dialing ocean
  undo_gateway_replacement
  wait_for_output 'is in service' run_farlink ocean-compute1 drain --name ocean-1 --resume
  wait_for_output '10\.1\.0\.12' reconnect_second_rank ocean-spare ocean-gw1
  wait_for_output '^$' echo_rank_connections ocean-spare
  wait_for_output '^HEALTHY: running, 4 of 4 ranks' run_farlink ocean-compute1 status
  finish_job
}

# Both processes drain, and the old one is the last resort of the rank that has reconnected.
test_gateway_replacement_is_undone_without_a_resume() {
  undo_gateway_replacement
  wait_for_output '10\.1\.0\.12' reconnect_second_rank ocean-spare ocean-gw1
  wait_for_output '^$' echo_rank_connections ocean-spare
  finish_job
}

# The other site never learns where the address leads.
test_gateway_replacement_is_undone_without_a_resume_beside_a_site_that_cannot_dial() {
  block_dialing atmosphere
  test_gateway_replacement_is_undone_without_a_resume
}

# The ocean's ranks are connected by a management network, which fails for good.
test_failure_of_one_of_two_networks() {
  ip -netns ocean-compute1 link add management up type veth peer name management netns ocean-compute2
  local node
  for node in 1 2; do
    ip -netns ocean-compute$node link set management up
    ip -netns ocean-compute$node address add 10.7.0.$node/24 dev management
    # Until the job has started, this leaves only the management network between the nodes.
    add_input_rule ocean-compute$node 'ip saddr { 10.1.0.11, 10.1.0.12 } iifname eth0 drop'
    add_input_rule ocean-compute$node 'meta nfproto ipv6 meta l4proto tcp iifname eth0 drop'
  done
  create_ipv4_job
  start_relays
  start_job
  wait_for_output '10\.7\.0\.2' run_on ocean-compute1 ss --numeric --tcp state established
  for node in 1 2; do
    delete_input_rules ocean-compute$node
    add_input_rule ocean-compute$node 'iifname management drop'
  done
  finish_job
}

test_wrong_secret() {
  block_dialing atmosphere
  create_ipv4_job
  farlink init --config other.toml
  cp other.secret atmosphere/job.secret
  start_relays
  wait_for_output 'cannot reach relay atmosphere-1: .*authentication failed.*copy one secret file' \
    run_farlink ocean-compute1 check --site ocean
  # This site cannot dial, so only its listeners see the cause.
  wait_for_output '^STALLED: .* refuses connections from 10\.1\.0\.[12], which has another secret' \
    run_farlink atmosphere-compute1 status
  expect_status 1 run_farlink atmosphere-compute1 check --site atmosphere
  expect_output 'atmosphere-2 cannot reach relay ocean-1: .*10\.1\.0\.[12], which has another secret'
  reject_output 'no answer|firewall'
  start_site atmosphere
  wait_for_output 'waiting to join: .*which has another secret' cat atmosphere.log
  expect_output 'secret file or job file is changed: then restart its relays and its ranks'
  touch stop
  start_site ocean
  wait_for_output 'authentication failed' cat ocean.log

  # The advice suffices to complete a job.
  wait "${site_pids[ocean]}" || true
  cp ocean/job.secret atmosphere/job.secret
  expect_status 1 run_farlink atmosphere-compute1 check --site atmosphere
  expect_output 'atmosphere-1 gives no status: .*authentication failed.*restart the relays and the ranks'
  kill "${site_pids[atmosphere]}"
  wait "${site_pids[atmosphere]}" || true
  local relay
  for relay in atmosphere-1 atmosphere-2; do
    stop_relay $relay KILL
    start_relay $relay
  done
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  rm stop
  start_job
  finish_job
}

test_blocked_port() {
  nft add rule inet firewall forward tcp dport 7401 drop
  create_ipv4_job
  start_relays
  wait_for_output 'cannot reach relay atmosphere-1: wan_address 10.2.0.1:7401: no answer .*firewall' \
    run_farlink ocean-compute1 check --site ocean
  expect_output 'One direction suffices: open 10.1.0.1:7401 or 10.2.0.1:7401'
  reject_output 'was connected'
  expect_status 1 run_farlink ocean-compute1 status --site ocean
  nft add rule inet firewall forward iifname ocean oifname atmosphere tcp dport 7400 drop
  expect_status 1 run_farlink ocean-compute1 status
  reject_output ':7400'
  nft flush chain inet firewall forward
  wait_for_output '^HEALTHY' run_farlink ocean-compute1 status

  run_on ocean-gw1 nft 'add table inet firewall
    add chain inet firewall input { type filter hook input priority filter; }
    add rule inet firewall input tcp dport 7400 drop'
  wait_for_output 'relay ocean-1 gives no status: lan_address 10.1.0.1:7400: no answer .*firewall' \
    run_farlink ocean-compute1 check --site ocean
}

test_tools_report_lost_large_packets_on_the_lan() {
  create_job 10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  local message='between this machine and relay ocean-1 .* large packets are lost'
  add_input_rule ocean-compute1 'tcp sport 7400 meta length > 1000 drop'
  expect_status 1 run_farlink ocean-compute1 check --site ocean
  expect_output "FAILURE $message"
  delete_input_rules ocean-compute1
  add_input_rule ocean-gw1 'tcp dport 7400 meta length > 1000 drop'
  start_site ocean
  start_site atmosphere
  wait_for_output '^STALLED' run_farlink ocean-compute1 status --site ocean
  wait_for_output 'between ranks 0-1 of site ocean and relay ocean-1, small packets pass but large packets are lost' \
    run_farlink ocean-compute1 status --site ocean
  delete_input_rules ocean-gw1
  wait_for_output '^HEALTHY: running' run_farlink ocean-compute1 status --site ocean
  finish_job
}

# The fault begins while the relays are idle, and only the other site's relays send the packets that are lost.
test_tools_report_lost_large_packets_at_one_gateway() {
  create_ipv4_job
  start_relays
  wait_for_output '^0 of .* checks failed' run_farlink atmosphere-compute1 check --site atmosphere
  add_input_rule ocean-gw1 'ip saddr 10.2.0.0/24 meta length > 1000 drop'
  local message='from relay atmosphere-[12] to relay ocean-1, small packets pass but large packets are lost'
  expect_status 1 run_farlink atmosphere-compute1 check --site atmosphere
  expect_output "FAILURE $message"
  start_site ocean
  start_site atmosphere
  wait_for_output "$message" run_farlink atmosphere-compute1 status --site atmosphere
  delete_input_rules ocean-gw1
  wait_for_output '^HEALTHY: running' run_farlink atmosphere-compute1 status --site atmosphere
  finish_job
}

test_blocked_udp_port() {
  nft add rule inet firewall forward udp dport 7401 drop
  create_ipv4_job
  sed -i 's/^bulk_transport = .*/bulk_transport = "udp"/' ./*/job.toml
  start_relays
  wait_for_output 'relays ocean-1 and atmosphere-2 connect by TCP but not by UDP .*10.2.0.2:7401' \
    run_farlink ocean-compute1 check --site ocean
  expect_output 'TCP passes but UDP does not'
  nft flush chain inet firewall forward
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  expect_output 'measured [1-9][0-9.]* Mbps from ocean to atmosphere'
}

# The streams of ocean-2 stall, and no new one connects. Its control connections stay.
test_drained_relay_carries_the_job_beside_a_sibling_without_streams() {
  create_ipv4_job
  set_failure_timeout 10s
  # Compressed, the model's messages fit small packets.
  sed -i 's/^#* *compression =.*//; 1i compression = false' ./*/job.toml
  start_relays
  start_job
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  local direction
  for direction in 'oifname atmosphere ip saddr' 'iifname atmosphere ip daddr'; do
    nft "add rule inet firewall forward $direction 10.1.0.2 meta length > 1000 drop
      add rule inet firewall forward $direction 10.1.0.2 tcp flags syn drop"
  done
  for _ in {1..20}; do wait_for_progress; done
  expect_status 1 run_farlink ocean-compute1 drain --name ocean-1 --timeout 3s
  finish_job
}

# Checks that `drain` refuses while the nftables rule $2 applies to the input of the host $1, and approves afterwards.
# The ranks wait for the other site, so only the command can show the fault. Further arguments go to the refused command.
expect_refused_drain() {
  start_relays
  start_site ocean
  wait_for_output 'waiting for ranks 2-3' run_farlink ocean-compute1 status
  wait_for_output '^0 of .* checks failed' run_farlink ocean-compute1 check --site ocean
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
  add_input_rule "$1" "$2"
  expect_status 1 run_farlink ocean-compute1 drain --name ocean-1 --timeout 5s "${@:3}"
  expect_output 'it is the only known route for ranks 0-1'
  delete_input_rules "$1"
  expect_status 0 run_farlink ocean-compute1 drain --name ocean-1
}

test_drain_refuses_a_sibling_whose_lan_loses_large_packets() {
  create_ipv4_job
  expect_refused_drain ocean-gw2 'tcp dport 7400 meta length > 1000 drop'
}

test_drain_refuses_a_sibling_whose_wide_area_loses_large_packets() {
  create_ipv4_job
  expect_refused_drain ocean-gw2 'ip saddr 10.2.0.0/24 meta length > 1000 drop'
}

test_drain_tests_the_inbound_direction_without_asking_the_other_site() {
  create_ipv4_job
  expect_refused_drain ocean-gw2 'ip saddr 10.2.0.0/24 meta length > 1000 drop' --site ocean
}

test_drain_refuses_a_sibling_whose_udp_has_just_been_blocked() {
  create_ipv4_job
  sed -i 's/^bulk_transport = .*/bulk_transport = "udp"/' ./*/job.toml
  # A link that has been slow, as on a loaded machine, also has TCP streams.
  expect_refused_drain ocean-gw2 'meta l4proto udp drop
    add rule inet fault input ip saddr 10.2.0.0/24 meta length > 1000 drop'
}

# The path slows down after the relays have estimated its capacity, so only a new transfer can show the rate.
test_throughput_measurement() {
  create_ipv4_job
  start_relays
  wait_for_output '^OK +measured [2-4][0-9]\.[0-9] Mbps from ocean to atmosphere' run_farlink ocean-compute1 check
  expect_output 'measured [1-9][0-9.]* Mbps from atmosphere to ocean'
  nft add rule inet firewall forward iifname ocean oifname atmosphere meta length '>' 1000 \
    limit rate over 1 mbytes/second drop
  wait_for_output '^WARNING +measured 1?[0-9]\.[0-9] Mbps from ocean to atmosphere, below half of max_rate' \
    run_farlink ocean-compute1 check --site ocean
  nft flush chain inet firewall forward
  start_job
  wait_for_output '^WARNING +throughput is not measured' run_farlink ocean-compute1 check --site ocean
  finish_job
}

test_dead_relay_and_missing_ranks() {
  block_dialing atmosphere
  create_ipv4_job
  start_relays
  start_site ocean
  wait_for_output '^HEALTHY: joining for [0-9ms ]+, waiting for ranks 2-3 of site atmosphere' run_farlink ocean-compute1 status
  wait_for_output 'waiting to join: .*atmosphere.*farlink status' cat ocean.log
  start_site atmosphere
  wait_for_progress
  stop_relay ocean-2 KILL
  wait_for_output '^DEGRADED: relay ocean-2 gives no status: .*is the relay running' run_farlink ocean-compute1 status
  wait_for_output '^DEGRADED: .*relay ocean-2' run_farlink atmosphere-compute1 status
  expect_status 1 run_farlink atmosphere-compute1 check --site atmosphere
  expect_output 'cannot reach relay ocean-2.*it was connected until [1-9][0-9ms ]+ ago'
  reject_output 'One direction suffices'
  ip -netns atmosphere-compute2 link set eth0 down
  wait_for_output '^STALLED: no relay hears rank 3 of site atmosphere' run_farlink ocean-compute1 status
  ip -netns atmosphere-compute2 link set eth0 up
  ip -netns atmosphere-compute2 route add default via 10.2.0.254
  finish_job
}

# The first rank of the atmosphere waits in the native MPI_Init for the second, which has not called it.
test_rank_missing_from_native_initialization() {
  block_dialing atmosphere
  create_ipv4_job
  start_relays
  mv model real-model
  printf '%s\n' '#!/bin/sh' 'while [ "$FARLINK_SITE$FARLINK_RANK" = atmosphere1 ] && [ ! -e go ]; do sleep 0.1; done' \
    'exec ./real-model "$@"' > model
  chmod +x model
  start_site ocean
  start_site atmosphere
  local site rank='rank 3 of site atmosphere \(its rank 1\)'
  for site in ocean atmosphere; do
    wait_for_output "waiting to join: no call of MPI_Init from $rank" cat $site.log
    wait_for_output "^HEALTHY: joining for [1-9][0-9ms ]+, waiting for $rank$" run_farlink $site-compute1 status --site $site
    expect_output "^$site-1 +serving .* 0$"
    expect_output "^$site-2 +serving .* 0$"
    expect_output "own MPI_Init: rank 2 of site atmosphere"
  done
  touch go
  finish_job
  expect_status 0 run_farlink atmosphere-compute1 status --site atmosphere
  expect_output '^HEALTHY: finished'
}

test_mpi_sites_with_unequal_labels_fail() {
  create_ipv4_job
  start_relays
  FARLINK_LABEL=step-20 start_site ocean
  FARLINK_LABEL=step-40 start_site atmosphere
  local site
  for site in ocean atmosphere; do
    wait_for_output 'MPI_Init failed: the labels differ: .* "step-20", .* "step-40"' cat $site.log
    wait "${site_pids[$site]}" && report_mismatch "a failure of site $site"
  done
  start_job
  finish_job
}

test_exit_before_initialization() {
  export FARLINK_LABEL=step-1
  block_dialing atmosphere
  create_ipv4_job
  start_relays
  mv model real-model
  printf '%s\n' '#!/bin/sh' '[ "$FARLINK_SITE$FARLINK_RANK" != ocean1 ] || [ -e go ] || exit 3' 'exec ./real-model "$@"' > model
  chmod +x model
  start_site atmosphere
  start_site ocean
  local cause='rank 1 of site ocean ended \(exit status: 3\) before it joined'
  wait_for_output "^FAILED: $cause" run_farlink atmosphere-compute1 status --site atmosphere
  wait_for_output "waiting to join: $cause.*join_timeout \(12h\)" cat atmosphere.log
  # MPICH's launcher does not end the other ranks, also without Farlink. Their cancellation must not hide the cause.
  wait_for_output "waiting to join: $cause" cat ocean.log
  kill "${site_pids[ocean]}"
  wait "${site_pids[ocean]}" || true
  expect_status 1 run_farlink ocean-compute1 status --site ocean
  expect_output "^FAILED: $cause"
  touch go
  start_site ocean
  wait_for_output '^HEALTHY: running' run_farlink atmosphere-compute1 status --site atmosphere
  finish_job
  wait_for_output '^HEALTHY: finished' run_farlink ocean-compute1 status --site ocean
}

test_failed_start_after_a_finished_run() {
  create_ipv4_job
  start_relays
  start_job
  finish_job
  start_site ocean
  wait_for_output '^HEALTHY: joining for [1-9].*, waiting for ranks 2-3' run_farlink ocean-compute1 status
  kill "${site_pids[ocean]}"
  wait "${site_pids[ocean]}" || true
  wait_for_output '^Ranks: not started' run_farlink ocean-compute1 status --site ocean
  expect_output '^FAILED: ranks? [01-]+ of site ocean (ended|stopped waiting)'
  reject_output 'Run time'

  sed -i 's/^#* *join_timeout.*//; 1i join_timeout = "4s"' atmosphere/job.toml
  start_site atmosphere
  wait "${site_pids[atmosphere]}" || true
  wait_for_output 'rank [23] of site atmosphere .*ended \(.*\) before it joined' \
    run_farlink atmosphere-compute1 status --site atmosphere
}

# Makes /etc/hosts the only source of addresses: no name server listens on a host's loopback interface.
disable_name_server() {
  echo 'nameserver 127.0.0.1' > resolv.conf
  mount --bind resolv.conf /etc/resolv.conf
}

# The ocean has one rank, because a second one would report the exit.
test_exit_is_reported_during_a_name_server_outage() {
  disable_name_server
  cp hosts hosts-without-gateway
  echo '10.1.0.1 gw1.ocean.test' >> hosts
  create_job gw1.ocean.test 10.2.0.1
  sed -i '0,/^ranks = 2/s//ranks = 1/' ./*/job.toml
  start_relay ocean-1
  start_relay atmosphere-1
  start_site atmosphere
  run_farlink ocean-compute1 exec --site ocean -n 1 -- sh -c 'echo $$ > pid; exec ./model stop' > ocean.log 2>&1 &
  local supervisor=$!
  wait_for_output 'rank 0 of 3 verified step 3$' cat ocean.log
  cat hosts-without-gateway > hosts
  kill -KILL "$(< pid)"
  expect_status 137 wait $supervisor
  wait_for_output '^FAILED: rank 0 of site "ocean" ended without finalizing \(signal: 9' run_farlink atmosphere-compute1 status --site atmosphere
}

test_duplicate_submission() {
  create_ipv4_job
  start_relays
  start_job
  local rank=(farlink exec --config ocean/job.toml --site ocean -- ./model stop)
  timeout "$TIMEOUT_SECONDS" mpirun.mpich -np 2 nsenter --net=/run/netns/ocean-compute1 "${rank[@]}" > duplicate.log 2>&1 || true
  expect_status 0 cat duplicate.log
  expect_output 'a run of this job is already in progress at site "ocean"'
  reject_output 'is reachable|waits up to'
  finish_job
  wait_for_output '^Ranks: finished [2-9]s ago' run_farlink ocean-compute1 status --site ocean
  expect_output '^HEALTHY: finished'
}

# Starts both of the ocean's ranks again, on its spare node.
start_duplicate() {
  timeout "$TIMEOUT_SECONDS" mpirun.mpich -np 2 nsenter --net=/run/netns/ocean-spare \
    farlink exec --config ocean/job.toml --site ocean -- ./model stop > duplicate.log 2>&1 &
}

# Drops every packet to the ocean's nodes if $1 is `add`, and ends that if it is `delete`.
change_node_cut() {
  local node
  for node in ocean-compute1 ocean-compute2; do
    run_on $node nft "$1" table inet cut
    [[ $1 == delete ]] || run_on $node nft 'add chain inet cut input { type filter hook input priority 0; policy drop; }
      add chain inet cut output { type filter hook output priority 0; policy drop; }'
  done
}

expect_refused_duplicate() {
  wait_for_output 'a run of this job is already in progress at site "ocean"' cat duplicate.log
  finish_job
}

test_duplicate_during_a_cut_of_the_ranks() {
  create_ipv4_job
  start_relays
  start_job
  change_node_cut add
  wait_for_output '^Ranks: running, 2 of 4 connected' run_farlink ocean-spare status --site ocean
  start_duplicate
  wait_for_output 'waiting to join: .*a running job keeps its silent rank 0' cat duplicate.log
  change_node_cut delete
  expect_refused_duplicate
}

test_duplicate_at_a_restarted_relay() {
  create_job 10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  start_job
  change_node_cut add
  stop_relay ocean-1 KILL
  start_relay ocean-1
  start_duplicate
  wait_for_output 'waiting to join: every rank is connected, but .*another site may still be in an earlier run' cat duplicate.log
  change_node_cut delete
  expect_refused_duplicate
}

# FARLINK_RANK hides the launcher, so only the native world identifies each submission.
test_resubmission_beside_the_survivors_of_an_mpi_site() {
  create_ipv4_job
  start_relays
  # shellcheck disable=SC2016
  local rank=(sh -c 'FARLINK_RANK=$PMI_RANK FARLINK_SUBMISSION=same exec "$@"' sh nsenter --net=/run/netns/ocean-compute1
    farlink exec --config ocean/job.toml --site ocean -- sh -c 'echo $$ > pid-$FARLINK_RANK; exec ./model stop')
  mpirun.mpich -disable-auto-cleanup -np 2 "${rank[@]}" > first.log 2>&1 &
  wait_for_output 'waiting to join: .*atmosphere' cat first.log
  kill -KILL "$(< pid-1)"
  # A submission that starts before the relays know of the exit has waited for this one, and fails with it.
  wait_for_output '^FAILED: rank 1 of site ocean ended .* submit it again' run_farlink ocean-compute1 status --site ocean
  start_site atmosphere
  wait_for_output '^FAILED: rank 1 of site ocean ended .* submit it again' run_farlink ocean-compute1 status --site ocean
  mpirun.mpich -np 2 "${rank[@]}" > ocean.log 2>&1 &
  site_pids[ocean]=$!
  wait_for_output 'a later submission has replaced it' cat first.log
  finish_job
}

# The supervisors of the ocean's waiting ranks choose among two relays, each of which must know of all of them.
test_waiting_ranks_have_one_list_of_missing_ranks() {
  create_ipv4_job
  sed -i '0,/^ranks = 2/s//ranks = 12/' ./*/job.toml
  start_relays
  mv model real-model
  printf '%s\n' '#!/bin/sh' '[ "$FARLINK_RANK" != 11 ] || exec sleep 600' 'exec ./real-model "$@"' > model
  chmod +x model
  mpirun.mpich -np 12 nsenter --net=/run/netns/ocean-compute1 farlink exec --config ocean/job.toml --site ocean -- ./model stop \
    > ocean.log 2>&1 &
  wait_for_output 'waiting to join: no call of MPI_Init from rank 11 of site ocean$' cat ocean.log
}

test_status_without_site_shows_a_gateway_without_lan() {
  create_ipv4_job
  start_relays
  start_job
  add_input_rule ocean-gw2 'tcp dport 7400 drop'
  wait_for_output '^DEGRADED: relay ocean-2 gives no status' run_farlink ocean-compute1 status --site ocean
  wait_for_progress
  wait_for_output '^DEGRADED: no rank reaches relay ocean-2' run_farlink ocean-compute1 status

  add_input_rule ocean-gw1 'ip saddr 10.2.0.0/24 drop'
  wait_for_output '^STALLED' run_farlink ocean-compute1 status --site ocean
  expect_no_progress 4
  wait_for_output '^exit status 1$' run_on ocean-compute1 sh -c 'farlink status --config ocean/job.toml; echo "exit status $?"'
  expect_output '^STALLED: the link from ocean'
}

test_check_fails_what_exec_cannot_start() {
  create_job 10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  local rank=(run_on ocean-compute1 env FARLINK_RANK=0 farlink exec --config ocean/job.toml --site ocean -- ./model stop)
  mkdir read-only
  mount -t tmpfs -o mode=0700 tmpfs read-only
  export TMPDIR=$PWD/read-only
  chmod -x model
  expect_status 1 farlink check --program ./model
  expect_output 'it is not executable'
  expect_status 126 "${rank[@]}"

  chmod +x model
  mount -o remount,ro read-only
  wait_for_output '^FAILURE .*Read-only file system' run_farlink ocean-compute1 check --site ocean --program ./model
  expect_status 1 "${rank[@]}"
  expect_output 'Read-only file system'
}

# An outage of 2 s at a failure_timeout of 10 s only delays the job, whatever the number of dead addresses.
test_dead_addresses_do_not_prolong_an_outage() {
  local number node
  for number in 1 {101..108}; do echo "10.1.0.$number gw1.ocean.test"; done >> hosts
  for node in ocean-compute1 ocean-compute2; do
    for number in {101..108}; do
      ip -netns $node neighbor add "10.1.0.$number" lladdr 02:00:00:00:00:01 dev eth0
    done
  done
  create_job gw1.ocean.test/10.1.0.1 10.2.0.1
  set_failure_timeout 10s
  start_relay ocean-1
  start_relay atmosphere-1
  start_job
  stop_relay ocean-1 KILL
  sleep 2
  start_relay ocean-1
  finish_job
}

# The ranks still answer through the relays.
test_resets_from_a_firewall_only_delay_the_job() {
  create_ipv4_job
  start_relays
  start_job
  add_input_rule ocean-compute2 'iifname eth0 meta l4proto tcp tcp sport != 7400 counter reject with tcp reset'
  wait_for_output 'counter packets [1-9][0-9]' run_on ocean-compute2 nft list ruleset
  sleep 4
  delete_input_rules ocean-compute2
  finish_job
}

# The resets hide the relays too.
test_resets_on_every_connection_of_a_host_only_delay_the_job() {
  create_ipv4_job
  start_relays
  start_job
  add_input_rule ocean-compute2 'iifname eth0 meta l4proto tcp counter reject with tcp reset'
  wait_for_output 'counter packets [1-9][0-9]' run_on ocean-compute2 nft list ruleset
  sleep 4
  delete_input_rules ocean-compute2
  finish_job
}

# Drops the packets between the addresses or networks $1 and $2 of different sites.
cut_wide_area() {
  nft "add rule inet firewall forward ip saddr $1 ip daddr $2 drop
    add rule inet firewall forward ip saddr $2 ip daddr $1 drop"
}

start_job_with_failure_timeout() {
  create_ipv4_job
  set_failure_timeout "$1"
  start_relays
  start_job
}

# Checks that both sites fail with a cause that matches $1, and that `status` says so at both.
expect_failed_job() {
  local site
  for site in ocean atmosphere; do
    wait_for_output "$1" cat $site.log
    expect_status 1 wait "${site_pids[$site]}"
    expect_status 1 run_farlink $site-compute1 status --site $site
    expect_output "^FAILED: .*($1)"
  done
}

# Ranks 0 and 3 each reach one relay, and only those two relays do not reach each other.
test_pair_without_a_common_route() {
  start_job_with_failure_timeout 5s
  add_input_rule ocean-compute1 'ip saddr 10.1.0.2 drop'
  add_input_rule atmosphere-compute2 'ip saddr 10.2.0.1 drop'
  cut_wide_area 10.1.0.1 10.2.0.2
  expect_failed_job 'no relay heard rank [03] '
}

test_only_reachable_relay_has_no_wide_area() {
  start_job_with_failure_timeout 5s
  add_input_rule ocean-compute1 'ip saddr 10.1.0.2 drop'
  cut_wide_area 10.1.0.1 10.2.0.0/24
  wait_for_output 'to site atmosphere: rank 0 of' run_farlink ocean-compute2 status --site ocean
  expect_failed_job 'rank 0 reached no relay of site "atmosphere"|no relay heard rank 0 of'
}

mpicc.mpich -O1 -o model "${0%/*}/model.c"
create_network
"test_$1"
