//! Sends and answers liveness probes, each on a TCP connection of its own, so that none waits for TCP's backoff.
//!
//! A full-size probe has small segments, so it shows whether any segment size can carry payload. The others have even
//! shorter ones, so that they pass a payload stall, however long their reports are.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use farlink_config::Site;

use super::clock::Clock;
use super::context::{Context, Role};
use super::timers::Timer;
use crate::connection::{LONG_SYN_TIMEOUT, SHORT_SYN_TIMEOUT};
use crate::liveness::{Direction, FullSizeSchedule, LinkMonitor};
use crate::rank::membership::failure_detector::MAX_HEALTHY_AGE;
use crate::wire::handshake::{PROTOCOL_VERSION, RelayIdentity};
use crate::wire::hop::encode_hop_message;
use crate::wire::probe::{ProbeMessage, ProbeReport, ReceiverTime, encode_padded_message};
use crate::{Action, ConnectError, ConnectionId, Frame, Network, SMALL_SEGMENT_SIZE, Time};

/// An exchange that has lasted this long, and for two round trips, has lost a packet, and a new one may replace it.
const MIN_EXCLUSION_DURATION: Duration = Duration::from_millis(200);
/// The `TCP_MAXSEG` of a probe that is not full-size. With its headers, a segment fits IPv4's least datagram of 576 bytes.
const MIN_SEGMENT_SIZE: u32 = 536;
/// Replayed requests cannot hold more connections than this.
const MAX_PROBE_COUNT: usize = 1024;
/// The least round trip of this many probes is that of the present path, with little of its jitter or of a short queue.
const RECENT_PROBE_COUNT: usize = 5;
/// The schedule of the full-size probes is checked this often.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
const OVERDUE_PROBE_AGE: Duration = Duration::from_secs(1);

/// While a link has been unheard for this long, the cause may be the traffic of the gateway's other links.
const NEW_OUTAGE_AGES: Range<Duration> = Duration::from_millis(800)..Duration::from_secs(4);

/// What the last probe of a peer has shown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ProbeResult {
    Answered,
    /// Its port is open, but gave no valid answer. Only a TLS handshake can tell why.
    Unanswered,
    Unreachable(ConnectError),
}

struct Probe {
    /// Unknown for an accepted connection until its request.
    relay: Option<usize>,
    is_dialed: bool,
    start_time: Time,
    deadline: Time,
    /// When this end sent the message whose echo it awaits.
    send_time: Option<Time>,
    /// Until this time, the exchange takes the place of a new one with the same peer.
    exclusion_end: Time,
    /// When an accepted request was sent, in its sender's clock, or when an echo was returned.
    request_time: Option<Time>,
    /// Whether it was dialed with the segment size of a full-size probe.
    allows_full_size: bool,
    full_size: Option<Direction>,
}

impl Probe {
    /// Returns whether this is a small probe on which this relay awaits an echo of `relay`.
    fn is_open_exchange(&self, relay: usize, is_dialed: bool) -> bool {
        (self.relay, self.is_dialed) == (Some(relay), is_dialed) && self.send_time.is_some() && self.full_size.is_none()
    }

    fn encode_message(&self, message: &ProbeMessage) -> Frame {
        let padding_length = if self.full_size == Some(Direction::Outbound) { SMALL_SEGMENT_SIZE } else { 0 };
        encode_padded_message(message, padding_length as usize)
    }
}

struct ProbedLink {
    monitor: LinkMonitor,
    full_size: FullSizeSchedule,
    probe_count: usize,
    /// The round trip of the last answered small probe, and the least of any probe or of its handshake.
    round_trip_time: Duration,
    min_round_trip_time: Duration,
    /// The send time and the round trip of the last `RECENT_PROBE_COUNT` answered small probes, newest first.
    recent_probes: VecDeque<(Time, Duration)>,
    /// The least time from a dialed probe's request to its answer.
    min_exchange_duration: Duration,
    /// By how much the last such time exceeded `min_round_trip_time`, until the data plane has read it.
    dialed_delay: Option<Duration>,
    /// The heard time and the full-size time that other relays of this site have reported.
    sibling_times: [Option<Time>; 2],
}

/// An answered probe.
pub(crate) struct Answer {
    pub relay: usize,
    /// The process that has answered.
    pub identity: RelayIdentity,
    /// Whether this relay has dialed, so that the address of `relay` leads to that process.
    pub is_dialed: bool,
    /// When this relay sent the message that was answered.
    pub send_time: Time,
    pub report: ProbeReport,
}

