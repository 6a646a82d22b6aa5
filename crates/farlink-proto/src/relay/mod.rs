//! The engine of a relay. It passes each event to the part that owns the connection or the timer.
//!
//! | Part | Owns |
//! | --- | --- |
//! | `Listener` | Accepted connections until their hello |
//! | `RunSlot` | For each run name: this site's ranks and their grants, the reports on them, their statuses and notices |
//! | `SiteLink` | The data plane toward one other site |
//! | `Prober` | The liveness probes, whose answers alone decide whether a link is up |
//! | `Siblings` | The exchange of reports within the site |
//! | `RouteTable` | The tests of the paths for operators, and the results of all relays |
//! | `Drain` | Leaving service |
//!
//! The parts share only a `Context`, and never call the engine. An event of one run is handled within `with_slot`, which
//! selects that run's slot and job. Outside it, the slot without a name is selected.

pub(crate) mod api;
mod budget;
pub(crate) mod campaigns;
mod clock;
mod context;
mod control_loans;
mod delivery;
mod drain;
mod forward;
mod lan_monitor;
mod link;
mod listener;
mod operator;
mod prober;
mod routes;
pub(crate) mod run;
mod siblings;
mod succession;
mod timers;
mod unconfirmed;
mod waits;

use std::sync::Arc;
use std::time::Duration;

use farlink_config::{Address, Job, RunName};

use self::clock::Clock;
use self::context::{Context, PeerRole, Role};
use self::control_loans::LoanPool;
use self::drain::Drain;
use self::forward::FrameSender;
use self::link::{LinkInput, LocalState, Peer, SiteLink};
use self::listener::{Listener, check_hello, decode_hello};
use self::prober::{Answer, Prober};
use self::routes::RouteTable;
use self::run::membership::{REPORT_INTERVAL, Refresh};
use self::run::ranks::RankInput;
use self::run::refusals::{SubmissionReport, UnknownRunRefusal};
use self::run::sharing::share_grants;
use self::run::slot::{RunSlot, SlotList};
use self::run::slot_table::SlotAccess;
use self::siblings::{SiblingInput, Siblings};
use self::succession::RankRelease;
use self::timers::Timer;
use crate::wire::handshake::{Client, Hello, encode_answer};
use crate::wire::hop::{SiblingReport, SlotReport, SlotReports};
use crate::wire::probe::ProbeMessage;
use crate::wire::routed::RunKey;
use crate::{Action, CloseReason, ConnectError, ConnectionId, Engine, Frame, Lane, Network, Refusal, Time, WireError};

/// A timer that runs this late shows that the relay itself was paused, so silence in that time means nothing.
const PAUSE_THRESHOLD: Duration = Duration::from_millis(30);
/// After a longer pause, connection attempts start again.
const LONG_PAUSE_THRESHOLD: Duration = Duration::from_millis(400);

/// Borrows the fields of an engine one by one, which leaves its `context` and its slot's `views` free.
macro_rules! borrow_view_sources {
    ($engine:expr) => {
        $crate::relay::run::views::ViewSources {
            key: $engine.slot.key,
            attachments: &$engine.slot.attachments,
            links: &$engine.links,
            listener: &$engine.listener,
            membership: &$engine.slot.membership,
            prober: &$engine.prober,
            siblings: &$engine.siblings,
            is_draining: $engine.drain.is_requested(),
        }
    };
}
use borrow_view_sources;

/// One relay's state: its ranks, its peers at other sites, and the frames between them.
///
/// After any call with `&mut self`, drain [`poll_event`](Self::poll_event) as well as [`Engine::poll_action`].
pub struct RelayEngine {
    context: Context,
    listener: Listener,
    /// The selected slot.
    slot: Box<RunSlot>,
    #[allow(clippy::vec_box, reason = "`with_slot` swaps pointers")]
    other_slots: Vec<Box<RunSlot>>,
    max_client_count: usize,
    /// One for each other site, in the job's order.
    links: Vec<SiteLink>,
    prober: Prober,
    siblings: Siblings,
    drain: Drain,
    loan_pool: LoanPool,
    release: RankRelease,
    routes: RouteTable,
    /// When this relay's batch job ends.
    end_time: Option<Time>,
    annotations: Vec<String>,
    unknown_run_refusal: Option<UnknownRunRefusal>,
    /// The last LAN client with another protocol version, unless a rank of any run has been admitted since.
    other_release_refusal: Option<(Time, String)>,
}

