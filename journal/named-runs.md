# Several runs on one set of relays

## The problem

A second member of an ensemble was refused as a duplicate, and another rank count needed a restart of every relay. Ten members with two
relays a site took 40 relays, 20 firewall ports, and ten rate controllers that competed for one link. One run was built into the relay's job, its
table of ranks, its reports, its probes and its route test.

## Designs

Only the last was built. The others were compared by reading what each would change.

| Design | For | Against |
| --- | --- | --- |
| One engine for each run, behind a demultiplexer | No change in the engine | Connections, probes, warm-ups and a rate controller for each run. Sharing them is the last design with one more layer |
| One range of rank numbers for each run | The link knows no runs | Relays would have to agree on the ranges, and they elect no leader. The 12 free bits are too few for a hash |
| A run argument in every part | Explicit | Most methods of `Attachments`, `Membership`, `Runs` and `Views` read `context.job`. Any later use of it would compile, and be wrong only for a named run |
| **A slot for each name, selected for the duration of an event** | The parts keep their code, and `context.job` is right wherever they read it | The selection is state. `with_slot` restores it, and slots are removed only outside it |

- A slot's key is a hash of the name **and the rank counts**. Relays then need no agreement on which counts a name has: two versions are two slots, and
  no frame of one reaches the other. A separate rule only reports the mistake. It refuses waiting ranks while the other version has a run, or after both
  have been in use for 3 s. Without that delay, a script that repeats a name with new counts would be refused for its own last run. The refusal
  follows 2 s later, so that the first site to leave does not hide the conflict from the other.
- A slot is created by a client, or by the report of a relay that has clients. Only a relay's own use is reported, so slots cannot keep each other alive.
  Removing one is a relay restart for that run, which ranks survive.
- Each relay applies the limit of 32 to the runs that it knows from all relays. Two relays may admit a run at the same moment, so the table has 64 slots, and a
  run that any relay has admitted is not refused for the limit.
- `LanMonitor` belongs to the slot, so a run's failure times are those that it has on relays of its own. The acknowledgment times belong to the relay: a
  pair that waits for its turn behind other runs is not stalled.

## Sharing

All figures are simulated, with a round trip of 45 ms (`crates/farlink-sim/tests/ensembles.rs`).

| Mechanism | Case | With it | Without it |
| --- | --- | --- | --- |
| Each grant goes to the run with the fewest granted bytes | Runs of 1 + 1 and 24 + 24 ranks send 48 MiB each way at 200 Mbps. The floor is 4.09 s | Both end after 4.34 to 4.38 s (3 seeds) | With grants in proportion to the ranks, the test of equal shares fails |
| The control lane serves runs in turn, and drops from the longest queue | 40 round trips, which take 1.9 s alone, beside 64,000 messages of 128 bytes from one run. `max_rate` is 10 Mbps of 100 Mbps | 1.9 s (3 seeds) | 1.9 to 2.0 s |
| | The same messages from 4 runs | 1.9 s | 1.9 to 2.6 s |
| | From 12 runs | 2.7 to 2.8 s | 11.0 to 11.2 s |
| A run holds at most as much unread payload as remains free | A run sends 160 MiB each way at 2 Gbps, while 24 receivers of another pause. `relay_memory` is 16 MiB | 3.0 and 3.4 s (2 seeds) | 4.1 and 4.3 s |

The first test of the control lane had one flood, and also passed without the mechanism: a run's own windows keep that queue short. Each run sizes them for the whole link, though.

The families `ensemble`, `ensemble-outage`, `ensemble-restarts` and `ensemble-faults` had no violation in 300 seeds each.

**A miss.** On a link whose own rate is 10 Mbps, the same round trips took 3.7 to 4.9 s beside the flood, and 2.3 to 2.4 s alone. At 50 Mbps they took
2.1 to 3.3 s instead of 1.9 to 2.0 s, and at 200 Mbps no longer. The link lost packets: TCP had 302 to 526 timeouts instead of 77 to 103. Control frames are paced
beside the bulk lane and its padding, not within one rate, and a queue in the relay cannot order what the router drops.

## A wrong guess: one byte is free

The first version gave every routed frame a key, which took one byte without a name, and added a few bytes to each report. Two seeded tests failed. In one,
`sensor-power-loss` resent data with seed 3. That was no new defect: the warm-up overflows the link's queue during the drain, in 8 of 700 seeds before the change
and in 10 of 400 after it. But it showed that no comparison could tell the change from noise. The key now shares the byte of `is_redundant`, and the other
new fields are suffixes that are absent by default. Six seeds of `relay-kill` then had the same duration and the same wide-area byte counts as before, and both tests passed unchanged.

Without a name, the relays' engines ran 2.8% more instructions in a simulation of 8,000 messages of up to 16 KiB (Callgrind, test profile, 266 and 273 million).

## The name in the label of an attempt

A launcher that passed on only `FARLINK_LABEL` made the ranks join the run without a name, and `launch --run` reported success for a run that it never saw.
The label now ends in `@NAME`, from which `exec` takes the name; that replaced `OMPI_FARLINK_RUN`. A hash of the name would have kept names of 63
characters, but could only have refused those ranks. The name has at most 50 bytes instead, so that the longest label has 128.

If the label is lost too, only the relays know of the ranks. Another user's run looks the same, so `launch` cancels nothing. It stops after the
command's exit, if no `exec` has reported the attempt's label, and a run with neither a name nor a label has begun meanwhile.

Ranks are refused while their name is in use with other rank counts. `status` and `signal` take a run's rank counts from the relays, and `check` measures no throughput while any run is in progress.
