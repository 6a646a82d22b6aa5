//! TLS randomness from the kernel.
//!
//! AWS-LC seeds its own generator from CPU jitter, which costs each process 49 ms of CPU before its first handshake.
//! These two types replace the only uses that rustls makes of that generator. See `journal/relay-cpu.md`.

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey, X25519};
use rustls::crypto::{ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup};
use rustls::{NamedGroup, PeerMisbehaved};

#[derive(Debug)]
pub(crate) struct KernelRandom;

impl SecureRandom for KernelRandom {
    fn fill(&self, buffer: &mut [u8]) -> Result<(), GetRandomFailed> {
        getrandom::fill(buffer).map_err(|_| GetRandomFailed)
    }
}

/// X25519 with private keys from [`KernelRandom`]. Any 32 bytes are a private key (RFC 7748, section 6.1).
#[derive(Debug)]
pub(crate) struct X25519Group;

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, rustls::Error> {
        let mut bytes = zeroize::Zeroizing::new([0; 32]);
        KernelRandom.fill(&mut *bytes)?;
        let private_key = PrivateKey::from_private_key(&X25519, &*bytes).map_err(|_| GetRandomFailed)?;
        let public_key = private_key.compute_public_key().map_err(|_| GetRandomFailed)?;
        Ok(Box::new(KeyExchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

struct KeyExchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, rustls::Error> {
        let (peer_key, error) = (UnparsedPublicKey::new(&X25519, peer_key), PeerMisbehaved::InvalidKeyShare.into());
        agreement::agree(&self.private_key, peer_key, error, |secret| Ok(SharedSecret::from(secret)))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_exchange_is_ephemeral_and_agrees_with_that_of_rustls() {
        let (own, other) = (X25519Group.start().unwrap(), rustls::crypto::aws_lc_rs::kx_group::X25519.start().unwrap());
        assert_ne!(own.pub_key(), X25519Group.start().unwrap().pub_key());
        let (own_key, other_key) = (own.pub_key().to_vec(), other.pub_key().to_vec());
        assert_eq!(own.complete(&other_key).unwrap().secret_bytes(), other.complete(&own_key).unwrap().secret_bytes());
    }

    /// RFC 8446, section 7.4.2: a key of small order gives a secret of zeros, which must be refused.
    #[test]
    fn invalid_key_shares_are_refused() {
        for key in [&[0; 32][..], &[9; 31], &[]] {
            let error = X25519Group.start().unwrap().complete(key).err();
            assert_eq!(error, Some(PeerMisbehaved::InvalidKeyShare.into()));
        }
    }
}
