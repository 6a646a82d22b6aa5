//! Frames between the two halves, with datagrams that are lost, duplicated, reordered and forged.

use bytes::Bytes;
use farlink_proto::{Frame, OperatorRequest, encode_operator_request};
use proptest::collection::vec;
use proptest::prelude::*;
use zerocopy::{FromBytes, IntoBytes};

use super::inbound::Inbound;
use super::outbound::Outbound;
use super::record::{DatagramHeader, RecordHeader, RecordKind};
use crate::stream::Input;

const DATAGRAM_SIZE: usize = 1472;

#[derive(Default)]
struct End {
    outbound: Outbound,
    inbound: Inbound,
    input: Input,
}

impl End {
    fn take_stream_bytes(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.outbound.stream_chunks).concat()
    }

    fn read_stream(&mut self, bytes: &[u8], read_length: usize) -> Result<(), crate::ConnectionError> {
        let Self { outbound, inbound, input } = self;
        bytes.chunks(read_length).try_for_each(|part| inbound.handle_stream_bytes(part, outbound, input))
    }

    fn read_datagram(&mut self, datagram: &[u8]) {
        let (header, bytes) = DatagramHeader::ref_from_prefix(datagram).unwrap();
        self.inbound.handle_datagram(header, bytes);
    }
}

fn create_frame(length: usize) -> Frame {
    let mut frame = encode_operator_request(&farlink_config::Job::new("test", "unused"), 0, OperatorRequest::GetStatus);
    frame.payload = Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
    frame
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn frames_arrive_in_order_whatever_happens_to_their_datagrams(
        lengths in vec(prop_oneof![0..100usize, 30_000..140_000usize], 1..8),
        fates in vec(0..6u8, 1..40),
        read_length in 1..3000usize,
    ) {
        let (mut sender, mut receiver) = (End::default(), End::default());
        let expected = Vec::from_iter(lengths.into_iter().map(create_frame));
        let (mut fates, mut delayed, mut lost_count) = (fates.iter().cycle(), Vec::<Vec<u8>>::new(), 0);
        expected.iter().for_each(|frame| sender.outbound.queue_frame(frame.clone()));
        while !sender.outbound.is_empty() || !receiver.outbound.is_empty() {
            let mut batch = Vec::new();
            sender.outbound.poll_datagrams([0; 8], DATAGRAM_SIZE, 44, &mut batch);
            receiver.read_stream(&sender.take_stream_bytes(), read_length).unwrap();
            let earlier = std::mem::take(&mut delayed);
            for datagram in batch.chunks(DATAGRAM_SIZE) {
                match fates.next().unwrap() {
                    0 => lost_count += 1,
                    1 => delayed.push(datagram.to_vec()),
                    2 => (0..2).for_each(|_| receiver.read_datagram(datagram)),
                    _ => receiver.read_datagram(datagram),
                }
            }
            earlier.iter().for_each(|datagram| receiver.read_datagram(datagram));
            // The count may never confirm a frame that has not been delivered.
            let delivered_count = receiver.input.frames.len();
            let next_end: usize = expected.iter().take(delivered_count + 1).map(Frame::get_length).sum();
            prop_assert!(delivered_count == expected.len() || receiver.input.byte_count < next_end);
            sender.read_stream(&receiver.take_stream_bytes(), read_length).unwrap();
        }
        prop_assert_eq!(receiver.input.byte_count, expected.iter().map(Frame::get_length).sum::<usize>());
        prop_assert!(receiver.input.frames == expected);
        prop_assert_eq!(receiver.input.held_length.unwrap_or(0), 0);
        prop_assert!(sender.outbound.lost_datagram_count >= lost_count);
    }

    #[test]
    fn arbitrary_datagrams_and_records_never_panic(
        datagrams in vec((0..3u32, prop_oneof![Just(40_000), any::<u32>()], 0..50_000u32, 0..2000usize), 0..20),
        records in vec((0..5u8, 0..3u32, prop_oneof![0..50_000u32, any::<u32>()], 0..50_000u32), 0..5),
    ) {
        let mut end = End::default();
        end.outbound.queue_frame(create_frame(40_000));
        for (section_id, length, offset, part_length) in datagrams {
            let (section_id, section_length, offset) = (section_id.into(), length.into(), offset.into());
            end.inbound.handle_datagram(&DatagramHeader { token: [0; 8], section_id, section_length, offset }, &vec![0; part_length]);
        }
        for (kind, section_id, offset, length) in records {
            let mut record = RecordHeader::new(RecordKind::Frame, section_id, offset as usize, length as usize).as_bytes().to_vec();
            record[0] = kind;
            let _ = end.read_stream(&record, 5);
        }
    }
}

