//! Listings that omit complete checkpoints, and the cases that look alike.

use std::time::Duration;

use farlink_campaign::OutcomeKind::*;
use farlink_proto::SignalRequest;

use crate::SITE_COUNT;
use crate::model::Content;
use crate::world::World;

impl World {
    /// Every launch must stop with `evidence` and change no disk, also a new one. With correct listings, the campaign must
    /// then finish from `checkpoint`.
    #[track_caller]
    fn expect_stop_for_wrong_listing(&mut self, evidence: &str, checkpoint: u64) {
        self.expect_outcome(NoCheckpoint, evidence);
        self.submit_all_sites();
        self.expect_outcome(NoCheckpoint, evidence);
        self.sites.iter_mut().for_each(|site| site.max_listed_checkpoint = u64::MAX);
        self.submit_all_sites();
        self.expect_outcome(Finished, "attempt 2");
        assert_eq!(self.list_start_checkpoints(), [0, checkpoint]);
    }

    /// The listings of `sites` have only the initial state from now on, and every site discards.
    fn hide_checkpoints(&mut self, sites: std::ops::Range<usize>) {
        self.sites.iter_mut().for_each(|site| site.settings.can_discard = true);
        self.sites[sites].iter_mut().for_each(|site| site.max_listed_checkpoint = 0);
    }
}

#[test]
fn listing_that_loses_its_only_checkpoint_stops_every_site() {
    for sites in [1..2, 0..SITE_COUNT] {
        let mut world = World::start_campaign(9, |_| {});
        world.network.cut_ends[0] = world.now + Duration::from_secs(4);
        world.run_until(|world| world.now >= world.network.cut_ends[0] - Duration::from_secs(1));
        world.hide_checkpoints(sites);
        world.kill_ranks(1);
        world.expect_stop_for_wrong_listing("no longer lists checkpoint 5", 5);
    }
}

#[test]
fn listing_that_never_had_a_checkpoint_stops_every_site_beside_two() {
    let mut world = World::start_campaign(14, |world| world.hide_checkpoints(1..2));
    world.kill_ranks(1);
    world.expect_stop_for_wrong_listing("lack all 2 checkpoints of another site", 10);
}

#[test]
fn listing_without_the_checkpoint_of_a_signal_stops_every_site() {
    for sites in [1..2, 0..SITE_COUNT] {
        let mut world = World::start_campaign(1, |world| world.hide_checkpoints(sites));
        world.runs[0].run_log.signals.extend((0..SITE_COUNT).map(|site| SignalRequest { id: 7, site, number: 12 }));
        world.expect_outcome(Signaled, "signal 12");
        world.submit_all_sites();
        world.expect_stop_for_wrong_listing("after the signal for a checkpoint", 2);
    }
}

#[test]
fn listing_without_the_checkpoint_of_a_finished_attempt_stops_every_site() {
    let mut world = World::start_campaign(1, |world| world.hide_checkpoints(1..2));
    world.runs[0].step = crate::model::LAST_STEP - 1;
    world.expect_outcome(Finished, "attempt 1");
    world.submit_all_sites();
    world
        .expect_stop_for_wrong_listing("has completed its last attempt without checkpoint 60", crate::model::LAST_STEP);
}

#[test]
fn outdated_listing_stops_every_site_beside_three_later_checkpoints() {
    let mut world = World::start_campaign(24, |world| world.sites[1].max_listed_checkpoint = 5);
    world.kill_ranks(1);
    world.expect_stop_for_wrong_listing(r#"is 5, but site "atmosphere" would then lack all 3 checkpoints"#, 20);
}

#[test]
fn short_or_failed_listing_is_repeated() {
    for (error, max_listed_checkpoint) in [(None, 0), (None, 10), (Some("stale file handle".to_owned()), 0)] {
        let mut world = World::start_campaign(24, |world| world.hide_checkpoints(0..0));
        (world.forbids_loss, world.sites[1].listing_error, world.sites[1].max_listed_checkpoint) =
            (true, error, max_listed_checkpoint);
        world.kill_ranks(1);
        let end_time = world.now + Duration::from_secs(10);
        world.run_until(|world| world.now >= end_time);
        (world.sites[1].listing_error, world.sites[1].max_listed_checkpoint) = (None, u64::MAX);
        world.expect_outcome(Finished, "attempt 2");
        assert_eq!(world.list_start_checkpoints(), [0, 20]);
    }
}

#[test]
fn late_listing_loses_no_checkpoint() {
    let mut world = World::start_campaign(34, |world| world.hide_checkpoints(0..0));
    (world.forbids_loss, world.sites[1].listing_delay) = (true, Duration::from_secs(12));
    world.kill_ranks(1);
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 30]);
}

