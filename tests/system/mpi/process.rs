//! The library does not disturb the process of the model.

use crate::fixture::{Fixture, Mpi, SITES};

/// The launcher is the only child of the site's script.
const LAUNCHER_PID_WRAPPER: &str = "sh -c 'LAUNCHER_PID=$(cat /proc/$0/task/$0/children) exec \"$@\"' $$";

fn create_fixture(mpi: Mpi, flags: &[&str]) -> Fixture {
    let mut fixture = Fixture::new([mpi; 2], "process.c", flags);
    fixture.timeout = "90s";
    fixture
}

/// Checks that both sites fail, and that Farlink's own message has `expected_text`.
#[track_caller]
fn expect_limit_error(fixture: &Fixture, arguments: &[&str], expected_text: &str) {
    let outcome = fixture.run_program("join_timeout = '20s'\nfailure_timeout = '5s'", arguments);
    let is_explanation =
        |line: &str| line.contains("farlink: ") && line.contains("cannot ") && line.contains(expected_text);
    assert!(outcome.output.lines().any(is_explanation), "{}", outcome.output);
    assert_eq!(outcome.count_lines("panicked") + outcome.count_lines("SIGABRT"), 0, "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
}

// The first size leaves a few pages of a 2 MiB stack.
test_libraries!(large_thread_local_data, [open_mpi, mpich], |mpi| {
    for flag in ["-DTHREAD_LOCAL_SIZE=2070000", "-DTHREAD_LOCAL_SIZE=40000000"] {
        create_fixture(mpi, &[flag]).expect_success("", &[]);
    }
});

/// Natively, this Open MPI needs less than 200 of the 1024 MiB, and the model takes 760.
#[test]
fn address_space_limit_remains_for_the_model() {
    create_fixture(Mpi::OpenMpi, &[]).expect_success("", &["limited", "1024", "760"]);
}

#[test]
fn thread_that_cannot_start_names_the_limit() {
    let fixture = create_fixture(Mpi::OpenMpi, &["-DTHREAD_LOCAL_SIZE=100000000"]);
    expect_limit_error(&fixture, &["limited", "450"], "the limit on address space (ulimit -v)");
}

#[test]
fn failed_allocation_names_the_limit() {
    expect_limit_error(&create_fixture(Mpi::OpenMpi, &[]), &["exhausted"], "the limit on address space (ulimit -v)");
}

const MAPPING_DIAGNOSTIC: &str = "cannot share memory with another rank";

#[test]
fn site_local_connection_is_retried_after_a_failed_mapping() {
    let outcome = Fixture::new([Mpi::OpenMpi; 2], "unmappable_segment.c", &["-rdynamic"]).expect_success("", &["4"]);
    assert_eq!(outcome.count_lines(MAPPING_DIAGNOSTIC), 1, "{}", outcome.output);
}

#[test]
fn rank_that_cannot_map_shared_memory_is_not_reported_as_exited() {
    let fixture = Fixture::new([Mpi::OpenMpi; 2], "unmappable_segment.c", &["-rdynamic"]);
    let outcome = fixture.run_program("failure_timeout = '3s'\nexpect = 'fails'", &["1000000"]);
    assert_eq!(outcome.count_lines(MAPPING_DIAGNOSTIC), 1, "{}", outcome.output);
    assert!(outcome.output.contains("was unreachable from rank"), "{}", outcome.output);
    assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
}

/// Returns the number of failed calls in a run that succeeds.
fn count_epoll_failures(wrapper: &'static str, descriptor_kind: &str) -> usize {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "failing_epoll.c", &["-rdynamic"]);
    fixture.wrapper = wrapper;
    fixture.expect_success("", &[descriptor_kind]).count_lines("epoll_ctl fails")
}

#[test]
fn unix_socket_needs_no_new_registration_after_its_handshake() {
    assert_eq!(count_epoll_failures("", "socket"), 0);
}

/// With this setting, each rank counts as a host of its own.
#[test]
fn tcp_socket_is_dialed_again_after_a_failed_registration() {
    assert_eq!(count_epoll_failures("env FARLINK_NATIVE_CHANNEL=all", "socket"), 2);
}

#[test]
fn local_thread_polls_while_its_tcp_sockets_cannot_wake_it() {
    assert_ne!(count_epoll_failures("env FARLINK_NATIVE_CHANNEL=all", "epoll"), 0);
}

/// The limit is below the size of the library, and of the local path's usual shared memory. Open MPI then uses TCP.
#[test]
fn runs_under_a_file_size_limit() {
    let mut fixture = create_fixture(Mpi::OpenMpi, &[]);
    fixture.launcher_options = "--mca btl self,tcp --mca btl_tcp_if_include lo";
    fixture.wrapper = "env TMPDIR=$PWD prlimit --fsize=200000:";
    fixture.expect_success("", &[]);
}

test_libraries!(child_of_a_rank_runs_natively, [open_mpi, mpich, open_mpi_5, intel], |mpi| {
    let command = format!("./ocean tool && {} -np 3 ./ocean tool", mpi.get_launcher());
    let outcome = create_fixture(mpi, &[]).expect_success("", &["parent", &command]);
    let counts = ["tool has 1 ranks", "tool has 3 ranks"].map(|text| outcome.count_lines(text));
    assert_eq!(counts, [2, 6], "{}", outcome.output);
});

/// With this option, Open MPI signals as Slurm's `proctrack/cgroup` does.
#[test]
fn launcher_that_signals_only_its_children_reaches_the_model() {
    let mut fixture = create_fixture(Mpi::OpenMpi, &[]);
    fixture.launcher_options = "--mca odls_base_signal_direct_children_only 1";
    fixture.wrapper = LAUNCHER_PID_WRAPPER;
    fixture.expect_success("", &["signals"]);
}

test_libraries!(signal_for_the_launcher_reaches_the_model_once, [open_mpi, mpich, open_mpi_5], |mpi| {
    let mut fixture = create_fixture(mpi, &[]);
    fixture.wrapper = LAUNCHER_PID_WRAPPER;
    fixture.expect_success("", &["signals"]);
});

// The native libraries leak.
test_libraries!(address_sanitizer, [open_mpi, mpich], |mpi| {
    let mut fixture = create_fixture(mpi, &["-fsanitize=address"]);
    fixture.prologue = "export ASAN_OPTIONS=detect_leaks=0";
    fixture.expect_success("", &[]);
    let outcome = fixture.run_program("", &["overflow"]);
    assert!(outcome.count_lines("AddressSanitizer: heap-buffer-overflow") > 0, "{}", outcome.output);
});

/// This sanitizer needs fixed addresses on recent kernels. A report would make the exit status 66.
#[test]
fn thread_sanitizer_reports_nothing() {
    let mut fixture = create_fixture(Mpi::OpenMpi, &["-fsanitize=thread"]);
    fixture.wrapper = "env TSAN_OPTIONS=detect_deadlocks=0 setarch --addr-no-randomize";
    fixture.expect_success("", &[]);
}

#[test]
fn valgrind_reports_nothing_in_the_library() {
    let mut fixture = create_fixture(Mpi::OpenMpi, &[]);
    fixture.prologue = "exec valgrind --quiet --num-callers=4 \"$0\"";
    let outcome = fixture.expect_success("", &[]);
    assert_eq!(outcome.count_lines("libfarlink_mpi"), 0, "{}", outcome.output);
}

fn create_handler_fixture() -> Fixture {
    let mut fixture = Fixture::new([Mpi::OpenMpi; 2], "signal_handlers.c", &["-rdynamic"]);
    fixture.timeout = "1m";
    fixture
}

#[test]
fn long_handler_of_a_page_fault_in_a_cross_site_send_is_no_failure() {
    create_handler_fixture().expect_success("failure_timeout = '3s'", &["fault", "sleep"]);
}

const ABORT_LINE: &str = "rank 0 of site \"ocean\" aborted the job with code 7";

#[test]
fn abort_from_the_handler_of_a_page_fault_in_a_cross_site_send_keeps_its_code() {
    let outcome = create_handler_fixture().run_program("expect = 'fails'", &["fault", "abort"]);
    assert!(outcome.output.contains(ABORT_LINE) && outcome.get_exit_status("atmosphere") == 7, "{}", outcome.output);
}

#[test]
fn abort_from_a_signal_handler_inside_a_send_keeps_its_code() {
    let mut fixture = create_handler_fixture();
    // A second relay would have a connection that the interrupted send does not hold.
    fixture.site_keys = "relays = 1";
    let outcome = fixture.run_program("expect = 'fails'", &["write", "abort"]);
    assert_eq!(outcome.count_lines("the handler runs"), 1, "{}", outcome.output);
    assert!(outcome.output.contains(ABORT_LINE) && outcome.get_exit_status("atmosphere") == 7, "{}", outcome.output);
}

#[test]
fn long_signal_handler_inside_a_send_is_no_failure() {
    let outcome = create_handler_fixture().expect_success("failure_timeout = '3s'", &["write", "sleep"]);
    assert_eq!(outcome.count_lines("the handler runs"), 1, "{}", outcome.output);
}

/// The rank should stay reachable, but it holds the lock of the local path, and the handler of a fault cannot be postponed.
#[test]
fn known_issue_long_handler_of_a_page_fault_in_a_site_local_send_makes_its_rank_unreachable() {
    let scenario_head = "expect = 'fails'\nfailure_timeout = '3s'";
    let outcome = create_handler_fixture().run_program(scenario_head, &["local-fault", "sleep"]);
    let symptoms = ["the handler runs", "rank 0 of site \"ocean\"", "failure_timeout"];
    assert!(symptoms.iter().all(|symptom| outcome.output.contains(symptom)), "{}", outcome.output);
    assert_ne!(outcome.get_exit_status("ocean"), 0, "{}", outcome.output);
}

test_libraries!(postponed_signals_keep_their_semantics, [open_mpi, mpich], |mpi| {
    Fixture::new([mpi; 2], "postponed_signals.c", &["-rdynamic"]).expect_success("", &[]);
});

#[test]
fn backlog_of_real_time_signals_is_not_queued_again() {
    Fixture::new([Mpi::OpenMpi; 2], "signal_backlog.c", &["-rdynamic"]).expect_success("", &[]);
}

/// They should run in the order in which they were queued.
#[test]
fn known_issue_real_time_signals_that_interrupt_a_send_run_out_of_order() {
    let outcome = Fixture::new([Mpi::OpenMpi; 2], "queued_signals.c", &["-rdynamic"]).expect_success("", &[]);
    assert!(outcome.output.contains("a handler has run out of order"), "{}", outcome.output);
}

// Linux would select a thread of the native library, or the program's second one, if the main thread blocked the signal.
test_libraries!(signal_during_a_cross_site_send_reaches_the_main_thread, [open_mpi, mpich], |mpi| {
    let outcome = Fixture::new([mpi; 2], "signal_thread.c", &["-rdynamic"]).expect_success("", &[]);
    assert_eq!(outcome.count_lines("the handler has run on the main thread"), 1, "{}", outcome.output);
});

/// For a process that has not initialized PMI, Hydra ends the other ranks only after a death by a signal.
#[test]
fn crash_before_initialization_ends_the_site_under_hydra() {
    let mut fixture = create_fixture(Mpi::Mpich, &[]);
    for prologue in ["[ $PMI_RANK = 0 ] || kill -SEGV $$", "[ $PMI_RANK = 0 ] || kill -KILL $$"] {
        fixture.prologue = prologue;
        let outcome = fixture.run_program("join_timeout = '1h'", &[]);
        assert!(SITES.iter().all(|site| outcome.get_exit_status(site) != 0), "{}", outcome.output);
        assert_eq!(outcome.count_lines("rank 1 of site ocean ended with signal"), 1, "{}", outcome.output);
    }
}

test_libraries!(join_timeout_ends_a_rank_in_the_native_initialization, [open_mpi, mpich], |mpi| {
    let mut fixture = create_fixture(mpi, &[]);
    fixture.prologue = "[ $FARLINK_RANK = 0 ] || exec sleep 600; \"$0\"; exit";
    let outcome = fixture.run_program("join_timeout = '5s'", &[]);
    for (site, rank) in SITES.iter().zip([0, 2]) {
        let expected =
            format!("join_timeout (5s) expired: rank {rank} of site {site} is still in the site's own MPI_Init");
        assert_eq!(outcome.count_lines(&expected), 1, "{}", outcome.output);
        assert_ne!(outcome.get_exit_status(site), 0, "{}", outcome.output);
    }
});
