//! Times a payload stall of a stream, in which handshakes pass and its bytes do not. It performs no I/O.
//!
//! A socket ends if its bytes get no TCP acknowledgment, so a stall is a series of sockets that deliver nothing in one
//! direction. Both sides see that in the sockets' headers. Congestion ends sockets too, but some of those deliver.

use std::ops::Range;
use std::time::{Duration, Instant};

/// A shorter stall may be that of two sockets that the two sides have dialed at once.
pub(crate) const MIN_STALL_DURATION: Duration = Duration::from_millis(300);
/// The longest life of a socket that delivers nothing. The rest of the time until the next socket is an outage.
const MAX_SOCKET_DURATION: Duration = Duration::from_secs(2);
/// A socket that delivers, and is replaced within this time, shows congestion.
const CONGESTED_SOCKET_DURATION: Duration = Duration::from_secs(4);

/// A value for the output and one for the input.
pub(crate) type Directions<T> = [T; 2];

#[derive(Default)]
pub(crate) struct StallTimer {
    /// The time and the ranges of the last `record_socket`.
    last_socket: Option<(Instant, Directions<Range<u64>>)>,
    durations: Directions<Duration>,
    congestion: Directions<bool>,
}

impl StallTimer {
    /// Records a new socket, its `segment_size`, and the stream offsets of the bytes that have not arrived.
    pub(crate) fn record_socket(&mut self, now: Instant, segment_size: u64, missing_ranges: Directions<Range<u64>>) {
        if let Some((last_time, last_ranges)) = &self.last_socket {
            let elapsed = now - *last_time;
            for (index, (last, range)) in last_ranges.iter().zip(&missing_ranges).enumerate() {
                let is_stalled = !last.is_empty() && last.start == range.start;
                self.durations[index] =
                    if is_stalled { self.durations[index] + elapsed.min(MAX_SOCKET_DURATION) } else { Duration::ZERO };
                // A socket writes its backlog at once, so its first segment then has the full size.
                let has_delivered_segment = !is_stalled && last.start + segment_size <= last.end;
                self.congestion[index] |=
                    has_delivered_segment && (MIN_STALL_DURATION..=CONGESTED_SOCKET_DURATION).contains(&elapsed);
            }
        }
        self.last_socket = Some((now, missing_ranges));
    }

    /// Returns where a short-lived socket has delivered a full-size segment since the last call.
    pub(crate) fn take_congestion(&mut self) -> Directions<bool> {
        std::mem::take(&mut self.congestion)
    }

    /// Ends the stall of each direction in which `congestion` shows that full-size segments pass.
    pub(crate) fn record_congestion(&mut self, congestion: Directions<bool>) {
        self.durations = [0, 1].map(|index| if congestion[index] { Duration::ZERO } else { self.durations[index] });
    }

    /// Returns the duration of the stall at the start of the last socket, less its direction's part of `postponements`,
    /// unless that socket has lasted.
    pub(crate) fn get_duration(&self, now: Instant, postponements: Directions<Duration>) -> Duration {
        let is_recent = self.last_socket.as_ref().is_some_and(|(time, _)| now - *time <= CONGESTED_SOCKET_DURATION);
        let [output, input] = [0, 1].map(|index| self.durations[index].saturating_sub(postponements[index]));
        if is_recent { output.max(input) } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a socket each second, with the first missing offset of each direction.
    fn record_sockets(offsets: impl Iterator<Item = Directions<u64>>) -> StallTimer {
        let (start, mut timer) = (Instant::now(), StallTimer::default());
        for (second, offsets) in (0..).zip(offsets) {
            timer.record_socket(start + Duration::from_secs(second), 1448, offsets.map(|offset| offset..offset + 5000));
        }
        timer
    }

    #[test]
    fn directions_that_progress_in_turn_are_congested_and_not_stalled() {
        let mut timer =
            record_sockets((0..20).map(|index| [index / 2, u64::div_ceil(index, 2)].map(|count| count * 1448)));
        assert_eq!(
            (timer.get_duration(Instant::now(), [Duration::ZERO; 2]), timer.take_congestion()),
            (Duration::from_secs(1), [true, true])
        );
    }

    #[test]
    fn progress_of_the_other_direction_does_not_end_a_stall() {
        let mut timer = record_sockets((0..20).map(|index| [0, index * 1448]));
        let congestion = timer.take_congestion();
        timer.record_congestion(congestion);
        assert_eq!(
            (timer.get_duration(Instant::now(), [Duration::ZERO; 2]), congestion),
            (Duration::from_secs(19), [false, true])
        );
    }
}
