//! Datatypes, groups, communicators, topologies and reduction operations. None of them communicates.

pub mod communicator;
pub mod copy_budget;
pub mod datatype;
pub mod group;
pub mod operator;
pub mod retention;
pub mod topology;
