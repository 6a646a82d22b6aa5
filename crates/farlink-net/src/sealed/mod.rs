//! Payload that is encrypted once, by its sender, and that relays forward without reading it.
//!
//! Each long payload gets a random AES-128-GCM key of its own. The ciphertext travels beside the TLS records, and the
//! frame carries the key and the tag through TLS in place of the payload. So the key has the forward secrecy of TLS,
//! the tag binds the ciphertext to its header, and no key is used twice, whatever is resent or restarted.

mod pipe;
mod socket;
#[cfg(test)]
mod tests;

use std::any::Any;
use std::sync::Arc;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Bytes;
use farlink_proto::{Ciphertext, Frame, PooledBuffer};
use parking_lot::Mutex;

use self::pipe::Pipe;
pub use self::pipe::{get_piped_bytes, get_spliced_bytes};
pub(crate) use self::socket::{SectionSocket, encode_plain_records};

/// A shorter payload does not repay a key schedule and three more system calls.
pub(crate) const MIN_SEALED_LENGTH: usize = 32 << 10;
const KEY_LENGTH: usize = 16;
const TAG_LENGTH: usize = 16;
/// The length of a sealed frame's `payload`: the key, the tag, and the length of the ciphertext.
const SEAL_LENGTH: usize = KEY_LENGTH + TAG_LENGTH + size_of::<u32>();

/// The storage of a ciphertext.
#[derive(Debug)]
enum Storage {
    Memory(PooledBuffer),
    /// The first bytes, which were read with the header of the section, and a pipe with the others.
    Pipe(Vec<u8>, Pipe),
}

impl Storage {
    /// Returns a buffer of `length` bytes that starts with the content.
    fn into_buffer(self, length: usize) -> PooledBuffer {
        let (head, pipe) = match self {
            Self::Memory(buffer) => return buffer,
            Self::Pipe(head, pipe) => (head, pipe),
        };
        let mut buffer = PooledBuffer::allocate(length);
        let (start, remainder) = buffer.as_mut().split_at_mut(head.len());
        start.copy_from_slice(&head);
        pipe.read_content(remainder);
        buffer
    }
}

#[derive(Debug)]
struct StoredCiphertext {
    length: usize,
    /// Sending or opening takes it.
    storage: Mutex<Option<Storage>>,
}

impl Ciphertext for StoredCiphertext {
    fn get_length(&self) -> usize {
        self.length
    }

    fn open_payload(&self, seal: &[u8]) -> Option<Bytes> {
        let mut buffer = self.storage.lock().take()?.into_buffer(self.length);
        let (key, tag) = seal.get(..KEY_LENGTH + TAG_LENGTH)?.split_at(KEY_LENGTH);
        let (cipher, nonce) = create_cipher(key);
        cipher.open_in_place_separate_tag(nonce, Aad::empty(), tag, buffer.as_mut()).ok()?;
        Some(buffer.into_bytes())
    }
}

fn encode_length(length: usize) -> [u8; 4] {
    (length as u32).to_be_bytes()
}

/// The nonce is constant, because a key encrypts one payload.
fn create_cipher(key: &[u8]) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_128_GCM, key).expect("the key has 128 bits");
    (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
}

/// Returns the seal and the ciphertext of `payload`.
fn seal_payload(payload: &[u8]) -> (Bytes, PooledBuffer) {
    let (mut seal, mut ciphertext) = (vec![0; KEY_LENGTH + TAG_LENGTH], PooledBuffer::allocate(payload.len()));
    let (key, tag) = seal.split_at_mut(KEY_LENGTH);
    getrandom::fill(key).expect("the kernel's generator has served the TLS handshake");
    let (cipher, nonce) = create_cipher(key);
    cipher
        .seal_out_of_place_scatter(nonce, Aad::empty(), payload, ciphertext.as_mut(), &[], tag)
        .expect("the ciphertext has the length of the payload");
    seal.extend(encode_length(payload.len()));
    (seal.into(), ciphertext)
}

/// Leaves in `frame` what goes through TLS, and returns the length and the storage of its ciphertext, if it has one.
fn detach_ciphertext(frame: &mut Frame) -> Option<(usize, Storage)> {
    if let Some(ciphertext) = frame.ciphertext.take() {
        let ciphertext = (ciphertext as Arc<dyn Any + Send + Sync>).downcast::<StoredCiphertext>();
        let ciphertext = ciphertext.expect("only this module creates a ciphertext");
        // A second copy of the frame has no section, so its receiver closes the connection.
        return Some((ciphertext.length, ciphertext.storage.lock().take()?));
    }
    let length = frame.payload.len();
    if length < MIN_SEALED_LENGTH {
        return None;
    }
    let (seal, ciphertext) = seal_payload(&frame.payload);
    (frame.payload, frame.is_sealed) = (seal, true);
    Some((length, Storage::Memory(ciphertext)))
}
