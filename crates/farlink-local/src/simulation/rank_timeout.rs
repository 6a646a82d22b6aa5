//! `rank_timeout` bounds the outages within a site in both directions, whatever `failure_timeout` is.

use std::time::Duration;

use farlink_config::Job;

use super::checker::{Rule, check_results};
use super::expect_violation;
use super::program::Program;
use super::scenario::{Family, Scenario};
use super::site::Site;

fn run_with_rank_timeout(scenario: &Scenario, milliseconds: Option<u64>) -> Vec<(Program, bool)> {
    let (failure_timeout, rank_timeout) = (Duration::from_hours(2), milliseconds.map(Duration::from_millis));
    Site::from_job(scenario, Job { failure_timeout, rank_timeout, ..Job::new("test", "job.secret") }).run_ranks()
}

#[test]
fn rank_timeout_tolerates_shorter_outages_and_ends_longer_ones() {
    for family in [Family::Transient, Family::Loss, Family::SuccessiveLosses, Family::PairCut] {
        for seed in 0..25 {
            let scenario = Scenario::generate(family, seed);
            let programs = run_with_rank_timeout(&scenario, Some(scenario.failure_timeout));
            assert_eq!(check_results(&scenario, &programs), Ok(()), "{family:?}, seed {seed}");
        }
    }
}

#[test]
fn lost_rank_waits_for_failure_timeout_without_rank_timeout() {
    expect_violation(Family::Loss, Rule::ErrorInTime, |scenario| run_with_rank_timeout(scenario, None));
}
