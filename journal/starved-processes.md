# Two endpoint tests under CPU starvation

**Problem.** `local_traffic_continues_after_the_wide_area_times_out` and `forwarder_moves_to_another_rank_when_its_rank_stops`
each failed once at a load average of 50. They were then repeated on two cores, beside spinning processes and other work.

| Spinning processes | Concurrent tests, and their nice value | The first test fails | The second fails |
| --- | --- | --- | --- |
| 1 | 2, at 0 | | 0 of over 350 |
| 6 | 12, at 0 | 0 of 108 | 0 of 143 |
| 8 | 16, at 10 | 0 of 120 | 0 of 52 |
| 12 | 20, at 19 | 4 of 39 | 0 of 10, in about 80 s each |
| 16 | 14, at 19 | 7 of 42 | |
| None; SIGSTOP for 2 s at the start | 8, at 0 | | 0 of 118 |

**The first test** stops every relay after the join, with a `failure_timeout` of 2 s, and expects the cause `Isolated`. Of
the last seven failures, six had the cause `LinkDown`, and one a site-local `Unreachable`. A rank blames the outage that
began first, and `Isolated` applies only if its last status is less than 0.7 s newer than its oldest other evidence.
In starved runs the join took up to 8 s, and the link's progress was up to 1.5 s old when the relays stopped. Without
spinning processes, 98 of 98 runs that stopped the relays at a random time gave `Isolated`.
`known_issue_starved_relays_make_a_rank_blame_the_link_for_the_loss_of_its_own` shows both outcomes in virtual time.

**Wrong guess.** The relays' warm-up fills loopback, so a `max_rate` should have relieved the cores. With one, 3 of 12 runs
failed, beside 0 of 14 without it.

**The second test's failure was not reproduced.** With 20 spinning processes and 16 copies at nice 19, its steps took
over 100 s in one batch, and each of its waits has 60 s. It would also fail if rank 2 bypassed a forwarder that is silent
for 1.4 s before its first connection, because that rank then loses none; no run showed a bypass.

**A later run** (12 spinning processes and 20 copies at nice 19, on a busy machine) reproduced both. The first test failed in 34 of
203 runs: 26 with `LinkDown`, 5 with a site-local `Unreachable`, 2 in the join, and 1 with `Silent`. That was after the
local path's monitor had been corrected to notice its own short stalls, so the 5 presumably are ranks that got no processor for longer than the timeout.
The second test failed in 12 of 12, always in the 60 s wait for its 30 MB, and never for a bypassed forwarder. Whether that transfer
was slow or stalled is unknown.

## Separate processes

An Open MPI job of 4 + 1 ranks and two relays ran on loopback, on a contended virtual machine. After the join, the starved threads moved to one core at nice 19, beside
spinning processes at nice 0. Each thread's state and processor time were sampled from `/proc` about every 50 ms.

**The site-local error.** Only rank 1 was starved, for at most 12 to 25 s, with a `failure_timeout` of 2 s. In the flood, rank 2 sends it 300,000 integers, one at a time.

| Traffic | Spinning processes | Runs in which rank 1 became unreachable | Longest wait of its runnable `farlink-local` thread |
| --- | --- | --- | --- |
| A ring, one message every 5 ms | 8 or 10 | 0 of 6 | 1.6 to 2.3 s |
| Flood | 4 | 0 of 2 | 1.5 and 1.7 s |
| Flood | 8 | 1 of 3 | 1.7 to 2.3 s |
| Flood | 10 | 4 of 5 | 1.9 to 2.9 s |

Each error named the starved rank, and none a healthy one. In three, that thread had waited for longer than the timeout. In the other two, the program's thread had
waited for 2.4 and 2.5 s; whether it held the local path's lock was not recorded. An attempt to count
[input over shared memory](bug-shared-memory-input-ends-no-silence.md) did not help: with 10 spinning processes, 3 of 3 floods failed, each after a wait of 2.5 s.

**The slow transfer.** All ranks and relays were starved, and one message of 30 MiB crossed the sites, with a `failure_timeout` of 10 min.

| Spinning processes | Share of a core for each relay's control thread | That thread is runnable | The message arrives |
| --- | --- | --- | --- |
| 0, with a forwarder | | | After 0.4 s |
| 2 | 0.5% | 80% of the time | After 17.7 s |
| 6, two runs | 0.2% | 85% to 94% | 0.8 and 1.8 s after the starvation ends, at 150 and 480 s |
| 12, with a forwarder | 0.1% | 92% to 96% | 0.6 s after it ends, at 110 s |

Every payload was right, and no run had an error. Without any message, that thread used 0.6% to 0.7% of a core, so the starved relays had less than their idle work takes.
In the one log that was read, the relay took its peer for silent, and the link alternated between `Down`, `Slow` and `Fast`. In the longest run, loopback kept carrying about 3 MiB a
minute; the payload's part of that is unknown. So these runs show no deadlock or lost wake-up, but the delay can last as long as the starvation. Nothing was changed for it.

`known_issue_transfer_stalls_while_starved_relays_run_in_turn` has that symptom in virtual time. Each of two relays runs for 0.1 s in every second, for two minutes.
If they run at the same time, 30 MB take 0.14 s. If they alternate, the exchange takes 117 s, and ends only with the pauses. With 0.1 s in every 0.5 s, it takes 3.6 s.
Those runs have a `failure_timeout` of 10 min. With 10 s, the alternating pauses are one outage of the link, and end the job.

## A late error in `rank-kill`

The scenario once reported an error 8.4 s after the kill, on a busy machine. Six copies beside 40 busy loops on four cores failed in 6 of 18 runs, with ranks late
by 0.4 to 3.2 s. Each had one violation: a send that was posted after the deadline, and whose error was recorded 0.3 to 0.5 s after its posting. No operation that
was pending at the deadline was reported late. The likely cause, not confirmed, is that the posting thread lost its processor.
