# A signal handler inside a cross-site send silenced its rank

[Postponed signals](postponed-signals.md) have since closed the cases of asynchronous signals.

**Found by** an independent, model-run review of the changes, and by tests of the Rust API and of third-party software.

**Symptom.** A handler that ran longer than `failure_timeout` made its rank unreachable. `MPI_Abort` from a handler was late, and lost its code.

**Cause.** The program's thread held the engine's lock or a borrowed connection when the handler interrupted it.

**Fix, in part.** A message that the engine would copy under its lock is read once before, so the handler of a page fault runs outside the lock.

**Undone.** Blocking signals during each access to the engine [moved handlers to other threads](bug-signal-on-native-thread.md). For the local path it
was too slow as well: 0.55 µs on the test machine, which is more than a site-local message. Deferring handlers without a mask would need a wrapper
around each of the program's.

**Considered later, and not built.**

- Running each access to the engine on the progress thread costs two context switches a call, and leaves the local path, whose lock a waiting thread holds most of the time.
- Heartbeats from a thread without the lock do not suffice: the interrupted engine sends no receipts, so the senders' stall watchdogs expire.
- Reading a site-local message before the lock would pass that known issue's test, and leave every asynchronous signal.
- A wrapper can defer a signal: it adds it to the interrupted context's mask and queues it again for its thread, and the end of the locked section unblocks it. That needs
  replacements of `sigaction`, `signal` and their variants in every process that inherits the preloaded library, and misses Rust programs. It is the remaining candidate.

**Open.** An asynchronous signal can still interrupt either path, as can a fault in a receive buffer, in a site-local send, or in a longer message.

**Cost.** One more read of a message of up to 64 KiB.

**Tests.** In `process`: `long_handler_of_a_page_fault_in_a_cross_site_send_is_no_failure`,
`abort_from_the_handler_of_a_page_fault_in_a_cross_site_send_keeps_its_code`, and three expected failures.

**Untested plan for the abort.** The watcher thread sends it to each relay on a new connection, as a new operator request. That needs no lock of the endpoint.
The test of that bug has one relay for each site, because in one run with two, the code arrived.
