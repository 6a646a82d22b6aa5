//! The nfnetlink requests of the delay line: nftables rules that send forwarded packets to queues, and the queues'
//! packets and verdicts. The numbers are those of `linux/netfilter/nf_tables.h` and `nf_tables_compat.h`.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};

use netlink_packet_core::{
    DefaultNla, Emitable, NLA_F_NESTED, NLM_F_APPEND, NLM_F_CREATE, NLM_F_REQUEST, NlasIterator,
};
use netlink_sys::Socket;
use nix::sys::socket::{setsockopt, sockopt};

/// The name of the table, and of its only chain.
const TABLE_NAME: &str = "link";
/// `struct nlmsghdr`, then `struct nfgenmsg`.
const HEADER_SIZE: usize = 20;
/// The kernel copies only this much of a packet: the IP header and the TCP header's length.
const COPY_SIZE: u32 = 40;
/// Holds the notifications of about 60,000 packets, so that a late reader loses none.
const RECEIVE_BUFFER_SIZE: usize = 32 << 20;

fn create_attribute(kind: i32, value: impl Into<Vec<u8>>) -> DefaultNla {
    DefaultNla::new(kind as u16, value.into())
}

fn create_number(kind: i32, value: i32) -> DefaultNla {
    create_attribute(kind, value.to_be_bytes())
}

fn create_string(kind: i32, value: &str) -> DefaultNla {
    create_attribute(kind, format!("{value}\0"))
}

fn create_nested(kind: i32, attributes: &[DefaultNla]) -> DefaultNla {
    create_attribute(kind | i32::from(NLA_F_NESTED), encode_attributes(attributes))
}

fn encode_attributes(attributes: &[DefaultNla]) -> Vec<u8> {
    let mut bytes = Vec::new();
    attributes.emit(&mut bytes).expect("each attribute is shorter than 64 KiB");
    bytes
}

/// `resource` is a queue number, or the subsystem of a batch.
fn encode_message(subsystem: i32, kind: i32, flags: u16, resource: u16, attributes: &[DefaultNla]) -> Vec<u8> {
    let attributes = encode_attributes(attributes);
    let length = (HEADER_SIZE + attributes.len()) as u32;
    let (kind, flags) = ((subsystem << 8 | kind) as u16, NLM_F_REQUEST | flags);
    let family_and_version = [libc::NFPROTO_IPV4 as u8, 0];
    let header = [&length.to_ne_bytes()[..], &kind.to_ne_bytes(), &flags.to_ne_bytes(), &[0; 8]].concat();
    [&header[..], &family_and_version, &resource.to_be_bytes(), &attributes].concat()
}

/// The kernel handles a request within `send`, and answers only with an error.
fn send_request(socket: &Socket, request: &[u8]) -> io::Result<()> {
    socket.send(request, 0)?;
    let mut reply = [0; HEADER_SIZE];
    match socket.recv(&mut reply, libc::MSG_DONTWAIT) {
        Ok(_) => Err(io::Error::from_raw_os_error(-i32::from_ne_bytes([reply[16], reply[17], reply[18], reply[19]]))),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(()),
        Err(error) => Err(error),
    }
}

/// Creates a table, chain or rule in the calling thread's network namespace.
fn create_object(kind: i32, attributes: &[DefaultNla]) -> io::Result<()> {
    let encode_bound = |kind| encode_message(0, kind, 0, libc::NFNL_SUBSYS_NFTABLES as u16, &[]);
    let request = encode_message(libc::NFNL_SUBSYS_NFTABLES, kind, NLM_F_CREATE | NLM_F_APPEND, 0, attributes);
    let batch = [encode_bound(libc::NFNL_MSG_BATCH_BEGIN), request, encode_bound(libc::NFNL_MSG_BATCH_END)];
    send_request(&Socket::new(libc::NETLINK_NETFILTER)?, &batch.concat())
}

fn append_rule(expressions: &[DefaultNla]) -> io::Result<()> {
    let [table, chain, list] = [1, 2, 4];
    let attributes =
        [create_string(table, TABLE_NAME), create_string(chain, TABLE_NAME), create_nested(list, expressions)];
    create_object(libc::NFT_MSG_NEWRULE, &attributes)
}

