#!/bin/sh
# One site of a campaign, as a chain of Slurm jobs. Set the sizes below for the site, and submit it once:
#   sbatch campaign.sbatch ocean ./coupled_model ocean 100000
# In job.toml, set rank_timeout = "30s" for a dead node, and failure_timeout to the longest cut. See docs/campaigns.md.
#SBATCH --job-name=farlink-campaign
#SBATCH --time=24:00:00
# Two of these nodes are spares, and the job outlives the loss of a node.
#SBATCH --nodes=122
#SBATCH --ntasks-per-node=4
#SBATCH --no-kill
# Slurm ends the whole job if the node of this script reboots, and then runs it again.
#SBATCH --requeue
#SBATCH --open-mode=append

set -u
# The nodes that the model uses, and the site's `ranks` in the job file.
node_count=120 rank_count=480
# The model must write its last checkpoint within this time.
deadline_margin=10m

site=${1:?the name of the site}
shift
# Slurm applies the user's default filters also to a query of one job.
for name in $(env | sed -n 's/^\(S\(QUEUE\|INFO\)_[A-Z_]*\)=.*/\1/p'); do unset "$name"; done
# No warning signal may end this script.
trap : USR1 USR2
state_directory=nodes-$SLURM_JOB_ID
# watch_batch_host.sh sets this variable, and runs the rest of this script on another node.
if [ -z "${FARLINK_LOST_HOST:-}" ]; then
  # Slurm also requeues a job whose script has ended, as after a preemption.
  if [ "${SLURM_RESTART_COUNT:-0}" != 0 ] && { [ -e "$state_directory/stopped" ] || [ -d "$state_directory/submitted" ]; }; then
    echo "job $SLURM_JOB_ID was requeued after it had stopped the other sites or submitted its successor"
    exit 0
  fi
  rm -rf "$state_directory"
  mkdir "$state_directory"
  # Slurm deletes its copy of this script together with the job, and has it only on this node.
  cp "$0" "$state_directory/successor.sbatch"
  ./watch_batch_host.sh "$site" "$@" > "$state_directory/watched" &
  # Only its step ends the job after the loss of this node. If the node of that step does not answer, continue after 60 s.
  for _ in $(seq 600); do
    if [ "$SLURM_JOB_NUM_NODES" = 1 ] || [ -s "$state_directory/watched" ]; then break; fi
    sleep 0.1
  done
fi
# After scancel, this script must outlast `farlink launch`, which tells the other sites.
trap : TERM
farlink launch --config job.toml --site "$site" --json --min-nodes "$node_count" --deadline-margin "$deadline_margin" \
  --list-checkpoints ./list_checkpoints.sh --discard-checkpoints "touch $state_directory/agreed; ./discard_checkpoints.sh" \
  -- ./start_ranks.sh "$node_count" "$rank_count" "$@"
status=$?
[ -n "${FARLINK_LOST_HOST:-}" ] || kill $! 2> /dev/null
# After a deadline, or with too few nodes, every site continues in a new allocation.
case $status in
  75 | 76)
    ./submit_successor.sh "$site" "$@"
    status=$?
    ;;
esac
# The other sites stop with this launch only if they have agreed on an attempt with it, which the discard follows at once.
[ ! -e "$state_directory/agreed" ] || touch "$state_directory/stopped"
exit $status
