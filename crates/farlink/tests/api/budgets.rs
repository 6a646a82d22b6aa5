//! Sends at the limits of `send_buffer`, of `receive_buffer` and of envelopes.

use std::sync::{Arc, Barrier, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use farlink::{Communicator, Error, RequestSet};

use crate::deployment::Deployment;
use crate::{PEERS, RANK_COUNTS, run_sessions, run_sessions_with_options, start_deployment};

const MIB: usize = 1 << 20;
/// For a send that must return.
const LONG_TIMEOUT: Duration = Duration::from_secs(30);
/// For a send that must wait.
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);
/// The envelopes that a `receive_buffer` of 4 MiB allows.
const ENVELOPE_LIMIT: u32 = 8192;

fn create_payload(index: usize, length: usize) -> Vec<u8> {
    (0..length).map(|offset| ((offset + index) % 251) as u8).collect()
}

/// Makes the blocking sends in `messages`, each a source, a destination and a length. Returns whether all of them return
/// within `timeout`, before any receive is posted. The senders then finalize, and every message must arrive in order.
fn are_sends_buffered(budgets: [usize; 2], messages: &[(u32, u32, usize)], timeout: Duration) -> bool {
    let deployment = Deployment::start_relays(&RANK_COUNTS, |job| {
        (job.send_buffer, job.receive_buffer) = (Some(budgets[0] as u64), budgets[1] as u64);
    });
    let (return_sender, return_receiver) = mpsc::channel();
    let (return_receiver, is_buffered) = (Mutex::new(return_receiver), Mutex::new(None));
    run_sessions(&deployment, |session| {
        let world = session.get_world();
        for (index, &(_, destination, length)) in
            messages.iter().enumerate().filter(|(_, message)| message.0 == world.get_rank())
        {
            world.send_message(destination, 0, &create_payload(index, length)).unwrap();
            return_sender.send(()).unwrap();
        }
        for (index, &(source, _, length)) in
            messages.iter().enumerate().filter(|(_, message)| message.1 == world.get_rank())
        {
            is_buffered.lock().unwrap().get_or_insert_with(|| {
                messages.iter().all(|_| return_receiver.lock().unwrap().recv_timeout(timeout).is_ok())
            });
            assert!(world.receive_vector::<u8>(source, 0).unwrap().0 == create_payload(index, length));
        }
        session.finalize_job().unwrap();
    });
    is_buffered.into_inner().unwrap().unwrap()
}

#[test]
fn blocking_send_that_fits_send_buffer_returns_without_its_receive() {
    for (peer, length) in PEERS.into_iter().flat_map(|peer| [(peer, 15 * MIB / 4), (peer, 4 * MIB)]) {
        assert!(are_sends_buffered([4 * MIB, MIB], &[(0, peer, length)], LONG_TIMEOUT), "{length} to {peer}");
    }
}

#[test]
fn small_blocking_sends_beyond_the_envelope_limit_return_while_they_fit_send_buffer() {
    for peer in PEERS {
        assert!(are_sends_buffered([4 * MIB, MIB], &[(0, peer, 4); 8000], LONG_TIMEOUT), "rank {peer}");
    }
}

#[test]
fn both_paths_share_one_send_buffer() {
    for [first, second] in [[1, 3], [3, 1]] {
        let messages = [(0, first, 3 * MIB), (0, second, 3 * MIB)];
        assert!(are_sends_buffered([7 * MIB, MIB], &messages, LONG_TIMEOUT));
        assert!(!are_sends_buffered([4 * MIB, MIB], &messages, SHORT_TIMEOUT));
    }
}

#[test]
fn blocking_send_to_another_site_that_fits_receive_buffer_returns_without_its_receive() {
    assert!(are_sends_buffered([MIB, 4 * MIB], &[(0, 3, 4 * MIB)], LONG_TIMEOUT));
}

#[test]
fn local_send_that_fits_only_receive_buffer_returns_without_its_receive() {
    for (peer, length) in [(1, 3 * MIB), (1, 4 * MIB), (2, 4 * MIB)] {
        assert!(are_sends_buffered([MIB, 4 * MIB], &[(0, peer, length)], LONG_TIMEOUT), "{length} to {peer}");
    }
}

#[test]
fn both_paths_share_one_receive_buffer() {
    let messages = [(0, 1, 5 * MIB), (3, 1, 6 * MIB)];
    assert!(are_sends_buffered([MIB, 13 * MIB], &messages, LONG_TIMEOUT));
    assert!(!are_sends_buffered([MIB, 8 * MIB], &messages, SHORT_TIMEOUT));
}

