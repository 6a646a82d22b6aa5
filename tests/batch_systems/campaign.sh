# shellcheck shell=bash disable=SC2154,SC2034
# The cases of deploy/campaign under Slurm. Each that finishes compares the last checksum with that of an uninterrupted native run.

# Arguments: the nodes of each job, and of its model. The sites share a directory and a cluster.
prepare_campaign() {
  sed -i -e '/^failure_timeout/d' -e '1i failure_timeout = "5s"' run/job.toml
  start_slurm
  cp "$examples"/campaign/* .
  "mpicc.$mpi" -O1 -o coupled_model coupled_model.c "${script%/*}/hold_checkpoint.c" -Wl,--wrap=rename
  sed -i -e "s/^#SBATCH --nodes=.*/#SBATCH --nodes=$1/" -e "s/^#SBATCH --ntasks-per-node=.*/#SBATCH --ntasks-per-node=$((2 / $2))/" \
    -e "s/^node_count=.*/node_count=$2 rank_count=2/" -e '2i #SBATCH --output=../%x.log --open-mode=append' campaign.sbatch
  # The model has no end until a case or the end of an allocation asks for one, so no fault can come too late.
  cat > run_model <<'END'
#!/bin/sh
echo $$ > "$FARLINK_SITE-$FARLINK_RANK.pid"
echo "$SLURMD_NODENAME" > "$FARLINK_SITE-$FARLINK_RANK.node"
step_count=1000000000
if [ -e finish ] || grep -q '"submit_again":true' "../$FARLINK_SITE.log"; then step_count=$((FARLINK_CHECKPOINT + 30)); fi
exec ./coupled_model "$FARLINK_SITE" $step_count
END
  chmod +x run_model
  local site
  for site in ocean atmosphere; do
    sed "s/--job-name=.*/--job-name=$site/" campaign.sbatch > $site.sbatch
    : > ../$site.log
  done
}

start_relays() {
  local site
  for site in ocean atmosphere; do
    submit_job $site-1 --nodelist localhost --cpus-per-task 1 "$@" "$examples/relay.sbatch" $site-1
  done
}

# The arguments are further options of sbatch.
submit_campaign() {
  local site
  for site in ocean atmosphere; do job_ids[$site]=$(sbatch --parsable "$@" $site.sbatch $site ./run_model); done
}

print_log_since() {
  sed -n "/$2/,\$p" "../$1.log"
}

# Waits until both sites have written a checkpoint in attempt $1.
wait_for_attempt() {
  local site
  for site in ocean atmosphere; do
    wait_for_output "^$site has written checkpoint" print_log_since $site "attempt $1 starts from"
  done
}

expect_native_checksum() {
  local site result step
  for site in ocean atmosphere; do wait_for_output '"outcome":"finished"' cat ../$site.log; done
  result=$(grep '^step .* has the checksum' ../ocean.log | tail -n 1)
  step=$(cut -d ' ' -f 2 <<< "$result")
  # The reference is not paced.
  sed '/usleep/d' coupled_model.c > reference.c
  mpicc.openmpi -O1 -o reference reference.c
  expect_status 0 mpirun.openmpi --oversubscribe -n 2 ./reference ocean "$step" : -n 2 ./reference atmosphere "$step"
  expect_output "^$result\$"
}

test_slurm_campaign_faults() {
  prepare_campaign 1 1
  start_relays
  submit_campaign
  wait_for_attempt 1
  kill -KILL "$(< atmosphere-1.pid)"
  wait_for_attempt 2
  wait_for_output 'attempt 1 has failed: rank 3 of site "atmosphere" ended' cat ../ocean.log

  touch hold-ocean
  wait_for_output '^holding ' cat ../ocean.log
  local held_step
  held_step=$(sed -n 's|^holding .*/||p' ../ocean.log)
  wait_for_output "^atmosphere has written checkpoint $held_step\$" cat ../atmosphere.log
  rm hold-ocean
  kill -KILL "$(< ocean-0.pid)"
  wait_for_attempt 3
  wait_for_output "attempt 3 starts from checkpoint $((held_step - 20))\$" cat ../atmosphere.log

  # The processes of a node: the rank, and its `farlink exec`.
  kill -STOP "$(< ocean-1.pid)" $(($(ps -o ppid= -p "$(< ocean-1.pid)")))
  wait_for_attempt 4
  wait_for_output 'attempt 3 has failed: .*rank 1 of site "ocean".* failure_timeout' cat ../atmosphere.log

  set_firewall 'table inet cut { chain input { type filter hook input priority 0; tcp dport 7401 drop; }; }'
  wait_for_output 'attempt 4 has failed: the link between' cat ../ocean.log
  wait_for_output 'attempt 4 has failed: the link between' cat ../atmosphere.log
  touch finish
  set_firewall 'delete table inet cut'
  wait_for_state ocean COMPLETED
  wait_for_state atmosphere COMPLETED
  expect_native_checksum
}

