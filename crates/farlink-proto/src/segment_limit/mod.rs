//! Small TCP segments for a path that drops large packets without an ICMP error: an MTU black hole.

/// The `TCP_MAXSEG` of a path that drops large packets. With its headers, a segment fits IPv6's least MTU of 1,280 bytes.
pub const SMALL_SEGMENT_SIZE: u32 = 1200;
/// The kernel subtracts the TCP options of each packet from the `segment_size` that it reports.
const MAX_OPTIONS_LENGTH: u32 = 40;

/// Returns whether a connection with `segment_size` was dialed with [`SMALL_SEGMENT_SIZE`]. The SYN announces the limit, so
/// the result is the same at both ends.
pub fn is_small_segment_size(segment_size: Option<u32>) -> bool {
    segment_size.is_some_and(|size| (SMALL_SEGMENT_SIZE - MAX_OPTIONS_LENGTH..=SMALL_SEGMENT_SIZE).contains(&size))
}
