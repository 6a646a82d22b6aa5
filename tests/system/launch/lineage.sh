# shellcheck shell=bash disable=SC2016,SC2154
# The cases of lineage_model.c. They check from the contents of its files what each attempt has read and removed.

create_checkpoint_scripts() {
  mkdir ocean atmosphere
  # The file SITE.filter has a command through which the site's listing passes.
  cat > list <<'END'
#!/bin/sh
echo 0
ls "$FARLINK_SITE" | cut -d . -f 1 | uniq -d | sort -n | sh -c "$(cat "$FARLINK_SITE.filter" 2> /dev/null || echo cat)"
END
  cat > discard <<'END'
#!/bin/sh
for file in $(ls "$FARLINK_SITE"); do
  [ "${file%.*}" -gt "$FARLINK_CHECKPOINT" ] || continue
  echo "${file%.*} $(cat "$FARLINK_SITE/$file")" >> removals
  rm "$FARLINK_SITE/$file"
done
END
  chmod +x list discard
  touch starts removals
}

# Arguments: the last step, the ocean's checkpoint interval, and options of `launch`. The atmosphere's interval is 10.
# The ocean's command hides the status of its launcher.
start_lineage_launches() {
  [[ -e list ]] || create_checkpoint_scripts
  local options=(--list-checkpoints ./list --discard-checkpoints ./discard "${@:3}" -- sh -c)
  start_launch ocean "${options[@]}" "${ocean_prefix-} ./run_ranks farlink exec -- ./lineage_model $1 $2 | cat >&2"
  start_launch atmosphere "${options[@]}" "./run_ranks farlink exec -- ./lineage_model $1 10 >&2"
}

# The attempts must have started from the checkpoints $1, each from the files of one writer. No discard may have removed
# all four files that one attempt has written for a checkpoint.
expect_lineage() {
  expect_status 0 sh -c 'sort -nu -k 1,1 starts | cut -d " " -f 2 | xargs; sort -u starts | cut -d " " -f 1 | uniq -d | sed "s/^/mixed /"
    sort removals | uniq -c | sed -n "s/^ *4 /destroyed /p"'
  expect_output "^$1\$"
  reject_output 'mixed|destroyed'
}

# A launch must stop with status 6 and the message $1, and change no file.
expect_refusal() {
  local contents
  contents=$(grep -r '' ocean atmosphere starts)
  start_lineage_launches 1000 10
  expect_outcomes 6 "$1"
  [[ $(grep -r '' ocean atmosphere starts) == "$contents" ]]
}

# Both kills leave one file of the atmosphere's checkpoint 120, beside five complete ones that the ocean lacks.
partial_files_and_unequal_intervals_never_mix_attempts() {
  echo 120 kill > fault-1-atmosphere-1
  echo 120 kill > fault-2-atmosphere-0
  start_lineage_launches 130 60
  expect_outcomes 0 '"attempt":3,'
  expect_lineage '0 60 60'
  wait_for_output 'these are given up: .*site "atmosphere" has 110 .from attempt 1' cat ocean.log
}

# Each of two attempts writes one of the two files of checkpoint 20 at both sites.
partial_files_without_a_discard_command_never_mix_attempts() {
  echo 20 kill | tee fault-1-{ocean,atmosphere}-1 fault-2-{ocean,atmosphere}-0
  create_checkpoint_scripts
  start_launches --list-checkpoints ./list -- sh -c './run_ranks farlink exec -- ./lineage_model 30 10 >&2'
  expect_outcomes 0 '"attempt":3,'
  expect_lineage '0 10 10'
  wait_for_output 'which only --discard-checkpoints removes' cat ocean.log
}

