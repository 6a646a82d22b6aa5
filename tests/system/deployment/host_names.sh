# shellcheck shell=bash
# How `exec` and the operator's commands reach a relay that has a host name.

# Starts a job whose ocean has one rank, because a second one would report its exit. The file `pid` has its process id.
# $1 is the `failure_timeout`, unless that is the default.
start_job_of_one_named_rank() {
  echo '10.1.0.1 gw1.ocean.test' >> hosts
  create_job gw1.ocean.test/10.1.0.1 10.2.0.1
  sed -i '0,/^ranks = 2/s//ranks = 1/' ./*/job.toml
  (($# == 0)) || set_failure_timeout "$1"
  start_relay ocean-1
  start_relay atmosphere-1
  start_site atmosphere
  nsenter --net=/run/netns/ocean-compute1 farlink exec --config ocean/job.toml --site ocean -n 1 -- \
    sh -c 'echo $$ > pid; exec ./model stop' > ocean.log 2>&1 &
  site_pids[ocean]=$!
  wait_for_output 'rank 0 of 3 verified step 3$' cat ocean.log
}

# The signal observer that reports this exit ends after the timeout of one address.
test_exit_is_reported_although_the_first_address_of_a_name_is_silent() {
  disable_name_server
  echo 'fd01::3 gw1.ocean.test' >> hosts
  add_input_rule ocean-spare 'meta l4proto tcp drop'
  export RESOLV_MULTI=on
  start_job_of_one_named_rank
  wait_for_output '^fd01::3 +STREAM gw1' run_on ocean-compute1 getent ahosts gw1.ocean.test
  kill -KILL "${site_pids[ocean]}"
  wait_for_output 'ended without finalizing \(killed with its' cat atmosphere.log
}

test_exit_is_reported_at_the_former_address_of_a_moved_name() {
  disable_name_server
  start_job_of_one_named_rank
  move_host_name 10.1.0.1 10.1.0.3
  kill -KILL "$(< pid)"
  wait_for_output 'ended without finalizing \(signal: 9' cat atmosphere.log
}

# Answers every query for an IPv4 address with 10.1.0.1, and any other with no record, after $2 seconds or at once.
# With a response code in $3, no answer has a record.
run_name_server() {
  run_on "$1" python3 -c '
import socket, sys, threading
server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
server.bind(("", 53))
print("listening", flush=True)
while True:
    query, client = server.recvfrom(512)
    question = query[12 : query.index(0, 12) + 5]
    count = int(question[-4:-2] == bytes([0, 1]) and sys.argv[2] == "0")
    header = query[:2] + bytes.fromhex(f"818{sys.argv[2]} 0001 000{count} 0000 0000")
    answer = header + question + count * bytes.fromhex("c00c 0001 0001 00000000 0004 0a010001")
    threading.Timer(float(sys.argv[1]), server.sendto, [answer, client]).start()' "${2:-0}" "${3:-0}"
}

drain_and_resume_relay() {
  run_farlink ocean-compute1 drain --site ocean --name ocean-1
  run_farlink ocean-compute1 drain --site ocean --name ocean-1 --resume
}

start_single_name_server() {
  run_name_server ocean-spare > name-server.log &
  wait_for_output listening cat name-server.log
  echo 'nameserver 10.1.0.3' > resolv.conf
  mount --bind resolv.conf /etc/resolv.conf
}

prepend_silent_name_server() {
  add_input_rule atmosphere-spare 'meta l4proto { tcp, udp } drop'
  printf 'nameserver %s\n' 10.2.0.3 10.1.0.3 > resolv.conf
}

# `drain` makes one lookup after another, and needs a second relay.
test_drain_works_while_the_first_of_two_name_servers_is_silent() {
  start_single_name_server
  create_job gw1.ocean.test/10.1.0.1,10.1.0.2 10.2.0.1,10.2.0.2
  start_relays
  prepend_silent_name_server
  wait_for_output '^HEALTHY: idle' run_farlink ocean-compute1 status --site ocean
  wait_for_output 'is drained' drain_and_resume_relay
}

# The ocean's only relay has a host name, so `status` and `exec` depend on the resolver.
test_commands_work_while_the_first_of_two_name_servers_is_silent() {
  start_single_name_server
  create_job gw1.ocean.test/10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  prepend_silent_name_server
  wait_for_output '^HEALTHY: idle' run_farlink ocean-compute1 status --site ocean
  expect_status 3 run_farlink ocean-compute1 exec --site ocean -n 2 -- sh -c 'exit 3'
  wait_for_output '^FAILED: .*exit status: 3\) before it joined' run_farlink atmosphere-compute1 status --site atmosphere
}

test_commands_work_with_two_slow_name_servers() {
  echo '10.1.0.1 gw1.ocean.test' >> hosts
  create_job gw1.ocean.test/10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  wait_for_output '^HEALTHY: idle' run_farlink ocean-compute1 status --site ocean
  local host
  for host in ocean-spare ocean-gw2; do
    run_name_server "$host" 1.2 > "name-server-$host.log" &
    wait_for_output listening cat "name-server-$host.log"
  done
  printf 'nameserver %s\n' 10.1.0.3 10.1.0.2 > resolv.conf
  mount --bind resolv.conf /etc/resolv.conf
  echo "127.0.0.1 localhost $(hostname)" > hosts
  wait_for_output '^HEALTHY: idle' run_farlink ocean-compute1 status --site ocean
}

# The second name server answers NXDOMAIN at once, as a public one does for an internal name.
test_commands_work_if_only_a_slow_first_name_server_knows_the_name() {
  start_single_name_server
  create_job gw1.ocean.test/10.1.0.1 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
  run_name_server ocean-gw2 1.2 > slow-name-server.log &
  run_name_server ocean-compute2 0 3 > public-name-server.log &
  wait_for_output listening cat slow-name-server.log
  wait_for_output listening cat public-name-server.log
  printf 'nameserver %s\n' 10.1.0.2 10.1.0.12 > resolv.conf
  wait_for_output '^HEALTHY: idle' run_farlink ocean-compute1 status --site ocean
}

# The ocean cannot dial, and is reached only through IPv4 NAT. The optional $1 has the addresses of its gateway.
start_relays_behind_nat() {
  export RESOLV_MULTI=on
  block_dialing ocean
  nft 'add rule inet firewall inbound ip daddr 198.51.100.1 dnat ip to 10.1.0.1
    add rule inet firewall forward iifname atmosphere oifname ocean ct status & dnat == 0 drop'
  echo '198.51.100.1 gw1.ocean.test' >> hosts
  create_job "${1:-10.1.0.1/gw1.ocean.test}" 10.2.0.1
  start_relay ocean-1
  start_relay atmosphere-1
}

# The setting applies only to the gateway's network namespace.
test_nat_with_ip_nonlocal_bind() {
  run_on ocean-gw1 sh -c 'echo 1 > /proc/sys/net/ipv4/ip_nonlocal_bind'
  start_relays_behind_nat
  wait_for_output '^HEALTHY: idle' run_farlink ocean-compute1 status --site ocean
}

test_nat_with_a_name_that_also_has_a_native_ipv6_address() {
  echo 'fd01::1 gw1.ocean.test' >> hosts
  start_relays_behind_nat
  wait_for_output 'fd01::1\]:7401' run_on ocean-gw1 ss --tcp --listening --numeric
  wait_for_output '^HEALTHY: idle' run_farlink ocean-compute1 status --site ocean
}
