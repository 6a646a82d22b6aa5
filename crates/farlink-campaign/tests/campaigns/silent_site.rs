//! `rank_timeout` at a site whose ranks are all silent.

use std::sync::Arc;
use std::time::Duration;

use farlink_campaign::OutcomeKind::*;
use farlink_proto::Time;

use crate::model::PausedRank;
use crate::world::World;

const RANK_TIMEOUT: Duration = Duration::from_secs(30);
const FAILURE_TIMEOUT: Duration = Duration::from_mins(5);

/// Returns a campaign at step 9 whose first site has just become silent, and the current time.
fn start_silence(rank_timeout: Option<Duration>) -> (World, Time) {
    let mut world = World::start_campaign(9, |world| {
        for site in &mut world.sites {
            let job = Arc::make_mut(&mut site.settings.job);
            (job.rank_timeout, job.failure_timeout) = (rank_timeout, FAILURE_TIMEOUT);
        }
    });
    let now = world.now;
    world.sites[0].silence_time = Some(now);
    (world, now)
}

/// Ends the silence at `end_time`. The first attempt must then finish.
#[track_caller]
fn expect_survival(mut world: World, end_time: Time) {
    world.run_until(|world| world.now >= end_time);
    world.sites[0].silence_time = None;
    world.expect_outcome(Finished, "attempt 1");
}

/// Returns the seconds from `start_time` to the second run, which must finish.
fn measure_restart(mut world: World, start_time: Time) -> f64 {
    world.run_until(|world| world.runs.len() == 2);
    world.sites[0].silence_time = None;
    world.expect_outcome(Finished, "attempt 2");
    assert!(world.sites[0].record.has_late_writer());
    (world.runs[1].start_time - start_time).as_secs_f64()
}

#[test]
fn silence_ends_the_attempt_only_beyond_rank_timeout() {
    let (world, start_time) = start_silence(Some(RANK_TIMEOUT));
    expect_survival(world, start_time + RANK_TIMEOUT + Duration::from_secs(2));
    let (world, start_time) = start_silence(None);
    expect_survival(world, start_time + 4 * RANK_TIMEOUT);
    let (world, start_time) = start_silence(Some(RANK_TIMEOUT));
    let seconds = measure_restart(world, start_time);
    assert!((33.0..45.0).contains(&seconds), "{seconds}");
}

#[test]
fn silence_counts_only_while_every_relay_answers_the_launcher() {
    let outage = 4 * RANK_TIMEOUT;
    for relays in [0..1, 0..2] {
        let (mut world, start_time) = start_silence(Some(RANK_TIMEOUT));
        world.network.restart_times[relays].fill(start_time + outage);
        expect_survival(world, start_time + outage + RANK_TIMEOUT);
    }
    let (mut world, start_time) = start_silence(Some(RANK_TIMEOUT));
    world.processes[0].resume_time = start_time + outage;
    expect_survival(world, start_time + outage + RANK_TIMEOUT);
}

#[test]
fn command_may_outlast_its_settled_ranks() {
    let (mut world, start_time) = start_silence(Some(RANK_TIMEOUT));
    world.runs[0].run_log.settled = 0.into();
    expect_survival(world, start_time + 4 * RANK_TIMEOUT);
}

#[test]
fn restart_waits_for_silent_ranks_with_a_lock_until_failure_timeout() {
    for (lock_seconds, expected) in [(100, 100.0..105.0), (1000, 300.0..310.0)] {
        let (mut world, start_time) = start_silence(Some(RANK_TIMEOUT));
        let (attempt, resume_time) = (world.runs[0].attempt, start_time + Duration::from_secs(lock_seconds));
        world.sites[0].paused_ranks.push(PausedRank { attempt, step: 10, resume_time, has_lock: true });
        let seconds = measure_restart(world, start_time);
        assert!(expected.contains(&seconds), "{seconds}");
    }
}

#[test]
fn restarted_relay_that_has_never_heard_the_ranks_confirms_their_silence() {
    let (mut world, start_time) = start_silence(Some(RANK_TIMEOUT));
    (world.forgets_silent_ranks, world.network.restart_times[0]) = (true, start_time + Duration::from_secs(1));
    let seconds = measure_restart(world, start_time);
    assert!((33.0..45.0).contains(&seconds), "{seconds}");
}

#[test]
fn new_launch_replaces_one_that_was_lost_with_its_ranks() {
    let (mut world, start_time) = start_silence(Some(RANK_TIMEOUT));
    world.processes[0].launcher = None;
    world.submit_site(0);
    world.run_until(|world| world.processes[1].attempts.len() == 2);
    assert!(world.now - start_time < Duration::from_secs(15), "{:?}", world.now - start_time);
}

/// A dead node looks like a paused one, which a run must survive for `failure_timeout`.
#[test]
fn known_issue_dead_node_costs_failure_timeout_by_default() {
    let (mut world, start_time) = start_silence(farlink_config::Job::new("default", "unused").rank_timeout);
    world.run_until(|world| world.now >= start_time + FAILURE_TIMEOUT);
    assert!(world.processes.iter().all(|process| process.attempts.len() == 1 && process.command.is_some()));
}
