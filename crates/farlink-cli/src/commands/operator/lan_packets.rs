//! The test of full-size packets between this machine and the relays of its site. A status request fits a short packet.

use std::thread;
use std::time::{Duration, Instant};

use farlink_net::OperatorClient;
use farlink_proto::{ConnectError, Network, OperatorRequest};
use farlink_relay::health::{Answer, Condition, Finding, JobHealth, Subject, Surveyor};

/// Longer than a jumbo packet.
const ECHO_LENGTH: usize = 10_000;

/// Asks the relays for the job's health. With `surveyor.site`, it tests that site's LAN meanwhile.
pub(super) fn survey_health(surveyor: &Surveyor) -> JobHealth {
    let job = &surveyor.job;
    let relays = surveyor.site.map_or(0..0, |site| job.sites[site].relays.clone());
    let (answers, lossy_relays) = survey_with_lan_test(surveyor, relays.clone(), loses_large_packets);
    let mut health = JobHealth::evaluate_answers(job, &answers);
    let has_route = relays.clone().any(|relay| matches!(answers[relay], Some(Ok(_))) && !lossy_relays.contains(&relay));
    let is_stalled = !has_route && health.ranks.phase == "running";
    let condition = if is_stalled { Condition::Stalled } else { Condition::Degraded };
    for relay in lossy_relays.into_iter().map(|relay| &job.relays[relay]) {
        let message = format!(
            "between this machine and relay {} at {}, small packets pass but large packets are lost (give the site's \
             nodes, switches and gateways one MTU)",
            relay.name, relay.lan_address
        );
        health.add_finding(Finding { condition, subject: Subject::Path, message });
    }
    health
}

/// Returns the answers of the surveyed relays, and those of `relays` for which `has_fault` holds meanwhile.
pub(super) fn survey_with_lan_test(
    surveyor: &Surveyor,
    relays: impl Iterator<Item = usize>,
    has_fault: fn(&Surveyor, usize) -> bool,
) -> (Vec<Option<Answer>>, Vec<usize>) {
    thread::scope(|scope| {
        let start_test = |relay| scope.spawn(move || has_fault(surveyor, relay).then_some(relay));
        let tests = Vec::from_iter(relays.map(start_test));
        let answers = surveyor.collect_answers();
        (answers, Vec::from_iter(tests.into_iter().filter_map(|test| test.join().expect("the test does not panic"))))
    })
}

/// Returns whether `relay` answers a short request in the first third of the timeout, and no long one in the rest.
fn loses_large_packets(surveyor: &Surveyor, relay: usize) -> bool {
    let send_echo = |length, timeout| send_echo(surveyor, relay, length, timeout);
    let (start_time, short_timeout) = (Instant::now(), surveyor.timeout / 3);
    send_echo(0, short_timeout).is_ok()
        && start_time.elapsed() <= short_timeout
        && send_echo(ECHO_LENGTH, surveyor.timeout.saturating_sub(start_time.elapsed())) == Err(ConnectError::Timeout)
}

/// Like `loses_large_packets`, but also true without proof: for a late short answer, and any failure of the long request.
pub(super) fn may_lose_large_packets(surveyor: &Surveyor, relay: usize) -> bool {
    let has_answer = |length| send_echo(surveyor, relay, length, surveyor.timeout).is_ok();
    has_answer(0) && !has_answer(ECHO_LENGTH)
}

fn send_echo(surveyor: &Surveyor, relay: usize, length: usize, timeout: Duration) -> Result<(), ConnectError> {
    let client = OperatorClient::new(&surveyor.job, &surveyor.secret, timeout);
    client.send_request(relay, Network::Lan, OperatorRequest::Echo(" ".repeat(length))).map(drop)
}
