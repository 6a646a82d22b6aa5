//! Operations that combine data.
//!
//! A group is cut into *segments* that each lie within one site: whole sites for a commutative operation, and runs of
//! consecutive members otherwise. A tree reduces each segment, and the partial results are folded in segment order.
//! The order therefore depends neither on timing, nor on the root, nor on the leaders.

use std::ops::Range;

use farlink_codec::Layout;

use super::distribution::list_indexes;
use super::tree::{broadcast_in_tree, combine_in_tree, scatter_in_tree};
use super::{Participant, Root, RootedCall, compute_ranges, select_leader};
use crate::data::Data;
use crate::group::Group;
use crate::schedule::{Builder, Payload, Schedule, Value};

/// A rank begins a piece once it has done its part within the segment for all but this many earlier ones. Otherwise its operands
/// would fill the memory of a slower member, and the results of early pieces would wait behind them.
const PIECE_WINDOW: usize = 32;

/// The properties of a reduction that shape its schedule. The function itself is the executor's
/// [`Reducer`](crate::Reducer).
#[derive(Clone, Debug)]
pub struct Reduction {
    /// The layout of one element.
    pub layout: Layout,
    /// The packed size of one element, in bytes. Data is cut only between elements.
    pub element_size: usize,
    /// Whether operands may be combined out of group order.
    pub is_commutative: bool,
    /// Whether no send may depend on a reduction, because the reducer is available only when the caller waits.
    ///
    /// Each rank that needs a result then receives all operands, which costs the group's size times the memory and
    /// the traffic.
    pub is_deferred: bool,
    /// Whether the function gives the same bits at every rank. The program's own function need not, because sites differ
    /// in executable and processor. An allreduce then distributes the result of one rank, which costs a further crossing.
    pub is_portable: bool,
    /// Whether the result of an allreduce replaces its borrowed operand. A piece is then copied if its send may outlast that.
    pub is_in_place: bool,
}

impl Participant {
    /// Waits until every peer has entered the call. There is no output.
    pub fn plan_barrier(&self) -> Schedule {
        let reduction = Reduction {
            layout: Layout::BYTES,
            element_size: 1,
            is_commutative: true,
            is_deferred: false,
            is_portable: true,
            is_in_place: false,
        };
        let mut builder = self.create_builder();
        let input = builder.concatenate_values([]);
        self.reduce_to_all(&mut builder, input, &reduction);
        builder.finish_schedule()
    }

    /// Combines each member's `data` of `length` bytes. The output, at the root, is the result.
    pub fn plan_reduce(&self, root: Root, data: Option<Data>, length: usize, reduction: &Reduction) -> Schedule {
        let call = self.resolve_root(root);
        let mut builder = self.create_builder();
        let input =
            (root != Root::ThisRank).then(|| add_operand(&mut builder, data.expect("a member has data"), reduction));
        // Only members of the reducing group take part, so an intercommunicator's root folds every piece itself.
        let reducers = if self.is_intercommunicator() { &[call.root][..] } else { &call.root_site.members };
        let pieces = self.reduce_to_root(&mut builder, call.group, input, length, (call.root, reducers), reduction);
        if !pieces.is_empty() {
            builder.add_output_pieces(pieces, reduction.layout.clone(), true);
        }
        builder.finish_schedule()
    }

    /// Combines the `data` of every peer. The output is the result, which is identical at every member.
    pub fn plan_all_reduce(&self, data: Data, reduction: &Reduction) -> Schedule {
        let mut builder = self.create_builder();
        let input = add_operand(&mut builder, data, reduction);
        let pieces = self.reduce_to_all(&mut builder, input, reduction);
        builder.add_output_pieces(pieces, reduction.layout.clone(), true);
        builder.finish_schedule()
    }

