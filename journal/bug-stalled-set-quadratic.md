# The errors of stalled wildcards in a `RequestSet` took quadratic time

**Found by** an independent, model-run test of the changes to finalize. No release had the bug.

**Symptom.** After all other ranks had finalized, `wait_any` took over 30 s to return the errors of 20,000 wildcard receives.

**Cause.** Before each error, it checked under the local path's lock that every request had stalled.

**Fix.** The set remembers that result until the next insertion. Only the rank's own message can change it, so the call moves site-local
data before it fails a receive.

**Cost.** One polling pass for each error. A program that inserts a request after each error still pays for a whole search.

**Tests.** `stalled_wildcards_of_a_large_set_fail_in_linear_time` and, for the order of outcomes,
`own_message_completes_before_the_next_stalled_wildcard_fails` in `crates/farlink/tests/api`.
