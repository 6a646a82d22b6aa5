//! The shared memory of a node's forwarder and its ranks: slots that each hold one ciphertext.
//!
//! The state word of a slot names its one owner. Only the holder of a [`Slot`] accesses the bytes, so the processes never
//! race. They belong to one user and run this code.
#![allow(unsafe_code)]

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use farlink_config::limits::ADDRESS_SPACE;
use farlink_proto::MAX_PAYLOAD_LENGTH;
use memmap2::MmapRaw;

pub(super) const SLOT_COUNT: usize = 32;
/// The header has the state of each slot, and then this many entries for the tokens of the ranks that have mapped the arena.
const ATTACHMENT_COUNT: usize = 4096 - SLOT_COUNT;
const HEADER_SIZE: usize = (SLOT_COUNT + ATTACHMENT_COUNT) * size_of::<u64>();
/// Pages are allocated on first access, and the first free slot is used, so only the peak use is resident.
pub(crate) const ARENA_SIZE: usize = HEADER_SIZE + SLOT_COUNT * MAX_PAYLOAD_LENGTH;

const FREE_STATE: u64 = 0;

/// Identifies the forwarder, or one connection of a rank. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Token(pub u64);

impl Token {
    pub const FORWARDER: Self = Self(1);

    /// Returns the state of a slot that this token's process accesses.
    fn encode_held_state(self) -> u64 {
        self.0 << 1
    }

    /// Returns the state of a slot whose frame is in this token's connection, in either direction.
    fn encode_queued_state(self) -> u64 {
        self.0 << 1 | 1
    }
}

#[derive(Debug)]
pub(super) struct Arena(MmapRaw);

impl Arena {
    /// Fails under a limit on the address space, which is the program's to use.
    pub fn map_descriptor(descriptor: BorrowedFd) -> Option<Self> {
        let mapping = ADDRESS_SPACE.read_value().is_none().then(|| MmapRaw::map_raw(&descriptor.as_fd()).ok())??;
        (mapping.len() == ARENA_SIZE).then_some(Self(mapping))
    }

    fn get_header(&self) -> &[AtomicU64] {
        // SAFETY: the mapping starts at a page boundary and has `HEADER_SIZE` bytes, which all processes access atomically.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), SLOT_COUNT + ATTACHMENT_COUNT) }
    }

    fn get_attachment(&self, token: Token) -> &AtomicU64 {
        &self.get_header()[SLOT_COUNT + token.0 as usize % ATTACHMENT_COUNT]
    }

    /// Tells the forwarder that the rank can read slots. A much later token overwrites the entry, so repeat this.
    pub fn record_attachment(&self, token: Token) {
        if !self.is_attached(token) {
            self.get_attachment(token).store(token.0, Ordering::Relaxed);
        }
    }

    pub fn is_attached(&self, token: Token) -> bool {
        self.get_attachment(token).load(Ordering::Relaxed) == token.0
    }

    fn replace_state(&self, index: usize, old_state: u64, new_state: u64) -> bool {
        let state = &self.get_header()[index];
        state.load(Ordering::Relaxed) == old_state
            && state.compare_exchange(old_state, new_state, Ordering::AcqRel, Ordering::Relaxed).is_ok()
    }

    fn acquire_slot(self: &Arc<Self>, index: usize, old_state: u64, holder: Token, length: usize) -> Option<Slot> {
        let is_valid = index < SLOT_COUNT && length <= MAX_PAYLOAD_LENGTH;
        (is_valid && self.replace_state(index, old_state, holder.encode_held_state())).then(|| Slot {
            arena: self.clone(),
            index,
            length,
            released_state: FREE_STATE,
        })
    }

    /// Returns the first free slot, with `length` bytes of unspecified content.
    pub fn allocate_slot(self: &Arc<Self>, holder: Token, length: usize) -> Option<Slot> {
        (0..SLOT_COUNT).find_map(|index| self.acquire_slot(index, FREE_STATE, holder, length))
    }

    /// Returns the slot `index`, if it is still queued for `connection`.
    pub fn dequeue_slot(
        self: &Arc<Self>,
        index: usize,
        connection: Token,
        holder: Token,
        length: usize,
    ) -> Option<Slot> {
        self.acquire_slot(index, connection.encode_queued_state(), holder, length)
    }

    /// Frees the slots that are queued for `connection`.
    pub fn free_queued_slots(&self, connection: Token) {
        (0..SLOT_COUNT).for_each(|index| _ = self.replace_state(index, connection.encode_queued_state(), FREE_STATE));
    }

    /// Frees the slots that a rank held at its end. The rank must have closed `connection`, after which it holds none.
    pub fn free_held_slots(&self, connection: Token) {
        (0..SLOT_COUNT).for_each(|index| _ = self.replace_state(index, connection.encode_held_state(), FREE_STATE));
    }

    #[cfg(test)]
    pub fn count_used_slots(&self) -> usize {
        self.get_header()[..SLOT_COUNT].iter().filter(|state| state.load(Ordering::Relaxed) != FREE_STATE).count()
    }
}

/// The exclusive access to the first `length` bytes of a slot.
#[derive(Debug)]
pub(super) struct Slot {
    arena: Arc<Arena>,
    index: usize,
    length: usize,
    released_state: u64,
}

impl Slot {
    pub fn belongs_to(&self, arena: &Arc<Arena>) -> bool {
        Arc::ptr_eq(&self.arena, arena)
    }

    /// Leaves the slot to the other end of `connection`, and returns its index.
    pub fn queue_slot(mut self, connection: Token) -> usize {
        self.released_state = connection.encode_queued_state();
        self.index
    }

    fn get_pointer(&self) -> *mut u8 {
        self.arena.0.as_mut_ptr().wrapping_add(HEADER_SIZE + self.index * MAX_PAYLOAD_LENGTH)
    }
}

impl AsRef<[u8]> for Slot {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: `acquire_slot` has checked `index` and `length`, and has excluded every other access until the drop.
        unsafe { std::slice::from_raw_parts(self.get_pointer(), self.length) }
    }
}

impl AsMut<[u8]> for Slot {
    fn as_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `as_ref`.
        unsafe { std::slice::from_raw_parts_mut(self.get_pointer(), self.length) }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.arena.get_header()[self.index].store(self.released_state, Ordering::Release);
    }
}
