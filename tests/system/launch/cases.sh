#!/usr/bin/env bash
# Runs `farlink launch` and `farlink signal` with real relays, in private namespaces. Usage: cases.sh CASE
# shellcheck disable=SC2016
set -euo pipefail
script=$(realpath "$0")
examples=${script%/tests/*}/deploy/campaign
# shellcheck source=../deployment/output.sh
source "${script%/*}/../deployment/output.sh"
# shellcheck source=lineage.sh
source "${script%/*}/lineage.sh"

declare -A launch_pids relay_pids

# Every process of the case ends with the first process of the PID namespace.
enter_namespaces() {
  directory=$(mktemp -d)
  trap 'rm -rf "$directory"' EXIT
  cd "$directory"
  TMPDIR=$directory unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc bash "$script" "$1" run_case && return
  tail -n 25 ./*.log >&2
  return 1
}

run_case() {
  PATH=$PATH:/usr/sbin:/sbin ip link set lo up
  mount -t tmpfs tmpfs /dev/shm
  farlink init --site ocean:2:127.0.0.1,127.0.0.3 --site atmosphere:2:127.0.0.2 --max-rate 50Mbps > /dev/null
  export FARLINK_CONFIG=job.toml
  unset SLURM_JOB_ID SLURM_JOB_NUM_NODES SLURM_JOB_END_TIME
  # Polling ranks would starve the relays on a small machine. Two launchers must not share a session directory.
  cat > run_ranks <<'END'
#!/bin/sh
exec mpirun.openmpi --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 \
  --mca orte_tmpdir_base "$PWD/session-$$" -n 2 "$@"
END
  # A launch finishes only after ranks have joined and finalized.
  printf '#!/bin/sh\nexec ./run_ranks farlink exec -- ./lineage_model 0 1 >&2\n' > finalize_ranks
  chmod +x run_ranks finalize_ranks
  mpicc.openmpi -O1 -o lineage_model "${script%/*}/lineage_model.c"
  local relay
  for relay in ocean-1 ocean-2 atmosphere-1; do cp job.toml $relay.toml; done
  # ocean-1 and atmosphere-1 dial each other at an address without a listener.
  if [[ $1 == *_without_a_link ]]; then
    sed -i 's/127.0.0.2:7401/127.0.0.4:7401/' ocean-1.toml
    sed -i 's/127.0.0.1:7401/127.0.0.4:7401/' atmosphere-1.toml
  fi
  for relay in ocean-1 ocean-2 atmosphere-1; do
    farlink relay --name $relay --config $relay.toml --supervise --deadline 2h 2> $relay.log &
    relay_pids[$relay]=$!
  done
  "$1"
}

# Starts the launch of the site $1 with further arguments.
start_launch() {
  : > "$1.log" > "$1.json"
  farlink launch --site "$1" --json "${@:2}" > "$1.json" 2> "$1.log" &
  launch_pids[$1]=$!
}

start_launches() {
  start_launch ocean "$@"
  start_launch atmosphere "$@"
}

# The launch of the site $1 must exit with the status $2, and its JSON object must match $3.
expect_outcome() {
  wait_for_output '^\{"outcome"' tail -n 1 "$1.json"
  expect_output "\"exit_status\":$2,"
  expect_output "$3"
  expect_status "$2" wait "${launch_pids[$1]}"
}

expect_outcomes() {
  expect_outcome ocean "$@"
  expect_outcome atmosphere "$@"
}

list_process_tree() {
  echo "$1"
  local child
  for child in $(pgrep --parent "$1"); do list_process_tree "$child"; done
}

# Starts deploy/campaign's model, without an end, behind a script that passes on no signal. The arguments go to `launch`.
start_model() {
  cp "$examples"/*.sh .
  [[ -e coupled_model ]] || mpicc.openmpi -O1 -o coupled_model "$examples/coupled_model.c"
  start_launches --list-checkpoints ./list_checkpoints.sh "$@" -- sh -c \
    './run_ranks farlink exec -- ./coupled_model "$FARLINK_SITE" 1000000000 >&2; exit $?'
  wait_for_output '^ocean has written checkpoint' cat ocean.log
  wait_for_output '^atmosphere has written checkpoint' cat atmosphere.log
}

new_campaign_adopts_the_greatest_common_checkpoint() {
  local command=(sh -c 'printf "%s" "$FARLINK_ATTEMPT $FARLINK_CHECKPOINT $FARLINK_LABEL" | tee "$FARLINK_SITE.variables"; ./finalize_ranks')
  start_launch ocean --list-checkpoints 'seq 0 20 40' --deadline 3h -- "${command[@]}"
  wait_for_output 'job of relay ocean-2 ends in (2h|1h 5).*may run for (3h|2h 5)' cat ocean.log
  wait_for_output 'waiting for the `farlink launch` of site atmosphere' cat ocean.log
  start_launch atmosphere --list-checkpoints 'echo 0000000040; echo 30; echo 20' --deadline 1h -- "${command[@]}"
  expect_outcome ocean 0 '"outcome":"finished".*"early_relays":\["ocean-1","ocean-2"\]'
  expect_outcome atmosphere 0 '"attempts":\[\{"attempt":1,"checkpoint":40,.*"early_relays":\[\]'
  wait_for_output '^1 40 attempt-1-checkpoint-40-[0-9a-f]{16}$' cat ocean.variables
  cmp ocean.variables atmosphere.variables
  wait_for_output 'a new campaign adopts the listed checkpoints' cat ocean.log
}

bad_listing_stops_every_site_and_is_shown() {
  local listing expected
  while IFS='|' read -r listing expected; do
    start_launch ocean -- touch started
    start_launch atmosphere --list-checkpoints "$listing" -- touch started
    expect_outcomes 6 "$expected"
  done <<'END'
echo 0; echo 'disk full' >&2; exit 3|exit status: 3.*disk full
echo 0; printf 'restart\033[2J'|line 2 of its output is .*restart..u\{1b\}
yes 1|more than 16777216 bytes
echo 20; echo 40|ocean.. has 0; site ..atmosphere.. has 40, 20
END
  start_launch ocean -- ./finalize_ranks
  start_launch atmosphere --discard-checkpoints 'exit 9' -- touch started
  expect_outcomes 6 '--discard-checkpoints has failed.*exit status: 9'
  [[ ! -e started ]]
}

# The atmosphere's checkpoints are invisible, and the ocean has two. Or it has one, and the atmosphere's becomes invisible
# after a listing has shown it.
wrong_listing_beside_the_first_checkpoints_stops_every_site() {
  cat > model <<'END'
#!/bin/sh
directory=$FARLINK_SITE
if [ "$FARLINK_SITE $2" = "atmosphere true" ]; then mv atmosphere unmounted && directory=unmounted; fi
for checkpoint in $1; do touch "$directory/$checkpoint"; done
[ "$FARLINK_SITE" = atmosphere ] || exec sleep 1000
until [ -e "ocean/${1##* }" ] && eval "$2"; do sleep 0.1; done
[ -e unmounted ] || mv atmosphere unmounted
exit 1
END
  chmod +x model
  local checkpoints condition expected options=(--discard-checkpoints 'rm -f "$FARLINK_SITE"/*'
    --list-checkpoints 'echo 0; ls "$FARLINK_SITE" || true')
  while IFS='|' read -r checkpoints condition expected; do
    rm -rf ocean unmounted ./*.campaign
    mkdir ocean atmosphere
    start_launches "${options[@]}" -- ./model "$checkpoints" "$condition"
    expect_outcomes 6 "$expected.*\"attempts\":\[\{[^{]*\$"
    start_launches "${options[@]}" -- true
    expect_outcomes 6 "$expected"
    mv unmounted atmosphere
    start_launches --list-checkpoints 'ls "$FARLINK_SITE"' -- ./finalize_ranks
    expect_outcomes 0 "\"attempt\":2,\"checkpoint\":${checkpoints##* },"
    rm -r atmosphere
  done <<'END'
10 20|true|site ..atmosphere.. would then lack all 2 checkpoints
10|grep -q '"10":' *.atmosphere.campaign|site ..atmosphere.. no longer lists checkpoint 10
END
}

missing_or_damaged_record_stops_every_site() {
  local arguments=(--list-checkpoints 'echo 0; [ ! -e "$FARLINK_SITE" ] || echo 20' -- sh -c 'touch "$FARLINK_SITE"; ./finalize_ranks') record
  start_launches "${arguments[@]}"
  expect_outcomes 0 '"checkpoint":0'
  record=$(echo ./*.ocean.campaign)
  mv "$record" saved
  start_launches "${arguments[@]}"
  expect_outcomes 6 'record of site ..ocean.. is missing'
  sed 's/"number":1/"number":2/' saved > "$record"
  start_launches "${arguments[@]}"
  expect_outcomes 6 'its checksum is wrong'
  mv saved "$record"
  start_launches "${arguments[@]}"
  expect_outcomes 0 '"attempt":2,"checkpoint":20'
}

# The ocean's command would run forever, and exits with 0 after SIGTERM.
failed_start_ends_the_other_command_and_is_repeated() {
  start_launch ocean --grace-period 100ms -- sh -c 'trap "exit 0" TERM; sleep 1000 & wait'
  start_launch atmosphere -- ./missing
  expect_outcome ocean 4 '"outcome":"other_site_failed".*max-repeated-failures.*cannot run.*"site":"atmosphere".*"attempt":3,'
  expect_outcome atmosphere 3 '"outcome":"this_site_failed"'
  expect_status 1 pgrep -x sleep
  start_launch ocean --grace-period 100ms -- sleep 1000
  start_launch atmosphere -- sh -c 'exit 75'
  expect_outcomes 76 '"submit_again":true'
}

signal_reaches_every_rank_and_the_next_launch_resumes() {
  wait_for_output 'no run is in progress' farlink signal
  start_model
  expect_status 0 farlink signal --site atmosphere usr1
  expect_outcomes 7 '"outcome":"signaled"'
  local step
  step=$(sed -n 's/^step \([0-9]*\) has the checksum.*/\1/p' ocean.log)
  start_model
  wait_for_output "attempt 2 starts from checkpoint $step\$" cat atmosphere.log
  kill -TERM "${launch_pids[ocean]}"
  expect_outcome ocean 8 '"outcome":"cancelled"'
  expect_outcome atmosphere 4 'cancelled by signal 15'
  wait_for_output '^0$' pgrep --count coupled_model
}

