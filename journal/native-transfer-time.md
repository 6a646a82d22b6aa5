# Telling a native transfer from a deadlock

## Problem

A tester sent one strided message of 6 GB on a site-local communicator while all other ranks waited. `deadlock_timeout` ended the healthy job.
The native library spins both when it waits and when it copies, and with RDMA no processor touches the data.

## Options

Only the last was built; the others were rejected by reading.

| Option | Result |
| --- | --- |
| No site-local call counts as blocked | Misses the usual deadlock, in which most ranks wait in a call of their own model |
| Match the blocked sends and receives of a site | Needs a table entry for each request, and each rank's list at the relays |
| A time by the size of the present call | A Wait has no size. A late member of a reduction can leave it, and block elsewhere, while the others, whose time has run out, transfer |
| **A time by the rank's largest transfer so far** | Chosen. Each call of the rank counts as blocked only after that size at 4 MiB/s, and at most an hour |

Requests add up until the next Wait. A call pays a hash, a load and a multiplication; only from 64 KiB does it look up its datatype, whose size is
stored at the commit. Asking the native library in the call would raise errors for the arguments that a collective ignores. That cost was not measured.

Blocking MPI-IO is not tracked, and so is always work, as is each call of a rank that has started a file request.

## Result

A transfer of 128 MiB that stalls for 20 s, at a `deadlock_timeout` of 10 s, ended the job as one message, as 128 requests and as an `MPI_Ibcast`. All three now succeed.
In exchange, the report of a real deadlock is 25 s later if a rank has ever transferred 100 MiB at once, and 64 s later after a site-local `MPI_Alltoallv`.
