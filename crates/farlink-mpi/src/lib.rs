//! `libfarlink_mpi.so`: presents the sites of a job as one `MPI_COMM_WORLD` to an unmodified MPI program.
//!
//! The library is preloaded, and stands between the program and the site's native MPI. A communicator within one site
//! is a native communicator, and its calls are forwarded. The handle of a communicator that spans sites is a native
//! communicator of its local members, which carries only its attributes, hints and error handler.
//!
//! Each directory imports only from those above it in this table. `tests/layers.rs` checks that.
//!
//! | Layer | Job |
//! | --- | --- |
//! | `loader` | Finds the native library, and redirects its symbols |
//! | `abi` | The native library's constants, memory layouts and functions |
//! | `state` | The session, and the tables of handles |
//! | `objects` | Datatypes, groups, communicators, topologies and reduction operations |
//! | `failure` | Error and signal handlers, the tracking of calls, and the end of a site |
//! | `transfer` | Operations in progress, and the one loop that waits for them and for native operations |
//! | `lifecycle` | Joins and leaves the job |
//! | `handlers` | The exported functions of `functions.txt`. `call` decodes their arguments, after `shortcut` has forwarded common site-local calls |
//!
//! The native library calls some of these exports itself (MPI-IO does), and so do the program's callbacks, which need
//! the full layer. So nested calls are served like any other, and a native function that makes such calls must never
//! be given the handle of a communicator that spans sites.

#![allow(clippy::too_many_arguments, reason = "handlers have the parameters of their MPI functions")]

#[cfg(not(target_pointer_width = "64"))]
compile_error!("farlink-mpi passes each MPI argument as one 64-bit word");

mod abi;
mod failure;
mod handlers;
mod lifecycle;
mod loader;
mod objects;
mod state;
mod transfer;