# Restarted relays get the signals back from the ranks, which must not raise them again.
each_rank_gets_each_signal_once() {
  mpicc.mpich -O1 -o model "${script%/tests/*}/tests/batch_systems/local_steps.c"
  local site
  for site in ocean atmosphere; do mpiexec.mpich -n 2 farlink exec --site $site -- ./model stop >> ranks.log & done
  wait_for_output '^4$' grep -c 'verified step 1$' ranks.log
  wait_for_output '^The relays pass signal 10 to the 4 ranks' farlink signal
  wait_for_output '^4$' grep -c 'got signal 10' ranks.log
  for site in ocean-1 ocean-2 atmosphere-1; do kill -KILL "$(pgrep --newest --full "relay --name $site")"; done
  wait_for_output '^HEALTHY: running' farlink status
  expect_status 0 farlink signal SIGTERM
  wait_for_output '^4$' grep -c 'got signal 15' ranks.log
  wait_for_output '^4$' grep -c 'got signal 10' ranks.log
}

# Starts both launches of the run $1, whose sites have $2 ranks each.
start_member() {
  mkdir "$1"
  cp "$examples"/*.sh coupled_model job.secret "$1"
  sed "s/^ranks = .*/ranks = $2/" job.toml > "$1/job.toml"
  sed "s/-n 2/-n $2/" run_ranks > "$1/run_ranks"
  local site
  for site in ocean atmosphere; do
    env -C "$1" farlink launch --run "$1" --site $site --json --list-checkpoints ./list_checkpoints.sh -- sh -c \
      'env -u FARLINK_RUN sh run_ranks farlink exec -- ./coupled_model "$FARLINK_SITE" "100000000$0" >&2' "$2" \
      > "$1-$site.json" 2> "$1-$site.log" &
    launch_pids[$1-$site]=$!
  done
}

