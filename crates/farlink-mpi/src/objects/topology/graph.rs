//! Graph and distributed graph topologies.

use super::{check_length, check_rank};
use crate::abi::error::{Error, Result};
use crate::abi::native::declare_functions;
use crate::abi::{Array, Comm, ErrorClass, Slot, get_abi, get_unweighted_address};
use crate::objects::communicator::Communicator;

declare_functions! {
    fn create_native_graph = Graph_create(comm: Comm, count: i32, ends: &mut Array<i32>, edges: &mut Array<i32>, reorder: i32) -> (created: Comm);
}

/// A graph that every process knows in full.
pub struct Graph {
    /// The end of each node's neighbors in `edges`.
    pub ends: Vec<i32>,
    pub edges: Vec<i32>,
}

impl Graph {
    pub fn read_arguments(node_count: i32, ends: Slot<i32>, edges: Slot<i32>) -> Result<Self> {
        let ends = ends.read_all(check_length("nnodes", node_count)?)?;
        if !std::iter::once(&0).chain(&ends).is_sorted() {
            return Err(Error::new(ErrorClass::Argument, "index contains a negative or decreasing value"));
        }
        let edges = edges.read_all(ends.last().map_or(0, |end| *end as usize))?;
        edges.iter().try_for_each(|rank| check_rank(*rank, ends.len()).map(drop))?;
        Ok(Self { ends, edges })
    }

    pub fn create_native_comm(&self, comm: Comm) -> Result<Comm> {
        let [mut ends, mut edges] = [&self.ends, &self.edges].map(|values| Array::from_values(values.iter().copied()));
        create_native_graph(comm, self.ends.len() as i32, &mut ends, &mut edges, 0)
    }

    pub fn get_neighbors(&self, rank: usize) -> &[i32] {
        let start = rank.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        &self.edges[start as usize..self.ends[rank] as usize]
    }
}

/// This process's edges in a distributed graph.
#[derive(Default)]
pub struct Adjacency {
    pub sources: Edges,
    pub destinations: Edges,
    pub is_weighted: bool,
}

#[derive(Default)]
pub struct Edges {
    pub ranks: Vec<i32>,
    /// 1 for each edge of an unweighted graph.
    pub weights: Vec<i32>,
}

impl Edges {
    pub fn read_arguments(parent: &Communicator, count: usize, ranks: Slot<i32>, weights: Slot<i32>) -> Result<Self> {
        let ranks = ranks.read_all(count)?;
        // MPICH's family accepts the `MPI_PROC_NULL` that `MPI_Cart_shift` returns at a boundary.
        let mut members = ranks.iter().filter(|rank| **rank != get_abi().proc_null);
        members.try_for_each(|rank| check_rank(*rank, parent.group.get_size()).map(drop))?;
        Ok(Self { ranks, weights: if is_weighted(weights) { weights.read_all(count)? } else { vec![1; count] } })
    }
}

pub fn is_weighted(weights: Slot<i32>) -> bool {
    weights.get_address() != get_unweighted_address()
}