#[test]
fn kill_during_the_first_checkpoint_restarts_from_the_initial_state() {
    let mut world = World::start_campaign(1, |_| {});
    world.kill_during_checkpoint(0, 0, 5);
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 0]);
}

#[test]
fn kill_during_the_first_checkpoint_and_that_of_a_signal_leads_to_the_initial_state() {
    let mut world = World::start_campaign(5, |_| {});
    world.processes[0].command.as_mut().unwrap().pending_checkpoint = None;
    world.processes[1].command.as_mut().unwrap().pending_checkpoint = Some((5, world.now));
    world.runs[0].run_log.signals.extend((0..SITE_COUNT).map(|site| SignalRequest { id: 7, site, number: 12 }));
    world.kill_during_checkpoint(0, 0, 6);
    world.expect_outcome(Signaled, "signal 12");
    assert_eq!((world.sites[0].disk.len(), world.sites[1].disk.len()), (1, 3));
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 2");
}

#[test]
fn program_without_checkpoints_starts_again_after_a_signal() {
    let mut world = World::start_campaign(1, |world| {
        world.hide_checkpoints(0..SITE_COUNT);
        world.sites.iter_mut().for_each(|site| site.settings.has_checkpoints = false);
    });
    world.runs[0].run_log.signals.extend((0..SITE_COUNT).map(|site| SignalRequest { id: 7, site, number: 12 }));
    world.expect_outcome(Signaled, "signal 12");
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 2");
}

/// Every site should stop. The launchers observe the same as after a kill during the first checkpoint.
#[test]
fn known_issue_listing_that_never_had_the_only_checkpoint_restarts_from_the_initial_state() {
    let mut world = World::start_campaign(9, |world| world.hide_checkpoints(1..2));
    assert!(world.sites.iter().all(|site| site.disk.contains_key(&5)));
    world.kill_ranks(1);
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 0]);
}

/// The sites should restart from the initial state, because every listing is correct.
#[test]
fn known_issue_late_second_checkpoint_beside_a_site_without_one_stops_the_campaign() {
    let mut world = World::start_campaign(5, |_| {});
    world.processes[0].command.as_mut().unwrap().pending_checkpoint = None;
    world.run_until(|world| world.sites[1].disk.contains_key(&5));
    world.pause_rank(1, world.now, true);
    world.expect_outcome(NoCheckpoint, "lack all 2 checkpoints of another site");
}

/// The sites should restart from the initial state, because every listing is correct.
#[test]
fn known_issue_kill_before_the_first_checkpoint_of_a_site_with_a_longer_interval_stops_the_campaign() {
    let mut world = World::start_campaign(14, |world| world.sites[0].checkpoint_interval = 20);
    world.kill_ranks(1);
    world.expect_outcome(NoCheckpoint, "lack all 2 checkpoints of another site");
}

/// Attempt 1 completes checkpoint `step` only at the first site, which sees new files after `delay_seconds`, and attempt 2
/// completes it only at the others. Returns once attempt 3 has started, with its checkpoint.
fn restart_beside_a_hidden_leftover(
    step: u64,
    delay_seconds: u64,
    kills_launcher: bool,
    can_discard: bool,
) -> (World, u64) {
    let mut world = World::start_campaign(step, |world| {
        world.sites.iter_mut().for_each(|site| site.settings.can_discard = can_discard);
        world.sites.iter_mut().for_each(|site| site.checkpoint_interval = 20);
        (world.sites[0].listing_delay, world.sites[0].has_late_discard) = (Duration::from_secs(delay_seconds), true);
    });
    let attempt = world.runs[0].attempt;
    for process in &mut world.processes {
        process.command.as_mut().unwrap().pending_checkpoint = None;
    }
    world.sites[0].disk.insert(step, Content::WrittenBy(attempt.id));
    (0..SITE_COUNT).for_each(|process| world.kill_ranks(process));
    if kills_launcher {
        (0..SITE_COUNT)
            .for_each(|process| (world.processes[process].launcher, world.processes[process].command) = (None, None));
        world.network.tables.fill_with(Default::default);
        world.submit_all_sites();
    }
    let process = world.processes.len() - SITE_COUNT;
    world.kill_during_checkpoint(1, process, step);
    let find_third = |world: &World| {
        world.processes[process].attempts.iter().map(|(_, attempt)| *attempt).find(|attempt| attempt.number == 3)
    };
    world.run_until(|world| find_third(world).is_some());
    let checkpoint = find_third(&world).unwrap().checkpoint;
    (world, checkpoint)
}

