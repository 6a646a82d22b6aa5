//! Campaigns in virtual time. The tests of this file have one scripted cause each.

mod chains;
mod lineage;
mod model;
mod network;
mod random_faults;
mod silent_site;
mod survivors;
mod world;
mod wrong_listings;

use std::sync::Arc;
use std::time::Duration;

use farlink_campaign::OutcomeKind::{self, *};
use farlink_campaign::{CommandExit, History};
use farlink_proto::{Cause, SignalRequest, Time};

use crate::model::Content;
use crate::world::{FAILURE_TIMEOUT, Site, World};

const SITE_COUNT: usize = 3;

impl World {
    fn submit_all_sites(&mut self) {
        (0..self.sites.len()).for_each(|site| self.submit_site(site));
    }

    /// Submits all sites, and runs until the first run has reached `step`.
    fn start_campaign(step: u64, configure: impl FnOnce(&mut Self)) -> Self {
        let mut world = Self::new(1, SITE_COUNT);
        configure(&mut world);
        world.submit_all_sites();
        world.run_until(|world| world.runs.first().is_some_and(|run| run.step == step));
        world
    }

    /// Runs until all launches have ended. The last one of each site must have `kind`, and `text` in its message.
    #[track_caller]
    fn expect_outcome(&mut self, kind: OutcomeKind, text: &str) {
        self.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
        for site in 0..self.sites.len() {
            let mut processes = self.processes.iter().filter(|process| process.site == site);
            let outcome = processes.next_back().unwrap().outcome.as_ref().unwrap();
            assert!(outcome.kind == kind && outcome.message.contains(text), "site {site}: {outcome:?}");
        }
    }

    fn list_start_checkpoints(&self) -> Vec<u64> {
        self.runs.iter().map(|run| run.attempt.checkpoint).collect()
    }

    /// Kills the ranks of `process` in the run `run`, once only that site lacks the new checkpoint `step`.
    fn kill_during_checkpoint(&mut self, run: usize, process: usize, step: u64) {
        self.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == step));
        for (index, other) in self.processes.iter_mut().enumerate().filter(|(_, other)| other.is_active()) {
            let end_time = if index == process { Time(u64::MAX) } else { self.now };
            other.command.as_mut().unwrap().pending_checkpoint = Some((step, end_time));
        }
        self.kill_ranks(process);
    }
}

#[test]
fn restart_begins_within_five_seconds_although_no_other_command_ends_by_itself() {
    let mut world = World::start_campaign(14, |_| {});
    world.kill_ranks(1);
    world.runs[0].add_failure(Cause::Exited { rank: 1, site: String::new(), status: String::new() });
    let failure_time = world.now;
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 10]);
    for process in &world.processes {
        assert!(process.attempts[1].0 - failure_time <= Duration::from_secs(5));
    }
}

/// A script such as `mpirun ... | tee log` exits with 0 although its ranks have failed.
#[test]
fn exit_status_0_after_a_declared_failure_is_no_success() {
    for (checkpoint_step, expected) in [(5, [0, 0]), (15, [0, 10])] {
        let mut world = World::start_campaign(1, |_| {});
        world.kill_during_checkpoint(0, 1, checkpoint_step);
        world.runs[0].add_failure(Cause::Exited { rank: 1, site: String::new(), status: String::new() });
        for process in &mut world.processes {
            process.command.as_mut().unwrap().exit = Some((world.now + Duration::from_secs(1), CommandExit::Success));
        }
        world.expect_outcome(Finished, "attempt 2");
        assert_eq!(world.list_start_checkpoints(), expected);
    }
}

/// The ranks have failed while no relay ran, so no run log has that failure.
#[test]
fn exit_status_0_without_a_reported_finalize_is_no_success() {
    let mut world = World::start_campaign(14, |_| {});
    world.runs[0].has_ended = true;
    for process in &mut world.processes {
        process.command.as_mut().unwrap().exit = Some((world.now, CommandExit::Success));
    }
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, 10]);
}

