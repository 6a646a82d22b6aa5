# shellcheck shell=bash disable=SC2154
# The cases that use a one-node Slurm cluster. Both sites run in it, each as one job for its relay and one for its ranks.

declare -A job_ids
# A case may replace these before it starts Slurm.
process_tracker=linuxproc mpi=openmpi process_interface=pmix kills_on_bad_exit=0 extra_node_count=0
model_source=$checkout/tests/system/deployment/model.c

start_slurm() {
  mungekey --create --keyfile munge.key
  munged --force --key-file "$PWD/munge.key" --socket "$PWD/munge.socket" --pid-file "$PWD/munge.pid" \
    --log-file "$PWD/munge.log" --seed-file "$PWD/munge.seed"
  # These two plugins give a job the variables of PBS, such as PBS_O_WORKDIR.
  echo 'required spank_pbs.so' > plugstack.conf
  export SLURM_CONF=$PWD/slurm.conf
  cat > "$SLURM_CONF" <<END
JobSubmitPlugins=pbs
ClusterName=test
SlurmctldHost=localhost
SlurmUser=user
SlurmdUser=user
AuthInfo=socket=$PWD/munge.socket
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/spool/%n
SlurmctldPidFile=$PWD/slurmctld.pid
SlurmdPidFile=$PWD/slurmd-%n.pid
SlurmctldLogFile=$PWD/slurmctld.log
SlurmdLogFile=$PWD/slurmd-%n.log
TmpFS=$PWD
MailProg=/bin/true
ProctrackType=proctrack/$process_tracker
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=batch_sched_delay=0
KillOnBadExit=$kills_on_bad_exit
MpiDefault=$process_interface
SlurmdParameters=config_overrides
$(for index in $(seq $extra_node_count); do echo "NodeName=node$index NodeAddr=127.0.1.$index Port=$((7000 + index)) CPUs=16"; done)
NodeName=localhost CPUs=16
PartitionName=all Nodes=ALL Default=YES
END
  mkdir spool
  slurmctld
  local node
  for node in localhost $(seq --format node%g $extra_node_count); do slurmd -N "$node"; done
  wait_for_output '^idle$' sinfo --noheader --format %T
  "mpicc.$mpi" -O1 -o run/model "$model_source"
  # Polling ranks would otherwise starve the relays on a small machine.
  export OMPI_MCA_mpi_yield_when_idle=1
  cd run || return
}

# Submits the example $2 with further arguments. $1 names the job and its log.
submit_job() {
  : > "../$1.log"
  job_ids[$1]=$(sbatch --parsable --output "../$1.log" "${@:2}")
}

# Submits the relays and the ranks of both sites. $1 is the model's argument.
submit_sites() {
  local site
  for site in ocean atmosphere; do
    submit_job $site-1 --nodelist localhost "$examples/relay.sbatch" $site-1
    submit_job $site --ntasks 2 "$examples/ranks.sbatch" $site step-0 ./model "$1"
  done
}

start_slurm_job() {
  start_slurm
  submit_sites stop
  wait_for_progress
}

# Waits until a step has both started and ended after this call.
wait_for_progress() {
  local step_count
  step_count=$(grep -c 'rank 0 of 4 verified' ../ocean.log) || true
  wait_for_output "rank 0 of 4 verified step $((step_count + 3))\$" cat ../ocean.log
}

wait_for_state() {
  wait_for_output "JobState=$2 " scontrol show job "${job_ids[$1]}"
}

# Each site has one relay, so the job continues only if the relay is restarted.
crash_relay_and_finish() {
  kill -KILL "$(find_relay ocean-1)"
  wait_for_output '^2$' grep -c 'relay is listening' ../ocean-1.log
  wait_for_progress
  touch stop
  wait_for_state ocean COMPLETED
  wait_for_state atmosphere COMPLETED
  wait_for_output '^ocean +[0-9].*%\) +[1-9][0-9]* ' cat ../ocean.log
}

# failure_timeout is 10 minutes, so the atmosphere's job ends in time only if the ocean reports its exit.
expect_failure_of_other_site() {
  wait_for_state ocean "$1"
  wait_for_state atmosphere FAILED
  wait_for_output '^FAILED: .*rank [01]' cat ../atmosphere.log
}

test_slurm_relay_crash() {
  start_slurm_job
  crash_relay_and_finish
  scancel "${job_ids[ocean-1]}"
  wait_for_state ocean-1 CANCELLED
  wait_for_output 'relay stopped after a complete drain' cat ../ocean-1.log
  expect_status 1 find_relay ocean-1
}

# The same relays then serve the next pair of jobs.
test_slurm_cancellation() {
  start_slurm_job
  scancel "${job_ids[ocean]}"
  expect_failure_of_other_site CANCELLED
  local site
  for site in ocean atmosphere; do
    submit_job $site --ntasks 2 "$examples/ranks.sbatch" $site step-0 ./model stop
  done
  wait_for_progress
  touch stop
  wait_for_state ocean COMPLETED
  wait_for_state atmosphere COMPLETED
}