/// The first sender's backlog would refill each byte that the receiver frees. The second's message exceeds `send_buffer`.
#[test]
fn backlog_of_one_path_leaves_room_for_a_payload_of_the_other() {
    const RECEIVER: u32 = 1;
    const BACKLOG_COUNT: usize = 1000;
    for [first, second] in [[0, 3], [3, 0]] {
        let deployment = Deployment::start_relays(&RANK_COUNTS, |job| {
            (job.send_buffer, job.receive_buffer) = (Some(MIB as u64), 4 * MIB as u64);
        });
        let (return_sender, return_receiver) = mpsc::channel();
        let (return_receiver, field) = (Mutex::new(return_receiver), create_payload(0, 3 * MIB / 2));
        run_sessions(&deployment, |session| {
            let world = session.get_world();
            if world.get_rank() == first {
                (0..BACKLOG_COUNT).for_each(|index| drop(world.start_send(RECEIVER, 0, create_payload(index, 20_000))));
                drop(world.start_send(RECEIVER, 1, vec![0u8]).unwrap());
            } else if world.get_rank() == second {
                world.receive_message(RECEIVER, 0, &mut [0u8]).unwrap();
                world.send_message(RECEIVER, 0, &field).unwrap();
                return_sender.send(()).unwrap();
            } else if world.get_rank() == RECEIVER {
                world.receive_message(first, 1, &mut [0u8]).unwrap();
                thread::sleep(SHORT_TIMEOUT);
                world.send_message(second, 0, &[0u8]).unwrap();
                let mut return_index = None;
                for index in 0..BACKLOG_COUNT {
                    assert!(world.receive_vector::<u8>(first, 0).unwrap().0 == create_payload(index, 20_000));
                    let timeout = Duration::from_millis(if index < 100 { 5 } else { 50 });
                    if return_index.is_none() && return_receiver.lock().unwrap().recv_timeout(timeout).is_ok() {
                        return_index = Some(index);
                    }
                }
                assert!(world.receive_vector::<u8>(second, 0).unwrap().0 == field);
                assert!(return_index.is_some_and(|index| index < BACKLOG_COUNT / 2), "{return_index:?} from {second}");
            }
            session.finalize_job().unwrap();
        });
    }
}

/// The fields fill seven eighths of `receive_buffer`, and the copies of the deferred ones its remainder.
#[test]
fn cached_fields_of_another_site_leave_room_for_shorter_local_messages() {
    const RECEIVER: u32 = 1;
    const FIELD_COUNT: u32 = 160;
    const FIELD_LENGTH: usize = 32 << 10;
    const LOCAL_LENGTHS: [usize; 2] = [8, 8000];
    let barrier = Barrier::new(2);
    run_sessions(&start_deployment(Duration::from_secs(60)), |session| {
        let world = session.get_world();
        if world.get_rank() == 3 {
            for tag in 0..FIELD_COUNT {
                world.send_message(RECEIVER, tag, &create_payload(tag as usize, FIELD_LENGTH)).unwrap();
            }
        } else if world.get_rank() == 0 {
            barrier.wait();
            let mut requests = RequestSet::new();
            for length in LOCAL_LENGTHS {
                requests.insert(length, world.start_send(RECEIVER, 0, create_payload(0, length)).unwrap());
                let completion = requests.wait_any_until(Instant::now() + LONG_TIMEOUT);
                completion.expect("the send completes before its receive").1.result.unwrap();
            }
            barrier.wait();
        } else if world.get_rank() == RECEIVER {
            world.probe_message(3, FIELD_COUNT - 1).unwrap();
            thread::sleep(SHORT_TIMEOUT);
            (0..2).for_each(|_| _ = barrier.wait());
            for length in LOCAL_LENGTHS {
                assert!(world.receive_vector::<u8>(0, 0).unwrap().0 == create_payload(0, length));
            }
            for tag in (0..FIELD_COUNT).rev() {
                assert!(world.receive_vector::<u8>(3, tag).unwrap().0 == create_payload(tag as usize, FIELD_LENGTH));
            }
        }
        session.finalize_job().unwrap();
    });
}

