//! Hand-written elements and buffers.

use std::ops::Deref;
use std::os::unix::process::ExitStatusExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;
use std::thread;

use farlink::{Communicator, Element, Error, Layout, LayoutError, Session, open_scope};

use crate::deployment::Deployment;
use crate::{PEERS, UNBUFFERED_COUNT, run_job};

const SIGABRT: i32 = 6;
/// Names the case that a child process of the test runs.
const CASE_VARIABLE: &str = "FARLINK_TEST_PANIC_CASE";

/// The packed form of `None` has no value, so only a whole packed form survives a round trip.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Reading(Option<u64>);

impl Element for Reading {
    const PACKED_SIZE: usize = 18;

    fn get_layout() -> Result<Layout, LayoutError> {
        <[u8; 18]>::get_layout()
    }

    fn pack_element(self, destination: &mut [u8]) {
        let value = self.0.unwrap_or(0).to_le_bytes();
        let flag = [u8::from(self.0.is_some())];
        destination.copy_from_slice(&[&flag[..], &value, &value, &flag].concat());
    }

    fn unpack_element(source: &[u8]) -> Self {
        let is_valid = source[0] == 1 && source[17] == 1 && source[1..9] == source[9..17];
        Self(is_valid.then(|| u64::from_le_bytes(source[1..9].try_into().unwrap())))
    }
}

#[test]
fn elements_that_chunks_split_are_unpacked_whole() {
    let readings: Vec<_> = (1..=200_000).map(|value| Reading(Some(value))).collect();
    run_job(|world| {
        if world.get_rank() == 0 {
            PEERS.iter().for_each(|&peer| world.send_message(peer, 0, &readings).unwrap());
        } else if PEERS.contains(&world.get_rank()) {
            let mut received = vec![Reading(None); readings.len()];
            world.receive_message(0, 0, &mut received).unwrap();
            let wrong_count = received.iter().zip(&readings).filter(|(actual, expected)| actual != expected).count();
            assert_eq!(wrong_count, 0);
        }
    });
}

#[test]
fn message_that_ends_inside_an_element_keeps_its_later_primitives() {
    run_job(|world| {
        if world.get_rank() == 0 {
            PEERS.iter().for_each(|&peer| world.send_message(peer, 0, &[1u32, 2, 3, 4]).unwrap());
        } else if PEERS.contains(&world.get_rank()) {
            let mut received = [[9u32; 3]; 3];
            world.receive_message(0, 0, &mut received).unwrap();
            assert_eq!(received, [[1, 2, 3], [4, 9, 9], [9, 9, 9]]);
        }
    });
}

#[test]
fn message_that_ends_inside_a_primitive_is_an_error() {
    run_job(|world| {
        if world.get_rank() == 0 {
            for peer in PEERS {
                (0..4).for_each(|tag| world.send_message(peer, tag, &[1.0f32, 2.0, 3.0]).unwrap());
            }
        } else if PEERS.contains(&world.get_rank()) {
            let mut received = [0.0f64; 2];
            let results = [
                world.receive_message(0, 0, &mut received).map(drop),
                world.receive_vector::<f64>(0, 1).map(drop),
                world.start_receive(0, 2, vec![0.0f64; 2]).unwrap().wait_completion().result.map(drop),
                farlink::open_scope(|scope| scope.start_receive(world, 0, 3, &mut received).map(drop)),
            ];
            for (tag, result) in (0..).zip(results) {
                let status = farlink::Status { source: 0, tag, byte_count: 12 };
                assert_eq!(result, Err(farlink::Error::PartialPrimitive { status }));
            }
        }
    });
}

/// The receive should fail.
#[test]
fn known_issue_other_primitives_of_the_same_length_are_received() {
    run_job(|world| {
        if world.get_rank() == 0 {
            PEERS.iter().for_each(|&peer| world.send_message(peer, 0, &[1.5f64]).unwrap());
        } else if PEERS.contains(&world.get_rank()) {
            assert_eq!(world.receive_vector::<u64>(0, 0).unwrap().0, [1.5f64.to_bits()]);
        }
    });
}

/// Packing the value 1, unpacking the value 2, and cloning any value panic.
#[derive(Copy)]
struct Checked(u64);

#[allow(clippy::non_canonical_clone_impl, reason = "the test needs a `Clone` that differs from a copy")]
impl Clone for Checked {
    fn clone(&self) -> Self {
        panic!("expected panic in clone")
    }
}

impl Element for Checked {
    const PACKED_SIZE: usize = 8;

    fn get_layout() -> Result<Layout, LayoutError> {
        u64::get_layout()
    }

    fn pack_element(self, destination: &mut [u8]) {
        assert_ne!(self.0, 1, "expected panic");
        self.0.pack_element(destination);
    }

    fn unpack_element(source: &[u8]) -> Self {
        let value = u64::unpack_element(source);
        assert_ne!(value, 2, "expected panic");
        Self(value)
    }
}