fn create_expression(name: &str, attributes: &[DefaultNla]) -> DefaultNla {
    let [list_element, expression_name, expression_data] = [1, 1, 2];
    create_nested(list_element, &[create_string(expression_name, name), create_nested(expression_data, attributes)])
}

/// Returns the expressions that end a rule unless the packet's metadata `key` has the value `expected`.
fn create_match(key: i32, expected: u32) -> [DefaultNla; 2] {
    let [meta_destination, meta_key, source, operator, data, data_value] = [1, 2, 1, 2, 3, 1];
    let operand = create_nested(data, &[create_attribute(data_value, expected.to_ne_bytes())]);
    [
        create_expression("meta", &[create_number(meta_destination, libc::NFT_REG_1), create_number(meta_key, key)]),
        create_expression(
            "cmp",
            &[create_number(source, libc::NFT_REG_1), create_number(operator, libc::NFT_CMP_EQ), operand],
        ),
    ]
}

/// Creates the chain for forwarded packets. Its first rule marks each packet with a shard index below `shard_count`,
/// which is the same for both directions of a connection.
pub fn create_forward_chain(shard_count: usize) -> io::Result<()> {
    let [table, chain_name, chain_hook, hook_number, hook_priority] = [1, 3, 4, 1, 2];
    create_object(libc::NFT_MSG_NEWTABLE, &[create_string(table, TABLE_NAME)])?;
    let hook = [create_number(hook_number, libc::NF_INET_FORWARD), create_number(hook_priority, 0)];
    let chain =
        [create_string(table, TABLE_NAME), create_string(chain_name, TABLE_NAME), create_nested(chain_hook, &hook)];
    create_object(libc::NFT_MSG_NEWCHAIN, &chain)?;

    let [hash_destination, hash_modulus, hash_type, symmetric_hash, meta_key, meta_source] = [2, 4, 7, 1, 2, 3];
    let hash = [
        create_number(hash_destination, libc::NFT_REG_1),
        create_number(hash_modulus, shard_count as i32),
        create_number(hash_type, symmetric_hash),
    ];
    let set_mark = [create_number(meta_key, libc::NFT_META_MARK), create_number(meta_source, libc::NFT_REG_1)];
    append_rule(&[create_expression("hash", &hash), create_expression("meta", &set_mark)])
}

/// Sends the packets of `shard_index` between two interface groups to the queue `queue_number`. The rule has the
/// `NFQUEUE` target of iptables, because some kernels lack the `queue` expression.
pub fn append_queue_rule(shard_index: usize, groups: [usize; 2], queue_number: u16) -> io::Result<()> {
    let [target_name, target_revision, target_info] = [1, 2, 3];
    let target = [
        create_string(target_name, "NFQUEUE"),
        create_number(target_revision, 0),
        create_attribute(target_info, [&queue_number.to_ne_bytes()[..], &[0; 6]].concat()),
    ];
    let conditions = [
        (libc::NFT_META_MARK, shard_index),
        (libc::NFT_META_IIFGROUP, groups[0]),
        (libc::NFT_META_OIFGROUP, groups[1]),
    ];
    let matches = conditions.into_iter().flat_map(|(key, expected)| create_match(key, expected as u32));
    append_rule(&Vec::from_iter(matches.chain([create_expression("target", &target)])))
}

/// A packet that waits in the kernel for its verdict. It may stand for many wire packets.
pub struct QueuedPacket {
    pub queue_number: u16,
    /// Ids ascend within a queue.
    pub id: u32,
    /// The length of the IP packet.
    pub length: usize,
    /// The start of the IP packet, padded with zeros.
    pub headers: [u8; COPY_SIZE as usize],
}

/// Receives the packets of any number of queues.
pub struct QueueSocket(Socket);

