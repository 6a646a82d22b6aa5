//! Mutual authentication of two rank processes on a non-blocking socket.
//!
//! | From | Message |
//! | --- | --- |
//! | dialer | Its rank and a nonce |
//! | acceptor | A nonce and its proof |
//! | dialer | Its proof; on a Unix socket, also the shared memory |
//! | acceptor | One byte of confirmation |
//!
//! A proof is an HMAC, keyed with the job's secret, of the role, both process ids and both nonces. Process ids are
//! random and come from the join, so a proof identifies one process of one run. Until the confirmation, either side
//! may close the socket without consequence; after it, a closed socket means that the process has exited.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};

use farlink_config::Secret;
use hmac::{Hmac, Mac};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use sha2::Sha256;
use socket2::Socket;

use super::contact::Contact;
use super::segment::create_segment;

const NONCE_LENGTH: usize = 16;
const PROOF_LENGTH: usize = 32;

/// The identities of a site's processes.
pub(super) struct Directory {
    pub secret: Secret,
    pub rank: u32,
    pub first_rank: u32,
    pub contacts: Vec<Contact>,
    /// The capacity of each shared-memory ring on this host.
    pub ring_capacity: usize,
}

impl Directory {
    pub(super) fn find_contact(&self, rank: u32) -> Option<&Contact> {
        self.contacts.get(rank.checked_sub(self.first_rank)? as usize)
    }

    pub(super) fn get_contact(&self, rank: u32) -> &Contact {
        self.find_contact(rank).expect("the rank belongs to the site")
    }
}

/// The message that a side sends or expects next.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    SendHello,
    ReceiveChallenge,
    SendProof,
    ReceiveConfirmation,
    ReceiveHello,
    ReceiveProof,
}

/// The result of [`Handshake::advance_handshake`].
pub(super) enum Progress {
    /// Waits for the socket.
    Pending,
    /// The acceptor is the expected process. The next call commits the dialer to this socket.
    Verified,
    /// The other side is another process than the expected one, or has another secret.
    WrongIdentity,
    Established,
}

/// One side of a handshake.
pub(super) struct Handshake {
    pub socket: Socket,
    pub is_dialer: bool,
    pub is_unix: bool,
    /// The other rank. An acceptor learns it from the first message.
    pub peer: u32,
    /// The shared memory, on a Unix socket.
    pub segment: Option<OwnedFd>,
    step: Step,
    /// The dialer's nonce, then the acceptor's.
    nonces: [[u8; NONCE_LENGTH]; 2],
    input: Vec<u8>,
}

impl Handshake {
    /// Starts the dialer's side toward `peer`, or the acceptor's side if `peer` is `None`.
    pub(super) fn new(socket: Socket, is_unix: bool, peer: Option<u32>) -> Self {
        let (is_dialer, nonces) = (peer.is_some(), rand::random());
        let step = if is_dialer { Step::SendHello } else { Step::ReceiveHello };
        Self { socket, is_dialer, is_unix, peer: peer.unwrap_or(0), segment: None, step, nonces, input: Vec::new() }
    }

    /// Continues until the socket would block.
    pub(super) fn advance_handshake(&mut self, directory: &Directory) -> io::Result<Progress> {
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
                // While TCP is connecting, a send would block; once it has failed, a send returns the cause.
                self.send_message(&[&directory.rank.to_le_bytes()[..], &self.nonces[0]].concat(), None)?;
                self.step = Step::ReceiveChallenge;
            }
            Step::ReceiveHello => {
                let message = self.receive_message(4 + NONCE_LENGTH)?;
                let (rank, nonce) = message.split_first_chunk().expect("the message has its full length");
                self.peer = u32::from_le_bytes(*rank);
                self.nonces[0].copy_from_slice(nonce);
                let proof = self.compute_proof(directory, false).finalize().into_bytes();
                self.send_message(&[&self.nonces[1][..], &proof].concat(), None)?;
                self.step = Step::ReceiveProof;
            }
            Step::ReceiveChallenge => {
                let message = self.receive_message(NONCE_LENGTH + PROOF_LENGTH)?;
                let (nonce, proof) = message.split_at(NONCE_LENGTH);
                self.nonces[1].copy_from_slice(nonce);
                if self.compute_proof(directory, false).verify_slice(proof).is_err() {
                    return Ok(Some(Progress::WrongIdentity));
                }
                self.step = Step::SendProof;
                return Ok(Some(Progress::Verified));
            }
            Step::SendProof => {
                self.segment = self.is_unix.then(|| create_segment(directory.ring_capacity)).transpose()?;
                self.send_message(&self.compute_proof(directory, true).finalize().into_bytes(), self.segment.as_ref())?;
                self.step = Step::ReceiveConfirmation;
            }
            Step::ReceiveProof => {
                let proof = self.receive_message(PROOF_LENGTH)?;
                let is_member = directory.find_contact(self.peer).is_some();
                if !is_member || self.compute_proof(directory, true).verify_slice(&proof).is_err() {
                    return Ok(Some(Progress::WrongIdentity));
                }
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

    fn compute_proof(&self, directory: &Directory, is_dialer_proof: bool) -> Hmac<Sha256> {
        let mut proof = Hmac::new_from_slice(directory.secret.as_bytes()).expect("HMAC accepts any key length");
        proof.update(b"farlink local path 1");
        proof.update(&[u8::from(is_dialer_proof)]);
        let ranks = if self.is_dialer { [directory.rank, self.peer] } else { [self.peer, directory.rank] };
        for (rank, nonce) in ranks.into_iter().zip(&self.nonces) {
            // An acceptor also answers a rank that it does not know, so that the dialer sees the wrong identity.
            proof.update(&directory.find_contact(rank).map_or([0; 8], |contact| contact.process_id));
            proof.update(nonce);
        }
        proof
    }

    /// Sends a whole message. The socket's buffer is empty at each step, so it takes all of it or nothing.
    fn send_message(&self, message: &[u8], descriptor: Option<&OwnedFd>) -> io::Result<()> {
        let descriptors = descriptor.map(|descriptor| [descriptor.as_fd()]);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut ancillary = SendAncillaryBuffer::new(&mut space);
        if let Some(descriptors) = &descriptors {
            ancillary.push(SendAncillaryMessage::ScmRights(descriptors));
        }
        let length = sendmsg(&self.socket, &[IoSlice::new(message)], &mut ancillary, SendFlags::NOSIGNAL)?;
        if length == message.len() { Ok(()) } else { Err(ErrorKind::WriteZero.into()) }
    }

    /// Receives exactly `length` bytes, and keeps a descriptor that arrives with them.
    fn receive_message(&mut self, length: usize) -> io::Result<Vec<u8>> {
        while self.input.len() < length {
            let mut bytes = vec![0; length - self.input.len()];
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
            let mut ancillary = RecvAncillaryBuffer::new(&mut space);
            let slices = &mut [IoSliceMut::new(&mut bytes)];
            match recvmsg(&self.socket, slices, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?.bytes {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                count => self.input.extend_from_slice(&bytes[..count]),
            }
            if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = ancillary.drain().next() {
                self.segment = descriptors.next();
            }
        }
        Ok(std::mem::take(&mut self.input))
    }
}