impl RelayEngine {
    /// Creates the engine of `job.relays[relay]`. `incarnation` is a random number that differs for each process.
    ///
    /// # Panics
    ///
    /// If `relay` is not an index of `job.relays`.
    pub fn new(now: Time, job: Arc<Job>, relay: usize, incarnation: u64) -> Self {
        let context = Context::new(now, job, relay, incarnation);
        let other_sites = (0..context.job.sites.len()).filter(|site| *site != context.site);
        Self {
            listener: Listener::default(),
            slot: RunSlot::new(now, &context),
            other_slots: Vec::new(),
            max_client_count: usize::MAX,
            links: other_sites.map(|site| SiteLink::new(now, &context, site)).collect(),
            prober: Prober::new(now, &context),
            siblings: Siblings::new(&context),
            drain: Drain::default(),
            loan_pool: LoanPool::default(),
            release: RankRelease::default(),
            routes: RouteTable::default(),
            end_time: None,
            annotations: Vec::new(),
            unknown_run_refusal: None,
            other_release_refusal: None,
            context,
        }
    }

    /// Replaces the most bytes that the budgets may grow to, for a relay whose machine has little memory.
    pub fn set_memory_cap(&mut self, byte_count: u64) {
        self.context.budget.set_cap(byte_count);
    }

    /// Returns the bytes that the budgets divide at present.
    pub fn get_memory_budget(&self) -> u64 {
        self.context.budget.get_memory()
    }

    fn find_link_index(&self, site: usize) -> usize {
        assert_ne!(site, self.context.site, "a relay has no link to its own site");
        site - usize::from(site > self.context.site)
    }

    /// Returns the link to the site of `relay`.
    fn borrow_link(&mut self, relay: usize) -> (&mut SiteLink, &mut Context) {
        let index = self.find_link_index(self.context.job.relays[relay].site);
        (&mut self.links[index], &mut self.context)
    }

    fn get_role(&self, connection: ConnectionId) -> Option<Role> {
        self.context.table.get_connection(connection).map(|connection| connection.role)
    }

    /// Carries out what the parts have requested of each other. Every entry point ends with it.
    fn apply_effects(&mut self, now: Time) {
        self.report_lost_frames(now);
        if self.context.take_stale_routes() {
            let rank_count = self.get_slots().iter_slots().map(|slot| slot.attachments.count_ranks()).sum();
            self.slot.membership.schedule_refresh(now, &mut self.context, rank_count);
        }
    }

    /// Moves the queued frames of link `index` to its streams, and then grants what that has freed.
    fn dispatch_frames(&mut self, now: Time, index: usize) {
        self.links[index].dispatch_frames(now, &mut self.context);
        self.issue_grants(now, index);
    }

    fn issue_grants(&mut self, now: Time, index: usize) {
        let site = self.links[index].get_site();
        if !self.get_slots().has_demand(site) {
            return;
        }
        let plan = self.links[index].plan_grants(&self.context);
        if self.other_slots.is_empty() {
            self.slot.attachments.grants.issue_grants(now, &mut self.context, site, plan);
        } else {
            let slots = [&mut self.slot].into_iter().chain(&mut self.other_slots).map(Box::as_mut);
            share_grants(now, &mut self.context, slots, (site, plan));
        }
    }

    /// Returns the role of the connection, and the answer to its `hello`.
    fn handle_hello(
        &mut self,
        now: Time,
        id: ConnectionId,
        network: Network,
        mut hello: Hello,
    ) -> Result<(Role, Frame), Refusal> {
        let (run, access) = (hello.run.take(), SlotAccess::classify_client(&hello.client));
        let submission = SubmissionReport::describe_client(&hello.client).filter(|_| network == Network::Lan);
        let result = self.enter_slot(now, (run.as_ref(), access), |engine| {
            if access != SlotAccess::Query {
                engine.slot.record_own_use(now);
            }
            check_hello((&engine.context, engine.slot.job_digest), &engine.siblings, network, &hello)
                .and_then(|()| engine.check_run_name(now, &hello.client))
                .inspect_err(|refusal| {
                    submission.iter().for_each(|submission| engine.record_refused_submission(now, submission, refusal))
                })?;
            engine.admit_client(now, id, hello.client)
        });
        let (run_name, key) = (run.as_ref().map(|run| &run.name), RunKey::new(run.as_ref()));
        let record_refusal = |engine: &mut Self, refusal: &Refusal, is_affected: &dyn Fn(&Self) -> bool| {
            engine.for_each_slot_with_name(run_name, |engine| {
                if let Some(submission) = submission.as_ref().filter(|_| is_affected(engine)) {
                    engine.record_refused_submission(now, submission, refusal);
                }
            })
        };
        match &result {
            // The submission has no slot in use, so a query of its name gets the outcome of an earlier run.
            Err(refusal) => record_refusal(self, refusal, &|engine| !engine.slot.is_active(now)),
            // A submission that keeps its name against other rank counts may have waited for the refused one.
            Ok(Err(refusal @ Refusal::JobMismatch { .. })) => record_refusal(self, refusal, &|engine| {
                engine.slot.key != key
                    && engine.slot.is_active(now)
                    && !engine.slot.has_open_run(now)
                    && engine.find_name_conflict(now).is_none()
            }),
            Ok(_) => {}
        }
        result?
    }

