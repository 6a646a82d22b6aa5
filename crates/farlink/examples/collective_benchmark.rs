//! Times collectives on the world communicator, and verifies their results.
//!
//! The arguments are the number of `u64`s for each line of the report, such as `1 4194304`.

use std::time::Instant;

use farlink::{Communicator, Max, Result, Session, Sum};

const REPETITION_COUNT: u64 = 10;

/// Prints the mean time of consecutive calls at the slowest rank. The first call opens connections and is not timed.
fn time_collective(world: &Communicator, name: &str, run_call: impl Fn(u64) -> Result<()>) -> Result<()> {
    run_call(0)?;
    world.enter_barrier()?;
    let start = Instant::now();
    (1..=REPETITION_COUNT).try_for_each(&run_call)?;
    let seconds = world.all_reduce_values(&[start.elapsed().as_secs_f64()], Max)?[0];
    if world.get_rank() == 0 {
        println!("{name:<32}{:8.1} ms", seconds * 1e3 / REPETITION_COUNT as f64);
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let session = Session::join_job()?;
    let world = session.get_world();
    let (rank, size) = (u64::from(world.get_rank()), u64::from(world.get_size()));
    time_collective(&world, "barrier", |_| world.enter_barrier())?;
    time_collective(&world, "allgather, 8 bytes", |round| {
        world.all_gather_values(&[rank + round]).map(|values| assert!(values.into_iter().eq(round..round + size)))
    })?;
    time_collective(&world, "all-to-all, 8 bytes", |round| {
        let values = world.exchange_all_to_all(&vec![rank + round; size as usize])?;
        assert!(values.into_iter().eq(round..round + size));
        Ok(())
    })?;
    for argument in std::env::args().skip(1) {
        let count: u64 = argument.parse()?;
        let field: Vec<u64> = (0..count).map(|index| (index * index).wrapping_mul(0x9e37_79b9_7f4a_7c15)).collect();
        time_collective(&world, &format!("allreduce, {} bytes", count * 8), |_| {
            let sums = world.all_reduce_values(&field, Sum)?;
            assert!(sums.into_iter().eq(field.iter().map(|word| word.wrapping_mul(size))));
            Ok(())
        })?;
    }
    Ok(session.finalize_job()?)
}
