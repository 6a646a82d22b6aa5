//! Passes a field around a ring of all ranks, and sums it over the job.

use farlink::{Session, Sum};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let session = Session::join_job()?;
    let world = session.get_world();
    let (rank, size) = (world.get_rank(), world.get_size());

    let mut field = vec![0.0; 1000];
    let send = world.start_send((rank + 1) % size, 7, vec![f64::from(rank); 1000])?;
    world.receive_message((rank + size - 1) % size, 7, &mut field)?;
    send.wait_completion().result?;

    let totals = world.all_reduce_values(&field, Sum)?;
    if rank == 0 {
        println!("the ranks of {size} processes add up to {}", totals[0]);
    }
    Ok(session.finalize_job()?)
}