    /// Returns the role of the client's connection, and the answer to its hello.
    fn admit_client(&mut self, now: Time, id: ConnectionId, client: Client) -> Result<(Role, Frame), Refusal> {
        let role = match client {
            Client::Rank { identity, launch, lane } => {
                self.slot.attachments.admit_rank(now, &mut self.context, &self.slot.membership.runs, identity)?;
                self.slot.attachments.attach_rank(now, &mut self.context, identity, id, lane);
                self.record_attached_launch(now, identity, launch);
                (self.slot.last_mismatch, self.other_release_refusal) = (None, None);
                Role::Rank { key: self.slot.key, rank: identity.rank, lane }
            }
            Client::Relay { relay, identity, lane, stream_id } => {
                let ((link, context), role) = (self.borrow_link(relay), PeerRole { relay, lane, slot: None });
                link.accept_connection(now, context, id, role, identity, stream_id)?;
                Role::Peer(role)
            }
            Client::Sibling { relay, identity } => {
                self.siblings.adopt_connection(now, &mut self.context, (relay, identity), id)?;
                self.slot.membership.request_report(&mut self.context);
                Role::Sibling { relay }
            }
            Client::Operator(request) => {
                return Ok((Role::Answered, encode_answer(Ok(self.handle_request(now, request)))));
            }
        };
        Ok((role, encode_answer(Ok(self.context.create_identity(now)))))
    }

    fn handle_frame(&mut self, now: Time, id: ConnectionId, role: Role, frame: Frame) -> Result<(), WireError> {
        if let Role::Rank { key, lane: Lane::Bulk, .. } = role {
            self.routes.record_rank_frame(key, id, frame.get_payload_length());
        }
        match role {
            Role::Accepted(network) => {
                let hello = decode_hello(&frame)?;
                if let (Err(refusal), Network::Lan) = (&hello, network) {
                    self.record_other_release(now, refusal, frame.decode_message().ok());
                }
                let result = hello.and_then(|hello| self.handle_hello(now, id, network, hello));
                self.listener.answer_client(now, &mut self.context, id, network, result);
            }
            Role::Rank { key, rank, .. } if frame.is_routed => {
                self.forward_frame(now, frame, FrameSender::Rank(key, rank))?
            }
            Role::Rank { key, rank, .. } => {
                let result = self.with_slot(key, |engine| {
                    let RunSlot { attachments, membership, .. } = &mut *engine.slot;
                    let input =
                        attachments.handle_message(now, &mut engine.context, &mut membership.runs, rank, &frame)?;
                    engine.handle_rank_input(engine.context.clock.get_time(), rank, input)
                });
                result.expect("a slot outlives the connections of its ranks")?;
            }
            Role::Peer(role) => {
                let (link, context) = self.borrow_link(role.relay);
                if let Some(input) = link.handle_frame(now, context, id, role, frame)? {
                    self.handle_link_input(self.context.clock.get_time(), role.relay, input)?;
                }
            }
            Role::Sibling { relay } => {
                if let Some(input) = self.siblings.handle_frame(now, &mut self.context, relay, id, &frame)? {
                    self.handle_sibling_input(self.context.clock.get_time(), relay, input)?;
                }
            }
            Role::Probe => self.handle_probe_frame(id, &frame)?,
            Role::Answered => {}
        }
        Ok(())
    }

