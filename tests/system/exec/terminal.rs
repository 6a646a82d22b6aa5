//! Job control by a terminal.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::fd::FromRawFd;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{ptr, thread};

use rustix::process::{Pid, Signal, WaitOptions, kill_process_group, waitpid};

use super::{Fixture, Recipients, compile_signal_printer, send_signals, wait_for_signal_observer};

/// Returns the master and the slave of a new pseudoterminal.
#[allow(unsafe_code)]
fn open_terminal() -> (File, File) {
    let (mut master, mut slave) = (0, 0);
    // SAFETY: the last three arguments may be null, and after a success both descriptors are open and have no owner.
    unsafe {
        assert_eq!(libc::openpty(&mut master, &mut slave, ptr::null_mut(), ptr::null(), ptr::null()), 0);
        (File::from_raw_fd(master), File::from_raw_fd(slave))
    }
}

/// Nothing would undo a SIGTSTP that reached the rank after the SIGCONT of `fg`.
#[test]
fn rank_is_not_stopped_again_after_a_suspension() {
    let (fixture, (mut master, slave)) = (Fixture::new(), open_terminal());
    compile_signal_printer(&fixture);
    let mut launcher = Command::new("setsid");
    launcher.arg("--ctty");
    let mut child = fixture.wrap_command(launcher, &["./model"]).stdin(slave).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.next().unwrap(), "");
    wait_for_signal_observer(&child);

    master.write_all(b"\x1a").unwrap();
    assert_eq!(lines.next().unwrap(), libc::SIGTSTP.to_string());
    let pid = Pid::from_child(&child);
    assert!(waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    // The suspension outlasts the delay after which the supervisor forwards a signal.
    thread::sleep(Duration::from_secs(1));
    kill_process_group(pid, Signal::CONT).unwrap();

    let mut signals: Vec<i32> = vec![lines.next().unwrap().parse().unwrap()];
    send_signals(child.id(), Recipients::DirectChild, &[libc::SIGRTMAX()]);
    signals.extend(lines.map(|line| line.parse::<i32>().unwrap()));
    child.wait().unwrap();
    assert_eq!(signals, [libc::SIGCONT, libc::SIGRTMAX()]);
}
