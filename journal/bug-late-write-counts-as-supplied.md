# A late writer's checkpoint counted as supplied

**Found by** the simulation, in one of 1,000 campaigns with late writers and a listing that is a second late.

**Symptom.** The next launch stopped with status 6, for a checkpoint "which no attempt has written".

**Cause.** A launch ends with two listings, and the second sealed the record if no lock preceded it. A survivor that wrote and ended between the two had no lock, and its checkpoint was not listed yet.

**Fix.** A lock before either listing prevents the seal.

**Test.** `checkpoint_of_a_late_writer_at_the_end_of_a_launch_does_not_count_as_supplied` replaces the test of that seed, whose course any change of a delay alters.
