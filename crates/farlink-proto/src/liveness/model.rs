//! Checks "no spurious error" and "error in time" on [`LinkMonitor`] and [`FailureDetector`] with a model checker.
//!
//! Two sites have one relay and one rank each. The rank of site 0 has the detector, and every fault and every dialing
//! variant occurs at either site. The model assumes:
//!
//! - Time advances in ticks of 100 ms, all clocks agree, and the round trip is constant. Ranks do not stall.
//! - Only probes cross the link, as after an outage. Control connections could only add answers.
//! - Nothing is retransmitted. Besides those in a cut, at most `max_loss_count` messages are lost between two answers.
//! - The first outage starts in any tick of a window of 1 s, and lasts up to `failure_timeout`, or forever. If it is a pause,
//!   it can turn into a cut. A second one starts after exactly the shortest gap, 0.5 s and six round trips, and lasts for
//!   `failure_timeout`, or forever. A run with losses has one outage: they can hide a restarted relay's rank for a whole gap.
//! - The kernel of a paused relay completes handshakes and keeps its input. A relay that resumes refreshes its report first.
//! - No LAN fails. `LanMonitor`, which joins such outages to those of the link, is checked by the simulator's families.
//! - The code around the two structs is restated here: the prober's one open exchange in each direction, the age of a
//!   report, and when a rank gets a status. The constants below have its worst cases.

use std::iter::once;
use std::time::Duration;

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::LinkMonitor;
use crate::Time;
use crate::rank::membership::failure_detector::FailureDetector;
use crate::wire::hop::RANK_HEARTBEAT_INTERVAL;

const TICK: Duration = Duration::from_millis(100);
/// Late enough that no subtraction of an age saturates.
const START_TIME: Time = Time(10_000_000_000);
/// For each outage, the time after the shortest gap within which it starts.
const OUTAGE_WINDOWS: [Duration; 2] = [Duration::from_secs(1), Duration::ZERO];
/// The promised delay of an error, beyond `failure_timeout`.
const MAX_ERROR_DELAY: Duration = Duration::from_secs(3);

const MIN_EXCLUSION_DURATION: Duration = Duration::from_millis(200);
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// An answer or a report that follows an older one makes the relay push a status.
const MAX_REPORT_AGE: Duration = Duration::from_secs(1);
/// A rank reconnects to a restarted relay after this time.
const REDIAL_DURATION: Duration = Duration::from_millis(300);

const NO_SPURIOUS_ERROR: &str = "no spurious error";
const ERROR_IN_TIME: &str = "error in time";
const NO_ANSWER_IN_OUTAGE: &str = "the heard time never follows the start of an outage";

/// A deliberate defect, which shows that a property can fail.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Mutation {
    DateAnswerByArrival,
    /// Removes 2 s of the ranks' slack.
    RemoveSlack,
    /// Takes the round trip from the handshake, which includes a pause of the dialer.
    CountPauseInExclusion,
}

