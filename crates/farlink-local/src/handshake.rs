//! Mutual authentication of two rank processes on a non-blocking socket.
//!
//! | From | Message |
//! | --- | --- |
//! | dialer | Its rank, its contact and a nonce |
//! | acceptor | A nonce and its proof |
//! | dialer | Its proof; on a Unix socket, also the shared memory |
//! | acceptor | One byte of confirmation |
//!
//! In a size test, padding follows the first two messages, so that each fills a segment.
//!
//! A proof is an HMAC, keyed with the job's secret, of the role, the dialer's message, and the acceptor's process id,
//! nonce, IP address and port. Process ids are random and come from the join, so a proof identifies one process of one run,
//! and the address excludes a proxy. Until the
//! confirmation, either side may close the socket without consequence; after it, a closed Unix socket means that the
//! process has exited. So each side maps the shared memory, which can fail, before its last message.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use hmac::{Hmac, Mac};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use sha2::Sha256;
use socket2::Socket;
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::contact::Contact;
use super::directory::Directory;
use super::segment::{MappedSegment, create_segment, map_segment};
use super::socket::{PeerSocket, to_canonical_address};

const NONCE_LENGTH: usize = 16;
const PROOF_LENGTH: usize = 32;
/// Fits a contact with the most addresses.
const CONTACT_LENGTH: usize = 160;
/// Fills a jumbo packet.
const MAX_PADDING_LENGTH: u32 = 9216;

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Hello {
    rank: U32,
    contact: [u8; CONTACT_LENGTH],
    nonce: [u8; NONCE_LENGTH],
    padding_length: U32,
}

/// The message that a side sends or expects next.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    SendHello,
    ReceiveChallenge,
    SendProof,
    ReceiveConfirmation,
    ReceiveHello,
    ReceivePadding,
    ReceiveProof,
}

/// The result of [`Handshake::advance_handshake`].
pub(crate) enum Progress {
    /// Waits for the socket.
    Pending,
    /// The acceptor is the expected process. The next call commits the dialer to this socket.
    Verified,
    /// The other side is another process than the expected one, or has another secret.
    WrongIdentity,
    Established,
}

/// One side of a handshake.
pub(crate) struct Handshake {
    pub socket: PeerSocket,
    pub is_dialer: bool,
    pub is_unix: bool,
    /// Whether this side has dialed to learn if full-size segments pass.
    pub is_size_test: bool,
    /// The other rank. An acceptor learns it from the first message.
    pub peer: u32,
    /// The shared memory, on a Unix socket.
    pub segment: Option<MappedSegment>,
    /// Whether the other rank has another byte order.
    pub is_swapped: bool,
    /// A dialer's number of retransmitted SYNs, once TCP has connected.
    pub syn_retransmission_count: Option<u32>,
    step: Step,
    hello: Box<Hello>,
    acceptor_nonce: [u8; NONCE_LENGTH],
    input: Vec<u8>,
    /// The descriptor that has arrived with `input`.
    received_descriptor: Option<OwnedFd>,
}

impl Handshake {
    pub(crate) fn start_acceptor(socket: Socket, is_unix: bool) -> Self {
        let (is_dialer, peer, segment, is_swapped, input) = Default::default();
        let (step, hello, acceptor_nonce) = (Step::ReceiveHello, Box::new(Hello::new_zeroed()), rand::random());
        Self {
            socket: PeerSocket(socket.into()),
            is_dialer,
            is_unix,
            is_size_test: false,
            peer,
            segment,
            is_swapped,
            syn_retransmission_count: None,
            step,
            hello,
            acceptor_nonce,
            input,
            received_descriptor: None,
        }
    }

    pub(crate) fn start_dialer(socket: Socket, is_unix: bool, peer: u32, directory: &Directory) -> Self {
        let is_big_endian = directory.get_own_contact().is_big_endian;
        let mut contact = [0; CONTACT_LENGTH];
        postcard::to_slice(directory.get_own_contact(), &mut contact).expect("a contact fits CONTACT_LENGTH");
        let hello = Hello { rank: directory.rank.into(), contact, nonce: rand::random(), padding_length: 0.into() };
        let is_swapped = directory.find_contact(peer).is_some_and(|contact| contact.is_big_endian != is_big_endian);
        Self {
            is_dialer: true,
            peer,
            is_swapped,
            step: Step::SendHello,
            hello: Box::new(hello),
            ..Self::start_acceptor(socket, is_unix)
        }
    }

    pub(crate) fn decode_dialer_contact(&self) -> Option<Contact> {
        postcard::from_bytes(&self.hello.contact).ok()
    }

    /// Returns whether TCP has yet to connect.
    pub(crate) fn is_connecting(&self) -> bool {
        self.step == Step::SendHello
    }

    /// Returns whether the dialer has sent its proof, so that the acceptor may regard the socket as established.
    pub(crate) fn is_committed(&self) -> bool {
        self.step == Step::ReceiveConfirmation
    }

