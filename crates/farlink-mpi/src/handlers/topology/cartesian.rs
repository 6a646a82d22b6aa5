//! The functions that create and describe Cartesian topologies.

use super::{create_by_color, create_on_first_ranks, map_rank, write_values};
use crate::abi::error::{Error, Result};
use crate::abi::{Comm, ErrorClass, Slot, get_abi, native};
use crate::handlers::call::Call;
use crate::objects::communicator::{Communicator, Spanning};
use crate::objects::topology::cartesian::Grid;
use crate::objects::topology::{Topology, check_rank, create_kind_error, get_topology};

fn get_grid(communicator: &Communicator) -> Result<&Grid> {
    match get_topology(communicator) {
        Ok(Topology::Cartesian(grid)) => Ok(grid),
        _ => Err(create_kind_error("a Cartesian")),
    }
}

pub fn create_grid(
    _call: &Call,
    parent: Spanning,
    dimension_count: i32,
    sizes: Slot<i32>,
    periods: Slot<i32>,
    _reorder: i32,
    output: Slot<Comm>,
) -> Result<()> {
    // MPICH returns a null communicator with an error.
    output.write(get_abi().comm_null)?;
    let grid = Grid::read_arguments(dimension_count, sizes, periods)?;
    output.write(create_on_first_ranks(&parent, grid.count_nodes(), Topology::Cartesian(grid))?)
}

pub fn create_subgrid(_call: &Call, parent: Spanning, kept_flags: Slot<i32>, output: Slot<Comm>) -> Result<()> {
    let grid = get_grid(&parent)?;
    let (mut subgrid, mut color) = (Grid::default(), 0);
    for (dimension, coordinate) in grid.compute_coordinates(parent.rank).into_iter().enumerate() {
        if kept_flags.read_at(dimension)? == 0 {
            color = color * grid.sizes[dimension] + coordinate;
        } else {
            subgrid.sizes.push(grid.sizes[dimension]);
            subgrid.periods.push(grid.periods[dimension]);
        }
    }
    // If no dimension is kept, every process gets its own communicator. Before version 5, MPICH gives one to rank 0 alone.
    if subgrid.sizes.is_empty() && !get_abi().is_open_mpi && parent.rank > 0 && !native::is_mpich_5_or_later()? {
        color = get_abi().undefined;
    }
    output.write(create_by_color(&parent, color, Topology::Cartesian(subgrid))?)
}

pub fn map_to_grid(
    _call: &Call,
    parent: Spanning,
    dimension_count: i32,
    sizes: Slot<i32>,
    periods: Slot<i32>,
    rank: Slot<i32>,
) -> Result<()> {
    rank.write(map_rank(&parent, Grid::read_arguments(dimension_count, sizes, periods)?.count_nodes())?)
}

pub fn describe_grid(
    _call: &Call,
    communicator: Spanning,
    capacity: i32,
    sizes: Slot<i32>,
    periods: Slot<i32>,
    coordinates: Slot<i32>,
) -> Result<()> {
    let grid = get_grid(&communicator)?;
    write_values(sizes, capacity, &grid.sizes)?;
    write_values(periods, capacity, &grid.periods)?;
    write_values(coordinates, capacity, &grid.compute_coordinates(communicator.rank))
}

pub fn count_dimensions(_call: &Call, communicator: Spanning, count: Slot<i32>) -> Result<()> {
    count.write(get_grid(&communicator)?.sizes.len() as i32)
}

pub fn get_rank(_call: &Call, communicator: Spanning, coordinates: Slot<i32>, rank: Slot<i32>) -> Result<()> {
    let grid = get_grid(&communicator)?;
    let coordinates = coordinates.read_all(grid.sizes.len())?;
    let found = grid.find_rank(coordinates.iter().copied().map(i64::from)).ok_or_else(|| {
        Error::new(ErrorClass::Argument, format!("coords {coordinates:?} is outside a grid of {:?}", grid.sizes))
    })?;
    rank.write(found as i32)
}

pub fn get_coordinates(
    _call: &Call,
    communicator: Spanning,
    rank: i32,
    capacity: i32,
    coordinates: Slot<i32>,
) -> Result<()> {
    let grid = get_grid(&communicator)?;
    write_values(coordinates, capacity, &grid.compute_coordinates(check_rank(rank, grid.count_nodes())?))
}

pub fn get_shifted_ranks(
    _call: &Call,
    communicator: Spanning,
    direction: i32,
    displacement: i32,
    source: Slot<i32>,
    destination: Slot<i32>,
) -> Result<()> {
    let grid = get_grid(&communicator)?;
    let dimension =
        usize::try_from(direction).ok().filter(|dimension| *dimension < grid.sizes.len()).ok_or_else(|| {
            Error::new(
                ErrorClass::Dimensions,
                format!("direction {direction} is outside {} dimensions", grid.sizes.len()),
            )
        })?;
    let shift_rank = |displacement: i64| {
        grid.shift_rank(communicator.rank, dimension, displacement).map_or(get_abi().proc_null, |rank| rank as i32)
    };
    source.write(shift_rank(-i64::from(displacement)))?;
    destination.write(shift_rank(displacement.into()))
}
