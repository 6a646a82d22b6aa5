//! What `farlink status` reports about a stall between other sites.

use crate::fixture::{Deployment, assert_contains};
use crate::ranks::join_ranks;

#[test]
fn status_at_a_third_site_reports_a_cut_between_the_other_two() {
    let mut deployment = Deployment::new([1, 1], [1, 1]);
    deployment.add_site("land");
    let closed_address = deployment.reserve_port();
    // Only the atmosphere's relay can dial, so its copy of the job decides whether the link works.
    let [ocean_job, cut_job] = [1, 0].map(|relay| {
        let mut job = deployment.job.clone();
        job.relays[relay].wan_address = closed_address.into();
        job
    });
    let _relays = [deployment.start_relay_with(&ocean_job, 0, &[]), deployment.start_relay(2)];
    let mut atmosphere = deployment.start_relay(1);
    let _ranks = join_ranks(&deployment);
    let arguments = ["status", "--site", "land"];
    deployment.wait_for_command_output(&arguments, "HEALTHY: running, 3 of 3");

    drop(atmosphere);
    atmosphere = deployment.start_relay_with(&cut_job, 1, &[]);
    for sites in ["atmosphere to ocean", "ocean to atmosphere"] {
        deployment.wait_for_command_output(&arguments, &format!("the link from {sites} has made no progress"));
    }
    assert_contains(&deployment.run_command(&arguments, 1), "STALLED: the link from");

    drop(atmosphere);
    let _atmosphere = deployment.start_relay(1);
    deployment.wait_for_command_output(&arguments, "HEALTHY: running, 3 of 3");
}
