# An independent review of changed tests

An independent, model-run review read the tests, checker rules and CI settings that changed between 0354fd4 and 9e0df76c, as listed below. It wrote none of those changes.
The verdicts come from reading, except where a row gives a measurement. [An earlier review](test-strength.md) covers the time before 0354fd4.

*As strict* means that no wrong behavior was found that failed before and passes now. *Weaker* names one. *Restored* rows were weaker until this review, or the named commit.
The new cases for the memory limit, UDP loss and the QUIC windows failed with the old checker or a mutated relay.

| Commit | Test or rule | Verdict | Reason, and what a restoration needs |
| --- | --- | --- | --- |
| 3ad2220a, e4670050, 82a1a054 | The checker accepts a join that fails with another site's start | **Weaker** in one case | It follows the documented rule: no label, no commit, and a kill or justified join failure while the site waited. But the wait is dated by the site's *first* rank. Another rank that restarts after a run may thus fail for a kill during that run, long before its own start. Needs the submission's start time in the history |
| 3e252809, 2be25c11 | The checker's limit of a default `relay_memory` | Restored in part | Every fault counted as a lost relay, so three pauses of a rank raised the limit at 100 Gbps from 1.3 to 4.3 GB. Now only faults of relays or gateways, and cuts, count. **Still weaker:** those count although they do not overlap. Needs the peak of concurrent faults from the history |
| 160b2960, 2be25c11 | The checker's limit of a default `send_buffer` | **Weaker**, as is the promise | Unchanged with a given value, and up to 11 Gbps at 45 ms. Above that, a rank passes with a rate × round trip that is 5% too high: 228 instead of 214 MB at 25 Gbps. The documents say "measured", and give no tolerance. Needs the rank's estimate in the history. Both memory limits also add up all delay faults, concurrent or not |
| f4258ae2 | The checker's rule for loss of only UDP packets | Restored | With `bulk_transport = "udp"`, any probability justified an error. It must now exceed 0.2, like other loss |
| 70a27ba9 | Two stalls that are 1 s apart | Restored | At most 3 of 24 seeds could fail. The `known_issue_` test in its place passes even if all do. `at_most_one_seed_in_eight_fails_across_a_gap_of_one_second` has that rate over 96 seeds, so that chance matters less. 6 of 192 seeds failed |
| ca38772b, f1920249 | `idle_ranks_do_not_slow_the_small_messages_of_one_pair_on_a_slow_link` | Restored | The medians are 1.90 and 2.68 s, so the fixed limit accepted a ratio of 1.62. The ratio of 1.5 is back, beside both limits |
| 2fc772a4 | `full_quic_windows_leave_room_for_the_grants_and_the_process` | Restored | Its 3/4 of the memory counts sockets twice, and implies the earlier 5/8 for the earlier inputs. But it set `has_udp_traffic` itself, where the old test sent frames. `udp_traffic_in_either_direction_selects_the_quic_windows` now covers that flag. Only the call of `record_udp_input` has no unit test |
| bed732c9 | `scenarios/transport-change.toml` | Restored by 73b5ef42 | The file is the same as before bed732c9 |
| 9ecf1e0d | A death in the native creation | Restored by 73b5ef42 | The earlier timing is back as a second test. It accepts both legal outcomes, and ties the count of checkpoints to each. The first test still requires a stranded rank |
| 1ca18353 | The MPI test of overtaking | **Weaker** at 9e0df76c | A starvation or lost message that needs 3,000 fields at 1 Gbps passes. A second test with those and the default `failure_timeout` has since restored it |
| e4e4876e | `exchange_of_all_pairs_that_saturates_the_network_is_no_failure` | **Weaker** | Its body is the same, but 8 slots removed the overload under which it had found a false failure, whose cause is not traced. Needs a variant with its own competing load |
| 207755f9 | `resubmission_beside_the_survivors_of_an_mpi_site` | **Weaker** in one case | No real process starts between the kill and its report any more, so a hang in that race passes. `labels::*` has each order separately. Needs a variant that accepts a named failure or a join, and no hang |
| e47c266d, daf66b5c, 6b5758a5 | Labels in tests that restart a rank during the join | **Weaker** in one case | The outcome without a label changed on purpose, and `labels::*` tests it. But no simulated seed restarts a rank during the join without one. Needs such seeds with `expect = "either"` |
| 57798cc5 | `later_nonzero_status_of_a_program_is_that_of_its_launch` | **Weaker** under MPICH | Hydra justifies the status 9, but a SIGKILL by Farlink that hides the program's 6 passes too. Open MPI's case is unchanged. Needs each rank's own status from a wrapper |
| 769f4fbe | Three known issues as regression tests | As strict | They assert no violation, and c236d211 restored the 100 seeds of the late error. The false "reached no relay" has one seed, as before. At its rate of 1 in 1,000, that does not show a fix |
| e0ac04d7 | The summary names a late rank | **Weaker** | A summary that misses a rank which is 0.1 s late in each step passes. Needs that case with given totals, without a clock |
| dd26c771 | The couplers' relay kill | **Weaker** in one case | It still requires a kill in traffic, and has more faults. But that relay returns after 2 s, and the permanent kill need not meet traffic, so a recovery that needs the return can pass. Needs a permanent kill that traffic triggers |
| afb6a96d | Fewer slots, concurrent stages | As strict | No limit or selection changed, and the load rose |
| 17483eec | Timed stages wait; two tests reserve slots | As strict | `simulations` and `tests` have complementary filters, and both run by default, with the doc tests. No limit, timeout or retry changed. Timed tests meet less incidental load, which none had asserted |
| e12825b6, 5256c797 | `load_hook.rs` | **Weaker** in two cases | Refusals became successes, which is stricter. Two sequences have no successor: a plugin with deep binding unloads a library with stubs, and `dlclose` runs while loads keep failing. A hang in either passes. Needs both with `expect_stub` |
| b015a5dc, cfb81cfb | `drain` and `status` | As strict | Each removed case of a drain has a successor in `route_tests.rs`, and the remote ranks count too. Cases of the removed stall reports went with their inputs |
| 2432ee01 | Stall evidence | Not read again | It has had an independent check, and made the checker stricter |
| ca38772b | The rate controller's unit tests | **Weaker** in three cases | Each has a successor. But the test of an overflow calls `handle_overflow` instead of causing one; a stall behind a deep queue may lower the rate to 0.6 of the capacity; and a collapsed rate may restart three times instead of once. The last two are the new design. Also, the known issue of a flood toward a slow LAN accepts a second cause, `Silent` |
| None | `drains_resend_nothing_and_a_slow_link_almost_nothing`, and `scenarios::sensor_power_loss` on real processes | **Pass by their seeds** | The assertions are strict, but [2.5](named-runs.md#a-wrong-guess-one-byte-is-free) to [7%](rate-controller-model.md) of the seeds resend. Six seeds miss that with a probability of 65 to 86%, and any change of the timing draws again. [The warm-up no longer overflows the queue](bug-startup-overflows-the-queue.md), and hundreds of seeds now pass |
| None | `default_settings_fill_100_gbps`, `three_relays_keep_100_gbps_after_a_drain` | **Pass by their seeds** | [Seed 2 fails without the pacer's interval](forwarding-cost.md), for an unknown reason, so other seeds may fail with it. Needs that cause, and a campaign of seeds |
| c236d211 | All changed tests | As strict | Five known issues became regression tests of the same faults: shared-memory input, late answers, a death in the native finalize, a silent site, and a script that goes on. The other changes add cases or assertions. No scenario or checker rule changed |
| 2054d1ed, 4bd825d0 | Campaigns | As strict, for the new rules | A supplied checkpoint is now refused, with every disk unchanged. A rollback without the removal at every site has its own test. The hidden checkpoint still appears between the offer and the attempt. Commands that finish now run ranks, and `command_without_a_join_is_no_finish` has the others. Processes that escape use `setsid`, and `ranks_in_another_process_group_end_with_their_launch` has the earlier way |
| f983cfd5 | The native channel | As strict | Direct transfers are required of all four ranks, on more transports. `direct_receive_returns_no_error_although_the_handler_has_changed` takes over the pending native receive, but passes without one if TCP takes the message |
| 65fbe1a2 | `late_answers_do_not_multiply_the_probes` | **Weaker** | For answers that are more than 0.5 s late, the limit rose from 30 more probes to five times the idle count. That factor had been the threshold of the known issue that c236d211 fixed. Up to five times the load during an overload passes. It is [the design's cost](bounded-failure-detector.md), so a restoration needs a change of the detector |
| 65fbe1a2 | The detector's other tests | As strict | The deadlines are unchanged, one known issue became a regression test, and a real socket test bounds the dials. The simulation's postponed dials affected only the release of sockets, and went with that parameter |
| eb66a9b8 to 99db75b8 | Route tests, `verify`, `status` | As strict | They recognize the test frame by its new length or type, and use complete samples. No limit changed |
| b72439bb | `interrupt_transfer` of the native channel | **Weaker** in one case | A script now delays the report of a death by 1 s, which a new test needs. The kill in `direct_receive_returns_no_error_although_the_handler_has_changed` shares it, so an error that only a prompt report causes passes. Needs the delay as a parameter. The new `direct_transfer_that_the_library_never_completes_fails_the_job` also accepts a success, so a run may not reach its timer |

## Cases restored since

| Row | Test |
| --- | --- |
| 57798cc5 | `program_with_a_later_nonzero_status_is_not_killed_under_mpich` |
| e0ac04d7 | `rank_that_computes_for_100_ms_in_each_step_is_late` |
| 1ca18353 | The second test of overtaking, as its row says |
| 3ad2220a, e4670050, 82a1a054 | A rank that restarts after its site's commit is dated by its own start: `failed_start_justifies_no_join_error_of_a_rank_that_is_restarted_long_after_it` |
| e47c266d, daf66b5c, 6b5758a5 | The odd seeds of a scenario with `expect = "either"`, and so of every generated one, have no label: `restart_of_a_rank_during_the_join_fails_the_other_site_only_without_a_label` |
| b72439bb | The delay is now the parameter `late_kill`, and `direct_transfer_that_the_library_never_completes_fails_the_job` accepts no success |
| e12825b6, 5256c797 | `plugin_with_deep_binding_may_unload_a_library_with_stubs`, `dlclose_returns_while_loads_keep_failing` |

With two restarts and no label, 1 of 500 seeds gets a violation that is the checker's: one site has committed, and the other fails for that site's killed rank. The rule accepts no commit at either site, and stays that strict.

## The other rows, checked again

A second independent review checked these at 7fc6cecd. It wrote none of the changes.

| Row | Verdict | Evidence |
| --- | --- | --- |
| 3e252809, 2be25c11 | As strict at 100 Gbps; **weaker** for a few generated seeds | The counts of faults and delays matter only where a relay's share exceeds 60 MB in flight. CI's scenarios at 100 Gbps have at most one fault and no delay, so their limit is that of concurrent faults. A generated seed at 10 Gbps can exceed that share with a long round trip, a delay or three sites |
| 160b2960, 2be25c11 | **Weaker**, and stays | The rank sizes its buffer from a measurement, so an exact limit would fail correct runs. With a given `send_buffer`, the limit is exact |
| e4e4876e | **Weaker**, and stays; the bug did not show | 24 of 24 runs passed, as four copies on three cores of a busy machine. A variant with its own load would depend on the scheduler. The detector's overload has deterministic tests in `farlink-local/src/simulation/overload.rs` |
| 207755f9 | Covered in the simulator | A real variant has several legal outcomes. The restart without a label now meets each stage of the join, where the checker refuses a hang |
| dd26c771 | Covered without a coupler | `scenarios::relay_kill` and `two_relays_killed` are permanent kills at 40% of an exchange, and require resends. A coupler reports no progress that could trigger one |
| 2432ee01 | Not read again | As above |
| ca38772b | As strict for an overflow; **weaker** by design otherwise | Without the call of `handle_overflow`, all four seeds of `short_queue_costs_little_after_the_first_exchange` fail. The count of restarts is asserted exactly |
| Drains that resend nothing | Independent of their seeds | Seeds 101 to 150 of the four drain scenarios resent nothing in 200 simulated runs |
| `default_settings_fill_100_gbps`, and after a drain | Independent of their seeds | Seeds 3 to 14 exceed the floor by 21 to 42 ms and 19 to 42 ms, against limits of 50 and 70 |
| 65fbe1a2 | **Weaker**, and stays | The limit is now 920 probes a minute against 240 without a delay, which the design implies. Under the default timeout, a further test allows only a tenth more |

## Changes from 438265d8 to 7fc6cecd, and two earlier ones

| Test or rule | Verdict | Reason |
| --- | --- | --- |
| The checker's rule for an unconfirmed join | Restored | A kill or pause of any peer justified it. It now needs an outage of that rank, or of its site's relays or links, for `failure_timeout` within the join: `unconfirmed_join_requires_an_outage_of_that_rank_or_its_site`. 13,200 simulated joins with a fault near the commit pass |
| `wait_for_the_other_ranks_ends_after_the_checkpoint_timeout` | Restored | Its 6 s equalled `failure_timeout` + 3 s. It now has 9 s, and checks the announced time and a lower bound. It fails if `exec` ignores `checkpoint_timeout` |
| `native_channel.rs` and its program | Stricter, with one input less | A success is no longer accepted, and a returned receive must leave its buffer unchanged. The loss of long segments in both directions no longer runs; it accepted both outcomes. The two known issues of a hang would pass for any other hang too |
| The disconnect after a failure | **Weaker**, as is the product | Its fix was undone, because it lost a late sender's message. The case is a known issue again, under MPICH only, and a new test under both libraries requires that message |
| `queued_signals.c` | **Weaker**, as is the product | The order is a known issue again. The check of `si_code` had gone with it, and is back in `signal_backlog.c`, which also requires each value once |
| `every_small_family_keeps_its_promises_with_udp` | As strict | The same seeds and scenarios run on at most 12 threads |
| `startup_does_not_overflow_a_queue_of_one_round_trip` | As strict, but **passes by its seeds** | The helper has the same scenario, counter and 32 seeds. At one overflow in 80, a change of the timing fails it about one time in three |
| `relay_has_a_lan_thread_for_each_bulk_thread_up_to_four` | As strict | The helper has the same condition |
| `signaled_launcher.c` | As strict | With four ranks, the same ranks wait and exit with the same statuses. A signal for a wrong process would leave them waiting |
| The simulation of campaigns | As strict | Only the new test cuts a pair of sites. No seed draws another number |
| `check --offline` with a small `relay_memory` | Stricter | It must now refuse the value with the relay's message. The other two commands are unchanged |
| `loss_does_not_delay_control_messages_by_a_congestion_window` | Stricter than at 438265d8 | It has twice the seeds, lower limits, and one for each run. The original 1% for each run is a known issue |
| `join_of_a_rank_that_is_cut_off_succeeds_at_once_or_fails` | As strict | It negates the known issue at the same 50 steps |
