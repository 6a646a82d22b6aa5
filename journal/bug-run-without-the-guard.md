# A program without the preload and the guard runs within its site (open)

**Found by** a review of the manual for a list of known bugs.

**Symptom.** A wrapper inside `exec` removes `LD_PRELOAD` and [both guard variables](exec-packaging.md#the-guard-against-a-run-within-one-site), and keeps the launcher's. The program then runs with the ranks of one
site, and writes its output. `exec` says so at the end, and exits with a nonzero status.

**Why no fix is possible.** Such a process has none of Farlink's code or settings, so only `exec` could stop it, by watching its descendants for an MPI library. It cannot tell that process from one that is
native on purpose: the preloaded library removes those same three variables, so that a rank can start native MPI programs, and a script may do so for a preparing step. Whether a program will still join
is known only when the script ends. A further guard variable falls to the same wrapper, which keeps only the names that it knows.

**Tests.** `known_issue_program_without_the_guard_runs_within_its_site`, and `program_without_the_guard_fails_at_its_exit` for the status.