    /// Combines the `data` of every peer, and cuts the result into `lengths`, one for each member of this rank's
    /// group. The output is this rank's part.
    pub fn plan_reduce_scatter(&self, data: Data, lengths: &[usize], reduction: &Reduction) -> Schedule {
        assert_eq!(lengths.len(), self.group.get_size(), "lengths must have one entry for each member");
        assert_eq!(lengths.iter().sum::<usize>(), data.get_length(), "lengths must add up to the length of data");
        let ranges = compute_ranges(lengths.iter().copied());
        let mut builder = self.create_builder();
        let input = add_operand(&mut builder, data, reduction);
        let mut output = None;
        if self.is_intercommunicator() {
            // Neither group knows the other's lengths, so each site receives the whole result.
            let pieces = self.reduce_to_all(&mut builder, input, reduction);
            output = Some(builder.concatenate_values(pieces).get_slice(ranges[self.get_index()].clone()));
        } else if reduction.is_deferred {
            for (&member, range) in self.group.get_members().iter().zip(ranges) {
                let part = input.get_slice(range);
                let root = (member, &[][..]);
                let pieces = self.reduce_to_root(&mut builder, &self.group, Some(part), part.length, root, reduction);
                output = pieces.first().copied().or(output);
            }
        } else {
            for site in self.group.get_sites() {
                let indexes = list_indexes(&self.group, site);
                let part =
                    builder.concatenate_values(indexes.iter().map(|&index| input.get_slice(ranges[index].clone())));
                let root = (site.members[0], &site.members[..]);
                let pieces = self.reduce_to_root(&mut builder, &self.group, Some(part), part.length, root, reduction);
                let result = (!pieces.is_empty()).then(|| builder.concatenate_values(pieces));
                let site_lengths: Vec<usize> = indexes.iter().map(|&index| lengths[index]).collect();
                output = scatter_in_tree(&mut builder, &site.members, result, &site_lengths).or(output);
            }
        }
        builder.add_output(output.expect("this rank is a member"), reduction.layout.clone());
        builder.finish_schedule()
    }

    /// Combines the `data` of the members before this rank, and its own if `is_inclusive`. The output is the result;
    /// the first member of an exclusive scan has none. A scan is not defined on an intercommunicator.
    pub fn plan_scan(&self, data: Data, is_inclusive: bool, reduction: &Reduction) -> Schedule {
        assert!(!self.is_intercommunicator(), "a scan is not defined on an intercommunicator");
        let mut builder = self.create_builder();
        let input = add_operand(&mut builder, data, reduction);
        let (members, index) = (self.group.get_members(), self.get_index());
        let mut pieces = Vec::new();
        if reduction.is_deferred {
            for &destination in &members[index + 1..] {
                builder.transfer_value(self.rank, destination, Some(input), input.length);
            }
            let receive = |&source: &u32| builder.transfer_value(source, self.rank, None, input.length);
            let operands: Vec<Value> =
                members[..index].iter().filter_map(receive).chain(is_inclusive.then_some(input)).collect();
            pieces.extend(fold_values(&mut builder, operands, reduction));
        } else {
            let mut run_steps = Vec::new();
            for (piece_index, range) in self.cut_pieces(&mut builder, input.length, reduction.element_size) {
                pieces.extend(self.scan_piece(
                    &mut builder,
                    &mut run_steps,
                    input.get_slice(range),
                    piece_index,
                    is_inclusive,
                    reduction,
                ));
            }
        }
        if !pieces.is_empty() {
            builder.add_output_pieces(pieces, reduction.layout.clone(), true);
        }
        builder.finish_schedule()
    }

