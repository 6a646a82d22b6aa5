//! The frames written to a bulk connection that its other end has not yet read.

use std::collections::VecDeque;

use crate::wire::routed::Route;

/// These frames occupy socket memory, and are lost if the connection ends.
#[derive(Default)]
pub(crate) struct Unconfirmed {
    /// Each frame's end offset in the connection, its length, and its route unless it is padding.
    frames: VecDeque<(u64, u64, Option<Route>)>,
    bytes: u64,
    confirmed_offset: u64,
}

impl Unconfirmed {
    pub fn get_bytes(&self) -> u64 {
        self.bytes
    }

    /// Returns the last `read_bytes` of [`confirm_frames`](Self::confirm_frames).
    pub fn get_confirmed_offset(&self) -> u64 {
        self.confirmed_offset
    }

    /// Returns the end offset of the first frame that is longer than `min_length`.
    pub fn find_frame_end(&self, min_length: u64) -> Option<u64> {
        self.frames.iter().find(|(_, length, _)| *length > min_length).map(|(end_offset, ..)| *end_offset)
    }

    pub fn add_frame(&mut self, end_offset: u64, length: u64, route: Option<Route>) {
        self.frames.push_back((end_offset, length, route));
        self.bytes += length;
    }

    /// Releases the frames within the first `read_bytes` of the connection, and returns their total length.
    pub fn confirm_frames(&mut self, read_bytes: u64) -> u64 {
        let count = self.frames.partition_point(|(end_offset, ..)| *end_offset <= read_bytes);
        let released = self.frames.drain(..count).map(|(_, length, _)| length).sum();
        (self.bytes, self.confirmed_offset) = (self.bytes - released, read_bytes);
        released
    }

    pub fn iter_routes(&self) -> impl Iterator<Item = Route> + '_ {
        self.frames.iter().filter_map(|(_, _, route)| *route)
    }
}