    fn handle_probe_frame(&mut self, id: ConnectionId, frame: &Frame) -> Result<(), WireError> {
        let (message, context) = (frame.decode_message::<ProbeMessage>()?, &mut self.context);
        let own_time = message.get_receiver_time().filter(|(incarnation, _)| *incarnation == context.incarnation);
        let now = context.clock.correct_time(own_time.map(|(_, time)| time));
        let create_report = |context: &Context, relay, is_full_size| {
            SlotList(&self.slot, &self.other_slots).create_probe_report(now, context, relay, is_full_size)
        };
        let estimate_time = |clock: &Clock, relay| estimate_peer_time(&self.links, clock, relay);
        let answer =
            self.prober.handle_message(now, context, id, (message, frame.payload.len()), create_report, estimate_time);
        if let Some(Answer { relay, identity, is_dialed, send_time, report }) = answer {
            let (link, context) = self.borrow_link(relay);
            // The report of a process that is not in use would replace the true one.
            if link.admit_probed_process(now, context, relay, identity, is_dialed) {
                for (key, report) in [(RunKey::UNNAMED, report.unnamed)].into_iter().chain(report.named) {
                    self.with_slot(key, |engine| {
                        engine.slot.membership.handle_probe_report(now, &mut engine.context, relay, send_time, report)
                    });
                }
            }
            self.record_echo(now, relay, send_time);
        }
        Ok(())
    }

    fn handle_rank_input(&mut self, now: Time, rank: u32, input: RankInput) -> Result<(), WireError> {
        match input {
            RankInput::Heartbeat(run) => {
                let resume_time = self.context.clock.get_resume_time();
                self.slot
                    .membership
                    .lan
                    .record_heartbeat(now, resume_time, |site| self.prober.get_answered_times(site)[0]);
                if let Some((run_id, run_log, totals)) = run {
                    self.slot.membership.runs.merge_run_log(now, &mut self.context, run_id, &run_log);
                    self.slot.membership.runs.record_totals(run_id, rank, totals);
                    let label =
                        self.slot.attachments.get_attachment(rank).and_then(|process| process.launch.label.as_ref());
                    self.slot.membership.runs.record_label(run_id, label);
                }
                self.slot.views.send_status(now, &mut self.context, borrow_view_sources!(self), rank, true);
            }
            RankInput::Backlog => (0..self.links.len()).for_each(|index| self.issue_grants(now, index)),
            RankInput::Stall { peer, duration } => {
                self.slot.rank_reports.record_stall(now, &self.context, [rank, peer], duration)?
            }
            RankInput::Padding => {}
            RankInput::CorruptFrame => self.record_corrupt_delivery(now, rank),
            RankInput::Activity(report) => self.record_activity(now, rank, *report),
            RankInput::LoanRequest { site, count } => self.answer_loan_request(now, rank, site, count)?,
        }
        Ok(())
    }

    fn handle_link_input(&mut self, now: Time, relay: usize, input: LinkInput) -> Result<(), WireError> {
        match input {
            LinkInput::Routed(frame) => self.forward_frame(now, frame, FrameSender::Peer(relay))?,
            LinkInput::Reports { time, echo_time, slots } => {
                self.handle_slot_reports(now, relay, time, slots);
                echo_time.into_iter().for_each(|time| self.record_echo(now, relay, time));
            }
            LinkInput::Routes(message) => self.handle_route_message(now, relay, message)?,
            LinkInput::Feedback => self.dispatch_frames(now, self.find_link_index(self.context.job.relays[relay].site)),
        }
        Ok(())
    }

    fn handle_sibling_input(&mut self, now: Time, relay: usize, input: SiblingInput) -> Result<(), WireError> {
        match input {
            SiblingInput::Connected => self.slot.membership.request_report(&mut self.context),
            SiblingInput::Report { time, report } => self.handle_sibling_report(now, relay, time, report),
            SiblingInput::Routes(message) => self.handle_route_message(now, relay, message)?,
        }
        Ok(())
    }

