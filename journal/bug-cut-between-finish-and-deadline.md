# A cut between the finish and the deadline leaves one site with status 75

**Found by** an independent, model-run test of the operator's tools. One site reported `finished`, and the other asked for a successor, which waited in vain.

**Cause.** The site lacks another site's report at its deadline. It observes the same if that site's command has failed, and that site then asks for a successor too.

**Not fixed.** Any other status would end the chain in that second case. The successor would have to learn the outcome from a finished launcher's notice, which needs the last attempt's launchers in the record. That was not tried.

**Test.** `known_issue_cut_between_the_finish_and_the_deadline_asks_for_a_successor_at_one_site`.
