# The target's size on separate machines

## Question

The figures for more than 4,096 ranks, and all runs under faults on separate machines, are of earlier protocols. Since then the
control lane, the rate controller, the frames and the relays' runs have been replaced. One machine of 32 cores cannot repeat them: 960 node threads,
the relays and the link emulator would compete for its cores, and it has one kernel and one clock.

1. Do 1,920 + 15,360 rank engines join within 5 s against real relays?
2. Do they exchange 250,000 messages within 1.10 × the floor, at the highest rate that bare TCP shows the machines to carry?
3. Does that hold with a relay kill and a gateway's power loss, and does every byte arrive after a partition?
4. Is `farlink status` right at that size?

If those are answered: the same for 122,880 engines, and for as many real processes as fit.
