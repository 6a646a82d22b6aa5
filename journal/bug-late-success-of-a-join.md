# The join of a rank that was cut off succeeded after `failure_timeout`

**Found** before the fourth release, which lists it with a test that cuts off a rank at each step of its join.

**Symptom.** A host was cut off for good just after its ranks had committed. Their join returned success after `failure_timeout`, and their site-local operations failed only after a second one.

**Cause.** A committed join returns once a relay confirms it, or with any declared failure, so that the application sees that failure. The rank's own timeout was such a failure. The local path starts only after the join.

**Fix.** If the rank's own timeout expires before any relay has confirmed it, its join fails with `JoinError::Unconfirmed` and that cause. A failure that comes from a relay or another rank still follows a successful join.

**Rejected, and not built.** Backdating the local path's timeouts would keep a success that is useless, and would exclude peers that it has never dialed.

**Cost.** The history checker accepts a further kind of failed join: one that names its own rank, after an outage of that rank, or of its site's relays or links, for `failure_timeout` within the join.

**Limit.** If `join_timeout` expires first, a committed join still succeeds then, because the outage may end within `failure_timeout`.

**Test.** `join_of_a_rank_that_is_cut_off_succeeds_at_once_or_fails`.
