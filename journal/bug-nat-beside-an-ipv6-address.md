# A relay behind NAT did not listen on IPv4

**Finder.** An independent, model-run test of the operator's tools.

**Symptom.** `wan_address` was a name with a public IPv4 address and the gateway's IPv6 address. A site with only IPv4 never reached the relay.

**Cause.** The relay bound the wildcard only if it could bind no address of the name.

**Fix.** It also binds the IPv4 wildcard if the name has IPv4 addresses and none is local. If that fails, it warns and starts as before.

**Cost.** If `lan_address` and `wan_address` have one port number, the wildcard conflicts with the relay's own LAN listener. Each start then waits 2 s
(`PORT_RELEASE_TIMEOUT`), and `wan_address` still has no IPv4 listener: 2 of 2 real runs, and
`known_issue_relay_behind_nat_has_only_an_ipv6_listener_with_one_port_number`.

**Test.** `nat_with_a_name_that_also_has_a_native_ipv6_address`.

**With `ip_nonlocal_bind`,** the bind of the public address succeeded, so the relay never tried the wildcard. It now asks `getifaddrs` whether `wan_address` is on an interface (`nat_with_ip_nonlocal_bind`).
A floating address that the gateway gets later works with the wildcard too. If the wildcard's port is in use, the relay binds that address after 2 s.
The source address of a connected UDP socket was the first idea, and was dropped: for a secondary address it is the primary one.

**Open.** With one port number, NAT forwards to the very socket on which ranks connect, and a connection gets its network from its listener. No fix was tried.

**Cost.** An independent, model-run test ran two relays with floating addresses and one port on one such gateway. The first takes the wildcard while its address is not assigned, and the second then cannot start. They need `wan_listen`, which is an upgrade step.
