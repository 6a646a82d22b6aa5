use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use farlink::{Communicator, Error, Max, Min, Product, Source, Sum, Tag};

use crate::{generate_words, run_job, run_sessions, start_deployment};

fn check_collectives(communicator: &Communicator, count: usize) {
    let (rank, size) = (communicator.get_rank(), communicator.get_size());
    let (root, own) = (size - 1, generate_words(rank, count));
    let all: Vec<u64> = (0..size).flat_map(|rank| generate_words(rank, count)).collect();

    let mut words = own.clone();
    communicator.broadcast_values(root, &mut words).unwrap();
    assert!(words == generate_words(root, count));
    assert!(communicator.gather_values(root, &own).unwrap() == (rank == root).then(|| all.clone()));
    assert!(communicator.all_gather_values(&own).unwrap() == all);
    communicator.scatter_values(root, if rank == root { &all } else { &[] }, &mut words).unwrap();
    assert!(words == own);
    assert!(communicator.exchange_all_to_all(&all).unwrap() == own.repeat(size as usize));

    let add_words = |rank_count: u32| {
        Vec::from_iter((0..count).map(|index| {
            (0..rank_count as usize).fold(0, |sum: u64, rank| sum.wrapping_add(all[rank * count + index]))
        }))
    };
    assert!(communicator.all_reduce_values(&own, Sum).unwrap() == add_words(size));
    assert!(communicator.reduce_values(root, &own, Sum).unwrap() == (rank == root).then(|| add_words(size)));
    assert!(communicator.scan_values(&own, Sum).unwrap() == add_words(rank + 1));

    // Appends decimal digits, which reveals the order of the operands.
    let append = |[left, left_scale]: [u32; 2], [right, right_scale]: [u32; 2]| {
        [left * right_scale + right, left_scale * right_scale]
    };
    let expected = [(1..=size).fold(0, |number, digit| number * 10 + digit), 10u32.pow(size)];
    assert!(communicator.all_reduce_values(&vec![[rank + 1, 10]; count], append).unwrap() == vec![expected; count]);
}

#[test]
fn collectives_agree_with_the_reference_on_every_kind_of_communicator() {
    run_job(|world| {
        let rank = world.get_rank();
        let interleaved = world.split_communicator(Some(0), (rank % 3).into()).unwrap().unwrap();
        let site = world.split_communicator(Some(rank / 3), 0).unwrap().unwrap();
        let alone = world.split_communicator(Some(rank), 0).unwrap().unwrap();
        let odd = world.split_communicator((rank % 2 == 1).then_some(7), 0).unwrap();
        assert_eq!(interleaved.get_world_ranks(), [0, 3, 1, 4, 2]);
        assert_eq!(odd.as_ref().map(Communicator::get_world_ranks), (rank % 2 == 1).then_some(&[1, 3][..]));
        for communicator in [world.clone(), interleaved, site, alone].into_iter().chain(odd) {
            [0, 3, 150_001].into_iter().for_each(|count| check_collectives(&communicator, count));
        }
    });
}

/// The pieces of a broadcast and an allgather then end inside elements.
#[test]
fn long_collectives_carry_elements_whose_size_is_odd() {
    let generate_values = |rank| {
        let words = generate_words(rank, 100_003).into_iter();
        Vec::from_iter(words.map(|word| *word.to_le_bytes().first_chunk::<7>().unwrap()))
    };
    run_job(|world| {
        let mut values = generate_values(world.get_rank());
        assert!(world.all_gather_values(&values).unwrap().into_iter().eq((0..5).flat_map(generate_values)));
        world.broadcast_values(1, &mut values).unwrap();
        assert!(values == generate_values(1));
    });
}

