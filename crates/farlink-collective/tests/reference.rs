//! Runs every schedule over random groups, site splits, byte orders and delivery orders, against a naive reference.

mod network;

use std::collections::BTreeSet;

use farlink_codec::{ByteOrder, Layout};
use farlink_collective::{
    Action, Block, CollectiveError, Data, Executor, Group, Participant, Payload, Reduction, Root, Schedule,
};
use network::{Job, Run, TestMemory, combine_words};
use rand::Rng;

const SEED_COUNT: u64 = 300;

fn describe_words(word_count: usize) -> Block {
    Block { length: word_count * 8, layout: Layout::primitive(8) }
}

fn describe_reduction(is_commutative: bool, is_deferred: bool) -> Reduction {
    Reduction {
        layout: Layout::primitive(8),
        element_size: 8,
        is_commutative,
        is_deferred,
        is_portable: true,
        is_in_place: false,
    }
}

/// Returns the words that `source` contributes for `destination`.
fn generate_words(source: u32, destination: u32, word_count: usize) -> Vec<u64> {
    let base = u64::from(source) << 40 | u64::from(destination) << 20;
    (0..word_count as u64).map(|index| (base + index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15)).collect()
}

fn reduce_naively(members: &[u32], word_count: usize, is_commutative: bool) -> Vec<u64> {
    let operands = members.iter().map(|&member| generate_words(member, 0, word_count));
    let combine = |left: Vec<u64>, right: Vec<u64>| {
        left.iter().zip(right).map(|(&left, right)| combine_words(left, right, is_commutative)).collect()
    };
    operands.reduce(combine).unwrap()
}

/// Runs `check_outputs` on owned buffers, and then on the callers' memory.
fn check_collective(
    job: &mut Job,
    reduction: Option<&Reduction>,
    plan: impl Fn(&Job, u32) -> Option<Schedule>,
    get_expected: impl Fn(&Job, u32) -> Vec<Vec<u64>>,
) -> Run {
    let run = check_outputs(job, reduction, &plan, &get_expected);
    for &rank in run.outcomes.keys() {
        let outputs = get_expected(job, rank);
        let create_memory =
            |words: &Vec<u64>| TestMemory::new(vec![0xaa; words.len() * 8], job.random.random_bool(0.7));
        let memories = outputs.iter().map(create_memory).collect();
        job.destinations.insert(rank, memories);
    }
    check_outputs(job, reduction, &plan, &get_expected);
    job.destinations.clear();
    run
}

/// Checks every rank's outputs. Then fails one rank's transport, and checks that every other rank still finishes,
/// with the right outputs or with the cause.
fn check_outputs(
    job: &mut Job,
    reduction: Option<&Reduction>,
    plan: impl Fn(&Job, u32) -> Option<Schedule>,
    get_expected: impl Fn(&Job, u32) -> Vec<Vec<u64>>,
) -> Run {
    let run = job.run_collective(reduction, None, &plan);
    for (&rank, outcome) in &run.outcomes {
        assert_eq!(outcome.as_ref(), Ok(&get_expected(job, rank)), "seed {}, rank {rank}", job.seed);
    }
    assert!(run.max_crossing_depth <= 1, "seed {}: data crossed the link twice in a row", job.seed);
    let failed_rank = job.select_member();
    for (rank, outcome) in job.run_collective(reduction, Some(failed_rank), &plan).outcomes {
        match outcome {
            Ok(outputs) => assert_eq!(outputs, get_expected(job, rank), "seed {}, rank {rank}", job.seed),
            Err(error) => assert!(error.to_string().ends_with(&format!("rank {failed_rank} died")), "{error}"),
        }
    }
    run
}

#[test]
fn barrier_completes_only_after_every_peer_has_entered() {
    for seed in 0..SEED_COUNT {
        let mut job = Job::generate(seed, true);
        let plan = |job: &Job, rank| Some(job.get_participant(rank).plan_barrier());
        check_collective(&mut job, None, plan, |_, _| Vec::new());
        let failed_rank = job.select_member();
        for (rank, outcome) in job.run_collective(None, Some(failed_rank), plan).outcomes {
            let depends_on_failed_rank = job.get_participant(rank).get_peers().find_index(failed_rank).is_some();
            assert!(outcome.is_err() || !depends_on_failed_rank, "seed {seed}: rank {rank} left the barrier");
        }
    }
}

