# `status` gave the previous run's success after a refused submission

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** A named run succeeded, and its next submission was refused: for the limit of 32 runs, the relays' limit on open files, or another secret.
`status --run` said `HEALTHY: finished`, with status 0, and no alert named the run. A submission with another job file that ended before `MPI_Init` did the same, also without a name.

**Cause.** Only one refusal left a record: that of a rank with another job file. A limit was checked before the slot was entered, the report of the exit got the same
refusal, and the notice of another secret had no run name.

**Fix.** `relay/run/refusals.rs` records every refused hello of a submission. If the submission gets no slot, the record goes to each idle slot of its name, since its rank counts may differ.
The notice of another secret has the run name. A client of another release, whose hello cannot be decoded, makes every slot `DEGRADED`, for 10 minutes or until a rank of any run is admitted.
At first that lasted for good where all runs have names, which a second independent, model-run test found (`refusal_of_another_release_ends_with_a_named_rank_or_after_ten_minutes`).

- A record is no use of the slot. Admitting the exit report like any other would have been shorter, but a slot in use is exempt from the limits, so the next rank would have passed them.
- A rank that meets a limit retries for some seconds. Its record therefore only informs operators, and fails no other site.
- An unauthenticated notice creates no slot. For an unknown name it shows as a refusal in the report without `--run`.

**A submission that reaches no relay** leaves nothing that a relay could show. The first line now names the label, the start and the end of the run that it describes, and says so. The exit
status stays 0, which scripts use to test idle relays; only a new `--label` gives 1.

That second test also found that `launch` sent no notice of another secret, and that its other job file gave only `DEGRADED`. A `launch` that every relay refuses now reports a failed start, as `exec` does
(`refused_launch_replaces_the_previous_success`).

**Open,** with no fix attempted: an `exec` of another release gives only `DEGRADED`. A restarted relay has no slot for the notice, while the other site's relays still answer with the success. Both exit with 0.

**Cost.** None measured.

**Tests.** `submission_beyond_a_limit_replaces_the_previous_success`, `launch_with_another_secret_or_job_file_replaces_the_previous_success_of_its_name`.
