//! Creates and merges intercommunicators.

use std::mem::ManuallyDrop;
use std::sync::Arc;

use farlink_collective::Group;

use super::agreement::Agreement;
use super::constructors::{create_communicator, create_native_comm, split_groups};
use super::find_groups;
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::open_mpi_fields::get_context_id;
use crate::abi::{Address, Array, Comm, Datatype, ErrorClass, Request, Slot, get_abi};
use crate::failure::abort;
use crate::failure::call_activity::track_leader_wait;
use crate::failure::native_creation::run_creation;
use crate::handlers::call::Call;
use crate::loader::Family;
use crate::objects::communicator::{self, AnyCommunicator, Communicator, Spanning, find_communicator};
use crate::objects::group;
use crate::state::session::{find_session, get_session};
use crate::transfer::collective;
use crate::transfer::point_to_point::{Data, STANDARD, check_tag, post_receive, post_send};
use crate::transfer::progress::{record_native_use, wait_operation, wait_until};
use crate::transfer::request::{NativeOperation, Operation};

/// The first word of a leader's announcement to its group, in place of a context id.
const FORWARD_NATIVELY: u64 = u64::MAX;
const LEADER_FAILED: u64 = u64::MAX - 1;
/// Marks the context in which two leaders talk over a communicator that spans sites. No other context has both bits.
const LEADER_CONTEXT_BITS: u64 = 3 << 61;
/// Marks the contexts in which two leaders talk beside a native communicator of Open MPI. No other has all three bits.
const NATIVE_PEER_CONTEXT: u64 = 7 << 60;

/// Describes `words`, which are little-endian, as untyped bytes.
fn describe_words(words: &mut [[u8; 8]]) -> Data {
    Data { address: Address::from_mutable(&mut words[..]), count: size_of_val(words) as i64, datatype: get_abi().byte }
}

/// Returns the leaders' context beside the native `peer` under Open MPI, whose own constructors send with the program's
/// tags. Without threads, two leaders make their calls in the same order, so one context serves every `peer`.
fn get_native_peer_context(peer: Comm) -> Result<u64> {
    if !get_session().get_agreement().has_threaded_rank {
        return Ok(NATIVE_PEER_CONTEXT);
    }
    // Ids that differ only within 32 consecutive bits have different checksums.
    let checksum = farlink_codec::compute_crc(get_context_id(peer)?.map(u64::to_le_bytes).as_flattened());
    Ok(NATIVE_PEER_CONTEXT | u64::from(checksum))
}

/// Returns a communicator whose messages cannot match those of the program on `peer`, and the remote leader's rank in
/// it. Concurrent calls with other values of `peer` or `tag` get other channels.
fn open_leader_channel(
    peer: &AnyCommunicator,
    groups: (Group, Option<Group>),
    remote_leader: i32,
    tag: i32,
) -> Result<(AnyCommunicator, i32)> {
    let (session, (group, remote_group)) = (get_session(), groups);
    let leaders = [session.rank, group::get_member(remote_group.as_ref().unwrap_or(&group), remote_leader)?];
    check_tag(tag)?;
    if leaders[0] == leaders[1] {
        return Err(Error::new(ErrorClass::Rank, format!("remote_leader {remote_leader} is the local leader")));
    }
    let context = match &peer.spanning {
        Some(communicator) => Some(communicator.context | LEADER_CONTEXT_BITS),
        None if get_abi().family == Family::OpenMpi => Some(get_native_peer_context(peer.handle)?),
        None => None,
    };
    if let Some(context) = context {
        return Ok((Arc::new(Communicator::new(peer.handle, context, group, remote_group)).into(), remote_leader));
    }
    // Only the native library can tell two native communicators apart.
    let (handle, remote_rank) = if remote_group.is_some() {
        let own_comm = create_native_comm(&leaders[..1], session.contexts.allocate_context())?;
        communicator::inherit_handler(peer.handle, own_comm)?;
        let created = run_creation(&leaders, || native::create_intercomm(own_comm, 0, peer.handle, remote_leader, tag));
        native::free_comm(&mut Variable::new(own_comm))?;
        (created?, 0)
    } else {
        let own_rank = group.find_index(session.rank).expect("a process is a member of its communicators") as i32;
        let mut ranks = Array::from_values([own_rank.min(remote_leader), own_rank.max(remote_leader)].into_iter());
        let peer_group = native::get_comm_group(peer.handle)?;
        let leader_group = native::include_ranks(peer_group, 2, &mut ranks)?;
        let created = run_creation(&leaders, || native::create_comm(peer.handle, leader_group, tag));
        [leader_group, peer_group].into_iter().try_for_each(group::free_native_group)?;
        (created?, i32::from(remote_leader > own_rank))
    };
    Ok((AnyCommunicator { handle, spanning: None }, remote_rank))
}

