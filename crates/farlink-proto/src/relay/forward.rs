//! Routed frames in a relay: the next hop, byte-order conversion and notices of drops.

use bytes::Bytes;

use super::RelayEngine;
use super::run::ranks::deliver_control_frame;
use crate::defect::Defect;
use crate::wire::routed::{
    Acknowledgment, Body, JOIN_RUN_ID, JoinMessage, Route, RunKey, Transfer, encode_routed_frame,
};
use crate::{Cause, Frame, Lane, Time, WireError};

/// The previous hop of a routed frame.
pub(crate) enum FrameSender {
    Rank(RunKey, u32),
    /// A relay of another site, by its index in the job.
    Peer(usize),
}

impl RelayEngine {
    pub(crate) fn forward_frame(&mut self, now: Time, frame: Frame, sender: FrameSender) -> Result<(), WireError> {
        let route: Route = frame.decode_message()?;
        let peer = match sender {
            FrameSender::Peer(relay) => Some(relay),
            FrameSender::Rank(key, rank) if (key, rank) == (route.run_key, route.source) => None,
            FrameSender::Rank(..) => return Err(WireError("the frame is misrouted")),
        };
        let result = self.with_slot(route.run_key, |engine| engine.check_and_route_frame(now, route, frame, peer));
        result.unwrap_or_else(|| {
            self.context.drop_frame(route, false);
            Ok(())
        })
    }

    fn check_and_route_frame(
        &mut self,
        now: Time,
        route: Route,
        frame: Frame,
        peer: Option<usize>,
    ) -> Result<(), WireError> {
        let is_local = self.context.job.sites[self.context.site].ranks.contains(&route.destination);
        if route.source.max(route.destination) >= self.context.job.get_world_size() || (peer.is_some() && !is_local) {
            return Err(WireError("the frame is misrouted"));
        }
        self.route_frame(now, route, frame, peer.unwrap_or(self.context.relay))
    }

    /// `source_relay` is the first relay of the frame's path.
    fn route_frame(&mut self, now: Time, route: Route, frame: Frame, source_relay: usize) -> Result<(), WireError> {
        let site = self.context.job.find_site_of_rank(route.destination);
        if site == self.context.site {
            let (route, frame) = self.answer_query_for_exited_rank(route, &frame).unwrap_or((route, frame));
            return self.deliver_frame(now, route, frame, source_relay);
        }
        let length = frame.get_length() as u64;
        if Defect::AcknowledgeAtRelay.is_active() {
            self.answer_source(now, route, |transmission| {
                let acknowledgments = vec![Acknowledgment {
                    transmission,
                    refused: Vec::new(),
                    held: Vec::new(),
                    retained_step_counts: Vec::new(),
                }];
                Body::Transfer(Transfer { acknowledgments, ..Transfer::default() })
            });
        }
        let index = self.find_link_index(site);
        let (context, link) = (&mut self.context, &mut self.links[index]);
        if route.lane == Lane::Control {
            self.loan_pool.record_frame(now);
            link.forward_control_frame(now, context, route, frame);
            self.record_held_bytes();
        } else if link.queue_bulk_frame(context, route, frame) {
            self.slot.attachments.grants.record_frame(
                now,
                site,
                length + u64::from(route.saved_length),
                link.get_rate(),
            );
            context.statistics.saved_bytes += u64::from(route.saved_length);
            self.record_held_bytes();
            self.dispatch_frames(now, index);
        }
        Ok(())
    }

    /// Returns the answer to `frame` if it asks for the contact of a rank whose exit has been reported.
    fn answer_query_for_exited_rank(&self, route: Route, frame: &Frame) -> Option<(Route, Frame)> {
        if route.run_id != JOIN_RUN_ID {
            return None;
        }
        let Ok((_, Body::Join(JoinMessage::Contact { run_id, contact: None }))) =
            frame.decode_message::<(Route, Body)>()
        else {
            return None;
        };
        let (run, rank) = (self.slot.membership.runs.get_run(run_id)?, route.destination);
        // Only a leader's declared failure shows that a process which this relay has not heard in the run belonged to it.
        let has_rank = |cause: &Cause| matches!(cause, Cause::ManyFailed { ranks, .. } if ranks.contains(rank));
        let has_exited_in_join =
            self.slot.attachments.get_attachment(rank).is_some_and(|process| process.has_unjoined_exit)
                && run.run_log.failures.iter().any(|failure| has_rank(&failure.cause));
        (run.exited_ranks.contains(rank) || has_exited_in_join).then(|| {
            let reverse = Route::for_join(route.run_key, route.destination, route.source);
            (reverse, encode_routed_frame(reverse, &Body::Join(JoinMessage::ReportedExit { run_id }), Bytes::new()))
        })
    }

    fn deliver_frame(
        &mut self,
        now: Time,
        route: Route,
        mut frame: Frame,
        source_relay: usize,
    ) -> Result<(), WireError> {
        let attachment = self.slot.attachments.get_attachment(route.destination);
        let Some((connection, attachment)) =
            attachment.and_then(|attachment| Some((attachment.get_connection(route.lane)?, attachment)))
        else {
            self.context.drop_frame(route, false);
            return Ok(());
        };
        self.context.statistics.converted_bytes += frame.request_byte_order(attachment.get_identity().byte_order)?;
        if route.lane == Lane::Control {
            self.context.statistics.control_frames += 1;
            deliver_control_frame(&mut self.context, connection, frame);
        } else if self.slot.attachments.deliver_bulk_frame(
            now,
            &mut self.context,
            connection,
            (route, source_relay),
            frame,
        ) {
            self.answer_source(now, route, |transmission| Body::Queued { transmission });
        }
        self.record_held_bytes();
        Ok(())
    }

    /// Tells the sources of lost bulk frames that they need not wait for their timers.
    pub(crate) fn report_lost_frames(&mut self, now: Time) {
        while let Some((route, is_overflow)) = self.context.poll_lost_frame() {
            self.with_slot(route.run_key, |engine| {
                engine.answer_source(now, route, |transmission| Body::Dropped { transmission, is_overflow })
            });
        }
    }

    fn answer_source(&mut self, now: Time, route: Route, create_body: impl Fn(u64) -> Body) {
        let Some(transmission) = route.transmission.filter(|_| route.lane == Lane::Bulk) else { return };
        let (source, destination) = (route.destination, route.source);
        let reverse =
            Route { source, destination, transmission: None, lane: Lane::Control, is_redundant: true, ..route };
        let frame = encode_routed_frame(reverse, &create_body(transmission), Bytes::new());
        self.route_frame(now, reverse, frame, self.context.relay).expect("a frame without payload needs no conversion");
    }

    pub(crate) fn sum_held_bytes(&self) -> u64 {
        self.links.iter().map(|link| link.sum_held_bytes()).sum::<u64>()
            + self.context.delivery.get_bytes()
            + self.context.table.get_total_charged_memory()
    }

    fn record_held_bytes(&mut self) {
        self.context.statistics.peak_held_bytes = self.context.statistics.peak_held_bytes.max(self.sum_held_bytes());
    }
}