pub(crate) struct Prober {
    /// Indexed like `Job::sites`. The entry of this site is unused.
    links: Vec<ProbedLink>,
    probes: BTreeMap<ConnectionId, Probe>,
    /// Indexed like `Job::relays`: the start time and the result of the newest probe that has one.
    results: Vec<Option<(Time, ProbeResult)>>,
    /// Indexed like `Job::relays`: the newest send time that the relay has echoed.
    echo_times: Vec<Option<Time>>,
    /// The peers whose last probe was skipped in favor of an accepted exchange that has no confirmation yet.
    replaced_peers: BTreeSet<usize>,
    last_send_time: Time,
}

impl Prober {
    pub fn new(now: Time, context: &Context) -> Self {
        let own_relays = &context.job.sites[context.site].relays;
        let create_link = |site: &Site| {
            let relays = own_relays.clone().chain(site.relays.clone());
            let phase = relays.clone().filter(|relay| *relay < context.relay).count() as f64 / relays.count() as f64;
            ProbedLink {
                monitor: LinkMonitor::new(own_relays.len(), phase),
                full_size: FullSizeSchedule::new(phase),
                probe_count: context.relay,
                round_trip_time: Duration::ZERO,
                min_round_trip_time: Duration::MAX,
                recent_probes: VecDeque::new(),
                min_exchange_duration: Duration::MAX,
                dialed_delay: None,
                sibling_times: [None; 2],
            }
        };
        let links = context.job.sites.iter().map(create_link).collect();
        Self {
            links,
            probes: BTreeMap::new(),
            results: vec![None; context.job.relays.len()],
            echo_times: vec![None; context.job.relays.len()],
            replaced_peers: BTreeSet::new(),
            last_send_time: now,
        }
    }

    pub fn is_up(&self, now: Time, site: usize) -> bool {
        self.links[site].monitor.is_up(now)
    }

    /// Returns whether the link to a site other than `site` has just gone down.
    pub fn has_new_outage_elsewhere(&self, now: Time, site: usize) -> bool {
        (0..self.links.len())
            .filter(|other| *other != site && !self.is_up(now, *other))
            .any(|other| self.get_answered_times(other)[0].is_some_and(|time| NEW_OUTAGE_AGES.contains(&(now - time))))
    }

    /// Returns the round trip of the last answered probe to `site`, or 0.
    pub fn get_round_trip_time(&self, site: usize) -> Duration {
        self.links[site].round_trip_time
    }

    /// Returns by how much that round trip exceeded the least one: the time in queues and in transmission.
    pub fn get_probe_delay(&self, site: usize) -> Duration {
        self.links[site].round_trip_time.saturating_sub(self.links[site].min_round_trip_time)
    }

    /// Returns that delay once for each answered probe that this relay has dialed. The least round trip is then that of a
    /// handshake, so the delay includes the transmission of the probe's messages.
    pub fn take_dialed_delay(&mut self, site: usize) -> Option<Duration> {
        self.links[site].dialed_delay.take()
    }

    /// Returns the least round trip to `site`, without any queue, or 0.
    pub fn get_base_round_trip_time(&self, site: usize) -> Duration {
        self.links[site].min_round_trip_time.min(self.links[site].round_trip_time)
    }

    /// Returns the least round trip of the last `RECENT_PROBE_COUNT` probes to `site`, if none precedes `start_time`.
    pub fn find_recent_round_trip(&self, site: usize, start_time: Time) -> Option<Duration> {
        let probes = &self.links[site].recent_probes;
        let (oldest_time, _) = probes.get(RECENT_PROBE_COUNT - 1)?;
        probes.iter().map(|(_, round_trip_time)| *round_trip_time).min().filter(|_| *oldest_time >= start_time)
    }

    /// Makes a probe to `site` due if none has been answered that was sent after `min_send_time`.
    pub fn request_probe(&mut self, now: Time, context: &mut Context, site: usize, min_send_time: Time) {
        let link = &mut self.links[site];
        if link.recent_probes.front().is_none_or(|(send_time, _)| *send_time < min_send_time) {
            link.monitor.start_announcement(now);
            context.timers.schedule_timer(Timer::Probes, now);
        }
    }

    pub fn get_result(&self, relay: usize) -> Option<&(Time, ProbeResult)> {
        self.results[relay].as_ref()
    }

