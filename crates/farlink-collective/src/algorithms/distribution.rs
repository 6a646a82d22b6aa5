//! Operations that move data without combining it.

use std::collections::VecDeque;
use std::ops::Range;

use super::tree::{broadcast_in_tree, gather_in_tree, scatter_in_tree};
use super::{MAX_MESSAGES_PER_PIECE, MAX_PIECE_COUNT, Participant, Root, RootedCall, compute_ranges, select_leader};
use crate::group::{Group, SiteMembers};
use crate::schedule::{Block, Builder, Payload, Schedule, Value, slice_pieces};

/// An all-to-all goes through leaders while each block is at most this long...
const MAX_AGGREGATED_BLOCK_LENGTH: usize = 1 << 10;
/// ...and all blocks together, which bounds a leader's memory, are at most this long.
const MAX_AGGREGATED_TOTAL_LENGTH: usize = 64 << 20;

impl Participant {
    /// Copies the root's `payload` to every member. The output, except at the root, is the data that `block` describes.
    pub fn plan_broadcast(&self, root: Root, payload: Option<Payload>, block: Block) -> Schedule {
        let call = self.resolve_root(root);
        let mut builder = self.create_builder();
        let value = (call.root == self.rank).then(|| builder.add_input(payload.expect("the root has a payload")));
        let pieces = self.broadcast_value(&mut builder, &call, value, block.length, 0);
        if !pieces.is_empty() && call.root != self.rank {
            builder.add_output_pieces(pieces, block.layout, false);
        }
        builder.finish_schedule()
    }

    /// Sends each member's `payload` to the root. There, `blocks` and the outputs have one entry for each peer.
    pub fn plan_gather(&self, root: Root, payload: Option<Payload>, blocks: Vec<Block>) -> Schedule {
        let call = self.resolve_root(root);
        let sends = (root != Root::ThisRank).then(|| (call.root, payload.expect("a member has a payload")));
        let receives = if call.root == self.rank { pair_with_members(call.group, blocks) } else { Vec::new() };
        self.plan_transfers(Vec::from_iter(sends), receives)
    }

    /// Sends the root's `payloads`, one for each peer, to the members. The output is the data that `block` describes.
    pub fn plan_scatter(&self, root: Root, payloads: Vec<Payload>, block: Option<Block>) -> Schedule {
        let call = self.resolve_root(root);
        let sends = if call.root == self.rank { pair_with_members(call.group, payloads) } else { Vec::new() };
        let receives = (root != Root::ThisRank).then(|| (call.root, block.expect("a member has a block")));
        self.plan_transfers(sends, Vec::from_iter(receives))
    }

    /// Copies `payload` to every peer. `blocks` and the outputs have one entry for each peer.
    pub fn plan_all_gather(&self, payload: Payload, blocks: Vec<Block>) -> Schedule {
        let peers = self.get_peers();
        assert_eq!(blocks.len(), peers.get_size(), "blocks must have one entry for each peer");
        let mut builder = self.create_builder();
        let input = builder.add_input(payload);
        builder
            .reserve_messages(self.group.get_size().max(peers.get_size()) * MAX_PIECE_COUNT * MAX_MESSAGES_PER_PIECE);
        if self.is_intercommunicator() {
            // A member does not know the lengths in its own group, so it broadcasts its data itself.
            let call = self.resolve_root(Root::ThisRank);
            self.broadcast_value(&mut builder, &call, Some(input), input.length, 0);
            for (index, block) in blocks.into_iter().enumerate() {
                let pieces =
                    self.broadcast_value(&mut builder, &self.resolve_root(Root::Peer(index)), None, block.length, 0);
                builder.add_output_pieces(pieces, block.layout, false);
            }
            return builder.finish_schedule();
        }
        let input = builder.check_length(input, blocks[self.get_index()].length);
        let mut outputs = vec![Vec::new(); blocks.len()];
        for site in peers.get_sites() {
            let indexes = list_indexes(peers, site);
            let lengths: Vec<usize> = indexes.iter().map(|&index| blocks[index].length).collect();
            for (batch_index, batch) in cut_batches(&lengths, self.piece_length).into_iter().enumerate() {
                let (members, lengths) = (&site.members[batch.clone()], &lengths[batch.clone()]);
                let gathered = gather_in_tree(&mut builder, members, Some(input), lengths);
                let call = RootedCall { root: members[0], root_site: site, group: peers };
                let pieces = self.broadcast_value(&mut builder, &call, gathered, lengths.iter().sum(), batch_index);
                for (&index, range) in indexes[batch].iter().zip(compute_ranges(lengths.iter().copied())) {
                    outputs[index] = slice_pieces(&pieces, range);
                }
            }
        }
        for (pieces, block) in outputs.into_iter().zip(blocks) {
            builder.add_output_pieces(pieces, block.layout, false);
        }
        builder.finish_schedule()
    }

