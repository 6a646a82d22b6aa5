# `MPI_Comm_create_group` hung after a verdict

**Found by** a second independent, model-run test of the MPI layer.

**Symptom.** The group's first member got a verdict in an earlier call and went to its site's checkpoint barrier. Another member of that site waited
in the constructor for good.

**Cause.** It waited for the first member's message, and only that member's own failure could end the wait.

**Fix.** Any failure among the group's members ends it. Such a call can leave the message unreceived, so the message's tag now depends on the members
as well.

**Cost.** None.

**Test.** `failures::group_creation_fails_although_its_first_member_never_enters`.
