//! The local path's protocol between the ranks of a site. It performs no I/O, and reads no clock to decide anything.

mod budgets;
mod channel;
mod direct_transfer;
mod fallback;
pub(crate) mod inspection;
mod library_traffic;
mod pairing;
mod push_credit;
mod site;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use farlink_config::Job;
use farlink_proto::{
    Contacts, Envelope, Error, FinalizeReport, MatchGate, MessageBudgets, Pattern, RankSet, ReceiveCredit, SendMode,
    SendRequest, UnreceivedMessages,
};
use rustc_hash::FxHashMap;

use self::budgets::BlockingSend;
use self::channel::{NativeChannel, NativePair};
use self::push_credit::PushCredit;
use super::contact_log::ContactLog;
use super::inbox::{Inbox, MessageKey, Receive, Reply};
use super::membership::Membership;
use super::monitor::Monitor;
use super::outbox::{Outbox, PUSH_LIMIT, compute_charge};
use super::record::{Control, Record, RecordWriter, Transfer, decode_record};
use farlink_runtime_core::Request;
use farlink_runtime_core::Target;

/// The time that a long message may wait for its receive before it is stored, which costs another copy.
const STORE_DELAY: Duration = Duration::from_millis(2);

/// The state for one other rank, created on first use.
struct Peer {
    outbox: Outbox,
    next_incoming_sequence: u64,
    push_credit: PushCredit,
    envelope_credit: ReceiveCredit,
    subscription: Option<Subscription>,
    /// Present once either rank has numbered its records for the native channel.
    native_pair: Option<Box<NativePair>>,
    /// False before the first connection.
    is_on_other_host: bool,
    is_in_backlog: bool,
    is_connecting: bool,
    has_connected: bool,
    /// Whether this rank keeps its subscription to the peer for good.
    is_watched: bool,
    /// The value of `next_incoming_sequence` when a receive or a probe last waited for the peer, and the time of that.
    last_wait: Option<(u64, Instant)>,
}

impl Peer {
    #[cold]
    fn create_boxed(budgets: &MessageBudgets, is_own_rank: bool) -> Box<Self> {
        let mut outbox = Outbox::new(budgets.get_guaranteed_credit());
        if is_own_rank {
            outbox.envelope_credit.raise_credit(u64::MAX);
        }
        Box::new(Self {
            outbox,
            envelope_credit: ReceiveCredit::default(),
            next_incoming_sequence: farlink_proto::INITIAL_SEQUENCE,
            push_credit: PushCredit::default(),
            subscription: None,
            native_pair: None,
            is_on_other_host: false,
            is_in_backlog: false,
            is_connecting: false,
            has_connected: false,
            is_watched: false,
            last_wait: None,
        })
    }

    #[inline]
    fn numbers_records(&self, channel: &NativeChannel) -> bool {
        self.is_on_other_host && (channel.is_open || self.native_pair.is_some())
    }

    fn has_messages(&self) -> bool {
        self.outbox.has_messages() || self.next_incoming_sequence != farlink_proto::INITIAL_SEQUENCE
    }

    #[inline]
    fn enter_backlog(&mut self, rank: u32, backlog: &mut Vec<u32>) {
        if !std::mem::replace(&mut self.is_in_backlog, true) {
            backlog.push(rank);
        }
    }
}

/// What a subscribed peer has been sent.
#[derive(Default)]
struct Subscription {
    notice_count: usize,
    summary_version: u64,
    /// The written part of the contact log, if the peer has requested it.
    contact_offset: Option<usize>,
}

enum Phase {
    Running,
    Finalizing,
    /// All of this rank's messages have arrived. `failure` is the site's first one, apart from exits that may be regular.
    Settled {
        failure: Option<Error>,
    },
}