#[test]
fn broadcast_reaches_each_other_site_once() {
    for seed in 0..SEED_COUNT {
        let mut job = Job::generate(seed, true);
        let (root, word_count) = (job.select_member(), job.random.random_range(0..40));
        let run = check_collective(
            &mut job,
            None,
            |job, rank| {
                let payload = (rank == root).then(|| job.encode_words(rank, &generate_words(root, 0, word_count)));
                Some(job.get_participant(rank).plan_broadcast(
                    job.get_root(rank, root)?,
                    payload,
                    describe_words(word_count),
                ))
            },
            |_, rank| Vec::from_iter((rank != root).then(|| generate_words(root, 0, word_count))),
        );
        let other_site_count = job.count_other_sites(root);
        assert_eq!(run.wide_area_bytes, other_site_count * word_count * 8, "seed {seed}");
    }
}

#[test]
fn gather_and_scatter_move_blocks_of_varying_length() {
    for seed in 0..SEED_COUNT {
        let mut job = Job::generate(seed, true);
        let root = job.select_member();
        let get_words = |member: u32| generate_words(member, root, (member as usize + seed as usize) % 4);
        let peers = job.get_participant(root).get_peers().get_members().to_vec();
        check_collective(
            &mut job,
            None,
            |job, rank| {
                let blocks = peers.iter().map(|&peer| describe_words(get_words(peer).len())).collect();
                let payload = job.encode_words(rank, &get_words(rank));
                Some(job.get_participant(rank).plan_gather(job.get_root(rank, root)?, Some(payload), blocks))
            },
            |_, rank| peers.iter().filter(|_| rank == root).map(|&peer| get_words(peer)).collect(),
        );
        check_collective(
            &mut job,
            None,
            |job, rank| {
                let payloads = peers.iter().map(|&peer| job.encode_words(rank, &get_words(peer))).collect();
                let block = describe_words(get_words(rank).len());
                Some(job.get_participant(rank).plan_scatter(job.get_root(rank, root)?, payloads, Some(block)))
            },
            |_, rank| Vec::from_iter(peers.contains(&rank).then(|| get_words(rank))),
        );
    }
}

#[test]
fn all_gather_sends_each_block_once_to_each_site() {
    for seed in 0..SEED_COUNT {
        let mut job = Job::generate(seed, true);
        let get_words = |member: u32| generate_words(member, 0, (member as usize * 5 + seed as usize) % 9);
        let run = check_collective(
            &mut job,
            None,
            |job, rank| {
                let blocks = job.list_peers(rank).map(|peer| describe_words(get_words(peer).len())).collect();
                Some(job.get_participant(rank).plan_all_gather(job.encode_words(rank, &get_words(rank)), blocks))
            },
            |job, rank| job.list_peers(rank).map(get_words).collect(),
        );
        let expected_bytes = run.outcomes.keys().map(|&rank| get_words(rank).len() * 8 * job.count_other_sites(rank));
        assert_eq!(run.wide_area_bytes, expected_bytes.sum::<usize>(), "seed {seed}");
    }
}

#[test]
fn all_to_all_transposes_blocks() {
    for seed in 0..SEED_COUNT {
        let mut job = Job::generate(seed, true);
        let fixed_count = [None, Some(0), Some(1), Some(3), Some(129)][seed as usize % 5];
        let get_words = |source: u32, destination: u32| {
            generate_words(source, destination, fixed_count.unwrap_or((source + 2 * destination) as usize % 3))
        };
        check_collective(
            &mut job,
            None,
            |job, rank| {
                let payloads =
                    job.list_peers(rank).map(|peer| job.encode_words(rank, &get_words(rank, peer))).collect();
                let blocks = job.list_peers(rank).map(|peer| describe_words(get_words(peer, rank).len())).collect();
                Some(match fixed_count {
                    Some(word_count) => job.get_participant(rank).plan_all_to_all(payloads, describe_words(word_count)),
                    None => job.get_participant(rank).plan_all_to_all_varying(payloads, blocks),
                })
            },
            |job, rank| job.list_peers(rank).map(|peer| get_words(peer, rank)).collect(),
        );
    }
}

