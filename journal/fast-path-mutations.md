# Tests of fast paths that passed without them

The tests of six speed changes had never been seen to fail, and an independent, model-run review had found three unit tests that other speed changes had weakened. One build had 21 mutations, each behind its own value of an environment variable.

| Mutation | Failing test | Added or strengthened |
| --- | --- | --- |
| A rank's grant limit is two grants, not an equal part | `only_the_largest_backlog_holds_half_of_the_target` | A target of 100 |
| Short inline payloads have no burst limit | `burst_does_not_grow_with_the_capacity` | Payloads of 1,000 bytes |
| A stall behind a deep queue counts as an overflow | `stall_without_a_queue_or_behind_a_deep_one_is_no_overflow` | `is_near_overflow` |
| A short read is followed by another; the end of the stream is ignored | `short_read_is_the_last_one_unless_the_peer_has_closed` | |
| No long frames without BBR; long frames despite losses | `loss_based_tcp_has_long_chunks_only_with_large_windows_and_without_losses` | |
| `sum_moving_bytes` always visits the streams; `min_progress_time` is not updated | `moving_bytes_omit_a_stalled_stream_and_need_no_visit_without_one` | For the first, times that only a visit finds |
| No connection moves to a LAN thread | Both tests `lan_*_share_*` | |
| The relay starts no LAN thread | `relay_has_a_lan_thread_for_each_bulk_thread_up_to_four` | New |
| The sample interval ignores the ranks of a processor; the merge of views drops it; the analysis ignores it | The unit test of each | |
| The endpoint passes no rank count; the sampler ignores its interval; the rank's report drops it | `ranks_of_one_processor_sample_less_often_and_report_their_interval` | New |
| The yield condition is never evaluated; a long burst sets no priority | The test of each | |
| The rank's yield condition is false; the driver does not call `sched_yield` | `thread_of_a_rank_yields_after_a_long_burst_of_posts` | New |

The gaps were mostly between the units: each unit had a test, and the line that connects two had none.
The first version of the test of yields passed under both of its mutations: it accepted one `sched_yield` after any of hundreds of bursts, and waits for locks call that too. It now needs one after each of four consecutive bursts.
