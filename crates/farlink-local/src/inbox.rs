//! Matches the messages from a site's ranks with receives, and stores unmatched ones within a budget.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;

use farlink_proto::{
    Claim, Envelope, Error, MatchGate, Matcher, MessageBudgets, Pattern, PayloadCharge, RankSet, ReceiveBuffer,
    ReceiveRequest, UnreceivedMessages, find_cancelled_sequence,
};
use rustc_hash::FxHashMap;

use super::outbox::{PUSH_LIMIT, compute_charge};
use super::record::{SendFlags, Transfer};
use farlink_runtime_core::Path;
use farlink_runtime_core::Target;

/// Lengths with more bits leave no larger part of the budget free.
const MAX_LENGTH_BIT_COUNT: u32 = 17;

/// A stored payload is written to its receive in steps of about this length, because each step holds the lock that
/// answers to probes need.
const UNPACK_STEP_LENGTH: usize = 256 << 10;

/// The source rank and the sequence number of a message.
pub(crate) type MessageKey = (u32, u64);

/// A posted receive.
pub(crate) struct Receive {
    pub group: Option<Arc<RankSet>>,
    pub target: Target,
    buffer: Box<dyn ReceiveBuffer>,
}

impl Receive {
    #[inline]
    pub(crate) fn new(buffer: Box<dyn ReceiveBuffer>, group: Option<Arc<RankSet>>, target: Target) -> Self {
        Self { group, target, buffer }
    }

    #[inline]
    pub(crate) fn from_request(request: ReceiveRequest, target: Target) -> Self {
        Self::new(request.buffer, request.group, target)
    }

    #[inline]
    pub(crate) fn complete_receive(self, result: Result<Envelope, Error>) {
        self.target.complete_receive(result, self.buffer);
    }

    /// Binds the receive to a message. If it cannot take the message, it completes, and the message stays available.
    #[inline]
    fn accept_message(mut self, envelope: &Envelope) -> Option<Self> {
        let capacity = self.buffer.get_capacity();
        if matches!(&self.target, Target::Wildcard(branch) if branch.claim_receive(envelope) != Claim::Granted) {
            self.complete_receive(Err(Error::Cancelled));
            None
        } else if envelope.length > capacity {
            self.complete_receive(Err(Error::Truncated { envelope: *envelope, capacity }));
            None
        } else {
            self.buffer.begin_message(envelope);
            Some(self)
        }
    }

    #[inline]
    fn write_payload(&mut self, offset: u64, payload: &[u8]) {
        if !payload.is_empty() {
            self.buffer.write_range(offset, payload);
        }
    }
}

/// The part of a payload that arrived before its receive, and has not been written to it.
struct StoredPayload {
    bytes: Vec<u8>,
    /// Where each step but the first starts. Only the offsets of fragments are known to be primitive boundaries.
    step_offsets: Vec<usize>,
}

impl StoredPayload {
    fn with_capacity(length: u64) -> Self {
        Self { bytes: Vec::with_capacity(length as usize), step_offsets: Vec::new() }
    }

    fn append_fragment(&mut self, payload: &[u8]) {
        if self.bytes.len() - self.step_offsets.last().unwrap_or(&0) >= UNPACK_STEP_LENGTH {
            self.step_offsets.push(self.bytes.len());
        }
        self.bytes.extend_from_slice(payload);
    }

    /// Moves the last step to `receive`, and returns whether no other remains.
    fn unpack_step(&mut self, receive: &mut Receive) -> bool {
        let offset = self.step_offsets.pop().unwrap_or(0);
        receive.write_payload(offset as u64, &self.bytes[offset..]);
        self.bytes.truncate(offset);
        offset == 0
    }
}

/// Where a message's payload goes.
enum Destination {
    /// The payload is still with the sender.
    Sender,
    /// Stored, and charged to the sender's credit, because the budget was exhausted when it arrived.
    Credit(Vec<u8>),
    /// Stored, and charged to the budget.
    Budget(StoredPayload),
    Receive(Receive),
}

