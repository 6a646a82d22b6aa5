//! Runs each rank's protocol as the progress thread does, in virtual time.

use std::time::{Duration, Instant};

use farlink_config::Job;
use farlink_proto::{ContactTable, FinalizeReport, MessageBudgets};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use super::native::NativeLibrary;
use super::network::{LATENCY, Network, StreamWriter};
use super::processor::{ATTEMPT_COST, HANDSHAKE_COST, Load, Processors, RECORD_COST, WAKE_COST};
use super::program::Program;
use super::scenario::{ERROR_MARGIN, Effect, Scenario};
use super::wide_area::find_relayed_error;
use crate::native::{Activity, NativeEvent, PairingStep};
use crate::protocol::Protocol;
use crate::record::{Record, decode_record};

/// The time between two connection attempts, in milliseconds.
const RETRY_INTERVAL: u64 = 100;
/// So small that messages exhaust the credit and the budget.
pub(super) const RECEIVE_BUFFER: u64 = 256 << 10;

struct Rank {
    protocol: Protocol,
    program: Program,
    wake_time: u64,
    pause_count: u32,
    /// The number of active pauses that stop the clock, and the total time that it has lost.
    clock_stop_count: u32,
    clock_lag: u64,
    /// Whether the process has died or exited.
    has_ended: bool,
    native_poll_count: u64,
}

impl Rank {
    fn is_listening(&self) -> bool {
        !self.has_ended && self.protocol.get_membership().get_own_failure().is_none()
    }
}

pub(super) struct Site<'a> {
    scenario: &'a Scenario,
    ranks: Vec<Rank>,
    network: Network,
    processors: Processors,
    library: Option<NativeLibrary>,
    random: ChaCha8Rng,
    origin: Instant,
    now: u64,
}

impl<'a> Site<'a> {
    /// The ranks use `failure_timeout`, which differs from the scenario's only in the tests of the checker.
    pub(super) fn new(scenario: &'a Scenario, failure_timeout: u64) -> Self {
        let failure_timeout = Duration::from_millis(failure_timeout);
        Self::from_job(scenario, Job { failure_timeout, ..Job::new("test", "job.secret") })
    }

    /// `job` has the timeouts, and no site.
    pub(super) fn from_job(scenario: &'a Scenario, mut job: Job) -> Self {
        let (rank_count, origin) = (scenario.hosts.len() as u32, Instant::now());
        job.receive_buffer = RECEIVE_BUFFER;
        job.add_site("ocean", rank_count);
        let table = ContactTable::new(0, scenario.hosts.iter().map(|host| vec![*host as u8; 160]).collect());
        let max_complete_length = if scenario.has_partial_contacts { 0 } else { usize::MAX };
        let create_rank = |rank: u32| Rank {
            protocol: Protocol::new(
                &job,
                rank,
                &table.select_contacts(rank, max_complete_length),
                MessageBudgets::new(&job),
                origin,
            )
            .unwrap(),
            program: Program::new(scenario, rank as usize),
            wake_time: 0,
            pause_count: 0,
            clock_stop_count: 0,
            clock_lag: 0,
            has_ended: false,
            native_poll_count: 0,
        };
        let (ranks, random) = ((0..rank_count).map(create_rank).collect(), ChaCha8Rng::seed_from_u64(scenario.seed));
        let library = scenario.native.as_ref().map(|native| NativeLibrary::new(native, scenario.seed));
        let (network, processors) = (Network::new(scenario.hosts.clone()), Processors::default());
        Self { scenario, ranks, network, processors, library, random, origin, now: 0 }
    }

    /// Runs until no rank can act, or long after the last call. Returns each rank's program, and whether it is running.
    pub(super) fn run_ranks(self) -> Vec<(Program, bool)> {
        self.run_until_end().0
    }

    /// Like `run_ranks`, but the ranks of each host share one processor.
    pub(super) fn run_with_limited_processors(mut self) -> (Vec<(Program, bool)>, Load) {
        self.processors = Processors::new(self.scenario.count_hosts());
        self.run_until_end()
    }

