//! Scenario files, workloads and the history checker, shared by the simulator and the testbed.

pub mod workload;
