//! Which checkpoints an attempt may read and give up: unequal intervals, several files, and the user's own changes.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_campaign::OutcomeKind::*;
use farlink_proto::{SignalRequest, Time};

use crate::SITE_COUNT;
use crate::model::{Content, LAST_STEP, PausedRank};
use crate::world::World;

impl World {
    /// Gives every site a discard command, and several files for each checkpoint.
    pub fn use_several_files(&mut self) {
        for site in &mut self.sites {
            (site.settings.can_discard, site.partial_files) = (true, Some(BTreeMap::new()));
        }
    }

    pub fn signal_run(&mut self, run: usize) {
        self.runs[run].run_log.signals.extend((0..SITE_COUNT).map(|site| SignalRequest { id: 7, site, number: 12 }));
        self.expect_outcome(Signaled, "signal 12");
    }

    /// A new launch must stop with `text`, and change no disk.
    #[track_caller]
    fn expect_refusal(&mut self, text: &str) {
        let disks = Vec::from_iter(self.sites.iter().map(|site| site.disk.clone()));
        for _ in 0..2 {
            self.submit_all_sites();
            self.expect_outcome(NoCheckpoint, text);
        }
        assert!(self.sites.iter().map(|site| &site.disk).eq(&disks));
    }
}

#[test]
fn checkpoint_of_a_site_with_a_shorter_interval_does_not_pass_a_late_writer() {
    let mut world = World::start_campaign(22, |world| {
        world.use_several_files();
        world.sites[0].checkpoint_interval = 20;
    });
    world.run_until(|world| world.sites.iter().all(|site| site.disk.contains_key(&20)));
    world.pause_rank(0, Time(u64::MAX), true);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 44));
    world.sites[0].paused_ranks[0].resume_time = world.now;
    world.kill_ranks(1);
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 20, 20]);
}

#[test]
fn late_writers_of_every_site_cost_one_checkpoint_without_a_signal() {
    let mut world = World::start_campaign(9, World::use_several_files);
    let attempt = world.runs[0].attempt;
    for site in &mut world.sites {
        site.paused_ranks.push(PausedRank { attempt, step: 10, resume_time: Time(u64::MAX), has_lock: true });
    }
    world.kill_ranks(0);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 19));
    world.kill_ranks(1);
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 5, 15]);
}

#[test]
fn long_silence_before_the_failure_costs_only_the_late_writers_checkpoint() {
    let mut world = World::start_campaign(9, World::use_several_files);
    let end_time = world.now + Duration::from_secs(30);
    world.sites[0].silence_time = Some(world.now);
    world.run_until(|world| world.now >= end_time);
    world.sites[0].silence_time = None;
    world.pause_rank(0, Time(u64::MAX), false);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 19));
    world.kill_ranks(1);
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 5, 15]);
}

#[test]
fn checkpoint_that_is_supplied_after_a_silent_rank_is_kept() {
    let mut world = World::start_campaign(9, World::use_several_files);
    world.pause_rank(0, Time(u64::MAX), false);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 24));
    world.processes[1].launcher.as_mut().unwrap().handle_cancellation(world.now, "a test");
    world.expect_outcome(Cancelled { site: 1 }, "a test");
    world.sites[0].disk.insert(50, Content::Initial);
    world.expect_refusal("has checkpoint 50, which no attempt has written");
}

#[test]
fn partial_files_are_discarded_however_far_a_site_is_ahead() {
    let mut world = World::start_campaign(1, |world| {
        world.use_several_files();
        (world.forbids_loss, world.sites[0].checkpoint_interval) = (true, 20);
    });
    world.kill_during_checkpoint(0, 1, 40);
    world.kill_during_checkpoint(1, 1, 40);
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 20, 20]);
}

#[test]
fn failure_after_the_success_of_a_site_without_a_last_checkpoint_restarts() {
    let mut world = World::start_campaign(LAST_STEP, |world| {
        world.use_several_files();
        (world.failing_finalize, world.sites[0].checkpoint_interval) = (Some(1), 25);
    });
    world.processes[0].command.as_mut().unwrap().pending_checkpoint = None;
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 50]);
}