    /// Scans each run, and prepends the total of the earlier runs, which one leader at each site accumulates.
    /// `run_steps` has this rank's steps within its run for each earlier piece.
    fn scan_piece(
        &self,
        builder: &mut Builder,
        run_steps: &mut Vec<Range<usize>>,
        input: Value,
        piece_index: usize,
        is_inclusive: bool,
        reduction: &Reduction,
    ) -> Option<Value> {
        let length = input.length;
        let runs: Vec<_> = self.group.get_runs().collect();
        let sites = self.group.get_sites();
        let last_runs: Vec<_> = sites.iter().map(|site| runs.iter().rposition(|run| run.1.site == site.site)).collect();
        let (mut accumulated, mut result) = (None, None);
        for (run_index, &(run, run_site)) in runs.iter().enumerate() {
            let mut prefix = None;
            if run_index > 0 {
                let leader = select_leader(&run_site.members, None, piece_index);
                let first = builder.transfer_value(leader, run[0], accumulated, length);
                prefix = broadcast_in_tree(builder, run, run[0], first, length);
            }
            let mut total = None;
            if let Some(position) = run.iter().position(|&member| member == self.rank) {
                let mut input = input;
                if let Some(earlier_index) = run_steps.len().checked_sub(PIECE_WINDOW) {
                    // A send completes once its receive is posted, so the receives wait too.
                    input = builder.postpone_value(input, run_steps[earlier_index].clone());
                    builder.receive_predecessor = Some(input.step);
                }
                let first_step = builder.get_last_step() + 1;
                let (exclusive, inclusive) = scan_by_doubling(builder, run, position, input, is_inclusive, reduction);
                builder.receive_predecessor = None;
                run_steps.push(first_step..builder.get_last_step() + 1);
                let local = if is_inclusive { Some(inclusive) } else { exclusive };
                result = fold_values(builder, prefix.into_iter().chain(local), reduction);
                total = Some(inclusive);
            }
            let last_member = run[run.len() - 1];
            let run_leader = select_leader(run, Some(last_member), piece_index);
            let total = builder.transfer_value(last_member, run_leader, total, length);
            for (site, _) in sites.iter().zip(&last_runs).filter(|(_, last_run)| **last_run > Some(run_index)) {
                let leader = select_leader(&site.members, None, piece_index);
                if let Some(total) = builder.transfer_value(run_leader, leader, total, length) {
                    accumulated = fold_values(builder, accumulated.into_iter().chain([total]), reduction);
                }
            }
        }
        result
    }

    /// Reduces `input` over the peers, for every member. Returns the consecutive pieces of the result.
    fn reduce_to_all(&self, builder: &mut Builder, input: Value, reduction: &Reduction) -> Vec<Value> {
        let mut pieces = Vec::new();
        for (sources, destinations) in self.list_directions() {
            let is_source = sources.find_index(self.rank).is_some();
            if reduction.is_deferred {
                builder.whole = self.describe_whole_data(input.length, 1);
                let input = if reduction.is_in_place { builder.copy_value(input) } else { input };
                if let Some(operands) = share_operands(builder, sources, destinations.get_members(), input) {
                    let result = reduce_locally(builder, sources, &operands, reduction);
                    pieces.push(if reduction.is_portable { result } else { self.agree_on_result(builder, result) });
                }
                continue;
            }
            let mut stage = SegmentStage::new(sources, None, reduction);
            for (piece_index, range) in self.cut_pieces(builder, input.length, reduction.element_size) {
                let (length, piece) = (range.len(), is_source.then(|| input.get_slice(range)));
                let partials = stage.reduce_piece(builder, piece, length, piece_index);
                let mut first_fold = None;
                for site in destinations.get_sites() {
                    let leader = select_leader(&site.members, None, piece_index);
                    let result = match first_fold.filter(|_| !reduction.is_portable) {
                        Some((first_leader, result)) => builder.transfer_value(first_leader, leader, result, length),
                        None => fold_partials(builder, &partials, leader, length, reduction),
                    };
                    first_fold.get_or_insert((leader, result));
                    pieces.extend(broadcast_in_tree(builder, &site.members, leader, result, length));
                }
            }
        }
        pieces
    }

    /// Returns the `result` of one member of this rank's group: the first to reach its first member.
    ///
    /// A deferred result exists only once its rank waits, so no rank can depend on that of a given member. One that learns
    /// the choice first returns it in place of its own result, which ends the first member's receives.
    fn agree_on_result(&self, builder: &mut Builder, result: Value) -> Value {
        let members = self.group.get_members();
        let call = RootedCall { root: members[0], root_site: self.group.find_site(0), group: &self.group };
        let choice = (self.rank == call.root).then(|| {
            let receive = |&member: &u32| builder.transfer_value(member, call.root, Some(result), result.length);
            let candidates = members.iter().filter_map(receive).collect();
            builder.select_first(candidates)
        });
        let pieces = self.broadcast_value(builder, &call, choice, result.length, 0);
        let choice = builder.concatenate_values(pieces);
        if self.rank != call.root {
            let candidate = builder.select_first(vec![result, choice]);
            builder.transfer_value(self.rank, call.root, Some(candidate), result.length);
        }
        choice
    }

