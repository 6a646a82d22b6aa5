#!/bin/sh
# Starts one attempt's ranks on nodes that answer. Usage: start_ranks.sh NODE_COUNT RANK_COUNT PROGRAM...
# Slurm gives up a dead node only after SlurmdTimeout, 5 minutes by default. A plain srun would wait until then.
set -eu
node_count=$1 rank_count=$2
shift 2
state_directory=nodes-$SLURM_JOB_ID
mkdir -p "$state_directory"
used=$state_directory/used silent=$state_directory/silent allocated=$state_directory/allocated

# The last attempt had equal blocks of ranks on the nodes of $used.
for rank in $FARLINK_SILENT_RANKS; do sed -n "$((rank * node_count / rank_count + 1))p" "$used"; done >> "$silent"
sinfo --noheader --Node --dead --format %N >> "$silent"
scontrol show hostnames "$(squeue --noheader --jobs "$SLURM_JOB_ID" --format %N)" > "$allocated"
# A node that has been silent is used only if no spare is left, and if it answers again. Status 75 means too few nodes.
{ grep -vxFf "$silent" "$allocated" || true; grep -xFf "$silent" "$allocated" || true; } | head -n "$node_count" > "$used.new"
[ "$(wc -l < "$used.new")" -eq "$node_count" ] || exit 75
for node in $(grep -xFf "$silent" "$used.new"); do
  timeout --signal KILL 10 srun --overlap --mpi none --nodelist "$node" --nodes 1 --ntasks 1 true || exit 75
done
grep -xFf "$used.new" "$allocated" > "$used"

# A step that includes a dead node keeps the processors of all its nodes.
if grep -qxFf "$silent" "$allocated"; then export SLURM_OVERLAP=1; fi
# Add the --mpi option that the site's MPI needs.
exec srun --nodelist "$(paste -sd , "$used")" --nodes "$node_count" --ntasks "$rank_count" --distribution block farlink exec -- "$@"