/// The second site has succeeded. A launch has discarded its last checkpoint, and was cancelled before the other sites' discards.
#[test]
fn interrupted_discard_after_the_success_of_one_site_stops_no_launch() {
    let mut world = World::start_campaign(1, |world| {
        world.use_several_files();
        world.sites[0].settings.max_attempts = 1;
    });
    world.kill_during_checkpoint(0, 2, LAST_STEP);
    world.expect_outcome(SiteFailed { site: 2 }, "--max-attempts (1)");
    world.sites[1].disk.remove(&LAST_STEP).unwrap();
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, LAST_STEP - 5]);
}

#[test]
fn rollback_needs_the_removal_at_every_site_and_discards_partial_files() {
    let mut world = World::start_campaign(1, |world| {
        world.use_several_files();
        world.sites[0].settings.max_attempts = 1;
    });
    world.kill_during_checkpoint(0, 1, 30);
    world.expect_outcome(SiteFailed { site: 1 }, "--max-attempts (1)");
    for site in 0..SITE_COUNT {
        world.sites[site].disk.retain(|step, _| *step <= 10);
        if site + 1 < SITE_COUNT {
            world.expect_refusal("no longer lists checkpoint 25, which every site has had");
        }
    }
    world.sites[0].settings.max_attempts = 2;
    world.submit_all_sites();
    let process = world.processes.len() - 2;
    world.kill_during_checkpoint(1, process, 30);
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 10, 25]);
}

#[test]
fn sites_of_two_campaigns_never_start_an_attempt() {
    let run_campaign = |seed, kill_count| {
        let mut world = World::new(seed, SITE_COUNT);
        world.sites.iter_mut().for_each(|site| site.disk.extend([(10, Content::Initial)]));
        world.submit_all_sites();
        for run in 0..kill_count {
            world.run_until(|world| world.runs.len() > run);
            world.kill_ranks(0);
        }
        world.expect_outcome(Finished, "");
        world
    };
    for kill_count in [0, 1] {
        let (mut world, mut other) = (run_campaign(1, kill_count), run_campaign(2, 0));
        std::mem::swap(&mut world.sites[1], &mut other.sites[1]);
        world.expect_refusal("belongs to another campaign");
    }
}

#[test]
fn supplied_checkpoint_is_never_discarded_or_overwritten() {
    for launch_end in [None, Some(Signaled), Some(SiteFailed { site: 0 })] {
        let mut world = World::new(1, SITE_COUNT);
        world.use_several_files();
        world.sites[0].settings.max_attempts = 1;
        if let Some(kind) = launch_end {
            world.submit_all_sites();
            world.run_until(|world| world.runs.first().is_some_and(|run| run.step == 14));
            if kind == Signaled {
                world.signal_run(0)
            } else {
                world.kill_ranks(0)
            }
            world.expect_outcome(kind, "");
        }
        world.sites[0].disk.insert(50, Content::Initial);
        world.expect_refusal(r#"site "ocean" has checkpoint 50, which no attempt has written"#);
        world.sites[1..].iter_mut().for_each(|site| site.disk.extend([(50, Content::Initial)]));
        world.submit_all_sites();
        world.expect_outcome(Finished, "");
        assert_eq!(world.list_start_checkpoints().last(), Some(&50));
    }
}

#[test]
fn last_checkpoint_of_a_completed_attempt_is_used_unless_a_late_writer_had_its_lock() {
    for (has_lock, expected) in [(false, LAST_STEP), (true, LAST_STEP - 5)] {
        let mut world = World::start_campaign(LAST_STEP - 1, World::use_several_files);
        world.pause_rank(0, Time(u64::MAX), has_lock);
        world.expect_outcome(Finished, "attempt 2");
        world.sites[0].paused_ranks.retain(|rank| rank.has_lock);
        let resume_time = world.now + Duration::from_secs(1);
        world.sites[0].paused_ranks.iter_mut().for_each(|rank| rank.resume_time = resume_time);
        world.run_until(|world| world.now >= resume_time);
        world.submit_all_sites();
        world.expect_outcome(Finished, "attempt 3");
        assert_eq!(world.list_start_checkpoints(), [0, LAST_STEP - 5, expected]);
    }
}

#[test]
fn late_writer_that_ends_during_the_last_checkpoint_makes_it_unusable() {
    let mut world = World::start_campaign(LAST_STEP - 1, World::use_several_files);
    world.pause_rank(0, Time(u64::MAX), true);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == LAST_STEP - 1));
    // The ranks stay in that step, as they do while they write a checkpoint.
    let end_time = world.now + Duration::from_secs(3);
    (world.sites[0].paused_ranks, world.sites[0].silence_time) = (Vec::new(), Some(world.now));
    world.run_until(|world| world.now >= end_time);
    world.sites[0].silence_time = None;
    world.expect_outcome(Finished, "attempt 2");
    world.sites[0].disk.insert(LAST_STEP, Content::Mixed);
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 3");
}

