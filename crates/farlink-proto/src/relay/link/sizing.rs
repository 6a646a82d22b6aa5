//! What a link needs of its relay's memory.

use super::SiteLink;
use crate::relay::context::Context;

impl SiteLink {
    /// Returns the bytes that this relay must have in flight to fill the faster direction, while at least one relay of
    /// its site is out of service.
    pub(crate) fn estimate_bytes_in_flight(&self, context: &Context) -> u64 {
        if self.estimate.is_slow() {
            return 0;
        }
        let heartbeats = self.peers.iter().filter(|peer| peer.is_live());
        let heartbeats = heartbeats.filter_map(|peer| peer.get_session().get_heartbeat());
        let inbound_capacity = heartbeats.map(|heartbeat| heartbeat.estimated_capacity).max().unwrap_or(0);
        let capacity = self.estimate.estimate_capacity().max(inbound_capacity as f64);
        let survivor_count = context.job.sites[context.site].relays.len() - 1;
        let relay_count = survivor_count.min(self.estimate.get_controller().get_serving_count()).max(1);
        let round_trip_time = self.estimate.limit_round_trip(self.estimate.get_measurement().round_trip_time);
        (capacity * round_trip_time.as_secs_f64()) as u64 / relay_count as u64
    }
}
