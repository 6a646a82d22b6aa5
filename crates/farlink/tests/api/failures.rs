use std::sync::{Barrier, Mutex};
use std::time::Duration;

use farlink::{Cause, Communicator, Error, Session, Source, Sum};

use crate::{UNBUFFERED_COUNT, generate_words, run_sessions, start_deployment};

const SHORT_TIMEOUT: Duration = Duration::from_secs(3);

fn split_by_site(session: &Session) -> Communicator {
    session.get_world().split_communicator(Some(session.get_site_index() as u32), 0).unwrap().unwrap()
}

/// Checks that a collective failed because of a declared failure, here or at the member that it waited for.
#[track_caller]
fn expect_collective_failure<T>(result: Result<T, Error>, expected_text: &str) {
    let Err(error @ (Error::Failed(_) | Error::MemberFailed { .. })) = result else { panic!("{:?}", result.err()) };
    assert!(error.to_string().contains(expected_text), "{error}");
}

#[test]
fn collectives_survive_the_loss_of_one_relay_at_each_site() {
    let mut deployment = start_deployment(Duration::from_secs(60));
    let relays = Mutex::new(std::mem::take(&mut deployment.relays));
    run_sessions(&deployment, |session| {
        let world = session.get_world();
        for round in 0..12 {
            if (world.get_rank(), round) == (1, 4) {
                let mut relays = relays.lock().unwrap();
                drop([relays.remove(3), relays.remove(0)]);
            }
            let mut words = generate_words(world.get_rank() + round, UNBUFFERED_COUNT);
            world.broadcast_values(0, &mut words).unwrap();
            assert!(words == generate_words(round, UNBUFFERED_COUNT));
        }
        session.finalize_job().unwrap();
    });
}

#[test]
fn loss_of_every_relay_fails_cross_site_calls_and_spares_the_sites() {
    let mut deployment = start_deployment(SHORT_TIMEOUT);
    let (relays, barrier) = (Mutex::new(std::mem::take(&mut deployment.relays)), Barrier::new(5));
    run_sessions(&deployment, |session| {
        let (world, site) = (session.get_world(), split_by_site(&session));
        barrier.wait();
        relays.lock().unwrap().clear();
        assert_eq!(site.all_reduce_values(&[1], Sum), Ok(vec![site.get_size()]));
        let receive = world.start_receive(if world.get_rank() < 3 { 3 } else { 0 }, 0, vec![0u8]).unwrap();
        expect_collective_failure(
            world.all_reduce_values(&generate_words(0, UNBUFFERED_COUNT), Sum),
            "failure_timeout",
        );
        assert!(matches!(receive.wait_completion().result, Err(Error::Failed(_))));
        assert_eq!(site.all_reduce_values(&[1], Sum), Ok(vec![site.get_size()]));
        assert!(matches!(session.finalize_job(), Err(Error::Failed(_))));
    });
}

#[test]
fn death_of_a_rank_fails_its_collectives_and_spares_other_pairs() {
    let barrier = Barrier::new(5);
    run_sessions(&start_deployment(SHORT_TIMEOUT), |session| {
        let (world, rank) = (session.get_world(), session.get_world().get_rank());
        let survivors = world.split_communicator((rank != 4).then_some(0), 0).unwrap();
        barrier.wait();
        let Some(survivors) = survivors else { return };
        if rank == 1 {
            // This rank never enters the collective in which the others wait.
            assert!(matches!(world.probe_message(Source::Any, 0), Err(Error::Failed(_))));
        } else {
            expect_collective_failure(world.all_reduce_values(&generate_words(0, UNBUFFERED_COUNT), Sum), "rank 4");
        }
        assert_eq!(survivors.all_reduce_values(&[1], Sum), Ok(vec![4]));
        assert!(matches!(session.finalize_job(), Err(Error::Failed(_))));
    });
}

#[test]
fn revoke_ends_every_cross_site_wait() {
    let barrier = Barrier::new(5);
    run_sessions(&start_deployment(Duration::from_secs(60)), |session| {
        let (world, site) = (session.get_world(), split_by_site(&session));
        barrier.wait();
        let expected = Some(Error::Failed(Cause::Revoked { rank: 4, site: "site-1".to_owned() }.into()));
        match world.get_rank() {
            0 => assert_eq!(world.receive_message(3, 0, &mut [0u8]).err(), expected),
            1 => assert_eq!(world.send_message(3, 0, &generate_words(0, UNBUFFERED_COUNT)).err(), expected),
            4 => session.revoke_job(),
            _ => expect_collective_failure(world.enter_barrier(), "rank 4 of site \"site-1\" revoked"),
        }
        site.enter_barrier().unwrap();
        assert_eq!(session.finalize_job().err(), expected);
    });
}

#[test]
fn finalize_reports_unreceived_messages_and_ends_waits_for_the_rank() {
    run_sessions(&start_deployment(Duration::from_secs(60)), |session| {
        let (world, peer_finalized) = (session.get_world(), Error::PeerFinalized { world_rank: 3 });
        match world.get_rank() {
            0 => assert_eq!(world.send_message(3, 0, &generate_words(0, UNBUFFERED_COUNT)), Err(peer_finalized)),
            3 => assert_eq!(world.probe_message(0, 0).unwrap().count_elements::<u64>(), Some(UNBUFFERED_COUNT)),
            _ => assert_eq!(world.receive_message(3, 0, &mut [0u8]), Err(peer_finalized)),
        }
        assert_eq!(session.finalize_job(), Err(crate::finalize::create_lost_message_error(3, 8 * UNBUFFERED_COUNT)));
        assert_eq!(world.send_message(1, 0, &[1u8]), Err(Error::Finalized));
    });
}
