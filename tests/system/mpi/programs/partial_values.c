/* Messages that are shorter than their receives. */
#include "check.h"

static int exchange_values(int count, MPI_Datatype send_type, MPI_Datatype receive_type, int peer) {
    double input[8] = {0}, output[8];
    return MPI_Sendrecv(input, count, send_type, peer, 0, output, 2, receive_type, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(void) {
    MPI_Datatype record;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_FLOAT, MPI_DOUBLE}, &record);
    MPI_Type_commit(&record);
    for (int mask = 1; mask <= 2; mask++) {
        int code = exchange_values(3, MPI_FLOAT, MPI_DOUBLE, rank ^ mask);
        CHECK(get_error_class(code) == MPI_ERR_TYPE && has_error_text(code, "has 12 bytes, and ends inside a value"));
        CHECK(get_error_class(exchange_values(2, MPI_FLOAT, record, rank ^ mask)) == MPI_ERR_TYPE);
        CHECK(exchange_values(1, MPI_FLOAT, record, rank ^ mask) == MPI_SUCCESS);
        CHECK(exchange_values(1, MPI_DOUBLE, MPI_DOUBLE_INT, rank ^ mask) == MPI_SUCCESS);
        CHECK(exchange_values(16, MPI_PACKED, record, rank ^ mask) == MPI_SUCCESS);
    }
    return finish_test();
}
