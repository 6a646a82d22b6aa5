//! Payload that is encrypted once, by its sender, and that relays forward without reading it.
//!
//! Each long payload gets a random AES-128-GCM key of its own. The ciphertext travels beside the TLS records, and the
//! frame carries the key and the tag through TLS in place of the payload. So the key has the forward secrecy of TLS,
//! the tag binds the ciphertext to its header, and no key is used twice, whatever is resent or restarted.

mod cipher;
mod detached;
mod incremental;
mod pipe;
mod socket;
#[cfg(test)]
mod tests;

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
pub(crate) use farlink_proto::MIN_SEALED_LENGTH;
use farlink_proto::{Ciphertext, Frame, PayloadCipher, PooledBuffer};
use parking_lot::Mutex;

use self::cipher::{CipherLibrary, Encryptor};
pub(crate) use self::detached::{attach_ciphertext, read_sealed_length, take_ciphertext};
use self::pipe::Pipe;
pub(crate) use self::pipe::close_idle_pipes;
pub use self::pipe::{get_piped_bytes, get_spliced_bytes};
pub(crate) use self::socket::{SectionSocket, encode_plain_records};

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
        let (head, mut pipe) = match self {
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
        let (key, tag) = seal.split_first_chunk()?;
        let is_authentic = CipherLibrary::select_fastest().decrypt_payload(key, tag.first_chunk()?, buffer.as_mut());
        is_authentic.then(|| buffer.into_bytes())
    }
}

fn encode_length(length: usize) -> [u8; 4] {
    (length as u32).to_be_bytes()
}

/// Encrypts one payload under a new key.
struct Sealer {
    key: [u8; KEY_LENGTH],
    encryptor: Encryptor,
}

impl PayloadCipher for Sealer {
    fn encrypt_part(&mut self, plaintext: Option<&[u8]>, output: &mut [u8]) {
        self.encryptor.encrypt_part(plaintext, output);
    }

    fn finish_payload(self: Box<Self>, mut ciphertext: PooledBuffer) -> (Bytes, Arc<dyn Ciphertext>) {
        let length = ciphertext.as_ref().len();
        let seal =
            [&self.key[..], &self.encryptor.finish_payload(ciphertext.as_mut()), &encode_length(length)].concat();
        (seal.into(), Arc::new(StoredCiphertext { length, storage: Some(Storage::Memory(ciphertext)).into() }))
    }
}

/// Returns the cipher for a payload of `length` bytes, or `None` if that payload stays in TLS.
pub(crate) fn create_payload_cipher(length: usize) -> Option<Box<dyn PayloadCipher>> {
    (length >= MIN_SEALED_LENGTH).then(create_sealer)
}

fn create_sealer() -> Box<dyn PayloadCipher> {
    let mut key = [0; KEY_LENGTH];
    getrandom::fill(&mut key).expect("the kernel's generator has served the TLS handshake");
    Box::new(Sealer { key, encryptor: CipherLibrary::select_fastest().create_encryptor(&key) })
}

/// Leaves in `frame` what goes through TLS, and returns the length and the storage of its ciphertext, if it has one.
fn detach_ciphertext(frame: &mut Frame) -> Option<(usize, Storage)> {
    if frame.ciphertext.is_none() {
        let mut cipher = (frame.needs_seal() && !frame.is_sealed).then(create_sealer)?;
        let mut output = PooledBuffer::allocate(frame.payload.len());
        cipher.encrypt_part(Some(&frame.payload), output.as_mut());
        let (seal, ciphertext) = cipher.finish_payload(output);
        (frame.payload, frame.ciphertext, frame.is_sealed) = (seal, Some(ciphertext), true);
    }
    let ciphertext = (frame.ciphertext.take()? as Arc<dyn Any + Send + Sync>).downcast::<StoredCiphertext>();
    let ciphertext = ciphertext.expect("only this module creates a ciphertext");
    // A second copy of the frame has no section, so its receiver closes the connection.
    Some((ciphertext.length, ciphertext.storage.lock().take()?))
}
