//! The description of a link's transport for operators.

use farlink_proto::{CongestionControl, LinkStatus, StreamLimit, TransportReason, TransportStatus};
use serde::Serialize;

/// The protocol of one direction of a link, and what limits its streams.
#[derive(Clone, Debug, Serialize)]
pub struct TransportHealth {
    /// The report of the relay whose streams are limited most.
    #[serde(flatten)]
    pub status: TransportStatus,
    /// The same in words.
    pub description: String,
}

impl TransportHealth {
    /// Combines the reports of a site's relays on one link.
    pub fn evaluate_links<'a>(links: impl IntoIterator<Item = &'a LinkStatus>) -> Self {
        let statuses = links.into_iter().map(|link| link.transport);
        let rank_status = |status: &TransportStatus| (status.is_short_of_streams, status.stream_limit, status.reason);
        let status = statuses.max_by_key(rank_status).unwrap_or_default();
        Self { status, description: describe_transport(&status) }
    }

    /// Returns what an operator can do about a limit that the relays cannot remove.
    pub fn find_advice(&self) -> Option<&'static str> {
        match (self.status.reason, self.status.stream_limit) {
            (TransportReason::UdpBlocked, Some(_)) => Some("open the port of each wan_address for UDP too"),
            _ if self.status.is_short_of_streams => Some("remove that limit, or add relays"),
            _ => None,
        }
    }
}

fn describe_transport(status: &TransportStatus) -> String {
    let reason = match status.reason {
        TransportReason::Configured => "as bulk_transport requires",
        TransportReason::TcpSuffices => "which costs the least processor time",
        TransportReason::SlowLink => "because the link is slow",
        TransportReason::SlowStart => "with UDP during its slow start after an idle period",
        TransportReason::TcpLimited => "because TCP is limited",
        TransportReason::UdpSlower => "because UDP has delivered less",
        TransportReason::TcpTrial => "to compare it with UDP",
        TransportReason::UdpBlocked => "because UDP does not pass",
    };
    let protocol = if status.uses_udp { "UDP" } else { "TCP" };
    let mut parts = vec![format!("{protocol}, {reason}")];
    let loss = format!("{}% of the packets", f64::from(status.loss_per_million) / 1e4);
    parts.extend(match status.stream_limit {
        Some(StreamLimit::NoWindowScaling) => Some(
            "a firewall or a gateway disables window scaling, which limits a TCP stream to 64 KiB in flight".into(),
        ),
        Some(StreamLimit::Loss) => Some(format!("random loss or a policer drops {loss}")),
        Some(StreamLimit::Window) => Some("a window or a socket buffer limits each TCP stream".into()),
        None => None,
    });
    if status.loss_per_million > 0 && status.stream_limit != Some(StreamLimit::Loss) {
        parts.push(format!("{loss} are lost"));
    }
    if status.congestion_control.is_some_and(|algorithm| algorithm != CongestionControl::Bbr) {
        parts.push("BBR is refused or not selected".into());
    }
    let shortage = if status.is_short_of_streams { ", the maximum, which limits the link" } else { "" };
    parts.push(format!("{} streams for each pair of relays{shortage}", status.streams_per_peer));
    parts.join("; ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn description_names_the_protocol_the_reason_and_each_limit() {
        let status = TransportStatus {
            uses_udp: false,
            reason: TransportReason::UdpBlocked,
            loss_per_million: 1200,
            congestion_control: Some(CongestionControl::LossBased),
            stream_limit: Some(StreamLimit::Loss),
            streams_per_peer: 256,
            is_short_of_streams: true,
        };
        let expected = "TCP, because UDP does not pass; random loss or a policer drops 0.12% of the packets; BBR is refused \
                        or not selected; 256 streams for each pair of relays, the maximum, which limits the link";
        let health = TransportHealth { status, description: describe_transport(&status) };
        assert_eq!(health.description, expected);
        assert!(health.find_advice().is_some_and(|advice| advice.contains("UDP")));
        assert_eq!(TransportHealth::evaluate_links([]).find_advice(), None);
    }
}
