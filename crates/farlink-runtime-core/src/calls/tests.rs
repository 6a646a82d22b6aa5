use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Barrier, mpsc};
use std::thread;

use farlink_net::read_clock;

use super::thread_states::list_thread_ids;
use super::*;

fn describe_receive(arguments: CallArguments) -> WaitTarget {
    WaitTarget { peer: Some(Peer::WorldRank(arguments.peer)), may_work: arguments.tag == 1, ..WaitTarget::default() }
}

static RECEIVE: Function = Function { name: "receive", index: 0, describe_wait: describe_receive };
static SEND: Function = Function { name: "send", index: 1, describe_wait: describe_receive };

fn run_receive<T>(tracker: &CallTracker, peer: u32, tag: u32, body: impl FnOnce() -> T) -> T {
    tracker.get_thread_record().track_call(&RECEIVE, CallArguments { communicator: 0, peer, tag }, body)
}

/// The threads of the test harness do not count afterwards.
fn create_tracker() -> CallTracker {
    thread_states::IGNORED_THREAD_IDS.set(list_thread_ids().unwrap()).expect("each test has its own process");
    CallTracker::new().unwrap()
}

fn wait_until_blocked(tracker: &CallTracker) -> RankActivity {
    std::iter::repeat_with(|| tracker.sample_activity()).find(|activity| activity.unchanged_time.is_some()).unwrap()
}

#[test]
fn call_is_dated_from_its_first_sample_and_a_repetition_starts_again() {
    let tracker = create_tracker();
    for _ in 0..2 {
        let [first, _, third] = run_receive(&tracker, 3, 0, || [(); 3].map(|()| tracker.sample_activity()));
        assert_eq!((first.waits[0].duration, first.blocked_time), (Duration::ZERO, None));
        assert_eq!((third.waits[0].function, third.waits[0].target.peer), ("receive", Some(Peer::WorldRank(3))));
        assert!(third.blocked_time > Some(Duration::ZERO) && third.blocked_time < Some(third.waits[0].duration));
    }
    assert_eq!(tracker.sample_activity(), RankActivity::default());
}

#[test]
fn call_that_may_work_or_that_a_handler_suspends_is_not_blocked() {
    let tracker = create_tracker();
    assert_eq!(run_receive(&tracker, 3, 1, || wait_until_blocked(&tracker)).blocked_time, None);
    run_receive(&tracker, 3, 0, || {
        assert_eq!(tracker.suspend_call(|| tracker.sample_activity()), RankActivity::default());
        assert!(wait_until_blocked(&tracker).blocked_time.is_some());
    });
}

#[test]
fn rank_is_blocked_only_once_its_other_thread_is_parked_or_in_a_call() {
    let (tracker, is_working, barrier) = (create_tracker(), AtomicBool::new(true), Barrier::new(2));
    thread::scope(|scope| {
        scope.spawn(|| {
            barrier.wait();
            while is_working.load(Ordering::Relaxed) {
                thread::sleep(Duration::from_millis(1));
            }
            barrier.wait();
            run_receive(&tracker, 4, 0, || (barrier.wait(), barrier.wait()));
        });
        run_receive(&tracker, 3, 0, || {
            barrier.wait();
            assert!((0..1000).all(|_| tracker.sample_activity().blocked_time.is_none()));
            is_working.store(false, Ordering::Relaxed);
            assert_eq!(wait_until_blocked(&tracker).waits.len(), 1);
            barrier.wait();
            barrier.wait();
            let peers = Vec::from_iter(wait_until_blocked(&tracker).waits.iter().map(|wait| wait.arguments.peer));
            barrier.wait();
            assert_eq!(peers, [3, 4]);
        });
    });
}

#[test]
fn thread_that_joins_a_waiting_one_is_parked() {
    let (tracker, barrier) = (create_tracker(), Barrier::new(2));
    thread::scope(|scope| {
        let waiter = scope.spawn(|| run_receive(&tracker, 3, 0, || barrier.wait()));
        scope.spawn(|| waiter.join().unwrap());
        assert_eq!(wait_until_blocked(&tracker).waits.len(), 1);
        barrier.wait();
    });
}

#[test]
fn totals_include_exited_threads_and_only_the_waits_of_counted_calls() {
    let tracker = CallTracker::new().unwrap();
    let count_calls = || {
        let record = tracker.get_thread_record();
        for function in [None, Some(&RECEIVE)] {
            record.record_wait_start(read_clock());
            thread::sleep(Duration::from_millis(1));
            record.count_call(function);
            record.count_call(Some(&SEND));
        }
    };
    (0..3).for_each(|_| thread::scope(|scope| scope.spawn(count_calls).join().unwrap()));
    let [receives, sends] = tracker.list_function_totals()[..] else { panic!("two functions have calls") };
    assert!(receives.call_count == 3 && receives.wait_time >= Duration::from_millis(3), "{receives:?}");
    assert_eq!(sends, FunctionTotal { function: "send", call_count: 6, wait_time: Duration::ZERO });
}

#[test]
fn threads_that_wake_each_other_are_never_all_parked() {
    let earlier_ids = list_thread_ids().unwrap();
    let ((request_sender, requests), (reply_sender, replies)) = (mpsc::channel(), mpsc::channel());
    let stop_sender = request_sender.clone();
    thread::spawn(move || while requests.recv() == Ok(true) && reply_sender.send(()).is_ok() {});
    thread::spawn(move || while request_sender.send(true).is_ok() && replies.recv().is_ok() {});
    let are_parked = || count_sleeps_of_parked_threads(|thread_id| earlier_ids.contains(&thread_id)).is_some();
    let parked_count = (0..100_000).filter(|_| are_parked()).count();
    stop_sender.send(false).unwrap();
    assert_eq!(parked_count, 0);
}
