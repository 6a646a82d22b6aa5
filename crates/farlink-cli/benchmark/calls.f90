! The MPI calls of the timed exchange, through the Fortran bindings. calls.h describes each.
!
!     mpicc -O2 -DFORTRAN_CALLS -c exchange.c
!     mpifort -O2 -o exchange exchange.o calls.f90
module exchange_calls
  use, intrinsic :: iso_c_binding, only: c_double, c_int
  use mpi
  implicit none

  type, bind(c) :: envelope_type
    integer(c_int) :: source, tag, value_count
  end type

contains

  integer(c_int) function initialize_mpi(thread_level) bind(c)
    integer(c_int), value :: thread_level
    integer :: error
    call MPI_Init_thread(thread_level, initialize_mpi, error)
  end function

  subroutine finalize_mpi() bind(c)
    integer :: error
    call MPI_Finalize(error)
  end subroutine

  subroutine start_transfer(is_send, buffer, count, datatype, peer, tag, communicator, request) bind(c)
    integer(c_int), value :: is_send, count, datatype, peer, tag, communicator
    real(c_double), asynchronous :: buffer(*)
    integer(c_int) :: request
    integer :: error
    if (is_send /= 0) then
      call MPI_Isend(buffer, count, datatype, peer, tag, communicator, request, error)
    else
      call MPI_Irecv(buffer, count, datatype, peer, tag, communicator, request, error)
    end if
  end subroutine

  subroutine send_blocking(buffer, count, datatype, peer, tag, communicator) bind(c)
    integer(c_int), value :: count, datatype, peer, tag, communicator
    real(c_double) :: buffer(*)
    integer :: error
    call MPI_Send(buffer, count, datatype, peer, tag, communicator, error)
  end subroutine

  integer(c_int) function probe_message(is_blocking, tag, communicator, envelope) bind(c)
    integer(c_int), value :: is_blocking, tag, communicator
    type(envelope_type) :: envelope
    integer :: status(MPI_STATUS_SIZE), error
    logical :: is_found
    is_found = .true.
    if (is_blocking /= 0) then
      call MPI_Probe(MPI_ANY_SOURCE, tag, communicator, status, error)
    else
      call MPI_Iprobe(MPI_ANY_SOURCE, tag, communicator, is_found, status, error)
    end if
    if (is_found) then
      envelope = envelope_type(status(MPI_SOURCE), status(MPI_TAG), 0)
      call MPI_Get_count(status, MPI_DOUBLE, envelope%value_count, error)
    end if
    probe_message = merge(1, 0, is_found)
  end function

  integer(c_int) function test_request(request) bind(c)
    integer(c_int) :: request
    integer :: error
    logical :: is_complete
    call MPI_Test(request, is_complete, MPI_STATUS_IGNORE, error)
    test_request = merge(1, 0, is_complete)
  end function

  integer(c_int) function complete_all_requests(is_blocking, count, requests, statuses) bind(c)
    integer(c_int), value :: is_blocking, count
    integer(c_int) :: requests(*), statuses(MPI_STATUS_SIZE, *)
    integer :: error
    logical :: is_complete
    is_complete = .true.
    if (is_blocking /= 0) then
      call MPI_Waitall(count, requests, statuses, error)
    else
      call MPI_Testall(count, requests, is_complete, statuses, error)
    end if
    complete_all_requests = merge(1, 0, is_complete)
  end function

  integer(c_int) function complete_some_requests(is_blocking, count, requests, indexes, statuses) bind(c)
    integer(c_int), value :: is_blocking, count
    integer(c_int) :: requests(*), indexes(*), statuses(MPI_STATUS_SIZE, *)
    integer :: completed_count, error
    if (is_blocking /= 0) then
      call MPI_Waitsome(count, requests, completed_count, indexes, statuses, error)
    else
      call MPI_Testsome(count, requests, completed_count, indexes, statuses, error)
    end if
    indexes(:completed_count) = indexes(:completed_count) - 1
    complete_some_requests = completed_count
  end function

end module