# Only the atmosphere's allocation is short, and its ranks have 15 s of it. Each job then submits its successor.
test_slurm_campaign_deadline() {
  prepare_campaign 1 1
  sed -i -e 's/^deadline_margin=.*/deadline_margin=105s/' ocean.sbatch atmosphere.sbatch
  start_relays --time 60
  wait_for_output '^HEALTHY' farlink status
  job_ids[ocean]=$(sbatch --parsable ocean.sbatch ocean ./run_model)
  wait_for_output 'the job of relay ocean-1 ends in (59m|1h)' cat ../ocean.log
  job_ids[atmosphere]=$(sbatch --parsable --time 2 atmosphere.sbatch atmosphere ./run_model)
  wait_for_output '"outcome":"deadline","exit_status":75,.*atmosphere' cat ../ocean.log
  local step
  step=$(sed -n '/^step .* has the checksum/ { s/^step \([0-9]*\) .*/\1/p; q }' ../ocean.log)
  wait_for_output "attempt 2 starts from checkpoint $step\$" cat ../atmosphere.log
  expect_native_checksum
}

fail_node_of_ocean() {
  scontrol update "NodeName=$(< ocean-1.node)" State=DOWN Reason=test
}

# The ocean's model needs two of its three nodes. Its script and its first rank have the one that does not fail.
submit_campaign_with_spare_node() {
  mpi=mpich process_interface=pmi2 extra_node_count=4
  prepare_campaign 3 2
  sed -i 's/^#SBATCH --nodes=.*/& --nodelist=localhost/' ocean.sbatch
  sed -i -e 's/--nodes=3/--nodes=1 --nodelist=localhost/' -e 's/-per-node=1/-per-node=2/' -e 's/^node_count=2/node_count=1/' atmosphere.sbatch
  start_relays
  submit_campaign
  wait_for_attempt 1
}

test_slurm_campaign_spare_node() {
  submit_campaign_with_spare_node
  fail_node_of_ocean
  wait_for_attempt 2
  fail_node_of_ocean
  wait_for_output '"outcome":"too_few_nodes","exit_status":76,.*1 of the 2 nodes' cat ../atmosphere.log
  expect_native_checksum
}

# Stops the rank, its `farlink exec` and Slurm's two daemons, so Slurm gives the node up only after 5 minutes.
pause_node_of_ocean() {
  local pids=("$(< ocean-1.pid)")
  for _ in exec slurmstepd; do pids+=($(($(ps -o ppid= -p "${pids[-1]}")))); done
  kill -STOP "${pids[@]}" "$(< "../slurmd-$(< ocean-1.node).pid")"
}

test_slurm_campaign_silent_node() {
  submit_campaign_with_spare_node
  pause_node_of_ocean
  wait_for_attempt 2
  pause_node_of_ocean
  wait_for_output '"outcome":"too_few_nodes","exit_status":76,.*"attempt":3,' cat ../atmosphere.log
}

# Submits a campaign in which the ocean has a spare node.
submit_watched_campaign() {
  mpi=mpich process_interface=pmi2 extra_node_count=4
  prepare_campaign 2 1
  sed -i 's/^#SBATCH --nodes=.*/& --exclude=localhost/' ocean.sbatch
  sed -i 's/--nodes=2/--nodes=1 --nodelist=localhost/' atmosphere.sbatch
  start_relays
  submit_campaign
}

# Starts that campaign. Sets `node` to the ocean's batch host.
start_watched_campaign() {
  submit_watched_campaign
  wait_for_attempt 1
  wait_for_output watch_batch_host squeue --steps --jobs "${job_ids[ocean]}" --format %j
  node=$(squeue --noheader --jobs "${job_ids[ocean]}" --format %B)
}

