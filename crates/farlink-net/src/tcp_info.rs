//! The kernel's statistics of a TCP connection: `TCP_INFO`.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::time::Duration;

use farlink_proto::{CongestionControl, TcpSample, TransportSample};
use mio::net::TcpStream;
use socket2::SockRef;

/// Byte offsets into `struct tcp_info` of `linux/tcp.h`. The C library's declaration ends before the last six.
const OPTIONS_OFFSET: usize = 5;
const SEND_MSS_OFFSET: usize = 16;
const CONGESTION_WINDOW_OFFSET: usize = 80;
const RETRANSMISSION_COUNT_OFFSET: usize = 100;
const ACKNOWLEDGED_BYTES_OFFSET: usize = 120;
const UNSENT_BYTES_OFFSET: usize = 144;
const DATA_SEGMENT_COUNT_OFFSET: usize = 156;
const DELIVERY_RATE_OFFSET: usize = 160;
const BUFFER_WAIT_OFFSET: usize = 184;
const DUPLICATE_COUNT_OFFSET: usize = 216;
const INFO_LENGTH: usize = DUPLICATE_COUNT_OFFSET + size_of::<u32>();
/// `TCPI_OPT_WSCALE`.
const WINDOW_SCALE_OPTION: u8 = 4;

/// Fields that an older kernel lacks are 0.
#[allow(unsafe_code)]
fn read_tcp_info(stream: &TcpStream) -> Option<[u8; INFO_LENGTH]> {
    let (mut info, mut length) = ([0; INFO_LENGTH], INFO_LENGTH as libc::socklen_t);
    // SAFETY: `info` has `length` writable bytes, and both outlive the call.
    let status = unsafe {
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, info.as_mut_ptr().cast(), &mut length)
    };
    (status == 0).then_some(info)
}

fn classify_congestion_control(stream: &TcpStream) -> CongestionControl {
    static HAS_IDLE_RESTART: LazyLock<bool> = LazyLock::new(|| {
        !std::fs::read("/proc/sys/net/ipv4/tcp_slow_start_after_idle").is_ok_and(|value| value.starts_with(b"0"))
    });
    match SockRef::from(stream).tcp_congestion() {
        Ok(name) if name.starts_with(b"bbr") => CongestionControl::Bbr,
        _ if *HAS_IDLE_RESTART => CongestionControl::LossBasedWithIdleRestart,
        _ => CongestionControl::LossBased,
    }
}

/// A retransmission that the receiver has reported as a duplicate counts as no loss.
pub(crate) fn sample_stream(stream: &TcpStream) -> Option<TransportSample> {
    let info = read_tcp_info(stream)?;
    let read_field =
        |offset: usize| u64::from(u32::from_ne_bytes(*info[offset..].first_chunk().expect("the field is in range")));
    let read_long_field =
        |offset: usize| u64::from_ne_bytes(*info[offset..].first_chunk().expect("the field is in range"));
    let tcp = TcpSample {
        acknowledged_bytes: read_long_field(ACKNOWLEDGED_BYTES_OFFSET),
        has_unsent_bytes: read_field(UNSENT_BYTES_OFFSET) > 0,
        buffer_wait: Duration::from_micros(read_long_field(BUFFER_WAIT_OFFSET)),
        delivery_rate: read_long_field(DELIVERY_RATE_OFFSET),
        congestion_window: read_field(CONGESTION_WINDOW_OFFSET) * read_field(SEND_MSS_OFFSET),
        has_window_scaling: info[OPTIONS_OFFSET] & WINDOW_SCALE_OPTION != 0,
        congestion_control: classify_congestion_control(stream),
    };
    Some(TransportSample {
        sent_packet_count: read_field(DATA_SEGMENT_COUNT_OFFSET),
        lost_packet_count: read_field(RETRANSMISSION_COUNT_OFFSET).saturating_sub(read_field(DUPLICATE_COUNT_OFFSET)),
        tcp: Some(tcp),
    })
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};

    use super::*;

    #[test]
    fn sample_has_the_segments_the_window_and_the_algorithm_of_a_connection() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = TcpStream::from_std(std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let (mut accepted, _) = listener.accept().unwrap();
        SockRef::from(&stream).set_tcp_congestion(b"reno").unwrap();
        assert_eq!(sample_stream(&stream).unwrap().sent_packet_count, 0);
        stream.write_all(&[1]).unwrap();
        accepted.read_exact(&mut [0]).unwrap();
        let sample = sample_stream(&stream).unwrap();
        let tcp = sample.tcp.unwrap();
        assert_eq!(sample.sent_packet_count - sample.lost_packet_count, 1);
        assert!(tcp.has_window_scaling && tcp.congestion_window > 10_000, "{tcp:?}");
        assert_ne!(tcp.congestion_control, CongestionControl::Bbr);
        assert!(!tcp.has_unsent_bytes);
        SockRef::from(&stream).set_nonblocking(true).unwrap();
        while stream.write(&[0; 1 << 16]).is_ok() {}
        let tcp = sample_stream(&stream).unwrap().tcp.unwrap();
        assert!(tcp.has_unsent_bytes && tcp.delivery_rate > 0, "{tcp:?}");
        assert!((2..1 << 24).contains(&tcp.acknowledged_bytes), "{tcp:?}");
    }
}
