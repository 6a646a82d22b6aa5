//! The test that payload passes the siblings of a drained relay. Idle connections carry only small packets, and outlive
//! a fault by seconds, so a status alone does not show that.

use std::time::{Duration, Instant};

use anyhow::ensure;
use farlink_config::Job;
use farlink_proto::{OperatorRequest, RelayStatus};
use farlink_relay::health::{Answer, Surveyor, find_dependent_ranks};

use super::lan_packets::{may_lose_large_packets, survey_with_lan_test};

/// The relays fill idle time with padding for this long after each request, and are then asked again.
const PADDING_DURATION: Duration = Duration::from_millis(100);
/// A path must deliver this many bytes in each direction during the test, which is more than a jumbo packet.
const MIN_DELIVERED_BYTES: u64 = 10_000;
/// The least time for the padding, even if the command's timeout ends earlier.
const MIN_TEST_DURATION: Duration = Duration::from_secs(1);

/// Checks that other relays carry payload for every rank that uses the relay of `status`. The error describes the obstacle.
pub(super) fn verify_other_routes(surveyor: &Surveyor, status: &RelayStatus, deadline: Instant) -> anyhow::Result<()> {
    let job = &surveyor.job;
    let siblings = job.sites[job.relays[status.relay].site].relays.clone().filter(|relay| *relay != status.relay);
    let (mut first_answers, lossy_relays) = survey_with_lan_test(surveyor, siblings, may_lose_large_packets);
    require_other_routes(job, status, &first_answers, "")?;
    lossy_relays.iter().for_each(|relay| first_answers[*relay] = None);
    let lossy_names = Vec::from_iter(lossy_relays.iter().map(|relay| job.relays[*relay].name.as_str())).join(", ");
    let cause = format!("; the LAN loses large packets between this machine and {lossy_names}");
    require_other_routes(job, status, &first_answers, &cause)?;

    let deadline = deadline.max(Instant::now() + MIN_TEST_DURATION);
    let is_tested = |relay: usize| relay != status.relay && matches!(first_answers[relay], Some(Ok(_)));
    let request_padding = || surveyor.ask_relays(&OperatorRequest::SendPadding(PADDING_DURATION), is_tested);
    // The survey may have taken seconds, and the job's short frames of that time prove nothing about large packets.
    let baseline = request_padding();
    let mut answers = baseline.clone();
    loop {
        require_other_routes(job, status, &answers, "")?;
        remove_idle_paths(&mut answers, &baseline);
        let cause =
            "; no large packets passed between the other relays (they were lost, or none were sent on a required path)";
        let result = require_other_routes(job, status, &answers, cause);
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        std::thread::sleep(PADDING_DURATION);
        answers = request_padding();
    }
}

fn require_other_routes(
    job: &Job,
    status: &RelayStatus,
    answers: &[Option<Answer>],
    cause: &str,
) -> anyhow::Result<()> {
    let ranks = find_dependent_ranks(job, status, answers);
    ensure!(
        ranks.is_empty(),
        "it is the only known route for {}, which its stop cuts off{cause}",
        ranks.describe_by_site(job)
    );
    Ok(())
}

/// Removes from `answers` each peer that has read or sent less than `MIN_DELIVERED_BYTES` since `first_answers`.
fn remove_idle_paths(answers: &mut [Option<Answer>], first_answers: &[Option<Answer>]) {
    for status in answers.iter_mut().flatten().flatten() {
        let first_peers = first_answers[status.relay].iter().flatten().flat_map(|first| &first.peers);
        status.peers.retain(|peer| {
            let first = first_peers.clone().find(|first| first.relay == peer.relay);
            first.is_some_and(|first| {
                peer.delivered_bytes >= first.delivered_bytes + MIN_DELIVERED_BYTES
                    && peer.received_bytes >= first.received_bytes + MIN_DELIVERED_BYTES
            })
        });
    }
}
