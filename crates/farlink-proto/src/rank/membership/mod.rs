//! A rank's part in its run: the join, the detection of failures, and finalize.

pub(crate) mod attribution;
pub(crate) mod failure_detector;
pub(crate) mod finalizer;
pub(crate) mod joiner;
pub(crate) mod liveness;
pub(crate) mod run_state;
pub(crate) mod site_progress;
pub(crate) mod stall_watchdog;
pub(crate) mod subscription;