    fn run_until_end(mut self) -> (Vec<(Program, bool)>, Load) {
        let scenario = self.scenario;
        let list_steps = |(effect, times): &(Effect, std::ops::Range<u64>)| {
            [(times.start, false, *effect), (times.end, true, *effect)]
        };
        let mut steps = Vec::from_iter(scenario.faults.iter().flat_map(list_steps));
        steps.sort_by_key(|(time, is_end, _)| (*time, *is_end));
        let mut steps = steps.into_iter().peekable();
        let message_times = scenario.messages.iter().flat_map(|message| [message.send_time, message.receive_time]);
        let last_call_time = message_times.chain(scenario.finalize_times.iter().copied()).max().unwrap();
        // Each rank that a pair cut excludes may have to time out by itself.
        let end_time =
            last_call_time + (2 + self.ranks.len() as u64) * (scenario.failure_timeout + ERROR_MARGIN) + 60_000;
        let is_running = |rank: &Rank| !rank.has_ended && rank.pause_count == 0;
        loop {
            let wake_times = (0..self.ranks.len())
                .filter(|rank| is_running(&self.ranks[*rank]))
                .map(|rank| self.get_ready_time(rank));
            let next_time = wake_times.chain(steps.peek().map(|step| step.0)).min().unwrap_or(u64::MAX);
            if next_time > end_time {
                self.add_relayed_errors();
                let programs = self.ranks.into_iter().map(|rank| (is_running(&rank), rank));
                return (programs.map(|(is_running, rank)| (rank.program, is_running)).collect(), self.processors.load);
            }
            let elapsed = next_time - std::mem::replace(&mut self.now, next_time);
            self.ranks.iter_mut().filter(|rank| rank.clock_stop_count > 0).for_each(|rank| rank.clock_lag += elapsed);
            while let Some((_, is_end, effect)) = steps.next_if(|step| step.0 == next_time) {
                self.apply_step(effect, is_end);
            }
            self.processors.sample_load(self.now, || self.network.count_tcp_sockets());
            let mut ranks = Vec::from_iter(0..self.ranks.len());
            if self.processors.is_limited() {
                ranks.sort_by_key(|rank| self.ranks[*rank].wake_time);
            }
            for rank in ranks {
                if is_running(&self.ranks[rank]) && self.get_ready_time(rank) <= self.now {
                    self.add_work(rank, WAKE_COST);
                    self.run_rank(rank);
                }
            }
        }
    }

    fn get_ready_time(&self, rank: usize) -> u64 {
        self.ranks[rank].wake_time.max(self.processors.get_ready_time(self.scenario.hosts[rank]))
    }

    fn add_work(&mut self, rank: usize, duration: u64) {
        self.processors.add_work(self.scenario.hosts[rank], self.now, duration);
    }

    /// Completes the reports as the endpoint does, with the outcome of the wide-area finalize.
    fn add_relayed_errors(&mut self) {
        let local_reports = Vec::from_iter(self.ranks.iter().map(|rank| rank.program.report.clone()));
        for Rank { protocol, program, .. } in &mut self.ranks {
            if let Some(FinalizeReport { error: error @ None, .. }) = &mut program.report {
                *error = find_relayed_error(protocol.get_membership(), &local_reports);
            }
        }
    }

    fn apply_step(&mut self, effect: Effect, is_end: bool) {
        match (effect, is_end) {
            (Effect::Kill { rank }, _) => self.end_rank(rank),
            (Effect::Pause { rank, stops_clock }, _) => {
                let (state, change) = (&mut self.ranks[rank], if is_end { -1 } else { 1 });
                state.pause_count = state.pause_count.strict_add_signed(change);
                if stops_clock {
                    state.clock_stop_count = state.clock_stop_count.strict_add_signed(change);
                    // The kernel's timers have stopped too.
                    for abort in
                        self.network.ends[rank].iter_mut().filter_map(|end| end.abort.as_mut()).filter(|_| is_end)
                    {
                        (abort.time, abort.outage_start) = (self.now + 1000, self.now);
                    }
                }
            }
            (Effect::Cut { hosts }, false) => self.network.begin_cut(hosts, self.now, &mut self.random),
            (Effect::Cut { hosts }, true) => self.network.end_cut(hosts, self.now),
            (Effect::Reset { hosts }, _) => self.network.reset_sockets(hosts, self.now),
        }
        self.ranks.iter_mut().for_each(|rank| rank.wake_time = self.now);
    }

    fn end_rank(&mut self, rank: usize) {
        self.ranks[rank].has_ended = true;
        (0..self.ranks.len()).for_each(|peer| self.close_socket(rank, peer));
    }

    fn close_socket(&mut self, rank: usize, peer: usize) {
        if self.network.ends[rank][peer].socket.is_some() {
            self.network.close_socket(rank, peer);
            self.wake_rank(peer);
        }
    }

    fn wake_rank(&mut self, rank: usize) {
        self.ranks[rank].wake_time = self.ranks[rank].wake_time.min(self.now + LATENCY);
    }

    fn read_clock(&self, rank: usize) -> Instant {
        self.origin + Duration::from_millis(self.now - self.ranks[rank].clock_lag)
    }

