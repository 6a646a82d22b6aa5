# Payload that relays do not decrypt

## The problem

A relay used 1.9 to 2.9 CPU-seconds for each GB, and the target was 0.7, with 40 Gbps each way on 8 cores. On one machine
that cost also delayed the exchange, because ranks, relays and the emulator share the cores. Two designs were built:

- **(a)** TLS on each hop, without spare copies or wake-ups ([relay-cpu.md](relay-cpu.md)).
- **(b)** Payload that its sender encrypts once, and that relays forward unread.

All figures are from 32-core EPYC virtual machines with Linux 7.3. None is from a physical network card.

## The mechanisms by themselves

A forwarder of one thread read frames of 512 KiB from four TCP connections, opened a header of 96 bytes, held 32 frames
in a queue, and wrote them to four others. The receiver compared every byte. The load average was 80 to 200, so the
figures are high and noisy. They are CPU-seconds of that thread for each GB, with its soft interrupts.

| Mechanism | veth, MTU 9000 | Gbps a core | Loopback |
| --- | --- | --- | --- |
| Decrypt and encrypt in place, 16 KiB records | 0.94–1.25 | 6.4–8.5 | 0.69 |
| The same, 256 KiB records | 0.95–1.17 | 6.9–8.4 | |
| Read and write, no cipher | 0.67–0.89 | 9.0–11.9 | 0.56 |
| The same through `io_uring` | 0.63–0.64 | 12.5 | 0.57 |
| `MSG_ZEROCOPY` | 0.85–0.99 | 8.1–9.4 | 0.96 |
| `io_uring` with `SEND_ZC` | 0.81–1.01 | 7.9–9.9 | |
| `splice` through one pipe for each frame | 0.59–0.67 | 11.9–13.6 | 0.49 |
| With `SO_RCVLOWAT` at both readers: cipher | 0.87–0.93 | 8.6–9.2 | |
| … no cipher | 0.74 | 10.9 | |
| … `splice` | 0.47–0.50 | 16.1–17.0 | |
| Kernel TLS | This kernel lacks it | | |

- **Zero-copy sends lost.** Every notification of `MSG_ZEROCOPY` reported a copy, which Linux makes for local delivery, so
  pinning the pages was pure cost. A network card may differ. They would still leave the copy of the read.
- **`io_uring`** was within the noise of plain calls: at this frame size the calls are few.
- **Sleeping and waking** was 25% of the cipher's profile and 45% of `splice`'s.
- The length of the queue, 0 or 32 frames, made no measurable difference.

From this table `splice` seemed to gain 40% over (a), and little over a plain copy. In the relay it gained far more.
The probable cause is that one thread reads a frame there and another writes it, so each pass over the bytes misses the
cache; that was not measured.

## The design

The first idea was a key for each run. It needs a distribution with forward secrecy, also to restarted relays that
convert byte order, and nonces that stay unique across resends, ranks and restarts. It was not built, because **a random
key for each frame** needs none of that:

| Requirement | How |
| --- | --- |
| Distribution and forward secrecy | The key travels in the frame's header, through the TLS of each hop |
| Nonces | A key encrypts one payload. A resend draws another |
| Confidential headers, bound to their payload | They stay in TLS, with the tag and the length |
| Conversion, and QUIC streams | The relay has the key, and opens only those frames. Compressed data needs no conversion |
| No privileges, old kernels | Only `pipe2`, `F_SETPIPE_SZ` and `splice` |

The ciphertext is a *section* between two TLS records, before the record with its header. A wrapper of the socket
(`farlink-net/src/sealed/`) extracts sections, so TLS, the ranks' logic and the simulator are unchanged. Gateways are
trusted as before. Payloads below 32 KiB stay in TLS, and so does all traffic of a relay below about 130 Mbps, where chunks
are shorter. That threshold is an estimate of where a pipe repays its system calls, and was not tuned.

The tag does not replace the CRC, which also checks conversion, decompression and a converting relay's memory.

## Results

A machine with no other work, three alternating runs, and the range of all runs. Every byte was verified. The peak is
`forwarding_benchmark --threads 8 --cores 8`, and the exchange is `farlink bench --mode mpi --exchanges 3`.

First one executable with a switch, before (a) had its low-water mark, huge pages and writes by the reading thread:

| | (a) | (b), read and write | (b), `splice` |
| --- | --- | --- | --- |
| Peak, Gbps each way | 13.8–14.8 | 14.7–18.4 | 25.4–27.2 |
| Peak, relay s/GB | 1.95–2.09 | 1.39–1.53 | 0.69–0.71 |
| Exchange ÷ floor | 1.17–1.26 | 1.04–1.06 | 1.02–1.04 |
| Exchange, relay s/GB | 2.24–2.36 | 1.45–1.46 | 1.13 |
| Exchange, rank s/GB | 2.60–2.84 | 2.54–2.60 | 2.69–2.72 |

Then the finished (a), commit `f0a894f`, against the same with (b), the change of commit `b3d2d29`:

| | (a) | (b) |
| --- | --- | --- |
| Peak, Gbps each way | 12.7–15.0 | 27.1–30.0 |
| Peak, cores of 8 | 6.8–7.3 | 5.2–5.4 |
| Peak, relay s/GB | 1.95–2.17 | 0.72–0.77 |
| Exchange ÷ floor | 1.12–1.27 | 1.020–1.023 |
| … at MTU 1500 | 1.07–1.15 | 1.017–1.037 |
| Exchange, relay s/GB | 2.17–2.40 | 1.14–1.16 |
| Exchange, rank s/GB | 2.32–2.69 | 2.33–2.37 |
| Control p99, ms | 42–45 | 38–54 |
| Peak relay memory, MiB | 171–184 | 97–118 |

