//! Open bugs of ranks behind scripts. Each test passes while its bug shows.

use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Signal, kill_process};

use crate::fixture::Deployment;
use crate::site_process::{RANK_COMMAND, join_with_script, read_pid};

/// The run should be `FAILED` at once.
#[test]
fn known_issue_exit_of_a_rank_whose_script_goes_on_is_only_a_silence() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let _relays = deployment.start_relays();
    let _sites = join_with_script(&deployment, &format!("{RANK_COMMAND} & echo $! > pid; wait; sleep 600"));
    kill_process(read_pid(&deployment).unwrap(), Signal::KILL).unwrap();
    sleep(Duration::from_secs(4));
    deployment.wait_for_report("STALLED: no relay hears rank 0 of site ocean");
}
