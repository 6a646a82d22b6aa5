use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink::{Element, Error, RequestSet, Source, Status, Tag};

use crate::{PEERS, UNBUFFERED_COUNT, generate_words, run_job};

#[test]
fn messages_of_one_channel_arrive_in_order_on_every_path() {
    const COUNTS: [usize; 6] = [0, UNBUFFERED_COUNT, 1, 100_000, 7, 0];
    run_job(|world| {
        for (seed, count) in (0..).zip(COUNTS) {
            if world.get_rank() == 0 {
                PEERS.iter().for_each(|&peer| world.send_message(peer, 7, &generate_words(seed, count)).unwrap());
            } else if PEERS.contains(&world.get_rank()) {
                let (words, status) = world.receive_vector::<u64>(0, 7).unwrap();
                assert_eq!(status, Status { source: 0, tag: 7, byte_count: count as u64 * 8 });
                assert!(words == generate_words(seed, count), "message {seed} differs");
            }
        }
    });
}

#[test]
fn padded_structs_arrive_bit_exact_across_chunks() {
    #[derive(Clone, Copy, Default, Element)]
    struct Cell {
        kind: u8,
        depth: f64,
        indexes: [u16; 3],
    }
    const SIGNALING_NAN: u64 = 0x7ff0_0000_0000_0001;
    let create_cell = |index: u64| Cell {
        kind: index as u8,
        depth: f64::from_bits(SIGNALING_NAN + index),
        indexes: [1, index as u16, 3],
    };
    let list_bits =
        |cells: &[Cell]| Vec::from_iter(cells.iter().map(|cell| (cell.kind, cell.depth.to_bits(), cell.indexes)));
    let cells: Arc<[Cell]> = (0..200_000).map(create_cell).collect();
    run_job(|world| {
        if world.get_rank() == 0 {
            for request in PEERS.map(|peer| world.start_send(peer, 0, cells.clone()).unwrap()) {
                request.wait_completion().result.unwrap();
            }
        } else if PEERS.contains(&world.get_rank()) {
            let mut received = vec![Cell::default(); cells.len()];
            assert_eq!(world.receive_message(0, 0, &mut received).unwrap().count_elements::<Cell>(), Some(cells.len()));
            assert!(list_bits(&received) == list_bits(&cells));
        }
    });
}

#[test]
fn message_survives_a_buffer_that_is_too_small() {
    run_job(|world| {
        for count in [3, UNBUFFERED_COUNT] {
            if PEERS.contains(&world.get_rank()) {
                world.send_message(0, 9, &generate_words(world.get_rank(), count)).unwrap();
            }
            for _ in PEERS.iter().filter(|_| world.get_rank() == 0) {
                let mut buffer = vec![5u64; count - 1];
                let error = world.receive_message(Source::Any, 9, &mut buffer).unwrap_err();
                let Error::BufferTooSmall { status, capacity } = error else { panic!("{error}") };
                assert!(
                    error
                        .to_string()
                        .contains(&format!("has {} bytes, but the receive buffer holds {capacity}", count * 8))
                );
                assert!(buffer.iter().all(|word| *word == 5));
                buffer.push(5);
                assert_eq!(world.receive_message(status.source, Tag::Any, &mut buffer), Ok(status));
                assert!(buffer == generate_words(status.source, count));
            }
            world.enter_barrier().unwrap();
        }
    });
}

