# The example gave up healthy nodes after a restart of Slurm's controller

**Found by** an independent, model-run test under Slurm 22.05: a rank died during the outage, and both sites left their allocations with status 76.

**Cause.** Just after its return, the controller refuses steps, and `start_ranks.sh` took any failed step for a dead node.

**Fix.** A step that fails before its timeout is repeated after 3 s and 9 s. That can delay the restart beside a crashed node by as much.

**Test.** `example_keeps_a_node_whose_first_step_is_refused`.
