//! A rank's membership of a job.

use std::sync::Arc;

use farlink_collective::{ContextAllocator, WORLD_CONTEXT};
use farlink_runtime::Endpoint;

use crate::tracking::{FINALIZE, track_wait};
use crate::{Communicator, Error, Job, JoinOptions, RankStatistics, Result, StartError, Status};

/// The state that all communicators of a session share.
pub(crate) struct Process {
    pub endpoint: Endpoint,
    pub contexts: ContextAllocator,
}

/// One rank's membership of a job, from join to finalize.
///
/// Background threads send, acknowledge and heartbeat while the program computes. A process that ends without
/// [`finalize_job`](Self::finalize_job) has died, as far as the other ranks are concerned.
#[derive(Debug)]
pub struct Session {
    world: Communicator,
}

impl Session {
    /// Joins the job that `farlink exec` or `farlink run` started this process for.
    ///
    /// Blocks until every rank at every site has joined, for at most the job's `join_timeout`.
    #[doc(alias = "init")]
    pub fn join_job() -> Result<Self, StartError> {
        Self::join_with_options(JoinOptions::from_environment()?)
    }

    /// Like [`join_job`](Self::join_job), but reads no environment variable or file. Several ranks may share a process.
    pub fn join_with_options(options: JoinOptions) -> Result<Self, StartError> {
        let endpoint = Endpoint::join(options)?;
        let members = (0..endpoint.get_job().get_world_size()).collect();
        let contexts = ContextAllocator::new(endpoint.get_rank());
        let process = Process { endpoint, contexts };
        Ok(Self { world: Communicator::new(Arc::new(process), WORLD_CONTEXT, members) })
    }

    /// Returns the communicator of all ranks, numbered in the order of the job file's sites.
    pub fn get_world(&self) -> Communicator {
        self.world.clone()
    }

    /// Returns the job file's contents.
    pub fn get_job(&self) -> &Job {
        self.world.get_endpoint().get_job()
    }

    /// Returns the index of this rank's site in [`Job::sites`].
    pub fn get_site_index(&self) -> usize {
        self.get_job().find_site_of_rank(self.world.get_rank())
    }

    /// Returns this rank's wide-area counters.
    pub fn get_statistics(&self) -> RankStatistics {
        self.world.get_endpoint().get_statistics()
    }

    /// Fails every pending and later cross-site operation, at every rank, with [`Cause::Revoked`](crate::Cause).
    ///
    /// Traffic inside each site continues. A rank that sees a failure calls this so that all ranks write a checkpoint.
    pub fn revoke_job(&self) {
        self.world.get_endpoint().revoke_job();
    }

    /// Leaves the job. Waits until this rank's messages have arrived and every live rank has finalized.
    ///
    /// Unmatched receives are cancelled, and later operations fail with [`Error::Finalized`].
    ///
    /// # Errors
    ///
    /// A failure of any rank or link of the job, an unreceived message above 64 KiB at any rank, the failure of a send that
    /// no other call has reported, or [`Error::UnreceivedMessages`]. The session is finalized in each case.
    pub fn finalize_job(self) -> Result<()> {
        let endpoint = self.world.get_endpoint();
        let report = track_wait(endpoint, &FINALIZE, || endpoint.finalize());
        match (report.error, report.unreceived_message_count) {
            (Some(error), _) => Err(Error::from_endpoint(error, Status::from_world_envelope)),
            (None, 0) => Ok(()),
            (None, count) => Err(Error::UnreceivedMessages { count }),
        }
    }
}
