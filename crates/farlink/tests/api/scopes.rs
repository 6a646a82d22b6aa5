use std::panic::{AssertUnwindSafe, catch_unwind};

use farlink::{Error, Source, open_scope};

use crate::{PEERS, UNBUFFERED_COUNT, generate_words, run_job};

#[test]
fn scope_finishes_dropped_and_forgotten_requests() {
    run_job(|world| {
        let (rank, size) = (world.get_rank(), world.get_size());
        let (next, previous) = ((rank + 1) % size, (rank + size - 1) % size);
        let (words, mut large, mut small) =
            (generate_words(rank, UNBUFFERED_COUNT), vec![0u64; UNBUFFERED_COUNT], [0u64]);
        open_scope(|scope| {
            std::mem::forget(scope.start_receive(world, previous, 0, &mut large)?);
            scope.start_send(world, next, 0, &words)?;
            let mut buffer = &mut small[..];
            for index in 0..100 {
                scope.start_send(world, previous, 1, &words[index..=index])?;
                buffer = scope.start_receive(world, next, 1, buffer)?.wait_completion().buffer;
                assert_eq!(buffer[0], generate_words(next, 100)[index]);
            }
            Ok(())
        })
        .unwrap();
        assert!(large == generate_words(previous, UNBUFFERED_COUNT));
    });
}

#[test]
fn panic_cancels_receives_and_lets_sends_continue_from_a_copy() {
    run_job(|world| {
        let (mut words, mut buffer) = (generate_words(0, UNBUFFERED_COUNT), [0u32]);
        if world.get_rank() == 0 {
            let outcome = catch_unwind(AssertUnwindSafe(|| {
                open_scope::<()>(|scope| {
                    std::mem::forget(scope.start_receive(world, Source::Any, 1, &mut buffer)?);
                    PEERS
                        .iter()
                        .try_for_each(|&peer| scope.start_send(world, peer, 0, &words).map(std::mem::forget))?;
                    panic!("expected panic")
                })
            }));
            assert_eq!(outcome.unwrap_err().downcast_ref(), Some(&"expected panic"));
            words.fill(0);
        }
        world.enter_barrier().unwrap();
        if PEERS.contains(&world.get_rank()) {
            assert!(world.receive_vector::<u64>(0, 0).unwrap().0 == words);
            world.send_message(0, 1, &[7u32]).unwrap();
        } else if world.get_rank() == 0 {
            PEERS.iter().for_each(|&peer| assert_eq!(world.receive_vector::<u32>(peer, 1).unwrap().0, [7]));
        }
        assert_eq!(buffer, [0]);
    });
}

#[test]
fn scope_reports_a_later_failure_while_an_earlier_receive_waits() {
    run_job(|world| {
        let (source, mut unmatched, mut too_small) = ((world.get_rank() + 4) % 5, [0u8], [0u8]);
        world.send_message((world.get_rank() + 1) % 5, 0, &[1u8, 2]).unwrap();
        let result = open_scope(|scope| {
            scope.start_receive(world, source, 1, &mut unmatched)?;
            scope.start_receive(world, source, 0, &mut too_small).map(drop)
        });
        assert!(matches!(result, Err(Error::BufferTooSmall { capacity: 1, .. })), "{result:?}");
        assert_eq!(world.receive_vector::<u8>(source, 0).unwrap().0, [1, 2]);
        world.enter_barrier().unwrap();
    });
}