    /// Returns when this site last got an answer from `site`: to any probe, and to full-size ones.
    pub fn get_answered_times(&self, site: usize) -> [Option<Time>; 2] {
        let ProbedLink { monitor, full_size, sibling_times, .. } = &self.links[site];
        [monitor.get_heard_time().max(sibling_times[0]), full_size.get_answered_time().max(sibling_times[1])]
    }

    /// Returns when this relay itself last got an answer from `site`.
    pub fn get_own_answered_time(&self, site: usize) -> Option<Time> {
        self.links[site].monitor.get_heard_time()
    }

    pub fn find_stall_start(&self, site: usize) -> Option<Time> {
        self.links[site].full_size.find_stall_start()
    }

    /// Returns whether a full-size probe to `site` is overdue.
    pub fn is_probe_overdue(&self, now: Time, site: usize) -> bool {
        self.find_stall_start(site).is_some_and(|time| now - time > OVERDUE_PROBE_AGE)
    }

    pub fn record_sibling_times(&mut self, now: Time, site: usize, times: [Option<Time>; 2]) {
        for direction in Direction::ALL {
            times[1].inspect(|time| _ = self.links[site].full_size.record_answer(now, direction, *time));
        }
        let known_times = &mut self.links[site].sibling_times;
        *known_times = [0, 1].map(|index| known_times[index].max(times[index]));
    }

    /// Records an echo of `send_time` by `relay` of `site`, from a probe or a control connection.
    pub fn record_echo(&mut self, now: Time, (site, relay): (usize, usize), send_time: Time, has_all_ranks: bool) {
        self.echo_times[relay] = self.echo_times[relay].max(Some(send_time.min(now)));
        self.links[site].monitor.record_answer(now, send_time.min(now), has_all_ranks);
        self.links[site].full_size.record_heard_time(send_time.min(now));
    }

    /// Makes probes carry this relay's new reports, in case the control connections cannot.
    pub fn start_announcement(&mut self, now: Time, context: &mut Context) {
        self.links.iter_mut().for_each(|link| link.monitor.start_announcement(now));
        context.timers.schedule_timer(Timer::Probes, now);
    }

    pub fn run_timers(&mut self, now: Time, context: &mut Context) {
        while let Some((id, _)) = self.probes.iter().find(|(_, probe)| probe.deadline <= now) {
            self.close_probe(context, *id, ConnectError::Timeout);
        }
        let mut next_time = now + UPDATE_INTERVAL;
        for site in (0..self.links.len()).filter({
            let own_site = context.site;
            move |site| *site != own_site
        }) {
            let ProbedLink { monitor, full_size, .. } = &mut self.links[site];
            let is_full_size_due = full_size.is_due() && monitor.is_up(now);
            if monitor.poll_probe(now, is_full_size_due) {
                self.dial_next_peer(now, context, site);
            }
            next_time = next_time.min(self.links[site].monitor.get_probe_time());
        }
        let deadlines = self.probes.values().map(|probe| probe.deadline);
        context.timers.schedule_timer(Timer::Probes, deadlines.fold(next_time, Time::min));
    }

    fn dial_next_peer(&mut self, now: Time, context: &mut Context, site: usize) {
        let (first_count, relays) = (self.links[site].probe_count + 1, &context.job.sites[site].relays);
        let get_relay = |count: usize| relays.start + count % relays.len();
        let mut counts = first_count..first_count + relays.len();
        let count =
            counts.find(|count| self.needs_full_size_probe(now, site, get_relay(*count))).unwrap_or(first_count);
        self.links[site].probe_count = count;
        let relay = get_relay(count);
        self.dial_peer(now, context, relay);
    }

