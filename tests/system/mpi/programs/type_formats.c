/* The sites' libraries disagree on MPI_INTEGER and MPI_LOGICAL. Run with unsupported_calls = "return". */
#include "check.h"

#define EXPECT_REFUSAL(name, call) CHECK(is_refusal(call, name))

static int64_t input[8] = {1, 2, 3, 4, 5, 6, 7, 8}, output[8];

static int is_refusal(int code, const char *name) {
    char text[64];
    sprintf(text, "%s has %d bytes at site", name, (rank < size / 2 ? 4 : 8) * (strstr(name, "2INTEGER") ? 2 : 1));
    return get_error_class(code) == MPI_ERR_TYPE && has_error_text(code, text);
}

static MPI_Datatype create_record(int integer_count) {
    MPI_Datatype record, nested;
    MPI_Type_create_struct(2, (int[]){1, integer_count}, (MPI_Aint[]){0, 8}, (MPI_Datatype[]){MPI_DOUBLE, MPI_INTEGER}, &record);
    MPI_Type_vector(2, 1, 1, record, &nested);
    MPI_Type_commit(&nested);
    return nested;
}

static void check_refusals(MPI_Datatype datatype, const char *name) {
    MPI_Comm world = MPI_COMM_WORLD;
    MPI_Request request;
    char packed[64] = {0};
    int peer = rank ^ 2, position = 0;
    EXPECT_REFUSAL(name, MPI_Send(input, 1, datatype, peer, 0, world));
    EXPECT_REFUSAL(name, MPI_Recv(output, 1, datatype, peer, 0, world, MPI_STATUS_IGNORE));
    EXPECT_REFUSAL(name, MPI_Send_init(input, 1, datatype, peer, 0, world, &request));
    EXPECT_REFUSAL(name, MPI_Sendrecv_replace(output, 1, datatype, peer, 0, MPI_PROC_NULL, 0, world, MPI_STATUS_IGNORE));
    EXPECT_REFUSAL(name, MPI_Bcast(output, 1, datatype, 0, world));
    EXPECT_REFUSAL(name, MPI_Gather(input, 1, datatype, output, 1, datatype, 0, world));
    EXPECT_REFUSAL(name, MPI_Iallreduce(input, output, 1, datatype, MPI_MAX, world, &request));
    EXPECT_REFUSAL(name, MPI_Pack(input, 1, datatype, packed, sizeof packed, &position, world));
    EXPECT_REFUSAL(name, MPI_Unpack(packed, sizeof packed, &position, output, 1, datatype, world));

    /* Only the receiver of a wildcard can refuse bytes that the sender has not typed. */
    MPI_Isend(packed, 4, MPI_PACKED, peer, 1, world, &request);
    EXPECT_REFUSAL(name, MPI_Recv(output, 1, datatype, MPI_ANY_SOURCE, 1, world, MPI_STATUS_IGNORE));
    MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static void exchange_values(int count, MPI_Datatype datatype, int peer, int source) {
    int byte_count;
    MPI_Type_size(datatype, &byte_count);
    memset(output, 0, sizeof output);
    CHECK(MPI_Sendrecv(input, count, datatype, peer, 2, output, count, datatype, source, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    CHECK(memcmp(input, output, count * byte_count) == 0);
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(void) {
    MPI_Comm site;
    start_test(MPI_THREAD_SINGLE);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    check_refusals(MPI_INTEGER, "MPI_INTEGER");
    check_refusals(MPI_2INTEGER, "MPI_2INTEGER");
    check_refusals(MPI_LOGICAL, "MPI_LOGICAL");
    check_refusals(create_record(1), "MPI_INTEGER");

    /* No value of a differing type crosses sites in these calls. */
    exchange_values(2, MPI_INTEGER, rank ^ 1, rank ^ 1);
    exchange_values(2, MPI_INTEGER, rank ^ 1, MPI_ANY_SOURCE);
    exchange_values(0, MPI_INTEGER, rank ^ 2, rank ^ 2);
    exchange_values(1, create_record(0), rank ^ 2, rank ^ 2);
    MPI_Datatype equal_types[] = {MPI_INTEGER4, MPI_INTEGER8, MPI_REAL, MPI_2DOUBLE_PRECISION, MPI_COMPLEX, MPI_CHARACTER,
                                  MPI_LONG, MPI_AINT, MPI_WCHAR, MPI_C_BOOL, MPI_LONG_DOUBLE};
    for (size_t index = 0; index < sizeof equal_types / sizeof *equal_types; index++) exchange_values(2, equal_types[index], rank ^ 2, rank ^ 2);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &site);
    CHECK(MPI_Allreduce(input, output, 1, MPI_INTEGER, MPI_SUM, site) == MPI_SUCCESS && output[0] == 2);
    return finish_test();
}
