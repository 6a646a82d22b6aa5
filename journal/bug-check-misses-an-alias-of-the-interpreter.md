# `check --program` takes another path of the system's interpreter for another interpreter

**Found by** an independent, model-run test of the fix for [unloadable programs](bug-check-passes-an-unloadable-program.md).

**Symptom.** A program lacked a symbol version, and named the interpreter `/lib/x86_64-linux-gnu/ld-linux-x86-64.so.2`. It could not start, but `check --program` said `OK`.

**Cause.** `list_libraries` ignores version errors if `ldd` shows that it has replaced the interpreter, and does not compare the two files.

**Fix.** It compares the two files.

**Test.** `check_judges_symbol_versions_behind_another_path_of_the_system_interpreter`.
