"""Steps that send messages, and the check of their matching."""

from collections.abc import Iterator
from copy import copy
from dataclasses import dataclass, field
from functools import partial

from datatypes import Datatype, choose_count, choose_primitive, derive_datatype
from program import ANY, PROC_NULL, Buffer, Builder, Call, Communicator, Operation, Results, Status, Violation

# Beyond this many possible sets of unmatched messages, the remaining receives accept every message.
MAX_STATE_COUNT = 16
# A longer message uses no derived type, because the model copies one primitive at a time.
MAX_DERIVED_SIZE = 4096


@dataclass(eq=False)
class Transfer:
    """A send or a receive. `peer` is a rank in the communicator, ANY or PROC_NULL."""

    rank: int
    peer: int
    tag: int
    datatype: Datatype
    count: int
    buffer: Buffer = field(init=False)
    operation: Operation = field(init=False)
    is_synchronous: bool = False
    persistent_request: str = ""
    digest: Call = field(init=False)

    def get_envelope(self) -> tuple[object, object]:
        peer = {ANY: "MPI_ANY_SOURCE", PROC_NULL: "MPI_PROC_NULL"}.get(self.peer, self.peer)
        return peer, "MPI_ANY_TAG" if self.tag == ANY else self.tag

    def get_data(self) -> tuple[object, ...]:
        return self.buffer, self.count, self.datatype

    def prepare(self, builder: Builder) -> None:
        builder.add_delay(self.rank)
        self.operation = Operation(
            self.rank, self.peer == ANY, self.operation.call if self.persistent_request else None
        )
        if self.persistent_request:
            self.buffer = builder.fill_buffer(self.buffer)
        else:
            self.datatype.commit(builder, self.rank)
            self.buffer = builder.create_buffer(self.rank, self.datatype.get_span(self.count))


def create_send(builder: Builder, rank: int, peer: int, tag: int, primitive: Datatype) -> Transfer:
    count = choose_count(builder, primitive.size)
    return Transfer(rank, peer, tag, derive_datatype(builder, primitive) if count < 8 else primitive, count)


