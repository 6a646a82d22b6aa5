//! The signals whose handlers a thread has postponed.
//!
//! The kernel would queue a real-time signal behind later ones of its number. So that signal stays stored, the kernel gets a
//! placeholder, and each delivery runs the handler for the oldest signal of its number.

use std::ffi::c_int;
use std::mem;

use libc::siginfo_t;

/// Beyond this many, a handler runs at once.
const MAX_STORED_COUNT: usize = 16;
/// The `si_code` of a placeholder. Negative codes are those of user space, and neither Linux nor glibc uses this one.
const PLACEHOLDER_CODE: c_int = -0x464c;

#[derive(Clone, Copy)]
struct Entry {
    info: siginfo_t,
    /// Only the count of these flags for each signal number matters.
    has_placeholder: bool,
}

/// In the order of arrival. Zero is valid for every field.
pub(super) struct StoredSignals {
    entries: [Entry; MAX_STORED_COUNT],
    count: usize,
}

/// Only these signals queue.
pub(super) fn is_real_time(info: &siginfo_t) -> bool {
    info.si_signo >= libc::SIGRTMIN()
}

impl StoredSignals {
    /// Returns false if there is no room.
    pub(super) fn store_signal(&mut self, info: &siginfo_t) -> bool {
        if self.consume_placeholder(info) || (!is_real_time(info) && self.find_entries(info.si_signo).next().is_some())
        {
            return true;
        }
        let Some(entry) = self.entries.get_mut(self.count) else { return false };
        *entry = Entry { info: *info, has_placeholder: false };
        self.count += 1;
        true
    }

    /// Passes each signal that is not pending in the kernel, or its placeholder, to `queue_signal`, which returns its success.
    pub(super) fn queue_signals(&mut self, queue_signal: impl Fn(&siginfo_t) -> bool) {
        self.retain_entries(|entry| {
            if !is_real_time(&entry.info) {
                return !queue_signal(&entry.info);
            }
            let mut placeholder = entry.info;
            placeholder.si_code = PLACEHOLDER_CODE;
            entry.has_placeholder = entry.has_placeholder || queue_signal(&placeholder);
            true
        });
    }

    /// Appends the delivered real-time signal `info` to those of its number, and replaces it with the oldest.
    pub(super) fn exchange_for_oldest(&mut self, info: &mut siginfo_t) {
        self.consume_placeholder(info);
        self.find_entries(info.si_signo).rev().for_each(|entry| mem::swap(&mut entry.info, info));
        self.retain_entries(|entry| entry.info.si_code != PLACEHOLDER_CODE);
    }

    /// Returns whether `info` is a placeholder. Its flag is the last one, so that the set flags precede the others.
    fn consume_placeholder(&mut self, info: &siginfo_t) -> bool {
        let is_placeholder = info.si_code == PLACEHOLDER_CODE;
        if is_placeholder && let Some(entry) = self.find_entries(info.si_signo).rfind(|entry| entry.has_placeholder) {
            entry.has_placeholder = false;
        }
        is_placeholder
    }

    fn find_entries(&mut self, number: c_int) -> impl DoubleEndedIterator<Item = &mut Entry> {
        self.entries[..self.count].iter_mut().filter(move |entry| entry.info.si_signo == number)
    }

    fn retain_entries(&mut self, mut is_retained: impl FnMut(&mut Entry) -> bool) {
        for index in 0..mem::take(&mut self.count) {
            if is_retained(&mut self.entries[index]) {
                self.entries[self.count] = self.entries[index];
                self.count += 1;
            }
        }
    }
}
