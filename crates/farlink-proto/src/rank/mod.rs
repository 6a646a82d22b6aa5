//! The engine of a rank.
//!
//! [`RankEngine`] only passes events between its parts, none of which knows the engine. `operations` has the calls of
//! a front end, and `events` the reactions to frames and timers.
//!
//! Message bytes are touched only in `outbound`, `arrival`, `sink`, `deferred_cache` and `compression`, and long ones in
//! a [`Task`] or an [`EncodingJob`].

mod activity;
pub(crate) mod api;
mod budgets;
mod compression;
mod connections;
mod events;
mod identity;
pub(crate) mod membership;
mod operations;
mod pair;
mod pair_table;
pub(crate) mod receive;
mod resources;
pub(crate) mod send;
mod task;
mod timers;

use std::sync::Arc;
use std::time::Duration;

use farlink_config::Job;

use self::api::{RankEvent, RankOptions};
pub use self::budgets::{CopyCharge, CopyReservation, MessageBudgets, OutstandingSend, ReceiveCredit};
pub use self::compression::EncodingJob;
use self::connections::{ConnectionRole, RelayConnections};
use self::identity::Identity;
use self::membership::finalizer::Finalizer;
use self::membership::joiner::Joiner;
use self::membership::liveness::Liveness;
use self::membership::run_state::RunState;
use self::pair_table::PairTable;
pub use self::receive::receive_budget::{PayloadCharge, ReceiveBudget};
use self::receive::receiver::Receiver;
use self::resources::PairResources;
pub(crate) use self::resources::SMALL_MESSAGE_LENGTH;
use self::send::batching::Output;
pub use self::send::outbound::SendCredit;
pub use self::send::short::{SendHeader, ShortSend};
use self::send::transmitter::Transmitter;
pub use self::task::Task;
use self::timers::{Timer, Timers};
use crate::summary::iter_monitor_ranks;
use crate::totals::RunMeter;
use crate::{Action, CloseReason, ConnectError, ConnectionId, Engine, Frame, Lane, Network, Time};

/// A timer that runs this late shows that the rank itself was stalled.
const STALL_THRESHOLD: Duration = Duration::from_millis(500);

/// One rank's cross-site state: its messages, its relay connections and its view of the run.
///
/// After any call with `&mut self`, drain [`poll_event`](Self::poll_event) as well as [`Engine::poll_action`].
pub struct RankEngine {
    identity: Identity,
    /// Whether this rank gets exact sets from its relays, and repeats each declared failure to them.
    is_monitor: bool,
    timers: Timers,
    connections: RelayConnections,
    joiner: Joiner,
    /// Present from the commit of the join.
    liveness: Option<Liveness>,
    run_state: RunState,
    pairs: PairTable,
    transmitter: Transmitter,
    receiver: Receiver,
    /// Present from the start of finalize.
    finalizer: Option<Finalizer>,
    next_operation: u64,
    meter: RunMeter,
    activity: activity::ActivityTracker,
}

impl RankEngine {
    /// Creates the engine, which starts to join at once.
    ///
    /// # Panics
    ///
    /// If `options.rank` is not a rank of `job`.
    pub fn new(now: Time, job: Arc<Job>, options: RankOptions) -> Self {
        let identity = Identity::new(job.clone(), options.rank);
        let mut timers = Timers::default();
        [Timer::Connections, Timer::History].into_iter().for_each(|timer| timers.schedule_timer(timer, now));
        Self {
            is_monitor: iter_monitor_ranks(identity.get_own_site().ranks.clone()).any(|rank| rank == options.rank),
            timers,
            connections: RelayConnections::new(identity.clone(), &options),
            joiner: Joiner::new(now, identity.clone(), &options),
            liveness: None,
            run_state: RunState::new(identity.clone()),
            pairs: PairTable::new(job.clone(), PairResources::new(&job, options.rank, options.byte_order)),
            transmitter: Transmitter::new(identity.clone()),
            receiver: Receiver::default(),
            finalizer: None,
            next_operation: 0,
            meter: RunMeter::default(),
            activity: Default::default(),
            identity,
        }
    }

    /// Wakes the connections for the output of a posting call or a frame, unless that output waits for more.
    fn batch_output(&mut self, now: Time) {
        self.transmitter.batch_output(now, &mut self.pairs, &mut self.connections, &mut self.timers);
    }

    fn push_event(&mut self, event: RankEvent) {
        self.pairs.resources.events.push_back(event);
    }
}

impl Engine for RankEngine {
    fn handle_handshake_started(&mut self, now: Time, connection: ConnectionId) {
        self.connections.record_handshake_start(now, connection);
    }

    fn handle_connected(&mut self, now: Time, connection: ConnectionId, _segment_size: Option<u32>) {
        self.connections.send_hello(now, connection, &mut self.timers);
        self.handle_connection_losses(now);
    }

    fn handle_accepted(&mut self, _now: Time, _network: Network, _segment_size: Option<u32>) -> ConnectionId {
        self.connections.refuse_connection()
    }

    fn handle_input(&mut self, now: Time, connection: ConnectionId, byte_count: usize, frames: Vec<Frame>) {
        self.meter.advance_time(now);
        self.connections.record_input(connection, byte_count);
        for frame in frames {
            self.handle_frame(now, connection, frame);
            self.handle_connection_losses(now);
        }
        self.batch_output(now);
        self.advance_finalize(now);
    }

    fn handle_closed(&mut self, now: Time, connection: ConnectionId, reason: CloseReason) {
        self.connections.close_connection(now, connection, ConnectError::Closed(reason), &mut self.timers);
        self.handle_connection_losses(now);
    }

    fn handle_timeout(&mut self, now: Time) {
        let Some(deadline) = self.poll_timeout() else { return };
        self.connections.record_timer_delay(now, now - deadline);
        if now - deadline > STALL_THRESHOLD {
            self.liveness.iter_mut().for_each(|liveness| liveness.record_own_stall(now, now - deadline));
            self.connections.handle_own_stall(now);
            self.joiner.handle_own_stall();
        }
        for timer in Timer::ALL {
            if !self.joiner.has_failed() && self.timers.take_expired(timer, now) {
                self.run_timer(now, timer);
            }
        }
        self.advance_finalize(now);
    }

    fn poll_frame(&mut self, now: Time, connection: ConnectionId) -> Option<Frame> {
        let Self { transmitter, pairs, connections, timers, .. } = self;
        match connections.get_established_role(connection) {
            Some(ConnectionRole { lane: Lane::Control, .. }) => {
                transmitter.flush_control_queue(now, pairs, connections, timers)
            }
            Some(ConnectionRole { lane: Lane::Bulk, relay_index })
                if !connections.has_queued_frames(connection) && !connections.get_grants(relay_index).is_filling =>
            {
                transmitter.fill_bulk_connection(now, (connection, relay_index), pairs, connections, timers);
            }
            _ => {}
        }
        connections.poll_frame(connection)
    }

    fn poll_task(&mut self) -> Option<Task> {
        self.pairs.resume_copies();
        self.pairs.resources.tasks.pop_front()
    }

    fn finish_task(&mut self, task: Task) {
        self.apply_task(task);
    }

    fn poll_action(&mut self) -> Option<Action> {
        while let Some(task) = self.poll_task() {
            self.apply_task(task);
        }
        for output in Output::ALL.into_iter().filter(|output| self.pairs.take_new_output(*output)) {
            self.connections.wake_lane(output.get_lane());
        }
        self.connections.poll_action()
    }

    fn poll_timeout(&self) -> Option<Time> {
        self.timers.get_next_deadline().filter(|_| !self.joiner.has_failed())
    }
}
