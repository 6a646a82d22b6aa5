# `drain` and `check` approved a relay that could not carry the job's chunks

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** One relay's port was behind a firewall that validates TLS records, or that relay corrupted every long chunk. `check` passed, `drain` approved the stop of its sibling, and the job failed.

**Cause.** The route test sent 9,216 bytes, which stay inside TLS; chunks from 32 KiB on are sealed beside it. Nothing verified the content. A frame of the job replaced the test frame, although
chunks grow with the relay's rate: at 200 Mbps they were short until the drain.

**Fix.** Each test between two relays sends its own frame, on a stream that a chunk would take. It has 32 KiB, unless the link is slow, or measured or capped below 13 Mbps. The peer opens and verifies it, and otherwise closes the stream before it confirms anything.
A relay whose ranks have [reported a corrupt frame](bug-corruption-is-invisible.md) within 10 s is no route for a drain either. The injected corruption, which stands for faulty memory, now hits test frames too.

| Option | Result |
| --- | --- |
| A short sealed frame | Built later, for slow links; see below |
| 32 KiB on every link | It takes 4 s at 64 kbps, and [9,216 bytes already took that link down](route-table.md) |
| 32 KiB only above an estimate of 13 Mbps | On busy cores, a short slow period left an idle link with an estimate below 32 Mbps for over a minute, in 1 of 5 runs |
| Count closed streams | Not needed. I expected the firewall to push the link into its slow state, and so back to short test frames. With both ports behind it the link stayed fast, and all eight paths were reported |
| Only the ranks' reports | An idle job gives none, and a drain usually falls between two exchanges |

**Cost.** 32 KiB instead of at most 9 kB for each pair of relays and test. On a faulty path, the test closes a stream twice a second for 8 s.
Behind such a firewall, `check` now fails unless `max_rate` is below 13 Mbps, although chunks are sealed only from about 130 Mbps for each relay.

**Limit.** The test between a rank and its relay still has 9,216 bytes, so it misses such a firewall within a site.

**Two more,** from a second independent, model-run test:

- While the link was slowed to 0.5 to 2 Mbps, the frame was not sealed, and `drain` approved a stop that ended the job in 5 of 6 runs. A test frame of any length is now sealed, unless `max_rate` rules sealed chunks out.
  Receivers accept short sections; their bound on the number of sections is a constant, and stays. Keeping the last sealed result would not help a relay whose first test falls into the slow period.
  Test: `path_that_damages_only_sealed_payloads_is_no_route_while_the_link_is_slow`.
- A rank blames the relay that *delivered* a corrupt frame, so one faulty relay made `drain` refuse a safe stop at the other site, in 3 of 3 runs. The blame no longer counts if one peer fails its test toward every relay of the site, and all of those deliver
  corrupt frames. A relay that alone delivers them is still no route. Test: `corruption_that_a_faulty_peer_explains_excludes_no_relay`.

**Tests.** `path_that_damages_only_sealed_payloads_is_no_route`, `relay_that_damages_its_output_is_no_route_while_the_job_is_idle`.
