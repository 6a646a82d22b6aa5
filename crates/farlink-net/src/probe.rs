//! The transport of a liveness probe: a TCP connection without a handshake of its own, whose frames are sealed.
//!
//! A record is a 15-bit length, a random nonce and the frames under AES-256-GCM-SIV. Its first bit is set, which tells it
//! from a TLS record (RFC 8446, section 5.1). The accepting side writes nothing before it has opened a record.

use std::io::{self, ErrorKind, Read};
use std::sync::Arc;

use aws_lc_rs::aead::{Aad, LessSafeKey, NONCE_LEN, Nonce};
use farlink_proto::{Frame, FrameDecoder};
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use crate::connection::Transport;
use crate::stream::{Input, Scratch, write_until_blocked};
use crate::{ConnectionError, Credentials, socket};

const MARKER_BIT: u16 = 1 << 15;
const READ_SIZE: usize = 16 << 10;

/// Returns whether a connection that begins with `first_byte` is a probe.
pub(crate) fn is_probe_start(first_byte: u8) -> bool {
    u16::from_be_bytes([first_byte, 0]) & MARKER_BIT != 0
}

fn seal_record(key: &LessSafeKey, mut content: Vec<u8>) -> Result<Vec<u8>, ConnectionError> {
    let mut nonce = [0; NONCE_LEN];
    getrandom::fill(&mut nonce).map_err(|error| io::Error::other(error.to_string()))?;
    key.seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut content)
        .expect("a probe is far shorter than the cipher's limit");
    let length = NONCE_LEN + content.len();
    assert!(length < MARKER_BIT.into(), "a probe record of {length} bytes exceeds its length field");
    Ok([&(length as u16 | MARKER_BIT).to_be_bytes()[..], &nonce, &content].concat())
}

/// Removes the first record from `received` if it is complete, and returns its content.
fn open_record(key: &LessSafeKey, received: &mut Vec<u8>) -> Result<Option<Vec<u8>>, ConnectionError> {
    let Some((prefix, remainder)) = received.split_first_chunk_mut::<2>() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes(*prefix) & !MARKER_BIT);
    let Some(record) = remainder.get_mut(..length) else { return Ok(None) };
    let content = record
        .split_first_chunk_mut()
        .and_then(|(nonce, sealed)| key.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::empty(), sealed).ok())
        .ok_or_else(|| ConnectionError::Protocol("a liveness probe fails its authentication".into()))?
        .to_vec();
    received.drain(..2 + length);
    Ok(Some(content))
}

pub(crate) struct ProbeTransport {
    socket: TcpStream,
    key: Arc<LessSafeKey>,
    decoder: FrameDecoder,
    received: Vec<u8>,
    unsent: Vec<u8>,
    is_client: bool,
    /// A client is established with TCP's handshake, and a server with the first authentic record.
    is_established: bool,
    is_readable: bool,
    is_writable: bool,
}

impl ProbeTransport {
    pub fn start_client(socket: TcpStream, credentials: &Credentials) -> Self {
        Self { is_client: true, ..Self::start_server(socket, credentials) }
    }

    pub fn start_server(socket: TcpStream, credentials: &Credentials) -> Self {
        Self {
            socket,
            key: credentials.probe_key.clone(),
            decoder: FrameDecoder::default(),
            received: Vec::new(),
            unsent: Vec::new(),
            is_client: false,
            is_established: false,
            is_readable: false,
            is_writable: false,
        }
    }

    fn flush_records(&mut self) -> io::Result<()> {
        let written_size = write_until_blocked(&mut self.socket, &self.unsent)?;
        self.unsent.drain(..written_size);
        self.is_writable = self.unsent.is_empty();
        Ok(())
    }
}

impl Transport for ProbeTransport {
    fn register_sources(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    fn deregister_sources(&mut self, registry: &Registry) {
        let _ = registry.deregister(&mut self.socket);
    }

    fn record_event(&mut self, event: &Event) {
        let is_ending = event.is_read_closed() || event.is_error();
        self.is_readable |= event.is_readable() || is_ending;
        self.is_writable |= event.is_writable();
        self.is_established |= self.is_client && event.is_writable() && !is_ending;
    }

    fn is_authenticated(&self) -> bool {
        self.is_established
    }

    fn is_probe(&self) -> bool {
        true
    }

    fn get_segment_size(&self) -> Option<u32> {
        socket::get_segment_size(&self.socket)
    }

    fn get_tcp_stream(&self) -> Option<&TcpStream> {
        Some(&self.socket)
    }

    fn can_transfer(&self) -> bool {
        self.is_readable || (self.is_writable && self.has_unsent_records())
    }

    fn can_write(&self) -> bool {
        self.is_writable && !self.has_unsent_records()
    }

    fn has_unsent_records(&self) -> bool {
        !self.unsent.is_empty()
    }

    fn transfer_records(&mut self, scratch: &mut Scratch, input: &mut Input) -> Result<(), ConnectionError> {
        if self.is_readable {
            match self.socket.read(&mut scratch.input[..READ_SIZE]) {
                Ok(0) => return Err(ConnectionError::Closed),
                Ok(size) => self.received.extend_from_slice(&scratch.input[..size]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_readable = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error.into()),
            }
            while let Some(content) = open_record(&self.key, &mut self.received)? {
                self.is_established = true;
                input.decode_bytes(&mut self.decoder, &content)?;
            }
        }
        if self.is_writable && self.has_unsent_records() {
            self.flush_records()?;
        }
        Ok(())
    }

    fn write_frames(&mut self, _: &mut Scratch, frames: &[Frame]) -> Result<(), ConnectionError> {
        for frame in frames {
            let content = [&frame.encode_header()[..], &frame.metadata, &frame.payload].concat();
            self.unsent.extend(seal_record(&self.key, content)?);
        }
        Ok(self.flush_records()?)
    }

    fn reset_on_close(&mut self) {
        socket::reset_on_close(&self.socket);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_key(secret: u8) -> Arc<LessSafeKey> {
        Credentials::derive_from_secret(&[secret; 32]).probe_key
    }

    #[test]
    fn record_opens_only_when_complete_and_hides_its_content() {
        let (key, content) = (derive_key(1), b"ranks 0-479".to_vec());
        let record = seal_record(&key, content.clone()).unwrap();
        assert!(is_probe_start(record[0]) && !record.windows(content.len()).any(|window| window == content));
        assert_ne!(record, seal_record(&key, content.clone()).unwrap());
        let mut received = Vec::new();
        for byte in record {
            assert_eq!(open_record(&key, &mut received).unwrap(), None);
            received.push(byte);
        }
        assert_eq!((open_record(&key, &mut received).unwrap(), received.len()), (Some(content), 0));
    }

    #[test]
    fn record_with_another_secret_or_a_changed_bit_never_opens() {
        let record = seal_record(&derive_key(1), vec![7; 20]).unwrap();
        assert!(open_record(&derive_key(2), &mut record.clone()).is_err());
        for bit_index in 1..8 * record.len() {
            let mut changed = record.clone();
            changed[bit_index / 8] ^= 0x80 >> (bit_index % 8);
            assert!(!matches!(open_record(&derive_key(1), &mut changed), Ok(Some(_))), "bit {bit_index}");
        }
    }
}
