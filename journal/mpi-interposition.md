# Interposing on the site's own MPI

## Problem

The models are Fortran and C programs that will not be recompiled, and must keep their site's interconnect. They see
`MPI_COMM_WORLD`, so some layer has to make two native jobs look like one. A mistake in that layer is usually silent: a
call that is forwarded unchanged acts on one site and returns success.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The handle of a spanning communicator | The native communicator of its local members | Handles of our own: attributes, names, hints, error handlers and Fortran conversion would all need reimplementing |
| Two ABIs | One library; every argument is a machine word, decoded by the handler's parameter type | One build for each MPI: it needs their headers at build time, and `farlink exec` cannot know which one a program loads |
| Coverage | One table generates the exports, and a test compares it with both headers | Hand-written exports, where an omission is invisible |
| Datatypes | Decoded from `MPI_Type_get_contents` on first wide-area use, into a tree that copies any packed range | Native `MPI_Pack`: it copies the whole message first, and the progress thread may not call it. Decoding in `MPI_Type_commit` would charge programs for types that never cross |
| Requests | Those of site-local communicators stay native; ours use a generalized request only as a handle | Letting the native Wait complete them: that needs `MPI_THREAD_MULTIPLE` for the progress thread |
| Mixed byte orders | Big-endian ranks convert to little-endian themselves | Conversion in the relay, as the Rust API has it. A receiver cannot tell whether `MPI_PACKED` data was converted, so a packed send to a typed receive, or the reverse, gave no correct rule |

The rejected options were ruled out by reasoning, not built.

## What went wrong

- **Exporting a function is a promise that it exists.** mpi4py references `MPI_Send_c` and other recent functions weakly
  and calls them if they resolve. Open MPI 4.1 lacks them, but the preloaded library defines them. Emulating them would
  need the length of every count array; an IFUNC resolver can run before this library is relocated. Instead the
  library clears those references in the loaded objects' relocation tables, which restores what the program would have seen.
- **"Nested calls need no guard" was half right.** A thread-local depth that forwards nested calls would break attribute
  callbacks, which must communicate across sites (libraries free their private communicators in them). Without it, MPI-IO works,
  because it only ever sees site-local communicators. But Open MPI's `MPI_Sendrecv_replace` calls `PMPI_Sendrecv` when
  a peer is `MPI_PROC_NULL`, which translated the ranks twice. That function is now never forwarded with a spanning
  handle. `objdump -R` on the native library lists the candidates.
- **A hang in MPICH's `cmsplit_type` test was first blamed on the same nesting.** A private communicator did not cure
  it. The cause was that the split by file system compares its hints within one site only. It is now refused by name.
- **Open MPI's Fortran `MPI_ALLTOALLW` reads the size from the native communicator object**, and so converts too few
  datatype handles. [native-libraries.md](native-libraries.md) has the Fortran functions that the library replaces.
- **`MPI_Comm_create_group` on a private parent deadlocked** against an `MPI_Comm_idup` that half the ranks had started:
  Open MPI serializes creations by parent. It now uses the program's own parent.
- **MPICH 4.0.2** crashes in `MPI_Comm_create_group` unless the parent's group has been requested, and in `MPI_Mrecv` on
  a one-process communicator. It ignores `MPI_Add_error_string` for predefined classes. Its launcher dropped the line
  that explains an abort unless the rank waited before exiting.
- **A finalized peer is not an error.** The engine fails a receive that can no longer match, but an MPI program may test
  or cancel such a receive, and a wildcard may still match locally. It now fails only a wait that nothing else can end.

## Overhead

The target is 50 ns or 5% for a site-local message. NetPIPE could not resolve that on the shared 32-core AMD EPYC
virtual machine (load average about 120): the native 8-byte time alone ranged from 442 to 2,417 ns between runs. So
`tests/mpi_clients/overhead.c` alternates direct and interposed calls every millisecond in the same two processes.

| Version, each adding to the one before | Added one-way time, 12 medians over both MPIs and both kinds of communicator |
| --- | --- |
| Hash table under a mutex, and an `Arc` clone | 56 to 114 ns |
| A cache in each thread, with `Rc` | 37 to 54 ns |
| Arguments forwarded word by word, not by block copy; routing inlined | 18 to 52 ns, median 35 |

