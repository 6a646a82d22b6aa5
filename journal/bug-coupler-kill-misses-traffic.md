# A coupler's relay kill missed its traffic in CI

**Found by** CI: YAC's fields were right, but "relay ocean-1 forwarded no data around the kill".

**Likely cause.** The kill comes after 8 s, and the stage ran beside seven others, with about 100 runnable threads on 32 cores. The failed run's samples were not kept.
In a run on four busy cores, YAC sent nothing for 3 s, and reached its steady rate only after 8 s.

**Fix.** The stage runs alone. Its faults and checks are unchanged.

## Fields on the control lane

A later run of CI failed the same check, again with the right fields. The ocean's fields are short enough for [the larger inline budget](control-queues.md), and `forwarded_bytes` counts only the bulk lane:
it stayed constant at both of the ocean's relays. An earlier run on a busy machine had passed.

The same 10,000 bytes in the other direction now count too. The faults and the comparison of the fields are unchanged.
A first fix counted control frames instead. An independent, model-run check rejected it, because acknowledgments and resends raise that count without any delivered data.
