use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};

use farlink_config::Job;
use farlink_proto::{MAX_PAYLOAD_LENGTH, OperatorRequest, decode_operator_response, encode_operator_request};
use proptest::prelude::*;

use super::*;
use crate::ConnectionError;
use crate::stream::write_until_blocked;

/// Stands for the TLS record with a frame. Its content looks like the header of a section.
const RECORD: [u8; 10] = [23, 3, 3, 0, 5, 0xf0, 0, 1, 0, 0];

/// Returns an authenticated socket and its other end. Both are non-blocking.
fn connect_sockets() -> (SectionSocket, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let streams = [TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0];
    let [own, peer] = streams.map(|stream| {
        stream.set_nonblocking(true).and(stream.set_nodelay(true)).unwrap();
        stream
    });
    let mut socket = SectionSocket::new(mio::net::TcpStream::from_std(own));
    socket.is_authenticated = true;
    (socket, peer)
}

fn create_frame(length: usize) -> Frame {
    let mut frame = encode_operator_request(&Job::new("test", "unused"), 0, OperatorRequest::GetStatus);
    frame.payload = (0..length).map(|index| ((index + length) % 251) as u8).collect();
    frame
}

/// Appends what `source` has to `bytes`, and returns whether it has ended.
fn read_available(mut source: impl Read, bytes: &mut Vec<u8>) -> io::Result<bool> {
    let mut buffer = vec![0; 64 << 10];
    loop {
        match source.read(&mut buffer) {
            Ok(0) => return Ok(true),
            Ok(size) => bytes.extend(&buffer[..size]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
            Err(error) => return Err(error),
        }
    }
}

/// Returns the bytes on the wire, and leaves in `frames` what TLS would carry.
fn send_frames(frames: &mut [Frame]) -> Vec<u8> {
    send_frames_with_copy(frames, false)
}

fn send_frames_with_copy(frames: &mut [Frame], copies_output: bool) -> Vec<u8> {
    let ((mut socket, mut peer), mut wire) = (connect_sockets(), Vec::new());
    socket.copies_output = copies_output;
    for frame in frames {
        socket.queue_section(frame);
        let mut unsent = &RECORD[..];
        while !unsent.is_empty() {
            unsent = &unsent[write_until_blocked(&mut socket, unsent).unwrap()..];
            read_available(&mut peer, &mut wire).unwrap();
        }
    }
    drop(socket);
    while !read_available(&mut peer, &mut wire).unwrap() {}
    wire
}

/// The receiving end of a connection, in which each `RECORD` completes the next of `frames`.
struct Receiver<'a> {
    socket: SectionSocket,
    frames: &'a mut [Frame],
    records: Vec<u8>,
    byte_count: usize,
}

impl Receiver<'_> {
    /// Reads what has arrived, and returns whether the stream has ended.
    fn read_frames(&mut self) -> Result<bool, ConnectionError> {
        let mut buffer = vec![0; 64 << 10];
        loop {
            let frame_count = self.records.len() / RECORD.len();
            match self.socket.read(&mut buffer) {
                Ok(0) => return Ok(true),
                Ok(size) => self.records.extend(&buffer[..size]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error.into()),
            }
            for frame in &mut self.frames[frame_count..self.records.len() / RECORD.len()] {
                self.byte_count += frame.get_length();
                self.socket.attach_section(frame)?;
            }
            self.byte_count += self.socket.take_byte_count();
        }
    }
}

/// Completes `frames` from `wire`, which arrives in writes of `write_size`.
fn receive_frames(frames: &mut [Frame], wire: &[u8], write_size: usize, is_relay: bool) -> Result<(), ConnectionError> {
    let (mut socket, mut peer) = connect_sockets();
    socket.keeps_ciphertext = is_relay;
    let mut receiver = Receiver { socket, frames, records: Vec::new(), byte_count: 0 };
    for mut unsent in wire.chunks(write_size) {
        while !unsent.is_empty() {
            unsent = &unsent[write_until_blocked(&mut peer, unsent)?..];
            receiver.read_frames()?;
        }
    }
    drop(peer);
    while !receiver.read_frames()? {}
    assert_eq!(receiver.records, RECORD.repeat(receiver.frames.len()));
    assert_eq!(receiver.byte_count, receiver.frames.iter().map(Frame::get_length).sum::<usize>());
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn relay_forwards_the_same_ciphertext_under_any_segmentation(
        lengths in prop::collection::vec(prop_oneof![0..MIN_SEALED_LENGTH, MIN_SEALED_LENGTH..=MAX_PAYLOAD_LENGTH], 1..5),
        write_size in prop_oneof![200..2000usize, 2000..1_000_000usize],
    ) {
        let expected: Vec<_> = lengths.into_iter().map(create_frame).collect();
        let mut frames = expected.clone();
        let wire = send_frames(&mut frames);
        for copies_output in [false, true] {
            receive_frames(&mut frames, &wire, write_size, true).unwrap();
            prop_assert!(send_frames_with_copy(&mut frames, copies_output) == wire);
        }
        receive_frames(&mut frames, &wire, write_size, false).unwrap();
        prop_assert!(frames == expected);
    }
}