The estimate for the first version had been 25 ns, from the cost of four uncontended atomic instructions. The likely
reason for the rest, not confirmed with counters, is that each waits for the native library's stores to a cache line
that the other rank holds.

Those runs timed only the first site's world, whose ranks equal the native ones. With translated ranks, as at every other
site, the added time was twice as large. The disassembly showed wide loads of narrow stores, in the copy of a decoded
argument and in the status whose source is replaced. Three runs under each MPI on an otherwise idle machine, added ns:

| Calls | Thread cache, handlers only | Shortcuts before decoding, a table of atomics, single status fields |
| --- | --- | --- |
| Site-local communicator | 21 to 49 | 0 to 10 |
| World, native ranks | 25 to 64 | 4 to 24 |
| Translated `Recv` | 50 to 99 | 3 to 20 |
| Translated `Irecv` with `Wait` or `Waitall` | 53 to 112 | 9 to 43 |

The three changes were not measured separately. A translated `MPI_Irecv` still records its source under a mutex, which
is about 12 of those nanoseconds; a lock-free table was not worth a second structure.

### NetPIPE side by side

Whole native and Farlink runs, alternated and pinned, could not resolve 5% from 1 KiB up: each run took one of two levels,
a factor of two to four apart (MPICH, 8 B: 190 or 730 ns). The likely cause is that the host places the two virtual
processors in one core complex or in two, and moves them when they go idle. Both jobs now run at once on the same two
processors, and pass control through a FIFO at the barrier before each trial, so the processors never idle and both see
the same level. The level still changes between runs, but the difference does not. No real gap remained: Open MPI gains
about 10 ns and MPICH about 20, which includes `MPI_THREAD_MULTIPLE`. A first series of 7 runs under MPICH had one median of
80 outside the target (2 KiB, 5.9%), and the series of 11 had one of 160 (192 B, 5.8%). Each size passed in the other series.

## A failure during the creation of a communicator

The agreement across sites can succeed at one member of a site and fail at another, which has learned of a verdict. The
first then waited forever in the native creation. The members of a site now vote on a channel that no other site's
failure affects. A member that has failed votes without waiting, since the others may never arrive. A death inside the
native call remains: MPI has no non-blocking `MPI_Comm_create_group`, so the stranded ranks exit with the cause.

## A flood at one message for each round trip

A flood of 1 KiB messages ran at 460 to 5,500 a second. The credit counter was blamed first, but was a symptom. The
envelope credit admits more such messages than `receive_buffer` stores, the rest are deferred, and only its match
requested a deferred payload. A receiver that posts one receive at a time then paid a round trip for each. Requesting the
oldest deferred messages whenever a match frees room gave 28,000 to 67,000 a second (4 MiB budgets, 4 ms, busy machine).

## The suites' timeout

The timeout of a case had been raised from 400 s to 900 s without a cause. Nothing hung: `ctxalloc` creates 200,000
communicators, `ctxsplit` 100,000, and `sendflood` and mpi4py's collective modules are similar. Each creation is a
crossing, which took 1.2 to 2.4 ms through the emulator on idle cores and 7 ms on busy ones. The emulator and the relays
used 70% of the processor time. The suites now run on loopback with one relay a site.

That was only half of the cause. On idle cores a round trip on loopback still took 2.3 ms, with a p90 of 2.6 ms: a timer,
not the load. A relay sends control frames in batches 750 µs apart, and the receipt for a message took the idle lane just
before the reply. The interval is now at most 1/60 of the link's round trip, which leaves 45 ms links as they were.
Means of 1,000 calls by 2 + 2 ranks under Open MPI, one run each at a load average of 30, in µs:

| Batch interval | Round trip | Barrier | `MPI_Comm_dup` | `MPI_Comm_split` |
| --- | --- | --- | --- | --- |
| 750 µs | 2,336 | 1,192 | 1,518 | 1,189 |
| Round trip / 60 | 655 | 616 | 895 | 950 |

mpi4py's connection tests hung because one end was refused while the other waited; that refusal is now fatal. Its spawn
tests hang under Open MPI 4.1.4 alone: one class in one run of six, and the whole module in two of two on busy cores.
Concurrent spawns were suspected, but ranks that took turns hung too. The suite runs only the spawns that span sites.

