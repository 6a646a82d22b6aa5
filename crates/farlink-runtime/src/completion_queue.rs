//! Waiting for any of many requests at a cost that does not depend on their number.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Wake, Waker};

use parking_lot::Mutex;
use slab::Slab;

use crate::Request;

/// Holds one value for each request, and returns the values in the order in which the requests complete.
pub struct CompletionQueue<T> {
    values: Slab<T>,
    completed_keys: Arc<Mutex<VecDeque<usize>>>,
    /// The key at which the last search has ended.
    search_key: usize,
}

struct KeyWaker {
    key: usize,
    completed_keys: Arc<Mutex<VecDeque<usize>>>,
}

impl Wake for KeyWaker {
    fn wake(self: Arc<Self>) {
        self.completed_keys.lock().push_back(self.key);
    }
}

impl<T> CompletionQueue<T> {
    /// Holds `value` until `request` completes. It replaces the request's waker.
    pub fn insert_request(&mut self, request: &Request, value: T) {
        let waker = KeyWaker { key: self.values.insert(value), completed_keys: self.completed_keys.clone() };
        request.set_waker(Waker::from(Arc::new(waker)));
    }

    /// Removes the value of the request that completed first.
    pub fn pop_completed(&mut self) -> Option<T> {
        let key = self.completed_keys.lock().pop_front()?;
        Some(self.values.remove(key))
    }

    /// Returns the number of values.
    pub fn count_requests(&self) -> usize {
        self.values.len()
    }

    /// Returns a value that `is_selected`. It resumes the last search, so repeated calls do not pass the same vacant keys.
    pub fn find_value(&mut self, is_selected: impl Fn(&T) -> bool) -> Option<&T> {
        let mut keys = (self.search_key..self.values.capacity()).chain(0..self.search_key);
        self.search_key = keys.find(|key| self.values.get(*key).is_some_and(&is_selected))?;
        self.values.get(self.search_key)
    }

    /// Iterates over the values in no particular order.
    pub fn iter_values(&self) -> impl Iterator<Item = &T> {
        self.values.iter().map(|(_, value)| value)
    }
}

impl<T> Default for CompletionQueue<T> {
    fn default() -> Self {
        Self { values: Slab::new(), completed_keys: Arc::default(), search_key: 0 }
    }
}