    /// Continues until the socket would block.
    pub(crate) fn advance_handshake(&mut self, directory: &Directory) -> io::Result<Progress> {
        loop {
            match self.run_step(directory) {
                Ok(None) => {}
                Ok(Some(progress)) => return Ok(progress),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Progress::Pending),
                Err(error) => return Err(error),
            }
        }
    }

    fn run_step(&mut self, directory: &Directory) -> io::Result<Option<Progress>> {
        match self.step {
            Step::SendHello => {
                if self.is_size_test {
                    self.hello.padding_length = self.socket.tcp_mss()?.min(MAX_PADDING_LENGTH).into();
                }
                // While TCP is connecting, a send would block; once it has failed, a send returns the cause.
                self.send_message(&[self.hello.as_bytes(), &vec![0; self.get_padding_length()]].concat(), None)?;
                self.step = Step::ReceiveChallenge;
            }
            Step::ReceiveHello => {
                let message = self.receive_message(size_of::<Hello>())?;
                self.hello.as_mut_bytes().copy_from_slice(&message);
                self.peer = self.hello.rank.get();
                let contact = self.decode_dialer_contact().ok_or(ErrorKind::InvalidData)?;
                self.is_swapped = contact.is_big_endian != directory.get_own_contact().is_big_endian;
                self.step = Step::ReceivePadding;
            }
            Step::ReceivePadding => {
                let padding = self.receive_message(self.get_padding_length())?;
                let proof = self.compute_proof(directory, false)?.finalize().into_bytes();
                self.send_message(&[&self.acceptor_nonce[..], &proof, &padding].concat(), None)?;
                self.step = Step::ReceiveProof;
            }
            Step::ReceiveChallenge => {
                let message = self.receive_message(NONCE_LENGTH + PROOF_LENGTH + self.get_padding_length())?;
                let (nonce, proof) = message[..NONCE_LENGTH + PROOF_LENGTH].split_at(NONCE_LENGTH);
                self.acceptor_nonce.copy_from_slice(nonce);
                if self.compute_proof(directory, false)?.verify_slice(proof).is_err() {
                    return Ok(Some(Progress::WrongIdentity));
                }
                self.step = Step::SendProof;
                return Ok(Some(Progress::Verified));
            }
            Step::SendProof => {
                let descriptor = self.is_unix.then(|| create_segment(directory.get_ring_capacity())).transpose()?;
                self.segment = descriptor.as_ref().map(|descriptor| map_segment(descriptor, true)).transpose()?;
                self.send_message(&self.compute_proof(directory, true)?.finalize().into_bytes(), descriptor.as_ref())?;
                self.step = Step::ReceiveConfirmation;
            }
            Step::ReceiveProof => {
                let proof = self.receive_message(PROOF_LENGTH)?;
                let is_member = directory.site_ranks.contains(&self.peer);
                if !is_member || self.compute_proof(directory, true)?.verify_slice(&proof).is_err() {
                    return Ok(Some(Progress::WrongIdentity));
                }
                self.segment =
                    self.received_descriptor.take().map(|descriptor| map_segment(&descriptor, false)).transpose()?;
                if self.is_unix && self.segment.is_none() {
                    return Err(io::Error::other("no descriptor is available for the shared memory"));
                }
                self.send_message(&[1], None)?;
                return Ok(Some(Progress::Established));
            }
            Step::ReceiveConfirmation => {
                self.receive_message(1)?;
                return Ok(Some(Progress::Established));
            }
        }
        Ok(None)
    }

    fn get_padding_length(&self) -> usize {
        self.hello.padding_length.get().min(MAX_PADDING_LENGTH) as usize
    }

    fn compute_proof(&self, directory: &Directory, is_dialer_proof: bool) -> io::Result<Hmac<Sha256>> {
        let mut proof = Hmac::new_from_slice(directory.secret.as_bytes()).expect("HMAC accepts any key length");
        proof.update(b"farlink local path 2");
        proof.update(&[u8::from(is_dialer_proof)]);
        proof.update(self.hello.as_bytes());
        let acceptor = directory.find_contact(if self.is_dialer { self.peer } else { directory.rank });
        proof.update(&acceptor.expect("a dialed rank has a contact").process_id);
        proof.update(&self.acceptor_nonce);
        let address = if self.is_dialer { self.socket.peer_addr() } else { self.socket.local_addr() }?;
        proof.update(to_canonical_address(&address).map_or(String::new(), |address| address.to_string()).as_bytes());
        Ok(proof)
    }

    /// Sends a whole message. The socket's buffer is empty at each step, so it takes all of it or nothing.
    fn send_message(&self, message: &[u8], descriptor: Option<&OwnedFd>) -> io::Result<()> {
        let descriptors = descriptor.map(|descriptor| [descriptor.as_fd()]);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if let Some(descriptors) = &descriptors {
            ancillary.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        let length = sendmsg(&*self.socket, &[IoSlice::new(message)], &mut ancillary, SendFlags::NOSIGNAL)?;
        if length == message.len() { Ok(()) } else { Err(ErrorKind::WriteZero.into()) }
    }

    /// Receives exactly `length` bytes, and keeps a descriptor that arrives with them.
    fn receive_message(&mut self, length: usize) -> io::Result<Vec<u8>> {
        while self.input.len() < length {
            let mut bytes = vec![0; length - self.input.len()];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut ancillary = RecvAncillaryBuffer::new(&mut space);
            let slices = &mut [IoSliceMut::new(&mut bytes)];
            match recvmsg(&*self.socket, slices, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?.bytes {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => self.input.extend_from_slice(&bytes[..count]),
            }
            if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = ancillary.drain().next() {
                self.received_descriptor = descriptors.next();
            }
        }
        Ok(std::mem::take(&mut self.input))
    }
}
