/* MPI_Intercomm_create beside the program's own traffic on peer_comm. The argument "threads" selects MPI_THREAD_MULTIPLE. */
#include "check.h"

enum { TAG = 5 };

/* `partner` is the rank in `peer_comm` of the other leader, and each group has one member. */
static void create_beside_traffic(MPI_Comm peer_comm, int partner) {
    for (int is_receive_early = 0; is_receive_early < 2; is_receive_early++) {
        int outgoing = 100 + is_receive_early, incoming[8] = {0}, remote_size;
        MPI_Request requests[2] = {MPI_REQUEST_NULL, MPI_REQUEST_NULL};
        MPI_Comm created;
        for (int is_early = 1; is_early >= 0; is_early--) {
            if (is_early == is_receive_early) {
                MPI_Irecv(incoming, 8, MPI_INT, MPI_ANY_SOURCE, MPI_ANY_TAG, peer_comm, &requests[0]);
            } else {
                MPI_Isend(&outgoing, 1, MPI_INT, partner, TAG, peer_comm, &requests[1]);
            }
            if (is_early) MPI_Intercomm_create(MPI_COMM_SELF, 0, peer_comm, partner, TAG, &created);
        }
        MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
        MPI_Wait(&requests[1], MPI_STATUS_IGNORE);
        MPI_Comm_remote_size(created, &remote_size);
        CHECK(remote_size == 1 && incoming[0] == outgoing);
        MPI_Comm_free(&created);
    }
}

int main(int argc, char **argv) {
    start_test(argc > 1 ? MPI_THREAD_MULTIPLE : MPI_THREAD_SINGLE);
    create_beside_traffic(MPI_COMM_WORLD, (rank + size / 2) % size);
    MPI_Barrier(MPI_COMM_WORLD);
    create_beside_traffic(MPI_COMM_WORLD, rank ^ 1);

    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Comm pair_comm, intercomm;
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, 0, &pair_comm);
    create_beside_traffic(pair_comm, 1 - rank % 2);
    MPI_Intercomm_create(MPI_COMM_SELF, 0, pair_comm, 1 - rank % 2, TAG, &intercomm);
    create_beside_traffic(intercomm, 0);

    /* One leader has started a duplication of peer_comm, and the other has not. */
    MPI_Comm duplicate;
    MPI_Request request;
    if (rank % 2 == 0) MPI_Comm_idup(pair_comm, &duplicate, &request);
    MPI_Intercomm_create(MPI_COMM_SELF, 0, pair_comm, 1 - rank % 2, TAG, &intercomm);
    if (rank % 2 == 1) MPI_Comm_idup(pair_comm, &duplicate, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    return finish_test();
}
