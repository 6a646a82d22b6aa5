# Differential testing of the MPI layer

## The problem

MPICH's and mpi4py's suites passed while ordinary hybrid programs lost messages, crashed or got wrong sums. Those suites test one
feature at a time, and the faults needed two or three: threads with wildcards, Fortran with a non-blocking vector collective, a
freed request with a disconnect.

## Decisions

**A model, not a comparison of outputs.** Wildcards, cancellations and `Waitany` make two correct runs differ. The run chooses only
the source of each wildcard receive; given that, the non-overtaking rule determines every message, status and byte. The native run
validates the generator and the model, and decides whose defect a violation is.

**Legal under any matching.** A random wildcard pattern can take the message that a later receive needs. The generator tracks
every set of messages that may remain, and accepts a pattern only if it matches in all of them.

**One interpreter.** A program is a list of calls as text, which a C interpreter passes to the C, `mpif.h` or `mpi_f08` symbol that
`dlsym` finds. It needs no table of signatures and no compilation for each program, and a shrunk program is readable. It does not
test what a Fortran compiler adds, such as copies of array sections.

**Making ranks share a core.** Seconds for 48 threaded programs, natively, on one core of a shared machine (single runs):

| Library | Setting | Time |
| --- | --- | --- |
| Open MPI 4 and 5 | `mpi_yield_when_idle` | 1.8 and 1.6 |
| Open MPI 5 | The same, with `nanosleep` for the yield | 2.4 |
| MPICH 5 | A yield in `ucp_worker_progress`, which the interpreter interposes | 2.7 |
| Intel MPI | `I_MPI_THREAD_YIELD=2`, with or without `I_MPI_WAIT_MODE=1` | A program exceeds its timeout of 5 s |
| Intel MPI | `I_MPI_THREAD_YIELD=1` | 15.7 |
| Intel MPI | `I_MPI_THREAD_YIELD=3`, which sleeps | 4.9 |

Replacing every `sched_yield` by a short sleep gained nothing measurable, and was removed. Launches that share a pool of cores yield
to each other's polling ranks, so a long campaign gives each launch its own core. That loses the races that need two cores; CI's
sample is not pinned.

**Native defects.** The first guess was that a native failure would nearly always be a mistake of the generator. Two were. The rest
were the libraries': 52 of the first 100 programs failed under MPICH 5 alone. Classifying each program at run time is not enough,
because a hang costs a timeout and a corrupted heap crashes a later program. `native_defects.py` therefore lists the calls to
substitute, and the report counts the substitutions. Their symptoms were observed; most causes were not traced in the libraries'
sources. The cost: under that library, Farlink's own version of the call is not tested either.

## What it finds on commit 1e04c37

With `--farlink` of that commit and `--modes sites`. The seeds are those of the generator that this entry was committed with.

| Fault | Library | Seeds | Report |
| --- | --- | --- | --- |
| A reduction depends on a site's floating-point mode | `openmpi` | 6, 18 and 15 more below 250 | Unequal sums of `MPI_Allreduce` |
| The same, for the non-blocking form | `openmpi` | 16, 75, 87 | Unequal sums of `MPI_Iallreduce` |
| Fortran's non-blocking vector collectives corrupt the heap | `openmpi5` | 259, which shrinks to step 7 | `free(): invalid pointer` |
| `MPI_Comm_disconnect` does not wait for a freed send | `openmpi` | 244 | Wrong data after `MPI_Irecv` |
| `MPI_Sendrecv` from `MPI_PROC_NULL` reports source 0 | `mpich` | 13 | Wrong status |

It did **not** find the lost messages of threads with `MPI_ANY_SOURCE` under Open MPI, in several hundred runs of threaded programs. That
race needs thousands of wildcard receives in a row, and a burst has at most 100. Shrinking removes steps well and features poorly,
because a removed feature changes the step's other random choices.

## Faults that nothing else had found

| Fault | Library | Seeds |
| --- | --- | --- |
| Threads that each create an intercommunicator within one site shared one native peer communicator: an abort | `mpich` | An earlier generator's 49 |
| `MPI_Waitall` polled with the native `MPI_Testall`, which fails on a persistent collective | `mpich5`; `intel` | 1172; 5149 |
| A native `MPI_Sendrecv` initializes the status of later receives from `MPI_PROC_NULL`; Farlink's did not | `mpich` | 582, 756, 1502 |

