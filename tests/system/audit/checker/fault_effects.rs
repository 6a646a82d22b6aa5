//! Each fault hit traffic and had its effect, and the run exercised what its case intends.

use farlink_scenario::{Fault, FaultRecord, LinkEffect, LinkScope, Target};

use super::{Rule, Run, Transfer, Violations};
use crate::cases::Expectation;
use crate::record::{Kind, Operation};

pub(super) fn check_faults(run: &Run, transfers: &[Transfer<'_>], violations: &mut Violations) {
    let report = &run.report;
    let mut check_rule = |holds: bool, text: &str| violations.check_rule(Rule::Coverage, holds, || text.to_owned());
    check_rule(report.pending_faults.is_empty(), "a fault never began");
    check_rule(run.case.is_bulk || report.measurements.counters["relay_saved_bytes"] > 0, "nothing was compressed");
    // The power loss that follows an alarm meets a drained relay.
    for fault in
        report.faults.iter().filter(|fault| run.case.fault_name != "drain" || !matches!(fault.fault, Fault::Kill(_)))
    {
        check_rule(has_hit_traffic(run, transfers, fault), &format!("{fault:?} hit no traffic"));
        check_rule(has_had_effect(run, transfers, fault), &format!("{fault:?} had no effect"));
    }
    if run.case.expectation != Expectation::Survival {
        let errors = run.list_operations().filter(|operation| operation.has_failed());
        let error_time = errors.map(|operation| operation.end_time).fold(f64::INFINITY, f64::min);
        let is_later_local = |transfer: &Transfer<'_>| {
            transfer.send.post_time > error_time && !run.is_cross_site(transfer.send) && transfer.receive.is_some()
        };
        check_rule(transfers.iter().any(is_later_local), "no site-local message followed an error");
    }
}

fn count_forwarded_bytes(run: &Run, relay: usize, from: f64, to: f64) -> u64 {
    let samples = &run.report.measurements.relays[relay].samples;
    let [first, last] = [from, to].map(|time| samples.iter().rfind(|sample| sample.time.as_secs_f64() <= time));
    last.map_or(0, |sample| sample.forwarded_bytes) - first.map_or(0, |sample| sample.forwarded_bytes)
}

/// Requires a message between sites that was under way at the fault's beginning, and that was not waiting for a receive.
fn has_hit_traffic(run: &Run, transfers: &[Transfer<'_>], fault: &FaultRecord) -> bool {
    let begin = fault.begin.as_secs_f64();
    let (relay, ranks) = match &fault.fault {
        Fault::Kill(target)
        | Fault::Pause(target)
        | Fault::StopClock(target)
        | Fault::Lan { target, .. }
        | Fault::LanMtu { target, .. } => (target.get_relay(), target.get_ranks()),
        Fault::Link { scope: LinkScope::Gateway(relay), .. }
        | Fault::Corrupt { relay, .. }
        | Fault::Sensor { relay, .. }
        | Fault::Drain { relay }
        | Fault::Terminate { relay } => (Some(*relay), 0..0),
        Fault::Link { .. } => (None, 0..0),
    };
    let is_hit = |&Transfer { send, receive }: &Transfer<'_>| {
        let is_under_way = send.post_time < begin && receive.is_none_or(|receive| begin < receive.end_time);
        let is_target = ranks.is_empty() || ranks.contains(&send.rank) || ranks.contains(&send.peer.unwrap());
        is_under_way && is_target && send.lane != "late" && run.is_cross_site(send)
    };
    transfers.iter().any(is_hit) && relay.is_none_or(|relay| count_forwarded_bytes(run, relay, begin - 1.5, begin) > 0)
}

fn has_had_effect(run: &Run, transfers: &[Transfer<'_>], fault: &FaultRecord) -> bool {
    let (begin, end) = (fault.begin.as_secs_f64(), fault.end.unwrap_or(run.report.duration).as_secs_f64());
    // The fault's time is taken just before it is applied.
    let settled = begin + 0.25;
    match &fault.fault {
        Fault::Kill(target @ (Target::Rank(_) | Target::Node(_))) => target
            .get_ranks()
            .all(|rank| run.ranks[rank as usize].operations.iter().all(|operation| operation.kind != Kind::Finalize)),
        Fault::Pause(target @ (Target::Rank(_) | Target::Node(_))) => {
            let paused = settled..end.min(begin + run.case.timeout);
            target
                .get_ranks()
                .all(|rank| run.ranks[rank as usize].ticks.iter().all(|tick| !paused.contains(&tick.time)))
        }
        Fault::Kill(target) | Fault::Pause(target) => {
            end <= settled || count_forwarded_bytes(run, target.get_relay().unwrap(), settled, end) == 0
        }
        Fault::Link { scope, effect: LinkEffect::Cut } if !matches!(scope, LinkScope::Gateway(_)) => {
            let direction = if let LinkScope::Direction { from, to } = *scope { [from, to] } else { [0, 1] };
            let is_cut =
                |send: &Operation| [send.rank, send.peer.unwrap()].map(|rank| run.get_site(rank) as usize) == direction;
            let mut later =
                transfers.iter().filter(|transfer| is_cut(transfer.send) && transfer.send.post_time > settled);
            later.all(|transfer| transfer.receive.is_none_or(|receive| receive.end_time > end))
        }
        // Before its gateway loses power, the relay carries less than a tenth of its earlier bytes.
        Fault::Drain { relay } | Fault::Sensor { relay, .. } => {
            10 * count_forwarded_bytes(run, *relay, begin + 1.4, begin + 1.9)
                < count_forwarded_bytes(run, *relay, begin - 1.5, begin)
        }
        _ => true,
    }
}