/// Exchanges descriptions with the remote leader. A description is a context id, a member count and the members.
///
/// `group` is `None` if it has a member outside the job, which only knows the native call. Both groups then make that call.
fn exchange_descriptions(group: Option<&Group>, peer_comm: Comm, remote_leader: i32, tag: i32) -> Result<Vec<u64>> {
    let peer = AnyCommunicator { handle: peer_comm, spanning: find_communicator(peer_comm) };
    let Some(groups) = find_groups(&peer)? else { return Ok(vec![FORWARD_NATIVELY, 0]) };
    let (peer, remote_leader) = open_leader_channel(&peer, groups, remote_leader, tag)?;
    let members = group.map_or(&[][..], Group::get_members);
    let context = group.map_or(FORWARD_NATIVELY, |_| get_session().contexts.allocate_context());
    let words = [context, members.len() as u64].into_iter().chain(members.iter().copied().map(u64::from));
    let world_size = get_session().endpoint.get_job().get_world_size();
    let (mut outgoing, mut incoming) =
        (Vec::from_iter(words.map(u64::to_le_bytes)), vec![[0; 8]; 2 + world_size as usize]);
    let mut send = post_send(STANDARD, describe_words(&mut outgoing), remote_leader, tag, &peer, false)?;
    let received = post_receive(describe_words(&mut incoming), remote_leader, tag, &peer)
        .and_then(|mut receive| wait_operation(&mut *receive).result);
    wait_operation(&mut *send).result.and(received)?;
    let mut description = Vec::from_iter(incoming.into_iter().map(u64::from_le_bytes));
    if group.is_none() || description[..2] == [FORWARD_NATIVELY, 0] {
        description = vec![FORWARD_NATIVELY, 0];
    } else if (1..=world_size.into()).contains(&description[1]) {
        description.truncate(2 + description[1] as usize);
        description[0] = description[0].min(context);
    } else {
        return Err(Error::new(ErrorClass::Tag, format!("another message with tag {tag} was pending on peer_comm")));
    }
    if peer.handle != peer_comm {
        native::free_comm(&mut Variable::new(peer.handle))?;
    }
    Ok(description)
}

native::declare_functions! {
    fn start_scatter = Iscatterv(input: Address, counts: &mut Array<i32>, starts: &mut Array<i32>, input_type: Datatype, output: Address, count: i32, output_type: Datatype, root: i32, comm: Comm) -> (request: Request);
}

/// Waits for a native collective, which uses `storage`. A failure among `members` ends the wait.
fn wait_for_collective<T>(request: Request, storage: T, members: &[u32]) -> Result<T> {
    record_native_use();
    let (mut operation, members) = (NativeOperation::new(request), group::create_rank_set(members));
    let find_failure = || Some(Err(get_session().endpoint.check_group(&members).err()?.into()));
    // A native collective cannot be cancelled, so its storage must stay valid after an error.
    let storage = ManuallyDrop::new(storage);
    wait_until(true, || operation.poll_completion().map(|completion| completion.result).or_else(find_failure))?;
    Ok(ManuallyDrop::into_inner(storage))
}

/// Sends the `bytes` of `leader` to each member of the native `comm` directly. A broadcast would need other members to
/// pass them on, and one that already knows a declared failure may never enter the call.
fn scatter_copies(comm: Comm, members: &[u32], leader: i32, mut bytes: Vec<[u8; 8]>) -> Result<Vec<[u8; 8]>> {
    let count = if members[leader as usize] == get_session().rank { members.len() as i32 } else { 0 };
    let (mut copies, data) = (bytes.repeat(count as usize), describe_words(&mut bytes));
    let (input, length) = (describe_words(&mut copies).address, data.count as i32);
    let mut counts = Array::from_values((0..count).map(|_| length));
    let mut starts = Array::from_values((0..count).map(|index| index * length));
    let request = start_scatter(
        input,
        &mut counts,
        &mut starts,
        data.datatype,
        data.address,
        length,
        data.datatype,
        leader,
        comm,
    )?;
    Ok(wait_for_collective(request, (bytes, copies, counts, starts), members)?.0)
}

