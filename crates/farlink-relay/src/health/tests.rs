use farlink_proto::{Cause, CloseReason, ConnectError, Failure, LinkStatus, RunLog};

use super::*;

/// Two sites with 4 ranks and 2 relays each.
fn create_job() -> Job {
    let mut job = Job::new("job", "unused");
    for site in ["ocean", "atmosphere"] {
        job.add_site(site, 4);
        for index in 1..=2 {
            job.add_relay(format!("{site}-{index}"), "192.0.2.1:1".parse().unwrap(), "192.0.2.2:2".parse().unwrap());
        }
    }
    job
}

/// The status of an ocean relay in a healthy run.
pub(super) fn create_status(relay: usize) -> RelayStatus {
    let create_peer = |relay| PeerStatus {
        relay,
        address: "192.0.2.7:7".to_owned(),
        is_live: true,
        heartbeat_age: Some(Duration::ZERO),
        is_draining: false,
        attached: (4..8).into(),
        round_trip_time: Some(Duration::from_millis(45)),
        outbound_connections: 9,
        inbound_connections: 9,
        stream_count: 16,
        has_udp_stream: false,
        udp_dial_duration: None,
        blocked_duration: None,
        delivered_bytes: 0,
        received_bytes: 0,
        error: None,
    };
    let link = LinkStatus {
        site: 1,
        pacing_rate: 50,
        capacity: 100_000_000,
        delivery_rate: 10,
        queue_delay: Duration::ZERO,
        backlog_bytes: 7,
        limit: None,
        progress_age: Some(Duration::ZERO),
        payload_wait: None,
        transport: Default::default(),
    };
    RelayStatus {
        relay,
        uptime: Duration::from_secs(100),
        drain_state: DrainState::Serving,
        drain_reasons: Vec::new(),
        reachable: (0..8).into(),
        startup: Startup::default(),
        join_wait_time: None,
        last_wait: None,
        last_mismatch: None,
        run_names: Vec::new(),
        site_end: None,
        campaign: None,
        launching_sites: Default::default(),
        runs: vec![RunStatus {
            waits: Vec::new(),
            run_id: 1,
            label: None,
            is_superseded: false,
            age: Duration::from_secs(100),
            idle_time: Duration::ZERO,
            heard: (0..8).into(),
            run_log: RunLog::default(),
            totals: None,
            rank_totals: Vec::new(),
        }],
        peers: vec![create_peer(2), create_peer(3)],
        links: vec![link],
        stalls: Vec::new(),
        routes: Default::default(),
        statistics: Default::default(),
        annotations: Vec::new(),
    }
}

/// Evaluates the view from the ocean site, after `modify` has changed the status of both of its relays.
fn evaluate_view(modify: impl Fn(&mut RelayStatus)) -> JobHealth {
    let error = RequestError { description: "no answer".into(), is_misconfiguration: false };
    let mut answers = vec![Some(Ok(create_status(0))), Some(Ok(create_status(1))), Some(Err(error)), None];
    answers.iter_mut().flatten().flatten().for_each(modify);
    JobHealth::evaluate_answers(&create_job(), &answers)
}

#[track_caller]
pub(super) fn assert_condition(health: &JobHealth, condition: Condition, summary: &str) {
    assert_eq!((health.condition, &*health.summary), (condition, summary));
}

#[test]
fn remote_relays_behind_a_firewall_are_judged_by_their_peers() {
    let health = evaluate_view(|_| ());
    assert_condition(&health, Condition::Healthy, "running, 8 of 8 ranks connected, all 4 relays up");
    assert_eq!((health.links.len(), health.links[0].bits_per_second, health.links[0].backlog_bytes), (1, 80, 7));
}

#[test]
fn outage_shows_the_time_left_and_does_not_blame_remote_ranks() {
    let health = evaluate_view(|status| {
        status.links[0].progress_age = Some(Duration::from_secs(90));
        status.runs[0].heard = (0..4).into();
        status.peers.iter_mut().for_each(|peer| (peer.is_live, peer.error) = (false, Some(ConnectError::Timeout)));
    });
    let summary = "the link from ocean to atmosphere has made no progress for 1m 30s, 8m 30s before failure_timeout";
    assert_condition(&health, Condition::Stalled, summary);
    assert!(health.ranks.silent.is_empty());
    assert_eq!(health.relays[3].state, "silent");
}

