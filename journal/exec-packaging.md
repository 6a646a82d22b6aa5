# Shipping the MPI library inside the executable

## Problem

`cargo install` installs only executables, but `farlink exec` must preload a shared library into the user's program.
A library that the loader cannot find is skipped with a warning, and the program then runs on one site alone, which is a
wrong result rather than an error.

## Options

| Option | Result |
| --- | --- |
| Install the library separately | A second step, and the two files can have different versions |
| Cargo's artifact dependencies | They need a nightly Cargo |
| Preload from a memory file, through `/proc/self/fd` | The path breaks in a subprocess that closes its descriptors |
| Extract a private copy for each rank | Ranks on one node share no pages, and SIGKILL leaves the copy behind |
| Build it with a nested Cargo in a build script, embed it, and extract it once for each user and node | Used first; see below |
| **Depend on the library's crate, and embed the file that Cargo builds for that dependency** | Chosen |

Only the last two were built; the others were rejected by reasoning.

## Details that mattered

- The nested build compiled TLS and the runtime twice, and needed the workspace: built from its `cargo package` archive,
  `farlink-cli` failed. A variable could name a prebuilt library instead, and a wrong file there made an MPI program
  run on one site alone.
- A crate of types `cdylib` and `rlib` is an ordinary dependency, and Cargo writes both files side by side, for any
  target and from any source. A build script runs too early to see them, and their names have a hash. A procedural
  macro runs inside the compiler, whose `--extern` argument has the exact path: `farlink-embed` is that macro. The
  executable never names the crate, so it does not link it.
- The file's name contains its checksum, and `exec` compares the contents on every start. Two versions can run at once,
  concurrent ranks rename identical files, and a damaged file is replaced.
- `exec` refuses the cases in which the loader would skip the library: a `noexec` mount, and a path that contains a
  separator of `LD_PRELOAD`.
- `exec` stays as the program's parent instead of replacing itself, so that it can report the exit to the relays. It
  installs handlers rather than ignoring signals, because an ignored signal stays ignored in the program.

## A preload without effect

A statically linked MPI program ran on its own site and exited with 0.

| Option | Result |
| --- | --- |
| Inspect the executable's ELF headers and symbols | Not built: it sees only the wrapper script, and a stripped static MPI in a dynamic executable has no symbol to find |
| Watch `/proc` for descendants that map `libmpi` but not Farlink | Not built: it misses the static case, and would kill a tool that merely links MPI |
| Fail a rank that exits without having joined | Built. It covers every case, but only after the run, which may take a week |
| **Make the native `MPI_Init` fail unless the library has run** | Built, with the previous row for the message. Open MPI fails on an unknown `hook` component, and MPICH on an unparsable boolean setting. `MPIR_CVAR_DEFAULT_THREAD_LEVEL` was rejected because `MPI_Init_thread` does not read it |

`MPI_T_init_thread` and `MPI_Session_init` read the same settings, so they remove the guard too.

Intel MPI 2021 never parses the first choice for MPICH, `MPIR_CVAR_DEBUG_HOLD`, and each site ran alone. Invalid values of
`I_MPI_FABRICS` and `I_MPI_PMI` do not stop it either. `MPIR_CVAR_REDUCE_SHORT_MSG_SIZE` fails in MPICH 4 and 5, MVAPICH 4 and Intel
MPI, so one variable still serves the family. Open MPI 5.0.11's launcher hangs after such a failure in about a tenth of runs, without
Farlink too: 2 of 30 with `hook`, 6 of 40 with `bml` and 4 of 40 with `allocator`. The variable was therefore kept.

## The programs that a rank starts

A child inherits the preload and the rank's variables, and tried to join as that rank. Removing the variables in `MPI_Init` is not
enough: Python passes on the copy that it made at its start, and programs read them. Comparing the parent's process id fails for
wrapper scripts. So the rank holds a record lock on a file beside its join marker, and a process that finds it taken runs natively. The
library also leaves `LD_PRELOAD`, for children on other hosts, where the file does not exist.

## Size

The release executable had 123 MB with line tables, and has 36 MB without, of which 13 MB are the library. Function names remain for
backtraces, and `--profile profiling` builds with the tables.

## The guard against a run within one site

A program never initializes MPI within one site by mistake. The preload has no effect on a program that links its MPI statically
or is set-user-ID, or whose wrapper replaces `LD_PRELOAD`. So `exec` sets `OMPI_MCA_hook` and
`MPIR_CVAR_REDUCE_SHORT_MSG_SIZE` to invalid values that only the preloaded library removes, and the native `MPI_Init` of
such a program fails. Whenever a program ends without having joined the job, `exec` says so and exits with a nonzero
status. A wrapper that also removes those two variables is detected only then.

`FARLINK_JOIN_MARKER` names a file beside the library, through which the rank shows that it has called `MPI_Init`, and that it joins.

## The limits of a rank's process

| Subject | Behavior |
| --- | --- |
| MPI programs that a rank starts after `MPI_Init` | Run natively, outside the job. As without Farlink, remove the launcher's variables first |
| Thread-local data, such as `threadprivate` arrays | Any size. Each of Farlink's threads has a copy, and a stack of 2 MiB |
| `ulimit -v`, `ulimit -d` | `send_buffer`, `receive_buffer` and `compression_history` are each reduced to 1/32 of what the limit leaves at `MPI_Init` |
| `ulimit -v` | New threads, the program's too, share the existing `malloc` arenas, because each reserves 64 MiB. `MALLOC_ARENA_MAX` overrides this |
| `ulimit -f` | Shared memory shrinks to fit, down to 33 KiB. The hard limit must allow the library's size, about 21 MB, unless it is already extracted |

`exec` extracts the library to `$TMPDIR/farlink-UID/` (default `/tmp`), and appends it to `LD_PRELOAD`. Set another `TMPDIR` if it refuses the path:
one through a directory that another user owns or can modify, on a `noexec` file system, or that `LD_PRELOAD` cannot express.

`exec` kills a rank that has been in the site's own `MPI_Init` for `join_timeout`, unless an earlier program of its script has joined.

`FARLINK_LAUNCH_TIME`,
`FARLINK_SUPERVISOR` and `FARLINK_JOIN_MARKER` are for Farlink's library.