    fn run_rank(&mut self, rank: usize) {
        let (clock, peers) = (self.read_clock(rank), 0..self.ranks.len());
        let mut delay = u64::MAX;
        let (phase_end, activity) =
            self.scenario.native.as_ref().map_or((u64::MAX, None), |native| native.find_phase(rank, self.now));
        if self.ranks[rank].is_listening() {
            peers.clone().for_each(|peer| self.check_socket(rank, peer));
            self.run_dials(rank);
            self.report_input_times(rank);
            let library_byte_count = self.scenario.native.as_ref().map(|native| native.count_library_bytes(self.now));
            let Rank { protocol, native_poll_count, .. } = &mut self.ranks[rank];
            *native_poll_count += 100 * u64::from(activity.is_none());
            let tick_time = protocol.run_fallback_timer(
                clock,
                || (*native_poll_count, activity.unwrap_or_default()),
                || library_byte_count,
            );
            delay =
                (tick_time.into_iter().fold(protocol.handle_timeout(clock), Instant::min) - clock).as_millis() as u64;
            peers.clone().for_each(|peer| self.read_records(rank, peer, self.now));
        }
        let Rank { protocol, program, .. } = &mut self.ranks[rank];
        protocol.update_operations();
        let has_joined = protocol.has_all_contacts();
        program.collect_completions(self.now);
        let posted_count = program.posted_count;
        if has_joined {
            self.library.iter().for_each(|_| protocol.open_native_channel());
            program.run_calls(self.scenario, protocol, self.now);
        }
        let has_posted = program.posted_count > posted_count && activity != Some(Activity::Forwarding);
        if has_joined && self.library.is_some() && (activity.is_none() || has_posted) {
            self.run_front_end(rank, activity.is_none());
        }
        let protocol = &mut self.ranks[rank].protocol;
        protocol.update_operations();
        if !self.ranks[rank].is_listening() {
            peers.clone().for_each(|peer| self.close_socket(rank, peer));
        } else if self.ranks[rank].protocol.advance_unpacking() | self.write_output(rank)
            || self.ranks[rank].protocol.has_new_timer()
        {
            delay = 0;
        }
        let (Rank { protocol, program, .. }, ends) = (&mut self.ranks[rank], &self.network.ends[rank]);
        program.collect_completions(self.now);
        program.report = protocol.get_finalize_report();
        if program.report.is_some() {
            return self.end_rank(rank);
        }
        let call_time = program.find_next_time().filter(|_| has_joined);
        let socket_times = peers.filter(|_| self.ranks[rank].is_listening()).flat_map(|peer| {
            [self.network.find_arrival_time(rank, peer), ends[peer].dial_time, ends[peer].abort.map(|abort| abort.time)]
        });
        let arrival_time = self.library.as_ref().and_then(|library| library.find_arrival_time(rank));
        let protocol = &self.ranks[rank].protocol;
        let has_native_work = protocol.has_native_work() || protocol.has_pairing_work();
        let native_time = if has_native_work { Some(self.now) } else { arrival_time };
        let native_time = native_time
            .filter(|_| self.ranks[rank].is_listening())
            .map(|time| if activity.is_none() && has_joined { time } else { time.max(phase_end) });
        let wake_time =
            socket_times.chain([call_time, native_time]).flatten().fold(self.now.saturating_add(delay), u64::min);
        self.ranks[rank].wake_time = wake_time.max(self.now + 1);
    }

    /// Starts the native operations of `rank`, as after a call that has posted, or in a wait that `is_polling`.
    fn run_front_end(&mut self, rank: usize, is_polling: bool) {
        if !self.ranks[rank].is_listening() {
            return;
        }
        let (Rank { protocol, program, .. }, mut operations) = (&mut self.ranks[rank], Vec::new());
        if is_polling {
            self.library.as_mut().unwrap().poll_arrivals(rank, protocol, program, self.now);
        }
        let event = (!is_polling).then_some(NativeEvent::Pairing(PairingStep::End));
        protocol.begin_native_exchange(event, &mut operations).unwrap();
        self.write_output(rank);
        let (Rank { protocol, program, .. }, library) = (&mut self.ranks[rank], self.library.as_mut().unwrap());
        protocol.take_packets(&mut operations);
        library.start_operations(rank, operations, program, self.now);
        for (peer, state) in self.ranks.iter_mut().enumerate() {
            state.wake_time =
                state.wake_time.min(library.find_arrival_time(peer).map_or(u64::MAX, |time| time.max(self.now + 1)));
        }
    }