/// One rank's protocol state. Ranks are world ranks.
pub(super) struct Protocol {
    rank: u32,
    site_ranks: Range<u32>,
    credit_window: u64,
    /// Whether push credit has been recalled, and none is granted.
    is_recalling: bool,
    peers: FxHashMap<u32, Box<Peer>>,
    inbox: Inbox,
    channel: NativeChannel,
    /// The job's `failure_timeout`. `rank_timeout` does not replace it, because both ranks of a direct transfer answer.
    direct_transfer_timeout: Duration,
    budgets: Arc<MessageBudgets>,
    /// Peers that have used all their envelope credit.
    blocked_peers: BTreeSet<u32>,
    /// The patterns for which probes have made demands since the demands were last repeated.
    probed_patterns: BTreeSet<Pattern>,
    demand_deadline: Option<Instant>,
    /// The most recent ones, in posting order.
    blocking_sends: Vec<BlockingSend>,
    /// The others, which take turns in batches.
    older_blocking_sends: VecDeque<BlockingSend>,
    copy_batch_deadline: Option<Instant>,
    /// Whether a timer has changed what a waiting thread must observe.
    needs_notification: bool,
    contacts: ContactLog,
    membership: Membership,
    monitor: Monitor,
    /// Watches only the ranks of this host, so congestion postpones none of its declared failures. Absent if there are none, or if
    /// they are the whole site.
    host_monitor: Option<Monitor>,
    /// The arrival time of the last data from each other host.
    host_input_times: FxHashMap<[u8; 8], Instant>,
    next_summary_time: Instant,
    phase: Phase,
    /// Whether this rank needs the others also after it has settled, until `end_staged_finalize`.
    is_staged: bool,
    /// Whether this rank has ended its staged finalize, and another may not have. An exit is then still a failure.
    waits_for_releases: bool,
    /// Whether a staged finalize must not settle yet. It needs the site's network again after its report, so the
    /// exchange that shows that network to work must follow the wait for the other sites.
    waits_for_other_sites: bool,
    first_rejection: Option<Error>,
    store_deadline: Option<Instant>,
    /// The result of `get_site_deadline` at the last call of `handle_timeout`.
    reported_deadline: Instant,
    /// The time of that call.
    timer_time: Instant,
    /// Whether notices have arrived that the pending operations do not reflect yet.
    has_new_failures: bool,
    has_new_summary: bool,
    /// The last token from the predecessor, until the front end takes it.
    pub token: Option<Box<[u8]>>,
    /// The ranks with unwritten output.
    pub backlog: Vec<u32>,
}

impl Protocol {
    pub(super) fn new(
        job: &Job,
        rank: u32,
        contacts: &Contacts,
        budgets: Arc<MessageBudgets>,
        now: Instant,
    ) -> io::Result<Self> {
        let site_ranks = job.sites[job.find_site_of_rank(rank)].ranks.clone();
        let rank_count = site_ranks.len() as u64;
        // Up to a quarter of `receive_buffer` is divided among the senders as credit.
        let credit_window = (job.receive_buffer / 4 / rank_count).clamp(16 << 10, 4 << 20);
        let mut protocol = Self {
            rank,
            credit_window,
            is_recalling: false,
            peers: FxHashMap::default(),
            inbox: Inbox::new(budgets.clone()),
            channel: NativeChannel::default(),
            direct_transfer_timeout: job.failure_timeout,
            budgets,
            blocked_peers: BTreeSet::new(),
            probed_patterns: BTreeSet::new(),
            demand_deadline: None,
            blocking_sends: Vec::new(),
            older_blocking_sends: VecDeque::new(),
            copy_batch_deadline: None,
            needs_notification: false,
            contacts: ContactLog::new(site_ranks.clone()),
            membership: Membership::new(
                rank,
                job.sites[job.find_site_of_rank(rank)].name.clone(),
                site_ranks.clone(),
                job.get_rank_timeout(),
            ),
            monitor: Monitor::new(rank, site_ranks.clone(), job.get_rank_timeout(), now),
            host_monitor: (2..site_ranks.len())
                .contains(&contacts.host_rank_count)
                .then(|| Monitor::new(rank, site_ranks.clone(), job.get_rank_timeout(), now)),
            host_input_times: FxHashMap::default(),
            next_summary_time: now,
            phase: Phase::Running,
            is_staged: false,
            waits_for_releases: false,
            waits_for_other_sites: false,
            first_rejection: None,
            store_deadline: None,
            reported_deadline: now,
            timer_time: now,
            has_new_failures: false,
            has_new_summary: false,
            token: None,
            backlog: Vec::new(),
            site_ranks,
        };
        for (rank, contact) in &contacts.entries {
            protocol.add_contact(*rank, contact)?;
        }
        protocol.watch_parent();
        Ok(protocol)
    }