    /// Sends one of `payloads` to each peer, where all blocks of all members have the same length.
    /// The outputs are one `block` from each peer.
    ///
    /// Small blocks travel through one leader a site, in one message for each pair of sites.
    pub fn plan_all_to_all(&self, payloads: Vec<Payload>, block: Block) -> Schedule {
        let (group, size, length) = (&self.group, self.get_peers().get_size(), block.length);
        if self.is_intercommunicator()
            || length > MAX_AGGREGATED_BLOCK_LENGTH
            || length.saturating_mul(size * size) > MAX_AGGREGATED_TOTAL_LENGTH
        {
            return self.plan_all_to_all_varying(payloads, vec![block; size]);
        }
        assert_eq!(payloads.len(), size, "payloads must have one entry for each peer");
        let mut builder = self.create_builder();
        let site = group.find_site(self.get_index());
        let (leader, local_count) = (site.members[0], site.members.len());
        let get_block = |value: Value, index: usize| value.get_slice(index * length..(index + 1) * length);

        // A row holds one member's blocks, grouped by site. `order` maps a position in a row to a group index.
        let order: Vec<usize> = group.get_sites().iter().flat_map(|site| list_indexes(group, site)).collect();
        let add_input = |payload| {
            let input = builder.add_input(payload);
            builder.check_length(input, length)
        };
        let inputs: Vec<Value> = payloads.into_iter().map(add_input).collect();
        let row = builder.concatenate_values(order.iter().map(|&index| inputs[index]));
        let row_lengths = vec![size * length; local_count];
        let sent_rows = gather_in_tree(&mut builder, &site.members, Some(row), &row_lengths);

        let received_rows = sent_rows.map(|rows| {
            let column_ranges = compute_ranges(group.get_sites().iter().map(|site| site.members.len()));
            // Each matrix has a row for each destination and a column for each source.
            let mut matrices = Vec::new();
            for (other_site, columns) in group.get_sites().iter().zip(column_ranges) {
                let blocks = columns.flat_map(|column| (0..local_count).map(move |row| row * size + column));
                let outgoing = builder.concatenate_values(blocks.map(|index| get_block(rows, index)));
                let other_leader = other_site.members[0];
                let incoming = builder
                    .transfer_value(leader, other_leader, Some(outgoing), outgoing.length)
                    .or_else(|| builder.transfer_value(other_leader, leader, None, outgoing.length));
                matrices
                    .push((incoming.expect("a leader receives from every site"), other_site.members.len() * length));
            }
            builder.concatenate_values((0..local_count).flat_map(|row| {
                matrices.iter().map(move |&(matrix, width)| matrix.get_slice(row * width..(row + 1) * width))
            }))
        });
        let row =
            scatter_in_tree(&mut builder, &site.members, received_rows, &row_lengths).expect("this rank is a member");
        let mut positions: Vec<usize> = (0..size).collect();
        positions.sort_by_key(|&position| order[position]);
        for position in positions {
            builder.add_output(get_block(row, position), block.layout.clone());
        }
        builder.finish_schedule()
    }

    /// Sends one of `payloads` to each peer, directly. `blocks` and the outputs have one entry for each peer.
    /// An empty block costs no message.
    pub fn plan_all_to_all_varying(&self, payloads: Vec<Payload>, blocks: Vec<Block>) -> Schedule {
        self.plan_transfers(pair_with_members(self.get_peers(), payloads), pair_with_members(self.get_peers(), blocks))
    }

    /// Exchanges data with neighbors, which are indexes of peers and may repeat. Messages between two ranks match in
    /// list order. There is one output for each of `receives`.
    pub fn plan_neighbor_exchange(&self, sends: Vec<(usize, Payload)>, receives: Vec<(usize, Block)>) -> Schedule {
        let members = self.get_peers().get_members();
        let sends = sends.into_iter().map(|(index, payload)| (members[index], payload)).collect();
        self.plan_transfers(sends, receives.into_iter().map(|(index, block)| (members[index], block)).collect())
    }

