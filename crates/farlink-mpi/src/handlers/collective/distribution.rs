//! The collectives that move data without combining it (MPI 4.0, sections 6.3 to 6.8).

use farlink_collective::{Participant, Root};

use super::blocks::Blocks::{self, Typed, Uniform, Varying};
use super::blocks::{check_aliasing, create_empty_buffer};
use crate::abi::error::Result;
use crate::abi::{Address, Count, Counts, Datatype, Slot};
use crate::objects::communicator::{Communicator, Spanning};
use crate::objects::datatype::Buffer;
use crate::transfer::collective::{Collective, create_payload, describe_block, is_root, may_overlap, resolve_root};

pub fn enter_barrier(communicator: Spanning) -> Result<Collective> {
    Ok(Collective::new(communicator, Vec::new(), Participant::plan_barrier))
}

pub fn broadcast_buffer(
    address: Address,
    count: Count,
    datatype: Datatype,
    root: i32,
    communicator: Spanning,
) -> Result<Collective> {
    let Some(root) = resolve_root(&communicator, root)? else { return Ok(Collective::create_empty(communicator)) };
    let (buffer, is_root) =
        (Uniform(address, count, datatype).create_buffer(&communicator, 0)?, is_root(&communicator, root));
    Ok(Collective::new(communicator, vec![buffer.clone()], move |participant| {
        participant.plan_broadcast(root, is_root.then(|| create_payload(&buffer, false)), describe_block(&buffer))
    })
    .with_root_source(root))
}

pub fn gather_uniform(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    root: i32,
    communicator: Spanning,
) -> Result<Collective> {
    gather_blocks(
        Uniform(input, input_count, input_type),
        Uniform(output, output_count, output_type),
        root,
        communicator,
    )
}

pub fn gather_varying(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_counts: Counts,
    output_offsets: Counts,
    output_type: Datatype,
    root: i32,
    communicator: Spanning,
) -> Result<Collective> {
    gather_blocks(
        Uniform(input, input_count, input_type),
        Varying(output, output_counts, output_offsets, output_type),
        root,
        communicator,
    )
}

pub fn scatter_uniform(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    root: i32,
    communicator: Spanning,
) -> Result<Collective> {
    scatter_blocks(
        Uniform(input, input_count, input_type),
        Uniform(output, output_count, output_type),
        root,
        communicator,
    )
}

pub fn scatter_varying(
    input: Address,
    input_counts: Counts,
    input_offsets: Counts,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    root: i32,
    communicator: Spanning,
) -> Result<Collective> {
    scatter_blocks(
        Varying(input, input_counts, input_offsets, input_type),
        Uniform(output, output_count, output_type),
        root,
        communicator,
    )
}

pub fn all_gather_uniform(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    communicator: Spanning,
) -> Result<Collective> {
    all_gather_blocks(Uniform(input, input_count, input_type), Uniform(output, output_count, output_type), communicator)
}

