#!/bin/sh
# Starts one attempt's ranks on nodes that answer. Usage: start_ranks.sh NODE_COUNT RANK_COUNT PROGRAM...
# Slurm gives up a dead node only after SlurmdTimeout, 5 minutes by default. A plain srun would wait until then.
set -eu
node_count=$1 rank_count=$2
shift 2
# A job without its batch host only tells the other sites to submit their successors.
[ -z "${FARLINK_LOST_HOST:-}" ] || exit 75
state_directory=nodes-$SLURM_JOB_ID
mkdir -p "$state_directory"
used=$state_directory/used silent=$state_directory/silent allocated=$state_directory/allocated

# Repeats a query for 10 minutes while Slurm's controller does not answer.
query_slurm() {
  for _ in $(seq 120); do "$@" && return; sleep 5; done
  return 1
}

# Prints those of the nodes on standard input that cannot start a step within 10 s. A controller that has just restarted
# refuses steps at once, so a test that fails before its timeout is repeated.
list_dead_nodes() {
  xargs --no-run-if-empty --max-procs 32 --max-args 1 sh -c 'for delay in 3 9 0; do
    timeout --signal KILL 10 srun --mpi none --nodelist "$0" --nodes 1 --ntasks 1 true < /dev/null && exit
    [ $? != 137 ] || break
    sleep $delay
  done; echo "$0"'
}

# Other steps keep their processors: that of watch_batch_host.sh, and one that includes a dead node.
export SLURM_OVERLAP=1
# The last attempt had equal blocks of ranks on the nodes of $used.
for rank in $FARLINK_SILENT_RANKS; do sed -n "$((rank * node_count / rank_count + 1))p" "$used"; done >> "$silent"
query_slurm sinfo --noheader --Node --dead --format %N >> "$silent"
node_list=$(query_slurm squeue --noheader --jobs "$SLURM_JOB_ID" --format %N)
# `farlink launch` outlives its job if only slurmd has died on the batch host.
[ -n "$node_list" ] || exit 75
scontrol show hostnames "$node_list" > "$allocated"
# The ranks of a node that has crashed may have been declared as ended, and not as silent.
if [ -e "$used" ]; then
  dead_nodes=$(grep -xFf "$allocated" "$used" | grep -vxFf "$silent" | list_dead_nodes)
  [ -z "$dead_nodes" ] || echo "$dead_nodes" >> "$silent"
fi
# A node that has been silent is used only if no spare is left, and if it answers again. Status 75 means too few nodes.
{ grep -vxFf "$silent" "$allocated" || true; grep -xFf "$silent" "$allocated" || true; } | head -n "$node_count" > "$used.new"
[ "$(wc -l < "$used.new")" -eq "$node_count" ] || exit 75
[ -z "$(grep -xFf "$silent" "$used.new" | list_dead_nodes)" ] || exit 75
grep -xFf "$used.new" "$allocated" > "$used"

# Add the --mpi option that the site's MPI needs.
exec srun --export ALL --nodelist "$(paste -sd , "$used")" --nodes "$node_count" --ntasks "$rank_count" --distribution block farlink exec -- "$@"
