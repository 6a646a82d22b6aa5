//! The job file, the job's secret, and the environment variables through which a rank finds them.
//!
//! ```
//! let text = r#"
//!     name = "coupled-run"
//!     secret_file = "job.secret"
//!
//!     [[site]]
//!     name = "ocean"
//!     ranks = 480
//!     relay = [{ name = "ocean-1", lan_address = "192.0.2.1:7400", wan_address = "gateway.example.org:7401" }]
//! "#;
//! let job = farlink_config::Job::parse(text, "/home/user/run")?;
//! assert_eq!(job.get_world_size(), 480);
//! # Ok::<(), farlink_config::ConfigError>(())
//! ```

mod address;
mod diagnostic;
mod environment;
mod error;
mod job;
mod job_file;
mod label;
pub mod limits;
pub mod machine_memory;
mod named_run;
mod node_share;
pub mod preload;
mod relay_job;
mod secret;
mod sensor;
mod trusted_path;
mod values;

pub use address::Address;
pub use diagnostic::print_diagnostic;
pub use environment::{RankEnvironment, parse_variable};
pub use error::{ConfigError, parse_toml, read_text};
pub use job::{Attachment, BulkTransport, Job, Link, Relay, Site, UnsupportedCalls};
pub use job_file::{is_stop_signal, parse_signal};
pub use label::{LABEL_VARIABLE, RunLabel, describe_label};
pub use named_run::{NamedRun, RUN_VARIABLE, RunName};
pub use secret::Secret;
pub use sensor::{Alarm, AlarmLevel, Sensor, SensorSource, Thresholds};
pub use trusted_path::check_ancestors;
pub use values::{
    BitRate, ValueError, duration, format_duration, format_past_time, format_size, optional_size, parse_duration,
    parse_size, size,
};
