//! The relays of a site share `max_rate`, whichever of them serve and whichever peers they reach.

use std::iter::from_fn;
use std::ops::Range;
use std::time::Duration;

use farlink_codec::Layout;
use farlink_config::Job;
use farlink_proto::{
    Engine, Network, OperatorRequest, Pattern, RankEvent, ReceiveRequest, SendMode, SendRequest,
    encode_operator_request,
};

use crate::cluster::Cluster;

const MAX_BITS_PER_SECOND: f64 = 10e6;
const FIELD_LENGTH: usize = 100_000;
/// What each sender has posted and its receiver has not received.
const BACKLOG_BYTES: usize = 500_000;
const WARM_UP_DURATION: Duration = Duration::from_secs(10);
const MEASURED_DURATION: Duration = Duration::from_secs(10);

fn post_message(cluster: &mut Cluster, sender: usize, length: usize) {
    let (layout, mode, buffer) = (Layout::BYTES, SendMode::Standard, Box::new(vec![0; length]));
    let send = SendRequest { destination: sender as u32 + 2, context: 0, tag: 0, layout, mode, buffer };
    cluster.ranks[sender].post_send(cluster.now, send);
    let pattern = Pattern { source: Some(sender as u32), context: 0, tag: Some(0) };
    let receive = ReceiveRequest { pattern, group: None, gate: None, buffer: Box::new(Vec::new()) };
    cluster.ranks[sender + 2].post_receive(cluster.now, receive);
}

/// Ranks 0 and 1 stream messages of `message_lengths` through `relay_count` relays a site. Returns the rate of the delivered
/// payload as a share of `max_rate`.
fn measure_rate_share(relay_count: usize, message_lengths: [usize; 2], apply_fault: fn(&mut Cluster)) -> f64 {
    let mut job = Job::new("rate", "unused");
    job.compression = false;
    let mut cluster = Cluster::from_sites(job, &format!("{} Mbps", MAX_BITS_PER_SECOND / 1e6), [(2, relay_count); 2]);
    cluster.run_for(Duration::from_secs(1));
    apply_fault(&mut cluster);
    for (sender, length) in message_lengths.into_iter().enumerate() {
        (0..BACKLOG_BYTES / length).for_each(|_| post_message(&mut cluster, sender, length));
    }
    let (start, mut delivered_bytes) = (cluster.now + WARM_UP_DURATION, 0);
    while cluster.now < start + MEASURED_DURATION {
        cluster.run_step(|_| {});
        for (sender, length) in message_lengths.into_iter().enumerate() {
            while cluster.ranks[sender].poll_event().is_some() {}
            let events: Vec<_> = from_fn(|| cluster.ranks[sender + 2].poll_event()).collect();
            for event in events {
                let RankEvent::ReceiveCompleted { result, .. } = event else { continue };
                delivered_bytes += result.unwrap().length * u64::from(cluster.now >= start);
                post_message(&mut cluster, sender, length);
            }
        }
    }
    8.0 * delivered_bytes as f64 / MEASURED_DURATION.as_secs_f64() / MAX_BITS_PER_SECOND
}

#[track_caller]
fn check_rate_share(relay_count: usize, min_share: f64, apply_fault: fn(&mut Cluster)) {
    let share = measure_rate_share(relay_count, [FIELD_LENGTH; 2], apply_fault);
    assert!((min_share..=1.0).contains(&share), "{share} of max_rate");
}

fn drain_relays(cluster: &mut Cluster, relays: Range<usize>) {
    for relay in &mut cluster.relays[relays] {
        relay.set_drain_reasons(cluster.now, vec!["a sensor alarm".to_owned()]);
    }
}

/// Lets each of two relays a site reach only one peer. The relays are the engines 4 to 7.
fn separate_peers(cluster: &mut Cluster) {
    cluster.is_dropped = |first, second, _| matches!((first.min(second), first.max(second)), (4, 7) | (5, 6));
}