    #[inline]
    pub(super) fn post_send(&mut self, mut send: SendRequest, envelope: Envelope, request: Request) {
        let destination = send.destination;
        if self.membership.is_closed(destination) {
            // The peer may still have a receive for the message. Otherwise its rejection fails this send.
            send.mode = SendMode::Synchronous;
        }
        let error = self.find_phase_error().or_else(|| self.membership.find_failure(destination));
        if let Some(error) = error.or_else(|| self.budgets.check_send_limit().err()) {
            return request.set_completion(Err(error), send.buffer);
        }
        let is_direct = self.is_direct(&send, envelope.length);
        self.schedule_peer(destination);
        let outbox = &mut self.peers.get_mut(&destination).expect("a scheduled peer has a state").outbox;
        if send.mode == SendMode::Blocking && self.budgets.can_ever_copy(envelope.length) {
            outbox.push_send(send, envelope, request.clone(), is_direct, &self.budgets);
            self.add_blocking_send(destination, request);
        } else {
            outbox.push_send(send, envelope, request, is_direct, &self.budgets);
            outbox.copy_blocked_send(&self.budgets);
        }
    }

    #[inline]
    pub(super) fn post_receive(&mut self, pattern: Pattern, receive: Receive) {
        if let Some(error) = self.find_phase_error() {
            return receive.complete_receive(Err(error));
        }
        if let Some(receive) = self.inbox.match_receive(&pattern, receive) {
            match check_unmatched_receive(&self.membership, &pattern, &receive) {
                Some(error) => receive.complete_receive(Err(error)),
                None => {
                    self.inbox.insert_receive(pattern, receive);
                    self.demand_messages(&pattern);
                }
            }
        }
        self.queue_replies();
    }

    /// Writes a whole message as one record, if that is possible now.
    #[inline]
    pub(super) fn send_directly(
        &mut self,
        destination: u32,
        envelope: &Envelope,
        writer: &mut impl RecordWriter,
        fill: impl FnOnce(&mut [u8]),
    ) -> bool {
        let is_running = matches!(self.phase, Phase::Running) && self.membership.find_peer_error(destination).is_none();
        let Some(peer) = self.peers.get_mut(&destination).filter(|_| is_running) else { return false };
        if !peer.numbers_records(&self.channel) {
            return peer.outbox.write_directly(envelope, writer, fill);
        }
        envelope.length < crate::native::MIN_DIRECT_LENGTH
            && self.channel.write_numbered_records((destination, peer), writer, |outbox, writer| {
                outbox.write_directly(envelope, writer, fill)
            })
    }

    /// Returns whether a receive would be posted and wait, and no output waits for this thread.
    #[inline]
    pub(super) fn can_receive_directly(&mut self, pattern: &Pattern, group: Option<&RankSet>) -> bool {
        self.backlog.is_empty() && matches!(self.probe_message(pattern, group, false), Ok(None))
    }

    /// Consumes a stored message if it would complete a newly posted receive at once.
    #[inline]
    pub(super) fn receive_stored_message(
        &mut self,
        pattern: &Pattern,
        capacity: u64,
        write: impl FnOnce(&[u8]),
    ) -> Option<Envelope> {
        self.inbox.receive_stored_message(pattern, capacity, write).inspect(|_| self.queue_replies())
    }

    /// Like `receive_stored_message`, for a record from a connection.
    #[inline]
    pub(super) fn receive_directly(
        &mut self,
        source: u32,
        bytes: &[u8],
        pattern: &Pattern,
        capacity: u64,
        write: impl FnOnce(&[u8]),
    ) -> Option<Envelope> {
        let is_numbered = self.get_peer(source).native_pair.is_some();
        if is_numbered { None } else { self.receive_record(source, bytes, pattern, capacity, write) }
    }

    #[inline]
    fn receive_record(
        &mut self,
        source: u32,
        bytes: &[u8],
        pattern: &Pattern,
        capacity: u64,
        write: impl FnOnce(&[u8]),
    ) -> Option<Envelope> {
        let Ok(Record::Envelope { envelope, transfer: Transfer::Pushed, payload, .. }) = decode_record(source, bytes)
        else {
            return None;
        };
        let is_match = pattern.selects_envelope(&envelope) && self.inbox.can_bypass(&envelope);
        let is_whole = payload.len() as u64 == envelope.length && envelope.length <= capacity;
        if !is_match || !is_whole || self.membership.has_failed(source) {
            return None;
        }
        write(payload);
        let peer = self.get_peer(source);
        peer.next_incoming_sequence += 1;
        peer.envelope_credit.record_consumption();
        self.extend_envelope_credit(source);
        self.release_credit(source, compute_charge(envelope.length));
        Some(envelope)
    }

