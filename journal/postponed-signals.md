# Postponing signal handlers

## Problem

A handler that interrupted a thread inside Farlink [silenced its rank](bug-handler-inside-send.md) until it returned, and its `MPI_Abort` lost its code. Models write
checkpoints in such handlers. A signal mask [sends the signal to another thread](bug-signal-on-native-thread.md), and costs 0.55 µs a call.

## Design

The preloaded library exports `sigaction` and the six variants of `signal`. They forward each call, and in a rank then replace the installed handler with a wrapper.
While a thread is in a handler of an MPI function, the wrapper only stores the `siginfo_t`. The thread queues it for itself again when it returns, calls the native
library, or yields or sleeps in a wait. The same thread thus runs the handler, at a point at which it holds none of the locks of the two paths.

| Choice | Alternative, rejected by reading |
| --- | --- |
| Postpone in all of Farlink's code, except where it may block | Only inside each lock: that misses the allocator's locks, borrowed connections and copies in progress, and every new lock needs it |
| Store the signal | Block it in the interrupted context and queue it at once: a tool that emulates signals may ignore that edit, and would loop |
| Find the thread's state by a pthread key | `thread_local!` in a shared library may allocate after a `dlopen` |
| Find the next `sigaction` in the symbol tables | `dlsym` is not async-signal-safe, and [a wrapper of it](bug-dlclose-export.md) returns the export itself |

## Result

A rank sends without a pause, and one `SIGALRM` runs a handler of 5 s at a `failure_timeout` of 1 s: 12 of 12 jobs succeed. The tests that showed an unreachable rank and a lost
code of an abort are inverted. The [cost](checkpoint-timeout.md#cost) is part of that of the tracking.

## A regression

With `SIGPROF` every millisecond and a one-shot `SIGALRM` handler, a tester lost a rank in 4 of 4 runs. The profiler's handler left the deferring mode, which
raised the stored signals, at times before the wrapper had undone the kernel's reset of the action. It also ran them inside Farlink's locks.
An immediate handler now leaves them stored, and a signal is stored and its action restored with signals blocked. If that handler jumps, they wait for the next MPI call.

## Limits

- A fault cannot be postponed. The signals of profilers are not, because they need the interrupted context.
- A signal can be a sleep of the wait late: milliseconds, or up to 1 s for a thread that another relieves of serving the native library.
- A plugin with `RTLD_DEEPBIND` bypasses the exports. Its handler runs at once, and its rank never counts as blocked after a failure.
- A program of the Rust API has no wrapper.

The handlers of faults, `SIGPROF`, `SIGVTALRM` and `SIGIO` [run at once](../docs/known-issues.md#signals).
