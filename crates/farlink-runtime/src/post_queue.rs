//! The operations of a burst of posts, which holders of the engine's lock pass to the engine in batches.
//!
//! The posting thread then neither waits for that lock nor touches the engine's memory. The queue is closed outside of a
//! burst, so a lone operation reaches the engine within its posting call. See `journal/post-queue.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::vec::Drain;

use farlink_proto::{CopyReservation, Time};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

/// The posts of a burst have at most this mean interval.
const MAX_POST_INTERVAL: Duration = Duration::from_micros(20);
/// The queue opens when the posts are this many ahead of that rate.
const MIN_BURST_COUNT: u32 = 128;
/// An open queue is drained at least at this interval.
const DRAIN_INTERVAL: Duration = Duration::from_micros(250);
/// A thread that finds this many entries drains them itself. That bounds their memory, and the time under the engine's lock.
pub(crate) const MAX_ENTRY_COUNT: usize = 8192;

/// The state of the posting threads.
pub(crate) struct Producer<T> {
    pub entries: Vec<T>,
    pub reservation: CopyReservation,
}

/// The state of the holder of the engine's lock.
struct Consumer<T> {
    /// Is exchanged with the entries, so that a burst allocates only two vectors.
    batch: Vec<T>,
    /// Each post adds `MAX_POST_INTERVAL` to this time, or to the present if that is later.
    burst_end: Time,
    deadline: Time,
    /// The entries since `deadline` was set.
    drained_count: u32,
}

/// Every method but `is_open` and `lock_producer` needs the engine's lock.
pub(crate) struct PostQueue<T> {
    /// Absent while the queue is closed.
    producer: Mutex<Option<Producer<T>>>,
    is_open: AtomicBool,
    consumer: Mutex<Consumer<T>>,
}

impl<T> Default for PostQueue<T> {
    fn default() -> Self {
        let consumer = Consumer { batch: Vec::new(), burst_end: Time(0), deadline: Time(0), drained_count: 0 };
        Self { producer: Mutex::new(None), is_open: AtomicBool::new(false), consumer: Mutex::new(consumer) }
    }
}

impl<T> PostQueue<T> {
    /// Returns false only if every entry has reached the engine.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Acquire)
    }

    /// Lets the caller append one entry, unless the queue is closed or full.
    #[inline]
    pub fn lock_producer(&self) -> Option<MappedMutexGuard<'_, Producer<T>>> {
        let guard = self.is_open().then(|| self.producer.lock())?;
        MutexGuard::try_map(guard, |state| state.as_mut().filter(|state| state.entries.len() < MAX_ENTRY_COUNT)).ok()
    }

    /// Counts a post that has gone directly to the engine, and opens the queue if it belongs to a burst.
    pub fn record_post(&self, now: Time) {
        let mut consumer = self.consumer.lock();
        consumer.burst_end = consumer.burst_end.max(now) + MAX_POST_INTERVAL;
        if consumer.burst_end >= now + MIN_BURST_COUNT * MAX_POST_INTERVAL && !self.is_open() {
            (consumer.deadline, consumer.drained_count) = (now + DRAIN_INTERVAL, 0);
            self.is_open.store(true, Ordering::Release);
            *self.producer.lock() = Some(Producer { entries: Vec::new(), reservation: CopyReservation::default() });
        }
    }

    /// Passes the entries to `post` in order, and closes the queue if the burst has ended. Otherwise it returns the latest
    /// time of the next call.
    #[inline]
    pub fn drain_entries(&self, now: Time, post: impl FnMut(Drain<T>)) -> Option<Time> {
        if self.is_open() { self.drain_open_queue(now, post) } else { None }
    }

    fn drain_open_queue(&self, now: Time, mut post: impl FnMut(Drain<T>)) -> Option<Time> {
        let mut consumer = self.consumer.lock();
        std::mem::swap(&mut self.producer.lock().as_mut().expect("the queue is open").entries, &mut consumer.batch);
        consumer.drained_count += consumer.batch.len() as u32;
        post(consumer.batch.drain(..));
        if now >= consumer.deadline {
            if std::mem::take(&mut consumer.drained_count) * MAX_POST_INTERVAL < DRAIN_INTERVAL {
                drop(consumer);
                self.close_queue(post);
                return None;
            }
            consumer.deadline = now + DRAIN_INTERVAL;
        }
        Some(consumer.deadline)
    }

    /// Passes the entries to `post` in order, and ends the burst.
    #[inline]
    pub fn close_queue(&self, post: impl FnOnce(Drain<T>)) {
        if self.is_open() {
            let mut entries = self.producer.lock().take().expect("the queue is open").entries;
            post(entries.drain(..));
            let mut consumer = self.consumer.lock();
            (consumer.batch, consumer.burst_end) = (Vec::new(), Time(0));
            self.is_open.store(false, Ordering::Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1 << 40);

    fn create_open_queue() -> PostQueue<usize> {
        let queue = PostQueue::default();
        for _ in 0..MIN_BURST_COUNT {
            assert!(queue.lock_producer().is_none());
            queue.record_post(START);
        }
        queue
    }

    #[test]
    fn queue_stays_closed_at_the_limit_of_the_post_interval() {
        let queue = PostQueue::<usize>::default();
        (0..10_000).for_each(|index| queue.record_post(START + index * MAX_POST_INTERVAL));
        assert!(!queue.is_open());
    }

    #[test]
    fn full_queue_refuses_entries_until_it_is_drained() {
        let (queue, mut posted) = (create_open_queue(), Vec::new());
        (0..MAX_ENTRY_COUNT).for_each(|entry| queue.lock_producer().unwrap().entries.push(entry));
        assert!(queue.lock_producer().is_none());
        let deadline = queue.drain_entries(START + DRAIN_INTERVAL, |batch| posted.extend(batch));
        assert_eq!(deadline, Some(START + 2 * DRAIN_INTERVAL));
        assert!(posted.into_iter().eq(0..MAX_ENTRY_COUNT) && queue.lock_producer().is_some());
    }

    #[test]
    fn end_of_a_burst_closes_the_queue_after_an_entry_that_was_added_during_the_drain() {
        let (queue, mut posted) = (create_open_queue(), Vec::new());
        queue.lock_producer().unwrap().entries.push(0);
        let deadline = queue.drain_entries(START + DRAIN_INTERVAL, |batch| {
            assert!(queue.is_open());
            queue.lock_producer().into_iter().for_each(|mut producer| producer.entries.push(1));
            posted.extend(batch);
        });
        assert_eq!((deadline, posted, queue.is_open()), (None, vec![0, 1], false));
    }
}
