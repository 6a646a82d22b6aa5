//! Limits the connection attempts of a rank's probes to a host that answers none. It performs no I/O.
//!
//! Hundreds of backup observers can dial the ranks of one host, and their SYNs alone can keep it from answering.

use std::collections::BTreeSet;

use super::connector::SLOW_RETRY_FACTOR;

/// An unanswered dial that only a probe needs.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SharedDial {
    pub host_id: [u8; 8],
    /// The number of retries since its last attempt.
    pub skipped_count: u32,
    pub peer: u32,
    /// Whether TCP has connected one of its attempts.
    pub is_connected: bool,
}

/// Returns the peers that are due an attempt. The dials to one host take turns at the rate of one, which still finds a gap
/// between two cuts. All are due once that host is connected or among `reached_hosts`.
pub(crate) fn select_shared_retries(mut dials: Vec<SharedDial>, reached_hosts: &BTreeSet<[u8; 8]>) -> Vec<u32> {
    dials.sort_unstable();
    let (mut peers, is_due) = (Vec::new(), |dial: &&SharedDial| dial.skipped_count >= SLOW_RETRY_FACTOR);
    for group in dials.chunk_by(|first, second| first.host_id == second.host_id) {
        if reached_hosts.contains(&group[0].host_id) {
            peers.extend(group.iter().map(|dial| dial.peer));
        } else if group.iter().any(|dial| dial.is_connected) {
            peers.extend(group.iter().filter(is_due).map(|dial| dial.peer));
        } else if is_due(&&group[0]) {
            peers.push(group[group.len() - 1].peer);
        }
    }
    peers
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the attempts of each of 16 dials to two hosts in 48 retries.
    fn count_attempts(connected_peer: Option<u32>, reached_hosts: &BTreeSet<[u8; 8]>) -> [u32; 16] {
        let (mut skipped_counts, mut attempt_counts) = ([0; 16], [0; 16]);
        for _ in 0..48 {
            skipped_counts = skipped_counts.map(|count| count + 1);
            let create_dial = |(peer, skipped_count): (u32, u32)| SharedDial {
                host_id: [peer as u8 / 8; 8],
                skipped_count,
                peer,
                is_connected: connected_peer == Some(peer),
            };
            for peer in select_shared_retries((0..).zip(skipped_counts).map(create_dial).collect(), reached_hosts) {
                skipped_counts[peer as usize] = 0;
                attempt_counts[peer as usize] += 1;
            }
        }
        attempt_counts
    }

    #[test]
    fn dials_to_a_silent_host_take_turns_until_it_answers() {
        assert_eq!(count_attempts(None, &BTreeSet::new()), [2; 16]);
        assert_eq!(count_attempts(Some(0), &BTreeSet::new()), [[16; 8], [2; 8]].concat()[..]);
        assert_eq!(count_attempts(None, &BTreeSet::from([[1; 8]])), [[2; 8], [48; 8]].concat()[..]);
    }
}
