# `launch` missed a failed run, a late leftover, and a lost site

**Found by** an independent, model-run test of the operator's tools.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| `finished` after a death, if the script started a second program within 0.5 s | A relay's answer had only the latest run with the label | It has the failures and signals of all, and the last run must finalize | `failed_run_before_a_successful_one_is_no_finish` |
| Two attempts were mixed if the listing and the discard saw a leftover 6 s late | Every unknown number was attributed to the running attempt | A first one that appears much sooner after a restart than the site's interval, and within 60 s, is unusable | `leftover_that_is_listed_after_the_restart_is_not_attributed_to_it` |
| A site that was lost with its launch, and submitted again, waited for `failure_timeout` | Running ranks were trusted to notice | A launcher that does not answer a new one within 5 s counts as replaced | `new_launch_replaces_one_that_was_lost_with_its_ranks` |
| One relay's restart disabled `rank_timeout` for a silent site | That relay had never heard the ranks, which counted as no silence | It counts as silence if another relay knows the ranks | `restarted_relay_that_has_never_heard_the_ranks_confirms_their_silence` |
| Five duplicate launches kept the relays busy for minutes | Siblings passed notices in a cycle, and five authors evicted each other from a table of four | Only the author's relay passes a notice to its siblings | `notices_of_many_duplicates_stop_circulating` |

A leftover that is listed a whole interval late looks exactly like the next attempt's checkpoint, and is still taken for it. Distrusting the first checkpoint after every failure would close that,
and would cost the newest checkpoint of every second failure in a row, also with correct listings.
