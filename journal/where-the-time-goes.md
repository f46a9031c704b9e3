# Where the time goes

## The question

Do 198 server cores carry the main job, with 60 million users, 300,000 partitions and 1.5 million writes/s, and what takes their time, with no fault, in a failure and in a return?
One machine of 32 cores cannot say. It holds a sixth of the cores, its nodes have a few peers and clients where the fleet's have 16 and 24, and they share one kernel, one disk and a network that costs almost nothing.
[Slices](real-fleet.md) have three times promised about twice too much, so this takes the 48 nodes.
