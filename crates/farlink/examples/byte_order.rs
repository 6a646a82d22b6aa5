//! Exchanges typed values between the two halves of a job, and checks every bit at the receiver.
//!
//! The receiver computes the expected values itself, so an error in one direction cannot cancel one in the other.
//! `.ci/big-endian` runs this program with s390x ranks at one site.

use std::fmt::Debug;

use farlink::{Communicator, Element, Session, Sum};

const STEP_COUNT: u64 = 6;
/// -0.0, the smallest and largest denormals, a signaling NaN, and a quiet NaN with a payload.
const SPECIAL_DOUBLES: [u64; 5] = [1 << 63, 1, (1 << 52) - 1, 0x7ff0_0000_0000_0001, 0xfff8_0123_4567_89ab];
const SPECIAL_SINGLES: [u32; 5] = [1 << 31, 1, (1 << 23) - 1, 0x7f80_0001, 0xffc1_2345];

/// 31 packed bytes, with padding in memory. No chunk size is a multiple of it.
#[derive(Clone, Copy, Element)]
#[repr(C)]
struct Cell {
    kind: u8,
    index: i32,
    level: u16,
    depth: f64,
    spectrum: [[f32; 2]; 2],
}

/// The finalizer of SplitMix64. Its output is incompressible, so relays must convert it.
fn hash_integer(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

fn create_double(key: u64) -> f64 {
    f64::from_bits(SPECIAL_DOUBLES.get((key % 101) as usize).copied().unwrap_or(hash_integer(key)))
}

fn create_single(key: u64) -> f32 {
    f32::from_bits(SPECIAL_SINGLES.get((key % 101) as usize).copied().unwrap_or(hash_integer(key) as u32))
}

fn create_cell(key: u64) -> Cell {
    let bits = hash_integer(!key);
    let spectrum = [0, 2].map(|part| [create_single(4 * key + part), create_single(4 * key + part + 1)]);
    Cell {
        kind: bits as u8,
        index: (bits >> 32) as i32,
        level: (bits >> 8) as u16,
        depth: create_double(key),
        spectrum,
    }
}

/// Sends `count` values to the opposite rank, and compares the bits of those that it sends back.
fn exchange_values<T: Element, Bits: PartialEq + Debug>(
    world: &Communicator,
    (step, tag, count): (u64, u32, u64),
    create_value: impl Fn(u64) -> T,
    get_bits: impl Fn(T) -> Bits,
) -> farlink::Result<()> {
    let create_values =
        |rank| (0..count).map(|index| create_value(u64::from(rank) << 40 | step << 32 | index)).collect::<Vec<T>>();
    let peer = (world.get_rank() + world.get_size() / 2) % world.get_size();
    let send = world.start_send(peer, tag, create_values(world.get_rank()))?;
    let mut received = create_values(world.get_rank());
    world.receive_message(peer, tag, &mut received)?;
    for (index, (actual, expected)) in received.into_iter().zip(create_values(peer)).enumerate() {
        assert_eq!(get_bits(actual), get_bits(expected), "step {step}, tag {tag}, index {index} from rank {peer}");
    }
    send.wait_completion().result.map(drop)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let session = Session::join_job()?;
    let world = session.get_world();
    for step in 0..STEP_COUNT {
        exchange_values(&world, (step, 0, 50_000), create_double, f64::to_bits)?;
        exchange_values(&world, (step, 1, 30_000), create_cell, |cell| {
            (cell.kind, cell.index, cell.level, cell.depth.to_bits(), cell.spectrum.map(|pair| pair.map(f32::to_bits)))
        })?;
        exchange_values(&world, (step, 2, 7), create_single, f32::to_bits)?;
        exchange_values(
            &world,
            (step, 3, 1000),
            |key| u128::from(key) << 64 | u128::from(hash_integer(key)),
            |bits| bits,
        )?;
        exchange_values(&world, (step, 4, 1001), |key| hash_integer(key) as u8, |bits| bits)?;
        // A field that changes little between steps, which ranks compress.
        let create_smooth_value = |key: u64| match key % (1 << 32) {
            index @ 0..5 => f64::from_bits(SPECIAL_DOUBLES[index as usize]),
            index => 280.0 + (hash_integer(index) >> 11) as f64 * 1e-15 + step as f64 * 1e-3,
        };
        exchange_values(&world, (step, 5, 50_000), create_smooth_value, f64::to_bits)?;
        exchange_values(&world, (step, 6, 50_000), |key| create_smooth_value(key).max(1.0) as f32, f32::to_bits)?;
        exchange_values(&world, (step, 7, 50_000), |key| (create_smooth_value(key) * 1e5) as i32, |value| value)?;

        let (rank, size) = (f64::from(world.get_rank()), f64::from(world.get_size()));
        assert_eq!(world.all_reduce_values(&[rank + 0.25], Sum)?, [size * (size - 1.0) / 2.0 + size * 0.25]);
    }
    let statistics = session.get_statistics();
    session.finalize_job()?;
    let byte_order = if cfg!(target_endian = "big") { "big" } else { "little" };
    println!(
        "verified {byte_order}-endian resent_bytes={} saved_bytes={} predicted_bytes={}",
        statistics.resent_bytes, statistics.saved_bytes, statistics.predicted_bytes
    );
    Ok(())
}
