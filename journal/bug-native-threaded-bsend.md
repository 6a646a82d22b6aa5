# The differential test met a race in Open MPI's buffered sends

**Found by** a whole run of CI. Under Open MPI 4.1.4 with libfabric, seed 1200 crashed in `MPI_Bsend` on a site-local communicator, while another thread was in `MPI_Comm_create`. None of its 101 native runs did, so it counted against Farlink.

**Cause.** In the `cm` layer, the sending thread and the thread that makes progress each test whether the request is complete, and then complete it (`pml_cm_sendreq.h`). The second takes the first one's marker, 1, for the address of a waiter.
Without Farlink, a loop of `MPI_Bsend` beside a thread that calls `MPI_Iprobe` crashed in 3 of 3 runs, at the same instruction of `mca_pml_cm.so`.

**Fix.** It is the native defect `threaded_bsend`: under that transport alone, programs with threads use standard sends instead. The other transports and libraries still run buffered sends from threads.
The wider defect [`threaded_send`](bug-native-threaded-send.md) has since replaced it.