fn repeat_checked(value: u64, count: usize) -> Vec<Checked> {
    (0..count).map(|_| Checked(value)).collect()
}

struct PanicOnDrop(Vec<u8>);

impl Deref for PanicOnDrop {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for PanicOnDrop {
    fn drop(&mut self) {
        panic!("expected panic")
    }
}

#[test]
fn failed_scope_copies_its_sends_without_clone() {
    run_job(|world| {
        if world.get_rank() == 0 {
            let values = repeat_checked(7, UNBUFFERED_COUNT);
            let result = open_scope::<()>(|scope| {
                PEERS.iter().try_for_each(|&peer| scope.start_send(world, peer, 0, &values).map(drop))?;
                Err(Error::Cancelled)
            });
            assert_eq!(result, Err(Error::Cancelled));
        }
        world.enter_barrier().unwrap();
        if PEERS.contains(&world.get_rank()) {
            assert!(world.receive_vector::<u64>(0, 0).unwrap().0 == vec![7; UNBUFFERED_COUNT]);
        }
    });
}

fn run_panic_case(world: &Communicator, case: &str) -> farlink::Result<()> {
    match case {
        "short send" => world.send_message(1, 0, &repeat_checked(1, 1)),
        "long send" => world.send_message(1, 0, &repeat_checked(1, 8000)),
        "wide-area send" => world.send_message(3, 0, &repeat_checked(1, 100)),
        "receive" => {
            world.probe_message(1, 0)?;
            world.receive_message(1, 0, &mut [Checked(0)]).map(drop)
        }
        _ => world.start_send(1, 0, PanicOnDrop(vec![0])).map(drop),
    }
}

/// A program that could catch such a panic would free a buffer that the endpoint still reads.
#[test]
fn panic_inside_a_send_or_receive_aborts_the_process() {
    if let Ok(case) = std::env::var(CASE_VARIABLE) {
        return run_job(|world| {
            if world.get_rank() == 1 {
                world.send_message(0, 0, &[2u64]).unwrap();
            }
            world.enter_barrier().unwrap();
            if world.get_rank() == 0 && catch_unwind(AssertUnwindSafe(|| run_panic_case(world, &case))).is_err() {
                std::process::exit(3);
            }
            world.enter_barrier().unwrap();
        });
    }
    for case in ["short send", "long send", "wide-area send", "receive", "drop"] {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "elements::panic_inside_a_send_or_receive_aborts_the_process", "--nocapture"]);
        let output = command.env(CASE_VARIABLE, case).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.signal(), Some(SIGABRT), "{case}: {errors}");
        assert!(errors.contains("expected panic") && errors.contains("so the rank aborts"), "{case}: {errors}");
    }
}

#[derive(Clone, Copy, Element)]
struct Grid {
    step: u32,
    rows: [[f64; 512]; 1024],
}

/// Sends one [`Grid`] across sites. The program's own threads have stacks of 64 times its size.
#[test]
fn large_element_needs_no_stack_of_a_library_thread() {
    let deployment = Deployment::start_relays(&[1, 1], |_| {});
    let run_rank = |rank: u32| {
        let session = Session::join_with_options(deployment.create_options(rank)).unwrap();
        let (world, mut grids) = (session.get_world(), vec![Grid { step: rank, rows: [[rank.into(); 512]; 1024] }]);
        world.enter_barrier().unwrap();
        if rank == 0 {
            world.send_message(1, 0, &grids).unwrap();
        } else {
            world.receive_message(0, 0, &mut grids).unwrap();
            assert!(grids[0].step == 0 && grids[0].rows.as_flattened().iter().all(|value| *value == 0.0));
        }
        session.finalize_job().unwrap();
    };
    thread::scope(|scope| {
        for rank in 0..2 {
            let builder = thread::Builder::new().stack_size(64 * size_of::<Grid>());
            builder.name("program".to_owned()).spawn_scoped(scope, move || run_rank(rank)).unwrap();
        }
    });
}

/// Its fields cannot be borrowed, so it has the default methods, as a hand-written `Element` does.
#[derive(Clone, Copy, Element)]
#[repr(C, packed(2))]
struct PackedGrid(u8, Grid);

#[test]
fn large_packed_struct_needs_no_stack_of_the_caller() {
    let create_grids = || vec![PackedGrid(1, Grid { step: 2, rows: [[3.0; 512]; 1024] })];
    let builder = thread::Builder::new().stack_size(64 * size_of::<Grid>());
    let mut grids = builder.spawn(create_grids).unwrap().join().unwrap();
    let (expected, mut actual) = (vec![7; PackedGrid::PACKED_SIZE], vec![0; PackedGrid::PACKED_SIZE]);
    grids[0].unpack_in_place(&expected);
    grids[0].pack_in_place(&mut actual);
    assert!(actual == expected);
}
