//! When a launch asks for a successor, and when it releases its allocation.

use std::sync::Arc;
use std::time::Duration;

use farlink_campaign::OutcomeKind::*;
use farlink_campaign::{CommandExit, OBSERVED_SIGNAL_ID};
use farlink_proto::{Cause, SignalRequest, Time};

use crate::SITE_COUNT;
use crate::model::LAST_STEP;
use crate::world::{FAILURE_TIMEOUT, World};

impl World {
    fn set_time_limits(&mut self, seconds: u64) {
        let deadline = self.now + Duration::from_secs(seconds);
        self.sites.iter_mut().for_each(|site| site.settings.deadline = Some(deadline));
    }

    /// Returns a campaign whose ranks have just got the signal, 30 s before the deadline.
    fn start_margin() -> Self {
        let mut world = Self::start_campaign(1, |world| {
            world.set_time_limits(40);
            world.sites[0].settings.deadline_margin = Duration::from_secs(30);
        });
        world.run_until(|world| !world.runs[0].run_log.signals.is_empty());
        world
    }
}

#[test]
fn abort_or_cancellation_within_the_margin_asks_for_no_successor() {
    let mut world = World::start_margin();
    world.fail_run(0, Cause::Aborted { rank: 1, site: String::new(), code: 9 });
    world.expect_outcome(Aborted { site: 1 }, "code 9");
    let mut world = World::start_margin();
    world.sites[1].ignores_termination = true;
    world.processes[1].launcher.as_mut().unwrap().handle_cancellation(world.now, "a test");
    world.fail_run(0, Cause::Exited { rank: 1, site: String::new(), status: String::new() });
    world.expect_outcome(Cancelled { site: 1 }, "a test");
}

#[test]
fn site_leaves_half_the_margin_for_its_successor_although_another_command_hangs() {
    let mut world = World::start_margin();
    world.processes[1].command.as_mut().unwrap().exit = Some((Time(u64::MAX), CommandExit::Success));
    world.run_until(|world| !world.processes[0].is_active());
    assert_eq!(world.processes[0].outcome.as_ref().unwrap().kind, Deadline);
    assert!(world.sites[0].settings.deadline.unwrap() - world.now > Duration::from_secs(10));
}

/// The ranks get SIGTERM when their launcher is killed. Their handler aborts, or ends the run with a checkpoint.
#[test]
fn reaction_to_the_kill_of_a_launcher_does_not_end_the_campaign() {
    for is_abort in [true, false] {
        let mut world = World::start_campaign(7, |_| {});
        world.processes[1].launcher = None;
        if is_abort {
            world.fail_run(0, Cause::Aborted { rank: 1, site: String::new(), code: 15 });
        } else {
            world.runs[0].run_log.signals.push(SignalRequest { id: OBSERVED_SIGNAL_ID, site: SITE_COUNT, number: 15 });
            world.runs[0].signal_time = Some(world.now);
        }
        world.run_until(|world| !world.processes[1].is_active());
        world.submit_site(1);
        world.expect_outcome(Finished, "attempt 2");
    }
}

#[test]
fn chain_without_a_newer_checkpoint_ends_at_every_site() {
    let mut world = World::new(1, SITE_COUNT);
    for kind in [Deadline, Deadline, Deadline, SiteFailed { site: 0 }, Deadline] {
        world.set_time_limits(4);
        world.submit_all_sites();
        world.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
        assert_eq!(world.processes[world.processes.len() - SITE_COUNT].outcome.as_ref().unwrap().kind, kind);
        assert_eq!(world.processes.last().unwrap().outcome.as_ref().unwrap().requests_successor(), kind == Deadline);
    }
    for _ in 0..5 {
        world.set_time_limits(8);
        world.submit_all_sites();
        world.expect_outcome(Deadline, "");
    }
    assert!(world.list_start_checkpoints().is_sorted_by(|earlier, later| earlier < later));
}

