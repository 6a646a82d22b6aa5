//! Reports between the relays of one site.
//!
//! A rank monitors the other ranks of its site, and finalizes with them, also while the wide area is cut. With
//! [`Job::has_relay_subsets`] it shares no relay with most of them, and faults of the LAN can have that effect at any site.
//! So the relays exchange their reports over the LAN.

use std::collections::BTreeMap;
use std::time::Duration;

use super::context::{Context, Role};
use super::succession::Succession;
use super::timers::Timer;
use crate::connection::{Dialer, Silence};
use crate::time::PeerClock;
use crate::wire::handshake::{Client, RelayIdentity, decode_answer};
use crate::wire::hop::{RouteMessage, SiblingMessage, SiblingReport, SlotReports, encode_hop_message};
use crate::{ConnectError, ConnectionId, Frame, Lane, Network, Refusal, Time, WireError};

const DIAL_INTERVAL: Duration = Duration::from_millis(100);
/// A connection is replaced after this silence, which is that of four reports.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// After a cut, the relays of a site reconnect within this time of each other, and no rank needs to move.
const ADVANTAGE_DELAY: Duration = Duration::from_millis(200);
/// The relays of a site notice the loss or the return of a peer within this time of each other.
const MISSING_PEER_DELAY: Duration = Duration::from_secs(1);
const QUEUE_LIMIT: u64 = 1 << 20;

#[derive(Default)]
struct Sibling {
    /// Present if the sibling has the lower index.
    dialer: Option<Dialer>,
    connection: Option<ConnectionId>,
    succession: Succession,
    /// The process whose clock `clock` estimates. Both outlive the connections, which a suspension ends.
    incarnation: u64,
    clock: PeerClock,
    /// This estimate advances with a step of this relay's time. If the sibling was suspended too and has not noticed,
    /// its reports then appear as old as they are.
    report_clock: PeerClock,
    silence: Silence,
    /// The sites to which it has a good path, each with the time since which it has reported that.
    sites: BTreeMap<usize, Time>,
    /// The peers that it hears and this relay does not, each with the time since which that holds.
    missing_peers: BTreeMap<usize, Time>,
    /// These fields of its last [`SiblingReport`].
    live_peers: Vec<usize>,
    is_draining: bool,
}

/// What a frame from a sibling means for the other parts of the relay.
pub(crate) enum SiblingInput {
    /// The sibling needs a report: it has just connected.
    Connected,
    /// `time` is a lower bound of when it was sent. Without one, the sibling needs a report to date its next.
    Report {
        time: Option<Time>,
        report: SiblingReport,
    },
    Routes(RouteMessage),
}

/// By index into `Job::relays`.
pub(crate) struct Siblings(BTreeMap<usize, Sibling>);

