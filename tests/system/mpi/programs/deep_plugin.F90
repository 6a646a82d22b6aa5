! A plugin for library_handle.c.
subroutine print_application_number() bind(c)
  implicit none
  include 'mpif.h'
  integer(MPI_ADDRESS_KIND) :: number
  integer :: error
  logical :: is_set
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, number, is_set, error)
  print '(a, i0)', 'MPI_APPNUM is ', number
end subroutine

subroutine exchange_typed() bind(c)
  implicit none
  include 'mpif.h'
  integer :: input(4) = 1, output(4) = 0, counts(4) = 1, displacements(4) = [0, 4, 8, 12], types(4) = MPI_INTEGER, error
  call MPI_Alltoallw(input, counts, displacements, types, output, counts, displacements, types, MPI_COMM_WORLD, error)
  if (any(output /= 1)) error stop
end subroutine