struct IncomingMessage {
    envelope: Envelope,
    received_length: u64,
    destination: Destination,
    /// Whether the message is in `Inbox::unpack_queue`, and so still charged to the budget.
    is_unpacking: bool,
    flags: SendFlags,
}

impl IncomingMessage {
    fn is_complete(&self) -> bool {
        self.received_length == self.envelope.length && !self.is_unpacking
    }
}

/// A message in the matcher.
struct UnmatchedMessage {
    sequence: u64,
    /// The payload of one that has arrived as one record, and is charged to the budget. It has no entry in `Inbox::messages`,
    /// which would cost two cache misses in a long backlog.
    payload: Option<Box<[u8]>>,
    flags: SendFlags,
}

/// An answer that the inbox owes a sender.
#[derive(Clone, Copy)]
pub(crate) enum Reply {
    Request {
        sequence: u64,
        /// Whether the native channel may write the payload to the receive.
        is_direct: bool,
    },
    Reject {
        sequence: u64,
    },
    Credit {
        byte_count: u64,
    },
    /// A message has been matched or rejected, which frees its envelope credit.
    Consumption,
}

/// Returns what a stored message takes of `receive_buffer`. One of exactly that length fits too.
#[inline]
fn compute_stored_bytes(budgets: &MessageBudgets, length: u64) -> u64 {
    compute_charge(length).min(budgets.receive_budget.get_capacity()).max(length)
}

#[inline]
fn release_message(budgets: &MessageBudgets, length: u64) {
    budgets.receive_budget.release_payload(compute_stored_bytes(budgets, length));
}

/// The receiving side of the local path.
pub(crate) struct Inbox {
    matcher: Matcher<Receive, UnmatchedMessage>,
    next_id: u64,
    /// Every message that has arrived in part or whole, until its receive completes, unless the matcher has its payload.
    messages: FxHashMap<MessageKey, IncomingMessage>,
    /// The source, context, tag and sequence number of matched messages, which complete in this order on each channel.
    completion_order: BTreeSet<(u32, u64, u32, u64)>,
    /// Announced messages that may be stored before they match, shortest first.
    deferred: BTreeSet<(u64, MessageKey)>,
    /// Direct messages that were unmatched on arrival, each with the `tick` of that. They are not stored until they are
    /// released, because a receive that follows soon saves three copies.
    postponed: VecDeque<(u64, MessageKey)>,
    /// The number of ticks of the native channel's timer.
    pub tick: u64,
    /// Matched messages whose stored payload has steps left. They take turns.
    unpack_queue: VecDeque<(MessageKey, StoredPayload)>,
    budgets: Arc<MessageBudgets>,
    /// The part of the budget that a message leaves to shorter ones, for each bit of its length.
    reserve_step: u64,
    /// Replies by destination rank, which the caller moves to the outboxes.
    pub replies: Vec<(u32, Reply)>,
    /// The messages that were rejected because this rank is finalizing.
    pub unreceived: UnreceivedMessages,
    is_closed: bool,
}

impl Inbox {
    pub(crate) fn new(budgets: Arc<MessageBudgets>) -> Self {
        Self {
            matcher: Matcher::default(),
            next_id: 0,
            messages: FxHashMap::default(),
            completion_order: BTreeSet::new(),
            deferred: BTreeSet::new(),
            postponed: VecDeque::new(),
            tick: 0,
            unpack_queue: VecDeque::new(),
            reserve_step: budgets.receive_budget.get_capacity() / 8 / u64::from(MAX_LENGTH_BIT_COUNT),
            budgets,
            replies: Vec::new(),
            unreceived: UnreceivedMessages::default(),
            is_closed: false,
        }
    }

    /// Matches `receive` with a stored message. Returns it if there is none.
    #[inline]
    pub(crate) fn match_receive(&mut self, pattern: &Pattern, receive: Receive) -> Option<Receive> {
        let Some((id, envelope, _)) = self.matcher.find_message(pattern) else { return Some(receive) };
        let mut receive = receive.accept_message(&envelope)?;
        if self.take_whole_message(id, &envelope, pattern, |payload| receive.write_payload(0, payload)) {
            receive.complete_receive(Ok(envelope));
        } else {
            let key = self.remove_unmatched_message(id, envelope);
            self.attach_receive(key, receive);
        }
        None
    }