#[test]
fn neighbor_exchange_matches_repeated_edges_in_order() {
    for seed in 0..SEED_COUNT {
        let mut job = Job::generate(seed, false);
        let edges: Vec<(u32, u32, Vec<u64>)> = (0..30)
            .map(|edge_index| {
                (job.select_member(), job.select_member(), generate_words(edge_index, 0, edge_index as usize % 3))
            })
            .collect();
        check_collective(
            &mut job,
            None,
            |job, rank| {
                let participant = job.get_participant(rank);
                let find_index = |member| participant.get_group().find_index(member).unwrap();
                let sends = edges.iter().filter(|edge| edge.0 == rank);
                let receives = edges.iter().filter(|edge| edge.1 == rank);
                Some(participant.plan_neighbor_exchange(
                    sends.map(|edge| (find_index(edge.1), job.encode_words(rank, &edge.2))).collect(),
                    receives.map(|edge| (find_index(edge.0), describe_words(edge.2.len()))).collect(),
                ))
            },
            |_, rank| edges.iter().filter(|edge| edge.1 == rank).map(|edge| edge.2.clone()).collect(),
        );
    }
}

/// Calls `check` with a job, a reduction, a word count, and a function that returns a rank's operand.
fn check_reductions(
    allows_intercommunicator: bool,
    check: impl Fn(&mut Job, &Reduction, usize, &dyn Fn(&Job, u32) -> Data),
) {
    for seed in 0..SEED_COUNT * 2 {
        let mut job = Job::generate(seed, allows_intercommunicator);
        let word_count = job.random.random_range(0..40);
        let get_operand = |job: &Job, rank| job.encode_words(rank, &generate_words(rank, 0, word_count)).data;
        check(&mut job, &describe_reduction(seed % 2 == 0, seed % 3 == 0), word_count, &get_operand);
    }
}

#[test]
fn reduce_combines_in_group_order() {
    check_reductions(true, |job, reduction, word_count, get_operand| {
        let root = job.select_member();
        let expected = reduce_naively(&job.list_peers(root).collect::<Vec<_>>(), word_count, reduction.is_commutative);
        check_collective(
            job,
            Some(reduction),
            |job, rank| {
                let (root, data) = (job.get_root(rank, root)?, Some(get_operand(job, rank)));
                Some(job.get_participant(rank).plan_reduce(root, data, word_count * 8, reduction))
            },
            |_, rank| Vec::from_iter((rank == root).then(|| expected.clone())),
        );
    });
}

#[test]
fn all_reduce_combines_in_group_order() {
    check_reductions(true, |job, reduction, word_count, get_operand| {
        check_collective(
            job,
            Some(reduction),
            |job, rank| Some(job.get_participant(rank).plan_all_reduce(get_operand(job, rank), reduction)),
            |job, rank| {
                vec![reduce_naively(&job.list_peers(rank).collect::<Vec<_>>(), word_count, reduction.is_commutative)]
            },
        );
    });
}

#[test]
fn all_reduce_in_place_overwrites_no_operand_that_is_still_needed() {
    for seed in 0..SEED_COUNT * 2 {
        let mut job = Job::generate(seed, false);
        let word_count = job.random.random_range(0..40);
        let reduction = Reduction { is_in_place: true, ..describe_reduction(seed % 2 == 0, seed % 3 == 0) };
        let member = job.select_member();
        let members = Vec::from_iter(job.list_peers(member));
        for &rank in &members {
            let operand = job.encode_words(rank, &generate_words(rank, 0, word_count)).data.into_bytes();
            job.destinations.insert(rank, vec![TestMemory::new(operand.into(), true)]);
        }
        let run = job.run_collective(Some(&reduction), None, |job, rank| {
            let operand = Data::borrow_memory(job.destinations[&rank][0].clone());
            Some(job.get_participant(rank).plan_all_reduce(operand, &reduction))
        });
        let expected = Ok(vec![reduce_naively(&members, word_count, reduction.is_commutative)]);
        assert!(run.outcomes.values().all(|outcome| *outcome == expected), "seed {seed}");
    }
}

