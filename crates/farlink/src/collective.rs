//! Collective operations.

use farlink_collective::{Block, Data, Payload, Reducer, Reduction, Root, Schedule, request_huge_pages};

use crate::element::unpack_elements;
use crate::slice_memory::run_in_place;
use crate::{Communicator, Element, Error, Operation, Result};

/// Collective operations.
///
/// Every rank of the communicator makes the same call, with the same root and lengths. Data crosses the link once.
/// No result waits for two crossings in a row, except that of an allreduce with the program's own operation.
///
/// The failure of a member fails the call at every member that is still in it, so it may succeed at one and fail at
/// another. A failed call may have written any part of its output. Members that disagree on the root, the order of calls or
/// the lengths get an error, or may wait forever.
impl Communicator {
    /// Waits until every rank has entered the barrier.
    pub fn enter_barrier(&self) -> Result<()> {
        run_in_place::<u8>(self, &[], Vec::new(), None, |_| self.0.participant.plan_barrier())
    }

    /// Copies the `values` of rank `root` to the `values` of every other rank.
    #[doc(alias = "bcast")]
    pub fn broadcast_values<T: Element>(&self, root: u32, values: &mut [T]) -> Result<()> {
        let (resolved_root, block) = (self.resolve_root(root)?, describe_block(values)?);
        let (input, outputs) = if root == self.get_rank() { (&*values, Vec::new()) } else { (&[][..], vec![values]) };
        run_in_place(self, input, outputs, None, |data| {
            self.0.participant.plan_broadcast(
                resolved_root,
                Some(Payload { data, layout: block.layout.clone() }),
                block,
            )
        })
    }

    /// Combines the ranks' `values`, position by position. Returns the result at rank `root`, and `None` elsewhere.
    pub fn reduce_values<T: Element>(
        &self,
        root: u32,
        values: &[T],
        operation: impl Operation<T>,
    ) -> Result<Option<Vec<T>>> {
        let (resolved_root, length) = (self.resolve_root(root)?, values.len() * T::PACKED_SIZE);
        let result = self.run_reduction(values, operation, root == self.get_rank(), |data, reduction| {
            self.0.participant.plan_reduce(resolved_root, Some(data), length, reduction)
        })?;
        Ok((root == self.get_rank()).then_some(result))
    }

    /// Combines the ranks' `values`, position by position. Every rank gets the same result.
    #[doc(alias = "allreduce")]
    pub fn all_reduce_values<T: Element>(&self, values: &[T], operation: impl Operation<T>) -> Result<Vec<T>> {
        self.run_reduction(values, operation, true, |data, reduction| {
            self.0.participant.plan_all_reduce(data, reduction)
        })
    }

    /// Combines the `values` of the ranks up to and including this one, position by position.
    pub fn scan_values<T: Element>(&self, values: &[T], operation: impl Operation<T>) -> Result<Vec<T>> {
        self.run_reduction(values, operation, true, |data, reduction| {
            self.0.participant.plan_scan(data, true, reduction)
        })
    }

    /// Concatenates the ranks' `values` in rank order. Returns the result at rank `root`, and `None` elsewhere.
    pub fn gather_values<T: Element>(&self, root: u32, values: &[T]) -> Result<Option<Vec<T>>> {
        let (resolved_root, block, is_root) =
            (self.resolve_root(root)?, describe_block(values)?, root == self.get_rank());
        let block_count = if is_root { self.get_size() as usize } else { 0 };
        let result = self.collect_blocks(values, values.len(), block_count, None, |data| {
            let payload = Payload { data, layout: block.layout.clone() };
            self.0.participant.plan_gather(resolved_root, Some(payload), vec![block; block_count])
        })?;
        Ok(is_root.then_some(result))
    }

    /// Concatenates the ranks' `values` in rank order, for every rank.
    #[doc(alias = "allgather")]
    pub fn all_gather_values<T: Element>(&self, values: &[T]) -> Result<Vec<T>> {
        let (block, size) = (describe_block(values)?, self.get_size() as usize);
        self.collect_blocks(values, values.len(), size, None, |data| {
            self.0.participant.plan_all_gather(Payload { data, layout: block.layout.clone() }, vec![block; size])
        })
    }

    /// Cuts the `values` of rank `root` into one block for each rank, and fills `buffer` with this rank's block.
    /// The other ranks' `values` are ignored.
    pub fn scatter_values<T: Element>(&self, root: u32, values: &[T], buffer: &mut [T]) -> Result<()> {
        let is_root = root == self.get_rank();
        if is_root {
            self.check_blocks(values, buffer.len())?;
        }
        let (resolved_root, block) = (self.resolve_root(root)?, describe_block(buffer)?);
        run_in_place(self, if is_root { values } else { &[] }, vec![buffer], None, |data| {
            let payloads = if is_root { self.cut_blocks(&data, &block) } else { Vec::new() };
            self.0.participant.plan_scatter(resolved_root, payloads, Some(block))
        })
    }

    /// Cuts `values` into one block for each rank, and returns the blocks that the ranks have for this one.
    #[doc(alias = "alltoall")]
    pub fn exchange_all_to_all<T: Element>(&self, values: &[T]) -> Result<Vec<T>> {
        let size = self.get_size() as usize;
        let block_length = values.len().div_ceil(size);
        self.check_blocks(values, block_length)?;
        let block = describe_block(&values[..block_length])?;
        self.collect_blocks(values, block_length, size, None, |data| {
            self.0.participant.plan_all_to_all(self.cut_blocks(&data, &block), block)
        })
    }

    fn resolve_root(&self, root: u32) -> Result<Root> {
        self.resolve_rank("root", root).map(|_| Root::Peer(root as usize))
    }

    fn check_blocks<T: Element>(&self, values: &[T], block_length: usize) -> Result<()> {
        let size = self.get_size();
        if values.len() != block_length * size as usize {
            return Err(Error::InvalidLength { length: values.len(), size, block_length });
        }
        Ok(())
    }

    /// Cuts `data` into one `block` for each rank.
    fn cut_blocks(&self, data: &Data, Block { length, layout }: &Block) -> Vec<Payload> {
        let cut_block = |index| Payload { data: data.get_slice(index * length, *length), layout: layout.clone() };
        (0..self.get_size() as usize).map(cut_block).collect()
    }

    fn run_reduction<T: Element, O: Operation<T>>(
        &self,
        values: &[T],
        operation: O,
        has_result: bool,
        plan: impl FnOnce(Data, &Reduction) -> Schedule,
    ) -> Result<Vec<T>> {
        let reduction = Reduction {
            layout: T::get_layout()?,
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
        self.collect_blocks(values, values.len(), has_result.into(), Some(&mut reducer), |data| plan(data, &reduction))
    }

    /// Returns the concatenation of the call's `block_count` outputs. `input` is empty only if `block_length` is 0.
    fn collect_blocks<T: Element>(
        &self,
        input: &[T],
        block_length: usize,
        block_count: usize,
        reducer: Option<&mut Reducer<'_>>,
        plan: impl FnOnce(Data) -> Schedule,
    ) -> Result<Vec<T>> {
        let mut result = request_huge_pages(Vec::with_capacity(block_length * block_count));
        // `vec!` would call `Clone`, which may panic.
        result.extend((0..block_length * block_count).map(|_| input[0]));
        run_in_place(self, input, result.chunks_mut(block_length.max(1)).collect(), reducer, plan)?;
        Ok(result)
    }
}

fn describe_block<T: Element>(values: &[T]) -> Result<Block> {
    Ok(Block { length: values.len() * T::PACKED_SIZE, layout: T::get_layout()? })
}
