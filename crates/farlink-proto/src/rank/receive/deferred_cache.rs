//! Copies of the newest small deferred payloads and of each peer's oldest, which save their receives a round trip.
//!
//! A stored payload is acknowledged and can never be evicted, so unreceived messages can fill any space for those.
//! The sender still has a deferred payload. Its copy can therefore always yield to a newer one.

use std::collections::BTreeMap;

use rangemap::RangeSet;

use crate::rank::resources::SMALL_MESSAGE_LENGTH;

/// Payloads whose lengths have the same binary logarithm form a size class.
const SIZE_CLASS_COUNT: usize = SMALL_MESSAGE_LENGTH.ilog2() as usize + 1;
/// The class of payloads that are the oldest deferred one of their peer. A program that is behind receives them next.
const OLDEST_CLASS_INDEX: usize = SIZE_CLASS_COUNT;

/// A source rank and a sequence number.
type MessageId = (u32, u64);

struct Payload {
    id: MessageId,
    bytes: Vec<u8>,
    missing: RangeSet<u64>,
}

#[derive(Default)]
struct SizeClass {
    used_bytes: u64,
    /// By arrival index.
    payloads: BTreeMap<u64, Payload>,
}

/// Evicts the oldest payload of the size class with the most bytes, so a flood displaces only messages of its own size.
#[derive(Default)]
pub(crate) struct DeferredCache {
    capacity: u64,
    classes: [SizeClass; SIZE_CLASS_COUNT + 1],
    /// The size class and the arrival index of each payload.
    positions: BTreeMap<MessageId, (usize, u64)>,
    arrival_count: u64,
}

impl DeferredCache {
    pub fn get_used_bytes(&self) -> u64 {
        self.classes.iter().map(|class| class.used_bytes).sum()
    }

    /// Evicts payloads until they take at most `capacity` bytes, which also limits later ones.
    pub fn set_capacity(&mut self, capacity: u64) {
        self.capacity = capacity;
        self.evict_payloads(capacity);
    }

    fn evict_payloads(&mut self, max_used_bytes: u64) {
        while self.get_used_bytes() > max_used_bytes {
            let largest = self.classes.iter().max_by_key(|class| class.used_bytes);
            let oldest = largest.and_then(|class| class.payloads.values().next()).expect("some bytes are in use");
            self.take_payload(oldest.id);
        }
    }

    /// Copies `data` from `offset` of a message of `length` bytes, if the message is small. `is_oldest` tells whether its
    /// peer has no older deferred message.
    pub fn insert_chunk(&mut self, id: MessageId, length: u64, is_oldest: bool, (offset, data): (u64, &[u8])) {
        if data.is_empty() || length > SMALL_MESSAGE_LENGTH.min(self.capacity) {
            return;
        }
        let (class_index, arrival_index) =
            self.positions.get(&id).copied().unwrap_or_else(|| self.allocate_payload(id, length, is_oldest));
        let payload = self.classes[class_index].payloads.get_mut(&arrival_index).expect("each position has a payload");
        payload.bytes[offset as usize..][..data.len()].copy_from_slice(data);
        payload.missing.remove(offset..offset + data.len() as u64);
    }

    /// Returns whether the whole payload of the message `id` is present.
    pub fn has_payload(&self, id: MessageId) -> bool {
        let position = self.positions.get(&id);
        position.is_some_and(|(class_index, index)| self.classes[*class_index].payloads[index].missing.is_empty())
    }

    fn allocate_payload(&mut self, id: MessageId, length: u64, is_oldest: bool) -> (usize, u64) {
        self.evict_payloads(self.capacity - length);
        let class_index = if is_oldest { OLDEST_CLASS_INDEX } else { length.ilog2() as usize };
        self.arrival_count += 1;
        self.positions.insert(id, (class_index, self.arrival_count));
        self.classes[class_index].used_bytes += length;
        let payload = Payload { id, bytes: vec![0; length as usize], missing: std::iter::once(0..length).collect() };
        self.classes[class_index].payloads.insert(self.arrival_count, payload);
        (class_index, self.arrival_count)
    }

    /// Removes the copy of a message, and returns it if it is complete.
    pub fn take_payload(&mut self, id: MessageId) -> Option<Vec<u8>> {
        let (class_index, arrival_index) = self.positions.remove(&id)?;
        let class = &mut self.classes[class_index];
        let payload = class.payloads.remove(&arrival_index).expect("each position has a payload");
        class.used_bytes -= payload.bytes.len() as u64;
        payload.missing.is_empty().then_some(payload.bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_evicts_its_own_oldest_payloads_and_spares_other_sizes() {
        let mut cache = DeferredCache::default();
        cache.set_capacity(10_000);
        [100, 0].into_iter().for_each(|offset| cache.insert_chunk((1, 0), 200, false, (offset, &[7; 100])));
        cache.insert_chunk((1, 1), 200, false, (0, &[7; 100]));
        for sequence in 0..100 {
            cache.insert_chunk((2, sequence), 1000, false, (0, &[0; 1000]));
            assert!(cache.get_used_bytes() <= 10_000);
        }
        assert_eq!(cache.take_payload((1, 0)), Some(vec![7; 200]));
        assert_eq!(cache.take_payload((1, 1)), None);
        assert!((0..100).filter(|sequence| cache.take_payload((2, *sequence)).is_some()).eq(91..100));
        assert_eq!(cache.get_used_bytes(), 0);
    }

    #[test]
    fn flood_spares_the_oldest_payload_of_its_peer() {
        let mut cache = DeferredCache::default();
        cache.set_capacity(10_000);
        (0..100).for_each(|sequence| cache.insert_chunk((2, sequence), 1000, sequence == 0, (0, &[0; 1000])));
        let cached_sequences = (0..100).filter(|sequence| cache.take_payload((2, *sequence)).is_some());
        assert!(cached_sequences.eq([0].into_iter().chain(91..100)));
    }
}
