/* The second site changes its floating-point mode after MPI_Init. Every reduction must give the default result. */
#define _GNU_SOURCE
#include <fenv.h>
#include <float.h>

#include "check.h"

enum { COUNT = 3 };

static void add_doubles(void *left, void *right, int *count, MPI_Datatype *datatype) {
    for (int index = 0; index < *count; index++) ((double *)right)[index] += ((double *)left)[index];
}

static void change_mode(void) {
    fesetround(FE_UPWARD);
    feenableexcept(FE_OVERFLOW);
#ifdef __x86_64__
    /* Flush-to-zero and denormals-are-zero. */
    __builtin_ia32_ldmxcsr(__builtin_ia32_stmxcsr() | 0x8040);
#endif
}

int main(void) {
    start_test(MPI_THREAD_SINGLE);
    const double input[COUNT] = {DBL_TRUE_MIN, rank == 0 ? 1 : 0x1p-80, DBL_MAX};
    const double expected[COUNT] = {4 * DBL_TRUE_MIN, 1, __builtin_inf()};
    const long double long_input = rank == 0 ? 1 : 0x1p-200L;
    MPI_Op user_sum;
    MPI_Op_create(add_doubles, 1, &user_sum);
    if (rank >= 2) change_mode();
    for (int repetition = 0; repetition < 10; repetition++) {
        double output[4][COUNT];
        long double long_output;
        MPI_Request request;
        MPI_Iallreduce(input, output[0], COUNT, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Allreduce(input, output[1], COUNT, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        MPI_Allreduce(input, output[2], COUNT, MPI_DOUBLE, user_sum, MPI_COMM_WORLD);
        MPI_Scan(input, output[3], COUNT, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        for (int index = 0; index < 3 + (rank == 3); index++) CHECK(memcmp(output[index], expected, sizeof expected) == 0);
        MPI_Allreduce(&long_input, &long_output, 1, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        CHECK(long_output == 1);
    }
    CHECK(fegetround() == (rank >= 2 ? FE_UPWARD : FE_TONEAREST));
    return finish_test();
}
