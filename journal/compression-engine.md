# Compression in the engine

## Problem

The [codec](compression-codec.md) saves 43–59% of real fields, but the first integration saved 2–15% end to end. It kept
whole messages, encoded on the progress thread at grant time, and did so only while frames queued at the relay.

## Roofline

For 3 GB each way, with ratios of 1.74 and 2.46, the link needs 1.43 s. The CPU figures are from profiles of the 32-core
virtual machine, which also runs four relays and the emulator.

| Work | CPU-seconds an exchange |
| --- | --- |
| Encoder threads: read, search, CRC and encode 6 GB | 5 to 6 |
| Decode, CRC and store 6 GB | 3 to 4 |
| TLS, TCP, relays and emulator for 2.9 GB on the link, with their wake-ups | 19 to 25 |
| Sum, against the 46 that 32 cores have in 1.43 s | 27 to 35 |
| First touch of one step of history, 12 GB, at 0.74 GB/s a core, or 0.14 if the host must supply the page | 16 to 86 |

So compression saves more CPU time in transport than it costs, and a steady state fits. The page faults do not.

## Where the saving was lost

- **The signal.** A short queue was taken to mean that compression costs time. It is also the result of compression that
  works, and of a machine that is busy with transport, which compression relieves.
- **Memory.** Four steps were kept whether or not anything was encoded: 37 GB, first touched during exchanges 1 to 4.
  Forcing the encoder on saved 45% of the bytes, and took 7.8, 5.8, 5.4, 5.6, 3.8 and 3.8 s on a busy host.
- **Passes over memory.** Each end copied every chunk into the history. The sender also copied the end of each message to
  complete the send early, and the receiver decoded a whole frame before it stored any of it.

## Changes

| Change | Effect by itself |
| --- | --- |
| Blocks that rotate in place, an encoder thread, and the slack signal, together | Three alternating runs on a host short of CPU: 36–38% saved instead of 2%; exchanges 5 and 6 took 2.6–2.8 s instead of 3.1–3.4 |
| Storing each chunk while it is cached; completing sends from retained blocks | Two passes fewer; not measured apart from larger frames |
| A second and third step only while the link is full | History 12–15 GB instead of 28 on a saturated machine. Where the link can be filled, exchange 2 is already at the steady state |
| No encoding before a transfer's first grant | Removes a burst from all ranks of a host; the gain was within the noise |

- **Slack.** A relay follows a hypothetical link that carries the same frames raw. While that link is behind, no raw
  transfer could be faster, so ranks encode, and a grant may wait for half of the lead.
- **Consuming blocks.** A chunk takes its reference's steps, so a steady state needs no release notice, no copy and no
  fourth buffer. Receipts confirm blocks, and say how many steps the receiver had room for.
- **One step first.** One reference gives 1.69 on the harder direction, and three give 1.74, for three times the faults.

## Wrong guesses

- Huge pages were expected to cheapen the first touch. They were five times slower here (0.14 against 0.74 GB/s a core),
  because the host reclaims free huge pages. `MADV_POPULATE_WRITE` gained 18%, and was not kept.
- The codec was expected to dominate the profile. It was 6%; wake-ups for each frame were several times that.
- The pacing rate was expected to show whether the link is full. It falls when hosts are short of CPU, so frames queue
  anyway. Growth is gated by the delivery rate against its peak instead.
- Following the last match was not enough for 60 messages on one tag: after a few raw ones the search never recovered.
  The index within the step is now a candidate too.

## Not solved

- On a fast link the relay's queue is sometimes long enough to start the encoder, so the first exchange pays for page faults.
- A receiver that is the bottleneck does not turn compression off, and it decodes on its progress thread.
- A rank has one encoder thread, so a single pair cannot gain on a 10 Gbps link.

## A slow receiver

With many senders and one slow receiver, compression made the exchange 18% slower (1.71 s against 1.45 s): the link had
slack, but decoding loaded the receiver further. A sender now stops compressing toward a receiver for which relays have
dropped six of its frames. `bench --ranks 48 --shape many-to-one --bytes 1GB --fields` then took 2.19–2.30 times the floor
with compression and 2.22–2.51 without, in one run each on a busy machine.

## The conditions of encoding

| Condition | Otherwise |
| --- | --- |
| The message has at least 4 KiB and does not travel with its envelope | It goes raw |
| In samples, neighboring values predict it to at most 97% of its size | It is noise: neither encoded nor kept |
| Frames queue at the relay, or the ranks are ahead of what the link could have carried raw. Above 12 Gbps, this refers to its recent peak capacity, and a queue counts after 0.3 s at that rate | The hosts are the bottleneck: nothing is encoded or kept |
| Relays have not repeatedly dropped frames for the receiver in the last 45 s | The receiver is the bottleneck: new messages to it go raw |
| The encoder fills the frame within half of that lead, and at most 40 ms | The data goes raw |
| The chunk is transmitted for the first time | A resend is raw and depends on nothing |

Each rank has one encoder thread, which works one frame ahead of the rank's grants. The receiver decodes on the thread that
read the frame. Neither holds the engine's lock meanwhile. The checksum covers the decoded values. Relays never decode a chunk, and never convert an encoded one.

## The selection of references

A message is cut into chunks of 120 KiB, or less on a slow link. Both ranks keep a chunk and its
previous steps as a **block**. For each chunk, the sender samples candidates among the blocks of earlier steps:

1. The block after the one that predicted the previous chunk. In a steady state no other is tried.
2. Up to about 25 messages to the same rank: the one at the same index in the last step, those after the last match, and
   the newest ones. Each is aligned at its start and at its end, so tags, order and sizes may change.
3. Offsets in between, up to 512 KiB from the last match, which finds packed fields whose sizes have changed.

The best is used if it beats the neighboring values by 3%. The sender names only blocks that an acknowledgment has confirmed.
Steps are told apart by the pauses between sends, so that a similar field of the same step does not take another's history.

## The memory of the history

A chunk replaces the block that predicts it, and the oldest step is reused in place. A block starts with one step, which
gives most of the gain, and grows to three only while the link is full. In a transfer of more than 0.3 s, about one
block in eight grows at a time, which spreads the page faults over many exchanges.

With too small a `compression_history`, blocks keep fewer steps or none. An unused block is released after only 2 coupling periods if the sender's half is full.

Beyond its first 2 MiB, the history is in slabs of 32 MiB, which use transparent huge pages where the kernel allows them.
Released blocks are reused, and a slab returns to the system within a minute after its last block. Shorter blocks are on the
heap, which is trimmed within a minute once they have shrunk by 2 MiB. The first use of this
memory costs page faults, mostly in the first exchange.

While sizes change, the history can take twice its usual memory. Each direction has half of `compression_history`, and a rank holds up to 8 encoded frames beyond it.
Unused history is released after 8 coupling periods or 10 minutes, whichever is longer.
