# `check --program` passes an executable that the loader refuses

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `check --program` said `OK` for a program whose library lacked a symbol version, and for one without its ELF interpreter (2 of 2 runs each). Neither could start.

**Cause.** `ldd` exits with 0 and uses its own loader, and the check reads only its lines about missing libraries.

**Fix.** It fails on `ldd`'s message about a missing version, and on an interpreter that does not exist.

**What failed.** The first version refused a working program whose own interpreter finds other libraries than that of `ldd`, as an independent, model-run test showed.
The versions of such a program are not checked.

**Test.** `check_fails_a_program_that_the_loader_refuses`.
