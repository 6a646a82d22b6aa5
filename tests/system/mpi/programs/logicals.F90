! The first site stands for a compiler whose .true. is -1. The second must receive its own compiler's .true..
program logicals
  implicit none
  include 'mpif.h'
  integer, parameter :: count = 300001
  integer :: rank, error, index, position, record_type, ring
  integer, allocatable, volatile :: values(:), expected(:)
  character :: packed(64)

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  expected = [(merge(transfer(.true., 0), 0, mod(index, 3) > 0), index = 1, count)]

  call reset_values()
  call MPI_Bcast(values, count, MPI_LOGICAL, 0, MPI_COMM_WORLD, error)
  call check(all(values == expected), 'MPI_Bcast')

  call reset_values()
  if (rank < 2) call MPI_Send(values, count, MPI_LOGICAL, rank + 2, 0, MPI_COMM_WORLD, error)
  if (rank >= 2) call MPI_Recv(values, count, MPI_LOGICAL, rank - 2, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
  call check(all(values == expected), 'MPI_Recv')

  call reset_values()
  call MPI_Type_create_struct(2, [1, 1], [0_MPI_ADDRESS_KIND, 4_MPI_ADDRESS_KIND], [MPI_LOGICAL, MPI_INTEGER], record_type, error)
  call MPI_Type_commit(record_type, error)
  position = 0
  call MPI_Pack(values, 1, record_type, packed, size(packed), position, MPI_COMM_WORLD, error)
  call MPI_Bcast(packed, position, MPI_PACKED, 0, MPI_COMM_WORLD, error)
  position = 0
  call MPI_Unpack(packed, size(packed), position, values, 1, record_type, MPI_COMM_WORLD, error)
  call check(values(1) == expected(1) .and. values(2) == -1, 'MPI_Unpack of a LOGICAL and an INTEGER')

  ! Within a site the bits are unchanged, also for a wildcard receive.
  expected = [(index - 3, index = 1, count)]
  do index = 1, 2
    values = 7
    call MPI_Sendrecv(expected, count, MPI_LOGICAL, ieor(rank, 1), 1, values, count, MPI_LOGICAL, &
                      merge(ieor(rank, 1), MPI_ANY_SOURCE, index == 1), 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    call check(all(values == expected), 'MPI_Sendrecv within a site')
  end do

  ! A collective converts only the blocks from the other site.
  expected = [merge(transfer(.true., 0), -1, [.true., .true., .false., .false.])]
  call MPI_Allgather([-1], 1, MPI_LOGICAL, values, 1, MPI_LOGICAL, MPI_COMM_WORLD, error)
  call check(all(values(:4) == expected), 'MPI_Allgather')
  call MPI_Alltoall([-1, -1, -1, -1], 1, MPI_LOGICAL, values, 1, MPI_LOGICAL, MPI_COMM_WORLD, error)
  call check(all(values(:4) == expected), 'MPI_Alltoall')
  call MPI_Cart_create(MPI_COMM_WORLD, 1, [4], [.true.], .false., ring, error)
  call MPI_Neighbor_allgather([-1], 1, MPI_LOGICAL, values, 1, MPI_LOGICAL, ring, error)
  call check(all(values(:2) == expected(modulo([rank - 1, rank + 1], 4) + 1)), 'MPI_Neighbor_allgather')
  do index = 0, 3
    call MPI_Gather([-1], 1, MPI_LOGICAL, values, 1, MPI_LOGICAL, index, MPI_COMM_WORLD, error)
    call check(rank /= index .or. all(values(:4) == expected), 'MPI_Gather')
    call MPI_Scatter([-1, -1, -1, -1], 1, MPI_LOGICAL, values, 1, MPI_LOGICAL, index, MPI_COMM_WORLD, error)
    call check(values(1) == expected(index + 1), 'MPI_Scatter')
    values(1) = merge(-1, 7, rank == index)
    call MPI_Bcast(values, 1, MPI_LOGICAL, index, MPI_COMM_WORLD, error)
    call check(values(1) == expected(index + 1), 'MPI_Bcast from each root')
  end do

  call MPI_Finalize(error)
  print '(a, i0, a)', 'rank ', rank, ' passed'

contains

  subroutine reset_values()
    values = merge(-expected, 7, rank < 2)
  end subroutine

  subroutine check(condition, name)
    logical, intent(in) :: condition
    character(*), intent(in) :: name
    if (condition .or. rank < 2) return
    print *, 'rank', rank, 'failed: ', name, values(:3)
    call MPI_Abort(MPI_COMM_WORLD, 99, error)
  end subroutine
end program
