//! The exported functions, with one module for each chapter of the MPI standard.

mod call;
mod collective;
mod communicator;
mod datatype;
mod environment;
mod error_handler;
mod exports;
mod fortran;
mod fortran_wait;
mod group;
mod lifecycle;
mod point_to_point;
mod request;
mod shortcut;
mod topology;
