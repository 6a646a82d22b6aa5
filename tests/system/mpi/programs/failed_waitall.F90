! Rank 0 waits for a complete and a truncated message from another site. MPI_Waitall must fail, set the completed requests to
! null, and return each status.
program failed_waitall
  use mpi
  implicit none
  integer :: rank, error, error_class, length, values(3), requests(2), statuses(MPI_STATUS_SIZE, 2)
  values = 0
  statuses = -7
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN, error)
  if (rank == 2) then
    call MPI_Isend(values, 2, MPI_INTEGER, 0, 5, MPI_COMM_WORLD, requests(1), error)
    call MPI_Isend(values, 2, MPI_INTEGER, 0, 6, MPI_COMM_WORLD, requests(2), error)
    length = MPI_STATUSES_IGNORE(1, 1)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
    if (error /= MPI_SUCCESS .or. any(requests /= MPI_REQUEST_NULL)) error stop 'the sends have not completed'
    if (MPI_STATUSES_IGNORE(1, 1) /= length) error stop 'MPI_STATUSES_IGNORE has changed'
  end if
  if (rank == 0) then
    call MPI_Irecv(values, 2, MPI_INTEGER, 2, 5, MPI_COMM_WORLD, requests(1), error)
    call MPI_Probe(2, 6, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    call MPI_Irecv(values(3), 1, MPI_INTEGER, 2, 6, MPI_COMM_WORLD, requests(2), error)
    call MPI_Waitall(2, requests, statuses, error)
    if (error == MPI_SUCCESS) error stop 'MPI_Waitall has succeeded'
    if (requests(2) /= MPI_REQUEST_NULL) error stop 'the request is stale'
    call MPI_Error_class(statuses(MPI_ERROR, 2), error_class, error)
    if (error_class /= MPI_ERR_TRUNCATE) error stop 'the second status lacks its error'
    if (statuses(MPI_ERROR, 1) == MPI_ERR_PENDING) call MPI_Wait(requests(1), statuses(:, 1), error)
    call MPI_Get_count(statuses(:, 1), MPI_INTEGER, length, error)
    if (any([statuses(MPI_SOURCE, 1), statuses(MPI_TAG, 1), length] /= [2, 5, 2])) error stop 'the first status is wrong'
    call MPI_Waitall(2, requests, statuses, error)
  end if
#ifdef SINGLE_WAIT
  if (rank == 2) call MPI_Send(values, 2, MPI_INTEGER, 0, 7, MPI_COMM_WORLD, error)
  if (rank == 0) then
    call MPI_Irecv(values, 1, MPI_INTEGER, 2, 7, MPI_COMM_WORLD, requests(1), error)
    call MPI_Wait(requests(1), statuses(:, 1), error)
    if (error /= MPI_SUCCESS .and. requests(1) /= MPI_REQUEST_NULL) print '(a)', 'MPI_Wait leaves a stale request'
  end if
#endif
  call MPI_Finalize(error)
  print '(a, i0, a)', 'rank ', rank, ' passed'
end program
