//! AES-128-GCM of one payload, by the library that is faster on this processor. Both give the same bytes.

use ::ring::aead as ring;
use aws_lc_rs::aead as aws_lc;

use super::incremental::IncrementalEncryptor;
use super::{KEY_LENGTH, TAG_LENGTH};

/// The nonce is constant, because a key encrypts one payload.
const NONCE: [u8; 12] = [0; 12];

#[derive(Clone, Copy, Debug)]
pub(super) enum CipherLibrary {
    AwsLc,
    Ring,
}

impl CipherLibrary {
    /// AWS-LC uses the vector AES instructions only together with AVX-512, which AMD's Zen 3 and Intel's hybrid and
    /// efficiency cores lack. `ring` uses them with AVX2 (journal/cost-of-each-byte.md).
    pub fn select_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        let prefers_ring = is_x86_feature_detected!("vaes")
            && is_x86_feature_detected!("vpclmulqdq")
            && !is_x86_feature_detected!("avx512f");
        #[cfg(not(target_arch = "x86_64"))]
        let prefers_ring = false;
        if prefers_ring { Self::Ring } else { Self::AwsLc }
    }

    pub fn create_encryptor(self, key: &[u8; KEY_LENGTH]) -> Encryptor {
        match self {
            Self::AwsLc => Encryptor::Incremental(IncrementalEncryptor::new(key, &NONCE)),
            Self::Ring => Encryptor::Deferred(Box::new(create_ring_key(key))),
        }
    }

    /// Decrypts `payload` in place, and returns whether `tag` authenticates it. If not, its content is unspecified.
    pub fn decrypt_payload(self, key: &[u8; KEY_LENGTH], tag: &[u8; TAG_LENGTH], payload: &mut [u8]) -> bool {
        match self {
            Self::AwsLc => {
                let key = aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, key).expect("the key has 128 bits");
                let (key, nonce) = (aws_lc::LessSafeKey::new(key), aws_lc::Nonce::assume_unique_for_key(NONCE));
                key.open_in_place_separate_tag(nonce, aws_lc::Aad::empty(), tag, payload).is_ok()
            }
            Self::Ring => {
                let (key, nonce) = (create_ring_key(key), ring::Nonce::assume_unique_for_key(NONCE));
                key.open_in_place_separate_tag(nonce, ring::Aad::empty(), (*tag).into(), payload, 0..).is_ok()
            }
        }
    }
}

fn create_ring_key(key: &[u8; KEY_LENGTH]) -> ring::LessSafeKey {
    ring::LessSafeKey::new(ring::UnboundKey::new(&ring::AES_128_GCM, key).expect("the key has 128 bits"))
}

pub(super) enum Encryptor {
    Incremental(IncrementalEncryptor),
    /// `ring` encrypts only a whole payload in place, so the parts are copied first.
    Deferred(Box<ring::LessSafeKey>),
}

impl Encryptor {
    /// See [`PayloadCipher::encrypt_part`](farlink_proto::PayloadCipher::encrypt_part).
    pub fn encrypt_part(&mut self, plaintext: Option<&[u8]>, output: &mut [u8]) {
        match self {
            Self::Incremental(encryptor) => encryptor.encrypt_part(plaintext, output),
            Self::Deferred(_) => plaintext.into_iter().for_each(|plaintext| output.copy_from_slice(plaintext)),
        }
    }

    /// Completes the ciphertext in `output`, which holds all parts, and returns its tag.
    pub fn finish_payload(self, output: &mut [u8]) -> [u8; TAG_LENGTH] {
        match self {
            Self::Incremental(encryptor) => encryptor.compute_tag(),
            Self::Deferred(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(NONCE);
                let tag = key.seal_in_place_separate_tag(nonce, ring::Aad::empty(), output);
                tag.expect("a payload is within the limit of GCM").as_ref().try_into().expect("the tag has 128 bits")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIBRARIES: [CipherLibrary; 2] = [CipherLibrary::AwsLc, CipherLibrary::Ring];
    const KEY: [u8; KEY_LENGTH] = [7; KEY_LENGTH];

    /// Returns a plaintext, and its ciphertext and tag from one call of AWS-LC.
    fn create_example() -> (Vec<u8>, Vec<u8>, [u8; TAG_LENGTH]) {
        let plaintext: Vec<u8> = (0..20_001).map(|index| (index % 251) as u8).collect();
        let mut ciphertext = plaintext.clone();
        let tag = aws_lc::LessSafeKey::new(aws_lc::UnboundKey::new(&aws_lc::AES_128_GCM, &KEY).unwrap())
            .seal_in_place_separate_tag(
                aws_lc::Nonce::assume_unique_for_key(NONCE),
                aws_lc::Aad::empty(),
                &mut ciphertext,
            )
            .unwrap();
        (plaintext, ciphertext, tag.as_ref().try_into().unwrap())
    }

    #[test]
    fn parts_of_any_length_give_the_ciphertext_and_tag_of_one_call() {
        let (plaintext, expected, expected_tag) = create_example();
        for library in LIBRARIES {
            for part_length in (1..1100).chain([4099, plaintext.len()]) {
                let (mut encryptor, mut actual) = (library.create_encryptor(&KEY), plaintext.clone());
                let parts = plaintext.chunks(part_length).zip(actual.chunks_mut(part_length));
                for (index, (part, output)) in parts.enumerate() {
                    let separate_part = (index % 2 == 0).then_some(part);
                    separate_part.inspect(|_| output.fill(0));
                    encryptor.encrypt_part(separate_part, output);
                }
                let tag = encryptor.finish_payload(&mut actual);
                assert!(actual == expected && tag == expected_tag, "{library:?} with parts of {part_length} bytes");
            }
        }
    }

    #[test]
    fn each_library_decrypts_only_an_authentic_payload() {
        let (plaintext, ciphertext, tag) = create_example();
        for library in LIBRARIES {
            let mut actual = ciphertext.clone();
            assert!(library.decrypt_payload(&KEY, &tag, &mut actual) && actual == plaintext, "{library:?}");
            assert!(!library.decrypt_payload(&KEY, &tag.map(|byte| !byte), &mut ciphertext.clone()), "{library:?}");
            for index in [0, ciphertext.len() / 2, ciphertext.len() - 1] {
                let mut damaged = ciphertext.clone();
                damaged[index] ^= 1;
                assert!(!library.decrypt_payload(&KEY, &tag, &mut damaged), "{library:?} with byte {index} changed");
            }
        }
    }
}
