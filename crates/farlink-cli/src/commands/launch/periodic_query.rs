//! Repeats a query of the batch system on another thread, because its controller may not answer for minutes.

use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Each query loads Slurm's controller.
const QUERY_INTERVAL: Duration = Duration::from_secs(30);

pub struct PeriodicQuery<T> {
    function: fn() -> Option<T>,
    next_time: Instant,
    thread: Option<JoinHandle<Option<T>>>,
}

impl<T: Send + 'static> PeriodicQuery<T> {
    /// The first query is due after one interval.
    pub fn new(function: fn() -> Option<T>) -> Self {
        Self { function, next_time: Instant::now() + QUERY_INTERVAL, thread: None }
    }

    /// Makes the next query start at once.
    pub fn request_query(&mut self) {
        self.next_time = Instant::now();
    }

    /// Starts a query if one is due. Returns the result of the last one once.
    pub fn poll_result(&mut self) -> Option<T> {
        if self.thread.is_none() && Instant::now() >= self.next_time {
            self.next_time = Instant::now() + QUERY_INTERVAL;
            self.thread = thread::Builder::new().spawn(self.function).ok();
        }
        self.thread.take_if(|thread| thread.is_finished())?.join().expect("a query does not panic")
    }
}
