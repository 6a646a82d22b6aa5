//! Ranks that outlive their attempt without a lock that the launcher sees.

use std::time::Duration;

use farlink_campaign::OutcomeKind::*;
use farlink_proto::Time;

use crate::model::{LAST_STEP, PausedRank};
use crate::world::World;

impl World {
    /// The paused rank of the first site overwrites checkpoint 20 of the second run, which then fails.
    #[track_caller]
    fn expect_restart_before_late_write(&mut self) {
        self.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 24));
        self.sites[0].paused_ranks[0].resume_time = self.now;
        self.kill_ranks(self.runs[1].processes[1]);
        self.expect_outcome(Finished, "attempt 3");
        assert_eq!(self.list_start_checkpoints(), [0, 15, 15]);
    }

    /// One rank of the first site is silent from now on, and the first run waits `seconds` for it.
    fn pause_progress(&mut self, seconds: u64) {
        let end_time = self.now + Duration::from_secs(seconds);
        (self.sites[0].rank_silence_time, self.runs[0].step_time) = (Some(self.now), end_time);
        self.run_until(|world| world.now >= end_time);
    }
}

#[test]
fn late_writer_with_an_invisible_lock_is_not_read() {
    for kills_launcher in [false, true] {
        let mut world = World::start_campaign(19, |world| {
            world.use_several_files();
            world.sites[0].has_visible_locks = false;
        });
        world.pause_rank(0, Time(u64::MAX), true);
        if kills_launcher {
            world.kill_launcher(0);
            world.run_until(|world| !world.processes[0].is_active());
            world.submit_site(0);
        }
        world.expect_restart_before_late_write();
    }
}

#[test]
fn late_writer_that_loses_its_lock_between_two_launches_is_not_read() {
    for has_lock in [true, false] {
        let mut world = World::start_campaign(19, |world| {
            world.use_several_files();
            world.sites[0].settings.max_attempts = 1;
        });
        world.pause_rank(0, Time(u64::MAX), has_lock);
        world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (1)");
        (world.sites[0].paused_ranks[0].has_lock, world.sites[0].settings.max_attempts) = (false, 2);
        world.submit_all_sites();
        world.expect_restart_before_late_write();
    }
}

/// The batch system gives the node up before `rank_timeout`, and after the file system.
#[test]
fn late_writer_that_loses_its_lock_before_the_end_of_its_attempt_is_not_read() {
    let mut world = World::start_campaign(19, World::use_several_files);
    world.pause_progress(90);
    let attempt = world.runs[0].attempt;
    world.sites[0].paused_ranks.push(PausedRank { attempt, step: 20, resume_time: Time(u64::MAX), has_lock: false });
    world.kill_ranks(0);
    world.run_until(|world| world.runs.len() == 2);
    world.sites[0].rank_silence_time = None;
    world.expect_restart_before_late_write();
}

#[test]
fn silence_that_is_short_or_has_ended_costs_no_checkpoint() {
    for (seconds, has_ended) in [(5, false), (90, true)] {
        let mut world = World::start_campaign(7, World::use_several_files);
        world.pause_progress(seconds);
        if has_ended {
            world.sites[0].rank_silence_time = None;
            world.run_until(|world| world.runs[0].step == 9);
        }
        world.kill_ranks(0);
        world.run_until(|world| world.runs.len() == 2);
        assert!(!world.sites[0].record.has_late_writer());
    }
}

/// Removes every checkpoint after 10, and launches every site again. Processes and runs then count from 0.
fn roll_back_campaign(world: &mut World) {
    world.sites.iter_mut().for_each(|site| site.disk.retain(|step, _| *step <= 10));
    world.sites[0].settings.max_attempts = 20;
    world.processes.clear();
    world.runs.clear();
    world.submit_all_sites();
}

/// The paused rank of the first site overwrites checkpoint 40 of the first run, which then fails. Inspects the next start.
fn restart_after_late_write(world: &mut World) -> (u64, bool) {
    world.run_until(|world| world.runs.first().is_some_and(|run| run.step == 44));
    world.sites[0].paused_ranks[0].resume_time = world.now;
    world.kill_ranks(1);
    world.inspect_start(1)
}