/// Rank 1 leaves `field_count` fields of 256 KiB unreceived. Returns whether rank 0 can then push 100 short messages to it:
/// each send completes without an answer of the receiver.
fn are_short_messages_pushed(field_count: u32) -> bool {
    const MESSAGE_COUNT: usize = 100;
    let (barrier, are_pushed) = (Barrier::new(2), Mutex::new(true));
    run_sessions(&start_deployment(Duration::from_secs(60)), |session| {
        let world = session.get_world();
        if world.get_rank() == 2 {
            (0..field_count).for_each(|tag| drop(world.start_send(1, tag, vec![0u8; MIB / 4]).unwrap()));
        } else if world.get_rank() == 0 {
            barrier.wait();
            world.start_send(1, 0, vec![0u8]).unwrap().wait_completion().result.unwrap();
            for _ in 0..MESSAGE_COUNT {
                let request = world.start_send(1, 0, vec![0u8]).unwrap();
                *are_pushed.lock().unwrap() &= request.test_completion();
                request.wait_completion().result.unwrap();
            }
            barrier.wait();
        } else if world.get_rank() == 1 {
            world.probe_message(2, field_count - 1).unwrap();
            thread::sleep(SHORT_TIMEOUT);
            (0..2).for_each(|_| _ = barrier.wait());
            (0..=MESSAGE_COUNT).for_each(|_| _ = world.receive_message(0, 0, &mut [0u8]).unwrap());
            (0..field_count).for_each(|tag| _ = world.receive_vector::<u8>(2, tag).unwrap());
        }
        session.finalize_job().unwrap();
    });
    are_pushed.into_inner().unwrap()
}

/// Correct: they are pushed beside the 20 fields too, which leave an eighth of `receive_buffer` free.
#[test]
fn known_issue_short_local_sends_need_a_rendezvous_beside_unreceived_fields() {
    assert_eq!([4, 20].map(are_short_messages_pushed), [true, false]);
}

/// Each field needs the whole `receive_buffer`, of which idle ranks hold push credit.
#[test]
fn deferred_payload_is_stored_once_that_of_another_sender_has_left_receive_buffer() {
    const RECEIVER: u32 = 1;
    for [first, second] in [[0, 3], [3, 0], [3, 4], [0, 2]] {
        let deployment = Deployment::start_relays(&RANK_COUNTS, |job| {
            (job.send_buffer, job.receive_buffer) = (Some(MIB as u64), 4 * MIB as u64);
        });
        let (return_sender, return_receiver) = mpsc::channel();
        let (return_receiver, field) = (Mutex::new(return_receiver), create_payload(0, 4 * MIB));
        let has_returned = |timeout| return_receiver.lock().unwrap().recv_timeout(timeout).is_ok();
        run_sessions(&deployment, |session| {
            let world = session.get_world();
            if [0, 2].contains(&world.get_rank()) {
                world.send_message(RECEIVER, 0, &[0u8]).unwrap();
            }
            if [first, second].contains(&world.get_rank()) {
                world.receive_message(RECEIVER, 0, &mut [0u8]).unwrap();
                world.send_message(RECEIVER, 1, &field).unwrap();
                return_sender.send(()).unwrap();
            } else if world.get_rank() == RECEIVER {
                [0, 2].into_iter().for_each(|source| _ = world.receive_message(source, 0, &mut [0u8]).unwrap());
                world.send_message(first, 0, &[0u8]).unwrap();
                assert!(has_returned(LONG_TIMEOUT), "rank {first}");
                world.send_message(second, 0, &[0u8]).unwrap();
                assert!(!has_returned(SHORT_TIMEOUT), "rank {second} beside rank {first}");
                assert!(world.receive_vector::<u8>(first, 1).unwrap().0 == field);
                assert!(has_returned(LONG_TIMEOUT), "rank {second} after rank {first}");
                assert!(world.receive_vector::<u8>(second, 1).unwrap().0 == field);
            }
            session.finalize_job().unwrap();
        });
    }
}

/// Rank 0 sends a message that fills `send_buffer` to the other site, which receives it unless all relays are dead. It then
/// sends `length` bytes to rank 1. Returns whether that send returns within `timeout`, before its receive is posted.
fn is_local_send_buffered(has_outage: bool, length: usize, timeout: Duration) -> bool {
    let mut deployment = Deployment::start_relays(&RANK_COUNTS, |job| {
        (job.send_buffer, job.receive_buffer) = (Some(4 * MIB as u64), 2 * MIB as u64);
    });
    let (relays, barrier) = (Mutex::new(std::mem::take(&mut deployment.relays)), Barrier::new(5));
    let (return_sender, return_receiver) = mpsc::channel();
    let (return_receiver, is_buffered) = (Mutex::new(return_receiver), Mutex::new(false));
    run_sessions(&deployment, |session| {
        let world = session.get_world();
        if barrier.wait().is_leader() && has_outage {
            relays.lock().unwrap().clear();
        }
        barrier.wait();
        match world.get_rank() {
            0 => {
                world.send_message(3, 0, &create_payload(0, 4 * MIB)).unwrap();
                world.send_message(1, 0, &create_payload(1, length)).unwrap();
                return_sender.send(()).unwrap();
            }
            1 => {
                *is_buffered.lock().unwrap() = return_receiver.lock().unwrap().recv_timeout(timeout).is_ok();
                assert!(world.receive_vector::<u8>(0, 0).unwrap().0 == create_payload(1, length));
            }
            3 if !has_outage => assert!(world.receive_vector::<u8>(0, 0).unwrap().0 == create_payload(0, 4 * MIB)),
            _ => {}
        }
        barrier.wait();
    });
    is_buffered.into_inner().unwrap()
}

