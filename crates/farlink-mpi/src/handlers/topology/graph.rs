//! The functions that create and describe graph topologies.

use farlink_collective::Payload;

use super::{create_on_first_ranks, map_rank, write_values};
use crate::abi::error::Result;
use crate::abi::{Address, Comm, Slot};
use crate::handlers::call::Call;
use crate::objects::communicator::{Communicator, Spanning};
use crate::objects::topology::graph::{Adjacency, Edges, Graph, is_weighted};
use crate::objects::topology::{Topology, check_length, check_rank, create_kind_error, get_topology};
use crate::transfer::collective::{describe_bytes, run_internal_call};

fn get_graph(communicator: &Communicator) -> Result<&Graph> {
    match get_topology(communicator) {
        Ok(Topology::Graph(graph)) => Ok(graph),
        _ => Err(create_kind_error("a graph")),
    }
}

fn get_adjacency(communicator: &Communicator) -> Result<&Adjacency> {
    match get_topology(communicator) {
        Ok(Topology::DistributedGraph(adjacency)) => Ok(adjacency),
        _ => Err(create_kind_error("a distributed graph")),
    }
}

pub fn create_graph(
    _call: &Call,
    parent: Spanning,
    node_count: i32,
    ends: Slot<i32>,
    edges: Slot<i32>,
    _reorder: i32,
    output: Slot<Comm>,
) -> Result<()> {
    let graph = Graph::read_arguments(node_count, ends, edges)?;
    output.write(create_on_first_ranks(&parent, graph.ends.len(), Topology::Graph(graph))?)
}

pub fn map_to_graph(
    _call: &Call,
    parent: Spanning,
    node_count: i32,
    _ends: Address,
    _edges: Address,
    rank: Slot<i32>,
) -> Result<()> {
    rank.write(map_rank(&parent, check_length("nnodes", node_count)?)?)
}

pub fn describe_graph(
    _call: &Call,
    communicator: Spanning,
    end_capacity: i32,
    edge_capacity: i32,
    ends: Slot<i32>,
    edges: Slot<i32>,
) -> Result<()> {
    let graph = get_graph(&communicator)?;
    write_values(ends, end_capacity, &graph.ends)?;
    write_values(edges, edge_capacity, &graph.edges)
}

pub fn get_graph_size(
    _call: &Call,
    communicator: Spanning,
    node_count: Slot<i32>,
    edge_count: Slot<i32>,
) -> Result<()> {
    let graph = get_graph(&communicator)?;
    node_count.write(graph.ends.len() as i32)?;
    edge_count.write(graph.edges.len() as i32)
}

pub fn get_neighbors(
    _call: &Call,
    communicator: Spanning,
    rank: i32,
    capacity: i32,
    neighbors: Slot<i32>,
) -> Result<()> {
    let graph = get_graph(&communicator)?;
    write_values(neighbors, capacity, graph.get_neighbors(check_rank(rank, graph.ends.len())?))
}

pub fn count_neighbors(_call: &Call, communicator: Spanning, rank: i32, count: Slot<i32>) -> Result<()> {
    let graph = get_graph(&communicator)?;
    count.write(graph.get_neighbors(check_rank(rank, graph.ends.len())?).len() as i32)
}

pub fn create_from_adjacency(
    _call: &Call,
    parent: Spanning,
    source_count: i32,
    sources: Slot<i32>,
    source_weights: Slot<i32>,
    destination_count: i32,
    destinations: Slot<i32>,
    destination_weights: Slot<i32>,
    _info: Address,
    _reorder: i32,
    output: Slot<Comm>,
) -> Result<()> {
    let (source_count, destination_count) =
        (check_length("indegree", source_count)?, check_length("outdegree", destination_count)?);
    let adjacency = Adjacency {
        sources: Edges::read_arguments(&parent, source_count, sources, source_weights)?,
        destinations: Edges::read_arguments(&parent, destination_count, destinations, destination_weights)?,
        is_weighted: is_weighted(source_weights) && is_weighted(destination_weights),
    };
    output.write(create_on_first_ranks(&parent, parent.group.get_size(), Topology::DistributedGraph(adjacency))?)
}