#[test]
fn site_that_cannot_dial_names_another_secret_in_the_failure_and_blames_no_firewall() {
    let health = evaluate_view(|status| {
        status.links[0].progress_age = None;
        let error = ConnectError::InboundRefused("from 192.0.2.9, which has another secret".to_owned());
        status.peers.iter_mut().for_each(|peer| (peer.is_live, peer.error) = (false, Some(error.clone())));
    });
    assert_eq!((health.condition, health.findings.len()), (Condition::Stalled, 5));
    for Finding { message, .. } in &health.findings {
        assert!(message.contains("192.0.2.9, which has another secret") && !message.contains("no answer"), "{message}");
    }
}

#[test]
fn peer_that_was_connected_is_distinguished_from_a_blocked_port() {
    let describe_peer = |heartbeat_age, error: ConnectError| {
        let health = evaluate_view(|RelayStatus { peers, .. }| {
            (peers[0].is_live, peers[0].heartbeat_age, peers[0].error) = (false, heartbeat_age, Some(error.clone()));
        });
        ["it was connected until 12s ago", "One direction suffices"].map(|text| health.summary.contains(text))
    };
    let age = Some(Duration::from_secs(12));
    assert_eq!(describe_peer(age, ConnectError::Timeout), [true, false]);
    assert_eq!(describe_peer(None, ConnectError::Timeout), [false, true]);
    assert_eq!(describe_peer(age, ConnectError::Closed(CloseReason::Authentication)), [false, false]);
}

#[test]
fn only_a_relay_is_advised_to_check_its_route_to_another_site() {
    let job = create_job();
    let error = ConnectError::Closed(CloseReason::Transport("Network is unreachable (os error 101)".into()));
    assert!(describe_dial_error(&job, "192.0.2.2:2", Network::Wan, &error).contains("the route to it"));
    for (network, expected) in
        [(Network::Lan, "expected on a host of another site"), (Network::Wan, "only gateways need")]
    {
        let description = survey::describe_request_error(&job, 2, network, &error);
        assert!(description.contains(expected) && !description.contains("route"), "{description}");
    }
}

#[test]
fn backlog_is_counted_once_whichever_relays_it_is_offered_to() {
    let mut job = create_job();
    let combine = |job: &Job, backlogs: &[u64]| {
        let create_link = |&backlog_bytes| LinkStatus { backlog_bytes, ..create_status(0).links.remove(0) };
        combine_backlogs(job, 1, &backlogs.iter().map(create_link).collect::<Vec<_>>().iter().collect::<Vec<_>>())
    };
    assert_eq!([&[8, 8][..], &[8, 0], &[8]].map(|backlogs| combine(&job, backlogs)), [8; 3]);
    for name in ["atmosphere-3", "atmosphere-4"] {
        job.add_relay(name, "192.0.2.1:1".parse().unwrap(), "192.0.2.2:2".parse().unwrap());
    }
    assert_eq!(combine(&job, &[8; 4]), 8);
    job.attachment = Some(farlink_config::Attachment::Subset);
    assert_eq!(combine(&job, &[4; 4]), 8);
}

#[test]
fn ranks_in_the_native_initialization_are_not_missing() {
    let health = evaluate_view(|status| {
        (status.runs, status.reachable, status.startup.started) = (Vec::new(), (0..4).into(), (0..7).into());
        status.join_wait_time = Some(Duration::from_secs([5, 90][status.relay]));
    });
    assert_condition(
        &health,
        Condition::Healthy,
        "joining for 1m 30s, waiting for rank 7 of site atmosphere (its rank 3)",
    );
    assert_eq!(health.ranks.initializing, (4..7).into());
}

#[test]
fn rank_that_one_relay_hears_is_not_silent() {
    let health =
        evaluate_view(|status| status.runs[0].heard.remove_all(&[status.relay as u32, 6].into_iter().collect()));
    assert_condition(&health, Condition::Stalled, "no relay hears rank 6 of site atmosphere (its rank 2)");
}

