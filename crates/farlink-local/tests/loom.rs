//! Explores every interleaving of the shared-memory ring and the notifier under the C11 memory model.
//!
//! A lost wake-up is a deadlock, and an access to a record without synchronization is a data race; loom reports both.

#[path = "../../farlink-runtime-core/src/notifier.rs"]
mod notifier;
#[path = "../src/ring.rs"]
mod ring;

mod sync {
    pub(crate) use loom::sync::atomic::{AtomicU64, Ordering, fence};
    pub(crate) use loom::sync::{Condvar, Mutex};
}

use std::sync::Arc;

use loom::cell::UnsafeCell;
use loom::thread;
use notifier::Notifier;
use ring::{CONTROL_SIZE, Consumer, LINE_SIZE, Memory, Producer};
use sync::{AtomicU64, Condvar, Mutex, Ordering};

const CAPACITY: usize = 8 * LINE_SIZE;

/// One cache line. `accesses` lets loom check that accesses to the content are ordered.
struct Line {
    word: AtomicU64,
    accesses: UnsafeCell<()>,
}

#[derive(Clone)]
struct ModelMemory {
    lines: Arc<[Line]>,
    /// A standard mutex is invisible to loom, so it adds no ordering.
    bytes: Arc<std::sync::Mutex<Vec<u8>>>,
}

impl ModelMemory {
    #[allow(clippy::arc_with_non_send_sync, reason = "loom runs its threads on one system thread")]
    fn new() -> Self {
        let size = CONTROL_SIZE + CAPACITY;
        let create_line = |_| Line { word: AtomicU64::new(0), accesses: UnsafeCell::new(()) };
        Self { lines: (0..size / LINE_SIZE).map(create_line).collect(), bytes: Arc::new(vec![0; size].into()) }
    }
}

impl Memory for ModelMemory {
    fn get_size(&self) -> usize {
        CONTROL_SIZE + CAPACITY
    }

    fn get_word(&self, offset: usize) -> &AtomicU64 {
        &self.lines[offset / LINE_SIZE].word
    }

    fn write_bytes(&mut self, offset: usize, length: usize, write: impl FnOnce(&mut [u8])) {
        for index in offset / LINE_SIZE..(offset + length).div_ceil(LINE_SIZE) {
            self.lines[index].accesses.with_mut(|_| ());
            if index * LINE_SIZE >= offset {
                // The content equals the header of an empty record at this line in the next pass over the ring.
                let position = (index * LINE_SIZE - CONTROL_SIZE + CAPACITY) as u64;
                self.lines[index].word.store(((position | 1) << 32).to_le(), Ordering::Relaxed);
            }
        }
        write(&mut self.bytes.lock().unwrap()[offset..][..length]);
    }

    fn read_bytes<R>(&self, offset: usize, length: usize, read: impl FnOnce(&[u8]) -> R) -> R {
        let lines = &self.lines[offset / LINE_SIZE..(offset + length).div_ceil(LINE_SIZE)];
        lines.iter().for_each(|line| line.accesses.with(|_| ()));
        read(&self.bytes.lock().unwrap()[offset..][..length])
    }
}

/// Models a wake-up byte in a socket.
#[derive(Default)]
struct Wakeup(Mutex<bool>, Condvar);

impl Wakeup {
    fn send_wakeup(&self) {
        *self.0.lock().unwrap() = true;
        self.1.notify_one();
    }

    fn wait_for_wakeup(&self) {
        let mut is_pending = self.0.lock().unwrap();
        while !std::mem::take(&mut *is_pending) {
            is_pending = self.1.wait(is_pending).unwrap();
        }
    }
}

#[test]
fn ring_delivers_records_across_a_wrap_without_a_lost_wakeup() {
    // The records take 1, 2, 2, 2, 2 and 1 lines: the fifth finds the ring full, and needs padding.
    const LENGTHS: [usize; 6] = [0, 100, 101, 102, 103, 9];
    let mut builder = loom::model::Builder::new();
    builder.preemption_bound = Some(3);
    builder.check(|| {
        let memory = ModelMemory::new();
        let (mut producer, mut consumer) = (Producer::new(memory.clone()), Consumer::new(memory));
        let write_record =
            |producer: &mut Producer<_>, length| producer.write_record(length, |bytes| bytes.fill(length as u8));
        assert!(LENGTHS[..3].iter().all(|length| write_record(&mut producer, *length)));
        let wakeups = Arc::new([Wakeup::default(), Wakeup::default()]);
        let producer_wakeups = wakeups.clone();
        let producer_thread = thread::spawn(move || {
            for length in LENGTHS[3..].iter().copied() {
                while !write_record(&mut producer, length) {
                    producer.request_wakeup();
                    if write_record(&mut producer, length) {
                        break;
                    }
                    producer_wakeups[0].wait_for_wakeup();
                }
                if producer.take_consumer_wakeup() {
                    producer_wakeups[1].send_wakeup();
                }
            }
        });
        for length in LENGTHS {
            let record = loop {
                let record = consumer.read_record(<[u8]>::to_vec).unwrap();
                if consumer.take_producer_wakeup() {
                    wakeups[0].send_wakeup();
                }
                if let Some(record) = record {
                    break record;
                }
                consumer.request_wakeup();
                if !consumer.has_record() {
                    wakeups[1].wait_for_wakeup();
                }
            };
            assert_eq!(record, vec![length as u8; length]);
        }
        producer_thread.join().unwrap();
    });
}

#[test]
fn notifier_wakes_every_sleeper() {
    let mut builder = loom::model::Builder::new();
    builder.preemption_bound = Some(3);
    builder.check(|| {
        let shared = Arc::new((Notifier::default(), AtomicU64::new(0)));
        let sleepers = [shared.clone(), shared.clone()]
            .map(|shared| thread::spawn(move || shared.0.sleep_until(None, || shared.1.load(Ordering::Relaxed) == 1)));
        shared.1.store(1, Ordering::Relaxed);
        shared.0.notify_all();
        assert!(sleepers.into_iter().all(|sleeper| sleeper.join().unwrap()));
    });
}