#[test]
fn leftover_that_is_listed_after_the_restart_is_not_attributed_to_it() {
    for (step, delay_seconds, kills_launcher) in [(40, 4, false), (20, 4, false), (40, 3, true), (20, 3, true)] {
        let (mut world, checkpoint) = restart_beside_a_hidden_leftover(step, delay_seconds, kills_launcher, true);
        assert_eq!(checkpoint, step - 20);
        world.expect_outcome(Finished, "attempt 3");
    }
}

#[test]
fn leftover_that_is_an_interval_late_is_not_attributed_to_the_next_attempt_without_a_discard_command() {
    let (mut world, checkpoint) = restart_beside_a_hidden_leftover(20, 14, false, false);
    assert_eq!(checkpoint, 0);
    world.expect_outcome(Finished, "attempt 3");
}

#[test]
fn delay_in_one_attempt_costs_the_next_at_most_its_first_checkpoint() {
    let mut world = World::start_campaign(1, |world| world.hide_checkpoints(0..0));
    let end_time = world.now + Duration::from_secs(50);
    world.sites[0].silence_time = Some(world.now);
    world.run_until(|world| world.now >= end_time);
    world.sites[0].silence_time = None;
    world.kill_ranks(1);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 19));
    world.kill_ranks(1);
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 0, 15]);
}

#[test]
fn early_checkpoint_of_a_successful_attempt_is_no_leftover() {
    let mut world = World::start_campaign(39, |world| {
        world.hide_checkpoints(0..0);
        world.forbids_loss = true;
        world.sites.iter_mut().for_each(|site| site.checkpoint_interval = 20);
    });
    world.kill_ranks(1);
    world.run_until(|world| world.runs.len() == 2);
    let (content, end_time) = (Content::WrittenBy(world.runs[1].attempt.id), world.now + Duration::from_secs(2));
    world.sites.iter_mut().for_each(|site| site.disk.extend([(60, content)]));
    world.run_until(|world| world.now >= end_time);
    world.expect_outcome(Finished, "attempt 2");
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 20, 60]);
}

#[test]
fn successor_waits_for_a_late_listing_of_the_last_checkpoint() {
    let mut world = World::start_campaign(42, |world| world.sites[0].listing_delay = Duration::from_secs(15));
    world.runs[0].run_log.signals.extend((0..SITE_COUNT).map(|site| SignalRequest { id: 7, site, number: 12 }));
    world.expect_outcome(Signaled, "signal 12");
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 43]);
}

/// The second site's listing shows its checkpoints in bursts, as that of a site that the others run ahead of.
#[test]
fn lag_that_a_site_has_made_up_before_is_no_stuck_listing() {
    let mut world = World::start_campaign(1, |_| {});
    world.run_until(|world| {
        world.sites[1].max_listed_checkpoint = (world.runs[0].step - 1) / 20 * 20;
        world.runs[0].step == 39
    });
    world.kill_ranks(1);
    world.sites[1].disk.retain(|step, _| *step <= 20);
    world.sites[1].max_listed_checkpoint = u64::MAX;
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 20]);
}

/// Attempt 3 should start from 0. The launcher observes the same as if attempt 2 had written that checkpoint.
#[test]
fn known_issue_leftover_that_is_listed_a_whole_interval_late_is_attributed_to_the_next_attempt() {
    let (world, checkpoint) = restart_beside_a_hidden_leftover(20, 14, false, true);
    assert_eq!(checkpoint, 20);
    assert_ne!(world.sites[0].disk[&20], world.sites[1].disk[&20]);
}

/// The sites should restart from 20, because every listing is correct.
#[test]
fn known_issue_first_lead_of_three_checkpoints_after_a_change_of_the_interval_stops_the_campaign() {
    let mut world =
        World::start_campaign(21, |world| world.sites.iter_mut().for_each(|site| site.checkpoint_interval = 20));
    world.sites[0].checkpoint_interval = 5;
    world.run_until(|world| world.runs[0].step == 39);
    world.kill_ranks(1);
    world.expect_outcome(NoCheckpoint, "lack all 3 checkpoints of another site");
}

/// Returns a campaign at `step`, with a checkpoint every 10 s, whose listings and discard commands see a new file 4 s late.
fn start_campaign_with_late_files(step: u64) -> World {
    World::start_campaign(step, |world| {
        world.use_several_files();
        for site in &mut world.sites {
            (site.checkpoint_interval, site.listing_delay, site.has_late_discard) = (20, Duration::from_secs(4), true);
        }
    })
}

