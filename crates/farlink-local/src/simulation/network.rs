//! Models the resumable streams between ranks, their sockets and the kernel's timeouts.

use std::collections::VecDeque;

use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::record::RecordWriter;

/// The one-way delay of a record, in milliseconds.
pub(super) const LATENCY: u64 = 1;
const FRAGMENT_LENGTH: usize = 4000;
/// The unread records above which a stream accepts no further one.
const WINDOW_RECORD_COUNT: usize = 16;

/// When the kernel aborts a silent socket, and when it dates the start of the outage.
#[derive(Clone, Copy)]
pub(super) struct Abort {
    pub time: u64,
    pub outage_start: u64,
}

/// One rank's end of its stream to another.
#[derive(Clone, Default)]
pub(super) struct StreamEnd {
    /// The id of the open socket.
    pub socket: Option<u64>,
    /// The socket on which `output` has been transmitted.
    pub last_socket: u64,
    /// The records that the peer has not read, each with its arrival time.
    pub output: VecDeque<(u64, Vec<u8>)>,
    /// The arrival time of the last handshake or record.
    pub input_time: u64,
    pub dial_time: Option<u64>,
    pub abort: Option<Abort>,
}

/// Writes to a stream at one time.
pub(super) struct StreamWriter<'a>(pub &'a mut StreamEnd, pub u64);

impl RecordWriter for StreamWriter<'_> {
    fn get_fragment_length(&self) -> usize {
        FRAGMENT_LENGTH
    }

    fn write_record(&mut self, length: usize, fill: impl FnOnce(&mut [u8])) -> bool {
        let has_room = self.0.output.len() < WINDOW_RECORD_COUNT;
        if has_room {
            let mut record = vec![0; length];
            fill(&mut record);
            self.0.output.push_back((self.1 + LATENCY, record));
        }
        has_room
    }
}

pub(super) struct Network {
    hosts: Vec<usize>,
    /// Indexed by the rank and its peer.
    pub ends: Vec<Vec<StreamEnd>>,
    /// The number of active cuts between two ranks.
    cut_counts: Vec<Vec<u32>>,
    last_socket: u64,
}

impl Network {
    pub(super) fn new(hosts: Vec<usize>) -> Self {
        let count = hosts.len();
        Self {
            hosts,
            ends: vec![vec![StreamEnd::default(); count]; count],
            cut_counts: vec![vec![0; count]; count],
            last_socket: 0,
        }
    }

    pub(super) fn is_tcp(&self, rank: usize, peer: usize) -> bool {
        self.hosts[rank] != self.hosts[peer]
    }

    pub(super) fn count_tcp_sockets(&self) -> usize {
        let count_sockets = |rank: usize| {
            (0..self.hosts.len())
                .filter(|peer| self.is_tcp(rank, *peer) && self.ends[rank][*peer].socket.is_some())
                .count()
        };
        (0..self.hosts.len()).map(count_sockets).sum()
    }

    pub(super) fn has_path(&self, rank: usize, peer: usize) -> bool {
        self.cut_counts[rank][peer] == 0
    }

    pub(super) fn connect_ranks(&mut self, rank: usize, peer: usize, now: u64) {
        self.last_socket += 1;
        for (rank, peer) in [(rank, peer), (peer, rank)] {
            let end = &mut self.ends[rank][peer];
            (end.socket, end.last_socket, end.dial_time, end.abort) =
                (Some(self.last_socket), self.last_socket, None, None);
            end.input_time = now;
        }
    }

    pub(super) fn close_socket(&mut self, rank: usize, peer: usize) {
        (self.ends[rank][peer].socket, self.ends[rank][peer].abort) = (None, None);
    }

    /// Returns whether the socket of `rank` has received the peer's close.
    pub(super) fn is_closed_by_peer(&self, rank: usize, peer: usize) -> bool {
        self.ends[rank][peer].socket.is_some() && self.ends[peer][rank].socket.is_none() && self.has_path(rank, peer)
    }

    /// Returns the arrival time of the next record that `rank` can read from `peer`.
    pub(super) fn find_arrival_time(&self, rank: usize, peer: usize) -> Option<u64> {
        let sender = &self.ends[peer][rank];
        let is_readable = self.ends[rank][peer].socket == Some(sender.last_socket) && self.has_path(rank, peer);
        Some(sender.output.front().filter(|_| is_readable)?.0)
    }

    pub(super) fn begin_cut(&mut self, hosts: [usize; 2], now: u64, random: &mut ChaCha8Rng) {
        for (rank, peer) in self.list_rank_pairs(hosts) {
            self.cut_counts[rank][peer] += 1;
            let end = &mut self.ends[rank][peer];
            let abort = Abort {
                time: now + random.random_range(1000..2500),
                outage_start: now + random.random_range(0..=1000),
            };
            end.abort = end.abort.or(end.socket.map(|_| abort));
        }
    }

    pub(super) fn end_cut(&mut self, hosts: [usize; 2], now: u64) {
        for (rank, peer) in self.list_rank_pairs(hosts) {
            self.cut_counts[rank][peer] -= 1;
            if self.has_path(rank, peer) {
                self.ends[rank][peer].abort.take_if(|abort| abort.time > now);
            }
        }
    }

    pub(super) fn reset_sockets(&mut self, hosts: [usize; 2], now: u64) {
        for (rank, peer) in self.list_rank_pairs(hosts) {
            let end = &mut self.ends[rank][peer];
            end.abort = end.abort.or(end.socket.map(|_| Abort { time: now, outage_start: now }));
        }
    }

    /// Lists both directions.
    fn list_rank_pairs(&self, [first, second]: [usize; 2]) -> Vec<(usize, usize)> {
        let ranks = 0..self.hosts.len();
        let pairs = ranks.clone().flat_map(|rank| ranks.clone().map(move |peer| (rank, peer)));
        pairs
            .filter(|(rank, peer)| [[first, second], [second, first]].contains(&[self.hosts[*rank], self.hosts[*peer]]))
            .collect()
    }
}
