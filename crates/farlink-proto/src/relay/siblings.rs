//! Reports between the relays of one site, whose ranks attach to subsets of them.
//!
//! A rank judges the other ranks of its site, and finalizes with them, also while the wide area is cut. With
//! [`Job::has_relay_subsets`] it shares no relay with most of them, so the relays exchange their reports over the LAN.

use std::collections::BTreeMap;
use std::time::Duration;

use farlink_config::Job;

use super::{RelayEngine, Role};
use crate::connection::Dialer;
use crate::time::PeerClock;
use crate::wire::handshake::{Client, decode_answer, encode_hello};
use crate::wire::hop::{RunReport, SiblingReport, encode_hop_message};
use crate::{ConnectError, ConnectionId, Frame, Lane, Network, Time, WireError};

const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// A connection is replaced after this silence, which is that of four reports.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// After a cut, the relays of a site reconnect within this time of each other, and no rank needs to move.
const ADVANTAGE_DELAY: Duration = Duration::from_millis(200);
const QUEUE_LIMIT: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct Sibling {
    /// Present if the sibling has the lower index.
    dialer: Option<Dialer>,
    connection: Option<ConnectionId>,
    clock: PeerClock,
    input_time: Time,
    /// The sites to which it has a good path, each with the time since which it has reported that.
    sites: BTreeMap<usize, Time>,
    pub reports: Vec<RunReport>,
    /// A lower bound of the time at which `reports` were made.
    pub report_time: Option<Time>,
}

pub(super) fn create_siblings(job: &Job, own: usize) -> BTreeMap<usize, Sibling> {
    let site = job.relays[own].site;
    let create_sibling = |relay| {
        let dialer = (relay < own).then(|| Dialer::new(relay, Network::Lan, Lane::Control));
        (relay, Sibling { dialer, ..Sibling::default() })
    };
    let others = job.sites[site].relays.clone().filter(|relay| *relay != own);
    others.filter(|_| job.has_relay_subsets(site)).map(create_sibling).collect()
}

impl RelayEngine {
    pub(super) fn send_sibling_hello(&mut self, now: Time, relay: usize, connection: ConnectionId) {
        let hello = encode_hello(self.job_digest, relay, Client::Sibling { relay: self.relay });
        if let Some(dialer) = self.siblings.get_mut(&relay).and_then(|sibling| sibling.dialer.as_mut()) {
            dialer.handle_connected(now, &mut self.table, connection, hello, SILENCE_TIMEOUT);
        }
    }

    pub(super) fn adopt_sibling_connection(&mut self, now: Time, relay: usize, connection: ConnectionId) {
        let sibling = self.siblings.get_mut(&relay).expect("the relay is a sibling");
        sibling.connection.replace(connection).into_iter().for_each(|previous| self.table.close_connection(previous));
        (sibling.clock, sibling.input_time) = (PeerClock::default(), now);
        self.needs_report = true;
        self.invalidate_routes(now);
    }

    pub(super) fn close_sibling_connection(
        &mut self,
        now: Time,
        relay: usize,
        connection: ConnectionId,
        error: ConnectError,
    ) {
        let sibling = self.siblings.get_mut(&relay).expect("the relay is a sibling");
        sibling.connection.take_if(|established| *established == connection);
        match &mut sibling.dialer {
            Some(dialer) => dialer.handle_failure(now, &mut self.table, connection, error),
            None => self.table.close_connection(connection),
        }
        self.schedule_tick(now);
    }

    pub(super) fn handle_sibling_frame(
        &mut self,
        now: Time,
        relay: usize,
        connection: ConnectionId,
        frame: &Frame,
    ) -> Result<(), WireError> {
        let sibling = self.siblings.get_mut(&relay).expect("the relay is a sibling");
        if let Some(dialer) = sibling.dialer.as_mut().filter(|dialer| dialer.established != Some(connection)) {
            match decode_answer::<u64>(frame) {
                Ok(_) => {
                    dialer.handle_answer(&mut self.table, connection);
                    self.adopt_sibling_connection(now, relay, connection);
                }
                Err(error) => self.close_sibling_connection(now, relay, connection, error),
            }
        } else {
            let SiblingReport { timestamp, runs, sites, evidence_ages } = frame.decode_message()?;
            sibling.sites =
                sites.into_iter().map(|site| (site, sibling.sites.get(&site).copied().unwrap_or(now))).collect();
            sibling.clock.observe_timestamp(now, &timestamp);
            (sibling.report_time, sibling.input_time) = (timestamp.get_send_time(now), now);
            sibling.reports.clone_from(&runs);
            self.merge_reports(now, &runs);
            self.record_heard_ranks(now, timestamp.get_send_time(now), &runs);
            for (site, age) in (0..self.links.len()).zip(evidence_ages) {
                self.record_evidence(now, site, timestamp.get_send_time(now).zip(age).map(|(time, age)| time - age));
            }
            // The first report has no date, and the sibling can date its next one only after one of this relay.
            if timestamp.receiver_time.is_none() {
                self.needs_report = true;
                self.invalidate_routes(now);
            }
        }
        Ok(())
    }

    fn has_good_path(&self, site: usize) -> bool {
        self.get_site_peers(site).iter().any(|peer| peer.rate_path() == Some(0))
    }

    /// Returns whether this relay's ranks gain by another one. During a cut of the whole link they do not.
    pub(super) fn is_impaired(&self, now: Time) -> bool {
        let siblings = || self.siblings.values().filter(|sibling| sibling.connection.is_some());
        let is_served = |site| {
            siblings().any(|sibling| sibling.sites.get(&site).is_some_and(|since| now - *since >= ADVANTAGE_DELAY))
        };
        (self.drain.is_requested() && !self.siblings.is_empty())
            || self.list_remote_sites().any(|site| !self.has_good_path(site) && is_served(site))
    }

    pub(super) fn send_sibling_reports(&mut self, now: Time) {
        let sites: Vec<_> = self.list_remote_sites().filter(|site| self.has_good_path(*site)).collect();
        for (sibling, connection) in self.siblings.values().filter_map(|sibling| Some((sibling, sibling.connection?))) {
            let (timestamp, runs) = (sibling.clock.create_timestamp(now), self.membership.reports.clone());
            let evidence_ages = self.links.iter().map(|link| link.evidence_time.map(|time| now - time)).collect();
            let frame = encode_hop_message(&SiblingReport { timestamp, runs, sites: sites.clone(), evidence_ages });
            self.table.try_send_frame(connection, frame, QUEUE_LIMIT);
        }
    }

    pub(super) fn run_sibling_timers(&mut self, now: Time) {
        for relay in self.job.sites[self.site].relays.clone() {
            let Some(sibling) = self.siblings.get_mut(&relay) else { continue };
            let silent = sibling.connection.filter(|_| now - sibling.input_time > SILENCE_TIMEOUT);
            let run_dialer =
                |dialer: &mut Dialer| dialer.run_timers(now, &mut self.table, Role::Sibling { relay }, DIAL_INTERVAL);
            let dial_time = sibling.dialer.as_mut().and_then(run_dialer);
            self.schedule_tick(dial_time);
            silent.into_iter().for_each(|id| self.close_sibling_connection(now, relay, id, ConnectError::Timeout));
        }
    }
}
