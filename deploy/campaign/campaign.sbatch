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
#SBATCH --no-requeue

set -u
# The nodes that the model uses, and the site's `ranks` in the job file.
node_count=120 rank_count=480
# The model must write its last checkpoint within this time.
deadline_margin=10m

site=${1:?the name of the site}
shift
# Slurm applies the user's default filters also to a query of one job.
for name in $(env | sed -n 's/^\(S\(QUEUE\|INFO\)_[A-Z_]*\)=.*/\1/p'); do unset "$name"; done
# After scancel, this script must outlast `farlink launch`, which tells the other sites. No warning signal may end it either.
trap : TERM USR1 USR2
state_directory=nodes-$SLURM_JOB_ID
mkdir -p "$state_directory"
# Slurm deletes its copy of this script together with the job, and has it only on this node.
cp "$0" "$state_directory/successor.sbatch"
./watch_batch_host.sh "$site" "$@" &
watcher_pid=$!
farlink launch --config job.toml --site "$site" --json --min-nodes "$node_count" --deadline-margin "$deadline_margin" \
  --list-checkpoints ./list_checkpoints.sh --discard-checkpoints ./discard_checkpoints.sh \
  -- ./start_ranks.sh "$node_count" "$rank_count" "$@"
status=$?
kill "$watcher_pid" 2> /dev/null
# After a deadline, or with too few nodes, every site continues in a new allocation.
case $status in
  75 | 76)
    ./submit_successor.sh "$site" "$@"
    status=$?
    ;;
esac
rm -rf "$state_directory"
exit $status