    /// Posts every message at once. They share a tag, so the transport keeps them in order for each pair of ranks.
    fn plan_transfers(&self, sends: Vec<(u32, Payload)>, receives: Vec<(u32, Block)>) -> Schedule {
        let mut builder = self.create_builder();
        let sends = sends.into_iter().filter(|(_, payload)| payload.data.get_length() > 0);
        let (own_sends, sends): (Vec<_>, Vec<_>) = sends.partition(|(destination, _)| *destination == self.rank);
        for (destination, payload) in sends {
            let input = builder.add_input(payload);
            builder.add_send(destination, 0, input);
        }
        // These come last, so that their copies delay no message.
        let mut own_inputs = VecDeque::from_iter(own_sends.into_iter().map(|(_, payload)| builder.add_input(payload)));
        for (source, block) in receives {
            let value = if block.length == 0 {
                builder.concatenate_values([])
            } else if source == self.rank {
                let input = own_inputs.pop_front().unwrap_or_else(|| builder.concatenate_values([]));
                builder.check_length(input, block.length)
            } else {
                builder.add_receive(source, 0, block.length)
            };
            builder.add_output(value, block.layout);
        }
        builder.finish_schedule()
    }

    /// Copies `value` from the root to every member of the call's group, and returns its pieces there. `leader_offset`
    /// selects other leaders at the receiving sites.
    pub(super) fn broadcast_value(
        &self,
        builder: &mut Builder,
        call: &RootedCall,
        value: Option<Value>,
        length: usize,
        leader_offset: usize,
    ) -> Vec<Value> {
        let is_root_member = call.group.find_index(call.root).is_some();
        let local_members =
            if is_root_member { call.group.get_site_members(call.root_site.site) } else { &[call.root] };
        let other_members = Vec::from_iter(local_members.iter().copied().filter(|member| *member != call.root));
        let mut pieces = Vec::new();
        for (piece_index, range) in self.cut_pieces(builder, length, 1) {
            // The root sends most pieces only once, to their leader.
            let (length, own_piece) = (range.len(), value.map(|value| value.get_slice(range)));
            let sender = select_leader(local_members, Some(call.root), piece_index);
            let held = builder.transfer_value(call.root, sender, own_piece, length);
            for site in call.group.get_sites().iter().filter(|site| !is_root_member || site.site != call.root_site.site)
            {
                let leader = select_leader(&site.members, None, leader_offset + piece_index);
                let received = builder.transfer_value(sender, leader, held, length);
                pieces.extend(broadcast_in_tree(builder, &site.members, leader, received, length));
            }
            if is_root_member {
                let members = if sender == call.root { local_members } else { &other_members };
                let received = broadcast_in_tree(builder, members, sender, held, length);
                pieces.extend(received.or(own_piece));
            }
        }
        pieces
    }
}

/// Cuts the indexes of `lengths` into consecutive batches. A block of `piece_length` or more is alone in its batch, and
/// leaves from its owner. Shorter blocks are gathered until they reach `piece_length` together.
fn cut_batches(lengths: &[usize], piece_length: usize) -> Vec<Range<usize>> {
    let (mut batches, mut batch_length): (Vec<Range<usize>>, _) = (Vec::new(), 0);
    for (index, &length) in lengths.iter().enumerate() {
        match batches.last_mut().filter(|_| batch_length < piece_length && length < piece_length) {
            Some(batch) => (batch.end, batch_length) = (index + 1, batch_length + length),
            None => {
                batches.push(index..index + 1);
                batch_length = length;
            }
        }
    }
    batches
}

/// Returns the index in `group` of each member of `site`.
pub(super) fn list_indexes(group: &Group, site: &SiteMembers) -> Vec<usize> {
    site.members.iter().map(|&member| group.find_index(member).expect("the site belongs to the group")).collect()
}

fn pair_with_members<T>(group: &Group, items: Vec<T>) -> Vec<(u32, T)> {
    assert_eq!(items.len(), group.get_size(), "the list must have one entry for each peer");
    group.get_members().iter().copied().zip(items).collect()
}
