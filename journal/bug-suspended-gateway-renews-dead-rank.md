# A suspended gateway renewed a dead rank

**Found by** the simulator's family `death-before-suspension` (3 of 1,000 seeds), and by an independent, model-run campaign of generated seeds.

**Symptom.** A rank died shortly before its gateway was suspended, or while it was. The error came up to `T` late.

**Cause.** The gateway's monotonic clock stood still, so its relay took the rank's last heartbeat for a recent one. Only a process that had
sampled that clock before could correct it. The traces showed three that could not: a relay of the other site that had restarted, one that
had been suspended too, and a rank of the own site that had just moved to this relay. A rule for the first case covered only a part of it.

**Fix.** Every process of a run keeps the *run time* (`run_clock.rs`). Ranks count it from their commit, heartbeats, statuses and reports carry it,
and each process adopts the highest. A relay that receives one more than 0.1 s ahead of its own steps its time. A report is dated no later than its own run
time allows, so it is old even if its sender has noticed nothing. The former rule is gone, and no report omits ranks for it.

**Wrong guesses.**
- Holding a probe's answer until a rank has sent a fresh heartbeat was not built. A rank that is new to the relay proves nothing about its clock, and a
  relay without ranks would have had to omit its siblings' ranks, at the risk of an early error.
- The first version started the run time with a rank's second heartbeat. 2 of 4,000 seeds still failed, whose rank died after its first.

**Cost.** About 8 bytes in each heartbeat, status and report of a run. Sites that commit more than 0.1 s apart can cause one needless step.

**Tests.** The simulated scenarios `death-before-all-gateways-are-suspended`, `suspended-gateway-meets-a-new-relay` and `rank-moves-to-a-suspended-gateway` failed under 60, 47
and 17 of 60 seeds before.
