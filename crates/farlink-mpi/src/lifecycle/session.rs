//! Joins the job in `MPI_Init`, and leaves it in `MPI_Finalize`.

use std::net::ToSocketAddrs;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};

use farlink_codec::ByteOrder;
use farlink_collective::{ContextAllocator, WORLD_CONTEXT};
use farlink_config::Job;
use farlink_runtime::{Endpoint, JoinOptions};
use parking_lot::Mutex;

use super::environment;
use super::site_paths::{self, ChannelSetting};
use crate::abi::error::{Error, Result};
use crate::abi::open_mpi_fields::verify_private_structures;
use crate::abi::{Address, ErrorClass, get_abi, native, world_attributes};
use crate::failure::{abort, call_activity, error_handler, launcher};
use crate::loader::compute_library_checksum;
use crate::objects::communicator::Communicator;
use crate::state::formats::{FormatDifferences, Formats};
use crate::state::session::{Agreement, SESSION, Session, get_session};
use crate::transfer::request::{complete_freed_requests, handle_pool};
use crate::transfer::{collective, progress};

pub static FINALIZE_CODE: AtomicI32 = AtomicI32::new(0);
pub static HAS_LEFT_JOB: AtomicBool = AtomicBool::new(false);

/// Makes the C library load its name service modules on this thread. In a constructor, this one holds the dynamic linker's
/// lock, for which a lookup thread would wait. The name is malformed, so no module has it, and no DNS query is sent.
fn load_name_services(job: &Job) {
    if job.relays.iter().any(|relay| matches!(relay.lan_address, farlink_config::Address::Name { .. })) {
        let _ = ("farlink..invalid", 0).to_socket_addrs();
    }
}

pub fn join_job() -> Result<()> {
    let world = get_abi().comm_world;
    let create_error = |cause: String| Error::new(ErrorClass::Other, cause);
    let mut options = JoinOptions::from_environment().map_err(|error| create_error(error.to_string()))?;
    let channel_setting = ChannelSetting::read_variable(&mut options).map_err(create_error)?;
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
    options.submission = Some(super::submission::broadcast_submission(private_world)?);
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
    session.endpoint.set_name_source(crate::objects::communicator::names::find_name);
    abort::start_watching()?;
    let group = session.create_group((0..session.endpoint.get_job().get_world_size()).collect());
    let communicator = Communicator::new(world, WORLD_CONTEXT, group, None);
    let agreement = exchange_properties(&communicator, channel_setting)?;
    if session.agreement.get_or_init(|| agreement).has_native_channel {
        site_paths::open_native_channel()?;
    }
    communicator.register_communicator();
    environment::correct_process_count(get_abi().info_env)?;

    // MPICH's finalize deletes the attributes of MPI_COMM_SELF and then those of MPI_COMM_WORLD, the oldest one last. So
    // the program's own callbacks can still communicate across sites. For Open MPI, see `world_attributes`.
    if get_abi().is_open_mpi { Ok(()) } else { native::add_delete_callback(world, leave_job) }
}

fn exchange_properties(world: &Communicator, channel_setting: ChannelSetting) -> Result<Agreement> {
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
        channel_setting.allows_channel().into(),
    ];
    let bytes =
        collective::start_allgather_bytes(world, properties.map(i32::to_le_bytes).as_flattened()).wait_for_bytes()?;
    let values: Vec<i32> = bytes.as_chunks().0.iter().copied().map(i32::from_le_bytes).collect();
    let rows = values.as_chunks::<8>().0;
    let count_programs = |ranks: Range<u32>| ranks.map(|rank| rows[rank as usize][1] + 1).max().unwrap_or(0);
    let earlier_sites = &session.endpoint.get_job().sites[..session.site];
    Ok(Agreement {
        tag_bound: rows.iter().map(|row| row[0]).min().unwrap_or(properties[0]),
        application_number: application_number
            + earlier_sites.iter().map(|site| count_programs(site.ranks.clone())).sum::<i32>(),
        byte_orders_differ: rows.iter().any(|row| row[2] != properties[2]),
        formats: FormatDifferences::exchange_formats(
            formats,
            rows.iter().map(|row| row[3] as u32),
            |bytes, lengths| collective::start_varying_allgather(world, bytes, lengths).wait_for_bytes(),
        )?,
        libraries_differ: rows.iter().any(|row| row[6] != properties[6]),
        is_name_shared: (0..)
            .zip(rows)
            .any(|(rank, row)| row[4] == properties[4] && !session.site_ranks.contains(&rank)),
        has_threaded_rank: session.site_ranks.clone().any(|rank| rows[rank as usize][5] != 0),
        has_native_channel: session.site_ranks.clone().all(|rank| rows[rank as usize][7] != 0),
    })
}

/// Waits until the job's messages have arrived, which includes those for receives whose requests the program has freed.
/// Only the first call has an effect.
pub extern "C-unwind" fn leave_job() -> i32 {
    if HAS_LEFT_JOB.load(Ordering::Relaxed) {
        return 0;
    }
    let endpoint = &get_session().endpoint;
    world_attributes::delete_attributes();
    endpoint.begin_staged_finalize();
    let report = call_activity::track_finalize(|| progress::wait_until(false, || endpoint.get_finalize_report()));
    HAS_LEFT_JOB.store(true, Ordering::Relaxed);
    progress::native_channel::close_channel();
    site_paths::print_statistics();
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
