! Rank 0 waits for a truncated message from another site. MPI_Waitall should fail, and set the request to null.
program failed_waitall
  use mpi
  implicit none
  integer :: rank, error, values(2), requests(1), statuses(MPI_STATUS_SIZE, 1)
  values = 0
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  if (rank == 2) call MPI_Send(values, 2, MPI_INTEGER, 0, 0, MPI_COMM_WORLD, error)
  if (rank == 0) then
    call MPI_Irecv(values, 1, MPI_INTEGER, 2, 0, MPI_COMM_WORLD, requests(1), error)
    call MPI_Waitall(1, requests, statuses, error)
    if (error == MPI_SUCCESS) error stop 'MPI_Waitall has succeeded'
    if (requests(1) /= MPI_REQUEST_NULL) print '(a)', 'the request is stale'
  end if
  call MPI_Finalize(error)
  print '(a, i0, a)', 'rank ', rank, ' passed'
end program
