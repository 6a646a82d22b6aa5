//! One TLS session, on buffers that the caller lends. Between calls it holds at most one incomplete record.

use std::io::Read;
use std::net::Ipv4Addr;

use rustls::AlertDescription;
use rustls::client::UnbufferedClientConnection;
use rustls::server::UnbufferedServerConnection;
use rustls::unbuffered::{ConnectionState, EncodeError, EncryptError, UnbufferedStatus};

use crate::{ConnectionError, Credentials};

/// The most plaintext in one TLS record (RFC 8446, section 5.1).
pub(crate) const RECORD_SIZE: usize = 16 << 10;

/// The most bytes that a peer may send before it has authenticated. A real handshake needs under 1 KiB.
const MAX_HANDSHAKE_SIZE: usize = 8 << 10;

impl From<rustls::Error> for ConnectionError {
    fn from(error: rustls::Error) -> Self {
        match error {
            rustls::Error::InvalidCertificate(_) | rustls::Error::AlertReceived(AlertDescription::AccessDenied) => {
                Self::Authentication
            }
            error => Self::Protocol(format!("TLS: {error}")),
        }
    }
}

/// Records to write to a socket. The storage stays initialized, so reuse costs no `memset`.
#[derive(Default)]
pub(crate) struct RecordBuffer {
    storage: Vec<u8>,
    length: usize,
}

impl RecordBuffer {
    pub(crate) fn get_records(&self) -> &[u8] {
        &self.storage[..self.length]
    }

    pub(crate) fn clear(&mut self) {
        self.length = 0;
    }

    fn get_spare_capacity(&mut self, minimum_size: usize) -> &mut [u8] {
        if self.storage.len() < self.length + minimum_size {
            self.storage.resize(self.length + minimum_size, 0);
        }
        &mut self.storage[self.length..]
    }
}

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// What the session needs after one step.
enum Step {
    Continue,
    NeedInput,
}

pub(crate) struct TlsSession {
    side: Side,
    /// Received bytes that rustls has not consumed.
    retained: Vec<u8>,
    handshake_size: usize,
}

impl TlsSession {
    /// Starts the dialing side. Its first flight is appended to `output`.
    pub(crate) fn start_client(credentials: &Credentials, output: &mut RecordBuffer) -> Result<Self, ConnectionError> {
        // The verifier ignores the server name, and none is sent.
        let connection = UnbufferedClientConnection::new(credentials.client.clone(), Ipv4Addr::UNSPECIFIED.into())?;
        let mut session = Self { side: Side::Client(connection), retained: Vec::new(), handshake_size: 0 };
        session.process_records(&mut [], &[], output, &mut |_| Ok(()))?;
        Ok(session)
    }

    pub(crate) fn start_server(credentials: &Credentials) -> Result<Self, ConnectionError> {
        let connection = UnbufferedServerConnection::new(credentials.server.clone())?;
        Ok(Self { side: Side::Server(connection), retained: Vec::new(), handshake_size: 0 })
    }

    /// Whether the peer has proved that it holds the secret.
    pub(crate) fn is_authenticated(&self) -> bool {
        match &self.side {
            Side::Client(connection) => !connection.is_handshaking(),
            Side::Server(connection) => !connection.is_handshaking(),
        }
    }