## The selection of the suites' tests

- MPICH's suite: the default test lists of `attr`, `comm`, `group`, `pt2pt`, `coll`, `datatype` and `topo`, and of their
  counterparts in `f77`, `f90` and `f08`, with 2 to 4 ranks. The refusals are `MPI_Win_create` and a split by file system.
- mpi4py's suite: 2 + 1 ranks, and one added case with four receiving threads. The refusals are windows, files, partitioned
  sends, process sets, spawns and connections. The spawns from `MPI_COMM_SELF` are left out: they hang at random under
  Open MPI 4.1.4 alone, and Debian's MPICH cannot spawn.
- The suites run on loopback, with one relay a site. `ctxalloc`, `ctxsplit` and `sendflood` cross between the sites 100,000
  times or more. On six busy cores each takes 110 to 130 s alone, and up to 250 s beside three other cases; `--timeout` is 400 s.

## Site-local overhead before the tracking of calls

These figures precede the [tracking of calls](checkpoint-timeout.md#cost), and the [short messages without a request](native-channel.md#measurements).

`overhead` alternates direct and interposed calls in the same two processes. The time that Farlink adds to an 8-byte
message in ns, as the range of three runs under each MPI, on a 32-core AMD EPYC virtual machine:

| Communicator | `MPI_Recv` | `MPI_Irecv` with `MPI_Wait` or `MPI_Waitall` |
| --- | --- | --- |
| Site-local | 4–8 | 2–8 |
| Spanning, on Farlink's [local path](../docs/local-path.md) | 184–420 | 513–975 |

On a spanning communicator, 64 KiB took 7 to 13 µs and 1 MiB 70 to 111 µs, which is less than natively. On a host with more
ranks than processors, a wait there sleeps, and a message takes about 50 µs. The [journal](wildcard-arbitration.md#cost) has the conditions.

`netpipe` runs a native and
a Farlink job of NetPIPE on the same two processors, which alternate at each trial, for 40 sizes from 1 B to 1 MiB. The native
one-way time in ns, and what Farlink adds, as medians of 11 runs:

| MPI | Communicator | 8 B | 1 KiB | 64 KiB | 1 MiB |
| --- | --- | --- | --- | --- | --- |
| Open MPI | Site-local | 456 + 6 | 971 + 7 | 15,825 + 105 | 189,710 + 3,690 |
| MPICH | Site-local | 691 + 24 | 1,287 + 25 | 16,009 − 10 | 181,046 − 635 |

Of these 80 medians, 79 are within 5% or 50 ns of the native MPI. The other is MPICH's site-local 192 B, with 54 ns or 5.8%,
where single runs ranged from −556 to 2,456 ns. Medians of only three runs exceed that limit at 2 to 4 of the 40 sizes, mostly
between 256 B and 2 KiB, with up to 161 ns there.

## Rarer differences from a native run

These concern communicators that span sites, in addition to [the manual's](../docs/mpi.md#differences-from-a-native-run).

| Inquiry | Value |
| --- | --- |
| `MPI_TAG_UB` | The least of the sites' bounds. A larger tag gives `MPI_ERR_TAG` |
| `MPI_APPNUM` | Counts the programs through the sites in order: 0 and 1 for one program at each of two sites |
| `MPI_UNIVERSE_SIZE` | At least the job's rank count |
| `MPI_WTIME_IS_GLOBAL` | 0 |
| `maxprocs` of `MPI_INFO_ENV` | The job's rank count, if the library has the key |
| `MPI_Get_processor_name` | The native name, or `NAME@SITE` if a node of another site has the same |
| `MPIX_Query_cuda_support` and the like | 0. `mpi_memory_alloc_kinds` lists no device memory |

**Sends and receives**

- A buffered send that fits neither `send_buffer` nor the attached buffer waits like a standard send, and gives no `MPI_ERR_BUFFER`.
- A site-local blocking send waits for its receive once `receive_buffer` and `send_buffer` are [full](../docs/local-path.md#messages): by default after over 300,000 unreceived small messages.
- A buffer in GPU memory, or another unreadable one, is refused with `MPI_ERR_BUFFER` in a message between sites, a wildcard receive or a collective.
  Other site-local messages work, through a copy. The same holds for a datatype that Farlink cannot decode.
- `MPI_ANY_SOURCE` serves the sites in proportion to their ranks.

**Waits**

- While its receiver is in a native call, a site-local send that is synchronous or longer than 128 KiB can take 1 to 2 ms more. Between hosts, see the [native channel](../docs/local-path.md#the-native-channel).

**Constructors and errors**

- Between the hosts of a site, the native library may end the job at a cut or at a rank's death, as in a native run. [`FARLINK_NATIVE_CHANNEL=off`](../docs/local-path.md#the-native-channel) uses only TCP there.
- A blocking constructor fails at every member if the native library fails at one.
- If one site's library rejects a predefined operation on a datatype, the reduction fails at each member that depends on that site; a non-blocking or persistent one at its completion.
- A new communicator keeps the error handler that its parent had, as the standard says, also under MPICH's family.
- The error of a request whose communicator has been freed is returned if that had `MPI_ERRORS_RETURN`, and otherwise goes to the world's handler.

**Finalize**

- A blocking receive from a rank that has finalized fails instead of hanging, as does a synchronous send to it. Another send to it returns.
- A blocking wildcard receive or probe fails once all other members have finalized, unless the rank's own message matches. Under `MPI_THREAD_MULTIPLE` it waits.
- A Wait on receives whose senders have finalized fails too. Under `MPI_THREAD_MULTIPLE`, it does so once each other thread waits without a timeout for a lock, a condition or a join.
- A pending receive still matches during `MPI_Finalize`, also if its request has been freed.
- `MPI_Finalize` leaves the job also while an MPI session is open. MPICH's family then runs the delete callbacks in the last `MPI_Session_finalize`, where a spanning call fails.
- Under Open MPI 4, `MPI_Finalized` is still false in the delete callbacks of `MPI_COMM_WORLD`, so that they can communicate.

**Calls after a failure**

- A death during the creation of a communicator is an error at every survivor, from that call or from the next collective. A death inside the native library's part of the call ends its site.
- `MPI_Waitall` returns as soon as one request has failed, and marks unfinished ones `MPI_ERR_PENDING`.
- `MPI_Sendrecv` and its variants, on a communicator with a failed member, return as soon as their receive has ended, unless they send from GPU memory.
- Under Open MPI, a failed `MPI_Comm_idup` can block later site-local constructors and `MPI_File_open` until `checkpoint_timeout`.

**Refusals**

`MPI_Comm_accept`, `MPI_Comm_connect`, and an `MPI_Intercomm_create` of spawned processes with ranks of another site always end the job. `MPI_Group_union` of those is refused too.
With `unsupported_calls = "return"`, each rank prints the first refusal of each function.

With an Open MPI whose private structures are unknown, [a few more calls](open-mpi-private-structures.md#the-calls-that-an-unknown-layout-refuses) are refused. `farlink check --program` reports that.

## XIOS 3 across sites

XIOS 3 seemed to need one-sided calls between sites. [Two settings](../docs/mpi-clients.md#software-with-known-limits) replace its windows with messages, so those calls were not built.

Commit 6c76e3f8 ran the `generic_testcase` of XIOS commit 8b3e8e8f for 4 steps, with 2 + 2 ranks under Open MPI 4.1.4 and `farlink run` at 1 Gbps and 45 ms. XIOS was built with `--debug --netcdf_lib netcdf4_seq`, and wrote `multiple_file` output.
The output was compared with that of a native run by `ncdump -p 9,17`, without the attributes `timeStamp` and `uuid`. The machine was too busy for times.

| Settings | First site | Second site | Result |
| --- | --- | --- | --- |
| Defaults | 2 `atm` ranks | 2 servers | `MPI_Win_allocate` is refused, and the job ends |
| Both | 2 `atm` ranks | 2 servers | Identical in 3 of 3 runs |
| Both | 2 `atm` ranks | 1 `oce` rank and 1 server | Identical in 3 of 3 runs |

In one run of the third release, one dimension of one file had another name, for an unknown reason. That did not recur.