    pub(super) fn post_claimed_receive(&mut self, key: MessageKey, receive: Receive) {
        if let Some(receive) = self.inbox.receive_claimed_message(key, receive) {
            receive.complete_receive(Err(self.membership.find_failure(key.0).unwrap_or(Error::NotRunning)));
        }
        self.queue_replies();
    }

    pub(super) fn cancel_receive(&mut self, id: u64) {
        self.inbox.fail_receive(id, Error::Cancelled);
    }

    /// Returns the error for the exhausted receive `id`, unless it has matched, or the envelope of a message that this
    /// rank has sent to itself has yet to arrive.
    pub(super) fn find_stall(&self, id: u64) -> Option<Error> {
        let group = self.inbox.get_receive(id)?.group.as_deref();
        let is_in_transit = |peer: &Peer| peer.outbox.get_next_sequence() != peer.next_incoming_sequence;
        if self.peers.get(&self.rank).is_some_and(|peer| is_in_transit(peer)) {
            return None;
        }
        // Without a group, every rank of the job is a source.
        let sources = group.cloned().unwrap_or_else(|| (0..2).into());
        sources.iter_ranks().find(|rank| *rank != self.rank).map(|rank| Error::PeerFinalized { rank })
    }

    /// Fails the exhausted receive `id` if it has stalled, and returns whether it has.
    pub(super) fn fail_stalled_receive(&mut self, id: u64) -> bool {
        self.find_stall(id).map(|error| self.inbox.fail_receive(id, error)).is_some()
    }

    /// Returns the envelope and the sequence number of the message that a receive would match now.
    #[inline]
    pub(super) fn probe_message(
        &mut self,
        pattern: &Pattern,
        group: Option<&RankSet>,
        is_claim: bool,
    ) -> Result<Option<(Envelope, u64)>, Error> {
        if let Some(message) = self.inbox.probe_message(pattern, is_claim) {
            return Ok(Some(message));
        }
        self.demand_probed_messages(pattern);
        self.find_phase_error().or_else(|| find_source_error(&self.membership, pattern, group)).map_or(Ok(None), Err)
    }

    #[inline]
    pub(super) fn has_posted_receive(&self) -> bool {
        self.inbox.has_posted_receive()
    }

    /// Returns whether `advance_unpacking` has work.
    #[inline]
    pub(super) fn is_unpacking(&self) -> bool {
        self.inbox.is_unpacking()
    }

    /// Writes a bounded part of a stored message to its receive. Returns whether it wrote anything.
    #[inline]
    pub(super) fn advance_unpacking(&mut self) -> bool {
        self.inbox.advance_unpacking()
    }

    /// Returns whether a send or a receive is incomplete.
    pub(super) fn has_requests(&self) -> bool {
        self.inbox.has_incomplete_receive() || self.peers.values().any(|peer| peer.outbox.count_sends() > 0)
    }

    pub(super) fn get_membership(&self) -> &Membership {
        &self.membership
    }

    /// Sends `token` to the next rank around the site, in any phase. It is lost if that rank has failed.
    pub(super) fn pass_token(&mut self, token: Box<[u8]>) {
        let successor = if self.rank + 1 == self.site_ranks.end { self.site_ranks.start } else { self.rank + 1 };
        if successor != self.rank && !self.membership.has_failed(successor) {
            self.schedule_peer(successor).outbox.push_control(Control::Token(token));
        }
    }

    pub(super) fn begin_finalize(&mut self) {
        if matches!(self.phase, Phase::Running) {
            self.inbox.fail_receives(|_, _| Some(Error::Cancelled));
            self.close_protocol();
        }
    }

    /// Begins a finalize in which the posted receives still match, and no rank exits before `end_staged_finalize`.
    pub(super) fn begin_staged_finalize(&mut self) {
        if matches!(self.phase, Phase::Running) {
            (self.is_staged, self.waits_for_other_sites) = (true, true);
            self.close_protocol();
        }
    }

