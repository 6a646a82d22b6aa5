//! Joins the job in `MPI_Init`, and leaves it in `MPI_Finalize`.

use std::net::ToSocketAddrs;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};

use farlink_codec::ByteOrder;
use farlink_collective::{ContextAllocator, Group, WORLD_CONTEXT};
use farlink_config::Job;
use farlink_runtime::{Endpoint, JoinOptions};
use parking_lot::Mutex;

use crate::abi::{
    Address, Comm, ErrorClass, GroupHandle, Slot, check_fortran_library, compute_library_checksum, get_abi,
    redirect_native_symbols,
};
use crate::background_finalize::finalize_in_background;
use crate::call::Call;
use crate::communicator::{Communicator, verify_private_structures};
use crate::datatype::{FormatDifferences, Formats};
use crate::error::{Error, Result, check_code};
use crate::native;
use crate::progress;
use crate::request::{complete_freed_requests, handle_pool};
use crate::{
    abort, call_activity, collective, environment, error_handler, launcher, thread_activity, world_attributes,
};

/// This process's part in the job.
pub struct Session {
    pub endpoint: Endpoint,
    /// World rank.
    pub rank: u32,
    pub site: usize,
    /// The world ranks of this site. The native `MPI_COMM_WORLD` has them in order.
    pub site_ranks: Range<u32>,
    pub site_group: GroupHandle,
    /// A duplicate of the native `MPI_COMM_WORLD`, whose errors are always fatal.
    pub private_world: Comm,
    /// Another duplicate, whose errors return. It is the parent of the native communicators that Farlink creates.
    pub creation_world: Comm,
    /// A duplicate of `MPI_COMM_SELF`, whose errors return. It exists from the start, because Open MPI would order a
    /// later creation behind a pending `MPI_Comm_idup`.
    pub validation_comm: Mutex<Comm>,

    pub contexts: ContextAllocator,
    /// Whether the program may make MPI calls from several threads at once.
    pub has_concurrent_calls: bool,
    agreement: OnceLock<Agreement>,
}

/// What the sites' MPI libraries and processors have in common.
pub struct Agreement {
    /// `MPI_TAG_UB`: the least of the sites' bounds.
    pub tag_bound: i32,
    /// `MPI_APPNUM`: the programs are numbered through the sites in order.
    pub application_number: i32,
    pub byte_orders_differ: bool,
    pub formats: FormatDifferences,
    /// Whether some rank's native library has another version, path or build than that of this one.
    pub libraries_differ: bool,
    /// Whether a rank of another site may have the processor name of this one.
    pub is_name_shared: bool,
    /// Whether `Session::has_concurrent_calls` holds at any rank of this site.
    pub has_threaded_rank: bool,
}

static SESSION: OnceLock<Session> = OnceLock::new();
static FINALIZE_CODE: AtomicI32 = AtomicI32::new(0);
static HAS_LEFT_JOB: AtomicBool = AtomicBool::new(false);

/// Returns the session, unless MPI is not initialized or the program runs without `farlink exec`.
pub fn find_session() -> Option<&'static Session> {
    SESSION.get()
}

/// Returns the session. A spanning communicator or group exists only if there is one.
#[inline]
pub fn get_session() -> &'static Session {
    SESSION.get().expect("MPI_Init has joined the job")
}

impl Session {
    #[inline]
    pub fn get_agreement(&self) -> &Agreement {
        self.agreement.get().expect("MPI_Init has exchanged the sites' properties")
    }

    /// Returns whether this process converts the messages of spanning communicators.
    #[inline(always)]
    pub fn converts_messages(&self) -> bool {
        ByteOrder::NATIVE == ByteOrder::Big && self.get_agreement().byte_orders_differ
    }

    pub fn has_failure(&self) -> bool {
        self.endpoint.get_wide_area().get_failure_count() > 0
    }

    /// Creates the group of distinct world ranks.
    pub fn create_group(&self, members: Vec<u32>) -> Group {
        Group::new(members, |rank| self.endpoint.get_job().find_site_of_rank(rank))
    }
}

/// Returns whether this process is a rank. A program that a rank has started runs natively.
pub fn is_launched() -> bool {
    std::env::var_os("FARLINK_CONFIG").is_some() && farlink_config::preload::claim_rank()
}

/// Makes the C library load its name service modules on this thread. In a constructor, this one holds the dynamic linker's
/// lock, for which a lookup thread would wait. The name is malformed, so no module has it, and no DNS query is sent.
fn load_name_services(job: &Job) {
    if job.relays.iter().any(|relay| matches!(relay.lan_address, farlink_config::Address::Name { .. })) {
        let _ = ("farlink..invalid", 0).to_socket_addrs();
    }
}