    /// Passes the payload of the message that `pattern` matches to `write`, if it fits `capacity` and may complete now.
    #[inline]
    pub(crate) fn receive_stored_message(
        &mut self,
        pattern: &Pattern,
        capacity: u64,
        write: impl FnOnce(&[u8]),
    ) -> Option<Envelope> {
        let (id, envelope, _) = self.matcher.find_message(pattern)?;
        (envelope.length <= capacity && self.take_whole_message(id, &envelope, pattern, write)).then_some(envelope)
    }

    /// Consumes the message `id`, which `pattern` matches, if the matcher has its payload and no earlier message must complete first.
    #[inline]
    fn take_whole_message(
        &mut self,
        id: u64,
        envelope: &Envelope,
        pattern: &Pattern,
        write: impl FnOnce(&[u8]),
    ) -> bool {
        let payload = self.matcher.find_message(pattern).and_then(|(_, _, message)| message.payload.as_deref());
        let Some(payload) = payload.filter(|_| self.completion_order.is_empty()) else { return false };
        write(payload);
        self.matcher.remove_message(id);
        release_message(&self.budgets, envelope.length);
        self.replies.push((envelope.source, Reply::Consumption));
        true
    }

    /// Removes the message `id` from matching, and makes sure that `messages` has it.
    fn remove_unmatched_message(&mut self, id: u64, envelope: Envelope) -> MessageKey {
        let UnmatchedMessage { sequence, payload, flags } =
            self.matcher.remove_message(id).expect("the message is unmatched");
        if let Some(payload) = payload {
            let destination = Destination::Budget(StoredPayload { bytes: payload.into(), step_offsets: Vec::new() });
            let message =
                IncomingMessage { envelope, received_length: envelope.length, destination, is_unpacking: false, flags };
            self.messages.insert((envelope.source, sequence), message);
        }
        (envelope.source, sequence)
    }

    /// Keeps a receive that `match_receive` returned.
    #[inline]
    pub(crate) fn insert_receive(&mut self, pattern: Pattern, receive: Receive) {
        let id = self.allocate_id();
        receive.target.get_request().set_receive_id(Path::Local, id);
        self.matcher.insert_receive(id, pattern, receive);
    }

    /// Returns the receive `id` if it is unmatched.
    pub(crate) fn get_receive(&self, id: u64) -> Option<&Receive> {
        self.matcher.get_receive(id)
    }

    /// Fails the receive `id` if it is unmatched.
    pub(crate) fn fail_receive(&mut self, id: u64, error: Error) {
        if let Some(receive) = self.matcher.remove_receive(id) {
            receive.complete_receive(Err(error));
        }
    }

    #[inline]
    pub(crate) fn has_posted_receive(&self) -> bool {
        self.matcher.has_receives()
    }

    /// Returns whether a payload has been requested or pushed, and has not arrived or been unpacked, unless it `is_ignored`.
    pub(crate) fn has_incomplete_payload(&self, is_ignored: impl Fn(MessageKey) -> bool) -> bool {
        let is_expected = |message: &IncomingMessage| !matches!(message.destination, Destination::Sender);
        self.messages.iter().any(|(key, message)| is_expected(message) && !message.is_complete() && !is_ignored(*key))
    }

    pub(crate) fn inspect_queues(&self, queues: &mut farlink_proto::waits::MessageQueues) {
        queues.add_matcher(&self.matcher);
    }

    pub(crate) fn has_incomplete_receive(&self) -> bool {
        self.has_posted_receive() || !self.completion_order.is_empty() || self.is_unpacking()
    }

    #[inline]
    pub(crate) fn is_unpacking(&self) -> bool {
        !self.unpack_queue.is_empty()
    }

