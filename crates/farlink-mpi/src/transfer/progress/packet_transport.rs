//! Sends and receives the native channel's packets. Every receive names its source: some libraries' wildcard receives miss
//! messages that have arrived earlier. See `journal/bug-native-channel-wildcard-receives.md`.

use std::collections::VecDeque;

use farlink_local::{MAX_NATIVE_PEER_COUNT, MAX_PACKET_SIZE, Packet};

use super::native_library::advance_library;
use crate::abi::native::{Variable, declare_functions, test_request};
use crate::abi::{Address, Array, Comm, Datatype, Request, Status, get_abi};

declare_functions! {
    pub fn start_send = Isend(address: Address, count: i32, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
    pub fn start_receive = Irecv(address: Address, count: i32, datatype: Datatype, rank: i32, tag: i32, comm: Comm) -> (request: Request);
    fn test_some = Testsome(count: i32, requests: &mut Array<Request>, completed: &mut Variable<i32>, indexes: &mut Array<i32>, statuses: &mut Array<Status>);
}

/// No other message of the private communicator has this tag or a larger one.
pub const PACKET_TAG: i32 = 16;
pub const FATAL_ERRORS: &str = "errors of the private communicator are fatal";
/// The number of receives that are posted for each peer.
const RECEIVE_COUNT: usize = 4;
/// The most incomplete sends to one peer. They bound what a library retains if it delivers nothing.
const MAX_SEND_COUNT: usize = 64;
/// Completes a receive that is not posted again. As the start of a packet, it would be an invalid source rank.
static END_MARKER: [u8; 4] = [0xff; 4];

/// Returns the status of `request` if it has completed, which frees it.
#[inline]
pub fn test_completion(request: Request) -> Option<Variable<Status>> {
    let (mut flag, mut status) = (Variable::create_zeroed(), Variable::create_zeroed());
    test_request(&mut Variable::new(request), &mut flag, &mut status).expect(FATAL_ERRORS);
    (flag.get() != 0).then_some(status)
}

struct Peer {
    native_rank: i32,
    /// In the order of posting, which is that of matching.
    receives: VecDeque<(Request, Box<[u8]>)>,
    send_count: usize,
    /// The packets that exceed `MAX_SEND_COUNT`.
    queued_packets: VecDeque<Packet>,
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
        let (receives, queued_packets) = Default::default();
        self.peers.push(Peer { native_rank: native_rank as i32, receives, send_count: 0, queued_packets });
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
        self.peers[start_index..].iter().any(|peer| peer.send_count > 0)
    }

    #[inline]
    pub fn send_packet(&mut self, native_rank: u32, packet: Packet) {
        let index = self.peer_indexes[native_rank as usize].expect("the peer has been added").into();
        let peer: &mut Peer = &mut self.peers[index];
        if peer.send_count < MAX_SEND_COUNT {
            return self.start_packet_send(index, Some(packet));
        }
        // TCP has repeated these.
        while peer.queued_packets.pop_front_if(|packet| !packet.is_retained()).is_some() {}
        peer.queued_packets.push_back(packet);
    }

    #[inline]
    fn start_packet_send(&mut self, index: usize, packet: Option<Packet>) {
        let (peer, bytes) = (&mut self.peers[index], packet.as_ref().map_or(&END_MARKER[..], Packet::get_bytes));
        let (address, length) = (Address::from_reference(bytes), bytes.len() as i32);
        let request = start_send(address, length, get_abi().byte, peer.native_rank, PACKET_TAG, self.comm);
        peer.send_count += 1;
        self.sends.push_back((request.expect(FATAL_ERRORS), index, packet));
    }

    /// Frees the completed sends, up to an incomplete one, which the next call tests last.
    #[inline]
    pub fn free_sends(&mut self) {
        while let Some((request, index, packet)) = self.sends.pop_front() {
            if test_completion(request).is_none() {
                return self.sends.push_back((request, index, packet));
            }
            self.peers[index].send_count -= 1;
            if let Some(packet) = self.peers[index].queued_packets.pop_front() {
                self.start_packet_send(index, Some(packet));
            }
        }
    }

    #[inline]
    fn post_receives(&mut self) {
        for (index, mut buffer) in self.free_buffers.drain(..) {
            let (peer, address) = (&mut self.peers[index], Address::from_mutable(&mut *buffer));
            let request =
                start_receive(address, buffer.len() as i32, get_abi().byte, peer.native_rank, PACKET_TAG, self.comm);
            peer.receives.push_back((request.expect(FATAL_ERRORS), buffer));
            self.oldest_receives.set(index, peer.receives[0].0);
        }
    }

    /// Advances the library, and returns a packet if one has arrived, with its peer index. Pass both to `release_buffer`.
    #[inline]
    pub fn poll_packet(&mut self) -> Option<(usize, Box<[u8]>)> {
        self.post_receives();
        self.free_sends();
        if self.completed_count == 0 {
            let (mut count, requests) = (Variable::create_zeroed(), &mut self.oldest_receives);
            test_some(self.peers.len() as i32, requests, &mut count, &mut self.completed_indexes, &mut self.statuses)
                .expect(FATAL_ERRORS);
            // The count is `MPI_UNDEFINED` if no request is active.
            self.completed_count = usize::try_from(count.get()).inspect_err(|_| advance_library()).ok()?;
        }
        self.completed_count = self.completed_count.checked_sub(1)?;
        let index = self.completed_indexes.get(self.completed_count) as usize;
        let receives = &mut self.peers[index].receives;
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
            self.peers[index].queued_packets.clear();
            (0..RECEIVE_COUNT).for_each(|_| self.start_packet_send(index, None));
        }
    }

    /// Returns whether every native operation has completed, which requires the end markers of all peers.
    pub fn is_drained(&self) -> bool {
        self.sends.is_empty() && self.free_buffers.is_empty() && self.peers.iter().all(|peer| peer.receives.is_empty())
    }
}
