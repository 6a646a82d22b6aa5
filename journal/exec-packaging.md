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
| **Build it with a nested Cargo, embed it, and extract it once for each user and node** | Chosen |

Only the last was built; the others were rejected by reasoning.

## Details that mattered

- The nested build has one target directory beside the build script's `OUT_DIR`. Inside it, `cargo check`, `clippy` and
  `build` would each compile TLS and the runtime again. It still doubles the compilation of those crates, so
  `FARLINK_MPI_LIBRARY` can name a prebuilt library instead.
- The file's name contains its hash, and `exec` compares the contents on every start. Two versions can run at once,
  concurrent ranks rename identical files, and a damaged file is replaced.
- `exec` refuses the cases in which the loader would skip the library: a `noexec` mount, and a path that contains a
  separator of `LD_PRELOAD`.
- `exec` stays as the program's parent instead of replacing itself, so that it can report the exit to the relays. It
  installs handlers rather than ignoring signals, because an ignored signal stays ignored in the program.