pub fn all_gather_varying(
    input: Address,
    input_count: Count,
    input_type: Datatype,
    output: Address,
    output_counts: Counts,
    output_offsets: Counts,
    output_type: Datatype,
    communicator: Spanning,
) -> Result<Collective> {
    all_gather_blocks(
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
    input_offsets: Counts,
    input_types: Slot<Datatype>,
    output: Address,
    output_counts: Counts,
    output_offsets: Counts,
    output_types: Slot<Datatype>,
    communicator: Spanning,
) -> Result<Collective> {
    let input = Typed(input, input_counts, input_offsets, input_types);
    exchange_blocks(input, Typed(output, output_counts, output_offsets, output_types), communicator)
}

/// Returns whether `blocks` is `MPI_IN_PLACE`, which only an intracommunicator allows.
fn is_in_place(communicator: &Communicator, blocks: Blocks) -> bool {
    blocks.is_in_place() && communicator.remote_group.is_none()
}

/// Returns the block at `index`, which this process exchanges with its own entry of `counterparts`.
fn create_own_buffer(
    communicator: &Communicator,
    blocks: Blocks,
    index: usize,
    counterparts: &[Buffer],
) -> Result<Buffer> {
    let buffer = blocks.create_buffer(communicator, index)?;
    counterparts
        .get(communicator.rank)
        .map_or(Ok(()), |counterpart| check_aliasing(communicator, &buffer, counterpart))?;
    Ok(buffer)
}

/// Returns the buffer of a member and the buffers of the root, each where it is significant.
fn list_rooted_buffers(
    communicator: &Communicator,
    root: Root,
    member_block: Blocks,
    root_blocks: Blocks,
) -> Result<(Option<Buffer>, Vec<Buffer>)> {
    if !is_root(communicator, root) {
        return Ok((Some(member_block.create_buffer(communicator, 0)?), Vec::new()));
    }
    let mut buffers = root_blocks.list_buffers(communicator)?;
    if is_in_place(communicator, member_block) {
        buffers[communicator.rank] = create_empty_buffer()?;
        return Ok((Some(create_empty_buffer()?), buffers));
    }
    Ok((
        (root != Root::ThisRank).then(|| create_own_buffer(communicator, member_block, 0, &buffers)).transpose()?,
        buffers,
    ))
}

fn gather_blocks(input: Blocks, output: Blocks, root: i32, communicator: Spanning) -> Result<Collective> {
    let Some(root) = resolve_root(&communicator, root)? else { return Ok(Collective::create_empty(communicator)) };
    let (input, outputs) = list_rooted_buffers(&communicator, root, input, output)?;
    let blocks: Vec<_> = outputs.iter().map(describe_block).collect();
    let overlaps = may_overlap(&input, &outputs);
    Ok(Collective::new(communicator, outputs, move |participant| {
        participant.plan_gather(root, input.as_ref().map(|input| create_payload(input, overlaps)), blocks.clone())
    })
    .with_sources(0..))
}

fn scatter_blocks(input: Blocks, output: Blocks, root: i32, communicator: Spanning) -> Result<Collective> {
    let Some(root) = resolve_root(&communicator, root)? else { return Ok(Collective::create_empty(communicator)) };
    let (output, inputs) = list_rooted_buffers(&communicator, root, output, input)?;
    let (block, overlaps) = (output.as_ref().map(describe_block), may_overlap(&inputs, output.as_slice()));
    Ok(Collective::new(communicator, Vec::from_iter(output), move |participant| {
        participant.plan_scatter(
            root,
            inputs.iter().map(|input| create_payload(input, overlaps)).collect(),
            block.clone(),
        )
    })
    .with_root_source(root))
}

fn all_gather_blocks(input: Blocks, output: Blocks, communicator: Spanning) -> Result<Collective> {
    let outputs = output.list_buffers(&communicator)?;
    let input = if is_in_place(&communicator, input) {
        outputs[communicator.rank].clone()
    } else {
        create_own_buffer(&communicator, input, 0, &outputs)?
    };
    let blocks: Vec<_> = outputs.iter().map(describe_block).collect();
    let overlaps = may_overlap([&input], &outputs);
    Ok(Collective::new(communicator, outputs, move |participant| {
        participant.plan_all_gather(create_payload(&input, overlaps), blocks.clone())
    })
    .with_sources(0..))
}

fn exchange_blocks(input: Blocks, output: Blocks, communicator: Spanning) -> Result<Collective> {
    let outputs = output.list_buffers(&communicator)?;
    let inputs = if is_in_place(&communicator, input) {
        outputs.clone()
    } else {
        create_own_buffer(&communicator, input, communicator.rank.min(outputs.len() - 1), &outputs)?;
        input.list_buffers(&communicator)?
    };
    let overlaps = may_overlap(&inputs, &outputs);
    let (blocks, is_uniform) = (Vec::from_iter(outputs.iter().map(describe_block)), matches!(output, Uniform(..)));
    let collective = Collective::new(communicator, outputs, move |participant| {
        let payloads = inputs.iter().map(|input| create_payload(input, overlaps)).collect();
        if is_uniform {
            participant.plan_all_to_all(payloads, blocks[0].clone())
        } else {
            participant.plan_all_to_all_varying(payloads, blocks.clone())
        }
    });
    Ok(Collective { overwrites_input: overlaps, ..collective.with_sources(0..) })
}