#[test]
fn signal_by_another_route_is_no_finish_and_prevents_no_restart() {
    let signal = SignalRequest { id: OBSERVED_SIGNAL_ID, site: SITE_COUNT, number: 10 };
    let mut world = World::start_campaign(7, |_| {});
    world.runs[0].run_log.signals.push(signal);
    world.kill_ranks(0);
    world.run_until(|world| world.runs.get(1).is_some_and(|run| run.step == LAST_STEP - 1));
    world.runs[1].run_log.signals.push(signal);
    world.expect_outcome(Signaled, "ranks have got signal 10");
}

#[test]
fn exit_status_0_without_a_join_is_a_failure_and_the_attempts_back_off() {
    let mut world = World::new(1, SITE_COUNT);
    world.submit_all_sites();
    world.run_until(|world| {
        world.processes[0].command.iter_mut().for_each(|command| command.exit = Some((Time(0), CommandExit::Success)));
        !world.processes.iter().any(|process| process.is_active())
    });
    world.expect_outcome(SiteFailed { site: 0 }, "no relay has reported that its ranks joined");
    let [first, second, third] = world.processes[0].attempts[..] else { panic!("{:?}", world.processes[0].attempts) };
    assert!(second.0 - first.0 > Duration::from_secs(5) && third.0 - second.0 > Duration::from_secs(20));
}

#[test]
fn launcher_that_is_lost_before_the_join_costs_only_the_restart_timeout() {
    let mut world = World::new(1, 2);
    world.submit_all_sites();
    world.run_until(|world| world.processes[0].command.is_some());
    (world.processes[0].launcher, world.processes[0].command) = (None, None);
    let kill_time = world.now;
    world.run_until(|world| !world.processes[1].is_active());
    assert_eq!(world.processes[1].outcome.as_ref().unwrap().kind, SiteFailed { site: 0 });
    assert!(world.now - kill_time < Duration::from_secs(80), "{:?}", world.now - kill_time);
}

/// The other sites should ask for a successor, because that of the lost site may only be queued.
#[test]
fn known_issue_lost_launcher_whose_successor_is_queued_beyond_the_restart_timeout_ends_the_chain() {
    let mut world = World::start_campaign(7, |_| {});
    world.kill_launcher(0);
    world.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
    let outcome = world.processes[1].outcome.as_ref().unwrap();
    assert!(outcome.message.contains("--restart-timeout") && !outcome.requests_successor(), "{outcome:?}");
}

/// The ranks should get their signal before the end that the relays announce.
#[test]
fn known_issue_end_of_the_last_relay_of_a_site_asks_for_no_checkpoint() {
    let mut world = World::start_campaign(7, |_| {});
    let end_time = world.now + Duration::from_secs(10);
    world.relay_end_time = Some(end_time);
    world.run_until(|world| world.now >= end_time);
    world.network.restart_times.fill(Time(u64::MAX));
    world.network.cut_ends.fill(Time(u64::MAX));
    world.expect_outcome(LinkFailed, "no relay of this site answers");
    assert!(world.runs[0].run_log.signals.is_empty());
}

/// The first site should finish too. It observes the same as if another site's command had failed behind the cut.
#[test]
fn known_issue_site_misses_the_end_of_a_finished_campaign() {
    let mut world = World::start_campaign(LAST_STEP, |_| {});
    let end_time = world.now + Duration::from_secs(5);
    world.processes[1].command.as_mut().unwrap().exit = Some((end_time, CommandExit::Success));
    world.run_until(|world| world.now >= end_time);
    world.network.cut_ends[0] = Time(u64::MAX);
    world.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
    let kinds = Vec::from_iter(world.processes.iter().map(|process| process.outcome.as_ref().unwrap().kind));
    assert_eq!(kinds, [LinkFailed, Finished, Finished]);
}

