//! Starts and stops the threads that run an engine.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use farlink_config::{Job, Secret};
use farlink_proto::{Engine, Lane, Time};
use mio::{Poll, Waker};
use parking_lot::Mutex;

use crate::acceptor::Acceptor;
use crate::shared::Shared;
use crate::stream::Scratch;
use crate::worker::Worker;
use crate::write_through::Caller;
use crate::{AcceptStatistics, Credentials, Listener, spawn_thread};

/// A rank has one bulk connection for each relay. This many threads carry more than 100 Gbps.
const MAX_RANK_BULK_WORKER_COUNT: usize = 8;
/// The bulk workers that the control worker starts. Each of them starts further ones.
const FIRST_BULK_WORKER_COUNT: usize = 2;
/// A bulk worker starts further ones at this multiple of `bulk_start_rate`.
const BULK_SPLIT_FACTOR: u64 = 2;
/// About a quarter of what one thread can carry, so that one which shares its core still reaches it.
/// Below it, more threads only add wake-ups (journal/relay-cpu.md).
const RANK_BULK_START_RATE: u64 = 400_000_000;

/// The settings of a [`Driver`].
#[derive(Debug)]
pub struct DriverOptions {
    /// The job, whose relay addresses the driver dials.
    pub job: Arc<Job>,
    /// The TLS identity.
    pub credentials: Credentials,
    /// The number of threads for bulk connections, at most [`MAX_BULK_WORKER_COUNT`](Self::MAX_BULK_WORKER_COUNT).
    /// Until they start, the control thread serves those connections too, one chunk at a time.
    pub bulk_worker_count: usize,
    /// Two bulk threads start once this many bulk bytes per second are read and written, and a thread that carries twice
    /// as many starts another. With 0 all start at once.
    pub bulk_start_rate: u64,
    /// The number of threads that share the accepted control connections of the LAN, if those are many. It is reduced so that
    /// its sum with `bulk_worker_count` is within the limit of that.
    pub lan_worker_count: usize,
    /// The sockets to accept connections on. If there are any, one more thread runs their handshakes.
    pub listeners: Vec<Listener>,
}

impl DriverOptions {
    /// The limit of `bulk_worker_count`.
    pub const MAX_BULK_WORKER_COUNT: usize = 63;

    /// Returns the settings for a rank: no listener, and one thread unless the rank carries much of a fast link.
    pub fn new(job: Arc<Job>, secret: &Secret) -> Self {
        Self::create_for_rank(job, Credentials::derive_from_secret(secret.as_bytes()))
    }

    pub(crate) fn create_for_rank(job: Arc<Job>, credentials: Credentials) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, |count| count.get());
        let relay_count = job.sites.iter().map(|site| site.relays.len()).max().unwrap_or(0);
        let bulk_worker_count =
            if core_count > 1 { relay_count.min(core_count).min(MAX_RANK_BULK_WORKER_COUNT) } else { 0 };
        Self {
            job,
            credentials,
            bulk_worker_count,
            bulk_start_rate: RANK_BULK_START_RATE,
            lan_worker_count: 0,
            listeners: Vec::new(),
        }
    }
}

/// Runs an [`Engine`] on real sockets. Dropping it closes every connection at once.
pub struct Driver<E: Engine> {
    shared: Arc<Shared<E>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    acceptor_waker: Option<Waker>,
}