    /// Lets a staged finalize settle in the next `update_operations`. Returns whether it was waiting.
    pub(super) fn end_wait_for_other_sites(&mut self) -> bool {
        std::mem::take(&mut self.waits_for_other_sites)
    }

    pub(super) fn is_staged(&self) -> bool {
        self.is_staged
    }

    fn close_protocol(&mut self) {
        self.phase = Phase::Finalizing;
        self.inbox.close_inbox();
        self.queue_replies();
    }

    /// Returns the report once every rank of the site has finished, or during a staged finalize has settled.
    pub(super) fn get_finalize_report(&self) -> Option<FinalizeReport> {
        let failure = match &self.phase {
            Phase::Running => return None,
            Phase::Finalizing => Some(self.membership.get_own_failure()?),
            Phase::Settled { failure } => failure.as_ref(),
        };
        let is_ready =
            if self.is_staged { self.membership.is_site_settled() } else { self.membership.is_site_finished() };
        is_ready.then(|| FinalizeReport {
            error: failure.or(self.first_rejection.as_ref()).cloned(),
            unreceived_message_count: self.inbox.unreceived.get_count(),
        })
    }

    pub(super) fn get_unreceived_messages(&self) -> &UnreceivedMessages {
        &self.inbox.unreceived
    }

    /// Fails every present and future operation with [`Error::NotRunning`].
    pub(super) fn stop_protocol(&mut self) {
        self.membership.set_own_failure(Error::NotRunning);
        self.has_new_failures = true;
        self.update_operations();
    }

    #[inline]
    pub(super) fn handle_record(&mut self, source: u32, bytes: &[u8]) -> io::Result<()> {
        if self.membership.has_failed(source) {
            return Ok(());
        }
        let record = decode_record(source, bytes)?;
        match self.peers.get_mut(&source).and_then(|peer| peer.native_pair.as_mut()).filter(|_| record.is_ordered()) {
            None => self.process_record(source, record),
            Some(pair) => match pair.input.accept_tcp_record() {
                true => self.process_record(source, record).and_then(|()| self.handle_due_packets(source)),
                false => Ok(()),
            },
        }
    }

    #[inline]
    fn process_record(&mut self, source: u32, record: Record) -> io::Result<()> {
        match record {
            Record::Envelope { envelope, transfer, flags, payload } => {
                let peer = self.get_peer(source);
                let sequence = peer.next_incoming_sequence;
                peer.next_incoming_sequence += 1;
                self.inbox.handle_envelope(sequence, envelope, transfer, flags, payload)?;
                if transfer == Transfer::Announced && envelope.length <= PUSH_LIMIT && !flags.is_direct {
                    self.grant_push_credit(source);
                }
                self.queue_replies();
                self.extend_envelope_credit(source);
            }
            Record::Fragment { sequence, payload } => self.inbox.handle_fragment((source, sequence), payload)?,
            Record::Control(control) => self.handle_control(source, control)?,
            Record::Contacts(entries) => {
                if self.contacts.add_entries(entries)? {
                    self.schedule_subscribers();
                }
            }
        }
        Ok(())
    }

    /// Runs the timers that are due, and returns the time at which the next one is.
    pub(super) fn handle_timeout(&mut self, now: Instant) -> Instant {
        self.timer_time = now;
        self.reported_deadline = self.run_site_timers(now);
        if !self.inbox.can_store_deferred_message() {
            self.store_deadline = None;
        } else if now >= *self.store_deadline.get_or_insert(now + STORE_DELAY) {
            self.store_deadline = None;
            self.inbox.store_deferred_messages();
            self.queue_replies();
        }
        self.update_recall();
        let budget_deadline = self.run_budget_timers(now);
        self.store_deadline.into_iter().chain(budget_deadline).fold(self.reported_deadline, Instant::min)
    }

    /// Returns whether input has made `handle_timeout` due earlier than its last call returned.
    pub(super) fn has_new_timer(&self) -> bool {
        self.get_site_deadline() < self.reported_deadline
            || (self.store_deadline.is_none() && self.inbox.can_store_deferred_message())
            || (!self.is_recalling && self.needs_recall())
            || self.has_new_budget_timer()
            || self.has_new_fallback_timer()
            || self.membership.get_own_failure().is_some()
    }

