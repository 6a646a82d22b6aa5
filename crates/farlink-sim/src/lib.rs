//! Runs the production rank and relay engines against scripted or generated faults, in virtual time.
//!
//! [`simulate_scenario`] runs one scenario; equal scenarios give equal traces. [`generate_scenario`] derives a scenario
//! from a seed, and a [`Family`] one with a fixed pattern of faults. [`run_campaign`] runs many seeds in parallel, and
//! [`shrink_scenario`] reduces a failing scenario.
//!
//! From the bottom up: `link` decides the fate of a packet, `socket` and `transport` build TCP-like streams on it,
//! `process` is the driver of one engine, `application` posts the operations of a `program`, and `simulation` holds
//! the event loop.

mod application;
mod campaign;
mod clock;
mod collective;
mod encoder;
mod event_queue;
mod family;
mod generate;
mod lan;
mod link;
mod machines;
mod payload;
mod process;
mod program;
mod recorder;
mod shrink;
mod simulation;
mod socket;
mod supervisor;
mod traffic;
mod transport;

pub use campaign::{Campaign, SeedFailure, SeedGroup, run_campaign};
pub use family::{FAMILIES, Family};
pub use generate::{generate_scenario, generate_scenario_with_timeout};
pub use machines::{Machine, Machines};
pub use process::Serialization;
pub use shrink::shrink_scenario;
pub use simulation::{simulate_on_machines, simulate_scenario, simulate_with_serialization};

use rand::SeedableRng;

/// A generator whose output is the same on every platform and in every version of its crate.
type Random = rand_chacha::ChaCha8Rng;

/// The independent random streams of one seed. A change in one, such as a removed fault, leaves the others intact.
#[derive(Clone, Copy)]
enum RandomStream {
    Scenario = 1,
    Program,
    Link,
    Transport,
    Processes,
    Family,
    Faults,
    Machines,
}

fn create_random(seed: u64, stream: RandomStream) -> Random {
    let mut random = Random::seed_from_u64(seed);
    random.set_stream(stream as u64);
    random
}