# A process of the ocean's attempt 1 replaces checkpoint 120 after attempt 2 has written it.
late_writer_beside_a_shorter_interval_is_not_read() {
  echo 65 kill > fault-1-atmosphere-1
  echo 125 stop > fault-2-atmosphere-1
  mkfifo resume
  cat > leave_writer <<'END'
#!/bin/sh
[ "$FARLINK_ATTEMPT $FARLINK_RANK" != "1 0" ] ||
  setsid --fork sh -c 'read -r _ < resume; echo "$FARLINK_LABEL" > ocean/120.0; echo written > late' > /dev/null 2>&1
exec "$@"
END
  chmod +x leave_writer
  create_checkpoint_scripts
  local options=(--list-checkpoints ./list --discard-checkpoints ./discard -- ./run_ranks)
  start_launch ocean "${options[@]}" "${ocean_wrapper[@]}" farlink exec "${ocean_options[@]}" -- ./leave_writer ./lineage_model 130 60
  start_launch atmosphere "${options[@]}" farlink exec -- ./lineage_model 130 10
  wait_for_output '^1$' pgrep --count --runstates T -x lineage_model
  echo > resume
  wait_for_output written cat late
  kill -KILL "$(pgrep --runstates T -x lineage_model)"
  expect_outcomes 0 '"attempt":3,'
  expect_lineage '0 60 60'
}

# The ocean's ranks lock only a copy of the secret, as on a node with its own disk.
late_writer_with_an_invisible_lock_is_not_read() {
  mkdir node
  cp job.toml job.secret node
  local ocean_options=(--config node/job.toml) ocean_wrapper=(env FARLINK_LOCK_FILE=missing)
  late_writer_beside_a_shorter_interval_is_not_read
  wait_for_output 'sees no lock of rank 0' cat ocean.log
  expect_status 1 grep -E 'sees no lock|may still write' atmosphere.log
}

