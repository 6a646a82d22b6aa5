# `status` gave the previous run's success after a refused submission

**Found by** an independent, model-run test of gateways and operator commands.

**Symptom.** A named run succeeded, and its next submission was refused: for the limit of 32 runs, the relays' limit on open files, or another secret.
`status --run` said `HEALTHY: finished`, with status 0, and no alert named the run. A submission with another job file that ended before `MPI_Init` did the same, also without a name.

**Cause.** Only one refusal left a record: that of a rank with another job file. A limit was checked before the slot was entered, the report of the exit got the same
refusal, and the notice of another secret had no run name.

**Fix.** `relay/run/refusals.rs` records every refused hello of a submission. If the submission gets no slot, the record goes to each idle slot of its name, since its rank counts may differ.
The notice of another secret has the run name. A client of another release makes every slot `DEGRADED`, for 10 minutes or until a rank of any run is admitted.
At first that lasted for good where all runs have names, which a second independent, model-run test found (`refusal_of_another_release_ends_with_a_named_rank_or_after_ten_minutes`).

- A record is no use of the slot. Admitting the exit report like any other would have been shorter, but a slot in use is exempt from the limits, so the next rank would have passed them.
- A rank that meets a limit retries for some seconds. Its record therefore only informs operators, and fails no other site.
- An unauthenticated notice creates no slot. For an unknown name it shows as a refusal in the report without `--run`.

**A submission that reaches no relay** leaves nothing that a relay could show. The first line now names the label, the start and the end of the run that it describes, and says so. The exit
status stays 0, which scripts use to test idle relays; only a new `--label` gives 1.

That second test also found that `launch` sent no notice of another secret, and that its other job file gave only `DEGRADED`. A `launch` that every relay refuses now reports a failed start, as `exec` does
(`refused_launch_replaces_the_previous_success`).

**Another release** gave only `DEGRADED`, because a relay read nothing of its hello but the version. It now decodes the rest, whose format the previous release shares, and records a failed start for a submission's run name.
A query changes no outcome. A hello that cannot be decoded counts as a submission of every name (`only_a_submission_of_another_release_is_a_failed_start_and_only_of_its_name`).

**A restarted relay** had no slot for the notice of another secret, while the other site's relays still answered with the success. It now keeps the last such notice for 10 s, and creates the slot once another relay reports that name
(`launch_with_another_secret_replaces_the_previous_success_after_a_relay_restart`). Of two names that are refused between two reports, only the later gets it.

**A forged notice** cannot be told from a true one: its sender has no key, by definition. Accepting it only from hosts that have authenticated before would bring the false success back for each new node.
So a false failure remains possible, and names the sender's address.

**Cost.** None measured.

**Tests.** `submission_beyond_a_limit_replaces_the_previous_success`, `launch_with_another_secret_or_job_file_replaces_the_previous_success_of_its_name`.