    /// Writes one step of a stored payload to its receive. Returns whether there was one.
    #[inline]
    pub(crate) fn advance_unpacking(&mut self) -> bool {
        let Some((key, mut stored)) = self.unpack_queue.pop_front() else { return false };
        let message = self.messages.get_mut(&key).expect("a message in `unpack_queue` is incomplete");
        let Destination::Receive(receive) = &mut message.destination else { unreachable!("the message has matched") };
        if stored.unpack_step(receive) {
            let envelope = message.envelope;
            message.is_unpacking = false;
            release_message(&self.budgets, envelope.length);
            if message.is_complete() {
                self.complete_messages(key, &envelope);
            }
        } else {
            self.unpack_queue.push_back((key, stored));
        }
        true
    }

    pub(crate) fn iter_receives(&self) -> impl Iterator<Item = (&Pattern, &Receive)> {
        self.matcher.iter_receives().map(|(_, pattern, receive)| (pattern, receive))
    }

    /// Fails each unmatched receive for which `find_error` returns an error.
    pub(crate) fn fail_receives(&mut self, find_error: impl Fn(&Pattern, &Receive) -> Option<Error>) {
        let receives = self.matcher.iter_receives();
        let failures: Vec<_> =
            receives.filter_map(|(id, pattern, receive)| Some((id, find_error(pattern, receive)?))).collect();
        for (id, error) in failures {
            self.matcher.remove_receive(id).expect("the receive is posted").complete_receive(Err(error));
        }
    }

    /// Returns the message that `pattern` would match, and removes it from matching if `is_claim` is true.
    #[inline]
    pub(crate) fn probe_message(&mut self, pattern: &Pattern, is_claim: bool) -> Option<(Envelope, u64)> {
        let (id, envelope, &UnmatchedMessage { sequence, .. }) = self.matcher.find_message(pattern)?;
        if is_claim {
            self.remove_unmatched_message(id, envelope);
        }
        Some((envelope, sequence))
    }

    /// Returns whether no posted receive takes the message, and no earlier message must complete before it.
    #[inline]
    pub(crate) fn can_bypass(&mut self, envelope: &Envelope) -> bool {
        self.completion_order.is_empty() && self.matcher.find_receive(envelope).is_none()
    }

    /// Receives a claimed message. Returns `receive` if that message was discarded or already received.
    pub(crate) fn receive_claimed_message(&mut self, key: MessageKey, receive: Receive) -> Option<Receive> {
        let is_available = |message: &&IncomingMessage| !matches!(message.destination, Destination::Receive(_));
        let Some(message) = self.messages.get(&key).filter(is_available) else { return Some(receive) };
        let receive = receive.accept_message(&message.envelope)?;
        self.attach_receive(key, receive);
        None
    }

