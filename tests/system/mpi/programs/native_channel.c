/* Messages between the two hosts of each site. The argument selects the case. */
#include <dlfcn.h>
#include <linux/filter.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>

#include "check.h"

static const int LENGTHS[] = {8, 5000, 40000, 300000, 5 << 20};
enum { LENGTH_COUNT = sizeof LENGTHS / sizeof *LENGTHS };

static MPI_Comm site;
static int peer;

/* An access after `free_buffer` is a segmentation fault. */
static char *create_buffer(int length, int value) {
    char *bytes = mmap(NULL, length, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int index = 0; index < length; index++) bytes[index] = value * (index + index / 251);
    return bytes;
}

static void free_buffer(char *bytes, int length, int expected) {
    for (int index = 0; index < length; index++) CHECK(bytes[index] == (char)(expected * (index + index / 251)));
    mprotect(bytes, length, PROT_NONE);
}

/* The even rank computes for `delay_us` between its posts and its wait. */
static void exchange_halos(int round, int delay_us) {
    MPI_Request requests[2 * LENGTH_COUNT];
    char *inputs[LENGTH_COUNT], *outputs[LENGTH_COUNT];
    for (int index = 0; index < LENGTH_COUNT; index++) {
        inputs[index] = create_buffer(LENGTHS[index], 0), outputs[index] = create_buffer(LENGTHS[index], round + rank);
        MPI_Irecv(inputs[index], LENGTHS[index], MPI_BYTE, round % 2 ? MPI_ANY_SOURCE : peer, 0, MPI_COMM_WORLD, &requests[2 * index]);
        MPI_Isend(outputs[index], LENGTHS[index], MPI_BYTE, peer, 0, MPI_COMM_WORLD, &requests[2 * index + 1]);
    }
    if (rank % 2 == 0) usleep(delay_us);
    MPI_Waitall(2 * LENGTH_COUNT, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < LENGTH_COUNT; index++) {
        free_buffer(inputs[index], LENGTHS[index], round + peer);
        free_buffer(outputs[index], LENGTHS[index], round + rank);
    }
}

/* One rank completes its half of a message while the other is in a native barrier. */
static void complete_beside_native_call(int length, int is_sender_blocked) {
    int is_sender = rank % 2, is_blocked = is_sender == is_sender_blocked;
    char *bytes = create_buffer(length, is_sender * 3);
    MPI_Request request;
    if (is_sender) MPI_Issend(bytes, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &request);
    else MPI_Irecv(bytes, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD, &request);
    if (is_blocked) MPI_Barrier(site);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    free_buffer(bytes, length, 3);
    if (!is_blocked) MPI_Barrier(site);
}