    /// Starts a probe of `relay`, unless an exchange with it is in progress.
    pub fn dial_peer(&mut self, now: Time, context: &mut Context, relay: usize) {
        let site = context.job.relays[relay].site;
        let (relays, round_trip_time) = (&context.job.sites[site].relays, self.links[site].round_trip_time);
        let has_exchange = |is_dialed| {
            self.probes.values().any(|probe| probe.is_open_exchange(relay, is_dialed) && now < probe.exclusion_end)
        };
        // An accepted request may be a replay, so it replaces only one probe until an exchange has been completed.
        if has_exchange(true) || (has_exchange(false) && self.replaced_peers.insert(relay)) {
            return;
        }
        self.replaced_peers.remove(&relay);
        let is_long = |probe: &Probe| {
            probe.relay.is_some_and(|relay| relays.contains(&relay))
                && probe.deadline - probe.start_time == LONG_SYN_TIMEOUT
                && probe.send_time.is_none()
        };
        let timeout = if self.probes.values().any(is_long) {
            SHORT_SYN_TIMEOUT.max(2 * round_trip_time)
        } else {
            LONG_SYN_TIMEOUT
        };
        let connection = self.add_probe(now, context, Some(relay), timeout);
        let allows_full_size = self.needs_full_size_probe(now, site, relay);
        self.probes.get_mut(&connection).expect("the probe was just added").allows_full_size = allows_full_size;
        let max_segment_size = Some(if allows_full_size { SMALL_SEGMENT_SIZE } else { MIN_SEGMENT_SIZE });
        context.table.push_action(Action::ConnectProbe { connection, relay, network: Network::Wan, max_segment_size });
    }

    /// Returns whether a full-size probe to `site` is due, and `relay` is likely to answer it. The kernel of a paused relay
    /// completes a handshake too, and would use up the attempts that fit the gap between two outages.
    fn needs_full_size_probe(&self, now: Time, site: usize, relay: usize) -> bool {
        let ProbedLink { monitor, full_size, .. } = &self.links[site];
        let has_answered = self.echo_times[relay].map(|time| time + MAX_HEALTHY_AGE) >= monitor.get_heard_time();
        full_size.is_due() && monitor.is_up(now) && has_answered
    }

    fn add_probe(&mut self, now: Time, context: &mut Context, relay: Option<usize>, timeout: Duration) -> ConnectionId {
        if self.probes.len() >= MAX_PROBE_COUNT {
            let oldest = self.probes.extract_if(.., |_, probe| !probe.is_dialed).next();
            oldest.into_iter().for_each(|(id, _)| context.table.close_connection(id));
        }
        let (connection, is_dialed, deadline) =
            (context.table.add_connection(Role::Probe), relay.is_some(), now + timeout);
        let probe = Probe {
            relay,
            is_dialed,
            start_time: now,
            deadline,
            send_time: None,
            exclusion_end: now,
            request_time: None,
            allows_full_size: false,
            full_size: None,
        };
        self.probes.insert(connection, probe);
        connection
    }

    pub fn accept_probe(&mut self, now: Time, context: &mut Context) -> ConnectionId {
        self.add_probe(now, context, None, LONG_SYN_TIMEOUT)
    }

    /// Sends the request on a dialed connection.
    pub fn handle_connected(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        estimate_time: impl FnOnce(&Clock, usize) -> ReceiverTime,
    ) {
        let Some(&Probe { relay: Some(destination), start_time, .. }) = self.probes.get(&id) else { return };
        // A forwarded port completes the handshake itself, so the handshake then says nothing about the exchange.
        let may_be_forwarded =
            now - start_time < self.links[context.job.relays[destination].site].min_exchange_duration / 2;
        // One open exchange for each peer bounds what TCP retransmits. Otherwise their deadlines do.
        if !may_be_forwarded
            && let Some((other_id, other)) =
                self.probes.iter().find(|(_, other)| other.is_open_exchange(destination, true))
        {
            let is_lost = other.send_time.is_some_and(|time| now - time >= compute_exchange_timeout(now - start_time));
            let closed_id = if is_lost { *other_id } else { id };
            self.discard_probe(context, closed_id);
        }
        let time = self.create_send_time(now);
        let Some(probe) = self.probes.get_mut(&id) else { return };
        let link = &mut self.links[context.job.relays[destination].site];
        // A repeated SYN or a pause makes a handshake longer than a round trip, and an old round trip may be outdated.
        probe.exclusion_end = now + compute_exchange_timeout(link.round_trip_time.min(now - start_time));
        link.min_round_trip_time = link.min_round_trip_time.min(now - probe.start_time);
        let full_size =
            (probe.allows_full_size && link.monitor.is_up(now)).then(|| link.full_size.start_probe(now)).flatten();
        let timeout =
            if full_size.is_some() { LONG_SYN_TIMEOUT } else { SHORT_SYN_TIMEOUT.max(3 * (now - probe.start_time)) };
        (probe.send_time, probe.full_size, probe.deadline) = (Some(time), full_size, now + timeout);
        let (version, job_digest, source) = (PROTOCOL_VERSION, context.job_digest, context.relay);
        let request = ProbeMessage::Request {
            version,
            job_digest,
            source,
            destination,
            time,
            receiver_time: estimate_time(&context.clock, destination),
            full_size,
        };
        context.table.send_frame(id, probe.encode_message(&request));
    }

