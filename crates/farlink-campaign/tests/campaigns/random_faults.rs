//! Seeded campaigns under every fault. `World` checks safety; these tests add that each campaign finishes.

use std::collections::BTreeSet;
use std::time::Duration;

use farlink_campaign::{History, OutcomeKind};
use farlink_proto::{NoticeTable, Time};
use rand::Rng;

use crate::model::{Command, LAST_STEP};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    KillRanks,
    /// If a checkpoint is in progress, the ranks die, and either one site or all fail to complete it.
    InterruptCheckpoint,
    KillLauncher,
    PauseLauncher,
    CancelLauncher,
    CutLink,
    /// The cut outlasts `--restart-timeout`.
    CutLinkForLong,
    RestartRelays,
    FailFinalize,
    /// A rank outlives its attempt, keeps its lock, and writes a checkpoint during a later attempt or allocation.
    PauseRank,
    /// The file system has no locks between nodes.
    SubmitDuplicate,
    LoseRecord,
    /// For up to a second, the first site's listing is short or fails.
    BreakListing,
}

/// After these faults the campaign must finish.
const RECOVERABLE_FAULTS: [Fault; 7] = [
    Fault::KillRanks,
    Fault::KillLauncher,
    Fault::PauseLauncher,
    Fault::CancelLauncher,
    Fault::CutLink,
    Fault::RestartRelays,
    Fault::FailFinalize,
];

fn inject_fault(world: &mut World, fault: Fault) {
    let (site, end_time) = (world.random.random_range(0..world.sites.len()), world.draw_time(20.0));
    let process = world.processes.iter().rposition(|process| process.site == site && process.launcher.is_some());
    match (fault, process) {
        (Fault::KillRanks, Some(process)) => world.kill_ranks(process),
        (Fault::InterruptCheckpoint, Some(process)) => {
            let is_writing = |command: &Command| command.pending_checkpoint.is_some();
            if world.processes[process].command.as_ref().is_some_and(is_writing) {
                let indices = if world.random.random() { process..process + 1 } else { 0..world.processes.len() };
                for command in world.processes[indices].iter_mut().flat_map(|process| &mut process.command) {
                    command.pending_checkpoint = None;
                    command.schedule_failure(world.now);
                }
            }
        }
        (Fault::PauseRank, Some(process)) => {
            let resume_time = world.draw_time(60.0);
            world.pause_rank(process, resume_time, true);
        }
        (Fault::KillLauncher, Some(process)) => world.kill_launcher(process),
        (Fault::PauseLauncher, Some(process)) => world.processes[process].resume_time = end_time,
        (Fault::CancelLauncher, Some(process)) => {
            world.processes[process].launcher.as_mut().unwrap().handle_cancellation(world.now, "a test");
        }
        (Fault::CutLink, _) => world.network.cut_ends[site] = end_time,
        (Fault::CutLinkForLong, _) => world.network.cut_ends[site] = end_time + Duration::from_secs(90),
        (Fault::RestartRelays, _) => {
            for relay in (0..world.network.tables.len()).filter(|_| world.random.random()) {
                (world.network.tables[relay], world.network.restart_times[relay]) = (NoticeTable::default(), end_time);
            }
        }
        (Fault::FailFinalize, _) => world.failing_finalize = Some(site),
        (Fault::SubmitDuplicate, _) => world.submit_site(site),
        // The loss of every site's record starts a new campaign.
        (Fault::LoseRecord, _) => world.sites[0].record = History::default(),
        (Fault::BreakListing, _) if world.random.random() => world.sites[0].listing_error = Some("stale".to_owned()),
        (Fault::BreakListing, _) => world.sites[0].max_listed_checkpoint = world.random.random_range(0..LAST_STEP),
        (_, None) => {}
    }
}

/// Runs a chain of allocations under a subset of `faults`, until a site finishes or finds no checkpoint. Returns the
/// outcomes of all launches.
fn run_campaign(seed: u64, faults: &[Fault]) -> Vec<OutcomeKind> {
    run_configured_campaign(seed, faults, |_| {})
}

/// Like `run_campaign`. `configure` may also run the campaign's beginning.
fn run_configured_campaign(seed: u64, faults: &[Fault], configure: impl FnOnce(&mut World)) -> Vec<OutcomeKind> {
    // The harness prints the output of a failed test.
    println!("seed {seed}");
    let mut world = World::new(seed, 2 + seed as usize % 2);
    let faults = Vec::from_iter(faults.iter().copied().filter(|_| world.random.random_bool(0.7)));
    let (fault_end_time, has_deadlines) = (world.draw_time(200.0), world.random.random());
    let fault_probability = [0.005, 0.02, 0.05][world.random.random_range(0..3)];
    world.network.fault_probability = [0.0, 0.1, 0.4][world.random.random_range(0..3)];
    world.sites.iter_mut().for_each(|site| site.settings.can_discard = world.random.random());
    configure(&mut world);
    let list_outcomes =
        |world: &World| Vec::from_iter(world.processes.iter().flat_map(|process| Some(process.outcome.as_ref()?.kind)));
    world.run_until(|world| {
        let is_over =
            list_outcomes(world).iter().any(|kind| matches!(kind, OutcomeKind::Finished | OutcomeKind::NoCheckpoint));
        // A broken listing works for 9 of every 10 s.
        let is_listing_reliable = !(world.now - Time(0)).as_secs().is_multiple_of(10);
        if world.now > fault_end_time {
            world.network.fault_probability = 0.0;
        } else if !faults.is_empty() && world.random.random_bool(fault_probability) {
            let fault = faults[world.random.random_range(0..faults.len())];
            inject_fault(world, fault);
        }
        if is_listing_reliable {
            (world.sites[0].listing_error, world.sites[0].max_listed_checkpoint) = (None, u64::MAX);
        }
        for site in (0..world.sites.len()).filter(|_| !is_over) {
            let is_active = world.processes.iter().any(|process| process.site == site && process.is_active());
            if !is_active && world.random.random_bool(0.1) {
                let deadline = world.draw_time(60.0) + Duration::from_secs(10);
                world.sites[site].settings.deadline = Some(deadline).filter(|_| has_deadlines);
                world.submit_site(site);
            }
        }
        is_over && !world.processes.iter().any(|process| process.is_active())
    });
    list_outcomes(&world)
}

fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("FARLINK_CAMPAIGN_SEEDS").map_or(300, |count| count.parse().unwrap())
}

#[test]
fn campaign_finishes_from_matching_checkpoints_under_every_fault() {
    let mut kind_names = BTreeSet::new();
    let long_cut_faults = [&RECOVERABLE_FAULTS[..], &[Fault::CutLinkForLong]].concat();
    let campaigns = list_seeds().map(|seed| (seed, &RECOVERABLE_FAULTS[..]));
    for (seed, faults) in campaigns.chain((0..50).map(|seed| (seed, &long_cut_faults[..]))) {
        let outcomes = run_campaign(seed, faults);
        assert!(
            !outcomes.iter().any(|kind| matches!(kind, OutcomeKind::NoCheckpoint | OutcomeKind::Duplicate)),
            "{outcomes:?}"
        );
        kind_names.extend(outcomes.iter().map(|kind| format!("{kind:?}").split(' ').next().unwrap().to_owned()));
    }
    assert!(kind_names.iter().eq(["Cancelled", "Deadline", "Finished", "LinkFailed", "SiteFailed"]), "{kind_names:?}");
}

#[test]
fn late_writers_never_combine_checkpoints() {
    let faults = [&RECOVERABLE_FAULTS[..], &[Fault::PauseRank; 3]].concat();
    for seed in list_seeds() {
        let outcomes = run_campaign(seed, &faults);
        assert!(!outcomes.contains(&OutcomeKind::NoCheckpoint), "{outcomes:?}");
    }
}

#[test]
fn partial_files_without_a_discard_command_never_combine_checkpoints() {
    let faults = [&RECOVERABLE_FAULTS[..], &[Fault::InterruptCheckpoint; 20]].concat();
    for seed in list_seeds() {
        let outcomes = run_configured_campaign(seed, &faults, |world| {
            world.use_several_files();
            world.sites.iter_mut().for_each(|site| site.settings.can_discard = false);
        });
        assert!(!outcomes.contains(&OutcomeKind::NoCheckpoint), "{outcomes:?}");
    }
}

#[test]
fn duplicates_and_a_lost_record_never_combine_checkpoints() {
    let faults = [&RECOVERABLE_FAULTS[..], &[Fault::SubmitDuplicate, Fault::LoseRecord]].concat();
    let outcomes = Vec::from_iter(list_seeds().flat_map(|seed| run_campaign(seed, &faults)));
    for kind in [OutcomeKind::Finished, OutcomeKind::Duplicate, OutcomeKind::NoCheckpoint] {
        assert!(outcomes.contains(&kind), "no launch has ended with {kind:?}");
    }
}

/// Gives the sites unequal intervals, several files and scripts that hide a status, and the first site a late listing.
/// Runs the campaign until every site has shown its interval.
fn start_irregular_campaign(world: &mut World) {
    world.use_several_files();
    for site in &mut world.sites {
        (site.checkpoint_interval, site.hides_status) =
            ([5, 15][world.random.random_range(0..2)], world.random.random());
    }
    world.sites[0].listing_delay = Duration::from_secs(world.random.random_range(0..2));
    let fault_probability = std::mem::take(&mut world.network.fault_probability);
    world.submit_all_sites();
    world.run_until(|world| world.runs.first().is_some_and(|run| run.step == 22));
    world.network.fault_probability = fault_probability;
}

#[test]
fn irregular_campaign_finishes_and_loses_no_matching_checkpoint() {
    let faults = [&RECOVERABLE_FAULTS[..], &[Fault::BreakListing; 6]].concat();
    for seed in list_seeds() {
        let outcomes = run_configured_campaign(seed, &faults, |world| {
            world.forbids_loss = true;
            start_irregular_campaign(world)
        });
        assert!(!outcomes.contains(&OutcomeKind::NoCheckpoint), "{outcomes:?}");
    }
}

#[test]
fn irregular_campaign_with_late_writers_finishes_from_matching_checkpoints() {
    let faults = [&RECOVERABLE_FAULTS[..], &[Fault::PauseRank; 3]].concat();
    for seed in list_seeds() {
        let outcomes = run_configured_campaign(seed, &faults, start_irregular_campaign);
        assert!(!outcomes.contains(&OutcomeKind::NoCheckpoint), "{outcomes:?}");
    }
}

#[test]
fn known_issue_cancellation_after_the_discard_of_an_unrecorded_checkpoint_stops_the_next_launch() {
    let faults = [&RECOVERABLE_FAULTS[..], &[Fault::BreakListing; 6]].concat();
    let outcomes = run_configured_campaign(979, &faults, start_irregular_campaign);
    assert!(outcomes.contains(&OutcomeKind::NoCheckpoint), "{outcomes:?}");
}
