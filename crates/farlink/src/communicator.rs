//! Communicators and their creation.

use std::fmt;
use std::sync::Arc;

use farlink_collective::{Group, Participant};
use farlink_runtime::{CollectiveChannel, Endpoint};

use crate::session::Process;
use crate::{Element, Error, Result};

/// A group of ranks, numbered from 0, whose messages no other communicator can receive.
///
/// Clones are handles to the same communicator, and any number of threads may use it. Every member must call its
/// collectives, which include [`duplicate_communicator`](Self::duplicate_communicator) and
/// [`split_communicator`](Self::split_communicator), in the same order.
#[derive(Clone)]
pub struct Communicator(pub(crate) Arc<CommunicatorState>);

pub(crate) struct CommunicatorState {
    pub process: Arc<Process>,
    pub context: u64,
    pub participant: Participant,
    pub channel: CollectiveChannel,
}

/// One member's contribution to a split.
#[derive(Clone, Copy, Element)]
struct SplitEntry {
    has_color: bool,
    color: u32,
    key: i64,
    context: u64,
}

impl Communicator {
    pub(crate) fn new(process: Arc<Process>, context: u64, members: Vec<u32>) -> Self {
        let channel = CollectiveChannel::new(context, Arc::new(members.iter().copied().collect()));
        let group = Group::new(members, |rank| process.endpoint.get_job().find_site_of_rank(rank));
        let participant = Participant::new(process.endpoint.get_rank(), group, None);
        Self(Arc::new(CommunicatorState { process, context, participant, channel }))
    }

    /// Returns this process's rank in the communicator.
    pub fn get_rank(&self) -> u32 {
        self.0.participant.get_index() as u32
    }

    /// Returns the number of ranks in the communicator.
    pub fn get_size(&self) -> u32 {
        self.get_group().get_size() as u32
    }

    /// Returns the world rank of each member, in rank order.
    pub fn get_world_ranks(&self) -> &[u32] {
        self.get_group().get_members()
    }

    /// Creates a communicator with the same ranks and separate traffic. This is a collective.
    #[doc(alias = "dup")]
    pub fn duplicate_communicator(&self) -> Result<Self> {
        let mut context = [self.0.process.contexts.allocate_context()];
        self.broadcast_values(0, &mut context)?;
        Ok(Self::new(self.0.process.clone(), context[0], self.get_world_ranks().to_vec()))
    }

    /// Creates one communicator for each `color`, with ranks ordered by `key` and then by their present rank.
    /// A rank whose `color` is `None` gets none. This is a collective.
    ///
    /// ```no_run
    /// # let session = farlink::Session::join_job()?;
    /// // A communicator within one site keeps working after a wide-area failure.
    /// let site = session.get_world().split_communicator(Some(session.get_site_index() as u32), 0)?;
    /// # Ok::<(), Box<dyn std::error::Error>>(())
    /// ```
    pub fn split_communicator(&self, color: Option<u32>, key: i64) -> Result<Option<Self>> {
        let context = self.0.process.contexts.allocate_context();
        let entry = SplitEntry { has_color: color.is_some(), color: color.unwrap_or(0), key, context };
        let entries = self.all_gather_values(&[entry])?.into_iter().zip(self.get_world_ranks());
        let mut entries: Vec<_> = entries.filter(|(entry, _)| entry.has_color && Some(entry.color) == color).collect();
        entries.sort_by_key(|(entry, _)| entry.key);
        let members = entries.iter().map(|(_, world_rank)| **world_rank).collect();
        Ok(entries.first().map(|(first, _)| Self::new(self.0.process.clone(), first.context, members)))
    }

    pub(crate) fn get_endpoint(&self) -> &Endpoint {
        &self.0.process.endpoint
    }

    pub(crate) fn get_group(&self) -> &Group {
        self.0.participant.get_group()
    }

    /// Returns the world rank of `rank`, the value of the argument `parameter`.
    pub(crate) fn resolve_rank(&self, parameter: &'static str, rank: u32) -> Result<u32> {
        self.get_group().get_member(rank as usize).ok_or(Error::InvalidRank { parameter, rank, size: self.get_size() })
    }
}

impl fmt::Debug for Communicator {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("Communicator");
        fields
            .field("context", &self.0.context)
            .field("rank", &self.get_rank())
            .field("size", &self.get_size())
            .finish()
    }
}
