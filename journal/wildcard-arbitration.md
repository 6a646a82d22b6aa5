# Matching a wildcard receive while the program is blocked

## Problem

A receive from `MPI_ANY_SOURCE` is posted natively and on the wide area. A wide-area match is tentative until the native
half has been cancelled, which is a native call. At first only the program's threads made it, inside Farlink's wait loop,
and blocking point-to-point calls were turned into polling for that purpose. A rank that was blocked in a site-local
collective, one-sided call or file operation never made it. A remote `MPI_Ssend`, or a send beyond both budgets, then
waited, and a legal program deadlocked. `progress.c` crosses 6 outstanding operations with 11 blocking calls.

## Options

| Option | Result |
| --- | --- |
| Poll the non-blocking form of each collective | Blocking and non-blocking collectives do not match, and windows and files have no such form |
| Acknowledge the remote message at once, and requeue it if the native half has matched | Wrong: the completed `MPI_Ssend` may cause a local message, which then takes the receive that the send had matched |
| Withdraw the native half before blocking | The same deadlock, with a local `MPI_Ssend` |
| Wait, before each blocking call, until all members have entered it | It needs a wrapper and an identity for every native communicator, window and file, and does not cover `MPI_Win_lock` |
| A thread, with `MPI_THREAD_MULTIPLE` | Standard and complete, but every native call then takes locks. **Chosen for MPICH**, which exports no progress hook |
| A callback in the native progress loop | No lock, and one load for each pass after the first wildcard. **Chosen for Open MPI** (`opal_progress_register`), whose own non-blocking collectives call the messaging layer from there |

The first four were ruled out by reasoning. The cost of `MPI_THREAD_MULTIPLE` alone, as the median one-way time of 8 bytes
in ns in four alternating native runs; the machine has two levels, which depend on where the host places the processors:

| MPI | Single | Multiple |
| --- | --- | --- |
| Open MPI 4.1.4 | 193, 208, 514, 528 | 261, 603, 635, 679 |
| MPICH 4.0.2 | 234, 237, 732, 801 | 234, 789, 857, 873 |

So one mechanism for both would have cost Open MPI 60 to 120 ns, more than the whole overhead target.

With either in place, no blocking call needs to poll. They are now always forwarded, also while a wildcard is posted.