/// Replaces `words` with those of `leader`. `group` is that of `comm`. A failure of a member ends the wait, as does one of
/// `remote_member`, which the members know after the first announcement.
fn broadcast_words(
    comm: &AnyCommunicator,
    group: &Group,
    leader: i32,
    remote_member: Option<u32>,
    words: &mut [u64],
) -> Result<()> {
    let mut bytes: Vec<[u8; 8]> = words.iter().map(|word| word.to_le_bytes()).collect();
    match (&comm.spanning, remote_member) {
        (Some(communicator), _) => {
            collective::broadcast_bytes(communicator, leader as usize, bytes.as_flattened_mut())?
        }
        (None, None) => bytes = scatter_copies(comm.handle, group.get_members(), leader, bytes)?,
        (None, Some(remote_member)) => {
            let data = describe_words(&mut bytes);
            let request = native::start_broadcast(data.address, data.count as i32, data.datatype, leader, comm.handle)?;
            bytes = wait_for_collective(request, bytes, &[group.get_members(), &[remote_member]].concat())?;
        }
    }
    words.iter_mut().zip(bytes).for_each(|(word, bytes)| *word = u64::from_le_bytes(bytes));
    Ok(())
}

/// Returns the rank of `remote_leader` in the native communicator of `peer`, which has the members at this site in order.
fn find_native_rank(peer: Comm, remote_leader: i32) -> Result<Option<i32>> {
    let Some(peer) = find_communicator(peer) else { return Ok(Some(remote_leader)) };
    let member = group::get_member(peer.get_peers(), remote_leader)?;
    let site_members = peer.all_members.get_site_members(get_session().site);
    Ok(site_members.iter().position(|candidate| *candidate == member).map(|index| index as i32))
}

/// Only the leaders know whether the remote group is at another site, so even native groups take this way.
pub fn create_intercommunicator(
    call: &Call,
    local: AnyCommunicator,
    leader: i32,
    peer: Comm,
    remote_leader: i32,
    tag: i32,
    output: Slot<Comm>,
) -> Result<()> {
    let Some(session) = find_session() else { return call.forward_natively() };
    let create_natively = |is_leader: bool| {
        if !is_leader {
            return call.forward_natively();
        }
        let Some(native_rank) = find_native_rank(peer, remote_leader)?.filter(|_| local.spanning.is_none()) else {
            // The other members are in the native call, which nothing else can end.
            let cause = "not supported across sites if a communicator has a member outside the job's MPI_COMM_WORLD";
            abort::abort_with_error(call.name, &Error::new(ErrorClass::Unsupported, cause));
        };
        output.write(native::create_intercomm(local.handle, leader, peer, native_rank, tag)?)
    };
    let group = match find_groups(&local)? {
        None if native::get_comm_rank(local.handle)? != leader => return create_natively(false),
        None => return exchange_descriptions(None, peer, remote_leader, tag).and_then(|_| create_natively(true)),
        Some((_, Some(_))) => return Err(Error::new(ErrorClass::Comm, "local_comm is an intercommunicator")),
        Some((group, None)) => group,
    };
    let is_leader = group::get_member(&group, leader)? == session.rank;
    let outcome =
        if is_leader { exchange_descriptions(Some(&group), peer, remote_leader, tag) } else { Ok(vec![0, 0]) };
    let mut description = outcome.clone().unwrap_or_else(|_| vec![LEADER_FAILED, 0]);
    description.resize(description.len().max(3), 0);
    track_leader_wait(|| broadcast_words(&local, &group, leader, None, &mut description[..3]))?;
    match description[0] {
        FORWARD_NATIVELY if is_leader || local.spanning.is_none() => return create_natively(is_leader),
        FORWARD_NATIVELY => {
            let cause = "peer_comm or the remote group has a member outside the job's MPI_COMM_WORLD";
            return Err(Error::new(ErrorClass::Comm, cause));
        }
        LEADER_FAILED => {
            return outcome
                .and(Err(Error::Failed(format!("local_leader {leader} did not reach the remote leader").into())));
        }
        _ => description.resize(2 + description[1] as usize, 0),
    }
    broadcast_words(&local, &group, leader, Some(description[2] as u32), &mut description[2..])?;
    let members: Vec<u32> = description[2..].iter().map(|member| *member as u32).collect();
    if let Some(member) = members.iter().find(|member| group.find_index(**member).is_some()) {
        return Err(Error::new(ErrorClass::Comm, format!("world rank {member} is in both groups")));
    }
    let remote_group = session.create_group(members);
    let create = || create_communicator(local.handle, description[0], group.clone(), Some(remote_group.clone()));
    let provisional = Communicator::new(get_abi().comm_null, description[0], group.clone(), Some(remote_group.clone()));
    if !provisional.all_members.spans_sites() {
        return output.write(create()?);
    }
    let agreement = Agreement::enter_constructor(&provisional, 0, 0)?;
    output.write(agreement.confirm_creation(create())?.0)
}

pub fn merge_intercommunicator(_call: &Call, parent: Spanning, is_high: i32, output: Slot<Comm>) -> Result<()> {
    parent.get_remote_group()?;
    output.write(split_groups(&parent, &parent.all_members, None, 0, (is_high != 0).into())?)
}