    /// Answers with the result of `create_report`. The caller passes an [`Answer`] on to [`record_echo`](Self::record_echo).
    pub fn handle_message(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        (message, padding_length): (ProbeMessage, usize),
        create_report: impl FnOnce(&Context, usize, bool) -> ProbeReport,
        estimate_time: impl FnOnce(&Clock, usize) -> ReceiverTime,
    ) -> Option<Answer> {
        let create_report = |context: &Context, links: &[ProbedLink], relay: usize, is_full_size: bool| {
            let full_size_ages = links[context.job.relays[relay].site].full_size.list_ages(now);
            ProbeReport { full_size_ages, ..create_report(context, relay, is_full_size) }
        };
        let probe = self.probes.get_mut(&id)?;
        let (send_time, identity, report) = match message {
            ProbeMessage::Request { version, job_digest, source, destination, time, full_size, .. }
                if probe.relay.is_none() =>
            {
                let is_valid = context.job.relays.get(source).is_some_and(|relay| relay.site != context.site)
                    && (version, job_digest, destination) == (PROTOCOL_VERSION, context.job_digest, context.relay);
                let is_replay = |other: &Probe| other.relay == Some(source) && other.request_time == Some(time);
                if !is_valid || context.clock.is_reading_backlog() || self.probes.values().any(is_replay) {
                    self.discard_probe(context, id);
                    return None;
                }
                let (receiver_time, report) = (
                    estimate_time(&context.clock, source),
                    create_report(context, &self.links, source, full_size.is_some()),
                );
                let probe = self.start_accepted_exchange(now, context, id, source);
                (probe.request_time, probe.full_size) = (Some(time), full_size.map(Direction::get_reverse));
                let answer_time = probe.send_time.expect("the exchange has started");
                let identity = context.create_identity(now);
                let answer =
                    ProbeMessage::Answer { echo_time: time, time: answer_time, receiver_time, identity, report };
                context.table.send_frame(id, probe.encode_message(&answer));
                return None;
            }
            ProbeMessage::Answer { echo_time, time, identity, report, .. }
                if probe.is_dialed && probe.send_time == Some(echo_time) =>
            {
                let confirmation = ProbeMessage::Confirmation {
                    echo_time: time,
                    identity: context.create_identity(now),
                    report: create_report(context, &self.links, probe.relay?, probe.full_size.is_some()),
                };
                context.table.send_frame(id, encode_hop_message(&confirmation));
                (echo_time, identity, report)
            }
            ProbeMessage::Confirmation { echo_time, identity, report }
                if !probe.is_dialed && probe.send_time == Some(echo_time) =>
            {
                context.table.close_connection(id);
                (echo_time, identity, report)
            }
            // One answer for each connection bounds what replayed messages can queue.
            ProbeMessage::Echo if probe.relay.is_none() && probe.request_time.is_none() => {
                probe.request_time = Some(now);
                context.table.send_frame(id, encode_padded_message(&message, padding_length));
                return None;
            }
            // Anyone can replay a message, so it says nothing about the peer or the link.
            _ => {
                self.close_probe(context, id, ConnectError::Timeout);
                return None;
            }
        };
        let (relay, is_dialed) =
            (probe.relay.expect("a probe that has sent a message knows its peer"), probe.is_dialed);
        self.links[context.job.relays[relay].site].full_size.record_heard_time(send_time.min(now));
        self.finish_probe(now, context, id, relay);
        for (direction, age) in Direction::ALL.into_iter().zip(report.full_size_ages) {
            age.inspect(|age| self.record_full_size(now, context, relay, direction.get_reverse(), send_time - *age));
        }
        Some(Answer { relay, identity, is_dialed, send_time, report })
    }

    /// Ends the exchanges with `source` that have lost a packet, and starts one on the accepted connection `id`.
    fn start_accepted_exchange(
        &mut self,
        now: Time,
        context: &mut Context,
        id: ConnectionId,
        source: usize,
    ) -> &mut Probe {
        let is_lost = |other: &Probe| other.is_open_exchange(source, false) && now >= other.exclusion_end;
        for (other_id, _) in self.probes.extract_if(.., |_, other| is_lost(other)) {
            context.table.close_connection(other_id);
        }
        let round_trip_time = self.get_base_round_trip_time(context.job.relays[source].site);
        let send_time = self.create_send_time(now);
        let probe = self.probes.get_mut(&id).expect("the probe exists");
        (probe.relay, probe.send_time) = (Some(source), Some(send_time));
        probe.exclusion_end = now + compute_exchange_timeout(round_trip_time);
        probe
    }