    /// Reports a socket that the peer has closed or that the kernel has aborted.
    fn check_socket(&mut self, rank: usize, peer: usize) {
        let end = &mut self.network.ends[rank][peer];
        // Without keepalives, a cut shows only once the stream is in use.
        if let Some(abort) = end.abort.as_mut().filter(|abort| abort.time > self.now)
            && end.output.is_empty()
            && !self.ranks[rank].protocol.is_awaiting(peer as u32)
        {
            (abort.time, abort.outage_start) = (self.now + 1500, self.now + 250);
        }
        let abort = self.network.ends[rank][peer].abort.filter(|abort| abort.time <= self.now);
        if abort.is_none() && !self.network.is_closed_by_peer(rank, peer) {
            return;
        }
        if abort.is_none() {
            self.read_records(rank, peer, u64::MAX);
        }
        self.close_socket(rank, peer);
        let start =
            self.read_clock(rank) - Duration::from_millis(abort.map_or(0, |abort| self.now - abort.outage_start));
        match self.network.is_tcp(rank, peer) {
            true => self.ranks[rank].protocol.handle_outage(peer as u32, start),
            false => self.ranks[rank].protocol.handle_exit(peer as u32),
        }
    }

    fn report_input_times(&mut self, rank: usize) {
        let clock = self.read_clock(rank);
        for (peer, end) in self.network.ends[rank].iter().enumerate() {
            if end.socket.is_some() && self.network.is_tcp(rank, peer) {
                let input_time = clock - Duration::from_millis(self.now.saturating_sub(end.input_time));
                self.ranks[rank].protocol.handle_input_time(peer as u32, input_time);
            }
        }
    }

    fn run_dials(&mut self, rank: usize) {
        let clock = self.read_clock(rank);
        let (protocol, ends) = (&mut self.ranks[rank].protocol, &mut self.network.ends[rank]);
        for peer in protocol.backlog.clone() {
            if ends[peer as usize].socket.is_none() && protocol.needs_dial(peer) {
                protocol.handle_connecting(peer, clock);
                ends[peer as usize].dial_time = Some(self.now);
            }
        }
        for peer in 0..self.ranks.len() {
            if self.network.ends[rank][peer].dial_time.take_if(|time| *time <= self.now).is_some()
                && self.ranks[rank].protocol.is_connecting(peer as u32)
            {
                self.attempt_connection(rank, peer);
            }
        }
        for peer in self.ranks[rank].protocol.release_probed_ranks() {
            if self.network.is_tcp(rank, peer as usize) {
                self.close_socket(rank, peer as usize);
            }
        }
    }

    fn attempt_connection(&mut self, rank: usize, peer: usize) {
        self.add_work(rank, ATTEMPT_COST);
        let has_contact = self.ranks[rank].protocol.get_contacts().find_contact(peer as u32).is_some();
        let is_reachable = has_contact && self.network.has_path(rank, peer);
        if is_reachable && !self.ranks[peer].is_listening() {
            self.ranks[rank].protocol.handle_exit(peer as u32);
        } else if is_reachable && self.ranks[peer].pause_count == 0 {
            [rank, peer].into_iter().for_each(|rank| self.add_work(rank, HANDSHAKE_COST));
            self.network.connect_ranks(rank, peer, self.now);
            self.ranks[peer].protocol.handle_connected(rank as u32, false);
            self.wake_rank(peer);
            if self.network.is_tcp(rank, peer) && !self.ranks[rank].protocol.needs_socket(peer as u32) {
                return self.close_socket(rank, peer);
            }
            self.ranks[rank].protocol.handle_connected(peer as u32, false);
        } else {
            self.network.ends[rank][peer].dial_time = Some(self.now + RETRY_INTERVAL);
        }
    }

    fn read_records(&mut self, rank: usize, peer: usize, max_arrival_time: u64) {
        while self.network.find_arrival_time(rank, peer).is_some_and(|time| time <= max_arrival_time) {
            let (_, record) = self.network.ends[peer][rank].output.pop_front().unwrap();
            self.network.ends[rank][peer].input_time = self.now;
            if let Ok(Record::Envelope { payload, .. } | Record::Fragment { payload, .. }) = decode_record(0, &record) {
                self.ranks[rank].program.tcp_payload_byte_count += if self.now > 100 { payload.len() } else { 0 };
            }
            self.add_work(rank, RECORD_COST);
            self.ranks[rank].protocol.handle_record(peer as u32, &record).unwrap();
            self.wake_rank(peer);
        }
    }

    /// Returns whether the rank must run again at once, to write or to dial.
    fn write_output(&mut self, rank: usize) -> bool {
        let (mut index, mut has_work) = (0, false);
        while let Some(&peer) = self.ranks[rank].protocol.backlog.get(index) {
            let (protocol, end) = (&mut self.ranks[rank].protocol, &mut self.network.ends[rank][peer as usize]);
            let is_connected = end.socket.is_some();
            let has_written = is_connected && protocol.write_output(peer, &mut StreamWriter(end, self.now));
            has_work |= has_written || (!is_connected && protocol.needs_dial(peer));
            index += usize::from(!protocol.retire_backlog_entry(index, is_connected));
            if has_written {
                self.wake_rank(peer as usize);
            }
        }
        has_work
    }
}
