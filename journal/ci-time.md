# CI time

**Problem.** `.ci/run` took 30 minutes on 32 cores. It built, ran the suite alone, ran the couplers alone, and then 13 stages, five of which
built the workspace from nothing. Each system test took four of nextest's slots, so eight ran at once.

**Method.** The machine was shared, with a load average of 60 to 200, so every time below is high. Groups of tests ran on 8 cores, one run each.
The schedule on 32 cores was first a model from those runs.

## Where the time goes

| Work | CPU-seconds | Elapsed |
| --- | --- | --- |
| Build of the tests | 1,800 | 95 s on 32 idle cores |
| The suite, 1,512 tests, with the old slots | 7,330 | 1,139 s on 32 shared cores: 6.4 cores in use |
| Builds: s390x, `cargo install`, packages, archive, library | 1,530, 800, 550, 250, 160 | |
| Lint | 300 | |
| 393 tests under further MPI libraries | 2,180 | 343 s with 8 slots |
| Differential test | 2,440 | 392 s with 3 jobs |
| Couplers, MPICH suites, mpi4py | 180, 270, 240 | 70 to 180 s each |
| s390x tests, installed executables, demo, batch systems | 240, 30, 70, 30 | 25 to 65 s each |

The sum is 18,400 CPU-seconds, so 32 cores need 9.6 minutes. The model gives 11 to 12: 2 for the build, 6 for the suite
beside the short stages, and 3 for the differential test beside the further libraries.

The first whole run, from a fresh clone on the idle machine, took **16 minutes 44 s**. The model had missed two waits:

- One test searched 100 seeds in sequence for a known bug. A change of the protocol had moved its first hit, so it took 239 s instead of 3, and it started last. It now
  tries the known seed first, and the others in parallel.
- Open MPI itself deadlocked in four native runs of the differential test, each for the timeout of 120 s, and two of them in one batch. That stage took 322 s. The timeout is unchanged.

The Open MPI that CI builds from source was ready after 399 s, twice the estimate, because its stage has the weight of two cores. The stages that need it wait for the suite in any case.

## Each change's gain

| Change | Gain |
| --- | --- |
| Slots by use: 1 for an MPI job (measured 0.6 to 0.8 cores) or a deployment (0.3), 2 for a pinned scenario, 4 for the audit instead of 16 | 24 jobs at once on 24 cores, instead of 8 on 32. Modelled: 6 minutes instead of 19 |
| Seven tests that took the whole machine take 8 slots, and start first | They last 130 s in sequence. Three now overlap, and no running test has to end first |
| Builds and lint start at once, at idle priority | 3,600 CPU-seconds move into cores that waiting tests leave free |
| The couplers run beside the suite | 100 s in which nothing else ran |
| The differential test has 7 jobs instead of 2, in one pool for all libraries | Modelled: 170 s instead of 590. A native hang of Open MPI (seed 708) had kept every worker waiting for 80 s |
| Each MPI program compiles once | 0.13 to 0.83 CPU-seconds for each of two sites of about 800 tests, less about 400 compilations that remain. About 1% of the total |
| Long tests start first | At most the longest test, 77 s. Not measured by itself |

## Priority

`nice` and `chrt --idle` do not do what they appear to. With autogroups, which Debian enables, Linux first divides the processors between
sessions. Hydra starts each MPICH rank in a session of its own, so one rank weighs as much as the whole suite, and so does an idle-priority build
from another terminal. In such a competition one batch of the differential test took 114 s, and others 4 to 13 s with priority.

Each stage therefore has its own session, whose nice value gives it one process's weight for each of its cores. Builds get the least weight.
The nice values of the processes stay 0, because the testbed sets those of the relays to an absolute -5.

| Alternative | Objection |
| --- | --- |
| A control group for each stage | With `CONFIG_RT_GROUP_SCHED`, a new group has no real-time budget, which the emulator needs |
| Reserved cores, by affinity | Foreign processes ignore the reservation, and builds could not use the idle time |
| A session for each test | nextest ends a test through its process group, and an orphaned group changes what signal tests see |

With 4 busy processes on the 8 cores, each in its own session, 135 of 136 scenario, audit and failure tests passed, and all 393 under further libraries.
The failure was the test's: its script overwrote descriptor 9, which was Hydra's `PMI_FD` in that run.

The resend counts stay asserted on real processes as well as in virtual time, because only they show that a real relay drains before it exits.

## Timed stages wait for the others

The schedule above kept every core busy: builds at idle priority and seed campaigns at nice 19 filled what the tests left. CI then failed several times, each time in a test
that passes on a free machine. A low priority does not protect a test from a neighbor on the same physical core, or from a hypervisor that withholds time from a fully busy guest. That explanation fits, but was not isolated.

The builds, the lints and the simulations, which have no real timeouts, now run first and together. The other stages start after them, with their shares of the cores as before. No test, limit or seed changed.

## What failed

- **Concurrent stages with a `kernel.pid_max` of 32,768.** The second whole run took 12 minutes 52 s, and failed. In one second, SIGTERM ended the differential stage, a test of another
  stage, and a rank of a third test. That was 125 s into the stage, when a native hang of Open MPI would reach its timeout. An aborting `mpirun` signals the process group of each rank a second
  later, also if it has reaped the rank, and the concurrent tests use up the process ids quickly. That cause fits, but was not reproduced. `.ci/run` now raises the limit.
- **The couplers' kill by progress.** With a program, `progress` counts bytes on the link. YAC's run had 38 MB of payload and 554 MB on the wire, so a
  kill at a third of the payload came before the first message. The kill now repeats every 5 s, and one outage must have traffic on both sides of it.
  A second relay dies for good, so that the job still ends without one.
- **Spinning ranks** were the first suspect for the cost of an MPI test, 4 CPU-seconds for a trivial program. A profile gave the ranks about a fifth. Most
  is the wakeups of the emulator's and relays' threads. No launcher's polling was changed.
- **More jobs than cores.** 14 MPI tests on 8 cores all passed, at half the speed. 14 unpinned scenarios beside the reconnection tests took up to
  15 times as long, and at least eight tests failed. Scenarios keep two cores each.
- **Sharing the packaging builds** was dropped. They differ in profile, target, linker flags or dependency versions, which is what they test, and
  a shared directory would make them wait for each other's lock.
