//! Framing: a fixed header, checksummed metadata and a payload.

use std::any::Any;
use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use farlink_codec::{ByteOrder, compute_crc};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use super::pool::PooledBuffer;

/// The size of a frame header in bytes.
pub const HEADER_LENGTH: usize = 22;
/// The largest payload of a frame.
pub const MAX_PAYLOAD_LENGTH: usize = 2 << 20;
/// A frame with this payload fits the largest packet of BIG TCP. The rest of a longer one waits for TCP's pacing timer.
pub const BIG_PACKET_LENGTH: usize = 504 << 10;
/// A payload of this length is sealed. A shorter one does not repay a key schedule and three more system calls.
pub const MIN_SEALED_LENGTH: usize = 32 << 10;
/// The most bytes of a message that one step copies or encodes.
pub(crate) const MAX_PIECE_LENGTH: u64 = 512 << 10;
/// The largest metadata of a frame. A report with fragmented rank sets is the largest message.
const MAX_METADATA_LENGTH: usize = 16 << 20;
const SHORT_METADATA_LENGTH: usize = 512;
const ROUTED_FLAG: u8 = 1;
const SEALED_FLAG: u8 = 2;
const CRC_LENGTH: usize = size_of::<u32>();

#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct Header {
    /// `ROUTED_FLAG` and `SEALED_FLAG`.
    flags: u8,
    is_big_endian: u8,
    hop_sequence: U64,
    metadata_length: U32,
    payload_length: U32,
    /// Covers the preceding fields, so that lengths are verified before they are used.
    crc: U32,
}

impl Header {
    fn compute_crc(&self) -> u32 {
        compute_crc(&self.as_bytes()[..HEADER_LENGTH - CRC_LENGTH])
    }
}

/// Invalid data on a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid frame: {0}")]
pub struct WireError(pub(crate) &'static str);

/// An encrypted payload that a relay's driver holds for a frame, possibly in the kernel. It can be sent or opened once.
pub trait Ciphertext: Any + Debug + Send + Sync {
    /// Returns the length, which is also that of the payload.
    fn get_length(&self) -> usize;

    /// Decrypts the payload with the key and the tag in `seal`, or returns `None` if it is not authentic.
    fn open_payload(&self, seal: &[u8]) -> Option<Bytes>;
}

/// Returns the last bytes of the authentication tag in `seal`, which identify one encryption of a payload.
pub(crate) fn get_seal_id(seal: &[u8]) -> Option<[u8; 4]> {
    seal.split_last_chunk::<4>()?.0.last_chunk().copied()
}

/// Names the encryption of a payload by its sender. A receiver that opens the same seal, in the same byte order, has the
/// sender's values, and needs no pass for their CRCs. A hop that opens a payload seals it again under another key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OriginalSeal {
    id: [u8; 4],
    is_big_endian: bool,
}

impl OriginalSeal {
    pub fn describe_seal(id: Option<[u8; 4]>, byte_order: ByteOrder) -> Option<Self> {
        id.map(|id| Self { id, is_big_endian: byte_order == ByteOrder::Big })
    }
}

impl PartialEq for dyn Ciphertext {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::addr_eq(self, other)
    }
}

impl Eq for dyn Ciphertext {}

/// What a process knows of a frame beyond its bytes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LocalState {
    /// The result of [`get_seal_id`] for the seal that has authenticated the payload in this process.
    pub opened_seal_id: Option<[u8; 4]>,
    /// See [`Frame::has_trailer`].
    pub has_trailer: bool,
    /// Whether the payload is sealed although it is short, to test a path for long ones.
    pub forces_seal: bool,
}

