//! IPv4 packets as a TUN device with segmentation offload presents them: a virtio-net header, then one packet that
//! may stand for many wire packets (segments).

use std::net::Ipv4Addr;
use std::ops::Range;

const VIRTIO_HEADER_SIZE: usize = 10;
/// The largest read from a TUN device.
pub const MAX_FRAME_SIZE: usize = VIRTIO_HEADER_SIZE + 65_536;

const TCP: u8 = 6;
const UDP: u8 = 17;
const TCP_FIN: u8 = 0x01;
const TCP_SYN: u8 = 0x02;
const TCP_PSH: u8 = 0x08;
const TCP_HEADER_SIZE: usize = 20;
pub const TCP_OPTION_NOP: u8 = 1;
const TCP_OPTION_WINDOW_SCALE: u8 = 3;

/// Source and destination address, then source and destination port.
pub type Flow = [u8; 12];

/// A parsed view of one frame.
pub struct Packet<'a> {
    frame: &'a [u8],
    /// Offset of the TCP or UDP header in `frame`.
    transport_offset: usize,
    payload_offset: usize,
    segment_payload_size: usize,
}

impl<'a> Packet<'a> {
    /// Returns `None` for anything but a complete IPv4 packet of at least 8 payload bytes.
    pub fn parse(frame: &'a [u8]) -> Option<Self> {
        let ip_header = frame.get(VIRTIO_HEADER_SIZE..VIRTIO_HEADER_SIZE + 20).filter(|header| header[0] >> 4 == 4)?;
        let transport_offset = VIRTIO_HEADER_SIZE + usize::from(ip_header[0] & 0xf).max(5) * 4;
        let transport_header_size =
            if ip_header[9] == TCP { usize::from(frame.get(transport_offset + 12)? >> 4).max(5) * 4 } else { 8 };
        let payload_offset = transport_offset + transport_header_size;
        let payload_size = frame.len().checked_sub(payload_offset)?;
        // The virtio-net header is in native byte order. Its `gso_type` is 0 for a single segment.
        let segment_payload_size =
            if frame[1] == 0 { payload_size } else { usize::from(u16::from_ne_bytes([frame[4], frame[5]])) };
        Some(Self { frame, transport_offset, payload_offset, segment_payload_size: segment_payload_size.max(1) })
    }

    fn get_ip_header(&self) -> &[u8] {
        &self.frame[VIRTIO_HEADER_SIZE..self.transport_offset]
    }

    pub fn get_destination(&self) -> Ipv4Addr {
        let header = self.get_ip_header();
        Ipv4Addr::new(header[16], header[17], header[18], header[19])
    }

    pub fn get_flow(&self) -> Flow {
        let mut flow = Flow::default();
        flow[..8].copy_from_slice(&self.get_ip_header()[12..20]);
        flow[8..].copy_from_slice(&self.frame[self.transport_offset..][..4]);
        flow
    }

    /// Returns whether a stateful firewall admits this packet without an entry for its flow.
    pub fn is_flow_start(&self) -> bool {
        self.get_ip_header()[9] != TCP || self.frame[self.transport_offset + 13] & TCP_SYN != 0
    }

    pub fn is_udp(&self) -> bool {
        self.get_ip_header()[9] == UDP
    }

    /// Returns the range of a SYN's window scale option in the frame. The checksum is offloaded, so it may be overwritten.
    pub fn find_window_scale_option(&self) -> Option<Range<usize>> {
        let headers = &self.frame[..self.payload_offset];
        let mut offset = self.is_flow_start().then_some(self.transport_offset + TCP_HEADER_SIZE)?;
        loop {
            match *headers.get(offset..)? {
                [TCP_OPTION_WINDOW_SCALE, 3, _, ..] => return Some(offset..offset + 3),
                [TCP_OPTION_NOP, ..] => offset += 1,
                [_, length @ 2..=u8::MAX, ..] => offset += usize::from(length),
                _ => return None,
            }
        }
    }

    pub fn get_segment_count(&self) -> usize {
        (self.frame.len() - self.payload_offset).div_ceil(self.segment_payload_size).max(1)
    }

    /// Returns the IP size of the segment at `index`.
    pub fn get_segment_size(&self, index: usize) -> usize {
        self.payload_offset - VIRTIO_HEADER_SIZE + self.get_payload(index..index + 1).len()
    }

    fn get_payload(&self, segments: Range<usize>) -> &[u8] {
        let payload = &self.frame[self.payload_offset..];
        &payload
            [segments.start * self.segment_payload_size..payload.len().min(segments.end * self.segment_payload_size)]
    }