fn join_job() -> Result<()> {
    let world = get_abi().comm_world;
    let create_error = |cause: String| Error::new(ErrorClass::Other, cause);
    let mut options = JoinOptions::from_environment().map_err(|error| create_error(error.to_string()))?;
    let (rank, site) = (options.rank, options.job.find_site_of_rank(options.rank));
    let (site_name, site_ranks) = (&options.job.sites[site].name, options.job.sites[site].ranks.clone());
    let (native_rank, native_size) = (native::get_comm_rank(world)?, native::get_comm_size(world)?);
    if (native_rank as u32, native_size as usize) != (rank - site_ranks.start, site_ranks.len()) {
        return Err(create_error(format!(
            "this process is rank {native_rank} of {native_size} in the site's MPI, but rank {} of {} at site {site_name:?} \
             in the job file; start `farlink exec` with the MPI's own launcher, as in `mpirun -np {1} farlink exec ...`",
            rank - site_ranks.start,
            site_ranks.len(),
        )));
    }
    load_name_services(&options.job);
    error_handler::install_fatal_handler()?;
    verify_private_structures()?;
    // MPICH 4.0.2 sets the status that its operations with MPI_PROC_NULL share only in this call, which Farlink may not
    // forward.
    let (null, byte) = (get_abi().proc_null, get_abi().byte);
    native::exchange_messages(Address::NULL, 0, byte, null, 0, Address::NULL, 0, byte, null, 0, world)?;
    let private_world = native::duplicate_comm(world)?;
    options.submission = Some(crate::submission::broadcast_submission(private_world)?);
    let creation_world = native::duplicate_comm(world)?;
    native::set_error_handler(creation_world, get_abi().get_errors_return())?;
    let validation_comm = native::duplicate_comm(get_abi().comm_self)?;
    native::set_error_handler(validation_comm, get_abi().get_errors_return())?;
    let session = Session {
        rank,
        site,
        site_ranks,
        // MPICH 4.0 crashes in MPI_Comm_create_group unless the parent's group has been requested.
        site_group: native::get_comm_group(creation_world)?,
        private_world,
        creation_world,
        validation_comm: Mutex::new(validation_comm),
        contexts: ContextAllocator::new(rank),
        has_concurrent_calls: native::get_thread_level()? == get_abi().thread_multiple,
        agreement: OnceLock::new(),
        endpoint: Endpoint::join(options).map_err(|error| create_error(error.to_string()))?,
    };
    let session = SESSION.get_or_init(|| session);
    abort::start_watching()?;
    let group = session.create_group((0..session.endpoint.get_job().get_world_size()).collect());
    let communicator = Communicator::new(world, WORLD_CONTEXT, group, None);
    let agreement = exchange_properties(&communicator)?;
    session.agreement.get_or_init(|| agreement);
    communicator.register_communicator();
    environment::correct_process_count(get_abi().info_env)?;

    // MPICH's finalize deletes the attributes of MPI_COMM_SELF and then those of MPI_COMM_WORLD, the oldest one last. So
    // the program's own callbacks can still communicate across sites. For Open MPI, see `world_attributes`.
    if get_abi().is_open_mpi { Ok(()) } else { native::add_delete_callback(world, leave_job) }
}

fn exchange_properties(world: &Communicator) -> Result<Agreement> {
    let session = get_session();
    let [tag_key, _, application_key, _] = get_abi().get_attribute_keys();
    let [tag_bound, application_number] = [tag_key, application_key].map(native::find_world_attribute);
    let application_number = application_number?.unwrap_or(0).max(0);
    let formats = Formats::measure_formats(session.creation_world)?;
    let properties = [
        tag_bound?.unwrap_or(32767),
        application_number,
        (ByteOrder::NATIVE == ByteOrder::Big).into(),
        formats.compute_checksum() as i32,
        environment::get_native_name()?.iter().fold(0i32, |hash, byte| hash.wrapping_mul(257) ^ i32::from(*byte)),
        session.has_concurrent_calls.into(),
        compute_library_checksum() as i32,
    ];
    let bytes =
        collective::start_allgather_bytes(world, properties.map(i32::to_le_bytes).as_flattened()).wait_for_bytes()?;
    let values: Vec<i32> = bytes.as_chunks().0.iter().copied().map(i32::from_le_bytes).collect();
    let rows = values.as_chunks::<7>().0;
    let count_programs = |ranks: Range<u32>| ranks.map(|rank| rows[rank as usize][1] + 1).max().unwrap_or(0);
    let earlier_sites = &session.endpoint.get_job().sites[..session.site];
    Ok(Agreement {
        tag_bound: rows.iter().map(|row| row[0]).min().unwrap_or(properties[0]),
        application_number: application_number
            + earlier_sites.iter().map(|site| count_programs(site.ranks.clone())).sum::<i32>(),
        byte_orders_differ: rows.iter().any(|row| row[2] != properties[2]),
        formats: FormatDifferences::exchange_formats(world, formats, rows.iter().map(|row| row[3] as u32))?,
        libraries_differ: rows.iter().any(|row| row[6] != properties[6]),
        is_name_shared: (0..)
            .zip(rows)
            .any(|(rank, row)| row[4] == properties[4] && !session.site_ranks.contains(&rank)),
        has_threaded_rank: session.site_ranks.clone().any(|rank| rows[rank as usize][5] != 0),
    })
}