#[test]
fn local_send_that_fits_receive_buffer_returns_while_an_outage_fills_send_buffer() {
    for length in [8, 2 * MIB] {
        assert!(is_local_send_buffered(true, length, LONG_TIMEOUT), "{length} bytes");
    }
}

/// Correct: an outage of the wide area does not change when a site-local send returns.
#[test]
fn known_issue_copies_for_another_site_make_a_local_send_wait_during_an_outage() {
    assert!(is_local_send_buffered(false, 3 * MIB, LONG_TIMEOUT));
    assert!(!is_local_send_buffered(true, 3 * MIB, 3 * SHORT_TIMEOUT));
}

#[test]
fn finalize_reports_the_rejection_of_a_copied_send() {
    for peer in PEERS {
        let deployment = Deployment::start_relays(&RANK_COUNTS, |job| job.receive_buffer = MIB as u64);
        let barrier = Barrier::new(2);
        run_sessions(&deployment, |session| {
            if session.get_world().get_rank() == 0 {
                session.get_world().send_message(peer, 0, &create_payload(0, 2 * MIB)).unwrap();
                barrier.wait();
            } else if session.get_world().get_rank() == peer {
                barrier.wait();
            }
            assert_eq!(session.finalize_job(), Err(crate::finalize::create_lost_message_error(peer, 2 * MIB)));
        });
    }
}

/// Rank 0 posts twice the envelope limit of messages with tag 0 to each of `peers`, and then runs `sender`. The
/// peer runs `receiver` before it receives those.
fn run_at_the_envelope_limit(
    peers: &[u32],
    sender: impl Fn(&Communicator, u32) + Sync,
    receiver: impl Fn(&Communicator) + Sync,
) {
    for &peer in peers {
        run_sessions(&start_deployment(Duration::from_secs(60)), |session| {
            let world = session.get_world();
            if world.get_rank() == 0 {
                (0..2 * ENVELOPE_LIMIT).for_each(|index| drop(world.start_send(peer, 0, vec![index]).unwrap()));
                sender(&world, peer);
            } else if world.get_rank() == peer {
                receiver(&world);
                (0..2 * ENVELOPE_LIMIT)
                    .for_each(|index| assert_eq!(world.receive_vector::<u32>(0, 0).unwrap().0, [index]));
            }
            session.finalize_job().unwrap();
        });
    }
}

/// Sends a message with tag 1 once the peer has waited for it for some time, and waits for the answer.
fn send_late_message(world: &Communicator, peer: u32) {
    thread::sleep(Duration::from_millis(300));
    drop(world.start_send(peer, 1, vec![7u8]).unwrap());
    world.receive_message(peer, 1, &mut [0u8]).unwrap();
}

#[test]
fn awaited_message_passes_the_local_envelope_limit_among_many_posted_receives() {
    run_at_the_envelope_limit(&[1, 2], send_late_message, |world| {
        let mut requests = (1..20_000).map(|tag| world.start_receive(0, tag, vec![0u8]).unwrap());
        let (first, others) = (requests.next().unwrap(), Vec::from_iter(requests));
        first.wait_completion().result.unwrap();
        others.iter().for_each(|request| request.cancel_receive());
        world.send_message(0, 1, &[0u8]).unwrap();
    });
}

#[test]
fn probed_message_passes_the_local_envelope_limit() {
    run_at_the_envelope_limit(&[1, 2], send_late_message, |world| {
        world.probe_message(0, 1).unwrap();
        world.receive_message(0, 1, &mut [0u8]).unwrap();
        world.send_message(0, 1, &[0u8]).unwrap();
    });
}

#[test]
fn receive_from_a_rank_that_finalizes_at_the_envelope_limit_fails() {
    run_at_the_envelope_limit(
        &PEERS,
        |_, _| {},
        |world| assert_eq!(world.receive_message(0, 1, &mut [0u8]), Err(Error::PeerFinalized { world_rank: 0 })),
    );
}

