# A site that only polled after a failure kept its nodes

**Found by** an independent, model-run test of the clients, and a review of the limits of [the deadline](checkpoint-timeout.md).

**Symptom.** After a declared failure, no rank of a site gave up, and the site never ended if one rank polled, had ever set its own error handler or started a generalized or file request, or if the ranks were in
different collectives of one group.

**Cause.** The end after `checkpoint_timeout` needed the same proof as the early end after `failure_timeout`: that no call and no thread could still work.

**Fix.** The long timeout needs no proof. A rank *waits* while a thread is in a blocking call, or polls at least once a minute, and no thread begins or ends a blocking call or starts a request. The site ends once every rank
has waited for `checkpoint_timeout`. Error handlers, other threads and the members of a collective now matter only for the early end.

| Option | Why not |
| --- | --- |
| One deadline from the declared failure | It ends a site that computes on to its next regular checkpoint, which the manual allows without a limit |
| The same, extended by writes to files | A loop that logs would never end, and a rank that computes for an hour would be killed |
| Read the flag of each poll | A probe that keeps finding an unwanted message would count as progress. A poll that completes a request follows a start, which counts |

**Cost.** Each blocking call reads a shared flag twice, and each poll or start once; in a healthy run nothing writes them. In five alternating runs on a busy machine, with other changes included, the median of a native `MPI_Send` to
`MPI_PROC_NULL` went from 21.0 to 22.5 ns, and that of `MPI_Test` from 12.4 to 16.4 ns; single runs differed by a factor of 2 to 3. Work that looks like waiting now has `checkpoint_timeout` instead of no limit, if all ranks of
the site look so: a checkpoint inside an error handler or another callback, on a thread beside one that waits, or between polls.

**Still open.** A blocking file call or a passive one-sided call is not tracked, so a rank in one never waits. Counting `MPI_File_write_all` would end the long checkpoints that this rule is meant to keep.

**Tests.** `polling_site_ends_although_no_rank_gives_up`, `blocked_site_with_custom_error_handlers_ends_although_no_rank_gives_up`, `site_in_mismatched_collectives_ends_although_no_rank_gives_up`,
`rank_that_starts_transfers_or_computes_between_its_polls_keeps_its_site`, and `known_issue_site_keeps_waiting_in_a_file_call_if_no_rank_gives_up`.