#[test]
fn wildcards_and_probes_report_ranks_of_the_communicator() {
    run_job(|world| {
        let reversed = world.split_communicator(Some(0), -i64::from(world.get_rank())).unwrap().unwrap();
        assert_eq!(reversed.get_world_ranks(), [4, 3, 2, 1, 0]);
        let rank = reversed.get_rank();
        reversed.send_message(0, 100 + rank, &vec![rank; rank as usize]).unwrap();
        if rank == 0 {
            let mut sources = Vec::new();
            for _ in 0..5 {
                let status = reversed.probe_message(Source::Any, Tag::Any).unwrap();
                assert_eq!(world.find_message(Source::Any, status.tag), Ok(None));
                assert_eq!(reversed.find_message(status.source, 100 + status.source), Ok(Some(status)));
                let expected = vec![status.source; status.source as usize];
                assert_eq!(reversed.receive_vector(Source::Any, status.tag), Ok((expected, status)));
                sources.push(status.source);
            }
            sources.sort_unstable();
            assert_eq!(sources, [0, 1, 2, 3, 4]);
        }
        world.enter_barrier().unwrap();
    });
}

#[test]
fn request_set_returns_requests_in_order_of_completion() {
    run_job(|world| {
        if world.get_rank() > 0 {
            world.receive_message::<u8>(0, 0, &mut []).unwrap();
            world.send_message(0, 1, &[world.get_rank()]).unwrap();
            return world.enter_barrier().unwrap();
        }
        let mut receives = RequestSet::new();
        (1..5).for_each(|source| receives.insert(source, world.start_receive(source, 1, vec![0u32]).unwrap()));
        receives.insert(0, world.start_receive(Source::Any, 2, vec![0u32]).unwrap());
        assert!(receives.test_any().is_none());
        assert!(receives.wait_any_until(Instant::now() + Duration::from_millis(20)).is_none());
        for source in [3, 1, 4, 2] {
            let start = Instant::now();
            world.send_message::<u8>(source, 0, &[]).unwrap();
            let (key, completion) = receives.wait_any().unwrap();
            assert_eq!((key, completion.buffer[0], completion.result.unwrap().source), (source, source, source));
            assert!((start..=Instant::now()).contains(&completion.completed_at));
        }
        receives.cancel_receives();
        let results: Vec<_> =
            receives.wait_all().into_iter().map(|(key, completion)| (key, completion.result)).collect();
        assert_eq!(results, [(0, Err(Error::Cancelled))]);
        assert!(receives.wait_any().is_none());
        world.enter_barrier().unwrap();
    });
}

#[test]
fn dropped_send_is_delivered_and_dropped_receive_takes_no_message() {
    run_job(|world| {
        drop(world.start_receive(Source::Any, 0, vec![0u64; UNBUFFERED_COUNT]).unwrap());
        world.enter_barrier().unwrap();
        let (rank, size) = (world.get_rank(), world.get_size());
        drop(world.start_send((rank + 1) % size, 0, generate_words(rank, UNBUFFERED_COUNT)).unwrap());
        let (words, status) = world.receive_vector::<u64>(Source::Any, 0).unwrap();
        assert!(words == generate_words(status.source, UNBUFFERED_COUNT));
    });
}

#[test]
fn threads_share_a_communicator() {
    run_job(|world| {
        let (rank, size) = (world.get_rank(), world.get_size());
        crate::deployment::map_in_parallel(&[1, 2, 3, 4], |&distance| {
            for index in 0..200 {
                world.send_message((rank + distance) % size, distance, &[rank, index]).unwrap();
                let (values, _) = world.receive_vector::<u32>(Source::Any, distance).unwrap();
                assert_eq!(values, [(rank + size - distance) % size, index]);
            }
        });
    });
}

#[test]
fn invalid_arguments_are_named() {
    run_job(|world| {
        let error = world.send_message(5, 0, &[0u8]).unwrap_err();
        assert_eq!(error.to_string(), "destination 5 is out of range: the communicator has 5 ranks");
        assert_eq!(world.probe_message(9, 0), Err(Error::InvalidRank { parameter: "source", rank: 9, size: 5 }));
        assert_eq!(
            world.broadcast_values(5, &mut [0u8]),
            Err(Error::InvalidRank { parameter: "root", rank: 5, size: 5 })
        );
        assert_eq!(
            world.exchange_all_to_all(&[0u8; 7]),
            Err(Error::InvalidLength { length: 7, size: 5, block_length: 2 })
        );
    });
}