impl QueueSocket {
    /// Needs root, for the size of the receive buffer.
    pub fn open() -> io::Result<Self> {
        let socket = Socket::new(libc::NETLINK_NETFILTER)?;
        setsockopt(&socket, sockopt::RcvBufForce, &RECEIVE_BUFFER_SIZE)?;
        socket.set_no_enobufs(true)?;
        Ok(Self(socket))
    }

    /// Subscribes to a queue without a length limit, which keeps offloaded packets whole.
    pub fn bind_queue(&self, queue_number: u16) -> io::Result<()> {
        let copy_mode = [&COPY_SIZE.to_be_bytes()[..], &[libc::NFQNL_COPY_PACKET as u8]].concat();
        let attributes = [
            create_attribute(libc::NFQA_CFG_CMD, [libc::NFQNL_CFG_CMD_BIND as u8, 0, 0, 0]),
            create_attribute(libc::NFQA_CFG_PARAMS, copy_mode),
            create_number(libc::NFQA_CFG_QUEUE_MAXLEN, i32::MAX),
            create_number(libc::NFQA_CFG_FLAGS, libc::NFQA_CFG_F_GSO),
            create_number(libc::NFQA_CFG_MASK, libc::NFQA_CFG_F_GSO),
        ];
        let request = encode_message(libc::NFNL_SUBSYS_QUEUE, libc::NFQNL_MSG_CONFIG, 0, queue_number, &attributes);
        send_request(&self.0, &request)
    }

    /// Returns the next packet without blocking. Skips error replies: the kernel drops the queued packets of a deleted
    /// interface, and then rejects their verdicts.
    pub fn receive_packet(&self) -> Option<QueuedPacket> {
        let mut buffer = [0; 512];
        loop {
            let length = self.0.recv(&mut buffer, libc::MSG_DONTWAIT).ok()?;
            if let Some(packet) = parse_packet(&buffer[..length]) {
                return Some(packet);
            }
        }
    }

    /// Forwards all packets of the queue up to `last_id`. The receivers' TCP input runs within this call.
    pub fn accept_packets(&self, queue_number: u16, last_id: u32) {
        self.send_verdict(libc::NFQNL_MSG_VERDICT_BATCH, queue_number, libc::NF_ACCEPT, last_id);
    }

    pub fn drop_packet(&self, queue_number: u16, id: u32) {
        self.send_verdict(libc::NFQNL_MSG_VERDICT, queue_number, libc::NF_DROP, id);
    }

    fn send_verdict(&self, kind: i32, queue_number: u16, verdict: i32, id: u32) {
        let header = create_attribute(libc::NFQA_VERDICT_HDR, [verdict.to_be_bytes(), id.to_be_bytes()].concat());
        let request = encode_message(libc::NFNL_SUBSYS_QUEUE, kind, 0, queue_number, &[header]);
        self.0.send(&request, 0).expect("the kernel accepts a short netlink request");
    }
}

impl AsFd for QueueSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

fn parse_packet(message: &[u8]) -> Option<QueuedPacket> {
    let (header, attributes) = message.split_first_chunk::<HEADER_SIZE>()?;
    if i32::from(u16::from_ne_bytes([header[4], header[5]])) != libc::NFNL_SUBSYS_QUEUE << 8 | libc::NFQNL_MSG_PACKET {
        return None;
    }
    let queue_number = u16::from_be_bytes([header[18], header[19]]);
    let mut packet = QueuedPacket { queue_number, id: 0, length: 0, headers: [0; _] };
    for attribute in NlasIterator::new(attributes).ok()? {
        let value = attribute.value();
        match i32::from(attribute.kind_bare()) {
            libc::NFQA_PACKET_HDR => packet.id = u32::from_be_bytes(*value.first_chunk()?),
            // Present only if the copy is shorter than the packet.
            libc::NFQA_CAP_LEN => packet.length = u32::from_be_bytes(*value.first_chunk()?) as usize,
            libc::NFQA_PAYLOAD => {
                packet.length = packet.length.max(value.len());
                packet.headers.get_mut(..value.len())?.copy_from_slice(value);
            }
            _ => {}
        }
    }
    Some(packet)
}