    /// Returns `now`, or a nanosecond after the last result, so that an echo matches only one exchange.
    fn create_send_time(&mut self, now: Time) -> Time {
        self.last_send_time = now.max(self.last_send_time + Duration::from_nanos(1));
        self.last_send_time
    }

    /// Records the answer, and ends the link's older small probes, which could prove nothing more.
    fn finish_probe(&mut self, now: Time, context: &mut Context, id: ConnectionId, relay: usize) {
        let (probe, site) = (self.probes.get_mut(&id).expect("the probe exists"), context.job.relays[relay].site);
        let (link, send_time) = (&mut self.links[site], probe.send_time.take().map_or(now, |time| time.min(now)));
        if probe.full_size.is_none() {
            link.round_trip_time = now - send_time;
            link.recent_probes.push_front((send_time, now - send_time));
            link.recent_probes.truncate(RECENT_PROBE_COUNT);
        }
        link.min_round_trip_time = link.min_round_trip_time.min(now - send_time);
        if probe.is_dialed {
            link.min_exchange_duration = link.min_exchange_duration.min(now - send_time);
            link.dialed_delay = Some(now - send_time - link.min_round_trip_time);
        }
        self.results[relay] = Some((now, ProbeResult::Answered));
        self.replaced_peers.remove(&relay);
        let (relays, is_dialed, full_size) =
            (context.job.sites[site].relays.clone(), probe.is_dialed, probe.full_size.take());
        let is_outdated = |other: &Probe| {
            other.is_dialed && other.full_size.is_none() && other.relay.is_some_and(|relay| relays.contains(&relay))
        };
        for (other_id, _) in self.probes.extract_if(..id, |_, other| is_outdated(other)) {
            context.table.close_connection(other_id);
        }
        // The accepting end closes the connection, once it has the confirmation.
        if !is_dialed {
            self.probes.remove(&id);
        }
        full_size.inspect(|direction| self.record_full_size(now, context, relay, *direction, send_time));
    }

    /// Records a full-size packet on the link to the site of `relay`, and ends the probes that could show no more.
    fn record_full_size(&mut self, now: Time, context: &mut Context, relay: usize, direction: Direction, time: Time) {
        let site = context.job.relays[relay].site;
        if self.links[site].full_size.record_answer(now, direction, time) {
            self.close_full_size_probes(context, site, &[direction]);
        }
    }

    /// Ends the full-size probes to `site`, so that TCP stops retransmitting their packets.
    pub fn reset_full_size_probes(&mut self, context: &mut Context, site: usize) {
        self.close_full_size_probes(context, site, &Direction::ALL);
    }

    fn close_full_size_probes(&mut self, context: &mut Context, site: usize, directions: &[Direction]) {
        let relays = context.job.sites[site].relays.clone();
        let is_selected = |probe: &Probe| {
            probe.full_size.is_some_and(|direction| directions.contains(&direction))
                && probe.relay.is_some_and(|relay| relays.contains(&relay))
        };
        for (id, _) in self.probes.extract_if(.., |_, probe| is_selected(probe)) {
            context.table.close_connection(id);
        }
    }

    fn discard_probe(&mut self, context: &mut Context, id: ConnectionId) {
        self.probes.remove(&id);
        context.table.close_connection(id);
    }

    pub fn close_probe(&mut self, context: &mut Context, id: ConnectionId, error: ConnectError) {
        context.table.close_connection(id);
        if let Some(Probe { relay: Some(relay), is_dialed: true, start_time, send_time, full_size: None, .. }) =
            self.probes.remove(&id)
            && self.results[relay].as_ref().is_none_or(|(time, _)| *time < start_time)
        {
            let result = if send_time.is_some() { ProbeResult::Unanswered } else { ProbeResult::Unreachable(error) };
            self.results[relay] = Some((start_time, result));
        }
    }
}

/// Returns how long an exchange can last without a lost packet.
fn compute_exchange_timeout(round_trip_time: Duration) -> Duration {
    MIN_EXCLUSION_DURATION.max(2 * round_trip_time)
}

#[cfg(test)]
mod tests;
