//! Creates communicators from one that spans sites. The blocking calls communicate as `agreement` describes.

use std::sync::Arc;

use farlink_collective::{Group, derive_context};

use super::agreement::{Agreement, Proposal, free_unconfirmed_handle, read_context};
use super::creation_tag::CreationTag;
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable};
use crate::abi::{Comm, ErrorClass, GroupHandle, Info, Request, Slot, get_abi};
use crate::failure::call_activity::suspend_call;
use crate::failure::native_creation::run_creation;
use crate::handlers::call::Call;
use crate::objects::communicator::{self, AnyCommunicator, Communicator, Spanning, combine_groups};
use crate::objects::group;
use crate::objects::retention::Retained;
use crate::state::session::get_session;
use crate::transfer::collective::{self, PendingBytes};
use crate::transfer::point_to_point::check_tag;
use crate::transfer::progress;
use crate::transfer::request::{self, Completion, NativeOperation, Operation};

/// Converts an error that the native library has returned on a private communicator, so that the call reports it.
fn convert_private_error(error: Error) -> Error {
    let Error::Reported(code) = error else { return error };
    let text = native::get_error_string(code).unwrap_or_else(|_| format!("error code {code}"));
    // The last line of MPICH's error stack has the cause.
    let cause = text.lines().last().unwrap_or_default();
    Error::new(ErrorClass::Other, format!("the native library cannot create the communicator: {cause}"))
}

/// Creates a native communicator of the world ranks `members`, whose errors return.
pub fn create_native_comm(members: &[u32], context: u64) -> Result<Comm> {
    let tag = CreationTag::reserve_tag(members, context)?;
    let comm = create_native_subset(get_session().creation_world, members, tag.0).map_err(convert_private_error)?;
    native::set_error_handler(comm, get_abi().get_errors_return()).map(|()| comm)
}

fn create_native_subset(parent: Comm, members: &[u32], tag: i32) -> Result<Comm> {
    let group = group::create_native_group(members)?;
    let comm = run_creation(members, || native::create_comm(parent, group, tag));
    group::free_native_group(group).and(comm)
}

/// Creates the communicator of groups on which all their members agree. If they are all at this site, it is native.
pub fn create_communicator(parent: Comm, context: u64, group: Group, remote_group: Option<Group>) -> Result<Comm> {
    let (session, all_members) = (get_session(), combine_groups(&group, remote_group.as_ref()));
    let handle = match &remote_group {
        Some(remote_group) if !all_members.spans_sites() => {
            crate::abi::open_mpi_fields::check_flag_access()?;
            // The libraries' leaders exchange messages with a fixed tag, so concurrent creations cannot share a peer.
            let peer = create_native_comm(all_members.get_members(), context)?;
            let remote_leader = all_members.find_index(remote_group.get_members()[0]).expect("it is a member") as i32;
            let members = all_members.get_members();
            // Open MPI orders concurrent creations by the id of `local`, which a split makes the same in both groups.
            let created = run_creation(members, || {
                let local = native::split_comm(peer, remote_leader, 0)?;
                let created = native::create_intercomm(local, 0, peer, remote_leader, 0);
                native::free_comm(&mut Variable::new(local)).and(created)
            });
            native::free_comm(&mut Variable::new(peer)).and(created).map_err(convert_private_error)?
        }
        _ => create_native_comm(all_members.get_site_members(session.site), context)?,
    };
    adopt_handle(parent, Communicator::new(handle, context, group, remote_group))
}

/// Returns the handle of a new communicator, which stays purely native unless it spans sites.
fn adopt_handle(parent: Comm, communicator: Communicator) -> Result<Comm> {
    let handle = communicator.handle;
    communicator::inherit_handler(parent, handle)?;
    if communicator.all_members.spans_sites() {
        communicator.register_communicator();
    }
    Ok(handle)
}

fn register_duplicate(parent: &Communicator, handle: Comm, context: u64) {
    let duplicate = Communicator::new(handle, context, parent.group.clone(), parent.remote_group.clone());
    duplicate.collectives.inherit_topology(&parent.collectives);
    duplicate.register_communicator();
}

/// Returns the handle that the native call writes to `output`.
fn forward_creation(call: &Call, parent: &Communicator, output: Slot<Comm>) -> Result<Comm> {
    run_creation(parent.all_members.get_site_members(get_session().site), || {
        // Open MPI runs each step of a creation as a collective on the parent. The agreement across sites has advanced a
        // pending `MPI_Comm_idup` by a different number of steps at each member, so this call's steps would not match.
        if get_abi().is_open_mpi {
            progress::wait_until(true, || (Arc::strong_count(&parent.duplication_token) == 1).then_some(()));
        }
        // Every member has entered, and the program's copy callbacks may take any time.
        suspend_call(|| call.forward_natively())
    })?;
    output.read()
}

