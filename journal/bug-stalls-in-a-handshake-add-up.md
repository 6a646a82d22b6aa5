# Two ranks of a host that stalled in turn added up their stalls

**Found by** runs with a `failure_timeout` of 3 s on overloaded processors.

**Symptom.** A live rank was declared unreachable by another rank of its host, although neither had stalled for the timeout.

**Cause.** The timeout starts with the dial, and the first answer to a probe follows six messages. Over TCP, the peer's proof restarts it. That used the kernel's arrival times, so a Unix socket was left out.

**Fix.** The acceptor's proof and the end of a handshake restart the timeouts of both monitors, at the time of their reading, as an answer does. That sends nothing.

Only the first proof of a dial counts. Otherwise a rank that [cannot map its shared memory](bug-failed-mapping-taken-for-exit.md) would restart the timeout with each attempt, and wait forever.

**Cost.** The error for such a rank follows its peer's first proof instead of the dial.

**Test.** `stalls_between_the_steps_of_a_handshake_do_not_add_up`.
