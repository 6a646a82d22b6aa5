//! The bulk frames that wait for the pacer. Urgent ones pass the others, which keep half of the link.

use std::collections::{VecDeque, vec_deque};

use crate::Frame;
use crate::wire::routed::Route;

/// The frames in the order of their transmission. The frames of each kind keep their order.
#[derive(Default)]
pub(super) struct FrameQueue {
    entries: VecDeque<(Route, Frame)>,
    queued_bytes: u64,
    /// No frame from this index on is urgent.
    urgent_end: usize,
    /// The urgent bytes that have passed the frame at `urgent_end`, less the bytes of the other frames that precede it.
    passing_length: usize,
}

impl FrameQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn get_queued_bytes(&self) -> u64 {
        self.queued_bytes
    }

    pub fn iter_entries(&self) -> vec_deque::Iter<'_, (Route, Frame)> {
        self.entries.iter()
    }

    pub fn add_frame(&mut self, route: Route, frame: Frame) {
        self.queued_bytes += frame.get_length() as u64;
        if !route.is_urgent {
            return self.entries.push_back((route, frame));
        }
        while let Some((_, next)) = self.entries.get(self.urgent_end)
            && let Some(remainder) = self.passing_length.checked_sub(next.get_length())
        {
            (self.urgent_end, self.passing_length) = (self.urgent_end + 1, remainder);
        }
        let is_passing = self.urgent_end < self.entries.len();
        self.passing_length = if is_passing { self.passing_length + frame.get_length() } else { 0 };
        self.entries.insert(self.urgent_end, (route, frame));
        self.urgent_end += 1;
    }

    pub fn remove_frame(&mut self, index: usize) -> Option<(Route, Frame)> {
        let (route, frame) = self.entries.remove(index)?;
        self.queued_bytes -= frame.get_length() as u64;
        if index < self.urgent_end {
            self.urgent_end -= 1;
        } else {
            self.passing_length = self.passing_length.saturating_sub(frame.get_length());
        }
        Some((route, frame))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::relay::link::sender::create_padding;

    /// `source` identifies the frame, which is urgent from 100 on.
    fn add_frame(queue: &mut FrameQueue, source: u32) {
        let route = Route { is_urgent: source >= 100, ..Route::for_join(Default::default(), source, 0) };
        queue.add_frame(route, create_padding(if route.is_urgent { 5000 } else { 10_000 }));
    }

    #[test]
    fn urgent_frames_pass_the_others_with_half_of_the_bytes() {
        let mut queue = FrameQueue::default();
        (0..4).chain(100..105).for_each(|source| add_frame(&mut queue, source));
        let sources = Vec::from_iter(std::iter::from_fn(|| queue.remove_frame(0)).map(|(route, _)| route.source));
        assert_eq!((sources, queue.get_queued_bytes()), (vec![100, 101, 0, 102, 103, 1, 104, 2, 3], 0));
    }

    #[test]
    fn urgent_frames_that_arrive_singly_do_not_starve_the_others() {
        let mut queue = FrameQueue::default();
        (0..3).for_each(|source| add_frame(&mut queue, source));
        let exchange_frame = |source| {
            add_frame(&mut queue, source);
            queue.remove_frame(0).unwrap().0.source
        };
        assert_eq!(Vec::from_iter((100..109).map(exchange_frame)), [100, 101, 0, 102, 103, 1, 104, 105, 2]);
    }
}