static void exchange_by_blocking_sends(int length) {
    char *input = create_buffer(length, 0), *output = create_buffer(length, rank + 1);
    MPI_Send(output, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD);
    free_buffer(output, length, rank + 1);
    MPI_Recv(input, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    free_buffer(input, length, peer + 1);
}

/* Each rank waits for the other, so the pair gets connected, and a delay of either moves only a few messages to TCP. */
static void run_ping_pong(int length) {
    char *bytes = create_buffer(length, 1);
    for (int index = 0; index < 400; index++) {
        if (index % 2 == rank % 2) MPI_Ssend(bytes, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD);
        else MPI_Recv(bytes, length, MPI_BYTE, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    free_buffer(bytes, length, 1);
}

/* The library gets many more packets than it has receives for. */
static void send_to_sleeping_rank(void) {
    if (rank % 2) usleep(50000);
    for (int index = 0; index < 300; index++) {
        int value = rank % 2 ? -1 : index;
        if (rank % 2) MPI_Recv(&value, 1, MPI_INT, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        else MPI_Send(&value, 1, MPI_INT, peer, 0, MPI_COMM_WORLD);
        CHECK(value == index);
    }
}

/* The message of the native barrier follows packets for which the library has no receives. */
static void send_burst_before_native_call(void) {
    enum { MESSAGE_COUNT = 500 };
    int values[MESSAGE_COUNT];
    MPI_Request requests[MESSAGE_COUNT];
    for (int index = 0; index < MESSAGE_COUNT; index++) {
        values[index] = rank % 2 ? -1 : index;
        if (rank % 2) MPI_Irecv(&values[index], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[index]);
    }
    MPI_Barrier(site);
    for (int index = 0; index < MESSAGE_COUNT && rank % 2 == 0; index++) MPI_Isend(&values[index], 1, MPI_INT, peer, 0, MPI_COMM_WORLD, &requests[index]);
    MPI_Barrier(site);
    MPI_Waitall(MESSAGE_COUNT, requests, MPI_STATUSES_IGNORE);
    for (int index = 0; index < MESSAGE_COUNT; index++) CHECK(values[index] == index);
}

/* Rank 1 gets `signal_number` in the middle of a message. If it has stopped, it continues after rank 0's receive has ended.
 * With `is_handler_late`, errors are fatal when the operations start. */
static void interrupt_transfer(int signal_number, int is_handler_late) {
    int length = LENGTHS[LENGTH_COUNT - 1], flag = 0, process_id = getpid();
    char *bytes = create_buffer(length, rank);
    MPI_Request request;
    signal(SIGUSR1, SIG_IGN);
    MPI_Bcast(&process_id, 1, MPI_INT, 1, MPI_COMM_WORLD);
    if (!is_handler_late) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) {
        MPI_Issend(bytes, length, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
        while (access("posted", F_OK)) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
        for (double end_time = MPI_Wtime() + 0.1; MPI_Wtime() < end_time;) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
        close(creat("interrupted", 0600));
        raise(signal_number);
    } else if (rank == 0) {
        MPI_Probe(1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Irecv(bytes, length, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
        MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
        close(creat("posted", 0600));
        while (access("interrupted", F_OK)) usleep(1000);
        usleep(100000);
        int code = MPI_Wait(&request, MPI_STATUS_IGNORE);
        fprintf(stderr, "the receive has returned %s\n", code == MPI_SUCCESS ? "its message" : "an error");
        for (int index = 0; index < length && code == MPI_SUCCESS; index++) CHECK(bytes[index] == (char)(index + index / 251));
        memset(bytes, 0, length);
        kill(process_id, SIGCONT);
    }
    for (double end_time = MPI_Wtime() + 1; MPI_Wtime() < end_time;) MPI_Iprobe(MPI_ANY_SOURCE, 0, site, &flag, MPI_STATUS_IGNORE);
    if (rank == 0) free_buffer(bytes, length, 0), write_checkpoint();
}

/* Sets an option of the sockets of Open MPI's TCP transport, which listens on ports from 20000. */
static void set_library_option(int name, const void *value, socklen_t length) {
    int socket_count = 0;
    for (int descriptor = 0; descriptor < 1024; descriptor++) {
        struct sockaddr_in own, other;
        socklen_t own_length = sizeof own, other_length = sizeof other;
        if (getsockname(descriptor, (void *)&own, &own_length) || getpeername(descriptor, (void *)&other, &other_length)) continue;
        if (own.sin_family != AF_INET || (ntohs(own.sin_port) / 100 != 200 && ntohs(other.sin_port) / 100 != 200)) continue;
        socket_count += setsockopt(descriptor, SOL_SOCKET, name, value, length) == 0;
    }
    CHECK(socket_count > 0);
}

/* Makes those sockets drop each arriving segment above `max_length`. */
static void drop_library_segments(int max_length) {
    struct sock_filter instructions[] = {BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0), BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, max_length, 0, 1),
                                         BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, -1)};
    struct sock_fprog filter = {sizeof instructions / sizeof *instructions, instructions};
    set_library_option(SO_ATTACH_FILTER, &filter, sizeof filter);
}

/* Sends up to 4 MB a second on a TCP connection of the process to itself. */
static void *send_other_traffic(void *unused) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
    CHECK(!bind(listener, (void *)&address, length) && !listen(listener, 1) && !getsockname(listener, (void *)&address, &length));
    CHECK(!connect(sender, (void *)&address, length));
    static char bytes[40000];
    for (int receiver = accept(listener, NULL, NULL);; usleep(10000))
        CHECK(write(sender, bytes, sizeof bytes) > 0 && recv(receiver, bytes, sizeof bytes, MSG_WAITALL) > 0);
}

/* Rank 1 loses a message of rank 0. A delay of either can make fragments replace the direct transfer, so this repeats until
 * the job fails. Rank 0 waits natively in the style "native_wait", and rank 1 sleeps between its polls in "rare_polls". */
static void lose_direct_transfer(const char *style) {
    char *bytes = create_buffer(LENGTHS[2], 1);
    MPI_Request request;
    pthread_t thread;
    if (rank == 1 && !strcmp(style, "other_traffic")) CHECK(!pthread_create(&thread, NULL, send_other_traffic, NULL));
    for (int flag = 0; rank < 2; flag = 0) {
        if (rank == 1) {
            drop_library_segments(1300);
            MPI_Irecv(bytes, LENGTHS[2], MPI_BYTE, 0, 1, MPI_COMM_WORLD, &request);
            MPI_Send(NULL, 0, MPI_BYTE, 0, 1, MPI_COMM_WORLD);
            for (double end_time = MPI_Wtime() + 0.1; !flag && MPI_Wtime() < end_time;) MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
            while (!flag && !strcmp(style, "rare_polls")) usleep(200000), MPI_Test(&request, &flag, MPI_STATUS_IGNORE);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
            drop_library_segments(1 << 30);
        } else {
            MPI_Recv(NULL, 0, MPI_BYTE, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            MPI_Send(bytes, LENGTHS[2], MPI_BYTE, 1, 1, MPI_COMM_WORLD);
        }
        if (!strcmp(style, "native_wait")) MPI_Barrier(site);
        /* After a few messages, a pair that has moved to TCP uses the channel again. */
        for (int index = 0; index < 5; index++) MPI_Sendrecv(NULL, 0, MPI_BYTE, peer, 0, NULL, 0, MPI_BYTE, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    MPI_Barrier(MPI_COMM_WORLD);
}

/* A direct transfer queues behind a native message that takes 28 s. A delay can make fragments replace that transfer, so this
 * repeats until one has waited for 14 s. */
static void send_beside_slow_native_message(void) {
    int length = 140 << 20, slow_rate = 5 << 20, unlimited_rate = -1;
    char *long_bytes = calloc(length, 1), *bytes = create_buffer(LENGTHS[3], rank == 0);
    MPI_Request requests[2];
    for (int has_waited = 0; !has_waited;) {
        /* After a few messages, a pair that has moved to TCP uses the channel again. */
        run_ping_pong(LENGTHS[0]);
        set_library_option(SO_MAX_PACING_RATE, &slow_rate, sizeof slow_rate);
        if (rank == 0) {
            MPI_Isend(bytes, LENGTHS[3], MPI_BYTE, 1, 0, MPI_COMM_WORLD, &requests[0]);
            MPI_Isend(long_bytes, length, MPI_BYTE, 1, 0, site, &requests[1]);
            MPI_Recv(&has_waited, 1, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        } else {
            double start_time = MPI_Wtime();
            MPI_Irecv(long_bytes, length, MPI_BYTE, 0, 0, site, &requests[1]);
            MPI_Irecv(bytes, LENGTHS[3], MPI_BYTE, 0, 0, MPI_COMM_WORLD, &requests[0]);
            MPI_Wait(&requests[0], MPI_STATUS_IGNORE);
            has_waited = MPI_Wtime() - start_time >= 14;
            MPI_Send(&has_waited, 1, MPI_INT, 0, 1, MPI_COMM_WORLD);
        }
        set_library_option(SO_MAX_PACING_RATE, &unlimited_rate, sizeof unlimited_rate);
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
    }
    free_buffer(bytes, LENGTHS[3], 1);
}

static int block_forever(void) {
    for (;;) pause();
}

/* Open MPI's progress loop does not return at rank 0, as after a reset of its connection. */
static void block_library(void) {
    int (*register_callback)(int (*)(void)) = dlsym(RTLD_DEFAULT, "opal_progress_register");
    if (rank == 0) register_callback(block_forever);
    MPI_Recv(NULL, 0, MPI_BYTE, rank == 0 ? 1 : 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

/* Rank 1 dies after rank 0 has requested its payload. */
static void lose_sender(void) {
    int length = LENGTHS[LENGTH_COUNT - 1];
    char *bytes = create_buffer(length, 0);
    MPI_Request request;
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    if (rank == 1) {
        MPI_Isend(bytes, length, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &request);
        raise(SIGKILL);
    }
    CHECK(has_error_text(MPI_Recv(bytes, length, MPI_BYTE, 1, rank, MPI_COMM_WORLD, MPI_STATUS_IGNORE), "rank 1"));
    free_buffer(bytes, length, 0);
    write_checkpoint();
}

int main(int count, char **arguments) {
    start_test(strcmp(arguments[1], "multiple") ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE);
    MPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &site);
    peer = rank ^ 1;
    if (!strcmp(arguments[1], "returned_errors")) MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    run_ping_pong(LENGTHS[2]);
    for (int round = 0; round < 6; round++) exchange_halos(round, round / 2 * 10000);
    if (!strcmp(arguments[1], "progress")) {
        for (int index = 0; index < LENGTH_COUNT; index++) {
            complete_beside_native_call(LENGTHS[index], 0);
            complete_beside_native_call(LENGTHS[index], 1);
            exchange_by_blocking_sends(LENGTHS[index]);
        }
        send_to_sleeping_rank();
        run_ping_pong(LENGTHS[0]);
        send_burst_before_native_call();
    } else if (!strcmp(arguments[1], "drop")) {
        drop_library_segments(atoi(arguments[2]));
        MPI_Barrier(MPI_COMM_WORLD);
        for (int round = 0; round < atoi(arguments[3]); round++) run_ping_pong(LENGTHS[2]);
    } else if (!strcmp(arguments[1], "lose")) {
        lose_direct_transfer(arguments[2]);
    } else if (!strcmp(arguments[1], "slow_native_message")) {
        if (rank < 2) send_beside_slow_native_message();
    } else if (!strcmp(arguments[1], "block")) {
        block_library();
    } else if (!strcmp(arguments[1], "interrupt")) {
        interrupt_transfer(strcmp(arguments[2], "pause") ? SIGKILL : SIGSTOP, !strcmp(arguments[3], "late_handler"));
        return MPI_Finalize();
    } else if (!strcmp(arguments[1], "cut")) {
        /* The cut outlasts the sockets, and the barrier makes a message depend on them. */
        if (rank == 0) CHECK(system("unset LD_PRELOAD; ip link set lan down && (sleep 3; ip link set lan up) > /dev/null 2>&1 & sleep 0.1") == 0);
        exchange_halos(7, 0);
        complete_beside_native_call(LENGTHS[3], 0);
        exchange_halos(8, 0);
    } else if (!strcmp(arguments[1], "kill")) {
        MPI_Barrier(MPI_COMM_WORLD);
        lose_sender();
        return MPI_Finalize();
    }
    return finish_test();
}
