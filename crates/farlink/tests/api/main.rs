//! Runs the API with real relays: all ranks and relays are threads of the test, connected by loopback sockets.

mod budgets;
mod collectives;
#[allow(dead_code, reason = "the runtime's own tests use the rest")]
#[path = "../../../farlink-runtime/tests/common/mod.rs"]
mod deployment;
mod elements;
mod failures;
mod finalize;
mod outage;
mod point_to_point;
mod scopes;

use std::time::Duration;

use deployment::Deployment;
use farlink::{Communicator, JoinOptions, Session};

/// Ranks 0 to 2 are one site, and 3 and 4 the other. Rank 0 reaches 1 by shared memory, and 2 by TCP.
const RANK_COUNTS: [u32; 2] = [3, 2];
/// One peer of rank 0 on each path.
const PEERS: [u32; 3] = [1, 2, 3];
/// The number of `u64`s in a message that exceeds the send and receive budgets, and so waits for its receive.
const UNBUFFERED_COUNT: usize = 1 << 20;

fn start_deployment(failure_timeout: Duration) -> Deployment {
    Deployment::start_relays(&RANK_COUNTS, |job| {
        (job.failure_timeout, job.send_buffer, job.receive_buffer) = (failure_timeout, Some(4 << 20), 4 << 20);
    })
}

/// Runs `program` at every rank. A failed assertion ends the process, because the other ranks would wait for it.
fn run_sessions(deployment: &Deployment, program: impl Fn(Session) + Sync) {
    let options: Vec<_> = (0..deployment.job.get_world_size()).map(|rank| deployment.create_options(rank)).collect();
    run_sessions_with_options(&options, program);
}

fn run_sessions_with_options(options: &[JoinOptions], program: impl Fn(Session) + Sync) {
    deployment::map_in_parallel(options, |options| {
        let run_rank = || program(Session::join_with_options(options.clone()).unwrap());
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_rank)).unwrap_or_else(|_| std::process::exit(101));
    });
}

/// Runs `program` at every rank, and checks that no message is left over.
fn run_job(program: impl Fn(&Communicator) + Sync) {
    run_sessions(&start_deployment(Duration::from_secs(60)), |session| {
        program(&session.get_world());
        session.finalize_job().unwrap();
    });
}

fn generate_words(seed: u32, count: usize) -> Vec<u64> {
    (0..count as u64).map(|index| (index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ u64::from(seed)).collect()
}
