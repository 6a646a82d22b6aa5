//! The operations of a burst of posts, which holders of the engine's lock pass to the engine in batches.
//!
//! The posting thread then neither waits for that lock nor touches the engine's memory. The queue is closed outside of a
//! burst, so a lone operation reaches the engine within its posting call. See `journal/post-queue.md`.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;
use std::vec::Drain;

use farlink_proto::{CopyReservation, Time};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

/// Between the posts of a burst, the program spends at most this time on average.
const MAX_POST_INTERVAL: Duration = Duration::from_micros(20);
/// The queue opens when the posts are this many ahead of that rate.
const MIN_BURST_COUNT: u32 = 128;
/// An entry waits at most for this interval.
const DRAIN_INTERVAL: Duration = Duration::from_micros(250);
/// A burst outlasts a pause of this duration, which covers the preemption of its thread on a busy core.
const MAX_PAUSE_DURATION: Duration = Duration::from_millis(20);
/// A thread that finds this many entries drains them itself. That bounds their memory, and the time under the engine's lock.
pub(crate) const MAX_ENTRY_COUNT: usize = 8192;
/// After this many entries, the posting thread precedes the rank's other threads on a busy core: the program neither sends nor
/// receives a control message before its burst ends (journal/processor-waits.md).
const MIN_PRIORITY_ENTRY_COUNT: usize = 512;
/// That ends after this time even if the burst does not, because those threads also send the heartbeats.
const MAX_PRIORITY_DURATION: Duration = Duration::from_millis(250);

/// The state of the posting threads.
pub(crate) struct Producer<T> {
    entries: Vec<T>,
    pub reservation: CopyReservation,
    /// Whether the next drain may be later than `DRAIN_INTERVAL`.
    is_paused: bool,
}

impl<T> Producer<T> {
    /// Returns whether the caller must request a drain, because `entry` ends a pause.
    #[inline]
    #[must_use]
    pub fn push_entry(&mut self, entry: T) -> bool {
        self.entries.push(entry);
        std::mem::take(&mut self.is_paused)
    }
}

/// The state of the holder of the engine's lock.
struct Consumer<T> {
    /// Is exchanged with the entries, so that a burst allocates only two vectors.
    batch: Vec<T>,
    /// By how much the direct posts are ahead of `MAX_POST_INTERVAL`.
    lead: Duration,
    deadline: Time,
    /// The entries since `deadline` was set.
    drained_count: u32,
    /// The queue closes at this time, unless an interval has the rate of a burst.
    burst_end: Time,
    /// The entries since the queue opened.
    burst_count: usize,
}

/// Every method but `is_open`, `has_producer_priority`, `lock_producer` and `record_return` needs the engine's lock.
pub(crate) struct PostQueue<T> {
    /// Absent while the queue is closed.
    producer: Mutex<Option<Producer<T>>>,
    is_open: AtomicBool,
    /// When the last direct post returned.
    return_time: AtomicU64,
    /// The end of `MAX_PRIORITY_DURATION`, or 0 outside of a long burst.
    priority_end: AtomicU64,
    consumer: Mutex<Consumer<T>>,
}

impl<T> Default for PostQueue<T> {
    fn default() -> Self {
        let (batch, lead, deadline, drained_count, burst_end, burst_count, return_time, priority_end) =
            Default::default();
        let consumer = Mutex::new(Consumer { batch, lead, deadline, drained_count, burst_end, burst_count });
        Self { producer: Mutex::new(None), is_open: AtomicBool::new(false), return_time, priority_end, consumer }
    }
}

impl<T> PostQueue<T> {
    /// Returns false only if every entry has reached the engine.
    #[inline]
    pub fn is_open(&self) -> bool {
        self.is_open.load(Ordering::Acquire)
    }

    /// Returns whether the rank's other threads should yield their processors to the posting thread at `now`.
    #[inline]
    pub fn has_producer_priority(&self, now: Time) -> bool {
        now.0 < self.priority_end.load(Ordering::Relaxed)
    }