#[test]
fn command_that_ignores_sigterm_gets_the_grace_period_and_restarts_within_five_seconds() {
    for abort_grace_period in [Duration::ZERO, Duration::from_secs(30)] {
        let mut world = World::start_campaign(14, |world| {
            // The limit excludes the time of the user's scripts.
            world.max_script_seconds = 0.01;
            for site in &mut world.sites {
                let job = Arc::make_mut(&mut site.settings.job);
                (job.abort_signal, job.abort_grace_period, site.ignores_termination) =
                    (Some(10), abort_grace_period, true);
            }
        });
        world.fail_run(0, Cause::Exited { rank: 1, site: String::new(), status: String::new() });
        let abort_time = world.now + abort_grace_period;
        world.expect_outcome(Finished, "attempt 2");
        for process in &world.processes {
            let delay = process.attempts[1].0 - abort_time;
            assert!((3.0..=5.0).contains(&delay.as_secs_f64()), "{delay:?}");
        }
    }
}

#[test]
fn checkpoint_that_a_late_writer_may_replace_is_never_used() {
    for (has_lock, can_discard) in [(true, false), (true, true), (false, false), (false, true)] {
        for (failure_step, expected) in [(14, [0, 5, 5]), (19, [0, 5, 15])] {
            let mut world = World::start_campaign(9, |world| {
                world.sites.iter_mut().for_each(|site| site.settings.can_discard = can_discard)
            });
            world.pause_rank(0, Time(u64::MAX), has_lock);
            world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == failure_step));
            world.sites[0].paused_ranks[0].resume_time = world.now;
            world.kill_ranks(1);
            world.expect_outcome(Finished, "attempt 3");
            assert_eq!(world.list_start_checkpoints(), expected);
        }
    }
}

#[test]
fn late_writer_is_remembered_in_the_next_allocation_also_without_its_lock() {
    for has_lock in [true, false] {
        let mut world = World::start_campaign(9, |world| {
            world.sites.iter_mut().for_each(|site| (site.settings.can_discard, site.settings.max_attempts) = (true, 2))
        });
        world.pause_rank(0, Time(u64::MAX), has_lock);
        for run in [1, 2] {
            world.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == 14));
            world.kill_ranks(world.runs[run].processes[1]);
            if run == 1 {
                world.expect_outcome(SiteFailed { site: 1 }, "--max-attempts (2)");
                world.submit_all_sites();
            }
        }
        world.expect_outcome(Finished, "attempt 4");
        assert_eq!(world.list_start_checkpoints(), [0, 5, 5, 5]);
    }
}

#[test]
fn run_without_the_label_stops_every_site() {
    let mut world = World::start_campaign(0, |world| world.sites.iter_mut().for_each(|site| site.passes_label = false));
    world.expect_outcome(NoCheckpoint, "ranks have joined with no label during attempt 1");
    assert!(world.sites.iter().all(|site| site.disk.len() == 1));
}

#[test]
fn leftover_checkpoint_never_matches_a_later_one_unless_it_is_discarded() {
    for (can_discard, expected) in [(false, [0, 5, 5]), (true, [0, 5, 10])] {
        let mut world = World::start_campaign(1, |world| {
            world.sites.iter_mut().for_each(|site| site.settings.can_discard = can_discard)
        });
        world.kill_during_checkpoint(0, 0, 10);
        world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == 14));
        world.kill_ranks(1);
        world.expect_outcome(Finished, "attempt 3");
        assert_eq!(world.list_start_checkpoints(), expected);
    }
}

#[test]
fn leftover_checkpoint_is_remembered_across_allocations() {
    let mut world = World::start_campaign(1, |world| world.sites[2].settings.max_attempts = 2);
    world.kill_during_checkpoint(0, 0, 10);
    world.kill_during_checkpoint(1, 1, 10);
    world.expect_outcome(SiteFailed { site: 1 }, "--max-attempts (2)");
    assert!(world.sites.iter().all(|site| site.disk.contains_key(&10)));
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 5, 5]);
}

#[test]
fn matching_checkpoint_that_an_offer_has_missed_is_unusable_once_an_attempt_may_overwrite_it() {
    let mut world = World::start_campaign(14, |world| {
        (world.sites[0].settings.max_attempts, world.sites[0].max_listed_checkpoint) = (1, 5)
    });
    world.kill_ranks(0);
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (1)");
    // As behind the cache of a network file system, the checkpoint appears between the offer and the attempt.
    world.sites[0].settings.max_attempts = 2;
    world.submit_all_sites();
    world.run_until(|world| world.processes[SITE_COUNT].has_agreed);
    world.sites[0].max_listed_checkpoint = u64::MAX;
    world.kill_during_checkpoint(1, SITE_COUNT, 10);
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 5, 5]);
}

