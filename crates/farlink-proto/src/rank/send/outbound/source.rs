//! The data of an outstanding message, which the engine shares with the tasks that read it.

use std::ops::Range;
use std::sync::Arc;

use farlink_codec::Layout;

use crate::rank::api::{Error, OperationId, RankEvent, SendBuffer};
use crate::rank::receive::sink::Piece;
use crate::rank::send::short::ShortPayload;
use crate::wire::frame::MAX_PIECE_LENGTH;
use crate::wire::pool::PooledBuffer;

type SharedBuffer = Arc<Box<dyn SendBuffer>>;

#[derive(Clone)]
pub(crate) enum Source {
    /// The caller's buffer. The send completes when it is returned.
    Caller(OperationId, SharedBuffer),
    /// Ascending pieces that cover the unacknowledged data: a copy, or the blocks that compression retains.
    Pieces(Arc<[Piece]>),
    /// A copy of a short message, which needs no allocation.
    Short(ShortPayload),
}

impl Source {
    pub fn new(operation: OperationId, buffer: Box<dyn SendBuffer>) -> Self {
        Self::Caller(operation, Arc::new(buffer))
    }

    pub fn read_range(&self, mut offset: u64, mut destination: &mut [u8]) {
        let pieces = match self {
            Self::Caller(_, buffer) => return buffer.read_range(offset, destination),
            Self::Short(payload) => {
                return destination.copy_from_slice(&payload[offset as usize..][..destination.len()]);
            }
            Self::Pieces(pieces) => pieces,
        };
        let mut pieces = pieces[pieces.partition_point(|(start, _)| *start <= offset) - 1..].iter();
        while !destination.is_empty() {
            let (start, bytes) = pieces.next().expect("the pieces cover the unacknowledged data");
            let part = &bytes[(offset - start) as usize..];
            let length = part.len().min(destination.len());
            destination.split_off_mut(..length).expect("length fits").copy_from_slice(&part[..length]);
            offset += length as u64;
        }
    }

    /// See [`SendBuffer::visit_range`].
    pub fn visit_range(&self, range: Range<u64>, visit: &mut dyn FnMut(&[u8])) -> bool {
        let pieces = match self {
            Self::Caller(_, buffer) => return buffer.visit_range(range, visit),
            Self::Short(payload) => return payload.get(range.start as usize..range.end as usize).map(visit).is_some(),
            Self::Pieces(pieces) => pieces,
        };
        let (start, bytes) = &pieces[pieces.partition_point(|(start, _)| *start <= range.start) - 1];
        bytes.get((range.start - start) as usize..(range.end - start) as usize).map(visit).is_some()
    }

    pub fn copy_range(&self, layout: &Layout, mut range: Range<u64>) -> Source {
        if !range.is_empty() && range.end <= size_of::<ShortPayload>() as u64 {
            let mut payload = [0; _];
            self.read_range(range.start, &mut payload[range.start as usize..range.end as usize]);
            return Self::Short(payload);
        }
        Self::Pieces(std::iter::from_fn(|| self.copy_piece(layout, &mut range)).collect())
    }

    /// Copies and removes the start of `range`, in a size that the buffer pool recycles.
    fn copy_piece(&self, layout: &Layout, Range { start, end }: &mut Range<u64>) -> Option<Piece> {
        let limit = *start + MAX_PIECE_LENGTH;
        let piece_end = if *end <= limit { *end } else { layout.align_down(limit) };
        let offset = std::mem::replace(start, piece_end);
        (offset < *end).then(|| {
            let mut bytes = PooledBuffer::allocate((piece_end - offset) as usize);
            self.read_range(offset, bytes.as_mut());
            (offset, bytes.into_bytes())
        })
    }
}

/// A send that has ended. It completes once no task can read its buffer.
pub(crate) struct EndedSend {
    pub operation: OperationId,
    pub result: Result<(), Error>,
    pub buffer: SharedBuffer,
}

impl EndedSend {
    pub fn try_complete(self) -> Result<RankEvent, Self> {
        let Self { operation, result, buffer } = self;
        match Arc::try_unwrap(buffer) {
            Ok(buffer) => Ok(RankEvent::SendCompleted { operation, result, buffer }),
            Err(buffer) => Err(Self { operation, result, buffer }),
        }
    }
}

/// Replaces the caller's buffer of a message with a copy.
pub(crate) struct CopyTask {
    /// The peer and the sequence number.
    pub(super) id: (u32, u64),
    pub(super) source: Source,
    pub(super) layout: Layout,
    /// The bytes that `pieces` still lacks.
    pub(super) range: Range<u64>,
    pub(super) pieces: Vec<Piece>,
}

impl CopyTask {
    pub fn get_peer(&self) -> u32 {
        self.id.0
    }

    /// Returns whether the copy is complete.
    pub fn copy_next_piece(&mut self) -> bool {
        if let Source::Caller(..) = self.source {
            self.pieces.extend(self.source.copy_piece(&self.layout, &mut self.range));
            if !self.range.is_empty() {
                return false;
            }
            self.source = Source::Pieces(std::mem::take(&mut self.pieces).into());
        }
        true
    }
}
