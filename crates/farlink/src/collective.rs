//! Collective operations.

use bytes::Bytes;
use farlink_collective::{Block, Data, Payload, Reducer, Reduction, Root, Schedule, request_huge_pages};

use crate::assembler::unpack_message;
use crate::element::{pack_elements, unpack_elements};
use crate::tracking::COLLECTIVE;
use crate::{Communicator, Element, Error, Operation, Result, Source, Tag};

/// Collective operations.
///
/// Every rank of the communicator makes the same call, with the same root and lengths. Data crosses the link once.
/// No result waits for two crossings in a row, except that of an allreduce with the program's own operation.
///
/// The failure of a member fails the call at every member that is still in it, so it may succeed at one and fail at
/// another. Members that disagree on the root, the order of calls or the lengths get an error, or may wait forever.
impl Communicator {
    /// Waits until every rank has entered the barrier.
    pub fn enter_barrier(&self) -> Result<()> {
        self.run_schedule(self.0.participant.plan_barrier(), None).map(drop)
    }

    /// Copies the `values` of rank `root` to the `values` of every other rank.
    #[doc(alias = "bcast")]
    pub fn broadcast_values<T: Element>(&self, root: u32, values: &mut [T]) -> Result<()> {
        let payload = (root == self.get_rank()).then(|| pack_payload(values)).transpose()?;
        let schedule = self.0.participant.plan_broadcast(self.resolve_root(root)?, payload, describe_block(values)?);
        self.run_schedule(schedule, None)?.iter().for_each(|packed| unpack_message(values, packed));
        Ok(())
    }

    /// Combines the ranks' `values`, position by position. Returns the result at rank `root`, and `None` elsewhere.
    pub fn reduce_values<T: Element>(
        &self,
        root: u32,
        values: &[T],
        operation: impl Operation<T>,
    ) -> Result<Option<Vec<T>>> {
        let (resolved_root, length) = (self.resolve_root(root)?, values.len() * T::PACKED_SIZE);
        let result = self.run_reduction(values, operation, |data, reduction| {
            self.0.participant.plan_reduce(resolved_root, Some(data), length, reduction)
        })?;
        Ok((root == self.get_rank()).then_some(result))
    }

    /// Combines the ranks' `values`, position by position. Every rank gets the same result.
    #[doc(alias = "allreduce")]
    pub fn all_reduce_values<T: Element>(&self, values: &[T], operation: impl Operation<T>) -> Result<Vec<T>> {
        self.run_reduction(values, operation, |data, reduction| self.0.participant.plan_all_reduce(data, reduction))
    }

    /// Combines the `values` of the ranks up to and including this one, position by position.
    pub fn scan_values<T: Element>(&self, values: &[T], operation: impl Operation<T>) -> Result<Vec<T>> {
        self.run_reduction(values, operation, |data, reduction| self.0.participant.plan_scan(data, true, reduction))
    }

    /// Concatenates the ranks' `values` in rank order. Returns the result at rank `root`, and `None` elsewhere.
    pub fn gather_values<T: Element>(&self, root: u32, values: &[T]) -> Result<Option<Vec<T>>> {
        let (payload, is_root) = (pack_payload(values)?, root == self.get_rank());
        let blocks = if is_root { vec![payload.get_block(); self.get_size() as usize] } else { Vec::new() };
        let outputs =
            self.run_schedule(self.0.participant.plan_gather(self.resolve_root(root)?, Some(payload), blocks), None)?;
        Ok(is_root.then(|| unpack_outputs(&outputs)))
    }

    /// Concatenates the ranks' `values` in rank order, for every rank.
    #[doc(alias = "allgather")]
    pub fn all_gather_values<T: Element>(&self, values: &[T]) -> Result<Vec<T>> {
        let payload = pack_payload(values)?;
        let blocks = vec![payload.get_block(); self.get_size() as usize];
        Ok(unpack_outputs(&self.run_schedule(self.0.participant.plan_all_gather(payload, blocks), None)?))
    }