    /// Applies new notices to the pending operations, and advances finalization. Call it after a batch of input.
    /// Returns whether a waiting thread may observe a change.
    #[inline]
    pub(super) fn update_operations(&mut self) -> bool {
        let has_new_notices = self.has_new_failures || self.has_new_summary;
        if has_new_notices {
            self.apply_notices();
        }
        let needs_notification = std::mem::take(&mut self.needs_notification);
        (matches!(self.phase, Phase::Finalizing) && self.advance_finalize()) || has_new_notices || needs_notification
    }

    /// Writes output for a rank in `backlog`. Returns whether it wrote anything.
    #[inline]
    pub(super) fn write_output(&mut self, rank: u32, writer: &mut impl RecordWriter) -> bool {
        let peer = self.peers.get_mut(&rank).expect("a backlog rank has a state");
        let mut has_written = peer.outbox.write_site_controls(writer);
        has_written |= match peer.numbers_records(&self.channel) {
            true => self.channel.write_numbered_records((rank, peer), writer, |outbox, writer| {
                writer.repeat_records() | outbox.write_output(writer)
            }),
            false => peer.outbox.write_output(writer),
        };
        if let Some(subscription) = &mut peer.subscription {
            if let Some(offset) = &mut subscription.contact_offset {
                let entries = self.contacts.get_entries(*offset, writer.get_fragment_length());
                if !entries.is_empty() && writer.write_contacts(entries) {
                    (*offset, has_written) = (*offset + entries.len(), true);
                }
            }
            // A summary counts failed ranks as finished, so it follows their notices.
            for notice in &self.membership.get_notices()[subscription.notice_count..] {
                if !writer.write_control(&Control::Notice(notice.clone())) {
                    return has_written;
                }
                (subscription.notice_count, has_written) = (subscription.notice_count + 1, true);
            }
            let (version, summary) = self.membership.get_summary();
            if subscription.summary_version < version && writer.write_control(&Control::Summary(summary.clone().into()))
            {
                (subscription.summary_version, has_written) = (version, true);
            }
        }
        has_written
    }

    /// Removes `backlog[index]` if its output is written, or waits for `handle_connected`. Returns whether it did.
    #[inline]
    pub(super) fn retire_backlog_entry(&mut self, index: usize, is_connected: bool) -> bool {
        let (rank, membership) = (self.backlog[index], &self.membership);
        let needs_dial = !is_connected && self.needs_dial(rank);
        let peer = self.peers.get_mut(&rank).expect("a backlog rank has a state");
        let is_behind = |sent: &Subscription| {
            sent.contact_offset.is_some_and(|offset| offset < self.contacts.get_length())
                || sent.notice_count < membership.get_notices().len()
                || sent.summary_version < membership.get_summary().0
        };
        let has_output = peer.outbox.has_output()
            || peer.native_pair.as_ref().is_some_and(|pair| pair.output.has_tcp_output())
            || peer.subscription.as_ref().is_some_and(is_behind);
        peer.is_in_backlog = has_output && (is_connected || needs_dial);
        if !peer.is_in_backlog {
            self.backlog.swap_remove(index);
        }
        !peer.is_in_backlog
    }