/// Frames with the same bytes are equal.
impl PartialEq for LocalState {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for LocalState {}

/// The unit of transmission. On the wire it is [`encode_header`](Self::encode_header), `metadata`, then `payload`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Whether the frame travels from rank to rank. Otherwise it ends at the next hop.
    pub(crate) is_routed: bool,
    /// The current byte order of the payload's values.
    pub(crate) byte_order: ByteOrder,
    /// The order that [`convert_payload`](Self::convert_payload) has yet to give them. It is not on the wire.
    pub(crate) requested_byte_order: Option<ByteOrder>,
    pub(crate) local: LocalState,
    /// Identifies the copies of a control frame between two relays, and the channel between a relay and a forwarder.
    pub(crate) hop_sequence: u64,
    /// The serialized message and its CRC, both from the originator.
    pub metadata: Bytes,
    /// Message data, whose CRCs are in the metadata.
    pub payload: Bytes,
    /// Whether `payload` is only the key, the tag and the length of a ciphertext that travels beside the frame.
    pub is_sealed: bool,
    /// That ciphertext, while the frame is in its sender or in a relay.
    pub ciphertext: Option<Arc<dyn Ciphertext>>,
}

impl Frame {
    pub(crate) fn encode_message(is_routed: bool, message: &impl Serialize) -> Frame {
        Self::encode_parts(is_routed, message, &[])
    }

    /// Returns whether the payload travels beside TLS on a bulk connection.
    pub fn needs_seal(&self) -> bool {
        self.get_payload_length() >= MIN_SEALED_LENGTH || self.local.forces_seal
    }

    /// Returns this frame with other values of the first fields of its message.
    pub(crate) fn replace_prefix<T: Serialize + DeserializeOwned>(&self, prefix: &T) -> Frame {
        let content = &self.metadata[..self.metadata.len() - CRC_LENGTH];
        let (_, suffix) = postcard::take_from_bytes::<T>(content).expect("the message starts with such fields");
        Self::encode_parts(self.is_routed, prefix, suffix)
    }

    fn encode_parts(is_routed: bool, prefix: &impl Serialize, suffix: &[u8]) -> Frame {
        let join_parts = |prefix: &[u8]| [prefix, suffix, &[0; CRC_LENGTH]].concat();
        // Nearly every message is short, and then takes one allocation of the exact length.
        let mut metadata = match postcard::to_slice(prefix, &mut [0; SHORT_METADATA_LENGTH]) {
            Ok(prefix) => join_parts(prefix),
            Err(_) => join_parts(&postcard::to_stdvec(prefix).expect("serialization is infallible")),
        };
        let (content, crc) = metadata.split_last_chunk_mut().expect("the metadata has room for its CRC");
        *crc = compute_crc(content).to_le_bytes();
        let metadata = Bytes::from(metadata);
        Frame {
            is_routed,
            byte_order: ByteOrder::Little,
            requested_byte_order: None,
            local: LocalState::default(),
            hop_sequence: 0,
            metadata,
            payload: Bytes::new(),
            is_sealed: false,
            ciphertext: None,
        }
    }

    /// Verifies the metadata, and deserializes the message or a prefix of it.
    pub(crate) fn decode_message<T: DeserializeOwned>(&self) -> Result<T, WireError> {
        let (content, crc) = self.metadata.split_last_chunk().ok_or(WireError("the metadata has no CRC"))?;
        if compute_crc(content) != u32::from_le_bytes(*crc) {
            return Err(WireError("the metadata fails its CRC"));
        }
        postcard::from_bytes(content).map_err(|_| WireError("the metadata is malformed"))
    }

    /// Returns the bytes that precede the metadata.
    pub fn encode_header(&self) -> [u8; HEADER_LENGTH] {
        assert!(self.requested_byte_order.is_none(), "the driver has not called convert_payload");
        let mut header = Header {
            flags: (u8::from(self.is_routed) * ROUTED_FLAG) | (u8::from(self.is_sealed) * SEALED_FLAG),
            is_big_endian: (self.byte_order == ByteOrder::Big).into(),
            hop_sequence: self.hop_sequence.into(),
            metadata_length: (self.metadata.len() as u32).into(),
            payload_length: (self.payload.len() as u32).into(),
            crc: U32::ZERO,
        };
        header.crc = header.compute_crc().into();
        zerocopy::transmute!(header)
    }

    /// Returns the size on the wire, header included.
    pub fn get_length(&self) -> usize {
        HEADER_LENGTH + self.metadata.len() + self.get_payload_length()
    }

