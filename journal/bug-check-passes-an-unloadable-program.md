# `check --program` passes an executable that the loader refuses (open)

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** `check --program` said `OK` for a program whose library lacked a symbol version, and for one without its ELF interpreter (2 of 2 runs each). Neither could start.

**Cause.** `ldd` exits with 0 and uses its own loader, and the check reads only its lines about missing libraries.

**Open.** No fix was tried.

**Test.** `known_issue_check_passes_a_program_that_the_loader_refuses`.
