//! The internal collectives with which all members, of both groups, agree on a new communicator.

use bytes::Bytes;
use farlink_collective::{Participant, Payload, Root, Schedule};
use farlink_runtime::CollectiveCall;

use crate::communicator::Communicator;
use crate::error::Result;
use crate::request::progress::wait_until;
use crate::session::get_session;

/// An internal collective in progress. Its result is the concatenation of the schedule's outputs.
pub struct PendingBytes(Option<CollectiveCall>);

impl PendingBytes {
    fn start(communicator: &Communicator, plan: impl FnOnce(Participant) -> Schedule) -> Self {
        let participant = Participant::new(get_session().rank, communicator.all_members.clone(), None);
        let mut call = communicator.collectives.channel.start_call(plan(participant));
        call.poll_completion(&get_session().endpoint, None);
        Self(Some(call))
    }

    /// Advances the call, and returns its result once.
    pub fn poll_bytes(&mut self) -> Option<Result<Vec<u8>>> {
        let endpoint = &get_session().endpoint;
        let call = self.0.take_if(|call| call.poll_completion(endpoint, None))?;
        Some(call.into_outputs(endpoint).map(|outputs| outputs.concat()).map_err(Into::into))
    }

    pub fn wait_for_bytes(mut self) -> Result<Vec<u8>> {
        wait_until(false, || self.poll_bytes())
    }
}

/// Gathers `bytes`, which have the same length everywhere, in the order of `all_members`.
pub fn start_allgather_bytes(communicator: &Communicator, bytes: &[u8]) -> PendingBytes {
    let payload = Payload::from_bytes(Bytes::copy_from_slice(bytes));
    let blocks = vec![payload.get_block(); communicator.all_members.get_size()];
    PendingBytes::start(communicator, |participant| participant.plan_all_gather(payload, blocks))
}

/// Replaces `bytes` with those of the member at index `root` of `all_members`.
pub fn broadcast_bytes(communicator: &Communicator, root: usize, bytes: &mut [u8]) -> Result<()> {
    let payload = Payload::from_bytes(Bytes::copy_from_slice(bytes));
    let (block, is_root) = (payload.get_block(), communicator.all_members.get_member(root) == Some(get_session().rank));
    let plan =
        |participant: Participant| participant.plan_broadcast(Root::Peer(root), is_root.then_some(payload), block);
    let received = PendingBytes::start(communicator, plan).wait_for_bytes()?;
    if !is_root {
        bytes.copy_from_slice(&received);
    }
    Ok(())
}

pub fn wait_for_members(communicator: &Communicator) -> Result<()> {
    PendingBytes::start(communicator, |participant| participant.plan_barrier()).wait_for_bytes().map(drop)
}
