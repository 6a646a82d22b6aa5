/* Prints an empty line, and then the number of each signal. It ends at SIGRTMAX, or after 20 s without a signal.
 * With an argument, it holds the record lock of that file, as a rank does. */
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    if (argc > 1 && lockf(open(argv[1], O_WRONLY), F_TLOCK, 0) != 0) return 1;
    sigset_t all_signals;
    sigfillset(&all_signals);
    sigprocmask(SIG_SETMASK, &all_signals, NULL);
    setlinebuf(stdout);
    puts("");
    for (int signal = 0; signal != SIGRTMAX;) {
        signal = sigtimedwait(&all_signals, NULL, &(struct timespec){.tv_sec = 20});
        if (signal > 0) printf("%d\n", signal);
        else if (errno != EINTR) return 1;
    }
    return 0;
}