    fn handle_control(&mut self, source: u32, control: Control) -> io::Result<()> {
        match control {
            Control::Channel(control) => return self.handle_channel_control(source, control),
            // It has come by TCP, so the library may not work. `handle_packet_records` takes those in packets.
            Control::DirectRequest { sequence, tag } => self.send_in_fragments((source, sequence), tag),
            Control::DirectConfirmation { sequence } => self.handle_confirmation((source, sequence)),
            Control::Request { sequence } => self.schedule_peer(source).outbox.handle_request(sequence),
            Control::Reject { sequence } => {
                let error = Error::PeerFinalized { rank: source };
                if !self.get_peer(source).outbox.handle_rejection(sequence, &error) {
                    self.first_rejection.get_or_insert(error);
                }
            }
            Control::RequestCredit => {
                if !self.grant_push_credit(source) {
                    self.schedule_peer(source).outbox.push_control(Control::Credit { byte_count: 0 });
                }
            }
            Control::Credit { byte_count } => self.schedule_peer(source).outbox.add_credit(byte_count),
            Control::RecallCredit => self.schedule_peer(source).outbox.return_credit(),
            Control::ReturnCredit { byte_count } => self.reduce_push_credit(source, byte_count),
            Control::EnvelopeCredit { sequence_end } => {
                self.schedule_peer(source).outbox.envelope_credit.raise_credit(sequence_end);
            }
            Control::Demand { selector, received_end } => self.handle_demand(source, selector, received_end),
            Control::Flush { record_count } => {
                self.schedule_peer(source).outbox.push_control(Control::FlushAcknowledgment { record_count });
            }
            Control::FlushAcknowledgment { record_count } => {
                self.get_peer(source).outbox.handle_flush_acknowledgment(record_count);
            }
            Control::Subscribe => _ = self.subscribe_peer(source),
            Control::RequestContacts => {
                let subscription = self.subscribe_peer(source).subscription.get_or_insert_default();
                subscription.contact_offset.get_or_insert(0);
            }
            Control::Probe => self.schedule_peer(source).outbox.push_control(Control::ProbeAnswer),
            Control::ProbeAnswer => self.iter_monitors().for_each(|monitor| monitor.record_answer(source)),
            Control::PayloadProbe => self.push_padded_control(source, Control::PayloadProbeAnswer),
            Control::PayloadProbeAnswer => self.monitor.record_payload_answer(source),
            Control::Padding(_) => {}
            Control::Suspect { rank, is_delayed } => self.monitor.add_suspect(rank, is_delayed),
            Control::Token(token) => self.token = Some(token),
            Control::Notice(notice) => self.add_notice(notice),
            Control::Summary(summary) => self.has_new_summary |= self.membership.add_summary(&summary),
        }
        Ok(())
    }

    #[inline]
    fn queue_replies(&mut self) {
        for index in 0..self.inbox.replies.len() {
            let (rank, reply) = self.inbox.replies[index];
            let control = match reply {
                Reply::Request { sequence, is_direct: false } => Control::Request { sequence },
                Reply::Request { sequence, is_direct: true } => {
                    self.request_direct_payload((rank, sequence));
                    continue;
                }
                Reply::Reject { sequence } => Control::Reject { sequence },
                Reply::Consumption => {
                    self.get_peer(rank).envelope_credit.record_consumption();
                    self.extend_envelope_credit(rank);
                    continue;
                }
                Reply::Credit { byte_count } => {
                    self.release_credit(rank, byte_count);
                    continue;
                }
            };
            self.schedule_peer(rank).outbox.push_control(control);
        }
        self.inbox.replies.clear();
    }

    #[inline]
    fn find_phase_error(&self) -> Option<Error> {
        (!matches!(self.phase, Phase::Running)).then_some(Error::NotRunning)
    }

    #[inline]
    fn get_peer(&mut self, rank: u32) -> &mut Peer {
        self.peers.entry(rank).or_insert_with(|| Peer::create_boxed(&self.budgets, rank == self.rank))
    }

    /// Adds `rank` to the backlog, for output that the caller is about to queue.
    #[inline]
    fn schedule_peer(&mut self, rank: u32) -> &mut Peer {
        let create_peer = || Peer::create_boxed(&self.budgets, rank == self.rank);
        let peer = self.peers.entry(rank).or_insert_with(create_peer);
        peer.enter_backlog(rank, &mut self.backlog);
        peer
    }
}

/// Returns the error of a probe or a receive that no stored message matches, apart from an exhausted wildcard.
#[inline]
fn find_source_error(membership: &Membership, pattern: &Pattern, group: Option<&RankSet>) -> Option<Error> {
    match pattern.source {
        Some(source) => membership.find_peer_error(source).or_else(|| membership.find_group_failure(Some(group?))),
        None => membership.find_group_failure(group),
    }
}

/// Returns the error of a receive that no stored message matches, and marks a wildcard whose other sources at this site
/// have all finalized. That stays posted, because this rank may still send to itself.
#[inline]
fn check_unmatched_receive(membership: &Membership, pattern: &Pattern, receive: &Receive) -> Option<Error> {
    let group = receive.group.as_deref();
    let error = find_source_error(membership, pattern, group);
    if error.is_some() || pattern.source.is_some() {
        return error;
    }
    let members = membership.list_other_members(group);
    match &receive.target {
        _ if !membership.are_closed(&members) => {}
        Target::Wildcard(branch) => _ = branch.report_exhausted(),
        Target::Request(request) if !members.is_empty() => request.set_exhausted(),
        Target::Request(_) => {}
    }
    None
}
