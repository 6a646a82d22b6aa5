//! `libfarlink_mpi.so`: presents the sites of a job as one `MPI_COMM_WORLD` to an unmodified MPI program.
//!
//! The library is preloaded, and stands between the program and the site's native MPI. A communicator within one site
//! is a native communicator, and its calls are forwarded. The handle of a communicator that spans sites is a native
//! communicator of its local members, which carries only its attributes, hints and error handler.
//!
//! - `functions.txt` maps each exported function to its handler; `call` decodes the arguments and reports errors.
//! - `shortcut` forwards the common calls on site-local communicators before that.
//! - `abi` and `native` are the only modules that know the native library's binary interface.
//! - `progress` has the one loop that waits for native operations and those of the endpoint together.
//!
//! The native library calls some of these exports itself (MPI-IO does), and so do the program's callbacks, which need
//! the full layer. So nested calls are served like any other, and a native function that makes such calls must never
//! be given the handle of a communicator that spans sites.

#![allow(clippy::too_many_arguments, reason = "handlers have the parameters of their MPI functions")]

#[cfg(not(target_pointer_width = "64"))]
compile_error!("farlink-mpi passes each MPI argument as one 64-bit word");

mod abi;
mod abort;
mod background_finalize;
mod call;
mod call_activity;
mod collective;
mod collective_log;
mod communicator;
mod datatype;
mod deadlock;
mod environment;
mod error;
mod error_handler;
mod exports;
mod fortran;
mod group;
mod handle_table;
mod launcher;
mod native;
mod point_to_point;
mod process;
mod progress;
mod request;
mod retention;
mod session;
mod shortcut;
mod stream_flush;
mod submission;
mod thread_activity;
mod world_attributes;
