//! Cartesian topologies. Ranks are in row-major order.

use super::{Neighbor, check_length};
use crate::abi::error::{Error, Result};
use crate::abi::native::declare_functions;
use crate::abi::{Array, Comm, ErrorClass, Slot};

declare_functions! {
    fn create_native_grid = Cart_create(comm: Comm, count: i32, sizes: &mut Array<i32>, periods: &mut Array<i32>, reorder: i32) -> (created: Comm);
}

#[derive(Default)]
pub struct Grid {
    pub sizes: Vec<i32>,
    /// 1 for a periodic dimension, and otherwise 0.
    pub periods: Vec<i32>,
}

impl Grid {
    pub fn read_arguments(dimension_count: i32, sizes: Slot<i32>, periods: Slot<i32>) -> Result<Self> {
        let sizes = sizes.read_all(check_length("ndims", dimension_count)?)?;
        if let Some(size) = sizes.iter().find(|size| **size < 0) {
            return Err(Error::new(ErrorClass::Dimensions, format!("dims contains the negative size {size}")));
        }
        Ok(Self { periods: periods.read_all(sizes.len())?.into_iter().map(|flag| (flag != 0).into()).collect(), sizes })
    }

    pub fn create_native_comm(&self, comm: Comm) -> Result<Comm> {
        let [mut sizes, mut periods] =
            [&self.sizes, &self.periods].map(|values| Array::from_values(values.iter().copied()));
        create_native_grid(comm, self.sizes.len() as i32, &mut sizes, &mut periods, 0)
    }

    /// A block sent in the positive direction arrives from the negative one, also if both neighbors are one process.
    /// So the sources of a dimension are listed negative first, and its destinations positive first.
    pub(super) fn list_neighbors(&self, rank: usize) -> (Vec<Neighbor>, Vec<Neighbor>) {
        let find_neighbor = |block_index: usize| {
            let displacement = if block_index.is_multiple_of(2) { -1 } else { 1 };
            Some(Neighbor { block_index, rank: self.shift_rank(rank, block_index / 2, displacement)? })
        };
        let block_indexes = 0..2 * self.sizes.len();
        let destinations = block_indexes.clone().filter_map(|block_index| find_neighbor(block_index ^ 1));
        (block_indexes.filter_map(find_neighbor).collect(), destinations.collect())
    }

    pub fn count_nodes(&self) -> usize {
        self.sizes.iter().fold(1, |count, size| count.saturating_mul(*size as usize))
    }

    pub fn compute_coordinates(&self, mut rank: usize) -> Vec<i32> {
        let mut coordinates = self.sizes.clone();
        for coordinate in coordinates.iter_mut().rev() {
            let size = *coordinate as usize;
            (*coordinate, rank) = ((rank % size) as i32, rank / size);
        }
        coordinates
    }

    /// Returns `None` if a coordinate is outside a dimension that is not periodic.
    pub fn find_rank(&self, coordinates: impl Iterator<Item = i64>) -> Option<usize> {
        coordinates.zip(self.sizes.iter().zip(&self.periods)).try_fold(0, |rank, (coordinate, (&size, &period))| {
            let wrapped = coordinate.rem_euclid(size.into());
            (period != 0 || wrapped == coordinate).then_some(rank * size as usize + wrapped as usize)
        })
    }

    pub fn shift_rank(&self, rank: usize, dimension: usize, displacement: i64) -> Option<usize> {
        let mut coordinates: Vec<i64> = self.compute_coordinates(rank).into_iter().map(i64::from).collect();
        coordinates[dimension] += displacement;
        self.find_rank(coordinates.into_iter())
    }
}
