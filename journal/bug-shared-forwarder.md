# Two jobs on one node used one forwarder

**Found by** an independent, model-run test of the operator's tools, from the code. A second one reproduced it.

**Symptom.** A job file was copied with its secret and given other relay addresses, as for an ensemble. With `attachment = "shared"`, ranks of both jobs on
one node reached one job's relays. A run completed with a rank of the other job, or the join failed.

**Cause.** The name of the forwarder's socket came from the job's digest, which omits the addresses because the sites' copies may differ in them.

**Fix.** The name includes the `lan_address` of each relay of the site, which is all that a forwarder dials.

**Cost.** None.

**Test.** `jobs_that_differ_only_in_their_addresses_have_separate_forwarders` in `tests/relay/submissions.rs`.
