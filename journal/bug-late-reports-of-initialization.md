# Thousands of ranks were said not to have called `MPI_Init`

**Found by** an independent, model-run test of 17,280 MPI ranks on separate machines.

**Symptom.** All 15,360 ranks of a site had called `MPI_Init` after 17 s. The other site printed `no call of MPI_Init from` 14,457 of them, and `status` listed 3,974 after 55 s.

**Cause.** Each report is a handshake, so a supervisor reports every 2 ms × ranks, here 31 s. It waited for a random part of that interval, and then for a whole one.

**Fix.** The first report comes after 1 s and the random part. Above 1,000 ranks, both messages say that a report is missing, and how long one can take.

**Test.** `unreported_ranks_of_a_large_site_are_not_said_to_have_omitted_their_call` has the text. The earlier first report has no test, and was not run at that size.
