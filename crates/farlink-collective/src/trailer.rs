//! The end of every message, with which sender and receiver compare their lengths.

/// An encoded [`WholeData`].
pub type Trailer = [u8; 8];

/// Describes the data of which a message carries a piece. Data of different lengths can have pieces of the same length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct WholeData {
    pub length: usize,
    /// Members that disagree on it have different messages.
    pub piece_count: u16,
}

impl WholeData {
    /// Stands in a notice from a member that knows of such a disagreement. No member has this piece count.
    pub const CONFLICT: Self = Self { length: 0, piece_count: u16::MAX };

    pub fn encode_trailer(self) -> Trailer {
        ((self.length as u64) << 16 | u64::from(self.piece_count)).to_le_bytes()
    }

    pub fn decode_trailer(trailer: Trailer) -> Self {
        let word = u64::from_le_bytes(trailer);
        Self { length: (word >> 16) as usize, piece_count: word as u16 }
    }
}