/// The second send does not fit beside the copy of the first, and its receive waits for its return.
#[test]
fn blocking_send_is_copied_once_an_earlier_copy_has_left_send_buffer() {
    for [first, second] in [[1, 3], [3, 1], [3, 3]] {
        let deployment = Deployment::start_relays(&RANK_COUNTS, |job| {
            (job.send_buffer, job.receive_buffer) = (Some(4 * MIB as u64), MIB as u64);
        });
        let (return_sender, return_receiver) = mpsc::channel();
        let (return_receiver, has_returned) = (Mutex::new(return_receiver), Mutex::new(false));
        let payload = create_payload(0, 3 * MIB);
        run_sessions(&deployment, |session| {
            let world = session.get_world();
            if world.get_rank() == 0 {
                world.send_message(first, 0, &payload).unwrap();
                world.send_message(second, 1, &payload).unwrap();
                return_sender.send(()).unwrap();
            }
            if world.get_rank() == first {
                thread::sleep(SHORT_TIMEOUT);
                assert!(world.receive_vector::<u8>(0, 0).unwrap().0 == payload);
            }
            if world.get_rank() == second {
                *has_returned.lock().unwrap() = return_receiver.lock().unwrap().recv_timeout(LONG_TIMEOUT).is_ok();
                assert!(world.receive_vector::<u8>(0, 1).unwrap().0 == payload);
            }
            session.finalize_job().unwrap();
        });
        assert!(has_returned.into_inner().unwrap(), "rank {first}, then rank {second}");
    }
}

/// Unreceived messages of the other path take the whole envelope limit of one rank, and the whole `send_buffer` of another.
#[test]
fn messages_pass_while_those_of_the_other_path_fill_the_shared_budgets() {
    const RECEIVER: u32 = 1;
    for [flooder, sender] in [[3, 0], [0, 3]] {
        let deployment = Deployment::start_relays(&RANK_COUNTS, |job| {
            (job.send_buffer, job.receive_buffer) = (Some(4 * MIB as u64), 4 * MIB as u64);
        });
        let (barrier, field) = (Barrier::new(3), create_payload(0, 4 * MIB));
        run_sessions(&deployment, |session| {
            let (world, indexes) = (session.get_world(), 0..2 * ENVELOPE_LIMIT);
            if world.get_rank() == flooder {
                indexes.for_each(|index| drop(world.start_send(RECEIVER, 0, vec![index]).unwrap()));
                thread::sleep(SHORT_TIMEOUT);
                (0..2).for_each(|_| _ = barrier.wait());
                (0..2).for_each(|_| assert!(world.receive_vector::<u8>(sender, 0).unwrap().0 == field));
            } else if world.get_rank() == sender {
                // The first is stored, and the second is copied.
                (0..2).for_each(|_| world.send_message(flooder, 0, &field).unwrap());
                barrier.wait();
                indexes.for_each(|index| world.send_message(RECEIVER, 0, &[index]).unwrap());
                barrier.wait();
            } else if world.get_rank() == RECEIVER {
                for source in [sender, flooder] {
                    barrier.wait();
                    for index in indexes.clone() {
                        assert_eq!(world.receive_vector::<u32>(source, 0).unwrap().0, [index]);
                    }
                }
            }
            session.finalize_job().unwrap();
        });
    }
}

#[test]
fn messages_arrive_although_the_job_files_differ_in_receive_buffer() {
    const MESSAGE_COUNT: u32 = 3000;
    let deployment = Deployment::start_relays(&RANK_COUNTS, |job| job.receive_buffer = MIB as u64);
    let mut options = Vec::from_iter((0..deployment.job.get_world_size()).map(|rank| deployment.create_options(rank)));
    for peer in PEERS {
        Arc::make_mut(&mut options[peer as usize].job).receive_buffer = 128 * MIB as u64;
    }
    run_sessions_with_options(&options, |session| {
        let world = session.get_world();
        let peers: &[u32] = match world.get_rank() {
            0 => &PEERS,
            rank if PEERS.contains(&rank) => &[0],
            _ => &[],
        };
        for &peer in peers {
            (0..MESSAGE_COUNT).for_each(|index| drop(world.start_send(peer, 0, vec![index]).unwrap()));
            (0..MESSAGE_COUNT).for_each(|index| assert_eq!(world.receive_vector::<u32>(peer, 0).unwrap().0, [index]));
        }
        session.finalize_job().unwrap();
    });
}
