//! Passes ciphertexts between a rank and its forwarder in the [`Arena`], so that their socket carries only a slot's index.
//!
//! A ciphertext in the socket wakes its reader for every 32 KiB, and fills the forwarder's pipes with single pages
//! (journal/forwarder-arena.md). It still takes that way if either process lacks the arena, or if no slot is free.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use farlink_config::limits::FILE_SIZE;
use farlink_proto::Frame;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, fstat, ftruncate, memfd_create};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
};

use super::arena::{ARENA_SIZE, Arena, Slot, Token};
use super::{MIN_SEALED_LENGTH, SEAL_LENGTH, Storage, StoredCiphertext, detach_ciphertext, read_sealed_length};
use crate::ConnectionError;

/// The arena of the forwarder in this process.
static HOSTED_ARENA: OnceLock<Option<ArenaHost>> = OnceLock::new();
/// The arena that this rank has mapped last, with its inode. All connections to one forwarder share that mapping.
static MAPPED_ARENA: Mutex<(u64, Weak<Arena>)> = Mutex::new((0, Weak::new()));

/// The forwarder's end of an arena.
pub(crate) struct ArenaHost {
    descriptor: OwnedFd,
    arena: Arc<Arena>,
    next_token: AtomicU64,
}

impl ArenaHost {
    pub fn create_arena() -> Option<Self> {
        // Beyond that limit, `ftruncate` raises `SIGXFSZ`.
        if FILE_SIZE.read_value().is_some_and(|limit| limit < ARENA_SIZE as u64) {
            return None;
        }
        let descriptor = memfd_create("farlink-forwarder", MemfdFlags::CLOEXEC).ok()?;
        ftruncate(&descriptor, ARENA_SIZE as u64).ok()?;
        let arena = Arc::new(Arena::map_descriptor(descriptor.as_fd())?);
        Some(Self { descriptor, arena, next_token: AtomicU64::new(Token::FORWARDER.0 + 1) })
    }

    /// Returns the arena of this process's forwarder, which the first call creates.
    pub fn get_or_create_arena() -> Option<&'static Self> {
        HOSTED_ARENA.get_or_init(Self::create_arena).as_ref()
    }

    #[cfg(test)]
    pub fn count_used_slots(&self) -> usize {
        self.arena.count_used_slots()
    }
}

/// Returns a slot for a ciphertext from a relay, if this process hosts an arena and one is free.
pub(super) fn allocate_hosted_slot(length: usize) -> Option<Slot> {
    HOSTED_ARENA.get()?.as_ref()?.arena.allocate_slot(Token::FORWARDER, length)
}

/// One end of a connection between a rank and its forwarder.
pub(crate) struct ArenaChannel {
    arena: Arc<Arena>,
    connection: Token,
    /// [`Token::FORWARDER`], or in a rank `connection`.
    holder: Token,
}

impl ArenaChannel {
    /// Writes the first bytes to a rank: the token of its connection, with the arena's descriptor if that can be sent.
    /// The socket is empty, so it accepts them unless the rank has closed it.
    pub fn send_offer(socket: BorrowedFd, host: Option<&ArenaHost>) -> Option<Self> {
        let send_token = |token: Token, descriptors: &[BorrowedFd]| {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            ancillary.push(SendAncillaryMessage::ScmRights(descriptors));
            rustix::net::sendmsg(socket, &[IoSlice::new(&token.0.to_ne_bytes())], &mut ancillary, SendFlags::NOSIGNAL)
        };
        let channel = host.and_then(|host| {
            let connection = Token(host.next_token.fetch_add(1, Ordering::Relaxed));
            send_token(connection, &[host.descriptor.as_fd()]).ok()?;
            Some(Self { arena: host.arena.clone(), connection, holder: Token::FORWARDER })
        });
        channel.or_else(|| send_token(Token::FORWARDER, &[]).ok().and(None))
    }

