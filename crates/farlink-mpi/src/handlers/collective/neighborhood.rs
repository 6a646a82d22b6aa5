//! The collectives between the neighbors of a topology (MPI 4.0, section 8.6).

use super::blocks::Blocks::{self, Typed, Uniform, Varying};
use crate::abi::error::Result;
use crate::abi::{Address, Count, Counts, Datatype, Slot};
use crate::objects::communicator::Spanning;
use crate::objects::topology;
use crate::transfer::collective::{Collective, create_payload, describe_block, may_overlap};

pub fn gather_uniform(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    communicator: Spanning,
) -> Result<Collective> {
    gather_blocks(Uniform(input, input_count, input_type), Uniform(output, output_count, output_type), communicator)
}

pub fn gather_varying(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_counts: Counts,
    output_offsets: Counts,
    output_type: Datatype,
    communicator: Spanning,
) -> Result<Collective> {
    gather_blocks(
        Uniform(input, input_count, input_type),
        Varying(output, output_counts, output_offsets, output_type),
        communicator,
    )
}

pub fn exchange_uniform(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    communicator: Spanning,
) -> Result<Collective> {
    exchange_blocks(Uniform(input, input_count, input_type), Uniform(output, output_count, output_type), communicator)
}

pub fn exchange_varying(
    input: Address,
    input_counts: Counts,
    input_offsets: Counts,
    input_type: Datatype,
    output: Address,
    output_counts: Counts,
    output_offsets: Counts,
    output_type: Datatype,
    communicator: Spanning,
) -> Result<Collective> {
    let input = Varying(input, input_counts, input_offsets, input_type);
    exchange_blocks(input, Varying(output, output_counts, output_offsets, output_type), communicator)
}

pub fn exchange_typed(
    input: Address,
    input_counts: Counts,
    input_offsets: Slot<i64>,
    input_types: Slot<Datatype>,
    output: Address,
    output_counts: Counts,
    output_offsets: Slot<i64>,
    output_types: Slot<Datatype>,
    communicator: Spanning,
) -> Result<Collective> {
    let input = Typed(input, input_counts, Counts::Large(input_offsets), input_types);
    exchange_blocks(input, Typed(output, output_counts, Counts::Large(output_offsets), output_types), communicator)
}

fn gather_blocks(input: Blocks, output: Blocks, communicator: Spanning) -> Result<Collective> {
    exchange_with_neighbors(input, |_| 0, output, communicator)
}

fn exchange_blocks(input: Blocks, output: Blocks, communicator: Spanning) -> Result<Collective> {
    exchange_with_neighbors(input, |block_index| block_index, output, communicator)
}

/// `select_block` maps the block index of a destination to the index in `input`.
fn exchange_with_neighbors(
    input: Blocks,
    select_block: fn(usize) -> usize,
    output: Blocks,
    communicator: Spanning,
) -> Result<Collective> {
    let (sources, destinations) = topology::get_topology(&communicator)?.list_neighbors(communicator.rank);
    let create_input = |block_index| input.create_buffer(&communicator, select_block(block_index));
    let inputs = destinations.iter().map(|neighbor| Ok((neighbor.rank, create_input(neighbor.block_index)?)));
    let inputs = inputs.collect::<Result<Vec<_>>>()?;
    let outputs = sources
        .iter()
        .map(|neighbor| output.create_buffer(&communicator, neighbor.block_index))
        .collect::<Result<Vec<_>>>()?;
    let receives: Vec<_> =
        sources.iter().map(|neighbor| neighbor.rank).zip(outputs.iter().map(describe_block)).collect();
    let overlaps = may_overlap(inputs.iter().map(|(_, input)| input), &outputs);
    Ok(Collective::new(communicator, outputs, move |participant| {
        let sends = inputs.iter().map(|(rank, input)| (*rank, create_payload(input, overlaps))).collect();
        participant.plan_neighbor_exchange(sends, receives.clone())
    })
    .with_sources(sources.iter().map(|neighbor| neighbor.rank)))
}