/// The native call copies the attributes, the hints and the error handler.
pub fn duplicate_communicator(call: &Call, parent: Spanning, output: Slot<Comm>) -> Result<()> {
    let agreement = Agreement::enter_constructor(&parent, 0, 0)?;
    let created = forward_creation(call, &parent, output);
    let proposals = agreement.exchange_outcomes(&created);
    output.write(get_abi().comm_null)?;
    let handle = created?;
    // Also after an error, the delete callbacks of the copied attributes must get a communicator that spans sites.
    register_duplicate(&parent, handle, proposals.as_ref().unwrap_or(&agreement.site_proposals)[0].context);
    output.write(free_unconfirmed_handle(handle, proposals)?.0)
}

pub fn duplicate_with_info(call: &Call, parent: Spanning, _info: Info, output: Slot<Comm>) -> Result<()> {
    duplicate_communicator(call, parent, output)
}

struct Duplication {
    parent: Spanning,
    /// If the parent is freed meanwhile, MPICH deletes its attributes after it has been unregistered, and Open MPI crashes.
    _parent_handle: Retained<Comm>,
    handle: Comm,
    native: NativeOperation,
    native_result: Option<Result<()>>,
    parent_token: Option<Arc<()>>,
    agreement: PendingBytes,
    context: Option<Result<u64>>,
}

impl Operation for Duplication {
    fn poll_completion(&mut self) -> Option<Completion> {
        self.native_result = self.native_result.take().or_else(|| Some(self.native.poll_completion()?.result));
        self.parent_token.take_if(|_| self.native_result.is_some());
        self.context =
            self.context.take().or_else(|| Some(self.agreement.poll_bytes()?.map(|bytes| read_context(&bytes))));
        let context = match self.context.clone()? {
            Ok(context) => self.native_result.clone()?.map(|()| context),
            error => error,
        };
        if context.is_err() && !matches!(self.native_result, Some(Err(_))) {
            super::failed_duplications::FAILED_DUPLICATES.insert(self.handle, ());
        }
        if self.native_result.is_none() {
            let native = std::mem::replace(&mut self.native, NativeOperation::new(crate::abi::get_abi().request_null));
            super::failed_duplications::add_duplication(native, [self.parent.handle, self.handle]);
        }
        Some(context.map(|context| register_duplicate(&self.parent, self.handle, context)).into())
    }

    fn needs_polling(&self) -> bool {
        true
    }

    fn has_native_part(&self) -> bool {
        self.native_result.is_none()
    }
}

pub fn start_duplicate(call: &Call, parent: Spanning, output: Slot<Comm>, request: Slot<Request>) -> Result<()> {
    call.forward_natively()?;
    let context = get_session().contexts.allocate_context();
    let operation = Duplication {
        parent: parent.clone(),
        _parent_handle: Retained::new(parent.handle),
        handle: output.read()?,
        native: NativeOperation::new(request.read()?),
        native_result: None,
        parent_token: Some(parent.duplication_token.clone()),
        agreement: collective::start_duplication_allgather(&parent, &context.to_le_bytes()),
        context: None,
    };
    request::create_request(parent, Box::new(operation), request)
}

pub fn start_duplicate_with_info(
    call: &Call,
    parent: Spanning,
    _info: Info,
    output: Slot<Comm>,
    request: Slot<Request>,
) -> Result<()> {
    start_duplicate(call, parent, output, request)
}

/// Returns the proposals that have `color`, in the order of their new communicator.
fn select_proposals(proposals: &[Proposal], color: i32) -> Vec<Proposal> {
    let is_selected = |proposal: &&Proposal| proposal.color == color && color != get_abi().undefined;
    let mut selected = Vec::from_iter(proposals.iter().filter(is_selected).copied());
    selected.sort_by_key(|proposal| proposal.key);
    selected
}

fn share_site(group: &Group, remote_group: &Group) -> bool {
    let has_both = |site| [group, remote_group].iter().all(|group| !group.get_site_members(site).is_empty());
    (0..get_session().endpoint.get_job().sites.len()).any(has_both)
}

/// Does the work of `MPI_Comm_split`. The result may be null, native or spanning.
pub fn create_split(parent: &Communicator, color: i32, key: i32) -> Result<Comm> {
    split_groups(parent, &parent.group, parent.remote_group.as_ref(), color, key)
}

/// Splits the members of `parent` as if they formed `group` and `remote_group`.
pub(super) fn split_groups(
    parent: &Communicator,
    group: &Group,
    remote_group: Option<&Group>,
    color: i32,
    key: i32,
) -> Result<Comm> {
    let (agreement, null) = (Agreement::enter_constructor(parent, color, key)?, get_abi().comm_null);
    // If a site has members of both groups, the kind and the order of its native communicator depend on the other sites.
    let needs_all_proposals = remote_group.is_some_and(|remote_group| share_site(group, remote_group));
    let site_proposals = select_proposals(&agreement.site_proposals, color);
    let site_members = Vec::from_iter(site_proposals.iter().map(|proposal| proposal.member));
    let first_proposal = site_proposals.first().filter(|_| !needs_all_proposals);
    let created = first_proposal.map_or(Ok(null), |first| create_native_comm(&site_members, first.context));
    let (handle, proposals) = agreement.confirm_creation(created)?;

    let proposals = select_proposals(&proposals, color);
    let select_members = |group: &Group| {
        let members = proposals.iter().map(|proposal| proposal.member);
        get_session().create_group(members.filter(|member| group.find_index(*member).is_some()).collect())
    };
    let (group, remote_group) = (select_members(group), remote_group.map(select_members));
    let is_member = group.get_size() > 0 && remote_group.as_ref().is_none_or(|group| group.get_size() > 0);
    if needs_all_proposals {
        let created = is_member.then(|| create_communicator(parent.handle, proposals[0].context, group, remote_group));
        return Ok(agreement.confirm_creation(created.unwrap_or(Ok(null)))?.0);
    }
    if is_member {
        return adopt_handle(parent.handle, Communicator::new(handle, proposals[0].context, group, remote_group));
    }
    if handle != null {
        communicator::free_handle(handle)?;
    }
    Ok(null)
}