    /// Cuts the `values` of rank `root` into one block for each rank, and fills `buffer` with this rank's block.
    /// The other ranks' `values` are ignored.
    pub fn scatter_values<T: Element>(&self, root: u32, values: &[T], buffer: &mut [T]) -> Result<()> {
        let payloads = if root == self.get_rank() { self.pack_blocks(values, buffer.len())? } else { Vec::new() };
        let schedule =
            self.0.participant.plan_scatter(self.resolve_root(root)?, payloads, Some(describe_block(buffer)?));
        self.run_schedule(schedule, None)?.iter().for_each(|packed| unpack_message(buffer, packed));
        Ok(())
    }

    /// Cuts `values` into one block for each rank, and returns the blocks that the ranks have for this one.
    #[doc(alias = "alltoall")]
    pub fn exchange_all_to_all<T: Element>(&self, values: &[T]) -> Result<Vec<T>> {
        let payloads = self.pack_blocks(values, values.len().div_ceil(self.get_size() as usize))?;
        let block = payloads[0].get_block();
        Ok(unpack_outputs(&self.run_schedule(self.0.participant.plan_all_to_all(payloads, block), None)?))
    }

    fn resolve_root(&self, root: u32) -> Result<Root> {
        self.resolve_rank("root", root).map(|_| Root::Peer(root as usize))
    }

    fn pack_blocks<T: Element>(&self, values: &[T], block_length: usize) -> Result<Vec<Payload>> {
        let size = self.get_size();
        if values.len() != block_length * size as usize {
            return Err(Error::InvalidLength { length: values.len(), size, block_length });
        }
        (0..size as usize).map(|index| pack_payload(&values[index * block_length..][..block_length])).collect()
    }

    fn run_reduction<T: Element, O: Operation<T>>(
        &self,
        values: &[T],
        operation: O,
        plan: impl FnOnce(Data, &Reduction) -> Schedule,
    ) -> Result<Vec<T>> {
        let Payload { data, layout } = pack_payload(values)?;
        let reduction = Reduction {
            layout,
            element_size: T::PACKED_SIZE,
            is_commutative: O::IS_COMMUTATIVE,
            is_deferred: false,
            is_portable: O::IS_PORTABLE,
            is_in_place: false,
        };
        let combine = |left: &[u8], right: &mut [u8]| {
            for (left, right) in unpack_elements(left).zip(right.chunks_exact_mut(T::PACKED_SIZE)) {
                operation.combine_values(left, T::unpack_element(right)).pack_element(right);
            }
        };
        let tracker = self.get_endpoint().get_call_tracker();
        let mut reducer = |left: &[u8], right: &mut [u8]| tracker.suspend_call(|| combine(left, right));
        Ok(unpack_outputs(&self.run_schedule(plan(data, &reduction), Some(&mut reducer))?))
    }

    /// Returns the pieces of all outputs. Only the result of a reduction has more than one.
    fn run_schedule(&self, schedule: Schedule, reducer: Option<&mut Reducer<'_>>) -> Result<Vec<Bytes>> {
        let endpoint = self.get_endpoint();
        let call = self.0.channel.start_call(schedule);
        let outputs = self.track_wait(&COLLECTIVE, Source::Any, Tag::Any, || call.wait_outputs(endpoint, reducer));
        Ok(outputs.map_err(Error::from_collective)?.into_iter().flatten().collect())
    }
}

fn describe_block<T: Element>(values: &[T]) -> Result<Block> {
    Ok(Block { length: values.len() * T::PACKED_SIZE, layout: T::get_layout()? })
}

fn pack_payload<T: Element>(values: &[T]) -> Result<Payload> {
    Ok(Payload { data: pack_elements(values).into(), layout: T::get_layout()? })
}

fn unpack_outputs<T: Element>(outputs: &[Bytes]) -> Vec<T> {
    let mut values =
        request_huge_pages(Vec::with_capacity(outputs.iter().map(Bytes::len).sum::<usize>() / T::PACKED_SIZE));
    outputs.iter().for_each(|packed| values.extend(unpack_elements::<T>(packed)));
    values
}
