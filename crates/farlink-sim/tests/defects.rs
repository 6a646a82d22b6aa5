//! Shows that the simulator and the checker catch deliberate protocol defects.

use farlink_proto::{Defect, set_defect};
use farlink_scenario::{Promise, Report};
use farlink_sim::{generate_scenario, simulate_scenario};

/// Each defect must be caught within this many generated seeds.
const MAX_SEED_COUNT: u64 = 2000;

fn simulate_seed(seed: u64, defect: Option<Defect>) -> Report {
    set_defect(defect);
    simulate_scenario(&generate_scenario(seed)).unwrap()
}

/// Requires a seed that violates `promise` with the defect, other than by a panic, and passes without it.
fn assert_defect_is_caught(defect: Defect, promise: Promise) {
    let is_violated = |seed: &u64| {
        let report = simulate_seed(*seed, Some(defect));
        let promise_result =
            report.check.promise_results.iter().find(|promise_result| promise_result.promise == promise).unwrap();
        promise_result.violations.iter().any(|violation| !violation.message.starts_with("panic"))
    };
    let seed = (0..MAX_SEED_COUNT).find(is_violated).unwrap_or_else(|| panic!("no seed catches {defect:?}"));
    println!("seed {seed} catches {defect:?}");
    assert_eq!(simulate_seed(seed, None).check.find_first_violation(), None, "seed {seed} fails without the defect");
}

macro_rules! define_defect_tests {
    ($($name:ident: $defect:ident violates $promise:ident,)*) => {$(
        #[test]
        fn $name() {
            assert_defect_is_caught(Defect::$defect, Promise::$promise);
        }
    )*};
}

define_defect_tests! {
    catches_acknowledgment_at_the_relay: AcknowledgeAtRelay violates Delivery,
    catches_data_freed_early: FreeEarly violates Delivery,
    catches_missing_resend: SkipResend violates Delivery,
    catches_missing_deduplication: SkipDeduplication violates Delivery,
    catches_missing_checksum: SkipChecksum violates Delivery,
    catches_double_conversion: ConvertTwice violates BitExactValues,
    catches_completion_out_of_order: CompleteOutOfOrder violates Order,
    catches_matching_out_of_order: MatchOutOfOrder violates Order,
    catches_overtaking_at_a_wildcard: OvertakeAtWildcard violates Order,
    catches_early_synchronous_completion: CompleteSynchronousSendEarly violates Delivery,
    catches_early_failure: JudgeEarly violates NoSpuriousErrors,
    catches_late_failure: JudgeLate violates ErrorsNeverHangs,
    catches_withheld_failure: WithholdFailures violates ErrorsNeverHangs,
    catches_hidden_finalize_error: HideFinalizeError violates ErrorsNeverHangs,
    catches_exceeded_receive_budget: IgnoreReceiveBudget violates BoundedMemory,
}