/// That release has skipped the discard for the supplied checkpoint 500, and has recorded it as ambiguous.
#[test]
fn record_of_release_be13269d_continues_and_protects_its_supplied_checkpoint() {
    let record: serde_json::Value = serde_json::from_str(include_str!("be13269d.campaign")).unwrap();
    let mut world = World::new(1, SITE_COUNT);
    world.use_several_files();
    for site in &mut world.sites {
        site.record = serde_json::from_value(record["history"].clone()).unwrap();
        site.disk.extend([(20, Content::WrittenBy(1)), (40, Content::WrittenBy(1))]);
    }
    world.sites[0].disk.insert(500, Content::Initial);
    world.expect_refusal("has checkpoint 500, which no attempt has written");
    world.sites[0].disk.remove(&500);
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [40]);
}

/// That release has recorded no listing at the end of a launch, so the user may have supplied any later checkpoint.
#[test]
fn checkpoint_that_a_record_of_release_be13269d_lacks_is_not_discarded() {
    let mut world = World::start_campaign(14, World::use_several_files);
    world.signal_run(0);
    world.sites.iter_mut().for_each(|site| site.record.observations = Default::default());
    world.sites[0].disk.insert(50, Content::Initial);
    world.expect_refusal("has checkpoint 50, which no attempt has written");
}

impl World {
    /// Returns the checkpoint of the attempt with `number`, once its ranks have joined.
    pub fn run_until_start(&mut self, number: u64) -> u64 {
        self.run_until(|world| world.runs.last().is_some_and(|run| run.attempt.number == number));
        self.runs.last().unwrap().attempt.checkpoint
    }

    /// Returns the checkpoint of the first site's attempt with `index`, and whether it has one writer at all sites.
    pub fn inspect_start(&mut self, index: usize) -> (u64, bool) {
        self.run_until(|world| world.processes.iter().any(|process| process.attempts.len() > index));
        let (_, attempt) = self.processes.iter().find_map(|process| process.attempts.get(index)).unwrap();
        let contents = Vec::from_iter(self.sites.iter().map(|site| site.disk[&attempt.checkpoint]));
        (attempt.checkpoint, contents.iter().all(|content| *content == contents[0] && *content != Content::Mixed))
    }
}

/// Returns a campaign without a discard command, whose first attempt has just failed during checkpoint 10 at every site.
fn leave_partial_files(max_attempts: u32) -> World {
    let mut world = World::start_campaign(10, |world| {
        (world.sites[0].partial_files, world.sites[0].settings.max_attempts) = (Some(BTreeMap::new()), max_attempts)
    });
    world.processes.iter_mut().for_each(|process| process.command.as_mut().unwrap().pending_checkpoint = None);
    (0..SITE_COUNT).for_each(|process| world.kill_ranks(process));
    world
}

#[test]
fn partial_files_without_a_discard_command_are_never_combined() {
    let mut world = leave_partial_files(20);
    world.kill_during_checkpoint(1, 0, 10);
    assert_eq!(world.inspect_start(2), (5, true));

    let mut world = leave_partial_files(1);
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (1)");
    world.sites[0].settings.max_attempts = 2;
    world.submit_all_sites();
    world.kill_during_checkpoint(1, SITE_COUNT, 10);
    assert_eq!(world.inspect_start(1), (5, true));
}