**(b) is chosen**, for about 500 more lines without `unsafe`. (a) remains, for headers and short payloads. Both targets are
still missed, the first narrowly. At the peak the relay leaves a third of its cores idle; what limits it there was not
established. In a profile at 10 Gbps, `splice` to the socket is 46% of the relay, a third of that BBR's pacing timer, and
the control thread is 14%.

## What failed

- **A pool of pipes**, which the first table of results has, saves the 8% of the relay that `pipe2` and `close` cost. It was
  removed: idle pipes hold descriptors and their user's quota (`fs.pipe-user-pages-soft`, 64 MiB by default), beyond which all of
  that user's new pipes are short. A relay now has at most 48 pipes, and reads into memory when it gets none. As an
  unprivileged user it forwarded correctly with the quota free and with it exhausted.
- **A queue of sections** that waited for their headers. One inserted section would have paired every later frame of that
  connection with the wrong ciphertext. Sections and headers now alternate, and the header has the length.
- **Closing the connection after a wrong tag**, as TLS does. The damage may be from any earlier hop, so one faulty gateway would
  have kept resetting connections that also carry the others' frames. The frame now counts as corrupt, like a wrong CRC.
- **Reading one record at a time during the handshake** left a rejected client's bytes unread, so it got a reset instead of
  an alert. A section that arrives with the handshake now waits in memory.
- **A section that stayed queued after `EPIPE`** aborted the relay at its next write, in 4 of 12 runs whose ranks were killed.

## Risks

- **Pinned pages.** A spliced fragment keeps its whole page allocated until the next hop acknowledges it, but only its bytes are
  counted. A pipe has twice as many pages of slots as its ciphertext needs, rounded up to a power of two, and one that fills is
  copied to memory. With pages of 4 KiB, that bounds the pinned memory at twice the bytes for full frames, and four times for others.
  A card that gives each packet of 1,500 bytes its own fragment should therefore get the cost of "read and write".
- **Firewalls** that parse TLS records reject sections.
- **Coverage.** The simulator has no ciphertext, and tests on links below 130 Mbps for each relay send none.

## The format and the checks of long payloads

After a handshake, rustls passes the traffic keys to `farlink-net/src/record.rs`, which seals standard records without
copies, and updates a key after 2^24 records.

The sender encrypts each payload of 32 KiB or more with AES-128-GCM, under a new key from the kernel's generator. The
ciphertext travels between the TLS records of the same connection, and its key, tag and length travel inside them, with the
frame's header. Forwarders and relays forward the ciphertext unread, unless they convert its byte order. Beside QUIC it travels in plain UDP
datagrams, which start with a token of 62 secret bits; the frame and each repair travel inside QUIC.

- **Tampering** is detected where the ciphertext is opened, usually at the receiving rank. The frame counts as corrupt and
  is resent. A ciphertext that is inserted, removed or resized closes the connection, at the latest with the next one. Unverified bytes count as traffic
  on their stream, but never renew a link's heard time.
- **The tag replaces the CRC** of a raw chunk only if the receiver has opened the sender's own seal, which the metadata names, and has the
  sender's byte order. A payload that any hop has opened is verified by its CRC.
- **Observers** see the length of each ciphertext, and the same bytes on each hop.
- **Firewalls** must not require that a connection consists only of TLS records.

## Each threat and its defense

| Threat | Defense |
| --- | --- |
| Reading or altering traffic to or between relays | TLS 1.3 (X25519, AES-128-GCM) on every such connection except [liveness probes](liveness-probes.md#the-security-of-probes), with no way to turn it off. It also carries the keys of [long payloads](../docs/security.md#long-payloads). A secret that leaks later decrypts neither |
| Posing as a relay, rank or operator | Both ends prove an Ed25519 key derived from the secret with HKDF-SHA-256. There are no certificates, so nothing expires or depends on the wall clock |
| Scanning a relay's ports | Before authentication a relay sends only its TLS handshake, which has a public key and no name or version. `status` and `drain` need the secret |
| Faking a failed start | An `exec` with another secret says so in plaintext on the LAN port, which anyone there can imitate. Between runs, `status` and `farlink_start_failed` then report a failed start. No rank is affected |
| Idle or malformed connections | Each listener holds at most 256 handshakes, each for at most 8 KiB of input (one record of 32 KiB for a probe, and 64 datagrams for QUIC) and 10 s (1 s while it is full). Established connections are unaffected, and logs are rate-limited |
| Joining a site's local path | Both processes prove an HMAC keyed with the secret, which covers the acceptor's address and so excludes a proxy. Shared memory is an unnamed `memfd` that is passed only after that proof |
| Using or posing as a node's [forwarder](../docs/scale.md) | Both ends of its Unix socket refuse a process of another user |
| Replacing the preloaded MPI library | `farlink exec` [extracts it](../docs/commands.md#the-programs-process) only to a directory that no other user can modify: each directory above it belongs to the user or to root. A user namespace hides the owners that it does not map, so they count as root |
| Leaking the secret | It is only ever read from its file, never from arguments or the environment, and no log or report contains it. A file that others can access is refused |

Probes, and tests of the segment size, are the one exception to TLS. They are sealed with AES-256-GCM-SIV under a key derived from the secret, so
a secret that leaks later decrypts recorded ones. They carry [the state of the job](liveness-probes.md#the-security-of-probes), and never payload.
A forged probe gets no answer. A replayed one shows only that the relay runs, and holds one of 1,024 connections for up to 24 s.

The metrics endpoint serves 16 clients at once, and a further one disconnects the oldest.