impl Siblings {
    pub fn new(context: &Context) -> Self {
        let create_sibling = |relay| {
            let dialer = (relay < context.relay).then(|| Dialer::new(relay, Network::Lan, Lane::Control));
            (relay, Sibling { dialer, ..Sibling::default() })
        };
        let others = context.job.sites[context.site].relays.clone().filter(|relay| *relay != context.relay);
        Self(others.map(create_sibling).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `relay` is a sibling that dials this relay.
    pub fn expects_relay(&self, relay: usize) -> bool {
        self.0.get(&relay).is_some_and(|sibling| sibling.dialer.is_none())
    }

    /// Returns whether a sibling has had a good path to `site` for long enough that ranks gain by moving to it.
    pub fn has_good_path(&self, now: Time, site: usize) -> bool {
        let mut connected = self.0.values().filter(|sibling| sibling.connection.is_some());
        connected.any(|sibling| sibling.sites.get(&site).is_some_and(|since| now - *since >= ADVANTAGE_DELAY))
    }

    /// Returns whether a sibling keeps hearing a peer that this relay does not hear.
    pub fn has_missing_peer(&self, now: Time) -> bool {
        let mut start_times = self.0.values().flat_map(|sibling| sibling.missing_peers.values());
        start_times.any(|since| now - *since >= MISSING_PEER_DELAY)
    }

    /// `peers` are those in the last report of the sibling `relay` that this relay does not hear.
    pub fn record_missing_peers(&mut self, now: Time, relay: usize, peers: impl Iterator<Item = usize>) {
        let known = &mut self.get_sibling(relay).missing_peers;
        *known = peers.map(|peer| (peer, known.get(&peer).copied().unwrap_or(now))).collect();
    }

    /// Iterates over the connected siblings that ranks use toward `site`, each with its `live_peers`. With `is_last_resort`,
    /// those include the ones that drain or have no good path.
    pub fn iter_senders(&self, site: usize, is_last_resort: bool) -> impl Iterator<Item = (usize, &[usize])> {
        let is_used =
            move |sibling: &Sibling| is_last_resort || (!sibling.is_draining && sibling.sites.contains_key(&site));
        let senders = self.0.iter().filter(move |(_, sibling)| sibling.connection.is_some() && is_used(sibling));
        senders.map(|(relay, sibling)| (*relay, sibling.live_peers.as_slice()))
    }

    /// Iterates over the connected siblings.
    pub fn iter_connections(&self) -> impl Iterator<Item = (usize, ConnectionId)> {
        self.0.iter().filter_map(|(relay, sibling)| Some((*relay, sibling.connection?)))
    }

    pub fn send_route_message(&mut self, context: &mut Context, relay: usize, message: RouteMessage) {
        if let Some(connection) = self.get_sibling(relay).connection {
            context.table.try_send_frame(connection, encode_hop_message(&SiblingMessage::Routes(message)), QUEUE_LIMIT);
        }
    }

    fn get_sibling(&mut self, relay: usize) -> &mut Sibling {
        self.0.get_mut(&relay).expect("the relay is a sibling")
    }

    pub fn send_hello(&mut self, now: Time, context: &mut Context, relay: usize, connection: ConnectionId) {
        let hello = context
            .encode_hello(relay, Client::Sibling { relay: context.relay, identity: context.create_identity(now) });
        if let Some(dialer) = &mut self.get_sibling(relay).dialer {
            dialer.handle_connected(now, &mut context.table, connection, hello, SILENCE_TIMEOUT);
        }
    }

    pub fn adopt_connection(
        &mut self,
        now: Time,
        context: &mut Context,
        (relay, identity): (usize, RelayIdentity),
        connection: ConnectionId,
    ) -> Result<(), Refusal> {
        let sibling = self.get_sibling(relay);
        if !sibling.succession.admit_process(now, identity, sibling.connection.is_some(), None) {
            return Err(context.create_relay_refusal(relay));
        }
        sibling
            .connection
            .replace(connection)
            .into_iter()
            .for_each(|previous| context.table.close_connection(previous));
        if std::mem::replace(&mut sibling.incarnation, identity.incarnation) != identity.incarnation {
            (sibling.clock, sibling.report_clock) = Default::default();
        }
        sibling.silence.record_report(now);
        context.timers.schedule_timer(Timer::Siblings, now);
        Ok(())
    }

    pub fn close_all_connections(&mut self, now: Time, context: &mut Context) {
        for (relay, id) in Vec::from_iter(self.iter_connections()) {
            self.close_connection(now, context, relay, id, ConnectError::Timeout);
        }
    }

    pub fn close_connection(
        &mut self,
        now: Time,
        context: &mut Context,
        relay: usize,
        connection: ConnectionId,
        error: ConnectError,
    ) {
        let sibling = self.get_sibling(relay);
        if sibling.connection.take_if(|established| *established == connection).is_some() {
            sibling.missing_peers.clear();
        }
        match &mut sibling.dialer {
            Some(dialer) => dialer.handle_failure(now, &mut context.table, connection, error),
            None => context.table.close_connection(connection),
        }
        context.timers.schedule_timer(Timer::Siblings, now);
    }

    pub fn handle_frame(
        &mut self,
        now: Time,
        context: &mut Context,
        relay: usize,
        connection: ConnectionId,
        frame: &Frame,
    ) -> Result<Option<SiblingInput>, WireError> {
        let sibling = self.get_sibling(relay);
        if let Some(dialer) = sibling.dialer.as_mut().filter(|dialer| dialer.established != Some(connection)) {
            let answer = decode_answer(frame).inspect(|_| dialer.handle_answer(&mut context.table, connection));
            let adopt = |identity| {
                self.adopt_connection(now, context, (relay, identity), connection).map_err(ConnectError::Refused)
            };
            if let Err(error) = answer.and_then(adopt) {
                self.close_connection(now, context, relay, connection, error);
                return Ok(None);
            }
            return Ok(Some(SiblingInput::Connected));
        }
        let report = match frame.decode_message()? {
            SiblingMessage::Report(report) => report,
            SiblingMessage::Routes(message) => return Ok(Some(SiblingInput::Routes(message))),
        };
        let now = context.clock.correct_time(report.timestamp.receiver_time);
        sibling.sites =
            report.sites.iter().map(|site| (*site, sibling.sites.get(site).copied().unwrap_or(now))).collect();
        (sibling.live_peers, sibling.is_draining) = (report.live_peers.clone(), report.is_draining);
        context.clock.observe_timestamp(&mut sibling.clock, &report.timestamp);
        sibling.silence.record_report(now);
        sibling.report_clock.observe_timestamp(now, &report.timestamp);
        let latest_time = sibling.report_clock.convert_peer_time(now, report.timestamp.sender_time);
        Ok(Some(SiblingInput::Report { time: report.timestamp.get_send_time(now).min(latest_time), report }))
    }

    /// The parameters are the fields of a [`SiblingReport`].
    pub fn send_reports(
        &self,
        context: &mut Context,
        slots: &SlotReports,
        (sites, live_peers, is_draining): (&[usize], &[usize], bool),
        answer_ages: &[[Option<Duration>; 2]],
    ) {
        for (sibling, connection) in self.0.values().filter_map(|sibling| Some((sibling, sibling.connection?))) {
            let timestamp = context.clock.create_timestamp(&sibling.clock);
            let report = SiblingReport {
                timestamp,
                age: slots.unnamed.age,
                runs: slots.unnamed.runs.clone(),
                named: slots.named.clone(),
                sites: sites.into(),
                live_peers: live_peers.into(),
                is_draining,
                answer_ages: answer_ages.into(),
            };
            context.table.try_send_frame(connection, encode_hop_message(&SiblingMessage::Report(report)), QUEUE_LIMIT);
        }
    }

    pub fn run_timers(&mut self, now: Time, context: &mut Context) {
        for relay in self.0.keys().copied().collect::<Vec<_>>() {
            let sibling = self.get_sibling(relay);
            let silence_end =
                sibling.connection.zip(sibling.silence.get_start_time().map(|time| time + SILENCE_TIMEOUT));
            let run_dialer = |dialer: &mut Dialer| {
                dialer.run_timers(now, &mut context.table, Role::Sibling { relay }, DIAL_INTERVAL)
            };
            let dial_time = sibling.dialer.as_mut().and_then(run_dialer);
            context.timers.schedule_timer(Timer::Siblings, dial_time);
            match silence_end {
                Some((id, end)) if end <= now => self.close_connection(now, context, relay, id, ConnectError::Timeout),
                _ => context.timers.schedule_timer(Timer::Siblings, silence_end.map(|(_, end)| end)),
            }
        }
    }
}
