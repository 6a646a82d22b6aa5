# An unmapped owner counted as root

**Found** from the code, with [the check of directory owners](bug-foreign-library-directory.md).

**Symptom.** In a user namespace, a relay ran the sensor commands of another user's job file, and `exec` extracted its library below another user's directory.

**Cause.** The kernel shows one overflow id for every owner that the namespace does not map. The host's root, who owns `/` and `/tmp`, is one of them, so that id was trusted everywhere.

**Fix.** Only directories keep that exception. A job file with a `command` sensor and an unmapped owner is refused, with the advice to copy it.

An independent, model-run test then ran the relay under the overflow id itself, where every unmapped owner looked like its own user. That is refused too.

**Cost.** In such a namespace, root's job file is refused too if it has a command for that relay. A relay that has the overflow id there can run no sensor command.

**Still open** for the directories above `TMPDIR`. These options were not built:

| Option | What defeats it |
| --- | --- |
| Refuse every unmapped owner | Root owns `/`, so no directory would pass |
| Accept only `/`, `/tmp` and `/dev/shm` | It refuses a user's own directory below root's `/scratch/users`, which works today in rootless containers |
| Preload an open descriptor | The path would be valid only while its process lives, and the records beside the library need the directory too |

**Tests.** `unmapped_owner_of_a_file_is_another_user`, its variant for an unmapped process, and `known_issue_unmapped_owner_of_an_ancestor_counts_as_root`, in `farlink-config`.
