//! Cuts of hosts from their site that heal while the declared failures of both sides are due.

use super::scenario::{ERROR_MARGIN, Effect, Message, Scenario};
use super::{create_message, run_scenario};

const FAULT_TIME: u64 = 2000;
const TIMEOUT: u64 = 3000;

/// Cuts `cut_hosts` from the other hosts, and checks for each duration near the timeout that the ranks of those still
/// reach each other afterward. The path to the last host returns `arp_delay` after the others.
fn check_healed_cuts(hosts: &[usize], cut_hosts: &[usize], arp_delay: u64) {
    let (send_time, last_host) = (FAULT_TIME + TIMEOUT + 3 * ERROR_MARGIN, *hosts.iter().max().unwrap());
    let (cut_ranks, other_ranks): (Vec<_>, Vec<_>) =
        (0..hosts.len()).partition(|rank| cut_hosts.contains(&hosts[*rank]));
    // Earlier messages make every cut rank time a rank of the last host.
    let destination = *other_ranks.last().unwrap();
    let early_messages = cut_ranks.iter().map(|&source| Message { source, destination, ..create_message(0, 8, 0, 0) });
    let create_late_message = |ranks: &[usize]| Message {
        source: ranks[0],
        destination: ranks[1],
        ..create_message(1, 8, send_time, send_time)
    };
    let messages = Vec::from_iter(early_messages.chain(other_ranks.windows(2).map(create_late_message)));
    for (seed, duration) in (0..).zip((TIMEOUT..TIMEOUT + ERROR_MARGIN).step_by(20)) {
        let mut faults = Vec::new();
        for other in (0..=last_host).filter(|host| !cut_hosts.contains(host)) {
            let start = FAULT_TIME + 37 * seed % 250;
            let times = start..start + duration + if other == last_host { arp_delay } else { 0 };
            faults.extend(cut_hosts.iter().map(|host| (Effect::Cut { hosts: [*host, other] }, times.clone())));
        }
        let scenario = Scenario {
            seed,
            failure_timeout: TIMEOUT,
            hosts: hosts.to_vec(),
            faults,
            messages: messages.clone(),
            finalize_times: vec![send_time; hosts.len()],
            ..Scenario::default()
        };
        let programs = run_scenario(&scenario);
        for operation in other_ranks.iter().flat_map(|rank| &programs[*rank].0.operations) {
            let (message, outcome) = (&messages[operation.message_index], &operation.outcome);
            assert!(matches!(outcome, Some((_, Ok(_)))), "after a cut of {duration} ms, {message:?} has {outcome:?}");
        }
    }
}

#[test]
fn host_that_returns_from_a_cut_excludes_no_rank_of_another_host() {
    for arp_delay in [0, 1000] {
        check_healed_cuts(&[0, 0, 1, 1, 2, 2, 3, 3], &[2], arp_delay);
        check_healed_cuts(&[0, 1, 2, 3, 0, 1, 2, 3], &[2], arp_delay);
    }
}

#[test]
fn minority_of_hosts_that_returns_from_a_cut_excludes_no_rank_of_the_majority() {
    for arp_delay in [0, 1000] {
        check_healed_cuts(&Vec::from_iter((0..21).map(|rank| rank / 3)), &[4, 5], arp_delay);
    }
}
