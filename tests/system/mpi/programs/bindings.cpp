// The C++ bindings, whose user operations, attributes and exceptions pass through the native C++ library.
#include "check.h"

static void append_digit(const void *left, void *right, int count, const MPI::Datatype &) {
    *static_cast<int *>(right) += 10 * *static_cast<const int *>(left);
}

int main() {
    MPI::Init();
    rank = MPI::COMM_WORLD.Get_rank();
    MPI::Intracomm reversed = MPI::COMM_WORLD.Split(0, -rank);
    CHECK(MPI::COMM_WORLD.Get_size() == 4 && reversed.Get_rank() == 3 - rank);

    int peer = rank ^ 2, value = -1, *application_number;
    MPI::Status status;
    MPI::Request request = MPI::COMM_WORLD.Irecv(&value, 1, MPI::INT, MPI::ANY_SOURCE, 0);
    MPI::COMM_WORLD.Ssend(&rank, 1, MPI::INT, peer, 0);
    request.Wait(status);
    CHECK(value == peer && status.Get_source() == peer);
    CHECK(MPI::COMM_WORLD.Get_attr(MPI::APPNUM, &application_number) && *application_number == rank / 2);

    // The odd and the even ranks of the world, each in reverse order.
    MPI::Op operation;
    operation.Init(append_digit, false);
    reversed.Split(rank % 2, 0).Allreduce(&rank, &value, 1, MPI::INT, operation);
    CHECK(value == (rank % 2 ? 31 : 20));

    int dimensions[] = {4};
    bool periods[] = {true};
    CHECK(MPI::COMM_WORLD.Create_cart(1, dimensions, periods, false).Dup().Get_topology() == MPI::CART);

    // Debian's Open MPI is built without exceptions.
#ifndef OPEN_MPI
    reversed.Set_errhandler(MPI::ERRORS_THROW_EXCEPTIONS);
    try {
        reversed.Send(&value, 1, MPI::INT, 4, 0);
        CHECK(false);
    } catch (MPI::Exception &exception) {
        CHECK(exception.Get_error_class() == MPI_ERR_RANK);
    }
#endif
    return finish_test();
}
