use farlink_proto::{Cause, CloseReason, ConnectError, Ledger, LinkStatus, Stall, StallSubject, Verdict};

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
fn create_status(relay: usize) -> RelayStatus {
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
        capacity: 100,
        delivery_rate: 10,
        queue_delay: Duration::ZERO,
        backlog_bytes: 7,
        progress_age: Some(Duration::ZERO),
        payload_wait: None,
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
        site_end: None,
        runs: vec![RunStatus {
            run_id: 1,
            label: None,
            age: Duration::from_secs(100),
            idle_time: Duration::ZERO,
            heard: (0..8).into(),
            ledger: Ledger::default(),
            totals: None,
            rank_totals: Vec::new(),
        }],
        peers: vec![create_peer(2), create_peer(3)],
        links: vec![link],
        stalls: Vec::new(),
        statistics: Default::default(),
        annotations: Vec::new(),
    }
}

/// Evaluates the view from the ocean site, after `modify` has changed the status of both of its relays.
fn evaluate_view(modify: impl Fn(&mut RelayStatus)) -> JobHealth {
    let error = RequestError { description: "no answer".into(), is_misconfiguration: false, is_lan_port_closed: false };
    let mut answers = vec![Some(Ok(create_status(0))), Some(Ok(create_status(1))), Some(Err(error)), None];
    answers.iter_mut().flatten().flatten().for_each(modify);
    JobHealth::evaluate_answers(&create_job(), &answers)
}

#[track_caller]
fn assert_verdict(health: &JobHealth, condition: Condition, summary: &str) {
    assert_eq!((health.condition, &*health.summary), (condition, summary));
}

#[test]
fn remote_relays_behind_a_firewall_are_judged_by_their_peers() {
    let health = evaluate_view(|_| ());
    assert_verdict(&health, Condition::Healthy, "running, 8 of 8 ranks connected, all 4 relays up");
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
    assert_verdict(&health, Condition::Stalled, summary);
    assert!(health.ranks.silent.is_empty());
    assert_eq!(health.relays[3].state, "silent");
}

