//! `MPI_Sendrecv` and its variants.

use crate::abi::error::{Error, Result};
use crate::abi::{Address, Count, Datatype, Request, Slot, Statuses};
use crate::handlers::call::Call;
use crate::objects::communicator::{AnyCommunicator, Spanning};
use crate::transfer::point_to_point::{Data, Route, STANDARD, post_receive, post_send, route_receive, route_send};
use crate::transfer::progress::wait_operation;
use crate::transfer::request::{self, Completion, Operation};

/// One side of an exchange.
#[derive(Clone, Copy)]
struct Side {
    data: Data,
    rank: i32,
    tag: i32,
}

struct Exchange {
    /// The receive and the send, each with its completion once it has one.
    operations: [(Box<dyn Operation>, Option<Completion>); 2],
    /// The communicator and the world rank of the send's destination, unless the send is native.
    destination: Option<(Spanning, u32)>,
    /// The outgoing bytes of an exchange in place.
    _packed: Vec<u8>,
}

impl Exchange {
    fn post_exchange(mut outgoing: Side, incoming: Side, comm: &AnyCommunicator, is_in_place: bool) -> Result<Self> {
        let destination = match route_send(comm, outgoing.rank, outgoing.tag)? {
            Route::Endpoint(communicator, rank) => rank.map(|rank| (communicator.clone(), rank)),
            Route::Native => None,
        };
        let (mut packed, mut _packed_type) = (Vec::new(), None);
        if is_in_place {
            let buffer = outgoing.data.to_buffer()?;
            destination.as_ref().map_or(Ok(()), |(_, rank)| buffer.check_peer(*rank))?;
            let is_converted = comm.spanning.is_some() && crate::state::session::get_session().converts_messages();
            packed = if is_converted { buffer.pack_portable() } else { buffer.pack_bytes() };
            (outgoing.data, _packed_type) = Data::describe_packed(&mut packed)?;
        }
        let mut receive = post_receive(incoming.data, incoming.rank, incoming.tag, comm)?;
        let send = post_send(STANDARD, outgoing.data, outgoing.rank, outgoing.tag, comm, false).inspect_err(|_| {
            receive.request_cancellation();
            wait_operation(&mut *receive);
        })?;
        Ok(Self { operations: [(receive, None), (send, None)], destination, _packed: packed })
    }
}

/// Returns whether a live `destination` may have cancelled its receive, because a declared failure has failed another member of
/// `communicator`. A send to a failed destination completes with its own error.
fn may_omit_receive((communicator, destination): &(Spanning, u32)) -> bool {
    let session = crate::state::session::get_session();
    session.has_failure()
        && session.endpoint.check_group(&communicator.member_set).is_err()
        && session.endpoint.check_group(&[session.rank, *destination].into_iter().collect()).is_ok()
}

impl Operation for Exchange {
    fn poll_completion(&mut self) -> Option<Completion> {
        let [(receive, received), (send, sent)] = &mut self.operations;
        if sent.is_none() {
            *sent = send.poll_completion();
            if received.is_none() && sent.as_ref().is_some_and(|sent| sent.result.is_err()) {
                receive.request_cancellation();
            }
        }
        if received.is_none() {
            *received = receive.poll_completion();
        }
        let received = received.as_ref()?;
        if sent.is_none() && self.destination.as_ref().is_some_and(may_omit_receive) && send.continue_from_copy() {
            *sent = Some(Ok(()).into());
        }
        let sent = sent.as_ref()?;
        Some(Completion { status: received.status, result: received.result.clone().and(sent.result.clone()) })
    }

    fn find_stall(&self) -> Option<Error> {
        let [(receive, _), (_, sent)] = &self.operations;
        sent.as_ref().and_then(|_| receive.find_stall())
    }

    fn detach_operation(&mut self) {
        if let [_, (send, None)] = &mut self.operations {
            send.detach_operation();
        }
    }

    fn needs_polling(&self) -> bool {
        true
    }

    fn has_deferred_store(&self) -> bool {
        let [(receive, _), _] = &self.operations;
        receive.has_deferred_store()
    }

    fn has_native_part(&self) -> bool {
        self.operations.iter().any(|(operation, _)| operation.has_native_part())
    }
}

fn run_exchange(
    call: &Call,
    [outgoing, incoming]: [Side; 2],
    comm: &AnyCommunicator,
    status: Statuses,
    is_in_place: bool,
) -> Result<()> {
    match (route_send(comm, outgoing.rank, outgoing.tag)?, route_receive(comm, incoming.rank, incoming.tag)?) {
        (Route::Native, Route::Native) => call.forward_natively(),
        _ => {
            let completion = wait_operation(&mut Exchange::post_exchange(outgoing, incoming, comm, is_in_place)?);
            status.write(completion.status).and(completion.result)
        }
    }
}

fn create_request(
    [outgoing, incoming]: [Side; 2],
    communicator: Spanning,
    output: Slot<Request>,
    is_in_place: bool,
) -> Result<()> {
    let operation = Exchange::post_exchange(outgoing, incoming, &communicator.clone().into(), is_in_place)?;
    request::create_request(communicator, Box::new(operation), output)
}

fn describe_side(address: Address, count: Count, datatype: Datatype, rank: i32, tag: i32) -> Side {
    Side { data: Data::new(address, count, datatype), rank, tag }
}

pub fn exchange_messages(
    call: &Call,
    input: Address,
    input_count: Count,
    input_type: Datatype,
    destination: i32,
    send_tag: i32,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    source: i32,
    receive_tag: i32,
    comm: AnyCommunicator,
    status: Statuses,
) -> Result<()> {
    let outgoing = describe_side(input, input_count, input_type, destination, send_tag);
    let incoming = describe_side(output, output_count, output_type, source, receive_tag);
    run_exchange(call, [outgoing, incoming], &comm, status, false)
}

pub fn start_exchange(
    _call: &Call,
    input: Address,
    input_count: Count,
    input_type: Datatype,
    destination: i32,
    send_tag: i32,
    output: Address,
    output_count: Count,
    output_type: Datatype,
    source: i32,
    receive_tag: i32,
    communicator: Spanning,
    request: Slot<Request>,
) -> Result<()> {
    let outgoing = describe_side(input, input_count, input_type, destination, send_tag);
    let incoming = describe_side(output, output_count, output_type, source, receive_tag);
    create_request([outgoing, incoming], communicator, request, false)
}

pub fn exchange_in_place(
    call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    destination: i32,
    send_tag: i32,
    source: i32,
    receive_tag: i32,
    comm: AnyCommunicator,
    status: Statuses,
) -> Result<()> {
    let sides = [(destination, send_tag), (source, receive_tag)]
        .map(|(rank, tag)| describe_side(address, count, datatype, rank, tag));
    run_exchange(call, sides, &comm, status, true)
}

pub fn start_exchange_in_place(
    _call: &Call,
    address: Address,
    count: Count,
    datatype: Datatype,
    destination: i32,
    send_tag: i32,
    source: i32,
    receive_tag: i32,
    communicator: Spanning,
    request: Slot<Request>,
) -> Result<()> {
    let sides = [(destination, send_tag), (source, receive_tag)]
        .map(|(rank, tag)| describe_side(address, count, datatype, rank, tag));
    create_request(sides, communicator, request, true)
}
