# A failed listing ended the wait for late files

**Found by** a model's reading of the code, and confirmed in the campaign's simulation. It was not run with real processes.

**Symptom.** Every site has checkpoint 40, which its listing shows 4 s late. The ranks die, the first listings succeed without 40, and those at the end of [the wait](bug-files-that-are-seen-late.md) fail. The sites agreed on 20, without a warning, and discarded 40.

**Cause.** After one successful listing, a failed one counted as an empty addition to it. So it made the offer complete, and at the listing timeout final.

**Fix.** A failed listing leaves the offer as it is. If listings fail for a whole listing timeout, and beyond that wait, the offer becomes the error, and every site stops with status 6.

**Cost.** A site whose listings begin to fail during the repetitions stops the campaign after one listing timeout. Before, the listing after the agreement gave it up to one more.

**Tests.** `failed_listing_does_not_end_the_wait_for_late_files` and `listings_that_keep_failing_after_an_early_one_stop_every_site`.
