//! The reports on all slots, which share one message to each other relay.

use std::time::Duration;

use crate::Time;
use crate::relay::context::Context;
use crate::relay::run::membership::{REPORT_INTERVAL, measure_length};
use crate::relay::run::slot::{RunSlot, SlotList};
use crate::summary::is_fragmented;
use crate::wire::hop::{SlotReport, SlotReports};
use crate::wire::probe::{ProbeReport, SlotProbe};
use crate::wire::routed::RunKey;

/// A probe has named slots up to this many bytes, which suffices for the most runs while their rank sets are simple.
const MAX_PROBE_LENGTH: usize = 4 << 10;

impl RunSlot {
    fn create_report(&self, now: Time) -> SlotReport {
        let (report_time, runs) = self.membership.get_reports();
        SlotReport { age: now - report_time, contact: Default::default(), runs: runs.into() }
    }

    /// `send_time` is when the relay `peer` sent its last message.
    fn create_peer_report(&self, now: Time, context: &Context, peer: usize, send_time: Option<Time>) -> SlotReport {
        let (mut report, job, lan) = (self.create_report(now), &self.job, &self.membership.lan);
        let (runs, site) = (&mut report.runs, job.relays[peer].site);
        runs.iter_mut().for_each(|run| run.submissions.clear());
        runs.iter_mut().filter(|run| !run.heard.is_empty()).for_each(|run| run.label = None);
        let (relays, turn) =
            (&job.sites[site].relays, context.relay + (now - Time(0)).div_duration_f64(REPORT_INTERVAL) as usize);
        // The progress of a large finalize is long. One peer gets it, and passes it on to its siblings.
        if job.has_relay_subsets(site) && peer != relays.start + turn % relays.len() {
            let sets = runs.iter_mut().flat_map(|run| run.run_log.list_sets_mut());
            sets.filter(|set| is_fragmented(set)).for_each(|set| *set = Default::default());
        }
        if !lan.may_report_ranks(send_time) {
            runs.iter_mut().for_each(|run| run.heard = Default::default());
        }
        SlotReport { contact: lan.describe_contact(self.membership.get_reports().0, site), ..report }
    }
}

impl<'a> SlotList<'a> {
    fn get_unnamed_slot(self) -> &'a RunSlot {
        self.find_slot(RunKey::UNNAMED).expect("the slot without a name is never removed")
    }

    /// Omits a slot before its first refresh.
    fn iter_named_slots(self) -> impl Iterator<Item = &'a RunSlot> {
        self.iter_slots().filter(|slot| slot.key != RunKey::UNNAMED && !slot.membership.get_reports().1.is_empty())
    }

    fn collect_reports(self, now: Time, create_report: impl Fn(&RunSlot) -> SlotReport) -> SlotReports {
        let named = self.iter_named_slots().filter_map(|slot| Some((slot.describe_use(now)?, create_report(slot))));
        SlotReports { named: named.collect(), unnamed: create_report(self.get_unnamed_slot()) }
    }

    pub fn create_sibling_reports(self, now: Time) -> SlotReports {
        self.collect_reports(now, |slot| slot.create_report(now))
    }

    /// `send_time` is when the relay `peer` sent its last message.
    pub fn create_peer_reports(
        self,
        now: Time,
        context: &Context,
        peer: usize,
        send_time: Option<Time>,
    ) -> SlotReports {
        self.collect_reports(now, |slot| slot.create_peer_report(now, context, peer, send_time))
    }

    /// Returns the report for a probe to the relay `peer`. If it would be too long, successive probes have different slots.
    pub fn create_probe_report(self, now: Time, context: &Context, peer: usize, is_full_size: bool) -> ProbeReport {
        let mut slots = Vec::from_iter(self.iter_named_slots().filter(|slot| !slot.is_removable(now)));
        let first_index = (now - Time(0)).div_duration_f64(Duration::from_millis(1)) as usize % slots.len().max(1);
        slots.rotate_left(first_index);
        let create_report = |slot: &RunSlot| {
            let includes_siblings = slot.job.has_relay_subsets(context.site) && !is_full_size;
            slot.membership.create_probe_report(now, context, peer, includes_siblings)
        };
        let mut length = 0;
        let has_room = |entry: &(RunKey, SlotProbe)| {
            let previous_length = length;
            length += measure_length(entry);
            previous_length < MAX_PROBE_LENGTH
        };
        let named = slots.into_iter().map(|slot| (slot.key, create_report(slot))).take_while(has_room).collect();
        ProbeReport { unnamed: create_report(self.get_unnamed_slot()), named, ..ProbeReport::default() }
    }

    /// Returns whether recent reports have every rank of this site and of `site`, for each run that is in progress.
    pub fn has_all_ranks(self, now: Time, context: &Context, site: usize) -> bool {
        let has_all_ranks = |slot: &RunSlot| slot.membership.has_all_ranks(now, &slot.job, [context.site, site]);
        self.iter_slots().any(has_all_ranks)
            && self.iter_slots().all(|slot| has_all_ranks(slot) || !slot.has_open_run(now))
    }
}
