# Trade-offs of the relay design

## Relays against the alternatives

| Design | For | Against |
| --- | --- | --- |
| Direct connections between ranks | No extra hop | Up to 230,400 connections for 480 + 480 ranks, and every node must be reachable. A pair gets one TCP window. Nothing paces the sum, so control messages wait in a full queue |
| An IP tunnel between gateways | Transparent | The same windows and queues, and it needs root |
| Relays that store and acknowledge data | A sender frees its buffer sooner | A relay's memory grows with the backlog, and the data needs replication |
| **Stateless relays, end-to-end acknowledgments** | One open port, one point of pacing, bounded memory, and a crash loses only the bytes in flight | Two more hops, gateway processors for every byte, and senders keep data for a round trip |

PACX-MPI, MetaMPICH, GridMPI and MPWide also use gateways. The end-to-end checksum and resend follow LA-MPI, the relay pools Lustre's routers, the collectives MagPIe, and errors in place of hangs ULFM.

## Choices within the design

[architecture.md](../docs/architecture.md) describes each choice and its purpose. This is what it costs.

| Choice | Cost |
| --- | --- |
| Relays pull data with grants | One LAN round trip before the first chunk |
| Each chunk takes any relay and stream | The receiver reassembles |
| Pacing by delay, since no priority in a relay can pass the bottleneck's queue | Flows that fill the queue need a separate mode |
| The post queue, and batching | In a burst, a post waits for up to 0.25 ms, a message 0.5 ms, and an acknowledgment 2 ms |
| Short control frames travel several times, so a loss does not delay them | Bandwidth, so inline payloads have a budget |
| A rank's pairs share one control window | A burst between all pairs takes several round trips |
| An acknowledgment travels once, and frames are long | More is resent when a relay fails |
| Payload leaves before a receive is posted, which saves a round trip | A deferred message wastes up to a round trip of the link |
| The destination relay converts byte order, so equal sites never do | The CRC must cover a canonical form |
| Ranks compress, because they have the processors | Memory for earlier messages at both ends |
| QUIC where TCP is limited | More relay CPU, a second firewall rule, and the rate controller must react to loss |
| TLS on each hop, with [the key of each long payload](end-to-end-encryption.md) | Gateways are trusted |
| Link failures follow from probes alone | A slow link must leave most of its capacity free for them |
| Padded probes are rare enough for 64 kbps | A payload stall is reported after twice the timeout |
| A long `failure_timeout`, so that an outage costs only time | A silent death is reported late |
