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
farlink launch --config job.toml --site "$site" --json --min-nodes "$node_count" --deadline-margin "$deadline_margin" \
  --list-checkpoints ./list_checkpoints.sh --discard-checkpoints ./discard_checkpoints.sh \
  -- ./start_ranks.sh "$node_count" "$rank_count" "$@"
status=$?
rm -rf "nodes-$SLURM_JOB_ID"
# After a deadline, or with too few nodes, every site continues in a new allocation.
case $status in
  75 | 76) exec sbatch "$0" "$site" "$@" ;;
  *) exit $status ;;
esac
