//! The functions that are common to all kinds of topology.

pub mod cartesian;
pub mod graph;

use std::sync::Arc;

use super::call::Call;
use super::communicator::constructors;
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::{Comm, ErrorClass, Slot, get_abi};
use crate::objects::communicator::{Communicator, Spanning, find_communicator};
use crate::objects::topology::{Topology, check_length, get_topology};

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

/// Stores the first `capacity` of `values`.
fn write_values(output: Slot<i32>, capacity: i32, values: &[i32]) -> Result<()> {
    let values = values.iter().take(check_length("the length of an output array", capacity)?);
    values.enumerate().try_for_each(|(index, value)| output.write_at(index, *value))
}