#[test]
fn finalize_that_fails_at_one_site_restarts_all() {
    let mut world = World::start_campaign(1, |world| world.failing_finalize = Some(2));
    world.expect_outcome(Finished, "attempt 2");
}

#[test]
fn abort_ends_the_campaign_unless_it_follows_another_failure() {
    let abort = Cause::Aborted { rank: 1, site: "atmosphere".to_owned(), code: 9 };
    let mut world = World::start_campaign(3, |_| {});
    world.fail_run(0, Cause::LinkDown { sites: Default::default(), timeout: FAILURE_TIMEOUT });
    world.fail_run(0, abort.clone());
    world.run_until(|world| world.runs.len() == 2);
    world.fail_run(1, abort);
    world.expect_outcome(Aborted { site: 1 }, "code 9");
    assert_eq!(world.runs.len(), 2);
}

#[test]
fn only_failures_without_a_newer_checkpoint_end_the_campaign() {
    // Without a discard command, checkpoint 5 is unusable, and still counts as progress.
    for (can_discard, expected) in [(true, [0, 0, 0, 5, 5, 5]), (false, [0; 6])] {
        let mut world = World::start_campaign(1, |world| {
            world.sites.iter_mut().for_each(|site| site.settings.can_discard = can_discard)
        });
        for (run, step) in [2, 2, 9, 7, 7, 7].into_iter().enumerate() {
            world.run_until(|world| world.runs.get(run).is_some_and(|run| run.step == step));
            world.kill_ranks(2);
        }
        world.expect_outcome(
            SiteFailed { site: 2 },
            "--max-repeated-failures (3) is reached without a common checkpoint after 5",
        );
        assert_eq!(world.list_start_checkpoints(), expected);
    }
}

#[test]
fn every_site_gets_its_signal_before_the_earliest_deadline_and_resumes_from_that_step() {
    let mut world = World::start_campaign(1, |world| {
        world.sites[0].settings.deadline = Some(world.now + Duration::from_hours(1));
        world.sites[1].settings.deadline = Some(world.now + Duration::from_secs(20));
        world.sites[2].settings.deadline_margin = Duration::from_secs(8);
    });
    // The other launchers request the signal for a paused one.
    world.processes[1].resume_time = world.now + Duration::from_secs(14);
    world.expect_outcome(Deadline, "site \"atmosphere\"");
    let margin = world.sites[1].settings.deadline.take().unwrap() - world.runs[0].signal_time.unwrap();
    assert!((7.5..=8.0).contains(&margin.as_secs_f64()), "{margin:?}");
    let mut signals = Vec::from_iter(world.runs[0].run_log.signals.iter().map(|signal| (signal.site, signal.number)));
    signals.sort_unstable();
    assert_eq!(signals, [(0, 10), (1, 11), (2, 12)]);
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 2");
    assert_eq!(world.list_start_checkpoints(), [0, world.runs[0].step]);
}

#[test]
fn requested_signal_is_no_finish() {
    let mut world = World::start_campaign(3, |_| {});
    world.runs[0].run_log.signals.extend((0..SITE_COUNT).map(|site| SignalRequest { id: 7, site, number: 12 }));
    world.expect_outcome(Signaled, "signal 12");
}

#[test]
fn site_with_too_few_nodes_ends_every_launch() {
    let mut world = World::start_campaign(3, |_| {});
    world.kill_ranks(0);
    world.run_until(|world| world.processes[0].attempts.len() == 2);
    world.processes[0].command.as_mut().unwrap().exit =
        Some((world.now, CommandExit::TooFewNodes("lacks a node".into())));
    world.expect_outcome(TooFewNodes { site: 0 }, "lacks a node");
}

#[test]
fn cut_delays_the_restart_and_fails_it_only_after_the_restart_timeout() {
    for (seconds, kind, text) in [(60, Finished, "attempt 2"), (90, LinkFailed, "")] {
        let mut world = World::start_campaign(3, |_| {});
        world.network.cut_ends[0] = world.now + Duration::from_secs(seconds);
        world.expect_outcome(kind, text);
    }
}

#[test]
fn killed_launcher_is_replaced_or_blamed() {
    let mut world = World::start_campaign(3, |_| {});
    world.kill_launcher(1);
    world.run_until(|world| !world.processes[1].is_active());
    world.submit_site(1);
    world.run_until(|world| world.runs.len() == 2);
    world.kill_launcher(3);
    world.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
    for process in [0, 2] {
        assert_eq!(world.processes[process].outcome.as_ref().unwrap().kind, SiteFailed { site: 1 });
    }
}