/// Writes of 3 bytes split every header, and use up the slots of a pipe.
#[test]
fn only_a_ciphertext_in_long_fragments_stays_in_its_pipe() {
    for (write_size, is_piped) in [(3, false), (16 << 10, true)] {
        let expected = [create_frame(MIN_SEALED_LENGTH), create_frame(MIN_SEALED_LENGTH + 1)];
        let mut frames = expected.clone();
        let wire = send_frames(&mut frames);
        receive_frames(&mut frames, &wire, write_size, true).unwrap();
        let ciphertext: Arc<dyn Any + Send + Sync> = frames[0].ciphertext.clone().unwrap();
        let ciphertext = ciphertext.downcast::<StoredCiphertext>().unwrap();
        assert_eq!(matches!(*ciphertext.storage.lock(), Some(Storage::Pipe(..))), is_piped);
        assert!(!is_piped || get_piped_bytes() > 0);
        frames.iter_mut().for_each(Frame::open_payload);
        assert!(frames == expected);
    }
}

#[test]
fn each_write_to_a_closed_socket_is_an_error() {
    let mut frames = [create_frame(MAX_PAYLOAD_LENGTH), create_frame(MAX_PAYLOAD_LENGTH)];
    let wire = send_frames(&mut frames);
    receive_frames(&mut frames, &wire, 16 << 10, true).unwrap();
    let (mut socket, _peer) = connect_sockets();
    socket.socket.shutdown(std::net::Shutdown::Write).unwrap();
    for frame in &mut frames {
        socket.queue_section(frame);
        assert_eq!(socket.write(&RECORD).unwrap_err().kind(), ErrorKind::BrokenPipe);
    }
    let mut pipe = Pipe::acquire_pipe(MIN_SEALED_LENGTH).unwrap();
    let (source, mut peer) = connect_sockets();
    peer.write_all(&RECORD).unwrap();
    while pipe.splice_from_socket(&*source.socket, RECORD.len()).is_err() {}
    assert_eq!(pipe.splice_to_socket(&*socket.socket).unwrap_err().kind(), ErrorKind::BrokenPipe);
}

#[test]
fn resent_payload_has_another_key_and_is_never_readable() {
    let original = create_frame(MIN_SEALED_LENGTH);
    let mut frames = [original.clone(), original.clone()];
    let wire = send_frames(&mut frames);
    assert_ne!(frames[0].payload[..KEY_LENGTH], frames[1].payload[..KEY_LENGTH]);
    for text in [&original.payload[..16], &frames[0].payload[..KEY_LENGTH]] {
        assert!(!wire.windows(text.len()).any(|window| window == text));
    }
}

#[test]
fn changed_or_exchanged_ciphertext_yields_no_payload() {
    let original = create_frame(MIN_SEALED_LENGTH);
    let mut frames = [original.clone(), original.clone()];
    let wire = send_frames(&mut frames);
    let (first, second) = wire.split_at(wire.len() / 2);
    let mut changed = wire.clone();
    changed[1000] ^= 1;
    for is_relay in [false, true] {
        for wire in [&changed, &[second, first].concat()] {
            let mut frames = frames.clone();
            receive_frames(&mut frames, wire, 1 << 20, is_relay).unwrap();
            let [mut frame, _] = frames;
            frame.open_payload();
            assert!(frame.payload == vec![0; MIN_SEALED_LENGTH]);
            let error = decode_operator_response(&frame).unwrap_err();
            assert_eq!(error.to_string(), "invalid frame: the metadata fails its CRC");
        }
    }
}

