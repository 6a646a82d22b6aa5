//! What finalize reports, and operations beside ranks that have finalized.

use std::sync::{Barrier, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use farlink::{Cause, Communicator, Error, RequestSet, Source, Tag, open_scope};
use farlink_proto::OUTSTANDING_SEND_LIMIT;

use crate::{PEERS, RANK_COUNTS, UNBUFFERED_COUNT, generate_words, run_job, run_sessions, start_deployment};

const LONG_TIMEOUT: Duration = Duration::from_secs(600);

fn wait_for_finalize(world: &Communicator, peer: u32) {
    assert_eq!(world.receive_message(peer, 99, &mut [0u8]), Err(Error::PeerFinalized { world_rank: peer }));
}

/// Runs `program` at rank 0, once it knows that all other ranks have finalized.
fn run_last_rank(program: impl Fn(&Communicator) + Sync) {
    run_job(|world| {
        if world.get_rank() == 0 {
            (1..world.get_size()).for_each(|peer| wait_for_finalize(world, peer));
            program(world);
        }
    });
}

/// Runs `sender` at rank 0 and `receiver` at each peer in turn. The peer leaves one message unreceived.
fn expect_rejection_in_finalize(sender: impl Fn(&Communicator, u32) + Sync, receiver: impl Fn(&Communicator) + Sync) {
    for peer in PEERS {
        run_sessions(&start_deployment(LONG_TIMEOUT), |session| {
            let world = session.get_world();
            let expected = match world.get_rank() {
                0 => Err(Error::PeerFinalized { world_rank: peer }).inspect_err(|_| sender(&world, peer)),
                rank if rank == peer => Err(Error::UnreceivedMessages { count: 1 }).inspect_err(|_| receiver(&world)),
                _ => Ok(()),
            };
            assert_eq!(session.finalize_job(), expected, "peer {peer}");
        });
    }
}

/// Returns the error of every rank's finalize after `destination` has left `length` bytes from rank 0 unreceived.
pub fn create_lost_message_error(destination: u32, length: usize) -> Error {
    let site = format!("site-{}", u32::from(destination >= RANK_COUNTS[0]));
    Error::Failed(Cause::Unreceived { source: 0, destination, site, tag: 0, length: length as u64 }.into())
}

#[test]
fn finalize_reports_the_rejection_of_a_send_whose_request_was_dropped() {
    let send = |world: &Communicator, peer| drop(world.start_send(peer, 0, vec![0u8; 64 << 10]).unwrap());
    expect_rejection_in_finalize(send, |world| _ = world.probe_message(0, 0).unwrap());
}

#[test]
fn long_unreceived_message_fails_finalize_at_every_rank() {
    for peer in PEERS {
        run_sessions(&start_deployment(LONG_TIMEOUT), |session| {
            let world = session.get_world();
            if world.get_rank() == 0 {
                drop(world.start_send(peer, 0, generate_words(0, UNBUFFERED_COUNT)).unwrap());
            }
            assert_eq!(session.finalize_job(), Err(create_lost_message_error(peer, 8 * UNBUFFERED_COUNT)));
        });
    }
}

#[test]
fn finalize_reports_a_dropped_send_to_a_rank_that_had_finalized() {
    let send = |world: &Communicator, peer| {
        wait_for_finalize(world, peer);
        drop(world.start_send(peer, 0, vec![1u8]).unwrap());
    };
    expect_rejection_in_finalize(send, |_| {});
}

#[test]
fn finalize_reports_a_message_that_its_receiver_stored_and_never_received() {
    let send = |world: &Communicator, peer| {
        world.send_message(peer, 0, &[1u8]).unwrap();
        // The acknowledgment of the first message precedes the answer.
        world.receive_message(peer, 1, &mut [0u8]).unwrap();
        world.send_message(peer, 1, &[2u8]).unwrap();
    };
    expect_rejection_in_finalize(send, |world| {
        world.probe_message(0, 0).unwrap();
        world.send_message(0, 1, &[3u8]).unwrap();
        world.receive_message(0, 1, &mut [0u8]).unwrap();
    });
}

/// Without relays, no send is acknowledged.
#[test]
fn send_beyond_the_limit_fails_in_the_posting_call() {
    let mut deployment = start_deployment(LONG_TIMEOUT);
    let (relays, barrier) = (Mutex::new(std::mem::take(&mut deployment.relays)), Barrier::new(5));
    run_sessions(&deployment, |session| {
        let world = session.get_world();
        barrier.wait();
        if world.get_rank() == 0 {
            relays.lock().unwrap().clear();
            let empty: &'static [u8] = &[];
            (0..OUTSTANDING_SEND_LIMIT).for_each(|_| drop(world.start_send(3, 0, empty).unwrap()));
            let expected = Some(Error::TooManySends { limit: OUTSTANDING_SEND_LIMIT });
            assert_eq!(world.start_send(3, 0, empty).err(), expected);
            assert_eq!(open_scope(|scope| Ok(scope.start_send(&world, 3, 0, empty).err())), Ok(expected.clone()));
            // The limit applies to both paths together.
            assert_eq!(world.start_send(1, 0, generate_words(0, UNBUFFERED_COUNT)).err(), expected);
        }
        barrier.wait();
    });
}

#[test]
fn send_after_finalize_fails_in_the_posting_call() {
    run_sessions(&start_deployment(LONG_TIMEOUT), |session| {
        let world = session.get_world();
        session.finalize_job().unwrap();
        PEERS
            .into_iter()
            .for_each(|peer| assert_eq!(world.start_send(peer, 0, vec![1u8]).err(), Some(Error::Finalized)));
    });
}

#[test]
fn wildcard_receives_own_messages_after_all_others_have_finalized() {
    run_last_rank(|world| {
        for count in [1, 1, 1000, UNBUFFERED_COUNT] {
            let words = generate_words(7, count);
            let send = world.start_send(0, 0, words.clone()).unwrap();
            assert!(world.receive_vector::<u64>(Source::Any, 0).unwrap().0 == words);
            send.wait_completion().result.unwrap();

            let receive = world.start_receive(Source::Any, 0, vec![0u64; count]).unwrap();
            assert!(!receive.test_completion());
            world.send_message(0, 0, &words).unwrap();
            let completion = receive.wait_completion();
            assert!(completion.result.unwrap().source == 0 && completion.buffer == words);
        }
        world.send_message(0, 5, &[1u8]).unwrap();
        assert_eq!(world.probe_message(Source::Any, Tag::Any).unwrap().tag, 5);
        world.receive_message(Source::Any, 5, &mut [0u8]).unwrap();
    });
}

#[test]
fn every_blocking_wildcard_call_fails_after_all_others_have_finalized() {
    run_last_rank(|world| {
        let expected = Some(Error::PeerFinalized { world_rank: 1 });
        // This message matches none of the calls.
        world.send_message(0, 1, &[1u8]).unwrap();
        assert_eq!(world.receive_message(Source::Any, 0, &mut [0u8]).err(), expected);
        assert_eq!(world.probe_message(Source::Any, 0).err(), expected);
        assert_eq!(world.find_message(Source::Any, 0), Ok(None));
        let mut buffer = [0u8];
        assert_eq!(
            open_scope(|scope| scope.start_receive(world, Source::Any, 0, &mut buffer).map(drop)).err(),
            expected
        );
        let mut receives = RequestSet::new();
        (0..3).for_each(|key| receives.insert(key, world.start_receive(Source::Any, key % 2, vec![0u8]).unwrap()));
        let errors = receives.wait_all().into_iter().map(|(key, completion)| (key, completion.result.err()));
        let mut errors = Vec::from_iter(errors);
        errors.sort_by_key(|entry| entry.0);
        assert_eq!(errors, [(0, expected.clone()), (1, None), (2, expected)]);
    });
}

/// The listener must not wait for a wildcard, and gets a later message of its rank by naming that.
#[test]
fn second_thread_gets_the_same_wildcard_errors_and_then_a_later_message_of_its_rank() {
    run_last_rank(|world| {
        let (sender, receiver) = std::sync::mpsc::channel();
        let errors = thread::scope(|scope| {
            let listener = scope.spawn(|| {
                let probe_error = world.probe_message(Source::Any, 0).err();
                let receive_error = world.receive_message(Source::Any, 0, &mut [0u8]).err();
                sender.send([probe_error, receive_error]).unwrap();
                world.probe_message(0, 0).and_then(|_| world.receive_message(0, 0, &mut [0u8]))
            });
            let errors = receiver.recv_timeout(Duration::from_secs(10));
            // After a timeout, the second message lets the listener end.
            (0..if errors.is_ok() { 1 } else { 2 }).for_each(|_| world.send_message(0, 0, &[1u8]).unwrap());
            assert_eq!(listener.join().unwrap().map(|status| status.source), Ok(0));
            errors
        });
        assert_eq!(errors, Ok([const { Some(Error::PeerFinalized { world_rank: 1 }) }; 2]));
    });
}

/// A search of the whole set for each error takes minutes.
#[test]
fn stalled_wildcards_of_a_large_set_fail_in_linear_time() {
    run_last_rank(|world| {
        let mut receives = RequestSet::new();
        (0..50_000).for_each(|key| receives.insert(key, world.start_receive(Source::Any, key, vec![0u64]).unwrap()));
        let deadline = Instant::now() + Duration::from_secs(20);
        let mut expect_error = || {
            assert_eq!(receives.wait_any().unwrap().1.result, Err(Error::PeerFinalized { world_rank: 1 }));
            assert!(Instant::now() < deadline);
        };
        (0..50_000).for_each(|_| expect_error());
    });
}

#[test]
fn own_message_completes_before_the_next_stalled_wildcard_fails() {
    run_last_rank(|world| {
        let mut receives = RequestSet::new();
        for key in 0..3 {
            receives.insert(key, world.start_receive(Source::Any, 0, vec![0u64; UNBUFFERED_COUNT]).unwrap());
        }
        assert!(receives.wait_any().unwrap().1.result.is_err());
        for _ in 0..2 {
            drop(world.start_send(0, 0, generate_words(0, UNBUFFERED_COUNT)).unwrap());
            receives.wait_any().unwrap().1.result.unwrap();
        }
    });
}

#[test]
fn wildcard_probe_fails_when_the_last_other_member_finalizes() {
    for peer in PEERS {
        run_job(|world| {
            let is_member = [0, peer].contains(&world.get_rank());
            let pair = world.split_communicator(is_member.then_some(0), 0).unwrap();
            if let Some(pair) = pair.filter(|pair| pair.get_rank() == 0) {
                assert_eq!(pair.probe_message(Source::Any, Tag::Any), Err(Error::PeerFinalized { world_rank: peer }));
            }
        });
    }
}
