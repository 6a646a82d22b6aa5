# shellcheck shell=bash
# Two routed sites in private namespaces, and the functions that the cases share.
#
#   ocean       10.1.0.0/24, fd01::/64   ocean-gw1 .1, ocean-gw2 .2, ocean-spare .3, ocean-compute1 .11, ocean-compute2 .12
#   atmosphere  10.2.0.0/24, fd02::/64   the same
#
# The script's own namespace is the router between them, and holds the firewall.

declare -A relay_pids site_pids
relay_options=()

create_network() {
  mount -t tmpfs tmpfs /run
  echo "127.0.0.1 localhost $(hostname)" > hosts
  mount --bind hosts /etc/hosts
  ip link set lo up
  echo 1 | tee /proc/sys/net/ipv4/ip_forward > /proc/sys/net/ipv6/conf/all/forwarding
  echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad
  local site subnet=0 entry
  for site in ocean atmosphere; do
    subnet=$((subnet + 1))
    ip -batch - <<END
link add $site up type bridge mcast_snooping 0
address add 10.$subnet.0.254/24 dev $site
address add fd0$subnet::fe/64 dev $site nodad
END
    for entry in gw1:1 gw2:2 spare:3 compute1:11 compute2:12; do
      create_host "$site" "${entry%:*}" "$subnet" "${entry#*:}"
    done
  done
  nft 'add table inet firewall
    add chain inet firewall forward { type filter hook forward priority filter; }
    add chain inet firewall inbound { type nat hook prerouting priority dstnat; }
    add chain inet firewall outbound { type nat hook postrouting priority srcnat; }'
}

# Every host's first interface is a container bridge with the same address, connected to nothing.
create_host() {
  local site=$1 host=$1-$2 subnet=$3 number=$4
  ip netns add "$host"
  ip -netns "$host" -batch - <<END
link set lo up
link add docker0 up type veth peer name container0
link set container0 up
address add 172.17.0.1/16 dev docker0
END
  ip link add "port$subnet-$number" up master "$site" type veth peer name eth0 netns "$host"
  ip -netns "$host" -batch - <<END
link set eth0 up
address add 10.$subnet.0.$number/24 dev eth0
address add fd0$subnet::$number/64 dev eth0 nodad
route add default via 10.$subnet.0.254
route add default via fd0$subnet::fe
END
}

# Drops connections that the site $1 opens to the other site.
block_dialing() {
  nft add rule inet firewall forward iifname "$1" oifname != "$1" ct state new drop
}

run_on() {
  nsenter "--net=/run/netns/$1" "${@:2}"
}

# Writes a job with 2 ranks at each site. $1 and $2 list the gateways. Each site gets its own copy of the files.
create_job() {
  farlink init --site "ocean:2:$1" --site "atmosphere:2:$2" --max-rate 50Mbps
  mkdir ocean atmosphere
  cp -p job.toml job.secret ocean
  cp -p job.toml job.secret atmosphere
}

set_failure_timeout() {
  sed -i "s/^#* *failure_timeout.*//; 1i failure_timeout = \"$1\"" ./*/job.toml
}

# Applies the nftables rule $2 to the packets that the host $1 receives.
add_input_rule() {
  run_on "$1" nft "add table inet fault
    add chain inet fault input { type filter hook input priority filter; }
    add rule inet fault input $2"
}

delete_input_rules() {
  run_on "$1" nft delete table inet fault
}

# Runs `farlink` on the host $1, with the files of that host's site.
run_farlink() {
  run_on "$1" farlink "$2" --config "${1%-*}/job.toml" "${@:3}"
}

# Starts the relay $1, by default on its own gateway.
start_relay() {
  local host=${2:-${1/-/-gw}}
  : > "$1.log"
  nsenter "--net=/run/netns/$host" farlink relay --config "${1%-*}/job.toml" --name "$1" "${relay_options[@]}" \
    >> "$1.log" 2>&1 &
  relay_pids[$1]=$!
  wait_for_output 'relay is listening' cat "$1.log"
}

start_relays() {
  local relay
  for relay in ocean-1 ocean-2 atmosphere-1 atmosphere-2; do start_relay $relay; done
}

stop_relay() {
  kill "-$2" "${relay_pids[$1]}"
  wait "${relay_pids[$1]}" 2> /dev/null || [[ $2 == KILL ]]
}

# Starts one rank on each of the site's two nodes.
start_site() {
  local rank=(farlink exec --config "$1/job.toml" --site "$1" -- ./model stop)
  : > "$1.log"
  timeout $((3 * TIMEOUT_SECONDS)) mpirun.mpich -np 1 nsenter "--net=/run/netns/$1-compute1" "${rank[@]}" \
    : -np 1 nsenter "--net=/run/netns/$1-compute2" "${rank[@]}" >> "$1.log" 2>&1 &
  site_pids[$1]=$!
}

start_job() {
  start_site ocean
  start_site atmosphere
  wait_for_progress
}

# Waits until a step has both started and ended after this call.
wait_for_progress() {
  local step_count
  step_count=$(grep -c 'rank 0 of 4 verified' ocean.log) || true
  wait_for_output "rank 0 of 4 verified step $((step_count + 3))\$" cat ocean.log
}

finish_job() {
  wait_for_progress
  touch stop
  wait "${site_pids[ocean]}"
  wait "${site_pids[atmosphere]}"
  rm stop
}
