//! The built-in workload: a seeded coupled exchange that the simulator and real processes both run.
//!
//! A [`Workload`] holds the settings, a [`Plan`] lists the messages that they produce for a topology and a seed, and a
//! [`PayloadGenerator`] defines the contents of each message in each exchange.

mod export;
mod fields;
mod payload;
mod plan;
#[cfg(test)]
mod tests;

use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

pub use payload::PayloadGenerator;
pub(crate) use plan::{FIRST_BULK_TAG, validate_workload};
pub use plan::{Message, MessageKind, Plan};

/// The size of one payload value. Every message is an array of `f64`.
pub const VALUE_BYTES: u64 = 8;

/// The largest number of messages in one exchange, over all sites.
pub const MAX_MESSAGE_COUNT: u64 = 4_000_000;

/// The settings of the built-in workload: the `[workload]` table of a scenario.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Workload {
    /// The number of exchanges.
    pub exchanges: u32,
    /// The bulk payload that each site sends to each other site in one exchange, rounded down to whole values.
    #[serde(serialize_with = "serialize_size")]
    pub bytes: ByteSize,
    /// What a site sends instead of `bytes` to the sites that precede it. It is at most `bytes`.
    #[serde(serialize_with = "serialize_optional_size")]
    pub return_bytes: Option<ByteSize>,
    /// The number of rank pairs that carry `bytes` in each direction, or every pair if the sites have fewer.
    pub pairs: u32,
    /// The number of bulk messages of each pair. They have one tag and unequal sizes.
    pub messages_per_pair: u32,
    /// How `bytes` is distributed over pairs and time.
    pub shape: Shape,
    /// The time parameter of the `many-to-one`, `late-receivers` and `compute` shapes.
    #[serde(with = "humantime_serde")]
    pub delay: Duration,
    /// The number of control messages from each site to each other site in one exchange.
    pub control_messages: u32,
    /// The size of a control message.
    #[serde(serialize_with = "serialize_size")]
    pub control_bytes: ByteSize,
    /// If present, each burst draws its size log-uniformly from `control_bytes` up to this one.
    #[serde(serialize_with = "serialize_optional_size")]
    pub max_control_bytes: Option<ByteSize>,
    /// Control messages leave in bursts of one pair at one time, whose counts are drawn log-uniformly up to this one.
    pub max_control_burst: u32,
    /// The number of messages between ranks of the same site, for each site and exchange.
    pub local_messages: u32,
    /// The size of a site-local message.
    #[serde(serialize_with = "serialize_size")]
    pub local_bytes: ByteSize,
    /// The shortest time between the end of one exchange and the start of the next.
    #[serde(with = "humantime_serde")]
    pub idle: Duration,
    /// Model output for the bulk payloads; without it they are incompressible. Site `i` sends entry `i`, modulo the
    /// entry count. An entry is `FILE:FIELDSxROWSxCOLUMNS[:INDEX,...]` for a raw little-endian `f64` array
    /// `[step][field][row][column]`, or a directory, which stands for its `ocean_1800s.f64` and `atmosphere_600s.f64`.
    pub fields: Vec<String>,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            exchanges: 3,
            bytes: ByteSize::gb(3),
            return_bytes: None,
            pairs: 400,
            messages_per_pair: 3,
            shape: Shape::default(),
            delay: Duration::from_secs(1),
            control_messages: 2000,
            control_bytes: ByteSize::b(64),
            max_control_bytes: None,
            max_control_burst: 1,
            local_messages: 0,
            local_bytes: ByteSize::kib(4),
            idle: Duration::ZERO,
            fields: Vec::new(),
        }
    }
}

impl Workload {
    /// Returns the bulk payload that a site sends to each site that precedes it.
    pub fn get_return_bytes(&self) -> u64 {
        let divisor = if self.shape == Shape::Asymmetric { 10 } else { 1 };
        self.return_bytes.map_or(self.bytes.as_u64() / divisor, |size| size.as_u64())
    }
}

fn serialize_optional_size<S: serde::Serializer>(size: &Option<ByteSize>, serializer: S) -> Result<S::Ok, S::Error> {
    size.map(|size| size.as_u64()).serialize(serializer)
}