    /// Reads from `source` once, into `scratch`, and passes each record's plaintext to `handle_plaintext`.
    /// Returns whether the read filled `scratch`. Replies are appended to `output`, also an alert after an error.
    pub(crate) fn read_records(
        &mut self,
        mut source: impl Read,
        scratch: &mut [u8],
        output: &mut RecordBuffer,
        mut handle_plaintext: impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<bool, ConnectionError> {
        let retained_size = self.retained.len();
        if retained_size >= scratch.len() {
            return Err(ConnectionError::Protocol(format!("TLS message exceeds {retained_size} bytes")));
        }
        let read_size = source.read(&mut scratch[retained_size..])?;
        if read_size == 0 {
            return Err(ConnectionError::Closed);
        }
        scratch[..retained_size].copy_from_slice(&self.retained);
        let is_full = retained_size + read_size == scratch.len();
        let input = &mut scratch[..retained_size + read_size];
        let consumed_size = self.process_records(input, &[], output, &mut handle_plaintext).inspect_err(|_| {
            self.retained = Vec::new();
        })?;
        self.retained = input[consumed_size..].to_vec();
        if !self.is_authenticated() {
            self.handshake_size += read_size;
            if self.handshake_size > MAX_HANDSHAKE_SIZE {
                return Err(ConnectionError::Protocol(format!("TLS handshake exceeds {MAX_HANDSHAKE_SIZE} bytes")));
            }
        }
        Ok(is_full)
    }

    /// Appends the records for `plaintext` to `output`. The session must be authenticated.
    pub(crate) fn encrypt_plaintext(
        &mut self,
        plaintext: &[u8],
        output: &mut RecordBuffer,
    ) -> Result<(), ConnectionError> {
        assert!(self.is_authenticated(), "plaintext was submitted before the handshake completed");
        // rustls may refer to the retained bytes. They hold no complete record, so it consumes none of them.
        let mut retained = std::mem::take(&mut self.retained);
        self.process_records(&mut retained, plaintext, output, &mut |_| Ok(()))?;
        self.retained = retained;
        Ok(())
    }

    /// Runs the session until it needs more input, and returns the number of bytes of `input` that it consumed.
    fn process_records(
        &mut self,
        input: &mut [u8],
        plaintext: &[u8],
        output: &mut RecordBuffer,
        handle_plaintext: &mut impl FnMut(&[u8]) -> Result<(), ConnectionError>,
    ) -> Result<usize, ConnectionError> {
        let mut offset = 0;
        let mut first_error = None;
        loop {
            let input = &mut input[offset..];
            let (discard_size, step) = match &mut self.side {
                Side::Client(side) => run_step(side.process_tls_records(input), plaintext, output, handle_plaintext),
                Side::Server(side) => run_step(side.process_tls_records(input), plaintext, output, handle_plaintext),
            };
            offset += discard_size;
            match step {
                Ok(Step::Continue) => {}
                Ok(Step::NeedInput) if first_error.is_none() => return Ok(offset),
                Ok(Step::NeedInput) => {}
                Err(error) => first_error = first_error.or(Some(error)),
            }
            // After an error, the only further steps are those that encode the queued alert.
            let has_output = match &self.side {
                Side::Client(side) => side.wants_write(),
                Side::Server(side) => side.wants_write(),
            };
            if let Some(error) = first_error.take_if(|_| !has_output) {
                return Err(error);
            }
        }
    }

    #[cfg(test)]
    fn request_key_update(&mut self) {
        let Side::Client(side) = &mut self.side else { panic!("expected the client side") };
        let Ok(ConnectionState::WriteTraffic(state)) = side.process_tls_records(&mut []).state else {
            panic!("expected an idle session")
        };
        state.refresh_traffic_keys().unwrap();
    }
}

fn run_step<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    plaintext: &[u8],
    output: &mut RecordBuffer,
    handle_plaintext: &mut impl FnMut(&[u8]) -> Result<(), ConnectionError>,
) -> (usize, Result<Step, ConnectionError>) {
    let mut discard_size = status.discard;
    let run = || match status.state? {
        ConnectionState::ReadTraffic(mut state) => {
            while let Some(record) = state.next_record().transpose()? {
                discard_size += record.discard;
                handle_plaintext(record.payload)?;
            }
            Ok(Step::Continue)
        }
        ConnectionState::EncodeTlsData(mut state) => {
            let mut minimum_size = 0;
            loop {
                match state.encode(output.get_spare_capacity(minimum_size)) {
                    Ok(size) => break output.length += size,
                    Err(EncodeError::InsufficientSize(error)) => minimum_size = error.required_size,
                    Err(error) => return Err(ConnectionError::Protocol(format!("TLS: {error}"))),
                }
            }
            Ok(Step::Continue)
        }
        ConnectionState::TransmitTlsData(state) => {
            state.done();
            Ok(Step::Continue)
        }
        ConnectionState::WriteTraffic(_) if plaintext.is_empty() => Ok(Step::NeedInput),
        ConnectionState::WriteTraffic(mut state) => {
            let mut minimum_size = 0;
            loop {
                match state.encrypt(plaintext, output.get_spare_capacity(minimum_size)) {
                    Ok(size) => break output.length += size,
                    Err(EncryptError::InsufficientSize(error)) => minimum_size = error.required_size,
                    Err(error) => return Err(ConnectionError::Protocol(format!("TLS: {error}"))),
                }
            }
            Ok(Step::NeedInput)
        }
        ConnectionState::BlockedHandshake => Ok(Step::NeedInput),
        _ => Err(ConnectionError::Closed),
    };
    let step = { run }();
    (discard_size, step)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// One end of an in-memory connection.
    struct Endpoint {
        session: TlsSession,
        output: RecordBuffer,
        received: Vec<u8>,
    }

    fn create_endpoints(client_secret: u8, server_secret: u8) -> (Endpoint, Endpoint) {
        let mut output = RecordBuffer::default();
        let client = TlsSession::start_client(&Credentials::derive_from_secret(&[client_secret; 32]), &mut output);
        let server = TlsSession::start_server(&Credentials::derive_from_secret(&[server_secret; 32]));
        (
            Endpoint { session: client.unwrap(), output, received: Vec::new() },
            Endpoint { session: server.unwrap(), output: RecordBuffer::default(), received: Vec::new() },
        )
    }

    fn receive_bytes(destination: &mut Endpoint, bytes: &[u8]) -> Result<bool, ConnectionError> {
        destination.session.read_records(bytes, &mut vec![0; 4 * RECORD_SIZE], &mut destination.output, |plaintext| {
            destination.received.extend_from_slice(plaintext);
            Ok(())
        })
    }

    fn transfer_records(
        source: &mut Endpoint,
        destination: &mut Endpoint,
        read_size: usize,
    ) -> Result<(), ConnectionError> {
        let records = std::mem::take(&mut source.output);
        records.get_records().chunks(read_size).try_for_each(|bytes| receive_bytes(destination, bytes).map(drop))
    }

    fn connect_endpoints(read_size: usize) -> (Endpoint, Endpoint) {
        let (mut client, mut server) = create_endpoints(1, 1);
        transfer_records(&mut client, &mut server, read_size).unwrap();
        transfer_records(&mut server, &mut client, read_size).unwrap();
        assert!(client.session.is_authenticated() && !server.session.is_authenticated());
        transfer_records(&mut client, &mut server, read_size).unwrap();
        assert!(server.session.is_authenticated());
        (client, server)
    }

    #[test]
    fn different_secrets_fail_authentication_on_both_ends() {
        let (mut client, mut server) = create_endpoints(1, 2);
        transfer_records(&mut client, &mut server, 4096).unwrap();
        assert!(matches!(transfer_records(&mut server, &mut client, 4096), Err(ConnectionError::Authentication)));
        assert!(matches!(transfer_records(&mut client, &mut server, 4096), Err(ConnectionError::Authentication)));
        assert!(!client.session.is_authenticated() && !server.session.is_authenticated());
    }

    #[test]
    fn server_rejects_a_client_that_trusts_it_but_has_another_key() {
        let (_, mut server) = create_endpoints(1, 1);
        let mut config = (*Credentials::derive_from_secret(&[1; 32]).client).clone();
        let mut credentials = Credentials::derive_from_secret(&[2; 32]);
        config.client_auth_cert_resolver = credentials.client.client_auth_cert_resolver.clone();
        credentials.client = config.into();
        let mut output = RecordBuffer::default();
        let session = TlsSession::start_client(&credentials, &mut output).unwrap();
        let mut client = Endpoint { session, output, received: Vec::new() };
        transfer_records(&mut client, &mut server, 4096).unwrap();
        transfer_records(&mut server, &mut client, 4096).unwrap();
        client.session.encrypt_plaintext(b"request", &mut client.output).unwrap();
        assert!(matches!(transfer_records(&mut client, &mut server, 4096), Err(ConnectionError::Authentication)));
        assert!(server.received.is_empty() && !server.session.is_authenticated());
    }

    #[test]
    fn oversized_handshake_is_refused() {
        let (_, mut server) = create_endpoints(1, 1);
        let mut record = vec![22, 3, 3, 0x40, 0];
        record.resize(MAX_HANDSHAKE_SIZE, 0);
        receive_bytes(&mut server, &record).unwrap();
        assert!(matches!(receive_bytes(&mut server, &[0]), Err(ConnectionError::Protocol(_))));
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 48, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        /// A connection renews its keys every 256 GiB, which a week-long run reaches many times.
        #[test]
        fn plaintext_survives_any_segmentation_and_key_updates(
            read_size in prop_oneof![7..64usize, 64..2 * RECORD_SIZE],
            writes in prop::collection::vec((1..3 * RECORD_SIZE, any::<bool>()), 1..6),
        ) {
            let (mut client, mut server) = connect_endpoints(read_size);
            let mut expected = Vec::new();
            for (size, updates_keys) in writes {
                let plaintext: Vec<u8> = (0..size).map(|index| (index % 251) as u8).collect();
                if updates_keys {
                    client.session.request_key_update();
                }
                client.session.encrypt_plaintext(&plaintext, &mut client.output).unwrap();
                transfer_records(&mut client, &mut server, read_size).unwrap();
                server.session.encrypt_plaintext(&plaintext, &mut server.output).unwrap();
                transfer_records(&mut server, &mut client, read_size).unwrap();
                expected.extend(plaintext);
            }
            prop_assert!(client.received == expected && server.received == expected);
            prop_assert_eq!(client.session.retained.capacity() + server.session.retained.capacity(), 0);
        }

        #[test]
        fn arbitrary_bytes_never_authenticate(bytes in prop::collection::vec(any::<u8>(), 1..512), prefix_size in 0..200usize) {
            let (client, mut server) = create_endpoints(1, 1);
            let hello = client.output.get_records();
            let _ = receive_bytes(&mut server, &[&hello[..prefix_size.min(hello.len())], &bytes].concat());
            prop_assert!(!server.session.is_authenticated() && server.received.is_empty());
        }
    }
}
