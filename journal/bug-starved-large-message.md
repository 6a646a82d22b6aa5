# A large message starved behind small ones

**Found by** an independent, model-run test of the data path.

**Symptom.** A message of 100 kB, whose receive was posted, arrived only when a later stream of 64 KiB records to the same rank ended, after up to 395 MB.

**Cause.** Messages of up to 64 KiB had strict priority on the bulk lane.

**Fix.** They still pass a large message. Once more than 64 KiB of them have, both kinds get equal parts of the pair's frames (`BulkQueue`).

**Cost.** Behind an earlier large message, a sustained stream of small ones gets half of the pair's rate instead of all.

**Test.** `large_message_does_not_starve_behind_later_small_ones`.
