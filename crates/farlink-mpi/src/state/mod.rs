//! What a process knows about its job, and the tables that map handles to objects.

pub mod formats;
pub mod handle_table;
pub mod session;
