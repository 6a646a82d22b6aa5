//! The memory for the copies of earlier messages from which compression predicts.

use std::collections::BTreeMap;

/// Buffers within a byte budget. Released ones are reused, because the next step usually has the same lengths.
pub(super) struct HistoryPool {
    budget: u64,
    live_bytes: u64,
    spare_bytes: u64,
    spares: BTreeMap<usize, Vec<Vec<u8>>>,
}

impl HistoryPool {
    pub fn new(budget: u64) -> Self {
        Self { budget, live_bytes: 0, spare_bytes: 0, spares: BTreeMap::new() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.live_bytes + self.spare_bytes
    }

    pub fn has_room(&self, length: u64) -> bool {
        length <= self.budget - self.live_bytes
    }

    /// Returns a buffer with unspecified content, if it fits the budget.
    pub fn allocate_buffer(&mut self, length: u64) -> Option<Vec<u8>> {
        if !self.has_room(length) {
            return None;
        }
        let spare = self.take_spare(length as usize);
        self.live_bytes += length;
        self.trim_spares();
        Some(spare.unwrap_or_else(|| vec![0; length as usize]))
    }

    pub fn release_buffer(&mut self, buffer: Vec<u8>) {
        self.live_bytes -= buffer.len() as u64;
        self.spare_bytes += buffer.len() as u64;
        self.spares.entry(buffer.len()).or_default().push(buffer);
        self.trim_spares();
    }

    fn take_spare(&mut self, length: usize) -> Option<Vec<u8>> {
        let buffers = self.spares.get_mut(&length)?;
        let buffer = buffers.pop();
        if buffers.is_empty() {
            self.spares.remove(&length);
        }
        self.spare_bytes -= length as u64;
        buffer
    }

    fn trim_spares(&mut self) {
        while self.spare_bytes > self.live_bytes.min(self.budget - self.live_bytes)
            && let Some(&length) = self.spares.keys().next_back()
        {
            self.take_spare(length);
        }
    }
}

/// Returns the part of an earlier message that corresponds to `length` bytes from `offset`.
pub(super) fn select_range(message: &[u8], offset: u64, length: usize) -> &[u8] {
    let tail = message.get(offset as usize..).unwrap_or_default();
    &tail[..length.min(tail.len())]
}
