# A scan kept one operand for each round

**Found by** an independent, model-run test of the clients.

**Symptom.** In an `MPI_Scan` of 96 MiB that one of nine ranks entered late, another rank grew by 3.2 operands. An allreduce took 0.3.

**Cause.** The scan had no window of pieces. The operands of its later rounds arrived whole while the first round waited for the late rank.

**Fix.** A rank begins a piece, and posts its receives within the run, once its steps for the piece 32 before have ended. A window of sends alone would not suffice:
a send completes as soon as its receive is posted. A window of receives alone would move the operands to their senders.

**Cost.** A late rank now also delays the ranks before it in a long scan. No speed was measured.

**Tests.** `member_exchanges_only_a_window_of_operands_before_its_site_has_entered_a_scan` and `scan_of_more_pieces_than_its_window_ends_with_and_without_a_failed_member`.
