# Finalize was late with many relays on a slow link

**Found by** the simulator's scenario `many-relays-on-slow-link`: 8 of 600 seeds. All figures are simulated.

**Symptom.** With seven relays on 2 Mbps, finalize returned up to 8 s after the last message had arrived.

**Wrong guess.** The probes were thought to fill the link. The traces showed few probes, and a sender that waited for receipts.

**Cause.** Each lost probe halved one relay's slow estimate, down to 3 kB/s. Only frames and dials raised it, and at that estimate they were 5 s apart. That relay passed about
four receipts a second. The sender timed out and repeated data that had arrived. Each receipt acknowledged only its own frame, so one that was dropped cost another timeout.

| Fix, cumulative | Late seeds |
| --- | --- |
| The receipt of a duplicate names the range around it that the receiver holds | 7 of 1,000 |
| A quick probe raises the slow estimate, as a quick TLS handshake does | 5 of 4,000 |
| Such a receipt takes two relays. Every frame of receipts names the first message that is incomplete or rejected | 0 of 2,000 |

The last row also includes the control window, which was added at the same time.

**Cost.** Six bytes in each frame of receipts.

**Test.** The scenario `receipts-behind-a-starved-relay` failed under 8 of 300 seeds before, and under none of 1,500 now.

**Still open.** A permanent drop to 64 kbps at `T` = 3 s, which is below the least rate, still stalls or finalizes late under about one seed in twelve.