    /// Handles the `reports` of another `relay`, which were sent at `send_time` or later.
    fn handle_slot_reports(&mut self, now: Time, relay: usize, send_time: Option<Time>, reports: SlotReports) {
        let named = reports.named.into_iter().map(|(name, report)| (Some(name), report));
        for (name, SlotReport { age, contact, runs }) in [(None, reports.unnamed)].into_iter().chain(named) {
            let time = send_time.map(|time| time - age);
            // Only a report with a time shows whether a run has followed the refusal. A sibling's next one has it.
            if time.is_none() && name.as_ref().is_some_and(|name| self.has_pending_refusal(&name.run)) {
                continue;
            }
            let run_start_time = runs.iter().filter_map(|report| Some(time? - report.run_time?)).max();
            let refusal = name.as_ref().and_then(|name| self.create_slot_for_refusal(now, &name.run, run_start_time));
            self.enter_reported_slot(now, name, |engine| {
                engine.slot.membership.handle_reports(now, &mut engine.context, relay, time, (contact, runs));
                refusal.into_iter().for_each(|status| engine.record_refused_start(now, status, None));
            });
        }
    }

    fn handle_sibling_report(&mut self, now: Time, relay: usize, time: Option<Time>, report: SiblingReport) {
        let is_missing = |peer: &usize| find_peer(&self.links, *peer).is_some_and(|peer| !peer.is_live());
        self.siblings.record_missing_peers(now, relay, report.live_peers.into_iter().filter(is_missing));
        let unnamed = SlotReport { age: report.age, contact: Default::default(), runs: report.runs };
        self.handle_slot_reports(now, relay, time, SlotReports { unnamed, named: report.named });
        let Some(time) = time else { return self.slot.membership.request_report(&mut self.context) };
        for (site, ages) in (0..self.context.job.sites.len()).zip(report.answer_ages) {
            self.update_heard_time(now, site, |prober| {
                prober.record_sibling_times(now, site, ages.map(|age| Some(time - age?)))
            });
        }
    }

    /// Records that `relay` has answered a message of `send_time`.
    fn record_echo(&mut self, now: Time, relay: usize, send_time: Time) {
        let site = self.context.job.relays[relay].site;
        let was_up = self.prober.is_up(now, site);
        let has_all_ranks = !was_up && self.get_slots().has_all_ranks(now, &self.context, site);
        self.update_heard_time(now, site, |prober| prober.record_echo(now, (site, relay), send_time, has_all_ranks));
        self.context.timers.schedule_timer(Timer::Links, (!was_up).then_some(now));
    }

    /// Applies `update`, and tells the ranks at once if that ends a silence of `site`.
    fn update_heard_time(&mut self, now: Time, site: usize, update: impl FnOnce(&mut Prober)) {
        let previous_time = self.prober.get_answered_times(site)[0];
        update(&mut self.prober);
        let link_times = [previous_time, self.prober.get_answered_times(site)[0]];
        self.for_each_slot(|engine| {
            let [previous_time, time] = link_times.map(|time| engine.slot.membership.lan.filter_link_time(site, time));
            if time > previous_time && previous_time < Some(now - 5 * REPORT_INTERVAL) {
                engine.slot.membership.request_announcement(&mut engine.context);
            }
        });
    }

    fn close_connection(&mut self, now: Time, id: ConnectionId, error: ConnectError) {
        match self.get_role(id) {
            Some(Role::Rank { key, rank, lane }) => {
                self.with_slot(key, |engine| {
                    if error == ConnectError::Closed(CloseReason::NoCarrier) {
                        engine.slot.membership.lan.record_carrier_loss(now);
                    }
                    engine.slot.attachments.detach_rank(&mut engine.context, rank, lane);
                });
            }
            Some(Role::Peer(role)) => {
                let (link, context) = self.borrow_link(role.relay);
                link.close_connection(now, context, id, role.relay, error);
            }
            Some(Role::Sibling { relay }) => self.siblings.close_connection(now, &mut self.context, relay, id, error),
            Some(Role::Probe) => self.prober.close_probe(&mut self.context, id, error),
            Some(Role::Accepted(_) | Role::Answered) | None => self.context.table.close_connection(id),
        }
    }

