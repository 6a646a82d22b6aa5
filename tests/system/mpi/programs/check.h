/* Shared by the test programs. Each runs on at least 4 ranks, of which the first half is one site. */
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static int rank, size;

static inline void fail_check(const char *file, int line, const char *condition) {
    fprintf(stderr, "rank %d: %s:%d: failed: %s\n", rank, file, line, condition);
    MPI_Abort(MPI_COMM_WORLD, 99);
}

#define CHECK(condition) ((condition) ? (void)0 : fail_check(__FILE__, __LINE__, #condition))

static inline void start_test(int thread_level) {
    int provided;
    MPI_Init_thread(NULL, NULL, thread_level, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    CHECK(size >= 4 && size % 2 == 0 && provided >= thread_level);
}

static inline int finish_test(void) {
    CHECK(MPI_Finalize() == MPI_SUCCESS);
    printf("rank %d passed\n", rank);
    return 0;
}

/* Creates the file "checkpoint-RANK". A signal handler may call it. */
static inline void write_checkpoint(void) {
    char name[] = "checkpoint-0";
    name[sizeof name - 2] += rank;
    close(open(name, O_CREAT | O_WRONLY | O_TRUNC, 0600));
}

static inline int get_error_class(int code) {
    int error_class;
    MPI_Error_class(code, &error_class);
    return error_class;
}

static inline int has_error_text(int code, const char *expected) {
    char text[MPI_MAX_ERROR_STRING];
    int length;
    MPI_Error_string(code, text, &length);
    return strstr(text, expected) != NULL;
}

static inline int get_count(MPI_Status *status, MPI_Datatype datatype) {
    int count;
    MPI_Get_count(status, datatype, &count);
    return count;
}