#[test]
fn inserted_removed_or_resized_section_ends_the_connection() {
    let mut frames = [create_frame(MIN_SEALED_LENGTH)];
    let wire = send_frames(&mut frames);
    let longer_wire = send_frames(&mut [create_frame(MIN_SEALED_LENGTH + 1)]);
    for (wire, expected) in [
        (&[&wire[..wire.len() - RECORD.len()], &wire].concat()[..], "follows another section"),
        (&RECORD, "no section of its length"),
        (&longer_wire, "no section of its length"),
        (&[0xf0, 0, 32, 0, 1], "2097153 bytes has an invalid length"),
        (&[0xf0, 0, 0, 0, 0], "0 bytes has an invalid length"),
    ] {
        let error = receive_frames(&mut frames.clone(), wire, 1 << 20, true).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn section_of_an_unauthenticated_peer_is_left_for_tls_to_refuse() {
    let ((mut socket, mut peer), mut records) = (connect_sockets(), Vec::new());
    let wire = [&RECORD, &send_frames(&mut [create_frame(MIN_SEALED_LENGTH)])[..1000]].concat();
    socket.is_authenticated = false;
    peer.write_all(&wire).unwrap();
    drop(peer);
    while !read_available(&mut socket, &mut records).unwrap() {}
    assert_eq!((records, socket.count_missing_bytes()), (wire, 0));
}

#[test]
fn section_may_arrive_with_the_last_record_of_the_handshake() {
    let ((mut socket, mut peer), mut records) = (connect_sockets(), Vec::new());
    socket.is_authenticated = false;
    peer.write_all(&[&RECORD, &send_frames(&mut [create_frame(MIN_SEALED_LENGTH)])[..1005]].concat()).unwrap();
    drop(peer);
    assert_eq!(std::iter::repeat_with(|| socket.read(&mut [0; 2000])).flatten().next(), Some(RECORD.len()));
    socket.is_authenticated = true;
    while !read_available(&mut socket, &mut records).unwrap() {}
    assert_eq!((records.len(), socket.count_missing_bytes()), (0, MIN_SEALED_LENGTH - 1000));
}

/// Makes `splice` fail with `EPERM` on the calling thread, as the seccomp filter of a hardened service does.
#[allow(unsafe_code)]
fn forbid_splice() {
    let create_instruction = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut instructions = [
        // The number of the system call is at offset 0.
        create_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        create_instruction(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_splice as u32, 1),
        create_instruction(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32, 0),
        create_instruction(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
    ];
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    // SAFETY: the kernel only reads `program` and its instructions, which outlive the call.
    unsafe {
        assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize), 0);
        assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &program), 0);
    }
}

#[test]
fn relay_copies_the_ciphertext_where_splice_is_refused() {
    let forward_without_splice = || {
        let mut frames = [create_frame(MAX_PAYLOAD_LENGTH)];
        let wire = send_frames(&mut frames);
        forbid_splice();
        receive_frames(&mut frames, &wire, 16 << 10, true).unwrap();
        assert!(send_frames(&mut frames) == wire);
    };
    std::thread::spawn(forward_without_splice).join().unwrap();
}

/// A Unix socket stands for the connection, because its fragments are as long as its writes.
#[test]
fn reused_pipe_holds_nothing_of_an_abandoned_ciphertext() {
    let (source, mut peer) = std::os::unix::net::UnixStream::pair().unwrap();
    for (content, is_abandoned) in [([1; 100], false), ([2; 100], true), ([3; 100], false)] {
        let mut pipe = Pipe::acquire_pipe(MIN_SEALED_LENGTH).unwrap();
        peer.write_all(&content).unwrap();
        assert_eq!(pipe.splice_from_socket(&source, content.len()).unwrap(), content.len());
        if !is_abandoned {
            let mut actual = [0; 100];
            pipe.read_content(&mut actual);
            assert_eq!(actual, content);
        }
    }
}

/// The default quota holds 64 pipes of the size that such a ciphertext may need.
#[test]
fn pipes_for_hundreds_of_long_ciphertexts_fit_the_quota_and_grow_to_a_limit() {
    let count = 200.min(crate::raise_descriptor_limit(4096) as usize / 32);
    let mut pipes = Vec::from_iter((0..count).map(|_| Pipe::acquire_pipe(512 << 10).unwrap()));
    assert_eq!((0..10).take_while(|_| pipes[count - 1].increase_size()).count(), 4);
}

/// Each write is one fragment of 4 KiB, as from a network card, so the ciphertext needs more slots than one pipe has.
#[test]
fn ciphertext_continues_in_a_second_pipe() {
    let (source, mut peer) = std::os::unix::net::UnixStream::pair().unwrap();
    source.set_nonblocking(true).unwrap();
    let expected = Vec::from_iter((0..MAX_PAYLOAD_LENGTH).map(|index| (index % 251) as u8));
    let mut pipe = Pipe::acquire_pipe(expected.len()).unwrap();
    for fragment in expected.chunks(4096) {
        peer.write_all(fragment).unwrap();
        let end = pipe.get_length() + fragment.len();
        while pipe.get_length() < end {
            assert!(pipe.splice_from_socket(&source, end - pipe.get_length()).is_ok() || pipe.increase_size());
        }
    }
    let mut actual = vec![0; expected.len()];
    actual.chunks_mut(300_000).for_each(|part| pipe.read_content(part));
    assert!(actual == expected && pipe.get_length() == 0);
}