    fn run_timer(&mut self, now: Time, timer: Timer) {
        let context = &mut self.context;
        match timer {
            Timer::Handshakes => self.listener.expire_handshakes(now, context),
            Timer::Grants => {
                self.for_each_slot(|engine| engine.slot.attachments.grants.expire_grants(now, &mut engine.context));
                (0..self.links.len()).for_each(|index| self.issue_grants(now, index));
            }
            Timer::Probes => self.prober.run_timers(now, context),
            Timer::Links => {
                let is_any_overloaded = self.links.iter().any(|link| link.has_new_overload(now));
                let slots = SlotList(&self.slot, &self.other_slots);
                for link in &mut self.links {
                    let site = link.get_site();
                    link.update_transport(now, context, || slots.sum_backlogs(site));
                    link.run_timers(now, context, &mut self.prober, is_any_overloaded);
                    link.update_limit(now, context, slots.has_demand(site));
                    link.update_rate_limit(context, &self.siblings, self.drain.is_requested());
                }
                let bytes_in_flight = self.links.iter().map(|link| link.estimate_bytes_in_flight(context)).max();
                context.budget.follow_links(now, bytes_in_flight.unwrap_or(0));
                self.update_drain(now);
                self.send_peer_messages(now, false);
                self.context.timers.schedule_timer(Timer::Pacer, now);
            }
            Timer::Siblings => self.siblings.run_timers(now, context),
            Timer::Routes => self.run_route_timer(now),
            Timer::Refresh => {
                self.remove_expired_slots(now);
                self.refresh_membership(now);
            }
            Timer::StatusPush => self.for_each_slot(|engine| {
                engine.slot.views.push_statuses(now, &mut engine.context, borrow_view_sources!(engine))
            }),
            Timer::Pacer => {
                for index in 0..self.links.len() {
                    self.links[index].flush_control_frames(now, &mut self.context);
                    self.dispatch_frames(now, index);
                }
            }
        }
    }

    /// Discounts a pause of this process, which the `lateness` of its most frequent timer shows.
    fn record_lateness(&mut self, now: Time, lateness: Duration) {
        self.context.record_timer_lateness(lateness);
        if lateness > PAUSE_THRESHOLD {
            self.context.delivery.discount_pause(now, lateness);
            self.for_each_slot(|engine| engine.slot.attachments.discount_pause(now, lateness));
            let is_long = lateness > LONG_PAUSE_THRESHOLD;
            self.links.iter_mut().for_each(|link| link.discount_pause(now, &mut self.context, lateness, is_long));
        }
    }

    fn update_drain(&mut self, now: Time) {
        let delivery_bytes = self.context.delivery.get_bytes();
        let is_unused = || {
            delivery_bytes == 0
                && SlotList(&self.slot, &self.other_slots).iter_slots().all(|slot| slot.attachments.grants.is_idle())
                && self.links.iter().all(|link| link.has_acknowledged_drain() && !link.has_payload())
        };
        if self.drain.update_state(now, &mut self.context, is_unused) {
            self.links.iter_mut().for_each(|link| link.request_heartbeats(now, &mut self.context));
        }
    }

    fn send_peer_messages(&mut self, now: Time, has_reports: bool) {
        let local = LocalState {
            slots: SlotList(&self.slot, &self.other_slots),
            is_draining: self.drain.is_requested(),
            delivery_state: self.context.delivery.get_state(now),
            delivery_bytes: self.context.delivery.get_bytes(),
        };
        self.links.iter_mut().for_each(|link| link.send_messages(now, &mut self.context, local, has_reports));
    }

    /// Makes the ranks look up this relay's host name again, if it may have moved to another process.
    fn release_ranks_if_replaced(&mut self, now: Time) {
        let relay = &self.context.job.relays[self.context.relay];
        let is_refusal = |error: &ConnectError| matches!(error, ConnectError::Refused(Refusal::RelayInUse { relay: name }) if *name == relay.name);
        let is_refused = |peer: &Peer| !peer.is_live() && peer.get_error().is_some_and(is_refusal);
        // A relay that cannot dial gets no refusal. Its peers close their connections, and a cut may hide their notice of that.
        let may_be_replaced = |link: &SiteLink| {
            link.get_peers().iter().any(|peer| is_refused(peer) || peer.has_left_for_successor())
                || (self.drain.is_requested() && !link.get_peers().iter().any(Peer::is_live))
        };
        let has_host_name = matches!(relay.lan_address, Address::Name { .. });
        if self.release.poll_release(now, has_host_name && self.links.iter().any(may_be_replaced)) {
            self.for_each_slot(|engine| engine.slot.attachments.close_all_connections(&mut engine.context));
            self.siblings.close_all_connections(now, &mut self.context);
        }
    }

    /// Returns how often this relay has closed the connections of its ranks, so that they look up its host name again.
    pub(crate) fn get_release_count(&self) -> u64 {
        self.release.get_count()
    }

