#!/usr/bin/env bash
# Runs a rank of `farlink run` as a host of its own: in a network namespace on its site's bridge. The native library still
# uses shared memory, which stands for the interconnect.
# Usage, as the launcher's program: [TCP_RATE=1gbit] own_host.sh COMMAND...
# The rank's port is "hostN", where N is its rank in the site.
set -eu
index=${PMI_RANK:-$PMIX_RANK}
address=$(ip -4 -o address show lan | sed -E 's/.* inet ([0-9]+[.][0-9]+).*/\1/').200.$((index + 1))/16
# Bash selects the descriptor, because any fixed one can be `PMI_FD`.
exec {namespace}</proc/self/ns/net
exec unshare --net sh -ec "ip link add lan type veth peer name host$index netns /proc/self/fd/$namespace
  nsenter --net=/proc/self/fd/$namespace ip link set host$index master lan up
  ip address add $address dev lan; ip link set lan up; ip link set lo up
  ${TCP_RATE:+tc qdisc add dev lan root tbf rate $TCP_RATE burst 128k latency 50ms}
  exec \"\$@\"" sh "$@"