#[test]
fn reduction_of_more_pieces_than_its_window_ends_with_and_without_a_failed_member() {
    const WORD_COUNT: usize = 250;
    for seed in 0..SEED_COUNT / 4 {
        let mut job = Job::generate(seed, true);
        let (reduction, failed_rank) = (describe_reduction(seed % 2 == 0, false), job.select_member());
        let plan = |job: &Job, rank| {
            let operand = job.encode_words(rank, &generate_words(rank, 0, WORD_COUNT)).data;
            Some(job.get_participant(rank).plan_all_reduce(operand, &reduction))
        };
        for failed_rank in [None, Some(failed_rank)] {
            for (rank, outcome) in job.run_collective(Some(&reduction), failed_rank, plan).outcomes {
                let peers = Vec::from_iter(job.list_peers(rank));
                if failed_rank.is_none() {
                    let expected = reduce_naively(&peers, WORD_COUNT, reduction.is_commutative);
                    assert_eq!(outcome, Ok(vec![expected]), "seed {seed}, rank {rank}");
                } else if peers.contains(&failed_rank.unwrap_or(rank)) {
                    assert!(outcome.is_err(), "seed {seed}, rank {rank}");
                }
            }
        }
    }
}

#[test]
fn member_sends_only_a_window_of_operands_before_its_site_has_entered_a_reduction() {
    let job = Job::create_two_sites(4);
    let operand = job.encode_words(1, &generate_words(1, 0, 32 * 1000)).data;
    let schedule = job.get_participant(1).plan_all_reduce(operand, &describe_reduction(true, false));
    let (mut executor, mut send_count) = (Executor::<String>::new(schedule, 0, ByteOrder::Little), 0);
    while let Some(action) = executor.poll_action(None) {
        if let Action::Send { id, .. } = action {
            executor.handle_sent(id, Ok(()));
            send_count += 1;
        }
    }
    // Rank 1 is a leaf for every other piece, and waits for rank 0 in piece 1.
    assert_eq!(send_count, 17);
}

/// Correct: a rank holds about one operand, whatever the number of members.
#[test]
fn known_issue_deferred_reduction_receives_the_operand_of_every_member() {
    const WORD_COUNT: usize = 1000;
    let job = Job::create_two_sites(8);
    let operand = job.encode_words(1, &generate_words(1, 0, WORD_COUNT)).data;
    let schedule = job.get_participant(1).plan_all_reduce(operand, &describe_reduction(true, true));
    let mut executor = Executor::<String>::new(schedule, 0, ByteOrder::Little);
    let lengths = std::iter::from_fn(|| executor.poll_action(None)).map(|action| match action {
        Action::Receive { expected_length, .. } => expected_length,
        Action::Send { .. } => 0,
    });
    let operand_count = lengths.sum::<usize>() / (8 * WORD_COUNT);
    assert!(operand_count >= 15, "{operand_count} operands");
}

#[test]
fn reduce_scatter_delivers_each_members_part() {
    check_reductions(true, |job, reduction, word_count, get_operand| {
        let get_boundary = |index: usize, size: usize| word_count * index * index / (size * size);
        check_collective(
            job,
            Some(reduction),
            |job, rank| {
                let size = job.get_participant(rank).get_group().get_size();
                let lengths = (0..size).map(|index| (get_boundary(index + 1, size) - get_boundary(index, size)) * 8);
                Some(job.get_participant(rank).plan_reduce_scatter(
                    get_operand(job, rank),
                    &Vec::from_iter(lengths),
                    reduction,
                ))
            },
            |job, rank| {
                let (index, size) =
                    (job.get_participant(rank).get_index(), job.get_participant(rank).get_group().get_size());
                let whole =
                    reduce_naively(&job.list_peers(rank).collect::<Vec<_>>(), word_count, reduction.is_commutative);
                vec![whole[get_boundary(index, size)..get_boundary(index + 1, size)].to_vec()]
            },
        );
    });
}

