# With UDP, the tools pass a gateway that gets no full-size probe (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Packets above 1,500 bytes toward `ocean-2` were dropped, at an MTU of 9,000. `check`, `status` and `drain --name ocean-1` all passed. After that relay's stop, messages kept arriving,
but the job failed with a payload stall (5 of 5 runs). With TCP, `check` and `drain` refused.

**Cause.** The tools count bulk bytes, which QUIC delivers at the MTU that it finds. The verdict needs the full-size probes, which use TCP, and one relay's answers count for its whole site.

**Open.** No fix was tried.

**Test.** `known_issue_sibling_hides_the_loss_of_the_full_size_probes_of_a_relay`, in virtual time. It drops only the probes, and checks the relays' statuses.
