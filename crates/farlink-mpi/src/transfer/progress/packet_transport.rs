//! Sends and receives the native channel's packets. Every receive names its source: some libraries' wildcard receives miss
//! messages that have arrived earlier. See `journal/bug-native-channel-wildcard-receives.md`.

use std::collections::VecDeque;

use farlink_local::{MAX_NATIVE_PEER_COUNT, MAX_PACKET_SIZE, Packet};

use super::native_library::advance_library;
use crate::abi::error::{Error, Result};
use crate::abi::native::{self, Variable, declare_functions, test_request};
use crate::abi::{Address, Array, Comm, Datatype, Request, Status, get_abi};
use crate::failure::abort::print_line;
use crate::state::session::get_session;

declare_functions! {
    pub fn start_send = Isend(address: Address, count: i32, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
    pub fn start_receive = Irecv(address: Address, count: i32, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
    fn test_some = Testsome(count: i32, requests: &mut Array<Request>, completed: &mut Variable<i32>, indexes: &mut Array<i32>, statuses: &mut Array<Status>);
}

pub const PACKET_TAG: i32 = 0;
/// The number of receives that are posted for each peer.
const RECEIVE_COUNT: usize = 4;
/// Completes a receive that is not posted again. As the start of a packet, it would be an invalid source rank.
static END_MARKER: [u8; 4] = [0xff; 4];

/// Returns the status of `request` if it has completed, which frees it.
#[inline]
pub fn test_completion(request: Request) -> Result<Option<Variable<Status>>> {
    let (mut flag, mut status) = (Variable::create_zeroed(), Variable::create_zeroed());
    test_request(&mut Variable::new(request), &mut flag, &mut status)?;
    Ok((flag.get() != 0).then_some(status))
}

struct Peer {
    native_rank: i32,
    /// In the order of posting, which is that of matching.
    receives: VecDeque<(Request, Box<[u8]>)>,
    send_count: usize,
    /// Whether the library has returned an error. Packets are then dropped, so TCP takes over for good.
    has_failed: bool,
}

pub struct PacketTransport {
    comm: Comm,
    peers: Vec<Peer>,
    /// The index in `peers` of each native rank.
    peer_indexes: Vec<Option<u16>>,
    /// The oldest receive of each peer, or `MPI_REQUEST_NULL`.
    oldest_receives: Array<Request>,
    /// The peers whose oldest receive has completed are the first `completed_count` of these. Each gets a turn before the next test.
    completed_indexes: Array<i32>,
    completed_count: usize,
    statuses: Array<Status>,
    /// The peer indexes and buffers to post at the next poll, when that delays no answer.
    free_buffers: Vec<(usize, Box<[u8]>)>,
    /// Each with its peer index, and its packet unless it is an `END_MARKER`.
    sends: VecDeque<(Request, usize, Option<Packet>)>,
}

impl PacketTransport {
    pub fn new(comm: Comm, rank_count: usize) -> Self {
        Self {
            comm,
            peers: Vec::new(),
            peer_indexes: vec![None; rank_count],
            oldest_receives: Array::new(MAX_NATIVE_PEER_COUNT),
            completed_indexes: Array::new(MAX_NATIVE_PEER_COUNT),
            completed_count: 0,
            statuses: Array::new(MAX_NATIVE_PEER_COUNT),
            free_buffers: Vec::new(),
            sends: VecDeque::new(),
        }
    }

    pub fn add_peer(&mut self, native_rank: u32) {
        let index = self.peers.len();
        self.peer_indexes[native_rank as usize] = Some(index as u16);
        self.peers.push(Peer {
            native_rank: native_rank as i32,
            receives: VecDeque::new(),
            send_count: 0,
            has_failed: false,
        });
        self.free_buffers.extend((0..RECEIVE_COUNT).map(|_| (index, vec![0; MAX_PACKET_SIZE].into())));
        self.post_receives();
    }

    #[inline]
    pub fn has_peer(&self, native_rank: u32) -> bool {
        self.peer_indexes[native_rank as usize].is_some()
    }

    pub fn count_peers(&self) -> usize {
        self.peers.len()
    }

    /// Returns whether a send is incomplete to a peer that was added when `count_peers` was `start_index` or more.
    pub fn has_sends_from_index(&self, start_index: usize) -> bool {
        self.peers[start_index..].iter().any(|peer| peer.send_count > 0 && !peer.has_failed)
    }

    /// Stops using the library for `native_rank`. The receives stay posted, and keep their buffers.
    #[cold]
    pub fn handle_error(&mut self, native_rank: u32, error: &Error) {
        let index = self.get_peer_index(native_rank);
        self.oldest_receives.set(index, get_abi().request_null);
        if !std::mem::replace(&mut self.peers[index].has_failed, true) {
            let (rank, peer) = (get_session().rank, get_session().site_ranks.start + native_rank);
            let text = if let Error::Reported(code) = error { native::get_error_string(*code).ok() } else { None };
            let text = text.unwrap_or_else(|| format!("{error:?}")).replace('\n', " ");
            print_line(&format!(
                "warning: rank {rank} uses TCP for rank {peer} after an error of the native library: {text}"
            ));
        }
    }

    #[inline]
    fn get_peer_index(&self, native_rank: u32) -> usize {
        self.peer_indexes[native_rank as usize].expect("the peer has been added").into()
    }

    #[inline]
    pub fn send_packet(&mut self, native_rank: u32, packet: Packet) {
        self.start_packet_send(self.get_peer_index(native_rank), Some(packet));
    }

    #[inline]
    fn start_packet_send(&mut self, index: usize, packet: Option<Packet>) {
        let (peer, bytes) = (&mut self.peers[index], packet.as_ref().map_or(&END_MARKER[..], Packet::get_bytes));
        if peer.has_failed {
            return;
        }
        let (address, length, rank) = (Address::from_reference(bytes), bytes.len() as i32, peer.native_rank);
        peer.send_count += 1;
        match start_send(address, length, get_abi().byte, rank, PACKET_TAG, self.comm) {
            Ok(request) => self.sends.push_back((request, index, packet)),
            Err(error) => self.handle_error(rank as u32, &error),
        }
    }

    /// Frees the completed sends, up to an incomplete one, which the next call tests last.
    #[inline]
    pub fn free_sends(&mut self) {
        while let Some((request, index, packet)) = self.sends.pop_front() {
            match test_completion(request) {
                Ok(None) => return self.sends.push_back((request, index, packet)),
                Ok(Some(_)) => {}
                Err(error) => self.handle_error(self.peers[index].native_rank as u32, &error),
            }
            self.peers[index].send_count -= 1;
        }
    }

    #[inline]
    fn post_receives(&mut self) {
        while let Some((index, mut buffer)) = self.free_buffers.pop() {
            let (peer, address) = (&mut self.peers[index], Address::from_mutable(&mut *buffer));
            if peer.has_failed {
                continue;
            }
            let rank = peer.native_rank;
            match start_receive(address, buffer.len() as i32, get_abi().byte, rank, PACKET_TAG, self.comm) {
                Ok(request) => {
                    peer.receives.push_back((request, buffer));
                    self.oldest_receives.set(index, peer.receives[0].0);
                }
                Err(error) => self.handle_error(rank as u32, &error),
            }
        }
    }

    /// Fails the peers whose statuses have an error, or all peers if `error` names none.
    #[cold]
    fn handle_test_error(&mut self, completed_count: i32, error: &Error) {
        let codes = (0..completed_count.max(0) as usize).map(|index| (index, self.statuses.get(index).get_error()));
        let failures = codes.filter(|(_, code)| *code != 0);
        let mut failures = Vec::from_iter(
            failures.map(|(index, code)| (self.completed_indexes.get(index) as usize, Error::Reported(code))),
        );
        if failures.is_empty() {
            failures.extend((0..self.peers.len()).map(|index| (index, error.clone())));
        }
        failures.iter().for_each(|(index, error)| self.handle_error(self.peers[*index].native_rank as u32, error));
    }

    /// Advances the library, and returns a packet if one has arrived, with its peer index. Pass both to `release_buffer`.
    #[inline]
    pub fn poll_packet(&mut self) -> Option<(usize, Box<[u8]>)> {
        self.post_receives();
        self.free_sends();
        if self.completed_count == 0 {
            let (mut count, requests) = (Variable::create_zeroed(), &mut self.oldest_receives);
            let (indexes, statuses) = (&mut self.completed_indexes, &mut self.statuses);
            if let Err(error) = test_some(self.peers.len() as i32, requests, &mut count, indexes, statuses) {
                self.handle_test_error(count.get(), &error);
            }
            // The count is `MPI_UNDEFINED` if no request is active.
            self.completed_count = usize::try_from(count.get()).inspect_err(|_| advance_library()).ok()?;
        }
        self.completed_count = self.completed_count.checked_sub(1)?;
        let index = self.completed_indexes.get(self.completed_count) as usize;
        let Peer { receives, has_failed: false, .. } = &mut self.peers[index] else { return None };
        let (_, buffer) = receives.pop_front().expect("the completed receive is the oldest");
        self.oldest_receives.set(index, receives.front().map_or(get_abi().request_null, |receive| receive.0));
        (!buffer.starts_with(&END_MARKER)).then_some((index, buffer))
    }

    #[inline]
    pub fn release_buffer(&mut self, index: usize, buffer: Box<[u8]>) {
        self.free_buffers.push((index, buffer));
    }

    /// Sends each peer the messages that complete its receives. No packet may follow.
    pub fn send_end_markers(&mut self) {
        for index in 0..self.peers.len() {
            (0..RECEIVE_COUNT).for_each(|_| self.start_packet_send(index, None));
        }
    }

    /// Returns whether every native operation with a working peer has completed, which requires the end markers of all peers.
    pub fn is_drained(&self) -> bool {
        let is_drained = |peer: &Peer| peer.has_failed || (peer.send_count == 0 && peer.receives.is_empty());
        self.free_buffers.is_empty() && self.peers.iter().all(is_drained)
    }
}
