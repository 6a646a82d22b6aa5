# The sites of two campaigns were coupled

**Found by** an independent, model-run test of campaigns.

**Symptom.** Two campaigns from one supplied checkpoint shared their relays. When the queues started one site of each, they went back to that checkpoint, and overwrote ten later ones.

**Cause.** Records did not name their campaign, and only a return to 0 counted as lost progress.

**Fix.** A record has the id of the campaign's first attempt. For older records, two attempts with one number and different ids show the same.

**Tests.** `sites_of_two_campaigns_are_not_coupled` and `sites_of_two_campaigns_never_start_an_attempt`.