/// A number is the index of a site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fault {
    Cut,
    CutToward(usize),
    PauseRelay(usize),
    StopRelay(usize),
    KillRemoteRank,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum MessageKind {
    Syn,
    SynAck,
    Request,
    Answer,
    Confirmation,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// Advances by one tick, and loses the first message of this kind that is sent in it.
    AdvanceTime(Option<MessageKind>),
    StartOutage(Fault),
    ReplacePauseWithCut,
    EndOutage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Message {
    kind: MessageKind,
    destination: usize,
    send_time: Time,
    echo_time: Time,
    /// The age of the sender's report, if that has its rank.
    report_age: Option<Duration>,
}

/// A message whose echo a relay awaits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Exchange {
    send_time: Time,
    exclusion_end: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Relay {
    monitor: LinkMonitor,
    dialed: Option<Exchange>,
    accepted: Option<Exchange>,
    /// Whether its last probe was skipped in favor of an accepted exchange.
    has_skipped_probe: bool,
    /// When its rank connects or connected.
    attachment_time: Time,
    remote_rank_time: Option<Time>,
}

impl Relay {
    fn new(attachment_time: Time) -> Self {
        Self {
            monitor: LinkMonitor::new(1, 0.0),
            dialed: None,
            accepted: None,
            has_skipped_probe: false,
            attachment_time,
            remote_rank_time: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    now: Time,
    relays: [Relay; 2],
    /// In flight, or in the socket of a paused relay.
    messages: Vec<Message>,
    detector: FailureDetector,
    is_status_due: bool,
    has_failure: bool,
    fault: Option<Fault>,
    /// When the last outage started, or ended if `fault` is `None`.
    change_time: Time,
    outage_count: usize,
    loss_count: usize,
    /// The message to lose in the current tick.
    pending_loss: Option<MessageKind>,
}

impl State {
    fn is_running(&self, site: usize) -> bool {
        !matches!(self.fault, Some(Fault::PauseRelay(other) | Fault::StopRelay(other)) if other == site)
    }

    fn can_reach(&self, site: usize) -> bool {
        ![Fault::Cut, Fault::CutToward(site), Fault::StopRelay(site)].map(Some).contains(&self.fault)
    }

    fn get_outage_duration(&self) -> Duration {
        if self.fault.is_some() { self.now - self.change_time } else { Duration::ZERO }
    }

    /// Returns whether the detector has heard the link and the remote rank since the last outage.
    fn has_recovered(&self) -> bool {
        let heard_time = self.detector.find_last_heard_time(&1.into()).min(Some(self.detector.get_link_time(1)));
        self.fault.is_none() && heard_time >= Some(self.change_time)
    }

    fn send_message(&mut self, kind: MessageKind, source: usize, echo_time: Time) {
        if self.pending_loss.take_if(|lost_kind| *lost_kind == kind).is_some() {
            self.loss_count += 1;
        } else if self.can_reach(1 - source) {
            let attachment_time = self.relays[source].attachment_time;
            let age = (self.now - attachment_time).min(REPORT_INTERVAL);
            let is_dead = (source, self.fault) == (1, Some(Fault::KillRemoteRank))
                && self.now - age > self.change_time + RANK_HEARTBEAT_INTERVAL;
            let report_age = (self.now >= attachment_time && !is_dead).then_some(age);
            self.messages.push(Message { kind, destination: 1 - source, send_time: self.now, echo_time, report_age });
        }
    }
}

#[derive(Clone, Debug)]
struct LinkModel {
    failure_timeout: Duration,
    /// The delay toward each site, in ticks.
    delays: [u32; 2],
    can_dial: [bool; 2],
    max_loss_count: usize,
    max_outage_count: usize,
    mutation: Option<Mutation>,
}

impl LinkModel {
    fn get_round_trip_time(&self) -> Duration {
        TICK * (self.delays[0] + self.delays[1])
    }

    /// Returns the first and the last time at which the next outage may start.
    fn find_outage_window(&self, state: &State) -> Option<(Time, Time)> {
        let start = state.change_time + Duration::from_millis(500) + 6 * self.get_round_trip_time();
        Some((start, start + *OUTAGE_WINDOWS[..self.max_outage_count].get(state.outage_count)?))
    }

    fn advance_time(&self, state: &mut State) {
        state.now = state.now + TICK;
        let now = state.now;
        self.deliver_messages(state);
        for site in 0..2 {
            if !state.is_running(site) {
                continue;
            }
            let relay = &mut state.relays[site];
            if relay.attachment_time == now {
                relay.monitor.start_announcement(now);
                state.is_status_due |= site == 0;
            }
            let is_open = |exchange: Option<Exchange>| exchange.is_some_and(|open| now < open.exclusion_end);
            if !relay.monitor.poll_probe(now, false) || is_open(relay.dialed) || !self.can_dial[site] {
                continue;
            }
            relay.has_skipped_probe = is_open(relay.accepted) && !relay.has_skipped_probe;
            if !relay.has_skipped_probe {
                state.send_message(MessageKind::Syn, site, now);
            }
        }
        self.deliver_messages(state);
        self.update_detector(state);
    }

    fn deliver_messages(&self, state: &mut State) {
        let is_deliverable = |state: &State, message: &Message| {
            state.now >= message.send_time + TICK * self.delays[message.destination]
                && (message.kind == MessageKind::Syn || state.is_running(message.destination))
        };
        while let Some(index) = state.messages.iter().position(|message| is_deliverable(state, message)) {
            let message = state.messages.remove(index);
            self.handle_message(state, message);
        }
    }

    fn handle_message(&self, state: &mut State, message: Message) {
        let (now, site) = (state.now, message.destination);
        let relay = &mut state.relays[site];
        let exclusion_end = now + MIN_EXCLUSION_DURATION.max(2 * self.get_round_trip_time());
        let is_echoed = |open: &mut Exchange| open.send_time == message.echo_time;
        match message.kind {
            MessageKind::Syn => state.send_message(MessageKind::SynAck, site, message.send_time),
            MessageKind::SynAck if relay.dialed.is_none_or(|open| now >= open.exclusion_end) => {
                let exclusion_end = if self.mutation == Some(Mutation::CountPauseInExclusion) {
                    exclusion_end.max(now + 2 * (now - message.echo_time))
                } else {
                    exclusion_end
                };
                relay.dialed = Some(Exchange { send_time: now, exclusion_end });
                // The replaced connection is reset, so a paused peer never reads its request.
                state.messages.retain(|old| (old.kind, old.destination) != (MessageKind::Request, 1 - site));
                state.send_message(MessageKind::Request, site, now);
            }
            MessageKind::Request => {
                relay.accepted = Some(Exchange { send_time: now, exclusion_end });
                state.send_message(MessageKind::Answer, site, message.send_time);
            }
            MessageKind::Answer if relay.dialed.take_if(is_echoed).is_some() => {
                // An answer ends the older probes.
                let is_older = |old: &Message| {
                    [(MessageKind::Syn, 1 - site), (MessageKind::SynAck, site)].contains(&(old.kind, old.destination))
                        && old.echo_time < message.echo_time - self.get_round_trip_time()
                };
                state.messages.retain(|old| !is_older(old));
                state.send_message(MessageKind::Confirmation, site, message.send_time);
                self.record_answer(state, message);
            }
            MessageKind::Confirmation if relay.accepted.take_if(is_echoed).is_some() => {
                self.record_answer(state, message);
            }
            MessageKind::SynAck | MessageKind::Answer | MessageKind::Confirmation => {}
        }
    }

    fn record_answer(&self, state: &mut State, message: Message) {
        let (now, relay) = (state.now, &mut state.relays[message.destination]);
        let send_time = if self.mutation == Some(Mutation::DateAnswerByArrival) { now } else { message.echo_time };
        let is_recent = |time: Option<Time>| time.is_some_and(|time| now - time < MAX_REPORT_AGE);
        let was_heard = [relay.monitor.get_heard_time(), relay.remote_rank_time].map(is_recent);
        relay.remote_rank_time = relay.remote_rank_time.max(message.report_age.map(|age| send_time - age));
        let has_remote_rank = message.report_age.is_some() && is_recent(relay.remote_rank_time);
        let has_all_ranks = !relay.monitor.is_up(now) && has_remote_rank && now >= relay.attachment_time;
        relay.monitor.record_answer(now, send_time, has_all_ranks);
        relay.has_skipped_probe = false;
        if message.destination == 0 {
            state.is_status_due |= !was_heard[0] || (has_remote_rank && !was_heard[1]);
            state.loss_count = 0;
        }
    }

    fn update_detector(&self, state: &mut State) {
        let (now, relay) = (state.now, &state.relays[0]);
        state.is_status_due |= (now - START_TIME).as_millis().is_multiple_of(RANK_HEARTBEAT_INTERVAL.as_millis());
        if state.is_running(0) && now >= relay.attachment_time && std::mem::take(&mut state.is_status_due) {
            relay.monitor.get_heard_time().into_iter().for_each(|time| state.detector.record_link_time(1, time));
            state.detector.record_rank_times(relay.remote_rank_time.into_iter().map(|time| (1..2, time)));
        }
        let skew = if self.mutation == Some(Mutation::RemoveSlack) { Duration::from_secs(2) } else { Duration::ZERO };
        state.has_failure = state.detector.poll_silence(now + skew, &1.into()).is_ok();
    }

    fn set_fault(state: &mut State, fault: Option<Fault>) {
        if let Some(Fault::StopRelay(site)) = state.fault {
            state.relays[site] = Relay::new(state.now + REDIAL_DURATION);
        }
        state.fault = fault;
        if let Some(Fault::StopRelay(site)) = fault {
            state.relays[site] = Relay::new(Time(u64::MAX));
        }
        let can_reach = [0, 1].map(|site| state.can_reach(site));
        let has_arrived = |message: &Message| fault == Some(Fault::Cut) && message.send_time + TICK < state.now;
        state.messages.retain(|message| can_reach[message.destination] || has_arrived(message));
    }
}

impl Model for LinkModel {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut detector = FailureDetector::new(START_TIME, self.failure_timeout, vec![0..1, 1..2], 0);
        detector.record_rank_times(once((0..2, START_TIME)));
        vec![State {
            now: START_TIME,
            relays: [(); 2].map(|()| Relay::new(Time(0))),
            messages: Vec::new(),
            detector,
            is_status_due: false,
            has_failure: false,
            fault: None,
            change_time: START_TIME,
            outage_count: 0,
            loss_count: 0,
            pending_loss: None,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use MessageKind::{Answer, Confirmation, Request, Syn};

        let window = self.find_outage_window(state).filter(|(_, end)| state.now <= *end);
        let duration = state.get_outage_duration();
        let is_finished = window.is_none() && state.has_recovered();
        if is_finished || state.has_failure || duration >= self.failure_timeout + MAX_ERROR_DELAY {
            return;
        }
        steps.push(Step::AdvanceTime(None));
        // A lost SYN-ACK has the effect of a lost SYN.
        if state.fault.is_none() && state.loss_count < self.max_loss_count {
            steps.extend([Syn, Request, Answer, Confirmation].map(Some).map(Step::AdvanceTime));
        }
        let min_duration = if state.outage_count == 1 { TICK } else { self.failure_timeout };
        match state.fault {
            None if window.is_some_and(|(start, _)| state.now >= start) => {
                let faults =
                    [0, 1].map(|site| [Fault::CutToward(site), Fault::PauseRelay(site), Fault::StopRelay(site)]);
                let faults = faults.into_iter().flatten().chain([Fault::Cut, Fault::KillRemoteRank]);
                steps.extend(faults.map(Step::StartOutage));
            }
            Some(fault)
                if fault != Fault::KillRemoteRank && (min_duration..=self.failure_timeout).contains(&duration) =>
            {
                steps.push(Step::EndOutage);
                steps.extend(
                    (state.outage_count == 1 && matches!(fault, Fault::PauseRelay(_)))
                        .then_some(Step::ReplacePauseWithCut),
                );
            }
            _ => {}
        }
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        match step {
            Step::AdvanceTime(loss) => {
                state.pending_loss = loss;
                self.advance_time(&mut state);
            }
            Step::StartOutage(fault) => {
                (state.change_time, state.outage_count) = (state.now, state.outage_count + 1);
                Self::set_fault(&mut state, Some(fault));
            }
            Step::ReplacePauseWithCut => Self::set_fault(&mut state, Some(Fault::Cut)),
            Step::EndOutage => {
                state.change_time = state.now;
                Self::set_fault(&mut state, None);
            }
        }
        state.pending_loss.is_none().then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NO_SPURIOUS_ERROR, |model, state| {
                !state.has_failure || state.get_outage_duration() > model.failure_timeout
            }),
            Property::<Self>::always(ERROR_IN_TIME, |model, state| {
                state.has_failure || state.get_outage_duration() < model.failure_timeout + MAX_ERROR_DELAY
            }),
            Property::<Self>::always(NO_ANSWER_IN_OUTAGE, |_, state| {
                matches!(state.fault, None | Some(Fault::KillRemoteRank))
                    || state.relays.iter().all(|relay| relay.monitor.get_heard_time() <= Some(state.change_time))
            }),
            Property::<Self>::sometimes("a cut causes an error", |_, state| {
                state.has_failure && state.fault == Some(Fault::Cut)
            }),
            Property::<Self>::sometimes("a dead rank causes an error while the link is up", |_, state| {
                state.has_failure && state.relays[0].monitor.is_up(state.now)
            }),
            Property::<Self>::sometimes("the last outage lasts for the timeout", |model, state| {
                state.outage_count == model.max_outage_count && state.get_outage_duration() == model.failure_timeout
            }),
            Property::<Self>::sometimes("the link is up again after the last outage", |model, state| {
                state.outage_count == model.max_outage_count
                    && state.has_recovered()
                    && state.relays[0].monitor.is_up(state.now)
            }),
            Property::<Self>::sometimes("a message waits in a paused relay", |_, state| {
                state.messages.iter().any(|message| state.now - message.send_time > 5 * TICK)
            }),
            Property::<Self>::sometimes("the most messages are lost", |model, state| {
                state.loss_count == model.max_loss_count
            }),
        ]
    }
}

const BASE_MODEL: LinkModel = LinkModel {
    failure_timeout: Duration::from_secs(1),
    delays: [1, 1],
    can_dial: [true; 2],
    max_loss_count: 0,
    max_outage_count: 2,
    mutation: None,
};

const LOSSY_MODEL: LinkModel = LinkModel { delays: [1, 0], max_loss_count: 1, max_outage_count: 1, ..BASE_MODEL };
const DIALING_VARIANTS: [[bool; 2]; 3] = [[true, true], [true, false], [false, true]];

/// Explores every state of `model` in each of `dialing_variants`.
fn check_model(model: LinkModel, dialing_variants: &[[bool; 2]]) {
    for &can_dial in dialing_variants {
        let builder = LinkModel { can_dial, ..model }.checker().threads(2);
        let checker = builder.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
        println!("{} states in {:?}", checker.unique_state_count(), checker.model());
        for name in [NO_SPURIOUS_ERROR, ERROR_IN_TIME, NO_ANSWER_IN_OUTAGE] {
            checker.assert_no_discovery(name);
        }
        checker.assert_properties();
    }
}

#[test]
fn failures_are_right_after_two_outages() {
    for delays in [[1, 0], [1, 1]] {
        check_model(LinkModel { delays, ..BASE_MODEL }, &DIALING_VARIANTS);
    }
}

#[test]
fn failures_are_right_if_probes_are_lost() {
    check_model(LOSSY_MODEL, &DIALING_VARIANTS[..2]);
}

#[test]
fn failures_are_right_if_probes_are_lost_and_only_the_other_site_dials() {
    check_model(LOSSY_MODEL, &DIALING_VARIANTS[2..]);
}

#[test]
fn each_property_fails_under_a_mutation() {
    for (mutation, timeout_seconds, name) in [
        (Mutation::RemoveSlack, 1, NO_SPURIOUS_ERROR),
        (Mutation::CountPauseInExclusion, 1, NO_SPURIOUS_ERROR),
        (Mutation::DateAnswerByArrival, 1, NO_ANSWER_IN_OUTAGE),
        (Mutation::DateAnswerByArrival, 2, ERROR_IN_TIME),
    ] {
        let (failure_timeout, mutation) = (Duration::from_secs(timeout_seconds), Some(mutation));
        let model = LinkModel { failure_timeout, mutation, can_dial: [true, false], max_outage_count: 1, ..BASE_MODEL };
        model.checker().spawn_dfs().join().assert_any_discovery(name);
    }
}