    /// Lets the caller append one entry, unless the queue is closed or full.
    #[inline]
    pub fn lock_producer(&self) -> Option<MappedMutexGuard<'_, Producer<T>>> {
        let guard = self.is_open().then(|| self.producer.lock())?;
        MutexGuard::try_map(guard, |state| state.as_mut().filter(|state| state.entries.len() < MAX_ENTRY_COUNT)).ok()
    }

    /// Counts a post that has gone directly to the engine, and opens the queue if it belongs to a burst. Only the program's
    /// time before `call_time` counts, because the slower the direct posts are, the more the queue gains.
    pub fn record_post(&self, call_time: Time, now: Time) {
        let mut consumer = self.consumer.lock();
        let interval = call_time - Time(self.return_time.load(Ordering::Relaxed));
        consumer.lead = consumer.lead.saturating_sub(interval) + MAX_POST_INTERVAL;
        if consumer.lead >= MIN_BURST_COUNT * MAX_POST_INTERVAL && !self.is_open() {
            (consumer.deadline, consumer.drained_count) = (now + DRAIN_INTERVAL, 0);
            consumer.burst_end = now + MAX_PAUSE_DURATION;
            self.is_open.store(true, Ordering::Release);
            let (entries, reservation, is_paused) = Default::default();
            *self.producer.lock() = Some(Producer { entries, reservation, is_paused });
        }
    }

    /// Records that a direct post returns to the program at `time`.
    pub fn record_return(&self, time: Time) {
        self.return_time.store(time.0, Ordering::Relaxed);
    }

    /// Passes the entries to `post` in order, and closes the queue if the burst has ended. Otherwise it returns the latest
    /// time of the next call, unless an entry requests an earlier one.
    #[inline]
    pub fn drain_entries(&self, now: Time, post: impl FnMut(Drain<T>)) -> Option<Time> {
        if self.is_open() { self.drain_open_queue(now, post) } else { None }
    }

    fn drain_open_queue(&self, now: Time, mut post: impl FnMut(Drain<T>)) -> Option<Time> {
        let mut consumer = self.consumer.lock();
        let mut guard = self.producer.lock();
        let producer = guard.as_mut().expect("the queue is open");
        std::mem::swap(&mut producer.entries, &mut consumer.batch);
        consumer.drained_count += consumer.batch.len() as u32;
        let previous_count = consumer.burst_count;
        consumer.burst_count += consumer.batch.len();
        if (previous_count..consumer.burst_count).contains(&MIN_PRIORITY_ENTRY_COUNT) {
            self.priority_end.store((now + MAX_PRIORITY_DURATION).0, Ordering::Relaxed);
        }
        if now >= consumer.deadline {
            let count = std::mem::take(&mut consumer.drained_count);
            if count * MAX_POST_INTERVAL >= DRAIN_INTERVAL {
                consumer.burst_end = now + MAX_PAUSE_DURATION;
            }
            producer.is_paused = count == 0;
            consumer.deadline = now + DRAIN_INTERVAL;
        }
        let deadline = if producer.is_paused { consumer.burst_end } else { consumer.deadline };
        drop(guard);
        post(consumer.batch.drain(..));
        if now < consumer.burst_end {
            return Some(deadline);
        }
        drop(consumer);
        self.close_queue(post);
        None
    }

    /// Passes the entries to `post` in order, and ends the burst.
    #[inline]
    pub fn close_queue(&self, post: impl FnOnce(Drain<T>)) {
        if self.is_open() {
            let mut entries = self.producer.lock().take().expect("the queue is open").entries;
            post(entries.drain(..));
            let mut consumer = self.consumer.lock();
            (consumer.batch, consumer.lead, consumer.burst_count) = (Vec::new(), Duration::ZERO, 0);
            self.priority_end.store(0, Ordering::Relaxed);
            self.is_open.store(false, Ordering::Release);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Time = Time(1 << 40);

    /// Records `count` direct posts of `call_duration`, between which the program spends `interval`.
    fn record_posts(count: u32, call_duration: Duration, interval: Duration) -> PostQueue<usize> {
        let queue = PostQueue::default();
        for call_time in (0..count).map(|index| START + index * (call_duration + interval)) {
            assert!(queue.lock_producer().is_none());
            queue.record_post(call_time, call_time + call_duration);
            queue.record_return(call_time + call_duration);
        }
        queue
    }

    fn create_open_queue() -> PostQueue<usize> {
        record_posts(MIN_BURST_COUNT, Duration::ZERO, Duration::ZERO)
    }

    fn push_entry(queue: &PostQueue<usize>, entry: usize) -> bool {
        queue.lock_producer().unwrap().push_entry(entry)
    }

    #[test]
    fn queue_stays_closed_at_the_limit_of_the_post_interval() {
        assert!(!record_posts(10_000, Duration::ZERO, MAX_POST_INTERVAL).is_open());
    }

    #[test]
    fn slow_direct_posts_open_the_queue() {
        assert!(record_posts(MIN_BURST_COUNT, 100 * MAX_POST_INTERVAL, Duration::ZERO).is_open());
    }

    #[test]
    fn paused_queue_needs_no_timer_until_an_entry_requests_a_drain() {
        let (queue, mut posted, resume_time) = (create_open_queue(), Vec::new(), START + MAX_PAUSE_DURATION / 2);
        let mut drain_entries = |now| queue.drain_entries(now, |batch| posted.extend(batch));
        assert_eq!(drain_entries(START + DRAIN_INTERVAL), Some(START + MAX_PAUSE_DURATION));
        assert_eq!([0, 1].map(|entry| push_entry(&queue, entry)), [true, false]);
        assert_eq!(drain_entries(resume_time), Some(resume_time + DRAIN_INTERVAL));
        assert_eq!(drain_entries(START + MAX_PAUSE_DURATION), None);
        assert_eq!(posted, [0, 1]);
    }

    #[test]
    fn producer_of_a_long_burst_has_priority_until_the_limit_or_the_end_of_the_burst() {
        let (queue, limit) = (create_open_queue(), START + MAX_PRIORITY_DURATION);
        let post_entries = |count, now| {
            (0..count).for_each(|entry| _ = push_entry(&queue, entry));
            queue.drain_entries(now, |_| ()).unwrap();
            queue.has_producer_priority(now)
        };
        assert!(!post_entries(MIN_PRIORITY_ENTRY_COUNT, START));
        assert!(post_entries(1, START));
        assert!(post_entries(MAX_ENTRY_COUNT, limit - DRAIN_INTERVAL));
        assert!(!post_entries(MAX_ENTRY_COUNT, limit));
        queue.close_queue(|_| ());
        assert!(!queue.has_producer_priority(START));
    }

    #[test]
    fn full_queue_refuses_entries_until_it_is_drained() {
        let (queue, mut posted) = (create_open_queue(), Vec::new());
        (0..MAX_ENTRY_COUNT).for_each(|entry| assert!(!push_entry(&queue, entry)));
        assert!(queue.lock_producer().is_none());
        let deadline = queue.drain_entries(START + DRAIN_INTERVAL, |batch| posted.extend(batch));
        assert_eq!(deadline, Some(START + 2 * DRAIN_INTERVAL));
        assert!(posted.into_iter().eq(0..MAX_ENTRY_COUNT) && queue.lock_producer().is_some());
    }

    #[test]
    fn end_of_a_burst_closes_the_queue_after_an_entry_that_was_added_during_the_drain() {
        let (queue, mut posted) = (create_open_queue(), Vec::new());
        push_entry(&queue, 0);
        let deadline = queue.drain_entries(START + MAX_PAUSE_DURATION, |batch| {
            assert!(queue.is_open());
            queue.lock_producer().into_iter().for_each(|mut producer| producer.entries.push(1));
            posted.extend(batch);
        });
        assert_eq!((deadline, posted, queue.is_open()), (None, vec![0, 1], false));
    }
}
