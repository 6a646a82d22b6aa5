//! Site-local traffic during an outage that begins while a received message has overtaken a backlog.

use std::sync::{Barrier, Mutex};
use std::time::{Duration, Instant};

use farlink::{Communicator, Error, Source, Tag};

use crate::{UNBUFFERED_COUNT, run_job, run_sessions, start_deployment};

/// It exceeds the envelope limit, so the messages behind the fields stay at their sender.
const FIELD_COUNT: usize = 12_000;
const ROUND_COUNT: usize = 10;
const NOTICE_TAG: u32 = 1;
const LOCAL_TAG: u32 = 2;
/// A call that waits for the link lasts this long, and then fails.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(40);

/// Receives four messages of rank 1, each in another way. Every wildcard may select the overtaken message of rank 3.
fn receive_local_messages(world: &Communicator) {
    let request_message = || world.send_message(1, LOCAL_TAG, &[0u8]).unwrap();
    let receive_message = || assert_eq!(world.receive_message(Source::Any, Tag::Any, &mut [0u8]).unwrap().source, 1);
    let receive = world.start_receive(Source::Any, Tag::Any, vec![0u8]).unwrap();
    request_message();
    assert_eq!(receive.wait_completion().result.unwrap().source, 1);

    request_message();
    assert_eq!(world.probe_message(Source::Any, Tag::Any).unwrap().source, 1);
    receive_message();

    request_message();
    while world.find_message(Source::Any, Tag::Any).unwrap().is_none() {}
    receive_message();

    let receive = world.start_receive(Source::Any, Tag::Any, vec![0u8]).unwrap();
    receive.cancel_receive();
    drop(receive);
    let mut buffer = [0u8];
    let result = farlink::open_scope(|scope| -> Result<(), Error> {
        scope.start_receive(world, Source::Any, Tag::Any, &mut buffer)?;
        Err(Error::Cancelled)
    });
    assert_eq!(result, Err(Error::Cancelled));
    request_message();
    receive_message();
}

/// Fails a scope whose receive has matched the deferred message of rank 3, and returns its buffer.
fn fail_scope_with_matched_receive(world: &Communicator, before_scope: impl FnOnce()) -> Vec<u64> {
    world.probe_message(3, 0).unwrap();
    before_scope();
    let mut buffer = vec![0u64; UNBUFFERED_COUNT];
    let result = farlink::open_scope(|scope| -> Result<(), Error> {
        scope.start_receive(world, 3, 0, &mut buffer)?;
        Err(Error::Cancelled)
    });
    assert_eq!(result, Err(Error::Cancelled));
    buffer
}

#[test]
fn failed_scope_does_not_wait_for_the_payload_of_a_matched_receive() {
    let mut deployment = start_deployment(FAILURE_TIMEOUT);
    let (relays, barrier) = (Mutex::new(std::mem::take(&mut deployment.relays)), Barrier::new(5));
    run_sessions(&deployment, |session| {
        let world = session.get_world();
        barrier.wait();
        if world.get_rank() == 3 {
            drop(world.start_send(0, 0, vec![1u64; UNBUFFERED_COUNT]).unwrap());
        } else if world.get_rank() == 0 {
            let start_time = Instant::now();
            fail_scope_with_matched_receive(&world, || relays.lock().unwrap().clear());
            assert!(start_time.elapsed() < FAILURE_TIMEOUT / 2, "{:?}", start_time.elapsed());
        }
        barrier.wait();
    });
}

#[test]
fn matched_receive_of_a_failed_scope_writes_nothing_later() {
    run_job(|world| {
        if world.get_rank() == 3 {
            world.send_message(0, 0, &vec![1u64; UNBUFFERED_COUNT]).unwrap();
            world.send_message(0, 0, &[2u64]).unwrap();
        } else if world.get_rank() == 0 {
            let mut buffer = fail_scope_with_matched_receive(world, || {});
            buffer.fill(7);
            // The receives of a channel complete in order.
            assert_eq!(world.receive_vector::<u64>(3, 0).unwrap().0, [2]);
            assert!(std::hint::black_box(buffer).iter().all(|value| *value == 7));
        }
    });
}

#[test]
fn wildcards_probes_and_dropped_receives_do_not_wait_for_overtaken_messages() {
    let mut deployment = start_deployment(FAILURE_TIMEOUT);
    let (relays, barrier) = (Mutex::new(std::mem::take(&mut deployment.relays)), Barrier::new(5));
    run_sessions(&deployment, |session| {
        let world = session.get_world();
        let fields = world.duplicate_communicator().unwrap();
        let mut sends = Vec::new();
        if world.get_rank() == 3 {
            sends.extend((0..FIELD_COUNT).map(|_| fields.start_send(0, 0, vec![0u8]).unwrap()));
            sends.push(world.start_send(0, 0, vec![0u8; 100_000]).unwrap());
            world.send_message(0, NOTICE_TAG, &[0u8]).unwrap();
            // A receive that precedes the notice would demand the backlog.
            std::thread::sleep(Duration::from_secs(1));
        }
        barrier.wait();
        if world.get_rank() == 0 {
            world.receive_message(3, NOTICE_TAG, &mut [0u8]).unwrap();
            relays.lock().unwrap().clear();
            let start_time = Instant::now();
            (0..ROUND_COUNT).for_each(|_| receive_local_messages(&world));
            assert!(start_time.elapsed() < FAILURE_TIMEOUT / 2, "{:?}", start_time.elapsed());
        } else if world.get_rank() == 1 {
            for _ in 0..ROUND_COUNT * 4 {
                world.receive_message(0, LOCAL_TAG, &mut [0u8]).unwrap();
                // A probe of rank 0 then begins without a message.
                std::thread::sleep(Duration::from_millis(2));
                world.send_message(0, LOCAL_TAG, &[0u8]).unwrap();
            }
        }
        barrier.wait();
    });
}