    #[inline]
    pub(crate) fn handle_envelope(
        &mut self,
        sequence: u64,
        envelope: Envelope,
        transfer: Transfer,
        flags: SendFlags,
        payload: &[u8],
    ) -> io::Result<()> {
        let (source, length, is_pushed) = (envelope.source, envelope.length, transfer == Transfer::Pushed);
        if payload.len() as u64 > length || if is_pushed { length > PUSH_LIMIT } else { !payload.is_empty() } {
            return Err(io::Error::other(format!("envelope of {length} bytes has an invalid payload")));
        }
        let (key, charge) = ((source, sequence), compute_charge(length));
        let credit = (source, Reply::Credit { byte_count: charge });
        let mut message = IncomingMessage {
            envelope,
            received_length: 0,
            destination: Destination::Sender,
            is_unpacking: false,
            flags,
        };
        let match_replies = [
            (source, Reply::Consumption),
            if is_pushed { credit } else { (source, Reply::Request { sequence, is_direct: flags.is_direct }) },
        ];
        if let Some(mut receive) = self.take_receive(&envelope) {
            self.replies.extend(match_replies);
            if payload.len() as u64 == length && self.completion_order.is_empty() {
                receive.write_payload(0, payload);
                receive.complete_receive(Ok(envelope));
                return Ok(());
            }
            message.destination = Destination::Receive(receive);
            self.completion_order.insert((source, envelope.context, envelope.tag, sequence));
        } else if self.is_closed {
            self.reject_message(key, &message);
            return Ok(());
        } else if let Some(cancelled_sequence) = find_cancelled_sequence(sequence, &envelope) {
            // Like a buffered message, a cancelled one may stay unreceived.
            if let Some(cancelled) = self.messages.get_mut(&(source, cancelled_sequence)) {
                cancelled.flags.is_buffered = true;
            }
            self.replies.extend(match_replies);
            return Ok(());
        } else {
            let (id, is_charged) = (self.allocate_id(), is_pushed && self.try_charge_message(length));
            let is_whole = is_charged && payload.len() as u64 == length;
            self.matcher.insert_message(
                id,
                envelope,
                UnmatchedMessage { sequence, payload: is_whole.then(|| payload.into()), flags },
            );
            match transfer {
                Transfer::Pushed if is_charged => {
                    self.replies.push(credit);
                    if is_whole {
                        return Ok(());
                    }
                    message.destination = Destination::Budget(StoredPayload::with_capacity(length));
                }
                Transfer::Pushed => message.destination = Destination::Credit(Vec::with_capacity(length as usize)),
                Transfer::Announced if flags.is_direct => self.postponed.push_back((self.tick, key)),
                Transfer::Announced => message.destination = self.store_or_defer(key, length),
                Transfer::Synchronous => {}
            }
        }
        self.messages.insert(key, message);
        self.handle_fragment(key, payload)
    }

    pub(crate) fn handle_fragment(&mut self, key: MessageKey, payload: &[u8]) -> io::Result<()> {
        // The message is absent if it was rejected, or if it is empty and completed with its envelope.
        let Some(message) = self.messages.get_mut(&key) else { return Ok(()) };
        let (offset, envelope) = (message.received_length, message.envelope);
        message.received_length += payload.len() as u64;
        if message.received_length > envelope.length {
            return Err(io::Error::other(format!("fragment exceeds the message length {}", envelope.length)));
        }
        match &mut message.destination {
            Destination::Sender if payload.is_empty() => {}
            Destination::Sender => return Err(io::Error::other("fragment was not requested")),
            Destination::Credit(stored) => stored.extend_from_slice(payload),
            Destination::Budget(stored) => stored.append_fragment(payload),
            Destination::Receive(receive) => {
                receive.write_payload(offset, payload);
                if message.is_complete() {
                    self.complete_messages(key, &envelope);
                }
            }
        }
        Ok(())
    }

    /// Requests the payload of an unmatched message if it is short and fits the budget, and otherwise defers it.
    fn store_or_defer(&mut self, key: MessageKey, length: u64) -> Destination {
        if length <= PUSH_LIMIT && self.try_charge_message(length) {
            self.replies.push((key.0, Reply::Request { sequence: key.1, is_direct: false }));
            return Destination::Budget(StoredPayload::with_capacity(length));
        }
        self.deferred.insert((length, key));
        self.budgets.receive_budget.add_local_deferral(length);
        Destination::Sender
    }

    #[inline]
    pub(crate) fn has_postponed_messages(&self) -> bool {
        !self.postponed.is_empty()
    }

    /// Treats the postponed messages whose arrival tick `is_due` like any other announced one.
    pub(crate) fn release_postponed_messages(&mut self, is_due: impl Fn(u64) -> bool) {
        while let Some(&(tick, key)) = self.postponed.front() {
            let message = self.messages.get(&key).filter(|message| matches!(message.destination, Destination::Sender));
            if let Some(length) = message.map(|message| message.envelope.length) {
                if !is_due(tick) {
                    break;
                }
                let destination = self.store_or_defer(key, length);
                self.messages.get_mut(&key).expect("the message is unmatched").destination = destination;
            }
            self.postponed.pop_front();
        }
    }

    /// Returns whether a receive has matched a message of `source`, and is incomplete.
    pub(crate) fn awaits_payload(&self, source: u32) -> bool {
        self.completion_order.range((source, 0, 0, 0)..).next().is_some_and(|entry| entry.0 == source)
    }

