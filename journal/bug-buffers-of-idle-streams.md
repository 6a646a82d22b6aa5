# The root of a gather kept 1 MiB for each peer

**Found by** an independent, model-run test of resource limits.

**Symptom.** After a gather and a scatter of 1 MiB blocks among 256 ranks over TCP, the root's heap stayed at 260 MiB instead of 4.

**Cause.** Each stream kept its input buffer of 256 KiB and eight spare output blocks for good, and no budget counted them.

**Fix.** The streams of a process share two pools of at most 8 MiB. A stream returns its input buffer whenever it has read everything, and an idle one shrinks the block that holds its last unacknowledged bytes. The same job's heap then grew to 25 MiB.

**Cost.** Two uncontended locks for each read that drains a socket, and for each block.

**Test.** `root_keeps_no_buffer_for_each_peer_of_a_gather_and_a_scatter`.
