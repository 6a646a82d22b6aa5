# A wildcard missed the rank's own message, and a wildcard probe never returned

**Found by** independent, model-run tests of the Rust API and of the MPI layer.

**Symptom.** Once the other ranks had finalized, a wildcard receive failed with `PeerFinalized`, or never completed, although the rank had
sent to itself or did so later. A blocking wildcard probe in the same state waited forever.

**Cause.** The paths completed a wildcard as soon as every *other* member had finalized. Probes checked only named sources.

**Fix.** The paths only mark such a receive as exhausted, and it stays posted. A call that is about to block without a deadline fails it,
unless an envelope of the rank to itself is still in transit. A test never does, because the program may send next. Under
`MPI_THREAD_MULTIPLE` no call does, as natively. A blocking probe posts a receive that cannot match, and so uses the same mechanism.

**Rejected.** Draining the rank's own connection before the check covers only sends that precede the receive. Posting the receive again at
a send to itself would let later receives overtake it. In Rust, a blocked thread cannot know whether another will send to the rank; waiting
would hang programs that end a loop at `PeerFinalized`, so it fails, and the documentation says to name the source.

**Cost.** A loop of `test_completion` on such a receive no longer ends by itself. A blocking wildcard probe that finds nothing at once posts
and cancels a receive. Not timed.

**Tests.** `wildcard_receives_own_messages_after_all_others_have_finalized`, `every_blocking_wildcard_call_fails_after_all_others_have_finalized`
and `wildcard_probe_fails_when_the_last_other_member_finalizes` in `crates/farlink/tests/api`;
`wildcard_gets_own_messages_after_all_others_have_finalized` in `crates/farlink-cli/tests/mpi`.
