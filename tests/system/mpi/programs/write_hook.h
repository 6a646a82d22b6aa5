/* Calls the program's `interrupt_write` before each write on a socket. Link with -rdynamic. */
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

static void interrupt_write(void);

/* These replace the C library's functions, with which a sending thread writes on its connection to a relay. */
ssize_t send(int socket, const void *data, size_t length, int flags) {
    interrupt_write();
    return syscall(SYS_sendto, socket, data, length, flags, NULL, 0);
}

ssize_t sendmsg(int socket, const struct msghdr *message, int flags) {
    interrupt_write();
    return syscall(SYS_sendmsg, socket, message, flags);
}

ssize_t writev(int descriptor, const struct iovec *parts, int part_count) {
    interrupt_write();
    return syscall(SYS_writev, descriptor, parts, part_count);
}