/// A model that fails just after its join, as during an outage of the file system.
#[test]
fn attempts_that_fail_soon_after_their_join_back_off() {
    let mut world = World::start_campaign(7, World::use_several_files);
    let outage_end_time = world.now + Duration::from_secs(20);
    world.run_until(|world| {
        if world.runs.last().is_some_and(|run| !run.has_ended) {
            (0..SITE_COUNT).for_each(|process| world.kill_ranks(process));
        }
        world.now >= outage_end_time
    });
    world.expect_outcome(Finished, "");
}

/// The ranks handle the error of a long cut, and need a minute for their checkpoint.
#[test]
fn checkpoint_after_a_failed_link_may_last_until_a_restart_is_possible() {
    for (cut_seconds, timeout_seconds, expected_seconds) in [(50, 3600, 50.0..55.0), (50, 20, 25.0..30.0)] {
        let mut world = World::start_campaign(7, |world| {
            for site in &mut world.sites {
                site.ignores_termination = true;
                Arc::make_mut(&mut site.settings.job).checkpoint_timeout = Duration::from_secs(timeout_seconds);
            }
        });
        let cut_time = world.now;
        world.network.cut_ends[0] = cut_time + Duration::from_secs(cut_seconds);
        world.run_until(|world| world.processes.iter().any(|process| process.command.is_none()));
        assert!(expected_seconds.contains(&(world.now - cut_time).as_secs_f64()), "{:?}", world.now - cut_time);
        world.expect_outcome(Finished, "attempt 2");
    }
}

/// The second site still hears both others. Their commands may end long before its own.
#[test]
fn checkpoint_of_a_site_beside_a_failed_link_may_last_until_a_restart_is_possible() {
    for have_others_ended in [false, true] {
        let mut world = World::start_campaign(7, |world| {
            for (index, site) in world.sites.iter_mut().enumerate() {
                site.ignores_termination = index == 1 || !have_others_ended;
            }
        });
        let cut_time = world.now;
        world.network.pair_cut_ends.insert((0, 2), cut_time + Duration::from_secs(50));
        world.run_until(|world| world.now - cut_time >= FAILURE_TIMEOUT);
        world.fail_run(0, Cause::LinkDown { sites: Default::default(), timeout: FAILURE_TIMEOUT });
        world.run_until(|world| world.processes[1].command.is_none());
        assert!((50.0..55.0).contains(&(world.now - cut_time).as_secs_f64()), "{:?}", world.now - cut_time);
        world.expect_outcome(Finished, "attempt 2");
    }
}

/// The first site should finish too. It observes the same as if another site's command had failed behind the cut, and that
/// site had asked for a successor.
#[test]
fn known_issue_cut_between_the_finish_and_the_deadline_asks_for_a_successor_at_one_site() {
    let mut world = World::start_campaign(LAST_STEP, |_| {});
    let (end_time, deadline) = (world.now + Duration::from_secs(5), world.now + Duration::from_secs(12));
    world.processes[1].command.as_mut().unwrap().exit = Some((end_time, CommandExit::Success));
    world.processes[0].launcher.as_mut().unwrap().shorten_allocation(deadline);
    world.run_until(|world| world.now >= end_time);
    world.network.cut_ends[0] = deadline + Duration::from_secs(3);
    world.run_until(|world| !world.processes.iter().any(|process| process.is_active()));
    let kinds = Vec::from_iter(world.processes.iter().map(|process| process.outcome.as_ref().unwrap().kind));
    assert_eq!(kinds, [Deadline, Finished, Finished]);
}

/// The sites should ask for successors. Slurm preempts a job with the same SIGTERM as `scancel`, and no launcher asks it why.
#[test]
fn known_issue_preemption_without_a_grace_time_ends_the_chain() {
    let mut world = World::start_campaign(7, |world| world.set_time_limits(3600));
    world.processes[0].launcher.as_mut().unwrap().handle_cancellation(world.now, "signal 15");
    world.expect_outcome(Cancelled { site: 0 }, "signal 15");
}