#[test]
fn scans_combine_the_earlier_members() {
    check_reductions(false, |job, reduction, word_count, get_operand| {
        let is_inclusive = job.random.random();
        check_collective(
            job,
            Some(reduction),
            |job, rank| Some(job.get_participant(rank).plan_scan(get_operand(job, rank), is_inclusive, reduction)),
            |job, rank| {
                let member_count = job.get_participant(rank).get_index() + usize::from(is_inclusive);
                let members: Vec<u32> = job.list_peers(rank).take(member_count).collect();
                Vec::from_iter(
                    (member_count > 0).then(|| reduce_naively(&members, word_count, reduction.is_commutative)),
                )
            },
        );
    });
}

#[test]
fn scan_of_more_pieces_than_its_window_ends_with_and_without_a_failed_member() {
    const WORD_COUNT: usize = 250;
    for seed in 0..SEED_COUNT / 4 {
        let mut job = Job::generate(seed, false);
        let (reduction, failed_rank) = (describe_reduction(seed % 2 == 0, false), job.select_member());
        let plan = |job: &Job, rank| {
            let operand = job.encode_words(rank, &generate_words(rank, 0, WORD_COUNT)).data;
            Some(job.get_participant(rank).plan_scan(operand, true, &reduction))
        };
        for failed_rank in [None, Some(failed_rank)] {
            for (rank, outcome) in job.run_collective(Some(&reduction), failed_rank, plan).outcomes {
                let members = Vec::from_iter(job.list_peers(rank).take(job.get_participant(rank).get_index() + 1));
                match failed_rank {
                    Some(failed_rank) => assert!(outcome.is_err() || !members.contains(&failed_rank), "seed {seed}"),
                    None => assert_eq!(outcome, Ok(vec![reduce_naively(&members, WORD_COUNT, seed % 2 == 0)])),
                }
            }
        }
    }
}

#[test]
fn member_exchanges_only_a_window_of_operands_before_its_site_has_entered_a_scan() {
    let job = Job::create_two_sites(4);
    // In each piece, rank 0 sends to two ranks, and rank 3 receives from two.
    for rank in [0, 3] {
        let operand = job.encode_words(rank, &generate_words(rank, 0, 32 * 1000)).data;
        let schedule = job.get_participant(rank).plan_scan(operand, true, &describe_reduction(true, false));
        let mut executor = Executor::<String>::new(schedule, 0, ByteOrder::Little);
        let actions = std::iter::from_fn(|| executor.poll_action(None));
        let count = actions.filter(|action| matches!(action, Action::Send { .. }) == (rank == 0)).count();
        assert_eq!(count, 2 * 32, "rank {rank}");
    }
}

#[test]
fn reduction_order_depends_only_on_the_group() {
    for seed in 0..SEED_COUNT {
        let mut job = Job::generate(seed, false);
        job.is_associative = false;
        let mut results = Vec::new();
        for is_deferred in [false, true] {
            let (reduction, root) = (describe_reduction(seed % 2 == 0, is_deferred), job.select_member());
            let get_operand = |job: &Job, rank| job.encode_words(rank, &generate_words(rank, 0, 33)).data;
            let all_reduce = job.run_collective(Some(&reduction), None, |job, rank| {
                Some(job.get_participant(rank).plan_all_reduce(get_operand(job, rank), &reduction))
            });
            let reduce = job.run_collective(Some(&reduction), None, |job, rank| {
                let (root, data) = (job.get_root(rank, root)?, Some(get_operand(job, rank)));
                Some(job.get_participant(rank).plan_reduce(root, data, 33 * 8, &reduction))
            });
            results.extend(
                all_reduce.outcomes.into_values().chain(reduce.outcomes.into_values()).flat_map(Result::unwrap),
            );
        }
        assert!(results.len() >= 4 && results.iter().all(|result| *result == results[0]), "seed {seed}");
    }
}

#[test]
fn large_all_reduce_crosses_once_through_a_leader_for_each_piece() {
    let mut job = Job::create_two_sites(480);
    let reduction = describe_reduction(true, false);
    for (word_count, expected_sender_count) in [(1, 2), (256, 16), (1024, 64)] {
        let run = job.run_collective(Some(&reduction), None, |job, rank| {
            let operand = job.encode_words(rank, &generate_words(rank, 0, word_count)).data;
            Some(job.get_participant(rank).plan_all_reduce(operand, &reduction))
        });
        assert_eq!((run.wide_area_senders.len(), run.wide_area_bytes), (expected_sender_count, 2 * word_count * 8));
        assert_eq!(run.max_crossing_depth, 1);
    }
}

