/* Runs a command whose writes to /proc/self/mem fail, as with the kernel parameter proc_mem.force_override=never. With
 * -DDENY_MPROTECT, it cannot make a single page writable either. With -DLIBRARY, deny_writes installs the filter. */
#include <endian.h>
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#define LOW_HALF (BYTE_ORDER == LITTLE_ENDIAN ? 0 : 4)
#define LOAD(field, offset) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field) + (offset))
#define SKIP_UNLESS(condition, value, count) BPF_JUMP(BPF_JMP | (condition) | BPF_K, value, 0, count)
#define RETURN(action) BPF_STMT(BPF_RET | BPF_K, action)

int deny_writes(void) {
    struct sock_filter instructions[] = {
        /* Only the offsets in /proc/self/mem exceed 32 bits. */
        LOAD(nr, 0),
        SKIP_UNLESS(BPF_JEQ, SYS_pwrite64, 3),
        LOAD(args[3], 4 - LOW_HALF),
        SKIP_UNLESS(BPF_JGT, 0, 1),
        RETURN(SECCOMP_RET_ERRNO | EIO),
#ifdef DENY_MPROTECT
        LOAD(nr, 0),
        SKIP_UNLESS(BPF_JEQ, SYS_mprotect, 5),
        LOAD(args[1], LOW_HALF),
        SKIP_UNLESS(BPF_JEQ, getpagesize(), 3),
        LOAD(args[2], LOW_HALF),
        SKIP_UNLESS(BPF_JSET, PROT_WRITE, 1),
        RETURN(SECCOMP_RET_ERRNO | EACCES),
#endif
        RETURN(SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof instructions / sizeof *instructions, instructions};
    return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

#ifndef LIBRARY
int main(int argument_count, char **arguments) {
    if (!deny_writes()) execv(arguments[1], arguments + 1);
    return perror("write_filter"), 1;
}
#endif
