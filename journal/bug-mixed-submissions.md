# One run took ranks from two submissions of a site

**Found by** an independent, model-run test of the join and of finalize.

**Symptom.** A rank died while its site waited to join, `status` advised to submit the site again, and the run then had the
survivors and one new rank. A Rust job completed without a message, and an MPI job hung while `HEALTHY`. Two submissions that
waited for their relays mixed too.

**Cause.** Nothing identified a submission, and a relay gave each rank number to the first process.

**Fix.** A rank's hello has a submission id, and a relay attaches waiting processes of only one (`relay/ranks/admission.rs`). Requests
reach a leader only through such a relay, so the agreement needed no new message.

- Under MPI the first native rank broadcasts a random id. Otherwise `exec` derives it from the launcher. MPICH's launcher sets no variable
  for a launch, so `exec` reads the control port from the command line of its proxy.
- A submission gives way only to a process whose number it lacks. Of two that arrive together, every relay prefers the lower id.
- A leader proposes nothing while any relay has another process in its place. Otherwise two submissions that each held one relay could both commit.
- A script that sets only `FARLINK_RANK` has no id. There, a number that occurs twice is the evidence, and the leader holds a
  complete table for a second so that it can arrive.

**Rejected.**

| Idea | Why not |
| --- | --- |
| The parent process, session or batch job as the id of a script's launch | A script may start ranks through SSH or a job array, and these would be refused |
| Only the leader compares ids | Safe, but the survivors keep their numbers, so following the advice ends in a refusal |
| The lower id also evicts a complete submission | That one may have echoed a run to which the other site commits |
| Ask MPICH's proxy through `PMI_FD` | That is the program's own connection to its launcher |
| `sysinfo` to find the proxy | It raises the limit on open files, which the program inherits |

**Cost.** One native broadcast in `MPI_Init`, and about 20 bytes in a hello. Without an id the join takes 1 s longer, and a duplicate of a waiting
submission ends both. `JoinOptions` has a new field.

**Limit.** Without an id, parts of two launches that have no rank number in common send exactly what one launch would:
`known_issue_halves_of_two_submissions_without_an_id_are_attached_together`.

**Tests.** `tests/relay/submissions.rs`, whose resubmission tests fail if every rank has the same id; the deployment case
`resubmission_beside_the_survivors_of_an_mpi_site`, which fails with the previous release; and the unit tests of `admission`.
