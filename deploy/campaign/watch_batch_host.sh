#!/bin/sh
# With --no-kill, a job outlives even the node of its batch script, and would idle until its time limit. So a step on
# another node then has every site submit its successor, and cancels the job. The arguments are those of campaign.sbatch.
set -u
# Fails once the job has ended. Slurm then lists only the nodes on which it has not completed.
list_nodes() {
  node_list=$(squeue --noheader --jobs "$SLURM_JOB_ID" --states RUNNING --format %N) && [ -n "$node_list" ] && scontrol show hostnames "$node_list"
}

if [ -z "${FARLINK_BATCH_HOST:-}" ]; then
  # On the batch host. The step ends if its own node fails, and another node then takes over.
  while true; do
    nodes=$(list_nodes) || { sleep 30; continue; }
    node=$(echo "$nodes" | grep -vxF "$SLURMD_NODENAME" | tail -n 1)
    [ -n "$node" ] || exit 0
    FARLINK_BATCH_HOST=$SLURMD_NODENAME srun --overlap --mem 0 --mpi none --export ALL --nodelist "$node" --nodes 1 --ntasks 1 "$0" "$@" < /dev/null
    sleep 30
  done
fi

batch_host=$FARLINK_BATCH_HOST
unset FARLINK_BATCH_HOST
# campaign.sbatch waits for this line. Later output must not pass through the batch host.
echo "$SLURMD_NODENAME"
exec >> "nodes-$SLURM_JOB_ID/watcher.log" 2>&1
until nodes=$(list_nodes) && ! echo "$nodes" | grep -qxF "$batch_host"; do sleep 30; done
# If its slurmd is dead, this step outlives a requeue, after which the job has another batch host.
restart_count=$(squeue --noheader --jobs "$SLURM_JOB_ID" --Format RestartCnt)
[ $((${restart_count:-0})) -le "${SLURM_RESTART_COUNT:-0}" ] || exit 0
echo "job $SLURM_JOB_ID has lost its batch host $batch_host"
# The variables of this step would override the options of the successor's steps.
# shellcheck disable=SC2046
unset $(env | sed -n 's/^\(SLURM_[A-Z_]*\)=.*/\1/p' | grep -vx 'SLURM_\(CONF\|JOB_ID\|JOB_PARTITION\|JOB_ACCOUNT\|JOB_QOS\)')
# A file system may keep the lock of a dead node.
rm -f ./*."$1".campaign.lock
# This launch ends with status 76 at every site. If another site does not answer, SIGUSR1 ends it with 75.
FARLINK_LOST_HOST=$batch_host timeout --preserve-status --signal USR1 10m sh "nodes-$SLURM_JOB_ID/successor.sbatch" "$@"
# Status 1 may mean that the launch on the batch host still runs. It ends after the job, and the successor must start later.
[ $? != 1 ] || FARLINK_SUCCESSOR_BEGIN=now+3minutes ./submit_successor.sh "$@"
scancel "$SLURM_JOB_ID"