/// Waits until the job's messages have arrived, which includes those for receives whose requests the program has freed.
/// Only the first call has an effect.
extern "C-unwind" fn leave_job() -> i32 {
    if HAS_LEFT_JOB.load(Ordering::Relaxed) {
        return 0;
    }
    let endpoint = &get_session().endpoint;
    world_attributes::delete_attributes();
    endpoint.begin_staged_finalize();
    let report = call_activity::track_finalize(|| progress::wait_until(false, || endpoint.get_finalize_report()));
    HAS_LEFT_JOB.store(true, Ordering::Relaxed);
    complete_freed_requests();
    handle_pool::free_unused_handles();
    if report.unreceived_message_count > 0 {
        abort::print_line(&format!(
            "warning: rank {} did not receive {} messages",
            endpoint.get_rank(),
            report.unreceived_message_count
        ));
    }
    if let Some(error @ farlink_proto::Error::Failed(cause)) = &report.error {
        let code = error_handler::raise_error("MPI_Finalize", Some(get_abi().comm_world), error.clone().into());
        FINALIZE_CODE.store(code, Ordering::Relaxed);
        abort::limit_native_finalize(cause);
    } else {
        // This rank's outcome is final. The local path still reports the loss of a rank that the native library needs.
        endpoint.get_wide_area().set_failure_handler(|_| {});
    }
    launcher::retain_connection();
    0
}

/// Initializes the native library and joins the job.
pub fn initialize_session(call: &Call) -> Result<()> {
    native::remove_initialization_guard();
    farlink_config::preload::mark_initialization();
    let redirection = redirect_native_symbols()
        .and_then(|()| check_fortran_library())
        .map_err(|cause| Error::new(ErrorClass::Other, cause));
    thread_activity::record_native_threads(|| call.forward_natively())?;
    // A spawned process may inherit the environment, but is not a rank of the job.
    if is_launched() && native::get_parent()? == get_abi().comm_null {
        redirection.and_then(|()| join_job()).unwrap_or_else(|error| abort::abort_with_error(call.name, &error));
    }
    Ok(())
}

/// Serves the other functions that read the native library's settings.
pub fn forward_without_guard(call: &Call) -> Result<()> {
    native::remove_initialization_guard();
    call.forward_natively()
}

/// MPICH's finalize returns early after the error of a delete callback, and does nothing while an MPI session is open. So
/// it may not have called `leave_job`.
pub fn finalize_session(call: &Call) -> Result<()> {
    if find_session().is_some()
        && get_abi().is_open_mpi
        && let Err(cause) = check_fortran_library()
    {
        abort::abort_with_error(call.name, &Error::new(ErrorClass::Other, cause));
    }
    if find_session().is_some() && get_abi().is_open_mpi {
        leave_job();
    }
    let result = launcher::run_native_finalize(|| call.forward_natively());
    let Some(session) = find_session() else { return result };
    let is_library_finalized = result.is_ok() && HAS_LEFT_JOB.load(Ordering::Relaxed);
    leave_job();
    let code = FINALIZE_CODE.load(Ordering::Relaxed);
    if !is_library_finalized {
        // The site's other ranks may wait in their native finalize until this one ends its MPI session, or exits.
        finalize_in_background(&session.endpoint);
    } else if let (Some(farlink_proto::Error::Failed(cause)), 0) = (session.endpoint.finalize().error, code) {
        abort::end_finalized_site(&cause);
    }
    abort::stop_watching();
    check_code(code).and(result)
}

/// Serves the functions that describe a process set. The native library knows only this site's part of any but one.
pub fn check_process_set(call: &Call, _session: Address, name: Slot<u8>, _output: Address) -> Result<()> {
    // The native call checks the name.
    call.forward_natively()?;
    let is_self = b"mpi://SELF\0"
        .iter()
        .enumerate()
        .all(|(index, byte)| name.read_at(index).is_ok_and(|found| found.eq_ignore_ascii_case(byte)));
    if is_self || !is_launched() {
        return Ok(());
    }
    Err(Error::new(ErrorClass::Unsupported, "not supported across sites for a process set other than mpi://SELF"))
}
