//! Sends heartbeats to peers, and takes the clock samples and the confirmed byte counts from theirs.

use std::ops::Range;
use std::time::Duration;

use super::{PROGRESS_LENGTH, SUSPICION_TIMEOUT};
use crate::relay::RelayEngine;
use crate::relay::api::RelayEvent;
use crate::wire::INITIAL_BYTE_COUNT;
use crate::wire::hop::{PeerHeartbeat, PeerMessage, SourceReport, encode_hop_message};
use crate::{ConnectError, Time, WireError};

/// Heartbeats that arrive closer together than this were held up on the way.
const HEARTBEAT_BURST_GAP: Duration = Duration::from_millis(1);

impl RelayEngine {
    pub(super) fn handle_peer_heartbeat(
        &mut self,
        now: Time,
        relay: usize,
        heartbeat: PeerHeartbeat,
    ) -> Result<(), WireError> {
        let own_index = self.relay - self.job.sites[self.site].relays.start;
        let own_count = heartbeat.sources.get(own_index).ok_or(WireError("a heartbeat lacks a source"))?.read_bytes;
        let site_count = heartbeat.sources.iter().fold(0u64, |sum, source| sum.wrapping_add(source.read_bytes));
        let peer = &mut self.peers[relay];
        let (site, old_rating) = (peer.site, peer.rate_path());
        let timestamp = heartbeat.timestamp;
        let send_time = timestamp.get_send_time(now);
        // Probes go to one relay of this site at a time, and a rank may not use that one.
        let site_input_time =
            send_time.zip(heartbeat.progress_age_milliseconds).map(|(time, age)| time - Duration::from_millis(age));
        peer.session.clock.observe_timestamp(now, &timestamp);
        peer.session.delay.add_sample(now, timestamp.sender_time);
        let window = self.links[site].get_measurement_window();
        peer.session.delivery.add_sample(timestamp.sender_time, [own_count, site_count], window);
        // The heartbeats that an outage or a pause delayed arrive together. They count once, and within a limit.
        let is_separate = now - std::mem::replace(&mut peer.session.heartbeat_time, now) > HEARTBEAT_BURST_GAP;
        if let Some(sample) = send_time.map(|send_time| now - send_time).filter(|_| is_separate) {
            let minimum = peer.session.stable_round_trip.add_sample(now, sample).or(peer.session.min_round_trip_time);
            peer.session.min_round_trip_time = Some(minimum.map_or(sample, |minimum| minimum.min(sample)));
            let smooth = |old: Duration| (7 * old + sample.min(2 * old + SUSPICION_TIMEOUT / 10)) / 8;
            peer.round_trip_time = Some(peer.round_trip_time.map_or(sample.min(SUSPICION_TIMEOUT * 3), smooth));
        }
        if peer.live_since.is_none() {
            peer.live_since = Some(now);
            peer.session.silence_time = peer.session.heartbeat.as_ref().and_then(|old| old.timestamp.receiver_time);
            peer.streams.values_mut().for_each(|stream| stream.progress_time = now);
            peer.needs_greeting = true;
            self.schedule_tick(now);
            self.push_event(RelayEvent::PeerUp { relay });
        }

        let peer = &mut self.peers[relay];
        let mut has_progress = false;
        let mut half_open = Vec::new();
        for (connection, stream) in &mut peer.streams {
            let Some(&(_, count)) = heartbeat.stream_counts.iter().find(|(id, _)| *id == stream.id) else {
                // The peer has closed it, and the reset was lost.
                half_open.extend((heartbeat.is_complete && stream.is_listed).then_some(*connection));
                continue;
            };
            stream.is_listed = true;
            if count > stream.confirmed_bytes {
                (stream.confirmed_bytes, stream.progress_time) = (count, now);
                peer.unconfirmed_bytes -= stream.unconfirmed.confirm_frames(count);
                let (write_time, length) = stream.last_write;
                if let Some(round_trip_time) = peer.session.min_round_trip_time
                    && let Some(input_age) = heartbeat.get_bulk_input_age()
                    && now - input_age >= write_time
                    && stream.unconfirmed.get_bytes() == 0
                    && length >= PROGRESS_LENGTH
                {
                    let duration = now - input_age - round_trip_time - write_time;
                    self.links[site].throttle.handle_transit(length, duration);
                    self.links[site].controller.handle_transit(now, length, duration);
                }
                has_progress |= count >= INITIAL_BYTE_COUNT + PROGRESS_LENGTH;
            }
        }
        let old_sources = peer.session.heartbeat.iter().flat_map(|old| &old.sources);
        let has_lost_source =
            old_sources.zip(&heartbeat.sources).any(|(old, new)| new.may_have_lost_frames && !old.may_have_lost_frames);
        self.disruption_count += u64::from(has_lost_source);
        peer.session.heartbeat = Some(heartbeat);
        if has_progress {
            // The streams were stalled by an outage, not by a slow link, so those that still are can be replaced.
            if peer.needs_probe && !self.links[site].is_slow() {
                peer.stall_backoff.0 = 0;
            }
            (peer.confirmation_time, peer.needs_probe) = (now, false);
        }
        if has_lost_source || peer.rate_path() != old_rating {
            self.invalidate_routes(now);
        }
        for connection in half_open {
            self.statistics.replaced_connections += 1;
            self.close_peer_connection(now, connection, ConnectError::Timeout);
        }
        let peer = &mut self.peers[relay];
        peer.session.two_way_time = peer.find_two_way_time();
        let evidence_time = peer.session.two_way_time.min(peer.session.bulk_arrival_time.max(site_input_time));
        self.record_evidence(now, site, evidence_time);
        if let Some(send_time) = send_time {
            let peer = &self.peers[relay];
            let progress_time = peer.session.two_way_time.min(peer.find_delivery_time());
            if let Some(time) = progress_time.filter(|time| Some(*time) > self.links[site].progress_time) {
                self.record_progress(now, site, time);
            }
            self.replace_stalled_streams(now, relay, send_time);
            self.free_stream_for_probe(now, relay, send_time);
        }
        self.update_rate(now, site);
        self.dispatch_frames(now, site);
        Ok(())
    }

