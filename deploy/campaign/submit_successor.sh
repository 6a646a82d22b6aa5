#!/bin/sh
# Submits the next job of campaign.sbatch, once. The arguments are those of that script.
# It keeps this job's partition, account and QOS. Put any other option of sbatch into campaign.sbatch.
set -eu
state_directory=nodes-$SLURM_JOB_ID
mkdir "$state_directory/submitted"
begin_time=${FARLINK_SUCCESSOR_BEGIN:-}
# The successor inherits the environment, and Slurm sets the restart count only after a requeue.
unset FARLINK_LOST_HOST FARLINK_SUCCESSOR_BEGIN SLURM_RESTART_COUNT
for delay in 5 15 45 120 0; do
  sbatch --partition "$SLURM_JOB_PARTITION" ${SLURM_JOB_ACCOUNT:+--account "$SLURM_JOB_ACCOUNT"} \
    ${SLURM_JOB_QOS:+--qos "$SLURM_JOB_QOS"} ${begin_time:+--begin "$begin_time"} "$state_directory/successor.sbatch" "$@" && exit
  sleep $delay
  # Only the refusals of a controller that answers are limited.
  until squeue --user "$(id -u)" > /dev/null; do sleep 5; done
done
exit 1