impl<E: Engine + Send + 'static> Driver<E> {
    /// Starts the threads. Create `engine` with the time from [`read_clock`](crate::read_clock).
    ///
    /// `hook` runs after every access to the engine, on the accessing thread and under the lock, so that the owner
    /// can drain the engine's events. It must be quick, and must not call the driver.
    ///
    /// A panic on one of the threads aborts the process: without them, every operation would hang.
    pub fn start(
        engine: E,
        options: DriverOptions,
        hook: impl FnMut(&mut E, Time) + Send + 'static,
    ) -> io::Result<Self> {
        let (count, limit) = (options.bulk_worker_count, DriverOptions::MAX_BULK_WORKER_COUNT);
        if count > limit {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                format!("bulk_worker_count {count} exceeds {limit}"),
            ));
        }
        let last_index = count + options.lan_worker_count.min(limit - count);
        let mut polls = (0..=last_index).map(|_| Poll::new()).collect::<io::Result<Vec<_>>>()?;
        let shared = Arc::new(Shared::new(engine, &options, Box::new(hook), &polls)?);
        let mut driver = Self { shared: shared.clone(), threads: Mutex::default(), acceptor_waker: None };
        for (index, poll) in (count + 1..).zip(polls.split_off(count + 1)) {
            driver.threads.get_mut().push(Worker::new(index, shared.clone(), poll).start_lan_thread()?);
        }
        let mut workers = polls.into_iter().enumerate().map(|(index, poll)| Worker::new(index, shared.clone(), poll));
        let mut control_worker = workers.next().expect("there is a poll for the control worker");
        if options.bulk_start_rate == 0 {
            workers.try_for_each(|worker| worker.start_thread().map(|thread| driver.threads.get_mut().push(thread)))?;
        } else {
            let workers = chain_standby_workers(workers.collect(), BULK_SPLIT_FACTOR * options.bulk_start_rate);
            control_worker.set_standby_workers(workers, options.bulk_start_rate);
        }
        driver.threads.get_mut().push(control_worker.start_thread()?);
        if !options.listeners.is_empty() {
            let (acceptor, waker) = Acceptor::new(shared, options.listeners)?;
            driver.acceptor_waker = Some(waker);
            driver.threads.get_mut().push(spawn_thread("farlink-accept".into(), move || acceptor.run_event_loop())?);
        }
        driver.with_engine(|_, _| ());
        Ok(driver)
    }
}

/// Returns the first of `workers`, among which the others are divided as standby workers that start at `rate`.
fn chain_standby_workers<E: Engine + Send + 'static>(mut workers: Vec<Worker<E>>, rate: u64) -> Vec<Worker<E>> {
    while workers.len() > FIRST_BULK_WORKER_COUNT {
        let standby_worker = workers.pop().expect("workers is not empty");
        let parent_index = workers.len() - FIRST_BULK_WORKER_COUNT;
        workers[parent_index].set_standby_workers(vec![standby_worker], rate);
    }
    workers
}

impl<E: Engine> Driver<E> {
    /// Runs `operation` and then the hook under the engine's lock, and carries out what the engine requests.
    /// The calling thread itself writes the control frames that result, where it can without waiting.
    pub fn with_engine<T>(&self, operation: impl FnOnce(&mut E, Time) -> T) -> T {
        let mut caller = Caller::new(None, &[Lane::Control]);
        let result = self.shared.access_as(&mut caller, |state, now| operation(&mut state.engine, now));
        caller.write_claimed_connections(&self.shared, &mut Scratch::create_without_input());
        result
    }

    /// Makes the control thread run the hook at once. The caller does not wait for the engine's lock.
    pub fn request_hook(&self) {
        self.shared.request_timers();
    }

    /// Makes `epilogue` run after each access to the engine, once the lock is released. A thread that the hook woke
    /// could preempt the holder of the lock, and then wait for it.
    pub fn set_epilogue(&self, epilogue: impl Fn() + Send + Sync + 'static) {
        assert!(self.shared.epilogue.set(Box::new(epilogue)).is_ok(), "a driver has one epilogue");
        self.with_engine(|_, _| ());
    }

    /// Makes the driver's threads yield their processors after each access to the engine at whose time `condition` holds.
    /// Unlike a higher nice value, that needs no privilege to end, and costs one system call where no other thread waits.
    pub fn set_yield_condition(&self, condition: impl Fn(Time) -> bool + Send + Sync + 'static) {
        assert!(self.shared.yield_condition.set(Box::new(condition)).is_ok(), "a driver has one yield condition");
    }

    /// Returns the counts of inbound connections that never reached the engine.
    pub fn get_accept_statistics(&self) -> AcceptStatistics {
        self.shared.access_state(None, |state, _| state.accept_statistics)
    }

    /// Writes the frames that the engine has queued, for at most `timeout`, then closes every socket and joins the
    /// threads. The engine stays accessible, but makes no more progress.
    pub fn shut_down(&self, timeout: Duration) {
        let mut threads = self.threads.lock();
        if let Some(waker) = &self.acceptor_waker {
            waker.wake().expect("an eventfd accepts a write");
        }
        self.shared.access_state(None, |state, _| state.stop_workers(Instant::now() + timeout));
        threads.drain(..).for_each(|thread| thread.join().expect("a panic aborts the process"));
    }
}

impl<E: Engine> Drop for Driver<E> {
    fn drop(&mut self) {
        self.shut_down(Duration::ZERO);
    }
}
