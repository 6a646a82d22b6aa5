# The differential test met four races between Open MPI's threads

**Found by** a whole run of CI, whose differential stage failed under one of Open MPI 4.1.4's transports. Only the end of its log was kept, so **the failing seed is unknown**, and so is which of five causes it met: one of the races below, or the timeout of a launch.
Two earlier runs of CI had passed although each showed one of them, because it came in the native run.

**Why such a race fails the test.** Each program runs once natively and twice across sites. A violation across sites counts as the library's own only if one of 101 native runs has it too, which a rare race escapes.

**Causes.** CI's 78 programs with threads were repeated natively on a busy machine.

| Defect | Cause | Seen natively |
| --- | --- | --- |
| `threaded_constructors` | A process agrees on a context id only while no agreement with a lower parent id is in progress, as in [the deadlock of `MPI_Comm_idup`](bug-constructors-in-different-orders.md). Blocking constructors suffice if one thread uses a parent above another thread's and then one below it | 14 hangs in 2,259 runs: seeds 708, 744, 1026 and 1194 |
| `threaded_cancel` | UCX 1.13's `ucp_request_cancel` tests for completion before it takes the worker's lock, and asserts the same under the lock | An abort at seeds 102 and 1224 |
| `threaded_free` | `mca_pml_ucx_request_free` resets a request and then releases it. If another thread completes it in between, it is reused as complete, and the next completion takes the marker 1 for the address of a waiter | 7 crashes in 20,280 runs: seeds 540, 600 and 648 |
| `threaded_start` | `mca_pml_ucx_start` tests its temporary request and then links it to the persistent one, without a lock | Never: read in the source |

**Wrong guess.** The first crash of `threaded_free` was in `MPI_Startall`, so persistent requests were blamed. Without them it crashed 5 times in 16,041 runs. The faulting instruction then showed a second completion of one request.

**Not reproduced across sites.** With the former generator, 3,647 runs across sites had no violation. Another 1,068 ran on a machine with a load average above 200, where 13 launches exceeded a shortened timeout.
Across sites, each native library has fewer ranks, and the exchange between sites aligns them before a constructor.

**The timeout of a launch.** An independent, model-run check of this entry took those 13 for the likelier cause. A launch of 42 programs had 222 s in all, although each program has 120 s, and its expiry counts as a crash.
With faults on a busy machine, launches took up to 167 s; in CI's own runs here, up to 69 s. A launch now has 15 s for each program instead of 1 s. Each program's own timeout, which detects a hang, is unchanged.

**Fix.** The generator avoids these calls under those libraries.

- Under Open MPI 4 and 5, threads that run the same steps still call constructors at once, but each on one parent, and they create no intercommunicator. In other programs with threads, only the first thread calls constructors.
- Under Open MPI with UCX, programs with threads neither cancel a receive that a message can match, nor free an active request, nor have persistent requests.

The same check found that the step that disconnects still freed active sends; it no longer does.

Natively, 22,251 runs under UCX and 29,901 under `ob1` then had no violation. The tester also ends its output with each failure, so that the end of a log names the seed.

**Rejected.** Recognizing these races by their symptoms would keep the programs, but a rule for hangs in concurrent constructors would also hide a deadlock of Farlink's. More native repeats only move the threshold.

**Cost.** Under Open MPI, the differential test no longer has concurrent constructors on several parents, concurrent `MPI_Intercomm_create`, or callbacks in concurrent threads; that concerns 61 of CI's 250 programs. MPICH 4 and 5
still run them, but cannot cover Farlink's own code for Open MPI. Programs with concurrent constructors fell from 56 to 33, also across sites. The omitted requests still run with threads under every other library and transport but libfabric. A user's program can meet these races at a site, as it can natively.
