//! The schedules of the collective operations (MPI 4.0, chapter 6 and section 8.6).

mod distribution;
mod reduction;
mod tree;

use std::ops::Range;

pub use reduction::Reduction;

use crate::group::{Group, SiteMembers};
use crate::schedule::{Builder, Schedule};
use crate::trailer::WholeData;

/// Data is cut into pieces of at least this many bytes, each of which crosses the link through its own leaders. A piece
/// of long data then fills a pooled buffer of 256 KiB, together with its trailer.
const DEFAULT_PIECE_LENGTH: usize = 240 << 10;
/// It bounds the size of a schedule. Data below 2 GiB has pieces that the buffer pool recycles.
const MAX_PIECE_COUNT: usize = 1024;
/// The leaders of this many consecutive pieces are spread evenly over a site.
const LEADER_CYCLE_LENGTH: usize = 8;
/// The most messages from one rank to another for each piece and each site: a reduce-scatter reduces each site's part
/// in a tree, passes it to the leader that folds it, then to the site's first member, and scatters it.
const MAX_MESSAGES_PER_PIECE: usize = 4;

/// One rank's view of a communicator. Its methods build that rank's [`Schedule`] for a call.
///
/// All members must make the same calls in the same order, with matching lengths. On an intercommunicator, data flows
/// between the groups, and a list "for each peer" follows the order of the remote group.
///
/// # Panics
///
/// The methods panic if a root index is out of range, if a list does not have one entry for each peer, or if an
/// argument that is significant at this rank is `None`. The front ends validate their callers' arguments.
#[derive(Clone, Debug)]
pub struct Participant {
    rank: u32,
    group: Group,
    remote_group: Option<Group>,
    piece_length: usize,
}

/// The root of a rooted operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Root {
    /// The peer at this index: in the group of an intracommunicator, or in the remote group of an intercommunicator.
    Peer(usize),
    /// This rank, on an intercommunicator (`MPI_ROOT`). The other members of its group have an empty call.
    ThisRank,
}

/// A root resolved to a world rank, with the group that it exchanges data with.
struct RootedCall<'a> {
    root: u32,
    /// The members of the root's own group at its site.
    root_site: &'a SiteMembers,
    group: &'a Group,
}

impl Participant {
    /// Creates the view of `world_rank`, a member of `group`. An intercommunicator also has a `remote_group`.
    pub fn new(world_rank: u32, group: Group, remote_group: Option<Group>) -> Self {
        assert!(group.find_index(world_rank).is_some(), "world_rank {world_rank} is not a member of group");
        Self { rank: world_rank, group, remote_group, piece_length: DEFAULT_PIECE_LENGTH }
    }

    /// Sets the least length of a piece, 240 KiB by default. It must be the same at every member.
    #[must_use]
    pub fn with_piece_length(self, piece_length: usize) -> Self {
        Self { piece_length: piece_length.max(1), ..self }
    }

    /// Returns this rank's group.
    pub fn get_group(&self) -> &Group {
        &self.group
    }

    /// Returns the remote group of an intercommunicator, or the group of an intracommunicator.
    pub fn get_peers(&self) -> &Group {
        self.remote_group.as_ref().unwrap_or(&self.group)
    }

    /// Returns whether the communicator has a remote group.
    pub fn is_intercommunicator(&self) -> bool {
        self.remote_group.is_some()
    }

    /// Returns this rank's index in its group.
    pub fn get_index(&self) -> usize {
        self.group.find_index(self.rank).expect("the constructor checked membership")
    }

    /// Returns the schedule of a member that takes no part in a rooted call. It has no step, but takes the same call indexes.
    pub fn plan_empty_call(&self) -> Schedule {
        self.create_builder().finish_schedule()
    }

    fn create_builder(&self) -> Builder {
        let mut builder = Builder::new(self.rank);
        let site_count = self.group.get_sites().len().max(self.get_peers().get_sites().len());
        builder.reserve_messages(site_count * MAX_PIECE_COUNT * MAX_MESSAGES_PER_PIECE);
        builder
    }

    fn resolve_root(&self, root: Root) -> RootedCall<'_> {
        let (root_group, index, group) = match root {
            Root::Peer(index) => (self.get_peers(), index, &self.group),
            Root::ThisRank => (&self.group, self.get_index(), self.get_peers()),
        };
        RootedCall { root: root_group.get_members()[index], root_site: root_group.find_site(index), group }
    }

    fn describe_whole_data(&self, length: usize, alignment: usize) -> WholeData {
        WholeData { length, piece_count: (length / self.piece_length.max(alignment)).clamp(1, MAX_PIECE_COUNT) as u16 }
    }

    /// Cuts `length` bytes into one or more numbered pieces, on multiples of `alignment`, for the next messages.
    fn cut_pieces(
        &self,
        builder: &mut Builder,
        length: usize,
        alignment: usize,
    ) -> impl Iterator<Item = (usize, Range<usize>)> + use<> {
        let alignment = alignment.max(1);
        builder.whole = self.describe_whole_data(length, alignment);
        let piece_count = usize::from(builder.whole.piece_count);
        let stride = length / piece_count / alignment * alignment;
        (0..piece_count).map(move |piece_index| {
            let end = if piece_index + 1 == piece_count { length } else { (piece_index + 1) * stride };
            (piece_index, piece_index * stride..end)
        })
    }
}

/// Returns the member that handles piece `piece_index`. Piece 0 goes to `first_choice` if that is a member.
///
/// Leaders are spread evenly over `members`, because launchers put consecutive ranks on the same node.
fn select_leader(members: &[u32], first_choice: Option<u32>, piece_index: usize) -> u32 {
    let first_index = first_choice.and_then(|rank| members.iter().position(|&member| member == rank)).unwrap_or(0);
    let stride = (members.len() / LEADER_CYCLE_LENGTH).max(1);
    // Each further cycle starts one member later, so that many pieces use every member.
    let offset = match stride {
        1 => piece_index,
        _ => piece_index % LEADER_CYCLE_LENGTH * stride + piece_index / LEADER_CYCLE_LENGTH,
    };
    members[(first_index + offset) % members.len()]
}

/// Returns the consecutive ranges that have `lengths`.
fn compute_ranges(lengths: impl IntoIterator<Item = usize>) -> Vec<Range<usize>> {
    let mut end = 0;
    let ranges = lengths.into_iter().map(|length| {
        end += length;
        end - length..end
    });
    ranges.collect()
}
