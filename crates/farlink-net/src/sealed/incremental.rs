//! Incremental AES-128-GCM encryption. `aws-lc-rs` encrypts only a contiguous plaintext, and a frame gathers its payload
//! from several messages.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::ptr::{NonNull, null_mut};

use aws_lc_sys as ffi;

use super::{KEY_LENGTH, TAG_LENGTH};

pub(super) struct IncrementalEncryptor(NonNull<ffi::EVP_CIPHER_CTX>);

impl IncrementalEncryptor {
    pub fn new(key: &[u8; KEY_LENGTH], nonce: &[u8; 12]) -> Self {
        // SAFETY: the function has no preconditions.
        let encryptor = Self(NonNull::new(unsafe { ffi::EVP_CIPHER_CTX_new() }).expect("the allocation succeeds"));
        // SAFETY: the context is valid, and `key` and `nonce` have the lengths that the cipher reads.
        let status = unsafe {
            ffi::EVP_EncryptInit_ex(
                encryptor.0.as_ptr(),
                ffi::EVP_aes_128_gcm(),
                null_mut(),
                key.as_ptr(),
                nonce.as_ptr(),
            )
        };
        assert_eq!(status, 1, "EVP_EncryptInit_ex has failed");
        encryptor
    }

    /// See [`PayloadCipher::encrypt_part`](farlink_proto::PayloadCipher::encrypt_part).
    pub fn encrypt_part(&mut self, plaintext: Option<&[u8]>, output: &mut [u8]) {
        assert!(
            plaintext.is_none_or(|plaintext| plaintext.len() == output.len()),
            "plaintext and output differ in length"
        );
        let (length, mut written_length) = (c_int::try_from(output.len()).expect("output fits a frame"), 0);
        let output = output.as_mut_ptr();
        let input = plaintext.map_or(output.cast_const(), <[u8]>::as_ptr);
        // SAFETY: `input` and `output` have `length` bytes, and are equal or disjoint. GCM writes as many bytes as it reads.
        let status = unsafe { ffi::EVP_EncryptUpdate(self.0.as_ptr(), output, &mut written_length, input, length) };
        assert_eq!((status, written_length), (1, length), "EVP_EncryptUpdate has failed");
    }

    pub fn compute_tag(self) -> [u8; TAG_LENGTH] {
        let (context, mut tag) = (self.0.as_ptr(), [0; TAG_LENGTH]);
        // SAFETY: the final step of GCM writes no output, and `tag` has the requested length.
        let statuses = unsafe {
            [
                ffi::EVP_EncryptFinal_ex(context, tag.as_mut_ptr(), &mut 0),
                ffi::EVP_CIPHER_CTX_ctrl(
                    context,
                    ffi::EVP_CTRL_GCM_GET_TAG,
                    TAG_LENGTH as c_int,
                    tag.as_mut_ptr().cast(),
                ),
            ]
        };
        assert_eq!(statuses, [1, 1], "EVP_EncryptFinal_ex or EVP_CIPHER_CTX_ctrl has failed");
        tag
    }
}

impl Drop for IncrementalEncryptor {
    fn drop(&mut self) {
        // SAFETY: this value owns the context. Freeing it also erases the key schedule.
        unsafe { ffi::EVP_CIPHER_CTX_free(self.0.as_ptr()) };
    }
}
