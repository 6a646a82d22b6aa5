//! The TLS 1.3 record layer (RFC 8446, section 5) without intermediate copies.

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::ConnectionTrafficSecrets;

use crate::ConnectionError;
use crate::tls::{RECORD_SIZE, RecordBuffer};

const HEADER_SIZE: usize = 5;
const TRAILER_SIZE: usize = 17;
const APPLICATION_DATA: u8 = 23;
/// The confidentiality limit of AES-GCM. This experiment closes the connection instead of updating its keys.
const MAX_RECORD_COUNT: u64 = 1 << 24;

pub(crate) struct RecordKey {
    key: LessSafeKey,
    iv: [u8; 12],
    sequence: u64,
}

impl RecordKey {
    pub fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Self {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { unreachable!("the only cipher suite") };
        let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("the key has 16 bytes"));
        Self { key, iv: iv.as_ref().try_into().expect("the IV has 12 bytes"), sequence }
    }

    fn take_nonce(&mut self) -> Result<Nonce, ConnectionError> {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        self.sequence += 1;
        if self.sequence > MAX_RECORD_COUNT {
            return Err(ConnectionError::Protocol("the traffic key is exhausted".into()));
        }
        Ok(Nonce::assume_unique_for_key(nonce))
    }

    pub fn seal_records(&mut self, plaintext: &[u8], output: &mut RecordBuffer) -> Result<(), ConnectionError> {
        for fragment in plaintext.chunks(RECORD_SIZE) {
            let size = HEADER_SIZE + fragment.len() + TRAILER_SIZE;
            let [high, low] = ((size - HEADER_SIZE) as u16).to_be_bytes();
            let header = [APPLICATION_DATA, 3, 3, high, low];
            let record = &mut output.get_spare_capacity(size)[..size];
            record[..HEADER_SIZE].copy_from_slice(&header);
            let (body, trailer) = record[HEADER_SIZE..].split_at_mut(fragment.len());
            let nonce = self.take_nonce()?;
            self.key
                .seal_out_of_place_scatter(nonce, Aad::from(header), fragment, body, &[APPLICATION_DATA], trailer)
                .expect("the lengths agree");
            output.length += size;
        }
        Ok(())
    }

    pub fn open_records(
        &mut self,
        input: &mut [u8],
        handle_plaintext: &mut impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<usize, ConnectionError> {
        let mut offset = 0;
        while let Some((header, rest)) = input[offset..].split_first_chunk_mut::<HEADER_SIZE>()
            && let Some(body) = rest.get_mut(..u16::from_be_bytes([header[3], header[4]]).into())
        {
            offset += HEADER_SIZE + body.len();
            let nonce = self.take_nonce()?;
            match self.key.open_in_place(nonce, Aad::from(*header), body) {
                Ok([plaintext @ .., APPLICATION_DATA]) => handle_plaintext(plaintext)?,
                _ => return Err(ConnectionError::Protocol("invalid TLS record".into())),
            }
        }
        Ok(offset)
    }
}
