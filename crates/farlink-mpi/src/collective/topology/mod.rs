//! Virtual topologies (MPI 4.0, chapter 8). Ranks are never reordered.
//!
//! A topology whose members are all at one site is created by the native library.

pub mod cartesian;
pub mod graph;

use std::sync::Arc;

use cartesian::Grid;
use graph::{Adjacency, Graph};

use crate::abi::{Comm, ErrorClass, Slot, get_abi};
use crate::call::{Call, Spanning};
use crate::communicator::{Communicator, constructors, find_communicator};
use crate::error::{Error, Result};
use crate::native::{self, Variable};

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

fn create_kind_error(kind: &str) -> Error {
    Error::new(ErrorClass::Topology, format!("comm does not have {kind} topology"))
}

pub fn get_kind(_call: &Call, communicator: Spanning, kind: Slot<i32>) -> Result<()> {
    let [cartesian, graph, distributed_graph] = get_abi().topology_kinds;
    kind.write(match get_topology(&communicator) {
        Ok(Topology::Cartesian(_)) => cartesian,
        Ok(Topology::Graph(_)) => graph,
        Ok(Topology::DistributedGraph(_)) => distributed_graph,
        Err(_) => get_abi().undefined,
    })
}

/// Returns the rank of this process in a topology of the first `node_count` ranks of `parent`, or `MPI_UNDEFINED`.
fn map_rank(parent: &Communicator, node_count: usize) -> Result<i32> {
    if parent.remote_group.is_some() {
        return Err(Error::new(ErrorClass::Comm, "comm is an intercommunicator"));
    }
    if node_count > parent.group.get_size() {
        let cause = format!("the topology has {node_count} nodes, but comm has {} processes", parent.group.get_size());
        return Err(Error::new(ErrorClass::Argument, cause));
    }
    Ok(if parent.rank < node_count { parent.rank as i32 } else { get_abi().undefined })
}

/// Creates the communicator of the first `node_count` ranks of `parent`, with `topology`.
fn create_on_first_ranks(parent: &Communicator, node_count: usize, topology: Topology) -> Result<Comm> {
    create_by_color(parent, map_rank(parent, node_count)?.min(0), topology)
}

/// Creates the communicator of the ranks of `parent` that have the same `color`, with `topology`.
fn create_by_color(parent: &Communicator, color: i32, topology: Topology) -> Result<Comm> {
    let handle = constructors::create_split(parent, color, 0)?;
    if let Some(communicator) = find_communicator(handle) {
        communicator.collectives.topology.get_or_init(|| Arc::new(topology));
        return Ok(handle);
    }
    let created = match topology {
        _ if handle == get_abi().comm_null => return Ok(handle),
        Topology::Cartesian(grid) => grid.create_native_comm(handle)?,
        Topology::Graph(graph) => graph.create_native_comm(handle)?,
        Topology::DistributedGraph(_) => unreachable!("a distributed graph has all ranks of a spanning parent"),
    };
    native::free_comm(&mut Variable::new(handle)).map(|()| created)
}

/// Returns `value` if it is not negative. `name` is the parameter's name.
fn check_length(name: &str, value: i32) -> Result<usize> {
    usize::try_from(value).map_err(|_| Error::new(ErrorClass::Argument, format!("{name} is negative: {value}")))
}

/// Returns `rank` if it is less than `size`.
fn check_rank(rank: i32, size: usize) -> Result<usize> {
    let index = usize::try_from(rank).ok().filter(|index| *index < size);
    index.ok_or_else(|| Error::new(ErrorClass::Rank, format!("rank {rank} is outside a topology of {size} nodes")))
}

/// Stores the first `capacity` of `values`.
fn write_values(output: Slot<i32>, capacity: i32, values: &[i32]) -> Result<()> {
    let values = values.iter().take(check_length("the length of an output array", capacity)?);
    values.enumerate().try_for_each(|(index, value)| output.write_at(index, *value))
}
