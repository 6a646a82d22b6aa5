//! Farlink's state for native handles.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hash, Hasher};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHasher;

/// A map that is shared between threads. A look-up in an empty table takes no lock.
pub struct HandleTable<K, V, H = FxHasher> {
    entries: Mutex<HashMap<K, V, BuildHasherDefault<H>>>,
    count: AtomicUsize,
}

impl<K: Eq + Hash, V: Clone, H: Hasher + Default> HandleTable<K, V, H> {
    pub const fn new() -> Self {
        Self { entries: Mutex::new(HashMap::with_hasher(BuildHasherDefault::new())), count: AtomicUsize::new(0) }
    }

    /// A handle reaches another thread only through the program's own synchronization, so relaxed order suffices.
    #[inline]
    pub fn get_count(&self) -> usize {
        self.count.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.get_count() == 0
    }

    #[inline]
    pub fn find_value(&self, handle: K) -> Option<V> {
        if self.is_empty() { None } else { self.entries.lock().get(&handle).cloned() }
    }

    pub fn insert(&self, handle: K, value: V) {
        self.update(|entries| entries.insert(handle, value));
    }

    /// Call this before the native handle is freed: another thread may be given the same handle at once.
    #[inline]
    pub fn remove(&self, handle: K) -> Option<V> {
        if self.is_empty() { None } else { self.update(|entries| entries.remove(&handle)) }
    }

    pub fn update<T>(&self, change: impl FnOnce(&mut HashMap<K, V, BuildHasherDefault<H>>) -> T) -> T {
        let mut entries = self.entries.lock();
        let result = change(&mut entries);
        self.count.store(entries.len(), Ordering::Relaxed);
        result
    }
}