    /// Reads what [`send_offer`](Self::send_offer) has written, and maps the arena if `is_bulk`.
    pub fn receive_offer(socket: BorrowedFd, is_bulk: bool) -> io::Result<Option<Self>> {
        let (mut token, mut space) = ([0; 8], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let (slices, mut ancillary) = (&mut [IoSliceMut::new(&mut token)], RecvAncillaryBuffer::new(&mut space));
        if rustix::net::recvmsg(socket, slices, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?.bytes < token.len() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = ancillary.drain().next() else { return Ok(None) };
        let connection = Token(u64::from_ne_bytes(token));
        let arena = descriptors.next().filter(|_| is_bulk).and_then(|descriptor| map_arena(descriptor.as_fd()));
        arena.iter().for_each(|arena| arena.record_attachment(connection));
        Ok(arena.map(|arena| Self { arena, connection, holder: connection }))
    }

    fn is_forwarder(&self) -> bool {
        self.holder == Token::FORWARDER
    }

    /// Moves the ciphertext of `frame` to the arena if it can, and then appends the index of its slot to the seal.
    pub fn queue_ciphertext(&self, frame: &mut Frame) {
        if !self.is_forwarder() {
            self.arena.record_attachment(self.connection);
        } else if !self.arena.is_attached(self.connection) {
            return;
        }
        let Some((length, storage)) = detach_ciphertext(frame) else { return };
        let slot = match storage {
            Storage::Shared(slot) if slot.belongs_to(&self.arena) => slot,
            storage => match self.arena.allocate_slot(self.holder, length) {
                Some(mut slot) => {
                    storage.copy_content(slot.as_mut());
                    slot
                }
                None => return frame.ciphertext = Some(StoredCiphertext::wrap_storage(length, storage)),
            },
        };
        frame.payload = [&frame.payload[..], &[slot.queue_slot(self.connection) as u8]].concat().into();
    }

    /// Returns whether the ciphertext of the arriving `frame` is in the arena.
    pub fn has_slot_index(frame: &Frame) -> bool {
        frame.is_sealed && frame.payload.len() == SEAL_LENGTH + 1
    }

    /// Gives a `frame` that [`has_slot_index`](Self::has_slot_index) its ciphertext, and returns the bytes that this adds
    /// to its length. It fails if the other end has closed the connection, and has freed the slot.
    pub fn attach_ciphertext(&self, frame: &mut Frame) -> Result<usize, ConnectionError> {
        let index = frame.payload.split_off(SEAL_LENGTH)[0].into();
        let length = read_sealed_length(frame).filter(|length| *length >= MIN_SEALED_LENGTH);
        let length = length.ok_or_else(|| ConnectionError::Protocol("a seal has an invalid length".into()))?;
        let slot =
            self.arena.dequeue_slot(index, self.connection, self.holder, length).ok_or(ConnectionError::Closed)?;
        frame.ciphertext = Some(StoredCiphertext::wrap_storage(length, Storage::Shared(slot)));
        Ok(length - SEAL_LENGTH - 1)
    }

    /// Frees the slots of the closing connection. Each end does so, because either may queue one after the other's close.
    pub fn free_slots(&self, is_peer_closed: bool) {
        if self.is_forwarder() && is_peer_closed {
            self.arena.free_held_slots(self.connection);
        }
        self.arena.free_queued_slots(self.connection);
    }
}

fn map_arena(descriptor: BorrowedFd) -> Option<Arc<Arena>> {
    // The inode number of a `memfd` comes from a counter.
    let (inode, mut mapped_arena) = (fstat(descriptor).ok()?.st_ino, MAPPED_ARENA.lock());
    let arena = mapped_arena.1.upgrade().filter(|_| mapped_arena.0 == inode);
    let arena = arena.or_else(|| Arena::map_descriptor(descriptor).map(Arc::new))?;
    *mapped_arena = (inode, Arc::downgrade(&arena));
    Some(arena)
}