    /// Returns the address and the length to which the native channel may write the payload of a matched message.
    pub(crate) fn find_receive_memory(&self, key: MessageKey) -> Option<(usize, usize)> {
        let IncomingMessage { envelope, destination: Destination::Receive(receive), .. } = self.messages.get(&key)?
        else {
            return None;
        };
        Some((receive.buffer.find_memory(envelope.length)?, envelope.length as usize))
    }

    /// Reports that the native channel has written the whole payload. The message is absent if its sender has failed.
    pub(crate) fn complete_direct_receive(&mut self, key: MessageKey) {
        if let Some(message) = self.messages.get_mut(&key) {
            message.received_length = message.envelope.length;
            let envelope = message.envelope;
            self.complete_messages(key, &envelope);
        }
    }

    /// Returns whether `store_deferred_messages` would request a payload.
    pub(crate) fn can_store_deferred_message(&self) -> bool {
        self.deferred
            .first()
            .is_some_and(|(length, _)| self.budgets.receive_budget.has_room(self.create_charge(*length)))
    }

    /// Returns whether it would do so if no sender had push credit.
    pub(crate) fn can_store_without_credit(&self) -> bool {
        let budget = &self.budgets.receive_budget;
        self.deferred.first().is_some_and(|(length, _)| budget.has_room_without_credit(self.create_charge(*length)))
    }

    /// Requests the payload of announced messages that fit the budget, so that their sends complete without a receive.
    pub(crate) fn store_deferred_messages(&mut self) {
        while let Some(&(length, key)) = self.deferred.first()
            && self.try_charge_message(length)
        {
            self.deferred.pop_first();
            self.budgets.receive_budget.remove_local_deferral(length);
            let message = self.messages.get_mut(&key).expect("a deferred message is stored");
            message.destination = Destination::Budget(StoredPayload::with_capacity(length));
            self.replies.push((key.0, Reply::Request { sequence: key.1, is_direct: false }));
        }
    }

    /// Discards the messages from each rank for which `find_error` returns an error, and fails their receives.
    pub(crate) fn discard_messages(&mut self, find_error: impl Fn(u32) -> Option<Error>) {
        self.remove_unmatched_messages(|source| find_error(source).is_some());
        self.completion_order.retain(|entry| find_error(entry.0).is_none());
        self.remove_deferred_sources(|source| find_error(source).is_some());
        self.unpack_queue.retain(|(key, _)| find_error(key.0).is_none());
        for (key, message) in self.messages.extract_if(|key, _| find_error(key.0).is_some()) {
            if message.is_unpacking {
                release_message(&self.budgets, message.envelope.length);
            }
            match message.destination {
                Destination::Budget(_) => release_message(&self.budgets, message.envelope.length),
                Destination::Receive(receive) => receive.complete_receive(Err(find_error(key.0).expect("it failed"))),
                Destination::Sender | Destination::Credit(_) => {}
            }
        }
    }

    /// Rejects every present and future message that has no receive.
    pub(crate) fn close_inbox(&mut self) {
        self.is_closed = true;
        self.remove_unmatched_messages(|_| true);
        self.remove_deferred_sources(|_| true);
        let unmatched = self.messages.extract_if(|_, message| !matches!(message.destination, Destination::Receive(_)));
        for (key, message) in unmatched.collect::<Vec<_>>() {
            self.reject_message(key, &message);
        }
    }

    /// Removes the messages whose source `is_selected` from `deferred`.
    fn remove_deferred_sources(&mut self, is_selected: impl Fn(u32) -> bool) {
        let removed = self.deferred.extract_if(.., |(_, key)| is_selected(key.0));
        removed.for_each(|(length, _)| self.budgets.receive_budget.remove_local_deferral(length));
    }

    /// Removes the messages whose source `is_selected` from matching.
    fn remove_unmatched_messages(&mut self, is_selected: impl Fn(u32) -> bool) {
        let messages = self.matcher.iter_messages();
        for (id, envelope) in
            Vec::from_iter(messages.filter(|entry| is_selected(entry.1.source)).map(|entry| (entry.0, *entry.1)))
        {
            self.remove_unmatched_message(id, envelope);
        }
    }