#[test]
fn drained_relays_share_max_rate() {
    check_rate_share(2, 0.5, |cluster| drain_relays(cluster, 0..4));
}

/// The engine 5 is the second relay of the sending site.
#[test]
fn relay_takes_the_share_of_a_sibling_without_a_lan() {
    check_rate_share(2, 0.7, |cluster| {
        cluster.is_dropped = |first, second, _| matches!((first.min(second), first.max(second)), (0 | 1 | 4, 5));
    });
}

#[test]
fn relays_with_separate_peers_share_max_rate() {
    check_rate_share(2, 0.7, separate_peers);
    check_rate_share(2, 0.7, |cluster| {
        separate_peers(cluster);
        drain_relays(cluster, 0..4);
    });
}

/// The relays 4 and 6 have separate peers, and the relay 5 has one in common with each.
#[test]
fn relays_with_overlapping_peers_share_max_rate() {
    check_rate_share(3, 0.5, |cluster| {
        cluster.is_dropped =
            |first, second, _| matches!((first.min(second), first.max(second)), (4, 8 | 9) | (5, 9) | (6, 7));
    });
}

#[test]
fn relay_takes_the_share_of_a_sibling_with_a_separate_peer_that_is_out_of_use() {
    check_rate_share(2, 0.7, |cluster| {
        separate_peers(cluster);
        cluster.run_for(Duration::from_secs(3));
        cluster.kill_engine(5);
    });
    check_rate_share(2, 0.7, |cluster| {
        separate_peers(cluster);
        drain_relays(cluster, 1..2);
    });
    check_rate_share(2, 0.7, |cluster| {
        separate_peers(cluster);
        drain_relays(cluster, 3..4);
    });
}

#[test]
fn small_messages_and_fields_share_max_rate() {
    let share = measure_rate_share(2, [FIELD_LENGTH, 128], |_| {});
    assert!((0.5..=1.0).contains(&share), "{share} of max_rate");
}

/// Drains `drained_relays` of four a site, and requests padding from every relay, as `farlink check` does.
/// Returns the rate at which each relay of the first site delivers bytes, as a share of `max_rate`.
fn measure_padding_shares(drained_relays: Range<usize>) -> [f64; 4] {
    const DURATION: Duration = Duration::from_secs(3);
    let max_rate = format!("{} Mbps", MAX_BITS_PER_SECOND / 1e6);
    let mut cluster = Cluster::from_sites(Job::new("rate", "unused"), &max_rate, [(2, 4); 2]);
    drain_relays(&mut cluster, drained_relays);
    cluster.run_for(WARM_UP_DURATION);
    let count_bytes = |cluster: &Cluster, relay: usize| {
        let peers = cluster.relays[relay].get_status(cluster.now).peers;
        peers.iter().map(|peer| peer.delivered_bytes).sum::<u64>()
    };
    let first_counts = [0, 1, 2, 3].map(|relay| count_bytes(&cluster, relay));
    for (index, relay) in cluster.relays.iter_mut().enumerate() {
        let request = encode_operator_request(&cluster.job, index, OperatorRequest::SendPadding(DURATION));
        let connection = relay.handle_accepted(cluster.now, Network::Lan, None);
        relay.handle_input(cluster.now, connection, request.get_length(), vec![request]);
    }
    cluster.run_for(DURATION);
    let byte_counts = [0, 1, 2, 3].map(|relay| count_bytes(&cluster, relay) - first_counts[relay]);
    byte_counts.map(|count| 8.0 * count as f64 / DURATION.as_secs_f64() / MAX_BITS_PER_SECOND)
}

#[test]
fn padding_stays_within_max_rate_whichever_relays_are_drained() {
    for drained_relays in [0..0, 0..1, 0..3, 0..4] {
        let shares = measure_padding_shares(drained_relays.clone());
        assert!((0.5..1.1).contains(&shares.iter().sum::<f64>()), "{drained_relays:?}: {shares:?}");
    }
}