## The first campaign

Seeds 0 to 9,999, natively and in mode `sites`, with one of 12 cores for each launch, on a shared machine: 26 minutes, after which
it was stopped. It ran before the fixes of the last two faults above, and before the last entries of `native_defects.py`.

| Library | Programs | Passed | Only a native defect | Failed | With a defect natively |
| --- | --- | --- | --- | --- | --- |
| `openmpi` | 10,000 | 9,993 | 6 | 1: a native heap overflow, whose symptom differed natively | 17 |
| `openmpi5` | 10,000 | 9,993 | 7 | 0 | 23 |
| `mpich` | 8,500 | 7,704 | 782 | 14: statuses from `MPI_PROC_NULL` | 1,271 |
| `mpich5` | 10,000 | 9,996 | 2 | 2: `MPI_Testall` | 21 |
| `intel` | 10,000 | 9,973 | 24 | 3: `MPI_Testall` | 78 |

## The second campaign

The same seeds and modes at commit bdd484e, with one of 16 cores for each launch, at a load average of 100 to 200.

| Library | Passed | Only a native defect | Exceeded the timeout of 10 s |
| --- | --- | --- | --- |
| `openmpi` | 10,000 | 0 | 0 |
| `openmpi5` | 9,992 | 7 | 1 |
| `mpich` | 9,669 | 327 | 4 |
| `mpich5` | 9,991 | 2 | 7 |
| `intel` | 9,975 | 25 | 0 |

The eleven MPICH programs passed when their launches were repeated with a timeout of 90 s. MPICH polls without yielding, and all
ranks shared one core.

Seed 7649 hung under `openmpi5` on one core. That is [a deadlock of Open MPI's](bug-constructors-in-different-orders.md).

Seed 1026 aborted once under `mpich5` with "No topology associated with this communicator". Without Farlink, two threads that
create a process's first topologies together gave that error in 13 of 1,399 launches, so the generator now avoids it there.

## Running a long campaign

The libraries are `openmpi` and `mpich` (Debian's 4.1.4 and 4.0.2), `openmpi5`, `mpich5` and `intel`. `openmpi-ofi` and
`openmpi-ucx` select the libfabric and UCX transports of the first.

Ranks poll, so a long campaign is cheapest with one core for each launch. This runs 10,000 programs under each library:

```sh
for seed in $(seq 0 500 9500); do printf "%s $seed\n" openmpi openmpi5 mpich mpich5 intel; done |
  xargs -P "$(nproc)" -n 2 --process-slot-var CORE sh -c 'taskset -c $CORE tests/differential/run.py \
    --mpi $0 --seed $1 --count 500 --modes native sites --timeout 10 --shrink 0 > target/differential-$0-$1.log 2>&1'
```

## The checks of each step

| Steps | Checks |
| --- | --- |
| Messages: every send mode, sends to oneself, wildcards, probes and matched probes, persistent, cancelled and freed requests, `MPI_PROC_NULL`, `Sendrecv`, nested derived types | The non-overtaking rule, every status, and every byte of every buffer. A synchronous send ends after its receive began |
| Every Wait and Test function, over the requests of several steps | Indices, empty statuses and handles |
| Blocking, non-blocking and persistent collectives, with vector and neighborhood forms, `MPI_IN_PLACE`, user operations and floating-point modes | Every byte. No rank leaves a barrier early. An inexact allreduce gives equal bits |
| `dup`, `idup`, `split`, `create`, `create_group`, intercommunicators, topologies, `free` and `disconnect` | Ranks and sizes; later steps use the communicator |
| Any step inside a copy callback, a delete callback or an error handler | Each callback runs exactly once, in its call, and can use its communicator |
| An invalid rank or a truncated receive, under an inherited handler or `MPI_ERRORS_RETURN` | The error class, the buffer's bounds, and the steps that follow |
| In one program of 40, some ranks finalize early. The others continue, at times inside a delete callback of `MPI_COMM_SELF` | Those of the steps, whose messages also use the world |

One launch of a C interpreter runs up to 250 programs, or until one finalizes.