#[test]
fn failure_outranks_other_findings_until_a_new_run_joins() {
    let fail_run = |status: &mut RelayStatus| {
        let cause = Cause::Aborted { rank: 1, site: "ocean".to_owned(), code: 7 };
        status.runs[0].run_log.failures.push(Failure { first: 1.into(), second: (0..8).into(), cause });
        (status.runs[0].heard, status.reachable) = Default::default();
    };
    assert_condition(
        &evaluate_view(fail_run),
        Condition::Failed,
        "rank 1 of site \"ocean\" aborted the job with code 7",
    );
    let health = evaluate_view(|status| {
        fail_run(status);
        (status.reachable, status.startup.started) = ((0..5).into(), (0..5).into());
    });
    assert_condition(
        &health,
        Condition::Healthy,
        "joining for 0s, waiting for ranks 5-7 of site atmosphere (its ranks 1-3)",
    );
}

#[test]
fn finished_run_is_healthy() {
    let health = evaluate_view(|status| {
        let run_log = &mut status.runs[0].run_log;
        (run_log.closed, run_log.settled) = ((0..8).into(), (0..8).into());
        (status.runs[0].heard, status.reachable) = Default::default();
    });
    assert_eq!(health.condition, Condition::Healthy);
    let expected = "finished, 0 of 8 ranks connected, all 4 relays up; this is the run with no label that began at ";
    assert!(health.summary.starts_with(expected), "{}", health.summary);
}

#[test]
fn run_is_finished_once_its_ranks_are_settled_although_they_are_still_heard_or_connected() {
    let get_phase = |settled_count, heard_count| {
        let health = evaluate_view(|RelayStatus { runs, .. }| {
            (runs[0].run_log.closed, runs[0].run_log.settled) = ((0..8).into(), (0..settled_count).into());
            runs[0].heard = (0..heard_count).into();
        });
        health.ranks.phase
    };
    assert_eq!([get_phase(7, 8), get_phase(8, 8), get_phase(8, 0)], ["finalizing", "finished", "finished"]);
}

#[test]
fn latest_run_or_start_is_reported_although_one_relay_has_missed_it() {
    let get_phase = |wait_seconds, run_seconds: [u64; 2]| {
        let health = evaluate_view(|status| {
            let run = &mut status.runs[0];
            (run.run_id, run.heard) = (status.relay as u64, RankSet::default());
            run.idle_time = Duration::from_secs(run_seconds[status.relay]);
            if status.relay == 0 {
                (run.run_log.closed, run.run_log.settled) = ((0..8).into(), (0..8).into());
                status.last_wait = Some(((0..4).into(), Duration::from_secs(wait_seconds)));
            }
        });
        health.ranks.phase
    };
    assert_eq!(get_phase(30, [60, 90]), "not started");
    assert_eq!(get_phase(30, [60, 10]), "ended");
    assert_eq!(get_phase(30, [31, 90]), "finished");
}

#[test]
fn early_exit_is_a_failed_start_only_after_the_end_of_the_run() {
    let evaluate_exit = |modify: fn(&mut RunStatus)| {
        evaluate_view(|status| {
            status.startup.early_exits.insert(0, "exit status: 127".to_owned());
            modify(&mut status.runs[0]);
        })
    };
    assert_condition(&evaluate_exit(|_| ()), Condition::Healthy, "running, 8 of 8 ranks connected, all 4 relays up");
    assert!(evaluate_exit(|run| run.heard = RankSet::default()).ranks.has_start_failed);
    assert!(evaluate_exit(|run| run.run_log.closed = (0..8).into()).ranks.has_start_failed);
}

#[test]
fn waiting_ranks_behind_a_cut_have_not_failed() {
    let health = evaluate_view(|status| {
        (status.runs, status.last_wait) = (Vec::new(), Some(((4..8).into(), Duration::from_secs(9))));
        status.links[0].progress_age = Some(Duration::from_secs(9));
    });
    assert_eq!(health.condition, Condition::Stalled);
}