#[test]
fn last_checkpoint_of_a_successful_launch_is_used_although_every_site_lists_it_late() {
    let mut world = start_campaign_with_late_files(crate::model::LAST_STEP);
    world.expect_outcome(Finished, "attempt 1");
    world.submit_all_sites();
    assert_eq!(world.run_until_start(2), crate::model::LAST_STEP);
}

/// Kills the ranks once every site has checkpoint 40. Listings that do not show it yet succeed, and all later ones fail.
fn fail_listings_before_a_late_checkpoint() -> World {
    let mut world = start_campaign_with_late_files(40);
    world.forbids_loss = true;
    world.run_until(|world| world.sites.iter().all(|site| site.disk.contains_key(&40)));
    (0..SITE_COUNT).for_each(|process| world.kill_ranks(process));
    let failure_time = world.now + Duration::from_secs(2);
    world.run_until(|world| world.now >= failure_time);
    world.sites.iter_mut().for_each(|site| site.listing_error = Some("stale file handle".to_owned()));
    world
}

#[test]
fn failed_listing_does_not_end_the_wait_for_late_files() {
    for outage_seconds in [5, 19] {
        let mut world = fail_listings_before_a_late_checkpoint();
        let end_time = world.now + Duration::from_secs(outage_seconds);
        world.run_until(|world| world.now >= end_time);
        world.sites.iter_mut().for_each(|site| site.listing_error = None);
        assert_eq!(world.run_until_start(2), 40);
    }
}

#[test]
fn listings_that_keep_failing_after_an_early_one_stop_every_site() {
    let mut world = fail_listings_before_a_late_checkpoint();
    world.expect_outcome(NoCheckpoint, "stale file handle");
    world.sites.iter_mut().for_each(|site| site.listing_error = None);
    world.submit_all_sites();
    assert_eq!(world.run_until_start(2), 40);
}

#[test]
fn partial_files_that_the_discard_command_sees_late_are_not_combined() {
    let mut world = start_campaign_with_late_files(40);
    world.processes.iter_mut().for_each(|process| process.command.as_mut().unwrap().pending_checkpoint = None);
    (0..SITE_COUNT).for_each(|process| world.kill_ranks(process));
    // A rank of the first site is slow with its file, and then dies.
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 40));
    world.processes[0].command.as_mut().unwrap().pending_checkpoint = None;
    world.run_until(|world| world.runs[1].step == 55);
    world.kill_ranks(0);
    assert_eq!(world.inspect_start(2), (20, true));
}

/// After 20 minutes, each listing beside the model shows several new checkpoints.
#[test]
fn leftover_of_a_long_attempt_that_is_listed_late_is_not_attributed_to_the_next() {
    let mut world = start_campaign_with_late_files(21);
    for index in 1..=120 {
        let end_time = world.now + Duration::from_secs(10);
        world.runs[0].step_time = end_time;
        world.run_until(|world| world.now >= end_time);
        let content = Content::WrittenBy(world.runs[0].attempt.id);
        // The last one is complete only at the first site.
        let site_count = if index == 120 { 1 } else { SITE_COUNT };
        world.sites[..site_count].iter_mut().for_each(|site| site.disk.extend([(100 + index, content)]));
    }
    (0..SITE_COUNT).for_each(|process| world.kill_ranks(process));
    assert_eq!(world.run_until_start(2), 219);
    assert!(!world.sites[0].disk.contains_key(&220));
}

/// Attempt 3 should start from 1. The launchers take the time until that checkpoint for the interval, and the rest for a stall.
#[test]
fn known_issue_early_first_checkpoint_of_a_campaign_shortens_the_wait_for_late_files() {
    let mut world = start_campaign_with_late_files(1);
    let content = Content::WrittenBy(world.runs[0].attempt.id);
    for site in &mut world.sites {
        (site.partial_files, site.listing_delay) = (None, Duration::from_secs(3));
        site.disk.insert(1, content);
    }
    world.run_until(|world| world.runs[0].step == 20);
    world.processes.iter_mut().for_each(|process| process.command.as_mut().unwrap().pending_checkpoint = None);
    world.sites[0].disk.insert(20, content);
    (0..SITE_COUNT).for_each(|process| world.kill_ranks(process));
    world.kill_during_checkpoint(1, 0, 20);
    assert_eq!(world.inspect_start(2), (20, false));
}
