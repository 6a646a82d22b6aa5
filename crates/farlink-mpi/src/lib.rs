//! `libfarlink_mpi.so`: presents the sites of a job as one `MPI_COMM_WORLD`.
