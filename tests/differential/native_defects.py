"""Legal calls that a native library gets wrong without Farlink.

Such a call would end a launch, or corrupt the programs after it, so the generator substitutes another under that
library, and the report counts the programs in which it did. `--keep-defects NAME --modes native` reproduces one.
"""

from typing import NamedTuple


class NativeDefect(NamedTuple):
    libraries: tuple[str, ...]
    symptom: str


NATIVE_DEFECTS = {
    "restarted_bsend": NativeDefect(("openmpi",), "a restarted MPI_Bsend_init of a large message delivers wrong data"),
    "threaded_send": NativeDefect(("openmpi-ofi",), "a send that another thread completes can cause a crash"),
    "threaded_cancel": NativeDefect(("openmpi-ucx",), "MPI_Cancel aborts if another thread completes the receive"),
    "threaded_free": NativeDefect(
        ("openmpi-ucx",), "a freed request that another thread completes crashes a later one"
    ),
    "threaded_start": NativeDefect(("openmpi-ucx",), "MPI_Start can miss a completion by another thread"),
    "threaded_constructors": NativeDefect(
        ("openmpi", "openmpi5"), "concurrent constructors deadlock if a thread uses several parents"
    ),
    "fortran_ialltoallw": NativeDefect(("openmpi",), "Fortran's MPI_IALLTOALLW crashes when it completes"),
    "fortran_reduce_scatter": NativeDefect(("openmpi5",), "Fortran's MPI_IREDUCE_SCATTER frees the caller's counts"),
    "fortran_alltoallv_init": NativeDefect(("openmpi5",), "Fortran's MPI_ALLTOALLV_INIT corrupts the heap"),
    "fortran_neighborhood": NativeDefect(
        ("openmpi5", "mpich5"), "Fortran's vector neighborhood collectives free the caller's arrays, or need a graph"
    ),
    "null_isendrecv": NativeDefect(("mpich",), "MPI_Isendrecv from and to MPI_PROC_NULL never completes"),
    "fortran_empty_vector": NativeDefect(
        ("openmpi5",), "Fortran's non-blocking vector collectives corrupt the heap if a rank has nothing to do"
    ),
    "idle_ialltoallv": NativeDefect(
        ("openmpi", "openmpi5"), "an in-place MPI_Ialltoallv without data at one rank makes later collectives hang"
    ),
    "single_alltoallw": NativeDefect(("openmpi",), "MPI_Alltoallw on one rank writes beyond its buffer"),
    "mixed_allgatherv": NativeDefect(("openmpi", "openmpi5"), "MPI_Allgatherv hangs if the ranks' datatypes differ"),
    "derived_gather": NativeDefect(("intel",), "gathers into a derived type write to wrong addresses"),
    "disconnect_freed_send": NativeDefect(("mpich", "intel"), "MPI_Comm_disconnect does not wait for a freed send"),
    "fortran_indices": NativeDefect(("mpich",), "Fortran's MPI_WAITANY and its relatives return wrong indices"),
    "isendrecv_status": NativeDefect(("mpich", "mpich5", "intel"), "MPI_Isendrecv does not set its status"),
    "isendrecv_derived": NativeDefect(("mpich", "mpich5", "intel"), "MPI_Isendrecv corrupts derived types"),
    "persistent_null_process": NativeDefect(
        ("mpich", "mpich5", "intel"), "a started persistent request with MPI_PROC_NULL counts as inactive"
    ),
    "persistent_get_status": NativeDefect(
        ("mpich5", "intel"), "MPI_Request_get_status deactivates a persistent request"
    ),
    "polled_collective": NativeDefect(("mpich",), "MPI_Waitany and MPI_Test never complete a persistent collective"),
    "testall_collective": NativeDefect(("mpich5", "intel"), "MPI_Testall fails on a persistent collective"),
    "restarted_collective": NativeDefect(
        ("mpich", "intel"), "a restarted persistent gather or allgather has stale data, and a scatter fails"
    ),
    "freed_self_send": NativeDefect(("mpich",), "a message to the sender itself is lost if its request is freed"),
    "intercommunicators": NativeDefect(("intel",), "programs with an intercommunicator hang, some only at times"),
    "inter_create": NativeDefect(("openmpi", "openmpi5"), "MPI_Comm_create mishandles an intercommunicator's subset"),
    "inter_split": NativeDefect(("mpich",), "calls on a part of a split intercommunicator can hang"),
    "threaded_inter_parent": NativeDefect(
        ("mpich", "mpich5"), "threads that each duplicate or split an intercommunicator deadlock"
    ),
    "threaded_topology": NativeDefect(
        ("openmpi", "openmpi5", "mpich5"), "threads that each create a topology crash, or lose it"
    ),
    "nested_topology": NativeDefect(("openmpi5",), "a topology created from another keeps the parent's neighbors"),
    "locked_handler": NativeDefect(("mpich",), "under MPI_THREAD_MULTIPLE, an MPI call in an error handler aborts"),
    "wait_error": NativeDefect(("mpich", "intel"), "the error of MPI_Wait goes to the handler of MPI_COMM_WORLD"),
    "in_place_reduce": NativeDefect(("mpich",), "a large in-place MPI_Reduce crashes at a root other than 0"),
    "disconnect_after_bsend": NativeDefect(
        ("mpich", "mpich5", "intel"), "MPI_Comm_disconnect hangs after a buffered send"
    ),
}

# The defects that calling the function's C binding avoids.
FORTRAN_DEFECTS = {
    "MPI_Ialltoallw": "fortran_ialltoallw",
    "MPI_Alltoallv_init": "fortran_alltoallv_init",
    **dict.fromkeys(("MPI_Ireduce_scatter", "MPI_Reduce_scatter_init"), "fortran_reduce_scatter"),
    **dict.fromkeys(("MPI_Waitany", "MPI_Testany", "MPI_Waitsome", "MPI_Testsome"), "fortran_indices"),
}

# The feature that a program with threads omits to avoid each defect.
THREAD_DEFECTS = {
    "threaded_send": "threads",
    "threaded_cancel": "cancellations",
    "threaded_free": "freed_requests",
    "threaded_start": "persistent_requests",
}