#[test]
fn predefined_operations_handle_overflow_and_nan() {
    run_job(|world| {
        let rank = world.get_rank();
        assert_eq!(world.all_reduce_values(&[rank as u8 + 2], Product), Ok(vec![(720 % 256) as u8]));
        let values = [f64::from(rank), if rank == 3 { f64::NAN } else { 0.0 }];
        let (least, greatest) =
            (world.all_reduce_values(&values, Min).unwrap(), world.all_reduce_values(&values, Max).unwrap());
        assert!(least[0] == 0.0 && greatest[0] == 4.0 && least[1].is_nan() && greatest[1].is_nan());
    });
}

#[test]
fn barrier_waits_for_every_rank() {
    let entry_count = AtomicU32::new(0);
    run_job(|world| {
        for round in 1..=50 {
            entry_count.fetch_add(1, Ordering::SeqCst);
            world.enter_barrier().unwrap();
            assert!(entry_count.load(Ordering::SeqCst) >= 5 * round);
        }
    });
}

#[test]
fn duplicates_and_collectives_have_separate_traffic() {
    run_job(|world| {
        let wildcard = world.start_receive(Source::Any, Tag::Any, vec![0u8; 64]).unwrap();
        let duplicates = [(); 2].map(|()| world.duplicate_communicator().unwrap());
        for (index, duplicate) in (0u8..).zip(&duplicates) {
            duplicate.send_message((world.get_rank() + 1) % 5, 0, &[index]).unwrap();
        }
        for index in [1, 0] {
            assert_eq!(duplicates[index].receive_vector::<u8>(Source::Any, 0).unwrap().0, [index as u8]);
        }
        assert!(!wildcard.test_completion());
        world.enter_barrier().unwrap();
    });
}

#[test]
fn mismatched_lengths_fail_at_every_rank_and_leave_the_communicator_usable() {
    run_job(|world| {
        let result = world.all_reduce_values(&vec![1u32; if world.get_rank() == 4 { 2 } else { 1 }], Sum);
        match result.unwrap_err() {
            Error::LengthMismatch { world_rank: 4, expected_length: 4, actual_length: 8 } => {
                assert_eq!(world.get_rank(), 3)
            }
            Error::MemberFailed { cause } => assert!(cause.contains("rank 4 sent 8 bytes"), "{cause}"),
            error => panic!("{error}"),
        }
        assert_eq!(world.all_reduce_values(&[1u32], Sum), Ok(vec![5]));
    });
}

/// 512 KiB and 1 MiB are both cut into pieces of 256 KiB.
#[test]
fn mismatched_lengths_fail_although_their_pieces_are_equal() {
    let is_mismatch = |error: Error| matches!(error, Error::LengthMismatch { .. } | Error::MemberFailed { .. });
    for (root_length, other_length) in [(1 << 20, 1 << 19), (1 << 19, 1 << 20)] {
        run_sessions(&start_deployment(Duration::from_secs(60)), |session| {
            let world = session.get_world();
            let is_root = world.get_rank() == 0;
            let result = world.broadcast_values(0, &mut vec![1u8; if is_root { root_length } else { other_length }]);
            assert!(is_root || is_mismatch(result.unwrap_err()));
            let values = vec![1u8; if world.get_rank() < 3 { root_length } else { other_length }];
            assert!(is_mismatch(world.all_reduce_values(&values, Sum).unwrap_err()));
            assert_eq!(world.all_reduce_values(&[1u32], Sum), Ok(vec![5]));
            // It may report the pieces that nobody received.
            let _ = session.finalize_job();
        });
    }
}

#[test]
fn all_reduce_gives_equal_bits_although_the_sites_compute_differently() {
    run_job(|world| {
        let is_first_site = world.get_rank() < 3;
        let add_with_error = |left: f64, right: f64| left + right + if is_first_site { 0.0 } else { 1e-9 };
        let result = world.all_reduce_values(&[1.0], add_with_error).unwrap();
        assert_eq!(world.all_gather_values(&result).unwrap(), result.repeat(5));
        let infinity = if is_first_site { f32::INFINITY } else { f32::NEG_INFINITY };
        assert_eq!(world.all_reduce_values(&[infinity], Sum).unwrap()[0].to_bits(), 0x7fc0_0000);
    });
}