#[test]
fn duplicate_and_a_long_pause_leave_the_run_alone() {
    let mut world = World::start_campaign(3, |_| {});
    world.processes[0].resume_time = world.now + Duration::from_secs(50);
    world.submit_site(1);
    world.run_until(|world| !world.processes[3].is_active());
    assert_eq!(world.processes[3].outcome.as_ref().unwrap().kind, Duplicate);
    world.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
    for process in &world.processes[..SITE_COUNT] {
        assert_eq!((process.outcome.as_ref().unwrap().kind, process.attempts.len()), (Finished, 1));
    }
}

#[test]
fn every_site_shows_why_there_is_no_checkpoint() {
    let mut world = World::new(1, SITE_COUNT);
    world.sites[1].listing_error = Some("no such directory".to_owned());
    world.submit_all_sites();
    world.expect_outcome(NoCheckpoint, "site \"atmosphere\": no such directory");
    (world.sites[1].listing_error, world.sites[1].disk) =
        (None, [(20, Content::Initial), (40, Content::Initial)].into());
    world.submit_all_sites();
    world.expect_outcome(NoCheckpoint, r#"site "ocean" has 0; site "atmosphere" has 40, 20; site "ice" has 0"#);
    assert!(world.runs.is_empty());
}

#[test]
fn lost_record_stops_every_site_until_all_start_a_new_campaign() {
    let mut world = World::start_campaign(14, |world| world.sites[0].settings.max_attempts = 1);
    world.kill_ranks(0);
    world.expect_outcome(SiteFailed { site: 0 }, "--max-attempts (1)");
    world.sites[2].record = History::default();
    world.submit_all_sites();
    world.expect_outcome(NoCheckpoint, "the campaign record of site \"ice\" is missing");
    world.sites.iter_mut().for_each(|site| site.record = History::default());
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 1");
    assert_eq!(world.list_start_checkpoints(), [0, 10]);
}

#[test]
fn empty_listing_of_one_site_stops_every_launch_until_the_user_starts_over() {
    let mut world = World::start_campaign(1, |world| world.sites[0].settings.can_discard = true);
    world.run_until(|world| world.sites[0].disk.contains_key(&15));
    world.kill_ranks(1);
    world.sites[1].disk.retain(|checkpoint, _| *checkpoint == 0);
    let disk = world.sites[0].disk.clone();
    world.expect_outcome(NoCheckpoint, r#"5 (from attempt 1), 0; site "atmosphere" has 0;"#);
    world.submit_all_sites();
    world.expect_outcome(NoCheckpoint, "to start over, remove the checkpoints and the campaign records");
    assert_eq!(world.sites[0].disk, disk);
    for site in &mut world.sites {
        (site.record, site.disk) = (History::default(), [(0, Content::Initial)].into());
    }
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 1");
}

/// Runs until the second attempt, from checkpoint 10, has failed with the new checkpoints 15 and 20, which a late writer
/// makes unusable, and 25 at two sites. Each site then keeps its last three checkpoints, and `retained_checkpoints`.
fn fail_without_a_new_usable_checkpoint(can_discard: bool, retained_checkpoints: &[u64]) -> World {
    let mut world = World::start_campaign(14, |world| {
        world.sites.iter_mut().for_each(|site| site.settings.can_discard = can_discard)
    });
    world.sites[1].disk.insert(15, Content::WrittenBy(world.runs[0].attempt.id));
    world.pause_rank(0, Time(u64::MAX), true);
    world.kill_during_checkpoint(1, 1, 25);
    world.run_until(|world| world.sites[0].disk.contains_key(&25));
    for Site { disk, .. } in &mut world.sites {
        let oldest_checkpoint = *disk.keys().nth_back(2).unwrap();
        disk.retain(|checkpoint, _| *checkpoint >= oldest_checkpoint || retained_checkpoints.contains(checkpoint));
    }
    world
}

#[test]
fn deleted_start_checkpoint_never_restarts_from_the_initial_state() {
    for can_discard in [false, true] {
        let mut world = fail_without_a_new_usable_checkpoint(can_discard, &[0]);
        let disk = world.sites[0].disk.clone();
        for _ in 0..2 {
            world.expect_outcome(NoCheckpoint, r#"is 0, but site "ocean" no longer lists checkpoint 10"#);
            world.submit_all_sites();
        }
        assert_eq!((world.list_start_checkpoints(), &world.sites[0].disk), (vec![0, 10], &disk));
    }
}

#[test]
fn only_a_new_launch_starts_before_the_last_start_checkpoint() {
    let mut world = fail_without_a_new_usable_checkpoint(true, &[0, 5]);
    world.expect_outcome(NoCheckpoint, r#"is 5, but site "ocean" no longer lists checkpoint 10"#);
    world.sites[1].disk.remove(&10);
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 3");
    assert_eq!(world.list_start_checkpoints(), [0, 10, 5]);
}

#[test]
fn retention_of_the_start_checkpoint_suffices_for_a_restart() {
    for can_discard in [false, true] {
        let mut world = fail_without_a_new_usable_checkpoint(can_discard, &[10]);
        world.expect_outcome(Finished, "attempt 3");
        assert_eq!(world.list_start_checkpoints(), [0, 10, 10]);
    }
}

#[test]
fn finished_launch_outlasts_a_cut_that_hides_its_report() {
    let mut world = World::start_campaign(crate::model::LAST_STEP, |world| {
        for site in &mut world.sites {
            Arc::make_mut(&mut site.settings.job).failure_timeout = Duration::from_mins(2);
        }
    });
    world.processes[0].command.as_mut().unwrap().exit = Some((Time(u64::MAX), CommandExit::Success));
    let cut_time = world.now + Duration::from_secs(5);
    world.run_until(|world| world.now >= cut_time);
    world.network.cut_ends[0] = world.now + Duration::from_secs(40);
    world.processes[0].command.as_mut().unwrap().exit = Some((world.now, CommandExit::Success));
    world.expect_outcome(Finished, "attempt 1");
}

#[test]
fn finished_launch_exits_within_seconds_if_the_last_notice_is_lost() {
    let measure_wait = |seed| {
        let mut world = World::new(seed, 2);
        for site in &mut world.sites {
            Arc::make_mut(&mut site.settings.job).failure_timeout = Duration::from_mins(2);
        }
        world.submit_all_sites();
        world.run_until(|world| world.runs.first().is_some_and(|run| run.step == crate::model::LAST_STEP));
        let restart_time = world.now + Duration::from_millis(20 * seed);
        world
            .run_until(|world| world.now >= restart_time || world.processes.iter().all(|process| !process.is_active()));
        world.network.restart_times[..crate::network::RELAYS_PER_SITE].fill(world.now + Duration::from_secs(1));
        world.run_until(|world| world.processes.iter().any(|process| process.outcome.is_some()));
        let first_exit_time = world.now;
        world.expect_outcome(Finished, "attempt 1");
        world.now - first_exit_time
    };
    let longest_wait = (0..100).map(measure_wait).max().unwrap();
    assert!((5.0..10.0).contains(&longest_wait.as_secs_f64()), "{longest_wait:?}");
}

#[test]
fn listing_is_repeated_after_a_long_wait_for_another_site() {
    let mut world = World::new(1, 2);
    world.submit_site(0);
    let end_time = world.now + Duration::from_mins(1);
    world.run_until(|world| world.now >= end_time);
    world.sites.iter_mut().for_each(|site| site.disk.extend([(50, Content::Initial)]));
    world.submit_site(1);
    world.expect_outcome(Finished, "attempt 1");
    assert_eq!(world.list_start_checkpoints(), [50]);
}

#[test]
fn late_writers_of_every_site_do_not_extend_an_attempt_that_a_signal_has_ended() {
    let mut world = World::new(1, 2);
    world.submit_all_sites();
    for site in 0..2 {
        world.run_until(|world| {
            world.runs.get(site).is_some_and(|run| run.step >= 5) && world.sites.iter().all(|site| site.disk.len() == 2)
        });
        world.pause_rank(site, Time(u64::MAX), true);
    }
    world.run_until(|world| world.runs.len() == 3);
    world.runs[2].run_log.signals.extend((0..2).map(|site| SignalRequest { id: 7, site, number: 12 }));
    world.expect_outcome(Signaled, "signal 12");
    // Each site gets a checkpoint 10 from another attempt, which seems to follow that of the signal.
    world.sites.iter_mut().for_each(|site| site.paused_ranks[0].resume_time = world.now);
    world.submit_all_sites();
    world.expect_outcome(Finished, "attempt 4");
    assert_eq!(world.list_start_checkpoints(), [0, 5, 5, 5]);
}
