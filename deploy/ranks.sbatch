#!/bin/sh
# One site's ranks as a Slurm job. --ntasks is the site's `ranks` in the job file:
#   sbatch --ntasks=480 ranks.sbatch ocean step-40 ./ocean_model
# Only submissions with equal labels join. Name what the sites must agree on, such as the step of their checkpoints.
# If the model writes a checkpoint in a signal handler, name that signal as abort_signal in the job file.
#SBATCH --job-name=farlink-ranks
#SBATCH --time=7-00:00:00
# After a node failure, Slurm would otherwise start this site again while the other site's job has failed.
#SBATCH --no-requeue

set -eu
site=${1:?the name of the site}
label=${2:?the label of the run}
shift 2
# The other site's relays may start later, so a failed check is logged and the ranks wait for join_timeout.
farlink check --config job.toml --site "$site" || true
# Add the --mpi option that the site's MPI needs, or use mpirun.
status=0
srun farlink exec --config job.toml --site "$site" --label="$label" -- "$@" || status=$?
# The summary of the run.
farlink status --config job.toml --site "$site" --label="$label" || true
exit $status
