! Every collective with array arguments, in each form, through mpif.h or `use mpi_f08` (USE_F08).
! EXTENSION selects the persistent forms of Open MPI 4. LIBRARY omits the main program.
#ifdef USE_F08
#define HANDLE(kind) type(kind)
#else
#define HANDLE(kind) integer
#endif
#ifdef EXTENSION
#define INIT(name) MPIX_/**/name/**/_init
#else
#define INIT(name) MPI_/**/name/**/_init
#endif
#define RUN(name) select case (form); \
  case (1); call MPI_/**/name(ARGUMENTS, comm, error); \
  case (2); call MPI_I/**/name(ARGUMENTS, comm, request, error); \
  case (3); call INIT(name)(ARGUMENTS, comm, MPI_INFO_NULL, request, error); end select; call finish_call()

subroutine run_collectives() bind(c, name='run_collectives')
#ifdef USE_F08
  use mpi_f08
#ifdef EXTENSION
  use mpi_f08_ext
#endif
#endif
  implicit none
#ifndef USE_F08
  include 'mpif.h'
#endif
  integer :: rank, world_rank, rank_count, error, form, index, repetition, width, neighbors(2)
  integer, volatile :: input(4), output(4), counts(4), offsets(4), byte_offsets(4)
  integer(kind=MPI_ADDRESS_KIND), volatile :: addresses(4)
  HANDLE(MPI_Datatype), volatile :: types(4)
  HANDLE(MPI_Request) :: request
  HANDLE(MPI_Comm) :: comm, site

  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, world_rank, error)
  call MPI_Comm_split(MPI_COMM_WORLD, world_rank / 2, 0, site, error)
  width = storage_size(rank) / 8
  counts = 1
  types = MPI_INTEGER
  ! Repetitions reuse the heap blocks of the requests.
  do repetition = 1, 8
    call MPI_Cart_create(merge(site, MPI_COMM_WORLD, repetition == 1), 1, [merge(2, 4, repetition == 1)], [.false.], &
                         .false., comm, error)
    call MPI_Comm_rank(comm, rank, error)
    call MPI_Comm_size(comm, rank_count, error)
    call MPI_Cart_shift(comm, 0, 1, neighbors(1), neighbors(2), error)
    offsets = [(index, index = 0, 3)]
    byte_offsets = width * offsets
    addresses = byte_offsets
    input = 10 * rank + offsets
    output = -1
    do form = 1, 3
#define ARGUMENTS input, 1, MPI_INTEGER, output, counts, offsets, MPI_INTEGER, 1
      RUN(Gatherv)
#undef ARGUMENTS
      call check_output(merge(rank_count, 0, rank == 1), 10 * offsets, 'gatherv')
#define ARGUMENTS input, counts, offsets, MPI_INTEGER, output, 1, MPI_INTEGER, 1
      RUN(Scatterv)
#undef ARGUMENTS
      call check_output(1, [10 + rank], 'scatterv')
#define ARGUMENTS input, 1, MPI_INTEGER, output, counts, offsets, MPI_INTEGER
      RUN(Allgatherv)
#undef ARGUMENTS
      call check_output(rank_count, 10 * offsets, 'allgatherv')
#define ARGUMENTS input, counts, offsets, MPI_INTEGER, output, counts, offsets, MPI_INTEGER
      RUN(Alltoallv)
#undef ARGUMENTS
      call check_output(rank_count, 10 * offsets + rank, 'alltoallv')
#define ARGUMENTS input, counts, byte_offsets, types, output, counts, byte_offsets, types
      RUN(Alltoallw)
#undef ARGUMENTS
      call check_output(rank_count, 10 * offsets + rank, 'alltoallw')
#define ARGUMENTS input, output, counts, MPI_INTEGER, MPI_MAX
      RUN(Reduce_scatter)
#undef ARGUMENTS
      call check_output(1, [10 * (rank_count - 1) + rank], 'reduce_scatter')
      if (repetition == 1) cycle
#ifndef WITHOUT_SENTINELS
      output = input
#define ARGUMENTS MPI_IN_PLACE, counts, offsets, types, output, counts, byte_offsets, types
      RUN(Alltoallw)
#undef ARGUMENTS
      call check_output(rank_count, 10 * offsets + rank, 'alltoallw in place')
#endif
#define ARGUMENTS input, 1, MPI_INTEGER, output, counts, offsets, MPI_INTEGER
      RUN(Neighbor_allgatherv)
#undef ARGUMENTS
      call check_output(2, merge(10 * neighbors, -1, neighbors >= 0), 'neighbor_allgatherv')
#define ARGUMENTS input, counts, offsets, MPI_INTEGER, output, counts, offsets, MPI_INTEGER
      RUN(Neighbor_alltoallv)
#undef ARGUMENTS
      call check_output(2, merge(10 * neighbors + [1, 0], -1, neighbors >= 0), 'neighbor_alltoallv')
#define ARGUMENTS input, counts, addresses, types, output, counts, addresses, types
      RUN(Neighbor_alltoallw)
#undef ARGUMENTS
      call check_output(2, merge(10 * neighbors + [1, 0], -1, neighbors >= 0), 'neighbor_alltoallw')
    end do
    call MPI_Comm_free(comm, error)
  end do
  call MPI_Finalize(error)
  print '(a, i0, a)', 'rank ', world_rank, ' passed'

contains

  subroutine finish_call()
    if (form == 3) call MPI_Start(request, error)
    if (form > 1) call MPI_Wait(request, MPI_STATUS_IGNORE, error)
    if (form == 3) call MPI_Request_free(request, error)
  end subroutine

  subroutine check_output(count, expected, name)
    integer, intent(in) :: count, expected(:)
    character(*), intent(in) :: name
    if (any(output(:count) /= expected(:count))) then
      print *, 'rank', world_rank, 'failed: ', name, ' in form', form, 'gives', output
      call MPI_Abort(MPI_COMM_WORLD, 99, error)
    end if
    output = -1
  end subroutine
end subroutine

#ifndef LIBRARY
program vector_collectives
  interface
    subroutine run_collectives() bind(c, name='run_collectives')
    end subroutine
  end interface
  call run_collectives()
end program
#endif