#[test]
fn partial_files_outlast_a_successful_attempt_that_ends_before_them() {
    let mut world = leave_partial_files(20);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 6));
    world.signal_run(1);
    world.submit_all_sites();
    world.kill_during_checkpoint(2, SITE_COUNT, 10);
    world.expect_outcome(Finished, "attempt 4");
    assert_eq!(world.list_start_checkpoints(), [0, 5, 7, 7]);
}

#[test]
fn second_checkpoint_of_an_attempt_passes_partial_files() {
    let mut world = leave_partial_files(20);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 19));
    world.kill_ranks(1);
    assert_eq!(world.inspect_start(2), (15, true));
}

#[test]
fn failure_before_a_rollback_leaves_the_repeated_checkpoints_usable() {
    let mut world = World::start_campaign(39, |world| world.sites[0].settings.max_attempts = 2);
    world.kill_ranks(0);
    world.run_until(|world| world.runs.len() == 2);
    world.kill_ranks(0);
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (2)");
    world.sites.iter_mut().for_each(|site| site.disk.retain(|step, _| *step <= 10));
    world.submit_all_sites();
    world.run_until(|world| world.runs.get(2).is_some_and(|run| run.step == 24));
    world.kill_ranks(SITE_COUNT);
    world.expect_outcome(Finished, "attempt 4");
    assert_eq!(world.list_start_checkpoints(), [0, 35, 10, 20]);
}

/// The campaign should progress, because every attempt from the third on completes two checkpoints. But each of those may
/// have files of an earlier attempt.
#[test]
fn known_issue_skipped_range_grows_until_the_campaign_stops() {
    let mut world = World::start_campaign(9, |_| {});
    world.kill_ranks(0);
    for (run, step) in [(1, 14), (2, 19), (3, 19), (4, 19), (5, 19)] {
        world.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == step));
        world.kill_ranks(0);
    }
    world.expect_outcome(SiteFailed { site: 0 }, "--max-repeated-failures (3)");
    assert_eq!(world.list_start_checkpoints(), [0, 5, 5, 5, 5, 5]);
    assert_eq!(world.sites[0].record.list_skipped_ranges(), [(5, 15)]);
}

/// Attempt 3 should start from 5. The first site's ranks begin checkpoint 15 before 10 is complete at any site, and the
/// listings are the same as if they had not.
#[test]
fn known_issue_partial_files_of_two_overlapping_checkpoints_are_combined() {
    let mut world = leave_partial_files(20);
    world.sites[0].partial_files.as_mut().unwrap().insert(15, world.now);
    world.kill_during_checkpoint(1, 0, 15);
    assert_eq!(world.inspect_start(2), (15, false));
}

/// Every site should stop. The launchers observe the same as for a new campaign to which the user has supplied 5 and 10.
#[test]
fn known_issue_checkpoints_of_two_attempts_are_adopted_after_the_loss_of_every_record() {
    let mut world = World::start_campaign(1, |world| world.sites[2].settings.max_attempts = 2);
    world.kill_during_checkpoint(0, 0, 10);
    world.kill_during_checkpoint(1, 1, 10);
    world.expect_outcome(SiteFailed { site: 1 }, "--max-attempts (2)");
    world.processes.clear();
    world.sites.iter_mut().for_each(|site| site.record = Default::default());
    world.submit_all_sites();
    assert_eq!(world.inspect_start(0), (10, false));
}

/// Attempt 3 should start from 5. The listings are the same as without the second write.
#[test]
fn known_issue_second_checkpoint_of_a_late_writer_is_read() {
    let mut world = World::start_campaign(9, World::use_several_files);
    world.pause_rank(0, Time(u64::MAX), true);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 19));
    let late_content = Content::WrittenBy(world.runs[0].attempt.id);
    world.sites[0].disk.extend([(10, late_content), (15, late_content)]);
    world.kill_ranks(1);
    assert_eq!(world.inspect_start(2), (15, false));
}
