# The memory limit of a co-mounted control group was missed

**Found by** an independent, model-run test from the outside, with a mock hierarchy of version 1.

**Symptom.** Under a limit of 200 MiB in a hierarchy of `memory,hugetlb`, a relay took a budget of 256 MiB instead of at most 100.

**Cause.** The code compared the whole list of controllers in `/proc/self/cgroup` with `memory`.

**Fix.** It looks for `memory` in the list. **Test.** `lowest_limit_of_a_group_and_its_ancestors_applies`.