# The ocean's ranks see the directory of the record. Each kill waits until its launch has seen their locks.
copy_of_the_secret_on_each_node_costs_no_checkpoint() {
  mkdir node
  cp job.toml job.secret node
  echo 15 stop > fault-1-atmosphere-1
  echo 25 stop > fault-2-atmosphere-1
  local ocean_prefix='env FARLINK_CONFIG=node/job.toml' attempt site
  start_lineage_launches 30 10
  for attempt in 1 2; do
    wait_for_output '^4$' grep -c "^$attempt " starts
    wait_for_output '^1$' pgrep --count --runstates T -x lineage_model
    for site in ocean atmosphere; do
      wait_for_output "\"${attempt}0\":" cat ./*.$site.campaign
      wait_for_output '^0$' grep -c end_evidence ./*.$site.campaign
    done
    kill -KILL "$(pgrep --runstates T -x lineage_model)"
  done
  expect_outcomes 0 '"attempt":3,'
  expect_status 1 grep 'sees no lock' ocean.log
  expect_lineage '0 10 20'
}

# The kill stands for the eviction of a silent node: its lock ends, and so does the attempt, long before rank_timeout.
# The case itself then writes what that rank would. Attempt 2 is so slow that its first checkpoint looks like no leftover.
late_writer_that_loses_its_lock_in_a_silence_is_not_read() {
  local ocean_prefix='[ "$FARLINK_ATTEMPT" != 2 ] || sleep 13;'
  echo 15 stop > fault-1-ocean-1
  echo 25 stop > fault-2-atmosphere-1
  start_lineage_launches 30 10
  wait_for_output '^1$' pgrep --count --runstates T -x lineage_model
  sleep 15
  kill -KILL "$(pgrep --runstates T -x lineage_model)"
  wait_for_output '^4$' grep -c '^2 ' starts
  wait_for_output '^1$' pgrep --count --runstates T -x lineage_model
  cp ocean/{1,2}0.1
  kill -KILL "$(pgrep --runstates T -x lineage_model)"
  expect_outcomes 0 '"attempt":3,'
  expect_lineage '0 10 10'
}

# From the kill on, the ocean's listing fails once, and then ends at checkpoint 10 once.
short_and_failed_listings_destroy_nothing() {
  echo 95 stop > fault-1-atmosphere-1
  start_lineage_launches 100 10
  wait_for_output '^1$' pgrep --count --runstates T -x lineage_model
  echo 'if pgrep -x lineage_model > /dev/null; then head -n 1; elif mkdir first; then false; elif mkdir second; then head -n 1; else cat; fi' > ocean.filter
  kill -KILL "$(pgrep --runstates T -x lineage_model)"
  expect_outcomes 0 '"attempt":2,'
  [[ -d second ]]
  expect_lineage '0 90'
  echo 'head -n 7' > ocean.filter
  expect_refusal 'site ..ocean.. no longer lists checkpoint 100'
}

rollback_and_supplied_checkpoints_need_every_site() {
  start_lineage_launches 50 10
  expect_outcomes 0 '"attempt":1,'
  rm ocean/[345]0.*
  expect_refusal 'site ..ocean.. no longer lists checkpoint 50.*to continue from 20'
  rm atmosphere/[345]0.*
  start_lineage_launches 30 10
  expect_outcomes 0 '"attempt":2,'
  wait_for_output 'the campaign goes back to 20' cat atmosphere.log
  echo supplied | tee ocean/500.{0,1}
  expect_refusal 'site ..ocean.. has checkpoint 500, which no attempt has written'
  echo supplied | tee atmosphere/500.{0,1}
  start_lineage_launches 510 10
  expect_outcomes 0 '"attempt":3,'
  expect_lineage '0 20 500'
}

sites_of_two_campaigns_are_not_coupled() {
  create_checkpoint_scripts
  local campaign
  for campaign in first second; do
    rm -f ./*.campaign {ocean,atmosphere}/*
    echo supplied | tee {ocean,atmosphere}/100.{0,1}
    start_lineage_launches 130 10
    expect_outcomes 0 '"attempt":1,"checkpoint":100,'
    mkdir $campaign
    cp -r ocean ./*.ocean.campaign $campaign
  done
  cp -r first/* .
  expect_refusal 'belongs to another campaign'
}

last_checkpoint_after_a_silent_rank_is_kept() {
  sed -i '1i rank_timeout = "5s"' job.toml
  echo 45 stop > fault-1-ocean-1
  start_lineage_launches 50 10
  expect_outcomes 0 '"attempt":2,'
  wait_for_output 'may still write a checkpoint' cat ocean.log
  start_lineage_launches 60 10
  expect_outcomes 0 '"attempt":3,'
  expect_lineage '0 40 50'
}

# The first signal reaches only a rank, the second its launcher, and the third `farlink launch`.
signal_by_any_route_is_no_finish() {
  echo 15 signal > fault-1-atmosphere-1
  start_lineage_launches 1000000 10
  expect_outcomes 7 'ranks have got signal 10'
  start_lineage_launches 1000000 10
  wait_for_output '^4$' grep -c '^2 ' starts
  kill -USR1 "$(pgrep --newest -x mpirun.openmpi)"
  expect_outcomes 7 'ranks have got signal 10'
  start_lineage_launches 1000000 10
  wait_for_output '^4$' grep -c '^3 ' starts
  kill -USR1 "${launch_pids[ocean]}"
  expect_outcomes 75 '"outcome":"deadline"'
  expect_lineage '0 16 [0-9]+'
}

# As Open MPI's mpirun does a second after SIGTERM, the rank's script kills `farlink exec` before the rank has ended for it.
signal_is_reported_before_a_kill_of_exec() {
  create_checkpoint_scripts
  printf '#!/bin/sh\ntrap : USR1\n./lineage_model 1000000 10\nsleep 2\nkill -KILL $PPID\n' > model
  chmod +x model
  start_launches --max-attempts 1 -- sh -c './run_ranks farlink exec -- ./model | cat >&2'
  wait_for_output '^4$' grep -c '^1 ' starts
  kill -USR1 "$(pgrep --newest -x mpirun.openmpi)"
  expect_outcomes 7 'ranks have got signal 10'
}

# Language runtimes send SIGUSR2 to their own threads.
signal_of_a_program_to_itself_is_no_stop() {
  echo 5 own-signal > fault-1-ocean-0
  start_lineage_launches 10 10
  expect_outcomes 0 '"attempts":\[\{"attempt":1,[^{]*$'
}

command_without_a_join_is_no_finish() {
  start_launch ocean --max-attempts 1 -- sh -c './missing_launcher | cat'
  start_launch atmosphere -- ./finalize_ranks
  expect_outcome ocean 3 'no relay has reported that its ranks joined'
  expect_outcome atmosphere 4 '"site":"ocean"'
}

# The launches are paused until their scripts have run a second program.
failed_run_before_a_successful_one_is_no_finish() {
  echo 15 kill > fault-1-atmosphere-1
  create_checkpoint_scripts
  start_launches --max-attempts 1 --grace-period 1m -- sh -c 'touch "$FARLINK_SITE.started"; until [ -e paused ]; do sleep 0.1; done
    ./run_ranks farlink exec -- ./lineage_model 100 10 >&2; ./finalize_ranks; touch "$FARLINK_SITE.ended"'
  wait_for_output 'atmosphere.started ocean.started' sh -c 'echo *.started'
  kill -STOP "${launch_pids[@]}"
  touch paused
  wait_for_output 'atmosphere.ended ocean.ended' sh -c 'echo *.ended'
  kill -CONT "${launch_pids[@]}"
  expect_outcome atmosphere 3 'rank 3 of site ..atmosphere.. ended'
  expect_outcome ocean 4 'rank 3 of site ..atmosphere.. ended'
}

# The ocean's command outlasts its ended ranks, as srun does.
rank_that_ends_before_its_join_starts_another_attempt() {
  start_launch ocean -- sh -c '[ "$FARLINK_ATTEMPT" = 1 ] || exec ./finalize_ranks; farlink exec -n 2 false; sleep 1000'
  start_launch atmosphere -- ./finalize_ranks
  expect_outcomes 0 '"attempt":2,'
  wait_for_output 'ending the command: rank [01] of site "ocean" ended before it joined' cat ocean.log
}

abort_after_a_death_starts_another_attempt() {
  touch check-errors
  local attempt
  for attempt in 1 2 3 4; do echo "${attempt}5 kill" > "fault-$attempt-ocean-$((attempt % 2))"; done
  start_lineage_launches 50 10
  expect_outcomes 0 '"attempt":5,'
  expect_lineage '0 10 20 30 40'
}

transport_error_of_the_native_library_starts_another_attempt() {
  echo 15 error > fault-1-atmosphere-0
  start_lineage_launches 20 10
  expect_outcomes 0 '"attempt":2,'
  expect_lineage '0 10'
}

abort_after_the_deadline_signal_ends_the_campaign() {
  start_lineage_launches 1000000 1000000
  wait_for_output '^4$' grep -c '^1 ' starts
  mv ocean moved
  kill -USR1 "${launch_pids[atmosphere]}"
  expect_outcome ocean 3 '"submit_again":false.*"aborted":true'
  expect_outcome atmosphere 4 '"submit_again":false.*"aborted":true'
}

chain_of_allocations_without_progress_ends() {
  local status
  for status in 75 75 75 3 75; do expect_status $status farlink launch --site ocean --deadline 1m -- true; done
}

# `timeout` starts another process group.
ranks_in_another_process_group_end_with_their_launch() {
  local signal ocean_prefix='timeout 1h' attempt=0
  for signal in HUP KILL; do
    start_lineage_launches 1000000 10 --restart-timeout 1s
    wait_for_output '^4$' grep -c "^$((++attempt)) " starts
    kill -$signal "${launch_pids[ocean]}"
    expect_outcome atmosphere 4 '"site":"ocean"'
    wait_for_output '^0$' pgrep --count --runstates R,S,D -x lineage_model
    wait "${launch_pids[ocean]}" || true
  done
}
