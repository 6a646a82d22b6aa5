# Another user could replace the preloaded library

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With `TMPDIR` below another user's directory of mode 0755, or in that user's sticky directory, `exec` preloaded a path that
this user could replace.

**Cause.** `exec` tested the modes of the directories above the library, and not their owners.

**Fix.** `check_ancestors` accepts only this user and root as owners. It also no longer takes a group for private by its id alone: the group
must have the user's name and no other member, and the directory no access control list. The test program of `farlink check` and the
testbed's directory, which hold executables too, get the same check.

Refusing every other owner was the first idea. It would refuse `/tmp` in every user namespace, where the host's root appears as the overflow
user, like any other unmapped user. There that owner is accepted, and `docs/security.md` says so. [A job file no longer has that exception](bug-unmapped-owner.md).

**Cost.** A `TMPDIR` below a directory of another account, such as a project's owner, is now refused.

**Tests.** `ancestor_of_another_user_is_refused_whatever_its_mode` (`farlink-config`), and
`refuses_a_library_path_below_a_directory_with_an_access_list` (`tests/exec.rs`).