/// Writes the exact byte count. `ByteSize` itself rounds to one decimal place, which would change a saved scenario.
fn serialize_size<S: serde::Serializer>(size: &ByteSize, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_u64(size.as_u64())
}

/// How the bulk payload of one direction is distributed over rank pairs and time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Pair sizes vary by a factor of 7, and one pair in 50 is 20 times as busy as the others.
    #[default]
    Uneven,
    /// Every pair carries the same number of bytes.
    Equal,
    /// The pair of index `k` carries bytes in proportion to `1 / (k + 1)`.
    Zipf,
    /// One pair carries everything.
    OnePair,
    /// Every pair ends at one rank, which posts its receives evenly over the link floor plus `delay`.
    ManyToOne,
    /// As `Uneven`, but one receiving rank in four posts its receives after `delay`.
    LateReceivers,
    /// As `Uneven`, but in messages of 1 to 15 KiB on 16 tags.
    SmallFields,
    /// As `Uneven`, but a site sends only a tenth of `bytes` to the sites that precede it.
    Asymmetric,
    /// As `Uneven`, but ranks wait for their bulk operations only `delay` after posting them.
    Compute,
    /// As `Uneven`, but the MPI program's bulk messages are derived datatypes: blocks of 8 values, with gaps as long.
    Strided,
    /// As `Uneven`, but in messages of 4 KiB to 4 MiB on 23 tags. Most are short, and their mean is 173 KB.
    SurfaceFields,
    /// As `Equal`, but every pair starts at one rank.
    OneToMany,
}

impl Shape {
    /// Every shape.
    pub const ALL: [Self; 12] = [
        Self::Uneven,
        Self::Equal,
        Self::Zipf,
        Self::OnePair,
        Self::ManyToOne,
        Self::LateReceivers,
        Self::SmallFields,
        Self::Asymmetric,
        Self::Compute,
        Self::Strided,
        Self::SurfaceFields,
        Self::OneToMany,
    ];

    /// Returns the name in scenario files and on the command line.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Uneven => "uneven",
            Self::Equal => "equal",
            Self::Zipf => "zipf",
            Self::OnePair => "one-pair",
            Self::ManyToOne => "many-to-one",
            Self::LateReceivers => "late-receivers",
            Self::SmallFields => "small-fields",
            Self::Asymmetric => "asymmetric",
            Self::Compute => "compute",
            Self::Strided => "strided",
            Self::SurfaceFields => "surface-fields",
            Self::OneToMany => "one-to-many",
        }
    }
}

/// The reason that a [`Workload`] has no plan.
#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    /// A setting is out of range.
    #[error("workload setting `{name}` must be {requirement}")]
    InvalidSetting {
        /// The key in the `[workload]` table.
        name: &'static str,
        /// The valid range.
        requirement: &'static str,
    },
    /// One exchange would exceed [`MAX_MESSAGE_COUNT`].
    #[error("the workload has about {0} messages in one exchange; the limit is {MAX_MESSAGE_COUNT}")]
    TooManyMessages(u64),
    /// An entry of `fields` is neither a known directory nor a description.
    #[error(
        "fields entry {0:?} is neither a directory with ocean_1800s.f64 and atmosphere_600s.f64 nor a description \
         FILE:FIELDSxROWSxCOLUMNS[:INDEX,...] with positive dimensions and indexes below FIELDS"
    )]
    InvalidFieldDescription(String),
    /// A field file cannot be read.
    #[error("cannot read field file {path:?}: {error}")]
    UnreadableFieldFile {
        /// The file.
        path: PathBuf,
        /// The operating system's error.
        error: std::io::Error,
    },
    /// A field file's size contradicts its dimensions.
    #[error("field file {path:?} has {file_bytes} bytes, which is not a whole number of steps of {step_bytes} bytes")]
    FieldSizeMismatch {
        /// The file.
        path: PathBuf,
        /// Its size.
        file_bytes: u64,
        /// The size of one step, from the dimensions.
        step_bytes: u64,
    },
    /// A field file has fewer steps than the workload has exchanges.
    #[error("field file {path:?} has {step_count} steps, but exchanges is {exchanges}; a step is never sent twice")]
    TooFewSteps {
        /// The file.
        path: PathBuf,
        /// The number of steps in the file.
        step_count: u64,
        /// The number of exchanges.
        exchanges: u32,
    },
}
