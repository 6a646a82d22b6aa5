! Sentinel arguments, attributes and handle arrays through mpif.h, `use mpi` (USE_MPI) and `use mpi_f08` (USE_F08).
#ifdef USE_F08
#define HANDLE(kind) type(kind)
#else
#define HANDLE(kind) integer
#endif
program bindings
#if defined(USE_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#endif
  implicit none
#if !defined(USE_F08) && !defined(USE_MPI)
  include 'mpif.h'
#endif
  integer :: rank, rank_count, peer, error, total, index, bounds(2)
  integer, volatile :: value, received, values(4), gathered(4)
  integer :: counts(4), offsets(4), initial_sentinels(4)
  integer(kind=MPI_ADDRESS_KIND) :: address(1), attribute
  logical :: flag
  HANDLE(MPI_Datatype) :: absolute, datatypes(4)
  HANDLE(MPI_Request) :: requests(2)
  HANDLE(MPI_Message) :: message
  HANDLE(MPI_Group) :: group

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_group(MPI_COMM_WORLD, group, error)
  call MPI_Group_size(group, rank_count, error)
  call check(rank_count == 4, 'group size')
  peer = mod(rank + 2, 4)
  initial_sentinels = read_sentinels()

  total = rank + 1
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  call check(total == 10, 'MPI_IN_PLACE')

  value = 100 + rank
  call MPI_Get_address(value, address(1), error)
  call MPI_Type_create_hindexed(1, [1], address, MPI_INTEGER, absolute, error)
  call MPI_Type_commit(absolute, error)
  call MPI_Irecv(received, 1, MPI_INTEGER, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, requests(1), error)
  call MPI_Isend(MPI_BOTTOM, 1, absolute, peer, 1, MPI_COMM_WORLD, requests(2), error)
  call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
  call check(received == 100 + peer .and. requests(1) == MPI_REQUEST_NULL, 'MPI_BOTTOM')

  value = 200 + rank
  call MPI_Isend(value, 1, MPI_INTEGER, peer, 2, MPI_COMM_WORLD, requests(1), error)
  call MPI_Mprobe(peer, 2, MPI_COMM_WORLD, message, MPI_STATUS_IGNORE, error)
  call MPI_Mrecv(received, 1, MPI_INTEGER, message, MPI_STATUS_IGNORE, error)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, error)
  call check(received == 200 + peer, 'MPI_Mrecv')

  counts = 1
  offsets = [(storage_size(index) / 8 * index, index = 0, 3)]
  datatypes = MPI_INTEGER
  values = [(10 * rank + index, index = 0, 3)]
  call MPI_Alltoallw(values, counts, offsets, datatypes, gathered, counts, offsets, datatypes, MPI_COMM_WORLD, error)
  call check(all(gathered == [(10 * index + rank, index = 0, 3)]), 'MPI_Alltoallw')
  call MPI_Ialltoallw(MPI_IN_PLACE, counts, offsets, datatypes, gathered, counts, offsets, datatypes, &
                      MPI_COMM_WORLD, requests(1), error)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, error)
  call check(all(gathered == values), 'MPI_Ialltoallw')

  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, attribute, flag, error)
  call check(flag .and. attribute == rank / 2, 'MPI_APPNUM')
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, attribute, flag, error)
  bounds = [int(attribute), -int(attribute)]
  call MPI_Allreduce(MPI_IN_PLACE, bounds, 2, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD, error)
  call check(flag .and. bounds(1) == -bounds(2) .and. bounds(1) > 200000, 'MPI_TAG_UB')
  do index = 1, 3
    value = rank
    call MPI_Sendrecv_replace(value, 1, MPI_INTEGER, mod(rank + index, 4), bounds(1), mod(rank + 4 - index, 4), bounds(1), &
                              MPI_COMM_WORLD, MPI_STATUS_IGNORE, error)
    call check(value == mod(rank + 4 - index, 4), 'the largest tag')
  end do

  call check(all(read_sentinels() == initial_sentinels), 'a sentinel was written')
  call MPI_Finalize(error)
  print '(a, i0, a)', 'rank ', rank, ' passed'

contains

  function read_sentinels() result(sums)
    integer :: sums(4)
    sums = [sum(transfer(MPI_IN_PLACE, [0])), sum(transfer(MPI_BOTTOM, [0])), sum(transfer(MPI_STATUS_IGNORE, [0])), &
            sum(transfer(MPI_STATUSES_IGNORE, [0]))]
  end function

  subroutine check(condition, name)
    logical, intent(in) :: condition
    character(*), intent(in) :: name
    if (condition) return
    print *, 'rank', rank, 'failed: ', name
    call MPI_Abort(MPI_COMM_WORLD, 99, error)
  end subroutine
end program