# Starts a campaign, and kills the daemon of the ocean's batch host and the processes that it has started. Sets `node`.
crash_batch_host() {
  start_watched_campaign
  kill_batch_host
}

kill_batch_host() {
  local pids
  mapfile -t pids < <(grep -lsz "^SLURMD_NODENAME=$node\$" /proc/[0-9]*/environ | cut -d / -f 3)
  mapfile -t -O ${#pids[@]} pids < <(ps -o ppid= -p "${pids[*]}" | tr -d ' ' | grep -xFf <(pgrep -x slurmstepd))
  # Children come first: the kernel would continue the stopped processes of a group whose parent has ended.
  mapfile -t pids < <(printf '%s\n' "${pids[@]}" | sort -rnu)
  kill -STOP "${pids[@]}" "$(< "../slurmd-$node.pid")" || true
  kill -KILL "${pids[@]}" "$(< "../slurmd-$node.pid")" || true
  touch finish
}

# Slurm gives the node up, and the file system keeps its lock.
test_slurm_campaign_lost_batch_host() {
  crash_batch_host
  flock ./*.ocean.campaign.lock sh -c 'echo locked > lock.log; exec sleep 1000' &
  wait_for_output locked cat lock.log
  scontrol update "NodeName=$node" State=DOWN Reason=test
  wait_for_state ocean CANCELLED
  wait_for_output '"outcome":"too_few_nodes","exit_status":76,' cat ../atmosphere.log
  expect_native_checksum
}

# Runs the shell command $1 before the first srun that starts the step of watch_batch_host.sh.
delay_watcher_step() {
  mkdir wrappers
  cat > wrappers/srun <<END
#!/bin/sh
case \$* in *watch_batch_host*) if mkdir "$PWD/delayed" 2> /dev/null; then $1; fi ;; esac
exec $(command -v srun) "\$@"
END
  chmod +x wrappers/srun
  PATH=$PWD/wrappers:$PATH
}

# The batch host dies as soon as the model runs.
test_slurm_campaign_batch_host_lost_after_a_slow_start_of_its_watcher() {
  delay_watcher_step 'sleep 15'
  submit_watched_campaign
  wait_for_attempt 1
  node=$(squeue --noheader --jobs "${job_ids[ocean]}" --format %B)
  kill_batch_host
  scontrol update "NodeName=$node" State=DOWN Reason=test
  wait_for_state ocean CANCELLED
  expect_native_checksum
}

# The ocean's job should end. It keeps its other node, and has no step that could cancel it.
test_known_issue_batch_host_that_dies_before_the_step_of_its_watcher_leaves_the_job_idle() {
  delay_watcher_step 'sleep 1000'
  submit_watched_campaign
  wait_for_output delayed ls ..
  node=$(squeue --noheader --jobs "${job_ids[ocean]}" --format %B)
  kill_batch_host
  scontrol update "NodeName=$node" State=DOWN Reason=test
  wait_for_output '^RUNNING 1$' squeue --noheader --jobs "${job_ids[ocean]}" --format '%T %D'
  expect_status 0 squeue --steps --jobs "${job_ids[ocean]}" --format %j
  reject_output watch_batch_host
}

# The node returns before Slurm has given it up. A requeued job would wait for 2 minutes.
test_slurm_campaign_rebooted_batch_host() {
  crash_batch_host
  # From a younger job, Slurm only removes the node.
  wait_for_output '^(0:(3[5-9]|[45])|[1-9])' squeue --noheader --jobs "${job_ids[ocean]}" --format %M
  slurmd -b -N "$node"
  wait_for_state ocean PENDING
  scontrol update "JobId=${job_ids[ocean]}" StartTime=now
  expect_native_checksum
}

# `farlink launch` keeps running on the batch host, and outlives its job.
test_slurm_campaign_lost_daemon_of_batch_host() {
  start_watched_campaign
  kill -KILL "$(< "../slurmd-$node.pid")"
  scontrol update "NodeName=$node" State=DOWN Reason=test
  wait_for_output 'has lost its batch host' cat "nodes-${job_ids[ocean]}/watcher.log"
  wait_for_state ocean CANCELLED
  wait_for_output '"outcome":"too_few_nodes","exit_status":76,' cat ../ocean.log
  wait_for_output '"outcome":"too_few_nodes","exit_status":76,' cat ../atmosphere.log
  scontrol update "JobId=$(squeue --noheader --name ocean --states PENDING --format %i)" StartTime=now
  expect_native_checksum
}

# The ocean should get a successor. Slurm ends the whole job, and with it the step of watch_batch_host.sh.
test_known_issue_live_batch_host_that_is_set_down_ends_the_chain() {
  start_watched_campaign
  scontrol update "NodeName=$node" State=DOWN Reason=test
  wait_for_state ocean FAILED
  [[ $(squeue --noheader --states all --name ocean --format %i) == "${job_ids[ocean]}" ]]
}

# A requeued job would wait for 2 minutes.
requeue_ocean() {
  scontrol requeue "${job_ids[ocean]}"
  wait_for_state ocean PENDING
  # slurmd refuses a start within the second in which it has revoked the job's credential.
  sleep 2
  scontrol update "JobId=${job_ids[ocean]}" StartTime=now
}

# A requeued job continues the campaign unless its launch has stopped the other sites.
test_slurm_campaign_requeue() {
  prepare_campaign 1 1
  start_relays
  job_ids[ocean]=$(sbatch --parsable ocean.sbatch ocean ./run_model)
  wait_for_output 'waiting for the' cat ../ocean.log
  requeue_ocean
  job_ids[atmosphere]=$(sbatch --parsable atmosphere.sbatch atmosphere ./run_model)
  wait_for_attempt 1
  requeue_ocean
  wait_for_output '"outcome":"other_site_failed"' cat ../atmosphere.log
  wait_for_output 'was requeued after it had stopped the other sites' cat ../ocean.log
  wait_for_state ocean COMPLETED
}

# The sites have agreed on their first attempt, and the ocean's discard command has not ended.
test_slurm_campaign_requeue_during_the_discard() {
  prepare_campaign 1 1
  echo '[ "$FARLINK_SITE" != ocean ] || { touch ../../discarding; sleep 1000; }' >> discard_checkpoints.sh
  start_relays
  submit_campaign
  wait_for_output discarding ls
  wait_for_output 'attempt 1 starts' cat ../atmosphere.log
  requeue_ocean
  wait_for_output '"outcome":"other_site_failed"' cat ../atmosphere.log
  wait_for_output 'was requeued after it had stopped the other sites' cat ../ocean.log
}

# The step of watch_batch_host.sh outlives the job, whose list of nodes then has only the node of that step.
test_slurm_campaign_cancellation_beside_a_lost_daemon() {
  # Each query of the watcher that finds no loss adds a line to the file of its node, and the next one follows at once.
  mkdir wrappers
  cat > wrappers/sleep <<END
#!/bin/sh
if [ "\$1" = 30 ] && [ "\$SLURMD_NODENAME" ]; then echo >> "$PWD/queries-\$SLURMD_NODENAME"; set 0.2; fi
exec $(command -v sleep) "\$@"
END
  chmod +x wrappers/sleep
  PATH=$PWD/wrappers:$PATH
  start_watched_campaign
  local watcher_node
  watcher_node=$(< "nodes-${job_ids[ocean]}/watched")
  kill -KILL "$(< "../slurmd-$watcher_node.pid")"
  scancel "${job_ids[ocean]}"
  wait_for_output "^COMPLETING $watcher_node\$" squeue --noheader --jobs "${job_ids[ocean]}" --format '%T %N'
  : > "../queries-$watcher_node"
  wait_for_output '^([2-9]|[1-9][0-9]+) ' wc -l "../queries-$watcher_node"
  [[ $(squeue --noheader --states all --name ocean --format %i) == "${job_ids[ocean]}" ]]
}

test_slurm_campaign_cancellation() {
  prepare_campaign 1 1
  start_relays
  SQUEUE_PARTITION=other submit_campaign
  wait_for_attempt 1
  scancel "${job_ids[ocean]}"
  wait_for_output '"outcome":"cancelled"' cat ../ocean.log
  wait_for_output '"outcome":"other_site_failed"' cat ../atmosphere.log
}
