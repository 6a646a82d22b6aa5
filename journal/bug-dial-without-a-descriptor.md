# A dial without a free descriptor excluded a healthy peer

**Found by** an independent, model-run test of resource limits.

**Symptom.** 160 MPI ranks had a hard limit of 128 descriptors. After a cut of one host for 3 s, the program's own `fopen` failed, and one `failure_timeout` later the job ended with a reachable rank "unreachable".

**Cause.** The isolated ranks dialed their whole site, and kept the answered sockets until no probe was outstanding. The remaining dials failed with `EMFILE`, and their timeouts ran as if the peers were silent.

**Fix.** The [search](bounded-failure-detector.md) has a bounded number of dials. An attempt that fails for lack of descriptors or memory restarts its peer's timeouts. If that lasts for the whole timeout, the rank excludes itself,
so the pair neither hangs nor blames the peer. A dial that only a search or an observer needs is given up instead. `EADDRNOTAVAIL` still counts as an outage, because a host that has lost its address gets it too.

**Tests.** `rank_without_a_free_descriptor_does_not_exclude_its_peer`, `search_without_a_free_descriptor_excludes_no_rank` and `isolated_ranks_dial_a_bounded_number_of_peers`.