/// Returns a campaign whose first attempt has left a rank that writes checkpoint 40. Its launches have ended, after a second
/// attempt up to `second_step` if there is one, and a rollback has followed.
fn roll_back_beside_late_writer(has_lock: bool, second_step: Option<u64>) -> World {
    let mut world = World::start_campaign(39, |world| {
        world.use_several_files();
        world.sites[0].settings.max_attempts = 1 + u32::from(second_step.is_some());
    });
    world.pause_rank(0, Time(u64::MAX), has_lock);
    if let Some(step) = second_step {
        world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == step));
        world.kill_ranks(0);
    }
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts");
    roll_back_campaign(&mut world);
    world
}

#[test]
fn late_writer_from_before_a_rollback_is_not_read() {
    for (has_lock, second_step) in [true, false].into_iter().flat_map(|lock| [(lock, None), (lock, Some(54))]) {
        let mut world = roll_back_beside_late_writer(has_lock, second_step);
        assert_eq!(restart_after_late_write(&mut world), (35, true), "{has_lock} {second_step:?}");
    }
}

#[test]
fn late_writer_from_before_a_rollback_costs_only_its_own_checkpoint() {
    let mut world = roll_back_beside_late_writer(true, None);
    // The first of these failures leaves another late writer, which writes checkpoint 20.
    world.run_until(|world| world.runs.first().is_some_and(|run| run.step == 19));
    world.pause_rank(0, Time(u64::MAX), true);
    for (run, step) in [(1, 29), (2, 44), (3, 49)] {
        world.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == step));
        world.kill_ranks(1);
    }
    world.expect_outcome(Finished, "attempt 6");
    assert_eq!(world.list_start_checkpoints(), [10, 15, 25, 35, 45]);
    assert!(world.sites.iter().all(|site| site.record.list_skipped_ranges().is_empty()));
}

#[test]
fn late_writer_that_a_restart_has_passed_is_not_read_after_a_rollback() {
    let mut world = World::start_campaign(39, |world| {
        world.use_several_files();
        world.sites[0].settings.max_attempts = 3;
    });
    world.pause_rank(0, Time(u64::MAX), true);
    for (run, step) in [(1, 54), (2, 54)] {
        world.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == step));
        world.kill_ranks(0);
    }
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (3)");
    assert!(world.sites[0].record.list_skipped_ranges().is_empty());
    roll_back_campaign(&mut world);
    assert_eq!(restart_after_late_write(&mut world), (35, true));
}

/// Every failure may leave files or ranks. The late writer's checkpoint 40 must not count as progress of the attempts before it.
#[test]
fn late_write_after_a_rollback_leaves_the_checkpoints_before_it_usable() {
    for can_discard in [false, true] {
        let mut world = roll_back_beside_late_writer(true, None);
        for site in &mut world.sites {
            (site.settings.can_discard, site.has_visible_locks, site.partial_files) = (can_discard, !can_discard, None);
        }
        world.processes.clear();
        world.submit_all_sites();
        world.run_until(|world| world.runs.first().is_some_and(|run| run.step == 19));
        world.sites[0].paused_ranks[0].resume_time = world.now;
        world.kill_ranks(1);
        for (run, step) in [(1, 29), (2, 49)] {
            world.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == step));
            world.kill_ranks(1);
        }
        world.expect_outcome(Finished, "attempt 5");
        assert_eq!(world.list_start_checkpoints(), [10, 15, 25, 35]);
    }
}

/// The file system evicts a silent node, which then returns. Its rank outlives a later failure without a lock.
#[test]
fn late_writer_that_has_lost_its_lock_in_an_earlier_silence_is_not_read() {
    let mut world = World::start_campaign(17, World::use_several_files);
    world.pause_progress(90);
    (world.sites[0].rank_silence_time, world.sites[0].has_visible_locks) = (None, false);
    world.run_until(|world| world.runs[0].step == 19);
    world.pause_rank(0, Time(u64::MAX), true);
    world.expect_restart_before_late_write();
}

/// The first site's launcher is paused from before the join until its relays have restarted, and so never sees the run.
#[test]
fn late_writer_of_a_run_that_the_relays_have_forgotten_is_not_read() {
    let mut world = World::new(1, crate::SITE_COUNT);
    world.use_several_files();
    world.sites[0].has_visible_locks = false;
    world.submit_all_sites();
    world.run_until(|world| world.processes[0].command.is_some());
    world.processes[0].resume_time = Time(u64::MAX);
    world.run_until(|world| world.runs.first().is_some_and(|run| run.step == 19));
    world.pause_rank(0, Time(u64::MAX), true);
    world.run_until(|world| world.processes[1..].iter().all(|process| process.command.is_none()));
    (world.forgotten_run_count, world.processes[0].resume_time) = (1, world.now);
    world.processes[0].views.clear();
    world.expect_restart_before_late_write();
}

