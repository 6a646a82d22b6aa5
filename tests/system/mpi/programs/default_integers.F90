! The first site sends two default INTEGER values to the second.
program default_integers
  implicit none
  include 'mpif.h'
  integer :: rank, error, values(2)

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  values = merge([1, 2], -1, rank < 2)
  if (rank < 2) call MPI_Send(values, 2, MPI_INTEGER, rank + 2, 0, MPI_COMM_WORLD, error)
  if (rank >= 2) call MPI_Recv(values, 2, MPI_INTEGER, rank - 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
  call MPI_Finalize(error)
  print '(a, i0, a)', 'rank ', rank, merge(' passed', ' failed', all(values == [1, 2]))
end program
