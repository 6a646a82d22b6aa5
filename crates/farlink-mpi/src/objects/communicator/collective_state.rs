//! A communicator's state for its collectives.

use std::sync::{Arc, OnceLock};

use farlink_collective::{Group, Participant};
use farlink_proto::RankSet;
use farlink_runtime::CollectiveChannel;

use crate::objects::group::create_rank_set;
use crate::objects::topology::Topology;
use crate::state::session::get_session;

/// Marks the context of a communicator's non-blocking collectives. No allocated context has this bit.
pub const REQUEST_CONTEXT_BIT: u64 = 1 << 61;
/// Marks the context in which the members of a site confirm an agreement.
pub const SITE_CONTEXT_BIT: u64 = 1 << 60;
/// Marks the context of Farlink's own allgathers. No other context has exactly these two bits.
const AGREEMENT_CONTEXT_BITS: u64 = 5 << 60;
/// Marks the context in which the members agree on that of an `MPI_Comm_idup`. No other collective context has exactly this bit.
const DUPLICATION_CONTEXT_BIT: u64 = 1 << 62;
/// Marks the context in which they agree on that of a persistent collective. No other collective context has exactly these bits.
const PERSISTENT_CONTEXT_BITS: u64 = 6 << 60;
/// Marks the context in which the members of a site enter a constructor. No other collective context has all three bits.
const ENTRY_CONTEXT_BITS: u64 = 7 << 60;

/// The collective state of one communicator.
pub struct State {
    pub channel: CollectiveChannel,
    /// Native libraries number non-blocking calls separately, and some programs interleave the two kinds differently
    /// at different members.
    pub request_channel: CollectiveChannel,
    /// That of `start_allgather_bytes`, whose data must never reach a collective of the program.
    pub agreement_channel: CollectiveChannel,
    /// Programs also interleave `MPI_Comm_idup` and the `_init` functions differently with other calls.
    pub duplication_channel: CollectiveChannel,
    pub persistent_channel: CollectiveChannel,
    pub participant: Participant,
    /// Both groups of an intercommunicator as one, for Farlink's own agreements.
    pub all_members: Participant,
    /// The part of `all_members` at this site. A failure elsewhere does not affect its calls.
    pub site_members: Participant,
    pub site_channel: CollectiveChannel,
    /// That of `gather_within_site`. Unlike `site_channel`, it fails with any member of `all_members`.
    pub entry_channel: CollectiveChannel,
    pub topology: OnceLock<Arc<Topology>>,
}

impl State {
    pub fn new(
        context: u64,
        member_set: Arc<RankSet>,
        group: &Group,
        remote_group: Option<&Group>,
        all_members: &Group,
    ) -> Self {
        let (session, rank) = (get_session(), get_session().rank);
        let site_members = all_members.get_site_members(session.site);
        Self {
            site_members: Participant::new(rank, session.create_group(site_members.to_vec()), None),
            site_channel: CollectiveChannel::new(context | SITE_CONTEXT_BIT, Arc::new(create_rank_set(site_members))),
            entry_channel: CollectiveChannel::new(context | ENTRY_CONTEXT_BITS, member_set.clone()),
            request_channel: CollectiveChannel::new(context | REQUEST_CONTEXT_BIT, member_set.clone()),
            agreement_channel: CollectiveChannel::new(context | AGREEMENT_CONTEXT_BITS, member_set.clone()),
            duplication_channel: CollectiveChannel::new(context | DUPLICATION_CONTEXT_BIT, member_set.clone()),
            persistent_channel: CollectiveChannel::new(context | PERSISTENT_CONTEXT_BITS, member_set.clone()),
            channel: CollectiveChannel::new(context, member_set),
            participant: Participant::new(rank, group.clone(), remote_group.cloned()),
            all_members: Participant::new(rank, all_members.clone(), None),
            topology: OnceLock::new(),
        }
    }

    /// Gives a new duplicate the topology of `parent`.
    pub fn inherit_topology(&self, parent: &State) {
        parent.topology.get().map(|topology| self.topology.set(topology.clone()));
    }
}
