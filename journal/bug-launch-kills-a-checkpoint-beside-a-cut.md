# `launch` killed the checkpoint of a site that heard all others

**Found by** an independent, model-run test of campaigns. With three sites and one failed link, the third site's command ended after 3 s, and the other sites' checkpoints were discarded.

**Cause.** [The time for a checkpoint](bug-launch-kills-a-checkpoint.md) depended only on the site's own links.

**Fix.** Each launcher's notice says whether its site lacks a link, and the notice of any live launcher of the attempt counts. The notice has one more field, so all sites need the same build.

**Rejected.** Waiting while another site's command runs: after the cut, the sites would wait for each other until `checkpoint_timeout`.

**Test.** `checkpoint_of_a_site_beside_a_failed_link_may_last_until_a_restart_is_possible`.