#[test]
fn mismatched_lengths_fail_at_the_receiver_and_its_dependents() {
    let mut job = Job::create_two_sites(2);
    let run = job.run_collective(None, None, |job, rank| {
        let (payload, block) = (job.encode_words(rank, &[7]), describe_words(if rank == 2 { 2 } else { 1 }));
        Some(job.get_participant(rank).plan_broadcast(Root::Peer(0), Some(payload), block))
    });
    assert_eq!(run.outcomes[&1], Ok(vec![vec![7]]));
    let expected_error = CollectiveError::LengthMismatch { peer: 0, expected_length: 16, actual_length: 8 };
    assert_eq!(run.outcomes[&3], Err(CollectiveError::Member { cause: expected_error.to_string() }));
    assert_eq!(run.outcomes[&2], Err(expected_error));
}

#[test]
fn all_reduce_gives_equal_bits_although_each_rank_has_another_function() {
    for seed in 0..SEED_COUNT * 2 {
        let mut job = Job::generate(seed, true);
        let reduction = Reduction { is_portable: false, ..describe_reduction(seed % 2 == 0, seed % 3 == 0) };
        let word_count = job.random.random_range(0..40);
        let plan = |job: &Job, rank| {
            let operand = job.encode_words(rank, &generate_words(rank, 0, word_count)).data;
            Some(job.get_participant(rank).plan_all_reduce(operand, &reduction))
        };
        let failed_rank = job.select_member();
        for failed_rank in [None, Some(failed_rank)] {
            for (rank, outcome) in job.run_collective(Some(&reduction), failed_rank, plan).outcomes {
                let peers: Vec<u32> = job.list_peers(rank).collect();
                let expected = Ok(vec![reduce_naively(&peers, word_count, reduction.is_commutative)]);
                assert!(outcome == expected || (outcome.is_err() && failed_rank.is_some()), "seed {seed}, rank {rank}");
            }
        }
        job.is_rank_dependent = true;
        let outcomes = job.run_collective(Some(&reduction), None, plan).outcomes;
        for (&rank, outcome) in &outcomes {
            let first_member = job.get_participant(rank).get_group().get_members()[0];
            assert_eq!(*outcome, outcomes[&first_member], "seed {seed}, rank {rank}");
        }
    }
}

#[test]
fn member_without_a_part_takes_as_many_call_indexes_as_the_root() {
    let find_site = |rank| rank as usize;
    let (local, remote) = (Group::new(vec![0, 1], find_site), Group::new((2..9).collect(), find_site));
    let [root, other] = [0, 1].map(|rank| Participant::new(rank, local.clone(), Some(remote.clone())));
    let schedule = root.plan_broadcast(Root::ThisRank, Some(Payload::from_bytes(vec![0; 8])), describe_words(1));
    assert!(schedule.count_call_indexes() > 1);
    assert_eq!(other.plan_empty_call().count_call_indexes(), schedule.count_call_indexes());
}

#[test]
fn all_gather_of_an_intercommunicator_has_tags_for_thousands_of_members() {
    let (local, remote) = (Group::new(vec![0, 1], |_| 0), Group::new((2..5002).collect(), |_| 1));
    let payload = Payload::from_bytes(vec![0; 8]);
    let blocks = vec![describe_words(1 << 18); remote.get_size()];
    let schedule = Participant::new(0, local.clone(), Some(remote.clone())).plan_all_gather(payload.clone(), blocks);
    let call_count = schedule.count_call_indexes();
    let remote_schedule = Participant::new(2, remote, Some(local)).plan_all_gather(payload, vec![describe_words(1); 2]);
    assert_eq!(remote_schedule.count_call_indexes(), call_count);

    let mut executor = Executor::<String>::new(schedule, 0, ByteOrder::NATIVE);
    let mut tags = BTreeSet::new();
    while let Some(action) = executor.poll_action(None) {
        if let Action::Receive { source: 1, tag, .. } = action {
            assert!(tags.insert(tag) && tag < call_count << 12, "tag {tag} is reused");
        }
    }
    assert_eq!(tags.len(), 5000 * 4);
}
