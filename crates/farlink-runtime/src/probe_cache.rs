//! Answers a repeated probe that has found nothing without the engine's lock, whose holder may be copying a chunk.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Poll;
use std::time::{Duration, Instant};

use farlink_proto::{Error, Pattern};
use parking_lot::Mutex;

/// The engine demands messages from senders without credit for the patterns that were probed since its last credit
/// timer, so a probe must reach it several times in that timer's period.
const LIFETIME: Duration = Duration::from_millis(50);

/// The result of one attempt of a probe. It is pending if no message matches, but a predecessor of a message that the
/// program has seen is still on its way and may.
pub type ProbeResult<T> = Result<Poll<Option<T>>, Error>;

/// What must have arrived of a message from another site before a probe from any source finds it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeScope {
    /// Its envelope. A probe that reports "no message" to the program needs this.
    Envelope,
    /// Its payload, so that its receive does not depend on the link. The probe is pending until then.
    Payload,
}

#[derive(Default)]
struct Misses {
    patterns: BTreeSet<Pattern>,
    epoch: u64,
    expiry: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct ProbeCache {
    epoch: AtomicU64,
    /// The progress thread never locks it.
    misses: Mutex<Misses>,
}

impl ProbeCache {
    /// Call this when the result of a probe may have changed, before waiting threads are notified.
    pub(crate) fn invalidate_misses(&self) {
        self.epoch.fetch_add(1, Ordering::Release);
    }

    /// Returns the result of `probe`, unless `pattern` is known to match nothing.
    #[inline]
    pub(crate) fn run_probe<T>(
        &self,
        now: Instant,
        pattern: &Pattern,
        probe: impl FnOnce() -> ProbeResult<T>,
    ) -> ProbeResult<T> {
        let epoch = self.epoch.load(Ordering::Acquire);
        let is_valid = |misses: &Misses| misses.epoch == epoch && misses.expiry.is_some_and(|expiry| now < expiry);
        let misses = self.misses.lock();
        if is_valid(&misses) && misses.patterns.contains(pattern) {
            return Ok(Poll::Ready(None));
        }
        drop(misses);
        let found = probe()?;
        if matches!(found, Poll::Ready(None)) {
            let mut misses = self.misses.lock();
            if !is_valid(&misses) {
                *misses = Misses { patterns: BTreeSet::new(), epoch, expiry: Some(now + LIFETIME) };
            }
            misses.patterns.insert(*pattern);
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn miss_is_repeated_until_a_change_or_its_expiry() {
        let (cache, start) = (ProbeCache::default(), Instant::now());
        let probe = |now, tag, found: Option<()>| {
            let pattern = Pattern { source: None, context: 0, tag: Some(tag) };
            cache.run_probe(now, &pattern, || Ok(Poll::Ready(found))) == Ok(Poll::Ready(Some(())))
        };
        assert_eq!([probe(start, 0, None), probe(start, 0, Some(())), probe(start, 1, Some(()))], [false, false, true]);
        assert!(probe(start + LIFETIME, 0, Some(())));
        cache.invalidate_misses();
        assert!(probe(start, 0, Some(())));
    }

    #[test]
    fn change_during_a_probe_invalidates_its_miss() {
        let (cache, now, pattern) =
            (ProbeCache::default(), Instant::now(), Pattern { source: None, context: 0, tag: None });
        let miss = cache.run_probe(now, &pattern, || {
            cache.invalidate_misses();
            Ok(Poll::Ready(None::<()>))
        });
        let hit = cache.run_probe(now, &pattern, || Ok(Poll::Ready(Some(()))));
        assert_eq!([miss, hit], [Ok(Poll::Ready(None)), Ok(Poll::Ready(Some(())))]);
    }
}