    /// With `is_complete`, the heartbeat has the counts of all streams, in case an earlier one was lost.
    pub(in crate::relay) fn send_peer_heartbeats(&mut self, now: Time, site: usize, is_complete: bool) {
        self.links[site].select_heartbeat_connections(now);
        self.send_heartbeats_to(now, site, self.job.sites[site].relays.clone(), is_complete);
    }

    /// Sends a heartbeat and a report to one peer. Sending them to all for each new connection would fill a slow link.
    pub(super) fn send_greeting(&mut self, now: Time, relay: usize) {
        self.links[self.peers[relay].site].control.connection_index = None;
        self.send_heartbeats_to(now, self.peers[relay].site, relay..relay + 1, true);
        self.send_peer_control(relay, self.encode_report(now, relay), true);
    }

    fn send_heartbeats_to(&mut self, now: Time, site: usize, recipients: Range<usize>, is_complete: bool) {
        let relays = self.job.sites[site].relays.clone();
        let describe_source = |relay: usize| {
            let peer = &self.peers[relay];
            let capacity =
                peer.session.heartbeat.as_ref().filter(|_| peer.is_live()).map_or(0, |heartbeat| heartbeat.capacity);
            SourceReport {
                may_have_lost_frames: peer.may_have_lost_frames(now, &self.links[site]),
                is_serving: peer.rate_peer() == Some(0),
                read_bytes: peer.read_bytes,
                capacity,
            }
        };
        let sources: Vec<_> = relays.map(describe_source).collect();
        let free_bytes =
            self.budget.inbound.saturating_sub(self.delivery_bytes) / self.list_remote_sites().count() as u64;
        let window = self.budget.compute_window(&self.links[site]).min(free_bytes)
            / sources.iter().filter(|source| source.is_serving).count().max(1) as u64;
        let window = if self.carries_only_probes(now, site) { 0 } else { window };
        for relay in recipients {
            let peer = &mut self.peers[relay];
            let mut stream_counts = Vec::new();
            for (connection, stream) in &mut peer.streams {
                let count = self.table.get_counts(Some(*connection)).read;
                if std::mem::replace(&mut stream.reported_bytes, count) != count || is_complete {
                    stream_counts.push((stream.id, count));
                }
            }
            let has_payload = || peer.streams.values().any(|stream| stream.unconfirmed.iter_routes().next().is_some());
            let heartbeat = PeerHeartbeat {
                timestamp: peer.session.clock.create_timestamp(now),
                echo_time: peer.session.heartbeat.as_ref().map(|heartbeat| heartbeat.timestamp.sender_time),
                is_draining: self.drain.is_requested(),
                has_acknowledged_drain: peer.is_draining() && !has_payload(),
                queue_delay: peer.session.delay.get_queue_delay().saturating_sub(self.scheduling_delay),
                stream_counts,
                is_complete,
                bulk_input_age_microseconds: peer.session.bulk_arrival_time.map(|time| (now - time).as_micros() as u64),
                progress_age_milliseconds: self.links[site].progress_time.map(|time| (now - time).as_millis() as u64),
                window,
                stream_count: self.links[site].get_stream_count(),
                heartbeat_period: self.links[site].get_heartbeat_period(),
                capacity: self.links[site].controller.get_capacity() as u64,
                sources: sources.clone(),
            };
            if !peer.controls.is_empty() {
                self.send_peer_control(relay, encode_hop_message(&PeerMessage::Heartbeat(heartbeat)), true);
            }
        }
    }
}