/// Any process may name any edge, so each edge is sent to its two ends. Both list their edges in the same order.
pub fn create_from_edges(
    _call: &Call,
    parent: Spanning,
    source_count: i32,
    sources: Slot<i32>,
    degrees: Slot<i32>,
    destinations: Slot<i32>,
    weights: Slot<i32>,
    _info: Address,
    _reorder: i32,
    output: Slot<Comm>,
) -> Result<()> {
    let size = parent.group.get_size();
    map_rank(&parent, size)?;
    let mut edge_sources = Vec::new();
    for index in 0..check_length("n", source_count)? {
        let degree = check_length("a degree", degrees.read_at(index)?)?;
        edge_sources.extend(std::iter::repeat_n(check_rank(sources.read_at(index)?, size)?, degree));
    }
    let edges = Edges::read_arguments(&parent, edge_sources.len(), destinations, weights)?;
    edges.ranks.iter().try_for_each(|rank| check_rank(*rank, size).map(drop))?;
    // A record is a flag for an outgoing edge, the rank at the other end, and the weight.
    let mut records = vec![Vec::new(); size];
    for ((source, destination), weight) in edge_sources.into_iter().zip(edges.ranks).zip(edges.weights) {
        records[source].extend([1, destination, weight].map(i32::to_le_bytes).as_flattened());
        records[destination as usize].extend([0, source as i32, weight].map(i32::to_le_bytes).as_flattened());
    }
    let mut adjacency = Adjacency { is_weighted: is_weighted(weights), ..Adjacency::default() };
    for record in exchange_bytes(&parent, records)?.as_chunks().0.as_chunks().0 {
        let [is_outgoing, rank, weight] = record.map(i32::from_le_bytes);
        let edges = if is_outgoing == 1 { &mut adjacency.destinations } else { &mut adjacency.sources };
        edges.ranks.push(rank);
        edges.weights.push(weight);
    }
    output.write(create_on_first_ranks(&parent, size, Topology::DistributedGraph(adjacency))?)
}

/// Sends one of `messages` to each rank, and returns the concatenation of those that this rank receives.
fn exchange_bytes(communicator: &Communicator, messages: Vec<Vec<u8>>) -> Result<Vec<u8>> {
    let lengths = messages.iter().map(|message| Payload::from_bytes((message.len() as u64).to_le_bytes().to_vec()));
    let lengths =
        run_internal_call(communicator, |members| members.plan_all_to_all(lengths.collect(), describe_bytes(8)))?
            .concat();
    let blocks = lengths.as_chunks().0.iter().map(|length| describe_bytes(u64::from_le_bytes(*length) as usize));
    let payloads = messages.into_iter().map(Payload::from_bytes).collect();
    Ok(run_internal_call(communicator, |members| members.plan_all_to_all_varying(payloads, blocks.collect()))?.concat())
}

pub fn count_adjacent(
    _call: &Call,
    communicator: Spanning,
    source_count: Slot<i32>,
    destination_count: Slot<i32>,
    is_weighted: Slot<i32>,
) -> Result<()> {
    let adjacency = get_adjacency(&communicator)?;
    source_count.write(adjacency.sources.ranks.len() as i32)?;
    destination_count.write(adjacency.destinations.ranks.len() as i32)?;
    is_weighted.write(adjacency.is_weighted.into())
}

pub fn get_adjacent(
    _call: &Call,
    communicator: Spanning,
    source_capacity: i32,
    sources: Slot<i32>,
    source_weights: Slot<i32>,
    destination_capacity: i32,
    destinations: Slot<i32>,
    destination_weights: Slot<i32>,
) -> Result<()> {
    let adjacency = get_adjacency(&communicator)?;
    let write_edges = |edges: &Edges, capacity, ranks, weights| {
        if adjacency.is_weighted && is_weighted(weights) {
            write_values(weights, capacity, &edges.weights)?;
        }
        write_values(ranks, capacity, &edges.ranks)
    };
    write_edges(&adjacency.sources, source_capacity, sources, source_weights)?;
    write_edges(&adjacency.destinations, destination_capacity, destinations, destination_weights)
}
