# A failed `epoll_ctl` was taken for the exit of a peer

**Found by** a review of the fix for [a failed `mmap`](bug-failed-mapping-taken-for-exit.md). A program that replaces `epoll_ctl` then showed it with real ranks.

**Symptom.** After one `ENOMEM`, both ends of a site-local connection reported that the other had "ended without finalizing". At another call, the rank aborted.

**Cause.** A socket's registration was deleted after its handshake, and added again for the connection. Adding needs kernel memory, and counts toward `max_user_watches`. Any error there meant an exit.
The local thread also adds its TCP sockets' `epoll` descriptor whenever the application stops polling, and asserted that this succeeds.

**Fix.** A Unix socket keeps its registration, and only changes its token, which allocates nothing. A TCP socket moves to another `epoll` descriptor, so after a failure it is closed and dialed again, as after a reset.
A thread that cannot add that descriptor polls it every millisecond until it can.

**Cost.** None. A Unix socket needs one system call less.

**Tests.** `unix_socket_needs_no_new_registration_after_its_handshake`, `tcp_socket_is_dialed_again_after_a_failed_registration` and `local_thread_polls_while_its_tcp_sockets_cannot_wake_it`.