campaigns_of_an_ensemble_share_the_relays() {
  mpicc.openmpi -O1 -o coupled_model "$examples/coupled_model.c"
  start_member first 1
  start_member second 3
  wait_for_output '^atmosphere has written checkpoint' cat first-atmosphere.log
  wait_for_output '^atmosphere has written checkpoint' cat second-atmosphere.log
  wait_for_output '^second +3 \+ 3 +HEALTHY: running, 6 of 6 ranks' farlink status
  expect_status 1 farlink signal
  expect_output 'run selects one of first, second$'
  kill -KILL "$(pgrep --newest --full '^./coupled_model ocean 1000000003')"
  wait_for_output 'attempt 2 starts' cat second-atmosphere.log
  wait_for_output '^HEALTHY: running, 6 of 6 ranks' farlink status --run second
  wait_for_output 'signal 10 to the 2 ranks' farlink signal --run first
  expect_outcome first-ocean 7 '"attempts":\[\{"attempt":1,[^}]*\}\]'
  expect_outcome first-atmosphere 7 '"outcome":"signaled"'
  test -s first/*@first.ocean.campaign
  wait_for_output 'signal 10 to the 6 ranks' farlink signal --run second
  expect_outcome second-ocean 7 '"attempt":2'
  expect_outcome second-atmosphere 7 '"attempt":2'
  wait_for_output 'the run ended run="first" .*outcome="finished"' cat ocean-1.log
  local label=attempt-1-checkpoint-0-0123456789abcdef variable
  for variable in {OMPI_,}FARLINK_LABEL=$label{,@first}; do
    expect_status 2 env "$variable" farlink exec --run third --site ocean -n 2 true
    expect_output 'run differs from that of `farlink launch`'
  done
}

label_carries_the_run_name_and_its_loss_stops_every_site() {
  mpicc.openmpi -O1 -o coupled_model "$examples/coupled_model.c"
  cp "$examples"/*.sh .
  local model='./run_ranks farlink exec --config job.toml --site "$FARLINK_SITE" -- ./coupled_model "$FARLINK_SITE" 1 >&2'
  local options=(--run member --list-checkpoints ./list_checkpoints.sh) environment='env -i PATH="$PATH" TMPDIR="$TMPDIR"'
  start_launches "${options[@]}" -- sh -c "$environment FARLINK_LABEL=\$FARLINK_LABEL $model"
  expect_outcomes 0 '"attempt":1,'
  wait_for_output 'the run ended run="member" .*outcome="finished"' cat ocean-1.log
  start_launches "${options[@]}" -- sh -c "$environment $model"
  expect_outcomes 6 'no rank has had the label of attempt 2'
}

abort_ends_the_campaign() {
  start_model
  # The model aborts when it cannot write a checkpoint.
  mv checkpoints/atmosphere moved
  expect_outcome atmosphere 3 '"aborted":true,"attempts":\[\{[^{]*$'
  expect_outcome ocean 4 '"aborted":true'
}

killed_launch_ends_its_ranks_and_its_successor_continues() {
  start_model
  local original_pid=${launch_pids[ocean]}
  expect_status 1 farlink launch --site ocean --json -- true
  expect_output '"outcome":"duplicate".*has locked'
  kill -KILL "$original_pid"
  start_launch ocean --list-checkpoints ./list_checkpoints.sh -- ./run_ranks farlink exec -- ./coupled_model ocean 1000000000
  wait_for_output '^ocean has written checkpoint' cat ocean.json
  wait_for_output 'attempt 2 starts from checkpoint [1-9]' cat atmosphere.log
}

# Pauses the ocean's launch, and removes its lock file as watch_batch_host.sh does. The launch keeps the name `paused`.
replace_lock_of_paused_launch() {
  kill -STOP "${launch_pids[ocean]}"
  launch_pids[paused]=${launch_pids[ocean]}
  mv ocean.log paused.log
  mv ocean.json paused.json
  rm ./*.ocean.campaign.lock
}

# The paused launch must exit as a duplicate, and leave the record unchanged.
resume_superseded_launch() {
  cp ./*.ocean.campaign expected.record
  kill -CONT "${launch_pids[paused]}"
  expect_outcome paused 1 '"outcome":"duplicate".*has started a later attempt'
  cmp ./*.ocean.campaign expected.record
}

superseded_launch_leaves_its_waiting_successor_alone() {
  start_launches --grace-period 100ms -- sh -c 'echo started >&2; exec sleep 1000'
  wait_for_output '^started' cat ocean.log
  replace_lock_of_paused_launch
  start_launch ocean -- sh -c 'exit 75'
  expect_outcomes 76 '"outcome":"too_few_nodes"'
  start_launch ocean -- ./finalize_ranks
  wait_for_output 'waiting for the `farlink launch` of site atmosphere' cat ocean.log
  resume_superseded_launch
  start_launch atmosphere -- ./finalize_ranks
  expect_outcomes 0 '"outcome":"finished"'
}

# The ocean's launch is paused between its proposal and the confirmation. An earlier pause has the same expected result.
superseded_launch_discards_no_checkpoint() {
  start_launch atmosphere --grace-period 100ms -- sleep 1000
  wait_for_output 'waiting for the `farlink launch` of site ocean' cat atmosphere.log
  kill -STOP "${launch_pids[atmosphere]}"
  start_launch ocean --list-checkpoints 'touch listed; echo 0' --discard-checkpoints 'touch discarded' -- sleep 1000
  wait_for_output '^listed$' ls
  sleep 1
  replace_lock_of_paused_launch
  kill -CONT "${launch_pids[atmosphere]}"
  start_launch ocean -- sh -c 'echo started >&2; exec sleep 1000'
  wait_for_output '^started' cat ocean.log
  resume_superseded_launch
  [[ ! -e discarded ]]
}

# Replaces the ocean's launch during its discard command, which continues with the shell command $1 once `resume` exists.
supersede_launch_during_its_discard() {
  start_launch atmosphere --grace-period 100ms -- sleep 1000
  start_launch ocean --discard-checkpoints "touch discarding; until [ -e resume ]; do sleep 0.1; done; $1; touch discarded" -- sleep 1000
  wait_for_output '^discarding$' ls
  replace_lock_of_paused_launch
  start_launch ocean -- sh -c 'mkdir -p checkpoints/ocean; touch checkpoints/ocean/20; echo started >&2; exec sleep 1000'
  wait_for_output '^started' cat ocean.log
  touch resume
  wait_for_output '^discarded$' ls
}

superseded_launch_does_not_overwrite_the_record() {
  supersede_launch_during_its_discard true
  resume_superseded_launch
}

# The successor's checkpoint should remain.
known_issue_paused_discard_command_removes_the_checkpoints_of_a_successor() {
  supersede_launch_during_its_discard "$examples/discard_checkpoints.sh"
  [[ -d checkpoints/ocean && ! -e checkpoints/ocean/20 ]]
}

# The successor should continue the campaign. No later attempt shows that the paused launch is superseded.
known_issue_returning_launch_ends_a_successor_that_precedes_any_later_attempt() {
  start_launches -- sh -c 'echo started >&2; exec sleep 1000'
  wait_for_output '^started' cat ocean.log
  kill -KILL "${launch_pids[atmosphere]}"
  replace_lock_of_paused_launch
  start_launch ocean -- ./finalize_ranks
  wait_for_output 'waiting for the `farlink launch` of site atmosphere' cat ocean.log
  kill -CONT "${launch_pids[paused]}"
  expect_outcome ocean 1 '"outcome":"duplicate".*is running'
}

# The ocean's ranks stop with open connections, and `setsid` keeps them out of the command's session. As under Slurm, the launcher fails
# long before failure_timeout, and the other ranks are killed with their `farlink exec`, so no failure is declared.
unreachable_node_neither_delays_nor_disturbs_the_next_attempt() {
  cp "$examples"/*.sh .
  mpicc.openmpi -O1 -o coupled_model "$examples/coupled_model.c"
  start_launches --list-checkpoints ./list_checkpoints.sh --discard-checkpoints ./discard_checkpoints.sh -- sh -c \
    'setsid ./run_ranks farlink exec -- ./coupled_model "$FARLINK_SITE" 1000000000 >&2 & echo $! > "$FARLINK_SITE.pid"; wait $!'
  wait_for_output '^ocean has written checkpoint' cat ocean.log
  local node_pids other_pids
  mapfile -t node_pids < <(list_process_tree "$(< ocean.pid)")
  mapfile -t other_pids < <(list_process_tree "$(< atmosphere.pid)")
  kill -STOP "${node_pids[@]}" "${other_pids[@]}"
  kill -KILL "${other_pids[@]}" $(($(ps -o ppid= -p "$(< ocean.pid)")))
  wait_for_output '^ocean has written checkpoint' sed -n '/attempt 2 starts/,$p' ocean.log
  kill -CONT "${node_pids[@]}"
  wait_for_output '^4$' pgrep --count --runstates R,S,D -x coupled_model
  expect_status 0 farlink signal
  expect_outcomes 7 '"attempt":2,[^{]*$'
}

# The model has no defense of its own. In attempt 1, a process of the ocean leaves the command's session. It replaces
# checkpoint 20 of attempt 2, which then fails. Attempt 3 passes that checkpoint, and leaves no process.
checkpoint_of_a_late_writer_is_not_used() {
  mkdir ocean atmosphere
  mkfifo resume resumed
  cat > model <<'END'
#!/bin/bash
cd "$FARLINK_SITE"
write_checkpoint() { echo "$FARLINK_ATTEMPT" > "$1"; }
case $FARLINK_SITE-$FARLINK_ATTEMPT-$FARLINK_RANK in
  *-1) exit ;;
  ocean-1-0) write_checkpoint 10; setsid --fork sh -c 'read -r _ < ../resume; echo 1 > 20; echo > ../resumed' ;;
  *-1-0) write_checkpoint 10 ;;
  ocean-2-0) write_checkpoint 20; echo > ../resume; read -r < ../resumed ;;
  *-2-0) write_checkpoint 20 ;;
  *-3-0) write_checkpoint 20; write_checkpoint 30 ;;
esac
END
  chmod +x model
  start_launches --grace-period 1m --list-checkpoints 'echo 0; ls "$FARLINK_SITE"' \
    --discard-checkpoints 'rm -f "$FARLINK_SITE/$((FARLINK_CHECKPOINT + 10))"' -- sh -c \
    '[ "$FARLINK_ATTEMPT" != 4 ] || exec ./finalize_ranks; farlink exec -n 2 -- ./model'
  expect_outcomes 0 '"attempt":2,"checkpoint":10,.*"attempt":3,"checkpoint":10,.*"attempt":4,"checkpoint":30,'
  wait_for_output '^2$' grep -c 'may still write a checkpoint' ocean.log
  expect_status 1 grep 'may still write a checkpoint' atmosphere.log
}

# Open MPI starts the ranks through a stand-in for ssh, which clears the environment.
label_reaches_other_nodes_and_its_loss_stops_every_site() {
  mpicc.openmpi -O1 -o coupled_model "$examples/coupled_model.c"
  cp "$examples"/*.sh .
  printf '#!/bin/sh\nshift\nexec env -i PATH="$PATH" TMPDIR="$TMPDIR" sh -c "$*"\n' > remote_shell
  chmod +x remote_shell
  local model='farlink exec --config job.toml --site "$FARLINK_SITE" -- ./coupled_model "$FARLINK_SITE" 1 >&2'
  start_launches --list-checkpoints ./list_checkpoints.sh -- sh -c \
    "./run_ranks --mca plm_rsh_agent $PWD/remote_shell --mca oob_tcp_if_include lo --mca btl self,vader --host node:2 $model"
  expect_outcomes 0 '"attempt":1,'
  wait_for_output '^ocean has written checkpoint 1$' cat ocean.log
  start_launches --list-checkpoints ./list_checkpoints.sh -- sh -c "env -i PATH=\"\$PATH\" ./run_ranks $model"
  expect_outcomes 6 'ranks have joined with no label during attempt 2'
}

label_missing_at_one_site_stops_every_site() {
  mpicc.openmpi -O1 -o coupled_model "$examples/coupled_model.c"
  cp "$examples"/*.sh .
  start_launch ocean --grace-period 1m -- env -u FARLINK_LABEL -u OMPI_FARLINK_LABEL -u FARLINK_ATTEMPT -u FARLINK_CHECKPOINT \
    ./run_ranks farlink exec -- ./coupled_model ocean 1
  start_launch atmosphere --grace-period 1m -- ./run_ranks farlink exec -- ./coupled_model atmosphere 1
  expect_outcomes 6 'ranks have tried to join with no label during attempt 1'
}

# SIGKILL would come 10 s after SIGTERM if no attempt followed. `timeout` starts another process group, as mpirun does.
command_that_ignores_sigterm_is_killed_before_a_restart() {
  start_launch ocean --grace-period 100ms -- sh -c \
    '[ "$FARLINK_ATTEMPT" != 2 ] || exec ./finalize_ranks; { trap "sleep 8; touch survived" TERM; timeout 1h sh -c "touch started; exec tail -f /dev/null" & wait; }'
  start_launch atmosphere -- sh -c 'until [ -e started ]; do sleep 0.1; done; [ "$FARLINK_ATTEMPT" = 2 ] && ./finalize_ranks'
  expect_outcomes 0 '"attempt":2,'
  [[ ! -e survived ]]
  wait_for_output '^0$' pgrep --count --runstates R,S,D -x tail
}

# failure_timeout is 10 minutes.
rank_timeout_applies_to_a_paused_rank_and_not_to_a_cut() {
  sed -i '1i rank_timeout = "5s"' job.toml
  start_model
  local relay_pid checkpoint_count
  relay_pid=$(pgrep --newest --full 'relay --name atmosphere-1')
  kill -STOP "$relay_pid"
  wait_for_output '^STALLED: .* for ([1-9][0-9]|[0-9]+m)' farlink status --site ocean
  checkpoint_count=$(grep -c 'has written' ocean.log)
  kill -CONT "$relay_pid"
  wait_for_output "has written checkpoint $((20 * (checkpoint_count + 1)))\$" cat ocean.log
  reject_output 'attempt 2'
  kill -STOP "$(pgrep --newest --full '^./coupled_model ocean')"
  wait_for_output 'attempt 2 starts' cat atmosphere.log
  expect_output 'attempt 1 has failed: rank [01] of site "ocean" was unreachable .* rank_timeout .*\(5s\)'
}

# No rank is left to apply rank_timeout, and failure_timeout is 10 minutes.
site_whose_ranks_are_all_silent_restarts_after_rank_timeout() {
  sed -i '1i rank_timeout = "5s"' job.toml
  start_model
  local rank_pids
  mapfile -t rank_pids < <(pgrep --full '^./coupled_model ocean')
  kill -STOP "${rank_pids[@]}"
  wait_for_output 'attempt 2 starts' cat atmosphere.log
  expect_output 'attempt 1 has failed: .* of site "ocean"'
  wait_for_output '^ocean has written checkpoint' sed -n '/attempt 2 starts/,$p' ocean.log
  wait_for_output 'attempt 1 has failed: no relay heard any rank of site "ocean" for longer than rank_timeout \(5s\)' cat ocean.log
  expect_output 'may still write a checkpoint'
}

command_outlasts_its_finalized_ranks_beyond_rank_timeout() {
  sed -i '1i rank_timeout = "2s"' job.toml
  mpicc.openmpi -O1 -o coupled_model "$examples/coupled_model.c"
  mkdir -p checkpoints/{ocean,atmosphere}
  start_launches --grace-period 100ms -- sh -c './run_ranks farlink exec -- ./coupled_model "$FARLINK_SITE" 40 >&2 && sleep 20'
  wait_for_output 'the run ended' cat ocean-1.log
  sleep 8
  # The new relays learn of the run only from the atmosphere's.
  local relay
  for relay in ocean-1 ocean-2; do kill -KILL "$(pgrep --newest --full "relay --name $relay")"; done
  expect_outcomes 0 '"attempts":\[\{"attempt":1,[^{]*$'
}

lost_link_is_named() {
  start_launch ocean --restart-timeout 1s -- true
  start_launch atmosphere -- sh -c 'touch started; exec sleep 1000'
  wait_for_output started ls
  wait_for_output 'attempt 1 starts' cat ocean.log
  kill -STOP "$(pgrep --newest --full 'relay --name atmosphere-1')"
  expect_outcome ocean 5 '"outcome":"link_failed".*hear none of that site'
}

join_timeout_ends_a_launch_whose_only_relay_is_without_a_link() {
  sed -i -e '1i join_timeout = "6s"' -e '/^join_timeout/d' job.toml
  wait_for_output '^2$' pgrep --count --full 'relay --name ocean-2'
  kill -STOP "$(pgrep --newest --full 'relay --name ocean-2')"
  start_launches -- touch started
  expect_outcomes 5 '"outcome":"link_failed".*hear none of that site'
  [[ ! -e started ]]
}

# The ocean's launch reaches only ocean-1, and only ocean-2 has a link.
notices_pass_through_a_sibling_of_a_relay_without_a_link() {
  sed -i -e '1i join_timeout = "30s"' -e '/^join_timeout/d' job.toml
  sed 's/127.0.0.3:7400/127.0.0.4:7400/' job.toml > ocean.toml
  start_launch ocean --config ocean.toml -- env FARLINK_CONFIG=job.toml ./finalize_ranks
  start_launch atmosphere -- ./finalize_ranks
  expect_outcomes 0 '"outcome":"finished"'
  wait_for_output 'cannot reach relay ocean-2' cat ocean.log
}

refused_launch_replaces_the_previous_success() {
  mkdir other
  farlink init --config other/job.toml --site ocean:2:127.0.0.1,127.0.0.3 --site atmosphere:2:127.0.0.2
  sed -e '1i failure_timeout = "77s"' -e '/^failure_timeout/d' job.toml > changed.toml
  local config
  for config in other/job.toml changed.toml; do
    start_launches -- ./finalize_ranks
    expect_outcomes 0 '"outcome":"finished"'
    wait_for_output '^HEALTHY: finished' farlink status
    expect_status 1 farlink launch --config $config --site ocean -- true
    expect_status 1 farlink status
    expect_output '^FAILED'
  done
}

refused_launch_does_not_prevent_another_attempt() {
  sed -e '1i failure_timeout = "77s"' -e '/^failure_timeout/d' job.toml > changed.toml
  start_launch ocean -- sh -c '[ "$FARLINK_ATTEMPT" = 1 ] || exec ./finalize_ranks; until [ -e refused ]; do sleep 0.1; done; exit 1'
  start_launch atmosphere -- sh -c '[ "$FARLINK_ATTEMPT" = 1 ] || exec ./finalize_ranks; sleep 600'
  wait_for_output 'attempt 1 starts' cat ocean.log
  expect_status 1 farlink launch --config changed.toml --site ocean --record other.campaign -- true
  expect_output 'every relay of the site refuses this launch'
  # The running launch reads the relays' reports several times meanwhile.
  sleep 2
  touch refused
  expect_outcomes 0 '"outcome":"finished".*"attempt":2,'
}

stop_before_an_attempt_replaces_the_previous_success() {
  start_launches -- ./finalize_ranks
  expect_outcomes 0 '"outcome":"finished"'
  wait_for_output '^HEALTHY: finished' farlink status
  start_launches --list-checkpoints 'echo 20; [ "$FARLINK_SITE" = ocean ] || echo none' -- ./finalize_ranks
  expect_outcomes 6 'must print one number a line'
  wait_for_output '^FAILED: .*exit status: 6' farlink status
  start_launches -- ./finalize_ranks
  expect_outcomes 0 '"attempts":\[\{"attempt":2,[^{]*$'
  wait_for_output '^HEALTHY: finished' farlink status
}

failure_before_the_ranks_start_replaces_the_previous_success() {
  start_launches -- ./finalize_ranks
  expect_outcomes 0 '"outcome":"finished"'
  wait_for_output '^HEALTHY: finished' farlink status
  start_launch ocean --max-attempts 1 -- false
  start_launch atmosphere --max-attempts 1 --grace-period 100ms -- sleep 1000
  expect_outcome ocean 3 'max-attempts'
  expect_outcome atmosphere 4 'max-attempts'
  wait_for_output '^FAILED: .*exit status: [34]; --max-attempts' farlink status
  start_launches -- ./finalize_ranks
  expect_outcomes 0 '"attempts":\[\{"attempt":3,[^{]*$'
  wait_for_output '^HEALTHY: finished' farlink status
}

check_counts_a_waiting_launch() {
  start_launch atmosphere -- ./finalize_ranks
  wait_for_output 'waiting for the `farlink launch` of site ocean' cat atmosphere.log
  sed -i -e '1i join_timeout = "3s"' -e '/^join_timeout/d' job.toml
  wait_for_output '^OK +the `farlink launch` of site atmosphere has started' farlink check --site ocean --wait-for atmosphere
  expect_status 1 farlink check --site atmosphere --wait-for ocean
  expect_output 'did not see .* start'
}

drain_keeps_the_last_relay_of_a_waiting_launch() {
  start_launch ocean -- ./finalize_ranks
  wait_for_output 'It can stop' farlink drain --name ocean-2
  wait_for_output 'only known route for .*ocean' farlink drain --name ocean-1 --timeout 1s
  kill "${launch_pids[ocean]}"
  wait_for_output 'It can stop' farlink drain --name ocean-1
}

# Sends the signal $1 to the relay $2 and to its supervisor.
signal_relay() {
  local pids
  wait_for_output 'relay is listening' cat "$2.log"
  mapfile -t pids < <(list_process_tree "${relay_pids[$2]}")
  kill "-$1" "${pids[@]}"
}

drain_beside_a_waiting_launch_needs_no_relay_of_the_other_site() {
  signal_relay KILL atmosphere-1
  start_launch ocean -- ./finalize_ranks
  wait_for_output '"launching_sites":\[0\]' sh -c 'farlink status --json | tr -d " \n"'
  wait_for_output 'It can stop' farlink drain --name ocean-1 --timeout 8s
  wait_for_output 'only known route for .*ocean' farlink drain --name ocean-2 --timeout 1s
}

check_ignores_the_old_notices_of_a_resumed_relay() {
  wait_for_output '^HEALTHY' farlink status
  signal_relay STOP ocean-2
  start_launches -- ./finalize_ranks
  expect_outcomes 0 '"outcome":"finished"'
  sed -i -e '1i join_timeout = "5s"' -e '/^join_timeout/d' job.toml
  # No other relay lists a notice of this age.
  sleep 6
  farlink check --site ocean --wait-for atmosphere > check.log 2>&1 &
  local check_pid=$!
  wait_for_output "waiting for the site's ranks" cat check.log
  signal_relay CONT ocean-2
  expect_status 1 wait $check_pid
  wait_for_output 'did not see .* start' cat check.log
}

timeout_of_a_launch_leaves_the_waiting_ranks_of_another_job_alone() {
  FARLINK_SITE=ocean ./finalize_ranks 2> ranks.log &
  local ranks_pid=$!
  wait_for_output '"label":null,"age"' sh -c 'farlink status --site atmosphere --json | tr -d " \n"'
  sed -e '1i join_timeout = "5s"' -e '/^join_timeout/d' job.toml > launch.toml
  start_launch atmosphere --config launch.toml -- true
  expect_outcome atmosphere 4 'join_timeout'
  FARLINK_SITE=atmosphere expect_status 0 timeout "$TIMEOUT_SECONDS" ./finalize_ranks
  wait $ranks_pid
}

# `status` should say that the job is joining.
known_issue_status_shows_the_last_run_beside_a_waiting_launch() {
  start_launches -- ./finalize_ranks
  expect_outcomes 0 '"outcome":"finished"'
  start_launch atmosphere -- ./finalize_ranks
  wait_for_output '"launching_sites":\[1\]' sh -c 'farlink status --json | tr -d " \n"'
  wait_for_output '^HEALTHY: finished' farlink status
}

# `status` should show the failure of the launches.
known_issue_status_says_finished_after_a_command_that_fails_after_finalize() {
  start_launches --max-attempts 1 -- sh -c \
    './finalize_ranks && touch "$FARLINK_SITE.done"; until [ -e ocean.done ] && [ -e atmosphere.done ]; do sleep 0.1; done; [ "$FARLINK_SITE" != ocean ]'
  expect_outcome ocean 3 'max-attempts'
  expect_outcome atmosphere 4 'max-attempts'
  wait_for_output '^HEALTHY: finished' farlink status
}

# Slurm's commands are mocks. Job 7 has been requeued once, and runs without the batch host `node1`.
example_watcher_from_before_a_requeue_leaves_the_job_alone() {
  mkdir mocks nodes-7
  printf '#!/bin/sh\ncase $* in *RestartCnt*) echo "1    " ;; *) echo node2 ;; esac\n' > mocks/squeue
  printf '#!/bin/sh\necho node2\n' > mocks/scontrol
  printf '#!/bin/sh\ntouch cancelled\n' > mocks/scancel
  chmod +x mocks/*
  echo 'exit 0' > nodes-7/successor.sbatch
  local command=(env "PATH=$PWD/mocks:$PATH" SLURM_JOB_ID=7 FARLINK_BATCH_HOST=node1 SLURMD_NODENAME=node3 "$examples/watch_batch_host.sh" ocean)
  SLURM_RESTART_COUNT='' expect_status 0 "${command[@]}"
  [[ ! -e cancelled ]]
  SLURM_RESTART_COUNT=1 expect_status 0 "${command[@]}"
  [[ -e cancelled ]]
}

# Slurm's commands are mocks, and `sleep` only adds to `elapsed`. The controller is absent for 10 minutes.
example_submits_its_successor_after_a_long_outage_of_the_controller() {
  mkdir mocks nodes-7 nodes-8
  echo 0 > elapsed
  printf '#!/bin/sh\nread -r seconds < elapsed; echo $((seconds + $1)) > elapsed\n' > mocks/sleep
  printf '#!/bin/sh\nread -r seconds < elapsed; [ "$seconds" -ge 600 ]\n' > mocks/squeue
  printf '#!/bin/sh\nsqueue && [ "$2" = valid ] && echo "$*" >> submissions\n' > mocks/sbatch
  chmod +x mocks/*
  local command=(env "PATH=$PWD/mocks:$PATH" "$examples/submit_successor.sh" ocean)
  SLURM_JOB_ID=7 SLURM_JOB_PARTITION=valid expect_status 0 "${command[@]}"
  # A refusal by a controller that answers is final.
  SLURM_JOB_ID=8 SLURM_JOB_PARTITION=invalid expect_status 1 "${command[@]}"
  [[ $(wc -l < submissions) == 1 ]]
}

# `sbatch` is a mock that records the environment that it would export.
example_successor_does_not_inherit_the_restart_count() {
  mkdir mocks nodes-7
  printf '#!/bin/sh\necho "${SLURM_RESTART_COUNT-unset}" > exported_count\n' > mocks/sbatch
  chmod +x mocks/sbatch
  expect_status 0 env "PATH=$PWD/mocks:$PATH" SLURM_JOB_ID=7 SLURM_JOB_PARTITION=valid SLURM_RESTART_COUNT=1 \
    "$examples/submit_successor.sh" ocean
  [[ $(< exported_count) == unset ]]
}

# `squeue` is a mock. As in a preemption, the job's end advances and the command fails, long before the next periodic query.
preemption_with_a_short_grace_time_asks_for_a_successor() {
  mkdir mocks
  printf '#!/bin/sh\necho "7 $(cat end)"\n' > mocks/squeue
  chmod +x mocks/squeue
  date +%s --date 1hour > end
  PATH=$PWD/mocks:$PATH SLURM_JOB_ID=7 start_launch ocean -- sh -c 'date +%s --date 2minutes > end; exit 1'
  start_launch atmosphere --grace-period 100ms -- sleep 1000
  expect_outcomes 75 '"attempts":\[\{"attempt":1,[^{]*$'
}

# Mocks `squeue` for job 7, which has one of its two nodes left, and is completing once the file `cancelled` has its end.
mock_cancelled_job() {
  mkdir mocks
  cat > mocks/squeue <<'END'
#!/bin/sh
case "$(cat cancelled 2> /dev/null) $*" in
  ' '*%e*) echo "7 $(date +%s --date 1hour)" ;;
  ' '*) echo '7 2' ;;
  *--states=*) touch queried ;;
  *%e*) echo "7 $(cat cancelled)"; touch queried ;;
  *) echo '7 1' ;;
esac
END
  chmod +x mocks/squeue
  start_launch atmosphere --grace-period 100ms -- sleep 1000
  PATH=$PWD/mocks:$PATH SLURM_JOB_ID=7 SLURM_JOB_NUM_NODES=2 start_launch ocean "$@" -- sh -c \
    '[ "$FARLINK_ATTEMPT" = 1 ] || exec sleep 1000; date +%s > cancelled; exit 1'
}

# After `scancel`, the ranks end before the batch host gets SIGTERM.
late_signal_of_a_cancelled_job_asks_for_no_successor() {
  mock_cancelled_job --min-nodes 1
  wait_for_output 'attempt 2 starts' cat atmosphere.log
  wait_for_output '^queried$' ls
  kill "${launch_pids[ocean]}"
  expect_outcome ocean 8 '"outcome":"cancelled"'
  expect_outcome atmosphere 4 '"submit_again":false'
}

# The launches should wait for the SIGTERM, and exit with 8 and 4.
known_issue_cancelled_job_that_has_released_nodes_asks_for_a_successor() {
  mock_cancelled_job
  expect_outcome ocean 76 'has 1 of the 2 nodes'
}

# `drain` should refuse. The launch has a wrong address of ocean-2, and no test of the routes includes its host.
known_issue_drain_approves_the_stop_of_the_only_relay_that_a_launch_reaches() {
  sed 's/127.0.0.3/127.0.0.4/' job.toml > launch.toml
  start_launch ocean --config launch.toml -- ./finalize_ranks
  wait_for_output 'cannot reach relay ocean-2' cat ocean.log
  wait_for_output '"launching_sites":\[0\]' sh -c 'farlink status --json | tr -d " \n"'
  wait_for_output 'It can stop' farlink drain --name ocean-1
}

# Slurm's commands are mocks. Just after a restart of its controller, the first step fails at once.
example_keeps_a_node_whose_first_step_is_refused() {
  mkdir mocks nodes-7
  echo node1 > nodes-7/used
  printf '#!/bin/sh\n' > mocks/sinfo
  printf '#!/bin/sh\necho node1\n' | tee mocks/squeue > mocks/scontrol
  printf '#!/bin/sh\ncase $* in *farlink*) echo started ;; *) ! mkdir first 2> /dev/null && ! mkdir second 2> /dev/null ;; esac\n' > mocks/srun
  chmod +x mocks/*
  expect_status 0 env PATH="$PWD/mocks:$PATH" SLURM_JOB_ID=7 FARLINK_SILENT_RANKS= "$examples/start_ranks.sh" 1 2 ./model
  expect_output '^started$'
}

bad_usage_is_refused() {
  expect_status 2 farlink launch --site ocean --record missing/record -- true
  expect_output 'choose another file with --record'
  expect_status 2 farlink launch --site ocean --deadline-signal KILL -- true
  expect_status 2 env FARLINK_ATTEMPT=1 FARLINK_LABEL=attempt-1 farlink exec --site ocean --label mine -n 2 -- true
  expect_output 'omit --label'
  expect_status 2 env SLURM_JOB_NUM_NODES=2 farlink launch --site ocean --min-nodes 3 -- true
  expect_status 75 farlink launch --site ocean --deadline 1m -- touch started
  mkdir other
  farlink init --config other/job.toml --site ocean:2:127.0.0.1,127.0.0.3 --site atmosphere:2:127.0.0.2
  expect_status 1 farlink launch --config other/job.toml --site ocean -- touch started
  expect_output 'every relay of the site refuses this launch'
  [[ ! -e started ]]
}

"${2:-enter_namespaces}" "${1:?the name of a case}"