    /// Returns each group that sends, with the group that receives its data.
    fn list_directions(&self) -> Vec<(&Group, &Group)> {
        let mut directions = vec![(&self.group, self.get_peers())];
        directions.extend(self.remote_group.as_ref().map(|remote_group| (remote_group, &self.group)));
        directions
    }

    /// Reduces `input` over `group` to `root`, and returns the pieces of the result there. The `reducers`, which include
    /// the root, take turns in folding a piece.
    fn reduce_to_root(
        &self,
        builder: &mut Builder,
        group: &Group,
        input: Option<Value>,
        length: usize,
        (root, reducers): (u32, &[u32]),
        reduction: &Reduction,
    ) -> Vec<Value> {
        if reduction.is_deferred {
            let transfer = |&member: &u32| builder.transfer_value(member, root, input, length);
            let operands: Vec<Value> = group.get_members().iter().filter_map(transfer).collect();
            return Vec::from_iter((root == self.rank).then(|| reduce_locally(builder, group, &operands, reduction)));
        }
        let (mut pieces, mut stage) = (Vec::new(), SegmentStage::new(group, Some(root), reduction));
        for (piece_index, range) in self.cut_pieces(builder, length, reduction.element_size) {
            let (length, piece) = (range.len(), input.map(|input| input.get_slice(range)));
            let partials = stage.reduce_piece(builder, piece, length, piece_index);
            let leader = select_leader(reducers, Some(root), piece_index);
            let result = fold_partials(builder, &partials, leader, length, reduction);
            pieces.extend(builder.transfer_value(leader, root, result, length));
        }
        pieces
    }
}

fn add_operand(builder: &mut Builder, data: Data, reduction: &Reduction) -> Value {
    builder.add_input(Payload { data, layout: reduction.layout.clone() })
}

fn list_segments<'a>(group: &'a Group, reduction: &Reduction) -> Vec<&'a [u32]> {
    if reduction.is_commutative {
        group.get_sites().iter().map(|site| &site.members[..]).collect()
    } else {
        group.get_runs().map(|(run, _)| run).collect()
    }
}

/// The first stage of a reduction, which reduces each segment to a leader, piece by piece.
struct SegmentStage<'a> {
    segments: Vec<&'a [u32]>,
    /// The leader of the first piece in its segment.
    root: Option<u32>,
    reduction: &'a Reduction,
    /// This rank's last step for each piece so far.
    last_steps: Vec<usize>,
    /// The step that has released the latest piece.
    release_step: Option<usize>,
}

impl<'a> SegmentStage<'a> {
    fn new(group: &'a Group, root: Option<u32>, reduction: &'a Reduction) -> Self {
        Self { segments: list_segments(group, reduction), root, reduction, last_steps: Vec::new(), release_step: None }
    }

    /// Returns the leaders of the next piece, with the partial result that this rank holds.
    fn reduce_piece(
        &mut self,
        builder: &mut Builder,
        mut input: Option<Value>,
        length: usize,
        piece_index: usize,
    ) -> Vec<(u32, Option<Value>)> {
        let (rank, mut partials) = (builder.rank, Vec::new());
        let combine = |builder: &mut Builder, left, right| builder.reduce_values(left, right, &self.reduction.layout);
        for &segment in &self.segments {
            let leader = select_leader(segment, self.root, piece_index);
            let Some(mut value) = input.take_if(|_| segment.contains(&rank)) else {
                partials.push((leader, None));
                continue;
            };
            if let Some(earlier_index) = piece_index.checked_sub(PIECE_WINDOW) {
                let last_step = self.last_steps[earlier_index];
                value = builder.postpone_value(value, [last_step, self.release_step.unwrap_or(last_step)]);
                self.release_step = Some(value.step);
            }
            // The result depends on every send within the segment, but not on the end of one to another site.
            if self.reduction.is_in_place && segment.len() == 1 {
                value = builder.copy_value(value);
            }
            partials.push((leader, combine_in_tree(builder, segment, leader, Some(value), |_| length, combine)));
            self.last_steps.push(builder.get_last_step());
        }
        partials
    }
}