#[test]
fn site_that_cannot_dial_names_another_secret_in_the_verdict_and_blames_no_firewall() {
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
    assert_verdict(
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
    assert_verdict(&health, Condition::Stalled, "no relay hears rank 6 of site atmosphere (its rank 2)");
}

#[test]
fn verdict_outranks_other_findings_until_a_new_run_joins() {
    let fail_run = |status: &mut RelayStatus| {
        let cause = Cause::Aborted { rank: 1, site: "ocean".to_owned(), code: 7 };
        status.runs[0].ledger.verdicts.push(Verdict { first: 1.into(), second: (0..8).into(), cause });
        (status.runs[0].heard, status.reachable) = Default::default();
    };
    assert_verdict(&evaluate_view(fail_run), Condition::Failed, "rank 1 of site \"ocean\" aborted the job with code 7");
    let health = evaluate_view(|status| {
        fail_run(status);
        (status.reachable, status.startup.started) = ((0..5).into(), (0..5).into());
    });
    assert_verdict(
        &health,
        Condition::Healthy,
        "joining for 0s, waiting for ranks 5-7 of site atmosphere (its ranks 1-3)",
    );
}

#[test]
fn finished_run_is_healthy() {
    let health = evaluate_view(|status| {
        let ledger = &mut status.runs[0].ledger;
        (ledger.closed, ledger.settled) = ((0..8).into(), (0..8).into());
        (status.runs[0].heard, status.reachable) = Default::default();
    });
    assert_verdict(&health, Condition::Healthy, "finished, 0 of 8 ranks connected, all 4 relays up");
}

#[test]
fn run_is_finished_once_its_ranks_are_settled_although_they_are_still_heard_or_connected() {
    let get_phase = |settled_count, heard_count| {
        let health = evaluate_view(|RelayStatus { runs, .. }| {
            (runs[0].ledger.closed, runs[0].ledger.settled) = ((0..8).into(), (0..settled_count).into());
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
                (run.ledger.closed, run.ledger.settled) = ((0..8).into(), (0..8).into());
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
    assert_verdict(&evaluate_exit(|_| ()), Condition::Healthy, "running, 8 of 8 ranks connected, all 4 relays up");
    assert!(evaluate_exit(|run| run.heard = RankSet::default()).ranks.has_start_failed);
    assert!(evaluate_exit(|run| run.ledger.closed = (0..8).into()).ranks.has_start_failed);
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
    assert!(
        health.summary.contains(", 10m 6s before a stalled transfer fails; small packets pass"),
        "{}",
        health.summary
    );
}

/// Returns the ranks that depend on relay 0, after `modify` has changed the statuses of a healthy run.
fn find_dependents_after(modify: impl Fn(&mut [Option<RelayStatus>; 4])) -> RankSet {
    let mut statuses = [0, 1, 2, 3].map(|relay| Some(create_status(relay)));
    statuses[2..].iter_mut().flatten().flat_map(|status| &mut status.peers).for_each(|peer| peer.relay -= 2);
    modify(&mut statuses);
    find_dependent_ranks(&create_job(), &statuses[0].clone().unwrap(), &statuses.map(|status| status.map(Ok)))
}

#[test]
fn drain_needs_neither_answers_of_the_other_site_nor_routes_to_absent_ranks() {
    assert!(find_dependents_after(|_| ()).is_empty());
    assert!(find_dependents_after(|statuses| statuses[2..].fill(None)).is_empty());
    let remove_ranks = |status: &mut RelayStatus| status.reachable = (0..6).into();
    assert!(find_dependents_after(|statuses| statuses.iter_mut().flatten().for_each(remove_ranks)).is_empty());
}

#[test]
fn sibling_without_an_answer_is_no_route_for_a_drain() {
    assert_eq!(find_dependents_after(|statuses| statuses[1] = None), (0..4).into());
}

/// A drained relay without live peers closes its ranks' connections, so that they look up its host name again.
#[test]
fn drain_needs_a_route_for_ranks_that_are_about_to_reconnect() {
    let find_released_dependents = |has_sibling: bool, modify: &dyn Fn(&mut RelayStatus)| {
        find_dependents_after(|statuses| {
            statuses[1 + usize::from(has_sibling)..].fill(None);
            for status in statuses.iter_mut().flatten() {
                (status.reachable, status.runs[0].heard) = Default::default();
                modify(status);
            }
        })
    };
    for (seconds, expected) in [(0, RankSet::from(0..4)), (60, RankSet::default())] {
        let age = Duration::from_secs(seconds);
        assert_eq!(find_released_dependents(false, &|status| status.runs[0].idle_time = age), expected);
        let set_wait =
            |status: &mut RelayStatus| (status.runs, status.last_wait) = (vec![], Some(((0..8).into(), age)));
        assert_eq!(find_released_dependents(false, &set_wait), expected);
    }
    assert!(find_released_dependents(false, &|status| status.runs[0].ledger.settled = (0..8).into()).is_empty());
    assert!(find_released_dependents(true, &|_| ()).is_empty());
}

#[test]
fn drain_needs_a_serving_sibling_that_exchanges_payload_with_every_rank() {
    type Fault = fn(&mut RelayStatus);
    let faults: [(&str, std::ops::Range<usize>, Fault); 5] = [
        ("drained sibling", 1..2, |status| status.drain_state = DrainState::Drained),
        ("unreachable remote rank", 1..2, |status| status.reachable = (0..7).into()),
        ("no stream", 1..2, |status| status.peers.iter_mut().for_each(|peer| peer.stream_count = 0)),
        ("cut", 0..2, |status| status.peers.iter_mut().for_each(|peer| peer.is_live = false)),
        ("blocked reverse direction", 2..4, |status| status.peers[1].blocked_duration = Some(Duration::from_secs(3))),
    ];
    let approved = faults.into_iter().filter(|(_, relays, fault)| {
        find_dependents_after(|statuses| statuses[relays.clone()].iter_mut().flatten().for_each(fault)) != (0..4).into()
    });
    assert_eq!(Vec::from_iter(approved.map(|(name, ..)| name)), [""; 0]);
}

/// The stop of relay 2 may have been approved because of the path between the relays 3 and 0.
#[test]
fn draining_peer_is_no_substitute_for_another_peer() {
    let find_dependents = |draining_relays: std::ops::Range<usize>, has_second_path: bool| {
        find_dependents_after(|statuses| {
            let peers = statuses.iter_mut().flatten().flat_map(|status| &mut status.peers);
            peers.for_each(|peer| peer.is_draining = draining_relays.contains(&peer.relay));
            statuses[1].as_mut().unwrap().peers[1].is_live = has_second_path;
        })
    };
    assert_eq!([2..3, 2..4].map(|relays| find_dependents(relays, false)), [(0..4).into(), (0..4).into()]);
    assert!([2..3, 2..4].into_iter().all(|relays| find_dependents(relays, true).is_empty()));
    assert!(find_dependents(3..4, false).is_empty());
}

#[test]
fn peer_without_ranks_is_no_route_for_a_drain_unless_its_site_has_none() {
    let find_dependents = |detached_relays: std::ops::Range<usize>, rank_count: u32| {
        find_dependents_after(|statuses| {
            statuses[2..].fill(None);
            for status in statuses.iter_mut().flatten() {
                status.reachable = (0..rank_count).into();
                let peers = status.peers.iter_mut().filter(|peer| detached_relays.contains(&peer.relay));
                peers.for_each(|peer| peer.attached = RankSet::default());
            }
            statuses[1].as_mut().unwrap().peers[1].blocked_duration = Some(Duration::from_secs(3));
        })
    };
    assert_eq!(find_dependents(2..3, 8), (0..4).into());
    assert!(find_dependents(3..4, 8).is_empty() && find_dependents(2..4, 4).is_empty());
}

#[test]
fn drain_needs_a_path_to_a_peer_of_each_remote_rank() {
    let find_dependents = |second_peer_ranks: std::ops::Range<u32>, blocked_duration| {
        find_dependents_after(|statuses| {
            statuses[2..].fill(None);
            for status in statuses.iter_mut().flatten() {
                (status.peers[0].attached, status.peers[1].attached) =
                    ((4..6).into(), second_peer_ranks.clone().into());
            }
            statuses[1].as_mut().unwrap().peers[0].blocked_duration = blocked_duration;
        })
    };
    let blocked_duration = Some(Duration::from_secs(3));
    assert_eq!(find_dependents(5..8, blocked_duration), (0..4).into());
    assert!(find_dependents(5..8, None).is_empty() && find_dependents(4..8, blocked_duration).is_empty());
}

/// Evaluates a site whose rank 0 reaches only relay 0, which has lost `lost_peer_count` of its 2 peers. The request to a
/// third relay of the site fails with `error` on `network`.
fn evaluate_partial_cut(lost_peer_count: usize, network: Network, error: ConnectError) -> JobHealth {
    let mut job = Job::new("job", "unused");
    for (site, relay_count) in [("ocean", 3), ("atmosphere", 2)] {
        job.add_site(site, 4);
        for index in 1..=relay_count {
            job.add_relay(format!("{site}-{index}"), "192.0.2.1:1".parse().unwrap(), "192.0.2.2:2".parse().unwrap());
        }
    }
    let [mut first, mut second] = [0, 1].map(create_status);
    first.peers.iter_mut().chain(&mut second.peers).for_each(|peer| peer.relay += 1);
    (first.reachable, second.reachable) = ((0..8 - 2 * lost_peer_count as u32).into(), (1..8).into());
    first.peers[..lost_peer_count].iter_mut().for_each(|peer| (peer.is_live, peer.heartbeat_age) = (false, None));
    let third = survey::select_answer(&job, 2, [(network, Err(error))].into_iter());
    JobHealth::evaluate_answers(&job, &[Some(Ok(first)), Some(Ok(second)), Some(third), None, None])
}

#[test]
fn stopped_relay_is_no_route_between_ranks() {
    let error = ConnectError::Closed(CloseReason::Transport("Connection refused (os error 111)".into()));
    let evaluate_cuts =
        |network| [1, 2].map(|lost_peer_count| evaluate_partial_cut(lost_peer_count, network, error.clone()));
    let [separated, unrouted] = evaluate_cuts(Network::Lan);
    assert_eq!([separated.condition, unrouted.condition], [Condition::Stalled; 2]);
    assert!(
        separated.summary.contains("rank 0 of site ocean have no link to those of ranks 6-7"),
        "{}",
        separated.summary
    );
    assert!(
        unrouted.summary.ends_with("without a link to site atmosphere: rank 0 of site ocean"),
        "{}",
        unrouted.summary
    );
    // The firewall of a running relay may reject this machine's connections to `wan_address`.
    assert_eq!(evaluate_cuts(Network::Wan).map(|health| health.condition), [Condition::Degraded; 2]);
}

/// The gateway of the third relay is down, so `status` should say `STALLED`.
#[test]
fn known_issue_silent_relay_hides_ranks_without_a_common_route() {
    for lost_peer_count in [1, 2] {
        let health = evaluate_partial_cut(lost_peer_count, Network::Lan, ConnectError::Timeout);
        assert_eq!(health.condition, Condition::Degraded);
    }
}

#[test]
fn sibling_that_hidden_peers_report_as_blocked_is_no_route_for_a_drain() {
    for (observers, expected) in [(2..3, RankSet::default()), (2..4, (0..4).into())] {
        let (subject, duration) = (StallSubject::Path { relay: 1 }, Duration::from_secs(1));
        let dependents = find_dependents_after(|statuses| {
            statuses[2..].fill(None);
            let stalls = observers.clone().map(|observer| Stall { observer, subject, duration });
            statuses[1].as_mut().unwrap().stalls.extend(stalls);
        });
        assert_eq!(dependents, expected);
    }
}

#[test]
fn sibling_whose_payload_is_blocked_is_no_route_for_a_drain() {
    for (seconds, expected) in [(None, RankSet::default()), (Some(1), (0..4).into()), (Some(3), (0..4).into())] {
        let mut sibling = create_status(1);
        sibling.peers.iter_mut().for_each(|peer| peer.blocked_duration = seconds.map(Duration::from_secs));
        let answers = [Some(Ok(create_status(0))), Some(Ok(sibling)), None, None];
        assert_eq!(find_dependent_ranks(&create_job(), &create_status(0), &answers), expected);
    }
}

#[test]
fn path_is_reported_as_blocked_only_after_the_stall_threshold() {
    for (seconds, expected) in [(1, false), (3, true)] {
        let health = evaluate_view(|status| status.peers[0].blocked_duration = Some(Duration::from_secs(seconds)));
        assert_eq!(health.findings.iter().any(|finding| finding.subject == Subject::Path), expected);
    }
}

#[test]
fn connected_rank_is_not_silent_while_the_commit_spreads() {
    let get_condition = |age_milliseconds| {
        let age = Duration::from_millis(age_milliseconds);
        evaluate_view(|status| (status.runs[0].age, status.runs[0].heard) = (age, (0..4).into())).condition
    };
    assert_eq!([1900, 2100].map(get_condition), [Condition::Healthy, Condition::Stalled]);
}

/// A working link of 64 kbps was measured with these values. `status` should not blame the MTU.
#[test]
fn known_issue_status_takes_a_link_of_64_kbps_for_one_that_loses_large_packets() {
    let health = evaluate_view(|RelayStatus { links, .. }| {
        (links[0].capacity, links[0].progress_age) = (3000, Some(Duration::from_millis(2700)));
    });
    assert_eq!(health.condition, Condition::Stalled);
    assert!(health.summary.contains("large packets are lost"), "{}", health.summary);
}

#[test]
fn rank_that_no_relay_reaches_needs_a_route_only_during_its_run() {
    let find_dependents = |has_run: bool| {
        find_dependents_after(|statuses| {
            for status in statuses.iter_mut().flatten() {
                status.reachable = (1..8).into();
                status.peers.iter_mut().for_each(|peer| peer.attached.remove_all(&(0..1).into()));
                status.last_wait = Some(((0..8).into(), Duration::ZERO));
                status.runs.truncate(has_run.into());
            }
        })
    };
    assert_eq!([true, false].map(find_dependents), [(0..1).into(), RankSet::default()]);
}

/// Ranks 0-1 use the relays 0-1, and ranks 2-3 the relays 2-3. No rank should depend on relay 0, whichever relays answer.
#[test]
fn known_issue_drain_takes_the_ranks_of_a_hidden_relay_subset_for_paused() {
    let mut job = Job::new("job", "unused");
    for (site, relay_count) in [("ocean", 4), ("atmosphere", 2)] {
        job.add_site(site, 4);
        for index in 1..=relay_count {
            job.add_relay(format!("{site}-{index}"), "192.0.2.1:1".parse().unwrap(), "192.0.2.2:2".parse().unwrap());
        }
    }
    let mut statuses = [0, 1, 2, 3].map(create_status);
    for status in &mut statuses {
        status.peers.iter_mut().for_each(|peer| peer.relay += 2);
        status.reachable.remove_all(&if status.relay < 2 { 2..4 } else { 0..2 }.into());
    }
    let find_dependents = |answer_count: usize| {
        let answers = Vec::from_iter((0..6).map(|relay| statuses[..answer_count].get(relay).cloned().map(Ok)));
        find_dependent_ranks(&job, &statuses[0], &answers)
    };
    assert_eq!([4, 2].map(find_dependents), [RankSet::default(), (2..4).into()]);
}
