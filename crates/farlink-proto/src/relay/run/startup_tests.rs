//! What a relay knows of the waiting ranks of another site.

use std::sync::Arc;
use std::time::Duration;

use farlink_config::Job;

use crate::{Engine, OperatorRequest, RelayEngine, Time};

/// The report in a probe has room for some of the waiting ranks, and does not displace the others.
#[test]
fn probe_report_hides_no_waiting_rank() {
    let mut job = Job::new("test", "unused");
    for site in ["ocean", "atmosphere"] {
        let address = || "127.0.0.1:7400".parse().unwrap();
        job.add_site(site, 200);
        job.add_relay(format!("{site}-1"), address(), address());
    }
    let (job, now) = (Arc::new(job), Time(0) + Duration::from_millis(500));
    let [mut sender, mut receiver] =
        [0, 1].map(|relay| RelayEngine::new(Time(0), job.clone(), relay, relay as u64 + 1));
    for rank in (0..200).step_by(2) {
        sender.handle_request(now, OperatorRequest::ReportInitialization { rank });
    }
    sender.handle_timeout(now);
    let count_waiting_ranks = |engine: &RelayEngine| engine.slot.membership.describe_startup(now).started.count_ranks();

    let reports = (Default::default(), sender.slot.membership.get_reports().1.to_vec());
    receiver.slot.membership.handle_reports(
        now,
        &mut receiver.context,
        0,
        Some(now - Duration::from_millis(400)),
        reports,
    );
    assert_eq!(count_waiting_ranks(&receiver), 100);
    let report = sender.slot.membership.create_probe_report(now, &sender.context, 1, false);
    receiver.slot.membership.handle_probe_report(now, &mut receiver.context, 0, now, report);
    assert_eq!(count_waiting_ranks(&receiver), 100);
    let later = now + Duration::from_millis(700);
    assert!((1..100).contains(&receiver.slot.membership.describe_startup(later).started.count_ranks()));
}

#[test]
fn unreported_ranks_of_a_large_site_are_not_said_to_have_omitted_their_call() {
    let mut job = Job::new("test", "unused");
    [("ocean", 480), ("atmosphere", 15_360)].into_iter().for_each(|(name, rank_count)| job.add_site(name, rank_count));
    let startup = crate::Startup { started: [0, 480].into_iter().collect(), ..Default::default() };
    let [small, large] = [0, 1].map(|site| startup.describe_delay(&job, &job.sites[site].ranks.clone().into()));
    assert!(small.starts_with("no call of MPI_Init from ranks 1-479"), "{small}");
    assert!(large.starts_with("no report of a call of MPI_Init, which takes up to 32s"), "{large}");
}
