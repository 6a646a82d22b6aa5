//! Expected failures: each test passes only while its defect shows, and its comment states the correct behavior.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::{Mutex, mpsc};
use std::thread;
use std::time::Duration;

use farlink::{Element, Session};

use crate::deployment::Deployment;
use crate::run_job;

/// Returns whether a blocking send of `length` bytes from rank 0 returns before `destination` posts its receive.
/// The receiver waits for `timeout` after the envelope has arrived.
fn is_send_buffered(destination: u32, length: usize, timeout: Duration) -> bool {
    let (return_sender, return_receiver) = mpsc::channel();
    let (return_receiver, is_buffered) = (Mutex::new(return_receiver), Mutex::new(None));
    run_job(|world| {
        if world.get_rank() == 0 {
            world.send_message(destination, 0, &vec![7u8; length]).unwrap();
            return_sender.send(()).unwrap();
        } else if world.get_rank() == destination {
            world.probe_message(0, 0).unwrap();
            *is_buffered.lock().unwrap() = Some(return_receiver.lock().unwrap().recv_timeout(timeout).is_ok());
            assert!(world.receive_vector::<u8>(0, 0).unwrap().0 == vec![7; length]);
        }
    });
    is_buffered.into_inner().unwrap().unwrap()
}

/// Both budgets are 4 MiB, so each of these sends should return without a receive.
#[test]
fn known_issue_blocking_send_that_fits_the_budgets_waits_for_its_receive() {
    for (destination, length) in [(1, 3 << 20), (3, 15 << 18)] {
        assert!(is_send_buffered(destination, 1 << 20, Duration::from_secs(60)), "rank {destination}");
        assert!(!is_send_buffered(destination, length, Duration::from_secs(2)), "rank {destination}");
    }
}

#[derive(Clone, Copy, Element)]
struct Grid {
    step: u32,
    rows: [[f64; 512]; 1024],
}

/// Sends one [`Grid`] across sites. The program's own threads have stacks of 64 times its size.
fn transfer_grid() {
    let deployment = Deployment::start_relays(&[1, 1], |_| {});
    let run_rank = |rank: u32| {
        let session = Session::join_with_options(deployment.create_options(rank)).unwrap();
        let (world, mut grids) = (session.get_world(), vec![Grid { step: rank, rows: [[0.5; 512]; 1024] }]);
        world.enter_barrier().unwrap();
        eprintln!("the transfer begins");
        if rank == 0 {
            world.send_message(1, 0, &grids).unwrap();
        } else {
            world.receive_message(0, 0, &mut grids).unwrap();
            assert_eq!(grids[0].step, 0);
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

/// The message should arrive. The test runs itself in a child process, which crashes.
#[test]
fn known_issue_large_element_overflows_the_stack_of_a_library_thread() {
    const SIGABRT: i32 = 6;
    const CHILD_VARIABLE: &str = "FARLINK_TEST_IS_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return transfer_grid();
    }
    let mut command = Command::new("sh");
    command.args(["-c", "ulimit -c 0; exec \"$@\"", "sh"]).arg(std::env::current_exe().unwrap());
    command.args(["--exact", thread::current().name().unwrap(), "--nocapture"]).env(CHILD_VARIABLE, "1");
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(text.contains("the transfer begins") && !text.contains("thread 'program'"), "{text}");
    assert!(text.contains("has overflowed its stack") && output.status.signal() == Some(SIGABRT), "{text}");
}
