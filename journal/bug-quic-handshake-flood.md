# Unauthenticated QUIC handshakes took a relay to 940 MiB

**Found by** an independent, model-run test of gateways, and a model-run review of the code.

**Symptom.** A client without the secret began 250 handshakes, and then sent them invalid datagrams at 30 Gbps. A relay with a bound of 256 MiB took about 940, and its LAN port
stopped answering `status`.

**Cause.** Each handshake's socket got its full receive buffer at once, which the kernel doubles to 4 MiB. Nothing counted a handshake's input, so the only acceptor thread read one
socket for as long as datagrams arrived. The limit of 8 KiB existed only in the TLS code of TCP.

**Fix.** The buffer is 16 KiB until the peer is authenticated, and a handshake fails after 64 datagrams. The same flood then left the relay at 29 MiB (one run, on a busy machine).

**A second bug**, found because the new test never got an answer. The listener reads the first datagram, so the connection's own socket had no event, and the acceptor sent nothing until the dialer
retransmitted. Each QUIC connection thus took 150 ms longer. The connection's timer now fires at once: the driver's QUIC tests take 15 to 66 ms instead of 163 to 214.

**Still open.** After the handshake, the token of a section's datagram is in plain text. A host on the path can therefore make a relay allocate up to 64 MiB of sections for each connection.

**Tests.** `only_an_authenticated_peer_gets_a_large_receive_buffer`, `flood_of_datagrams_ends_a_handshake_before_its_timeout`.
