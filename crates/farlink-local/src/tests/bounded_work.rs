//! The work under the local path's lock grows neither with a message's length nor with the number of sends.

use super::*;

const FIELD_LENGTH: usize = 8 << 20;

/// A receive buffer whose writes take `duration` in total.
struct SlowBuffer {
    bytes: Vec<u8>,
    duration: Duration,
}

impl ReceiveBuffer for SlowBuffer {
    fn get_capacity(&self) -> u64 {
        self.bytes.len() as u64
    }

    fn write_range(&mut self, offset: u64, source: &[u8]) {
        thread::sleep(self.duration.mul_f64(source.len() as f64 / self.bytes.len() as f64));
        self.bytes.write_range(offset, source);
    }
}

fn start_pair(send_buffer: u64, receive_buffer: u64) -> Vec<LocalEndpoint> {
    let mut site = Site::bind_ranks(&[0, 0]);
    let job = Arc::new(Job { send_buffer: Some(send_buffer), receive_buffer, ..(*site.options[0].job).clone() });
    site.options.iter_mut().for_each(|options| options.job = job.clone());
    site.start_ranks()
}

fn create_field() -> Vec<u8> {
    (0..FIELD_LENGTH).map(|index| (index % 251) as u8).collect()
}

/// Sends a field to rank 1, which must have room to store it.
fn store_field(sender: &LocalEndpoint) {
    wait_result(sender, &post_send(sender, 1, Layout::BYTES, create_field())).unwrap();
}

/// Returns two ranks with room for one field, and rank 1's receive of a stored field from rank 0.
fn start_slow_receive(duration: Duration) -> (Vec<LocalEndpoint>, Request) {
    let endpoints = start_pair(1 << 20, FIELD_LENGTH as u64 * 3 / 2);
    store_field(&endpoints[0]);
    let (request, pattern) = (Request::new(), Pattern { source: Some(0), context: 0, tag: None });
    let buffer = Box::new(SlowBuffer { bytes: vec![0; FIELD_LENGTH], duration });
    let receive = ReceiveRequest { pattern, group: None, gate: None, buffer };
    endpoints[1].post_receive(receive, Target::Request(request.clone()));
    (endpoints, request)
}

#[track_caller]
fn assert_field(request: &Request) {
    let Completion { result, buffer, .. } = request.take_completion().unwrap();
    result.unwrap();
    assert!(buffer.downcast::<SlowBuffer>().unwrap().bytes == create_field());
}

#[test]
fn rank_stays_reachable_while_it_unpacks_a_stored_message() {
    let (endpoints, request) = start_slow_receive(3 * FAILURE_TIMEOUT);
    // This message follows the field on its channel, so it completes later.
    assert_delivery(&endpoints, 0, 1);
    assert_field(&request);
    store_field(&endpoints[0]);
}

#[test]
fn finalize_waits_until_a_stored_message_is_unpacked() {
    let (endpoints, request) = start_slow_receive(FAILURE_TIMEOUT);
    endpoints.iter().for_each(LocalEndpoint::begin_finalize);
    wait_until(|| endpoints[1].get_finalize_report(true).is_some());
    assert_field(&request);
}

#[test]
fn exit_of_the_sender_during_unpacking_ends_the_receive_and_frees_the_budget() {
    let (mut endpoints, request) = start_slow_receive(FAILURE_TIMEOUT);
    endpoints.remove(0);
    wait_until(|| request.is_complete());
    store_field(&endpoints[0]);
}

fn post_blocking_sends(sender: &LocalEndpoint, destination: u32, send_count: usize) -> Vec<Request> {
    let deadline = Instant::now() + TEST_TIMEOUT;
    let post_blocking_send = |index| {
        assert!(Instant::now() < deadline, "only {index} of {send_count} sends were posted in {TEST_TIMEOUT:?}");
        let (layout, mode, buffer) = (Layout::BYTES, SendMode::Blocking, Box::new(vec![7; 8]));
        sender.post_send(SendRequest { destination, context: 0, tag: 0, layout, mode, buffer })
    };
    (0..send_count).map(post_blocking_send).collect()
}

/// `MPI_Bsend` leaves such sends.
#[test]
fn incomplete_blocking_sends_do_not_stall_later_ones() {
    let endpoints = start_pair(1 << 20, 1 << 20);
    assert!(!post_blocking_sends(&endpoints[0], 1, 500_000).last().unwrap().is_complete());
    assert_delivery(&endpoints, 1, 0);
}

#[test]
fn blocking_send_behind_many_later_ones_is_copied() {
    let endpoints = start_pair(2 * FIELD_LENGTH as u64, 1 << 20);
    let sender = &endpoints[0];
    let requests = Vec::from_iter((0..200).map(|_| Request::new()));
    // No timer runs between these posts, and only the first send fits `send_buffer` beside another one.
    sender.update_protocol(|protocol| {
        for (index, request) in requests.iter().enumerate() {
            let length = if index == 0 { FIELD_LENGTH / 2 } else { FIELD_LENGTH * 5 / 4 };
            let (layout, mode, buffer) = (Layout::BYTES, SendMode::Blocking, Box::new(vec![0; length]));
            let send = SendRequest { destination: 1, context: 0, tag: 0, layout, mode, buffer };
            protocol.post_send(
                send,
                Envelope { source: 0, context: 0, tag: 0, length: length as u64 },
                request.clone(),
            );
        }
    });
    wait_result(sender, &requests[0]).unwrap();
}