    /// Recomputes the reports and the views of all slots, and sends those that have changed.
    fn refresh_membership(&mut self, now: Time) {
        self.release_ranks_if_replaced(now);
        let mut refreshes = Vec::new();
        self.for_each_slot(|engine| refreshes.push(engine.refresh_slot(now)));
        let served_count = self.get_slots().iter_slots().filter(|slot| slot.has_attached_ranks()).count();
        self.context.is_serving = !self.drain.is_requested() && served_count > 0;
        self.context.delivery.is_shared = served_count > 1;
        let is_report_due = refreshes.iter().any(|refresh| refresh.is_report_due);
        if is_report_due {
            self.send_peer_messages(now, true);
            self.send_sibling_reports(now);
        }
        if refreshes.iter().any(|refresh| refresh.has_grown) {
            self.prober.start_announcement(now, &mut self.context);
        }
        let mut refreshes = refreshes.into_iter();
        self.for_each_slot(|engine| {
            let needs_status_push = refreshes.next().expect("each slot has a refresh").needs_status_push;
            engine.slot.membership.schedule_report(now, &mut engine.context, is_report_due);
            if needs_status_push {
                engine.slot.membership.lan.record_push(now, |site| engine.prober.get_answered_times(site)[0]);
            }
            engine.slot.views.update_views(now, &mut engine.context, borrow_view_sources!(engine), needs_status_push);
        });
    }

    fn refresh_slot(&mut self, now: Time) -> Refresh {
        // The ranks dial again, and get the refusal.
        if self.slot.has_attached_ranks() && !self.slot.has_recent_run(now) && self.find_name_conflict(now).is_some() {
            self.slot.attachments.close_all_connections(&mut self.context);
        }
        self.check_waits(now);
        let slot = &mut *self.slot;
        slot.membership.lan.check_silence(now, self.context.clock.get_resume_time());
        let refresh = slot.membership.refresh_reports(now, &mut self.context, &mut slot.attachments);
        if slot.has_attached_ranks() {
            slot.record_own_use(now);
        }
        refresh
    }

    fn send_sibling_reports(&mut self, now: Time) {
        let sites: Vec<_> = self.links.iter().filter(|link| link.has_good_path()).map(SiteLink::get_site).collect();
        let list_ages = |site| self.prober.get_answered_times(site).map(|time| time.map(|time| now - time));
        let answer_ages: Vec<_> = (0..self.context.job.sites.len()).map(list_ages).collect();
        let live_peers = Vec::from_iter(self.links.iter().flat_map(SiteLink::iter_heard_peers));
        let paths = (sites.as_slice(), live_peers.as_slice(), self.drain.is_requested());
        let reports = self.get_slots().create_sibling_reports(now);
        self.siblings.send_reports(&mut self.context, &reports, paths, &answer_ages);
    }
}

fn find_peer(links: &[SiteLink], relay: usize) -> Option<&Peer> {
    links.iter().flat_map(SiteLink::get_peers).find(|peer| peer.get_relay() == relay)
}

/// Returns the incarnation of `relay` and a lower bound of its time, if it has ever been connected.
fn estimate_peer_time(links: &[SiteLink], clock: &Clock, relay: usize) -> Option<(u64, Time)> {
    let session = find_peer(links, relay)?.get_session();
    Some((session.get_incarnation(), session.create_timestamp(clock).receiver_time?))
}

impl Engine for RelayEngine {
    fn handle_handshake_started(&mut self, reading: Time, connection: ConnectionId) {
        let now = self.context.clock.set_reading(reading);
        self.context.table.record_handshake_start(now, connection);
    }

    fn handle_connected(&mut self, reading: Time, connection: ConnectionId, segment_size: Option<u32>) {
        let now = self.context.clock.set_reading(reading);
        self.context.table.record_segment_size(connection, segment_size);
        match self.get_role(connection) {
            Some(Role::Peer(role)) => {
                self.routes.record_segment_size(Network::Wan, segment_size);
                let round_trip_time = self.prober.get_base_round_trip_time(self.context.job.relays[role.relay].site);
                let (link, context) = self.borrow_link(role.relay);
                link.record_segment_size(segment_size);
                link.handle_connected(now, context, connection, role, round_trip_time);
            }
            Some(Role::Sibling { relay }) => self.siblings.send_hello(now, &mut self.context, relay, connection),
            Some(Role::Probe) => {
                let estimate_time = |clock: &Clock, relay| estimate_peer_time(&self.links, clock, relay);
                self.prober.handle_connected(now, &mut self.context, connection, estimate_time);
            }
            _ => {}
        }
        self.apply_effects(now);
    }

