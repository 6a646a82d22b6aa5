//! The gateway process: a [`RelayEngine`](farlink_proto::RelayEngine) on a driver, with sensors, logs and metrics.
//!
//! A relay holds nothing that ranks cannot restore, so it may be killed and restarted at any moment.

mod corruption;
mod descriptors;
pub mod health;
mod host_name;
mod listeners;
mod log_limit;
mod logging;
mod memory;
mod metrics;
mod relay;
mod sample;
mod sensor;

pub use descriptors::{DescriptorLimit, count_required_descriptors};
pub use log_limit::LogRateLimiter;
pub use relay::{Relay, RelayOptions, StartError};
pub use sample::Sample;
pub use sensor::{ReadError, read_sensor, read_sensor_with_timeout, stop_sensor_commands};
