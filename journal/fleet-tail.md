# Where a fleet's tail comes from

## The question

[48 nodes](two-fleets.md) had a p99 of 160 ms with no fault and no slow machine, where the aim is 50. Their profiles do not explain it: a loop was half busy, and packets were 30% of that.
So how much of the tail is the machines' own, how much is [pacing](pacing.md), and how much is threads that wait for a core?

A node has the fleet's shape only with 16 peers and 31,000 writes/s, which takes 18 nodes of 4 cores. One machine of 32 cores cannot hold them. So 18 server machines, 9 for the load and 3 small ones answer it, in phases of one run.
`checks/bench/fleet/floor` sends bare packets along a write's path meanwhile.

## The phases

A first such run took about 20 core-hours, and its figures were lost. These are of the second, on 757b2252 with a throwaway patch that timed one write in 64 at its primary and scaled the gaps. It took 27.
Each phase had 20 s at 562,000 writes/s, and all answers passed the check.

| Phase | Order | p50, ms | p99 | Longest | The bare path's p99 |
|---|---|---|---|---|---|
| Default | 1, 5, 7, 9 | 33, 31, 28, 31 | 94, 81, 60, 121 | 262, 179, 129, 854 | 28, 22, 16, 30 |
| Gaps of 40%, and clients gather half as long | 2, 6 | 31, 32 | 105, 1,032 | 260, 2,173 | 31, 75 |
| No gap, and they gather a quarter as long | 3 | 42 | 180 | 398 | 30 |
| Gaps of 170% | 8 | 34 | 122 | 944 | 36 |
| Merges, compilers and the collector at nice 10 | 4, 10 | 27, 32 | 56, 169 | 174, 1,081 | 16, 37 |

- **The machines take a third to two thirds of the aim.** A bare packet needs 7 or 8 ms for the path, and 16 to 37 at the p99. The product's p99 was mostly 3.5 times that, whatever was set.
- **Pacing is not the cause.** Without it even the median is worse, since the packets take the time that the workers need. Its default stays.
- **Priorities did not show a gain.** The first such phase looked like one, until the default did as well on equally quiet machines. A loop waits for a core for a fifth of its time, though a third of the machine is idle.
- **The long waits come from one machine at a time.** In the three such phases that we traced, one machine's host took 8, 20 and 42% of its time, averaged over 8 s. Calls then waited 0.45 to 1 s for that node's workers.

A rack of two was then killed, which cost 421 ms. The longest wait after its restart was 965 ms. A round for a zone's loss missed its start.

With the page cache cut to 2.9 GB, the p99 was 3.4 s while a third of each machine was idle. A worker was allowed to wait for the disk for half its time, also when it had none to spare. Now it hands reads on much sooner (da9c46ad).
Equal disks at about 80% of their room also passed replicas back and forth without end, as merges moved their use by a few percent (677ccb12).