    /// Returns the length of the message data, whether or not it is sealed.
    pub fn get_payload_length(&self) -> usize {
        self.ciphertext.as_ref().map_or(self.payload.len(), |ciphertext| ciphertext.get_length())
    }

    /// Replaces the ciphertext, if there is one, with the message data.
    ///
    /// If it is not authentic, the frame keeps only its length, which flow control has counted, and fails the CRC of its
    /// metadata. The fault may be on any earlier hop, so this connection stays open, as for other corrupt frames.
    pub fn open_payload(&mut self) {
        let Some(ciphertext) = self.ciphertext.take() else { return };
        (self.is_sealed, self.local.opened_seal_id) = (false, get_seal_id(&self.payload));
        self.payload = ciphertext.open_payload(&self.payload).unwrap_or_else(|| {
            let mut metadata = self.metadata.to_vec();
            if let Some((content, crc)) = metadata.split_last_chunk_mut() {
                *crc = (!compute_crc(content)).to_le_bytes();
            }
            self.metadata = metadata.into();
            vec![0; ciphertext.get_length()].into()
        });
    }

    /// Returns whether `original_seal` has authenticated the payload, whose values then have `byte_order`.
    pub(crate) fn has_original_payload(&self, original_seal: Option<OriginalSeal>, byte_order: ByteOrder) -> bool {
        original_seal.is_some() && original_seal == OriginalSeal::describe_seal(self.local.opened_seal_id, byte_order)
    }

    /// Returns whether the next frame of its connection is short and already queued, so that one write can carry both.
    pub fn has_trailer(&self) -> bool {
        self.local.has_trailer
    }

    /// Returns whether the frame travels from rank to rank.
    pub fn is_routed(&self) -> bool {
        self.is_routed
    }
}

/// Cuts a byte stream into frames. Between frames it holds no heap memory.
#[derive(Debug, Default)]
pub struct FrameDecoder {
    header: [u8; HEADER_LENGTH],
    metadata: Vec<u8>,
    payload: PooledBuffer,
    /// The number of bytes of the current frame that have arrived.
    position: usize,
}

impl FrameDecoder {
    /// Consumes all of `input`, and appends the frames that it completes. After an error, close the connection.
    pub fn decode_frames(&mut self, mut input: &[u8], frames: &mut Vec<Frame>) -> Result<(), WireError> {
        while !input.is_empty() {
            if self.position < HEADER_LENGTH {
                if !fill_section(&mut self.header, 0, &mut self.position, &mut input) {
                    break;
                }
                self.allocate_sections()?;
            }
            let payload_start = HEADER_LENGTH + self.metadata.len();
            if fill_section(&mut self.metadata, HEADER_LENGTH, &mut self.position, &mut input)
                && fill_section(self.payload.as_mut(), payload_start, &mut self.position, &mut input)
            {
                let complete = std::mem::take(self);
                let header: Header = zerocopy::transmute!(complete.header);
                frames.push(Frame {
                    is_routed: header.flags & ROUTED_FLAG != 0,
                    is_sealed: header.flags & SEALED_FLAG != 0,
                    ciphertext: None,
                    byte_order: if header.is_big_endian != 0 { ByteOrder::Big } else { ByteOrder::Little },
                    requested_byte_order: None,
                    local: LocalState::default(),
                    hop_sequence: header.hop_sequence.get(),
                    metadata: complete.metadata.into(),
                    payload: complete.payload.into_bytes(),
                });
            }
        }
        Ok(())
    }

    /// Returns the part of the current payload that has not arrived, once the metadata has. A caller may fill its start
    /// and call [`advance_payload`](Self::advance_payload), instead of having the bytes copied.
    pub fn get_missing_payload(&mut self) -> &mut [u8] {
        match self.position.checked_sub(HEADER_LENGTH + self.metadata.len()) {
            Some(offset) => &mut self.payload.as_mut()[offset..],
            None => &mut [],
        }
    }

