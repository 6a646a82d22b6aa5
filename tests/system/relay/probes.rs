//! Liveness probes from clients that lack the secret.

use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};

use farlink_config::Secret;
use farlink_net::MAX_HANDSHAKE_COUNT;

use crate::fixture::{Deployment, RelayProcess, TEST_TIMEOUT, wait_until};
use crate::ranks::join_ranks;

const MARKER_BIT: u16 = 1 << 15;

/// Starts relay 1 with the secret of `job`, and returns the first record of its probe to relay 0.
fn record_request(deployment: &Deployment, job: &farlink_config::Job) -> Vec<u8> {
    let listener = TcpListener::bind(&job.relays[0].wan_address).unwrap();
    let _relay = deployment.start_relay_with(job, 1, &[]);
    let read_record = |mut stream: TcpStream| {
        let mut prefix = [0; 2];
        stream.read_exact(&mut prefix).ok()?;
        let mut record = vec![0; u16::from_be_bytes(prefix).checked_sub(MARKER_BIT)?.into()];
        stream.read_exact(&mut record).ok()?;
        Some([&prefix[..], &record].concat())
    };
    listener.incoming().flatten().take(100).find_map(read_record).expect("the relay sends a probe")
}

fn send_bytes(deployment: &Deployment, bytes: &[u8]) -> TcpStream {
    let mut client = TcpStream::connect(&deployment.job.relays[0].wan_address).unwrap();
    client.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    client.write_all(bytes).unwrap();
    client
}

/// Waits for a byte or the end of the connection.
fn has_answer(mut client: TcpStream) -> bool {
    match client.read(&mut [0]) {
        Err(error) if error.kind() == ErrorKind::ConnectionReset => false,
        result => result.unwrap() > 0,
    }
}

fn read_resident_kibibytes(relay: &RelayProcess) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", relay.get_pid())).unwrap();
    status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
fn probe_without_the_secret_gets_no_byte() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let mut other_job = deployment.job.clone();
    other_job.secret_file.set_extension("other");
    Secret::generate().save(&other_job.secret_file).unwrap();
    let [request, foreign_request] = [&deployment.job, &other_job].map(|job| record_request(&deployment, job));
    let mut changed_request = request.clone();
    *changed_request.last_mut().unwrap() ^= 1;

    let _relay = deployment.start_relay(0);
    for bytes in [&foreign_request[..], &changed_request, &MARKER_BIT.to_be_bytes()] {
        assert!(!has_answer(send_bytes(&deployment, bytes)), "{bytes:?}");
    }
    let client = send_bytes(&deployment, &request[..request.len() - 1]);
    client.shutdown(Shutdown::Write).unwrap();
    assert!(!has_answer(client));
    // A relay ignores requests just after a pause, which a busy machine can cause.
    wait_until(|| has_answer(send_bytes(&deployment, &request)));
}

#[test]
fn flood_of_probes_is_bounded_and_leaves_a_run_alone() {
    let deployment = Deployment::new([1, 1], [1, 1]);
    let request = record_request(&deployment, &deployment.job);
    let relays = deployment.start_relays();
    let ranks = join_ranks(&deployment);
    ranks[0].transfer_message(&ranks[1]);
    let initial_size = read_resident_kibibytes(&relays[0]);
    // The longest record, without its last byte.
    let incomplete_record = [0xff; 1 << 15];
    for bytes in [&request[..], &incomplete_record] {
        let _clients: Vec<_> = (0..3 * MAX_HANDSHAKE_COUNT).map(|_| send_bytes(&deployment, bytes)).collect();
        ranks[0].transfer_message(&ranks[1]);
        ranks[1].transfer_message(&ranks[0]);
        // The peer's connections and the relay's own descriptors are fewer than 128.
        assert!(relays[0].count_descriptors() < MAX_HANDSHAKE_COUNT + 128);
        let growth = read_resident_kibibytes(&relays[0]).saturating_sub(initial_size);
        assert!(growth < 48 << 10, "the relay has grown by {growth} KiB");
    }
}
