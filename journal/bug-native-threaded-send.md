# The differential test met a race in Open MPI's send requests

**Found by** a whole run of CI on an overloaded machine. Under Open MPI 4.1.4 with libfabric, seed 636 crashed in an `MPI_Isend` of the native channel, while three threads were in MPI calls. Its native run had passed, so it counted against Farlink.

**Cause.** In the `cm` layer, the thread that completes a send sets `req_pml_complete` and then reads `req_free_called`. The thread that frees the request sets the second and then reads the first. No lock covers this, so both can return
the request to the free list, and a later send follows a null pointer there. The faulting instruction was the read of that list's head.

Without Farlink, a loop of `MPI_Isend` and `MPI_Test` beside a thread that calls `MPI_Iprobe` passed twice for 15 s. With a timer signal that stalls the probing threads for 3 µs in every 40 µs, as a preemption would, it crashed in 2 of 2 runs,
at the same instruction of `mca_pml_cm.so`, also called from `MPI_Isend`.

That program was not kept. An independent, model-run check found the race in the library's source and machine code, but its own program did not crash in eight runs.

**Fix.** The native defect `threaded_send` replaces [`threaded_bsend`](bug-native-threaded-bsend.md): under that transport alone, a program has one thread, and its buffered sends are back.
That concerns 78 of CI's 250 programs, which the six other libraries and transports still run with threads. No system test runs concurrent threads under that transport.

**Cost.** Nothing tests concurrent threads under `cm` any more. A program whose threads call MPI at once can crash there, as it can natively.

**The channel.** It uses `MPI_Isend`, so it exposed a program that natively has only blocking sends. It cannot avoid the race: nothing tells when another thread has left the completion, so no later time is safe for freeing the request,
and a persistent request has a fixed length. So the channel is now off at a site where a rank has `MPI_THREAD_MULTIPLE` under `cm`. Messages between its hosts on spanning communicators then take TCP, [at its speed](native-channel.md#measurements),
also if the program has only one thread. `channel_is_off_for_concurrent_calls_only_under_the_cm_layer` fails without that; no test shows the crash.
The differential test keeps one thread there, because its programs have native non-blocking sends of their own.