# Slurm enforces time limits every 30 s.
test_slurm_time_limit() {
  start_slurm_job
  scontrol update "JobId=${job_ids[ocean]}" EndTime=now+1
  expect_failure_of_other_site TIMEOUT
}

test_slurm_pmi2() {
  mpi=mpich process_interface=pmi2
  start_slurm_job
  wait_for_output 'Requeue=0 ' scontrol show job "${job_ids[ocean]}"
  crash_relay_and_finish
}

# Under PMI-2 and without KillOnBadExit, Slurm leaves the other ranks running. Here they wait in the native library.
test_slurm_killed_rank() {
  mpi=mpich process_interface=pmi2 model_source=${script%/*}/local_steps.c
  start_slurm_job
  wait_for_output '^KillOnBadExit += 0$' scontrol show config
  wait_for_output '^rank 1 is process ' cat ../ocean.log
  kill -KILL "$(sed -n 's/^rank 1 is process //p' ../ocean.log)"
  wait_for_state ocean FAILED
  touch stop
  expect_failure_of_other_site FAILED
}

# failure_timeout is 10 minutes, so the jobs end in time only if each supervisor learns of the other's exit.
expect_failure_despite_status_0() {
  kills_on_bad_exit=1 model_source=${script%/*}/failed_run.c
  start_slurm
  submit_sites exit
  wait_for_state ocean FAILED
  wait_for_state atmosphere FAILED
  wait_for_output '^rank 3 wrote its checkpoint$' cat ../atmosphere.log
}

test_slurm_failed_run() {
  expect_failure_despite_status_0
}

test_slurm_pmi2_failed_run() {
  mpi=mpich process_interface=pmi2
  expect_failure_despite_status_0
}

# Rank 0 goes on into the native finalize, where MPI_Abort is no longer possible.
expect_end_of_paused_rank() {
  process_interface=pmi2 model_source=${script%/*}/failed_run.c
  sed -i -e '/^failure_timeout/d' -e '1i failure_timeout = "3s"' run/job.toml
  start_slurm
  submit_sites pause
  wait_for_output '^farlink: site "ocean": .*rank 1' cat ../ocean.log
  wait_for_state ocean FAILED
}

# MPICH speaks PMI-1 to Slurm's PMI-2 plugin.
test_slurm_pmi1_abort() {
  mpi=mpich
  expect_end_of_paused_rank
}

# Slurm's own client library speaks PMI-2. This case needs tests/mpi_libraries/install.
test_slurm_pmi2_abort() {
  local libraries=${FARLINK_MPI_LIBRARIES:-$checkout/target/mpi-libraries}
  mpi=intel PATH=$PATH:$libraries/bin
  export I_MPI_PMI_LIBRARY=libpmi2.so.0 I_MPI_ROOT=$libraries/intel I_MPI_FABRICS=shm
  expect_end_of_paused_rank
}

# A duplicate would arrive within the second after its signal.
expect_each_signal_once() {
  local signal
  model_source=${script%/*}/local_steps.c
  start_slurm_job
  for signal in USR1 ALRM TERM; do
    scancel --signal $signal "${job_ids[ocean]}.0"
    wait_for_output "^rank 0 got signal $(kill -l $signal)\$" cat ../ocean.log
    wait_for_output "^rank 1 got signal $(kill -l $signal)\$" cat ../ocean.log
    sleep 1
  done
  touch stop
  wait_for_state ocean COMPLETED
  wait_for_output '^6$' grep -c 'got signal' ../ocean.log
}

# This plugin signals every process of a step.
test_slurm_signals() {
  expect_each_signal_once
}

# This plugin signals the step's process group.
test_slurm_group_signals() {
  process_tracker=pgid
  expect_each_signal_once
}

# Slurm's qsub stands in for PBS, which Debian lacks. mpiexec is Open MPI's, which reads the allocation.
test_pbs() {
  start_slurm
  local site
  printf '#!/bin/sh\nexec ./model stop\n' > program
  chmod +x program
  for site in ocean atmosphere; do
    : > ../$site.log
    job_ids[$site-1]=$(qsub -j oe -o ../$site-1.log -V -v RELAY=$site-1 "$examples/relay.pbs")
    # Two of Open MPI's launchers that create the same session directory at once fail.
    job_ids[$site]=$(OMPI_MCA_orte_tmpdir_base=$PWD/session-$site \
      qsub -j oe -o ../$site.log -l nodes=1:ppn=2 -V -v SITE=$site,LABEL=step-0,PROGRAM=./program "$examples/ranks.pbs")
  done
  wait_for_progress
  crash_relay_and_finish
}
