# Overlapping outages, and stale reports

**Problem.** 21 of 80,000 generated seeds violated a promise, 16 of them with a late error. The link and the ranks are heard
separately, so each can be heard during an outage of the other, and such a time ended an outage that went on. The error was up to
`T` late. Two families make every run such a case: `lan-overlap` and `death-before-suspension`. `lan-gap` guards the other side:
outages with the shortest gap must stay separate.

The overlap can be a millisecond, while a gap of 0.56 s must separate. A tolerance therefore cannot decide it; only an order of
events can.

## The rules

All are in `relay/lan_monitor.rs`, except the last two. Figures are simulated late errors, each with the rules above it.

| Change | `lan-overlap` | `death-before-suspension` |
| --- | --- | --- |
| Before | 119 of 600 | 76 of 600 |
| After a LAN outage, ranks get no earlier link time. A relay that has lost its ranks reports the heard time that they last had, and the other site adopts it. Clock estimates ignore steps (below) | 17 of 1,200 | 118 of 1,200 |
| After a LAN outage, a peer gets heard ranks only once it has been heard: a one-way cut let them through. A sibling's report is dated by the corrected clock | 6 of 2,400 | 21 of 300 |
| An unanswered request for a heartbeat shows the loss of the ranks after 0.2 s instead of 0.75 s. A peer's new process gets heard ranks only after a heartbeat has checked this relay's clock | 0 of 1,500 | 2 of 600 |

Adopting the other site's time adds no abort: its ranks have that deadline already. To keep the two equal, ranks answer a push
that ends a silence with a heartbeat. At a large site some rank has always just sent one, so nothing is requested.

| Rejected | Why |
| --- | --- |
| Only an end-to-end round trip ends an outage | Exact, but it needs a second probe within the gap. With loss or at 64 kbps that trades late errors for spurious ones |
| Each rank ignores link times from its own gaps | It needs a history for each relay, and a paused rank would wait for a new answer too |

## The slack

A report had the ranks of the last 0.75 s and was dated when it was made, so a heard time could follow a death by that much. It
is now dated no later than one heartbeat interval after its oldest heartbeat. The slack rose from 2 s to 2.25 s, and the latest
error is unchanged. A window of 0.55 s would gain nearly as much, but a busy site's sets would flap. More needs faster heartbeats.

The link's own slack fell from 2.75 s to 2.39 s. An outage of a LAN can fall between two heartbeats, and if a one-way cut overlapped
it, the error was up to 0.35 s late. In a cut of both directions the ranks' times decide, so this costs little.

## Two relays that advance each other's clocks

A join failed after all gateways had been suspended. A relay had first sampled a peer's clock between resuming and correcting its
own. The correction then advanced that estimate too, the peer took it for a bound and stepped, and so on without end. Each step
looked like an outage. Estimates now advance only with the machine's clock, so they are true lower bounds. The price is that
two suspended gateways no longer correct each other; their ranks do. A pause between steps was rejected: a third relay outlasts it.

## Relays that keep restarting

With 0.6 s between restarts, no relay sent a full-size probe in both directions, and the ranks declared a stall: 40 of 40 seeds.
That verdict now also needs an overdue probe: 0 of 40.

## Open

The late errors after a suspension have since been [fixed](bug-suspended-gateway-renews-dead-rank.md), as have [two more holes](bug-link-heard-within-lan-outage.md) in the rules.

Of 35,000 new generated seeds, from 9000000, three failed. At commit e0fd55b, the shrunk scenarios of the first two pass under 300 seeds each;
which change fixed them is unknown. They are the regressions `carrier-flaps-around-a-lan-outage` and `relay-and-node-pause-in-turn`.

- 9002550 has a late error, while the gateways of a site lose their carrier for 12 ms in every 450.
- 9030712 has a spurious `Unreachable` at `T` = 1.5 s, after 40 s in which a relay and a node pause in turn.
- 9034104 has no error, although one-way cuts in both directions and a cut LAN together outlast `T` + 3 s. It is still open: 25 of 300 seeds have a late or missing error.
  In seed 4, the link returns for 0.17 s just after the LAN is cut, as in `known_issue_return_of_the_link_within_a_lan_outage_restarts_the_timeout`. Without that LAN cut, 0 of 100 fail.
- A rank dies, its gateway is suspended within 0.75 s, and the other site's relay restarts. The error is late under 3 of 1,000 seeds of
  `death-before-suspension` (547, 561, 783). The rule above needs a recent heartbeat of the previous relay, and 561 and 783 probably
  had none. Applying it after every restart would need a second probe within each gap. Two suspended sites have the same exposure.
- One node's outage and one of the link are [joined](bug-overlaps-timed-apart.md) only if they overlap by about a second.
- A seed still costs about 0.1 s of processor time. The profile is flat: no function has 5%, and the allocator has about 8%.