    /// Each doubling of `length` leaves more of the budget free, up to an eighth. So unreceived messages of any length
    /// leave room for shorter ones, whose sends would otherwise wait for their receives.
    #[inline]
    fn create_charge(&self, length: u64) -> PayloadCharge {
        let bit_count = (u64::BITS - length.leading_zeros()).min(MAX_LENGTH_BIT_COUNT);
        let byte_count = compute_stored_bytes(&self.budgets, length);
        // A message that is shorter than every deferred one is not what keeps the wide area's payloads waiting.
        let is_backlog = self.deferred.first().is_some_and(|(shortest_length, _)| length >= *shortest_length);
        self.budgets.receive_budget.create_local_charge(
            byte_count,
            self.reserve_step * u64::from(bit_count),
            is_backlog,
        )
    }

    #[inline]
    fn try_charge_message(&self, length: u64) -> bool {
        self.budgets.receive_budget.try_add_payload(self.create_charge(length))
    }

    fn reject_message(&mut self, (source, sequence): MessageKey, message: &IncomingMessage) {
        self.unreceived.add_message(sequence, &message.envelope, message.flags.is_buffered);
        self.replies.extend([(source, Reply::Reject { sequence }), (source, Reply::Consumption)]);
    }

    #[inline]
    fn allocate_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// Removes the earliest receive that takes the message.
    #[inline]
    fn take_receive(&mut self, envelope: &Envelope) -> Option<Receive> {
        loop {
            let (id, _) = self.matcher.find_receive(envelope)?;
            if let Some(receive) = self.matcher.remove_receive(id)?.accept_message(envelope) {
                return Some(receive);
            }
        }
    }

    /// Redirects a message that had no receive.
    fn attach_receive(&mut self, key: MessageKey, mut receive: Receive) {
        let message = self.messages.get_mut(&key).expect("an unmatched message is stored");
        let (envelope, (source, sequence)) = (message.envelope, key);
        let charge = compute_charge(envelope.length);
        match std::mem::replace(&mut message.destination, Destination::Sender) {
            Destination::Credit(stored) => {
                receive.write_payload(0, &stored);
                self.replies.push((source, Reply::Credit { byte_count: charge }));
            }
            Destination::Budget(mut stored) => {
                if stored.unpack_step(&mut receive) {
                    release_message(&self.budgets, envelope.length);
                } else {
                    message.is_unpacking = true;
                    self.unpack_queue.push_back((key, stored));
                }
            }
            Destination::Sender => {
                if self.deferred.remove(&(envelope.length, key)) {
                    self.budgets.receive_budget.remove_local_deferral(envelope.length);
                }
                self.replies.push((source, Reply::Request { sequence, is_direct: message.flags.is_direct }));
            }
            Destination::Receive(_) => unreachable!("a message matches once"),
        }
        self.replies.push((source, Reply::Consumption));
        message.destination = Destination::Receive(receive);
        self.completion_order.insert((source, envelope.context, envelope.tag, sequence));
        if message.is_complete() {
            self.complete_messages(key, &envelope);
        }
    }

    /// Completes the receive of a whole message, unless it waits for its channel, and those that waited for it.
    fn complete_messages(&mut self, (source, _): MessageKey, envelope: &Envelope) {
        let create_entry = |sequence| (source, envelope.context, envelope.tag, sequence);
        while let Some(&entry) = self.completion_order.range(create_entry(0)..=create_entry(u64::MAX)).next() {
            if !self.messages[&(source, entry.3)].is_complete() {
                break;
            }
            self.completion_order.remove(&entry);
            self.complete_message((source, entry.3));
        }
    }

    fn complete_message(&mut self, key: MessageKey) {
        if let Some(IncomingMessage { envelope, destination: Destination::Receive(receive), .. }) =
            self.messages.remove(&key)
        {
            receive.complete_receive(Ok(envelope));
        }
    }
}
