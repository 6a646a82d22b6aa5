//! The limit on open files.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Raises this process's soft limit by `descriptor_count`, within the hard limit, and returns the resulting limit.
///
/// Each component adds its own needs, so an application keeps the descriptors that it had.
pub fn raise_descriptor_limit(descriptor_count: u64) -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let Some(current) = current else { return u64::MAX };
    let raised = current.saturating_add(descriptor_count).min(maximum.unwrap_or(u64::MAX));
    setrlimit(Resource::Nofile, Rlimit { current: Some(raised), maximum }).map_or(current, |()| raised)
}
