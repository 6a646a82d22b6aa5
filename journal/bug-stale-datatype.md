# A datatype was sent with the layout of a freed one

**Found by** a second independent, model-run test of the MPI layer.

**Symptom.** A message arrived as `0 2 4 6` instead of `0 1 2 3`, and all ranks exited 0.

**Cause.** `MPI_Type_free` removed the cached layout first. The type's delete callback then used it and cached it again, and the next datatype got
the same handle.

**Fix.** Removing the entry after the free is not enough, because a library may run the callback later. `MPI_Type_commit` and `MPI_Type_dup`, one of
which precedes any use of a handle, now remove its entry too. A first version still removed the entry before the free, and aborted under Open MPI,
which cannot describe a type to its delete callback. It still does so, with an error, if that callback is the type's first use on a communicator that
spans sites: `known_issue_first_use_of_a_datatype_in_its_delete_callback_aborts`.

**Cost.** Two more intercepted functions. Not timed.

**Test.** `libraries::datatype_handle_is_reused_after_a_delete_callback`.
