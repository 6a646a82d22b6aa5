//! The collectives that combine data (MPI 4.0, sections 6.9 to 6.11).

use farlink_collective::{Data, Participant, Reduction, Root, Schedule};

use super::blocks::Blocks::Uniform;
use super::blocks::{check_aliasing, create_empty_buffer};
use crate::abi::error::{Error, Result, check_count};
use crate::abi::{Address, Count, Counts, Datatype, ErrorClass, Op, get_abi};
use crate::objects::communicator::Spanning;
use crate::objects::datatype::{Buffer, get_type_map};
use crate::objects::operator::Operator;
use crate::transfer::collective::{Collective, is_root, may_overlap, read_input, resolve_root, select_layout};

pub fn reduce_to_root(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    root: i32,
    communicator: Spanning,
) -> Result<Collective> {
    let Some(root) = resolve_root(&communicator, root)? else { return Ok(Collective::create_empty(communicator)) };
    let create_buffer = |address| Uniform(address, count, datatype).create_buffer(&communicator, 0);
    let (input, output) = match root {
        Root::ThisRank => (create_empty_buffer()?, create_buffer(output)?),
        _ if is_root(&communicator, root) => {
            (create_input(&communicator, input, output, count, datatype)?, create_buffer(output)?)
        }
        _ => (create_buffer(input)?, create_empty_buffer()?),
    };
    let length = input.get_size().max(output.get_size()) as usize;
    create_reduction(communicator, (input, output, false), datatype, op, move |participant, data, reduction| {
        participant.plan_reduce(root, Some(data), length, reduction)
    })
}

pub fn reduce_to_all(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    communicator: Spanning,
) -> Result<Collective> {
    let is_in_place = input == get_abi().in_place;
    let input = create_input(&communicator, input, output, count, datatype)?;
    let output = Uniform(output, count, datatype).create_buffer(&communicator, 0)?;
    create_reduction(communicator, (input, output, is_in_place), datatype, op, Participant::plan_all_reduce)
}

pub fn reduce_scatter_uniform(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    communicator: Spanning,
) -> Result<Collective> {
    reduce_scatter_blocks(input, output, |_| Ok(count.0), datatype, op, communicator)
}

pub fn reduce_scatter_varying(
    input: Address,
    output: Address,
    counts: Counts,
    datatype: Datatype,
    op: Op,
    communicator: Spanning,
) -> Result<Collective> {
    reduce_scatter_blocks(input, output, |index| counts.read_at(index), datatype, op, communicator)
}

pub fn scan_inclusive(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    communicator: Spanning,
) -> Result<Collective> {
    scan_buffer(input, output, count, datatype, op, communicator, true)
}

pub fn scan_exclusive(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    communicator: Spanning,
) -> Result<Collective> {
    scan_buffer(input, output, count, datatype, op, communicator, false)
}

fn reduce_scatter_blocks(
    input: Address,
    output: Address,
    get_count: impl Fn(usize) -> Result<i64>,
    datatype: Datatype,
    op: Op,
    communicator: Spanning,
) -> Result<Collective> {
    let counts = (0..communicator.group.get_size()).map(|index| check_count("recvcount", get_count(index)?));
    let counts = counts.collect::<Result<Vec<usize>>>()?;
    let input = create_input(&communicator, input, output, Count(counts.iter().sum::<usize>() as i64), datatype)?;
    let output = Uniform(output, Count(counts[communicator.rank] as i64), datatype).create_buffer(&communicator, 0)?;
    create_reduction(communicator, (input, output, false), datatype, op, move |participant, data, reduction| {
        let lengths: Vec<usize> = counts.iter().map(|count| count * reduction.element_size).collect();
        participant.plan_reduce_scatter(data, &lengths, reduction)
    })
}

fn scan_buffer(
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
    op: Op,
    communicator: Spanning,
    is_inclusive: bool,
) -> Result<Collective> {
    if communicator.remote_group.is_some() {
        return Err(Error::new(ErrorClass::Comm, "comm is an intercommunicator"));
    }
    let input = create_input(&communicator, input, output, count, datatype)?;
    let has_output = is_inclusive || communicator.rank > 0;
    let output = if has_output {
        Uniform(output, count, datatype).create_buffer(&communicator, 0)?
    } else {
        create_empty_buffer()?
    };
    create_reduction(communicator, (input, output, false), datatype, op, move |participant, data, reduction| {
        participant.plan_scan(data, is_inclusive, reduction)
    })
}

/// Resolves `MPI_IN_PLACE`, which only an intracommunicator allows.
fn create_input(
    communicator: &Spanning,
    input: Address,
    output: Address,
    count: Count,
    datatype: Datatype,
) -> Result<Buffer> {
    let is_in_place = input == get_abi().in_place && communicator.remote_group.is_none();
    let buffer = Uniform(if is_in_place { output } else { input }, count, datatype).create_buffer(communicator, 0)?;
    if input == output {
        check_aliasing(communicator, &buffer, &buffer)?;
    }
    Ok(buffer)
}

/// `is_in_place` is `Reduction::is_in_place`.
fn create_reduction(
    communicator: Spanning,
    (input, output, is_in_place): (Buffer, Buffer, bool),
    datatype: Datatype,
    op: Op,
    plan: impl Fn(&Participant, Data, &Reduction) -> Schedule + Send + Sync + 'static,
) -> Result<Collective> {
    let element_size = get_type_map(datatype)?.shape.get_size() as usize;
    let operator = Operator::new(op, datatype)?;
    let layout = select_layout(if input.get_size() > 0 { &input } else { &output });
    let reduction = Reduction {
        layout,
        element_size,
        is_commutative: operator.is_commutative(),
        is_deferred: false,
        is_portable: operator.get_kernel().is_some(),
        is_in_place,
    };
    let overlaps = !is_in_place && may_overlap([&input], std::slice::from_ref(&output));
    let plan = Box::new(move |participant: &Participant, is_deferred| {
        plan(participant, read_input(&input, overlaps), &Reduction { is_deferred, ..reduction.clone() })
    });
    Ok(Collective {
        communicator,
        plan,
        outputs: vec![output],
        operator: Some(operator),
        overwrites_input: is_in_place || overlaps,
    })
}