#[test]
fn changed_datagram_makes_its_frame_corrupt() {
    let (mut sender, mut receiver, mut batch) = (End::default(), End::default(), Vec::new());
    let frame = create_frame(40_000);
    sender.outbound.queue_frame(frame.clone());
    (0..2).for_each(|_| sender.outbound.poll_datagrams([0; 8], DATAGRAM_SIZE, 44, &mut batch));
    batch[100] ^= 1;
    batch.chunks(DATAGRAM_SIZE).for_each(|datagram| receiver.read_datagram(datagram));
    receiver.read_stream(&sender.take_stream_bytes(), 1000).unwrap();
    assert!(receiver.input.frames[0].metadata != frame.metadata && receiver.input.frames[0].payload != frame.payload);
}

#[test]
fn bytes_behind_a_lost_datagram_count_as_held_until_its_repair() {
    let (mut sender, mut receiver, mut batch) = (End::default(), End::default(), Vec::new());
    [40_000, 100].into_iter().for_each(|length| sender.outbound.queue_frame(create_frame(length)));
    (0..2).for_each(|_| sender.outbound.poll_datagrams([0; 8], DATAGRAM_SIZE, 44, &mut batch));
    batch.chunks(DATAGRAM_SIZE).skip(1).for_each(|datagram| receiver.read_datagram(datagram));
    receiver.read_stream(&sender.take_stream_bytes(), usize::MAX).unwrap();
    let expected_length = 40_000 - (DATAGRAM_SIZE - size_of::<DatagramHeader>()) + create_frame(100).get_length();
    assert_eq!((receiver.input.held_length, receiver.input.frames.len()), (Some(expected_length), 0));
    sender.read_stream(&receiver.take_stream_bytes(), usize::MAX).unwrap();
    receiver.read_stream(&sender.take_stream_bytes(), usize::MAX).unwrap();
    assert_eq!((receiver.input.held_length, receiver.input.frames.len()), (Some(0), 2));
}

#[test]
fn records_of_a_section_are_copied_only_after_a_recent_and_short_loss() {
    let (mut sender, mut receiver) = (End::default(), End::default());
    // Returns whether the frame, the request and the repair are copied.
    let mut transfer_frame = |lost_count| {
        let mut batch = Vec::new();
        sender.outbound.queue_frame(create_frame(40_000));
        (0..2).for_each(|_| sender.outbound.poll_datagrams([0; 8], DATAGRAM_SIZE, 44, &mut batch));
        batch.chunks(DATAGRAM_SIZE).skip(lost_count).for_each(|datagram| receiver.read_datagram(datagram));
        [true, false, true].map(|is_forward| {
            let (source, destination) =
                if is_forward { (&mut sender, &mut receiver) } else { (&mut receiver, &mut sender) };
            let bytes = source.take_stream_bytes();
            destination.read_stream(&bytes, usize::MAX).unwrap();
            source.outbound.poll_copy(bytes.len())
        })
    };
    assert_eq!(transfer_frame(0), [false, false, false]);
    assert_eq!(transfer_frame(1), [false, true, true]);
    assert_eq!(transfer_frame(20), [true, true, false]);
    let copy_count = (0..100).filter(|_| transfer_frame(0) == [true, false, false]).count();
    assert_eq!((copy_count, transfer_frame(0)), (64, [false, false, false]));
}

#[test]
fn confirmed_section_is_freed_before_its_release_arrives() {
    let (mut sender, mut receiver, mut batch) = (End::default(), End::default(), Vec::new());
    (0..3).for_each(|_| sender.outbound.queue_frame(create_frame(40_000)));
    (0..4).for_each(|_| {
        batch.clear();
        sender.outbound.poll_datagrams([0; 8], DATAGRAM_SIZE, 44, &mut batch);
        batch.chunks(DATAGRAM_SIZE).for_each(|datagram| receiver.read_datagram(datagram));
    });
    receiver.read_stream(&sender.take_stream_bytes(), usize::MAX).unwrap();
    sender.outbound.release_frames(receiver.input.byte_count as u64 - 1);
    let list_kept_sections = |sender: &mut End| {
        [0, 1, 2].map(|id| sender.outbound.repair_range(RecordHeader::new(RecordKind::Request, id, 0, 1)).is_ok())
    };
    assert_eq!(list_kept_sections(&mut sender), [false, false, true]);
    sender.read_stream(&receiver.take_stream_bytes(), usize::MAX).unwrap();
    assert_eq!(list_kept_sections(&mut sender), [false; 3]);
}
