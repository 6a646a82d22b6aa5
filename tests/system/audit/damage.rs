//! Shows that the checker can fail: each damage to the record of a correct run must violate its rule.

use crate::cases::Expectation;
use crate::checker::{Rule, Run, check_run};
use crate::record::{Kind, Operation, Outcome};

type Damage = fn(&mut Run);

/// Returns the operations of rank 0 that `is_selected` accepts.
fn select_operations(run: &mut Run, is_selected: impl Fn(&Operation) -> bool) -> Vec<&mut Operation> {
    run.ranks[0].operations.iter_mut().filter(|operation| is_selected(operation)).collect()
}

/// Returns the receives of one channel from `source` to rank 0.
fn select_channel(run: &mut Run, source: u32) -> Vec<&mut Operation> {
    select_operations(run, |operation| {
        operation.kind == Kind::Receive && operation.peer == Some(source) && operation.tag == Some(0)
    })
}

fn select_remote_channel(run: &mut Run) -> Vec<&mut Operation> {
    select_channel(run, run.case.site_size)
}

fn flip_digest_bit(operation: &mut Operation) {
    let Outcome::Done { content, .. } = &mut operation.outcome else { panic!("{operation:?} is not done") };
    content.digest ^= 1;
}

fn swap_outcomes(operations: &mut [&mut Operation]) {
    let [first, second, ..] = operations else { panic!("expected two operations") };
    std::mem::swap(&mut first.outcome, &mut second.outcome);
}

/// Swaps two messages with different tags, which leaves the order of each channel as it was.
fn overtake_across_tags(run: &mut Run) {
    let source = Some(run.case.site_size);
    let mut receives = select_operations(run, |operation| {
        operation.kind == Kind::Receive && operation.lane == "mixed" && operation.peer == source
    });
    let get_tag = |receive: &Operation| if let Outcome::Done { tag, .. } = receive.outcome { tag } else { u32::MAX };
    let index = receives.array_windows().position(|[first, second]| get_tag(first) != get_tag(second)).unwrap();
    swap_outcomes(&mut receives[index..]);
    let end_times = [receives[index].end_time, receives[index + 1].end_time];
    (receives[index + 1].end_time, receives[index].end_time) = end_times.into();
}

const SURVIVAL_DAMAGES: &[(Rule, Damage)] = &[
    (Rule::Intact, |run| flip_digest_bit(select_remote_channel(run)[3])),
    (Rule::NoDuplicate, |run| select_remote_channel(run)[4].outcome = select_remote_channel(run)[3].outcome.clone()),
    (Rule::NoLoss, |run| select_remote_channel(run).pop().unwrap().outcome = Outcome::Pending),
    (Rule::Order, |run| swap_outcomes(&mut select_remote_channel(run))),
    (Rule::Order, |run| select_remote_channel(run)[0].end_time += 100.0),
    (Rule::Order, overtake_across_tags),
    (Rule::SynchronousSend, |run| {
        let send = select_operations(run, Operation::is_send).remove(0);
        (send.kind, send.end_time) = (Kind::Send { is_synchronous: true }, 0.0);
    }),
    (Rule::CollectiveResult, |run| flip_digest_bit(select_operations(run, |sum| sum.kind == Kind::Sum)[1])),
    (Rule::NoHang, |run| select_operations(run, Operation::is_send)[9].outcome = Outcome::Pending),
    (Rule::NoHang, |run| _ = run.ranks[0].operations.pop()),
    (Rule::NoSpuriousError, |run| run.ranks[0].operations[0].outcome = Outcome::Failed(String::new())),
    (Rule::LocalTraffic, |run| select_channel(run, 1).pop().unwrap().end_time += 100.0),
    (Rule::BoundedMemory, |run| run.report.measurements.relays[0].samples[0].memory_bytes = 1 << 30),
    (Rule::BoundedMemory, |run| run.ranks[0].peak_buffered_bytes[1] = run.case.rank_buffer + 1),
    (Rule::Coverage, |run| run.report.faults[0].begin = std::time::Duration::ZERO),
];

const SEPARATION_DAMAGES: &[(Rule, Damage)] = &[
    (Rule::ErrorInTime, |run| select_operations(run, Operation::has_failed)[0].end_time += 100.0),
    (Rule::ErrorInTime, |run| run.case.timeout = 0.0),
    (Rule::ErrorInTime, |run| {
        run.ranks[0].operations.last_mut().unwrap().outcome = run.ranks[0].operations[0].outcome.clone();
    }),
    (Rule::NoSpuriousError, |run| run.case.timeout += 10.0),
    (Rule::NoSpuriousError, |run| select_channel(run, 1).pop().unwrap().outcome = Outcome::Failed(String::new())),
    (Rule::ErrorIsPermanent, |run| {
        select_remote_channel(run).pop().unwrap().outcome = select_remote_channel(run)[0].outcome.clone();
    }),
    (Rule::ErrorNamesCause, |run| {
        select_remote_channel(run).pop().unwrap().outcome = Outcome::Failed("other error".to_owned());
    }),
];

/// Requires a violation of `Coverage` once `apply_damage` has removed the evidence that the run reached its path.
pub fn assert_missing_coverage_is_detected(mut run: Run, apply_damage: Damage) {
    apply_damage(&mut run);
    assert!(check_run(&run).0.iter().any(|(rule, _)| *rule == Rule::Coverage), "the damage did not violate Coverage");
}

pub fn assert_damages_are_detected(run: &Run) {
    let damages = if run.case.expectation == Expectation::Survival { SURVIVAL_DAMAGES } else { SEPARATION_DAMAGES };
    for (index, (expected_rule, apply_damage)) in damages.iter().enumerate() {
        let mut damaged_run = run.clone();
        apply_damage(&mut damaged_run);
        let is_detected = check_run(&damaged_run).0.iter().any(|(rule, _)| rule == expected_rule);
        assert!(is_detected, "damage {index} did not violate {expected_rule:?}");
    }
}