def create_receive(builder: Builder, rank: int, peer: int, tag: int, primitive: Datatype, size: int) -> Transfer:
    datatype = derive_datatype(builder, primitive) if size <= MAX_DERIVED_SIZE else primitive
    return Transfer(rank, peer, tag, datatype, -(-size // datatype.size) + builder.choose(0, 0, 1))


def choose_patterns(builder: Builder, queues: list[list[int]], allows_any_tag: bool) -> Iterator[tuple[int, int]]:
    """Yields a source and a tag for each message, such that every receive matches however the wildcards match.

    `queues` has the tags that each source sends. A state is the queues that may remain after the earlier receives.
    """
    states = {tuple(map(tuple, queues))}
    tags = {tag for queue in queues for tag in queue}
    universal = ANY, (min(tags) if len(tags) == 1 else ANY)
    for _ in range(sum(map(len, queues))):
        if len(states) > MAX_STATE_COUNT:
            yield universal
            continue
        envelopes = [(source, tag) for source, queue in enumerate(min(states)) for tag in queue]
        source, tag = builder.random.choice(envelopes)
        pattern = (
            ANY if builder.draw_feature("any_source", 0.6) else source,
            ANY if builder.draw_feature("any_tag", 0.4) and allows_any_tag else tag,
        )
        if not all(any(find_successors(state, *pattern)) for state in states):
            pattern = universal
        states = {successor for state in states for successor in find_successors(state, *pattern)}
        yield pattern


def find_successors(state: tuple[tuple[int, ...], ...], source: int, tag: int) -> Iterator[tuple[tuple[int, ...], ...]]:
    for index, queue in enumerate(state):
        if source in (ANY, index) and queue and (tag == ANY or tag in queue):
            position = 0 if tag == ANY else queue.index(tag)
            yield (*state[:index], queue[:position] + queue[position + 1 :], *state[index + 1 :])


def check_matching(
    communicator: Communicator, sends: list[Transfer], receives: list[Transfer], results: Results
) -> Iterator[Violation]:
    """Applies the non-overtaking rule of the MPI standard to transfers in the order of their calls.

    The run chooses only the source of a wildcard receive. Each receive must have the first message of its source that
    matches it and that no earlier receive has.
    """
    queues: dict[tuple[int, int], list[Transfer]] = {}
    for send in sends:
        if send.peer != PROC_NULL:
            destination = communicator.get_peers(send.rank)[send.peer]
            queues.setdefault((communicator.get_index(send.rank), destination), []).append(send)
    for receive in receives:
        call, outcome = receive.operation.call, results.outcomes[receive.operation]
        expected = receive.buffer.get_initial_bytes()
        if receive.peer == PROC_NULL:
            yield from results.check_statuses(receive.operation, Status(PROC_NULL, ANY, 0))
        else:
            source = outcome.statuses[-1].source if receive.peer == ANY else receive.peer
            queue = queues.get((source, receive.rank), [])
            send = next((send for send in queue if receive.tag in (ANY, send.tag)), None)
            if not send:
                yield Violation(f"wrong status of {call.function}", f"{call}: no message has {outcome.statuses}")
                return
            queue.remove(send)
            packed = send.datatype.pack(send.buffer.get_initial_bytes(), send.count)
            receive.datatype.unpack(packed, expected)
            yield from results.check_statuses(receive.operation, Status(source, send.tag, len(packed)))
            end = results.outcomes[send.operation].end
            if send.is_synchronous and end is not None and end < outcome.start:
                yield Violation("early end of a synchronous send", f"{send.operation.call} ended before {call} began")
        yield from results.check_buffer(receive.digest, expected, call)


class Exchange:
    """Messages on one communicator, with tags that no other step uses."""

    def __init__(self, builder: Builder, communicator: Communicator, precedes_disconnect: bool = False) -> None:
        self.builder, self.communicator = builder, communicator
        self.precedes_disconnect = precedes_disconnect
        self.has_freed_sends = precedes_disconnect or builder.draw_feature("freed_requests", 0.3)
        if self.has_freed_sends and "threads" in builder.features and builder.avoids("threaded_free"):
            self.has_freed_sends = False
        self.freed_sends: list[Transfer] = []
        # Which side may block: the other has started all of its operations first, or there is one receiver and one tag.
        self.blocking_side = "receives" if precedes_disconnect else builder.choose("receives", "sends", "both")
        self.is_ready = self.blocking_side == "sends" and builder.draw_feature("ready_sends")
        self.sends: list[Transfer] = []
        self.receives: list[Transfer] = []
        self.choose_transfers()

    def choose_transfers(self) -> None:
        builder, communicator = self.builder, self.communicator
        pairs = [(rank, peer) for rank in communicator.members for peer in communicator.get_peers(rank)]
        pairs = [(rank, peer) for rank, peer in pairs if peer in communicator.members]
        if "self_sends" in builder.features and self.blocking_side != "both" and builder.random.random() < 0.3:
            pairs = [(rank, peer) for rank, peer in pairs if rank == peer]
        elif self.blocking_side == "both" or builder.random.random() < 0.3:
            receiver = builder.choose(*communicator.members)
            pairs = [(rank, peer) for rank, peer in pairs if peer == receiver and rank != peer]
        is_burst = builder.draw_feature("bursts", 0.25)
        # Several tags need wildcard tags as the last resort of choose_patterns.
        has_one_tag = self.blocking_side == "both" or communicator.is_shared or "any_tag" not in builder.features
        tags = range(builder.first_tag, builder.first_tag + (1 if has_one_tag else builder.choose(1, 2, 3)))
        features = builder.features
        if is_burst:
            builder.features -= {"large_messages", "derived_types", "delays"}
        primitive = choose_primitive(builder)
        for _ in range(builder.random.randint(*(20, 100) if is_burst else (1, 8)) if pairs else 0):
            rank, peer = builder.choose(*pairs)
            self.sends.append(
                create_send(builder, rank, communicator.get_index(peer), builder.choose(*tags), primitive)
            )
        for rank in communicator.members:
            index = communicator.get_index(rank)
            queues = [[s for s in self.sends if (s.rank, s.peer) == (p, index)] for p in communicator.get_peers(rank)]
            size = max((send.count * send.datatype.size for queue in queues for send in queue), default=0)
            tag_queues = [[send.tag for send in queue] for queue in queues]
            patterns = list(choose_patterns(builder, tag_queues, not communicator.is_shared))
            if builder.draw_feature("null_process", 0.3):
                patterns.insert(builder.random.randint(0, len(patterns)), (PROC_NULL, tags[0]))
                self.sends.append(create_send(builder, rank, PROC_NULL, tags[0], primitive))
            self.receives += [create_receive(builder, rank, *pattern, primitive, size) for pattern in patterns]
        builder.features = features

    def post_send(self, send: Transfer, is_last_round: bool) -> None:
        builder = self.builder
        send.prepare(builder)
        if not send.persistent_request:
            mode = builder.choose("", *"r" * self.is_ready, synchronous_sends="s", buffered_sends="b")
            if mode == "b" and self.precedes_disconnect and builder.avoids("disconnect_after_bsend"):
                mode = ""
            send.is_synchronous = mode == "s"
            may_block = self.blocking_side != "receives" or mode == "b"
            form = builder.choose("I{}send", *["{}send"] * may_block, persistent_requests="{}send_init")
            if form == "{}send_init" and (
                (send.peer == PROC_NULL and builder.avoids("persistent_null_process"))
                or (mode == "b" and not is_last_round and builder.avoids("restarted_bsend"))
            ):
                form = "I{}send"
            self.communicator.has_buffered_sends |= mode == "b"
            function = "MPI_" + form.format(mode).capitalize()
            arguments = *send.get_data(), *send.get_envelope(), self.communicator
            if form == "{}send":
                builder.add_call(send.rank, function, *arguments, operation=send.operation)
                send.datatype.free(builder, send.rank)
                builder.release_buffer(send.buffer, send.operation.call)
                return
            request = builder.start_request(send.operation, function, *arguments)
            send.datatype.free(builder, send.rank)
            send.persistent_request = request if form.endswith("init") else ""
        if send.persistent_request:
            request = send.persistent_request
            builder.start_persistent(send.operation, request)
        is_freed = is_last_round and self.has_freed_sends and builder.random.random() < 0.7
        is_to_self = not self.communicator.is_inter and send.peer == self.communicator.get_index(send.rank)
        if is_freed and not (is_to_self and builder.avoids("freed_self_send")):
            builder.free_request(send.rank, request)
            self.freed_sends.append(send)
            return
        builder.pending[send.rank].append((request, send.operation))
        if send.persistent_request and is_last_round:
            builder.completion_actions.append(partial(builder.free_request, send.rank, request))
        if is_last_round or not send.persistent_request:
            builder.completion_actions.append(partial(builder.release_buffer, send.buffer, send.operation.call))

    def post_receive(self, receive: Transfer, is_last_round: bool) -> None:
        builder = self.builder
        receive.prepare(builder)
        operation = receive.operation
        request = receive.persistent_request
        if request:
            builder.start_persistent(operation, request)
        else:
            request = self.add_receive_calls(receive)
            receive.datatype.free(builder, receive.rank)

        def finish_receive() -> None:
            is_reused = receive.persistent_request and not is_last_round
            receive.digest = builder.add_call(receive.rank, "digest" if is_reused else "release", receive.buffer)
            if receive.persistent_request and is_last_round:
                builder.free_request(receive.rank, request)

        if request:
            builder.pending[receive.rank].append((request, operation))
            builder.completion_actions.append(finish_receive)
        else:
            finish_receive()

    def add_receive_calls(self, receive: Transfer) -> str:
        """Returns the request, or an empty string if the calls complete the receive."""
        builder, rank, operation = self.builder, receive.rank, receive.operation
        add_call = partial(builder.add_call, rank, operation=operation)
        envelope = *receive.get_envelope(), self.communicator
        may_block = self.blocking_side != "sends"
        probe = builder.choose("", "", probes="probe", matched_probes="mprobe") if may_block else ""
        message = [f"&{builder.create_variable('message')}"] if probe == "mprobe" else []
        if probe and builder.random.random() < 0.5:
            add_call(f"MPI_I{probe}", *envelope, "&flag", *message, "&status", modifier="repeat")
        elif probe:
            add_call(f"MPI_{probe.capitalize()}", *envelope, *message, "&status")
        if probe:
            envelope = message or ("source", "tag", self.communicator)
            builder.add_delay(rank)
        arguments = *receive.get_data(), *envelope
        if may_block and builder.random.random() < 0.5:
            add_call("MPI_Mrecv" if message else "MPI_Recv", *arguments, builder.choose_status([operation]))
            return ""
        function = "MPI_Imrecv" if message else "MPI_Irecv"
        if not probe and builder.draw_feature("persistent_requests", 0.4):
            is_avoided = receive.peer == PROC_NULL and builder.avoids("persistent_null_process")
            function = function if is_avoided else "MPI_Recv_init"
        request = builder.start_request(operation, function, *arguments)
        if function == "MPI_Recv_init":
            receive.persistent_request = request
            builder.start_persistent(operation, request)
        if probe or receive.peer == PROC_NULL or not may_block or not builder.draw_feature("cancellations", 0.3):
            return request
        # Either the cancellation or the receive succeeds, never both. A cancelled receive is posted again.
        builder.add_delay(rank)
        builder.add_call(rank, "MPI_Cancel", f"&{request}", requests=[request])
        builder.add_call(rank, "MPI_Wait", f"&{request}", "&status", requests=[request])
        if receive.persistent_request:
            builder.start_persistent(operation, request, "if_cancelled")
        else:
            add_call(function, *arguments, f"&{request}", modifier="if_cancelled", requests=[request])
        return request

    def add_round(self, is_last_round: bool) -> None:
        builder = self.builder
        phases = [(self.post_send, self.sends), (self.post_receive, self.receives)]
        for post, transfers in phases[:: -1 if self.blocking_side == "sends" else 1]:
            if self.is_ready and transfers is self.sends:
                builder.add_barrier()
            for transfer in transfers:
                post(transfer, is_last_round)

        def add_check() -> None:
            # The next round replaces each transfer's buffer and operation.
            sends, receives = ([copy(item) for item in items] for items in (self.sends, self.receives))
            builder.program.checks.append(partial(check_matching, self.communicator, sends, receives))

        builder.completion_actions.append(add_check)

    def release_freed_sends(self) -> None:
        for send in self.freed_sends:
            self.builder.release_buffer(send.buffer, send.operation.call)


def add_exchange(builder: Builder, communicator: Communicator) -> None:
    exchange = Exchange(builder, communicator)
    matches_later_steps = any((receive.peer, receive.tag) == (ANY, ANY) for receive in exchange.receives)
    for is_last_round in [False] * builder.draw_feature("persistent_requests", 0.3) + [True]:
        exchange.add_round(is_last_round)
        # After the barrier, every message has been received, so the buffers of freed requests are no longer in use.
        if matches_later_steps or exchange.freed_sends or not is_last_round:
            builder.complete_pending()
            builder.add_barrier()
    exchange.release_freed_sends()


def add_shift(builder: Builder, communicator: Communicator) -> None:
    """Sends along a line or a ring with MPI_Sendrecv and its variants."""
    order = builder.shuffle(communicator.members)
    if communicator.is_inter:
        order = [rank for pair in zip(*map(builder.shuffle, communicator.groups), strict=False) for rank in pair]
    indices = [communicator.get_index(rank) for rank in order]
    ends = (PROC_NULL, PROC_NULL) if builder.draw_feature("null_process", 0.7) else (indices[-1], indices[0])
    neighbors = [ends[0], *indices, ends[1]]
    primitive = choose_primitive(builder)
    model = create_send(builder, 0, 0, builder.first_tag, primitive)
    sends, receives = [], []
    for position, rank in enumerate(order):
        source = neighbors[position]
        function = builder.choose("MPI_Sendrecv", isendrecv="MPI_Isendrecv")
        ignores_status = function == "MPI_Isendrecv" and builder.avoids("isendrecv_status")
        if source != PROC_NULL and not ignores_status and builder.draw_feature("any_source"):
            source = ANY
        send = Transfer(rank, neighbors[position + 2], model.tag, model.datatype, model.count)
        send.prepare(builder)
        receive = create_receive(builder, rank, source, model.tag, primitive, model.count * model.datatype.size)
        has_derived_type = send.datatype.constructors or receive.datatype.constructors
        if function == "MPI_Isendrecv" and (
            (has_derived_type and builder.avoids("isendrecv_derived"))
            or (send.peer == source == PROC_NULL and builder.avoids("null_isendrecv"))
        ):
            function, ignores_status = "MPI_Sendrecv", False
        function += builder.choose("", "_replace")
        if is_replacing := function.endswith("replace"):
            receive.buffer, receive.datatype = send.buffer, send.datatype
        else:
            receive.prepare(builder)
        operation = send.operation = receive.operation = Operation(rank, needs_status=source == ANY)
        data = () if is_replacing else receive.get_data()
        arguments = *send.get_data(), *send.get_envelope(), *data, *receive.get_envelope(), communicator
        if ignores_status:
            request = builder.start_request(operation, function, *arguments)
            builder.add_call(rank, "MPI_Wait", f"&{request}", "MPI_STATUS_IGNORE", requests=[request])
        elif function.startswith("MPI_I"):
            builder.complete_requests(rank, [(builder.start_request(operation, function, *arguments), operation)])
        else:
            builder.add_call(rank, function, *arguments, builder.choose_status([operation]), operation=operation)
        receive.digest = builder.add_call(rank, "release", receive.buffer)
        send.datatype.free(builder, rank)
        if not is_replacing:
            builder.release_buffer(send.buffer, operation.call)
            receive.datatype.free(builder, rank)
        sends.append(send)
        receives.append(receive)
    builder.program.checks.append(partial(check_matching, communicator, sends, receives))


def add_unmatched_receive(builder: Builder, communicator: Communicator) -> None:
    """Posts a receive that no message matches, and cancels it after the next steps."""
    rank = builder.choose(*communicator.members)
    source = builder.choose(builder.random.randrange(len(communicator.get_peers(rank))), any_source=ANY)
    receive = create_receive(builder, rank, source, builder.first_tag, choose_primitive(builder), 16)
    receive.prepare(builder)
    operation = receive.operation
    request = builder.start_request(operation, "MPI_Irecv", *receive.get_data(), *receive.get_envelope(), communicator)
    receive.datatype.free(builder, rank)

    def check_cancellation(results: Results) -> Iterator[Violation]:
        if statuses := results.outcomes[operation].statuses:
            yield Violation("failed cancellation", f"{operation.call}: completed with {statuses}")

    def cancel_receive() -> None:
        builder.add_call(rank, "MPI_Cancel", f"&{request}", requests=[request])
        operation.needs_status = True
        builder.complete_requests(rank, [(request, operation)])
        builder.release_buffer(receive.buffer, operation.call)

    builder.completion_actions.append(cancel_receive)
    builder.program.checks.append(check_cancellation)