#[test]
fn countdown_of_a_payload_stall_runs_to_its_own_timeout() {
    let health = evaluate_view(|status| status.links[0].progress_age = Some(create_job().failure_timeout));
    assert_eq!((health.condition, health.ranks.phase), (Condition::Stalled, "running"));
    assert!(health.summary.ends_with(", 10m 6s before a stalled transfer fails"), "{}", health.summary);
}

#[test]
fn connected_rank_is_not_silent_while_the_commit_spreads() {
    let get_condition = |age_milliseconds| {
        let age = Duration::from_millis(age_milliseconds);
        evaluate_view(|status| (status.runs[0].age, status.runs[0].heard) = (age, (0..4).into())).condition
    };
    assert_eq!([1900, 2100].map(get_condition), [Condition::Healthy, Condition::Stalled]);
}

#[test]
fn commit_of_a_large_job_has_more_time_to_spread() {
    let mut job = create_job();
    job.sites[1].ranks.end = 17_280;
    let count_silent_ranks = |age_seconds| {
        let mut status = RelayStatus { reachable: (0..17_280).into(), ..create_status(0) };
        (status.runs[0].age, status.runs[0].heard) = (Duration::from_secs(age_seconds), (0..17_000).into());
        JobHealth::evaluate_answers(&job, &[Some(Ok(status)), None, None, None]).ranks.silent.count_ranks()
    };
    assert_eq!([3, 10, 11].map(count_silent_ranks), [0, 0, 280]);
}

#[test]
fn start_of_a_partition_is_not_blamed_on_the_ranks_of_the_other_site() {
    let get_summary = |is_live| {
        let health = evaluate_view(|RelayStatus { links, peers, runs, .. }| {
            (links[0].progress_age, runs[0].heard) = (Some(Duration::from_millis(1200)), (0..4).into());
            peers.iter_mut().for_each(|peer| peer.is_live = is_live);
        });
        health.summary
    };
    let [cut_summary, pause_summary] = [false, true].map(get_summary);
    assert!(cut_summary.starts_with("the link from ocean to atmosphere has made no progress for 1s"), "{cut_summary}");
    assert!(pause_summary.starts_with("no relay hears ranks 4"), "{pause_summary}");
}

/// A working link of 64 kbps was measured with these values.
#[test]
fn pause_between_the_frames_of_a_link_of_64_kbps_is_no_stall() {
    let get_condition = |capacity, milliseconds, is_live| {
        let health = evaluate_view(|RelayStatus { links, peers, .. }| {
            (links[0].capacity, links[0].progress_age) = (capacity, Some(Duration::from_millis(milliseconds)));
            peers.iter_mut().for_each(|peer| peer.is_live = is_live);
        });
        health.condition
    };
    assert_eq!(get_condition(3000, 2700, true), Condition::Healthy);
    for (capacity, milliseconds, is_live) in [(3000, 13_000, true), (3000, 2700, false), (1 << 20, 2700, true)] {
        assert_eq!(get_condition(capacity, milliseconds, is_live), Condition::Stalled);
    }
}

#[test]
fn limit_of_the_rate_is_named_with_its_setting_and_is_no_fault() {
    use farlink_proto::RateLimit;

    assert_eq!(evaluate_view(|_| {}).links[0].limit, None);
    for (cause, expected) in [
        (RateLimit::MaxRate, "limited by max_rate"),
        (RateLimit::RelayMemory, "the relays of ocean, 236 MiB for data (set a larger relay_memory"),
        (RateLimit::PeerMemory, "the relays of atmosphere (set a larger relay_memory"),
        (RateLimit::Receivers, "the ranks of atmosphere read"),
        (RateLimit::Senders, "the ranks of ocean write"),
    ] {
        let health = evaluate_view(|status| {
            (status.links[0].limit, status.statistics.memory_budget_bytes) = (Some(cause), (236 << 20) + 1);
        });
        let message = &health.links[0].limit.as_ref().unwrap().message;
        assert!(message.starts_with("the rate from ocean to atmosphere") && message.contains(expected), "{message}");
        assert_eq!(health.condition, Condition::Healthy);
    }
}
