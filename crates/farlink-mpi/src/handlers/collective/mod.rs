//! The collectives on communicators that span sites.

mod blocks;
pub mod distribution;
pub mod neighborhood;
pub mod operator;
pub mod reduction;