/// The second attempt after the rollback should start from 35. No record or listing shows that the first attempt passed 15.
#[test]
fn known_issue_late_writer_beyond_every_record_is_read_after_a_rollback() {
    let mut world = World::start_campaign(19, World::use_several_files);
    world.processes.iter_mut().for_each(|process| process.launcher = None);
    world.run_until(|world| world.runs[0].step == 39);
    world.pause_rank(0, Time(u64::MAX), true);
    world.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
    roll_back_campaign(&mut world);
    assert_eq!(restart_after_late_write(&mut world), (40, false));
}

/// The third launch should start from 55. The launchers observe the same as if the silent node had died, and a model with
/// one checkpoint in each allocation must then progress.
#[test]
fn known_issue_late_writer_without_a_lock_replaces_the_only_checkpoint_of_a_successful_attempt() {
    let mut world = World::start_campaign(LAST_STEP - 1, World::use_several_files);
    world.pause_rank(0, Time(u64::MAX), false);
    world.expect_outcome(Finished, "attempt 2");
    world.sites[0].paused_ranks[0].resume_time = world.now;
    world.processes.clear();
    world.submit_all_sites();
    assert_eq!(world.inspect_start(0), (LAST_STEP, false));
}

/// Attempt 3 should start from 15. The new launcher observes the same as if that rank had ended with its launcher.
#[test]
fn known_issue_late_writer_that_is_evicted_while_its_launcher_is_dead_is_read() {
    let mut world = World::start_campaign(19, World::use_several_files);
    world.processes[0].launcher = None;
    world.pause_rank(0, Time(u64::MAX), true);
    world.run_until(|world| !world.processes[0].is_active());
    world.sites[0].paused_ranks[0].has_lock = false;
    world.submit_site(0);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 24));
    world.sites[0].paused_ranks[0].resume_time = world.now;
    world.kill_ranks(1);
    assert_eq!(world.inspect_start(2), (20, false));
}

/// The rank ends between the last two listings of its launch, and the second does not show its checkpoint yet.
#[test]
fn checkpoint_of_a_late_writer_at_the_end_of_a_launch_does_not_count_as_supplied() {
    let mut world = World::start_campaign(19, |world| {
        world.use_several_files();
        (world.sites[0].settings.max_attempts, world.sites[0].listing_delay) = (1, Duration::from_secs(1));
    });
    world.pause_rank(0, world.now + Duration::from_millis(1800), true);
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (1)");
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 2");
}

/// The late writer keeps its lock, and overwrites the last checkpoint of the first launch after the rollback.
#[test]
fn lock_of_a_late_writer_that_a_restart_has_passed_is_tested_after_a_rollback() {
    let mut world = World::start_campaign(39, |world| {
        world.use_several_files();
        world.sites[0].settings.max_attempts = 3;
    });
    world.pause_rank(0, Time(u64::MAX), true);
    for run in [1, 2] {
        world.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == 54));
        world.kill_ranks(0);
    }
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (3)");
    roll_back_campaign(&mut world);
    world.run_until(|world| world.runs.first().is_some_and(|run| run.step == 39));
    world.signal_run(0);
    assert!(world.sites.iter().all(|site| site.disk.keys().last() == Some(&40)));
    world.sites[0].paused_ranks[0].resume_time = world.now;
    world.processes.clear();
    world.submit_all_sites();
    assert_eq!(world.inspect_start(0), (35, true));
}

/// The other sites complete checkpoint 20 beside a silent rank. A signal ends the second attempt before that number.
#[test]
fn start_checkpoint_below_the_newest_one_of_a_late_writer_stays_usable() {
    for has_retention in [false, true] {
        let mut world = World::start_campaign(20, World::use_several_files);
        for process in &mut world.processes[1..] {
            process.command.as_mut().unwrap().pending_checkpoint = Some((20, world.now));
        }
        world.pause_rank(0, Time(u64::MAX), false);
        world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 16));
        world.signal_run(1);
        world.submit_all_sites();
        world.run_until(|world| world.runs.get(2).is_some_and(|run| run.step == 29));
        for site in world.sites.iter_mut().filter(|_| has_retention) {
            site.disk.retain(|step, _| *step == 0 || *step >= 17);
        }
        world.kill_ranks(crate::SITE_COUNT);
        world.expect_outcome(Finished, "attempt 4");
        assert_eq!(world.list_start_checkpoints(), [0, 15, 17, 17]);
    }
}
