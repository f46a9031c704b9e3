# Where a fleet's tail comes from

## The question

[48 nodes](two-fleets.md) had a p99 of 160 ms with no fault and no slow machine, where the aim is 50. Their profiles do not explain it: a loop was half busy, and packets were 30% of that.
So how much of the tail is the machines' own, how much is [pacing](pacing.md), and how much is threads that wait for a core?

A node has the fleet's shape only with 16 peers and 31,000 writes/s, which takes 18 nodes of 4 cores. One machine of 32 cores cannot hold them. So 18 server machines, 9 for the load and 3 small ones answer it, in phases of one run.
`checks/bench/fleet/floor` sends bare packets along a write's path meanwhile.