    /// Consumes the first `length` bytes of the missing payload. Its last byte must be left to `decode_frames`.
    pub fn advance_payload(&mut self, length: usize) {
        assert!(length < self.get_missing_payload().len(), "length {length} would complete the payload");
        self.position += length;
    }

    fn allocate_sections(&mut self) -> Result<(), WireError> {
        let header: Header = zerocopy::transmute!(self.header);
        let metadata_length = header.metadata_length.get() as usize;
        let payload_length = header.payload_length.get() as usize;
        if header.compute_crc() != header.crc.get() {
            return Err(WireError("the header fails its CRC"));
        }
        if metadata_length > MAX_METADATA_LENGTH || payload_length > MAX_PAYLOAD_LENGTH {
            return Err(WireError("a length exceeds its limit"));
        }
        self.metadata = vec![0; metadata_length];
        self.payload = PooledBuffer::allocate(payload_length);
        Ok(())
    }
}

/// Moves bytes from `input` to the section at frame offset `start`, and returns whether the section is complete.
fn fill_section(section: &mut [u8], start: usize, position: &mut usize, input: &mut &[u8]) -> bool {
    let missing = section.get_mut(*position - start..).unwrap_or_default();
    let (copied, remainder) = input.split_at(missing.len().min(input.len()));
    missing[..copied.len()].copy_from_slice(copied);
    *position += copied.len();
    *input = remainder;
    copied.len() == missing.len()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn serialize_frame(frame: &Frame) -> Vec<u8> {
        [&frame.encode_header()[..], &frame.metadata, &frame.payload].concat()
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]
        #[test]
        fn frames_survive_any_segmentation(
            contents in vec((any::<String>(), vec(any::<u8>(), 0..100)), 1..6),
            read_length in 1..200usize,
        ) {
            let expected: Vec<_> = contents
                .into_iter()
                .map(|(message, payload)| Frame { payload: payload.into(), ..Frame::encode_message(true, &message) })
                .collect();
            let stream: Vec<u8> = expected.iter().flat_map(serialize_frame).collect();
            let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
            for input in stream.chunks(read_length) {
                decoder.decode_frames(input, &mut frames).unwrap();
            }
            prop_assert_eq!(frames, expected);
        }
    }

    /// Stands for a ciphertext that any seal opens.
    #[derive(Debug)]
    struct EmptyCiphertext;

    impl Ciphertext for EmptyCiphertext {
        fn get_length(&self) -> usize {
            0
        }

        fn open_payload(&self, _seal: &[u8]) -> Option<Bytes> {
            Some(Bytes::new())
        }
    }

    #[test]
    fn only_the_senders_seal_in_the_senders_byte_order_replaces_the_crcs() {
        let original_seal = OriginalSeal::describe_seal(get_seal_id(&[1; 36]), ByteOrder::Little);
        let plain_frame = Frame::encode_message(true, &"message");
        let open_frame = |seal: [u8; 36]| {
            let ciphertext = Some(Arc::new(EmptyCiphertext) as _);
            let mut frame = Frame { payload: seal.to_vec().into(), ciphertext, ..plain_frame.clone() };
            frame.open_payload();
            frame
        };
        assert!(open_frame([1; 36]).has_original_payload(original_seal, ByteOrder::Little));
        assert!(!open_frame([1; 36]).has_original_payload(original_seal, ByteOrder::Big));
        assert!(!open_frame([2; 36]).has_original_payload(original_seal, ByteOrder::Little));
        assert!([original_seal, None].iter().all(|seal| !plain_frame.has_original_payload(*seal, ByteOrder::Little)));
    }

    #[test]
    fn every_bit_flip_in_header_or_metadata_is_detected() {
        let original = serialize_frame(&Frame::encode_message(false, &"message"));
        for bit_index in 0..original.len() * 8 {
            let mut stream = original.clone();
            stream[bit_index / 8] ^= 1 << (bit_index % 8);
            let mut frames = Vec::new();
            let result = FrameDecoder::default()
                .decode_frames(&stream, &mut frames)
                .and_then(|()| frames[0].decode_message::<String>());
            assert!(result.is_err(), "bit {bit_index}");
        }
    }
}