    /// Builds the frame that holds only `segments`. The transport checksum stays as it is: an offloaded frame is
    /// marked as partially checksummed, and the receiving kernel does not verify those.
    pub fn extract_segments(&self, segments: Range<usize>) -> Vec<u8> {
        let mut frame = [&self.frame[..self.payload_offset], self.get_payload(segments.clone())].concat();
        let (ip_header, transport) = frame[VIRTIO_HEADER_SIZE..].split_at_mut(self.get_ip_header().len());
        let transport_size = transport.len() as u16;
        let ip_size = ip_header.len() as u16 + transport_size;
        ip_header[2..4].copy_from_slice(&ip_size.to_be_bytes());
        ip_header[10..12].fill(0);
        let checksum = compute_ip_checksum(ip_header);
        ip_header[10..12].copy_from_slice(&checksum.to_be_bytes());
        match ip_header[9] {
            TCP => {
                let sequence = u32::from_be_bytes([transport[4], transport[5], transport[6], transport[7]]);
                let sequence = sequence.wrapping_add((segments.start * self.segment_payload_size) as u32);
                transport[4..8].copy_from_slice(&sequence.to_be_bytes());
                if segments.end < self.get_segment_count() {
                    transport[13] &= !(TCP_FIN | TCP_PSH);
                }
            }
            UDP => transport[4..6].copy_from_slice(&transport_size.to_be_bytes()),
            _ => {}
        }
        frame
    }
}

/// RFC 1071.
fn compute_ip_checksum(header: &[u8]) -> u16 {
    let sum: u32 = header.chunks(2).map(|word| u32::from(u16::from_be_bytes([word[0], word[1]]))).sum();
    let folded = (sum & 0xffff) + (sum >> 16);
    !((folded & 0xffff) + (folded >> 16)) as u16
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SEQUENCE: u32 = u32::MAX - 1000;

    fn create_tcp_frame(payload: &[u8], segment_payload_size: u16) -> Vec<u8> {
        let mut frame = vec![0; VIRTIO_HEADER_SIZE + 40];
        frame[1] = 1;
        frame[4..6].copy_from_slice(&segment_payload_size.to_ne_bytes());
        let ip = &mut frame[VIRTIO_HEADER_SIZE..];
        (ip[0], ip[9], ip[32], ip[33]) = (0x45, TCP, 0x50, TCP_FIN);
        ip[24..28].copy_from_slice(&SEQUENCE.to_be_bytes());
        [&frame, payload].concat()
    }

    proptest! {
        #[test]
        fn extracted_segments_form_a_valid_packet(
            payload in prop::collection::vec(any::<u8>(), 1..20_000),
            segment_payload_size in 500..9000u16,
            bounds in any::<[prop::sample::Index; 2]>(),
        ) {
            let frame = create_tcp_frame(&payload, segment_payload_size);
            let packet = Packet::parse(&frame).unwrap();
            let [first, last] = bounds.map(|index| index.index(packet.get_segment_count()));
            let segments = first.min(last)..first.max(last) + 1;
            let expected: Vec<u8> =
                payload.chunks(segment_payload_size.into()).collect::<Vec<_>>()[segments.clone()].concat();
            let offset = segments.start as u32 * u32::from(segment_payload_size);

            let extracted = packet.extract_segments(segments.clone());
            let ip = &extracted[VIRTIO_HEADER_SIZE..];
            prop_assert_eq!(&ip[40..], expected);
            prop_assert_eq!(&ip[2..4], (ip.len() as u16).to_be_bytes());
            prop_assert_eq!(compute_ip_checksum(&ip[..20]), 0);
            prop_assert_eq!(&ip[24..28], SEQUENCE.wrapping_add(offset).to_be_bytes());
            prop_assert_eq!(ip[33] == TCP_FIN, segments.end == packet.get_segment_count());
        }

        #[test]
        fn arbitrary_frames_never_panic(mut frame in prop::collection::vec(any::<u8>(), 20..100), is_tcp: bool) {
            frame[VIRTIO_HEADER_SIZE] = 0x40 | frame[VIRTIO_HEADER_SIZE] & 7;
            if is_tcp {
                frame[VIRTIO_HEADER_SIZE + 9] = TCP;
            }
            if let Some(packet) = Packet::parse(&frame) {
                let _ = (packet.get_flow(), packet.is_flow_start(), packet.find_window_scale_option());
                let extracted = packet.extract_segments(0..packet.get_segment_count());
                prop_assert_eq!(extracted.len(), frame.len());
            }
        }
    }
}