/// Sends the partial results to `destination`, which folds them in segment order.
fn fold_partials(
    builder: &mut Builder,
    partials: &[(u32, Option<Value>)],
    destination: u32,
    length: usize,
    reduction: &Reduction,
) -> Option<Value> {
    let transfer = |&(leader, partial): &(u32, _)| builder.transfer_value(leader, destination, partial, length);
    let received: Vec<Value> = partials.iter().filter_map(transfer).collect();
    fold_values(builder, received, reduction)
}

fn fold_values(builder: &mut Builder, values: impl IntoIterator<Item = Value>, reduction: &Reduction) -> Option<Value> {
    values.into_iter().reduce(|left, right| builder.reduce_values(left, right, &reduction.layout))
}

/// Sends every source's `input` to every destination. Returns the operands in group order at a destination.
fn share_operands(builder: &mut Builder, sources: &Group, destinations: &[u32], input: Value) -> Option<Vec<Value>> {
    let rank = builder.rank;
    if sources.find_index(rank).is_some() {
        for &destination in destinations.iter().filter(|&&destination| destination != rank) {
            builder.transfer_value(rank, destination, Some(input), input.length);
        }
    }
    let receive = |&source: &u32| builder.transfer_value(source, rank, Some(input), input.length);
    destinations.contains(&rank).then(|| sources.get_members().iter().filter_map(receive).collect())
}

/// Combines `operands`, one for each member of `group`, in the same order as the distributed algorithm.
fn reduce_locally(builder: &mut Builder, group: &Group, operands: &[Value], reduction: &Reduction) -> Value {
    fn reduce_halves(
        builder: &mut Builder,
        group: &Group,
        members: &[u32],
        operands: &[Value],
        layout: &Layout,
    ) -> Value {
        if let [member] = members {
            return operands[group.find_index(*member).expect("a segment belongs to its group")];
        }
        let (first, second) = members.split_at(members.len().div_ceil(2));
        let [left, right] = [first, second].map(|half| reduce_halves(builder, group, half, operands, layout));
        builder.reduce_values(left, right, layout)
    }
    let reduce_segment = |segment| reduce_halves(builder, group, segment, operands, &reduction.layout);
    let partials: Vec<Value> = list_segments(group, reduction).into_iter().map(reduce_segment).collect();
    fold_values(builder, partials, reduction).expect("a group has a member")
}

/// Scans `run` in log2(n) rounds. Returns the exclusive result, unless `is_inclusive`, and the inclusive result.
fn scan_by_doubling(
    builder: &mut Builder,
    run: &[u32],
    position: usize,
    input: Value,
    is_inclusive: bool,
    reduction: &Reduction,
) -> (Option<Value>, Value) {
    let (mut exclusive, mut inclusive) = (None, input);
    for distance in (0..).map(|round| 1 << round).take_while(|&distance| distance < run.len()) {
        if let Some(&destination) = run.get(position + distance) {
            builder.transfer_value(run[position], destination, Some(inclusive), input.length);
        }
        let source = position.checked_sub(distance).map(|source_position| run[source_position]);
        if let Some(earlier) =
            source.and_then(|source| builder.transfer_value(source, run[position], None, input.length))
        {
            if !is_inclusive {
                exclusive = fold_values(builder, [earlier].into_iter().chain(exclusive), reduction);
            }
            inclusive = builder.reduce_values(earlier, inclusive, &reduction.layout);
        }
    }
    (exclusive, inclusive)
}
