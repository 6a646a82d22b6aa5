//! The MPI layer and the Rust API both reduce through the executor.
#![allow(unsafe_code)]

use bytes::Bytes;
use farlink_codec::{ByteOrder, Layout};
use farlink_collective::{Action, Executor, Group, Participant, Reduction};

unsafe extern "C" {
    safe fn fegetround() -> i32;
    fn fesetround(mode: i32) -> i32;
}

#[test]
fn reducer_runs_in_the_default_environment() {
    let reduction = Reduction {
        layout: Layout::BYTES,
        element_size: 1,
        is_commutative: true,
        is_deferred: false,
        is_portable: true,
        is_in_place: false,
    };
    let participant = Participant::new(0, Group::new(vec![0, 1], |rank| rank as usize), None);
    let schedule = participant.plan_all_reduce(vec![1].into(), &reduction);
    let mut executor = Executor::<String>::new(schedule, 0, ByteOrder::NATIVE);

    let default_mode = fegetround();
    // The values of the modes depend on the processor, and the function rejects any other.
    // SAFETY: this test has no floating-point operation.
    let other_mode = (0..32).map(|bit| 1 << bit).find(|mode| unsafe { fesetround(*mode) } == 0).unwrap();
    let mut observed_modes = Vec::new();
    while let Some(action) = executor.poll_action(Some(&mut |_, _| observed_modes.push(fegetround()))) {
        match action {
            Action::Send { id, .. } => executor.handle_sent(id, Ok(())),
            Action::Receive { id, .. } => {
                executor.handle_received(id, Ok(Bytes::from_static(&[2, 1, 0, 1, 0, 0, 0, 0, 0])))
            }
        }
    }
    assert_eq!((observed_modes, fegetround()), (vec![default_mode], other_mode));
}