    fn handle_accepted(&mut self, reading: Time, network: Network, segment_size: Option<u32>) -> ConnectionId {
        let now = self.context.clock.set_reading(reading);
        if network == Network::Wan {
            self.links.iter_mut().for_each(|link| link.assume_segment_size(segment_size));
        }
        self.routes.record_segment_size(network, segment_size);
        let connection = self.listener.accept_connection(now, &mut self.context, network);
        self.context.table.record_segment_size(connection, segment_size);
        connection
    }

    fn handle_secret_notice(&mut self, reading: Time, address: std::net::IpAddr, run_name: Option<&RunName>) {
        let now = self.context.clock.set_reading(reading);
        self.report_other_secret(now, address, run_name);
        self.apply_effects(now);
    }

    fn handle_probe_accepted(&mut self, reading: Time, _segment_size: Option<u32>) -> Option<ConnectionId> {
        let now = self.context.clock.set_reading(reading);
        Some(self.prober.accept_probe(now, &mut self.context))
    }

    fn handle_transport_sample(&mut self, reading: Time, connection: ConnectionId, sample: crate::TransportSample) {
        match self.get_role(connection) {
            Some(Role::Peer(role)) => {
                self.borrow_link(role.relay).0.record_transport_sample(connection, role.relay, sample)
            }
            Some(_) => {}
            None => {
                let now = self.context.clock.set_reading(reading);
                self.links.iter_mut().for_each(|link| link.record_late_sample(now, connection, sample));
            }
        }
    }

    fn handle_held_input(&mut self, connection: ConnectionId, held_length: usize) {
        if let Some(Role::Peer(role)) = self.get_role(connection) {
            self.borrow_link(role.relay).0.record_held_input(connection, role.relay, held_length as u64);
        }
    }

    fn handle_input(&mut self, reading: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        let now = self.context.clock.set_reading(reading);
        let Some(state) = self.context.table.get_connection_mut(connection) else {
            return self.links.iter_mut().for_each(|link| link.record_late_input(now, connection));
        };
        state.counts.read += byte_count as u64;
        if let Role::Peer(role) = state.role {
            let (link, context) = self.borrow_link(role.relay);
            link.record_input(now, context, connection, role, byte_count as u64);
        }
        for frame in frames {
            let (Some(role), is_routed) = (self.get_role(connection), frame.is_routed) else { break };
            let result = self.handle_frame(self.context.clock.get_time(), connection, role, frame);
            if let Err(error) = result {
                let now = self.context.clock.get_time();
                self.context.statistics.corrupt_frames += 1;
                if let Role::Peer(role) = role {
                    self.borrow_link(role.relay).0.start_quarantine(now, role.relay);
                }
                // A routed frame is resent by its originator. The state of a hop has no resend, so it starts anew.
                if !is_routed {
                    self.close_connection(now, connection, error.into());
                }
            }
        }
        self.apply_effects(self.context.clock.get_time());
    }

    fn handle_closed(&mut self, reading: Time, connection: ConnectionId, reason: CloseReason) {
        let now = self.context.clock.set_reading(reading);
        self.close_connection(now, connection, ConnectError::Closed(reason));
        self.apply_effects(now);
    }

    fn handle_timeout(&mut self, reading: Time) {
        let now = self.context.clock.set_reading(reading);
        for timer in Timer::ALL {
            if let Some(deadline) = self.context.timers.take_due_time(timer, now) {
                if timer == Timer::Links {
                    self.record_lateness(now, now - deadline);
                }
                self.run_timer(now, timer);
                self.apply_effects(now);
            }
        }
    }

    fn poll_frame(&mut self, reading: Time, connection: ConnectionId) -> Option<Frame> {
        let now = self.context.clock.set_reading(reading);
        self.context.table.poll_frame(connection).or_else(|| {
            let Role::Peer(PeerRole { relay, lane: Lane::Bulk, .. }) = self.get_role(connection)? else { return None };
            self.dispatch_frames(now, self.find_link_index(self.context.job.relays[relay].site));
            self.apply_effects(now);
            self.context.table.poll_frame(connection)
        })
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.context.table.poll_action()
    }

    fn poll_timeout(&self) -> Option<Time> {
        Some(self.context.clock.convert_to_reading(self.context.timers.get_next_time()))
    }
}
