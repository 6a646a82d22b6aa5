//! Open bugs in the delivery of signals. Each test passes while its bug shows.

use std::io::{BufRead, BufReader};
use std::process::Child;

use rustix::process::{Pid, Signal, kill_process};

use super::{Fixture, Recipients, compile_signal_printer, list_process_tree, send_signals, start_ranks};

/// Starts one rank that runs `print_signals.c`, and returns its supervisor and the signals that it prints.
fn start_signal_printer(fixture: &Fixture, arguments: &[&str]) -> (Child, impl Iterator<Item = i32> + use<>) {
    compile_signal_printer(fixture);
    let mut child = start_ranks(fixture.build_command(arguments).env("PMIX_RANK", "0"), 1);
    super::wait_for_signal_observer(&child);
    let lines = BufReader::new(child.stdout.take().unwrap()).lines();
    (child, lines.map(|line| line.unwrap().parse().unwrap()))
}

/// Ends the rank. The supervisor forwards in order, so the result has every duplicate.
fn collect_last_signals(mut supervisor: Child, signals: impl Iterator<Item = i32>) -> Vec<i32> {
    send_signals(supervisor.id(), Recipients::DirectChild, &[libc::SIGRTMAX()]);
    let signals = signals.take_while(|signal| *signal != libc::SIGRTMAX()).collect();
    supervisor.wait().unwrap();
    signals
}

/// A sender that signals every process once should reach the rank once, however slowly it proceeds.
#[test]
fn known_issue_stalled_sender_signals_the_rank_twice() {
    let fixture = Fixture::new();
    let (supervisor, mut signals) = start_signal_printer(&fixture, &["./model"]);
    let send_signal = |pid: &u32| kill_process(Pid::from_raw(*pid as i32).unwrap(), Signal::USR1).unwrap();
    let tree = list_process_tree(supervisor.id());
    send_signal(&tree[0]);
    assert_eq!(signals.next(), Some(libc::SIGUSR1));
    tree[1..].iter().for_each(send_signal);
    assert_eq!(collect_last_signals(supervisor, signals), [libc::SIGUSR1]);
}

/// The rank should get the signal once. `exec` cannot see that the script has forwarded it.
#[test]
fn known_issue_script_that_forwards_a_signal_and_exits_signals_the_rank_twice() {
    let (fixture, signal) = (Fixture::new(), libc::SIGRTMIN());
    let script = format!("trap 'kill -{signal} $!' {signal}; ./model $FARLINK_JOIN_MARKER.lock & wait");
    let (supervisor, mut signals) = start_signal_printer(&fixture, &["sh", "-c", &script]);
    send_signals(supervisor.id(), Recipients::DirectChild, &[signal]);
    assert_eq!([signals.next(), signals.next()], [Some(signal); 2]);
    assert_eq!(collect_last_signals(supervisor, signals), []);
}
