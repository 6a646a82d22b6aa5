//! This process's part in the job, from `MPI_Init` on.

use std::ops::Range;
use std::sync::OnceLock;

use farlink_codec::ByteOrder;
use farlink_collective::{ContextAllocator, Group};
use farlink_runtime::Endpoint;
use parking_lot::Mutex;

use super::formats::FormatDifferences;
use crate::abi::{Comm, GroupHandle};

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
    pub agreement: OnceLock<Agreement>,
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
    /// Whether the native library carries the messages between the hosts of this site.
    pub has_native_channel: bool,
}

pub static SESSION: OnceLock<Session> = OnceLock::new();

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