pub fn split_by_color(_call: &Call, parent: Spanning, color: i32, key: i32, output: Slot<Comm>) -> Result<()> {
    if color < 0 && color != get_abi().undefined {
        return Err(Error::new(ErrorClass::Argument, format!("color is negative: {color}")));
    }
    output.write(create_split(&parent, color, key)?)
}

/// A hardware resource lies within a site, so the native result is that of an intracommunicator.
pub fn split_by_type(
    call: &Call,
    parent: Spanning,
    kind: i32,
    key: i32,
    _info: Info,
    output: Slot<Comm>,
) -> Result<()> {
    let agreement = Agreement::enter_constructor(&parent, 0, 0)?;
    if kind > get_abi().last_hardware_split_type {
        let cause = format!("not supported with split_type {kind} on a communicator that spans sites");
        return Err(Error::new(ErrorClass::Unsupported, cause));
    }
    let created = forward_creation(call, &parent, output);
    output.write(get_abi().comm_null)?;
    let (handle, _) = agreement.confirm_creation(created)?;
    if parent.remote_group.is_none() {
        return output.write(handle);
    }
    let mut color = get_abi().undefined;
    if handle != get_abi().comm_null {
        color = super::find_groups(&AnyCommunicator { handle, spanning: None })?
            .map_or(color, |(group, _)| group.get_members()[0] as i32);
        native::free_comm(&mut Variable::new(handle))?;
    }
    output.write(create_split(&parent, color, key)?)
}

/// Returns the members of `handle`, which must all be in the group of `parent`.
fn get_subgroup(parent: &Communicator, handle: GroupHandle) -> Result<Group> {
    let group = group::get_members(handle)?;
    match group.get_members().iter().find(|member| parent.group.find_index(**member).is_none()) {
        Some(member) => Err(Error::new(ErrorClass::Group, format!("world rank {member} is in group but not in comm"))),
        None => Ok(group),
    }
}

/// Returns the parent if it spans sites. A native one cannot contain a group that does.
fn find_parent(comm: AnyCommunicator, group: GroupHandle) -> Result<Option<Spanning>> {
    if comm.spanning.is_none() && group::has_remote_member(group) {
        return Err(Error::new(ErrorClass::Group, "group has members at another site, but comm has none"));
    }
    Ok(comm.spanning)
}

pub fn create_from_group(call: &Call, comm: AnyCommunicator, group: GroupHandle, output: Slot<Comm>) -> Result<()> {
    let Some(parent) = find_parent(comm, group)? else { return call.forward_natively() };
    let group = get_subgroup(&parent, group)?;
    let (color, key) = match group.find_index(get_session().rank) {
        None => (get_abi().undefined, 0),
        Some(index) if parent.remote_group.is_some() => (0, index as i32),
        // The members of an intracommunicator may pass different, disjoint groups.
        Some(index) => (group.get_members()[0] as i32, index as i32),
    };
    output.write(create_split(&parent, color, key)?)
}

pub fn create_among_group(
    call: &Call,
    comm: AnyCommunicator,
    group: GroupHandle,
    tag: i32,
    output: Slot<Comm>,
) -> Result<()> {
    let Some(parent) = find_parent(comm, group)? else { return call.forward_natively() };
    check_tag(tag)?;
    let (session, group) = (get_session(), get_subgroup(&parent, group)?);
    if group.find_index(session.rank).is_none() {
        return output.write(get_abi().comm_null);
    }
    // Calls with the same arguments share this context. They cannot be concurrent, so their messages match in order.
    let words = group.get_members().iter().copied().chain([tag as u32]);
    let provisional =
        Communicator::new(get_abi().comm_null, derive_context(parent.context, words), group.clone(), None);
    let agreement = Agreement::enter_constructor(&provisional, 0, 0)?;
    // Open MPI creates communicators in the order of their parents. With the private parent, this call would deadlock
    // against an MPI_Comm_idup that only some members have started. MPICH 4.0 needs the parent's group to exist.
    let created = native::get_comm_group(parent.handle)
        .and_then(group::free_native_group)
        .and_then(|()| create_native_subset(parent.handle, group.get_site_members(session.site), tag));
    let (handle, proposals) = agreement.confirm_creation(created)?;
    output.write(adopt_handle(parent.handle, Communicator::new(handle, proposals[0].context, group, None))?)
}
