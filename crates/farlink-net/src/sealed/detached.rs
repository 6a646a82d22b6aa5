//! Ciphertext in memory, for a transport that carries it apart from its frame.

use std::sync::Arc;

use bytes::Bytes;
use farlink_proto::{Frame, PooledBuffer};

use super::{KEY_LENGTH, SEAL_LENGTH, Storage, StoredCiphertext, TAG_LENGTH, detach_ciphertext, encode_length};

/// Leaves only the seal in `frame`, and returns its ciphertext, unless its payload is too short to be sealed.
pub(crate) fn take_ciphertext(frame: &mut Frame) -> Option<Bytes> {
    detach_ciphertext(frame).map(|(length, storage)| storage.into_buffer(length).into_bytes())
}

/// Returns the length of the ciphertext that the seal of `frame` names, if the seal is well formed.
pub(crate) fn read_sealed_length(frame: &Frame) -> Option<usize> {
    let seal = <&[u8; SEAL_LENGTH]>::try_from(&frame.payload[..]).ok()?;
    Some(u32::from_be_bytes(seal[KEY_LENGTH + TAG_LENGTH..].try_into().ok()?) as usize)
}

/// Gives the sealed `frame` its ciphertext of `length` bytes.
pub(crate) fn attach_ciphertext(frame: &mut Frame, length: usize, buffer: PooledBuffer) {
    debug_assert!(frame.payload.ends_with(&encode_length(length)));
    frame.ciphertext = Some(Arc::new(StoredCiphertext { length, storage: Some(Storage::Memory(buffer)).into() }));
}
