//! Virtual topologies (MPI 4.0, chapter 8). Ranks are never reordered.
//!
//! A topology whose members are all at one site is created by the native library.

pub mod cartesian;
pub mod graph;

use std::sync::Arc;

use self::cartesian::Grid;
use self::graph::{Adjacency, Graph};
use super::communicator::Communicator;
use crate::abi::error::{Error, Result};
use crate::abi::{ErrorClass, get_abi};

pub enum Topology {
    Cartesian(Grid),
    Graph(Graph),
    DistributedGraph(Adjacency),
}

/// One edge of a neighborhood collective.
#[derive(Clone)]
pub struct Neighbor {
    /// The position of the edge's block in the buffer.
    pub block_index: usize,
    pub rank: usize,
}

impl Topology {
    /// Returns the sources and the destinations of `rank`. Edges between the same two ranks match in list order.
    pub fn list_neighbors(&self, rank: usize) -> (Vec<Neighbor>, Vec<Neighbor>) {
        let number_blocks = |ranks: &[i32]| {
            let neighbors = ranks.iter().enumerate().filter(|(_, rank)| **rank != get_abi().proc_null);
            Vec::from_iter(neighbors.map(|(block_index, rank)| Neighbor { block_index, rank: *rank as usize }))
        };
        match self {
            Self::Cartesian(grid) => grid.list_neighbors(rank),
            Self::Graph(graph) => (number_blocks(graph.get_neighbors(rank)), number_blocks(graph.get_neighbors(rank))),
            Self::DistributedGraph(adjacency) => {
                (number_blocks(&adjacency.sources.ranks), number_blocks(&adjacency.destinations.ranks))
            }
        }
    }
}

pub fn get_topology(communicator: &Communicator) -> Result<&Topology> {
    communicator.collectives.topology.get().map(Arc::as_ref).ok_or_else(|| create_kind_error("a"))
}

pub fn create_kind_error(kind: &str) -> Error {
    Error::new(ErrorClass::Topology, format!("comm does not have {kind} topology"))
}

/// Returns `value` if it is not negative. `name` is the parameter's name.
pub fn check_length(name: &str, value: i32) -> Result<usize> {
    usize::try_from(value).map_err(|_| Error::new(ErrorClass::Argument, format!("{name} is negative: {value}")))
}

/// Returns `rank` if it is less than `size`.
pub fn check_rank(rank: i32, size: usize) -> Result<usize> {
    let index = usize::try_from(rank).ok().filter(|index| *index < size);
    index.ok_or_else(|| Error::new(ErrorClass::Rank, format!("rank {rank} is outside a topology of {size} nodes")))
}
